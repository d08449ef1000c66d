//! Decides when a replica catches up from a peer's snapshot instead of by replay, and from which.
//!
//! The number of snapshots per catch-up is bounded, because:
//! - from the choice of a snapshot until it is at the head, the replica holds the lanes' logs;
//! - if the log after a restored snapshot is gone nonetheless, the next one is a fresh one;
//! - after a restore, only a lag that has doubled leads to another one by cost.
//!
//! A replica that restores an unconfirmed snapshot is a *copy*, and cannot confirm its donor. It therefore restores
//! one only if the lanes have trimmed its log, no peer has a confirmed one, and no archive can be replayed.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lanecast_protocol::{
    ClusterConfig, NodeConfig, NodeId, Outbox, Position, Round, SnapshotManifest, SnapshotMessage,
    SnapshotOffer, StateOrigin, StateSample, Timestamp, TransferStatus,
};
use lanecast_storage::disk::DiskFile;

use super::download::Download;
use super::offers::{Offers, Trust};
use super::{DiskTask, Lag, TRANSFER_BYTES_PER_S, send_to_peer};
use crate::sample_log::find_sample_round;

const OFFER_REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// The same while chunks arrive. Offers then only keep the snapshot on the other donors, and share the link.
const LEASE_RENEWAL_INTERVAL: Duration = Duration::from_secs(3);
/// How long a choice waits for the offers of all peers.
const OFFER_TIMEOUT: Duration = Duration::from_millis(400);
/// A search that has found nothing ends after this time. If replay is possible, the next one waits
/// as long.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(2);
/// After a write has failed, the next search waits twice as long as the last one did, and at most this long.
const WRITE_BACKOFF_MAX: Duration = Duration::from_secs(32);
/// How long the first donor gets for a fresh snapshot, besides the time to write that and one in progress. Each
/// further one gets twice as long.
const FRESH_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a snapshot waits for a second replica to confirm its hashes.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
/// After a snapshot has not been confirmed, the donors' `has_confirming_peer` is ignored for this long.
const CONFIRMATION_BACKOFF: Duration = Duration::from_secs(4);
/// How long the archive's replay may fail, or not start, before the replica becomes a copy.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(5);
/// The lanes' logs are held for this long after the last progress of a catch-up.
const HOLD_TIMEOUT: Duration = Duration::from_secs(30);
/// A restore blocks the replica. Its lag is known this long afterwards, once it has learned the head again.
const HEAD_REFRESH_DURATION: Duration = Duration::from_secs(2);
/// A snapshot must be this many times cheaper than replay, and a nearby one than a remote one.
const COST_MARGIN: f64 = 2.0;
const REJECTED_COUNT_MAX: usize = 16;
const ANCESTOR_SAMPLE_COUNT_MAX: usize = 64;

pub(crate) struct DownloadedSnapshot {
    pub manifest: SnapshotManifest,
    pub file: Arc<dyn DiskFile>,
    /// Absent if two independent states have the hashes of `manifest`.
    pub origin: Option<StateOrigin>,
    /// Samples of the states that this one descends from, near the replica's own position.
    pub ancestor_samples: BTreeMap<Position, StateSample>,
}

/// What a replica can apply next, besides a snapshot.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReplaySource {
    Lanes,
    /// The lanes have trimmed the log, and the last read of the archive has not failed.
    Archive,
    None,
}

/// A request for a fresh snapshot at or after `round`.
struct FreshRequest {
    round: Round,
    donor: NodeId,
    attempt_count: u32,
    deadline: Timestamp,
}

struct Search {
    started_at: Timestamp,
    offers: Offers,
    fresh: Option<FreshRequest>,
    download: Option<Download>,
    /// That of `download`, until two independent states have had its hashes.
    origin: Option<StateOrigin>,
    /// What `download` or `fresh` had to satisfy.
    trust: Trust,
    /// Whether `download` replaces a copy, and so may precede the replica's position.
    is_replacement: bool,
    /// Those of `download`. They remain when the offers expire.
    ancestor_samples: BTreeMap<Position, StateSample>,
    /// Whether the peers' timeout has expired, and none of them has a confirmed snapshot or is taking one.
    has_no_donor: bool,
}

