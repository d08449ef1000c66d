//! Which member is to lead in place of a running leader. See `docs/failover.md`, "When the leader changes".

use std::cmp::Ordering;
use std::time::Duration;

use lanecast_protocol::{ElectionCause, NodeId, Readiness, Timestamp};

use super::Lane;
use super::leadership::Leadership;
use crate::consensus::Member;
use crate::host_context::HostContext;
use crate::link_monitor::compute_client_region_mask;
use crate::replication_monitor::ReplicationMonitor;

/// A leader that is not late passes its lane on no earlier than this after its election.
const TERM_DURATION_MIN: Duration = Duration::from_secs(2);
/// A node gets its lanes back in this many steps, so that a relapse finds few of them there.
const RETURN_STEP_COUNT: u32 = 8;
const RETURN_STEP_MS: u32 = 250;
/// Mean latenesses count as equal within `failure_timeout_ms` divided by this.
const LATENESS_MARGIN_DIVISOR: u32 = 15;

/// Returns why a leader in this state would transfer its lane.
pub(super) fn classify_transfer(readiness: Readiness, is_degraded: bool) -> ElectionCause {
    match readiness {
        Readiness::CopyingIds => ElectionCause::MissingIds,
        Readiness::Unlisted | Readiness::Draining => ElectionCause::Drain,
        Readiness::Ready if is_degraded => ElectionCause::Degraded,
        Readiness::Ready => ElectionCause::Return,
    }
}

/// A leader's view of the other members.
pub(super) struct Candidates<'a> {
    member: &'a Member,
    replication: &'a ReplicationMonitor,
    context: &'a HostContext,
    readiness: Readiness,
    /// Whether a move has added the voter that replaces one.
    is_replaced: bool,
    /// Whether the leader can serve transactions at all.
    is_serving: bool,
    is_term_new: bool,
}

impl<'a> Candidates<'a> {
    pub fn new(
        now: Timestamp,
        lane: &'a Lane,
        leadership: &'a Leadership,
        context: &'a HostContext,
    ) -> Self {
        let (member, log) = (&lane.member, lane.member.get_log());
        // A leader that a move replaces stays until the addition of the new voter is committed.
        let is_replaced =
            member.has_surplus_voter() && log.get_change_index() <= log.get_commit_index();
        let readiness = match lane.get_readiness() {
            Readiness::Unlisted if !is_replaced && !member.is_draining(member.get_id().node) => {
                Readiness::Ready
            }
            readiness => readiness,
        };
        let is_refusing = context.links.is_disconnected() || context.wall_clock.is_unconfirmed();
        Candidates {
            member,
            replication: &leadership.replication,
            context,
            readiness,
            is_replaced,
            is_serving: !is_refusing && readiness != Readiness::CopyingIds,
            is_term_new: now < leadership.elected_at + TERM_DURATION_MIN,
        }
    }

    /// Returns the successor, if there is one, and why. A follower has pushed its vote to `voted_node`.
    pub fn select_successor(&self, voted_node: Option<NodeId>) -> Option<(NodeId, ElectionCause)> {
        let cause = classify_transfer(self.readiness, true);
        if !self.is_serving {
            // A successor that is slow or draining is better than none.
            return Some((self.select_nearest(|node| self.has_ids(node))?, cause));
        }
        if let Some(successor) = self.select_better_connected() {
            return Some((successor, ElectionCause::Degraded));
        }
        if cause == ElectionCause::Drain {
            return Some((self.select_nearest(|node| self.can_relieve(node))?, cause));
        }
        if let Some(successor) = self.select_faster(voted_node) {
            return Some((successor, ElectionCause::Degraded));
        }
        Some((self.select_nearest(|node| self.can_return_to(node))?, ElectionCause::Return))
    }

