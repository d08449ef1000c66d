//! A change of every balance, on several threads.
//!
//! Threads take blocks of rows from a queue. A block's result depends on that block alone, and the
//! results are combined by wrapping addition, so neither the thread count nor the schedule can
//! affect the state. The caller works too, so the pass completes even if no thread can be started.

use std::num::NonZeroUsize;
use std::sync::Mutex;
use std::{iter, thread};

use crate::AccountId;
use crate::account_table::{Account, StoredRange, add_to_checksum};
use crate::block_checksums::{BLOCK_ROW_COUNT, BlockChecksum, BlockChecksums};

const THREAD_COUNT_MAX: usize = 4;
/// About 1 ms of work, which repays starting a thread.
const THREAD_ROW_COUNT_MIN: usize = 1 << 18;

/// Wrapping sums over the rows of a pass.
#[derive(Clone, Copy, Default)]
pub(crate) struct PassSums {
    pub change_sum: i64,
    /// As in `Totals`, of the new balances.
    pub gross_balance: i128,
    pub balance_checksum: i128,
}

impl PassSums {
    fn combine_with(self, other: PassSums) -> PassSums {
        PassSums {
            change_sum: self.change_sum.wrapping_add(other.change_sum),
            gross_balance: self.gross_balance + other.gross_balance,
            balance_checksum: self.balance_checksum.wrapping_add(other.balance_checksum),
        }
    }
}

/// Adds `compute_change(balance)` to the balance of each of `rows`, which `ranges` describe.
pub(crate) fn change_all_balances(
    rows: &mut [Account],
    ranges: &[StoredRange],
    block_checksums: &mut BlockChecksums,
    compute_change: impl Fn(i64) -> i64 + Copy + Sync,
) -> PassSums {
    let thread_count = match rows.len() / THREAD_ROW_COUNT_MIN {
        0 | 1 => 1,
        count => count.min(thread::available_parallelism().map_or(1, NonZeroUsize::get)),
    };
    let blocks = rows.chunks_mut(BLOCK_ROW_COUNT).zip(block_checksums.iter_mut());
    let queue = Mutex::new(blocks.zip((0..).step_by(BLOCK_ROW_COUNT)));
    let drain_queue = || {
        iter::from_fn(|| queue.lock().expect("taking a block cannot panic").next())
            .map(|((rows, checksum), first_row_index)| {
                change_block(first_row_index, rows, ranges, checksum, compute_change)
            })
            .fold(PassSums::default(), PassSums::combine_with)
    };
    thread::scope(|scope| {
        let threads: Vec<_> = (1..thread_count.min(THREAD_COUNT_MAX))
            .filter_map(|_| thread::Builder::new().spawn_scoped(scope, drain_queue).ok())
            .collect();
        let own_sums = drain_queue();
        let sums = threads.into_iter().map(|thread| thread.join().expect("a pass thread panicked"));
        sums.fold(own_sums, PassSums::combine_with)
    })
}

fn change_block(
    mut row_index: usize,
    mut rows: &mut [Account],
    ranges: &[StoredRange],
    block_checksum: &mut BlockChecksum,
    compute_change: impl Fn(i64) -> i64,
) -> PassSums {
    // Local copies stay in registers, and neighboring checksums belong to other threads.
    let (mut sums, mut checksum) = (PassSums::default(), *block_checksum);
    let range_index = ranges.partition_point(|range| range.first_row_index as usize <= row_index);
    for &StoredRange { range, first_row_index } in &ranges[range_index - 1..] {
        let offset = row_index - first_row_index as usize;
        let row_count = rows.len().min(range.count as usize - offset);
        let mut id = range.first.0 + offset as u64;
        for account in rows.split_off_mut(..row_count).expect("row_count is within rows") {
            let change = compute_change(account.balance);
            account.balance += change;
            checksum.record_change(row_index, change, 0);
            sums.change_sum = sums.change_sum.wrapping_add(change);
            sums.gross_balance += i128::from(account.balance.unsigned_abs());
            add_to_checksum(&mut sums.balance_checksum, AccountId(id), account.balance);
            (row_index, id) = (row_index + 1, id.wrapping_add(1));
        }
        if rows.is_empty() {
            break;
        }
    }
    *block_checksum = checksum;
    sums
}
