//! One record for each other lane node: what it reports about itself, and whether it is on time.
//!
//! A peer's lateness is that of its next report, against the round clock. Reports follow the appends
//! on their connection, so this one figure covers the peer's CPU, its link and the connection.
//!
//! Every limit follows the fleet and never one peer: a peer that stutters raises no timeout, and a
//! fleet that is slow everywhere suspects nobody. Times are on a [`DetectorClock`], which omits this
//! process's own pauses.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lanecast_protocol::{
    ClusterConfig, Endpoint, HealthReport, LaneId, LaneMessage, NodeConfig, NodeId, Outbox, Role,
    Timestamp,
};
use lanecast_timing::DetectorClock;

use crate::crash_history::CrashHistory;
use crate::estimators::select_common_value;
use crate::health::TRANSFER_LATENESS_FACTOR;
use crate::incident_history::IncidentHistory;

/// The timeout never rises above this, so that a failure is handled well within 2 s.
const TIMEOUT_MAX: Duration = Duration::from_millis(800);
/// This node's receiving lateness adds at most this, and at most `failure_timeout_ms`.
const TIMEOUT_EXTENSION_MAX: Duration = Duration::from_millis(100);
/// A gap of up to this many times the timeout is a stall, which can raise the timeout. A longer one is a failure.
const SHORT_GAP_FACTOR: u32 = 4;
/// The stalls of two peers raise the timeout to at most this many times `failure_timeout_ms`.
const STALL_TIMEOUT_FACTOR: u32 = 16;
/// The receiving lateness is at least the least delay of the last background reports of this many peers.
const BACKGROUND_SAMPLE_COUNT: usize = 3;
/// The time constants with which a peer's gap and the fleet's lateness are forgotten.
const GAP_DECAY_TIME: Duration = Duration::from_secs(60);
const LATENESS_DECAY_TIME: Duration = Duration::from_secs(8);
/// A gap above this many times `failure_timeout_ms` is forgotten sooner, since it would slow a later failover most.
const LONG_GAP_FACTOR: u32 = 8;
const LONG_GAP_DECAY_TIME: Duration = Duration::from_secs(2);
/// The interval between reports to a peer that gets none at each tick.
const BACKGROUND_INTERVAL: Duration = Duration::from_millis(250);
/// A leader measures its sending lateness only at healthy peers. A node therefore finds nobody late until this
/// long after its degradation, when that lateness has become part of the fleet's.
const RECOVERY_GRACE_PERIOD: Duration = Duration::from_secs(1);

/// Why a node suspects a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Suspicion {
    Silent,
    Late,
}

/// What supports a follower's suspicion of its leader, weakest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Confirmation {
    /// The leader is silent, has no other lane node in its region, and the follower hears another peer.
    OtherPeerHeard,
    /// A node in the leader's region reports the same suspicion.
    LocalObserver,
    /// Another member does. That report can take a one-way delay longer.
    Member,
}

#[derive(Default)]
struct Peer {
    region: usize,
    next_report_time: Timestamp,
    report: Option<HealthReport>,
    /// When the last report behind the appends arrived, how late, and the time until the next.
    reported_at: Timestamp,
    report_delay: Duration,
    report_interval: Duration,
    last_contact: Timestamp,
    /// The least of its lateness since it was last told of a rise.
    announced_lateness: Duration,
    /// The longest silence for which a failover was not worthwhile, decayed.
    short_gap: Duration,
    suspicion: Option<Suspicion>,
    crashes: CrashHistory,
}

impl Peer {
    /// Returns by how much its tick exceeds a round.
    fn get_idle_time(&self, round_duration: Duration) -> Duration {
        let interval = self.report_interval;
        interval.checked_sub(BACKGROUND_INTERVAL).unwrap_or(interval).saturating_sub(round_duration)
    }

    /// Returns when its next message is due.
    fn get_due_time(&self) -> Timestamp {
        (self.reported_at + self.report_interval).max(self.last_contact)
    }

