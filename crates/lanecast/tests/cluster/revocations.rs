//! Once a revocation or suspension has succeeded, no node serves the client. No node gets the new cluster file.

use std::fs;

use lanecast_protocol::{ClusterConfig, Endpoint, HistoryPolicy, Request, Role};
use lanecast_transport::{ClientCredentials, ConnectError, Connector};
use tempfile::TempDir;
use tokio::process::Command;

use crate::archive_restore::{archive_whole_order, start_stopped_nodes, wipe_all_nodes};
use crate::support::*;

const REPLICA: &str = "replica-east-1";

/// The operator's directory on another machine.
struct OperatorDirectory(TempDir);

impl OperatorDirectory {
    async fn create(cluster: &TestCluster) -> OperatorDirectory {
        let (copy, mut command) = (TempDir::new().unwrap(), Command::new("cp"));
        command.current_dir(cluster.get_directory().get_path());
        command.args(["-r", "cluster.toml", "issued-certificates.pem", "authority", "clients"]);
        run_command(command.arg(copy.path()), 0).await;
        OperatorDirectory(copy)
    }

    /// Returns the standard error.
    async fn run_operation(
        &self,
        cluster: &TestCluster,
        arguments: &str,
        exit_code: i32,
    ) -> String {
        let mut command = cluster.build_command(arguments);
        command.env("LANECAST_CLUSTER", self.0.path().join("cluster.toml"));
        run_command(&mut command, exit_code).await.1
    }
}

fn create_connector(cluster: &TestCluster, credentials: &ClientCredentials) -> Connector {
    let path = cluster.get_directory().get_config_path();
    let config = ClusterConfig::from_toml(&fs::read_to_string(path).unwrap()).unwrap();
    Connector::new(config.into(), credentials).unwrap()
}

/// Returns the refusal of each role of the node `name`, none of which may accept `connector`.
async fn collect_refusals(
    cluster: &TestCluster,
    connector: &Connector,
    name: &str,
) -> Vec<ConnectError> {
    let (node, mut refusals) = (cluster.get_config().find_node_by_name(name).unwrap(), Vec::new());
    for &role in &node.roles {
        let result = connector.connect(Endpoint { node: node.id, role }).await;
        refusals.push(
            result.err().unwrap_or_else(|| panic!("{role} of {name} has accepted the client")),
        );
    }
    refusals
}

fn is_denial(error: &ConnectError) -> bool {
    matches!(error, ConnectError::Revoked(_) | ConnectError::Suspended(_))
}

async fn wait_until_denied(cluster: &TestCluster, connectors: &[Connector], name: &str) {
    for connector in connectors {
        wait_until(&format!("{name} states why it refuses the client"), async || {
            collect_refusals(cluster, connector, name).await.iter().all(is_denial)
        })
        .await;
    }
}

