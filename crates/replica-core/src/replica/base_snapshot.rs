//! Advances the *base*: the snapshot up to which the lanes may trim with `history = "discard"`.
//!
//! The replicas that report to the lanes and those with statements each keep a base, and a later *candidate*.
//! They read the candidate back, with the results and statements before it, and tell each other.
//!
//! Invariants:
//! - The *verified position* rises to a candidate's only once replicas in two regions have read back the results
//!   up to there, and two replicas the statements, if any has them. It is the same for the whole cluster.
//! - A replica reads back only what follows the verified position. Earlier damage is repaired from peers.
//! - A base is confirmed, read back, and at or before the verified position. It stays until the next one is.

use std::collections::BTreeMap;
use std::io;

use lanecast_protocol::{
    ClientId, ClusterConfig, ErrorKind, HistoryPolicy, NodeConfig, NodeId, OrderPoint, Outbox,
    Position, Response, Role, Round, SnapshotManifest, SnapshotMessage, StateMachine, Timestamp,
    VerificationReport,
};

use super::Replica;
use super::retention_reports::{HOLD_INTERVAL, REPORT_INTERVAL};
use crate::snapshot::read_back::{ReadBack, ReadBackOutcome};
use crate::snapshot::result_scrub::ResultScrub;
use crate::snapshot::send_to_peer;
use crate::stream::StreamCursor;

/// A peer that has sent no report for this many intervals is not running.
const SILENT_INTERVAL_COUNT: u32 = 3;

#[derive(Default)]
pub(super) struct BaseSnapshot {
    /// The epoch of all other fields, and of `Standing::verified_position`.
    epoch: u64,
    pub base: Option<OrderPoint>,
    candidate: Option<ReadBack>,
    /// The round of the candidate whose task is running.
    pending_round: Option<Round>,
    /// The last candidate whose state file was unreadable.
    unreadable_round: Option<Round>,
    /// The last report of each replica, this one included.
    reports: BTreeMap<NodeId, VerificationReport>,
    /// When each peer's last report has arrived, or else since when its first one is expected.
    report_times: BTreeMap<NodeId, Timestamp>,
    /// Whether a running peer has not read back a snapshot as late as `base`.
    is_base_ahead: bool,
    next_report: Timestamp,
    pub next_poll: Timestamp,
    /// Also runs on the replicas that keep no base, and continues in a later epoch.
    scrub: ResultScrub,
}

fn list_replicas(config: &ClusterConfig) -> impl Iterator<Item = &NodeConfig> {
    config.nodes.iter().filter(|node| node.roles.contains(&Role::Replica))
}

fn find_second_highest(ends: impl IntoIterator<Item = Option<OrderPoint>>) -> Option<OrderPoint> {
    let mut ends = Vec::from_iter(ends);
    ends.sort_unstable();
    ends.into_iter().nth_back(1).flatten()
}

impl BaseSnapshot {
    pub fn new(epoch: u64) -> BaseSnapshot {
        BaseSnapshot { epoch, ..BaseSnapshot::default() }
    }

    /// Returns the base, or the start of the order while there is none. Returns `None` if `node` keeps no base.
    pub fn build_status(&self, node: NodeId) -> Option<OrderPoint> {
        self.reports.contains_key(&node).then(|| self.base.unwrap_or_default())
    }

    pub fn handle_report(&mut self, now: Timestamp, peer: NodeId, report: VerificationReport) {
        self.report_times.insert(peer, now);
        if report.epoch == self.epoch && self.reports.insert(peer, report) != Some(report) {
            self.next_poll = now;
        }
    }

    /// Returns the point up to which two copies of the results and of the statements are read back.
    fn find_twice_verified_end(&self, config: &ClusterConfig) -> Option<OrderPoint> {
        let (mut result_ends, mut statement_ends) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for node in list_replicas(config) {
            let report = self.reports.get(&node.id);
            let end = report.and_then(|report| report.end);
            let is_primary = report.is_some_and(|report| report.is_primary);
            result_ends.entry(&node.region).or_default().push(end.filter(|_| is_primary));
            if report.map_or(node.statements, |report| report.has_index) {
                statement_ends.push(end);
            }
        }
        let result_end = match result_ends.len() {
            1 => find_second_highest(result_ends.into_values().flatten()),
            _ => find_second_highest(
                result_ends.into_values().map(|ends| ends.into_iter().flatten().max()),
            ),
        };
        // Further replicas with statements could only raise the second highest end.
        if statement_ends.is_empty() {
            return result_end.filter(|_| !self.has_later_statement_list(config));
        }
        result_end.min(find_second_highest(statement_ends))
    }

    /// A peer that has not reported yet counts as running, for as long as its first report may take.
    fn compare_base_with_peers(&mut self, now: Timestamp, config: &ClusterConfig, node: NodeId) {
        self.report_times.retain(|&peer, _| config.find_node(peer).is_some());
        for peer in list_replicas(config).filter(|peer| peer.id != node) {
            if peer.statements || config.is_retention_reporter(peer) {
                self.report_times.entry(peer.id).or_insert(now);
            }
        }
        self.is_base_ahead = self.report_times.iter().any(|(peer, &time)| {
            now < time + SILENT_INTERVAL_COUNT * REPORT_INTERVAL
                && (self.reports.get(peer))
                    .is_none_or(|report| report.is_primary && report.end < self.base)
        });
    }

