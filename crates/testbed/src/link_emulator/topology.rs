//! The emulated network: its regions and nodes, and the faults in effect on them.

use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanecast_protocol::ClusterConfig;
use lanecast_transport::load_cluster_config;

use super::IsolationTarget;
use super::rate_limiter::RateLimiter;

const SEND_DELAY_MS_MAX: u64 = 600_000;

#[derive(Clone)]
pub(super) struct Topology {
    regions: Vec<Region>,
    nodes: Vec<Node>,
    jitter: Duration,
    /// The file in which an address that `nodes` lacks is looked up.
    pub cluster_path: Option<PathBuf>,
}

#[derive(Clone)]
struct Region {
    name: String,
    /// Indexed by the other region.
    round_trips: Vec<Duration>,
    is_isolated: bool,
    /// Indexed by the other region: whether the nodes of both are cut from each other.
    cuts: Vec<bool>,
}

#[derive(Clone)]
struct Node {
    name: String,
    region_index: usize,
    /// The address as the cluster file spells it.
    address: String,
    socket_address: SocketAddr,
    send_delay: Duration,
    input_limiter: Option<Arc<RateLimiter>>,
    output_limiter: Option<Arc<RateLimiter>>,
    is_isolated: bool,
}

/// One end of a connection.
#[derive(Clone, Copy)]
pub(super) struct Host {
    region_index: usize,
    /// `None` for a client.
    node_index: Option<usize>,
}

/// What happens to the bytes that one host sends to another.
pub(super) struct LinkConditions {
    pub delay: Duration,
    /// The largest random addition to `delay`.
    pub jitter: Duration,
    /// The same in both directions.
    pub is_isolated: bool,
    pub is_cross_region: bool,
    /// Shared by all connections from the sender, and by all connections to the receiver.
    pub limiters: [Option<Arc<RateLimiter>>; 2],
}

impl Topology {
    pub fn new(config: &ClusterConfig, jitter: Duration) -> Result<Topology> {
        let build_region = |name: &String| Region {
            name: name.clone(),
            round_trips: config.regions.iter().map(|to| config.get_round_trip(name, to)).collect(),
            is_isolated: false,
            cuts: vec![false; config.regions.len()],
        };
        let regions = config.regions.iter().map(build_region).collect();
        let mut topology = Topology { regions, nodes: Vec::new(), jitter, cluster_path: None };
        for node in &config.nodes {
            topology.nodes.push(Node {
                name: node.name.clone(),
                region_index: topology.find_region(&node.region)?,
                address: node.address.clone(),
                socket_address: resolve_address(&node.address)?,
                send_delay: Duration::ZERO,
                input_limiter: None,
                output_limiter: None,
                is_isolated: false,
            });
        }
        Ok(topology)
    }

    /// Returns the node named `name`, or else a client in `region`.
    pub fn find_source(&self, name: &str, region: &str) -> Result<Host> {
        let client = Host { region_index: self.find_region(region)?, node_index: None };
        Ok(self.find_node(name).map_or(client, |node_index| self.get_node_host(node_index)))
    }

    /// Returns the node whose address in the cluster file is exactly `address`.
    pub fn find_destination(&self, address: &str) -> Result<(Host, SocketAddr)> {
        if let Some(node_index) = self.nodes.iter().position(|node| node.address == address) {
            return Ok((self.get_node_host(node_index), self.nodes[node_index].socket_address));
        }
        let config = self.cluster_path.as_ref().map(load_cluster_config).transpose()?;
        let node =
            (config.iter().flat_map(|config| &config.nodes).find(|node| node.address == address))
                .with_context(|| format!("no node of the cluster file has address={address:?}"))?;
        Ok((self.find_source(&node.name, &node.region)?, resolve_address(address)?))
    }

    pub fn get_conditions(&self, sender: Host, receiver: Host) -> LinkConditions {
        let get_node = |host: Host| host.node_index.map(|index| &self.nodes[index]);
        let is_cross_region = sender.region_index != receiver.region_index;
        let is_isolated = |host: Host| {
            get_node(host).is_some_and(|node| node.is_isolated)
                || is_cross_region && self.regions[host.region_index].is_isolated
        };
        let is_cut = sender.node_index.and(receiver.node_index).is_some()
            && self.regions[sender.region_index].cuts[receiver.region_index];
        let round_trip = self.regions[sender.region_index].round_trips[receiver.region_index];
        LinkConditions {
            delay: round_trip / 2 + get_node(sender).map_or(Duration::ZERO, |node| node.send_delay),
            jitter: if is_cross_region { self.jitter / 2 } else { Duration::ZERO },
            is_isolated: is_cut || is_isolated(sender) || is_isolated(receiver),
            is_cross_region,
            limiters: [
                get_node(sender).and_then(|node| node.output_limiter.clone()),
                get_node(receiver).and_then(|node| node.input_limiter.clone()),
            ],
        }
    }

    pub fn set_send_delay(&mut self, node_name: &str, delay_ms: u64) -> Result<()> {
        ensure!(delay_ms <= SEND_DELAY_MS_MAX, "delay_ms={delay_ms} exceeds {SEND_DELAY_MS_MAX}");
        let node_index = self.find_node(node_name)?;
        self.nodes[node_index].send_delay = Duration::from_millis(delay_ms);
        Ok(())
    }

    pub fn set_input_rate(&mut self, node_name: &str, bytes_per_s: u64) -> Result<()> {
        let node_index = self.find_node(node_name)?;
        self.nodes[node_index].input_limiter =
            NonZero::new(bytes_per_s).map(|rate| Arc::new(RateLimiter::new(rate)));
        Ok(())
    }

    pub fn set_output_rate(&mut self, node_name: &str, bytes_per_s: u64) -> Result<()> {
        let node_index = self.find_node(node_name)?;
        self.nodes[node_index].output_limiter =
            NonZero::new(bytes_per_s).map(|rate| Arc::new(RateLimiter::new(rate)));
        Ok(())
    }

    pub fn set_isolation(&mut self, target: &IsolationTarget, is_isolated: bool) -> Result<()> {
        match target {
            IsolationTarget::Node(name) => {
                let node_index = self.find_node(name)?;
                self.nodes[node_index].is_isolated = is_isolated;
            }
            IsolationTarget::Region(name) => {
                let region_index = self.find_region(name)?;
                self.regions[region_index].is_isolated = is_isolated;
            }
            IsolationTarget::RegionPair([first, second]) => {
                let (first, second) = (self.find_region(first)?, self.find_region(second)?);
                self.regions[first].cuts[second] = is_isolated;
                self.regions[second].cuts[first] = is_isolated;
            }
        }
        Ok(())
    }

    fn get_node_host(&self, node_index: usize) -> Host {
        Host { region_index: self.nodes[node_index].region_index, node_index: Some(node_index) }
    }

    fn find_node(&self, name: &str) -> Result<usize> {
        (self.nodes.iter().position(|node| node.name == name))
            .with_context(|| format!("the cluster file has no node {name:?}"))
    }

    fn find_region(&self, name: &str) -> Result<usize> {
        (self.regions.iter().position(|region| region.name == name))
            .with_context(|| format!("the cluster file has no region {name:?}"))
    }
}

pub(super) fn resolve_address(address: &str) -> Result<SocketAddr> {
    let describe_failure = || format!("cannot resolve address={address:?}");
    address.to_socket_addrs().with_context(describe_failure)?.next().with_context(describe_failure)
}
