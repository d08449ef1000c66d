//! Transactions in their encoded form, which is the same on the wire, on disk and in a replica.
//!
//! A record is `client_id: u32, id_bytes: u8, payload_bytes: u16, id, payload`, little-endian.
//! A [`Batch`] always holds whole records.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::num::NonZeroU32;

use bytes::Bytes;
use crc_fast::crc32_iscsi;
use prefetch_index::prefetch_index;

use crate::limits::RECORD_HEADER_BYTES;
use crate::{ClientId, DecodeError};

/// Iteration prefetches this many bytes per record, at this distance; see `journal/client-cutoff.md`.
const PREFETCH_BYTES: usize = 320;
const PREFETCH_DISTANCE_BYTES: usize = 2048;
const CACHE_LINE_BYTES: usize = 64;

/// One transaction, borrowed from a batch or from the caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transaction<'a> {
    pub client_id: ClientId,
    pub id: &'a [u8],
    pub payload: &'a [u8],
}

impl Transaction<'_> {
    /// Returns the length of this transaction's record in a batch.
    pub fn get_record_bytes(&self) -> usize {
        RECORD_HEADER_BYTES + self.id.len() + self.payload.len()
    }
}

#[inline]
fn split_record(bytes: &[u8]) -> Option<(Transaction<'_>, &[u8])> {
    let (&[c0, c1, c2, c3, id_bytes, p0, p1], rest) = bytes.split_first_chunk()?;
    let (id, rest) = rest.split_at_checked(usize::from(id_bytes))?;
    let (payload, rest) = rest.split_at_checked(usize::from(u16::from_le_bytes([p0, p1])))?;
    let client_id = ClientId(u32::from_le_bytes([c0, c1, c2, c3]));
    Some((Transaction { client_id, id, payload }, rest))
}

/// Appends the record of `transaction`, whose payload continues with `payload_suffix`.
#[inline]
pub(crate) fn write_record(
    transaction: Transaction<'_>,
    payload_suffix: &[u8],
    output: &mut Vec<u8>,
) {
    let Transaction { client_id, id, payload } = transaction;
    let id_bytes = u8::try_from(id.len()).expect("id exceeds 255 bytes");
    let payload_bytes =
        u16::try_from(payload.len() + payload_suffix.len()).expect("payload exceeds 65535 bytes");
    let ([c0, c1, c2, c3], [p0, p1]) = (client_id.0.to_le_bytes(), payload_bytes.to_le_bytes());
    output.extend_from_slice(&[c0, c1, c2, c3, id_bytes, p0, p1]);
    output.extend_from_slice(id);
    output.extend_from_slice(payload);
    output.extend_from_slice(payload_suffix);
}

/// Each record's address depends on the previous header, so cache misses would be serial.
#[inline]
pub(crate) fn prefetch_next_records(rest: &[u8]) {
    for offset in (0..PREFETCH_BYTES).step_by(CACHE_LINE_BYTES) {
        prefetch_index(rest, PREFETCH_DISTANCE_BYTES + offset);
    }
}

/// Prefetches the memory of the record after the next. A short copy would wait for each of its cache lines.
#[inline]
pub(crate) fn prefetch_spare_capacity(output: &Vec<u8>) {
    if output.capacity() - output.len() >= 2 * PREFETCH_BYTES {
        for offset in (0..PREFETCH_BYTES).step_by(CACHE_LINE_BYTES) {
            prefetch_index(&output[..], output.len() + PREFETCH_BYTES + offset);
        }
    }
}

/// An immutable sequence of transactions. Cloning shares the bytes.
#[derive(Clone, Default)]
pub struct Batch {
    bytes: Bytes,
    count: u32,
    /// Present after `add_checksum`. It is neither sent nor stored.
    checksum: Option<NonZeroU32>,
}

impl PartialEq for Batch {
    fn eq(&self, other: &Batch) -> bool {
        self.bytes == other.bytes
    }
}

impl Eq for Batch {}

impl Hash for Batch {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.bytes.hash(state);
    }
}

