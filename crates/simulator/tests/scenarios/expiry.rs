//! The expiry of UUIDv7 IDs, across failovers, restarts and replaced members.

use std::time::Duration;

use lanecast_protocol::{
    AdmissionResult, ClientId, ConsensusMessage, GatewayMessage, HistoryPolicy, IdPolicy, IdTime,
    LaneMessage, NodeId, NodeMessage, Refusal, SubmitStatus,
};
use lanecast_simulator::{CallId, Cluster, Delivery, Load, Topology};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::support::*;

const TOO_OLD: SubmitStatus = SubmitStatus::Refused(Refusal::TooOld);
const DAY_MS: u64 = 86_400_000;

/// Returns a cluster that has indexed a UUIDv7, its call, and a horizon one day after its time.
fn start_with_old_id(topology: Topology) -> (Cluster, CallId, IdTime) {
    let mut cluster = Cluster::start(topology, 1);
    commit_policy(&mut cluster);
    submit_old_id(cluster)
}

/// Gives the bank of `LANE` an ID policy.
fn commit_policy(cluster: &mut Cluster) {
    let client_id = cluster.get_client_id(cluster.get_bank(LANE));
    cluster.update_id_expiry(cluster.get_leader(LANE), IdTime(0), &[client_id]);
    cluster.wait_until(TIMEOUT, "the policy commits", |cluster| {
        let log = cluster.find_member(cluster.get_leader(LANE), LANE).unwrap().get_log();
        log.get_totals().id_expiry.policies.has_policy(client_id, IdPolicy::UuidV7)
    });
}

fn submit_old_id(mut cluster: Cluster) -> (Cluster, CallId, IdTime) {
    cluster.wait_for_id_flush();
    let horizon = cluster.get_id_time();
    let call = cluster.submit_uuid_to_lane(LANE, IdTime(horizon.0 - DAY_MS));
    cluster.wait_for_result(call, TIMEOUT);
    cluster.run_for(Duration::from_millis(500));
    (cluster, call, horizon)
}

/// Repeats a retry that ends as `unknown`, as one does that met a crash or a change of leader.
fn fetch_retry_status(cluster: &mut Cluster, call: CallId) -> SubmitStatus {
    let mut statuses = (0..3).map(|_| {
        let retry = cluster.resubmit_call(call, cluster.get_call(call).client);
        cluster.wait_for_status(retry, TIMEOUT)
    });
    statuses.find(|&status| status != SubmitStatus::Unknown).expect("a retry has a definite status")
}

fn get_horizon(cluster: &Cluster, node: NodeId) -> IdTime {
    cluster.find_member(node, LANE).unwrap().get_log().get_totals().id_expiry.horizon
}

fn has_uncommitted_horizon(cluster: &Cluster, node: NodeId) -> bool {
    let log = cluster.find_member(node, LANE).unwrap().get_log();
    let mut entries = log.iter_after(log.get_commit_index());
    entries.any(|entry| {
        entry.progress.as_ref().is_some_and(|progress| progress.id_expiry.horizon > IdTime(0))
    })
}

fn commit_horizon(cluster: &mut Cluster, horizon: IdTime) {
    cluster.request_expiry(cluster.get_leader(LANE), horizon);
    cluster.wait_until(TIMEOUT, "every member commits the horizon", |cluster| {
        get_members(cluster).iter().all(|&node| get_horizon(cluster, node) == horizon)
    });
}

