//! Turns an `archive_url` into an object store.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use lanecast_storage::disk::{Disk, SystemDisk};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ClientOptions, ObjectStore, RetryConfig};

use crate::ArchiveError;

/// A request is retried briefly. Its caller repeats it after that.
const RETRY_COUNT_MAX: usize = 4;
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
/// The longest wait for a response, or for the next bytes of its body. A whole transfer has no limit.
const READ_TIMEOUT: Duration = Duration::from_secs(30);

/// Each set of variables selects a source of credentials. With none, `object_store` would ask the
/// instance metadata service.
const CREDENTIAL_SOURCES: [&[AmazonS3ConfigKey]; 5] = {
    use AmazonS3ConfigKey::*;
    [
        &[AccessKeyId, SecretAccessKey],
        &[WebIdentityTokenFile, RoleArn],
        &[ContainerCredentialsRelativeUri],
        &[ContainerCredentialsFullUri, ContainerAuthorizationTokenFile],
        &[MetadataEndpoint],
    ]
};

pub(crate) struct Location {
    pub store: Arc<dyn ObjectStore>,
    /// The same store without `READ_TIMEOUT`, which would include the upload of a request's body.
    pub upload_store: Arc<dyn ObjectStore>,
    /// The root of a store in the file system.
    pub directory: Option<PathBuf>,
}

/// Opens `url` without any request. `variables` are those of the environment.
pub(crate) fn open_location(
    url: &str,
    variables: impl Iterator<Item = (String, String)>,
) -> Result<Location, ArchiveError> {
    match url.split_once("://") {
        None => open_directory(Path::new(url)),
        Some((scheme, path)) if scheme.eq_ignore_ascii_case("s3") => open_bucket(path, variables),
        Some((scheme, _)) => Err(ArchiveError::Setup(format!(
            "archive_url has scheme={scheme:?}; expected a directory or s3://BUCKET/PREFIX"
        ))),
    }
}

/// Creates and syncs the directories of the archive at `url`, if it is in the file system.
pub(crate) fn create_directories(url: &str) -> Result<(), ArchiveError> {
    if url.contains("://") {
        return Ok(());
    }
    let root = Path::new(url);
    let create_all = || {
        for name in ["segments", "blocks"] {
            SystemDisk.create_directory(&root.join(name))?;
        }
        // Another process may have created the directories and stopped before syncing them.
        SystemDisk.sync_directory(root)?;
        // The parent of a mount point may be unreadable.
        match root.canonicalize()?.parent().map(|parent| SystemDisk.sync_directory(parent)) {
            Some(Err(error)) if error.kind() != std::io::ErrorKind::PermissionDenied => Err(error),
            _ => Ok(()),
        }
    };
    create_all().map_err(|error| ArchiveError::Setup(format!("cannot create {root:?}: {error}")))
}

fn open_directory(path: &Path) -> Result<Location, ArchiveError> {
    if !path.is_dir() {
        return Err(ArchiveError::Setup(format!("{path:?} is not a directory")));
    }
    // By default this store syncs neither files nor directories.
    let store = Arc::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true));
    Ok(Location { upload_store: store.clone(), store, directory: Some(path.to_owned()) })
}

fn open_bucket(
    path: &str,
    variables: impl Iterator<Item = (String, String)>,
) -> Result<Location, ArchiveError> {
    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
    if bucket.is_empty() || bucket.contains(':') || path.contains(['@', '?']) {
        let message = "archive_url must be s3://BUCKET/PREFIX, without credentials, port or query";
        return Err(ArchiveError::Setup(message.to_owned()));
    }
    let builder =
        AmazonS3Builder::new().with_client_options(ClientOptions::new().with_timeout_disabled());
    let builder = (variables.filter(|(name, _)| name.starts_with("AWS_")))
        .filter_map(|(name, value)| Some((name.to_ascii_lowercase().parse().ok()?, value)))
        .fold(builder, |builder, (key, value)| builder.with_config(key, value));
    let is_set = |key| builder.get_config_value(key).is_some();
    if !CREDENTIAL_SOURCES.iter().any(|keys| keys.iter().all(is_set)) {
        let message = "the environment has no credentials for S3; set AWS_ACCESS_KEY_ID and \
                       AWS_SECRET_ACCESS_KEY, or AWS_METADATA_ENDPOINT for an instance role";
        return Err(ArchiveError::Setup(message.to_owned()));
    }
    let retry = RetryConfig {
        max_retries: RETRY_COUNT_MAX,
        retry_timeout: RETRY_TIMEOUT,
        ..RetryConfig::default()
    };
    // `DeleteObjects` reports a denial within a successful response, and not every store has it.
    let builder = builder.with_bucket_name(bucket).with_retry(retry).with_disable_bulk_delete(true);
    let upload_store = Arc::new(PrefixStore::new(builder.clone().build()?, prefix));
    let key = AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout);
    let timeout = builder.get_config_value(&key).unwrap_or(format!("{READ_TIMEOUT:?}"));
    let store = Arc::new(PrefixStore::new(builder.with_config(key, timeout).build()?, prefix));
    Ok(Location { store, upload_store, directory: None })
}
