//! The records of the result log: `word: u64, value: u16`, little-endian.
//!
//! The low 56 bits of `word` are a position. If the others are 0, `value` is its rejection. Otherwise the
//! record has half of the commit time from that position on: bits 63 and 62 are `0b11` in the high
//! half and `0b10` in the low one, and the half's 22 bits are bits 61 to 56 and `value`.

use lanecast_protocol::{CommitTime, Position, ResultCode};

pub(crate) const RECORD_BYTES: usize = 10;
const POSITION_BIT_COUNT: u32 = 56;
const HALF_BIT_COUNT: u32 = CommitTime::BIT_COUNT / 2;
const HALF_MASK: u64 = (1 << HALF_BIT_COUNT) - 1;
const HIGH_HALF_TAG: u64 = 0b11;
const LOW_HALF_TAG: u64 = 0b10;

pub(crate) type Record = [u8; RECORD_BYTES];

pub(crate) fn join_fields((word, value): (u64, u16)) -> Record {
    let mut record = Record::default();
    record[..8].copy_from_slice(&word.to_le_bytes());
    record[8..].copy_from_slice(&value.to_le_bytes());
    record
}

pub(crate) fn split_fields(&[word @ .., low, high]: &Record) -> (u64, u16) {
    (u64::from_le_bytes(word), u16::from_le_bytes([low, high]))
}

pub(crate) fn encode_rejection(position: Position, result: ResultCode) -> Record {
    join_fields((position.0, result.0))
}

pub(crate) fn encode_time(position: Position, time: CommitTime) -> [Record; 2] {
    let unix_ms = time.to_unix_ms();
    [(HIGH_HALF_TAG, unix_ms >> HALF_BIT_COUNT), (LOW_HALF_TAG, unix_ms & HALF_MASK)].map(
        |(tag, half)| {
            let bits = tag << HALF_BIT_COUNT | half;
            join_fields((bits >> u16::BITS << POSITION_BIT_COUNT | position.0, bits as u16))
        },
    )
}

pub(crate) fn decode_position(record: &Record) -> Position {
    Position(split_fields(record).0 & ((1 << POSITION_BIT_COUNT) - 1))
}

pub(crate) fn decode_rejection(record: &Record) -> Option<ResultCode> {
    let (word, value) = split_fields(record);
    (word >> POSITION_BIT_COUNT == 0).then_some(ResultCode(value))
}

pub(crate) fn is_low_time_half(record: &Record) -> bool {
    split_fields(record).0 >> (u64::BITS - 2) == LOW_HALF_TAG
}

/// Returns the time that the last high half and the last low half of `records` make up.
pub(crate) fn find_last_time(records: &[Record]) -> Option<CommitTime> {
    let find_half = |tag| {
        let fields = records.iter().rev().map(split_fields);
        let mut bits =
            fields.map(|(word, value)| word >> POSITION_BIT_COUNT << u16::BITS | u64::from(value));
        bits.find(|bits| bits >> HALF_BIT_COUNT == tag).map(|bits| bits & HALF_MASK)
    };
    CommitTime::from_unix_ms(find_half(HIGH_HALF_TAG)? << HALF_BIT_COUNT | find_half(LOW_HALF_TAG)?)
}
