//! The checks that the cluster no longer depends on a node that `lanecast node remove` is to remove.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use lanecast_protocol::{
    ClusterConfig, HistoryPolicy, NodeConfig, NodeId, ReplicaStatus, Role, RoleStatus, Round,
};
use lanecast_setup::list_single_points_of_failure;

use super::probe::{Prober, poll_blockers};
use super::statement_coverage::{VERIFICATION_POLL_INTERVAL, VERIFICATION_TIMEOUT};

/// The time in which a healthy replica applies what another one has applied.
pub const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);
/// The time in which a replica must store a requested snapshot.
pub const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(120);

/// Lists the single points of failure that `config` gains without `removed`. `replica_statuses` matter only if that is
/// a replica. One of another state machine confirms no results, and a silent one may be such a one.
pub fn list_new_weaknesses(
    mut config: ClusterConfig,
    removed: NodeId,
    replica_statuses: Option<Vec<(NodeId, RoleStatus)>>,
) -> Vec<String> {
    let is_primary = |status: &RoleStatus| matches!(status, RoleStatus::Replica(status) if status.state_machine == config.settings.state_machine);
    let answers: Option<BTreeMap<_, _>> = replica_statuses
        .map(|statuses| statuses.iter().map(|(id, status)| (*id, is_primary(status))).collect());
    let remove_replica_roles = |config: &mut ClusterConfig, answer: Option<&bool>| {
        let mut names = Vec::new();
        for node in config.nodes.iter_mut().filter(|node| node.roles.contains(&Role::Replica)) {
            if answers.as_ref().is_some_and(|answers| answers.get(&node.id) == answer) {
                node.roles.retain(|&role| role != Role::Replica);
                names.push(node.name.clone());
            }
        }
        names
    };
    remove_replica_roles(&mut config, Some(&false));
    let known_weaknesses = list_single_points_of_failure(&config);
    let is_replica_removed =
        config.find_node(removed).is_some_and(|node| node.roles.contains(&Role::Replica));
    config.nodes.retain(|node| node.id != removed);
    let silent_names =
        if is_replica_removed { remove_replica_roles(&mut config, None) } else { Vec::new() };
    let mut weaknesses = list_single_points_of_failure(&config);
    weaknesses.retain(|weakness| !known_weaknesses.contains(weakness));
    if !weaknesses.is_empty() {
        weaknesses.extend(
            silent_names
                .iter()
                .map(|name| format!("{name}: does not answer, and so does not count")),
        );
    }
    weaknesses
}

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

/// Returns the blockers, unless a replica among `nodes` has the state of `removed` in a durable snapshot
/// at or after the returned round. Only that of the cluster file's state machine is protected.
///
/// The lanes may have trimmed up to the last snapshot of `removed`, so that no earlier one survives a
/// restart. Every replica that has caught up is therefore asked for a new one. With
/// `history = "discard"`, a replica counts only once it has read all its results.
pub fn store_remaining_state(
    prober: &Prober,
    nodes: &[NodeConfig],
    removed: &NodeConfig,
) -> Result<Round, Vec<String>> {
    let state_machine = &prober.config.settings.state_machine;
    let answers = prober.fetch_statuses(std::slice::from_ref(removed), &[Role::Replica]);
    let (round, running_peer) = match &answers[..] {
        [Ok((_, RoleStatus::Replica(status)))] if status.state_machine != *state_machine => {
            return Ok(status.applied.round);
        }
        [Ok((id, RoleStatus::Replica(status)))] => {
            (status.applied.round, status.halt_reason.is_none().then_some(*id))
        }
        _ => (Round(0), None),
    };
    // A replica that has just started does not know yet whether it needs a snapshot.
    let round = round.max(Round(1));
    let (mut complete_nodes, mut snapshot_round) = (Vec::new(), round);
    let mut blockers = poll_blockers(CATCH_UP_TIMEOUT, || {
        let mut blockers = Vec::new();
        for answer in prober.fetch_statuses(nodes, &[Role::Replica]) {
            if let Ok((id, RoleStatus::Replica(status))) = &answer {
                let node = prober.config.find_node(*id).expect("the node was dialed");
                if let Some(defect) = find_state_defect(status, state_machine, round, running_peer)
                {
                    blockers.push(format!("{}: {defect}", node.name));
                } else {
                    complete_nodes.push(node.clone());
                    snapshot_round = snapshot_round.max(status.applied.round);
                }
            }
            blockers.extend(answer.err());
        }
        if complete_nodes.is_empty() { blockers } else { Vec::new() }
    });
    for answer in prober.request_snapshots(&complete_nodes, snapshot_round, SNAPSHOT_TIMEOUT) {
        let answer = answer.and_then(|(id, _)| match prober.config.retention.history {
            HistoryPolicy::Discard => scrub_results(prober, id),
            HistoryPolicy::Keep | HistoryPolicy::Archive => Ok(()),
        });
        let Err(blocker) = answer else { return Ok(snapshot_round) };
        blockers.push(blocker);
    }
    blockers.insert(0, format!("{}: may be the last replica that has the state", removed.name));
    Err(blockers)
}

/// Returns why the replica of `status` does not have the state of a removed one, which has reached `round`. That one is
/// `running_peer` unless it has stopped or halted. Its removal would end a tie, and could leave the wrong state to serve.
fn find_state_defect(
    status: &ReplicaStatus,
    state_machine: &str,
    round: Round,
    running_peer: Option<NodeId>,
) -> Option<String> {
    if status.state_machine != state_machine {
        Some(format!("runs state_machine={:?}", status.state_machine))
    } else if let Some(reason) = &status.halt_reason {
        Some(format!("has halted: {reason}"))
    } else if status.snapshots.transfer.is_some() || status.applied.round < round {
        Some("has not caught up".to_owned())
    } else if running_peer.is_some_and(|peer| status.differing_peers.contains(&peer)) {
        Some("has other hashes; stop the removed replica first if it is the wrong one".to_owned())
    } else {
        (status.snapshots.missing_result_block_count > 0).then(|| "lacks results".to_owned())
    }
}

/// Waits until the replica has read all its results and repaired the damaged ones, or makes no progress for
/// [`VERIFICATION_TIMEOUT`].
fn scrub_results(prober: &Prober, id: NodeId) -> Result<(), String> {
    let node = prober.config.find_node(id).expect("the node was dialed");
    let (request_id, mut count_min, mut progress_time) = (rand::random(), u64::MAX, Instant::now());
    loop {
        match prober.request_result_scrub(node, request_id)? {
            0 => return Ok(()),
            count if count < count_min => (count_min, progress_time) = (count, Instant::now()),
            _ if progress_time.elapsed() < VERIFICATION_TIMEOUT => {}
            count => return Err(format!("{}: lacks {count} blocks of results", node.name)),
        }
        std::thread::sleep(VERIFICATION_POLL_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replica_that_differs_from_a_running_one_does_not_have_its_state() {
        let status = ReplicaStatus { differing_peers: vec![NodeId(5)], ..ReplicaStatus::default() };
        let has_defect = [Some(NodeId(5)), Some(NodeId(6)), None]
            .map(|peer| find_state_defect(&status, "", Round(0), peer).is_some());
        assert_eq!(has_defect, [true, false, false]);
    }
}
