//! Learns what one lane has committed from its members' marks, without waiting for its leader.
//!
//! Marks of one term, from a majority of the voters in force at an index, commit the log through
//! that index. All logs that end in one term are prefixes of that term's leader's log, so the
//! headers that came with those marks describe the committed log. Marks and headers of different
//! terms are never combined.
//!
//! A report also states its member's commit index. That is later than the marks of a majority, but
//! suffices if only one member reaches the aggregator.

use lanecast_protocol::{
    BatchHeader, HeaderQueue, LogPoint, MarkReport, MarkVoters, MemberId, OrderChecksum, Round,
    Term,
};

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
    /// The batches of the log of `term`, from those that `take_checksum` has not passed.
    headers: HeaderQueue,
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
            self.headers.set_end_round(self.closed_round);
        }
        let (known_round, covered_round) =
            (self.headers.get_end_round(), report.get_covered_round());
        if report.after_round > known_round {
            return Err(HeaderGap { after_round: known_round });
        }
        if covered_round > known_round {
            let headers = report.headers.iter().filter(|header| header.round > known_round);
            let batches = headers.map(|&header| (report.lane, header, ()));
            let checksum = report.checksums.rounds - report.compute_round_checksum(known_round);
            self.headers.append_rounds(batches, covered_round, checksum);
        }
        if report.mark.round > self.headers.get_end_round() {
            return Err(HeaderGap { after_round: self.headers.get_end_round() });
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
        self.headers.set_end_round(self.headers.get_end_round().max(round));
        self.headers.discard_through(round);
        self.closed_round = self.closed_round.max(round);
    }

    /// Returns the members' checksum of the committed rounds after `after_round` and through `last_round`,
    /// and discards their headers.
    pub fn take_checksum(&mut self, after_round: Round, last_round: Round) -> OrderChecksum {
        let checksum =
            self.headers.compute_checksum(after_round, last_round.min(self.closed_round));
        self.headers.discard_through(last_round);
        checksum
    }

    /// Returns a checksum of the state from which commits are inferred. `headers` has its own.
    pub fn compute_state_checksum(&self) -> OrderChecksum {
        OrderChecksum::from_value((self.term, self.closed_round, self.frontier))
            + self.marks.iter().map(OrderChecksum::from_value).sum()
    }

    fn has_marked(&self, member: MemberId, point: LogPoint) -> bool {
        self.marks.iter().any(|mark| mark.member == member && mark.point.id.index >= point.id.index)
    }

    fn close_through(&mut self, round: Round, emit: impl FnMut(BatchHeader)) {
        let batches = self.headers.iter_batches(self.closed_round, round);
        batches.map(|(_, header, _)| header).for_each(emit);
        self.closed_round = self.closed_round.max(round);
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
