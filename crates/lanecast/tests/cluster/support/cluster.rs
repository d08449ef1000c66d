//! A [`LocalCluster`] in a temporary directory, with open accounts.

use std::fs;
use std::ops::{Deref, DerefMut, RangeInclusive};
use std::sync::LazyLock;
use std::thread;

use lanecast_client::{ClientOptions, Reader};
use lanecast_ledger::{AccountId, Operation};
use lanecast_protocol::{ClientId, ClusterConfig, ResultCode, Settings};
use lanecast_testbed::cluster::{ClusterOptions, LocalCluster, OPERATOR_NAME};
use lanecast_testbed::workload::Topology;
use lanecast_transport::ClientCredentials;
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{ACCOUNTS_PER_CLIENT, Call, OPERATOR, Posting, WAIT_TIMEOUT};

pub const BINARY: &str = env!("CARGO_BIN_EXE_lanecast");
/// The banks of a cluster with the default options. Their home regions rotate from `east`.
pub const BANKS: RangeInclusive<u32> = 1..=6;
const OVERDRAFT_LIMIT: u64 = 1000;
const CORES_PER_CLUSTER: usize = 4;
const LOG_TAIL_LINE_COUNT: usize = 30;

/// Limits the clusters that run at the same time, so that they do not starve each other.
static CLUSTER_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(count_permits()));

fn count_permits() -> usize {
    (thread::available_parallelism().map_or(1, usize::from) / CORES_PER_CLUSTER).max(1)
}

/// A ready cluster. If its test fails, the end of each process's log is printed.
pub struct TestCluster {
    /// `None` only during [`TestCluster::restart_all_processes`].
    local: Option<LocalCluster>,
    options: ClusterOptions,
    _directory: TempDir,
    _permit: SemaphorePermit<'static>,
}

impl TestCluster {
    /// Starts 12 lanes on 3 lane nodes, and 3 replicas, in 3 regions.
    pub async fn start() -> TestCluster {
        TestCluster::start_with_topology(Topology::build_small()).await
    }

    /// Starts a cluster, and keeps all other clusters of this process from running meanwhile.
    pub async fn start_alone(configure: impl FnOnce(&mut ClusterOptions)) -> TestCluster {
        let permit = CLUSTER_PERMITS.acquire_many(count_permits() as u32).await.unwrap();
        TestCluster::start_with_permit(configure, permit).wait_and_open_accounts().await
    }

    pub async fn start_with_topology(topology: Topology) -> TestCluster {
        TestCluster::start_with_options(|options| options.topology = Some(topology)).await
    }

    pub async fn start_with_options(configure: impl FnOnce(&mut ClusterOptions)) -> TestCluster {
        TestCluster::start_without_accounts(configure).await.wait_and_open_accounts().await
    }

    async fn wait_and_open_accounts(mut self) -> TestCluster {
        self.wait_until_ready().await.unwrap();
        self.open_accounts().await;
        self
    }

    /// Starts the processes, and does not wait for them.
    pub async fn start_without_accounts(
        configure: impl FnOnce(&mut ClusterOptions),
    ) -> TestCluster {
        TestCluster::start_with_permit(configure, CLUSTER_PERMITS.acquire().await.unwrap())
    }

    fn start_with_permit(
        configure: impl FnOnce(&mut ClusterOptions),
        permit: SemaphorePermit<'static>,
    ) -> TestCluster {
        let directory = tempfile::tempdir().unwrap();
        let mut options = ClusterOptions::new(BINARY, directory.path());
        configure(&mut options);
        let local = Some(LocalCluster::start(&options).unwrap());
        TestCluster { local, options, _directory: directory, _permit: permit }
    }

    /// Gives the operator and each bank [`ACCOUNTS_PER_CLIENT`] accounts.
    pub async fn open_accounts(&self) -> Vec<Call> {
        let postings = (0..=self.options.bank_count).map(|owner| {
            let operation = Operation::OpenAccounts {
                first: AccountId(u64::from(owner) * ACCOUNTS_PER_CLIENT),
                count: ACCOUNTS_PER_CLIENT as u32,
                owner: ClientId(owner),
                overdraft_limit: OVERDRAFT_LIMIT,
            };
            Posting::new(OPERATOR, &format!("open-{owner}"), &operation)
        });
        let calls = self.submit_postings(postings).await;
        for Call { posting, status, result, .. } in &calls {
            assert_eq!(*result, Some(ResultCode::SUCCESS), "{posting:?} has status={status:?}");
        }
        calls
    }

    /// Kills all processes at the same time, the link emulator included, and starts them again.
    pub async fn restart_all_processes(&mut self) {
        self.local = None;
        self.local = Some(LocalCluster::start(&self.options).unwrap());
        self.wait_until_ready().await.unwrap();
    }

    /// Restarts all processes with other settings in the cluster file.
    pub async fn change_settings(&mut self, change: impl FnOnce(&mut Settings)) {
        let mut config = ClusterConfig::clone(self.get_config());
        change(&mut config.settings);
        fs::write(self.get_directory().get_config_path(), config.to_toml()).unwrap();
        self.restart_all_processes().await;
    }

    pub fn load_credentials(&self, client: u32) -> ClientCredentials {
        let name = if client == OPERATOR { OPERATOR_NAME.into() } else { format!("bank-{client}") };
        self.load_client_credentials(&name).unwrap()
    }

    pub fn open_reader(&self, client: u32) -> Reader {
        let credentials = self.load_credentials(client);
        Reader::new(self.get_config().clone(), &credentials, build_client_options()).unwrap()
    }

    pub fn read_log(&self, name: &str) -> String {
        let path = self.get_directory().get_path().join("logs").join(format!("{name}.log"));
        String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into()
    }
}

/// Returns the default options with a deadline of [`WAIT_TIMEOUT`].
pub fn build_client_options() -> ClientOptions {
    ClientOptions { deadline: WAIT_TIMEOUT, ..ClientOptions::default() }
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        self.local.as_ref().unwrap()
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        self.local.as_mut().unwrap()
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        let Some(local) = self.local.as_ref().filter(|_| thread::panicking()) else { return };
        for node in &local.get_config().nodes {
            let log = self.read_log(&node.name);
            let lines: Vec<&str> = log.lines().collect();
            let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
            eprintln!("--- the log of {} ends with:\n{tail}", node.name);
        }
    }
}
