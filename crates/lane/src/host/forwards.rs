//! Handles a gateway's `Forward` request in two steps. `handle_forward` passes it to the ID index,
//! which runs on another thread. `admit_transactions` takes the completion, admits the new IDs, and
//! queues the admission results for the end of a round.
//!
//! A request whose clients' clocks do not confirm the commit time is first held until a peer has confirmed it:
//! see `journal/client-clock.md`.

use std::time::Duration;

use lanecast_protocol::{
    AdmissionChecksum, AdmissionResult, Batch, CommitTime, ForwardChecksum, GatewayMessage,
    IdQueryResult, LaneId, LaneMessage, NodeId, RecordChecksum, Refusal, Round, Timestamp,
    Transaction,
};

use super::LaneHost;
use super::forward_relay::ReplyPath;
use crate::admission::compare_payloads;
use crate::effects::Effects;
use crate::host_context::HostContext;
use crate::id_command::{AdmissionLookup, AdmissionLookupReply, IdCommand};
use crate::lane::Lane;
use crate::limits::ID_QUEUE_BYTES_MAX;
use crate::peer_monitor::convert_to_us;
use crate::searched_ids::SearchedIds;
use crate::wall_clock::TOLERANCE_MS;

/// A confirmation that takes longer than this has expired.
pub(super) const HOLD_TIMEOUT: Duration = Duration::from_millis(TOLERANCE_MS);

pub(super) struct ForwardRequest {
    pub gateway: NodeId,
    /// The follower that has passed the request on.
    pub relay: Option<NodeId>,
    pub request_id: u64,
    pub lanes: Vec<LaneId>,
    pub checksum: ForwardChecksum,
    pub batch: Batch,
}

impl LaneHost {
    pub(super) fn handle_forward(
        &mut self,
        now: Timestamp,
        request: ForwardRequest,
        client_unix_ms: Option<u64>,
        effects: &mut Effects,
    ) {
        let ForwardRequest { gateway, relay, request_id, ref lanes, ref batch, .. } = request;
        assert_eq!(lanes.len(), batch.get_count() as usize, "gateway={gateway} omitted lanes");
        if !self.forward_filter.accept_request(gateway, request_id) {
            return;
        }
        // Half of the queue is reserved for inserts, which followers need in order to make progress.
        if self.id_queue_bytes > ID_QUEUE_BYTES_MAX / 2 {
            let refusal = build_refusal(request_id, lanes.len(), Refusal::Busy);
            return effects.outbox.messages.push(ReplyPath { gateway, relay }.route_reply(refusal));
        }
        self.id_queue_bytes += batch.as_bytes().len();
        if self.context.wall_clock.is_confirmed_by_clients(client_unix_ms) {
            return self.start_admission_lookup(now, request, true, 0, effects);
        }
        if self.held_forwards.is_empty() {
            self.context.wall_clock.send_confirmation_probes(now, &mut effects.outbox);
        }
        self.held_forwards.push_back((now, request));
    }

    /// Starts the lookups of the held requests whose time a peer has confirmed. The others are started after
    /// `HOLD_TIMEOUT` or without a commit time, so that retries are answered and new IDs refused.
    pub(super) fn release_forwards(&mut self, now: Timestamp, effects: &mut Effects) {
        if self.held_forwards.is_empty() {
            return;
        }
        self.context.update_commit_time(now);
        while let Some(&(arrived_at, _)) = self.held_forwards.front() {
            let may_admit = self.context.confirm_commit_time(now, arrived_at);
            if !may_admit && self.context.wall_clock.has_time() && now < arrived_at + HOLD_TIMEOUT {
                return;
            }
            let (_, request) = self.held_forwards.pop_front().expect("the queue has a front");
            let held_us = convert_to_us(now.duration_since(arrived_at));
            self.start_admission_lookup(arrived_at, request, may_admit, held_us, effects);
        }
    }

    fn start_admission_lookup(
        &mut self,
        arrived_at: Timestamp,
        request: ForwardRequest,
        may_admit: bool,
        held_us: u32,
        effects: &mut Effects,
    ) {
        let ForwardRequest { gateway, relay, request_id, lanes, checksum, batch } = request;
        let sequence = self.context.lookup_count;
        self.context.lookup_count += 1;
        self.worker_timers.start_lookup(arrived_at);
        let request = AdmissionLookup {
            sequence,
            may_admit,
            held_us,
            gateway,
            relay,
            request_id,
            lanes,
            batch,
            checksum,
        };
        effects.id_commands.push(IdCommand::AdmissionLookup(request));
    }

