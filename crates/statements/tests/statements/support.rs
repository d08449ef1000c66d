//! A random order, and the statements that the ledger's own balances imply for it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lanecast_ledger::*;
use lanecast_protocol::*;
use lanecast_statements::{StatementLedger, StatementOptions};
use lanecast_storage::disk::{Disk, MemoryDisk};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub const DIRECTORY: &str = "/data/statements";
/// Client `c` owns the accounts from `c * 10`.
pub const ACCOUNT_COUNT: u64 = 40;
const BATCH_TRANSACTION_COUNT: usize = 5;
/// The batches before this one have no commit time.
const FIRST_TIMED_BATCH: usize = 10;
pub const OPTIONS: StatementOptions =
    StatementOptions { segment_entry_count: 60, bytes_max: u64::MAX };

pub struct Order {
    pub batches: Vec<(Option<CommitTime>, Batch)>,
    /// By position.
    pub results: Vec<ResultCode>,
    pub entries: BTreeMap<AccountId, Vec<StatementEntry>>,
}

pub fn draw_operation(position: u64, random: &mut StdRng) -> (u32, Operation) {
    let owner = random.random_range(0..4);
    let mut draw_leg = || Leg {
        debit: AccountId(u64::from(owner) * 10 + random.random_range(0..10)),
        // The last accounts are rarely used.
        credit: AccountId(
            random.random_range(0..ACCOUNT_COUNT).min(random.random_range(0..ACCOUNT_COUNT)),
        ),
        amount: random.random_range(1..900),
    };
    let (legs, overdraft_limit) = (vec![draw_leg(), draw_leg(), draw_leg()], 1000);
    let Leg { debit, credit, amount } = legs[0];
    match (position, random.random_range(0..200)) {
        // The last bank's accounts are opened late, and below others.
        (0..3 | 300, _) => {
            let owner = [0, 3, 1, 2][position.min(3) as usize];
            let first = AccountId(u64::from(owner) * 10);
            (
                0,
                Operation::OpenAccounts {
                    first,
                    count: 10,
                    owner: ClientId(owner),
                    overdraft_limit,
                },
            )
        }
        (_, 0) => {
            let (rate_ppb, business_date) =
                (random.random_range(-9..9) * 10_000_000, BusinessDate(position as u16));
            (0, Operation::InterestRun { rate_ppb, business_date, funding_account: AccountId(1) })
        }
        (_, 1..4) => (0, Operation::SetLimit { account: credit, overdraft_limit: 10 * amount }),
        (_, 4..30) => (owner, Operation::MultiTransfer { legs }),
        _ => (owner, Operation::Transfer { debit, credit, amount }),
    }
}

fn list_changes(operation: Operation, before: &Ledger, after: &Ledger) -> Vec<(AccountId, Change)> {
    let list_leg_changes = |Leg { debit, credit, amount }| {
        let build_change = |amount, counterparty| Change::Transfer { amount, counterparty };
        [
            (debit, build_change(-(amount as i64), credit)),
            (credit, build_change(amount as i64, debit)),
        ]
    };
    match operation {
        Operation::Transfer { debit, credit, amount } => {
            list_leg_changes(Leg { debit, credit, amount }).into()
        }
        Operation::MultiTransfer { legs } => legs.into_iter().flat_map(list_leg_changes).collect(),
        Operation::SetLimit { account, overdraft_limit } => {
            vec![(account, Change::LimitChanged { overdraft_limit })]
        }
        Operation::OpenAccounts { first, count, overdraft_limit, .. }
        | Operation::OpenCurrencyAccounts { first, count, overdraft_limit, .. } => (first.0
            ..first.0 + u64::from(count))
            .map(|id| (AccountId(id), Change::Opened { overdraft_limit }))
            .collect(),
        Operation::InterestRun { .. } | Operation::CurrencyInterestRun { .. } => (before
            .iter_balances()
            .zip(after.iter_balances()))
        .filter(|(old, new)| old.balance != new.balance)
        .flat_map(|(old, new)| {
            let amounts = new.balance.checked_sub(old.balance).map(|amount| vec![amount]);
            let amounts = amounts.unwrap_or_else(|| vec![-old.balance, new.balance]);
            amounts.into_iter().map(move |amount| (old.account, Change::Interest { amount }))
        })
        .collect(),
        Operation::Reserve { debit, credit, amount, hold, .. } => {
            [(debit, -1, credit), (credit, 1, debit)]
                .map(|(account, sign, counterparty)| {
                    (
                        account,
                        Change::Reserved { hold_amount: sign * amount as i64, counterparty, hold },
                    )
                })
                .into()
        }
        Operation::Post { debit, credit, amount, hold } => {
            [(debit, -1, credit), (credit, 1, debit)]
                .map(|(account, sign, counterparty)| {
                    (
                        account,
                        Change::HoldPosted { amount: sign * amount as i64, counterparty, hold },
                    )
                })
                .into()
        }
        _ => unreachable!("no test draws {operation:?}"),
    }
}

