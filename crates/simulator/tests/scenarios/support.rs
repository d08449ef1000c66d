//! Steps and assertions that several scenarios share.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use lanecast_client_core::ClientOptions;
use lanecast_ledger::{AccountId, Operation};
use lanecast_protocol::{
    ClientId, ClusterVersion, ConsensusMessage, Entry, HistoryPolicy, LaneId, LaneMessage, NodeId,
    NodeMessage, ResultCode, RetentionConfig, Role, SubmitStatus, Term,
};
use lanecast_simulator::{
    CallId, ClientHandle, ClientSetup, Cluster, Delivery, Envelope, Topology,
};

/// A lane whose home is the region `east`.
pub const LANE: LaneId = LaneId(0);
/// The bound of P4.
pub const DELIVERY_TIME_MAX: Duration = Duration::from_secs(2);
pub const TIMEOUT: Duration = Duration::from_secs(10);

pub fn build_single_lane_topology() -> Topology {
    Topology { lane_count: 1, ..Topology::default() }
}

/// Moves the gateways and aggregators of `topology` into one process per role and region.
pub fn separate_roles(topology: Topology) -> Topology {
    Topology { gateway_count: 3, aggregator_count: 3, ..topology }
}

/// Returns a topology with separate roles whose members trim as early as `history` allows.
pub fn build_trimming_topology(history: HistoryPolicy, lane_count: usize) -> Topology {
    let retention = RetentionConfig {
        history,
        log_retention_s: 0.0,
        snapshot_interval_s: 0.2,
        checkpoint_interval_s: 0.1,
        ..RetentionConfig::default()
    };
    let mut topology =
        Topology { retention, wal_segment_bytes: 16 << 10, lane_count, ..Topology::default() };
    // A cache would serve the trimmed entries.
    topology.settings.log_cache_mib = 0;
    separate_roles(topology)
}

/// Returns the preferred leader of [`LANE`], its far successor and its near follower.
pub fn get_members(cluster: &Cluster) -> [NodeId; 3] {
    cluster.list_members(LANE).try_into().expect("the lane has three members")
}

pub fn get_term(cluster: &Cluster, node: NodeId) -> Term {
    cluster.find_member(node, LANE).expect("the node has a process").get_term()
}

/// Adds a client of the bank of [`LANE`] that uses only `gateway`, from the region of that node.
pub fn add_client_at(
    cluster: &mut Cluster,
    gateway: NodeId,
    options: ClientOptions,
) -> ClientHandle {
    let node = cluster.get_config().nodes.iter().find(|node| node.id == gateway).unwrap();
    let options = ClientOptions { gateway_region: Some(node.region.clone()), ..options };
    let client =
        cluster.add_client(ClientSetup { client_id: ClientId(1), gateway: Some(gateway), options });
    let call = cluster.submit_transfer(client, LANE);
    cluster.wait_for_result(call, TIMEOUT);
    client
}

/// Collects what `select` returns for each message from now on.
pub fn record_messages<T: 'static>(
    cluster: &mut Cluster,
    select: impl Fn(&Envelope) -> Option<T> + 'static,
) -> Rc<RefCell<Vec<T>>> {
    let records = Rc::new(RefCell::new(Vec::new()));
    let writer = records.clone();
    cluster.add_filter(move |envelope| {
        writer.borrow_mut().extend(select(envelope));
        Delivery::Deliver
    });
    records
}

/// Returns the entry that holds `call` in the cached log of `node`.
pub fn find_entry(cluster: &Cluster, node: NodeId, call: CallId) -> Option<&Entry> {
    let (log, id) = (cluster.find_member(node, LANE)?.get_log(), &cluster.get_call(call).id);
    let mut entries = log.iter_after(log.get_commit_index());
    entries.find(|entry| entry.batch.to_batch().iter().any(|transaction| transaction.id == id))
}

pub fn has_synced(cluster: &Cluster, node: NodeId, entry: &Entry) -> bool {
    let log = cluster.find_member(node, LANE).expect("the node has a process").get_log();
    log.contains(entry.compute_id()) && log.get_synced_index() >= entry.index
}

