//! The peers that a lagging replica asks for snapshots, and their recent answers.

use std::collections::BTreeSet;
use std::time::Duration;

use lanecast_protocol::{
    ClusterConfig, NodeConfig, NodeId, Position, Role, SnapshotManifest, SnapshotOffer,
    StateOrigin, StateSample, Timestamp,
};

/// Some peers of every region are asked, since a whole region may be catching up.
const REGION_PEER_COUNT_MAX: usize = 4;
/// The limit on the wait for an answer, which doubles with each unanswered request. An offer may have 30 KB.
const REPLY_TIMEOUT_MAX: Duration = Duration::from_secs(1);
const OFFER_LIFETIME: Duration = Duration::from_millis(1500);

/// Which snapshots a replica may select.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Trust {
    /// Those whose hashes two independent states have had.
    Confirmed,
    /// Also those of a donor that has a running peer, which is about to confirm them.
    Confirmable,
    Any,
}

impl Trust {
    fn accepts_unconfirmed(self, offer: &SnapshotOffer) -> bool {
        self == Trust::Any || (self == Trust::Confirmable && offer.has_confirming_peer)
    }
}

pub(crate) struct Peer {
    pub node: NodeId,
    pub is_remote: bool,
    pub offer: Option<SnapshotOffer>,
    expires_at: Timestamp,
    requested_at: Option<Timestamp>,
    unanswered_count: u32,
}

pub(crate) struct Offers {
    /// Nearest first.
    pub peers: Vec<Peer>,
}

impl Offers {
    /// Selects other peers for each `rotation`, where a region has more than are asked at once.
    pub fn new(config: &ClusterConfig, node: &NodeConfig, rotation: usize) -> Offers {
        let rotation = usize::from(node.id.0) + rotation * REGION_PEER_COUNT_MAX;
        let mut region_counts = vec![0; config.regions.len()];
        let mut peers = Vec::new();
        for peer in config.rank_endpoints(Role::Replica, &node.region, rotation) {
            let region_index = config.get_region_index(peer.node);
            if peer.node != node.id && region_counts[region_index] < REGION_PEER_COUNT_MAX {
                region_counts[region_index] += 1;
                let is_remote = config.regions[region_index] != node.region;
                peers.push(Peer {
                    node: peer.node,
                    is_remote,
                    offer: None,
                    expires_at: Timestamp(0),
                    requested_at: None,
                    unanswered_count: 0,
                });
            }
        }
        Offers { peers }
    }

    pub fn record_offer(&mut self, now: Timestamp, node: NodeId, offer: SnapshotOffer) {
        if let Some(peer) = self.peers.iter_mut().find(|peer| peer.node == node) {
            (peer.offer, peer.expires_at) = (Some(offer), now + OFFER_LIFETIME);
            peer.unanswered_count = 0;
        }
    }

    /// Returns the peers to ask for an offer now. One that answers is asked once per `interval`.
    pub fn poll_due_peers(&mut self, now: Timestamp, interval: Duration) -> Vec<NodeId> {
        let due_peers = self.peers.iter_mut().filter(|peer| {
            let backoff = interval * (1 << peer.unanswered_count.saturating_sub(1).min(4));
            let delay = backoff.min(REPLY_TIMEOUT_MAX).max(interval);
            peer.requested_at.is_none_or(|time| now >= time + delay)
        });
        Vec::from_iter(due_peers.map(|peer| {
            peer.requested_at = Some(now);
            peer.unanswered_count = peer.unanswered_count.saturating_add(1);
            peer.node
        }))
    }

