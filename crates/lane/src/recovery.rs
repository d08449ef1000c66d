//! Rebuilds a node's members from its write-ahead log.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use lanecast_protocol::{
    ClusterConfig, Entry, Incarnation, LaneCheckpoint, LaneId, LogIndex, NodeId, SyncedRecords,
    Term, WalRecord,
};

use crate::consensus::Member;
use crate::disk_check::{DiskOrigin, DiskProof, InitialMemberFlag};
use crate::id_command::IdCommand;
use crate::id_tracker::IdTracker;
use crate::lane::configure_member;
use crate::limits::LaneLimits;

/// What the storage layer knows about a data directory.
#[derive(Clone, Copy, Debug)]
pub struct DirectoryState {
    /// Differs between a directory and any copy of it.
    pub fingerprint: u64,
    /// Whether the directory was empty or damaged, and has just been initialized again.
    pub is_replacement: bool,
}

pub struct LaneRecovery {
    /// Indexed by lane.
    pub(crate) lanes: Vec<(Member, IdTracker)>,
    /// The lanes of which the node is an initial member or that it has joined, whatever its cluster
    /// file lists now.
    pub(crate) hosted_lanes: BTreeSet<LaneId>,
    pub(crate) limits: LaneLimits,
    pub(crate) synced_records: SyncedRecords,
    pub(crate) directory: DirectoryState,
    pub(crate) disk_proof: Option<DiskProof>,
    recorded_fingerprint: Option<u64>,
    initial_member_flag: InitialMemberFlag,
    forgotten_terms: BTreeMap<LaneId, Term>,
    /// The lanes whose ID index ends before their checkpoint.
    unindexed_lanes: BTreeSet<LaneId>,
    /// The index of each lane's last checkpoint whose batches the ID index had before the replay.
    pub(crate) durable_indexes: BTreeMap<LaneId, LogIndex>,
}

impl LaneRecovery {
    /// `get_indexed_through` returns the last batch of a lane that the ID index holds.
    pub fn new(
        config: &ClusterConfig,
        node: NodeId,
        directory: DirectoryState,
        get_indexed_through: impl Fn(LaneId) -> LogIndex,
    ) -> LaneRecovery {
        let lanes: Vec<_> = (config.iter_lanes())
            .map(|(lane, lane_config)| {
                let mut member = Member::new(lane, node, lane_config.list_initial_members());
                configure_member(&mut member, config);
                (member, IdTracker::new(get_indexed_through(lane)))
            })
            .collect();
        let initial_members = lanes.iter().map(|lane| &lane.0).filter(|member| member.is_voter());
        let hosted_lanes = initial_members.map(Member::get_lane).collect();
        let limits = LaneLimits::new(config, node);
        let synced_records = SyncedRecords::default();
        LaneRecovery {
            lanes,
            hosted_lanes,
            limits,
            synced_records,
            directory,
            disk_proof: None,
            recorded_fingerprint: None,
            initial_member_flag: InitialMemberFlag::default(),
            forgotten_terms: BTreeMap::new(),
            unindexed_lanes: BTreeSet::new(),
            durable_indexes: BTreeMap::new(),
        }
    }

    /// Replays the next record. Execute `id_commands` before [`crate::LaneHost::new`], and discard
    /// their completions.
    pub fn restore_record(&mut self, record: WalRecord, id_commands: &mut Vec<IdCommand>) {
        let lane = match record {
            WalRecord::Term { lane, .. }
            | WalRecord::LaneNonce { lane, .. }
            | WalRecord::FragmentsEnd { lane } => lane,
            WalRecord::ForgottenTerm { lane, term } => {
                self.forgotten_terms.insert(lane, term);
                lane
            }
            WalRecord::Entry(ref entry) | WalRecord::FragmentEntry(ref entry) => entry.lane,
            WalRecord::Checkpoint(ref checkpoint) | WalRecord::FragmentStart(ref checkpoint) => {
                checkpoint.lane
            }
            WalRecord::Identity { incarnation, directory_fingerprint } => {
                self.synced_records.incarnation = incarnation;
                self.recorded_fingerprint = Some(directory_fingerprint);
                let members = self.lanes.iter_mut();
                return members.for_each(|(member, _)| member.restore_record(record.clone()));
            }
        };
        let (member, id_tracker) = &mut self.lanes[lane.to_index()];
        if matches!(record, WalRecord::LaneNonce { .. }) {
            self.hosted_lanes.insert(lane);
        }
        if let WalRecord::Checkpoint(checkpoint) = &record {
            if id_tracker.get_recovered_index() < checkpoint.totals.last_batch_index {
                self.unindexed_lanes.insert(lane);
            } else {
                id_tracker.handle_checkpoint(checkpoint, id_commands);
                self.durable_indexes.insert(lane, checkpoint.point.id.index);
            }
        }
        member.restore_record(record);
        while let Some(entry) = member.take_next_committed() {
            if !self.unindexed_lanes.contains(&lane) {
                id_tracker.handle_committed(entry, id_commands);
            }
        }
        member.evict_entries(self.limits.cache_bytes);
    }

