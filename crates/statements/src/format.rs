//! A segment file. `docs/storage.md` has its layout.
//!
//! Two tables of blocks, by account and by position, are followed by a footer that has the first key
//! and the checksum of each block. Records are in the postcard format.

use std::io;
use std::ops::Range;

use lanecast_ledger::{AccountId, Change};
use lanecast_protocol::{ClientId, ClusterId, CommitTime, Position};
use lanecast_storage::disk::{DiskFile, check_format_version};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const MAGIC: [u8; 8] = *b"LCSTATEM";
const FORMAT_VERSION: u32 = 1;
/// The footer's length and checksum, the version and the magic.
const TRAILER_BYTES: u64 = 24;
/// A block ends with the record that brings it to this size.
pub(crate) const BLOCK_BYTES: usize = 16 << 10;
/// An account with more entries starts a block, so that a search for another does not read them.
const LARGE_ACCOUNT_ENTRY_COUNT: usize = 2000;
/// No block is longer unless it is the one record of a large account: an entry has at most 41 bytes.
const SHARED_BLOCK_BYTES_MAX: usize = BLOCK_BYTES + 48 * LARGE_ACCOUNT_ENTRY_COUNT;
/// What decoding an entry costs, in bytes of blocks.
const ENTRY_COST_BYTES: usize = 12;
const WRITE_BYTES: usize = 1 << 20;

/// A posted transaction.
#[derive(Clone, Copy)]
pub(crate) struct TransactionRecord<'a> {
    pub position: Position,
    pub time: Option<CommitTime>,
    pub client_id: ClientId,
    pub id: &'a [u8],
}

/// What a segment has of one account.
#[derive(Clone, Default)]
pub(crate) struct AccountRecord {
    /// The balance before the segment's first position, or before the positions of a [`Selection`].
    pub opening_balance: i64,
    pub changes: Vec<(Position, Change)>,
}

/// A part of an account's record.
pub(crate) struct Selection {
    pub positions: Range<Position>,
    /// It ends with the transaction that brings it to this many entries.
    pub entry_count: usize,
}

impl Selection {
    /// Consumes the `changes` of a whole record only as far as needed, and adds their cost to `cost_bytes`.
    pub fn select_changes(
        &self,
        opening_balance: i64,
        changes: impl Iterator<Item = io::Result<(Position, Change)>>,
        cost_bytes: &mut usize,
    ) -> io::Result<AccountRecord> {
        let mut record = AccountRecord { opening_balance, changes: Vec::new() };
        for entry in changes {
            let (position, change) = entry?;
            *cost_bytes += ENTRY_COST_BYTES;
            if position < self.positions.start {
                record.opening_balance = record.opening_balance.wrapping_add(change.get_amount());
            } else if position < self.positions.end
                && (record.changes.len() < self.entry_count
                    || record.changes.last().is_some_and(|&(last, _)| last == position))
            {
                record.changes.push((position, change));
            } else {
                break;
            }
        }
        Ok(record)
    }
}

/// Consecutive transactions, each as its differences from the previous one.
#[derive(Clone)]
pub(crate) struct TransactionBlock {
    pub key: TransactionKey,
    last: TransactionKey,
    bytes: Vec<u8>,
    /// The result of `sum_bytes` for `bytes`.
    byte_sum: u32,
}

fn sum_bytes(bytes: &[u8]) -> u32 {
    bytes.iter().fold(0, |sum, &byte| sum.wrapping_add(byte.into()))
}

/// The position and the time of a block's first transaction.
pub(crate) type TransactionKey = (Position, Option<CommitTime>);

fn convert_to_ms(time: Option<CommitTime>) -> u64 {
    time.map_or(0, CommitTime::to_unix_ms)
}

#[inline]
fn append_fields(fields: impl Serialize, output: &mut Vec<u8>) {
    postcard::to_extend(&fields, output).expect("the fields are serializable");
}

fn take_fields<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> io::Result<T> {
    let (fields, rest) =
        postcard::take_from_bytes(input).map_err(|_| build_error("a record is malformed"))?;
    *input = rest;
    Ok(fields)
}

