//! A batch as a header and three columns: operations, IDs and memos. See `docs/storage.md`.
//!
//! The header has each column's checksum, and an entry's chain hash covers the header. The header and
//! the first columns can therefore be verified without the rest.
//!
//! Invariant: columns with correct checksums join to their leader's records, because
//! [`ColumnBatch::split`] computes the checksums first and then tests the round trip.

use bytes::{Buf, BufMut, Bytes};
use crc_fast::{CrcAlgorithm, checksum, crc32_iscsi};
use xxhash_rust::xxh3::xxh3_64;

use crate::batch::{prefetch_next_records, prefetch_spare_capacity, write_record};
use crate::limits::{BATCH_BYTES_MAX, RECORD_HEADER_BYTES};
use crate::payload_split::build_operation_record;
use crate::zstd_frame::{compress_frame, decompress_frame};
use crate::{Batch, ColumnSelection, DecodeError, OperationColumn, PayloadSplit, Transaction};

const HEADER_BYTES: usize = 64;
/// The lengths that precede an ID and a memo.
const ID_LENGTH_BYTES: usize = 1;
const MEMO_LENGTH_BYTES: usize = 2;

/// The columns, in their stored order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Column {
    Operations,
    Ids,
    Memos,
}

/// Selects the columns that are stored compressed.
#[derive(Clone, Copy, Debug)]
pub struct ColumnCompression {
    /// A column is compressed if that saves this much. With `usize::MAX` there is no attempt.
    pub saving_bytes_min: usize,
    /// The operations are also compressed if that saves this share of their own size.
    pub operation_saving_percent_min: Option<usize>,
}

impl From<usize> for ColumnCompression {
    fn from(saving_bytes_min: usize) -> ColumnCompression {
        ColumnCompression { saving_bytes_min, operation_saving_percent_min: None }
    }
}

#[derive(Clone, Copy)]
struct ColumnHeader {
    /// Differs from `plain_bytes` only if the column is one Zstandard frame.
    stored_bytes: usize,
    plain_bytes: usize,
    checksum: u64,
}

struct Header {
    count: u32,
    split_fingerprint: u64,
    columns: [ColumnHeader; 3],
}

impl Header {
    /// Requires `HEADER_BYTES`.
    fn read_header(bytes: &[u8]) -> Header {
        let mut bytes = &bytes[4..HEADER_BYTES];
        let (count, split_fingerprint) = (bytes.get_u32_le(), bytes.get_u64_le());
        let columns = [(); 3].map(|()| ColumnHeader {
            stored_bytes: bytes.get_u32_le() as usize,
            plain_bytes: bytes.get_u32_le() as usize,
            checksum: bytes.get_u64_le(),
        });
        Header { count, split_fingerprint, columns }
    }

    fn write_header(&self, bytes: &mut [u8]) {
        let (header_checksum, fields) = bytes[..HEADER_BYTES].split_at_mut(4);
        let mut output = &mut *fields;
        output.put_u32_le(self.count);
        output.put_u64_le(self.split_fingerprint);
        for column in self.columns {
            output.put_u32_le(column.stored_bytes as u32);
            output.put_u32_le(column.plain_bytes as u32);
            output.put_u64_le(column.checksum);
        }
        header_checksum.copy_from_slice(&crc32_iscsi(fields).to_le_bytes());
    }

    fn get_end_offset(&self, column: Column) -> usize {
        let columns = self.columns[..=column as usize].iter();
        HEADER_BYTES + columns.map(|column| column.stored_bytes).sum::<usize>()
    }

    fn has_valid_lengths(&self) -> bool {
        let bytes_min = [RECORD_HEADER_BYTES, ID_LENGTH_BYTES, MEMO_LENGTH_BYTES];
        let is_valid = |(column, bytes_min): (&ColumnHeader, usize)| {
            (1..=column.plain_bytes).contains(&column.stored_bytes)
                && column.plain_bytes >= bytes_min * self.count as usize
        };
        self.count > 0
            && self.columns.iter().zip(bytes_min).all(is_valid)
            && self.get_record_bytes() <= BATCH_BYTES_MAX
    }

    fn get_record_bytes(&self) -> usize {
        let plain_bytes: usize = self.columns.iter().map(|column| column.plain_bytes).sum();
        plain_bytes - (ID_LENGTH_BYTES + MEMO_LENGTH_BYTES) * self.count as usize
    }
}

/// A header with valid lengths, and one to three columns. Cloning shares the bytes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ColumnBatch(Bytes);

