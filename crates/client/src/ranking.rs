//! The order and pace in which a client dials the nodes of one role.

use std::time::Duration;

use lanecast_protocol::{ClusterConfig, Endpoint, Role};

/// Returns the endpoints of `role` with their round trips from `region`, nearest first.
pub(crate) fn rank_by_distance(
    config: &ClusterConfig,
    role: Role,
    region: &str,
    rotation: usize,
) -> Vec<(Endpoint, Duration)> {
    let attach_round_trip = |endpoint: Endpoint| {
        let node = config.find_node(endpoint.node).expect("a ranked endpoint has a node");
        (endpoint, config.get_round_trip(region, &node.region))
    };
    config.rank_endpoints(role, region, rotation).into_iter().map(attach_round_trip).collect()
}

/// Returns how long a dial may take before the next node is dialed as well. A paused node accepts
/// the TCP connection and never answers, so its dial fails only after seconds.
pub(crate) fn compute_dial_stagger(round_trip: Duration) -> Duration {
    Duration::from_millis(250) + 4 * round_trip
}
