//! Finds how far an independent replica has computed the same hashes as this one.
//!
//! Each replica asks its nearest current peers for their hashes at each renewal. While something waits for its
//! output, it also subscribes to them, and they send their hashes after every pass.
//!
//! Invariants:
//! - No result leaves the replica, in any message or segment, before its position is *released*: an
//!   independent peer has had the same chain hash there or later. An answer to a query also needs the digest.
//! - A copy of an unconfirmed snapshot is not independent of its origin, or of other copies of that origin.
//!   It becomes so once an independent peer agrees with it, or every peer that could.
//! - A replica needs no peer only if each other replica of the cluster file has stated that it runs
//!   another state machine. Silence exempts no peer.

use std::collections::{BTreeMap, VecDeque};

use lanecast_merge::{Subscribers, Subscription};
use lanecast_protocol::{
    AppliedHashes, ClusterConfig, Endpoint, NodeConfig, NodeId, Outbox, Position, ReplicaMessage,
    Role, StateDigest, Timestamp,
};

use crate::query_queue::CONFIRMATION_TIMEOUT;
use crate::sample_log::{SAMPLE_INTERVAL, SampleLog};
use crate::standing::Standing;

/// The hashes that are kept of this replica, and of each peer that is ahead. A replica confirms a peer
/// that is more rounds behind by its samples.
const HASHES_COUNT_MAX: usize = 2048;
const MESSAGE_HASHES_COUNT_MAX: usize = 64;
/// With at most this many peers, a replica subscribes without readers too, since it is among the first to get them.
const STANDBY_PEER_COUNT_MAX: usize = 8;

#[derive(Default)]
struct Peer {
    /// The replica of whose state the peer's is an unconfirmed copy.
    origin: Option<NodeId>,
    /// The hashes that are not compared yet, ascending by position.
    pending: VecDeque<AppliedHashes>,
    /// The outcome of the last comparison, or of the last one with digests if it was equal.
    is_equal: Option<bool>,
}

pub(crate) struct Confirmer {
    node: NodeId,
    state_machine: String,
    /// Every other replica of the cluster file.
    peers: BTreeMap<NodeId, Peer>,
    subscription: Subscription,
    /// Whether the last requests were subscriptions.
    is_subscribed: bool,
    subscribers: Subscribers,
    /// The hashes at the ends of recent rounds, ascending by position.
    own_hashes: VecDeque<AppliedHashes>,
    unsent_count: usize,
    /// When `own_hashes` last got a new position.
    advanced_at: Timestamp,
    released_position: Position,
    /// The latest hashes with a digest that an independent peer has had too.
    confirmed_state: Option<AppliedHashes>,
    /// Whether no peer runs this replica's state machine.
    is_sole: bool,
    /// A position whose state is not confirmed yet, and the time at which the replica was there.
    wait: Option<(Position, Timestamp)>,
    is_withholding_results: bool,
}

/// Keeps about half of `HASHES_COUNT_MAX` of the non-empty `hashes`: the first, the last, and evenly spaced positions.
/// A replica that stays far behind its peers, as a full one may during a peak, thus continues to release results.
fn thin_hashes(hashes: &mut VecDeque<AppliedHashes>) {
    let (mut next, last) = (hashes[0].position.0, hashes[hashes.len() - 1].position.0);
    let spacing = (last - next).div_ceil(HASHES_COUNT_MAX as u64 / 2);
    hashes.retain(|&AppliedHashes { position: Position(position), .. }| {
        let is_kept = position >= next || position == last;
        if is_kept {
            next = position.saturating_add(spacing);
        }
        is_kept
    });
}

