//! Adopts changes of a running node's cluster file and credentials.
//!
//! The two are adopted independently, so that unusable credentials cannot delay a revocation. Files
//! that cannot be adopted are logged once and leave the view as it is.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use lanecast_protocol::{ChangeSummary, ClusterConfig};
use serde::{Deserialize, Serialize};

use crate::cluster_files::{CREDENTIAL_FILES, read_small_file};
use crate::view::ViewPublisher;
use crate::{NodeCredentials, NodeNetwork, SetupError, load_cluster_config};

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(200);
const EXPIRY_WARNING_INTERVAL: Duration = Duration::from_hours(1);
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_mins(1);

/// How far a node has applied its cluster file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterFileState {
    /// The revision of the last file that the node adopted.
    pub revision: u64,
    /// The [`ClusterConfig::compute_content_hash`] of that file.
    pub content_hash: u64,
    /// The keys of that file that take effect only at the next start.
    pub restart_keys: Vec<String>,
    /// Why the node ignores the file that is now on its disk, if it does.
    pub rejection_cause: Option<String>,
    pub changes: ChangeSummary,
    /// Why the adopted file is not durable in the node's data directory, if it is not.
    pub storage_failure: Option<String>,
}

impl ClusterFileState {
    pub(crate) fn new(config: &ClusterConfig) -> ClusterFileState {
        ClusterFileState {
            revision: config.revision,
            content_hash: config.compute_content_hash(),
            restart_keys: Vec::new(),
            rejection_cause: None,
            changes: config.summarize_changes(),
            storage_failure: Some("the write has not finished".to_owned()),
        }
    }
}

/// Stores each adopted cluster file. It needs its own thread, so that no disk delays a revocation.
pub struct AdoptedFileWriter {
    publisher: Arc<ViewPublisher>,
    /// The operator's changes bound the length of this channel.
    configs: mpsc::Receiver<Arc<ClusterConfig>>,
}

impl AdoptedFileWriter {
    /// Calls `store_file` with the latest file until it succeeds. Returns once the reloader is dropped.
    pub fn store_files(self, store_file: impl Fn(&ClusterConfig) -> io::Result<()>) {
        let (mut unstored, mut was_failing) = (None, false);
        while let Some(config) = unstored.take().or_else(|| self.configs.recv().ok()) {
            let config = self.configs.try_iter().last().unwrap_or(config);
            let failure = store_file(&config).err().map(|error| error.to_string());
            let content_hash = config.compute_content_hash();
            let mut state = self.publisher.lock_file_state();
            if state.content_hash == content_hash {
                state.storage_failure.clone_from(&failure);
            }
            drop(state);
            if let Some(cause) = failure.as_ref().filter(|_| !was_failing) {
                tracing::error!(cause, "cannot store the adopted cluster file");
            }
            was_failing = failure.is_some();
            if was_failing {
                unstored = Some(config);
                std::thread::sleep(POLL_INTERVAL);
            }
        }
    }
}

/// The contents of some files at the last poll. Modification times would miss changes after a step
/// of the wall clock, and after a copy that preserves them.
pub(crate) struct PolledFiles {
    paths: Vec<PathBuf>,
    /// `None` while the files are not adopted, so that a failed read is repeated.
    adopted_contents: Option<Vec<Option<Vec<u8>>>>,
    failure: Option<String>,
}

impl PolledFiles {
    pub fn new(paths: impl Into<Vec<PathBuf>>) -> PolledFiles {
        PolledFiles { paths: paths.into(), adopted_contents: None, failure: None }
    }

    /// Calls `adopt` unless the files are unchanged since it last succeeded.
    pub fn adopt_changes<T>(&mut self, adopt: impl FnOnce() -> Result<T, SetupError>) -> Option<T> {
        let contents = Some(self.paths.iter().map(|path| read_small_file(path).ok()).collect());
        if contents == self.adopted_contents {
            return None;
        }
        let result = adopt();
        let failure = result.as_ref().err().map(SetupError::to_string);
        if let Some(cause) = failure.as_ref().filter(|_| failure != self.failure) {
            tracing::warn!(path = ?self.paths[0], cause, "ignoring a changed file");
        }
        (self.adopted_contents, self.failure) = (contents.filter(|_| result.is_ok()), failure);
        result.ok()
    }
}

