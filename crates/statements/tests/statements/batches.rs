//! Queries for the statements of many accounts.

use std::ops::Range;

use lanecast_ledger::{StatementBatchQuery, StatementPage};
use lanecast_protocol::{ClientId, StateMachine};
use rand::seq::SliceRandom;

use super::*;

fn build_batch_query(accounts: &[u64], positions: Range<Position>) -> StatementBatchQuery {
    let accounts = accounts.iter().copied().map(AccountId).collect();
    StatementBatchQuery { accounts, first_start: positions.start, positions }
}

fn read_pages(
    replica: &TestReplica,
    client: u32,
    query: &StatementBatchQuery,
) -> Result<Vec<StatementPage>, QueryError> {
    let position = Order::get_position(replica.batch_count);
    let answer = replica.ledger.defer_query(ClientId(client), position, &query.encode()).unwrap();
    Ok(query.decode_pages(&answer.recv().unwrap()?).unwrap())
}

/// Compares all pages of `query` with `order`, and returns the number of queries that they took.
fn check_batch(
    replica: &TestReplica,
    order: &Order,
    mut query: StatementBatchQuery,
) -> Result<usize, QueryError> {
    let mut query_count = 0;
    while !query.accounts.is_empty() {
        query_count += 1;
        for page in read_pages(replica, 0, &query)? {
            let entries = &order.entries[&query.accounts[0]];
            let [start, end] = [page.start, page.end]
                .map(|position| entries.partition_point(|entry| entry.position < position));
            assert_eq!(page.entries, entries[start..end], "{query:?}");
            let opening_balance = entries[..start].last().map_or(0, |entry| entry.balance);
            assert_eq!(page.opening_balance, opening_balance, "{query:?}");
            query.first_start = page.end;
            if page.end == query.positions.end {
                query.accounts.remove(0);
                query.first_start = query.positions.start;
            }
        }
    }
    Ok(query_count)
}

#[test]
fn pages_equal_the_reference_for_any_range_and_order_of_accounts() {
    for (seed, segment_entry_count) in [(1, 1), (2, 60), (3, 1500), (4, 1 << 20)] {
        let (order, mut random) = (Order::generate(seed, BATCH_COUNT), StdRng::seed_from_u64(seed));
        let options = StatementOptions { segment_entry_count, ..OPTIONS };
        let mut replica = TestReplica::open(&MemoryDisk::default(), options);
        replica.apply_until(&order, BATCH_COUNT);
        let (mut accounts, end) =
            (Vec::from_iter(0..ACCOUNT_COUNT), Order::get_position(BATCH_COUNT));
        let query_count =
            check_batch(&replica, &order, build_batch_query(&accounts, Position(0)..end));
        assert_eq!(query_count.unwrap(), 1);
        accounts.extend([7, 7, 8]);
        for length in [0, 1, 30, 200] {
            for start in [0, random.random_range(0..end.0 - length), end.0 - length] {
                let query = build_batch_query(&accounts, Position(start)..Position(start + length));
                check_batch(&replica, &order, query).unwrap();
                accounts.shuffle(&mut random);
            }
        }
    }
}

#[test]
fn answer_ends_before_a_foreign_account_and_at_its_limit_of_entries() {
    let order = Order::generate(15, BATCH_COUNT);
    let mut replica = TestReplica::open(&MemoryDisk::default(), OPTIONS);
    replica.apply_until(&order, BATCH_COUNT);
    let positions = Position(0)..Order::get_position(BATCH_COUNT);
    let read_accounts =
        |accounts| read_pages(&replica, 1, &build_batch_query(accounts, positions.clone()));
    assert_eq!(read_accounts(&[12, 13, 30, 14]).unwrap().len(), 2);
    let expected = QueryError::Unauthorized("client 1 does not own account 30".to_owned());
    assert_eq!(read_accounts(&[30, 14]), Err(expected));
    let pages = read_accounts(&[12; StatementBatchQuery::ACCOUNT_COUNT_MAX]).unwrap();
    assert_eq!(pages.len(), (1_usize << 16).div_ceil(pages[0].entries.len()));
}

#[test]
fn invalid_batch_is_refused() {
    let mut replica = TestReplica::open(&MemoryDisk::default(), OPTIONS);
    replica.apply_until(&Order::generate(12, 20), 20);
    let query = build_batch_query(&[12], Position(5)..Position(9));
    for (query, expected) in [
        (build_batch_query(&[], query.positions.clone()), "has 0 accounts"),
        (build_batch_query(&[12; 4097], query.positions.clone()), "has 4097 accounts"),
        (build_batch_query(&[12], Position(9)..Position(5)), "first_start=9 is not within"),
        (build_batch_query(&[12], Position(0)..Position(101)), "is beyond the order"),
        (StatementBatchQuery { first_start: Position(4), ..query.clone() }, "first_start=4"),
        (StatementBatchQuery { first_start: Position(10), ..query }, "first_start=10"),
    ] {
        let outcome = read_pages(&replica, 0, &query);
        assert!(
            matches!(&outcome, Err(QueryError::Invalid(message)) if message.contains(expected)),
            "{outcome:?}"
        );
    }
}

#[test]
fn damaged_segment_fails_only_the_batches_that_need_it() {
    let order = Order::generate(13, BATCH_COUNT);
    let mut replica = TestReplica::open(&MemoryDisk::default(), OPTIONS);
    replica.apply_until(&order, BATCH_COUNT);
    replica.take_snapshot();
    let paths = replica.list_files();
    replica.disk.modify_file(&paths[paths.len() / 2], |bytes| bytes[0] ^= 1).unwrap();
    let (accounts, end) = (Vec::from_iter(0..ACCOUNT_COUNT), Order::get_position(BATCH_COUNT));
    let check_range =
        |range| check_batch(&replica, &order, build_batch_query(&accounts, range)).map(drop);
    let earliest = get_earliest_position(check_range(Position(0)..end));
    check_range(earliest..end).unwrap();
    check_range(Position(0)..Order::get_position(50)).unwrap();
}
