//! One `Member` with its disk, driven as `LaneHost` drives it.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

use lanecast_lane::consensus::{Member, MemberOutput, NewEntry, SyncToken};
use lanecast_protocol::{
    Batch, ClientId, ConsensusMessage, Incarnation, LaneId, LogIndex, MemberId, NodeId, Progress,
    Round, Term, Transaction, WalRecord,
};

use crate::hashed::{Hashed, compute_hash};
use crate::history::{EntrySummary, Event, EventSet};
use crate::learner::PublishedMark;

#[derive(Debug, Hash)]
pub struct Envelope {
    pub sender: MemberId,
    pub destination: NodeId,
    pub message: ConsensusMessage,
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
    Promote(NodeId),
    Probe(NodeId),
    Suspect,
    StartPreVote,
    /// Starts a pre-vote that all peers grant at once, reporting this term.
    Campaign(Term),
    Transfer(NodeId),
    Resign,
    /// Restarts with the synced records and this many of the unsynced ones.
    Restart(usize),
    /// Restarts with an empty disk as this incarnation.
    Wipe(Incarnation),
    /// Ends the check of a copied disk, with the highest term of the peers.
    Confirm(Term),
}

#[derive(Clone, Hash)]
pub struct Node {
    pub member: Member,
    /// The member that a replay of the synced records yields.
    pub durable: Member,
    writes: VecDeque<(Vec<WalRecord>, SyncToken)>,
    /// The member's whole log, evicted entries included.
    pub log: Vec<EntrySummary>,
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
    pub fn new(node: NodeId, members: Vec<NodeId>, options: NodeOptions) -> Node {
        Node::from_disk(Member::new(LaneId(0), node, members), options)
    }

    fn from_disk(durable: Member, options: NodeOptions) -> Node {
        let log = durable.get_log().iter_after(LogIndex(0)).map(EntrySummary::new).collect();
        Node { member: durable.clone(), durable, writes: VecDeque::new(), log, options }
    }

    /// Returns this node as it restarts from its synced records.
    pub fn copy_disk(&self) -> Node {
        Node::from_disk(self.durable.clone(), self.options)
    }

    pub fn count_unsynced_records(&self) -> usize {
        self.writes.iter().map(|(records, _)| records.len()).sum()
    }

    pub fn get_committed_log(&self) -> &[EntrySummary] {
        &self.log[..self.member.get_log().get_commit_index().0 as usize]
    }

    fn handle_input(&mut self, input: &Input, effects: &mut Effects) {
        let mut output = MemberOutput::default();
        let commit_index = self.member.get_log().get_commit_index();
        self.call_member(input, &mut output, effects);
        self.drain_output(output, commit_index, effects);
        // A confirmation counts once it is synced; until then a restart repeats the check.
        let is_immediate =
            !self.options.has_asynchronous_sync || matches!(input, Input::Confirm(_));
        if is_immediate && !self.writes.is_empty() {
            self.handle_input(&Input::Sync, effects);
        }
    }

