//! Learns what one lane has committed from its members' marks, without waiting for its leader.
//!
//! Marks of one term, from a majority of the voters in force at an index, commit the log through
//! that index. All logs that end in one term are prefixes of that term's leader's log, so the
//! headers that came with those marks describe the committed log. Marks and headers of different
//! terms are never combined.
//!
//! A report also states its member's commit index. That is later than the marks of a majority, but
//! suffices if only one member reaches the aggregator.

use std::collections::VecDeque;

use lanecast_protocol::limits::MARK_HEADER_COUNT_MAX;
use lanecast_protocol::{BatchHeader, LogPoint, MarkReport, MarkVoters, MemberId, Round, Term};

/// Returns whether `predicate` holds for more than half of `voters`.
pub fn is_majority(voters: &[MemberId], predicate: impl Fn(MemberId) -> bool) -> bool {
    voters.iter().filter(|&&voter| predicate(voter)).count() > voters.len() / 2
}

/// A report whose headers start after the last known round, or end before its mark. Ask for those after `after_round`.
#[derive(Debug, PartialEq, Eq)]
pub struct HeaderGap {
    pub after_round: Round,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Mark {
    member: MemberId,
    point: LogPoint,
    voters: MarkVoters,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct CommitLearner {
    /// The highest term of any mark.
    term: Term,
    /// Each member's highest mark of `term` that `headers` covers, if it is past `frontier`.
    marks: Vec<Mark>,
    /// The batches of the log of `term` with `closed_round < round <= known_round`.
    headers: VecDeque<BatchHeader>,
    known_round: Round,
    closed_round: Round,
    frontier: LogPoint,
    /// Whether a member stated `frontier` before the marks of a majority had arrived.
    is_delayed: bool,
}

impl CommitLearner {
    /// Counts the mark of `source` and calls `emit` with each newly committed batch, in log order.
    pub fn handle_report(
        &mut self,
        source: MemberId,
        report: &MarkReport,
        emit: impl FnMut(BatchHeader),
    ) -> Result<(), HeaderGap> {
        if report.mark.term < self.term {
            return Ok(());
        }
        if report.mark.term > self.term {
            self.term = report.mark.term;
            self.marks.clear();
            self.headers.clear();
            self.known_round = self.closed_round;
        }
        if report.after_round > self.known_round {
            return Err(HeaderGap { after_round: self.known_round });
        }
        self.headers.extend(report.headers.iter().filter(|header| header.round > self.known_round));
        let last_header =
            report.headers.last().filter(|_| report.headers.len() >= MARK_HEADER_COUNT_MAX);
        let covered_round = last_header.map_or(report.mark.round, |header| header.round);
        self.known_round = self.known_round.max(covered_round);
        if report.mark.round > self.known_round {
            return Err(HeaderGap { after_round: self.known_round });
        }
        let point = report.mark;
        if !self.has_marked(source, point) {
            self.marks.retain(|mark| mark.member != source);
            self.marks.push(Mark { member: source, point, voters: report.voters.clone() });
        }

        let committed_marks = (self.marks.iter())
            .filter(|mark| is_majority(&mark.voters, |voter| self.has_marked(voter, mark.point)));
        let commits = committed_marks.map(|mark| (mark.point, false));
        let commits = [(report.commit, true)].into_iter().chain(commits);
        if let Some((commit, is_delayed)) = commits.max_by_key(|(point, _)| point.id.index)
            && commit.id.index > self.frontier.id.index
        {
            (self.frontier, self.is_delayed) = (commit, is_delayed);
            self.close_through(commit.round, emit);
        }
        self.marks.retain(|mark| mark.point.id.index > self.frontier.id.index);
        Ok(())
    }

    /// Discards the marks and headers through `round`. Requires that the lane has committed an
    /// entry that closes `round`.
    pub fn advance_to(&mut self, round: Round) {
        self.close_through(round, |_| {});
    }

    fn has_marked(&self, member: MemberId, point: LogPoint) -> bool {
        self.marks.iter().any(|mark| mark.member == member && mark.point.id.index >= point.id.index)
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

    pub fn is_delayed(&self) -> bool {
        self.is_delayed
    }

    /// Returns the last entry known to be committed.
    pub fn get_frontier(&self) -> LogPoint {
        self.frontier
    }
}
