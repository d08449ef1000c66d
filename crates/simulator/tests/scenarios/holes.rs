//! A voter confirms new entries before it has its backlog.

use std::time::Duration;

use lanecast_protocol::{ConsensusMessage, HistoryPolicy, LaneMessage, NodeId, NodeMessage, Role};
use lanecast_simulator::{
    Cluster, Delivery, FilterId, Load, NodeLimits, RareState, Topology, Tunnel,
};

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);
/// About 8 MB/s, which builds the backlogs.
const HEAVY_LOAD_MEMO_BYTES: usize = 16_000;

fn start_load(cluster: &mut Cluster, rate: f64) {
    cluster.stop_load();
    cluster.start_load(Load { rate, memo_bytes_max: HEAVY_LOAD_MEMO_BYTES, ..Load::default() });
}

fn has_fragments(cluster: &Cluster, node: NodeId) -> bool {
    cluster.find_member(node, LANE).is_some_and(|member| member.has_fragments())
}

/// Returns a cluster whose last members have been down for 24 MB of entries, and have copied them for a second under
/// `limits`. The load is then 0.4 MB/s.
fn start_with_backlog(topology: Topology, limits: NodeLimits) -> Cluster {
    let mut cluster = Cluster::start(separate_roles(topology), 1);
    let members = cluster.list_members(LANE);
    let lagging_nodes = &members[members.len() / 2 + 1..];
    lagging_nodes.iter().for_each(|&node| cluster.crash_node(node));
    start_load(&mut cluster, 1000.0);
    cluster.run_for(3 * SECOND);
    start_load(&mut cluster, 50.0);
    for &node in lagging_nodes {
        cluster.set_node_limits(node, limits);
        cluster.start_node(node);
    }
    cluster.run_for(SECOND);
    cluster
}

fn limit_disk() -> NodeLimits {
    NodeLimits { disk_bytes_per_s: Some(3 << 20), ..NodeLimits::default() }
}

fn limit_link() -> NodeLimits {
    let tunnel = Tunnel {
        packet_time: Duration::from_micros(10),
        byte_time: Duration::from_nanos(300),
        steal_ratio: 0.1,
        mean_stop_time: Duration::from_millis(5),
    };
    NodeLimits { ingress_tunnel: Some(tunnel), ..NodeLimits::default() }
}

fn drop_backlogs(cluster: &mut Cluster) -> FilterId {
    cluster.add_filter(|envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::Consensus {
            message: ConsensusMessage::Backlog { .. },
            ..
        }) => Delivery::Drop,
        _ => Delivery::Deliver,
    })
}

/// Returns a cluster that has committed for a second with the leader and the fragment of the last member. Its hole
/// stays until the filter is removed.
fn start_with_hole(topology: Topology) -> (Cluster, FilterId) {
    let mut cluster = start_with_backlog(topology, limit_disk());
    let [_, follower, lagging] = get_members(&cluster);
    let filter = drop_backlogs(&mut cluster);
    cluster.crash_node(follower);
    assert_continuous_delivery(&mut cluster, 2 * SECOND);
    assert!(has_fragments(&cluster, lagging));
    cluster.set_node_limits(lagging, NodeLimits::default());
    (cluster, filter)
}

#[test]
fn crash_or_pause_during_a_slow_catch_up_delays_no_delivery() {
    for limits in [limit_disk(), limit_link()] {
        for (member_index, stop_node) in [
            (0, Cluster::crash_node as fn(&mut Cluster, NodeId)),
            (1, Cluster::crash_node),
            (0, Cluster::pause_node),
            (1, Cluster::pause_node),
        ] {
            let mut cluster = start_with_backlog(build_single_lane_topology(), limits);
            let members = get_members(&cluster);
            stop_node(&mut cluster, members[member_index]);
            let gap = assert_continuous_delivery(&mut cluster, 3 * SECOND);
            assert!(has_fragments(&cluster, members[2]));
            let (start_time, mut later_gap) = (cluster.get_time(), Duration::ZERO);
            while has_fragments(&cluster, members[2]) {
                later_gap = later_gap.max(measure_delivery(&mut cluster));
                assert!(cluster.get_time() < start_time + 2 * TIMEOUT, "the hole stays");
            }
            let time = cluster.get_time() - start_time + 3 * SECOND;
            println!("index={member_index} gap={gap:?} later_gap={later_gap:?} time={time:?}");
            assert_recovery(&mut cluster);
        }
    }
}

