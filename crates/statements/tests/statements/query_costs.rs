//! The work and the size of one query are bounded, and many queries wait instead of failing.

use std::ops::Range;

use lanecast_ledger::*;
use lanecast_protocol::limits::QUERY_RESPONSE_BYTES_MAX;
use lanecast_protocol::*;

use super::*;

const BUSY_ACCOUNT: AccountId = AccountId(u64::MAX - 100);

/// A ledger whose transactions are all posted, and have IDs of the greatest length.
struct TestLedger {
    replica: TestReplica,
    end: Position,
}

impl TestLedger {
    /// Opens 100 accounts from `BUSY_ACCOUNT` on.
    fn open(segment_entry_count: usize) -> TestLedger {
        let options = StatementOptions { segment_entry_count, ..OPTIONS };
        let replica = TestReplica::open(&MemoryDisk::default(), options);
        let mut ledger = TestLedger { replica, end: Position(0) };
        ledger.replica.ledger.set_rule_version(RuleVersion(2));
        ledger.replica.ledger.set_commit_time(CommitTime::from_unix_ms(1_800_000_000_000).unwrap());
        let (first, owner, overdraft_limit) = (BUSY_ACCOUNT, ClientId::OPERATOR, AMOUNT_MAX);
        ledger.post_operation(Operation::OpenAccounts {
            first,
            count: 100,
            owner,
            overdraft_limit,
        });
        ledger
    }

    fn post_operation(&mut self, operation: Operation) {
        let (id, mut payload, mut results) =
            (format!("{:064}", self.end.0), Vec::new(), Vec::new());
        operation.encode(b"", &mut payload);
        let client_id = ClientId::OPERATOR;
        let batch =
            Batch::from_iter([Transaction { client_id, id: id.as_bytes(), payload: &payload }]);
        apply_declared_columns(&mut self.replica.ledger, self.end, &batch, None, &mut results);
        assert_eq!(results, [ResultCode::SUCCESS], "{operation:?}");
        self.end.0 += 1;
    }

    /// Gives `BUSY_ACCOUNT` 100,000 entries, and the last account as many.
    fn post_payrolls(&mut self) {
        let leg = Leg { debit: BUSY_ACCOUNT, credit: get_account(99), amount: 1000 };
        (0..100)
            .for_each(|_| self.post_operation(Operation::MultiTransfer { legs: vec![leg; 1000] }));
    }

    fn start_query(&self, query: &StatementBatchQuery, reporter: QueryReporter) -> DeferredAnswer {
        let ledger = &self.replica.ledger;
        ledger
            .defer_monitored_query(ClientId::OPERATOR, self.end, &query.encode(), reporter)
            .unwrap()
    }

    fn read_pages(
        &self,
        accounts: Vec<AccountId>,
        positions: Range<Position>,
    ) -> Vec<StatementPage> {
        let query = build_query(accounts, positions);
        let response = self.start_query(&query, QueryReporter::default()).recv().unwrap().unwrap();
        assert!(response.len() <= QUERY_RESPONSE_BYTES_MAX, "response_bytes={}", response.len());
        query.decode_pages(&response).unwrap()
    }
}

fn get_account(index: u64) -> AccountId {
    AccountId(BUSY_ACCOUNT.0 + index)
}

fn build_query(accounts: Vec<AccountId>, positions: Range<Position>) -> StatementBatchQuery {
    StatementBatchQuery { accounts, first_start: positions.start, positions }
}

#[test]
fn answer_with_the_largest_entries_fits_in_a_response() {
    let mut ledger = TestLedger::open(1 << 20);
    let (debit, credit, amount) = (BUSY_ACCOUNT, get_account(1), 1 << 50);
    for hold in (0..4680).map(|index| HoldId(u64::MAX - index)) {
        ledger.post_operation(Operation::Reserve { debit, credit, amount, hold, timeout_ms: 1000 });
        ledger.post_operation(Operation::Post { debit, credit, amount, hold });
    }
    let pages = ledger.read_pages(vec![BUSY_ACCOUNT; 8], Position(0)..ledger.end);
    assert_eq!(Vec::from_iter(pages.iter().map(|page| page.entries.len())), [9361; 7]);
}

