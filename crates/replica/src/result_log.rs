//! The result of every applied position. Only refusals take space.
//!
//! The log is a sequence of records `position: u64, result: u16`, little-endian and ascending, in
//! blocks that end with a checksum. It is derived data: it is never synced, and a replay rebuilds
//! it. Memory holds the unwritten last block, the block read last, and an index of at most
//! [`INDEX_LENGTH_MAX`] positions.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use lanecast_protocol::{Position, ResultCode};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const RECORD_BYTES: usize = 10;
const BLOCK_RECORD_COUNT: usize = 400;
const CHECKSUM_BYTES: usize = 8;
const BLOCK_BYTES: usize = BLOCK_RECORD_COUNT * RECORD_BYTES + CHECKSUM_BYTES;
const INDEX_LENGTH_MAX: usize = 1 << 16;

type Record = [u8; RECORD_BYTES];

/// Where a replica keeps its result log: a [`File`], or a `Vec<u8>` in a simulation.
pub trait ResultStorage: Send {
    /// Writes `bytes` at `offset`, which is the number of bytes written so far.
    fn append_bytes(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Fills `buffer` with the bytes written at `offset`.
    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
}

impl ResultStorage for File {
    fn append_bytes(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }
}

impl ResultStorage for Vec<u8> {
    fn append_bytes(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.truncate(offset as usize);
        self.extend_from_slice(bytes);
        Ok(())
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        buffer.copy_from_slice(&self[offset as usize..][..buffer.len()]);
        Ok(())
    }
}

pub(crate) struct ResultLog {
    storage: Box<dyn ResultStorage>,
    block_count: u64,
    unwritten: Vec<Record>,
    /// The first position of every `index_stride`-th written block.
    index: Vec<Position>,
    index_stride: u64,
    index_length_max: usize,
    cached_block_index: Option<u64>,
    cached_block: Vec<Record>,
}

impl ResultLog {
    /// Creates an empty log that overwrites `storage`.
    pub fn new(storage: Box<dyn ResultStorage>) -> ResultLog {
        ResultLog {
            storage,
            block_count: 0,
            unwritten: Vec::with_capacity(BLOCK_RECORD_COUNT),
            index: Vec::new(),
            index_stride: 1,
            index_length_max: INDEX_LENGTH_MAX,
            cached_block_index: None,
            cached_block: vec![Record::default(); BLOCK_RECORD_COUNT],
        }
    }

    /// Records a refusal. Requires `position` to exceed that of the previous one.
    pub fn append_refusal(&mut self, position: Position, result: ResultCode) -> io::Result<()> {
        let mut record = Record::default();
        record[..8].copy_from_slice(&position.0.to_le_bytes());
        record[8..].copy_from_slice(&result.0.to_le_bytes());
        self.unwritten.push(record);
        if self.unwritten.len() == BLOCK_RECORD_COUNT {
            self.write_block()?;
        }
        Ok(())
    }

    /// Replaces `results` with those of the `count` applied positions from `first_position`.
    pub fn read_results(
        &mut self,
        first_position: Position,
        count: usize,
        results: &mut Vec<ResultCode>,
    ) -> io::Result<()> {
        results.clear();
        results.resize(count, ResultCode::SUCCESS);
        let mut block_index = self.find_block(first_position)?;
        while block_index <= self.block_count {
            let block = self.read_block(block_index)?;
            let start = block.partition_point(|record| decode_position(record) < first_position);
            for record in &block[start..] {
                let offset = decode_position(record).0 - first_position.0;
                let Some(result) = results.get_mut(offset as usize) else { return Ok(()) };
                *result = ResultCode(u16::from_le_bytes([record[8], record[9]]));
            }
            block_index += 1;
        }
        Ok(())
    }

