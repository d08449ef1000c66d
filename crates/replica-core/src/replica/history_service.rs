//! The replica's readers of applied history: its tails, and the writer of the archive.

use std::io;

use lanecast_archive::{ArchiveReply, ArchiveRequest};
use lanecast_protocol::{ArchiveStatus, LogIndex, Outbox, StateMachine, Timestamp};

use super::{Replica, ReplicaHost};
use crate::archiver::{Archiver, ArchiverContext};
use crate::cursor_table::CursorTable;
use crate::history::HistoryReader;
use crate::stream::OrderedStream;
use crate::tails::TailContext;

impl<S: StateMachine> Replica<S> {
    /// Returns the requests of the last pass. The caller executes them on other threads, and passes
    /// the reply to each to [`Replica::handle_archive_reply`]. The unanswered ones are bounded.
    pub fn take_archive_requests(&mut self) -> impl Iterator<Item = ArchiveRequest> {
        self.archiver.iter_mut().flat_map(|archiver| archiver.link.requests.drain(..))
    }

    pub fn handle_archive_reply(
        &mut self,
        now: Timestamp,
        reply: ArchiveReply,
        outbox: &mut Outbox,
    ) {
        let archiver = self.archiver.as_mut().expect("a reply follows a request");
        match reply {
            ArchiveReply::Head(result) => archiver.handle_head(now, result),
            ArchiveReply::BlockWritten { request_id, result } => {
                archiver.handle_written_block(now, request_id, result);
            }
            ArchiveReply::BlockRead { request_id, result } => {
                archiver.link.pending_read_count -= 1;
                let result =
                    result.and_then(|block| archiver.link.check_block(&self.config, block));
                self.tails.handle_block(request_id, result);
            }
            ArchiveReply::BlocksRead { position, result } => {
                archiver.link.is_reading_blocks = false;
                match &mut archiver.replay {
                    Some(replay) => replay.handle_blocks(now, position, result),
                    None => self.copy_replacement.handle_blocks(now, position, result),
                }
            }
            ArchiveReply::SegmentsChecked { is_recheck, check } => {
                archiver.checker.handle_check(now, is_recheck, check, outbox);
            }
            ArchiveReply::SegmentReadBack { sequence, hash } => {
                archiver.handle_read_back(sequence, hash)
            }
            ArchiveReply::SequenceFound(result) => {
                archiver.checker.handle_retained_sequence(now, result);
            }
            ArchiveReply::CheckpointsQueried { request_id, result } => {
                let index_reader =
                    self.index_service.checkpoint_feed.as_mut().map(|feed| &mut feed.reader);
                let mut readers = (index_reader.into_iter())
                    .chain(&mut self.result_repair.checkpoint_reader)
                    .chain(&mut self.copy_replacement.checkpoint.reader);
                if let Some(reader) = readers.find(|reader| reader.has_request(request_id)) {
                    reader.handle_reply(result);
                }
            }
        }
    }

    pub(super) fn list_archived_indexes(&self) -> Vec<LogIndex> {
        self.archiver.as_ref().map(Archiver::list_archived_indexes).unwrap_or_default()
    }

    /// Replaces the default limit of the applied batches that the replica keeps for tails.
    pub fn set_recent_bytes_max(&mut self, bytes_max: usize) {
        self.state.recent.bytes_max = bytes_max;
    }

    pub fn get_cursor_table(&mut self) -> &mut CursorTable {
        &mut self.tails.cursor_table
    }

    pub(super) fn build_archive_status(&self) -> Option<ArchiveStatus> {
        self.archiver.as_ref().map(Archiver::build_status)
    }

    /// Serves the writer and the tails. Returns whether work remains.
    pub(super) fn poll_history(
        &mut self,
        now: Timestamp,
        host: &impl ReplicaHost,
        outbox: &mut Outbox,
    ) -> io::Result<bool> {
        let applied_round = self.get_applied_order_point().round;
        let Replica { stream, state, comparator, confirmer, tails, archiver, head, .. } = self;
        let mut has_work = false;
        if let Some(archiver) = archiver {
            let (cursors, is_full_replica) = (&tails.cursor_table, !self.node.apply_only);
            let context =
                ArchiverContext { state, stream, comparator, confirmer, cursors, is_full_replica };
            has_work = archiver.poll_archive(now, context, outbox)?;
        }
        let context = TailContext {
            config: &self.config,
            node: &self.node,
            state,
            applied_round,
            released: confirmer.get_released_position(),
            head: head.unwrap_or_default().position,
            has_apply_backlog: stream.has_ready_batches(),
            archive: archiver.as_mut().map(|archiver| &mut archiver.link),
            get_queued_bytes: &|session| host.get_queued_bytes(session),
            is_legacy_session: &|session| host.is_legacy_session(session),
        };
        has_work |= tails.poll_tails(now, context, outbox)?;
        Ok(has_work)
    }

    pub(super) fn iter_history_readers(&mut self) -> impl Iterator<Item = &mut HistoryReader> {
        let writer_reader = self.archiver.as_mut().and_then(Archiver::get_history_reader);
        self.tails.iter_history_readers().chain(writer_reader)
    }

    /// Returns the applied stream or the history stream that has `stream_id`.
    pub(super) fn find_stream(&mut self, stream_id: u64) -> Option<&mut OrderedStream> {
        if stream_id == self.stream.get_stream_id() {
            return Some(&mut self.stream);
        }
        let mut streams = self.iter_history_readers().map(|reader| &mut reader.stream);
        streams.find(|stream| stream.get_stream_id() == stream_id)
    }
}
