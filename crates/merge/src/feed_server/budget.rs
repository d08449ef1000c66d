//! The two token buckets that pay for every entry that a source sends.
//!
//! Tokens come from time and from new entries, never from the number of consumers. Over any
//! interval, the bytes sent exceed the tokens added by at most
//! `2 * BURST_BYTES + ROOT_DEBT_BYTES_MAX` and two messages.
//!
//! What a node sends to members that are behind comes first. Feeds get the rest of the tokens from time, and
//! never less than the least spare rate.
//!
//! Live entries take at most half of the tokens from time, and none of the copies for backlogs. Any
//! number of live consumers therefore cannot starve a root whose backlog keeps them out of its tree.

use std::time::Duration;

use lanecast_protocol::{FeedPriority, Timestamp};

/// The range of the rate at which time adds tokens.
const SPARE_BYTES_PER_S_MAX: u64 = 256 << 20;
const SPARE_BYTES_PER_S_MIN: u64 = 16 << 20;
/// The most unused tokens that one poll leaves to the next, in each bucket.
const BURST_BYTES: i64 = 4 << 20;
/// How far live entries may overdraw their bucket.
const ROOT_DEBT_BYTES_MAX: i64 = 12 << 20;
const FALLBACK_DEBT_BYTES_MAX: i64 = 4 << 20;
/// A longer time between two polls is a stall of the process, and earns no more tokens.
const REFILL_INTERVAL_MAX: Duration = Duration::from_millis(32);

#[derive(Clone, Copy)]
pub(super) enum Bucket {
    Live,
    Backlog,
}

pub(super) struct SendBudget {
    /// Indexed by [`Bucket`].
    balances: [i64; 2],
    spare_bytes_per_s: u64,
    /// Feeds get no more of the spare rate than this. It recovers 16 times as slowly, because each probe of a
    /// link that is slower than the spare rate delays appends.
    link_bytes_per_s: u64,
    /// What members have been sent, and the tokens from time have not paid yet.
    member_debt_bytes: u64,
    refilled_at: Timestamp,
}

/// Returns half of `bytes_per_s` if `is_too_high`, and otherwise the next of `step_count` steps.
fn compute_next_rate(bytes_per_s: u64, is_too_high: bool, step_count: u64) -> u64 {
    let rate = match is_too_high {
        true => bytes_per_s / 2,
        false => bytes_per_s + SPARE_BYTES_PER_S_MAX / step_count,
    };
    rate.clamp(SPARE_BYTES_PER_S_MIN, SPARE_BYTES_PER_S_MAX)
}

impl SendBudget {
    pub fn new(now: Timestamp) -> SendBudget {
        SendBudget {
            balances: [0; 2],
            spare_bytes_per_s: SPARE_BYTES_PER_S_MAX,
            link_bytes_per_s: SPARE_BYTES_PER_S_MAX,
            member_debt_bytes: 0,
            refilled_at: now,
        }
    }

    /// Halves the spare rate if `are_commits_late`, and otherwise raises it by one step of 32.
    pub fn adapt_rate(&mut self, are_commits_late: bool) {
        self.spare_bytes_per_s = compute_next_rate(self.spare_bytes_per_s, are_commits_late, 32);
    }

    pub fn adapt_link_rate(&mut self, is_link_full: bool) {
        self.link_bytes_per_s = compute_next_rate(self.link_bytes_per_s, is_link_full, 16 * 32);
    }

    pub fn get_spare_rate(&self) -> u64 {
        self.spare_bytes_per_s
    }

    pub fn take_spare_bytes(&mut self, byte_count: usize) {
        self.member_debt_bytes =
            (self.member_debt_bytes + byte_count as u64).min(BURST_BYTES as u64);
    }

    pub fn is_throttled(&self) -> bool {
        self.spare_bytes_per_s < SPARE_BYTES_PER_S_MAX / 2
    }

    /// Adds the tokens from time to both buckets. What one cannot hold goes to the other.
    pub fn refill(&mut self, now: Timestamp) {
        let elapsed = now.duration_since(std::mem::replace(&mut self.refilled_at, now));
        let elapsed_us = elapsed.min(REFILL_INTERVAL_MAX).as_micros() as u64;
        let count_bytes = |bytes_per_s: u64| bytes_per_s * elapsed_us / 1_000_000;
        let member_bytes = (self.member_debt_bytes)
            .min(count_bytes(self.spare_bytes_per_s - SPARE_BYTES_PER_S_MIN));
        self.member_debt_bytes -= member_bytes;
        let feed_bytes = (count_bytes(self.spare_bytes_per_s) - member_bytes)
            .min(count_bytes(self.link_bytes_per_s));
        let [live_bytes, backlog_bytes] =
            self.balances.map(|balance| balance + feed_bytes as i64 / 2);
        // A burst of backlog takes the same time at any rate of the link, down to a quarter of the highest.
        let burst_bytes = (BURST_BYTES * self.link_bytes_per_s as i64
            / SPARE_BYTES_PER_S_MAX as i64)
            .max(BURST_BYTES / 4);
        self.balances = [
            (live_bytes + (backlog_bytes - burst_bytes).max(0)).min(BURST_BYTES),
            (backlog_bytes + (live_bytes - BURST_BYTES).max(0)).min(burst_bytes),
        ];
    }

    pub fn add_tokens(&mut self, bucket: Bucket, byte_count: usize) {
        self.balances[bucket as usize] += byte_count as i64;
    }

    pub fn take_tokens(&mut self, bucket: Bucket, byte_count: usize) {
        self.balances[bucket as usize] -= byte_count as i64;
    }

    pub fn allows_live_entries(&self, priority: FeedPriority) -> bool {
        let debt_bytes_max = match priority {
            FeedPriority::Root => ROOT_DEBT_BYTES_MAX,
            FeedPriority::Fallback => FALLBACK_DEBT_BYTES_MAX,
            FeedPriority::History => 0,
        };
        self.balances[Bucket::Live as usize] + debt_bytes_max > 0
    }

    pub fn allows_backlog(&self) -> bool {
        self.balances[Bucket::Backlog as usize] > 0
    }
}
