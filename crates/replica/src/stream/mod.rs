//! Reads the global order: pulls every lane's entries from one of its members and merges them.
//!
//! Invariants:
//! - The output holds only committed batches of complete rounds. Timeouts select sources; they
//!   never pass over a slot.
//! - A lane holds at most its credit plus one entry.

mod lag_detector;
mod lane_buffer;
mod lane_feed;
mod source;
mod trim_reports;

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lanecast_merge::{MergedBatch, Merger};
use lanecast_protocol::{
    Batch, ChainHash, Checkpoint, ClusterConfig, DetectorClock, Endpoint, EntryId, FeedEntries,
    LaneId, LogEnd, NodeConfig, NodeId, NodeMessage, Outbox, Position, Role, Round,
    SnapshotManifest, Summary, Timestamp,
};

use lane_buffer::LaneBuffer;
use lane_feed::{Credit, LaneFeed, Sources};
use source::Source;
use trim_reports::TrimReports;

/// The entries in flight over all lanes, and the least share of a lane. One node may be the source of
/// every lane, and its transport drops messages once 128 MiB are queued.
const IN_FLIGHT_BYTES_MAX: usize = 64 << 20;
const LANE_IN_FLIGHT_BYTES_MIN: usize = 64 << 10;
/// A lag that this many sources have at once is not held against any of them.
const SHARED_LAG_SOURCE_COUNT: usize = 3;

/// Holds committed batches, each with the chain hash of its entry.
type BatchMerger = Merger<(ChainHash, Batch)>;

/// A committed batch at its location in the global order.
#[derive(Clone)]
pub(crate) struct OrderedBatch {
    pub round: Round,
    pub first_position: Position,
    /// The entry's chain hash, which covers `batch` and the lane's log before it.
    pub entry_hash: ChainHash,
    pub batch: Batch,
}

impl OrderedBatch {
    pub fn get_end_position(&self) -> Position {
        Position(self.first_position.0 + u64::from(self.batch.get_count()))
    }
}

/// A round boundary in the global order, with all that a stream needs to start there.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct StreamCursor {
    pub checkpoint: Checkpoint,
    /// For each lane, an entry at or after its last batch through `checkpoint.round`, and before
    /// its next one.
    pub entries: Vec<EntryId>,
}

impl StreamCursor {
    /// Returns the start of the global order.
    pub fn new(lane_count: usize) -> StreamCursor {
        let entries = vec![EntryId::default(); lane_count];
        StreamCursor { checkpoint: Checkpoint::default(), entries }
    }
}

impl From<&SnapshotManifest> for StreamCursor {
    fn from(manifest: &SnapshotManifest) -> StreamCursor {
        StreamCursor { checkpoint: manifest.checkpoint, entries: manifest.entries.clone() }
    }
}

pub(crate) struct StreamOptions {
    /// Distinguishes the stream from all others of this node, including those before a restart.
    pub stream_id: u64,
    pub lane_credit_bytes: usize,
    /// The shortest silence or lag after which a lane switches to another source.
    pub failure_timeout: Duration,
}

pub(crate) struct OrderedStream {
    stream_id: u64,
    lanes: Vec<LaneFeed>,
    sources: Sources,
    trims: BTreeMap<LaneId, TrimReports>,
    merger: BatchMerger,
    /// The batches after `consumed` and through the merger's checkpoint.
    ready: VecDeque<OrderedBatch>,
    consumed: Checkpoint,
    /// The end of the latest summary.
    head: Checkpoint,
    /// After a stall of this process, its sockets are read several times before a source times out.
    detector_clock: DetectorClock,
    round_duration: Duration,
}

