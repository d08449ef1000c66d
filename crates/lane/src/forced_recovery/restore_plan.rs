//! Selects the log from which each lane continues after the restore of a backup.
//!
//! A restore is a forced recovery of every lane, planned from the logs of all stopped directories. It compares
//! only their contents: the selected logs must hold each entry that any directory or the archive knows to be
//! committed, and their merge must give each recorded position.

use std::collections::BTreeMap;

use lanecast_merge::is_majority;
use lanecast_protocol::{
    ClusterConfig, EntryId, Incarnation, LaneBatches, LaneId, LogIndex, LogPoint, MemberId, NodeId,
    OrderPoint, Position, Round, Term, WalRecord,
};
use serde::{Deserialize, Serialize};

use super::position_check::{RemainingLogs, describe_batches};
use super::{Conflict, build_forced_records};
use crate::LaneRecovery;
use crate::consensus::Member;

/// What the restore compares of one stopped member's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogInventory {
    id: MemberId,
    term: Term,
    /// The weighted voters at the end of the log.
    voters: Vec<MemberId>,
    /// Consecutive, from at most `commit_index` through the last entry.
    points: Vec<LogPoint>,
    /// It exceeds the last entry if the ID index has a batch that the log lacks.
    commit_index: LogIndex,
    order_points: Vec<OrderPoint>,
    batches: LaneBatches,
}

impl LogInventory {
    /// `indexed_through` is the last batch in the ID index, which holds only committed ones.
    /// `stored_positions` has the positions that the entries before the cached ones state.
    pub fn new(
        member: &Member,
        indexed_through: LogIndex,
        stored_positions: BTreeMap<LogIndex, Position>,
    ) -> LogInventory {
        let (log, mut id) = (member.get_contiguous_log(), member.get_id());
        // The restore discards fragments, and with them entries that this voter has confirmed. It is then no voter.
        id.incarnation.0 ^= u64::from(member.has_fragments());
        let indexes = (0..=log.get_last().id.index.0).rev().map(LogIndex);
        let mut points = Vec::from_iter(indexes.map_while(|index| log.get_point(index)));
        points.reverse();
        let progress = log.iter_after(LogIndex(0)).filter_map(|entry| entry.progress.as_ref());
        let order_points = progress.map(|progress| progress.order_point);
        LogInventory {
            id,
            term: member.get_term(),
            voters: log.get_weighted_voters().to_vec(),
            points,
            commit_index: log.get_commit_index().max(indexed_through),
            order_points: order_points.chain([log.get_totals().order_point]).collect(),
            batches: describe_batches(member.get_lane(), log, usize::MAX, stored_positions),
        }
    }

    pub fn get_lane(&self) -> LaneId {
        self.batches.lane
    }

    pub fn get_last(&self) -> LogPoint {
        *self.points.last().expect("a log has a point")
    }

    fn get_point(&self, index: LogIndex) -> Option<LogPoint> {
        self.points.get(index.0.checked_sub(self.points[0].id.index.0)? as usize).copied()
    }

    /// Before `points`, a log of the same epoch has every committed entry.
    fn has_committed_entry(&self, id: EntryId) -> bool {
        (self.get_point(id.index))
            .map_or(id.index < self.points[0].id.index, |point| point.id == id)
    }

    /// Returns the last entry of this log that `logs`, which are those of its lane, prove to be committed.
    /// A majority that has synced an entry during that entry's term proves it, as it does to an aggregator.
    fn find_proven_point(&self, logs: &[&LogInventory], archived_index: LogIndex) -> LogPoint {
        let marks = logs.iter().filter(|log| log.get_last().term == log.term);
        let has_majority = |log: &&&LogInventory| {
            let is_holder = |voter| {
                marks.clone().any(|other| {
                    other.id == voter
                        && other.term == log.term
                        && other.get_last().id.index >= log.get_last().id.index
                })
            };
            is_majority(&log.voters, is_holder) && self.has_committed_entry(log.get_last().id)
        };
        let marked_indexes = marks.clone().filter(has_majority).map(|log| log.get_last().id.index);
        let indexes = logs.iter().map(|log| log.commit_index).chain(marked_indexes);
        self.get_point(indexes.fold(archived_index, Ord::max)).expect("the log has each commit")
    }
}

/// The node whose log a lane continues, as its only voter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneSource {
    pub node: NodeId,
    /// The highest term in any directory.
    pub term: Term,
}

