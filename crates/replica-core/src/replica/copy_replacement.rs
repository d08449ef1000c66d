//! Replaces a copy that nothing confirms by a state that is independent of its donor.
//!
//! Invariants:
//! - The copy may be the last state. It is dropped only for a confirmed snapshot on this disk, or for position 0, and only
//!   once the lanes' logs continue that, or every block of the archive after it has been read.
//! - If the archive is pruned beyond those, a checkpoint takes their place, once its state and all later blocks have been read.
//! - The replica returns to its newest confirmed snapshot, or to position 0, as a restart would without the later
//!   snapshots. It keeps all history that a base or a report to the lanes has covered.
//! - The copy's snapshots are gone from the disk before a standing without its origin is stored.

use std::io;
use std::time::Duration;

use lanecast_archive::{ArchiveError, BlockContents, CheckpointData, CheckpointQuery};
use lanecast_protocol::{
    FeedEntries, NodeId, OrderPoint, Outbox, Position, SnapshotMessage, SnapshotOffer,
    StateMachine, Timestamp, check_rule_version,
};
use lanecast_topology::FanOutPlan;

use super::{Replica, ReplicaHost};
use crate::archiver::{ArchiveReplay, CheckpointReader, EntryRequester, HeadProbe};
use crate::snapshot::offers::{Offers, Trust};
use crate::snapshot::send_to_peer;
use crate::stream::StreamCursor;

/// How long the peers get to confirm a copy at the head. It doubles with each replacement that ends in a copy again.
const DELAY_MIN: Duration = Duration::from_secs(2);
const DELAY_MAX: Duration = Duration::from_secs(64);
const OFFER_REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// The time that offers get before a search selects the position from which it reads the archive.
const OFFER_TIMEOUT: Duration = Duration::from_millis(500);
/// The next search asks other peers, and probes the lanes again.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(5);
/// Each search for a checkpoint reads its whole state.
const CHECKPOINT_SEARCH_INTERVAL: Duration = Duration::from_secs(60);
/// Separates the probe's stream ID from the replica's others.
const STREAM_ID_OFFSET: u64 = 1 << 59;

struct Search {
    started_at: Timestamp,
    offers: Offers,
    requester: EntryRequester,
    /// The latest confirmed state, and the probe of the log after it.
    probe: Option<(StreamCursor, HeadProbe)>,
}

/// The checkpoint that may replace the copy.
#[derive(Default)]
pub(super) struct CheckpointTrial {
    /// Whether the last read of the trial replay has found the archive pruned.
    is_pruned: bool,
    pub reader: Option<CheckpointReader>,
    next_search: Timestamp,
    /// The end of the newest checkpoint whose state has been read.
    start: Option<OrderPoint>,
    /// Whether the trial replay from `start` has succeeded.
    is_usable: bool,
}

pub(super) struct CopyReplacement {
    pub stream_id: u64,
    delay: Duration,
    /// The time of the first search, once the copy has reached the head.
    start_time: Option<Timestamp>,
    search: Option<Search>,
    /// A replay that applies nothing, and its first position. It outlasts the searches.
    trial_replay: Option<(Position, ArchiveReplay)>,
    pub checkpoint: CheckpointTrial,
}

impl CopyReplacement {
    pub fn new(first_stream_id: u64) -> CopyReplacement {
        let stream_id = first_stream_id.wrapping_add(STREAM_ID_OFFSET);
        CopyReplacement {
            stream_id,
            delay: DELAY_MIN,
            start_time: None,
            search: None,
            trial_replay: None,
            checkpoint: CheckpointTrial::default(),
        }
    }

    pub fn handle_offer(&mut self, now: Timestamp, peer: NodeId, offer: &SnapshotOffer) {
        if let Some(search) = &mut self.search {
            search.offers.record_offer(now, peer, offer.clone());
        }
    }

    pub fn handle_blocks(
        &mut self,
        now: Timestamp,
        position: Position,
        result: Result<Vec<BlockContents>, ArchiveError>,
    ) {
        if let Some((_, replay)) = &mut self.trial_replay {
            self.checkpoint.is_pruned = result.as_ref().is_err_and(ArchiveError::is_pruned);
            replay.handle_blocks(now, position, result);
        }
    }

    pub fn handle_feed(&mut self, feed: &FeedEntries) {
        if let Some(Search { probe: Some((_, probe)), .. }) = &mut self.search
            && let Err(cause) = probe.handle_feed(feed)
        {
            tracing::warn!(cause, "a confirmed snapshot is not of the lanes' order");
        }
    }
}

impl<S: StateMachine> Replica<S> {
    /// Returns whether the state is from a peer's snapshot that no independent replica has confirmed.
    pub fn is_unconfirmed_copy(&self) -> bool {
        self.comparator.standing.origin.is_some()
    }

    /// Returns whether the replica is a copy that only a checkpoint can replace, and the archive continues the newest one.
    pub fn is_checkpoint_needed(&self) -> bool {
        self.copy_replacement.checkpoint.is_usable
    }

