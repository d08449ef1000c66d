//! Checks a local snapshot that a restore or a forced recovery may have left outside the order.
//!
//! One below the first lost position is in the order. For any other, the replica applies and serves nothing
//! until every lane has confirmed its cursor. Otherwise it rejects the snapshot, and takes the previous one.
//!
//! A directory without `replica/standing` may be of any epoch. If the lanes have trimmed its cursor, a peer
//! decides: the snapshot is in the order only if a serving peer of this epoch has had its hashes. Version
//! 0.1.0 had neither commit times nor restores, so it suffices there that the peer has no time at that position.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use lanecast_protocol::{
    CommitTime, EntryId, FeedEntries, LaneId, LogEnd, LogIndex, NodeId, Outbox, Position, Round,
    SnapshotMessage, SnapshotOffer, StateMachine, StateSample, Summary, Timestamp,
};
use lanecast_topology::FanOutPlan;

use super::{Replica, ReplicaHost};
use crate::archiver::{EntryRequester, HeadProbe};
use crate::result_log::BatchResults;
use crate::snapshot::catalog::Fallback;
use crate::snapshot::{DiskTask, send_to_peer};
use crate::standing::Standing;
use crate::stream::StreamCursor;

/// A snapshot is rejected once the order has advanced for this long, and the lanes' logs still end before its
/// cursor or start after it.
const MISSING_ENTRY_TIMEOUT: Duration = Duration::from_secs(5);
/// One peer is asked for a commit time in each such interval.
const PEER_REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// Once a peer lacks the snapshot's hashes, each peer is asked this many more times.
const REMAINING_ATTEMPT_COUNT: usize = 3;
/// Separates the probe's stream ID from the replica's others.
const STREAM_ID_OFFSET: u64 = 1 << 60;

pub(super) struct EpochCheck {
    fallback: Fallback,
    pub requester: EntryRequester,
    cursor: StreamCursor,
    probe: HeadProbe,
    contradiction: Option<String>,
    /// Whether a lane had not reached the cursor in the latest summary, or the order its position.
    is_beyond_logs: bool,
    /// Whether `replica/standing` names an earlier epoch. The data of version 0.2.0 names none.
    is_epoch_recorded: bool,
    is_confirmed_by_peer: bool,
    /// The peers that serve the snapshot's last position in this epoch, with its commit time.
    serving_peers: BTreeSet<NodeId>,
    peer_request_count: usize,
    /// The snapshot is rejected beyond this `peer_request_count`.
    peer_request_count_max: Option<usize>,
    next_peer_request: Timestamp,
    /// The time and the head since which the logs lack the cursor.
    missing_since: Option<(Timestamp, Round)>,
}

impl EpochCheck {
    pub fn handle_feed(&mut self, feed: &FeedEntries) {
        if let Err(cause) = self.probe.handle_feed(feed) {
            self.contradiction = Some(cause);
        }
    }

    pub fn handle_trim(&mut self, lane: LaneId, first_index: LogIndex) {
        self.probe.handle_trim(lane, first_index);
    }

    pub fn handle_summary(&mut self, summary: &Summary) {
        let point = self.cursor.order_point;
        let mut pairs = summary.frontiers.iter().zip(&self.cursor.entries);
        self.is_beyond_logs = !summary.frontiers.contains(&EntryId::default())
            && ((summary.end.round >= point.round && summary.end.position < point.position)
                || pairs.any(|(frontier, entry)| frontier.index < entry.index));
    }

    /// Takes the samples of a peer that has answered with the commit time. `own_sample` is the snapshot's.
    pub fn handle_offer(
        &mut self,
        peer: NodeId,
        offer: &SnapshotOffer,
        own_sample: StateSample,
        peer_count: usize,
    ) {
        if self.serving_peers.contains(&peer) {
            self.is_confirmed_by_peer |= offer.ancestor_samples.contains(&own_sample);
            self.peer_request_count_max
                .get_or_insert(self.peer_request_count + REMAINING_ATTEMPT_COUNT * peer_count);
        }
    }

    /// Returns the last position of the snapshot, if it has one.
    fn get_last_position(&self) -> Option<Position> {
        self.cursor.order_point.position.0.checked_sub(1).map(Position)
    }

