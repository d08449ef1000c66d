//! Statements against a reference, across restarts, gaps and disk faults.

mod backfill;
mod batches;
mod query_costs;
mod support;

use std::io::ErrorKind;

use lanecast_ledger::{AccountId, Change, StatementQuery};
use lanecast_protocol::{Position, QueryError, RuleVersion, StateMachine};
use lanecast_statements::StatementOptions;
use lanecast_storage::disk::MemoryDisk;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use support::*;

const BATCH_COUNT: usize = 400;

fn build_query(from: Position) -> StatementQuery {
    StatementQuery { from: Some(from), ..StatementQuery::new(AccountId(12)) }
}

/// Checks that every random statement is either correct or refused, and returns the number of refusals.
fn count_refused_statements(replica: &TestReplica, order: &Order) -> usize {
    let mut random = StdRng::seed_from_u64(1);
    let queries =
        (0..400).map(|index| replica.draw_query(AccountId(index % ACCOUNT_COUNT), &mut random));
    queries.filter(|&query| replica.check_statement(order, query).is_err()).count()
}

fn get_earliest_position(outcome: Result<(), QueryError>) -> Position {
    match outcome {
        Err(QueryError::HistoryUnavailable { earliest_position, .. }) => earliest_position,
        outcome => panic!("expected HistoryUnavailable: {outcome:?}"),
    }
}

#[test]
fn entries_equal_the_reference_for_every_range_and_segment_size() {
    for (seed, segment_entry_count) in [(1, 1), (2, 60), (3, 1500), (4, 1 << 20)] {
        let order = Order::generate(seed, BATCH_COUNT);
        let has_interest = |change| matches!(change, Change::Interest { .. });
        assert!(order.entries[&AccountId(1)].iter().any(|entry| has_interest(entry.change)));
        let options = StatementOptions { segment_entry_count, ..OPTIONS };
        let mut replica = TestReplica::open(&MemoryDisk::default(), options);
        for batch_count in [100, BATCH_COUNT] {
            replica.apply_until(&order, batch_count);
            replica.check_all_statements(&order);
            replica.take_snapshot();
        }
    }
}

#[test]
fn interest_above_the_range_of_an_amount_becomes_two_entries() {
    use lanecast_ledger::{BusinessDate, Operation};
    const AMOUNT: u64 = 5_000_000_000_000_000_000;
    let order = Order::generate_with(1, 20, RuleVersion(2), |position, _| {
        let (first, owner) = (AccountId(0), Default::default());
        let operation = match position {
            0 => Operation::OpenAccounts { first, count: 40, owner, overdraft_limit: AMOUNT },
            // The funding account 1, and 19 others, get `AMOUNT`.
            1..=20 => Operation::Transfer {
                debit: AccountId(2 * position - 2),
                credit: AccountId(2 * position - 1),
                amount: AMOUNT,
            },
            _ => Operation::CurrencyInterestRun {
                rate_ppb: 100_000_000,
                business_date: BusinessDate(1),
                funding_account: AccountId(1),
                debit_rate_ppb: 0,
                currency: lanecast_ledger::Currency::NONE,
            },
        };
        (0, operation)
    });
    let amounts = order.entries[&AccountId(1)].iter().map(|entry| entry.change.get_amount());
    assert_eq!(Vec::from_iter(amounts.skip(2)), [-5 * 10_i64.pow(18), -45 * 10_i64.pow(17)]);
    let mut replica = TestReplica::open(&MemoryDisk::default(), OPTIONS);
    replica.ledger.set_rule_version(RuleVersion(2));
    replica.apply_until(&order, 20);
    replica.check_all_statements(&order);
}

#[test]
fn interest_run_stores_only_the_accounts_of_its_currency_unless_they_are_most() {
    use lanecast_ledger::{BusinessDate, Currency, Operation};
    // The accounts are opened in pairs. Of every five pairs, the first two have a currency of their own.
    let currencies =
        ["CHF", "USD", "EUR", "EUR", "EUR"].map(|code| code.parse::<Currency>().unwrap());
    let order = Order::generate_with(1, 60, RuleVersion(2), |position, random| {
        let (pair_index, run_index) = (position * 3 % 20, position / 2 % 5);
        let operation = match position {
            0..20 => Operation::OpenCurrencyAccounts {
                first: AccountId(2 * pair_index),
                count: 2,
                owner: Default::default(),
                overdraft_limit: 1 << 40,
                currency: currencies[pair_index as usize % 5],
            },
            _ if position % 20 < 10 || position % 5 == 2 => {
                let debit = 2 * random.random_range(0..20);
                Operation::Transfer {
                    debit: AccountId(debit),
                    credit: AccountId(debit + 1),
                    amount: 10_000,
                }
            }
            _ => Operation::CurrencyInterestRun {
                rate_ppb: 10_000_000,
                business_date: BusinessDate(position as u16),
                funding_account: AccountId(2 * (run_index % 3)),
                debit_rate_ppb: 20_000_000,
                currency: currencies[run_index as usize % 3],
            },
        };
        (0, operation)
    });
    assert!(order.results.iter().all(|&result| result == lanecast_protocol::ResultCode::SUCCESS));
    let mut replica = TestReplica::open(&MemoryDisk::default(), OPTIONS);
    replica.ledger.set_rule_version(RuleVersion(2));
    replica.apply_until(&order, 30);
    let snapshot = replica.take_snapshot();
    let has_file = |name| replica.list_files().iter().any(|path| path.ends_with(name));
    // The runs of CHF and of EUR.
    assert!(has_file("00000000000000000031.delta") && has_file("00000000000000000034.full"));
    replica.check_all_statements(&order);
    replica.restore_snapshot(&snapshot);
    replica.apply_until(&order, 60);
    replica.check_all_statements(&order);
}

