//! Examples of the documented rules, with explicit expected values.

use lanecast_ledger::{
    AMOUNT_MAX, AccountId, AccountListQuery, LEG_COUNT_MAX, Ledger, OPEN_COUNT_MAX, Operation,
    QUERY_ACCOUNT_COUNT_MAX, Rejection, decode_balance_response, encode_balance_query,
};
use lanecast_protocol::{ClientId, CommitTime, QueryError, ResultCode, StateMachine};

use crate::support::*;

/// The operator owns accounts 0 and 1; bank `n`, from 1 to 3, owns `10 * n` and `10 * n + 1`.
fn build_bank_ledger(overdraft_limit: u64) -> Ledger {
    build_ledger(
        (0..4).map(|owner| (OPERATOR, build_opening(10 * owner, 2, owner as u32, overdraft_limit))),
    )
}

#[track_caller]
fn assert_results(ledger: &mut Ledger, steps: &[(u32, Operation, &str)]) {
    for (client_id, operation, expected_result) in steps {
        let result = apply_operation(ledger, *client_id, operation.clone());
        assert_eq!(result, *expected_result, "client_id={client_id} operation={operation:?}");
    }
}

#[test]
fn overdraft_limit_is_inclusive_and_applies_to_debits_only() {
    let mut ledger = build_bank_ledger(100);
    let steps = [
        (1, build_transfer(10, 20, 101), "overdraft_limit_exceeded"),
        (1, build_transfer(10, 20, 100), "posted"),
        (1, build_transfer(10, 20, 1), "overdraft_limit_exceeded"),
        (OPERATOR, build_limit_change(10, 0), "posted"),
        (2, build_transfer(20, 10, 30), "posted"),
        (1, build_transfer(10, 20, 1), "overdraft_limit_exceeded"),
    ];
    assert_results(&mut ledger, &steps);
    assert_eq!(query_balances(&ledger, [10, 20]), [-70, 70]);
}

#[test]
fn clients_need_ownership_or_operator_role() {
    let steps = [
        (1, build_transfer(20, 10, 1), "account_not_owned"),
        (1, build_transfer(20, 10, 1_000), "account_not_owned"),
        (1, build_transfer(99, 10, 1), "account_not_owned"),
        (1, build_multi_transfer(&[(10, 20, 1), (20, 10, 1)]), "account_not_owned"),
        (OPERATOR, build_transfer(20, 0, 1), "account_not_owned"),
        (OPERATOR, build_interest_run(1, 1, 20), "account_not_owned"),
        (1, build_opening(10, 1, 1, 0), "operator_required"),
        (1, build_limit_change(10, 1_000), "operator_required"),
        (1, build_interest_run(1, 1, 10), "operator_required"),
    ];
    assert_results(&mut build_bank_ledger(100), &steps);
}

#[test]
fn multi_transfer_is_ordered_and_atomic() {
    let mut ledger = build_bank_ledger(100);
    let steps = [
        (1, build_multi_transfer(&[(10, 20, 150), (11, 10, 50)]), "overdraft_limit_exceeded"),
        (1, build_multi_transfer(&[(11, 10, 50), (10, 99, 1), (10, 10, 0)]), "account_not_found"),
        (1, build_multi_transfer(&[(11, 10, 50), (10, 20, 150)]), "posted"),
        (2, build_multi_transfer(&[]), "invalid_count"),
        (2, build_multi_transfer(&[(20, 21, 1); LEG_COUNT_MAX + 1]), "invalid_count"),
        (2, build_multi_transfer(&[(20, 21, 1), (21, 20, 1)].repeat(LEG_COUNT_MAX / 2)), "posted"),
    ];
    assert_results(&mut ledger, &steps);
    assert_eq!(query_balances(&ledger, [10, 11, 20, 21]), [-100, -50, 150, 0]);
}

#[test]
fn transfer_sees_accounts_opened_earlier_in_its_batch() {
    let operations = [build_transfer(0, 5, 1), build_opening(5, 1, 1, 0), build_transfer(0, 5, 1)];
    let batch = operations.map(|operation| (OPERATOR, encode_payload(&operation, b"")));
    let results = apply_submissions(&mut build_bank_ledger(100), &batch);
    assert_eq!(results, ["account_not_found", "posted", "posted"]);
}

#[test]
fn opening_is_atomic_and_reaches_last_id() {
    let steps = [
        (OPERATOR, build_opening(1_000, 1, 1, 0), "posted"),
        (OPERATOR, build_opening(0, OPEN_COUNT_MAX, 1, 0), "account_exists"),
        (OPERATOR, build_opening(0, 1_000, 1, 0), "posted"),
        (OPERATOR, build_opening(300, 1, 1, 0), "account_exists"),
        (OPERATOR, build_opening(2_000, OPEN_COUNT_MAX + 1, 1, 0), "invalid_count"),
        (OPERATOR, build_opening(u64::MAX - 999, 1_001, 1, 5), "invalid_count"),
        (OPERATOR, build_opening(u64::MAX - 999, 1_000, 1, 5), "posted"),
        (1, build_transfer(u64::MAX, 0, 5), "posted"),
    ];
    assert_results(&mut Ledger::default(), &steps);
}

