//! Measures the streaming check of one part on a synthetic order, without a cluster.
//!
//! Usage: `measure_stream_check TRANSACTION_COUNT PART_COUNT`. The part's postings are real records
//! of 250 bytes; the other parts repeat their bytes. Generating the order is not timed.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lanecast_checker::{ClientCalls, StreamChecker};
use lanecast_client::Event;
use lanecast_protocol::{Position, SubmitStatus};
use lanecast_testbed::bench::distributed::BankCalls;
use lanecast_testbed::cluster::ResourceUsage;
use lanecast_testbed::load::{
    AttemptKind, AttemptRecord, BankLog, PostingGenerator, TransactionBuffer, record_event,
};
use lanecast_testbed::workload::Workload;

const BANK_COUNT: u64 = 100;
const DURATION_US: u64 = 600_000_000;

fn main() -> Result<()> {
    let parse_argument = |index| std::env::args().nth(index)?.parse::<u64>().ok();
    let (transaction_count, part_count) = parse_argument(1)
        .zip(parse_argument(2))
        .context("expected TRANSACTION_COUNT PART_COUNT")?;
    let workload = Workload::from_toml("seed = 1\nphases = [{ duration_s = 1, rate = 1 }]")?;
    let sequence_count = transaction_count / part_count / BANK_COUNT;
    let compute_position = |bank, sequence| (sequence * BANK_COUNT + bank) * part_count;
    let build_log = |bank| {
        let generator = PostingGenerator::new(&workload, bank as u32);
        let mut records = Vec::with_capacity(sequence_count as usize);
        for tag in 0..sequence_count {
            let position = compute_position(bank, tag);
            let time = (position * DURATION_US / transaction_count) as u32;
            let record = records.push_mut(AttemptRecord::new(tag as u32, AttemptKind::First, time));
            record.mark_sent(time);
            let status = SubmitStatus::Ordered(Position(position));
            record_event(&mut records, Event::Status { tag, status }, time + 50_000);
        }
        BankLog { generator, region_index: 0, records }
    };
    let logs: Vec<BankLog> = (0..BANK_COUNT).map(build_log).collect();

    let start = Instant::now();
    let banks: Vec<_> = logs.iter().map(|log| BankCalls { log, load_start: 0 }).collect();
    let clients: Vec<&dyn ClientCalls> = banks.iter().map(|calls| calls as _).collect();
    let mut checker = StreamChecker::new(&clients);
    let (index_time, mut check_time) = (start.elapsed(), Duration::ZERO);
    let mut postings = vec![TransactionBuffer::default(); logs.len()];
    for sequence in 0..sequence_count {
        for (log, posting) in logs.iter().zip(&mut postings) {
            log.generator.write_posting(sequence as u32, AttemptKind::First, posting);
        }
        let start = Instant::now();
        for (bank, TransactionBuffer { id, payload }) in (0..).zip(&postings) {
            for part in 0..part_count {
                let (position, client_id) =
                    (compute_position(bank, sequence) + part, part * BANK_COUNT + bank + 1);
                checker.check_transaction(position, client_id as u32, id, payload, 0);
            }
        }
        check_time += start.elapsed();
    }
    let findings = checker.finish_check();
    ensure!(findings.violations.is_empty(), "{:?}", findings.violations);
    let peak_rss_mib = ResourceUsage::read(std::process::id()).peak_rss_kib / 1024;
    println!(
        "{} transactions: index {index_time:.1?}, check {check_time:.1?}, peak RSS {peak_rss_mib} MiB",
        findings.end_position
    );
    Ok(())
}
