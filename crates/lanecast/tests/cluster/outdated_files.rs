//! The cluster file returns to an older copy, in the operator's directory and on the nodes.

use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use lanecast_protocol::{ClientId, ClusterConfig, Endpoint, Role};
use lanecast_setup::{Authority, Holder};
use lanecast_transport::{ConnectError, Connector};

use crate::support::*;

fn replace_file(path: &Path, contents: &[u8]) {
    fs::write(path.with_extension("new"), contents).unwrap();
    fs::rename(path.with_extension("new"), path).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_older_file_undoes_no_revocation_and_no_suspension() {
    let mut cluster = TestCluster::start().await;
    let path = cluster.get_directory().get_config_path();
    let older_contents = fs::read(&path).unwrap();
    cluster.run_operation("certificate revoke --client bank-1").await;
    cluster.run_operation("client suspend bank-2").await;
    cluster.run_operation("node wait").await;

    replace_file(&path, &older_contents);
    cluster.kill_node("lane-east-1").unwrap();
    cluster.restart_node("lane-east-1").unwrap();
    cluster.wait_until_rejoined("lane-east-1").await;
    let endpoint = Endpoint { node: cluster.get_node_id("lane-east-1"), role: Role::Gateway };
    let [revoked, suspended] = [1, 2].map(|bank| {
        Connector::new(cluster.get_config().clone(), &cluster.load_credentials(bank)).unwrap()
    });
    assert!(matches!(revoked.connect(endpoint).await, Err(ConnectError::Revoked(_))));
    assert!(matches!(suspended.connect(endpoint).await, Err(ConnectError::Suspended(_))));

    cluster.kill_node("lane-west-1").unwrap();
    for arguments in [
        "client suspend bank-3",
        "client enrol acme --region east",
        "certificate rotate --all-clients",
        "node replace lane-west-1 --address localhost:1 --metrics-address localhost:2",
        "node drain lane-east-1",
    ] {
        cluster.assert_refused_operation(arguments, "with adopted-cluster.toml from").await;
    }
    cluster.restart_node("lane-west-1").unwrap();
    let data_path = cluster.get_directory().get_node_data_path("lane-east-1");
    replace_file(&path, &fs::read(data_path.join("adopted-cluster.toml")).unwrap());
    cluster.run_operation("client resume bank-2").await;
    cluster.run_operation("node wait").await;
    assert!(suspended.connect(endpoint).await.is_ok());

    // A node that would forget a revision at its next start is not up to date.
    fs::create_dir(data_path.join("adopted-cluster.tmp")).unwrap();
    run_command(&mut cluster.build_command("client suspend bank-3 --timeout 1"), 1).await;
    wait_until("the failed write is reported", async || {
        let (_, message) =
            run_command(&mut cluster.build_command("node wait --timeout 1"), 1).await;
        message.contains("lane-east-1: has not stored its cluster file")
    })
    .await;
    fs::remove_dir(data_path.join("adopted-cluster.tmp")).unwrap();
    cluster.run_operation("node wait").await;
    cluster.wait_until_rejoined("lane-west-1").await;
    let calls = cluster.submit_postings(build_transfers(2, "resumed", 10)).await;
    assert_all_acknowledged(&calls);
    cluster.verify_order(&calls).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn emptied_node_with_an_older_file_never_accepts_a_revoked_or_suspended_client() {
    let (mut cluster, name) = (TestCluster::start().await, "lane-east-1");
    let path = cluster.get_directory().get_config_path();
    let older_contents = fs::read(&path).unwrap();
    cluster.run_operation("certificate revoke --client bank-1").await;
    cluster.run_operation("client suspend bank-2").await;
    cluster.run_operation("node wait").await;
    let current_contents = fs::read(&path).unwrap();
    let endpoint = Endpoint { node: cluster.get_node_id(name), role: Role::Gateway };
    let [revoked, suspended] = [1, 2].map(|bank| {
        Connector::new(cluster.get_config().clone(), &cluster.load_credentials(bank)).unwrap()
    });
    let dial_clients = async || {
        let errors = [revoked.connect(endpoint).await, suspended.connect(endpoint).await];
        errors.map(|result| result.err().expect("the client was accepted"))
    };
    let wait_until_refused = async || {
        wait_until("both clients are refused with their cause", async || {
            matches!(dial_clients().await, [ConnectError::Revoked(_), ConnectError::Suspended(_)])
        })
        .await
    };

    replace_file(&path, &older_contents);
    cluster.wipe_node(name).unwrap();
    let mut peers = Vec::from_iter(cluster.get_config().nodes.iter().map(|node| node.name.clone()));
    peers.retain(|peer| peer != name);
    peers.iter().for_each(|peer| cluster.pause_node(peer).unwrap());
    cluster.restart_node(name).unwrap();
    wait_until("the node listens", async || {
        matches!(dial_clients().await[0], ConnectError::Busy(_))
    })
    .await;
    peers.iter().for_each(|peer| cluster.resume_node(peer).unwrap());
    wait_until_refused().await;
    cluster.wait_until_rejoined(name).await;

    // It has stored what it has learned, and needs no peer for that again.
    let stored_path = cluster.get_directory().get_node_data_path(name).join("adopted-cluster.toml");
    wait_until("the file is stored", async || stored_path.exists()).await;
    cluster.kill_node(name).unwrap();
    peers.iter().for_each(|peer| cluster.pause_node(peer).unwrap());
    cluster.restart_node(name).unwrap();
    wait_until_refused().await;
    peers.iter().for_each(|peer| cluster.resume_node(peer).unwrap());
    replace_file(&path, &current_contents);
    cluster.run_operation("node wait").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn expired_certificate_of_the_operator_does_not_skip_the_check_of_the_directory() {
    let cluster = TestCluster::start().await;
    let (directory, config) = (cluster.get_directory(), cluster.get_config());
    let older_contents = fs::read(directory.get_config_path()).unwrap();
    cluster.run_operation("certificate revoke --client bank-1").await;
    cluster.run_operation("node wait").await;
    replace_file(&directory.get_config_path(), &older_contents);
    let identity = cluster.load_credentials(OPERATOR).get_identity().clone();
    let holder = Holder::Client { name: "operator".to_owned(), identity, signing_request: None };
    let expiry = SystemTime::now() - Duration::from_hours(48);
    let authority = Authority::load(directory, config.cluster_id).unwrap();
    authority.issue_credentials(&[holder], expiry).unwrap();

    // It would give the revoked bank a new certificate.
    let arguments = "certificate rotate --all-clients";
    cluster.assert_refused_operation(arguments, "rotate --client operator").await;
    cluster.run_operation("certificate rotate --client operator").await;
    cluster.assert_refused_operation(arguments, "this directory is outdated").await;
}

/// Suspends banks 1 and 2 and resumes them, both as version 0.2.0 does. Only `suspending_names` run meanwhile, so
/// the others start with the last file, as if they had adopted it under that version.
async fn start_cluster_with_unrecorded_resumptions(suspending_names: &[&str]) -> TestCluster {
    let mut cluster = TestCluster::start().await;
    let path = cluster.get_directory().get_config_path();
    let mut config = ClusterConfig::from_toml(&fs::read_to_string(&path).unwrap()).unwrap();
    let mut names = Vec::from_iter(config.nodes.iter().map(|node| node.name.clone()));
    names.retain(|name| !suspending_names.contains(&name.as_str()));
    cluster.kill_nodes(&names).unwrap();
    config.access.suspended_clients.extend([1, 2].map(ClientId));
    config.revision += 1;
    replace_file(&path, config.to_toml().as_bytes());
    for name in suspending_names {
        let path = cluster.get_directory().get_node_data_path(name).join("adopted-cluster.toml");
        wait_until("the file is stored", async || path.exists()).await;
    }
    config.access.suspended_clients.clear();
    config.revision += 1;
    replace_file(&path, config.to_toml().as_bytes());
    names.iter().for_each(|name| cluster.restart_node(name).unwrap());
    cluster.wait_until_ready().await.unwrap();
    cluster
}

const NODE_NAMES: [&str; 6] = [
    "lane-east-1",
    "lane-central-1",
    "lane-west-1",
    "replica-east-1",
    "replica-central-1",
    "replica-west-1",
];

async fn is_suspended_on_first_node(cluster: &TestCluster, bank: u32) -> bool {
    let endpoint = Endpoint { node: cluster.get_node_id(NODE_NAMES[0]), role: Role::Gateway };
    let connector = Connector::new(cluster.get_config().clone(), &cluster.load_credentials(bank));
    match connector.unwrap().connect(endpoint).await {
        Err(ConnectError::Suspended(_)) => true,
        result => result.map(|_| false).unwrap(),
    }
}

/// Most nodes decide. If all have the suspension, the file may be an old copy with a raised revision.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resumption_without_a_record_blocks_no_later_change() {
    for (suspending_count, expected) in [(1, false), (6, true)] {
        let cluster =
            start_cluster_with_unrecorded_resumptions(&NODE_NAMES[..suspending_count]).await;
        assert!(is_suspended_on_first_node(&cluster, 1).await);
        cluster.run_operation("certificate revoke --client bank-3").await;
        cluster.run_operation("node wait").await;
        for bank in [1, 2] {
            assert_eq!(is_suspended_on_first_node(&cluster, bank).await, expected);
        }
    }
}

/// Neither state has most of the nodes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeated_resume_ends_a_suspension_that_was_removed_without_a_record() {
    let cluster = start_cluster_with_unrecorded_resumptions(&NODE_NAMES[..3]).await;
    for arguments in ["certificate revoke --client bank-3", "client suspend bank-3"] {
        cluster.assert_refused_operation(arguments, "repeat `lanecast client resume`").await;
    }
    cluster.run_operation("client resume bank-1").await;
    run_command(&mut cluster.build_command("node wait --timeout 1"), 1).await;
    assert!(is_suspended_on_first_node(&cluster, 2).await);
    cluster.run_operation("client resume bank-2").await;
    cluster.run_operation("certificate revoke --client bank-3").await;
    cluster.run_operation("node wait").await;
    for bank in [1, 2] {
        assert!(!is_suspended_on_first_node(&cluster, bank).await);
    }
}
