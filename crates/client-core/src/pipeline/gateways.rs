//! Which gateways are dialed, which one is active and which are suspected.
//!
//! The pool keeps connections to the two best-ranked gateways that work. The active gateway is a
//! function of their states, so a return to a preferred gateway moves only new attempts and
//! resends nothing. While gateways fail, the pool dials the region with the fewest failures first, so
//! the time to leave a lost region does not depend on its size.

use std::time::Duration;

use lanecast_protocol::limits::CONGESTED_SILENCE;
use lanecast_protocol::{
    ClientId, ClusterConfig, Credit, Endpoint, Refusal, Request, Role, Timestamp,
};
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;

use super::failure_detector::FailureDetector;
use super::{Action, GatewayIndex, PROGRESS_TIMEOUT_INITIAL, RESULT_TIMEOUT};
use crate::ranking::{compute_dial_stagger, rank_by_distance};

/// One active connection and one standby.
const CONNECTION_COUNT: usize = 2;
/// The most connections to gateways that report an outage which do not count toward
/// `CONNECTION_COUNT`: enough to pass two regions, and a bound for an outage of the whole cluster.
const OUTAGE_CONNECTION_COUNT_MAX: usize = 2 * CONNECTION_COUNT;
/// A connection that stays silent for this long after it was suspected is closed.
const SILENT_CONNECTION_TIMEOUT: Duration = Duration::from_secs(3);
/// The interval between status requests to a suspected gateway. If its machine has restarted, only
/// new bytes make it reset the connection.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A connection is slow if the reply to a probe takes this long, besides the announced silence and the
/// round trip. The gateway replies by itself, so a stall of the order does not count.
const PROBE_DELAY_MAX: Duration = Duration::from_millis(100);
/// For this long after it was silent or slow, a gateway ranks last among those at its distance.
const HOLD_OFF_DURATION_MIN: Duration = Duration::from_secs(5);
const HOLD_OFF_DURATION_MAX: Duration = Duration::from_secs(160);
/// The longest random delay before a lost connection is replaced while another one works. It keeps
/// the TLS handshakes of all of a gateway's clients from coinciding with their resends.
const REPLACEMENT_DELAY_MAX: Duration = Duration::from_secs(1);
/// The upper bound of the first delay before a redial, which doubles with each failure.
const REDIAL_DELAY_INITIAL: Duration = Duration::from_millis(50);
const REDIAL_DELAY_MAX: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Disconnected {
        redial_time: Timestamp,
    },
    /// From `stagger_end`, the next gateway is dialed too.
    Dialing {
        stagger_end: Timestamp,
    },
    Responsive {
        hold_off_end: Timestamp,
    },
    Suspected {
        probe_time: Timestamp,
        close_time: Timestamp,
    },
}

#[derive(Debug)]
struct Gateway {
    endpoint: Endpoint,
    round_trip: Duration,
    region_index: usize,
    state: State,
    detector: FailureDetector,
    /// The failed dials and lost connections since the last frame.
    failure_count: u32,
    /// Whether the last dial failed for a reason that a retry cannot change.
    is_rejecting: bool,
    is_write_blocked: bool,
    /// Whether the current connection has asked for new attempts to use another gateway.
    is_draining: bool,
    /// What the credit of the current connection reports.
    has_outage: bool,
    is_slow: bool,
    /// The attempts in flight, and since when none of them has ended.
    in_flight_count: usize,
    wait_start: Timestamp,
    /// Whether that wait is too long. The gateway may receive no requests, or no results.
    is_overdue: bool,
    /// Whether another gateway has given a position since this one became overdue.
    is_overtaken: bool,
    /// It was closed for a lack of progress, and is redialed last until any gateway makes progress.
    is_avoided: bool,
    /// The length and the end of the latest hold-off.
    hold_off: (Duration, Timestamp),
    /// Whether the connection has replied to a cutoff probe. It does only once it knows the cutoff.
    has_probe_reply: bool,
    /// The times of the first and the last cutoff probe that no reply covers.
    unanswered_probes: Option<(Timestamp, Timestamp)>,
}

