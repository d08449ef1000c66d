//! The data directory of a stopped lane node, opened to recover lanes that have lost their majority.

use std::num::NonZeroU64;
use std::path::Path;

use lanecast_lane::{ClusterLogState, LaneRecovery, RecoveryPlan};
use lanecast_protocol::{ClusterConfig, Incarnation, NodeId};
use lanecast_transport::NodeCredentials;

use crate::NodeError;
use lanecast_node_storage::{LaneStorage, StorageOptions, replay_directory};

/// Holds the directory's lock, so the node cannot start meanwhile.
pub struct StoppedNode {
    /// The caller adds the frontiers that a replica on this node has stored, and the status of
    /// every other node.
    pub log_state: ClusterLogState,
    lane_count: usize,
    recovery: LaneRecovery,
    storage: LaneStorage,
}

impl StoppedNode {
    /// Replays the directory at `path`. Unlike a start of the node, it never replaces a damaged one.
    pub fn open(
        config: &ClusterConfig,
        node: NodeId,
        credentials: &NodeCredentials,
        path: &Path,
    ) -> Result<StoppedNode, NodeError> {
        let id_hash_key = credentials.verify_id_hash_key(config.cluster_id)?;
        let options = StorageOptions::for_system_disk(path, id_hash_key)?;
        let (storage, recovery) = replay_directory(config, node, &options, false)?;
        let lane_count = config.lanes.len();
        Ok(StoppedNode { log_state: ClusterLogState::default(), lane_count, recovery, storage })
    }

    /// Plans the recovery, and makes it durable if it has any lane and `confirm_plan` accepts it.
    pub fn force_recovery<E: From<NodeError>>(
        mut self,
        confirm_plan: impl FnOnce(&RecoveryPlan) -> Result<(), E>,
    ) -> Result<RecoveryPlan, E> {
        let incarnation = Incarnation(rand::random::<NonZeroU64>().get());
        let plan = self.recovery.plan_forced_recovery(self.log_state, self.lane_count, incarnation);
        confirm_plan(&plan)?;
        if !plan.lanes.is_empty() {
            plan.records.iter().for_each(|record| self.storage.wal.append(record.clone()));
            self.storage.wal.sync().map_err(NodeError::from)?;
            plan.proven_incarnation.inspect(|&id| self.storage.store_disk_proof(id));
        }
        Ok(plan)
    }
}
