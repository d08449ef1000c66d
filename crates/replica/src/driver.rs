//! Runs a [`Replica`] or a [`Relay`] on the network and the file system.

use std::io;
use std::iter::from_fn;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use lanecast_archive::ArchiveWorker;
use lanecast_node::{Executor, NodeError, NodeOptions, drive_role, run_roles};
use lanecast_node_storage::read_memory_bytes;
use lanecast_protocol::{
    ClusterConfig, ClusterVersion, Input, LogEnd, NodeConfig, NodeId, Outbox, Position, ResultCode,
    Role, RoleCore, Schedule, SessionId, StateMachine, Timestamp,
};
use lanecast_statements::check_statement_versions;
use lanecast_storage::disk::{DirectoryLock, Disk, SystemDisk};
use lanecast_storage::raise_identity_version;
use lanecast_transport::{Bus, BusHandle, ClusterDirectory, load_cluster_config, read_clock};

use crate::ReplicaError;
use crate::audit::AuditLog;
use crate::checkpoint::CheckpointLoader;
use crate::cursor_file::CursorFile;
use crate::frontier_file::FrontierFile;
use crate::periodic_writer::PeriodicWriter;
use crate::replay_thread::ReplayThread;
use crate::snapshot_worker::SnapshotWorker;
use crate::timer_worker::{TimerWorker, read_unix_ms};
use lanecast_replica_core::{
    AppliedBatch, CursorList, DiskCompletion, Forwarder, Relay, Replica, ReplicaCompletion,
    ReplicaEffects, ReplicaHost, SnapshotStore,
};

/// A shard's replica keeps batches for tails in one part in this many of its share of the machine's memory.
const SHARD_MEMORY_DIVISOR: usize = 4;

/// Where a replica keeps its files.
#[derive(Clone, Debug)]
pub struct ReplicaOptions {
    /// The replica uses the subdirectory `replica`, which it creates if it is missing.
    pub data_directory: PathBuf,
    /// If set, receives `trace-NAME-N.bin`: 16 bytes per applied transaction.
    pub trace_directory: Option<PathBuf>,
    /// Whether the trace has one hash per block instead of its records.
    pub is_trace_hashed: bool,
    /// If set, receives `applied-NAME-N.csv`: one row per applied transaction.
    pub history_directory: Option<PathBuf>,
    /// Names a result in the history file. A name must not contain commas, quotes or line breaks.
    pub get_result_name: fn(ResultCode) -> &'static str,
}

impl ReplicaOptions {
    /// Returns options without audit files, which name each result `posted` or `refused`.
    pub fn new(data_directory: impl Into<PathBuf>) -> ReplicaOptions {
        ReplicaOptions {
            data_directory: data_directory.into(),
            trace_directory: None,
            is_trace_hashed: false,
            history_directory: None,
            get_result_name: |result| match result {
                ResultCode::SUCCESS => "posted",
                _ => "refused",
            },
        }
    }
}

/// Runs the node `name` of the cluster that `lanecast init` wrote to `cluster_directory`, with
/// `state_machine` as its replica, instead of `lanecast node`. Returns as [`run_node`] does.
pub fn run_state_machine(
    cluster_directory: impl AsRef<Path>,
    name: &str,
    state_machine: impl StateMachine,
) -> Result<(), NodeError> {
    let options =
        NodeOptions::new(ClusterDirectory::new(cluster_directory).get_config_path(), name);
    let config = load_cluster_config(&options.cluster_path)?;
    require_replica(config.find_node_by_name(name), || format!("name={name:?}"))?;
    let replica_options = ReplicaOptions::new(&options.data_directory);
    run_node(config, options, replica_options, state_machine)
}

/// Runs all roles of a node until one of them fails, the cluster file no longer has the node, or the
/// node has drained after SIGTERM. The process must then exit.
///
/// `replica_options` and `state_machine` are used only if the node has the role `replica`, except that
/// its leaders store batches with the payload split of a `state_machine` that is the cluster's.
pub fn run_node(
    config: Arc<ClusterConfig>,
    options: NodeOptions,
    replica_options: ReplicaOptions,
    state_machine: impl StateMachine,
) -> Result<(), NodeError> {
    let is_primary = state_machine.get_name() == config.settings.state_machine;
    let payload_split = state_machine.get_payload_split().filter(|_| is_primary);
    let run_own_replica = move |bus: BusHandle| {
        let (config, node) = (bus.get_view().config.clone(), bus.get_view().node.id);
        run_replica(config, node, bus, state_machine, replica_options)
    };
    run_roles(config, options, payload_split, Box::new(run_own_replica), Box::new(run_relay))
}

