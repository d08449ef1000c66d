//! Exchanges the demands of leaders and the limits of starved followers. See `docs/failover.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{
    AppendDemand, Endpoint, LaneId, LaneMessage, NodeId, Outbox, Role, Round, Timestamp,
};

use super::LaneHost;
use crate::estimators::select_common_value;
use crate::input_controller::{FollowedLane, Leader};
use crate::lane::Lane;

/// A starved node passes entries on to its readers this late. They then leave for another member, and still get
/// every entry if they reach none.
const FEED_DELAY: Duration = Duration::from_secs(1);
const LIMIT_BROADCAST_INTERVAL: Duration = Duration::from_millis(200);

/// Sends each node of `items` one message with its values.
fn send_grouped<T>(
    items: impl Iterator<Item = (NodeId, Option<T>)>,
    build_message: fn(Vec<T>) -> LaneMessage,
    outbox: &mut Outbox,
) {
    let mut groups = BTreeMap::<NodeId, Vec<T>>::new();
    items.for_each(|(node, value)| groups.entry(node).or_default().extend(value));
    for (node, values) in groups {
        outbox.send_message(Endpoint { node, role: Role::Lane }, build_message(values));
    }
}

impl LaneHost {
    /// Call it once per tick, before the round's entries are sent.
    pub(super) fn divide_ingress(
        &mut self,
        now: Timestamp,
        ended_round: Round,
        outbox: &mut Outbox,
    ) {
        self.lanes.iter_mut().for_each(|lane| lane.pace_followers(now, &self.context));
        if self.input.is_update_due(now) {
            let lanes =
                self.lanes.iter().filter(|lane| !lane.is_late_at_healthy_peer(&self.context));
            let demands = lanes.flat_map(|lane| {
                let id = lane.get_member().get_lane();
                lane.pacer.iter_demands().map(move |(node, demand)| (node, Some((id, demand))))
            });
            send_grouped(demands, LaneMessage::AppendDemands, outbox);
            let ambient_delay = self.measure_ambient_delay();
            self.send_limits(now, ambient_delay, outbox);
            self.update_feed_delay(ambient_delay);
        }
        let delay_count = FEED_DELAY.div_duration_f64(self.context.config.get_round_duration());
        let last_round = Round(ended_round.0.saturating_sub(delay_count as u64));
        for lane in &mut self.lanes {
            lane.limit_feeds(self.is_delaying_feeds.then_some(last_round), &self.context);
        }
    }

    /// Other members than a lane's leader get its limits too, but rarely. A new leader thus starts with them.
    fn send_limits(&mut self, now: Timestamp, ambient_delay: Duration, outbox: &mut Outbox) {
        let followed = self.lanes.iter().filter_map(|lane| self.describe_input(lane)).collect();
        let is_degraded = self.context.health.is_degraded();
        let Some(limits) = self.input.update_limits(now, followed, ambient_delay, is_degraded)
        else {
            return;
        };
        let is_for_all = now >= self.next_limit_broadcast;
        if is_for_all {
            self.next_limit_broadcast = now + LIMIT_BROADCAST_INTERVAL;
        }
        let is_due = |node| {
            is_for_all || self.iter_members().any(|member| member.get_leader() == Some(node))
        };
        let items = self.iter_members().flat_map(|member| {
            let limit = limits.get(&member.get_lane()).map(|&limit| (member.get_lane(), limit));
            member.iter_peers().filter(|&node| is_due(node)).map(move |node| (node, limit))
        });
        send_grouped(items, LaneMessage::AppendLimits, outbox);
    }

    /// A degraded node whose connections have queued delays its feeds until it is healthy, since its readers may
    /// have been the cause.
    fn update_feed_delay(&mut self, ambient_delay: Duration) {
        let peers = &self.context.peers;
        let sending_lateness = peers.measure_sending_lateness(|node| self.get_path_rise(node) / 2);
        let has_queue = sending_lateness > 2 * peers.get_timeout_min() + ambient_delay;
        self.is_delaying_feeds = self.input.is_limiting()
            || self.context.health.is_degraded() && (self.is_delaying_feeds || has_queue);
    }

    /// Returns `None` unless this node is a follower in `lane`.
    fn describe_input(&self, lane: &Lane) -> Option<FollowedLane> {
        let (member, peers) = (lane.get_member(), &self.context.peers);
        let leader = member.get_leader().and_then(|node| {
            let report = peers.find_report(node)?;
            Some(Leader {
                node,
                is_starved: report.is_degraded || report.is_catching_up,
                is_silent: peers.find_live_report(node).is_none(),
                lateness: Duration::from_micros(report.lateness_us.into()),
                path_rise: self.get_path_rise(node),
            })
        });
        let backlog_count = lane.count_backlog_entries();
        (!member.is_leader() && !lane.is_dormant()).then(|| FollowedLane {
            lane: member.get_lane(),
            leader,
            backlog_count,
        })
    }

    /// Returns the queue that the jitter of most lane nodes explains, or their overload.
    fn measure_ambient_delay(&self) -> Duration {
        let peers = &self.context.peers;
        let latenesses = (peers.iter_live_reports())
            .map(|(_, report)| Duration::from_micros(report.lateness_us.into()));
        let count = peers.iter_live_reports().count().div_ceil(2).max(1);
        let lateness = select_common_value(latenesses, count);
        lateness / 3 + 2 * lateness.saturating_sub(peers.get_timeout_min())
    }

    pub(super) fn handle_append_demands(
        &mut self,
        now: Timestamp,
        leader: NodeId,
        demands: Vec<(LaneId, AppendDemand)>,
    ) {
        for (id, demand) in demands {
            if self.find_lane(id).is_some_and(|lane| lane.get_member().get_leader() == Some(leader))
            {
                self.input.record_demand(now, id, demand);
            }
        }
    }

    pub(super) fn handle_append_limits(
        &mut self,
        now: Timestamp,
        follower: NodeId,
        limits: Vec<(LaneId, u64)>,
    ) {
        let limits = BTreeMap::from_iter(limits);
        for lane in &mut self.lanes {
            let limit = limits.get(&lane.get_member().get_lane());
            lane.pacer.set_limit(now, follower, limit.copied());
        }
    }
}
