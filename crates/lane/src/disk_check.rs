//! Decides whether a restarted node's disk still holds every vote and entry that the node has
//! confirmed.
//!
//! Until the check ends, the node neither votes, confirms entries nor writes. It asks its
//! *recovery peers*: its lane peers, the aggregators and some replicas of each region.
//!
//! - A copy never votes under its old incarnation. It takes a new one as soon as one of its lanes has
//!   a majority without it, and stays unchanged until then, so that the operator can restore it.
//! - A directory that was never used counts as a copy, unless it is an initial member of the generation.
//! - If a recovery peer saw the node claim more records than the disk has, the disk was rolled back in
//!   place. The node takes a new incarnation.
//! - Otherwise it votes once a quorum of recovery peers has answered; see [`DiskCheck::has_quorum`]. No
//!   timeout replaces those answers. While a member of the lane is away, one of them must come from a
//!   *witness*: an aggregator or a replica that has followed the lane to about the end of this disk.
//!
//! In every case the node then helps to elect only logs that hold the recovery peers' committed frontiers.
//! For [`LONGEST_LOG_TIMEOUT`] it requires the longest log of its peers too: an entry is acknowledged
//! before any member records its commit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use lanecast_protocol::{
    ClusterConfig, Endpoint, LaneId, LogEnd, LogIndex, MemberProbeReply, NodeConfig, NodeId,
    Outbox, RecoveryProbeReply, Role, SyncedRecords, Term, Timestamp, VoterStatus,
};

use crate::LaneRecovery;
use crate::consensus::Member;

const REQUEST_INTERVAL: Duration = Duration::from_millis(50);
/// How long a node that has its quorum still waits for the other recovery peers, from its start.
const OPTIONAL_PEER_TIMEOUT: Duration = Duration::from_millis(700);
/// The time for the holder of the longest log to be elected. It may have failed since its answer.
pub const LONGEST_LOG_TIMEOUT: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// How far a witness may be behind the disk's last order point: twice the longest interval at which a
/// replica stores its frontiers.
const WITNESS_LAG_MAX: Duration = Duration::from_secs(4);
const REGION_REPLICA_COUNT_MAX: usize = 3;

/// Whether the data directory is an initial member of the node's generation. It is set once that is known,
/// before any recovery peer can answer.
pub type InitialMemberFlag = Arc<OnceLock<bool>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskOrigin {
    /// The directory is the one in which the node last ran.
    Same,
    /// The node has never run in the directory.
    Unused,
    Copy,
    /// The directory was empty or damaged, or has been rolled back in place.
    Lost,
}

pub struct DiskCheck {
    origin: DiskOrigin,
    initial_member_flag: InitialMemberFlag,
    synced_records: SyncedRecords,
    nonce: u64,
    /// The aggregators and replicas, each with whether it has answered.
    observers: BTreeMap<Endpoint, bool>,
    /// The highest index of each lane among the observers that can be witnesses.
    witnessed_indexes: BTreeMap<LaneId, LogIndex>,
    /// [`WITNESS_LAG_MAX`] in entries, of which a round has at most one.
    witness_lag_count: u64,
    /// The latest answer of each lane node.
    peer_answers: BTreeMap<NodeId, Vec<MemberProbeReply>>,
    frontiers: BTreeMap<LaneId, LogEnd>,
    next_request: Timestamp,
    next_warning: Timestamp,
    optional_peer_deadline: Timestamp,
}

impl DiskCheck {
    /// `nonce` is random, so that replies to an earlier process are ignored.
    pub fn new(recovery: &LaneRecovery, nonce: u64, now: Timestamp) -> DiskCheck {
        DiskCheck {
            origin: recovery.get_disk_origin(),
            initial_member_flag: recovery.get_initial_member_flag(),
            synced_records: recovery.synced_records,
            nonce,
            observers: BTreeMap::new(),
            witnessed_indexes: BTreeMap::new(),
            witness_lag_count: 0,
            peer_answers: BTreeMap::new(),
            frontiers: BTreeMap::new(),
            next_request: now,
            next_warning: now + WARNING_INTERVAL,
            optional_peer_deadline: now + OPTIONAL_PEER_TIMEOUT,
        }
    }

