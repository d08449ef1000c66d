//! Computes a replica's result log, and writes its snapshot, without a replica. The archive's checkpoints use both.

use std::io;
use std::path::Path;

use lanecast_archive::{Checkpoint, Segment};
use lanecast_protocol::{ClusterConfig, CommitTime, Position, ResultCode, SnapshotManifest};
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

/// Returns the end of the result blocks in `store` that are confirmed and of the order of `config`, and the
/// number of blocks before the first one that is known to be missing.
fn measure_own_results(store: &SnapshotStore, config: &ClusterConfig) -> io::Result<(u64, u64)> {
    let mut rounds = store.list_rounds()?.0.into_iter().rev();
    let Some(snapshot) = rounds.find_map(|round| store.read_manifest(round).ok()) else {
        return Ok((0, 0));
    };
    let StoredSnapshot { manifest, complete_block_count } = snapshot;
    let (position, mut log) =
        (manifest.order_point.position, ResultLog::new(store.result_file.clone()));
    let missing_blocks = complete_block_count..manifest.result_block_count;
    log.restore_end(position, missing_blocks, &manifest.last_result_records);
    let standing = Standing::resume_at(store.standing_file.load_standing(), position, config);
    let stored_count = store.result_file.get_length()? / BLOCK_BYTES as u64;
    let block_count = log.count_blocks_below(standing.confirmed_position)?.min(stored_count);
    Ok((block_count, complete_block_count.min(block_count)))
}

/// Writes a snapshot and its results into the directory of a stopped replica. It counts only after `commit_snapshot`.
pub struct SnapshotImport {
    store: SnapshotStore,
    /// Its `state_bytes` and `content_checksum` cover the chunks so far.
    manifest: SnapshotManifest,
    unwritten_state: Vec<u8>,
    result_bytes: u64,
    /// The result of `measure_own_results`.
    own_block_counts: (u64, u64),
    /// The offset of the first skipped bytes of the result log that the replica lacks.
    first_skipped_offset: Option<u64>,
}

impl SnapshotImport {
    /// Starts the snapshot of `checkpoint`, whose segment is `segment`.
    pub fn new(
        store: SnapshotStore,
        config: &ClusterConfig,
        checkpoint: &Checkpoint,
        segment: &Segment,
    ) -> io::Result<SnapshotImport> {
        SnapshotImport::from_manifest(store, config, describe_checkpoint(checkpoint, segment))
    }

    fn from_manifest(
        store: SnapshotStore,
        config: &ClusterConfig,
        manifest: SnapshotManifest,
    ) -> io::Result<SnapshotImport> {
        let manifest = SnapshotManifest { chunk_bytes: store.options.chunk_bytes, ..manifest };
        let mut import = SnapshotImport {
            own_block_counts: measure_own_results(&store, config)?,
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

    /// Keeps the replica's own confirmed blocks in the next `byte_count` bytes of the result log, and leaves the others missing.
    pub fn skip_results(&mut self, byte_count: u64) -> io::Result<()> {
        let (own_count, complete_count) = self.own_block_counts;
        let (start, end) = (self.result_bytes, self.result_bytes + byte_count);
        let [own_end, complete_end] =
            [own_count, complete_count].map(|count| (count * BLOCK_BYTES as u64).clamp(start, end));
        if complete_end < end {
            self.first_skipped_offset.get_or_insert(complete_end);
        }
        // The file may have valid blocks of another order there.
        self.result_bytes = own_end;
        while self.result_bytes < end {
            let length = (end - self.result_bytes).min(lanecast_archive::PART_BYTES_MAX as u64);
            self.write_results(&vec![0; length as usize])?;
        }
        Ok(())
    }

    /// Skips all of the result log but its last `byte_count` bytes. Call it before any other result.
    pub fn skip_earlier_results(&mut self, byte_count: u64) -> io::Result<()> {
        self.skip_results(
            (self.manifest.result_block_count * BLOCK_BYTES as u64).saturating_sub(byte_count),
        )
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use lanecast_protocol::{OrderPoint, Restore, Round};
    use lanecast_storage::disk::read_file;

    use super::*;

    /// Starts the import of a snapshot after `count` rejections, and returns it with the result log.
    fn start_import(
        disk: &MemoryDisk,
        config: &ClusterConfig,
        count: usize,
    ) -> (SnapshotImport, Vec<u8>) {
        let (mut recorder, mut bytes) =
            (ResultRecorder::new(Position(0), 0, &[]).unwrap(), Vec::new());
        recorder.record_batch(Position(0), None, &vec![ResultCode(1); count], &mut bytes).unwrap();
        let (result_block_count, last_result_records) = recorder.describe_end();
        let manifest = SnapshotManifest {
            state_machine: "ledger".to_owned(),
            order_point: OrderPoint {
                round: Round(count as u64),
                position: Position(count as u64),
            },
            entries: Vec::new(),
            chain_hash: [0; 32],
            state_digest: [0; 32],
            result_block_count,
            last_result_records,
            state_bytes: 0,
            chunk_bytes: 0,
            content_checksum: 0,
            rule_version: Default::default(),
        };
        let store = SnapshotStore::open(
            Arc::new(disk.clone()),
            Path::new("/replica"),
            config,
            Default::default(),
        );
        (SnapshotImport::from_manifest(store.unwrap(), config, manifest).unwrap(), bytes)
    }

    #[test]
    fn skipped_results_keep_the_own_blocks_that_no_restore_has_assigned_again() {
        let restore = Restore {
            epoch: 1,
            first_position: Position(900),
            generation_id: None,
            archive_segment: None,
        };
        for (restores, kept_count) in [(Vec::new(), 4), (vec![restore], 2)] {
            let disk = MemoryDisk::default();
            disk.create_directory(Path::new("/replica")).unwrap();
            let (mut import, bytes) = start_import(&disk, &ClusterConfig::default(), 1700);
            import.write_results(&bytes).unwrap();
            import.commit_snapshot(0).unwrap();

            let config = ClusterConfig { restores, ..ClusterConfig::default() };
            let (mut import, mut expected) = start_import(&disk, &config, 3300);
            let skipped_bytes = 6 * BLOCK_BYTES + 10;
            import.skip_earlier_results((expected.len() - skipped_bytes) as u64).unwrap();
            import.write_results(&expected[skipped_bytes..]).unwrap();
            assert_eq!(import.first_skipped_offset, Some((kept_count * BLOCK_BYTES) as u64));
            import.commit_snapshot(1).unwrap();
            expected[kept_count * BLOCK_BYTES..skipped_bytes].fill(0);
            assert!(
                read_file(&disk, Path::new("/replica/results"), usize::MAX).unwrap() == expected
            );
        }
    }
}
