//! Schedules a node's checkpoints, trimming and scrubbing.
//!
//! A checkpoint is taken in memory at once, but stored only when the records that it covers are
//! synced and the ID index durably holds its batches. The log is trimmed only below a stored
//! checkpoint, so a member always has each committed ID either in its log or in its ID index.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{
    ClusterConfig, CommitTime, LaneId, LogIndex, NodeCheckpoint, NodeId, SyncedRecords, Timestamp,
    TrimLimits, WalRecord,
};

use crate::consensus::Member;
use crate::id_quorum::IdQuorum;
use crate::lane::Lane;
use crate::retention::Retention;
use crate::{Effects, IdCommand};

const POLL_INTERVAL_MAX: Duration = Duration::from_millis(250);
/// The rate at which the log that recovery has skipped is verified.
const SCRUB_BYTES_PER_SECOND: f64 = (16 << 20) as f64;

/// Store `checkpoint`, trim within `trim_limits`, verify about `scrub_bytes`, and then return
/// [`crate::Completion::Maintained`].
#[derive(Debug)]
pub struct Maintenance {
    pub checkpoint: Option<NodeCheckpoint>,
    pub trim_limits: Option<TrimLimits>,
    pub scrub_bytes: usize,
}

struct PendingCheckpoint {
    checkpoint: NodeCheckpoint,
    are_ids_durable: bool,
}

/// What a checkpoint records besides the members.
pub struct NodeState {
    /// The incarnation, and the number of synced records.
    pub synced_records: SyncedRecords,
    /// The number of records that the members' state results from.
    pub record_count: u64,
    pub directory_fingerprint: u64,
}

pub struct MaintenanceScheduler {
    pub retention: Retention,
    pub id_quorum: IdQuorum,
    /// The index of each lane's last checkpoint whose batches are durably in the ID index or in a gap.
    durable_indexes: BTreeMap<LaneId, LogIndex>,
    checkpoint_interval: Duration,
    next_checkpoint: Timestamp,
    next_poll: Timestamp,
    pending: Option<PendingCheckpoint>,
    is_waiting_for_ids: bool,
    is_waiting_for_disk: bool,
    pub is_scrubbed: bool,
    last_trim_limits: Option<TrimLimits>,
}

impl MaintenanceScheduler {
    /// `durable_indexes` are those of the stored checkpoint. A later one needs a commit, which needs free space.
    pub fn new(
        config: &ClusterConfig,
        node: NodeId,
        durable_indexes: BTreeMap<LaneId, LogIndex>,
        now: Timestamp,
    ) -> MaintenanceScheduler {
        MaintenanceScheduler {
            retention: Retention::new(config),
            id_quorum: IdQuorum::new(config, node),
            durable_indexes,
            checkpoint_interval: config.retention.get_checkpoint_interval(),
            // A node that restarts often must still move its checkpoint.
            next_checkpoint: now,
            next_poll: now,
            pending: None,
            is_waiting_for_ids: false,
            is_waiting_for_disk: false,
            is_scrubbed: false,
            last_trim_limits: None,
        }
    }

