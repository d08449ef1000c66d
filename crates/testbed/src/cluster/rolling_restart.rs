//! The steps of a planned restart: SIGTERM, and the wait for readiness.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use lanecast_client::fetch_full_status;
use lanecast_protocol::{Endpoint, NodeConfig, ProcessStatus, RoleStatus, check_readiness};
use rustix::process::Signal;

use super::{LocalCluster, StatusReader};

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

impl LocalCluster {
    /// Sends SIGTERM to a node. Call [`LocalCluster::poll_termination`] until it has exited.
    pub fn terminate_node(&mut self, name: &str) -> Result<()> {
        let index = self.find_node_index(name)?;
        self.nodes[index].record_peak_memory();
        self.nodes[index].send_signal(Signal::TERM)
    }

    /// Makes the later starts of a node use the `lanecast` executable at `binary`.
    pub fn set_node_binary(&mut self, name: &str, binary: &Path) -> Result<()> {
        let index = self.find_node_index(name)?;
        self.nodes[index].set_program(super::format_path(binary)?);
        Ok(())
    }

    /// Returns whether the node has exited. Fails if its exit code is not 0.
    pub fn poll_termination(&mut self, name: &str) -> Result<bool> {
        let index = self.find_node_index(name)?;
        let Some(exit) = self.nodes[index].poll_exit() else { return Ok(false) };
        ensure!(exit.status.success(), exit);
        self.write_process_list().map(|()| true)
    }
}

impl StatusReader {
    /// Asks all roles of `nodes` concurrently, and omits those that do not answer.
    pub async fn fetch_full_statuses(
        &self,
        nodes: &[NodeConfig],
    ) -> BTreeMap<Endpoint, (RoleStatus, ProcessStatus)> {
        let endpoints = (nodes.iter())
            .flat_map(|node| node.roles.iter().map(|&role| Endpoint { node: node.id, role }));
        let requests = endpoints.map(async |endpoint| {
            let request = fetch_full_status(&self.connector, endpoint);
            let status = tokio::time::timeout(STATUS_TIMEOUT, request).await.ok()?.ok()?;
            Some((endpoint, (status.role, status.process?)))
        });
        join_all(requests).await.into_iter().flatten().collect()
    }

    /// Applies the rule of `/health/ready` to `node`.
    pub async fn check_node_readiness(&self, node: &NodeConfig) -> Result<(), String> {
        let statuses = self.fetch_full_statuses(std::slice::from_ref(node)).await;
        if statuses.len() < node.roles.len() {
            return Err("a role does not answer".to_owned());
        }
        statuses.values().try_for_each(|(status, process)| {
            check_readiness(status, process, self.config.get_round_duration())
        })
    }
}
