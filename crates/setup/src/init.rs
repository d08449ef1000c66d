//! Generates a new cluster's configuration and credentials.
//!
//! Nothing is written until the options are known to be valid, no file is overwritten, and the
//! cluster file is written only after all credentials are durable.

mod fleet;
pub(crate) mod replica_kinds;

use std::collections::BTreeMap;
use std::sync::Arc;

use lanecast_protocol::limits::LANE_COUNT_MAX;
use lanecast_protocol::{
    CLUSTER_FORMAT_VERSION, ClusterConfig, ClusterId, ConfigError, IdHasher, NodeConfig, NodeId,
    ProxyConfig, RetentionConfig, Role, Settings,
};
use lanecast_topology::place_lanes;

use crate::files::{NewFile, write_files};
use crate::issuance::create_credentials;
use crate::metrics_addresses::assign_metrics_addresses;
use crate::redundancy::{list_regional_majorities, list_single_points_of_failure};
use lanecast_transport::{ClusterDirectory, SetupError};

const REGION_COUNT_MAX: usize = 64;
/// The limit on the nodes of each role, and on those of a fleet.
const NODE_COUNT_MAX: usize = 4096;
const BANK_COUNT_MAX: usize = 100_000;

/// The shape of a new cluster.
#[derive(Clone, Debug)]
pub struct InitOptions {
    /// The banks and the nodes of each role are assigned to these in rotation.
    pub regions: Vec<String>,
    /// Round trips keyed by `"REGION-REGION"`.
    pub rtt_ms: BTreeMap<String, f64>,
    pub lane_count: usize,
    pub lane_node_count: usize,
    pub replica_count: usize,
    /// The first this many replicas of each region are full, and the others apply-only. `None` selects 1 or 2 in a
    /// region with more than 8 replicas of the ledger, unless `fleet` has an apply-only one, and otherwise all.
    pub full_replica_count: Option<usize>,
    /// The shards of the tails, each of which gets two apply-only replicas per region. `None` selects 4 in a
    /// region with at least 20 replicas of the ledger, unless `fleet` has a shard, and otherwise 0.
    pub tail_shard_count: Option<u8>,
    /// Nodes that are only aggregators. With 0 or 1, the first lane nodes of each region have that role.
    pub aggregator_count: usize,
    /// Nodes that are only gateways. With 0 or 1, every lane node has that role.
    pub gateway_count: usize,
    /// Nodes that only forward the lanes to replicas. With 0, replicas forward to each other.
    pub relay_count: usize,
    /// The nodes, instead of the counts per role and `addresses`. Their IDs are ignored, and empty
    /// names are generated.
    pub fleet: Option<Vec<NodeConfig>>,
    /// The members of each lane: 1, 3 or 5.
    pub member_count: usize,
    /// Gives the lanes of one leader different followers, which divides the bytes per connection.
    /// It costs more messages, so turn it on only when a connection between regions nears 15 MB/s;
    /// see `journal/separate-machines.md`.
    pub spread_followers: bool,
    /// Accepts a layout that the loss of one node or region stops needlessly. A single dedicated
    /// aggregator or gateway is then the only one.
    pub force: bool,
    pub bank_count: u32,
    /// Whether one replica of each region, apply-only if possible, keeps statements, if the state machine is the
    /// ledger. In a single region two do, since `history = "discard"` needs two copies.
    pub statements: bool,
    /// One `HOST:PORT` per node: lane nodes, replicas, aggregators, gateways, then relays. If empty,
    /// 127.0.0.1 from `base_port`.
    pub addresses: Vec<String>,
    pub base_port: u16,
    /// The `HOST:PORT` of the HTTP API on each of the first replicas.
    pub http_addresses: Vec<String>,
    /// Where nodes serve metrics: one `HOST:PORT` for all, or one each. If empty, 127.0.0.1 with a
    /// different port for each node.
    pub metrics_addresses: Vec<String>,
    pub proxy: Option<ProxyConfig>,
    pub settings: Settings,
    pub retention: RetentionConfig,
}

impl Default for InitOptions {
    fn default() -> InitOptions {
        InitOptions {
            regions: ["east", "central", "west"].map(String::from).into(),
            rtt_ms: BTreeMap::new(),
            lane_count: 64,
            lane_node_count: 9,
            replica_count: 6,
            full_replica_count: None,
            tail_shard_count: None,
            aggregator_count: 0,
            gateway_count: 0,
            relay_count: 0,
            fleet: None,
            member_count: 3,
            spread_followers: false,
            force: false,
            bank_count: 9,
            statements: true,
            addresses: Vec::new(),
            base_port: 7400,
            http_addresses: Vec::new(),
            metrics_addresses: Vec::new(),
            proxy: None,
            settings: Settings::default(),
            retention: RetentionConfig::default(),
        }
    }
}

