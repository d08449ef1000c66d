//! Limits the requests with which banks can occupy the threads that order and apply transactions.
//!
//! Nothing is refused. After a limited request, its session is not read until the token bucket has
//! refilled, so neither more sessions nor new ones raise a bank's rate.

use std::time::Duration;

use hashbrown::HashMap;
use lanecast_protocol::{ClientId, Request, Role, TokenBucket};

use crate::read_clock;

const CLIENT_REQUESTS_PER_S: u32 = 100;
const TOTAL_REQUESTS_PER_S: u32 = 1000;
/// A pause delays submissions, so this is far above what 64 pipelines need for their probes.
const GATEWAY_CLIENT_REQUESTS_PER_S: u32 = 50_000;

pub(super) struct RequestLimiter {
    role: Role,
    /// A bucket outlives its client's sessions. There is at most one per client certificate.
    client_buckets: HashMap<ClientId, TokenBucket>,
    total_bucket: TokenBucket,
}

impl RequestLimiter {
    pub fn new(role: Role) -> RequestLimiter {
        RequestLimiter { role, client_buckets: HashMap::new(), total_bucket: Default::default() }
    }

    /// Counts `request`, or with `None` a new session. If that is limited, returns for how long not
    /// to read the session, which may be zero.
    pub fn charge_client(
        &mut self,
        client: ClientId,
        request: Option<&Request>,
    ) -> Option<Duration> {
        let is_limited = match self.role {
            Role::Lane | Role::Aggregator | Role::Relay => true,
            Role::Replica => matches!(
                request,
                Some(Request::Status | Request::ProcessStatus | Request::StageTimes)
            ),
            // The gateway itself limits transactions and lookups.
            Role::Gateway => match request {
                Some(
                    Request::Submit { batch, .. }
                    | Request::CheckedSubmit { batch, .. }
                    | Request::LookUp { batch },
                ) => batch.is_empty(),
                request => request.is_some(),
            },
            Role::Http => false,
        };
        if !is_limited || client == ClientId::OPERATOR {
            return None;
        }
        let now = read_clock();
        let take_token = |bucket: &mut TokenBucket, tokens_per_s| {
            bucket.refill_tokens(now, tokens_per_s);
            bucket.take_tokens(1);
            bucket.get_delay()
        };
        let bucket = self.client_buckets.entry(client).or_default();
        if self.role == Role::Gateway {
            let delay = take_token(bucket, GATEWAY_CLIENT_REQUESTS_PER_S);
            return Some(delay).filter(|delay| !delay.is_zero());
        }
        let delay = take_token(bucket, CLIENT_REQUESTS_PER_S);
        Some(delay.max(take_token(&mut self.total_bucket, TOTAL_REQUESTS_PER_S)))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn a_gateway_pauses_only_the_client_that_floods_it() {
        let (mut limiter, start_time) = (RequestLimiter::new(Role::Gateway), Instant::now());
        let mut charge_client = |id| limiter.charge_client(ClientId(id), Some(&Request::Status));
        let unpaused_count = (0..1_000_000).filter(|_| charge_client(1).is_none()).count();
        let count_max = 50_000.0 * (0.101 + start_time.elapsed().as_secs_f64());
        assert!((5000..count_max as usize).contains(&unpaused_count), "{unpaused_count}");
        assert_eq!(charge_client(2), None);
    }
}
