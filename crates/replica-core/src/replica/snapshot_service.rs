//! Connects a replica's state and stream with its snapshots.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use lanecast_protocol::{
    ClientId, ClusterConfig, ErrorKind, HistoryPolicy, NodeConfig, NodeId, Outbox, Position,
    Response, Role, Round, SessionId, SnapshotManifest, SnapshotMessage, SnapshotOffer,
    SnapshotStatus, StateMachine, Timestamp, TransferStatus, check_rule_version,
};

use super::retention_reports::ReportSchedule;
use super::{Replica, ReplicaHost, open_applied_stream};
use crate::sample_log::find_sample_round;
use crate::snapshot::backfill::Backfill;
use crate::snapshot::catalog::Catalog;
use crate::snapshot::donor::Donor;
use crate::snapshot::fetcher::{DownloadedSnapshot, Fetcher, ReplaySource};
use crate::snapshot::format::is_valid_manifest;
use crate::snapshot::producer::Producer;
use crate::snapshot::store::StateFiles;
use crate::snapshot::{
    DiskCompletion, DiskTask, Lag, SnapshotOptions, SnapshotStore, send_to_peer,
};
use crate::stream::StreamCursor;

fn rank_peers(config: &ClusterConfig, node: &NodeConfig) -> Vec<NodeId> {
    let peers = config.rank_endpoints_for_node(Role::Replica, node).into_iter().skip(1);
    peers.map(|peer| peer.node).collect()
}

pub(super) struct Snapshots {
    pub producer: Producer,
    pub fetcher: Fetcher,
    donor: Donor,
    pub backfill: Backfill,
    pub state_files: StateFiles,
    pub tasks: Vec<DiskTask>,
    /// The argument of the last [`DiskTask::Retain`].
    retained_rounds: Vec<Round>,
    transfer_count: u64,
    pub reports: ReportSchedule,
}

impl Snapshots {
    pub fn new(
        config: &Arc<ClusterConfig>,
        node: &NodeConfig,
        state_machine: &str,
        catalog: Catalog,
        store: &SnapshotStore,
    ) -> Snapshots {
        let SnapshotOptions { chunk_bytes, replay_bytes_min } = store.options;
        Snapshots {
            producer: Producer::new(catalog, config, chunk_bytes),
            fetcher: Fetcher::new(config.clone(), node.clone(), state_machine, replay_bytes_min),
            donor: Donor::default(),
            backfill: Backfill::new(rank_peers(config, node)),
            state_files: store.share_state_files(),
            tasks: Vec::new(),
            retained_rounds: Vec::new(),
            transfer_count: 0,
            reports: ReportSchedule::new(config, node),
        }
    }

    /// Deletes the files that nobody needs any more.
    fn poll_retention(&mut self, now: Timestamp) {
        let active_round = self.producer.get_active_round();
        let catalog = &mut self.producer.catalog;
        catalog.remove_expired_snapshots(now);
        let selected_round = self.fetcher.get_selected().map(SnapshotManifest::get_round);
        catalog.partial_round = selected_round.or(catalog.partial_round);
        let stored_rounds = catalog.iter_manifests().map(SnapshotManifest::get_round);
        let rounds = stored_rounds.chain(active_round).chain(catalog.partial_round);
        let rounds: Vec<Round> = rounds.collect();
        if rounds != self.retained_rounds {
            self.tasks.push(DiskTask::Retain(rounds.clone()));
            self.retained_rounds = rounds;
        }
    }
}

impl<S: StateMachine> Replica<S> {
    /// Returns the disk work so far. The caller passes it, in order and on another thread, to
    /// [`crate::SnapshotStore::execute_task`]. The unfinished work is bounded.
    pub fn take_disk_tasks(&mut self) -> impl Iterator<Item = DiskTask> {
        self.snapshots.tasks.drain(..)
    }

