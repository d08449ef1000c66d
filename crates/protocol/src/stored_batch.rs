//! The batch of a log entry, which keeps one form in every log, cache and message.
//!
//! It is either the records of a [`Batch`], or `checksum: u32, count: u32, record_bytes: u32` and one
//! Zstandard frame of those records. The CRC-32C `checksum` covers all that follows it.
//!
//! Invariant: a compressed batch with a correct `checksum` decompresses to its leader's records,
//! because [`StoredBatch::compress`] computes the checksum first and then tests the round trip.

use std::cell::RefCell;
use std::fmt;

use bytes::{Buf, Bytes};
use crc_fast::crc32_iscsi;
use zstd::bulk::{Compressor, Decompressor};

use crate::limits::BATCH_BYTES_MAX;
use crate::{Batch, DecodeError};

const HEADER_BYTES: usize = 12;
/// Higher levels save no more bytes; see `journal/compression.md`.
const ZSTD_LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).expect("ZSTD_LEVEL is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Cloning shares the bytes.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct StoredBatch(BatchEncoding);

#[derive(Clone, PartialEq, Eq, Hash)]
enum BatchEncoding {
    Plain(Batch),
    /// Has at least `HEADER_BYTES`.
    Compressed(Bytes),
}

struct Header {
    checksum: u32,
    count: u32,
    record_bytes: usize,
}

/// Requires `HEADER_BYTES`.
fn read_header(mut bytes: &[u8]) -> Header {
    let [checksum, count, record_bytes] = [(); 3].map(|()| bytes.get_u32_le());
    Header { checksum, count, record_bytes: record_bytes as usize }
}

impl StoredBatch {
    /// Returns the compressed form of `batch`, unless it would exceed `bytes_max`. Requires 1 to
    /// [`BATCH_BYTES_MAX`] bytes of records.
    ///
    /// # Panics
    /// If the result does not decompress to `batch`, which means that memory is corrupt.
    pub fn compress(batch: &Batch, bytes_max: usize) -> Option<StoredBatch> {
        let compressed = StoredBatch::compress_unverified(batch, bytes_max)?;
        compressed.assert_round_trip(batch);
        Some(compressed)
    }

    fn compress_unverified(batch: &Batch, bytes_max: usize) -> Option<StoredBatch> {
        let records = batch.as_bytes();
        let compress_records = |compressor: &mut Compressor| compressor.compress(records);
        let frame = COMPRESSOR.with_borrow_mut(compress_records).ok()?;
        if HEADER_BYTES + frame.len() > bytes_max {
            return None;
        }
        let header = [0, batch.get_count(), records.len() as u32].map(u32::to_le_bytes);
        // Queues count a batch by its length, so its allocation must not be larger.
        let mut bytes = [header.as_flattened(), &frame].concat();
        let checksum = crc32_iscsi(&bytes[4..]);
        bytes[..4].copy_from_slice(&checksum.to_le_bytes());
        Some(StoredBatch(BatchEncoding::Compressed(bytes.into())))
    }

    fn assert_round_trip(&self, original: &Batch) {
        assert!(
            self.decompress().is_ok_and(|batch| batch == *original),
            "{original:?} became corrupt in this process's memory while it was compressed"
        );
    }

    /// Checks the records of a plain batch, but only the header of a compressed one.
    pub fn from_bytes(bytes: Bytes, is_compressed: bool) -> Result<StoredBatch, DecodeError> {
        if !is_compressed {
            return Batch::from_bytes(bytes).map(StoredBatch::from);
        }
        let Header { count, record_bytes, .. } = (bytes.get(..HEADER_BYTES).map(read_header))
            .ok_or_else(|| build_error(format!("its length={} lacks a header", bytes.len())))?;
        if record_bytes > BATCH_BYTES_MAX || !(1..=record_bytes).contains(&(count as usize)) {
            return Err(build_error(format!(
                "it states count={count} in record_bytes={record_bytes}"
            )));
        }
        Ok(StoredBatch(BatchEncoding::Compressed(bytes)))
    }

    /// Returns the stored bytes.
    pub fn as_bytes(&self) -> &Bytes {
        match &self.0 {
            BatchEncoding::Plain(batch) => batch.as_bytes(),
            BatchEncoding::Compressed(bytes) => bytes,
        }
    }

    pub fn is_compressed(&self) -> bool {
        matches!(self.0, BatchEncoding::Compressed(_))
    }

    /// Returns the number of transactions.
    pub fn get_count(&self) -> u32 {
        match &self.0 {
            BatchEncoding::Plain(batch) => batch.get_count(),
            BatchEncoding::Compressed(bytes) => read_header(bytes).count,
        }
    }

    /// Returns the size without compression.
    pub fn get_record_bytes(&self) -> usize {
        match &self.0 {
            BatchEncoding::Plain(batch) => batch.as_bytes().len(),
            BatchEncoding::Compressed(bytes) => read_header(bytes).record_bytes,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.get_count() == 0
    }

    /// Returns false if this batch has changed since it was compressed.
    pub(crate) fn has_valid_checksum(&self) -> bool {
        match &self.0 {
            BatchEncoding::Plain(_) => true,
            BatchEncoding::Compressed(bytes) => {
                read_header(bytes).checksum == crc32_iscsi(&bytes[4..])
            }
        }
    }

    /// Calls [`Batch::add_checksum`] for a plain batch. A compressed one has a checksum.
    pub fn add_checksum(&mut self) {
        if let BatchEncoding::Plain(batch) = &mut self.0 {
            batch.add_checksum();
        }
    }

    /// Like `to_batch`, with a checksum that continues that of this batch.
    pub fn to_checksummed_batch(&self) -> Batch {
        let mut batch = self.to_batch();
        batch.add_checksum();
        assert!(self.has_valid_checksum(), "{batch:?} is corrupt in this process's memory");
        batch
    }

    /// Returns the transactions. Allocates `get_record_bytes()`, whatever the frame holds.
    pub fn decompress(&self) -> Result<Batch, DecodeError> {
        let bytes = match &self.0 {
            BatchEncoding::Plain(batch) => return Ok(batch.clone()),
            BatchEncoding::Compressed(bytes) => bytes,
        };
        let Header { count, record_bytes, .. } = read_header(bytes);
        let mut records = Vec::with_capacity(record_bytes);
        let decompress_frame = |decompressor: &mut Decompressor| {
            decompressor.decompress_to_buffer(&bytes[HEADER_BYTES..], &mut records)
        };
        DECOMPRESSOR.with_borrow_mut(decompress_frame).map_err(build_error)?;
        let batch = Batch::from_bytes(records.into())?;
        if (batch.get_count(), batch.as_bytes().len()) != (count, record_bytes) {
            return Err(build_error(format!("{self:?} holds {batch:?}")));
        }
        Ok(batch)
    }

    /// Like `decompress`. Requires that [`crate::Entry::has_valid_content`] has accepted the entry.
    ///
    /// # Panics
    /// If this process's memory has changed the batch since then.
    pub fn to_batch(&self) -> Batch {
        (self.decompress())
            .unwrap_or_else(|error| panic!("{self:?} is corrupt in this process's memory: {error}"))
    }
}

fn build_error(cause: impl ToString) -> DecodeError {
    DecodeError::MalformedCompression(cause.to_string())
}

impl From<Batch> for StoredBatch {
    fn from(batch: Batch) -> StoredBatch {
        StoredBatch(BatchEncoding::Plain(batch))
    }
}

impl Default for StoredBatch {
    fn default() -> StoredBatch {
        Batch::default().into()
    }
}

impl fmt::Debug for StoredBatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let BatchEncoding::Compressed(bytes) = &self.0 else {
            return self.to_batch().fmt(formatter);
        };
        let Header { count, record_bytes, .. } = read_header(bytes);
        let length = bytes.len();
        write!(formatter, "Batch(count={count}, bytes={record_bytes}, compressed_bytes={length})")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClientId, Entry, EntryId, LaneId, Round, Term, Transaction};

    fn build_batch(count: u8, payload: &[u8]) -> Batch {
        let ids = Vec::from_iter((0..count).map(|id| [id]));
        ids.iter().map(|id| Transaction { client_id: ClientId(1), id, payload }).collect()
    }

    fn flip_bit(batch: &StoredBatch, bit_index: usize) -> Vec<u8> {
        let mut bytes = batch.as_bytes().to_vec();
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        bytes
    }

    #[test]
    fn a_batch_is_compressed_only_within_bytes_max() {
        let batch = build_batch(20, b"INVOICE 1234 INVOICE 1234");
        let compressed = StoredBatch::compress(&batch, usize::MAX).unwrap();
        let length = compressed.as_bytes().len();
        assert_eq!((compressed.get_count(), compressed.to_batch()), (20, batch.clone()));
        assert_eq!(StoredBatch::compress(&batch, length), Some(compressed));
        assert_eq!(StoredBatch::compress(&batch, length - 1), None);
    }

    /// The entry's own checksum is computed after the flip, and so cannot detect it.
    #[test]
    fn a_bit_that_flips_after_the_round_trip_invalidates_the_entry() {
        let compressed = StoredBatch::compress(&build_batch(20, &[7; 50]), usize::MAX).unwrap();
        for bit_index in 0..8 * compressed.as_bytes().len() {
            let batch =
                StoredBatch(BatchEncoding::Compressed(flip_bit(&compressed, bit_index).into()));
            let entry = Entry::new(LaneId(0), Term(1), EntryId::default(), Round(1), None, batch);
            assert!(!entry.has_valid_content(), "bit_index={bit_index}");
        }
    }

    #[test]
    #[should_panic(expected = "while it was compressed")]
    fn a_bit_that_flips_in_the_compressor_stops_the_process() {
        let compressed = StoredBatch::compress_unverified(&build_batch(20, &[6; 50]), usize::MAX);
        compressed.unwrap().assert_round_trip(&build_batch(20, &[7; 50]));
    }

    #[test]
    fn a_header_that_misstates_its_frame_is_an_error() {
        let compressed =
            StoredBatch::compress(&build_batch(200, &[0; 20_000]), usize::MAX).unwrap();
        for bit_index in 32..8 * HEADER_BYTES {
            let altered = StoredBatch::from_bytes(flip_bit(&compressed, bit_index).into(), true);
            assert!(altered.and_then(|batch| batch.decompress()).is_err(), "bit_index={bit_index}");
        }
        for length in 0..compressed.as_bytes().len() {
            let prefix = StoredBatch::from_bytes(compressed.as_bytes().slice(..length), true);
            assert!(prefix.and_then(|batch| batch.decompress()).is_err(), "length={length}");
        }
    }

    #[test]
    fn a_header_above_the_batch_limit_is_refused_before_decompression() {
        let oversized = StoredBatch::compress(&build_batch(250, &[0; 20_000]), usize::MAX).unwrap();
        assert!(StoredBatch::from_bytes(oversized.as_bytes().clone(), true).is_err());
    }
}
