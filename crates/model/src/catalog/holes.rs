//! Voters that confirm entries before they have their backlog.

use super::*;

const HOLE: Configuration = Configuration {
    start: Start::Holes(1),
    checks_majorities: true,
    keeps_all_marks: false,
    ..DEFAULT
};
const SLOW_HOLE: Configuration = Configuration { search: Search::SlowExhaustive, ..HOLE };

pub(super) const HOLES: &[Configuration] = &[
    Configuration {
        name: "hole_offers",
        start: Start::Leader,
        budget: Budget { batches: 2, fragment_offers: 1, ..ZERO },
        expected_events: &[CommittedByFragment, FragmentsMerged],
        ..HOLE
    },
    Configuration {
        name: "hole_failover",
        budget: Budget { batches: 1, suspicions: 2, ..ZERO },
        expected_events: &[CommittedByFragment, FragmentAdopted, FragmentsMerged],
        ..HOLE
    },
    Configuration {
        name: "hole_campaigns",
        budget: Budget { batches: 1, suspicions: 1, campaigns: 2, ..ZERO },
        expected_events: &[FragmentAdopted],
        ..SLOW_HOLE
    },
    Configuration {
        name: "hole_restart",
        budget: Budget { batches: 1, restarts: 1, ..ZERO },
        options: EVICTING,
        expected_events: &[CommittedByFragment, FragmentsMerged],
        ..HOLE
    },
    Configuration {
        name: "hole_power_loss",
        budget: Budget { restarts: 2, ..ZERO },
        options: ALL_OPTIONS,
        restarting_node: Some(NodeId(2)),
        expected_events: &[FragmentsMerged, UnsyncedRecordLost],
        ..HOLE
    },
    Configuration {
        name: "hole_trimming",
        budget: Budget { batches: 1, trims: 1, ..ZERO },
        options: EVICTING,
        expected_events: &[CheckpointInstalled, FragmentsMerged],
        ..HOLE
    },
    Configuration {
        name: "several_holes",
        budget: Budget { batches: 2, fragment_offers: 1, ..ZERO },
        expected_events: &[SecondFragmentStarted, FragmentsMerged],
        ..SLOW_HOLE
    },
    Configuration {
        name: "alternating_holes",
        search: Search::Simulation { step_count: 500_000 },
        start: Start::Holes(5),
        budget: SIMULATION_BUDGET,
        options: NodeOptions { splits_appends: true, ..ALL_OPTIONS },
        rewind_count_max: 3,
        leader_count_max: 8,
        expected_events: &[FragmentAdopted, FragmentsMerged],
        ..HOLE
    },
    Configuration {
        name: "hole_simulation",
        search: Search::Simulation { step_count: 2_000_000 },
        budget: SIMULATION_BUDGET,
        options: NodeOptions { splits_appends: true, ..ALL_OPTIONS },
        has_term_replies: true,
        rewind_count_max: 3,
        leader_count_max: 8,
        expected_events: &[SecondFragmentStarted, FragmentAdopted, FragmentEntryOverwritten],
        ..HOLE
    },
    Configuration {
        name: "hole_simulation_with_five_members",
        search: Search::Simulation { step_count: 500_000 },
        member_count: 5,
        budget: SIMULATION_BUDGET,
        options: NodeOptions { splits_appends: true, ..EVICTING },
        rewind_count_max: 3,
        leader_count_max: 8,
        expected_events: &[SecondFragmentStarted, FragmentAdopted],
        ..HOLE
    },
    Configuration {
        name: "hole_simulation_with_lost_disks",
        search: Search::Simulation { step_count: 1_000_000 },
        budget: Budget { wipes: 1, promotion_steps: 4, skips: 3, ..SIMULATION_BUDGET },
        options: NodeOptions { splits_appends: true, ..ALL_OPTIONS },
        faulty_disk: Some(NodeId(1)),
        checks_majorities: false,
        rewind_count_max: 3,
        leader_count_max: 8,
        expected_events: &[CommittedByFragment, PromotionCompleted],
        ..HOLE
    },
];

const SIMULATION_BUDGET: Budget = Budget {
    batches: 6,
    fragment_offers: 5,
    suspicions: 4,
    campaigns: 4,
    leadership_transfers: 1,
    probes: 2,
    restarts: 3,
    trims: 1,
    ..ZERO
};
