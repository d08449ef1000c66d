//! The open-loop load of one region.
//!
//! Transactions become due at uniform intervals, whatever the system answers. Every `linger`, those
//! that are due are sent as one batch. While all requests are in flight, they wait and the next
//! batch grows. Latency runs from the due time, so it includes both waits.

use std::ops::Range;
use std::sync::{Arc, LazyLock, Mutex};

use anyhow::Result;
use lanecast_testbed::histogram::LatencyHistogram;
use lanecast_testbed::load::PostingOutcome;
use lanecast_testbed::load::clock::{MILLISECOND, NEVER, RunClock, RunTime, SECOND};
use lanecast_testbed::report::{PostingLog, Window};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

/// The size of a transaction, with its ID.
pub const TRANSACTION_BYTES: usize = 250;
const ID_BYTES: usize = 16;
const RANDOM_BYTE_COUNT: usize = 1 << 20;
const RETRY_DELAY: RunTime = 20 * MILLISECOND;

/// Consecutive transactions of one region.
#[derive(Clone)]
pub struct Batch {
    pub region_index: usize,
    pub sequences: Range<u64>,
}

impl Batch {
    /// Returns IDs that rise with time over all regions, which is the best case for a sorted index.
    pub fn iter_ids(&self) -> impl Iterator<Item = u128> + use<> {
        let region_index = self.region_index as u128;
        self.sequences.clone().map(move |sequence| u128::from(sequence) * 4 + region_index + 1)
    }

    /// Returns the ID and the payload of each transaction.
    pub fn iter_transactions(&self) -> impl Iterator<Item = ([u8; ID_BYTES], &'static [u8])> {
        static RANDOM_BYTES: LazyLock<Vec<u8>> =
            LazyLock::new(|| rand::random_iter().take(RANDOM_BYTE_COUNT).collect());
        self.iter_ids().map(|id| {
            let offset = id as usize * TRANSACTION_BYTES % (RANDOM_BYTE_COUNT - TRANSACTION_BYTES);
            (id.to_be_bytes(), &RANDOM_BYTES[offset..][..TRANSACTION_BYTES - ID_BYTES])
        })
    }
}

/// The connections of one region's clients.
pub trait Client: Send + Sync + 'static {
    /// Returns once `batch` is durable. After an error, it is submitted again with the same IDs.
    fn submit_batch(&self, batch: &Batch) -> impl Future<Output = Result<()>> + Send;
}

/// How the clients of one region form batches.
#[derive(Clone, Copy)]
pub struct Batching {
    pub linger_ms: u32,
    pub transaction_count_max: u64,
    pub in_flight_count_max: usize,
}

#[derive(Clone)]
pub struct Schedule {
    pub clock: RunClock,
    pub phases: Window,
    /// What has no answer at this time stays unanswered.
    pub deadline: RunTime,
    pub first_sequence: u64,
    /// Of one region, per second.
    pub rate: f64,
    pub batching: Batching,
}

impl Schedule {
    fn compute_due_time(&self, index: u64) -> RunTime {
        self.phases.start + (index as f64 * f64::from(SECOND) / self.rate) as RunTime
    }

    /// Counts the transactions that are due before `time`.
    fn count_due(&self, time: RunTime) -> u64 {
        let elapsed = time.min(self.phases.end).saturating_sub(self.phases.start);
        (f64::from(elapsed) * self.rate / f64::from(SECOND)).ceil() as u64
    }
}

pub struct RegionLog {
    pub region_index: usize,
    pub outcomes: Vec<PostingOutcome>,
}

impl PostingLog for RegionLog {
    fn get_region_index(&self) -> usize {
        self.region_index
    }

    fn iter_outcomes(&self) -> impl Iterator<Item = PostingOutcome> {
        self.outcomes.iter().copied()
    }
}

/// Returns the outcome of a transaction whose acknowledgement includes its result.
pub fn build_outcome(due_at: RunTime, acknowledged_at: RunTime) -> PostingOutcome {
    PostingOutcome { due_at, acknowledged_at, result_at: acknowledged_at, position: None }
}

