//! Checkpoints and trimming. The oracle checks each trim against the replicas' reports.

use std::time::Duration;

use lanecast_protocol::{
    HistoryPolicy, LaneMessage, LogIndex, NodeId, NodeMessage, RetentionConfig, Role,
};
use lanecast_simulator::{Cluster, Delivery, Load, Topology, WALL_CLOCK_ORIGIN};

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);

/// Starts one lane and three replicas in three regions, under load.
fn start_cluster(history: HistoryPolicy, log_retention_s: f64) -> Cluster {
    let retention = RetentionConfig {
        history,
        log_retention_s,
        snapshot_interval_s: 0.2,
        checkpoint_interval_s: 0.1,
        ..RetentionConfig::default()
    };
    let (wal_segment_bytes, defaults) = (16 << 10, build_single_lane_topology());
    let topology = Topology { retention, wal_segment_bytes, replica_count: 3, ..defaults };
    let mut cluster = Cluster::start(topology, 1);
    cluster.start_load(Load { rate: 50.0, ..Load::default() });
    cluster
}

fn get_first_index(cluster: &Cluster, node: NodeId) -> LogIndex {
    cluster.find_member(node, LANE).unwrap().get_log().get_first_index()
}

/// Returns the time from the first entry that `node` retains to the complete round.
fn measure_retained_time(cluster: &Cluster, node: NodeId) -> Duration {
    let first = &cluster.get_committed_entries(LANE)[get_first_index(cluster, node).0 as usize - 1];
    let round_count = cluster.get_complete_round().0 - first.round.0;
    cluster.get_config().get_round_duration() * round_count as u32
}

#[test]
fn log_keeps_its_retention_across_restarts_while_a_replica_and_a_follower_are_stopped() {
    let mut cluster = start_cluster(HistoryPolicy::Discard, 3.0);
    let [leader, follower, stopped_follower] = get_members(&cluster);
    cluster.pause_node(cluster.list_nodes_with_role(Role::Replica)[0]);
    cluster.pause_node(stopped_follower);
    cluster.run_for(6 * SECOND);
    // The follower never runs for as long as the retention.
    for _ in 0..5 {
        cluster.restart_node(follower);
        cluster.run_for(5 * SECOND / 2);
        for node in [leader, follower] {
            let retained_time = measure_retained_time(&cluster, node);
            assert!((3 * SECOND..6 * SECOND).contains(&retained_time), "{retained_time:?}");
        }
    }
    assert_recovery(&mut cluster);
}

#[test]
fn snapshots_in_one_region_allow_no_trimming() {
    let mut cluster = start_cluster(HistoryPolicy::Discard, 0.0);
    let [leader, ..] = get_members(&cluster);
    let replica = cluster.list_nodes_with_role(Role::Replica)[0];
    let filter = cluster.add_filter(move |envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::RetentionReport { .. })
            if envelope.source.node != replica =>
        {
            Delivery::Drop
        }
        _ => Delivery::Deliver,
    });
    cluster.run_for(4 * SECOND);
    assert_eq!(get_first_index(&cluster, leader), LogIndex(1));
    cluster.remove_filter(filter);
    cluster.run_for(2 * SECOND);
    assert!(measure_retained_time(&cluster, leader) < 2 * SECOND);
}

/// Flips a bit of the first entry of a packed segment, which follows the head and a block's checksum.
fn flip_first_entry_bit(bytes: &mut [u8]) {
    const HEAD_OFFSET: usize = 520;
    let head_bytes = u32::from_le_bytes(*bytes[HEAD_OFFSET - 8..].first_chunk().unwrap());
    bytes[HEAD_OFFSET + head_bytes as usize + 4] ^= 1;
}

#[test]
fn damage_that_a_restart_skips_is_found_without_any_read() {
    let mut cluster = start_cluster(HistoryPolicy::Keep, 0.0);
    let [_, _, node] = get_members(&cluster);
    cluster.run_for(3 * SECOND);
    let get_id = |cluster: &Cluster| cluster.find_member(node, LANE).map(|member| member.get_id());
    let (old_id, path) = (get_id(&cluster), cluster.list_wal_files(node)[0].0.clone());
    assert!(path.ends_with("000000000000.pack"), "{path:?}");
    cluster.damage_file(node, &path, |bytes| flip_first_entry_bit(bytes));
    cluster.restart_node(node);
    assert_eq!(get_id(&cluster), old_id);
    cluster.wait_until(TIMEOUT, "it is a new incarnation", |cluster| {
        cluster.is_full_voter(node) && get_id(cluster) != old_id
    });
    assert_recovery(&mut cluster);
}

/// Two faults exceed what three members tolerate, so only safety is required.
#[test]
fn second_data_fault_during_a_scrub_moves_nothing_acknowledged() {
    for damaged_index in 0..2 {
        println!("damaged_index={damaged_index}");
        let mut cluster = start_cluster(HistoryPolicy::Keep, 0.0);
        let members @ [_, _, node] = get_members(&cluster);
        cluster.run_for(3 * SECOND);
        let path = cluster.list_wal_files(node)[0].0.clone();
        cluster.damage_file(node, &path, |bytes| flip_first_entry_bit(bytes));
        cluster.restart_node(node);
        assert!(cluster.find_member(node, LANE).is_some_and(|member| member.is_voter()));
        assert!(cluster.has_unverified_damage(node));
        cluster.wipe_disk(members[damaged_index]);
        assert_positions_are_stable(&mut cluster);
    }
}

#[test]
fn jump_of_the_round_clock_trims_no_batch_early_even_after_a_restart() {
    let mut cluster = start_cluster(HistoryPolicy::Discard, 12.0);
    let members = get_members(&cluster);
    cluster.run_for(3 * SECOND);
    let first_batch =
        cluster.get_committed_entries(LANE).iter().find(|entry| !entry.batch.is_empty());
    let index = first_batch.unwrap().index;
    cluster.step_clock(members[1], Duration::from_hours(24));
    cluster.run_for(3 * SECOND);
    members.into_iter().for_each(|node| cluster.restart_node(node));
    cluster.run_for(5 * SECOND);
    for node in members {
        assert!(get_first_index(&cluster, node) <= index, "node={node}");
    }
    cluster.wait_until(TIMEOUT, "all members trim the first batch", |cluster| {
        members.iter().all(|&node| get_first_index(cluster, node) > index)
    });
}

#[test]
fn commit_times_far_ahead_do_not_stop_trimming() {
    let mut cluster = start_cluster(HistoryPolicy::Discard, 2.0);
    let members = get_members(&cluster);
    for origin in [WALL_CLOCK_ORIGIN + Duration::from_hours(24), WALL_CLOCK_ORIGIN] {
        members.into_iter().for_each(|node| cluster.set_wall_clock_origin(node, origin));
        cluster.run_for(2 * SECOND);
    }
    let index = cluster.get_committed_entries(LANE).last().unwrap().index;
    cluster.wait_until(TIMEOUT, "the leader trims", |cluster| {
        get_first_index(cluster, members[0]) > index
    });
}