impl OrderedStream {
    /// Creates the stream with which `node` reads the order after `start`.
    pub fn new(
        now: Timestamp,
        config: &ClusterConfig,
        node: &NodeConfig,
        start: &StreamCursor,
        options: StreamOptions,
    ) -> OrderedStream {
        let mut round_trips = BTreeMap::new();
        let mut sources = Sources(BTreeMap::new());
        for peer in config.nodes.iter().filter(|peer| peer.roles.contains(&Role::Lane)) {
            let round_trip = config.get_round_trip(&node.region, &peer.region);
            round_trips.insert(peer.id, round_trip);
            sources.0.insert(peer.id, Source::new(round_trip, options.failure_timeout));
        }
        let total_bytes = options.lane_credit_bytes;
        let in_flight_bytes = (IN_FLIGHT_BYTES_MAX / config.lanes.len())
            .max(LANE_IN_FLIGHT_BYTES_MIN)
            .min(total_bytes);
        let credit = Credit { total_bytes, in_flight_bytes };
        let round_duration = config.get_round_duration();
        let lanes = (config.iter_lanes().zip(&start.entries))
            .map(|((lane, lane_config), &entry)| {
                let mut members = lane_config.members.clone();
                members.sort_by_key(|member| round_trips[member]);
                let buffer = LaneBuffer::new(lane, entry, start.checkpoint.round);
                LaneFeed::new(lane, buffer, members, credit, round_duration, &mut sources)
            })
            .collect();
        OrderedStream {
            stream_id: options.stream_id,
            lanes,
            sources,
            trims: BTreeMap::new(),
            merger: Merger::new(config.lanes.len(), start.checkpoint),
            ready: VecDeque::new(),
            consumed: start.checkpoint,
            head: Checkpoint::default(),
            detector_clock: DetectorClock::new(now),
            round_duration,
        }
    }

    pub fn get_stream_id(&self) -> u64 {
        self.stream_id
    }

    /// Returns the end of what `take_rounds` has returned.
    pub fn get_checkpoint(&self) -> Checkpoint {
        self.consumed
    }

    /// Returns the cursor at which a new stream continues after `get_checkpoint()`.
    pub fn build_cursor(&self) -> StreamCursor {
        let entries = self.lanes.iter().map(|lane| lane.buffer.get_consumed()).collect();
        StreamCursor { checkpoint: self.consumed, entries }
    }

    /// Returns the last entry of each lane that this stream has received and committed.
    pub fn iter_committed_ends(&self) -> impl Iterator<Item = LogEnd> {
        self.lanes.iter().map(|lane| lane.buffer.get_committed_end())
    }