    /// Returns the last block that starts at or before `position`, or else the first block.
    fn find_block(&mut self, position: Position) -> io::Result<u64> {
        if self.unwritten.first().is_some_and(|first| decode_position(first) <= position) {
            return Ok(self.block_count);
        }
        let group_count = self.index.partition_point(|&first| first <= position) as u64;
        let mut low = group_count.saturating_sub(1) * self.index_stride;
        let mut high = self.block_count.min(group_count * self.index_stride);
        while low + 1 < high {
            let middle = low.midpoint(high);
            if decode_position(&self.read_block(middle)?[0]) <= position {
                low = middle;
            } else {
                high = middle;
            }
        }
        Ok(low)
    }

    fn write_block(&mut self) -> io::Result<()> {
        let offset = self.block_count * BLOCK_BYTES as u64;
        let records = self.unwritten.as_flattened();
        let checksum = compute_checksum(records, self.block_count);
        self.storage.append_bytes(offset, &[records, &checksum].concat())?;
        if self.index.len() == self.index_length_max {
            self.index = self.index.iter().step_by(2).copied().collect();
            self.index_stride *= 2;
        }
        if self.block_count.is_multiple_of(self.index_stride) {
            self.index.push(decode_position(&self.unwritten[0]));
        }
        self.block_count += 1;
        self.unwritten.clear();
        Ok(())
    }

    /// Returns a written block, or the unwritten one if `block_index` equals `block_count`.
    fn read_block(&mut self, block_index: u64) -> io::Result<&[Record]> {
        if block_index == self.block_count {
            return Ok(&self.unwritten);
        }
        if self.cached_block_index.take() != Some(block_index) {
            let offset = block_index * BLOCK_BYTES as u64;
            let mut block = [0; BLOCK_BYTES];
            self.storage.read_bytes(offset, &mut block)?;
            let (records, checksum) = block.split_at(BLOCK_BYTES - CHECKSUM_BYTES);
            if checksum != compute_checksum(records, block_index) {
                let message = format!("the block at offset={offset} has a wrong checksum");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            self.cached_block.as_flattened_mut().copy_from_slice(records);
        }
        self.cached_block_index = Some(block_index);
        Ok(&self.cached_block)
    }
}

/// The seed detects a block that was written to another offset.
fn compute_checksum(records: &[u8], block_index: u64) -> [u8; CHECKSUM_BYTES] {
    xxh3_64_with_seed(records, block_index).to_le_bytes()
}

fn decode_position(&[position @ .., _, _]: &Record) -> Position {
    Position(u64::from_le_bytes(position))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_expected_result(position: u64) -> ResultCode {
        let is_refused = position > 10 && position.is_multiple_of(3);
        ResultCode(if is_refused { (position % 1000 + 1) as u16 } else { 0 })
    }

    #[test]
    fn damaged_block_is_an_error() {
        let file = tempfile::tempfile().unwrap();
        let mut log = ResultLog::new(Box::new(file.try_clone().unwrap()));
        for position in 0..BLOCK_RECORD_COUNT as u64 {
            log.append_refusal(Position(position), ResultCode(12)).unwrap();
        }
        file.write_all_at(&[13], 8).unwrap();
        let error = log.read_results(Position(0), 1, &mut Vec::new()).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
    }

    #[test]
    fn every_result_is_read_back_with_a_bounded_index() {
        let file = tempfile::tempfile().unwrap();
        let mut log = ResultLog::new(Box::new(file.try_clone().unwrap()));
        log.index_length_max = 4;
        let position_count = 50_021;
        for position in 0..position_count {
            let result = compute_expected_result(position);
            if result != ResultCode::SUCCESS {
                log.append_refusal(Position(position), result).unwrap();
            }
        }
        assert!(log.index.len() <= 4);
        assert!(file.metadata().unwrap().len() <= position_count / 3 * RECORD_BYTES as u64);
        let mut results = Vec::new();
        for (step, count) in [(1, 1), (97, 3000)] {
            for first in (0..=position_count - count).step_by(step) {
                log.read_results(Position(first), count as usize, &mut results).unwrap();
                let expected: Vec<_> =
                    (first..first + count).map(compute_expected_result).collect();
                assert_eq!(results, expected, "first_position={first}");
            }
        }
    }
}
