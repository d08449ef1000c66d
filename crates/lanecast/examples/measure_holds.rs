//! Measures holds and their posts against a running cluster, and plain transfers for comparison.
//!
//! Each bank keeps a fixed number of calls in flight. It posts a hold once its `reserve` has a result. The
//! program fails unless every operation is posted, and the balances and reserved amounts are right at the end.

use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail, ensure};
use clap::Parser;
use lanecast_client::{
    Client, ClientOptions, Event, EventReceiver, Reader, Submitter, open_pipeline,
};
use lanecast_ledger::*;
use lanecast_protocol::{ClientId, ResultCode};
use lanecast_transport::{ClientCredentials, ClusterDirectory, load_cluster_config};

const BANK_ACCOUNT_COUNT: u64 = 1 << 14;

#[derive(Clone, Parser)]
struct Arguments {
    /// The directory of `lanecast local start`.
    directory: PathBuf,
    #[arg(long, default_value_t = 6)]
    bank_count: u64,
    /// The calls in flight per bank.
    #[arg(long, default_value_t = 20_000)]
    call_count: u64,
    #[arg(long, default_value_t = 5)]
    duration_s: u64,
    /// The size of a transaction, with its ID of 16 bytes.
    #[arg(long, default_value_t = 250)]
    transaction_bytes: usize,
    /// Submit transfers instead.
    #[arg(long)]
    transfers: bool,
}

/// The payments of one bank. Payment `n` has the tags `2n`, and `2n + 1` for its post.
struct Bank {
    arguments: Arguments,
    /// Accounts and IDs count from the current time, so that runs do not collide.
    base: u64,
    index: u64,
}

impl Bank {
    /// The square makes low accounts the busiest. Debits use the even ones, and credits the odd ones.
    fn get_accounts(&self, payment: u64) -> [AccountId; 2] {
        let hash = (payment ^ self.index << 40).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let [debit, credit] =
            [hash >> 51, hash >> 38 & 0x1fff].map(|rank| (rank * rank) >> 13 << 1);
        let payee = (hash >> 20) % self.arguments.bank_count;
        [(self.index, debit), (payee, credit + 1)]
            .map(|(bank, offset)| AccountId(self.base + bank * BANK_ACCOUNT_COUNT + offset))
    }

    async fn submit_call(
        &self,
        submitter: &Submitter,
        tag: u64,
        payload: &mut Vec<u8>,
    ) -> Result<()> {
        let ([debit, credit], amount, hold) = (self.get_accounts(tag / 2), 1, HoldId(tag / 2));
        let operation = match tag % 2 {
            _ if self.arguments.transfers => Operation::Transfer { debit, credit, amount },
            0 => Operation::Reserve { debit, credit, amount, hold, timeout_ms: 60_000 },
            _ => Operation::Post { debit, credit, amount, hold },
        };
        payload.clear();
        operation.encode(&[], payload);
        payload
            .resize(payload.len().max(self.arguments.transaction_bytes.saturating_sub(16)), b'm');
        let id = (u128::from(self.base) << 64 | u128::from(tag)).to_le_bytes();
        Ok(submitter.submit(tag, &id, payload).await?)
    }

    /// Returns the numbers of payments and of operations.
    async fn run_payments(
        self,
        submitter: Submitter,
        mut receiver: EventReceiver,
    ) -> Result<[u64; 2]> {
        let end = Instant::now() + Duration::from_secs(self.arguments.duration_s);
        let mut tags = Vec::from_iter((0..self.arguments.call_count).map(|payment| 2 * payment));
        let (mut payment_count, mut result_count, mut call_count) = (tags.len() as u64, 0, 0);
        let (mut events, mut payload) = (Vec::new(), Vec::new());
        while result_count < call_count + tags.len() as u64 {
            for tag in tags.drain(..) {
                self.submit_call(&submitter, tag, &mut payload).await?;
                call_count += 1;
            }
            receiver.receive(&mut events).await?;
            let is_running = Instant::now() < end;
            for event in events.drain(..) {
                let tag = match event {
                    Event::Status { status, .. } if status.is_acknowledged() => continue,
                    Event::Result { tag, result: Some(ResultCode::SUCCESS) } => tag,
                    _ => bail!("a call has event={event:?}"),
                };
                result_count += 1;
                if tag % 2 == 0 && !self.arguments.transfers {
                    tags.push(tag + 1);
                } else if is_running {
                    tags.push(2 * payment_count);
                    payment_count += 1;
                }
            }
        }
        Ok([payment_count, result_count])
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = ClusterDirectory::new(&arguments.directory);
    let config = load_cluster_config(directory.get_config_path())?;
    let load_credentials = |name: &str| ClientCredentials::load(directory.get_client_path(name));
    let (operator, options) = (load_credentials("operator")?, ClientOptions::default);
    let client = Client::connect(config.clone(), &operator, options()).await?;
    let (base, mut pipelines) = (SystemTime::UNIX_EPOCH.elapsed()?.as_nanos() as u64, Vec::new());
    for index in 0..arguments.bank_count {
        let (first, owner) =
            (AccountId(base + index * BANK_ACCOUNT_COUNT), ClientId(index as u32 + 1));
        let (count, mut payload) = (BANK_ACCOUNT_COUNT as u32, Vec::new());
        Operation::OpenAccounts { first, count, owner, overdraft_limit: 1 << 50 }
            .encode(b"", &mut payload);
        let outcome =
            client.submit(&first.0.to_le_bytes(), &payload).await?.wait_for_outcome().await;
        ensure!(outcome.result == Some(ResultCode::SUCCESS), "an opening has outcome={outcome:?}");
        let credentials = load_credentials(&format!("bank-{owner}"))?;
        pipelines.push(open_pipeline(config.clone(), &credentials, options())?);
    }

    let (start, mut tasks) = (Instant::now(), tokio::task::JoinSet::new());
    for (index, (submitter, receiver)) in (0..).zip(pipelines) {
        tasks.spawn(
            Bank { arguments: arguments.clone(), base, index }.run_payments(submitter, receiver),
        );
    }
    let counts = tasks.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
    let duration_s = start.elapsed().as_secs_f64();
    let [payment_count, operation_count] =
        [0, 1].map(|at| counts.iter().map(|pair| pair[at]).sum::<u64>());

    let mut reader = Reader::new(config, &operator, options())?;
    let (head, mut credit_sum) = (reader.fetch_head_position().await?, 0);
    for first in (0..arguments.bank_count).map(|index| base + index * BANK_ACCOUNT_COUNT) {
        let accounts = Vec::from_iter((first..first + BANK_ACCOUNT_COUNT).map(AccountId));
        let answer = reader.query(head, &encode_balance_query(&accounts)).await?;
        for row in decode_balance_response(&answer.response)? {
            ensure!(row.reserved == 0, "{row:?} has an open hold");
            credit_sum += row.balance.max(0) as u64;
        }
    }
    ensure!(credit_sum == payment_count, "credit_sum={credit_sum}; expected {payment_count}");
    println!(
        "{operation_count} operations in {duration_s:.1} s: {:.0} per second",
        operation_count as f64 / duration_s
    );
    Ok(())
}
