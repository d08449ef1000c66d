//! The sources of one lane in order of preference: what each holds, and how it last failed.

use std::time::Duration;

use lanecast_protocol::{Endpoint, FeedHolding, LogIndex, NodeId, Timestamp};

use super::source::{DetectorTime, Sources, is_forwarder};

/// A source that lacked a usable entry is asked for it again after this time.
const MISS_TIMEOUT: Duration = Duration::from_secs(1);
/// The limits of `Failure::penalty`.
const PENALTY_MIN: Duration = Duration::from_millis(200);
const PENALTY_MAX: Duration = Duration::from_millis(3200);
/// A forwarder that fails while it is in use at the head has delayed the consumer, unlike one that fails a
/// trial. Its penalty grows by this factor, and up to this many times `PENALTY_MAX`.
const DELAY_PENALTY_FACTOR: u32 = 8;
/// For this long, and for any penalty beyond `PENALTY_MAX`, a failure raises the next penalty.
const FAILURE_MEMORY: Duration = Duration::from_secs(16);
/// A lane that is opened again avoids a failed source for this long, since each attempt delays a whole span.
const INITIAL_SOURCE_MEMORY: Duration = Duration::from_secs(60);
/// The penalty in a backlog, in units of the stream's timeout. A longer timeout measures a rate better.
const BACKLOG_PENALTY_FACTOR: u32 = 16;
/// Between two sources that have failed, the less preferred one must be faster by this factor.
const RATE_MARGIN: f64 = 1.5;

#[derive(Clone, Copy)]
struct Failure {
    time: DetectorTime,
    /// The time for which the source ranks below those that have not failed, at the head.
    penalty: Duration,
    /// The same in a backlog.
    backlog_penalty: Duration,
    /// The entries per round that it delivered.
    entry_rate: f64,
}

impl Failure {
    fn is_remembered(&self, time: DetectorTime) -> bool {
        time < self.time + FAILURE_MEMORY + self.penalty.saturating_sub(PENALTY_MAX)
    }
}

pub(super) struct Candidate {
    pub source: Endpoint,
    /// The source's last answer to a probe, and when that arrived.
    holding: Option<(FeedHolding, DetectorTime)>,
    failure: Option<Failure>,
    /// Until `miss_end`, the source is taken to lack the entries below `first_index`.
    first_index: LogIndex,
    miss_end: DetectorTime,
}

/// What decides whether a source can be asked.
#[derive(Clone, Copy)]
pub(super) struct Demand<'a> {
    pub time: DetectorTime,
    pub next_index: LogIndex,
    pub has_backlog: bool,
    pub sources: &'a Sources,
}

impl Candidate {
    fn is_missing_entry(&self, demand: Demand) -> bool {
        demand.next_index < self.first_index && demand.time < self.miss_end
    }

    pub fn is_usable(&self, demand: Demand) -> bool {
        !self.is_missing_entry(demand) && !demand.sources.is_silent(self.source)
    }

    /// Returns whether the source has just reported that it holds the next entry and `index`.
    pub fn is_holder(&self, index: LogIndex, demand: Demand) -> bool {
        self.find_recent_holding(demand).is_some_and(|holding| {
            holding.first_index <= demand.next_index && holding.last_index >= index
        })
    }

    /// Returns whether the first answer to the probes since `start` is neither received nor overdue.
    pub fn is_answer_pending(&self, start: DetectorTime, demand: Demand) -> bool {
        self.is_usable(demand)
            && self.holding.as_ref().is_none_or(|(_, time)| *time < start)
            && demand.time < start + demand.sources.get_probe_timeout(self.source)
    }

    /// Returns whether the source has just reported that its log starts after the next entry.
    pub fn has_trimmed_entry(&self, demand: Demand) -> bool {
        let holding = self.find_recent_holding(demand);
        holding.is_some_and(|holding| holding.first_index > demand.next_index)
    }

