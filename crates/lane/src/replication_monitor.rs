//! A leader's record of each member's progress, and the decisions on members that follow from it.
//!
//! Times are on the clock of the peer monitor, so a pause of the leader is not attributed to a
//! member.

use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lanecast_merge::is_majority;
use lanecast_protocol::{EntryId, LogIndex, MemberId, NodeId, Readiness, Timestamp};

use crate::consensus::{FollowerProgress, Member, MemberOutput};
use crate::estimators::QueueTimer;
use crate::host_context::HostContext;

/// A follower that syncs nothing for this long is probed.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// The most unanswered probes that are recorded per follower.
const PROBE_COUNT_MAX: usize = 32;
/// A leader resigns when its own disk, or a majority, has synced nothing for this long. Twice a
/// member's last wait is added, up to the maximum, so that overload is not mistaken for a failure. A new
/// leader has completed no wait, so the lateness of its connections counts as one. Twice the wait for the
/// member's last sync is added without a maximum: a disk that is slow completes syncs, and a stalled one does not.
const RESIGNATION_TIMEOUT: Duration = Duration::from_millis(800);
const RESIGNATION_TIMEOUT_MAX: Duration = Duration::from_secs(5);
/// The last wait of a follower that has sent no message for this long is not added. An election among slow
/// disks takes seconds, so this is as long as still lets gateways answer `unavailable` within 2 s.
const SILENCE_MAX: Duration = Duration::from_millis(1500);
/// A leader resigns when its own disk is this far behind the commits, which bounds its memory. While the
/// fleet is late, the limit is `RESIGNATION_TIMEOUT_MAX`: under overload, a successor's disk is no faster.
const DISK_LAG_MAX: Duration = Duration::from_secs(1);
/// A member has caught up while its replies are no further behind than this, or than its round trip
/// and `CAUGHT_UP_EXCESS`.
const CAUGHT_UP_LAG: Duration = Duration::from_millis(300);
const CAUGHT_UP_EXCESS: Duration = Duration::from_millis(200);

struct MemberRecord {
    node: NodeId,
    synced_index: LogIndex,
    /// How far a follower with fragments has synced its backlog.
    backlog_index: Option<LogIndex>,
    round_trip: Duration,
    /// What the follower stated with its highest synced index.
    readiness: Readiness,
    /// Times the leader's entries until the member has synced them and replied.
    timer: QueueTimer,
    advanced_at: Timestamp,
    probed_at: Timestamp,
    /// The last index that was sent before each unanswered probe.
    probe_indexes: VecDeque<LogIndex>,
}

/// The state of one leadership. Every `member` argument is its leader.
pub struct ReplicationMonitor {
    records: Vec<MemberRecord>,
    round_duration: Duration,
    /// The last index of the log at the election.
    inherited_index: LogIndex,
}

/// Returns about how long the entries after `start_index` and through `end_index` took to append.
pub fn estimate_lag(
    start_index: LogIndex,
    end_index: LogIndex,
    round_duration: Duration,
) -> Duration {
    round_duration * u32::try_from(end_index.0.saturating_sub(start_index.0)).unwrap_or(u32::MAX)
}

/// Returns how far the replies of a member that has caught up may be behind the leader's log.
pub fn compute_caught_up_lag(round_trip: Duration) -> Duration {
    CAUGHT_UP_LAG.max(round_trip + CAUGHT_UP_EXCESS)
}

/// Returns the voter that a move is to remove after the addition of `learner`.
pub fn find_replaced_voter(
    member: &Member,
    learner: NodeId,
    ranks: &BTreeMap<NodeId, usize>,
) -> Option<NodeId> {
    let nodes = member.get_log().get_voters().iter().map(|voter| voter.node);
    let new_nodes = nodes.clone().chain([learner]);
    let candidates = nodes.filter(|&node| is_replaced(node, new_nodes.clone(), member, ranks));
    candidates.min_by_key(|node| ranks.get(node) != ranks.get(&learner))
}

/// Returns whether `node` is not a member, and another of `voter_nodes` has its rank.
///
/// Of two concurrent moves, only the one whose new voter has been added may end. The other's old
/// voter may be the last one of its region.
fn is_replaced(
    node: NodeId,
    mut voter_nodes: impl Iterator<Item = NodeId>,
    member: &Member,
    ranks: &BTreeMap<NodeId, usize>,
) -> bool {
    !member.get_members().contains(&node)
        && ranks.get(&node).is_none_or(|rank| {
            voter_nodes.any(|other| other != node && ranks.get(&other) == Some(rank))
        })
}

impl ReplicationMonitor {
    pub fn new(round_duration: Duration, inherited_index: LogIndex) -> ReplicationMonitor {
        ReplicationMonitor { records: Vec::new(), round_duration, inherited_index }
    }

