//! Decides which batches a leader compresses; see `journal/compression.md`.

use std::cell::Cell;

use lanecast_protocol::{Batch, Settings, StoredBatch};

/// A smaller batch saves too little for the fixed cost of an attempt.
const BATCH_BYTES_MIN: usize = 1 << 10;
/// The share of a batch that compression must remove.
const SAVING_PERCENT_MIN: usize = 20;
/// The most batches between two attempts.
const BACKOFF_BATCH_COUNT_MAX: u32 = 255;
/// A byte takes about 5 ns, so a node compresses for at most half of each round.
const BUDGET_BYTES_PER_MS: usize = 96 << 10;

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
    pub fn encode_batch(&mut self, batch: Batch, budget: &CompressionBudget) -> StoredBatch {
        let byte_count = batch.as_bytes().len();
        // The members find a control record without decompressing.
        if byte_count < BATCH_BYTES_MIN || batch.find_control_record().is_some() {
            return batch.into();
        }
        if self.remaining_batch_count > 0 || !budget.try_spend(byte_count) {
            self.remaining_batch_count = self.remaining_batch_count.saturating_sub(1);
            return batch.into();
        }
        let compressed =
            StoredBatch::compress(&batch, byte_count * (100 - SAVING_PERCENT_MIN) / 100);
        self.backoff_batch_count = match compressed {
            Some(_) => 0,
            None => (2 * self.backoff_batch_count + 1).min(BACKOFF_BATCH_COUNT_MAX),
        };
        self.remaining_batch_count = self.backoff_batch_count;
        compressed.unwrap_or_else(|| batch.into())
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{ClientId, Transaction};
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn build_batch(payload: &[u8]) -> Batch {
        Batch::from_iter([Transaction { client_id: ClientId(1), id: b"id", payload }])
    }

    /// Encodes `batch` in a new round. Returns whether that was attempted, and whether it succeeded.
    fn run_round(compressor: &mut BatchCompressor, batch: &Batch) -> (bool, bool) {
        let budget = CompressionBudget::default();
        budget.start_round(&Settings::default());
        let initial_bytes = budget.0.get();
        let stored = compressor.encode_batch(batch.clone(), &budget);
        assert_eq!(stored.to_batch(), *batch);
        (budget.0.get() < initial_bytes, stored.is_compressed())
    }

    #[test]
    fn attempts_back_off_on_random_bytes_and_resume_on_text() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        let random_batch = build_batch(&Vec::from_iter((0..4000).map(|_| random.random::<u8>())));
        let mut compressor = BatchCompressor::default();
        let attempts = (0..1023).filter(|_| run_round(&mut compressor, &random_batch).0);
        assert_eq!(Vec::from_iter(attempts), [0, 2, 6, 14, 30, 62, 126, 254, 510, 766, 1022]);

        let text_batch = build_batch(&b"INVOICE ".repeat(500));
        let plain_rounds = (0..1000).filter(|_| !run_round(&mut compressor, &text_batch).1);
        assert!(plain_rounds.eq(0..BACKOFF_BATCH_COUNT_MAX));
    }

    #[test]
    fn a_round_compresses_only_its_budget_and_nothing_if_disabled() {
        for (compression, expected_count) in [(true, 8 * BUDGET_BYTES_PER_MS / 30_009), (false, 0)]
        {
            let (budget, batch) = (CompressionBudget::default(), build_batch(&[0; 30_000]));
            budget.start_round(&Settings { compression, ..Settings::default() });
            let batches =
                (0..100).map(|_| BatchCompressor::default().encode_batch(batch.clone(), &budget));
            assert_eq!(batches.filter(StoredBatch::is_compressed).count(), expected_count);
        }
    }
}
