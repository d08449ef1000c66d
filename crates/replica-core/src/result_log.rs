//! The result and the commit time of every applied position. Only rejections and changes of the time
//! take space.
//!
//! The log is a sequence of [`Record`]s, by ascending position, in blocks that end with a checksum.
//! Each block repeats the time at its start. Its bytes depend only on the order, so a block can be copied
//! from any replica. The file is synced before each snapshot, whose manifest holds the unwritten
//! last block.
//!
//! Blocks may be *missing*: skipped by a snapshot, or damaged. A result that could be in such a
//! block is unknown; it is never reported as a success.
//!
//! The blocks in memory are verified at each use. A damaged cached block is read again. A damaged unwritten
//! block stops the process, whose restart recomputes it from the last snapshot and the lanes' logs.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use lanecast_protocol::{CommitTime, Position, ResultCode};
use lanecast_storage::disk::{DiskFile, is_media_error};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64, xxh3_64_with_seed};

use crate::result_record::{
    RECORD_BYTES, Record, decode_position, decode_rejection, encode_rejection, encode_time,
    find_last_time, is_low_time_half, join_fields, split_fields,
};

pub(crate) const BLOCK_RECORD_COUNT: usize = 400;
const CHECKSUM_BYTES: usize = 8;
pub(crate) const BLOCK_BYTES: usize = BLOCK_RECORD_COUNT * RECORD_BYTES + CHECKSUM_BYTES;
const INDEX_LENGTH_MAX: usize = 1 << 16;

/// The results of consecutive positions that have one commit time, such as those of a batch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct BatchResults {
    pub codes: Vec<ResultCode>,
    pub time: Option<CommitTime>,
}

/// A checksum of the results and commit times of consecutive positions.
#[derive(Default)]
pub(crate) struct RangeChecksum {
    sum: u64,
    time: Option<CommitTime>,
}

impl RangeChecksum {
    pub fn get_value(&self) -> u64 {
        self.sum
    }

    pub fn add_batch(&mut self, first_position: Position, results: &BatchResults) {
        self.add_time(first_position, results.time);
        let codes = (first_position.0..).map(Position).zip(&results.codes);
        for (position, &code) in codes.filter(|&(_, &code)| code != ResultCode::SUCCESS) {
            self.add_record(&encode_rejection(position, code));
        }
    }

    fn add_time(&mut self, position: Position, time: Option<CommitTime>) {
        if std::mem::replace(&mut self.time, time) != time {
            let unix_ms = time.map_or(0, CommitTime::to_unix_ms);
            self.add_record([position.0, unix_ms].map(u64::to_le_bytes).as_flattened());
        }
    }

    fn add_record(&mut self, bytes: &[u8]) {
        self.sum = self.sum.wrapping_add(xxh3_64(bytes));
    }
}

/// The records after the last full block.
#[derive(Default)]
struct UnwrittenBlock {
    records: Vec<Record>,
    /// Has hashed each record as it was added.
    hasher: Xxh3Default,
}

impl UnwrittenBlock {
    fn push_record(&mut self, record: Record) {
        self.hasher.update(&record);
        self.records.push(record);
    }

    fn replace_records(&mut self, records: impl IntoIterator<Item = Record>) {
        self.records.clear();
        self.hasher.reset();
        records.into_iter().for_each(|record| self.push_record(record));
    }

    fn get_verified_records(&self) -> &[Record] {
        assert!(
            xxh3_64(self.records.as_flattened()) == self.hasher.digest(),
            "the unwritten block of the result log does not match its checksum; check this machine's memory"
        );
        &self.records
    }
}

