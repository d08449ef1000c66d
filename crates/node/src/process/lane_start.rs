//! Recovers a lane node's storage, and rebuilds an ID index that was written under a wrong key.

use std::sync::Arc;
use std::time::Duration;

use lanecast_lane::LaneRecovery;
use lanecast_node_storage::{
    LaneStorage, StorageError, StorageOptions, recover_lanes, set_aside_id_index,
};
use lanecast_protocol::{ClusterConfig, NodeId};
use lanecast_transport::{NodeCredentials, confirm_id_hash_key};

use super::run_future;
use crate::NodeError;

/// Without a confirmation in this time the node exits, as its peers may have the same wrong key.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(20);

/// If the key and the index disagree, either may be wrong. The index is replaced only once the key
/// is confirmed.
pub fn recover_under_key(
    config: &Arc<ClusterConfig>,
    node: NodeId,
    credentials: &NodeCredentials,
    options: &StorageOptions<'_>,
) -> Result<(LaneStorage, LaneRecovery), NodeError> {
    let error = match recover_lanes(config, node, options, || {}) {
        Err(error @ StorageError::IndexKeyMismatch(_)) => error,
        result => return Ok(result?),
    };
    tracing::warn!("the ID index does not match id-hash-key; asking the lane peers for their key");
    let confirmation = confirm_id_hash_key(config.clone(), node, credentials.clone());
    let result =
        run_future(async { tokio::time::timeout(CONFIRMATION_TIMEOUT, confirmation).await });
    if !result?.unwrap_or(Ok(false))? {
        return Err(error.into());
    }
    set_aside_id_index(config, node, options)?;
    Ok(recover_lanes(config, node, options, || {})?)
}
