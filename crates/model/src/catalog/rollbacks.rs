//! A disk is rolled back in place, and its member votes again after the answers of its peers.

use lanecast_protocol::NodeId;

use super::{ASYNCHRONOUS, DEFAULT, FIVE_MEMBER_SEARCH, RANDOM_BUDGET, RANDOM_WIPE, ZERO};
use crate::configuration::{Budget, Configuration, Search};
use crate::history::Event::CommitAfterOldDisk;

const ROLLBACK: Configuration = Configuration {
    faulty_disk: Some(NodeId(2)),
    is_rolled_back_in_place: true,
    restarting_node: Some(NodeId(0)),
    expected_events: &[CommitAfterOldDisk],
    ..DEFAULT
};
const RANDOM_ROLLBACK: Configuration = Configuration {
    name: "random_rollback",
    search: Search::Simulation { step_count: 1_000_000 },
    budget: Budget { old_copies: 1, ..RANDOM_BUDGET },
    is_rolled_back_in_place: true,
    restarting_node: Some(NodeId(0)),
    expected_events: &[CommitAfterOldDisk],
    ..RANDOM_WIPE
};

pub(super) const ROLLBACKS: &[Configuration] = &[
    // The forgotten vote may be in flight.
    Configuration {
        name: "rollback_in_failover",
        budget: Budget { batches: 1, suspicions: 2, old_copies: 1, ..ZERO },
        ..ROLLBACK
    },
    // The forgotten entry may be in flight, and its leader may have lost it.
    Configuration {
        name: "rollback_and_leader_restart",
        search: Search::SlowExhaustive,
        budget: Budget { batches: 1, campaigns: 1, restarts: 1, old_copies: 1, ..ZERO },
        options: ASYNCHRONOUS,
        ..ROLLBACK
    },
    Configuration {
        name: "leader_rollback",
        budget: Budget { batches: 1, suspicions: 2, old_copies: 1, ..ZERO },
        faulty_disk: Some(NodeId(0)),
        restarting_node: Some(NodeId(1)),
        ..ROLLBACK
    },
    RANDOM_ROLLBACK,
    Configuration {
        name: "five_random_rollback",
        search: FIVE_MEMBER_SEARCH,
        member_count: 5,
        ..RANDOM_ROLLBACK
    },
    Configuration {
        name: "random_rollback_in_move",
        member_lists: &[&[NodeId(0), NodeId(3), NodeId(2)]],
        budget: Budget { promotion_steps: 4, ..RANDOM_ROLLBACK.budget },
        ..RANDOM_ROLLBACK
    },
];
