//! The file `confirmed`, which tells a restarted replica what its segments hold beyond its snapshot.
//! `docs/storage.md` has its layout.

use lanecast_protocol::{ClusterConfig, Position};
use serde::{Deserialize, Serialize};

use crate::metadata_file::MetadataFile;

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Confirmation {
    pub epoch: u64,
    /// In `epoch`, another replica has had this one's hashes at or after this position.
    pub confirmed_end: Position,
    /// The size limit has removed the segments below this position.
    pub trimmed_end: Position,
}

impl MetadataFile for Confirmation {
    const FILE_NAME: &str = "confirmed";
    const MAGIC: [u8; 8] = *b"LCSTCONF";
    const FORMAT_VERSION: u32 = 1;
}

impl Confirmation {
    /// Returns the position from which the segments may be of another order than the replica's snapshot,
    /// because the replica has passed a restore without opening them.
    pub fn find_first_differing_position(
        self,
        config: &ClusterConfig,
        is_snapshot_before_last_restore: bool,
    ) -> Option<Position> {
        if !is_snapshot_before_last_restore {
            return config.find_first_reassigned_position(self.epoch);
        }
        let earlier_restores = config.restores.iter().rev().skip(1);
        earlier_restores
            .filter(|restore| restore.epoch > self.epoch)
            .map(|restore| restore.first_position)
            .min()
    }

    /// Returns what still holds in the epoch of `config`.
    pub fn convert_to_epoch(self, config: &ClusterConfig) -> Confirmation {
        if self.epoch == config.get_epoch() {
            return self;
        }
        let end = config.find_first_reassigned_position(self.epoch).unwrap_or_default();
        Confirmation {
            epoch: config.get_epoch(),
            confirmed_end: self.confirmed_end.min(end),
            trimmed_end: self.trimmed_end.min(end),
        }
    }
}
