//! Checks the promises at every step, with none of the product's consensus, merge or deduplication.
//!
//! The oracle sees every entry that is written, every sync, every message and every answer. Whenever
//! a process claims that an entry is committed, the oracle checks the claim and adds the entry to
//! its own copy of the lane's log. From those logs it derives the global order and the results, to
//! which it compares every answer of a gateway and every batch that a replica applies.

/// Panics with the name of a promise, unless the condition holds.
macro_rules! require {
    ($condition:expr, $promise:literal, $($message:tt)*) => {
        if !$condition {
            let (context, message) = (crate::trace::format_context(), format!($($message)*));
            panic!("violation of {} at {context}: {message}", $promise);
        }
    };
}

mod answers;
mod commit_times;
mod control;
mod disks;
mod expiry;
mod history;
mod id_transfers;
mod logs;
mod lookups;
mod messages;
mod order;
mod snapshots;
mod trimming;

use std::collections::BTreeMap;

use lanecast_protocol::{
    ClusterConfig, ControlRecord, Entry, LaneId, LogIndex, MemberId, Round, SnapshotManifest,
};

use crate::Coverage;
pub(crate) use answers::PostingKey;
pub(crate) use disks::DiskLogs;
pub use disks::get_log_ends;
pub use order::OrderedTransaction;

#[derive(Clone)]
pub(crate) struct Oracle {
    pub coverage: Coverage,
    pub wrong_clocks: commit_times::WrongClocks,
    lanes: Vec<logs::LaneObservations>,
    /// Indexed by node ID.
    disks: Vec<disks::DiskObservations>,
    order: order::GlobalOrder,
    submissions: answers::Submissions,
    elections: messages::Elections,
    horizons: expiry::Horizons,
    control_records: Vec<ControlRecord>,
    manifests: BTreeMap<Round, SnapshotManifest>,
    snapshot_reports: trimming::SnapshotReports,
    /// The end of the archive in each lane; empty before its first segment.
    archived_indexes: Vec<LogIndex>,
    /// The segments that too few regions have read back, and that are not pruned.
    unread_segments: BTreeMap<u64, trimming::UnreadSegment>,
    donors: id_transfers::Donors,
    digest: u64,
}

impl Oracle {
    pub fn new(config: &ClusterConfig) -> Oracle {
        let lane_count = config.lanes.len();
        Oracle {
            coverage: Coverage::default(),
            wrong_clocks: Default::default(),
            lanes: config
                .lanes
                .iter()
                .map(|lane| logs::LaneObservations::new(&lane.members))
                .collect(),
            disks: (0..=config.nodes.len())
                .map(|_| disks::DiskObservations::new(lane_count))
                .collect(),
            order: order::GlobalOrder::default(),
            submissions: answers::Submissions::default(),
            elections: messages::Elections::default(),
            horizons: expiry::Horizons::new(lane_count),
            control_records: Vec::new(),
            manifests: BTreeMap::new(),
            snapshot_reports: trimming::SnapshotReports::new(config),
            archived_indexes: Vec::new(),
            unread_segments: BTreeMap::new(),
            donors: id_transfers::Donors::default(),
            digest: 0,
        }
    }

    /// Forgets the history since `earlier`, as the restore of a backup of that time does.
    pub fn roll_back(&mut self, earlier: Oracle) {
        let (coverage, wrong_clocks) = (self.coverage.clone(), self.wrong_clocks.clone());
        *self = Oracle { coverage, wrong_clocks, digest: self.digest, ..earlier };
    }

    /// Takes a later revision of the cluster file.
    pub fn observe_config(&mut self, config: &ClusterConfig) {
        for (history, lane) in self.lanes.iter_mut().zip(&config.lanes) {
            history.members.extend(&lane.members);
        }
        let ids = config.nodes.iter().map(|node| usize::from(node.id.0) + 1);
        let disk_count = ids.fold(self.disks.len(), usize::max);
        self.disks.resize_with(disk_count, || disks::DiskObservations::new(config.lanes.len()));
        self.snapshot_reports.add_replicas(config);
    }

    pub fn get_committed_entries(&self, lane: LaneId) -> &[Entry] {
        &self.lanes[lane.to_index()].committed
    }

    pub fn get_committed_voters(&self, lane: LaneId) -> &[MemberId] {
        &self.lanes[lane.to_index()].voters
    }

    /// Returns a hash of the messages sent and the entries committed so far.
    pub fn get_digest(&self) -> u64 {
        self.digest
    }

    fn update_digest(&mut self, value: u64) {
        self.digest = (self.digest.rotate_left(23) ^ value).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }
}
