//! The actions and properties, and the entry point that checks one configuration.

use lanecast_protocol::{ConsensusMessage, Incarnation, NodeId, Term};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::chooser::ProgressChooser;
use crate::configuration::{Budget, Configuration, Search, Start};
use crate::hashed::Hashed;
use crate::history::{Event, EventSet, Violation};
use crate::majorities::check_majorities;
use crate::node::{Input, compute_transition};
use crate::rollback::RollbackCheck;
use crate::state::{DiskState, State};

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Step(NodeId, Input),
    /// The node restarts from its other disk, as the incarnation that is recorded there.
    SwapDisk(NodeId),
    /// The node restarts from a copy of its disk that was made in the initial state, as a new incarnation.
    /// With `Configuration::is_rolled_back_in_place` it keeps its incarnation, and starts its disk check.
    RestoreCopy(NodeId),
    /// This peer answers the disk check.
    AnswerProbe(NodeId),
    /// This peer receives the disk check's fence.
    EnterFence(NodeId),
}

/// The outcome of a search.
#[derive(Debug)]
pub struct Report {
    /// Distinct states in an exhaustive search; steps in a simulation.
    pub state_count: usize,
    pub depth_max: usize,
    /// Each violated property with its trace, or else each expected event that did not occur.
    pub failures: Vec<String>,
}

/// A simulation divides its steps among this many seeds, so that its executions depend neither on the
/// number of threads nor on their scheduling.
const SIMULATION_SEED_COUNT: u64 = 32;

pub fn check_configuration(configuration: &Configuration, thread_count: usize) -> Report {
    let build_checker = |thread_count| {
        let builder = configuration.clone().checker().threads(thread_count);
        builder.finish_when(HasDiscoveries::AnyFailures)
    };
    let mut report = Report { state_count: 0, depth_max: 0, failures: Vec::new() };
    let properties = configuration.properties().into_iter();
    let events = properties.filter(|property| !property.expectation.discovery_is_failure());
    let mut missing_events = Vec::from_iter(events.map(|property| property.name));
    match configuration.search {
        Search::Exhaustive | Search::SlowExhaustive => {
            record_search(
                &build_checker(thread_count).spawn_dfs().join(),
                &mut report,
                &mut missing_events,
            );
        }
        Search::Simulation { step_count } => {
            let start_search = |seed| {
                let step_count = step_count.div_ceil(SIMULATION_SEED_COUNT as usize);
                build_checker(1)
                    .target_state_count(step_count)
                    .spawn_simulation(seed, ProgressChooser)
            };
            for checker in Vec::from_iter((0..SIMULATION_SEED_COUNT).map(start_search)) {
                record_search(&checker.join(), &mut report, &mut missing_events);
            }
        }
    }
    if report.failures.is_empty() {
        report.failures.extend(missing_events.iter().map(|name| format!("not reached: {name}")));
    }
    report
}

/// Adds the states and violations of `checker` to `report`, and removes its events from `missing_events`.
fn record_search(
    checker: &impl Checker<Configuration>,
    report: &mut Report,
    missing_events: &mut Vec<&str>,
) {
    let mut discoveries = checker.discoveries();
    for Property { name, expectation, .. } in checker.model().properties() {
        let Some(path) = discoveries.remove(name) else { continue };
        if expectation.discovery_is_failure() {
            let actions = path.into_actions().into_iter().map(|step| format!("\n  {step:?}"));
            report.failures.push(format!("violated: {name}{}", actions.collect::<String>()));
        } else {
            missing_events.retain(|event| *event != name);
        }
    }
    report.state_count += checker.unique_state_count();
    report.depth_max = report.depth_max.max(checker.max_depth());
}