/// Returns the committed entry at the index of `entry`.
pub fn get_committed_entry<'a>(cluster: &'a Cluster, entry: &Entry) -> &'a Entry {
    &cluster.get_committed_entries(LANE)[entry.index.0 as usize - 1]
}

/// Submits a transfer, and runs until the leader has appended it and exactly `holders` have synced
/// it. The other followers get no further entry of that term; the leader's disk stalls unless it is
/// a holder. Requires a lane without other load.
pub fn replicate_batch(cluster: &mut Cluster, holders: &[NodeId]) -> (CallId, Entry) {
    let leader = cluster.get_leader(LANE);
    let (leader_term, receivers) = (get_term(cluster, leader), holders.to_vec());
    let mut has_sent_batch = false;
    cluster.add_filter(move |envelope| {
        if let NodeMessage::Lane(LaneMessage::Consensus { lane: LANE, message, .. }) =
            &envelope.message
            && let ConsensusMessage::Append { term, entries, .. } = message
            && *term == leader_term
        {
            has_sent_batch |= entries.iter().any(|entry| !entry.batch.is_empty());
            if has_sent_batch && !receivers.contains(&envelope.destination.node) {
                return Delivery::Drop;
            }
        }
        Delivery::Deliver
    });
    let call = cluster.submit_to_lane(LANE);
    cluster.wait_until(TIMEOUT, "the leader appends", |cluster| {
        find_entry(cluster, leader, call).is_some()
    });
    let entry = find_entry(cluster, leader, call).unwrap().clone();
    if !holders.contains(&leader) {
        cluster.stall_disk(leader);
    }
    cluster.wait_until(TIMEOUT, "the holders sync", |cluster| {
        holders.iter().all(|&node| has_synced(cluster, node, &entry))
    });
    for node in cluster.list_members(LANE) {
        assert_eq!(has_synced(cluster, node, &entry), holders.contains(&node), "node={node}");
    }
    (call, entry)
}

/// Submits a transfer to each lane, and returns the time until all are acknowledged and applied by
/// every running replica. Panics after [`DELIVERY_TIME_MAX`].
#[track_caller]
pub fn measure_delivery(cluster: &mut Cluster) -> Duration {
    let lanes = cluster.list_lanes().into_iter();
    let calls: Vec<_> = lanes.map(|lane| cluster.submit_to_lane(lane)).collect();
    cluster.wait_until(DELIVERY_TIME_MAX, "each lane delivers", |cluster| {
        calls.iter().all(|&call| cluster.is_delivered(call))
    })
}

/// Repeats [`measure_delivery`] without a gap for `duration`, and returns the longest time.
#[track_caller]
pub fn assert_continuous_delivery(cluster: &mut Cluster, duration: Duration) -> Duration {
    let (end_time, mut longest_time) = (cluster.get_time() + duration, Duration::ZERO);
    while cluster.get_time() < end_time {
        longest_time = longest_time.max(measure_delivery(cluster));
    }
    longest_time
}

/// Runs for several election delays, in which none of `nodes` may lead [`LANE`].
#[track_caller]
pub fn assert_no_election(cluster: &mut Cluster, nodes: &[NodeId]) {
    let is_elected = cluster.run_until(Duration::from_secs(5), |cluster| {
        nodes
            .iter()
            .any(|&node| cluster.find_member(node, LANE).is_some_and(|member| member.is_leader()))
    });
    assert!(!is_elected, "one of {nodes:?} was elected\n{cluster}");
}

/// Ends all faults. Every lane must then deliver, the latest acknowledged calls must get their
/// positions and results again, and all replicas must have the same state.
#[track_caller]
pub fn assert_recovery(cluster: &mut Cluster) {
    cluster.stop_load();
    cluster.heal_all();
    cluster.wait_until_converged(TIMEOUT);
    measure_delivery(cluster);
    let calls = cluster.iter_calls().rev().filter(|(_, call)| call.result.is_some()).take(200);
    let calls: Vec<_> = calls.map(|(id, call)| (id, call.clone())).collect();
    let retries: Vec<_> =
        calls.iter().map(|(id, call)| cluster.resubmit_call(*id, call.client)).collect();
    cluster.wait_until_converged(TIMEOUT);
    for ((_, call), retry) in calls.iter().zip(retries) {
        let position = call.status.and_then(SubmitStatus::get_position);
        let retry = cluster.get_call(retry);
        assert_eq!(retry.status, position.map(SubmitStatus::Duplicate), "{call:?}");
        assert_eq!(retry.result, call.result, "{call:?}");
    }
    let replicas = cluster.list_nodes_with_role(Role::Replica).into_iter();
    let statuses = replicas.map(|node| cluster.find_replica(node).unwrap().build_status());
    let hashes: Vec<_> = statuses.map(|status| (status.chain_hash, status.state_digest)).collect();
    assert!(hashes.iter().all(|hash| *hash == hashes[0]), "the replicas' hashes differ");
}