    fn poll_peer_request(
        &mut self,
        now: Timestamp,
        epoch: u64,
        peers: &[NodeId],
        outbox: &mut Outbox,
    ) {
        if let Some(position) = self.get_last_position()
            && !self.is_epoch_recorded
            && self.probe.is_trimmed()
            && now >= self.next_peer_request
            && let Some(index) = self.peer_request_count.checked_rem(peers.len())
        {
            self.peer_request_count += 1;
            self.next_peer_request = now + PEER_REQUEST_INTERVAL;
            send_to_peer(
                peers[index],
                SnapshotMessage::CommitTimeRequest { epoch, position },
                outbox,
            );
        }
    }

    /// With `has_archive`, a rejection loses no history, so it does not wait for a peer.
    fn take_rejection(
        &mut self,
        now: Timestamp,
        head: Round,
        round_duration: Duration,
        has_archive: bool,
    ) -> Option<String> {
        if !self.is_beyond_logs && !self.probe.is_trimmed() {
            self.missing_since = None;
        } else if let (time, round) = *self.missing_since.get_or_insert((now, head))
            && now >= time + MISSING_ENTRY_TIMEOUT
            && head.0 - round.0 >= MISSING_ENTRY_TIMEOUT.div_duration_f64(round_duration) as u64
            && (self.is_beyond_logs
                || self.is_epoch_recorded
                || has_archive
                || self.get_last_position().is_none())
        {
            return Some("the lanes' logs do not have its last entries".to_owned());
        }
        if !self.is_confirmed_by_peer
            && self.peer_request_count_max.is_some_and(|count| self.peer_request_count > count)
        {
            return Some("no peer has had its hashes".to_owned());
        }
        self.contradiction.take()
    }
}

impl<S: StateMachine> Replica<S> {
    /// Starts the check of the restored local snapshot if it needs one, and otherwise accepts it.
    pub(super) fn start_epoch_check(&mut self, now: Timestamp, fallback: Fallback) {
        let cursor = self.stream.build_cursor();
        let lost_position =
            self.config.find_first_reassigned_position(self.comparator.standing.epoch);
        if cursor.order_point.round == Round(0)
            || lost_position.is_none_or(|position| cursor.order_point.position < position)
        {
            return self.accept_local_state(fallback);
        }
        let routes = FanOutPlan::new(&self.config, &self.node.region).build_member_routes();
        let stream_id = self.stream.get_stream_id().wrapping_add(STREAM_ID_OFFSET);
        self.comparator.is_epoch_unchecked = true;
        self.epoch_check = Some(EpochCheck {
            fallback,
            requester: EntryRequester::new(stream_id, routes),
            probe: HeadProbe::new(now, &cursor),
            cursor,
            contradiction: None,
            is_beyond_logs: false,
            is_epoch_recorded: self.standing_service.stored.is_some(),
            is_confirmed_by_peer: false,
            serving_peers: BTreeSet::new(),
            peer_request_count: 0,
            peer_request_count_max: None,
            next_peer_request: now,
            missing_since: None,
        });
    }

    /// Follows a forced recovery, before which the replica may have started.
    pub(super) fn handle_new_epoch(&mut self, now: Timestamp) {
        self.drop_outdated_fallback();
        if let Some((_, fallback)) = self.fallback.take() {
            self.start_epoch_check(now, fallback);
        } else if self.epoch_check.is_none() {
            self.open_history_index();
        }
    }

    /// Once the state has left the local snapshot, the remaining logs have continued that.
    pub(super) fn drop_outdated_fallback(&mut self) {
        let (applied_round, is_replaying) =
            (self.stream.get_order_point().round, self.get_replay().is_some());
        self.fallback.take_if(|(round, _)| is_replaying || *round != applied_round);
    }

