//! A node's data directory.
//!
//! The identity file is created after the empty write-ahead log is durable, and is the first file
//! to be renamed. A directory that lost its files is therefore never mistaken for an intact one.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crc_fast::crc32_iscsi;
use lanecast_protocol::{ClusterConfig, ClusterId, NodeId};
use serde::{Deserialize, Serialize};

use crate::disk::{
    DirectoryLock, Disk, SystemDisk, is_media_error, read_file, write_file_atomically,
};
use crate::generation_file;
use crate::wal::{self, WalError};

/// It has the fields of version 1, and excludes the releases up to 0.4.0. See [`raise_identity_version`].
const FORMAT_VERSION: u32 = 2;
const INITIAL_FORMAT_VERSION: u32 = 1;
const IDENTITY_FILE_NAME: &str = "identity.toml";
/// The subdirectory of the ID index.
pub const ID_INDEX_DIRECTORY_NAME: &str = "id-index";
/// Exists while a restore from the archive fills the directory. It is empty.
pub const RESTORE_MARKER_NAME: &str = "incomplete-restore";
/// Exists from `lanecast restore inspect` until the end of `lanecast restore apply`.
pub const RESTORE_NONCE_NAME: &str = "restore-nonce";
/// Exists while `lanecast restore apply` changes the directory of a backup.
pub const APPLY_MARKER_NAME: &str = "restore-nonce.applying";
/// The prefix of the names that [`DataDirectory::replace_on_disk`] gives to the old contents.
const DAMAGED_PREFIX: &str = "damaged-";
const NODE_NAMES: [&str; 9] = [
    "replica",
    generation_file::STATE_MACHINE_FILE_NAME,
    "state-machine.tmp",
    generation_file::FILE_NAME,
    "generation.tmp",
    generation_file::EPOCHS_FILE_NAME,
    "epochs.tmp",
    // Version 0.3.0 wrote these two.
    "start-round",
    "start-round.tmp",
];
const OVERWRITE_MARKER_NAME: &str = "overwrite-marker";
const LANE_NAMES: [&str; 6] = [
    IDENTITY_FILE_NAME,
    "identity.tmp",
    OVERWRITE_MARKER_NAME,
    "overwrite-marker.tmp",
    wal::DIRECTORY_NAME,
    ID_INDEX_DIRECTORY_NAME,
];
const IDENTITY_FILE_BYTES_MAX: usize = 4096;

/// The node that a data directory belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodeIdentity {
    pub cluster_id: ClusterId,
    pub node_id: NodeId,
    /// The result of [`ClusterConfig::compute_layout_hash`].
    pub layout_hash: u64,
}

impl NodeIdentity {
    pub fn new(config: &ClusterConfig, node_id: NodeId) -> NodeIdentity {
        let layout_hash = config.compute_layout_hash();
        NodeIdentity { cluster_id: config.cluster_id, node_id, layout_hash }
    }
}

/// The reason why a data directory cannot be initialized or opened.
#[derive(Debug, thiserror::Error)]
pub enum DataDirectoryError {
    #[error("data directory {path} is not initialized: it has no {IDENTITY_FILE_NAME}")]
    Uninitialized { path: PathBuf },
    #[error("cannot initialize data directory {path}: it already contains {name:?}")]
    NotEmpty { path: PathBuf, name: String },
    #[error("data directory {path} is locked by another process")]
    Locked { path: PathBuf },
    #[error("data directory {path} belongs to cluster_id={actual}; expected {expected}")]
    OtherCluster { path: PathBuf, expected: ClusterId, actual: ClusterId },
    #[error("data directory {path} belongs to node_id={actual}; expected {expected}")]
    OtherNode { path: PathBuf, expected: NodeId, actual: NodeId },
    #[error(
        "data directory {path} has layout_hash={actual:016x}, but the cluster file has \
         {expected:016x}: round_ms, the lane count, or a lane's home_region or members changed"
    )]
    OtherLayout { path: PathBuf, expected: u64, actual: u64 },
    #[error("{path} has format_version={actual}, which only a later release reads")]
    UnsupportedVersion { path: PathBuf, actual: u32 },
    #[error("{path} is malformed: {reason}")]
    MalformedIdentity { path: PathBuf, reason: String },
    #[error("cannot access {path}: {error}")]
    Io { path: PathBuf, error: io::Error },
    #[error(transparent)]
    Wal(#[from] WalError),
}

