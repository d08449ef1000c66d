//! One run: start a system with its leader in central, apply the load and a fault, and report.

use std::future::poll_fn;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use lanecast_testbed::cluster::ResourceUsage;
use lanecast_testbed::histogram::LatencyHistogram;
use lanecast_testbed::load::clock::{MILLISECOND, RunClock, RunTime, SECOND, convert_from_seconds};
use lanecast_testbed::report::{AffectedBanks, CpuCores, EventRecord, ExternalRun, Report};
use lanecast_testbed::workload::Action;
use rustix::process::Signal;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::load::{Batch, Batching, Client, Schedule, run_region};
use crate::network::{CENTRAL, REGIONS};

/// The threads of the clients and forwarders.
pub const CLIENT_THREAD_COUNT: usize = 6;
/// A request without an answer for this long is sent again: one to a dead leader gets none.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const START_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const START_DELAY: RunTime = 10 * MILLISECOND;
const PAUSE_MS: u32 = 300;
const TRANSACTION_COUNT_MAX: f64 = 2e8;
/// Load at half of the rate, which is not measured. It opens flow control windows and grows files.
const WARM_UP_DURATION: RunTime = SECOND;
const WARM_UP_DRAIN_TIMEOUT: RunTime = 10 * SECOND;

#[derive(clap::Args)]
pub struct RunOptions {
    /// The server's executable.
    #[arg(long, value_name = "FILE")]
    server: PathBuf,
    /// Write the report to this JSON file.
    #[arg(long, value_name = "FILE")]
    pub report: PathBuf,
    /// Transactions per second, over all regions.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    #[arg(long, default_value_t = 10.0)]
    duration_s: f64,
    /// Pause the leader for 300 ms, or kill it.
    #[arg(long)]
    fault: Option<Fault>,
    #[arg(long, default_value_t = 1.5)]
    fault_at_s: f64,
    /// Wait this long for answers after the load.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(..=600))]
    drain_s: u32,
    /// The interval between a region's batches [default: per system].
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1000))]
    linger_ms: Option<u32>,
    /// The most requests in flight per region [default: per system].
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    in_flight: Option<u16>,
    /// Keep the data in a new subdirectory of DIR, which is removed afterwards.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
}