impl Confirmer {
    /// `released_position` was confirmed before the start.
    pub fn new(
        now: Timestamp,
        (config, node): (&ClusterConfig, &NodeConfig),
        state_machine: &str,
        released_position: Position,
    ) -> Confirmer {
        let subscription = Subscription::for_replicas(config, node, Role::Replica, now);
        let peers = subscription.iter_producers().map(|peer| (peer.node, Peer::default()));
        let peers = BTreeMap::from_iter(peers);
        Confirmer {
            node: node.id,
            state_machine: state_machine.to_owned(),
            is_sole: peers.is_empty(),
            peers,
            subscription,
            is_subscribed: false,
            subscribers: Subscribers::default(),
            own_hashes: VecDeque::new(),
            unsent_count: 0,
            advanced_at: now,
            released_position,
            confirmed_state: None,
            wait: None,
            is_withholding_results: false,
        }
    }

    pub fn update_peers(&mut self, now: Timestamp, config: &ClusterConfig, node: &NodeConfig) {
        self.subscription = Subscription::for_replicas(config, node, Role::Replica, now);
        let (peers, mut previous) =
            (self.subscription.iter_producers(), std::mem::take(&mut self.peers));
        self.peers
            .extend(peers.map(|peer| (peer.node, previous.remove(&peer.node).unwrap_or_default())));
    }

    /// Forgets the hashes of a state that was replaced. Its results below `kept_position` remain.
    pub fn replace_state(&mut self, kept_position: Position) {
        self.own_hashes.clear();
        self.peers.values_mut().for_each(|peer| *peer = Peer::default());
        self.released_position = self.released_position.min(kept_position);
        (self.unsent_count, self.confirmed_state, self.wait) = (0, None, None);
    }

    /// Returns the position below which results may leave the replica.
    pub fn get_released_position(&self) -> Position {
        self.released_position
    }

    /// Returns whether what was read from the state at `position` may leave the replica.
    pub fn is_state_confirmed(&self, position: Position) -> bool {
        self.is_sole
            || self.confirmed_state.is_some_and(|confirmed| {
                // The digest of an idle state can change after its confirmation.
                let is_unchanged = || self.find_hashes(position).is_none_or(|own| own == confirmed);
                confirmed.position > position || (confirmed.position == position && is_unchanged())
            })
    }

    pub fn is_withholding_results(&self) -> bool {
        self.is_withholding_results
    }

    /// Updates `is_withholding_results`. Call it after `compare_hashes`.
    pub fn measure_wait(&mut self, now: Timestamp) {
        let present = self.own_hashes.back().map(|own| (own.position, now));
        let mut waits = self.wait.into_iter().chain(present);
        self.wait = waits.find(|&(position, _)| !self.is_state_confirmed(position));
        let overdue = self.wait.filter(|&(_, start)| now >= start + 2 * CONFIRMATION_TIMEOUT);
        if let Some((position, _)) = overdue.filter(|_| !self.is_withholding_results) {
            tracing::warn!(
                %position,
                "results are withheld until another replica of this state machine confirms them"
            );
        }
        self.is_withholding_results = overdue.is_some();
    }

    /// Returns whether an independent peer other than `excluded` sends current hashes.
    pub fn has_confirming_peer(&self, now: Timestamp, excluded: NodeId) -> bool {
        self.confirmed_state.is_some()
            && self.subscription.iter_current(now).any(|peer| peer.node != excluded)
    }

    /// Returns whether the state has stayed at `position` without a sample, as it does in a stalled order.
    pub fn is_digest_overdue(&self, now: Timestamp, position: Position) -> bool {
        now >= self.advanced_at + SAMPLE_INTERVAL
            && self.find_hashes(position).is_some_and(|own| own.state_digest.is_none())
    }

    /// Records the present state. Without a `state_digest`, an earlier one of `position` remains.
    pub fn record_hashes(
        &mut self,
        now: Timestamp,
        (position, chain_hash): (Position, [u8; 32]),
        state_digest: Option<StateDigest>,
    ) {
        let previous = self.own_hashes.pop_back_if(|latest| latest.position == position);
        let state_digest = state_digest.or(previous.and_then(|previous| previous.state_digest));
        let hashes = AppliedHashes { position, chain_hash, state_digest };
        match previous {
            Some(previous) => {
                self.unsent_count = self.unsent_count.max((previous != hashes).into())
            }
            None => (self.unsent_count, self.advanced_at) = (self.unsent_count + 1, now),
        }
        if self.own_hashes.len() == HASHES_COUNT_MAX {
            self.own_hashes.pop_front();
        }
        self.own_hashes.push_back(hashes);
    }

