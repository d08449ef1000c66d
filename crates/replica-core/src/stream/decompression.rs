//! Decompresses merged batches on helper threads, ahead of their use: at 1.5 million transactions
//! per second that is half of a core's work, and the replica's own thread does not have that much
//! idle time.
//!
//! That thread never waits for a helper to wake up. It decompresses every batch that it needs and
//! that no helper has claimed.

use std::num::NonZero;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, OnceLock, Weak};

use lanecast_protocol::{Batch, StoredBatch};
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

/// A verified batch that the first thread to claim it decompresses.
pub(super) struct LazyBatch {
    pub stored: StoredBatch,
    is_prefetched: AtomicBool,
    is_claimed: AtomicBool,
    plain: OnceLock<Batch>,
}

pub(super) type ReadyBatch = OrderedBatch<Arc<LazyBatch>>;

impl LazyBatch {
    pub fn new(stored: StoredBatch) -> Arc<LazyBatch> {
        let (is_prefetched, is_claimed, plain) = Default::default();
        Arc::new(LazyBatch { stored, is_prefetched, is_claimed, plain })
    }

    fn decompress_if_unclaimed(&self) {
        if !self.is_claimed.swap(true, Ordering::Relaxed) {
            self.get_plain();
        }
    }

    /// Waits if another thread is decompressing this batch.
    fn get_plain(&self) -> &Batch {
        self.plain.get_or_init(|| self.stored.to_checksummed_batch())
    }
}

/// Passes the first `PREFETCH_BYTES_MAX` of `batches` to the helpers.
pub(super) fn prefetch_batches<'a>(batches: impl IntoIterator<Item = &'a ReadyBatch>) {
    let (mut visited_bytes, mut work_bytes, mut work) = (0, 0, Vec::new());
    for ReadyBatch { batch, .. } in batches {
        if visited_bytes >= PREFETCH_BYTES_MAX {
            break;
        }
        visited_bytes += batch.stored.get_record_bytes();
        if batch.stored.is_compressed() && !batch.is_prefetched.load(Ordering::Relaxed) {
            work_bytes += batch.stored.get_record_bytes();
            work.push(batch);
        }
    }
    if work_bytes >= PREFETCH_BYTES_MIN
        && let Some(helpers) = &*HELPERS
    {
        work.iter().for_each(|batch| batch.is_prefetched.store(true, Ordering::Relaxed));
        // The queue of a starved helper must not retain batches.
        let work = Vec::from_iter(work.into_iter().map(Arc::downgrade));
        helpers.spawn_broadcast(move |_| {
            work.iter().filter_map(Weak::upgrade).for_each(|batch| batch.decompress_if_unclaimed());
        });
    }
}

pub(super) fn decompress_batches(batches: Vec<ReadyBatch>) -> impl Iterator<Item = OrderedBatch> {
    batches.iter().for_each(|ordered| ordered.batch.decompress_if_unclaimed());
    batches.into_iter().map(
        |OrderedBatch { round, first_position, entry_hash, time, lane, batch }| OrderedBatch {
            round,
            first_position,
            entry_hash,
            time,
            lane,
            batch: batch.get_plain().clone(),
        },
    )
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{ChainHash, ClientId, Position, Round, Transaction};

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
            round: Round(1),
            first_position: Position(index),
            entry_hash: ChainHash(index),
            batch: LazyBatch::new(match index % 3 {
                0 => batch.clone().into(),
                _ => StoredBatch::compress(batch, usize::MAX).unwrap(),
            }),
        }));
        (originals, ready)
    }

    #[test]
    fn batches_keep_their_order_with_and_without_helpers() {
        for batch_count in [3, 250] {
            let (originals, ready) = build_batches(batch_count);
            prefetch_batches(&ready);
            let actual =
                decompress_batches(ready).map(|ordered| (ordered.first_position.0, ordered.batch));
            assert!(actual.eq((0..).zip(originals)));
        }
    }

    #[test]
    fn repeated_calls_prefetch_no_more_than_the_limit() {
        let (_, ready) = build_batches(250);
        (0..3).for_each(|_| prefetch_batches(&ready));
        let is_prefetched = |ready: &ReadyBatch| ready.batch.is_prefetched.load(Ordering::Relaxed);
        let expected = HELPERS.as_ref().map(|_| PREFETCH_BYTES_MAX / PAYLOAD_BYTES);
        assert_eq!(ready.iter().rposition(is_prefetched), expected);
    }
}
