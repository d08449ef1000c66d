//! The events of a workload: what happens to which node, and when.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    /// Seconds from the start of the first phase.
    pub at_s: f64,
    /// The interval at which the event repeats. A parsed workload lists each repetition instead.
    pub every_s: Option<f64>,
    pub action: Action,
    /// `None` only for `interest_run` and `restart_clients`.
    pub target: Option<Target>,
    /// The time after which the action is undone. Without it, a fault lasts until the phases end.
    pub duration_ms: Option<u32>,
    /// The delay that `slow` adds.
    pub delay_ms: Option<u32>,
    /// The shortest and the longest stop of `stutter`.
    pub stop_ms: Option<[u32; 2]>,
    /// The time between two stops of `stutter`.
    pub run_ms: Option<u32>,
    /// The busy loops with which `starve_cpu` makes each node share its CPU.
    pub busy_loop_count: Option<u32>,
    /// The rate that `limit_bandwidth` leaves in each direction.
    pub megabytes_per_s: Option<f64>,
}

impl Event {
    /// Returns this event at each of its times before `duration_s`.
    pub(super) fn list_repetitions(&self, duration_s: f64) -> Vec<Event> {
        let times = std::iter::successors(Some(self.at_s), |at_s| Some(at_s + self.every_s?));
        let times = times.take_while(|&at_s| at_s < duration_s);
        times.map(|at_s| Event { at_s, every_s: None, ..self.clone() }).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Pause,
    Kill,
    Wipe,
    RestoreOldDisk,
    PowerLoss,
    Slow,
    Stutter,
    StarveCpu,
    LimitBandwidth,
    Isolate,
    InterestRun,
    RestartClients,
    RollingRestart,
}

impl fmt::Display for Action {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Target {
    /// The node that leads the busiest lane, optionally among the lanes led from one region.
    LaneLeader(Option<String>),
    /// A follower of the busiest lane.
    LaneFollower,
    Gateway,
    Aggregator,
    Relay,
    Replica,
    /// Every replica of a region.
    Replicas(String),
    Region(String),
    All,
}

impl Target {
    /// Returns the region that the target names, if any.
    pub fn get_region(&self) -> Option<&str> {
        match self {
            Target::LaneLeader(Some(region))
            | Target::Replicas(region)
            | Target::Region(region) => Some(region),
            _ => None,
        }
    }
}

impl TryFrom<String> for Target {
    type Error = String;

    fn try_from(text: String) -> Result<Target, String> {
        Ok(match (text.as_str(), text.split_once(':')) {
            ("lane_leader", _) => Target::LaneLeader(None),
            ("lane_follower", _) => Target::LaneFollower,
            ("gateway", _) => Target::Gateway,
            ("aggregator", _) => Target::Aggregator,
            ("relay", _) => Target::Relay,
            ("replica", _) => Target::Replica,
            ("all", _) => Target::All,
            (_, Some(("lane_leader", region))) => Target::LaneLeader(Some(region.to_owned())),
            (_, Some(("replicas", region))) => Target::Replicas(region.to_owned()),
            (_, Some(("region", region))) => Target::Region(region.to_owned()),
            _ => {
                return Err(format!(
                    "unknown target {text:?}; expected lane_leader, lane_leader:REGION, \
                     lane_follower, gateway, aggregator, relay, replica, replicas:REGION, \
                     region:NAME or all"
                ));
            }
        })
    }
}

impl fmt::Display for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Target::LaneLeader(None) => formatter.write_str("lane_leader"),
            Target::LaneLeader(Some(region)) => write!(formatter, "lane_leader:{region}"),
            Target::LaneFollower => formatter.write_str("lane_follower"),
            Target::Gateway => formatter.write_str("gateway"),
            Target::Aggregator => formatter.write_str("aggregator"),
            Target::Relay => formatter.write_str("relay"),
            Target::Replica => formatter.write_str("replica"),
            Target::Replicas(region) => write!(formatter, "replicas:{region}"),
            Target::Region(region) => write!(formatter, "region:{region}"),
            Target::All => formatter.write_str("all"),
        }
    }
}
