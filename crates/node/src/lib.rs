//! A node process: one thread per role, each running that role's sans-I/O logic on its own bus.

mod completion_queue;
mod driver;
mod error;
mod lane_workers;
mod process;
mod replica_roles;
mod standby_links;
mod stderr_log;
mod stopped_node;
mod timer;

pub use driver::{Executor, drive_role};
pub use error::NodeError;
pub use process::{NodeOptions, is_terminating, run_roles};
pub use replica_roles::{RoleRunner, open_replica_directory};
pub use stderr_log::LogWriter;
pub use stopped_node::StoppedNode;
