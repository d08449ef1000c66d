//! The cluster file: regions, nodes, lanes and settings. It holds no secret.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub use crate::cluster_transition::ChangeSummary;
use crate::{
    AccessConfig, ClientIdentity, ClusterId, Endpoint, LaneId, LimitsConfig, NodeId,
    RetentionConfig, Role,
};

/// The version of the cluster file format.
pub const CLUSTER_FORMAT_VERSION: u32 = 1;

/// The reason why a cluster file is not usable.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("{0}")]
    Invalid(String),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    pub format_version: u32,
    /// Rises with each change. A running node adopts only a higher one.
    #[serde(default)]
    pub revision: u64,
    pub cluster_id: ClusterId,
    pub regions: Vec<String>,
    /// Round trips keyed by `"REGION-REGION"`. They only rank peers by distance.
    #[serde(default)]
    pub rtt_ms: BTreeMap<String, f64>,
    #[serde(default)]
    pub settings: Settings,
    #[serde(default)]
    pub retention: RetentionConfig,
    #[serde(skip)]
    pub relative_archive_url: crate::RelativeArchiveUrl,
    #[serde(default)]
    pub limits: LimitsConfig,
    #[serde(default)]
    pub access: AccessConfig,
    pub proxy: Option<ProxyConfig>,
    /// Oldest first. A running node never adopts a change of it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub restores: Vec<crate::Restore>,
    pub nodes: Vec<NodeConfig>,
    /// The last field, so that a partly copied file has another layout and is never adopted.
    pub lanes: Vec<LaneConfig>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Settings {
    /// The duration of a round.
    pub round_ms: u64,
    /// The longest time between two entries of a lane while the cluster is idle, rounded down to
    /// whole rounds. Below two rounds, an idle cluster behaves as a loaded one.
    pub idle_tick_ms: u64,
    /// The shortest silence after which a leader or gateway is suspected. The timeout in use rises
    /// with observed jitter.
    pub failure_timeout_ms: u64,
    /// The memory in which a lane node caches committed entries. A forwarder uses a quarter, and up
    /// to twice as much while a consumer lags.
    pub log_cache_mib: u64,
    /// Whether leaders compress the batches for which that saves a fifth of the bytes.
    pub compression: bool,
    /// The name of the state machine whose results gateways report, and that clients read by
    /// default.
    pub state_machine: String,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            round_ms: 8,
            idle_tick_ms: 24,
            failure_timeout_ms: 30,
            log_cache_mib: 256,
            compression: true,
            state_machine: "ledger".to_owned(),
        }
    }
}

