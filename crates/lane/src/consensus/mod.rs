//! The consensus state machine of one member of one lane. It has no clock: timeouts are calls from
//! outside.
//!
//! The protocol is Raft's log replication with a different election. Every term has one owner, the
//! only node that may lead it, so a vote is just a promise to reject older terms and may be sent
//! unasked. A vote carries the voter's log suffix, which the owner adopts if it is more up to date.
//!
//! Safety rests on these rules:
//! - A vote is sent only after its term and the log that it describes are synced.
//! - An owner counts its own vote only once it is synced, and counts another only if its own log is
//!   at least as up to date. A restarted member is a follower, so it never leads a term twice.
//! - No entry of a term exists before that term's election is won.
//! - An entry is committed by a majority that synced it, or a later entry, during that entry's term.
//! - A majority is of the weighted voters in the log's last membership change. Voters are incarnations,
//!   so a node that may have lost data counts in no quorum until it is added again; see [`membership`].
//! - A log may lack committed entries, but then it is not elected; see [`holes`].

mod backlog;
mod election;
mod holes;
mod install;
mod log;
mod membership;
mod replication;

use lanecast_protocol::{
    ConsensusMessage, Entry, Incarnation, LaneId, LogEnd, LogIndex, MarkReport, MemberId, NodeId,
    Round, Term, WalRecord,
};

pub use backlog::BacklogProgress;
use election::Vote;
pub use log::{Log, LogRead};
pub use replication::{FollowerProgress, NewEntry};

/// What a member asks its host to do.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct MemberOutput {
    pub messages: Vec<(NodeId, ConsensusMessage)>,
    /// Write these in order; [`Member::create_sync_token`] tracks their completion.
    pub records: Vec<WalRecord>,
    /// The lowest index whose entry was replaced in the contiguous log.
    pub truncated_index: Option<LogIndex>,
}

/// Describes a member's state when its records were handed to the disk. The host returns it to
/// [`Member::handle_synced`] once those records and all earlier ones are synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SyncToken {
    term: Term,
    last_index: LogIndex,
    /// The last index of the contiguous log.
    contiguous_index: LogIndex,
    truncation_count: u32,
}

