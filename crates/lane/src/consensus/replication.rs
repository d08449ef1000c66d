//! Log replication within one term, on the leader's side and on the followers'.
//!
//! The commit index here follows from the followers' `Synced` replies, and serves the ID index and
//! the log's cache. Acknowledgements do not wait for it: aggregators learn commits from marks.

use std::collections::VecDeque;

use lanecast_merge::is_majority;
use lanecast_protocol::{
    CommitTime, ConsensusMessage, Entry, EntryId, Incarnation, LogEnd, LogIndex, MemberId, NodeId,
    Progress, Round, StoredBatch, Term,
};

use super::{BacklogProgress, LogPart, LogRead, Member, MemberOutput, MemberState};
use crate::limits::MESSAGE_ENTRY_BYTES;

/// The size at which an append for a fragment ends. The entries that have piled up for it then commit one after
/// the other, also over a slow link.
const FRAGMENT_MESSAGE_BYTES: usize = 32 << 10;

/// The content of the leader's next entry.
#[derive(Clone, Debug, Default)]
pub struct NewEntry {
    /// After the last entry's round, or equal to it if `batch` is empty.
    pub round: Round,
    pub progress: Option<Progress>,
    pub batch: StoredBatch,
    pub time: Option<CommitTime>,
    /// A follower that has caught up. If it is a learner, the entry takes the next step to promote it.
    pub promotable: Option<NodeId>,
    /// The voter that `promotable` replaces in a move. With it, the addition starts a joint configuration.
    pub replaced: Option<NodeId>,
    /// A voter that is no longer a member. If the lane has a surplus voter, the entry takes the next step to
    /// remove it.
    pub removable: Option<NodeId>,
}

/// What the leader knows about one follower.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct FollowerProgress {
    pub node: NodeId,
    /// The incarnation of the last reply, which the other fields describe.
    incarnation: Option<Incarnation>,
    /// The leader's last index at the first reply of `incarnation`, or 0 if that came from a voter.
    pub first_reply_index: LogIndex,
    /// The follower has synced the leader's log through this index.
    pub synced_index: LogIndex,
    next_index: LogIndex,
    /// Where the appends have started, at the election or at the last rewind.
    start_index: LogIndex,
    /// The number of times that `next_index` was lowered. A `Rejected` reply with an older count is
    /// ignored, so one lost append causes one rewind.
    rewind_count: u32,
    /// The last index and size of each append that the follower has not synced.
    in_flight: VecDeque<(LogIndex, usize)>,
    in_flight_bytes: usize,
    is_waiting_for_disk: bool,
    /// What may still be sent, if the follower has a limit. Negative after an entry that was larger.
    allowance_bytes: Option<i64>,
    /// Present while the follower has fragments.
    pub backlog: Option<BacklogProgress>,
    /// What the next message with historical entries may have.
    backlog_bytes_max: usize,
    /// Whether the follower's fragments may not grow.
    are_fragments_full: bool,
}

impl FollowerProgress {
    pub(super) fn new(node: NodeId, next_index: LogIndex) -> FollowerProgress {
        FollowerProgress {
            node,
            incarnation: None,
            first_reply_index: LogIndex(0),
            synced_index: LogIndex(0),
            next_index,
            start_index: next_index,
            rewind_count: 0,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            is_waiting_for_disk: false,
            allowance_bytes: None,
            backlog: None,
            backlog_bytes_max: usize::MAX,
            are_fragments_full: false,
        }
    }

    /// Returns the follower's identity, once it has replied.
    pub fn get_member_id(&self) -> Option<MemberId> {
        self.incarnation.map(|incarnation| MemberId { node: self.node, incarnation })
    }

    /// Returns whether a learner has synced an entry that is newer than its incarnation's first
    /// reply. Delayed replies of an earlier incarnation cannot, so they remove no live voter.
    pub fn is_incarnation_current(&self) -> bool {
        self.synced_index > self.first_reply_index
    }

    /// Returns the first entry that the follower may lack, unless it has yet to reject an append.
    pub fn get_missing_index(&self) -> LogIndex {
        self.start_index.max(self.synced_index.next())
    }

    pub fn get_sent_index(&self) -> LogIndex {
        LogIndex(self.next_index.0 - 1)
    }

    /// Returns whether all entries through `last_index` have been sent to the follower.
    pub fn has_been_sent(&self, last_index: LogIndex) -> bool {
        self.next_index > last_index
    }

