//! The applied batches that are still in memory: a gap-free suffix of the order.
//!
//! A replica with subscribers keeps enough for those of a failed replica to resume from memory. The
//! first write to a page can cost 3 s per GiB in a virtual machine, on the thread that applies, so
//! that window grows slowly, and only where it is used. See `journal/subscribers.md`.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use lanecast_protocol::{Position, Round, StoredBatch, Timestamp};

use crate::stream::OrderedBatch;

/// The size of the window of every replica. A batch shares the receive buffer that it arrived in,
/// so small batches are also limited by age.
const BASE_BYTES: usize = 32 << 20;
const BASE_ROUND_COUNT_MAX: u64 = 1000;
/// A subscriber leaves a silent replica after 800 ms. The size is this duration at 1.5 million
/// transactions of 250 bytes per second.
const FAILOVER_DURATION: Duration = Duration::from_secs(2);
const FAILOVER_BYTES_MAX: usize = 768 << 20;
/// How fast the window's size grows while there are subscribers, and shrinks while there are none.
const GROWTH_BYTES_PER_SECOND: f64 = (32 << 20) as f64;
const SHRINKAGE_BYTES_PER_SECOND: f64 = (4 << 20) as f64;
const RESIZE_INTERVAL: Duration = Duration::from_millis(50);
/// The size of a transaction that is assumed while there is no batch.
const TYPICAL_TRANSACTION_BYTES: u64 = 256;

pub(crate) enum RecentBatch {
    /// Columns stay unjoined until a reader needs them.
    Whole(StoredBatch),
    /// A batch of a lane outside the replica's shard.
    Omitted { count: u32 },
}

impl RecentBatch {
    /// Returns the number and the size of the transactions that it holds.
    fn measure_content(&self) -> (u64, usize) {
        match self {
            RecentBatch::Whole(stored) => (stored.get_count().into(), stored.get_record_bytes()),
            RecentBatch::Omitted { .. } => (0, 0),
        }
    }
}

pub(crate) struct RecentBatches {
    batches: VecDeque<OrderedBatch<RecentBatch>>,
    /// The number and the size of the transactions of the whole batches.
    transaction_count: u64,
    byte_count: usize,
    failover_round_count: u64,
    /// The present size of the failover window, and whether it has evicted a batch since it changed.
    failover_bytes: usize,
    is_size_limited: bool,
    resized_at: Timestamp,
}

fn get_end_offset(ordered: &OrderedBatch<RecentBatch>) -> u64 {
    let count = match ordered.batch {
        RecentBatch::Whole(ref stored) => stored.get_count(),
        RecentBatch::Omitted { count } => count,
    };
    ordered.first_position.0 + u64::from(count)
}

impl RecentBatches {
    pub fn new(round_duration: Duration) -> RecentBatches {
        RecentBatches {
            batches: VecDeque::new(),
            transaction_count: 0,
            byte_count: 0,
            failover_round_count: FAILOVER_DURATION.div_duration_f64(round_duration) as u64,
            failover_bytes: BASE_BYTES,
            is_size_limited: false,
            resized_at: Timestamp(0),
        }
    }

