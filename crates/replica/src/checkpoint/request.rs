//! Decides when a replica loads a checkpoint: after a restore, when it is new and needs a replay, and
//! when its replay, or the replacement of an unconfirmed copy, needs pruned history.
//!
//! A running replica first lets the lanes confirm a head of the archive. It stores that head in `checkpoint-request`
//! and restarts. A start loads the newest checkpoint through the stored head before it opens any other file.

use std::error::Error;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use lanecast_archive::{Archive, ArchiveReply, Checkpoint, ObjectHash, Segment, list_variables};
use lanecast_protocol::{ClusterConfig, StateMachine};
use lanecast_replica_core::{FieldFile, Replica};
use lanecast_storage::disk::{Disk, SystemDisk};
use tokio::runtime::Builder;

use super::load::load_checkpoint;

const MAGIC: [u8; 8] = *b"LCCKPREQ";
/// A restart also interrupts the node's other roles, so a failed search or load is not repeated sooner.
const RETRY_INTERVAL: Duration = Duration::from_secs(60);

/// A segment that is of the order of its epoch.
#[derive(Clone, Copy)]
struct Request {
    sequence: u64,
    short_hash: u64,
    /// Whether the replica has started without a snapshot. It may still have results and statements.
    is_new: bool,
}

impl Request {
    fn new(head: &Segment, is_new: bool) -> Request {
        Request { sequence: head.sequence, short_hash: shorten_hash(&head.hash), is_new }
    }

    fn write_file(self, file: &FieldFile) -> io::Result<()> {
        file.write_fields([self.sequence, self.short_hash, self.is_new.into()].into_iter())
    }

    /// Returns the newest checkpoint of `state_machine` below `number_end` and through this segment, if that is of
    /// the last epoch.
    async fn find_checkpoint(
        self,
        config: &ClusterConfig,
        state_machine: &str,
        number_end: u64,
    ) -> Result<Option<(Archive, Checkpoint, Arc<Segment>)>, Box<dyn Error>> {
        let url = config.retention.get_archive_url().ok_or("the cluster has no archive")?;
        let archive = Archive::open(url, list_variables())?;
        let is_eligible = |checkpoint: &Checkpoint| {
            checkpoint.number < number_end
                && checkpoint.sequence <= self.sequence
                && checkpoint.state_machine == state_machine
        };
        let mut damage = Vec::new();
        let found = archive.find_intact_checkpoint(config.cluster_id, is_eligible, &mut damage);
        let Some((checkpoint, segment)) = found.await? else {
            return damage.pop().map_or(Ok(None), |error| Err(error.into()));
        };
        let head = archive.read_segment(Some(config.cluster_id), self.sequence).await?;
        let is_current = shorten_hash(&head.hash) == self.short_hash
            && head.contents.generation_id == config.get_fence_id();
        Ok(is_current.then_some((archive, checkpoint, segment)))
    }
}

fn shorten_hash(hash: &ObjectHash) -> u64 {
    u64::from_le_bytes(hash.as_chunks().0[0])
}

fn open_request_file(config: &ClusterConfig, directory: &Path) -> FieldFile {
    FieldFile::new(
        Arc::new(SystemDisk),
        directory.join("checkpoint-request"),
        MAGIC,
        1,
        config.cluster_id,
    )
}

/// Makes the empty replica in `data_directory` start from the newest checkpoint through `segment`, which starts
/// an epoch.
pub fn request_checkpoint(
    config: &ClusterConfig,
    data_directory: &Path,
    segment: &Segment,
) -> io::Result<()> {
    let directory = data_directory.join("replica");
    SystemDisk.create_directory(&directory)?;
    Request::new(segment, true).write_file(&open_request_file(config, &directory))
}

pub(crate) struct CheckpointLoader {
    /// The replica's own.
    directory: PathBuf,
    /// Whether the replica has started without a snapshot, and has not yet looked for a checkpoint.
    is_new: bool,
    is_replay_pruned: bool,
    next_search: Instant,
    /// Gives the request if the archive has a checkpoint for it.
    search: Option<JoinHandle<Option<Request>>>,
}

