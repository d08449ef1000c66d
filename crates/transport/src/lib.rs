//! Credentials, mutual TLS connections, framing and the message bus.
//!
//! A node binds one [`NodeNetwork`], and each of its roles exchanges messages through its own
//! [`Bus`]. A client dials with a [`Connector`]. `docs/wire-protocol.md` specifies the bytes.

mod access;
mod access_update;
mod address_hints;
mod admission;
mod bus;
mod client;
mod clock;
pub mod cluster_files;
mod dialer;
mod discovery;
mod error;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod hello;
mod key_comparison;
mod listener;
mod peer_changes;
mod process_local;
mod reload;
mod revocations;
mod version_gate;
mod view;
mod wire;
mod wire_version;

pub use access::{AccessError, ClientCertificate};
pub use bus::{Bus, BusHandle, RoleProbe};
pub use client::{Connector, MessageReader, MessageWriter, NodeReport};
pub use clock::read_clock;
pub use cluster_files::{
    Certificate, ClientCredentials, ClusterDirectory, EXPIRY_WARNING_DAYS, Identity,
    NodeCredentials, Subject, VALIDITY_DAYS_DEFAULT, compute_expiry, load_cluster_config,
    read_text_file,
};
pub use discovery::discover_generation;
pub use error::{ConnectError, ReadError, SetupError};
pub use key_comparison::{confirm_id_hash_key, fetch_key_checks};
pub use listener::{NodeNetwork, accept_connections};
pub use reload::{AdoptedFileWriter, ClusterFileState, Reloader};
pub use view::{NodeView, NodeWatch};
pub use wire::{
    ListenerGuard, bind_listener, connect_socket, get_open_file_limit, install_fork_handlers,
    raise_open_file_limit, set_user_timeout,
};