#[derive(Debug)]
pub struct RestorePlan {
    /// Indexed by lane.
    pub sources: Vec<LaneSource>,
    /// The order below this position has only entries that are proven to be committed.
    pub confirmed_end: Position,
    /// The lanes of whose voters no majority has a directory. They may lack acknowledged entries.
    pub minority_lanes: Vec<LaneId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreRefusal {
    /// No directory has a log of the lane.
    MissingLane(LaneId),
    /// The log of `lane` on `source` contradicts the directory of `reporter`.
    Conflict { lane: LaneId, source: NodeId, reporter: NodeId, conflict: Conflict },
    /// The log of `lane` on `source` lacks the archive's last entry of that lane.
    LaterArchive { lane: LaneId, source: NodeId, index: LogIndex },
}

/// Requires that `logs` are of one epoch. `archived_entries` has one entry per lane, or is empty.
pub fn plan_restore(
    config: &ClusterConfig,
    logs: &[&LogInventory],
    archived_entries: &[EntryId],
) -> Result<RestorePlan, RestoreRefusal> {
    let (mut sources, mut minority_lanes) = (Vec::new(), Vec::new());
    let (mut remaining_logs, mut selected_logs) = (RemainingLogs::default(), Vec::new());
    for (lane, lane_config) in config.iter_lanes() {
        let logs = Vec::from_iter(logs.iter().copied().filter(|log| log.get_lane() == lane));
        let get_rank = |log: &&&LogInventory| {
            let preference = lane_config.members.iter().rev().position(|&id| id == log.id.node);
            (log.get_last().to_log_end(), preference)
        };
        let selected =
            *logs.iter().max_by_key(get_rank).ok_or(RestoreRefusal::MissingLane(lane))?;
        let archived_id = archived_entries.get(lane.to_index()).copied().unwrap_or_default();
        check_commits(selected, &logs, archived_id)?;
        if !is_majority(&selected.voters, |voter| logs.iter().any(|log| log.id == voter)) {
            minority_lanes.push(lane);
        }
        let term = logs.iter().map(|log| log.term).fold(Term::default(), Ord::max);
        sources.push(LaneSource { node: selected.id.node, term });
        remaining_logs.add_logs(selected.id.node, vec![selected.batches.clone()]);
        selected_logs.push((selected, selected.find_proven_point(&logs, archived_id.index).round));
    }
    let confirmed_end = check_positions(logs, &selected_logs, remaining_logs)?;
    Ok(RestorePlan { sources, confirmed_end, minority_lanes })
}

/// Fails if `selected` lacks an entry that one of `logs` or the archive knows to be committed.
fn check_commits(
    selected: &LogInventory,
    logs: &[&LogInventory],
    archived_id: EntryId,
) -> Result<(), RestoreRefusal> {
    let (lane, source) = (selected.get_lane(), selected.id.node);
    let last_index = selected.get_last().id.index;
    for log in logs {
        let index = log.commit_index.min(log.get_last().id.index);
        let point = log.get_point(index).expect("commit_index is cached");
        if log.commit_index > last_index || !selected.has_committed_entry(point.id) {
            let conflict = Conflict::CommittedEntry { index: log.commit_index, last_index };
            return Err(RestoreRefusal::Conflict { lane, source, reporter: log.id.node, conflict });
        }
    }
    match archived_id.index == LogIndex(0) || selected.has_committed_entry(archived_id) {
        true => Ok(()),
        false => Err(RestoreRefusal::LaterArchive { lane, source, index: archived_id.index }),
    }
}

/// Returns the end of the proven order, unless the merge of `selected_logs` contradicts a position in `logs`.
/// Each of those has the round of its last proven commit.
fn check_positions(
    logs: &[&LogInventory],
    selected_logs: &[(&LogInventory, Round)],
    mut remaining_logs: RemainingLogs,
) -> Result<Position, RestoreRefusal> {
    let points = (logs.iter())
        .flat_map(|log| log.order_points.iter().map(|&point| (log.id.node, point)))
        .collect::<Vec<_>>();
    for log in logs {
        let round = log.order_points.iter().max().expect("a log has an order point").round;
        remaining_logs.add_recorded_round(log.id.node, log.get_lane(), round);
    }
    let (reporter, last_point) = *points.iter().max_by_key(|item| item.1).expect("a log exists");
    let refuse = |log: &LogInventory, (reporter, conflict)| {
        let (lane, source) = (log.get_lane(), log.id.node);
        RestoreRefusal::Conflict { lane, source, reporter, conflict }
    };
    let mut sorted_logs = selected_logs.to_vec();
    sorted_logs.sort_by_key(|&(_, committed_round)| committed_round);
    for &(log, committed_round) in &sorted_logs {
        let (round, closed_round) = (last_point.round, log.get_last().round);
        if round > closed_round {
            return Err(refuse(log, (reporter, Conflict::CompleteRound { round, closed_round })));
        }
        (remaining_logs.check_unproven_rounds(log.get_lane(), committed_round))
            .map_err(|cause| refuse(log, cause))?;
    }
    let (least_proven_log, proven_round) = sorted_logs[0];
    if let Some((reporter, round)) =
        remaining_logs.find_contradiction(selected_logs.len(), &points, Round(0))
    {
        return Err(refuse(least_proven_log, (reporter, Conflict::ChangedPosition { round })));
    }
    // If a recorded position counts only proven batches, no other batch was committed before it.
    let unproven_rounds = selected_logs.iter().filter_map(|&(log, committed_round)| {
        remaining_logs.find_next_batch_round(log.get_lane(), committed_round)
    });
    let unproven_round = unproven_rounds.fold(Round(u64::MAX), Ord::min);
    let proven_points = points.iter().filter(|(_, point)| point.round < unproven_round);
    let merged_end = remaining_logs.find_end_position(selected_logs.len(), proven_round);
    Ok(proven_points.map(|(_, point)| point.position).chain(merged_end).max().unwrap_or_default())
}

impl LaneRecovery {
    /// Returns the records after which this node is the only voter of each lane of `sources` that names it, and a
    /// learner in all others. Append them in one sync. `new_incarnation` is random.
    pub fn build_restore_records(
        &mut self,
        sources: &[LaneSource],
        new_incarnation: Incarnation,
    ) -> Vec<WalRecord> {
        let mut records = vec![self.renew_incarnation(new_incarnation)];
        for member in self.iter_members() {
            let LaneSource { node, term } = sources[member.get_lane().to_index()];
            if member.has_fragments() {
                records.push(WalRecord::FragmentsEnd { lane: member.get_lane() });
            }
            if node == member.get_id().node {
                records.extend(build_forced_records(member, term));
            }
        }
        records
    }
}