    /// Requires that the disk check has finished, and that `lanes` have no undrained output. Nothing is
    /// trimmed before the wall clocks have first agreed on a `time`.
    pub fn poll<'a>(
        &mut self,
        now: Timestamp,
        time: Option<CommitTime>,
        node: NodeState,
        lanes: impl Iterator<Item = &'a Lane> + Clone,
        effects: &mut Effects,
    ) {
        if now < self.next_poll {
            return;
        }
        let poll_interval = POLL_INTERVAL_MAX.min(self.checkpoint_interval / 2);
        self.next_poll = now + poll_interval;
        let members = lanes.clone().map(Lane::get_member);
        if !self.is_waiting_for_disk {
            let low_watermarks =
                members.clone().map(|member| member.get_log().get_totals().low_watermark.round);
            self.retention.remove_expired_holds(now);
            let round = low_watermarks.max().unwrap_or_default();
            let mut trim_limits =
                time.and_then(|time| self.retention.compute_limits(round, time.to_unix_ms()));
            if let Some(limits) = &mut trim_limits {
                self.id_quorum.publish_report(&self.build_id_report(lanes), &mut effects.outbox);
                members.clone().for_each(|member| self.id_quorum.lower_limit(member, limits));
            }
            let pending = self.pending.take_if(|pending| {
                pending.are_ids_durable
                    && pending.checkpoint.record_count <= node.synced_records.record_count
            });
            if pending.is_some() || trim_limits != self.last_trim_limits || !self.is_scrubbed {
                self.is_waiting_for_disk = true;
                self.last_trim_limits.clone_from(&trim_limits);
                let checkpoint = pending.map(|pending| pending.checkpoint);
                let scrub_bytes = (SCRUB_BYTES_PER_SECOND * poll_interval.as_secs_f64()) as usize;
                effects.maintenance = Some(Maintenance { checkpoint, trim_limits, scrub_bytes });
            }
        }
        // A checkpoint would replace the records of the fragments.
        let has_fragments = members.clone().any(Member::has_fragments);
        if self.pending.is_none() && now >= self.next_checkpoint && !has_fragments {
            self.next_checkpoint = now + self.checkpoint_interval;
            let checkpoint = build_checkpoint(&node, members.clone());
            self.pending = Some(PendingCheckpoint { checkpoint, are_ids_durable: false });
        }
        if !self.is_waiting_for_ids
            && self.pending.as_ref().is_some_and(|pending| !pending.are_ids_durable)
        {
            self.is_waiting_for_ids = true;
            effects
                .id_commands
                .push(IdCommand::ListDurable(members.map(Member::get_lane).collect()));
        }
    }

    /// Handles the index through which the ID index durably holds each lane, in the order of `lanes`.
    ///
    /// A dormant member never learns the positions of its last batches, so no checkpoint waits for
    /// their IDs. Recovery takes those from the log, or records them as a gap.
    pub fn handle_durable_indexes<'a>(
        &mut self,
        indexes: &[(LaneId, LogIndex)],
        lanes: impl Iterator<Item = &'a Lane>,
    ) {
        self.is_waiting_for_ids = false;
        let Some(PendingCheckpoint { checkpoint, are_ids_durable }) = &mut self.pending else {
            return;
        };
        let lanes = checkpoint.iter_lane_checkpoints().zip(indexes).zip(lanes);
        let durable_indexes = lanes.map(|((checkpoint, durable), lane)| {
            let is_durable = checkpoint.totals.last_batch_index <= durable.1;
            let index = is_durable.then_some(checkpoint.point.id.index);
            Some((checkpoint.lane, index.or(lane.is_dormant().then_some(LogIndex(0)))?))
        });
        if let Some(durable_indexes) = durable_indexes.collect() {
            (*are_ids_durable, self.durable_indexes) = (true, durable_indexes);
        }
    }

    pub fn handle_maintained(&mut self, is_scrubbed: bool) {
        (self.is_waiting_for_disk, self.is_scrubbed) = (false, is_scrubbed);
    }

    fn build_id_report<'a>(
        &self,
        lanes: impl Iterator<Item = &'a Lane>,
    ) -> Vec<(LaneId, LogIndex)> {
        let report = lanes.map(|lane| {
            let lane_id = lane.get_member().get_lane();
            let index = self.durable_indexes.get(&lane_id).filter(|_| lane.has_all_ids());
            (lane_id, index.copied().unwrap_or_default())
        });
        report.collect()
    }
}

fn build_checkpoint<'a>(
    &NodeState { synced_records, record_count, directory_fingerprint }: &NodeState,
    members: impl Iterator<Item = &'a Member>,
) -> NodeCheckpoint {
    let identity =
        WalRecord::Identity { incarnation: synced_records.incarnation, directory_fingerprint };
    let records = members.flat_map(Member::build_checkpoint_records).chain([identity]).collect();
    NodeCheckpoint { record_count, records }
}