    /// Returns a healthy member than which this leader is clearly later.
    fn select_faster(&self, voted_node: Option<NodeId>) -> Option<NodeId> {
        let HostContext { health, peers, .. } = self.context;
        // Any other successor would compete with a failover that is or may be under way.
        if voted_node.is_some() && health.is_degraded() {
            return voted_node.filter(|&node| self.is_healthy(node));
        }
        // A node that became starved together with the last leader can have won the lane before its peers knew.
        let is_starved = health.is_degraded() && peers.is_own_node_catching_up();
        if health.is_severely_late(peers)
            || is_starved && (self.is_term_new || peers.is_fleet_on_time())
        {
            let is_healthy = |node| self.is_available(node) && !self.is_flagged(node);
            let successor = self.member.select_failover_successor(|node| !is_healthy(node));
            return successor.filter(|&node| is_healthy(node));
        }
        // Means have an upper limit, so in an overloaded fleet none clearly exceeds this floor.
        let floor = (peers.get_fleet_lateness() / 3).max(peers.get_timeout_min() / 6);
        let is_faster = |&node: &NodeId| {
            let has_lower_mean = (self.get_cost(node).max(floor) + self.get_margin()) * 3 / 2
                < health.get_mean_lateness();
            let peak_us = peers.find_report(node).map_or(0, |report| report.lateness_us);
            let has_lower_peaks = health.is_often_late()
                && !peers.is_fleet_late()
                && 2 * Duration::from_micros(peak_us.into()) < health.get_lateness();
            (has_lower_mean || has_lower_peaks) && self.is_healthy(node)
        };
        self.member.iter_peers().filter(is_faster).min_by_key(|&node| self.get_cost(node))
    }

    /// Returns whether `node` has a better location than this leader, has waited out its hold-offs, and is no later.
    fn can_return_to(&self, node: NodeId) -> bool {
        let (context, own_node) = (self.context, self.member.get_id().node);
        let preferred_node = self.member.get_members()[0];
        let rank_by_location = |node| {
            let is_remote =
                context.get_region_index(node) != context.get_region_index(preferred_node);
            (node != preferred_node, is_remote)
        };
        let return_ms =
            self.member.get_lane().to_index() as u32 % RETURN_STEP_COUNT * RETURN_STEP_MS;
        // The lane must not pass on from there to a third member.
        let rivals =
            self.member.iter_peers().filter(|&other| other != node && self.is_healthy(other));
        let mut costs = rivals.chain([own_node]).map(|other| self.get_cost(other));
        rank_by_location(node) < rank_by_location(own_node)
            && !self.is_term_new
            && self.is_healthy(node)
            && costs.all(|cost| self.get_mean_lateness(node) <= cost + self.get_margin())
            && context.peers.find_healthy_ms(node) >= Some(return_ms)
            && self.replication.get_excess(node, context) <= context.peers.get_timeout()
    }

    /// Returns whether `node` may take over from this leader, which is draining or replaced.
    fn can_relieve(&self, node: NodeId) -> bool {
        let (member, members) = (self.member, self.member.get_members());
        // A common voter with a new incarnation votes again only after the move.
        let is_learner = |node| {
            let id = member.find_follower(node).and_then(|other| other.get_member_id());
            id.is_some_and(|id| !member.get_log().get_voters().contains(&id))
        };
        // A leader never removes itself, so the move ends only under a successor.
        self.is_ready(node)
            || self.is_replaced
                && self.readiness == Readiness::Unlisted
                && members.contains(&node)
                && self.replication.get_readiness(node) >= Readiness::Draining
                && members.iter().all(|&node| member.is_draining(node) || is_learner(node))
    }

    /// Returns a member that reaches the gateways of more regions.
    fn select_better_connected(&self) -> Option<NodeId> {
        let is_due = self.context.links.lacks_region() && !self.is_term_new;
        self.member.iter_peers().find(|&node| {
            is_due
                && self.has_ids(node)
                && self.can_lead(node)
                && self.compare_gateway_regions(node).is_gt()
        })
    }

