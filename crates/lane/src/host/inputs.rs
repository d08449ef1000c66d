//! Routes network inputs to the lanes and services of a node.

use lanecast_protocol::{
    AggregatorMessage, ConsensusMessage, Endpoint, ForwardRoute, GatewayMessage, Input,
    LaneMessage, MemberId, ReplicaMessage, Request, Role, RoleStatus, Stage, Timestamp,
};

use super::LaneHost;
use super::forward_relay::{ReplyPath, relay_request};
use super::forwards::ForwardRequest;
use crate::catch_up::{ChunkRequest, count_entry_bytes};
use crate::effects::Effects;
use crate::expiry::get_committed_expiry;
use crate::forced_recovery::list_lane_batches;
use crate::host_context::HostContext;
use crate::id_query::ClientLookup;
use crate::limits::ID_QUEUE_BYTES_MAX;

impl LaneHost {
    pub(super) fn route_input(
        &mut self,
        raw_now: Timestamp,
        input: Input<LaneMessage>,
        effects: &mut Effects,
    ) {
        let now = self.clock.read_time(raw_now);
        self.operator_sessions.handle_input(&input, &mut self.lanes, &mut effects.outbox);
        match input {
            Input::Message { source, message } => {
                if let Some(message) = relay_request(source.node, message, &mut effects.outbox) {
                    self.handle_message(raw_now, source, message, effects);
                }
            }
            Input::Request {
                request: Request::ExpireIds { .. } | Request::UpdateIdExpiry { .. },
                ..
            } => {}
            Input::Request { session, request: Request::Frontiers } => {
                let frontiers = self.context.order.get_frontiers().to_vec();
                effects
                    .outbox
                    .send_response(session, lanecast_protocol::Response::Frontiers(frontiers));
            }
            Input::Request { session, request: Request::LaneBatches }
                if self.operator_sessions.contains_session(session) =>
            {
                let logs = list_lane_batches(self.lanes.iter().map(|lane| lane.get_member()));
                effects
                    .outbox
                    .send_response(session, lanecast_protocol::Response::LaneBatches(logs));
            }
            Input::Request { session, request: Request::Control { proposal } }
                if self.operator_sessions.contains_session(session) =>
            {
                let response = self.handle_control_request(now, proposal, &mut effects.outbox);
                effects.outbox.send_response(session, response);
            }
            Input::Request { session, request: Request::ConfirmDisk }
                if self.operator_sessions.contains_session(session) =>
            {
                self.confirm_disk();
            }
            Input::Request { session, request } => {
                let get_status = || RoleStatus::Lane(self.iter_statuses().collect());
                effects.outbox.answer_status_request(session, &request, get_status);
            }
            Input::SessionOpened { .. } | Input::SessionClosed { .. } => {}
            Input::ConfigChanged(config) => self.update_config(now, config),
        }
    }

