//! Turns the output of a lane's member into work for the network, the disk and the ID index.

use lanecast_protocol::{
    ConsensusMessage, Endpoint, Entry, LaneMessage, LogIndex, Role, Timestamp, WalRecord,
};

use super::Lane;
use crate::IdCommand;
use crate::effects::{Consumer, DiskRead, Effects, LaneWrite};
use crate::host_context::HostContext;

impl Lane {
    /// Moves all pending work into `effects`. Returns the lowest index whose entry was replaced.
    pub fn drain_output(
        &mut self,
        now: Timestamp,
        context: &mut HostContext,
        effects: &mut Effects,
    ) -> Option<LogIndex> {
        let (limits, synced_records) = (context.limits, context.synced_records);
        let lane = self.member.get_lane();
        let mut start_read = |consumer, first_index, last_index, bytes_max| {
            let is_paced = false;
            let read = DiskRead { lane, first_index, last_index, bytes_max, consumer, is_paced };
            effects.disk_reads.push(read);
        };
        self.limit_backlogs(now, context);
        self.member.read_backlogs(|peer, first, last| {
            start_read(Consumer::Backlog(peer.node), first, last, peer.get_backlog_bytes_max());
        });
        self.member.send_appends(limits.window_bytes, &mut self.output, |peer, first, last| {
            // The window is closed only if these are live entries, which a small cache has evicted.
            let bytes_max = Some(peer.get_backlog_bytes_max()).filter(|&bytes| bytes > 0);
            let bytes_max = bytes_max.unwrap_or(peer.get_message_bytes_max());
            start_read(Consumer::Follower(peer.node), first, last, bytes_max);
        });
        self.record_syncs(now, context);
        self.issue_id_commands(&mut effects.id_commands);
        self.member.evict_entries(if self.is_dormant() { 0 } else { limits.cache_bytes });

        let (incarnation, readiness) = (self.member.get_id().incarnation, self.get_readiness());
        for (node, message) in self.output.messages.drain(..) {
            let destination = Endpoint { node, role: Role::Lane };
            let queue = match message {
                ConsensusMessage::Synced { .. } | ConsensusMessage::FragmentSynced { .. } => {
                    &mut context.deferred_messages
                }
                _ => &mut effects.outbox.messages,
            };
            queue.push((
                destination,
                LaneMessage::Consensus { lane, synced_records, incarnation, readiness, message }
                    .into(),
            ));
        }
        if !self.output.records.is_empty() {
            let (token, mut byte_count) = (self.member.create_sync_token(), 0);
            for record in &self.output.records {
                let entry_bytes = record.as_entry().map_or(0, Entry::estimate_bytes);
                byte_count += entry_bytes;
                if matches!(record, WalRecord::FragmentEntry(_)) {
                    self.fragment_growth_bytes += entry_bytes;
                }
            }
            self.unsynced_bytes += byte_count;
            let is_entry = |record: &WalRecord| record.as_entry().is_some();
            if !self.member.is_leader() && self.output.records.iter().all(is_entry) {
                context.group_commit.record_append(now, lane);
            } else {
                context.is_write_urgent |= self.member.get_followers().is_empty();
            }
            let lane_write = LaneWrite { lane, token, byte_count };
            context.queue_records(now, self.output.records.drain(..), Some(lane_write));
        }
        self.output.truncated_index.take()
    }

    /// Passes what has been installed, or committed and synced, since the last call to the ID index. A
    /// forced recovery may continue from this disk alone, so the index must not be ahead of its log.
    fn issue_id_commands(&mut self, commands: &mut Vec<IdCommand>) {
        let first_index = commands.len();
        for record in &self.output.records {
            if let WalRecord::Checkpoint(checkpoint) = record {
                self.id_tracker.handle_checkpoint(checkpoint, commands);
            }
        }
        while self.member.get_contiguous_log().get_applied_index()
            < self.member.get_contiguous_log().get_synced_index()
            && let Some(entry) = self.member.take_next_committed()
        {
            self.id_tracker.handle_committed(entry, commands);
        }
        let (lane, log) = (self.member.get_lane(), self.member.get_contiguous_log());
        let horizon = self.id_tracker.get_horizon();
        if log.get_applied_index() <= log.get_synced_index()
            && self.backfill.raise_synced_horizon(horizon)
        {
            tracing::info!(%lane, horizon_ms = horizon.0, "expiry horizon committed");
            commands.push(IdCommand::Expire { lane, horizon });
        }
        self.backfill.observe_commands(commands, first_index);
    }
}
