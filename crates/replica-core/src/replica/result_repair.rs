//! Recomputes the missing results that no peer has, by applying the order to a second state.

use std::io;
use std::time::Duration;

use lanecast_protocol::{Outbox, Position, Round, StateMachine, Timestamp};

use super::Replica;
use crate::applied_state::apply_and_log_batch;
use crate::result_log::ResultLog;
use crate::tails::RepairScan;

const RETRY_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct ResultRepair {
    /// The second state and its results, while `TailSet::result_scan` exists.
    replay: Option<(Box<dyn StateMachine>, ResultLog)>,
    next_attempt: Timestamp,
    /// Whether the last attempt has failed, or the state machine has no second state.
    has_failed: bool,
}

impl<S: StateMachine> Replica<S> {
    /// Returns whether results are missing that neither a peer nor a replay has given.
    pub(super) fn has_lost_results(&self, now: Timestamp) -> bool {
        self.result_repair.has_failed && self.snapshots.backfill.is_exhausted(now)
    }

    /// Returns whether a scan has found that neither the lanes nor an archive give the order from its
    /// start. The lanes may have trimmed under an earlier `history` setting.
    pub(super) fn is_order_start_discarded(&self) -> bool {
        let oldest_cursor = self.tails.cursor_table.get_oldest_cursor();
        oldest_cursor.is_none_or(|cursor| cursor.order_point.round > Round(0))
            && self.archiver.as_ref().is_none_or(|archiver| {
                let link = &archiver.link;
                link.is_head_unverifiable || (link.is_head_known && link.head.is_none())
            })
    }

    /// Starts, continues or ends the replay.
    pub(super) fn poll_result_repair(
        &mut self,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        let (repair, own_log) = (&mut self.result_repair, &mut self.state.result_log);
        let (Some((state_machine, log)), Some(scan)) =
            (&mut repair.replay, &mut self.tails.result_scan)
        else {
            // Without a second state, the scan only finds out whether the order's start is discarded.
            let scan = &mut self.tails.result_scan;
            (scan.take_if(|scan| !scan.batches.is_empty() || scan.failure.is_some()).into_iter())
                .for_each(|scan| scan.close(outbox));
            if scan.is_none()
                && now >= repair.next_attempt
                && self.snapshots.backfill.is_exhausted(now)
            {
                let state_machine = self.state.state_machine.create_initial_state();
                repair.next_attempt = now + RETRY_INTERVAL;
                repair.has_failed |= state_machine.is_none();
                *scan = Some(RepairScan::new(Position(0)));
                repair.replay = state_machine
                    .map(|state_machine| (state_machine, own_log.create_recomputed_log()));
            }
            return Ok(());
        };
        let (mut results, mut rejections) = Default::default();
        for next in scan.batches.drain(..) {
            if next.first_position == Position(0) {
                tracing::info!("recomputing results that no peer has");
                repair.has_failed = false;
            }
            let input = (next.first_position, next.time, &next.batch);
            apply_and_log_batch(&mut **state_machine, log, input, &mut results, &mut rejections)?;
        }
        let differing_block = own_log.store_recomputed_blocks(log)?;
        let failure = (differing_block
            .map(|index| format!("the stored block at index={index} differs")))
        .or(scan.failure.take());
        let is_complete = own_log.find_missing_blocks(log.get_block_count()).is_none();
        if is_complete || failure.is_some() {
            if let Some(cause) = failure.filter(|_| !is_complete) {
                if !repair.has_failed {
                    tracing::error!(cause, "cannot recompute the missing results");
                }
                (repair.has_failed, repair.next_attempt) = (true, now + RETRY_INTERVAL);
            }
            repair.replay = None;
            self.tails.result_scan.take().into_iter().for_each(|scan| scan.close(outbox));
        }
        Ok(())
    }
}
