//! The operations of the archive as values, for logic without I/O.

use std::ops::Range;
use std::sync::Arc;

use lanecast_protocol::{ClusterId, LogIndex, Position};

use crate::{
    Archive, ArchiveError, ArchivedBatch, BlockReference, CheckpointAnswer, CheckpointQuery,
    ObjectHash, Segment, SegmentCheck,
};

/// Each request gets exactly one reply, after any delay and in any order.
#[derive(Clone, Debug)]
pub enum ArchiveRequest {
    /// See [`Archive::read_head`].
    ReadHead { known: Option<Arc<Segment>> },
    /// See [`Archive::append_segment`].
    AppendSegment(Arc<Segment>),
    /// See [`Archive::write_block`].
    WriteBlock { request_id: u64, batches: Vec<ArchivedBatch> },
    /// Reads the block that holds `position`; see [`Archive::find_segment`].
    ReadBlock { request_id: u64, position: Position, head: Arc<Segment>, hint: Arc<Segment> },
    /// See [`Archive::read_blocks`].
    ReadBlocks { position: Position, head: Arc<Segment>, hint: Arc<Segment> },
    /// See [`Archive::check_unread_segments`]. The reply repeats `is_recheck`.
    CheckSegments {
        is_recheck: bool,
        previous: Option<Arc<Segment>>,
        sequences: Range<u64>,
        bytes_max: usize,
        read_hashes: Vec<ObjectHash>,
    },
    /// Does the same for one segment, and reports only its hash.
    ReadBackSegment { sequence: u64 },
    /// See [`Archive::find_sequence`].
    FindSequence { index: LogIndex, head: Arc<Segment> },
    /// See [`Archive::query_checkpoints`].
    QueryCheckpoints {
        request_id: u64,
        head: Arc<Segment>,
        state_machine: String,
        query: CheckpointQuery,
    },
}

#[derive(Debug)]
pub struct BlockContents {
    /// The segment that lists the block.
    pub segment: Arc<Segment>,
    pub batches: Vec<ArchivedBatch>,
}

#[derive(Debug)]
pub enum ArchiveReply {
    /// The reply to `ReadHead` and to `AppendSegment`.
    Head(Result<Option<Arc<Segment>>, ArchiveError>),
    BlockWritten {
        request_id: u64,
        result: Result<BlockReference, ArchiveError>,
    },
    BlockRead {
        request_id: u64,
        result: Result<BlockContents, ArchiveError>,
    },
    BlocksRead {
        position: Position,
        result: Result<Vec<BlockContents>, ArchiveError>,
    },
    SegmentsChecked {
        is_recheck: bool,
        check: SegmentCheck,
    },
    /// `hash` is `None` unless the segment and all its blocks are intact.
    SegmentReadBack {
        sequence: u64,
        hash: Option<ObjectHash>,
    },
    SequenceFound(Result<u64, ArchiveError>),
    CheckpointsQueried {
        request_id: u64,
        result: Result<CheckpointAnswer, ArchiveError>,
    },
}

impl ArchiveRequest {
    /// Returns the reply that reports `error`.
    pub fn build_failure(&self, error: ArchiveError) -> ArchiveReply {
        match *self {
            ArchiveRequest::ReadHead { .. } | ArchiveRequest::AppendSegment(_) => {
                ArchiveReply::Head(Err(error))
            }
            ArchiveRequest::WriteBlock { request_id, .. } => {
                ArchiveReply::BlockWritten { request_id, result: Err(error) }
            }
            ArchiveRequest::ReadBlock { request_id, .. } => {
                ArchiveReply::BlockRead { request_id, result: Err(error) }
            }
            ArchiveRequest::ReadBlocks { position, .. } => {
                ArchiveReply::BlocksRead { position, result: Err(error) }
            }
            ArchiveRequest::CheckSegments { is_recheck, .. } => {
                let check = SegmentCheck { error: Some(error), ..SegmentCheck::default() };
                ArchiveReply::SegmentsChecked { is_recheck, check }
            }
            ArchiveRequest::ReadBackSegment { sequence } => {
                ArchiveReply::SegmentReadBack { sequence, hash: None }
            }
            ArchiveRequest::FindSequence { .. } => ArchiveReply::SequenceFound(Err(error)),
            ArchiveRequest::QueryCheckpoints { request_id, .. } => {
                ArchiveReply::CheckpointsQueried { request_id, result: Err(error) }
            }
        }
    }
}

impl Archive {
    pub async fn execute_request(
        &self,
        cluster_id: ClusterId,
        request: ArchiveRequest,
    ) -> ArchiveReply {
        match request {
            ArchiveRequest::ReadHead { known } => {
                ArchiveReply::Head(self.read_head(cluster_id, known.as_deref()).await)
            }
            ArchiveRequest::AppendSegment(segment) => {
                ArchiveReply::Head(self.append_segment(segment).await)
            }
            ArchiveRequest::WriteBlock { request_id, batches } => {
                let result = self.write_block(cluster_id, batches).await;
                ArchiveReply::BlockWritten { request_id, result }
            }
            ArchiveRequest::ReadBlock { request_id, position, head, hint } => {
                let result = self.read_block_at(position, &head, hint).await;
                ArchiveReply::BlockRead { request_id, result }
            }
            ArchiveRequest::ReadBlocks { position, head, hint } => {
                let result = self.read_blocks(position, &head, hint).await;
                ArchiveReply::BlocksRead { position, result }
            }
            ArchiveRequest::CheckSegments {
                is_recheck,
                previous,
                sequences,
                bytes_max,
                read_hashes,
            } => {
                let check = self
                    .check_unread_segments(cluster_id, previous, sequences, bytes_max, read_hashes)
                    .await;
                ArchiveReply::SegmentsChecked { is_recheck, check }
            }
            ArchiveRequest::ReadBackSegment { sequence } => {
                let sequences = sequence..sequence.saturating_add(1);
                let check = self.check_segments(cluster_id, None, sequences, usize::MAX).await;
                ArchiveReply::SegmentReadBack {
                    sequence,
                    hash: check.last_intact.map(|segment| segment.hash),
                }
            }
            ArchiveRequest::FindSequence { index, head } => {
                ArchiveReply::SequenceFound(self.find_sequence(index, &head).await)
            }
            ArchiveRequest::QueryCheckpoints { request_id, head, state_machine, query } => {
                let result = self.query_checkpoints(&head, &state_machine, query).await;
                ArchiveReply::CheckpointsQueried { request_id, result }
            }
        }
    }

    async fn read_block_at(
        &self,
        position: Position,
        head: &Segment,
        hint: Arc<Segment>,
    ) -> Result<BlockContents, ArchiveError> {
        let segment = self.find_segment(position, head, hint).await?;
        let reference = segment.find_block(position).expect("the segment holds the position");
        let batches = self.read_block(&segment, reference).await.map_err(|error| match error {
            ArchiveError::InvalidSegment { .. } => {
                ArchiveError::InvalidRange { end: reference.end_position, cause: Box::new(error) }
            }
            error => error,
        })?;
        Ok(BlockContents { segment, batches })
    }
}
