//! The recent order that an aggregator serves.
//!
//! It retains the slots after the *low watermark*, the oldest order point that any lane has committed, because
//! a lane's next leader needs the positions of its batches after that order point.

use std::collections::VecDeque;

use lanecast_protocol::limits::SUMMARY_SLOT_COUNT_MAX;
use lanecast_protocol::{EntryId, OrderPoint, Round, Slot, Summary};

pub struct SummaryLog {
    /// The batches of the rounds after `low_watermark` and through `end`.
    pub slots: VecDeque<Slot>,
    pub end: OrderPoint,
    pub frontiers: Vec<EntryId>,
    pub is_delayed: bool,
    low_watermark: OrderPoint,
}

impl SummaryLog {
    pub fn new(lane_count: usize) -> SummaryLog {
        let (slots, end, is_delayed, low_watermark) = Default::default();
        SummaryLog {
            slots,
            end,
            frontiers: vec![EntryId::default(); lane_count],
            is_delayed,
            low_watermark,
        }
    }

    /// Appends another aggregator's `summary`, which extends this log by `new_slots`.
    pub fn append_summary(&mut self, summary: &Summary, new_slots: &[Slot]) {
        if summary.after_round > self.end.round {
            self.raise_low_watermark(summary.low_watermark);
        }
        self.slots.extend(new_slots);
        self.end = summary.end;
        self.frontiers.clone_from(&summary.frontiers);
    }

    pub fn raise_low_watermark(&mut self, low_watermark: OrderPoint) {
        self.low_watermark = self.low_watermark.max(low_watermark);
        self.slots.drain(..self.count_slots_through(self.low_watermark.round));
    }

    /// Returns the summary of the rounds after `after_round`, or of as many as fit
    /// [`SUMMARY_SLOT_COUNT_MAX`]. The receiver's next request continues from there.
    pub fn build_summary(&self, after_round: Round) -> Summary {
        let after_round = after_round.max(self.low_watermark.round).min(self.end.round);
        let first_index = self.count_slots_through(after_round);
        let (end, frontiers) = match self.slots.get(first_index + SUMMARY_SLOT_COUNT_MAX) {
            None => (self.end, self.frontiers.clone()),
            // Without frontiers, a replica does not take this end for the head of the order.
            Some(excess_slot) => {
                let round = Round(excess_slot.header.round.0 - 1);
                let position = self.slots[self.count_slots_through(round)].position;
                (OrderPoint { round, position }, vec![EntryId::default(); self.frontiers.len()])
            }
        };
        let slots = self.slots.range(first_index..self.count_slots_through(end.round));
        let (low_watermark, slots) = (self.low_watermark, slots.copied().collect());
        Summary { after_round, end, low_watermark, slots, frontiers, is_delayed: self.is_delayed }
    }

    fn count_slots_through(&self, round: Round) -> usize {
        self.slots.partition_point(|slot| slot.header.round <= round)
    }
}
