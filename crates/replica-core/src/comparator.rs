//! Compares a replica's samples with its peers', and decides when it is the one that diverged.
//!
//! Invariants:
//! - Each comparison is of one position. A peer that is behind, silent, halted or runs another
//!   state machine has no vote in it.
//! - A replica is outvoted only if more than half of those compared, itself included, differ from
//!   it. That takes at least two peers, so one faulty peer halts no replica.
//! - An unconfirmed copy has no vote besides its origin's, unless the two differ.
//! - A tie lasts, also across a restart, until a majority agrees or each disagreeing peer has agreed or withdrawn its
//!   state. The silence of such a peer does not show who was right.
//! - It is outvoted before the last attempt only if no missing answer could change the outcome.

use std::collections::BTreeSet;
use std::time::Duration;

use lanecast_protocol::{
    ClusterConfig, Endpoint, NodeId, Outbox, Position, ReplicaMessage, Role, Round, StateOrigin,
    StateSample, Timestamp,
};

use crate::sample_log::SampleLog;
use crate::standing::{Dispute, Standing};

const PEER_COUNT_MAX: usize = 6;
const REQUEST_INTERVAL: Duration = Duration::from_millis(250);
/// The requests after which a comparison ends without the missing answers. Unlike a deadline, a
/// count is not exhausted by this process's own pause.
const ATTEMPT_COUNT_MAX: u32 = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Vote {
    Pending,
    Abstains,
    Agrees,
    Differs,
}

struct Peer {
    node: NodeId,
    name: String,
    /// The peer itself, or the replica of whose state its own is an unconfirmed copy.
    origin: NodeId,
    /// The next two fields hold what the peer has answered during the current comparison.
    vote: Vote,
    latest_position: Option<Position>,
    /// Whether the peer's latest vote in any comparison was `Differs`.
    is_differing: bool,
}

struct Comparison {
    sample: StateSample,
    attempt_count: u32,
}

pub(crate) struct Comparator {
    pub samples: SampleLog,
    peers: Vec<Peer>,
    comparison: Option<Comparison>,
    next_request: Timestamp,
    node: NodeId,
    pub standing: Standing,
    /// Whether the lanes are yet to confirm that the state is of this epoch's order.
    pub is_epoch_unchecked: bool,
}

impl Comparator {
    pub fn new(
        now: Timestamp,
        config: &ClusterConfig,
        node: NodeId,
        standing: Standing,
    ) -> Comparator {
        let mut comparator = Comparator {
            samples: SampleLog::new(config.get_round_duration()),
            peers: Vec::new(),
            comparison: None,
            next_request: now,
            node,
            standing,
            is_epoch_unchecked: false,
        };
        comparator.update_peers(config, node);
        comparator
    }

    /// The peers are the replicas that follow `node` in the cluster file, cyclically, so that each
    /// replica asks and is asked by the same bounded number. Those that remain keep their votes.
    pub fn update_peers(&mut self, config: &ClusterConfig, node: NodeId) {
        let mut previous_peers = std::mem::take(&mut self.peers);
        let replicas = config.nodes.iter().filter(|peer| peer.roles.contains(&Role::Replica));
        let successors = replicas.clone().skip_while(|peer| peer.id != node).skip(1);
        let peers = successors.chain(replicas.take_while(|peer| peer.id != node));
        for peer in peers.take(PEER_COUNT_MAX) {
            let previous =
                previous_peers.extract_if(.., |previous| previous.node == peer.id).next();
            if previous.is_none()
                && let Some(comparison) = &mut self.comparison
            {
                // The new peer gets all attempts before the comparison ends without its answer.
                comparison.attempt_count = 0;
            }
            self.peers.push(previous.unwrap_or_else(|| Peer {
                node: peer.id,
                name: peer.name.clone(),
                origin: peer.id,
                vote: Vote::Pending,
                latest_position: None,
                is_differing: false,
            }));
        }
        self.remove_disagreeing_peers(|disagreeing_peer| {
            config
                .find_node(disagreeing_peer)
                .is_none_or(|peer| !peer.roles.contains(&Role::Replica))
        });
    }

