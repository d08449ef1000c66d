//! Each planted defect is found, and nothing else is.

use lanecast_checker::ViolationKind::{self, *};
use lanecast_checker::{EXAMPLE_COUNT_MAX, Findings, check_traces};

use crate::history::*;

fn count_violations(findings: &Findings) -> Vec<(ViolationKind, u64)> {
    findings.violations.iter().map(|violation| (violation.kind, violation.count)).collect()
}

/// Applies `edit` to a clean history, and compares the findings in both formats with `expected`.
#[track_caller]
fn assert_violations(expected: &[(ViolationKind, u64)], edit: impl FnOnce(&mut History)) {
    let mut history = History::build_clean();
    edit(&mut history);
    for findings in history.check_files(&history.write_files()) {
        assert_eq!(count_violations(&findings), expected, "{:#?}", findings.violations);
    }
}

#[test]
fn accepts_retries_refusals_and_unknown_outcomes() {
    assert_violations(&[], |history| {
        history.add_retry(10, "duplicate");
        history.add_retry(11, "conflict").transaction.payload = 999;
        history.add_retry(12, "busy");
        history.add_retry(13, "duplicate");
        history.set_status(13, "unknown");
        history.set_status(14, "unknown");
        history.calls[15].result = None;
        history.add_retry(16, "unknown").transaction.id = 998;
        history.add_retry(17, "invalid").transaction.id = 999;
        history.add_retry(18, "unavailable");
        history.set_status(18, "unknown");
        history.calls.reverse();
    });
}

#[test]
fn accepts_order_that_no_single_log_covers() {
    assert_violations(&[], |history| {
        for log_index in [FIRST_LOG, RESTARTED_LOG, LAST_LOG] {
            history.logs[log_index].incarnation += 1;
            history.logs[log_index].rows.drain(..38);
        }
    });
}

#[test]
fn accepts_unacknowledged_tail_on_one_replica() {
    assert_violations(&[], |history| {
        history.set_status(99, "unknown");
        history.logs[FIRST_LOG].rows.pop();
        history.logs[RESTARTED_LOG].rows.pop();
    });
}

#[test]
fn finds_lost_transaction() {
    for status in ["ordered", "duplicate", "conflict"] {
        assert_violations(&[(LostTransaction, 1)], |history| {
            history.add_retry(10, status).transaction.id = 999;
        });
    }
}

#[test]
fn finds_wrong_position() {
    assert_violations(&[(WrongPosition, 1)], |history| history.calls[10].position = Some(90));
    assert_violations(&[(WrongPosition, 1)], |history| {
        history.add_retry(10, "duplicate").position = Some(11);
    });
    assert_violations(&[(WrongPosition, 1)], |history| {
        let call = history.add_retry(10, "conflict");
        (call.position, call.transaction.payload) = (Some(11), 999);
    });
}

#[test]
fn finds_duplicate_with_other_payload() {
    assert_violations(&[(WrongPayload, 1)], |history| {
        history.add_retry(10, "duplicate").transaction.payload = 999;
    });
}

#[test]
fn finds_wrong_result() {
    assert_violations(&[(WrongResult, 1)], |history| history.calls[10].result = Some(1));
    assert_violations(&[(WrongResult, 1)], |history| {
        history.add_retry(7, "duplicate").result = Some(0);
    });
}

#[test]
fn finds_conflict_with_same_payload() {
    assert_violations(&[(FalseConflict, 1)], |history| _ = history.add_retry(10, "conflict"));
}

#[test]
fn finds_second_ordered_answer() {
    assert_violations(&[(OrderedTwice, 1)], |history| _ = history.add_retry(10, "ordered"));
}

#[test]
fn finds_gap() {
    assert_violations(&[(Gap, 1)], |history| _ = history.logs[FIRST_LOG].rows.remove(50));
    assert_violations(&[(Gap, 1)], |history| _ = history.logs[KILLED_LOG].rows.remove(20));
    assert_violations(&[(Gap, 1)], |history| _ = history.logs[LAST_LOG].rows.remove(0));
}

#[test]
fn finds_position_applied_twice() {
    assert_violations(&[(Gap, 1)], |history| {
        history.logs[FIRST_LOG].rows.insert(50, build_row(50))
    });
}

#[test]
fn finds_position_that_no_replica_applied() {
    assert_violations(&[(Gap, 1)], |history| {
        let replica = REPLICAS[0];
        history.logs.push(Log { replica, incarnation: 1, rows: vec![build_row(101)] });
    });
}

#[test]
fn finds_divergence_in_each_field_and_incarnation() {
    let edits: [fn(&mut Row); 4] = [
        |row| row.transaction.client_id = 999,
        |row| row.transaction.id = 999,
        |row| row.transaction.payload = 999,
        |row| row.result = 1,
    ];
    for edit in edits {
        for log_index in [KILLED_LOG, RESTARTED_LOG, LAST_LOG] {
            assert_violations(&[(Divergence, 1)], |history| {
                edit(&mut history.logs[log_index].rows[30]);
            });
        }
    }
}

#[test]
fn finds_divergence_in_the_log_that_defines_the_order() {
    assert_violations(&[(WrongResult, 1), (Divergence, 3)], |history| {
        history.logs[FIRST_LOG].rows[30].result = 1;
    });
}

#[test]
fn finds_repeated_id() {
    let transaction = build_row(10).transaction;
    assert_violations(&[(RepeatedId, 1)], |history| {
        history.edit_rows(60, |row| row.transaction = transaction);
        history.calls[60].transaction = transaction;
    });
    assert_violations(&[(RepeatedId, 1)], |history| {
        history.edit_rows(60, |row| row.transaction = Transaction { payload: 999, ..transaction });
        history.calls.remove(60);
    });
}