fn run_relay(bus: BusHandle) -> Result<(), NodeError> {
    let (view, stream_id) = (bus.get_view().clone(), rand::random::<u32>().into());
    let relay = Relay {
        forwarder: Forwarder::new(read_clock(), &view.config, &view.node, Role::Relay, stream_id),
        round_duration: view.config.get_round_duration(),
    };
    drive_role(bus, relay, Outbox::default(), compute_step_interval(&view.config, &view.node))
}

/// Returns half a round on a machine with more nodes than cores, where each wake-up finds cold CPU
/// caches; see `journal/many-processes.md`.
fn compute_step_interval(config: &ClusterConfig, node: &NodeConfig) -> Duration {
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    let is_oversubscribed = config.count_nodes_on_machine(node) > core_count;
    if is_oversubscribed { config.get_round_duration() / 2 } else { Duration::ZERO }
}

/// Runs the replica role of `node` on the calling thread, from the initial `state_machine`.
/// Blocks, and returns only on an error. The caller holds the lock on `options.data_directory`; see
/// [`crate::open_replica_directory`].
pub fn run_replica<S: StateMachine>(
    config: Arc<ClusterConfig>,
    node: NodeId,
    bus: BusHandle,
    state_machine: S,
    options: ReplicaOptions,
) -> Result<(), NodeError> {
    let node = require_replica(config.find_node(node), || format!("id={node}"))?;
    let directory = options.data_directory.join("replica");
    let _lock = lock_directory(&directory)?;
    let (disk, lane_count) = (Arc::new(SystemDisk), config.lanes.len());
    let frontier_file = FrontierFile::new(disk, directory.clone(), config.cluster_id, lane_count);
    let cursor_file = CursorFile::new(&directory, config.cluster_id, lane_count);
    (frontier_file.check_version().and_then(|()| cursor_file.check_version()))
        .and_then(|()| {
            check_statement_versions(&SystemDisk, &directory.join("statements"), config.cluster_id)
        })
        .map_err(ReplicaError::wrap_file_error(&directory))?;
    let mut checkpoint_loader =
        CheckpointLoader::open(&config, &directory, state_machine.get_name())
            .map_err(ReplicaError::wrap_file_error(&directory))?;
    let store = SnapshotStore::open(Arc::new(SystemDisk), &directory, &config, Default::default())
        .map_err(ReplicaError::wrap_file_error(&directory))?;
    let first_stream_id = u64::from(rand::random::<u32>()) << 16;
    let mut replica =
        Replica::open(read_clock(), config.clone(), node, first_stream_id, state_machine, &store)
            .map_err(ReplicaError::wrap_file_error(&directory))?;
    replica.set_cpu_clock(read_thread_cpu_time);
    let replay_thread = ReplayThread::spawn(&config, node).map_err(ReplicaError::Thread)?;
    let snapshot_worker = run_on_thread(replay_thread.as_ref(), || SnapshotWorker::spawn(store))
        .map_err(ReplicaError::Thread)?;
    if let Some(bytes_max) = compute_shard_window_bytes(&config, node) {
        replica.set_recent_bytes_max(bytes_max);
    }
    let audit_log = AuditLog::create(node, &options)?;
    if let Some(order_point) = replica.build_status().snapshots.latest {
        tracing::info!(position = %order_point.position, "restored the local snapshot");
        checkpoint_loader.record_local_snapshot();
        audit_log.record_start(order_point.position, read_clock())?;
    }
    replica.restore_frontiers(frontier_file.load_frontiers());
    let local_nodes = config.nodes.iter().filter(|peer| peer.region == node.region);
    let local_replica_count =
        local_nodes.filter(|peer| peer.roles.contains(&Role::Replica)).count();
    let frontier_writer =
        frontier_file.spawn_writer(local_replica_count).map_err(ReplicaError::Thread)?;
    replica.get_cursor_table().restore_cursors(cursor_file.load_cursors().unwrap_or_default());
    let cursor_writer = cursor_file.spawn_writer().map_err(ReplicaError::Thread)?;
    let archive_worker = (config.retention.get_archive_url())
        .map(|url| {
            ArchiveWorker::spawn(url, config.cluster_id, node.statements.then_some(config.revision))
        })
        .transpose()
        .map_err(ReplicaError::Runtime)?;
    let executor = ReplicaExecutor {
        outbox: Outbox::default(),
        audit_log,
        frontier_writer,
        cursor_writer,
        archive_worker,
        checkpoint_loader,
        snapshot_worker,
        replay_thread,
        timer_worker: None,
        disk_completions: Vec::new(),
        is_identity_unchecked: !node.roles.contains(&Role::Lane),
        node: node.clone(),
        options,
        directory,
    };
    drive_role(bus, replica, executor, compute_step_interval(&config, node))
}

