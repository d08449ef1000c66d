//! IDs that are scoped by a business date, and the retries of a bank that starts to use dates.

use std::time::Duration;

use lanecast_protocol::{
    BusinessDate, ErrorKind, HistoryPolicy, IdPolicy, IdStatus, IdTime, NodeMessage, Refusal,
    ReplicaMessage, Response, SubmitStatus,
};
use lanecast_simulator::{CallId, ClientSetup, Cluster, Delivery, Load, Topology};

use crate::support::*;

const PAYLOAD: &[u8] = b"payload";

fn commit_policy(cluster: &mut Cluster) {
    let client_id = cluster.get_client_id(cluster.get_bank(LANE));
    cluster.request_date_policy(cluster.get_leader(LANE), client_id);
    cluster.wait_until(TIMEOUT, "the policy commits", |cluster| {
        let log = cluster.find_member(cluster.get_leader(LANE), LANE).unwrap().get_log();
        log.get_totals().id_expiry.policies.has_policy(client_id, IdPolicy::BusinessDate)
    });
}

fn submit_id(cluster: &mut Cluster, id: &[u8]) -> CallId {
    cluster.submit_transaction(cluster.get_bank(LANE), id, PAYLOAD)
}

/// Repeats a call that ends as `unknown`, as one does that met a crash or a change of leader.
fn fetch_status(cluster: &mut Cluster, id: &[u8]) -> SubmitStatus {
    let mut statuses = (0..3).map(|_| {
        let call = submit_id(cluster, id);
        cluster.wait_for_status(call, TIMEOUT)
    });
    statuses.find(|&status| status != SubmitStatus::Unknown).expect("a call has a definite status")
}

/// Returns the status that a retry of the new `id` must get.
fn order_id(cluster: &mut Cluster, id: &[u8]) -> SubmitStatus {
    match fetch_status(cluster, id) {
        SubmitStatus::Ordered(position) => SubmitStatus::Duplicate(position),
        status => panic!("id={} gets {status:?}", id.escape_ascii()),
    }
}

#[test]
fn policy_decides_which_new_ids_need_a_date_and_each_date_is_a_scope() {
    let mut cluster = Cluster::start(build_single_lane_topology(), 1);
    let (date, far_date) = (cluster.get_id_date(), "2027-02-02".parse::<BusinessDate>().unwrap());
    let refused = SubmitStatus::Refused;
    assert_eq!(fetch_status(&mut cluster, &date.scope_id(b"a")), refused(Refusal::DateNotAllowed));
    let undated_status = order_id(&mut cluster, b"old");

    commit_policy(&mut cluster);
    let ids = [date, BusinessDate(far_date.0 - 1)].map(|date| date.scope_id(b"a"));
    let statuses = ids.each_ref().map(|id| order_id(&mut cluster, id));
    assert_eq!(ids.each_ref().map(|id| fetch_status(&mut cluster, id)), statuses);
    assert_eq!(fetch_status(&mut cluster, b"a"), refused(Refusal::DateRequired));
    assert_eq!(fetch_status(&mut cluster, &far_date.scope_id(b"a")), refused(Refusal::DateTooFar));
    for id in [b"old".to_vec(), date.scope_id(b"old"), far_date.scope_id(b"old")] {
        assert_eq!(fetch_status(&mut cluster, &id), undated_status);
    }
}

/// Some delays put the original into the policy's entry, so that it is pending when that commits.
#[test]
fn retry_that_adds_a_date_around_the_commit_of_the_policy_is_ordered_once() {
    let mut duplicate_count = 0;
    for delay_ms in 0..12 {
        let mut cluster = Cluster::start(build_single_lane_topology(), 1);
        cluster.start_load(Load { rate: 1000.0, ..Load::default() });
        cluster.run_for(Duration::from_millis(200));
        let original = submit_id(&mut cluster, b"a");
        cluster.run_for(Duration::from_millis(delay_ms));
        commit_policy(&mut cluster);
        let id = cluster.get_id_date().scope_id(b"a");
        let status = fetch_status(&mut cluster, &id);
        let expected = cluster.wait_for_status(original, TIMEOUT).get_position();
        match expected {
            Some(position) => assert_eq!(status, SubmitStatus::Duplicate(position)),
            None => assert!(matches!(status, SubmitStatus::Ordered(_)), "{status:?}"),
        }
        duplicate_count += usize::from(expected.is_some());
    }
    assert!(duplicate_count > 0, "no original precedes the policy");
}

/// The gateway in the first leader's process still reaches it, and no other node does.
#[test]
fn deposed_leader_does_not_refuse_the_date_of_an_ordered_id() {
    let mut cluster = Cluster::start(build_single_lane_topology(), 1);
    let (leader, client_id) =
        (cluster.get_leader(LANE), cluster.get_client_id(cluster.get_bank(LANE)));
    let successor = get_members(&cluster).into_iter().find(|&node| node != leader).unwrap();
    let [near, far] = [leader, successor].map(|node| {
        cluster.add_client(ClientSetup {
            client_id,
            gateway: Some(node),
            options: Default::default(),
        })
    });
    cluster.run_for(Duration::from_secs(1));
    let filter = cluster.add_filter(move |envelope| {
        let is_cut = (envelope.source.node == leader) != (envelope.destination.node == leader);
        if is_cut { Delivery::Drop } else { Delivery::Deliver }
    });
    let is_leading = |cluster: &Cluster, node| cluster.find_member(node, LANE).unwrap().is_leader();
    cluster.wait_until(TIMEOUT, "the successor leads", |cluster| is_leading(cluster, successor));
    cluster.request_date_policy(successor, client_id);
    cluster.wait_until(TIMEOUT, "the successor commits the policy", |cluster| {
        let log = cluster.find_member(successor, LANE).unwrap().get_log();
        log.get_totals().id_expiry.policies.has_policy(client_id, IdPolicy::BusinessDate)
    });
    assert!(is_leading(&cluster, leader));
    let id = cluster.get_id_date().scope_id(b"a");
    let calls = [far, near].map(|client| cluster.submit_transaction(client, &id, PAYLOAD));
    cluster.run_for(Duration::from_millis(300));
    cluster.remove_filter(filter);
    let positions = calls.map(|call| cluster.wait_for_status(call, TIMEOUT).get_position());
    assert!(positions[0].is_some() && positions[0] == positions[1], "positions={positions:?}");
}

