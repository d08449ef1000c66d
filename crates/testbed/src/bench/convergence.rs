//! Waits until the cluster has recovered from all faults, and compares the replicas' states.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use lanecast_protocol::{ClusterConfig, NodeId, Position, ReplicaStatus, Role};

use crate::cluster::{ClusterStatus, LocalCluster, StatusReader};

/// The time without any progress after which the wait ends.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Waits until every running replica is at the head of the order, which is at least
/// `acknowledged_end`, and every running lane node votes in all of its lanes. Returns the
/// violations. Requires that clients have stopped.
pub async fn check_convergence(cluster: &LocalCluster, acknowledged_end: Position) -> Vec<String> {
    let check = ConvergenceCheck {
        config: cluster.get_config(),
        reader: cluster.get_status_reader(),
        down_nodes: &cluster.list_down_nodes(),
        stall_timeout: STALL_TIMEOUT,
        is_cancelled: &|| false,
    };
    check.wait_for_convergence(acknowledged_end).await.1
}

/// What [`check_convergence`] needs of a cluster, which may be on other machines.
#[derive(Clone, Copy)]
pub struct ConvergenceCheck<'a> {
    pub config: &'a ClusterConfig,
    pub reader: &'a StatusReader,
    pub down_nodes: &'a [NodeId],
    pub stall_timeout: Duration,
    /// Once it returns true, the wait ends with the violations of the latest status.
    pub is_cancelled: &'a (dyn Fn() -> bool + Sync),
}

impl ConvergenceCheck<'_> {
    /// Returns the replicas' last status, and the violations.
    pub async fn wait_for_convergence(
        self,
        acknowledged_end: Position,
    ) -> (ClusterStatus, Vec<String>) {
        let ((status, replicas), voters) =
            tokio::join!(check_replicas(self, acknowledged_end), check_voters(self));
        (status, [replicas, voters].concat())
    }
}

async fn check_voters(check: ConvergenceCheck<'_>) -> Vec<String> {
    let ConvergenceCheck { config, reader, down_nodes, stall_timeout, is_cancelled } = check;
    let (mut transaction_count_max, mut advanced_at) = (0, Instant::now());
    loop {
        let status = reader.fetch_cluster_status(&[Role::Lane], down_nodes).await;
        // Without clients, this sum grows only while a member catches up.
        let transaction_count =
            status.iter_members().map(|(_, member)| member.transaction_count).sum();
        if transaction_count > transaction_count_max {
            (transaction_count_max, advanced_at) = (transaction_count, Instant::now());
        }
        let mut violations = list_silent_nodes(config, &status);
        violations.extend(list_non_voters(config, &status));
        if violations.is_empty() || advanced_at.elapsed() > stall_timeout || is_cancelled() {
            return violations;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn check_replicas(
    check: ConvergenceCheck<'_>,
    acknowledged_end: Position,
) -> (ClusterStatus, Vec<String>) {
    let ConvergenceCheck { config, reader, down_nodes, stall_timeout, is_cancelled } = check;
    let mut applied_positions = BTreeMap::<NodeId, Position>::new();
    let mut advanced_at = Instant::now();
    loop {
        let status = reader.fetch_cluster_status(&[Role::Replica], down_nodes).await;
        for (node, replica) in status.iter_replicas() {
            if applied_positions.insert(node, replica.applied.position)
                != Some(replica.applied.position)
            {
                advanced_at = Instant::now();
            }
        }
        let mut violations = list_incomplete_replicas(config, &status, acknowledged_end);
        if violations.is_empty() || advanced_at.elapsed() > stall_timeout || is_cancelled() {
            violations.extend(list_divergent_replicas(config, &status));
            return (status, violations);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn get_node_name(config: &ClusterConfig, node: NodeId) -> &str {
    &config.find_node(node).expect("only configured nodes are asked for their status").name
}

fn list_silent_nodes(config: &ClusterConfig, status: &ClusterStatus) -> Vec<String> {
    let messages = status.errors.iter().map(|(endpoint, error)| {
        format!("coverage: {} did not report: {error}", get_node_name(config, endpoint.node))
    });
    messages.collect()
}

fn list_non_voters(config: &ClusterConfig, status: &ClusterStatus) -> Vec<String> {
    let mut lanes_by_node = BTreeMap::<NodeId, Vec<usize>>::new();
    for (node, member) in status.iter_members().filter(|(_, member)| !member.is_voter) {
        lanes_by_node.entry(node).or_default().push(member.lane.to_index());
    }
    let messages = lanes_by_node.into_iter().map(|(node, lanes)| {
        format!("P8: {} is not a voter again in lanes={lanes:?}", get_node_name(config, node))
    });
    messages.collect()
}

fn list_incomplete_replicas(
    config: &ClusterConfig,
    status: &ClusterStatus,
    acknowledged_end: Position,
) -> Vec<String> {
    let head = (status.iter_replicas())
        .flat_map(|(_, replica)| [replica.head_position, replica.applied.position])
        .fold(acknowledged_end, Position::max);
    let behind = status.iter_replicas().filter(|(_, replica)| replica.applied.position < head);
    let behind = behind.map(|(node, replica)| {
        let (name, position) = (get_node_name(config, node), replica.applied.position);
        format!("coverage: {name} stopped at position={position}, before the head at {head}")
    });
    list_silent_nodes(config, status).into_iter().chain(behind).collect()
}

fn list_divergent_replicas(config: &ClusterConfig, status: &ClusterStatus) -> Vec<String> {
    let mut references = BTreeMap::<Position, (NodeId, &ReplicaStatus)>::new();
    let mut violations = Vec::new();
    for (node, replica) in status.iter_replicas() {
        let position = replica.applied.position;
        let (other_node, other) = *references.entry(position).or_insert((node, replica));
        for (field, hash, other_hash) in [
            ("chain_hash", replica.chain_hash, other.chain_hash),
            ("state_digest", replica.state_digest, other.state_digest),
        ] {
            if hash != other_hash {
                violations.push(format!(
                    "P2: at position={position}, {} has {field}={} but {} has {}",
                    get_node_name(config, node),
                    hex::encode(hash),
                    get_node_name(config, other_node),
                    hex::encode(other_hash),
                ));
            }
        }
    }
    violations
}