    /// Returns whether a peer's cluster file is later than `config`, and lists replicas with statements.
    fn has_later_statement_list(&self, config: &ClusterConfig) -> bool {
        self.reports.values().any(|report| report.revision > config.revision)
    }
}

impl<S: StateMachine> Replica<S> {
    /// Call it before expired snapshots are removed.
    pub(super) fn poll_base(&mut self, now: Timestamp, outbox: &mut Outbox) -> io::Result<()> {
        let (state, epoch) = (&mut self.base_snapshot, self.config.get_epoch());
        if self.config.retention.history == HistoryPolicy::Discard {
            state.scrub.start_due_pass(now, &self.state.result_log);
        }
        self.snapshots.tasks.extend(state.scrub.poll_task(now, &self.state.result_log));
        if now < state.next_poll && state.epoch == epoch {
            return Ok(());
        }
        let has_index = self.state.state_machine.get_history_index().is_some();
        let keeps_base = self.config.retention.history == HistoryPolicy::Discard
            && (has_index || self.node.statements || self.config.is_retention_reporter(&self.node));
        let verified_position = &mut self.comparator.standing.verified_position;
        if let Some(position) = self.config.find_first_reassigned_position(state.epoch) {
            *verified_position = position.min(*verified_position);
        }
        if state.epoch != epoch || !keeps_base {
            let (pending_round, scrub) = (state.pending_round, std::mem::take(&mut state.scrub));
            *state = BaseSnapshot { pending_round, scrub, ..BaseSnapshot::new(epoch) };
            self.snapshots.producer.catalog.pinned_rounds = [None; 2];
        }
        state.next_poll = now + HOLD_INTERVAL;
        if !keeps_base {
            return Ok(());
        }
        state.reports.retain(|&node, _| self.config.find_node(node).is_some());
        let positions = state.reports.values().map(|report| report.verified_position);
        *verified_position = positions.fold(*verified_position, Position::max);
        self.select_candidate();
        let candidate_end = self.poll_candidate()?;
        let end = candidate_end.or(self.base_snapshot.base).filter(|_| !self.is_suspended());
        let has_statements = has_index || list_replicas(&self.config).any(|node| node.statements);
        let report = VerificationReport {
            epoch,
            revision: if has_statements { self.config.revision } else { 0 },
            is_primary: self.is_primary,
            has_index,
            verified_position: self.comparator.standing.verified_position,
            end,
        };
        self.publish_verification(now, report, outbox);
        let verified_end = self.base_snapshot.find_twice_verified_end(&self.config);
        let position = &mut self.comparator.standing.verified_position;
        *position = verified_end.unwrap_or_default().position.max(*position);
        // The peers with a later list also count the replicas that this one does not know.
        let is_verified_by_peers = candidate_end.is_some_and(|end| end.position <= *position)
            && self.base_snapshot.has_later_statement_list(&self.config);
        if candidate_end.is_some() && (candidate_end <= verified_end || is_verified_by_peers) {
            (self.base_snapshot.base, self.base_snapshot.candidate) = (candidate_end, None);
            self.snapshots.reports.next_report = now;
            self.select_candidate();
        }
        self.base_snapshot.compare_base_with_peers(now, &self.config, self.node.id);
        self.pin_snapshots();
        Ok(())
    }

    /// Drops a base or a candidate whose files are gone. Without a candidate, takes the newest confirmed snapshot.
    fn select_candidate(&mut self) {
        let (state, catalog) = (&mut self.base_snapshot, &self.snapshots.producer.catalog);
        let is_kept = |point| catalog.iter_manifests().any(|kept| kept.order_point == point);
        state.base.take_if(|base| !is_kept(*base));
        state.candidate.take_if(|candidate| !is_kept(candidate.manifest.order_point));
        // Until an installed snapshot is durable, the catalog may list those of the replaced state.
        if state.candidate.is_none()
            && state.pending_round.is_none()
            && self.standing_service.pending_install.is_none()
        {
            let last_round = state.unreadable_round.max(state.base.map(|base| base.round));
            let newest = catalog.iter_manifests().rfind(|manifest| {
                manifest.order_point.position <= self.comparator.standing.confirmed_position
                    && Some(manifest.get_round()) > last_round
            });
            state.candidate = newest.map(|manifest| ReadBack::new(manifest.clone(), 0));
        }
    }

