//! A node's disk, and the workers that execute a lane host's disk work.
//!
//! As in the real process, each worker handles its queue in order, and the write-ahead log gathers
//! all waiting writes into one sync. Work takes effect when it completes.

use std::io::ErrorKind;
use std::mem;
use std::path::{Path, PathBuf};
use std::time::Duration;

use lanecast_lane::{
    Completion, DiskProof, DiskRead, Effects, IdCommand, Maintenance, TransferCommand, WalWrite,
    execute_id_commands,
};
use lanecast_node_storage::{
    DiskTransferStore, LaneStorage, StorageError, execute_maintenance, execute_read,
};
use lanecast_protocol::{IdHasher, LogEnd, NodeId, Timestamp, WalRecord};
use lanecast_storage::disk::{Disk, MemoryDisk, OpenMode};
use lanecast_storage::{IdIndex, IdIndexError};
use rand::RngExt;

use crate::cluster::compute_service_time;
use crate::oracle::{DiskLogs, Oracle};
use crate::scheduler::{Event, Scheduler};
use crate::{Random, RareState};

/// The data directory on each node's [`MemoryDisk`].
pub const DATA_PATH: &str = "/data";

/// The contents of a node's disk at one moment.
pub struct DiskSnapshot {
    pub(crate) files: MemoryDisk,
    pub(crate) logs: DiskLogs,
    pub(crate) is_damaged: bool,
}

/// How a [`DiskSnapshot`] is put back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreMode {
    /// As copied files, which have a new fingerprint.
    Copy,
    /// As a block-level rollback, which the node cannot see by itself.
    InPlace,
}

#[derive(Default)]
pub(crate) struct NodeDisk {
    pub files: MemoryDisk,
    /// What a replica has stored of the lanes' committed ends.
    pub frontiers: Option<Vec<LogEnd>>,
    /// The last version that the replica's binary supports. `None` is every version.
    pub highest_rule_version: Option<lanecast_protocol::RuleVersion>,
    pub latency: Duration,
    pub id_latency: Duration,
    /// What each record that a lookup finds adds to the next group of ID commands.
    pub id_read_time: Duration,
    /// The rate at which entries are written, on top of `latency`, if it is limited.
    pub bytes_per_s: Option<u64>,
    pub is_stalled: bool,
    /// Whether less than the reserve is free, so that the write-ahead log waits.
    pub is_nearly_full: bool,
    /// What the files of the write-ahead log may take before it waits for space, and the size of its segments.
    pub wal_limit: Option<(u64, u64)>,
    /// Whether every write fails for lack of space.
    pub is_exhausted: bool,
    /// Whether files were changed or removed from outside, so that recovery may replace them.
    pub is_damaged: bool,
}

impl NodeDisk {
    /// Ends an injected failure, except the lack of space.
    pub fn reset_failure(&self) {
        self.files.clear_failure();
        if self.is_exhausted {
            self.files.inject_failure(0, ErrorKind::StorageFull);
        }
    }

    /// Returns the number of segments that the log can write before it waits for space, rounded up.
    fn count_free_segments(&self) -> u64 {
        match self.wal_limit {
            _ if self.is_nearly_full || self.is_exhausted => 0,
            Some((bytes_max, segment_bytes)) => {
                let byte_count = self.list_wal_files().iter().map(|file| file.1).sum();
                bytes_max.saturating_sub(byte_count).div_ceil(segment_bytes)
            }
            None => u64::MAX,
        }
    }

    /// Returns the path and length of each file of the write-ahead log.
    pub fn list_wal_files(&self) -> Vec<(PathBuf, u64)> {
        let directory = Path::new(DATA_PATH).join("wal");
        let names = self.files.list_directory(&directory).unwrap_or_default();
        let files = names.into_iter().filter_map(|name| {
            let path = directory.join(name);
            let length = self.files.open_file(&path, OpenMode::Read).ok()?.get_length().ok()?;
            Some((path, length))
        });
        files.collect()
    }
}

fn count_entry_bytes(record: &WalRecord) -> usize {
    record.as_entry().map_or(0, |entry| entry.estimate_bytes())
}

struct Worker<T> {
    waiting: Vec<T>,
    running: Vec<T>,
    end_time: Timestamp,
}

impl<T> Worker<T> {
    fn new() -> Worker<T> {
        Worker { waiting: Vec::new(), running: Vec::new(), end_time: Timestamp(0) }
    }

    fn can_start(&self) -> bool {
        self.running.is_empty() && !self.waiting.is_empty()
    }

    fn is_finished(&self, now: Timestamp) -> bool {
        !self.running.is_empty() && self.end_time <= now
    }

    /// Starts all waiting work, and returns when it ends.
    fn start_work(&mut self, now: Timestamp, latency: Duration, random: &mut Random) -> Timestamp {
        mem::swap(&mut self.waiting, &mut self.running);
        let latency_us = latency.as_micros() as u64;
        self.end_time = Timestamp(now.0 + random.random_range(latency_us / 2..=latency_us));
        self.end_time
    }
}

