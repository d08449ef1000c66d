//! The state of a whole lane, and the checks that run at each step.
//!
//! The network is the set of all messages ever sent. Any of them may be delivered at any time, any
//! number of times, or never, which covers loss, duplication, reordering and partitions.

use lanecast_protocol::{ConsensusMessage, NodeId, Term};

use crate::configuration::{Budget, Configuration};
use crate::hashed::Hashed;
use crate::history::{EntrySummary, Event, EventSet, Violation, is_consistent};
use crate::learner::{PublishedMark, learn_from_marks};
use crate::node::{Effects, Envelope, Node};
use crate::rollback::RollbackCheck;

/// What has happened to the disk of `Configuration::faulty_disk`.
#[derive(Clone, PartialEq, Hash)]
pub enum DiskState {
    Intact,
    /// The node has another disk, as which it can restart.
    HasSpare(Hashed<Node>),
    /// The disk was rolled back in place, and the node waits for its peers' answers.
    Checking(RollbackCheck),
    /// The node has restarted from an old copy.
    Copied,
}

#[derive(Clone, PartialEq, Hash)]
pub struct State {
    /// Indexed by node ID.
    pub nodes: Vec<Hashed<Node>>,
    pub network: Vec<Hashed<Envelope>>,
    pub marks: Vec<Hashed<PublishedMark>>,
    /// The longest log that any member or learner has considered committed.
    pub history: Hashed<Vec<EntrySummary>>,
    pub won_terms: Vec<Term>,
    pub disk: DiskState,
    pub budget: Budget,
    pub violation: Option<Violation>,
    pub events: EventSet,
}

impl State {
    pub fn new(configuration: &Configuration) -> State {
        let initial_members: Vec<NodeId> = (0..configuration.member_count).map(NodeId).collect();
        let members = configuration.member_lists.first().map_or(&initial_members[..], |list| list);
        let nodes =
            (configuration.iter_nodes()).map(|id| Node::new(id, members, configuration.options));
        State {
            nodes: nodes.map(Hashed::new).collect(),
            network: Vec::new(),
            marks: Vec::new(),
            history: Hashed::new(Vec::new()),
            won_terms: Vec::new(),
            disk: DiskState::Intact,
            budget: configuration.budget,
            violation: None,
            events: EventSet::default(),
        }
    }

    pub fn get_node(&self, id: NodeId) -> &Hashed<Node> {
        &self.nodes[usize::from(id.0)]
    }

    pub fn set_node(&mut self, node: Hashed<Node>) {
        let index = usize::from(node.member.get_id().node.0);
        self.nodes[index] = node;
    }

    /// Stores the result of a step of `node`, except its messages, and checks the safety properties.
    pub fn record_step(
        &mut self,
        node: &Hashed<Node>,
        effects: &Effects,
        keeps_all_marks: bool,
    ) -> Result<(), Violation> {
        self.set_node(node.clone());
        self.events.insert_all(effects.events);
        if effects.is_elected {
            let term = node.member.get_term();
            let index = self.won_terms.binary_search(&term).err().ok_or(Violation::RepeatedTerm)?;
            self.won_terms.insert(index, term);
            let mut uncommitted =
                self.nodes.iter().flat_map(|n| n.log.iter().skip(self.history.len()));
            let is_changing = uncommitted.any(|entry| entry.voter_count.is_some());
            self.events.insert_if(Event::PromotionInterrupted, is_changing);
        }
        self.extend_history(node.get_committed_log())?;
        self.extend_history(node.get_contiguous_committed_log())?;
        if !keeps_all_marks && let Some(new_mark) = effects.marks.last() {
            self.marks.retain(|mark| mark.source != new_mark.source);
        }
        if effects.marks.iter().filter(|mark| mark.insert_into(&mut self.marks)).count() > 0 {
            let learned = learn_from_marks(&self.marks)?;
            self.events.insert_if(Event::HeaderGap, learned.has_header_gap);
            let is_ahead = learned.log.len() > self.history.len();
            self.events.insert_if(Event::LearnerAheadOfLeader, is_ahead);
            self.extend_history(&learned.log)?;
        }
        self.check_leaders()
    }

    fn extend_history(&mut self, log: &[EntrySummary]) -> Result<(), Violation> {
        if !is_consistent(log, &self.history) {
            return Err(Violation::Divergence);
        }
        if log.len() > self.history.len() {
            let last_term = log[log.len() - 1].point.term;
            for entry in &log[self.history.len()..] {
                self.record_commit_events(entry, last_term);
            }
            self.history = Hashed::new(log.to_vec());
        }
        Ok(())
    }

