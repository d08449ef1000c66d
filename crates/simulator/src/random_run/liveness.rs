//! The end of each run: the healed cluster converges, survives one more fault within the bound of
//! P4, and answers every posting.

use std::time::Duration;

use lanecast_protocol::{NodeId, Refusal, Role, SubmitStatus};
use rand::RngExt;

use super::{choose_item, draw_duration};
use crate::{Call, CallId, Cluster, Load, NodeState, Random};

/// A healed cluster finishes all calls and all recoveries within this time.
pub const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(10);
const RESUMPTION_TIME_MAX: Duration = Duration::from_secs(2);

/// Requires a cluster without faults. Returns the time that delivery took to resume.
pub fn check_liveness(cluster: &mut Cluster, load: Load, random: &mut Random) -> Duration {
    cluster.stop_load();
    let scrub_time = cluster.wait_until(CONVERGENCE_TIMEOUT, "scrubs and moves end", |cluster| {
        let nodes = cluster.list_nodes_with_role(Role::Lane);
        !nodes.into_iter().any(|node| cluster.has_unverified_damage(node))
            && cluster.are_moves_complete()
    });
    cluster.wait_until_converged(CONVERGENCE_TIMEOUT.saturating_sub(scrub_time));
    cluster.start_load(load);
    // Leadership returns to the preferred leaders after about 3 s.
    let (min_ms, max_ms) = if random.random_bool(0.1) { (2000, 3500) } else { (1, 200) };
    cluster.run_for(draw_duration(random, min_ms, max_ms));

    let resumption_time = check_resumption(cluster, random);
    cluster.heal_all();
    cluster.stop_load();
    cluster.wait_until_converged(CONVERGENCE_TIMEOUT);
    check_answers(cluster, random);
    check_replicas(cluster);
    cluster.check_id_stores();
    resumption_time
}

/// Stops one node. The banks' outstanding postings, and a new one to each lane, must then get their
/// positions and be applied by every running replica, unless their IDs expire.
fn check_resumption(cluster: &mut Cluster, random: &mut Random) -> Duration {
    let lanes = &cluster.get_config().lanes;
    let mut nodes: Vec<NodeId> = cluster.list_nodes();
    nodes.retain(|&node| lanes.iter().all(|lane| lane.members != [node]));
    if random.random() {
        let leaders = cluster.list_lanes().into_iter().filter_map(|lane| cluster.find_leader(lane));
        let leaders: Vec<NodeId> = leaders.filter(|leader| nodes.contains(leader)).collect();
        nodes = if leaders.is_empty() { nodes } else { leaders };
    }
    let stop_node = choose_item(
        random,
        &[Cluster::crash_node, Cluster::pause_node, Cluster::cut_power, Cluster::restart_node],
    );
    stop_node(cluster, choose_item(random, &nodes));
    // Later postings would hide a wait that only the next batch of a lane ends.
    if random.random() {
        cluster.stop_load();
    }
    let banks: Vec<_> =
        cluster.list_lanes().into_iter().map(|lane| cluster.get_bank(lane)).collect();
    let outstanding =
        cluster.iter_calls().filter(|(_, call)| !call.is_finished && banks.contains(&call.client));
    let mut calls: Vec<_> = outstanding.map(|(call, _)| call).collect();
    calls.extend(cluster.list_lanes().into_iter().map(|lane| cluster.submit_to_lane(lane)));
    cluster.wait_until(RESUMPTION_TIME_MAX, "delivery resumes (P4)", |cluster| {
        calls.iter().all(|&call| cluster.is_delivered(call) || cluster.is_expired(call))
    })
}

/// Repeats each call that ended without a definite answer, and a few others. Each must now get its
/// position, and its result unless it is a conflict, or `too_old` if its ID has expired.
fn check_answers(cluster: &mut Cluster, random: &mut Random) {
    let calls = cluster.iter_calls().filter(|(_, call)| {
        let is_conflict = call
            .status
            .is_some_and(|status| status.get_position().is_some() && !status.is_acknowledged());
        (call.result.is_none() && !is_conflict) || random.random_bool(0.02)
    });
    let calls: Vec<_> = calls.map(|(id, call)| (id, cluster.get_client_id(call.client))).collect();
    let (dated_calls, calls): (Vec<_>, Vec<_>) =
        calls.into_iter().partition(|&(_, client_id)| client_id == Cluster::DATED_BANK);
    check_dated_answers(cluster, dated_calls.into_iter().map(|(call, _)| call).collect());
    // The first clients are the default ones, in order of their IDs.
    let clients = cluster.list_clients();
    let retries =
        calls.into_iter().map(|(call, id)| cluster.resubmit_call(call, clients[id.0 as usize]));
    let retries: Vec<_> = retries.collect();
    let (mut expired, mut retries): (Vec<_>, Vec<_>) =
        retries.into_iter().partition(|&call| cluster.is_expired(call));
    cluster.wait_until_converged(CONVERGENCE_TIMEOUT);
    // A retry that is concurrent with the commit of a horizon may get either answer.
    expired.extend(retries.extract_if(.., |&mut call| {
        let position = cluster.get_call(call).status.and_then(SubmitStatus::get_position);
        cluster.is_expired(call) && position.is_none()
    }));
    check_expired_answers(cluster, expired);
    for call in retries.into_iter().map(|retry| cluster.get_call(retry)) {
        let status = call.status.filter(|status| status.get_position().is_some());
        let is_answered =
            status.is_some_and(|status| status.is_acknowledged() == call.result.is_some());
        assert!(is_answered, "a healthy cluster gives no definite answer to {call:?}");
    }
}