/// Writes the cluster file and all credentials. It does not initialize the data directories.
pub fn initialize_cluster(
    directory: &ClusterDirectory,
    options: &InitOptions,
) -> Result<Arc<ClusterConfig>, SetupError> {
    let id_hash_key = rand::random();
    let key_check = IdHasher::new(&id_hash_key).compute_key_check();
    let cluster_id =
        ClusterId::from_key_check(key_check, lanecast_protocol::RuleVersion::NEW_LEDGER);
    let config = build_config(options, cluster_id)?;
    let paths = [
        directory.get_config_path(),
        directory.get_authority_path(),
        directory.get_registry_path(),
        directory.get_nodes_path(),
        directory.get_clients_path(),
    ];
    if let Some(path) = paths.into_iter().find(|path| path.exists()) {
        return Err(SetupError::ClusterExists(path));
    }
    create_credentials(directory, &config, id_hash_key, options.bank_count)?;
    let config_file = NewFile::new_public(directory.get_config_path(), config.to_toml());
    write_files(directory, &[config_file])?;
    Ok(Arc::new(config))
}

fn build_config(
    options: &InitOptions,
    cluster_id: ClusterId,
) -> Result<ClusterConfig, ConfigError> {
    for (name, value, range) in [
        ("region_count", options.regions.len(), 1..=REGION_COUNT_MAX),
        ("lane_count", options.lane_count, 1..=LANE_COUNT_MAX),
        ("lane_node_count", options.lane_node_count, 1..=NODE_COUNT_MAX),
        ("replica_count", options.replica_count, 0..=NODE_COUNT_MAX),
        ("aggregator_count", options.aggregator_count, 0..=NODE_COUNT_MAX),
        ("gateway_count", options.gateway_count, 0..=NODE_COUNT_MAX),
        ("relay_count", options.relay_count, 0..=NODE_COUNT_MAX),
        ("node_count", options.fleet.as_ref().map_or(1, Vec::len), 1..=NODE_COUNT_MAX),
        ("bank_count", options.bank_count as usize, 0..=BANK_COUNT_MAX),
    ] {
        if !range.contains(&value) {
            return Err(ConfigError::Invalid(format!("{name}={value} is outside {range:?}")));
        }
    }
    if let Some(ProxyConfig { address, .. }) = &options.proxy
        && address.rsplit_once(':').is_none_or(|(_, port)| port.parse::<u16>().is_err())
    {
        return Err(ConfigError::Invalid(format!("proxy={address:?} is not HOST:PORT")));
    }
    let mut config = ClusterConfig {
        format_version: CLUSTER_FORMAT_VERSION,
        cluster_id,
        regions: options.regions.clone(),
        rtt_ms: options.rtt_ms.clone(),
        settings: options.settings.clone(),
        retention: options.retention.clone(),
        proxy: options.proxy.clone(),
        nodes: fleet::build_nodes(options)?,
        lanes: Vec::new(),
        ..Default::default()
    };
    replica_kinds::assign_replica_kinds(&mut config, options)?;
    assign_http_addresses(&mut config, &options.http_addresses)?;
    assign_metrics_addresses(&mut config, &options.metrics_addresses)?;
    config.lanes = place_lanes(&config, options.lane_count, options.member_count)?;
    if options.spread_followers {
        spread_followers(&mut config);
    }
    config.validate()?;
    let weaknesses =
        [list_single_points_of_failure(&config), list_regional_majorities(&config)].concat();
    if !options.force && !weaknesses.is_empty() {
        return Err(ConfigError::Invalid(format!(
            "the loss of one node or region would stop the cluster (--force overrides this check):\n  {}",
            weaknesses.join("\n  ")
        )));
    }
    Ok(config)
}

/// Gives the role `http` and one of `addresses` to each of the first replicas.
fn assign_http_addresses(
    config: &mut ClusterConfig,
    addresses: &[String],
) -> Result<(), ConfigError> {
    let mut replicas = config.nodes.iter_mut().filter(|node| node.roles.contains(&Role::Replica));
    for (index, address) in addresses.iter().enumerate() {
        let node = replicas.next().ok_or_else(|| {
            let count = addresses.len();
            ConfigError::Invalid(format!(
                "http_addresses has {count} elements; expected at most {index}, one per replica"
            ))
        })?;
        node.roles.push(Role::Http);
        node.http_address = Some(address.clone());
    }
    Ok(())
}

/// Moves each follower of a leader's N-th lane to the N-th next lane node of its region, unless
/// more members would then share a machine.
fn spread_followers(config: &mut ClusterConfig) {
    let lane_nodes = config.nodes.iter().filter(|node| node.roles.contains(&Role::Lane));
    let mut lane_counts = BTreeMap::<NodeId, usize>::new();
    for lane in &mut config.lanes {
        let offset = lane_counts.entry(lane.members[0]).or_default();
        for index in 1..lane.members.len() {
            let mut nodes = lane_nodes
                .clone()
                .cycle()
                .skip_while(|candidate| candidate.id != lane.members[index]);
            let follower = nodes.next().expect("a member is a lane node");
            let peers = nodes.filter(|node| node.region == follower.region);
            let peer =
                [follower].into_iter().chain(peers).nth(*offset).expect("the cycle is endless");
            let count_on_machine = |node: &NodeConfig| {
                let others = lane_nodes.clone().filter(|other| other.id != follower.id);
                others
                    .filter(|other| {
                        lane.members.contains(&other.id) && other.get_host() == node.get_host()
                    })
                    .count()
            };
            if !lane.members.contains(&peer.id)
                && count_on_machine(peer) <= count_on_machine(follower)
            {
                lane.members[index] = peer.id;
            }
        }
        *offset += 1;
    }
}
