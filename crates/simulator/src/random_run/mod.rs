//! One run from a seed: a random cluster under load and faults, then the liveness phases.

mod faults;
mod fleet;
mod history;
mod holes;
mod injector;
mod liveness;
mod moves;
mod persistent_fault;
mod replica_pair;
mod restores;
mod setup;

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::{Cluster, Coverage, Random};
pub use holes::FIRST_HOLE_SEED;
use injector::FaultInjector;

/// What a passed run did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunReport {
    /// Equal for all runs of one seed on one build.
    pub digest: u64,
    pub coverage: Coverage,
    pub virtual_duration: Duration,
    pub event_count: u64,
    pub transaction_count: u64,
    /// The time from the last fault until every lane had delivered a new transaction.
    pub resumption_time: Duration,
}

/// Runs `seed`. Panics if a promise is violated, or if the product panics.
pub fn run_seed(seed: u64) -> RunReport {
    let mut random = Random::seed_from_u64(seed);
    let (mut topology, mut load) =
        (setup::draw_topology(&mut random), setup::draw_load(&mut random));
    setup::add_trees(&mut topology, &mut Random::seed_from_u64(seed ^ (1 << 63)));
    let kind_random = &mut Random::seed_from_u64(seed ^ (1 << 61));
    setup::add_apply_only_replicas(&mut topology, &mut load, kind_random);
    topology.id_index = setup::draw_id_index_options(&mut Random::seed_from_u64(seed ^ (1 << 62)));
    tracing::info!(seed, ?topology, ?load, "run");
    let mut cluster = Cluster::new(topology.clone(), random.random());
    setup::add_clients(&mut cluster, &mut random);
    setup::add_expiry(&mut cluster, seed % 13 >= 10, &mut Random::seed_from_u64(!seed));
    if seed % 3 == 2 {
        cluster.enable_lookup_load();
    }
    if seed % 5 < 3 {
        cluster.enable_text_memos();
    }
    if seed % 11 < 4 {
        cluster.enable_control_load();
    }
    cluster.start_load(load);
    FaultInjector::new(&mut cluster, &mut random).inject_faults(seed >= FIRST_HOLE_SEED);
    let resumption_time = liveness::check_liveness(&mut cluster, load, &mut random);
    if seed % 7 < 2 {
        persistent_fault::check_persistent_fault(&mut cluster, load, &mut random);
    }
    history::check_history(&mut cluster, &mut random);
    match random.random_range(0..8) {
        0 | 1 => restores::check_restore(&mut cluster, load, &mut random),
        2 => restores::check_second_start(&mut cluster, topology, load, &mut random),
        _ => history::check_emptied_replicas(&mut cluster, load, &mut random),
    }
    if seed % 17 < 8 {
        replica_pair::check_replica_pair(&mut cluster, load, &mut random);
    }
    RunReport {
        digest: cluster.get_digest(),
        coverage: cluster.get_coverage().clone(),
        virtual_duration: cluster.get_time(),
        event_count: cluster.get_event_count(),
        transaction_count: cluster.get_order().len() as u64,
        resumption_time,
    }
}

fn choose_item<T: Copy>(random: &mut Random, items: &[T]) -> T {
    items[random.random_range(0..items.len())]
}

/// Draws a duration whose logarithm is uniform, so that short ones are as common as long ones.
fn draw_duration(random: &mut Random, min_ms: u64, max_ms: u64) -> Duration {
    let exponent = random.random_range(0..=(max_ms / min_ms).ilog2());
    let low_us = (1000 * min_ms) << exponent;
    Duration::from_micros(random.random_range(low_us..=(2 * low_us).min(1000 * max_ms)))
}
