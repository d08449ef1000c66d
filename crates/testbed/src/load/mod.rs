//! The open-loop load generator: one authenticated client per bank, on a few threads.
//!
//! A bank's due times and bytes depend only on the workload and the bank's index, not on the thread
//! or machine that runs it. The generator needs only a cluster's configuration and credentials.

mod accounts;
mod bank;
pub mod clock;
mod distribution;
mod operator;
mod pacing;
mod posting;
mod record;
mod subscribers;
mod worker;

use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use lanecast_protocol::ClusterConfig;
use lanecast_transport::ClusterDirectory;

use crate::histogram::LatencyHistogram;
use crate::workload::Workload;
pub use accounts::{AccountLayout, build_interest_run, build_marker};
use clock::{RunClock, RunTime};
pub use distribution::{compute_bank_shares, compute_flood_limit};
pub use operator::OperatorLog;
pub use pacing::MachineUse;
pub use posting::{PostingGenerator, TransactionBuffer};
pub use record::{AttemptKind, AttemptLog, AttemptRecord, BankLog, PostingOutcome, record_event};
pub use subscribers::{FrameRecord, SubscriberLog, Subscribers, compute_row_hash};
use worker::{LoadCommand, SharedState};

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What a load generator, or one of its threads, has recorded.
#[derive(Default)]
pub struct LoadOutcome {
    /// In order of client ID, except that a flooding bank is last.
    pub banks: Vec<BankLog>,
    /// For each posting, the time from when it was due until the generator produced it.
    pub generator_lag: LatencyHistogram,
}

/// The threads of a load generator. Dropping it stops them.
pub struct LoadGenerator {
    shared: Arc<SharedState>,
    controls: Vec<mpsc::Sender<LoadCommand>>,
    threads: Vec<JoinHandle<Result<LoadOutcome>>>,
}

impl LoadGenerator {
    /// Starts the threads, and waits until the banks of `bank_indexes` are connected.
    pub async fn connect_banks(
        workload: &Workload,
        bank_indexes: &[usize],
        config: Arc<ClusterConfig>,
        directory: ClusterDirectory,
        clock: RunClock,
        machine_use: MachineUse,
    ) -> Result<LoadGenerator> {
        if workload.traffic.flood.is_some() && !matches!(machine_use, MachineUse::Shared) {
            bail!("traffic.flood requires a cluster that the benchmark starts itself");
        }
        let bank_shares = compute_bank_shares(workload);
        let peak_rate = workload.compute_peak_rate();
        let bank_rates: Vec<f64> =
            bank_indexes.iter().map(|&index| bank_shares[index] * peak_rate).collect();
        let shared = Arc::new(SharedState {
            workload: workload.clone(),
            bank_shares,
            config,
            directory,
            clock,
            acknowledged_count: 0.into(),
            connected_thread_count: 0.into(),
            drained_thread_count: 0.into(),
        });
        let mut generator = LoadGenerator { shared, controls: Vec::new(), threads: Vec::new() };
        for rate_indexes in
            pacing::assign_banks(&bank_rates, thread::available_parallelism()?.get(), machine_use)
        {
            let bank_indexes: Vec<_> =
                rate_indexes.iter().map(|&index| bank_indexes[index]).collect();
            let (shared, (sender, receiver)) = (generator.shared.clone(), mpsc::channel());
            let thread = (thread::Builder::new().name("load".to_owned()))
                .spawn(move || worker::run_worker(shared, &bank_indexes, &receiver))
                .context("cannot start a load thread")?;
            generator.controls.push(sender);
            generator.threads.push(thread);
        }
        let connected_count = &generator.shared.connected_thread_count;
        while connected_count.load(Ordering::Relaxed) < generator.threads.len() {
            if let Some(index) = generator.threads.iter().position(JoinHandle::is_finished) {
                join_thread(generator.threads.swap_remove(index))?;
                bail!("a load thread ended before the load");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(generator)
    }

    /// Starts the first phase at `load_start`.
    pub fn start_load(&self, load_start: RunTime) {
        self.send_control(LoadCommand::StartLoad(load_start));
    }

    /// Drops the clients of one region, or all clients. Their postings still become due.
    pub fn stop_clients(&self, region_index: Option<usize>) {
        self.send_control(LoadCommand::StopClients(region_index));
    }

    /// Connects new clients for stopped banks, which resend every call that has no answer.
    pub fn start_clients(&self, region_index: Option<usize>) {
        self.send_control(LoadCommand::StartClients(region_index));
    }

    fn send_control(&self, control: LoadCommand) {
        for sender in &self.controls {
            // A thread that has ended reports its error in `finish_load`.
            sender.send(control).ok();
        }
    }

    /// Returns the number of first submissions acknowledged so far.
    pub fn get_acknowledged_count(&self) -> u64 {
        self.shared.acknowledged_count.load(Ordering::Relaxed)
    }

    /// Waits until every call has a conclusive answer, or a thread has failed.
    pub async fn wait_until_drained(&self) {
        while self.shared.drained_thread_count.load(Ordering::Relaxed) < self.threads.len()
            && !self.threads.iter().any(JoinHandle::is_finished)
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Stops the threads and returns their records. Calls in flight end as `unknown`.
    pub fn finish_load(self) -> Result<LoadOutcome> {
        drop(self.controls);
        let mut outcome = LoadOutcome::default();
        for thread in self.threads {
            let LoadOutcome { banks, generator_lag } = join_thread(thread)?;
            outcome.banks.extend(banks);
            outcome.generator_lag.merge(&generator_lag);
        }
        outcome.banks.sort_by_key(|bank| (bank.generator.is_flooding(), bank.get_client_id()));
        Ok(outcome)
    }
}

fn join_thread(thread: JoinHandle<Result<LoadOutcome>>) -> Result<LoadOutcome> {
    thread.join().map_err(|_| anyhow!("a load thread panicked"))?
}

/// Returns a workload of 3 uniform postings in 1 s, with the given keys of `[traffic]`.
#[cfg(test)]
pub(crate) fn parse_test_workload(traffic: &str) -> Workload {
    let phases = "phases = [{ duration_s = 1, rate = 3, arrival = 'uniform' }]";
    Workload::from_toml(&format!("seed = 1\n{phases}\n[traffic]\n{traffic}")).unwrap()
}
