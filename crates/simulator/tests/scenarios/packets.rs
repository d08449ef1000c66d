//! The writes of a healthy lane node to the gateways.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lanecast_protocol::{AdmissionResult, GatewayMessage, LaneMessage, NodeMessage};
use lanecast_simulator::{Cluster, Load, Topology};

use crate::support::*;

#[test]
fn admission_results_share_writes_and_precede_their_summaries() {
    let topology = Topology { lane_count: 9, lane_node_count: 9, ..Topology::default() };
    let mut cluster = Cluster::start(topology, 1);
    cluster.start_load(Load {
        rate: 10_000.0,
        retry_ratio: 0.0,
        conflict_ratio: 0.0,
        ..Load::default()
    });
    cluster.run_for(Duration::from_secs(2));
    let envelopes = record_messages(&mut cluster, |envelope| Some(envelope.clone()));
    let round_duration = cluster.get_config().get_round_duration();
    // Each element is a round, a gateway and a leader.
    let (mut forwards, mut replies) = (BTreeSet::new(), BTreeSet::new());
    // Per gateway and leader, the last index that a summary has named. Each leader has one lane.
    let mut summarized_indexes = BTreeMap::new();
    for round in 0..120 {
        cluster.run_for(round_duration);
        for envelope in envelopes.take() {
            let (source, destination) = (envelope.source.node, envelope.destination.node);
            match envelope.message {
                NodeMessage::Lane(LaneMessage::Forward { .. }) => {
                    forwards.insert((round, source, destination));
                }
                NodeMessage::Gateway(GatewayMessage::Summary(summary)) => {
                    for header in summary.slots.iter().map(|slot| slot.header) {
                        let key = (destination, header.term.get_owner());
                        summarized_indexes.insert(key, header.index);
                    }
                }
                NodeMessage::Gateway(GatewayMessage::AdmissionResults {
                    admission_results,
                    ..
                }) => {
                    replies.insert((round, destination, source));
                    let last_index = summarized_indexes.get(&(destination, source));
                    let is_early = |result: &AdmissionResult| matches!(result, AdmissionResult::Pending { index, .. } if Some(index) > last_index);
                    assert!(admission_results.iter().all(is_early), "{admission_results:?}");
                }
                _ => {}
            }
        }
    }
    let (forward_count, reply_count) = (forwards.len(), replies.len());
    assert!(
        reply_count > 0 && 5 * reply_count < 2 * forward_count,
        "forward_count={forward_count} reply_count={reply_count}"
    );
}
