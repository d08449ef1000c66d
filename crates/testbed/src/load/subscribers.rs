//! The live subscriptions of a workload: one tail per subscribing bank, on a few threads.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use lanecast_client::{ClientError, ClientOptions, Reader, Tail};
use lanecast_protocol::{ClientId, ClusterConfig, Position, ResultCode, Transaction};
use lanecast_transport::{ClientCredentials, ClusterDirectory};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::POLL_INTERVAL;
use super::clock::{RunClock, RunTime, convert_from_seconds};
use crate::workload::Traffic;

/// The subscriptions that connect at the same time.
const CONNECTING_COUNT_MAX: usize = 64;
/// At 1.5 million transactions per second, a thread then receives a third of a million rows per second.
const THREAD_SUBSCRIPTION_COUNT: usize = 100;

/// A frame that had rows. They are those after the previous record's `end` and below this `end`.
#[derive(Clone, Copy, Debug)]
pub struct FrameRecord {
    pub end: Position,
    pub arrived_at: RunTime,
    pub row_count: u32,
    /// The wrapping sum of [`compute_row_hash`] over the rows.
    pub row_hash_sum: u64,
}

/// What one subscription received.
#[derive(Debug)]
pub struct SubscriberLog {
    pub client_id: ClientId,
    /// The positions that its frames covered.
    pub positions: Range<Position>,
    pub frames: Vec<FrameRecord>,
    /// The error that ended it early.
    pub failure: Option<String>,
}

pub fn compute_row_hash(position: Position, row: Transaction<'_>, result: ResultCode) -> u64 {
    let submitter_and_result = u64::from(row.client_id.0) << 16 | u64::from(result.0);
    let seed = xxh3_64_with_seed(&position.0.to_le_bytes(), submitter_and_result);
    xxh3_64_with_seed(row.payload, xxh3_64_with_seed(row.id, seed))
}

/// The running subscriptions. Dropping it stops them.
pub struct Subscribers {
    runtimes: Vec<Runtime>,
    /// Each task with its next position, which is `u64::MAX` after a failure.
    tasks: Vec<(JoinHandle<SubscriberLog>, Arc<AtomicU64>)>,
    stop_sender: watch::Sender<()>,
    outage: Arc<OnceLock<Range<RunTime>>>,
}

impl Subscribers {
    /// Subscribes the banks at position `from`, and waits until each has its first frame.
    pub async fn connect_banks(
        client_ids: impl Iterator<Item = ClientId>,
        from: Position,
        config: &Arc<ClusterConfig>,
        directory: &ClusterDirectory,
        clock: RunClock,
    ) -> Result<Subscribers> {
        let mut subscribers = Subscribers {
            runtimes: Vec::new(),
            tasks: Vec::new(),
            stop_sender: watch::Sender::new(()),
            outage: Arc::default(),
        };
        let client_ids = Vec::from_iter(client_ids);
        // One thread per runtime: work stealing would cost a wake-up per frame.
        for _ in 0..client_ids.len().div_ceil(THREAD_SUBSCRIPTION_COUNT) {
            let mut builder = Builder::new_multi_thread();
            builder.worker_threads(1).thread_name("subscriber").enable_all();
            subscribers.runtimes.push(builder.build().context("cannot start a subscriber thread")?);
        }
        for group in client_ids.chunks(CONNECTING_COUNT_MAX) {
            let mut first_frames = Vec::new();
            for &client_id in group {
                let path = directory.get_client_path(&format!("bank-{client_id}"));
                let credentials = ClientCredentials::load(path)?;
                let reader = Reader::new(config.clone(), &credentials, ClientOptions::default())?;
                let (first_frame_sender, first_frame) = watch::channel(());
                let subscription = Subscription {
                    tail: reader.tail(from),
                    reader,
                    outage: subscribers.outage.clone(),
                    log: SubscriberLog {
                        client_id,
                        positions: from..from,
                        frames: Vec::new(),
                        failure: None,
                    },
                    next_position: Arc::new(from.0.into()),
                    first_frame_sender: Some(first_frame_sender),
                    clock,
                };
                let next_position = subscription.next_position.clone();
                let runtimes = &subscribers.runtimes;
                let task = runtimes[subscribers.tasks.len() % runtimes.len()]
                    .spawn(subscription.run_until_stopped(subscribers.stop_sender.subscribe()));
                subscribers.tasks.push((task, next_position));
                first_frames.push(first_frame);
            }
            for mut first_frame in first_frames {
                // The sender is dropped at the first frame or error.
                first_frame.changed().await.ok();
            }
        }
        Ok(subscribers)
    }