pub(crate) fn build_error(cause: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

impl TransactionBlock {
    pub fn new(key: TransactionKey) -> TransactionBlock {
        TransactionBlock {
            key,
            last: key,
            bytes: Vec::with_capacity(BLOCK_BYTES + 128),
            byte_sum: 0,
        }
    }

    /// # Panics
    /// If this process's memory has changed a record.
    pub fn read_bytes(&self) -> &[u8] {
        assert!(
            sum_bytes(&self.bytes) == self.byte_sum,
            "the statements' transactions from position={} are corrupt in this process's memory",
            self.key.0
        );
        &self.bytes
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() >= BLOCK_BYTES
    }

    #[inline]
    pub fn push_transaction(&mut self, record: TransactionRecord<'_>) {
        let TransactionRecord { position, time, client_id, id } = record;
        let (last_position, last_time) = std::mem::replace(&mut self.last, (position, time));
        let steps = (position.0 - last_position.0, convert_to_ms(time) - convert_to_ms(last_time));
        let start = self.bytes.len();
        append_fields((steps, client_id, id.len()), &mut self.bytes);
        self.bytes.extend_from_slice(id);
        self.byte_sum = self.byte_sum.wrapping_add(sum_bytes(&self.bytes[start..]));
    }
}

/// Decodes `block` through the first record at or after `last_position`.
pub(crate) fn decode_transactions(
    key: TransactionKey,
    last_position: Position,
    mut block: &[u8],
) -> io::Result<Vec<TransactionRecord<'_>>> {
    let (mut position, mut unix_ms, mut records) = (key.0, convert_to_ms(key.1), Vec::new());
    while !block.is_empty() && (records.is_empty() || position < last_position) {
        let (position_step, time_step, client_id, id): (u64, u64, _, _) = take_fields(&mut block)?;
        position.0 = position.0.wrapping_add(position_step);
        unix_ms = unix_ms.wrapping_add(time_step);
        records.push(TransactionRecord {
            position,
            time: CommitTime::from_unix_ms(unix_ms),
            client_id,
            id,
        });
    }
    Ok(records)
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct BlockReference<K> {
    pub key: K,
    offset: u64,
    length: u32,
    #[serde(with = "postcard::fixint::le")]
    checksum: u64,
}

impl<K> BlockReference<K> {
    pub fn get_byte_range(&self) -> Range<u64> {
        self.offset..self.offset + u64::from(self.length)
    }

    fn remove_key(&self) -> BlockReference<()> {
        let BlockReference { offset, length, checksum, .. } = *self;
        BlockReference { key: (), offset, length, checksum }
    }
}

/// Where a segment ends, and the commit times of its first and its last position.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub end_position: Position,
    pub first_time: Option<CommitTime>,
    pub last_time: Option<CommitTime>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Footer {
    cluster_id: ClusterId,
    first_position: Position,
    pub extent: Extent,
    account_blocks: Vec<BlockReference<AccountId>>,
    pub transaction_blocks: Vec<BlockReference<TransactionKey>>,
}

impl Footer {
    fn append_with_trailer(&self, output: &mut Vec<u8>) {
        let footer = postcard::to_vec(self).expect("a footer is serializable");
        let (length, checksum) =
            ((footer.len() as u32).to_le_bytes(), xxh3_64(&footer).to_le_bytes());
        output.extend(
            [&footer[..], &length, &checksum, &FORMAT_VERSION.to_le_bytes(), &MAGIC].concat(),
        );
    }
}

pub(crate) struct SegmentWriter<'a> {
    file: &'a dyn DiskFile,
    footer: Footer,
    written_bytes: u64,
    unwritten: Vec<u8>,
    /// The first and the last account of the open block, and where that starts in `unwritten`.
    open_block: Option<(AccountId, AccountId, usize)>,
}

impl<'a> SegmentWriter<'a> {
    pub fn new(file: &'a dyn DiskFile, cluster_id: ClusterId, first_position: Position) -> Self {
        let footer = Footer {
            cluster_id,
            first_position,
            extent: Extent::default(),
            account_blocks: Vec::new(),
            transaction_blocks: Vec::new(),
        };
        let unwritten = Vec::with_capacity(2 * WRITE_BYTES);
        SegmentWriter { file, footer, written_bytes: 0, unwritten, open_block: None }
    }

    /// Requires ascending accounts, and `changes` in the order in which they were posted.
    #[inline]
    pub fn push_account(
        &mut self,
        account: AccountId,
        opening_balance: i64,
        changes: &[(Position, Change)],
    ) -> io::Result<()> {
        if let Some((_, _, start)) = self.open_block
            && (self.unwritten.len() - start >= BLOCK_BYTES
                || changes.len() > LARGE_ACCOUNT_ENTRY_COUNT)
        {
            self.finish_account_block()?;
        }
        let (_, last_account, _) =
            self.open_block.get_or_insert((account, account, self.unwritten.len()));
        let account_step = account.0 - std::mem::replace(last_account, account).0;
        append_fields((account_step, opening_balance, changes.len()), &mut self.unwritten);
        let mut last_position = self.footer.first_position;
        for &(position, change) in changes {
            append_fields((position.0 - last_position.0, change), &mut self.unwritten);
            last_position = position;
        }
        Ok(())
    }