    /// Returns the answer to a probe, if it still counts and the source is usable.
    fn find_recent_holding(&self, demand: Demand) -> Option<&FeedHolding> {
        let (holding, time) = self.holding.as_ref()?;
        let is_recent = demand.time < *time + demand.sources.get_probe_interval();
        (is_recent && self.is_usable(demand)).then_some(holding)
    }

    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    pub fn get_penalty(&self) -> Duration {
        self.failure.map_or(PENALTY_MIN, |failure| failure.penalty)
    }

    /// Returns the entries per round to expect: those of a failure that still counts, or infinity.
    pub fn estimate_rate(&self, demand: Demand) -> f64 {
        let failure = self.failure.filter(|failure| {
            let penalty =
                if demand.has_backlog { failure.backlog_penalty } else { failure.penalty };
            demand.time < failure.time + penalty
        });
        failure.map_or(f64::INFINITY, |failure| failure.entry_rate)
    }
}

pub(super) struct Route {
    /// Forwarders, then members.
    pub candidates: Vec<Candidate>,
    /// The consumer's own node.
    node: NodeId,
}

impl Route {
    pub fn new(sources: &[Endpoint], node: NodeId) -> Route {
        let candidates = sources.iter().map(|&source| Candidate {
            source,
            holding: None,
            failure: None,
            first_index: LogIndex(0),
            miss_end: Timestamp(0),
        });
        Route { candidates: candidates.collect(), node }
    }

    pub fn iter_sources(&self) -> impl Iterator<Item = Endpoint> {
        self.candidates.iter().map(|candidate| candidate.source)
    }

    pub fn get_first_source(&self) -> Endpoint {
        self.candidates[0].source
    }

    /// Returns the first source without a failure within `INITIAL_SOURCE_MEMORY`, or else the first one.
    pub fn select_initial_source(&self, time: DetectorTime) -> Endpoint {
        let has_no_failure = |candidate: &&Candidate| {
            candidate.failure.is_none_or(|failure| time >= failure.time + INITIAL_SOURCE_MEMORY)
        };
        self.candidates.iter().find(has_no_failure).unwrap_or(&self.candidates[0]).source
    }

    /// A source of an earlier revision of the cluster file ranks last.
    pub fn get_rank(&self, source: Endpoint) -> usize {
        self.iter_sources().position(|other| other == source).unwrap_or(self.candidates.len())
    }

    /// Returns whether `source` is this replica's own forwarder, which fetches the entries in any case.
    pub fn is_own_forwarder(&self, source: Endpoint) -> bool {
        source == self.get_first_source() && source.node == self.node && is_forwarder(source)
    }

    pub fn is_missing_entry(&self, source: Endpoint, demand: Demand) -> bool {
        let candidate = self.candidates.get(self.get_rank(source));
        candidate.is_some_and(|candidate| candidate.is_missing_entry(demand))
    }

    /// Returns whether `source` is a member that has just reported that its log ends before the next entry.
    pub fn is_lagging_member(&self, source: Endpoint, demand: Demand) -> bool {
        let candidate = self.candidates.get(self.get_rank(source));
        let holding = candidate.and_then(|candidate| candidate.find_recent_holding(demand));
        !is_forwarder(source)
            && holding.is_some_and(|holding| holding.last_index < demand.next_index)
    }

    /// Records that `source` has no usable entry below `first_index`.
    pub fn record_miss(&mut self, time: DetectorTime, source: Endpoint, first_index: LogIndex) {
        if let Some(candidate) = self.find_candidate(source) {
            (candidate.first_index, candidate.miss_end) = (first_index, time + MISS_TIMEOUT);
        }
    }

    pub fn record_holding(&mut self, time: DetectorTime, source: Endpoint, holding: FeedHolding) {
        if let Some(candidate) = self.find_candidate(source) {
            candidate.holding = Some((holding, time));
        }
    }

