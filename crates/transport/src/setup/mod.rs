//! The files of a cluster: its configuration and credentials.

mod authority;
mod credentials;
mod directory;
mod identity;
mod init;

pub use credentials::{ClientCredentials, NodeCredentials};
pub use directory::{ClusterDirectory, load_cluster_config};
pub(crate) use identity::{Identity, Subject, format_server_name};
pub use init::{InitOptions, initialize_cluster};