#[test]
fn horizon_refuses_exactly_the_earlier_uuids_and_drops_their_records() {
    let (mut cluster, old_call, horizon) = start_with_old_id(build_single_lane_topology());
    let kept_calls = [cluster.submit_uuid_to_lane(LANE, horizon), cluster.submit_to_lane(LANE)];
    cluster.run_for(Duration::from_secs(1));
    let count_records =
        |cluster: &Cluster| get_members(cluster).map(|node| cluster.count_id_records(node, LANE));
    let record_counts = count_records(&cluster);

    commit_horizon(&mut cluster, horizon);
    assert_eq!(fetch_retry_status(&mut cluster, old_call), TOO_OLD);
    let new_call = cluster.submit_uuid_to_lane(LANE, IdTime(horizon.0 - 1));
    assert_eq!(cluster.wait_for_status(new_call, TIMEOUT), TOO_OLD);
    for call in kept_calls {
        let expected = SubmitStatus::Duplicate(cluster.find_position(call).unwrap());
        assert_eq!(fetch_retry_status(&mut cluster, call), expected);
    }
    assert_eq!(count_records(&cluster), record_counts.map(|count| count - 1));
}

#[test]
fn horizon_outlives_a_lower_request_the_replacement_of_every_member_and_a_power_loss() {
    let (mut cluster, call, horizon) = start_with_old_id(build_single_lane_topology());
    commit_horizon(&mut cluster, horizon);
    cluster.request_expiry(cluster.get_leader(LANE), IdTime(1));
    for node in get_members(&cluster) {
        cluster.crash_node(node);
        cluster.wipe_disk(node);
        cluster.start_node(node);
        assert_eq!(fetch_retry_status(&mut cluster, call), TOO_OLD);
        cluster.wait_until_converged(TIMEOUT);
    }
    cluster.list_nodes().into_iter().for_each(|node| cluster.cut_power(node));
    cluster.heal_all();
    assert_eq!(fetch_retry_status(&mut cluster, call), TOO_OLD);
    assert_eq!(cluster.get_expiry_horizon(LANE), horizon);
}

#[test]
fn horizon_outlives_the_trimming_of_its_entry_and_the_installation_of_every_member() {
    let topology = build_trimming_topology(HistoryPolicy::Discard, 1);
    let (mut cluster, old_call, horizon) = start_with_old_id(topology);
    let kept_call = cluster.submit_uuid_to_lane(LANE, horizon);
    commit_horizon(&mut cluster, horizon);
    let horizon_index = cluster.get_committed_entries(LANE).len() as u64;
    cluster.start_load(Load::default());
    cluster.wait_until(TIMEOUT, "every member trims the horizon's entry", |cluster| {
        let mut statuses =
            get_members(cluster).into_iter().map(|node| cluster.find_member_status(node, LANE));
        statuses.all(|status| status.is_some_and(|status| status.first_index.0 > horizon_index))
    });
    cluster.stop_load();
    for node in get_members(&cluster) {
        cluster.wipe_disk(node);
        cluster.start_node(node);
        cluster.wait_until(TIMEOUT, "it has all IDs", |cluster| cluster.is_full_voter(node));
        assert_eq!(get_horizon(&cluster, node), horizon);
    }
    cluster.list_nodes().into_iter().for_each(|node| cluster.cut_power(node));
    cluster.heal_all();
    assert_eq!(fetch_retry_status(&mut cluster, old_call), TOO_OLD);
    let expected = SubmitStatus::Duplicate(cluster.find_position(kept_call).unwrap());
    assert_eq!(fetch_retry_status(&mut cluster, kept_call), expected);
}

