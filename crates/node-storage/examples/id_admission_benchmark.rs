//! Measures how many new IDs a lane node admits when its ID index is large and not cached. The commands
//! are those of a lane host, they run on the node's own thread loop, and every answer is checked.
//!
//! `cargo run --release -p lanecast-node-storage --example id_admission_benchmark -- --help`

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
use hdrhistogram::Histogram;
use lanecast_lane::{AdmissionLookup, Completion, IdCommand, execute_id_commands};
use lanecast_node_storage::DiskIdStore;
use lanecast_protocol::{
    Batch, BatchBuilder, ClientId, ClusterId, IdHasher, IdTime, LaneId, LogIndex, NodeId, Position,
    Transaction,
};
use lanecast_storage::{IdIndex, IdIndexOptions};
use rustix::fs::{Advice, fadvise};

const BATCH_RECORD_COUNT: u64 = 16;
/// A node leads one of this many of its lanes, and looks up only the IDs of those.
const MEMBER_COUNT: u64 = 3;
/// One request in this many is followed by the retry of a random earlier ID.
const RETRY_INTERVAL: u64 = 100;
/// Without a rate, this many batches are in flight.
const WINDOW_BATCH_COUNT: u64 = 256 * MEMBER_COUNT;
const ROUND_DURATION: Duration = Duration::from_millis(2);
const EVICTION_INTERVAL: Duration = Duration::from_millis(250);

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// The index, to which each run adds. All runs need the same `--lane-count` and `--ids-per-hour`.
    directory: PathBuf,
    #[arg(long)]
    filter_bytes_max: u64,
    /// A multiple of 3.
    #[arg(long, default_value_t = 6)]
    lane_count: u64,
    /// A fifth of the default gives the index the shape of one that is five times as large.
    #[arg(long, default_value_t = IdIndexOptions::default().memtable_record_count)]
    memtable_record_count: usize,
    /// Makes the IDs UUIDv7 whose time advances by an hour per this many. By default they carry no time.
    #[arg(long)]
    ids_per_hour: Option<u64>,
    #[command(subcommand)]
    mode: Mode,
}

#[derive(Subcommand)]
enum Mode {
    /// Inserts IDs as fast as possible, and completes the merges and spills.
    Load { record_count: u64 },
    /// Admits IDs, while the index's files are dropped from the page cache four times a second.
    Admit(Admission),
}

#[derive(Clone, Copy, clap::Args)]
struct Admission {
    #[arg(long, default_value_t = 30)]
    duration_s: u64,
    /// New IDs per second as a leader, beside which twice as many are inserted as a follower.
    /// Unlimited by default.
    #[arg(long)]
    rate: Option<u64>,
    /// From this second on the node also leads lane 1, as after a failover, and each second is printed.
    #[arg(long)]
    takeover_s: Option<u64>,
    /// The first seconds, which the totals leave out. The index loads its filter cache in them.
    #[arg(long, default_value_t = 0)]
    warmup_s: u64,
}

/// The answers from `start_s` on.
struct Measurement {
    start_s: f64,
    start_read_count: u64,
    latencies_us: Histogram<u64>,
}

impl Measurement {
    fn new(start_s: f64, start_read_count: u64) -> Measurement {
        let latencies_us = Histogram::new(3).expect("the precision is valid");
        Measurement { start_s, start_read_count, latencies_us }
    }

    fn print_summary(&self, end_s: f64, end_read_count: u64, is_paced: bool) {
        let id_count = (self.latencies_us.len() * BATCH_RECORD_COUNT) as f64;
        let reads_per_id = (end_read_count - self.start_read_count) as f64 / id_count;
        let (start_s, rate) = (self.start_s, id_count / (end_s - self.start_s));
        print!("{start_s:.0} to {end_s:.0} s: {rate:.0} new IDs/s, {reads_per_id:.3} reads each");
        if is_paced {
            let [p50, p99, max] = [0.5, 0.99, 1.0]
                .map(|quantile| self.latencies_us.value_at_quantile(quantile) as f64 / 1e3);
            print!("; ms from due to answered: p50 {p50:.1}, p99 {p99:.1}, max {max:.1}");
        }
        println!();
    }
}

impl Arguments {
    /// Batches count from 0 over all lanes.
    fn compute_lane(&self, batch_number: u64) -> LaneId {
        LaneId((batch_number % self.lane_count) as u16)
    }

