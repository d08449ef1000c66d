//! The credit of one session. All counts are of record bytes, from the start of the session.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::time::Duration;

use lanecast_protocol::limits::{INITIAL_CREDIT_BYTES, RECORD_BYTES_MAX};
use lanecast_protocol::{Credit, LaneId, Refusal, Timestamp};

use crate::congestion::Windows;

/// A session keeps a limit for a lane for this long after one of its attempts has waited for it.
const LANE_LIMIT_DURATION: Duration = Duration::from_millis(250);

/// A backlogged client may have what it forwards in this time waiting for a lane. That covers its round trip.
pub const BACKLOG_TIME_S: f64 = 0.08;

/// The growth of a byte count in about the last [`BACKLOG_TIME_S`].
#[derive(Clone, Copy, Default)]
struct RecentBytes {
    sum: f64,
    total_bytes: u64,
    updated_at: Timestamp,
}

impl RecentBytes {
    fn update_sum(&mut self, now: Timestamp, total_bytes: u64) -> usize {
        let elapsed = now.duration_since(std::mem::replace(&mut self.updated_at, now));
        let added_bytes = total_bytes - std::mem::replace(&mut self.total_bytes, total_bytes);
        self.sum = (self.sum * (-elapsed.as_secs_f64() / BACKLOG_TIME_S).exp()).floor()
            + added_bytes as f64;
        self.sum as usize
    }
}

struct LaneLimit {
    /// What the client has been told, or `u64::MAX`.
    granted_bytes: u64,
    expires_at: Timestamp,
    recent: RecentBytes,
}

/// The bytes that any client may have waiting for one lane. One that forwards more in its turns may have more.
#[derive(Clone, Copy)]
pub struct LaneShare {
    pub byte_count: usize,
    pub is_backlogged: bool,
}

/// The state of a gateway that the credit of every session reflects.
#[derive(Clone, Copy)]
pub struct CreditTerms {
    pub now: Timestamp,
    pub windows: Windows,
    pub outage: Option<Refusal>,
    pub is_slow: bool,
}

#[derive(Default)]
pub struct SessionCredit {
    /// `None` until the first `Submit`.
    received_bytes: Option<u64>,
    /// What has been forwarded or refused.
    dequeued_bytes: u64,
    granted: Option<Credit>,
    /// A limit can fall, and the client may have sent under an earlier one.
    highest_limit_bytes: u64,
    /// The part of `dequeued_bytes` in each of the client's lanes.
    lane_dequeued_bytes: Vec<u64>,
    /// The queued bytes that wait for their lanes.
    pub lane_queued_bytes: usize,
    /// By index of the lane.
    lane_limits: BTreeMap<usize, LaneLimit>,
    recent: RecentBytes,
}

impl SessionCredit {
    pub fn new(lane_count: usize) -> SessionCredit {
        SessionCredit { lane_dequeued_bytes: vec![0; lane_count], ..SessionCredit::default() }
    }

    pub fn has_submitted(&self) -> bool {
        self.received_bytes.is_some()
    }

    /// Counts a request of `byte_count` bytes, and returns how many of them exceed the credit.
    pub fn record_request(&mut self, byte_count: usize) -> usize {
        let received_bytes = self.received_bytes.unwrap_or(0) + byte_count as u64;
        self.received_bytes = Some(received_bytes);
        let limit_bytes =
            self.highest_limit_bytes.max(INITIAL_CREDIT_BYTES) + RECORD_BYTES_MAX as u64;
        byte_count.min(received_bytes.saturating_sub(limit_bytes) as usize)
    }

    /// Returns whether the client has been told of congestion, and so expects fewer frames.
    pub fn is_congested(&self) -> bool {
        self.granted.is_some_and(|credit| credit.refusal == Some(Refusal::Busy))
    }

    pub fn get_queued_bytes(&self) -> usize {
        (self.received_bytes.unwrap_or(0) - self.dequeued_bytes) as usize
    }

