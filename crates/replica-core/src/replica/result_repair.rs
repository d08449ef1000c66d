//! Regains the missing results that no peer has. It copies them from the archive's checkpoints, or applies the order
//! to a second state that starts at a snapshot, at a checkpoint or at position 0.

use std::io;
use std::ops::Range;
use std::time::Duration;

use lanecast_archive::{CheckpointData, CheckpointQuery};
use lanecast_protocol::{
    HistoryPolicy, Outbox, Position, Round, SnapshotManifest, StateMachine, Timestamp,
};

use super::Replica;
use crate::applied_state::{apply_and_log_batch, restore_state};
use crate::archiver::CheckpointReader;
use crate::result_log::{BLOCK_BYTES, ResultLog};
use crate::snapshot::describe_checkpoint;
use crate::tails::RepairScan;

const RETRY_INTERVAL: Duration = Duration::from_secs(10);

enum RepairSource {
    /// A replay from a snapshot of this replica.
    Snapshot(Box<SnapshotManifest>),
    /// It becomes `CheckpointState`, or the query for further blocks.
    Checkpoints(CheckpointQuery),
    /// A replay from this state.
    CheckpointState(Box<SnapshotManifest>, Vec<u8>),
    /// A replay from position 0.
    InitialState,
}

#[derive(Default)]
pub(super) struct ResultRepair {
    /// The sources that the present attempt has left, in reverse order. The last one is that of
    /// `TailSet::result_scan` or of `checkpoint_reader`.
    sources: Vec<RepairSource>,
    pub checkpoint_reader: Option<CheckpointReader>,
    /// The second state and its results, once that scan has read a batch.
    replay: Option<(Box<dyn StateMachine>, ResultLog)>,
    next_attempt: Timestamp,
    /// The missing blocks at the start of the last attempt.
    attempted_blocks: Vec<Range<u64>>,
    /// Those of the last attempt that has failed.
    failed_blocks: Vec<Range<u64>>,
}

fn build_copy_query(blocks: Range<u64>) -> CheckpointQuery {
    CheckpointQuery::Results { blocks, block_bytes: BLOCK_BYTES as u64 }
}

impl<S: StateMachine> Replica<S> {
    /// Returns whether the results are complete, or a replay has failed for exactly the missing ones.
    pub(super) fn is_result_repair_exhausted(&self) -> bool {
        let missing = self.state.result_log.list_missing_blocks();
        missing.is_empty() || missing == self.result_repair.failed_blocks
    }

    /// Returns whether results are missing that neither a peer nor a replay has given.
    pub(super) fn has_unrepaired_results(&self, now: Timestamp) -> bool {
        self.is_result_repair_exhausted() && self.snapshots.backfill.is_exhausted(now)
    }

    /// Returns the number of missing blocks, if every replica has shown that it neither has nor can recompute them,
    /// and the history is discarded. Otherwise returns 0.
    pub(super) fn count_lost_result_blocks(&self) -> u64 {
        let is_lost = self.config.retention.history == HistoryPolicy::Discard
            && self.is_result_repair_exhausted()
            && self.snapshots.backfill.is_refusal_final(&self.state.result_log);
        if is_lost { self.state.result_log.count_missing_blocks() } else { 0 }
    }

    /// Returns whether a scan has found that neither the lanes nor an archive give the order from its
    /// start. The lanes may have trimmed under an earlier `history` setting.
    pub(super) fn is_order_start_discarded(&self) -> bool {
        let oldest_cursor = self.tails.cursor_table.get_oldest_cursor();
        oldest_cursor.is_none_or(|cursor| cursor.order_point.round > Round(0))
            && self.archiver.as_ref().is_none_or(|archiver| {
                let link = &archiver.link;
                link.is_head_unverifiable || (link.is_head_known && link.head.is_none())
            })
    }

    /// Starts, continues or ends an attempt.
    pub(super) fn poll_result_repair(
        &mut self,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        if self.result_repair.checkpoint_reader.is_none() && self.tails.result_scan.is_none() {
            self.open_repair_source(now);
            if self.result_repair.checkpoint_reader.is_none() {
                return Ok(());
            }
        }
        if self.result_repair.checkpoint_reader.is_some() {
            return self.poll_checkpoint_source(now);
        }
        let failure = self.replay_results()?.err();
        let (repair, own_log) = (&mut self.result_repair, &self.state.result_log);
        let next_block = repair.replay.as_ref().map_or(0, |(_, log)| log.get_block_count());
        if failure.is_none() && own_log.find_missing_blocks(next_block).is_some() {
            return Ok(());
        }
        self.tails.result_scan.take().into_iter().for_each(|scan| scan.close(outbox));
        self.close_repair_source(now, failure);
        Ok(())
    }

    fn close_repair_source(&mut self, now: Timestamp, failure: Option<String>) {
        let repair = &mut self.result_repair;
        repair.replay = None;
        repair.sources.pop();
        if self.state.result_log.list_missing_blocks() != repair.attempted_blocks {
            (repair.sources, repair.next_attempt) = (Vec::new(), now);
        } else if repair.sources.is_empty() {
            if repair.failed_blocks != repair.attempted_blocks {
                tracing::error!(cause = failure, "cannot recompute the missing results");
            }
            repair.failed_blocks.clone_from(&repair.attempted_blocks);
            repair.next_attempt = now + RETRY_INTERVAL;
        }
    }

