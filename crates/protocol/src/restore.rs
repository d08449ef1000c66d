//! The restores of the whole cluster and the forced recoveries. Each one starts an epoch of the order.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::limits::LANE_COUNT_MAX;
use crate::{ClusterConfig, ConfigError, LaneId, OrderPoint, Position, Round, Term};

/// The fields of a `generation_id` that states the round of its backup, from the lowest bit. The
/// remaining 14 bits are a check value. Clients of 0.2.0 would refuse a new key in the cluster file.
const ROUND_BIT_COUNT: u32 = 32;
/// A [`BackupTerm`] and random bits, XORed with the epoch so that the IDs of one backup differ.
const TERM_BIT_COUNT: u32 = (LANE_COUNT_MAX as u64 * ELECTION_MODULUS).ilog2();
const ELECTION_MODULUS: u64 = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Restore {
    /// The epoch that the restore starts. Epochs increase, but are not consecutive.
    pub epoch: u64,
    /// From this position on, the order may differ from that of the previous epoch.
    pub first_position: Position,
    /// The random ID of the [`crate::Generation`] that starts with the restore of a backup.
    pub generation_id: Option<u64>,
    /// The segment that starts that generation, if the backup is the archive.
    pub archive_segment: Option<u64>,
}

/// The term in which `lane` logged the `first_position` of a cold restore. A majority of the lane had an entry
/// of it or of a later term. A restart begins later terms, so no log of an earlier backup has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BackupTerm {
    pub lane: LaneId,
    /// Modulo 128.
    election_number: u64,
}

impl BackupTerm {
    pub fn new(lane: LaneId, term: Term) -> BackupTerm {
        BackupTerm { lane, election_number: (term.0 >> u16::BITS) % ELECTION_MODULUS }
    }

    /// Returns the lowest term of this election, which must be within 64 elections of `reference`.
    pub fn resolve_term(self, reference: Term) -> Term {
        let number_max = (reference.0 >> u16::BITS) + ELECTION_MODULUS / 2;
        let distance = number_max.wrapping_sub(self.election_number) % ELECTION_MODULUS;
        Term(number_max.saturating_sub(distance) << u16::BITS)
    }
}

/// Returns the nonzero 63-bit ID that has `fields` in its low bits.
fn add_check_value(epoch: u64, source_id: Option<u64>, fields: u64) -> u64 {
    let mask = (1 << (ROUND_BIT_COUNT + TERM_BIT_COUNT)) - 1;
    let hash = xxh3_64_with_seed(&(fields & mask).to_le_bytes(), epoch ^ source_id.unwrap_or(0));
    ((hash >> 1 & !mask) | (fields & mask)).max(1)
}

impl Restore {
    /// Returns a `generation_id` for `epoch` that states the last complete `round` and the `term` of its cold
    /// backup. Its check value covers `source_id`, the restored generation in which that backup was taken.
    pub fn build_backup_generation_id(
        epoch: u64,
        source_id: Option<u64>,
        round: Round,
        term: BackupTerm,
        lane_count: usize,
        random_bits: u64,
    ) -> u64 {
        let stamp = round.0 as u32;
        let lane_offset = random_bits % (LANE_COUNT_MAX / lane_count) as u64 * lane_count as u64;
        let field =
            (lane_offset + u64::from(term.lane.0)) * ELECTION_MODULUS + term.election_number;
        add_check_value(epoch, source_id, (field ^ epoch) << ROUND_BIT_COUNT | u64::from(stamp))
    }

    fn find_backup_id(&self, source_id: Option<u64>) -> Option<u64> {
        self.generation_id.filter(|&id| id == add_check_value(self.epoch, source_id, id))
    }

    /// Returns the term of the backup, if `generation_id` states it and was built with `source_id`.
    pub fn find_backup_term(
        &self,
        source_id: Option<u64>,
        lane_count: usize,
    ) -> Option<BackupTerm> {
        let id = self.find_backup_id(source_id)?;
        let field = (id >> ROUND_BIT_COUNT ^ self.epoch) % (1 << TERM_BIT_COUNT);
        let lane = LaneId((field / ELECTION_MODULUS % lane_count as u64) as u16);
        Some(BackupTerm { lane, election_number: field % ELECTION_MODULUS })
    }

    /// Returns whether `point` follows the order that this epoch keeps of a backup from `source_id`.
    pub fn is_after_backup(&self, source_id: Option<u64>, point: OrderPoint) -> bool {
        point.position > self.first_position
            || self.compute_backup_lead(source_id, point.round) > Some(0)
    }

    /// Returns by how many rounds `round` follows that of the backup, if `generation_id` states it
    /// and was built with `source_id`. The difference is modulo 2³².
    pub fn compute_backup_lead(&self, source_id: Option<u64>, round: Round) -> Option<i64> {
        let id = self.find_backup_id(source_id)?;
        Some(i64::from((round.0 as u32).wrapping_sub(id as u32) as i32))
    }

    /// Returns the ID with which the archive's segments name this epoch.
    pub fn get_fence_id(&self) -> u64 {
        self.generation_id.unwrap_or(self.epoch)
    }
}

impl ClusterConfig {
    /// Returns the ID that the segments of the last epoch have, or `None` in epoch 0.
    pub fn get_fence_id(&self) -> Option<u64> {
        self.restores.last().map(Restore::get_fence_id)
    }

