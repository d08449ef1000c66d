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
    const FILE_BYTES_MAX: usize = 128;
}

impl Confirmation {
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