    /// An attempt tries the snapshots before the first missing block, newest first, the checkpoints' results and
    /// states, position 0, and then the later snapshots that precede a missing block.
    fn open_repair_source(&mut self, now: Timestamp) {
        let missing = self.state.result_log.list_missing_blocks();
        if self.result_repair.sources.is_empty()
            && (now >= self.result_repair.next_attempt || !self.is_result_repair_exhausted())
            && self.snapshots.backfill.is_exhausted(now)
            && let (Some(first), Some(last)) = (missing.first(), missing.last())
        {
            let (earlier, later): (Vec<_>, Vec<_>) = (self.list_replay_starts())
                .filter(|manifest| manifest.result_block_count < last.end)
                .map(|manifest| Box::new(manifest.clone()))
                .partition(|manifest| manifest.result_block_count <= first.start);
            let blocks = first.start..last.end;
            let queries =
                [CheckpointQuery::StateForResults(blocks.clone()), build_copy_query(blocks)];
            let queries = queries.into_iter().filter(|_| self.archiver.is_some());
            self.result_repair.sources = (later.into_iter().rev().map(RepairSource::Snapshot))
                .chain([RepairSource::InitialState])
                .chain(queries.map(RepairSource::Checkpoints))
                .chain(earlier.into_iter().map(RepairSource::Snapshot))
                .collect();
            self.result_repair.attempted_blocks = missing.to_vec();
        }
        match self.result_repair.sources.last() {
            Some(RepairSource::Snapshot(manifest) | RepairSource::CheckpointState(manifest, _)) => {
                self.tails.result_scan = Some(RepairScan::from_cursor((&**manifest).into()));
            }
            Some(RepairSource::InitialState) => {
                self.tails.result_scan = Some(RepairScan::new(Position(0)));
            }
            Some(RepairSource::Checkpoints(query)) => {
                self.result_repair.checkpoint_reader = Some(CheckpointReader::new(query.clone()));
            }
            None => {}
        }
    }

    fn poll_checkpoint_source(&mut self, now: Timestamp) -> io::Result<()> {
        let reader = self.result_repair.checkpoint_reader.as_mut().expect("the source has one");
        let link = self.archiver.as_mut().map(|archiver| &mut archiver.link);
        let name = self.state.state_machine.get_name();
        let Some(outcome) = reader.poll_outcome(link, &self.config, name) else { return Ok(()) };
        self.result_repair.checkpoint_reader = None;
        let (failure, log) = (outcome.as_ref().err().cloned(), &mut self.state.result_log);
        let next_source = match outcome {
            Ok(Some(CheckpointData::Results { offset, bytes })) => {
                log.store_copied_blocks(offset, &bytes)?;
                let next =
                    log.find_missing_blocks((offset + bytes.len() as u64) / BLOCK_BYTES as u64);
                next.map(|next| {
                    RepairSource::Checkpoints(build_copy_query(next.start..log.get_block_count()))
                })
            }
            Ok(Some(CheckpointData::State { checkpoint, segment, bytes })) => {
                let manifest = Box::new(describe_checkpoint(&checkpoint, &segment));
                Some(RepairSource::CheckpointState(manifest, bytes))
            }
            _ => None,
        };
        match next_source.zip(self.result_repair.sources.last_mut()) {
            Some((next_source, source)) => *source = next_source,
            None => self.close_repair_source(now, failure),
        }
        Ok(())
    }

    /// Applies the batches that the scan has read. The inner error is the reason why it cannot continue.
    fn replay_results(&mut self) -> io::Result<Result<(), String>> {
        let scan = self.tails.result_scan.as_mut().expect("an attempt has a scan");
        let (batches, failure) = (std::mem::take(&mut scan.batches), scan.failure.take());
        // Without a second state, the scan still finds out whether the order's start is discarded.
        if self.result_repair.replay.is_none() && !batches.is_empty() {
            match self.create_second_state() {
                Ok(replay) => self.result_repair.replay = Some(replay),
                Err(error) => return Ok(Err(error.to_string())),
            }
        }
        if let Some((state_machine, log)) = &mut self.result_repair.replay {
            let (mut results, mut rejections) = Default::default();
            for next in batches {
                let input = (next.first_position, next.time, &next.batch, None);
                apply_and_log_batch(
                    &mut **state_machine,
                    log,
                    input,
                    &mut results,
                    &mut rejections,
                )?;
            }
            if let Some(index) = self.state.result_log.store_recomputed_blocks(log)? {
                return Ok(Err(format!("the stored block at index={index} differs")));
            }
        }
        Ok(failure.map_or(Ok(()), Err))
    }

    fn create_second_state(&self) -> io::Result<(Box<dyn StateMachine>, ResultLog)> {
        let mut state_machine = (self.state.state_machine.create_initial_state())
            .ok_or_else(|| io::Error::other("the state machine has no create_initial_state"))?;
        state_machine.set_rule_version(self.state.initial_rule_version);
        let (mut log, mut position) = (self.state.result_log.create_recomputed_log(), Position(0));
        let start: Option<(_, Box<dyn io::Read>)> = match self.result_repair.sources.last() {
            Some(RepairSource::Snapshot(manifest)) => {
                Some((manifest, self.snapshots.state_files.open_reader(manifest)?))
            }
            Some(RepairSource::CheckpointState(manifest, bytes)) => {
                Some((manifest, Box::new(&bytes[..])))
            }
            _ => None,
        };
        if let Some((manifest, mut input)) = start {
            restore_state(&mut *state_machine, manifest, &mut input)?;
            let block_count = manifest.result_block_count;
            position = manifest.order_point.position;
            log.restore_end(position, block_count..block_count, &manifest.last_result_records);
        }
        tracing::info!(%position, "recomputing results that no peer has");
        Ok((state_machine, log))
    }
}