    /// Returns the lateness of its next report, or zero unless it reports at each tick. A silent peer
    /// may be down, so its lateness stops growing after `timeout`.
    fn get_lateness(&self, time: Timestamp, timeout: Duration) -> Duration {
        let due_time = self.reported_at + self.report_interval;
        let overdue_time = time.min(self.last_contact + timeout).duration_since(due_time);
        if self.is_frequent() { self.report_delay + overdue_time } else { Duration::ZERO }
    }

    fn is_live(&self, time: Timestamp) -> bool {
        time < self.last_contact + TIMEOUT_MAX
    }

    fn is_frequent(&self) -> bool {
        !self.report_interval.is_zero() && self.report_interval < BACKGROUND_INTERVAL
    }

    /// Returns whether it is healthy and reports at each tick, so that it shows this node's lateness.
    fn is_reference(&self, time: Timestamp) -> bool {
        self.report.as_ref().is_some_and(|report| !report.is_degraded)
            && self.is_frequent()
            && time < self.last_contact + BACKGROUND_INTERVAL
    }
}

/// Returns whether a peer's `lateness` at its followers calls for a failover, if the others have `fleet_lateness`.
fn is_outlier(lateness: Duration, fleet_lateness: Duration, timeout_min: Duration) -> bool {
    let factor = if fleet_lateness > 2 * timeout_min { TRANSFER_LATENESS_FACTOR } else { 2 };
    lateness > 2 * timeout_min + factor * fleet_lateness
}

pub fn convert_to_us(duration: Duration) -> u32 {
    duration.as_micros().try_into().unwrap_or(u32::MAX)
}

pub struct PeerMonitor {
    clock: DetectorClock,
    round_duration: Duration,
    timeout_min: Duration,
    /// What this node's own observations call for, what those of most peers do, and what is in force.
    observed_timeout: Duration,
    fleet_timeout: Duration,
    timeout: Duration,
    /// The lateness that as many peers report as may be degraded.
    fleet_lateness: Duration,
    /// Its peak, capped like a short gap and decayed: nodes recover from an overload at different times.
    recent_fleet_lateness: Duration,
    /// The lateness that several peers have here, which is therefore this node's own.
    receiving_lateness: Duration,
    /// The part of it that those peers do not all report as their own.
    own_receiving_lateness: Duration,
    /// The last senders of reports that followed no appends, newest first, each with that report's delay.
    background_delays: Vec<(NodeId, Duration)>,
    peers: BTreeMap<NodeId, Peer>,
    incidents: IncidentHistory,
    /// The peers in this node's region, starting after this node.
    local_peers: Vec<NodeId>,
    /// No suspicion changes before this time, unless a message arrives.
    next_check: Timestamp,
    limits_updated_at: Timestamp,
    /// The last report to all peers.
    broadcast_report: HealthReport,
    /// No peer is late before this time.
    grace_period_end: Timestamp,
}

impl PeerMonitor {
    pub fn new(config: &ClusterConfig, now: Timestamp) -> PeerMonitor {
        let timeout = config.get_failure_timeout();
        PeerMonitor {
            clock: DetectorClock::new(now),
            round_duration: config.get_round_duration(),
            timeout_min: timeout,
            observed_timeout: timeout,
            fleet_timeout: timeout,
            timeout,
            fleet_lateness: Duration::ZERO,
            recent_fleet_lateness: Duration::ZERO,
            receiving_lateness: Duration::ZERO,
            own_receiving_lateness: Duration::ZERO,
            background_delays: Vec::new(),
            peers: BTreeMap::new(),
            incidents: IncidentHistory::default(),
            local_peers: Vec::new(),
            next_check: Timestamp(0),
            limits_updated_at: Timestamp(0),
            broadcast_report: HealthReport::default(),
            grace_period_end: Timestamp(0),
        }
    }

    /// Keeps one record for each lane node of `config` other than `node`.
    pub fn update_config(&mut self, config: &ClusterConfig, node: &NodeConfig) {
        let lane_nodes = config.nodes.iter().filter(|peer| peer.roles.contains(&Role::Lane));
        let mut lane_nodes = Vec::from_iter(lane_nodes.filter(|peer| peer.id != node.id));
        lane_nodes.sort_by_key(|peer| (peer.id < node.id, peer.id));
        self.local_peers = lane_nodes
            .iter()
            .filter(|peer| peer.region == node.region)
            .map(|peer| peer.id)
            .collect();
        let mut old_peers = std::mem::take(&mut self.peers);
        for peer in lane_nodes {
            let record = old_peers.remove(&peer.id).unwrap_or_default();
            self.peers.insert(peer.id, Peer { region: config.get_region_index(peer.id), ..record });
        }
    }

