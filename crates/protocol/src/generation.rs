//! The generations of a cluster. A generation is one history of its logs: it begins with the first
//! start of the directories that `init` wrote, or with the restore of a backup.
//!
//! Two generations have different entries at the same indexes, terms and rounds, so their processes
//! must never exchange a message. A process learns its generation once, and stores it if it has a
//! data directory.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{ClusterConfig, NodeId};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Generation {
    /// Two copies of the initial directories have different fingerprints, and so start different
    /// generations. The set is empty for a cluster whose directories predate generations.
    Initial { founder_fingerprints: BTreeSet<u64> },
    /// `id` is that of a restore in the cluster file.
    Restored { id: u64 },
}

impl Generation {
    /// The generation of the data directories that were in use before generations were recorded.
    pub const UNRECORDED: Generation =
        Generation::Initial { founder_fingerprints: BTreeSet::new() };

    pub fn compute_id(&self) -> u64 {
        match self {
            Generation::Initial { founder_fingerprints } => {
                xxh3_64(&postcard::to_vec(founder_fingerprints).expect("a set is serializable"))
            }
            Generation::Restored { id } => *id,
        }
    }

    /// Returns whether the directory with `fingerprint` is one of those that started this generation.
    pub fn has_founder(&self, fingerprint: u64) -> bool {
        matches!(self, Generation::Initial { founder_fingerprints }
            if founder_fingerprints.contains(&fingerprint))
    }
}

/// What a process knows about its generation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GenerationState {
    Known(Generation),
    /// A lane node whose directory is as `init` wrote it.
    Unused {
        fingerprint: u64,
    },
    /// A lane node that has run in its directory, which records no generation.
    Unrecorded,
    Unknown,
}

impl ClusterConfig {
    /// Returns the ID of the generation that the last restore of a backup has started.
    pub fn get_restored_generation_id(&self) -> Option<u64> {
        self.restores.iter().rev().find_map(|restore| restore.generation_id)
    }

    /// Returns the nodes that are the first voters of any lane.
    pub fn list_founder_nodes(&self) -> BTreeSet<NodeId> {
        self.lanes.iter().flat_map(|lane| lane.list_founders()).collect()
    }

    /// Returns the generation of a process whose cluster file lists no restore of a backup.
    ///
    /// `states` has the answers of other nodes, and the process's own state. A generation that exists
    /// takes precedence, so none is derived until `has_asked_all`: until each request has been
    /// answered or has failed once. Two processes that select different generations refuse each other.
    pub fn select_generation(
        &self,
        states: &BTreeMap<NodeId, GenerationState>,
        has_asked_all: bool,
    ) -> Option<Generation> {
        let mut known_generations = states.values().filter_map(|state| match state {
            GenerationState::Known(generation) => Some(generation),
            _ => None,
        });
        if let Some(generation) = known_generations.next() {
            // Only a cluster file that lists a restore has its epoch.
            return matches!(generation, Generation::Initial { .. }).then(|| generation.clone());
        }
        if !has_asked_all {
            return None;
        }
        let is_unrecorded = |node: &&NodeId| states.get(node) == Some(&GenerationState::Unrecorded);
        let mut member_lists = self.lanes.iter().map(|lane| &lane.members);
        if member_lists.any(|nodes| nodes.iter().filter(is_unrecorded).count() > nodes.len() / 2) {
            return Some(Generation::UNRECORDED);
        }
        let fingerprints =
            self.list_founder_nodes().into_iter().map(|node| match states.get(&node)? {
                GenerationState::Unused { fingerprint } => Some(*fingerprint),
                _ => None,
            });
        Some(Generation::Initial { founder_fingerprints: fingerprints.collect::<Option<_>>()? })
    }
}