    /// Keeps one record per member, notes their progress, and probes the followers that make none.
    pub fn update_records(
        &mut self,
        context: &HostContext,
        member: &mut Member,
        output: &mut MemberOutput,
    ) {
        let time = context.peers.get_time();
        let (own_node, last_index) = (member.get_id().node, member.get_log().get_last().id.index);
        self.records.retain(|record| {
            record.node == own_node || member.find_follower(record.node).is_some()
        });
        for node in member.get_followers().iter().map(|follower| follower.node).chain([own_node]) {
            if self.find_record(node).is_none() {
                self.records.push(MemberRecord {
                    node,
                    synced_index: LogIndex(0),
                    backlog_index: None,
                    round_trip: Duration::ZERO,
                    readiness: Readiness::CopyingIds,
                    timer: QueueTimer::default(),
                    advanced_at: time,
                    probed_at: time,
                    probe_indexes: VecDeque::new(),
                });
            }
        }
        for record in &mut self.records {
            let follower = member.find_follower(record.node);
            let own_index = member.get_log().get_synced_index();
            let synced_index = follower.map_or(own_index, |follower| follower.synced_index);
            let backlog = follower.and_then(|follower| follower.backlog.as_ref());
            let backlog_index = backlog.map(|backlog| backlog.synced_index);
            if synced_index > record.synced_index
                || synced_index == last_index
                || backlog_index > record.backlog_index
            {
                record.advanced_at = time;
            }
            (record.synced_index, record.backlog_index) = (synced_index, backlog_index);
            record.round_trip = context.get_round_trip_to(record.node);
            record.timer.record_progress(time, last_index.0, synced_index.0);
            if time.duration_since(record.advanced_at.max(record.probed_at)) >= PROBE_INTERVAL {
                record.probed_at = time;
                if record.probe_indexes.len() == PROBE_COUNT_MAX {
                    record.probe_indexes.pop_front();
                }
                record.probe_indexes.extend(follower.map(FollowerProgress::get_sent_index));
                member.probe_follower(record.node, output);
            }
        }
    }

    /// Records what `follower` stated with its reply for `index`, before `member` handles it.
    pub fn record_readiness(
        &mut self,
        follower: MemberId,
        index: LogIndex,
        readiness: Readiness,
        member: &Member,
    ) {
        if let Some(record) = self.records.iter_mut().find(|record| record.node == follower.node)
            && index >= member.get_synced_index_of(follower)
        {
            record.readiness = readiness;
        }
    }

    /// Records a `Rejected` from `node`, whose log ends at `last`, and returns whether it calls for a rewind.
    /// It does not if it answers a probe that followed `last`: the later appends are still under way.
    pub fn record_rejection(&mut self, node: NodeId, last: EntryId, member: &Member) -> bool {
        let record = self.records.iter_mut().find(|record| record.node == node);
        let (Some(record), Some(follower)) = (record, member.find_follower(node)) else {
            return true;
        };
        record.probe_indexes.retain(|&index| index >= last.index);
        let is_complete =
            record.probe_indexes.pop_front() == Some(last.index) && member.get_log().contains(last);
        if !is_complete {
            record.probe_indexes.clear();
        }
        !is_complete || follower.get_sent_index() <= last.index
    }

    fn find_record(&self, node: NodeId) -> Option<&MemberRecord> {
        self.records.iter().find(|record| record.node == node)
    }

    pub fn get_readiness(&self, node: NodeId) -> Readiness {
        self.find_record(node).map_or(Readiness::CopyingIds, |record| record.readiness)
    }

    /// Returns the time by which `node` syncs an entry later than a healthy member, which takes its
    /// round trip and defers its reply until its next tick.
    pub fn get_excess(&self, node: NodeId, context: &HostContext) -> Duration {
        let wait = self.find_record(node).map_or(Duration::ZERO, |record| record.timer.get_wait());
        wait.saturating_sub(context.get_round_trip_to(node) + context.ticks.get_interval())
    }