pub(crate) struct DiskWorkers {
    node: NodeId,
    hasher: IdHasher,
    storage: LaneStorage,
    transfer_store: DiskTransferStore,
    /// When the ID index's next background step ends.
    id_step_time: Option<Timestamp>,
    /// The share of the disk's latency that such a step takes, which is drawn again at each
    /// checkpoint.
    id_step_ratio: f64,
    /// The records found by lookups whose `id_read_time` has been charged.
    charged_record_count: u64,
    writes: Worker<WalWrite>,
    id_commands: Worker<IdCommand>,
    transfers: Worker<TransferCommand>,
    reads: Worker<DiskRead>,
    maintenance: Worker<Maintenance>,
    /// When the running writes end if the disk's rate is still limited.
    limited_write_end: Timestamp,
    is_waiting_for_space: bool,
    pub has_synced: bool,
    pub completions: Vec<Completion>,
}

impl DiskWorkers {
    pub fn new(node: NodeId, hasher: IdHasher, storage: LaneStorage) -> DiskWorkers {
        DiskWorkers {
            node,
            hasher,
            transfer_store: storage.id_store.open_transfer(),
            storage,
            id_step_time: None,
            id_step_ratio: 0.0,
            charged_record_count: 0,
            writes: Worker::new(),
            id_commands: Worker::new(),
            transfers: Worker::new(),
            reads: Worker::new(),
            maintenance: Worker::new(),
            limited_write_end: Timestamp(0),
            is_waiting_for_space: false,
            has_synced: false,
            completions: Vec::new(),
        }
    }

    pub fn get_id_index(&self) -> &IdIndex {
        &self.storage.id_store.0
    }

    pub fn get_id_index_mut(&mut self) -> &mut IdIndex {
        &mut self.storage.id_store.0
    }

    pub fn is_syncing(&self) -> bool {
        !self.writes.running.is_empty()
    }

    pub fn store_proof(&self, proof: Option<DiskProof>) {
        self.storage.proof_store.store_proof(proof);
    }

    pub fn submit_work(&mut self, effects: &mut Effects) {
        if !effects.wal_write.records.is_empty() {
            self.writes.waiting.push(mem::take(&mut effects.wal_write));
        }
        self.id_commands.waiting.append(&mut effects.id_commands);
        self.transfers.waiting.append(&mut effects.transfer_commands);
        self.reads.waiting.append(&mut effects.disk_reads);
        self.maintenance.waiting.extend(effects.maintenance.take());
    }

    /// Starts each idle worker that has work.
    pub fn start_work(&mut self, disk: &NodeDisk, scheduler: &mut Scheduler, random: &mut Random) {
        let (now, node) = (scheduler.get_time(), self.node);
        let mut schedule_end = |time| scheduler.schedule_event(time, Event::DiskWork(node));
        if self.writes.can_start() {
            let is_full = disk.count_free_segments() == 0;
            if mem::replace(&mut self.is_waiting_for_space, is_full) != is_full {
                self.completions.push(Completion::DiskSpace { is_full });
                schedule_end(now);
            }
            if !is_full {
                let end_time = self.writes.start_work(now, disk.latency, random);
                let records = self.writes.running.iter().flat_map(|write| &write.records);
                let byte_count = records.map(count_entry_bytes).sum();
                self.limited_write_end =
                    end_time + compute_service_time(byte_count, disk.bytes_per_s);
                schedule_end(end_time);
                if self.limited_write_end > end_time {
                    schedule_end(self.limited_write_end);
                }
            }
        }
        if self.maintenance.can_start() {
            schedule_end(self.maintenance.start_work(now, 4 * disk.latency, random));
        }
        if self.id_commands.can_start() {
            if self
                .id_commands
                .waiting
                .iter()
                .any(|command| matches!(command, IdCommand::ListDurable(_)))
            {
                self.id_step_ratio = random.random();
            }
            let found_count = self.get_id_index().get_statistics().found_record_count;
            let read_count =
                found_count - mem::replace(&mut self.charged_record_count, found_count);
            let reads_end = self.id_commands.end_time + disk.id_read_time * read_count as u32;
            schedule_end(self.id_commands.start_work(now.max(reads_end), disk.id_latency, random));
        }
        if let Some(due_time) = self.get_id_index().get_background_due_time() {
            let end_time = due_time.max(now) + disk.latency.mul_f64(self.id_step_ratio);
            if self.id_step_time.is_none_or(|time| end_time < time) {
                self.id_step_time = Some(end_time);
                schedule_end(end_time);
            }
        }
        if self.transfers.can_start() {
            schedule_end(self.transfers.start_work(now, disk.latency, random));
        }
        if self.reads.can_start() {
            schedule_end(self.reads.start_work(now, disk.latency, random));
        }
    }

