//! Reads applied batches that are no longer in memory from the lanes' logs.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use lanecast_protocol::{ClusterConfig, NodeConfig, Outbox, Timestamp};

use crate::stream::{
    LaneColumns, OrderedBatch, OrderedStream, StreamCursor, StreamKind, StreamOptions,
};

const LANE_CREDIT_BYTES_MIN: usize = 64 << 10;
/// History is served after live traffic, so its sources have a longer timeout.
const FAILURE_TIMEOUT: Duration = Duration::from_millis(500);

/// Opens readers, each with a stream ID of its own.
pub(crate) struct HistorySource {
    config: Arc<ClusterConfig>,
    node: NodeConfig,
    last_stream_id: u64,
    /// The credit of one reader over all lanes.
    credit_bytes: usize,
    pub failure_timeout: Duration,
}

impl HistorySource {
    pub fn new(
        config: Arc<ClusterConfig>,
        node: NodeConfig,
        last_stream_id: u64,
        credit_bytes: usize,
    ) -> HistorySource {
        HistorySource {
            config,
            node,
            last_stream_id,
            credit_bytes,
            failure_timeout: FAILURE_TIMEOUT,
        }
    }

    /// Affects the readers that are opened later.
    pub fn update_config(&mut self, config: Arc<ClusterConfig>) {
        self.config = config;
    }

    /// Opens a reader of whole transactions.
    pub fn open_reader(&mut self, now: Timestamp, start: &StreamCursor) -> HistoryReader {
        self.open_column_reader(now, start, LaneColumns::ALL)
    }

    pub fn open_column_reader(
        &mut self,
        now: Timestamp,
        start: &StreamCursor,
        columns: LaneColumns,
    ) -> HistoryReader {
        self.last_stream_id = self.last_stream_id.wrapping_add(1);
        let options = StreamOptions {
            stream_id: self.last_stream_id,
            kind: StreamKind::History,
            columns,
            lane_credit_bytes: (self.credit_bytes / self.config.lanes.len())
                .max(LANE_CREDIT_BYTES_MIN),
            failure_timeout: self.failure_timeout.max(self.config.get_failure_timeout()),
        };
        HistoryReader {
            stream: OrderedStream::new(now, &self.config, &self.node, start, options),
            batches: VecDeque::new(),
        }
    }
}

pub(crate) struct HistoryReader {
    pub stream: OrderedStream,
    /// Batches that were taken from `stream` and not yet from this reader.
    batches: VecDeque<OrderedBatch>,
}

impl HistoryReader {
    /// Returns the next batch, if it has arrived. It buffers whole rounds of about `bytes_max`.
    pub fn take_batch(&mut self, bytes_max: usize) -> Option<OrderedBatch> {
        if self.batches.is_empty() {
            self.stream.take_rounds(bytes_max, None, &mut self.batches);
        }
        self.batches.pop_front()
    }

    /// Continues after `start`, and reads nothing beyond `end`.
    pub fn open_span(&mut self, start: &StreamCursor, end: StreamCursor) {
        self.batches.clear();
        self.stream.open_span(start, end);
    }

    /// Returns whether all batches through the stream's order point are taken.
    pub fn is_at_boundary(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn close(self, outbox: &mut Outbox) {
        self.stream.close(outbox);
    }
}
