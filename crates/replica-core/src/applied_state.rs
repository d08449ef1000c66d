//! The state machine and everything derived from applying the order to it.
//!
//! Batches are applied gap-free, and the chain hash depends only on the applied sequence.

use std::io;
use std::sync::Arc;

use lanecast_protocol::{
    Batch, ClusterConfig, CommitTime, LaneId, OperationColumn, OrderChain, Position, ResultCode,
    Round, RuleVersion, SnapshotManifest, StateMachine, StateSample, StoredBatch,
    apply_ordered_columns, check_rule_version,
};
use lanecast_storage::disk::DiskFile;

use crate::recent_batches::RecentBatches;
use crate::result_log::ResultLog;
use crate::sample_file::STORED_SAMPLE_COUNT_MAX;
use crate::sample_log::SampleLog;
use crate::snapshot::format::{StateReader, StoredSnapshot};
use crate::stream::{LaneColumns, OrderedBatch, StreamCursor};

/// A batch that the state machine has just applied.
#[derive(Clone, Copy, Debug)]
pub struct AppliedBatch<'a> {
    pub first_position: Position,
    pub time: Option<CommitTime>,
    /// `None` if the batch is from an archive that does not state it.
    pub lane: Option<LaneId>,
    pub batch: &'a Batch,
    /// If false, each transaction of `batch` has an empty ID, and its operation as its payload. That may
    /// hold on an apply-only replica, and on any other unless [`crate::ReplicaHost::needs_whole_transactions`].
    pub is_whole: bool,
    /// All columns of `batch`, if it is not whole and the replica has them.
    pub unjoined: Option<&'a StoredBatch>,
    /// One element per transaction of `batch`.
    pub results: &'a [ResultCode],
}

pub(crate) struct AppliedState<S> {
    pub state_machine: S,
    pub result_log: ResultLog,
    position: Position,
    chain: OrderChain,
    rule_version: RuleVersion,
    /// The version at position 0.
    pub initial_rule_version: RuleVersion,
    /// The state machine's snapshot at position 0.
    initial_state: Vec<u8>,
    /// What this replica receives of the order.
    pub columns: LaneColumns,
    /// Has the transactions of the lanes that `columns` take whole, and stays empty if there are none.
    pub recent: RecentBatches,
    /// What the last [`AppliedBatch`] refers to.
    last_batch: Batch,
    last_unjoined: Option<StoredBatch>,
    /// The states that this one descends from: each snapshot's, and that after each round of a periodic
    /// snapshot, even if none was taken. They are stored with each snapshot.
    pub snapshot_samples: SampleLog,
    /// A buffer that is reused for each batch.
    results: Vec<ResultCode>,
}

impl<S: StateMachine> AppliedState<S> {
    pub fn new(
        mut state_machine: S,
        result_file: Arc<dyn DiskFile>,
        stored_samples: Vec<StateSample>,
        config: &ClusterConfig,
        columns: LaneColumns,
    ) -> io::Result<AppliedState<S>> {
        let rule_version = config.cluster_id.get_initial_rule_version(state_machine.get_name());
        check_rule_version(&state_machine, rule_version).map_err(io::Error::other)?;
        state_machine.set_rule_version(rule_version);
        let mut initial_state = Vec::new();
        state_machine.write_snapshot(&mut initial_state)?;
        let mut snapshot_samples =
            SampleLog::with_limits(config.get_snapshot_round_count(), STORED_SAMPLE_COUNT_MAX);
        stored_samples.into_iter().for_each(|sample| snapshot_samples.push_sample(sample));
        Ok(AppliedState {
            state_machine,
            result_log: ResultLog::new(result_file),
            position: Position(0),
            chain: OrderChain::default(),
            rule_version,
            initial_rule_version: rule_version,
            initial_state,
            columns,
            last_batch: Batch::default(),
            last_unjoined: None,
            recent: RecentBatches::new(config.get_round_duration(), columns.shard.is_some()),
            snapshot_samples,
            results: Vec::new(),
        })
    }

    /// Returns the number of applied transactions.
    pub fn get_position(&self) -> Position {
        self.position
    }

    pub fn get_rule_version(&self) -> RuleVersion {
        self.rule_version
    }

    pub fn get_chain_hash(&self) -> [u8; 32] {
        self.chain.hash
    }

    pub fn build_sample(&self) -> StateSample {
        let state_digest = self.state_machine.compute_digest();
        StateSample { position: self.position, chain_hash: self.chain.hash, state_digest }
    }

    /// Makes this state, which is that after `round`, the latest of `snapshot_samples`.
    pub fn record_snapshot_sample(&mut self, round: Round) {
        self.snapshot_samples.push_sample(self.build_sample());
        self.snapshot_samples.set_applied_round(round);
    }

    /// Returns the first position of `recent`.
    pub fn get_recent_start(&self) -> Position {
        self.recent.get_start().unwrap_or(self.position)
    }

    /// Describes this state, which is at `cursor`, as a snapshot that has no chunks yet.
    pub fn build_manifest(&self, cursor: StreamCursor, chunk_bytes: u32) -> SnapshotManifest {
        let StateSample { position, chain_hash, state_digest } = self.build_sample();
        assert_eq!(cursor.order_point.position, position, "the stream is ahead of the state");
        SnapshotManifest {
            state_machine: self.state_machine.get_name().to_owned(),
            order_point: cursor.order_point,
            entries: cursor.entries,
            chain_hash,
            state_digest,
            result_block_count: self.result_log.get_block_count(),
            last_result_records: self.result_log.list_last_records(),
            state_bytes: 0,
            chunk_bytes,
            content_checksum: 0,
            rule_version: self.rule_version,
        }
    }

