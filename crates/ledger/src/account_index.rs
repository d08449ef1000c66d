//! The map from an account ID to the account's row and owner.
//!
//! IDs are grouped into aligned pages. A page that one range covers completely has a single entry,
//! so the index of a ledger with long ranges stays in the CPU cache. Every other account has an
//! entry of its own, so sparse IDs cost constant space each. Entries never change, and the maps
//! are never iterated, so their order cannot affect a result.

use std::ops::RangeInclusive;

use hashbrown::HashMap;
use lanecast_protocol::ClientId;

use crate::AccountId;

const PAGE_ID_COUNT: u64 = 256;

/// Consecutive account IDs with one owner. It is not empty and ends at or below `u64::MAX`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AccountRange {
    pub first: AccountId,
    pub count: u32,
    pub owner: ClientId,
}

impl AccountRange {
    /// Returns `None` if `count` is 0 or the range passes `u64::MAX`.
    pub fn new(first: AccountId, count: u32, owner: ClientId) -> Option<AccountRange> {
        first.0.checked_add(count.checked_sub(1)?.into())?;
        Some(AccountRange { first, count, owner })
    }

    pub fn get_last(self) -> AccountId {
        AccountId(self.first.0 + u64::from(self.count - 1))
    }

    /// Returns the number of each page that this range intersects, with the intersection.
    fn split_into_pages(self) -> impl Iterator<Item = (u64, RangeInclusive<u64>)> {
        let (first, last) = (self.first.0, self.get_last().0);
        (first / PAGE_ID_COUNT..=last / PAGE_ID_COUNT).map(move |page_number| {
            let page_first = page_number * PAGE_ID_COUNT;
            (page_number, first.max(page_first)..=last.min(page_first + (PAGE_ID_COUNT - 1)))
        })
    }
}

/// The immutable properties of an open account.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AccountHandle {
    pub id: AccountId,
    pub owner: ClientId,
    pub row_index: u32,
}

#[derive(Clone, Copy)]
struct IndexEntry {
    owner: ClientId,
    row_index: u32,
}

#[derive(Clone, Default)]
pub(crate) struct AccountIndex {
    /// The entry of the first account of each complete page; the other rows follow its row.
    complete_pages: HashMap<u64, IndexEntry>,
    single_accounts: HashMap<u64, IndexEntry>,
}

impl AccountIndex {
    #[inline]
    pub fn find_account(&self, id: AccountId) -> Option<AccountHandle> {
        let (entry, offset) = match self.complete_pages.get(&(id.0 / PAGE_ID_COUNT)) {
            Some(entry) => (entry, (id.0 % PAGE_ID_COUNT) as u32),
            None => (self.single_accounts.get(&id.0)?, 0),
        };
        Some(AccountHandle { id, owner: entry.owner, row_index: entry.row_index + offset })
    }

    /// Returns whether any account of `range` is in the index.
    pub fn overlaps_range(&self, range: AccountRange) -> bool {
        range.split_into_pages().any(|(page_number, mut ids)| {
            self.complete_pages.contains_key(&page_number)
                || ids.any(|id| self.single_accounts.contains_key(&id))
        })
    }

    /// Maps `range`, which must not overlap the index, to the rows from `first_row_index`.
    pub fn insert_range(&mut self, range: AccountRange, first_row_index: u32) {
        let build_entry = |id: u64| IndexEntry {
            owner: range.owner,
            row_index: first_row_index + (id - range.first.0) as u32,
        };
        for (page_number, ids) in range.split_into_pages() {
            if ids.end() - ids.start() == PAGE_ID_COUNT - 1 {
                self.complete_pages.insert(page_number, build_entry(*ids.start()));
            } else {
                self.single_accounts.extend(ids.map(|id| (id, build_entry(id))));
            }
        }
    }
}