    /// Returns why the replica must serve nothing for now, if it must.
    pub fn describe_suspension(&self) -> Option<&'static str> {
        if self.is_epoch_unchecked {
            Some(
                "the replica's snapshot may precede a restore, and the lanes have not confirmed it yet",
            )
        } else if self.standing.dispute.is_some() {
            Some("the replica's hashes differ from a peer's, and no majority has confirmed them")
        } else if self.standing.origin.is_some() {
            Some("the replica has restored a snapshot that no independent peer has confirmed yet")
        } else {
            None
        }
    }

    pub fn is_suspended(&self) -> bool {
        self.describe_suspension().is_some()
    }

    /// Forgets the samples, since the state continues after `round` without the earlier rounds.
    pub fn restart_at(&mut self, round: Round) {
        self.samples.restart_at(round);
        self.comparison = None;
    }

    /// Records that a peer's snapshot has replaced the state, of which the history below
    /// `confirmed_position` remains.
    pub fn replace_state(&mut self, confirmed_position: Position, origin: Option<StateOrigin>) {
        let standing = &mut self.standing;
        (standing.confirmed_position, standing.origin, standing.dispute) =
            (confirmed_position, origin, None);
    }

    pub fn iter_peers(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().map(|peer| peer.node)
    }

    pub fn list_differing_peers(&self) -> Vec<NodeId> {
        let differing = self.peers.iter().filter(|peer| peer.is_differing).map(|peer| peer.node);
        let disagreeing_peers =
            self.standing.dispute.iter().flat_map(|dispute| dispute.disagreeing_peers.clone());
        Vec::from_iter(BTreeSet::from_iter(differing.chain(disagreeing_peers)))
    }

    /// `origin` is `source`, unless its state is an unconfirmed copy.
    pub fn handle_reply(
        &mut self,
        (source, origin): (NodeId, NodeId),
        sample: Option<StateSample>,
        latest_position: Option<Position>,
        has_withdrawn: bool,
    ) {
        self.record_vote((source, origin), sample, latest_position);
        let equal_sample =
            sample.filter(|&sample| self.samples.find_sample(sample.position) == Some(sample));
        let position = equal_sample.map(|sample| sample.position);
        let disputed_position = self.standing.dispute.as_ref().map(|dispute| dispute.position);
        if has_withdrawn || position >= disputed_position {
            self.remove_disagreeing_peers(|disagreeing_peer| disagreeing_peer == source);
        }
    }

    fn remove_disagreeing_peers(&mut self, is_removed: impl Fn(NodeId) -> bool) {
        self.standing.dispute.take_if(|dispute| {
            dispute.disagreeing_peers.retain(|&disagreeing_peer| !is_removed(disagreeing_peer));
            dispute.disagreeing_peers.is_empty()
        });
    }

    fn record_vote(
        &mut self,
        (source, origin): (NodeId, NodeId),
        sample: Option<StateSample>,
        latest_position: Option<Position>,
    ) {
        let peer = self.peers.iter_mut().find(|peer| peer.node == source);
        let (Some(peer), Some(Comparison { sample: own, .. })) = (peer, &self.comparison) else {
            return;
        };
        (peer.origin, peer.latest_position) = (origin, latest_position);
        peer.vote = match sample {
            _ if latest_position.is_none() => Vote::Abstains,
            Some(sample) if sample == *own => Vote::Agrees,
            Some(sample) if sample.position == own.position => {
                if !peer.is_differing {
                    tracing::error!(
                        peer = peer.name,
                        position = %own.position,
                        is_chain_hash_equal = sample.chain_hash == own.chain_hash,
                        is_state_digest_equal = sample.state_digest == own.state_digest,
                        "a peer's hashes differ from this replica's"
                    );
                }
                Vote::Differs
            }
            Some(_) | None => return,
        };
        peer.is_differing = peer.vote == Vote::Differs;
    }

    /// Sends the requests that are due. Returns the reason to halt if this replica is outvoted.
    pub fn poll_comparison(
        &mut self,
        now: Timestamp,
        state_machine: &str,
        outbox: &mut Outbox,
    ) -> Result<(), String> {
        let is_due = now >= self.next_request;
        if let Some(Comparison { sample, attempt_count }) = self.comparison {
            let is_final = is_due && attempt_count == ATTEMPT_COUNT_MAX;
            let pending_count = if is_final { 0 } else { self.list_voters(Vote::Pending).len() };
            let agreeing_count = self.count_opinions(Vote::Agrees, Vote::Differs);
            let differing_count = self.count_opinions(Vote::Differs, Vote::Agrees);
            if differing_count > agreeing_count + pending_count {
                return Err(self.describe_divergence(sample.position));
            }
            if differing_count == agreeing_count + pending_count {
                self.record_tie(sample.position);
            } else if agreeing_count > (differing_count + pending_count).max(1) {
                self.standing.dispute.take_if(|dispute| dispute.position <= sample.position);
            }
            if is_due && (pending_count == 0 || agreeing_count > differing_count + pending_count) {
                self.comparison = None;
            }
        }
        if is_due {
            self.next_request = now + REQUEST_INTERVAL;
            self.send_requests(state_machine, outbox);
        }
        Ok(())
    }

    /// Returns the node and the origin of each replica that has `vote`. This one agrees.
    fn list_voters(&self, vote: Vote) -> Vec<(NodeId, NodeId)> {
        let peers = self.peers.iter().filter(|peer| peer.vote == vote);
        let own = (vote == Vote::Agrees).then(|| (self.node, self.standing.get_origin(self.node)));
        peers.map(|peer| (peer.node, peer.origin)).chain(own).collect()
    }

    /// Counts the replicas that have `vote`. Those of one origin count once, unless one of that origin has
    /// `opposite_vote`, which shows that the difference has arisen after the copy.
    fn count_opinions(&self, vote: Vote, opposite_vote: Vote) -> usize {
        let opposite = self.list_voters(opposite_vote);
        let opinions = self.list_voters(vote).into_iter().map(|(node, origin)| {
            (origin, opposite.iter().any(|&(_, other)| other == origin).then_some(node))
        });
        BTreeSet::from_iter(opinions).len()
    }

    fn record_tie(&mut self, position: Position) {
        let differing = self.list_voters(Vote::Differs).into_iter().map(|(node, _)| node);
        let earlier = self.standing.dispute.take();
        let Dispute { position: earlier_position, disagreeing_peers } =
            earlier.unwrap_or(Dispute { position, disagreeing_peers: Vec::new() });
        let disagreeing_peers =
            Vec::from_iter(BTreeSet::from_iter(differing.chain(disagreeing_peers)));
        self.standing.dispute =
            Some(Dispute { position: position.min(earlier_position), disagreeing_peers });
    }

    fn describe_divergence(&self, position: Position) -> String {
        let differing_peers = self.peers.iter().filter(|peer| peer.vote == Vote::Differs);
        let names: Vec<&str> = differing_peers.map(|peer| &*peer.name).collect();
        format!("its hashes at position={position} differ from those of {}", names.join(", "))
    }

    fn send_requests(&mut self, state_machine: &str, outbox: &mut Outbox) {
        if self.comparison.is_none() {
            self.comparison =
                self.select_sample().map(|sample| Comparison { sample, attempt_count: 0 });
            for peer in &mut self.peers {
                (peer.vote, peer.latest_position) = (Vote::Pending, None);
            }
        }
        let Some(comparison) = &mut self.comparison else { return };
        comparison.attempt_count += 1;
        for peer in self.peers.iter().filter(|peer| peer.vote == Vote::Pending) {
            let (state_machine, position) = (state_machine.to_owned(), comparison.sample.position);
            let destination = Endpoint { node: peer.node, role: Role::Replica };
            outbox.send_message(
                destination,
                ReplicaMessage::SampleRequest { state_machine, position },
            );
        }
    }

    /// Returns the latest sample that a majority of the answering replicas has reached, among them this
    /// one and a peer. A replica that runs ahead is thus compared too, and laggards delay no comparison.
    fn select_sample(&self) -> Option<StateSample> {
        let latest = self.samples.get_latest_sample()?;
        let mut reached: Vec<StateSample> = (self.peers.iter())
            .filter_map(|peer| self.samples.find_sample(peer.latest_position?.min(latest.position)))
            .collect();
        reached.sort_by_key(|sample| std::cmp::Reverse(sample.position));
        Some(reached.get(reached.len().saturating_sub(1) / 2).copied().unwrap_or(latest))
    }
}
