//! An inner node of the fan-out trees, without I/O: the relay role, and a part of every replica.
//!
//! A forwarder stores nothing and merges nothing. It opens a lane when a consumer asks for it, at
//! that consumer's committed entry, and learns the committed frontier from the requests.
//!
//! Invariants:
//! - It marks an entry as committed only if a committed ID chains to it, as any consumer does.
//! - Its memory is bounded by the cache size and its own credit, whatever its consumers do.

mod entry_cache;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lanecast_merge::{FeedLog, FeedServer, StreamKey, answer_probes};
use lanecast_protocol::{
    ClusterConfig, Endpoint, EntryId, FeedCounters, FeedCursor, ForwarderStatus, Input, LaneId,
    LogIndex, NodeConfig, NodeId, Outbox, RelayMessage, Role, RoleStatus, Round, Summary,
    Timestamp,
};
use lanecast_topology::FanOutPlan;

use crate::stream::{FAR_ENTRY_COUNT, FeedSet, LaneColumns, StreamKind, StreamOptions};
use entry_cache::{CacheLimits, EntryCache};

/// A lane stays open for this long after its last request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// A lane skips to a consumer that is far ahead if no other has needed the entries in between for this
/// long, if there are more of them than `SKIP_ENTRY_COUNT`, or if that consumer is its own replica.
const SKIP_TIMEOUT: Duration = Duration::from_millis(300);
const SKIP_ENTRY_COUNT: u64 = BACKLOG_CACHE_ENTRY_COUNT as u64;
/// The entries that a lane caches in any case, and for a consumer that needs them.
const LIVE_CACHE_ENTRY_COUNT: usize = 512;
const BACKLOG_CACHE_ENTRY_COUNT: usize = 4096;
/// How long a lane keeps what a consumer lacks after its last request: if it may have stopped or
/// missed the cache, and if it has chosen another source.
const SILENT_RETENTION: Duration = Duration::from_secs(30);
const DEPARTED_RETENTION: Duration = Duration::from_secs(1);

/// The entries after `index` stay cached until `end_time`, as far as the limits allow.
struct Retention {
    index: LogIndex,
    end_time: Timestamp,
}

struct ForwardedLane {
    cache: EntryCache,
    retentions: BTreeMap<StreamKey, Retention>,
    /// The highest index that any consumer has committed, and knows to be committed.
    consumer_commit_index: LogIndex,
    consumer_frontier: EntryId,
    /// The detector time of the last request, and of the last one that was not far ahead of `cache`.
    requested_at: Timestamp,
    needed_at: Timestamp,
}

impl ForwardedLane {
    /// Returns the last entry that needs no credit. While all consumers replay history, the most
    /// advanced one sets the rate, so that a region catches up through its trees.
    fn get_consumed_index(&self) -> LogIndex {
        let commit_index = self.cache.get_commit_index();
        match is_far_behind(self.consumer_commit_index, self.consumer_frontier.index) {
            true => commit_index.min(self.consumer_commit_index),
            false => commit_index,
        }
    }

    fn get_commit_id(&self) -> EntryId {
        let cached = self.cache.find_committed_id(self.cache.get_commit_index());
        cached
            .filter(|id| id.index > self.consumer_frontier.index)
            .unwrap_or(self.consumer_frontier)
    }
}

fn is_far_behind(index: LogIndex, later_index: LogIndex) -> bool {
    later_index.0.saturating_sub(index.0) > FAR_ENTRY_COUNT
}

/// The caller passes in all inputs that have arrived, and then calls [`Forwarder::poll`]. It also
/// polls at least once per round while there are open lanes.
pub struct Forwarder {
    node: NodeId,
    cluster_lane_count: usize,
    /// What it receives and caches.
    columns: LaneColumns,
    pub(crate) feeds: FeedSet,
    /// The lanes that are open in `feeds`.
    lanes: BTreeMap<LaneId, ForwardedLane>,
    server: FeedServer,
    log_cache_bytes: usize,
}

impl Forwarder {
    /// Creates the forwarder of one `role` of `node`. `stream_id` must differ from those that the
    /// role used before a restart.
    pub fn new(
        now: Timestamp,
        config: &ClusterConfig,
        node: &NodeConfig,
        role: Role,
        stream_id: u64,
    ) -> Forwarder {
        Forwarder::with_columns(now, config, node, role, stream_id, LaneColumns::ALL)
    }

    /// Like `new`, but the forwarder serves only consumers that need no more than `columns`.
    pub(crate) fn with_columns(
        now: Timestamp,
        config: &ClusterConfig,
        node: &NodeConfig,
        role: Role,
        stream_id: u64,
        columns: LaneColumns,
    ) -> Forwarder {
        let options = StreamOptions::new_live(config, stream_id, StreamKind::Forwarded(role));
        let mut forwarder = Forwarder {
            node: node.id,
            cluster_lane_count: config.lanes.len(),
            columns,
            feeds: FeedSet::new(now, config, node, StreamOptions { columns, ..options }),
            lanes: BTreeMap::new(),
            server: FeedServer::new(now, config, role),
            log_cache_bytes: (config.settings.log_cache_mib as usize) << 20,
        };
        forwarder.update_config(config);
        forwarder
    }

