//! The pass of an interest run over all rows, on several threads.
//!
//! Threads take blocks of rows from a queue. A block's result depends on that block alone, and the
//! results are combined by wrapping addition, so neither the thread count nor the schedule can
//! affect the state. The calling thread also takes blocks, so the pass completes even if no thread
//! can be started.

use std::num::NonZeroUsize;
use std::sync::Mutex;
use std::{iter, thread};

use crate::account_table::{Account, StoredRange};
use crate::block_checksums::{BLOCK_ROW_COUNT, BlockChecksum, BlockChecksums};
use crate::interest::InterestRate;
use crate::interest_kernel::{PassSums, Segment};
use crate::{AccountId, Currency};

const THREAD_COUNT_MAX: usize = 4;
/// Enough work to justify starting a thread.
const THREAD_ROW_COUNT_MIN: usize = 1 << 18;

/// Adds interest to each of `rows` in `currency`. `ranges` describe the rows.
pub(crate) fn add_interest_to_rows(
    rows: &mut [Account],
    ranges: &[StoredRange],
    block_checksums: &mut BlockChecksums,
    rate: InterestRate,
    currency: Currency,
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
                add_interest_to_block(first_row_index, rows, ranges, checksum, rate, currency)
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

fn add_interest_to_block(
    mut row_index: usize,
    mut rows: &mut [Account],
    ranges: &[StoredRange],
    block_checksum: &mut BlockChecksum,
    rate: InterestRate,
    currency: Currency,
) -> PassSums {
    let mut sums = PassSums::default();
    let range_index = ranges.partition_point(|range| range.first_row_index as usize <= row_index);
    for &StoredRange { range, first_row_index } in &ranges[range_index - 1..] {
        let offset = row_index - first_row_index as usize;
        let row_count = rows.len().min(range.count as usize - offset);
        let segment = Segment {
            first_id: AccountId(range.first.0 + offset as u64),
            first_row_index: row_index,
            rows: rows.split_off_mut(..row_count).expect("row_count is within rows"),
            block_checksum,
        };
        // The sums cover the other currencies too.
        let rate = if range.currency == currency { rate } else { InterestRate::ZERO };
        sums = sums.combine_with(segment.add_interest(rate));
        row_index += row_count;
        if rows.is_empty() {
            break;
        }
    }
    sums
}
