//! The entries of each lane, and the one log that it has committed.

use std::collections::BTreeSet;

use hashbrown::HashMap;
use lanecast_protocol::{
    BatchFormat, Entry, EntryId, LaneCheckpoint, LaneId, MemberId, NodeId, Round, Term, WalRecord,
};

use super::Oracle;
use crate::RareState;

#[derive(Clone)]
pub(super) struct LaneObservations {
    pub member_count: usize,
    /// The members in any revision of the cluster file.
    pub members: BTreeSet<NodeId>,
    /// Every entry that was ever written, by index from 1. Most indexes have one version.
    versions: Vec<Vec<(EntryId, Entry)>>,
    pub committed: Vec<Entry>,
    pub committed_ids: Vec<EntryId>,
    /// The voters at the end of `committed`.
    pub voters: Box<[MemberId]>,
    /// The highest term of any entry.
    latest_term: Term,
    /// The term in which the last restore has left one voter, until the lane has enough voters again.
    restore_term: Option<Term>,
    /// The term that each node has last handed to its disk.
    written_terms: HashMap<NodeId, Term>,
}

impl LaneObservations {
    pub fn new(members: &[NodeId]) -> LaneObservations {
        LaneObservations {
            member_count: members.len(),
            members: members.iter().copied().collect(),
            versions: Vec::new(),
            committed: Vec::new(),
            committed_ids: Vec::new(),
            voters: members.iter().copied().map(MemberId::new_initial_member).collect(),
            latest_term: Term(0),
            restore_term: None,
            written_terms: HashMap::new(),
        }
    }

    pub fn get_closed_round(&self) -> Round {
        self.committed.last().map_or(Round(0), |entry| entry.round)
    }

    pub fn find_entry(&self, id: EntryId) -> Option<&Entry> {
        let versions = self.versions.get(id.index.0 as usize - 1)?;
        versions.iter().find(|version| version.0 == id).map(|version| &version.1)
    }

    fn add_entry(&mut self, entry: &Entry) {
        let (id, Entry { lane, term, index, .. }) = (entry.compute_id(), entry);
        self.versions.resize_with(self.versions.len().max(index.0 as usize), Vec::new);
        let versions = &mut self.versions[index.0 as usize - 1];
        match versions.iter().find(|version| version.1.term == *term) {
            Some(&(known_id, _)) => {
                require!(known_id == id, "P2", "lane={lane} term={term} has two of index={index}")
            }
            None => versions.push((id, entry.clone())),
        }
        self.latest_term = self.latest_term.max(*term);
    }
}

impl Oracle {
    /// Iterates over the voters of each written change of `lane` that may yet be committed.
    pub fn iter_pending_voters(&self, lane: LaneId) -> impl Iterator<Item = &MemberId> {
        let LaneObservations { versions, committed, .. } = &self.lanes[lane.to_index()];
        let commit_term = committed.last().map_or(Term(0), |entry| entry.term);
        let entries = versions[committed.len()..].iter().flatten().map(|version| &version.1);
        entries
            .filter(move |entry| entry.term >= commit_term)
            .flat_map(|entry| entry.voters.iter().flatten())
    }

    /// Observes the records that `node` hands to its disk.
    pub fn observe_records(&mut self, node: NodeId, records: &[WalRecord]) {
        for record in records {
            match record {
                WalRecord::Term { lane, term } => {
                    self.lanes[lane.to_index()].written_terms.insert(node, *term);
                }
                WalRecord::Entry(entry) => {
                    let history = &mut self.lanes[entry.lane.to_index()];
                    history.add_entry(entry);
                    let term = history.written_terms.get(&node).copied().unwrap_or_default();
                    let is_adopted = term.get_owner() == node && entry.term < term;
                    self.coverage.record_if(RareState::AdoptedVoteSuffix, is_adopted);
                }
                WalRecord::FragmentEntry(entry) => {
                    self.lanes[entry.lane.to_index()].add_entry(entry)
                }
                WalRecord::Checkpoint(checkpoint) => self.check_checkpoint(checkpoint),
                WalRecord::FragmentStart(checkpoint) => {
                    self.observe_commit(checkpoint.lane, checkpoint.point.id);
                    self.coverage.record_if(RareState::BacklogDeferred, true);
                }
                _ => {}
            }
        }
    }

    /// Observes the `records` that a restore has synced on the stopped `node`.
    pub fn observe_restore(&mut self, node: NodeId, records: &[WalRecord]) {
        self.observe_records(node, records);
        self.begin_sync(node, records);
        self.finish_sync(node);
        for record in records {
            if let WalRecord::Entry(entry) = record {
                self.lanes[entry.lane.to_index()].restore_term = Some(entry.term);
            }
        }
    }