    /// The inner error is the reason to halt, if a failed restore has changed the state.
    pub(super) fn poll_copy_replacement(
        &mut self,
        now: Timestamp,
        host: &mut impl ReplicaHost,
        outbox: &mut Outbox,
    ) -> io::Result<Result<(), String>> {
        let (is_copy, lag) = (self.is_unconfirmed_copy(), self.measure_lag());
        let replacement = &mut self.copy_replacement;
        replacement.checkpoint.is_usable = false;
        if !is_copy {
            replacement.checkpoint = CheckpointTrial::default();
            (replacement.start_time, replacement.search) = (None, None);
            replacement.trial_replay = None;
            if lag.is_current() {
                replacement.delay = DELAY_MIN;
            }
            self.snapshots.fetcher.cancel_replacement();
            return Ok(Ok(()));
        }
        if lag.is_current() {
            replacement.start_time.get_or_insert(now + replacement.delay);
        }
        if replacement.start_time.is_none_or(|time| now < time)
            || self.snapshots.fetcher.get_selected().is_some()
            || self.standing_service.pending_install.is_some()
        {
            return Ok(Ok(()));
        }
        let own_start = (self.find_confirmed_snapshot())
            .map_or_else(|| StreamCursor::new(self.config.lanes.len()), Into::into);
        let mut search = self.poll_replacement_offers(now, &own_start, outbox);
        let catalog = &self.snapshots.producer.catalog;
        let peer_start = (search.offers.iter_trusted_manifests(Trust::Confirmed))
            .filter(|(_, manifest)| {
                manifest.get_round() > own_start.order_point.round
                    && !self.snapshots.fetcher.is_rejected(manifest)
                    && (catalog.find_snapshot(manifest.get_round()))
                        .is_none_or(|own| own.manifest.to_sample() == manifest.to_sample())
            })
            .min_by_key(|(_, manifest)| std::cmp::Reverse(manifest.get_round()))
            .map(|(peer, manifest)| (peer.node, manifest.clone()));
        let start = peer_start.as_ref().map_or(own_start.clone(), |(_, manifest)| manifest.into());
        let is_stored = catalog.find_snapshot(start.order_point.round).is_some();
        let has_offers = now >= search.started_at + OFFER_TIMEOUT;
        let checkpoint = self.poll_checkpoint(now).filter(|end| *end > start.order_point);
        let is_replayed =
            self.poll_trial_replay(now, checkpoint.unwrap_or(start.order_point), has_offers);
        let has_archive = is_replayed && checkpoint.is_none();
        search.probe.take_if(|(probed, _)| probed.order_point != start.order_point);
        let (_, probe) = search.probe.get_or_insert_with(|| {
            let probe = HeadProbe::new(now, &start);
            (start, probe)
        });
        probe.poll_requests(now, &mut search.requester, outbox);
        let is_continued = probe.is_confirmed() || has_archive;
        match peer_start {
            Some((_, manifest)) if is_stored => {
                // The replica has computed its state from a snapshot that has been confirmed since.
                let standing = &mut self.comparator.standing;
                standing.origin = None;
                standing.confirmed_position =
                    standing.confirmed_position.max(manifest.order_point.position);
            }
            Some(peer_start) if is_continued => {
                self.copy_replacement.trial_replay = None;
                let snapshots = &mut self.snapshots;
                let tasks = &mut snapshots.tasks;
                snapshots.fetcher.start_replacement(now, search.offers, peer_start, tasks);
            }
            None if is_continued && self.snapshots.producer.get_active_round().is_none() => {
                return Ok(self.revert_copy(now, host, outbox)?.map(drop));
            }
            _ => {
                self.copy_replacement.checkpoint.is_usable = is_replayed && !is_continued;
                self.copy_replacement.search = Some(search);
            }
        }
        Ok(Ok(()))
    }

    /// Returns the end of the newest intact checkpoint, once a trial replay has found the archive pruned.
    fn poll_checkpoint(&mut self, now: Timestamp) -> Option<OrderPoint> {
        let (trial, state_machine) =
            (&mut self.copy_replacement.checkpoint, &self.state.state_machine);
        if trial.is_pruned && trial.reader.is_none() && now >= trial.next_search {
            let positions = Position(u64::MAX - 1)..Position(u64::MAX);
            trial.reader =
                Some(CheckpointReader::new(CheckpointQuery::StateForPositions(positions)));
        }
        let link = self.archiver.as_mut().map(|archiver| &mut archiver.link);
        if let Some(reader) = &mut trial.reader
            && let Some(outcome) = reader.poll_outcome(link, &self.config, state_machine.get_name())
        {
            let interval =
                if outcome.is_ok() { CHECKPOINT_SEARCH_INTERVAL } else { SEARCH_TIMEOUT };
            (trial.reader, trial.next_search) = (None, now + interval);
            trial.start = match outcome {
                Ok(Some(CheckpointData::State { checkpoint, segment, .. }))
                    if check_rule_version(state_machine, checkpoint.rule_version).is_ok() =>
                {
                    Some(segment.contents.end.order_point)
                }
                _ => None,
            };
        }
        trial.start
    }

