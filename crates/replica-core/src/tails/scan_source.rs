//! Where a scan reads the positions that are no longer in memory.
//!
//! It reads the lanes' logs if the replica has a cursor into them, and otherwise the archive, whose
//! end is such a cursor. Each report of a trimmed log removes cursors, so the choice converges.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use lanecast_archive::{ArchiveError, ArchivedBatch, BlockContents, Segment};
use lanecast_protocol::{
    Batch, CommitTime, ErrorKind, LaneId, OrderPoint, Outbox, Position, Round, Timestamp,
};

use super::tail::TailFailure;
use crate::archiver::ArchiveLink;
use crate::cursor_table::CursorTable;
use crate::history::{HistoryReader, HistorySource};
use crate::result_log::BatchResults;
use crate::stream::{LaneColumns, StreamCursor};

/// The means of all scans to read history.
pub(super) struct HistoryContext<'a> {
    pub source: &'a mut HistorySource,
    pub cursor_table: &'a mut CursorTable,
    pub archive: Option<&'a mut ArchiveLink>,
    pub recent_start: Position,
    pub lane_count: usize,
    /// What a scan takes from the lanes' logs.
    pub columns: LaneColumns,
}

pub(crate) struct SourceBatch {
    pub first_position: Position,
    /// The commit time is the highest of these so far.
    pub time: Option<CommitTime>,
    pub lane: Option<LaneId>,
    pub batch: Batch,
    /// Present if the batch is from a segment that the reader's own state machine has written.
    pub results: Option<BatchResults>,
}

/// What a source has passed in one step.
pub(super) struct SourceRead {
    pub batches: Vec<SourceBatch>,
    /// The point in the lanes' logs after `batches`, if they are from there.
    pub end_cursor: Option<StreamCursor>,
}

#[derive(Default)]
pub(super) struct ArchiveReader {
    /// The segment of the last block.
    segment: Option<Arc<Segment>>,
    batches: Vec<ArchivedBatch>,
    request_id: Option<u64>,
    failure: Option<ArchiveError>,
}

#[derive(Default)]
pub(super) enum ScanSource {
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
    /// this order point, before the client is told to continue there.
    Probe(HistoryReader, OrderPoint),
}

impl ScanSource {
    pub fn get_lane_reader(&mut self) -> Option<&mut HistoryReader> {
        match self {
            ScanSource::Lanes(reader) | ScanSource::Probe(reader, _) => Some(reader),
            ScanSource::Closed | ScanSource::Archive(_) | ScanSource::WaitingForHead { .. } => None,
        }
    }

    /// Returns whether the source is expected to give batches.
    pub fn is_readable(&self) -> bool {
        matches!(self, ScanSource::Lanes(_) | ScanSource::Archive(_))
    }

    /// Takes the archive's next block, or about `bytes_max` of whole rounds through `last_round` from
    /// the lanes. Returns `None` if the source has not advanced. `state_machine` names the reader's.
    pub fn take_batches(
        &mut self,
        bytes_max: usize,
        last_round: Round,
        state_machine: &str,
    ) -> Option<SourceRead> {
        match self {
            ScanSource::Lanes(HistoryReader { stream, .. }) => {
                let (start, mut batches) = (stream.get_order_point(), VecDeque::new());
                stream.take_rounds(bytes_max, Some(last_round), &mut batches);
                let batches = batches.into_iter().map(|next| SourceBatch {
                    first_position: next.first_position,
                    time: next.time,
                    lane: next.lane,
                    batch: next.batch,
                    results: None,
                });
                (stream.get_order_point() > start).then(|| SourceRead {
                    batches: batches.collect(),
                    end_cursor: Some(stream.build_cursor()),
                })
            }
            ScanSource::Archive(reader) if !reader.batches.is_empty() => {
                let has_own_results = (reader.segment.as_ref())
                    .is_some_and(|segment| segment.contents.state_machine == state_machine);
                let batches = (reader.batches.drain(..)).map(|next| {
                    let ArchivedBatch { first_position, batch, results: codes, time, lane, .. } =
                        next;
                    let results = has_own_results.then_some(BatchResults { codes, time });
                    SourceBatch { first_position, time, lane, batch, results }
                });
                Some(SourceRead { batches: batches.collect(), end_cursor: None })
            }
            ScanSource::Archive(_)
            | ScanSource::Closed
            | ScanSource::WaitingForHead { .. }
            | ScanSource::Probe(..) => None,
        }
    }

