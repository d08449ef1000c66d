//! Postings commit on two of three members. One of the two loses them, and the other is isolated.

use std::time::{Duration, Instant};

use lanecast_protocol::ProxyScope;
use lanecast_testbed::cluster::{LocalCluster, RestoreMode};

use crate::scenario::*;
use crate::support::*;

/// Several times the wait for recovery peers plus the longest election delay.
const OBSERVATION_DURATION: Duration = Duration::from_secs(5);
const OBSERVATION_INTERVAL: Duration = Duration::from_millis(20);

async fn lose_one_copy_and_isolate_the_other(lose_disk: impl FnOnce(&mut LocalCluster, &str)) {
    let (holder, faulty_node, stopped_node) = (EAST, CENTRAL, WEST);
    let mut scenario = Scenario::start(|options| options.proxy_scope = ProxyScope::All).await;
    let load = scenario.start_load().await;
    scenario.back_up_node(faulty_node).unwrap();
    scenario.kill_node(stopped_node).unwrap();
    load.wait_for_acknowledgements(3 * PROGRESS_COUNT).await;

    scenario.set_isolation(holder, true);
    lose_disk(&mut scenario, faulty_node);
    let isolated_at = Instant::now();
    scenario.restart_node(faulty_node).unwrap();
    scenario.restart_node(stopped_node).unwrap();
    for name in [faulty_node, stopped_node] {
        let is_running = async || !scenario.fetch_members(name).await.is_empty();
        wait_until(&format!("{name} answers"), is_running).await;
    }
    let observation_end = Instant::now() + OBSERVATION_DURATION;
    while Instant::now() < observation_end {
        for name in [faulty_node, stopped_node] {
            let members = scenario.fetch_members(name).await;
            let leader = members.iter().find(|member| member.is_admitting);
            assert_eq!(leader, None, "{name} leads without the committed entries");
        }
        tokio::time::sleep(OBSERVATION_INTERVAL).await;
    }
    let healed_at = Instant::now();
    scenario.set_isolation(holder, false);

    let calls = scenario.finish_load(load).await;
    let mut later_calls = calls.iter().filter(|call| call.submitted_at > isolated_at);
    let early_answer = later_calls.find(|call| call.answered_at < healed_at);
    assert!(early_answer.is_none(), "{early_answer:?} was answered without a majority");
    scenario.verify_history().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn empty_disk_elects_nobody_until_the_other_holder_returns() {
    lose_one_copy_and_isolate_the_other(|cluster, name| cluster.wipe_node(name).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn copy_of_an_old_disk_elects_nobody_until_the_other_holder_returns() {
    lose_one_copy_and_isolate_the_other(|cluster, name| {
        cluster.restore_node(name, RestoreMode::Copy).unwrap();
    })
    .await;
}

/// The directory looks intact, but contradicts its proof.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn disk_rolled_back_in_place_elects_nobody_until_the_other_holder_returns() {
    lose_one_copy_and_isolate_the_other(|cluster, name| {
        cluster.restore_node(name, RestoreMode::InPlace).unwrap();
    })
    .await;
}

/// The directory looks intact, and its proof is gone.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn disk_rolled_back_with_a_reboot_elects_nobody_until_the_other_holder_returns() {
    lose_one_copy_and_isolate_the_other(|cluster, name| {
        cluster.reboot_machines(&[name]).unwrap();
        cluster.restore_node(name, RestoreMode::InPlace).unwrap();
    })
    .await;
}
