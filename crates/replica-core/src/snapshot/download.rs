//! Pulls the chunks of one snapshot from any peer that offers exactly its manifest.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lanecast_protocol::{
    NodeId, Outbox, SnapshotManifest, SnapshotMessage, Timestamp, TransferStatus,
};
use lanecast_storage::disk::DiskFile;
use lanecast_timing::ChunkFetcher;

use super::format::{count_chunks, locate_chunk, verify_chunk};
use super::{DiskTask, send_to_peer};

/// The most chunks that are requested or wait for the disk.
const WINDOW_CHUNK_COUNT: usize = 32;
const CHUNK_TIMEOUT_MAX: Duration = Duration::from_secs(4);

pub(super) struct Download {
    pub manifest: SnapshotManifest,
    pub started_at: Timestamp,
    /// `None` until the disk has told where to resume.
    file: Option<Arc<dyn DiskFile>>,
    pub fetcher: ChunkFetcher<u64>,
    unrequested_indexes: Range<u64>,
    unwritten_count: usize,
    checksum_sum: u64,
}

impl Download {
    pub fn new(
        now: Timestamp,
        manifest: SnapshotManifest,
        donor: NodeId,
        tasks: &mut Vec<DiskTask>,
    ) -> Download {
        tasks.push(DiskTask::ResumeState(Box::new(manifest.clone())));
        Download {
            unrequested_indexes: 0..count_chunks(&manifest),
            manifest,
            started_at: now,
            file: None,
            fetcher: ChunkFetcher::new(now, Some(donor), CHUNK_TIMEOUT_MAX),
            unwritten_count: 0,
            checksum_sum: 0,
        }
    }

    pub fn build_status(&self) -> TransferStatus {
        let SnapshotManifest { order_point, state_bytes, chunk_bytes, .. } = self.manifest;
        let received_bytes = state_bytes.min(self.count_received_chunks() * u64::from(chunk_bytes));
        let (donor, position) =
            (self.fetcher.get_donor().expect("`new` sets one"), order_point.position);
        TransferStatus::Downloading { donor, position, received_bytes, state_bytes }
    }

    fn count_received_chunks(&self) -> u64 {
        self.unrequested_indexes.start - self.fetcher.get_requested_keys().len() as u64
    }

    pub fn is_waiting_for_disk(&self) -> bool {
        self.file.is_none() || self.unwritten_count > 0
    }

    /// Returns the state file once it holds every chunk.
    pub fn get_complete_file(&self) -> Option<Arc<dyn DiskFile>> {
        let is_received = self.count_received_chunks() == self.unrequested_indexes.end;
        self.file.clone().filter(|_| is_received && self.unwritten_count == 0)
    }

    /// Returns whether all chunks are of this snapshot, and not of another one of the same round.
    pub fn has_expected_content(&self) -> bool {
        self.checksum_sum == self.manifest.content_checksum
    }

    pub fn handle_resumption(
        &mut self,
        file: Arc<dyn DiskFile>,
        chunk_count: u64,
        checksum_sum: u64,
    ) {
        (self.file, self.unrequested_indexes.start, self.checksum_sum) =
            (Some(file), chunk_count, checksum_sum);
    }

    pub fn handle_chunk(
        &mut self,
        now: Timestamp,
        index: u64,
        bytes: Bytes,
        tasks: &mut Vec<DiskTask>,
    ) {
        if !self.fetcher.get_requested_keys().contains(&index) {
            return self.fetcher.record_unused_chunk(now);
        }
        let (round, range) = (self.manifest.get_round(), locate_chunk(&self.manifest, index));
        let has_length = bytes.len() as u64 == range.end - range.start;
        let Some(checksum) = verify_chunk(round, index, &bytes).filter(|_| has_length) else {
            return tracing::warn!(%round, index, "received a damaged chunk");
        };
        self.fetcher.accept_chunk(now, index);
        self.checksum_sum = self.checksum_sum.wrapping_add(checksum);
        self.unwritten_count += 1;
        tasks.push(DiskTask::WriteChunk { round, offset: range.start, bytes });
    }

    pub fn handle_written_chunk(&mut self) {
        self.unwritten_count = self.unwritten_count.saturating_sub(1);
    }

    /// `donors` are nearest first.
    pub fn request_chunks(&mut self, now: Timestamp, donors: &[NodeId], outbox: &mut Outbox) {
        let (new_indexes, window_count) =
            (&mut self.unrequested_indexes, WINDOW_CHUNK_COUNT - self.unwritten_count);
        if self.file.is_some()
            && let Some((donor, indexes)) =
                self.fetcher.poll_requests(now, donors, new_indexes, window_count)
        {
            let (round, indexes) = (self.manifest.get_round(), indexes.to_vec());
            send_to_peer(donor, SnapshotMessage::ChunkRequest { round, indexes }, outbox);
        }
    }
}
