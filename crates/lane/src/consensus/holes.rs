//! Lets a voter confirm new entries before it has its backlog. This is the follower's side; [`super::backlog`] is
//! the leader's.
//!
//! The leader offers the checkpoint of its commit index, and the follower starts a *fragment* there: a log that
//! follows a *hole*. Its last fragment takes part in consensus exactly as an installed log does. Unlike an
//! installation, it discards nothing. The *contiguous log*, from which feeds, the ID index and checkpoints are
//! derived, grows by the backlog and then by copies of the fragments, until it replaces them.
//!
//! Invariants:
//! - A hole has only committed entries, so a majority has stored each of them without this member.
//! - A member keeps each entry that it has confirmed, unless that conflicts with a leader's log. Every majority
//!   therefore stores each committed entry, in a contiguous log or in a fragment.
//! - A member with fragments is not elected. Its votes carry their entries to a candidate, so the longest
//!   contiguous log of any majority can grow until it is elected.
//! - Fragments are in memory, and the write-ahead log only replays them. No node checkpoint is taken beside them.

use lanecast_protocol::{
    ConsensusMessage, Entry, LaneCheckpoint, LogEnd, LogIndex, NodeId, Term, WalRecord,
};

use super::{Log, LogPart, Member, MemberOutput, MemberState};

/// A member with this many holes accepts no further one.
const HOLE_COUNT_MAX: usize = 16;

impl Member {
    pub fn has_fragments(&self) -> bool {
        !self.earlier_logs.is_empty()
    }

    /// Returns the log before the first hole, which is [`Member::get_log`] unless there are fragments.
    pub fn get_contiguous_log(&self) -> &Log {
        self.earlier_logs.first().unwrap_or(&self.log)
    }

    pub(super) fn get_contiguous_log_mut(&mut self) -> &mut Log {
        self.earlier_logs.first_mut().unwrap_or(&mut self.log)
    }

    /// Iterates over the logs that follow a hole, in order.
    pub fn iter_fragments(&self) -> impl DoubleEndedIterator<Item = &Log> {
        self.earlier_logs.iter().skip(1).chain(self.has_fragments().then_some(&self.log))
    }

    pub fn count_fragment_bytes(&self) -> usize {
        self.iter_fragments().map(Log::get_cached_bytes).sum()
    }

    pub(super) fn handle_fragment_offer(
        &mut self,
        source: NodeId,
        term: Term,
        checkpoint: Box<LaneCheckpoint>,
        output: &mut MemberOutput,
    ) {
        if !self.follow_leader(source, term, output) {
            return;
        }
        let (id, commit_index) = (checkpoint.point.id, self.log.get_commit_index());
        if id.index > commit_index && !self.log.contains(id) {
            if self.earlier_logs.len() >= HOLE_COUNT_MAX {
                return;
            }
            tracing::info!(lane = %self.lane, %commit_index, index = %id.index, "backlog deferred");
            let synced_index = self.log.get_synced_index().min(commit_index);
            self.truncation_count += 1;
            self.start_fragment((*checkpoint).clone());
            self.log.set_synced_index(synced_index);
            output.records.push(WalRecord::FragmentStart(checkpoint));
        }
        self.advance_follower(id.index, id.index);
        self.report_synced_index(output);
    }

    pub(super) fn start_fragment(&mut self, checkpoint: LaneCheckpoint) {
        let previous = std::mem::replace(&mut self.log, Log::from_checkpoint(checkpoint));
        self.earlier_logs.push(previous);
    }

    /// Adds the committed `entries` to the contiguous log, if they connect to it.
    pub(super) fn handle_backlog(
        &mut self,
        source: NodeId,
        term: Term,
        entries: Vec<Entry>,
        output: &mut MemberOutput,
    ) {
        if !self.follow_leader(source, term, output) || !self.has_fragments() {
            return;
        }
        let record_count = output.records.len();
        if let Some(last_index) = entries.last().map(|last| last.index)
            && self.merge_entries(LogPart::Contiguous, source, entries, output)
        {
            self.get_contiguous_log_mut().advance_commit(last_index);
        }
        if output.records.len() == record_count {
            self.report_synced_index(output);
        }
    }

    /// Returns the reply that states the last confirmed `index`.
    pub(super) fn build_synced_message(&self, index: LogIndex) -> ConsensusMessage {
        let (term, log) = (self.term, self.get_contiguous_log());
        if !self.has_fragments() {
            return ConsensusMessage::Synced { term, index };
        }
        let commit_index = log.get_commit_index();
        let base_index = self.find_next_fragment().map(|fragment| fragment.get_base().id.index);
        ConsensusMessage::FragmentSynced {
            term,
            index,
            contiguous_index: commit_index.min(log.get_synced_index()),
            hole_end_index: base_index.filter(|&index| index > commit_index).unwrap_or_default(),
            fragment_bytes: self.count_fragment_bytes() as u64,
        }
    }