    /// Returns the reader that waits for the reply to `request_id`, if this is it.
    pub fn find_archive_reader(&mut self, request_id: u64) -> Option<&mut ArchiveReader> {
        match self {
            ScanSource::Archive(reader) if reader.request_id == Some(request_id) => Some(reader),
            _ => None,
        }
    }

    pub fn close_source(&mut self, outbox: &mut Outbox) {
        if let ScanSource::Lanes(reader) | ScanSource::Probe(reader, _) = std::mem::take(self) {
            reader.close(outbox);
        }
    }

    /// Opens, replaces or closes the source for `position`, and sends its requests. `cursor` is at or
    /// before `position`. Returns whether the source is new.
    pub fn poll_source(
        &mut self,
        now: Timestamp,
        position: Position,
        cursor: Option<&StreamCursor>,
        context: &mut HistoryContext<'_>,
        outbox: &mut Outbox,
    ) -> Result<bool, TailFailure> {
        if position >= context.recent_start {
            self.close_source(outbox);
            return Ok(false);
        }
        let is_exhausted = self.poll_exhaustion(now, position, context)?;
        if is_exhausted {
            let awaited_reply_count = match *self {
                ScanSource::WaitingForHead { head_reply_count } => Some(head_reply_count),
                _ => None,
            };
            self.close_source(outbox);
            *self = open_source(now, position, cursor, awaited_reply_count, context)?;
        }
        if let Some(reader) = self.get_lane_reader() {
            reader.stream.poll_sources(now, outbox);
        }
        if let (ScanSource::Archive(reader), Some(link)) = (self, &mut context.archive)
            && reader.batches.is_empty()
            && reader.request_id.is_none()
        {
            reader.request_id = link.request_read(position, reader.segment.clone());
        }
        Ok(is_exhausted)
    }