/// Runs `task` on `thread`, or else on the calling one.
fn run_on_thread<T: Send>(thread: Option<&ReplayThread>, task: impl FnOnce() -> T + Send) -> T {
    match thread {
        Some(thread) => thread.run_task(task),
        None => task(),
    }
}

/// Returns the limit of the batches that `node` keeps for tails, if it has a shard and the memory's size is known.
pub fn compute_shard_window_bytes(config: &ClusterConfig, node: &NodeConfig) -> Option<usize> {
    let memory_bytes = node.tail_shard.and_then(|_| read_memory_bytes())? as usize;
    Some(memory_bytes / config.count_nodes_on_machine(node) / SHARD_MEMORY_DIVISOR)
}

fn read_thread_cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.try_into().unwrap_or_default()
}

fn require_replica(
    node: Option<&NodeConfig>,
    describe_node: impl FnOnce() -> String,
) -> Result<&NodeConfig, ReplicaError> {
    node.filter(|node| node.roles.contains(&Role::Replica))
        .ok_or_else(|| ReplicaError::UnknownReplica(describe_node()))
}

/// Creates and locks the replica's own directory.
fn lock_directory(directory: &Path) -> Result<DirectoryLock, ReplicaError> {
    let lock =
        SystemDisk.create_directory(directory).and_then(|()| SystemDisk.lock_directory(directory));
    lock.map_err(|source| match source.kind() {
        io::ErrorKind::WouldBlock => ReplicaError::Locked(directory.to_owned()),
        _ => ReplicaError::File { path: directory.to_owned(), source },
    })
}

struct ReplicaExecutor {
    outbox: Outbox,
    audit_log: AuditLog,
    frontier_writer: PeriodicWriter<Vec<LogEnd>>,
    cursor_writer: PeriodicWriter<CursorList>,
    archive_worker: Option<ArchiveWorker>,
    checkpoint_loader: CheckpointLoader,
    snapshot_worker: SnapshotWorker,
    replay_thread: Option<ReplayThread>,
    /// Absent until the first timer transaction.
    timer_worker: Option<TimerWorker>,
    disk_completions: Vec<DiskCompletion>,
    /// Whether the data directory may still admit the releases up to 0.4.0.
    is_identity_unchecked: bool,
    node: NodeConfig,
    options: ReplicaOptions,
    directory: PathBuf,
}

/// Once the cluster has left the version of 0.4.0, no node returns to that or an earlier release.
fn excludes_earlier_releases(version: ClusterVersion) -> bool {
    version > ClusterVersion::FIRST
}

impl ReplicaExecutor {
    fn exclude_earlier_releases(&mut self, version: ClusterVersion) {
        if excludes_earlier_releases(version)
            && std::mem::take(&mut self.is_identity_unchecked)
            && let Err(error) = raise_identity_version(&SystemDisk, &self.options.data_directory)
        {
            tracing::warn!(%error, "cannot raise the format version of the data directory");
        }
    }

    fn poll_timers<S: StateMachine>(
        &mut self,
        replica: &mut Replica<S>,
        now: Timestamp,
        bus: &Bus,
    ) -> io::Result<()> {
        let outcomes = self.timer_worker.iter().flat_map(|worker| worker.outcomes.try_iter());
        outcomes.for_each(|outcome| replica.handle_timer_outcome(outcome));
        let payloads = replica.poll_timers(now, read_unix_ms);
        if !payloads.is_empty() {
            let worker = self.timer_worker.take().map_or_else(TimerWorker::spawn, Ok)?;
            self.timer_worker.insert(worker).requests.send((bus.get_view().clone(), payloads)).ok();
        }
        Ok(())
    }
}

impl<S: StateMachine> Executor<Replica<S>> for ReplicaExecutor {
    fn poll_completions(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let Poll::Ready(Some(completion)) = self.snapshot_worker.completions.poll_recv(context)
        else {
            return Poll::Pending;
        };
        self.disk_completions.push(completion);
        Poll::Ready(())
    }