    /// Returns the restores through the one with `fence_id`, or `None` if that one is not listed.
    pub fn find_restores_through(&self, fence_id: Option<u64>) -> Option<&[Restore]> {
        let Some(id) = fence_id else { return Some(&[]) };
        let index = self.restores.iter().position(|restore| restore.get_fence_id() == id)?;
        Some(&self.restores[..=index])
    }

    /// Returns `generation_id` if `restores` lists it.
    pub fn filter_listed_generation(&self, generation_id: Option<u64>) -> Option<u64> {
        generation_id.filter(|_| self.find_restores_through(generation_id).is_some())
    }

    /// Returns the `first_position` of an epoch that continues a surviving order: a backup, an archive
    /// or a remaining member's log. That order ends at `end`, and has passed through `source_restores`.
    ///
    /// The surviving order and that of the last epoch have parted at each restore that only one of
    /// them has passed through. A `source_restores` that is too short lowers the result.
    pub fn find_first_lost_position(&self, source_restores: &[Restore], end: Position) -> Position {
        let pairs = self.restores.iter().zip(source_restores);
        let shared_count = pairs.take_while(|(own, other)| own == other).count();
        let unshared = self.restores[shared_count..].iter().chain(&source_restores[shared_count..]);
        unshared.map(|restore| restore.first_position).fold(end, Ord::min)
    }

    /// Returns the epoch of the last restore, or 0 if there was none.
    pub fn get_epoch(&self) -> u64 {
        self.restores.last().map_or(0, |restore| restore.epoch)
    }

    /// Returns the restore that has started the present generation, if it was from the archive.
    pub fn get_archive_restore(&self) -> Option<&Restore> {
        let restore = self.restores.iter().rfind(|restore| restore.generation_id.is_some());
        restore.filter(|restore| restore.archive_segment.is_some())
    }

    /// Returns the first position of `epoch` that later restores may have assigned again. That is 0 if
    /// `restores` lacks `epoch`, since their `first_position` may then ignore its order.
    pub fn find_first_reassigned_position(&self, epoch: u64) -> Option<Position> {
        let later_restores = self.restores.iter().filter(|restore| restore.epoch > epoch);
        let position = later_restores.map(|restore| restore.first_position).min()?;
        let is_listed = epoch == 0 || self.restores.iter().any(|restore| restore.epoch == epoch);
        Some(if is_listed { position } else { Position(0) })
    }

    pub(crate) fn validate_restores(&self) -> Result<(), ConfigError> {
        let mut previous_epoch = 0;
        for &Restore { epoch, .. } in &self.restores {
            if epoch <= previous_epoch {
                let cause = format!("restores has epoch={epoch}; expected above {previous_epoch}");
                return Err(ConfigError::Invalid(cause));
            }
            previous_epoch = epoch;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn generation_id_states_the_round_of_its_backup() {
        let (epoch, round, first_position) = (9, 16 << 32, Position(0));
        let term = BackupTerm::new(LaneId(11), Term(300 << 16 | 2));
        let id =
            Restore::build_backup_generation_id(epoch, Some(3), Round(round), term, 12, u64::MAX);
        assert!(id < 1 << 63);
        let restore =
            Restore { epoch, first_position, generation_id: Some(id), archive_segment: None };
        for lead in [-1600, -1, 0, 1, 1600] {
            let round = Round(round.wrapping_add_signed(lead));
            assert_eq!(restore.compute_backup_lead(Some(3), round), Some(lead));
            assert_eq!(restore.compute_backup_lead(None, round), None);
        }
        let random_restore = Restore { generation_id: Some(7), ..restore };
        assert_eq!(random_restore.compute_backup_lead(None, Round(round)), None);
    }

    #[test]
    fn generation_id_states_the_term_of_its_backup() {
        let (epoch, first_position) = (1_799_492_244, Position(0));
        for (lane, lane_count) in [(0, 1), (11, 12), (999, 1000), (1023, 1024)] {
            let term = BackupTerm::new(LaneId(lane), Term(300 << 16 | 2));
            let id =
                Restore::build_backup_generation_id(epoch, None, Round(9), term, lane_count, 84);
            let restore =
                Restore { epoch, first_position, generation_id: Some(id), archive_segment: None };
            assert_eq!(restore.find_backup_term(None, lane_count), Some(term));
            assert_eq!(restore.find_backup_term(Some(3), lane_count), None);
            for election_number in [236, 299, 300, 363] {
                assert_eq!(term.resolve_term(Term(election_number << 16 | 1)), Term(300 << 16));
            }
        }
    }

    #[test]
    fn first_lost_position_is_below_each_restore_that_only_one_order_has() {
        let [backup, recovery, unlisted] =
            [(10, 30, Some(7)), (11, 50, None), (12, 40, None)].map(|(epoch, position, id)| {
                let first_position = Position(position);
                Restore { epoch, first_position, generation_id: id, archive_segment: None }
            });
        let config = ClusterConfig { restores: vec![backup, recovery], ..Default::default() };
        for (source_restores, end, expected) in [
            (&[backup, recovery][..], 90, 90),
            (&[backup], 90, 50),
            (&[backup], 45, 45),
            (&[], 90, 30),
            (&[backup, unlisted], 90, 40),
            (&[backup, recovery, unlisted], 90, 40),
        ] {
            let position = config.find_first_lost_position(source_restores, Position(end));
            assert_eq!(position, Position(expected), "{source_restores:?}");
        }
    }
}
