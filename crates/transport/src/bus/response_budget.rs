//! Counts the responses that one role's sessions have not read, per client and in all.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use hashbrown::HashMap;
use lanecast_protocol::ClientId;

/// From these sums on, a session that has unwritten responses is not read.
const CLIENT_PAUSE_BYTES: usize = 32 << 20;
const TOTAL_PAUSE_BYTES: usize = 128 << 20;
/// Beyond these, sessions are closed. A role also sends responses without a further request.
const CLIENT_BYTES_MAX: usize = 192 << 20;
const TOTAL_BYTES_MAX: usize = 768 << 20;

#[derive(Default)]
pub(super) struct ResponseBudget {
    /// There is at most one per client certificate.
    client_bytes: HashMap<ClientId, Arc<AtomicUsize>>,
    total_bytes: Arc<AtomicUsize>,
}

impl ResponseBudget {
    pub fn create_share(&mut self, client: ClientId) -> SessionShare {
        let client_bytes = self.client_bytes.entry(client).or_default().clone();
        SessionShare { queued_bytes: 0, client_bytes, total_bytes: self.total_bytes.clone() }
    }
}

/// One session's part of the sums, until it is dropped.
pub(super) struct SessionShare {
    queued_bytes: usize,
    client_bytes: Arc<AtomicUsize>,
    total_bytes: Arc<AtomicUsize>,
}

impl SessionShare {
    pub fn set_queued_bytes(&mut self, queued_bytes: usize) {
        let difference = queued_bytes.wrapping_sub(self.queued_bytes);
        self.client_bytes.fetch_add(difference, Ordering::Relaxed);
        self.total_bytes.fetch_add(difference, Ordering::Relaxed);
        self.queued_bytes = queued_bytes;
    }

    pub fn must_pause(&self) -> bool {
        self.queued_bytes > 0 && self.has_reached(CLIENT_PAUSE_BYTES, TOTAL_PAUSE_BYTES)
    }

    pub fn is_over_limit(&self) -> bool {
        self.has_reached(CLIENT_BYTES_MAX, TOTAL_BYTES_MAX)
    }

    fn has_reached(&self, client_bytes: usize, total_bytes: usize) -> bool {
        self.client_bytes.load(Ordering::Relaxed) >= client_bytes
            || self.total_bytes.load(Ordering::Relaxed) >= total_bytes
    }
}

impl Drop for SessionShare {
    fn drop(&mut self) {
        self.set_queued_bytes(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_the_sum_of_clients_that_are_each_below_their_own_limit() {
        let (mut budget, mut shares) = (ResponseBudget::default(), Vec::new());
        let idle_share = budget.create_share(ClientId(0));
        for client_count in 1..=48 {
            let share = shares.push_mut(budget.create_share(ClientId(client_count)));
            share.set_queued_bytes(16 << 20);
            assert_eq!(share.must_pause(), client_count >= 8);
            assert_eq!(share.is_over_limit(), client_count == 48);
        }
        assert!(!idle_share.must_pause());
        shares.truncate(7);
        assert!(!shares[0].must_pause());
    }
}
