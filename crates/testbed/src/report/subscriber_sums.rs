//! Checks the subscriptions of a run on several machines, where a bank also receives rows that
//! other parts submitted. Each part adds what its banks received and subtracts what its postings
//! must deliver to any bank. Over all parts, each bank's difference must be zero.

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::expected_row::ExpectedRow;
use super::subscriber_delays::SubscriberDelays;
use crate::histogram::LatencyHistogram;
use crate::load::clock::{NEVER, RunTime};
use crate::load::{AccountLayout, AttemptLog, BankLog, SubscriberLog, TransactionBuffer};

/// Received rows minus expected ones.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct RowDifference {
    row_count: i64,
    row_hash_sum: u64,
}

impl RowDifference {
    fn add_rows(&mut self, row_count: i64, row_hash_sum: u64) {
        self.row_count = self.row_count.wrapping_add(row_count);
        self.row_hash_sum = self.row_hash_sum.wrapping_add(row_hash_sum);
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SubscriberSums {
    /// By bank index, for the subscribers of all parts.
    differences: Vec<RowDifference>,
    /// From a posting's due time until its submitter's subscription delivered it.
    pub lag: LatencyHistogram,
    pub delays: SubscriberDelays,
}

impl SubscriberSums {
    /// Sums the `subscribers` and `banks` of one part, in a run with `subscriber_count` subscribers.
    pub fn sum_part(
        subscribers: &[SubscriberLog],
        banks: &[BankLog],
        layout: AccountLayout,
        subscriber_count: usize,
        load_start: RunTime,
    ) -> SubscriberSums {
        let sum_bank = |bank: &BankLog| {
            let subscriber = subscribers.iter().find(|log| log.client_id == bank.get_client_id());
            SubscriberSums::sum_bank(bank, subscriber, layout, subscriber_count, load_start)
        };
        (banks.par_iter().filter(|_| subscriber_count > 0).map(sum_bank))
            .reduce(SubscriberSums::default, |sums, other| sums.merge(&other))
    }

    fn sum_bank(
        bank: &BankLog,
        subscriber: Option<&SubscriberLog>,
        layout: AccountLayout,
        subscriber_count: usize,
        load_start: RunTime,
    ) -> SubscriberSums {
        let mut delays = SubscriberDelays::default();
        let mut differences = vec![RowDifference::default(); subscriber_count];
        let (mut lag, mut buffer) = (LatencyHistogram::default(), TransactionBuffer::default());
        for calls in bank.iter_postings() {
            let Some(row) = ExpectedRow::new(bank, calls, layout, &mut buffer) else { continue };
            for bank_index in row.iter_readers(subscriber_count) {
                differences[bank_index].add_rows(-1, row.hash.wrapping_neg());
            }
            if let Some(SubscriberLog { frames, .. }) = subscriber {
                let frame = frames.get(frames.partition_point(|frame| frame.end <= row.position));
                let arrived_at = frame.map_or(NEVER, |frame| frame.arrived_at);
                lag.record_interval(calls[0].due_at, arrived_at);
                delays.record_row(load_start, row.acknowledged_at, arrived_at);
            }
        }
        if let Some(SubscriberLog { client_id, frames, .. }) = subscriber {
            let difference = &mut differences[client_id.0 as usize - 1];
            for frame in frames {
                difference.add_rows(frame.row_count.into(), frame.row_hash_sum);
            }
        }
        SubscriberSums { differences, lag, delays }
    }

    pub fn merge(mut self, other: &SubscriberSums) -> SubscriberSums {
        let subscriber_count = self.differences.len().max(other.differences.len());
        self.differences.resize(subscriber_count, RowDifference::default());
        for (difference, other) in self.differences.iter_mut().zip(&other.differences) {
            difference.add_rows(other.row_count, other.row_hash_sum);
        }
        self.lag.merge(&other.lag);
        self.delays.merge(&other.delays);
        self
    }

    pub fn count_subscribers(&self) -> usize {
        self.differences.len()
    }

    /// Requires the merged sums of all parts.
    pub fn find_violation(&self) -> Option<String> {
        let mut failures = (self.differences.iter().zip(1..))
            .filter(|(difference, _)| **difference != RowDifference::default());
        let (difference, client_id) = failures.next()?;
        Some(format!(
            "subscription: a bank did not receive exactly its rows (count={}): client_id={client_id} \
             has another sum, with excess_row_count={}",
            1 + failures.count(),
            difference.row_count
        ))
    }
}