impl ColumnBatch {
    /// Requires 1 to [`BATCH_BYTES_MAX`] bytes of records.
    ///
    /// # Panics
    /// If the result does not hold `batch`, which means that memory is corrupt.
    pub fn split(
        batch: &Batch,
        split: PayloadSplit,
        compression: ColumnCompression,
    ) -> ColumnBatch {
        let columns = ColumnBatch::split_unverified(batch, split, compression);
        columns.assert_round_trip(batch, split);
        columns
    }

    fn split_unverified(
        batch: &Batch,
        split: PayloadSplit,
        compression: ColumnCompression,
    ) -> Self {
        let (mut bytes, [ids_start, memos_start]) = write_plain_columns(batch, split);
        let plain = [
            &bytes[HEADER_BYTES..ids_start],
            &bytes[ids_start..memos_start],
            &bytes[memos_start..],
        ];
        let ColumnCompression { saving_bytes_min, operation_saving_percent_min } = compression;
        let mut savings_min = [saving_bytes_min; 3];
        if let Some(percent) = operation_saving_percent_min {
            savings_min[0] = saving_bytes_min.min(plain[0].len() * percent / 100);
        }
        let frames = [0, 1, 2].map(|index| {
            let (column, saving_bytes_min) = (plain[index], savings_min[index]);
            let bytes_max = column.len().checked_sub(saving_bytes_min.max(1))?;
            compress_frame(column).filter(|frame| frame.len() <= bytes_max)
        });
        let stored = [0, 1, 2].map(|index| frames[index].as_deref().unwrap_or(plain[index]));
        let columns = [0, 1, 2].map(|index| ColumnHeader {
            stored_bytes: stored[index].len(),
            plain_bytes: plain[index].len(),
            checksum: checksum(CrcAlgorithm::Crc64Nvme, stored[index]),
        });
        if frames.iter().any(Option::is_some) {
            bytes = [&bytes[..HEADER_BYTES], stored[0], stored[1], stored[2]].concat();
        }
        Header {
            count: batch.get_count(),
            split_fingerprint: split.compute_fingerprint(),
            columns,
        }
        .write_header(&mut bytes);
        ColumnBatch(bytes.into())
    }

    /// Also compares the end of each operation, which a replay from rows derives again.
    fn assert_round_trip(&self, original: &Batch, split: PayloadSplit) {
        let (mut originals, mut is_equal) = (original.iter(), true);
        let operations = self.visit_transactions(|Transaction { client_id, id, payload }, memo| {
            is_equal &= originals.next().is_some_and(|original| {
                (original.client_id, original.id) == (client_id, id)
                    && split.split_payload(original.payload) == (payload, memo)
            });
        });
        assert!(
            is_equal
                && originals.next().is_none()
                && self.get_record_bytes() == original.as_bytes().len()
                && operations.is_ok_and(|operations| operations.get_records(split).is_some()),
            "{original:?} became corrupt in this process's memory while it was split"
        );
    }

    /// Checks the header, and that `bytes` end with one of `last_columns`.
    pub fn from_bytes(bytes: Bytes, last_columns: &[Column]) -> Result<ColumnBatch, DecodeError> {
        let length = bytes.len();
        let header = (bytes.get(..HEADER_BYTES).map(Header::read_header))
            .ok_or_else(|| build_error(format!("length={length} lacks a header")))?;
        if !header.has_valid_lengths() {
            let lengths = header.columns.map(|column| (column.stored_bytes, column.plain_bytes));
            return Err(build_error(format!("count={} cannot have {lengths:?}", header.count)));
        }
        if last_columns.iter().all(|&column| header.get_end_offset(column) != length) {
            return Err(build_error(format!(
                "length={length} is not the end of any of columns={last_columns:?}"
            )));
        }
        Ok(ColumnBatch(bytes))
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.0
    }

    fn read_header(&self) -> Header {
        Header::read_header(&self.0)
    }

    pub fn get_count(&self) -> u32 {
        self.read_header().count
    }

    /// Returns the size of the whole batch as rows.
    pub fn get_record_bytes(&self) -> usize {
        self.read_header().get_record_bytes()
    }

    pub fn is_compressed(&self) -> bool {
        self.read_header().columns.iter().any(|column| column.stored_bytes != column.plain_bytes)
    }

    pub fn has_compressed_memos(&self) -> bool {
        let memos = self.read_header().columns[Column::Memos as usize];
        memos.stored_bytes != memos.plain_bytes
    }