impl Order {
    pub fn generate(seed: u64, batch_count: usize) -> Order {
        Order::generate_with(seed, batch_count, RuleVersion::FIRST, draw_operation)
    }

    pub fn generate_with(
        seed: u64,
        batch_count: usize,
        rule_version: RuleVersion,
        mut draw_operation: impl FnMut(u64, &mut StdRng) -> (u32, Operation),
    ) -> Order {
        let mut order =
            Order { batches: Vec::new(), results: Vec::new(), entries: BTreeMap::new() };
        let (mut random, mut ledger) = (StdRng::seed_from_u64(seed), Ledger::default());
        ledger.set_rule_version(rule_version);
        for batch_index in 0..batch_count {
            let (time, mut batch) = (Order::get_time(batch_index), BatchBuilder::default());
            for offset in 0..BATCH_TRANSACTION_COUNT {
                let position = Position(Order::get_position(batch_index).0 + offset as u64);
                let (client, operation) = draw_operation(position.0, &mut random);
                // Long IDs give a segment several blocks of transactions.
                let (id, mut payload) = (format!("{position:0>64}").into_bytes(), Vec::new());
                operation.encode(b"memo", &mut payload);
                let transaction =
                    Transaction { client_id: ClientId(client), id: &id, payload: &payload };
                batch.push(transaction);
                let (before, mut results) = (ledger.clone(), Vec::new());
                ledger.apply_batch(position, &Batch::from_iter([transaction]), &mut results);
                order.results.push(results[0]);
                if results != [ResultCode::SUCCESS] {
                    continue;
                }
                for (account, change) in list_changes(operation, &before, &ledger) {
                    let entries = order.entries.entry(account).or_default();
                    let balance =
                        entries.last().map_or(0, |last| last.balance) + change.get_amount();
                    let (client_id, transaction_id) = (ClientId(client), id.clone());
                    entries.push(StatementEntry {
                        position,
                        time,
                        client_id,
                        transaction_id,
                        change,
                        balance,
                    });
                }
            }
            order.batches.push((time, batch.take_batch()));
        }
        for row in ledger.iter_balances() {
            assert_eq!(order.entries[&row.account].last().unwrap().balance, row.balance);
        }
        order
    }

    pub fn get_position(batch_index: usize) -> Position {
        Position((batch_index * BATCH_TRANSACTION_COUNT) as u64)
    }

    /// Two batches share each time.
    pub fn get_time(batch_index: usize) -> Option<CommitTime> {
        let unix_ms = 1_800_000_000_000 + batch_index as u64 / 2 * 10;
        CommitTime::from_unix_ms(unix_ms).filter(|_| batch_index >= FIRST_TIMED_BATCH)
    }
}

pub struct TestReplica {
    pub disk: MemoryDisk,
    pub ledger: StatementLedger,
    pub batch_count: usize,
    /// The snapshots from which the index may replay.
    pub kept_snapshots: Vec<Snapshot>,
    pub checkpoints: Checkpoints,
}

/// What the archive's checkpoints have.
#[derive(Default)]
pub struct Checkpoints {
    /// The positions, the name and the content of each segment, in ascending order.
    pub files: Vec<(std::ops::Range<Position>, String, Vec<u8>)>,
    pub state: Option<Snapshot>,
    pub is_store_failing: bool,
    /// The number of files that were read.
    pub read_count: usize,
}

impl Checkpoints {
    /// Returns `request` unless it is for the checkpoints.
    fn serve_request(&mut self, request: BackfillRequest) -> Option<BackfillRequest> {
        let failure = self.is_store_failing.then(|| std::io::ErrorKind::TimedOut.into());
        match request {
            BackfillRequest::ReadCheckpointFiles { positions, reply } => {
                let file = self.files.iter().rfind(|(range, ..)| {
                    range.start < positions.end && positions.start < range.end
                });
                let files = file.map(|(range, name, bytes)| CheckpointFiles {
                    files: vec![(name.clone(), vec![bytes.clone().into()])],
                    start: range.start,
                });
                self.read_count += usize::from(files.is_some());
                reply.send(failure.map(Err).or(files.map(Ok))?).ok();
            }
            BackfillRequest::OpenCheckpoint { reply, .. } => {
                reply
                    .send(failure.map(Err).or(self.state.as_ref().map(open_snapshot).map(Ok))?)
                    .ok();
            }
            request => return Some(request),
        }
        None
    }
}

fn open_snapshot((batch_count, bytes): &Snapshot) -> OpenSnapshot {
    let state = Box::new(std::io::Cursor::new(bytes.clone()));
    (Order::get_position(*batch_count), Default::default(), state)
}

/// A number of batches, and the ledger's snapshot after them.
pub type Snapshot = (usize, Vec<u8>);

impl TestReplica {
    pub fn open(disk: &MemoryDisk, options: StatementOptions) -> TestReplica {
        TestReplica::open_in_cluster(disk, options, ClusterId([1; 16]))
    }

