//! What the replicas have reported, and whether a member has trimmed more than that allows.

use std::collections::BTreeMap;

use lanecast_protocol::{ClusterConfig, HistoryPolicy, LaneId, LogIndex, NodeId, Role};

use super::Oracle;
use crate::RareState;

pub(super) struct SnapshotReports {
    history: HistoryPolicy,
    /// The region of each replica.
    regions: BTreeMap<NodeId, usize>,
    /// By region with replicas, then by lane: the highest index that was ever reported.
    indexes: BTreeMap<usize, Vec<LogIndex>>,
}

impl SnapshotReports {
    pub fn new(config: &ClusterConfig) -> SnapshotReports {
        let replicas = config.nodes.iter().filter(|node| node.roles.contains(&Role::Replica));
        let regions: BTreeMap<_, _> =
            replicas.map(|node| (node.id, config.get_region_index(node.id))).collect();
        let indexes = regions.values().map(|&it| (it, vec![LogIndex(0); config.lanes.len()]));
        SnapshotReports { history: config.retention.history, indexes: indexes.collect(), regions }
    }

    pub fn observe_report(&mut self, replica: NodeId, indexes: &[LogIndex]) {
        let known = self.indexes.get_mut(&self.regions[&replica]).expect("the region has replicas");
        known.iter_mut().zip(indexes).for_each(|(known, &index)| *known = index.max(*known));
    }
}

impl Oracle {
    /// Checks a member's claim that it retains `lane` only from `first_index` on.
    pub fn check_first_index(&mut self, lane: LaneId, first_index: LogIndex) {
        let SnapshotReports { history, indexes, .. } = &self.snapshot_reports;
        let covering_count =
            indexes.values().filter(|it| it[lane.to_index()].next() >= first_index).count();
        require!(
            first_index == LogIndex(1)
                || (*history != HistoryPolicy::Keep && covering_count >= indexes.len().min(2)),
            "P7",
            "lane={lane} has first_index={first_index} with {history:?} and snapshots={indexes:?}"
        );
        let archived = self.archived_indexes.get(lane.to_index()).copied().unwrap_or_default();
        require!(
            *history != HistoryPolicy::Archive || first_index <= archived.next(),
            "the archive",
            "lane={lane} has first_index={first_index}, but the archive ends at index={archived}"
        );
        self.coverage.record_if(RareState::LogTrimmed, first_index > LogIndex(1));
    }
}
