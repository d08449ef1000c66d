//! Asks the replicas for the results that precede the cache.
//!
//! Invariants:
//! - A replica has at most one request of this gateway, so the load follows the replicas' pace.
//! - A position is asked for again only after a reply without it, or after
//!   `RETRY_TIMEOUT`, and only while an open session waits for it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use lanecast_protocol::{
    Checked, CommitTime, Endpoint, Outbox, Position, ReplicaMessage, ResultCode, Timestamp,
};

use crate::sessions::{Attempt, Sessions};

/// The most attempts that wait. Beyond it, those with the lowest positions get no result.
const ATTEMPT_COUNT_MAX: usize = 1 << 20;
const REQUEST_POSITION_COUNT_MAX: usize = 2048;
/// The most positions that one request passes over, because their sessions are closed.
const DROPPED_POSITION_COUNT_MAX: usize = 1 << 14;
/// After this time without a reply, another replica may be asked for the same positions.
const RETRY_TIMEOUT: Duration = Duration::from_millis(200);
/// After this time the request counts as lost, and its replica may get another.
const LOSS_TIMEOUT: Duration = Duration::from_secs(1);
/// The pause after a retry that has found nothing.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Positions that are taken in ascending order, which a replica reads fastest, and then from the start again.
#[derive(Default)]
struct PositionQueue {
    positions: BTreeSet<Position>,
    next_position: Position,
}

struct Request {
    /// Ascending.
    positions: Vec<Position>,
    sent_at: Timestamp,
    is_retry: bool,
    /// Whether the positions are queued again.
    is_overdue: bool,
}

#[derive(Default)]
pub(super) struct OldResults {
    /// The key of each attempt is its position. Each position is in a queue, or in a request that is not overdue.
    attempts: BTreeMap<Position, Vec<Checked<Attempt>>>,
    attempt_count: usize,
    unsent: PositionQueue,
    unanswered: PositionQueue,
    requests: BTreeMap<Endpoint, Request>,
    /// The first one is asked for `unanswered`, and each pass over that takes the next: after a restore from
    /// a snapshot, the nearest replicas may lack old results.
    pub replicas: VecDeque<Endpoint>,
    next_retry: Timestamp,
}

impl OldResults {
    pub fn add_attempt(&mut self, position: Position, attempt: Attempt, sessions: &mut Sessions) {
        if self.attempt_count == ATTEMPT_COUNT_MAX
            && let Some(&lowest) = self.attempts.keys().next()
        {
            self.finish_attempts(lowest, None, sessions);
        }
        let attempts = self.attempts.entry(position).or_default();
        if attempts.is_empty() {
            self.unsent.positions.insert(position);
        }
        attempts.push(Checked::with_key(position, attempt));
        self.attempt_count += 1;
    }

    /// Also takes late replies, and those to the requests of `Lookups`.
    pub fn handle_reply(
        &mut self,
        now: Timestamp,
        source: Endpoint,
        results: &[(Position, ResultCode, Option<CommitTime>)],
        sessions: &mut Sessions,
    ) {
        let attempt_count = self.attempt_count;
        for &(position, result, _) in results {
            self.finish_attempts(position, Some(result), sessions);
        }
        let is_answered = self.requests.get(&source).is_some_and(|request| {
            results.first().is_none_or(|first| request.positions.binary_search(&first.0).is_ok())
        });
        if is_answered && let Some(request) = self.requests.remove(&source) {
            if request.is_retry && self.attempt_count < attempt_count {
                self.next_retry = now;
            }
            if !request.is_overdue {
                let positions = request.positions.iter();
                (self.unanswered.positions)
                    .extend(positions.filter(|position| self.attempts.contains_key(position)));
            }
        }
    }

    /// Divides the new positions among `current_replicas`.
    pub fn poll_requests(
        &mut self,
        now: Timestamp,
        current_replicas: impl Iterator<Item = Endpoint>,
        sessions: &mut Sessions,
        outbox: &mut Outbox,
    ) {
        self.expire_requests(now);
        if let Some(replica) = self.select_retry_replica(now) {
            self.next_retry = now + RETRY_INTERVAL;
            self.send_request(now, (replica, true), sessions, outbox);
            if self.unanswered.next_position == Position(0) {
                self.replicas.rotate_left(1);
            }
        }
        let mut has_responsive_replica = false;
        for replica in current_replicas {
            if !self.requests.contains_key(&replica) {
                self.send_request(now, (replica, false), sessions, outbox);
            }
            has_responsive_replica |= !self.is_overdue(replica);
        }
        if !has_responsive_replica {
            self.unanswered.positions.extend(std::mem::take(&mut self.unsent.positions));
        }
    }

    fn expire_requests(&mut self, now: Timestamp) {
        self.requests.retain(|_, request| {
            if now >= request.sent_at + RETRY_TIMEOUT && !request.is_overdue {
                request.is_overdue = true;
                let positions = request.positions.iter();
                (self.unanswered.positions)
                    .extend(positions.filter(|position| self.attempts.contains_key(position)));
            }
            now < request.sent_at + LOSS_TIMEOUT
        });
    }

    fn is_overdue(&self, replica: Endpoint) -> bool {
        self.requests.get(&replica).is_some_and(|request| request.is_overdue)
    }