    /// Returns whether the archive has been read from `start` to an end that the lanes' logs continue. With
    /// `is_start_settled`, a trial that does not help with `start` is replaced.
    fn poll_trial_replay(
        &mut self,
        now: Timestamp,
        start: OrderPoint,
        is_start_settled: bool,
    ) -> bool {
        let trial = &mut self.copy_replacement.trial_replay;
        let Some(archiver) = self.archiver.as_mut().filter(|archiver| archiver.replay.is_none())
        else {
            *trial = None;
            return false;
        };
        let link = &mut archiver.link;
        link.is_verification_needed = true;
        let is_covered = |(first, replay): &(Position, ArchiveReplay)| {
            (*first..=replay.applied.position).contains(&start.position)
        };
        // The peer that has offered a later start may be missing only from this search.
        let is_useful = |trial @ (_, replay): &(Position, ArchiveReplay)| {
            let is_reading = replay.failure.is_none()
                && link
                    .find_replay_end(replay.applied)
                    .is_some_and(|end| replay.applied.position < end.position);
            is_covered(trial) || (is_reading && start.position <= replay.applied.position)
        };
        if is_start_settled && !trial.as_ref().is_some_and(is_useful) {
            *trial = Some((start.position, ArchiveReplay::new(start, now)));
        }
        let Some(trial) = trial else { return false };
        while trial.1.take_batch().is_some() {}
        trial.1.poll_reads(now, link);
        is_covered(trial)
            && link.is_head_readable
            && link.is_head_verified()
            && (link.verified_head.as_ref().map(|head| head.contents.end.order_point))
                .filter(|&end| end == start || link.find_replay_end(start).is_some())
                .is_some_and(|end| trial.1.applied.position >= end.position)
    }

    /// Takes the present search or starts one, and sends its requests.
    fn poll_replacement_offers(
        &mut self,
        now: Timestamp,
        own_start: &StreamCursor,
        outbox: &mut Outbox,
    ) -> Search {
        let replacement = &mut self.copy_replacement;
        let search =
            replacement.search.take().filter(|search| now < search.started_at + SEARCH_TIMEOUT);
        let mut search = search.unwrap_or_else(|| {
            let routes = FanOutPlan::new(&self.config, &self.node.region).build_member_routes();
            Search {
                started_at: now,
                offers: self.snapshots.fetcher.create_offers(),
                requester: EntryRequester::new(replacement.stream_id, routes),
                probe: None,
            }
        });
        search.offers.remove_expired_offers(now);
        for peer in search.offers.poll_due_peers(now, OFFER_REQUEST_INTERVAL) {
            let request = SnapshotMessage::OfferRequest {
                state_machine: self.state.state_machine.get_name().to_owned(),
                selected: None,
                requested_round: None,
                applied_position: own_start.order_point.position,
            };
            send_to_peer(peer, request, outbox);
        }
        search
    }

    /// Replaces the copy by the newest confirmed snapshot, or by the initial state. Returns false if that snapshot
    /// is unreadable, and drops it. Requires that no snapshot is being written.
    pub(super) fn revert_copy(
        &mut self,
        now: Timestamp,
        host: &mut impl ReplicaHost,
        outbox: &mut Outbox,
    ) -> io::Result<Result<bool, String>> {
        let (previous, manifest) = (self.state.build_sample(), self.find_confirmed_snapshot());
        let cursor =
            manifest.map_or_else(|| StreamCursor::new(self.config.lanes.len()), Into::into);
        let (round, position) = (cursor.order_point.round, cursor.order_point.position);
        let catalog = &mut self.snapshots.producer.catalog;
        let outcome = match catalog.find_snapshot(round) {
            Some(snapshot) => (self.snapshots.state_files.open_file(round))
                .and_then(|file| self.state.restore_snapshot(snapshot, &*file)),
            None => self.state.restore_initial_state(),
        };
        if let Err(error) = outcome {
            if self.state.build_sample() != previous
                || !catalog.remove_snapshots(|manifest| manifest.get_round() == round)
            {
                return Ok(Err(format!("the restore of round={round} has failed: {error}")));
            }
            tracing::error!(%round, %error, "dropped a snapshot that cannot be read");
            return Ok(Ok(false));
        }
        tracing::info!(%position, "dropped an unconfirmed copy, to compute the state independently");
        catalog.remove_snapshots(|manifest| manifest.get_round() > round);
        self.snapshots.state_files.remove_manifests_after(round)?;
        self.state.result_log.truncate_file(self.state.result_log.get_block_count())?;
        host.record_restore(position);
        if let Some(index) = self.state.state_machine.get_history_index() {
            index.discard_unconfirmed_positions();
        }
        self.record_detached_index(position);
        self.comparator.replace_state(position, None);
        self.discard_unreleased_output(outbox);
        self.open_history_index();
        self.tails.cursor_table.remove_cursors_from(round);
        self.continue_from_cursor(now, cursor, outbox);
        self.snapshots.fetcher.restart_search();
        self.catch_up_position = None;
        let replacement = &mut self.copy_replacement;
        (replacement.start_time, replacement.search) = (None, None);
        replacement.delay = DELAY_MAX.min(2 * replacement.delay);
        Ok(Ok(true))
    }
}
