//! What each disk has synced, and whether recovery finds all of it.

use std::mem;

use lanecast_protocol::{EntryId, Incarnation, LaneId, MemberId, NodeId, WalRecord};

use super::Oracle;
use super::logs::LaneObservations;
use crate::RareState;

/// The synced logs of one disk.
#[derive(Clone)]
pub struct DiskLogs {
    /// Indexed by lane, then by log index from 1.
    lanes: Vec<Vec<EntryId>>,
    /// The records of a sync that has begun, each as the consecutive entries that it represents.
    /// After a crash, any prefix of them may be on the disk.
    unsynced: Vec<(LaneId, Vec<EntryId>)>,
    incarnation: Option<Incarnation>,
}

impl DiskLogs {
    pub fn new(lane_count: usize) -> DiskLogs {
        DiskLogs { lanes: vec![Vec::new(); lane_count], unsynced: Vec::new(), incarnation: None }
    }

    fn contains(&self, lane: LaneId, id: EntryId) -> bool {
        self.lanes[lane.to_index()].get(id.index.0 as usize - 1) == Some(&id)
    }

    /// Returns the entries that `ids` replace.
    fn put_entries(&mut self, lane: LaneId, ids: &[EntryId]) -> Vec<EntryId> {
        let log = &mut self.lanes[lane.to_index()];
        let mut replaced_ids = log.split_off(ids.first().map_or(0, |id| id.index.0 as usize - 1));
        log.extend(ids);
        replaced_ids.retain(|id| log.get(id.index.0 as usize - 1) != Some(id));
        replaced_ids
    }
}

#[derive(Clone)]
pub(super) struct DiskObservations {
    current: DiskLogs,
    /// What the node's disks held when a fault destroyed them or rolled them back.
    destroyed: Vec<DiskLogs>,
}

impl DiskObservations {
    pub fn new(lane_count: usize) -> DiskObservations {
        DiskObservations { current: DiskLogs::new(lane_count), destroyed: Vec::new() }
    }
}

impl Oracle {
    pub fn get_disk_logs(&self, node: NodeId) -> &DiskLogs {
        &self.disks[usize::from(node.0)].current
    }

    /// Records that a fault has replaced the contents of the disk of `node`, by default with nothing.
    pub fn replace_disk(&mut self, node: NodeId, logs: Option<DiskLogs>) {
        let history = &mut self.disks[usize::from(node.0)];
        let logs = logs.unwrap_or_else(|| DiskLogs::new(self.lanes.len()));
        history.destroyed.push(mem::replace(&mut history.current, logs));
    }

    pub fn begin_sync(&mut self, node: NodeId, records: &[WalRecord]) {
        let logs = &mut self.disks[usize::from(node.0)].current;
        for record in records {
            match record {
                WalRecord::Entry(entry) => {
                    logs.unsynced.push((entry.lane, vec![entry.compute_id()]))
                }
                WalRecord::Checkpoint(checkpoint) => {
                    let ids = &self.lanes[checkpoint.lane.to_index()].committed_ids;
                    logs.unsynced.push((
                        checkpoint.lane,
                        ids[..checkpoint.point.id.index.0 as usize].to_vec(),
                    ));
                }
                &WalRecord::Identity { incarnation, .. } => {
                    if let Some(previous) = logs.incarnation.replace(incarnation) {
                        self.coverage
                            .record_if(RareState::OldDiskDetected, previous != incarnation);
                    }
                }
                _ => {}
            }
        }
    }

    pub fn finish_sync(&mut self, node: NodeId) {
        let logs = &mut self.disks[usize::from(node.0)].current;
        for (lane, ids) in mem::take(&mut logs.unsynced) {
            let replaced_ids = logs.put_entries(lane, &ids);
            let history = &self.lanes[lane.to_index()];
            let mut replaced = replaced_ids.iter().filter_map(|&id| history.find_entry(id));
            let has_change = replaced.any(|entry| entry.voters.is_some());
            self.coverage.record_if(RareState::Truncation, !replaced_ids.is_empty());
            self.coverage.record_if(RareState::TruncatedMembershipChange, has_change);
        }
    }

    /// Checks that recovery found all that `node` had synced. `log_ends` is what it found.
    pub fn check_recovery(&mut self, node: NodeId, log_ends: &[(LaneId, EntryId)]) {
        let logs = &mut self.disks[usize::from(node.0)].current;
        let mut unsynced = mem::take(&mut logs.unsynced).into_iter();
        let find_difference = |logs: &DiskLogs| {
            let get_end = |lane: LaneId| logs.lanes[lane.to_index()].last().copied();
            let ends = log_ends.iter().map(|&(lane, id)| (lane, id, get_end(lane)));
            ends.into_iter().find(|&(_, id, expected_id)| id != expected_id.unwrap_or_default())
        };
        let difference = find_difference(logs);
        self.coverage.record_if(RareState::UnsyncedWriteSurvived, difference.is_some());
        while find_difference(logs).is_some()
            && let Some((lane, ids)) = unsynced.next()
        {
            logs.put_entries(lane, &ids);
        }
        require!(
            find_difference(logs).is_none(),
            "P1",
            "node={node} lost synced entries: (lane, recovered end, synced end)={difference:?}"
        );
    }

    /// Checks that a majority of the members of `lane` has synced `id`. A disk that a fault has
    /// destroyed since still counts.
    ///
    /// Former members do not count in place of `voters`, which are in force at `id`. Exactly half
    /// of those suffice, because a leader counts with the voters after the one change that it may
    /// have appended. While the lane `is_restoring`, only those count.
    pub(super) fn check_majority(
        &self,
        lane: LaneId,
        id: EntryId,
        voters: &[MemberId],
        is_restoring: bool,
    ) {
        let LaneObservations { members, member_count, .. } = &self.lanes[lane.to_index()];
        let holders = members.iter().filter(|node| {
            let DiskObservations { current, destroyed } = &self.disks[usize::from(node.0)];
            current.contains(lane, id) || destroyed.iter().any(|logs| logs.contains(lane, id))
        });
        let voter_count =
            voters.iter().filter(|voter| holders.clone().any(|&node| voter.node == node)).count();
        require!(
            (is_restoring || holders.clone().count() > member_count / 2)
                && 2 * voter_count >= voters.len(),
            "P1",
            "lane={lane} index={} is synced only on {:?}, with voters={voters:?}",
            id.index,
            holders.collect::<Vec<_>>()
        );
    }
}
