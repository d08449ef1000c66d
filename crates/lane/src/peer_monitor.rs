//! The failure timeout for each peer of a lane node.
//!
//! Jitter belongs to a peer and its link, not to a lane or a term. The timeout is therefore learned
//! from the gaps between all heartbeats of the peer, also those that arrive too late to
//! prevent a takeover.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{AdaptiveTimeout, ClusterConfig, DetectorClock, NodeId, Timestamp};

/// The timeout never rises above this, so that a failure is handled well within 2 s.
const TIMEOUT_MAX: Duration = Duration::from_millis(800);

struct Peer {
    /// On the monitor's clock.
    last_heartbeat_time: Timestamp,
    /// What the last heartbeat announced: the time until the next one, beyond a round.
    idle_time: Duration,
    timeout: AdaptiveTimeout,
}

pub struct PeerMonitor {
    clock: DetectorClock,
    timeout_min: Duration,
    /// What an idle tick lasts beyond a round.
    idle_time: Duration,
    peers: BTreeMap<NodeId, Peer>,
}

impl PeerMonitor {
    pub fn new(config: &ClusterConfig, now: Timestamp) -> PeerMonitor {
        PeerMonitor {
            clock: DetectorClock::new(now),
            timeout_min: config.get_failure_timeout(),
            idle_time: config.get_round_duration() * (config.get_idle_round_count() as u32 - 1),
            peers: BTreeMap::new(),
        }
    }

    pub fn advance_clock(&mut self, now: Timestamp, tick_interval: Duration) {
        self.clock.advance_to(now, tick_interval);
    }

    pub fn get_time(&self) -> Timestamp {
        self.clock.get_time()
    }

    pub fn record_heartbeat(&mut self, source: NodeId, is_idle: bool) {
        let time = self.get_time();
        let peer = self.peers.entry(source).or_insert_with(|| Peer {
            last_heartbeat_time: time,
            idle_time: Duration::ZERO,
            timeout: AdaptiveTimeout::new(self.timeout_min, TIMEOUT_MAX),
        });
        let gap = time.duration_since(std::mem::replace(&mut peer.last_heartbeat_time, time));
        // No timeout covers a longer gap: the peer was down, or led no lane of this node.
        if !gap.is_zero() && gap < TIMEOUT_MAX {
            peer.timeout.record_delay(time, gap.saturating_sub(peer.idle_time));
        }
        peer.idle_time = if is_idle { self.idle_time } else { Duration::ZERO };
    }

    pub fn get_timeout(&self, peer: NodeId) -> Duration {
        self.peers
            .get(&peer)
            .map_or(self.timeout_min, |peer| peer.timeout.get_duration() + peer.idle_time)
    }
}
