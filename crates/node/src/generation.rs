//! Decides which generation of the cluster a starting node belongs to.

use lanecast_lane::{FounderFlag, LaneRecovery};
use lanecast_protocol::{ClusterConfig, Generation, GenerationState};
use lanecast_storage::{GenerationFile, StoredGeneration};

use crate::NodeError;

/// What the data directory of a node with the role `lane` or `replica` holds.
pub struct NodeData<'a> {
    pub generation_file: GenerationFile,
    pub lane_recovery: Option<&'a LaneRecovery>,
    pub has_replica_files: bool,
}

pub struct NodeGeneration {
    state: GenerationState,
    file: Option<GenerationFile>,
    /// Of a lane node, with the fingerprint of its directory.
    founder_flag: Option<(FounderFlag, u64)>,
}

impl NodeGeneration {
    /// Refuses `data` of another generation than the one that `config` names.
    pub fn open(
        config: &ClusterConfig,
        data: Option<NodeData<'_>>,
    ) -> Result<NodeGeneration, NodeError> {
        let restored = config.get_restored_generation_id().map(|id| Generation::Restored { id });
        let Some(NodeData { generation_file, lane_recovery, has_replica_files }) = data else {
            let state = restored.map_or(GenerationState::Unknown, GenerationState::Known);
            return Ok(NodeGeneration { state, file: None, founder_flag: None });
        };
        let stored = generation_file.load_generation()?;
        let founder_flag = lane_recovery
            .map(|recovery| (recovery.get_founder_flag(), recovery.get_directory().fingerprint));
        let (state, file) = (GenerationState::Unknown, Some(generation_file));
        let mut node = NodeGeneration { state, file, founder_flag };
        let has_run = lane_recovery.and_then(LaneRecovery::get_recorded_fingerprint).is_some();
        match (stored, restored) {
            (StoredGeneration::Intact(generation @ Generation::Initial { .. }), None) => {
                node.set_generation(generation);
            }
            (StoredGeneration::Intact(generation), Some(expected)) if generation == expected => {
                node.set_generation(generation);
            }
            (StoredGeneration::Intact(Generation::Restored { id }), _)
                if config.restores.iter().all(|restore| restore.generation_id != Some(id)) =>
            {
                return Err(NodeError::UnlistedRestore { generation_id: id });
            }
            (StoredGeneration::Intact(_), _) => return Err(NodeError::UnrestoredData),
            (StoredGeneration::Missing, Some(_)) if has_run || has_replica_files => {
                return Err(NodeError::UnrestoredData);
            }
            (_, Some(generation)) => node.adopt_generation(&generation)?,
            (StoredGeneration::Missing, None) if has_run => {
                node.state = GenerationState::Unrecorded
            }
            (StoredGeneration::Missing, None) => {
                let directory = lane_recovery.map(LaneRecovery::get_directory);
                if let Some(directory) = directory.filter(|directory| !directory.is_replacement) {
                    node.state = GenerationState::Unused { fingerprint: directory.fingerprint };
                }
            }
            (StoredGeneration::Damaged, None) => {
                tracing::warn!("the generation file is damaged; asking the other nodes");
            }
        }
        Ok(node)
    }

    pub fn get_state(&self) -> &GenerationState {
        &self.state
    }

    /// Makes `generation` durable. Requires that none is known.
    pub fn adopt_generation(&mut self, generation: &Generation) -> Result<(), NodeError> {
        self.file.iter().try_for_each(|file| file.store_generation(generation))?;
        tracing::info!(generation_id = generation.compute_id(), "generation adopted");
        self.set_generation(generation.clone());
        Ok(())
    }

    fn set_generation(&mut self, generation: Generation) {
        if let Some((flag, fingerprint)) = &self.founder_flag {
            flag.get_or_init(|| generation.has_founder(*fingerprint));
        }
        self.state = GenerationState::Known(generation);
    }
}
