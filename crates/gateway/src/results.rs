//! Finds the state machine's result for each acknowledged position.
//!
//! Recent results come from a subscription to replicas. Older ones, which retries need, are looked
//! up. An acknowledgement waits for its result only as `status_hold` allows.

mod window;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use lanecast_merge::Subscription;
use lanecast_protocol::{
    Checked, ClusterConfig, CommitTime, Endpoint, NodeConfig, Outbox, Position, ReplicaMessage,
    ResultCode, Role, Timestamp,
};

use super::sessions::{Attempt, Sessions};
use window::ResultWindow;

/// The most attempts that wait for the replicas to apply them. Later ones get no result.
const WAITER_COUNT_MAX: usize = 1 << 22;
/// The most attempts that wait for a lookup. Beyond it, those with the lowest positions get no result.
const LOOKUP_COUNT_MAX: usize = 1 << 20;
/// The most positions in one lookup message.
const LOOKUP_MESSAGE_COUNT_MAX: usize = 1 << 14;
/// The most lookups that are repeated at one renewal.
const REPEAT_COUNT_MAX: usize = 4 * LOOKUP_MESSAGE_COUNT_MAX;

pub struct ResultTracker {
    subscription: Subscription,
    window: ResultWindow,
    /// The attempts that were at or past the end of the window, in the order of their statuses.
    /// That is nearly the order of their positions; one that is out of order waits a little longer.
    waiters: VecDeque<Checked<(Position, Attempt)>>,
    /// The attempts before the start of the window. The key of each is its position.
    lookups: BTreeMap<Position, Vec<Checked<Attempt>>>,
    lookup_count: usize,
    unsent_lookups: Vec<Position>,
    /// Where the next repeat starts, so that positions which no replica has do not block the others.
    repeat_start: Position,
    /// Each repeat of a lookup also goes to the next of these: after a restore from a snapshot, the
    /// nearest replicas may lack old results.
    fallback_replicas: VecDeque<Endpoint>,
    order_end: Position,
    /// The highest end that a replica had reported at the last `poll_replica_outage`.
    polled_end: Position,
}

impl ResultTracker {
    pub fn new(config: &ClusterConfig, node: &NodeConfig, now: Timestamp) -> ResultTracker {
        ResultTracker::with_subscription(Subscription::for_replicas(
            config,
            node,
            Role::Gateway,
            now,
        ))
    }

    fn with_subscription(subscription: Subscription) -> ResultTracker {
        ResultTracker {
            fallback_replicas: subscription.iter_producers().collect(),
            subscription,
            window: ResultWindow::default(),
            waiters: VecDeque::new(),
            lookups: BTreeMap::new(),
            lookup_count: 0,
            unsent_lookups: Vec::new(),
            repeat_start: Position(0),
            order_end: Position(0),
            polled_end: Position(0),
        }
    }

    /// Also empties the window, because a new cluster file may start an epoch or change the primary state machine.
    pub fn update_replicas(&mut self, config: &ClusterConfig, node: &NodeConfig, now: Timestamp) {
        self.window = ResultWindow::default();
        self.subscription = Subscription::for_replicas(config, node, Role::Gateway, now);
        self.fallback_replicas = self.subscription.iter_producers().collect();
    }

    /// Returns the highest position that a replica has reported as its end.
    pub fn get_applied_end(&self) -> Position {
        self.window.get_positions().end
    }

    /// Returns whether the cluster has replicas, and either none of them is current, or all are behind
    /// the order and have not advanced since the previous call.
    pub fn poll_replica_outage(&mut self, now: Timestamp) -> bool {
        let end = Position(self.subscription.get_stream_end());
        let is_stalled =
            std::mem::replace(&mut self.polled_end, end) >= end && end < self.order_end;
        !self.fallback_replicas.is_empty()
            && (is_stalled || self.subscription.iter_current(now).next().is_none())
    }

    /// Records the end of the order, which some replica should soon reach.
    pub fn set_order_end(&mut self, end: Position) {
        self.order_end = end;
        self.subscription.set_expected_end(end.0);
    }

    /// Discards the results that no replica vouches for at `now`. Call it before `request_result`.
    pub fn expire_results(&mut self, now: Timestamp) {
        self.window.expire_results(now);
    }

    /// Returns the replica to ask after `timeout_count` others: the current ones, then each in turn.
    pub fn select_replica(&self, now: Timestamp, timeout_count: usize) -> Option<Endpoint> {
        let others = self.fallback_replicas.iter().copied().cycle();
        self.subscription.iter_current(now).chain(others).nth(timeout_count)
    }

    /// Sends `attempt` the result of `position`, now or once it is known.
    pub fn request_result(
        &mut self,
        position: Position,
        attempt: Attempt,
        sessions: &mut Sessions,
    ) {
        let window = self.window.get_positions();
        if let Some(result) = self.window.find_result(position) {
            sessions.finish_result(attempt, Some(result));
        } else if position >= window.end && self.waiters.len() < WAITER_COUNT_MAX {
            self.waiters.push_back(Checked::new((position, attempt)));
        } else if position < window.start {
            if self.lookup_count == LOOKUP_COUNT_MAX
                && let Some(&lowest) = self.lookups.keys().next()
            {
                self.finish_lookup(lowest, None, sessions);
            }
            self.lookups.entry(position).or_default().push(Checked::with_key(position, attempt));
            self.lookup_count += 1;
            self.unsent_lookups.push(position);
        } else {
            sessions.finish_result(attempt, None);
        }
    }

