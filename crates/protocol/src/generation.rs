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
    /// Each initial member's token is random and depends on the fingerprint of its directory, so two starts
    /// from the initial directories differ. The set is empty if the directories predate generations.
    Initial { initial_member_tokens: BTreeSet<u64> },
    /// `id` is that of a restore in the cluster file.
    Restored { id: u64 },
}

impl Generation {
    /// The generation of the data directories that were in use before generations were recorded.
    pub const UNRECORDED: Generation =
        Generation::Initial { initial_member_tokens: BTreeSet::new() };

    pub fn compute_id(&self) -> u64 {
        match self {
            Generation::Initial { initial_member_tokens } => {
                xxh3_64(&postcard::to_vec(initial_member_tokens).expect("a set is serializable"))
            }
            Generation::Restored { id } => *id,
        }
    }

    /// Returns whether the directory with `token` is one of those that started this generation.
    pub fn has_initial_member(&self, token: u64) -> bool {
        matches!(self, Generation::Initial { initial_member_tokens }
            if initial_member_tokens.contains(&token))
    }
}

/// What a process knows about its generation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GenerationState {
    Known(Generation),
    /// A lane node whose directory is as `init` wrote it.
    Unused {
        token: u64,
    },
    /// A lane node that has run in its directory, which records no generation.
    Unrecorded,
    Unknown,
    /// Like `Unrecorded`, after a forced recovery has made the node the only voter of a lane.
    UnrecordedSoleVoter,
}

impl ClusterConfig {
    /// Returns the ID of the generation that the last restore of a backup has started.
    pub fn get_restored_generation_id(&self) -> Option<u64> {
        self.restores.iter().rev().find_map(|restore| restore.generation_id)
    }

    /// Returns the nodes that are the first voters of any lane.
    pub fn list_initial_member_nodes(&self) -> BTreeSet<NodeId> {
        self.lanes.iter().flat_map(|lane| lane.list_initial_members()).collect()
    }

    /// Returns the generation of a process that has none yet.
    ///
    /// `states` has the answers of other nodes, and the process's own state. A generation that exists
    /// takes precedence, so none is derived until `has_asked_all`: until a request to each node has been
    /// answered or has failed. Two processes that select different generations refuse each other.
    pub fn select_generation(
        &self,
        states: &BTreeMap<NodeId, GenerationState>,
        has_asked_all: bool,
    ) -> Option<Generation> {
        let mut known_generations = states.values().filter_map(|state| match state {
            GenerationState::Known(generation) => Some(generation),
            _ => None,
        });
        if let Some(id) = self.get_restored_generation_id() {
            // The file names it, but only a peer has the revocations that the file may lack.
            return known_generations.find(|&known| *known == Generation::Restored { id }).cloned();
        }
        if let Some(generation) = known_generations.next() {
            // Only a cluster file that lists a restore has its epoch.
            return matches!(generation, Generation::Initial { .. }).then(|| generation.clone());
        }
        if !has_asked_all {
            return None;
        }
        let is_unrecorded = |node: &&NodeId| states.get(node) == Some(&GenerationState::Unrecorded);
        let mut member_lists = self.lanes.iter().map(|lane| &lane.members);
        if member_lists.any(|nodes| nodes.iter().filter(is_unrecorded).count() > nodes.len() / 2)
            || states.values().any(|state| *state == GenerationState::UnrecordedSoleVoter)
        {
            return Some(Generation::UNRECORDED);
        }
        let tokens =
            self.list_initial_member_nodes().into_iter().map(|node| match states.get(&node)? {
                GenerationState::Unused { token } => Some(*token),
                _ => None,
            });
        Some(Generation::Initial { initial_member_tokens: tokens.collect::<Option<_>>()? })
    }
}

#[cfg(test)]
mod tests {
    use GenerationState::*;

    use super::*;
    use crate::LaneConfig;

    /// `states` are those of the first members of one lane of three.
    fn select_generation(states: &[GenerationState], has_asked_all: bool) -> Option<Generation> {
        let members = Vec::from_iter((0..3).map(NodeId));
        let states = members.iter().copied().zip(states.iter().cloned()).collect();
        let lanes = vec![LaneConfig { home_region: String::new(), members, moves: Vec::new() }];
        ClusterConfig { lanes, ..Default::default() }.select_generation(&states, has_asked_all)
    }

    #[test]
    fn new_generation_needs_every_initial_member_unused_and_every_request_ended() {
        let mut states = [1, 2, 3].map(|token| Unused { token });
        let expected = Generation::Initial { initial_member_tokens: [1, 2, 3].into() };
        assert_eq!(select_generation(&states, true), Some(expected));
        assert_eq!(select_generation(&states, false), None);
        assert_eq!(select_generation(&states[..2], true), None);
        for state in [Unknown, Unrecorded] {
            states[2] = state;
            assert_eq!(select_generation(&states, true), None);
        }
    }

    #[test]
    fn directories_without_a_generation_need_a_majority_of_a_lane() {
        assert_eq!(select_generation(&[Unrecorded, Unknown], true), None);
        assert_eq!(
            select_generation(&[Unrecorded, Unrecorded], true),
            Some(Generation::UNRECORDED)
        );
    }

    #[test]
    fn sole_voter_without_a_generation_is_a_majority_of_its_lane() {
        let states = [UnrecordedSoleVoter, Unknown, Unknown];
        assert_eq!(select_generation(&states, false), None);
        assert_eq!(select_generation(&states, true), Some(Generation::UNRECORDED));
    }

    #[test]
    fn known_generation_takes_precedence_and_is_adopted_unless_it_is_restored() {
        let initial = Generation::Initial { initial_member_tokens: [1].into() };
        let states = [Unrecorded, Unrecorded, Known(initial.clone())];
        assert_eq!(select_generation(&states, false), Some(initial));
        let states = [Unrecorded, Unrecorded, Known(Generation::Restored { id: 7 })];
        assert_eq!(select_generation(&states, true), None);
    }
}
