//! The archive of the global order and its results, in a directory or an S3 bucket.
//!
//! *Blocks* hold the transactions, and are named by their content, so any number of writers can
//! upload them in parallel. *Segments* are small, numbered and hash-chained, and list the blocks.
//! A segment is created only if its number is unused, so the chain never forks. *Checkpoints* hold what
//! a replay through one segment gives, so that earlier history need not be read or kept. See `docs/storage.md`.

mod block;
mod checkpoint;
mod checkpoint_query;
mod checkpoint_store;
mod codec;
mod error;
mod fixed_settings;
#[cfg(feature = "io")]
mod location;
mod names;
mod prune;
mod replay;
mod request;
mod restore;
mod rollback;
mod scan;
mod segment;
#[cfg(feature = "io")]
mod staged_files;
mod store;
#[cfg(feature = "io")]
mod store_failure;
mod transfer;
mod verify;
#[cfg(feature = "io")]
mod worker;

pub use block::{ArchivedBatch, BlockReference, decode_block, encode_block};
pub use checkpoint::{Checkpoint, CheckpointChain, PART_BYTES_MAX, Part, PartKind};
pub use checkpoint_query::{CheckpointAnswer, CheckpointData, CheckpointQuery};
pub use checkpoint_store::CheckpointPlan;
pub use error::{ArchiveError, FormatError};
pub use fixed_settings::FixedSetting;
pub use object_store;
pub use prune::{ArchiveStart, PruneOutcome};
pub use replay::{Replay, check_sample};
pub use request::{ArchiveReply, ArchiveRequest, BlockContents};
pub use scan::{ScanItem, SegmentCheck};
pub use segment::{SEGMENT_BLOCK_COUNT_MAX, Segment, SegmentContents, SegmentEnd};
pub use store::Archive;
pub use verify::{Verification, VerifyOptions, verify_archive};
#[cfg(feature = "io")]
pub use worker::{ArchiveWorker, list_variables};

/// A BLAKE3 hash.
pub type ObjectHash = [u8; 32];
