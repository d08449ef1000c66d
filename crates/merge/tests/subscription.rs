//! Which producers a consumer asks.

use lanecast_merge::Subscription;
use lanecast_protocol::{
    ClusterConfig, Endpoint, NodeConfig, NodeId, Role, SUBSCRIPTION_RENEWAL, Timestamp,
};

/// Runs 2.5 s of renewals on a stream that advances by 1 per renewal. `get_end` maps a rank and the
/// stream's end to that producer's reply. Returns the ranks that the last renewal asks.
fn run_renewals(get_end: impl Fn(u16, u64) -> Option<u64>) -> Vec<u16> {
    let producers = (0..120).map(|rank| Endpoint { node: NodeId(rank), role: Role::Replica });
    let (mut now, mut due_producers) = (Timestamp(0), Vec::new());
    let mut subscription = Subscription::new(producers.collect(), now);
    for stream_end in 100..125 {
        subscription.set_expected_end(stream_end);
        due_producers = subscription.poll_renewals(now);
        assert!(due_producers.len() <= 18, "{due_producers:?}");
        for &producer in &due_producers {
            if let Some(end) = get_end(producer.node.0, stream_end) {
                subscription.record_message(now, producer, end);
            }
        }
        now = now + SUBSCRIPTION_RENEWAL;
    }
    due_producers.iter().map(|producer| producer.node.0).collect()
}

#[test]
fn healthy_stream_has_two_producers() {
    assert_eq!(run_renewals(|_, end| Some(end)), [0, 1]);
}

#[test]
fn consumer_passes_forty_silent_or_stalled_producers() {
    for faulty_end in [None, Some(100)] {
        let ranks = run_renewals(|rank, end| if rank < 40 { faulty_end } else { Some(end) });
        assert_eq!(ranks.iter().filter(|&&rank| rank >= 40).count(), 2, "{ranks:?}");
        assert_eq!(ranks.len(), 14, "{ranks:?}");
    }
}

#[test]
fn one_false_end_does_not_disqualify_the_others_for_good() {
    let ranks = run_renewals(|_, end| Some(if end == 101 { u64::MAX } else { end }));
    assert_eq!(ranks, [0, 1]);
}

/// Runs 5 s of a gateway, which has the replicas 1 to 5 in its region and 6 in another. Each of those reports
/// a round after `delays_ms`. Returns the replicas that the last renewal asks.
fn select_replicas(delays_ms: [u64; 6]) -> Vec<u16> {
    let nodes = (0..=6).map(|id| NodeConfig {
        id: NodeId(id),
        region: if id == 6 { "west" } else { "east" }.to_owned(),
        roles: vec![if id == 0 { Role::Gateway } else { Role::Replica }],
        ..NodeConfig::default()
    });
    let config = ClusterConfig {
        regions: vec!["east".to_owned(), "west".to_owned()],
        rtt_ms: [("east-west".to_owned(), 30.0)].into(),
        nodes: nodes.collect(),
        ..ClusterConfig::default()
    };
    let mut subscription =
        Subscription::for_replicas(&config, &config.nodes[0], Role::Gateway, Timestamp(0));
    let mut replicas = Vec::new();
    for time_ms in 100..5100 {
        let now = Timestamp(time_ms * 1000);
        replicas =
            Some(subscription.poll_renewals(now)).filter(|due| !due.is_empty()).unwrap_or(replicas);
        for &replica in &replicas {
            let end_ms = time_ms - delays_ms[usize::from(replica.node.0) - 1];
            if end_ms.is_multiple_of(8) {
                subscription.record_message(now, replica, end_ms);
            }
        }
    }
    replicas.iter().map(|replica| replica.node.0).collect()
}

#[test]
fn gateway_keeps_replicas_that_are_level_and_one_of_another_region() {
    assert_eq!(select_replicas([0, 10, 0, 0, 0, 15]), [1, 2, 6]);
}

#[test]
fn gateway_replaces_late_replicas() {
    assert_eq!(select_replicas([40, 0, 40, 0, 0, 15]), [2, 4, 6]);
}
