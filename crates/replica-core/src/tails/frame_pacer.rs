//! When a tail sends its next frame.
//!
//! A small frame costs a write and a wake-up of its reader, whatever it holds. All tails share one
//! rate of small frames: a few tails get their rows at once, and many get them in turn, in larger
//! frames. A client that merges shards needs a frame of each, so such a frame counts once per shard. See
//! `journal/subscribers.md` and `journal/subscribers-at-peak.md`.

use std::time::Duration;

use lanecast_protocol::Timestamp;

use super::tail::Tail;

/// The inverse of the shared rate, and the unused time that it may catch up on.
const SMALL_FRAME_INTERVAL: Duration = Duration::from_micros(125);
const BURST_DURATION: Duration = Duration::from_millis(16);
/// The same interval while the replica has complete rounds to apply, which then get the CPU.
const BACKLOG_FRAME_INTERVAL: Duration = Duration::from_micros(500);
/// A frame of this size leaves at once.
pub(super) const LARGE_FRAME_BYTES: usize = 64 << 10;
/// The longest interval between frames. A client replaces a replica after four silent intervals.
pub(super) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
/// The interval before a frame that only advances `end`: this much per tail, and at least the minimum.
const PROGRESS_INTERVAL_PER_TAIL: Duration = Duration::from_millis(1);
const PROGRESS_INTERVAL_MIN: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct FramePacer {
    /// The time up to which the rate is spent.
    spent_until: Timestamp,
    pub has_apply_backlog: bool,
}

#[derive(PartialEq, Eq)]
pub(super) enum FrameDecision {
    Wait,
    Send,
    /// The frame is charged to the shared rate, so it is the next tail's turn.
    SendInTurn,
}

impl FramePacer {
    /// Decides for the unblocked `tail`, which is one of `tail_count`.
    pub fn decide_frame(
        &mut self,
        now: Timestamp,
        tail: &Tail,
        tail_count: usize,
    ) -> FrameDecision {
        let (frame_bytes, frame_age) = (tail.get_frame_bytes(), tail.measure_frame_age(now));
        if frame_bytes >= LARGE_FRAME_BYTES || frame_age >= HEARTBEAT_INTERVAL {
            return FrameDecision::Send;
        }
        let progress_interval = match tail.shard {
            // The client holds the rows of the other shards until this one has passed them.
            Some(_) => Duration::ZERO,
            None => PROGRESS_INTERVAL_MIN.max(PROGRESS_INTERVAL_PER_TAIL * tail_count as u32),
        };
        let is_ready =
            frame_bytes > 0 || (tail.has_unsent_positions() && frame_age >= progress_interval);
        if !is_ready || self.spent_until > now {
            return FrameDecision::Wait;
        }
        let interval =
            if self.has_apply_backlog { BACKLOG_FRAME_INTERVAL } else { SMALL_FRAME_INTERVAL };
        let interval = interval * tail.shard.map_or(1, |shard| u32::from(shard.count));
        let unused_duration = now.duration_since(self.spent_until);
        self.spent_until =
            self.spent_until + unused_duration.saturating_sub(BURST_DURATION) + interval;
        FrameDecision::SendInTurn
    }
}