impl Gateway {
    /// Returns a key that is lower for a better gateway, if this one is responsive.
    fn get_rank(&self, now: Timestamp) -> Option<(bool, bool, Duration, bool, Timestamp)> {
        let State::Responsive { hold_off_end } = self.state else { return None };
        Some((
            self.has_outage,
            self.is_draining,
            self.round_trip,
            self.is_slow,
            hold_off_end.max(now),
        ))
    }

    /// Also ends a suspicion. The hold-off doubles if the previous one has ended only recently.
    fn start_hold_off(&mut self, now: Timestamp) {
        let (duration, end) = self.hold_off;
        let duration = match now {
            _ if now < end => duration,
            _ if now < end + 2 * duration => 2 * duration,
            _ => Duration::ZERO,
        };
        let duration = duration.clamp(HOLD_OFF_DURATION_MIN, HOLD_OFF_DURATION_MAX);
        self.hold_off = (duration, now + duration);
        self.state = State::Responsive { hold_off_end: now + duration };
    }

    /// Records that the client has closed a connection that it did not need.
    fn record_release(&mut self, now: Timestamp) {
        self.state = State::Disconnected { redial_time: now };
        self.is_write_blocked = false;
    }

    fn is_responsive(&self) -> bool {
        matches!(self.state, State::Responsive { .. })
    }

    /// Returns whether it answers, or has answered recently, but makes no progress.
    fn is_stalled(&self) -> bool {
        (self.is_responsive() && self.has_outage) || self.is_avoided
    }

    fn is_silent(&self, now: Timestamp) -> bool {
        match self.state {
            State::Dialing { stagger_end } => stagger_end <= now,
            State::Suspected { .. } => true,
            State::Disconnected { .. } | State::Responsive { .. } => false,
        }
    }
}

#[derive(Debug)]
pub(super) struct GatewayPool {
    /// In order of rank.
    gateways: Vec<Gateway>,
    /// No later gateway has ever been dialed, so each step can skip those.
    dialed_count: usize,
    region_count: usize,
    /// While a connection works, no dial starts before this time.
    replacement_time: Timestamp,
    /// The time at which `update_connections` has more to do.
    update_time: Option<Timestamp>,
    has_ever_connected: bool,
    random: Xoshiro256PlusPlus,
}

impl GatewayPool {
    pub fn new(
        config: &ClusterConfig,
        region: &str,
        client_id: ClientId,
        random: Xoshiro256PlusPlus,
    ) -> GatewayPool {
        let ranking = rank_by_distance(config, Role::Gateway, region, client_id);
        let find_region_index = |endpoint: Endpoint| {
            let node = config.find_node(endpoint.node)?;
            config.regions.iter().position(|region| *region == node.region)
        };
        let gateways = (ranking.into_iter())
            .map(|(endpoint, round_trip)| Gateway {
                endpoint,
                round_trip,
                region_index: find_region_index(endpoint).expect("a gateway has a region"),
                is_avoided: false,
                state: State::Disconnected { redial_time: Timestamp(0) },
                detector: FailureDetector::new(config.get_failure_timeout(), round_trip),
                failure_count: 0,
                is_rejecting: false,
                is_write_blocked: false,
                is_draining: false,
                has_outage: false,
                is_slow: false,
                in_flight_count: 0,
                wait_start: Timestamp(0),
                is_overdue: false,
                is_overtaken: false,
                hold_off: Default::default(),
                has_probe_reply: false,
                unanswered_probes: None,
            })
            .collect();
        GatewayPool {
            gateways,
            dialed_count: 0,
            region_count: config.regions.len(),
            replacement_time: Timestamp(0),
            update_time: None,
            has_ever_connected: false,
            random,
        }
    }

    pub fn get_count(&self) -> usize {
        self.gateways.len()
    }

    /// Returns the gateways through the last one that has ever been dialed.
    fn get_dialed(&self) -> &[Gateway] {
        &self.gateways[..self.dialed_count]
    }

