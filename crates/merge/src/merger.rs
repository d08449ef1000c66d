//! The rule that interleaves the lanes' committed batches into the global order.
//!
//! The order is by round, then by lane starting at `round % lane_count`. A round is emitted only
//! when every lane is closed through it. Skips are not stored, so empty rounds cost nothing.

use std::collections::BTreeMap;

use lanecast_protocol::{LaneId, OrderPoint, Position, Round};

/// A batch at its location in the global order.
#[derive(Debug, PartialEq, Eq)]
pub struct MergedBatch<T> {
    pub lane: LaneId,
    pub round: Round,
    /// The position of the batch's first transaction.
    pub position: Position,
    pub batch: T,
}

/// Merges committed batches, each represented by a `T`.
#[derive(Clone, Debug)]
pub struct Merger<T> {
    closed_rounds: Vec<Round>,
    /// Keyed by round and by the lane's rank within that round; holds the transaction count.
    batches: BTreeMap<(Round, u64), (LaneId, u32, T)>,
    order_point: OrderPoint,
}

impl<T> Merger<T> {
    /// Creates a merger whose output continues after `start`.
    pub fn new(lane_count: usize, start: OrderPoint) -> Merger<T> {
        let closed_rounds = vec![start.round; lane_count];
        Merger { closed_rounds, batches: BTreeMap::new(), order_point: start }
    }

    /// Adds a committed batch of `count` transactions, which closes `lane` through `round`.
    /// Requires `round > get_closed_rounds()[lane]`.
    pub fn push_batch(&mut self, lane: LaneId, round: Round, count: u32, batch: T) {
        let closed_round = self.closed_rounds[lane.to_index()];
        assert!(round > closed_round, "lane={lane} has a batch for closed round={round}");
        let rank = lane.compute_rank(round, self.closed_rounds.len());
        self.batches.insert((round, rank), (lane, count, batch));
        self.close_lane(lane, round);
    }

    /// Records that all committed batches of `lane` through `round` have been pushed.
    pub fn close_lane(&mut self, lane: LaneId, round: Round) {
        let closed_round = &mut self.closed_rounds[lane.to_index()];
        *closed_round = round.max(*closed_round);
    }

    /// Calls `emit` with the batches of all newly complete rounds, in global order. Returns
    /// whether the order point advanced.
    pub fn merge_complete_rounds(&mut self, mut emit: impl FnMut(MergedBatch<T>)) -> bool {
        let complete_round = *self.closed_rounds.iter().min().expect("lane_count is positive");
        while let Some(first) = self.batches.first_entry()
            && first.key().0 <= complete_round
        {
            let ((round, _), (lane, count, batch)) = first.remove_entry();
            emit(MergedBatch { lane, round, position: self.order_point.position, batch });
            self.order_point.position.0 += u64::from(count);
        }
        complete_round > std::mem::replace(&mut self.order_point.round, complete_round)
    }

    /// Discards the rounds through `order_point` unmerged, if it is ahead of the output.
    pub fn advance_to(&mut self, order_point: OrderPoint) {
        if order_point.round > self.order_point.round {
            self.batches.retain(|&(round, _), _| round > order_point.round);
            for closed_round in &mut self.closed_rounds {
                *closed_round = order_point.round.max(*closed_round);
            }
            self.order_point = order_point;
        }
    }

    /// Returns the end of the output so far.
    pub fn get_order_point(&self) -> OrderPoint {
        self.order_point
    }

    /// Returns the round through which each lane is closed.
    pub fn get_closed_rounds(&self) -> &[Round] {
        &self.closed_rounds
    }
}