    fn record_commit_events(&mut self, entry: &EntrySummary, commit_term: Term) {
        let is_batch = entry.count > 0;
        let has_competing_entry = (self.nodes.iter().flat_map(|node| &node.log))
            .any(|other| other.point.round == entry.point.round && (other.count > 0) != is_batch);
        let events = &mut self.events;
        events.insert_if(Event::SkipBeatsBatch, has_competing_entry && !is_batch);
        events.insert_if(Event::BatchBeatsSkip, has_competing_entry && is_batch);
        events
            .insert_if(Event::InheritedBatchCommitted, is_batch && entry.point.term < commit_term);
        let member_count = self.nodes[0].member.get_members().len();
        let counts = Vec::from_iter(self.history.iter().filter_map(|entry| entry.voter_count));
        let moves = counts.split(|&count| count <= member_count);
        let move_count = moves.filter(|surplus_counts| !surplus_counts.is_empty()).count();
        let is_complete = entry.voter_count == Some(member_count);
        let is_joint = counts.last() == Some(&(2 * member_count));
        let is_unweighted = is_joint && entry.voter_count == Some(member_count + 1);
        events.insert_if(Event::JointConfigurationUnweighted, is_unweighted);
        let mut holders = self.nodes.iter().filter(|node| node.log.contains(entry));
        let is_common =
            |node: &Hashed<Node>| node.member.get_log().is_common_voter(node.member.get_id().node);
        events.insert_if(Event::CommonVotersCommitted, is_joint && holders.all(is_common));
        let contiguous_holders =
            (self.nodes.iter()).filter(|node| node.get_contiguous_log().contains(entry)).count();
        let has_fragments = self.nodes.iter().any(|node| node.member.has_fragments());
        let needs_fragment = has_fragments && contiguous_holders <= member_count / 2;
        events.insert_if(Event::CommittedByFragment, needs_fragment);
        events.insert_if(Event::PromotionCompleted, is_complete);
        events.insert_if(Event::MoveCompleted, is_complete && move_count > 0);
        events.insert_if(Event::SecondMoveCompleted, is_complete && move_count > 1);
        events.insert_if(Event::CommitAfterOldDisk, self.disk == DiskState::Copied);
    }

    /// The history always ends with an entry that was committed in its own term.
    fn check_leaders(&self) -> Result<(), Violation> {
        let Some(last) = self.history.last() else { return Ok(()) };
        let is_lost = self.nodes.iter().any(|node| {
            node.member.is_leader()
                && node.member.get_term() >= last.point.term
                && node.log.get(self.history.len() - 1) != Some(last)
        });
        if is_lost { Err(Violation::LostEntry) } else { Ok(()) }
    }

    /// Returns whether `envelope` is within the bounds and may still have an effect.
    pub fn is_relevant(&self, envelope: &Envelope, configuration: &Configuration) -> bool {
        let node = self.get_node(envelope.destination);
        let is_leading = |term| node.member.is_leader() && node.member.get_term() == term;
        // A term that is on disk decreases only if the disk is replaced.
        let is_replaceable = [configuration.faulty_disk, configuration.second_faulty_disk]
            .contains(&Some(envelope.destination))
            && self.budget.wipes + self.budget.disk_swaps + self.budget.old_copies > 0;
        let term_min = if is_replaceable { Term(0) } else { node.durable.get_term() };
        match envelope.message {
            ConsensusMessage::Synced { term, .. }
            | ConsensusMessage::FragmentSynced { term, .. } => is_leading(term),
            ConsensusMessage::Rejected { term, rewind_count, .. } => {
                is_leading(term) && rewind_count < configuration.rewind_count_max
            }
            ConsensusMessage::NewerTerm { term, .. } => {
                configuration.has_term_replies && term > term_min
            }
            ConsensusMessage::Vote { term, .. } => {
                term >= term_min
                    && (is_replaceable || self.budget.restarts > 0 || !is_leading(term))
            }
            ConsensusMessage::Heartbeat { term, .. }
            | ConsensusMessage::Append { term, .. }
            | ConsensusMessage::Install { term, .. }
            | ConsensusMessage::FragmentOffer { term, .. }
            | ConsensusMessage::Backlog { term, .. }
            | ConsensusMessage::VoteRequest { term, .. } => {
                configuration.has_term_replies || term >= term_min
            }
            ConsensusMessage::PreVote { request_term, .. } => request_term >= term_min,
            ConsensusMessage::PreVoteRequest { .. } | ConsensusMessage::HoleNotice { .. } => true,
            ConsensusMessage::CorruptEntry { .. } => false,
        }
    }
}
