//! Measures the ledger on one core, and checks every result and balance against a plain array.
//!
//! `cargo run --release -p lanecast-ledger --example ledger_bench -- [ACCOUNT_COUNT] [ID_STRIDE]`
//!
//! With an `ID_STRIDE` above 1, account IDs are that far apart and are opened one at a time.

use std::collections::VecDeque;
use std::error::Error;
use std::hint::black_box;
use std::sync::Barrier;
use std::thread;
use std::time::{Duration, Instant};

use lanecast_ledger::{
    AccountId, BusinessDate, Frozen, HoldId, Ledger, OPEN_COUNT_MAX, Operation, Rejection,
    decode_balance_response, encode_balance_query,
};
use lanecast_protocol::{
    Batch, BatchBuilder, ClientId, Position, ResultCode, StateMachine, Transaction,
};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;

/// The allocator of the `lanecast` binary. It requests huge pages, which saves TLB misses.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BANK_COUNT: u64 = 900;
const OVERDRAFT_LIMIT: u64 = 1_000_000_000;
const FUNDING_ACCOUNT: AccountId = AccountId(u64::MAX);
const BATCH_TRANSACTION_COUNT: usize = 80;
/// Batches are generated, then applied, in groups of this many: one per lane.
const ROUND_BATCH_COUNT: usize = 64;
const ROUND_COUNT: usize = 1_000;
/// The replicas that share the machine in the concurrent interest runs.
const REPLICA_COUNT: usize = 6;
const ID_BYTES: usize = 16;
const MEMO_BYTES: usize = 250 - ID_BYTES - Operation::TRANSFER_BYTES;

struct Benchmark {
    ledger: Ledger,
    id_stride: u64,
    bank_account_count: u64,
    /// By account index. Its length is the account count.
    expected_balances: Vec<i64>,
    rng: Xoshiro256PlusPlus,
}

fn measure_duration(function: impl FnOnce()) -> Duration {
    let start = Instant::now();
    function();
    start.elapsed()
}

fn push_operation(builder: &mut BatchBuilder, client_id: ClientId, operation: Operation) {
    let mut payload = Vec::with_capacity(Operation::TRANSFER_BYTES + MEMO_BYTES);
    operation.encode(&[0; MEMO_BYTES], &mut payload);
    builder.push(Transaction { client_id, id: &[0; ID_BYTES], payload: &payload });
}

/// Posts `operation` as the operator, and returns the duration of `apply_batch`.
fn post_operation(ledger: &mut Ledger, operation: Operation) -> Duration {
    let mut builder = BatchBuilder::default();
    push_operation(&mut builder, ClientId::OPERATOR, operation);
    let (batch, mut results) = (builder.take_batch(), Vec::new());
    let duration = measure_duration(|| ledger.apply_batch(Position(0), &batch, &mut results));
    assert_eq!(results, [ResultCode::SUCCESS]);
    duration
}

impl Benchmark {
    fn get_account_id(&self, account_index: u64) -> AccountId {
        AccountId(account_index * self.id_stride)
    }

    fn get_owner(&self, account_index: u64) -> ClientId {
        ClientId(1 + (account_index / self.bank_account_count) as u32)
    }

    fn measure_opening(&mut self) {
        let account_count = self.expected_balances.len() as u64;
        let count_max = if self.id_stride == 1 { OPEN_COUNT_MAX.into() } else { 1 };
        let (mut total, mut longest, mut index) = (Duration::ZERO, Duration::ZERO, 0);
        while index < account_count {
            let bank_end = (index + 1).next_multiple_of(self.bank_account_count);
            let count = (bank_end.min(account_count) - index).min(count_max);
            let operation = Operation::OpenAccounts {
                first: self.get_account_id(index),
                count: count as u32,
                owner: self.get_owner(index),
                overdraft_limit: OVERDRAFT_LIMIT,
            };
            let duration = post_operation(&mut self.ledger, operation);
            (total, longest, index) = (total + duration, longest.max(duration), index + count);
        }
        println!("open {account_count} accounts: {total:.1?}, longest operation {longest:.1?}");
    }