    pub fn handle_completion(
        &mut self,
        now: Timestamp,
        completion: DiskCompletion,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        let Snapshots { producer, fetcher, donor, backfill, reports, .. } = &mut self.snapshots;
        match completion {
            DiskCompletion::Resumed { round, file, chunk_count, checksum_sum } => {
                fetcher.handle_resumption(round, file, chunk_count, checksum_sum);
            }
            DiskCompletion::ChunkWritten(round) => {
                producer.handle_written_chunk(round);
                fetcher.handle_written_chunk(round);
            }
            DiskCompletion::Committed(snapshot) => {
                producer.handle_commit(*snapshot, outbox);
                (reports.next_report, self.base_snapshot.next_poll) = (now, now);
                if self.standing_service.pending_install.is_none() {
                    // A snapshot that this replica takes itself waits for the index.
                    self.record_attached_index();
                }
            }
            DiskCompletion::WriteFailed(round, error) => {
                producer.handle_write_failure(now, round, &error, outbox);
                fetcher.handle_write_failure(now, round, &error);
            }
            DiskCompletion::Read { peer, mut message, damaged_block } => {
                damaged_block
                    .into_iter()
                    .for_each(|index| self.state.result_log.record_damage(index));
                donor.handle_finished_read();
                if let SnapshotMessage::ResultBlocks { first_block, bytes, is_final } = &mut message
                {
                    let is_withheld = bytes.is_empty()
                        && !self.state.result_log.find_stored_blocks(*first_block).is_empty();
                    let is_current = self.head.is_some() && self.measure_lag().is_current();
                    *is_final = !is_withheld && is_current && self.is_result_repair_exhausted();
                }
                if self.halt_reason.is_none() {
                    send_to_peer(peer, message, outbox);
                }
            }
            DiskCompletion::ReadFailed(round, error) => {
                donor.handle_finished_read();
                if producer.catalog.remove_snapshots(|manifest| manifest.get_round() == round) {
                    tracing::error!(%round, %error, "dropped a snapshot that cannot be read");
                }
            }
            DiskCompletion::ResultsFilled(blocks) => {
                backfill.handle_filled_blocks(now, blocks, &mut self.state.result_log);
            }
            DiskCompletion::ReadBack(outcome) => self.handle_read_back(now, outcome),
            DiskCompletion::ResultLogFailed(error) => return Err(error),
        }
        Ok(())
    }

    pub(super) fn build_snapshot_status(&self) -> SnapshotStatus {
        let Snapshots { producer, fetcher, transfer_count, .. } = &self.snapshots;
        let transfer = match fetcher.build_status() {
            None | Some(TransferStatus::WaitingForOffer) if self.get_replay().is_some() => {
                Some(TransferStatus::ReplayingArchive)
            }
            None if self.comparator.standing.origin.is_some() || self.epoch_check.is_some() => {
                Some(TransferStatus::WaitingForOffer)
            }
            transfer => transfer,
        };
        let lost_result_block_count = self.count_lost_result_blocks();
        SnapshotStatus {
            base: self.base_snapshot.build_status(self.node.id),
            lost_result_block_count,
            latest: producer.catalog.get_latest().map(|manifest| manifest.order_point),
            transfer,
            transfer_count: *transfer_count,
            missing_result_block_count: self.state.result_log.count_missing_blocks()
                - lost_result_block_count,
            is_withholding_results: self.confirmer.is_withholding_results(),
            is_rebuilding_statements: self.index_service.is_backfill_pending,
        }
    }

    /// Returns the round of the next snapshot, which apply must not pass, if one can begin.
    pub(super) fn get_snapshot_round(&self) -> Option<Round> {
        let applied_round = self.stream.get_order_point().round;
        let sample_round = find_sample_round(applied_round, self.round_duration);
        self.snapshots.producer.get_next_round(applied_round, sample_round)
    }

    /// Requires that the state is at `cursor`.
    pub(super) fn begin_snapshot(
        &mut self,
        now: Timestamp,
        cursor: StreamCursor,
        outbox: &mut Outbox,
    ) {
        let Snapshots { producer, tasks, .. } = &mut self.snapshots;
        producer.begin_snapshot(now, cursor, &mut self.state, tasks, outbox);
    }

