//! A lane node whose host withholds CPU time in stops that are too short for a failover.

use std::time::Duration;

use lanecast_protocol::MemberStatus;
use lanecast_testbed::workload::Topology;
use tokio::time::sleep;

use crate::support::*;

/// Enough for each gateway to hold the statuses of some sessions for their results.
const BANK_COUNT: u32 = 36;

/// Starts a cluster with two replicas per region, and a load of all banks.
async fn start_loaded_cluster(lane_node_count: usize, member_count: usize) -> (TestCluster, Load) {
    let topology = Topology { lane_count: 6, lane_node_count, member_count, ..Topology::default() };
    let cluster = TestCluster::start_with_options(|options| {
        (options.topology, options.bank_count) = (Some(topology), BANK_COUNT);
    })
    .await;
    let options = LoadOptions { banks: (1..=BANK_COUNT).collect(), ..LoadOptions::default() };
    let load = Load::start(&cluster, "load", options);
    load.wait_for_acknowledgements(1000).await;
    (cluster, load)
}

/// Stops the node `name` for 20 of every 30 ms, until `condition` holds for its member of lane 0. Returns that member.
async fn stutter_until(
    cluster: &TestCluster,
    name: &str,
    description: &str,
    condition: impl Fn(&MemberStatus) -> bool,
) -> MemberStatus {
    let stutter = async {
        loop {
            cluster.pause_node(name).unwrap();
            sleep(Duration::from_millis(20)).await;
            cluster.resume_node(name).unwrap();
            sleep(Duration::from_millis(10)).await;
        }
    };
    let mut member = None;
    let wait = wait_until(description, async || {
        member = cluster.fetch_members(name).await.into_iter().next();
        member.as_ref().is_some_and(&condition)
    });
    tokio::select! {
        () = stutter => {}
        () = wait => {}
    }
    cluster.resume_node(name).unwrap();
    member.unwrap()
}

/// Kills and restarts the node `name`, and checks every answer of `load`.
async fn assert_recovery_from_kill(mut cluster: TestCluster, load: Load, name: &str) {
    cluster.kill_node(name).unwrap();
    load.wait_for_acknowledgements(3000).await;
    cluster.restart_node(name).unwrap();
    cluster.wait_until_rejoined(name).await;
    let calls = load.finish_calls().await;
    assert_all_acknowledged(&calls);
    assert!(calls.iter().all(|call| call.result.is_some()));
    assert_prompt_answers(&calls);
    cluster.verify_order(&calls).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn leader_that_closes_rounds_ahead_is_killed() {
    let (cluster, load) = start_loaded_cluster(3, 3).await;
    let leader = cluster.get_config().lanes[0].members[0];
    let name = cluster.get_node_name(leader);
    stutter_until(&cluster, &name, "the leader closes rounds ahead", |member| {
        // On a busy machine, a stop can last until a failover.
        member.measurements.lookahead_us > 0 || member.leader != Some(leader)
    })
    .await;
    assert_recovery_from_kill(cluster, load, &name).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn successor_of_a_leader_with_short_stops_is_killed() {
    let (cluster, load) = start_loaded_cluster(6, 5).await;
    let leader = cluster.get_config().lanes[0].members[0];
    let name = cluster.get_node_name(leader);
    let member = stutter_until(&cluster, &name, "another member leads", |member| {
        member.leader.is_some_and(|node| node != leader)
    })
    .await;
    let successor = cluster.get_node_name(member.leader.unwrap());
    eprintln!("successor={successor}");
    assert_recovery_from_kill(cluster, load, &successor).await;
}