/// Under rule version 1. Allocates 512 MiB.
#[test]
fn account_count_is_limited() {
    let firsts = (0..33_554_432).step_by(OPEN_COUNT_MAX as usize).skip(1);
    let mut ledger =
        build_ledger(firsts.map(|first| (OPERATOR, build_opening(first, OPEN_COUNT_MAX, 1, 0))));
    let steps = [
        (OPERATOR, build_opening(1, OPEN_COUNT_MAX - 1, 1, 0), "posted"),
        (OPERATOR, build_opening(1 << 40, 2, 1, 0), "too_many_accounts"),
        (OPERATOR, build_opening(1 << 40, 1, 1, 0), "posted"),
        (OPERATOR, build_opening(0, 1, 1, 0), "too_many_accounts"),
    ];
    assert_results(&mut ledger, &steps);
}

#[test]
fn interest_rounds_half_to_even_for_both_signs() {
    for (balance, rate_ppb, expected_interest) in [
        (50, 10_000_000, 0),
        (51, 10_000_000, 1),
        (149, 10_000_000, 1),
        (150, 10_000_000, 2),
        (250, 10_000_000, 2),
        (250, -10_000_000, -2),
        (350, -10_000_000, -4),
        (4_000_000_001_000_000_001, 500_000_000, 2_000_000_000_500_000_000),
        (4_000_000_001_000_000_003, 500_000_000, 2_000_000_000_500_000_002),
        (4_000_000_001_500_000_000, 5, 20_000_000_008),
        (i64::MAX, -1_000_000_000, -i64::MAX),
    ] {
        let mut ledger = build_bank_ledger(AMOUNT_MAX);
        let steps = [
            (1, build_transfer(10, 20, balance as u64), "posted"),
            (OPERATOR, build_interest_run(rate_ppb, 1, 0), "posted"),
        ];
        assert_results(&mut ledger, &steps);
        let expected = balance + expected_interest;
        assert_eq!(query_balances(&ledger, [0, 10, 20]), [0, -expected, expected]);
    }
}

#[test]
fn interest_ignores_limits_and_posts_once_per_date() {
    let mut ledger = build_bank_ledger(100);
    let steps = [
        (OPERATOR, build_transfer(0, 20, 100), "posted"),
        (1, build_transfer(10, 20, 100), "posted"),
        (OPERATOR, build_interest_run(1_000_000_001, 9, 0), "invalid_rate"),
        (OPERATOR, build_interest_run(100_000_000, 5, 0), "posted"),
        (OPERATOR, build_interest_run(100_000_000, 5, 1), "business_date_closed"),
        (OPERATOR, build_interest_run(100_000_000, 4, 0), "business_date_closed"),
        (OPERATOR, build_interest_run(0, 6, 0), "posted"),
    ];
    assert_results(&mut ledger, &steps);
    assert_eq!(query_balances(&ledger, [0, 10, 20]), [-110, -110, 220]);
}

#[test]
fn overflow_rejects_whole_operation() {
    let mut ledger = build_bank_ledger(AMOUNT_MAX);
    let steps = [
        (1, build_transfer(10, 20, AMOUNT_MAX + 1), "invalid_amount"),
        (1, build_transfer(10, 20, AMOUNT_MAX), "posted"),
        (1, build_transfer(11, 20, 1), "balance_overflow"),
        (OPERATOR, build_interest_run(1, 1, 0), "balance_overflow"),
        (OPERATOR, build_interest_run(-1_000_000_000, 1, 0), "posted"),
        // Only the funding account overflows.
        (OPERATOR, build_transfer(0, 20, AMOUNT_MAX / 2), "posted"),
        (OPERATOR, build_transfer(0, 30, AMOUNT_MAX / 2), "posted"),
        (OPERATOR, build_interest_run(1, 2, 0), "balance_overflow"),
    ];
    assert_results(&mut ledger, &steps);
}

