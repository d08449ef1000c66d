//! The types, limits and codecs that all Lanecast processes share. This crate does no I/O.

mod batch;
mod client_message;
mod cluster;
mod codec;
mod entry;
mod failure_detector;
mod id_key;
mod identifiers;
pub mod limits;
mod node_message;
mod placement;
mod prefetch;
mod role_io;
mod round_cutoff;
mod state_machine;
mod status;
mod time;

pub use batch::{Batch, BatchBuilder, Transaction};
pub use client_message::*;
pub use cluster::*;
pub use codec::{DecodeError, Message, decode_message, encode_message, encode_to_vec};
pub use entry::*;
pub use failure_detector::{AdaptiveTimeout, DetectorClock};
pub use id_key::{IdHasher, IdKey, IdRecord, PayloadHash};
pub use identifiers::*;
pub use node_message::*;
pub use placement::place_lanes;
pub use prefetch::prefetch_value;
pub use role_io::{Input, Outbox, SessionId};
pub use round_cutoff::RoundCutoff;
pub use state_machine::{QueryError, StateDigest, StateMachine};
pub use status::*;
pub use time::Timestamp;
