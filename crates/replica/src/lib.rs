//! The replica role: merges the lanes into the global order and applies it to a [`StateMachine`].
//!
//! To run an application, implement [`StateMachine`] and pass it to [`run_state_machine`];
//! `examples/key_value.rs` is a complete one. [`run_node`] takes explicit paths, and
//! [`Replica`] is the logic without I/O, for tests and simulation. The relay role is a replica's
//! [`Forwarder`] alone.

mod applied_state;
mod archiver;
mod audit;
mod comparator;
mod cursor_file;
mod cursor_table;
mod driver;
mod field_file;
mod forwarder;
mod frontier_file;
mod history;
mod periodic_writer;
mod query_limiter;
mod query_queue;
mod recent_batches;
mod replica;
mod result_log;
mod role_core;
mod sample_history;
mod snapshot;
mod stream;
mod tails;

pub use applied_state::AppliedBatch;
pub use driver::{ReplicaOptions, run_node, run_replica, run_state_machine};
pub use forwarder::Forwarder;
pub use frontier_file::load_stored_frontiers;
pub use lanecast_node::{LogWriter, NodeError, NodeOptions, ReplicaError, open_replica_directory};
pub use lanecast_protocol::{
    Batch, ClientId, Position, QueryError, ResultCode, StateDigest, StateMachine, Transaction,
};
pub use replica::{Replica, ReplicaHost};
pub use role_core::{Relay, ReplicaCompletion, ReplicaEffects};
pub use snapshot::{DiskCompletion, DiskTask, SnapshotOptions, SnapshotStore};
