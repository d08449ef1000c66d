//! Compares a replica's samples with its peers', and decides when it is the one that diverged.
//!
//! Invariants:
//! - Each comparison is of one position. A peer that is behind, silent, halted or runs another
//!   state machine has no vote in it.
//! - A replica is outvoted only if more than half of those compared, itself included, differ from
//!   it. That takes at least two peers, so one faulty peer halts no replica.
//! - A tie lasts until a peer agrees. The silence of the differing peer does not show who was right.
//! - It is outvoted before the last attempt only if no missing answer could change the outcome.

use std::time::Duration;

use lanecast_protocol::{
    ClusterConfig, Endpoint, NodeId, Outbox, Position, ReplicaMessage, Role, Round, StateSample,
    Timestamp,
};

use crate::sample_log::SampleLog;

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
    undisputed_position: Position,
    /// The lowest position of the comparisons that have ended in a tie since the last resolution.
    disputed_position: Option<Position>,
}

impl Comparator {
    pub fn new(now: Timestamp, config: &ClusterConfig, node: NodeId) -> Comparator {
        let mut comparator = Comparator {
            samples: SampleLog::new(config.get_round_duration()),
            peers: Vec::new(),
            comparison: None,
            next_request: now,
            undisputed_position: Position(0),
            disputed_position: None,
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
                vote: Vote::Pending,
                latest_position: None,
                is_differing: false,
            }));
        }
        self.disputed_position.take_if(|_| self.peers.is_empty());
    }

    /// Returns the position of the latest comparison in which more replicas agreed with this one,
    /// itself included, than differed.
    pub fn get_undisputed_position(&self) -> Position {
        self.undisputed_position
    }

    /// Returns whether as many replicas differed from this one as agreed with it, itself included, and
    /// no majority that includes a peer has agreed with it since, at that position or a later one.
    pub fn is_disputed(&self) -> bool {
        self.disputed_position.is_some()
    }

    /// Ends the comparisons of a state that a snapshot at `round` has replaced.
    pub fn restart_at(&mut self, round: Round) {
        self.samples.restart_at(round);
        (self.comparison, self.disputed_position) = (None, None);
    }

    pub fn iter_peers(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().map(|peer| peer.node)
    }

    pub fn list_differing_peers(&self) -> Vec<NodeId> {
        self.peers.iter().filter(|peer| peer.is_differing).map(|peer| peer.node).collect()
    }

    pub fn handle_reply(
        &mut self,
        source: NodeId,
        sample: Option<StateSample>,
        latest_position: Option<Position>,
    ) {
        let peer = self.peers.iter_mut().find(|peer| peer.node == source);
        let (Some(peer), Some(Comparison { sample: own, .. })) = (peer, &self.comparison) else {
            return;
        };
        peer.latest_position = latest_position;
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
            let pending_count = if is_final { 0 } else { self.count_votes(Vote::Pending) };
            let agreeing_count = 1 + self.count_votes(Vote::Agrees);
            let differing_count = self.count_votes(Vote::Differs);
            if differing_count > agreeing_count + pending_count {
                return Err(self.describe_divergence(sample.position));
            }
            if differing_count == agreeing_count + pending_count {
                let position = self.disputed_position.get_or_insert(sample.position);
                *position = sample.position.min(*position);
            } else if agreeing_count > (differing_count + pending_count).max(1) {
                self.disputed_position.take_if(|position| *position <= sample.position);
            }
            if is_due && (pending_count == 0 || agreeing_count > differing_count + pending_count) {
                self.comparison = None;
                if !self.is_disputed() {
                    self.undisputed_position = self.undisputed_position.max(sample.position);
                }
            }
        }
        if is_due {
            self.next_request = now + REQUEST_INTERVAL;
            self.send_requests(state_machine, outbox);
        }
        Ok(())
    }

    fn count_votes(&self, vote: Vote) -> usize {
        self.peers.iter().filter(|peer| peer.vote == vote).count()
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

    /// Returns the latest sample that half of the answering replicas have reached, among them this
    /// one and a peer. A replica that runs ahead is thus compared too, and laggards delay no comparison.
    fn select_sample(&self) -> Option<StateSample> {
        let latest = self.samples.get_latest_sample()?;
        let mut reached: Vec<StateSample> = (self.peers.iter())
            .filter_map(|peer| self.samples.find_sample(peer.latest_position?.min(latest.position)))
            .collect();
        reached.sort_by_key(|sample| std::cmp::Reverse(sample.position));
        Some(reached.get((reached.len() / 2).saturating_sub(1)).copied().unwrap_or(latest))
    }
}
