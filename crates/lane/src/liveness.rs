//! The timers of a member that does not lead. They decide when to act; no safety rule depends on them.

use std::time::Duration;

use lanecast_protocol::{ElectionCause, Term, Timestamp};
use rand::RngExt;

use crate::consensus::{Member, MemberOutput};
use crate::health::FORGETTING_INTERVAL;
use crate::host_context::HostContext;
use crate::peer_monitor::{Confirmation, PeerMonitor, Suspicion};

/// A member without a leader starts a pre-vote after one to two times this delay.
const ELECTION_DELAY: Duration = Duration::from_millis(200);
/// A longer failure timeout raises that delay up to this. The longest timeout, a failover whose successor cannot
/// win and the election after it must together take under 2 s.
const ELECTION_DELAY_MAX: Duration = Duration::from_millis(300);
/// A member waits this much longer, which exceeds the others' random part, if it is draining or
/// degraded, or another one campaigns.
const EXTRA_ELECTION_DELAY: Duration = Duration::from_millis(300);
/// At start-up, the other members leave this long to the preferred leader.
const STARTUP_ELECTION_DELAY: Duration = Duration::from_millis(800);
/// A suspicion was false if the leader is heard within this time, about what a failover takes.
const FALSE_SUSPICION_WINDOW: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Liveness {
    /// The highest term whose leader was heard, and when it last was, on the [`PeerMonitor`]'s clock.
    watched_term: Term,
    last_contact: Timestamp,
    /// The last term whose leader was silent, and the time on the same clock, until it is heard again.
    suspicion: Option<(Term, Timestamp)>,
    pub false_suspicion_count: u64,
    /// The last term that this member left by pushing its vote.
    abandoned_term: Option<Term>,
    /// When the leader of that term was last found to lead the next one, on the same clock.
    false_vote_time: Option<Timestamp>,
    /// The term for which `election_time` was drawn.
    election_term: Term,
    election_time: Option<Timestamp>,
    /// The cause of the next election that this member wins.
    pub election_cause: ElectionCause,
}

impl Liveness {
    pub fn new(member: &Member, now: Timestamp) -> Liveness {
        let is_preferred = member.get_preferred_leader() == Some(member.get_id().node);
        let delay = if is_preferred { Duration::ZERO } else { STARTUP_ELECTION_DELAY };
        let election_time = Some(now + delay + get_extra_delay(member, false));
        Liveness { election_term: member.get_term(), election_time, ..Liveness::default() }
    }

    /// Records a heartbeat or append from the owner of `term`, whether or not it is still current.
    pub fn record_leader_contact(&mut self, term: Term, peers: &PeerMonitor) {
        let time = peers.get_time();
        if let Some((_, suspected_at)) = self.suspicion.take_if(|suspicion| suspicion.0 == term)
            && time.duration_since(suspected_at) < FALSE_SUSPICION_WINDOW
        {
            self.false_suspicion_count += 1;
        }
        if let Some(abandoned_term) = self.abandoned_term.take_if(|abandoned| term > *abandoned)
            && abandoned_term.get_owner() == term.get_owner()
        {
            self.false_vote_time = Some(time);
        }
        if term >= self.watched_term {
            (self.watched_term, self.last_contact) = (term, time);
        }
    }

