//! Reads consecutive segments and their blocks.
//!
//! Objects are read and hashed ahead, but returned in order, so an error names the first invalid
//! segment.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use lanecast_protocol::{ClusterId, LogIndex, Position};

use crate::transfer::spawn_read;
use crate::{
    Archive, ArchiveError, ArchivedBatch, BlockContents, BlockReference, ObjectHash, Segment,
};

/// The numbers of segments and of blocks that are read ahead.
const SEGMENT_READ_COUNT: usize = 32;
const BLOCK_READ_COUNT: usize = 16;

/// An element of a scan: a segment, followed by each of its blocks.
pub enum ScanItem {
    Segment(Arc<Segment>),
    Block(BlockContents),
}

/// The outcome of [`Archive::check_segments`].
#[derive(Debug, Default)]
pub struct SegmentCheck {
    /// The last segment that is intact with all its blocks, as are those before it in the range.
    pub last_intact: Option<Arc<Segment>>,
    /// The size of the blocks that were read.
    pub byte_count: usize,
    /// The first segment that has its blocks, if the check has ended early at a pruned one.
    pub unpruned_sequence: Option<u64>,
    /// Why it has ended early otherwise.
    pub error: Option<ArchiveError>,
}

impl Archive {
    /// Returns the segments after `previous` and below `segment_count`, each checked against its predecessor, and
    /// their blocks. A read that a server fails is repeated for some minutes.
    pub fn scan_segments(
        &self,
        cluster_id: ClusterId,
        previous: Option<Arc<Segment>>,
        segment_count: u64,
    ) -> impl Stream<Item = Result<ScanItem, ArchiveError>> {
        let first_sequence = previous.as_ref().map_or(0, |previous| previous.sequence + 1);
        self.scan_range(
            cluster_id,
            previous,
            first_sequence..segment_count,
            self.is_retried(),
            Vec::new(),
        )
    }

    /// Reads and checks the segments `sequences` and all their blocks. The first must follow `previous`
    /// if that is given. It ends early after a segment that brings the blocks to `bytes_max`.
    pub async fn check_segments(
        &self,
        cluster_id: ClusterId,
        previous: Option<Arc<Segment>>,
        sequences: Range<u64>,
        bytes_max: usize,
    ) -> SegmentCheck {
        self.check_unread_segments(cluster_id, previous, sequences, bytes_max, Vec::new()).await
    }

    /// Does the same, but omits the blocks of the segments with `read_hashes`, which another process has read.
    pub async fn check_unread_segments(
        &self,
        cluster_id: ClusterId,
        previous: Option<Arc<Segment>>,
        sequences: Range<u64>,
        bytes_max: usize,
        read_hashes: Vec<ObjectHash>,
    ) -> SegmentCheck {
        let (first_sequence, archive) = (sequences.start, self.bypass_page_cache());
        let (mut items, mut check) = (
            pin!(archive.scan_range(cluster_id, previous, sequences, false, read_hashes.clone())),
            SegmentCheck::default(),
        );
        while let Some(item) = items.next().await {
            let (segment, position) = match item {
                Ok(ScanItem::Segment(segment)) if read_hashes.contains(&segment.hash) => {
                    (segment.clone(), segment.get_end_position())
                }
                Ok(ScanItem::Segment(segment)) => (segment.clone(), segment.first_position),
                Ok(ScanItem::Block(BlockContents { segment, batches })) => {
                    check.byte_count +=
                        batches.iter().map(ArchivedBatch::get_encoded_bytes).sum::<usize>();
                    (segment, batches.last().map_or(Position(0), ArchivedBatch::get_end_position))
                }
                Err(error) if error.is_damage() => {
                    match self.read_archive_start().await {
                        Ok(Some(start)) if first_sequence <= start.sequence => {
                            check.unpruned_sequence = Some(start.sequence + 1);
                        }
                        result => check.error = result.err().or(Some(error)),
                    }
                    break;
                }
                Err(error) => return SegmentCheck { error: Some(error), ..check },
            };
            if position == segment.get_end_position() {
                check.last_intact = Some(segment);
                if check.byte_count >= bytes_max {
                    break;
                }
            }
        }
        check
    }

    /// Returns the first segment through `head` whose end in the first lane is at least `index`, or
    /// else `head`. An invalid segment counts as such a one. The search starts at `head`.
    pub async fn find_sequence(
        &self,
        index: LogIndex,
        head: &Segment,
    ) -> Result<u64, ArchiveError> {
        let first_sequence = self.read_archive_start().await?.map_or(0, |start| start.sequence);
        let (mut low, mut high, mut step) =
            (first_sequence.min(head.sequence), head.sequence, 1u64);
        while low < high {
            let sequence = high.saturating_sub(step).max(low.midpoint(high));
            step = step.saturating_mul(2);
            match self.read_segment(Some(head.cluster_id), sequence).await {
                Ok(segment)
                    if segment
                        .contents
                        .end
                        .entries
                        .first()
                        .is_some_and(|end| end.index < index) =>
                {
                    low = sequence + 1;
                }
                Ok(_) | Err(ArchiveError::InvalidSegment { .. }) => high = sequence,
                Err(error) => return Err(error),
            }
        }
        Ok(low)
    }

