//! Where a tail reads the positions that are no longer in memory.
//!
//! It reads the lanes' logs if the replica has a cursor into them, and otherwise the archive, whose
//! end is such a cursor. Each report of a trimmed log removes cursors, so the choice converges.

use std::collections::VecDeque;
use std::sync::Arc;

use lanecast_archive::{ArchiveError, ArchivedBatch, BlockContents, Segment};
use lanecast_protocol::{Checkpoint, Outbox, Position, Timestamp};

use crate::archiver::ArchiveLink;
use crate::cursor_table::CursorTable;
use crate::history::{HistoryReader, HistorySource};

/// A tail's position cannot be read.
pub(crate) struct MissingHistory {
    /// This replica can serve a tail from here on.
    pub earliest_position: Position,
    pub cause: String,
}

/// The means of all tails to read history.
pub(crate) struct HistoryContext<'a> {
    pub source: &'a mut HistorySource,
    pub cursor_table: &'a mut CursorTable,
    pub archive: Option<&'a mut ArchiveLink>,
    pub recent_start: Position,
    pub lane_count: usize,
}

#[derive(Default)]
pub(crate) struct ArchiveReader {
    /// The segment of the last block.
    segment: Option<Arc<Segment>>,
    pub batches: VecDeque<ArchivedBatch>,
    request_id: Option<u64>,
    failure: Option<ArchiveError>,
}

#[derive(Default)]
pub(crate) enum TailHistory {
    #[default]
    Closed,
    Lanes(HistoryReader),
    Archive(ArchiveReader),
    /// The known head is below the position. A failure of the archive is outdated until this number
    /// of replies, the last of which is to a request that was sent during the wait.
    WaitingForHead {
        head_reply_count: u64,
    },
    /// The position is discarded. The reader tests that the lanes still have the oldest cursor, at
    /// this checkpoint, before the client is told to continue there.
    Probe(HistoryReader, Checkpoint),
}

impl TailHistory {
    pub fn get_lane_reader(&mut self) -> Option<&mut HistoryReader> {
        match self {
            TailHistory::Lanes(reader) | TailHistory::Probe(reader, _) => Some(reader),
            TailHistory::Closed | TailHistory::Archive(_) | TailHistory::WaitingForHead { .. } => {
                None
            }
        }
    }

    /// Returns the reader that waits for the reply to `request_id`, if this is it.
    pub fn find_archive_reader(&mut self, request_id: u64) -> Option<&mut ArchiveReader> {
        match self {
            TailHistory::Archive(reader) if reader.request_id == Some(request_id) => Some(reader),
            _ => None,
        }
    }

    pub fn close_source(&mut self, outbox: &mut Outbox) {
        if let TailHistory::Lanes(reader) | TailHistory::Probe(reader, _) = std::mem::take(self) {
            reader.close(outbox);
        }
    }

    /// Opens, replaces or closes the source for `position`, and sends its requests.
    pub fn poll_source(
        &mut self,
        now: Timestamp,
        position: Position,
        context: &mut HistoryContext<'_>,
        outbox: &mut Outbox,
    ) -> Result<(), MissingHistory> {
        if position >= context.recent_start {
            self.close_source(outbox);
            return Ok(());
        }
        if self.poll_exhaustion(now, position, context)? {
            let awaited_reply_count = match *self {
                TailHistory::WaitingForHead { head_reply_count } => Some(head_reply_count),
                _ => None,
            };
            self.close_source(outbox);
            *self = open_source(now, position, awaited_reply_count, context)?;
        }
        if let Some(reader) = self.get_lane_reader() {
            reader.stream.poll_sources(now, outbox);
        }
        if let (TailHistory::Archive(reader), Some(link)) = (self, &mut context.archive)
            && reader.batches.is_empty()
            && reader.request_id.is_none()
        {
            reader.request_id = link.request_read(position, reader.segment.clone());
        }
        Ok(())
    }

    /// Returns whether the current source cannot give `position`.
    fn poll_exhaustion(
        &mut self,
        now: Timestamp,
        position: Position,
        context: &mut HistoryContext<'_>,
    ) -> Result<bool, MissingHistory> {
        if let TailHistory::Probe(reader, start) = self {
            reader.take_batch(1);
            if reader.stream.get_checkpoint().round > start.round {
                return Err(describe_discarded_history(start.position));
            }
        }
        match self {
            TailHistory::Closed | TailHistory::WaitingForHead { .. } => Ok(true),
            TailHistory::Lanes(reader) | TailHistory::Probe(reader, _) => {
                let trimmed_lanes = reader.stream.list_trimmed_lanes(now);
                for &(lane, first_index) in &trimmed_lanes {
                    context.cursor_table.remove_trimmed_cursors(lane, first_index);
                }
                Ok(!trimmed_lanes.is_empty())
            }
            TailHistory::Archive(reader) => {
                let end = context.get_archive_end().min(context.recent_start);
                match reader.failure.take() {
                    Some(error) => {
                        Err(MissingHistory { earliest_position: end, cause: error.to_string() })
                    }
                    None => Ok(position >= end),
                }
            }
        }
    }
}

impl ArchiveReader {
    pub fn handle_block(&mut self, result: Result<BlockContents, ArchiveError>) {
        self.request_id = None;
        match result {
            Ok(BlockContents { segment, batches }) => {
                (self.segment, self.batches) = (Some(segment), batches.into());
            }
            Err(error) => self.failure = Some(error),
        }
    }
}

impl HistoryContext<'_> {
    fn get_archive_end(&self) -> Position {
        let head = self.archive.as_ref().and_then(|link| link.head.as_ref());
        head.map_or(Position(0), |head| head.get_end_position())
    }
}

fn open_source(
    now: Timestamp,
    position: Position,
    awaited_reply_count: Option<u64>,
    context: &mut HistoryContext<'_>,
) -> Result<TailHistory, MissingHistory> {
    if let Some(cursor) = context.cursor_table.find_cursor(position) {
        return Ok(TailHistory::Lanes(context.source.open_reader(now, cursor)));
    }
    if position < context.get_archive_end() {
        return Ok(TailHistory::Archive(ArchiveReader::default()));
    }
    let oldest = context.cursor_table.get_oldest_cursor();
    let oldest = oldest.filter(|cursor| cursor.checkpoint.position < context.recent_start);
    if let Some(link) = &context.archive {
        let cursor = link.build_end_cursor(context.lane_count);
        if link.is_head_known && !context.cursor_table.is_trimmed(&cursor) {
            return Ok(TailHistory::Lanes(context.source.open_reader(now, &cursor)));
        }
        // Lanes trim only what is archived, so the next head will hold the position.
        let head_reply_count = awaited_reply_count.unwrap_or(link.head_reply_count + 2);
        let Some(cause) =
            link.failure.clone().filter(|_| link.head_reply_count >= head_reply_count)
        else {
            return Ok(TailHistory::WaitingForHead { head_reply_count });
        };
        let earliest_position = oldest.map_or(context.recent_start, |it| it.checkpoint.position);
        return Err(MissingHistory { earliest_position, cause });
    }
    let cursor = oldest.ok_or_else(|| describe_discarded_history(context.recent_start))?;
    Ok(TailHistory::Probe(context.source.open_reader(now, cursor), cursor.checkpoint))
}

fn describe_discarded_history(earliest_position: Position) -> MissingHistory {
    let cause = "the lanes have discarded it, and there is no archive".to_owned();
    MissingHistory { earliest_position, cause }
}
