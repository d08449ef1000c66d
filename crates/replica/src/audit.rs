//! The trace and history files, from which a checker can audit every applied transaction.
//!
//! Each file gets one write per apply pass, before the results of that pass are published. The
//! files are not synced, and a killed replica may leave a partial last block or line.
//!
//! An apply-only replica lacks IDs or memos, so its trace has only results, and it writes no history. One
//! with a shard also writes the records of that shard's batches, to a companion `.shard` of the trace.
//!
//! A restore starts new files. Each file that continues a snapshot has a companion `.start` with its
//! first position and the time of the restore, which covers a replica that applies nothing more.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use lanecast_protocol::{
    NodeConfig, Position, ResultCode, StoredBatch, TailShard, Timestamp, Transaction,
};
use twox_hash::XxHash3_64;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{ReplicaError, ReplicaOptions};
use lanecast_replica_core::AppliedBatch;

const TRACE_HEADER_BYTES: usize = 20;
const TRACE_RECORD_BYTES: usize = 16;
/// Set in the last byte of a header that is followed by the hash of its records.
const HASHED_BLOCK_FLAG: u8 = 0x80;
/// Set in the last byte of a header that is followed by the number of its rejections, and by those.
const RESULT_BLOCK_FLAG: u8 = 0x40;
const RESULT_HEADER_BYTES: usize = TRACE_HEADER_BYTES + 4;
const REJECTION_BYTES: usize = 6;
const HISTORY_HEADER: &str = "position,client_id,transaction_id,payload_hash,result,applied_us\n";

/// A new file and the bytes of its next write.
struct AuditFile {
    path: PathBuf,
    file: File,
    buffer: Vec<u8>,
}

impl AuditFile {
    /// Creates `directory/PREFIX-N.EXTENSION` with the first unused N.
    fn create(directory: &Path, prefix: &str, extension: &str) -> Result<AuditFile, ReplicaError> {
        fs::create_dir_all(directory).map_err(ReplicaError::wrap_file_error(directory))?;
        let mut number = 0;
        loop {
            let path = directory.join(format!("{prefix}-{number}.{extension}"));
            match File::create_new(&path) {
                Ok(file) => return Ok(AuditFile { path, file, buffer: Vec::new() }),
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => number += 1,
                Err(source) => return Err(ReplicaError::File { path, source }),
            }
        }
    }

    /// Creates the file whose name differs from this one's only in `extension`.
    fn create_companion(&self, extension: &str) -> Result<AuditFile, ReplicaError> {
        let path = self.path.with_extension(extension);
        let file = File::create(&path).map_err(ReplicaError::wrap_file_error(&path))?;
        Ok(AuditFile { path, file, buffer: Vec::new() })
    }

    fn write_buffer(&mut self) -> Result<(), ReplicaError> {
        self.file.write_all(&self.buffer).map_err(ReplicaError::wrap_file_error(&self.path))?;
        self.buffer.clear();
        Ok(())
    }
}

pub(crate) struct AuditLog {
    trace: Option<AuditFile>,
    shard_trace: Option<(TailShard, AuditFile)>,
    is_trace_hashed: bool,
    is_apply_only: bool,
    /// Whether any batch of the trace had them.
    has_compressed_memos: bool,
    history: Option<AuditFile>,
    get_result_name: fn(ResultCode) -> &'static str,
}

impl AuditLog {
    /// Creates the files that `options` asks for, for the replica of `node`.
    pub fn create(node: &NodeConfig, options: &ReplicaOptions) -> Result<AuditLog, ReplicaError> {
        let (name, is_apply_only) = (&node.name, node.apply_only);
        let history_directory = options.history_directory.clone().filter(|_| !is_apply_only);
        if history_directory != options.history_directory {
            tracing::warn!(
                "a replica with apply_only = true lacks memos, and writes no history file"
            );
        }
        let create_file = |directory: &Option<PathBuf>, kind, extension| {
            (directory.as_deref())
                .map(|directory| AuditFile::create(directory, &format!("{kind}-{name}"), extension))
                .transpose()
        };
        let trace = create_file(&options.trace_directory, "trace", "bin")?;
        let mut history = create_file(&history_directory, "applied", "csv")?;
        if let Some(history) = &mut history {
            history.buffer.extend(HISTORY_HEADER.as_bytes());
            history.write_buffer()?;
        }
        let ReplicaOptions { is_trace_hashed, get_result_name, .. } = *options;
        let shard_trace = (node.tail_shard.zip(trace.as_ref()).filter(|_| !is_trace_hashed))
            .map(|(shard, trace)| trace.create_companion("shard").map(|file| (shard, file)))
            .transpose()?;
        let is_trace_hashed = is_trace_hashed && !is_apply_only;
        Ok(AuditLog {
            trace,
            shard_trace,
            is_trace_hashed,
            is_apply_only,
            has_compressed_memos: false,
            history,
            get_result_name,
        })
    }