    /// Returns whether the current source cannot give `position`.
    fn poll_exhaustion(
        &mut self,
        now: Timestamp,
        position: Position,
        context: &mut HistoryContext<'_>,
    ) -> Result<bool, TailFailure> {
        if let ScanSource::Probe(reader, start) = self {
            reader.take_batch(1);
            if reader.stream.get_order_point().round > start.round {
                return Err(describe_discarded_history(position..start.position));
            }
        }
        match self {
            ScanSource::Closed | ScanSource::WaitingForHead { .. } => Ok(true),
            ScanSource::Lanes(reader) | ScanSource::Probe(reader, _) => {
                let trimmed_lanes = reader.stream.list_trimmed_lanes(now);
                for &(lane, first_index) in &trimmed_lanes {
                    context.cursor_table.remove_trimmed_cursors(lane, first_index);
                }
                Ok(!trimmed_lanes.is_empty())
            }
            ScanSource::Archive(reader) => {
                let end = context.get_archive_end().min(context.recent_start);
                match reader.failure.take() {
                    Some(error) if error.is_store_failure() => {
                        Err(describe_store_failure(position, error.to_string()))
                    }
                    Some(error) => {
                        let end = match error {
                            ArchiveError::InvalidRange { end: range_end, .. } => end.min(range_end),
                            _ => end,
                        };
                        let oldest = context
                            .cursor_table
                            .get_oldest_cursor()
                            .map(|cursor| cursor.order_point.position);
                        let end = oldest
                            .filter(|&oldest| oldest > position)
                            .map_or(end, |oldest| oldest.min(end));
                        Err(describe_missing_history(position..position, end, error.to_string()))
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
                (self.segment, self.batches) = (Some(segment), batches);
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

    fn describe_archive_failure(&self, position: Position, cause: String) -> TailFailure {
        let oldest =
            self.cursor_table.get_oldest_cursor().map(|cursor| cursor.order_point.position);
        let earliest_position = oldest.unwrap_or(self.recent_start).min(self.recent_start);
        describe_missing_history(position..earliest_position, earliest_position, cause)
    }
}

fn open_source(
    now: Timestamp,
    position: Position,
    known_cursor: Option<&StreamCursor>,
    awaited_reply_count: Option<u64>,
    context: &mut HistoryContext<'_>,
) -> Result<ScanSource, TailFailure> {
    let columns = context.columns;
    let known_cursor = known_cursor.filter(|cursor| !context.cursor_table.is_trimmed(cursor));
    let cursors = [known_cursor, context.cursor_table.find_cursor(position)];
    if let Some(cursor) = cursors.into_iter().flatten().max_by_key(|cursor| cursor.order_point) {
        return Ok(ScanSource::Lanes(context.source.open_column_reader(now, cursor, columns)));
    }
    if position < context.get_archive_end() {
        return Ok(ScanSource::Archive(ArchiveReader::default()));
    }
    if let Some(link) = &mut context.archive {
        // The end of an unverified head may be no entry of the lanes.
        link.is_verification_needed = true;
        let cursor = link.build_verified_cursor(context.lane_count);
        if link.is_head_known && !context.cursor_table.is_trimmed(&cursor) {
            return Ok(ScanSource::Lanes(context.source.open_column_reader(now, &cursor, columns)));
        }
        // Lanes trim only what is archived, so the next head will hold the position.
        let head_reply_count = awaited_reply_count.unwrap_or(link.head_reply_count + 2);
        let doubt = link.verification_failure.as_ref().filter(|_| link.is_head_unverifiable);
        let failure = link.failure.as_ref().or(doubt);
        let Some(cause) = failure.filter(|_| link.head_reply_count >= head_reply_count).cloned()
        else {
            return Ok(ScanSource::WaitingForHead { head_reply_count });
        };
        return Err(match link.is_store_failing {
            true => describe_store_failure(position, cause),
            false => context.describe_archive_failure(position, cause),
        });
    }
    let oldest = context.cursor_table.get_oldest_cursor();
    let oldest = oldest.filter(|cursor| cursor.order_point.position < context.recent_start);
    let cursor =
        oldest.ok_or_else(|| describe_discarded_history(position..context.recent_start))?;
    Ok(ScanSource::Probe(
        context.source.open_column_reader(now, cursor, columns),
        cursor.order_point,
    ))
}

/// It names no earliest position, since a reader that continued there would skip history that exists.
fn describe_store_failure(position: Position, message: String) -> TailFailure {
    let positions = position..Position(position.0 + 1);
    TailFailure { positions, kind: ErrorKind::Unavailable, message }
}

fn describe_discarded_history(positions: Range<Position>) -> TailFailure {
    let cause = "the lanes have discarded it, and there is no archive".to_owned();
    describe_missing_history(positions.clone(), positions.end, cause)
}

/// The failure covers at least the first of `positions`. This replica can serve a tail from
/// `earliest_position` on.
fn describe_missing_history(
    positions: Range<Position>,
    earliest_position: Position,
    message: String,
) -> TailFailure {
    TailFailure {
        positions: positions.start..positions.end.max(Position(positions.start.0 + 1)),
        kind: ErrorKind::HistoryUnavailable { earliest_position },
        message,
    }
}

#[cfg(test)]
mod tests {
    use lanecast_archive::SegmentContents;
    use lanecast_protocol::{ClusterId, ResultCode};

    use super::*;

    #[test]
    fn archived_results_are_used_only_by_the_state_machine_that_wrote_them() {
        for (reader_name, expected) in [("former", Some(vec![ResultCode(7)])), ("ledger", None)] {
            let contents = SegmentContents {
                state_machine: "former".to_owned(),
                ..SegmentContents::default()
            };
            let segment = Arc::new(Segment::new(ClusterId([1; 16]), None, contents));
            let batches = vec![ArchivedBatch {
                round: Round(1),
                first_position: Position(0),
                entry_hash: Default::default(),
                time: None,
                lane: None,
                batch: Batch::default(),
                results: vec![ResultCode(7)],
            }];
            let mut reader = ArchiveReader::default();
            reader.handle_block(Ok(BlockContents { segment, batches }));
            let read = ScanSource::Archive(reader).take_batches(1, Round(1), reader_name);
            let results = read.unwrap().batches.remove(0).results;
            assert_eq!(results.map(|results| results.codes), expected, "reader_name={reader_name}");
        }
    }
}
