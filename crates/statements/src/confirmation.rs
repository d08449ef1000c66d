//! The file `confirmed`, which tells a restarted replica what its segments hold beyond its snapshot.
//! `docs/storage.md` has its layout.

use std::io;
use std::path::Path;

use lanecast_protocol::{ClusterConfig, ClusterId, Position};
use lanecast_storage::disk::{Disk, read_file, write_file_atomically};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::format::build_error;

const FILE_NAME: &str = "confirmed";
const MAGIC: [u8; 8] = *b"LCSTCONF";
const FORMAT_VERSION: u32 = 1;
const FILE_BYTES_MAX: usize = 128;

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Confirmation {
    pub epoch: u64,
    /// In `epoch`, another replica has had this one's hashes at or after this position.
    pub confirmed_end: Position,
    /// The size limit has removed the segments below this position.
    pub trimmed_end: Position,
}

impl Confirmation {
    pub fn read_file(
        disk: &dyn Disk,
        directory: &Path,
        cluster_id: ClusterId,
    ) -> io::Result<Confirmation> {
        let bytes = read_file(disk, &directory.join(FILE_NAME), FILE_BYTES_MAX)?;
        let fields = postcard::from_bytes::<([u8; 8], u32, ClusterId, Confirmation)>(&bytes);
        (fields.ok().map(|(.., confirmation)| confirmation))
            .filter(|confirmation| confirmation.encode_file(cluster_id) == bytes)
            .ok_or_else(|| build_error("it has a wrong checksum, version or cluster_id"))
    }

    pub fn write_file(
        self,
        disk: &dyn Disk,
        directory: &Path,
        cluster_id: ClusterId,
    ) -> io::Result<()> {
        write_file_atomically(disk, &directory.join(FILE_NAME), &self.encode_file(cluster_id))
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

    fn encode_file(self, cluster_id: ClusterId) -> Vec<u8> {
        let fields = (MAGIC, FORMAT_VERSION, cluster_id, self);
        let mut bytes = postcard::to_vec(&fields).expect("the fields are serializable");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }
}