    /// Records that the new files continue a snapshot at `position`.
    pub fn record_start(&self, position: Position, now: Timestamp) -> Result<(), ReplicaError> {
        for file in self.trace.iter().chain(&self.history) {
            let path = file.path.with_extension("start");
            fs::write(&path, format!("{position} {}\n", now.0))
                .map_err(ReplicaError::wrap_file_error(&path))?;
        }
        Ok(())
    }

    /// The trace reads plain columns in place. Compressed memos are left to the threads that join batches.
    pub fn needs_joined_batches(&self) -> bool {
        self.history.is_some() || self.has_compressed_memos
    }

    /// Buffers the records of `applied`, which must follow the previous batch.
    pub fn record_batch(&mut self, applied: AppliedBatch<'_>, read_clock: impl Fn() -> Timestamp) {
        if let Some(trace) = &mut self.trace {
            self.has_compressed_memos |=
                applied.unjoined.is_some_and(StoredBatch::has_compressed_memos);
            match self.is_apply_only {
                true => append_rejections(applied, read_clock(), &mut trace.buffer),
                false => append_trace_records(applied, read_clock(), &mut trace.buffer, 0),
            }
        }
        if let Some((shard, AuditFile { buffer, .. })) = &mut self.shard_trace
            && applied.lane.is_some_and(|lane| shard.contains_lane(lane))
        {
            let block_offset = buffer.len();
            append_trace_records(applied, read_clock(), buffer, block_offset);
        }
        if let Some(history) = &mut self.history {
            append_history_rows(applied, read_clock(), self.get_result_name, &mut history.buffer);
        }
    }

    /// Writes what was recorded since the last call.
    pub fn write_records(&mut self) -> Result<(), ReplicaError> {
        if let Some(trace) =
            self.trace.as_mut().filter(|trace| self.is_trace_hashed && !trace.buffer.is_empty())
        {
            replace_records_by_hash(&mut trace.buffer);
        }
        // The shard's records come first, so they are complete wherever the trace ends.
        let shard_trace = self.shard_trace.iter_mut().map(|(_, file)| file);
        shard_trace
            .chain(&mut self.trace)
            .chain(&mut self.history)
            .try_for_each(AuditFile::write_buffer)
    }
}

/// Starts or extends the last block of `buffer`, which is at `block_offset`. Its time becomes `applied_at`.
fn append_trace_records(
    applied: AppliedBatch<'_>,
    applied_at: Timestamp,
    buffer: &mut Vec<u8>,
    block_offset: usize,
) {
    if buffer.len() == block_offset {
        buffer.extend(applied.first_position.0.to_le_bytes());
        buffer.resize(block_offset + TRACE_HEADER_BYTES, 0);
    }
    let mut results = applied.results.iter();
    let append_record = |transaction: Transaction<'_>| {
        let result = results.next().expect("each transaction has a result");
        let seed = xxh3_64(&transaction.client_id.0.to_le_bytes());
        let id_fingerprint = xxh3_64_with_seed(transaction.id, seed);
        // The same function as `xxh3_64`, but faster for a payload; see `journal/round-cost.md`.
        let payload_fingerprint = XxHash3_64::oneshot(transaction.payload) & ((1 << 48) - 1);
        let fields = [id_fingerprint, payload_fingerprint | u64::from(result.0) << 48];
        buffer.extend_from_slice(fields.map(u64::to_le_bytes).as_flattened());
    };
    match applied.unjoined {
        Some(columns) => columns.visit_transactions(append_record),
        None => applied.batch.iter().for_each(append_record),
    }
    let block = &mut buffer[block_offset..];
    let record_count = ((block.len() - TRACE_HEADER_BYTES) / TRACE_RECORD_BYTES) as u32;
    block[8..16].copy_from_slice(&applied_at.0.to_le_bytes());
    block[16..20].copy_from_slice(&record_count.to_le_bytes());
}

