//! Applies complete rounds, holds their results, and halts the replica if it has diverged or lacks
//! a rule version.

use std::io;

use lanecast_protocol::{
    OrderPoint, Outbox, OutdatedBinary, ResultChecksum, Round, StateMachine, Timestamp,
    find_activation,
};

use super::confirmation::HeldResults;
use super::{Replica, ReplicaHost, select_applied_columns};
use crate::snapshot::DiskTask;
use crate::standing::Standing;
use crate::stream::{LaneColumns, OrderedBatch};

/// A pass applies whole rounds until their batches reach this size.
pub(super) const APPLY_BYTES_MAX: usize = 1 << 20;
/// The least size by which a transaction advances the cursor table, whichever columns the replica receives.
const CURSOR_TRANSACTION_BYTES_MIN: usize = 64;
/// A pass with fewer entry bytes sets `is_lightly_loaded`. Reading this much only after a summary
/// delays the results by less than 0.1 ms.
const LIGHT_LOAD_BYTES: usize = 128 << 10;
/// A `Results` message ends with the batch that brings its rejections to this count.
const PUBLISHED_REJECTION_COUNT_MAX: usize = 1 << 16;

impl<S: StateMachine> Replica<S> {
    /// Applies the next complete rounds, up to `APPLY_BYTES_MAX`, and holds their results for the gateways.
    pub(super) fn apply_rounds(
        &mut self,
        now: Timestamp,
        host: &mut impl ReplicaHost,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        let snapshot_round = self.get_snapshot_round();
        self.stream.decoded_columns = self.select_decoded_columns(host);
        let entry_bytes =
            self.stream.take_rounds(APPLY_BYTES_MAX, snapshot_round, &mut self.batches);
        if entry_bytes > 0 {
            self.is_lightly_loaded = entry_bytes < LIGHT_LOAD_BYTES;
        }
        let round = self.stream.get_order_point().round;
        // The archive's writer cuts a backlog at these cursors, and its workers read whole transactions.
        let transaction_count =
            self.stream.get_order_point().position.0 - self.state.get_position().0;
        let cursor_bytes =
            entry_bytes.max(transaction_count as usize * CURSOR_TRANSACTION_BYTES_MIN);
        self.tails.cursor_table.record_progress(cursor_bytes, round, || self.stream.build_cursor());
        let mut start = self.state.get_position();
        let (mut rejections, mut checksum) = (Vec::new(), ResultChecksum::default());
        let mut previous_round = None;
        while let Some(ordered) = self.batches.pop_front() {
            if self.halt_before_unsupported_batch(now, &ordered, outbox) {
                self.batches.clear();
                return Ok(());
            }
            self.batches.front().into_iter().for_each(|next| next.batch.prefetch_start());
            self.advance_samples(ordered.round);
            if previous_round.replace(ordered.round) != Some(ordered.round) {
                self.record_hashes(now);
            }
            let applied = self.state.apply_batch(ordered, &mut rejections)?;
            // Computed from the results that the hash chain covers, independently of `rejections`.
            checksum = checksum.add_results(applied.first_position, applied.results);
            host.record_batch(applied);
            if self.batches.is_empty() || rejections.len() >= PUBLISHED_REJECTION_COUNT_MAX {
                let end = self.state.get_position();
                let checksum = std::mem::take(&mut checksum).add_range(start..end);
                self.publisher.hold_results(HeldResults { start, end, rejections, checksum });
                (start, rejections) = (end, Vec::new());
            }
        }
        self.advance_samples(Round(round.0 + 1));
        self.snapshots.fetcher.handle_applied_round(round);
        if snapshot_round == Some(round) {
            self.begin_snapshot(now, self.stream.build_cursor(), outbox);
        }
        Ok(())
    }

    /// Halts the replica and returns true, if `next` starts with a control record that it cannot apply.
    pub(super) fn halt_before_unsupported_batch(
        &mut self,
        now: Timestamp,
        next: &OrderedBatch,
        outbox: &mut Outbox,
    ) -> bool {
        let Err(error) = find_activation(&self.state.state_machine, &next.batch) else {
            return false;
        };
        let (round, position) = (Round(next.round.0 - 1), next.first_position);
        self.unsupported_point = Some(OrderPoint { round, position });
        self.halt_service(now, error.to_string(), outbox);
        true
    }

    /// Batches are joined before apply, on helper threads, only while something reads each one whole. A later
    /// reader joins what it takes from the recent batches.
    fn select_decoded_columns(&mut self, host: &impl ReplicaHost) -> LaneColumns {
        let has_readers = host.needs_whole_transactions()
            || !self.tails.is_empty()
            || self.archiver.as_ref().is_some_and(|archiver| archiver.is_writing());
        match has_readers {
            true => self.state.columns,
            false => select_applied_columns(&mut self.state.state_machine).into(),
        }
    }

    /// Returns whether entries may wait in their sockets for the next summary: nothing can be
    /// applied before it, they are few, no consumer needs them, and their arrival time is not used
    /// to evaluate a forwarder. See `journal/replica-cost.md`.
    pub(crate) fn can_defer_entries(&mut self) -> bool {
        self.is_lightly_loaded
            && self.head.is_some_and(|head| head.round <= self.stream.get_order_point().round)
            && self.stream.feeds.has_only_member_routes()
            && !self.forwarder.has_open_lanes()
            && self.tails.is_empty()
            && self.iter_history_readers().next().is_none()
    }

    fn advance_samples(&mut self, next_round: Round) {
        let head_round = self.head.unwrap_or_default().round;
        self.comparator.samples.advance_to(next_round, head_round, || self.state.build_sample());
    }

    /// Returns the reason to halt if the state is damaged or the peers have outvoted this replica.
    pub(super) fn check_divergence(
        &mut self,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Result<(), String> {
        if now >= self.next_verification {
            self.next_verification = now.max(self.next_verification + self.round_duration);
            let position = self.state.get_position();
            (self.state.state_machine.verify_next_part())
                .map_err(|cause| format!("its state at position={position} is damaged: {cause}"))?;
        }
        self.stream.poll_agreement(now)?;
        let name = self.state.state_machine.get_name();
        // A restart must not restore the diverged state.
        self.comparator.poll_comparison(now, name, outbox).inspect_err(|_| {
            self.snapshots.tasks.push(DiskTask::RejectAfter(Round(0)));
            let Standing { epoch, index_detach_position, foreign_peers, .. } =
                self.comparator.standing.clone();
            self.store_standing(Standing {
                epoch,
                index_detach_position,
                foreign_peers,
                ..Standing::default()
            });
        })
    }

    pub(super) fn halt_service(&mut self, now: Timestamp, reason: String, outbox: &mut Outbox) {
        let cause =
            if OutdatedBinary::is_cause_of(&reason) { "is outdated" } else { "has diverged" };
        tracing::error!(reason, "this replica {cause}, and serves nothing until it restarts");
        self.tails.end_all_tails(&format!("the replica has halted: {reason}"), outbox);
        self.archiver.iter_mut().for_each(|archiver| archiver.stop_writer(outbox));
        self.withdraw_snapshots(&format!("the replica has halted: {reason}"), outbox);
        self.halt_reason = Some(reason);
        self.answer_queries(now, .., outbox);
    }
}