    /// Returns the size at which the follower's next message ends, which is zero while its limit allows none.
    pub fn get_message_bytes_max(&self) -> usize {
        let bytes_max = self.get_allowed_bytes();
        if self.backlog.is_some() { bytes_max.min(FRAGMENT_MESSAGE_BYTES) } else { bytes_max }
    }

    fn get_allowed_bytes(&self) -> usize {
        let clamp_bytes = |bytes: i64| bytes.clamp(0, MESSAGE_ENTRY_BYTES as i64) as usize;
        self.allowance_bytes.map_or(MESSAGE_ENTRY_BYTES, clamp_bytes)
    }

    /// Does what [`FollowerProgress::get_message_bytes_max`] does, for historical entries.
    pub fn get_backlog_bytes_max(&self) -> usize {
        self.get_allowed_bytes().min(self.backlog_bytes_max)
    }

    /// Returns the size of the appends that the follower has not synced.
    pub fn get_in_flight_bytes(&self) -> usize {
        self.in_flight_bytes
    }

    pub(super) fn charge_allowance(&mut self, byte_count: usize) {
        self.allowance_bytes = self.allowance_bytes.map(|bytes| bytes - byte_count as i64);
    }

    /// Ends a read, and continues after `last_index`. Returns whether that skips any entry.
    pub(super) fn skip_entries(&mut self, last_index: LogIndex) -> bool {
        let is_skipping = !self.has_been_sent(last_index);
        (self.next_index, self.is_waiting_for_disk) =
            (self.next_index.max(last_index.next()), false);
        is_skipping
    }

    fn send_entries(&mut self, term: Term, entries: Vec<Entry>, output: &mut MemberOutput) {
        let last_index = entries.last().expect("entries is not empty").index;
        let byte_count = entries.iter().map(Entry::estimate_bytes).sum();
        self.next_index = last_index.next();
        self.in_flight.push_back((last_index, byte_count));
        self.in_flight_bytes += byte_count;
        self.charge_allowance(byte_count);
        let message = ConsensusMessage::Append { term, rewind_count: self.rewind_count, entries };
        output.messages.push((self.node, message));
    }
}

impl Member {
    /// Returns the followers if this member leads, and none otherwise.
    pub fn get_followers(&self) -> &[FollowerProgress] {
        match &self.state {
            MemberState::Leader { followers } => followers,
            _ => &[],
        }
    }

    /// Appends an entry. Requires that this member leads.
    pub fn append_entry(&mut self, new_entry: NewEntry, output: &mut MemberOutput) {
        assert!(self.is_leader(), "lane={} is not led by this member", self.lane);
        let NewEntry { round, progress, batch, time, promotable, replaced, removable } = new_entry;
        let previous = self.log.get_last().id;
        let mut entry =
            Entry::with_time(self.lane, self.term, previous, round, progress, batch, time);
        let promotion = promotable.and_then(|node| self.plan_promotion(node, replaced));
        if let Some(voters) = promotion.or_else(|| self.plan_removal(removable?)) {
            tracing::info!(lane = %self.lane, ?voters, "membership change proposed");
            entry = entry.with_voters(voters);
        }
        self.write_entry(LogPart::Last, entry, output);
        self.update_followers();
    }

    /// Gives a leader one follower per peer.
    pub(super) fn update_followers(&mut self) {
        if !self.is_leader()
            || self.iter_peers().eq(self.get_followers().iter().map(|follower| follower.node))
        {
            return;
        }
        let next_index = self.log.get_last().id.index.next();
        let followers = self.iter_peers().map(|peer| {
            let known = self.find_follower(peer).cloned();
            known.unwrap_or_else(|| FollowerProgress::new(peer, next_index))
        });
        self.state = MemberState::Leader { followers: followers.collect() };
    }

    pub fn find_follower(&self, node: NodeId) -> Option<&FollowerProgress> {
        self.get_followers().iter().find(|follower| follower.node == node)
    }

    pub fn send_heartbeats(&self, output: &mut MemberOutput) {
        let commit_index = self.log.get_commit_index();
        self.broadcast_message(
            &ConsensusMessage::Heartbeat { term: self.term, commit_index },
            output,
        );
    }

