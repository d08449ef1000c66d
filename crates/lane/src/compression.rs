//! Decides which batches a leader splits and compresses; see `journal/columns.md` and `journal/compression.md`.

use std::cell::Cell;

use lanecast_protocol::{Batch, ColumnCompression, PayloadSplit, Settings, StoredBatch};

/// A smaller batch saves too little for the fixed cost of an attempt, or of the columns' header.
const BATCH_BYTES_MIN: usize = 1 << 10;
/// Fewer operations are not compressed by themselves. Every replica would spend more time on the tables of
/// their frame than on the bytes that it saves.
const OPERATION_COUNT_MIN: u32 = 100;
/// The share of a batch that compressing its rows, or one column, must remove.
const SAVING_PERCENT_MIN: usize = 20;
/// The most batches between two attempts.
const BACKOFF_BATCH_COUNT_MAX: u32 = 255;
/// A byte takes about 5 ns, so a node compresses for at most half of each round.
const BUDGET_BYTES_PER_MS: usize = 96 << 10;
/// The size of an operation that the budget assumes: a transfer with its record header.
const TYPICAL_OPERATION_BYTES: usize = 32;

/// The bytes that a node may still compress in this round. It keeps a backlog's large batches from
/// delaying the consensus thread.
#[derive(Default)]
pub struct CompressionBudget(Cell<usize>);

impl CompressionBudget {
    pub fn start_round(&self, settings: &Settings) {
        self.0.set(
            usize::from(settings.compression) * settings.round_ms as usize * BUDGET_BYTES_PER_MS,
        );
    }

    fn try_spend(&self, byte_count: usize) -> bool {
        self.0.get().checked_sub(byte_count).map(|rest| self.0.set(rest)).is_some()
    }
}

/// Compresses the batches of one lane, with exponential backoff while that saves too little.
#[derive(Default)]
pub struct BatchCompressor {
    backoff_batch_count: u32,
    /// The batches that stay plain before the next attempt.
    remaining_batch_count: u32,
}

impl BatchCompressor {
    /// Returns the columns of `split`, or rows if there is none or `batch` is small. With `has_apply_only_replicas`,
    /// the operations are all that most replicas receive, and so many of them are compressed whatever their share of `batch`.
    pub fn encode_batch(
        &mut self,
        batch: Batch,
        split: Option<PayloadSplit>,
        has_apply_only_replicas: bool,
        budget: &CompressionBudget,
    ) -> StoredBatch {
        let byte_count = batch.as_bytes().len();
        // The members find a control record without decompressing.
        if byte_count < BATCH_BYTES_MIN || batch.find_control_record().is_some() {
            return batch.into();
        }
        let compresses_operations =
            has_apply_only_replicas && batch.get_count() >= OPERATION_COUNT_MIN;
        let mut compression = ColumnCompression {
            saving_bytes_min: usize::MAX,
            operation_saving_percent_min: compresses_operations.then_some(SAVING_PERCENT_MIN),
        };
        if self.remaining_batch_count > 0 || !budget.try_spend(byte_count) {
            self.remaining_batch_count = self.remaining_batch_count.saturating_sub(1);
            let Some(split) = split else { return batch.into() };
            let operation_bytes =
                byte_count.min(TYPICAL_OPERATION_BYTES * batch.get_count() as usize);
            compression
                .operation_saving_percent_min
                .take_if(|_| !budget.try_spend(operation_bytes));
            return StoredBatch::split(&batch, split, compression);
        }
        let bytes_max = byte_count * (100 - SAVING_PERCENT_MIN) / 100;
        compression.saving_bytes_min = byte_count - bytes_max;
        let stored = match split {
            Some(split) => StoredBatch::split(&batch, split, compression),
            None => StoredBatch::compress(&batch, bytes_max).unwrap_or_else(|| batch.into()),
        };
        let is_worth_attempt = match has_apply_only_replicas {
            true => stored.as_bytes().len() <= bytes_max,
            false => stored.is_compressed(),
        };
        self.backoff_batch_count = match is_worth_attempt {
            true => 0,
            false => (2 * self.backoff_batch_count + 1).min(BACKOFF_BATCH_COUNT_MAX),
        };
        self.remaining_batch_count = self.backoff_batch_count;
        stored
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{BatchFormat, ClientId, OperationLayout, Transaction};
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn build_batch(payload: &[u8]) -> Batch {
        Batch::from_iter([Transaction { client_id: ClientId(1), id: b"id", payload }])
    }

    /// Encodes `batch` in a new round. Returns whether that was attempted, and whether it succeeded.
    fn run_round(
        compressor: &mut BatchCompressor,
        batch: &Batch,
        split: Option<PayloadSplit>,
    ) -> (bool, bool) {
        let budget = CompressionBudget::default();
        budget.start_round(&Settings::default());
        let initial_bytes = budget.0.get();
        let stored = compressor.encode_batch(batch.clone(), split, false, &budget);
        assert_eq!(stored.get_format() == BatchFormat::Columns, split.is_some());
        assert_eq!(stored.to_batch(), *batch);
        (budget.0.get() < initial_bytes, stored.is_compressed())
    }

    #[test]
    fn attempts_back_off_on_random_bytes_and_resume_on_text() {
        [None, Some(PayloadSplit(&[]))].into_iter().for_each(check_backoff);
    }

    fn check_backoff(split: Option<PayloadSplit>) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        let random_batch = build_batch(&Vec::from_iter((0..4000).map(|_| random.random::<u8>())));
        let mut compressor = BatchCompressor::default();
        let attempts = (0..1023).filter(|_| run_round(&mut compressor, &random_batch, split).0);
        assert_eq!(Vec::from_iter(attempts), [0, 2, 6, 14, 30, 62, 126, 254, 510, 766, 1022]);

        let text_batch = build_batch(&b"INVOICE ".repeat(500));
        let plain_rounds = (0..1000).filter(|_| !run_round(&mut compressor, &text_batch, split).1);
        assert!(plain_rounds.eq(0..BACKOFF_BATCH_COUNT_MAX));
    }