    /// Asks the idle lane nodes of this region to tick at the end of the current round, if this
    /// region has the longest commit latency.
    pub(super) fn request_ticks(&mut self, now: Timestamp, effects: &mut Effects) {
        let HostContext { ticks, clock_sync, .. } = &mut self.context;
        let round = Round(clock_sync.get_ended_round(now).0 + 1);
        if ticks.is_idle()
            && clock_sync.get_delays().is_own_commit_slowest()
            && ticks.request_tick(now, round, clock_sync)
        {
            for &peer in &self.local_peers {
                effects.outbox.send_message(peer, LaneMessage::TickRequest { round });
            }
        }
    }

    /// Takes the completion of the [`IdCommand::AdmissionLookup`] that `handle_forward` issued.
    pub(super) fn admit_transactions(
        &mut self,
        now: Timestamp,
        AdmissionLookupReply { request, ids }: AdmissionLookupReply,
    ) {
        self.id_queue_bytes -= request.batch.as_bytes().len();
        let path = ReplyPath { gateway: request.gateway, relay: request.relay };
        let mut checksums = Vec::with_capacity(ids.records.len());
        checksums.extend(request.batch.iter().map(RecordChecksum::from_transaction));
        if ForwardChecksum::from_records(&request.lanes, checksums.iter().copied())
            .bind_request(request.request_id)
            != request.checksum
        {
            tracing::error!(
                gateway = %request.gateway,
                request.request_id,
                "refusing transactions that do not match their checksum; check the memory of both nodes"
            );
            let refusal =
                build_refusal(request.request_id, ids.records.len(), Refusal::Unavailable);
            return self.queue_reply(path, refusal);
        }
        for (&lane, &(key, _)) in request.lanes.iter().zip(&ids.hashes) {
            if let Some(admission) = self.find_lane(lane).and_then(Lane::get_admission) {
                admission.prefetch_id(key);
            }
        }
        let mut admission_results = Vec::with_capacity(ids.records.len());
        // The process may have been paused since the last tick.
        self.context.update_commit_time(now);
        let header_count_max = self.context.limits.header_count;
        let sequence =
            (request.may_admit && self.context.wall_clock.has_time()).then_some(request.sequence);
        let time = self.context.wall_clock.get_last_time();
        // Credit reaches neither a relayed gateway nor any below cluster version 4, so those are refused instead.
        let lacks_credit =
            request.relay.is_some() || self.gateways.find_forward_queue(request.gateway).is_none();
        let lane_count = self.led_lane_count.max(1);
        for (index, transaction) in request.batch.iter().enumerate() {
            let mut lane = self.find_lane(request.lanes[index]);
            let is_full = lacks_credit
                && (lane.as_deref_mut().and_then(Lane::get_admission))
                    .and_then(|admission| admission.credit.as_ref())
                    .is_some_and(|account| account.is_full(lane_count));
            let header_count_max = if is_full { 0 } else { header_count_max };
            let result = decide_admission_result(
                lane.as_deref_mut(),
                sequence,
                (transaction, checksums[index]),
                (&ids, index),
                time,
                header_count_max,
            );
            if let Some(admission) = lane.and_then(Lane::get_admission) {
                admission.record_forward(request.gateway, transaction.get_record_bytes(), result);
            }
            admission_results.push(result);
        }
        let slack_us =
            Some(self.context.ticks.get_next_tick().duration_since(now).as_micros() as u32);
        let message = GatewayMessage::AdmissionResults {
            request_id: request.request_id,
            checksum: AdmissionChecksum::from_results(request.request_id, &admission_results),
            admission_results,
            slack_us,
            held_us: request.held_us,
            round_trip_us: convert_to_us(
                self.context.get_round_trip_to(request.gateway)
                    + self.get_round_trip_rise(request.gateway),
            ),
            append_queue_us: convert_to_us(self.measure_append_queue()),
        };
        self.queue_confirmed_reply(now, path, &request.lanes, message);
    }

    pub(super) fn queue_reply(&mut self, path: ReplyPath, reply: GatewayMessage) {
        match path.relay {
            Some(_) => self.context.deferred_messages.push(path.route_reply(reply)),
            None => self.gateways.queue_admission_results(path.gateway, reply),
        }
    }

