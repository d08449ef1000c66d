use lanecast_node_storage::{LowestVote, RestoredRounds, RunRounds};
use lanecast_protocol::{ConsensusMessage, EntryId, LogEnd, LogIndex, Round, Term};

use super::LogState::*;
use super::Verdict::*;
use super::*;

const fn build_bound(term: u64, index: u64) -> LogBound {
    let end = LogEnd { term: Term(term), index: LogIndex(index) };
    LogBound { term: Term(term), end, round: Round(2 * index) }
}

const REQUIRED: LogBound = build_bound(5, 100);

fn build_member(state: LogState, election_bound: LogBound) -> Option<MemberReport> {
    Some(MemberReport {
        state,
        election_bound,
        committed_prefix: election_bound,
        ..MemberReport::default()
    })
}

/// Returns a voter with the entries 100 to 110, of which the first is known to be committed. Those from
/// `term_start_index` on are of term 6.
fn build_peer(term_start_index: u64, complete_rounds: &[Round]) -> MemberReport {
    let build_end = |index| build_bound(5 + u64::from(index >= term_start_index), index);
    let points = Vec::from_iter((100..=110).map(build_end).map(|LogBound { term, end, round }| {
        LogPoint { term, id: EntryId { index: end.index, ..EntryId::default() }, round }
    }));
    let (prefix, last) = (find_prefix(&points, complete_rounds, Term(0)).unwrap(), build_end(110));
    let committed_prefix = LogBound { term: last.term, ..build_end(prefix.id.index.0) };
    let rounds = RestoredRounds { committed: REQUIRED.round, last: last.round };
    MemberReport {
        state: Voter,
        rounds,
        last_term: last.term,
        election_bound: last,
        committed_prefix,
    }
}

#[test]
fn lane_is_covered_only_if_no_majority_lacks_the_term_the_commit_or_the_round() {
    let (holder, empty) = (build_member(Voter, REQUIRED), Some(MemberReport::default()));
    for election_bound in [
        LogBound { term: Term(4), ..REQUIRED },
        LogBound { end: build_bound(5, 99).end, ..REQUIRED },
        LogBound { end: build_bound(4, 900).end, ..REQUIRED },
        LogBound { round: Round(199), ..REQUIRED },
    ] {
        let lower = build_member(Voter, election_bound);
        let continued = build_member(Continued, election_bound);
        for (members, expected) in [
            (&[holder, holder, None][..], Covered),
            (&[holder, holder, continued], Covered),
            (&[holder, holder, empty], Covered),
            (&[holder, lower, empty], Undecided),
            (&[holder, empty, empty], Undecided),
            (&[lower, empty, empty], Undecided),
            (&[lower, empty, None], Undecided),
            (&[build_member(Committed, REQUIRED), empty, empty], Covered),
            (&[build_member(Committed, REQUIRED), continued, empty], Covered),
            (&[holder, continued, continued], Uncovered),
            (&[holder, lower, None], Undecided),
            (&[holder, lower, lower], Uncovered),
            (&[holder, continued, empty], Undecided),
            (&[lower, lower, None], Uncovered),
            (&[holder, holder, lower, lower, None], Undecided),
            (&[None], Undecided),
        ] {
            assert_eq!(check_lane(REQUIRED, members), expected, "{members:?}");
        }
    }
}

#[test]
fn silent_member_may_have_continued_the_lane_with_an_emptied_one() {
    let members = [build_member(Voter, REQUIRED), Some(MemberReport::default()), None];
    assert_eq!(check_lane(REQUIRED, &members), Undecided);
}

#[test]
fn committed_bound_covers_no_later_term_entry_or_round() {
    let committed = build_member(Committed, LogBound { term: Term(6), ..REQUIRED });
    for required in [
        LogBound { term: Term(6), ..REQUIRED },
        LogBound { end: build_bound(5, 101).end, ..REQUIRED },
        LogBound { round: Round(201), ..REQUIRED },
    ] {
        assert_eq!(check_lane(required, &[committed, None, None]), Undecided, "{required:?}");
    }
}

#[test]
fn bound_rises_only_to_what_a_voter_requires() {
    let lower = build_bound(5, 90);
    let with_vote = |bound| LogBound { term: Term(6), ..bound };
    for (bound, peer, expected) in [
        (lower, build_peer(111, &[]), REQUIRED),
        (lower, build_peer(111, &[Round(150), Round(205), Round(221)]), build_bound(5, 103)),
        (build_bound(5, 101), build_peer(111, &[]), build_bound(5, 101)),
        (lower, build_peer(107, &[]), with_vote(REQUIRED)),
        (with_vote(lower), build_peer(107, &[]), with_vote(REQUIRED)),
        (lower, MemberReport { state: NonVoter, ..build_peer(107, &[]) }, lower),
    ] {
        assert_eq!(raise_bound(bound, None, &peer), expected, "{bound:?} {peer:?}");
    }
}

#[test]
fn peer_is_a_term_ahead_only_if_it_shares_no_term() {
    let build_report = |terms: [u64; 2]| {
        let members = terms.map(|term| build_member(Voter, build_bound(term, 100)).unwrap());
        NodeReport { members: (0..).map(LaneId).zip(members).collect(), ..NodeReport::default() }
    };
    assert!(is_term_ahead(&build_report([6, 6]), &build_report([5, 5])));
    assert!(!is_term_ahead(&build_report([5, 6]), &build_report([5, 5])));
}

#[test]
fn report_is_decoded_as_it_was_encoded() {
    let members = [Unrestored, NonVoter, Voter, Continued, Committed]
        .map(|state| MemberReport { state, ..build_peer(107, &[]) });
    let members = (0..).map(LaneId).zip(members).collect();
    let run = RunRounds { start: None, complete: Round(8) };
    let mut report = NodeReport { complete_round: Round(9), is_after_epoch: true, members, run };
    for start in [None, Some(Round(0)), Some(Round(u64::MAX))] {
        report.run.start = start;
        assert_eq!(decode_report(&encode_report(&report)), report);
    }
}

#[test]
fn bound_rises_only_to_what_all_past_votes_satisfy() {
    let (bound, peer) = (build_bound(5, 90), build_peer(107, &[]));
    for (term, index, expected) in
        [(7, 100, LogBound { term: Term(6), ..REQUIRED }), (6, 100, bound), (7, 99, bound)]
    {
        let vote = LowestVote { term: Term(term), candidate_end: build_bound(5, index).end };
        assert_eq!(raise_bound(bound, Some(vote), &peer), expected, "{vote:?}");
    }
}

#[test]
fn vote_counts_only_in_a_term_after_the_bound() {
    let mut log = RestoredLog { election_bound: REQUIRED, ..RestoredLog::default() };
    for (term, is_valid) in [(Term(5), false), (Term(6), true)] {
        let mut vote =
            ConsensusMessage::Vote { term, required: LogEnd::default(), suffix: Vec::new() };
        VoteFilter::default().restrict_output(LaneId(0), &mut log, &mut vote);
        let ConsensusMessage::Vote { required, .. } = vote else { panic!("{vote:?}") };
        assert_eq!((required == REQUIRED.end, required.term > term), (is_valid, !is_valid));
        assert_eq!(
            log.lowest_vote,
            is_valid.then_some(LowestVote { term, candidate_end: required })
        );
    }
}
