//! The sans-I/O logic of a pipeline: batching, retries, credit, deadlines and gateway failover.
//!
//! A driver reports what happened through `try_submit` and the `handle_*` methods, then calls
//! [`PipelineCore::poll_actions`] and executes the actions in order. It calls
//! [`PipelineCore::handle_timeout`] at [`PipelineCore::get_next_timeout`], after it has reported
//! all frames that have arrived. An idle core has no timeout.

mod calls;
mod credit;
mod failure_detector;
mod flush_timer;
mod gateways;
#[cfg(test)]
mod tests;

use std::time::Duration;

use lanecast_protocol::{
    Batch, ClientId, ClientIdentity, ClusterConfig, ConnectionBinding, Endpoint, LaneRouter,
    Refusal, Request, Response, ResultCode, SubmitStatus, Timestamp, Transaction,
};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use self::calls::{CallTable, LARGE_FRAME_BYTES, RetryPolicy};
use self::credit::{CreditBalance, RateMeter};
use self::flush_timer::FlushTimer;
use self::gateways::GatewayPool;
use crate::ClientOptions;

/// A gateway that sends frames but no position or result for this long may be cut off from the
/// cluster, and is replaced. The cluster itself resumes delivery within this time after a fault.
/// The timeout doubles with each replacement, to limit resends while the whole cluster is stalled.
const PROGRESS_TIMEOUT_INITIAL: Duration = Duration::from_secs(2);
const PROGRESS_TIMEOUT_MAX: Duration = Duration::from_secs(16);
/// After this long without any result, positions no longer count as progress: the gateway may reach no
/// replica. It is long, because a resend delays the results of replicas that merely lag.
const RESULT_TIMEOUT: Duration = Duration::from_secs(6);
/// The interval between status requests while calls wait and the active gateway has no attempt. It then owes
/// no frame, and if its machine has restarted, only new bytes make it reset the connection.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A call of this age that gets `unknown` or `unavailable` is resent through the other gateway: the
/// first may be unable to reach the lane's leader. An ordinary failover ends sooner.
const OVERDUE_AGE: Duration = Duration::from_millis(250);
/// A call that has had no credit this long before its deadline, or after half of a shorter
/// one, is refused. Sent later, it would use capacity and still end as `unknown`.
const SEND_MARGIN: Duration = Duration::from_secs(2);
/// A refused call is not resent this long before its deadline, or in the last quarter of a shorter one.
const RESEND_MARGIN: Duration = Duration::from_millis(700);
/// Without `retry_refusals`, a call waits this long for the credit of a congested gateway, so that
/// a burst or a failover causes no refusal.
const BUSY_WAIT_MAX: Duration = Duration::from_millis(400);

/// The status or the result of a call. `tag` is the value that the caller gave to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// Exactly one per call.
    Status { tag: u64, status: SubmitStatus },
    /// Exactly one after an acknowledged status. `result` is `None` if the deadline passed first.
    Result { tag: u64, result: Option<ResultCode> },
}

/// A gateway's index in this client's ranking, which also identifies its one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct GatewayIndex(pub u16);

impl GatewayIndex {
    /// Returns the index into per-gateway arrays.
    pub fn to_index(self) -> usize {
        usize::from(self.0)
    }
}

/// What the core needs its driver to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Connect, then call `handle_connected` or `handle_disconnected`.
    Dial {
        gateway: GatewayIndex,
        endpoint: Endpoint,
    },
    Send {
        gateway: GatewayIndex,
        request: Request,
    },
    /// Drop the connection, and report nothing more about it.
    Close {
        gateway: GatewayIndex,
    },
}

/// Unfinished calls and unread events have reached `memory_bytes_max`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("unfinished calls and unread events have reached memory_bytes_max")]
pub struct MemoryFull;

