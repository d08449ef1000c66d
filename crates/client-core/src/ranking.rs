//! The order and the interval at which a client dials the nodes of one role.

use std::time::Duration;

use lanecast_protocol::{ClientId, ClusterConfig, Endpoint, Role};

/// Returns the endpoints of `role` with their round trips from `region`, nearest first. The clients
/// of one region take turns in preferring each node.
pub fn rank_by_distance(
    config: &ClusterConfig,
    role: Role,
    region: &str,
    client_id: ClientId,
) -> Vec<(Endpoint, Duration)> {
    let rotation = compute_rotation(config, client_id);
    let attach_round_trip = |endpoint: Endpoint| {
        let node = config.find_node(endpoint.node).expect("a ranked endpoint has a node");
        (endpoint, config.get_round_trip(region, &node.region))
    };
    config.rank_endpoints(role, region, rotation).into_iter().map(attach_round_trip).collect()
}

/// Returns the index of the client among those of its region.
pub fn compute_rotation(config: &ClusterConfig, client_id: ClientId) -> usize {
    // Banks are assigned to the regions in rotation, so the IDs of one region's banks are congruent.
    (client_id.0 as usize).div_ceil(config.regions.len())
}

/// Returns how long a dial may take before the next node is dialed as well. A paused node accepts
/// the TCP connection and never answers, so its dial fails only after seconds.
pub fn compute_dial_stagger(round_trip: Duration) -> Duration {
    Duration::from_millis(250) + 4 * round_trip
}
