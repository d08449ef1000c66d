//! The operator's commands judge what the nodes run with, and all certificates of a holder.

use std::fs;
use std::path::Path;
use std::process::Stdio;

use lanecast_protocol::{Endpoint, Role};
use lanecast_testbed::cluster::PortReservation;
use lanecast_testbed::workload::Topology;
use lanecast_transport::{Connector, load_cluster_config};
use tokio::process::Command;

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
    let active_credentials = cluster.load_credentials(1);
    let output = cluster.run_operation("certificate rotate --client bank-1").await;
    let arguments = format!("certificate revoke --serial {}", output.split(' ').nth(2).unwrap());
    cluster.assert_refused_operation(&format!("{arguments} --superseded"), "not superseded").await;
    cluster.run_operation(&arguments).await;
    assert_eq!(read_state().await, "active");

    // Of the bank's three certificates, the first is superseded, and the second is its only valid one.
    let output = cluster.run_operation("certificate revoke --all-clients --superseded").await;
    assert_eq!(output.matches("of bank-1.").count(), 1, "{output}");
    assert_eq!(read_state().await, "active");
    cluster.run_operation("node wait").await;
    let connector = Connector::new(cluster.get_config().clone(), &active_credentials).unwrap();
    let endpoint = Endpoint { node: cluster.get_node_id("lane-east-1"), role: Role::Gateway };
    connector.connect(endpoint).await.unwrap();
    cluster.run_operation("certificate revoke --client bank-1").await;
    assert_eq!(read_state().await, "revoked");
}

/// The node never gets the later certificate, because this copy of the directory issues it.
async fn revoke_undelivered_node_certificate(cluster: &TestCluster) {
    let (path, copy) = (cluster.get_directory().get_path(), tempfile::tempdir().unwrap());
    let mut command = Command::new("cp");
    command.current_dir(path).args(["-r", "cluster.toml", "issued-certificates.pem", "authority"]);
    run_command(command.arg(copy.path()), 0).await;
    let flag = format!("--cluster {}", copy.path().join("cluster.toml").display());
    let output =
        cluster.run_operation(&format!("certificate rotate --node replica-east-1 {flag}")).await;
    let registry_name = "issued-certificates.pem";
    fs::copy(copy.path().join(registry_name), path.join(registry_name)).unwrap();
    let serial = output.split(' ').nth(2).unwrap();
    cluster.run_operation(&format!("certificate revoke --serial {serial}")).await;
    cluster.run_operation("node wait --timeout 20").await;
    let output = cluster.run_operation("certificate revoke --all-nodes --superseded").await;
    assert!(output.contains("is unchanged"), "{output}");
}

/// Restores the files that a rotation has not yet replaced at each point at which it can be killed.
async fn interrupt_rotation(cluster: &TestCluster) {
    let path = cluster.get_directory().get_client_path("bank-3");
    for names in [&["certificate.pem", "private-key.pem"][..], &["certificate.pem"]] {
        let contents = Vec::from_iter(names.iter().map(|name| fs::read(path.join(name)).unwrap()));
        cluster.run_operation("certificate rotate --client bank-3").await;
        for (name, contents) in names.iter().zip(contents) {
            fs::write(path.join(name), contents).unwrap();
        }
        let revocation = "certificate revoke --all-clients --superseded";
        cluster.assert_refused_operation(revocation, "rotate it again").await;
        let output = cluster.run_operation("certificate rotate --client bank-3").await;
        assert!(!output.contains("keeps its own key"), "{output}");
        cluster.run_operation(revocation).await;
        cluster.open_reader(3).fetch_head_position().await.unwrap();
    }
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
    revoke_undelivered_node_certificate(&cluster).await;
    interrupt_rotation(&cluster).await;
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
    cluster.assert_refused_operation("node remove replica-west-1", "new: does not answer").await;
    cluster.run_operation("node remove replica-west-1 --reduce-redundancy").await;
    cluster
        .assert_refused_operation("node remove replica-central-1", "fewer than 3 replicas")
        .await;
    cluster.run_operation("node remove replica-central-1 --reduce-redundancy").await;
    cluster.assert_refused_operation("node remove replica-east-1", "may be the last replica").await;
    let _process = spawn_node(cluster, "new", "--name new");
    wait_until("the new replica has the state, but no statements", async || {
        let (_, message) =
            run_command(&mut cluster.build_command("node remove replica-east-1"), 2).await;
        message.contains("no other replica has statements = true")
    })
    .await;
    cluster.run_operation("node remove new").await;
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
    let rotation = format!("certificate rotate --node lane-west-1 {flag}");
    cluster.assert_refused_operation(&rotation, "has not finished").await;
    fs::copy(&copy_path, path.with_extension("new")).unwrap();
    fs::rename(path.with_extension("new"), &path).unwrap();
    for (mut process, expected_code) in processes.into_iter().zip([2, 0]) {
        let status = tokio::time::timeout(WAIT_TIMEOUT, process.wait()).await.unwrap().unwrap();
        assert_eq!(status.code(), Some(expected_code));
    }
    cluster.run_operation(&rotation).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_commands_wait_for_what_the_nodes_run_with() {
    let mut cluster = TestCluster::start().await;
    let (_ports, addresses) = PortReservation::allocate(2).unwrap();
    reverse_move_without_copy(&cluster, &addresses[0]).await;
    remove_replicas(&cluster, &addresses[1]).await;
    replace_machine_twice(&mut cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_member_of_a_lane_is_replaced_only_with_its_disk() {
    let topology = Topology { member_count: 1, ..Topology::build_small() };
    let mut cluster = TestCluster::start_with_topology(topology).await;
    let (_ports, addresses) = PortReservation::allocate(2).unwrap();
    cluster.kill_node("lane-west-1").unwrap();
    let arguments = format!(
        "node replace lane-west-1 --address {} --metrics-address {}",
        addresses[0], addresses[1]
    );
    cluster.assert_refused_operation(&arguments, "is the only member of a lane").await;
    assert_eq!(load_cluster_config(cluster.get_directory().get_config_path()).unwrap().revision, 0);
    let output = cluster.run_operation(&format!("{arguments} --same-disk")).await;
    assert!(output.contains("with its old data directory"), "{output}");
    let _process = spawn_node(&cluster, "moved", "--name lane-west-1");
    assert_all_acknowledged(&cluster.submit_postings(build_transfers(1, "moved", 10)).await);
}

#[tokio::test]
async fn removal_leaves_aggregators_and_gateways_in_two_regions() {
    let files = tempfile::tempdir().unwrap();
    let arguments = "init --aggregator-count=4 --gateway-count=2 --bank-count=0 --dir";
    run_command(Command::new(BINARY).args(arguments.split(' ')).arg(files.path()), 0).await;
    // Without the operator's credentials, the commands ask no node.
    fs::remove_dir_all(files.path().join("clients/operator")).unwrap();
    for (arguments, exit_code, expected) in [
        ("gateway-east-1", 2, "gateway-central-1: is the only node with the role gateway"),
        ("aggregator-west-1", 0, ""),
        ("aggregator-central-1", 2, "region east: has all nodes with the role aggregator"),
        ("aggregator-central-1 --force", 0, ""),
        ("aggregator-east-1", 2, "aggregator-east-2: is the only node with the role aggregator"),
    ] {
        let mut command = Command::new(BINARY);
        command.args(["node", "remove"]).args(arguments.split(' '));
        command.arg("--cluster").arg(files.path().join("cluster.toml"));
        let (_, message) = run_command(&mut command, exit_code).await;
        assert!(message.contains(expected), "{message}");
    }
}
