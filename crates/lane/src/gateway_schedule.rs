//! The ticks at which a lane node writes to each gateway.
//!
//! A gateway can use the admission result of a new ID only once the summary of its round arrives, so the
//! results of several rounds share one write. Periodic messages join such a write, and each gateway has
//! its own phase, so that no tick writes to all of them. Any choice of time is safe; see
//! `journal/packets-per-round.md`.

use std::time::Duration;

use lanecast_protocol::{
    AdmissionResult, ClusterConfig, DuplicateStatus, Endpoint, GatewayMessage, NodeConfig, NodeId,
    Outbox, Role, Round, SUBSCRIPTION_RENEWAL, Timestamp,
};

use crate::peer_monitor::convert_to_us;

/// The most rounds whose admission results share a write. Clients resend the attempts whose results a failed
/// leader still had.
const SHARED_ROUND_COUNT_MAX: u32 = 3;

/// The end of a round.
#[derive(Clone, Copy)]
pub struct Tick {
    pub time: Timestamp,
    pub ended_round: Round,
    pub next_time: Timestamp,
    /// The time until the gateways of this region can have the summary of `ended_round`, or zero if no
    /// admission result may wait.
    pub completion_time: Duration,
}

/// The periodic messages that are due for `gateway`.
pub struct Renewal {
    pub gateway: Endpoint,
    pub has_probe: bool,
}

struct GatewayQueue {
    gateway: Endpoint,
    is_local: bool,
    admission_results: Vec<GatewayMessage>,
    /// Whether `admission_results` must leave at the next tick.
    is_urgent: bool,
    /// The first tick at which the oldest of `admission_results` was not sent.
    deferred_at: Option<Timestamp>,
    /// How many of `admission_results` the last tick did not send.
    deferred_count: usize,
    next_renewal: Timestamp,
    renewal_count: u64,
    /// Whether a write has begun that the credit has yet to follow.
    is_credit_due: bool,
    /// Whether the last credit was under half of the gateway's share, so that each tick renews it.
    is_credit_low: bool,
    /// What the gateway has last reported about its requests. `None` below cluster version 4.
    forward_queue: Option<Duration>,
}

#[derive(Default)]
pub struct GatewaySchedule {
    round_duration: Duration,
    /// Nearest first.
    queues: Vec<GatewayQueue>,
    message_count: usize,
    /// The round that had ended at the last tick.
    ticked_round: Round,
}

/// Returns whether the gateway can use nothing in `message` before the summary of the current round.
fn has_only_new_ids(message: &GatewayMessage) -> bool {
    let is_new = |result: &AdmissionResult| {
        matches!(
            result,
            AdmissionResult::Pending { duplicate_status: DuplicateStatus::Original, .. }
        )
    };
    matches!(message, GatewayMessage::AdmissionResults { admission_results, .. }
        if admission_results.iter().all(is_new))
}

impl GatewaySchedule {
    /// Keeps one queue for each gateway of `config`.
    pub fn update_config(&mut self, config: &ClusterConfig, node: &NodeConfig) {
        self.round_duration = config.get_round_duration();
        let mut old_queues = std::mem::take(&mut self.queues);
        for gateway in config.rank_endpoints_for_node(Role::Gateway, node) {
            let is_local =
                config.get_region_index(gateway.node) == config.get_region_index(node.id);
            let old_index = old_queues.iter().position(|queue| queue.gateway == gateway);
            self.queues.push(match old_index {
                Some(index) => GatewayQueue { is_local, ..old_queues.swap_remove(index) },
                None => GatewayQueue {
                    gateway,
                    is_local,
                    admission_results: Vec::new(),
                    is_urgent: false,
                    deferred_at: None,
                    deferred_count: 0,
                    next_renewal: Timestamp(0),
                    renewal_count: 0,
                    is_credit_due: false,
                    is_credit_low: false,
                    forward_queue: None,
                },
            });
        }
        self.message_count = self.queues.iter().map(|queue| queue.admission_results.len()).sum();
    }

    pub fn iter_gateways(&self) -> impl Iterator<Item = Endpoint> {
        self.queues.iter().map(|queue| queue.gateway)
    }

    pub fn count_local_gateways(&self) -> usize {
        self.queues.iter().filter(|queue| queue.is_local).count()
    }

    pub fn record_forward_queue(&mut self, gateway: NodeId, delay_us: u32) {
        if let Some(queue) = self.queues.iter_mut().find(|queue| queue.gateway.node == gateway) {
            queue.forward_queue = Some(Duration::from_micros(delay_us.into()));
        }
    }

    pub fn find_forward_queue(&self, gateway: NodeId) -> Option<Duration> {
        self.queues.iter().find(|queue| queue.gateway.node == gateway)?.forward_queue
    }

    /// Calls `send` for each gateway whose credit is due. It returns whether that credit is low.
    pub fn renew_credit(&mut self, mut send: impl FnMut(Endpoint) -> bool) {
        for queue in &mut self.queues {
            if queue.admission_results.is_empty() && std::mem::take(&mut queue.is_credit_due) {
                queue.is_credit_low = send(queue.gateway);
            }
        }
    }