/// The leader commits a horizon and drops the record, restarts without knowing of that commit, and
/// leads again while it cannot commit anything.
#[test]
fn leader_that_forgot_the_commit_of_a_horizon_does_not_admit_a_dropped_id() {
    let (mut cluster, call, horizon) = start_with_old_id(build_single_lane_topology());
    let [leader, successor, follower] = get_members(&cluster);
    let client = add_client_at(&mut cluster, leader, Default::default());
    cluster.run_for(Duration::from_millis(500));
    cluster.crash_node(successor);
    // The purge must end before the next entry, which states the commit.
    cluster.set_disk_latency(leader, Duration::from_micros(10));
    // The follower gets no later entry, which the leader might not have synced.
    let mut is_horizon_sent = false;
    let append_filter = cluster.add_filter(move |envelope| match &envelope.message {
        NodeMessage::Lane(LaneMessage::Consensus {
            message: ConsensusMessage::Append { entries, .. },
            ..
        }) if envelope.destination.node == follower => {
            let delivery = if is_horizon_sent { Delivery::Drop } else { Delivery::Deliver };
            let mut progresses = entries.iter().filter_map(|entry| entry.progress.as_ref());
            is_horizon_sent |= progresses.any(|progress| progress.id_expiry.horizon == horizon);
            delivery
        }
        _ => Delivery::Deliver,
    });
    let record_count = cluster.count_id_records(leader, LANE);
    cluster.request_expiry(leader, horizon);
    cluster.wait_until(TIMEOUT, "the drop", |cluster| {
        cluster.count_id_records(leader, LANE) < record_count
    });
    cluster.crash_node(leader);
    cluster.remove_filter(append_filter);
    cluster.add_filter(move |envelope| match &envelope.message {
        NodeMessage::Lane(LaneMessage::Consensus {
            message: ConsensusMessage::Synced { .. } | ConsensusMessage::PreVoteRequest { .. },
            ..
        }) if envelope.source.node == follower => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.restart_node(follower);
    cluster.start_node(leader);
    let retry = cluster.resubmit_call(call, client);
    let admission_results =
        record_messages(&mut cluster, move |envelope| match &envelope.message {
            NodeMessage::Gateway(GatewayMessage::AdmissionResults {
                admission_results, ..
            }) if envelope.source.node == leader => Some(admission_results[0]),
            _ => None,
        });
    cluster.wait_until(TIMEOUT, "the leader answers the retry", |cluster| {
        cluster.find_leader(LANE) == Some(leader) && !admission_results.borrow().is_empty()
    });
    assert!(has_uncommitted_horizon(&cluster, leader));
    assert_eq!(admission_results.borrow()[0], AdmissionResult::Refused(Refusal::Unavailable));

    cluster.heal_all();
    assert_eq!(fetch_retry_status(&mut cluster, retry), TOO_OLD);
}

#[test]
fn overwritten_horizon_expires_nothing() {
    let (mut cluster, call, horizon) = start_with_old_id(build_single_lane_topology());
    let leader = cluster.get_leader(LANE);
    let client = add_client_at(&mut cluster, leader, Default::default());
    cluster.add_filter(move |envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::Consensus { .. }) if envelope.source.node == leader => {
            Delivery::Drop
        }
        _ => Delivery::Deliver,
    });
    cluster.request_expiry(leader, horizon);
    cluster.wait_until(TIMEOUT, "the leader appends", |cluster| {
        has_uncommitted_horizon(cluster, leader)
    });
    let retry = cluster.resubmit_call(call, client);
    cluster.run_for(Duration::from_secs(1));
    cluster.heal_all();

    let expected = SubmitStatus::Duplicate(cluster.find_position(call).unwrap());
    assert_eq!(cluster.wait_for_status(retry, TIMEOUT), expected);
    assert_recovery(&mut cluster);
    assert_eq!(cluster.get_expiry_horizon(LANE), IdTime(0));
}

#[test]
fn clock_that_jumps_a_day_ahead_does_not_move_the_horizon() {
    let (mut cluster, _, horizon) = start_with_old_id(build_single_lane_topology());
    commit_horizon(&mut cluster, horizon);
    cluster.step_clock(cluster.get_leader(LANE), Duration::from_millis(DAY_MS));
    cluster.run_for(Duration::from_secs(1));
    let call = cluster.submit_uuid_to_lane(LANE, horizon);
    assert!(cluster.wait_for_status(call, TIMEOUT).is_acknowledged());
    assert_eq!(cluster.get_expiry_horizon(LANE), horizon);
}