/// An HTTP CONNECT proxy through which nodes and clients dial. TLS runs end to end inside it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProxyConfig {
    pub address: String,
    pub scope: ProxyScope,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProxyScope {
    /// Connections between different regions.
    CrossRegion,
    /// All connections except those of a node to itself.
    All,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub id: NodeId,
    pub name: String,
    pub region: String,
    /// The `HOST:PORT` that others dial.
    pub address: String,
    pub roles: Vec<Role>,
    /// The `HOST:PORT` of the HTTP API, for a node with the role `http`.
    pub http_address: Option<String>,
    /// The `HOST:PORT` of the metrics and health endpoints.
    pub metrics_address: Option<String>,
    /// Whether the node transfers its leaderships, and other nodes and clients avoid it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub draining: bool,
    /// Whether the node's replica of the ledger keeps the accounts' statements.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub statements: bool,
    /// The size beyond which the replica removes its oldest statements.
    pub statement_limit_mib: Option<u64>,
    /// Whether the node's replica receives only the bytes that its state machine, `statements` and
    /// `tail_shard` need. Every other replica is a *full* one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub apply_only: bool,
    /// The lanes that an apply-only replica receives whole, and whose tails it serves.
    #[serde(default, with = "crate::tail_shard_text", skip_serializing_if = "Option::is_none")]
    pub tail_shard: Option<crate::TailShard>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LaneConfig {
    /// The clients of this region submit to this lane. It never changes.
    pub home_region: String,
    /// The preferred leader, then its successors in order of preference.
    pub members: Vec<NodeId>,
    /// The moves that have led from the lane's initial members to `members`, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub moves: Vec<crate::MemberMove>,
}

/// The lanes over which one client's transaction IDs are spread.
#[derive(Clone, Debug)]
pub struct LaneRouter {
    seed: u64,
    lanes: Vec<LaneId>,
}

impl LaneRouter {
    pub fn get_lanes(&self) -> &[LaneId] {
        &self.lanes
    }

    /// Returns the lane that deduplicates and orders `transaction_id`. It is the same for every date, so that
    /// one lane sees an ID with and without a date.
    #[inline]
    pub fn select_lane(&self, transaction_id: &[u8]) -> LaneId {
        self.lanes[self.select_lane_index(transaction_id)]
    }

    /// Returns the index of that lane in [`LaneRouter::get_lanes`].
    #[inline]
    pub fn select_lane_index(&self, transaction_id: &[u8]) -> usize {
        let hash = xxh3_64_with_seed(crate::BusinessDate::split_id(transaction_id).1, self.seed);
        ((u128::from(hash) * self.lanes.len() as u128) >> 64) as usize
    }
}

impl NodeConfig {
    /// Returns whether the node has a replica that receives every byte of every transaction.
    pub fn is_full_replica(&self) -> bool {
        self.roles.contains(&Role::Replica) && !self.apply_only
    }

    /// Returns whether the node serves a tail of `shard`, or with `None` one of all lanes.
    pub fn serves_tail(&self, shard: Option<crate::TailShard>) -> bool {
        self.is_full_replica() || (shard.is_some() && shard == self.tail_shard)
    }

    /// Returns the host of `address`. Nodes with equal hosts are on one machine.
    pub fn get_host(&self) -> &str {
        self.address.rsplit_once(':').map_or(&self.address, |(host, _)| host)
    }
}

impl ClusterConfig {
    /// Returns the number of nodes on the machine of `node`, itself included.
    pub fn count_nodes_on_machine(&self, node: &NodeConfig) -> usize {
        self.nodes.iter().filter(|peer| peer.get_host() == node.get_host()).count()
    }

    /// Parses and validates a cluster file.
    pub fn from_toml(text: &str) -> Result<ClusterConfig, ConfigError> {
        let config: ClusterConfig = toml::from_str(text)?;
        config.validate()?;
        Ok(config)
    }

    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("the cluster configuration is serializable")
    }

    pub fn find_node(&self, id: NodeId) -> Option<&NodeConfig> {
        self.nodes.iter().find(|node| node.id == id)
    }

    pub fn find_node_by_name(&self, name: &str) -> Option<&NodeConfig> {
        self.nodes.iter().find(|node| node.name == name)
    }

    pub fn iter_lanes(&self) -> impl Iterator<Item = (LaneId, &LaneConfig)> {
        (0..).map(LaneId).zip(&self.lanes)
    }

    pub fn get_round_duration(&self) -> Duration {
        Duration::from_millis(self.settings.round_ms)
    }

    /// Returns the number of rounds that one entry closes while the cluster is idle.
    pub fn get_idle_round_count(&self) -> u64 {
        (self.settings.idle_tick_ms / self.settings.round_ms).max(1)
    }

    /// Returns the number of rounds between snapshots.
    pub fn get_snapshot_round_count(&self) -> u64 {
        (self.retention.get_snapshot_interval().as_millis() as u64 / self.settings.round_ms).max(1)
    }

    pub fn get_failure_timeout(&self) -> Duration {
        Duration::from_millis(self.settings.failure_timeout_ms)
    }

    /// Returns the configured round trip: zero within a region, and 1 ms for a pair not listed.
    pub fn get_round_trip(&self, first_region: &str, second_region: &str) -> Duration {
        if first_region == second_region {
            return Duration::ZERO;
        }
        let rtt_ms = (self.rtt_ms.get(&format!("{first_region}-{second_region}")))
            .or_else(|| self.rtt_ms.get(&format!("{second_region}-{first_region}")));
        Duration::from_secs_f64(rtt_ms.unwrap_or(&1.0) / 1000.0)
    }

    /// Returns the index in `regions` of the region of `node`. Requires a node of the cluster.
    pub fn get_region_index(&self, node: NodeId) -> usize {
        let region = &self.find_node(node).expect("the node is in the cluster file").region;
        self.regions.iter().position(|name| name == region).expect("the region is listed")
    }

    /// Returns all endpoints of `role`, nearest to `region` first. Those at equal distance are
    /// rotated by `rotation`, so that callers with different values prefer different nodes.
    pub fn rank_endpoints(&self, role: Role, region: &str, rotation: usize) -> Vec<Endpoint> {
        let mut nodes: Vec<(Duration, NodeId)> = (self.nodes.iter())
            .filter(|node| node.roles.contains(&role))
            .map(|node| (self.get_round_trip(region, &node.region), node.id))
            .collect();
        nodes.sort();
        for group in nodes.chunk_by_mut(|first, second| first.0 == second.0) {
            group.rotate_left(rotation % group.len());
        }
        nodes.into_iter().map(|(_, node)| Endpoint { node, role }).collect()
    }

    /// Ranks the endpoints of `role` for `node`, with the node's own endpoint first if it has one.
    pub fn rank_endpoints_for_node(&self, role: Role, node: &NodeConfig) -> Vec<Endpoint> {
        let peers_in_region = self.nodes.iter().filter(|peer| peer.region == node.region);
        let rotation = peers_in_region.take_while(|peer| peer.id != node.id).count();
        let mut endpoints = self.rank_endpoints(role, &node.region, rotation);
        endpoints.sort_by_key(|endpoint| endpoint.node != node.id);
        endpoints
    }

    /// Ranks the replicas whose results or hashes `node` subscribes to. At equal distance those with
    /// the least work come first, because full ones, and then those with readers, are the first to lag.
    pub fn rank_result_sources(&self, node: &NodeConfig) -> Vec<Endpoint> {
        let mut endpoints = self.rank_endpoints_for_node(Role::Replica, node);
        endpoints.sort_by_cached_key(|&source| self.classify_result_source(node, source));
        endpoints
    }

    /// Returns the key by which [`ClusterConfig::rank_result_sources`] sorts `source`, a replica of this file.
    pub fn classify_result_source(&self, node: &NodeConfig, source: Endpoint) -> impl Ord + use<> {
        let peer = self.find_node(source.node).expect("a ranked endpoint has a node");
        let has_readers = peer.apply_only && (peer.statements || peer.tail_shard.is_some());
        let round_trip = self.get_round_trip(&node.region, &peer.region);
        (peer.id != node.id, round_trip, !peer.apply_only, has_readers)
    }

    /// Returns the client's lanes: those of its home region, or all if that region has none.
    pub fn build_lane_router(&self, client: &ClientIdentity) -> LaneRouter {
        let lanes = self.iter_region_lanes(&client.home_region).collect();
        LaneRouter { seed: u64::from(client.client_id.0), lanes }
    }

    /// Iterates over the lanes of the clients whose home is `region`.
    pub fn iter_region_lanes(&self, region: &str) -> impl Iterator<Item = LaneId> {
        let is_home = move |lane: &LaneConfig| lane.home_region == region;
        let has_home_lanes = self.lanes.iter().any(is_home);
        self.iter_lanes()
            .filter_map(move |(id, lane)| (!has_home_lanes || is_home(lane)).then_some(id))
    }

    /// Hashes every key and value, so that two files with one revision can be told apart. The
    /// hash does not depend on the file's path.
    pub fn compute_content_hash(&self) -> u64 {
        xxh3_64(self.to_relocatable_toml().as_bytes())
    }

    /// Returns a cluster file whose first line is a comment with the checksum of the others.
    pub fn to_checksummed_toml(&self) -> String {
        let text = self.to_relocatable_toml();
        format!("{}\n{text}", format_checksum_line(&text))
    }

    /// Parses the result of [`ClusterConfig::to_checksummed_toml`].
    pub fn from_checksummed_toml(text: &str) -> Result<ClusterConfig, ConfigError> {
        match text.split_once('\n') {
            Some((line, text)) if line == format_checksum_line(text) => Self::from_toml(text),
            _ => Err(ConfigError::Invalid("the checksum in the first line is wrong".to_owned())),
        }
    }

    /// States a relative `archive_url` as the file did.
    fn to_relocatable_toml(&self) -> String {
        let mut config = self.clone();
        if let Some(url) = config.relative_archive_url.0.take() {
            config.retention.archive_url = Some(url);
        }
        config.to_toml()
    }

    /// Hashes what all nodes must agree on and what must never change under stored data: the
    /// cluster ID, the round duration, and each lane's home region and set of initial members.
    pub fn compute_layout_hash(&self) -> u64 {
        let lanes: Vec<(&String, BTreeSet<NodeId>)> = (self.lanes.iter())
            .map(|lane| (&lane.home_region, lane.undo_moves().into_iter().flatten().collect()))
            .collect();
        let layout = (self.cluster_id, self.settings.round_ms, lanes);
        xxh3_64(&postcard::to_vec(&layout).expect("the layout is serializable"))
    }
}

fn format_checksum_line(text: &str) -> String {
    format!("# xxh3_64={:016x}", xxh3_64(text.as_bytes()))
}