    pub fn advance_clock(&mut self, now: Timestamp, tick_interval: Duration) {
        self.clock.advance_to(now, tick_interval);
    }

    pub fn get_time(&self) -> Timestamp {
        self.clock.get_time()
    }

    /// Records any message from `source`.
    pub fn record_contact(&mut self, source: NodeId) {
        let (time, Some(peer)) = (self.clock.get_time(), self.peers.get_mut(&source)) else {
            return;
        };
        let gap = (time + self.round_duration).duration_since(peer.get_due_time());
        if gap < self.timeout * SHORT_GAP_FACTOR
            && peer.report.as_ref().is_some_and(|report| !report.is_degraded)
        {
            peer.short_gap = peer.short_gap.max(gap);
        }
        peer.last_contact = time;
        if peer.suspicion == Some(Suspicion::Silent) {
            self.next_check = time;
        }
    }

    /// Records a `report` that took `delay` longer than the one-way delay from `source`.
    pub fn record_report(&mut self, source: NodeId, report: HealthReport, delay: Duration) {
        self.record_contact(source);
        let (time, Some(peer)) = (self.clock.get_time(), self.peers.get_mut(&source)) else {
            return;
        };
        if !report.is_urgent {
            (peer.reported_at, peer.report_delay) = (time, delay);
            peer.report_interval = Duration::from_micros(report.interval_us.into());
            if !peer.is_frequent() {
                self.background_delays.retain(|&(node, _)| node != source);
                self.background_delays.insert(0, (source, delay));
                self.background_delays.truncate(BACKGROUND_SAMPLE_COUNT);
            }
        }
        let previous = peer.report.get_or_insert_default();
        if peer.suspicion.is_some() || previous.suspects != report.suspects {
            self.next_check = time;
        }
        // An urgent copy may have overtaken `report`. A greater lead is that of an earlier process.
        let lead = Duration::from_micros(previous.clock_us.saturating_sub(report.clock_us));
        if lead.is_zero() || lead > delay {
            peer.crashes.record_report(previous, &report);
            self.incidents.record_report(time, source, previous, &report);
            *previous = report;
        }
    }

    /// Derives the timeout and the threshold from all peers. Call it at each tick, with the nodes
    /// whose lanes this one follows.
    pub fn update_limits(&mut self, leaders: &BTreeSet<NodeId>) {
        let time = self.get_time();
        let elapsed = time.duration_since(std::mem::replace(&mut self.limits_updated_at, time));
        let decay_duration = |duration: Duration, decay_time| {
            duration.mul_f64(1.0 - elapsed.div_duration_f64(decay_time).min(1.0))
        };
        for peer in self.peers.values_mut() {
            let is_long = peer.short_gap > self.timeout_min * LONG_GAP_FACTOR;
            let decay_time = if is_long { LONG_GAP_DECAY_TIME } else { GAP_DECAY_TIME };
            peer.short_gap = decay_duration(peer.short_gap, decay_time);
        }
        let (majority_count, short_gap_max) =
            (self.peers.len() / 2 + 1, self.timeout_min * SHORT_GAP_FACTOR);
        let timeouts = self.peers.values().map(|peer| peer.short_gap * 3 / 2);
        self.observed_timeout = (select_common_value(timeouts.clone(), 2)
            .min(self.timeout_min * STALL_TIMEOUT_FACTOR))
        .max(select_common_value(timeouts, majority_count.max(2)))
        .min(TIMEOUT_MAX)
        .max(self.timeout_min);

        let live_peers = self.peers.values().filter(|peer| peer.is_live(time));
        let select_reported_value = |get_us: fn(&HealthReport) -> u32, count| {
            let reports = live_peers.clone().filter_map(|peer| peer.report.as_ref());
            select_common_value(
                reports.map(|report| Duration::from_micros(get_us(report).into())),
                count,
            )
        };
        // Followers with different timeouts would start failovers that the others do not complete.
        self.fleet_timeout = (select_reported_value(|report| report.timeout_us, majority_count))
            .min(TIMEOUT_MAX)
            .max(self.timeout_min);
        self.timeout = self.fleet_timeout.max(self.observed_timeout);
        let degraded_count_max = self.get_degraded_count_max();
        self.fleet_lateness =
            select_reported_value(|report| report.lateness_us, degraded_count_max);
        // A new process is late while it connects and sets its round clock.
        let get_lasting_us = |report: &HealthReport| match report.healthy_ms {
            None if !report.is_degraded => 0,
            _ => report.lateness_us,
        };
        self.recent_fleet_lateness =
            decay_duration(self.recent_fleet_lateness, LATENESS_DECAY_TIME)
                .max(select_reported_value(get_lasting_us, degraded_count_max).min(short_gap_max));
        self.receiving_lateness = self.measure_receiving_lateness(leaders);
        self.own_receiving_lateness = (self.receiving_lateness)
            .min(self.measure_unreported_lateness(leaders).max(self.measure_background_delay()));
        self.next_check = time;
    }

