//! Decides which generation of the cluster a starting node belongs to.

use lanecast_lane::{InitialMemberFlag, LaneRecovery};
use lanecast_protocol::{ClusterConfig, Generation, GenerationState};
use lanecast_storage::{GenerationFile, GenerationRecord, StoredGeneration};

use crate::StorageError;

/// The contents of the data directory of a node with the role `lane` or `replica`.
pub struct NodeData<'a> {
    pub generation_file: GenerationFile,
    pub lane_recovery: Option<&'a LaneRecovery>,
    pub has_replica_files: bool,
    /// A random number, used if the directory has no nonce yet.
    pub new_nonce: u64,
}

pub struct NodeGeneration {
    state: GenerationState,
    /// With the nonce that it holds.
    file: Option<(GenerationFile, u64)>,
    /// Of a lane node, with the token of its directory.
    initial_member_flag: Option<(InitialMemberFlag, u64)>,
}

impl NodeGeneration {
    /// Refuses `data` of another generation than the one that `config` names.
    pub fn open(
        config: &ClusterConfig,
        data: Option<NodeData<'_>>,
    ) -> Result<NodeGeneration, StorageError> {
        let restored = config.get_restored_generation_id().map(|id| Generation::Restored { id });
        let Some(NodeData { generation_file, lane_recovery, has_replica_files, new_nonce }) = data
        else {
            let state = GenerationState::Unknown;
            return Ok(NodeGeneration { state, file: None, initial_member_flag: None });
        };
        let stored = generation_file.load_generation()?;
        let record = match &stored {
            StoredGeneration::Intact(record) => record.clone(),
            _ => GenerationRecord { nonce: new_nonce, generation: None },
        };
        let directory = lane_recovery.map(LaneRecovery::get_directory);
        let token = directory.map_or(0, |directory| directory.fingerprint ^ record.nonce);
        let mut node = NodeGeneration {
            state: GenerationState::Unknown,
            file: Some((generation_file.clone(), record.nonce)),
            initial_member_flag: lane_recovery
                .map(|recovery| (recovery.get_initial_member_flag(), token)),
        };
        let has_run = lane_recovery.and_then(LaneRecovery::get_recorded_fingerprint).is_some();
        if let Some(generation) = record.generation {
            check_stored_generation(config, &generation, restored)?;
            node.set_generation(generation);
        } else if let Some(generation) = restored {
            // Marks a directory that was empty under this restore. It lacks the revocations, so it takes the
            // generation from a peer, with which they come.
            let marker = GenerationRecord { nonce: generation.compute_id(), generation: None };
            match stored {
                StoredGeneration::Damaged => node.adopt_generation(&generation)?,
                _ if record.nonce == marker.nonce => {}
                _ if has_run || has_replica_files => return Err(StorageError::UnrestoredData),
                _ => generation_file.store_generation(&marker)?,
            }
        } else if stored == StoredGeneration::Damaged {
            tracing::warn!("the generation file is damaged; asking the other nodes");
        } else if has_run {
            if stored == StoredGeneration::Missing {
                node.state = match lane_recovery.is_some_and(LaneRecovery::has_recovered_lane) {
                    true => GenerationState::UnrecordedSoleVoter,
                    false => GenerationState::Unrecorded,
                };
            }
        } else if let Some(directory) = directory {
            // The token must be durable first: another initial member may include it in a
            // generation, and this node may restart before it learns of that. Without the file, a
            // replacement directory would count as `Unrecorded` at its next start.
            generation_file.store_generation(&record)?;
            if !directory.is_replacement {
                node.state = GenerationState::Unused { token };
            }
        }
        Ok(node)
    }

    pub fn get_state(&self) -> &GenerationState {
        &self.state
    }

    /// Makes `generation` durable. Requires that none is known.
    pub fn adopt_generation(&mut self, generation: &Generation) -> Result<(), StorageError> {
        if let Some((file, nonce)) = &self.file {
            file.store_generation(&GenerationRecord {
                nonce: *nonce,
                generation: Some(generation.clone()),
            })?;
        }
        tracing::info!(generation_id = generation.compute_id(), "generation adopted");
        self.set_generation(generation.clone());
        Ok(())
    }

    fn set_generation(&mut self, generation: Generation) {
        if let Some((flag, token)) = &self.initial_member_flag {
            flag.get_or_init(|| generation.has_initial_member(*token));
        }
        self.state = GenerationState::Known(generation);
    }
}

/// `expected` is the generation of the last restore in `config`.
fn check_stored_generation(
    config: &ClusterConfig,
    generation: &Generation,
    expected: Option<Generation>,
) -> Result<(), StorageError> {
    if let &Generation::Restored { id } = generation
        && config.restores.iter().all(|restore| restore.generation_id != Some(id))
    {
        return Err(StorageError::UnlistedRestore { generation_id: id });
    }
    match expected.is_none_or(|expected| expected == *generation) {
        true => Ok(()),
        false => Err(StorageError::UnrestoredData),
    }
}