impl Batch {
    /// Checks that `bytes` holds whole records, and counts them.
    pub fn from_bytes(bytes: Bytes) -> Result<Batch, DecodeError> {
        let mut rest = &bytes[..];
        let mut count = 0;
        while !rest.is_empty() {
            prefetch_next_records(rest);
            (_, rest) = split_record(rest).ok_or(DecodeError::TruncatedRecord { index: count })?;
            count += 1;
        }
        Ok(Batch { bytes, count, checksum: None })
    }

    /// Lets `assert_intact` of this batch and its later clones detect a change of their bytes.
    pub fn add_checksum(&mut self) {
        self.checksum = self.checksum.or_else(|| Some(self.compute_checksum()));
    }

    /// # Panics
    /// If this process's memory has changed the batch since `add_checksum`.
    pub fn assert_intact(&self) {
        let is_intact = self.checksum.is_none_or(|checksum| checksum == self.compute_checksum());
        assert!(is_intact, "{self:?} is corrupt in this process's memory");
    }

    fn compute_checksum(&self) -> NonZeroU32 {
        NonZeroU32::new(crc32_iscsi(&self.bytes)).unwrap_or(NonZeroU32::MAX)
    }

    /// Requires that `records` is the output of `count` calls of `write_record`.
    pub(crate) fn from_records(records: Vec<u8>, count: u32) -> Batch {
        Batch { bytes: records.into(), count, checksum: None }
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the number of transactions.
    pub fn get_count(&self) -> u32 {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Loads the first records into the CPU cache, which iteration does not.
    pub fn prefetch_start(&self) {
        for offset in (0..PREFETCH_DISTANCE_BYTES.min(self.bytes.len())).step_by(CACHE_LINE_BYTES) {
            prefetch_index(&self.bytes[..], offset);
        }
    }

    /// Requires that a record starts at `byte_offset`.
    pub fn get_transaction_at(&self, byte_offset: usize) -> Transaction<'_> {
        split_record(&self.bytes[byte_offset..]).expect("a record starts at byte_offset").0
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Transaction<'_>> + Clone {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let transaction;
            prefetch_next_records(rest);
            (transaction, rest) = split_record(rest)?;
            Some(transaction)
        })
    }
}

impl fmt::Debug for Batch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Batch(count={}, bytes={})", self.count, self.bytes.len())
    }
}

impl<'a> FromIterator<Transaction<'a>> for Batch {
    fn from_iter<I: IntoIterator<Item = Transaction<'a>>>(transactions: I) -> Batch {
        let mut builder = BatchBuilder::default();
        transactions.into_iter().for_each(|transaction| builder.push(transaction));
        builder.take_batch()
    }
}

/// Accumulates transactions for a [`Batch`].
#[derive(Clone, Debug, Default)]
pub struct BatchBuilder {
    bytes: Vec<u8>,
    count: u32,
    /// The size of the previous batch, used as the capacity of the next one.
    previous_bytes: usize,
}

impl BatchBuilder {
    /// Appends `transaction`. Requires an ID of at most 255 bytes and a payload of at most 65,535.
    #[inline]
    pub fn push(&mut self, transaction: Transaction<'_>) {
        let record_bytes = transaction.get_record_bytes();
        self.bytes.reserve(record_bytes.max(std::mem::take(&mut self.previous_bytes)));
        prefetch_spare_capacity(&self.bytes);
        write_record(transaction, &[], &mut self.bytes);
        self.count += 1;
    }

    /// Returns the number of transactions.
    pub fn get_count(&self) -> u32 {
        self.count
    }

    /// Returns the encoded size.
    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Returns the accumulated batch and leaves the builder empty.
    pub fn take_batch(&mut self) -> Batch {
        let mut bytes = std::mem::take(&mut self.bytes);
        self.previous_bytes = bytes.len() + bytes.len() / 4;
        // Queues count a batch by its length, so its allocation must not be much larger.
        if bytes.capacity() > 2 * bytes.len() {
            bytes.shrink_to_fit();
        }
        Batch { bytes: Bytes::from(bytes), count: std::mem::take(&mut self.count), checksum: None }
    }
}
