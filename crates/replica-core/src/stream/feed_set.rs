//! The lanes of one stream ID, and the requests that carry their ranges to the sources.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{
    ClusterConfig, Endpoint, EntryId, FeedCounters, FeedEntries, FeedHolding, LaneId, LogIndex,
    NodeConfig, NodeId, Outbox, Role, Round, Timestamp,
};
use lanecast_timing::DetectorClock;
use lanecast_topology::{FanOutPlan, FeedRoutes};

use super::credit::Credit;
use super::lane_buffer::{EntrySink, LaneBuffer};
use super::lane_columns::LaneColumns;
use super::lane_feed::LaneFeed;
use super::route::Route;
use super::source::{DetectorTime, Source, Sources};

/// The entries in flight over all lanes, and the least share of a lane. One node may be the source of
/// every lane, and its transport drops messages once 128 MiB are queued.
const IN_FLIGHT_BYTES_MAX: usize = 64 << 20;
const LANE_IN_FLIGHT_BYTES_MIN: usize = 64 << 10;
/// The credit of a live stream over all lanes, and the limits of one lane's share.
const LIVE_CREDIT_BYTES: usize = 256 << 20;
const LANE_CREDIT_BYTES_MIN: usize = 2 << 20;
const LANE_CREDIT_BYTES_MAX: usize = 32 << 20;

/// Selects the routes of a stream.
#[derive(Clone, Copy)]
pub(crate) enum StreamKind {
    Applied,
    History,
    /// The stream that this role of the node forwards.
    Forwarded(Role),
}

pub(crate) struct StreamOptions {
    /// Distinguishes the stream from all others of this node, including those before a restart.
    pub stream_id: u64,
    pub kind: StreamKind,
    pub columns: LaneColumns,
    pub lane_credit_bytes: usize,
    /// The shortest silence or lag after which a lane asks another source.
    pub failure_timeout: Duration,
}

impl StreamOptions {
    /// Returns the options of a stream that follows the head.
    pub fn new_live(config: &ClusterConfig, stream_id: u64, kind: StreamKind) -> StreamOptions {
        let lane_credit_bytes = (LIVE_CREDIT_BYTES / config.lanes.len())
            .clamp(LANE_CREDIT_BYTES_MIN, LANE_CREDIT_BYTES_MAX);
        let failure_timeout = config.get_failure_timeout();
        let columns = LaneColumns::ALL;
        StreamOptions { stream_id, kind, columns, lane_credit_bytes, failure_timeout }
    }
}

pub(crate) struct FeedSet {
    stream_id: u64,
    node: NodeId,
    kind: StreamKind,
    columns: LaneColumns,
    /// The open lanes.
    lanes: BTreeMap<LaneId, LaneFeed>,
    routes: FeedRoutes,
    /// The routes of suspended lanes, with the failures of their sources.
    suspended_routes: BTreeMap<LaneId, Route>,
    /// The number of present members of each lane, which precede the former ones in its route.
    member_counts: Vec<usize>,
    sources: Sources,
    credit: Credit,
    /// After a stall of this process, its sockets are read several times before a source times out.
    detector_clock: DetectorClock,
    /// A consumer is polled once per source and round, but checks its ranges less often.
    next_assignment: DetectorTime,
}

impl FeedSet {
    /// Creates a set in which no lane is open.
    pub fn new(
        now: Timestamp,
        config: &ClusterConfig,
        node: &NodeConfig,
        options: StreamOptions,
    ) -> FeedSet {
        let total_bytes = options.lane_credit_bytes;
        let in_flight_bytes = (IN_FLIGHT_BYTES_MAX / config.lanes.len())
            .max(LANE_IN_FLIGHT_BYTES_MIN)
            .min(total_bytes);
        let mut feeds = FeedSet {
            stream_id: options.stream_id,
            node: node.id,
            kind: options.kind,
            columns: options.columns,
            lanes: BTreeMap::new(),
            routes: Vec::new(),
            suspended_routes: BTreeMap::new(),
            member_counts: Vec::new(),
            sources: Sources::new(options.failure_timeout, config.get_round_duration()),
            credit: Credit::new(total_bytes, in_flight_bytes),
            detector_clock: DetectorClock::new(now),
            next_assignment: Timestamp(0),
        };
        feeds.update_config(config, node);
        feeds
    }