    /// Returns the first fragment that is committed further than the contiguous log.
    fn find_next_fragment(&self) -> Option<&Log> {
        let commit_index = self.get_contiguous_log().get_commit_index();
        self.iter_fragments().find(|fragment| fragment.get_commit_index() > commit_index)
    }

    /// Returns whether a candidate may get a log that reaches `end` from some member's fragments.
    pub(super) fn is_reached_by_fragment(&self, end: LogEnd) -> bool {
        end <= self.peer_fragment_end
            || self.has_fragments() && end <= self.log.get_last().to_log_end()
    }

    /// Returns the last fragment that starts within a log that ends at `end`.
    pub(super) fn find_fragment_from(&self, end: LogEnd) -> Option<&Log> {
        self.iter_fragments().rfind(|fragment| {
            let base = fragment.get_base().to_log_end();
            base.index <= end.index && base.term <= end.term
        })
    }

    /// Copies about `bytes_max` of the fragments that the contiguous log has reached. Once that has all committed
    /// entries, it gets the others too and replaces the fragments. It may be called at any time.
    pub fn merge_fragments(&mut self, bytes_max: usize, output: &mut MemberOutput) {
        let mut byte_count = 0;
        while let Some(fragment) = self.find_next_fragment() {
            let (log, base) = (self.get_contiguous_log(), fragment.get_base().id);
            let start_index = log.get_commit_index().max(base.index);
            if byte_count >= bytes_max {
                return;
            } else if start_index > log.get_commit_index() && !log.contains(base) {
                match self.adopt_earlier_fragment(output) {
                    true => continue,
                    false => return,
                }
            }
            let next_entry = fragment.iter_after(start_index).next();
            let entry = next_entry.filter(|entry| entry.index <= fragment.get_commit_index());
            let commit_index = entry.map_or(start_index, |entry| entry.index);
            if let Some(entry) = entry.filter(|entry| !log.contains(entry.compute_id())).cloned() {
                byte_count += entry.estimate_bytes();
                self.write_entry(LogPart::Contiguous, entry, output);
            }
            self.get_contiguous_log_mut().advance_commit(commit_index);
        }
        if !self.has_fragments() {
            return;
        }
        // A last fragment without this entry ends before it, or conflicts with the committed log.
        let commit = self.get_contiguous_log().get_commit_point().id;
        if self.log.contains(commit) {
            self.copy_entries(self.log.iter_after(commit.index).cloned().collect(), output);
        }
        tracing::info!(lane = %self.lane, commit_index = %commit.index, "backlog merged");
        self.end_fragments(output);
    }

    /// Copies the rest of a fragment that the contiguous log has reached, if that is more up to date. Those entries may
    /// have been committed without this member's knowledge, and a peer's fragment may start after them.
    ///
    /// Only a candidate does so. They may instead be stale, and replace a backlog that a leader would not send again.
    fn adopt_earlier_fragment(&mut self, output: &mut MemberOutput) -> bool {
        if !matches!(self.state, MemberState::Candidate { .. }) {
            return false;
        }
        let log = self.get_contiguous_log();
        let (commit, end) = (log.get_commit_point().id, log.get_last().to_log_end());
        let Some(fragment) = (self.iter_fragments())
            .find(|fragment| fragment.contains(commit) && fragment.get_last().to_log_end() > end)
        else {
            return false;
        };
        let entries = Vec::from_iter(fragment.iter_after(commit.index).cloned());
        let record_count = output.records.len();
        self.copy_entries(entries, output);
        self.repeat_vote_requests();
        output.records.len() > record_count
    }

    /// Requires that `entries` follow the commit index of the contiguous log.
    fn copy_entries(&mut self, entries: Vec<Entry>, output: &mut MemberOutput) {
        for entry in entries {
            if !self.get_contiguous_log().contains(entry.compute_id()) {
                self.write_entry(LogPart::Contiguous, entry, output);
            }
        }
    }

    /// Makes the contiguous log the only one. That must hold each entry of the fragments that may be committed,
    /// unless this member has just taken a new identity.
    pub fn end_fragments(&mut self, output: &mut MemberOutput) {
        if !self.has_fragments() {
            return;
        }
        self.remove_fragments();
        self.truncation_count += 1;
        output.records.push(WalRecord::FragmentsEnd { lane: self.lane });
        self.repeat_vote_requests();
    }

    /// Lets a candidate ask again after its next sync.
    fn repeat_vote_requests(&mut self) {
        if let MemberState::Candidate { has_requested_votes, .. } = &mut self.state {
            *has_requested_votes = false;
        }
    }

    pub(super) fn remove_fragments(&mut self) {
        if let Some(log) = std::mem::take(&mut self.earlier_logs).into_iter().next() {
            self.log = log;
        }
    }

    /// Frees what the contiguous log has of the fragments.
    pub(super) fn evict_fragments(&mut self) {
        let Some(commit_index) = self.earlier_logs.first().map(Log::get_commit_index) else {
            return;
        };
        while self.earlier_logs.get(1).is_some_and(|log| log.get_last().id.index <= commit_index) {
            self.earlier_logs.remove(1);
        }
        self.log.evict_through(commit_index);
    }
}
