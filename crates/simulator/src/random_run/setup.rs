//! Draws the topology, settings, clients and load of a run. Most runs are small, because the cost
//! of a run grows with its nodes, lanes and rounds.

use std::time::Duration;

use lanecast_client_core::ClientOptions;
use lanecast_protocol::{ClientId, HistoryPolicy, RetentionConfig, Role, Settings};
use lanecast_replica_core::SnapshotOptions;
use lanecast_storage::IdIndexOptions;
use rand::RngExt;

use super::{choose_item, draw_duration};
use crate::{ClientSetup, Cluster, ExpiryLoad, Load, Random, Topology};

pub fn draw_topology(random: &mut Random) -> Topology {
    let member_count = choose_item(random, &[1, 3, 3, 3, 3, 3, 3, 3, 5, 5]);
    let round_ms = choose_item(random, &[5, 10, 15, 20, 20, 25, 25, 25, 25, 25]);
    let defaults = Topology::default();
    // The last fault must leave a gateway, an aggregator and a replica.
    let lane_node_count = member_count.max(2) + choose_item(random, &[0, 0, 0, 0, 1]);
    Topology {
        client_memory_bytes_max: None,
        has_node_groups: false,
        region_count: choose_item(random, &[1, 2, 3, 3, 3, 3]),
        rtt_ms: choose_item(random, &[defaults.rtt_ms, defaults.rtt_ms, [2, 4, 5], [80, 10, 70]]),
        lane_count: choose_item(random, &[1, 1, 2, 2, 2, 2, 3, 3, 4]),
        member_count,
        lane_node_count,
        replica_count: choose_item(random, &[2, 2, 2, 3]),
        gateway_count: choose_item(random, &[0, 0, 2]),
        aggregator_count: choose_item(random, &[0, 0, 2]),
        has_witnesses: true,
        relay_count: 0,
        apply_only_replica_count: 0,
        shard_replica_count: 0,
        tail_shard_count: 1,
        has_mixed_splits: true,
        retention: RetentionConfig {
            log_retention_s: choose_item(random, &[0.0, 0.0, 0.5]),
            checkpoint_interval_s: choose_item(random, &[0.05, 0.05, 0.3, 5.0]),
            snapshot_interval_s: choose_item(random, &[0.1, 0.1, 0.5, 60.0]),
            history: choose_item(
                random,
                &[HistoryPolicy::Keep, HistoryPolicy::Archive, HistoryPolicy::Discard],
            ),
            archive_url: Some("memory".to_owned()),
        },
        settings: Settings {
            round_ms,
            failure_timeout_ms: defaults.settings.failure_timeout_ms.max(3 * round_ms),
            log_cache_mib: choose_item(random, &[0, 1, defaults.settings.log_cache_mib]),
            ..Settings::default()
        },
        snapshots: SnapshotOptions {
            chunk_bytes: choose_item(random, &[3, 64, defaults.snapshots.chunk_bytes]),
            replay_bytes_min: choose_item(random, &[0, 0, defaults.snapshots.replay_bytes_min]),
        },
        wal_segment_bytes: choose_item(random, &[16 << 10, 64 << 10, defaults.wal_segment_bytes]),
        id_index: defaults.id_index,
        disk_latency: draw_duration(random, 1, 16),
        lane_node_bytes_per_s: None,
        step_duration_max: Duration::from_micros(choose_item(random, &[0, 500, 3000])),
    }
}

/// In one run of six, adds the replicas or relays that give `topology` fan-out trees.
pub fn add_trees(topology: &mut Topology, random: &mut Random) {
    match random.random_range(0..12) {
        0 => topology.replica_count = 3 * topology.region_count + choose_item(random, &[1, 1, 3]),
        1 => {
            topology.relay_count = choose_item(random, &[1, 2, 4, 7]);
            topology.replica_count += choose_item(random, &[0, 2]);
        }
        _ => {}
    }
}

/// In one run of four, adds apply-only replicas, sometimes enough for trees and mostly with shards, and memos that make most
/// batches large enough for columns.
pub fn add_apply_only_replicas(topology: &mut Topology, load: &mut Load, random: &mut Random) {
    if random.random_bool(0.25) {
        let tree_replica_count = 3 * topology.region_count + 1;
        topology.apply_only_replica_count = choose_item(random, &[1, 1, 2, 3, tree_replica_count]);
        // Each region has a full replica, as a cluster with an archive requires.
        topology.replica_count =
            topology.replica_count.max(topology.region_count) + topology.apply_only_replica_count;
        load.memo_bytes_max = load.memo_bytes_max.max(2000);
        let count = topology.apply_only_replica_count;
        topology.shard_replica_count = choose_item(random, &[0, count.div_ceil(2), count, count]);
        topology.tail_shard_count = choose_item(random, &[2, 2, 2, 3]);
    }
}

/// Returns sizes at which the few hundred IDs of a run reach several levels, and exceed the filters' limit.
pub fn draw_id_index_options(random: &mut Random) -> IdIndexOptions {
    IdIndexOptions {
        memtable_record_count: choose_item(random, &[4, 16, 16, 256]),
        memtable_age_max: draw_duration(random, 25, 800),
        filter_bytes_max: choose_item(random, &[0, 256, 1024, 1 << 20]),
        merge_fan_in: choose_item(random, &[2, 3, 4, 16]),
        write_records_per_second_min: choose_item(random, &[300, 3000, 100_000]),
        // A copy takes a round trip per chunk, and must end within the liveness timeout.
        chunk_record_count_max: 64,
        use_background_thread: false,
    }
}

pub fn draw_load(random: &mut Random) -> Load {
    Load {
        rate: choose_item(random, &[5.0, 30.0, 30.0, 100.0, 100.0, 300.0]),
        retry_ratio: choose_item(random, &[0.05, 0.4]),
        conflict_ratio: choose_item(random, &[0.02, 0.2]),
        memo_bytes_max: choose_item(random, &[10, 10, 300, 2000]),
    }
}

/// In one run of four, makes the banks use UUIDv7 IDs and the operator expire them. So it does
/// with `has_dates`, which also adds a bank that starts to use business dates.
pub fn add_expiry(cluster: &mut Cluster, has_dates: bool, random: &mut Random) {
    if has_dates {
        cluster.add_dated_bank();
    }
    if random.random_bool(0.25) || has_dates {
        cluster.set_expiry_load(ExpiryLoad {
            uuid_ratio: choose_item(random, &[0.5, 1.0]),
            skew_max: Duration::from_millis(choose_item(random, &[0, 50, 1000])),
            request_interval: draw_duration(random, 10, 640),
            id_lifetime: draw_duration(random, 25, 1600),
        });
    }
}

/// Adds second processes of the banks: in other regions, bound to one gateway, with a short
/// deadline, or without retries of refusals.
pub fn add_clients(cluster: &mut Cluster, random: &mut Random) {
    let regions = cluster.get_config().regions.clone();
    let gateways = cluster.list_nodes_with_role(Role::Gateway);
    for _ in 0..random.random_range(0..=2) {
        let options = ClientOptions {
            deadline: draw_duration(random, 100, 30_000),
            retry_refusals: random.random(),
            gateway_region: Some(regions[random.random_range(0..regions.len())].clone()),
            ..ClientOptions::default()
        };
        let client_id = ClientId(random.random_range(1..=regions.len() as u32));
        let gateway = random.random_bool(0.3).then(|| choose_item(random, &gateways));
        cluster.add_client(ClientSetup { client_id, gateway, options });
    }
}
