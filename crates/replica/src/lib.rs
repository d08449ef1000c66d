//! The replica role: merges the lanes into the global order and applies it to a [`StateMachine`].
//!
//! To run an application, implement [`StateMachine`] and pass it to [`run_state_machine`];
//! `examples/key_value.rs` is a complete one. [`run_node`] takes explicit paths. The logic is in
//! `lanecast-replica-core`; this crate connects it to the network and the file system.

mod audit;
pub mod checkpoint;
mod cursor_file;
mod driver;
mod frontier_file;
mod periodic_writer;
mod replay_thread;
mod snapshot_worker;
mod timer_worker;

pub use driver::{
    ReplicaOptions, compute_shard_window_bytes, run_node, run_replica, run_state_machine,
};
pub use frontier_file::{clear_frontier_terms, load_stored_frontiers};
pub use lanecast_node::{LogWriter, NodeError, NodeOptions, open_replica_directory};
pub use lanecast_node_storage::ReplicaError;
pub use lanecast_protocol::{
    Batch, ClientId, CommitTime, OperationLayout, PayloadSplit, Position, QueryError, ResultCode,
    RuleVersion, StateDigest, StateMachine, TIMER_PAYLOAD_TAG, Transaction,
};
pub use lanecast_replica_core::{
    AppliedBatch, DiskCompletion, DiskTask, Replica, ReplicaHost, SnapshotOptions, SnapshotStore,
};