    /// Passes over the silent replicas, and waits for a busy one. One retry is outstanding at a time.
    fn select_retry_replica(&mut self, now: Timestamp) -> Option<Endpoint> {
        if self.unanswered.positions.is_empty()
            || now < self.next_retry
            || self.requests.values().any(|request| request.is_retry && !request.is_overdue)
        {
            return None;
        }
        let index = self.replicas.iter().position(|&replica| !self.is_overdue(replica))?;
        self.replicas.rotate_left(index);
        self.replicas.front().copied().filter(|replica| !self.requests.contains_key(replica))
    }

    fn send_request(
        &mut self,
        now: Timestamp,
        (replica, is_retry): (Endpoint, bool),
        sessions: &mut Sessions,
        outbox: &mut Outbox,
    ) {
        let queue = if is_retry { &mut self.unanswered } else { &mut self.unsent };
        let (mut positions, mut dropped_count) = (Vec::new(), 0);
        if queue.positions.last() < Some(&queue.next_position) {
            queue.next_position = Position(0);
        }
        for position in queue.positions.extract_if(queue.next_position.., |_| true) {
            queue.next_position = Position(position.0 + 1);
            let Some(attempts) = self.attempts.get_mut(&position) else { continue };
            let is_closed = |attempt: &mut Checked<Attempt>| {
                sessions.find_session(attempt.read_with_key(position).session).is_none()
            };
            self.attempt_count -= attempts.extract_if(.., is_closed).count();
            if attempts.is_empty() {
                self.attempts.remove(&position);
                dropped_count += 1;
            } else {
                positions.push(position);
            }
            if positions.len() == REQUEST_POSITION_COUNT_MAX
                || dropped_count == DROPPED_POSITION_COUNT_MAX
            {
                break;
            }
        }
        if queue.positions.last() < Some(&queue.next_position) {
            queue.next_position = Position(0);
        }
        if !positions.is_empty() {
            outbox.send_message(replica, ReplicaMessage::ResultLookup(positions.clone()));
            let request = Request { positions, sent_at: now, is_retry, is_overdue: false };
            self.requests.insert(replica, request);
        }
    }

    fn finish_attempts(
        &mut self,
        position: Position,
        result: Option<ResultCode>,
        sessions: &mut Sessions,
    ) {
        let Some(attempts) = self.attempts.remove(&position) else { return };
        self.unsent.positions.remove(&position);
        self.unanswered.positions.remove(&position);
        self.attempt_count -= attempts.len();
        for attempt in attempts {
            sessions.finish_result(attempt.read_with_key(position), result);
        }
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{
        ClientId, ClientIdentity, ClusterConfig, NodeId, NodeMessage, Role, SessionId,
    };

    use super::*;

    const CLUSTER_FILE: &str = "format_version = 1
        cluster_id = '00000000000000000000000000000000'
        regions = ['east']
        lanes = [{ home_region = 'east', members = [0] }]
        nodes = [{ id = 0, name = 'a', region = 'east', address = 'a:1', roles = ['lane', 'gateway', 'aggregator'] }]";

    /// Of four replicas, the first two are current, the third is silent, and only the fourth has a result: that of
    /// the last position.
    #[test]
    fn unanswered_lookups_do_not_block_later_ones() {
        let replicas = [1, 2, 3, 4].map(|id| Endpoint { node: NodeId(id), role: Role::Replica });
        for attempt_count in [1, 2 * REQUEST_POSITION_COUNT_MAX, ATTEMPT_COUNT_MAX + 1] {
            let (mut sessions, session) = (Sessions::default(), SessionId(1));
            let identity = ClientIdentity { client_id: ClientId(1), home_region: "east".into() };
            sessions.open_session(
                session,
                &identity,
                &ClusterConfig::from_toml(CLUSTER_FILE).unwrap(),
            );
            sessions.find_session(session).unwrap().acknowledged_count = attempt_count;
            let attempt = Attempt {
                session,
                tag: 0,
                record_bytes: 0,
                index_cost: 0,
                quota: Default::default(),
            };
            let mut old_results = OldResults { replicas: replicas.into(), ..OldResults::default() };
            for position in (0..attempt_count as u64).map(Position) {
                old_results.add_attempt(position, attempt, &mut sessions);
            }
            let (last, mut now) = (Position(attempt_count as u64 - 1), Timestamp(0));
            let mut asked_replicas = Vec::new();
            while old_results.attempts.contains_key(&last) {
                now = now + RETRY_INTERVAL;
                let step_count = 8 * attempt_count.div_ceil(REQUEST_POSITION_COUNT_MAX) + 8;
                assert!(
                    now < Timestamp(0) + RETRY_INTERVAL * step_count as u32,
                    "attempt_count={attempt_count}"
                );
                let mut outbox = Outbox::default();
                old_results.poll_requests(
                    now,
                    replicas.into_iter().take(2),
                    &mut sessions,
                    &mut outbox,
                );
                for (replica, message) in outbox.messages {
                    let NodeMessage::Replica(ReplicaMessage::ResultLookup(positions)) = message
                    else {
                        panic!("{message:?}")
                    };
                    asked_replicas.push(replica);
                    let is_known = replica == replicas[3] && positions.contains(&last);
                    let result = is_known.then_some((last, ResultCode::SUCCESS, None));
                    if replica != replicas[2] {
                        old_results.handle_reply(now, replica, result.as_slice(), &mut sessions);
                    }
                }
            }
            assert!(replicas.iter().all(|replica| asked_replicas.contains(replica)));
        }
    }
}
