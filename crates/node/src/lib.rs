//! A node process: one thread per role, each running that role's sans-I/O logic on its own bus.

mod error;
mod event_loop;
mod lane_disk_work;
mod lane_recovery;
mod lane_workers;
mod process;
mod stopped_node;
mod timer;

pub use error::NodeError;
pub use lane_disk_work::{execute_maintenance, execute_read};
pub use lane_recovery::{LaneStorage, StorageOptions, recover_lanes};
pub use process::{NodeOptions, run_node};
pub use stopped_node::StoppedNode;