    /// Adds the first of `refill` to the allowance of the follower `node`, up to the second. `None` ends its limit.
    pub fn refill_allowance(&mut self, node: NodeId, refill: Option<(u32, u32)>) {
        if let Some(FollowerProgress { allowance_bytes, .. }) = self.state.find_follower(node) {
            *allowance_bytes = refill.map(|(byte_count, bytes_max)| {
                (allowance_bytes.unwrap_or(0) + i64::from(byte_count)).min(bytes_max.into())
            });
        }
    }

    /// Limits the next message with historical entries for the follower `node` to `bytes_max`, and stops its appends
    /// while `are_fragments_full`.
    pub fn limit_backlog(&mut self, node: NodeId, bytes_max: usize, are_fragments_full: bool) {
        if let Some(follower) = self.state.find_follower(node) {
            follower.backlog_bytes_max = bytes_max;
            follower.are_fragments_full = are_fragments_full;
        }
    }

    /// Sends each follower its next entries, with about `window_bytes` in flight at most. Evicted
    /// and historical entries are requested with `read_from_disk(follower, first_index, last_index)`.
    pub fn send_appends(
        &mut self,
        window_bytes: usize,
        output: &mut MemberOutput,
        mut read_from_disk: impl FnMut(&FollowerProgress, LogIndex, LogIndex),
    ) {
        let MemberState::Leader { followers } = &mut self.state else { return };
        for follower in followers {
            while follower.next_index <= self.log.get_last().id.index
                && follower.in_flight_bytes < window_bytes
                && !follower.is_waiting_for_disk
                && follower.get_message_bytes_max() > 0
                && !follower.are_fragments_full
            {
                // A fragment that has fallen behind waits until the holes before it are filled.
                if self.log.is_historical(follower.next_index)
                    && (follower.backlog.is_some() || follower.backlog_bytes_max == 0)
                {
                    break;
                }
                match self.log.read_entries(follower.next_index, follower.get_message_bytes_max()) {
                    LogRead::Cached(entries) => follower.send_entries(self.term, entries, output),
                    LogRead::Deferred { last_index } => {
                        follower.is_waiting_for_disk = true;
                        read_from_disk(follower, follower.next_index, last_index);
                    }
                }
            }
        }
    }

    /// Completes a read that `send_appends` requested. Its entries are committed, so they are valid
    /// in any later term.
    pub fn handle_disk_read(
        &mut self,
        node: NodeId,
        entries: Vec<Entry>,
        output: &mut MemberOutput,
    ) {
        let term = self.term;
        let Some(follower) = self.state.find_follower(node) else { return };
        follower.is_waiting_for_disk = false;
        if entries.first().is_some_and(|first| first.index == follower.next_index) {
            follower.send_entries(term, entries, output);
        }
    }

    /// Asks a follower where its log ends, in case appends or their replies were lost. The probe
    /// follows the appends on their connection, so a follower that is only slow gets no duplicates.
    pub fn probe_follower(&mut self, node: NodeId, output: &mut MemberOutput) {
        if let Some(&mut FollowerProgress { rewind_count, .. }) = self.state.find_follower(node) {
            let message =
                ConsensusMessage::Append { term: self.term, rewind_count, entries: Vec::new() };
            output.messages.push((node, message));
        }
    }

    /// Returns the progress of `sender`, unless its reply is ignored.
    pub(super) fn handle_follower_synced(
        &mut self,
        sender: MemberId,
        term: Term,
        index: LogIndex,
    ) -> Option<&mut FollowerProgress> {
        if term != self.term {
            return None;
        }
        let follower = self.identify_follower(sender)?;
        follower.synced_index = follower.synced_index.max(index);
        follower.next_index = follower.next_index.max(index.next());
        while let Some((_, byte_count)) = follower.in_flight.pop_front_if(|sent| sent.0 <= index) {
            follower.in_flight_bytes -= byte_count;
        }
        self.advance_leader_commit();
        self.state.find_follower(sender.node)
    }

    pub(super) fn handle_rejected(
        &mut self,
        sender: MemberId,
        term: Term,
        rewind_count: u32,
        commit_index: LogIndex,
        last: EntryId,
    ) {
        if term != self.term {
            return;
        }
        let common_index = if self.log.contains(last) { last.index } else { commit_index };
        let Some(follower) = self.identify_follower(sender) else { return };
        if rewind_count != follower.rewind_count {
            return;
        }
        follower.next_index = common_index.max(follower.synced_index).next();
        follower.start_index = follower.next_index;
        follower.rewind_count += 1;
        follower.in_flight.clear();
        follower.in_flight_bytes = 0;
        follower.backlog.iter_mut().for_each(BacklogProgress::rewind_backlog);
    }

