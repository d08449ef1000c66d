//! Compares a lane node's `id-hash-key` with those of its peers, for a cluster whose ID has no check
//! value of that key. A peer answers only if its ID index agrees with its own key.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use lanecast_protocol::{ClusterConfig, Endpoint, GenerationState, NodeId, Role};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::discovery::fetch_state;
use crate::{NodeCredentials, NodeView, SetupError, Subject};

const RETRY_DELAY: Duration = Duration::from_millis(250);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

/// Asks the lane peers of `node` until they confirm its key (`true`), or fails once they refute it.
/// Returns `false` if their answers decide neither.
pub async fn confirm_id_hash_key(
    config: Arc<ClusterConfig>,
    node: NodeId,
    credentials: NodeCredentials,
) -> Result<bool, SetupError> {
    if config.cluster_id.get_key_check().is_some() {
        return Ok(true);
    }
    let view =
        NodeView::new(config, node, credentials, watch::Sender::new(GenerationState::Unknown))?;
    let lanes = view.config.lanes.iter().map(|lane| &lane.members[..]);
    let has_lanes = lanes.clone().any(|members| members.contains(&node));
    let lanes = Vec::from_iter(lanes.filter(|members| !has_lanes || members.contains(&node)));
    let mut requests = JoinSet::new();
    for peer in BTreeSet::from_iter(lanes.concat()).into_iter().filter(|&peer| peer != node) {
        requests.spawn(compare_key(view.clone(), peer));
    }
    let mut answers = BTreeMap::new();
    while let Some(result) = requests.join_next().await {
        answers.extend([result.expect("a request task panicked")]);
        let has_majority = |members: &[NodeId], is_equal| {
            let peers = members.iter().filter(|peer| answers.get(peer) == Some(&is_equal));
            peers.count() > members.len() / 2
        };
        if lanes.iter().any(|members| has_majority(members, false)) {
            return Err(SetupError::UnusableCredentials(format!(
                "id-hash-key differs from that of most members of a lane; copy the file from one \
                 of them to {}",
                view.node.name
            )));
        }
        if lanes.iter().all(|members| has_majority(members, true)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Asks each lane node once, as the node of `credentials`. Returns the check values of the keys of those that answer.
pub async fn fetch_key_checks(
    config: &ClusterConfig,
    credentials: &NodeCredentials,
) -> Result<Vec<u64>, SetupError> {
    let Subject::Node { id, .. } = credentials.get_certificate().identity.subject else {
        unreachable!("the certificate of NodeCredentials is a node's")
    };
    let generation = watch::Sender::new(GenerationState::Unknown);
    let view = NodeView::new(Arc::new(config.clone()), id, credentials.clone(), generation)?;
    let nodes = config.nodes.iter().filter(|node| node.roles.contains(&Role::Lane));
    let requests = nodes.map(|node| {
        let endpoint = Endpoint { node: node.id, role: Role::Lane };
        tokio::time::timeout(ANSWER_TIMEOUT, fetch_state(&view, endpoint))
    });
    Ok(join_all(requests).await.into_iter().filter_map(|answer| answer.ok()?.ok()?.1).collect())
}

/// Returns `peer`, and whether it has the key of `view`.
async fn compare_key(view: Arc<NodeView>, peer: NodeId) -> (NodeId, bool) {
    loop {
        let endpoint = Endpoint { node: peer, role: Role::Lane };
        if let Ok((_, key_check, _)) = fetch_state(&view, endpoint).await {
            return (peer, key_check == view.get_key_check());
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
