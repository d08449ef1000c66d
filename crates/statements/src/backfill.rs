//! The thread that fills gaps: it copies the segments and blocks of peers, imports those of the archive's
//! checkpoints, and replays the order for the rest.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use lanecast_protocol::{BackfillRequest, NodeId, Position};

use crate::StatementOptions;
use crate::catalog::{BACKFILL_TEMPORARY_NAME, Catalog};
use crate::coverage::{FileState, NameVariant, SegmentName};
use crate::format::{SegmentFile, build_error};
use crate::transfer::{CHUNK_BYTES, ChunkHeader, ChunkRequest, TransferRequest, read_bytes};
use crate::workers::POLL_INTERVAL;

/// The time after which a gap that no source could reduce is tried again.
const RETRY_INTERVAL: Duration = Duration::from_secs(3);
/// The timeout of a request for a header, after which its peer counts as silent.
const PEER_TIMEOUT: Duration = Duration::from_secs(3);
/// It allows a link of 11 kB/s.
const CHUNK_TIMEOUT_MAX: Duration = Duration::from_secs(192);

/// Of the errors of two sources, returns the one whose source is more likely to have a gap's positions.
pub(crate) fn select_less_conclusive(first: io::Error, second: io::Error) -> io::Error {
    std::cmp::min_by_key(first, second, |error| match error.kind() {
        ErrorKind::NotFound => 2,
        ErrorKind::TimedOut => 1,
        _ => 0,
    })
}

pub(crate) struct Backfill {
    pub catalog: Arc<Catalog>,
    pub options: StatementOptions,
    pub requests: Sender<BackfillRequest>,
    pub is_stopped: Arc<AtomicBool>,
    /// The progress of a reply is not observable, so the timeout of a request for bytes doubles until one arrives.
    pub chunk_timeout: Cell<Duration>,
}

impl Backfill {
    /// Returns once `is_stopped` is set.
    pub fn run_until_stopped(self) {
        // The next attempt for each gap that has failed. One that has grown is new, as a source may have its end.
        let mut retry_times = HashMap::<Range<Position>, Instant>::new();
        // Those of them that no source has, unlike those that this disk cannot store yet.
        let mut failed_gaps = HashSet::new();
        // Those of them that no snapshot of this replica can rebuild.
        let mut unreplayable_gaps = HashSet::new();
        while !self.is_stopped() {
            // The index may open at any time. Its segments must be checked before a rebuild, which can take long.
            let gaps = self.catalog.list_gaps();
            self.catalog.check_segments(|| self.is_stopped());
            if gaps != self.catalog.list_gaps() {
                continue;
            }
            retry_times.retain(|gap, _| gaps.contains(gap));
            failed_gaps.retain(|gap| retry_times.contains_key(gap));
            unreplayable_gaps.retain(|gap| retry_times.contains_key(gap));
            self.catalog.record_failed_gaps(&failed_gaps);
            self.catalog.record_unreplayable_gaps(&unreplayable_gaps);
            let due_gaps = gaps.iter().map(|gap| (retry_times.get(gap).copied(), gap));
            let due_gaps = due_gaps.filter(|&(time, _)| time <= Some(Instant::now()));
            let Some((retry_time, gap)) = due_gaps.min_by_key(|&(time, _)| time) else {
                thread::park_timeout(POLL_INTERVAL);
                continue;
            };
            self.catalog.verify_damaged_segments(gap);
            self.catalog.restore_rejected_segments(gap);
            let outcome = match self.is_unchanged(gap) {
                true => self.reduce_gap(gap, &mut unreplayable_gaps),
                false => Ok(()),
            };
            if self.is_unchanged(gap) {
                retry_times.insert(gap.clone(), Instant::now() + RETRY_INTERVAL);
                let has_no_source = outcome.as_ref().is_err_and(|error| match error.kind() {
                    // The silent peers have answered for this gap before the restart.
                    ErrorKind::TimedOut => self.catalog.is_stored_as_missing(gap),
                    kind => kind == ErrorKind::NotFound,
                });
                if has_no_source {
                    failed_gaps.insert(gap.clone());
                }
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
            || self.catalog.is_backfill_disabled.load(Ordering::Relaxed)
    }

    pub fn is_unchanged(&self, gap: &Range<Position>) -> bool {
        self.catalog
            .list_gaps()
            .iter()
            .any(|other| other.start <= gap.start && gap.end <= other.end)
    }

    /// Fails with [`ErrorKind::NotFound`] if every source has shown that it lacks the start of `gap`. If all have
    /// but silent peers or an unreadable archive, fails with [`ErrorKind::TimedOut`].
    fn reduce_gap(
        &self,
        gap: &Range<Position>,
        unreplayable_gaps: &mut HashSet<Range<Position>>,
    ) -> io::Result<()> {
        self.catalog.check_free_space()?;
        let peer_outcome = self.copy_from_peers(gap, true);
        if !self.is_unchanged(gap) {
            return Ok(());
        }
        let import_outcome = self.import_checkpoints(gap);
        if !self.is_unchanged(gap) {
            return Ok(());
        }
        let Err(error) = self.replay_gap(gap) else { return Ok(()) };
        if error.kind() == ErrorKind::NotFound {
            unreplayable_gaps.insert(gap.clone());
        }
        let mut errors = Vec::from_iter(peer_outcome.err().into_iter().chain(import_outcome.err()));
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
                outcome = (self.repair_blocks(peer, gap))
                    .and_then(|()| self.copy_segments(peer, gap, true));
            }
            if let Err(error) = outcome {
                tracing::debug!(%peer, %error, "cannot copy statements");
                errors.push(io::Error::new(error.kind(), format!("node_id={peer}: {error}")));
            }
            if !self.is_unchanged(gap) {
                return Ok(());
            }
        }
        errors.into_iter().reduce(select_less_conclusive).map_or(Ok(()), Err)
    }

