//! The logic of a client's pipeline, without I/O: gateway selection, credit, retries and deadlines.
//! `lanecast-client` connects it to sockets, and the simulator to a simulated network.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod options;
mod pipeline;
mod ranking;

pub use options::{ClientOptions, DURATION_MAX};
pub use pipeline::{Action, Event, GatewayIndex, MemoryFull, PipelineCore};
pub use ranking::{compute_dial_stagger, compute_rotation, rank_by_distance};
