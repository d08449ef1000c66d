//! The attempts that wait for the credit of one lane. Clients take turns, by deficit round-robin over the cost.
//!
//! Records are copied, so that a waiting one does not keep its whole frame in memory.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lanecast_protocol::{Checked, ClientId, RecordChecksum, SessionId, Timestamp, Transaction};

use crate::quotas::QuotaIndex;
use crate::sessions::Attempt;

/// The cost that a turn adds to a client's deficit.
const QUANTUM: usize = 4 << 10;
/// A lane is backlogged for this long after an attempt has waited in it.
const BACKLOG_DURATION: Duration = Duration::from_secs(1);

pub struct WaitingAttempt {
    pub attempt: Checked<(Attempt, RecordChecksum)>,
    pub received_at: Timestamp,
    client_id: ClientId,
    id_bytes: usize,
    id_and_payload: Vec<u8>,
}

impl WaitingAttempt {
    pub fn new(
        attempt: (Attempt, RecordChecksum),
        transaction: Transaction<'_>,
        received_at: Timestamp,
    ) -> WaitingAttempt {
        WaitingAttempt {
            attempt: Checked::new(attempt),
            received_at,
            client_id: transaction.client_id,
            id_bytes: transaction.id.len(),
            id_and_payload: [transaction.id, transaction.payload].concat(),
        }
    }

    pub fn get_transaction(&self) -> Transaction<'_> {
        let (id, payload) = self.id_and_payload.split_at(self.id_bytes);
        Transaction { client_id: self.client_id, id, payload }
    }

    fn get_attempt(&self) -> Attempt {
        self.attempt.get_unverified().0
    }
}

#[derive(Default)]
struct ClientQueue {
    /// Never empty.
    attempts: VecDeque<WaitingAttempt>,
    deficit: usize,
}

#[derive(Default)]
pub struct LaneQueue {
    clients: BTreeMap<QuotaIndex, ClientQueue>,
    /// The keys of `clients`. The first has the turn.
    turns: VecDeque<QuotaIndex>,
    backlogged_until: Timestamp,
    /// The most clients that have waited at once, in the last and in the current `BACKLOG_DURATION`.
    client_counts: [usize; 2],
    period_end: Timestamp,
}

impl LaneQueue {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    /// Returns the number of clients that share the lane's credit, if it has recently been too little.
    pub fn count_backlogged_clients(&self, now: Timestamp) -> Option<usize> {
        let count = self.client_counts[0].max(self.client_counts[1]).max(self.turns.len());
        (now < self.backlogged_until || !self.is_empty()).then_some(count.max(1))
    }

    pub fn push_attempt(&mut self, now: Timestamp, waiting: WaitingAttempt) {
        let quota = waiting.get_attempt().quota;
        let client = self.clients.entry(quota).or_default();
        if client.attempts.is_empty() {
            self.turns.push_back(quota);
        }
        client.attempts.push_back(waiting);
        if now >= self.period_end {
            let last_count = if now < self.backlogged_until { self.client_counts[1] } else { 0 };
            (self.client_counts, self.period_end) = ([last_count, 0], now + BACKLOG_DURATION);
        }
        self.client_counts[1] = self.client_counts[1].max(self.turns.len());
        self.backlogged_until = now + BACKLOG_DURATION;
    }

    /// Removes the next attempt in turn. `may_forward` states whether an attempt has credit. One that has an index cost
    /// may lack it while others have it, so its client is skipped.
    pub fn pop_attempt(
        &mut self,
        mut may_forward: impl FnMut(Attempt) -> bool,
    ) -> Option<WaitingAttempt> {
        let mut skipped_count = 0;
        while skipped_count < self.turns.len() {
            let quota = self.turns[0];
            let client = self.clients.get_mut(&quota).expect("a client with a turn has a queue");
            let attempt = client.attempts[0].get_attempt();
            if !may_forward(attempt) {
                if !may_forward(Attempt { index_cost: 0, ..attempt }) {
                    return None;
                }
                skipped_count += 1;
            } else if let Some(deficit) = client.deficit.checked_sub(attempt.get_cost()) {
                client.deficit = deficit;
                let waiting = client.attempts.pop_front();
                if client.attempts.is_empty() {
                    self.clients.remove(&quota);
                    self.turns.pop_front();
                }
                return waiting;
            } else {
                (client.deficit, skipped_count) = (client.deficit + QUANTUM, 0);
            }
            self.turns.rotate_left(1);
        }
        None
    }

    /// Moves to `expired` the attempts that have waited for `timeout`. The first one of each client is next in its
    /// turn, which a refusal would forfeit, so it has `turn_timeout`.
    pub fn take_expired(
        &mut self,
        now: Timestamp,
        [timeout, turn_timeout]: [Duration; 2],
        expired: &mut Vec<WaitingAttempt>,
    ) {
        let has_waited = |waiting: &WaitingAttempt, timeout| now >= waiting.received_at + timeout;
        self.retain_clients(|attempts| {
            let first = attempts.pop_front_if(|first| !has_waited(first, turn_timeout));
            while let Some(waiting) = attempts.pop_front_if(|next| has_waited(next, timeout)) {
                expired.push(waiting);
            }
            first.into_iter().for_each(|first| attempts.push_front(first));
        });
    }

    /// Drops the attempts of `session`, and passes each to `discard`.
    pub fn discard_session(&mut self, session: SessionId, mut discard: impl FnMut(Attempt)) {
        self.retain_clients(|attempts| {
            attempts.retain(|waiting| {
                let attempt = waiting.get_attempt();
                (attempt.session == session).then(|| discard(attempt)).is_none()
            })
        });
    }

    fn retain_clients(&mut self, mut edit: impl FnMut(&mut VecDeque<WaitingAttempt>)) {
        self.clients.retain(|_, client| {
            edit(&mut client.attempts);
            !client.attempts.is_empty()
        });
        if self.clients.len() < self.turns.len() {
            self.turns.retain(|quota| self.clients.contains_key(quota));
        }
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::LimitsConfig;

    use super::*;
    use crate::quotas::Quotas;

    #[test]
    fn clients_with_small_and_large_records_get_equal_bytes() {
        let (mut queue, mut quotas, now) = (LaneQueue::default(), Quotas::default(), Timestamp(0));
        for (client_id, payload_bytes) in [(ClientId(1), 32_000), (ClientId(2), 1000)] {
            let transaction =
                Transaction { client_id, id: b"id", payload: &vec![0; payload_bytes] };
            let attempt = Attempt {
                session: SessionId(client_id.0.into()),
                tag: 0,
                record_bytes: payload_bytes as u16,
                index_cost: 0,
                quota: quotas.find_or_insert(client_id, &LimitsConfig::default()),
            };
            let attempt = (attempt, RecordChecksum::from_transaction(transaction));
            (0..400).for_each(|_| {
                queue.push_attempt(now, WaitingAttempt::new(attempt, transaction, now))
            });
        }
        let mut byte_counts = [0_usize; 2];
        for _ in 0..330 {
            let waiting = queue.pop_attempt(|_| true).unwrap();
            byte_counts[waiting.client_id.0 as usize - 1] +=
                waiting.get_transaction().payload.len();
        }
        assert!(byte_counts[0].abs_diff(byte_counts[1]) <= 36_000, "byte_counts={byte_counts:?}");
    }
}