pub(crate) struct ResultLog {
    file: Arc<dyn DiskFile>,
    block_count: u64,
    unwritten: UnwrittenBlock,
    /// The commit time of the last applied position.
    time: Option<CommitTime>,
    /// Ascending, and neither empty nor adjacent.
    missing_blocks: Vec<Range<u64>>,
    /// No missing block has a record at or after this position.
    missing_end: Position,
    /// The first position of the blocks that searches have read.
    index: BTreeMap<u64, Position>,
    /// The last block that was read, with its checksum, which also identifies its index.
    cached_block: Option<Box<[u8; BLOCK_BYTES]>>,
    /// If present, receives each full block with its index, instead of `file`.
    recomputed_blocks: Option<Vec<(u64, Vec<u8>)>>,
}

impl ResultLog {
    /// Creates an empty log that overwrites `file`.
    pub fn new(file: Arc<dyn DiskFile>) -> ResultLog {
        ResultLog {
            file,
            block_count: 0,
            unwritten: UnwrittenBlock::default(),
            time: None,
            missing_blocks: Vec::new(),
            missing_end: Position(0),
            index: BTreeMap::new(),
            cached_block: None,
            recomputed_blocks: None,
        }
    }

    /// Creates an empty log that writes nothing, and whose blocks are for `store_recomputed_blocks`.
    pub fn create_recomputed_log(&self) -> ResultLog {
        ResultLog { recomputed_blocks: Some(Vec::new()), ..ResultLog::new(self.file.clone()) }
    }

    pub fn take_recomputed_blocks(&mut self) -> impl Iterator<Item = (u64, Vec<u8>)> {
        self.recomputed_blocks.iter_mut().flat_map(std::mem::take)
    }

    /// Takes the new blocks of `recomputed`, and stores those that are missing or damaged here. Returns
    /// the index of a block that is intact here and differs, if there is one.
    pub fn store_recomputed_blocks(
        &mut self,
        recomputed: &mut ResultLog,
    ) -> io::Result<Option<u64>> {
        for (index, block) in recomputed.take_recomputed_blocks() {
            if index >= self.block_count {
                break;
            }
            match read_valid_block(&*self.file, index)? {
                Some(own) if own[..] != block => return Ok(Some(index)),
                Some(_) => {}
                None => self.file.write_at(&block, index * BLOCK_BYTES as u64)?,
            }
            self.record_filled_blocks(index..index + 1);
        }
        Ok(None)
    }

    /// Stores the missing blocks that are whole and valid in `bytes`, a copy of the log from `offset` on.
    pub fn store_copied_blocks(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let first_index = offset.div_ceil(BLOCK_BYTES as u64);
        let bytes = bytes.get((first_index * BLOCK_BYTES as u64 - offset) as usize..);
        for (index, block) in (first_index..).zip(bytes.unwrap_or_default().as_chunks().0) {
            if self.find_missing_blocks(index).is_some_and(|blocks| blocks.start == index)
                && is_valid_block(block, index)
            {
                self.file.write_at(block, index * BLOCK_BYTES as u64)?;
                self.record_filled_blocks(index..index + 1);
            }
        }
        Ok(())
    }

    /// Continues at `position`, where the log has `last_records` after `blocks.end` blocks. The
    /// file holds the blocks below `blocks.start`.
    pub fn restore_end(
        &mut self,
        position: Position,
        blocks: Range<u64>,
        last_records: &[(u64, u16)],
    ) {
        self.unwritten.replace_records(last_records.iter().copied().map(join_fields));
        self.time = find_last_time(self.unwritten.get_verified_records());
        (self.index, self.cached_block) = (BTreeMap::new(), None);
        (self.block_count, self.missing_end) = (blocks.end, position);
        self.missing_blocks = Vec::from_iter(Some(blocks).filter(|blocks| !blocks.is_empty()));
    }

    pub fn get_block_count(&self) -> u64 {
        self.block_count
    }

    pub fn list_last_records(&self) -> Vec<(u64, u16)> {
        self.unwritten.get_verified_records().iter().map(split_fields).collect()
    }

    /// Returns the first range of missing blocks, which is empty if there is none.
    pub fn get_missing_blocks(&self) -> Range<u64> {
        self.find_missing_blocks(0).unwrap_or(self.block_count..self.block_count)
    }

