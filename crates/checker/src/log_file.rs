//! The applied log of one incarnation of one replica, independent of its file format.

use std::path::{Path, PathBuf};
use std::{fmt, fs};

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::attempt::PAYLOAD_FINGERPRINT_MASK;
use crate::{CheckError, TimelinePoint};

/// Positions are below this limit, so that no sum of a position and a count overflows.
pub(crate) const POSITION_LIMIT: u64 = 1 << 62;

/// The size of the buffer through which a file is read.
pub(crate) const READ_BUFFER_BYTES: usize = 256 << 10;

/// One applied transaction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Record {
    pub id_fingerprint: u64,
    /// The payload fingerprint in the low 48 bits, and the result code in the high 16 bits.
    pub payload_and_result: u64,
}

impl Record {
    pub fn new(id_fingerprint: u64, payload_fingerprint: u64, result: u16) -> Record {
        Record { id_fingerprint, payload_and_result: payload_fingerprint | u64::from(result) << 48 }
    }

    pub fn get_payload_fingerprint(self) -> u64 {
        self.payload_and_result & PAYLOAD_FINGERPRINT_MASK
    }

    pub fn compute_hash(self, position: u64, seed: u64) -> u64 {
        let words = [position, self.id_fingerprint, self.payload_and_result].map(u64::to_le_bytes);
        xxh3_64_with_seed(words.as_flattened(), seed)
    }

    pub fn remove_fingerprints(self) -> Record {
        Record::new(0, 0, self.get_result())
    }

    pub fn get_result(self) -> u16 {
        (self.payload_and_result >> 48) as u16
    }
}

/// One or more records at consecutive positions that were applied at the same time.
pub(crate) struct Block<'a> {
    pub first_position: u64,
    pub applied_us: u64,
    /// Empty if the block has `hashed_records`.
    pub records: &'a [Record],
    pub hashed_records: Option<HashedRecords>,
    /// Whether the fingerprints of `records` are 0, because an apply-only replica wrote them.
    pub has_only_results: bool,
}

impl Block<'_> {
    pub fn get_end_position(&self) -> u64 {
        self.first_position
            + self.hashed_records.map_or(self.records.len() as u64, |hashed| hashed.count)
    }
}

/// Stands for records that another log holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct HashedRecords {
    pub count: u64,
    pub hash: u64,
}

impl HashedRecords {
    pub fn from_records(records: &[Record]) -> HashedRecords {
        let words =
            records.iter().flat_map(|record| [record.id_fingerprint, record.payload_and_result]);
        let bytes = Vec::from_iter(words.map(u64::to_le_bytes));
        HashedRecords { count: records.len() as u64, hash: xxh3_64(bytes.as_flattened()) }
    }
}

/// The parts of a check that depend on the file format.
pub(crate) trait HistoryFormat: Sync {
    /// Passes each block of the log at `path` to `visit`. A partial end of the file is ignored.
    fn read_blocks(&self, path: &Path, visit: &mut dyn FnMut(Block<'_>)) -> Result<(), CheckError>;

    /// Describes, for the text of a violation, the location of the attempt at `attempt_index`.
    fn describe_attempt(&self, attempt_index: usize) -> String;

    fn describe_result(&self, result: u16) -> String;

    fn describe_record(&self, record: Record) -> String {
        format!(
            "id_fingerprint={:016x} payload_fingerprint={:012x} result={}",
            record.id_fingerprint,
            record.get_payload_fingerprint(),
            self.describe_result(record.get_result())
        )
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LogFile {
    pub replica: String,
    pub incarnation: u32,
    pub path: PathBuf,
}

impl LogFile {
    /// Returns the position and the time of the snapshot that this log continues, if it has a whole
    /// `.start` file.
    pub fn read_start(&self) -> Option<TimelinePoint> {
        let text = fs::read_to_string(self.path.with_extension("start")).ok()?;
        let (position, time) = text.strip_suffix('\n')?.split_once(' ')?;
        let end_position = position.parse().ok().filter(|&position| position < POSITION_LIMIT)?;
        Some(TimelinePoint { end_position, applied_us: time.parse().ok()? })
    }
}

impl fmt::Display for LogFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} (incarnation {})", self.replica, self.incarnation)
    }
}

/// Lists the files named `prefix`, `NAME-N`, `suffix`, ordered by `NAME` and then by `N`.
pub(crate) fn find_log_files(
    directory: &Path,
    prefix: &str,
    suffix: &str,
) -> Result<Vec<LogFile>, CheckError> {
    let wrap_error = |cause| CheckError::from_io(directory, cause);
    let mut files = Vec::new();
    for entry in fs::read_dir(directory).map_err(wrap_error)? {
        let entry = entry.map_err(wrap_error)?;
        let (path, file_name) = (entry.path(), entry.file_name());
        let stem =
            file_name.to_str().and_then(|name| name.strip_prefix(prefix)?.strip_suffix(suffix));
        let Some(stem) = stem else { continue };
        let Some((replica, Ok(incarnation))) =
            stem.rsplit_once('-').map(|(replica, number)| (replica, number.parse()))
        else {
            let pattern = format!("{prefix}NAME-N{suffix}");
            return Err(CheckError::MalformedFileName { path, pattern });
        };
        files.push(LogFile { replica: replica.to_owned(), incarnation, path });
    }
    files.sort();
    Ok(files)
}
