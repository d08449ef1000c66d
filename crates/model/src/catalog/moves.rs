//! The configurations in which members move to node 3, which starts as a learner that has caught up.

use super::*;

const INITIAL_MEMBERS: &[NodeId] = &[NodeId(0), NodeId(1), NodeId(2)];
const LEADER_MOVED: &[NodeId] = &[NodeId(3), NodeId(1), NodeId(2)];
const FOLLOWER_MOVED: &[NodeId] = &[NodeId(0), NodeId(1), NodeId(3)];

const MOVE: Configuration =
    Configuration { member_lists: &[FOLLOWER_MOVED], keeps_all_marks: false, ..DEFAULT };
/// The move replaces the leader, so nodes 1 and 2 are the common voters.
const JOINT: Configuration =
    Configuration { member_lists: &[LEADER_MOVED], start: Start::JointConfiguration, ..MOVE };
const JOINT_COPY: Configuration = Configuration {
    name: "joint_copy_of_new_voter",
    search: Search::SlowExhaustive,
    budget: Budget {
        suspicions: 1,
        campaigns: 1,
        probes: 1,
        old_copies: 1,
        promotion_steps: 1,
        ..ZERO
    },
    rewind_count_max: 0,
    leader_count_max: 2,
    faulty_disk: Some(NodeId(3)),
    expected_events: &[NewNodeElected, MoveCompleted],
    ..JOINT
};
const RANDOM_MOVES: Configuration = Configuration {
    name: "random_moves",
    search: Search::Simulation { step_count: 300_000 },
    member_lists: &[LEADER_MOVED, FOLLOWER_MOVED, INITIAL_MEMBERS],
    budget: Budget { wipes: 1, promotion_steps: 8, revisions: 4, trims: 2, ..RANDOM_BUDGET },
    expected_events: &[MoveCompleted, NewNodeElected, PromotionInterrupted],
    ..RANDOM_WIPE
};

pub const MOVES: &[Configuration] = &[
    Configuration {
        name: "move_of_leader",
        member_lists: &[LEADER_MOVED],
        budget: Budget { leadership_transfers: 1, promotion_steps: 2, ..ZERO },
        expected_events: &[MoveCompleted, NewNodeElected],
        ..MOVE
    },
    Configuration {
        name: "move_and_return",
        member_lists: &[FOLLOWER_MOVED, INITIAL_MEMBERS],
        start: Start::SurplusVoter,
        budget: Budget { skips: 1, promotion_steps: 3, revisions: 1, ..ZERO },
        expected_events: &[SecondMoveCompleted],
        ..MOVE
    },
    Configuration {
        name: "racing_moves",
        search: Search::SlowExhaustive,
        member_lists: &[FOLLOWER_MOVED, LEADER_MOVED, INITIAL_MEMBERS],
        start: Start::SurplusVoter,
        budget: Budget { skips: 1, suspicions: 2, promotion_steps: 2, revisions: 1, ..ZERO },
        expected_events: &[MoveCompleted, PromotionInterrupted, EntryOverwritten],
        ..MOVE
    },
    Configuration {
        name: "old_disk_in_move",
        search: Search::SlowExhaustive,
        budget: Budget { suspicions: 1, campaigns: 1, promotion_steps: 2, old_copies: 1, ..ZERO },
        faulty_disk: Some(NodeId(0)),
        expected_events: &[MoveCompleted, CommitAfterOldDisk],
        ..MOVE
    },
    Configuration {
        name: "joint_failover",
        budget: Budget { suspicions: 1, campaigns: 1, promotion_steps: 1, ..ZERO },
        expected_events: &[CommonVotersCommitted, MoveCompleted],
        ..JOINT
    },
    Configuration {
        name: "joint_removal_of_common_voter",
        search: Search::SlowExhaustive,
        member_lists: &[LEADER_MOVED, FOLLOWER_MOVED],
        budget: Budget { suspicions: 1, campaigns: 1, promotion_steps: 2, revisions: 1, ..ZERO },
        expected_events: &[CommonVotersCommitted, JointConfigurationUnweighted, MoveCompleted],
        ..JOINT
    },
    // Without a skip, no leader of `old_disk_in_move` but the first can add the learner.
    Configuration {
        name: "old_disk_before_addition",
        budget: Budget { skips: 1, probes: 0, promotion_steps: 2, ..JOINT_COPY.budget },
        member_lists: MOVE.member_lists,
        start: MOVE.start,
        faulty_disk: Some(NodeId(0)),
        expected_events: &[MoveCompleted, CommitAfterOldDisk],
        ..JOINT_COPY
    },
    JOINT_COPY,
    Configuration {
        name: "joint_copy_of_common_voter",
        faulty_disk: Some(NodeId(2)),
        expected_events: &[CommonVotersCommitted, JointConfigurationUnweighted],
        ..JOINT_COPY
    },
    Configuration { name: "copy_of_surplus_voter", start: Start::SurplusVoter, ..JOINT_COPY },
    RANDOM_MOVES,
    Configuration {
        name: "random_moves_old_disk",
        budget: Budget { wipes: 0, old_copies: 1, ..RANDOM_MOVES.budget },
        faulty_disk: Some(NodeId(1)),
        expected_events: &[MoveCompleted, CommitAfterOldDisk],
        ..RANDOM_MOVES
    },
    Configuration {
        name: "random_joint_wipe_of_new_voter",
        start: Start::JointConfiguration,
        faulty_disk: Some(NodeId(3)),
        expected_events: &[CommonVotersCommitted, MoveCompleted],
        ..RANDOM_MOVES
    },
    Configuration {
        name: "random_joint",
        start: Start::JointConfiguration,
        expected_events: &[CommonVotersCommitted, JointConfigurationUnweighted, MoveCompleted],
        ..RANDOM_MOVES
    },
];