    /// States the number of records that the log has ever had.
    pub fn set_record_count(&mut self, record_count: u64) {
        self.synced_records.record_count = record_count;
    }

    /// States the proof that an earlier process has left for a directory with this fingerprint.
    pub fn set_disk_proof(&mut self, proof: Option<DiskProof>) {
        self.disk_proof = proof;
    }

    /// Returns whether the disk is as the last process on this machine has left it.
    pub fn is_disk_proven(&self) -> bool {
        self.find_own_proof().is_some_and(|proof| {
            (proof.record_count_min..=proof.record_count_max)
                .contains(&self.synced_records.record_count)
        })
    }

    pub fn get_incarnation(&self) -> Incarnation {
        self.synced_records.incarnation
    }

    fn find_own_proof(&self) -> Option<DiskProof> {
        self.disk_proof.filter(|proof| proof.incarnation == self.get_incarnation())
    }

    /// Ends the replay of a hosted `lane`, whose log starts after `base`, and whose ID index is now
    /// at `indexed_through`. Treat `id_commands` as those of [`LaneRecovery::restore_record`].
    ///
    /// If the index ends before a replayed checkpoint, as after damage, it returns the entries to pass
    /// to [`LaneRecovery::restore_ids`]. The IDs before `base` are then copied from a peer.
    pub fn finish_lane(
        &mut self,
        lane: LaneId,
        base: Option<&LaneCheckpoint>,
        indexed_through: LogIndex,
        id_commands: &mut Vec<IdCommand>,
    ) -> Option<RangeInclusive<LogIndex>> {
        let (member, id_tracker) = &mut self.lanes[lane.to_index()];
        let first_index = base.map_or(LogIndex(0), |base| base.point.id.index).next();
        member.set_first_index(first_index);
        self.unindexed_lanes.take(&lane)?;
        *id_tracker = IdTracker::new(indexed_through);
        base.inspect(|base| id_tracker.handle_checkpoint(base, id_commands));
        Some(
            first_index.max(indexed_through.next())
                ..=member.get_contiguous_log().get_commit_index(),
        )
    }

    /// Treat `id_commands` as those of [`LaneRecovery::restore_record`].
    pub fn restore_ids(&mut self, entry: &Entry, id_commands: &mut Vec<IdCommand>) {
        self.lanes[entry.lane.to_index()].1.handle_committed(entry, id_commands);
    }

    /// Iterates over the members of the hosted lanes.
    pub fn iter_members(&self) -> impl Iterator<Item = &Member> {
        self.hosted_lanes.iter().map(|lane| &self.lanes[lane.to_index()].0)
    }

    pub fn get_directory(&self) -> DirectoryState {
        self.directory
    }

    /// Returns the flag that the node must set once it knows its generation.
    pub fn get_initial_member_flag(&self) -> InitialMemberFlag {
        self.initial_member_flag.clone()
    }

    /// Returns the fingerprint of the directory in which the node last ran, if it has run.
    pub fn get_recorded_fingerprint(&self) -> Option<u64> {
        self.recorded_fingerprint
    }

    /// States that the recorded fingerprint, although it differs, is of this directory.
    pub fn accept_recorded_fingerprint(&mut self) {
        self.recorded_fingerprint = Some(self.directory.fingerprint);
    }

    /// Returns the record after which this directory counts as the one in which the node last ran.
    pub fn build_identity_record(&self) -> WalRecord {
        let (incarnation, directory_fingerprint) =
            (self.synced_records.incarnation, self.directory.fingerprint);
        WalRecord::Identity { incarnation, directory_fingerprint }
    }

    pub(crate) fn get_disk_origin(&self) -> DiskOrigin {
        let may_lack_entries = self.iter_members().any(|member| {
            let forgotten_term = self.forgotten_terms.get(&member.get_lane());
            member.is_voter() && forgotten_term >= Some(&member.get_log().get_last().term)
        });
        let is_rolled_back = (self.find_own_proof())
            .is_some_and(|proof| proof.record_count_min > self.synced_records.record_count);
        match self.recorded_fingerprint {
            Some(fingerprint) if fingerprint == self.directory.fingerprint && !may_lack_entries => {
                if is_rolled_back {
                    DiskOrigin::Lost
                } else {
                    DiskOrigin::Same
                }
            }
            Some(_) => DiskOrigin::Copy,
            None if self.directory.is_replacement || is_rolled_back => DiskOrigin::Lost,
            None => DiskOrigin::Unused,
        }
    }
}