    /// Appends the expected results of the returned batch to `expected_results`.
    fn generate_batch(&mut self, zipf: Zipf<f64>, expected_results: &mut Vec<ResultCode>) -> Batch {
        let account_count = self.expected_balances.len() as u64;
        let mut builder = BatchBuilder::default();
        while (builder.get_count() as usize) < BATCH_TRANSACTION_COUNT {
            // A prime multiplier scatters the ranks, so that busy accounts share no cache line.
            let [debit, credit] =
                [(); 2].map(|()| self.rng.sample(zipf) as u64 * 2_654_435_761 % account_count);
            if debit == credit {
                continue;
            }
            let is_excessive = self.rng.random_bool(0.01);
            let amount = if is_excessive { 1 << 50 } else { self.rng.random_range(1..10_000) };
            let balances = &mut self.expected_balances;
            if balances[debit as usize] - amount < -(OVERDRAFT_LIMIT as i64) {
                expected_results.push(Rejection::OverdraftLimitExceeded.into());
            } else {
                balances[debit as usize] -= amount;
                balances[credit as usize] += amount;
                expected_results.push(ResultCode::SUCCESS);
            }
            let owner = self.get_owner(debit);
            let [debit, credit] = [debit, credit].map(|index| self.get_account_id(index));
            let transfer = Operation::Transfer { debit, credit, amount: amount as u64 };
            push_operation(&mut builder, owner, transfer);
        }
        builder.take_batch()
    }

    fn measure_transfers(&mut self, zipf_exponent: f64) -> Result<(), Box<dyn Error>> {
        let zipf = Zipf::new(self.expected_balances.len() as f64, zipf_exponent)?;
        let (mut results, mut expected_results) = (Vec::new(), Vec::new());
        let mut duration = Duration::ZERO;
        for _ in 0..ROUND_COUNT {
            let batches =
                [(); ROUND_BATCH_COUNT].map(|()| self.generate_batch(zipf, &mut expected_results));
            duration += measure_duration(|| {
                for batch in &batches {
                    self.ledger.apply_batch(Position(0), batch, &mut results);
                }
            });
            assert!(results.drain(..).eq(expected_results.drain(..)), "the results differ");
        }
        let transfer_count = ROUND_COUNT * ROUND_BATCH_COUNT * BATCH_TRANSACTION_COUNT;
        let transfer_ns = duration.as_secs_f64() * 1e9 / transfer_count as f64;
        let million_per_s = 1e3 / transfer_ns;
        println!("transfers, Zipf {zipf_exponent}: {million_per_s:.1} M/s, {transfer_ns:.1} ns");
        Ok(())
    }