    /// Records that the lane has left `source`, which delivered `entry_rate` entries per round.
    pub fn record_failure(&mut self, source: Endpoint, entry_rate: f64, demand: Demand) {
        let growth = match is_forwarder(source) && !demand.has_backlog {
            true => (DELAY_PENALTY_FACTOR, DELAY_PENALTY_FACTOR * PENALTY_MAX),
            false => (2, PENALTY_MAX),
        };
        self.raise_penalty(source, entry_rate, growth, demand);
    }

    pub fn record_failed_trial(&mut self, source: Endpoint, demand: Demand) {
        self.raise_penalty(source, 0.0, (2, PENALTY_MAX), demand);
    }

    fn raise_penalty(
        &mut self,
        source: Endpoint,
        entry_rate: f64,
        (factor, penalty_max): (u32, Duration),
        demand: Demand,
    ) {
        let Some(Candidate { failure, .. }) = self.find_candidate(source) else { return };
        let previous = failure.filter(|previous| previous.is_remembered(demand.time));
        let penalty = previous.map_or(PENALTY_MIN, |Failure { penalty, .. }| {
            penalty_max.min(factor * penalty).max(penalty)
        });
        let backlog_penalty =
            demand.sources.backoff.timeout * BACKLOG_PENALTY_FACTOR * u32::from(demand.has_backlog);
        *failure = Some(Failure { time: demand.time, penalty, backlog_penalty, entry_rate });
    }

    /// Returns the candidates that rank above `source`.
    pub fn list_preferred(&self, source: Endpoint) -> &[Candidate] {
        &self.candidates[..self.get_rank(source)]
    }

    /// Returns the candidates that a lane with overdue entries may ask. While two forwarders answer,
    /// those exclude the members, which cannot serve all consumers of a tree. The exception is a forwarder
    /// whose replica receives other lanes on time, once all forwarders but `current` have a penalty.
    pub fn list_alternatives(&self, current: Endpoint, demand: Demand) -> &[Candidate] {
        let count = self.candidates.partition_point(|candidate| is_forwarder(candidate.source));
        let forwarders = &self.candidates[..count];
        let mut usable = forwarders.iter().filter(|other| other.is_usable(demand));
        let needs_members = usable.clone().count() < 2
            || (demand.sources.has_spare_bandwidth
                && usable.all(|other| {
                    other.source == current || other.estimate_rate(demand).is_finite()
                }));
        if needs_members { &self.candidates } else { forwarders }
    }

    /// Returns whether `candidate` may do better than `current`, which delivers `entry_rate`. At
    /// the head any other may, since a rate over a few rounds says little.
    pub fn is_faster(
        &self,
        candidate: &Candidate,
        (current, entry_rate): (Endpoint, f64),
        demand: Demand,
    ) -> bool {
        let is_preferred = self.get_rank(candidate.source) < self.get_rank(current);
        let margin = if is_preferred { RATE_MARGIN } else { RATE_MARGIN.recip() };
        candidate.source != current
            && (!demand.has_backlog || candidate.estimate_rate(demand) * margin >= entry_rate)
    }

    fn find_candidate(&mut self, source: Endpoint) -> Option<&mut Candidate> {
        self.candidates.iter_mut().find(|candidate| candidate.source == source)
    }
}

/// Returns the first of `candidates` without a penalty, or else the one whose failure is oldest. At the head a
/// forwarder's failure counts beyond its penalty, or a lane would alternate between two slow ones.
pub(super) fn select_source<'a>(
    candidates: impl Iterator<Item = &'a Candidate>,
    demand: Demand,
) -> Option<Endpoint> {
    let best = candidates.min_by_key(|candidate| {
        let has_memory = is_forwarder(candidate.source) && !demand.has_backlog;
        let failure = candidate.failure.filter(|failure| {
            candidate.estimate_rate(demand).is_finite()
                || (has_memory && failure.is_remembered(demand.time))
        });
        failure.map(|failure| failure.time)
    });
    best.map(|candidate| candidate.source)
}
