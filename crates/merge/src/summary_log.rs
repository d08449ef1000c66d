//! The recent order that an aggregator serves.
//!
//! It retains the slots after the *low watermark*, the oldest order point that any lane has committed, because
//! a lane's next leader needs the positions of its batches after that order point.
//!
//! The checksums are only ever updated by differences, so a summary of damaged state does not match them.

use lanecast_protocol::limits::SUMMARY_SLOT_COUNT_MAX;
use lanecast_protocol::{
    EntryId, HeaderQueue, LaneId, OrderChecksum, OrderChecksums, OrderPoint, Position, Round, Slot,
    Summary,
};

pub struct SummaryLog {
    /// The batches of the rounds after `low_watermark` and through `end`, with their first positions.
    slots: HeaderQueue<Position>,
    end: OrderPoint,
    low_watermark: OrderPoint,
    frontiers: Vec<EntryId>,
    /// Covers `end`, `low_watermark` and `frontiers`.
    field_checksum: OrderChecksum,
    pub is_delayed: bool,
}

impl SummaryLog {
    pub fn new(lane_count: usize) -> SummaryLog {
        let (start, frontiers) = (OrderPoint::default(), vec![EntryId::default(); lane_count]);
        SummaryLog {
            slots: HeaderQueue::new(lane_count),
            end: start,
            low_watermark: start,
            field_checksum: OrderChecksum::from_end(start)
                + OrderChecksum::from_low_watermark(start)
                + OrderChecksum::from_frontiers(&frontiers),
            frontiers,
            is_delayed: false,
        }
    }

    pub fn get_end(&self) -> OrderPoint {
        self.end
    }

    /// Appends the rounds through `end`, which have `slots` and the members' `checksum`.
    pub fn append_rounds(&mut self, slots: &[Slot], end: OrderPoint, checksum: OrderChecksum) {
        // Unless `slots` starts at this log's end, the subtraction leaves a mismatch.
        let position = slots.first().map_or(end.position, |slot| slot.position);
        let start = OrderPoint { round: self.slots.get_end_round(), position };
        self.field_checksum += OrderChecksum::from_end(end) - OrderChecksum::from_end(start);
        self.end = end;
        let batches = slots.iter().map(|slot| (slot.lane, slot.header, slot.position));
        self.slots.append_rounds(batches, end.round, checksum);
    }

    /// Appends another aggregator's `summary`, which extends this log by `new_slots`.
    pub fn append_summary(&mut self, summary: &Summary, new_slots: &[Slot]) {
        if summary.after_round > self.end.round {
            self.advance_to(summary.low_watermark);
        }
        let checksum = summary.checksums.rounds - summary.compute_round_checksum(self.end.round);
        self.append_rounds(new_slots, summary.end, checksum);
        for (lane, &frontier) in (0..).map(LaneId).zip(&summary.frontiers) {
            self.set_frontier(lane, frontier);
        }
    }

    /// Passes over the rounds through `low_watermark`, which must be after the end.
    pub fn advance_to(&mut self, low_watermark: OrderPoint) {
        let previous_end = std::mem::replace(&mut self.end, low_watermark);
        self.field_checksum +=
            OrderChecksum::from_end(low_watermark) - OrderChecksum::from_end(previous_end);
        self.slots.set_end_round(low_watermark.round);
        self.raise_low_watermark(low_watermark);
    }

    pub fn set_frontier(&mut self, lane: LaneId, frontier: EntryId) {
        let previous = std::mem::replace(&mut self.frontiers[lane.to_index()], frontier);
        if previous != frontier {
            self.field_checksum += OrderChecksum::from_frontier(lane, frontier)
                - OrderChecksum::from_frontier(lane, previous);
        }
    }

    pub fn raise_low_watermark(&mut self, low_watermark: OrderPoint) {
        let previous = self.low_watermark;
        self.low_watermark = previous.max(low_watermark);
        self.field_checksum += OrderChecksum::from_low_watermark(self.low_watermark)
            - OrderChecksum::from_low_watermark(previous);
        self.slots.discard_through(self.low_watermark.round);
    }

    /// Returns the summary of the rounds after `after_round`, or of as many as fit
    /// [`SUMMARY_SLOT_COUNT_MAX`]. The receiver's next request continues from there.
    pub fn build_summary(&self, after_round: Round) -> Summary {
        let after_round = after_round.max(self.low_watermark.round).min(self.end.round);
        let batches = self.slots.iter_batches(after_round, self.end.round);
        let slots = batches.map(|(lane, header, &position)| Slot { lane, header, position });
        let mut slots = Vec::from_iter(slots.take(SUMMARY_SLOT_COUNT_MAX + 1));
        let (mut end, mut frontiers) = (self.end, self.frontiers.clone());
        let mut fields = self.field_checksum;
        if let Some(excess_round) = slots.get(SUMMARY_SLOT_COUNT_MAX).map(|slot| slot.header.round)
        {
            let slot_count = slots.partition_point(|slot| slot.header.round < excess_round);
            let position = slots[slot_count.min(SUMMARY_SLOT_COUNT_MAX)].position;
            end = OrderPoint { round: Round(excess_round.0 - 1), position };
            slots.truncate(slot_count);
            // Without frontiers, a replica does not take this end for the head of the order.
            frontiers.fill(EntryId::default());
            fields += OrderChecksum::from_end(end) - OrderChecksum::from_end(self.end)
                + OrderChecksum::from_frontiers(&frontiers)
                - OrderChecksum::from_frontiers(&self.frontiers);
        }
        let rounds = self.slots.compute_checksum(after_round, end.round);
        let (low_watermark, is_delayed) = (self.low_watermark, self.is_delayed);
        let checksums = OrderChecksums { rounds, fields };
        Summary { after_round, end, low_watermark, slots, frontiers, is_delayed, checksums }
    }
}
