//! Which marks commit a lane's log, and which headers the learner emits.

use lanecast_merge::{CommitLearner, HeaderGap};
use lanecast_protocol::{
    BatchHeader, ChainHash, EntryId, Incarnation, LaneId, LogIndex, LogPoint, MarkReport, MemberId,
    NodeId, Round, Term,
};

fn get_initial_member(node: u16) -> MemberId {
    MemberId::new_initial_member(NodeId(node))
}

/// Returns a mark at `index` for three initial members, in a log whose entry `i` closes round `i`.
fn build_report(term: u64, index: u64, batch_rounds: &[u64]) -> MarkReport {
    let term = Term(term);
    let headers = (batch_rounds.iter()).map(|&round| BatchHeader {
        term,
        index: LogIndex(round),
        round: Round(round),
        count: 1,
    });
    let id = EntryId { index: LogIndex(index), hash: ChainHash(term.0) };
    MarkReport {
        lane: LaneId(0),
        mark: LogPoint { term, id, round: Round(index) },
        commit: LogPoint::default(),
        incarnation: Default::default(),
        voters: (0..3).map(get_initial_member).collect(),
        after_round: Round(0),
        headers: headers.collect(),
        checksums: Default::default(),
        order_point: Default::default(),
        low_watermark: Default::default(),
    }
}

/// Returns the closed round, and the rounds of the batches that `report` has committed.
fn count_mark(
    learner: &mut CommitLearner,
    source: MemberId,
    report: &MarkReport,
) -> (u64, Vec<u64>) {
    let mut rounds = Vec::new();
    learner.handle_report(source, report, |header| rounds.push(header.round.0)).unwrap();
    (learner.get_closed_round().0, rounds)
}

#[test]
fn majority_commits_once_and_duplicates_count_for_nothing() {
    for voter_count in [1, 3, 5] {
        let mut learner = CommitLearner::default();
        let voters = (0..voter_count).map(get_initial_member).collect();
        let report = MarkReport { voters, ..build_report(1, 2, &[2]) };
        for node in 0..voter_count {
            let closed_round = if node >= voter_count / 2 { 2 } else { 0 };
            let rounds = if node == voter_count / 2 { vec![2] } else { vec![] };
            assert_eq!(
                count_mark(&mut learner, get_initial_member(node), &report),
                (closed_round, rounds)
            );
            assert_eq!(
                count_mark(&mut learner, get_initial_member(node), &report),
                (closed_round, vec![])
            );
        }
    }
}

#[test]
fn lowest_mark_of_the_majority_commits_and_reordered_marks_do_not_regress() {
    let learner = &mut CommitLearner::default();
    count_mark(learner, get_initial_member(0), &build_report(1, 3, &[1, 3]));
    count_mark(learner, get_initial_member(0), &build_report(1, 1, &[1]));
    assert_eq!(count_mark(learner, get_initial_member(1), &build_report(1, 2, &[1])), (2, vec![1]));
    assert_eq!(
        count_mark(learner, get_initial_member(2), &build_report(1, 4, &[1, 3, 4])),
        (3, vec![3])
    );
}

#[test]
fn marks_and_headers_of_different_terms_are_not_combined() {
    let learner = &mut CommitLearner::default();
    let (late_batch, skip) = (build_report(1, 1, &[1]), build_report(2, 1, &[]));
    count_mark(learner, get_initial_member(0), &late_batch);
    assert_eq!(count_mark(learner, get_initial_member(1), &skip), (0, vec![]));
    assert_eq!(count_mark(learner, get_initial_member(0), &late_batch), (0, vec![]));
    assert_eq!(count_mark(learner, get_initial_member(2), &skip), (1, vec![]));
    assert_eq!(learner.get_frontier(), skip.mark);
}

#[test]
fn mark_counts_only_for_the_voters_in_force_at_an_index() {
    let learner = &mut CommitLearner::default();
    let new_incarnation = MemberId { node: NodeId(2), incarnation: Incarnation(7) };
    let voters = vec![get_initial_member(0), get_initial_member(1), new_incarnation].into();
    let (before, after) =
        (build_report(1, 1, &[]), MarkReport { voters, ..build_report(1, 3, &[]) });
    count_mark(learner, get_initial_member(0), &before);
    assert_eq!(count_mark(learner, new_incarnation, &before).0, 0);
    assert_eq!(count_mark(learner, get_initial_member(2), &after).0, 1);
    assert_eq!(count_mark(learner, get_initial_member(0), &after).0, 1);
    assert_eq!(count_mark(learner, new_incarnation, &after).0, 3);
}

#[test]
fn mark_is_not_counted_while_its_headers_are_missing() {
    let learner = &mut CommitLearner::default();
    count_mark(learner, get_initial_member(0), &build_report(1, 1, &[1]));
    let partial = MarkReport { after_round: Round(2), ..build_report(1, 3, &[3]) };
    let result = learner.handle_report(get_initial_member(1), &partial, |_| unreachable!());
    assert_eq!(result, Err(HeaderGap { after_round: Round(1) }));

    let repeated = MarkReport { after_round: Round(1), ..build_report(1, 3, &[2, 3]) };
    assert_eq!(count_mark(learner, get_initial_member(1), &repeated), (1, vec![1]));
    assert_eq!(count_mark(learner, get_initial_member(2), &partial), (3, vec![2, 3]));
}

#[test]
fn commit_of_one_member_needs_no_majority_but_all_of_its_headers() {
    let learner = &mut CommitLearner::default();
    let commit = build_report(1, 2, &[]).mark;
    let partial = MarkReport { commit, after_round: Round(2), ..build_report(1, 3, &[3]) };
    let result = learner.handle_report(get_initial_member(0), &partial, |_| unreachable!());
    assert_eq!(result, Err(HeaderGap { after_round: Round(0) }));

    let complete = MarkReport { commit, ..build_report(1, 3, &[1, 2, 3]) };
    assert_eq!(count_mark(learner, get_initial_member(0), &complete), (2, vec![1, 2]));
    assert_eq!((learner.get_frontier(), learner.is_delayed()), (commit, true));
    assert_eq!(count_mark(learner, get_initial_member(1), &complete), (3, vec![3]));
    assert!(!learner.is_delayed());
}

#[test]
fn advance_to_discards_the_batches_through_its_round() {
    let learner = &mut CommitLearner::default();
    let report = build_report(1, 3, &[1, 2, 3]);
    count_mark(learner, get_initial_member(0), &report);
    learner.advance_to(Round(2));
    assert_eq!(count_mark(learner, get_initial_member(1), &report), (3, vec![3]));
}
