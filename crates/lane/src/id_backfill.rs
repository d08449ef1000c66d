//! Copies the IDs of one lane's gaps from its other members, and serves theirs.
//!
//! The receiver pulls a window of chunks, imports them in key order, oldest gap first, and holds the only cursor. Any member
//! that holds a gap gives the same chunks, whatever its role and however far it has trimmed its log.
//! A lost message, a restart or a change of donor therefore only repeats a request.
//!
//! A donor with a damaged page gives an incomplete chunk, which the store joins with those of the next
//! donors. A comparison joins the chunks of all members, because any of them may be the only one with an ID.
//! It has no timeout: it ends when each member has answered or has been replaced. It also joins those of the former
//! members that answer, whose machines are usually gone.
//!
//! A chunk lacks the records that have expired on its donor. It is therefore imported only once this
//! member's own disk holds the donor's horizon, which refuses those IDs.

mod read_ahead;

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{
    Endpoint, IdChunk, IdGap, IdKey, IdTime, ImportState, LaneId, LaneMessage, LogIndex, NodeId,
    Outbox, Position, Role, Timestamp,
};
use lanecast_timing::ChunkFetcher;

use self::read_ahead::ReadAhead;
use crate::{Effects, IdCommand, TransferCommand};

/// The chunks that a node has requested and not yet imported, over all of its lanes: 16 MiB, which is
/// 560 MB/s at a round trip of 30 ms. Each lane may have at least one.
const WINDOW_CHUNK_COUNT: usize = 32;
const REQUEST_TIMEOUT_MAX: Duration = Duration::from_secs(1);
/// The time between two checks whether the received records are indexed.
const QUERY_INTERVAL: Duration = Duration::from_millis(50);
/// The delay after each chunk that leaves the records for its key incomplete.
const INCOMPLETE_CHUNK_DELAY: Duration = Duration::from_millis(50);
/// A comparison continues without a former member that has sent no chunk for this long.
const FORMER_MEMBER_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
enum Step {
    /// Asks the store for the state of the next gap, if there is one.
    Query {
        due: Timestamp,
    },
    WaitForStore,
    /// Has the chunks for `first_key`. It requests them again at `deadline`, since a donor's horizon may
    /// never commit.
    WaitForHorizon {
        gap: IdGap,
        first_key: IdKey,
        deadline: Timestamp,
    },
    Request {
        gap: IdGap,
        first_key: IdKey,
        due: Timestamp,
    },
}

pub struct IdBackfill {
    lane: LaneId,
    donors: Vec<NodeId>,
    /// Those of `donors` that are present members.
    members: Vec<NodeId>,
    /// The former members without which the present comparison continues.
    skipped_donors: Vec<NodeId>,
    fetcher: ChunkFetcher<(IdGap, IdKey)>,
    /// The last chunk of each donor for the gap and key that are being requested, with its horizon.
    chunks: BTreeMap<NodeId, (IdChunk, IdTime)>,
    read_ahead: ReadAhead,
    /// The highest horizon that is committed, and synced in this member's log.
    synced_horizon: IdTime,
    /// Oldest first; `None` until the store has been asked for them.
    gaps: Option<Vec<IdGap>>,
    unrecorded_gap_count: usize,
    step: Step,
    /// How much of the oldest gap has been received.
    received_percent: u8,
    /// The peer of each outstanding export.
    served_peers: Vec<NodeId>,
}

fn to_endpoint(node: NodeId) -> Endpoint {
    Endpoint { node, role: Role::Lane }
}

impl IdBackfill {
    pub fn new(lane: LaneId) -> IdBackfill {
        IdBackfill {
            lane,
            donors: Vec::new(),
            members: Vec::new(),
            skipped_donors: Vec::new(),
            fetcher: ChunkFetcher::new(Timestamp(0), None, REQUEST_TIMEOUT_MAX),
            chunks: BTreeMap::new(),
            read_ahead: ReadAhead::default(),
            synced_horizon: IdTime(0),
            gaps: None,
            unrecorded_gap_count: 0,
            step: Step::Query { due: Timestamp(0) },
            received_percent: 0,
            served_peers: Vec::new(),
        }
    }