    fn call_member(&mut self, input: &Input, output: &mut MemberOutput, effects: &mut Effects) {
        let (id, was_leader) = (self.member.get_id(), self.member.is_leader());
        let old_term = self.member.get_term();
        match *input {
            Input::Deliver(ref envelope) => {
                self.member.handle_message(envelope.sender, envelope.message.clone(), output);
            }
            Input::Sync => self.complete_write(output, effects),
            Input::AppendBatch => {
                let transaction = Transaction { client_id: ClientId(1), id: b"1", payload: b"" };
                self.append_entry(Batch::from_iter([transaction]), None, output);
            }
            Input::Promote(node) => self.append_entry(Batch::default(), Some(node), output),
            Input::Probe(node) => self.member.probe_follower(node, output),
            Input::Suspect => self.member.suspect_leader(output),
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
                let records = self.writes.drain(..).flat_map(|(records, _)| records);
                records.take(record_count).for_each(|record| self.durable.restore_record(record));
                *self = self.copy_disk();
            }
            Input::Wipe(incarnation) => {
                let mut durable = Member::new(LaneId(0), id.node, self.member.get_members().into());
                durable.set_incarnation(incarnation);
                *self = Node::from_disk(durable, self.options);
            }
            Input::Confirm(term) => self.member.confirm_copied_disk(term, output),
        }
        let term = self.member.get_term();
        let has_entry = output.records.iter().any(|record| matches!(record, WalRecord::Entry(_)));
        let is_adopted = has_entry && !was_leader && term.get_owner() == id.node;
        effects.events.insert_if(Event::TailAdopted, is_adopted);
        if self.member.is_leader() && (!was_leader || term != old_term) {
            effects.is_elected = true;
            self.append_entry(Batch::default(), None, output);
        }
    }

    fn append_entry(
        &mut self,
        batch: Batch,
        promotable: Option<NodeId>,
        output: &mut MemberOutput,
    ) {
        let log = self.member.get_log();
        let progress = self.options.has_commit_notices.then(|| Progress {
            commit_index: log.get_commit_index(),
            checkpoint: Default::default(),
            floor: Default::default(),
            positions: Vec::new(),
        });
        let round = Round(log.get_last().round.0 + 1);
        self.member.append_entry(NewEntry { round, progress, batch, promotable }, output);
    }

    fn complete_write(&mut self, output: &mut MemberOutput, effects: &mut Effects) {
        let (records, token) = self.writes.pop_front().expect("writes is not empty");
        records.into_iter().for_each(|record| self.durable.restore_record(record));
        self.member.handle_synced(token, output);
        let log = self.member.get_log();
        let synced = log.get_point(log.get_synced_index()).expect("synced_index is cached");
        assert!(self.durable.get_log().contains(synced.id), "{synced:?} is not on disk");
        let Some(full_report) = self.member.build_mark_report(Round(0)) else { return };
        let mark = full_report.mark;
        let last_report = self.member.build_mark_report(Round(mark.round.0 - 1));
        effects.marks.push(Hashed::new(PublishedMark {
            source: self.member.get_id(),
            reports: [full_report, last_report.expect("the mark is unchanged")],
            log: self.log[..mark.id.index.0 as usize].to_vec(),
        }));
    }

    fn drain_output(
        &mut self,
        mut output: MemberOutput,
        old_commit: LogIndex,
        effects: &mut Effects,
    ) {
        let mut reads = Vec::new();
        self.member.send_appends(usize::MAX, &mut output, |node, first_index, last_index| {
            reads.push((node, first_index, last_index));
        });
        for (node, first_index, last_index) in reads {
            effects.events.insert_if(Event::EvictedEntrySent, true);
            let entries = self.durable.get_log().iter_after(LogIndex(first_index.0 - 1));
            let entries = entries.take_while(|entry| entry.index <= last_index).cloned().collect();
            self.member.handle_disk_read(node, entries, &mut output);
            self.member.send_appends(usize::MAX, &mut output, |_, _, _| {});
        }
        if self.options.has_commit_notices {
            if self.member.is_leader() && self.member.get_log().get_commit_index() > old_commit {
                self.member.send_heartbeats(false, &mut output);
            }
            while self.member.take_next_committed().is_some() {}
            self.member.evict_entries(0);
        }
        effects.events.insert_if(Event::EntryOverwritten, output.truncated_index.is_some());
        let sender = self.member.get_id();
        for (destination, message) in output.messages {
            let parts =
                if self.options.splits_appends { split_append(message) } else { vec![message] };
            let envelopes =
                parts.into_iter().map(|message| Envelope { sender, destination, message });
            effects.messages.extend(envelopes.map(Hashed::new));
        }
        for record in &output.records {
            if let WalRecord::Entry(entry) = record {
                self.log.truncate(entry.index.0 as usize - 1);
                self.log.push(EntrySummary::new(entry));
            }
        }
        if !output.records.is_empty() {
            self.writes.push_back((output.records, self.member.create_sync_token()));
        }
    }
}

fn split_append(message: ConsensusMessage) -> Vec<ConsensusMessage> {
    match message {
        ConsensusMessage::Append { term, epoch, entries } if entries.len() > 1 => (entries
            .into_iter())
        .map(|entry| ConsensusMessage::Append { term, epoch, entries: vec![entry] })
        .collect(),
        _ => vec![message],
    }
}
