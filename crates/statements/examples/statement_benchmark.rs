//! Measures what statements add to applying an order, and how long reading them takes.
//!
//! `cargo run --release -p lanecast-statements --example statement_benchmark -- DIRECTORY`

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use lanecast_ledger::{
    AccountId, BusinessDate, Ledger, OPEN_COUNT_MAX, Operation, StatementPage, StatementQuery,
};
use lanecast_protocol::*;
use lanecast_statements::StatementLedger;
use lanecast_storage::disk::SystemDisk;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustix::fs::{Advice, fadvise};
use rustix::time::{ClockId, clock_gettime};

const BANK_COUNT: u64 = 900;
/// One lane's share of a round at 1.5 million transactions per second.
const BATCH_TRANSACTION_COUNT: u64 = 187;
/// The batches that are generated, and then applied, at a time.
const GROUP_BATCH_COUNT: u64 = 64;
/// An index from a bank or an account to blocks of the order would have blocks of about 4 MiB.
const BLOCK_TRANSACTION_COUNT: u64 = 16_384;

#[derive(Parser)]
struct Arguments {
    /// Receives a temporary directory.
    directory: PathBuf,
    #[arg(long, default_value_t = 100_000_000)]
    transaction_count: u64,
    #[arg(long, default_value_t = 10_000_000)]
    account_count: u64,
}

/// Draws from 0 to `count - 1`, approximately by Zipf's law with the exponent 1.
fn draw_rank(count: u64, random: &mut SmallRng) -> u64 {
    (((count + 1) as f64).powf(random.random()) as u64 - 1).min(count - 1)
}

fn read_cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("a CPU time is positive")
}

fn push_operation(
    batch: &mut BatchBuilder,
    client: u64,
    operation: Operation,
    random: &mut SmallRng,
) {
    let mut payload = Vec::with_capacity(234);
    operation.encode(&[0; 209], &mut payload);
    let id = random.random::<u128>().to_le_bytes();
    batch.push(Transaction { client_id: ClientId(client as u32), id: &id, payload: &payload });
}

/// Applies the order, with an interest run in its middle. Returns its end, and the CPU time of the
/// applying thread and of the others.
fn apply_order(arguments: &Arguments, ledger: &mut impl StateMachine) -> (Position, [Duration; 2]) {
    let (mut random, mut builder) = (SmallRng::seed_from_u64(1), BatchBuilder::default());
    let bank_account_count = arguments.account_count / BANK_COUNT;
    assert!(bank_account_count <= OPEN_COUNT_MAX.into());
    for bank in 0..=BANK_COUNT {
        let (first, owner) = (AccountId(bank * bank_account_count), ClientId(bank as u32));
        let operation = Operation::OpenAccounts {
            first,
            count: bank_account_count as u32,
            owner,
            overdraft_limit: 1 << 50,
        };
        push_operation(&mut builder, 0, operation, &mut random);
    }
    let read_other_time = || {
        read_cpu_time(ClockId::ProcessCPUTime).saturating_sub(read_cpu_time(ClockId::ThreadCPUTime))
    };
    let (mut position, mut apply_time, other_start) =
        (Position(0), Duration::ZERO, read_other_time());
    let (mut small_bank_blocks, mut results) = (BTreeSet::new(), Vec::new());
    let group_count =
        arguments.transaction_count.div_ceil(GROUP_BATCH_COUNT * BATCH_TRANSACTION_COUNT);
    for group_index in 0..group_count {
        if group_index == group_count / 2 {
            let (business_date, funding_account) = (BusinessDate(1), AccountId(0));
            let operation =
                Operation::InterestRun { rate_ppb: 100_000, business_date, funding_account };
            push_operation(&mut builder, 0, operation, &mut random);
        }
        let batches = Vec::from_iter((0..GROUP_BATCH_COUNT).map(|_| {
            for _ in 0..BATCH_TRANSACTION_COUNT {
                let banks = [(); 2].map(|()| 1 + draw_rank(BANK_COUNT, &mut random));
                let [debit, credit] = banks.map(|bank| {
                    AccountId(
                        bank * bank_account_count + draw_rank(bank_account_count, &mut random),
                    )
                });
                if banks.contains(&BANK_COUNT) {
                    small_bank_blocks.insert(position.0 / BLOCK_TRANSACTION_COUNT);
                }
                let operation = Operation::Transfer {
                    debit,
                    credit,
                    amount: random.random_range(1..1_000_000),
                };
                push_operation(&mut builder, banks[0], operation, &mut random);
            }
            builder.take_batch()
        }));
        let start = read_cpu_time(ClockId::ThreadCPUTime);
        for batch in &batches {
            ledger.set_commit_time(
                CommitTime::from_unix_ms(1_800_000_000_000 + 8 * group_index).unwrap(),
            );
            results.clear();
            apply_declared_columns(ledger, position, batch, None, &mut results);
            position.0 += u64::from(batch.get_count());
        }
        apply_time += read_cpu_time(ClockId::ThreadCPUTime) - start;
    }
    ledger.begin_snapshot();
    while ledger.write_snapshot_part(&mut Vec::new()) {
        std::thread::sleep(Duration::from_millis(1));
    }
    let block_count = position.0.div_ceil(BLOCK_TRANSACTION_COUNT);
    println!(
        "the smallest bank is in {} of {block_count} blocks of the order",
        small_bank_blocks.len()
    );
    (position, [apply_time, read_other_time().saturating_sub(other_start)])
}

