//! The report on a whole cluster, which is also its JSON form.

use std::collections::BTreeMap;

use lanecast_protocol::{
    ClusterConfig, DiskSpace, Endpoint, NodeConfig, NodeId, Role, RoleLoad, RoleStatus,
    check_readiness,
};
use serde::Serialize;

use super::collection::Answers;
use super::lane_report::{LaneReport, build_lane_reports};
use super::merge_report::{MergeReport, build_merge_report};
use super::role_report::{RoleReport, build_role_report};
use super::trim_report::describe_trim_wait;

#[derive(Serialize)]
pub struct ClusterReport<'a> {
    cluster_id: String,
    /// The revision of the cluster file that this command has read.
    pub revision: u64,
    /// Whether a bank's file is older than a node's, so that it may list the wrong nodes.
    pub is_file_outdated: bool,
    pub is_healthy: bool,
    /// Whether the cluster is healthy and all nodes are ready, so that one may be restarted.
    pub is_ready: bool,
    /// Whether a replica has halted or differs from a peer.
    pub has_divergence: bool,
    /// Whether a replica of the default state machine is ready, apart from its statements, so that submissions get results.
    pub has_serving_replica: bool,
    /// Whether a role answers, but no longer receives the order or, as a gateway, results.
    pub has_disconnected_role: bool,
    /// What trimming waits for with `history = "discard"`, and why.
    pub trim_wait: Option<String>,
    pub merge: Option<MergeReport<'a>>,
    pub nodes: Vec<NodeReport<'a>>,
    pub lanes: Vec<LaneReport<'a>>,
}

/// The optional fields are known only to the operator, and only if a role has answered.
#[derive(Serialize)]
pub struct NodeReport<'a> {
    pub name: &'a str,
    pub region: &'a str,
    pub address: &'a str,
    /// Whether all of its roles answered.
    pub is_reachable: bool,
    pub is_ready: bool,
    pub version: Option<&'a str>,
    pub revision: Option<u64>,
    pub is_draining: bool,
    /// According to the cluster file.
    pub is_apply_only: bool,
    pub tail_shard: Option<String>,
    pub disk: Option<DiskSpace>,
    certificate_expiry_s: Option<u64>,
    pub roles: BTreeMap<Role, RoleEntry>,
}

#[derive(Serialize)]
pub struct RoleEntry {
    #[serde(flatten)]
    pub report: RoleReport,
    pub not_ready_reason: Option<String>,
    load: Option<RoleLoad>,
}

pub fn build_report<'a>(
    config: &'a ClusterConfig,
    answers: &'a Answers,
    is_file_outdated: bool,
) -> ClusterReport<'a> {
    let lanes = build_lane_reports(config, answers);
    let merge = build_merge_report(config, answers, &lanes);
    let nodes: Vec<_> =
        config.nodes.iter().map(|node| build_node_report(config, answers, &lanes, node)).collect();
    let has_divergence =
        nodes.iter().flat_map(|node| node.roles.values()).any(|role| role.report.has_diverged());
    let has_serving_replica = answers.values().flatten().any(|(status, process)| {
        let RoleStatus::Replica(replica) = status else { return false };
        let (mut replica, process) = (replica.clone(), process.clone().unwrap_or_default());
        // Results do not depend on statements.
        replica.snapshots.is_rebuilding_statements = false;
        replica.state_machine == config.settings.state_machine
            && check_readiness(&RoleStatus::Replica(replica), &process, config.get_round_duration())
                .is_ok()
    });
    let is_complete = nodes.iter().all(|node| node.is_reachable)
        && lanes.iter().all(|lane| lane.leader.is_some());
    // A ready gateway knows a leader of every lane, whichever nodes those are.
    let has_ready_gateway = (nodes.iter().filter_map(|node| node.roles.get(&Role::Gateway)))
        .any(|gateway| gateway.report.is_reachable() && gateway.not_ready_reason.is_none());
    let has_disconnected_role = answers.values().flatten().any(|(status, process)| {
        let describe = |process| status.describe_silence(process, config.get_round_duration());
        process.as_ref().and_then(describe).is_some()
    });
    let is_healthy = !has_divergence
        && !has_disconnected_role
        && has_serving_replica
        && !lanes.iter().any(|lane| lane.is_waiting_for_ids)
        && merge.as_ref().is_some_and(|merge| !merge.is_stalled)
        && (is_complete || (is_file_outdated && has_ready_gateway));
    ClusterReport {
        cluster_id: config.cluster_id.to_string(),
        revision: config.revision,
        is_file_outdated,
        is_healthy,
        is_ready: is_healthy && is_complete && nodes.iter().all(|node| node.is_ready),
        has_divergence,
        has_serving_replica,
        has_disconnected_role,
        trim_wait: describe_trim_wait(config, answers),
        merge,
        nodes,
        lanes,
    }
}

/// A node with an outdated cluster file reports no member for the lanes that were moved to it.
fn check_hosted_lanes(
    config: &ClusterConfig,
    node: NodeId,
    status: &RoleStatus,
) -> Result<(), String> {
    let RoleStatus::Lane(members) = status else { return Ok(()) };
    for (lane, lane_config) in config.iter_lanes() {
        if lane_config.members.contains(&node) && !members.iter().any(|member| member.lane == lane)
        {
            return Err(format!(
                "the node has not joined lane {lane}, which lists it in this cluster file"
            ));
        }
    }
    Ok(())
}

fn build_node_report<'a>(
    config: &ClusterConfig,
    answers: &'a Answers,
    lanes: &[LaneReport<'_>],
    node: &'a NodeConfig,
) -> NodeReport<'a> {
    let led_lane_count = lanes.iter().filter(|lane| lane.leader == Some(&node.name)).count();
    let answers =
        node.roles.iter().map(|&role| (role, &answers[&Endpoint { node: node.id, role }]));
    let entries = answers.clone().map(|(role, answer)| {
        let not_ready_reason = answer.as_ref().ok().and_then(|(status, process)| {
            let process = process.clone().unwrap_or_default();
            check_readiness(status, &process, config.get_round_duration())
                .and_then(|()| check_hosted_lanes(config, node.id, status))
                .err()
        });
        let load = answer.as_ref().ok().and_then(|(_, process)| Some(process.as_ref()?.load));
        let report =
            build_role_report(config, answer.as_ref().map(|(status, _)| status), led_lane_count);
        (role, RoleEntry { report, not_ready_reason, load })
    });
    let roles: BTreeMap<_, _> = entries.collect();
    let is_reachable = answers.clone().all(|(_, answer)| answer.is_ok());
    let processes = answers.filter_map(|(_, answer)| answer.as_ref().ok()?.1.as_ref());
    let process = processes.min_by_key(|process| process.revision);
    NodeReport {
        name: &node.name,
        region: &node.region,
        address: &node.address,
        is_reachable,
        is_ready: is_reachable && roles.values().all(|role| role.not_ready_reason.is_none()),
        version: process.map(|process| &*process.version),
        revision: process.map(|process| process.revision),
        is_draining: process.map_or(node.draining, |process| process.is_draining),
        is_apply_only: node.apply_only,
        tail_shard: node.tail_shard.map(|shard| shard.to_string()),
        disk: process.and_then(|process| process.disk),
        certificate_expiry_s: process.map(|process| process.certificate_expiry_s),
        roles,
    }
}