    /// Returns the number of queued messages.
    pub fn get_message_count(&self) -> usize {
        self.message_count
    }

    /// Queues `message` for a tick, unless the cluster file no longer has `gateway`.
    pub fn queue_admission_results(&mut self, gateway: NodeId, message: GatewayMessage) {
        if let Some(queue) = self.queues.iter_mut().find(|queue| queue.gateway.node == gateway) {
            // A gateway in another region may have the summary as soon as these results.
            queue.is_urgent |= !queue.is_local || !has_only_new_ids(&message);
            queue.admission_results.push(message);
            self.message_count += 1;
        }
    }

    pub fn send_all_results(&mut self, outbox: &mut Outbox) {
        for queue in &mut self.queues {
            queue.is_credit_due = true;
            queue.send_results(outbox);
        }
        self.message_count = 0;
    }

    /// Sends the admission results that are due at `tick`, and returns the renewals that are. A gateway in
    /// this region has one per `SUBSCRIPTION_RENEWAL`, and every second one has a probe. Any other
    /// gateway has only those, since it needs this node only after a failover.
    pub fn poll_tick(&mut self, tick: Tick, outbox: &mut Outbox) -> Vec<Renewal> {
        let (round_duration, gateway_count) = (self.round_duration, self.queues.len() as u64);
        // At least a round and a half remain for a late tick and for the transit.
        let wait_max = tick.completion_time.saturating_sub(round_duration * 3 / 2);
        let shared_count =
            SHARED_ROUND_COUNT_MAX.min(1 + wait_max.div_duration_f64(round_duration) as u32);
        let wait_max = round_duration * (shared_count - 1);
        let last_round = std::mem::replace(&mut self.ticked_round, tick.ended_round);
        let round_count = tick.ended_round.0.saturating_sub(last_round.0);
        let elapsed = round_duration * u32::try_from(round_count).unwrap_or(u32::MAX);
        let mut renewals = Vec::new();
        for (index, queue) in self.queues.iter_mut().enumerate() {
            queue.extend_slacks(elapsed);
            // All leaders write to one gateway in the same rounds, which costs it one wake-up.
            let is_turn = (tick.ended_round.0 + u64::from(queue.gateway.node.0))
                .is_multiple_of(shared_count.into());
            let deadline = queue.deferred_at.unwrap_or(tick.time) + wait_max + round_duration / 2;
            let is_due =
                is_turn || queue.is_urgent || queue.is_credit_low || tick.next_time > deadline;
            let lead = if queue.is_local && is_due { wait_max } else { Duration::ZERO };
            let is_renewal_due = tick.time + lead >= queue.next_renewal;
            if is_renewal_due {
                let interval = SUBSCRIPTION_RENEWAL * if queue.is_local { 1 } else { 2 };
                let time = queue.next_renewal.max(tick.time);
                queue.next_renewal = time.find_next_phase(interval, index as u64, gateway_count);
                let has_probe = !queue.is_local || queue.renewal_count.is_multiple_of(2);
                queue.renewal_count += 1;
                renewals.push(Renewal { gateway: queue.gateway, has_probe });
            }
            if is_due || is_renewal_due {
                queue.is_credit_due |=
                    is_renewal_due || queue.is_credit_low || !queue.admission_results.is_empty();
                self.message_count -= queue.admission_results.len();
                queue.send_results(outbox);
            } else if !queue.admission_results.is_empty() {
                queue.deferred_at.get_or_insert(tick.time);
                queue.deferred_count = queue.admission_results.len();
            }
        }
        renewals
    }
}

impl GatewayQueue {
    fn send_results(&mut self, outbox: &mut Outbox) {
        (self.is_urgent, self.deferred_at, self.deferred_count) = (false, None, 0);
        for message in self.admission_results.drain(..) {
            outbox.send_message(self.gateway, message);
        }
    }

