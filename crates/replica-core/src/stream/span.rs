//! Lets one history stream read several spans of the order in turn, and no entry beyond each.

use lanecast_merge::Merger;
use lanecast_protocol::{LaneId, SpanBoundary};

use super::{OrderedStream, StreamCursor};

impl From<SpanBoundary> for StreamCursor {
    fn from(SpanBoundary { order_point, entries }: SpanBoundary) -> StreamCursor {
        StreamCursor { order_point, entries }
    }
}

impl From<StreamCursor> for SpanBoundary {
    fn from(StreamCursor { order_point, entries }: StreamCursor) -> SpanBoundary {
        SpanBoundary { order_point, entries }
    }
}

impl OrderedStream {
    /// Restarts after `start`, and stops at `end`. The stream keeps what it knows of its sources.
    pub fn open_span(&mut self, start: &StreamCursor, end: StreamCursor) {
        self.close_span();
        (self.merger, self.consumed) =
            (Merger::new(start.entries.len(), start.order_point), start.order_point);
        for (lane, (&first, &last)) in (0..).map(LaneId).zip(start.entries.iter().zip(&end.entries))
        {
            self.feeds.open_lane(lane, first, start.order_point.round);
            self.feeds.limit_lane(lane, last.index);
            self.feeds.record_frontier(lane, last, &mut self.merger);
        }
        self.span_end = Some(end);
        (0..start.entries.len() as u16).for_each(|lane| _ = self.close_complete_lane(LaneId(lane)));
    }

    /// Ends all subscriptions until the next `open_span`.
    pub fn close_span(&mut self) {
        let lane_count = self.merger.get_closed_rounds().len();
        (0..lane_count as u16).for_each(|lane| self.feeds.suspend_lane(LaneId(lane)));
        self.trims.clear();
        self.ready = Default::default();
        self.span_end.iter_mut().for_each(|end| end.entries.clear());
    }

    /// Closes `lane` through the span's last round and returns true, if it has all its entries of the span.
    pub(super) fn close_complete_lane(&mut self, lane: LaneId) -> bool {
        let Some(end) = &self.span_end else { return false };
        let is_complete = end.entries.get(lane.to_index()).is_some_and(|&last| {
            let committed = self.feeds.get_committed(lane);
            committed == last || committed.index > last.index
        });
        if is_complete {
            self.merger.close_lane(lane, end.order_point.round);
        }
        is_complete
    }
}