    pub fn get_start(&self) -> Option<Position> {
        self.batches.front().map(|first| first.first_position)
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the whole transactions of the batch that holds `position`, and joins them if necessary.
    pub fn read_batch(&self, position: Position) -> Option<OrderedBatch> {
        self.read_first_batch(position..Position(position.0 + 1))
    }

    /// Does the same for the first whole batch that holds one of `positions`.
    pub fn read_first_batch(&self, positions: Range<Position>) -> Option<OrderedBatch> {
        let Range { start, end } = positions;
        let index = self.batches.partition_point(|ordered| get_end_offset(ordered) <= start.0);
        let mut batches = self.batches.range(index..).take_while(|next| next.first_position < end);
        batches.find_map(|ordered| match &ordered.batch {
            RecentBatch::Whole(stored) => Some(ordered.with_batch(stored.to_checksummed_batch().0)),
            RecentBatch::Omitted { .. } => None,
        })
    }

    /// Returns the average size of a transaction.
    pub fn estimate_transaction_bytes(&self) -> u64 {
        let mean_bytes = (self.byte_count as u64).checked_div(self.transaction_count);
        mean_bytes.unwrap_or(TYPICAL_TRANSACTION_BYTES)
    }

    pub fn clear_batches(&mut self) {
        (self.batches, self.transaction_count, self.byte_count) = Default::default();
    }

    /// Requires that `ordered` follows the last batch.
    pub fn push_batch(&mut self, ordered: OrderedBatch<RecentBatch>) {
        self.evict_batches(ordered.round, BASE_ROUND_COUNT_MAX);
        let (transaction_count, byte_count) = ordered.batch.measure_content();
        self.transaction_count += transaction_count;
        self.byte_count += byte_count;
        self.batches.push_back(ordered);
    }

    /// Adjusts the failover window, at most once per `RESIZE_INTERVAL`, and evicts what has left it.
    pub fn resize_window(&mut self, now: Timestamp, applied_round: Round, has_subscribers: bool) {
        if now < self.resized_at + RESIZE_INTERVAL {
            return;
        }
        let compute_step =
            |bytes_per_second| (bytes_per_second * RESIZE_INTERVAL.as_secs_f64()) as usize;
        if !has_subscribers {
            self.failover_bytes -= compute_step(SHRINKAGE_BYTES_PER_SECOND);
        } else if self.is_size_limited {
            self.failover_bytes += compute_step(GROWTH_BYTES_PER_SECOND);
        }
        self.failover_bytes = self.failover_bytes.clamp(BASE_BYTES, FAILOVER_BYTES_MAX);
        (self.resized_at, self.is_size_limited) = (now, false);
        self.evict_batches(applied_round, u64::MAX);
    }

    fn evict_batches(&mut self, round: Round, round_count_max: u64) {
        while let Some(oldest) = self.batches.front() {
            let age_round_count = round.0 - oldest.round.0;
            let is_in_failover_window = age_round_count <= self.failover_round_count;
            let is_kept = match is_in_failover_window {
                true => self.byte_count <= self.failover_bytes,
                false => self.byte_count <= BASE_BYTES && age_round_count <= round_count_max,
            };
            if is_kept {
                return;
            }
            self.is_size_limited |= is_in_failover_window;
            let (transaction_count, byte_count) = oldest.batch.measure_content();
            self.transaction_count -= transaction_count;
            self.byte_count -= byte_count;
            self.batches.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{
        Batch, BatchFormat, ChainHash, ClientId, OperationLayout, PayloadSplit, Transaction,
    };

    use super::*;

    /// Stores a batch as columns, adds `last_byte_mask` to its last memo, and reads it back.
    fn check_round_trip(last_byte_mask: u8) {
        const SPLIT: PayloadSplit =
            PayloadSplit(&[OperationLayout { tag: 2, fixed_bytes: 25, item_bytes: 0 }]);
        let transaction = Transaction { client_id: ClientId(1), id: b"id", payload: &[2; 40] };
        let batch = Batch::from_iter([transaction; 3]);
        let mut bytes = StoredBatch::split(&batch, SPLIT, usize::MAX).as_bytes().to_vec();
        *bytes.last_mut().unwrap() ^= last_byte_mask;
        let mut recent = RecentBatches::new(Duration::from_millis(8));
        recent.push_batch(OrderedBatch {
            round: Round(1),
            first_position: Position(5),
            entry_hash: ChainHash(0),
            time: None,
            lane: None,
            batch: RecentBatch::Whole(
                StoredBatch::from_bytes(bytes.into(), BatchFormat::Columns).unwrap(),
            ),
            operations: None,
            unjoined: None,
        });
        let read_batch = |position| recent.read_batch(Position(position)).map(|read| read.batch);
        assert_eq!([4, 5, 7, 8].map(read_batch), [None, Some(batch.clone()), Some(batch), None]);
    }

    #[test]
    fn a_reader_gets_the_whole_transactions_of_unjoined_columns() {
        check_round_trip(0);
    }

    #[test]
    #[should_panic(expected = "corrupt in this process's memory")]
    fn a_memo_that_changes_before_the_join_stops_the_process() {
        check_round_trip(1);
    }
}
