//! Workload files: the topology, traffic, phases and events of one run.
//!
//! A [`Workload`] that parsing returns is valid, and the rest of the crate relies on that.

mod event;
#[cfg(test)]
mod tests;
mod validation;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use lanecast_protocol::{BusinessDate, ProxyScope, RetentionConfig};
use lanecast_transport::read_text_file;
use serde::Deserialize;

pub use event::{Action, Event, Target};

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub seed: u64,
    #[serde(default)]
    pub topology: Topology,
    #[serde(default)]
    pub traffic: Traffic,
    #[serde(default)]
    pub retention: RetentionConfig,
    /// The interval at which the operator writes a checkpoint of the archive and prunes it.
    pub prune_interval_s: Option<f64>,
    pub phases: Vec<Phase>,
    #[serde(default)]
    pub events: Vec<Event>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Topology {
    pub regions: Vec<String>,
    /// Round trips keyed by `"REGION-REGION"`; `None` selects [`DEFAULT_ROUND_TRIPS_MS`].
    pub rtt_ms: Option<BTreeMap<String, f64>>,
    pub jitter_ms: f64,
    pub lane_count: usize,
    pub lane_node_count: usize,
    pub replica_count: usize,
    /// The full replicas of each region; `None` selects the default of `lanecast init`.
    pub full_replica_count: Option<usize>,
    /// `None` selects the default of `lanecast init`.
    pub tail_shard_count: Option<u8>,
    pub member_count: usize,
    pub gateway_count: usize,
    pub aggregator_count: usize,
    pub relay_count: usize,
    /// The CPUs that all nodes of a local run share, if they are limited.
    pub node_cpu_count: Option<NonZeroUsize>,
    /// The cluster's `settings.compression`.
    pub compression: bool,
    /// Whether the first replica of each region keeps statements. They cost those replicas CPU, and the
    /// one disk of a local run 18% more writes; see `journal/statements.md`.
    pub statements: bool,
    /// The cluster's `settings.round_ms`.
    pub round_ms: u64,
}

/// The round trips between the default regions.
pub const DEFAULT_ROUND_TRIPS_MS: [(&str, &str, f64); 3] =
    [("east", "central", 30.0), ("central", "west", 50.0), ("east", "west", 80.0)];

impl Default for Topology {
    fn default() -> Topology {
        Topology {
            regions: ["east", "central", "west"].map(String::from).into(),
            rtt_ms: None,
            jitter_ms: 0.0,
            lane_count: 64,
            lane_node_count: 9,
            replica_count: 6,
            full_replica_count: None,
            tail_shard_count: None,
            member_count: 3,
            gateway_count: 0,
            aggregator_count: 0,
            relay_count: 0,
            node_cpu_count: None,
            compression: true,
            statements: false,
            round_ms: lanecast_protocol::Settings::default().round_ms,
        }
    }
}

impl Topology {
    /// Returns a topology that fits 2 cores: one lane node and one replica in each of 3 regions.
    pub fn build_small() -> Topology {
        Topology {
            lane_count: 12,
            lane_node_count: 3,
            replica_count: 3,
            statements: true,
            ..Topology::default()
        }
    }

    pub fn count_nodes(&self) -> usize {
        let dedicated_count = self.gateway_count + self.aggregator_count + self.relay_count;
        self.lane_node_count + self.replica_count + dedicated_count
    }

    /// Returns `rtt_ms` or, without it, the default round trips whose regions both exist.
    pub fn get_round_trips_ms(&self) -> BTreeMap<String, f64> {
        let has_region = |name: &str| self.regions.iter().any(|region| region == name);
        self.rtt_ms.clone().unwrap_or_else(|| {
            (DEFAULT_ROUND_TRIPS_MS.into_iter())
                .filter(|(first, second, _)| has_region(first) && has_region(second))
                .map(|(first, second, rtt_ms)| (format!("{first}-{second}"), rtt_ms))
                .collect()
        })
    }
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Traffic {
    pub bank_count: u32,
    pub bank_zipf: f64,
    pub region_weights: Option<RegionWeights>,
    pub account_count: u64,
    pub account_zipf: f64,
    /// The minimum and maximum size of an ID plus its payload.
    pub payload_bytes: [usize; 2],
    pub memo: MemoFormat,
    pub id_format: IdFormat,
    pub id_dates: Option<IdDates>,
    pub overdraft_ratio: f64,
    pub retry_ratio: f64,
    pub retry_delay_ms: [u32; 2],
    pub retry_from_other_region: bool,
    pub conflict_ratio: f64,
    pub wait_for_results: bool,
    /// The banks 1 to this number also hold a live subscription.
    pub subscriber_count: u32,
    /// All subscriptions disconnect at the first time, and resume at their positions at the second.
    pub subscriber_outage_s: Option<[f64; 2]>,
    pub flood: Option<Flood>,
}

/// The banks scope their IDs by business dates, which pass faster than real ones, and the operator expires them.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IdDates {
    /// The duration of one date.
    pub day_s: f64,
    /// The dates before the current one that have not expired.
    pub kept_day_count: u16,
}