/// Ends all faults after more data was lost than the lane tolerates. The lane may stay unavailable,
/// but a retry of an acknowledged call gets either its original position or none.
#[track_caller]
pub fn assert_positions_are_stable(cluster: &mut Cluster) {
    let calls = cluster.iter_calls().filter(|(_, call)| call.result.is_some());
    let calls: Vec<_> = calls.map(|(id, call)| (id, call.clone())).collect();
    assert!(calls.len() >= 100, "only {} calls are acknowledged", calls.len());
    cluster.heal_all();
    cluster.run_for(Duration::from_secs(3));
    cluster.stop_load();
    cluster.run_for(TIMEOUT);
    let retries: Vec<_> =
        calls.iter().map(|(id, call)| cluster.resubmit_call(*id, call.client)).collect();
    cluster.run_for(TIMEOUT);
    let answered = retries.iter().filter(|&&retry| cluster.get_call(retry).result.is_some());
    println!("answered_count={} retry_count={}", answered.count(), retries.len());
    for ((_, call), retry) in calls.iter().zip(retries) {
        let status =
            cluster.get_call(retry).status.filter(|status| status.get_position().is_some());
        let expected =
            call.status.and_then(SubmitStatus::get_position).map(SubmitStatus::Duplicate);
        assert!(status.is_none() || status == expected, "status={status:?} for {call:?}");
    }
}

/// Runs for `duration`. Returns the longest time in which one of `replicas` applied nothing.
pub fn measure_gap(cluster: &mut Cluster, replicas: &[NodeId], duration: Duration) -> Duration {
    let (start, mut gap) = (cluster.get_time(), Duration::ZERO);
    let mut changes =
        Vec::from_iter(replicas.iter().map(|&node| (cluster.get_applied_position(node), start)));
    while cluster.get_time() < start + duration {
        cluster.run_for(Duration::from_millis(1));
        for (&replica, change) in replicas.iter().zip(&mut changes) {
            gap = gap.max(cluster.get_time() - change.1);
            if cluster.get_applied_position(replica) > change.0 {
                *change = (cluster.get_applied_position(replica), cluster.get_time());
            }
        }
    }
    gap
}

/// Drops the consensus messages that the transport drops below cluster version 4, so no voter defers its backlog.
pub fn use_consensus_of_version_3(cluster: &mut Cluster) {
    cluster.add_filter(|envelope| {
        let is_dropped =
            matches!(envelope.message, NodeMessage::Lane(LaneMessage::Consensus { .. }))
                && envelope.message.clone().convert_to_version(ClusterVersion(3)).is_none();
        if is_dropped { Delivery::Drop } else { Delivery::Deliver }
    });
}

pub fn count_entry_bytes(entries: &[Entry]) -> usize {
    entries.iter().map(Entry::estimate_bytes).sum()
}

/// Opens `range_count` ranges of accounts, each of which adds 1 MiB to a snapshot.
pub fn open_accounts(cluster: &mut Cluster, range_count: u64) {
    for index in 1..=range_count {
        let (first, owner, mut payload) = (AccountId(index << 20), ClientId(1), Vec::new());
        Operation::OpenAccounts { first, count: 1 << 16, owner, overdraft_limit: 0 }
            .encode(b"", &mut payload);
        let id = cluster.generate_id();
        let call = cluster.submit_transaction(cluster.get_operator(), &id, &payload);
        assert_eq!(cluster.wait_for_result(call, TIMEOUT), ResultCode::SUCCESS);
    }
}