    pub fn has_open_lanes(&self) -> bool {
        !self.lanes.is_empty()
    }

    pub fn build_status(&self) -> ForwarderStatus {
        let sources: BTreeSet<_> = self.feeds.iter_sources().map(|source| source.node).collect();
        ForwarderStatus {
            lane_count: self.lanes.len() as u32,
            consumer_count: BTreeSet::from_iter(self.server.iter_consumers()).len() as u32,
            cached_bytes: self.lanes.values().map(|lane| lane.cache.get_byte_count() as u64).sum(),
            sources: sources.into_iter().collect(),
            commit_ids: self.lanes.iter().map(|(&id, lane)| (id, lane.get_commit_id())).collect(),
            feeds: self.get_counters(),
        }
    }

    pub(crate) fn get_counters(&self) -> FeedCounters {
        self.feeds.get_counters()
    }

    /// Takes an input of the relay role.
    pub fn handle_input(
        &mut self,
        now: Timestamp,
        input: Input<RelayMessage>,
        outbox: &mut Outbox,
    ) {
        match input {
            Input::Message { source, message } => {
                drop(self.handle_message(now, source, message, outbox))
            }
            Input::Request { session, request } => {
                let get_status = || RoleStatus::Relay(self.build_status());
                outbox.answer_status_request(session, &request, get_status);
            }
            Input::ConfigChanged(config) => self.update_config(&config),
            Input::SessionOpened { .. } | Input::SessionClosed { .. } => {}
        }
    }

