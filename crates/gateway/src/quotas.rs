//! Each client's queue at a gateway, its limits and its share of the windows. See `docs/limits.md`.
//!
//! A quota outlives its client's sessions, so reconnecting or opening more sessions gains nothing.
//! There is at most one per client certificate that the operator has issued.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lanecast_protocol::{
    AttemptTag, Batch, Checked, ClientId, ClientLimits, LimitsConfig, RecordChecksum, Refusal,
    SessionId, SubmitStatus, Timestamp, TokenBucket,
};

use crate::congestion::{BURST_MIN, Usage, Windows};
use crate::sessions::Attempt;

/// The cost of an old ID in addition to its record bytes: a random read of the ID index takes as
/// long as 16 KiB of sequential I/O, and blocks the lookups of all clients.
const INDEX_READ_COST: f32 = 16384.0;
/// A client's share of old IDs is an average over about this many positions.
const OLD_SHARE_SAMPLE_COUNT: f32 = 64.0;
/// The rate at which a gateway reads the bytes that the client library would not have sent.
const EXCESS_BYTES_PER_S: f64 = (4 << 20) as f64;
/// Shorter pauses are deferred, so that each one saves more than it costs.
const READ_PAUSE_MIN: Duration = Duration::from_millis(20);
/// Below the 2 s after which a client without progress changes its gateway.
const READ_PAUSE_MAX: Duration = Duration::from_secs(1);
/// A client is backlogged for this long after one of its attempts has waited for a window.
const BACKLOG_DURATION: Duration = Duration::from_millis(250);
/// The smallest hint: about one round.
const RETRY_AFTER_MIN: Duration = Duration::from_millis(10);

/// Identifies a [`Quota`] within its [`Quotas`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct QuotaIndex(u32);

/// A `Submit` request whose attempts from `next_index` on are neither forwarded nor refused.
pub struct QueuedRequest {
    pub session: SessionId,
    pub batch: Batch,
    /// One element per record. The key is `session`.
    pub attempts: Vec<Checked<(AttemptTag, RecordChecksum)>>,
    pub next_index: usize,
    pub received_at: Timestamp,
}

#[derive(Default)]
pub struct Quota {
    limits: ClientLimits,
    transaction_tokens: TokenBucket,
    lookup_tokens: TokenBucket,
    head_tokens: TokenBucket,
    pub queue: VecDeque<QueuedRequest>,
    /// The sessions that had unanswered attempts at the last flush. They share the client's credit.
    pub active_session_count: usize,
    /// The mean size of the records of the latest request.
    pub record_bytes: usize,
    /// The attempts that have left `queue` for a lane, and have no status.
    unanswered_bytes: usize,
    /// Its completions are those since the last [`Quotas::take_usage`].
    usage: Usage,
    backlogged_until: Timestamp,
    /// The first and the last of the recent waits for a lane.
    lane_wait_times: [Timestamp; 2],
    /// The cost that pacing has yet to allow for. The cost that may be forwarded now is the burst
    /// size minus this value.
    pacing_debt: f64,
    paced_at: Timestamp,
    /// Whether the head of `queue` has met a full window.
    is_waiting: bool,
    /// The recent share of old IDs, which predicts the cost of the next attempts.
    old_share: f32,
    /// When the excess bytes so far will have been paid for at [`EXCESS_BYTES_PER_S`].
    excess_paid_at: Timestamp,
}

/// Converts the wait for a token into the hint of a refusal.
pub fn compute_retry_after_ms(delay: Duration) -> u16 {
    u16::try_from(delay.max(RETRY_AFTER_MIN).as_micros().div_ceil(1000)).unwrap_or(u16::MAX)
}

impl Quota {
    /// Call it before the methods that check or take tokens.
    pub fn refill_tokens(&mut self, now: Timestamp) {
        self.transaction_tokens.refill_tokens(now, self.limits.transactions_per_s);
        self.lookup_tokens.refill_tokens(now, self.limits.look_ups_per_s);
        self.head_tokens.refill_tokens(now, self.limits.look_ups_per_s);
    }

