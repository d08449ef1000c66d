//! What each disk has synced, and whether recovery finds all of it.

use std::mem;

use lanecast_lane::consensus::Member;
use lanecast_protocol::{EntryId, Incarnation, LaneId, MemberId, NodeId, WalRecord};

use super::Oracle;
use super::logs::LaneObservations;
use crate::RareState;

/// The effect of one record.
#[derive(Clone)]
enum LogChange {
    /// Consecutive entries of the contiguous log.
    Entries(Vec<EntryId>),
    FragmentStart(EntryId),
    FragmentEntry(EntryId),
    FragmentsEnd,
}

/// The last entry of a lane's contiguous log, and that of its last fragment.
type LogEnds = (EntryId, Option<EntryId>);

/// Returns what [`Oracle::check_recovery`] needs of `member`.
pub fn get_log_ends(member: &Member) -> (LaneId, LogEnds) {
    let fragment_end = member.has_fragments().then(|| member.get_log().get_last().id);
    (member.get_lane(), (member.get_contiguous_log().get_last().id, fragment_end))
}

/// The synced logs of one disk.
#[derive(Clone)]
pub struct DiskLogs {
    /// Indexed by lane, then by log index from 1.
    lanes: Vec<Vec<EntryId>>,
    /// Indexed by lane. Each fragment starts with the entry before it, which it does not hold.
    fragments: Vec<Vec<Vec<EntryId>>>,
    /// The records of a sync that has begun. After a crash, any prefix of them may be on the disk.
    unsynced: Vec<(LaneId, LogChange)>,
    incarnation: Option<Incarnation>,
}

impl DiskLogs {
    pub fn new(lane_count: usize) -> DiskLogs {
        DiskLogs {
            lanes: vec![Vec::new(); lane_count],
            fragments: vec![Vec::new(); lane_count],
            unsynced: Vec::new(),
            incarnation: None,
        }
    }

    fn contains(&self, lane: LaneId, id: EntryId) -> bool {
        self.lanes[lane.to_index()].get(id.index.0 as usize - 1) == Some(&id)
            || self.fragments[lane.to_index()].iter().any(|ids| {
                let offset = id.index.0.saturating_sub(ids[0].index.0) as usize;
                offset > 0 && ids.get(offset) == Some(&id)
            })
    }

    fn get_ends(&self, lane: LaneId) -> LogEnds {
        let fragment_end = self.fragments[lane.to_index()].last().and_then(|ids| ids.last());
        (self.lanes[lane.to_index()].last().copied().unwrap_or_default(), fragment_end.copied())
    }

    /// Returns the entries that `change` removes from the disk.
    fn apply_change(&mut self, lane: LaneId, change: LogChange) -> Vec<EntryId> {
        let fragments = &mut self.fragments[lane.to_index()];
        let mut removed_ids = match change {
            LogChange::Entries(ids) => self.put_entries(lane, &ids),
            LogChange::FragmentStart(id) => {
                fragments.push(vec![id]);
                Vec::new()
            }
            LogChange::FragmentEntry(id) => {
                let ids = fragments.last_mut().expect("the lane has a fragment");
                let replaced_ids = ids.split_off((id.index.0 - ids[0].index.0) as usize);
                ids.push(id);
                replaced_ids
            }
            LogChange::FragmentsEnd => {
                mem::take(fragments).into_iter().flat_map(|ids| ids.into_iter().skip(1)).collect()
            }
        };
        removed_ids.retain(|&id| !self.contains(lane, id));
        removed_ids
    }

    /// Returns the entries that `ids` replace.
    fn put_entries(&mut self, lane: LaneId, ids: &[EntryId]) -> Vec<EntryId> {
        let log = &mut self.lanes[lane.to_index()];
        let replaced_ids = log.split_off(ids.first().map_or(0, |id| id.index.0 as usize - 1));
        log.extend(ids);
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
                    logs.unsynced.push((entry.lane, LogChange::Entries(vec![entry.compute_id()])))
                }
                WalRecord::FragmentStart(checkpoint) => logs
                    .unsynced
                    .push((checkpoint.lane, LogChange::FragmentStart(checkpoint.point.id))),
                WalRecord::FragmentEntry(entry) => {
                    logs.unsynced.push((entry.lane, LogChange::FragmentEntry(entry.compute_id())))
                }
                &WalRecord::FragmentsEnd { lane } => {
                    logs.unsynced.push((lane, LogChange::FragmentsEnd))
                }
                WalRecord::Checkpoint(checkpoint) => {
                    let ids = &self.lanes[checkpoint.lane.to_index()].committed_ids;
                    logs.unsynced.push((
                        checkpoint.lane,
                        LogChange::Entries(ids[..checkpoint.point.id.index.0 as usize].to_vec()),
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
        for (lane, change) in mem::take(&mut logs.unsynced) {
            let replaced_ids = logs.apply_change(lane, change);
            let history = &self.lanes[lane.to_index()];
            let mut replaced = replaced_ids.iter().filter_map(|&id| history.find_entry(id));
            let has_change = replaced.any(|entry| entry.voters.is_some());
            self.coverage.record_if(RareState::Truncation, !replaced_ids.is_empty());
            self.coverage.record_if(RareState::TruncatedMembershipChange, has_change);
        }
    }

    /// Checks that recovery found all that `node` had synced. `log_ends` is what it found.
    pub fn check_recovery(&mut self, node: NodeId, log_ends: &[(LaneId, LogEnds)]) {
        let logs = &mut self.disks[usize::from(node.0)].current;
        let mut unsynced = mem::take(&mut logs.unsynced).into_iter();
        let find_difference = |logs: &DiskLogs| {
            let mut ends = log_ends.iter().map(|&(lane, ends)| (lane, ends, logs.get_ends(lane)));
            ends.find(|&(_, ends, expected_ends)| ends != expected_ends)
        };
        let difference = find_difference(logs);
        self.coverage.record_if(RareState::UnsyncedWriteSurvived, difference.is_some());
        while find_difference(logs).is_some()
            && let Some((lane, change)) = unsynced.next()
        {
            logs.apply_change(lane, change);
        }
        let has_fragments = log_ends.iter().any(|(_, ends)| ends.1.is_some());
        self.coverage.record_if(RareState::RecoveryWithFragments, has_fragments);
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