    pub(super) fn poll_epoch_check(
        &mut self,
        now: Timestamp,
        host: &mut impl ReplicaHost,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        let Some(mut check) = self.epoch_check.take() else { return Ok(()) };
        let head = self.head.unwrap_or_default().round;
        if let Some(cause) =
            check.take_rejection(now, head, self.round_duration, self.archiver.is_some())
        {
            let point = check.cursor.order_point;
            tracing::error!(position = %point.position, cause, "rejected a snapshot that is not of this epoch's order");
            if !check.is_epoch_recorded {
                // Its history counts as confirmed as far as it is that of every epoch.
                let lost_position = self.config.find_first_reassigned_position(0);
                self.confirm_indexed_positions(
                    point.position.min(lost_position.unwrap_or_default()),
                );
            }
            let catalog = &mut self.snapshots.producer.catalog;
            let cursor = catalog.restore_previous(&check.fallback, &mut self.state)?;
            let cursor = cursor.unwrap_or_else(|| StreamCursor::new(self.config.lanes.len()));
            self.snapshots.tasks.push(DiskTask::RejectAfter(cursor.order_point.round));
            host.record_restore(cursor.order_point.position);
            let standing = Some(self.comparator.standing.clone());
            self.comparator.standing =
                Standing::resume_at(standing, cursor.order_point.position, &self.config);
            self.discard_unreleased_output(outbox);
            self.tails.cursor_table.remove_cursors_from(cursor.order_point.round);
            self.continue_from_cursor(now, cursor, outbox);
            self.restored_frontiers.fill(LogEnd::default());
            self.start_epoch_check(now, check.fallback);
        } else if check.probe.is_confirmed() || check.is_confirmed_by_peer {
            self.accept_local_state(check.fallback);
        } else {
            check.probe.poll_requests(now, &mut check.requester, outbox);
            check.poll_peer_request(
                now,
                self.config.get_epoch(),
                &self.snapshots.backfill.peers,
                outbox,
            );
            self.epoch_check = Some(check);
        }
        Ok(())
    }

    pub(super) fn answer_commit_time_request(
        &mut self,
        peer: NodeId,
        epoch: u64,
        position: Position,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        let mut results = BatchResults::default();
        if self.comparator.standing.epoch == epoch
            && !self.comparator.is_suspended()
            && position < self.state.get_position()
            && self.state.result_log.read_results(position, 1, &mut results)?
        {
            let reply = SnapshotMessage::CommitTimeReply { epoch, position, time: results.time };
            send_to_peer(peer, reply, outbox);
        }
        Ok(())
    }

    pub(super) fn handle_commit_time_reply(
        &mut self,
        peer: NodeId,
        epoch: u64,
        position: Position,
        time: Option<CommitTime>,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        let Some(mut check) = self.epoch_check.take_if(|check| {
            epoch == self.config.get_epoch() && check.get_last_position() == Some(position)
        }) else {
            return Ok(());
        };
        let mut results = BatchResults::default();
        if !self.state.result_log.read_results(position, 1, &mut results)? || results.time != time {
            check.contradiction =
                Some(format!("its commit time at position={position} is not a peer's"));
        } else if time.is_some() {
            check.serving_peers.insert(peer);
            let request = SnapshotMessage::OfferRequest {
                state_machine: self.state.state_machine.get_name().to_owned(),
                selected: None,
                requested_round: None,
                applied_position: self.state.get_position(),
            };
            send_to_peer(peer, request, outbox);
        } else {
            check.is_confirmed_by_peer = true;
        }
        self.epoch_check = Some(check);
        Ok(())
    }

    /// The index is opened only now, as it keeps all positions below the state's.
    fn accept_local_state(&mut self, fallback: Fallback) {
        self.fallback = Some((self.stream.get_order_point().round, fallback));
        self.comparator.is_epoch_unchecked = false;
        if self.standing_service.stored.is_none() {
            self.comparator.standing.confirmed_position = self.state.get_position();
        }
        if !self.index_service.is_open && self.comparator.standing.epoch != self.config.get_epoch()
        {
            // The snapshot has survived the last restore, and so have the positions that were indexed with it.
            self.confirm_indexed_positions(self.get_index_start());
        }
        if let Some(stored) = &self.standing_service.stored
            && !self.index_service.is_open
            && self.state.get_position() == Position(0)
        {
            // Without a snapshot, only the standing vouches for an index that has lost its own confirmation.
            let lost_position = self.config.find_first_reassigned_position(stored.epoch);
            let limits = stored.index_detach_position.into_iter().chain(lost_position);
            self.confirm_indexed_positions(limits.fold(stored.confirmed_position, Ord::min));
        }
        self.comparator.standing.epoch = self.config.get_epoch();
        if self.state.state_machine.get_history_index().is_none() {
            self.record_detached_index(self.state.get_position());
        }
        self.open_history_index();
        self.start_cursor_copy();
    }
}
