//! Rebuilds the statements of a gap from a snapshot of the ledger and the order after it.

use std::io::{self, ErrorKind, Read};
use std::ops::{ControlFlow, Range};
use std::sync::mpsc::{Receiver, channel, sync_channel};
use std::time::Duration;

use lanecast_ledger::Ledger;
use lanecast_protocol::{
    BackfillRequest, Batch, HistoryBatch, OpenSnapshot, Position, RuleVersion, StateMachine,
    apply_ordered_batch,
};

use crate::backfill::{Backfill, select_less_conclusive};
use crate::balances::Balances;
use crate::indexer::Indexer;

/// The groups of batches, of about 1 MiB each, that wait for this thread.
const QUEUED_GROUP_COUNT: usize = 8;

/// A position, and the ledger there unless it is empty.
type ReplayStart = (Position, Option<(RuleVersion, Box<dyn Read + Send>)>);

fn convert_snapshot((position, version, state): OpenSnapshot) -> ReplayStart {
    (position, Some((version, state)))
}

impl Backfill {
    /// Tries the replica's snapshots at or before `gap`, newest first. It then tries the nearest of the archive's
    /// checkpoints, the empty ledger, and the states within `gap`. Fails with [`ErrorKind::NotFound`] if the order can
    /// be read from none of them.
    pub fn replay_gap(&self, gap: &Range<Position>) -> io::Result<()> {
        let (reply, receiver) = channel();
        self.requests.send(BackfillRequest::OpenSnapshots { reply }).ok();
        let snapshots = self.receive_reply(&receiver, Duration::MAX)?.into_iter();
        let snapshots = snapshots.filter(|&(start, ..)| Position(0) < start && start < gap.end);
        let (earlier, mut others): (Vec<_>, Vec<_>) =
            snapshots.map(convert_snapshot).partition(|&(start, _)| start <= gap.start);
        if let ControlFlow::Break(outcome) = self.replay_from_nearest(earlier, gap) {
            return outcome;
        }
        let (reply, receiver) = channel();
        self.requests.send(BackfillRequest::OpenCheckpoint { positions: gap.clone(), reply }).ok();
        let checkpoint = self.receive_reply(&receiver, Duration::MAX).flatten();
        let error = checkpoint.map(|state| others.push(convert_snapshot(state))).err();
        others.push((Position(0), None));
        match self.replay_from_nearest(others, gap) {
            ControlFlow::Break(outcome) => outcome,
            ControlFlow::Continue(last_error) => last_error
                .into_iter()
                .chain(error)
                .reduce(select_less_conclusive)
                .map_or(Ok(()), Err),
        }
    }

    /// Continues with the last error if the order can be read from none of `starts`.
    fn replay_from_nearest(
        &self,
        mut starts: Vec<ReplayStart>,
        gap: &Range<Position>,
    ) -> ControlFlow<io::Result<()>, Option<io::Error>> {
        starts.sort_by_key(|&(start, _)| (start > gap.start, start.0.abs_diff(gap.start.0)));
        let mut last_error = None;
        for (start, state) in starts {
            match self.replay_order(start, state, gap) {
                Err(error) if error.kind() == ErrorKind::NotFound && self.is_unchanged(gap) => {
                    last_error = Some(error);
                }
                outcome => return ControlFlow::Break(outcome),
            }
        }
        ControlFlow::Continue(last_error)
    }

    /// Indexes `gap` as far as the replica can read the order from `start`, the position of `state`.
    fn replay_order(
        &self,
        start: Position,
        state: Option<(RuleVersion, Box<dyn Read + Send>)>,
        gap: &Range<Position>,
    ) -> io::Result<()> {
        let (groups, receiver) = sync_channel(QUEUED_GROUP_COUNT);
        self.requests.send(BackfillRequest::ReadHistory { positions: start..gap.end, groups }).ok();
        let mut group = self.receive_group(&receiver)?;
        let mut ledger = Ledger::default();
        ledger
            .set_rule_version(self.catalog.cluster_id.get_initial_rule_version(ledger.get_name()));
        if let Some((version, mut state)) = state {
            ledger.restore_snapshot(&mut state).map_err(|error| {
                let message = format!("cannot read the snapshot at position={start}: {error}");
                io::Error::new(ErrorKind::NotFound, message)
            })?;
            ledger.set_rule_version(version);
        }
        // The ledger applies the positions before the gap, and the indexer continues with its balances.
        let (mut indexer, mut position) = (None, start);
        let outcome = loop {
            for HistoryBatch { first_position, time, batch, results } in group {
                let end = gap.end.min(Position(first_position.0 + results.len() as u64));
                let list_transactions = |positions: Range<Position>| {
                    let count = (positions.end.0 - first_position.0) as usize;
                    let skipped_count = (positions.start.0 - first_position.0) as usize;
                    batch.iter().zip(&results).take(count).skip(skipped_count)
                };
                let indexed_start = gap.start.clamp(position, end);
                if position < indexed_start {
                    let earlier = list_transactions(position..indexed_start);
                    let earlier = Batch::from_iter(earlier.map(|(transaction, _)| transaction));
                    time.into_iter().for_each(|time| ledger.set_commit_time(time));
                    apply_ordered_batch(&mut ledger, position, &earlier, &mut Vec::new())
                        .expect("the replica has applied the batch");
                }
                if indexed_start < end {
                    let indexer = indexer.get_or_insert_with(|| {
                        let balances = Balances::from(&std::mem::take(&mut ledger));
                        Indexer::new_backfill(self.catalog.clone(), self.options, balances)
                    });
                    let transactions = list_transactions(indexed_start..end);
                    indexer.index_transactions(indexed_start, time, transactions);
                }
                position = end;
            }
            if position == gap.end {
                break Ok(());
            }
            match self.catalog.check_free_space().and_then(|()| self.receive_group(&receiver)) {
                Ok(next_group) => group = next_group,
                Err(error) => break Err(error),
            }
        };
        indexer.iter_mut().for_each(Indexer::store_open_segment);
        outcome
    }

    fn receive_group(&self, groups: &Receiver<Vec<HistoryBatch>>) -> io::Result<Vec<HistoryBatch>> {
        let group = self.receive_reply(groups, Duration::MAX)?;
        if group.is_empty() {
            let message = "the order can be read, but only a silent peer may have its results";
            return Err(io::Error::new(ErrorKind::TimedOut, message));
        }
        Ok(group)
    }
}
