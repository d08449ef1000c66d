//! Applies the archive while the lanes no longer have the entries that the replica needs next, and
//! no peer has a confirmed snapshot for it.
//!
//! The search for a peer's snapshot continues meanwhile, and a snapshot ends the replay. The applied
//! stream stays where the replay began, and is replaced at the end of the archive.

use std::io;

use lanecast_archive::{ArchivedBatch, Segment, check_sample};
use lanecast_protocol::{OrderPoint, Outbox, StateMachine, Timestamp};

use super::apply::APPLY_BYTES_MAX;
use super::{Replica, ReplicaHost};
use crate::archiver::ArchiveReplay;
use crate::stream::OrderedBatch;

impl<S: StateMachine> Replica<S> {
    pub fn is_replaying_archive(&self) -> bool {
        self.get_replay().is_some()
    }

    /// Returns the last segment that the lanes have confirmed as a part of their order.
    pub fn get_verified_archive_head(&self) -> Option<&Segment> {
        self.archiver.as_ref()?.link.verified_head.as_deref()
    }

    pub(super) fn get_replay(&self) -> Option<&ArchiveReplay> {
        self.archiver.as_ref()?.replay.as_ref()
    }

    pub(super) fn get_applied_order_point(&self) -> OrderPoint {
        let replayed = self.get_replay().map(|replay| replay.applied);
        self.unsupported_point.or(replayed).unwrap_or(self.stream.get_order_point())
    }

    /// Starts a replay if one is needed and possible. Returns whether there is one.
    pub(super) fn poll_replay_start(&mut self, now: Timestamp) -> bool {
        let Some(archiver) = &mut self.archiver else { return false };
        archiver.link.is_verification_needed |= self.snapshots.fetcher.is_archive_needed();
        let start = self.stream.get_order_point();
        if archiver.replay.is_none()
            && archiver.link.find_replay_end(start).is_some()
            && self.snapshots.fetcher.is_archive_needed()
        {
            tracing::info!(position = %start.position, "replaying the archive");
            let next_snapshot = now + self.config.retention.get_snapshot_interval();
            archiver.replay = Some(ArchiveReplay::new(start, next_snapshot));
            self.comparator.restart_at(start.round);
        }
        archiver.replay.is_some()
    }

    /// Applies some batches, and halts the replica if it contradicts the archive. Returns whether work
    /// remains. Requires a replay.
    pub(super) fn replay_archive(
        &mut self,
        now: Timestamp,
        host: &mut impl ReplicaHost,
        outbox: &mut Outbox,
    ) -> io::Result<bool> {
        let mut applied_bytes = 0;
        while applied_bytes < APPLY_BYTES_MAX
            && let Some((segment, archived)) = self.get_replay_mut().take_batch()
        {
            applied_bytes += archived.get_encoded_bytes();
            self.snapshots.fetcher.handle_applied_round(segment.contents.end.order_point.round);
            let ArchivedBatch { round, first_position, entry_hash, time, lane, .. } = archived;
            let batch = archived.batch.clone();
            let ordered = OrderedBatch {
                round,
                first_position,
                entry_hash,
                time,
                lane,
                batch,
                operations: None,
                unjoined: None,
            };
            if self.halt_before_unsupported_batch(now, &ordered, outbox) {
                return Ok(false);
            }
            if let Err(cause) = self.apply_archived_batch(&segment, &archived, ordered, host)? {
                let reason = format!("it differs from the archive's segment={}", segment.sequence);
                self.halt_service(now, format!("{reason}: {cause}"), outbox);
                return Ok(false);
            }
            if self.state.get_position() == segment.get_end_position()
                && now >= self.get_replay_mut().next_snapshot
                && self.snapshots.producer.get_active_round().is_none()
            {
                let next_snapshot = now + self.config.retention.get_snapshot_interval();
                self.get_replay_mut().next_snapshot = next_snapshot;
                self.begin_snapshot(now, (&*segment).into(), outbox);
            }
        }
        let archiver = self.archiver.as_mut().expect("a replay has an archive");
        let end = archiver.link.build_verified_cursor(self.config.lanes.len());
        if self.state.get_position() == end.order_point.position {
            tracing::info!(position = %end.order_point.position, "replayed the archive");
            self.continue_from_cursor(now, end, outbox);
            return Ok(true);
        }
        let replay = archiver.replay.as_mut().expect("the replica replays");
        replay.poll_reads(now, &mut archiver.link);
        Ok(replay.has_batches())
    }

    fn get_replay_mut(&mut self) -> &mut ArchiveReplay {
        let replay = self.archiver.as_mut().and_then(|archiver| archiver.replay.as_mut());
        replay.expect("the replica replays")
    }

    /// The inner error is a difference from the results or hashes that `segment` has for this state
    /// machine.
    fn apply_archived_batch(
        &mut self,
        segment: &Segment,
        archived: &ArchivedBatch,
        ordered: OrderedBatch,
        host: &mut impl ReplicaHost,
    ) -> io::Result<Result<(), String>> {
        let is_comparable = segment.contents.state_machine == self.state.state_machine.get_name();
        let applied = self.state.apply_batch(ordered, &mut Vec::new())?;
        host.record_batch(applied);
        if !is_comparable {
            return Ok(Ok(()));
        }
        let outcome = archived.check_results(applied.results);
        let sample =
            segment.contents.sample.filter(|sample| sample.position == self.state.get_position());
        Ok(outcome
            .and(sample.map_or(Ok(()), |sample| check_sample(sample, self.state.build_sample()))))
    }
}
