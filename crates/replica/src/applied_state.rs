//! The state machine and everything derived from applying the order to it.
//!
//! Invariants:
//! - Batches are applied gap-free, and the chain hash depends only on the applied sequence.
//! - `recent` is a gap-free suffix of the applied batches, bounded in bytes and in rounds.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use lanecast_protocol::{
    Batch, OrderChain, Position, ResultCode, Round, SnapshotManifest, StateMachine, StateSample,
};
use lanecast_storage::disk::DiskFile;

use crate::result_log::ResultLog;
use crate::snapshot::format::{StateReader, StoredSnapshot};
use crate::stream::{OrderedBatch, StreamCursor};

/// A subscriber leaves a silent replica after 800 ms, and must find its position in another one's
/// memory. The size is this duration at 1.5 million transactions of 250 bytes per second.
const FAILOVER_DURATION: Duration = Duration::from_secs(2);
const FAILOVER_BYTES_MAX: usize = 768 << 20;
/// Older batches stay while all fit in this size.
const RECENT_BYTES_MAX: usize = 32 << 20;
/// A batch shares the receive buffer that it arrived in, so small batches are also limited by age.
const RECENT_ROUND_COUNT_MAX: u64 = 1000;
/// The size of a transaction that is assumed while there is no recent one.
const TYPICAL_TRANSACTION_BYTES: u64 = 256;

/// A batch that the state machine has just applied.
#[derive(Clone, Copy, Debug)]
pub struct AppliedBatch<'a> {
    pub first_position: Position,
    pub batch: &'a Batch,
    /// One element per transaction of `batch`.
    pub results: &'a [ResultCode],
}

pub(crate) struct AppliedState<S> {
    pub state_machine: S,
    pub result_log: ResultLog,
    position: Position,
    chain: OrderChain,
    recent: VecDeque<OrderedBatch>,
    recent_bytes: usize,
    failover_round_count: u64,
    /// A buffer that is reused for each batch.
    results: Vec<ResultCode>,
}

impl<S: StateMachine> AppliedState<S> {
    pub fn new(
        state_machine: S,
        result_file: Arc<dyn DiskFile>,
        round_duration: Duration,
    ) -> AppliedState<S> {
        AppliedState {
            state_machine,
            result_log: ResultLog::new(result_file),
            position: Position(0),
            chain: OrderChain::default(),
            recent: VecDeque::new(),
            recent_bytes: 0,
            failover_round_count: FAILOVER_DURATION.div_duration_f64(round_duration) as u64,
            results: Vec::new(),
        }
    }

    /// Returns the number of applied transactions.
    pub fn get_position(&self) -> Position {
        self.position
    }

    pub fn build_sample(&self) -> StateSample {
        let state_digest = self.state_machine.compute_digest();
        StateSample { position: self.position, chain_hash: self.chain.hash, state_digest }
    }

    /// Returns the first position that `find_recent_batch` can return.
    pub fn get_recent_start(&self) -> Position {
        self.recent.front().map_or(self.position, |first| first.first_position)
    }

    /// Returns the batch that holds `position`, if it is applied and still in memory.
    pub fn find_recent_batch(&self, position: Position) -> Option<&OrderedBatch> {
        let index = self.recent.partition_point(|batch| batch.get_end_position() <= position);
        self.recent.get(index).filter(|batch| batch.first_position <= position)
    }

    /// Returns the average size of a recent transaction.
    pub fn estimate_transaction_bytes(&self) -> u64 {
        let count = self.position.0 - self.get_recent_start().0;
        (self.recent_bytes as u64).checked_div(count).unwrap_or(TYPICAL_TRANSACTION_BYTES)
    }

    /// Describes this state, which is at `cursor`, as a snapshot that has no chunks yet.
    pub fn build_manifest(&self, cursor: StreamCursor, chunk_bytes: u32) -> SnapshotManifest {
        let StateSample { position, chain_hash, state_digest } = self.build_sample();
        assert_eq!(cursor.checkpoint.position, position, "the stream is ahead of the state");
        SnapshotManifest {
            state_machine: self.state_machine.get_name().to_owned(),
            checkpoint: cursor.checkpoint,
            entries: cursor.entries,
            chain_hash,
            state_digest,
            result_block_count: self.result_log.get_block_count(),
            last_refusals: self.result_log.list_last_refusals(),
            state_bytes: 0,
            chunk_bytes,
            content_checksum: 0,
        }
    }

    /// Adds to `manifest` how much of its result log this replica has.
    pub fn describe_snapshot(&self, manifest: SnapshotManifest) -> StoredSnapshot {
        let complete_block_count =
            self.result_log.get_complete_block_count().min(manifest.result_block_count);
        StoredSnapshot { manifest, complete_block_count }
    }

    /// Continues from `snapshot`, whose chunks are in `file`. After an error, only the state machine
    /// may have changed.
    pub fn restore_snapshot(
        &mut self,
        snapshot: &StoredSnapshot,
        file: &dyn DiskFile,
    ) -> io::Result<()> {
        let StoredSnapshot { manifest, complete_block_count } = snapshot;
        self.state_machine.restore_snapshot(&mut StateReader::new(file, manifest))?;
        if self.state_machine.compute_digest() != manifest.state_digest {
            return Err(io::Error::other("the restored state does not have the snapshot's digest"));
        }
        (self.position, self.chain.hash) = (manifest.checkpoint.position, manifest.chain_hash);
        (self.recent, self.recent_bytes) = Default::default();
        let missing_blocks = *complete_block_count..manifest.result_block_count;
        self.result_log.restore_end(self.position, missing_blocks, &manifest.last_refusals);
        Ok(())
    }

    /// Applies the next batch and appends its refusals to `refusals`.
    pub fn apply_batch(
        &mut self,
        ordered: OrderedBatch,
        refusals: &mut Vec<(Position, ResultCode)>,
    ) -> io::Result<AppliedBatch<'_>> {
        let first_position = ordered.first_position;
        assert_eq!(first_position, self.position, "gap in the applied order");
        self.results.clear();
        self.state_machine.apply_batch(first_position, &ordered.batch, &mut self.results);
        assert_eq!(
            self.results.len(),
            ordered.batch.get_count() as usize,
            "apply_batch at position={first_position} must append one result per transaction"
        );
        for (position, &result) in (first_position.0..).map(Position).zip(&self.results) {
            if result != ResultCode::SUCCESS {
                self.result_log.append_refusal(position, result)?;
                refusals.push((position, result));
            }
        }
        self.chain.push_batch(first_position, ordered.entry_hash, &self.results);
        self.position = ordered.get_end_position();
        self.evict_recent_batches(ordered.round, RECENT_ROUND_COUNT_MAX);
        self.recent_bytes += ordered.batch.as_bytes().len();
        let batch = &self.recent.push_back_mut(ordered).batch;
        Ok(AppliedBatch { first_position, batch, results: &self.results })
    }

    /// Evicts the batches that exceed the window's size, now that `round` is applied.
    pub fn shrink_recent_batches(&mut self, round: Round) {
        self.evict_recent_batches(round, u64::MAX);
    }

    fn evict_recent_batches(&mut self, round: Round, round_count_max: u64) {
        while let Some(evicted) = self.recent.pop_front_if(|oldest| {
            let age_round_count = round.0 - oldest.round.0;
            if age_round_count <= self.failover_round_count {
                return self.recent_bytes > FAILOVER_BYTES_MAX;
            }
            self.recent_bytes > RECENT_BYTES_MAX || age_round_count > round_count_max
        }) {
            self.recent_bytes -= evicted.batch.as_bytes().len();
        }
    }
}