/// One client's calls and gateway connections, without I/O.
#[derive(Debug)]
pub struct PipelineCore {
    client_id: ClientId,
    options: ClientOptions,
    router: LaneRouter,
    calls: CallTable,
    pool: GatewayPool,
    flush_timer: FlushTimer,
    /// The credit of the connection to each gateway.
    credits: Vec<CreditBalance>,
    /// One element per gateway, for its current connection.
    bindings: Vec<ConnectionBinding>,
    /// The credit window of the gateway that was last active.
    window_bytes: u64,
    /// Decides whether new calls are spread over two gateways.
    rate_meter: RateMeter,
    /// Until this time, failed gateways are redialed even without calls.
    connect_deadline: Timestamp,
    /// Whether `release_connections` was called, and no connection has been needed since.
    is_released: bool,
    /// The time since which calls have waited on a connected gateway without a position or a
    /// result.
    stall_start: Option<Timestamp>,
    progress_timeout: Duration,
    /// The time since which acknowledged calls have waited without any result.
    result_wait_start: Option<Timestamp>,
    /// The time of the next status requests for `IDLE_PROBE_INTERVAL`.
    idle_probe_time: Option<Timestamp>,
    random: Xoshiro256PlusPlus,
    actions: Vec<Action>,
}

impl PipelineCore {
    /// `seed` determines the jitter of backoffs and redials.
    pub fn new(
        config: &ClusterConfig,
        identity: &ClientIdentity,
        options: ClientOptions,
        seed: u64,
    ) -> PipelineCore {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let pool_random = Xoshiro256PlusPlus::seed_from_u64(random.random());
        let rotation = identity.client_id;
        let pool = GatewayPool::new(config, options.get_region(identity), rotation, pool_random);
        let router = config.build_lane_router(identity);
        let credit = CreditBalance::new(router.get_lanes().len());
        PipelineCore {
            client_id: identity.client_id,
            flush_timer: FlushTimer::new(options.get_linger(), config.get_round_duration()),
            options,
            calls: CallTable::new(pool.get_count()),
            router,
            window_bytes: credit.get_window_bytes(),
            credits: vec![credit; pool.get_count()],
            bindings: vec![ConnectionBinding::default(); pool.get_count()],
            pool,
            rate_meter: RateMeter::default(),
            connect_deadline: Timestamp(0),
            is_released: false,
            stall_start: None,
            progress_timeout: PROGRESS_TIMEOUT_INITIAL,
            result_wait_start: None,
            idle_probe_time: None,
            random,
            actions: Vec::new(),
        }
    }

    pub fn get_gateway_count(&self) -> usize {
        self.pool.get_count()
    }

    /// Starts a call. Its deadline runs from the next flush, so this reads no clock. Returns whether
    /// `poll_actions` is due; otherwise the call shares a flush that is already planned.
    pub fn try_submit(&mut self, tag: u64, id: &[u8], payload: &[u8]) -> Result<bool, MemoryFull> {
        let transaction = Transaction { client_id: self.client_id, id, payload };
        if !self.calls.has_memory_for(transaction, self.options.memory_bytes_max) {
            return Err(MemoryFull);
        }
        let (was_open, was_large) = (self.calls.has_open_calls(), self.calls.has_large_frame());
        self.calls.start_call(tag, transaction, self.router.select_lane_index(id) as u16);
        let is_planned = was_open || self.flush_timer.get_flush_time().is_some();
        Ok(!is_planned || (!was_large && self.calls.has_large_frame()))
    }

    /// Returns the sequence number for `cancel_call` that `try_submit` gives to the next call. A call
    /// that is refused at once gets none.
    pub fn get_next_sequence(&self) -> u64 {
        self.calls.get_next_sequence()
    }

    /// Ends an unfinished call as its deadline would. No attempt of it starts afterwards.
    pub fn cancel_call(&mut self, sequence: u64) {
        self.calls.cancel_call(sequence);
    }

    /// Ends the calls that wait for their results.
    pub fn cancel_acknowledged_calls(&mut self) {
        self.calls.cancel_acknowledged_calls();
    }

    /// Makes each call that waits for its result yield another status first. Returns their count.
    pub fn discard_acknowledgements(&mut self) -> usize {
        self.calls.discard_acknowledgements()
    }

    /// Returns whether a new call would be sent within about one acknowledgement latency. If not,
    /// an event follows.
    pub fn has_credit(&self) -> bool {
        self.calls.get_backlog_bytes() < self.window_bytes
    }

    pub fn has_unfinished_calls(&self) -> bool {
        !self.calls.is_empty()
    }

    pub fn has_events(&self) -> bool {
        self.calls.has_events()
    }

    /// Appends the unread events to `events`, and releases their memory.
    pub fn take_events(&mut self, events: &mut Vec<Event>) {
        self.calls.take_events(events);
    }

    pub fn is_connected(&self) -> bool {
        self.pool.get_responsive_count() > 0
    }