    #[deny(clippy::wildcard_enum_match_arm)]
    fn handle_message(
        &mut self,
        raw_now: Timestamp,
        source: Endpoint,
        message: LaneMessage,
        effects: &mut Effects,
    ) {
        let now = self.clock.read_time(raw_now);
        match message {
            LaneMessage::Consensus { lane, synced_records, incarnation, readiness, message }
                if self.disk_check.is_none() =>
            {
                self.record_counts.record_sync(source.node, synced_records);
                self.context.peers.advance_clock(now, self.context.ticks.get_interval());
                self.context.peers.record_contact(source.node);
                let sender = (MemberId { node: source.node, incarnation }, readiness);
                let is_id_queue_full = self.id_queue_bytes > ID_QUEUE_BYTES_MAX;
                if let Some(&Some(index)) = self.lane_indexes.get(lane.to_index()) {
                    if let ConsensusMessage::Append { entries, .. }
                    | ConsensusMessage::Backlog { entries, .. } = &message
                    {
                        self.input.record_append(lane, count_entry_bytes(entries));
                    }
                    self.lanes[index].handle_message(
                        now,
                        sender,
                        message,
                        &self.context,
                        is_id_queue_full,
                    );
                }
            }
            LaneMessage::RecoveryProbe { nonce, incarnation } => {
                let probe_reply =
                    self.build_probe_reply(MemberId { node: source.node, incarnation });
                effects
                    .outbox
                    .send_message(source, LaneMessage::RecoveryProbeReply { nonce, probe_reply });
            }
            LaneMessage::RecoveryProbeReply { nonce, probe_reply } => {
                if let Some(disk_check) = &mut self.disk_check {
                    disk_check.handle_probe_reply(source, nonce, probe_reply);
                }
            }
            LaneMessage::Forward { route, request_id, client_unix_ms, lanes, checksum, batch } => {
                self.input.record_forward(batch.as_bytes().len());
                let ReplyPath { gateway, relay } = ReplyPath::from_route(source.node, route);
                let request = ForwardRequest { gateway, relay, request_id, lanes, checksum, batch };
                self.handle_forward(now, request, client_unix_ms, effects);
            }
            LaneMessage::ForwardQueue { delay_us } => {
                self.gateways.record_forward_queue(source.node, delay_us)
            }
            LaneMessage::RelayRequest => self.offer_relay(now, source, &mut effects.outbox),
            LaneMessage::RelayedResults { gateway, request_id, admission_results, checksum } => {
                // Without `slack_us`, the gateway takes no sample of its round trip to a leader.
                let message = GatewayMessage::AdmissionResults {
                    request_id,
                    admission_results,
                    slack_us: None,
                    held_us: 0,
                    round_trip_us: 0,
                    append_queue_us: 0,
                    checksum,
                };
                effects
                    .outbox
                    .send_message(Endpoint { node: gateway, role: Role::Gateway }, message);
            }
            LaneMessage::RelayedQueryReply { gateway, reply } => {
                let gateway = Endpoint { node: gateway, role: Role::Gateway };
                effects.outbox.send_message(gateway, GatewayMessage::IdQueryReply(reply));
            }
            LaneMessage::IdQuery(query) => {
                let path = ReplyPath::from_route(source.node, ForwardRoute::Direct);
                self.handle_query(now, ClientLookup::new(path, query), effects);
            }
            LaneMessage::RelayedQuery { route, query } => {
                let path = ReplyPath::from_route(source.node, route);
                self.handle_query(now, ClientLookup::new(path, query), effects);
            }
            LaneMessage::Summary(summary) => {
                let HostContext { order, clock_sync, .. } = &mut self.context;
                let first_round = order.get_end().round.max(summary.after_round);
                if order.handle_summary(now, source, &summary).is_some() {
                    let clock = clock_sync.get_clock();
                    clock.record_ages(
                        now,
                        Stage::SummaryAge,
                        first_round..summary.end.round,
                        &mut effects.outbox,
                    );
                }
            }
            LaneMessage::ClockReply(reply) => {
                self.context.clock_sync.handle_reply(now, source, &reply);
                self.context.ticks.follow_clock(now, &self.context.clock_sync);
            }
            LaneMessage::TickRequest { round } => {
                self.context.ticks.request_tick(now, round, &self.context.clock_sync);
            }
            LaneMessage::MarkRequest { lane, after_round } if self.disk_check.is_none() => {
                let (node, synced_records) = (self.node, self.context.synced_records);
                let clock_us = self.context.clock_sync.read_clock_us(now);
                let member = self.find_lane(lane).map(|lane| lane.get_member());
                if let Some(report) =
                    member.and_then(|member| member.build_mark_report(after_round))
                {
                    effects.outbox.send_message(
                        source,
                        AggregatorMessage::Marks {
                            node,
                            clock_us,
                            synced_records,
                            reports: [report].into(),
                        },
                    );
                }
            }
            LaneMessage::IdChunkRequest { gap, first_key } => {
                self.handle_chunk_request(ChunkRequest { peer: source.node, gap, first_key });
            }
            LaneMessage::IdChunkReply { lane, chunk, horizon } => {
                self.update_backfill(lane, |backfill| {
                    backfill.handle_reply(now, source.node, chunk, horizon, effects)
                });
                self.resume_backfill(now, lane, effects);
            }
            LaneMessage::VotersRequest { lane } => {
                if let Some(lane) = self.find_lane(lane) {
                    effects.outbox.send_message(source, lane.build_voters_reply());
                }
            }
            LaneMessage::Voters { lane, commit_index, voters } if self.disk_check.is_none() => {
                if let Some(&Some(index)) = self.lane_indexes.get(lane.to_index()) {
                    self.lanes[index].handle_voters(commit_index, &voters, &mut self.context);
                }
            }
            LaneMessage::Health(report) => {
                self.handle_health_report(now, source.node, report, &mut effects.outbox);
            }
            LaneMessage::AppendDemands(demands) => {
                self.handle_append_demands(now, source.node, demands);
            }
            LaneMessage::AppendLimits(limits) => {
                self.handle_append_limits(now, source.node, limits)
            }
            LaneMessage::RetentionHold { last_indexes } => {
                self.maintenance.retention.handle_hold(now, source.node, last_indexes);
            }
            LaneMessage::RetentionReport { snapshot_indexes, archived_indexes } => {
                let retention = &mut self.maintenance.retention;
                retention.handle_report(source.node, snapshot_indexes, archived_indexes);
                let expiry = self
                    .committed_expiries
                    .merge_expiries(self.lanes.iter().map(get_committed_expiry));
                if !expiry.is_empty() {
                    effects.outbox.send_message(source, ReplicaMessage::IdExpiry(expiry));
                }
            }
            LaneMessage::IdIndexReport(indexes) => {
                self.maintenance.id_quorum.handle_report(source.node, &indexes);
            }
            LaneMessage::FeedRequest { stream_id, cursors } => {
                self.handle_feed_request(now, (source, stream_id), cursors, effects);
            }
            // A node that still checks its disk takes no part in consensus.
            LaneMessage::Consensus { .. }
            | LaneMessage::MarkRequest { .. }
            | LaneMessage::Voters { .. } => {}
            LaneMessage::LinkReply => {
                self.context.links.record_reply(self.context.peers.get_time(), source.node);
            }
            LaneMessage::WallClockProbe(echoed_stamp) => {
                let unix_ms = self.context.wall_clock.local_unix_ms;
                let reply = LaneMessage::WallClockReply { echoed_stamp, unix_ms };
                effects.outbox.send_message(source, reply);
            }
            LaneMessage::WallClockReply { echoed_stamp, unix_ms } => {
                self.context.record_clock_sample(now, source.node, echoed_stamp, unix_ms);
            }
            LaneMessage::RateProbe { sent_at } => {
                effects.outbox.send_rate_reply(source, sent_at, raw_now)
            }
            LaneMessage::RateReply { sent_at, time } => {
                if self.clock.handle_reply(raw_now, source, sent_at, time) {
                    self.discard_measurements(now);
                }
            }
        }
    }

    fn handle_query(&mut self, now: Timestamp, lookup: ClientLookup, effects: &mut Effects) {
        let lane = self.find_lane_index(lookup.get_lane()).map(|index| &mut self.lanes[index]);
        self.id_queries.handle_query(now, lookup, lane, &self.context, &mut effects.outbox);
    }

    /// Discards the delays that were measured while the local clock had a wrong rate.
    fn discard_measurements(&mut self, now: Timestamp) {
        tracing::warn!("monotonic clock changed its rate relative to its peers");
        self.context.clock_sync.discard_round_trips(now);
        self.context.health.restart_record(now);
    }
}
