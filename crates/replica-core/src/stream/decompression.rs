//! Decompresses and joins merged batches on helper threads, ahead of their use: at 1.5 million transactions
//! per second that is half of a core's work, and the replica's own thread does not have that much
//! idle time.
//!
//! That thread never waits for a helper to wake up. It decompresses every batch that it needs and
//! that no helper has claimed.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, OnceLock, Weak};

use lanecast_protocol::{Batch, ColumnSelection, OperationColumn, StoredBatch};
use rayon::{ThreadPool, ThreadPoolBuilder};

use super::OrderedBatch;

/// Decompressing less than this takes under 1 ms, which does not justify waking the helpers.
const PREFETCH_BYTES_MIN: usize = 640 << 10;
/// A stream holds this much of decompressed batches, and one batch more. It is two rounds at the peak.
const PREFETCH_BYTES_MAX: usize = 6 << 20;
const HELPER_COUNT_MAX: usize = 2;

/// `None` with one core, or if the threads cannot be started.
static HELPERS: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let spare_core_count = std::thread::available_parallelism().map_or(1, NonZero::get) - 1;
    let builder = ThreadPoolBuilder::new().thread_name(|_| "decompressor".to_owned());
    let builder = builder.num_threads(spare_core_count.min(HELPER_COUNT_MAX));
    (spare_core_count > 0).then(|| builder.build().ok())?
});

/// Starts the helper threads, which otherwise start at their first use.
pub fn start_decompression_helpers() {
    LazyLock::force(&HELPERS);
}

/// A verified batch that the first thread to claim it decompresses.
pub(super) struct LazyBatch {
    pub stored: StoredBatch,
    columns: ColumnSelection,
    is_claimed: AtomicBool,
    plain: OnceLock<DecodedBatch>,
}

#[derive(Clone)]
enum DecodedBatch {
    Whole(Batch, Option<OperationColumn>),
    Partial(Batch, OperationColumn),
}

pub(super) type ReadyBatch = OrderedBatch<Arc<LazyBatch>>;

impl LazyBatch {
    pub fn new(stored: StoredBatch, columns: ColumnSelection) -> Arc<LazyBatch> {
        let (is_claimed, plain) = Default::default();
        Arc::new(LazyBatch { stored, columns, is_claimed, plain })
    }

    fn decompress_if_unclaimed(&self) {
        if !self.is_claimed.swap(true, Ordering::Relaxed) {
            self.get_plain();
        }
    }

    /// Waits if another thread is decompressing this batch.
    fn get_plain(&self) -> &DecodedBatch {
        self.plain.get_or_init(|| match self.stored.decode_columns(self.columns) {
            Some((batch, operations)) => DecodedBatch::Partial(batch, operations),
            None => {
                let (batch, operations) = self.stored.to_checksummed_batch();
                DecodedBatch::Whole(batch, operations)
            }
        })
    }
}

/// The merged batches that wait for the consumer. It passes the first `PREFETCH_BYTES_MAX` to the helpers,
/// and visits each batch once for that, however long a backlog is.
#[derive(Default)]
pub(super) struct ReadyQueue {
    batches: VecDeque<ReadyBatch>,
    /// For each of the first batches: the size that it counts against `PREFETCH_BYTES_MAX`, and that
    /// decoding it writes.
    visited_sizes: VecDeque<(usize, usize)>,
    visited_bytes: usize,
    /// The number of the first batches that the helpers were given.
    prefetched_count: usize,
    /// The size that decoding the other visited batches writes.
    work_bytes: usize,
}

impl ReadyQueue {
    pub fn get_first(&self) -> Option<&ReadyBatch> {
        self.batches.front()
    }

    pub fn push_batch(&mut self, batch: ReadyBatch) {
        self.batches.push_back(batch);
    }

    pub fn pop_first_if(
        &mut self,
        is_taken: impl FnOnce(&ReadyBatch) -> bool,
    ) -> Option<ReadyBatch> {
        let first = self.batches.pop_front_if(|first| is_taken(first))?;
        let (counted_bytes, decoded_bytes) = self.visited_sizes.pop_front().unwrap_or_default();
        self.visited_bytes -= counted_bytes;
        match self.prefetched_count {
            0 => self.work_bytes -= decoded_bytes,
            _ => self.prefetched_count -= 1,
        }
        Some(first)
    }