    /// Keeps dialing until a gateway is connected or `deadline` passes, even without calls.
    pub fn request_connection(&mut self, deadline: Timestamp) {
        self.connect_deadline = self.connect_deadline.max(deadline);
    }

    /// Makes `poll_actions` close all connections, unless a call is unfinished. The next call redials.
    pub fn release_connections(&mut self) {
        self.is_released = true;
    }

    /// Returns whether the cluster permanently rejects this client. The driver then calls
    /// `abandon_calls` and stops.
    pub fn is_rejected(&self) -> bool {
        self.pool.is_rejected()
    }

    /// Ends every call as its deadline would. One that was never sent gets `refusal`.
    pub fn abandon_calls(&mut self, refusal: Refusal) {
        self.calls.abandon_calls(refusal);
    }

    pub fn handle_connected(&mut self, now: Timestamp, gateway: GatewayIndex) {
        self.pool.handle_connected(now, gateway);
        self.credits[gateway.to_index()] = CreditBalance::new(self.router.get_lanes().len());
        self.bindings[gateway.to_index()] = ConnectionBinding::default();
    }

    /// Reports a failed dial or a lost connection. `is_permanent` means that a redial will fail too.
    pub fn handle_disconnected(
        &mut self,
        now: Timestamp,
        gateway: GatewayIndex,
        is_permanent: bool,
    ) {
        self.pool.handle_failure(now, gateway, is_permanent);
        self.calls.requeue_attempts(gateway);
    }

    /// Reports whether a connection has unwritten bytes. While it has, calls stay in the core.
    pub fn handle_write_state(&mut self, gateway: GatewayIndex, is_blocked: bool) {
        self.pool.set_write_blocked(gateway, is_blocked);
    }

    pub fn handle_response(&mut self, now: Timestamp, gateway: GatewayIndex, response: Response) {
        let (statuses, results) = match response {
            Response::Answers { statuses, results } => (statuses, results),
            Response::CheckedAnswers { statuses, results, checksum } => {
                if !self.bindings[gateway.to_index()].verify_answers(&statuses, &results, checksum)
                {
                    return self.close_connection(now, gateway);
                }
                (statuses, results)
            }
            Response::Cutoff(cutoff) => {
                self.pool.record_probe_reply(gateway, cutoff);
                return self.flush_timer.record_cutoff(cutoff);
            }
            Response::Status(_) => return self.pool.handle_frame(now, gateway),
            Response::Receipt(_) => return self.pool.handle_receipt(now, gateway),
            Response::Credit(credit) => {
                if credit.refusal.is_some() {
                    self.rate_meter.reset_rate(now);
                }
                self.pool.handle_frame(now, gateway);
                self.pool.record_condition(gateway, credit);
                return self.credits[gateway.to_index()].update_credit(credit);
            }
            Response::LaneLimits(limits) => {
                let lanes = self.router.get_lanes();
                let limits = (limits.into_iter())
                    .filter_map(|(lane, bytes)| Some((lanes.binary_search(&lane).ok()?, bytes)));
                self.pool.handle_frame(now, gateway);
                return self.credits[gateway.to_index()].update_lane_limits(limits);
            }
            Response::Draining(is_draining) => {
                return self.pool.set_draining(now, gateway, is_draining);
            }
            Response::Error { .. }
            | Response::LookUp(_)
            | Response::Head(_)
            | Response::Snapshot(_)
            | Response::ProcessStatus(_)
            | Response::StageTimes(_)
            | Response::Frontiers(_)
            | Response::LaneBatches(_)
            | Response::ResultScrub { .. }
            | Response::IdExpiries(_)
            | Response::Control(_)
            | Response::RuleStatus(_)
            | Response::ClusterVersion(_)
            | Response::ReplicaList { .. }
            | Response::Revision(_)
            | Response::Query { .. }
            | Response::TailPing
            | Response::TailWaiting { .. }
            | Response::Transactions { .. } => {
                return self.close_connection(now, gateway);
            }
        };
        self.pool.handle_frame(now, gateway);
        if !statuses.is_empty() {
            self.pool.get_detector(gateway).finish_upload();
        }
        let has_positions = statuses.iter().any(|(_, status)| status.get_position().is_some());
        if has_positions {
            self.pool.record_position(gateway);
        }
        let is_result_due = results.is_empty() && self.calls.has_acknowledged_calls();
        self.result_wait_start = is_result_due.then(|| self.result_wait_start.unwrap_or(now));
        let lacks_results =
            self.result_wait_start.is_some_and(|start| start + RESULT_TIMEOUT <= now);
        if (has_positions && !lacks_results) || !results.is_empty() {
            if self.progress_timeout > PROGRESS_TIMEOUT_INITIAL {
                self.pool.end_avoidance();
            }
            (self.stall_start, self.progress_timeout) = (None, PROGRESS_TIMEOUT_INITIAL);
        }
        let jitter_factor = self.random.random_range(0.5..=1.0);
        let overdue_deadline = now + self.options.get_deadline().saturating_sub(OVERDUE_AGE);
        let retry = RetryPolicy {
            now,
            retry_refusals: self.options.retry_refusals,
            wait_for_results: self.options.wait_for_results,
            jitter_factor,
            overdue_deadline,
            resend_margin: self.get_resend_margin(),
        };
        for (attempt, status) in statuses {
            if matches!(status, SubmitStatus::Unknown | SubmitStatus::Refused(Refusal::Unavailable))
            {
                self.rate_meter.reset_rate(now);
            }
            self.calls.handle_status(attempt, status, retry);
        }
        for (attempt, result) in results {
            self.calls.handle_result(attempt, result);
        }
    }