    /// Selects the aggregators and replicas to ask. Call it before [`DiskCheck::poll`].
    pub fn update_config(&mut self, config: &ClusterConfig, node: &NodeConfig) {
        self.witness_lag_count =
            WITNESS_LAG_MAX.div_duration_f64(config.get_round_duration()) as u64;
        let mut replica_counts = vec![0; config.regions.len()];
        let replicas = config.rank_endpoints_for_node(Role::Replica, node).into_iter();
        let replicas = replicas.filter(|replica| {
            let replica_count = &mut replica_counts[config.get_region_index(replica.node)];
            *replica_count += 1;
            *replica_count <= REGION_REPLICA_COUNT_MAX
        });
        let observers = replicas.chain(config.rank_endpoints_for_node(Role::Aggregator, node));
        let add_state = |observer| (observer, self.observers.get(&observer) == Some(&true));
        self.observers = observers.map(add_state).collect();
    }

    /// Asks the recovery peers, and returns the conclusion once there is one. `members` are the node's
    /// members that have not retired.
    pub fn poll(
        &mut self,
        now: Timestamp,
        members: &[&Member],
        outbox: &mut Outbox,
    ) -> Option<DiskOrigin> {
        if self.origin == DiskOrigin::Unused && self.initial_member_flag.get() == Some(&false) {
            self.origin = DiskOrigin::Copy;
        }
        let peers: BTreeSet<NodeId> =
            members.iter().flat_map(|member| member.iter_peers()).collect();
        if now >= self.next_request {
            self.send_requests(now, &peers, outbox);
        }
        let is_finished = match self.origin {
            DiskOrigin::Lost => true,
            DiskOrigin::Unused if self.initial_member_flag.get().is_none() => false,
            DiskOrigin::Copy if !members.is_empty() => {
                members.iter().any(|member| self.has_other_majority(member))
            }
            DiskOrigin::Same | DiskOrigin::Unused | DiskOrigin::Copy => {
                let has_all_answers = self.observers.values().all(|&has_answered| has_answered)
                    && peers.iter().all(|peer| self.peer_answers.contains_key(peer));
                members.iter().all(|member| self.has_quorum(member))
                    && (has_all_answers || now >= self.optional_peer_deadline)
            }
        };
        if !is_finished && now >= self.next_warning {
            self.next_warning = now + WARNING_INTERVAL;
            self.log_blocker();
        }
        is_finished.then_some(self.origin)
    }

    pub fn handle_probe_reply(
        &mut self,
        source: Endpoint,
        nonce: u64,
        probe_reply: RecoveryProbeReply,
    ) {
        if nonce != self.nonce {
            return;
        }
        let is_in_place = matches!(self.origin, DiskOrigin::Same | DiskOrigin::Unused)
            && (self.origin, self.initial_member_flag.get()) != (DiskOrigin::Unused, Some(&false));
        if probe_reply.record_count > self.synced_records.record_count && is_in_place {
            let (published_count, record_count) =
                (probe_reply.record_count, self.synced_records.record_count);
            tracing::warn!(recovery_peer = %source.node, published_count, record_count, "the disk is old");
            self.origin = DiskOrigin::Lost;
        }
        // An aggregator that has had no mark of this node knows only what the other members told it.
        let may_witness = source.role == Role::Replica
            || (source.role == Role::Aggregator && probe_reply.record_count > 0);
        for (lane, frontier) in probe_reply.frontiers {
            if may_witness && frontier.index > LogIndex(0) {
                let index = self.witnessed_indexes.entry(lane).or_default();
                *index = frontier.index.max(*index);
            }
            let known = self.frontiers.entry(lane).or_default();
            *known = frontier.max(*known);
        }
        if source.role == Role::Lane {
            self.peer_answers.insert(source.node, probe_reply.member_terms);
        } else if let Some(has_answered) = self.observers.get_mut(&source) {
            *has_answered = true;
        }
    }

    /// Returns whether the node is known to need a new incarnation.
    pub fn is_disk_unreliable(&self) -> bool {
        matches!(self.origin, DiskOrigin::Copy | DiskOrigin::Lost)
    }

    pub fn get_frontier(&self, lane: LaneId) -> LogEnd {
        self.frontiers.get(&lane).copied().unwrap_or_default()
    }

    /// Returns the most up-to-date log among the peers that can be elected.
    pub fn find_longest_log(&self, lane: LaneId) -> LogEnd {
        let answers = self.iter_answers(lane).map(|(_, answer)| answer);
        let voters = answers.filter(|answer| answer.voter_status != VoterStatus::NonVoter);
        voters.map(|answer| answer.last).max().unwrap_or_default()
    }

