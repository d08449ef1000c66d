//! The restores of the whole cluster and the forced recoveries. Each one starts an epoch of the order.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{ClusterConfig, ConfigError, Position, Round};

/// The fields of a `generation_id` that states the round of its backup, from the lowest bit. The
/// remaining 14 bits are a check value. Clients of 0.2.0 would refuse a new key in the cluster file.
const ROUND_BIT_COUNT: u32 = 32;
const RANDOM_BIT_COUNT: u32 = 17;
/// The round is stored in units of this many, modulo 2³².
const ROUND_UNIT: u64 = 16;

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

/// Returns the nonzero 63-bit ID that has `fields` in its low bits.
fn add_check_value(epoch: u64, source_id: Option<u64>, fields: u64) -> u64 {
    let mask = (1 << (ROUND_BIT_COUNT + RANDOM_BIT_COUNT)) - 1;
    let hash = xxh3_64_with_seed(&(fields & mask).to_le_bytes(), epoch ^ source_id.unwrap_or(0));
    ((hash >> 1 & !mask) | (fields & mask)).max(1)
}

impl Restore {
    /// Returns a `generation_id` for `epoch` that states the last complete `round` of its cold backup.
    /// Its check value covers `source_id`, the restored generation in which that backup was taken.
    pub fn build_backup_generation_id(
        epoch: u64,
        source_id: Option<u64>,
        round: Round,
        random_bits: u64,
    ) -> u64 {
        let stamp = (round.0 / ROUND_UNIT) as u32;
        add_check_value(epoch, source_id, random_bits << ROUND_BIT_COUNT | u64::from(stamp))
    }

    /// Returns by about how many rounds `round` follows that of the backup, if `generation_id` states it
    /// and was built with `source_id`.
    pub fn compute_backup_lead(&self, source_id: Option<u64>, round: Round) -> Option<i64> {
        let id =
            self.generation_id.filter(|&id| id == add_check_value(self.epoch, source_id, id))?;
        let unit_count = ((round.0 / ROUND_UNIT) as u32).wrapping_sub(id as u32) as i32;
        Some(i64::from(unit_count) * ROUND_UNIT as i64)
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
        let id = Restore::build_backup_generation_id(epoch, Some(3), Round(round), u64::MAX);
        assert!(id < 1 << 63);
        let restore =
            Restore { epoch, first_position, generation_id: Some(id), archive_segment: None };
        for lead in [-1600, 0, 1600] {
            let round = Round(round.wrapping_add_signed(lead));
            assert_eq!(restore.compute_backup_lead(Some(3), round), Some(lead));
            assert_eq!(restore.compute_backup_lead(None, round), None);
        }
        let random_restore = Restore { generation_id: Some(7), ..restore };
        assert_eq!(random_restore.compute_backup_lead(None, Round(round)), None);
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
