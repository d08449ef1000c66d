//! The time of each stage of the path, by region and role, and the causes of the elections.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use futures_util::future::join_all;
use lanecast_client::{fetch_stage_times, fetch_status};
use lanecast_protocol::{
    ClusterConfig, ElectionCause, Endpoint, Role, RoleStatus, Stage, StageHistogram, StageTimes,
    count_elections,
};
use lanecast_transport::Connector;
use serde::{Deserialize, Serialize};

/// A role that does not answer within this time is left out.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);

/// The cumulative figures of the roles that have answered.
#[derive(Clone, Debug, Default)]
pub struct PathSample(BTreeMap<Endpoint, (StageTimes, [u64; ElectionCause::ALL.len()])>);

/// What happened between two samples.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PathReport {
    pub stages: Vec<StageReport>,
    /// Only the causes that have occurred.
    pub election_counts: BTreeMap<ElectionCause, u64>,
}

/// One stage, over the nodes of one region that have `role`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageReport {
    pub stage: Stage,
    pub role: Role,
    pub region: String,
    pub sample_count: u64,
    pub mean_ms: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    /// The mean and the p99 of each node, by name.
    pub nodes_ms: BTreeMap<String, [f64; 2]>,
}

impl PathSample {
    /// Asks the lane, gateway and aggregator roles of `config`, with the operator's `connector`.
    pub async fn fetch(config: &ClusterConfig, connector: &Connector) -> PathSample {
        let endpoints = (config.nodes.iter())
            .flat_map(|node| node.roles.iter().map(|&role| Endpoint { node: node.id, role }))
            .filter(|endpoint| {
                matches!(endpoint.role, Role::Lane | Role::Gateway | Role::Aggregator)
            });
        let fetch_role = async |endpoint: Endpoint| {
            let times = fetch_stage_times(connector, endpoint).await.ok()?;
            let mut members = Vec::new();
            if endpoint.role == Role::Lane
                && let RoleStatus::Lane(statuses) = fetch_status(connector, endpoint).await.ok()?
            {
                members = statuses;
            }
            let counts = ElectionCause::ALL.map(|cause| count_elections(&members, cause));
            Some((endpoint, (times, counts)))
        };
        let requests =
            endpoints.map(|endpoint| tokio::time::timeout(SAMPLE_TIMEOUT, fetch_role(endpoint)));
        PathSample(join_all(requests).await.into_iter().flatten().flatten().collect())
    }

    /// Returns what has happened since `first`. A counter that has fallen counts from its process's restart.
    pub fn build_report(&self, first: &PathSample, config: &ClusterConfig) -> PathReport {
        let mut election_counts = BTreeMap::new();
        let mut groups = BTreeMap::<_, Vec<(&String, StageHistogram)>>::new();
        for (endpoint, (times, counts)) in &self.0 {
            let (Some(node), Some((first_times, first_counts))) =
                (config.find_node(endpoint.node), first.0.get(endpoint))
            else {
                continue;
            };
            for (index, cause) in ElectionCause::ALL.into_iter().enumerate() {
                *election_counts.entry(cause).or_default() +=
                    counts[index].checked_sub(first_counts[index]).unwrap_or(counts[index]);
            }
            for (&stage, histogram) in &times.0 {
                let first_histogram = first_times.0.get(&stage);
                let difference =
                    first_histogram.and_then(|first| histogram.subtract_histogram(first));
                let key = (stage, endpoint.role, config.get_region_index(node.id));
                let histogram = difference.unwrap_or_else(|| histogram.clone());
                groups.entry(key).or_default().push((&node.name, histogram));
            }
        }
        election_counts.retain(|_, count| *count > 0);
        let stages = groups.into_iter().filter_map(|((stage, role, region_index), nodes)| {
            let mut total = StageHistogram::default();
            nodes.iter().for_each(|(_, histogram)| total.add_histogram(histogram));
            let nodes_ms = nodes.into_iter().filter_map(|(name, histogram)| {
                let figures_ms =
                    [histogram.compute_mean_ms()?, histogram.estimate_quantile_ms(0.99)?];
                Some((name.clone(), figures_ms))
            });
            Some(StageReport {
                stage,
                role,
                region: config.regions[region_index].clone(),
                sample_count: total.count_samples(),
                mean_ms: total.compute_mean_ms()?,
                p50_ms: total.estimate_quantile_ms(0.5)?,
                p99_ms: total.estimate_quantile_ms(0.99)?,
                nodes_ms: nodes_ms.collect(),
            })
        });
        PathReport { stages: stages.collect(), election_counts }
    }
}

/// One line per stage and role.
impl Display for PathReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let mut label = "Mean/p99 ms";
        for regions in self
            .stages
            .chunk_by(|first, second| (first.stage, first.role) == (second.stage, second.role))
        {
            let name = format!("{} {}", regions[0].role, regions[0].stage);
            write!(formatter, "{:12}{name:27}", std::mem::take(&mut label))?;
            for StageReport { region, mean_ms, p99_ms, .. } in regions {
                write!(formatter, "  {region} {mean_ms:5.1} /{p99_ms:6.1}")?;
            }
            writeln!(formatter)?;
        }
        if !self.election_counts.is_empty() {
            let counts =
                self.election_counts.iter().map(|(cause, count)| format!("{cause} {count}"));
            writeln!(formatter, "Elections   {}", Vec::from_iter(counts).join(", "))?;
        }
        Ok(())
    }
}
