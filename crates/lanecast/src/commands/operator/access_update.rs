//! Sends the cluster file's revocations and suspensions to the running nodes, and waits until each has stored them.
//!
//! A node that is cut off must keep serving reads, as after a lost majority. So only its own answer shows that it
//! refuses a client; see `journal/enforcing-revocations.md`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use lanecast_protocol::{AccessConfig, ClusterConfig, ClusterVersion, NodeConfig};
use lanecast_testbed::cluster::OPERATOR_NAME;
use lanecast_transport::cluster_files::{CERTIFICATE_FILE, load_certificates};
use lanecast_transport::{
    Certificate, ClientCredentials, ClusterFileState, ConnectError, Connector,
};
use tokio::time::{Instant, sleep, timeout_at};

use super::OperatorFlags;
use crate::commands::client_flags::{build_runtime, parse_timeout};

/// Earlier nodes take the table only from their cluster file.
const UPDATE_VERSION: ClusterVersion = ClusterVersion(4);
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct UpdateFlags {
    /// How long to wait for the nodes to store a change of a client's access, in seconds.
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = parse_timeout)]
    timeout: Duration,
}

impl UpdateFlags {
    /// Succeeds once every node that has a valid certificate has stored `config.access`.
    pub fn enforce_access(&self, flags: &OperatorFlags, config: ClusterConfig) -> Result<ExitCode> {
        let blockers =
            self.update_nodes(flags, config).context("no node was told of the change")?;
        if blockers.is_empty() {
            println!("Every node enforces it.");
            return Ok(ExitCode::SUCCESS);
        }
        eprintln!(
            "error: these nodes have not confirmed the change, and may still serve the client:\n  {}\n\
             All others enforce it. Repeat the command once these run, or after `lanecast certificate \
             revoke --node NAME` for a lost one.",
            blockers.join("\n  ")
        );
        Ok(ExitCode::FAILURE)
    }

    /// Returns one line for each node that has not stored `config.access` within the timeout.
    pub fn update_nodes(
        &self,
        flags: &OperatorFlags,
        config: ClusterConfig,
    ) -> Result<Vec<String>> {
        let path = flags.get_directory().get_client_path(OPERATOR_NAME);
        let (registry, credentials) = (flags.load_registry()?, ClientCredentials::load(&path)?);
        let connector = Connector::new(config.clone().into(), &credentials)?;
        let serial =
            load_certificates(&path.join(CERTIFICATE_FILE), |der| Certificate::from_der(&der))?[0]
                .serial;
        let deadline = Instant::now() + self.timeout;
        let update_until_stored = async |node: &NodeConfig| {
            let mut cause = format!("no answer within {:?}", self.timeout);
            let repeat_updates = async {
                loop {
                    match update_node(&connector, node, &config.access).await {
                        Ok(None) => return,
                        // The command has revoked its own certificate, and the node has its file.
                        Err(ConnectError::Revoked(_)) if config.access.is_revoked(serial) => return,
                        Ok(Some(blocker)) => cause = blocker,
                        Err(error) => cause = error.to_string(),
                    }
                    sleep(RETRY_DELAY).await;
                }
            };
            let is_stored = timeout_at(deadline, repeat_updates).await.is_ok();
            (!is_stored).then(|| format!("{}: {cause}", node.name))
        };
        let nodes = super::list_nodes_with_certificates(&config, &registry);
        let blockers = build_runtime()?.block_on(join_all(nodes.iter().map(update_until_stored)));
        Ok(blockers.into_iter().flatten().collect())
    }
}

/// Returns why `node` has not stored `access` after one attempt, unless it has.
async fn update_node(
    connector: &Connector,
    node: &NodeConfig,
    access: &AccessConfig,
) -> Result<Option<String>, ConnectError> {
    let has_access =
        |state: &ClusterFileState| state.changes.access.merge_with(access) == state.changes.access;
    let report = connector.probe_node(node).await?;
    let state = match report.cluster_file {
        state if has_access(&state) => state,
        _ if report.cluster_version.highest < UPDATE_VERSION => {
            return Ok(Some("runs an earlier release; copy the cluster file to it".to_owned()));
        }
        _ => connector.update_access(node, access).await?,
    };
    if !has_access(&state) {
        return Ok(Some("has not adopted the change".to_owned()));
    }
    Ok(state.storage_failure.map(|cause| format!("has not stored its cluster file: {cause}")))
}
