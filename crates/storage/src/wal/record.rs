//! The encoding of records within a group.
//!
//! A stored record is `body_bytes: u32, checksum: u32, body`, where the body is an encoded
//! [`WalRecord`]. An implied skip is the single `u32` `IMPLIED_SKIP_FLAG | lane`. It stands for
//! [`build_next_skip`] of the lane's previous entry, which is a skip in the same segment.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut, Bytes};
use crc_fast::crc32_iscsi;
use lanecast_protocol::{
    Batch, DecodeError, Entry, LaneId, LogIndex, Round, WalRecord, decode_message, encode_message,
};

use super::group::GroupBuffer;

const RECORD_HEADER_BYTES: usize = 8;
const IMPLIED_SKIP_FLAG: u32 = 1 << 31;

/// An entry whose index is a multiple of this is always stored, which bounds the number of skips
/// that a reader derives to reach a given index.
const RUN_ENTRY_COUNT_MAX: u64 = 1024;

/// The reason why bytes are not a valid record.
#[derive(Debug, thiserror::Error)]
pub(super) enum RecordError {
    #[error("the record extends past its group")]
    Truncated,
    #[error("the record has a wrong checksum")]
    WrongChecksum,
    #[error("an implied skip of lane={0} does not follow a skip")]
    UnexpectedSkip(LaneId),
    #[error(transparent)]
    Malformed(#[from] DecodeError),
}

/// What the location index needs to know about an entry in a group.
#[derive(Clone, Copy)]
pub(super) struct EntryLocation {
    pub lane: LaneId,
    pub index: LogIndex,
    /// The offset of the record in its segment.
    pub offset: u32,
    /// The length of the record, or `None` for an implied skip.
    pub stored_bytes: Option<u32>,
}

impl EntryLocation {
    /// Returns the location of `record` if it is an entry.
    pub fn new(record: &WalRecord, offset: u64, record_bytes: usize) -> Option<EntryLocation> {
        let WalRecord::Entry(Entry { lane, index, .. }) = *record else { return None };
        let offset = u32::try_from(offset).expect("a segment is smaller than 4 GiB");
        let stored_bytes = (record_bytes >= RECORD_HEADER_BYTES).then_some(record_bytes as u32);
        Some(EntryLocation { lane, index, offset, stored_bytes })
    }
}

/// Returns the entry that an idle leader appends after `entry`.
pub(super) fn build_next_skip(entry: &Entry) -> Entry {
    let round = Round(entry.round.0.saturating_add(1));
    Entry::new(entry.lane, entry.term, entry.compute_id(), round, None, Batch::default())
}

/// Decodes one stored record, with its header, and verifies its checksum.
pub(super) fn decode_stored_record(mut record: Bytes) -> Result<WalRecord, RecordError> {
    let body_bytes = record.try_get_u32_le().map_err(|_| RecordError::Truncated)?;
    let checksum = record.try_get_u32_le().map_err(|_| RecordError::Truncated)?;
    if body_bytes as usize != record.len() || checksum != crc32_iscsi(&record) {
        return Err(RecordError::WrongChecksum);
    }
    Ok(decode_message(&record)?)
}

/// Encodes or decodes the records of one segment, in order.
#[derive(Default)]
pub(super) struct RecordCodec {
    /// What an implied skip of each lane would stand for.
    next_skips: BTreeMap<LaneId, Option<Entry>>,
    head: Vec<u8>,
    batches: Vec<Bytes>,
}

impl RecordCodec {
    /// Adds `record` to `group` and returns its length, or `None` if it does not fit.
    pub fn encode_record(&mut self, record: &WalRecord, group: &mut GroupBuffer) -> Option<usize> {
        let record_bytes = match record {
            WalRecord::Entry(entry) if self.is_implied(entry) => {
                let word = (IMPLIED_SKIP_FLAG | u32::from(entry.lane.0)).to_le_bytes();
                if word.len() > group.get_free_bytes() {
                    return None;
                }
                group.extend(word.len()).copy_from_slice(&word);
                word.len()
            }
            _ => self.encode_stored_record(record, group)?,
        };
        self.update_next_skip(record);
        Some(record_bytes)
    }

    /// Returns the record at the start of `bytes`, in an allocation of its own, and its length.
    pub fn decode_record(&mut self, bytes: &[u8]) -> Result<(WalRecord, usize), RecordError> {
        let word = u32::from_le_bytes(*bytes.first_chunk().ok_or(RecordError::Truncated)?);
        let (record, record_bytes) = if word & IMPLIED_SKIP_FLAG != 0 {
            let lane = LaneId(word as u16);
            let skip = self.next_skips.get_mut(&lane).and_then(Option::take);
            (WalRecord::Entry(skip.ok_or(RecordError::UnexpectedSkip(lane))?), size_of::<u32>())
        } else {
            let record_bytes = RECORD_HEADER_BYTES + word as usize;
            let stored = bytes.get(..record_bytes).ok_or(RecordError::Truncated)?;
            (decode_stored_record(Bytes::copy_from_slice(stored))?, record_bytes)
        };
        self.update_next_skip(&record);
        Ok((record, record_bytes))
    }

    fn is_implied(&self, entry: &Entry) -> bool {
        !entry.index.0.is_multiple_of(RUN_ENTRY_COUNT_MAX)
            && self.next_skips.get(&entry.lane).and_then(Option::as_ref) == Some(entry)
    }

    fn update_next_skip(&mut self, record: &WalRecord) {
        if let WalRecord::Entry(entry) = record {
            // Recovery checks an entry's index only after it is decoded.
            let has_next_skip = entry.batch.is_empty() && entry.index.0 < u64::MAX;
            let next_skip = has_next_skip.then(|| build_next_skip(entry));
            self.next_skips.insert(entry.lane, next_skip);
        }
    }

    fn encode_stored_record(
        &mut self,
        record: &WalRecord,
        group: &mut GroupBuffer,
    ) -> Option<usize> {
        self.head.clear();
        self.batches.clear();
        encode_message(record.clone(), &mut self.head, &mut self.batches);
        let body_bytes = self.head.len() + self.batches.iter().map(Bytes::len).sum::<usize>();
        let record_bytes = RECORD_HEADER_BYTES + body_bytes;
        if record_bytes > group.get_free_bytes() {
            return None;
        }
        let (mut header, body) = group.extend(record_bytes).split_at_mut(RECORD_HEADER_BYTES);
        let mut rest = &mut *body;
        rest.put_slice(&self.head);
        self.batches.drain(..).for_each(|batch| rest.put_slice(&batch));
        header.put_u32_le(body_bytes as u32);
        header.put_u32_le(crc32_iscsi(body));
        Some(record_bytes)
    }
}