    /// Continues to read the candidate back. Returns its order point while all of it is verified.
    fn poll_candidate(&mut self) -> io::Result<Option<OrderPoint>> {
        let start = self.comparator.standing.verified_position;
        let are_missing_blocks_lost = self.count_lost_result_blocks() > 0;
        let (state, log) = (&mut self.base_snapshot, &mut self.state.result_log);
        let end = state.candidate.as_ref().map(|candidate| candidate.manifest.order_point);
        let positions = start..end.map_or(start, |end| end.position.max(start));
        let index = self.state.state_machine.get_history_index();
        let is_index_verified = index.is_none_or(|index| index.verify_positions(positions.clone()));
        let Some(candidate) = state.candidate.as_mut().filter(|_| state.pending_round.is_none())
        else {
            return Ok(None);
        };
        candidate.skip_blocks_below(match positions.is_empty() {
            true => candidate.manifest.result_block_count,
            false => log.count_blocks_below(start)?,
        });
        if candidate.has_missing_blocks(log) && !are_missing_blocks_lost {
            return Ok(None);
        }
        if let Some(task) = candidate.build_task(log) {
            state.pending_round = Some(candidate.manifest.get_round());
            self.snapshots.tasks.push(task);
            return Ok(None);
        }
        Ok(end.filter(|_| is_index_verified))
    }

    pub(super) fn handle_read_back(&mut self, now: Timestamp, outcome: ReadBackOutcome) {
        let state = &mut self.base_snapshot;
        let (read_outcome, damaged_blocks) = match outcome {
            ReadBackOutcome::Candidate { state, damaged_blocks } => (state, damaged_blocks),
            ReadBackOutcome::Scrub(damaged_blocks) => {
                return state.scrub.handle_outcome(damaged_blocks, &mut self.state.result_log);
            }
        };
        state.next_poll = now;
        for block_index in damaged_blocks {
            self.state.result_log.record_damage(block_index);
            state.candidate.iter_mut().for_each(|candidate| candidate.handle_damage(block_index));
        }
        if let (Some(round), Err(error)) = (state.pending_round.take(), read_outcome) {
            tracing::error!(%round, %error, "cannot read a snapshot back");
            (state.unreadable_round, state.candidate) = (Some(round), None);
        }
    }

    pub(super) fn answer_scrub_request(
        &mut self,
        client_id: ClientId,
        request_id: u64,
    ) -> Response {
        if client_id != ClientId::OPERATOR {
            let message = "only the operator may request a scrub".to_owned();
            return Response::Error { kind: ErrorKind::Unauthorized, message };
        }
        let unread_count =
            self.base_snapshot.scrub.request_pass(request_id, &self.state.result_log);
        let missing_count = self.build_snapshot_status().missing_result_block_count;
        Response::ResultScrub { pending_block_count: unread_count + missing_count }
    }

    /// Sends `report` to the other replicas with a base, if it has changed or is due again.
    fn publish_verification(
        &mut self,
        now: Timestamp,
        report: VerificationReport,
        outbox: &mut Outbox,
    ) {
        let state = &mut self.base_snapshot;
        if state.reports.insert(self.node.id, report) == Some(report) && now < state.next_report {
            return;
        }
        state.next_report = now + REPORT_INTERVAL;
        for peer in list_replicas(&self.config).filter(|peer| peer.id != self.node.id) {
            if peer.statements
                || state.reports.contains_key(&peer.id)
                || self.config.is_retention_reporter(peer)
            {
                send_to_peer(peer.id, SnapshotMessage::Verification(report), outbox);
            }
        }
    }

    /// Keeps the base with its trim cursor, and the candidate. After a start, the newest snapshot at or before the
    /// verified position is kept instead of the base, or else the oldest.
    fn pin_snapshots(&mut self) {
        let (state, catalog) = (&self.base_snapshot, &mut self.snapshots.producer.catalog);
        let list_points = || catalog.iter_manifests().map(|manifest| manifest.order_point);
        let verified_position = self.comparator.standing.verified_position;
        let base = (state.base)
            .or_else(|| list_points().rfind(|point| point.position <= verified_position))
            .or_else(|| list_points().next());
        let candidate = state.candidate.as_ref().map(|candidate| candidate.manifest.get_round());
        catalog.pinned_rounds = [base.map(|base| base.round), candidate];
        let cursor = base.and_then(|base| self.find_trim_cursor(base));
        self.tails.cursor_table.pinned_position = cursor.map(|cursor| cursor.order_point.position);
    }

    /// Returns the cursor up to which the lanes may trim for `base`: the last one `log_retention_s` before it.
    ///
    /// A running peer that was not asked for that snapshot may have only the last periodic one. The log after that
    /// stays, or its state could be neither restarted nor confirmed once the others have failed.
    pub(super) fn find_trim_cursor(&self, base: OrderPoint) -> Option<&StreamCursor> {
        let round_count = self.config.retention.count_retained_rounds(self.round_duration);
        let unshared_count = match self.base_snapshot.is_base_ahead {
            true => base.round.0 % self.config.get_snapshot_round_count(),
            false => 0,
        };
        let round = base.round.0.checked_sub(round_count.max(unshared_count))?;
        self.tails.cursor_table.find_cursor_by_round(Round(round))
    }

    /// Returns the snapshots of earlier states of this replica, oldest first.
    pub(super) fn list_replay_starts(&self) -> impl Iterator<Item = &SnapshotManifest> {
        self.snapshots.producer.catalog.iter_manifests().filter(|manifest| {
            (self.standing_service.pending_install)
                .is_none_or(|(_, confirmed)| manifest.order_point.position <= confirmed)
        })
    }
}