    pub fn open_in_cluster(
        disk: &MemoryDisk,
        options: StatementOptions,
        cluster_id: ClusterId,
    ) -> TestReplica {
        let ledger =
            StatementLedger::open(Arc::new(disk.clone()), DIRECTORY.into(), cluster_id, options);
        TestReplica {
            disk: disk.clone(),
            ledger: ledger.unwrap(),
            batch_count: 0,
            kept_snapshots: Vec::new(),
            checkpoints: Checkpoints::default(),
        }
    }

    pub fn apply_until(&mut self, order: &Order, batch_count: usize) {
        for (index, (time, batch)) in
            order.batches.iter().enumerate().take(batch_count).skip(self.batch_count)
        {
            time.iter().for_each(|&time| self.ledger.set_commit_time(time));
            let position = Order::get_position(index);
            apply_declared_columns(&mut self.ledger, position, batch, None, &mut Vec::new());
        }
        self.batch_count = batch_count;
    }

    pub fn take_snapshot(&mut self) -> Snapshot {
        let mut bytes = Vec::new();
        assert!(self.ledger.begin_snapshot());
        while self.ledger.write_snapshot_part(&mut bytes) {
            std::thread::yield_now();
        }
        (self.batch_count, bytes)
    }

    pub fn restore_snapshot(&mut self, (batch_count, bytes): &Snapshot) {
        self.ledger.restore_snapshot(&mut &bytes[..]).unwrap();
        self.batch_count = *batch_count;
    }

    /// Takes the next request of the backfill, and answers those for the snapshots and the checkpoints.
    pub fn take_request(&mut self) -> Option<BackfillRequest> {
        let request = self.checkpoints.serve_request(self.ledger.take_backfill_request()?)?;
        let BackfillRequest::OpenSnapshots { reply } = request else { return Some(request) };
        reply.send(self.kept_snapshots.iter().map(open_snapshot).collect()).ok();
        None
    }

    pub fn list_files(&self) -> Vec<PathBuf> {
        let mut names = self.disk.list_directory(Path::new(DIRECTORY)).unwrap();
        names.retain(|name| name != "confirmed" && name != "missing");
        names.sort();
        names.iter().map(|name| Path::new(DIRECTORY).join(name)).collect()
    }

    pub fn read_page(
        &self,
        client: u32,
        query: &StatementQuery,
    ) -> Result<StatementPage, QueryError> {
        let position = Order::get_position(self.batch_count);
        let answer = self.ledger.defer_query(ClientId(client), position, &query.encode()).unwrap();
        Ok(StatementPage::decode(&answer.recv().unwrap()?).unwrap())
    }

    /// Reads all pages of `query`, and compares each with `order`.
    pub fn check_statement(&self, order: &Order, query: StatementQuery) -> Result<(), QueryError> {
        let all_entries = &order.entries[&query.account];
        let (mut next_query, mut entries) = (Some(query), Vec::new());
        while let Some(page_query) = next_query {
            let page = self.read_page(0, &page_query)?;
            let previous = all_entries.iter().rfind(|entry| entry.position < page.start);
            assert_eq!(
                page.opening_balance,
                previous.map_or(0, |entry| entry.balance),
                "{page_query:?}"
            );
            // A transaction has at most four entries for one account.
            assert!(page.entries.len() < query.limit as usize + 4, "{page_query:?}");
            next_query = query.build_next_query(&page);
            assert!(next_query.is_none() || page.end > page.start, "{page:?}");
            entries.extend(page.entries);
        }
        let end = Order::get_position(self.batch_count);
        let expected = all_entries.iter().filter(|entry| {
            (query.from.unwrap_or_default()..end).contains(&entry.position)
                && query.to.is_none_or(|to| entry.position <= to)
                && entry.time >= query.since
                && query.until.is_none_or(|until| entry.time < Some(until))
        });
        assert_eq!(entries, Vec::from_iter(expected.cloned()), "{query:?}");
        Ok(())
    }

    /// Checks the whole statement of every account, and those of random ranges.
    pub fn check_all_statements(&self, order: &Order) {
        let mut random = StdRng::seed_from_u64(self.batch_count as u64);
        for account in (0..ACCOUNT_COUNT).map(AccountId) {
            self.check_statement(order, StatementQuery::new(account)).unwrap();
            for _ in 0..5 {
                self.check_statement(order, self.draw_query(account, &mut random)).unwrap();
            }
        }
    }

    pub fn draw_query(&self, account: AccountId, random: &mut StdRng) -> StatementQuery {
        let end = Order::get_position(self.batch_count).0;
        let from = random.random_range(0..end);
        let since = random.random_range(FIRST_TIMED_BATCH..self.batch_count + 10);
        let until = random.random_range(since + 2..self.batch_count + 20);
        StatementQuery {
            epoch: None,
            is_interim: false,
            account,
            from: random.random_bool(0.4).then_some(Position(from)),
            to: random.random_bool(0.4).then(|| Position(random.random_range(from..end))),
            since: Order::get_time(since).filter(|_| random.random_bool(0.4)),
            until: Order::get_time(until).filter(|_| random.random_bool(0.4)),
            limit: [1, 7, PAGE_ROW_COUNT_MAX][random.random_range(0..3)],
        }
    }
}