/// The ID is one of the random ones that are also valid UUIDv7; see `journal/bugs/random-id-expires.md`.
#[test]
fn random_id_is_ordered_after_an_expiry() {
    let (mut cluster, _, horizon) = submit_old_id(Cluster::start(build_single_lane_topology(), 1));
    commit_horizon(&mut cluster, horizon);
    let mut ids = (0u64..).map(|seed| Xoshiro256PlusPlus::seed_from_u64(seed).random::<[u8; 16]>());
    let id = ids.find(|id| IdTime::from_id(id).is_some_and(|time| time < horizon)).unwrap();
    let client = cluster.get_bank(LANE);
    let payload = cluster.generate_transfer(client, 0);
    let call = cluster.submit_transaction(client, &id, &payload);
    let status = cluster.wait_for_status(call, TIMEOUT);
    assert!(status.is_acknowledged(), "status={status:?}");
}

#[test]
fn old_id_of_a_client_without_a_policy_keeps_its_record_until_a_policy_refuses_it() {
    let topology = build_trimming_topology(HistoryPolicy::Discard, 1);
    let (mut cluster, call, horizon) = submit_old_id(Cluster::start(topology, 1));
    cluster.update_id_expiry(cluster.get_leader(LANE), IdTime(0), &[ClientId(999)]);
    commit_horizon(&mut cluster, horizon);
    let expected = SubmitStatus::Duplicate(cluster.find_position(call).unwrap());
    for node in get_members(&cluster) {
        cluster.wait_for_id_flush();
        assert_eq!(fetch_retry_status(&mut cluster, call), expected);
        cluster.wipe_disk(node);
        cluster.start_node(node);
        cluster.wait_until(TIMEOUT, "it has all IDs", |cluster| cluster.is_full_voter(node));
    }
    cluster.check_id_stores();
    assert_eq!(fetch_retry_status(&mut cluster, call), expected);

    commit_policy(&mut cluster);
    cluster.list_nodes().into_iter().for_each(|node| cluster.cut_power(node));
    cluster.heal_all();
    assert_eq!(fetch_retry_status(&mut cluster, call), TOO_OLD);
}

#[test]
fn overwritten_policy_expires_nothing() {
    let (mut cluster, call, horizon) =
        submit_old_id(Cluster::start(build_single_lane_topology(), 1));
    commit_horizon(&mut cluster, horizon);
    let leader = cluster.get_leader(LANE);
    let client = add_client_at(&mut cluster, leader, Default::default());
    cluster.add_filter(move |envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::Consensus { .. }) if envelope.source.node == leader => {
            Delivery::Drop
        }
        _ => Delivery::Deliver,
    });
    cluster.update_id_expiry(leader, IdTime(0), &[cluster.get_client_id(client)]);
    cluster.wait_until(TIMEOUT, "the leader appends", |cluster| {
        let log = cluster.find_member(leader, LANE).unwrap().get_log();
        !lanecast_lane::find_logged_expiry(log).policies.as_slice().is_empty()
    });
    let retry = cluster.resubmit_call(call, client);
    cluster.run_for(Duration::from_secs(1));
    cluster.heal_all();

    let expected = SubmitStatus::Duplicate(cluster.find_position(call).unwrap());
    assert_eq!(cluster.wait_for_status(retry, TIMEOUT), expected);
    assert_recovery(&mut cluster);
    assert_eq!(fetch_retry_status(&mut cluster, call), expected);
}

