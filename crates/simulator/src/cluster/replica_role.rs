//! A replica with its snapshot thread, whose tasks take effect after the disk's latency.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lanecast_archive::ArchiveReply;
use lanecast_node_storage::{ReplicaError, StorageError};
use lanecast_protocol::{
    ClusterConfig, Input, NodeConfig, NodeId, Outbox, Position, RoleCore, RuleVersion, Schedule,
    SessionId, SnapshotStatus, Timestamp,
};
use lanecast_replica_core::{
    AppliedBatch, DiskCompletion, DiskTask, Replica, ReplicaCompletion, ReplicaEffects,
    ReplicaHost, SnapshotOptions, SnapshotStore,
};
use lanecast_storage::disk::Disk;
use rand::RngExt;

use super::{Cluster, to_index};
use crate::disk::{DATA_PATH, NodeDisk};
use crate::oracle::Oracle;
use crate::{Random, RareState, VersionedLedger};

pub(super) struct ReplicaRole {
    pub replica: Replica<VersionedLedger>,
    /// The number of transactions that the replica's state covers.
    pub applied_position: Position,
    /// The first position that a restore has reassigned, while the process has neither served nor
    /// applied anything. Only then may it replace a snapshot at or above it by an earlier one.
    first_unverified_position: Option<Position>,
    /// Whether the process records whole transactions, as one with a trace does.
    is_traced: bool,
    store: SnapshotStore,
    /// Each task with the time at which it ends.
    tasks: VecDeque<(Timestamp, DiskTask)>,
}

struct AppliedLog<'a> {
    oracle: &'a Oracle,
    position: &'a mut Position,
    first_unverified_position: &'a mut Option<Position>,
    has_restored: bool,
    /// Whether the state is a copy that nothing has confirmed, which an earlier state may replace.
    is_copy: bool,
    is_traced: bool,
}

impl ReplicaHost for AppliedLog<'_> {
    fn get_queued_bytes(&self, _session: SessionId) -> usize {
        0
    }

    fn record_batch(&mut self, applied: AppliedBatch<'_>) {
        self.oracle.check_applied_batch(*self.position, applied);
        *self.first_unverified_position = None;
        self.position.0 += u64::from(applied.batch.get_count());
    }

    fn needs_whole_transactions(&self) -> bool {
        self.is_traced
    }

    fn record_restore(&mut self, position: Position) {
        let is_unverified =
            self.first_unverified_position.is_some_and(|first| *self.position >= first);
        assert!(
            position >= *self.position || is_unverified || self.is_copy,
            "violation of P2: a restore to position={position}"
        );
        (*self.position, self.has_restored) = (position, true);
    }
}

fn get_replica_path() -> PathBuf {
    Path::new(DATA_PATH).join("replica")
}

pub(super) fn wrap_error(source: io::Error) -> StorageError {
    ReplicaError::File { path: get_replica_path(), source }.into()
}

impl ReplicaRole {
    pub fn open(
        now: Timestamp,
        config: &Arc<ClusterConfig>,
        node: &NodeConfig,
        (seed, options): (u64, SnapshotOptions),
        disk: &NodeDisk,
        oracle: &mut Oracle,
    ) -> Result<ReplicaRole, StorageError> {
        let (files, stream_id) = (Arc::new(disk.files.clone()), seed >> 32 << 16);
        let store =
            SnapshotStore::open(files, &get_replica_path(), config, options).map_err(wrap_error)?;
        let ledger = VersionedLedger::new(disk.highest_rule_version);
        let mut replica = Replica::open(now, config.clone(), node, stream_id, ledger, &store)
            .map_err(wrap_error)?;
        if let Some(frontiers) = disk.frontiers.clone() {
            replica.restore_frontiers(frontiers);
        }
        let status = replica.build_status();
        if status.snapshots.latest.is_some() {
            let version = replica.get_state_machine().get_rule_version();
            oracle.check_state(status.applied.position, status.state_digest, version);
            oracle.coverage.record_if(RareState::RestartFromSnapshot, true);
        }
        Ok(ReplicaRole {
            replica,
            applied_position: status.applied.position,
            first_unverified_position: config.find_first_reassigned_position(0),
            is_traced: seed.is_multiple_of(2),
            store,
            tasks: VecDeque::new(),
        })
    }

