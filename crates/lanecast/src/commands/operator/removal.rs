//! The checks that the cluster no longer depends on a node that `lanecast node remove` is to remove.

use std::collections::BTreeSet;
use std::time::Duration;

use lanecast_protocol::{NodeConfig, NodeId, ReplicaStatus, Role, RoleStatus, Round};

use super::probe::{Prober, poll_blockers};

/// The time in which a healthy replica applies what another one has applied.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);

/// Lists the lanes that may still depend on `removed`: it is a voter, or a listed member does not
/// yet vote and hold all IDs.
pub fn list_incomplete_lanes(
    prober: &Prober,
    nodes: &[NodeConfig],
    removed: NodeId,
) -> Vec<String> {
    let mut blockers = Vec::new();
    for (node, members) in nodes.iter().zip(prober.fetch_members(nodes)) {
        let lanes = prober.config.iter_lanes().filter(|(_, lane)| lane.members.contains(&node.id));
        let mut lanes: BTreeSet<_> = lanes.map(|(lane, _)| lane.0).collect();
        for member in members.iter().flatten() {
            if member.is_voter
                && member.id_copy_percent.is_none()
                && !member.membership.voter_nodes.contains(&removed)
            {
                lanes.remove(&member.lane.0);
            }
        }
        if !lanes.is_empty() {
            let blocker =
                format!("{}: the members of lanes {lanes:?} are still changing", node.name);
            blockers.push(members.err().unwrap_or(blocker));
        }
    }
    if !blockers.is_empty() {
        return blockers;
    }
    let lanes = prober.config.iter_lanes();
    let former_lanes = lanes.filter(|(_, lane)| lane.iter_holders().any(|node| node == removed));
    prober.list_members_without_moves(&Vec::from_iter(former_lanes.map(|(lane, _)| lane)))
}

/// Returns nothing if a replica among `nodes` has the state of `removed`. Only that of the cluster
/// file's state machine is protected.
pub fn list_incomplete_replicas(
    prober: &Prober,
    nodes: &[NodeConfig],
    removed: &NodeConfig,
) -> Vec<String> {
    let state_machine = &prober.config.settings.state_machine;
    let round = match &prober.fetch_statuses(std::slice::from_ref(removed), &[Role::Replica])[..] {
        [Ok((_, RoleStatus::Replica(status)))] if status.state_machine != *state_machine => {
            return Vec::new();
        }
        [Ok((_, RoleStatus::Replica(status)))] => status.applied.round,
        _ => Round(0),
    };
    // A replica that has just started does not know yet whether it needs a snapshot.
    let round = round.max(Round(1));
    let find_defect = |status: &ReplicaStatus| {
        if status.state_machine != *state_machine {
            Some(format!("runs state_machine={:?}", status.state_machine))
        } else if let Some(reason) = &status.halt_reason {
            Some(format!("has halted: {reason}"))
        } else if status.snapshots.transfer.is_some() || status.applied.round < round {
            Some("has not caught up".to_owned())
        } else {
            (status.snapshots.missing_result_block_count > 0).then(|| "lacks results".to_owned())
        }
    };
    poll_blockers(CATCH_UP_TIMEOUT, || {
        let mut blockers =
            vec![format!("{}: may be the last replica that has the state", removed.name)];
        for answer in prober.fetch_statuses(nodes, &[Role::Replica]) {
            if let Ok((id, RoleStatus::Replica(status))) = &answer {
                let Some(defect) = find_defect(status) else { return Vec::new() };
                let node = prober.config.find_node(*id).expect("the node was dialed");
                blockers.push(format!("{}: {defect}", node.name));
            }
            blockers.extend(answer.err());
        }
        blockers
    })
}