    /// Returns when to call `handle_timeout`. Valid after `poll_actions`.
    pub fn get_next_timeout(&self) -> Option<Timestamp> {
        let timeouts = [
            self.flush_timer.get_flush_time(),
            self.stall_start.map(|start| start + self.progress_timeout),
            self.idle_probe_time,
            self.calls.get_next_timeout(),
            self.pool.get_next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.calls.handle_timeout(now);
        self.pool.detect_failures(now, &mut self.actions);
        while let Some(gateway) = self.pool.find_silent_gateway(now) {
            self.close_connection(now, gateway);
        }
        if self.stall_start.take_if(|start| *start + self.progress_timeout <= now).is_some()
            && self.pool.get_responsive_count() > 1
            && let Some(gateway) = self.pool.select_active(now)
        {
            self.close_connection(now, gateway);
            self.progress_timeout = (2 * self.progress_timeout).min(PROGRESS_TIMEOUT_MAX);
            self.pool.avoid_gateway(gateway);
        }
        if self.idle_probe_time.take_if(|time| *time <= now).is_some() {
            let gateways =
                self.pool.iter_responsive().filter(|&gateway| !self.pool.is_write_blocked(gateway));
            self.actions
                .extend(gateways.map(|gateway| Action::Send { gateway, request: Request::Status }));
        }
    }

    /// Appends what the driver must do now.
    pub fn poll_actions(&mut self, now: Timestamp, actions: &mut Vec<Action>) {
        actions.append(&mut self.actions);
        for gateway in self.pool.iter_responsive() {
            // The standby requests its credit in advance, so that a failover does not wait for it.
            if self.credits[gateway.to_index()].take_first_request() {
                let request = Request::Submit { tags: Vec::new(), batch: Batch::default() };
                actions.push(Action::Send { gateway, request });
            }
        }
        let may_wait = self.calls.has_flushed_calls() && !self.calls.has_large_frame();
        if self.calls.has_open_calls() && self.flush_timer.poll_flush(now, may_wait) {
            self.calls.seal_calls(now + self.options.get_deadline());
        }
        let probe_time = self.flush_timer.take_probe_time();
        let active = self.pool.select_active(now);
        if let Some(gateway) = active {
            self.connect_deadline = Timestamp(0);
            self.window_bytes = self.credits[gateway.to_index()].get_window_bytes();
            // Attempts stay on a suspected or degraded gateway for as long as no other one can take them.
            for index in self.pool.iter_indexes() {
                if self.pool.is_suspected(index) || self.pool.is_degraded(index, gateway) {
                    self.calls.requeue_attempts(index);
                }
            }
            if !self.pool.is_write_blocked(gateway) {
                self.send_calls(now, gateway, probe_time, actions);
            }
            self.refuse_held_calls(now, gateway);
        }
        if !self.calls.has_open_calls() {
            self.flush_timer.cancel_unused_flush(now, self.calls.has_flushed_calls());
        }
        let has_calls = self.has_unfinished_calls();
        self.stall_start = (has_calls && active.is_some()).then(|| self.stall_start.unwrap_or(now));
        let in_flight_counts = self.calls.get_in_flight_counts();
        let is_idle = active.is_some_and(|gateway| in_flight_counts[gateway.to_index()] == 0);
        self.idle_probe_time = (has_calls && is_idle)
            .then(|| self.idle_probe_time.unwrap_or(now + IDLE_PROBE_INTERVAL));
        self.pool.update_timers(now, in_flight_counts);
        let is_needed = has_calls || now < self.connect_deadline;
        self.is_released &= !is_needed;
        if self.is_released {
            self.pool.close_connections(now, actions);
        } else {
            self.pool.update_connections(now, is_needed, in_flight_counts, actions);
        }
    }

    /// Starts as many attempts as the credit allows, resends first. A probe follows the new calls of
    /// a flush that was planned for `probe_time`, and a large frame.
    fn send_calls(
        &mut self,
        now: Timestamp,
        active: GatewayIndex,
        probe_time: Option<Timestamp>,
        actions: &mut Vec<Action>,
    ) {
        let late_deadline = now + self.get_resend_margin();
        let send = &mut |gateway: GatewayIndex, mut request| {
            if let Request::CheckedSubmit { checksum, .. } = &mut request {
                *checksum = self.bindings[gateway.to_index()].bind_submit(*checksum);
            }
            actions.push(Action::Send { gateway, request });
        };
        let standby = self.pool.select_standby(active);
        let idle_gateways = [Some(active), standby].map(|gateway| {
            let index = gateway?.to_index();
            let is_idle = self.calls.get_in_flight_counts()[index] == 0;
            gateway.filter(|_| is_idle).zip(Some(self.credits[index].get_sent_bytes()))
        });
        self.calls.resend_calls((active, standby), &mut self.credits, late_deadline, send);
        self.calls.send_lane_calls(active, &mut self.credits[active.to_index()], send);
        let counts = self.calls.get_in_flight_counts();
        let alternative = standby.filter(|&standby| {
            self.rate_meter.is_large()
                && self.pool.is_equivalent(now, active, standby)
                && self.credits[standby.to_index()].get_refusal().is_none()
                && !self.credits[standby.to_index()].has_lane_limits()
                && counts[standby.to_index()] < counts[active.to_index()]
        });
        for gateway in alternative.into_iter().chain([active]) {
            let credit = &mut self.credits[gateway.to_index()];
            let byte_count = self.calls.send_new_calls(gateway, credit, send);
            self.rate_meter.record_bytes(now, byte_count);
            if byte_count >= probe_time.map_or(LARGE_FRAME_BYTES as u64, |_| 1) {
                let sent_at = probe_time.unwrap_or(now);
                self.pool.record_probe(gateway, sent_at);
                send(gateway, Request::CutoffProbe { sent_at });
            }
        }
        for (gateway, initial_bytes) in idle_gateways.into_iter().flatten() {
            let byte_count = self.credits[gateway.to_index()].get_sent_bytes() - initial_bytes;
            self.pool.get_detector(gateway).start_upload(byte_count);
        }
    }

    /// Refuses the new calls that must not wait for the credit of `active` any longer.
    fn refuse_held_calls(&mut self, now: Timestamp, active: GatewayIndex) {
        let (credit, deadline) = (&self.credits[active.to_index()], self.options.get_deadline());
        let find_deadline_max = |refusal| {
            let wait_max = match refusal {
                Some(Refusal::Busy) if !self.options.retry_refusals => BUSY_WAIT_MAX,
                Some(Refusal::RateLimited { .. }) if !self.options.retry_refusals => Duration::ZERO,
                // During an outage, only the gateway knows the refusal of each lane.
                Some(_) | None => deadline,
            };
            now + SEND_MARGIN.min(deadline / 2).max(deadline.saturating_sub(wait_max))
        };
        self.calls.refuse_lane_calls(find_deadline_max(Some(Refusal::Busy)));
        if credit.get_available_bytes() == 0 {
            let refusal = credit.get_refusal();
            let deadline_max = find_deadline_max(refusal);
            self.calls.refuse_unsent_calls(deadline_max, refusal.unwrap_or(Refusal::Busy));
        }
    }

    fn get_resend_margin(&self) -> Duration {
        RESEND_MARGIN.min(self.options.get_deadline() / 4)
    }

    fn close_connection(&mut self, now: Timestamp, gateway: GatewayIndex) {
        self.actions.push(Action::Close { gateway });
        self.handle_disconnected(now, gateway, false);
    }
}