    /// Returns by how much the round trip of small messages to the region of `node` exceeds its shortest one.
    /// Within this region the result is zero, because a rise there is a wait for a CPU.
    pub(super) fn get_round_trip_rise(&self, node: NodeId) -> Duration {
        let region = self.context.get_region_index(node);
        if region == self.context.get_region_index(self.node) {
            return Duration::ZERO;
        }
        self.context.clock_sync.get_round_trip_rise(region)
    }

    /// Returns how much longer than small messages the appends take to reach the fastest majority, in the
    /// median lane that this node leads. Followers time the health reports that follow the appends. Their replies
    /// wait in the queue of the other direction, so that one counts too.
    fn measure_append_queue(&self) -> Duration {
        let measure_follower = |node: NodeId| {
            let report = self.context.peers.find_live_report(node)?;
            let sending = Duration::from_micros(report.receiver_lateness_us.into());
            let receiving =
                self.context.peers.get_round_trip_lateness(node).saturating_sub(sending);
            let lateness = sending.max(receiving);
            Some(lateness.saturating_sub(self.get_round_trip_rise(node) / 2))
        };
        let led_members = self.iter_members().filter(|member| member.is_leader());
        let delays = led_members.filter_map(|member| {
            let voters = member.get_log().get_voters();
            let mut delays =
                Vec::from_iter(voters.iter().filter_map(|voter| measure_follower(voter.node)));
            delays.sort_unstable();
            delays.into_iter().take(voters.len() / 2).next_back()
        });
        let mut delays = Vec::from_iter(delays);
        delays.sort_unstable();
        delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }
}

fn build_refusal(request_id: u64, transaction_count: usize, refusal: Refusal) -> GatewayMessage {
    let admission_results = vec![AdmissionResult::Refused(refusal); transaction_count];
    let checksum = AdmissionChecksum::from_results(request_id, &admission_results);
    GatewayMessage::AdmissionResults {
        request_id,
        admission_results,
        slack_us: None,
        held_us: 0,
        round_trip_us: 0,
        append_queue_us: 0,
        checksum,
    }
}

/// Admits `transaction` to `lane` if its ID is new and this node leads. It has `index` in `ids`, which the lookup
/// numbered `sequence` returned. Without a commit time, `sequence` is `None` and a new ID
/// is refused.
#[inline]
fn decide_admission_result(
    lane: Option<&mut Lane>,
    sequence: Option<u64>,
    checked @ (transaction, _): (Transaction<'_>, RecordChecksum),
    (ids, index): (&SearchedIds, usize),
    time: Option<CommitTime>,
    header_count_max: usize,
) -> AdmissionResult {
    if transaction.is_control_record() {
        return AdmissionResult::Refused(Refusal::InvalidId);
    }
    if let Some(refusal) = lane.as_ref().and_then(|lane| lane.find_expiry_refusal(transaction)) {
        return AdmissionResult::Refused(refusal);
    }
    // Even a recorded batch may then be on one disk only.
    if lane.as_ref().is_some_and(|lane| !lane.get_member().has_enough_voters()) {
        return AdmissionResult::Refused(Refusal::Unavailable);
    }
    let is_full = (lane.as_ref())
        .is_some_and(|lane| lane.get_member().get_log().get_header_count() >= header_count_max);
    let date_refusal = lane.as_ref().and_then(|lane| lane.find_date_refusal(transaction, time));
    match (ids.records[index], lane.and_then(Lane::get_admission)) {
        (Some(record), _) => AdmissionResult::Final {
            duplicate_status: compare_payloads(record.payload_hash, ids.hashes[index].1),
            position: record.get_position(),
        },
        (None, Some(_)) if is_full => AdmissionResult::Refused(Refusal::Busy),
        (None, Some(admission)) => {
            let hashes @ (key, _) = ids.select_hashes(index, admission);
            let is_new = |sequence| admission.find_id(sequence, key) == IdQueryResult::Absent;
            match date_refusal {
                Some(refusal) if sequence.is_some_and(is_new) => AdmissionResult::Refused(refusal),
                // With a `date_refusal`, the ID is pending, or is refused because that is unknown.
                _ => admission.admit_transaction(sequence, checked, hashes),
            }
        }
        (None, None) => AdmissionResult::Refused(Refusal::Unavailable),
    }
}
