//! The batch of a log entry, which keeps one form in every log, cache and message.
//!
//! See [`BatchFormat`] for the forms.
//!
//! Invariant: a compressed batch with a correct `checksum` decompresses to its leader's records,
//! because [`StoredBatch::compress`] computes the checksum first and then tests the round trip.

use std::fmt;

use bytes::{Buf, Bytes};
use crc_fast::{CrcAlgorithm, checksum, crc32_iscsi};

use crate::column_batch::{Column, ColumnBatch};
use crate::limits::BATCH_BYTES_MAX;
use crate::zstd_frame::{compress_frame, decompress_frame};
use crate::{
    Batch, ColumnCompression, ColumnSelection, DecodeError, OperationColumn, PayloadSplit,
    Transaction,
};

const HEADER_BYTES: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchFormat {
    /// The records of a [`Batch`].
    Rows,
    /// `checksum: u32, count: u32, record_bytes: u32` and one Zstandard frame of those records. The
    /// CRC-32C `checksum` covers all that follows it.
    CompressedRows,
    /// Operations, IDs and memos, each of which may be compressed.
    Columns,
    /// The header, the operations and perhaps the IDs of [`BatchFormat::Columns`]. Only a feed carries this
    /// form, and [`crate::Entry::has_valid_content`] rejects it, so it cannot enter a log.
    Partial,
}

/// Cloning shares the bytes.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct StoredBatch(BatchEncoding);

#[derive(Clone, PartialEq, Eq, Hash)]
enum BatchEncoding {
    Plain(Batch),
    /// Has at least `HEADER_BYTES`.
    Compressed(Bytes),
    /// Has all columns.
    Columns(ColumnBatch),
    /// Lacks the memos.
    Partial(ColumnBatch),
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
        let frame = compress_frame(records)?;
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

    /// Returns `batch` as the columns of `split`. Requires 1 to [`BATCH_BYTES_MAX`] bytes of records.
    ///
    /// # Panics
    /// If the result does not hold `batch`, which means that memory is corrupt.
    pub fn split(
        batch: &Batch,
        split: PayloadSplit,
        compression: impl Into<ColumnCompression>,
    ) -> StoredBatch {
        StoredBatch(BatchEncoding::Columns(ColumnBatch::split(batch, split, compression.into())))
    }

    /// Checks the records of [`BatchFormat::Rows`], but only the header of another `format`.
    pub fn from_bytes(bytes: Bytes, format: BatchFormat) -> Result<StoredBatch, DecodeError> {
        match format {
            BatchFormat::Rows => Batch::from_bytes(bytes).map(StoredBatch::from),
            BatchFormat::CompressedRows => StoredBatch::from_compressed_rows(bytes),
            BatchFormat::Columns => (ColumnBatch::from_bytes(bytes, &[Column::Memos]))
                .map(|columns| StoredBatch(BatchEncoding::Columns(columns))),
            BatchFormat::Partial => {
                (ColumnBatch::from_bytes(bytes, &[Column::Operations, Column::Ids]))
                    .map(|columns| StoredBatch(BatchEncoding::Partial(columns)))
            }
        }
    }

