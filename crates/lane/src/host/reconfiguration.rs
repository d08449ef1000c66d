//! Follows the revisions of the cluster file.

use std::sync::Arc;

use lanecast_protocol::{ClusterConfig, NodeConfig, Role, Timestamp};

use super::LaneHost;
use crate::consensus::Member;
use crate::lane::{Lane, configure_member};
use crate::limits::LaneLimits;

impl LaneHost {
    pub(super) fn update_config(&mut self, now: Timestamp, config: Arc<ClusterConfig>) {
        let Some(node) = config.find_node(self.node) else { return };
        self.clock.update_config(&config, node);
        self.context.config = config.clone();
        self.context.limits = LaneLimits::new(&config, node.id);
        self.context.order.update_config(&config, node, now);
        self.context.clock_sync.update_config(&config, node, now);
        self.maintenance.retention.update_config(&config);
        self.maintenance.id_quorum.update_config(&config);
        self.update_peers(node);
        self.lanes.iter_mut().for_each(|lane| lane.update_config(&config));
        self.unhosted_lanes.iter_mut().for_each(|(member, _)| configure_member(member, &config));
        if self.disk_check.is_none() {
            self.join_lanes(now);
        }
    }

    pub(super) fn update_peers(&mut self, node: &NodeConfig) {
        let config = &self.context.config;
        self.context.peers.update_config(config, node);
        self.gateways.update_config(config, node);
        self.local_peers = config.rank_endpoints_for_node(Role::Lane, node);
        self.context.wall_clock.update_config(config, node);
        let region = config.get_region_index(node.id);
        self.local_peers
            .retain(|peer| peer.node != node.id && config.get_region_index(peer.node) == region);
        self.disk_check.iter_mut().for_each(|check| check.update_config(config, node));
    }

    /// Becomes a learner in each lane that lists this node for the first time. Requires that the
    /// disk check has finished.
    pub(super) fn join_lanes(&mut self, now: Timestamp) {
        let (hosted_count, incarnation) =
            (self.lanes.len(), self.context.synced_records.incarnation);
        self.unhosted_lanes.iter_mut().for_each(|(member, _)| member.set_incarnation(incarnation));
        self.start_lanes(now, Member::is_listed);
        for lane in &mut self.lanes[hosted_count..] {
            tracing::info!(lane = %lane.get_member().get_lane(), "lane joined");
            lane.renew_identity(&mut self.context);
        }
    }

    pub(super) fn start_lanes(&mut self, now: Timestamp, is_selected: impl Fn(&Member) -> bool) {
        for (member, id_tracker) in
            self.unhosted_lanes.extract_if(.., |(member, _)| is_selected(member))
        {
            self.lane_indexes[member.get_lane().to_index()] = Some(self.lanes.len());
            self.lanes.push(Lane::new(&self.context.config, member, id_tracker, now));
        }
    }
}
