//! Detects peers whose archive is not this replica's, such as one path on separate machines.
//!
//! Each replica tells its peers the head that it has read. A segment is durable before anybody reads
//! it, so a read of the same archive that starts after that message finds the segment.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_archive::{ObjectHash, Segment};
use lanecast_protocol::{NodeId, Timestamp};

/// The latest segments whose hashes are kept. A peer that is further behind finds the difference.
const KNOWN_HASH_COUNT_MAX: usize = 64;
/// A difference is forgotten this long after the last comparison that showed it.
const DIFFERENCE_LIFETIME: Duration = Duration::from_secs(10);

struct Difference {
    /// Whether the peer's archive has more segments.
    is_longer: bool,
    expires_at: Timestamp,
}

#[derive(Default)]
pub(super) struct PeerHeads {
    /// Each peer's latest head that arrived after the last read began, and before it.
    new_heads: BTreeMap<NodeId, (u64, ObjectHash)>,
    comparable_heads: BTreeMap<NodeId, (u64, ObjectHash)>,
    known_hashes: BTreeMap<u64, ObjectHash>,
    differences: BTreeMap<NodeId, Difference>,
    /// The segments that peers have checked, and that are not yet known to be in this archive.
    peer_checks: BTreeMap<(u64, NodeId), ObjectHash>,
}

impl PeerHeads {
    pub fn record_peer_head(&mut self, peer: NodeId, sequence: u64, hash: ObjectHash) {
        self.new_heads.insert(peer, (sequence, hash));
    }

    pub fn record_peer_check(&mut self, peer: NodeId, sequence: u64, hash: ObjectHash) {
        self.peer_checks.insert((sequence, peer), hash);
        if self.peer_checks.len() > KNOWN_HASH_COUNT_MAX {
            self.peer_checks.pop_first();
        }
    }

    /// Removes the checks of segments that this archive has, and returns the peer and sequence of each.
    pub fn take_matching_checks(&mut self) -> impl Iterator<Item = (NodeId, u64)> {
        self.peer_checks
            .extract_if(.., |(sequence, _), hash| self.known_hashes.get(sequence) == Some(hash))
            .map(|((sequence, peer), _)| (peer, sequence))
    }

    /// Records that a request is sent whose reply is the head.
    pub fn begin_read(&mut self) {
        self.comparable_heads.append(&mut self.new_heads);
    }

    /// Compares the peers' heads with the reply `head`. Returns the peers that differ only since now.
    pub fn compare_heads(&mut self, now: Timestamp, head: Option<&Segment>) -> Vec<NodeId> {
        if let Some(&Segment { sequence, previous_hash, hash, .. }) = head {
            self.known_hashes.extend(sequence.checked_sub(1).map(|before| (before, previous_hash)));
            self.known_hashes.insert(sequence, hash);
        }
        while self.known_hashes.len() > KNOWN_HASH_COUNT_MAX {
            self.known_hashes.pop_first();
        }
        let mut new_peers = Vec::new();
        for (peer, (sequence, hash)) in std::mem::take(&mut self.comparable_heads) {
            let is_longer = head.is_none_or(|head| sequence > head.sequence);
            let known_hash = self.known_hashes.get(&sequence);
            if known_hash == Some(&hash) {
                self.differences.remove(&peer);
            } else if is_longer || known_hash.is_some() {
                let difference = Difference { is_longer, expires_at: now + DIFFERENCE_LIFETIME };
                if self.differences.insert(peer, difference).is_none() {
                    new_peers.push(peer);
                }
            }
        }
        self.differences.retain(|_, difference| now < difference.expires_at);
        new_peers
    }

    pub fn iter_differing_peers(&self) -> impl Iterator<Item = NodeId> {
        self.differences.keys().copied()
    }

    pub fn has_longer_archive(&self) -> bool {
        self.differences.values().any(|difference| difference.is_longer)
    }
}