#[test]
fn expired_date_leaves_the_index_and_is_refused_with_and_without_the_date() {
    let mut cluster = Cluster::start(build_single_lane_topology(), 1);
    commit_policy(&mut cluster);
    cluster.wait_for_id_flush();
    let (date, kept_date) = (BusinessDate(20_000), BusinessDate(20_001));
    order_id(&mut cluster, &date.scope_id(b"a"));
    cluster.run_for(Duration::from_millis(500));
    let kept_status = order_id(&mut cluster, &kept_date.scope_id(b"a"));
    cluster.run_for(Duration::from_secs(1));
    let count_records =
        |cluster: &Cluster| get_members(cluster).map(|node| cluster.count_id_records(node, LANE));
    let expected = count_records(&cluster).map(|count| count - 1);

    cluster.request_expiry(cluster.get_leader(LANE), IdTime(date.to_id_time().0 + 1));
    cluster
        .wait_until(TIMEOUT, "the record is dropped", |cluster| count_records(cluster) == expected);
    for node in get_members(&cluster) {
        cluster.crash_node(node);
        cluster.wipe_disk(node);
        cluster.start_node(node);
        let ids = [date.scope_id(b"a"), b"a".to_vec(), kept_date.scope_id(b"a")];
        let [too_old, required] =
            [Refusal::TooOld, Refusal::DateRequired].map(SubmitStatus::Refused);
        assert_eq!(ids.map(|id| fetch_status(&mut cluster, &id)), [too_old, required, kept_status]);
        cluster.wait_until_converged(TIMEOUT);
    }
}

#[test]
fn lookup_finds_an_undated_id_under_any_date_and_refuses_to_deny_a_dated_one() {
    let mut cluster = Cluster::start(Topology::default(), 1);
    let (bank, date) = (cluster.get_bank(LANE), cluster.get_id_date());
    let [old_id, new_id] = [(); 2].map(|()| cluster.generate_id_for_lane(bank, LANE));
    let old_position = order_id(&mut cluster, &old_id).get_position();
    commit_policy(&mut cluster);
    let new_position = order_id(&mut cluster, &date.scope_id(&new_id)).get_position();

    let (client_id, gateway) = (cluster.get_client_id(bank), cluster.get_leader(LANE));
    for caller in [bank, cluster.get_operator()] {
        let session = cluster.open_raw_session(caller, gateway);
        let mut find_position = |id: Vec<u8>| {
            cluster.send_lookup(session, client_id, &[id]);
            match cluster.wait_for_response(session, TIMEOUT) {
                Response::LookUp(statuses) => match statuses[0] {
                    IdStatus::Final { position, .. } => Ok(Some(position)),
                    IdStatus::NotSeen { .. } => Ok(None),
                    status => panic!("status={status:?}"),
                },
                Response::Error { kind, .. } => Err(kind),
                response => panic!("response={response:?}"),
            }
        };
        assert_eq!(find_position(old_id.clone()), Ok(old_position));
        assert_eq!(find_position(date.scope_id(&old_id)), Ok(old_position));
        assert_eq!(find_position(date.scope_id(&new_id)), Ok(new_position));
        assert_eq!(find_position(BusinessDate(date.0 + 1).scope_id(&new_id)), Ok(None));
        assert_eq!(find_position(new_id.clone()), Err(ErrorKind::Invalid));
    }
}

/// A cluster that is restored without the policy would order the ID again without its date.
#[test]
fn archive_with_a_dated_id_has_the_policy_although_no_lane_has_reported_it() {
    let mut topology = build_trimming_topology(HistoryPolicy::Archive, 1);
    topology.retention.archive_url = Some("memory".to_owned());
    let mut cluster = Cluster::start(topology, 1);
    cluster.add_filter(|envelope| match envelope.message {
        NodeMessage::Replica(ReplicaMessage::IdExpiry(_)) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    commit_policy(&mut cluster);
    let id = cluster.get_id_date().scope_id(b"a");
    let position = order_id(&mut cluster, &id).get_position().unwrap();
    let find_contents = |cluster: &Cluster| {
        let contents = cluster.find_archive_head()?.contents.clone();
        (contents.end.order_point.position > position).then_some(contents)
    };
    cluster.wait_until(TIMEOUT, "the ID is archived", |cluster| find_contents(cluster).is_some());
    let policies = find_contents(&cluster).unwrap().id_expiry.policies;
    let client_id = cluster.get_client_id(cluster.get_bank(LANE));
    assert_eq!(policies.as_slice(), [(client_id, IdPolicy::BusinessDate)]);
}
