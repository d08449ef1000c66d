//! Computes a replica's result log, and writes its snapshot, without a replica. The archive's checkpoints use both.

use std::io;
use std::path::Path;

use lanecast_archive::{Checkpoint, Segment};
use lanecast_protocol::{CommitTime, Position, ResultCode, SnapshotManifest};
use lanecast_storage::disk::{Disk, MemoryDisk, OpenMode};

use super::format::{StoredSnapshot, count_chunks, encode_chunk, locate_chunk};
use super::{DiskCompletion, DiskTask, SnapshotStore};
use crate::result_log::{BLOCK_BYTES, ResultLog};
use crate::standing::Standing;

/// Continues a result log in memory, with the bytes that every replica has.
pub struct ResultRecorder(ResultLog);

impl ResultRecorder {
    /// Continues at `position`, where the log has `last_records` after `block_count` full blocks.
    pub fn new(
        position: Position,
        block_count: u64,
        last_records: &[(u64, u16)],
    ) -> io::Result<ResultRecorder> {
        let (disk, directory) = (MemoryDisk::default(), Path::new("/replica"));
        disk.create_directory(directory)?;
        let unused_file = disk.open_file(&directory.join("results"), OpenMode::Create)?;
        let mut log = ResultLog::new(unused_file.into()).create_recomputed_log();
        log.restore_end(position, block_count..block_count, last_records);
        Ok(ResultRecorder(log))
    }

    /// Records the next batch, and appends the blocks that it fills to `output`.
    pub fn record_batch(
        &mut self,
        first_position: Position,
        time: Option<CommitTime>,
        results: &[ResultCode],
        output: &mut Vec<u8>,
    ) -> io::Result<()> {
        self.0.advance_time(first_position, time)?;
        for (position, &result) in (first_position.0..).map(Position).zip(results) {
            if result != ResultCode::SUCCESS {
                self.0.append_rejection(position, result)?;
            }
        }
        self.0.take_recomputed_blocks().for_each(|(_, block)| output.extend(block));
        Ok(())
    }

    /// Returns the count of full blocks, and the records after them.
    pub fn describe_end(&self) -> (u64, Vec<(u64, u16)>) {
        (self.0.get_block_count(), self.0.list_last_records())
    }
}

/// Returns the manifest of a snapshot at `checkpoint`, whose segment is `segment`. It describes no chunks.
pub(crate) fn describe_checkpoint(checkpoint: &Checkpoint, segment: &Segment) -> SnapshotManifest {
    SnapshotManifest {
        state_machine: checkpoint.state_machine.clone(),
        order_point: segment.contents.end.order_point,
        entries: segment.contents.end.entries.clone(),
        chain_hash: checkpoint.chain_hash,
        state_digest: checkpoint.state_digest,
        result_block_count: checkpoint.result_block_count,
        last_result_records: checkpoint.last_result_records.clone(),
        state_bytes: 0,
        chunk_bytes: 0,
        content_checksum: 0,
        rule_version: checkpoint.rule_version,
    }
}

/// Writes a snapshot and its results into the directory of a stopped replica. It counts only after `commit_snapshot`.
pub struct SnapshotImport {
    store: SnapshotStore,
    /// Its `state_bytes` and `content_checksum` cover the chunks so far.
    manifest: SnapshotManifest,
    unwritten_state: Vec<u8>,
    result_bytes: u64,
    /// The offset of the first bytes of the result log that were skipped.
    first_skipped_offset: Option<u64>,
}

impl SnapshotImport {
    /// Starts the snapshot of `checkpoint`, whose segment is `segment`.
    pub fn new(
        store: SnapshotStore,
        checkpoint: &Checkpoint,
        segment: &Segment,
    ) -> io::Result<SnapshotImport> {
        let chunk_bytes = store.options.chunk_bytes;
        let manifest = SnapshotManifest { chunk_bytes, ..describe_checkpoint(checkpoint, segment) };
        let mut import = SnapshotImport {
            store,
            manifest,
            unwritten_state: Vec::new(),
            result_bytes: 0,
            first_skipped_offset: None,
        };
        import.execute_task(DiskTask::CreateState(import.manifest.get_round()))?;
        Ok(import)
    }

    /// Takes the next bytes that the state machine wrote.
    pub fn write_state(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.unwritten_state.extend_from_slice(bytes);
        let (length, chunk_bytes) =
            (self.unwritten_state.len(), self.manifest.chunk_bytes as usize);
        self.write_chunks(length - length % chunk_bytes)
    }

    /// Takes the next bytes of the result log.
    pub fn write_results(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.store.result_file.write_at(bytes, self.result_bytes)?;
        self.result_bytes += bytes.len() as u64;
        Ok(())
    }

    /// Leaves the blocks with the next `byte_count` bytes of the result log missing.
    pub fn skip_results(&mut self, byte_count: usize) -> io::Result<()> {
        self.first_skipped_offset.get_or_insert(self.result_bytes);
        // The file may have valid blocks of another order there.
        self.write_results(&vec![0; byte_count])
    }

    /// Replaces all other snapshots by this one. Requires that it is of the order of `epoch`, and that independent processes
    /// have computed it. The history index keeps its confirmed positions.
    pub fn commit_snapshot(mut self, epoch: u64) -> io::Result<()> {
        self.write_chunks(self.unwritten_state.len())?;
        let (manifest, block_count) = (self.manifest.clone(), self.manifest.result_block_count);
        if self.result_bytes != block_count * BLOCK_BYTES as u64 {
            return Err(io::Error::other(format!(
                "result_bytes={} are not result_block_count={block_count} blocks",
                self.result_bytes
            )));
        }
        let complete_block_count =
            self.first_skipped_offset.unwrap_or(self.result_bytes) / BLOCK_BYTES as u64;
        let (samples, confirmed_position) =
            (vec![manifest.to_sample()], manifest.order_point.position);
        self.store.retain_snapshots(&[manifest.get_round()])?;
        let snapshot = Box::new(StoredSnapshot { manifest, complete_block_count });
        self.execute_task(DiskTask::Commit(snapshot, samples))?;
        // It follows the manifest, so that it never vouches for an earlier snapshot.
        let standing_file = &mut self.store.standing_file;
        standing_file.store_standing(Standing {
            epoch,
            confirmed_position,
            index_detach_position: Some(Position(0)),
            ..Standing::default()
        });
        standing_file.flush_standing()
    }

    /// Writes the first `byte_count` bytes of `unwritten_state`.
    fn write_chunks(&mut self, byte_count: usize) -> io::Result<()> {
        let (round, state) = (self.manifest.get_round(), std::mem::take(&mut self.unwritten_state));
        for data in state[..byte_count].chunks(self.manifest.chunk_bytes as usize) {
            let index = count_chunks(&self.manifest);
            let (bytes, checksum) = encode_chunk(round, index, data);
            self.manifest.state_bytes += data.len() as u64;
            self.manifest.content_checksum = self.manifest.content_checksum.wrapping_add(checksum);
            let offset = locate_chunk(&self.manifest, index).start;
            self.execute_task(DiskTask::WriteChunk { round, offset, bytes })?;
        }
        self.unwritten_state = state[byte_count..].to_vec();
        Ok(())
    }

    fn execute_task(&mut self, task: DiskTask) -> io::Result<()> {
        match self.store.execute_task(task) {
            Some(
                DiskCompletion::WriteFailed(_, error) | DiskCompletion::ResultLogFailed(error),
            ) => Err(error),
            _ => Ok(()),
        }
    }
}
