//! Reads the files of a cluster: its configuration and credentials. `lanecast-setup` writes them.

mod certificate;
mod credentials;
mod directory;
mod files;
mod identity;

pub use certificate::{
    BACKDATING, Certificate, EXPIRY_WARNING_DAYS, RootCertificate, VALIDITY_DAYS_DEFAULT,
    compute_expiry, has_valid_signature,
};
pub(crate) use credentials::ClientKey;
pub use credentials::{ClientCredentials, NodeCredentials, load_id_hash_key};
pub(crate) use directory::CREDENTIAL_FILES;
pub use directory::{
    ADOPTED_CLUSTER_FILE, AUTHORITY_CERTIFICATE_FILE, CERTIFICATE_FILE, ClusterDirectory,
    ID_HASH_KEY_FILE, NEXT_PRIVATE_KEY_FILE, PRIVATE_KEY_FILE, load_cluster_config,
    parse_cluster_file, resolve_cluster_paths,
};
pub(crate) use files::read_small_file;
pub use files::{load_certificates, read_certificates, read_text, read_text_file};
pub use identity::{Identity, Subject, format_server_name};
