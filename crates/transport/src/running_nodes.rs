//! Finds the running lane nodes on behalf of a stopped node.

use std::collections::BTreeSet;
use std::sync::Arc;

use lanecast_protocol::{ClusterConfig, Endpoint, GenerationState, NodeId, Role};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::hello::Source;
use crate::{ConnectError, NodeCredentials, NodeView, ReadError, SetupError};

/// Returns the lane nodes that accept or refuse a handshake with the `credentials` of `node`, which opens no link.
pub async fn list_running_lane_nodes(
    config: Arc<ClusterConfig>,
    node: NodeId,
    credentials: NodeCredentials,
) -> Result<BTreeSet<NodeId>, SetupError> {
    let generation = watch::Sender::new(GenerationState::Unknown);
    let view = NodeView::new(config, node, credentials, generation)?;
    let mut requests = JoinSet::new();
    for peer in view.config.nodes.iter().filter(|peer| peer.roles.contains(&Role::Lane)) {
        let (view, endpoint) = (view.clone(), Endpoint { node: peer.id, role: Role::Lane });
        requests.spawn(async move {
            let source = Source::Discovery(view.node.roles[0]);
            let result = view.build_dialer().dial_endpoint(endpoint, source).await;
            let has_answered = matches!(
                result,
                Ok(_)
                    | Err(ConnectError::InvalidPeerCertificate(_)
                        | ConnectError::PeerCertificateExpired(_)
                        | ConnectError::CertificateRejected(_)
                        | ConnectError::Handshake(ReadError::Malformed(_))
                        | ConnectError::Rejected(_)
                        | ConnectError::OtherGeneration { .. }
                        | ConnectError::Revoked(_)
                        | ConnectError::Busy(_))
            );
            has_answered.then_some(endpoint.node)
        });
    }
    Ok(requests.join_all().await.into_iter().flatten().collect())
}