    /// The ID with number `n` has position `n`.
    fn build_batch(&self, first_number: u64, record_count: u64) -> Batch {
        let mut batch = BatchBuilder::default();
        for number in first_number..first_number + record_count {
            let id = match self.ids_per_hour {
                Some(count) => IdTime(number * 3_600_000 / count).build_uuid(number),
                None => u128::from(number).to_be_bytes(),
            };
            batch.push(Transaction { client_id: ClientId(1), id: &id, payload: &[0; 16] });
        }
        batch.take_batch()
    }

    fn build_insert(&self, batch_number: u64) -> IdCommand {
        let first_position = Position(batch_number * BATCH_RECORD_COUNT);
        let batch = self.build_batch(first_position.0, BATCH_RECORD_COUNT).into();
        let (lane, index) = (self.compute_lane(batch_number), LogIndex(batch_number + 1));
        IdCommand::Insert { lane, index, first_position, batch, policies: Default::default() }
    }

    /// The request's ID is `first_number`, and its sequence `batch_number`.
    fn build_lookup(&self, batch_number: u64, first_number: u64, record_count: u64) -> IdCommand {
        IdCommand::AdmissionLookup(AdmissionLookup {
            relay: None,
            may_admit: true,
            held_us: 0,
            sequence: batch_number,
            gateway: NodeId(1),
            request_id: first_number,
            checksum: Default::default(),
            lanes: vec![
                self.compute_lane(first_number / BATCH_RECORD_COUNT);
                record_count as usize
            ],
            batch: self.build_batch(first_number, record_count),
        })
    }
}

fn load_records(
    arguments: &Arguments,
    mut store: DiskIdStore,
    first_batch: u64,
    record_count: u64,
) -> Result<()> {
    let (hasher, start_time) = (IdHasher::new(&[0; 16]), Instant::now());
    let part_batch_count = record_count.div_ceil(10 * BATCH_RECORD_COUNT);
    for first in (first_batch..).step_by(part_batch_count as usize).take(10) {
        for batch_number in first..first + part_batch_count {
            execute_id_commands([arguments.build_insert(batch_number)], &hasher, &mut store)?;
        }
        println!("{:.0?}: {:?}", start_time.elapsed(), store.0.get_statistics());
    }
    store.0.flush_batches()?;
    drop(store);
    let mut index = open_index(arguments, false)?;
    while index.get_background_due_time().is_some() {
        index.run_background_step()?;
    }
    println!("{:.0?}: {:?}", start_time.elapsed(), index.get_statistics());
    Ok(())
}

/// Sends each round's commands until `duration_s` has passed. `answered_end` is above the last batch whose
/// lookup has been answered.
fn send_commands(
    arguments: &Arguments,
    (first_batch, Admission { duration_s, takeover_s, .. }): (u64, Admission),
    get_due_end: impl Fn() -> u64,
    answered_end: &AtomicU64,
    sender: mpsc::Sender<Vec<IdCommand>>,
) -> Result<()> {
    let (mut inserted_end, mut sent_end, start_time) = (first_batch, first_batch, Instant::now());
    while start_time.elapsed().as_secs() < duration_s {
        let has_taken_over =
            takeover_s.is_some_and(|time_s| start_time.elapsed().as_secs() >= time_s);
        let is_led = |number: &u64| {
            number.is_multiple_of(MEMBER_COUNT)
                || has_taken_over && arguments.compute_lane(*number) == LaneId(1)
        };
        let (insert_end, due_end) = (answered_end.load(Relaxed), get_due_end());
        let mut commands: Vec<_> =
            (inserted_end..insert_end).map(|number| arguments.build_insert(number)).collect();
        for number in (sent_end..due_end).filter(is_led) {
            commands.push(arguments.build_lookup(
                number,
                number * BATCH_RECORD_COUNT,
                BATCH_RECORD_COUNT,
            ));
            if number % RETRY_INTERVAL == 0 && inserted_end > 0 {
                let old_batch = rand::random_range(0..inserted_end) / MEMBER_COUNT * MEMBER_COUNT;
                commands.push(arguments.build_lookup(number, old_batch * BATCH_RECORD_COUNT, 1));
            }
        }
        (inserted_end, sent_end) = (insert_end, due_end);
        sender.send(commands)?;
        std::thread::sleep(ROUND_DURATION);
    }
    Ok(())
}