    /// All are asked again: a peer's voter status changes, and an observer may become a witness.
    fn send_requests(&mut self, now: Timestamp, peers: &BTreeSet<NodeId>, outbox: &mut Outbox) {
        // After a pause of this process, the recovery peers' timeout restarts.
        let delay = now.duration_since(self.next_request);
        if delay > REQUEST_INTERVAL {
            self.optional_peer_deadline = self.optional_peer_deadline + delay;
        }
        self.next_request = now + REQUEST_INTERVAL;
        let peers = peers.iter().map(|&node| Endpoint { node, role: Role::Lane });
        for recovery_peer in peers.chain(self.observers.keys().copied()) {
            let (nonce, incarnation) = (self.nonce, self.synced_records.incarnation);
            outbox.send_recovery_probe(recovery_peer, nonce, incarnation);
        }
    }

    fn iter_answers(&self, lane: LaneId) -> impl Iterator<Item = (NodeId, &MemberProbeReply)> {
        self.peer_answers.iter().filter_map(move |(&node, answers)| {
            Some((node, answers.iter().find(|answer| answer.lane == lane)?))
        })
    }

    /// Returns whether the peers that vote already are a majority of the voters in one of their logs.
    fn has_other_majority(&self, member: &Member) -> bool {
        let answers = self.iter_answers(member.get_lane());
        let voters: BTreeMap<_, _> = answers
            .filter(|(_, answer)| answer.voter_status == VoterStatus::CheckedVoter)
            .collect();
        let is_voting = |node: &NodeId| voters.contains_key(node);
        voters.values().any(|answer| is_node_majority(answer.voter_nodes.iter(), is_voting))
    }

    /// A lane keeps committing while another one stalls the order. Replicas do not follow it there, so
    /// the rounds after the log's last order point, of at most one entry each, do not count.
    fn has_witness(&self, member: &Member) -> bool {
        let (last, point) = (member.get_log().get_last(), member.get_log().find_last_order_point());
        let end_index = last.id.index.0.saturating_sub(last.round.0.saturating_sub(point.round.0));
        (self.witnessed_indexes.get(&member.get_lane()))
            .is_some_and(|index| index.0.saturating_add(self.witness_lag_count) >= end_index)
    }

    /// Returns whether `member` has enough probe replies to vote. A lane that runs without it, or
    /// whose members have held no election, depends on nothing that it may have forgotten. Otherwise
    /// it needs the processes without which nothing is delivered: a majority of the lane, an
    /// aggregator and a replica. A member that is away may hold what it forgot, so a witness must
    /// then answer in its place.
    fn has_quorum(&self, member: &Member) -> bool {
        let (lane, own_node) = (member.get_lane(), member.get_id().node);
        let has_answered = |node: &NodeId| {
            *node == own_node || self.iter_answers(lane).any(|(peer, _)| peer == *node)
        };
        let voter_nodes = member.get_log().get_weighted_voters().iter().map(|voter| &voter.node);
        let has_lane_majority = is_node_majority(voter_nodes, has_answered)
            || is_node_majority(member.get_members().iter(), has_answered);
        let terms = self.iter_answers(lane).map(|(_, answer)| answer.term);
        let is_new_lane = terms.chain([member.get_term()]).all(|term| term == Term::default());
        let has_observers = [Role::Aggregator, Role::Replica].into_iter().all(|role| {
            let mut observers = self.observers.iter().filter(|(observer, _)| observer.role == role);
            observers.clone().next().is_none() || observers.any(|(_, &has_answered)| has_answered)
        });
        let is_confirmed = match member.iter_peers().all(|peer| has_answered(&peer)) {
            true => is_new_lane || has_observers,
            false => has_observers && (is_new_lane || self.has_witness(member)),
        };
        self.has_other_majority(member) || (has_lane_majority && is_confirmed)
    }

    fn log_blocker(&self) {
        let lane_peers = Vec::from_iter(self.peer_answers.keys().map(|node| node.0));
        if self.origin == DiskOrigin::Copy {
            tracing::error!(
                ?lane_peers,
                "the data directory is a copy, or an unused one of a cluster that has run, and its \
                 lanes have no majority without it; to continue from a backup, run `lanecast restore`. \
                 If that has run and most members are empty or copies, run `lanecast lane recover` on \
                 the member with the latest log"
            );
        } else {
            tracing::warn!(
                ?lane_peers,
                "waiting for answers from a majority of each lane, an aggregator and a replica; and \
                 from all members, unless one of those two has followed the lane until it stopped"
            );
        }
    }
}

pub(crate) fn is_node_majority<'a>(
    nodes: impl ExactSizeIterator<Item = &'a NodeId>,
    is_counted: impl Fn(&NodeId) -> bool,
) -> bool {
    let node_count = nodes.len();
    nodes.filter(|node| is_counted(node)).count() > node_count / 2
}