/// Returns the size of the files.
fn evict_page_cache(directory: &Path) -> u64 {
    let evict_file = |entry: std::io::Result<fs::DirEntry>| {
        let file = File::open(entry.unwrap().path()).unwrap();
        fadvise(&file, 0, None, Advice::DontNeed).unwrap();
        file.metadata().unwrap().len()
    };
    fs::read_dir(directory).unwrap().map(evict_file).sum()
}

/// Reads at most `page_count` pages. Returns the number of entries, and the duration.
fn read_statement(
    ledger: &StatementLedger,
    end: Position,
    account: u64,
    page_count: usize,
) -> (usize, Duration) {
    let (mut next_query, start) = (Some(StatementQuery::new(AccountId(account))), Instant::now());
    let mut entry_count = 0;
    for _ in 0..page_count {
        let Some(query) = next_query else { break };
        let answer = ledger.defer_query(ClientId::OPERATOR, end, &query.encode()).unwrap();
        let page = StatementPage::decode(&answer.recv().unwrap().unwrap()).unwrap();
        entry_count += page.entries.len();
        next_query = query.build_next_query(&page);
    }
    (entry_count, start.elapsed())
}

fn main() {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory).unwrap();
    let print_cost = |name, (end, times): (Position, [Duration; 2])| {
        let [apply_ns, other_ns] = times.map(|time| time.as_nanos() as f64 / end.0 as f64);
        println!(
            "{name}: {apply_ns:.1} ns per transaction to apply, and {other_ns:.1} on other threads"
        );
        end
    };
    print_cost("without statements", apply_order(&arguments, &mut Ledger::default()));
    let (disk, path) = (Arc::new(SystemDisk), directory.path().to_owned());
    let mut ledger =
        StatementLedger::open(disk, path, ClusterId([0; 16]), Default::default()).unwrap();
    let end = print_cost("with statements", apply_order(&arguments, &mut ledger));
    println!(
        "{:.1} bytes per transaction",
        evict_page_cache(directory.path()) as f64 / end.0 as f64
    );
    let bank_account_count = arguments.account_count / BANK_COUNT;
    for (name, account, page_count) in [
        ("the smallest bank's busiest account", BANK_COUNT * bank_account_count, usize::MAX),
        ("its 100th account", BANK_COUNT * bank_account_count + 99, usize::MAX),
        ("the first page of the busiest account", bank_account_count, 1),
    ] {
        evict_page_cache(directory.path());
        let [(entry_count, cold), (_, warm)] =
            [(); 2].map(|()| read_statement(&ledger, end, account, page_count));
        println!(
            "{name}: {entry_count} entries in {cold:.1?} from the disk, {warm:.1?} from the page cache"
        );
    }
}
