//! Whether this gateway lacks a leader or the replicas, which other gateways may reach.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{LaneId, NodeId, SubmitStatus, Term, Timestamp};

use crate::Gateway;

/// A lane node does not receive this gateway's messages if its probes say so for this long, besides
/// the round trip.
const UNANSWERED_DURATION_MIN: Duration = Duration::from_millis(300);
/// A lane has a leader elsewhere if the order advances this long after the gateway lost its last one.
const LEADERLESS_DURATION_MIN: Duration = Duration::from_millis(500);
/// A subscription replaces its replicas in less than this time.
const REPLICA_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Reachability {
    /// Per lane node, when its probes began to report no reply, and whether that has lasted too long.
    unanswered_probes: BTreeMap<NodeId, (Timestamp, bool)>,
    /// Since when each lane has had no usable leader.
    leaderless_times: BTreeMap<LaneId, Timestamp>,
    /// Since when no replica has been current, or all have stalled behind the order.
    replica_loss_time: Option<Timestamp>,
}

impl Reachability {
    /// Returns whether the probes of `node` show that it does not receive this gateway's messages.
    pub fn is_unreachable(&self, node: NodeId) -> bool {
        matches!(self.unanswered_probes.get(&node), Some((_, true)))
    }
}

impl Gateway {
    /// Iterates over the lanes that advance without a leader that this gateway reaches.
    pub(super) fn iter_unreachable_lanes(&self) -> impl Iterator<Item = LaneId> {
        let times = self.reachability.leaderless_times.iter();
        let times = times.filter(|(_, time)| self.advanced_at >= **time + LEADERLESS_DURATION_MIN);
        times.map(|(&lane, _)| lane)
    }

    /// Takes the offer of the follower `source` for the lanes that this gateway cannot reach.
    pub(super) fn handle_relay_offer(
        &mut self,
        now: Timestamp,
        source: NodeId,
        leaderships: &[(LaneId, Term)],
    ) {
        let mut changed_lanes = Vec::from_iter(self.iter_unreachable_lanes());
        changed_lanes.retain(|&lane| {
            let offer = leaderships.iter().find(|offer| offer.0 == lane);
            offer.is_some_and(|&offer| self.dispatcher.handle_relay_offer(now, source, offer))
        });
        if !changed_lanes.is_empty() {
            self.handle_new_leaders(now, &changed_lanes);
        }
    }

    /// `is_answered` states whether `source` has received a reply since its previous probe.
    pub(super) fn handle_link_probe(&mut self, now: Timestamp, source: NodeId, is_answered: bool) {
        let probes = &mut self.reachability.unanswered_probes;
        let Some(node) = self.config.find_node(source).filter(|_| !is_answered) else {
            probes.remove(&source);
            return;
        };
        let round_trip = self.config.get_round_trip(&self.region, &node.region);
        let (start_time, is_unreachable) = probes.entry(source).or_insert((now, false));
        *is_unreachable = now >= *start_time + UNANSWERED_DURATION_MIN + round_trip;
        self.drop_unreachable_leader(now, source);
    }

    /// If `leader` does not receive this gateway's messages, refuses new attempts for its lanes and
    /// abandons those in flight, unless a follower relays them. Clients then use another gateway.
    pub(super) fn drop_unreachable_leader(&mut self, now: Timestamp, leader: NodeId) {
        if !self.reachability.is_unreachable(leader) {
            return;
        }
        let lanes = self.config.iter_lanes().map(|(lane, _)| lane).filter(|&lane| {
            self.dispatcher.find_leader(now, lane).is_some_and(|endpoint| endpoint.node == leader)
                && !self.dispatcher.has_relay(now, lane)
        });
        self.dispatcher.abandon_lanes(&Vec::from_iter(lanes), |attempt| {
            self.sessions.finish_status(attempt, SubmitStatus::Unknown);
        });
        self.dispatcher.handle_leaderships(now, leader, &[]);
    }

    /// Reports an outage to the sessions with a lane that advances without a leader known here, and to
    /// all sessions while no replica sends results.
    pub(super) fn update_outages(&mut self, now: Timestamp) {
        let loss_time = &mut self.reachability.replica_loss_time;
        *loss_time = self.results.poll_replica_outage(now).then(|| loss_time.unwrap_or(now));
        let lacks_results = loss_time.is_some_and(|time| now >= time + REPLICA_TIMEOUT);
        let times = &mut self.reachability.leaderless_times;
        for (lane, _) in self.config.iter_lanes() {
            if self.dispatcher.has_leader(now, lane) {
                times.remove(&lane);
            } else {
                times.entry(lane).or_insert(now);
            }
        }
        let lanes = Vec::from_iter(self.iter_unreachable_lanes());
        self.sessions.set_outages(|router| {
            lacks_results || lanes.iter().any(|lane| router.get_lanes().contains(lane))
        });
    }
}