    /// Makes every peer due, since the request has changed.
    pub fn schedule_requests(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.requested_at = None);
    }

    /// Keeps the offers as if they had just arrived.
    pub fn renew_offers(&mut self, now: Timestamp) {
        self.peers.iter_mut().for_each(|peer| peer.expires_at = now + OFFER_LIFETIME);
    }

    pub fn remove_expired_offers(&mut self, now: Timestamp) {
        self.peers
            .iter_mut()
            .filter(|peer| now >= peer.expires_at)
            .for_each(|peer| peer.offer = None);
    }

    pub fn iter_manifests(&self) -> impl Iterator<Item = (&Peer, &SnapshotManifest)> {
        self.iter_offers()
            .flat_map(|(peer, offer)| offer.manifests.iter().map(move |manifest| (peer, manifest)))
    }

    pub fn iter_trusted_manifests(
        &self,
        trust: Trust,
    ) -> impl Iterator<Item = (&Peer, &SnapshotManifest)> {
        self.iter_manifests().filter(move |(peer, manifest)| {
            peer.offer.as_ref().is_some_and(|offer| trust.accepts_unconfirmed(offer))
                || self.is_confirmed(manifest)
        })
    }

    /// Returns whether two independent states have had the hashes of `manifest`.
    pub fn is_confirmed(&self, manifest: &SnapshotManifest) -> bool {
        self.count_votes(manifest).0 >= 2
    }

    /// Returns the peers that offer `manifest`.
    pub fn list_donors(&self, manifest: &SnapshotManifest) -> Vec<NodeId> {
        self.iter_manifests()
            .filter(|&(_, offered)| offered == manifest)
            .map(|(peer, _)| peer.node)
            .collect()
    }

    /// Returns the peers that can take a fresh snapshot: the current ones, or else those near the head.
    pub fn list_fresh_donors(&self, trust: Trust) -> Vec<NodeId> {
        let mut donors = self.list_current_peers(trust);
        if donors.is_empty() {
            donors.extend(
                self.iter_offers()
                    .filter(|(_, offer)| offer.is_near_head && trust.accepts_unconfirmed(offer))
                    .map(|(peer, _)| peer.node),
            );
        }
        donors
    }

    /// Returns the peers that can take a fresh snapshot at once.
    pub fn list_current_peers(&self, trust: Trust) -> Vec<NodeId> {
        self.iter_offers()
            .filter(|(_, offer)| offer.is_current && trust.accepts_unconfirmed(offer))
            .map(|(peer, _)| peer.node)
            .collect()
    }

    /// Returns how many independent states have the hashes of `manifest` at its position, and how many peers
    /// have others. A state that its replica has had confirmed counts as two.
    pub fn count_votes(&self, manifest: &SnapshotManifest) -> (usize, usize) {
        let expected = manifest.to_sample();
        let (mut agreeing_origins, mut differing_count) = (BTreeSet::new(), 0);
        let mut is_confirmed = false;
        for (peer, offer) in self.iter_offers() {
            match find_sample(offer, expected.position) {
                Some(sample) if sample == expected => {
                    agreeing_origins.insert(offer.origin.map_or(peer.node, |origin| origin.node));
                    is_confirmed |= expected.position <= offer.confirmed_position;
                }
                Some(_) => differing_count += 1,
                None => {}
            }
        }
        (agreeing_origins.len().max(2 * usize::from(is_confirmed)), differing_count)
    }

    /// Returns samples of the states that the one of `manifest` descends from.
    pub fn iter_ancestor_samples(
        &self,
        manifest: &SnapshotManifest,
    ) -> impl Iterator<Item = StateSample> {
        let expected = manifest.to_sample();
        self.iter_offers()
            .filter(move |(_, offer)| find_sample(offer, expected.position) == Some(expected))
            .flat_map(|(_, offer)| offer.ancestor_samples.iter().copied())
            .filter(move |sample| sample.position <= expected.position)
    }

    /// Returns the origin of a copy of the snapshot that `donor` has at `position`.
    pub fn find_origin(&self, donor: NodeId, position: Position) -> StateOrigin {
        let offer = self.iter_offers().find(|(peer, _)| peer.node == donor);
        offer.and_then(|(_, offer)| offer.origin).unwrap_or(StateOrigin { node: donor, position })
    }

    fn iter_offers(&self) -> impl Iterator<Item = (&Peer, &SnapshotOffer)> {
        self.peers.iter().filter_map(|peer| Some((peer, peer.offer.as_ref()?)))
    }
}

fn find_sample(offer: &SnapshotOffer, position: Position) -> Option<StateSample> {
    let stored_samples = offer.manifests.iter().map(SnapshotManifest::to_sample);
    offer.sample.into_iter().chain(stored_samples).find(|sample| sample.position == position)
}
