//! An HTTP CONNECT proxy that adds regional delays and network faults to a local cluster.

mod control;

pub use control::{Command, IsolationTarget, READY_LINE, Reply};
