//! The blocks of a replica's unfinished jobs, and their uploads.
//!
//! A failed upload is repeated, and finished ones are kept. Uploads that share a slow link all finish
//! late, so their number grows only while it does not prolong each of them.

use std::collections::VecDeque;
use std::time::Duration;

use lanecast_archive::{ArchivedBatch, BlockReference};
use lanecast_protocol::Timestamp;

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
    job_id: u64,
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

    pub fn push_block(&mut self, job_id: u64, batches: Vec<ArchivedBatch>) {
        self.unwritten_count += 1;
        self.blocks.push_back(Block {
            job_id,
            batches,
            upload: Upload::Due { due_at: Timestamp(0) },
        });
    }

    /// Removes the blocks of `job_id`, if all of them are durable.
    pub fn take_durable_blocks(&mut self, job_id: u64) -> Option<Vec<BlockReference>> {
        let get_reference = |block: &Block| match block.upload {
            Upload::Durable(reference) => Some(reference),
            _ => None,
        };
        let blocks = self.blocks.iter().filter(|block| block.job_id == job_id);
        let references = blocks.map(get_reference).collect::<Option<_>>()?;
        self.cancel_blocks(job_id);
        Some(references)
    }

    pub fn cancel_blocks(&mut self, job_id: u64) {
        self.blocks.retain(|block| block.job_id != job_id);
        self.unwritten_count = self.blocks.iter().filter(|block| !block.batches.is_empty()).count();
    }

    pub fn poll_uploads(&mut self, now: Timestamp, link: &mut ArchiveLink) {
        let unwritten = self.blocks.iter_mut().filter(|block| !block.batches.is_empty());
        for block in unwritten.take(self.window.min(self.unwritten_count)) {
            // Uploads of cancelled jobs still hold their blocks.
            if matches!(block.upload, Upload::Due { due_at } if now >= due_at)
                && link.pending_write_count < WINDOW_MAX
            {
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