#[test]
fn finds_real_time_order_violation_at_its_boundary() {
    // Position 10 is first submitted at 1100 us.
    let acknowledge_early = |history: &mut History, end_us| {
        (history.calls[80].start_us, history.calls[80].end_us) = (0, end_us);
        history.calls[11..80].iter_mut().for_each(|call| call.start_us = 0);
    };
    assert_violations(&[], |history| acknowledge_early(history, 1100));
    assert_violations(&[(RealTimeOrder, 1)], |history| acknowledge_early(history, 1099));
}

#[test]
fn measures_real_time_order_from_the_first_attempt() {
    let submit_late = |history: &mut History| {
        (history.calls[10].start_us, history.calls[10].end_us) = (1170, 1180);
    };
    assert_violations(&[(RealTimeOrder, 1)], submit_late);
    assert_violations(&[], |history| {
        history.add_retry(10, "busy").start_us = 1100;
        submit_late(history);
    });
}

#[test]
fn finds_transaction_that_no_client_submitted() {
    assert_violations(&[(NeverSubmitted, 1)], |history| _ = history.calls.remove(10));
    assert_violations(&[(NeverSubmitted, 1)], |history| {
        history.set_status(10, "unknown").transaction.payload = 999;
    });
}

#[test]
fn finds_refused_transaction_that_was_applied() {
    for status in ["invalid", "unauthorized", "too_old", "busy", "unavailable"] {
        assert_violations(&[(RefusedButApplied, 1)], |history| {
            history.add_retry(10, "unknown").transaction.payload = 999;
            history.set_status(10, status);
        });
    }
}

#[test]
fn finds_transaction_applied_before_submission() {
    assert_violations(&[], |history| history.logs[KILLED_LOG].rows[10].applied_us = 1100);
    assert_violations(&[(AppliedBeforeSubmission, 1)], |history| {
        history.logs[KILLED_LOG].rows[10].applied_us = 1099;
    });
    assert_violations(&[(AppliedBeforeSubmission, 4)], |history| {
        history.add_retry(10, "duplicate");
        history.set_status(10, "busy");
    });
}

#[test]
fn finds_replica_whose_last_incarnation_is_incomplete() {
    assert_violations(&[(IncompleteReplica, 1)], |history| _ = history.logs[LAST_LOG].rows.pop());
    assert_violations(&[(IncompleteReplica, 1)], |history| {
        history.logs.push(Log { replica: REPLICAS[0], incarnation: 1, rows: Vec::new() });
    });
}

#[test]
fn requires_completeness_of_expected_replicas_only() {
    let mut history = History::build_clean();
    history.logs[LAST_LOG].rows.truncate(10);
    let directory = history.write_files();
    let expected_replicas = [REPLICAS[0], REPLICAS[1], "replica-west-2"];
    let findings = check_traces(&history.build_attempts(), directory.path(), &expected_replicas);
    assert_eq!(count_violations(&findings.unwrap()), [(MissingReplica, 1)]);
}

#[test]
fn finds_history_without_logs() {
    let history = History { logs: Vec::new(), ..History::build_clean() };
    let [trace_findings, csv_findings] = history.check_files(&history.write_files());
    assert_eq!(count_violations(&trace_findings), [(MissingReplica, 3), (LostTransaction, 100)]);
    assert_eq!(count_violations(&csv_findings), [(MissingReplica, 1), (LostTransaction, 100)]);
}

#[test]
fn finds_empty_history() {
    assert_violations(&[(EmptyHistory, 1)], |history| {
        history.calls.clear();
        history.logs.iter_mut().for_each(|log| log.rows.clear());
    });
}

#[test]
fn describes_the_first_occurrences_and_counts_the_rest() {
    let mut history = History::build_clean();
    history.calls.iter_mut().for_each(|call| call.result = Some(1));
    let [_, findings] = history.check_files(&history.write_files());
    let [violation] = &findings.violations[..] else { panic!("{:#?}", findings.violations) };
    assert_eq!(violation.examples.len(), EXAMPLE_COUNT_MAX);
    let text = violation.to_string();
    let expected_start =
        "P1: a result differs from the applied one (count=85): attempts.csv line 3 ";
    assert!(text.starts_with(expected_start), "{text}");
    assert!(
        text.contains("status=ordered position=1 result=\"overdraft\", but position=1"),
        "{text}"
    );
    assert!(text.ends_with("result=\"posted\"; and 80 more"), "{text}");
}

#[test]
fn start_file_is_the_position_at_which_a_restored_log_must_continue() {
    let count = TRANSACTION_COUNT;
    for (start, first_row, expected) in [
        (count, count, vec![]),
        (40, 40, vec![]),
        (count - 1, count, vec![(IncompleteReplica, 1)]),
        (40, 41, vec![(Gap, 1)]),
    ] {
        let mut history = History::build_clean();
        let rows = history.logs[FIRST_LOG].rows[first_row as usize..].to_vec();
        history.logs.push(Log { replica: REPLICAS[0], incarnation: 1, rows });
        let directory = history.write_files();
        for kind in ["trace", "applied"] {
            let path = directory.path().join(format!("{kind}-{}-1.start", REPLICAS[0]));
            std::fs::write(path, format!("{start} 1000\n")).unwrap();
        }
        for findings in history.check_files(&directory) {
            assert_eq!(count_violations(&findings), expected, "start={start}");
        }
    }
}
