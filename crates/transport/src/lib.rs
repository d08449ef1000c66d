//! Credentials, mutual TLS connections, framing and the message bus.
//!
//! A node binds one [`NodeNetwork`], and each of its roles exchanges messages through its own
//! [`Bus`]. A client dials with a [`Connector`]. `docs/wire-protocol.md` specifies the bytes.

mod admission;
mod bus;
mod client;
mod clock;
mod dialer;
mod error;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod hello;
mod listener;
mod setup;
mod wire;

pub use bus::{Bus, BusHandle};
pub use client::{Connector, MessageReader, MessageWriter};
pub use clock::read_clock;
pub use error::{ConnectError, ReadError, SetupError};
pub use listener::NodeNetwork;
pub use setup::{
    ClientCredentials, ClusterDirectory, InitOptions, NodeCredentials, initialize_cluster,
    load_cluster_config,
};
pub use wire::{configure_stream, raise_open_file_limit};