    /// The inner error is the reason to halt, if a failed restore has changed the state.
    pub(super) fn poll_snapshots(
        &mut self,
        now: Timestamp,
        host: &mut impl ReplicaHost,
        outbox: &mut Outbox,
    ) -> io::Result<Result<(), String>> {
        if let Err(reason) = self.poll_copy_replacement(now, host, outbox)? {
            return Ok(Err(reason));
        }
        let lag = self.measure_lag();
        let source = match self.get_replay() {
            Some(replay) if replay.failure.is_none() => ReplaySource::Archive,
            None if self.stream.list_trimmed_lanes(now).is_empty() => ReplaySource::Lanes,
            _ => ReplaySource::None,
        };
        let Snapshots { producer, fetcher, donor, backfill, tasks, .. } = &mut self.snapshots;
        producer.poll_snapshot(now, lag.applied.round, &mut self.state, tasks, outbox);
        fetcher.poll_search(now, &lag, source, tasks, outbox);
        donor.poll_reads(now, tasks);
        backfill.poll_blocks(
            now,
            &self.state.result_log,
            self.state.state_machine.get_name(),
            tasks,
            outbox,
        );
        if producer.get_active_round().is_none()
            && let Some(snapshot) = fetcher.take_snapshot(now)
            && let Err(reason) = self.install_snapshot(now, snapshot, host, outbox)?
        {
            return Ok(Err(reason));
        }
        self.poll_base(now, outbox)?;
        self.poll_standing();
        self.snapshots.poll_retention(now);
        if self.config.retention.history != HistoryPolicy::Keep {
            self.report_retention(now, outbox);
        }
        Ok(Ok(()))
    }

    pub(super) fn handle_snapshot_request(
        &mut self,
        now: Timestamp,
        session: SessionId,
        round: Round,
        outbox: &mut Outbox,
    ) {
        let (kind, message) = if self.sessions[&session].client_id != ClientId::OPERATOR {
            (ErrorKind::Unauthorized, "only the operator may request a snapshot".to_owned())
        } else if let Some(reason) = &self.halt_reason {
            (ErrorKind::Unavailable, format!("the replica has halted: {reason}"))
        } else if self.snapshots.fetcher.build_status().is_some() || self.epoch_check.is_some() {
            (ErrorKind::Unavailable, "the replica is catching up from a peer".to_owned())
        } else {
            return self.snapshots.producer.handle_operator_request(now, session, round, outbox);
        };
        outbox.send_response(session, Response::Error { kind, message });
    }

