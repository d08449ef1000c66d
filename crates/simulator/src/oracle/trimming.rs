//! What the replicas have reported, and whether a member has trimmed more than that allows.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use lanecast_archive::{ObjectHash, Segment};
use lanecast_protocol::{ClusterConfig, HistoryPolicy, LaneId, LogIndex, NodeId, Role};

use super::Oracle;
use crate::RareState;

#[derive(Clone)]
pub(super) struct SnapshotReports {
    history: HistoryPolicy,
    /// The region of each replica.
    regions: BTreeMap<NodeId, usize>,
    /// By region with replicas, then by lane: the highest index that was ever reported.
    indexes: BTreeMap<usize, Vec<LogIndex>>,
    /// The regions whose snapshots trimming requires, in the revision that requires the fewest.
    required_region_count: usize,
}

impl SnapshotReports {
    pub fn new(config: &ClusterConfig) -> SnapshotReports {
        let (history, (regions, indexes)) = (config.retention.history, Default::default());
        let mut reports = SnapshotReports { history, regions, indexes, required_region_count: 2 };
        reports.add_replicas(config);
        reports
    }

    pub fn add_replicas(&mut self, config: &ClusterConfig) {
        let mut regions = BTreeSet::new();
        for node in config.nodes.iter().filter(|node| node.roles.contains(&Role::Replica)) {
            let region = config.get_region_index(node.id);
            regions.insert(region);
            self.regions.insert(node.id, region);
            self.indexes.entry(region).or_insert_with(|| vec![LogIndex(0); config.lanes.len()]);
        }
        self.required_region_count = self.required_region_count.min(regions.len());
    }

    pub fn observe_report(&mut self, replica: NodeId, indexes: &[LogIndex]) {
        let known = self.indexes.get_mut(&self.regions[&replica]).expect("the region has replicas");
        known.iter_mut().zip(indexes).for_each(|(known, &index)| *known = index.max(*known));
    }
}

#[derive(Clone)]
pub(super) struct UnreadSegment {
    hash: ObjectHash,
    /// The end of the previous segment in each lane.
    start_indexes: Vec<LogIndex>,
    /// The regions that have read its blocks.
    regions: BTreeSet<usize>,
}

impl Oracle {
    /// Requires that `archived_indexes` are still those of the previous segment.
    pub(super) fn observe_segment(&mut self, segment: &Segment) {
        let (start_indexes, regions) = (self.archived_indexes.clone(), BTreeSet::new());
        let unread = UnreadSegment { hash: segment.hash, start_indexes, regions };
        self.unread_segments.insert(segment.sequence, unread);
    }

    /// Records that `replica` has read the blocks of the segments `sequences`, except those with `omitted_hashes`.
    pub fn observe_read_back(
        &mut self,
        replica: NodeId,
        sequences: RangeInclusive<u64>,
        omitted_hashes: &[ObjectHash],
    ) {
        let SnapshotReports { regions, required_region_count, .. } = &self.snapshot_reports;
        self.unread_segments.retain(|sequence, segment| {
            if sequences.contains(sequence) && !omitted_hashes.contains(&segment.hash) {
                segment.regions.insert(regions[&replica]);
            }
            segment.regions.len() < *required_region_count
        });
    }

    /// Records that a checkpoint has replaced the segments through `sequence`.
    pub fn observe_prune(&mut self, sequence: u64) {
        self.unread_segments.retain(|&unread, _| unread > sequence);
    }

    /// Checks a member's claim that it retains `lane` only from `first_index` on.
    pub fn check_first_index(&mut self, lane: LaneId, first_index: LogIndex) {
        let SnapshotReports { history, indexes, required_region_count, .. } =
            &self.snapshot_reports;
        let covering_count = indexes
            .values()
            .filter(|covered_indexes| covered_indexes[lane.to_index()].next() >= first_index)
            .count();
        require!(
            first_index == LogIndex(1)
                || (*history != HistoryPolicy::Keep && covering_count >= *required_region_count),
            "P7",
            "lane={lane} has first_index={first_index} with {history:?} and snapshots={indexes:?}"
        );
        let archived = self.archived_indexes.get(lane.to_index()).copied().unwrap_or_default();
        require!(
            *history != HistoryPolicy::Archive || first_index <= archived.next(),
            "the archive",
            "lane={lane} has first_index={first_index}, but the archive ends at index={archived}"
        );
        let mut unread = self.unread_segments.iter();
        if let Some((sequence, segment)) =
            unread.find(|(_, segment)| segment.regions.len() < *required_region_count)
        {
            let start = segment.start_indexes.get(lane.to_index()).copied().unwrap_or_default();
            require!(
                *history != HistoryPolicy::Archive || first_index <= start.next(),
                "the archive",
                "lane={lane} has first_index={first_index}, but only regions={:?} have read segment={sequence} back",
                segment.regions
            );
        }
        self.coverage.record_if(RareState::LogTrimmed, first_index > LogIndex(1));
    }
}