    /// `donors` are the lane's other present and former members, nearest first.
    pub fn set_donors(&mut self, donors: Vec<NodeId>, members: &[NodeId]) {
        self.members = donors.iter().copied().filter(|donor| members.contains(donor)).collect();
        self.donors = donors;
    }

    /// Returns whether `horizon` is above all earlier ones.
    pub fn raise_synced_horizon(&mut self, horizon: IdTime) -> bool {
        let previous = self.synced_horizon;
        self.synced_horizon = previous.max(horizon);
        horizon > previous
    }

    /// Returns whether the store is known to have no gap and no unfinished comparison.
    pub fn is_complete(&self) -> bool {
        self.gaps.is_some() && self.count_gaps() == 0
    }

    fn count_gaps(&self) -> usize {
        self.gaps.as_ref().map_or(0, Vec::len) + self.unrecorded_gap_count
    }

    /// Returns the oldest gap that lacks batches, or else a comparison.
    fn find_next_gap(&self) -> Option<IdGap> {
        let gaps = self.gaps.iter().flatten().copied();
        gaps.min_by_key(IdGap::is_comparison)
    }

    /// Returns the received share of the gaps, each of which counts the same.
    pub fn get_percent(&self) -> u8 {
        (usize::from(self.received_percent) / self.count_gaps().max(1)) as u8
    }

    /// Counts the gaps among this lane's new `commands`, which start at `first_index`. The first call
    /// adds an empty one, whose completion lists the gaps.
    pub fn observe_commands(&mut self, commands: &mut Vec<IdCommand>, first_index: usize) {
        if self.gaps.is_none() {
            self.gaps = Some(Vec::new());
            let (lane, last_index, end) = (self.lane, LogIndex(0), Position(0));
            commands.push(IdCommand::RecordGap { lane, last_index, end });
        }
        let gap_commands = commands[first_index..]
            .iter()
            .filter(|command| matches!(command, IdCommand::RecordGap { .. }));
        self.unrecorded_gap_count += gap_commands.count();
    }

    /// `gaps` may include one that has closed since. Its next import then reports that again.
    pub fn handle_recorded_gap(&mut self, gaps: Vec<IdGap>) {
        self.unrecorded_gap_count -= 1;
        self.gaps = Some(gaps);
    }

    pub fn handle_imported(&mut self, now: Timestamp, gap: IdGap, state: ImportState) {
        let compute_percent = |key: IdKey| (((key.0 >> 64) * 100) >> 64) as u8;
        let chunks = std::mem::take(&mut self.chunks);
        (self.step, self.received_percent) = match state {
            ImportState::Receiving { next_key } => {
                let mut due = now;
                if chunks.values().any(|(chunk, _)| (chunk.gap, chunk.first_key) == (gap, next_key))
                {
                    due = now + INCOMPLETE_CHUNK_DELAY;
                    self.select_next_donor(now);
                    self.chunks = if gap.is_comparison() { BTreeMap::new() } else { chunks };
                }
                (Step::Request { gap, first_key: next_key, due }, compute_percent(next_key))
            }
            ImportState::Salvaging { next_key } => {
                (Step::Query { due: now }, compute_percent(next_key))
            }
            ImportState::Indexing => (Step::Query { due: now + QUERY_INTERVAL }, 99),
            ImportState::Complete | ImportState::ComparisonRecorded => {
                tracing::info!(?gap, "IDs copied");
                self.skipped_donors.clear();
                self.read_ahead = ReadAhead::default();
                let gaps = self.gaps.get_or_insert_default();
                gaps.retain(|other| *other != gap);
                if state == ImportState::ComparisonRecorded {
                    gaps.push(gap.to_comparison());
                }
                (Step::Query { due: now }, 0)
            }
        };
    }