    /// Adds to `manifest` the number of complete blocks that this replica's result log has.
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
        let input = &mut StateReader::new(file, manifest);
        restore_state(&mut self.state_machine, manifest, input)
            .inspect_err(|_| self.state_machine.set_rule_version(self.rule_version))?;
        self.rule_version = manifest.rule_version;
        (self.position, self.chain.hash) = (manifest.order_point.position, manifest.chain_hash);
        self.recent.clear_batches();
        let missing_blocks = *complete_block_count..manifest.result_block_count;
        self.result_log.restore_end(self.position, missing_blocks, &manifest.last_result_records);
        Ok(())
    }

    /// Returns to position 0.
    pub fn restore_initial_state(&mut self) -> io::Result<()> {
        self.state_machine.restore_snapshot(&mut &self.initial_state[..])?;
        (self.position, self.chain) = Default::default();
        self.rule_version = self.initial_rule_version;
        self.state_machine.set_rule_version(self.rule_version);
        self.recent.clear_batches();
        self.result_log.restore_end(self.position, 0..0, &[]);
        Ok(())
    }

    /// Applies the next batch and appends its rejections to `rejections`.
    pub fn apply_batch(
        &mut self,
        ordered: OrderedBatch,
        rejections: &mut Vec<(Position, ResultCode)>,
    ) -> io::Result<AppliedBatch<'_>> {
        let first_position = ordered.first_position;
        assert_eq!(first_position, self.position, "gap in the applied order");
        // A periodic snapshot includes its round, which is the first one of an interval.
        let applied_round = Round(ordered.round.0.saturating_sub(1));
        if self.snapshot_samples.is_sample_due(applied_round) {
            self.record_snapshot_sample(applied_round);
        }
        let (state_machine, results) = (&mut self.state_machine, &mut self.results);
        let input = (first_position, ordered.time, &ordered.batch, ordered.operations.clone());
        let (time, activation) =
            apply_and_log_batch(state_machine, &mut self.result_log, input, results, rejections)?;
        if let Some(rule_version) = activation {
            tracing::info!(position = %first_position, %rule_version, "activated a rule version");
            self.rule_version = rule_version;
        }
        self.chain.push_batch(first_position, ordered.entry_hash, &self.results);
        self.position = ordered.get_end_position();
        let lane = ordered.lane;
        let is_whole = self.retain_batch(ordered);
        let (batch, unjoined) = (&self.last_batch, self.last_unjoined.as_ref());
        Ok(AppliedBatch {
            first_position,
            time,
            lane,
            batch,
            is_whole,
            unjoined,
            results: &self.results,
        })
    }

    /// Updates `recent` and `last_batch`. Returns whether the latter has whole transactions.
    fn retain_batch(&mut self, mut ordered: OrderedBatch) -> bool {
        let unjoined = ordered.unjoined.take();
        let (is_whole, is_retained) = (unjoined.is_none(), self.columns.is_whole(ordered.lane));
        self.last_unjoined = unjoined.clone().filter(|_| is_retained);
        if is_retained {
            let stored = unjoined.unwrap_or_else(|| ordered.batch.clone().into());
            self.recent.push_batch(ordered.with_batch(stored));
        } else if self.columns.has_whole_lanes() {
            self.recent.skip_batch(ordered.round, ordered.first_position..self.position);
        }
        self.last_batch = match ordered.operations.filter(|_| !is_whole) {
            Some(operations) => operations.as_records().clone(),
            None => ordered.batch,
        };
        is_whole
    }
}

/// Gives `state_machine` the state and the rule version of `manifest`, whose state is in `input`.
pub(crate) fn restore_state(
    state_machine: &mut (impl StateMachine + ?Sized),
    manifest: &SnapshotManifest,
    input: &mut dyn io::Read,
) -> io::Result<()> {
    check_rule_version(state_machine, manifest.rule_version).map_err(io::Error::other)?;
    state_machine.restore_snapshot(input)?;
    state_machine.set_rule_version(manifest.rule_version);
    if state_machine.compute_digest() != manifest.state_digest {
        return Err(io::Error::other("the restored state does not have the snapshot's digest"));
    }
    Ok(())
}

/// Applies `batch`, whose round has `time`, and appends its results to `result_log`. Replaces `results`,
/// appends to `rejections`, and returns the commit time and the rule version that `batch` activates.
pub(crate) fn apply_and_log_batch(
    state_machine: &mut (impl StateMachine + ?Sized),
    result_log: &mut ResultLog,
    (first_position, time, batch, operations): (
        Position,
        Option<CommitTime>,
        &Batch,
        Option<OperationColumn>,
    ),
    results: &mut Vec<ResultCode>,
    rejections: &mut Vec<(Position, ResultCode)>,
) -> io::Result<(Option<CommitTime>, Option<RuleVersion>)> {
    let time = result_log.advance_time(first_position, time)?;
    time.into_iter().for_each(|time| state_machine.set_commit_time(time));
    results.clear();
    let activation =
        apply_ordered_columns(state_machine, first_position, batch, operations.as_ref(), results)
            .map_err(io::Error::other)?;
    assert_eq!(
        results.len(),
        batch.get_count() as usize,
        "apply_batch at position={first_position} must append one result per transaction"
    );
    for (position, &result) in (first_position.0..).map(Position).zip(&*results) {
        if result != ResultCode::SUCCESS {
            result_log.append_rejection(position, result)?;
            rejections.push((position, result));
        }
    }
    Ok((time, activation))
}