#[test]
fn restart_from_a_snapshot_after_a_power_loss_leaves_no_gap() {
    let (order, disk) = (Order::generate(5, BATCH_COUNT), MemoryDisk::default());
    let (mut replica, mut random) = (TestReplica::open(&disk, OPTIONS), StdRng::seed_from_u64(5));
    for batch_count in (70..BATCH_COUNT - 30).step_by(23) {
        replica.apply_until(&order, batch_count);
        let snapshot = replica.take_snapshot();
        replica.apply_until(&order, batch_count + random.random_range(0..30));
        replica.take_snapshot();
        drop(replica);
        disk.lose_power(&mut random);
        replica = TestReplica::open(&disk, OPTIONS);
        replica.restore_snapshot(&snapshot);
        replica.check_all_statements(&order);
    }
    replica.apply_until(&order, BATCH_COUNT);
    replica.check_all_statements(&order);
}

#[test]
fn positions_that_a_restore_of_the_cluster_has_changed_are_replaced() {
    let (lost_order, order) = (Order::generate(6, BATCH_COUNT), Order::generate(7, BATCH_COUNT));
    let disk = MemoryDisk::default();
    let mut replica = TestReplica::open(&disk, OPTIONS);
    replica.apply_until(&lost_order, BATCH_COUNT);
    replica.take_snapshot();
    drop(replica);
    let mut replica = TestReplica::open(&disk, OPTIONS);
    replica.apply_until(&order, 200);
    replica.check_all_statements(&order);
}

#[test]
fn snapshot_of_a_peer_leaves_a_gap_that_no_statement_spans() {
    let order = Order::generate(8, BATCH_COUNT);
    let [mut peer, mut replica] =
        [(); 2].map(|()| TestReplica::open(&MemoryDisk::default(), OPTIONS));
    peer.apply_until(&order, 250);
    replica.apply_until(&order, 150);
    replica.restore_snapshot(&peer.take_snapshot());
    let (gap_start, gap_end) = (Order::get_position(150), Order::get_position(250));
    for batch_count in [250, BATCH_COUNT] {
        replica.apply_until(&order, batch_count);
        let page = replica.read_page(0, &build_query(Position(0))).unwrap();
        assert_eq!((page.end, page.statement_end), (gap_start, Order::get_position(batch_count)));
        for from in [Position(0), gap_start, Position(gap_end.0 - 1)] {
            assert_eq!(
                get_earliest_position(replica.check_statement(&order, build_query(from))),
                gap_end
            );
        }
        replica.check_statement(&order, build_query(gap_end)).unwrap();
        assert!((1..400).contains(&count_refused_statements(&replica, &order)));
    }
}

#[test]
fn trimming_keeps_the_size_limit_and_names_the_earliest_position() {
    let (order, bytes_max) = (Order::generate(9, BATCH_COUNT), 40_000);
    let mut replica =
        TestReplica::open(&MemoryDisk::default(), StatementOptions { bytes_max, ..OPTIONS });
    replica.apply_until(&order, BATCH_COUNT);
    let earliest = get_earliest_position(replica.check_statement(&order, build_query(Position(0))));
    let sizes =
        replica.list_files().into_iter().map(|path| replica.disk.read_file(&path).unwrap().len());
    assert!((bytes_max / 2..=bytes_max).contains(&(sizes.sum::<usize>() as u64)));
    assert!(replica.check_statement(&order, build_query(Position(earliest.0 - 1))).is_err());
    for account in (0..ACCOUNT_COUNT).map(AccountId) {
        replica
            .check_statement(&order, StatementQuery { account, ..build_query(earliest) })
            .unwrap();
    }
    assert!(count_refused_statements(&replica, &order) > 0);
}

