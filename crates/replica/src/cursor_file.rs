//! The file that keeps the cursor table across restarts. Without it, a tail from before the
//! replica's snapshot would read the lanes from their start.
//!
//! It is a [`FieldFile`] with these fields for each cursor:
//!
//! ```text
//! cursor = offset, round, position, (index, chain_hash) per lane
//! ```

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use lanecast_protocol::{ChainHash, ClusterId, EntryId, LogIndex, OrderPoint, Position, Round};
use lanecast_storage::disk::SystemDisk;

use crate::periodic_writer::PeriodicWriter;
use lanecast_replica_core::FieldFile;
use lanecast_replica_core::{CURSOR_COUNT_MAX, CursorList, StreamCursor};

const FILE_NAME: &str = "cursors";
const MAGIC: [u8; 8] = *b"LCCURSOR";
const FORMAT_VERSION: u32 = 1;
const WRITE_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) struct CursorFile {
    file: FieldFile,
    fields_per_cursor: usize,
}

impl CursorFile {
    pub fn new(directory: &Path, cluster_id: ClusterId, lane_count: usize) -> CursorFile {
        let path = directory.join(FILE_NAME);
        let file = FieldFile::new(Arc::new(SystemDisk), path, MAGIC, FORMAT_VERSION, cluster_id);
        CursorFile { file, fields_per_cursor: 3 + 2 * lane_count }
    }

    pub fn check_version(&self) -> io::Result<()> {
        self.file.check_version()
    }

    /// Returns `None` if the file is missing or unusable.
    pub fn load_cursors(&self) -> Option<CursorList> {
        self.read_cursors().inspect_err(|error| self.file.log_read_error(error)).ok()
    }

    fn read_cursors(&self) -> io::Result<CursorList> {
        let fields = self.file.read_fields(CURSOR_COUNT_MAX * self.fields_per_cursor)?;
        let (count, divisor) = (fields.len(), self.fields_per_cursor);
        if !count.is_multiple_of(divisor) {
            let message = format!("field_count={count} is not a multiple of {divisor}");
            return Err(io::Error::other(message));
        }
        Ok(fields.chunks(divisor).map(decode_cursor).collect())
    }

    pub fn spawn_writer(self) -> io::Result<PeriodicWriter<CursorList>> {
        PeriodicWriter::spawn(FILE_NAME, WRITE_INTERVAL, move |cursors| self.write_cursors(cursors))
    }

    fn write_cursors(&self, cursors: &CursorList) -> io::Result<()> {
        self.file.write_fields(cursors.iter().flat_map(encode_cursor))
    }
}

fn encode_cursor((offset, cursor): &(u64, StreamCursor)) -> impl Iterator<Item = u64> {
    let OrderPoint { round, position } = cursor.order_point;
    let entries = cursor.entries.iter().flat_map(|entry| [entry.index.0, entry.hash.0]);
    [*offset, round.0, position.0].into_iter().chain(entries)
}

fn decode_cursor(fields: &[u64]) -> (u64, StreamCursor) {
    let order_point = OrderPoint { round: Round(fields[1]), position: Position(fields[2]) };
    let entries = (fields[3..].as_chunks().0.iter())
        .map(|&[index, hash]| EntryId { index: LogIndex(index), hash: ChainHash(hash) });
    (fields[0], StreamCursor { order_point, entries: entries.collect() })
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn cursors_are_read_back_unless_the_file_is_damaged_or_foreign() {
        let directory = tempfile::tempdir().unwrap();
        let open_file = |cluster| CursorFile::new(directory.path(), ClusterId([cluster; 16]), 1);
        let order_point = OrderPoint { round: Round(2), position: Position(3) };
        let entries = vec![EntryId { index: LogIndex(4), hash: ChainHash(5) }];
        let cursors = vec![(0, StreamCursor::new(1)), (1, StreamCursor { order_point, entries })];
        let file = open_file(1);
        file.write_cursors(&cursors).unwrap();
        assert_eq!(file.load_cursors(), Some(cursors));
        assert_eq!(open_file(2).load_cursors(), None);

        let path = directory.path().join(FILE_NAME);
        let original = fs::read(&path).unwrap();
        for offset in 0..original.len() {
            let mut bytes = original.clone();
            bytes[offset] ^= 1;
            for bytes in [&bytes, &original[..offset]] {
                fs::write(&path, bytes).unwrap();
                assert_eq!(file.load_cursors(), None, "offset={offset}");
            }
        }
    }
}
