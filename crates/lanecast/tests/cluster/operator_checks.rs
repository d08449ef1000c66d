//! The operator's commands judge what the nodes run with, and all certificates of a holder.

use std::fs;
use std::path::Path;
use std::process::Stdio;

use lanecast_testbed::cluster::PortReservation;
use lanecast_transport::load_cluster_config;

use crate::machines::spawn_node;
use crate::support::*;

async fn rotate_client_that_keeps_its_key(cluster: &TestCluster) {
    let request = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../transport/tests/signing-requests/keytool-ec.pem");
    let key_path = cluster.get_directory().get_client_path("bank-2").join("private-key.pem");
    run_command(cluster.build_command("certificate rotate --client bank-2 --csr").arg(request), 0)
        .await;
    assert!(!key_path.exists());
    let output = cluster.run_operation("certificate rotate --all-clients").await;
    assert!(output.contains("bank-2 keeps its own key") && !key_path.exists(), "{output}");
    assert_eq!(output.matches("keeps its own key").count(), 1, "{output}");
    cluster.run_operation("certificate revoke --client bank-2").await;
    cluster.assert_refused_operation("certificate rotate --client bank-2", "with --csr").await;
}

async fn revoke_latest_certificate(cluster: &TestCluster) {
    let read_state = async || {
        let table = cluster.run_operation("client list").await;
        let row = table.lines().find(|line| line.starts_with("bank-1 ")).unwrap();
        row.split_whitespace().last().unwrap().to_owned()
    };
    let output = cluster.run_operation("certificate rotate --client bank-1").await;
    let serial = output.split(' ').nth(2).unwrap();
    cluster.run_operation(&format!("certificate revoke --serial {serial}")).await;
    assert_eq!(read_state().await, "active");
    let output = cluster.run_operation("certificate revoke --all-clients --superseded").await;
    assert!(output.contains("of bank-1."), "{output}");
    assert_eq!(read_state().await, "revoked");
}

async fn withhold_trust_bundle(cluster: &TestCluster) {
    let path = cluster.get_directory().get_node_credentials_path("lane-east-1").join("ca.pem");
    let old_bundle = fs::read(&path).unwrap();
    cluster.run_operation("authority prepare").await;
    cluster.run_operation("node wait").await;
    fs::write(&path, old_bundle).unwrap();
    wait_until("the node with the old ca.pem is named", async || {
        cluster.run_operation("node list").await.contains("runs with another ca.pem")
    })
    .await;
    run_command(&mut cluster.build_command("node wait --timeout 0.01"), 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn certificate_commands_keep_keys_and_report_what_still_works() {
    let cluster = TestCluster::start().await;
    rotate_client_that_keeps_its_key(&cluster).await;
    revoke_latest_certificate(&cluster).await;
    withhold_trust_bundle(&cluster).await;
}

/// The nodes share `cluster.toml`, so they get no change of this copy.
fn copy_cluster_file(cluster: &TestCluster) -> String {
    let path = cluster.get_directory().get_config_path();
    fs::copy(&path, path.with_file_name("uncopied.toml")).unwrap();
    format!("--cluster {}", path.with_file_name("uncopied.toml").display())
}

async fn reverse_move_without_copy(cluster: &TestCluster, address: &str) {
    cluster
        .run_operation(&format!("node add spare --region west --roles lane --address {address}"))
        .await;
    cluster.run_operation("lane move --from lane-west-1 --to spare --force --no-wait").await;
    let flag = copy_cluster_file(cluster);
    let reversal = format!("lane move --from spare --to lane-west-1 --force --timeout 0.01 {flag}");
    run_command(&mut cluster.build_command(&reversal), 1).await;
    cluster
        .assert_refused_operation(&format!("node remove spare {flag}"), "nothing was changed")
        .await;
    cluster.run_operation("lane move --from spare --to lane-west-1 --force").await;
    cluster.run_operation("node remove spare").await;
}

async fn remove_replicas(cluster: &TestCluster, address: &str) {
    cluster
        .run_operation(&format!("node add new --region west --roles replica --address {address}"))
        .await;
    cluster.run_operation("node remove replica-west-1").await;
    cluster.run_operation("node remove replica-central-1").await;
    cluster.assert_refused_operation("node remove replica-east-1", "may be the last replica").await;
    let _process = spawn_node(cluster, "new", "--name new");
    wait_until("the new replica has the state", async || {
        cluster.build_command("node remove replica-east-1").output().await.unwrap().status.success()
    })
    .await;
}

async fn replace_machine_twice(cluster: &mut TestCluster) {
    cluster.kill_node("lane-west-1").unwrap();
    let (flag, path) = (copy_cluster_file(cluster), cluster.get_directory().get_config_path());
    let copy_path = path.with_file_name("uncopied.toml");
    let mut processes = Vec::new();
    for address in ["localhost:1", "localhost:2"] {
        let arguments = format!(
            "node replace lane-west-1 --address {address} --metrics-address localhost:3 {flag}"
        );
        processes.push(
            cluster
                .build_command(&arguments)
                .stdout(Stdio::null())
                .stderr(Stdio::null())
                .spawn()
                .unwrap(),
        );
        wait_until("the command has written its revision", async || {
            load_cluster_config(&copy_path)
                .unwrap()
                .nodes
                .iter()
                .any(|node| node.address == address)
        })
        .await;
    }
    let output = cluster.run_operation(&format!("certificate rotate --all-nodes {flag}")).await;
    assert!(!output.contains("lane-west-1"), "{output}");
    fs::copy(&copy_path, path.with_extension("new")).unwrap();
    fs::rename(path.with_extension("new"), &path).unwrap();
    for (mut process, expected_code) in processes.into_iter().zip([2, 0]) {
        let status = tokio::time::timeout(WAIT_TIMEOUT, process.wait()).await.unwrap().unwrap();
        assert_eq!(status.code(), Some(expected_code));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_commands_wait_for_what_the_nodes_run_with() {
    let mut cluster = TestCluster::start().await;
    let (_ports, addresses) = PortReservation::allocate(2).unwrap();
    reverse_move_without_copy(&cluster, &addresses[0]).await;
    remove_replicas(&cluster, &addresses[1]).await;
    replace_machine_twice(&mut cluster).await;
}
