//! The decisions of a backup check, as functions of the reports. A silent member of a lane is `None`.

use lanecast_node_storage::LogBound;
use lanecast_protocol::{LogPoint, Round};

use super::report::{LogState, MemberReport, NodeReport};

/// In ascending order of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Covered,
    /// It depends on members that have not answered, or have no restored log.
    Undecided,
    Uncovered,
}

/// Decides whether a lane of `members` is certain to continue `required`.
pub fn check_lane(required: LogBound, members: &[Option<MemberReport>]) -> Verdict {
    let is_covering = |bound: LogBound| {
        bound.term >= required.term && bound.end >= required.end && bound.round >= required.round
    };
    let (mut covering_count, mut lower_count) = (0, 0);
    for &MemberReport { state, election_bound: bound, .. } in members.iter().flatten() {
        if state == LogState::Committed && is_covering(LogBound { term: bound.end.term, ..bound }) {
            return Verdict::Covered;
        }
        covering_count += usize::from(is_covering(bound));
        lower_count += usize::from(!is_covering(bound) && state != LogState::Unrestored);
    }
    if lower_count > members.len() / 2 {
        Verdict::Uncovered
    } else if members.len() - covering_count > members.len() / 2 {
        Verdict::Undecided
    } else {
        Verdict::Covered
    }
}

/// Returns the `committed_prefix` and the `term_prefix` of a log. `points` are those from its commit index on.
pub fn find_prefixes(points: &[LogPoint], complete_rounds: &[Round]) -> Option<[LogBound; 2]> {
    let last = points.last()?;
    let rounds = complete_rounds.iter().copied().filter(|&round| round <= last.round);
    let round = rounds.max().unwrap_or_default();
    let committed_end = points.iter().find(|point| point.round >= round)?;
    let term_start = points.iter().find(|point| point.term == last.term)?;
    Some([committed_end, term_start].map(|point| LogBound {
        term: point.term,
        end: point.to_log_end(),
        round: point.round,
    }))
}

/// Returns the lowest bound from `bound` on that lets `peer` pass. A higher one would include entries that
/// are lost with `peer`.
pub fn raise_bound(bound: LogBound, peer: &MemberReport) -> LogBound {
    let term_prefix = Some(peer.term_prefix).filter(|prefix| prefix.term > bound.term);
    (term_prefix.into_iter().chain([peer.committed_prefix]))
        .filter(|prefix| peer.state == LogState::Voter && prefix.end > bound.end)
        .max_by_key(|prefix| prefix.end)
        .map_or(bound, |prefix| LogBound { term: bound.term.max(prefix.term), ..prefix })
}

/// Returns whether `peer` is a term ahead of `own` in all common lanes, as it is after a restart of the cluster.
pub fn is_term_ahead(peer: &NodeReport, own: &NodeReport) -> bool {
    own.members.iter().all(|(lane, own)| {
        (peer.members.get(lane))
            .is_none_or(|peer| peer.election_bound.end.term > own.election_bound.end.term)
    })
}
