//! The shortest scenario for each bug that random runs have found.

use std::time::Duration;

use lanecast_client_core::ClientOptions;
use lanecast_protocol::{
    ClientId, GatewayMessage, HistoryPolicy, LaneId, NodeId, NodeMessage, Position, Refusal,
    RetentionConfig, Role, Settings, SubmitStatus,
};
use lanecast_replica_core::SnapshotOptions;
use lanecast_simulator::{ClientSetup, Cluster, Delivery, Load, NetworkFaults, Topology};

const LANE: LaneId = LaneId(0);
const TIMEOUT: Duration = Duration::from_secs(5);

#[test]
fn two_rejoining_members_leave_four_voters() {
    let topology =
        Topology { lane_count: 1, member_count: 5, lane_node_count: 5, ..Topology::default() };
    let mut cluster = Cluster::start(topology, 1);
    let members = cluster.list_members(LANE);
    let (leader, first, second) = (members[0], members[3], members[4]);
    let count_voters = |cluster: &Cluster| {
        cluster.find_member(leader, LANE).expect("the leader runs").get_log().get_voters().len()
    };
    cluster.wipe_disk(first);
    cluster.wipe_disk(second);
    cluster.start_node(second);
    cluster.wait_until(TIMEOUT, "the second is removed", |cluster| count_voters(cluster) == 4);
    // The removal cannot commit until the first has caught up too, and that one is promoted first.
    cluster.pause_node(members[1]);
    cluster.start_node(first);
    cluster.run_for(Duration::from_millis(300));
    cluster.resume_node(members[1]);

    cluster.wait_until(TIMEOUT, "both are voters", |cluster| {
        assert!(count_voters(cluster) >= 4, "{cluster}");
        cluster.is_full_voter(first) && cluster.is_full_voter(second)
    });
}