    /// Sends the entries and the requests that are due.
    pub fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) {
        let time = self.feeds.get_detector_time();
        self.server.poll(now, |lane| &self.lanes[&lane].cache, outbox);
        for (lane, _) in self.lanes.extract_if(.., |&id, lane| {
            time >= lane.requested_at + IDLE_TIMEOUT
                && self.server.find_released_index(id).is_none()
        }) {
            self.feeds.close_lane(lane);
        }
        self.feeds.consume_through(|lane| {
            let lane = &self.lanes[&lane];
            lane.cache.find_entry(lane.get_consumed_index()).map_or(Round(0), |entry| entry.round)
        });
        self.evict_entries(time);
        self.feeds.poll_sources(now, outbox);
    }

    pub(crate) fn update_config(&mut self, config: &ClusterConfig) {
        let node = config.find_node(self.node).expect("a running node is in its cluster file");
        self.feeds.update_config(config, node);
        self.server
            .set_connection_count(FanOutPlan::for_node(config, node).count_feed_connections());
    }

    pub(crate) fn handle_summary(&mut self, summary: &Summary) {
        for (&id, lane) in &mut self.lanes {
            if let Some(&frontier) = summary.frontiers.get(id.to_index()) {
                self.feeds.record_frontier(id, frontier, &mut lane.cache);
            }
        }
    }

    /// Handles `message`, or returns it if it is not meant for this forwarder.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub(crate) fn handle_message(
        &mut self,
        now: Timestamp,
        source: Endpoint,
        message: RelayMessage,
        outbox: &mut Outbox,
    ) -> Option<RelayMessage> {
        let own_id = self.feeds.get_stream_id();
        match message {
            RelayMessage::FeedRequest { stream_id, cursors } => {
                self.handle_request(now, (source, stream_id), cursors, outbox);
            }
            RelayMessage::Feed(feed) if feed.stream_id == own_id => {
                let (id, lane) = (feed.lane, self.lanes.get_mut(&feed.lane)?);
                self.feeds.handle_feed(source, feed, &mut lane.cache);
                if let Some(index) = lane.cache.take_replaced_index() {
                    self.server.handle_truncation(id, index);
                }
            }
            RelayMessage::FeedHeartbeat { stream_id } if stream_id == own_id => {
                self.feeds.handle_heartbeat(source);
            }
            RelayMessage::FeedHoldings { stream_id, holdings } if stream_id == own_id => {
                self.feeds.handle_holdings(source, holdings);
            }
            RelayMessage::FeedTrimmed { stream_id, lane, first_index } if stream_id == own_id => {
                if self.feeds.handle_trim(source, lane, first_index) && source.role == Role::Lane {
                    self.skip_trimmed_entries(lane);
                }
            }
            RelayMessage::Feed(_)
            | RelayMessage::FeedHeartbeat { .. }
            | RelayMessage::FeedHoldings { .. }
            | RelayMessage::FeedTrimmed { .. } => return Some(message),
        }
        None
    }

    fn evict_entries(&mut self, time: Timestamp) {
        let lane_bytes = self.log_cache_bytes / self.lanes.len().max(1);
        let live_limits =
            CacheLimits { bytes_max: lane_bytes / 4, entry_count_max: LIVE_CACHE_ENTRY_COUNT };
        let backlog_limits =
            CacheLimits { bytes_max: lane_bytes * 2, entry_count_max: BACKLOG_CACHE_ENTRY_COUNT };
        for (&id, lane) in &mut self.lanes {
            let released_index = self.server.find_released_index(id).unwrap_or(LogIndex(u64::MAX));
            let evictable_index = lane.get_consumed_index().min(released_index);
            lane.retentions.retain(|_, retention| time < retention.end_time);
            let retained_indexes = lane.retentions.values().map(|retention| retention.index);
            lane.cache
                .evict_entries(retained_indexes.fold(evictable_index, LogIndex::min), live_limits);
            lane.cache.evict_entries(evictable_index, backlog_limits);
        }
    }

    fn handle_request(
        &mut self,
        now: Timestamp,
        stream: StreamKey,
        mut cursors: Vec<FeedCursor>,
        outbox: &mut Outbox,
    ) {
        cursors.retain(|cursor| cursor.lane.to_index() < self.cluster_lane_count);
        let lacks_columns = |cursor: &mut FeedCursor| {
            !self.columns.get_selection(cursor.lane).includes_selection(cursor.columns)
        };
        for FeedCursor { lane, .. } in cursors.extract_if(.., lacks_columns) {
            let (stream_id, first_index) = (stream.1, LogIndex(u64::MAX));
            let refusal = RelayMessage::FeedTrimmed { stream_id, lane, first_index };
            outbox.send_relay_message(stream.0, refusal);
        }
        let departure_end = self.feeds.get_detector_time() + DEPARTED_RETENTION;
        for ForwardedLane { cache, retentions, .. } in self.lanes.values_mut() {
            if let Some(retention) = retentions.get_mut(&stream)
                && retention.index.next() >= cache.get_first_index()
            {
                retention.end_time = retention.end_time.min(departure_end);
            }
        }
        cursors.iter().for_each(|cursor| self.follow_consumer(stream, cursor));
        answer_probes(stream, &mut cursors, |lane| &self.lanes[&lane].cache, outbox);
        self.server.handle_request(now, stream, &cursors, outbox);
    }

    /// Opens the lane of `cursor` or skips ahead to it, and takes what it knows to be committed.
    fn follow_consumer(&mut self, stream: StreamKey, cursor: &FeedCursor) {
        let FeedCursor { lane: id, committed, frontier, .. } = *cursor;
        let time = self.feeds.get_detector_time();
        let lane = self.lanes.entry(id).or_insert_with(|| {
            self.feeds.open_lane(id, committed, Round(0));
            ForwardedLane {
                cache: EntryCache::new(committed),
                retentions: BTreeMap::new(),
                consumer_commit_index: committed.index,
                consumer_frontier: frontier,
                requested_at: time,
                needed_at: time,
            }
        });
        let last_index = lane.cache.get_last_index();
        let is_ahead = is_far_behind(last_index, committed.index);
        let is_skip_due = committed.index.0 > last_index.0 + SKIP_ENTRY_COUNT
            || (is_ahead && (stream.0.node == self.node || time >= lane.needed_at + SKIP_TIMEOUT));
        if is_skip_due || !is_ahead {
            lane.needed_at = time;
        }
        lane.requested_at = time;
        lane.consumer_commit_index = lane.consumer_commit_index.max(committed.index);
        if frontier.index > lane.consumer_frontier.index {
            lane.consumer_frontier = frontier;
        }
        lane.retentions.insert(
            stream,
            Retention { index: committed.index, end_time: time + SILENT_RETENTION },
        );
        if is_skip_due {
            self.restart_lane(id, committed);
        }
        let lane = self.lanes.get_mut(&id).expect("the lane is open");
        for commit in [committed, frontier] {
            self.feeds.record_frontier(id, commit, &mut lane.cache);
        }
    }

    /// Skips to the head, because a member has trimmed the next entry. The consumers then fall back
    /// to the members or to snapshots.
    fn skip_trimmed_entries(&mut self, id: LaneId) {
        let ForwardedLane { cache, consumer_frontier, .. } = &self.lanes[&id];
        if consumer_frontier.index > cache.get_commit_index() {
            self.restart_lane(id, *consumer_frontier);
        }
    }

    /// Discards the cache of the open lane `id`, and continues after the committed ID `start`.
    fn restart_lane(&mut self, id: LaneId, start: EntryId) {
        self.lanes.get_mut(&id).expect("the lane is open").cache = EntryCache::new(start);
        self.server.handle_truncation(id, start.index.next());
        self.feeds.open_lane(id, start, Round(0));
    }
}