    pub fn list_missing_blocks(&self) -> &[Range<u64>] {
        &self.missing_blocks
    }

    pub fn count_missing_blocks(&self) -> u64 {
        self.missing_blocks.iter().map(|blocks| blocks.end - blocks.start).sum()
    }

    /// Returns the first consecutive missing blocks at or after `start`.
    pub fn find_missing_blocks(&self, start: u64) -> Option<Range<u64>> {
        let index = self.missing_blocks.partition_point(|blocks| blocks.end <= start);
        self.missing_blocks.get(index).map(|blocks| blocks.start.max(start)..blocks.end)
    }

    /// Returns the first consecutive written blocks at or after `start` that are not missing.
    pub fn find_stored_blocks(&self, start: u64) -> Range<u64> {
        let skipped = self.find_missing_blocks(start).filter(|blocks| blocks.start == start);
        let start = skipped.map_or(start, |blocks| blocks.end).min(self.block_count);
        start..self.find_missing_blocks(start).map_or(self.block_count, |blocks| blocks.start)
    }

    /// Returns the number of blocks before the first missing one.
    pub fn get_complete_block_count(&self) -> u64 {
        self.get_missing_blocks().start
    }

    /// Returns a number of blocks at the start of the log that depend on no result at or after `position`.
    pub fn count_blocks_below(&mut self, position: Position) -> io::Result<u64> {
        loop {
            match self.find_block(position) {
                Ok(block_index) => return Ok(block_index),
                // The search has found damage, which the next one passes over.
                Err(ReadError::MissingBlock) => {}
                Err(ReadError::Io(error)) => return Err(error),
            }
        }
    }

    /// Removes the blocks from `block_count` on from the file. Requires that they are missing. Those
    /// beyond the end of a file that is already shorter become missing too.
    pub fn truncate_file(&mut self, block_count: u64) -> io::Result<()> {
        let length = self.file.get_length()?.min(block_count * BLOCK_BYTES as u64);
        let absent_blocks = length / BLOCK_BYTES as u64..block_count.min(self.block_count);
        if !absent_blocks.is_empty() {
            self.record_missing_blocks(absent_blocks);
        }
        self.file.set_length(length)
    }

    /// Records that the file now holds `filled`.
    pub fn record_filled_blocks(&mut self, filled: Range<u64>) {
        if self.find_missing_blocks(filled.start).is_some_and(|blocks| blocks.start < filled.end) {
            let parts = self.missing_blocks.iter().flat_map(|blocks| {
                [
                    blocks.start..blocks.end.min(filled.start),
                    blocks.start.max(filled.end)..blocks.end,
                ]
            });
            self.missing_blocks = parts.filter(|blocks| !blocks.is_empty()).collect();
        }
    }

    /// Records that the written block at `block_index` cannot be read.
    pub fn record_damage(&mut self, block_index: u64) {
        // A read on another thread may have preceded the return to an earlier state.
        if block_index < self.block_count {
            tracing::error!(block_index, "a block of the result log is damaged");
            self.record_missing_blocks(block_index..block_index + 1);
        }
    }

    /// Requires `blocks` not to be empty.
    fn record_missing_blocks(&mut self, blocks: Range<u64>) {
        if self.find_missing_blocks(blocks.end - 1).is_none() {
            self.missing_end = Position(u64::MAX);
        }
        let index = self.missing_blocks.partition_point(|other| other.start <= blocks.start);
        self.missing_blocks.insert(index, blocks);
        self.missing_blocks.dedup_by(|next, previous| {
            let is_joined = next.start <= previous.end;
            if is_joined {
                previous.end = previous.end.max(next.end);
            }
            is_joined
        });
    }

    /// Records a rejection. Requires `position` to exceed that of the previous one.
    pub fn append_rejection(&mut self, position: Position, result: ResultCode) -> io::Result<()> {
        self.append_record(encode_rejection(position, result), Position(position.0 + 1))
    }

