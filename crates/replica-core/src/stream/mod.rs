//! Reads the global order: pulls every lane's entries from a member or a forwarder, and merges them.
//!
//! Invariants:
//! - The output holds only committed batches of complete rounds. Timeouts select sources; they
//!   never omit a lane's round.
//! - A lane holds at most its credit plus one entry.

mod agreement;
mod backoff;
mod credit;
mod decompression;
mod feed_set;
mod lane_buffer;
mod lane_columns;
mod lane_feed;
mod range;
mod route;
mod source;
mod span;
mod trim_reports;

use std::collections::{BTreeMap, VecDeque};

use lanecast_merge::{MergedBatch, Merger};
use lanecast_protocol::{
    Batch, ChainHash, ClusterConfig, CommitTime, Endpoint, Entry, EntryId, FeedEntries, LaneId,
    LogEnd, NodeConfig, OperationColumn, OrderPoint, Outbox, Position, Round, SnapshotManifest,
    StoredBatch, Summary, Timestamp,
};

pub use decompression::start_decompression_helpers;
use decompression::{LazyBatch, ReadyQueue, decompress_batches};
pub(crate) use feed_set::{FeedSet, StreamKind, StreamOptions};
pub(crate) use lane_buffer::EntrySink;
use lane_buffer::LaneBuffer;
pub(crate) use lane_columns::LaneColumns;
pub(crate) use range::FAR_ENTRY_COUNT;
pub use range::LIVE_ENTRY_COUNT;
use trim_reports::TrimReports;

/// Holds committed batches, each with the chain hash and the time of its entry.
type BatchMerger = Merger<(ChainHash, Option<CommitTime>, StoredBatch)>;

impl EntrySink for BatchMerger {
    fn commit_entry(&mut self, id: EntryId, entry: Entry) {
        match entry.batch.get_count() {
            0 => self.close_lane(entry.lane, entry.round),
            count => {
                self.push_batch(entry.lane, entry.round, count, (id.hash, entry.time, entry.batch))
            }
        }
    }
}

/// A committed batch at its location in the global order.
#[derive(Clone)]
pub(crate) struct OrderedBatch<B = Batch> {
    pub round: Round,
    pub first_position: Position,
    /// The entry's chain hash, which covers `batch` and the lane's log before it.
    pub entry_hash: ChainHash,
    /// The highest time of any entry of `round`. The commit time is the highest of these so far.
    pub time: Option<CommitTime>,
    /// `None` if the batch is from an archive that does not state it.
    pub lane: Option<LaneId>,
    pub batch: B,
    /// The operation column of `batch`, if its entry has one.
    pub operations: Option<OperationColumn>,
    /// The stored columns, if they were not joined. `batch` then lacks the memos, and perhaps the IDs.
    pub unjoined: Option<StoredBatch>,
}

impl<B> OrderedBatch<B> {
    /// Returns `batch` at this location in the order.
    pub fn with_batch<T>(&self, batch: T) -> OrderedBatch<T> {
        let OrderedBatch { round, first_position, entry_hash, time, lane, .. } = *self;
        let (operations, unjoined) = (None, None);
        OrderedBatch { round, first_position, entry_hash, time, lane, batch, operations, unjoined }
    }
}

impl OrderedBatch {
    pub fn get_end_position(&self) -> Position {
        Position(self.first_position.0 + u64::from(self.batch.get_count()))
    }
}

/// A round boundary in the global order, with all that a stream needs to start there.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StreamCursor {
    pub order_point: OrderPoint,
    /// For each lane, an entry at or after its last batch through `order_point.round`, and before
    /// its next one.
    pub entries: Vec<EntryId>,
}

impl StreamCursor {
    /// Returns the start of the global order.
    pub fn new(lane_count: usize) -> StreamCursor {
        let entries = vec![EntryId::default(); lane_count];
        StreamCursor { order_point: OrderPoint::default(), entries }
    }
}

impl From<&SnapshotManifest> for StreamCursor {
    fn from(manifest: &SnapshotManifest) -> StreamCursor {
        StreamCursor { order_point: manifest.order_point, entries: manifest.entries.clone() }
    }
}