    pub fn prefetch_batches(&mut self) {
        while self.visited_bytes < PREFETCH_BYTES_MAX
            && let Some(ReadyBatch { batch, .. }) = self.batches.get(self.visited_sizes.len())
        {
            let decoded_bytes = batch.stored.count_decoded_bytes(batch.columns);
            let counted_bytes = decoded_bytes.max(batch.stored.as_bytes().len());
            self.visited_sizes.push_back((counted_bytes, decoded_bytes));
            self.visited_bytes += counted_bytes;
            self.work_bytes += decoded_bytes;
        }
        if self.work_bytes >= PREFETCH_BYTES_MIN
            && let Some(helpers) = &*HELPERS
        {
            let indexes = self.prefetched_count..self.visited_sizes.len();
            (self.prefetched_count, self.work_bytes) = (indexes.end, 0);
            let indexes = indexes.filter(|&index| self.visited_sizes[index].1 > 0);
            // The queue of a starved helper must not retain batches.
            let work =
                Vec::from_iter(indexes.map(|index| Arc::downgrade(&self.batches[index].batch)));
            helpers.spawn_broadcast(move |_| {
                work.iter()
                    .filter_map(Weak::upgrade)
                    .for_each(|batch| batch.decompress_if_unclaimed());
            });
        }
    }
}

pub(super) fn decompress_batches(batches: Vec<ReadyBatch>) -> impl Iterator<Item = OrderedBatch> {
    batches.iter().for_each(|ordered| ordered.batch.decompress_if_unclaimed());
    batches.into_iter().map(|ordered| match ordered.batch.get_plain().clone() {
        DecodedBatch::Whole(batch, operations) => {
            OrderedBatch { operations, ..ordered.with_batch(batch) }
        }
        DecodedBatch::Partial(batch, operations) => {
            let output = ordered.with_batch(batch);
            let unjoined = Some(ordered.batch.stored.clone());
            OrderedBatch { operations: Some(operations), unjoined, ..output }
        }
    })
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{
        ChainHash, ClientId, OperationLayout, PayloadSplit, Position, Round, Transaction,
    };

    use super::*;

    const PAYLOAD_BYTES: usize = 50_000;

    /// Returns plain batches, and the same ones with two in three compressed.
    fn build_batches(batch_count: u8) -> (Vec<Batch>, Vec<ReadyBatch>) {
        let originals = Vec::from_iter((0..batch_count).map(|index| {
            let payload = &vec![index; PAYLOAD_BYTES];
            Batch::from_iter([Transaction { client_id: ClientId(1), id: b"id", payload }])
        }));
        let ready = Vec::from_iter((0..).zip(&originals).map(|(index, batch)| OrderedBatch {
            time: None,
            lane: None,
            operations: None,
            round: Round(1),
            first_position: Position(index),
            entry_hash: ChainHash(index),
            unjoined: None,
            batch: LazyBatch::new(
                match index % 3 {
                    0 => batch.clone().into(),
                    _ => StoredBatch::compress(batch, usize::MAX).unwrap(),
                },
                ColumnSelection::All,
            ),
        }));
        (originals, ready)
    }

    #[test]
    fn batches_keep_their_order_with_and_without_helpers() {
        for batch_count in [3, 250] {
            let (originals, ready) = build_batches(batch_count);
            let mut queue = ReadyQueue { batches: ready.into(), ..ReadyQueue::default() };
            queue.prefetch_batches();
            let ready = std::iter::from_fn(|| queue.pop_first_if(|_| true)).collect();
            let actual =
                decompress_batches(ready).map(|ordered| (ordered.first_position.0, ordered.batch));
            assert!(actual.eq((0..).zip(originals)));
        }
    }

    #[test]
    fn selected_operations_are_used_in_place_and_other_columns_are_joined() {
        let split = PayloadSplit(&[OperationLayout { tag: 0, fixed_bytes: 25, item_bytes: 0 }]);
        let (originals, ready) = build_batches(1);
        let stored = StoredBatch::split(&originals[0], split, usize::MAX);
        let [unjoined, joined] = [split.select_operations(), ColumnSelection::All].map(|columns| {
            let ready = ready[0].with_batch(LazyBatch::new(stored.clone(), columns));
            decompress_batches(vec![ready]).next().unwrap()
        });
        assert!(stored.as_bytes().as_ptr_range().contains(&unjoined.batch.as_bytes().as_ptr()));
        assert_eq!(unjoined.batch, split.extract_operations(&originals[0]));
        assert_eq!([unjoined.unjoined, joined.unjoined], [Some(stored), None]);
        assert_eq!(joined.batch, originals[0]);
    }

    #[test]
    fn repeated_calls_prefetch_no_more_than_the_limit() {
        let (_, ready) = build_batches(250);
        let mut queue = ReadyQueue { batches: ready.into(), ..ReadyQueue::default() };
        let expected = HELPERS.as_ref().map_or(0, |_| PREFETCH_BYTES_MAX / PAYLOAD_BYTES + 1);
        for _ in 0..3 {
            (0..3).for_each(|_| queue.prefetch_batches());
            assert_eq!(queue.prefetched_count, expected);
            (0..50).for_each(|_| drop(queue.pop_first_if(|_| true)));
        }
        while queue.pop_first_if(|_| true).is_some() {
            queue.prefetch_batches();
        }
        assert_eq!([queue.visited_bytes, queue.prefetched_count, queue.work_bytes], [0; 3]);
    }
}