    /// Starts a failover if the leader's node is suspected, or runs but has left the lane. A vote
    /// takes this member out of the leader's term, so a suspicion needs a second observer.
    pub fn poll_leader(
        &mut self,
        context: &HostContext,
        member: &mut Member,
        output: &mut MemberOutput,
    ) {
        let Some(leader) = member.get_leader().filter(|_| !member.is_leader()) else { return };
        let HostContext { peers, health, .. } = context;
        let has_left = peers.has_left_lane(leader, member.get_lane(), self.last_contact);
        // A new leader's first report may still be under way, and a removed member gets no heartbeats.
        let is_lane_silent =
            peers.get_time() >= self.last_contact + ELECTION_DELAY.max(peers.get_timeout());
        let suspicion = peers
            .find_suspicion(leader)
            .filter(|_| is_lane_silent || peers.find_report(leader).is_some());
        let confirmation =
            suspicion.and_then(|_| peers.find_confirmation(leader, member.get_members()));
        let is_confirmed =
            has_left || confirmation >= Some(self.select_required_confirmation(context));
        let is_silent = is_lane_silent || suspicion == Some(Suspicion::Silent);
        if !is_confirmed && !is_silent {
            return;
        }
        if !member.is_leaderless() {
            self.suspicion = is_silent.then_some((member.get_term(), peers.get_time()));
            self.election_cause = ElectionCause::Failover;
        }
        let own_node = member.get_id().node;
        // A member that is catching up cannot win: no vote carries its whole backlog.
        let successor = member.select_failover_successor(|node| match node == own_node {
            true => (peers.is_own_node_catching_up(), health.is_degraded()),
            false => (
                peers.is_catching_up(node),
                peers.is_degraded(node) || peers.find_suspicion(node).is_some(),
            ),
        });
        let successor = successor.filter(|_| is_confirmed);
        if let Some(successor) = successor.filter(|&node| node != own_node && member.is_voter()) {
            let (lane, timeout) = (member.get_lane(), peers.get_timeout());
            tracing::info!(%lane, %leader, %successor, ?suspicion, has_left, ?timeout, "vote pushed");
            self.abandoned_term = Some(member.get_term());
        }
        member.suspect_leader(successor, output);
    }

    /// A vote that no other member follows costs a re-election, so a member that may be wrong needs better evidence.
    fn select_required_confirmation(&self, context: &HostContext) -> Confirmation {
        let HostContext { peers, health, .. } = context;
        if self.false_vote_time.is_some_and(|time| peers.get_time() < time + FORGETTING_INTERVAL) {
            Confirmation::Member
        } else if health.is_degraded()
            || peers.is_own_node_catching_up()
            || health.get_lateness() > peers.get_timeout_min()
        {
            Confirmation::LocalObserver
        } else {
            Confirmation::OtherPeerHeard
        }
    }

    /// Starts a pre-vote if the lane has had no leader for the election delay.
    pub fn poll_election(
        &mut self,
        now: Timestamp,
        context: &mut HostContext,
        member: &mut Member,
        output: &mut MemberOutput,
    ) {
        if !member.is_leaderless() {
            self.election_time = None;
            return;
        }
        // A new term means that an election is under way, so it gets a full delay to finish.
        let has_new_term = self.election_term != member.get_term();
        let sync_delay = self.compute_sync_delay(context, member.get_term());
        let is_due =
            !has_new_term && self.election_time.is_some_and(|time| now >= time + sync_delay);
        if is_due {
            member.start_pre_vote(output);
        }
        if is_due || has_new_term || self.election_time.is_none() {
            // Under overload, a running candidate needs longer to receive its votes.
            let is_candidate_running = has_new_term
                && member.get_term() > self.watched_term
                && context.peers.find_suspicion(member.get_term().get_owner())
                    != Some(Suspicion::Silent);
            let delay = context.peers.get_timeout().clamp(ELECTION_DELAY, ELECTION_DELAY_MAX)
                + get_extra_delay(member, context.health.is_degraded() || is_candidate_running);
            self.election_term = member.get_term();
            self.election_time =
                Some(now + delay + ELECTION_DELAY.mul_f64(context.random.random()));
        }
    }

    /// Returns the further time that another member's campaign for `term` gets while its node is late.
    /// It is limited by this node's own syncs, so only a much faster member replaces a candidate.
    fn compute_sync_delay(&self, context: &HostContext, term: Term) -> Duration {
        let report = context.peers.find_live_report(term.get_owner());
        let lateness_us =
            report.filter(|_| term > self.watched_term).map_or(0, |report| report.lateness_us);
        2 * Duration::from_micros(lateness_us.into()).min(2 * context.last_sync_wait)
    }
}

fn get_extra_delay(member: &Member, has_reason: bool) -> Duration {
    let is_reluctant = has_reason || member.is_draining(member.get_id().node);
    if is_reluctant { EXTRA_ELECTION_DELAY } else { Duration::ZERO }
}
