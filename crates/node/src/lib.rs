//! A node process: one thread per role, each running that role's sans-I/O logic on its own bus.

mod driver;
mod error;
mod generation;
mod lane_disk_work;
mod lane_recovery;
mod lane_workers;
mod log_writer;
mod process;
mod replica_error;
mod replica_roles;
mod restore;
mod standby_links;
mod stopped_node;
mod timer;

pub use driver::{Executor, discard_malformed_messages, drive_role};
pub use error::NodeError;
pub use generation::{NodeData, NodeGeneration};
pub use lane_disk_work::{execute_maintenance, execute_read};
pub use lane_recovery::{LaneStorage, StorageOptions, recover_lanes};
pub use log_writer::LogWriter;
pub use process::{NodeOptions, run_roles};
pub use replica_error::ReplicaError;
pub use replica_roles::{RoleRunner, open_replica_directory};
pub use restore::BackupDirectory;
pub use stopped_node::StoppedNode;
