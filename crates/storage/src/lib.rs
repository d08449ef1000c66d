//! What a node keeps on disk: its data directory, write-ahead log and transaction ID index.

mod data_directory;
pub mod disk;
mod generation_file;
mod id_index;
mod wal;

pub use data_directory::{
    APPLY_MARKER_NAME, DataDirectory, DataDirectoryError, ID_INDEX_DIRECTORY_NAME, NodeIdentity,
    RESTORE_MARKER_NAME, RESTORE_NONCE_NAME, raise_identity_version,
};
pub use generation_file::{GenerationFile, GenerationRecord, StoredGeneration};
pub use id_index::{
    IdIndex, IdIndexError, IdIndexLoader, IdIndexOptions, IdIndexStatistics, IdScan, IdTransfer,
};
pub use wal::{Wal, WalError, WalMaintainer, WalOptions, WalReader};