    fn select_nearest(&self, is_eligible: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let nodes =
            self.member.iter_peers().filter(|&node| is_eligible(node) && self.can_lead(node));
        nodes.min_by_key(|&node| {
            (
                !self.is_ready(node),
                self.context.peers.is_degraded(node),
                node != self.member.get_members()[0],
                self.context.get_round_trip_to(node),
            )
        })
    }

    /// A leader outside the home region delays each transaction by its way there. Lateness varies and
    /// delays all lanes, so it counts twice as much. See `journal/starved-machines.md`.
    fn get_cost(&self, node: NodeId) -> Duration {
        let [home_region, region] =
            [self.member.get_members()[0], node].map(|node| self.context.get_region_index(node));
        let round_trip = self.context.clock_sync.get_delays().get_round_trip(home_region, region);
        self.get_mean_lateness(node).max(round_trip / 4)
    }

    fn get_mean_lateness(&self, node: NodeId) -> Duration {
        if node == self.member.get_id().node {
            return self.context.health.get_mean_lateness();
        }
        let report = self.context.peers.find_report(node);
        Duration::from_micros(report.map_or(0, |report| report.mean_lateness_us.into()))
    }

    fn get_margin(&self) -> Duration {
        self.context.peers.get_timeout_min() / LATENESS_MARGIN_DIVISOR
    }

    fn has_ids(&self, node: NodeId) -> bool {
        self.replication.get_readiness(node) > Readiness::CopyingIds
    }

    fn is_ready(&self, node: NodeId) -> bool {
        self.member.get_members().contains(&node)
            && !self.member.is_draining(node)
            && self.replication.get_readiness(node) == Readiness::Ready
    }

    fn is_healthy(&self, node: NodeId) -> bool {
        self.is_ready(node) && self.can_lead(node) && !self.is_flagged(node)
    }

    fn is_flagged(&self, node: NodeId) -> bool {
        self.context.peers.is_degraded(node) || self.context.peers.is_catching_up(node)
    }

    /// Returns whether `node` can lead, or has yet to reply in this term and seems to. A slow leader would get that
    /// reply only after its queues have grown further.
    fn is_available(&self, node: NodeId) -> bool {
        let member = self.member;
        if member.find_follower(node).is_some_and(|follower| follower.get_member_id().is_some()) {
            return self.is_ready(node) && self.can_lead(node);
        }
        member.get_log().get_voters().iter().any(|voter| voter.node == node)
            && member.get_members().contains(&node)
            && !member.is_draining(node)
            && self.is_connected(node)
    }

    fn can_lead(&self, node: NodeId) -> bool {
        self.replication.can_lead(self.member, node) && self.is_connected(node)
    }

    fn is_connected(&self, node: NodeId) -> bool {
        let peers = &self.context.peers;
        (!self.is_serving || self.compare_gateway_regions(node).is_ge())
            && peers.find_suspicion(node).is_none()
            && peers
                .find_report(node)
                .is_some_and(|report| !report.is_disconnected && !report.is_clock_unconfirmed)
    }

    /// Compares `node` with this member, by the regions of the lane's clients in which they reach a gateway.
    /// The clients of any other region use remote gateways, so then the number of all regions breaks a tie.
    fn compare_gateway_regions(&self, node: NodeId) -> Ordering {
        let context = self.context;
        let own_mask = context.links.get_gateway_region_mask();
        // Two nodes notice the start or the failure of a gateway at different times.
        let mask = match context.peers.find_report(node) {
            Some(report) if report.lacks_region || context.links.lacks_region() => {
                report.gateway_region_mask
            }
            _ => return Ordering::Equal,
        };
        let client_mask = compute_client_region_mask(&context.config, self.member.get_lane());
        let count_regions = |mask: u64| {
            let fallback_mask = if client_mask & !mask == 0 { 0 } else { mask };
            ((mask & client_mask).count_ones(), fallback_mask.count_ones())
        };
        count_regions(mask).cmp(&count_regions(own_mask))
    }
}
