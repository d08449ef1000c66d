//! Measures how late this node is, and exchanges that with the other lane nodes.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use lanecast_protocol::DegradationCause::{Cpu, Disk, IdIndex, Receiving, Sending};
use lanecast_protocol::{HealthReport, NodeId, Outbox, Stage, Timestamp};

use super::LaneHost;
use crate::estimators::QueueTimer;
use crate::host_context::HostContext;
use crate::peer_monitor::convert_to_us;

/// A lateness of this length is a step of the clock. After a pause that long, the node has lost its lanes, which degrades it.
const CLOCK_STEP_MIN: Duration = Duration::from_secs(600);

/// Times the queues of this node's worker threads.
#[derive(Default)]
pub(super) struct WorkerTimers {
    writes: QueueTimer,
    lookups: QueueTimer,
    /// When each forward arrived whose lookup is outstanding. Lookups complete in order.
    lookup_start_times: VecDeque<Timestamp>,
    completed_lookup_count: u64,
}

impl WorkerTimers {
    pub fn start_lookup(&mut self, arrived_at: Timestamp) {
        self.lookup_start_times.push_back(arrived_at);
    }

    /// Returns the time since the forward of the oldest lookup arrived.
    pub fn finish_lookup(&mut self, now: Timestamp) -> Duration {
        self.completed_lookup_count += 1;
        now.duration_since(self.lookup_start_times.pop_front().expect("a lookup is outstanding"))
    }
}

impl LaneHost {
    pub(super) fn handle_health_report(
        &mut self,
        now: Timestamp,
        source: NodeId,
        report: HealthReport,
        outbox: &mut Outbox,
    ) {
        let context = &mut self.context;
        let age_us = context.clock_sync.read_clock_us(now).saturating_sub(report.clock_us);
        let one_way_delay = context.get_round_trip_to(source) / 2;
        let delay = Duration::from_micros(age_us).saturating_sub(one_way_delay);
        if !report.is_urgent && report.interval_us <= convert_to_us(context.ticks.get_interval()) {
            outbox.record_stage(Stage::PeerTransit, delay, 1);
        }
        if !report.is_urgent {
            let interval = Duration::from_micros(report.interval_us.into());
            self.input.record_report(now, source, delay, interval);
        }
        if let Some(echoed_stamp) = report.echoed_stamp {
            context.record_clock_sample(now, source, echoed_stamp, report.stamp.unix_ms);
        }
        context.peers.advance_clock(now, context.ticks.get_interval());
        context.peers.record_report(source, report, delay);
    }

    /// Updates the suspicions of peers if that is due, and starts the failovers that they call for.
    pub(super) fn poll_peers(&mut self, now: Timestamp, is_tick: bool, outbox: &mut Outbox) {
        let HostContext { peers, ticks, health, .. } = &mut self.context;
        peers.advance_clock(now, ticks.get_interval());
        if is_tick {
            let members = self.lanes.iter().map(|lane| lane.get_member());
            let leaders = members
                .filter(|member| !member.is_leader())
                .filter_map(|member| member.get_leader());
            peers.update_limits(&BTreeSet::from_iter(leaders));
        }
        let own_lateness = health.get_lateness().max(now.duration_since(ticks.get_next_tick()));
        if peers.update_suspicions(own_lateness) {
            self.lanes.iter_mut().for_each(|lane| lane.poll_leader(&self.context));
            if !is_tick {
                self.send_health_reports(now, false, outbox);
            }
        }
    }

    /// Compares this node's links with those of its peers.
    pub(super) fn poll_links(&mut self) {
        let HostContext { links, peers, order, config, .. } = &mut self.context;
        links.update_state(order.get_end().round, config, peers);
    }

