//! The ID index as a lane host's ID store. The process and the simulator share it.

use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use lanecast_lane::{Completion, IdCommand, IdStore, IdTransferStore, execute_id_commands};
use lanecast_protocol::{
    ClusterId, IdChunk, IdGap, IdHasher, IdKey, IdLookup, IdRecord, IdTime, ImportState, LaneId,
    LogIndex, Position,
};
use lanecast_storage::disk::Disk;
use lanecast_storage::{
    ID_INDEX_DIRECTORY_NAME, IdIndex, IdIndexError, IdIndexOptions, IdTransfer,
};

use crate::read_memory_bytes;

/// The filters of the index may take one part in this many of the memory.
const FILTER_MEMORY_DIVISOR: u64 = 2;
/// Waiting commands join a group until it has this many, so that a backlog is answered in parts.
const GROUP_COMMAND_COUNT: usize = 256;
/// How soon a node without commands notices that a flush or a merge has failed.
const FAILURE_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the default options, with a limit for the filters that suits the memory of this process.
pub(crate) fn build_system_options() -> IdIndexOptions {
    let defaults = IdIndexOptions::default();
    let Some(memory_bytes) = read_memory_bytes() else {
        tracing::warn!(
            defaults.filter_bytes_max,
            "cannot read the memory size; using the default limit for ID filters"
        );
        return defaults;
    };
    tracing::info!(memory_bytes, "sizing the ID filters for this memory");
    IdIndexOptions { filter_bytes_max: memory_bytes / FILTER_MEMORY_DIVISOR, ..defaults }
}

pub struct DiskIdStore(pub IdIndex);

impl DiskIdStore {
    /// Opens the index of the data directory at `path`. A corrupt one is set aside, and recovery
    /// then rebuilds it from the write-ahead log, its intact pages and the peers.
    pub fn open(
        disk: &Arc<dyn Disk>,
        path: &Path,
        cluster_id: ClusterId,
        options: IdIndexOptions,
    ) -> Result<DiskIdStore, IdIndexError> {
        let path = path.join(ID_INDEX_DIRECTORY_NAME);
        let open_index =
            || IdIndex::open_on_disk(&path, cluster_id, options, disk.clone()).map(DiskIdStore);
        match open_index() {
            Err(error @ IdIndexError::Corrupt { .. }) => {
                tracing::warn!(%error, "rebuilding the ID index from the write-ahead log");
                IdIndex::set_aside(&path, cluster_id, disk.clone())?;
                open_index()
            }
            result => result,
        }
    }

    pub fn open_transfer(&self) -> DiskTransferStore {
        DiskTransferStore(self.0.open_transfer())
    }

    /// Executes commands in groups, until the sender of `receiver` is dropped or the index fails.
    pub fn serve_commands(
        mut self,
        hasher: &IdHasher,
        receiver: mpsc::Receiver<Vec<IdCommand>>,
        mut complete: impl FnMut(Vec<Completion>),
    ) -> Result<(), IdIndexError> {
        loop {
            self.0.check_failure()?;
            let mut commands = match receiver.recv_timeout(FAILURE_POLL_INTERVAL) {
                Ok(commands) => commands,
                Err(RecvTimeoutError::Timeout) => continue,
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            };
            while commands.len() < GROUP_COMMAND_COUNT
                && let Ok(later_commands) = receiver.try_recv()
            {
                commands.extend(later_commands);
            }
            complete(execute_id_commands(commands, hasher, &mut self)?);
        }
    }
}

impl IdStore for DiskIdStore {
    type Error = IdIndexError;

    fn get_indexed_through(&self, lane: LaneId) -> LogIndex {
        self.0.get_indexed_through(lane)
    }

    fn get_durable_through(&self, lane: LaneId) -> LogIndex {
        self.0.get_durable_through(lane)
    }

    fn flush_batches(&mut self) -> Result<(), IdIndexError> {
        self.0.flush_batches()
    }

    fn insert_batch(
        &mut self,
        lane: LaneId,
        index: LogIndex,
        records: &[(IdKey, IdRecord)],
    ) -> Result<(), IdIndexError> {
        self.0.insert_batch(lane, index, records)
    }

    fn record_gap(&mut self, lane: LaneId, last_index: LogIndex, end: Position) -> Vec<IdGap> {
        self.0.record_gap(lane, last_index, end);
        self.0.list_gaps(lane)
    }

    fn expire_records(&mut self, lane: LaneId, horizon: IdTime) {
        self.0.expire_records(lane, horizon);
    }

    fn look_up(
        &mut self,
        keys: &[IdLookup],
        records: &mut Vec<Option<IdRecord>>,
    ) -> Result<(), IdIndexError> {
        self.0.look_up(keys, records)
    }
}

pub struct DiskTransferStore(IdTransfer);

impl IdTransferStore for DiskTransferStore {
    type Error = IdIndexError;

    fn export_chunk(
        &mut self,
        gap: IdGap,
        first_key: IdKey,
        is_retired: bool,
    ) -> Result<Option<IdChunk>, IdIndexError> {
        match is_retired && gap.is_comparison() {
            true => self.0.export_partial_chunk(gap, first_key).map(Some),
            false => self.0.export_chunk(gap, first_key),
        }
    }

    fn import_chunks(
        &mut self,
        gap: IdGap,
        chunks: &[IdChunk],
    ) -> Result<ImportState, IdIndexError> {
        self.0.import_chunks(gap, chunks)
    }
}

#[cfg(test)]
mod tests {
    use std::io::ErrorKind;

    use lanecast_storage::disk::MemoryDisk;

    use super::*;

    #[test]
    fn failed_flush_is_reported_without_any_command() {
        let (files, memtable_age_max) = (MemoryDisk::default(), Duration::from_millis(10));
        let options = IdIndexOptions { memtable_age_max, ..IdIndexOptions::default() };
        let disk: Arc<dyn Disk> = Arc::new(files.clone());
        let mut store =
            DiskIdStore::open(&disk, Path::new("/data"), ClusterId::default(), options).unwrap();
        files.inject_failure(0, ErrorKind::Other);
        store.insert_batch(LaneId(0), LogIndex(1), &[]).unwrap();

        let ((_command_sender, commands), (sender, results)) = (mpsc::channel(), mpsc::channel());
        std::thread::spawn(move || {
            sender.send(store.serve_commands(&IdHasher::new(&[0; 16]), commands, drop))
        });
        let result = results.recv_timeout(Duration::from_secs(30));
        assert!(matches!(result, Ok(Err(IdIndexError::Io { .. }))), "result={result:?}");
    }
}