    /// Every read starts with a request for the head, which must not wait for the debt of a large lookup.
    pub fn get_lookup_tokens(&mut self, is_head_request: bool) -> &mut TokenBucket {
        if is_head_request { &mut self.head_tokens } else { &mut self.lookup_tokens }
    }

    /// Call it before `check_admission`. A client that has met a full window waits until half of the least
    /// burst fits, so that a small one gets few and large answers. A longer wait would give a large one two rounds'
    /// worth in one round. A burst can exceed the window, and only answers change either, so the wait must end without any.
    pub fn advance_pacing(&mut self, now: Timestamp, windows: &Windows) {
        let elapsed = now.duration_since(std::mem::replace(&mut self.paced_at, now));
        let debt = self.pacing_debt.min(windows.burst + f64::from(u16::MAX));
        self.pacing_debt = (debt - windows.cost_per_s * elapsed.as_secs_f64()).max(0.0);
        let room = (windows.client - self.usage.unanswered_cost as f64)
            .min(windows.burst - self.pacing_debt);
        self.is_waiting &= room < windows.burst.min(windows.client).min(BURST_MIN) / 2.0;
    }

    fn is_backlogged(&self, now: Timestamp) -> bool {
        now < self.backlogged_until
    }

    /// Checks that another attempt may be forwarded. If not, returns its refusal at a timeout.
    #[inline]
    pub fn check_admission(&mut self, now: Timestamp, windows: &Windows) -> Result<(), Refusal> {
        if !self.transaction_tokens.has_token()
            || self.unanswered_bytes >= self.limits.in_flight_bytes
        {
            return Err(self.build_rate_refusal());
        }
        if self.is_waiting
            || self.usage.unanswered_cost as f64 >= windows.client
            || (self.is_backlogged(now) && self.pacing_debt >= windows.burst)
        {
            (self.backlogged_until, self.is_waiting) = (now + BACKLOG_DURATION, true);
            return Err(Refusal::Busy);
        }
        Ok(())
    }

    fn build_rate_refusal(&self) -> Refusal {
        let retry_after_ms = compute_retry_after_ms(self.transaction_tokens.get_delay());
        Refusal::RateLimited { retry_after_ms }
    }

    /// Returns the expected cost of the next attempt, besides its record.
    #[inline]
    pub fn get_index_cost(&self) -> u16 {
        (self.old_share * INDEX_READ_COST) as u16
    }

    #[inline]
    pub fn add_attempt(&mut self, attempt: Attempt) {
        self.transaction_tokens.take_tokens(1);
        self.unanswered_bytes += usize::from(attempt.record_bytes);
        self.pacing_debt += attempt.get_cost() as f64;
    }

    /// Counts an added attempt against the window. While it waits for its lane, it must not block those of other lanes.
    #[inline]
    pub fn record_forward(&mut self, attempt: Attempt) {
        self.usage.unanswered_cost += attempt.get_cost();
    }

    /// Waits for lanes are a backlog once they have recurred for [`BACKLOG_DURATION`], in which the credit of an idle
    /// lane has grown.
    pub fn record_lane_wait(&mut self, now: Timestamp) {
        let [first_time, last_time] = &mut self.lane_wait_times;
        if now >= std::mem::replace(last_time, now) + BACKLOG_DURATION {
            *first_time = now;
        }
        if now >= *first_time + BACKLOG_DURATION {
            self.backlogged_until = now + BACKLOG_DURATION;
        }
    }

    /// Removes an added attempt that was never forwarded.
    pub fn discard_attempt(&mut self, attempt: Attempt) {
        self.unanswered_bytes -= usize::from(attempt.record_bytes);
    }