    /// Requires a replica that has not halted.
    pub(super) fn handle_snapshot_message(
        &mut self,
        now: Timestamp,
        peer: NodeId,
        message: SnapshotMessage,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        let (name, is_donor) = (
            self.state.state_machine.get_name(),
            self.comparator.standing.dispute.is_none() && self.epoch_check.is_none(),
        );
        // The archive gives a peer the state with all results, and as fast as it gives it to this one.
        let is_archive_better = !self.state.result_log.get_missing_blocks().is_empty()
            && self.archiver.as_ref().is_some_and(|archiver| archiver.get_failure().is_none());
        // So do the lanes, if they keep the whole order.
        let is_log_better = self.config.retention.history == HistoryPolicy::Keep
            && self.has_unrepaired_results(now);
        let is_replay_better = self.get_replay().is_some()
            || ((is_archive_better || is_log_better) && !self.is_order_start_discarded());
        let has_offers = is_donor && !is_replay_better;
        let lag = (has_offers && self.head.is_some()).then(|| self.measure_lag());
        let Snapshots { producer, fetcher, donor, backfill, tasks, .. } = &mut self.snapshots;
        match message {
            SnapshotMessage::OfferRequest {
                state_machine,
                selected,
                requested_round,
                applied_position,
            } if state_machine == name => {
                let lag = lag.filter(|_| {
                    fetcher.build_status().is_none() && producer.accepts_peer_requests(now)
                });
                let is_current = lag.is_some_and(|lag| lag.is_current());
                let is_near_head = lag.is_some_and(|lag| lag.is_near_head());
                if let Some(round) = requested_round.filter(|_| is_near_head) {
                    producer.handle_peer_request(now, round);
                }
                let sample = selected.and_then(|selected| {
                    producer.catalog.renew_lease(now, selected.round);
                    self.comparator.samples.find_sample(selected.position)
                });
                let mut manifests = if has_offers {
                    producer.catalog.list_offered_manifests(now)
                } else {
                    Vec::new()
                };
                // `confirmed_position` does not cover the snapshots of a state that is being replaced.
                manifests.retain(|manifest| self.list_replay_starts().any(|kept| kept == manifest));
                let origin = self.comparator.standing.origin;
                let ancestor_samples = if is_donor {
                    self.list_ancestor_samples(applied_position)
                } else {
                    Vec::new()
                };
                let offer = SnapshotOffer {
                    manifests,
                    is_current,
                    is_near_head,
                    sample,
                    confirmed_position: match has_offers {
                        true => self.comparator.standing.confirmed_position,
                        false => Position(0),
                    },
                    has_confirming_peer: has_offers
                        && self.confirmer.has_confirming_peer(now, peer),
                    origin,
                    ancestor_samples,
                };
                send_to_peer(peer, SnapshotMessage::Offer(offer), outbox);
            }
            SnapshotMessage::Offer(mut offer) => {
                offer.manifests.retain(|manifest| {
                    is_valid_manifest(manifest, self.config.lanes.len())
                        && manifest.state_machine == name
                });
                if let Some(check) = &mut self.epoch_check {
                    let own_sample = self.state.build_sample();
                    check.handle_offer(peer, &offer, own_sample, backfill.peers.len());
                } else {
                    self.copy_replacement.handle_offer(now, peer, &offer);
                    fetcher.handle_offer(now, peer, offer);
                }
            }
            SnapshotMessage::ChunkRequest { round, indexes } if is_donor => {
                if let Some(manifest) = producer.catalog.renew_lease(now, round) {
                    donor.queue_chunks(peer, manifest, &indexes);
                }
            }
            SnapshotMessage::Chunk { round, index, bytes } => {
                fetcher.handle_chunk(now, (round, index), bytes, tasks);
            }
            SnapshotMessage::ResultBlockRequest { state_machine, first_block }
                if state_machine != name =>
            {
                let reply = SnapshotMessage::ResultBlocks {
                    first_block,
                    bytes: Bytes::new(),
                    is_final: true,
                };
                send_to_peer(peer, reply, outbox);
            }
            SnapshotMessage::ResultBlockRequest { first_block, .. } if is_donor => {
                let log = &mut self.state.result_log;
                let released_end =
                    log.count_blocks_below(self.confirmer.get_released_position())?;
                donor.queue_result_blocks(peer, first_block..released_end, log);
            }
            SnapshotMessage::ResultBlocks { first_block, bytes, is_final } => {
                backfill.handle_blocks(
                    now,
                    (peer, first_block, bytes, is_final),
                    &self.state.result_log,
                    tasks,
                );
            }
            // An empty reply would say that this replica lacks the history for good.
            SnapshotMessage::IndexRequest { .. } if !is_donor => {}
            SnapshotMessage::IndexRequest { request_id, request, .. } if request.is_empty() => {
                self.answer_cursor_request(peer, request_id, outbox);
            }
            SnapshotMessage::IndexRequest { state_machine, request_id, request } => {
                let is_served = state_machine == name;
                let index = self.state.state_machine.get_history_index().filter(|_| is_served);
                self.index_service.handle_request(
                    (peer, request_id, request),
                    index,
                    &self.config,
                    outbox,
                );
            }
            SnapshotMessage::IndexReply { request_id, bytes } => {
                self.handle_cursor_reply(now, peer, request_id, &bytes);
                self.index_service.handle_reply(peer, request_id, bytes);
            }
            SnapshotMessage::Verification(report) => {
                self.base_snapshot.handle_report(now, peer, report)
            }
            SnapshotMessage::CommitTimeRequest { epoch, position } => {
                self.answer_commit_time_request(peer, epoch, position, outbox)?;
            }
            SnapshotMessage::CommitTimeReply { epoch, position, time } => {
                self.handle_commit_time_reply(peer, epoch, position, time, outbox)?;
            }
            SnapshotMessage::OfferRequest { .. }
            | SnapshotMessage::ChunkRequest { .. }
            | SnapshotMessage::ResultBlockRequest { .. } => {}
        }
        Ok(())
    }

    /// Reports to the lanes that this replica's snapshots no longer permit trimming.
    pub(super) fn withdraw_snapshots(&mut self, reason: &str, outbox: &mut Outbox) {
        self.snapshots.producer.refuse_requests(reason, outbox);
        self.withdraw_report(outbox);
    }