    /// Raises the commit time to `time` from `position` on, and returns the commit time. Requires
    /// `position` to exceed that of the last rejection.
    pub fn advance_time(
        &mut self,
        position: Position,
        time: Option<CommitTime>,
    ) -> io::Result<Option<CommitTime>> {
        if let Some(time) = time.filter(|_| time > self.time) {
            self.time = Some(time);
            for record in encode_time(position, time) {
                self.append_record(record, position)?;
            }
        }
        Ok(self.time)
    }

    /// No later record may have a position below `next_position`.
    fn append_record(&mut self, record: Record, next_position: Position) -> io::Result<()> {
        self.unwritten.push_record(record);
        if self.unwritten.records.len() == BLOCK_RECORD_COUNT {
            let records = self.unwritten.get_verified_records().as_flattened();
            let block = [records, &compute_checksum(records, self.block_count)].concat();
            match &mut self.recomputed_blocks {
                Some(blocks) => blocks.push((self.block_count, block)),
                None => self.file.write_at(&block, self.block_count * BLOCK_BYTES as u64)?,
            }
            self.block_count += 1;
            let records = self.time.iter().flat_map(|&time| encode_time(next_position, time));
            self.unwritten.replace_records(records);
        }
        Ok(())
    }

    /// Replaces `results` with those of the `count` applied positions from `first_position`, and
    /// the time of the first. Returns false, and leaves no result, if one of them may be in a missing block.
    pub fn read_results(
        &mut self,
        first_position: Position,
        count: usize,
        results: &mut BatchResults,
    ) -> io::Result<bool> {
        results.codes.clear();
        results.codes.resize(count, ResultCode::SUCCESS);
        match self.apply_records(first_position, results) {
            Ok(()) => Ok(true),
            Err(ReadError::MissingBlock) => {
                *results = BatchResults::default();
                Ok(false)
            }
            Err(ReadError::Io(error)) => Err(error),
        }
    }

    /// Returns the checksum of the applied `positions`, unless one of them may be in a missing block.
    pub fn compute_range_checksum(
        &mut self,
        positions: Range<Position>,
    ) -> io::Result<Option<RangeChecksum>> {
        let mut checksum = RangeChecksum::default();
        match self.sum_records(positions, &mut checksum) {
            Ok(()) => Ok(Some(checksum)),
            Err(ReadError::MissingBlock) => Ok(None),
            Err(ReadError::Io(error)) => Err(error),
        }
    }

    fn sum_records(
        &mut self,
        positions: Range<Position>,
        checksum: &mut RangeChecksum,
    ) -> Result<(), ReadError> {
        if positions.is_empty() {
            return Ok(());
        }
        let mut first = BatchResults { codes: vec![ResultCode::SUCCESS], time: None };
        self.apply_records(positions.start, &mut first)?;
        checksum.add_batch(positions.start, &first);
        for block_index in self.find_block(positions.start)?..=self.block_count {
            let block = self.read_block(block_index)?;
            let start = block.partition_point(|record| decode_position(record) <= positions.start);
            for (index, record) in block.iter().enumerate().skip(start) {
                let position = decode_position(record);
                if position >= positions.end {
                    return Ok(());
                } else if decode_rejection(record).is_some() {
                    checksum.add_record(record);
                } else if is_low_time_half(record) {
                    checksum.add_time(position, find_last_time(&block[..=index]));
                }
            }
        }
        Ok(())
    }