impl DataDirectoryError {
    /// Returns whether the identity file is missing or damaged.
    pub fn is_data_loss(&self) -> bool {
        matches!(self, Self::Uninitialized { .. } | Self::MalformedIdentity { .. })
    }
}

/// The field that every version of the identity file has.
#[derive(Deserialize)]
struct VersionField {
    format_version: u32,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct IdentityFile {
    format_version: u32,
    cluster_id: ClusterId,
    node_id: NodeId,
    #[serde(with = "hex")]
    layout_hash: [u8; 8],
    #[serde(with = "hex")]
    directory_id: [u8; 8],
    /// Tells a damaged file from that of another node.
    #[serde(with = "hex")]
    checksum: [u8; 4],
}

impl IdentityFile {
    /// Returns the CRC-32C of the fields from `cluster_id` to `directory_id`.
    fn compute_checksum(&self) -> [u8; 4] {
        let node_id = self.node_id.0.to_le_bytes();
        let fields = [&self.cluster_id.0[..], &node_id, &self.layout_hash, &self.directory_id];
        crc32_iscsi(&fields.concat()).to_be_bytes()
    }
}

/// An initialized data directory, locked for as long as this value exists.
#[derive(Debug)]
pub struct DataDirectory {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) identity: NodeIdentity,
    /// A random number that differs between initializations, and that clients cannot know.
    pub(crate) directory_id: u64,
    path: PathBuf,
    _lock: DirectoryLock,
}

impl DataDirectory {
    /// Creates the data directory of a new node at `path`, which must be absent or empty.
    pub fn initialize(
        path: impl AsRef<Path>,
        identity: NodeIdentity,
    ) -> Result<(), DataDirectoryError> {
        Self::initialize_on_disk(Arc::new(SystemDisk), path.as_ref(), identity, rand::random())
    }

    /// Locks the data directory at `path` and checks that it belongs to `identity`.
    pub fn open(
        path: impl AsRef<Path>,
        identity: NodeIdentity,
    ) -> Result<DataDirectory, DataDirectoryError> {
        Self::open_on_disk(Arc::new(SystemDisk), path.as_ref(), identity)
    }

    /// Does what [`DataDirectory::initialize`] does, on `disk` and with a given `directory_id`.
    pub fn initialize_on_disk(
        disk: Arc<dyn Disk>,
        path: &Path,
        identity: NodeIdentity,
        directory_id: u64,
    ) -> Result<(), DataDirectoryError> {
        disk.create_directory(path).map_err(|error| build_io_error(path, error))?;
        let _lock = lock_directory(&*disk, path)?;
        let names = disk.list_directory(path).map_err(|error| build_io_error(path, error))?;
        if let Some(name) = names.into_iter().filter(|name| !is_unrelated_to_lanes(name)).min() {
            return Err(DataDirectoryError::NotEmpty { path: path.into(), name });
        }
        let directory = DataDirectory { disk, identity, directory_id, path: path.into(), _lock };
        wal::initialize_log(&directory)?;
        directory.renew_overwrite_marker()?;

        let mut file = IdentityFile {
            format_version: INITIAL_FORMAT_VERSION,
            cluster_id: identity.cluster_id,
            node_id: identity.node_id,
            layout_hash: identity.layout_hash.to_be_bytes(),
            directory_id: directory_id.to_be_bytes(),
            checksum: [0; 4],
        };
        file.checksum = file.compute_checksum();
        write_identity_file(&*directory.disk, path, &file)
    }

    /// Initializes `path` again. What it holds of a node's data is renamed to `damaged-ID-NAME`,
    /// never deleted. A directory with any other file is refused, as it is probably the wrong one.
    pub fn replace_on_disk(
        disk: Arc<dyn Disk>,
        path: &Path,
        identity: NodeIdentity,
        directory_id: u64,
    ) -> Result<(), DataDirectoryError> {
        let add_path = |error| build_io_error(path, error);
        disk.create_directory(path).map_err(add_path)?;
        let lock = lock_directory(&*disk, path)?;
        let names = disk.list_directory(path).map_err(add_path)?;
        check_no_foreign_file(path, &names)?;
        for name in
            LANE_NAMES.into_iter().filter(|own_name| names.iter().any(|name| name == own_name))
        {
            rename_as_damaged(&*disk, path, name, directory_id).map_err(add_path)?;
        }
        drop(lock);
        Self::initialize_on_disk(disk, path, identity, directory_id)
    }

