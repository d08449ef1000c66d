//! The entries of the newest positions, in memory.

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

/// The entries of the open segment.
#[derive(Default)]
pub(crate) struct EntryBuffer {
    /// Each entry's account, and its index in `changes`. Those of one account ascend.
    keys: Vec<(AccountId, u32)>,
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
        self.keys.push((account, self.changes.len() as u32));
        self.changes.push((position, change));
    }

    /// `balances` are those before the first entry.
    pub fn build_record(&self, account: AccountId, balances: &Balances) -> AccountRecord {
        let keys = self.keys.iter().filter(|&&(other, _)| other == account);
        AccountRecord {
            opening_balance: balances.find_row(account).map_or(0, |index| balances.rows[index]),
            changes: keys.map(|&(_, index)| self.changes[index as usize]).collect(),
        }
    }

    /// Each random access to memory has a loop of its own, so that its cache misses overlap.
    pub fn sort_entries(&mut self, balances: &Balances) {
        let EntryBuffer { keys, changes, groups, sorted_changes } = self;
        radsort::sort_by_key(keys, |(account, _)| account.0);
        sorted_changes.clear();
        sorted_changes.extend(keys.iter().map(|&(_, index)| changes[index as usize]));
        let mut find_row = balances.start_search();
        groups.clear();
        groups.extend(keys.chunk_by(|(first, _), (second, _)| first == second).map(|keys| {
            let (account, _) = keys[0];
            AccountGroup {
                account,
                row_index: find_row(account),
                entry_count: keys.len(),
                opening_balance: 0,
            }
        }));
        groups.iter_mut().for_each(|group| group.opening_balance = balances.rows[group.row_index]);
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
            writer.push_account(account, balances.rows[row_index], changes)
        })
    }

    /// Adds all entries to `balances`, and removes them. Requires `sort_entries`.
    pub fn drain_into(&mut self, balances: &mut Balances) {
        for (group, changes) in self.iter_groups() {
            let amounts = changes.iter().map(|(_, change)| change.get_amount());
            balances.rows[group.row_index] = amounts.fold(group.opening_balance, i64::wrapping_add);
        }
        self.keys.clear();
        self.changes.clear();
        self.groups.clear();
    }
}