impl Model for Configuration {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::new(self);
        if self.start != Start::Empty {
            self.apply_input(&mut state, NodeId(0), &Input::Campaign(Term(0)));
            self.run_until_quiescent(&mut state);
            if state.get_node(NodeId(0)).needs_skip_for_learner() {
                self.apply_input(&mut state, NodeId(0), &Input::AppendSkip);
                self.run_until_quiescent(&mut state);
            }
            let addition = match self.start {
                Start::JointConfiguration => Some(Input::Promote(NodeId(self.member_count))),
                Start::SurplusVoter => Some(Input::AddUnweighted(NodeId(self.member_count))),
                Start::Empty | Start::Leader | Start::Learner | Start::Holes(_) => None,
            };
            if let Some(addition) = addition {
                self.apply_input(&mut state, NodeId(0), &addition);
                self.run_until_quiescent(&mut state);
            }
            state.network.clear();
            state.marks.clear();
        }
        if self.start == Start::Learner {
            let node = self.faulty_disk.expect("Start::Learner requires faulty_disk");
            self.apply_input(&mut state, node, &Input::Wipe(Incarnation(u64::MAX)));
            self.apply_input(&mut state, NodeId(0), &Input::Probe(node));
            self.run_until_quiescent(&mut state);
            state.network.clear();
        }
        if let Start::Holes(hole_count) = self.start {
            for index in 0..hole_count {
                self.open_hole(&mut state, NodeId(self.member_count - 1 - index % 2));
            }
        }
        if let Some(node) = self.faulty_disk.filter(|_| self.budget.old_copies > 0) {
            state.disk = DiskState::HasSpare(Hashed::new(state.get_node(node).copy_disk()));
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.violation.is_some() {
            return;
        }
        for id in self.iter_nodes() {
            let has_faulty_disk = self.faulty_disk == Some(id);
            if let DiskState::Checking(check) = &state.disk {
                if has_faulty_disk {
                    continue;
                }
                actions.extend(check.list_actions(id, &state.get_node(id).member));
            }
            self.list_inputs(state, id, |input| actions.push(Action::Step(id, input)));
            if has_faulty_disk && matches!(state.disk, DiskState::HasSpare(_)) {
                actions.extend([Action::SwapDisk(id), Action::RestoreCopy(id)]);
            }
        }
        actions.retain(|action| {
            state.budget.charge_action(action).is_some()
                && !matches!(action, Action::Step(id, input) if !self.is_step_useful(state, *id, input))
        });
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let budget = state.budget.charge_action(&action)?;
        let mut next = State { budget, events: EventSet::default(), ..state.clone() };
        match action {
            Action::Step(id, input) => self.apply_input(&mut next, id, &input),
            Action::SwapDisk(id) => {
                let is_removed = state.history.iter().any(|entry| entry.voter_count.is_some());
                next.events.insert_if(Event::RemovedIncarnationReturned, is_removed);
                swap_disk(&mut next, id);
            }
            Action::RestoreCopy(id) if self.is_rolled_back_in_place => {
                swap_disk(&mut next, id);
                next.disk = DiskState::Checking(RollbackCheck::default());
            }
            Action::AnswerProbe(peer) | Action::EnterFence(peer) => {
                let (DiskState::Checking(check), Some(id)) = (&mut next.disk, self.faulty_disk)
                else {
                    unreachable!("action={action:?} requires a disk check");
                };
                let member = &state.get_node(id).member;
                if action == Action::EnterFence(peer) {
                    let input = check.build_fence_input(member, peer);
                    self.apply_input(&mut next, peer, &input);
                } else if let Some(input) = check.add_answer(member, &state.get_node(peer).member) {
                    next.disk = DiskState::Copied;
                    self.apply_input(&mut next, id, &input);
                }
            }
            Action::RestoreCopy(id) => {
                swap_disk(&mut next, id);
                next.disk = DiskState::Copied;
                self.apply_input(&mut next, id, &Input::Renew(Incarnation(u64::MAX - 1)));
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        macro_rules! forbid {
            ($($name:ident),*) => {vec![$(Property::always(
                concat!("no ", stringify!($name)),
                |_, state: &State| state.violation != Some(Violation::$name),
            )),*]};
        }
        macro_rules! expect {
            ($($name:ident),*) => {|event: &Event| match event {$(
                Event::$name => Property::sometimes(
                    stringify!($name),
                    |_, state: &State| state.events.contains(Event::$name),
                ),
            )*}};
        }
        let mut properties = forbid!(
            Divergence,
            LostEntry,
            WrongLearnerOutput,
            RepeatedTerm,
            Panic,
            MissingCopy,
            UnelectableMajority
        );
        properties.extend(self.expected_events.iter().map(expect!(
            SkipBeatsBatch,
            BatchBeatsSkip,
            InheritedBatchCommitted,
            LearnerAheadOfLeader,
            HeaderGap,
            SuffixAdopted,
            EntryOverwritten,
            UnsyncedRecordLost,
            EvictedEntrySent,
            PromotionCompleted,
            PromotionInterrupted,
            RemovedIncarnationReturned,
            CommitAfterOldDisk,
            CheckpointInstalled,
            CheckpointOverwroteEntry,
            InstalledMemberElected,
            MoveCompleted,
            SecondMoveCompleted,
            JointConfigurationUnweighted,
            CommonVotersCommitted,
            NewNodeElected,
            CommittedByFragment,
            SecondFragmentStarted,
            FragmentEntryOverwritten,
            FragmentAdopted,
            FragmentsMerged
        )));
        properties
    }
}

impl Configuration {
    fn list_inputs(&self, state: &State, id: NodeId, mut emit: impl FnMut(Input)) {
        let node = state.get_node(id);
        let envelopes = state.network.iter().filter(|envelope| envelope.destination == id);
        envelopes.for_each(|envelope| emit(Input::Deliver(envelope.clone())));
        let unsynced_count = node.count_unsynced_records();
        if unsynced_count > 0 {
            emit(Input::Sync);
        }
        if self.restarting_node.is_none_or(|restarting_node| restarting_node == id) {
            (0..=unsynced_count).for_each(|record_count| emit(Input::Restart(record_count)));
        }
        if self.second_faulty_disk.or(self.faulty_disk) == Some(id) {
            emit(Input::Wipe(Incarnation(u64::from(state.budget.wipes))));
        }
        if node.member.has_fragments() {
            emit(Input::MergeFragments);
        }
        if node.member.is_leader() {
            self.member_lists.iter().for_each(|members| emit(Input::SetMembers(members)));
            emit(Input::Trim);
            emit(Input::AppendBatch);
            if state.budget.promotion_steps > 0 && node.needs_skip_for_learner() {
                emit(Input::AppendSkip);
            }
            emit(Input::Resign);
            for peer in self.iter_nodes().filter(|&peer| peer != id) {
                emit(Input::Transfer(peer));
                emit(Input::Probe(peer));
                emit(Input::OfferFragment(peer));
                emit(Input::Promote(peer));
            }
        } else if !node.member.is_leaderless() {
            emit(Input::Suspect);
        } else if self.has_pre_vote_messages {
            emit(Input::StartPreVote);
        } else {
            let terms = state.nodes.iter().map(|other| other.member.get_term());
            let terms = terms.filter(|&term| term > node.member.get_term());
            terms.chain([Term(0)]).for_each(|term| emit(Input::Campaign(term)));
        }
    }

    /// Returns whether the step changes anything and stays within the bounds.
    fn is_step_useful(&self, state: &State, id: NodeId, input: &Input) -> bool {
        let old_node = state.get_node(id);
        let Some(transition) = compute_transition(old_node, input) else { return true };
        let (node, effects) = &*transition;
        if matches!(input, Input::Promote(_)) {
            return node.log.last().is_some_and(|entry| entry.voter_count.is_some());
        }
        // Only a leader that campaigns at once raises the highest term without using the budget.
        if matches!(input, Input::Deliver(_)) && state.won_terms.len() > self.leader_count_max {
            return false;
        }
        node != old_node
            || (effects.messages.iter())
                .any(|sent| !state.network.contains(sent) && state.is_relevant(sent, self))
    }

    fn apply_input(&self, state: &mut State, id: NodeId, input: &Input) {
        if matches!(input, Input::Wipe(_)) && state.budget.disk_swaps > 0 {
            state.disk = DiskState::HasSpare(Hashed::new(state.get_node(id).copy_disk()));
        }
        let Some(transition) = compute_transition(state.get_node(id), input) else {
            state.violation = Some(Violation::Panic);
            return;
        };
        let (node, effects) = &*transition;
        state.violation =
            state.violation.or(state.record_step(node, effects, self.keeps_all_marks).err());
        if self.checks_majorities {
            state.violation = state.violation.or_else(|| check_majorities(state).err());
        }
        let mut network = std::mem::take(&mut state.network);
        for envelope in &effects.messages {
            envelope.insert_into(&mut network);
        }
        network.retain(|envelope| state.is_relevant(envelope, self));
        state.network = network;
    }

    /// Commits a batch without `node`, which then starts a fragment. No backlog arrives.
    fn open_hole(&self, state: &mut State, node: NodeId) {
        self.apply_input(state, NodeId(0), &Input::AppendBatch);
        // Each message arrives at most once, since repeated replies never leave the leader unchanged.
        loop {
            let mut nodes = self.iter_nodes();
            if let Some(id) = nodes.find(|&id| state.get_node(id).count_unsynced_records() > 0) {
                self.apply_input(state, id, &Input::Sync);
                continue;
            }
            let Some(envelope) = state.network.pop() else { break };
            let is_backlog = matches!(envelope.message, ConsensusMessage::Backlog { .. });
            if envelope.destination != node && !is_backlog {
                self.apply_input(state, envelope.destination, &Input::Deliver(envelope.clone()));
            }
        }
        self.apply_input(state, NodeId(0), &Input::OfferFragment(node));
        let offer = Input::Deliver(state.network.remove(0));
        self.apply_input(state, node, &offer);
        let (leader_log, log) =
            (&state.get_node(NodeId(0)).log, state.get_node(node).member.get_log());
        assert_eq!(
            log.get_base().id.index.0,
            leader_log.len() as u64,
            "node={node} has no new hole"
        );
    }

    /// Completes all writes and delivers all messages, until that changes nothing.
    fn run_until_quiescent(&self, state: &mut State) {
        loop {
            let mut steps = Vec::new();
            for id in self.iter_nodes() {
                self.list_inputs(state, id, |input| steps.push((id, input)));
            }
            let Some((id, input)) = steps.into_iter().find(|(id, input)| {
                matches!(input, Input::Sync | Input::Deliver(_))
                    && self.is_step_useful(state, *id, input)
            }) else {
                return;
            };
            self.apply_input(state, id, &input);
        }
    }
}

fn swap_disk(state: &mut State, id: NodeId) {
    let current = DiskState::HasSpare(Hashed::new(state.get_node(id).copy_disk()));
    if let DiskState::HasSpare(spare) = std::mem::replace(&mut state.disk, current) {
        state.set_node(spare);
    }
}

impl Budget {
    /// Returns what remains after `action`, unless the budget does not cover it.
    fn charge_action(mut self, action: &Action) -> Option<Budget> {
        let remaining = match action {
            Action::SwapDisk(_) => &mut self.disk_swaps,
            Action::RestoreCopy(_) => &mut self.old_copies,
            Action::AnswerProbe(_) | Action::EnterFence(_) => return Some(self),
            Action::Step(_, input) => match input {
                Input::Deliver(_)
                | Input::Sync
                | Input::MergeFragments
                | Input::Renew(_)
                | Input::AdoptBound(..) => {
                    return Some(self);
                }
                Input::AppendBatch => &mut self.batches,
                Input::AppendSkip => &mut self.skips,
                Input::Promote(_) | Input::AddUnweighted(_) => &mut self.promotion_steps,
                Input::SetMembers(_) => &mut self.revisions,
                Input::Trim => &mut self.trims,
                Input::OfferFragment(_) => &mut self.fragment_offers,
                Input::Probe(_) => &mut self.probes,
                Input::Suspect => &mut self.suspicions,
                Input::StartPreVote | Input::Campaign(_) => &mut self.campaigns,
                Input::Transfer(_) | Input::Resign => &mut self.leadership_transfers,
                Input::Restart(_) => &mut self.restarts,
                Input::Wipe(_) => &mut self.wipes,
            },
        };
        *remaining = remaining.checked_sub(1)?;
        Some(self)
    }
}