    /// Returns the lateness that most of `leaders` have here, or all peers. Two late followers prove nothing.
    fn measure_receiving_lateness(&self, leaders: &BTreeSet<NodeId>) -> Duration {
        let time = self.get_time();
        let references = self.peers.iter().filter(|(_, peer)| peer.is_reference(time));
        let latenesses =
            references.map(|(node, peer)| (node, peer.get_lateness(time, self.timeout_min)));
        let leader_latenesses = latenesses.clone().filter(|(node, _)| leaders.contains(node));
        let count = latenesses.clone().count();
        select_common_value(leader_latenesses.map(|pair| pair.1), (leaders.len() / 2 + 1).max(2))
            .max(select_common_value(latenesses.map(|pair| pair.1), count.max(2)))
            .max(self.measure_background_delay())
    }

    /// Returns the highest lateness of a peer that reports less than half of it as its own. Followers count only if
    /// there is a single leader.
    fn measure_unreported_lateness(&self, leaders: &BTreeSet<NodeId>) -> Duration {
        let time = self.get_time();
        let references = self.peers.iter().filter(|(node, peer)| {
            peer.is_reference(time) && (leaders.len() < 2 || leaders.contains(node))
        });
        let latenesses = references.filter_map(|(_, peer)| {
            let lateness = peer.get_lateness(time, self.timeout_min);
            (convert_to_us(lateness) / 2 > peer.report.as_ref()?.lateness_us).then_some(lateness)
        });
        latenesses.max().unwrap_or_default()
    }

    /// Returns the delay of all input, as in a queue that the connections share. A follower of a single leader has
    /// no other evidence that it is late itself.
    fn measure_background_delay(&self) -> Duration {
        let delays = self.background_delays.iter().filter(|(node, _)| {
            self.peers
                .get(node)
                .is_some_and(|peer| !peer.is_frequent() && peer.is_live(self.get_time()))
        });
        select_common_value(delays.map(|&(_, delay)| delay), BACKGROUND_SAMPLE_COUNT)
    }

    /// Updates the suspicions if that is due, and returns whether it was.
    pub fn update_suspicions(&mut self, own_lateness: Duration) -> bool {
        let time = self.get_time();
        if time < self.next_check {
            return false;
        }
        self.next_check = time + TIMEOUT_MAX;
        if self.broadcast_report.is_degraded {
            self.grace_period_end = time + RECOVERY_GRACE_PERIOD;
        }
        let extension = self.receiving_lateness.min(self.timeout_min).min(TIMEOUT_EXTENSION_MAX);
        let silence_max = (self.timeout + extension).saturating_sub(self.round_duration);
        let own_lateness = self.receiving_lateness.max(own_lateness);
        let late_peers = self.peers.iter().filter(|&(&node, peer)| {
            let lateness = peer.get_lateness(time, self.timeout_min);
            let excess = lateness.saturating_sub(2 * self.timeout_min);
            time >= self.grace_period_end
                && excess > self.timeout.max(2 * own_lateness)
                && is_outlier(lateness, self.compute_lateness_without(node), self.timeout_min)
        });
        let late_nodes = Vec::from_iter(late_peers.map(|(&node, _)| node));
        for (node, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.report.is_some()) {
            let deadline = peer.get_due_time() + silence_max;
            let suspicion = if time >= deadline {
                Some(Suspicion::Silent)
            } else {
                self.next_check = self.next_check.min(deadline);
                late_nodes.contains(node).then_some(Suspicion::Late)
            };
            if std::mem::replace(&mut peer.suspicion, suspicion) != suspicion {
                tracing::debug!(peer = %node, ?suspicion, timeout = ?self.timeout, "suspicion changed");
            }
        }
        true
    }