pub struct Reloader {
    publisher: Arc<ViewPublisher>,
    cluster_path: PathBuf,
    credentials_directory: PathBuf,
    cluster_file: PolledFiles,
    credential_files: PolledFiles,
    /// Whether, at the last poll, a peer had refused the certificate as revoked.
    was_refused: bool,
    /// Whether the last valid cluster file lists a restore of a backup that the node has not adopted.
    is_superseded: bool,
    adopter: ConfigAdopter,
}

struct ConfigAdopter {
    publisher: Arc<ViewPublisher>,
    /// The last adopted file, also with the keys that take effect at the next start.
    file: Arc<ClusterConfig>,
    writer: Option<mpsc::Sender<Arc<ClusterConfig>>>,
}

impl Reloader {
    pub fn new(
        network: &NodeNetwork,
        cluster_path: PathBuf,
        credentials_directory: PathBuf,
    ) -> Reloader {
        let credential_paths = CREDENTIAL_FILES.map(|name| credentials_directory.join(name));
        Reloader {
            publisher: network.publisher.clone(),
            cluster_file: PolledFiles::new([cluster_path.clone()]),
            credential_files: PolledFiles::new(credential_paths),
            cluster_path,
            credentials_directory,
            was_refused: false,
            is_superseded: false,
            adopter: ConfigAdopter {
                publisher: network.publisher.clone(),
                file: network.publisher.get_view().config.clone(),
                writer: None,
            },
        }
    }

    /// States that the data directory was empty at the start. Requires that no peer has been dialed yet.
    pub fn record_empty_directory(&self) {
        self.publisher.get_view().change_exchange.lock_state().is_emptied = true;
    }

    /// Requires that no file has been polled yet.
    pub fn create_writer(&mut self) -> AdoptedFileWriter {
        let (sender, configs) = mpsc::channel();
        sender.send(self.publisher.get_view().config.clone()).expect("the receiver exists");
        self.adopter.writer = Some(sender);
        AdoptedFileWriter { publisher: self.publisher.clone(), configs }
    }