    /// Writes the rest of the file, and syncs it.
    pub fn finish_file<'b>(
        mut self,
        transactions: impl Iterator<Item = &'b TransactionBlock>,
        extent: Extent,
    ) -> io::Result<()> {
        self.finish_account_block()?;
        for block in transactions {
            let start = self.unwritten.len();
            self.unwritten.extend_from_slice(block.read_bytes());
            let reference = self.finish_block(block.key, start)?;
            self.footer.transaction_blocks.push(reference);
        }
        Footer { extent, ..self.footer }.append_with_trailer(&mut self.unwritten);
        self.file.write_at(&self.unwritten, self.written_bytes)?;
        self.file.sync()
    }

    fn finish_account_block(&mut self) -> io::Result<()> {
        if let Some((first_account, _, start)) = self.open_block.take() {
            let reference = self.finish_block(first_account, start)?;
            self.footer.account_blocks.push(reference);
        }
        Ok(())
    }

    fn finish_block<K>(&mut self, key: K, start: usize) -> io::Result<BlockReference<K>> {
        let (block, offset) = (&self.unwritten[start..], self.written_bytes + start as u64);
        let reference =
            BlockReference { key, offset, length: block.len() as u32, checksum: xxh3_64(block) };
        if self.unwritten.len() >= WRITE_BYTES {
            self.file.write_at(&self.unwritten, self.written_bytes)?;
            // The device then gets the file in pieces, between which it serves other syncs.
            self.file.start_writeback(self.written_bytes, self.unwritten.len() as u64)?;
            self.written_bytes += self.unwritten.len() as u64;
            self.unwritten.clear();
        }
        Ok(reference)
    }
}

/// Where the last search of one segment's accounts has stopped, so that ascending searches decode a block once.
#[derive(Default)]
pub(crate) struct AccountCursor {
    block_key: Option<AccountId>,
    block: Vec<u8>,
    /// The start of a record in `block`.
    offset: usize,
    /// The account of the record before `offset`, or else the block's key.
    previous: AccountId,
}

pub(crate) struct SegmentFile {
    file: Box<dyn DiskFile>,
    pub footer: Footer,
    footer_offset: u64,
    pub footer_bytes: usize,
}

impl SegmentFile {
    pub fn open(
        file: Box<dyn DiskFile>,
        cluster_id: ClusterId,
        first_position: Position,
    ) -> io::Result<SegmentFile> {
        let footer_end = file.get_length()?.saturating_sub(TRAILER_BYTES);
        let mut trailer = [0; TRAILER_BYTES as usize];
        file.read_at(&mut trailer, footer_end)?;
        let (length, checksum, version, magic): ([u8; 4], [u8; 8], [u8; 4], [u8; 8]) =
            take_fields(&mut &trailer[..])?;
        // No checksum covers the version, so only a plausible one counts as that of a later release.
        if let ([version, 0, 0, 0], MAGIC) = (version, magic) {
            check_format_version(version.into(), FORMAT_VERSION)?;
        }
        let length = u32::from_le_bytes(length);
        let offset = footer_end.checked_sub(length.into());
        let offset = offset.filter(|_| (version, magic) == (FORMAT_VERSION.to_le_bytes(), MAGIC));
        let offset =
            offset.ok_or_else(|| build_error("it does not end with a trailer of version 1"))?;
        let reference =
            BlockReference { key: (), offset, length, checksum: u64::from_le_bytes(checksum) };
        let footer: Footer = take_fields(&mut &read_block(&*file, &reference)?[..])?;
        if (footer.cluster_id, footer.first_position) != (cluster_id, first_position) {
            return Err(build_error("it has another cluster_id or first_position"));
        }
        Ok(SegmentFile { file, footer, footer_offset: offset, footer_bytes: length as usize })
    }

    /// Continues in the block of `cursor` if it can. Adds what it reads and decodes to `cost_bytes`.
    pub fn read_account(
        &self,
        account: AccountId,
        selection: &Selection,
        cursor: &mut AccountCursor,
        cost_bytes: &mut usize,
    ) -> io::Result<Option<AccountRecord>> {
        let blocks = &self.footer.account_blocks;
        let Some(reference) = blocks[..blocks.partition_point(|block| block.key <= account)].last()
        else {
            return Ok(None);
        };
        if reference.length as usize > SHARED_BLOCK_BYTES_MAX && reference.key != account {
            return Ok(None);
        }
        if cursor.block_key != Some(reference.key)
            || account <= cursor.previous && cursor.offset > 0
        {
            let block = read_block(&*self.file, reference)?;
            *cursor = AccountCursor {
                block_key: Some(reference.key),
                block,
                offset: 0,
                previous: reference.key,
            };
            *cost_bytes += BLOCK_BYTES.max(reference.length as usize);
        }
        let mut input = &cursor.block[cursor.offset..];
        while !input.is_empty() {
            let (account_step, opening_balance, count): (u64, i64, usize) =
                take_fields(&mut input)?;
            let other = AccountId(cursor.previous.0.wrapping_add(account_step));
            if other > account {
                break;
            }
            let mut position = self.footer.first_position;
            let mut changes = (0..count).map(|_| {
                let (position_step, change): (u64, Change) = take_fields(&mut input)?;
                position.0 = position.0.wrapping_add(position_step);
                Ok((position, change))
            });
            if other == account {
                return selection.select_changes(opening_balance, changes, cost_bytes).map(Some);
            }
            changes.try_for_each(|entry| entry.map(drop))?;
            (cursor.previous, cursor.offset) = (other, cursor.block.len() - input.len());
        }
        Ok(None)
    }