    /// Iterates over the indexes of `get_dialed`.
    pub fn iter_indexes(&self) -> impl Iterator<Item = GatewayIndex> + use<> {
        (0..self.dialed_count).map(|index| GatewayIndex(index as u16))
    }

    fn iter_gateways(&self) -> impl Iterator<Item = (GatewayIndex, &Gateway)> {
        self.iter_indexes().zip(self.get_dialed())
    }

    pub fn iter_responsive(&self) -> impl Iterator<Item = GatewayIndex> {
        self.iter_gateways().filter(|(_, gateway)| gateway.is_responsive()).map(|(index, _)| index)
    }

    pub fn get_responsive_count(&self) -> usize {
        self.iter_responsive().count()
    }

    pub fn is_suspected(&self, gateway: GatewayIndex) -> bool {
        matches!(self.gateways[gateway.to_index()].state, State::Suspected { .. })
    }

    /// Returns whether `gateway` reports that it is slow or ends no attempt, and `active` does not. An outage
    /// that `active` reports may concern only results or other lanes, so it does not count once positions arrive.
    pub fn is_degraded(&self, gateway: GatewayIndex, active: GatewayIndex) -> bool {
        let [gateway, active] = [gateway, active].map(|index| &self.gateways[index.to_index()]);
        (gateway.is_draining && gateway.is_slow && !active.is_draining)
            || (gateway.is_overdue
                && !active.is_overdue
                && (!active.has_outage || gateway.is_overtaken))
    }

    /// Records that `source` has answered an attempt with a position.
    pub fn record_position(&mut self, source: GatewayIndex) {
        for (index, gateway) in self.gateways[..self.dialed_count].iter_mut().enumerate() {
            gateway.is_overtaken |= gateway.is_overdue && index != source.to_index();
        }
    }

    pub fn is_write_blocked(&self, gateway: GatewayIndex) -> bool {
        self.gateways[gateway.to_index()].is_write_blocked
    }

    pub fn set_write_blocked(&mut self, gateway: GatewayIndex, is_blocked: bool) {
        self.gateways[gateway.to_index()].is_write_blocked = is_blocked;
    }

    pub fn set_draining(&mut self, now: Timestamp, gateway: GatewayIndex, is_draining: bool) {
        self.gateways[gateway.to_index()].is_draining = is_draining;
        self.replacement_time = now + draw_delay(&mut self.random, REPLACEMENT_DELAY_MAX);
    }

    pub fn record_condition(&mut self, gateway: GatewayIndex, credit: Credit) {
        let gateway = &mut self.gateways[gateway.to_index()];
        gateway.has_outage =
            matches!(credit.refusal, Some(Refusal::Stalled | Refusal::Unavailable));
        gateway.is_slow = credit.is_slow;
        let is_congested = credit.refusal == Some(Refusal::Busy);
        gateway.detector.extra_delay =
            if is_congested { CONGESTED_SILENCE } else { Duration::ZERO };
    }

    /// Starts a hold-off of `gateway` if its connection is slow. Attempts in flight stay there.
    pub fn record_probe(&mut self, gateway: GatewayIndex, sent_at: Timestamp) {
        let gateway = &mut self.gateways[gateway.to_index()];
        let first_time = gateway.unanswered_probes.map_or(sent_at, |(first_time, _)| first_time);
        let delay_max = PROBE_DELAY_MAX + gateway.detector.extra_delay + gateway.round_trip;
        gateway.unanswered_probes = Some((first_time, sent_at));
        if gateway.has_probe_reply && sent_at > first_time + delay_max {
            gateway.start_hold_off(sent_at);
        }
    }

    /// `cutoff` is less than a round after the last probe that `gateway` has read.
    pub fn record_probe_reply(&mut self, gateway: GatewayIndex, cutoff: Timestamp) {
        let gateway = &mut self.gateways[gateway.to_index()];
        gateway.has_probe_reply = true;
        gateway.unanswered_probes = (gateway.unanswered_probes)
            .and_then(|(_, last_time)| (cutoff < last_time).then_some((cutoff, last_time)));
    }

