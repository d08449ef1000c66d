//! How far one lane may be requested ahead of the merge.
//!
//! Bytes bound the memory. Entries, of which a lane has about one per round, keep all lanes near the
//! oldest round that is missing, so a slow link carries only what the merge needs next and queues
//! little. That limit grows with the rate of the merge, as a congestion window does.

use std::time::Duration;

use lanecast_protocol::{LogIndex, Timestamp};

use super::lane_buffer::LaneBuffer;
use super::range::{LIVE_ENTRY_COUNT, Range};
use super::source::{DetectorTime, is_forwarder};

/// The entry window is this count, plus what was consumed in the current and the previous period.
const WINDOW_ENTRY_COUNT_MIN: u64 = 48;
const WINDOW_PERIOD: Duration = Duration::from_millis(160);

/// A source stops at whichever limit it reaches first.
#[derive(Clone, Copy, Default)]
pub(super) struct RangeEnd {
    pub byte_count: u64,
    pub last_index: LogIndex,
}

#[derive(Clone, Copy)]
pub(super) struct Credit {
    /// Entries that are requested or held.
    total_bytes: usize,
    /// Entries that are requested and have not arrived, which may wait in the source's send queue.
    in_flight_bytes: usize,
    /// The entries consumed in the previous period and in the current one.
    consumed_counts: [u64; 2],
    period_end: DetectorTime,
    pub last_index_max: LogIndex,
}

impl Credit {
    pub fn new(total_bytes: usize, in_flight_bytes: usize) -> Credit {
        Credit {
            total_bytes,
            in_flight_bytes,
            consumed_counts: [0; 2],
            period_end: Timestamp(0),
            last_index_max: LogIndex(u64::MAX),
        }
    }

    /// In a backlog a period lasts until something is consumed, so the window also grows behind a source whose
    /// reads take longer.
    pub fn advance_time(&mut self, time: DetectorTime, has_backlog: bool) {
        if time >= self.period_end && (!has_backlog || self.consumed_counts[1] > 0) {
            (self.consumed_counts, self.period_end) =
                ([self.consumed_counts[1], 0], time + WINDOW_PERIOD);
        }
    }

    pub fn record_consumption(&mut self, entry_count: u64) {
        self.consumed_counts[1] += entry_count;
    }

    pub fn compute_end(&self, range: &Range, buffer: &LaneBuffer) -> RangeEnd {
        if range.successor.is_some() {
            return RangeEnd::default();
        }
        let free_bytes = self.total_bytes.saturating_sub(buffer.count_held_bytes(range.last_index));
        let free_count = self.get_window_count().saturating_sub(buffer.get_unconsumed_count());
        RangeEnd {
            byte_count: range.received_bytes
                + free_bytes.min(self.get_in_flight_bytes(range, buffer)) as u64,
            last_index: LogIndex(range.last_index.0 + free_count).min(self.last_index_max),
        }
    }

    /// Returns whether either limit of `range` can advance by half of what may be in flight, or in a
    /// backlog, whose rate depends on it, by a quarter.
    pub fn is_worth_request(&self, range: &Range, buffer: &LaneBuffer) -> bool {
        let (end, granted) = (self.compute_end(range, buffer), range.granted);
        let divisor = if buffer.get_lag_count() > LIVE_ENTRY_COUNT { 4 } else { 2 };
        end.byte_count
            >= granted.byte_count + self.get_in_flight_bytes(range, buffer) as u64 / divisor
            || end.last_index.0 >= granted.last_index.0 + self.get_window_count() / divisor
    }

    /// Returns whether the committed entries that wait for the merge take half of either limit.
    pub fn is_half_used(&self, buffer: &LaneBuffer) -> bool {
        buffer.get_unconsumed_bytes() >= self.total_bytes / 2
            || buffer.get_unconsumed_count() >= self.get_window_count() / 2
    }

    /// A forwarder is near and gets credit in each round of a backlog. A short queue there lets a range
    /// close quickly.
    fn get_in_flight_bytes(&self, range: &Range, buffer: &LaneBuffer) -> usize {
        let is_short = is_forwarder(range.source) && buffer.get_lag_count() > LIVE_ENTRY_COUNT;
        if is_short { self.in_flight_bytes / 2 } else { self.in_flight_bytes }
    }

    fn get_window_count(&self) -> u64 {
        WINDOW_ENTRY_COUNT_MIN + self.consumed_counts[0] + self.consumed_counts[1]
    }
}
