//! Finds the state machine's result for each acknowledged position.
//!
//! Recent results come from a subscription to replicas. Older ones, which retries need, are looked
//! up. An acknowledgement waits for its result only as `status_hold` allows.

mod old_results;
mod window;

use std::collections::VecDeque;
use std::ops::Range;

use lanecast_merge::Subscription;
use lanecast_protocol::{
    Checked, ClusterConfig, CommitTime, Endpoint, NodeConfig, Outbox, Position, ReplicaMessage,
    ResultCode, Role, Timestamp,
};

use super::sessions::{Attempt, Sessions};
use old_results::OldResults;
use window::ResultWindow;

/// The most attempts that wait for the replicas to apply them. Later ones get no result.
const WAITER_COUNT_MAX: usize = 1 << 22;

pub struct ResultTracker {
    subscription: Subscription,
    window: ResultWindow,
    /// The attempts that were at or past the end of the window, in the order of their statuses.
    /// That is nearly the order of their positions; one that is out of order waits a little longer.
    waiters: VecDeque<Checked<(Position, Attempt)>>,
    /// The attempts before the start of the window.
    old_results: OldResults,
    order_end: Position,
    /// The highest end that a replica had reported at the last `poll_replica_outage`.
    polled_end: Position,
}

impl ResultTracker {
    pub fn new(config: &ClusterConfig, node: &NodeConfig, now: Timestamp) -> ResultTracker {
        let subscription = Subscription::for_replicas(config, node, Role::Gateway, now);
        let mut old_results = OldResults::default();
        old_results.replicas = subscription.iter_producers().collect();
        ResultTracker {
            subscription,
            window: ResultWindow::default(),
            waiters: VecDeque::new(),
            old_results,
            order_end: Position(0),
            polled_end: Position(0),
        }
    }

    /// Also empties the window, because a new cluster file may start an epoch or change the primary state machine.
    pub fn update_replicas(&mut self, config: &ClusterConfig, node: &NodeConfig, now: Timestamp) {
        self.window = ResultWindow::default();
        self.subscription = Subscription::for_replicas(config, node, Role::Gateway, now);
        self.old_results.replicas = self.subscription.iter_producers().collect();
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
        !self.old_results.replicas.is_empty()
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
        let others = self.old_results.replicas.iter().copied().cycle();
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
            self.old_results.add_attempt(position, attempt, sessions);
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
        now: Timestamp,
        source: Endpoint,
        results: &[(Position, ResultCode, Option<CommitTime>)],
        sessions: &mut Sessions,
    ) {
        self.old_results.handle_reply(now, source, results, sessions);
    }

    /// Renews the subscription and sends lookups.
    pub fn poll(&mut self, now: Timestamp, sessions: &mut Sessions, outbox: &mut Outbox) {
        for replica in self.subscription.poll_renewals(now) {
            outbox.send_message(replica, ReplicaMessage::ResultsRequest);
        }
        self.old_results.poll_requests(now, self.subscription.iter_selected(now), sessions, outbox);
    }
}