    pub fn receive_reply<T>(&self, receiver: &Receiver<T>, timeout: Duration) -> io::Result<T> {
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

    fn ask_peer(&self, peer: NodeId, request: TransferRequest) -> io::Result<Vec<u8>> {
        let is_header =
            matches!(request, TransferRequest::Chunk(ChunkRequest { offset: u64::MAX, .. }));
        let request = postcard::to_vec(&request).expect("a request is serializable");
        let (reply, receiver) = channel();
        self.requests.send(BackfillRequest::AskPeer { peer, request, reply }).ok();
        if is_header {
            return self.receive_reply(&receiver, PEER_TIMEOUT).map(Vec::from);
        }
        let (start_time, timeout) = (Instant::now(), self.chunk_timeout.get().max(PEER_TIMEOUT));
        let outcome = self.receive_reply(&receiver, timeout);
        if outcome.is_err() {
            self.chunk_timeout.set(CHUNK_TIMEOUT_MAX.min(timeout * 2));
        } else if outcome.as_ref().is_ok_and(|bytes| bytes.len() as u64 >= CHUNK_BYTES) {
            self.chunk_timeout.set(timeout.min(start_time.elapsed() * 4));
        }
        outcome.map(Vec::from)
    }

    fn fetch_chunk(
        &self,
        peer: NodeId,
        request: ChunkRequest,
    ) -> io::Result<(ChunkHeader, Vec<u8>)> {
        let reply = self.ask_peer(peer, TransferRequest::Chunk(request))?;
        match postcard::take_from_bytes(&reply) {
            Ok((Some(header), chunk)) => Ok((header, chunk.to_vec())),
            Ok((None, _)) => {
                Err(io::Error::other("the peer has not confirmed or rebuilt the segment yet"))
            }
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
        // The first request is only for the header. It tells a silent peer from a slow one, and each retry finds a
        // damaged segment again.
        let offset = u64::MAX;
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

    /// Overwrites each damaged block of the segments in `gap` that another file of the same first position has
    /// intact, here or on `peer`.
    fn repair_blocks(&self, peer: NodeId, gap: &Range<Position>) -> io::Result<()> {
        for segment in self.catalog.list_segments().iter().filter(|segment| {
            segment.state == FileState::Damaged && segment.overlaps_positions(gap)
        }) {
            let Ok(file) = self.catalog.open_segment_for_repair(segment.name) else { continue };
            for block in file.list_damaged_blocks() {
                let sources = [None, Some(peer)].into_iter();
                for (source, variant) in
                    sources.flat_map(|source| NameVariant::ALL.map(|variant| (source, variant)))
                {
                    let name = SegmentName { variant, ..segment.name };
                    let bytes = self.fetch_bytes(source, name, block.get_byte_range())?;
                    if file.replace_block(&block, &bytes)? {
                        break;
                    }
                }
            }
        }
        self.catalog.verify_damaged_segments(gap);
        Ok(())
    }

    /// Returns what `peer`, or else this replica, can read of `range` in the file `name`.
    fn fetch_bytes(
        &self,
        peer: Option<NodeId>,
        name: SegmentName,
        range: Range<u64>,
    ) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        for start in range.clone().step_by(CHUNK_BYTES as usize) {
            let rest = start..range.end;
            bytes.extend(match peer {
                Some(peer) => {
                    self.ask_peer(peer, TransferRequest::Bytes(name, name.variant, rest))?
                }
                None => read_bytes(&self.catalog, name, rest).unwrap_or_default(),
            });
        }
        Ok(bytes)
    }
}