    /// Reserves and posts at equal rates, with `open_count` holds open. Returns with all of them open, and
    /// their posts.
    fn measure_holds(&mut self, open_count: usize) -> Result<Batch, Box<dyn Error>> {
        let account_count = self.expected_balances.len() as u64;
        let zipf = Zipf::new(account_count as f64, 1.0)?;
        let (mut posts, mut results) = (VecDeque::new(), Vec::new());
        let (mut duration, mut operation_count, mut hold) =
            (Duration::ZERO, 0, HoldId((open_count as u64) << 32));
        for _ in 0..ROUND_COUNT {
            let is_steady = posts.len() >= open_count;
            let batches = [(); ROUND_BATCH_COUNT].map(|()| {
                let mut builder = BatchBuilder::default();
                while (builder.get_count() as usize) < BATCH_TRANSACTION_COUNT {
                    let indexes = [(); 2]
                        .map(|()| self.rng.sample(zipf) as u64 * 2_654_435_761 % account_count);
                    if posts.len() >= open_count && self.rng.random_bool(0.5) {
                        let (payee, post) = posts.pop_front().expect("open_count is positive");
                        push_operation(&mut builder, payee, post);
                    } else if indexes[0] != indexes[1] {
                        let ([debit, credit], amount) =
                            (indexes.map(|index| self.get_account_id(index)), 1);
                        hold.0 += 1;
                        let reserve =
                            Operation::Reserve { debit, credit, amount, hold, timeout_ms: 1000 };
                        push_operation(&mut builder, self.get_owner(indexes[0]), reserve);
                        posts.push_back((
                            self.get_owner(indexes[1]),
                            Operation::Post { debit, credit, amount, hold },
                        ));
                        self.expected_balances[indexes[0] as usize] -= 1;
                        self.expected_balances[indexes[1] as usize] += 1;
                    }
                }
                builder.take_batch()
            });
            let round_duration = measure_duration(|| {
                batches
                    .iter()
                    .for_each(|batch| self.ledger.apply_batch(Position(0), batch, &mut results));
            });
            if is_steady {
                (duration, operation_count) =
                    (duration + round_duration, operation_count + results.len());
            }
            assert!(results.drain(..).all(|result| result == ResultCode::SUCCESS));
        }
        let operation_ns = duration.as_secs_f64() * 1e9 / operation_count as f64;
        let million_per_s = 1e3 / operation_ns;
        println!(
            "reserves and posts, {open_count} open: {million_per_s:.1} M/s, {operation_ns:.1} ns"
        );
        let mut builder = BatchBuilder::default();
        posts.into_iter().for_each(|(payee, post)| push_operation(&mut builder, payee, post));
        Ok(builder.take_batch())
    }

    /// Writes a snapshot at the replica's periodic rate, beside the transfers of 1.5 million tx/s.
    fn measure_snapshot_in_parts(&mut self) -> Result<(), Box<dyn Error>> {
        const TRANSACTION_COUNT_PER_MIB: usize = 1_500_000 / 32;
        let zipf = Zipf::new(self.expected_balances.len() as f64, 1.0)?;
        let (mut part, mut results, mut has_more) = (Vec::new(), Vec::new(), true);
        let start = measure_duration(|| assert!(self.ledger.begin_snapshot()));
        let [mut parts, mut rounds] = [Vec::new(), Vec::new()];
        let mut written_bytes = 0;
        while has_more {
            part.clear();
            parts.push(measure_duration(|| has_more = self.ledger.write_snapshot_part(&mut part)));
            written_bytes += part.len();
            let transaction_count = (written_bytes * TRANSACTION_COUNT_PER_MIB) >> 20;
            while rounds.len() * ROUND_BATCH_COUNT * BATCH_TRANSACTION_COUNT < transaction_count {
                let batches =
                    [(); ROUND_BATCH_COUNT].map(|()| self.generate_batch(zipf, &mut Vec::new()));
                results.clear();
                rounds.push(measure_duration(|| {
                    batches.iter().for_each(|batch| {
                        self.ledger.apply_batch(Position(0), batch, &mut results)
                    });
                }));
            }
        }
        println!("snapshot in parts: start {start:.1?}");
        for (name, durations) in [("part", parts), ("5,120 transfers", rounds)] {
            let mean = durations.iter().sum::<Duration>() / durations.len().max(1) as u32;
            let longest = durations.into_iter().max().unwrap_or_default();
            println!("  {name}: mean {mean:.1?}, longest {longest:.1?}");
        }
        Ok(())
    }

    /// Runs interest on `replica_count` copies of the ledger at once.
    fn measure_interest_run(&mut self, business_date: BusinessDate, replica_count: usize) {
        let (rate_ppb, funding_account) = (12_345_678, FUNDING_ACCOUNT);
        let operation = Operation::InterestRun { rate_ppb, business_date, funding_account };
        let mut replicas = vec![std::mem::take(&mut self.ledger); replica_count];
        let barrier = Barrier::new(replica_count);
        let longest = thread::scope(|scope| {
            let threads = Vec::from_iter(replicas.iter_mut().map(|ledger| {
                scope.spawn(|| {
                    barrier.wait();
                    post_operation(ledger, operation.clone())
                })
            }));
            threads.into_iter().map(|thread| thread.join().unwrap()).fold(Duration::ZERO, Ord::max)
        });
        println!("interest run, slowest of {replica_count} at once: {longest:.1?}");
        self.ledger = replicas.pop().expect("replica_count is positive");
        let digest = self.ledger.compute_digest();
        assert!(replicas.iter().all(|ledger| ledger.compute_digest() == digest), "digests differ");
        for balance in &mut self.expected_balances {
            // Exact here, because the product stays below 2^53.
            *balance += (*balance as f64 * f64::from(rate_ppb) / 1e9).round_ties_even() as i64;
        }
    }

