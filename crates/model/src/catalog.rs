//! The configurations that are checked. Each one concentrates its budget on one concern.

mod holes;
mod moves;
mod rollbacks;

use lanecast_protocol::NodeId;

use crate::configuration::{Budget, Configuration, Search, Start};
use crate::history::Event::*;
use crate::node::NodeOptions;

const DEFAULT: Configuration = Configuration {
    name: "",
    search: Search::Exhaustive,
    member_count: 3,
    member_lists: &[],
    start: Start::Leader,
    budget: ZERO,
    options: NodeOptions {
        has_asynchronous_sync: false,
        has_commit_notices: false,
        splits_appends: false,
    },
    faulty_disk: None,
    is_rolled_back_in_place: false,
    second_faulty_disk: None,
    restarting_node: None,
    has_term_replies: false,
    has_pre_vote_messages: false,
    keeps_all_marks: true,
    checks_majorities: false,
    rewind_count_max: 1,
    leader_count_max: 4,
    expected_events: &[],
};
const SLOW: Configuration = Configuration { search: Search::SlowExhaustive, ..DEFAULT };
const ZERO: Budget = Budget {
    batches: 0,
    skips: 0,
    suspicions: 0,
    campaigns: 0,
    leadership_transfers: 0,
    probes: 0,
    restarts: 0,
    wipes: 0,
    promotion_steps: 0,
    revisions: 0,
    disk_swaps: 0,
    old_copies: 0,
    trims: 0,
    fragment_offers: 0,
};
const ASYNCHRONOUS: NodeOptions = NodeOptions { has_asynchronous_sync: true, ..DEFAULT.options };
const EVICTING: NodeOptions = NodeOptions { has_commit_notices: true, ..DEFAULT.options };
const ALL_OPTIONS: NodeOptions = NodeOptions { has_commit_notices: true, ..ASYNCHRONOUS };

pub fn list_configurations() -> Vec<Configuration> {
    [
        FAILOVER,
        RESTART,
        MEMBERSHIP,
        INSTALLATION,
        FIVE_MEMBER,
        SIMULATION,
        holes::HOLES,
        moves::MOVES,
        rollbacks::ROLLBACKS,
    ]
    .concat()
}

const FAILOVER: &[Configuration] = &[
    Configuration {
        name: "first_election",
        start: Start::Empty,
        budget: Budget { campaigns: 3, ..ZERO },
        expected_events: &[SuffixAdopted, EntryOverwritten],
        ..DEFAULT
    },
    Configuration {
        name: "skip_against_batch",
        budget: Budget { batches: 1, suspicions: 2, campaigns: 1, ..ZERO },
        expected_events: &[SkipBeatsBatch, BatchBeatsSkip, InheritedBatchCommitted],
        ..DEFAULT
    },
    Configuration {
        name: "marks",
        budget: Budget { batches: 2, suspicions: 2, ..ZERO },
        expected_events: &[LearnerAheadOfLeader, HeaderGap],
        ..DEFAULT
    },
    Configuration {
        name: "asynchronous_failover",
        budget: Budget { batches: 1, suspicions: 2, ..ZERO },
        options: ASYNCHRONOUS,
        expected_events: &[SuffixAdopted, EntryOverwritten],
        ..DEFAULT
    },
    Configuration {
        name: "pre_vote",
        budget: Budget { batches: 1, suspicions: 2, campaigns: 1, ..ZERO },
        has_pre_vote_messages: true,
        expected_events: &[SkipBeatsBatch, SuffixAdopted],
        ..DEFAULT
    },
    Configuration {
        name: "eviction",
        budget: Budget { batches: 1, suspicions: 2, ..ZERO },
        options: EVICTING,
        expected_events: &[EvictedEntrySent],
        ..DEFAULT
    },
    Configuration {
        name: "four_terms",
        options: NodeOptions { splits_appends: true, ..DEFAULT.options },
        budget: Budget { batches: 1, suspicions: 2, campaigns: 2, ..ZERO },
        expected_events: &[BatchBeatsSkip],
        ..SLOW
    },
    Configuration {
        name: "three_terms_with_eviction",
        budget: Budget { batches: 1, suspicions: 2, campaigns: 1, ..ZERO },
        options: EVICTING,
        expected_events: &[EvictedEntrySent, BatchBeatsSkip],
        ..SLOW
    },
    Configuration {
        name: "transfer_and_false_suspicion",
        budget: Budget { batches: 1, suspicions: 1, leadership_transfers: 1, ..ZERO },
        has_term_replies: true,
        expected_events: &[SuffixAdopted, SkipBeatsBatch],
        ..SLOW
    },
];