/// The windows of all lanes queue for one disk.
#[test]
fn crash_during_a_slow_catch_up_of_many_lanes_delays_no_delivery() {
    let topology = Topology { lane_count: 24, ..Topology::default() };
    let limits = NodeLimits { disk_bytes_per_s: Some(2 << 20), ..NodeLimits::default() };
    let mut cluster = start_with_backlog(topology, limits);
    cluster.run_for(3 * SECOND);
    cluster.crash_node(get_members(&cluster)[1]);
    let gap = assert_continuous_delivery(&mut cluster, 2 * SECOND);
    println!("gap={gap:?}");
    assert!(cluster.get_coverage().get_count(RareState::BacklogDeferred) > 0);
}

#[test]
fn two_crashes_beside_two_backlogs_of_five_members_delay_no_delivery() {
    let topology = Topology { member_count: 5, lane_node_count: 5, ..build_single_lane_topology() };
    let mut cluster = start_with_backlog(topology, limit_disk());
    let members = cluster.list_members(LANE);
    members[..2].iter().for_each(|&node| cluster.crash_node(node));
    assert_continuous_delivery(&mut cluster, 3 * SECOND);
    assert!(members[3..].iter().all(|&node| has_fragments(&cluster, node)));
    assert_recovery(&mut cluster);
}

/// No disk of the remaining majority has the whole log, and the fragment exceeds a vote.
#[test]
fn entries_of_a_fragment_survive_a_restart_and_the_loss_of_the_leaders_disk() {
    let (mut cluster, filter) = start_with_hole(build_single_lane_topology());
    let [leader, follower, lagging] = get_members(&cluster);
    start_load(&mut cluster, 1000.0);
    cluster.run_for(3 * SECOND);
    cluster.stop_load();
    let member = cluster.find_member(lagging, LANE).unwrap();
    assert!(member.count_fragment_bytes() > 16 << 20);
    cluster.wipe_disk(leader);
    cluster.restart_node(lagging);
    cluster.remove_filter(filter);
    cluster.start_node(follower);
    cluster.wait_until(TIMEOUT, "a member leads", |cluster| cluster.find_leader(LANE).is_some());
    assert_eq!(cluster.get_leader(LANE), follower);
    assert_eq!(cluster.get_coverage().get_count(RareState::RecoveryWithFragments), 1);
    measure_delivery(&mut cluster);
    assert_recovery(&mut cluster);
}

/// An open bug; see `journal/deferred-backlogs.md`.
#[test]
#[should_panic(expected = "timeout=2s waiting until each lane delivers")]
fn crash_of_the_only_complete_member_delays_no_delivery() {
    let (mut cluster, _) = start_with_hole(build_single_lane_topology());
    let [leader, follower, _] = get_members(&cluster);
    start_load(&mut cluster, 1000.0);
    cluster.run_for(2 * SECOND);
    cluster.stop_load();
    cluster.set_node_limits(follower, limit_disk());
    cluster.start_node(follower);
    cluster.wait_until(TIMEOUT, "it votes", |cluster| cluster.is_disk_checked(follower));
    cluster.crash_node(leader);
    measure_delivery(&mut cluster);
}

/// Readiness, and with it a rolling restart, depends on that round.
#[test]
fn member_with_a_hole_reports_the_round_of_its_contiguous_log() {
    let (cluster, _) = start_with_hole(build_single_lane_topology());
    let status = cluster.find_member_status(get_members(&cluster)[2], LANE).unwrap();
    let lag_count = status.measurements.head_round.0 - status.measurements.synced_round.0;
    assert!(
        cluster.get_config().get_round_duration() * lag_count as u32 > 2 * SECOND,
        "{status:?}"
    );
}