    /// Returns the fleet's lateness as it would be without `suspect`, which in a small cluster sets it alone.
    fn compute_lateness_without(&self, suspect: NodeId) -> Duration {
        let time = self.get_time();
        let others =
            self.peers.iter().filter(|(node, peer)| **node != suspect && peer.is_live(time));
        let reports = others.filter_map(|(_, peer)| peer.report.as_ref());
        let latenesses = reports.map(|report| Duration::from_micros(report.lateness_us.into()));
        select_common_value(latenesses, self.get_degraded_count_max())
            .max(self.recent_fleet_lateness)
    }

    pub fn get_time_to_next_check(&self) -> Duration {
        self.next_check.duration_since(self.get_time())
    }

    /// Completes `report` and sends it: to all peers if this node's state has changed, to those for which
    /// `is_follower_of(peer, suspect)` holds if a suspicion has, and if `is_tick`, to those for which `is_frequent` holds.
    pub fn send_reports(
        &mut self,
        now: Timestamp,
        mut report: HealthReport,
        is_tick: bool,
        is_frequent: impl Fn(NodeId) -> bool,
        is_follower_of: impl Fn(NodeId, &HealthReport) -> bool,
        outbox: &mut Outbox,
    ) {
        report.suspects =
            self.peers.keys().copied().filter(|&node| self.is_suspicion_credible(node)).collect();
        let old_suspects =
            std::mem::replace(&mut self.broadcast_report.suspects, report.suspects.clone());
        let changed_suspects = (old_suspects.iter().chain(&report.suspects))
            .filter(|node| old_suspects.contains(node) != report.suspects.contains(node));
        let changed_reports =
            Vec::from_iter(changed_suspects.filter_map(|&node| self.find_report(node)));
        let followers = self.peers.keys().copied().filter(|&node| {
            changed_reports.iter().any(|suspect_report| is_follower_of(node, suspect_report))
        });
        let followers = Vec::from_iter(followers);
        report.timeout_us = convert_to_us(self.observed_timeout);
        let (previous, time) = (&mut self.broadcast_report, self.clock.get_time());
        previous.lateness_us = previous.lateness_us.min(report.lateness_us);
        let has_changed = report.is_degraded != previous.is_degraded
            || report.is_catching_up != previous.is_catching_up
            || report.lateness_us - previous.lateness_us
                > convert_to_us(self.timeout_min / 2).max(previous.lateness_us / 2);
        let peer_count = self.peers.len() as u64;
        let peers = (0..)
            .zip(&mut self.peers)
            .filter(|(_, (node, _))| is_tick || has_changed || followers.contains(node));
        for (index, (&node, peer)) in peers {
            let has_changed = has_changed || followers.contains(&node);
            let delay = if is_frequent(node) { Duration::ZERO } else { BACKGROUND_INTERVAL };
            // A late sender must not learn that only from behind this node's own appends.
            let lateness = peer.get_lateness(time, self.timeout_min);
            let announced = peer.announced_lateness.min(lateness);
            let has_risen = lateness - announced > self.timeout_min.max(announced / 2)
                && lateness > 2 * self.receiving_lateness;
            peer.announced_lateness = if has_risen { lateness } else { announced };
            if has_changed || has_risen || delay.is_zero() || now >= peer.next_report_time {
                // Each peer has its own phase, so that no tick writes to all of them.
                peer.next_report_time = match delay.is_zero() {
                    true => now,
                    false => now.find_next_phase(delay, index, peer_count),
                };
                let report = HealthReport {
                    interval_us: report.interval_us + convert_to_us(delay),
                    receiver_lateness_us: convert_to_us(lateness),
                    echoed_stamp: peer.report.as_ref().map(|report| report.stamp),
                    ..report.clone()
                };
                let destination = Endpoint { node, role: Role::Lane };
                if (has_changed || has_risen) && delay.is_zero() {
                    let copy = HealthReport { is_urgent: true, ..report.clone() };
                    outbox.send_message(destination, LaneMessage::Health(copy));
                }
                outbox.send_message(destination, LaneMessage::Health(report));
            }
        }
        if has_changed {
            self.broadcast_report = report;
        }
    }

