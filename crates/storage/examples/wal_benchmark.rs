//! Measures the write-ahead log: nine nodes commit one group per round on one disk, then one node
//! recovers and serves a lane's history.
//!
//! Usage: `wal_benchmark DIRECTORY TRANSACTIONS_PER_ENTRY ROUND_COUNT`

use std::error::Error;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use lanecast_protocol::{
    Batch, ClientId, ClusterId, Entry, EntryId, LaneId, LogIndex, NodeId, Round, Term, Transaction,
    WalRecord,
};
use lanecast_storage::{DataDirectory, NodeIdentity, Wal, WalError};
use rand::Rng;

const WRITER_COUNT: u16 = 9;
const LANE_COUNT: usize = 21;
const ROUND_DURATION: Duration = Duration::from_millis(5);

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [parent, transaction_count, round_count] = &arguments[..] else {
        return Err("usage: wal_benchmark DIRECTORY TRANSACTIONS_PER_ENTRY ROUND_COUNT".into());
    };
    let root = tempfile::tempdir_in(parent)?;
    let directories = (0..WRITER_COUNT).map(|node| create_directory(root.path(), NodeId(node)));
    let directories = directories.collect::<Result<Vec<_>, _>>()?;
    let batch = generate_batch(transaction_count.parse()?);
    measure_writes(&directories, &batch, round_count.parse()?)?;
    measure_reads(&directories[0])
}

fn create_directory(root: &Path, node_id: NodeId) -> Result<DataDirectory, Box<dyn Error>> {
    let identity = NodeIdentity { cluster_id: ClusterId([1; 16]), node_id, layout_hash: 0 };
    let path = root.join(node_id.to_string());
    DataDirectory::initialize(&path, identity)?;
    Ok(DataDirectory::open(&path, identity)?)
}

fn generate_batch(transaction_count: usize) -> Batch {
    let mut bytes = vec![0; 250 * transaction_count];
    rand::rng().fill_bytes(&mut bytes);
    let records = bytes.chunks(250).map(|record| record.split_at(16));
    records.map(|(id, payload)| Transaction { client_id: ClientId(1), id, payload }).collect()
}

fn measure_writes(
    directories: &[DataDirectory],
    batch: &Batch,
    round_count: u32,
) -> Result<(), Box<dyn Error>> {
    let start = Instant::now() + Duration::from_millis(100);
    let results: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = (directories.iter())
            .map(|directory| {
                scope.spawn(move || write_rounds(directory, batch, start, round_count))
            })
            .collect();
        threads.into_iter().map(|thread| thread.join().expect("no writer panics")).collect()
    });
    let elapsed_s = start.elapsed().as_secs_f64();
    let mut latencies = results.into_iter().collect::<Result<Vec<_>, _>>()?.concat();
    latencies.sort();
    let [p50, p99, max] = [50, 99, 100].map(|rank| latencies[(latencies.len() - 1) * rank / 100]);
    let mut file_bytes = 0;
    for directory in directories {
        for file in directory.get_path().join("wal").read_dir()? {
            file_bytes += file?.metadata()?.len();
        }
    }
    let rate = file_bytes as f64 / 1e6 / elapsed_s;
    println!("write: {rate:.2} MB/s, sync p50={p50:.2?} p99={p99:.2?} max={max:.2?}");
    Ok(())
}

/// Returns the duration of each sync.
fn write_rounds(
    directory: &DataDirectory,
    batch: &Batch,
    start: Instant,
    round_count: u32,
) -> Result<Vec<Duration>, WalError> {
    let (mut wal, _) = Wal::open(directory, &mut |_| {})?;
    let mut previous_ids = [EntryId::default(); LANE_COUNT];
    let mut latencies = Vec::new();
    for round in 1..=round_count {
        for (lane, previous) in (0..).map(LaneId).zip(&mut previous_ids) {
            let entry =
                Entry::new(lane, Term(1), *previous, Round(round.into()), None, batch.clone());
            *previous = entry.compute_id();
            wal.append(WalRecord::Entry(entry));
        }
        thread::sleep((start + ROUND_DURATION * round).saturating_duration_since(Instant::now()));
        let sync_start = Instant::now();
        wal.sync()?;
        latencies.push(sync_start.elapsed());
    }
    Ok(latencies)
}

fn measure_reads(directory: &DataDirectory) -> Result<(), Box<dyn Error>> {
    let (mut entries, mut last) = (ReadCounter::start(), LogIndex(0));
    let (wal, reader) = Wal::open(directory, &mut |record| {
        if let WalRecord::Entry(entry) = record {
            entries.count_entry(&entry);
            last = entry.index;
        }
    })?;
    entries.print_rates("recovery");
    drop(wal);

    evict_page_cache(directory)?;
    let (mut entries, mut next) = (ReadCounter::start(), LogIndex(1));
    while next <= last {
        for entry in reader.read_entries(LaneId(0), next, last, 1 << 20)? {
            entries.count_entry(&entry);
            next = entry.index.next();
        }
    }
    entries.print_rates("uncached read of one lane");
    Ok(())
}

fn evict_page_cache(directory: &DataDirectory) -> Result<(), Box<dyn Error>> {
    for file in directory.get_path().join("wal").read_dir()? {
        let file = std::fs::File::open(file?.path())?;
        rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

struct ReadCounter {
    start: Instant,
    entry_count: usize,
    batch_bytes: usize,
}

impl ReadCounter {
    fn start() -> ReadCounter {
        ReadCounter { start: Instant::now(), entry_count: 0, batch_bytes: 0 }
    }

    fn count_entry(&mut self, entry: &Entry) {
        self.entry_count += 1;
        self.batch_bytes += entry.batch.as_bytes().len();
    }

    fn print_rates(&self, name: &str) {
        let [entries_per_s, bytes_per_s] = [self.entry_count, self.batch_bytes]
            .map(|count| count as f64 / self.start.elapsed().as_secs_f64());
        println!("{name}: {:.0} MB/s, {entries_per_s:.0} entries/s", bytes_per_s / 1e6);
    }
}
