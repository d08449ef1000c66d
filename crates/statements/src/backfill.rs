//! The thread that fills gaps: it copies the segments of peers, and indexes the rest from the order.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

use lanecast_ledger::Change;
use lanecast_protocol::{BackfillRequest, HistoryBatch, NodeId, Position};

use crate::StatementOptions;
use crate::balances::Balances;
use crate::catalog::{BACKFILL_TEMPORARY_NAME, Catalog, is_damage};
use crate::coverage::{FileState, StoredSegment, list_nested_file_ids};
use crate::format::{SegmentFile, build_error};
use crate::indexer::Indexer;
use crate::transfer::{ChunkHeader, ChunkRequest};

/// The interval at which the thread looks for gaps, and for the request to stop.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The time after which a gap that no source could reduce is tried again.
const RETRY_INTERVAL: Duration = Duration::from_secs(3);
const PEER_TIMEOUT: Duration = Duration::from_secs(3);
/// The groups of batches, of about 1 MiB each, that wait for this thread.
const QUEUED_GROUP_COUNT: usize = 8;

/// Of the errors of two sources, returns the one whose source is more likely to have a gap's positions.
fn select_less_conclusive(first: io::Error, second: io::Error) -> io::Error {
    std::cmp::min_by_key(first, second, |error| match error.kind() {
        ErrorKind::NotFound => 3,
        ErrorKind::HostUnreachable => 2,
        ErrorKind::TimedOut => 1,
        _ => 0,
    })
}

pub(crate) struct Backfill {
    pub catalog: Arc<Catalog>,
    pub options: StatementOptions,
    pub requests: Sender<BackfillRequest>,
    pub is_stopped: Arc<AtomicBool>,
}

impl Backfill {
    /// Returns once `is_stopped` is set.
    pub fn run_until_stopped(self) {
        // The next attempt for each gap that has failed. One that has grown is new, as a source may have its end.
        let mut retry_times = HashMap::<Range<Position>, Instant>::new();
        // Those of them that no source has, unlike those that this disk cannot store yet.
        let mut failed_gaps = HashSet::new();
        // Those whose last attempt has waited only for replicas without `statements = true`.
        let mut unlisted_gaps = HashSet::new();
        while !self.is_stopped() {
            self.catalog.check_segments(|| self.is_stopped());
            let gaps = self.catalog.list_gaps();
            retry_times.retain(|gap, _| gaps.contains(gap));
            failed_gaps.retain(|gap| retry_times.contains_key(gap));
            unlisted_gaps.retain(|gap| retry_times.contains_key(gap));
            self.catalog.record_failed_gaps(&failed_gaps);
            self.catalog.record_unlisted_gaps(&unlisted_gaps);
            let due_gaps = gaps.iter().map(|gap| (retry_times.get(gap).copied(), gap));
            let due_gaps = due_gaps.filter(|&(time, _)| time <= Some(Instant::now()));
            let Some((retry_time, gap)) = due_gaps.min_by_key(|&(time, _)| time) else {
                thread::park_timeout(POLL_INTERVAL);
                continue;
            };
            if retry_time.is_none() {
                self.catalog.verify_damaged_segments(gap);
            }
            let outcome = if self.is_unchanged(gap) { self.reduce_gap(gap) } else { Ok(()) };
            if self.is_unchanged(gap) {
                retry_times.insert(gap.clone(), Instant::now() + RETRY_INTERVAL);
                let has_no_source = outcome.as_ref().is_err_and(|error| match error.kind() {
                    // The silent peers have answered for this gap before the restart.
                    ErrorKind::TimedOut | ErrorKind::HostUnreachable => {
                        self.catalog.is_stored_as_missing(gap)
                    }
                    kind => kind == ErrorKind::NotFound,
                });
                if has_no_source {
                    failed_gaps.insert(gap.clone());
                }
                match outcome.as_ref().map_err(io::Error::kind) {
                    Err(ErrorKind::HostUnreachable) => unlisted_gaps.insert(gap.clone()),
                    _ => unlisted_gaps.remove(gap),
                };
                if let (Err(error), None) = (outcome, retry_time) {
                    tracing::error!(start = %gap.start, end = %gap.end, %error, "cannot rebuild statements");
                }
            } else {
                retry_times.remove(gap);
                tracing::info!(start = %gap.start, end = %gap.end, "rebuilt statements in a gap");
            }
        }
    }

    fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::Relaxed)
    }

    fn is_unchanged(&self, gap: &Range<Position>) -> bool {
        self.catalog
            .list_gaps()
            .iter()
            .any(|other| other.start <= gap.start && gap.end <= other.end)
    }

    /// Fails with [`ErrorKind::NotFound`] if every source has shown that it lacks the start of `gap`. If all have
    /// but silent peers, fails with [`ErrorKind::TimedOut`], or with [`ErrorKind::HostUnreachable`] if none of those
    /// has `statements = true`.
    fn reduce_gap(&self, gap: &Range<Position>) -> io::Result<()> {
        self.catalog.check_free_space()?;
        let peer_outcome = self.copy_from_peers(gap, true);
        if !self.is_unchanged(gap) {
            return Ok(());
        }
        let Err(error) = self.index_retained_history(gap) else { return Ok(()) };
        let mut errors = Vec::from_iter(peer_outcome.err());
        if self.is_unchanged(gap) {
            // This node's cluster file may be from before a peer got `statements = true`.
            errors.extend(self.copy_from_peers(gap, false).err());
        }
        Err(errors.into_iter().fold(error, select_less_conclusive))
    }

    /// Asks the peers whose `statements` key is `has_statements`, until one reduces `gap`. Otherwise
    /// returns their least conclusive error, if there is one.
    fn copy_from_peers(&self, gap: &Range<Position>, has_statements: bool) -> io::Result<()> {
        let (reply, peers) = channel();
        self.requests.send(BackfillRequest::ListPeers { has_statements, reply }).ok();
        let mut errors = Vec::new();
        for peer in self.receive_reply(&peers, Duration::MAX)? {
            let mut outcome = self.copy_segments(peer, gap, false);
            let is_exhausted =
                !outcome.as_ref().is_err_and(|error| error.kind() != ErrorKind::NotFound);
            if is_exhausted && self.is_unchanged(gap) {
                // The intact blocks of a damaged segment may be their only copy.
                outcome = self.copy_segments(peer, gap, true);
            }
            if let Err(error) = outcome {
                tracing::debug!(%peer, %error, "cannot copy statements");
                let kind = match error.kind() {
                    ErrorKind::TimedOut if !has_statements => ErrorKind::HostUnreachable,
                    kind => kind,
                };
                errors.push(io::Error::new(kind, format!("node_id={peer}: {error}")));
            }
            if !self.is_unchanged(gap) {
                return Ok(());
            }
        }
        errors.into_iter().reduce(select_less_conclusive).map_or(Ok(()), Err)
    }

    fn receive_reply<T>(&self, receiver: &Receiver<T>, timeout: Duration) -> io::Result<T> {
        let start_time = Instant::now();
        while !self.is_stopped() && start_time.elapsed() < timeout {
            match receiver.recv_timeout(POLL_INTERVAL) {
                Ok(reply) => return Ok(reply),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => {
                    return Err(io::Error::new(
                        ErrorKind::NotFound,
                        "no peer has them, and the order or its results cannot be read",
                    ));
                }
            }
        }
        Err(ErrorKind::TimedOut.into())
    }

    fn fetch_chunk(
        &self,
        peer: NodeId,
        request: ChunkRequest,
    ) -> io::Result<(ChunkHeader, Vec<u8>)> {
        let request = postcard::to_vec(&request).expect("a request is serializable");
        let (reply, receiver) = channel();
        self.requests.send(BackfillRequest::AskPeer { peer, request, reply }).ok();
        let reply = self.receive_reply(&receiver, PEER_TIMEOUT)?;
        match postcard::take_from_bytes(&reply) {
            Ok((Some(header), chunk)) => Ok((header, chunk.to_vec())),
            Ok((None, _)) => Err(io::Error::other("the peer has not confirmed the segment yet")),
            Err(_) => Err(io::Error::new(ErrorKind::NotFound, "the peer has no further segment")),
        }
    }

    fn copy_segments(
        &self,
        peer: NodeId,
        gap: &Range<Position>,
        is_damaged: bool,
    ) -> io::Result<()> {
        let mut position = gap.start;
        // Each retry finds a damaged segment again, so the first request is only for its header.
        let offset = if is_damaged { u64::MAX } else { 0 };
        while position < gap.end {
            let last_position = Position(gap.end.0 - 1);
            let (header, mut chunk) = match self
                .fetch_chunk(peer, ChunkRequest { position, offset, is_damaged })
            {
                // The peer's open segment, which has no file yet, may start within the gap.
                Err(error) if error.kind() == ErrorKind::NotFound && position < last_position => {
                    position = last_position;
                    continue;
                }
                outcome => outcome?,
            };
            let ChunkHeader { name, end_position, file_bytes } = header;
            if name.first_position >= gap.end || end_position <= position {
                break;
            }
            let segment = (
                name,
                end_position,
                if is_damaged { FileState::Damaged } else { FileState::Intact },
            );
            self.catalog.store_segment(BACKFILL_TEMPORARY_NAME, segment, |file| {
                let mut offset = 0;
                loop {
                    file.write_at(&chunk, offset)?;
                    file.start_writeback(offset, chunk.len() as u64)?;
                    offset += chunk.len() as u64;
                    if offset >= file_bytes {
                        break;
                    }
                    let next_header;
                    // The peer has this segment, so no error kind may mark the gap as failed.
                    (next_header, chunk) = self
                        .fetch_chunk(peer, ChunkRequest { position, offset, is_damaged })
                        .map_err(io::Error::other)?;
                    if next_header != header || chunk.is_empty() {
                        return Err(io::Error::other("the peer has replaced the segment"));
                    }
                }
                let copy = self.catalog.open_temporary_file(BACKFILL_TEMPORARY_NAME)?;
                let copy = SegmentFile::open(copy, self.catalog.cluster_id, name.first_position)?;
                if copy.footer.extent.end_position != end_position {
                    return Err(build_error("the footer has another end_position"));
                }
                if !is_damaged {
                    copy.verify_blocks()?;
                }
                file.sync()
            })?;
            position = end_position;
        }
        Ok(())
    }

    /// Indexes the order from the start of `gap`, or else from the end of a damaged segment in it. The lanes may
    /// have trimmed that segment's positions, and kept the following ones.
    fn index_retained_history(&self, gap: &Range<Position>) -> io::Result<()> {
        let segments = self.catalog.list_segments();
        let ends = segments.iter().map(|segment| segment.end_position);
        let mut outcome = self.index_history(gap);
        for start in BTreeSet::from_iter(ends.filter(|&end| gap.start < end && end < gap.end)) {
            if !outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound)
                || !self.is_unchanged(gap)
            {
                break;
            }
            outcome = self.index_history(&(start..gap.end));
        }
        outcome
    }

    fn receive_group(&self, groups: &Receiver<Vec<HistoryBatch>>) -> io::Result<Vec<HistoryBatch>> {
        let group = self.receive_reply(groups, Duration::MAX)?;
        if group.is_empty() {
            let message = "the order can be read, but only a silent peer may have its results";
            return Err(io::Error::new(ErrorKind::TimedOut, message));
        }
        Ok(group)
    }

    /// Indexes the order from the start of `gap`, as far as the replica can read it.
    fn index_history(&self, gap: &Range<Position>) -> io::Result<()> {
        let (groups, receiver) = sync_channel(QUEUED_GROUP_COUNT);
        self.requests.send(BackfillRequest::ReadHistory { positions: gap.clone(), groups }).ok();
        let mut group = self.receive_group(&receiver)?;
        let balances = self.load_balances(gap.start)?;
        let mut indexer = Indexer::new_backfill(self.catalog.clone(), self.options, balances);
        let mut position = gap.start;
        let outcome = loop {
            for HistoryBatch { first_position, time, batch, results } in group {
                let transactions =
                    batch.iter().zip(&results).take((gap.end.0 - first_position.0) as usize);
                let transactions = transactions.skip((position.0 - first_position.0) as usize);
                indexer.index_transactions(position, time, transactions);
                position = gap.end.min(Position(first_position.0 + results.len() as u64));
            }
            if position == gap.end {
                break Ok(());
            }
            match self.catalog.check_free_space().and_then(|()| self.receive_group(&receiver)) {
                Ok(next_group) => group = next_group,
                Err(error) => break Err(error),
            }
        };
        indexer.store_open_segment();
        outcome
    }

    /// Returns the balances before `position`, from the last full segment and the deltas after it.
    fn load_balances(&self, position: Position) -> io::Result<Balances> {
        let segments = self.catalog.list_segments();
        let intact = segments.iter().filter(|segment| segment.state != FileState::Damaged);
        match self.read_balances(intact, position) {
            // The account blocks of a damaged segment may be intact.
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let nested_ids = list_nested_file_ids(&segments);
                let outer =
                    segments.iter().filter(|segment| !nested_ids.contains(&segment.file_id));
                self.read_balances(outer, position)
            }
            outcome => outcome,
        }
    }

    fn read_balances<'s>(
        &self,
        mut segments: impl DoubleEndedIterator<Item = &'s StoredSegment>,
        position: Position,
    ) -> io::Result<Balances> {
        let (mut needed, mut end) = (Vec::new(), position);
        while end > Position(0) {
            let segment = (segments.rfind(|segment| {
                segment.name.first_position < end
                    || (end < position && segment.name.first_position == end)
            }))
            .filter(|segment| segment.end_position >= end)
            .ok_or_else(|| {
                io::Error::new(
                    ErrorKind::NotFound,
                    format!("no segment has the balances at position={end}"),
                )
            })?;
            needed.push((segment, end));
            end = if segment.name.is_full { Position(0) } else { segment.name.first_position };
        }
        let mut balances = Balances::default();
        for (segment, end) in needed.into_iter().rev() {
            let outcome = self.catalog.open_segment(segment.name).and_then(|file| {
                // The listed end of a segment whose footer was unreadable is only an upper bound.
                if file.footer.extent.end_position < end {
                    let message = format!("the segment ends before position={end}");
                    return Err(io::Error::new(ErrorKind::NotFound, message));
                }
                file.visit_accounts(|account, record| {
                    let balance = record.compute_balance_before(end);
                    match (balances.find_row(account), record.changes.first()) {
                        (Some(row_index), _) => balances.rows[row_index] = balance,
                        (None, Some(&(opened_at, Change::Opened { .. }))) if opened_at >= end => {}
                        (None, _) => balances.add_account(account, balance),
                    }
                })
            });
            if let Err(error) = outcome {
                self.catalog.record_read_error(segment, &error);
                let is_final = segment.state == FileState::Damaged && is_damage(&error);
                return Err(if is_final {
                    io::Error::new(ErrorKind::NotFound, error)
                } else {
                    error
                });
            }
            balances.sort_accounts();
        }
        Ok(balances)
    }
}