/// Extends the one block of results in `block`, whose time becomes `applied_at`.
fn append_rejections(applied: AppliedBatch<'_>, applied_at: Timestamp, block: &mut Vec<u8>) {
    if block.is_empty() {
        block.extend(applied.first_position.0.to_le_bytes());
        block.resize(RESULT_HEADER_BYTES, 0);
    }
    let block_start = u64::from_le_bytes(*block.first_chunk().expect("the block has a header"));
    let first_offset = (applied.first_position.0 - block_start) as u32;
    for (offset, &result) in (first_offset..).zip(applied.results) {
        if result != ResultCode::SUCCESS {
            block.extend(offset.to_le_bytes());
            block.extend(result.0.to_le_bytes());
        }
    }
    let result_count = first_offset + applied.results.len() as u32;
    let rejection_count = ((block.len() - RESULT_HEADER_BYTES) / REJECTION_BYTES) as u32;
    block[8..16].copy_from_slice(&applied_at.0.to_le_bytes());
    block[16..20].copy_from_slice(&result_count.to_le_bytes());
    block[20..24].copy_from_slice(&rejection_count.to_le_bytes());
    block[TRACE_HEADER_BYTES - 1] |= RESULT_BLOCK_FLAG;
}

fn replace_records_by_hash(block: &mut Vec<u8>) {
    let hash = xxh3_64(&block[TRACE_HEADER_BYTES..]);
    block.truncate(TRACE_HEADER_BYTES);
    block[TRACE_HEADER_BYTES - 1] |= HASHED_BLOCK_FLAG;
    block.extend(hash.to_le_bytes());
}

fn append_history_rows(
    applied: AppliedBatch<'_>,
    applied_at: Timestamp,
    get_result_name: fn(ResultCode) -> &'static str,
    rows: &mut Vec<u8>,
) {
    let transactions = applied.batch.iter().zip(applied.results);
    for (position, (transaction, &result)) in (applied.first_position.0..).zip(transactions) {
        write!(rows, "{position},{},", transaction.client_id).expect("a Vec accepts all writes");
        append_hex(transaction.id, rows);
        rows.push(b',');
        append_hex(&blake3::hash(transaction.payload).as_bytes()[..16], rows);
        writeln!(rows, ",{},{}", get_result_name(result), applied_at.0)
            .expect("a Vec accepts all writes");
    }
}

fn append_hex(bytes: &[u8], output: &mut Vec<u8>) {
    let start = output.len();
    output.resize(start + 2 * bytes.len(), 0);
    hex::encode_to_slice(bytes, &mut output[start..]).expect("the output has two digits per byte");
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{Batch, ClientId};

    use super::*;

    #[test]
    fn files_have_the_documented_names_and_bytes() {
        let directory = tempfile::tempdir().unwrap();
        let options = ReplicaOptions {
            trace_directory: Some(directory.path().to_owned()),
            history_directory: Some(directory.path().to_owned()),
            ..ReplicaOptions::new(directory.path())
        };
        let node = NodeConfig { name: "r".to_owned(), ..NodeConfig::default() };
        AuditLog::create(&node, &options).unwrap();
        let mut log = AuditLog::create(&node, &options).unwrap();
        let batch =
            Batch::from_iter([Transaction { client_id: ClientId(7), id: b"k", payload: b"" }]);
        for (position, result) in [(5, 0), (6, 3)] {
            let (first_position, results) = (Position(position), &[ResultCode(result)]);
            let applied = AppliedBatch {
                time: None,
                lane: None,
                first_position,
                batch: &batch,
                is_whole: true,
                unjoined: None,
                results,
            };
            log.record_batch(applied, || Timestamp(position * 10));
        }
        log.write_records().unwrap();
        log.write_records().unwrap();

        let read_file = |name| fs::read(directory.path().join(name)).unwrap();
        assert_eq!(read_file("trace-r-0.bin"), b"");
        let id_fingerprint =
            hex::encode(xxh3_64_with_seed(b"k", xxh3_64(&[7, 0, 0, 0])).to_le_bytes());
        assert_eq!(
            hex::encode(read_file("trace-r-1.bin")),
            format!(
                "05000000000000003c0000000000000002000000\
                 {id_fingerprint}c294d33805800000{id_fingerprint}c294d33805800300"
            )
        );
        assert_eq!(
            String::from_utf8(read_file("applied-r-1.csv")).unwrap(),
            format!(
                "{HISTORY_HEADER}5,7,6b,af1349b9f5f9a1a6a0404dea36dcc949,posted,50\n\
                 6,7,6b,af1349b9f5f9a1a6a0404dea36dcc949,refused,60\n"
            )
        );
    }
}
