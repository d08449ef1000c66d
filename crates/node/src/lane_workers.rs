//! The disk side of the lane role: one thread each for the write-ahead log, the ID index, the
//! copying of IDs, historical reads and maintenance, so that the consensus thread never waits for
//! the disk.
//!
//! The channels here have no limit of their own: [`lanecast_lane::LaneHost`] bounds the bytes that
//! it has outstanding on each.

use std::iter::once;
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use lanecast_lane::{
    Completion, DiskRead, Effects, IdCommand, LaneHost, Maintenance, TransferCommand, WalWrite,
};
use lanecast_metrics::Monitor;
use lanecast_node_storage::{LaneStorage, ProofStore, execute_maintenance, execute_read};
use lanecast_protocol::{IdHasher, Input, RoleCore, Schedule, Timestamp};
use lanecast_storage::{DataDirectory, WalOptions};
use lanecast_transport::Bus;

use crate::completion_queue::CompletionQueue;
use crate::process::Threads;
use crate::{Executor, NodeError};

/// The write-ahead log blocks while less disk space than this is free. The reserve is for the ID
/// index and for a restart.
const RESERVED_DISK_BYTES: u64 = 64 << 20;
const FREE_SPACE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The consensus thread's side of the storage threads.
pub struct LaneWorkers {
    wal_writes: mpsc::Sender<WalWrite>,
    id_commands: mpsc::Sender<Vec<IdCommand>>,
    transfer_commands: mpsc::Sender<TransferCommand>,
    disk_reads: mpsc::Sender<DiskRead>,
    maintenance: mpsc::Sender<Maintenance>,
    completion_queue: Arc<CompletionQueue>,
    /// Empty between steps; kept for its capacity.
    completions: Vec<Completion>,
    effects: Effects,
    proof_store: ProofStore,
}

impl LaneWorkers {
    pub fn spawn(
        storage: LaneStorage,
        hasher: IdHasher,
        threads: &Threads,
        monitor: Arc<Monitor>,
    ) -> Result<LaneWorkers, NodeError> {
        let LaneStorage {
            directory,
            mut wal,
            wal_reader,
            mut wal_maintainer,
            id_store,
            proof_store,
        } = storage;
        monitor.attach_id_index(id_store.0.share_statistics());
        let completion_queue = Arc::<CompletionQueue>::default();
        let queue = completion_queue.clone();
        let send_completions = move |completions| queue.push_completions(completions);

        let directory = Arc::new(directory);
        let maintained_directory = directory.clone();

        let (wal_writes, receiver) = mpsc::channel::<WalWrite>();
        let complete = send_completions.clone();
        threads.spawn_thread("wal-writer", move || {
            while let Ok(first_write) = receiver.recv() {
                wait_for_free_space(&directory, |is_full| {
                    complete(vec![Completion::DiskSpace { is_full }])
                })?;
                let mut tokens = Vec::new();
                for write in once(first_write).chain(receiver.try_iter()) {
                    write.records.into_iter().for_each(|record| wal.append(record));
                    tokens.extend(write.tokens);
                }
                let start_time = Instant::now();
                wal.sync()?;
                let duration = start_time.elapsed();
                complete(vec![Completion::Synced(tokens)]);
                monitor.record_sync(duration);
            }
            Ok(())
        })?;

        let (transfer_commands, receiver) = mpsc::channel::<TransferCommand>();
        let complete = send_completions.clone();
        let mut transfer_store = id_store.open_transfer();
        threads.spawn_thread("id-transfer", move || {
            for command in receiver {
                complete(vec![command.execute(&mut transfer_store)?]);
            }
            Ok(())
        })?;

        let (id_commands, receiver) = mpsc::channel::<Vec<IdCommand>>();
        let complete = send_completions.clone();
        threads.spawn_thread("id-commands", move || {
            Ok(id_store.serve_commands(&hasher, receiver, complete)?)
        })?;

        let (maintenance, receiver) = mpsc::channel::<Maintenance>();
        let complete = send_completions.clone();
        threads.spawn_thread("wal-maintainer", move || {
            for work in receiver {
                let free_bytes = maintained_directory.get_free_bytes()?;
                let free_segment_count = free_bytes.saturating_sub(RESERVED_DISK_BYTES)
                    / WalOptions::default().segment_bytes;
                complete(execute_maintenance(&mut wal_maintainer, work, free_segment_count)?);
            }
            Ok(())
        })?;

        let (disk_reads, receiver) = mpsc::channel::<DiskRead>();
        threads.spawn_thread("wal-reader", move || {
            for read in receiver {
                send_completions(vec![execute_read(&wal_reader, read)?]);
            }
            Ok(())
        })?;
        Ok(LaneWorkers {
            wal_writes,
            id_commands,
            transfer_commands,
            disk_reads,
            maintenance,
            completion_queue,
            completions: Vec::new(),
            effects: Effects::default(),
            proof_store,
        })
    }

    /// Sends the disk work in `effects` to its threads. A thread that has failed ends the node, so
    /// work sent to it is dropped.
    fn submit_work(&mut self) {
        let effects = &mut self.effects;
        if !effects.wal_write.records.is_empty() {
            let _ = self.wal_writes.send(std::mem::take(&mut effects.wal_write));
        }
        if !effects.id_commands.is_empty() {
            let _ = self.id_commands.send(std::mem::take(&mut effects.id_commands));
        }
        for command in effects.transfer_commands.drain(..) {
            let _ = self.transfer_commands.send(command);
        }
        if let Some(work) = effects.maintenance.take() {
            let _ = self.maintenance.send(work);
        }
        for read in effects.disk_reads.drain(..) {
            let _ = self.disk_reads.send(read);
        }
    }
}

impl Executor<LaneHost> for LaneWorkers {
    fn poll_completions(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.completion_queue.poll_urgent(context)
    }

    fn execute_step(
        &mut self,
        host: &mut LaneHost,
        now: Timestamp,
        inputs: &mut Vec<Input>,
        bus: &mut Bus,
    ) -> Result<Schedule, NodeError> {
        self.completion_queue.move_completions(&mut self.completions);
        host.set_wall_clock(crate::driver::read_wall_clock());
        let schedule = host.run_step(now, inputs, self.completions.drain(..), &mut self.effects)?;
        self.proof_store.store_proof(host.build_disk_proof());
        self.submit_work();
        bus.send(&mut self.effects.outbox);
        Ok(schedule)
    }
}

/// Blocks while less than `RESERVED_DISK_BYTES` is free. The lanes observe a stalled disk and
/// transfer their leadership.
fn wait_for_free_space(
    directory: &DataDirectory,
    report_full: impl Fn(bool),
) -> Result<(), NodeError> {
    let free_bytes = directory.get_free_bytes()?;
    if free_bytes >= RESERVED_DISK_BYTES {
        return Ok(());
    }
    let path = directory.get_path().display();
    tracing::error!(%path, free_bytes, RESERVED_DISK_BYTES, "the disk is full; writes wait for space");
    report_full(true);
    while directory.get_free_bytes()? < RESERVED_DISK_BYTES {
        std::thread::sleep(FREE_SPACE_POLL_INTERVAL);
    }
    tracing::info!(%path, "the disk has space again");
    report_full(false);
    Ok(())
}