impl Search {
    fn new(now: Timestamp, offers: Offers) -> Search {
        Search {
            started_at: now,
            offers,
            fresh: None,
            download: None,
            origin: None,
            trust: Trust::Confirmed,
            is_replacement: false,
            ancestor_samples: BTreeMap::new(),
            has_no_donor: false,
        }
    }

    /// Replay continues while the offers arrive. It must not end the search by taking the lag just below
    /// `replay_bytes_min`, or replicas that fell behind together would split into two distant groups.
    fn is_choosing(&self, now: Timestamp, lag: &Lag) -> bool {
        self.download.is_none() && now < self.started_at + SEARCH_TIMEOUT && !lag.is_current()
    }

    /// Otherwise replay continues beside the download, which is abandoned if no peer offers its snapshot either.
    fn is_downloading(&self, now: Timestamp) -> bool {
        self.download.as_ref().is_some_and(|download| download.fetcher.is_progressing(now))
    }

    fn estimate_state_bytes(&self) -> u64 {
        self.offers.iter_manifests().map(|(_, manifest)| manifest.state_bytes).max().unwrap_or(0)
    }

    fn collect_ancestor_samples(&mut self) {
        let Some(download) = &self.download else { return };
        for sample in self.offers.iter_ancestor_samples(&download.manifest) {
            self.ancestor_samples.insert(sample.position, sample);
            if self.ancestor_samples.len() > ANCESTOR_SAMPLE_COUNT_MAX {
                self.ancestor_samples.pop_first();
            }
        }
    }

    /// Such a search does not end, since the next one would mistake this search's disk completions
    /// for its own.
    fn is_waiting_for_disk(&self) -> bool {
        self.download.as_ref().is_some_and(Download::is_waiting_for_disk)
    }
}

enum CatchUpMethod {
    Replay,
    Download(NodeId, Box<SnapshotManifest>),
    Fresh,
    None,
}

pub(crate) struct Fetcher {
    config: Arc<ClusterConfig>,
    node: NodeConfig,
    state_machine: String,
    replay_bytes_min: u64,
    search: Option<Search>,
    search_count: usize,
    next_search: Timestamp,
    /// Whether the lanes no longer have the log that the replica needs next.
    is_trimmed: bool,
    /// The least lag since the last restore, until the replica is at the head.
    restored_lag: Option<Duration>,
    /// Until this time the head may be from before the last restore. It is `None` until the poll after that.
    head_refresh_end: Option<Timestamp>,
    /// The wait after the next failed write.
    write_backoff: Duration,
    hold_until: Timestamp,
    /// Until this time, only a snapshot that is confirmed already is selected in place of a replay.
    confirmation_backoff_end: Timestamp,
    /// From this time on, a replica with a trimmed log may become a copy.
    copy_time: Timestamp,
    /// The snapshots that could not be restored, or that peers have contradicted.
    rejected: Vec<SnapshotManifest>,
}

impl Fetcher {
    pub fn new(
        config: Arc<ClusterConfig>,
        node: NodeConfig,
        state_machine: &str,
        replay_bytes_min: u64,
    ) -> Fetcher {
        Fetcher {
            config,
            node,
            state_machine: state_machine.to_owned(),
            replay_bytes_min,
            search: None,
            search_count: 0,
            next_search: Timestamp(0),
            is_trimmed: false,
            restored_lag: None,
            head_refresh_end: None,
            write_backoff: SEARCH_TIMEOUT,
            hold_until: Timestamp(0),
            confirmation_backoff_end: Timestamp(0),
            copy_time: Timestamp(0),
            rejected: Vec::new(),
        }
    }

    /// Affects the peers of later searches.
    pub fn update_config(&mut self, config: Arc<ClusterConfig>) {
        self.config = config;
    }

    pub fn build_status(&self) -> Option<TransferStatus> {
        let is_waiting = self.is_trimmed || self.search.as_ref()?.fresh.is_some();
        let downloading = self.search.as_ref().and_then(|search| search.download.as_ref());
        downloading
            .map(Download::build_status)
            .or(is_waiting.then_some(TransferStatus::WaitingForOffer))
    }

    /// Returns the snapshot that is being downloaded.
    pub fn get_selected(&self) -> Option<&SnapshotManifest> {
        Some(&self.search.as_ref()?.download.as_ref()?.manifest)
    }

