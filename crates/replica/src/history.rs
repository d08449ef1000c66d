//! Reads applied batches that are no longer in memory from the lanes' logs.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use lanecast_protocol::{
    ClusterConfig, LaneId, LogIndex, NodeConfig, NodeId, Outbox, Round, Timestamp,
};

use crate::stream::{OrderedBatch, OrderedStream, StreamCursor, StreamOptions};

const LANE_CREDIT_BYTES_MIN: usize = 64 << 10;
/// History is served after live traffic, so its sources get longer to answer.
const FAILURE_TIMEOUT: Duration = Duration::from_millis(500);
/// After one member has reported a trimmed log, the time that the silent ones get to answer.
const TRIM_TIMEOUT: Duration = Duration::from_millis(1200);

/// Opens readers, each with a stream ID of its own.
pub(crate) struct HistorySource {
    config: Arc<ClusterConfig>,
    node: NodeConfig,
    last_stream_id: u64,
    /// The credit of one reader over all lanes.
    credit_bytes: usize,
}

impl HistorySource {
    pub fn new(
        config: Arc<ClusterConfig>,
        node: NodeConfig,
        last_stream_id: u64,
        credit_bytes: usize,
    ) -> HistorySource {
        HistorySource { config, node, last_stream_id, credit_bytes }
    }

    pub fn open_reader(&mut self, now: Timestamp, start: &StreamCursor) -> HistoryReader {
        self.last_stream_id = self.last_stream_id.wrapping_add(1);
        let options = StreamOptions {
            stream_id: self.last_stream_id,
            lane_credit_bytes: (self.credit_bytes / self.config.lanes.len())
                .max(LANE_CREDIT_BYTES_MIN),
            failure_timeout: FAILURE_TIMEOUT.max(self.config.get_failure_timeout()),
        };
        HistoryReader {
            config: self.config.clone(),
            stream: OrderedStream::new(now, &self.config, &self.node, start, options),
            batches: VecDeque::new(),
            trims: BTreeMap::new(),
        }
    }
}

/// What the members of a lane have answered to a cursor below their logs.
struct LaneTrim {
    first_indexes: BTreeMap<NodeId, LogIndex>,
    /// The time of the first answer, and the stream's round at that time.
    reported_at: Timestamp,
    round: Round,
}

pub(crate) struct HistoryReader {
    config: Arc<ClusterConfig>,
    pub stream: OrderedStream,
    /// Batches that were taken from `stream` and not yet from this reader.
    batches: VecDeque<OrderedBatch>,
    trims: BTreeMap<LaneId, LaneTrim>,
}

impl HistoryReader {
    /// Returns the next batch, if it has arrived. It buffers whole rounds of about `bytes_max`.
    pub fn take_batch(&mut self, bytes_max: usize) -> Option<OrderedBatch> {
        if self.batches.is_empty() {
            self.stream.take_rounds(bytes_max, &mut self.batches);
        }
        self.batches.pop_front()
    }

    /// Takes a `FeedTrimmed` message from the member `node`.
    pub fn handle_trim(
        &mut self,
        now: Timestamp,
        node: NodeId,
        lane: LaneId,
        first_index: LogIndex,
    ) {
        let round = self.stream.get_checkpoint().round;
        self.trims.retain(|_, trim| trim.round == round);
        let create_trim = || LaneTrim { first_indexes: BTreeMap::new(), reported_at: now, round };
        if lane.to_index() < self.config.lanes.len() {
            let trim = self.trims.entry(lane).or_insert_with(create_trim);
            if trim.first_indexes.insert(node, first_index).is_none() {
                self.stream.leave_source(node, lane);
            }
        }
    }

    /// Returns each lane in which no reachable member has the entries that this reader waits for,
    /// with the first index that one of them has.
    pub fn list_trimmed_lanes(&self, now: Timestamp) -> Vec<(LaneId, LogIndex)> {
        let round = self.stream.get_checkpoint().round;
        let is_confirmed = |&(lane, trim): &(&LaneId, &LaneTrim)| {
            let member_count = self.config.lanes[lane.to_index()].members.len();
            trim.round == round
                && (trim.first_indexes.len() >= member_count
                    || now >= trim.reported_at + TRIM_TIMEOUT)
        };
        (self.trims.iter().filter(is_confirmed))
            .filter_map(|(&lane, trim)| Some((lane, *trim.first_indexes.values().min()?)))
            .collect()
    }

    pub fn close(self, outbox: &mut Outbox) {
        self.stream.close(outbox);
    }
}