    /// Returns the silence after which a peer that ticks each round is suspected.
    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// Returns the timeout of most peers, which no lateness of this node's own input raises.
    pub fn get_fleet_timeout(&self) -> Duration {
        self.fleet_timeout
    }

    /// Returns `failure_timeout_ms`.
    pub fn get_timeout_min(&self) -> Duration {
        self.timeout_min
    }

    /// Returns the lateness above which a node stands out from the fleet. A degraded one has shed
    /// its load, so it must do better.
    pub fn get_lateness_threshold(&self, is_degraded: bool) -> Duration {
        match is_degraded {
            true => self.get_fleet_lateness().max(self.timeout_min / 3),
            false => (2 * self.get_fleet_lateness()).max(self.timeout_min),
        }
    }

    pub fn get_fleet_lateness(&self) -> Duration {
        self.fleet_lateness.max(self.recent_fleet_lateness)
    }

    pub fn get_own_receiving_lateness(&self) -> Duration {
        self.own_receiving_lateness
    }

    /// Returns the lateness that this node may have caused, or its peers: what it receives late, and what it sends late
    /// to two peers. One of those may be degraded, since this lateness can be the reason.
    pub fn measure_shared_lateness(&self) -> Duration {
        let time = self.get_time();
        let get_lateness = |peer: &Peer| {
            Duration::from_micros(
                peer.report.as_ref().map_or(0, |report| report.receiver_lateness_us.into()),
            )
        };
        let receivers = self.peers.values().filter(|peer| peer.is_live(time));
        let references = receivers.clone().filter(|peer| peer.is_reference(time));
        select_common_value(receivers.map(get_lateness), 2)
            .min(references.map(get_lateness).max().unwrap_or_default())
            .max(self.receiving_lateness)
    }

    /// Returns the lateness that this node has at two of its peers, less the `get_path_delay` of each.
    pub fn measure_sending_lateness(
        &self,
        get_path_delay: impl Fn(NodeId) -> Duration,
    ) -> Duration {
        let references = self.peers.iter().filter(|(_, peer)| peer.is_reference(self.get_time()));
        let latenesses = references.filter_map(|(&node, peer)| {
            let lateness = Duration::from_micros(peer.report.as_ref()?.receiver_lateness_us.into());
            Some(lateness.saturating_sub(get_path_delay(node)))
        });
        select_common_value(latenesses, 2)
    }

    /// Does what [`PeerMonitor::measure_sending_lateness`] does, less what each peer reports as its own lateness.
    pub fn measure_own_sending_lateness(&self) -> Duration {
        self.measure_sending_lateness(|node| {
            Duration::from_micros(
                self.find_report(node).map_or(0, |report| report.lateness_us.into()),
            )
        })
    }

    /// Returns the lateness of the connections to and from `node` together, or zero if it is silent.
    pub fn get_round_trip_lateness(&self, node: NodeId) -> Duration {
        let peer = self.peers.get(&node).filter(|peer| peer.suspicion != Some(Suspicion::Silent));
        peer.map_or(Duration::ZERO, |peer| {
            let sending_us = peer.report.as_ref().map_or(0, |report| report.receiver_lateness_us);
            peer.get_lateness(self.get_time(), self.timeout_min)
                + Duration::from_micros(sending_us.into())
        })
    }

    /// Returns by how much the connection from `node` is later than the one to it, unless it is silent.
    pub fn find_reply_queue(&self, node: NodeId) -> Option<Duration> {
        let sending_us = self.find_live_report(node)?.receiver_lateness_us;
        Some(
            self.peers[&node].report_delay.saturating_sub(Duration::from_micros(sending_us.into())),
        )
    }