fn admit_ids(
    arguments: &Arguments,
    store: DiskIdStore,
    first_batch: u64,
    admission: Admission,
) -> Result<()> {
    let Admission { rate, takeover_s, warmup_s, .. } = admission;
    let batches_per_s = rate.map(|rate| (rate * MEMBER_COUNT) as f64 / BATCH_RECORD_COUNT as f64);
    let (get_statistics, answered_end) = (store.0.share_statistics(), AtomicU64::new(first_batch));
    let (mut total, mut second) = (Measurement::new(0.0, 0), Measurement::new(0.0, 0));
    evict_files(&arguments.directory)?;
    let start_time = Instant::now();
    let check_completions = |completions: Vec<Completion>| {
        let now_s = start_time.elapsed().as_secs_f64();
        if now_s.floor() > second.start_s {
            let read_count = get_statistics().read_count;
            if takeover_s.is_some_and(|time_s| now_s as u64 >= time_s) {
                second.print_summary(now_s, read_count, rate.is_some());
            }
            second = Measurement::new(now_s, read_count);
            if total.start_s < warmup_s as f64 {
                total = Measurement::new(now_s, read_count);
            }
        }
        for completion in completions {
            let Completion::AdmissionLookup(reply) = completion else { continue };
            let AdmissionLookup { sequence, request_id, .. } = reply.request;
            if let [record] = reply.ids.records[..] {
                assert_eq!(record.map(|record| record.get_position()), Some(Position(request_id)));
                continue;
            }
            assert!(reply.ids.records.iter().all(Option::is_none), "batch {sequence} is not new");
            answered_end.store(sequence + 1, Relaxed);
            let due_s = batches_per_s.map_or(0.0, |rate| (sequence - first_batch) as f64 / rate);
            total.latencies_us += ((now_s - due_s) * 1e6) as u64;
            second.latencies_us += ((now_s - due_s) * 1e6) as u64;
        }
    };
    let get_due_end = || match batches_per_s {
        Some(rate) => first_batch + (start_time.elapsed().as_secs_f64() * rate) as u64,
        None => answered_end.load(Relaxed) + WINDOW_BATCH_COUNT,
    };
    std::thread::scope(|scope| {
        let ((sender, receiver), (stop_sender, stop)) = (mpsc::channel(), mpsc::channel::<()>());
        scope.spawn(move || {
            while stop.recv_timeout(EVICTION_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                evict_files(&arguments.directory).expect("the directory is readable");
            }
        });
        scope.spawn(|| {
            send_commands(arguments, (first_batch, admission), get_due_end, &answered_end, sender)
        });
        let result = store.serve_commands(&IdHasher::new(&[0; 16]), receiver, check_completions);
        drop(stop_sender);
        result
    })?;

    let statistics = get_statistics();
    total.print_summary(start_time.elapsed().as_secs_f64(), statistics.read_count, rate.is_some());
    println!("{statistics:?}");
    Ok(())
}

fn evict_files(directory: &Path) -> Result<()> {
    for entry in std::fs::read_dir(directory)? {
        // A merge may have deleted the file.
        if let Ok(file) = File::open(entry?.path()) {
            fadvise(file, 0, None, Advice::DontNeed)?;
        }
    }
    Ok(())
}

fn read_process_counter(file_name: &str, label: &str) -> Result<f64> {
    let text = std::fs::read_to_string(format!("/proc/self/{file_name}"))?;
    let value = text.lines().find_map(|line| line.strip_prefix(label)?.split_whitespace().next());
    Ok(value.with_context(|| format!("/proc/self/{file_name} has no {label}"))?.parse()?)
}

fn open_index(arguments: &Arguments, use_background_thread: bool) -> Result<IdIndex> {
    let Arguments { filter_bytes_max, memtable_record_count, .. } = *arguments;
    let mut options = IdIndexOptions {
        filter_bytes_max,
        memtable_record_count,
        use_background_thread,
        ..Default::default()
    };
    if let Mode::Load { .. } = arguments.mode {
        options.write_records_per_second_min = u32::MAX;
    }
    Ok(IdIndex::open(&arguments.directory, ClusterId([1; 16]), options)?)
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    // As in a node, freed memory stays resident.
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
    let store = DiskIdStore(open_index(&arguments, true)?);
    let lanes = (0..arguments.lane_count).map(|number| arguments.compute_lane(number));
    let first_batch = lanes.map(|lane| store.0.get_indexed_through(lane).0).max().unwrap_or(0);
    match arguments.mode {
        Mode::Load { record_count } => load_records(&arguments, store, first_batch, record_count)?,
        Mode::Admit(admission) => admit_ids(&arguments, store, first_batch, admission)?,
    }
    println!("written: {:.2} GB", read_process_counter("io", "write_bytes:")? / 1e9);
    println!("read: {:.2} GB", read_process_counter("io", "read_bytes:")? / 1e9);
    println!("peak resident memory: {:.0} MiB", read_process_counter("status", "VmHWM:")? / 1024.0);
    Ok(())
}