    /// Returns the last column of `selection`, unless that needs all columns or names another split.
    pub fn find_last_column(&self, selection: ColumnSelection) -> Option<Column> {
        let (fingerprint, column) = match selection {
            ColumnSelection::All => return None,
            ColumnSelection::Operations { split_fingerprint } => {
                (split_fingerprint, Column::Operations)
            }
            ColumnSelection::OperationsAndIds { split_fingerprint } => {
                (split_fingerprint, Column::Ids)
            }
        };
        (fingerprint == self.read_header().split_fingerprint).then_some(column)
    }

    pub fn has_column(&self, column: Column) -> bool {
        self.read_header().get_end_offset(column) <= self.0.len()
    }

    /// Returns the size that decoding the columns through `last_column` writes.
    pub fn count_decoded_bytes(&self, last_column: Column) -> usize {
        let columns = self.read_header().columns;
        let ColumnHeader { stored_bytes, plain_bytes, .. } = columns[0];
        if last_column == Column::Operations && stored_bytes == plain_bytes {
            return 0;
        }
        columns[..=last_column as usize].iter().map(|column| column.plain_bytes).sum()
    }

    /// Returns the header and the present columns through `last_column`, without a copy.
    pub fn slice_columns(&self, last_column: Column) -> ColumnBatch {
        let end_offset = self.read_header().get_end_offset(last_column);
        ColumnBatch(self.0.slice(..end_offset.min(self.0.len())))
    }

    /// Returns the hash that stands for the whole batch, in constant time.
    pub fn compute_header_hash(&self) -> u64 {
        xxh3_64(&self.0[..HEADER_BYTES])
    }

    /// Returns false if the header or a present column has changed since the split.
    pub fn has_valid_checksums(&self) -> bool {
        let (header, mut rest) = self.0.split_at(HEADER_BYTES);
        header[..4] == crc32_iscsi(&header[4..]).to_le_bytes()
            && self.read_header().columns.iter().all(|column| {
                let bytes = rest.split_off(..column.stored_bytes);
                bytes
                    .is_none_or(|bytes| checksum(CrcAlgorithm::Crc64Nvme, bytes) == column.checksum)
            })
    }

    /// Copies only a compressed column.
    fn decompress_column(&self, column: Column) -> Result<Bytes, DecodeError> {
        let header = self.read_header();
        let ColumnHeader { stored_bytes, plain_bytes, .. } = header.columns[column as usize];
        let end_offset = header.get_end_offset(column);
        if end_offset > self.0.len() {
            return Err(build_error(format!("column={column:?} is absent")));
        }
        let stored = self.0.slice(end_offset - stored_bytes..end_offset);
        if stored_bytes == plain_bytes {
            return Ok(stored);
        }
        decompress_frame(&stored, plain_bytes).map(Bytes::from)
    }

    pub fn decode_operations(&self) -> Result<OperationColumn, DecodeError> {
        let Header { count, split_fingerprint, .. } = self.read_header();
        let records = Batch::from_bytes(self.decompress_column(Column::Operations)?)?;
        if records.get_count() != count {
            return Err(build_error(format!("count={count} differs from {records:?}")));
        }
        Ok(OperationColumn { split_fingerprint, records })
    }