    /// Returns how long the last completed sync of `node` waited, or zero if it is silent.
    pub fn get_sync_wait(&self, node: NodeId) -> Duration {
        let report = self.find_live_report(node);
        Duration::from_micros(report.map_or(0, |report| report.sync_wait_us.into()))
    }

    /// Returns the time since the last message from `node`.
    pub fn get_silence_duration(&self, node: NodeId) -> Duration {
        let last_contact = self.peers.get(&node).map(|peer| peer.last_contact);
        self.get_time().duration_since(last_contact.unwrap_or_default())
    }

    /// Returns the last report of `node`, unless it is silent.
    pub fn find_live_report(&self, node: NodeId) -> Option<&HealthReport> {
        self.find_report(node).filter(|_| self.find_suspicion(node) != Some(Suspicion::Silent))
    }

    /// Iterates over the last reports of the peers that are not silent, each with when it was sent at the
    /// earliest.
    pub fn iter_live_reports(&self) -> impl Iterator<Item = (Timestamp, &HealthReport)> {
        let peers = self.peers.values().filter(|peer| peer.suspicion != Some(Suspicion::Silent));
        peers.filter_map(|peer| {
            let sent_at_us =
                peer.reported_at.0.saturating_sub(peer.report_delay.as_micros() as u64);
            Some((Timestamp(sent_at_us), peer.report.as_ref()?))
        })
    }

    /// Returns whether this node suspects `node`, and the cause is not its own input: it suspects no majority, and
    /// has heard another peer well within the silence of `node`.
    pub fn is_suspicion_credible(&self, node: NodeId) -> bool {
        let Some(suspect) = self.peers.get(&node).filter(|peer| peer.suspicion.is_some()) else {
            return false;
        };
        let suspect_count = self.peers.values().filter(|peer| peer.suspicion.is_some()).count();
        let time =
            suspect.last_contact + suspect.get_idle_time(self.round_duration) + self.timeout / 2;
        2 * suspect_count <= self.peers.len()
            && (suspect.suspicion == Some(Suspicion::Late)
                || self.peers.values().any(|peer| peer.last_contact >= time))
    }

    /// Returns the peer in this node's region that is to notice its failure before any follower can.
    pub fn select_local_observer(&self) -> Option<NodeId> {
        let nodes = self.local_peers.iter().copied();
        nodes.min_by_key(|&node| (self.find_suspicion(node).is_some(), self.is_degraded(node)))
    }

    /// A peer that has never reported is silent.
    pub fn find_suspicion(&self, node: NodeId) -> Option<Suspicion> {
        let peer = self.peers.get(&node).filter(|peer| peer.report.is_some());
        peer.map_or(Some(Suspicion::Silent), |peer| peer.suspicion)
    }

    pub fn find_report(&self, node: NodeId) -> Option<&HealthReport> {
        self.peers.get(&node)?.report.as_ref()
    }

    /// Returns for how long `node` has been healthy, beyond the delays for its recent crashes and for the fleet's
    /// recent incidents.
    pub fn find_healthy_ms(&self, node: NodeId) -> Option<u32> {
        let peer = self.peers.get(&node)?;
        let fleet_delay_ms = self.incidents.compute_return_delay_ms(self.get_time());
        peer.report
            .as_ref()?
            .healthy_ms?
            .checked_sub(peer.crashes.get_return_delay_ms().max(fleet_delay_ms))
    }

    /// Returns whether at least half of the nodes to which this one's clients would move are better than
    /// this degraded one, whose mean lateness is `mean_lateness`.
    pub fn has_better_gateways(&self, mean_lateness: Duration) -> bool {
        let peers = self.peers.iter().filter(|(node, peer)| {
            peer.is_live(self.get_time())
                && (self.local_peers.is_empty() || self.local_peers.contains(node))
        });
        let votes = peers.filter_map(|(_, peer)| peer.report.as_ref()).map(|report| {
            let is_better =
                !report.is_degraded || report.mean_lateness_us < convert_to_us(mean_lateness) / 2;
            if is_better { 1 } else { -1 }
        });
        votes.sum::<i32>() >= 0
    }