    /// Returns whether replay is suspended, because a snapshot that is about to be restored makes
    /// the lanes' disk reads unnecessary.
    pub fn is_replay_suspended(&self, now: Timestamp) -> bool {
        self.search.as_ref().is_some_and(|search| {
            let is_fresh_due = search.fresh.as_ref().is_some_and(|fresh| {
                fresh.attempt_count == 1
                    && search.offers.list_current_peers(search.trust).contains(&fresh.donor)
            });
            is_fresh_due || search.is_downloading(now)
        })
    }

    /// Returns whether the lanes lack the log that the replica needs, and its peers a confirmed snapshot.
    pub fn is_archive_needed(&self) -> bool {
        self.is_trimmed && self.search.as_ref().is_some_and(|search| search.has_no_donor)
    }

    /// Ends a download that replay has overtaken.
    pub fn handle_applied_round(&mut self, round: Round) {
        if self.get_selected().is_some_and(|manifest| manifest.get_round() <= round) {
            self.search.take_if(|search| !search.is_replacement);
        }
    }

    /// Downloads `manifest`, which `offers` confirm, to replace a copy. Requires that no snapshot is selected.
    pub fn start_replacement(
        &mut self,
        now: Timestamp,
        offers: Offers,
        (donor, manifest): (NodeId, SnapshotManifest),
        tasks: &mut Vec<DiskTask>,
    ) {
        let mut search = Search { is_replacement: true, ..Search::new(now, offers) };
        self.start_download(now, &mut search, (donor, manifest), tasks);
        self.search = Some(search);
    }

    /// Ends the download of `start_replacement`, since the copy has been confirmed.
    pub fn cancel_replacement(&mut self) {
        self.search.take_if(|search| search.is_replacement);
    }

    /// Lets a replica that has returned to an earlier state of its own choose as it does after a start.
    pub fn restart_search(&mut self) {
        (self.search, self.restored_lag, self.next_search) = (None, None, Timestamp(0));
    }

    /// Returns whether `manifest` has failed its restore, or peers have contradicted it.
    pub fn is_rejected(&self, manifest: &SnapshotManifest) -> bool {
        self.rejected.contains(manifest)
    }

    /// Returns whether the lanes should keep their logs for this replica.
    pub fn is_holding_logs(&self, now: Timestamp) -> bool {
        now < self.hold_until
    }

    pub fn handle_offer(&mut self, now: Timestamp, peer: NodeId, offer: SnapshotOffer) {
        if let Some(search) = &mut self.search {
            search.offers.record_offer(now, peer, offer);
        }
    }

    pub fn handle_chunk(
        &mut self,
        now: Timestamp,
        (round, index): (Round, u64),
        bytes: Bytes,
        tasks: &mut Vec<DiskTask>,
    ) {
        if let Some(download) = self.find_download(round) {
            download.handle_chunk(now, index, bytes, tasks);
            self.hold_until = download.fetcher.get_progress_time() + HOLD_TIMEOUT;
        } else if let Some(Search { download: Some(download), .. }) = &mut self.search {
            download.fetcher.record_unused_chunk(now);
        }
    }

    pub fn handle_resumption(
        &mut self,
        round: Round,
        file: Arc<dyn DiskFile>,
        chunk_count: u64,
        checksum_sum: u64,
    ) {
        if let Some(download) = self.find_download(round) {
            download.handle_resumption(file, chunk_count, checksum_sum);
        }
    }

    pub fn handle_written_chunk(&mut self, round: Round) {
        self.find_download(round).map(Download::handle_written_chunk);
    }

    pub fn handle_write_failure(&mut self, now: Timestamp, round: Round, error: &io::Error) {
        if self.find_download(round).is_some() {
            tracing::error!(%round, %error, "cannot store a peer's snapshot");
            (self.search, self.next_search) = (None, now + self.write_backoff);
            self.write_backoff = (2 * self.write_backoff).min(WRITE_BACKOFF_MAX);
            self.hold_until = now;
        }
    }

