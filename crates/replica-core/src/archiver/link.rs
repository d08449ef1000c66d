//! What a replica knows of the archive, and its requests to it.

use std::sync::Arc;

use lanecast_archive::{
    ArchiveError, ArchiveRequest, ArchivedBatch, BlockContents, CheckpointQuery, Segment,
};
use lanecast_protocol::{ClusterConfig, OrderPoint, Position};

use crate::stream::StreamCursor;

/// The most unanswered reads of all scans, including those of scans that have ended.
const PENDING_READ_COUNT_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct ArchiveLink {
    /// The last segment of the archive, as of the latest reply. It is durable.
    pub head: Option<Arc<Segment>>,
    /// The last head that is known to be a prefix of this cluster's order.
    pub verified_head: Option<Arc<Segment>>,
    /// Why the lanes neither confirm nor contradict `head`.
    pub verification_failure: Option<String>,
    /// Whether the lanes have trimmed the entries that could confirm `head`. Other doubts may pass.
    pub is_head_unverifiable: bool,
    /// Whether a reader has needed the archive since the last pass.
    pub is_verification_needed: bool,
    /// Whether any reply has reported the head, or that the archive is empty.
    pub is_head_known: bool,
    /// Whether the last reply has.
    pub is_head_readable: bool,
    /// Whether the last reply was a [store failure](lanecast_archive::ArchiveError::is_store_failure).
    pub is_store_failing: bool,
    /// The number of replies that told the head or failed to.
    pub head_reply_count: u64,
    /// The latest failure since the last success.
    pub failure: Option<String>,
    /// The requests that the replica's caller has not taken yet.
    pub requests: Vec<ArchiveRequest>,
    last_request_id: u64,
    pub pending_read_count: usize,
    pub pending_write_count: usize,
    /// Whether a request of [`ArchiveLink::request_blocks`] is unanswered.
    pub is_reading_blocks: bool,
}

impl From<&Segment> for StreamCursor {
    fn from(segment: &Segment) -> StreamCursor {
        let end = &segment.contents.end;
        StreamCursor { order_point: end.order_point, entries: end.entries.clone() }
    }
}

impl ArchiveLink {
    /// Returns the cursor at which the lanes' logs continue the archive.
    pub fn build_end_cursor(&self, lane_count: usize) -> StreamCursor {
        self.head.as_deref().map_or_else(|| StreamCursor::new(lane_count), Into::into)
    }

    /// Returns the cursor at the end of `verified_head`.
    pub fn build_verified_cursor(&self, lane_count: usize) -> StreamCursor {
        self.verified_head.as_deref().map_or_else(|| StreamCursor::new(lane_count), Into::into)
    }

    /// Returns the end of `verified_head`, if a replay from `start` would advance.
    pub fn find_replay_end(&self, start: OrderPoint) -> Option<OrderPoint> {
        let end = self.verified_head.as_ref().map(|head| head.contents.end.order_point);
        end.filter(|end| end.round > start.round && end.position >= start.position)
    }

    pub fn is_head_verified(&self) -> bool {
        let [head, verified] =
            [&self.head, &self.verified_head].map(|head| head.as_ref().map(|head| head.hash));
        head == verified
    }

    /// Returns the ID of a new request that writes `batches` as a block.
    pub fn request_write(&mut self, batches: Vec<ArchivedBatch>) -> u64 {
        self.last_request_id += 1;
        self.pending_write_count += 1;
        let request_id = self.last_request_id;
        self.requests.push(ArchiveRequest::WriteBlock { request_id, batches });
        request_id
    }

    /// Returns the ID of a new request for the block at `position`, unless too many are unanswered or
    /// no readable head has it yet. `hint` is a segment near `position`.
    pub fn request_read(&mut self, position: Position, hint: Option<Arc<Segment>>) -> Option<u64> {
        let head = if self.is_head_unverifiable { &self.head } else { &self.verified_head };
        let head = head.clone().filter(|head| position < head.get_end_position());
        self.is_verification_needed |= head.is_none();
        let head = head.filter(|_| self.pending_read_count < PENDING_READ_COUNT_MAX)?;
        self.last_request_id += 1;
        self.pending_read_count += 1;
        let (request_id, hint) = (self.last_request_id, hint.unwrap_or_else(|| head.clone()));
        self.requests.push(ArchiveRequest::ReadBlock { request_id, position, head, hint });
        Some(request_id)
    }