    pub fn update_config(&mut self, config: &ClusterConfig, node: &NodeConfig) {
        let plan = FanOutPlan::for_node(config, node);
        self.routes = match self.kind {
            StreamKind::Applied => plan.build_replica_routes(node.id),
            StreamKind::History => plan.build_history_routes(),
            StreamKind::Forwarded(role) => {
                plan.build_forwarder_routes(Endpoint { node: node.id, role })
            }
        };
        self.suspended_routes.clear();
        self.member_counts = config.lanes.iter().map(|lane| lane.members.len()).collect();
        self.sources.update_config(config, &node.region);
        for (lane, feed) in &mut self.lanes {
            feed.update_route(&self.routes[lane.to_index()], node.id, &mut self.sources);
        }
    }

    /// Returns the time of the last poll on a clock that omits the stalls of this process.
    pub fn get_detector_time(&self) -> Timestamp {
        self.detector_clock.get_time()
    }

    /// Returns whether the lanes are read from members, and not through a tree.
    pub fn has_only_member_routes(&self) -> bool {
        self.routes.iter().all(|route| route[0].role == Role::Lane)
    }

    /// Takes from `applied`, which has all lanes, whether the link of the process may be the limit. The lanes
    /// of a forwarder have one source, so they lag together whatever the cause.
    pub fn adopt_link_state(&mut self, applied: &FeedSet) {
        self.sources.has_spare_bandwidth = !applied.sources.backoff.is_lag_shared;
    }

    pub fn get_counters(&self) -> FeedCounters {
        self.sources.counters
    }

    /// Continues the counters of the stream that this one replaces.
    pub fn set_counters(&mut self, counters: FeedCounters) {
        self.sources.counters = counters;
    }

    pub fn get_stream_id(&self) -> u64 {
        self.stream_id
    }

    pub fn iter_buffers(&self) -> impl Iterator<Item = &LaneBuffer> {
        self.lanes.values().map(|feed| &feed.buffer)
    }

    /// Iterates over the source of each range.
    pub fn iter_sources(&self) -> impl Iterator<Item = Endpoint> {
        self.lanes.values().flat_map(LaneFeed::iter_sources)
    }

    /// Requires an open `lane`.
    pub fn get_committed(&self, lane: LaneId) -> EntryId {
        self.lanes[&lane].buffer.get_committed()
    }

    /// Iterates over the present members of the open `lane`, each with the duration of its silence.
    pub fn iter_member_silences(&self, lane: LaneId) -> impl Iterator<Item = (NodeId, Duration)> {
        let members = self.lanes[&lane].iter_members().take(self.member_counts[lane.to_index()]);
        members.map(|member| (member.node, self.sources.get_silence(member, self.next_assignment)))
    }

    /// Subscribes to the entries after the committed ID `start`, which is consumed through `round`.
    /// This replaces any earlier subscription to `lane`.
    pub fn open_lane(&mut self, lane: LaneId, start: EntryId, round: Round) {
        self.close_lane(lane);
        let buffer = LaneBuffer::new(lane, start, round, self.columns.get_selection(lane));
        let route = (self.suspended_routes.remove(&lane))
            .unwrap_or_else(|| Route::new(&self.routes[lane.to_index()], self.node));
        let time = self.detector_clock.get_time();
        self.lanes
            .insert(lane, LaneFeed::new(time, lane, buffer, route, self.credit, &mut self.sources));
    }

    /// Requests no entry of the open `lane` after `last_index`.
    pub fn limit_lane(&mut self, lane: LaneId, last_index: LogIndex) {
        self.lanes.get_mut(&lane).expect("the lane is open").credit.last_index_max = last_index;
    }

    pub fn close_lane(&mut self, lane: LaneId) {
        self.remove_lane(lane);
    }

    /// Closes `lane`. When it is opened again, it avoids the sources that have just failed.
    pub fn suspend_lane(&mut self, lane: LaneId) {
        if let Some(feed) = self.lanes.get_mut(&lane) {
            feed.record_stall(self.detector_clock.get_time(), &self.sources);
        }
        let route = self.remove_lane(lane);
        self.suspended_routes.extend(route.map(|route| (lane, route)));
    }

    fn remove_lane(&mut self, lane: LaneId) -> Option<Route> {
        let feed = self.lanes.remove(&lane)?;
        feed.iter_sources().for_each(|source| self.sources.get_source(source).schedule_request());
        Some(feed.route)
    }