impl CheckpointLoader {
    /// Serves and removes the request in the locked `directory`, if there is one. A failed load is only logged.
    pub fn open(
        config: &ClusterConfig,
        directory: &Path,
        state_machine: &str,
    ) -> io::Result<CheckpointLoader> {
        let mut loader = CheckpointLoader {
            directory: directory.to_owned(),
            is_new: true,
            is_replay_pruned: false,
            next_search: Instant::now(),
            search: None,
        };
        let file = open_request_file(config, directory);
        file.check_version()?;
        let Ok(&[sequence, short_hash, is_new]) = file.read_fields(3).as_deref() else {
            return Ok(loader);
        };
        let request = Request { sequence, short_hash, is_new: is_new == 1 };
        let serve_request = async {
            let mut number_end = u64::MAX;
            while let Some((archive, checkpoint, segment)) =
                request.find_checkpoint(config, state_machine, number_end).await?
            {
                let (number, position, start) =
                    (checkpoint.number, checkpoint.position, Instant::now());
                tracing::info!(number, %position, "loading a checkpoint");
                if load_checkpoint(&archive, config, (checkpoint, &segment), directory).await? {
                    tracing::info!(number, duration = ?start.elapsed(), "loaded a checkpoint");
                    return Ok(());
                }
                number_end = number;
            }
            match number_end {
                u64::MAX => Ok::<_, Box<dyn Error>>(()),
                _ => Err("no unpruned checkpoint has an intact state".into()),
            }
        };
        if let Err(error) =
            Builder::new_multi_thread().enable_all().build()?.block_on(serve_request)
        {
            tracing::error!(%error, "cannot load a checkpoint");
            loader.next_search = Instant::now() + RETRY_INTERVAL;
        }
        loader.is_new = false;
        // A request that outlived this start would discard later snapshots.
        fs::remove_file(&file.path)?;
        SystemDisk.sync_directory(directory)?;
        Ok(loader)
    }

    pub fn record_local_snapshot(&mut self) {
        self.is_new = false;
    }

    pub fn handle_reply(&mut self, reply: &ArchiveReply) {
        if let ArchiveReply::BlocksRead { result, .. } = reply {
            self.is_replay_pruned = result.as_ref().is_err_and(|error| error.is_pruned());
        }
    }

    /// Returns whether it has stored a request, so that the node must restart.
    pub fn poll_request(
        &mut self,
        config: &Arc<ClusterConfig>,
        replica: &Replica<impl StateMachine>,
    ) -> io::Result<bool> {
        // A peer's snapshot ends a replay.
        self.is_replay_pruned &= replica.is_replaying_archive();
        let is_needed = self.is_replay_pruned || replica.is_checkpoint_needed();
        if let Some(search) = self.search.take_if(|search| search.is_finished())
            && let Ok(Some(request)) = search.join()
            && ((request.is_new && replica.is_replaying_archive()) || is_needed)
        {
            return request.write_file(&open_request_file(config, &self.directory)).map(|()| true);
        }
        if (is_needed || (self.is_new && replica.is_replaying_archive()))
            && self.search.is_none()
            && Instant::now() >= self.next_search
            && let Some(head) = replica.get_verified_archive_head()
        {
            let request = Request::new(head, std::mem::take(&mut self.is_new));
            let (config, name) =
                (config.clone(), replica.get_state_machine().get_name().to_owned());
            let search = move || {
                let runtime = Builder::new_current_thread().enable_all().build().ok()?;
                let found = runtime.block_on(request.find_checkpoint(&config, &name, u64::MAX));
                let found =
                    found.inspect_err(|error| tracing::error!(%error, "cannot find a checkpoint"));
                found.ok()?.map(|_| request)
            };
            self.search = Some(thread::Builder::new().name("checkpoint".to_owned()).spawn(search)?);
            self.next_search = Instant::now() + RETRY_INTERVAL;
        }
        Ok(false)
    }
}
