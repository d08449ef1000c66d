//! The disk side of the lane role: recovery, then one thread each for the write-ahead log, the ID
//! index and historical reads, so that the consensus thread never waits for the disk.
//!
//! The channels here have no limit of their own: [`lanecast_lane::LaneHost`] bounds the bytes that
//! it has outstanding on each.

use std::iter::once;
use std::sync::mpsc;

use lanecast_lane::{Completion, DiskRead, Effects, IdCommand, IdStore, LaneRecovery, WalWrite};
use lanecast_protocol::{ClusterConfig, IdHasher, IdKey, IdRecord, LaneId, LogIndex, NodeId};
use lanecast_storage::{DataDirectory, IdIndex, IdIndexError, IdIndexOptions, Wal, WalReader};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use crate::NodeError;
use crate::process::Threads;

const ID_INDEX_DIRECTORY_NAME: &str = "id-index";

struct DiskIdStore(IdIndex);

impl IdStore for DiskIdStore {
    type Error = IdIndexError;

    fn insert_batch(
        &mut self,
        lane: LaneId,
        index: LogIndex,
        records: &[(IdKey, IdRecord)],
    ) -> Result<(), IdIndexError> {
        self.0.insert_batch(lane, index, records)
    }

    fn look_up(
        &mut self,
        keys: &[(LaneId, IdKey)],
        records: &mut Vec<Option<IdRecord>>,
    ) -> Result<(), IdIndexError> {
        self.0.look_up(keys, records)
    }
}

pub struct RecoveredStorage {
    wal: Wal,
    wal_reader: WalReader,
    id_store: DiskIdStore,
    hasher: IdHasher,
}

/// The consensus thread's side of the storage threads.
pub struct StorageWorkers {
    wal_writes: mpsc::Sender<WalWrite>,
    id_commands: mpsc::Sender<Vec<IdCommand>>,
    disk_reads: mpsc::Sender<DiskRead>,
    pub completions: UnboundedReceiver<Vec<Completion>>,
}

impl RecoveredStorage {
    /// Replays the write-ahead log into the members, and into the ID index what that lacks.
    pub fn recover(
        config: &ClusterConfig,
        node: NodeId,
        directory: &DataDirectory,
        hasher: IdHasher,
    ) -> Result<(RecoveredStorage, LaneRecovery), NodeError> {
        let index_path = directory.get_path().join(ID_INDEX_DIRECTORY_NAME);
        let open_index =
            || IdIndex::open(&index_path, config.cluster_id, IdIndexOptions::default());
        let mut id_store = DiskIdStore(match open_index() {
            Err(error @ IdIndexError::Corrupt { .. }) => {
                tracing::warn!(%error, "rebuilding the ID index from the write-ahead log");
                IdIndex::discard(&index_path)?;
                open_index()?
            }
            result => result?,
        });

        let mut recovery =
            LaneRecovery::new(config, node, |lane| id_store.0.get_indexed_through(lane));
        let (mut commands, mut index_result) = (Vec::new(), Ok(()));
        let (wal, wal_reader) = Wal::open(directory, &mut |record| {
            if index_result.is_ok() {
                recovery.restore_record(record, &mut commands);
                index_result = (commands.drain(..))
                    .try_for_each(|command| command.execute(&hasher, &mut id_store).map(drop));
            }
        })?;
        index_result?;
        Ok((RecoveredStorage { wal, wal_reader, id_store, hasher }, recovery))
    }

    pub fn spawn_workers(self, threads: &Threads) -> Result<StorageWorkers, NodeError> {
        let RecoveredStorage { mut wal, wal_reader, mut id_store, hasher } = self;
        let (completion_sender, completions) = unbounded_channel();
        // A failed send means that the consensus thread has stopped, which ends the node.
        let send_completions = move |completions| drop(completion_sender.send(completions));

        let (wal_writes, receiver) = mpsc::channel::<WalWrite>();
        let complete = send_completions.clone();
        threads.spawn_thread("wal-writer", move || {
            while let Ok(first_write) = receiver.recv() {
                let mut tokens = Vec::new();
                for write in once(first_write).chain(receiver.try_iter()) {
                    write.records.into_iter().for_each(|record| wal.append(record));
                    tokens.extend(write.tokens);
                }
                wal.sync()?;
                complete(vec![Completion::Synced(tokens)]);
            }
            Ok(())
        })?;

        let (id_commands, receiver) = mpsc::channel::<Vec<IdCommand>>();
        let complete = send_completions.clone();
        threads.spawn_thread("id-commands", move || {
            for commands in receiver {
                let results =
                    commands.into_iter().map(|command| command.execute(&hasher, &mut id_store));
                complete(results.collect::<Result<_, _>>()?);
            }
            Ok(())
        })?;

        let (disk_reads, receiver) = mpsc::channel::<DiskRead>();
        threads.spawn_thread("wal-reader", move || {
            for read in receiver {
                let DiskRead { lane, first_index, last_index, .. } = read;
                let entries =
                    wal_reader.read_entries(lane, first_index, last_index, DiskRead::BYTES_MAX)?;
                send_completions(vec![Completion::Read { read, entries }]);
            }
            Ok(())
        })?;
        Ok(StorageWorkers { wal_writes, id_commands, disk_reads, completions })
    }
}

impl StorageWorkers {
    /// Hands the disk work in `effects` to its threads. A thread that has failed ends the node, so
    /// work sent to it is dropped.
    pub fn submit_work(&self, effects: &mut Effects) {
        if !effects.wal_write.records.is_empty() {
            let _ = self.wal_writes.send(std::mem::take(&mut effects.wal_write));
        }
        if !effects.id_commands.is_empty() {
            let _ = self.id_commands.send(std::mem::take(&mut effects.id_commands));
        }
        for read in effects.disk_reads.drain(..) {
            let _ = self.disk_reads.send(read);
        }
    }
}