    /// Runs one step at the simulation's `time`, which is `now` on the node's clock.
    pub fn run_step(
        &mut self,
        (time, now): (Timestamp, Timestamp),
        inputs: &mut Vec<Input>,
        archive_replies: Vec<ArchiveReply>,
        disk: &NodeDisk,
        outbox: &mut Outbox,
        oracle: &mut Oracle,
    ) -> io::Result<Schedule> {
        let mut completions =
            Vec::from_iter(archive_replies.into_iter().map(ReplicaCompletion::Archive));
        while let Some((_, task)) =
            self.tasks.pop_front_if(|(due_time, _)| *due_time <= time && !disk.is_stalled)
        {
            let Some(completion) = self.store.execute_task(task) else { continue };
            observe_completion(&completion, oracle);
            completions.push(ReplicaCompletion::Disk(completion));
        }
        self.first_unverified_position.take_if(|_| !self.replica.is_suspended());
        let mut log = AppliedLog {
            oracle,
            position: &mut self.applied_position,
            first_unverified_position: &mut self.first_unverified_position,
            has_restored: false,
            is_copy: self.replica.is_unconfirmed_copy(),
            is_traced: self.is_traced,
        };
        let mut effects = ReplicaEffects { outbox, host: &mut log };
        let schedule = self.replica.run_step(now, inputs, completions, &mut effects)?;
        if log.has_restored {
            let version = self.replica.get_state_machine().get_rule_version();
            oracle.check_state(
                self.applied_position,
                self.replica.build_status().state_digest,
                version,
            );
            oracle.coverage.record_if(RareState::RuleVersionTransfer, version > RuleVersion::FIRST);
            oracle.coverage.record_if(RareState::SnapshotTransfer, true);
        }
        self.tasks.extend(self.replica.take_disk_tasks().map(|task| (time + disk.latency, task)));
        Ok(schedule)
    }

    /// Lets the tasks in progress run for some disk operations, as their process crashes.
    pub fn interrupt_tasks(mut self, disk: &NodeDisk, random: &mut Random, oracle: &mut Oracle) {
        if self.tasks.is_empty() || disk.is_exhausted {
            return;
        }
        disk.files.inject_failure(random.random_range(0..16), ErrorKind::Interrupted);
        for (_, task) in self.tasks {
            let is_failed =
                matches!(self.store.execute_task(task), Some(DiskCompletion::WriteFailed(..)));
            oracle.coverage.record_if(RareState::InterruptedSnapshot, is_failed);
        }
    }
}

fn observe_completion(completion: &DiskCompletion, oracle: &mut Oracle) {
    match completion {
        DiskCompletion::Committed(snapshot) => oracle.check_manifest(&snapshot.manifest),
        DiskCompletion::Resumed { chunk_count, .. } => {
            oracle.coverage.record_if(RareState::ResumedDownload, *chunk_count > 0);
        }
        _ => {}
    }
}

impl Cluster {
    /// Requires that the replica `node` has a process.
    pub fn get_snapshot_status(&self, node: NodeId) -> SnapshotStatus {
        *self.find_replica(node).expect("the replica has a process").build_status().snapshots
    }

    /// Returns the files in the snapshot directory of the replica `node`, in order of name.
    pub fn list_snapshot_files(&self, node: NodeId) -> Vec<PathBuf> {
        let directory = get_replica_path().join("snapshots");
        let mut names =
            self.nodes[to_index(node)].disk.files.list_directory(&directory).unwrap_or_default();
        names.sort();
        names.into_iter().map(|name| directory.join(name)).collect()
    }
}