    /// Starts, continues or ends the search for a snapshot.
    pub fn poll_search(
        &mut self,
        now: Timestamp,
        lag: &Lag,
        source: ReplaySource,
        tasks: &mut Vec<DiskTask>,
        outbox: &mut Outbox,
    ) {
        self.is_trimmed = source != ReplaySource::Lanes;
        let has_independent_donor = self.search.as_ref().is_some_and(|search| {
            search.trust != Trust::Any && (search.download.is_some() || search.fresh.is_some())
        });
        if (source != ReplaySource::None || has_independent_donor)
            && self.config.retention.get_archive_url().is_some()
        {
            self.copy_time = now + ARCHIVE_TIMEOUT;
        }
        self.track_replay(now, lag);
        let is_far_behind = !lag.is_current()
            && lag.estimate_replay() >= self.replay_bytes_min as f64
            && self.restored_lag.is_none_or(|least| lag.get_duration() > 2 * least);
        let is_needed = self.is_trimmed || is_far_behind;
        let mut search = match self.search.take() {
            Some(search)
                if is_needed
                    || search.is_replacement
                    || search.is_choosing(now, lag)
                    || search.is_downloading(now)
                    || search.is_waiting_for_disk() =>
            {
                search
            }
            None if is_needed && now >= self.next_search => self.start_search(now),
            _ => return,
        };
        match search.is_downloading(now) {
            true => search.offers.renew_offers(now),
            false => search.offers.remove_expired_offers(now),
        }
        let is_continued = match search.download {
            Some(_) => self.poll_download(now, &mut search, outbox) || search.is_waiting_for_disk(),
            None => self.poll_choice(now, lag, &mut search, tasks),
        };
        if is_continued {
            search.collect_ancestor_samples();
            self.request_offers(now, lag, &mut search, outbox);
            self.search = Some(search);
        }
    }

    /// Returns the downloaded snapshot and ends the search, once it is complete, not contradicted, and confirmed
    /// if it has to be.
    pub fn take_snapshot(&mut self, now: Timestamp) -> Option<DownloadedSnapshot> {
        let Search { offers, download, origin, trust, .. } = self.search.as_ref()?;
        let download = download.as_ref()?;
        let file = download.get_complete_file().filter(|_| {
            download.has_expected_content() && !self.rejected.contains(&download.manifest)
        })?;
        let (agreeing_count, differing_count) = offers.count_votes(&download.manifest);
        let is_copy_due = *trust == Trust::Any
            && self.is_trimmed
            && (offers.peers.len() == 1 || now >= download.started_at + CONFIRMATION_TIMEOUT);
        let is_accepted = match differing_count {
            0 => origin.is_none() || is_copy_due,
            _ => agreeing_count > differing_count,
        };
        if !is_accepted {
            return None;
        }
        let Search { download, origin, ancestor_samples, .. } = self.search.take()?;
        Some(DownloadedSnapshot { manifest: download?.manifest, file, origin, ancestor_samples })
    }

    pub fn record_restore(&mut self, now: Timestamp, lag: &Lag) {
        (self.restored_lag, self.hold_until) = (Some(lag.get_duration()), now + HOLD_TIMEOUT);
        (self.is_trimmed, self.head_refresh_end) = (false, None);
        self.write_backoff = SEARCH_TIMEOUT;
    }

    /// Makes later searches pass over `manifest`.
    pub fn reject_snapshot(&mut self, manifest: SnapshotManifest, reason: &str) {
        if self.rejected.contains(&manifest) {
            return;
        }
        tracing::error!(round = %manifest.get_round(), reason, "rejected a peer's snapshot");
        self.rejected.truncate(REJECTED_COUNT_MAX - 1);
        self.rejected.insert(0, manifest);
    }

    fn find_download(&mut self, round: Round) -> Option<&mut Download> {
        self.search
            .as_mut()?
            .download
            .as_mut()
            .filter(|download| download.manifest.get_round() == round)
    }

    /// Holds the logs for as long as the replay after a restore reduces its lag.
    fn track_replay(&mut self, now: Timestamp, lag: &Lag) {
        let Some(least_lag) = &mut self.restored_lag else { return };
        let is_head_stale = now < *self.head_refresh_end.get_or_insert(now + HEAD_REFRESH_DURATION);
        if is_head_stale || lag.get_duration() < *least_lag {
            (*least_lag, self.hold_until) = (lag.get_duration(), now + HOLD_TIMEOUT);
        }
        if !is_head_stale && lag.applied.round >= lag.head.round && self.search.is_none() {
            (self.restored_lag, self.hold_until) = (None, now);
        }
    }

