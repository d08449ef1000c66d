//! The node's write-ahead log, shared by all its lanes. `docs/storage.md` specifies the format.
//!
//! The log is a sequence of segment files, each a sequence of checksummed groups of records.
//!
//! - A group is written only after the previous one is synced, so at most one group is ever torn.
//! - A group goes to sectors that read as zeros, and is never overwritten.
//! - The last group of a segment says so, and is written only after the next segment is durable.
//! - Readers see an entry only after it is synced.
//! - The manifest names the first segment that is retained, and the first that recovery replays.

mod cold_segment;
mod damage_marker;
mod error;
mod framed_file;
mod group;
mod locations;
mod maintainer;
mod manifest;
mod packed_block;
mod reader;
mod record;
mod recovery;
mod run_reader;
mod scanner;
mod scrubber;
mod segment;
mod segment_index;
mod writer;

pub use error::WalError;
pub use maintainer::WalMaintainer;
pub use reader::WalReader;
pub use writer::{Wal, WalOptions};

use crate::DataDirectory;

/// The subdirectory of the data directory that holds the segments.
pub(crate) const DIRECTORY_NAME: &str = "wal";

/// Creates the empty log of a new data directory.
pub(crate) fn initialize_log(directory: &DataDirectory) -> Result<(), WalError> {
    segment::SegmentDirectory::new(directory).initialize()
}
