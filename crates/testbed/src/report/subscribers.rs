//! Checks the rows that subscribers received against the clients' calls, and measures their lag.

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};

use lanecast_protocol::{Position, SubmitStatus};
use rayon::prelude::*;

use super::delivery::CATCH_UP_DISTANCE;
use super::expected_row::ExpectedRow;
use super::subscriber_delays::SubscriberDelays;
use crate::histogram::{INFINITELY_LATE, LatencyHistogram};
use crate::load::clock::{NEVER, RunTime, convert_to_seconds};
use crate::load::{AccountLayout, AttemptLog, AttemptRecord, SubscriberLog, TransactionBuffer};

/// The fewest transactions that are worth a parallel task.
const CHUNK_TRANSACTION_COUNT: usize = 1 << 14;

#[derive(Default)]
pub struct SubscriberFindings {
    pub violations: Vec<String>,
    pub lag: LatencyHistogram,
    pub delays: SubscriberDelays,
    /// By the start of the event that they follow: the last arrival of a row that was late by more
    /// than `CATCH_UP_DISTANCE` after its acknowledgement.
    last_late_arrivals: std::collections::BTreeMap<RunTime, RunTime>,
    /// The transactions that may be in the order at a position that no client knows.
    unknown_count: usize,
}

/// A frame's rows minus the expected ones.
struct FrameDifference {
    row_count: AtomicI64,
    row_hash_sum: AtomicU64,
}

struct RowCheck<'a> {
    /// Indexed by bank index.
    subscribers: &'a [SubscriberLog],
    /// One per frame of each subscriber, and a last one for the positions after its frames.
    differences: Vec<Vec<FrameDifference>>,
    layout: AccountLayout,
    load_start: RunTime,
    event_starts: &'a [RunTime],
}

impl SubscriberFindings {
    /// Requires that `subscribers` are the first banks, and that the calls of one transaction are
    /// adjacent in its log, the first call first.
    pub fn check_rows(
        subscribers: &[SubscriberLog],
        logs: &[&dyn AttemptLog],
        layout: AccountLayout,
        load_start: RunTime,
        event_starts: &[RunTime],
    ) -> SubscriberFindings {
        let build_differences = |subscriber: &SubscriberLog| {
            let frames =
                subscriber.frames.iter().map(|frame| (frame.row_count, frame.row_hash_sum));
            Vec::from_iter(frames.chain([(0, 0)]).map(|(row_count, row_hash_sum)| {
                FrameDifference {
                    row_count: i64::from(row_count).into(),
                    row_hash_sum: row_hash_sum.into(),
                }
            }))
        };
        let differences = subscribers.iter().map(build_differences).collect();
        let check = RowCheck { subscribers, differences, layout, load_start, event_starts };
        let mut findings = (logs.par_iter().map(|&log| check.subtract_log(log)))
            .reduce(SubscriberFindings::default, SubscriberFindings::merge);
        let mut failures =
            (subscribers.iter().zip(&check.differences)).filter_map(|(subscriber, differences)| {
                describe_failure(subscriber, differences, &findings)
            });
        let violation = failures.next().map(|first| {
            format!(
                "subscription: a bank did not receive exactly its rows (count={}): {first}",
                1 + failures.count()
            )
        });
        findings.violations.extend(violation);
        findings
    }

    /// Returns the time from the start of an event until no subscriber is behind any more.
    pub fn get_catch_up_s(&self, event_start: RunTime) -> f64 {
        match self.last_late_arrivals.get(&event_start) {
            None => 0.0,
            Some(&NEVER) => INFINITELY_LATE,
            Some(&arrived_at) => convert_to_seconds(arrived_at - event_start),
        }
    }

    fn record_late_arrival(&mut self, event_start: RunTime, arrived_at: RunTime) {
        let last = self.last_late_arrivals.entry(event_start).or_default();
        *last = arrived_at.max(*last);
    }

    fn merge(mut self, other: SubscriberFindings) -> SubscriberFindings {
        self.lag.merge(&other.lag);
        self.delays.merge(&other.delays);
        self.unknown_count += other.unknown_count;
        for (event_start, arrived_at) in other.last_late_arrivals {
            self.record_late_arrival(event_start, arrived_at);
        }
        self
    }
}