    fn start_search(&mut self, now: Timestamp) -> Search {
        Search::new(now, self.create_offers())
    }

    /// Selects the peers of the next search.
    pub fn create_offers(&mut self) -> Offers {
        self.search_count += 1;
        Offers::new(&self.config, &self.node, self.search_count - 1)
    }

    fn start_download(
        &mut self,
        now: Timestamp,
        search: &mut Search,
        (donor, manifest): (NodeId, SnapshotManifest),
        tasks: &mut Vec<DiskTask>,
    ) {
        let SnapshotManifest { order_point, state_bytes, .. } = manifest;
        tracing::info!(%donor, position = %order_point.position, state_bytes, "downloading a snapshot");
        search.origin = (!search.offers.is_confirmed(&manifest))
            .then(|| search.offers.find_origin(donor, order_point.position));
        search.download = Some(Download::new(now, manifest, donor, tasks));
        search.fresh = None;
        search.offers.schedule_requests();
        self.hold_until = now + HOLD_TIMEOUT;
    }

    fn request_offers(&self, now: Timestamp, lag: &Lag, search: &mut Search, outbox: &mut Outbox) {
        let is_settled = search.is_downloading(now)
            && (search.download.as_ref())
                .is_some_and(|download| now >= download.started_at + CONFIRMATION_TIMEOUT);
        let interval = if is_settled { LEASE_RENEWAL_INTERVAL } else { OFFER_REQUEST_INTERVAL };
        for peer in search.offers.poll_due_peers(now, interval) {
            let fresh = search.fresh.as_ref().filter(|fresh| fresh.donor == peer);
            let request = SnapshotMessage::OfferRequest {
                state_machine: self.state_machine.clone(),
                selected: search.download.as_ref().map(|download| download.manifest.order_point),
                requested_round: fresh.map(|fresh| fresh.round),
                applied_position: lag.applied.position,
            };
            send_to_peer(peer, request, outbox);
        }
    }

    /// Returns whether the search continues.
    fn poll_download(&mut self, now: Timestamp, search: &mut Search, outbox: &mut Outbox) -> bool {
        let download = search.download.as_mut().expect("the search has a download");
        let donors = search.offers.list_donors(&download.manifest);
        let (agreeing_count, differing_count) = search.offers.count_votes(&download.manifest);
        let is_complete = download.get_complete_file().is_some();
        search.origin.take_if(|_| search.offers.is_confirmed(&download.manifest));
        let is_overdue = now >= download.started_at + CONFIRMATION_TIMEOUT;
        let may_copy = search.trust == Trust::Any && self.is_trimmed;
        if is_overdue && differing_count >= agreeing_count.max(1) {
            self.reject_snapshot(download.manifest.clone(), "other replicas have other hashes");
        } else if is_complete && !download.has_expected_content() {
            self.reject_snapshot(download.manifest.clone(), "its content checksum is wrong");
        } else if is_overdue && search.origin.is_some() && !may_copy {
            self.confirmation_backoff_end = now + CONFIRMATION_BACKOFF;
        } else if is_complete || !donors.is_empty() || download.fetcher.is_progressing(now) {
            download.request_chunks(now, &donors, outbox);
            return true;
        }
        false
    }