    /// Returns the gateway that gets new attempts.
    pub fn select_active(&self, now: Timestamp) -> Option<GatewayIndex> {
        let keys = self
            .iter_gateways()
            .filter_map(|(index, gateway)| Some((gateway.get_rank(now)?, index)));
        keys.min().map(|(_, index)| index)
    }

    /// Returns whether the two gateways differ in rank only by the per-client rotation.
    pub fn is_equivalent(&self, now: Timestamp, first: GatewayIndex, second: GatewayIndex) -> bool {
        self.gateways[first.to_index()].get_rank(now)
            == self.gateways[second.to_index()].get_rank(now)
    }

    /// Returns the best-ranked gateway other than `active` that can take attempts.
    pub fn select_standby(&self, active: GatewayIndex) -> Option<GatewayIndex> {
        let mut others = self.iter_gateways().filter(|&(index, _)| index != active);
        others
            .find(|(_, gateway)| gateway.is_responsive() && !gateway.is_write_blocked)
            .map(|(index, _)| index)
    }

    /// Returns whether the cluster, not just one misconfigured node, rejects this client: most
    /// gateways do, or one does and no other has ever been reachable.
    pub fn is_rejected(&self) -> bool {
        let rejecting_count = self.gateways.iter().filter(|gateway| gateway.is_rejecting).count();
        let has_all_failed = !self.has_ever_connected
            && self.gateways.iter().all(|gateway| gateway.failure_count > 0);
        self.get_responsive_count() == 0
            && (2 * rejecting_count > self.gateways.len() || rejecting_count > 0 && has_all_failed)
    }

    pub fn handle_connected(&mut self, now: Timestamp, gateway: GatewayIndex) {
        self.has_ever_connected = true;
        let gateway = &mut self.gateways[gateway.to_index()];
        let hold_off_end =
            if gateway.failure_count > 0 { now + HOLD_OFF_DURATION_MIN } else { now };
        gateway.state = State::Responsive { hold_off_end };
        (gateway.is_rejecting, gateway.is_draining) = (false, false);
        (gateway.has_outage, gateway.is_slow) = (false, false);
        (gateway.has_probe_reply, gateway.unanswered_probes) = (false, None);
    }

    pub fn handle_frame(&mut self, now: Timestamp, gateway: GatewayIndex) {
        let gateway = &mut self.gateways[gateway.to_index()];
        gateway.detector.record_frame(now);
        gateway.failure_count = 0;
        if let State::Suspected { .. } = gateway.state {
            gateway.start_hold_off(now);
        }
    }

    pub fn get_detector(&mut self, gateway: GatewayIndex) -> &mut FailureDetector {
        &mut self.gateways[gateway.to_index()].detector
    }

    /// All connections share the client's link, so a receipt from one gateway concerns them all.
    pub fn handle_receipt(&mut self, now: Timestamp, gateway: GatewayIndex) {
        self.handle_frame(now, gateway);
        self.gateways.iter_mut().for_each(|gateway| gateway.detector.record_slow_link(now));
    }

    /// Records a failed dial or a lost connection.
    pub fn handle_failure(&mut self, now: Timestamp, gateway: GatewayIndex, is_permanent: bool) {
        let gateway = &mut self.gateways[gateway.to_index()];
        if gateway.is_responsive() {
            self.replacement_time = now + draw_delay(&mut self.random, REPLACEMENT_DELAY_MAX);
        }
        let delay =
            (REDIAL_DELAY_INITIAL * (1 << gateway.failure_count.min(8))).min(REDIAL_DELAY_MAX);
        gateway.state =
            State::Disconnected { redial_time: now + draw_delay(&mut self.random, delay) };
        gateway.failure_count = gateway.failure_count.saturating_add(1);
        gateway.is_rejecting = is_permanent;
        gateway.is_write_blocked = false;
        gateway.detector.stop_timer();
    }

