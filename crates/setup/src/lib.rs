//! Creates and changes the directory of a cluster: its cluster file, its certificate authority, and
//! the credentials of nodes and clients. `lanecast-transport` reads these files.

mod authority;
mod editor;
mod files;
mod id_hash_key;
mod init;
mod issuance;
mod metrics_addresses;
mod redundancy;
mod registry;
mod signing_request;

pub use authority::Authority;
pub use editor::ClusterEditor;
pub use init::replica_kinds::count_default_full_replicas;
pub use init::{InitOptions, initialize_cluster};
pub use issuance::Holder;
pub use redundancy::list_single_points_of_failure;
pub use registry::Registry;
