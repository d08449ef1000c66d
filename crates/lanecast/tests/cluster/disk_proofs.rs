//! Restarts and reboots of two members of each lane while the third is away.

use lanecast_testbed::cluster::RestoreMode;

use crate::monitoring::fetch_page;
use crate::support::*;

const NAMES: [&str; 2] = ["lane-east-1", "lane-central-1"];
const ABSENT: &str = "lane-west-1";

async fn submit_transfers(cluster: &TestCluster, prefix: &str) -> Vec<Call> {
    let calls = cluster.submit_postings(build_transfers(1, prefix, 50)).await;
    assert_all_acknowledged(&calls);
    calls
}

async fn reboot_and_require_a_wait(cluster: &mut TestCluster) {
    cluster.reboot_machines(&NAMES).unwrap();
    NAMES.iter().for_each(|name| cluster.restart_node(name).unwrap());
    tokio::join!(
        cluster.wait_until_disk_is_unproven(NAMES[0]),
        cluster.wait_until_disk_is_unproven(NAMES[1])
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reboot_without_a_member_waits_for_its_return_or_for_confirm_disk() {
    let mut cluster = TestCluster::start().await;
    let mut calls = submit_transfers(&cluster, "first").await;
    let mut command = cluster.build_command("node confirm-disk lane-east-1");
    assert!(run_command(&mut command, 2).await.1.contains("waits for no proof"));
    cluster.kill_node(ABSENT).unwrap();
    NAMES.iter().for_each(|name| cluster.restart_node(name).unwrap());
    calls.extend(submit_transfers(&cluster, "restarted").await);

    reboot_and_require_a_wait(&mut cluster).await;
    let status = run_command(&mut cluster.build_command("status"), 1).await.0;
    assert_eq!(status.matches("run `lanecast node confirm-disk`").count(), 2, "{status}");
    let metrics = fetch_page(&cluster, NAMES[0], "/metrics").await.unwrap().1;
    let is_set =
        |line: &str| line.starts_with("lanecast_lane_disk_unproven{") && line.ends_with(" 1.0");
    assert!(metrics.lines().any(is_set), "{metrics}");
    tokio::join!(cluster.confirm_waiting_disk(NAMES[0]), cluster.confirm_waiting_disk(NAMES[1]));
    calls.extend(submit_transfers(&cluster, "confirmed").await);

    reboot_and_require_a_wait(&mut cluster).await;
    cluster.restart_node(ABSENT).unwrap();
    calls.extend(submit_transfers(&cluster, "returned").await);
    cluster.verify_order(&calls).await;
}

/// No running process remembers the node's record count.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disk_that_contradicts_its_proof_cannot_be_confirmed() {
    let mut cluster = TestCluster::start().await;
    cluster.back_up_node(NAMES[0]).unwrap();
    cluster.kill_node(NAMES[1]).unwrap();
    let calls = submit_transfers(&cluster, "later").await;
    let names = Vec::from_iter(cluster.get_config().nodes.iter().map(|node| node.name.clone()));
    cluster.kill_nodes(&names).unwrap();
    cluster.restore_node(NAMES[0], RestoreMode::InPlace).unwrap();
    cluster.restart_node(NAMES[0]).unwrap();
    wait_until("the node finds its disk old", async || {
        cluster.read_log(NAMES[0]).contains("origin=Lost")
    })
    .await;
    let mut command = cluster.build_command("node confirm-disk lane-east-1");
    assert!(run_command(&mut command, 2).await.1.contains("waits for no proof"));
    cluster.restart_all_processes().await;
    cluster.verify_order(&calls).await;
}