/// Repeats `calls` until each has its position and result, or the refusal that its lane's log implies. One that is
/// concurrent with a transfer of leadership, or with the commit of a policy or a horizon, may get neither.
fn check_dated_answers(cluster: &mut Cluster, mut calls: Vec<CallId>) {
    for _ in 0..4 {
        if calls.is_empty() {
            return;
        }
        for call in &mut calls {
            *call = cluster.resubmit_call(*call, cluster.get_call(*call).client);
        }
        cluster.wait_until_converged(CONVERGENCE_TIMEOUT);
        calls.retain(|&call| {
            let Call { status, result, .. } = *cluster.get_call(call);
            let is_answered =
                status.is_some_and(|status| match cluster.find_expected_refusal(call) {
                    Some(refusal) => status == SubmitStatus::Refused(refusal),
                    None => {
                        status.get_position().is_some()
                            && status.is_acknowledged() == result.is_some()
                    }
                });
            !is_answered
        });
    }
    let call =
        calls.first().map(|&call| (cluster.get_call(call), cluster.find_expected_refusal(call)));
    assert!(call.is_none(), "a healthy cluster gives no definite answer to {call:?}");
}

/// Repeats `calls`, whose IDs have expired, until each is `too_old`. A call is `unknown` instead if
/// an attempt before the refused one encountered a closed connection or a transfer of leadership.
fn check_expired_answers(cluster: &mut Cluster, mut calls: Vec<CallId>) {
    for retry_count in 0.. {
        let too_old = Some(SubmitStatus::Refused(Refusal::TooOld));
        calls.retain(|&call| cluster.get_call(call).status != too_old);
        if calls.is_empty() {
            return;
        }
        for call in &mut calls {
            let state = cluster.get_call(*call);
            let may_repeat = retry_count < 3 && state.status == Some(SubmitStatus::Unknown);
            assert!(may_repeat, "a healthy cluster does not refuse {state:?}");
            *call = cluster.resubmit_call(*call, cluster.get_call(*call).client);
        }
        cluster.wait_until_converged(CONVERGENCE_TIMEOUT);
    }
}

fn check_replicas(cluster: &Cluster) {
    let is_running = |node| cluster.get_node_state(node) == NodeState::Running;
    assert!(cluster.list_nodes().into_iter().all(is_running), "a node has stopped\n{cluster}");
    let replicas = cluster.list_nodes_with_role(Role::Replica).into_iter();
    let statuses = replicas.filter_map(|node| Some(cluster.find_replica(node)?.build_status()));
    let hashes: Vec<_> = statuses.map(|status| (status.chain_hash, status.state_digest)).collect();
    assert!(hashes.iter().all(|hash| *hash == hashes[0]), "violation of P2: replica hashes differ");
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{IdTime, LaneId};
    use rand::SeedableRng;

    use super::*;
    use crate::Topology;

    #[test]
    fn retry_that_precedes_the_commit_of_a_horizon_may_get_its_position() {
        let (lane, mut duplicate_count) = (LaneId(0), 0);
        for delay_ms in 10..30 {
            let mut cluster = Cluster::start(Topology { lane_count: 1, ..Topology::default() }, 1);
            let id_time = cluster.get_id_time();
            let original = cluster.submit_uuid_to_lane(lane, id_time);
            cluster.run_for(Duration::from_millis(delay_ms));
            let client_id = cluster.get_client_id(cluster.get_bank(lane));
            cluster.update_id_expiry(cluster.get_leader(lane), IdTime(id_time.0 + 1), &[client_id]);
            // This call delays convergence until the horizon has committed.
            cluster.submit_to_lane(lane);

            check_answers(&mut cluster, &mut Random::seed_from_u64(1));
            let duplicates = cluster.iter_calls().filter(|&(call, state)| {
                call != original
                    && cluster.is_expired(call)
                    && matches!(state.status, Some(SubmitStatus::Duplicate(_)))
            });
            duplicate_count += duplicates.count();
        }
        assert!(duplicate_count > 0, "no retry precedes the commit of the horizon");
    }
}
