//! The links of a node whose binary lacks the active cluster version.

use std::time::Duration;

use lanecast_protocol::*;

use crate::cluster::*;
use crate::reload::is_link_working;

#[tokio::test]
async fn node_that_lacks_the_committed_version_keeps_no_link_and_still_reports_to_the_operator() {
    let next = ClusterVersion(ClusterVersion::HIGHEST.0 + 1);
    for outdated in [EAST_GATEWAY, WEST_LANE] {
        let cluster = TestCluster::create();
        let [mut gateway, mut lane] =
            [EAST_GATEWAY, WEST_LANE].map(|role| cluster.start_role(role));
        assert!(is_link_working(&mut gateway, &mut lane, TEST_TIMEOUT).await);
        let role = if outdated == WEST_LANE { &mut lane } else { &mut gateway };
        for version in [next, ClusterVersion::FIRST] {
            role.bus.send(&mut Outbox { cluster_version: Some(version), ..Outbox::default() });
        }
        let wait_for_close = async {
            while is_link_working(&mut gateway, &mut lane, Duration::from_secs(2)).await {}
        };
        tokio::time::timeout(TEST_TIMEOUT, wait_for_close).await.unwrap();

        let connector = cluster.create_connector("operator");
        for endpoint in [EAST_GATEWAY, WEST_LANE] {
            let node = cluster.config.find_node(endpoint.node).unwrap();
            let active = if endpoint == outdated { next } else { ClusterVersion::HIGHEST };
            let expected = ClusterVersionStatus { active, highest: ClusterVersion::HIGHEST };
            assert_eq!(connector.probe_node(node).await.unwrap().cluster_version, expected);
        }
    }
}
