//! Learns what one lane has committed from its members' marks, without waiting for its leader.
//!
//! Marks of one term from a majority commit the log through the lowest of them. All logs that end
//! in one term are prefixes of that term's leader's log, so the headers that came with those marks
//! describe the committed log. Marks and headers of different terms are never combined.

use std::collections::VecDeque;

use lanecast_protocol::{BatchHeader, EntryId, LogPoint, MarkReport, NodeId, Round, Term};

/// Returns the highest value that a majority of `values` has reached. Requires one value per member.
pub fn find_majority_value<T: Ord + Copy>(values: impl Iterator<Item = T> + Clone) -> T {
    let majority_count = values.clone().count() / 2 + 1;
    let is_reached = |value: &T| values.clone().filter(|other| other >= value).count();
    let reached_values = values.clone().filter(|value| is_reached(value) >= majority_count);
    reached_values.max().expect("values is not empty")
}

/// A report whose headers start after the last known round. Ask for those after `after_round`.
#[derive(Debug, PartialEq, Eq)]
pub struct HeaderGap {
    pub after_round: Round,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CommitLearner {
    /// The highest term of any mark.
    term: Term,
    /// Each member's highest mark of `term` that `headers` covers, or the default point.
    marks: Vec<(NodeId, LogPoint)>,
    /// The batches of the log of `term` with `closed_round < round <= known_round`.
    headers: VecDeque<BatchHeader>,
    known_round: Round,
    closed_round: Round,
    frontier: EntryId,
}

impl CommitLearner {
    pub fn new(members: &[NodeId]) -> CommitLearner {
        CommitLearner {
            term: Term::default(),
            marks: members.iter().map(|&member| (member, LogPoint::default())).collect(),
            headers: VecDeque::new(),
            known_round: Round::default(),
            closed_round: Round::default(),
            frontier: EntryId::default(),
        }
    }

    /// Counts the mark of `source` and calls `emit` with each newly committed batch, in log order.
    pub fn handle_report(
        &mut self,
        source: NodeId,
        report: &MarkReport,
        emit: impl FnMut(BatchHeader),
    ) -> Result<(), HeaderGap> {
        let Some(member_index) = self.marks.iter().position(|mark| mark.0 == source) else {
            return Ok(());
        };
        if report.mark.term < self.term {
            return Ok(());
        }
        if report.mark.term > self.term {
            self.term = report.mark.term;
            self.marks.iter_mut().for_each(|mark| mark.1 = LogPoint::default());
            self.headers.clear();
            self.known_round = self.closed_round;
        }
        if report.after_round > self.known_round {
            return Err(HeaderGap { after_round: self.known_round });
        }
        self.headers.extend(report.headers.iter().filter(|header| header.round > self.known_round));
        self.known_round = self.known_round.max(report.mark.round);
        let mark = &mut self.marks[member_index].1;
        if mark.is_behind(&report.mark) {
            *mark = report.mark;
        }

        let commit_index = find_majority_value(self.marks.iter().map(|mark| mark.1.id.index));
        if commit_index > self.frontier.index {
            let commit = self.marks.iter().find(|mark| mark.1.id.index == commit_index);
            let commit = commit.expect("commit_index is the index of a mark").1;
            self.frontier = commit.id;
            self.close_through(commit.round, emit);
        }
        Ok(())
    }

    /// Discards what precedes the end of `round`. Requires that the lane is known to have committed
    /// the closing of `round`.
    pub fn advance_to(&mut self, round: Round) {
        self.close_through(round, |_| {});
    }

    fn close_through(&mut self, round: Round, emit: impl FnMut(BatchHeader)) {
        self.closed_round = self.closed_round.max(round);
        self.known_round = self.known_round.max(round);
        let committed_count = self.headers.partition_point(|header| header.round <= round);
        self.headers.drain(..committed_count).for_each(emit);
    }

    /// Returns the round through which the committed log is closed.
    pub fn get_closed_round(&self) -> Round {
        self.closed_round
    }

    /// Returns the last entry known to be committed.
    pub fn get_frontier(&self) -> EntryId {
        self.frontier
    }
}