    /// Returns the ID of a new request that answers `query` from the checkpoints through `head`.
    pub fn request_checkpoints(
        &mut self,
        head: Arc<Segment>,
        state_machine: &str,
        query: CheckpointQuery,
    ) -> u64 {
        self.last_request_id += 1;
        let (request_id, state_machine) = (self.last_request_id, state_machine.to_owned());
        self.requests.push(ArchiveRequest::QueryCheckpoints {
            request_id,
            head,
            state_machine,
            query,
        });
        request_id
    }

    /// Fails if `block` is beyond the verified head, and a restore since its segment's epoch may have assigned
    /// one of its positions again.
    pub fn check_block(
        &self,
        config: &ClusterConfig,
        block: BlockContents,
    ) -> Result<BlockContents, ArchiveError> {
        let Segment { sequence, ref contents, .. } = *block.segment;
        let end = block.batches.last().map_or(Position(0), ArchivedBatch::get_end_position);
        let restores = config.find_restores_through(contents.generation_id);
        if self.verified_head.as_ref().is_some_and(|head| sequence <= head.sequence)
            || restores
                .is_some_and(|restores| config.find_first_lost_position(restores, end) == end)
        {
            return Ok(block);
        }
        let cause =
            "it may be of a discarded order, and the lanes' logs start after the archive's end";
        Err(ArchiveError::InvalidSegment { sequence, cause: cause.to_owned() })
    }

    /// Requests the blocks from `position`, if the verified head has any and no such request is unanswered.
    pub fn request_blocks(&mut self, position: Position, hint: Option<Arc<Segment>>) {
        if let Some(head) =
            self.verified_head.clone().filter(|head| position < head.get_end_position())
            && !std::mem::replace(&mut self.is_reading_blocks, true)
        {
            let hint = hint.unwrap_or_else(|| head.clone());
            self.requests.push(ArchiveRequest::ReadBlocks { position, head, hint });
        }
    }
}

#[cfg(test)]
mod tests {
    use lanecast_archive::{BlockReference, SegmentContents};
    use lanecast_protocol::ClusterId;

    use super::*;

    #[test]
    fn unverified_block_is_used_only_if_no_later_restore_has_lost_its_positions() {
        let text = "format_version = 1
            cluster_id = '00000000000000000000000000000000'
            regions = ['east']
            restores = [{ epoch = 5, first_position = 1, generation_id = 7 }]
            lanes = [{ home_region = 'east', members = [0] }]
            nodes = [{ id = 0, name = 'a', region = 'east', address = '127.0.0.1:1', roles = ['lane', 'gateway', 'aggregator', 'replica'] }]";
        let config = ClusterConfig::from_toml(text).unwrap();
        for (generation_id, end, expected) in
            [(None, 1, true), (None, 2, false), (Some(7), 2, true), (Some(8), 1, false)]
        {
            let contents = SegmentContents { generation_id, ..SegmentContents::default() };
            let segment = Arc::new(Segment::new(config.cluster_id, None, contents));
            let batches = vec![ArchivedBatch {
                first_position: Position(end),
                batch: Default::default(),
                results: Vec::new(),
                round: Default::default(),
                entry_hash: Default::default(),
                time: None,
                lane: None,
            }];
            let outcome =
                ArchiveLink::default().check_block(&config, BlockContents { segment, batches });
            assert_eq!(outcome.is_ok(), expected, "generation_id={generation_id:?} end={end}");
        }
    }

    #[test]
    fn block_is_read_only_once_a_verified_head_lists_it() {
        let (first_position, end_position) = (Position(0), Position(5));
        let blocks = vec![BlockReference { first_position, end_position, hash: [0; 32] }];
        let mut contents = SegmentContents { blocks, ..SegmentContents::default() };
        contents.end.order_point.position = end_position;
        let head = Some(Arc::new(Segment::new(ClusterId([1; 16]), None, contents)));
        let mut link = ArchiveLink { head: head.clone(), ..ArchiveLink::default() };
        link.request_blocks(first_position, None);
        assert_eq!(link.request_read(first_position, None), None);
        assert!(link.requests.is_empty() && link.is_verification_needed);
        link.verified_head = head;
        assert!(link.request_read(first_position, None).is_some());
    }
}