const RESTART: &[Configuration] = &[
    Configuration {
        name: "single_member",
        member_count: 1,
        start: Start::Empty,
        budget: Budget { batches: 2, campaigns: 3, restarts: 2, ..ZERO },
        options: ALL_OPTIONS,
        expected_events: &[UnsyncedRecordLost],
        ..DEFAULT
    },
    Configuration {
        name: "restart_in_election",
        budget: Budget { suspicions: 2, restarts: 1, ..ZERO },
        options: ASYNCHRONOUS,
        expected_events: &[UnsyncedRecordLost],
        ..DEFAULT
    },
    Configuration {
        name: "old_disk",
        budget: Budget { batches: 1, suspicions: 2, old_copies: 1, ..ZERO },
        faulty_disk: Some(NodeId(2)),
        expected_events: &[CommitAfterOldDisk],
        ..DEFAULT
    },
    Configuration {
        name: "restart_in_failover",
        budget: Budget { batches: 1, suspicions: 2, restarts: 1, ..ZERO },
        options: ASYNCHRONOUS,
        expected_events: &[UnsyncedRecordLost, SkipBeatsBatch],
        ..SLOW
    },
    Configuration {
        name: "restart_then_campaign",
        budget: Budget { batches: 1, campaigns: 1, restarts: 1, ..ZERO },
        options: ASYNCHRONOUS,
        expected_events: &[UnsyncedRecordLost, SkipBeatsBatch],
        ..SLOW
    },
    Configuration {
        name: "old_leader_disk",
        budget: Budget { batches: 1, suspicions: 2, campaigns: 1, old_copies: 1, ..ZERO },
        faulty_disk: Some(NodeId(0)),
        expected_events: &[CommitAfterOldDisk],
        ..SLOW
    },
    Configuration {
        name: "old_disk_and_leader_restart",
        budget: Budget { batches: 1, campaigns: 1, restarts: 1, old_copies: 1, ..ZERO },
        options: ASYNCHRONOUS,
        faulty_disk: Some(NodeId(2)),
        restarting_node: Some(NodeId(0)),
        expected_events: &[CommitAfterOldDisk, UnsyncedRecordLost],
        ..SLOW
    },
    Configuration {
        name: "old_disk_in_first_election",
        start: Start::Empty,
        budget: Budget { campaigns: 2, restarts: 1, old_copies: 1, ..ZERO },
        options: ASYNCHRONOUS,
        faulty_disk: Some(NodeId(2)),
        restarting_node: Some(NodeId(1)),
        expected_events: &[CommitAfterOldDisk],
        ..SLOW
    },
];

const MEMBERSHIP: &[Configuration] = &[
    Configuration {
        name: "promotion",
        start: Start::Learner,
        budget: Budget {
            skips: 1,
            suspicions: 1,
            campaigns: 1,
            restarts: 1,
            promotion_steps: 2,
            ..ZERO
        },
        faulty_disk: Some(NodeId(2)),
        expected_events: &[PromotionCompleted, PromotionInterrupted],
        ..DEFAULT
    },
    Configuration {
        name: "wiped_leader",
        budget: Budget { suspicions: 2, wipes: 1, promotion_steps: 2, ..ZERO },
        faulty_disk: Some(NodeId(0)),
        expected_events: &[PromotionCompleted],
        ..DEFAULT
    },
    Configuration {
        name: "wipe_in_failover",
        budget: Budget { batches: 1, suspicions: 2, wipes: 1, promotion_steps: 2, ..ZERO },
        faulty_disk: Some(NodeId(2)),
        expected_events: &[PromotionCompleted, SkipBeatsBatch],
        ..SLOW
    },
    Configuration {
        name: "promotion_across_terms",
        start: Start::Learner,
        budget: Budget { skips: 2, suspicions: 2, campaigns: 2, promotion_steps: 2, ..ZERO },
        faulty_disk: Some(NodeId(2)),
        expected_events: &[PromotionCompleted, PromotionInterrupted],
        ..SLOW
    },
    Configuration {
        name: "returning_incarnation",
        budget: Budget {
            batches: 1,
            suspicions: 1,
            wipes: 1,
            promotion_steps: 2,
            disk_swaps: 1,
            ..ZERO
        },
        faulty_disk: Some(NodeId(2)),
        expected_events: &[RemovedIncarnationReturned],
        ..SLOW
    },
    Configuration {
        name: "returning_candidate",
        budget: Budget {
            suspicions: 1,
            campaigns: 1,
            wipes: 1,
            promotion_steps: 2,
            disk_swaps: 1,
            ..ZERO
        },
        faulty_disk: Some(NodeId(2)),
        expected_events: &[RemovedIncarnationReturned],
        ..SLOW
    },
];

