//! Writes an archive of ledger transfers as fast as the store allows, with a replica's worker, block
//! size and limit on pending blocks. `lanecast verify URL` then replays it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use clap::Parser;
use lanecast_archive::*;
use lanecast_ledger::{AccountId, Ledger, OPEN_COUNT_MAX, Operation};
use lanecast_protocol::*;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CLUSTER_ID: ClusterId = ClusterId([1; 16]);
const BANK: ClientId = ClientId(1);
/// A lane's batch at 1.5 million transactions per second, and the batches in 4 MiB.
const BATCH_TRANSACTION_COUNT: usize = 188;
const BLOCK_BATCH_COUNT: usize = 86;
const SEGMENT_BLOCK_COUNT: usize = 64;
/// With the ID and the operation, a transaction has 250 bytes.
const MEMO_BYTES: usize = 209;

#[derive(Parser)]
struct Arguments {
    /// An empty directory or s3://BUCKET/PREFIX.
    url: String,
    #[arg(long, default_value_t = 256)]
    block_count: usize,
    #[arg(long, default_value_t = 32)]
    pending_block_count: usize,
    #[arg(long, default_value_t = 10_000_000)]
    account_count: u64,
}

/// Returns the batches of the order, which first opens the accounts.
fn generate_batches(arguments: &Arguments) -> Vec<ArchivedBatch> {
    let (mut random, mut ledger) = (Xoshiro256PlusPlus::seed_from_u64(1), Ledger::default());
    let mut first_accounts = (0..arguments.account_count).step_by(OPEN_COUNT_MAX as usize);
    let (mut builder, mut payload) = (BatchBuilder::default(), Vec::new());
    let generate_batch = |index| {
        for _ in 0..BATCH_TRANSACTION_COUNT {
            // A log-uniform rank approximates a Zipf distribution with exponent 1.
            let [debit, credit] = [(); 2].map(|()| {
                AccountId((arguments.account_count as f64).powf(random.random()) as u64 - 1)
            });
            let (client_id, operation) = match first_accounts.next().map(AccountId) {
                Some(first) => {
                    let (count, owner, overdraft_limit) = (OPEN_COUNT_MAX, BANK, 100_000);
                    (
                        ClientId::OPERATOR,
                        Operation::OpenAccounts { first, count, owner, overdraft_limit },
                    )
                }
                None => (BANK, Operation::Transfer { debit, credit, amount: 100 }),
            };
            payload.clear();
            operation.encode(&random.random::<[u8; MEMO_BYTES]>(), &mut payload);
            builder.push(Transaction {
                client_id,
                id: &random.random::<[u8; 16]>(),
                payload: &payload,
            });
        }
        let first_position = Position((index * BATCH_TRANSACTION_COUNT) as u64);
        let (round, batch, mut results) =
            (Round(index as u64 + 1), builder.take_batch(), Vec::new());
        ledger.apply_batch(first_position, &batch, &mut results);
        ArchivedBatch {
            round,
            first_position,
            entry_hash: ChainHash(0),
            time: None,
            lane: None,
            batch,
            results,
        }
    };
    (0..arguments.block_count * BLOCK_BATCH_COUNT).map(generate_batch).collect()
}

fn wait_for_reply(worker: &ArchiveWorker) -> ArchiveReply {
    loop {
        match worker.take_replies().next() {
            Some(reply) => return reply,
            None => std::thread::sleep(Duration::from_millis(1)),
        }
    }
}

fn write_blocks(
    worker: &ArchiveWorker,
    batches: &[ArchivedBatch],
    pending_count_max: usize,
) -> anyhow::Result<Vec<BlockReference>> {
    let mut requests = (batches.chunks(BLOCK_BATCH_COUNT))
        .map(|batches| ArchiveRequest::WriteBlock { request_id: 0, batches: batches.to_vec() });
    let (block_count, mut blocks) = (requests.len(), Vec::new());
    requests.by_ref().take(pending_count_max).for_each(|request| worker.submit_request(request));
    while blocks.len() < block_count {
        match wait_for_reply(worker) {
            ArchiveReply::BlockWritten { result, .. } => blocks.push(result?),
            reply => bail!("unexpected reply={reply:?}"),
        }
        requests.next().into_iter().for_each(|request| worker.submit_request(request));
    }
    blocks.sort_by_key(|block| block.first_position);
    Ok(blocks)
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let batches = generate_batches(&arguments);
    let worker = ArchiveWorker::spawn(&arguments.url, CLUSTER_ID, None)?;
    let start = Instant::now();
    let mut head = None;
    for blocks in
        write_blocks(&worker, &batches, arguments.pending_block_count)?.chunks(SEGMENT_BLOCK_COUNT)
    {
        let position = blocks[blocks.len() - 1].end_position;
        let order_point =
            OrderPoint { round: Round(position.0 / BATCH_TRANSACTION_COUNT as u64), position };
        let (state_machine, end) =
            ("ledger".to_owned(), SegmentEnd { order_point, entries: Vec::new() });
        let contents =
            SegmentContents { state_machine, blocks: blocks.to_vec(), end, ..Default::default() };
        let segment = Arc::new(Segment::new(CLUSTER_ID, head.as_deref(), contents));
        worker.submit_request(ArchiveRequest::AppendSegment(segment.clone()));
        match wait_for_reply(&worker) {
            ArchiveReply::Head(result) => head = result?,
            reply => bail!("unexpected reply={reply:?}"),
        }
        ensure!(head == Some(segment), "the archive was not empty");
    }
    let seconds = start.elapsed().as_secs_f64();
    let transaction_count = batches.len() * BATCH_TRANSACTION_COUNT;
    let byte_count: usize = batches.iter().map(ArchivedBatch::get_encoded_bytes).sum();
    println!(
        "transaction_count={transaction_count} byte_count={byte_count}: {:.0} MB/s, {:.2} million tx/s",
        byte_count as f64 / seconds / 1e6,
        transaction_count as f64 / seconds / 1e6
    );
    Ok(())
}