    pub fn handle_results(
        &mut self,
        now: Timestamp,
        source: Endpoint,
        range: Range<Position>,
        rejections: &[(Position, ResultCode)],
        sessions: &mut Sessions,
    ) {
        self.subscription.record_message(now, source, range.end.0);
        let Some(new_start) = self.window.add_results(now, source, range.clone(), rejections)
        else {
            return;
        };
        while let Some((position, attempt)) = self.waiters.front().map(Checked::read_value)
            && position < range.end
        {
            self.waiters.pop_front();
            if position >= new_start {
                // A search of the whole window would miss the CPU cache several times.
                let rejection = rejections.binary_search_by_key(&position, |rejection| rejection.0);
                let result = rejection.map_or(ResultCode::SUCCESS, |index| rejections[index].1);
                sessions.finish_result(attempt, Some(result));
            } else {
                self.request_result(position, attempt, sessions);
            }
        }
    }

    pub fn handle_lookup_reply(
        &mut self,
        results: &[(Position, ResultCode, Option<CommitTime>)],
        sessions: &mut Sessions,
    ) {
        for (position, result, _) in results {
            self.finish_lookup(*position, Some(*result), sessions);
        }
    }

    fn finish_lookup(
        &mut self,
        position: Position,
        result: Option<ResultCode>,
        sessions: &mut Sessions,
    ) {
        for attempt in self.lookups.remove(&position).into_iter().flatten() {
            self.lookup_count -= 1;
            sessions.finish_result(attempt.read_with_key(position), result);
        }
    }

    /// Renews the subscription and sends lookups. Unanswered ones are repeated at each renewal.
    pub fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) {
        let renewals = self.subscription.poll_renewals(now);
        let mut fallback = None;
        if !renewals.is_empty() {
            if self.lookups.len() > self.unsent_lookups.len() && !self.fallback_replicas.is_empty()
            {
                self.fallback_replicas.rotate_left(usize::from(self.repeat_start == Position(0)));
                fallback = self.fallback_replicas.front().copied();
            }
            self.unsent_lookups.clear();
            let mut positions =
                self.lookups.range(self.repeat_start..).map(|(&position, _)| position);
            self.unsent_lookups.extend(positions.by_ref().take(REPEAT_COUNT_MAX));
            self.repeat_start = positions.next().unwrap_or(Position(0));
        }
        for replica in renewals {
            outbox.send_message(replica, ReplicaMessage::ResultsRequest);
        }
        for positions in self.unsent_lookups.chunks(LOOKUP_MESSAGE_COUNT_MAX) {
            for replica in self.subscription.iter_current(now).take(2).chain(fallback) {
                outbox.send_message(replica, ReplicaMessage::ResultLookup(positions.to_vec()));
            }
        }
        self.unsent_lookups.clear();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use lanecast_protocol::{NodeId, NodeMessage, SessionId};

    use super::*;

    /// Returns how many of 4 replicas are asked for the last of `lookup_count` positions, none of which
    /// gets an answer.
    fn count_asked_replicas(lookup_count: usize) -> usize {
        let replicas = (1..=4).map(|id| Endpoint { node: NodeId(id), role: Role::Replica });
        let replicas = Vec::from_iter(replicas);
        let mut tracker =
            ResultTracker::with_subscription(Subscription::new(replicas.clone(), Timestamp(0)));
        let (mut sessions, end) = (Sessions::default(), Position(lookup_count as u64));
        let (session, quota) = (SessionId(1), Default::default());
        let attempt = Attempt { session, tag: 0, record_bytes: 0, index_cost: 0, quota };
        tracker.handle_results(Timestamp(0), replicas[0], end..end, &[], &mut sessions);
        (0..end.0).for_each(|position| {
            tracker.request_result(Position(position), attempt, &mut sessions)
        });
        let mut asked_nodes = BTreeSet::new();
        for second in 0..100 {
            let mut outbox = Outbox::default();
            tracker.poll(Timestamp(second * 1_000_000), &mut outbox);
            for (replica, message) in outbox.messages {
                if let NodeMessage::Replica(ReplicaMessage::ResultLookup(positions)) = message
                    && positions.contains(&Position(end.0 - 1))
                {
                    asked_nodes.insert(replica.node);
                }
            }
        }
        asked_nodes.len()
    }

    #[test]
    fn unanswered_lookups_do_not_block_later_ones() {
        let lookup_counts = [1, 2 * REPEAT_COUNT_MAX, LOOKUP_COUNT_MAX + 1];
        assert_eq!(lookup_counts.map(count_asked_replicas), [4; 3]);
    }
}
