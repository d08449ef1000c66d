//! Starts an epoch at a position before the end of the archive.
//!
//! The later segments are copied to `discarded/`, and then removed from the last one down, so the archive is a valid
//! chain at every moment. If the position is inside a segment, the restore segment replaces that one in a single write,
//! and lists its blocks below the position.

use std::sync::Arc;

use lanecast_protocol::{ClusterConfig, Position};

use crate::names::{format_discarded_name, list_segment_names};
use crate::{Archive, ArchiveError, BlockReference, Segment};

impl Archive {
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
        let last = match self.read_archive_start().await? {
            Some(start) if start.position == end => Arc::new(read_segment(start.sequence).await?),
            _ => self.find_segment(Position(end.0 - 1), head, head.clone()).await?,
        };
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
            // A damaged segment is kept as it is, and a missing one is no obstacle.
            for name in list_segment_names(sequence) {
                let read_object = || self.read_object(&name, u64::MAX);
                let Ok(bytes) = self.retry_request(read_object).await? else { continue };
                let copy_name = format_discarded_name(sequence, &bytes);
                self.retry_request(|| self.upload_object(&copy_name, bytes.clone())).await?;
                self.sync_directories(&[copy_name]).await?;
                if sequence == segment.sequence {
                    self.retry_request(|| self.upload_object(&name, segment.encode())).await?;
                } else {
                    self.delete_object(&name).await?;
                }
                self.sync_directories(&[name]).await?;
            }
        }
        self.retry_request(|| self.append_segment(Arc::new(segment.clone()))).await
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
