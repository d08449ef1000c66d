//! Measures column layouts and content hashes on generated postings; see `journal/columns.md`.
//!
//! `cargo run --release -p lanecast-testbed --example measure_columns`

use std::hint::black_box;

use anyhow::{Result, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use crc_fast::{CrcAlgorithm, checksum};
use lanecast_ledger::{Ledger, PAYLOAD_SPLIT};
use lanecast_protocol::*;
use lanecast_testbed::load::{
    AccountLayout, AttemptKind, PostingGenerator, TransactionBuffer, compute_bank_shares,
};
use lanecast_testbed::workload::Workload;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rustix::time::{ClockId, clock_gettime};

const TRANSACTION_COUNT: usize = 376_000;
const COLUMN_HEADER_BYTES: usize = 64;

fn generate_batches(workload: &Workload, batch_count: usize) -> Result<Vec<Batch>> {
    // A lane serves the banks of one region.
    let shares = WeightedIndex::new(compute_bank_shares(workload).into_iter().step_by(3))?;
    let banks = Vec::from_iter((0..300).map(|index| PostingGenerator::new(workload, 3 * index)));
    let (mut random, mut sequence) = (Xoshiro256PlusPlus::seed_from_u64(1), 0);
    let (mut builder, mut buffer) = (BatchBuilder::default(), TransactionBuffer::default());
    let generate_batch = |_| {
        for _ in 0..TRANSACTION_COUNT / batch_count {
            let bank = &banks[random.sample(&shares)];
            sequence += 1;
            bank.write_posting(sequence, AttemptKind::First, &mut buffer);
            let TransactionBuffer { id, payload } = &buffer;
            builder.push(Transaction { client_id: bank.get_client_id(), id, payload });
        }
        builder.take_batch()
    };
    Ok((0..batch_count).map(generate_batch).collect())
}

/// Returns the operations, the IDs and the memos of an entry whose columns are not compressed.
fn slice_columns(entry: &Entry) -> [&[u8]; 3] {
    let bytes = entry.batch.as_bytes();
    let read_length = |index: usize| {
        u32::from_le_bytes(bytes[16 * (index + 1)..][..4].try_into().unwrap()) as usize
    };
    let ids_start = COLUMN_HEADER_BYTES + read_length(0);
    let memos_start = ids_start + read_length(1);
    [&bytes[COLUMN_HEADER_BYTES..ids_start], &bytes[ids_start..memos_start], &bytes[memos_start..]]
}

fn build_entry(batch: impl Into<StoredBatch>) -> Entry {
    Entry::new(LaneId(0), Term(1), EntryId::default(), Round(1), None, batch)
}

/// Returns the whole transactions of an encoded entry, and any operation column.
fn receive_entry(frame: &Bytes) -> (Batch, Option<OperationColumn>) {
    let Ok(WalRecord::Entry(entry)) = decode_message(frame) else { panic!("frame is no entry") };
    assert!(entry.has_valid_content());
    entry.batch.to_batch_and_operations()
}

fn receive_operations(partial: &Entry) -> OperationColumn {
    let selection = PAYLOAD_SPLIT.select_operations();
    assert!(partial.has_valid_columns(selection));
    partial.batch.decode_columns(selection).expect("the split is the ledger's").1
}

/// Returns this thread's CPU time per transaction in `function`.
fn measure_cpu_ns(function: impl FnOnce()) -> f64 {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    function();
    let time = clock_gettime(ClockId::ThreadCPUTime) - start;
    (time.tv_sec as f64 * 1e9 + time.tv_nsec as f64) / TRANSACTION_COUNT as f64
}

/// Prints the range of three runs. A node works on a batch that it has just received, so a run
/// repeats a few `items`, which stay in the CPU cache.
fn print_cost<T, R>(name: &str, items: &[T], mut function: impl FnMut(&T) -> R) {
    let cached_items = || items[..items.len() / 250].iter().cycle().take(items.len());
    let mut times = [(); 3]
        .map(|()| measure_cpu_ns(|| cached_items().for_each(|x| drop(black_box(function(x))))));
    times.sort_by(f64::total_cmp);
    println!("  {name}: {:.1} to {:.1} ns", times[0], times[2]);
}

fn measure_bytes(name: &str, inputs: &[&[u8]]) -> Result<()> {
    let mut compressor = zstd::bulk::Compressor::new(1)?;
    let mut decompressor = zstd::bulk::Decompressor::new()?;
    let frames: Vec<_> = inputs.iter().map(|x| compressor.compress(x)).collect::<Result<_, _>>()?;
    let [plain_bytes, compressed_bytes] = [inputs.concat().len(), frames.concat().len()]
        .map(|byte_count| byte_count as f64 / TRANSACTION_COUNT as f64);
    println!(" {name}: {plain_bytes:.1} bytes, compressed {compressed_bytes:.1}");
    let mut buffer = vec![0; 1 << 20];
    print_cost("compress", inputs, |x| compressor.compress_to_buffer(x, &mut buffer[..]));
    print_cost("decompress", &frames, |x| decompressor.decompress_to_buffer(x, &mut buffer[..]));
    print_cost("CRC-64", inputs, |x| checksum(CrcAlgorithm::Crc64Nvme, x));
    print_cost("BLAKE3", inputs, |x| blake3::hash(x));
    print_cost("SHA-256", inputs, |x| digest(&SHA256, x));
    Ok(())
}

/// Passes `frames` to `apply` three times, with one ledger. Returns its digest.
fn measure_apply<T>(
    name: &str,
    workload: &Workload,
    frames: &[T],
    apply: impl Fn(&mut Ledger, &T, &mut Vec<ResultCode>),
) -> StateDigest {
    let (mut ledger, mut results) = (Ledger::default(), Vec::new());
    for opening in AccountLayout::new(&workload.traffic).build_openings() {
        let mut payload = Vec::new();
        opening.encode(&[], &mut payload);
        let transaction = Transaction { client_id: ClientId::OPERATOR, id: b"", payload: &payload };
        ledger.apply_batch(Position(0), &Batch::from_iter([transaction]), &mut results);
    }
    let times = [(); 3].map(|()| {
        results.clear();
        measure_cpu_ns(|| frames.iter().for_each(|frame| apply(&mut ledger, frame, &mut results)))
    });
    let posted_count = results.iter().filter(|result| result.0 == 0).count();
    println!(" verify and apply {name}: {times:.1?} ns, posted_count={posted_count}");
    ledger.compute_digest()
}

fn compare_replicas(workload: &Workload, batches: &[Batch], entries: &[Entry]) -> Result<()> {
    let encode_entry = |entry| Bytes::from(encode_to_vec(WalRecord::Entry(entry)));
    let frames = Vec::from_iter(batches.iter().cloned().map(build_entry).map(encode_entry));
    let rows_digest = measure_apply("whole rows", workload, &frames, |ledger, frame, results| {
        ledger.apply_batch(Position(0), &receive_entry(frame).0, results);
    });
    let frames = Vec::from_iter(entries.iter().cloned().map(encode_entry));
    let joined_digest =
        measure_apply("joined columns", workload, &frames, |ledger, frame, results| {
            let (batch, operations) = receive_entry(frame);
            apply_declared_columns(ledger, Position(0), &batch, operations.as_ref(), results);
        });
    let selection = PAYLOAD_SPLIT.select_operations();
    let partial_entries = Vec::from_iter(entries.iter().map(|entry| {
        let bytes = Bytes::copy_from_slice(entry.batch.select_columns(selection).as_bytes());
        build_entry(StoredBatch::from_bytes(bytes, BatchFormat::Partial).expect("it is intact"))
    }));
    let partial_digest =
        measure_apply("operations", workload, &partial_entries, |ledger, entry, results| {
            ledger.apply_batch(Position(0), receive_operations(entry).as_records(), results);
        });
    ensure!([joined_digest, partial_digest] == [rows_digest; 2], "the ledgers' digests differ");
    Ok(())
}

fn main() -> Result<()> {
    // 188 transactions are one of 64 lanes in a round of 8 ms at 1.5 million per second.
    for (memo, batch_transaction_count) in [("random", 188), ("text", 188), ("text", 25)] {
        println!("memo={memo}, batch_transaction_count={batch_transaction_count}");
        let workload = Workload::from_toml(&format!(
            "seed = 2\nphases = [{{ duration_s = 1, rate = 1 }}]\n\
             [traffic]\naccount_count = 10000000\nmemo = '{memo}'"
        ))?;
        let batches = generate_batches(&workload, TRANSACTION_COUNT / batch_transaction_count)?;
        let split_batch = |batch: &Batch| StoredBatch::split(batch, PAYLOAD_SPLIT, usize::MAX);
        let entries = Vec::from_iter(batches.iter().map(split_batch).map(build_entry));
        print_cost("split, checksums and round trip", &batches, split_batch);
        print_cost("join", &entries, |entry| entry.batch.to_batch());
        measure_bytes("rows", &Vec::from_iter(batches.iter().map(|x| &x.as_bytes()[..])))?;
        for (index, name) in ["operations", "IDs", "memos"].into_iter().enumerate() {
            measure_bytes(name, &Vec::from_iter(entries.iter().map(|x| slice_columns(x)[index])))?;
        }
        compare_replicas(&workload, &batches, &entries)?;
    }
    Ok(())
}
