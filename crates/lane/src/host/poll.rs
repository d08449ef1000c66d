//! The phases of one poll of a node's lanes.

use std::io;
use std::time::Duration;

use lanecast_protocol::{
    GatewayMessage, Input, LaneMessage, Outbox, RoleCore, Round, Schedule, Stage, Timestamp,
    WalRecord,
};

use super::LaneHost;
use crate::effects::{Completion, Effects};
use crate::gateway_schedule::{Renewal, Tick};
use crate::host_context::HostContext;
use crate::id_command::IdCommand;
use crate::limits::{DEFERRED_MESSAGE_COUNT_MAX, ID_QUEUE_BYTES_MAX};
use crate::maintenance::NodeState;

impl RoleCore<Effects> for LaneHost {
    type Message = LaneMessage;
    type Completion = Completion;

    fn handle_input(
        &mut self,
        now: Timestamp,
        input: Input<LaneMessage>,
        effects: &mut Effects,
    ) -> io::Result<()> {
        self.route_input(now, input, effects);
        Ok(())
    }

    fn handle_completion(
        &mut self,
        now: Timestamp,
        completion: Completion,
        effects: &mut Effects,
    ) -> io::Result<()> {
        self.route_completion(now, completion, effects);
        Ok(())
    }

    fn poll(&mut self, now: Timestamp, effects: &mut Effects) -> io::Result<Schedule> {
        let now = self.clock.poll(now, &mut effects.outbox);
        let new_identity = self.poll_disk_check(now, effects);
        let is_tick = now >= self.context.ticks.get_next_tick();
        self.poll_peers(now, is_tick, &mut effects.outbox);
        if is_tick {
            let delay = now.duration_since(self.context.ticks.get_next_tick());
            effects.outbox.record_stage(Stage::TickDelay, delay, 1);
            self.run_tick(now, new_identity, effects);
            effects.outbox.cluster_version = self.get_cluster_version();
        } else {
            self.poll_between_ticks(now, new_identity, effects);
        }
        self.release_forwards(now, effects);
        self.release_proposal(now);
        self.release_unconfirmed_replies(now);
        self.poll_feeds(now, effects);
        let next_tick = self.context.ticks.get_next_tick();
        let deadline = next_tick.min(now + self.context.peers.get_time_to_next_check());
        let deadline =
            self.context.group_commit.get_deadline().map_or(deadline, |time| time.min(deadline));
        Ok(Schedule::with_deadline(self.clock.convert_deadline(deadline)))
    }
}

impl LaneHost {
    /// Ends a round: leaders close it, and the deferred records and messages are written and sent.
    fn run_tick(&mut self, now: Timestamp, new_identity: Option<WalRecord>, effects: &mut Effects) {
        let ended_round = self.context.clock_sync.get_ended_round(now);
        // Writes this node's own entries of the last round, unless they are about to share the
        // write of a follower's entries.
        self.context.is_write_urgent = !self.context.wal_write.records.is_empty()
            && self.context.group_commit.get_deadline().is_none();
        self.context.compression_budget.start_round(&self.context.config.settings);
        self.context.update_commit_time(now);
        // The round's appends are sent first. Their sync causes the poll that starts the reads.
        self.divide_egress(now, ended_round);
        self.divide_ingress(now, ended_round, &mut effects.outbox);
        let has_leadership_changed = self.update_leaderships(now, ended_round);
        let has_health_changed = self.disk_check.is_none() && self.update_health(now);
        if self.disk_check.is_none() {
            let lanes = self.lanes.iter().filter(|lane| !lane.has_all_ids() && !lane.is_dormant());
            self.context.copying_lane_count = lanes.count();
            for lane in &mut self.lanes {
                lane.handle_tick(now, ended_round, &mut self.context);
                lane.poll_backfill(now, &self.context, effects);
                lane.poll_retirement(now, &mut effects.outbox);
            }
            self.update_credit(now, ended_round);
        }
        self.drain_lanes(now, effects);
        self.submit_urgent_write(now, new_identity, effects);
        let HostContext { ticks, order, clock_sync, .. } = &mut self.context;
        ticks.finish_tick(now, order.get_end(), clock_sync);
        clock_sync.poll(now, &mut effects.outbox);
        order.poll(now, &mut effects.outbox);
        self.poll_links();
        self.context.wall_clock.send_probes(now, &mut effects.outbox);
        if !self.held_forwards.is_empty() || self.held_proposal.is_some() {
            self.context.wall_clock.send_confirmation_probes(now, &mut effects.outbox);
        }
        self.poll_maintenance(now, effects);
        self.id_queries.start_lookup(now, &mut self.context, effects);
        effects.outbox.messages.append(&mut self.context.deferred_messages);
        self.send_health_reports(now, true, &mut effects.outbox);
        let has_changed = has_leadership_changed || has_health_changed;
        self.poll_gateways(now, ended_round, has_changed, &mut effects.outbox);
    }

    /// Outputs the work that inputs and completions have caused, unless it can wait for the tick.
    fn poll_between_ticks(
        &mut self,
        now: Timestamp,
        new_identity: Option<WalRecord>,
        effects: &mut Effects,
    ) {
        let ended_round = self.context.clock_sync.get_ended_round(now);
        self.context.is_write_urgent = false;
        self.start_catch_up_reads(now, effects);
        let has_leadership_changed = self.update_leaderships(now, ended_round);
        self.drain_lanes(now, effects);
        self.submit_urgent_write(now, new_identity, effects);
        if self.id_queue_bytes == 0 {
            self.id_queries.start_lookup(now, &mut self.context, effects);
        }
        let deferred_count =
            self.context.deferred_messages.len() + self.gateways.get_message_count();
        if deferred_count > DEFERRED_MESSAGE_COUNT_MAX {
            effects.outbox.messages.append(&mut self.context.deferred_messages);
            self.gateways.send_all_results(&mut effects.outbox);
        }
        if has_leadership_changed {
            self.open_credit_accounts(now);
            self.announce_change(&mut effects.outbox);
        }
    }

