//! Measures compression of batches of generated postings.
//!
//! `cargo run --release -p lanecast-testbed --example measure_compression`

use anyhow::{Result, ensure};
use lanecast_protocol::{Batch, BatchBuilder, Transaction};
use lanecast_testbed::load::{
    AttemptKind, PostingGenerator, TransactionBuffer, compute_bank_shares,
};
use lanecast_testbed::workload::Workload;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rustix::time::{ClockId, clock_gettime};

const BATCH_COUNT: usize = 1000;
/// One of 64 lanes in a round of 8 ms at 1.5 million transactions per second.
const BATCH_TRANSACTION_COUNT: usize = 188;
const TRANSACTION_COUNT: f64 = (BATCH_COUNT * BATCH_TRANSACTION_COUNT) as f64;
const BUFFER_BYTES: usize = 64 << 10;

type Transform = Box<dyn FnMut(&[u8], &mut [u8]) -> Result<usize>>;

fn generate_batches(memo: &str) -> Result<Vec<Batch>> {
    let workload = Workload::from_toml(&format!(
        "seed = 2\nphases = [{{ duration_s = 1, rate = 1 }}]\n\
         [traffic]\naccount_count = 10000000\nmemo = '{memo}'"
    ))?;
    // A lane serves the banks of one region.
    let shares = WeightedIndex::new(compute_bank_shares(&workload).into_iter().step_by(3))?;
    let banks = Vec::from_iter((0..300).map(|index| PostingGenerator::new(&workload, 3 * index)));
    let (mut random, mut sequence) = (Xoshiro256PlusPlus::seed_from_u64(1), 0);
    let (mut builder, mut buffer) = (BatchBuilder::default(), TransactionBuffer::default());
    let generate_batch = |_| {
        for _ in 0..BATCH_TRANSACTION_COUNT {
            let bank = &banks[random.sample(&shares)];
            sequence += 1;
            bank.write_posting(sequence, AttemptKind::First, &mut buffer);
            let TransactionBuffer { id, payload } = &buffer;
            builder.push(Transaction { client_id: bank.get_client_id(), id, payload });
        }
        builder.take_batch()
    };
    Ok((0..BATCH_COUNT).map(generate_batch).collect())
}

/// Returns the process's CPU time per transaction in `function`.
fn measure_cpu_ns(function: impl FnOnce() -> Result<()>) -> Result<f64> {
    let start = clock_gettime(ClockId::ProcessCPUTime);
    function()?;
    let time = clock_gettime(ClockId::ProcessCPUTime) - start;
    Ok((time.tv_sec as f64 * 1e9 + time.tv_nsec as f64) / TRANSACTION_COUNT)
}

fn build_codecs() -> Result<Vec<(String, Transform, Transform)>> {
    let mut codecs: Vec<(String, Transform, Transform)> = vec![(
        "lz4_flex".to_owned(),
        Box::new(|input, output| Ok(lz4_flex::block::compress_into(input, output)?)),
        Box::new(|input, output| Ok(lz4_flex::block::decompress_into(input, output)?)),
    )];
    use zstd::zstd_safe::CParameter::{HashLog, MinMatch};
    for (level, hash_log, min_match) in [
        (-5, 0, 0),
        (-1, 0, 0),
        (1, 0, 0),
        (1, 10, 7),
        (1, 12, 7),
        (1, 8, 7),
        (1, 6, 7),
        (1, 12, 4),
        (2, 0, 0),
        (3, 0, 0),
    ] {
        let mut compressor = zstd::bulk::Compressor::new(level)?;
        compressor.set_parameter(HashLog(hash_log))?;
        compressor.set_parameter(MinMatch(min_match))?;
        let mut decompressor = zstd::bulk::Decompressor::new()?;
        codecs.push((
            format!("zstd {level}, hash_log={hash_log}, min_match={min_match}"),
            Box::new(move |input, output| Ok(compressor.compress_to_buffer(input, output)?)),
            Box::new(move |input, output| Ok(decompressor.decompress_to_buffer(input, output)?)),
        ));
    }
    Ok(codecs)
}

fn measure_codecs(memo: &str, batches: &[Batch]) -> Result<()> {
    let inputs = Vec::from_iter(batches.iter().map(|batch| batch.as_bytes().to_vec()));
    let count_bytes = |items: &[Vec<u8>]| items.concat().len() as f64 / TRANSACTION_COUNT;
    let mut buffer = vec![0; BUFFER_BYTES];
    for (name, mut compress, mut decompress) in build_codecs()? {
        let mut outputs = Vec::new();
        for input in &inputs {
            let length = compress(input, &mut buffer)?;
            let output = buffer[..length].to_vec();
            let length = decompress(&output, &mut buffer)?;
            ensure!(buffer[..length] == input[..], "{name} changed a batch");
            outputs.push(output);
        }
        let mut measure_transform = |transform: &mut Transform, items: &[Vec<u8>]| {
            measure_cpu_ns(|| {
                items.iter().try_for_each(|item| transform(item, &mut buffer).map(drop))
            })
        };
        let compress_ns = measure_transform(&mut compress, &inputs)?;
        let decompress_ns = measure_transform(&mut decompress, &outputs)?;
        println!(
            "{memo}, {name}: {:.1} to {:.1} bytes, compress {compress_ns:.0} ns, decompress {decompress_ns:.0} ns",
            count_bytes(&inputs),
            count_bytes(&outputs)
        );
    }
    Ok(())
}

fn main() -> Result<()> {
    for memo in ["random", "text"] {
        let batches = generate_batches(memo)?;
        measure_codecs(memo, &batches)?;
    }
    Ok(())
}