/// `lane recover` or a restore may continue from the disk of `node` alone, so that must refuse each ID
/// whose record it lacks. Cuts the node's power, and requires that its log states `horizon` or that it
/// has `record_count` records or knows that it lacks some.
#[track_caller]
fn assert_disk_prevents_a_second_order(
    cluster: &mut Cluster,
    node: NodeId,
    horizon: IdTime,
    record_count: usize,
) {
    cluster.cut_power(node);
    cluster.isolate_host(node);
    cluster.heal_disk(node);
    cluster.start_node(node);
    cluster.run_for(Duration::from_secs(1));
    let log = cluster.find_member(node, LANE).unwrap().get_log();
    assert!(lanecast_lane::find_logged_expiry(log).horizon < horizon, "the log has the horizon");
    let has_gap = cluster.find_member_status(node, LANE).unwrap().id_copy_percent.is_some();
    assert!(
        has_gap || cluster.count_id_records(node, LANE) == record_count,
        "node={node} has dropped a record by a horizon that its log lacks"
    );
    cluster.heal_all();
    cluster.wait_until_converged(TIMEOUT);
    cluster.check_id_stores();
    assert_eq!(get_horizon(cluster, node), horizon);
}

#[test]
fn member_drops_no_record_before_it_has_synced_the_horizon() {
    let (mut cluster, _, horizon) = start_with_old_id(build_single_lane_topology());
    let [_, _, follower] = get_members(&cluster);
    let record_count = cluster.count_id_records(follower, LANE);
    cluster.set_disk_latency(follower, Duration::from_secs(5));
    cluster.run_for(Duration::from_millis(100));
    commit_horizon(&mut cluster, horizon);
    cluster.run_for(Duration::from_secs(2));
    assert_disk_prevents_a_second_order(&mut cluster, follower, horizon, record_count);
}

#[test]
fn member_copies_no_ids_from_a_donor_whose_horizon_its_log_lacks() {
    let topology = build_trimming_topology(HistoryPolicy::Discard, 1);
    let (mut cluster, _, horizon) = start_with_old_id(topology);
    let [leader, _, follower] = get_members(&cluster);
    let batch_index = cluster.get_committed_entries(LANE).len() as u64;
    cluster.start_load(Load::default());
    cluster.wait_until(TIMEOUT, "the leader trims the batch", |cluster| {
        cluster.find_member_status(leader, LANE).unwrap().first_index.0 > batch_index
    });
    cluster.stop_load();
    cluster.wait_until_converged(TIMEOUT);
    cluster.wait_for_id_flush();
    let record_count = cluster.count_id_records(leader, LANE);

    // The emptied member gets the log up to the horizon, and the IDs only after the purge.
    let chunk_filter = cluster.add_filter(|envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::IdChunkRequest { .. }) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.wipe_disk(follower);
    cluster.start_node(follower);
    cluster.run_for(Duration::from_secs(2));
    cluster.add_filter(move |envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::Consensus { .. })
            if envelope.destination.node == follower =>
        {
            Delivery::Drop
        }
        _ => Delivery::Deliver,
    });
    cluster.request_expiry(leader, horizon);
    cluster.run_for(Duration::from_secs(2));
    assert!(cluster.count_id_records(leader, LANE) < record_count);
    cluster.remove_filter(chunk_filter);
    cluster.run_for(Duration::from_secs(5));
    assert_disk_prevents_a_second_order(&mut cluster, follower, horizon, record_count);
}

#[test]
fn policy_and_horizon_of_a_replayed_checkpoint_reach_the_id_index() {
    let mut cluster = Cluster::start(build_trimming_topology(HistoryPolicy::Discard, 1), 1);
    commit_policy(&mut cluster);
    cluster.wait_for_id_flush();
    cluster.run_for(Duration::from_secs(2));
    get_members(&cluster).into_iter().for_each(|node| cluster.restart_node(node));
    cluster.wait_until_converged(TIMEOUT);
    let (mut cluster, _, horizon) = submit_old_id(cluster);
    cluster.wait_for_id_flush();
    let count_records =
        |cluster: &Cluster| get_members(cluster).map(|node| cluster.count_id_records(node, LANE));
    let expected = count_records(&cluster).map(|count| count - 1);
    commit_horizon(&mut cluster, horizon);
    cluster.wait_until(TIMEOUT, "every member drops the record", |cluster| {
        count_records(cluster) == expected
    });
}