    /// Returns what this node has last told its peers, which must select the same successors as it does.
    pub fn is_own_node_catching_up(&self) -> bool {
        self.broadcast_report.is_catching_up
    }

    pub fn is_catching_up(&self, node: NodeId) -> bool {
        self.find_live_report(node).is_some_and(|report| report.is_catching_up)
    }

    pub fn is_degraded(&self, node: NodeId) -> bool {
        self.find_report(node).is_some_and(|report| report.is_degraded)
    }

    /// Returns whether `node` reports that it does not lead `lane`, a timeout after `last_contact`
    /// as its leader. An earlier report may be older than its election.
    pub fn has_left_lane(&self, node: NodeId, lane: LaneId, last_contact: Timestamp) -> bool {
        self.peers.get(&node).is_some_and(|peer| {
            peer.reported_at
                >= last_contact + self.timeout + peer.get_idle_time(self.round_duration)
                && peer.report.as_ref().is_some_and(|report| !report.led_lanes.contains(&lane))
        })
    }

    /// Returns the best evidence that this node's suspicion of `node`, which leads a lane of `members`, is right.
    pub fn find_confirmation(&self, node: NodeId, members: &[NodeId]) -> Option<Confirmation> {
        let Some(suspect) = self.peers.get(&node) else { return Some(Confirmation::Member) };
        if suspect.report.is_some() && !self.is_suspicion_credible(node) {
            return None;
        }
        let others = self.peers.iter().filter(|(other, _)| **other != node);
        let observers = others.clone().filter(|(_, peer)| {
            peer.suspicion != Some(Suspicion::Silent)
                && peer.report.as_ref().is_some_and(|report| report.suspects.contains(&node))
        });
        let confirmations = observers.filter_map(|(other, peer)| match members.contains(other) {
            true => Some(Confirmation::Member),
            false => (peer.region == suspect.region).then_some(Confirmation::LocalObserver),
        });
        let has_local_observer = self.local_peers.contains(&node)
            || others.clone().any(|(_, peer)| peer.region == suspect.region);
        let time = suspect.last_contact + suspect.get_idle_time(self.round_duration) + self.timeout;
        let is_other_heard =
            others.clone().any(|(_, peer)| peer.last_contact + self.round_duration >= time);
        let is_sole_observer =
            !has_local_observer && suspect.suspicion == Some(Suspicion::Silent) && is_other_heard;
        confirmations.max().or(is_sole_observer.then_some(Confirmation::OtherPeerHeard))
    }

    /// Returns whether a third of the lane nodes are overloaded.
    pub fn is_fleet_late(&self) -> bool {
        self.get_fleet_lateness() > 2 * self.timeout_min
    }

    /// Returns whether over two thirds of the lane nodes have been on time for the last second.
    pub fn is_fleet_on_time(&self) -> bool {
        self.fleet_lateness <= self.timeout_min
    }

    fn get_degraded_count_max(&self) -> usize {
        ((self.peers.len() + 1) / 3).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peer_that_dies_while_degraded_does_not_make_the_fleet_slow() {
        let config = ClusterConfig::default();
        let mut monitor = PeerMonitor::new(&config, Timestamp(0));
        monitor.peers.extend([2, 3].map(|id| (NodeId(id), Peer::default())));
        let report =
            HealthReport { is_degraded: true, lateness_us: 500_000, ..HealthReport::default() };
        monitor.record_report(NodeId(2), report, Duration::ZERO);
        monitor.update_limits(&BTreeSet::new());
        assert!(monitor.is_fleet_late());
        assert!(!monitor.has_better_gateways(Duration::ZERO));
        let tick_interval = Duration::from_millis(8);
        for tick in 1..=1000 {
            monitor.advance_clock(Timestamp(0) + tick * tick_interval, tick_interval);
            monitor.update_limits(&BTreeSet::new());
            if tick == 125 {
                assert!(
                    monitor.fleet_lateness.is_zero() && monitor.has_better_gateways(Duration::ZERO)
                );
            }
        }
        // The peak decays with `LATENESS_DECAY_TIME`.
        assert!(!monitor.is_fleet_late());
    }
}