    fn scan_range(
        &self,
        cluster_id: ClusterId,
        previous: Option<Arc<Segment>>,
        sequences: Range<u64>,
        is_retried: bool,
        read_hashes: Vec<ObjectHash>,
    ) -> impl Stream<Item = Result<ScanItem, ArchiveError>> {
        let list_parts = move |segment: Arc<Segment>| {
            let is_unread = !read_hashes.contains(&segment.hash);
            let blocks = segment.contents.blocks.iter().filter(|_| is_unread);
            let references = Vec::from_iter(blocks.copied().map(Some));
            let parts = [None].into_iter().chain(references);
            stream::iter(parts.map(move |block| Ok::<_, ArchiveError>((segment.clone(), block))))
        };
        (self
            .read_chain(cluster_id, previous, sequences, is_retried)
            .map_ok(list_parts)
            .try_flatten())
        .map(move |part| async move {
            match part? {
                (segment, None) => Ok(ScanItem::Segment(segment)),
                (segment, Some(block)) => {
                    self.spawn_block_read(segment, block, is_retried).await.map(ScanItem::Block)
                }
            }
        })
        .buffered(BLOCK_READ_COUNT)
    }

    /// Returns the block that holds `position`, and up to `BLOCK_READ_COUNT` in all, through `head`.
    /// `hint` is that of [`Archive::find_segment`]. A later block that cannot be read ends the list.
    pub async fn read_blocks(
        &self,
        position: Position,
        head: &Segment,
        hint: Arc<Segment>,
    ) -> Result<Vec<BlockContents>, ArchiveError> {
        let first = self.find_segment(position, head, hint).await?;
        let sequences =
            first.sequence + 1..(first.sequence + BLOCK_READ_COUNT as u64).min(head.sequence + 1);
        let later = self.read_chain(head.cluster_id, Some(first.clone()), sequences, false);
        let list_blocks = |segment: Arc<Segment>| {
            let blocks =
                segment.contents.blocks.iter().filter(|block| block.end_position > position);
            let parts = blocks.map(|&block| Ok::<_, ArchiveError>((segment.clone(), block)));
            stream::iter(Vec::from_iter(parts))
        };
        let parts = stream::iter([Ok(first)]).chain(later).map_ok(list_blocks).try_flatten();
        let reads = parts.take(BLOCK_READ_COUNT).map(|part| async move {
            let (segment, reference) = part?;
            self.spawn_block_read(segment, reference, false).await
        });
        let (mut reads, mut blocks) = (pin!(reads.buffered(BLOCK_READ_COUNT)), Vec::new());
        blocks.extend(reads.try_next().await?);
        while let Some(Ok(block)) = reads.next().await {
            blocks.push(block);
        }
        Ok(blocks)
    }

    /// Returns the segments `sequences`, the first of which must follow `previous` if that is given.
    fn read_chain(
        &self,
        cluster_id: ClusterId,
        mut previous: Option<Arc<Segment>>,
        sequences: Range<u64>,
        is_retried: bool,
    ) -> impl Stream<Item = Result<Arc<Segment>, ArchiveError>> {
        let check_link = move |segment: Result<Segment, ArchiveError>| {
            let segment = Arc::new(segment?);
            let previous = previous.replace(segment.clone());
            if previous.is_some() || segment.sequence == 0 {
                (segment.check_link(previous.as_deref()))
                    .map_err(|cause| ArchiveError::new_invalid_segment(segment.sequence, cause))?;
            }
            Ok(segment)
        };
        let read_segment = move |sequence| {
            let archive = self.clone();
            spawn_read(is_retried, move || {
                let archive = archive.clone();
                async move { archive.read_segment(Some(cluster_id), sequence).await }
            })
        };
        stream::iter(sequences).map(read_segment).buffered(SEGMENT_READ_COUNT).map(check_link)
    }

    async fn spawn_block_read(
        &self,
        segment: Arc<Segment>,
        reference: BlockReference,
        is_retried: bool,
    ) -> Result<BlockContents, ArchiveError> {
        let archive = self.clone();
        let read_block = move || {
            let (archive, segment) = (archive.clone(), segment.clone());
            async move {
                let batches = archive.read_block(&segment, &reference).await?;
                Ok(BlockContents { segment, batches })
            }
        };
        spawn_read(is_retried, read_block).await
    }
}