impl RowCheck<'_> {
    fn subtract_log(&self, log: &dyn AttemptLog) -> SubscriberFindings {
        let records = log.get_records();
        let transactions = Vec::from_iter(records.chunk_by(|a, b| a.sequence == b.sequence));
        let subtract_chunk = |chunk: &[&[AttemptRecord]]| {
            let (mut findings, mut buffer) = Default::default();
            for calls in chunk {
                self.subtract_transaction(log, calls, &mut buffer, &mut findings);
            }
            findings
        };
        (transactions.par_chunks(CHUNK_TRANSACTION_COUNT).map(subtract_chunk))
            .reduce(SubscriberFindings::default, SubscriberFindings::merge)
    }

    /// Subtracts the transaction of `calls` from the frames of the subscribers that may read it.
    fn subtract_transaction(
        &self,
        log: &dyn AttemptLog,
        calls: &[AttemptRecord],
        buffer: &mut TransactionBuffer,
        findings: &mut SubscriberFindings,
    ) {
        let Some(row) = ExpectedRow::new(log, calls, self.layout, buffer) else {
            let is_unknown =
                calls.iter().any(|call| call.is_sent() && call.status == SubmitStatus::Unknown);
            findings.unknown_count += usize::from(is_unknown);
            return;
        };
        for bank_index in row.iter_readers(self.subscribers.len()) {
            let Some(arrived_at) = self.subtract_row(bank_index, row.position, row.hash) else {
                continue;
            };
            findings.lag.record_interval(calls[0].due_at, arrived_at);
            findings.delays.record_row(self.load_start, row.acknowledged_at, arrived_at);
            let late_at = row.acknowledged_at.saturating_add(CATCH_UP_DISTANCE);
            if arrived_at > late_at
                && let Some(&start) = self.event_starts.iter().filter(|&&at| at <= late_at).max()
            {
                findings.record_late_arrival(start, arrived_at);
            }
        }
    }

    /// Returns when the frame for `position` arrived, unless the bank has not subscribed to it.
    fn subtract_row(&self, bank_index: usize, position: Position, hash: u64) -> Option<RunTime> {
        let subscriber = self.subscribers.get(bank_index)?;
        if position < subscriber.positions.start {
            return None;
        }
        let frame_index = subscriber.frames.partition_point(|frame| frame.end <= position);
        let difference = &self.differences[bank_index][frame_index];
        difference.row_count.fetch_sub(1, Relaxed);
        difference.row_hash_sum.fetch_sub(hash, Relaxed);
        Some(subscriber.frames.get(frame_index).map_or(NEVER, |frame| frame.arrived_at))
    }
}

fn describe_failure(
    subscriber: &SubscriberLog,
    differences: &[FrameDifference],
    findings: &SubscriberFindings,
) -> Option<String> {
    let SubscriberLog { client_id, positions, frames, failure } = subscriber;
    if let Some(failure) = failure {
        return Some(format!("client_id={client_id} failed: {failure}"));
    }
    let (index, difference) = differences.iter().enumerate().find(|(_, difference)| {
        match difference.row_count.load(Relaxed) {
            0 => difference.row_hash_sum.load(Relaxed) != 0,
            excess_count => !(0..=findings.unknown_count as i64).contains(&excess_count),
        }
    })?;
    let excess_count = difference.row_count.load(Relaxed);
    Some(match frames.get(index) {
        Some(frame) => format!(
            "client_id={client_id} got wrong rows in the frame with end={}: row_count={}, \
             expected row_count={}",
            frame.end,
            frame.row_count,
            i64::from(frame.row_count) - excess_count
        ),
        None => format!(
            "client_id={client_id} lacks its last {} rows, at position={}",
            -excess_count, positions.end
        ),
    })
}

#[cfg(test)]
mod tests {
    use lanecast_ledger::Ledger;
    use lanecast_protocol::{Batch, ClientId, StateMachine, Transaction};

    use super::*;
    use crate::load::clock::SECOND;
    use crate::load::{
        AttemptKind, BankLog, FrameRecord, PostingGenerator, compute_row_hash, parse_test_workload,
    };