    fn select_next_donor(&mut self, now: Timestamp) {
        let mut donors = self.donors.iter().copied();
        donors.find(|&donor| Some(donor) == self.fetcher.get_donor());
        self.fetcher = ChunkFetcher::new(now, donors.next(), REQUEST_TIMEOUT_MAX);
        self.read_ahead = ReadAhead::default();
    }

    /// Takes the step that is due. `copying_lane_count` lanes of the node share its window.
    pub fn poll(&mut self, now: Timestamp, copying_lane_count: usize, effects: &mut Effects) {
        match self.step {
            Step::Query { due } if now >= due => {
                if let Some(gap) = self.find_next_gap() {
                    self.start_import(gap, effects);
                }
            }
            // A comparison may wait for a member indefinitely, so a new gap goes first.
            Step::Request { gap, .. }
                if gap.is_comparison() && self.find_next_gap() != Some(gap) =>
            {
                self.chunks.clear();
                self.step = Step::Query { due: now };
            }
            Step::Request { gap, first_key, .. } if self.has_all_compared_chunks(gap) => {
                self.import_or_wait(now, gap, first_key, effects);
            }
            Step::Request { gap, due, .. }
                if now >= due + FORMER_MEMBER_TIMEOUT
                    && let Some(donors) = self.list_pending_members(gap)
                    && donors.iter().all(|donor| !self.members.contains(donor)) =>
            {
                tracing::warn!(
                    ?gap,
                    ?donors,
                    "comparing IDs without former members that are silent"
                );
                self.skipped_donors.extend(donors);
            }
            Step::WaitForHorizon { gap, .. } if self.has_donor_horizons() => {
                self.start_import(gap, effects);
            }
            Step::WaitForHorizon { gap, first_key, deadline } if now >= deadline => {
                self.chunks.clear();
                self.select_next_donor(now);
                self.step = Step::Request { gap, first_key, due: now };
            }
            Step::Request { gap, first_key, due }
                if now >= due && !gap.is_comparison() && self.chunks.is_empty() =>
            {
                let window_count = WINDOW_CHUNK_COUNT / copying_lane_count.max(1);
                self.advance_window(now, gap, first_key, window_count, effects);
            }
            Step::Request { gap, first_key, due } if now >= due => {
                let members = self.list_pending_members(gap);
                let donors = members.as_ref().unwrap_or(&self.donors);
                if let Some(donor) = self.fetcher.poll_request(now, donors, (gap, first_key)) {
                    let request = LaneMessage::IdChunkRequest { gap, first_key };
                    effects.outbox.send_message(to_endpoint(donor), request);
                }
            }
            Step::Query { .. }
            | Step::WaitForStore
            | Step::WaitForHorizon { .. }
            | Step::Request { .. } => {}
        }
    }

    /// Imports the chunk for `first_key` if it has arrived, and requests it or later ones.
    fn advance_window(
        &mut self,
        now: Timestamp,
        gap: IdGap,
        first_key: IdKey,
        window_count: usize,
        effects: &mut Effects,
    ) {
        self.read_ahead.select_gap(gap);
        self.fetcher.retain_keys(|&(other_gap, _)| other_gap == gap);
        if let Some((donor, chunk, horizon)) = self.read_ahead.take_chunk(first_key) {
            self.chunks.insert(donor, (chunk, horizon));
            self.import_or_wait(now, gap, first_key, effects);
        }
        let requested_keys = self.fetcher.get_requested_keys();
        let is_missing =
            self.chunks.is_empty() && requested_keys.iter().all(|&(_, key)| key > first_key);
        let request_count = (window_count.saturating_sub(self.read_ahead.get_chunk_count()))
            .max(requested_keys.len() + usize::from(is_missing));
        let keys = is_missing.then_some(first_key).into_iter();
        let keys = keys.chain(self.read_ahead.generate_keys(first_key)).map(|key| (gap, key));
        if let Some((donor, keys)) =
            self.fetcher.poll_requests(now, &self.donors, keys, request_count)
        {
            for &(gap, first_key) in keys {
                let request = LaneMessage::IdChunkRequest { gap, first_key };
                effects.outbox.send_message(to_endpoint(donor), request);
            }
        }
    }

