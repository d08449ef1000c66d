//! Each client's use of a gateway, and its limits. See `docs/limits.md`.
//!
//! A quota outlives its client's sessions, so reconnecting or opening more sessions gains nothing.
//! There is at most one per client certificate that the operator has issued.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{ClientId, ClientLimits, LimitsConfig, Refusal, Timestamp, TokenBucket};

/// The bytes per second that a client may have refused, besides half of those that are admitted.
/// A client that throttles itself has at most a third of its attempts refused.
const REFUSED_BYTES_PER_S: f64 = (2 << 20) as f64;
/// The refused bytes that cause no pause: what a client with default options can have sent before
/// the first refusal reaches it.
const REFUSED_BURST_BYTES: f64 = (32 << 20) as f64;
/// What a refusal counts besides the bytes of its request.
const REFUSAL_OVERHEAD_BYTES: usize = 64;
/// Shorter pauses are deferred, so that each one saves more than it costs.
const READ_PAUSE_MIN: Duration = Duration::from_millis(20);
/// Below the 2 s after which a client without progress changes its gateway.
const READ_PAUSE_MAX: Duration = Duration::from_secs(1);
/// The smallest hint: about one round.
const RETRY_AFTER_MIN: Duration = Duration::from_millis(10);

/// Identifies a [`Quota`] within its [`Quotas`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct QuotaIndex(u32);

pub struct Quota {
    limits: ClientLimits,
    transaction_tokens: TokenBucket,
    pub look_up_tokens: TokenBucket,
    pub unanswered_bytes: usize,
    /// The refused bytes that neither time nor admitted bytes have offset.
    refused_bytes: f64,
    refilled_at: Timestamp,
}

/// Converts the wait for a token into the hint of a refusal.
pub fn compute_retry_after_ms(delay: Duration) -> u16 {
    u16::try_from(delay.max(RETRY_AFTER_MIN).as_micros().div_ceil(1000)).unwrap_or(u16::MAX)
}

impl Quota {
    /// Call it once per request, before the other methods.
    pub fn refill_tokens(&mut self, now: Timestamp) {
        self.transaction_tokens.refill_tokens(now, self.limits.transactions_per_s);
        self.look_up_tokens.refill_tokens(now, self.limits.look_ups_per_s);
        let elapsed = now.duration_since(std::mem::replace(&mut self.refilled_at, now));
        self.refused_bytes =
            (self.refused_bytes - REFUSED_BYTES_PER_S * elapsed.as_secs_f64()).max(0.0);
    }

    /// Checks that the client's own limits allow another attempt.
    #[inline]
    pub fn check_limits(&self) -> Result<(), Refusal> {
        if self.transaction_tokens.has_token()
            && self.unanswered_bytes < self.limits.in_flight_bytes
        {
            return Ok(());
        }
        let retry_after_ms = compute_retry_after_ms(self.transaction_tokens.get_delay());
        Err(Refusal::RateLimited { retry_after_ms })
    }

    #[inline]
    pub fn add_attempt(&mut self, record_bytes: u32) {
        self.transaction_tokens.take_tokens(1);
        self.unanswered_bytes += record_bytes as usize;
        self.refused_bytes -= f64::from(record_bytes + REFUSAL_OVERHEAD_BYTES as u32) / 2.0;
    }

    /// Counts a refusal that the client could have avoided by sending less.
    pub fn record_refusal(&mut self, request_bytes: usize) {
        let bytes_max = REFUSED_BURST_BYTES + REFUSED_BYTES_PER_S * READ_PAUSE_MAX.as_secs_f64();
        let byte_count = (request_bytes + REFUSAL_OVERHEAD_BYTES) as f64;
        self.refused_bytes = (self.refused_bytes + byte_count).min(bytes_max);
    }

    /// Returns for how long not to read a session of this client, if it ignores refusals.
    pub fn find_read_pause(&self) -> Option<Duration> {
        let duration_s = (self.refused_bytes - REFUSED_BURST_BYTES) / REFUSED_BYTES_PER_S;
        (duration_s >= READ_PAUSE_MIN.as_secs_f64()).then(|| Duration::from_secs_f64(duration_s))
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
            self.quotas.push(Quota {
                limits: config.get_client_limits(client_id),
                transaction_tokens: TokenBucket::default(),
                look_up_tokens: TokenBucket::default(),
                unanswered_bytes: 0,
                refused_bytes: 0.0,
                refilled_at: Timestamp(0),
            });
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

    /// Returns the max-min fair share of `window_bytes`: the limit per client under which the
    /// unanswered bytes would just fit. It is `usize::MAX` if they fit without one.
    pub fn compute_fair_share(&self, window_bytes: usize) -> usize {
        let mut sizes: Vec<_> =
            self.quotas.iter().map(|it| it.unanswered_bytes).filter(|&size| size > 0).collect();
        sizes.sort_unstable();
        let mut remaining_bytes = window_bytes;
        for (index, &size) in sizes.iter().enumerate() {
            let share = remaining_bytes / (sizes.len() - index);
            if size >= share {
                return share;
            }
            remaining_bytes -= size;
        }
        usize::MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fair_share_divides_what_the_small_clients_leave() {
        let mut quotas = Quotas::default();
        for (client_id, size) in (0..).map(ClientId).zip([500, 0, 10, 9000, 30]) {
            let index = quotas.find_or_insert(client_id, &LimitsConfig::default());
            quotas.get_quota(index).add_attempt(size);
        }
        let shares = [20, 440, 2000, 9540, 9541].map(|window| quotas.compute_fair_share(window));
        assert_eq!(shares, [5, 200, 1460, 9000, usize::MAX]);
    }
}
