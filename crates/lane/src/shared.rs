//! The state that all lanes of a node share.

use std::sync::Arc;
use std::time::Duration;

use lanecast_merge::OrderView;
use lanecast_protocol::{
    ClusterConfig, DiskStamp, Endpoint, IdHasher, NodeId, NodeMessage, Timestamp,
};
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;

use crate::clock_sync::ClockSync;
use crate::compression::CompressionBudget;
use crate::effects::WalWrite;
use crate::limits::LaneLimits;
use crate::liveness::TermChange;
use crate::peer_monitor::PeerMonitor;
use crate::tick_schedule::TickSchedule;

pub struct Shared {
    pub config: Arc<ClusterConfig>,
    pub clock_sync: ClockSync,
    pub ticks: TickSchedule,
    pub peers: PeerMonitor,
    pub limits: LaneLimits,
    pub hasher: IdHasher,
    pub compression_budget: CompressionBudget,
    pub order: OrderView,
    pub random: Xoshiro256PlusPlus,
    /// The number of look-ups issued so far.
    pub look_up_count: u64,
    /// No lane asks for a chunk of IDs before this time.
    pub next_chunk_request: Timestamp,
    /// The node's incarnation and the number of its synced records.
    pub stamp: DiskStamp,
    /// The number of records handed to the write-ahead log, synced or not.
    pub record_count: u64,
    /// The records of the next write.
    pub wal_write: WalWrite,
    /// Whether a commit or an election waits for `wal_write`. None waits for a leader's own entries
    /// until they have reached a follower, so those share the sync of later records.
    pub is_write_urgent: bool,
    /// Messages that delay no acknowledgement. They wait for the end of the round, to share a
    /// system call with the others to the same peer.
    pub deferred_messages: Vec<(Endpoint, NodeMessage)>,
}

impl Shared {
    /// Returns a random number other than 0, which founders use.
    pub fn draw_nonce(&mut self) -> u64 {
        self.random.random_range(1..=u64::MAX)
    }

    /// Returns zero for a voter that the cluster file lacks.
    pub fn get_round_trip_to(&self, node: NodeId) -> Duration {
        let region = self.config.find_node(node).map(|_| self.config.get_region_index(node));
        region.map_or(Duration::ZERO, |it| self.clock_sync.get_delays().get_round_trip_to(it))
    }

    /// Returns the time from the start of `change` until the lane commits at its usual latency.
    pub fn estimate_change_time(&self, change: TermChange) -> Duration {
        let network_time = match change {
            TermChange::Transfer(successor) => self.get_round_trip_to(successor) / 2,
            // The election, and the rejected append that finds the end of the follower's log.
            TermChange::Reelection { follower, .. } => 2 * self.get_round_trip_to(follower.node),
        };
        // Two ticks until the leader has synced its last entry; a round for the syncs of the term.
        network_time + 2 * self.ticks.get_interval() + self.config.get_round_duration()
    }
}