    #[inline]
    pub fn record_dequeue(&mut self, lane_index: usize, byte_count: usize) {
        self.dequeued_bytes += byte_count as u64;
        self.lane_dequeued_bytes[lane_index] += byte_count as u64;
    }

    pub fn record_lane_wait(&mut self, now: Timestamp, lane_index: usize, byte_count: usize) {
        self.lane_queued_bytes += byte_count;
        let total_bytes = self.lane_dequeued_bytes[lane_index];
        let recent = RecentBytes { sum: 0.0, total_bytes, updated_at: now };
        let unlimited = LaneLimit { granted_bytes: u64::MAX, expires_at: now, recent };
        self.lane_limits.entry(lane_index).or_insert(unlimited).expires_at =
            now + LANE_LIMIT_DURATION;
    }

    /// Returns the bytes that have left the queues in about the last [`BACKLOG_TIME_S`].
    pub fn measure_recent_bytes(&mut self, now: Timestamp) -> usize {
        self.recent.update_sum(now, self.dequeued_bytes)
    }

    pub fn has_lane_limits(&self) -> bool {
        !self.lane_limits.is_empty()
    }

    /// Returns the limits to send, unless each of the client's is within a quarter of its lane's window of it.
    /// `find_window` takes the recently dequeued bytes, and returns that window while the lane is backlogged. A limit ends once the session has nothing waiting,
    /// so a client that routes by another cluster file is not blocked.
    pub fn renew_lane_limits(
        &mut self,
        now: Timestamp,
        lanes: &[LaneId],
        find_window: impl Fn(LaneId, usize) -> Option<usize>,
    ) -> Option<Vec<(LaneId, u64)>> {
        let (mut limits, mut has_changed) = (Vec::new(), false);
        let has_queue = self.get_queued_bytes() > 0;
        self.lane_limits.retain(|&index, LaneLimit { granted_bytes, expires_at, recent }| {
            let (granted_bytes, recent_bytes) =
                (*granted_bytes, recent.update_sum(now, self.lane_dequeued_bytes[index]));
            let window =
                find_window(lanes[index], recent_bytes).filter(|_| now < *expires_at || has_queue);
            let Some(window_bytes) = window.map(|bytes| bytes.max(1) as u64) else {
                has_changed |= granted_bytes != u64::MAX;
                return false;
            };
            let limit_bytes = self.lane_dequeued_bytes[index] + window_bytes;
            has_changed |= granted_bytes.abs_diff(limit_bytes) > window_bytes / 4;
            limits.push((lanes[index], limit_bytes));
            true
        });
        if !has_changed {
            return None;
        }
        for (granted, &(_, limit_bytes)) in self.lane_limits.values_mut().zip(&limits) {
            granted.granted_bytes = limit_bytes;
        }
        Some(limits)
    }

    /// Returns the credit to send, unless the client's is within a quarter of `window_bytes` of it.
    /// A client that has used its credit therefore gets more, at the latest when its queue is empty.
    pub fn renew_credit(
        &mut self,
        window_bytes: usize,
        refusal: Option<Refusal>,
        is_slow: bool,
    ) -> Option<Credit> {
        let window_bytes = window_bytes as u64;
        let credit = Credit {
            limit_bytes: self.dequeued_bytes + window_bytes,
            window_bytes,
            refusal,
            is_slow,
        };
        let is_current = self.granted.is_some_and(|granted| {
            granted.limit_bytes.abs_diff(credit.limit_bytes) <= window_bytes / 4
                && granted.is_slow == is_slow
                && granted.refusal.as_ref().map(discriminant) == refusal.as_ref().map(discriminant)
        });
        if is_current || !self.has_submitted() {
            return None;
        }
        self.highest_limit_bytes = self.highest_limit_bytes.max(credit.limit_bytes);
        self.granted = Some(credit);
        self.granted
    }
}
