//! Measures the CPU cost of the ID index under one node's load, and checks every answer. Linux only.
//!
//! `cargo run --release -p lanecast-storage --example id_index_benchmark -- --help`

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use hdrhistogram::Histogram;
use lanecast_protocol::{
    ClusterId, IdKey, IdLookup, IdRecord, IdTime, LaneId, LogIndex, PayloadHash, Position,
};
use lanecast_storage::{IdIndex, IdIndexOptions};
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::xxh3_128;

const LANE_COUNT: u64 = 21;
/// One lane's share of 500,000 inserts/s in a round of 2 ms.
const BATCH_RECORD_COUNT: u64 = 48;
/// A node leads a third of its lanes, and looks up only their IDs.
const LOOKUP_KEY_COUNT: u64 = BATCH_RECORD_COUNT / 3;
const RECORD_BYTES: f64 = 32.0;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const CLUSTER_ID: ClusterId = ClusterId([1; 16]);

/// The allocator of the `lanecast` binary. It uses huge pages, which matters for filter probes.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// The records that this run inserts.
    #[arg(long, default_value_t = 20_000_000)]
    record_count: u64,
    /// Ends by expiring half of the records, and measures their purge.
    #[arg(long)]
    expire_half: bool,
    /// Inserts per second; unlimited by default.
    #[arg(long)]
    rate: Option<f64>,
    /// One lookup call in this many includes the key of a random earlier insert.
    #[arg(long, default_value_t = 100)]
    retry_interval: u64,
    #[arg(long, default_value_t = IdIndexOptions::default().filter_bytes_max)]
    filter_bytes_max: u64,
    #[arg(long, default_value_t = IdIndexOptions::default().merge_fan_in)]
    merge_fan_in: usize,
}

struct Benchmark {
    index: IdIndex,
    insert_latency_ns: Histogram<u64>,
    lookup_latency_ns: Histogram<u64>,
    records: Vec<(IdKey, IdRecord)>,
    keys: Vec<IdLookup>,
    answers: Vec<Option<IdRecord>>,
}

fn compute_lane(batch_number: u64) -> LaneId {
    LaneId((batch_number % LANE_COUNT) as u16)
}

/// Half of the payload hashes have the bit that marks a UUIDv7.
fn generate_record(number: u64) -> (IdKey, IdRecord) {
    let key = xxh3_128(&number.to_le_bytes());
    (IdKey(key), IdRecord::new(Position(number), PayloadHash(!key as u64), true))
}

impl Benchmark {
    fn generate_batch(&mut self, batch_number: u64) {
        let first_number = batch_number * BATCH_RECORD_COUNT;
        self.records.clear();
        self.records.extend((0..BATCH_RECORD_COUNT).map(|i| generate_record(first_number + i)));
    }

    /// Looks up some keys of the batch, and perhaps an earlier key, and checks the answers.
    fn look_up_batch(&mut self, batch_number: u64, includes_retry: bool) -> Result<()> {
        let (lane, first_number) = (compute_lane(batch_number), batch_number * BATCH_RECORD_COUNT);
        self.keys.clear();
        self.keys.extend(
            self.records[..LOOKUP_KEY_COUNT as usize]
                .iter()
                .map(|&(key, record)| IdLookup::new(lane, (key, record.payload_hash))),
        );
        let mut expected = [None; LOOKUP_KEY_COUNT as usize];
        if includes_retry && first_number > 0 {
            let number = self.keys[0].key.0 as u64 % first_number;
            let (key, record) = generate_record(number);
            self.keys[0] = IdLookup::new(
                compute_lane(number / BATCH_RECORD_COUNT),
                (key, record.payload_hash),
            );
            expected[0] = Some(record);
        }

        self.answers.clear();
        let start = Instant::now();
        self.index.look_up(&self.keys, &mut self.answers)?;
        self.lookup_latency_ns.record(start.elapsed().as_nanos() as u64)?;
        ensure!(self.answers == expected, "wrong answer in batch {batch_number}");
        Ok(())
    }

    fn insert_batch(&mut self, batch_number: u64) -> Result<()> {
        let (lane, start) = (compute_lane(batch_number), Instant::now());
        self.index.insert_batch(lane, LogIndex(batch_number + 1), &self.records)?;
        Ok(self.insert_latency_ns.record(start.elapsed().as_nanos() as u64)?)
    }

    fn run_batches(&mut self, arguments: &Arguments) -> Result<()> {
        let start = Instant::now();
        for batch_number in 0..arguments.record_count.div_ceil(BATCH_RECORD_COUNT) {
            if let Some(rate) = arguments.rate.filter(|_| batch_number % LANE_COUNT == 0) {
                let due =
                    Duration::from_secs_f64((batch_number * BATCH_RECORD_COUNT) as f64 / rate);
                std::thread::sleep(due.saturating_sub(start.elapsed()));
            }
            self.generate_batch(batch_number);
            self.look_up_batch(batch_number, batch_number % arguments.retry_interval == 0)?;
            self.insert_batch(batch_number)?;
        }
        Ok(())
    }
}

