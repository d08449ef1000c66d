//! The round trips between one aggregator and the lane nodes, by region.

use std::collections::BTreeMap;

use lanecast_protocol::{ClusterConfig, NodeId};

pub struct RoundTripTable {
    region_indexes: BTreeMap<NodeId, usize>,
    /// Per region, the last report of each of its nodes, in ascending order of microseconds.
    reports: Vec<Vec<(u64, NodeId)>>,
}

impl RoundTripTable {
    pub fn new(config: &ClusterConfig) -> RoundTripTable {
        let nodes = config.nodes.iter();
        RoundTripTable {
            region_indexes: nodes.map(|node| (node.id, config.get_region_index(node.id))).collect(),
            reports: vec![Vec::new(); config.regions.len()],
        }
    }

    pub fn record_round_trip(&mut self, node: NodeId, round_trip_us: Option<u64>) {
        if let (Some(&index), Some(round_trip_us)) = (self.region_indexes.get(&node), round_trip_us)
        {
            let reports = &mut self.reports[index];
            reports.retain(|report| report.1 != node);
            reports.insert(
                reports.partition_point(|&(reported_us, _)| reported_us < round_trip_us),
                (round_trip_us, node),
            );
        }
    }

    /// Returns the median of the region of `node`.
    pub fn find_median(&self, node: NodeId) -> Option<u64> {
        select_median(&self.reports[*self.region_indexes.get(&node)?])
    }

    /// Returns each region's median, which one node with a wrong clock rate cannot move.
    pub fn list_medians(&self) -> Vec<Option<u64>> {
        self.reports.iter().map(|reports| select_median(reports)).collect()
    }
}

fn select_median(reports: &[(u64, NodeId)]) -> Option<u64> {
    Some(reports.get(reports.len() / 2)?.0)
}
