//! Reads chunks and result blocks for peers.
//!
//! The peer requests each chunk, so a peer that stops uses no resources. Requests wait here without
//! their data; only [`PENDING_READ_COUNT_MAX`] reads hold any, however many peers there are.

use std::collections::VecDeque;
use std::ops::Range;

use lanecast_protocol::{NodeId, SnapshotManifest, Timestamp};

use super::format::{count_chunks, locate_chunk};
use super::{DiskTask, Pacer, TRANSFER_BYTES_PER_S};
use crate::result_log::{BLOCK_BYTES, ResultLog};

/// Later requests are dropped, and their peers repeat them.
const WAITING_READ_COUNT_MAX: usize = 4096;
const PENDING_READ_COUNT_MAX: usize = 16;
/// The blocks of the result log in one message.
const REPLY_BLOCK_COUNT_MAX: u64 = 64;

#[derive(Default)]
pub(crate) struct Donor {
    /// Each read with its size.
    waiting_reads: VecDeque<(DiskTask, usize)>,
    pending_read_count: usize,
    pacer: Pacer,
}

impl Donor {
    pub fn queue_chunks(&mut self, peer: NodeId, manifest: &SnapshotManifest, indexes: &[u64]) {
        let round = manifest.get_round();
        for &index in indexes.iter().filter(|&&index| index < count_chunks(manifest)) {
            let range = locate_chunk(manifest, index);
            let byte_count = (range.end - range.start) as usize;
            self.queue_read(DiskTask::ReadChunk { peer, round, index, range }, byte_count);
        }
    }

    /// Queues the first stored blocks within `requested`.
    pub fn queue_result_blocks(&mut self, peer: NodeId, requested: Range<u64>, log: &ResultLog) {
        let stored = log.find_stored_blocks(requested.start);
        let block_count =
            stored.end.min(requested.end).saturating_sub(stored.start).min(REPLY_BLOCK_COUNT_MAX);
        let blocks = stored.start..stored.start + block_count;
        self.queue_read(DiskTask::ReadResults { peer, blocks }, block_count as usize * BLOCK_BYTES);
    }

    pub fn handle_finished_read(&mut self) {
        self.pending_read_count -= 1;
    }

    pub fn poll_reads(&mut self, now: Timestamp, tasks: &mut Vec<DiskTask>) {
        while self.pending_read_count < PENDING_READ_COUNT_MAX
            && self.pacer.is_ready(now)
            && let Some((task, byte_count)) = self.waiting_reads.pop_front()
        {
            self.pending_read_count += 1;
            self.pacer.record_bytes(now, byte_count, TRANSFER_BYTES_PER_S);
            tasks.push(task);
        }
    }

    fn queue_read(&mut self, task: DiskTask, byte_count: usize) {
        if self.waiting_reads.len() < WAITING_READ_COUNT_MAX {
            self.waiting_reads.push_back((task, byte_count));
        }
    }
}