    /// Executes the work that has ended by `now`. After an error the process must stop.
    pub fn finish_work(
        &mut self,
        now: Timestamp,
        disk: &NodeDisk,
        oracle: &mut Oracle,
    ) -> Result<(), StorageError> {
        self.get_id_index_mut().set_time(now);
        if self.id_commands.is_finished(now) {
            let (commands, store) =
                (self.id_commands.running.drain(..), &mut self.storage.id_store);
            self.completions.extend(execute_id_commands(commands, &self.hasher, store)?);
        }
        if !disk.is_stalled && self.id_step_time.take_if(|time| *time <= now).is_some() {
            self.run_id_index_step(oracle)?;
        }
        let is_throttled = disk.bytes_per_s.is_some() && now < self.limited_write_end;
        if self.writes.is_finished(now) && !disk.is_stalled && !is_throttled {
            self.sync_writes(oracle)?;
        }
        if self.transfers.is_finished(now) && !disk.is_stalled {
            for command in self.transfers.running.drain(..) {
                self.completions.push(command.execute(&mut self.transfer_store)?);
            }
        }
        if self.reads.is_finished(now) && !disk.is_stalled {
            for read in self.reads.running.drain(..) {
                self.completions.push(execute_read(&self.storage.wal_reader, read)?);
            }
        }
        if self.maintenance.is_finished(now) && !disk.is_stalled {
            self.maintain_log(disk)?;
        }
        Ok(())
    }

    fn run_id_index_step(&mut self, oracle: &mut Oracle) -> Result<(), IdIndexError> {
        let (index, coverage) = (self.get_id_index_mut(), &mut oracle.coverage);
        let old = index.get_statistics();
        index.run_background_step()?;
        let new = index.get_statistics();
        let is_purged = new.durable_record_count < old.durable_record_count;
        coverage.record_if(RareState::IdRecordsPurged, is_purged);
        coverage.record_if(RareState::IdRunsMerged, new.run_count < old.run_count && !is_purged);
        coverage.record_if(RareState::IdInsertStalled, new.stall_count > 0);
        coverage.record_if(RareState::IdRunSearched, new.read_count > 0);
        coverage.record_if(
            RareState::IdRunsSpilled,
            new.covered_record_count > old.covered_record_count,
        );
        coverage.record_if(
            RareState::IdFilterCached,
            new.cached_filter_bytes > old.cached_filter_bytes,
        );
        coverage.record_if(
            RareState::IdRunRetired,
            new.retired_record_count > old.retired_record_count,
        );
        Ok(())
    }

    /// Lets the ID index's background work run for some disk operations, as its process crashes.
    pub fn interrupt_id_index(
        &mut self,
        disk: &NodeDisk,
        random: &mut Random,
        oracle: &mut Oracle,
    ) {
        let operation_count = random.random_range(0..16);
        if self.id_step_time.is_some() && !disk.is_exhausted && !disk.is_stalled {
            disk.files.inject_failure(operation_count, ErrorKind::Interrupted);
            let is_interrupted = (0..8).any(|_| self.run_id_index_step(oracle).is_err());
            oracle.coverage.record_if(RareState::InterruptedIdIndexStep, is_interrupted);
        }
    }

    /// Lets the maintenance in progress run for some disk operations, as its process crashes.
    pub fn interrupt_maintenance(
        &mut self,
        disk: &NodeDisk,
        random: &mut Random,
        oracle: &mut Oracle,
    ) {
        if !self.maintenance.running.is_empty() && !disk.is_exhausted {
            disk.files.inject_failure(random.random_range(0..24), ErrorKind::Interrupted);
            let is_interrupted = self.maintain_log(disk).is_err();
            oracle.coverage.record_if(RareState::InterruptedMaintenance, is_interrupted);
        }
    }

    fn maintain_log(&mut self, disk: &NodeDisk) -> Result<(), StorageError> {
        let (maintainer, free_count) =
            (&mut self.storage.wal_maintainer, disk.count_free_segments());
        for work in self.maintenance.running.drain(..) {
            self.completions.extend(execute_maintenance(maintainer, work, free_count)?);
        }
        Ok(())
    }

    /// Lets the sync in progress run for `operation_count` disk operations, as its process crashes.
    pub fn interrupt_sync(&mut self, operation_count: usize, disk: &NodeDisk, oracle: &mut Oracle) {
        if self.is_syncing() && !disk.is_exhausted {
            disk.files.inject_failure(operation_count, ErrorKind::Interrupted);
            // An error is the interruption itself.
            let _ = self.sync_writes(oracle);
        }
    }

    fn sync_writes(&mut self, oracle: &mut Oracle) -> Result<(), StorageError> {
        let mut tokens = Vec::new();
        for write in self.writes.running.drain(..) {
            oracle.begin_sync(self.node, &write.records);
            write.records.into_iter().for_each(|record| self.storage.wal.append(record));
            tokens.extend(write.tokens);
        }
        self.storage.wal.sync()?;
        oracle.finish_sync(self.node);
        self.has_synced = true;
        self.completions.push(Completion::Synced(tokens));
        Ok(())
    }
}
