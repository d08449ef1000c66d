//! `lanecast init`: generates a cluster's configuration, credentials and data directories.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use lanecast_protocol::{
    HistoryPolicy, NodeConfig, ProxyConfig, ProxyScope, RetentionConfig, Role, Settings,
};
use lanecast_setup::{InitOptions, initialize_cluster};
use lanecast_storage::disk::{Disk, SystemDisk};
use lanecast_storage::{DataDirectory, NodeIdentity};
use lanecast_transport::{ClusterDirectory, read_text_file};

#[derive(clap::Args)]
pub struct Arguments {
    /// The output directory. It must not contain a cluster.
    #[arg(long)]
    dir: PathBuf,
    /// A TOML file whose [[nodes]] each have an address, a region and roles. It replaces the options
    /// that count and locate nodes.
    #[arg(long, value_name = "FILE", conflicts_with_all = [
        "regions", "lane_node_count", "replica_count", "aggregator_count", "gateway_count",
        "relay_count", "addresses", "base_port",
    ])]
    fleet: Option<PathBuf>,
    /// Region names. The banks and the nodes of each role are assigned to them in rotation.
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', default_values_t = InitOptions::default().regions)]
    regions: Vec<String>,
    /// The round trip between two regions, such as east-west=80. It ranks peers by distance.
    #[arg(long, value_name = "REGION-REGION=MS", value_delimiter = ',', value_parser = parse_round_trip)]
    rtt_ms: Vec<(String, f64)>,
    /// The number of lanes. It cannot be changed later.
    #[arg(long, default_value_t = InitOptions::default().lane_count)]
    lane_count: usize,
    /// The number of nodes that host lanes.
    #[arg(long, default_value_t = InitOptions::default().lane_node_count)]
    lane_node_count: usize,
    /// The number of nodes that apply the order to the ledger.
    #[arg(long, default_value_t = InitOptions::default().replica_count)]
    replica_count: usize,
    /// The replicas per region that receive all bytes, and serve tails and the archive. The others are
    /// apply-only [default: all of up to 8 replicas; otherwise 2, or 1 with tail shards and three regions].
    #[arg(long)]
    full_replica_count: Option<usize>,
    /// Divide the lanes into this many shards, whose tails two apply-only replicas per region serve
    /// [default: 4 in a region with at least 20 replicas, otherwise 0].
    #[arg(long)]
    tail_shard_count: Option<u8>,
    /// The number of nodes that are only aggregators. With 0 or 1, two lane nodes per region are too.
    #[arg(long, default_value_t = InitOptions::default().aggregator_count)]
    aggregator_count: usize,
    /// The number of nodes that are only gateways. With 0 or 1, every lane node is one too.
    #[arg(long, default_value_t = InitOptions::default().gateway_count)]
    gateway_count: usize,
    /// The number of nodes that only forward lanes to replicas. With 0, replicas do.
    #[arg(long, default_value_t = InitOptions::default().relay_count)]
    relay_count: usize,
    /// The members of each lane: 1, 3 or 5.
    #[arg(long, default_value_t = InitOptions::default().member_count)]
    member_count: usize,
    /// Give the lanes of one leader different followers, so that a connection carries fewer bytes.
    #[arg(long)]
    spread_followers: bool,
    /// Accept a layout that the loss of one node or region stops. A single dedicated aggregator or
    /// gateway is then the only one.
    #[arg(long)]
    force: bool,
    /// The number of banks that get a certificate.
    #[arg(long, default_value_t = InitOptions::default().bank_count)]
    bank_count: u32,
    /// One address per node: lane nodes, replicas, aggregators, gateways, then relays
    /// [default: 127.0.0.1 from --base-port].
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', conflicts_with = "base_port")]
    addresses: Vec<String>,
    /// The port of the first node, if --addresses is not given.
    #[arg(long, default_value_t = InitOptions::default().base_port)]
    base_port: u16,
    /// Serve the HTTP API at these addresses, one on each of the first replicas.
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    http_addresses: Vec<String>,
    /// Where nodes serve metrics and health, without authentication: one address for all, such as
    /// 0.0.0.0:9400, or one per node [default: 127.0.0.1, with ports from 9400].
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    metrics_addresses: Vec<String>,
    /// An HTTP CONNECT proxy through which nodes and clients dial.
    #[arg(long, value_name = "HOST:PORT")]
    proxy: Option<String>,
    /// The connections that use the proxy.
    #[arg(long, value_enum, default_value_t = ProxyScopeArgument::CrossRegion, requires = "proxy")]
    proxy_scope: ProxyScopeArgument,
    /// The duration of a round. It cannot be changed later.
    #[arg(long, default_value_t = Settings::default().round_ms)]
    round_ms: u64,
    /// The shortest silence after which a leader or gateway is suspected.
    #[arg(long, default_value_t = Settings::default().failure_timeout_ms)]
    failure_timeout_ms: u64,
    /// Whether leaders compress the batches for which that saves a fifth of the bytes.
    #[arg(long, default_value_t = Settings::default().compression, action = clap::ArgAction::Set)]
    compression: bool,
    /// Whether the first replica of each region keeps the accounts' statements.
    #[arg(long, default_value_t = InitOptions::default().statements, action = clap::ArgAction::Set)]
    statements: bool,
    /// The name of the state machine whose results gateways report.
    #[arg(long, value_name = "NAME", default_value_t = Settings::default().state_machine)]
    state_machine: String,
    /// What happens to the log that snapshots cover.
    #[arg(long, value_name = "keep|archive|discard", default_value = "keep")]
    history: HistoryPolicy,
    /// The archive: a directory or an s3:// URL. `--history archive` requires it.
    #[arg(long, value_name = "URL")]
    archive_url: Option<String>,
    /// How much log stays behind the point that may be trimmed.
    #[arg(long, default_value_t = RetentionConfig::default().log_retention_s)]
    log_retention_s: f64,
    /// The time between the snapshots of replicas.
    #[arg(long, default_value_t = RetentionConfig::default().snapshot_interval_s)]
    snapshot_interval_s: f64,
    /// The time between the checkpoints from which a lane node restarts.
    #[arg(long, default_value_t = RetentionConfig::default().checkpoint_interval_s)]
    checkpoint_interval_s: f64,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum ProxyScopeArgument {
    /// Connections between different regions.
    #[value(alias = "cross_region")]
    CrossRegion,
    /// All connections except those of a node to itself.
    All,
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct FleetFile {
    nodes: Vec<FleetNode>,
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct FleetNode {
    address: String,
    region: String,
    roles: Vec<Role>,
    #[serde(default)]
    name: String,
    http_address: Option<String>,
    metrics_address: Option<String>,
    #[serde(default)]
    apply_only: bool,
    #[serde(default, with = "lanecast_protocol::tail_shard_text")]
    tail_shard: Option<lanecast_protocol::TailShard>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let directory = ClusterDirectory::new(&arguments.dir);
    let options = build_options(arguments)?;
    let parents = SystemDisk::list_changed_parents(directory.get_path())?;
    let config = initialize_cluster(&directory, &options)?;
    for path in parents {
        SystemDisk.sync_directory(&path).with_context(|| format!("cannot sync {path:?}"))?;
    }
    for node in &config.nodes {
        let path = directory.get_node_data_path(&node.name);
        DataDirectory::initialize(&path, NodeIdentity::new(&config, node.id))
            .with_context(|| format!("cannot initialize the data directory of {}", node.name))?;
    }

    println!(
        "Created cluster {} with {} lanes, {} nodes, the operator and {} banks. Start each node:",
        config.cluster_id,
        config.lanes.len(),
        config.nodes.len(),
        options.bank_count
    );
    let config_path = directory.get_config_path();
    for node in &config.nodes {
        println!("  lanecast node --cluster {} --name {}", config_path.display(), node.name);
    }
    Ok(ExitCode::SUCCESS)
}

fn build_options(arguments: Arguments) -> anyhow::Result<InitOptions> {
    let mut rtt_ms = BTreeMap::new();
    for (pair, value) in arguments.rtt_ms {
        ensure!(!rtt_ms.contains_key(&pair), "--rtt-ms lists {pair} twice");
        rtt_ms.insert(pair, value);
    }
    let scope = match arguments.proxy_scope {
        ProxyScopeArgument::CrossRegion => ProxyScope::CrossRegion,
        ProxyScopeArgument::All => ProxyScope::All,
    };
    let fleet = arguments.fleet.as_deref().map(load_fleet).transpose()?;
    Ok(InitOptions {
        regions: fleet.as_deref().map_or(arguments.regions, list_regions),
        fleet,
        gateway_count: arguments.gateway_count,
        relay_count: arguments.relay_count,
        rtt_ms,
        lane_count: arguments.lane_count,
        lane_node_count: arguments.lane_node_count,
        replica_count: arguments.replica_count,
        full_replica_count: arguments.full_replica_count,
        tail_shard_count: arguments.tail_shard_count,
        aggregator_count: arguments.aggregator_count,
        member_count: arguments.member_count,
        spread_followers: arguments.spread_followers,
        force: arguments.force,
        bank_count: arguments.bank_count,
        statements: arguments.statements,
        addresses: arguments.addresses,
        base_port: arguments.base_port,
        http_addresses: arguments.http_addresses,
        metrics_addresses: arguments.metrics_addresses,
        proxy: arguments.proxy.map(|address| ProxyConfig { address, scope }),
        settings: Settings {
            round_ms: arguments.round_ms,
            failure_timeout_ms: arguments.failure_timeout_ms,
            compression: arguments.compression,
            state_machine: arguments.state_machine,
            ..Settings::default()
        },
        retention: RetentionConfig {
            history: arguments.history,
            archive_url: arguments.archive_url,
            log_retention_s: arguments.log_retention_s,
            snapshot_interval_s: arguments.snapshot_interval_s,
            checkpoint_interval_s: arguments.checkpoint_interval_s,
        },
    })
}

fn load_fleet(path: &Path) -> anyhow::Result<Vec<NodeConfig>> {
    let name = path.display();
    let text = read_text_file(path).with_context(|| format!("cannot read fleet {name}"))?;
    let file: FleetFile = toml::from_str(&text).with_context(|| format!("invalid fleet {name}"))?;
    ensure!(!file.nodes.is_empty(), "fleet {name} has no nodes");
    let build_node = |node| {
        let FleetNode {
            address,
            region,
            roles,
            name,
            http_address,
            metrics_address,
            apply_only,
            tail_shard,
        } = node;
        let defaults = NodeConfig { apply_only, tail_shard, ..NodeConfig::default() };
        NodeConfig { address, region, roles, name, http_address, metrics_address, ..defaults }
    };
    Ok(file.nodes.into_iter().map(build_node).collect())
}

/// Returns the regions of `nodes` in order of first occurrence.
fn list_regions(nodes: &[NodeConfig]) -> Vec<String> {
    let mut listed = BTreeSet::new();
    nodes.iter().map(|node| &node.region).filter(|&region| listed.insert(region)).cloned().collect()
}

fn parse_round_trip(text: &str) -> Result<(String, f64), String> {
    (text.split_once('='))
        .and_then(|(pair, value)| Some((pair.to_owned(), value.parse().ok()?)))
        .ok_or_else(|| "expected REGION-REGION=MILLISECONDS, such as east-west=80".to_owned())
}
