//! The entries of the newest positions, in memory.
//!
//! No peer confirms them, so they have checksums. A read or a write of a damaged one panics.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use lanecast_ledger::{AccountId, Change};
use lanecast_protocol::{CommitTime, Position};

use crate::balances::Balances;
use crate::coverage::SegmentName;
use crate::format::{AccountRecord, Extent, SegmentWriter, TransactionBlock, TransactionRecord};

/// The positions and the transactions of a segment that is in memory. A clone shares the full blocks.
#[derive(Clone)]
pub(crate) struct SegmentHead {
    pub name: SegmentName,
    pub extent: Extent,
    full_blocks: Vec<Arc<TransactionBlock>>,
    open_block: Option<TransactionBlock>,
}

impl SegmentHead {
    pub fn new(name: SegmentName) -> SegmentHead {
        let extent = Extent { end_position: name.first_position, ..Extent::default() };
        SegmentHead { name, extent, full_blocks: Vec::new(), open_block: None }
    }

    pub fn is_empty(&self) -> bool {
        self.extent.end_position == self.name.first_position
    }

    /// Adds the next position, which has the commit time `time`.
    #[inline]
    pub fn push_position(&mut self, time: Option<CommitTime>) {
        if self.is_empty() {
            self.extent.first_time = time;
        }
        self.extent.end_position.0 += 1;
        self.extent.last_time = time;
    }

    #[inline]
    pub fn push_transaction(&mut self, record: TransactionRecord<'_>) {
        self.full_blocks.extend(self.open_block.take_if(|block| block.is_full()).map(Arc::new));
        let create_block = || TransactionBlock::new((record.position, record.time));
        self.open_block.get_or_insert_with(create_block).push_transaction(record);
    }

    pub fn iter_blocks(&self) -> impl Iterator<Item = &TransactionBlock> {
        self.full_blocks.iter().map(|block| &**block).chain(&self.open_block)
    }

    pub fn finish_file(&self, writer: SegmentWriter<'_>) -> io::Result<()> {
        writer.finish_file(self.iter_blocks(), self.extent)
    }
}

/// One account's part of the sorted entries.
struct AccountGroup {
    account: AccountId,
    row_index: usize,
    entry_count: usize,
    opening_balance: i64,
}

#[derive(Clone, Copy)]
struct EntryKey {
    account: AccountId,
    change_index: u32,
    checksum: u32,
}

/// Shows each change of one bit of its arguments.
#[inline]
fn compute_checksum(account: AccountId, (position, change): (Position, Change)) -> u32 {
    let fields = match change {
        Change::Transfer { amount, counterparty } => amount as u64 ^ counterparty.0,
        Change::Interest { amount } => amount as u64 ^ 1,
        Change::Opened { overdraft_limit } => overdraft_limit ^ 2,
        Change::LimitChanged { overdraft_limit } => overdraft_limit ^ 3,
        Change::Reserved { hold_amount, counterparty, hold } => {
            hold_amount as u64 ^ counterparty.0 ^ hold.0 ^ 4
        }
        Change::HoldPosted { amount, counterparty, hold } => {
            amount as u64 ^ counterparty.0 ^ hold.0 ^ 5
        }
        Change::Voided { counterparty, hold } => counterparty.0 ^ hold.0 ^ 6,
        Change::Expired { counterparty, hold } => counterparty.0 ^ hold.0 ^ 7,
        Change::Moved { amount, counterparty } => amount as u64 ^ counterparty.0 ^ 8,
        Change::FreezeChanged { frozen } => (frozen as u64) << 8 ^ 9,
        Change::Closed => 10,
    };
    let word = account.0 ^ position.0.rotate_left(16) ^ fields.rotate_left(8);
    word as u32 ^ (word >> 32) as u32
}

impl EntryKey {
    #[inline]
    fn assert_intact(&self, change: (Position, Change)) {
        assert!(
            self.checksum == compute_checksum(self.account, change),
            "a statement entry of account={} is corrupt in this process's memory",
            self.account
        );
    }
}

/// The entries of the open segment.
#[derive(Default)]
pub(crate) struct EntryBuffer {
    /// Those of one account ascend.
    keys: Vec<EntryKey>,
    /// The wrapping sum of the accounts of `keys`. A search does not read the checksum of a key whose account is damaged.
    account_sum: u64,
    changes: Vec<(Position, Change)>,
    /// The result of `sort_entries`, by ascending account.
    groups: Vec<AccountGroup>,
    sorted_changes: Vec<(Position, Change)>,
}

impl EntryBuffer {
    pub fn count_entries(&self) -> usize {
        self.keys.len()
    }

    #[inline]
    pub fn push_entry(&mut self, account: AccountId, position: Position, change: Change) {
        let checksum = compute_checksum(account, (position, change));
        self.keys.push(EntryKey { account, change_index: self.changes.len() as u32, checksum });
        self.account_sum = self.account_sum.wrapping_add(account.0);
        self.changes.push((position, change));
    }