    /// `is_old` states whether the position of `status` was probably read from disk.
    #[inline]
    pub fn remove_attempt(&mut self, attempt: Attempt, status: SubmitStatus, is_old: bool) {
        self.unanswered_bytes -= usize::from(attempt.record_bytes);
        self.usage.unanswered_cost -= attempt.get_cost();
        if let SubmitStatus::Ordered(_) = status {
            self.usage.ordered_count += 1;
            self.usage.ordered_bytes += usize::from(attempt.record_bytes);
        }
        if status.get_position().is_some() {
            self.usage.position_count += 1;
            self.usage.completed_cost += attempt.get_cost();
            // The truncation to 0 avoids subnormal numbers.
            let step = (f32::from(is_old) - self.old_share) / OLD_SHARE_SAMPLE_COUNT;
            self.old_share = (self.old_share + step - 1e-6).max(0.0);
        }
    }

    /// Returns the bytes that one session may have sent beyond those that have left the queue, and
    /// the refusal for more. `lane_bytes` is the client's share of its lanes' credit.
    pub fn compute_credit_window(
        &self,
        now: Timestamp,
        windows: &Windows,
        lane_bytes: usize,
    ) -> (usize, Option<Refusal>) {
        let is_backlogged = self.is_backlogged(now);
        let shared_bytes = (windows.get_credit(is_backlogged) / self.get_cost_per_byte()) as usize;
        let shared_bytes = shared_bytes.min(lane_bytes);
        let burst_count =
            f64::from(self.limits.transactions_per_s) * TokenBucket::BURST_DURATION.as_secs_f64();
        let own_bytes =
            ((burst_count * self.record_bytes as f64) as usize).min(self.limits.in_flight_bytes);
        // The default limits allow fewer tiny records than a window holds, without binding.
        let (window_bytes, refusal) = if own_bytes < shared_bytes && self.record_bytes > 0 {
            let is_limited = !self.queue.is_empty();
            (own_bytes, is_limited.then(|| self.build_rate_refusal()))
        } else {
            (shared_bytes, is_backlogged.then_some(Refusal::Busy))
        };
        ((window_bytes / self.active_session_count.max(1)).max(1), refusal)
    }

    fn get_cost_per_byte(&self) -> f64 {
        1.0 + f64::from(self.get_index_cost()) / self.record_bytes.max(1) as f64
    }

    /// Counts `byte_count` bytes that were beyond a credit, invalid or refused. Returns for how long
    /// not to read the session that sent them.
    pub fn record_excess(&mut self, now: Timestamp, byte_count: usize) -> Option<Duration> {
        let duration = Duration::from_secs_f64(byte_count as f64 / EXCESS_BYTES_PER_S);
        self.excess_paid_at = (self.excess_paid_at.max(now) + duration).min(now + READ_PAUSE_MAX);
        Some(self.excess_paid_at.duration_since(now)).filter(|&pause| pause >= READ_PAUSE_MIN)
    }
}

#[derive(Default)]
pub struct Quotas {
    indexes: BTreeMap<ClientId, QuotaIndex>,
    quotas: Vec<Quota>,
}

impl Quotas {
    pub fn find_or_insert(&mut self, client_id: ClientId, config: &LimitsConfig) -> QuotaIndex {
        *self.indexes.entry(client_id).or_insert_with(|| {
            self.quotas
                .push(Quota { limits: config.get_client_limits(client_id), ..Quota::default() });
            QuotaIndex(self.quotas.len() as u32 - 1)
        })
    }

    #[inline]
    pub fn get_quota(&mut self, index: QuotaIndex) -> &mut Quota {
        &mut self.quotas[index.0 as usize]
    }

    pub fn update_limits(&mut self, config: &LimitsConfig) {
        for (&client_id, index) in &self.indexes {
            self.quotas[index.0 as usize].limits = config.get_client_limits(client_id);
        }
    }