pub(crate) struct OrderedStream {
    pub feeds: FeedSet,
    /// What the consumer reads of the batches that are merged next. It starts as the feeds' selection, which must
    /// include it. Other columns are not joined.
    pub decoded_columns: LaneColumns,
    trims: BTreeMap<LaneId, TrimReports>,
    merger: BatchMerger,
    /// The batches after `consumed` and through the merger's order point.
    ready: ReadyQueue,
    consumed: OrderPoint,
    agreement: agreement::AgreementCheck,
    /// Present once the stream reads spans. It has no entries between two of them.
    span_end: Option<StreamCursor>,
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
        let decoded_columns = options.columns;
        let mut feeds = FeedSet::new(now, config, node, options);
        for (lane, &entry) in (0..).map(LaneId).zip(&start.entries) {
            feeds.open_lane(lane, entry, start.order_point.round);
        }
        OrderedStream {
            feeds,
            decoded_columns,
            trims: BTreeMap::new(),
            merger: Merger::new(config.lanes.len(), start.order_point),
            ready: ReadyQueue::default(),
            consumed: start.order_point,
            agreement: Default::default(),
            span_end: None,
        }
    }

    pub fn get_stream_id(&self) -> u64 {
        self.feeds.get_stream_id()
    }

    /// Returns the end of what `take_rounds` has returned.
    pub fn get_order_point(&self) -> OrderPoint {
        self.consumed
    }

    /// Returns the cursor at which a new stream continues after `get_order_point()`.
    pub fn build_cursor(&self) -> StreamCursor {
        let entries = self.feeds.iter_buffers().map(LaneBuffer::get_consumed).collect();
        StreamCursor { order_point: self.consumed, entries }
    }

    /// Returns the last entry of each lane that this stream has received and committed.
    pub fn iter_committed_ends(&self) -> impl Iterator<Item = LogEnd> {
        self.feeds.iter_buffers().map(LaneBuffer::get_committed_end)
    }

    /// Returns whether the last `take_rounds` left merged batches behind.
    pub fn has_ready_batches(&self) -> bool {
        self.ready.get_first().is_some()
    }

    pub fn handle_feed(&mut self, source: Endpoint, feed: FeedEntries) {
        let lane = feed.lane;
        if self.close_complete_lane(lane) {
            return self.feeds.handle_heartbeat(source);
        }
        self.feeds.handle_feed(source, feed, &mut self.merger);
        self.close_complete_lane(lane);
    }

    pub fn handle_summary(&mut self, summary: &Summary) {
        if self.span_end.is_some() {
            return;
        }
        for (lane, &frontier) in (0..).map(LaneId).zip(&summary.frontiers) {
            self.feeds.record_frontier(lane, frontier, &mut self.merger);
        }
        self.agreement.record_summary(summary.end);
        self.agreement.compare_merge(self.merger.get_order_point());
    }

    /// Appends the decompressed batches of whole rounds to `output` until they reach `bytes_max` or the end of
    /// `last_round`, frees their credit, and returns the size of the entries passed, skips included.
    pub fn take_rounds(
        &mut self,
        bytes_max: usize,
        last_round: Option<Round>,
        output: &mut VecDeque<OrderedBatch>,
    ) -> usize {
        let last_round = last_round.unwrap_or(Round(u64::MAX));
        self.merger.merge_complete_rounds(|MergedBatch { lane, round, position, batch }| {
            let (entry_hash, time, batch) = batch;
            self.ready.push_batch(OrderedBatch {
                round,
                first_position: position,
                entry_hash,
                time,
                lane: Some(lane),
                batch: LazyBatch::new(batch, self.decoded_columns.get_selection(lane)),
                operations: None,
                unjoined: None,
            });
        });
        self.agreement.compare_merge(self.merger.get_order_point());

        self.ready.prefetch_batches();
        let (mut taken_bytes, mut round) = (0, self.consumed.round);
        let mut taken = Vec::new();
        while let Some(ordered) = self.ready.pop_first_if(|next| {
            next.round <= last_round && (taken_bytes < bytes_max || next.round == round)
        }) {
            taken_bytes += ordered.batch.stored.get_record_bytes();
            round = ordered.round;
            taken.push(ordered);
        }
        for batches in taken.chunk_by_mut(|first, second| first.round == second.round) {
            let time = batches.iter().filter_map(|ordered| ordered.time).max();
            batches.iter_mut().for_each(|ordered| ordered.time = time);
        }
        output.extend(decompress_batches(taken));
        let end = self.ready.get_first().map_or(self.merger.get_order_point(), |next| OrderPoint {
            round: Round(next.round.0 - 1),
            position: next.first_position,
        });
        let end = OrderPoint { round: end.round.min(last_round), ..end };
        self.consumed = end;
        self.feeds.consume_through(|_| end.round)
    }

    /// Assigns ranges to sources and sends the requests that are due.
    pub fn poll_sources(&mut self, now: Timestamp, outbox: &mut Outbox) {
        self.feeds.poll_sources(now, outbox);
    }

    /// Ends all subscriptions without waiting for their leases to expire.
    pub fn close(self, outbox: &mut Outbox) {
        self.feeds.close(outbox);
    }

    /// Returns an error if the peers keep contradicting this stream's order.
    pub fn poll_agreement(&mut self, now: Timestamp) -> Result<(), String> {
        let conflict = self.feeds.iter_buffers().find_map(LaneBuffer::find_conflict);
        self.agreement.poll_agreement(now, conflict)
    }
}
