//! The state that all lanes of a node share.

use std::sync::Arc;
use std::time::Duration;

use lanecast_merge::OrderView;
use lanecast_protocol::{
    ClockStamp, ClusterConfig, Endpoint, IdHasher, NodeId, NodeMessage, PayloadSplit,
    SyncedRecords, Timestamp, WalRecord,
};
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;

use crate::clock_sync::ClockSync;
use crate::compression::CompressionBudget;
use crate::consensus::Member;
use crate::effects::{LaneWrite, WalWrite, WriteToken};
use crate::group_commit::GroupCommit;
use crate::health::Health;
use crate::limits::LaneLimits;
use crate::link_monitor::LinkMonitor;
use crate::peer_monitor::PeerMonitor;
use crate::tick_schedule::TickSchedule;
use crate::wall_clock::WallClock;

pub struct HostContext {
    pub config: Arc<ClusterConfig>,
    pub clock_sync: ClockSync,
    pub wall_clock: WallClock,
    pub ticks: TickSchedule,
    pub peers: PeerMonitor,
    pub health: Health,
    pub links: LinkMonitor,
    pub limits: LaneLimits,
    pub hasher: IdHasher,
    /// That of the cluster's state machine, if this process knows it.
    pub payload_split: Option<PayloadSplit>,
    pub compression_budget: CompressionBudget,
    pub order: OrderView,
    pub random: Xoshiro256PlusPlus,
    /// The number of lookups issued so far.
    pub lookup_count: u64,
    /// The lanes that lacked IDs at the last tick.
    pub copying_lane_count: usize,
    /// The node's incarnation and the number of its synced records.
    pub synced_records: SyncedRecords,
    /// The number of records submitted to the write-ahead log, synced or not.
    pub record_count: u64,
    /// How long the oldest record of the last completed sync waited.
    pub last_sync_wait: Duration,
    /// The records of the next write.
    pub wal_write: WalWrite,
    /// Whether `wal_write` must be written at once. Nothing waits for a leader's own entries
    /// until they have reached a follower, so those share the sync of later records.
    pub is_write_urgent: bool,
    pub group_commit: GroupCommit,
    /// Messages that delay no acknowledgement. They wait for the end of the round, to share a
    /// system call with the others to the same peer.
    pub deferred_messages: Vec<(Endpoint, NodeMessage)>,
}

impl HostContext {
    /// Adds `records` to the next write, with the token whose completion counts them as synced.
    pub(crate) fn queue_records(
        &mut self,
        now: Timestamp,
        records: impl ExactSizeIterator<Item = WalRecord>,
        lane_write: Option<LaneWrite>,
    ) {
        self.record_count += records.len() as u64;
        self.wal_write.records.extend(records);
        self.wal_write.tokens.push(WriteToken {
            lane_write,
            record_count: self.record_count,
            queued_at: now,
            submitted_at: now,
        });
    }

    /// Records that the wall clock of `source` showed `unix_ms` after it had received `echoed_stamp`.
    pub fn record_clock_sample(
        &mut self,
        now: Timestamp,
        source: NodeId,
        echoed_stamp: ClockStamp,
        unix_ms: u64,
    ) {
        let one_way_delay = self.get_round_trip_to(source) / 2;
        self.wall_clock.record_sample(now, source, echoed_stamp, unix_ms, one_way_delay);
    }

    /// Decides whether the wall clocks agree at `now`. Each tick and each admission requires it.
    pub fn update_commit_time(&mut self, now: Timestamp) {
        let find_reported_ms = |node| Some(self.peers.find_live_report(node)?.stamp.unix_ms);
        self.wall_clock.update_time(now, find_reported_ms);
    }

    /// Returns whether a peer has confirmed the commit time since `start`. Requires `update_commit_time` at `now`.
    pub fn confirm_commit_time(&mut self, now: Timestamp, start: Timestamp) -> bool {
        if self.wall_clock.discard_contradicted_samples(start) {
            self.update_commit_time(now);
        }
        self.wall_clock.is_confirmed_since(start)
    }

    /// Returns a random number other than 0, which initial members use.
    pub fn draw_nonce(&mut self) -> u64 {
        self.random.random_range(1..=u64::MAX)
    }

    /// A voter that the cluster file lacks never replies, so its region is arbitrary.
    pub fn get_region_index(&self, node: NodeId) -> usize {
        self.config.find_node(node).map_or(0, |node| self.config.get_region_index(node.id))
    }

    pub fn get_round_trip_to(&self, node: NodeId) -> Duration {
        self.clock_sync.get_delays().get_round_trip_to(self.get_region_index(node))
    }

    /// Returns the round trip to the farthest peer of `member`.
    pub fn get_longest_round_trip(&self, member: &Member) -> Duration {
        member.iter_peers().map(|peer| self.get_round_trip_to(peer)).max().unwrap_or_default()
    }
}
