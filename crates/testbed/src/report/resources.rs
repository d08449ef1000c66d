//! CPU, memory, disk and network use of a local run.

use std::collections::BTreeMap;

use anyhow::Result;
use lanecast_protocol::{NodeConfig, Role};
use serde::Serialize;

use super::PathSample;
use super::role_load::RoleLoads;
use super::trend::DiskUsage;
use crate::cluster::{LINK_EMULATOR_NAME, LocalCluster, ResourceUsage};
use crate::load::clock::{RunClock, RunTime, convert_to_seconds};

/// The cumulative counters of a cluster and of this process, at one time.
#[derive(Clone, Debug, Default)]
pub struct ResourceSample {
    pub time: RunTime,
    /// In the order of the configuration's nodes.
    pub nodes: Vec<ResourceUsage>,
    pub link_emulator: ResourceUsage,
    pub clients: ResourceUsage,
    /// The allocated size of all data directories.
    pub disk_bytes: u64,
    pub cross_region_bytes: u64,
    /// Of the roles that have answered. [`ResourceSample::read_cluster`] leaves it empty.
    pub role_loads: RoleLoads,
    /// Left empty in the same way.
    pub path: PathSample,
}

/// The average number of busy cores during the phases.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CpuCores {
    pub total: f64,
    pub lane_nodes: f64,
    pub replicas: f64,
    pub clients: f64,
    pub link_emulator: f64,
}

impl ResourceSample {
    pub fn read_cluster(cluster: &mut LocalCluster, clock: RunClock) -> Result<ResourceSample> {
        let mut disk = DiskUsage::default();
        for node in &cluster.get_config().nodes {
            disk.add_path(&cluster.get_directory().get_node_data_path(&node.name));
        }
        Ok(ResourceSample {
            time: clock.read_time(),
            role_loads: RoleLoads::new(),
            path: PathSample::default(),
            nodes: cluster.read_node_usage(),
            link_emulator: cluster.read_emulator_usage(),
            clients: ResourceUsage::read(std::process::id()),
            cross_region_bytes: cluster.fetch_cross_region_bytes()?,
            disk_bytes: disk.bytes,
        })
    }

    /// Returns the cores used between `earlier` and this sample.
    pub(super) fn compute_cpu_cores(
        &self,
        earlier: &ResourceSample,
        nodes: &[NodeConfig],
    ) -> CpuCores {
        let elapsed_s = convert_to_seconds(self.time - earlier.time);
        let compute_cores = |usage: &ResourceUsage, earlier: &ResourceUsage| {
            usage.cpu_time.saturating_sub(earlier.cpu_time).as_secs_f64() / elapsed_s
        };
        let (mut lane_nodes, mut replicas) = (0.0, 0.0);
        for (index, node) in nodes.iter().enumerate() {
            let is_consumer =
                node.roles.iter().any(|role| matches!(role, Role::Replica | Role::Relay));
            let sum = if is_consumer { &mut replicas } else { &mut lane_nodes };
            *sum += compute_cores(&self.nodes[index], &earlier.nodes[index]);
        }
        let clients = compute_cores(&self.clients, &earlier.clients);
        let link_emulator = compute_cores(&self.link_emulator, &earlier.link_emulator);
        let total = lane_nodes + replicas + clients + link_emulator;
        CpuCores { total, lane_nodes, replicas, clients, link_emulator }
    }

    pub(super) fn list_peak_rss_mib(&self, nodes: &[NodeConfig]) -> BTreeMap<String, u64> {
        (nodes.iter().map(|node| node.name.as_str()).zip(&self.nodes))
            .chain([(LINK_EMULATOR_NAME, &self.link_emulator), ("clients", &self.clients)])
            .map(|(name, usage)| (name.to_owned(), usage.peak_rss_kib.div_ceil(1024)))
            .collect()
    }
}