const INSTALLATION: &[Configuration] = &[
    Configuration {
        name: "install_in_failover",
        budget: Budget { batches: 1, suspicions: 2, trims: 1, ..ZERO },
        options: EVICTING,
        expected_events: &[CheckpointInstalled],
        ..DEFAULT
    },
    Configuration {
        name: "installed_successor",
        budget: Budget { batches: 1, suspicions: 2, probes: 1, trims: 1, ..ZERO },
        options: EVICTING,
        expected_events: &[InstalledMemberElected],
        ..SLOW
    },
    Configuration {
        name: "install_and_restart",
        budget: Budget { batches: 1, probes: 1, restarts: 1, trims: 1, ..ZERO },
        options: ALL_OPTIONS,
        expected_events: &[CheckpointInstalled, UnsyncedRecordLost],
        ..DEFAULT
    },
    Configuration {
        name: "install_after_wipe",
        budget: Budget { probes: 1, wipes: 1, promotion_steps: 2, trims: 1, ..ZERO },
        options: EVICTING,
        faulty_disk: Some(NodeId(2)),
        expected_events: &[CheckpointInstalled, PromotionCompleted],
        ..SLOW
    },
];

const FIVE_MEMBER: &[Configuration] = &[
    Configuration {
        name: "five_failover",
        member_count: 5,
        budget: Budget { suspicions: 3, ..ZERO },
        keeps_all_marks: false,
        expected_events: &[LearnerAheadOfLeader],
        ..DEFAULT
    },
    Configuration {
        name: "five_first_election",
        member_count: 5,
        start: Start::Empty,
        budget: Budget { campaigns: 2, ..ZERO },
        keeps_all_marks: false,
        expected_events: &[LearnerAheadOfLeader],
        ..SLOW
    },
    Configuration {
        name: "five_skip_against_batch",
        member_count: 5,
        budget: Budget { batches: 1, suspicions: 3, ..ZERO },
        rewind_count_max: 0,
        keeps_all_marks: false,
        expected_events: &[SkipBeatsBatch, SuffixAdopted],
        ..SLOW
    },
    Configuration {
        name: "five_promotion",
        member_count: 5,
        start: Start::Learner,
        budget: Budget { promotion_steps: 2, ..ZERO },
        faulty_disk: Some(NodeId(4)),
        keeps_all_marks: false,
        expected_events: &[PromotionCompleted],
        ..DEFAULT
    },
    Configuration {
        name: "five_removal_in_failover",
        member_count: 5,
        start: Start::Learner,
        budget: Budget { suspicions: 3, promotion_steps: 1, ..ZERO },
        faulty_disk: Some(NodeId(4)),
        keeps_all_marks: false,
        expected_events: &[PromotionInterrupted],
        ..SLOW
    },
];

const RANDOM_BUDGET: Budget = Budget {
    batches: 6,
    skips: 4,
    suspicions: 8,
    campaigns: 6,
    leadership_transfers: 1,
    probes: 2,
    restarts: 3,
    ..ZERO
};
const RANDOM_WIPE: Configuration = Configuration {
    name: "random_wipe",
    search: Search::Simulation { step_count: 2_000_000 },
    budget: Budget { wipes: 2, promotion_steps: 6, disk_swaps: 2, ..RANDOM_BUDGET },
    options: ALL_OPTIONS,
    faulty_disk: Some(NodeId(2)),
    has_term_replies: true,
    keeps_all_marks: false,
    rewind_count_max: 3,
    leader_count_max: 8,
    expected_events: &[SkipBeatsBatch, SuffixAdopted, PromotionCompleted],
    ..DEFAULT
};
const RANDOM_OLD_DISK: Configuration = Configuration {
    name: "random_old_disk",
    budget: Budget { old_copies: 1, promotion_steps: 4, ..RANDOM_BUDGET },
    expected_events: &[SkipBeatsBatch, SuffixAdopted, CommitAfterOldDisk, PromotionCompleted],
    ..RANDOM_WIPE
};
const FIVE_MEMBER_SEARCH: Search = Search::Simulation { step_count: 500_000 };

const SIMULATION: &[Configuration] = &[
    RANDOM_WIPE,
    RANDOM_OLD_DISK,
    Configuration {
        name: "random_install",
        search: Search::Simulation { step_count: 500_000 },
        budget: Budget { trims: 6, ..RANDOM_WIPE.budget },
        expected_events: &[CheckpointOverwroteEntry, InstalledMemberElected, PromotionCompleted],
        ..RANDOM_WIPE
    },
    Configuration {
        name: "five_random_wipe",
        search: FIVE_MEMBER_SEARCH,
        member_count: 5,
        ..RANDOM_WIPE
    },
    Configuration {
        name: "five_random_old_disk",
        // The faults leave few executions in which a skip beats a batch.
        search: Search::Simulation { step_count: 2_000_000 },
        member_count: 5,
        budget: Budget { wipes: 1, ..RANDOM_OLD_DISK.budget },
        second_faulty_disk: Some(NodeId(0)),
        expected_events: &[SkipBeatsBatch, SuffixAdopted, CommitAfterOldDisk],
        ..RANDOM_OLD_DISK
    },
];