    /// Lets other gateways replace the connection to `gateway`, until `end_avoidance`.
    pub fn avoid_gateway(&mut self, gateway: GatewayIndex) {
        self.gateways[gateway.to_index()].is_avoided = true;
    }

    pub fn end_avoidance(&mut self) {
        self.gateways.iter_mut().for_each(|gateway| gateway.is_avoided = false);
    }

    /// Suspects the gateways that have been silent for their timeout. Each is sent status
    /// requests, whose answers end the suspicion even if no attempt is outstanding any more.
    pub fn detect_failures(&mut self, now: Timestamp, actions: &mut Vec<Action>) {
        for (index, gateway) in self.iter_indexes().zip(&mut self.gateways) {
            if gateway.is_responsive() && gateway.detector.detect_failure(now) {
                gateway.state = State::Suspected {
                    probe_time: now,
                    close_time: now + SILENT_CONNECTION_TIMEOUT,
                };
                self.replacement_time = now + draw_delay(&mut self.random, REPLACEMENT_DELAY_MAX);
            }
            if let State::Suspected { probe_time, close_time } = &mut gateway.state
                && (*probe_time..*close_time).contains(&now)
            {
                *probe_time = now + PROBE_INTERVAL;
                actions.push(Action::Send { gateway: index, request: Request::Status });
            }
        }
    }

    /// Returns a suspected gateway whose connection is due to be closed.
    pub fn find_silent_gateway(&self, now: Timestamp) -> Option<GatewayIndex> {
        let is_silent = |gateway: &Gateway| matches!(gateway.state, State::Suspected { close_time, .. } if close_time <= now);
        self.iter_gateways().find(|(_, gateway)| is_silent(gateway)).map(|(index, _)| index)
    }

    /// Starts the timers of each responsive gateway that has attempts in flight.
    pub fn update_timers(&mut self, now: Timestamp, in_flight_counts: &[usize]) {
        let in_flight_counts = &in_flight_counts[..self.dialed_count];
        for (gateway, &in_flight_count) in self.gateways.iter_mut().zip(in_flight_counts) {
            let previous_count = std::mem::replace(&mut gateway.in_flight_count, in_flight_count);
            if previous_count == 0 || in_flight_count < previous_count {
                gateway.wait_start = now;
            }
            let timeout =
                if gateway.has_outage { PROGRESS_TIMEOUT_INITIAL } else { RESULT_TIMEOUT };
            gateway.is_overdue = now >= gateway.wait_start + timeout;
            gateway.is_overtaken &= gateway.is_overdue;
            match (gateway.is_responsive(), in_flight_count) {
                (true, 0) => gateway.detector.stop_timer(),
                (true, _) => gateway.detector.start_timer(now),
                (false, _) => {}
            }
        }
    }

    /// Returns the order in which gateways are considered for a connection, unless it is that of
    /// their ranks. Each pair of failing gateways moves the others of its region back.
    fn compute_dial_order(&self, now: Timestamp, has_active: bool) -> Option<Vec<GatewayIndex>> {
        if has_active && !self.get_dialed().iter().any(Gateway::is_stalled) {
            return None;
        }
        let mut failing_counts = vec![0; self.region_count];
        for gateway in &self.gateways {
            failing_counts[gateway.region_index] +=
                usize::from(gateway.is_stalled() || gateway.is_silent(now));
        }
        let mut order = Vec::from_iter((0..=u16::MAX).take(self.gateways.len()).map(GatewayIndex));
        order.sort_by_key(|index| match &self.gateways[index.to_index()] {
            gateway @ Gateway { state: State::Disconnected { .. }, .. } => (
                gateway.is_avoided,
                failing_counts[gateway.region_index] / CONNECTION_COUNT,
                if has_active { 0 } else { gateway.failure_count },
            ),
            _ => (false, 0, 0),
        });
        Some(order)
    }

