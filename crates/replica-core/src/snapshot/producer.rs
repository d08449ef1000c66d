//! Decides at which rounds a replica takes snapshots, and tracks each until it is committed.
//!
//! One snapshot is in progress at a time. A periodic one that becomes due meanwhile is skipped, and
//! a requested one follows it.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::time::Duration;

use lanecast_protocol::{
    ClusterConfig, ErrorKind, Outbox, Response, Round, SessionId, SnapshotManifest, StateMachine,
    Timestamp,
};

use super::catalog::Catalog;
use super::format::StoredSnapshot;
use super::writer::SnapshotWriter;
use super::{DiskTask, TRANSFER_BYTES_PER_S};
use crate::applied_state::AppliedState;
use crate::stream::StreamCursor;

/// The least rate of a snapshot that nobody waits for. All replicas write one at the same time, perhaps to
/// the disk of a write-ahead log.
const PERIODIC_BYTES_PER_S_MIN: u64 = 32 << 20;
/// Such a snapshot should take the interval divided by this, since the lanes' logs grow until it ends.
const DURATION_DIVISOR: u32 = 4;
/// An operator's request fails if the replica does not reach its round within this time.
const ROUND_TIMEOUT: Duration = Duration::from_secs(2);
/// The time after a failure in which peers' requests are ignored.
const FAILURE_BACKOFF: Duration = Duration::from_secs(5);

enum ProducerState {
    Idle,
    Writing(Box<SnapshotWriter>),
    Committing(Round),
}

pub(crate) struct Producer {
    pub catalog: Catalog,
    interval_round_count: u64,
    target_duration: Duration,
    /// When the snapshot in progress has taken `target_duration`.
    target_end: Timestamp,
    chunk_bytes: u32,
    activity: ProducerState,
    /// The lowest round at or after which a peer waits for a snapshot.
    peer_round: Option<Round>,
    peers_ignored_until: Timestamp,
    /// The operator's requests: the round, and the deadline for reaching it.
    requests: BTreeMap<SessionId, (Round, Timestamp)>,
}

impl Producer {
    pub fn new(catalog: Catalog, config: &ClusterConfig, chunk_bytes: u32) -> Producer {
        Producer {
            catalog,
            interval_round_count: config.get_snapshot_round_count(),
            target_duration: config.retention.get_snapshot_interval() / DURATION_DIVISOR,
            target_end: Timestamp(0),
            chunk_bytes,
            activity: ProducerState::Idle,
            peer_round: None,
            peers_ignored_until: Timestamp(0),
            requests: BTreeMap::new(),
        }
    }

    /// Returns the round of the snapshot in progress.
    pub fn get_active_round(&self) -> Option<Round> {
        match &self.activity {
            ProducerState::Idle => None,
            ProducerState::Writing(writer) => Some(writer.get_round()),
            ProducerState::Committing(round) => Some(*round),
        }
    }

    /// Returns the round of the next snapshot, if one can begin. Apply must stop there. A peer's is
    /// no earlier than `sample_round`, so that other replicas can confirm its hashes.
    pub fn get_next_round(&self, applied_round: Round, sample_round: Round) -> Option<Round> {
        let periodic = Round((applied_round.0 + 1).next_multiple_of(self.interval_round_count));
        let requested = self.requests.values().map(|request| request.0.max(applied_round));
        let requested = requested.chain(self.peer_round.map(|round| round.max(sample_round)));
        matches!(self.activity, ProducerState::Idle).then(|| requested.fold(periodic, Round::min))
    }

    /// Returns false for a while after a failed snapshot.
    pub fn accepts_peer_requests(&self, now: Timestamp) -> bool {
        now >= self.peers_ignored_until
    }

    pub fn handle_peer_request(&mut self, now: Timestamp, round: Round) {
        let latest_round = self.catalog.get_latest().map(SnapshotManifest::get_round);
        if latest_round < Some(round) && self.accepts_peer_requests(now) {
            self.peer_round = Some(self.peer_round.map_or(round, |other| other.min(round)));
        }
    }

    pub fn handle_operator_request(
        &mut self,
        now: Timestamp,
        session: SessionId,
        round: Round,
        outbox: &mut Outbox,
    ) {
        let Entry::Vacant(request) = self.requests.entry(session) else {
            let message = "the session already waits for a snapshot".to_owned();
            return outbox
                .send_response(session, Response::Error { kind: ErrorKind::Invalid, message });
        };
        request.insert((round, now + ROUND_TIMEOUT));
        self.answer_requests(outbox);
    }

    pub fn close_session(&mut self, session: SessionId) {
        self.requests.remove(&session);
    }