    /// Calls `visit` with each transaction, whose `payload` is only its operation.
    #[inline]
    fn visit_identified_operations(
        &self,
        mut visit: impl FnMut(Transaction<'_>) -> Option<()>,
    ) -> Result<OperationColumn, DecodeError> {
        let (operations, ids) = (self.decode_operations()?, self.decompress_column(Column::Ids)?);
        let mut ids = &ids[..];
        let outcome = operations.records.iter().try_for_each(|operation| {
            let id_bytes = usize::from(*ids.split_off_first().filter(|_| operation.id.is_empty())?);
            visit(Transaction { id: ids.split_off(..id_bytes)?, ..operation })
        });
        if outcome.is_none() || !ids.is_empty() {
            return Err(build_error("the columns do not have one value per transaction"));
        }
        Ok(operations)
    }

    /// Like `visit_identified_operations`, and also passes each memo.
    #[inline]
    fn visit_transactions(
        &self,
        mut visit: impl FnMut(Transaction<'_>, &[u8]),
    ) -> Result<OperationColumn, DecodeError> {
        let memos = self.decompress_column(Column::Memos)?;
        let mut memos = &memos[..];
        let operations = self.visit_identified_operations(|operation| {
            prefetch_next_records(memos);
            let memo_bytes = usize::from(memos.try_get_u16_le().ok()?);
            u16::try_from(operation.payload.len() + memo_bytes).ok()?;
            visit(operation, memos.split_off(..memo_bytes)?);
            Some(())
        })?;
        if !memos.is_empty() {
            return Err(build_error(format!("{} bytes follow the last memo", memos.len())));
        }
        Ok(operations)
    }

    /// Calls `visit` with each whole transaction. Only its payload is copied, into a reused buffer.
    #[inline]
    pub fn visit_whole_transactions(
        &self,
        mut visit: impl FnMut(Transaction<'_>),
    ) -> Result<(), DecodeError> {
        let mut payload = Vec::new();
        self.visit_transactions(|operation, memo| {
            payload.clear();
            payload.extend_from_slice(operation.payload);
            payload.extend_from_slice(memo);
            visit(Transaction { payload: &payload, ..operation });
        })
        .map(drop)
    }

    /// Returns the transactions without their memos, and the operation column.
    pub fn join_ids(&self) -> Result<(Batch, OperationColumn), DecodeError> {
        let mut records = Vec::with_capacity(self.count_decoded_bytes(Column::Ids));
        let operations = self.visit_identified_operations(|operation| {
            write_record(operation, &[], &mut records);
            Some(())
        })?;
        Ok((Batch::from_records(records, self.get_count()), operations))
    }

    /// Returns the whole transactions, and the operation column.
    pub fn join_columns(&self) -> Result<(Batch, OperationColumn), DecodeError> {
        let mut records = Vec::with_capacity(self.get_record_bytes());
        let operations =
            self.visit_transactions(|operation, memo| write_record(operation, memo, &mut records))?;
        Ok((Batch::from_records(records, self.get_count()), operations))
    }
}

/// Returns a zeroed header and the columns, and the offsets of the IDs and of the memos.
fn write_plain_columns(batch: &Batch, split: PayloadSplit) -> (Vec<u8>, [usize; 2]) {
    let count = batch.get_count() as usize;
    let length_bytes = (ID_LENGTH_BYTES + MEMO_LENGTH_BYTES) * count;
    // Queues count a batch by its length, so its allocation must not be larger.
    let mut bytes = Vec::with_capacity(HEADER_BYTES + batch.as_bytes().len() + length_bytes);
    bytes.put_bytes(0, HEADER_BYTES);
    let mut ids_and_memos = Vec::with_capacity(count);
    for Transaction { client_id, id, payload } in batch.iter() {
        let (operation, memo) = split.split_payload(payload);
        write_record(build_operation_record(client_id, operation), &[], &mut bytes);
        ids_and_memos.push((id, memo));
    }
    let ids_start = bytes.len();
    for (id, _) in &ids_and_memos {
        bytes.push(id.len() as u8);
        bytes.extend_from_slice(id);
    }
    let memos_start = bytes.len();
    for (_, memo) in &ids_and_memos {
        prefetch_spare_capacity(&bytes);
        bytes.extend_from_slice(&(memo.len() as u16).to_le_bytes());
        bytes.extend_from_slice(memo);
    }
    (bytes, [ids_start, memos_start])
}

fn build_error(cause: impl ToString) -> DecodeError {
    DecodeError::MalformedColumns(cause.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClientId, OperationLayout};

    const SPLIT: PayloadSplit =
        PayloadSplit(&[OperationLayout { tag: 7, fixed_bytes: 5, item_bytes: 0 }]);

    fn build_batch(payload: &[u8]) -> Batch {
        Batch::from_iter([Transaction { client_id: ClientId(1), id: b"id", payload }; 3])
    }

    #[test]
    #[should_panic(expected = "while it was split")]
    fn a_bit_that_flips_in_the_split_stops_the_process() {
        let columns =
            ColumnBatch::split_unverified(&build_batch(b"\x07abcd memo"), SPLIT, 1.into());
        columns.assert_round_trip(&build_batch(b"\x07abcd memn"), SPLIT);
    }

    /// The joined records are correct, and so is the fingerprint.
    #[test]
    #[should_panic(expected = "while it was split")]
    fn an_operation_that_ends_at_another_offset_stops_the_process() {
        let batch = build_batch(b"\x07abcd memo");
        let columns = ColumnBatch::split_unverified(&batch, PayloadSplit(&[]), usize::MAX.into());
        let mut bytes = columns.0.to_vec();
        Header { split_fingerprint: SPLIT.compute_fingerprint(), ..columns.read_header() }
            .write_header(&mut bytes);
        ColumnBatch(bytes.into()).assert_round_trip(&batch, SPLIT);
    }
}