    /// `balances` are those before the first entry.
    pub fn build_records(
        &self,
        accounts: &[AccountId],
        balances: &Balances,
    ) -> BTreeMap<AccountId, AccountRecord> {
        let build_record = |&account| {
            (
                account,
                AccountRecord {
                    opening_balance: balances.read_balance(account),
                    changes: Vec::new(),
                },
            )
        };
        let (mut records, mut account_sum) =
            (BTreeMap::from_iter(accounts.iter().map(build_record)), 0u64);
        let [first, last] =
            [accounts.iter().min(), accounts.iter().max()].map(|id| id.map_or(0, |id| id.0));
        for key in &self.keys {
            account_sum = account_sum.wrapping_add(key.account.0);
            if key.account.0.wrapping_sub(first) <= last - first
                && let Some(AccountRecord { changes, .. }) = records.get_mut(&key.account)
            {
                key.assert_intact(*changes.push_mut(self.changes[key.change_index as usize]));
            }
        }
        assert!(
            account_sum == self.account_sum,
            "the account of a statement entry is corrupt in this process's memory"
        );
        records
    }

    /// Each random access to memory has a loop of its own, so that its cache misses overlap.
    pub fn sort_entries(&mut self, balances: &Balances) {
        let EntryBuffer { keys, changes, groups, sorted_changes, .. } = self;
        radsort::sort_by_key(keys, |key| key.account.0);
        sorted_changes.clear();
        sorted_changes.extend(keys.iter().map(|key| changes[key.change_index as usize]));
        keys.iter().zip(&*sorted_changes).for_each(|(key, &change)| key.assert_intact(change));
        balances.assert_intact();
        let mut find_row = balances.start_search();
        groups.clear();
        groups.extend(keys.chunk_by(|first, second| first.account == second.account).map(|keys| {
            let account = keys[0].account;
            AccountGroup {
                account,
                row_index: find_row(account),
                entry_count: keys.len(),
                opening_balance: 0,
            }
        }));
        groups
            .iter_mut()
            .for_each(|group| group.opening_balance = balances.get_rows()[group.row_index]);
    }

    fn iter_groups(&self) -> impl Iterator<Item = (&AccountGroup, &[(Position, Change)])> {
        let mut rest = &self.sorted_changes[..];
        self.groups.iter().map(move |group| {
            (group, rest.split_off(..group.entry_count).expect("the counts add up"))
        })
    }

    /// Writes each account that has entries, and if `is_full` the others too. Requires `sort_entries`.
    pub fn write_accounts(
        &self,
        balances: &Balances,
        is_full: bool,
        writer: &mut SegmentWriter<'_>,
    ) -> io::Result<()> {
        let mut groups = self.iter_groups().peekable();
        if !is_full {
            return groups.try_for_each(|(group, changes)| {
                writer.push_account(group.account, group.opening_balance, changes)
            });
        }
        balances.iter_accounts().try_for_each(|(account, row_index)| {
            let changes = groups
                .next_if(|(group, _)| group.account == account)
                .map_or(&[][..], |(_, changes)| changes);
            writer.push_account(account, balances.get_rows()[row_index], changes)
        })
    }

    /// Adds all entries to `balances`, and removes them. Requires `sort_entries`.
    pub fn drain_into(&mut self, balances: &mut Balances) {
        for (group, changes) in self.iter_groups() {
            let amounts = changes.iter().map(|(_, change)| change.get_amount());
            balances.add_to_row(group.row_index, amounts.fold(0, i64::wrapping_add));
        }
        self.account_sum = 0;
        self.keys.clear();
        self.changes.clear();
        self.groups.clear();
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::*;

    #[test]
    fn entry_with_a_flipped_bit_is_neither_read_nor_stored() {
        const ACCOUNT: AccountId = AccountId(0);
        const fn build_change(amount: i64) -> Change {
            Change::Transfer { amount, counterparty: AccountId(1) }
        }
        let mut balances = Balances::default();
        (0..2).for_each(|id| balances.add_account(AccountId(id), Default::default(), 0));
        balances.sort_accounts();
        let alterations: [fn(&mut EntryBuffer); 5] = [
            |_| {},
            |entries| entries.keys[0].account.0 ^= 1,
            |entries| entries.keys[0].change_index ^= 1,
            |entries| entries.changes[0].0.0 ^= 1 << 40,
            |entries| entries.changes[0].1 = build_change(5 ^ 1 << 62),
        ];
        for (index, alter_entries) in alterations.into_iter().enumerate() {
            let mut entries = EntryBuffer::default();
            (0..2).for_each(|position| {
                entries.push_entry(ACCOUNT, Position(position), build_change(5))
            });
            alter_entries(&mut entries);
            let read = catch_unwind(|| entries.build_records(&[ACCOUNT], &balances));
            let sort = catch_unwind(AssertUnwindSafe(|| entries.sort_entries(&balances)));
            assert_eq!([read.is_ok(), sort.is_ok()], [index == 0; 2], "alteration {index}");
        }
    }
}
