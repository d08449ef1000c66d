//! The file with the samples that a replica has taken at the rounds of snapshots. With them it confirms the
//! history of a peer that returns after a long time.
//!
//! ```text
//! field = (position, chain_hash: 4 fields, state_digest: 4 fields)...
//! ```

use std::io;
use std::path::Path;
use std::sync::Arc;

use lanecast_protocol::{ClusterId, Position, StateSample};
use lanecast_storage::disk::Disk;

use crate::field_file::FieldFile;

const FILE_NAME: &str = "samples";
const MAGIC: [u8; 8] = *b"LCSAMPLE";
const FORMAT_VERSION: u32 = 1;
const SAMPLE_FIELD_COUNT: usize = 9;
/// Covers 11 days of transactions with the default `snapshot_interval_s`.
pub(crate) const STORED_SAMPLE_COUNT_MAX: usize = 1 << 14;

pub(crate) struct SampleFile(FieldFile);

impl SampleFile {
    pub fn new(disk: Arc<dyn Disk>, directory: &Path, cluster_id: ClusterId) -> SampleFile {
        SampleFile(FieldFile::new(
            disk,
            directory.join(FILE_NAME),
            MAGIC,
            FORMAT_VERSION,
            cluster_id,
        ))
    }

    pub fn check_version(&self) -> io::Result<()> {
        self.0.check_version()
    }

    /// Returns no sample if the file is missing or damaged.
    pub fn load_samples(&self) -> Vec<StateSample> {
        let fields = self.0.read_fields(STORED_SAMPLE_COUNT_MAX * SAMPLE_FIELD_COUNT);
        let fields = fields.inspect_err(|error| self.0.log_read_error(error)).unwrap_or_default();
        let decode_hash =
            |words: &[u64]| std::array::from_fn(|index| words[index / 8].to_le_bytes()[index % 8]);
        let decode_sample = |fields: &[u64; SAMPLE_FIELD_COUNT]| StateSample {
            position: Position(fields[0]),
            chain_hash: decode_hash(&fields[1..5]),
            state_digest: decode_hash(&fields[5..]),
        };
        fields.as_chunks().0.iter().map(decode_sample).collect()
    }

    pub fn store_samples(&self, samples: &[StateSample]) -> io::Result<()> {
        self.0.write_fields(samples.iter().flat_map(|sample| {
            let hashes = [&sample.chain_hash, &sample.state_digest];
            let words = hashes.into_iter().flat_map(|hash| hash.as_chunks().0);
            [sample.position.0].into_iter().chain(words.copied().map(u64::from_le_bytes))
        }))
    }
}

#[cfg(test)]
mod tests {
    use lanecast_storage::disk::MemoryDisk;

    use super::*;

    #[test]
    fn fields_of_version_1_are_read_and_written() {
        let (disk, directory) = (MemoryDisk::default(), Path::new("/replica"));
        disk.create_directory(directory).unwrap();
        let file = SampleFile::new(Arc::new(disk), directory, ClusterId([1; 16]));
        assert_eq!(file.load_samples(), []);
        let mut sample =
            StateSample { position: Position(7), chain_hash: [0; 32], state_digest: [0; 32] };
        (sample.chain_hash[1], sample.state_digest[24]) = (1, 3);
        file.store_samples(&[sample]).unwrap();
        assert_eq!(file.0.read_fields(9).unwrap(), [7, 256, 0, 0, 0, 0, 0, 0, 3]);
        assert_eq!(file.load_samples(), [sample]);
    }
}
