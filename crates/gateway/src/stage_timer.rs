//! Times the [stages](Stage) of the path that a gateway sees.

use std::collections::VecDeque;
use std::time::Duration;

use lanecast_protocol::{Outbox, Position, Stage, StageSample, Timestamp};

/// While results are missing, no more summaries than this are timed.
const SUMMARY_COUNT_MAX: usize = 1024;

#[derive(Default)]
pub struct StageTimer {
    samples: Vec<StageSample>,
    /// For each frame with transactions that wait for the cutoff: its arrival, and their number.
    frames: Vec<(Timestamp, usize)>,
    /// The end and the arrival of each summary whose results are missing.
    summaries: VecDeque<(Position, Timestamp)>,
    order_end: Position,
    results_end: Position,
}

impl StageTimer {
    pub fn record_stage(&mut self, stage: Stage, duration: Duration, transaction_count: usize) {
        self.samples.push(StageSample { stage, duration, weight: transaction_count as u64 });
    }

    /// Records that `transaction_count` transactions of a frame have left their client's queue.
    pub fn record_dequeue(&mut self, received_at: Timestamp, transaction_count: usize) {
        self.frames.extend((transaction_count > 0).then_some((received_at, transaction_count)));
    }

    pub fn record_summary(&mut self, now: Timestamp, end: Position) {
        if std::mem::replace(&mut self.order_end, end) < end
            && self.summaries.len() < SUMMARY_COUNT_MAX
        {
            self.summaries.push_back((end, now));
            self.record_results(now, self.results_end);
        }
    }

    pub fn record_results(&mut self, now: Timestamp, end: Position) {
        self.results_end = self.results_end.max(end);
        while let Some((_, time)) = self.summaries.pop_front_if(|summary| summary.0 <= end) {
            self.record_stage(Stage::ResultWait, now.duration_since(time), 1);
        }
    }

    /// Outputs the samples of a step. `is_flushed` states that no transaction waits for the cutoff.
    pub fn finish_step(&mut self, now: Timestamp, is_flushed: bool, outbox: &mut Outbox) {
        outbox.stage_samples.append(&mut self.samples);
        if is_flushed {
            for (received_at, count) in self.frames.drain(..) {
                outbox.record_stage(Stage::GatewayWait, now.duration_since(received_at), count);
            }
        }
    }
}
