//! Decides when a replica replaces the archive's writer.
//!
//! A writer is replaced if the archive does not reach what this replica has applied, whether the writer
//! is dead, lags, or has a slow link to the store. The store itself may be the slow part, so each new
//! writer restarts and doubles that timeout on all replicas, until the archive keeps up again.
//!
//! The successors also get a request from the writer every 100 ms, and so replace a silent one much sooner.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{ClusterConfig, NodeConfig, NodeId, Position, Timestamp};

/// The replica of rank 0 replaces a writer that leaves a position unarchived for this long.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(3);
/// Each further replica waits this much longer than the one before it.
const FAILOVER_STAGGER: Duration = Duration::from_secs(2);
/// The most times that the timeout doubles.
const BACKOFF_COUNT_MAX: u32 = 4;

/// The first successor replaces a writer that has sent no request for this long, and none while it reads the head.
const SUCCESSION_TIMEOUT: Duration = Duration::from_millis(200);
/// Each further successor waits this much longer.
const SUCCESSION_STAGGER: Duration = Duration::from_millis(400);
/// The workers of each region that can become the writer.
const REGION_SUCCESSOR_COUNT: usize = 2;

/// Returns the *successors*, which are the workers that replace a silent writer, in alternating regions.
pub(super) fn list_successors(config: &ClusterConfig) -> Vec<(usize, NodeId)> {
    let workers = config.list_archive_workers().into_iter().map(|(index, node)| (index, node.id));
    let mut successors =
        Vec::from_iter(workers.filter(|&(index, _)| index < REGION_SUCCESSOR_COUNT));
    successors.sort_unstable();
    successors
}

/// Ranks the successors and the full replicas in turn, since a fault may affect all of one kind, and consecutive
/// ones in different regions. No other replica writes.
pub(super) fn compute_rank(config: &ClusterConfig, node: &NodeConfig) -> Option<u32> {
    let mut region_counts = BTreeMap::new();
    let is_full = |replica: &&NodeConfig| {
        if replica.id == node.id { !node.apply_only } else { replica.is_full_replica() }
    };
    let mut full_replicas = Vec::from_iter(config.nodes.iter().filter(is_full).map(|replica| {
        (*region_counts.entry(&replica.region).and_modify(|n| *n += 1).or_insert(0), replica.id)
    }));
    full_replicas.sort_unstable();
    let successors = list_successors(config);
    if !successors.is_empty() && !full_replicas.is_empty() {
        full_replicas.rotate_left(1);
    }
    let mut replicas =
        Vec::from_iter(successors.iter().enumerate().chain(full_replicas.iter().enumerate()));
    replicas.sort_by_key(|&(index, _)| index);
    replicas.iter().position(|(_, (_, id))| *id == node.id).map(|rank| rank as u32)
}

struct Heartbeat {
    received_at: Timestamp,
    /// Whether its sender's state was well behind this replica's.
    is_lagging: bool,
}

#[derive(Default)]
pub(super) struct Failover {
    /// The time since which this replica has had work for the archive, without a change of the head.
    stalled_since: Option<Timestamp>,
    /// An applied position that the archive has not reached, and since when it is awaited.
    backlog: Option<(Position, Timestamp)>,
    backoff_count: u32,
    /// The other writers since the head last changed.
    heartbeats: BTreeMap<NodeId, Heartbeat>,
    /// The writer that has last sent an upload request without lagging, and when.
    last_request: Option<(NodeId, Timestamp)>,
}

impl Failover {
    pub fn is_stalled(&self) -> bool {
        self.stalled_since.is_some()
    }

    /// Records that the order through `applied` justifies a segment.
    pub fn record_work(&mut self, now: Timestamp, applied: Position) {
        self.stalled_since.get_or_insert(now);
        self.backlog.get_or_insert((applied, now));
    }

    /// Records that this replica has nothing to add to the archive.
    pub fn clear_work(&mut self) {
        (self.stalled_since, self.backlog, self.backoff_count) = (None, None, 0);
    }

    pub fn handle_new_head(&mut self, now: Timestamp, end: Position) {
        self.stalled_since = None;
        let latest = self.get_latest_heartbeat();
        self.heartbeats.retain(|_, heartbeat| {
            Some(heartbeat.received_at) == latest || now < heartbeat.received_at + FAILOVER_TIMEOUT
        });
        if !self.is_writer_lagging(now)
            && let Some((_, since)) = self.backlog.take_if(|(position, _)| end >= *position)
            && now < since + FAILOVER_TIMEOUT
        {
            self.backoff_count = 0;
        }
    }

    /// Returns whether `writer` has only just begun.
    pub fn handle_heartbeat(&mut self, now: Timestamp, writer: NodeId, is_lagging: bool) -> bool {
        let is_new =
            self.heartbeats.insert(writer, Heartbeat { received_at: now, is_lagging }).is_none();
        if is_new {
            self.restart_timeout(now);
        }
        is_new
    }

    pub fn handle_upload_request(&mut self, now: Timestamp, writer: NodeId) {
        self.last_request = Some((writer, now));
    }

    pub fn clear_upload_request(&mut self) {
        self.last_request = None;
    }

    /// Returns the time from which `node` should replace the writer because that has sent no request.
    pub fn find_succession_time(&self, successors: &[NodeId], node: NodeId) -> Option<Timestamp> {
        let (writer, requested_at) = self.last_request?;
        let index = successors.iter().filter(|&&id| id != writer).position(|&id| id == node)?;
        Some(requested_at + SUCCESSION_TIMEOUT + SUCCESSION_STAGGER * index as u32)
    }

    /// Records that another replica has appended while this one was writing.
    pub fn handle_lost_race(&mut self, now: Timestamp) {
        if !self.is_writer_lagging(now) {
            self.restart_timeout(now);
        }
    }

    pub fn is_takeover_due(&self, now: Timestamp, rank: u32) -> bool {
        let timeout = FAILOVER_TIMEOUT + FAILOVER_STAGGER * rank;
        let silent_since =
            self.stalled_since.and(self.stalled_since.max(self.get_latest_heartbeat()));
        silent_since.is_some_and(|since| now >= since + timeout)
            || self
                .backlog
                .is_some_and(|(_, since)| now >= since + timeout * (1 << self.backoff_count))
    }

    fn restart_timeout(&mut self, now: Timestamp) {
        self.backlog.iter_mut().for_each(|(_, since)| *since = now);
        self.backoff_count = BACKOFF_COUNT_MAX.min(self.backoff_count + 1);
    }

    fn get_latest_heartbeat(&self) -> Option<Timestamp> {
        self.heartbeats.values().map(|heartbeat| heartbeat.received_at).max()
    }

    /// Returns whether there are other writers, and all of them lag.
    fn is_writer_lagging(&self, now: Timestamp) -> bool {
        let recent = self
            .heartbeats
            .values()
            .filter(|heartbeat| now < heartbeat.received_at + FAILOVER_TIMEOUT);
        recent.map(|heartbeat| heartbeat.is_lagging).min().unwrap_or(false)
    }
}