    pub fn find_resignation_reason(
        &self,
        context: &HostContext,
        member: &Member,
    ) -> Option<&'static str> {
        let (peers, log) = (&context.peers, member.get_log());
        let is_syncing = |voter: MemberId| {
            self.find_record(voter.node).is_some_and(|record| {
                let lateness = peers.get_round_trip_lateness(voter.node);
                let is_silent = voter != member.get_id()
                    && peers.get_silence_duration(voter.node) >= SILENCE_MAX;
                let wait =
                    if is_silent { Duration::ZERO } else { record.timer.get_completed_wait() };
                let timeout = RESIGNATION_TIMEOUT + 2 * wait.max(lateness);
                let sync_wait = match voter == member.get_id() {
                    true => context.last_sync_wait,
                    false => peers.get_sync_wait(voter.node),
                };
                let replier =
                    member.find_follower(voter.node).and_then(FollowerProgress::get_member_id);
                replier.is_none_or(|id| id == voter)
                    && peers.get_time().duration_since(record.advanced_at)
                        < timeout.min(RESIGNATION_TIMEOUT_MAX) + 2 * sync_wait
            })
        };
        // The entries that a vote carried were committed before they reached this disk.
        let start_index = log.get_synced_index().max(self.inherited_index);
        let disk_lag = estimate_lag(start_index, log.get_commit_index(), self.round_duration);
        let disk_lag_max =
            if peers.is_fleet_late() { RESIGNATION_TIMEOUT_MAX } else { DISK_LAG_MAX };
        if !is_syncing(member.get_id()) || disk_lag > disk_lag_max {
            Some("disk_stalled")
        } else {
            (!is_majority(log.get_weighted_voters(), is_syncing)).then_some("no_majority")
        }
    }

    /// Returns whether `node` is a voter whose log holds the change that made it one, and nearly all
    /// that is committed.
    pub fn can_lead(&self, member: &Member, node: NodeId) -> bool {
        let log = member.get_log();
        let (change_index, voters) = log.get_membership_at(log.get_last().id.index);
        member.find_follower(node).is_some_and(|follower| {
            follower.get_member_id().is_some_and(|id| voters.contains(&id))
                && follower.synced_index >= change_index
                && self.has_caught_up(node, follower.synced_index, log.get_commit_index())
        })
    }

    /// Returns a member that is a learner and has caught up. One that is to replace the voter of
    /// another node also needs all IDs, and a cluster file that lists it.
    ///
    /// A vacancy is only for a member whose rank has no voter. Any other would give its region two.
    /// A common voter of a move waits for its end: without the joint configuration, the move's region would
    /// hold half of the voters.
    pub fn find_promotable(
        &self,
        member: &Member,
        ranks: &BTreeMap<NodeId, usize>,
    ) -> Option<NodeId> {
        let (voters, members) = (member.get_log().get_voters(), member.get_members());
        let is_promotable = |follower: &&FollowerProgress| {
            let node = follower.node;
            follower.get_member_id().is_some_and(|id| !voters.contains(&id))
                && members.contains(&node)
                && follower.is_incarnation_current()
                && !member.get_log().is_common_voter(node)
                && self.has_caught_up(
                    node,
                    follower.synced_index,
                    member.get_log().get_last().id.index,
                )
                && (voters.iter().any(|voter| voter.node == node)
                    || match voters.len().cmp(&members.len()) {
                        Ordering::Less => {
                            voters.iter().all(|voter| ranks.get(&voter.node) != ranks.get(&node))
                        }
                        Ordering::Equal => self.get_readiness(node) >= Readiness::Draining,
                        Ordering::Greater => false,
                    })
        };
        member.get_followers().iter().find(is_promotable).map(|learner| learner.node)
    }

    /// Returns the voter that a move replaces, once a majority of the others has caught up, and each
    /// of those has all IDs.
    pub fn find_removable(
        &self,
        member: &Member,
        ranks: &BTreeMap<NodeId, usize>,
    ) -> Option<NodeId> {
        let voters = Some(member.get_log().get_voters()).filter(|_| member.has_surplus_voter())?;
        let nodes = voters.iter().map(|voter| voter.node);
        let candidates = voters.iter().copied().filter(|&voter| {
            voter != member.get_id()
                && is_replaced(voter.node, nodes.clone(), member, ranks)
                && self.can_change_voter(member, voter.node)
        });
        let removable = candidates.min_by_key(|&voter| {
            (member.get_log().is_common_voter(voter.node), member.get_synced_index_of(voter))
        })?;
        let others: Vec<_> = voters.iter().copied().filter(|&voter| voter != removable).collect();
        let has_caught_up = |voter| self.has_voter_caught_up(member, voter);
        let is_copying = |&voter: &MemberId| {
            voter != member.get_id()
                && has_caught_up(voter)
                && self.get_readiness(voter.node) == Readiness::CopyingIds
        };
        (is_majority(&others, has_caught_up) && !others.iter().any(is_copying))
            .then_some(removable.node)
    }

    /// A change of a common voter first ends the joint configuration. Returns false if `node` is one, and
    /// the voters that have caught up would then be no quorum.
    fn can_change_voter(&self, member: &Member, node: NodeId) -> bool {
        let log = member.get_log();
        !log.is_common_voter(node)
            || is_majority(log.get_voters(), |voter| self.has_voter_caught_up(member, voter))
    }

    fn has_voter_caught_up(&self, member: &Member, voter: MemberId) -> bool {
        let last_index = member.get_log().get_last().id.index;
        self.has_caught_up(voter.node, member.get_synced_index_of(voter), last_index)
    }

    fn has_caught_up(&self, node: NodeId, synced_index: LogIndex, end_index: LogIndex) -> bool {
        let record = self.find_record(node);
        let round_trip = record.map_or(Duration::ZERO, |record| record.round_trip);
        synced_index > LogIndex(0)
            && record.is_none_or(|record| record.backlog_index.is_none())
            && estimate_lag(synced_index, end_index, self.round_duration)
                <= compute_caught_up_lag(round_trip)
    }
}
