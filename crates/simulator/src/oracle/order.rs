//! The global order and its results, derived from the committed logs.

use lanecast_ledger::PAYLOAD_SPLIT;
use lanecast_protocol::{
    Batch, ClientId, CommitTime, EntryId, LaneId, Position, ResultCode, Round, RuleVersion,
    StateDigest, StateMachine, Transaction, find_time,
};
use lanecast_replica_core::AppliedBatch;

use super::Oracle;
use super::control::find_ledger_version;
use crate::VersionedLedger;

/// One element of the global order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OrderedTransaction {
    pub client_id: ClientId,
    pub id: Vec<u8>,
    pub payload: Vec<u8>,
    pub result: ResultCode,
    pub time: Option<CommitTime>,
    pub lane: LaneId,
    pub round: Round,
    pub entry: EntryId,
}

#[derive(Clone, Default)]
pub(super) struct GlobalOrder {
    pub transactions: Vec<OrderedTransaction>,
    /// The last round that every lane has closed.
    complete_round: Round,
    pub ledger: VersionedLedger,
    /// The position of each control record that raises the ledger's version.
    pub activations: Vec<(Position, RuleVersion)>,
    /// The digest of the ledger before each transaction.
    digests: Vec<StateDigest>,
}

impl Oracle {
    pub fn get_order(&self) -> &[OrderedTransaction] {
        &self.order.transactions
    }

    pub fn get_complete_round(&self) -> Round {
        self.order.complete_round
    }

    /// Returns the digest of the state that covers the positions below `position`.
    pub(super) fn find_digest(&self, position: Position) -> Option<StateDigest> {
        let (digests, index) = (&self.order.digests, position.0 as usize);
        let latest = (index == digests.len()).then(|| self.order.ledger.compute_digest());
        digests.get(index).copied().or(latest)
    }

    /// Appends the rounds that have become complete.
    pub(super) fn extend_order(&mut self) {
        let end_round = self.lanes.iter().map(|lane| lane.get_closed_round()).min();
        let end_round = end_round.expect("lane_count is positive");
        let after_round = std::mem::replace(&mut self.order.complete_round, end_round);
        let mut entries = Vec::new();
        for lane in &self.lanes {
            let [start, end] = [after_round, end_round]
                .map(|round| lane.committed.partition_point(|entry| entry.round <= round));
            entries
                .extend(lane.committed[start..end].iter().filter(|entry| !entry.batch.is_empty()));
        }
        let lane_count = self.lanes.len() as u64;
        entries.sort_by_key(|entry| {
            let is_wrapped = u64::from(entry.lane.0) < entry.round.0 % lane_count;
            (entry.round, is_wrapped, entry.lane)
        });
        for &entry in &entries {
            let entry_times =
                entries.iter().filter(|other| other.round == entry.round).map(|other| other.time);
            let last_time = self.order.transactions.last().and_then(|last| last.time);
            let time = entry_times.fold(last_time, Ord::max);
            time.into_iter().for_each(|time| self.order.ledger.set_commit_time(time));
            for transaction in entry.batch.to_batch().iter() {
                let position = Position(self.order.transactions.len() as u64);
                let submitted_ms = self.submissions.record_position(transaction, position);
                self.wrong_clocks.check_time(position, time, submitted_ms);
                let (batch, mut results) = (Batch::from_iter([transaction]), Vec::new());
                self.order.digests.push(self.order.ledger.compute_digest());
                if transaction.is_control_record() {
                    results.push(ResultCode::CONTROL_RECORD);
                    if let Some(version) = find_ledger_version(transaction) {
                        self.order.ledger.set_rule_version(version);
                        self.order.activations.push((position, version));
                    }
                } else {
                    self.order.ledger.apply_batch(position, &batch, &mut results);
                }
                self.order.transactions.push(OrderedTransaction {
                    client_id: transaction.client_id,
                    id: transaction.id.to_vec(),
                    payload: transaction.payload.to_vec(),
                    result: results[0],
                    time,
                    lane: entry.lane,
                    round: entry.round,
                    entry: entry.compute_id(),
                });
            }
        }
    }

    /// Checks the commit times of a tail's frame, whose `outcomes` are already checked.
    pub fn check_tail_times(
        &self,
        outcomes: &[(Position, ResultCode)],
        times: &[(Position, CommitTime)],
    ) {
        for &(position, _) in outcomes {
            let (time, expected) =
                (find_time(times, position), self.get_order()[position.0 as usize].time);
            require!(
                time == expected,
                "P2",
                "position={position} has {time:?}; expected {expected:?}"
            );
        }
    }

    /// Checks a batch of a replica that has applied the positions below `next_position`.
    pub fn check_applied_batch(&self, next_position: Position, applied: AppliedBatch<'_>) {
        let first_position = applied.first_position;
        require!(
            first_position == next_position,
            "P2",
            "the replica applies position={first_position}; expected {next_position}"
        );
        let transactions = applied.batch.iter().zip(applied.results);
        for (position, (transaction, &result)) in (first_position.0..).zip(transactions) {
            let expected = self.order.transactions.get(position as usize).map(|transaction| {
                let (id, payload) = match applied.is_whole {
                    true => (&transaction.id[..], &transaction.payload[..]),
                    false => (&[][..], PAYLOAD_SPLIT.split_payload(&transaction.payload).0),
                };
                (
                    Transaction { client_id: transaction.client_id, id, payload },
                    transaction.result,
                    transaction.time,
                )
            });
            require!(
                expected == Some((transaction, result, applied.time)),
                "P2",
                "the replica applies {transaction:?} with result={result} and time={:?} at \
                 position={position}; expected {expected:?}",
                applied.time
            );
        }
    }
}
