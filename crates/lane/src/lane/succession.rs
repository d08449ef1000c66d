//! How a leader ends its term: the choice of its successor, and the rounds that it closes in
//! advance to cover the change.

use std::cmp::Ordering;
use std::time::Duration;

use lanecast_protocol::{
    ConsensusMessage, ElectionCause, LogIndex, MemberId, NodeId, Readiness, Term, Timestamp,
};

use super::Lane;
use super::leadership::Leadership;
use crate::host_context::HostContext;
use crate::link_monitor::compute_client_region_mask;

/// A leader returns no lane earlier than this after its election.
const TERM_DURATION_MIN: Duration = Duration::from_secs(2);
/// A node gets its lanes back in this many steps, so that a relapse finds few of them there.
const RETURN_STEP_COUNT: u32 = 8;
const RETURN_STEP_MS: u32 = 250;
/// Mean latenesses count as equal within `failure_timeout_ms` divided by this.
const LATENESS_MARGIN_DIVISOR: u32 = 15;

#[derive(Clone, Copy)]
pub(super) enum TermChange {
    /// The leader votes for a successor.
    Transfer(NodeId, ElectionCause),
    /// The leader campaigns, to win back `follower`, which has entered the leaderless `term`.
    Reelection { follower: MemberId, term: Term },
}

#[derive(Clone, Copy, Default)]
pub(super) enum Succession {
    #[default]
    None,
    /// The change starts at this time, unless a transfer starts earlier.
    Planned(TermChange, Timestamp),
    /// The change takes effect once the leader's log is synced through this index.
    Started(TermChange, LogIndex),
}

/// Returns why a leader in this state would transfer its lane.
pub(super) fn classify_transfer(readiness: Readiness, is_degraded: bool) -> ElectionCause {
    match readiness {
        Readiness::CopyingIds => ElectionCause::MissingIds,
        Readiness::Unlisted | Readiness::Draining => ElectionCause::Drain,
        Readiness::Ready if is_degraded => ElectionCause::Degraded,
        Readiness::Ready => ElectionCause::Return,
    }
}