impl RunOptions {
    fn validate(&self) -> Result<()> {
        let &RunOptions { duration_s, fault, fault_at_s, rate, .. } = self;
        ensure!(
            (0.1..=3000.0).contains(&duration_s),
            "duration_s={duration_s} is not in 0.1..=3000"
        );
        ensure!(
            f64::from(rate) * duration_s <= TRANSACTION_COUNT_MAX,
            "rate={rate} for duration_s={duration_s} exceeds {TRANSACTION_COUNT_MAX} transactions"
        );
        ensure!(
            fault.is_none() || (0.0..duration_s).contains(&fault_at_s),
            "fault_at_s={fault_at_s} is not within duration_s={duration_s}"
        );
        Ok(())
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Fault {
    Pause,
    Kill,
}

/// A system under test.
pub trait System {
    type Client: Client;
    /// See [`Cluster::prepare`].
    const PORT_COUNT: usize;
    const BATCHING: Batching;

    fn start_servers(&self, cluster: &mut Cluster) -> Result<()>;

    /// Creates what the load needs. It is called until the cluster is ready.
    async fn prepare_cluster(&self, _cluster: &Cluster) -> Result<()> {
        Ok(())
    }

    /// Returns the index of the node that leads.
    async fn find_leader(&self, cluster: &Cluster) -> Result<usize>;

    /// Asks the leader to hand over, to the node in central if the system allows that choice.
    async fn move_leader(&self, cluster: &Cluster, leader_index: usize) -> Result<()>;

    async fn connect_client(
        &self,
        cluster: &Cluster,
        region_index: usize,
        batching: Batching,
    ) -> Result<Self::Client>;
}

pub async fn run_benchmark<S: System>(
    system: S,
    options: &RunOptions,
    runtime: Handle,
) -> Result<Report> {
    let &RunOptions { duration_s, fault, fault_at_s, rate, .. } = options;
    options.validate()?;
    let batching = Batching {
        linger_ms: options.linger_ms.unwrap_or(S::BATCHING.linger_ms),
        in_flight_count_max: options.in_flight.map_or(S::BATCHING.in_flight_count_max, usize::from),
        ..S::BATCHING
    };
    let mut cluster =
        Cluster::prepare(&options.server, S::PORT_COUNT, &options.dir, runtime.clone())?;
    system.start_servers(&mut cluster)?;
    let clients = wait_for_clients(&system, &mut cluster, batching, &runtime).await?;

    let start_load = |schedule: &Schedule| {
        try_join_all(clients.iter().enumerate().map(|(region_index, client)| {
            runtime.spawn(run_region(client.clone(), region_index, schedule.clone()))
        }))
    };
    let (clock, rate) = (RunClock::start(), f64::from(rate) / REGIONS.len() as f64);
    let (phases, deadline) = (0..WARM_UP_DURATION, WARM_UP_DURATION + WARM_UP_DRAIN_TIMEOUT);
    let warm_up =
        Schedule { clock, phases, deadline, first_sequence: 1, rate: rate / 2.0, batching };
    start_load(&warm_up).await?;

    let start = clock.read_time() + START_DELAY;
    let phases = start..start + convert_from_seconds(duration_s);
    let (deadline, first_sequence) = (phases.end + options.drain_s * SECOND, 1 << 32);
    let schedule = Schedule { phases: phases.clone(), deadline, first_sequence, rate, ..warm_up };
    let load = start_load(&schedule);
    let first_times = read_cpu_times(&cluster);
    let mut events = Vec::new();
    if let Some(fault) = fault {
        clock.sleep_until(phases.start + convert_from_seconds(fault_at_s)).await;
        events.push(inject_fault(&system, &mut cluster, fault, &schedule).await?);
    }
    clock.sleep_until(phases.end).await;
    let last_times = read_cpu_times(&cluster);
    let [servers, driver] =
        [0, 1].map(|index| (last_times[index] - first_times[index]).as_secs_f64() / duration_s);
    let (logs, lags): (Vec<_>, Vec<_>) = load.await?.into_iter().unzip();
    let drained_at = clock.read_time();
    cluster.check_processes()?;
    drop((clients, cluster));

    let mut generator_lag = LatencyHistogram::default();
    lags.iter().for_each(|lag| generator_lag.merge(lag));
    let regions = REGIONS.map(String::from).into();
    let run = ExternalRun { regions, phases, drained_at, logs, generator_lag, events };
    let cpu_cores = CpuCores {
        total: servers + driver,
        lane_nodes: servers,
        replicas: 0.0,
        clients: driver,
        link_emulator: 0.0,
    };
    Ok(Report { cpu_cores: Some(cpu_cores), ..run.build_report() })
}

/// Returns one client per region, once the node in central leads and has answered each.
async fn wait_for_clients<S: System>(
    system: &S,
    cluster: &mut Cluster,
    batching: Batching,
    runtime: &Handle,
) -> Result<Vec<Arc<S::Client>>> {
    let deadline = Instant::now() + START_TIMEOUT;
    loop {
        cluster.check_processes()?;
        let mut attempt = pin!(connect_clients(system, cluster, batching));
        // The tasks and sockets of the clients must belong to `runtime`, not to this thread.
        let attempt = poll_fn(|context| {
            let _guard = runtime.enter();
            attempt.as_mut().poll(context)
        });
        match timeout(START_TIMEOUT, attempt).await.context("the cluster does not answer")? {
            Ok(clients) => return Ok(clients),
            Err(error) if Instant::now() > deadline => {
                return Err(error.context(format!("not ready after {START_TIMEOUT:?}")));
            }
            Err(_) => sleep(POLL_INTERVAL).await,
        }
    }
}

async fn connect_clients<S: System>(
    system: &S,
    cluster: &Cluster,
    batching: Batching,
) -> Result<Vec<Arc<S::Client>>> {
    system.prepare_cluster(cluster).await?;
    let leader_index = system.find_leader(cluster).await?;
    if leader_index != CENTRAL {
        system.move_leader(cluster, leader_index).await?;
        bail!("the leader is in {}, not in central", REGIONS[leader_index]);
    }
    try_join_all((0..REGIONS.len()).map(async |region_index| {
        let client = system.connect_client(cluster, region_index, batching).await?;
        client.submit_batch(&Batch { region_index, sequences: 0..1 }).await?;
        Ok(Arc::new(client))
    }))
    .await
}

async fn inject_fault(
    system: &impl System,
    cluster: &mut Cluster,
    fault: Fault,
    Schedule { clock, phases, .. }: &Schedule,
) -> Result<EventRecord> {
    let leader_index = system.find_leader(cluster).await?;
    let (process, start) = (&mut cluster.processes[leader_index], clock.read_time());
    let (action, end) = match fault {
        Fault::Pause => {
            process.send_signal(Signal::STOP)?;
            clock.sleep_until(start + PAUSE_MS * MILLISECOND).await;
            process.send_signal(Signal::CONT)?;
            (Action::Pause, clock.read_time())
        }
        Fault::Kill => {
            process.kill();
            (Action::Kill, phases.end.max(start))
        }
    };
    let subject = REGIONS[leader_index].to_owned();
    let (nodes, banks) = (vec![subject.clone()], AffectedBanks::None);
    Ok(EventRecord { action, subject, nodes, banks, period: start..end })
}

/// Returns the CPU time of the servers, and that of this process.
fn read_cpu_times(cluster: &Cluster) -> [Duration; 2] {
    [cluster.read_cpu_time(), ResourceUsage::read(std::process::id()).cpu_time]
}
