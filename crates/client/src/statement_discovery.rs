//! Finds replicas that keep statements although the client's cluster file says that they do not.

use std::sync::Arc;
use std::time::Duration;

use lanecast_protocol::{Endpoint, NodeId};
use lanecast_transport::Connector;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::connection::fetch_replica_list;
use crate::node_dialer::NodeDialer;

const POLL_INTERVAL: Duration = Duration::from_millis(300);

/// Each method returns the replicas with statements in a newer cluster file, if one of `endpoints` is among them.
#[derive(Clone)]
pub(crate) struct StatementDiscovery {
    connector: Connector,
    own_revision: u64,
    /// The replicas that the client does not dial for statements.
    endpoints: Arc<[Endpoint]>,
}

impl StatementDiscovery {
    pub fn new(dialer: &NodeDialer) -> StatementDiscovery {
        StatementDiscovery {
            connector: dialer.connector.clone(),
            own_revision: dialer.config.revision,
            endpoints: dialer.list_unselected_endpoints().into(),
        }
    }

    /// Asks each replica once, in parallel.
    pub async fn ask_all_replicas(self) -> Option<Vec<NodeId>> {
        let requests = self.endpoints.iter().map(|&endpoint| self.clone().ask_replica(endpoint));
        let mut tasks = JoinSet::from_iter(requests);
        loop {
            if let Ok(Some(nodes)) = tasks.join_next().await? {
                return Some(nodes);
            }
        }
    }

    /// Asks one replica after each `POLL_INTERVAL`, without a limit.
    pub async fn poll_replicas(self) -> Option<Vec<NodeId>> {
        for &endpoint in self.endpoints.iter().cycle() {
            sleep(POLL_INTERVAL).await;
            if let Some(nodes) = self.clone().ask_replica(endpoint).await {
                return Some(nodes);
            }
        }
        None
    }

    async fn ask_replica(self, endpoint: Endpoint) -> Option<Vec<NodeId>> {
        let (revision, nodes) = fetch_replica_list(&self.connector, endpoint, true).await?;
        let has_new_node = self.endpoints.iter().any(|other| nodes.contains(&other.node));
        (revision > self.own_revision && has_new_node).then_some(nodes)
    }
}
