//! Reads the whole result log, so that the backfill repairs damage while another copy exists.

use std::ops::Range;
use std::time::Duration;

use lanecast_protocol::Timestamp;

use super::{DiskTask, Pacer};
use crate::result_log::{BLOCK_BYTES, ResultLog};

/// The time between the starts of two background passes.
const PASS_INTERVAL: Duration = Duration::from_secs(24 * 3600);
/// The rate of a background pass. A requested one has no limit.
const BACKGROUND_BYTES_PER_S: u64 = 16 << 20;
const TASK_BLOCK_COUNT_MAX: u64 = 256;

#[derive(Default)]
pub(crate) struct ResultScrub {
    /// The blocks of this pass that no task has got yet.
    unread_blocks: Range<u64>,
    /// The number of blocks in the running task.
    pending_block_count: u64,
    request_id: Option<u64>,
    is_requested: bool,
    next_pass: Timestamp,
    pacer: Pacer,
}

impl ResultScrub {
    /// Starts a pass, unless `request_id` is that of the last call. Returns the number of blocks that are still to be
    /// read.
    pub fn request_pass(&mut self, request_id: u64, log: &ResultLog) -> u64 {
        if self.request_id.replace(request_id) != Some(request_id) {
            (self.unread_blocks, self.is_requested) = (0..log.get_block_count(), true);
        }
        self.unread_blocks.end - self.unread_blocks.start + self.pending_block_count
    }

    /// Starts a background pass at the first call, and then after each [`PASS_INTERVAL`].
    pub fn start_due_pass(&mut self, now: Timestamp, log: &ResultLog) {
        if self.unread_blocks.is_empty() && now >= self.next_pass {
            (self.unread_blocks, self.is_requested) = (0..log.get_block_count(), false);
            self.next_pass = now + PASS_INTERVAL;
        }
    }

    /// Returns the next task. It skips missing blocks, which are verified when they are filled.
    pub fn poll_task(&mut self, now: Timestamp, log: &ResultLog) -> Option<DiskTask> {
        if self.unread_blocks.is_empty()
            || self.pending_block_count > 0
            || !(self.is_requested || self.pacer.is_ready(now))
        {
            return None;
        }
        let Range { start, end } = log.find_stored_blocks(self.unread_blocks.start);
        let blocks = start..end.min(start + TASK_BLOCK_COUNT_MAX).min(self.unread_blocks.end);
        if blocks.is_empty() {
            self.unread_blocks = 0..0;
            return None;
        }
        (self.unread_blocks.start, self.pending_block_count) = (blocks.end, blocks.end - start);
        if !self.is_requested {
            let byte_count = self.pending_block_count as usize * BLOCK_BYTES;
            self.pacer.record_bytes(now, byte_count, BACKGROUND_BYTES_PER_S);
        }
        Some(DiskTask::ScrubResults(blocks))
    }

    pub fn handle_outcome(&mut self, damaged_blocks: Vec<u64>, log: &mut ResultLog) {
        self.pending_block_count = 0;
        for index in damaged_blocks {
            // A restore may have shortened the log during the task.
            if log.find_stored_blocks(index).contains(&index) {
                log.record_damage(index);
            }
        }
    }
}