    /// Returns whether the search continues.
    fn poll_choice(
        &mut self,
        now: Timestamp,
        lag: &Lag,
        search: &mut Search,
        tasks: &mut Vec<DiskTask>,
    ) -> bool {
        let has_all_offers = search.offers.peers.iter().all(|peer| peer.offer.is_some());
        if !has_all_offers && now < search.started_at + OFFER_TIMEOUT {
            return true;
        }
        let is_backing_off = now < self.confirmation_backoff_end;
        search.trust = if is_backing_off { Trust::Confirmed } else { Trust::Confirmable };
        let mut choice = self.choose_method(lag, search);
        search.has_no_donor = matches!(choice, CatchUpMethod::None)
            || search.fresh.as_ref().is_some_and(|fresh| fresh.attempt_count > 1);
        if matches!(choice, CatchUpMethod::None) && self.is_trimmed && now >= self.copy_time {
            search.trust = Trust::Any;
            choice = self.choose_method(lag, search);
        }
        match choice {
            CatchUpMethod::Download(donor, manifest) => {
                self.start_download(now, search, (donor, *manifest), tasks);
            }
            CatchUpMethod::Fresh => self.request_fresh_snapshot(now, lag, search),
            CatchUpMethod::None if now < search.started_at + SEARCH_TIMEOUT => {}
            CatchUpMethod::None if self.is_trimmed => return false,
            CatchUpMethod::Replay | CatchUpMethod::None => {
                self.next_search = now + SEARCH_TIMEOUT;
                return false;
            }
        }
        true
    }

    fn choose_method(&self, lag: &Lag, search: &Search) -> CatchUpMethod {
        let offers = &search.offers;
        let state_bytes = search.estimate_state_bytes();
        let can_request = !offers.list_fresh_donors(search.trust).is_empty();
        let is_donor_current = !offers.list_current_peers(search.trust).is_empty();
        let fresh_cost =
            can_request.then(|| lag.estimate_fresh_snapshot(state_bytes, is_donor_current));
        let is_fresh = |manifest: &SnapshotManifest| {
            search.fresh.as_ref().is_some_and(|fresh| manifest.get_round() >= fresh.round)
        };
        let is_order_stalled = search
            .fresh
            .as_ref()
            .is_some_and(|fresh| fresh.attempt_count > 1 && lag.head.round < fresh.round);
        let needs_fresh = can_request && self.is_trimmed && self.restored_lag.is_some();
        let candidates = offers.iter_trusted_manifests(search.trust).filter(|&(_, manifest)| {
            manifest.get_round() > lag.applied.round
                && !self.rejected.contains(manifest)
                && (!needs_fresh || is_fresh(manifest))
        });
        let costs = candidates.map(|(peer, manifest)| {
            let factor = if peer.is_remote { COST_MARGIN } else { 1.0 };
            let cost = lag.estimate_download(manifest) + (factor - 1.0) * state_bytes as f64;
            (cost, peer.node, manifest)
        });
        let (cost, choice) = match (costs.min_by(|a, b| a.0.total_cmp(&b.0)), fresh_cost) {
            (Some((cost, donor, manifest)), _)
                if is_fresh(manifest)
                    || is_order_stalled
                    || fresh_cost.is_none_or(|fresh_cost| cost <= fresh_cost) =>
            {
                (cost, CatchUpMethod::Download(donor, Box::new(manifest.clone())))
            }
            (_, Some(fresh_cost)) => (fresh_cost, CatchUpMethod::Fresh),
            (_, None) => return CatchUpMethod::None,
        };
        if self.is_trimmed || COST_MARGIN * cost < lag.estimate_replay() {
            choice
        } else {
            CatchUpMethod::Replay
        }
    }

    /// Asks the nearest current peer, and the next one if that takes too long.
    fn request_fresh_snapshot(&mut self, now: Timestamp, lag: &Lag, search: &mut Search) {
        let donors = search.offers.list_fresh_donors(search.trust);
        let (round, attempt_count) = match &search.fresh {
            Some(fresh) if now < fresh.deadline && donors.contains(&fresh.donor) => return,
            Some(fresh) => (fresh.round, fresh.attempt_count),
            None => (find_sample_round(Round(lag.head.round.0 + 1), lag.round_duration), 0),
        };
        let donor = donors[attempt_count as usize % donors.len()];
        tracing::info!(%donor, %round, "requesting a fresh snapshot");
        let write_s = (search.estimate_state_bytes() / (TRANSFER_BYTES_PER_S / 2)).min(3600);
        let timeout = FRESH_TIMEOUT + Duration::from_secs(write_s);
        let deadline = now + timeout * (1 << attempt_count.min(6));
        search.fresh =
            Some(FreshRequest { round, donor, attempt_count: attempt_count + 1, deadline });
        search.offers.schedule_requests();
        if attempt_count < 4 {
            self.hold_until = deadline + HOLD_TIMEOUT;
        }
    }
}