    /// Records the lateness of the tick at `now`. Returns whether the gateways must be told.
    pub(super) fn update_health(&mut self, now: Timestamp) -> bool {
        let (context, timers) = (&self.context, &mut self.worker_timers);
        let submitted_count = context.record_count - context.wal_write.records.len() as u64;
        timers.writes.record_progress(now, submitted_count, context.synced_records.record_count);
        timers.lookups.record_progress(
            now,
            timers.completed_lookup_count + timers.lookup_start_times.len() as u64,
            timers.completed_lookup_count,
        );
        let discard_step = |time| if time < CLOCK_STEP_MIN { time } else { Duration::ZERO };
        let tick_lateness = discard_step(now.duration_since(context.ticks.get_next_tick()));
        let samples = [
            (tick_lateness, Cpu),
            (timers.writes.get_wait(), Disk),
            (timers.lookups.get_wait(), IdIndex),
            (context.peers.get_own_receiving_lateness(), Receiving),
            (context.peers.measure_own_sending_lateness(), Sending),
        ]
        .map(|(lateness, cause)| (discard_step(lateness), cause));
        let deposed_lanes = self.lanes.iter_mut().map(|lane| lane.take_deposition());
        let was_deposed = deposed_lanes.fold(false, |was_any, was_deposed| was_any | was_deposed);
        let HostContext { health, links, peers, .. } = &mut self.context;
        health.stutter.record_tick(now, tick_lateness, peers);
        // Its limits keep a starved node on time, so they extend its hold-off.
        let is_impaired =
            links.is_disconnected() || health.is_degraded() && self.input.is_limiting();
        health.record_tick(now, &samples, was_deposed, is_impaired, peers)
    }

    /// A node that may not vote yet reports nothing, so that its peers treat it as absent.
    pub(super) fn send_health_reports(
        &mut self,
        now: Timestamp,
        is_tick: bool,
        outbox: &mut Outbox,
    ) {
        if self.disk_check.is_some() {
            return;
        }
        let members = self.lanes.iter().map(|lane| lane.get_member());
        let members = members.filter(|member| !member.is_retired());
        let local_observer = self.context.peers.select_local_observer();
        // Reports between a leader and its followers share the writes of appends and replies. Without
        // a local observer, followers need each other's.
        let is_frequent = |node: NodeId| {
            members.clone().any(|member| {
                let is_follower = !member.is_leader() && member.get_leader().is_some();
                member.get_leader() == Some(node)
                    || member.is_leader() && local_observer == Some(node)
                    || (!is_follower || local_observer.is_none())
                        && member.iter_peers().any(|peer| peer == node)
            })
        };
        let sync_wait_us = convert_to_us(self.context.last_sync_wait);
        let HostContext {
            peers, health, ticks, clock_sync, wall_clock, links, order, config, ..
        } = &mut self.context;
        let led_members = members.clone().filter(|member| member.is_leader());
        let report = HealthReport {
            clock_us: clock_sync.read_clock_us(now),
            interval_us: convert_to_us(ticks.get_interval()),
            lateness_us: convert_to_us(health.get_reported_lateness()),
            mean_lateness_us: convert_to_us(health.get_mean_lateness()),
            overdue_percent: health.stutter.get_overdue_percent(),
            sync_wait_us,
            is_degraded: health.is_degraded(),
            is_catching_up: self.input.is_limiting()
                || self.lanes.iter().any(|lane| lane.is_catching_up()),
            complete_round: order.get_end().round,
            gateway_count: links.count_gateways(),
            gateway_region_mask: links.get_gateway_region_mask(),
            lacks_region: links.lacks_region(),
            is_disconnected: links.is_disconnected(),
            healthy_ms: health.get_healthy_time().map(|time| convert_to_us(time) / 1000),
            led_lanes: led_members.map(|member| member.get_lane()).collect(),
            stamp: wall_clock.build_stamp(now),
            is_clock_unconfirmed: wall_clock.is_unconfirmed(),
            ..HealthReport::default()
        };
        let is_follower_of = |node, leader_report: &HealthReport| {
            let mut lanes =
                leader_report.led_lanes.iter().filter_map(|lane| config.lanes.get(lane.to_index()));
            lanes.any(|lane| lane.members.contains(&node))
        };
        peers.send_reports(now, report, is_tick, is_frequent, is_follower_of, outbox);
    }
}