impl Lane {
    /// Returns the member that is to lead in place of this leader, if there is one, and why.
    fn select_successor(
        &self,
        now: Timestamp,
        leadership: &Leadership,
        context: &HostContext,
    ) -> Option<TermChange> {
        let (member, replication, peers) = (&self.member, &leadership.replication, &context.peers);
        let (log, members) = (member.get_log(), member.get_members());
        // A leader that a move replaces stays until the addition of the new voter is committed.
        let is_replaced =
            member.has_surplus_voter() && log.get_change_index() <= log.get_commit_index();
        let readiness = match self.get_readiness() {
            Readiness::Unlisted if !is_replaced && !member.is_draining(member.get_id().node) => {
                Readiness::Ready
            }
            readiness => readiness,
        };
        let is_refusing = context.links.is_disconnected() || context.wall_clock.is_unconfirmed();
        let cause =
            classify_transfer(readiness, is_refusing || context.health.is_shedding_lanes(peers));
        let is_ready = |node| {
            members.contains(&node)
                && !member.is_draining(node)
                && replication.get_readiness(node) == Readiness::Ready
        };
        let is_serving = !is_refusing && cause != ElectionCause::MissingIds;
        let compare_regions = |node| self.compare_gateway_regions(node, context);
        let can_lead = |node| {
            replication.can_lead(member, node)
                && (!is_serving || compare_regions(node).is_ge())
                && peers.find_suspicion(node).is_none()
                && peers
                    .find_report(node)
                    .is_some_and(|report| !report.is_disconnected && !report.is_clock_unconfirmed)
        };
        if is_serving
            && context.links.lacks_region()
            && now >= leadership.elected_at + TERM_DURATION_MIN
            && let Some(successor) = (member.iter_peers())
                .filter(|&node| replication.get_readiness(node) > Readiness::CopyingIds)
                .find(|&node| can_lead(node) && compare_regions(node).is_gt())
        {
            return Some(TermChange::Transfer(successor, ElectionCause::Degraded));
        }
        let home_region = context.get_region_index(members[0]);
        let (own_lateness, margin) =
            (context.health.get_mean_lateness(), peers.get_timeout_min() / LATENESS_MARGIN_DIVISOR);
        let get_lateness = |node| {
            Duration::from_micros(
                peers.find_report(node).map_or(0, |report| report.mean_lateness_us.into()),
            )
        };
        // A leader outside the home region delays each transaction by its way there. Lateness varies and
        // delays all lanes, so it counts twice as much. See `journal/starved-machines.md`.
        let compute_cost = |node, lateness: Duration| {
            let region = context.get_region_index(node);
            lateness.max(context.clock_sync.get_delays().get_round_trip(home_region, region) / 4)
        };
        let get_cost = |node| compute_cost(node, get_lateness(node));
        let is_steadier = |&node: &NodeId| {
            (get_cost(node) + margin) * 3 / 2 < own_lateness
                && is_ready(node)
                && can_lead(node)
                && peers.find_healthy_ms(node).is_some()
        };
        // Overload is uneven, and a transfer would only move it.
        if cause == ElectionCause::Return
            && !peers.is_fleet_late()
            && now >= leadership.elected_at + TERM_DURATION_MIN
            && let Some(successor) =
                member.iter_peers().filter(is_steadier).min_by_key(|&node| get_cost(node))
        {
            return Some(TermChange::Transfer(successor, ElectionCause::Degraded));
        }
        let rank_by_location =
            |node| (node != members[0], context.get_region_index(node) != home_region);
        let is_eligible = |node| match cause {
            // This leader serves no transaction, so a successor that is slow or draining is better.
            _ if !is_serving => replication.get_readiness(node) > Readiness::CopyingIds,
            // A leader never removes itself, so the move ends only under a successor.
            ElectionCause::Drain if is_replaced && readiness == Readiness::Unlisted => {
                let is_listed = members.contains(&node)
                    && replication.get_readiness(node) >= Readiness::Draining;
                // A common voter with a new incarnation votes again only after the move.
                let is_learner = |node| {
                    let id = member.find_follower(node).and_then(|other| other.get_member_id());
                    id.is_some_and(|id| !log.get_voters().contains(&id))
                };
                let is_excluded = |&node: &NodeId| member.is_draining(node) || is_learner(node);
                is_ready(node) || (is_listed && members.iter().all(is_excluded))
            }
            ElectionCause::Drain => is_ready(node),
            // Any other successor would compete with a failover that may already be under way.
            ElectionCause::Degraded => {
                let is_unhealthy =
                    |node| !is_ready(node) || peers.is_degraded(node) || !can_lead(node);
                member.select_failover_successor(is_unhealthy) == Some(node) && !is_unhealthy(node)
            }
            _ => {
                let return_ms =
                    member.get_lane().to_index() as u32 % RETURN_STEP_COUNT * RETURN_STEP_MS;
                rank_by_location(node) < rank_by_location(member.get_id().node)
                    && is_ready(node)
                    && get_lateness(node)
                        <= compute_cost(member.get_id().node, own_lateness) + margin
                    && now >= leadership.elected_at + TERM_DURATION_MIN
                    && peers.find_healthy_ms(node) >= Some(return_ms)
                    && replication.get_excess(node, context) <= peers.get_timeout()
            }
        };
        let candidates = member.iter_peers().filter(|&node| is_eligible(node) && can_lead(node));
        let successor = candidates.min_by_key(|&node| {
            (
                !is_ready(node),
                peers.is_degraded(node),
                node != members[0],
                context.get_round_trip_to(node),
            )
        })?;
        Some(TermChange::Transfer(successor, cause))
    }

