//! A reference model of the log, a record generator, and functions that open logs.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use lanecast_protocol::{
    Batch, ClientId, ClusterId, Entry, EntryId, LaneId, LogIndex, NodeId, OrderPoint, Position,
    Progress, Round, Term, Transaction, WalRecord,
};
use lanecast_storage::disk::MemoryDisk;
use lanecast_storage::{DataDirectory, NodeIdentity, Wal, WalError, WalOptions, WalReader};
use rand::rngs::StdRng;
use rand::{Rng, RngExt};

pub const IDENTITY: NodeIdentity =
    NodeIdentity { cluster_id: ClusterId([0xc1; 16]), node_id: NodeId(3), layout_hash: u64::MAX };
pub const LANE_COUNT: u16 = 3;
pub const DATA_PATH: &str = "/data";
pub const SMALL_SEGMENTS: WalOptions = WalOptions {
    segment_bytes: 12 << 10,
    segment_entry_count: 40,
    sparse_segment_bytes: 12 << 10,
    use_background_thread: false,
};

pub struct OpenLog {
    pub wal: Wal,
    pub reader: WalReader,
    pub replayed: Vec<WalRecord>,
}

impl OpenLog {
    pub fn open(directory: &DataDirectory, options: WalOptions) -> Result<OpenLog, WalError> {
        let mut replayed = Vec::new();
        let (wal, reader) =
            Wal::open_with_options(directory, options, &mut |record| replayed.push(record))?;
        Ok(OpenLog { wal, reader, replayed })
    }

    pub fn commit_records(&mut self, records: &[WalRecord]) -> Result<(), WalError> {
        records.iter().for_each(|record| self.wal.append(record.clone()));
        self.wal.sync()
    }
}

pub fn create_memory_directory() -> (MemoryDisk, DataDirectory) {
    let (disk, path) = (MemoryDisk::default(), Path::new(DATA_PATH));
    DataDirectory::initialize_on_disk(Arc::new(disk.clone()), path, IDENTITY, 0xd1).unwrap();
    let directory = DataDirectory::open_on_disk(Arc::new(disk.clone()), path, IDENTITY).unwrap();
    (disk, directory)
}

pub fn create_real_directory(path: &Path) -> DataDirectory {
    DataDirectory::initialize(path, IDENTITY).unwrap();
    DataDirectory::open(path, IDENTITY).unwrap()
}

pub fn get_segment_path(directory: &DataDirectory, sequence: usize) -> PathBuf {
    directory.get_path().join(format!("wal/{sequence:012}.wal"))
}

pub fn build_batch(payload: &[u8], transaction_count: usize) -> Batch {
    let transaction = Transaction { client_id: ClientId(1), id: b"id", payload };
    std::iter::repeat_n(transaction, transaction_count).collect()
}

/// The records written so far, and the log of each lane that results from them.
#[derive(Clone, Default)]
pub struct Model {
    pub records: Vec<WalRecord>,
    pub logs: [Vec<Entry>; LANE_COUNT as usize],
    /// The entries of each lane that no generated record replaces.
    pub committed_counts: [usize; LANE_COUNT as usize],
}

impl Model {
    pub fn apply_record(&mut self, record: WalRecord) -> WalRecord {
        if let WalRecord::Entry(entry) = &record {
            let log = &mut self.logs[entry.lane.to_index()];
            log.truncate(entry.index.0 as usize - 1);
            log.push(entry.clone());
        }
        self.records.push(record.clone());
        record
    }

    /// Appends the entry of the next round to `lane`: a skip if `batch` is empty.
    pub fn append_entry(&mut self, lane: LaneId, batch: Batch) -> WalRecord {
        let (previous, term, round) = get_log_end(&self.logs[lane.to_index()]);
        let entry = Entry::new(lane, term, previous, Round(round.0 + 1), None, batch);
        self.apply_record(WalRecord::Entry(entry))
    }

    /// Applies and returns 1 to 11 random records of every kind.
    pub fn generate_group(&mut self, rng: &mut StdRng) -> Vec<WalRecord> {
        (0..rng.random_range(1..12)).map(|_| self.generate_record(rng)).collect()
    }

    /// Checks random reads, and one of each whole lane, against the model.
    pub fn assert_reads_match(&self, reader: &WalReader, rng: &mut StdRng) {
        for (lane, log) in (0..).map(LaneId).zip(&self.logs) {
            let read = |first: usize, last: usize, bytes_max| {
                reader.read_entries(lane, LogIndex(first as u64), LogIndex(last as u64), bytes_max)
            };
            let past_end = read(log.len() + 1, usize::MAX, usize::MAX);
            assert!(matches!(past_end, Err(WalError::OutOfRange { .. })), "{past_end:?}");
            if log.is_empty() {
                continue;
            }
            assert_eq!(read(1, usize::MAX, usize::MAX).unwrap(), *log);
            let first = rng.random_range(1..=log.len());
            let last = rng.random_range(first..=log.len());
            let bytes_max = rng.random_range(0..6000);
            let mut total_bytes = 0;
            let fitting_entries = log[first - 1..last].iter().take_while(|entry| {
                total_bytes += entry.estimate_bytes();
                total_bytes <= bytes_max
            });
            let expected = &log[first - 1..][..fitting_entries.count().max(1)];
            assert_eq!(read(first, last, bytes_max).unwrap(), expected);
        }
    }

    fn generate_record(&mut self, rng: &mut StdRng) -> WalRecord {
        let lane = LaneId(rng.random_range(0..LANE_COUNT));
        let log = &self.logs[lane.to_index()];
        let mut payload = vec![0; rng.random_range(0..2000)];
        match rng.random_range(0..20) {
            0 => self.apply_record(WalRecord::Term { lane, term: Term(rng.random()) }),
            1 => {
                let kept_count = log.len().saturating_sub(rng.random_range(0..30));
                let kept_count = kept_count.max(self.committed_counts[lane.to_index()]);
                let (previous, term, round) = get_log_end(&log[..kept_count]);
                let term = term.advance_to_owner(NodeId(rng.random()));
                let entry = Entry::new(lane, term, previous, round, None, Batch::default());
                self.apply_record(WalRecord::Entry(entry))
            }
            2 => {
                let (previous, term, round) = get_log_end(log);
                let progress = Progress {
                    commit_index: previous.index,
                    order_point: OrderPoint { round, position: Position(rng.random()) },
                    low_watermark: OrderPoint::default(),
                    positions: vec![(previous.index, Position(rng.random()))],
                    id_expiry: Default::default(),
                };
                let entry =
                    Entry::new(lane, term, previous, round, Some(progress), Batch::default());
                self.apply_record(WalRecord::Entry(entry))
            }
            // Skips over several rounds, as in an idle cluster. The last step is too long to imply.
            10..15 => {
                let (previous, term, round) = get_log_end(log);
                let round = Round(round.0 + [3, 3, 3, 128, 129][rng.random_range(0..5)]);
                let entry = Entry::new(lane, term, previous, round, None, Batch::default());
                self.apply_record(WalRecord::Entry(entry))
            }
            // Sectors of zeros must not be mistaken for sectors that were lost.
            3..5 => self.append_entry(lane, build_batch(&payload, 1)),
            5..10 => {
                rng.fill_bytes(&mut payload);
                self.append_entry(lane, build_batch(&payload, 1))
            }
            _ => self.append_entry(lane, Batch::default()),
        }
    }
}

fn get_log_end(log: &[Entry]) -> (EntryId, Term, Round) {
    log.last().map_or_else(Default::default, |entry| (entry.compute_id(), entry.term, entry.round))
}