/// Runs the load, and returns its log and how late the generator's timer fired.
pub async fn run_region(
    client: Arc<impl Client>,
    region_index: usize,
    schedule: Schedule,
) -> (RegionLog, LatencyHistogram) {
    let Schedule { clock, batching, first_sequence, .. } = schedule;
    let transaction_count = schedule.count_due(NEVER);
    let permits = Arc::new(Semaphore::new(batching.in_flight_count_max));
    let answers = Arc::new(Mutex::new(Vec::new()));
    let (mut requests, mut generator_lag) = (JoinSet::new(), LatencyHistogram::default());
    let submit_all = async {
        let (mut sent_count, mut next_tick) = (0, schedule.phases.start);
        while sent_count < transaction_count {
            if clock.read_time() < next_tick {
                clock.sleep_until(next_tick).await;
                generator_lag.record_interval(next_tick, clock.read_time());
            }
            let permit = permits.clone().acquire_owned().await;
            let now = clock.read_time();
            let due_count = schedule.count_due(now);
            let end = due_count.min(sent_count + batching.transaction_count_max);
            if end == due_count {
                next_tick = now + batching.linger_ms * MILLISECOND;
            }
            if end == sent_count {
                continue;
            }
            let sequences = first_sequence + sent_count..first_sequence + end;
            let (batch, indexes) =
                (Batch { region_index, sequences }, sent_count as usize..end as usize);
            let (client, answers) = (client.clone(), answers.clone());
            requests.spawn(async move {
                while client.submit_batch(&batch).await.is_err() {
                    clock.sleep_until(clock.read_time() + RETRY_DELAY).await;
                }
                answers.lock().expect("no holder panics").push((indexes, clock.read_time()));
                drop(permit);
            });
            sent_count = end;
        }
        while requests.join_next().await.is_some() {}
    };
    tokio::select! {
        () = submit_all => {}
        () = clock.sleep_until(schedule.deadline) => {}
    }
    requests.shutdown().await;
    let due_times = (0..transaction_count).map(|index| schedule.compute_due_time(index));
    let mut outcomes: Vec<_> = due_times.map(|due_at| build_outcome(due_at, NEVER)).collect();
    for (indexes, answered_at) in answers.lock().expect("no holder panics").drain(..) {
        for outcome in &mut outcomes[indexes] {
            *outcome = build_outcome(outcome.due_at, answered_at);
        }
    }
    (RegionLog { region_index, outcomes }, generator_lag)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Answers no batch before `resumes_at`, and never the one with the last transaction.
    struct StalledClient {
        clock: RunClock,
        resumes_at: RunTime,
    }

    impl Client for StalledClient {
        async fn submit_batch(&self, batch: &Batch) -> Result<()> {
            anyhow::ensure!(self.clock.read_time() >= self.resumes_at, "no leader");
            anyhow::ensure!(batch.sequences.end < 100, "lost");
            Ok(())
        }
    }

    #[tokio::test]
    async fn stall_delays_answers_but_not_due_times() {
        let (clock, resumes_at) = (RunClock::start(), 200 * MILLISECOND);
        let batching = Batching { linger_ms: 5, transaction_count_max: 1, in_flight_count_max: 2 };
        let phases = 0..100 * MILLISECOND;
        let schedule = Schedule {
            clock,
            phases,
            deadline: 2 * SECOND,
            first_sequence: 0,
            rate: 1000.0,
            batching,
        };
        let (log, _) = run_region(Arc::new(StalledClient { clock, resumes_at }), 0, schedule).await;
        let due_times = Vec::from_iter(log.iter_outcomes().map(|outcome| outcome.due_at));
        assert_eq!(due_times, Vec::from_iter((0..100).map(|index| index * MILLISECOND)));
        let answer_times =
            Vec::from_iter(log.iter_outcomes().map(|outcome| outcome.acknowledged_at));
        assert!(answer_times[..99].iter().all(|time| (resumes_at..NEVER).contains(time)));
        assert_eq!(answer_times[99], NEVER);
    }
}