    /// Returns whether the last `take_rounds` left merged batches behind.
    pub fn has_ready_batches(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn handle_feed(&mut self, node: NodeId, feed: FeedEntries) {
        let (Some(source), Some(lane)) =
            (self.sources.0.get_mut(&node), self.lanes.get_mut(feed.lane.to_index()))
        else {
            return;
        };
        let time = self.detector_clock.get_time();
        source.record_message(time);
        lane.handle_feed(time, feed, &mut self.merger, &mut self.sources);
    }

    pub fn handle_summary(&mut self, summary: &Summary) {
        for (lane, &frontier) in self.lanes.iter_mut().zip(&summary.frontiers) {
            lane.buffer.record_frontier(frontier, &mut self.merger);
        }
        self.head = self.head.max(summary.end);
        self.assert_agreement(summary.end);
    }

    /// Appends the batches of whole rounds to `output` until they reach `bytes_max` or the end of
    /// `last_round`, frees their credit, and returns the size of the entries passed, skips included.
    pub fn take_rounds(
        &mut self,
        bytes_max: usize,
        last_round: Option<Round>,
        output: &mut VecDeque<OrderedBatch>,
    ) -> usize {
        let last_round = last_round.unwrap_or(Round(u64::MAX));
        self.merger.merge_complete_rounds(|MergedBatch { round, position, batch, .. }| {
            let (entry_hash, batch) = batch;
            self.ready.push_back(OrderedBatch {
                round,
                first_position: position,
                entry_hash,
                batch,
            });
        });
        self.assert_agreement(self.head);

        let (mut taken_bytes, mut round) = (0, self.consumed.round);
        while let Some(ordered) = self.ready.pop_front_if(|next| {
            next.round <= last_round && (taken_bytes < bytes_max || next.round == round)
        }) {
            taken_bytes += ordered.batch.as_bytes().len();
            round = ordered.round;
            output.push_back(ordered);
        }
        let end = self.ready.front().map_or(self.merger.get_checkpoint(), |next| Checkpoint {
            round: Round(next.round.0 - 1),
            position: next.first_position,
        });
        let end = Checkpoint { round: end.round.min(last_round), ..end };
        self.consumed = end;
        self.lanes.iter_mut().map(|lane| lane.consume_through(end.round, &mut self.sources)).sum()
    }

    /// Replaces failed sources and sends the requests that are due.
    pub fn poll_sources(&mut self, now: Timestamp, outbox: &mut Outbox) {
        self.detector_clock.advance_to(now, self.round_duration);
        let time = self.detector_clock.get_time();

        let shared_lag = self.estimate_shared_lag();
        self.replace_silent_sources(shared_lag);
        for lane in &mut self.lanes {
            lane.poll_timers(time, !self.ready.is_empty(), shared_lag, &mut self.sources);
        }
        for (&node, source) in &mut self.sources.0 {
            if source.needs_request(now, time) {
                let cursors: Vec<_> =
                    self.lanes.iter_mut().filter_map(|lane| lane.build_cursor(node)).collect();
                source.record_request(now, time, !cursors.is_empty());
                let request = NodeMessage::FeedRequest { stream_id: self.stream_id, cursors };
                outbox.send_message(Endpoint { node, role: Role::Lane }, request);
            }
        }
    }

    /// Ends all subscriptions without waiting for their leases to expire.
    pub fn close(self, outbox: &mut Outbox) {
        for (&node, _) in self.sources.0.iter().filter(|(_, source)| source.is_subscribed()) {
            let request = NodeMessage::FeedRequest { stream_id: self.stream_id, cursors: vec![] };
            outbox.send_message(Endpoint { node, role: Role::Lane }, request);
        }
    }

    /// Returns the lag that several responsive sources have reached. Its likely cause is this node's
    /// own link, which a failover would load further by requesting the entries in flight again.
    fn estimate_shared_lag(&self) -> Duration {
        let time = self.detector_clock.get_time();
        let mut lags: Vec<_> = (self.lanes.iter())
            .map(|lane| (lane.get_source_node(), lane.estimate_lag()))
            .filter(|(node, lag)| !lag.is_zero() && self.sources.0[node].is_responsive(time))
            .collect();
        lags.sort_unstable_by_key(|&pair| Reverse(pair));
        lags.dedup_by_key(|&mut (node, _)| node);
        lags.sort_unstable_by_key(|&(_, lag)| Reverse(lag));
        lags.get(SHARED_LAG_SOURCE_COUNT - 1).map_or(Duration::ZERO, |&(_, lag)| lag)
    }

    fn replace_silent_sources(&mut self, shared_lag: Duration) {
        let time = self.detector_clock.get_time();
        let mut silent_nodes = Vec::new();
        for (&node, source) in &mut self.sources.0 {
            if source.poll_failure(time, shared_lag) {
                silent_nodes.push(node);
                if self.lanes.iter().any(|lane| lane.get_source_node() == node) {
                    source.record_timeout(time);
                    tracing::info!(stream_id = self.stream_id, source = %node, "source timed out");
                }
            }
        }
        for lane in &mut self.lanes {
            if silent_nodes.contains(&lane.get_source_node()) {
                lane.handle_timeout(time, &mut self.sources);
            }
        }
    }

    /// Checks this merge against an aggregator's, which counts headers instead of batches.
    fn assert_agreement(&self, summary_end: Checkpoint) {
        let checkpoint = self.merger.get_checkpoint();
        if checkpoint.round == summary_end.round {
            assert_eq!(checkpoint, summary_end, "the merge disagrees with a summary");
        }
    }
}