    /// Returns whether this node has gained or lost the leadership of a lane.
    fn update_leaderships(&mut self, now: Timestamp, ended_round: Round) -> bool {
        let mut has_any_changed = false;
        for lane in &mut self.lanes {
            let has_changed = lane.update_leadership(now, ended_round, &self.context);
            if has_changed && lane.get_member().is_leader() {
                let inherited_round = lane.get_member().get_log().get_last().round;
                self.context.clock_sync.advance_to_round(now, inherited_round);
            }
            has_any_changed |= has_changed;
        }
        has_any_changed
    }

    /// Moves each lane's pending messages, records, ID commands and reads to `effects` or
    /// `context`.
    fn drain_lanes(&mut self, now: Timestamp, effects: &mut Effects) {
        let (id_command_count, read_count) = (effects.id_commands.len(), effects.disk_reads.len());
        let can_merge = self.disk_check.is_none() && self.id_queue_bytes <= ID_QUEUE_BYTES_MAX / 2;
        for lane in &mut self.lanes {
            if can_merge {
                lane.merge_fragments();
            }
            if let Some(index) = lane.drain_output(now, &mut self.context, effects) {
                self.feeds.handle_truncation(lane.get_member().get_lane(), index);
            }
            self.id_queries.send_replies(now, lane.get_member(), &mut effects.outbox);
        }
        self.pace_follower_reads(read_count, effects);
        for command in &effects.id_commands[id_command_count..] {
            if let IdCommand::Insert { batch, .. } = command {
                self.id_queue_bytes += batch.get_record_bytes();
            }
        }
    }

    /// Hands the gathered records to the write-ahead log as one group commit, if any is urgent.
    fn submit_urgent_write(
        &mut self,
        now: Timestamp,
        new_identity: Option<WalRecord>,
        effects: &mut Effects,
    ) {
        // The identity follows the records that make it safe to use this directory under it.
        if new_identity.is_some() {
            self.context.is_write_urgent = true;
            self.context.queue_records(now, new_identity.into_iter(), None);
        }
        let HostContext { group_commit, ticks, is_write_urgent, .. } = &mut self.context;
        if *is_write_urgent || group_commit.is_write_due(now, ticks.get_interval()) {
            if let Some(wait) = group_commit.record_write(now) {
                effects.outbox.record_stage(Stage::GroupCommitWait, wait, 1);
            }
            self.context.wal_write.tokens.iter_mut().for_each(|token| token.submitted_at = now);
            effects.wal_write.records.append(&mut self.context.wal_write.records);
            effects.wal_write.tokens.append(&mut self.context.wal_write.tokens);
        }
    }

    fn poll_maintenance(&mut self, now: Timestamp, effects: &mut Effects) {
        if self.disk_check.is_none() {
            let HostContext { synced_records, record_count, .. } = self.context;
            let directory_fingerprint = self.directory_fingerprint;
            let node = NodeState { synced_records, record_count, directory_fingerprint };
            self.maintenance.poll(
                now,
                self.context.wall_clock.get_last_time(),
                node,
                self.lanes.iter(),
                effects,
            );
        }
    }

    /// Sends the admission results, probes and unchanged leaderships that are due at this tick, or with
    /// `has_changed` the leaderships to all gateways.
    fn poll_gateways(
        &mut self,
        now: Timestamp,
        ended_round: Round,
        has_changed: bool,
        outbox: &mut Outbox,
    ) {
        if has_changed {
            self.announce_change(outbox);
        }
        let HostContext { ticks, clock_sync, health, .. } = &self.context;
        let completion_time = match health.is_degraded() {
            true => Duration::ZERO,
            false => clock_sync.get_delays().get_completion_time(),
        };
        let tick =
            Tick { time: now, ended_round, next_time: ticks.get_next_tick(), completion_time };
        let is_for_all = self.is_disk_full || self.iter_members().any(|member| member.is_leader());
        let renewals = self.gateways.poll_tick(tick, outbox);
        self.send_credit(outbox);
        for Renewal { gateway, has_probe } in renewals {
            if has_probe {
                self.context.links.send_probe(gateway, outbox);
            }
            if !has_changed && (is_for_all || gateway.node == self.node) {
                outbox.send_message(gateway, self.build_announcement());
            }
        }
    }

    /// The admission results go first, because a gateway abandons its requests once a lane has a new leader.
    fn announce_change(&mut self, outbox: &mut Outbox) {
        self.gateways.send_all_results(outbox);
        self.send_credit(outbox);
        let announcement = self.build_announcement();
        for gateway in self.gateways.iter_gateways() {
            outbox.send_message(gateway, announcement.clone());
        }
    }

    fn build_announcement(&self) -> GatewayMessage {
        let leaderships = (self.iter_members().filter(|member| member.is_leader()))
            .map(|member| (member.get_lane(), member.get_term()))
            .collect();
        let is_degraded = self.context.health.is_shedding_clients();
        GatewayMessage::Leaderships { leaderships, is_disk_full: self.is_disk_full, is_degraded }
    }
}
