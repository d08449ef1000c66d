//! Creates or reopens the directory of a local cluster.

use std::fs;
use std::io::ErrorKind;
use std::process::{Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use lanecast_protocol::{ClusterConfig, ProxyScope, RetentionConfig, Role};
use lanecast_setup::ClusterEditor;
use lanecast_storage::disk::{DirectoryLock, Disk, SystemDisk};
use lanecast_transport::{ClusterDirectory, load_cluster_config};

use super::ClusterOptions;
use super::ports::PortReservation;
use crate::workload::Topology;

/// A cluster directory and its ports, reserved for this process.
pub(super) struct OpenDirectory {
    pub layout: ClusterDirectory,
    pub config: Arc<ClusterConfig>,
    _ports: PortReservation,
    _lock: DirectoryLock,
}

impl OpenDirectory {
    /// Opens `options.directory`, after running `lanecast init` if it holds no cluster.
    pub fn open(options: &ClusterOptions) -> Result<OpenDirectory> {
        let name = options.directory.display();
        fs::create_dir_all(&options.directory).with_context(|| format!("cannot create {name}"))?;
        let layout = ClusterDirectory::new(options.directory.canonicalize()?);
        let lock = match SystemDisk.lock_directory(layout.get_path()) {
            Ok(lock) => lock,
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                bail!("a local cluster is already running in {name}")
            }
            Err(error) => bail!("cannot lock {name}: {error}"),
        };
        let is_new = !layout.get_config_path().exists();
        let new_ports = is_new.then(|| run_init(options, &layout)).transpose()?;
        if let Some(limits) = options.limit_override.filter(|_| is_new) {
            let mut editor = ClusterEditor::open(layout.get_config_path())?;
            editor.config.limits.clients.push(limits);
            editor.commit_change()?;
        }
        let config = load_cluster_config(layout.get_config_path())?;
        let ports = match new_ports {
            Some(ports) => ports,
            None => {
                let nodes = config.nodes.iter().map(|node| &*node.address);
                let proxy = config.proxy.iter().map(|proxy| &*proxy.address);
                let http = config.nodes.iter().filter_map(|node| node.http_address.as_deref());
                let metrics =
                    config.nodes.iter().filter_map(|node| node.metrics_address.as_deref());
                PortReservation::reclaim_ports(nodes.chain(proxy).chain(http).chain(metrics))?
            }
        };
        if let Some(topology) = &options.topology {
            compare_topology(topology, &config)
                .with_context(|| format!("{name} holds a cluster with another topology"))?;
        }
        Ok(OpenDirectory { layout, config, _ports: ports, _lock: lock })
    }
}

fn run_init(options: &ClusterOptions, layout: &ClusterDirectory) -> Result<PortReservation> {
    let topology = options.topology.clone().unwrap_or_else(Topology::build_small);
    let node_count = topology.count_nodes();
    let http_node_count = options.http_node_count.min(topology.replica_count);
    let (ports, mut addresses) = PortReservation::allocate(2 * node_count + 1 + http_node_count)?;
    let metrics_addresses = addresses.split_off(addresses.len() - node_count);
    let http_addresses = addresses.split_off(node_count + 1);
    let proxy_scope = match options.proxy_scope {
        ProxyScope::CrossRegion => "cross_region",
        ProxyScope::All => "all",
    };
    let mut command = Command::new(&options.binary);
    command.args(["init", "--dir"]).arg(layout.get_path()).args([
        format!("--regions={}", topology.regions.join(",")),
        format!("--lane-count={}", topology.lane_count),
        format!("--lane-node-count={}", topology.lane_node_count),
        format!("--replica-count={}", topology.replica_count),
        format!("--aggregator-count={}", topology.aggregator_count),
        format!("--gateway-count={}", topology.gateway_count),
        format!("--relay-count={}", topology.relay_count),
        format!("--compression={}", topology.compression),
        format!("--statements={}", topology.statements),
        format!("--round-ms={}", topology.round_ms),
        format!("--member-count={}", topology.member_count),
        format!("--bank-count={}", options.bank_count),
        format!("--addresses={}", addresses[..node_count].join(",")),
        format!("--metrics-addresses={}", metrics_addresses.join(",")),
        format!("--proxy={}", addresses[node_count]),
        format!("--proxy-scope={proxy_scope}"),
    ]);
    command.args(topology.full_replica_count.map(|count| format!("--full-replica-count={count}")));
    command.args(topology.tail_shard_count.map(|count| format!("--tail-shard-count={count}")));
    // A workload measures exactly the roles that it states.
    let has_single_node = topology.aggregator_count == 1 || topology.gateway_count == 1;
    let lacks_replicas = topology.replica_count < 3 || topology.full_replica_count == Some(1);
    command.args((has_single_node || lacks_replicas).then_some("--force"));
    for (regions, rtt_ms) in topology.get_round_trips_ms() {
        command.arg(format!("--rtt-ms={regions}={rtt_ms}"));
    }
    command.args(http_addresses.iter().map(|address| format!("--http-addresses={address}")));
    command.args(options.state_machine.iter().map(|name| format!("--state-machine={name}")));
    command.args(format_retention_flags(&options.retention));
    super::process::announce_parent(&mut command);
    let output = (command.stdin(Stdio::null()).output())
        .with_context(|| format!("cannot run {}", options.binary.display()))?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "lanecast init failed ({}): {}",
        output.status,
        message.trim()
    );
    Ok(ports)
}

fn format_retention_flags(retention: &RetentionConfig) -> Vec<String> {
    let mut flags = vec![
        format!("--history={:?}", retention.history).to_lowercase(),
        format!("--log-retention-s={}", retention.log_retention_s),
        format!("--snapshot-interval-s={}", retention.snapshot_interval_s),
        format!("--checkpoint-interval-s={}", retention.checkpoint_interval_s),
    ];
    flags.extend(retention.archive_url.iter().map(|url| format!("--archive-url={url}")));
    flags
}

fn compare_topology(topology: &Topology, config: &ClusterConfig) -> Result<()> {
    let (actual, expected) = (&config.regions, &topology.regions);
    ensure!(actual == expected, "it has regions={actual:?}; expected {expected:?}");
    let (actual, expected) = (&config.rtt_ms, &topology.get_round_trips_ms());
    ensure!(actual == expected, "it has rtt_ms={actual:?}; expected {expected:?}");
    let count_nodes = |role| config.nodes.iter().filter(|node| node.roles.contains(&role)).count();
    let count_dedicated = |role| config.nodes.iter().filter(|node| node.roles == [role]).count();
    for (key, actual, expected) in [
        ("lane_count", config.lanes.len(), topology.lane_count),
        ("member_count", config.lanes[0].members.len(), topology.member_count),
        ("lane_node_count", count_nodes(Role::Lane), topology.lane_node_count),
        ("replica_count", count_nodes(Role::Replica), topology.replica_count),
        ("aggregator_count", count_dedicated(Role::Aggregator), topology.aggregator_count),
        ("gateway_count", count_dedicated(Role::Gateway), topology.gateway_count),
        ("relay_count", count_dedicated(Role::Relay), topology.relay_count),
    ] {
        ensure!(actual == expected, "it has {key}={actual}; expected {expected}");
    }
    Ok(())
}
