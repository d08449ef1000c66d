//! Decides whether a restarted node's disk still holds every vote and entry that the node has
//! confirmed.
//!
//! Until the check ends, the node neither votes, confirms entries nor writes. It asks its
//! *recovery peers*: its lane peers, the aggregators and some replicas of each region.
//!
//! - A copy never votes under its old incarnation. It takes a new one as soon as one of its lanes has
//!   a majority without it, and stays unchanged until then, so that the operator can restore it.
//! - A directory that was never used counts as a copy, unless it is an initial member of the generation.
//! - If the [`DiskProof`] or a recovery peer states more records than the disk has, the disk was rolled
//!   back in place. The node takes a new incarnation.
//! - A disk that matches its proof votes once a quorum of recovery peers has answered; see
//!   [`DiskCheck::has_quorum`]. Those answers catch the rollback of a machine together with its memory.
//! - Without a proof, as after a reboot, each lane must also pass its [`PeerCheck`], or the operator
//!   must confirm the disk. No timeout replaces that.
//!
//! In every case the node then helps to elect only logs that hold the recovery peers' committed frontiers.

mod peer_check;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use lanecast_protocol::{
    ClusterConfig, ConsensusMessage, Endpoint, Incarnation, LaneId, LaneMessage, LogEnd, MemberId,
    MemberProbeReply, NodeConfig, NodeId, Outbox, Readiness, RecoveryProbeReply, Role,
    SyncedRecords, Term, Timestamp, VoterStatus,
};

use self::peer_check::list_required_peers;
pub(crate) use self::peer_check::skip_elections;
pub use self::peer_check::{PeerAnswers, PeerCheck, compute_skipped_term};
use crate::LaneRecovery;
use crate::consensus::Member;

const REQUEST_INTERVAL: Duration = Duration::from_millis(50);
/// How long a node that has its quorum still waits for the other recovery peers, from its start.
const OPTIONAL_PEER_TIMEOUT: Duration = Duration::from_millis(700);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// The other replicas of a region are asked only after `OPTIONAL_PEER_TIMEOUT`.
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

/// What a process knows about its disk, for the next one. It is kept in memory that no rollback of the
/// disk affects, and that a reboot clears.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskProof {
    pub incarnation: Incarnation,
    /// The records that the process has seen synced. None of its votes, replies or marks needs more.
    pub record_count_min: u64,
    /// The records that it has queued. A disk with more has been used without this proof since.
    pub record_count_max: u64,
}

/// What a member without a proof adopts before it votes.
#[derive(Clone, Copy, Debug)]
pub struct PeerBound {
    pub term: Term,
    /// The least up-to-date log that it may help to elect.
    pub log_end: LogEnd,
    /// The least that gets its pre-vote. It is lower only if the holder of `log_end` cannot campaign.
    pub candidate_end: LogEnd,
}