impl IdDates {
    /// Returns the date that starts `day_index * day_s` after the phases. The first is 2000-01-01, so all are past.
    pub fn get_date(day_index: u16) -> BusinessDate {
        BusinessDate(10_957 + day_index)
    }
}

/// One bank that sends a multiple of its share, and never repeats a refused posting.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Flood {
    pub client_id: u32,
    pub factor: f64,
    /// The bank's rate limit, as a multiple of its share of the peak rate.
    pub limit_factor: Option<f64>,
}

impl Default for Traffic {
    fn default() -> Traffic {
        Traffic {
            bank_count: 900,
            bank_zipf: 1.0,
            region_weights: None,
            account_count: 1_000_000,
            account_zipf: 1.0,
            payload_bytes: [250, 250],
            memo: MemoFormat::Random,
            id_format: IdFormat::Uuid4,
            id_dates: None,
            overdraft_ratio: 0.01,
            retry_ratio: 0.0,
            retry_delay_ms: [0, 0],
            retry_from_other_region: false,
            conflict_ratio: 0.0,
            wait_for_results: true,
            subscriber_count: 0,
            subscriber_outage_s: None,
            flood: None,
        }
    }
}

/// Each region's relative share of the traffic.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(untagged, expecting = "a table of weights by region name, or an array of weights")]
pub enum RegionWeights {
    /// A region that is not listed has weight 0.
    ByName(BTreeMap<String, f64>),
    /// In the order of `topology.regions`.
    ByIndex(Vec<f64>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemoFormat {
    Random,
    Text,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IdFormat {
    Uuid4,
    Text35,
    Sequence,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub duration_s: f64,
    /// First submissions per second at the start of the phase.
    pub rate: f64,
    /// The rate at the end of a linear ramp.
    pub end_rate: Option<f64>,
    #[serde(default)]
    pub arrival: Arrival,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Arrival {
    #[default]
    Poisson,
    Uniform,
}

impl Phase {
    pub fn get_end_rate(&self) -> f64 {
        self.end_rate.unwrap_or(self.rate)
    }

    /// Returns the expected number of first submissions.
    pub fn compute_posting_count(&self) -> f64 {
        self.duration_s * self.rate.midpoint(self.get_end_rate())
    }
}

impl Workload {
    /// Reads, parses and validates a workload file.
    pub fn load(path: &Path) -> Result<Workload> {
        let text = read_text_file(path)
            .with_context(|| format!("cannot read workload {}", path.display()))?;
        Workload::from_toml(&text).with_context(|| format!("invalid workload {}", path.display()))
    }

    /// Parses and validates the text of a workload file.
    pub fn from_toml(text: &str) -> Result<Workload> {
        let mut workload: Workload = toml::from_str(text)?;
        validation::validate_workload(&workload)?;
        let duration_s = workload.compute_duration_s();
        let events = workload.events.iter().flat_map(|event| event.list_repetitions(duration_s));
        workload.events = events.collect();
        Ok(workload)
    }

    /// Multiplies every rate by `rate_scale`.
    pub fn scale_rates(mut self, rate_scale: f64) -> Result<Workload> {
        let is_valid = rate_scale.is_finite() && rate_scale > 0.0;
        ensure!(is_valid, "rate_scale={rate_scale} is not a positive number");
        for phase in &mut self.phases {
            phase.rate *= rate_scale;
            phase.end_rate = phase.end_rate.map(|end_rate| end_rate * rate_scale);
        }
        validation::validate_workload(&self)
            .with_context(|| format!("invalid workload at rate_scale={rate_scale}"))?;
        Ok(self)
    }

    /// Returns the total duration of the phases.
    pub fn compute_duration_s(&self) -> f64 {
        self.phases.iter().map(|phase| phase.duration_s).sum()
    }

    /// Returns the expected number of first submissions.
    pub fn compute_posting_count(&self) -> f64 {
        self.phases.iter().map(Phase::compute_posting_count).sum()
    }

    pub fn compute_peak_rate(&self) -> f64 {
        self.phases.iter().map(|phase| phase.rate.max(phase.get_end_rate())).fold(0.0, f64::max)
    }

    pub fn has_action(&self, action: Action) -> bool {
        self.events.iter().any(|event| event.action == action)
    }

    /// Returns one relative weight per element of `topology.regions`.
    pub fn get_region_weights(&self) -> Vec<f64> {
        let regions = &self.topology.regions;
        match &self.traffic.region_weights {
            None => vec![1.0; regions.len()],
            Some(RegionWeights::ByIndex(weights)) => weights.clone(),
            Some(RegionWeights::ByName(weights)) => {
                regions.iter().map(|region| weights.get(region).copied().unwrap_or(0.0)).collect()
            }
        }
    }

    /// Returns the connections that must pass through the link emulator. Local connections pay for
    /// the extra hop only if an event delays or drops them.
    pub fn select_proxy_scope(&self) -> ProxyScope {
        let affects_local_links = |event: &Event| match event.action {
            Action::Slow | Action::LimitBandwidth => true,
            Action::Isolate => !matches!(event.target, Some(Target::Region(_))),
            _ => false,
        };
        if self.events.iter().any(affects_local_links) {
            ProxyScope::All
        } else {
            ProxyScope::CrossRegion
        }
    }
}