    /// Follows a change of `config`.
    pub(super) fn update_snapshot_peers(&mut self, outbox: &mut Outbox) {
        self.snapshots.fetcher.update_config(self.config.clone());
        self.snapshots.backfill.peers = rank_peers(&self.config, &self.node);
        self.update_reporter(outbox);
    }

    pub(super) fn measure_lag(&self) -> Lag {
        let applied =
            self.get_replay().map_or(self.stream.get_order_point(), |replay| replay.segment_end);
        Lag {
            applied,
            head: self.head.unwrap_or_default().max(applied),
            transaction_bytes: self.state.recent.estimate_transaction_bytes(),
            lane_count: self.config.lanes.len(),
            round_duration: self.round_duration,
        }
    }

    /// Replaces the state and the stream by those of a downloaded snapshot, and commits it.
    fn install_snapshot(
        &mut self,
        now: Timestamp,
        downloaded: DownloadedSnapshot,
        host: &mut impl ReplicaHost,
        outbox: &mut Outbox,
    ) -> io::Result<Result<(), String>> {
        if let Err(error) =
            check_rule_version(&self.state.state_machine, downloaded.manifest.rule_version)
        {
            return Ok(Err(error.to_string()));
        }
        if self.is_unconfirmed_copy()
            && downloaded.manifest.get_round() <= self.get_applied_order_point().round
        {
            match self.revert_copy(now, host, outbox)? {
                Ok(true) => {}
                outcome => return Ok(outcome.map(drop)),
            }
        }
        let confirmed_history @ (_, block_count) = self.find_confirmed_history(&downloaded)?;
        let DownloadedSnapshot { manifest, file, origin, .. } = downloaded;
        let (previous, mut snapshot) =
            (self.state.build_sample(), self.state.describe_snapshot(manifest));
        snapshot.complete_block_count = snapshot.complete_block_count.min(block_count);
        let order_point = snapshot.manifest.order_point;
        if let Err(error) = self.state.restore_snapshot(&snapshot, &*file) {
            if self.state.build_sample() != previous {
                let round = order_point.round;
                return Ok(Err(format!("the restore of round={round} has failed: {error}")));
            }
            self.snapshots.fetcher.reject_snapshot(snapshot.manifest, &error.to_string());
            return Ok(Ok(()));
        }
        tracing::info!(position = %order_point.position, "restored a peer's snapshot");
        host.record_restore(order_point.position);
        self.discard_unconfirmed_history(confirmed_history, &snapshot.manifest, origin)?;
        self.discard_unreleased_output(outbox);
        self.open_history_index();
        self.continue_from_cursor(now, StreamCursor::from(&snapshot.manifest), outbox);
        self.snapshots.producer.commit_snapshot(snapshot, &self.state, &mut self.snapshots.tasks);
        self.snapshots.transfer_count += 1;
        self.start_cursor_copy();
        Ok(Ok(()))
    }

    /// Replaces the applied stream, after a snapshot or the archive has moved the state to `cursor`.
    pub(super) fn continue_from_cursor(
        &mut self,
        now: Timestamp,
        cursor: StreamCursor,
        outbox: &mut Outbox,
    ) {
        self.archiver.iter_mut().for_each(|archiver| archiver.replay = None);
        self.restored_frontiers = self.build_frontiers();
        // Tails take the IDs that follow the first one.
        let stream_id = self.stream.get_stream_id().wrapping_sub(1);
        let mut stream = open_applied_stream(
            now,
            &self.config,
            &self.node,
            &cursor,
            stream_id,
            self.state.columns,
        );
        stream.feeds.set_counters(self.stream.feeds.get_counters());
        std::mem::replace(&mut self.stream, stream).close(outbox);
        self.comparator.restart_at(cursor.order_point.round);
        self.state.record_snapshot_sample(cursor.order_point.round);
        self.snapshots.fetcher.handle_applied_round(cursor.order_point.round);
        self.tails.cursor_table.push_cursor(cursor);
        let lag = self.measure_lag();
        self.snapshots.fetcher.record_restore(now, &lag);
    }
}
