//! Keeps trimming below the entries whose IDs a majority of each lane's members hold durably.
//!
//! A member that installs a checkpoint discards its log, and with it the IDs that its index does not
//! hold yet. Without this limit, two members could do so in turn and leave such IDs on one disk.

use std::collections::BTreeMap;

use lanecast_protocol::{
    ClusterConfig, Endpoint, LaneId, LogIndex, NodeId, NodeMessage, Outbox, Role, TrimLimits,
};

pub struct IdQuorum {
    node: NodeId,
    /// For each hosted lane, the latest report of each member.
    lanes: BTreeMap<LaneId, BTreeMap<NodeId, LogIndex>>,
}

impl IdQuorum {
    pub fn new(config: &ClusterConfig, node: NodeId) -> IdQuorum {
        let lanes = config.iter_lanes().filter(|(_, lane)| lane.members.contains(&node));
        let lanes = lanes
            .map(|(id, lane)| (id, lane.members.iter().map(|&it| (it, LogIndex(0))).collect()));
        IdQuorum { node, lanes: lanes.collect() }
    }

    /// A report replaces the last one of `member`, which may have lost its disk since.
    pub fn handle_report(&mut self, member: NodeId, indexes: &[(LaneId, LogIndex)]) {
        for (lane, index) in indexes {
            if let Some(known) = self.lanes.get_mut(lane).and_then(|lane| lane.get_mut(&member)) {
                *known = *index;
            }
        }
    }

    /// Records this node's own report, and sends each peer the part for the lanes that they share.
    pub fn publish_report(&mut self, indexes: &[(LaneId, LogIndex)], outbox: &mut Outbox) {
        self.handle_report(self.node, indexes);
        let mut reports = BTreeMap::<NodeId, Vec<_>>::new();
        for &(lane, index) in indexes {
            for &peer in self.lanes[&lane].keys().filter(|&&member| member != self.node) {
                reports.entry(peer).or_default().push((lane, index));
            }
        }
        for (node, indexes) in reports {
            outbox.send_message(
                Endpoint { node, role: Role::Lane },
                NodeMessage::IdIndexReport(indexes),
            );
        }
    }

    pub fn lower_limits(&self, limits: &mut TrimLimits) {
        for (lane, reports) in &self.lanes {
            let mut indexes: Vec<LogIndex> = reports.values().copied().collect();
            indexes.sort_unstable();
            let limit = &mut limits.last_indexes[lane.to_index()];
            *limit = indexes[(indexes.len() - 1) / 2].min(*limit);
        }
    }
}