    /// Reports the result and the time of each of the applied `positions`, except those that may be in a missing
    /// block. It verifies a block once for the ascending positions within it.
    pub fn look_up_results(
        &mut self,
        mut positions: &[Position],
        mut report_result: impl FnMut((Position, ResultCode, Option<CommitTime>)),
    ) -> io::Result<()> {
        let mut results = BatchResults::default();
        while let Some(&first) = positions.first() {
            let block = match self.find_block(first).and_then(|index| self.read_block(index)) {
                Ok(block) => block,
                Err(ReadError::MissingBlock) => &[],
                Err(ReadError::Io(error)) => return Err(error),
            };
            // The next block may have further records of the last position.
            let covered = first..block.last().map_or(first, decode_position);
            let count = positions.iter().take_while(|position| covered.contains(position)).count();
            for &position in &positions[..count] {
                let end = block.partition_point(|record| decode_position(record) <= position);
                let records = block[..end].iter().rev();
                let code = (records.take_while(|&record| decode_position(record) == position))
                    .find_map(decode_rejection);
                let time = find_last_time(&block[..end]);
                report_result((position, code.unwrap_or(ResultCode::SUCCESS), time));
            }
            if count == 0 && self.read_results(first, 1, &mut results)? {
                report_result((first, results.codes[0], results.time));
            }
            positions = &positions[count.max(1)..];
        }
        Ok(())
    }

    fn apply_records(
        &mut self,
        first_position: Position,
        results: &mut BatchResults,
    ) -> Result<(), ReadError> {
        let first_block_index = self.find_block(first_position)?;
        let block = self.read_block(first_block_index)?;
        let end = block.partition_point(|record| decode_position(record) <= first_position);
        results.time = find_last_time(&block[..end]);
        for block_index in first_block_index..=self.block_count {
            let block = self.read_block(block_index)?;
            let start = block.partition_point(|record| decode_position(record) < first_position);
            for record in &block[start..] {
                let offset = (decode_position(record).0 - first_position.0) as usize;
                let Some(code) = results.codes.get_mut(offset) else { return Ok(()) };
                *code = decode_rejection(record).unwrap_or(*code);
            }
        }
        Ok(())
    }

    /// Returns the block that has the time of `position`. No earlier one has a rejection at or after it.
    fn find_block(&mut self, position: Position) -> Result<u64, ReadError> {
        if self.starts_at_or_before(self.block_count, position)? {
            return Ok(self.block_count);
        }
        let mut blocks = 0..self.block_count;
        for missing in self.missing_blocks.clone().into_iter().rev() {
            if position >= self.missing_end || self.starts_at_or_before(missing.end, position)? {
                blocks.start = missing.end;
                break;
            }
            blocks.end = missing.start;
        }
        // Steps of powers of two read the same blocks while the log grows, so the index helps.
        let mut found = blocks.start;
        for step in (0..u64::BITS - blocks.end.leading_zeros()).rev().map(|bit| 1 << bit) {
            if found + step < blocks.end && self.starts_at_or_before(found + step, position)? {
                found += step;
            }
        }
        Ok(found)
    }

    fn starts_at_or_before(&mut self, block: u64, position: Position) -> Result<bool, ReadError> {
        if let Some(&first) = self.index.get(&block) {
            return Ok(first <= position);
        }
        let Some(first) = self.read_block(block)?.first().map(decode_position) else {
            return Ok(false);
        };
        if self.index.len() == INDEX_LENGTH_MAX {
            self.index.clear();
        }
        self.index.insert(block, first);
        Ok(first <= position)
    }

    /// Returns a written block, or the unwritten one if `block_index` equals `block_count`.
    fn read_block(&mut self, block_index: u64) -> Result<&[Record], ReadError> {
        if block_index == self.block_count {
            return Ok(self.unwritten.get_verified_records());
        }
        if self.find_missing_blocks(block_index).is_some_and(|blocks| blocks.start == block_index) {
            return Err(ReadError::MissingBlock);
        }
        let block =
            match self.cached_block.take().filter(|block| is_valid_block(block, block_index)) {
                Some(block) => block,
                None => read_valid_block(&*self.file, block_index)
                    .map_err(ReadError::Io)?
                    .map(Box::new)
                    .ok_or(ReadError::MissingBlock)
                    .inspect_err(|_| self.record_damage(block_index))?,
            };
        Ok(self.cached_block.insert(block)[..BLOCK_BYTES - CHECKSUM_BYTES].as_chunks().0)
    }
}