#[test]
fn failed_writes_leave_a_gap_and_later_statements_are_correct() {
    let (order, disk) = (Order::generate(10, BATCH_COUNT), MemoryDisk::default());
    let mut replica = TestReplica::open(&disk, OPTIONS);
    replica.apply_until(&order, 150);
    replica.take_snapshot();
    disk.inject_failure(1, ErrorKind::StorageFull);
    replica.apply_until(&order, 200);
    replica.take_snapshot();
    disk.clear_failure();
    replica.apply_until(&order, BATCH_COUNT);
    let earliest = get_earliest_position(replica.check_statement(&order, build_query(Position(0))));
    assert!(
        (Order::get_position(150)..=Order::get_position(200)).contains(&earliest),
        "{earliest}"
    );
    replica.check_statement(&order, build_query(earliest)).unwrap();
    assert!(count_refused_statements(&replica, &order) > 0);
}

#[test]
fn any_flipped_byte_or_truncation_gives_an_error() {
    let order = Order::generate(11, 70);
    let mut replica = TestReplica::open(&MemoryDisk::default(), OPTIONS);
    replica.apply_until(&order, 70);
    replica.take_snapshot();
    let path = &replica.list_files()[0];
    let original = replica.disk.read_file(path).unwrap();
    for offset in 0..original.len() {
        let mut flipped = original.clone();
        flipped[offset] ^= 1;
        for damaged in [flipped, original[..offset].to_vec()] {
            replica.disk.modify_file(path, |bytes| *bytes = damaged).unwrap();
            let outcome = replica.check_statement(&order, build_query(Position(0)));
            assert!(
                matches!(outcome, Err(QueryError::HistoryUnavailable { .. })),
                "offset={offset}: {outcome:?}"
            );
        }
    }
}

#[test]
fn damaged_file_is_a_gap_and_other_ranges_stay_readable_by_time() {
    let order = Order::generate(13, BATCH_COUNT);
    let mut replica = TestReplica::open(&MemoryDisk::default(), OPTIONS);
    replica.apply_until(&order, BATCH_COUNT);
    replica.take_snapshot();
    let paths = replica.list_files();
    let flip_footer = |bytes: &mut Vec<u8>| *bytes.iter_mut().nth_back(30).unwrap() ^= 1;
    replica.disk.modify_file(&paths[paths.len() / 2], flip_footer).unwrap();
    let query = StatementQuery::new(AccountId(12));
    replica
        .check_statement(&order, StatementQuery { since: Order::get_time(380), ..query })
        .unwrap();
    replica
        .check_statement(&order, StatementQuery { until: Order::get_time(50), ..query })
        .unwrap();
    let earliest = get_earliest_position(replica.check_statement(&order, query));
    replica.check_statement(&order, build_query(earliest)).unwrap();
    assert!((1..400).contains(&count_refused_statements(&replica, &order)));
}

#[test]
fn lower_bound_does_not_move_the_end_of_a_statement() {
    let order = Order::generate(14, 100);
    let mut replica = TestReplica::open(&MemoryDisk::default(), OPTIONS);
    replica.apply_until(&order, 100);
    let query = StatementQuery { to: Some(Position(200)), ..build_query(Position(200)) };
    let expected = replica.read_page(0, &query).unwrap().get_closing_balance();
    let page =
        replica.read_page(0, &StatementQuery { since: Order::get_time(90), ..query }).unwrap();
    assert_eq!([page.start, page.end, page.statement_end], [Position(201); 3]);
    assert_eq!((page.opening_balance, page.entries.len()), (expected, 0));
}

#[test]
fn foreign_accounts_and_bad_ranges_are_refused() {
    let order = Order::generate(12, 20);
    let mut replica = TestReplica::open(&MemoryDisk::default(), OPTIONS);
    replica.apply_until(&order, 20);
    let (query, time) = (StatementQuery::new(AccountId(12)), Order::get_time(15));
    assert!(replica.read_page(1, &query).is_ok());
    for account in [30, 99] {
        let expected = QueryError::Unauthorized(format!("client 1 does not own account {account}"));
        assert_eq!(replica.read_page(1, &StatementQuery::new(AccountId(account))), Err(expected));
    }
    for (query, expected) in [
        (StatementQuery::new(AccountId(99)), "account 99 does not exist"),
        (StatementQuery { limit: 0, ..query }, "limit=0 is not 1 to 10000"),
        (StatementQuery { limit: 10_001, ..query }, "limit=10001"),
        (
            StatementQuery { to: Some(Position(4)), ..build_query(Position(5)) },
            "to=4 is below from=5",
        ),
        (StatementQuery { since: time, until: time, ..query }, "is not after since="),
        (build_query(Position(101)), "from=101 is beyond the order"),
        (StatementQuery { to: Some(Position(100)), ..query }, "to=100 is beyond the order"),
    ] {
        let outcome = replica.read_page(0, &query);
        assert!(
            matches!(&outcome, Err(QueryError::Invalid(message)) if message.contains(expected)),
            "{outcome:?}"
        );
    }
}