#[test]
fn skipped_entries_of_a_busy_account_count_toward_the_limit() {
    // The entries are in the open segment, and then in a stored one.
    for segment_entry_count in [1 << 20, 200_000] {
        let mut ledger = TestLedger::open(segment_entry_count);
        ledger.post_payrolls();
        let pages = ledger.read_pages(vec![BUSY_ACCOUNT; 300], Position(100)..Position(100));
        assert!((2..100).contains(&pages.len()), "page_count={}", pages.len());
        assert!(pages.iter().all(|page| page.opening_balance == -99_000_000));
    }
}

#[test]
fn search_for_a_dormant_account_skips_the_block_of_a_busy_one() {
    let mut ledger = TestLedger::open(200_000);
    // With this many accounts, the later segments are deltas.
    let (first, count, owner) = (AccountId(0), OPEN_COUNT_MAX, ClientId::OPERATOR);
    ledger.post_operation(Operation::OpenAccounts { first, count, owner, overdraft_limit: 0 });
    (0..2).for_each(|_| ledger.post_payrolls());
    ledger.replica.take_snapshot();
    let delta_path = ledger.replica.list_files().remove(1);
    assert_eq!(delta_path.extension().unwrap(), "delta");
    ledger.replica.disk.modify_file(&delta_path, |bytes| bytes[100] ^= 1).unwrap();
    let pages = ledger.read_pages(vec![get_account(1)], Position(0)..ledger.end);
    assert_eq!((pages[0].end, pages[0].entries.len()), (ledger.end, 1));
}

#[test]
fn accounts_share_one_query_across_many_segments() {
    let mut ledger = TestLedger::open(2);
    for index in 0..1000 {
        let (debit, credit) = (BUSY_ACCOUNT, get_account(1 + index % 50));
        ledger.post_operation(Operation::Transfer { debit, credit, amount: 1 });
    }
    let pages = ledger.read_pages((1..=50).map(get_account).collect(), Position(0)..ledger.end);
    assert_eq!(Vec::from_iter(pages.iter().map(StatementPage::get_closing_balance)), [20; 50]);
}

#[test]
fn abandoned_query_is_not_answered_and_an_awaited_one_reports_progress() {
    let mut ledger = TestLedger::open(200_000);
    ledger.post_payrolls();
    let query = build_query(vec![BUSY_ACCOUNT; 300], Position(100)..Position(100));
    let abandoned = ledger.start_query(&query, QueryMonitor::default().create_reporter());
    assert!(!matches!(abandoned.recv(), Ok(Ok(_))));
    let monitor = QueryMonitor::default();
    ledger.start_query(&query, monitor.create_reporter()).recv().unwrap().unwrap();
    assert!(monitor.take_progress());
}

#[test]
fn waiting_queries_are_all_answered_for_their_own_position() {
    let order = Order::generate(16, BATCH_COUNT);
    let mut replica = TestReplica::open(&MemoryDisk::default(), OPTIONS);
    // The last position is that of a rejected transaction, so that a statement by time ends before it.
    let is_suitable = |&count: &usize| {
        order.results[Order::get_position(count).0 as usize - 1] != ResultCode::SUCCESS
    };
    let batch_count = (BATCH_COUNT / 2..BATCH_COUNT).find(is_suitable).unwrap();
    replica.apply_until(&order, batch_count);
    let queries = [None, Order::get_time(2 * BATCH_COUNT)]
        .map(|until| StatementQuery { until, ..StatementQuery::new(AccountId(12)) });
    let pages = queries.map(|query| replica.read_page(1, &query).unwrap());
    let end = Order::get_position(batch_count);
    // These occupy the client's slots while the indexer advances.
    let large_query = build_query(vec![AccountId(12); 4096], Position(0)..end).encode();
    let _large_answers =
        [(); 4].map(|()| replica.ledger.defer_query(ClientId(1), end, &large_query));
    let answers: [_; 60] = std::array::from_fn(|index| {
        replica.ledger.defer_query(ClientId(1), end, &queries[index % 2].encode())
    });
    replica.apply_until(&order, BATCH_COUNT);
    replica.take_snapshot();
    for (answer, expected) in answers.into_iter().zip(pages.iter().cycle()) {
        let response = answer.unwrap().recv().unwrap().unwrap();
        assert_eq!(&StatementPage::decode(&response).unwrap(), expected);
    }
}