#[test]
fn duplicate_of_refused_request_is_not_admitted() {
    // All refusals must arrive before a successor takes over, which makes the client resend.
    let settings = Settings { failure_timeout_ms: 40, ..Settings::default() };
    let mut cluster =
        Cluster::start(Topology { lane_count: 1, settings, ..Topology::default() }, 1);
    let (leader, gateway) = (cluster.get_leader(LANE), NodeId(2));
    let options = ClientOptions { retry_refusals: false, ..ClientOptions::default() };
    let client =
        cluster.add_client(ClientSetup { client_id: ClientId(1), gateway: Some(gateway), options });
    cluster.run_for(Duration::from_millis(200));
    // The gateway keeps forwarding to the restarted leader, which refuses until it leads again.
    let filter = cluster.add_filter(|envelope| match envelope.message {
        NodeMessage::Gateway(GatewayMessage::Leaderships { .. }) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.restart_node(leader);
    cluster.set_network_faults(NetworkFaults {
        duplication_ratio: 1.0,
        reordering_delay_max: Duration::from_secs(10),
        ..NetworkFaults::default()
    });
    let calls: Vec<_> = (0..20)
        .map(|_| {
            cluster.run_for(Duration::from_millis(2));
            cluster.submit_transfer(client, LANE)
        })
        .collect();
    cluster.run_for(Duration::from_millis(10));
    cluster.set_network_faults(NetworkFaults::default());
    cluster.remove_filter(filter);
    cluster.run_for(Duration::from_secs(11));

    assert_eq!(cluster.get_leader(LANE), leader);
    for call in calls {
        assert_eq!(
            cluster.get_call(call).status,
            Some(SubmitStatus::Refused(Refusal::Unavailable))
        );
        assert_eq!(cluster.find_position(call), None);
    }
}

#[test]
fn client_replaces_half_open_connection() {
    let mut cluster = Cluster::start(Topology { gateway_count: 2, ..Topology::default() }, 1);
    let (first_gateway, second_gateway) = (NodeId(7), NodeId(8));
    // The kernel acknowledges the client's frames, so nothing is left to retransmit after the restart.
    cluster.pause_node(first_gateway);
    let call = cluster.submit_to_lane(LANE);
    cluster.wait_for_result(call, TIMEOUT);
    cluster.cut_power(first_gateway);
    cluster.start_node(first_gateway);

    cluster.pause_node(second_gateway);
    let call = cluster.submit_to_lane(LANE);
    cluster.wait_until_delivered(call, Duration::from_secs(2));
}

#[test]
fn gateway_does_not_wait_for_discarded_slot() {
    let mut cluster = Cluster::start(Topology { gateway_count: 2, ..Topology::default() }, 1);
    let filter = cluster.add_filter(|envelope| match envelope.message {
        NodeMessage::Gateway(GatewayMessage::Summary(_)) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    // Each lane records an order point after a batch, so the low watermark passes the first batch.
    let call = cluster.submit_to_lane(LANE);
    cluster.run_for(Duration::from_millis(100));
    for lane in cluster.list_lanes() {
        cluster.submit_to_lane(lane);
    }
    cluster.run_for(Duration::from_millis(500));
    cluster.remove_filter(filter);

    let status = cluster.wait_for_status(call, Duration::from_millis(600));
    assert!(matches!(status, SubmitStatus::Duplicate(_)), "status={status:?}");
}

#[test]
fn restored_replica_whose_cursor_is_trimmed_rejects_its_snapshot_before_it_serves() {
    let retention = RetentionConfig {
        history: HistoryPolicy::Discard,
        log_retention_s: 0.0,
        snapshot_interval_s: 0.2,
        checkpoint_interval_s: 0.1,
        ..RetentionConfig::default()
    };
    let topology =
        Topology { lane_count: 1, retention, wal_segment_bytes: 16384, ..Topology::default() };
    let mut cluster = Cluster::start(topology, 1);
    let replica = cluster.list_nodes_with_role(Role::Replica)[0];
    cluster.submit_to_lane(LANE);
    cluster.wait_until_converged(TIMEOUT);
    let end = Position(cluster.get_order().len() as u64);
    cluster.wait_until(TIMEOUT, "a snapshot covers the posting", |cluster| {
        let latest = cluster.get_snapshot_status(replica).latest;
        latest.is_some_and(|point| point.position == end)
    });
    let backup = cluster.back_up_cluster();
    cluster.restore_cluster(backup);
    cluster.heal_all();
    cluster.crash_node(replica);
    cluster.start_load(Load::default());
    cluster.run_for(Duration::from_secs(4));
    cluster.stop_load();

    cluster.start_node(replica);
    assert_eq!(cluster.get_applied_position(replica), end);
    cluster.wait_until(2 * TIMEOUT, "the snapshot is rejected", |cluster| {
        let is_rejected = cluster.get_applied_position(replica) < end;
        assert!(is_rejected || cluster.find_replica(replica).expect("it runs").is_suspended());
        is_rejected
    });
    cluster.wait_until_converged(TIMEOUT);
}

/// Applies `stop_node` to a client's only gateway while the client holds a call that was refused
/// during a stall. The call must be delivered within 2 s once the cluster has recovered.
fn check_held_call_resumes(stop_node: fn(&mut Cluster, NodeId)) {
    let topology = Topology { lane_count: 1, gateway_count: 1, ..Topology::default() };
    let mut cluster = Cluster::start(topology, 1);
    let gateway = cluster.list_nodes_with_role(Role::Gateway)[0];
    cluster.list_members(LANE)[1..].iter().for_each(|&node| cluster.pause_node(node));
    let call = cluster.submit_to_lane(LANE);
    cluster.run_for(Duration::from_secs(3));
    stop_node(&mut cluster, gateway);
    cluster.heal_all();

    cluster.wait_until(TIMEOUT, "the cluster recovers", Cluster::is_converged);
    cluster.wait_until_delivered(call, Duration::from_secs(2));
}

#[test]
fn held_call_resumes_after_a_crash_of_the_only_gateway() {
    check_held_call_resumes(Cluster::crash_node);
}

#[test]
fn held_call_resumes_after_a_power_loss_of_the_only_gateway() {
    check_held_call_resumes(Cluster::cut_power);
}

/// See `journal/bugs/seed-300553-resumes-late.md`.
#[test]
fn restarted_replica_does_not_wait_for_a_donor_whose_last_snapshot_failed() {
    let (rtt_ms, disk_latency) = ([2, 4, 5], Duration::from_millis(16));
    let mut topology = Topology { rtt_ms, disk_latency, ..Topology::default() };
    topology.retention.snapshot_interval_s = 8.0;
    topology.settings.log_cache_mib = 0;
    topology.snapshots = SnapshotOptions { chunk_bytes: 3, replay_bytes_min: 0 };
    let mut cluster = Cluster::start(topology, 1);
    // Each donor needs a peer that confirms its snapshots.
    let replicas = cluster.list_nodes_with_role(Role::Replica);
    let (replica, donors) = (replicas[0], &replicas[1..]);
    cluster.crash_node(replica);
    cluster.start_load(Load { rate: 50.0, memo_bytes_max: 2000, ..Load::default() });
    cluster.wait_until(2 * TIMEOUT, "the snapshot begins", |cluster| {
        donors.iter().any(|&donor| !cluster.list_snapshot_files(donor).is_empty())
    });
    donors.iter().for_each(|&donor| cluster.exhaust_disk(donor));
    cluster.run_for(Duration::from_millis(100));
    for &donor in donors {
        cluster.heal_disk(donor);
        assert_eq!(cluster.get_snapshot_status(donor).latest, None);
    }

    cluster.start_node(replica);
    let call = cluster.submit_to_lane(LANE);
    cluster.wait_until(Duration::from_secs(2), "delivery resumes (P4)", |cluster| {
        cluster.is_delivered(call)
    });
}

/// The latest log may be that of the former member, and its voters may be a joint configuration.
#[test]
fn backup_from_any_time_of_a_move_is_restored() {
    for delay_ms in (0..1200).step_by(40) {
        let mut cluster =
            Cluster::start(Topology { lane_count: 1, ..Topology::default() }, delay_ms);
        cluster.submit_to_lane(LANE);
        cluster.wait_until_converged(TIMEOUT);
        let (from, region) =
            (cluster.list_members(LANE)[0], cluster.get_config().regions[0].clone());
        let to = cluster.add_node(&region, &[Role::Lane]);
        cluster.move_member(LANE, from, to);
        cluster.distribute_config();
        cluster.start_node(to);
        cluster.run_for(Duration::from_millis(delay_ms));
        let (backup, order) = (cluster.back_up_cluster(), cluster.get_order().to_vec());
        cluster.restore_cluster(backup);
        cluster.heal_all();
        cluster.wait_until(TIMEOUT, "the move commits", Cluster::are_moves_complete);
        cluster.submit_to_lane(LANE);
        cluster.wait_until_converged(TIMEOUT);
        assert!(cluster.get_order().len() > order.len() && cluster.get_order().starts_with(&order));
    }
}
