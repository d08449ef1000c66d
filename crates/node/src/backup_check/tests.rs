use lanecast_node_storage::RestoredLog;
use lanecast_protocol::{LogEnd, LogIndex, Round, Term};

use super::Verdict::*;
use super::*;

const fn build_bound(term: u64, index: u64) -> LogBound {
    let end = LogEnd { term: Term(term), index: LogIndex(index) };
    LogBound { term: Term(term), end, round: Round(2 * index) }
}

const REQUIRED: LogBound = build_bound(5, 100);

fn build_voter(election_bound: LogBound) -> MemberReport {
    MemberReport { state: LogState::Voter, election_bound }
}

#[test]
fn lane_is_covered_only_if_no_majority_lacks_the_term_the_commit_or_the_round() {
    let (holder, empty) = (Some(build_voter(REQUIRED)), Some(MemberReport::default()));
    for election_bound in [
        LogBound { term: Term(4), ..REQUIRED },
        LogBound { end: build_bound(5, 99).end, ..REQUIRED },
        LogBound { end: build_bound(4, 900).end, ..REQUIRED },
        LogBound { round: Round(199), ..REQUIRED },
    ] {
        let lower = Some(build_voter(election_bound));
        let continued = Some(MemberReport { state: LogState::Continued, election_bound });
        for (members, expected) in [
            (&[holder, holder, None][..], Covered),
            (&[holder, holder, continued], Covered),
            (&[holder, lower, empty], Covered),
            (&[holder, lower, None], Undecided),
            (&[holder, lower, lower], Uncovered),
            (&[holder, continued, empty], Uncovered),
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
    let members = [Some(build_voter(REQUIRED)), Some(MemberReport::default()), None];
    assert_eq!(check_lane(REQUIRED, &members), Undecided);
}

#[test]
fn bounds_rise_only_to_those_of_a_voter_that_shares_a_term() {
    let (earlier, later) = (build_bound(5, 90), build_bound(6, 110));
    for (state, peer_bounds, expected) in [
        (LogState::Voter, [earlier, later], [REQUIRED, later]),
        (LogState::Voter, [later, later], [REQUIRED; 2]),
        (LogState::NonVoter, [earlier, later], [REQUIRED; 2]),
    ] {
        let log = RestoredLog { end: REQUIRED.end, election_bound: REQUIRED };
        let lanes = [(LaneId(0), log), (LaneId(1), log)].into();
        let mut logs = RestoredLogs { lanes, ..RestoredLogs::default() };
        let members = peer_bounds.map(|election_bound| MemberReport { state, election_bound });
        let report = NodeReport::from_iter((0..).map(LaneId).zip(members));
        raise_bounds(&mut logs, &decode_report(&encode_report(&report)));
        assert!(logs.lanes.values().map(|log| log.election_bound).eq(expected), "{logs:?}");
    }
}