    /// Returns how far `member` is known to have synced this leader's log.
    pub fn get_synced_index_of(&self, member: MemberId) -> LogIndex {
        if member == self.id {
            return self.log.get_synced_index();
        }
        let follower =
            self.get_followers().iter().find(|other| other.get_member_id() == Some(member));
        follower.map_or(LogIndex(0), |follower| follower.synced_index)
    }

    pub(super) fn advance_leader_commit(&mut self) {
        let voters = self.log.get_weighted_voters();
        let majority_indexes = (voters.iter().map(|&voter| self.get_synced_index_of(voter)))
            .filter(|&index| is_majority(voters, |voter| self.get_synced_index_of(voter) >= index));
        let index = majority_indexes.max().unwrap_or_default();
        if self.log.get_point(index).is_some_and(|point| point.term == self.term) {
            self.log.advance_commit(index);
        }
    }

    pub(super) fn handle_heartbeat(
        &mut self,
        source: NodeId,
        term: Term,
        commit_index: LogIndex,
        output: &mut MemberOutput,
    ) {
        if self.follow_leader(source, term, output) {
            self.advance_follower(LogIndex(0), commit_index);
        }
    }

    pub(super) fn handle_append(
        &mut self,
        source: NodeId,
        term: Term,
        rewind_count: u32,
        entries: Vec<Entry>,
        output: &mut MemberOutput,
    ) {
        if !self.follow_leader(source, term, output) {
            return;
        }
        let record_count = output.records.len();
        match entries.last().map(|last| last.index) {
            Some(last_index) if self.merge_entries(LogPart::Last, source, entries, output) => {
                self.advance_follower(last_index, LogIndex(0));
            }
            _ => {
                let (commit_index, last) = (self.log.get_commit_index(), self.log.get_last().id);
                let message = ConsensusMessage::Rejected { term, rewind_count, commit_index, last };
                output.messages.push((source, message));
            }
        }
        if output.records.len() == record_count {
            self.report_synced_index(output);
        }
    }

    pub(super) fn report_synced_index(&self, output: &mut MemberOutput) {
        if let MemberState::Follower { matched_index, .. } = self.state
            && self.synced_term == self.term
        {
            let index = matched_index.min(self.log.get_synced_index());
            output.messages.push((self.term.get_owner(), self.build_synced_message(index)));
        }
    }

    /// Accepts `source` as the live leader of `term`, unless that term is outdated.
    pub(super) fn follow_leader(
        &mut self,
        source: NodeId,
        term: Term,
        output: &mut MemberOutput,
    ) -> bool {
        if !self.accept_term(source, term, output) {
            return false;
        }
        if !matches!(self.state, MemberState::Follower { .. }) {
            let index = LogIndex(0);
            self.state = MemberState::Follower { matched_index: index, leader_commit_index: index };
            self.held_votes.retain(|vote| vote.term > term);
        }
        self.is_leader_suspected = false;
        self.peer_fragment_end = LogEnd::default();
        self.pre_votes = None;
        true
    }

    pub(super) fn advance_follower(
        &mut self,
        new_matched_index: LogIndex,
        new_commit_index: LogIndex,
    ) {
        if let MemberState::Follower { matched_index, leader_commit_index } = &mut self.state {
            *matched_index = new_matched_index.max(*matched_index);
            *leader_commit_index = new_commit_index.max(*leader_commit_index);
            self.log.advance_commit((*matched_index).min(*leader_commit_index));
        }
    }

    /// Returns the progress of `sender`, without what another incarnation of its node had synced.
    fn identify_follower(&mut self, sender: MemberId) -> Option<&mut FollowerProgress> {
        let follower = self.state.find_follower(sender.node)?;
        if follower.incarnation.replace(sender.incarnation) != Some(sender.incarnation) {
            (follower.synced_index, follower.backlog) = (LogIndex(0), None);
            let is_voter = self.log.get_voters().contains(&sender);
            follower.first_reply_index =
                if is_voter { LogIndex(0) } else { self.log.get_last().id.index };
        }
        Some(follower)
    }
}

impl MemberState {
    pub(super) fn find_follower(&mut self, node: NodeId) -> Option<&mut FollowerProgress> {
        match self {
            MemberState::Leader { followers } => {
                followers.iter_mut().find(|other| other.node == node)
            }
            _ => None,
        }
    }
}
