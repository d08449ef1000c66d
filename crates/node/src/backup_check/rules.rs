//! The decisions of a backup check, as functions of the reports. A silent member of a lane is `None`.

use lanecast_node_storage::{LogBound, LowestVote};
use lanecast_protocol::{BackupTerm, LogPoint, Round, Term};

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
    for &MemberReport { state, election_bound: bound, committed_prefix, .. } in
        members.iter().flatten()
    {
        let committed_bound = LogBound { term: committed_prefix.end.term, ..committed_prefix };
        if state == LogState::Committed && is_covering(committed_bound) {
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

/// Whether a directory is of an earlier backup than the positions that a node or its epoch states.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DirectoryAge {
    NotEarlier,
    /// The directory that states them records no start round.
    Unrecorded,
    PossiblyEarlier,
}

impl DirectoryAge {
    pub fn compare_reports(report: &NodeReport, reference: &NodeReport) -> DirectoryAge {
        match report.is_after_start(reference) {
            Some(true) => DirectoryAge::NotEarlier,
            Some(false) => DirectoryAge::PossiblyEarlier,
            None => DirectoryAge::Unrecorded,
        }
    }
}

/// Returns whether the logs that have closed `round` count as its committed entries, although neither a commit nor
/// a majority proves that. `members` are those that have answered, of a lane with `member_count` members.
pub fn is_minority_sufficient(
    round: Round,
    members: &[(MemberReport, DirectoryAge)],
    member_count: usize,
) -> bool {
    let restored_members = members.iter().filter(|(member, _)| !member.is_backup_lost());
    let lost_count = members.len() - restored_members.clone().count();
    // Such a majority has a member of the one that committed `round`.
    let current_members =
        restored_members.clone().filter(|(_, age)| *age == DirectoryAge::NotEarlier);
    let holders = restored_members.filter(|(member, age)| {
        member.rounds.last >= round && *age < DirectoryAge::PossiblyEarlier
    });
    current_members.count().max(holders.count() + lost_count) > member_count / 2
}

/// Returns a term from which on every log that has closed `round` has the committed entries through it. A log of
/// an earlier term may have closed it with entries that a restart after the backup replaced. Returns `None`
/// unless a commit or a majority has closed `round`, or `is_in_backup` states that no restart followed.
pub fn find_closing_term(
    round: Round,
    is_in_backup: bool,
    members: &[Option<MemberReport>],
) -> Option<Term> {
    let mut holders = Vec::from_iter(members.iter().flatten());
    holders.retain(|member| !member.is_backup_lost() && member.rounds.last >= round);
    let find_term = |member: &&MemberReport| {
        let prefix = member.committed_prefix;
        // This generation may have replaced the uncommitted entries of a changed log.
        let has_own_entries = member.state == LogState::Voter || member.rounds.committed >= round;
        match has_own_entries && prefix.round >= round {
            true => prefix.end.term.min(member.last_term),
            false => member.last_term,
        }
    };
    holders.sort_by_key(find_term);
    let minority_count = members.len() / 2;
    let committer = holders.iter().find(|member| member.rounds.committed >= round);
    committer
        .into_iter()
        .chain(holders.get(minority_count))
        .map(find_term)
        .min()
        .or_else(|| is_in_backup.then(|| holders.last().map(find_term).unwrap_or_default()))
}

/// Returns whether a majority of `members` has reached `term` without closing `round`. A directory that states
/// `round` is then later than one whose log ends in `term`.
pub fn is_round_after_backup(round: Round, term: Term, members: &[Option<MemberReport>]) -> bool {
    let earlier_members = members.iter().flatten().filter(|member| {
        !member.is_backup_lost() && member.last_term >= term && member.rounds.last < round
    });
    earlier_members.count() > members.len() / 2
}

/// Returns the shortest log that has the first of `points`, and as far as they do, the `complete_rounds` and
/// an entry of `backup_term` or of a later term.
pub fn find_prefix(
    points: &[LogPoint],
    complete_rounds: &[Round],
    backup_term: Term,
) -> Option<LogPoint> {
    let last = points.last()?;
    let rounds = complete_rounds.iter().copied().filter(|&round| round <= last.round);
    let round = rounds.max().unwrap_or_default();
    let term = Some(backup_term).filter(|&term| term <= last.term).unwrap_or_default();
    points.iter().copied().find(|point| point.round >= round && point.term >= term)
}

/// Returns the lowest bound from `bound` on that lets `peer` pass, unless `lowest_vote` has violated that one.
/// A higher one would include entries that are lost with `peer`.
pub fn raise_bound(
    bound: LogBound,
    lowest_vote: Option<LowestVote>,
    peer: &MemberReport,
) -> LogBound {
    let prefix = peer.committed_prefix;
    if peer.state == LogState::NonVoter
        || lowest_vote
            .is_some_and(|vote| vote.term <= prefix.term || vote.candidate_end < prefix.end)
    {
        return bound;
    }
    let longer_bound = if prefix.end > bound.end { prefix } else { bound };
    LogBound { term: bound.term.max(prefix.term), ..longer_bound }
}

/// Returns whether `peer` is a term ahead of `own` in all common lanes, as it is after a restart of the cluster.
pub fn is_term_ahead(peer: &NodeReport, own: &NodeReport) -> bool {
    own.members.iter().all(|(lane, own)| {
        (peer.members.get(lane))
            .is_none_or(|peer| peer.election_bound.end.term > own.election_bound.end.term)
    })
}

/// Returns whether `peer` requires an entry of a term that `own` has missed.
pub fn is_commit_ahead(peer: &NodeReport, own: &NodeReport) -> bool {
    own.members.iter().any(|(lane, own)| {
        (peer.members.get(lane))
            .is_some_and(|peer| peer.committed_prefix.end.term > own.election_bound.end.term)
    })
}

/// Returns whether `peer` may have positions from a restart after the backup of `own`: the epoch's, or later ones.
pub fn is_possibly_restarted(
    peer: &NodeReport,
    own: &NodeReport,
    backup_term: Option<BackupTerm>,
) -> bool {
    if own.is_after_start(peer) == Some(true) {
        return false;
    }
    own.members.iter().any(|(&lane, own)| {
        let own_term = own.election_bound.end.term;
        let Some(term) = peer.members.get(&lane).map(|peer| peer.election_bound.end.term) else {
            return false;
        };
        let epoch_term =
            backup_term.filter(|term| term.lane == lane).map(|term| term.resolve_term(own_term));
        (peer.is_after_epoch && own_term < term)
            || epoch_term.is_some_and(|epoch_term| own_term < epoch_term && epoch_term <= term)
    })
}

/// Returns whether `peer`, a commit or a majority of `members` has closed `round`. Otherwise a restart after the
/// backup may have replaced the entries that close it.
pub fn is_round_replicated(
    round: Round,
    peer: Option<&MemberReport>,
    members: &[Option<MemberReport>],
) -> bool {
    let holders = members.iter().flatten().filter(|member| member.rounds.last >= round);
    peer.is_some_and(|peer| peer.rounds.last >= round)
        || holders.clone().any(|member| member.rounds.committed >= round)
        || holders.count() > members.len() / 2
}

/// Returns whether a majority of `members` has `round` and the term that `peer` requires, or has lost its backup.
pub fn is_round_possibly_replicated(
    round: Round,
    peer: Option<&MemberReport>,
    members: &[Option<MemberReport>],
) -> bool {
    let term = peer.map(|peer| peer.committed_prefix.end.term).unwrap_or_default();
    let holders = members.iter().flatten().filter(|member| {
        member.is_backup_lost()
            || (member.rounds.last >= round && member.committed_prefix.term >= term)
    });
    holders.count() > members.len() / 2
}