    fn find_hashes(&self, position: Position) -> Option<AppliedHashes> {
        let index = self.own_hashes.binary_search_by_key(&position, |hashes| hashes.position);
        index.ok().map(|index| self.own_hashes[index])
    }

    /// Answers with the latest hashes, and with `is_subscription` sends the later ones too.
    pub fn handle_request(
        &mut self,
        now: Timestamp,
        (source, is_subscription): (Endpoint, bool),
        standing: &Standing,
        outbox: &mut Outbox,
    ) {
        if is_subscription {
            self.subscribers.renew_lease(now, source);
        }
        outbox.send_message(source, self.build_message(1, standing));
    }

    fn build_message(&self, hashes_count: usize, standing: &Standing) -> ReplicaMessage {
        let start = self.own_hashes.len().saturating_sub(hashes_count);
        ReplicaMessage::Hashes {
            state_machine: self.state_machine.clone(),
            origin: standing.origin.map(|origin| origin.node),
            hashes: self.own_hashes.range(start..).copied().collect(),
        }
    }

    /// Records which state machine `peer` runs. Returns whether it is this replica's.
    pub fn record_state_machine(&self, peer: NodeId, name: &str, standing: &mut Standing) -> bool {
        let is_same = name == self.state_machine;
        if is_same {
            standing.foreign_peers.remove(&peer);
        } else {
            standing.foreign_peers.insert(peer);
        }
        is_same
    }

    /// Queues the `hashes` of a peer of this state machine for `compare_hashes`.
    pub fn push_peer_hashes(
        &mut self,
        source: NodeId,
        origin: Option<NodeId>,
        hashes: &[AppliedHashes],
    ) {
        let Some(peer) = self.peers.get_mut(&source) else { return };
        if peer.origin != origin {
            *peer = Peer { origin, ..Peer::default() };
        }
        for &hashes in hashes {
            match peer.pending.binary_search_by_key(&hashes.position, |known| known.position) {
                Ok(index) => peer.pending[index] = hashes,
                Err(index) => peer.pending.insert(index, hashes),
            }
        }
        if peer.pending.len() > HASHES_COUNT_MAX {
            thin_hashes(&mut peer.pending);
        }
    }

    /// Keeps the subscription to `source`, which has reached `position`, if its hashes can confirm any.
    pub fn record_peer_position(
        &mut self,
        now: Timestamp,
        (source, position): (Endpoint, Position),
        standing: &Standing,
    ) {
        if self.peers.get(&source.node).is_some_and(|peer| {
            peer.is_equal != Some(false)
                && peer.origin.unwrap_or(source.node) != standing.get_origin(self.node)
        }) {
            self.subscription.record_message(now, source, position.0);
        }
    }

