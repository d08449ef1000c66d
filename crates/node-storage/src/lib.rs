//! A node's data directory: its recovery at a start or a restore, its generation, and the disk work
//! of the lane role. The node process and the simulator share this crate.

mod archive_restore;
mod batch_lanes;
mod error;
mod generation;
mod id_index_key;
mod id_store;
mod lane_disk_work;
mod lane_recovery;
mod memory_limit;
mod proof_store;
mod replica_error;
mod restore;
mod restore_manifest;
mod restore_nonce;
mod unchecked_restore;

pub use archive_restore::{LaneRestore, RestoreTarget};
pub use batch_lanes::list_batch_lanes;
pub use error::StorageError;
pub use generation::{NodeData, NodeGeneration};
pub use id_index_key::set_aside_id_index;
pub use id_store::{DiskIdStore, DiskTransferStore};
pub use lane_disk_work::{execute_maintenance, execute_read};
pub use lane_recovery::{LaneStorage, StorageOptions, recover_lanes, replay_directory};
pub use memory_limit::read_memory_bytes;
pub use proof_store::ProofStore;
pub use replica_error::ReplicaError;
pub use restore::{BackupDirectory, StoredEpochs, join_generation};
pub use restore_manifest::{
    BackupInventory, BackupRefusal, Inventory, RestoreManifest, decode_restore_file,
    encode_restore_file, plan_backup_restore,
};
pub use restore_nonce::RestoreNonce;
pub use unchecked_restore::UncheckedRestore;
