//! The delays between regions, and what they imply for the healthy lanes led from this node's region.
//!
//! All results are functions of round trips, never of another node's offset or lookahead, so nodes
//! cannot advance each other's offsets. All nodes get the round trips from the same aggregators, so
//! those of one region arrive at the same offset.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{ClusterConfig, NodeConfig, NodeId};

/// The margin that a region subtracts from its offset. It absorbs the jitter of the other regions'
/// lanes, which would otherwise delay this region's acknowledgements.
const OFFSET_MARGIN: Duration = Duration::from_millis(2);

/// Regions are indexes into `ClusterConfig::regions`.
pub struct RegionDelays {
    own_region: usize,
    /// For each region that is a home, the regions of the members of one of its lanes.
    lane_layouts: BTreeMap<usize, Vec<usize>>,
    /// Each aggregator's region and its last report.
    reports: BTreeMap<NodeId, (usize, Vec<Option<u64>>)>,
    /// The shortest reported value of each pair, or the cluster file's until there is one.
    round_trips: Vec<Vec<Duration>>,
    round_offset: Duration,
    /// Per region, the time from the end of a round here until healthy lanes complete it there.
    completion_times: Vec<Duration>,
}

impl RegionDelays {
    pub fn new(config: &ClusterConfig, node: &NodeConfig) -> RegionDelays {
        let lane_layouts = config.regions.iter().enumerate().filter_map(|(index, region)| {
            let members = &config.lanes.iter().find(|lane| lane.home_region == *region)?.members;
            Some((index, members.iter().map(|&node| config.get_region_index(node)).collect()))
        });
        let build_row = |first: &String| {
            config.regions.iter().map(|second| config.get_round_trip(first, second)).collect()
        };
        let mut delays = RegionDelays {
            own_region: config.get_region_index(node.id),
            lane_layouts: lane_layouts.collect(),
            reports: BTreeMap::new(),
            round_trips: config.regions.iter().map(build_row).collect(),
            round_offset: Duration::ZERO,
            completion_times: Vec::new(),
        };
        delays.update_results();
        delays
    }

    /// Records the round trips from each region to `aggregator`, which is in `region`.
    pub fn record_round_trips(
        &mut self,
        aggregator: NodeId,
        region: usize,
        round_trips_us: &[Option<u64>],
    ) {
        if self.reports.get(&aggregator).is_some_and(|report| report.1 == round_trips_us) {
            return;
        }
        self.reports.insert(aggregator, (region, round_trips_us.to_vec()));
        for other in 0..self.round_trips.len() {
            let measurements_us = self.reports.values().filter_map(|(source, round_trips_us)| {
                let peer = [(region, other), (other, region)]
                    .into_iter()
                    .find(|&(sender, _)| sender == *source)?
                    .1;
                *round_trips_us.get(peer)?
            });
            if let Some(round_trip) = measurements_us.min().map(Duration::from_micros) {
                self.round_trips[region][other] = round_trip;
                self.round_trips[other][region] = round_trip;
            }
        }
        self.update_results();
    }

    /// Returns the duration by which this region's leaders close each round before its end on the
    /// round clock.
    pub fn get_round_offset(&self) -> Duration {
        self.round_offset
    }

    /// Returns the time from the end of a round here until healthy lanes complete it here.
    pub fn get_completion_time(&self) -> Duration {
        self.completion_times[self.own_region]
    }

    /// Returns whether this region waits at least as long for its own lanes as any region does for
    /// another's. Only then would a longer tick here add to the cluster's worst latency.
    pub fn is_own_commit_slowest(&self) -> bool {
        let (own, homes) = (self.own_region, self.lane_layouts.keys());
        let pairs = homes.clone().flat_map(|&home| homes.clone().map(move |&other| (home, other)));
        let mut remote_times = pairs
            .filter(|pair| pair.0 != pair.1)
            .map(|(home, other)| self.compute_healthy_time(home, other));
        self.lane_layouts.contains_key(&own)
            && remote_times.all(|time| time <= self.compute_healthy_time(own, own))
    }

    /// Returns the round trip between this node's region and `region`.
    pub fn get_round_trip_to(&self, region: usize) -> Duration {
        self.round_trips[self.own_region][region]
    }

    pub fn get_round_trip(&self, first_region: usize, second_region: usize) -> Duration {
        self.round_trips[first_region][second_region]
    }

    /// Returns by how much a lane led from here commits later than healthy lanes complete the round,
    /// in the worst region. Each of `voters` is a region, and the delay of that voter's syncs.
    pub fn compute_lag(&self, voters: &[(usize, Duration)]) -> Duration {
        let lags = self.completion_times.iter().enumerate().map(|(observer, &healthy_time)| {
            let voters = voters.iter().copied();
            self.compute_commit_time(self.own_region, voters, observer).saturating_sub(healthy_time)
        });
        lags.max().unwrap_or_default()
    }

    fn update_results(&mut self) {
        let homes = self.lane_layouts.keys();
        let offsets: BTreeMap<_, _> =
            homes.map(|&home| (home, self.compute_offset(home))).collect();
        self.round_offset = offsets.get(&self.own_region).copied().unwrap_or_default();
        let completion_times = (0..self.round_trips.len()).map(|observer| {
            let times = offsets.iter().map(|(&home, &offset)| {
                (self.compute_healthy_time(home, observer) + self.round_offset)
                    .saturating_sub(offset)
            });
            times.max().unwrap_or_default()
        });
        self.completion_times = completion_times.collect();
    }

    /// Returns the offset of `home`: the minimum of the time that other regions wait for the lanes
    /// of `home` beyond their own, and the time that `home` waits for its own lanes beyond the
    /// others'. The offset therefore adds no latency in any region.
    fn compute_offset(&self, home: usize) -> Duration {
        let own_time = self.compute_healthy_time(home, home);
        let (mut excess, mut slack) = (Duration::ZERO, own_time);
        for &other in self.lane_layouts.keys().filter(|&&other| other != home) {
            let other_time = self.compute_healthy_time(other, other);
            excess = excess.max(self.compute_healthy_time(home, other).saturating_sub(other_time));
            slack = slack.min(own_time.saturating_sub(self.compute_healthy_time(other, home)));
        }
        excess.min(slack.saturating_sub(OFFSET_MARGIN))
    }

    fn compute_healthy_time(&self, home: usize, observer: usize) -> Duration {
        let voters = self.lane_layouts[&home].iter().map(|&region| (region, Duration::ZERO));
        self.compute_commit_time(home, voters, observer)
    }

    /// Returns the time from an append in `leader` until a majority's marks have reached `observer`.
    fn compute_commit_time(
        &self,
        leader: usize,
        voters: impl Iterator<Item = (usize, Duration)>,
        observer: usize,
    ) -> Duration {
        let mut times = Vec::from_iter(voters.map(|(region, delay)| {
            (self.round_trips[leader][region] + self.round_trips[region][observer]) / 2 + delay
        }));
        times.sort();
        times.get(times.len() / 2).copied().unwrap_or_default()
    }
}
