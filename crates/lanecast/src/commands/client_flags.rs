//! The flags of every command that connects to a cluster as a client.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use lanecast_client::{ClientOptions, Reader};
use lanecast_protocol::{ClusterConfig, validate_name};
use lanecast_transport::{ClientCredentials, ClusterDirectory, load_cluster_config};
use tokio::runtime::Runtime;

/// Which cluster to connect to, and as which client.
#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct IdentityFlags {
    /// The cluster file.
    #[arg(long, env = "LANECAST_CLUSTER", value_name = "FILE")]
    cluster: PathBuf,
    /// The client whose credentials are in clients/NAME beside the cluster file [default: operator].
    #[arg(long, env = "LANECAST_CLIENT", value_name = "NAME")]
    client: Option<String>,
    /// A directory with a client's credentials. Overrides --client.
    #[arg(long, value_name = "DIRECTORY")]
    credentials: Option<PathBuf>,
}

impl IdentityFlags {
    pub fn is_default_client(&self) -> bool {
        self.client.is_none() && self.credentials.is_none()
    }

    pub fn get_cluster_directory(&self) -> ClusterDirectory {
        ClusterDirectory::from_config_path(&self.cluster)
    }

    pub fn load_files(&self) -> anyhow::Result<(Arc<ClusterConfig>, ClientCredentials)> {
        let config = load_cluster_config(&self.cluster)?;
        let directory = match &self.credentials {
            Some(directory) => directory.clone(),
            None => {
                let name = self.client.as_deref().unwrap_or("operator");
                validate_name("client", name)?;
                let directory = self.get_cluster_directory().get_client_path(name);
                ensure!(
                    !matches!(directory.try_exists(), Ok(false)),
                    "client {name:?} has no credentials: {directory:?} does not exist"
                );
                directory
            }
        };
        let credentials = ClientCredentials::load(directory)?;
        if let Some(warning) = credentials.format_expiry_warning() {
            eprintln!("warning: {warning}");
        }
        Ok((config, credentials))
    }
}

/// [`IdentityFlags`], and how calls fail over.
#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ClientFlags {
    #[command(flatten)]
    pub identity: IdentityFlags,
    /// Prefer the nodes of this region [default: the client's home region].
    #[arg(long, value_name = "REGION")]
    region: Option<String>,
    /// Give up on a call after this many seconds [default: 30, but submit retries a pipe's rows].
    #[arg(long, value_name = "SECONDS", value_parser = parse_timeout)]
    pub timeout: Option<Duration>,
}

impl ClientFlags {
    pub fn build_options(&self) -> ClientOptions {
        let gateway_region = self.region.clone();
        let defaults = ClientOptions::default();
        ClientOptions {
            deadline: self.timeout.unwrap_or(defaults.deadline),
            gateway_region,
            ..defaults
        }
    }

    pub fn open_reader(&self) -> anyhow::Result<Reader> {
        let (config, credentials) = self.identity.load_files()?;
        Ok(Reader::new(config, &credentials, self.build_options())?)
    }
}

pub fn parse_timeout(text: &str) -> Result<Duration, String> {
    let timeout = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    (timeout.filter(|timeout| !timeout.is_zero()))
        .ok_or_else(|| "expected a positive number of seconds".to_owned())
}

/// Builds a runtime with one worker thread, which serves the connections while the command's own
/// thread is blocked on standard input or output.
pub fn build_runtime() -> anyhow::Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(1).enable_all().build().context("cannot start the async runtime")
}