    fn execute_step(
        &mut self,
        replica: &mut Replica<S>,
        now: Timestamp,
        inputs: &mut Vec<Input>,
        bus: &mut Bus,
    ) -> Result<Schedule, NodeError> {
        self.exclude_earlier_releases(bus.get_view().get_cluster_version());
        self.disk_completions.extend(from_fn(|| self.snapshot_worker.completions.try_recv().ok()));
        let archive_replies = self.archive_worker.iter().flat_map(ArchiveWorker::take_replies);
        let view = bus.get_view().clone();
        let archive_replies = archive_replies.inspect(|reply| {
            self.checkpoint_loader.handle_reply(reply);
            if let lanecast_archive::ArchiveReply::Head(Ok(Some(head))) = reply {
                head.contents.generation_id.into_iter().for_each(|id| view.record_fence_id(id));
            }
        });
        let completions = (self.disk_completions.drain(..).map(ReplicaCompletion::Disk))
            .chain(archive_replies.map(ReplicaCompletion::Archive));
        let completions = Vec::from_iter(completions);
        let replay_thread = self.replay_thread.as_mut().and_then(|thread| {
            thread.should_run_step(now, replica.measure_backlog()).then_some(&*thread)
        });
        let mut host = StepHost {
            bus,
            is_on_bus_thread: replay_thread.is_none(),
            audit_log: &mut self.audit_log,
            restored_position: None,
        };
        let mut effects = ReplicaEffects { outbox: &mut self.outbox, host: &mut host };
        let run_step = || replica.run_step(now, inputs, completions, &mut effects);
        let schedule = run_on_thread(replay_thread, run_step)
            .map_err(ReplicaError::wrap_file_error(&self.directory))?;
        let restored_position = host.restored_position;
        self.audit_log.write_records()?;
        if let Some(position) = restored_position {
            self.audit_log = AuditLog::create(&self.node, &self.options)?;
            self.audit_log.record_start(position, read_clock())?;
        }
        replica.take_disk_tasks().for_each(|task| self.snapshot_worker.submit_task(task));
        if let Some(worker) = &self.archive_worker {
            replica.take_archive_requests().for_each(|request| worker.submit_request(request));
            if (self.checkpoint_loader.poll_request(&view.config, replica))
                .map_err(|error| ReplicaError::wrap_file_error(&self.directory)(error))?
            {
                return Err(ReplicaError::CheckpointRequested.into());
            }
        }
        bus.send(&mut self.outbox);
        self.poll_timers(replica, now, bus).map_err(ReplicaError::Thread)?;
        self.frontier_writer.poll_write(now, || replica.build_frontiers());
        if replica.get_cursor_table().take_write_request() {
            self.cursor_writer.schedule_write();
        }
        self.cursor_writer.poll_write(now, || replica.get_cursor_table().list_cursors());
        Ok(schedule)
    }
}

struct StepHost<'a> {
    bus: &'a mut Bus,
    /// Only that thread may send.
    is_on_bus_thread: bool,
    audit_log: &'a mut AuditLog,
    /// The position of a restore for which the audit log has no files yet.
    restored_position: Option<Position>,
}

impl ReplicaHost for StepHost<'_> {
    fn get_queued_bytes(&self, session: SessionId) -> usize {
        self.bus.get_queued_bytes(session)
    }

    fn is_legacy_session(&self, session: SessionId) -> bool {
        self.bus.is_legacy_session(session)
    }

    fn record_batch(&mut self, applied: AppliedBatch<'_>) {
        self.audit_log.record_batch(applied, read_clock);
    }

    fn needs_whole_transactions(&self) -> bool {
        self.audit_log.needs_joined_batches()
    }

    fn record_restore(&mut self, position: Position) {
        self.restored_position = Some(position);
    }

    fn flush_outbox(&mut self, outbox: &mut Outbox) {
        if self.is_on_bus_thread {
            self.bus.send(outbox);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// At the first cluster version, the ledger may have rule version 2, whose snapshots 0.3.0 takes for damaged ones.
    #[test]
    #[should_panic(expected = "0.3.0 opens the directory")]
    fn directory_with_the_rules_of_0_4_0_excludes_0_3_0() {
        assert!(excludes_earlier_releases(ClusterVersion::FIRST), "0.3.0 opens the directory");
    }
}