    /// Polls the files on this thread, until a revision of the cluster file removes the node.
    pub fn poll_until_removed(mut self) {
        let mut next_warning = Instant::now();
        let mut last_expiry_check = Instant::now();
        while self.poll_files() {
            if last_expiry_check.elapsed() >= EXPIRY_CHECK_INTERVAL {
                last_expiry_check = Instant::now();
                // The same view again makes every role check its open connections.
                self.publisher.publish_view(self.publisher.get_view());
            }
            if Instant::now() >= next_warning {
                next_warning += EXPIRY_WARNING_INTERVAL;
                let view = self.publisher.get_view();
                if let Some(warning) = view.credentials.files.format_expiry_warning() {
                    tracing::warn!("{warning}");
                }
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Adopts what has changed. Returns `false` if a new revision removes the node.
    pub fn poll_files(&mut self) -> bool {
        let publisher = &self.publisher;
        // A new view must inherit it.
        let fence_id = publisher.get_view().get_unlisted_fence_id();
        self.credential_files.adopt_changes(|| {
            adopt_credentials(publisher, NodeCredentials::load(&self.credentials_directory)?)
        });
        let view = publisher.get_view();
        let is_refused = view.credentials.is_refused();
        if !std::mem::replace(&mut self.was_refused, is_refused) && is_refused {
            tracing::error!(
                "a peer states that the certificate is revoked; isolated until new credentials are installed"
            );
            // The same view again makes every role check its open connections.
            publisher.publish_view(view);
        }
        let adopt = || {
            let config = load_cluster_config(&self.cluster_path)?;
            let current = &publisher.get_view().config;
            self.is_superseded = config.cluster_id == current.cluster_id
                && config.get_epoch() > current.get_epoch()
                && config.get_restored_generation_id() != current.get_restored_generation_id();
            self.adopter.adopt_config(config)
        };
        let has_node = self.cluster_file.adopt_changes(adopt).unwrap_or(true);
        self.adopter.adopt_peer_changes();
        let view = publisher.get_view();
        fence_id.into_iter().for_each(|id| view.record_fence_id(id));
        let is_superseded = self.is_superseded || view.get_unlisted_fence_id().is_some();
        if !view.is_superseded.swap(is_superseded, Ordering::Relaxed) && is_superseded {
            tracing::error!("the cluster was restored; refusing all clients until the next start");
            publisher.publish_view(view);
        }
        publisher.lock_file_state().rejection_cause.clone_from(&self.cluster_file.failure);
        has_node
    }
}

impl ConfigAdopter {
    /// Returns whether `file` has the node.
    fn adopt_config(&mut self, file: Arc<ClusterConfig>) -> Result<bool, SetupError> {
        let (current, mut config) = (self.publisher.get_view(), file.clone());
        let node = current.node.id;
        let keys = Arc::make_mut(&mut config).restore_startup_keys(&current.config, node);
        if config != current.config {
            current.config.validate_transition(&config)?;
            if config.find_node(node).is_none() {
                return Ok(false);
            }
            let view = current.build_successor(config, current.credentials.clone())?;
            view.change_exchange.lock_state().has_reloaded = true;
            tracing::info!(revision = view.config.revision, "cluster file adopted");
            if let Err(error) = view.check_own_certificate() {
                tracing::error!(%error, "isolated until new credentials are installed");
            }
            self.publisher.publish_view(view);
        }
        if !keys.is_empty() {
            tracing::warn!(?keys, "changed keys of the cluster file take effect at the next start");
        }
        self.record_file(file, keys.into_iter().map(str::to_owned).collect());
        Ok(true)
    }

    /// Adds the changes that dials and access updates have received to the view and to the stored file.
    fn adopt_peer_changes(&mut self) {
        let current = self.publisher.get_view();
        // The dials continue once these are dropped.
        let pending = std::mem::take(&mut current.change_exchange.lock_state().pending_changes);
        let [config, file] = [&current.config, &self.file].map(|config| {
            (pending.iter()).fold(config.clone(), |config, (changes, _)| {
                changes.complete_config(&config).into()
            })
        });
        if pending.is_empty() || config == current.config {
            return;
        }
        tracing::warn!(
            "the cluster file is outdated; adopting changes from other nodes or the operator"
        );
        let view = current.build_successor(config, current.credentials.clone());
        self.publisher.publish_view(view.expect("the node and its credentials are unchanged"));
        let restart_keys = self.publisher.lock_file_state().restart_keys.clone();
        self.record_file(file, restart_keys);
    }

    /// Reports `file` to probes, and has it stored.
    fn record_file(&mut self, file: Arc<ClusterConfig>, restart_keys: Vec<String>) {
        let mut file_state = ClusterFileState { restart_keys, ..ClusterFileState::new(&file) };
        let mut state = self.publisher.lock_file_state();
        if state.content_hash == file_state.content_hash {
            file_state.storage_failure = state.storage_failure.take();
        } else if let Some(writer) = &self.writer {
            // The writer ends only with a panic, which stops the node.
            let _ = writer.send(file.clone());
        }
        (*state, self.file) = (file_state, file);
    }
}

fn adopt_credentials(
    publisher: &ViewPublisher,
    credentials: NodeCredentials,
) -> Result<(), SetupError> {
    let current = publisher.get_view();
    let current_key = current.credentials.get_id_hash_key();
    if current_key.is_some() && credentials.get_id_hash_key() != current_key {
        return Err(SetupError::UnusableCredentials("id-hash-key has changed".to_owned()));
    }
    if credentials.files == current.credentials.files {
        return Ok(());
    }
    let view = current.build_successor(current.config.clone(), credentials)?;
    (view.credentials.files.verify_certificate())
        .and_then(|()| Ok(view.check_own_certificate()?))
        .map_err(|error| SetupError::UnusableCredentials(error.to_string()))?;
    tracing::info!(serial = %view.credentials.get_certificate().serial, "credentials adopted");
    publisher.publish_view(view);
    Ok(())
}