    /// Adds `elapsed` to the slack of the deferred results, so that the gateway does not take their wait for a
    /// queue. It must be whole rounds, which leave the gateway's cutoff unchanged.
    fn extend_slacks(&mut self, elapsed: Duration) {
        for message in &mut self.admission_results[..self.deferred_count] {
            if let GatewayMessage::AdmissionResults { slack_us: Some(slack_us), .. } = message {
                *slack_us = slack_us.saturating_add(convert_to_us(elapsed));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{AdmissionChecksum, LogIndex, NodeMessage, Refusal, Term};

    use super::*;

    const ROUND_US: u64 = 8000;
    /// Gateways 0 to 11 are in the region of the lane node.
    const GATEWAY_COUNT: u16 = 36;
    const NEW_ID: AdmissionResult = build_pending(DuplicateStatus::Original);

    const fn build_pending(duplicate_status: DuplicateStatus) -> AdmissionResult {
        AdmissionResult::Pending { duplicate_status, term: Term(1), index: LogIndex(1), offset: 0 }
    }

    fn create_schedule() -> GatewaySchedule {
        let regions = ["east", "west"].map(String::from);
        let nodes = (0..GATEWAY_COUNT).map(|id| NodeConfig {
            id: NodeId(id),
            region: regions[usize::from(id >= 12)].clone(),
            roles: vec![Role::Lane, Role::Gateway],
            ..Default::default()
        });
        let config =
            ClusterConfig { nodes: nodes.collect(), regions: regions.into(), ..Default::default() };
        let mut schedule = GatewaySchedule::default();
        schedule.update_config(&config, &config.nodes[0]);
        schedule
    }

    fn build_tick(round: u64, completion_ms: u64) -> Tick {
        Tick {
            time: Timestamp(round * ROUND_US),
            ended_round: Round(round),
            next_time: Timestamp((round + 1) * ROUND_US),
            completion_time: Duration::from_millis(completion_ms),
        }
    }

    fn queue_result(schedule: &mut GatewaySchedule, gateway: u16, result: AdmissionResult) {
        let message = GatewayMessage::AdmissionResults {
            request_id: 0,
            admission_results: vec![NEW_ID, result],
            slack_us: Some(0),
            held_us: 0,
            round_trip_us: 0,
            append_queue_us: 0,
            checksum: AdmissionChecksum::from_results(0, &[NEW_ID, result]),
        };
        schedule.queue_admission_results(NodeId(gateway), message);
    }

    /// Returns the rounds for which each message that `tick` sends has been deferred, according to its slack.
    fn run_tick(schedule: &mut GatewaySchedule, tick: Tick) -> Vec<u64> {
        let mut outbox = Outbox::default();
        schedule.poll_tick(tick, &mut outbox);
        let counts = outbox.messages.into_iter().map(|(_, message)| match message {
            NodeMessage::Gateway(GatewayMessage::AdmissionResults { slack_us, .. }) => {
                u64::from(slack_us.unwrap()) / ROUND_US
            }
            _ => panic!("expected admission results, found {message:?}"),
        });
        counts.collect()
    }

    #[test]
    fn results_share_a_write_as_far_as_the_completion_time_allows() {
        for (completion_ms, expected) in
            [(0, &[0][..]), (19, &[0]), (20, &[1, 0]), (30, &[2, 1, 0]), (500, &[2, 1, 0])]
        {
            let mut schedule = create_schedule();
            run_tick(&mut schedule, build_tick(0, completion_ms));
            let writes = (1..=600).map(|round| {
                queue_result(&mut schedule, 6, NEW_ID);
                run_tick(&mut schedule, build_tick(round, completion_ms))
            });
            let writes = Vec::from_iter(writes.filter(|write| !write.is_empty()));
            assert_eq!(writes, vec![expected; 600 / expected.len()], "{completion_ms} ms");
            assert_eq!(schedule.get_message_count(), 0);
        }
    }

    #[test]
    fn results_that_a_gateway_can_use_earlier_leave_at_the_next_tick() {
        for (gateway, result, expected_count) in [
            (3, NEW_ID, 0),
            (15, NEW_ID, 1),
            (3, build_pending(DuplicateStatus::Duplicate), 1),
            (3, AdmissionResult::Refused(Refusal::Busy), 1),
        ] {
            let mut schedule = create_schedule();
            run_tick(&mut schedule, build_tick(0, 30));
            queue_result(&mut schedule, gateway, result);
            assert_eq!(run_tick(&mut schedule, build_tick(1, 30)).len(), expected_count);
        }
    }

    #[test]
    fn results_wait_for_no_tick_beyond_their_deadline() {
        let mut schedule = create_schedule();
        run_tick(&mut schedule, build_tick(0, 30));
        queue_result(&mut schedule, 3, NEW_ID);
        let idle_tick = Tick { next_time: Timestamp(4 * ROUND_US), ..build_tick(1, 30) };
        assert_eq!(run_tick(&mut schedule, idle_tick), [0]);

        // A late tick has passed over the gateway's turn.
        queue_result(&mut schedule, 3, NEW_ID);
        assert_eq!(run_tick(&mut schedule, build_tick(2, 30)), [0; 0]);
        assert_eq!(run_tick(&mut schedule, build_tick(4, 30)), [2]);
    }

    #[test]
    fn each_gateway_is_probed_five_times_per_second_and_few_at_one_tick() {
        let mut schedule = create_schedule();
        let mut probe_counts = [0_u32; GATEWAY_COUNT as usize];
        for round in 0..1275 {
            let renewals = schedule.poll_tick(build_tick(round, 30), &mut Outbox::default());
            if round >= 25 {
                let remote_count = renewals.iter().filter(|item| item.gateway.node.0 >= 12).count();
                assert!(remote_count <= 2, "round={round} remote_count={remote_count}");
                for renewal in renewals.iter().filter(|renewal| renewal.has_probe) {
                    probe_counts[usize::from(renewal.gateway.node.0)] += 1;
                }
            }
        }
        assert!(probe_counts.iter().all(|count| count.abs_diff(50) <= 1), "{probe_counts:?}");
    }
}