    /// Starts the snapshot of `state`, which is at `cursor`.
    pub fn begin_snapshot(
        &mut self,
        now: Timestamp,
        cursor: StreamCursor,
        state: &mut AppliedState<impl StateMachine>,
        tasks: &mut Vec<DiskTask>,
        outbox: &mut Outbox,
    ) {
        let round = cursor.order_point.round;
        self.target_end = now + self.target_duration;
        state.record_snapshot_sample(round);
        let manifest = state.build_manifest(cursor, self.chunk_bytes);
        match SnapshotWriter::new(manifest, &mut state.state_machine, tasks) {
            Ok(writer) => self.activity = ProducerState::Writing(Box::new(writer)),
            Err(error) => self.report_failure(now, round, &error, outbox),
        }
    }

    /// Continues the snapshot in progress, and ends the requests whose round is out of reach.
    pub fn poll_snapshot(
        &mut self,
        now: Timestamp,
        applied_round: Round,
        state: &mut AppliedState<impl StateMachine>,
        tasks: &mut Vec<DiskTask>,
        outbox: &mut Outbox,
    ) {
        let is_late = |round, deadline| now >= deadline && applied_round < round;
        for (session, (round, _)) in
            self.requests.extract_if(.., |_, &mut (round, deadline)| is_late(round, deadline))
        {
            let message = format!("the replica is at round={applied_round}, below round={round}");
            outbox
                .send_response(session, Response::Error { kind: ErrorKind::Unavailable, message });
        }
        let ProducerState::Writing(writer) = &mut self.activity else { return };
        // Only the last snapshot's size is known, so a state that has grown since becomes overdue.
        let state_bytes = self.catalog.get_latest().map_or(0, |manifest| manifest.state_bytes);
        let is_awaited = self.peer_round.is_some() || !self.requests.is_empty();
        let bytes_per_s = match is_awaited || now >= self.target_end {
            true => TRANSFER_BYTES_PER_S,
            false => ((state_bytes as f64 / self.target_duration.as_secs_f64()) as u64)
                .clamp(PERIODIC_BYTES_PER_S_MIN, TRANSFER_BYTES_PER_S),
        };
        let has_failed = writer.has_failed;
        match writer.poll_chunks(now, bytes_per_s, &mut state.state_machine, tasks).cloned() {
            Some(_) if has_failed => self.activity = ProducerState::Idle,
            Some(manifest) => self.commit_snapshot(state.describe_snapshot(manifest), state, tasks),
            None => {}
        }
    }

    /// Makes `snapshot` durable. Requires that all of its chunks are queued.
    pub fn commit_snapshot(
        &mut self,
        snapshot: StoredSnapshot,
        state: &AppliedState<impl StateMachine>,
        tasks: &mut Vec<DiskTask>,
    ) {
        self.activity = ProducerState::Committing(snapshot.manifest.get_round());
        tasks.push(DiskTask::Commit(Box::new(snapshot), state.snapshot_samples.list_samples()));
    }

    pub fn handle_written_chunk(&mut self, round: Round) {
        if let ProducerState::Writing(writer) = &mut self.activity
            && writer.get_round() == round
        {
            writer.handle_written_chunk();
        }
    }

    pub fn handle_commit(&mut self, snapshot: StoredSnapshot, outbox: &mut Outbox) {
        let SnapshotManifest { order_point, state_bytes, .. } = snapshot.manifest;
        tracing::info!(round = %order_point.round, position = %order_point.position, state_bytes, "stored a snapshot");
        self.activity = ProducerState::Idle;
        self.peer_round.take_if(|round| *round <= order_point.round);
        self.catalog.insert_snapshot(snapshot);
        self.answer_requests(outbox);
    }

    pub fn handle_write_failure(
        &mut self,
        now: Timestamp,
        round: Round,
        error: &io::Error,
        outbox: &mut Outbox,
    ) {
        match &mut self.activity {
            ProducerState::Writing(writer) if writer.get_round() == round && !writer.has_failed => {
                writer.has_failed = true;
            }
            ProducerState::Committing(active) if *active == round => {
                self.activity = ProducerState::Idle
            }
            _ => return,
        }
        self.report_failure(now, round, error, outbox);
    }

    /// Ends every request of the operator with `message`.
    pub fn refuse_requests(&mut self, message: &str, outbox: &mut Outbox) {
        for session in std::mem::take(&mut self.requests).into_keys() {
            let (kind, message) = (ErrorKind::Unavailable, message.to_owned());
            outbox.send_response(session, Response::Error { kind, message });
        }
    }

    fn report_failure(
        &mut self,
        now: Timestamp,
        round: Round,
        error: &io::Error,
        outbox: &mut Outbox,
    ) {
        tracing::error!(%round, %error, "cannot write a snapshot");
        (self.peer_round, self.peers_ignored_until) = (None, now + FAILURE_BACKOFF);
        self.refuse_requests(
            &format!("cannot write the snapshot at round={round}: {error}"),
            outbox,
        );
    }

    fn answer_requests(&mut self, outbox: &mut Outbox) {
        self.requests.retain(|&session, &mut (round, _)| {
            let found =
                self.catalog.iter_manifests().find(|manifest| manifest.get_round() >= round);
            if let Some(manifest) = found {
                outbox.send_response(session, Response::Snapshot(Box::new(manifest.clone())));
            }
            found.is_none()
        });
    }
}
