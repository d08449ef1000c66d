//! The logic of the replica and relay roles. A [`Replica`] merges the lanes into the global order and
//! applies it to a state machine. A [`Relay`] is a replica's [`Forwarder`] alone.
//!
//! This crate has no network I/O and no clock. It accesses files only through
//! [`lanecast_storage::disk::Disk`]. `lanecast-replica` runs it in a process.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod applied_state;
mod archiver;
mod comparator;
mod confirmer;
mod cursor_table;
mod field_file;
mod forwarder;
mod history;
mod query_limiter;
mod query_queue;
mod recent_batches;
mod replica;
mod result_log;
mod result_record;
mod role_core;
mod sample_file;
mod sample_log;
mod snapshot;
mod standing;
mod stream;
mod tails;

pub use applied_state::AppliedBatch;
pub use cursor_table::{CURSOR_COUNT_MAX, CursorList};
pub use field_file::FieldFile;
pub use forwarder::Forwarder;
pub use replica::timers::TimerOutcome;
pub use replica::{Replica, ReplicaHost};
pub use role_core::{Relay, ReplicaCompletion, ReplicaEffects};
pub use snapshot::{
    DiskCompletion, DiskTask, ResultRecorder, SnapshotImport, SnapshotOptions, SnapshotStore,
};
pub use stream::{LIVE_ENTRY_COUNT, StreamCursor, start_decompression_helpers};