    /// Renames the ID index, which must not be open, to `damaged-ID-id-index`. `id` is random.
    pub fn set_aside_id_index(&self, id: u64) -> Result<(), DataDirectoryError> {
        rename_as_damaged(&*self.disk, &self.path, ID_INDEX_DIRECTORY_NAME, id)
            .map_err(|error| build_io_error(&self.path, error))
    }

    /// Returns the files and directories in `path` that a node uses. Fails if it has any unknown one.
    pub fn list_stored_paths(path: &Path) -> Result<Vec<PathBuf>, DataDirectoryError> {
        let names = SystemDisk.list_directory(path).map_err(|error| build_io_error(path, error))?;
        check_no_foreign_file(path, &names)?;
        let own_names = LANE_NAMES.into_iter().chain(NODE_NAMES);
        let stored_names = own_names.filter(|own_name| names.iter().any(|name| name == own_name));
        Ok(stored_names.map(|name| path.join(name)).collect())
    }

    /// Does what [`DataDirectory::open`] does, on `disk`.
    pub fn open_on_disk(
        disk: Arc<dyn Disk>,
        path: &Path,
        identity: NodeIdentity,
    ) -> Result<DataDirectory, DataDirectoryError> {
        let _lock = lock_directory(&*disk, path)?;
        let file = read_identity_file(&*disk, path)?;
        check_identity(path, &file, identity)?;
        // An initialization may have been killed between its rename and its last sync.
        disk.sync_directory(path).map_err(|error| build_io_error(path, error))?;
        let directory_id = u64::from_be_bytes(file.directory_id);
        Ok(DataDirectory { disk, identity, directory_id, path: path.into(), _lock })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns a value that differs between this directory and any copy of it. A copy by hard links
    /// shares the identity file, but not the directory of the log. A copy over the existing files
    /// shares both, but replaces the overwrite marker.
    pub fn get_fingerprint(&self) -> Result<u64, DataDirectoryError> {
        let get_fingerprint = |name| {
            let path = self.path.join(name);
            self.disk.get_fingerprint(&path).map_err(|error| build_io_error(&path, error))
        };
        Ok(get_fingerprint(IDENTITY_FILE_NAME)?
            ^ get_fingerprint(wal::DIRECTORY_NAME)?.rotate_left(1)
            ^ self.renew_overwrite_marker()?)
    }

    /// Makes the directory count as overwritten by a copy, if it has a marker.
    pub fn invalidate_overwrite_marker(&self) -> Result<(), DataDirectoryError> {
        let add_path = |error| build_io_error(&self.path, error);
        let names = self.disk.list_directory(&self.path).map_err(add_path)?;
        if !names.iter().any(|name| name == OVERWRITE_MARKER_NAME) {
            return Ok(());
        }
        write_file_atomically(&*self.disk, &self.path.join(OVERWRITE_MARKER_NAME), &[])
            .map_err(add_path)
    }

    fn renew_overwrite_marker(&self) -> Result<u64, DataDirectoryError> {
        let path = self.path.join(OVERWRITE_MARKER_NAME);
        self.disk.renew_overwrite_marker(&path).map_err(|error| build_io_error(&path, error))
    }

    /// Returns whether `fingerprint` is one that commit bdfa868 took of this directory.
    pub fn has_legacy_fingerprint(&self, fingerprint: u64) -> Result<bool, DataDirectoryError> {
        let path = self.path.join(IDENTITY_FILE_NAME);
        let is_equal = (self.disk.has_legacy_fingerprint(&path, fingerprint))
            .map_err(|error| build_io_error(&path, error))?;
        Ok(is_equal && self.renew_overwrite_marker()? == 0)
    }

    /// Returns the bytes that can still be written.
    pub fn get_free_bytes(&self) -> Result<u64, DataDirectoryError> {
        self.disk.get_free_bytes(&self.path).map_err(|error| build_io_error(&self.path, error))
    }
}

fn rename_as_damaged(disk: &dyn Disk, path: &Path, name: &str, id: u64) -> io::Result<()> {
    disk.rename_file(&path.join(name), &path.join(format!("{DAMAGED_PREFIX}{id:016x}-{name}")))?;
    disk.sync_directory(path)
}

fn is_unrelated_to_lanes(name: &str) -> bool {
    matches!(
        name,
        "lost+found" | RESTORE_MARKER_NAME | "adopted-cluster.toml" | "adopted-cluster.tmp"
    ) || NODE_NAMES.contains(&name)
        || name.starts_with(RESTORE_NONCE_NAME)
        || name.starts_with(DAMAGED_PREFIX)
}

fn check_no_foreign_file(path: &Path, names: &[String]) -> Result<(), DataDirectoryError> {
    let is_foreign =
        |name: &&String| !is_unrelated_to_lanes(name) && !LANE_NAMES.contains(&name.as_str());
    match names.iter().filter(is_foreign).min() {
        Some(name) => Err(DataDirectoryError::NotEmpty { path: path.into(), name: name.clone() }),
        None => Ok(()),
    }
}

fn build_io_error(path: &Path, error: io::Error) -> DataDirectoryError {
    DataDirectoryError::Io { path: path.into(), error }
}

fn lock_directory(disk: &dyn Disk, path: &Path) -> Result<DirectoryLock, DataDirectoryError> {
    disk.lock_directory(path).map_err(|error| match error.kind() {
        ErrorKind::NotFound => DataDirectoryError::Uninitialized { path: path.into() },
        ErrorKind::WouldBlock => DataDirectoryError::Locked { path: path.into() },
        _ => build_io_error(path, error),
    })
}

/// Makes the releases up to 0.4.0 refuse the locked data directory at `path`. A replica of 0.3.0 would take its snapshots
/// for damaged ones. It changes the [fingerprint](DataDirectory::get_fingerprint), so it is not for a lane node, whose
/// log 0.3.0 refuses first.
pub fn raise_identity_version(disk: &dyn Disk, path: &Path) -> Result<(), DataDirectoryError> {
    match read_identity_file(disk, path)? {
        IdentityFile { format_version: FORMAT_VERSION, .. } => Ok(()),
        file => write_identity_file(
            disk,
            path,
            &IdentityFile { format_version: FORMAT_VERSION, ..file },
        ),
    }
}

fn write_identity_file(
    disk: &dyn Disk,
    path: &Path,
    file: &IdentityFile,
) -> Result<(), DataDirectoryError> {
    let text = toml::to_string(file).expect("the identity is serializable");
    let file_path = path.join(IDENTITY_FILE_NAME);
    write_file_atomically(disk, &file_path, text.as_bytes())
        .map_err(|error| build_io_error(&file_path, error))
}

fn read_identity_file(disk: &dyn Disk, path: &Path) -> Result<IdentityFile, DataDirectoryError> {
    let file_path = path.join(IDENTITY_FILE_NAME);
    let bytes = match read_file(disk, &file_path, IDENTITY_FILE_BYTES_MAX) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            return Err(DataDirectoryError::Uninitialized { path: path.into() });
        }
        Err(error) if is_media_error(&error) => {
            let reason = error.to_string();
            return Err(DataDirectoryError::MalformedIdentity { path: file_path, reason });
        }
        result => result.map_err(|error| build_io_error(&file_path, error))?,
    };
    let build_error = |error: toml::de::Error| DataDirectoryError::MalformedIdentity {
        path: file_path.clone(),
        reason: error.message().to_owned(),
    };
    let VersionField { format_version: actual } = toml::from_slice(&bytes).map_err(build_error)?;
    if !(INITIAL_FORMAT_VERSION..=FORMAT_VERSION).contains(&actual) {
        return Err(DataDirectoryError::UnsupportedVersion { path: file_path, actual });
    }
    let file: IdentityFile = toml::from_slice(&bytes).map_err(build_error)?;
    if file.checksum != file.compute_checksum() {
        let reason = "its checksum is wrong".to_owned();
        return Err(DataDirectoryError::MalformedIdentity { path: file_path, reason });
    }
    Ok(file)
}

fn check_identity(
    path: &Path,
    file: &IdentityFile,
    identity: NodeIdentity,
) -> Result<(), DataDirectoryError> {
    let path = path.to_owned();
    let (expected, actual) = (identity.cluster_id, file.cluster_id);
    if actual != expected {
        return Err(DataDirectoryError::OtherCluster { path, expected, actual });
    }
    let (expected, actual) = (identity.node_id, file.node_id);
    if actual != expected {
        return Err(DataDirectoryError::OtherNode { path, expected, actual });
    }
    let (expected, actual) = (identity.layout_hash, u64::from_be_bytes(file.layout_hash));
    if actual != expected {
        return Err(DataDirectoryError::OtherLayout { path, expected, actual });
    }
    Ok(())
}
