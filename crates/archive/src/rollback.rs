//! Starts an epoch at a position before the end of the archive.
//!
//! The later segments are copied to `discarded/`, and then removed from the last one down, so the archive is a valid
//! chain at every moment. If the position is inside a segment, the restore segment replaces that one in a single write,
//! and lists its blocks below the position.
//!
//! A writer from before the restore may still create the segment after the discarded head. Fences therefore take every
//! number through that one.

use std::sync::Arc;

use lanecast_protocol::{ClusterConfig, Position};

use crate::names::{
    DISCARDED_TREE, format_discarded_name, format_segment_name, list_segment_names,
    parse_discarded_sequence,
};
use crate::{Archive, ArchiveError, BlockReference, Segment, SegmentContents};

impl Archive {
    /// Returns the segment that holds the last position below `end`. Requires `Position(0) < end`.
    pub async fn find_last_segment(
        &self,
        head: &Arc<Segment>,
        end: Position,
    ) -> Result<Arc<Segment>, ArchiveError> {
        match self.read_archive_start().await? {
            Some(start) if start.position == end => {
                self.read_segment(Some(head.cluster_id), start.sequence).await.map(Arc::new)
            }
            _ => self.find_segment(Position(end.0 - 1), head, head.clone()).await,
        }
    }

    /// Returns the segment that holds the last position below `end`, and the restore segment that keeps exactly those
    /// positions. Requires `Position(0) < end < head.get_end_position()`. It changes no existing object.
    pub async fn plan_rollback(
        &self,
        config: &ClusterConfig,
        head: &Arc<Segment>,
        end: Position,
        generation_id: u64,
    ) -> Result<(Arc<Segment>, Segment), ArchiveError> {
        let read_segment = |sequence| self.read_segment(Some(config.cluster_id), sequence);
        let last = self.find_last_segment(head, end).await?;
        // Its rounds and indexes follow all discarded ones.
        let mut contents = head.build_restore_segment(config, generation_id).contents;
        contents.end.order_point.position = end;
        contents.id_expiry = last.contents.id_expiry.clone();
        let previous = if last.get_end_position() == end {
            Some((*last).clone())
        } else {
            contents.blocks = self.truncate_blocks(&last, end).await?;
            match last.sequence.checked_sub(1) {
                Some(sequence) => Some(read_segment(sequence).await?),
                None => None,
            }
        };
        Ok((last, Segment::new(config.cluster_id, previous.as_ref(), contents)))
    }

    /// Replaces the segments from the number of `segment` through `head` by `segment`, which
    /// [`Archive::plan_rollback`] has returned. Returns the new head.
    pub async fn commit_rollback(
        &self,
        head: &Segment,
        segment: &Segment,
    ) -> Result<Option<Arc<Segment>>, ArchiveError> {
        let end = segment.get_end_position();
        if let Some(start) = self.read_archive_start().await?.filter(|start| start.position > end) {
            return Err(start.describe_pruned_position(end));
        }
        for sequence in (segment.sequence..=head.sequence).rev() {
            self.discard_segment(sequence, Some(segment).filter(|_| sequence == segment.sequence))
                .await?;
        }
        self.retry_request(|| self.append_segment(Arc::new(segment.clone()))).await
    }

    /// Appends fences to the restore segment `head`, until no successor of a discarded segment has an unused number.
    /// Requires that no node of its epoch runs. Returns the new head.
    pub async fn fence_discarded_writers(&self, head: &Segment) -> Result<Segment, ArchiveError> {
        let names = self.retry_request(|| self.list_names(DISCARDED_TREE)).await?;
        let discarded = names.iter().filter_map(|name| parse_discarded_sequence(name)).max();
        let (epoch_id, mut head) = (head.contents.generation_id, head.clone());
        let mut last_sequence = discarded.map_or(0, |sequence| sequence + 1);
        while head.sequence < last_sequence || head.contents.generation_id != epoch_id {
            // A fence is valid only if its ID differs from its predecessor's.
            let generation_id = epoch_id.filter(|_| head.contents.generation_id.is_none());
            let contents =
                SegmentContents { blocks: Vec::new(), generation_id, ..head.contents.clone() };
            head = Segment::new(head.cluster_id, Some(&head), contents);
            let (name, bytes) = (format_segment_name(head.sequence), head.encode());
            if !self.retry_request(|| self.create_object(&name, bytes.clone())).await?
                && self.retry_request(|| self.read_object(&name, u64::MAX)).await? != Ok(bytes)
            {
                // An earlier writer has just created it, and may have begun its successor.
                self.discard_segment(head.sequence, Some(&head)).await?;
                last_sequence = last_sequence.max(head.sequence + 1);
            }
            self.sync_directories(&[name]).await?;
        }
        Ok(head)
    }

    /// Copies the segment `sequence` to `discarded/`, and then deletes it, or overwrites it with `replacement`. A damaged
    /// one is kept as it is, and a missing one is no obstacle.
    async fn discard_segment(
        &self,
        sequence: u64,
        replacement: Option<&Segment>,
    ) -> Result<(), ArchiveError> {
        for name in list_segment_names(sequence) {
            let read_object = || self.read_object(&name, u64::MAX);
            let Ok(bytes) = self.retry_request(read_object).await? else { continue };
            let copy_name = format_discarded_name(sequence, &bytes);
            self.retry_request(|| self.upload_object(&copy_name, bytes.clone())).await?;
            self.sync_directories(&[copy_name]).await?;
            match replacement {
                Some(segment) => {
                    self.retry_request(|| self.upload_object(&name, segment.encode())).await?
                }
                None => self.delete_object(&name).await?,
            }
            self.sync_directories(&[name]).await?;
        }
        Ok(())
    }

    /// Returns blocks with the positions of `segment` below `end`, and stores the one that is new.
    async fn truncate_blocks(
        &self,
        segment: &Segment,
        end: Position,
    ) -> Result<Vec<BlockReference>, ArchiveError> {
        let mut blocks = segment.contents.blocks.clone();
        blocks.retain(|block| block.first_position < end);
        if let Some(block) = blocks.pop_if(|block| block.end_position > end) {
            let mut batches = self.read_block(segment, &block).await?;
            batches.retain(|archived| archived.first_position < end);
            let last = batches.last_mut().expect("the block starts below the end");
            let count = (end.0 - last.first_position.0) as usize;
            last.batch = last.batch.iter().take(count).collect();
            last.results.truncate(count);
            blocks.push(self.write_block(segment.cluster_id, batches).await?);
        }
        Ok(blocks)
    }
}
