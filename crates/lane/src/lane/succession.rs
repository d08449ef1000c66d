//! How a leader ends its term: by a transfer, a re-election or a resignation, and the rounds that it closes in
//! advance to cover the change.

use std::time::Duration;

use lanecast_protocol::{
    ConsensusMessage, ElectionCause, LogIndex, MemberId, NodeId, Term, Timestamp,
};

use super::Lane;
use super::leadership::Leadership;
use super::successor::Candidates;
use crate::host_context::HostContext;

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
    /// `follower` has entered the leaderless `term`. A failover would have deposed the leader by `deadline`. It has
    /// no majority if `index`, the leader's last entry at that news, commits.
    Contested { follower: MemberId, term: Term, deadline: Timestamp, index: LogIndex },
    /// The change takes effect once the leader's log is synced through this index.
    Started(TermChange, LogIndex),
}

impl Lane {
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
        let (deadline, index) = match *succession {
            Succession::None => (
                now + context.get_longest_round_trip(&self.member),
                self.member.get_log().get_last().id.index,
            ),
            Succession::Contested { deadline, index, .. } => (deadline, index),
            Succession::Started(..) => return,
        };
        *succession = Succession::Contested { follower, term, deadline, index };
    }

    /// Returns the change that is due.
    fn select_term_change(&self, now: Timestamp, context: &HostContext) -> Option<TermChange> {
        let leadership = self.leadership.as_ref()?;
        let voted_node = match leadership.succession {
            Succession::Started(..) => return None,
            Succession::None => None,
            Succession::Contested { follower, term, deadline, index } => {
                let (owner, peers) = (term.get_owner(), &context.peers);
                let has_failover_failed = self.member.get_log().get_commit_index() >= index
                    || self.member.find_follower(owner).is_none()
                    || peers.is_suspicion_credible(owner);
                if now >= deadline && has_failover_failed {
                    return Some(TermChange::Reelection { follower, term });
                }
                // This leader's input may be late, and its campaign would then depose a working successor.
                if now >= deadline + peers.get_timeout() + 2 * context.ticks.get_interval() {
                    return Some(TermChange::Transfer(owner, ElectionCause::Degraded));
                }
                Some(owner)
            }
        };
        let candidates = Candidates::new(now, self, leadership, context);
        let (successor, cause) = candidates.select_successor(voted_node)?;
        Some(TermChange::Transfer(successor, cause))
    }

    /// Starts the change that is due, and returns the time that it takes. The caller must close the
    /// rounds of that time with its next entry.
    pub(super) fn start_term_change(
        &mut self,
        now: Timestamp,
        context: &HostContext,
    ) -> Option<Duration> {
        let change = self.select_term_change(now, context)?;
        // The hold-off keeps the lane away. A clock fault ends for good once it has been corrected.
        self.was_deposed |= matches!(change, TermChange::Transfer(_, ElectionCause::Degraded))
            && !context.wall_clock.is_unconfirmed();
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
                        // The last entries would reach the successor later than it can get the other votes.
                        let election_time = context
                            .get_longest_round_trip(member)
                            .max(context.peers.get_timeout_min());
                        match replication.get_excess(successor, context) > election_time {
                            true => member.abandon_leadership(successor, output),
                            false => member.transfer_leadership(successor, output),
                        }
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