#[test]
fn member_with_a_hole_leads_no_lane_although_the_others_are_draining() {
    let (mut cluster, filter) = start_with_hole(build_single_lane_topology());
    let [leader, follower, lagging] = get_members(&cluster);
    cluster.start_node(follower);
    [leader, follower].into_iter().for_each(|node| cluster.set_draining(node, true));
    cluster.distribute_config();
    assert_no_election(&mut cluster, &[lagging]);
    cluster.crash_node(cluster.get_leader(LANE));
    assert_continuous_delivery(&mut cluster, 2 * SECOND);
    assert_ne!(cluster.get_leader(LANE), lagging);
    cluster.remove_filter(filter);
    cluster.wait_until(TIMEOUT, "it leads", |cluster| cluster.find_leader(LANE) == Some(lagging));
    assert_recovery(&mut cluster);
}

/// After its restart, the member states no synced index until it gets an append.
#[test]
fn member_that_merges_an_outdated_fragment_gets_the_later_entries() {
    let (mut cluster, backlog_filter) = start_with_hole(build_single_lane_topology());
    let [_, follower, lagging] = get_members(&cluster);
    cluster.start_node(follower);
    cluster.wait_until(TIMEOUT, "it votes", |cluster| cluster.is_full_voter(follower));
    cluster.crash_node(lagging);
    cluster.run_for(2 * SECOND);
    let append_filter = cluster.add_filter(move |envelope| match &envelope.message {
        NodeMessage::Lane(LaneMessage::Consensus {
            message: ConsensusMessage::Append { entries, .. },
            ..
        }) if envelope.destination.node == lagging && !entries.is_empty() => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.remove_filter(backlog_filter);
    cluster.start_node(lagging);
    cluster.wait_until(TIMEOUT, "the fragments end", |cluster| !has_fragments(cluster, lagging));
    cluster.remove_filter(append_filter);
    assert_recovery(&mut cluster);
}

#[test]
fn trimmed_hole_is_replaced_by_a_checkpoint() {
    let mut topology = build_trimming_topology(HistoryPolicy::Discard, 1);
    topology.retention.log_retention_s = 8.0;
    let (mut cluster, filter) = start_with_hole(topology);
    let [_, follower, lagging] = get_members(&cluster);
    cluster.start_node(follower);
    cluster.wait_until(2 * TIMEOUT, "a checkpoint is installed", |cluster| {
        cluster.get_coverage().get_count(RareState::CheckpointInstalled) > 0
    });
    assert!(has_fragments(&cluster, lagging));
    cluster.remove_filter(filter);
    assert_recovery(&mut cluster);
}

#[test]
fn member_that_is_moved_away_discards_its_fragments() {
    let topology = Topology { lane_node_count: 4, ..build_single_lane_topology() };
    let (mut cluster, _) = start_with_hole(topology);
    let [_, follower, lagging] = get_members(&cluster);
    cluster.start_node(follower);
    let mut nodes = cluster.list_nodes_with_role(Role::Lane).into_iter();
    let new_node = nodes.find(|node| !cluster.list_members(LANE).contains(node)).unwrap();
    cluster.move_member(LANE, lagging, new_node);
    cluster.distribute_config();
    cluster.wait_until(TIMEOUT, "the move ends", Cluster::are_moves_complete);
    cluster.wait_until(TIMEOUT, "the fragments end", |cluster| !has_fragments(cluster, lagging));
    assert_recovery(&mut cluster);
}

#[test]
fn backup_with_a_hole_is_restored_from_the_complete_log() {
    let (mut cluster, filter) = start_with_hole(build_single_lane_topology());
    let acknowledged_count = cluster.get_applied_position(cluster.list_full_replicas()[0]);
    cluster.stop_load();
    cluster.run_for(SECOND / 2);
    cluster.remove_filter(filter);
    let backup = cluster.back_up_cluster();
    assert!(cluster.restore_cluster(backup) >= acknowledged_count);
    assert_recovery(&mut cluster);
}

#[test]
fn voter_copies_its_backlog_first_below_cluster_version_4() {
    let mut cluster = start_with_backlog(build_single_lane_topology(), limit_disk());
    use_consensus_of_version_3(&mut cluster);
    cluster.crash_node(get_members(&cluster)[1]);
    let call = cluster.submit_to_lane(LANE);
    assert!(cluster.wait_until_delivered(call, 2 * TIMEOUT) > DELIVERY_TIME_MAX);
    assert_eq!(cluster.get_coverage().get_count(RareState::BacklogDeferred), 0);
    assert_recovery(&mut cluster);
}