    /// Ends all subscriptions without waiting for their leases to expire.
    pub fn close(self, outbox: &mut Outbox) {
        for (&endpoint, _) in
            self.sources.by_endpoint.iter().filter(|(_, source)| source.is_subscribed())
        {
            outbox.send_feed_request(endpoint, self.stream_id, Vec::new());
        }
    }

    /// Records that `source` has sent a message, such as a `FeedHeartbeat`.
    pub fn handle_heartbeat(&mut self, source: Endpoint) {
        self.sources.by_endpoint.entry(source).and_modify(|source| source.record_message());
    }

    /// Takes a `FeedHoldings` message.
    pub fn handle_holdings(&mut self, source: Endpoint, holdings: Vec<FeedHolding>) {
        self.handle_heartbeat(source);
        let time = self.detector_clock.get_time();
        for holding in holdings {
            if let Some(feed) = self.lanes.get_mut(&holding.lane)
                && feed.handle_holding(time, source, holding)
            {
                self.next_assignment = time;
            }
        }
    }

    pub fn handle_feed(
        &mut self,
        source: Endpoint,
        entries: FeedEntries,
        sink: &mut impl EntrySink,
    ) {
        self.handle_heartbeat(source);
        let time = self.detector_clock.get_time();
        if let Some(feed) = self.lanes.get_mut(&entries.lane)
            && feed.handle_feed(time, entries, sink, &mut self.sources)
        {
            self.next_assignment = time;
        }
    }

    /// Takes a `FeedTrimmed` message. Returns whether `source` lacks the entry that `lane` needs next.
    pub fn handle_trim(&mut self, source: Endpoint, lane: LaneId, first_index: LogIndex) -> bool {
        self.handle_heartbeat(source);
        let Some(feed) = self.lanes.get_mut(&lane) else { return false };
        self.next_assignment = self.detector_clock.get_time();
        feed.handle_trim(self.next_assignment, source, first_index, &mut self.sources);
        first_index > feed.buffer.get_committed().index.next()
    }

    /// Records that `frontier` is committed, if `lane` is open.
    pub fn record_frontier(&mut self, lane: LaneId, frontier: EntryId, sink: &mut impl EntrySink) {
        if let Some(feed) = self.lanes.get_mut(&lane) {
            feed.buffer.record_frontier(frontier, sink);
        }
    }

    /// Frees the credit of each lane's entries through `get_round(lane)`, and returns its size.
    pub fn consume_through(&mut self, get_round: impl Fn(LaneId) -> Round) -> usize {
        let lanes = self.lanes.iter_mut();
        lanes.map(|(&lane, feed)| feed.consume_through(get_round(lane), &mut self.sources)).sum()
    }

    /// Assigns ranges to sources and sends the requests that are due.
    pub fn poll_sources(&mut self, now: Timestamp, outbox: &mut Outbox) {
        self.detector_clock.advance_to(now, self.sources.round_duration);
        let (stream_id, time) = (self.stream_id, self.detector_clock.get_time());
        for (endpoint, source) in &mut self.sources.by_endpoint {
            if source.poll_silence(time, self.sources.backoff.timeout) {
                if source.has_ever_answered {
                    tracing::info!(stream_id, source = %endpoint.node, "source timed out");
                }
                self.next_assignment = time;
            }
        }
        if time >= self.next_assignment {
            self.next_assignment = time + self.sources.round_duration / 2;
            let has_backlog = self.lanes.values().any(|feed| feed.has_backlog);
            let lagging_count = self.lanes.values().filter(|feed| feed.is_lagging()).count();
            self.sources.backoff.poll_decay(
                time,
                has_backlog,
                2 * lagging_count > self.lanes.len() && !self.sources.has_spare_bandwidth,
            );
            self.sources.by_endpoint.values_mut().for_each(Source::cancel_probe);
            self.lanes.values_mut().for_each(|feed| feed.assign_ranges(time, &mut self.sources));
        }
        let is_history = matches!(self.kind, StreamKind::History);
        let probe_interval = self.sources.get_probe_interval();
        for (&endpoint, source) in &mut self.sources.by_endpoint {
            if source.needs_request(now, self.sources.round_duration, probe_interval) {
                let feeds = self.lanes.values_mut();
                let cursors = Vec::from_iter(
                    feeds.flat_map(|feed| feed.build_cursors(endpoint, is_history)).flatten(),
                );
                source.record_request(now, time, &cursors);
                outbox.send_feed_request(endpoint, stream_id, cursors);
            }
        }
    }
}
