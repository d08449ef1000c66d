//! Derives a lane's ID index from its committed log.
//!
//! A batch enters the index when a later committed entry states its position. The index therefore
//! never has to undo an insert, and holds the same records on every member. The batches of a
//! checkpoint that the index lacks become one gap, once the log has stated all of their positions.

use std::collections::VecDeque;

use lanecast_protocol::{BatchHeader, Entry, IdExpiry, IdTime, LaneCheckpoint, LogIndex, Position};

use crate::IdCommand;

pub struct IdTracker {
    /// The batches through this index were in the ID index at start-up, or belong to a checkpoint.
    recovered_index: LogIndex,
    unpositioned: VecDeque<Entry>,
    /// The last batch of a checkpoint, while the log has not stated its position.
    pending_gap_end: Option<BatchHeader>,
    /// Through the last entry handled, so that the records do not depend on when a member builds them.
    expiry: IdExpiry,
}

impl IdTracker {
    pub fn new(recovered_index: LogIndex) -> IdTracker {
        IdTracker {
            recovered_index,
            unpositioned: VecDeque::new(),
            pending_gap_end: None,
            expiry: IdExpiry::default(),
        }
    }

    /// Continues after `checkpoint`, which has replaced the log.
    pub fn handle_checkpoint(
        &mut self,
        checkpoint: &LaneCheckpoint,
        commands: &mut Vec<IdCommand>,
    ) {
        let LaneCheckpoint { lane, ref totals, ref headers, .. } = *checkpoint;
        self.expiry = totals.id_expiry.clone();
        let last_index = totals.last_batch_index;
        // The entry that states the position of a pending gap's last batch may be among those replaced.
        if last_index <= self.recovered_index && !self.is_gap_pending() {
            return;
        }
        self.recovered_index = last_index;
        self.unpositioned.clear();
        self.pending_gap_end =
            headers.last().copied().filter(|header| header.round > totals.order_point.round);
        if self.pending_gap_end.is_none() {
            commands.push(IdCommand::RecordGap {
                lane,
                last_index,
                end: totals.order_point.position,
            });
        }
    }

    /// Returns whether batches of a checkpoint are neither in the index nor in a gap yet.
    pub fn is_gap_pending(&self) -> bool {
        self.pending_gap_end.is_some()
    }

    /// Returns the expiry horizon as of the last entry or checkpoint handled.
    pub fn get_horizon(&self) -> IdTime {
        self.expiry.horizon
    }

    pub fn get_recovered_index(&self) -> LogIndex {
        self.recovered_index
    }

    /// Requires each committed entry once, in order.
    pub fn handle_committed(&mut self, entry: &Entry, commands: &mut Vec<IdCommand>) {
        let lane = entry.lane;
        entry.progress.iter().for_each(|progress| self.expiry.merge_changes(&progress.id_expiry));
        let positions = entry.progress.iter().flat_map(|progress| &progress.positions);
        if let Some(BatchHeader { index: last_index, count, .. }) = self.pending_gap_end
            && let Some((_, position)) = positions.clone().find(|item| item.0 == last_index)
        {
            let end = Position(position.0 + u64::from(count));
            commands.push(IdCommand::RecordGap { lane, last_index, end });
            self.pending_gap_end = None;
        }
        for &(index, first_position) in positions.filter(|item| item.0 > self.recovered_index) {
            // Otherwise the store would report the gap's batches as indexed, and send peers
            // chunks without their IDs.
            assert!(!self.is_gap_pending(), "lane={lane} inserts index={index} before a gap");
            let Some(Entry { batch, .. }) =
                self.unpositioned.pop_front_if(|old| old.index == index)
            else {
                panic!("lane={lane} has a position for index={index}, which is not its next batch");
            };
            let policies = self.expiry.policies.clone();
            commands.push(IdCommand::Insert { lane, index, first_position, batch, policies });
        }
        if !entry.batch.is_empty() && entry.index > self.recovered_index {
            self.unpositioned.push_back(entry.clone());
        }
    }

    /// Iterates over the committed batches for which no insert has been issued.
    pub fn iter_unpositioned(&self) -> impl Iterator<Item = &Entry> {
        self.unpositioned.iter()
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{CommittedTotals, LaneId, OrderPoint, Round, Term};

    use super::*;

    /// Returns a checkpoint whose last batch is at index 7 and round 7.
    fn build_checkpoint(positioned_round: u64) -> LaneCheckpoint {
        let (index, round) = (LogIndex(7), Round(7));
        let order_point = OrderPoint { round: Round(positioned_round), position: Position(50) };
        LaneCheckpoint {
            lane: LaneId(0),
            point: Default::default(),
            voters: Default::default(),
            voters_index: LogIndex(0),
            totals: CommittedTotals { order_point, last_batch_index: index, ..Default::default() },
            headers: vec![BatchHeader { term: Term(1), index, round, count: 1 }],
        }
    }

    #[test]
    fn second_checkpoint_records_the_gap_that_the_first_left_pending() {
        let (mut tracker, mut commands) = (IdTracker::new(LogIndex(0)), Vec::new());
        tracker.handle_checkpoint(&build_checkpoint(6), &mut commands);
        assert!(tracker.is_gap_pending() && commands.is_empty());
        tracker.handle_checkpoint(&build_checkpoint(8), &mut commands);
        assert!(!tracker.is_gap_pending());
        assert!(matches!(
            commands[..],
            [IdCommand::RecordGap { last_index: LogIndex(7), end: Position(50), .. }]
        ));
    }
}