    /// Compares the peers' hashes at the positions that this replica has reached. Returns the highest
    /// position at which an independent peer's digest was among the equal ones.
    pub fn compare_hashes(
        &mut self,
        samples: &SampleLog,
        standing: &mut Standing,
    ) -> Option<Position> {
        let applied = self.own_hashes.back()?.position;
        let (mut peers, mut confirmed_position) = (std::mem::take(&mut self.peers), None);
        for (&node, peer) in &mut peers {
            while let Some(other) = peer.pending.pop_front_if(|other| other.position <= applied) {
                let find_sample = || samples.find_sample(other.position).map(Into::into);
                let Some(own) = self.find_hashes(other.position).or_else(find_sample) else {
                    continue;
                };
                let has_digests = own.state_digest.is_some() && other.state_digest.is_some();
                if own.chain_hash != other.chain_hash || (has_digests && own != other) {
                    peer.is_equal = Some(false);
                    continue;
                }
                peer.is_equal = has_digests.then_some(true).or(peer.is_equal);
                if peer.origin.unwrap_or(node) == standing.get_origin(self.node) {
                    continue;
                }
                self.released_position = self.released_position.max(own.position);
                if has_digests {
                    confirmed_position = confirmed_position.max(Some(own.position));
                    if self.confirmed_state.is_none_or(|known| known.position <= own.position) {
                        self.confirmed_state = Some(own);
                    }
                }
            }
        }
        self.peers = peers;
        standing.foreign_peers.retain(|peer| self.peers.contains_key(peer));
        self.is_sole = standing.foreign_peers.len() == self.peers.len();
        if self.is_sole {
            self.released_position = applied;
        }
        // Once all peers agree, no other state is left with which the copy could be compared.
        let do_all_peers_agree = || {
            (self.peers.iter()).all(|(node, peer)| {
                peer.is_equal == Some(true) || standing.foreign_peers.contains(node)
            })
        };
        if standing.origin.is_some() && (confirmed_position.is_some() || do_all_peers_agree()) {
            standing.origin = None;
        }
        standing.confirmed_position = standing.confirmed_position.max(confirmed_position?);
        confirmed_position
    }

    /// Sends the new hashes to the subscribers, and this replica's requests. With `has_readers`, it needs
    /// a confirmation of each round at once.
    pub fn poll(
        &mut self,
        now: Timestamp,
        has_readers: bool,
        standing: &Standing,
        outbox: &mut Outbox,
    ) {
        let unsent_count = std::mem::take(&mut self.unsent_count).min(MESSAGE_HASHES_COUNT_MAX);
        if unsent_count > 0 {
            let message = self.build_message(unsent_count, standing);
            for subscriber in self.subscribers.iter_live(now) {
                outbox.send_message(subscriber, message.clone());
            }
        }
        self.subscription.set_expected_end(self.own_hashes.back().map_or(0, |own| own.position.0));
        let needs_stream = has_readers || self.peers.len() <= STANDBY_PEER_COUNT_MAX;
        if !self.is_subscribed {
            self.subscription.suspend_comparison(now);
        }
        let mut peers = self.subscription.poll_renewals(now);
        if peers.is_empty() && needs_stream && !self.is_subscribed {
            peers.extend(self.subscription.iter_selected(now));
        }
        for peer in peers {
            self.is_subscribed = needs_stream;
            let state_machine = self.state_machine.clone();
            let is_subscription =
                needs_stream && self.subscription.iter_selected(now).any(|other| other == peer);
            let request =
                ReplicaMessage::HashesRequest { state_machine, is_poll: !is_subscription };
            outbox.send_message(peer, request);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replica_that_stays_far_behind_its_peer_releases_results() {
        let build_node =
            |id| NodeConfig { id: NodeId(id), roles: vec![Role::Replica], ..NodeConfig::default() };
        let config = ClusterConfig { nodes: [1, 2].map(build_node).into(), ..Default::default() };
        let (now, samples) = (Timestamp(0), SampleLog::with_limits(1, 1));
        let mut confirmer = Confirmer::new(now, (&config, &config.nodes[0]), "ledger", Position(0));
        let (mut standing, lag) = (Standing::default(), 10 * HASHES_COUNT_MAX as u64);
        for peer_position in 1..3 * lag {
            let (position, chain_hash) = (Position(peer_position), [0; 32]);
            let hashes = AppliedHashes { position, chain_hash, state_digest: None };
            confirmer.push_peer_hashes(NodeId(2), None, &[hashes]);
            let applied = peer_position.saturating_sub(lag);
            confirmer.record_hashes(now, (Position(applied), chain_hash), None);
            confirmer.compare_hashes(&samples, &mut standing);
            let released = confirmer.get_released_position().0;
            assert!(applied - released < 100, "applied={applied} released={released}");
        }
    }
}
