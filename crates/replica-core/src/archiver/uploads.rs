//! The blocks of a writer that no segment lists yet, and their uploads.
//!
//! A failed upload is repeated, and finished ones are kept. Uploads that share a slow link all finish
//! late, so their number grows only while it does not prolong each of them.

use std::collections::VecDeque;
use std::time::Duration;

use lanecast_archive::{ArchivedBatch, BlockReference};
use lanecast_protocol::{Position, Timestamp};

use super::ArchiveLink;

/// A block ends with the batch that brings it to this size.
pub(super) const BLOCK_BYTES: usize = 4 << 20;
/// The limits of the number of blocks that are unwritten at once.
const WINDOW_MIN: usize = 2;
const WINDOW_INITIAL: usize = 4;
const WINDOW_MAX: usize = 32;
/// An upload that is faster than this shows no congestion.
const UNCONGESTED_DURATION: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

enum Upload {
    Due { due_at: Timestamp },
    Pending { request_id: u64, started_at: Timestamp },
    Durable(BlockReference),
}

struct Block {
    end_position: Position,
    /// Empty once the block is durable.
    batches: Vec<ArchivedBatch>,
    upload: Upload,
}

pub(super) struct Uploads {
    blocks: VecDeque<Block>,
    unwritten_count: usize,
    window: usize,
    /// The shortest upload of a full block.
    fastest_duration: Option<Duration>,
}

impl Uploads {
    pub fn new() -> Uploads {
        Uploads {
            blocks: VecDeque::new(),
            unwritten_count: 0,
            window: WINDOW_INITIAL,
            fastest_duration: None,
        }
    }

    pub fn has_room(&self) -> bool {
        self.unwritten_count < self.window
    }

    /// Returns the number of blocks that end after `position`.
    pub fn count_blocks_after(&self, position: Position) -> usize {
        self.blocks.len() - self.blocks.partition_point(|block| block.end_position <= position)
    }

    /// Returns whether all blocks through `position`, which is the end of one, are durable.
    pub fn is_durable_through(&self, position: Position) -> bool {
        let mut blocks = self.blocks.iter().take_while(|block| block.end_position <= position);
        blocks.all(|block| matches!(block.upload, Upload::Durable(_)))
    }

    pub fn push_block(&mut self, end_position: Position, batches: Vec<ArchivedBatch>) {
        self.unwritten_count += 1;
        self.blocks.push_back(Block {
            end_position,
            batches,
            upload: Upload::Due { due_at: Timestamp(0) },
        });
    }

    /// Removes the durable blocks through `position`.
    pub fn take_blocks(&mut self, position: Position) -> Vec<BlockReference> {
        let get_reference = |block: &Block| match block.upload {
            Upload::Durable(reference) if block.end_position <= position => Some(reference),
            _ => None,
        };
        let references = Vec::from_iter(self.blocks.iter().map_while(get_reference));
        self.blocks.drain(..references.len());
        references
    }

    pub fn poll_uploads(&mut self, now: Timestamp, link: &mut ArchiveLink) {
        let unwritten = self.blocks.iter_mut().filter(|block| !block.batches.is_empty());
        for block in unwritten.take(self.window.min(self.unwritten_count)) {
            if matches!(block.upload, Upload::Due { due_at } if now >= due_at) {
                let request_id = link.request_write(block.batches.clone());
                block.upload = Upload::Pending { request_id, started_at: now };
            }
        }
    }

    /// `reference` is `None` if the upload has failed.
    pub fn handle_reply(
        &mut self,
        now: Timestamp,
        reply_id: u64,
        reference: Option<BlockReference>,
    ) {
        let Some((started_at, block)) =
            self.blocks.iter_mut().find_map(|block| match block.upload {
                Upload::Pending { request_id, started_at } if request_id == reply_id => {
                    Some((started_at, block))
                }
                _ => None,
            })
        else {
            return;
        };
        let Some(reference) = reference else {
            block.upload = Upload::Due { due_at: now + RETRY_INTERVAL };
            self.window = WINDOW_MIN.max(self.window / 2);
            return;
        };
        block.upload = Upload::Durable(reference);
        let duration = now.duration_since(started_at);
        let batches = std::mem::take(&mut block.batches);
        if batches.iter().map(ArchivedBatch::get_encoded_bytes).sum::<usize>() >= BLOCK_BYTES {
            self.fastest_duration = Some(self.fastest_duration.unwrap_or(duration).min(duration));
        }
        let target =
            self.fastest_duration.unwrap_or(duration).mul_f64(1.5).max(UNCONGESTED_DURATION);
        if duration > 2 * target {
            self.window = WINDOW_MIN.max(self.window - 1);
        } else if duration <= target && !self.has_room() {
            self.window = WINDOW_MAX.min(self.window + 1);
        }
        self.unwritten_count -= 1;
    }
}
