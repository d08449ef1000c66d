//! Retries that meet a change of leader or an outage.

use std::time::Duration;

use lanecast_client_core::ClientOptions;
use lanecast_protocol::{
    AdmissionResult, Batch, DuplicateStatus, GatewayMessage, LaneMessage, NodeMessage, Role,
    SubmitStatus,
};
use lanecast_simulator::{Cluster, Delivery, RareState, Topology};

use crate::support::*;

#[test]
fn retry_in_the_first_millisecond_of_a_term_gets_its_original_position() {
    let mut cluster = Cluster::start(Topology::default(), 1);
    let [leader, successor, follower] = get_members(&cluster);
    let client = add_client_at(&mut cluster, successor, ClientOptions::default());
    let final_call = cluster.submit_to_lane(LANE);
    cluster.run_for(Duration::from_secs(1));
    let (pending_call, entry) = replicate_batch(&mut cluster, &[leader, follower]);
    cluster.crash_node(leader);
    cluster.wait_until(TIMEOUT, "the failover", |cluster| {
        cluster.find_leader(LANE) == Some(successor)
    });

    let requests = record_messages(&mut cluster, move |envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::Forward { request_id, .. })
            if envelope.source.node == successor =>
        {
            Some(request_id)
        }
        _ => None,
    });
    let replies = record_messages(&mut cluster, |envelope| match &envelope.message {
        NodeMessage::Gateway(GatewayMessage::AdmissionResults {
            request_id,
            admission_results,
            ..
        }) => Some((*request_id, admission_results.clone())),
        _ => None,
    });
    let calls = [final_call, pending_call];
    let retries = calls.map(|call| cluster.resubmit_call(call, client));
    cluster.wait_until(Duration::from_micros(800), "the gateway forwards the retries", |_| {
        !requests.borrow().is_empty()
    });

    for (call, retry) in calls.into_iter().zip(retries) {
        let status = cluster.wait_for_status(retry, DELIVERY_TIME_MAX);
        assert_eq!(Some(status), cluster.find_position(call).map(SubmitStatus::Duplicate));
    }
    let (duplicate_status, position) =
        (DuplicateStatus::Duplicate, cluster.find_position(final_call).unwrap());
    let expected = vec![
        AdmissionResult::Final { duplicate_status, position },
        AdmissionResult::Pending {
            duplicate_status,
            term: entry.term,
            index: entry.index,
            offset: 0,
        },
    ];
    assert!(replies.borrow().contains(&(requests.borrow()[0], expected)), "{replies:?}");
    assert_recovery(&mut cluster);
}

#[test]
fn timed_out_attempt_with_a_refused_retry_is_unknown() {
    for retry_refusals in [false, true] {
        let mut cluster = Cluster::start(separate_roles(Topology::default()), 1);
        let [_, successor, follower] = get_members(&cluster);
        let options = ClientOptions {
            deadline: Duration::from_secs(4),
            retry_refusals,
            ..Default::default()
        };
        let gateway = cluster.list_nodes_with_role(Role::Gateway)[0];
        let client = add_client_at(&mut cluster, gateway, options);
        let count_statuses = |cluster: &Cluster| {
            [RareState::UnknownStatus, RareState::UnavailableStatus]
                .map(|state| cluster.get_coverage().get_count(state))
        };
        let [unknown_count, refusal_count] = count_statuses(&cluster);
        cluster.pause_node(successor);
        cluster.pause_node(follower);
        let call = cluster.submit_transfer(client, LANE);

        assert_eq!(cluster.wait_for_status(call, TIMEOUT), SubmitStatus::Unknown);
        let counts = count_statuses(&cluster);
        assert!(counts[0] > unknown_count && counts[1] > refusal_count, "counts={counts:?}");
        // The first attempt commits after all, so a refusal would have been false.
        assert_recovery(&mut cluster);
        assert!(cluster.find_position(call).is_some());
    }
}

/// The bytes are in the client ID, the transaction ID and the payload.
#[test]
fn transaction_with_a_bit_flipped_in_the_gateway_is_refused_and_resent() {
    let byte_indexes: [fn(usize) -> usize; 3] = [|_| 0, |_| 7, |byte_count| byte_count - 1];
    for select_byte in byte_indexes {
        let mut cluster = Cluster::start(Topology::default(), 1);
        let forwards = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
        let writer = forwards.clone();
        let filter = cluster.add_filter(move |envelope| match envelope.message {
            NodeMessage::Lane(LaneMessage::Forward { .. }) => {
                writer.borrow_mut().push(envelope.clone());
                Delivery::Drop
            }
            _ => Delivery::Deliver,
        });
        let call = cluster.submit_to_lane(LANE);
        cluster.wait_until(TIMEOUT, "the gateway forwards", |_| !forwards.borrow().is_empty());
        cluster.remove_filter(filter);
        let mut envelope = forwards.borrow_mut().remove(0);
        let NodeMessage::Lane(LaneMessage::Forward { batch, .. }) = &mut envelope.message else {
            unreachable!("the filter keeps only Forward requests");
        };
        let (expected, mut bytes) = (batch.clone(), batch.as_bytes().to_vec());
        bytes[select_byte(expected.as_bytes().len())] ^= 1;
        *batch = Batch::from_bytes(bytes.into()).unwrap();
        cluster.inject_message(envelope);

        let status = cluster.wait_for_status(call, Duration::from_millis(500));
        assert_eq!(Some(status), cluster.find_position(call).map(SubmitStatus::Ordered));
        assert_recovery(&mut cluster);
    }
}