    /// Dials gateways in order until `CONNECTION_COUNT` are responsive or connecting, and
    /// closes the unused connections beyond those. A failed gateway is redialed only if
    /// `is_needed`.
    pub fn update_connections(
        &mut self,
        now: Timestamp,
        is_needed: bool,
        in_flight_counts: &[usize],
        actions: &mut Vec<Action>,
    ) {
        let active = self.select_active(now);
        let earliest_dial_time = if active.is_some() { self.replacement_time } else { now };
        let order = self.compute_dial_order(now, active.is_some());
        let (mut responsive_count, mut dialing_count, mut outage_count) = (0, 0, 0);
        let mut update_time = None::<Timestamp>;
        let mut schedule_update = |time| update_time = Some(update_time.unwrap_or(time).min(time));
        for rank in (0..=u16::MAX).take(self.gateways.len()) {
            let index = order.as_ref().map_or(GatewayIndex(rank), |order| order[usize::from(rank)]);
            let needs_connection = responsive_count + dialing_count < CONNECTION_COUNT;
            if !needs_connection && index.to_index() >= self.dialed_count {
                continue;
            }
            let gateway = &mut self.gateways[index.to_index()];
            let may_dial = needs_connection && (is_needed || gateway.failure_count == 0);
            match gateway.state {
                State::Disconnected { redial_time } if may_dial => {
                    let dial_time = redial_time.max(earliest_dial_time);
                    if now < dial_time {
                        schedule_update(dial_time);
                        continue;
                    }
                    let stagger_end = now + compute_dial_stagger(gateway.round_trip);
                    gateway.state = State::Dialing { stagger_end };
                    self.dialed_count = self.dialed_count.max(index.to_index() + 1);
                    actions.push(Action::Dial { gateway: index, endpoint: gateway.endpoint });
                    schedule_update(stagger_end);
                    dialing_count += 1;
                }
                State::Dialing { stagger_end } if now < stagger_end => {
                    schedule_update(stagger_end);
                    dialing_count += 1;
                }
                // A draining gateway stays connected as a fallback, and so that it can report the
                // end of the drain.
                State::Responsive { .. } if gateway.is_draining => {}
                State::Responsive { .. }
                    if gateway.has_outage && outage_count < OUTAGE_CONNECTION_COUNT_MAX =>
                {
                    outage_count += 1;
                }
                State::Responsive { .. } => {
                    let is_unused =
                        active != Some(index) && in_flight_counts[index.to_index()] == 0;
                    if responsive_count >= CONNECTION_COUNT && is_unused {
                        gateway.record_release(now);
                        actions.push(Action::Close { gateway: index });
                    }
                    responsive_count += 1;
                }
                State::Suspected { probe_time, close_time } => {
                    // An idle client sets no timer for these deadlines.
                    schedule_update(probe_time.min(close_time).max(now + Duration::from_millis(1)))
                }
                State::Disconnected { .. } | State::Dialing { .. } => {}
            }
        }
        self.update_time = update_time.filter(|_| is_needed);
    }

    /// Closes all connections and dials, and counts that as no failure.
    pub fn close_connections(&mut self, now: Timestamp, actions: &mut Vec<Action>) {
        for (index, gateway) in (0..=u16::MAX).map(GatewayIndex).zip(&mut self.gateways) {
            if !matches!(gateway.state, State::Disconnected { .. }) {
                gateway.record_release(now);
                actions.push(Action::Close { gateway: index });
            }
        }
        self.update_time = None;
    }

    pub fn get_next_timeout(&self) -> Option<Timestamp> {
        let responsive_gateways =
            self.get_dialed().iter().filter(|gateway| gateway.is_responsive());
        let expiries =
            responsive_gateways.filter_map(|gateway| gateway.detector.get_next_timeout());
        expiries.chain(self.update_time).min()
    }
}

/// Returns a random delay from half of `delay_max` to `delay_max`.
fn draw_delay(random: &mut Xoshiro256PlusPlus, delay_max: Duration) -> Duration {
    delay_max.mul_f32(random.random_range(0.5..=1.0))
}
