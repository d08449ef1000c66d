//! The entries of one lane that one source is asked for, and whether they arrive on time.

use std::time::Duration;

use lanecast_protocol::{Endpoint, LogIndex};

use super::credit::RangeEnd;
use super::lane_buffer::LaneBuffer;
use super::source::{DetectorTime, Sources};

/// A lane that lacks more committed entries than this has a backlog.
pub const LIVE_ENTRY_COUNT: u64 = 40;
/// A forwarder or a consumer that lacks more entries than this is replaying history.
pub(crate) const FAR_ENTRY_COUNT: u64 = 64;
/// The time over which the rate of a backlog is measured.
const BACKLOG_WINDOW: Duration = Duration::from_millis(600);
/// The entries by which the arrival of summaries makes a lag vary.
pub(super) const JITTER_ENTRY_COUNT: u64 = 2;
/// A source that delivers this many entries per round reduces its lag.
const CATCH_UP_ENTRY_RATE: f64 = 1.125;

/// By `end_time`, the source must deliver `target_index`, or reduce its lag.
#[derive(Clone, Copy)]
struct Deadline {
    start_time: DetectorTime,
    end_time: DetectorTime,
    start_index: LogIndex,
    target_index: LogIndex,
}

/// A deadline that the source has missed.
#[derive(Clone, Copy)]
pub(super) struct Overdue {
    pub target_index: LogIndex,
    /// The entries per round that it delivered instead. A lane grows by about one.
    pub entry_rate: f64,
}

/// A range starts after the lane's last committed entry, and ends where its credit does.
pub(super) struct Range {
    pub source: Endpoint,
    pub range_id: u32,
    /// The last entry that has arrived in this range, or else the one before it.
    pub last_index: LogIndex,
    pub received_bytes: u64,
    /// The limits in the last request.
    pub granted: RangeEnd,
    /// The source of the next range. While there is one, this range's credit is revoked.
    pub successor: Option<Endpoint>,
    pub has_reply: bool,
    /// Present from a missed deadline until one is met.
    pub overdue: Option<Overdue>,
    deadline: Option<Deadline>,
}

impl Range {
    pub fn new(source: Endpoint, buffer: &LaneBuffer, sources: &mut Sources) -> Range {
        sources.get_source(source).schedule_request();
        Range {
            source,
            range_id: sources.allocate_range_id(),
            last_index: buffer.get_committed().index,
            received_bytes: 0,
            granted: RangeEnd::default(),
            successor: None,
            has_reply: false,
            overdue: None,
            deadline: None,
        }
    }

    /// Makes the next request ask again for all that follows the last committed entry.
    pub fn restart(&mut self, buffer: &LaneBuffer, sources: &mut Sources) {
        (self.range_id, self.last_index) =
            (sources.allocate_range_id(), buffer.get_committed().index);
        (self.received_bytes, self.granted) = (0, RangeEnd::default());
        (self.successor, self.has_reply) = (None, false);
    }

    pub fn clear_deadline(&mut self) {
        (self.overdue, self.deadline) = (None, None);
    }

    /// Returns the last entry that has arrived in this range and is known to be the committed one.
    pub fn get_delivered_index(&self, buffer: &LaneBuffer) -> LogIndex {
        self.last_index.min(buffer.get_committed().index)
    }

    /// Evaluates the deadline, and sets the next one for the entries that summaries have named.
    pub fn poll_deadline(
        &mut self,
        time: DetectorTime,
        buffer: &LaneBuffer,
        timeout: Duration,
        round_duration: Duration,
    ) {
        let (delivered_index, frontier_index) =
            (self.get_delivered_index(buffer), buffer.get_frontier().index);
        let lag_count = frontier_index.0 - delivered_index.0;
        if let Some(Deadline { start_time, end_time, start_index, target_index }) = self.deadline {
            if delivered_index < target_index && time < end_time {
                return;
            }
            let round_count = time.duration_since(start_time).div_duration_f64(round_duration);
            let entry_rate = delivered_index.0.saturating_sub(start_index.0) as f64 / round_count;
            // A relay learns the frontier late, so the lag must also shrink by the clock.
            let is_catching_up = entry_rate >= CATCH_UP_ENTRY_RATE
                && lag_count + JITTER_ENTRY_COUNT < target_index.0 - start_index.0;
            self.overdue = (delivered_index < target_index && !is_catching_up)
                .then_some(Overdue { target_index, entry_rate });
        }
        let transfer_time = match lag_count > LIVE_ENTRY_COUNT {
            true => BACKLOG_WINDOW,
            false => round_duration * lag_count as u32 / 3,
        };
        self.deadline = (lag_count > 0).then(|| Deadline {
            start_time: time,
            end_time: time + timeout + transfer_time,
            start_index: delivered_index,
            target_index: frontier_index,
        });
    }
}
