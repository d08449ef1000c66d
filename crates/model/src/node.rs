//! One `Member` with its disk, driven as `LaneHost` drives it.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

use lanecast_lane::consensus::{Log, Member, MemberOutput, NewEntry, SyncToken};
use lanecast_protocol::{
    Batch, ClientId, ConsensusMessage, Incarnation, LaneCheckpoint, LaneId, LogEnd, LogIndex,
    MarkReport, MemberId, NodeId, Progress, Round, Term, Transaction, WalRecord,
};

use crate::hashed::{Hashed, compute_hash};
use crate::history::{EntrySummary, Event, EventSet, is_consistent};
use crate::learner::PublishedMark;

#[derive(Debug, Hash)]
pub struct Envelope {
    pub sender: MemberId,
    pub destination: NodeId,
    pub message: ConsensusMessage,
    /// For the checks only: the log that the checkpoint of an `Install` or a `FragmentOffer` stands for.
    pub trimmed_log: Vec<EntrySummary>,
    /// For the checks only: whether the sender had fragments.
    pub has_fragments: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct NodeOptions {
    /// Whether a sync is a step of its own. Otherwise it completes in the step that writes.
    pub has_asynchronous_sync: bool,
    /// Whether followers learn commits, from heartbeats and entries, and members evict entries.
    pub has_commit_notices: bool,
    /// Whether each entry travels in an append of its own, as large entries do.
    pub splits_appends: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub enum Input {
    Deliver(Hashed<Envelope>),
    /// Completes the oldest write.
    Sync,
    AppendBatch,
    /// Appends the skip that must commit between a learner's first reply and its addition.
    AppendSkip,
    /// Takes the next step to promote this node, or to remove it if it is not a member.
    Promote(NodeId),
    /// Adds this node as a surplus voter without a joint configuration, as release 0.2.0 does.
    AddUnweighted(NodeId),
    /// Adopts a cluster file, older or newer, with these members.
    SetMembers(&'static [NodeId]),
    Probe(NodeId),
    OfferFragment(NodeId),
    /// Copies one committed entry of a fragment, and after the last one all others.
    MergeFragments,
    Suspect,
    StartPreVote,
    /// Starts a pre-vote that all peers grant at once, reporting this term.
    Campaign(Term),
    Transfer(NodeId),
    Resign,
    /// Deletes the committed log from the disk, if all of it is synced.
    Trim,
    /// Restarts with the synced records and this many of the unsynced ones.
    Restart(usize),
    /// Restarts with an empty disk as this incarnation.
    Wipe(Incarnation),
    /// Ends the check of a copied disk, which makes the node this incarnation.
    Renew(Incarnation),
    /// Ends the check of a disk without a proof: the member enters this term, and requires this log.
    AdoptBound(Term, LogEnd),
}

#[derive(Clone, Hash)]
pub struct Node {
    pub member: Member,
    /// The member that a replay of the synced records yields.
    pub durable: Member,
    writes: VecDeque<(Vec<WalRecord>, SyncToken)>,
    /// The member's whole log, evicted entries and holes included.
    pub log: Vec<EntrySummary>,
    /// Its contiguous log, while it has fragments.
    contiguous_log: Option<Vec<EntrySummary>>,
    /// Where the log on disk starts, if it has been trimmed or installed.
    checkpoint: Option<LaneCheckpoint>,
    /// For the checks only: the longest log that a checkpoint has replaced on this node.
    trimmed_log: Vec<EntrySummary>,
    options: NodeOptions,
}

/// The result of one input.
#[derive(Default)]
pub struct Effects {
    pub messages: Vec<Hashed<Envelope>>,
    pub marks: Vec<Hashed<PublishedMark>>,
    pub is_elected: bool,
    pub events: EventSet,
}

/// `None` if the member panicked.
type Transition = Option<Rc<(Hashed<Node>, Effects)>>;

thread_local! {
    static TRANSITIONS: RefCell<HashMap<(u64, u64), Transition>> = RefCell::default();
}

/// The number of cached transitions at which a thread's cache is cleared.
const TRANSITION_COUNT_MAX: usize = 20_000;

/// Applies `input` to a copy of `node`. The result depends on nothing else, so it is cached.
pub fn compute_transition(node: &Hashed<Node>, input: &Input) -> Transition {
    let input_hash = match input {
        Input::Deliver(envelope) => envelope.get_hash(),
        _ => compute_hash(input),
    };
    let run = || {
        let (mut next, mut effects) = (Node::clone(node), Effects::default());
        next.handle_input(input, &mut effects);
        let next = Hashed::new(next);
        Rc::new((if next == *node { node.clone() } else { next }, effects))
    };
    TRANSITIONS.with_borrow_mut(|transitions| {
        if transitions.len() == TRANSITION_COUNT_MAX {
            transitions.clear();
        }
        let entry = transitions.entry((node.get_hash(), input_hash));
        entry.or_insert_with(|| catch_unwind(AssertUnwindSafe(run)).ok()).clone()
    })
}

impl Node {
    /// The initial members are the nodes from 0, as many as `members`.
    pub fn new(node: NodeId, members: &[NodeId], options: NodeOptions) -> Node {
        Node::from_empty_disk(create_member(node, members), options)
    }

    fn from_empty_disk(durable: Member, options: NodeOptions) -> Node {
        let (writes, log, trimmed_log) = Default::default();
        Node {
            member: durable.clone(),
            durable,
            writes,
            log,
            contiguous_log: None,
            checkpoint: None,
            trimmed_log,
            options,
        }
    }

    /// Returns this node as it restarts from its synced records.
    pub fn copy_disk(&self) -> Node {
        let summarize_log = |log: &Log| {
            let entries = log.iter_after(LogIndex(0)).map(EntrySummary::new);
            let trimmed_log = &self.trimmed_log[..log.get_base().id.index.0 as usize];
            trimmed_log.iter().copied().chain(entries).collect()
        };
        let member = self.durable.clone();
        let log = summarize_log(member.get_log());
        let contiguous_log =
            member.has_fragments().then(|| summarize_log(member.get_contiguous_log()));
        Node { member, writes: VecDeque::new(), log, contiguous_log, ..self.clone() }
    }

    pub fn get_contiguous_log(&self) -> &[EntrySummary] {
        self.contiguous_log.as_ref().unwrap_or(&self.log)
    }

    /// Applies `record` to the summaries of the member's logs.
    fn summarize_record(&mut self, record: &WalRecord, events: &mut EventSet) {
        let contiguous_log = self.contiguous_log.as_mut().unwrap_or(&mut self.log);
        let get_trimmed_log = |checkpoint: &LaneCheckpoint| {
            self.trimmed_log[..checkpoint.point.id.index.0 as usize].to_vec()
        };
        match record {
            WalRecord::Entry(entry) => {
                contiguous_log.truncate(entry.index.0 as usize - 1);
                contiguous_log.push(EntrySummary::new(entry));
            }
            WalRecord::Checkpoint(checkpoint) => {
                let old_log = std::mem::replace(contiguous_log, get_trimmed_log(checkpoint));
                events.insert_if(Event::CheckpointInstalled, true);
                let is_overwritten = !is_consistent(&old_log, contiguous_log);
                events.insert_if(Event::CheckpointOverwroteEntry, is_overwritten);
            }
            WalRecord::FragmentStart(checkpoint) => {
                let old_log = std::mem::replace(&mut self.log, get_trimmed_log(checkpoint));
                events.insert_if(Event::SecondFragmentStarted, self.contiguous_log.is_some());
                self.contiguous_log.get_or_insert(old_log);
            }
            WalRecord::FragmentEntry(entry) => {
                let length = entry.index.0 as usize - 1;
                events.insert_if(Event::FragmentEntryOverwritten, length < self.log.len());
                self.log.truncate(length);
                self.log.push(EntrySummary::new(entry));
            }
            WalRecord::FragmentsEnd { .. } => {
                events.insert_if(Event::FragmentsMerged, true);
                self.log = self.contiguous_log.take().expect("the member had fragments");
            }
            _ => {}
        }
    }

    fn store_record(&mut self, record: WalRecord) {
        if let WalRecord::Checkpoint(checkpoint) = &record {
            self.checkpoint = Some((**checkpoint).clone());
        }
        self.durable.restore_record(record);
    }

    fn trim_log(&mut self) {
        let log = self.member.get_log();
        if (LogIndex(1)..=log.get_synced_index()).contains(&log.get_commit_index()) {
            self.checkpoint = Some(log.build_checkpoint(LaneId(0)));
            self.trimmed_log = self.get_committed_log().to_vec();
        }
    }

    fn deliver_message(
        &mut self,
        envelope: &Envelope,
        output: &mut MemberOutput,
        effects: &mut Effects,
    ) {
        self.member.handle_message(envelope.sender, envelope.message.clone(), output);
        let has_checkpoint = (output.records.iter())
            .any(|record| matches!(record, WalRecord::Checkpoint(_) | WalRecord::FragmentStart(_)));
        if has_checkpoint && envelope.trimmed_log.len() > self.trimmed_log.len() {
            self.trimmed_log.clone_from(&envelope.trimmed_log);
        }
        let has_entry = output.records.iter().any(|record| record.as_entry().is_some());
        effects.events.insert_if(Event::FragmentAdopted, has_entry && envelope.has_fragments);
    }

    /// Returns whether the next step for a learner adds it, and the log has no entry after its first reply.
    pub fn needs_skip_for_learner(&self) -> bool {
        let (log, voters) = (self.member.get_log(), self.member.get_log().get_voters());
        self.member.get_followers().iter().any(|follower| {
            follower.first_reply_index == log.get_last().id.index
                && (voters.len().is_multiple_of(2)
                    || voters.iter().all(|voter| voter.node != follower.node))
        })
    }

    pub fn count_unsynced_records(&self) -> usize {
        self.writes.iter().map(|(records, _)| records.len()).sum()
    }

    /// Returns the part of the contiguous log that the member considers committed.
    pub fn get_contiguous_committed_log(&self) -> &[EntrySummary] {
        &self.get_contiguous_log()[..self.member.get_contiguous_log().get_commit_index().0 as usize]
    }

    pub fn get_committed_log(&self) -> &[EntrySummary] {
        &self.log[..self.member.get_log().get_commit_index().0 as usize]
    }

    fn handle_input(&mut self, input: &Input, effects: &mut Effects) {
        let mut output = MemberOutput::default();
        let commit_index = self.member.get_log().get_commit_index();
        self.call_member(input, &mut output, effects);
        self.drain_output(output, commit_index, effects);
        if !self.options.has_asynchronous_sync && !self.writes.is_empty() {
            self.handle_input(&Input::Sync, effects);
        }
        let synced_log = &self.log[..self.member.get_log().get_synced_index().0 as usize];
        let is_on_disk = |last: &EntrySummary| {
            let mut logs = self.durable.iter_fragments().chain([self.durable.get_contiguous_log()]);
            logs.any(|log| {
                log.contains(last.point.id) || last.point.id.index <= log.get_commit_index()
            })
        };
        assert!(synced_log.last().is_none_or(is_on_disk), "{synced_log:?} is not on disk");
        let log = self.member.get_contiguous_log();
        assert_eq!(self.get_contiguous_log().len() as u64, log.get_last().id.index.0);
        let synced_log = &self.get_contiguous_log()[..log.get_synced_index().0 as usize];
        let (disk_log, last) = (self.durable.get_contiguous_log(), synced_log.last());
        let is_stored = last.is_none_or(|last| {
            disk_log.contains(last.point.id) || last.point.id.index <= disk_log.get_commit_index()
        });
        assert!(is_stored, "{synced_log:?} is not in the contiguous log on disk");
    }

    fn call_member(&mut self, input: &Input, output: &mut MemberOutput, effects: &mut Effects) {
        let (id, was_leader) = (self.member.get_id(), self.member.is_leader());
        let old_term = self.member.get_term();
        match *input {
            Input::Deliver(ref envelope) => self.deliver_message(envelope, output, effects),
            Input::Trim => self.trim_log(),
            Input::Sync => self.complete_write(output, effects),
            Input::AppendBatch => {
                let transaction = Transaction { client_id: ClientId(1), id: b"1", payload: b"" };
                let batch = Batch::from_iter([transaction]).into();
                self.append_entry(NewEntry { batch, ..NewEntry::default() }, output);
            }
            Input::AppendSkip => self.append_entry(NewEntry::default(), output),
            Input::Promote(node) => {
                let mut nodes = self.member.get_log().get_voters().iter().map(|voter| voter.node);
                let replaced = nodes.find(|node| !self.member.get_members().contains(node));
                let (promotable, removable) = (Some(node), Some(node));
                let entry = NewEntry { promotable, replaced, removable, ..NewEntry::default() };
                self.append_entry(entry, output);
            }
            Input::AddUnweighted(node) => {
                let entry = NewEntry { promotable: Some(node), ..NewEntry::default() };
                self.append_entry(entry, output);
            }
            Input::SetMembers(members) => self.member.set_members(members.into(), Vec::new()),
            Input::Probe(node) => self.member.probe_follower(node, output),
            Input::OfferFragment(node) => self.member.offer_fragment(node, output),
            Input::MergeFragments => self.member.merge_fragments(1, output),
            Input::Suspect => {
                self.member.suspect_leader(self.member.select_failover_successor(|_| false), output)
            }
            Input::StartPreVote => self.member.start_pre_vote(output),
            Input::Campaign(term) => {
                self.member.start_pre_vote(output);
                output.messages.clear();
                for voter in self.member.get_log().get_voters().to_vec() {
                    let grant = ConsensusMessage::PreVote { request_term: old_term, term };
                    self.member.handle_message(voter, grant, output);
                }
            }
            Input::Transfer(successor) => self.member.transfer_leadership(successor, output),
            Input::Resign => self.member.resign_leadership(),
            Input::Restart(record_count) => {
                let is_lossy = record_count < self.count_unsynced_records();
                effects.events.insert_if(Event::UnsyncedRecordLost, is_lossy);
                let records =
                    std::mem::take(&mut self.writes).into_iter().flat_map(|(records, _)| records);
                records.take(record_count).for_each(|record| self.store_record(record));
                *self = self.copy_disk();
            }
            Input::Wipe(incarnation) => {
                let mut durable = create_member(id.node, self.member.get_members());
                durable.set_incarnation(incarnation);
                *self = Node::from_empty_disk(durable, self.options);
            }
            Input::AdoptBound(term, log_end) => {
                self.member.raise_term(term, output);
                self.member.set_peer_log_ends(log_end, log_end);
            }
            Input::Renew(incarnation) => {
                self.durable.set_incarnation(incarnation);
                self.member.set_incarnation(incarnation);
            }
        }
        let term = self.member.get_term();
        let has_entry = output.records.iter().any(|record| matches!(record, WalRecord::Entry(_)));
        let is_adopted = has_entry && !was_leader && term.get_owner() == id.node;
        effects.events.insert_if(Event::SuffixAdopted, is_adopted);
        if self.member.is_leader() && (!was_leader || term != old_term) {
            effects.is_elected = true;
            let is_initial_member = usize::from(id.node.0) < self.member.get_members().len();
            effects.events.insert_if(Event::NewNodeElected, !is_initial_member);
            let is_installed = self.durable.get_log().get_point(LogIndex(0)).is_none();
            effects.events.insert_if(Event::InstalledMemberElected, is_installed);
            self.append_entry(NewEntry::default(), output);
        }
    }

    /// Appends `entry` in the next round.
    fn append_entry(&mut self, entry: NewEntry, output: &mut MemberOutput) {
        let log = self.member.get_log();
        let progress = self.options.has_commit_notices.then(|| Progress {
            commit_index: log.get_commit_index(),
            order_point: Default::default(),
            low_watermark: Default::default(),
            positions: Vec::new(),
            id_expiry: Default::default(),
        });
        let round = Round(log.get_last().round.0 + 1);
        self.member.append_entry(NewEntry { round, progress, ..entry }, output);
    }

    fn complete_write(&mut self, output: &mut MemberOutput, effects: &mut Effects) {
        let (records, token) = self.writes.pop_front().expect("writes is not empty");
        records.into_iter().for_each(|record| self.store_record(record));
        self.member.handle_synced(token, output);
        let Some(full_report) = self.member.build_mark_report(Round(0)) else { return };
        let mark = full_report.mark;
        let last_report = self.member.build_mark_report(Round(mark.round.0 - 1));
        let (commit, log) = (full_report.commit, self.member.get_log());
        assert!(commit.id.index <= log.get_commit_index().min(mark.id.index), "commit={commit:?}");
        assert_eq!(log.get_point(commit.id.index), Some(commit));
        // The members' commit indexes are checked directly. In the marks, they would multiply the states.
        let reports = [full_report, last_report.expect("the mark is unchanged")]
            .map(|report| MarkReport { commit: Default::default(), ..report });
        effects.marks.push(Hashed::new(PublishedMark {
            source: self.member.get_id(),
            reports,
            log: self.log[..mark.id.index.0 as usize].to_vec(),
        }));
    }

    /// Sends all that the followers lack. Each read from the disk completes at once.
    fn send_appends(&mut self, output: &mut MemberOutput, effects: &mut Effects) {
        let mut reads = Vec::new();
        self.member.read_backlogs(|follower, first_index, last_index| {
            reads.push((follower.node, first_index, last_index, true));
        });
        self.member.send_appends(usize::MAX, output, |follower, first_index, last_index| {
            reads.push((follower.node, first_index, last_index, false));
        });
        for &(node, first_index, last_index, is_backlog) in &reads {
            if let Some(checkpoint) = self
                .checkpoint
                .as_ref()
                .filter(|checkpoint| first_index <= checkpoint.point.id.index)
            {
                match is_backlog {
                    true => self.member.handle_trimmed_backlog_read(node, checkpoint, output),
                    false => self.member.handle_trimmed_read(node, checkpoint, output),
                }
                continue;
            }
            effects.events.insert_if(Event::EvictedEntrySent, true);
            let entries = self.durable.get_contiguous_log().iter_after(LogIndex(first_index.0 - 1));
            let entries = entries.take_while(|entry| entry.index <= last_index).cloned().collect();
            match is_backlog {
                true => self.member.handle_backlog_read(node, entries, output),
                false => self.member.handle_disk_read(node, entries, output),
            }
        }
        if !reads.is_empty() {
            self.send_appends(output, effects);
        }
    }

    fn drain_output(
        &mut self,
        mut output: MemberOutput,
        old_commit: LogIndex,
        effects: &mut Effects,
    ) {
        self.send_appends(&mut output, effects);
        if self.options.has_commit_notices {
            if self.member.is_leader() && self.member.get_log().get_commit_index() > old_commit {
                self.member.send_heartbeats(&mut output);
            }
            while self.member.take_next_committed().is_some() {}
            self.member.evict_entries(0);
        }
        effects.events.insert_if(Event::EntryOverwritten, output.truncated_index.is_some());
        let sender = self.member.get_id();
        let has_fragments = self.member.has_fragments();
        for (destination, message) in output.messages {
            let parts =
                if self.options.splits_appends { split_append(message) } else { vec![message] };
            let envelopes = parts.into_iter().map(|message| {
                let trimmed_log = match &message {
                    ConsensusMessage::Install { checkpoint, .. }
                    | ConsensusMessage::FragmentOffer { checkpoint, .. } => {
                        self.log[..checkpoint.point.id.index.0 as usize].to_vec()
                    }
                    _ => Vec::new(),
                };
                Envelope { sender, destination, message, trimmed_log, has_fragments }
            });
            effects.messages.extend(envelopes.map(Hashed::new));
        }
        for record in &output.records {
            self.summarize_record(record, &mut effects.events);
        }
        if !output.records.is_empty() {
            self.writes.push_back((output.records, self.member.create_sync_token()));
        }
    }
}

fn create_member(node: NodeId, members: &[NodeId]) -> Member {
    let mut member = Member::new(LaneId(0), node, (0..members.len() as u16).map(NodeId).collect());
    member.set_members(members.into(), Vec::new());
    member
}

fn split_append(message: ConsensusMessage) -> Vec<ConsensusMessage> {
    match message {
        ConsensusMessage::Append { term, rewind_count, entries } if entries.len() > 1 => (entries
            .into_iter())
        .map(|entry| ConsensusMessage::Append { term, rewind_count, entries: vec![entry] })
        .collect(),
        ConsensusMessage::Backlog { term, entries } => (entries.into_iter())
            .map(|entry| ConsensusMessage::Backlog { term, entries: vec![entry] })
            .collect(),
        _ => vec![message],
    }
}