    const EVENT_START: RunTime = 2 * SECOND;

    /// Lets bank 1 of 3 submit 100 postings, 50 ms apart, and returns the findings for the frames
    /// that the ledger's own rules give banks 1 and 2, after `modify` has changed those of bank 2.
    fn check_modified_frames(modify: impl FnOnce(&mut Vec<FrameRecord>)) -> SubscriberFindings {
        let workload =
            parse_test_workload("bank_count = 3\naccount_count = 11\noverdraft_ratio = 0.2");
        let (layout, mut ledger) = (AccountLayout::new(&workload.traffic), Ledger::default());
        let mut apply_row = |row: Transaction<'_>| {
            let mut results = Vec::new();
            ledger.apply_batch(Position(0), &Batch::from_iter([row]), &mut results);
            (results[0], [1, 2].map(|id| ledger.is_visible_to(ClientId(id), row, results[0])))
        };
        for operation in layout.build_openings() {
            let mut payload = Vec::new();
            operation.encode(&[], &mut payload);
            apply_row(Transaction { client_id: ClientId::OPERATOR, id: b"a", payload: &payload });
        }
        let generator = PostingGenerator::new(&workload, 0);
        let mut bank = BankLog { generator, region_index: 0, records: Vec::new() };
        let mut subscribers = [1, 2].map(|id| SubscriberLog {
            client_id: ClientId(id),
            positions: Position(0)..Position(100),
            frames: Vec::new(),
            failure: None,
        });
        for sequence in 0..100 {
            let (position, due_at) = (Position(sequence.into()), sequence * SECOND / 20);
            let mut record = AttemptRecord::new(sequence, AttemptKind::First, due_at);
            (record.status, record.answered_at) = (SubmitStatus::Ordered(position), due_at);
            let mut buffer = TransactionBuffer::default();
            bank.write_transaction(&record, &mut buffer);
            bank.records.push(record);
            let row =
                Transaction { client_id: ClientId(1), id: &buffer.id, payload: &buffer.payload };
            let (result, visibilities) = apply_row(row);
            for (subscriber, is_visible) in subscribers.iter_mut().zip(visibilities) {
                subscriber.frames.extend(is_visible.then_some(FrameRecord {
                    end: Position(position.0 + 1),
                    arrived_at: due_at + 1000,
                    row_count: 1,
                    row_hash_sum: compute_row_hash(position, row, result),
                }));
            }
        }
        modify(&mut subscribers[1].frames);
        SubscriberFindings::check_rows(&subscribers, &[&bank], layout, 0, &[EVENT_START])
    }

    #[test]
    fn rows_that_the_ledger_shows_are_accepted() {
        let findings = check_modified_frames(|frames| assert!(frames.len() > 10));
        assert_eq!(findings.violations, [""; 0]);
        assert_eq!(findings.lag.compute_quantile_ms(1.0), Some(1.0));
        assert_eq!(findings.get_catch_up_s(EVENT_START), 0.0);
    }

    #[test]
    fn missing_extra_and_changed_rows_are_violations() {
        let modifications: [fn(&mut Vec<FrameRecord>); 4] = [
            |frames| _ = frames.remove(3),
            |frames| _ = frames.pop(),
            |frames| frames[3].row_count += 1,
            |frames| frames[3].row_hash_sum ^= 1,
        ];
        for modify in modifications {
            let violations = check_modified_frames(modify).violations;
            assert!(violations[0].contains("(count=1): client_id=2"), "{violations:?}");
        }
    }

    #[test]
    fn catch_up_ends_with_the_last_late_row() {
        let findings = check_modified_frames(|frames| {
            let delayed = frames.iter_mut().filter(|frame| frame.arrived_at > EVENT_START);
            delayed.for_each(|frame| frame.arrived_at = frame.arrived_at.max(5 * SECOND));
        });
        assert_eq!(findings.get_catch_up_s(EVENT_START), 3.0);
        let findings = check_modified_frames(|frames| _ = frames.pop());
        assert_eq!(findings.get_catch_up_s(EVENT_START), INFINITELY_LATE);
    }
}