    /// Returns the present and former members whose chunks are awaited, if `gap` is a comparison that has a first chunk.
    fn list_pending_members(&self, gap: IdGap) -> Option<Vec<NodeId>> {
        let members = self.donors.iter().filter(|&donor| {
            !self.chunks.contains_key(donor)
                && (self.members.contains(donor) || !self.skipped_donors.contains(donor))
        });
        (gap.is_comparison() && !self.chunks.is_empty()).then(|| members.copied().collect())
    }

    fn has_all_compared_chunks(&self, gap: IdGap) -> bool {
        self.list_pending_members(gap).is_some_and(|members| members.is_empty())
    }

    pub fn handle_reply(
        &mut self,
        now: Timestamp,
        source: NodeId,
        chunk: Option<Box<IdChunk>>,
        horizon: IdTime,
        effects: &mut Effects,
    ) {
        let Some(chunk) = chunk else { return self.fetcher.handle_refusal(now, source) };
        let was_requested = self.fetcher.accept_chunk(now, (chunk.gap, chunk.first_key));
        if let Step::Request { gap, first_key, .. } = self.step
            && (chunk.gap, chunk.first_key) == (gap, first_key)
        {
            self.read_ahead.measure_stride(&chunk);
            self.chunks.insert(source, (*chunk, horizon));
            if !gap.is_comparison() || self.has_all_compared_chunks(gap) {
                self.import_or_wait(now, gap, first_key, effects);
            }
        } else if was_requested {
            self.read_ahead.insert_chunk((source, *chunk, horizon));
        }
    }

    /// Returns whether the window of `peer` has room for another request. The caller must then export its chunk.
    pub fn accept_request(&mut self, peer: NodeId) -> bool {
        let request_count = self.served_peers.iter().filter(|&&other| other == peer).count();
        let is_accepted = request_count < WINDOW_CHUNK_COUNT;
        self.served_peers.extend(is_accepted.then_some(peer));
        is_accepted
    }

    pub fn handle_exported(
        &mut self,
        peer: NodeId,
        chunk: Option<Box<IdChunk>>,
        horizon: IdTime,
        outbox: &mut Outbox,
    ) {
        self.served_peers.extract_if(.., |other| *other == peer).next();
        outbox.send_message(
            to_endpoint(peer),
            LaneMessage::IdChunkReply { lane: self.lane, chunk, horizon },
        );
    }

    /// Records expire by the hour, so a later horizon within the same hour has dropped no others.
    fn has_donor_horizons(&self) -> bool {
        self.chunks.values().all(|(_, horizon)| horizon.to_hour() <= self.synced_horizon.to_hour())
    }

    fn import_or_wait(
        &mut self,
        now: Timestamp,
        gap: IdGap,
        first_key: IdKey,
        effects: &mut Effects,
    ) {
        if self.has_donor_horizons() {
            self.start_import(gap, effects);
        } else {
            self.step =
                Step::WaitForHorizon { gap, first_key, deadline: now + REQUEST_TIMEOUT_MAX };
        }
    }

    fn start_import(&mut self, gap: IdGap, effects: &mut Effects) {
        self.step = Step::WaitForStore;
        let chunks = self.chunks.values().map(|(chunk, _)| chunk.clone()).collect();
        effects.transfer_commands.push(TransferCommand::Import { gap, chunks });
    }
}

#[cfg(test)]
mod tests;
