//! The thread that samples a node's roles and serves their metrics.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use lanecast_protocol::{ClusterConfig, DiskSpace, DurationHistogram, NodeConfig, Role};
use lanecast_storage::IdIndexStatistics;
use lanecast_transport::{NodeNetwork, RoleProbe};

use crate::sample::NodeSample;
use crate::server::serve_endpoints;

/// An event loop that does not answer within this time is not live.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Requests share a sample of at most this age.
const SAMPLE_AGE_MAX: Duration = Duration::from_millis(100);
const DISK_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub struct Monitor {
    pub(crate) node: NodeConfig,
    /// Indexed by lane. A move does not change a lane's count.
    pub(crate) member_counts: Vec<u64>,
    data_directory: PathBuf,
    round_duration: Duration,
    /// Unset while the node recovers its data.
    probes: OnceLock<Vec<(Role, RoleProbe)>>,
    sync_durations: Mutex<DurationHistogram>,
    id_index_source: OnceLock<Box<dyn Fn() -> IdIndexStatistics + Send + Sync>>,
    last_sample: tokio::sync::Mutex<Option<(Instant, Arc<NodeSample>)>>,
}

impl Monitor {
    /// Starts a thread that runs until the process ends. It serves the node's `metrics_address`, if
    /// it has one. Until [`Monitor::attach_roles`], the node is live but not ready.
    pub fn start(
        config: &ClusterConfig,
        node: &NodeConfig,
        data_directory: &Path,
    ) -> io::Result<Arc<Monitor>> {
        let monitor = Arc::new(Monitor {
            node: node.clone(),
            member_counts: config.lanes.iter().map(|lane| lane.members.len() as u64).collect(),
            data_directory: data_directory.to_owned(),
            round_duration: config.get_round_duration(),
            probes: OnceLock::new(),
            sync_durations: Mutex::default(),
            id_index_source: OnceLock::new(),
            last_sample: Default::default(),
        });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let shared = monitor.clone();
        std::thread::Builder::new().name("monitor".to_owned()).spawn(move || {
            if let Some(address) = shared.node.metrics_address.clone() {
                runtime.spawn(serve_endpoints(shared.clone(), address));
            }
            runtime.block_on(async {
                loop {
                    tokio::time::sleep(DISK_POLL_INTERVAL).await;
                    shared.update_disk_space();
                }
            })
        })?;
        Ok(monitor)
    }

    /// Requires that no bus handle has been taken from `network`.
    pub fn attach_roles(&self, network: &NodeNetwork) {
        self.probes.get_or_init(|| network.create_probes());
        self.update_disk_space();
    }

    pub fn attach_id_index(&self, source: impl Fn() -> IdIndexStatistics + Send + Sync + 'static) {
        self.id_index_source.get_or_init(|| Box::new(source));
    }

    /// Records one group commit of the write-ahead log.
    pub fn record_sync(&self, duration: Duration) {
        self.lock_sync_durations().record_samples(duration, 1);
    }

    pub(crate) async fn take_sample(&self) -> Arc<NodeSample> {
        let mut last_sample = self.last_sample.lock().await;
        if let Some((time, sample)) = &*last_sample
            && time.elapsed() < SAMPLE_AGE_MAX
        {
            return sample.clone();
        }
        let requests = self.iter_probes().map(async |(role, probe)| {
            (*role, tokio::time::timeout(PROBE_TIMEOUT, probe.fetch_status()).await.ok().flatten())
        });
        let roles = join_all(requests.collect::<Vec<_>>()).await;
        let sync_durations = self.lock_sync_durations().clone();
        let id_index = self.id_index_source.get().map(|source| source()).unwrap_or_default();
        let stage_times =
            self.iter_probes().map(|(role, probe)| (*role, probe.get_stage_times())).collect();
        let sample = NodeSample {
            roles,
            round_duration: self.round_duration,
            sync_durations,
            stage_times,
            id_index,
        };
        last_sample.insert((Instant::now(), Arc::new(sample))).1.clone()
    }

    fn iter_probes(&self) -> std::slice::Iter<'_, (Role, RoleProbe)> {
        self.probes.get().map_or(&[][..], Vec::as_slice).iter()
    }

    fn update_disk_space(&self) {
        let disk = rustix::fs::statvfs(&self.data_directory).ok().map(|statistics| DiskSpace {
            free_bytes: statistics.f_bavail * statistics.f_frsize,
            capacity_bytes: statistics.f_blocks * statistics.f_frsize,
        });
        self.iter_probes().for_each(|(_, probe)| probe.set_disk_space(disk));
    }

    fn lock_sync_durations(&self) -> MutexGuard<'_, DurationHistogram> {
        self.sync_durations.lock().expect("no operation on the histogram panics")
    }
}
