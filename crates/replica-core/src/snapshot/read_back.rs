//! Reads a snapshot and the results before it back from the disk, in tasks of a bounded size.

use std::io;

use lanecast_protocol::SnapshotManifest;

use super::DiskTask;
use super::format::count_chunks;
use crate::result_log::{BLOCK_BYTES, ResultLog};

/// One task reads at most this much of the state, and of the results.
const TASK_BYTES_MAX: u64 = 4 << 20;

pub(crate) struct ReadBack {
    pub manifest: SnapshotManifest,
    first_block: u64,
    next_block: u64,
    next_chunk: u64,
}

impl ReadBack {
    /// Covers the blocks of the result log from `first_block` to the end of `manifest`.
    pub fn new(manifest: SnapshotManifest, first_block: u64) -> ReadBack {
        ReadBack { manifest, first_block, next_block: first_block, next_chunk: 0 }
    }

    /// Omits the blocks below `first_block` from now on.
    pub fn skip_blocks_below(&mut self, first_block: u64) {
        self.first_block = self.first_block.max(first_block);
        self.next_block = self.next_block.max(first_block);
    }

    pub fn has_missing_blocks(&self, log: &ResultLog) -> bool {
        let missing = log.find_missing_blocks(self.first_block);
        missing.is_some_and(|blocks| blocks.start < self.manifest.result_block_count)
    }

    /// Returns the next task, which skips missing blocks, or `None` after the last one. Requires that the previous
    /// task has completed.
    pub fn build_task(&mut self, log: &ResultLog) -> Option<DiskTask> {
        let chunk_count = TASK_BYTES_MAX.div_ceil(self.manifest.chunk_bytes.into());
        let chunks =
            self.next_chunk..count_chunks(&self.manifest).min(self.next_chunk + chunk_count);
        let stored = log.find_stored_blocks(self.next_block);
        let end = stored.end.min(stored.start + TASK_BYTES_MAX / BLOCK_BYTES as u64);
        let blocks = stored.start..end.min(self.manifest.result_block_count);
        if chunks.is_empty() && blocks.is_empty() {
            return None;
        }
        (self.next_chunk, self.next_block) = (chunks.end, self.next_block.max(blocks.end));
        Some(DiskTask::ReadBack { manifest: Box::new(self.manifest.clone()), chunks, blocks })
    }

    /// Makes the next task continue at `block_index`, once that block is repaired.
    pub fn handle_damage(&mut self, block_index: u64) {
        self.next_block = self.next_block.min(block_index).max(self.first_block);
    }
}

pub enum ReadBackOutcome {
    /// What a [`DiskTask::ReadBack`] has found.
    Candidate { state: io::Result<()>, damaged_blocks: Vec<u64> },
    /// The damaged blocks that a [`DiskTask::ScrubResults`] has found.
    Scrub(Vec<u64>),
}
