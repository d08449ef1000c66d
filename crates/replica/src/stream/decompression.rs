//! Decompresses merged batches, on several threads if they are large: at 1.5 million transactions
//! per second, that is half of a core's work, and the replica's own thread has no such reserve.

use std::num::NonZero;
use std::sync::LazyLock;

use lanecast_protocol::StoredBatch;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use super::OrderedBatch;

/// Less than this takes under 1 ms, which does not repay the wake-ups.
const PARALLEL_BYTES_MIN: usize = 640 << 10;
const THREAD_COUNT_MAX: usize = 3;

/// `None` with one core, or if the threads cannot be started.
static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    let builder = ThreadPoolBuilder::new().thread_name(|_| "decompressor".to_owned());
    (core_count > 1).then(|| builder.num_threads(core_count.min(THREAD_COUNT_MAX)).build().ok())?
});

pub(super) fn decompress_batches(batches: &[OrderedBatch<StoredBatch>]) -> Vec<OrderedBatch> {
    let compressed = batches.iter().filter(|ordered| ordered.batch.is_compressed());
    let byte_count: usize = compressed.map(|ordered| ordered.batch.get_record_bytes()).sum();
    if byte_count >= PARALLEL_BYTES_MIN
        && let Some(pool) = &*POOL
    {
        return pool.install(|| batches.par_iter().map(decompress_batch).collect());
    }
    batches.iter().map(decompress_batch).collect()
}

fn decompress_batch(ordered: &OrderedBatch<StoredBatch>) -> OrderedBatch {
    let OrderedBatch { round, first_position, entry_hash, ref batch } = *ordered;
    OrderedBatch { round, first_position, entry_hash, batch: batch.to_batch() }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{Batch, ChainHash, ClientId, Position, Round, Transaction};

    use super::*;

    #[test]
    fn batches_keep_their_order_on_one_thread_and_on_several() {
        for batch_count in [3, 200] {
            let originals = Vec::from_iter((0..batch_count).map(|index| {
                let payload = &[index; PARALLEL_BYTES_MIN / 50];
                Batch::from_iter([Transaction { client_id: ClientId(1), id: b"id", payload }])
            }));
            let stored = Vec::from_iter((0..).zip(&originals).map(|(index, batch)| OrderedBatch {
                round: Round(1),
                first_position: Position(index),
                entry_hash: ChainHash(index),
                batch: match index % 3 {
                    0 => batch.clone().into(),
                    _ => StoredBatch::compress(batch, usize::MAX).unwrap(),
                },
            }));
            let actual = decompress_batches(&stored).into_iter();
            let actual = actual.map(|ordered| (ordered.first_position.0, ordered.batch));
            assert!(actual.eq((0..).zip(originals)));
        }
    }
}
