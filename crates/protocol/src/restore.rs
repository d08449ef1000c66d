//! The restores of the whole cluster and the forced recoveries. Each one starts an epoch of the order.

use serde::{Deserialize, Serialize};

use crate::{ClusterConfig, ConfigError, Position};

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

impl Restore {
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
