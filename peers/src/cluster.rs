//! Three server processes, one per region, and their addresses. None outlives this process.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use lanecast_testbed::cluster::{ManagedProcess, PortReservation};
use tempfile::TempDir;
use tokio::runtime::Handle;

use crate::network::{Network, REGIONS, Source};

pub struct Node {
    pub name: &'static str,
    pub data_path: PathBuf,
    /// Where the server listens for clients, and for the other servers.
    pub client_address: String,
    pub replication_address: String,
    /// What the other servers dial to reach `replication_address`.
    pub advertised_address: String,
    /// What the clients of each region dial to reach `client_address`.
    pub dial_addresses: Vec<String>,
}

pub struct Cluster {
    pub server_binary: PathBuf,
    pub nodes: Vec<Node>,
    pub processes: Vec<ManagedProcess>,
    pids: Arc<[AtomicU32; 3]>,
    _network: Network,
    _ports: PortReservation,
    /// Declared after `processes`, so that it is removed once they have exited.
    directory: TempDir,
}

impl Cluster {
    /// Prepares the addresses and a new directory in `parent_directory`. With `port_count` 1, a
    /// server has one port for clients and servers alike; with 2, one for each.
    pub fn prepare(
        server_binary: &Path,
        port_count: usize,
        parent_directory: &Path,
        runtime: Handle,
    ) -> Result<Cluster> {
        let directory = TempDir::with_prefix_in("lanecast-peers-", parent_directory)?;
        let (ports, addresses) = PortReservation::allocate(REGIONS.len() * port_count)?;
        let destinations = addresses.iter().enumerate();
        let destinations = destinations.map(|(index, address)| (index / port_count, address));
        let network = Network::start(&Vec::from_iter(destinations), runtime)?;
        let pids = Arc::new([0; 3].map(AtomicU32::new));
        let mut nodes = Vec::new();
        for (node_index, addresses) in addresses.chunks(port_count).enumerate() {
            let (client_address, replication_address) = (&addresses[0], &addresses[port_count - 1]);
            let dial_addresses = (0..REGIONS.len()).map(|region_index| {
                if region_index == node_index {
                    return Ok(client_address.clone());
                }
                network.start_forwarder(Source::Region(region_index), client_address)
            });
            nodes.push(Node {
                name: REGIONS[node_index],
                data_path: directory.path().join(REGIONS[node_index]),
                client_address: client_address.clone(),
                replication_address: replication_address.clone(),
                advertised_address: network
                    .start_forwarder(Source::Server(pids.clone()), replication_address)?,
                dial_addresses: dial_addresses.collect::<Result<_>>()?,
            });
        }
        let (server_binary, processes) = (server_binary.to_owned(), Vec::new());
        Ok(Cluster {
            server_binary,
            nodes,
            processes,
            pids,
            _network: network,
            _ports: ports,
            directory,
        })
    }

    /// Starts the server of the next node.
    pub fn start_server(&mut self, arguments: Vec<String>) -> Result<()> {
        let node_index = self.processes.len();
        let binary = self.server_binary.to_str().context("the server's path is not UTF-8")?;
        let prefix = ["setpriv", "--pdeathsig=KILL", binary].map(String::from);
        let command_line = prefix.into_iter().chain(arguments).collect();
        let mut process =
            ManagedProcess::new(REGIONS[node_index], command_line, self.directory.path());
        process.start(Stdio::null(), Stdio::null())?;
        self.pids[node_index].store(process.get_pid().unwrap_or(0), Ordering::Relaxed);
        self.processes.push(process);
        Ok(())
    }

    pub fn read_log(&self, node_index: usize) -> Result<String> {
        Ok(fs::read_to_string(self.directory.path().join(format!("{}.log", REGIONS[node_index])))?)
    }

    /// Returns what the clients of a region dial, for each node: central, where the leader starts,
    /// and then the others by distance.
    pub fn list_dial_addresses(&self, region_index: usize) -> Vec<String> {
        let node_indexes = [[1, 0, 2], [1, 0, 2], [1, 2, 0]][region_index];
        node_indexes.map(|index| self.nodes[index].dial_addresses[region_index].clone()).into()
    }

    pub fn read_cpu_time(&self) -> Duration {
        self.processes.iter().map(|process| process.read_usage().cpu_time).sum()
    }

    /// Fails if a server has exited by itself.
    pub fn check_processes(&mut self) -> Result<()> {
        let exit = self.processes.iter_mut().find_map(ManagedProcess::poll_exit);
        exit.map_or(Ok(()), |exit| Err(exit.into()))
    }
}