    fn from_compressed_rows(bytes: Bytes) -> Result<StoredBatch, DecodeError> {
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
            BatchEncoding::Columns(columns) | BatchEncoding::Partial(columns) => columns.as_bytes(),
        }
    }

    pub fn get_format(&self) -> BatchFormat {
        match self.0 {
            BatchEncoding::Plain(_) => BatchFormat::Rows,
            BatchEncoding::Compressed(_) => BatchFormat::CompressedRows,
            BatchEncoding::Columns(_) => BatchFormat::Columns,
            BatchEncoding::Partial(_) => BatchFormat::Partial,
        }
    }

    fn as_columns(&self) -> Option<&ColumnBatch> {
        match &self.0 {
            BatchEncoding::Plain(_) | BatchEncoding::Compressed(_) => None,
            BatchEncoding::Columns(columns) | BatchEncoding::Partial(columns) => Some(columns),
        }
    }

    /// Returns the columns and the last one that `selection` names, if it names only some of this split.
    fn find_selected_columns(&self, selection: ColumnSelection) -> Option<(&ColumnBatch, Column)> {
        let columns = self.as_columns()?;
        Some((columns, columns.find_last_column(selection)?))
    }

    /// Returns the least of this batch that satisfies `selection`, in constant time. Rows, and the columns of
    /// another split, stay whole.
    pub fn select_columns(&self, selection: ColumnSelection) -> StoredBatch {
        match self.find_selected_columns(selection) {
            Some((columns, last)) => {
                StoredBatch(BatchEncoding::Partial(columns.slice_columns(last)))
            }
            None => self.clone(),
        }
    }

    /// Returns whether this batch has all that `selection` names.
    pub fn satisfies_selection(&self, selection: ColumnSelection) -> bool {
        self.get_format() != BatchFormat::Partial
            || (self.find_selected_columns(selection))
                .is_some_and(|(columns, last)| columns.has_column(last))
    }

    /// Returns the records of the columns that `selection` names and the operation column, unless that
    /// needs the whole batch. Plain operations alone are not copied. Has the requirements of `to_batch`.
    pub fn decode_columns(&self, selection: ColumnSelection) -> Option<(Batch, OperationColumn)> {
        let outcome = match self.find_selected_columns(selection)? {
            (columns, Column::Operations) => {
                columns.decode_operations().map(|column| (column.as_records().clone(), column))
            }
            (columns, _) => {
                columns.join_ids().map(|(batch, column)| (self.add_copy_checksum(batch), column))
            }
        };
        Some(outcome.unwrap_or_else(|error| self.report_corruption(error)))
    }

    /// Returns the size that decompressing or joining the columns of `selection` produces.
    pub fn count_decoded_bytes(&self, selection: ColumnSelection) -> usize {
        match self.find_selected_columns(selection) {
            Some((columns, last)) => columns.count_decoded_bytes(last),
            None if self.get_format() == BatchFormat::Rows => 0,
            None => self.get_record_bytes(),
        }
    }

    /// Returns whether the rows or any column is compressed.
    pub fn is_compressed(&self) -> bool {
        self.get_format() == BatchFormat::CompressedRows
            || self.as_columns().is_some_and(ColumnBatch::is_compressed)
    }

    pub fn has_compressed_memos(&self) -> bool {
        self.as_columns().is_some_and(ColumnBatch::has_compressed_memos)
    }

    /// Returns the number of transactions.
    pub fn get_count(&self) -> u32 {
        match &self.0 {
            BatchEncoding::Plain(batch) => batch.get_count(),
            BatchEncoding::Compressed(bytes) => read_header(bytes).count,
            BatchEncoding::Columns(columns) | BatchEncoding::Partial(columns) => {
                columns.get_count()
            }
        }
    }

    /// Returns the size as plain rows.
    pub fn get_record_bytes(&self) -> usize {
        match &self.0 {
            BatchEncoding::Plain(batch) => batch.as_bytes().len(),
            BatchEncoding::Compressed(bytes) => read_header(bytes).record_bytes,
            BatchEncoding::Columns(columns) | BatchEncoding::Partial(columns) => {
                columns.get_record_bytes()
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.get_count() == 0
    }

    /// Returns the value through which an entry's chain hash covers this batch.
    pub(crate) fn compute_hash(&self) -> u64 {
        match &self.0 {
            BatchEncoding::Plain(batch) => checksum(CrcAlgorithm::Crc64Nvme, batch.as_bytes()),
            BatchEncoding::Compressed(bytes) => checksum(CrcAlgorithm::Crc64Nvme, bytes) ^ 1,
            BatchEncoding::Columns(columns) | BatchEncoding::Partial(columns) => {
                columns.compute_header_hash()
            }
        }
    }

    /// Returns false if this batch has changed since it was compressed or split.
    pub(crate) fn has_valid_checksum(&self) -> bool {
        match &self.0 {
            BatchEncoding::Plain(_) => true,
            BatchEncoding::Compressed(bytes) => {
                read_header(bytes).checksum == crc32_iscsi(&bytes[4..])
            }
            BatchEncoding::Columns(columns) | BatchEncoding::Partial(columns) => {
                columns.has_valid_checksums()
            }
        }
    }

    /// Calls [`Batch::add_checksum`] for a plain batch. The other forms have checksums.
    pub fn add_checksum(&mut self) {
        if let BatchEncoding::Plain(batch) = &mut self.0 {
            batch.add_checksum();
        }
    }

    /// Like `to_batch_and_operations`, with a checksum that continues those of this batch.
    pub fn to_checksummed_batch(&self) -> (Batch, Option<OperationColumn>) {
        let (batch, operations) = self.to_batch_and_operations();
        (self.add_copy_checksum(batch), operations)
    }

    /// Gives `batch`, which was decoded from this one, a checksum that continues those of this one.
    fn add_copy_checksum(&self, mut batch: Batch) -> Batch {
        batch.add_checksum();
        assert!(self.has_valid_checksum(), "{batch:?} is corrupt in this process's memory");
        batch
    }

    /// Returns the transactions. Allocates at most three times `get_record_bytes()`, whatever a frame holds.
    pub fn decompress(&self) -> Result<Batch, DecodeError> {
        self.decode_parts().map(|(batch, _)| batch)
    }

    fn decode_parts(&self) -> Result<(Batch, Option<OperationColumn>), DecodeError> {
        match &self.0 {
            BatchEncoding::Plain(batch) => Ok((batch.clone(), None)),
            BatchEncoding::Compressed(bytes) => {
                let Header { count, record_bytes, .. } = read_header(bytes);
                let records = decompress_frame(&bytes[HEADER_BYTES..], record_bytes)?;
                let batch = Batch::from_bytes(records.into())?;
                if batch.get_count() != count {
                    return Err(build_error(format!("{self:?} holds {batch:?}")));
                }
                Ok((batch, None))
            }
            BatchEncoding::Columns(columns) | BatchEncoding::Partial(columns) => {
                columns.join_columns().map(|(batch, operations)| (batch, Some(operations)))
            }
        }
    }

    /// Like `decompress`. Requires that [`crate::Entry::has_valid_content`] has accepted the entry.
    ///
    /// # Panics
    /// If this process's memory has changed the batch since then.
    pub fn to_batch(&self) -> Batch {
        self.to_batch_and_operations().0
    }

    /// Like `to_batch`, and also returns any operation column, which may share the stored bytes.
    pub fn to_batch_and_operations(&self) -> (Batch, Option<OperationColumn>) {
        self.decode_parts().unwrap_or_else(|error| self.report_corruption(error))
    }

    /// Calls `visit` with each transaction of `to_batch`, without joining columns into a new batch.
    #[inline]
    pub fn visit_transactions(&self, visit: impl FnMut(Transaction<'_>)) {
        match self.as_columns() {
            Some(columns) => (columns.visit_whole_transactions(visit))
                .unwrap_or_else(|error| self.report_corruption(error)),
            None => self.to_batch().iter().for_each(visit),
        }
    }

    fn report_corruption(&self, error: DecodeError) -> ! {
        panic!("{self:?} is corrupt in this process's memory: {error}")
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
        let name = match &self.0 {
            BatchEncoding::Plain(batch) => return batch.fmt(formatter),
            BatchEncoding::Compressed(_) => "compressed_bytes",
            BatchEncoding::Columns(_) => "column_bytes",
            BatchEncoding::Partial(_) => "partial_bytes",
        };
        let (count, record_bytes) = (self.get_count(), self.get_record_bytes());
        let length = self.as_bytes().len();
        write!(formatter, "Batch(count={count}, bytes={record_bytes}, {name}={length})")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClientId, Entry, EntryId, LaneId, Round, Term};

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
            let altered = StoredBatch::from_bytes(
                flip_bit(&compressed, bit_index).into(),
                BatchFormat::CompressedRows,
            );
            assert!(altered.and_then(|batch| batch.decompress()).is_err(), "bit_index={bit_index}");
        }
        for length in 0..compressed.as_bytes().len() {
            let prefix = StoredBatch::from_bytes(
                compressed.as_bytes().slice(..length),
                BatchFormat::CompressedRows,
            );
            assert!(prefix.and_then(|batch| batch.decompress()).is_err(), "length={length}");
        }
    }

    #[test]
    fn a_header_above_the_batch_limit_is_refused_before_decompression() {
        let oversized = StoredBatch::compress(&build_batch(250, &[0; 20_000]), usize::MAX).unwrap();
        assert!(
            StoredBatch::from_bytes(oversized.as_bytes().clone(), BatchFormat::CompressedRows)
                .is_err()
        );
    }
}