#[test]
fn bank_queries_only_its_own_accounts() {
    let ledger = build_bank_ledger(100);
    let run_query = |client_id, ids: &[u64]| {
        let ids: Vec<_> = ids.iter().copied().map(AccountId).collect();
        ledger.answer_query(ClientId(client_id), &encode_balance_query(&ids)).err()
    };
    assert_eq!(run_query(1, &[10; QUERY_ACCOUNT_COUNT_MAX]), None);
    assert_eq!(run_query(OPERATOR, &[10, 20]), None);
    for id in [20, 99] {
        let expected = QueryError::Unauthorized(format!("client 1 does not own account {id}"));
        assert_eq!(run_query(1, &[10, id]), Some(expected));
    }
    let expected = QueryError::Invalid("account 99 does not exist".to_owned());
    assert_eq!(run_query(OPERATOR, &[99]), Some(expected));
    let expected = QueryError::Invalid("the query lists 16385 accounts; the limit is 16384".into());
    assert_eq!(run_query(1, &[10; QUERY_ACCOUNT_COUNT_MAX + 1]), Some(expected));
}

#[test]
fn bank_sees_own_submissions_and_posted_movements() {
    let ledger = build_bank_ledger(100);
    let (posted, rejected) = (ResultCode::SUCCESS, Rejection::OverdraftLimitExceeded.into());
    for (submitter, operation, result, expected_readers) in [
        (1, build_transfer(10, 20, 1), posted, &[0, 1, 2][..]),
        (1, build_transfer(10, 20, 500), rejected, &[0, 1]),
        (1, build_multi_transfer(&[(10, 11, 1), (10, 30, 1)]), posted, &[0, 1, 3]),
        (OPERATOR, build_interest_run(1, 1, 0), posted, &[0, 1, 2, 3]),
        (OPERATOR, build_interest_run(1, 1, 0), Rejection::BusinessDateClosed.into(), &[0]),
        (OPERATOR, build_limit_change(10, 1), posted, &[0, 1]),
        (OPERATOR, build_limit_change(10, u64::MAX), Rejection::InvalidAmount.into(), &[0]),
        (OPERATOR, build_opening(20, 2, 2, 100), posted, &[0, 2]),
        (OPERATOR, build_opening(20, 2, 3, 100), Rejection::AccountExists.into(), &[0]),
    ] {
        let payload = encode_payload(&operation, b"memo");
        let transaction = build_transaction(submitter, &payload);
        let readers: Vec<_> =
            (0..4).filter(|&id| ledger.is_visible_to(ClientId(id), transaction, result)).collect();
        assert_eq!(readers, expected_readers, "operation={operation:?} result={result}");
    }
}

#[test]
fn business_date_far_beyond_the_commit_time_is_rejected_unless_the_position_has_no_time() {
    let mut ledger = build_ledger([(OPERATOR, build_opening(0, 2, OPERATOR, 0))]);
    let mut untimed_ledger = ledger.clone();
    assert_eq!(
        apply_operation(&mut untimed_ledger, OPERATOR, build_interest_run(1, u16::MAX, 0)),
        "posted"
    );
    // The last millisecond of day 20,000.
    ledger.set_commit_time(CommitTime::from_unix_ms(20_001 * 86_400_000 - 1).unwrap());
    for (day, expected) in [
        (u16::MAX, "business_date_too_far"),
        (20_032, "business_date_too_far"),
        (1, "posted"),
        (20_031, "posted"),
        (20_031, "business_date_closed"),
    ] {
        assert_eq!(
            apply_operation(&mut ledger, OPERATOR, build_interest_run(1, day, 0)),
            expected,
            "day={day}"
        );
    }
}

#[test]
fn account_list_has_only_the_accounts_that_the_client_may_read() {
    let openings = [(500, 300, 1), (3, 2, 2), (0, 3, 1), (u64::MAX, 1, 1), (5, 1, 1)];
    let built = build_ledger(
        openings.map(|(first, count, owner)| (OPERATOR, build_opening(first, count, owner, 0))),
    );
    for ledger in [restore_ledger(&take_snapshot(&built)).unwrap(), built] {
        let list_accounts = |client, owner: Option<u32>, from, limit| {
            let query =
                AccountListQuery { owner: owner.map(ClientId), from: AccountId(from), limit };
            let response = ledger.answer_query(ClientId(client), &query.encode())?;
            Ok(Vec::from_iter(
                decode_balance_response(&response).unwrap().iter().map(|row| row.account.0),
            ))
        };
        // The last account of each answer starts the next page.
        assert_eq!(list_accounts(1, None, 1, 4), Ok(vec![1, 2, 5, 500, 501]));
        assert_eq!(list_accounts(1, Some(1), 798, 9), Ok(vec![798, 799, u64::MAX]));
        assert_eq!(list_accounts(3, None, 0, 9), Ok(vec![]));
        assert_eq!(list_accounts(OPERATOR, None, 2, 3), Ok(vec![2, 3, 4, 5]));
        assert_eq!(list_accounts(OPERATOR, Some(2), 0, 9), Ok(vec![3, 4]));
        assert!(matches!(list_accounts(1, Some(2), 0, 9), Err(QueryError::Unauthorized(_))));
        assert!(matches!(list_accounts(1, None, 0, 10_001), Err(QueryError::Invalid(_))));
    }
}
