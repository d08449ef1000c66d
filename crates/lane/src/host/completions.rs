//! Routes completed disk work to the lanes and services of a node.

use std::sync::Arc;

use lanecast_protocol::{AggregatorMessage, Entry, Stage, Timestamp};

use super::LaneHost;
use crate::catch_up::count_entry_bytes;
use crate::effects::{Completion, Consumer, DiskRead, Effects, WriteToken};

impl LaneHost {
    pub(super) fn route_completion(
        &mut self,
        now: Timestamp,
        completion: Completion,
        effects: &mut Effects,
    ) {
        let now = self.clock.read_time(now);
        match completion {
            Completion::Synced(tokens) => self.handle_synced(now, &tokens, effects),
            Completion::DiskSpace { is_full } => self.is_disk_full = is_full,
            Completion::Expired => {}
            Completion::Trimmed { lane, first_index } => {
                self.find_lane(lane)
                    .expect("the log is of a hosted lane")
                    .handle_trimmed(first_index);
            }
            Completion::ReadTrimmed { read, base } => {
                let lane = self.find_lane(read.lane).expect("the read is of a hosted lane");
                lane.handle_trimmed_read(read.consumer, &base);
                self.finish_read(now, read, Vec::new(), effects);
            }
            Completion::Maintained { is_scrubbed, is_space_low } => {
                self.maintenance.retention.handle_disk_space(is_space_low);
                self.maintenance.handle_maintained(is_scrubbed)
            }
            Completion::DurableIndexes(indexes) => {
                self.maintenance.handle_durable_indexes(&indexes, self.lanes.iter())
            }
            Completion::AdmissionLookup(reply) => {
                self.request_ticks(now, effects);
                let count = reply.ids.records.len();
                let lookup_time = self.worker_timers.finish_lookup(now);
                effects.outbox.record_stage(Stage::IdLookup, lookup_time, count);
                let seal_wait = self.context.ticks.get_next_tick().duration_since(now);
                effects.outbox.record_stage(Stage::SealWait, seal_wait, count);
                self.admit_transactions(now, reply);
            }
            Completion::ClientLookup(lookup) => {
                let lane =
                    self.find_lane_index(lookup.get_lane()).map(|index| &mut self.lanes[index]);
                self.id_queries.finish_lookup(
                    now,
                    &lookup,
                    lane,
                    &self.context,
                    &mut effects.outbox,
                );
            }
            Completion::Inserted { lane, index, byte_count } => {
                self.id_queue_bytes -= byte_count;
                if let Some(admission) = self.find_lane(lane).and_then(|lane| lane.get_admission())
                {
                    admission.release_batches(index);
                }
            }
            Completion::GapRecorded { lane, gaps } => {
                self.update_backfill(lane, |backfill| backfill.handle_recorded_gap(gaps));
            }
            Completion::Imported { gap, state } => {
                self.update_backfill(gap.lane, |backfill| {
                    backfill.handle_imported(now, gap, state)
                });
                self.resume_backfill(now, gap.lane, effects);
            }
            Completion::Exported { lane, peer, chunk } => {
                self.finish_chunk_request((lane, peer), chunk, effects);
            }
            Completion::Read { read, entries } => self.finish_read(now, read, entries, effects),
        }
    }

    pub(super) fn finish_read(
        &mut self,
        now: Timestamp,
        read: DiskRead,
        entries: Vec<Entry>,
        effects: &mut Effects,
    ) {
        match read.consumer {
            Consumer::Follower(node) => {
                let byte_count = count_entry_bytes(&entries);
                self.catch_up.finish_read(&read, byte_count);
                self.feeds.take_spare_bytes(byte_count);
                let lane = self.find_lane(read.lane).expect("the read is of a hosted lane");
                lane.handle_follower_read(node, entries);
            }
            Consumer::Backlog(node) => {
                self.feeds.take_spare_bytes(count_entry_bytes(&entries));
                let lane = self.find_lane(read.lane).expect("the read is of a hosted lane");
                lane.handle_backlog_read(node, entries);
            }
            Consumer::Feed(stream) => self.finish_feed_read(now, stream, read, entries, effects),
        }
    }

    /// Passes a completed sync to its lanes, and sends their marks to the aggregators.
    fn handle_synced(&mut self, now: Timestamp, tokens: &[WriteToken], effects: &mut Effects) {
        if let Some(oldest) = tokens.first() {
            self.context.last_sync_wait = now.duration_since(oldest.queued_at);
            effects.outbox.record_stage(Stage::WalSync, now.duration_since(oldest.submitted_at), 1);
        }
        let mut reports = Vec::with_capacity(tokens.len());
        for &token in tokens {
            self.context.synced_records.record_count = token.record_count;
            let Some(write) = token.lane_write else { continue };
            let lane = self.find_lane(write.lane).expect("the token is of a hosted lane");
            lane.handle_synced(write);
            reports.extend(lane.take_mark_report());
        }
        if !reports.is_empty() {
            let reports = Arc::<[_]>::from(reports);
            let clock_us = self.context.clock_sync.read_clock_us(now);
            for aggregator in self.context.order.list_mark_destinations(now) {
                let (node, synced_records, reports) =
                    (self.node, self.context.synced_records, reports.clone());
                effects.outbox.send_message(
                    aggregator,
                    AggregatorMessage::Marks { node, clock_us, synced_records, reports },
                );
            }
        }
    }
}
