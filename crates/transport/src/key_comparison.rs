//! Compares a lane node's `id-hash-key` with those of its peers, for a cluster whose ID has no check
//! value of that key. A peer answers only if its ID index agrees with its own key.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lanecast_protocol::{ClusterConfig, Endpoint, GenerationState, NodeId, Role};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::discovery::fetch_state;
use crate::{NodeCredentials, NodeView, SetupError};

const RETRY_DELAY: Duration = Duration::from_millis(250);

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