    fn measure_digest_and_snapshot(&mut self) -> Result<(), Box<dyn Error>> {
        let duration = measure_duration(|| {
            for _ in 0..1_000 {
                black_box(black_box(&self.ledger).compute_digest());
            }
        });
        println!("digest: {:.1?}", duration / 1_000);
        let (mut snapshot, start) = (Vec::new(), Instant::now());
        self.ledger.write_snapshot(&mut snapshot)?;
        println!("write snapshot to memory: {:.1?}, {} bytes", start.elapsed(), snapshot.len());
        let start = Instant::now();
        self.ledger.restore_snapshot(&mut &snapshot[..])?;
        println!("restore snapshot: {:.1?}", start.elapsed());
        Ok(())
    }

    fn check_balances(&self) -> Result<(), Box<dyn Error>> {
        for (index, &expected_balance) in (0..).zip(&self.expected_balances) {
            let request = encode_balance_query(&[self.get_account_id(index)]);
            let response = self.ledger.answer_query(ClientId::OPERATOR, &request)?;
            let balance = decode_balance_response(&response)?[0].balance;
            assert_eq!(balance, expected_balance, "account_index={index}");
        }
        println!("all results and balances are correct");
        Ok(())
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1).map(|argument| argument.parse::<u64>());
    let account_count = arguments.next().transpose()?.unwrap_or(10_000_000);
    let id_stride = arguments.next().transpose()?.unwrap_or(1);
    if account_count < 2 || id_stride == 0 {
        return Err("ACCOUNT_COUNT must be at least 2, and ID_STRIDE at least 1".into());
    }
    let mut benchmark = Benchmark {
        ledger: Ledger::default(),
        id_stride,
        bank_account_count: account_count.div_ceil(BANK_COUNT),
        expected_balances: vec![0; account_count as usize],
        rng: Xoshiro256PlusPlus::seed_from_u64(1),
    };
    let (first, owner) = (FUNDING_ACCOUNT, ClientId::OPERATOR);
    post_operation(
        &mut benchmark.ledger,
        Operation::OpenAccounts { first, count: 1, owner, overdraft_limit: 0 },
    );
    benchmark.ledger.set_rule_version(benchmark.ledger.get_highest_rule_version());
    benchmark.measure_opening();
    benchmark.measure_transfers(1.0)?;
    benchmark.measure_transfers(0.0)?;
    for frozen in [Frozen::Both, Frozen::None] {
        post_operation(
            &mut benchmark.ledger,
            Operation::FreezeBank { owner: ClientId(1 << 20), frozen },
        );
        if frozen == Frozen::Both {
            print!("while another bank is frozen: ");
            benchmark.measure_transfers(1.0)?;
        }
    }
    for open_count in [10_000, 500_000] {
        let posts = benchmark.measure_holds(open_count)?;
        print!("  while they are open: ");
        benchmark.measure_transfers(1.0)?;
        benchmark.ledger.apply_batch(Position(0), &posts, &mut Vec::new());
    }
    for (day_number, replica_count) in (0..6).zip([1, REPLICA_COUNT].into_iter().cycle()) {
        benchmark.measure_interest_run(BusinessDate(day_number), replica_count);
    }
    benchmark.measure_snapshot_in_parts()?;
    println!("at the start of a snapshot:");
    benchmark.ledger.begin_snapshot();
    benchmark.measure_interest_run(BusinessDate(6), 1);
    benchmark.measure_digest_and_snapshot()?;
    benchmark.check_balances()
}