/// Selects one of a member's logs. They are the same unless it has fragments.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LogPart {
    Contiguous,
    Last,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum MemberState {
    /// No leader of the current term is known.
    Waiting {
        unsent_vote: Option<election::SuffixStart>,
    },
    /// The log equals the leader's through `matched_index`.
    Follower {
        matched_index: LogIndex,
        leader_commit_index: LogIndex,
    },
    /// This member owns the current term; `supporters` excludes itself.
    Candidate {
        supporters: Vec<MemberId>,
        has_requested_votes: bool,
    },
    Leader {
        followers: Vec<FollowerProgress>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Member {
    lane: LaneId,
    id: MemberId,
    /// The XOR of `id.incarnation` and the node's incarnation. It is 0 for an initial member.
    nonce: u64,
    /// The nodes that are to vote, in order of preference as leader. No quorum depends on them.
    members: Vec<NodeId>,
    /// The nodes that take over only if no other voter can.
    draining_nodes: Vec<NodeId>,
    term: Term,
    synced_term: Term,
    /// The log that takes part in consensus: the last fragment, if there is one.
    log: Log,
    /// Empty, or the contiguous log and then all fragments but the last.
    earlier_logs: Vec<Log>,
    /// Distinguishes a sync of the current log from a sync of entries that have since been
    /// replaced.
    truncation_count: u32,
    /// This member does not vote for a log that ends below this value, even if its own log does.
    required_log_end: LogEnd,
    /// The same for the longest log of a disk check.
    peer_log_end: LogEnd,
    /// Replaces `peer_log_end` for pre-votes. If that log's holder cannot campaign, the longest log of a
    /// voter must, and gets the rest with the holder's vote.
    peer_candidate_end: LogEnd,
    /// The longest log with a hole that a peer has stated since the last leader.
    peer_fragment_end: LogEnd,
    state: MemberState,
    /// Whether the leader's silence has outlasted the failure timeout, or there is no leader.
    is_leader_suspected: bool,
    /// Votes for a later term that were pushed while this member still heard from its leader.
    held_votes: Vec<Vote>,
    /// The members that granted the current pre-vote round, each with its term.
    pre_votes: Option<Vec<(MemberId, Term)>>,
}

impl Member {
    /// Creates a member with an empty log. Unless `node` is one of `initial_members`, the lane's first
    /// voters, it needs [`Member::renew_identity`] before it handles any message.
    pub fn new(lane: LaneId, node: NodeId, initial_members: Vec<NodeId>) -> Member {
        Member {
            lane,
            id: MemberId::new_initial_member(node),
            term: Term::default(),
            synced_term: Term::default(),
            log: Log::new(
                initial_members.iter().copied().map(MemberId::new_initial_member).collect(),
            ),
            earlier_logs: Vec::new(),
            nonce: 0,
            members: initial_members,
            draining_nodes: Vec::new(),
            truncation_count: 0,
            required_log_end: LogEnd::default(),
            peer_log_end: LogEnd::default(),
            peer_candidate_end: LogEnd::default(),
            peer_fragment_end: LogEnd::default(),
            state: MemberState::Waiting { unsent_vote: None },
            is_leader_suspected: true,
            held_votes: Vec::new(),
            pre_votes: None,
        }
    }

    /// Replays a synced record of the write-ahead log, before the member handles anything else.
    pub fn restore_record(&mut self, record: WalRecord) {
        match record {
            WalRecord::Term { term, .. } => (self.term, self.synced_term) = (term, term),
            WalRecord::Entry(entry) => self.restore_entry(LogPart::Contiguous, entry),
            WalRecord::FragmentEntry(entry) => self.restore_entry(LogPart::Last, entry),
            WalRecord::FragmentStart(checkpoint) => self.start_fragment(*checkpoint),
            WalRecord::FragmentsEnd { .. } => self.remove_fragments(),
            WalRecord::ForgottenTerm { .. } => {}
            WalRecord::Identity { incarnation, .. } => self.set_incarnation(incarnation),
            WalRecord::LaneNonce { nonce, .. } => self.set_nonce(nonce),
            WalRecord::Checkpoint(checkpoint) => {
                *self.get_contiguous_log_mut() = Log::from_checkpoint(*checkpoint);
            }
        }
    }

    fn restore_entry(&mut self, part: LogPart, entry: Entry) {
        let (index, log) = (entry.index, self.select_log(part));
        log.put_entry(entry);
        log.set_synced_index(index);
    }

    fn select_log(&mut self, part: LogPart) -> &mut Log {
        match part {
            LogPart::Contiguous => self.get_contiguous_log_mut(),
            LogPart::Last => &mut self.log,
        }
    }

    /// Returns the records that restore this member, but for the node's identity and uncommitted entries.
    /// Requires that it has no fragments.
    pub fn build_checkpoint_records(&self) -> impl Iterator<Item = WalRecord> + use<> {
        let lane = self.lane;
        assert!(!self.has_fragments(), "a checkpoint would lose the fragments of lane={lane}");
        let checkpoint = WalRecord::Checkpoint(self.log.build_checkpoint(lane).into());
        let nonce = (self.nonce != 0).then_some(WalRecord::LaneNonce { lane, nonce: self.nonce });
        let records = [WalRecord::Term { lane, term: self.term }, checkpoint];
        records.into_iter().chain(nonce)
    }

    /// States that the write-ahead log holds this lane's entries from `index` on, which is above 0.
    pub fn set_first_index(&mut self, index: LogIndex) {
        self.get_contiguous_log_mut().set_first_index(index);
    }

    pub fn get_lane(&self) -> LaneId {
        self.lane
    }

    pub fn get_id(&self) -> MemberId {
        self.id
    }

    /// Changes the node's incarnation, before this member handles any message. It keeps its log.
    pub fn set_incarnation(&mut self, incarnation: Incarnation) {
        self.id.incarnation = Incarnation(incarnation.0 ^ self.nonce);
    }

    /// Returns the nodes that are to vote, in order of preference as leader.
    pub fn get_members(&self) -> &[NodeId] {
        &self.members
    }

    pub fn get_term(&self) -> Term {
        self.term
    }

    /// Returns the log by which this member votes and confirms. Read stored entries from
    /// [`Member::get_contiguous_log`].
    pub fn get_log(&self) -> &Log {
        &self.log
    }

    pub fn is_leader(&self) -> bool {
        matches!(self.state, MemberState::Leader { .. })
    }

    /// Returns the leader of the current term, if this member is it or has heard from it.
    pub fn get_leader(&self) -> Option<NodeId> {
        let has_leader =
            matches!(self.state, MemberState::Leader { .. } | MemberState::Follower { .. });
        has_leader.then(|| self.term.get_owner())
    }

    /// Returns whether the term and the whole log are on disk.
    pub fn is_fully_synced(&self) -> bool {
        self.synced_term == self.term && self.log.get_synced_index() == self.log.get_last().id.index
    }

    /// Returns each committed entry once, in order.
    pub fn take_next_committed(&mut self) -> Option<&Entry> {
        self.get_contiguous_log_mut().take_next_committed()
    }

    /// Evicts taken and synced entries until at most `bytes_max` are cached.
    pub fn evict_entries(&mut self, bytes_max: usize) {
        self.get_contiguous_log_mut().evict_entries(bytes_max);
        self.evict_fragments();
    }

    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn handle_message(
        &mut self,
        sender: MemberId,
        message: ConsensusMessage,
        output: &mut MemberOutput,
    ) {
        let source = sender.node;
        if source == self.id.node {
            return;
        }
        match message {
            ConsensusMessage::Heartbeat { term, commit_index } => {
                self.handle_heartbeat(source, term, commit_index, output);
            }
            ConsensusMessage::Append { term, rewind_count, entries } => {
                self.handle_append(source, term, rewind_count, entries, output);
            }
            ConsensusMessage::Synced { term, index } => {
                if let Some(follower) = self.handle_follower_synced(sender, term, index) {
                    follower.backlog = None;
                }
            }
            ConsensusMessage::FragmentSynced {
                term,
                index,
                contiguous_index,
                hole_end_index,
                fragment_bytes,
            } => {
                if let Some(follower) = self.handle_follower_synced(sender, term, index) {
                    follower.record_fragments(contiguous_index, hole_end_index, fragment_bytes);
                }
            }
            ConsensusMessage::FragmentOffer { term, checkpoint } => {
                self.handle_fragment_offer(source, term, checkpoint, output);
            }
            ConsensusMessage::Backlog { term, entries } => {
                self.handle_backlog(source, term, entries, output);
            }
            ConsensusMessage::HoleNotice { last } => {
                self.peer_fragment_end = self.peer_fragment_end.max(last);
            }
            ConsensusMessage::Rejected { term, rewind_count, commit_index, last } => {
                self.handle_rejected(sender, term, rewind_count, commit_index, last);
            }
            ConsensusMessage::NewerTerm { term, has_leader } => {
                self.handle_newer_term(term, has_leader, output);
            }
            ConsensusMessage::PreVoteRequest { term, last } => {
                self.handle_pre_vote_request(source, term, last, output);
            }
            ConsensusMessage::PreVote { request_term, term } => {
                self.handle_pre_vote(sender, request_term, term, output);
            }
            ConsensusMessage::VoteRequest { term, commit_index, last } => {
                self.handle_vote_request(source, term, commit_index, last, output);
            }
            ConsensusMessage::Vote { term, required, suffix } => {
                self.handle_vote(Vote { voter: sender, term, required, suffix }, output);
            }
            ConsensusMessage::Install { term, checkpoint } => {
                self.handle_install(source, term, checkpoint, output);
            }
            ConsensusMessage::CorruptEntry { index } => self.assert_entry_intact(index),
        }
    }

    /// Returns the token for all records that this member has output so far.
    pub fn create_sync_token(&self) -> SyncToken {
        SyncToken {
            term: self.term,
            last_index: self.log.get_last().id.index,
            contiguous_index: self.get_contiguous_log().get_last().id.index,
            truncation_count: self.truncation_count,
        }
    }

    /// Requires that tokens are returned in the order of their creation.
    pub fn handle_synced(&mut self, token: SyncToken, output: &mut MemberOutput) {
        self.synced_term = token.term;
        if token.truncation_count == self.truncation_count {
            self.get_contiguous_log_mut().set_synced_index(token.contiguous_index);
            self.log.set_synced_index(token.last_index);
        }
        match self.state {
            MemberState::Waiting { .. } => self.send_vote_if_synced(output),
            MemberState::Follower { .. } => self.report_synced_index(output),
            MemberState::Candidate { .. } => {
                self.request_votes(output);
                self.lead_if_elected();
            }
            MemberState::Leader { .. } => self.advance_leader_commit(),
        }
    }

    /// Returns this member's mark with its headers after `after_round`, or after its low watermark if that
    /// is later. There is no mark unless the last synced entry is of the current term.
    ///
    /// Nor is there one without [`Member::has_enough_voters`]. The positions of all lanes would otherwise
    /// depend on rounds that too few disks hold.
    pub fn build_mark_report(&self, after_round: Round) -> Option<MarkReport> {
        let mark = self.log.get_point(self.log.get_synced_index())?;
        if mark.term != self.term || mark.term == Term::default() || !self.has_enough_voters() {
            return None;
        }
        let totals = self.log.get_totals();
        let after_round = after_round.max(totals.low_watermark.round);
        let (headers, round_checksum) = self.log.collect_headers(after_round, mark.round);
        let mut report = MarkReport {
            lane: self.lane,
            incarnation: self.id.incarnation,
            mark,
            commit: self.log.get_point(self.log.get_commit_index().min(mark.id.index))?,
            voters: self.log.get_membership_at(mark.id.index).1.into(),
            after_round,
            headers,
            order_point: totals.order_point,
            low_watermark: totals.low_watermark,
            checksums: Default::default(),
        };
        report.checksums.rounds = round_checksum;
        report.checksums.fields = report.compute_field_checksum();
        Some(report)
    }

    /// Iterates over the other members, and over the voters that have yet to be removed.
    pub fn iter_peers(&self) -> impl Iterator<Item = NodeId> + Clone {
        let voter_nodes = self.log.iter_possible_voters().map(|voter| voter.node);
        let unlisted_nodes = voter_nodes.filter(|node| !self.members.contains(node));
        self.members.iter().copied().chain(unlisted_nodes).filter(|&node| node != self.id.node)
    }

    fn broadcast_message(&self, message: &ConsensusMessage, output: &mut MemberOutput) {
        output.messages.extend(self.iter_peers().map(|peer| (peer, message.clone())));
    }

    /// Moves to the later `term`, and from now on rejects older ones.
    fn enter_term(&mut self, term: Term, output: &mut MemberOutput) {
        assert!(term > self.term, "lane={} term={term} is not after {}", self.lane, self.term);
        self.term = term;
        self.state = MemberState::Waiting { unsent_vote: None };
        self.is_leader_suspected = true;
        self.pre_votes = None;
        output.records.push(WalRecord::Term { lane: self.lane, term });
    }

    /// Handles the term of a message from its owner. If `term` is outdated, replies with
    /// `NewerTerm` and returns false.
    fn accept_term(&mut self, source: NodeId, term: Term, output: &mut MemberOutput) -> bool {
        if term < self.term {
            let has_leader = self.get_leader().is_some();
            let message = ConsensusMessage::NewerTerm { term: self.term, has_leader };
            output.messages.push((source, message));
        } else if term > self.term {
            self.enter_term(term, output);
        }
        term == self.term
    }

    /// Stops the process if its cached entry at `index` is corrupt, which it would otherwise send
    /// again indefinitely. The write-ahead log has the intact entry or none.
    fn assert_entry_intact(&self, index: LogIndex) {
        let logs = self.earlier_logs.iter().chain([&self.log]);
        let mut entries =
            logs.filter_map(|log| log.iter_after(LogIndex(index.0.saturating_sub(1))).next());
        assert!(
            entries.all(Entry::has_valid_content),
            "entry lane={} index={index} is corrupt in this process's memory",
            self.lane
        );
    }

    /// Makes the log `part` hold the consecutive `entries` of `source`, whose log is the current leader's
    /// or a more up-to-date one. Returns false, with the log unchanged, if one of them is corrupt,
    /// they do not connect to the log, or they conflict with a committed entry.
    fn merge_entries(
        &mut self,
        part: LogPart,
        source: NodeId,
        entries: Vec<Entry>,
        output: &mut MemberOutput,
    ) -> bool {
        if let Some(&Entry { index, .. }) = entries.iter().find(|entry| !entry.has_valid_content())
        {
            tracing::error!(lane = %self.lane, %index, %source, "received a corrupt entry");
            output.messages.push((source, ConsensusMessage::CorruptEntry { index }));
            return false;
        }
        for entry in entries {
            let log = self.select_log(part);
            let is_committed = entry.index <= log.get_commit_index();
            let is_evicted = is_committed && log.get_point(entry.index).is_none();
            if is_evicted || log.contains(entry.compute_id()) {
                continue;
            }
            if is_committed || !log.contains(entry.get_previous_id()) {
                return false;
            }
            self.write_entry(part, entry, output);
        }
        true
    }

    fn record_truncation(&mut self, index: LogIndex, output: &mut MemberOutput) {
        self.truncation_count += 1;
        output.truncated_index = Some(output.truncated_index.map_or(index, |old| old.min(index)));
    }

    fn write_entry(&mut self, part: LogPart, entry: Entry, output: &mut MemberOutput) {
        let is_replacing = entry.index <= self.select_log(part).get_last().id.index;
        if part == LogPart::Last && self.has_fragments() {
            self.truncation_count += u32::from(is_replacing);
            output.records.push(WalRecord::FragmentEntry(entry.clone()));
        } else {
            if is_replacing {
                self.record_truncation(entry.index, output);
            }
            output.records.push(WalRecord::Entry(entry.clone()));
        }
        self.select_log(part).put_entry(entry);
    }
}