    #[test]
    fn apply_only_replicas_get_compressed_operations_while_the_memos_back_off() {
        const SPLIT: PayloadSplit =
            PayloadSplit(&[OperationLayout { tag: 0, fixed_bytes: 25, item_bytes: 0 }]);
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        let payloads = [(); 100].map(|()| {
            Vec::from_iter((0..225).map(|index| if index < 25 { 0 } else { random.random() }))
        });
        let batch = Batch::from_iter(payloads.iter().map(|payload| Transaction {
            client_id: ClientId(1),
            id: b"id",
            payload,
        }));
        for (compression, has_apply_only) in [(true, true), (true, false), (false, true)] {
            let (mut compressor, budget) =
                (BatchCompressor::default(), CompressionBudget::default());
            for _ in 0..10 {
                budget.start_round(&Settings { compression, ..Settings::default() });
                let stored =
                    compressor.encode_batch(batch.clone(), Some(SPLIT), has_apply_only, &budget);
                let sent_bytes = stored.select_columns(SPLIT.select_operations()).as_bytes().len();
                assert_eq!(sent_bytes < 200, compression && has_apply_only);
            }
            assert_eq!(compressor.backoff_batch_count, if compression { 7 } else { 0 });
        }
    }

    #[test]
    fn few_operations_stay_plain() {
        const SPLIT: PayloadSplit =
            PayloadSplit(&[OperationLayout { tag: 0, fixed_bytes: 25, item_bytes: 0 }]);
        let transaction = Transaction { client_id: ClientId(1), id: b"id", payload: &[0; 25] };
        for count in [OPERATION_COUNT_MIN - 1, OPERATION_COUNT_MIN] {
            let budget = CompressionBudget::default();
            budget.start_round(&Settings::default());
            let mut compressor = BatchCompressor { remaining_batch_count: 1, ..Default::default() };
            let batch = Batch::from_iter((0..count).map(|_| transaction));
            let stored = compressor.encode_batch(batch, Some(SPLIT), true, &budget);
            assert_eq!(stored.is_compressed(), count == OPERATION_COUNT_MIN);
        }
    }

    #[test]
    fn a_round_compresses_only_its_budget_and_nothing_if_disabled() {
        for (compression, expected_count) in [(true, 8 * BUDGET_BYTES_PER_MS / 30_009), (false, 0)]
        {
            let (budget, batch) = (CompressionBudget::default(), build_batch(&[0; 30_000]));
            budget.start_round(&Settings { compression, ..Settings::default() });
            let batches = (0..100).map(|_| {
                BatchCompressor::default().encode_batch(batch.clone(), None, false, &budget)
            });
            assert_eq!(batches.filter(StoredBatch::is_compressed).count(), expected_count);
        }
    }
}