    /// Schedules the outage of `traffic`, if it has one, for phases that start at `load_start`.
    pub fn schedule_outage(&self, traffic: &Traffic, load_start: RunTime) {
        if let Some(times_s) = traffic.subscriber_outage_s {
            let [start, end] = times_s.map(|time_s| load_start + convert_from_seconds(time_s));
            self.outage.get_or_init(|| start..end);
        }
    }

    /// Waits until each subscription has reached `end` or has failed, for at most `timeout`.
    pub async fn wait_for_position(&self, end: Position, timeout: Duration) {
        let wait_for_end = async {
            for (_, next_position) in &self.tasks {
                while next_position.load(Ordering::Relaxed) < end.0 {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
            }
        };
        // The check of the logs reports the subscriptions that are still behind.
        tokio::time::timeout(timeout, wait_for_end).await.ok();
    }

    /// Stops the subscriptions, and returns their logs in order of client ID.
    pub async fn finish_logs(mut self) -> Result<Vec<SubscriberLog>> {
        self.stop_sender.send_replace(());
        let mut logs = Vec::new();
        for (task, _) in self.tasks.drain(..) {
            logs.push(task.await.context("a subscriber panicked")?);
        }
        Ok(logs)
    }
}

impl Drop for Subscribers {
    fn drop(&mut self) {
        self.runtimes.drain(..).for_each(Runtime::shutdown_background);
    }
}

struct Subscription {
    reader: Reader,
    tail: Tail,
    outage: Arc<OnceLock<Range<RunTime>>>,
    log: SubscriberLog,
    next_position: Arc<AtomicU64>,
    first_frame_sender: Option<watch::Sender<()>>,
    clock: RunClock,
}

impl Subscription {
    async fn run_until_stopped(mut self, mut stop_receiver: watch::Receiver<()>) -> SubscriberLog {
        tokio::select! {
            biased;
            failure = self.record_frames() => self.log.failure = Some(failure),
            _ = stop_receiver.changed() => {}
        }
        self.next_position.store(u64::MAX, Ordering::Relaxed);
        self.log
    }

    /// Returns the cause of a permanent failure.
    async fn record_frames(&mut self) -> String {
        loop {
            if let Some(outage) = self.outage.get()
                && outage.contains(&self.clock.read_time())
            {
                // The new tail connects in its first `receive`.
                self.tail = self.reader.tail(self.log.positions.end);
                self.clock.sleep_until(outage.end).await;
            }
            let result = self.tail.receive().await;
            self.first_frame_sender = None;
            let batch = match result {
                Ok(batch) => batch,
                Err(ClientError::DeadlineExceeded { .. }) => continue,
                Err(error) => return error.to_string(),
            };
            let (end, arrived_at) = (self.tail.get_next_position(), self.clock.read_time());
            let mut frame = FrameRecord { end, arrived_at, row_count: 0, row_hash_sum: 0 };
            for (position, row, result) in batch.iter() {
                if !(self.log.positions.end..end).contains(&position) {
                    return format!("the row at position={position} is repeated or out of order");
                }
                self.log.positions.end = Position(position.0 + 1);
                frame.row_count += 1;
                frame.row_hash_sum =
                    frame.row_hash_sum.wrapping_add(compute_row_hash(position, row, result));
            }
            self.log.frames.extend((frame.row_count > 0).then_some(frame));
            self.log.positions.end = end;
            self.next_position.store(end.0, Ordering::Relaxed);
        }
    }
}
