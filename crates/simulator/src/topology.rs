//! The shape and settings of a simulated cluster.

use std::time::Duration;

use lanecast_protocol::{
    CLUSTER_FORMAT_VERSION, ClusterConfig, ClusterId, NodeConfig, NodeId, RetentionConfig, Role,
    Settings, TailShard,
};
use lanecast_replica_core::SnapshotOptions;
use lanecast_storage::{IdIndexOptions, WalOptions};
use lanecast_topology::place_lanes;

const REGIONS: [&str; 3] = ["east", "central", "west"];
const REGION_PAIRS: [&str; 3] = ["east-central", "central-west", "east-west"];

/// Node IDs count from 1: lane nodes, then replicas, dedicated gateways and aggregators, and relays.
/// Node `k` of each kind, from 0, is in region `k % region_count`, and so is lane `k`'s home.
#[derive(Clone, Debug)]
pub struct Topology {
    /// The first 1 to 3 of `east`, `central` and `west`.
    pub region_count: usize,
    /// The round trips east-central, central-west and east-west.
    pub rtt_ms: [u64; 3],
    pub lane_count: usize,
    /// The members per lane: 1, 3 or 5.
    pub member_count: usize,
    pub lane_node_count: usize,
    /// Whether each lane's members have the same rank in their regions, so that three nodes share all their lanes.
    pub has_node_groups: bool,
    pub replica_count: usize,
    /// This many of the last replicas are apply-only.
    pub apply_only_replica_count: usize,
    /// This many of the first apply-only replicas have one of `tail_shard_count` shards, in rotation per region.
    pub shard_replica_count: usize,
    pub tail_shard_count: u8,
    /// Whether some lane processes store rows, or the columns of a split that is not the ledger's.
    pub has_mixed_splits: bool,
    /// Dedicated processes; 0 puts the role in every lane node.
    pub gateway_count: usize,
    /// Dedicated processes; 0 puts the role in the first two lane nodes of each region.
    pub aggregator_count: usize,
    pub relay_count: usize,
    /// Whether nodes without lanes answer probes of their wall clocks, as they do from cluster version 4 on.
    pub has_witnesses: bool,
    /// With `log_cache_mib = 0`, every entry is evicted as early as under heavy load.
    pub settings: Settings,
    pub retention: RetentionConfig,
    pub snapshots: SnapshotOptions,
    pub wal_segment_bytes: u64,
    /// The `memory_bytes_max` of the clients that a cluster starts with, if not the default.
    pub client_memory_bytes_max: Option<usize>,
    pub id_index: IdIndexOptions,
    /// A sync, a read or a group of ID commands takes half of this to all of it.
    pub disk_latency: Duration,
    /// After a step, a role is busy for up to this long, and its inputs accumulate.
    pub step_duration_max: Duration,
    /// The input bytes per second that the roles of one lane node process together, if limited.
    pub lane_node_bytes_per_s: Option<u64>,
}

impl Default for Topology {
    /// Three lanes on three nodes, and three replicas, in three regions with default settings.
    fn default() -> Topology {
        Topology {
            region_count: 3,
            rtt_ms: [30, 50, 80],
            lane_count: 3,
            member_count: 3,
            lane_node_count: 3,
            has_node_groups: false,
            replica_count: 3,
            apply_only_replica_count: 0,
            shard_replica_count: 0,
            tail_shard_count: 1,
            has_mixed_splits: true,
            gateway_count: 0,
            aggregator_count: 0,
            relay_count: 0,
            has_witnesses: true,
            settings: if cfg!(feature = "no-idle-ticks") {
                Settings { idle_tick_ms: 1, ..Settings::default() }
            } else {
                Settings::default()
            },
            retention: RetentionConfig::default(),
            snapshots: SnapshotOptions::default(),
            wal_segment_bytes: WalOptions::default().segment_bytes,
            client_memory_bytes_max: None,
            id_index: IdIndexOptions {
                memtable_record_count: 4096,
                memtable_age_max: Duration::from_millis(100),
                chunk_record_count_max: 64,
                use_background_thread: false,
                ..IdIndexOptions::default()
            },
            disk_latency: Duration::from_millis(1),
            step_duration_max: Duration::ZERO,
            lane_node_bytes_per_s: None,
        }
    }
}

impl Topology {
    pub(crate) fn build_config(&self) -> ClusterConfig {
        let regions: Vec<String> =
            REGIONS[..self.region_count].iter().map(|&region| region.into()).collect();
        let kinds = [
            (Role::Lane, self.lane_node_count),
            (Role::Replica, self.replica_count),
            (Role::Gateway, self.gateway_count),
            (Role::Aggregator, self.aggregator_count),
            (Role::Relay, self.relay_count),
        ];
        let kinds = kinds.into_iter().flat_map(|(role, count)| (0..count).map(move |k| (role, k)));
        let nodes = kinds.zip(1..).map(|((role, index), id)| {
            let mut roles = vec![role];
            if role == Role::Lane {
                roles.extend((self.gateway_count == 0).then_some(Role::Gateway));
                let is_aggregator = self.aggregator_count == 0 && index < 2 * regions.len();
                roles.extend(is_aggregator.then_some(Role::Aggregator));
            }
            let region = regions[index % regions.len()].clone();
            let name = format!("{role}-{region}-{}", index / regions.len() + 1);
            let apply_only_index = (index + self.apply_only_replica_count)
                .checked_sub(self.replica_count)
                .filter(|_| role == Role::Replica);
            let shard_rank = apply_only_index.filter(|&index| index < self.shard_replica_count);
            let count = self.tail_shard_count;
            let tail_shard = shard_rank.map(|rank| TailShard {
                index: (rank / regions.len() % usize::from(count)) as u8,
                count,
            });
            NodeConfig {
                id: NodeId(id),
                address: format!("{name}:1"),
                name,
                region,
                roles,
                apply_only: apply_only_index.is_some(),
                tail_shard,
                ..Default::default()
            }
        });
        let pairs = REGION_PAIRS.iter().zip(self.rtt_ms);
        let pairs = pairs.take(self.region_count * (self.region_count - 1) / 2);
        let mut config = ClusterConfig {
            format_version: CLUSTER_FORMAT_VERSION,
            cluster_id: ClusterId([1; 16]),
            rtt_ms: pairs.map(|(&pair, rtt_ms)| (pair.into(), rtt_ms as f64)).collect(),
            settings: self.settings.clone(),
            retention: self.retention.clone(),
            proxy: None,
            nodes: nodes.collect(),
            regions,
            lanes: Vec::new(),
            ..Default::default()
        };
        config.lanes = place_lanes(&config, self.lane_count, self.member_count)
            .unwrap_or_else(|error| panic!("invalid topology: {error}"));
        for lane in config.lanes.iter_mut().filter(|_| self.has_node_groups) {
            let region_count = self.region_count as u16;
            let first_id = 1 + (lane.members[0].0 - 1) / region_count * region_count;
            lane.members
                .iter_mut()
                .for_each(|node| node.0 = first_id + (node.0 - 1) % region_count);
        }
        config
    }
}