pub struct DiskCheck {
    /// The proof that the process found, whether or not the disk matches it.
    proof: Option<DiskProof>,
    is_proven: bool,
    /// Whether the operator has stated to this process that the disk was not rolled back.
    is_confirmed: bool,
    peer_checks: BTreeMap<LaneId, PeerCheck>,
    origin: DiskOrigin,
    initial_member_flag: InitialMemberFlag,
    synced_records: SyncedRecords,
    nonce: u64,
    /// The aggregators and replicas, each with whether it has answered.
    observers: BTreeMap<Endpoint, bool>,
    /// The replicas that are not yet in `observers`.
    spare_replicas: Vec<Endpoint>,
    /// For each replica, its region, or its own index if fewer than three regions have replicas.
    replica_groups: BTreeMap<NodeId, usize>,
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
            proof: recovery.disk_proof,
            is_proven: recovery.is_disk_proven(),
            is_confirmed: false,
            peer_checks: BTreeMap::new(),
            origin: recovery.get_disk_origin(),
            initial_member_flag: recovery.get_initial_member_flag(),
            synced_records: recovery.synced_records,
            nonce,
            observers: BTreeMap::new(),
            spare_replicas: Vec::new(),
            replica_groups: BTreeMap::new(),
            peer_answers: BTreeMap::new(),
            frontiers: BTreeMap::new(),
            next_request: now,
            next_warning: now + WARNING_INTERVAL,
            optional_peer_deadline: now + OPTIONAL_PEER_TIMEOUT,
        }
    }

    /// Selects the aggregators and replicas to ask. Call it before [`DiskCheck::poll`].
    pub fn update_config(&mut self, config: &ClusterConfig, node: &NodeConfig) {
        let mut replica_counts = vec![0; config.regions.len()];
        let replicas = config.rank_endpoints_for_node(Role::Replica, node);
        let get_region = |replica: &Endpoint| config.get_region_index(replica.node);
        let has_three_regions = BTreeSet::from_iter(replicas.iter().map(get_region)).len() >= 3;
        let groups = replicas.iter().enumerate().map(|(index, replica)| {
            (replica.node, if has_three_regions { get_region(replica) } else { index })
        });
        self.replica_groups = groups.collect();
        let (replicas, spare_replicas): (Vec<_>, _) = replicas.into_iter().partition(|replica| {
            let replica_count = &mut replica_counts[config.get_region_index(replica.node)];
            *replica_count += 1;
            *replica_count <= REGION_REPLICA_COUNT_MAX
        });
        self.spare_replicas = spare_replicas;
        let observers =
            replicas.into_iter().chain(config.rank_endpoints_for_node(Role::Aggregator, node));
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
        let fences = self.evaluate_peer_checks(members);
        if now >= self.next_request {
            fences.into_iter().for_each(|(peer, fence)| outbox.send_message(peer, fence));
            // An old log may not name all voters.
            let later_voters = (members.iter()).flat_map(|member| {
                list_required_peers(member, &self.get_answers(member.get_lane()))
            });
            let all_peers = peers.iter().copied().chain(later_voters).collect();
            self.send_requests(now, &all_peers, outbox);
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
                members.iter().all(|member| self.has_quorum(member) && self.is_bounded(member))
                    && (has_all_answers || now >= self.optional_peer_deadline)
            }
        };
        if !is_finished && now >= self.next_warning {
            self.next_warning = now + WARNING_INTERVAL;
            self.log_blocker(members);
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
        for (lane, frontier) in probe_reply.frontiers {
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

    /// Returns the status of each member that is a voter according to its log.
    pub fn get_voter_status(&self) -> VoterStatus {
        match self.is_proven || self.is_confirmed {
            _ if self.is_disk_unreliable() => VoterStatus::NonVoter,
            true => VoterStatus::UncheckedVoter,
            false => VoterStatus::Unproven,
        }
    }

    pub fn get_proof(&self) -> Option<DiskProof> {
        self.proof
    }

    /// Takes the operator's statement in place of the peer checks. It cannot override a known rollback.
    pub fn confirm_disk(&mut self) {
        self.is_confirmed = true;
    }

    /// Returns what `member` must adopt, if anything. Requires a conclusion.
    pub fn find_peer_bound(&self, member: &Member) -> Option<PeerBound> {
        if self.is_proven || self.is_disk_unreliable() || member.is_retired() {
            return None;
        }
        // A confirmed disk leaves its term too, since the peers' checks rely on that.
        let term = compute_skipped_term(member, &self.get_answers(member.get_lane()));
        let log_end = self.find_required_end(member).filter(|_| !self.is_confirmed);
        let log_end = log_end.unwrap_or_default();
        let candidate_end =
            self.peer_checks.get(&member.get_lane()).map(PeerCheck::get_candidate_end);
        Some(PeerBound {
            term,
            log_end,
            candidate_end: candidate_end.unwrap_or_default().min(log_end),
        })
    }

    fn find_required_end(&self, member: &Member) -> Option<LogEnd> {
        self.peer_checks.get(&member.get_lane())?.get_required_end()
    }

    /// Returns whether `member` has forgotten nothing, or knows a bound of what it has forgotten.
    fn is_bounded(&self, member: &Member) -> bool {
        self.is_proven || self.is_confirmed || self.find_required_end(member).is_some()
    }

    /// Returns the messages that move the peers to their fences.
    fn evaluate_peer_checks(&mut self, members: &[&Member]) -> Vec<(Endpoint, LaneMessage)> {
        let mut messages = Vec::new();
        if self.get_voter_status() != VoterStatus::Unproven {
            return messages;
        }
        for member in members {
            let lane = member.get_lane();
            let mut check = self.peer_checks.remove(&lane).unwrap_or_default();
            for (node, term) in check.evaluate_answers(member, &self.get_answers(lane)) {
                let message = LaneMessage::Consensus {
                    lane,
                    synced_records: self.synced_records,
                    incarnation: member.get_id().incarnation,
                    readiness: Readiness::CopyingIds,
                    message: ConsensusMessage::NewerTerm { term, has_leader: false },
                };
                messages.push((Endpoint { node, role: Role::Lane }, message));
            }
            self.peer_checks.insert(lane, check);
        }
        messages
    }

    /// All are asked again, since their terms, logs and voter statuses change.
    fn send_requests(&mut self, now: Timestamp, peers: &BTreeSet<NodeId>, outbox: &mut Outbox) {
        // After a pause of this process, the recovery peers' timeout restarts.
        let delay = now.duration_since(self.next_request);
        if delay > REQUEST_INTERVAL {
            self.optional_peer_deadline = self.optional_peer_deadline + delay;
        }
        self.next_request = now + REQUEST_INTERVAL;
        if now >= self.optional_peer_deadline {
            self.observers.extend(self.spare_replicas.drain(..).map(|replica| (replica, false)));
        }
        let peers = peers.iter().map(|&node| Endpoint { node, role: Role::Lane });
        for recovery_peer in peers.chain(self.observers.keys().copied()) {
            let (nonce, incarnation) = (self.nonce, self.synced_records.incarnation);
            outbox.send_recovery_probe(recovery_peer, nonce, incarnation);
        }
    }

    fn get_answers(&self, lane: LaneId) -> PeerAnswers<'_> {
        self.iter_answers(lane).collect()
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
            .filter(|&(node, answer)| {
                let id = MemberId { node, incarnation: answer.incarnation };
                answer.disk_status == VoterStatus::CheckedVoter
                    && answer.weighted_voters.contains(&id)
            })
            .collect();
        let is_voting = |node: &NodeId| voters.contains_key(node);
        voters.values().any(|answer| is_node_majority(answer.voter_nodes.iter(), is_voting))
    }

    /// Returns whether a lane that runs without `member` has answered, or else the processes without
    /// which nothing is delivered: a majority of the lane, an aggregator and a replica. While a member is absent,
    /// two of `replica_groups` must answer, since one may have been away with it. A lane that has held no
    /// election needs only its members.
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
        let iter_observers =
            |role| self.observers.iter().filter(move |(observer, _)| observer.role == role);
        let has_role =
            |role| iter_observers(role).map(|(_, &has_answered)| has_answered).max() != Some(false);
        let replicas = iter_observers(Role::Replica).filter(|&(_, &has_answered)| has_answered);
        let groups =
            BTreeSet::from_iter(replicas.map(|(replica, _)| self.replica_groups[&replica.node]));
        let has_witness = groups.len() >= 2
            || self.replica_groups.len() < 3
            || member.get_members().iter().all(has_answered);
        let has_observers = has_role(Role::Aggregator) && has_role(Role::Replica) && has_witness;
        self.has_other_majority(member) || (has_lane_majority && (is_new_lane || has_observers))
    }

    fn log_blocker(&self, members: &[&Member]) {
        let lane_peers = Vec::from_iter(self.peer_answers.keys().map(|node| node.0));
        let unbounded_members = members.iter().filter(|member| !self.is_bounded(member));
        let lanes = Vec::from_iter(unbounded_members.map(|member| member.get_lane().0));
        if self.origin == DiskOrigin::Copy {
            tracing::error!(
                ?lane_peers,
                "the data directory is a copy, or an unused one of a cluster that has run, and its \
                 lanes have no majority without it; to continue from a backup, run `lanecast restore`. \
                 If that has run and most members are empty or copies, run `lanecast lane recover` on \
                 the member with the latest log"
            );
        } else if !lanes.is_empty() {
            tracing::error!(
                ?lanes,
                ?lane_peers,
                "this node has no proof that its disk was not rolled back, as after a reboot, and \
                 another member is absent or empty. Start all members with their disks; or, if this \
                 disk is current, run `lanecast node confirm-disk`"
            );
        } else {
            tracing::warn!(
                ?lane_peers,
                "waiting for answers from a majority of each lane, an aggregator and a replica; \
                 while a member is absent, from a second replica, in another region if three have replicas"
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
