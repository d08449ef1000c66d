//! The built-in workload of `lanecast demo`.

use std::path::Path;

use anyhow::Result;

use crate::bench::{estimate_data_bytes, measure_free_bytes};
use crate::workload::{Action, Arrival, Event, Phase, Target, Topology, Traffic, Workload};

/// Leaves healthy time before the pause and after its 5 s of settling.
const DURATION_S: f64 = 12.0;
const PAUSE_AT_S: f64 = 4.0;
const PAUSE_MS: u32 = 300;
/// The rate below which a lack of disk space is an error, not a reason to send less.
const RATE_MIN: f64 = 2000.0;

/// Returns a workload that leaves slack on `core_count` cores and in the disk of `directory`.
pub fn build_demo_workload(core_count: usize, directory: &Path) -> Result<Workload> {
    let (topology, bank_count, rate) = match core_count {
        ..4 => (Topology::build_small(), 30, 10_000.0),
        4..8 => (Topology::build_small(), 90, 40_000.0),
        8..16 => (Topology::build_small(), 300, 100_000.0),
        16.. => (Topology::default(), 900, 250_000.0),
    };
    let mut workload = Workload {
        retention: Default::default(),
        seed: 1,
        topology,
        traffic: Traffic {
            bank_count,
            account_count: 100_000,
            retry_ratio: 0.01,
            retry_delay_ms: [0, 500],
            conflict_ratio: 0.001,
            ..Traffic::default()
        },
        prune_interval_s: None,
        phases: vec![Phase {
            duration_s: DURATION_S,
            rate,
            end_rate: None,
            arrival: Arrival::Poisson,
        }],
        events: vec![Event {
            at_s: PAUSE_AT_S,
            every_s: None,
            action: Action::Pause,
            target: Some(Target::LaneLeader(None)),
            duration_ms: Some(PAUSE_MS),
            delay_ms: None,
            stop_ms: None,
            run_ms: None,
            busy_loop_count: None,
            megabytes_per_s: None,
        }],
    };
    let usable_bytes = measure_free_bytes(directory)? / 2;
    while estimate_data_bytes(&workload) > usable_bytes && workload.compute_peak_rate() > RATE_MIN {
        workload = workload.scale_rates(0.5)?;
    }
    Ok(workload)
}
