//! The applied batches that are still in memory: a suffix of the order, without the lanes outside the
//! replica's shard.
//!
//! At the peak rate, history arrives little faster than the order grows. So a replica keeps the batches that a
//! reading tail still needs, and while it has subscribers also a window for those that reconnect. The first
//! write to a page can cost 3 s per GiB in a virtual machine, so that window grows slowly, and only where it is
//! used. See `journal/subscribers-at-peak.md`.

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
const DEFAULT_BYTES_MAX: usize = 768 << 20;
/// The window of a shard's replica also covers a subscriber's restart. Its initial size is 4 s of one of four
/// shards at that rate.
const SHARD_WINDOW_DURATION: Duration = Duration::from_secs(60);
const SHARD_INITIAL_BYTES: usize = 384 << 20;
/// How fast the window's size grows while there are subscribers, and shrinks while there are none.
const GROWTH_BYTES_PER_SECOND: f64 = (32 << 20) as f64;
const SHRINKAGE_BYTES_PER_SECOND: f64 = (4 << 20) as f64;
const RESIZE_INTERVAL: Duration = Duration::from_millis(50);
/// The size of a transaction that is assumed while there is no batch.
const TYPICAL_TRANSACTION_BYTES: u64 = 256;

pub(crate) struct RecentBatches {
    /// Columns stay unjoined until a reader needs them.
    batches: VecDeque<OrderedBatch<StoredBatch>>,
    /// The positions that `batches` cover.
    positions: Option<Range<Position>>,
    transaction_count: u64,
    byte_count: usize,
    /// The limit of `byte_count`, unless that is below `BASE_BYTES`.
    pub bytes_max: usize,
    /// The lowest position that a tail needs, if any.
    pinned_position: Option<Position>,
    failover_round_count: u64,
    window_round_count: u64,
    /// The present size of the window, and its least size while there are subscribers.
    window_bytes: usize,
    initial_window_bytes: usize,
    resized_at: Timestamp,
}

fn get_end_position(ordered: &OrderedBatch<StoredBatch>) -> Position {
    Position(ordered.first_position.0 + u64::from(ordered.batch.get_count()))
}

impl RecentBatches {
    pub fn new(round_duration: Duration, has_shard: bool) -> RecentBatches {
        let count_rounds = |duration: Duration| duration.div_duration_f64(round_duration) as u64;
        let (window_duration, initial_window_bytes) = match has_shard {
            true => (SHARD_WINDOW_DURATION, SHARD_INITIAL_BYTES),
            false => (FAILOVER_DURATION, BASE_BYTES),
        };
        RecentBatches {
            batches: VecDeque::new(),
            positions: None,
            transaction_count: 0,
            byte_count: 0,
            bytes_max: DEFAULT_BYTES_MAX,
            pinned_position: None,
            failover_round_count: count_rounds(FAILOVER_DURATION),
            window_round_count: count_rounds(window_duration),
            window_bytes: BASE_BYTES,
            initial_window_bytes,
            resized_at: Timestamp(0),
        }
    }

    pub fn get_start(&self) -> Option<Position> {
        self.positions.as_ref().map(|positions| positions.start)
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the whole transactions of the batch that holds `position`, and joins them if necessary.
    pub fn read_batch(&self, position: Position) -> Option<OrderedBatch> {
        self.read_first_batch(position..Position(position.0 + 1))
    }

    /// Does the same for the first batch that holds one of `positions`.
    pub fn read_first_batch(&self, positions: Range<Position>) -> Option<OrderedBatch> {
        let Range { start, end } = positions;
        let index = self.batches.partition_point(|ordered| get_end_position(ordered) <= start);
        let ordered = self.batches.get(index).filter(|next| next.first_position < end)?;
        Some(ordered.with_batch(ordered.batch.to_checksummed_batch().0))
    }

    /// Returns the average size of a transaction.
    pub fn estimate_transaction_bytes(&self) -> u64 {
        let mean_bytes = (self.byte_count as u64).checked_div(self.transaction_count);
        mean_bytes.unwrap_or(TYPICAL_TRANSACTION_BYTES)
    }

    pub fn clear_batches(&mut self) {
        (self.batches, self.positions, self.transaction_count, self.byte_count) =
            Default::default();
    }

    /// Requires that `ordered` follows the last position.
    pub fn push_batch(&mut self, ordered: OrderedBatch<StoredBatch>) {
        self.skip_batch(ordered.round, ordered.first_position..get_end_position(&ordered));
        self.transaction_count += u64::from(ordered.batch.get_count());
        self.byte_count += ordered.batch.get_record_bytes();
        self.batches.push_back(ordered);
    }

    /// Covers the next `positions` without a batch.
    pub fn skip_batch(&mut self, round: Round, positions: Range<Position>) {
        self.evict_batches(round, BASE_ROUND_COUNT_MAX.max(self.failover_round_count));
        self.positions = Some(self.get_start().unwrap_or(positions.start)..positions.end);
    }

    /// Keeps the batches from the lowest of `tail_positions` on, up to `bytes_max`. A tail in history then has
    /// a fixed distance to read. One that lacks more than `bytes_max` is ignored.
    pub fn pin_positions(&mut self, tail_positions: impl Iterator<Item = Position>) {
        let Range { start, end } = self.positions.clone().unwrap_or_default();
        let size_ratio = self.bytes_max as f64 / self.byte_count.max(1) as f64;
        let lowest = start.0.saturating_sub(((end.0 - start.0) as f64 * size_ratio) as u64);
        self.pinned_position = tail_positions.filter(|position| position.0 >= lowest).min();
    }

    /// Adjusts the window's size, at most once per `RESIZE_INTERVAL`, and evicts what has left it.
    pub fn resize_window(&mut self, now: Timestamp, applied_round: Round, has_subscribers: bool) {
        if now < self.resized_at + RESIZE_INTERVAL {
            return;
        }
        let compute_step =
            |bytes_per_second| (bytes_per_second * RESIZE_INTERVAL.as_secs_f64()) as usize;
        let window_bytes = match has_subscribers {
            true => (self.byte_count + compute_step(GROWTH_BYTES_PER_SECOND))
                .max(self.window_bytes)
                .max(self.initial_window_bytes),
            false => self.window_bytes - compute_step(SHRINKAGE_BYTES_PER_SECOND),
        };
        self.window_bytes = window_bytes.min(self.bytes_max).max(BASE_BYTES);
        self.resized_at = now;
        self.evict_batches(applied_round, u64::MAX);
    }

    fn evict_batches(&mut self, round: Round, base_round_count: u64) {
        while let Some((oldest, positions)) = self.batches.front().zip(self.positions.as_mut()) {
            let (age_round_count, end) = (round.0 - oldest.round.0, get_end_position(oldest));
            let is_kept = if self.byte_count <= BASE_BYTES {
                age_round_count <= base_round_count
            } else if self.pinned_position.is_some_and(|position| position < end) {
                self.byte_count <= self.bytes_max
            } else {
                self.byte_count <= self.window_bytes && age_round_count <= self.window_round_count
            };
            if is_kept {
                return;
            }
            positions.start = end;
            self.transaction_count -= u64::from(oldest.batch.get_count());
            self.byte_count -= oldest.batch.get_record_bytes();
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
        let mut recent = RecentBatches::new(Duration::from_millis(8), false);
        recent.push_batch(OrderedBatch {
            round: Round(1),
            first_position: Position(5),
            entry_hash: ChainHash(0),
            time: None,
            lane: None,
            batch: StoredBatch::from_bytes(bytes.into(), BatchFormat::Columns).unwrap(),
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