    /// Checks the checksum of every block. It reads adjacent blocks at once, since the file has no read-ahead.
    pub fn verify_blocks(&self) -> io::Result<()> {
        let (blocks, mut bytes) = (self.list_blocks(), Vec::new());
        let is_same_read = |block: &BlockReference<()>, next: &BlockReference<()>| {
            block.get_byte_range().end == next.offset
                && block.offset / WRITE_BYTES as u64 == next.offset / WRITE_BYTES as u64
        };
        for group in blocks.chunk_by(is_same_read) {
            let start = group[0].offset;
            bytes.resize(group.iter().map(|block| block.length as usize).sum(), 0);
            self.file.read_at(&mut bytes, start)?;
            for block in group {
                let offset = (block.offset - start) as usize;
                check_block(&bytes[offset..][..block.length as usize], block)?;
            }
        }
        Ok(())
    }

    fn list_blocks(&self) -> Vec<BlockReference<()>> {
        let Footer { account_blocks, transaction_blocks, .. } = &self.footer;
        let account_blocks = account_blocks.iter().map(BlockReference::remove_key);
        account_blocks.chain(transaction_blocks.iter().map(BlockReference::remove_key)).collect()
    }

    /// Returns the blocks that cannot be read, or have a wrong checksum.
    pub fn list_damaged_blocks(&self) -> Vec<BlockReference<()>> {
        let blocks = self.list_blocks().into_iter();
        blocks.filter(|block| read_block(&*self.file, block).is_err()).collect()
    }

    /// Overwrites `block` and syncs it, if `bytes` have its checksum. Returns whether they have.
    pub fn replace_block(&self, block: &BlockReference<()>, bytes: &[u8]) -> io::Result<bool> {
        if bytes.len() != block.length as usize || xxh3_64(bytes) != block.checksum {
            return Ok(false);
        }
        self.file.write_at(bytes, block.offset)?;
        self.file.sync().map(|()| true)
    }

    /// Writes and syncs a copy whose footer ends at `end_position`. Readers ignore its later records.
    pub fn write_truncated_copy(
        mut self,
        copy: &dyn DiskFile,
        end_position: Position,
    ) -> io::Result<()> {
        let mut buffer = Vec::new();
        for offset in (0..self.footer_offset).step_by(WRITE_BYTES) {
            buffer.resize(WRITE_BYTES.min((self.footer_offset - offset) as usize), 0);
            self.file.read_at(&mut buffer, offset)?;
            copy.write_at(&buffer, offset)?;
        }
        let Footer { extent, transaction_blocks, .. } = &mut self.footer;
        let last_block = transaction_blocks.iter().rfind(|block| block.key.0 < end_position);
        // A `last_time` that is too low only makes a following gap start earlier for a search by time.
        let last_time = last_block.map_or(extent.first_time, |block| block.key.1);
        *extent = Extent { end_position, last_time, ..*extent };
        buffer.clear();
        self.footer.append_with_trailer(&mut buffer);
        copy.write_at(&buffer, self.footer_offset)?;
        copy.sync()
    }

    /// Starts to load a block from the disk, and does not wait for it.
    pub fn prefetch_transaction_block(&self, index: usize) {
        let BlockReference { offset, length, .. } = self.footer.transaction_blocks[index];
        self.file.prefetch_range(offset, length.into());
    }

    pub fn read_transaction_block(&self, index: usize) -> io::Result<Vec<u8>> {
        read_block(&*self.file, &self.footer.transaction_blocks[index])
    }
}

fn read_block<K>(file: &dyn DiskFile, reference: &BlockReference<K>) -> io::Result<Vec<u8>> {
    let mut block = vec![0; reference.length as usize];
    file.read_at(&mut block, reference.offset)?;
    check_block(&block, reference).map(|()| block)
}

fn check_block<K>(block: &[u8], reference: &BlockReference<K>) -> io::Result<()> {
    if xxh3_64(block) != reference.checksum {
        return Err(build_error(&format!(
            "the block at offset={} has a wrong checksum",
            reference.offset
        )));
    }
    Ok(())
}