    /// Returns the quotas that have queued attempts.
    pub fn list_nonempty_queues(&self) -> Vec<QuotaIndex> {
        let quotas = (0..).map(QuotaIndex).zip(&self.quotas);
        quotas.filter(|(_, quota)| !quota.queue.is_empty()).map(|(index, _)| index).collect()
    }

    /// Returns the usage of all clients, and that of the one which has completed the most.
    pub fn take_usage(&mut self, now: Timestamp) -> (Usage, Usage) {
        let (mut total, mut largest) = (Usage::default(), Usage::default());
        for quota in &mut self.quotas {
            let usage = Usage { is_backlogged: quota.is_backlogged(now), ..quota.usage };
            quota.usage = Usage { unanswered_cost: usage.unanswered_cost, ..Usage::default() };
            total.unanswered_cost += usage.unanswered_cost;
            total.is_backlogged |= usage.is_backlogged;
            total.completed_cost += usage.completed_cost;
            total.position_count += usage.position_count;
            total.ordered_count += usage.ordered_count;
            total.ordered_bytes += usage.ordered_bytes;
            largest = std::cmp::max_by_key(largest, usage, |usage| usage.completed_cost);
        }
        (total, largest)
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{ClusterConfig, NodeId, Position};

    use super::*;
    use crate::congestion::CongestionControl;

    const CLUSTER_FILE: &str = r#"
format_version = 1
cluster_id = "00000000000000000000000000000001"
regions = ["east"]
nodes = [{ id = 1, name = "a", region = "east", address = "a:1", roles = ["lane", "gateway", "aggregator"] }]
lanes = [{ home_region = "east", members = [1] }]
"#;

    /// Returns the windows in each interval of a flood. All latencies are half a round, except the one
    /// that starts the flood, which includes a queue.
    fn list_flood_windows() -> Vec<Windows> {
        let config = ClusterConfig::from_toml(CLUSTER_FILE).unwrap();
        let mut congestion = CongestionControl::new(&config, "east");
        let mut end = Position(0);
        let run_interval = |index: u64| {
            let now = Timestamp(index * 32_000);
            let queue_delay = Duration::from_millis(if index == 100 { 46 } else { 0 });
            congestion.record_queue_delay(NodeId(1), queue_delay, 1);
            congestion.record_new_ids(now, Duration::from_millis(4), 1);
            let window = congestion.get_windows().client as usize;
            let completed_cost = if index < 100 { 250 } else { (4 * window).min(2_000_000) };
            let usage = Usage {
                unanswered_cost: window,
                completed_cost,
                ordered_count: completed_cost as u64 / 250,
                ordered_bytes: completed_cost,
                position_count: completed_cost as u64 / 250,
                is_backlogged: index >= 100,
            };
            end.0 += usage.ordered_count + 1;
            let total = Usage { position_count: usage.position_count + 1, ..usage };
            congestion.update_windows(now, end, total, usage);
            congestion.get_windows()
        };
        Vec::from_iter((0..200).map(run_interval)).split_off(100)
    }

    #[test]
    fn waiting_client_without_attempts_in_flight_is_admitted() {
        for windows in list_flood_windows() {
            let mut quotas = Quotas::default();
            let index = quotas.find_or_insert(ClientId(1), &LimitsConfig::default());
            let (quota, now) = (quotas.get_quota(index), Timestamp(1_000_000));
            quota.refill_tokens(now);
            for burst in [windows.burst, 3.0 * windows.client] {
                quota.is_waiting = true;
                quota.advance_pacing(now, &Windows { burst, ..windows });
                assert_eq!(quota.check_admission(now, &windows), Ok(()), "{burst} {windows:?}");
            }
        }
    }

    #[test]
    fn window_of_a_flood_grows_at_a_latency_below_one_round() {
        let sizes = Vec::from_iter(list_flood_windows().iter().map(|windows| windows.client));
        assert!(sizes[0] < 1e6 && sizes[99] > 2.0 * sizes[0], "sizes={sizes:.0?}");
    }
}