    /// Checks that an installed checkpoint describes the committed log.
    fn check_checkpoint(&mut self, checkpoint: &LaneCheckpoint) {
        let LaneCheckpoint { lane, point, ref totals, .. } = *checkpoint;
        self.observe_commit(lane, point.id);
        let entries = &self.lanes[lane.to_index()].committed[..point.id.index.0 as usize];
        self.check_control_state(checkpoint, entries);
        let last_batch = entries.iter().rfind(|entry| !entry.batch.is_empty());
        let voters = entries.iter().rev().find_map(|entry| entry.voters.as_ref());
        require!(
            last_batch.map(|entry| entry.index).unwrap_or_default() == totals.last_batch_index
                && voters.is_none_or(|voters| *voters == checkpoint.voters),
            "P2",
            "{checkpoint:?} differs from the committed log"
        );
        let is_unpositioned =
            last_batch.is_some_and(|header| header.round > totals.order_point.round);
        self.coverage.record_if(RareState::CheckpointInstalled, true);
        self.coverage.record_if(RareState::UnpositionedCheckpoint, is_unpositioned);
        self.coverage
            .record_if(RareState::CheckpointWithControlState, totals.control.get_revision() > 0);
    }

    /// Checks a process's claim that `lane` has committed its log through `id`.
    pub fn observe_commit(&mut self, lane: LaneId, id: EntryId) {
        let history = &self.lanes[lane.to_index()];
        let (mut new_entries, mut known_id) = (Vec::new(), id);
        while known_id.index.0 as usize > history.committed.len() {
            let entry = history.find_entry(known_id);
            require!(entry.is_some(), "P2", "lane={lane} commits {known_id:?}, which nobody wrote");
            new_entries.extend(entry.map(|entry| (known_id, entry.clone())));
            known_id = entry.map(Entry::get_previous_id).unwrap_or_default();
        }
        let offset = (known_id.index.0 as usize).checked_sub(1);
        let expected_id = offset.map_or(EntryId::default(), |offset| history.committed_ids[offset]);
        require!(
            known_id == expected_id,
            "P2",
            "lane={lane} commits {known_id:?} after it committed {expected_id:?}"
        );
        if !new_entries.is_empty() {
            let voters = new_entries.iter().find_map(|(_, entry)| entry.voters.as_ref());
            let voters = voters.unwrap_or(&history.voters);
            // Until a restored lane has enough voters, it commits only the backup's batches.
            let has_enough_voters = voters.len() / 2 >= history.member_count / 2;
            let restore_term = history.restore_term;
            let has_later_entry = |is_counted: fn(&Entry) -> bool| {
                let mut entries = new_entries.iter().map(|(_, entry)| entry);
                restore_term.is_some_and(|term| {
                    entries.any(|entry| entry.term >= term && is_counted(entry))
                })
            };
            let is_restoring = restore_term.is_some()
                && !has_enough_voters
                && !has_later_entry(|entry| !entry.batch.is_empty());
            self.check_majority(lane, id, voters, is_restoring);
            if has_enough_voters && has_later_entry(|_| true) {
                self.lanes[lane.to_index()].restore_term = None;
            }
            new_entries.into_iter().rev().for_each(|(id, entry)| self.commit_entry(id, entry));
            self.extend_order();
        }
    }

    fn commit_entry(&mut self, id: EntryId, entry: Entry) {
        self.update_digest(id.hash.0);
        entry
            .batch
            .to_batch()
            .iter()
            .for_each(|transaction| self.submissions.record_commit(transaction));
        let Entry { lane, term, index, round, .. } = entry;
        let is_inherited = term < self.lanes[lane.to_index()].latest_term;
        self.check_expiry(&entry, is_inherited);
        self.check_control_records(&entry, is_inherited);
        let history = &mut self.lanes[lane.to_index()];
        let (closed_round, is_skip) = (history.get_closed_round(), entry.batch.is_empty());
        require!(
            round > closed_round || (round == closed_round && is_skip),
            "P2",
            "lane={lane} index={index} has round={round} after closed round={closed_round}"
        );

        let versions = &history.versions[index.0 as usize - 1];
        let had_batch = versions.iter().any(|version| !version.1.batch.is_empty());
        let is_new_term = history.committed.last().is_some_and(|last| last.term != term);
        let is_interrupted = is_new_term && history.voters.len() < history.member_count;
        let coverage = &mut self.coverage;
        coverage.record_if(RareState::SkipReplacedBatch, is_skip && had_batch);
        coverage
            .record_if(RareState::BatchSurvivedFailover, !is_skip && term < history.latest_term);
        coverage.record_if(RareState::CompressedBatch, entry.batch.is_compressed());
        coverage.record_if(
            RareState::InheritedCompressedBatch,
            entry.batch.is_compressed() && is_inherited,
        );
        let has_columns = entry.batch.get_format() == BatchFormat::Columns;
        coverage.record_if(RareState::InheritedColumnBatch, has_columns && is_inherited);
        coverage.record_if(RareState::MembershipChange, entry.voters.is_some());
        coverage.record_if(RareState::InterruptedMembershipChange, is_interrupted);

        if let Some(voters) = &entry.voters {
            history.voters.clone_from(voters);
        }
        history.committed.push(entry);
        history.committed_ids.push(id);
    }
}