    /// Compares `node` with this member, by the regions of the lane's clients in which they reach a gateway.
    /// The clients of any other region use remote gateways, so then the number of all regions breaks a tie.
    fn compare_gateway_regions(&self, node: NodeId, context: &HostContext) -> Ordering {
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

    /// Plans a re-election, because `follower` has entered the leaderless `term`. A failover that
    /// has a majority deposes this leader within a round trip. An earlier campaign would abort that
    /// failover, and its winner would campaign in turn.
    pub(super) fn plan_reelection(
        &mut self,
        now: Timestamp,
        follower: MemberId,
        term: Term,
        context: &HostContext,
    ) {
        let Some(Leadership { succession, .. }) = &mut self.leadership else { return };
        // With a local observer, two nodes have found this one silent or late. It then becomes
        // degraded, and completes their failover with a transfer.
        self.was_deposed |= context.peers.select_local_observer().is_some()
            || context.health.get_lateness() > context.peers.get_lateness_threshold(false);
        let start_time = match *succession {
            Succession::None => now + context.get_longest_round_trip(&self.member),
            Succession::Planned(_, start_time) => start_time,
            Succession::Started(..) => return,
        };
        *succession = Succession::Planned(TermChange::Reelection { follower, term }, start_time);
    }

    /// Starts the change that is due, and returns the time that it takes. The caller must close the
    /// rounds of that time with its next entry.
    pub(super) fn start_term_change(
        &mut self,
        now: Timestamp,
        context: &HostContext,
    ) -> Option<Duration> {
        let leadership = self.leadership.as_ref()?;
        let change = match leadership.succession {
            Succession::Started(..) => return None,
            Succession::Planned(change, start_time) if now >= start_time => change,
            Succession::None | Succession::Planned(..) => {
                self.select_successor(now, leadership, context)?
            }
        };
        let network_time = match change {
            TermChange::Transfer(successor, _) => context.get_round_trip_to(successor) / 2,
            // The election, and the rejected append that finds the end of the follower's log.
            TermChange::Reelection { follower, .. } => 2 * context.get_round_trip_to(follower.node),
        };
        // The vote needs a sync. If that is slow, the followers carry out a failover instead.
        let failover_time =
            context.peers.get_timeout() + context.get_longest_round_trip(&self.member);
        let disk_time = (2 * self.get_own_excess(context)).min(failover_time);
        let index = self.member.get_log().get_last().id.index.next();
        self.leadership.as_mut()?.succession = Succession::Started(change, index);
        // Two ticks until the leader has synced its last entry; a round for the syncs of the term.
        Some(
            network_time
                + disk_time
                + 2 * context.ticks.get_interval()
                + context.config.get_round_duration(),
        )
    }

    /// Resigns, or completes the started change once this leader's mark for its last entry has been
    /// sent, so that the entry commits without the next leader.
    pub(super) fn poll_succession(&mut self, context: &HostContext) {
        let is_disk_slow = self.get_own_excess(context) > context.peers.get_timeout() / 2;
        let Some(Leadership { succession, replication, .. }) = &self.leadership else { return };
        let (member, output) = (&mut self.member, &mut self.output);
        let (lane, term) = (member.get_lane(), member.get_term());
        match (replication.find_resignation_reason(context, member), *succession) {
            (Some(reason), _) => {
                tracing::warn!(%lane, %term, reason, "leader resigned");
                member.resign_leadership();
            }
            (None, Succession::Started(change, index))
                if is_disk_slow || member.get_log().get_synced_index() >= index =>
            {
                match change {
                    TermChange::Transfer(successor, cause) => {
                        tracing::info!(%lane, %term, %successor, %cause, "leadership transferred");
                        member.transfer_leadership(successor, output);
                    }
                    TermChange::Reelection { follower, term } => {
                        self.liveness.election_cause = ElectionCause::Reelection;
                        let message = ConsensusMessage::NewerTerm { term, has_leader: false };
                        member.handle_message(follower, message, output);
                    }
                }
            }
            (None, _) => return,
        }
        self.leadership.as_mut().expect("this member led").has_stepped_down = true;
    }

    fn get_own_excess(&self, context: &HostContext) -> Duration {
        let (leadership, node) = (self.leadership.as_ref(), self.member.get_id().node);
        leadership
            .map_or(Duration::ZERO, |leadership| leadership.replication.get_excess(node, context))
    }
}