enum ReadError {
    MissingBlock,
    Io(io::Error),
}

/// Returns the block at `block_index`, unless it is absent or damaged.
pub(crate) fn read_valid_block(
    file: &dyn DiskFile,
    block_index: u64,
) -> io::Result<Option<[u8; BLOCK_BYTES]>> {
    let mut block = [0; BLOCK_BYTES];
    match file.read_at(&mut block, block_index * BLOCK_BYTES as u64) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof || is_media_error(&error) => {
            Ok(None)
        }
        result => result.map(|()| is_valid_block(&block, block_index).then_some(block)),
    }
}

pub(crate) fn is_valid_block(block: &[u8; BLOCK_BYTES], block_index: u64) -> bool {
    let (records, checksum) = block.split_at(BLOCK_BYTES - CHECKSUM_BYTES);
    checksum == compute_checksum(records, block_index)
}

/// The seed detects a block that was written to another offset.
fn compute_checksum(records: &[u8], block_index: u64) -> [u8; CHECKSUM_BYTES] {
    xxh3_64_with_seed(records, block_index).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};
    use std::path::Path;

    use lanecast_storage::disk::{Disk, MemoryDisk, OpenMode};

    use super::*;

    const POSITION_COUNT: u64 = 50_021;

    fn compute_expected_result(position: u64) -> ResultCode {
        let is_rejected = position > 10 && position.is_multiple_of(3);
        ResultCode(if is_rejected { (position % 1000 + 1) as u16 } else { 0 })
    }

    /// The first positions have no time. It then changes at every 151st one, in both of its halves.
    fn compute_expected_time(position: u64) -> Option<CommitTime> {
        CommitTime::from_unix_ms(position.saturating_sub(2000) / 151 * 9_876_543_211)
    }

    fn build_log(end: u64) -> ResultLog {
        let mut log = ResultLog::new(Arc::new(tempfile::tempfile().unwrap()));
        append_results(&mut log, 0..end);
        log
    }

    fn append_results(log: &mut ResultLog, positions: Range<u64>) {
        for (position, result) in
            positions.map(|position| (Position(position), compute_expected_result(position)))
        {
            let time = compute_expected_time(position.0);
            assert_eq!(log.advance_time(position, time).unwrap(), time);
            assert_eq!(log.advance_time(position, CommitTime::from_unix_ms(0)).unwrap(), time);
            if result != ResultCode::SUCCESS {
                log.append_rejection(position, result).unwrap();
            }
        }
    }

    /// Checks every result that `log` gives, and returns the positions for which it gives none.
    fn list_unknown_positions(log: &mut ResultLog) -> Vec<u64> {
        let (mut unknown, mut results) = (Vec::new(), BatchResults::default());
        for (step, count) in [(1, 1), (97, 3000)] {
            for first in (0..=POSITION_COUNT - count).step_by(step) {
                let codes = Vec::from_iter((first..first + count).map(compute_expected_result));
                let expected = BatchResults { codes, time: compute_expected_time(first) };
                match log.read_results(Position(first), count as usize, &mut results).unwrap() {
                    true => assert_eq!(results, expected, "first_position={first}"),
                    false => unknown.extend((count == 1).then_some(first)),
                }
            }
        }
        let (positions, mut found) =
            (Vec::from_iter((0..POSITION_COUNT).map(Position)), Vec::new());
        log.look_up_results(&positions, |result| found.push(result)).unwrap();
        assert!(found.len() + unknown.len() >= positions.len());
        for (Position(position), result, time) in found {
            let expected = (compute_expected_result(position), compute_expected_time(position));
            assert_eq!((result, time), expected, "position={position}");
        }
        unknown
    }

    #[test]
    fn every_result_is_read_back() {
        let mut log = build_log(POSITION_COUNT);
        assert!(log.file.get_length().unwrap() <= (POSITION_COUNT / 3 + 800) * RECORD_BYTES as u64);
        assert_eq!(list_unknown_positions(&mut log), [0; 0]);
    }

    /// A read-only file that computes its blocks, in which every position is rejected.
    struct GeneratedFile;

    impl GeneratedFile {
        fn compute_result(position: u64) -> ResultCode {
            ResultCode((position % 997 + 1) as u16)
        }
    }

    impl DiskFile for GeneratedFile {
        fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
            let block_index = offset / BLOCK_BYTES as u64;
            let (records, checksum) = buffer.split_at_mut(BLOCK_BYTES - CHECKSUM_BYTES);
            let positions = block_index * BLOCK_RECORD_COUNT as u64..;
            for (record, position) in records.as_chunks_mut().0.iter_mut().zip(positions) {
                *record = encode_rejection(Position(position), Self::compute_result(position));
            }
            checksum.copy_from_slice(&compute_checksum(records, block_index));
            Ok(())
        }

        fn get_length(&self) -> io::Result<u64> {
            Err(ErrorKind::Unsupported.into())
        }

        fn set_length(&self, _length: u64) -> io::Result<()> {
            Err(ErrorKind::Unsupported.into())
        }

        fn write_at(&self, _bytes: &[u8], _offset: u64) -> io::Result<()> {
            Err(ErrorKind::Unsupported.into())
        }

        fn sync(&self) -> io::Result<()> {
            Err(ErrorKind::Unsupported.into())
        }
    }

    #[test]
    fn index_stays_bounded_and_results_survive_its_eviction() {
        let block_count = INDEX_LENGTH_MAX as u64 + 1000;
        let mut log = ResultLog { block_count, ..ResultLog::new(Arc::new(GeneratedFile)) };
        let (mut results, mut peak_length) = (BatchResults::default(), 0);
        // The first blocks are read again after the eviction.
        for block_index in (0..block_count).chain(0..1000) {
            let position = block_index * BLOCK_RECORD_COUNT as u64 + block_index % 300;
            assert!(log.read_results(Position(position), 1, &mut results).unwrap());
            assert_eq!(
                results.codes,
                [GeneratedFile::compute_result(position)],
                "position={position}"
            );
            peak_length = peak_length.max(log.index.len());
        }
        assert_eq!(peak_length, INDEX_LENGTH_MAX);
        assert!(log.index.len() < INDEX_LENGTH_MAX, "the index was never evicted");
    }

    #[test]
    fn damaged_cached_block_is_read_again() {
        let (mut log, mut results) = (build_log(POSITION_COUNT), BatchResults::default());
        assert!(log.read_results(Position(12), 1, &mut results).unwrap());
        log.cached_block.as_mut().unwrap()[..RECORD_BYTES].fill(0);
        assert!(log.read_results(Position(12), 1, &mut results).unwrap());
        assert_eq!(results.codes, [compute_expected_result(12)]);
    }

    #[test]
    fn damaged_unwritten_block_is_neither_read_nor_stored() {
        let operations: [fn(&mut ResultLog); 3] = [
            |log| _ = log.read_results(Position(12), 1, &mut BatchResults::default()),
            |log| _ = log.list_last_records(),
            |log| append_results(log, 100..2000),
        ];
        for (index, operation) in operations.into_iter().enumerate() {
            let mut log = build_log(100);
            log.unwritten.records[0][RECORD_BYTES - 1] ^= 1;
            let result = catch_unwind(AssertUnwindSafe(|| operation(&mut log)));
            assert!(result.is_err(), "index={index}");
            assert_eq!(log.file.get_length().unwrap(), 0);
        }
    }

    #[test]
    fn time_and_results_survive_a_restore_at_every_record_of_a_block() {
        let mut donor = build_log(0);
        let append_position = |log: &mut ResultLog, position: u64| {
            log.advance_time(Position(position), CommitTime::from_unix_ms(position / 2 + 1))
                .unwrap();
            if !position.is_multiple_of(7) {
                log.append_rejection(Position(position), ResultCode(9)).unwrap();
            }
        };
        let mut results = BatchResults::default();
        for position in 0..5000 {
            let (mut log, blocks) = (ResultLog::new(donor.file.clone()), 0..donor.block_count);
            log.restore_end(Position(position), blocks, &donor.list_last_records());
            append_position(&mut log, position);
            append_position(&mut donor, position);
            assert_eq!(log.unwritten.records, donor.unwritten.records, "position={position}");
            assert!(log.read_results(Position(position), 1, &mut results).unwrap());
            assert_eq!(results.time, CommitTime::from_unix_ms(position / 2 + 1));
            assert_eq!(results.codes == [ResultCode::SUCCESS], position.is_multiple_of(7));
        }
    }

    #[test]
    fn damaged_block_becomes_missing() {
        for block_index in [0, 7, 32, 40] {
            let mut log = build_log(POSITION_COUNT);
            log.file.write_at(&[0xff], block_index * BLOCK_BYTES as u64 + 9).unwrap();
            assert!(list_unknown_positions(&mut log).len() >= 1148);
            assert_eq!(log.get_missing_blocks(), block_index..block_index + 1);
            assert!(list_unknown_positions(&mut log).len() < 1220);
        }
    }

    #[test]
    fn results_between_damaged_blocks_stay_known_and_recomputed_blocks_replace_those() {
        let mut log = build_log(POSITION_COUNT);
        for block_index in [3, 20, 21, 38] {
            log.file.write_at(&[0xff], block_index * BLOCK_BYTES as u64 + 9).unwrap();
        }
        list_unknown_positions(&mut log);
        assert_eq!(log.missing_blocks, [3..4, 20..22, 38..39]);
        assert_eq!(
            [0, 3, 21, 99].map(|start| log.find_stored_blocks(start).start),
            [0, 4, 22, log.block_count]
        );
        assert!((4 * 1100..4 * 1220).contains(&list_unknown_positions(&mut log).len()));

        let mut diverged = log.create_recomputed_log();
        (0..400).for_each(|position| {
            diverged.append_rejection(Position(position), ResultCode(1)).unwrap()
        });
        assert_eq!(log.store_recomputed_blocks(&mut diverged).unwrap(), Some(0));
        let mut recomputed = log.create_recomputed_log();
        append_results(&mut recomputed, 0..POSITION_COUNT);
        assert_eq!(log.store_recomputed_blocks(&mut recomputed).unwrap(), None);
        assert_eq!(list_unknown_positions(&mut log), [0; 0]);
    }

    #[test]
    fn unreadable_block_counts_as_damaged() {
        let (disk, path) = (MemoryDisk::default(), Path::new("/data/results"));
        disk.create_directory(path.parent().unwrap()).unwrap();
        let file = disk.open_file(path, OpenMode::Create).unwrap();
        file.write_at(&[0; BLOCK_BYTES], 0).unwrap();
        disk.make_file_unreadable(path).unwrap();
        assert_eq!(read_valid_block(&*file, 0).unwrap(), None);
    }

    #[test]
    fn results_that_a_snapshot_skipped_are_unknown_until_their_blocks_are_filled() {
        let (mut log, donor) = (build_log(10_000), build_log(30_000));
        let blocks = log.get_complete_block_count()..donor.get_block_count();
        log.restore_end(Position(30_000), blocks.clone(), &donor.list_last_records());
        append_results(&mut log, 30_000..POSITION_COUNT);
        let unknown = list_unknown_positions(&mut log);
        assert!(unknown[0] > 9000 && unknown.len() > 19_000 && unknown.last() < Some(&30_000));

        for index in blocks.clone() {
            let block = read_valid_block(&*donor.file, index).unwrap().unwrap();
            log.file.write_at(&block, index * BLOCK_BYTES as u64).unwrap();
        }
        log.record_filled_blocks(blocks);
        assert_eq!(list_unknown_positions(&mut log), [0; 0]);
    }
}