fn list_node_names(cluster: &TestCluster) -> Vec<String> {
    cluster.get_config().nodes.iter().map(|node| node.name.clone()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_with_the_old_file_refuse_the_client_at_once_after_a_restart_and_when_emptied() {
    let mut cluster = TestCluster::start().await;
    let (operator, names) = (OperatorDirectory::create(&cluster).await, list_node_names(&cluster));
    let connectors = [1, 2].map(|bank| create_connector(&cluster, &cluster.load_credentials(bank)));
    let commands = ["certificate revoke --client bank-1", "client suspend bank-2"];
    for (arguments, connector) in commands.into_iter().zip(&connectors) {
        operator.run_operation(&cluster, arguments, 0).await;
        for name in &names {
            let refusals = collect_refusals(&cluster, connector, name).await;
            assert!(refusals.iter().all(is_denial), "{refusals:?}");
        }
    }

    // Each node has stored the table, and needs no peer for it.
    cluster.kill_nodes(&names).unwrap();
    for name in &names {
        cluster.restart_node(name).unwrap();
        wait_until_denied(&cluster, &connectors, name).await;
        cluster.kill_node(name).unwrap();
    }
    cluster.wipe_node(REPLICA).unwrap();
    names.iter().for_each(|name| cluster.restart_node(name).unwrap());
    wait_until_denied(&cluster, &connectors, REPLICA).await;

    cluster.wait_until_ready().await.unwrap();
    operator.run_operation(&cluster, "client resume bank-2", 0).await;
    assert_all_acknowledged(&cluster.submit_postings(build_transfers(2, "resumed", 10)).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn command_fails_until_a_silent_node_has_answered_or_is_revoked() {
    let mut cluster = TestCluster::start().await;
    let operator = OperatorDirectory::create(&cluster).await;
    let connectors = [1, 2].map(|bank| create_connector(&cluster, &cluster.load_credentials(bank)));
    cluster.pause_node(REPLICA).unwrap();
    let arguments = "certificate revoke --client bank-1";
    let message = operator.run_operation(&cluster, &format!("{arguments} --timeout 1"), 1).await;
    assert!(message.contains(&format!("{REPLICA}: no answer")), "{message}");
    wait_until_denied(&cluster, &connectors[..1], "lane-east-1").await;
    cluster.resume_node(REPLICA).unwrap();
    operator.run_operation(&cluster, arguments, 0).await;
    assert!(collect_refusals(&cluster, &connectors[0], REPLICA).await.iter().all(is_denial));

    cluster.kill_node(REPLICA).unwrap();
    operator.run_operation(&cluster, "client suspend bank-2 --timeout 1", 1).await;
    operator.run_operation(&cluster, &format!("certificate revoke --node {REPLICA}"), 0).await;
    operator.run_operation(&cluster, "client suspend bank-2", 0).await;
}

/// Empties `REPLICA` while its peers are paused. It must answer no read of `connector`, even after a further restart.
async fn check_emptied_replica(cluster: &mut TestCluster, connector: Connector, is_operator: bool) {
    let mut peers = list_node_names(cluster);
    peers.retain(|peer| peer != REPLICA);
    peers.iter().for_each(|peer| cluster.pause_node(peer).unwrap());
    cluster.wipe_node(REPLICA).unwrap();
    let endpoint = Endpoint { node: cluster.get_node_id(REPLICA), role: Role::Replica };
    for _ in 0..2 {
        cluster.kill_node(REPLICA).unwrap();
        cluster.restart_node(REPLICA).unwrap();
        wait_until("the replica listens", async || match connector.connect(endpoint).await {
            Ok((mut reader, mut writer)) => {
                assert!(is_operator, "the replica has accepted the bank");
                writer.queue_message(Request::ReplicaList);
                writer.flush().await.unwrap();
                assert_eq!(reader.read_message().await.ok().flatten(), None);
                true
            }
            Err(error) => matches!(error, ConnectError::Busy(_)),
        })
        .await;
    }
    peers.iter().for_each(|peer| cluster.resume_node(peer).unwrap());
    wait_until("the replica states why it refuses the client", async || {
        connector.connect(endpoint).await.is_err_and(|error| is_denial(&error))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn emptied_node_answers_no_read_with_a_revoked_certificate_of_the_operator() {
    let mut cluster = TestCluster::start().await;
    let operator = OperatorDirectory::create(&cluster).await;
    let connector = create_connector(&cluster, &cluster.load_credentials(OPERATOR));
    operator.run_operation(&cluster, "certificate rotate --client operator", 0).await;
    operator.run_operation(&cluster, "certificate revoke --client operator --superseded", 0).await;
    check_emptied_replica(&mut cluster, connector, true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn emptied_node_of_a_restored_cluster_accepts_no_revoked_client() {
    let mut cluster = TestCluster::start_with_options(|options| {
        options.retention.history = HistoryPolicy::Archive;
        options.retention.archive_url = Some("archive".to_owned());
    })
    .await;
    archive_whole_order(&cluster).await;
    wipe_all_nodes(&mut cluster);
    cluster.run_operation("restore --from-archive --new-epoch").await;
    start_stopped_nodes(&mut cluster).await;
    let operator = OperatorDirectory::create(&cluster).await;
    operator.run_operation(&cluster, "certificate revoke --client bank-1", 0).await;
    let connector = create_connector(&cluster, &cluster.load_credentials(1));
    check_emptied_replica(&mut cluster, connector, false).await;
}

/// The holder of the old key suspends a bank, so that the operator's directory lacks a change.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stolen_key_of_the_operator_cannot_prevent_its_revocation() {
    let cluster = TestCluster::start().await;
    let (operator, thief) =
        (OperatorDirectory::create(&cluster).await, OperatorDirectory::create(&cluster).await);
    operator.run_operation(&cluster, "certificate rotate --client operator", 0).await;
    thief.run_operation(&cluster, "client suspend bank-1", 0).await;
    let arguments = "certificate revoke --client operator --superseded";
    let message = operator.run_operation(&cluster, arguments, 2).await;
    assert!(
        message.contains("was sent to the nodes") && message.contains("is outdated"),
        "{message}"
    );
    let path = thief.0.path().join("clients/operator");
    let connector = create_connector(&cluster, &ClientCredentials::load(path).unwrap());
    for name in list_node_names(&cluster) {
        assert!(collect_refusals(&cluster, &connector, &name).await.iter().all(is_denial));
    }
}