fn read_cpu_seconds(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn read_process_counter(file_name: &str, label: &str) -> Result<f64> {
    let text = std::fs::read_to_string(format!("/proc/self/{file_name}"))?;
    let value = text.lines().find_map(|line| line.strip_prefix(label)?.split_whitespace().next());
    Ok(value.with_context(|| format!("/proc/self/{file_name} has no {label}"))?.parse()?)
}

fn print_latency(name: &str, latency_ns: &Histogram<u64>, key_count: u64) {
    let [p50, p99, p999, p9999, max] = [0.5, 0.99, 0.999, 0.9999, 1.0]
        .map(|quantile| latency_ns.value_at_quantile(quantile) as f64 / 1e3);
    println!(
        "{name}: {:.0} ns per key; us per call of {key_count}: p50 {p50:.1}, p99 {p99:.1}, \
         p99.9 {p999:.0}, p99.99 {p9999:.0}, max {max:.0}",
        latency_ns.mean() / key_count as f64,
    );
}

fn measure_run(benchmark: &mut Benchmark, arguments: &Arguments) -> Result<()> {
    let clocks = [ClockId::ProcessCPUTime, ClockId::ThreadCPUTime];
    let (start, start_seconds) = (Instant::now(), clocks.map(read_cpu_seconds));
    benchmark.run_batches(arguments)?;
    let record_count = arguments.record_count as f64;
    let [total_ns, owner_ns] = [0, 1]
        .map(|index| (read_cpu_seconds(clocks[index]) - start_seconds[index]) * 1e9 / record_count);
    println!("{:.0} inserts/s", record_count / start.elapsed().as_secs_f64());
    println!("CPU per insert: {total_ns:.0} ns, of which {owner_ns:.0} in the calling thread");
    print_latency("insert_batch", &benchmark.insert_latency_ns, BATCH_RECORD_COUNT);
    print_latency("lookup", &benchmark.lookup_latency_ns, LOOKUP_KEY_COUNT);
    benchmark.index.flush_batches()?;
    let written_bytes = read_process_counter("io", "write_bytes:")?;
    println!("write amplification: {:.2}", written_bytes / (record_count * RECORD_BYTES));
    println!("peak resident memory: {:.0} MiB", read_process_counter("status", "VmHWM:")? / 1024.0);
    println!("{:?}", benchmark.index.get_statistics());
    Ok(())
}

fn measure_purge(index: &mut IdIndex, directory: &Path) -> Result<()> {
    let measure_disk_mib = || {
        let entries = std::fs::read_dir(directory)?.flatten();
        let lengths = entries.filter_map(|entry| Some(entry.metadata().ok()?.len()));
        anyhow::Ok(lengths.sum::<u64>() >> 20)
    };
    let record_count = index.get_statistics().durable_record_count;
    println!("before the purge: {} MiB on disk", measure_disk_mib()?);
    let (start, start_seconds) = (Instant::now(), read_cpu_seconds(ClockId::ProcessCPUTime));
    (0..LANE_COUNT).for_each(|lane| index.expire_records(compute_lane(lane), IdTime(u64::MAX)));
    // The share of marked records is only close to a half.
    while index.get_statistics().durable_record_count > record_count / 2 + 2 * record_count.isqrt()
    {
        index.flush_batches()?;
        std::thread::sleep(POLL_INTERVAL);
    }
    let cpu_seconds = read_cpu_seconds(ClockId::ProcessCPUTime) - start_seconds;
    println!("purged in {:.1?} with {cpu_seconds:.2} s of CPU", start.elapsed());
    println!("after the purge: {} MiB on disk, {:?}", measure_disk_mib()?, index.get_statistics());
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let temporary_directory = tempfile::tempdir_in(".")?;
    let directory = temporary_directory.path();
    let options = IdIndexOptions {
        filter_bytes_max: arguments.filter_bytes_max,
        merge_fan_in: arguments.merge_fan_in,
        ..IdIndexOptions::default()
    };
    let mut benchmark = Benchmark {
        index: IdIndex::open(directory, CLUSTER_ID, options)?,
        insert_latency_ns: Histogram::new(3)?,
        lookup_latency_ns: Histogram::new(3)?,
        records: Vec::new(),
        keys: Vec::new(),
        answers: Vec::new(),
    };
    measure_run(&mut benchmark, &arguments)?;
    if arguments.expire_half {
        measure_purge(&mut benchmark.index, directory)?;
    }
    Ok(())
}
