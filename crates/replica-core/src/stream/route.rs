//! The sources of one lane in order of preference, and which of them to ask next.

use std::time::Duration;

use lanecast_protocol::{Endpoint, LogIndex, NodeId, Timestamp};

use super::source::{DetectorTime, Sources, is_forwarder};

/// A source that lacked a usable entry is asked for it again after this time.
const MISS_TIMEOUT: Duration = Duration::from_secs(1);
/// A backlog moves to a forwarder other than the first if that halves its wait and saves this time.
const BALANCE_MARGIN: Duration = Duration::from_millis(100);

struct Candidate {
    source: Endpoint,
    /// Until then, the source is asked only if the lane has no other choice.
    hold_off_end: DetectorTime,
    /// Until `miss_end`, the source is taken to lack the entries below `first_index`.
    first_index: LogIndex,
    miss_end: DetectorTime,
}

/// What decides whether a source can be asked.
#[derive(Clone, Copy)]
pub(super) struct Demand<'a> {
    pub time: DetectorTime,
    pub next_index: LogIndex,
    pub sources: &'a Sources,
}

impl Candidate {
    fn is_missing_entry(&self, demand: Demand) -> bool {
        demand.next_index < self.first_index && demand.time < self.miss_end
    }

    fn is_usable(&self, demand: Demand) -> bool {
        !self.is_missing_entry(demand) && !demand.sources.is_silent(self.source)
    }

    fn is_available(&self, demand: Demand) -> bool {
        demand.time >= self.hold_off_end && self.is_usable(demand)
    }
}

pub(super) struct Route {
    /// Forwarders, then members.
    candidates: Vec<Candidate>,
    /// The consumer's own node.
    node: NodeId,
}

impl Route {
    pub fn new(sources: &[Endpoint], node: NodeId) -> Route {
        let candidates = sources.iter().map(|&source| Candidate {
            source,
            hold_off_end: Timestamp(0),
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

    /// A source of an earlier revision of the cluster file ranks last.
    pub fn get_rank(&self, source: Endpoint) -> usize {
        self.iter_sources().position(|other| other == source).unwrap_or(usize::MAX)
    }

    /// Returns whether `source` is this replica's own forwarder, which fetches the entries in any case.
    pub fn is_own_forwarder(&self, source: Endpoint) -> bool {
        source == self.get_first_source() && source.node == self.node && is_forwarder(source)
    }

    pub fn is_missing_entry(&self, source: Endpoint, demand: Demand) -> bool {
        let candidate = self.candidates.get(self.get_rank(source));
        candidate.is_some_and(|candidate| candidate.is_missing_entry(demand))
    }

    /// Records that `source` has no usable entry below `first_index`.
    pub fn record_miss(&mut self, time: DetectorTime, source: Endpoint, first_index: LogIndex) {
        for candidate in self.candidates.iter_mut().filter(|candidate| candidate.source == source) {
            (candidate.first_index, candidate.miss_end) = (first_index, time + MISS_TIMEOUT);
        }
    }

    pub fn hold_off(&mut self, source: Endpoint, end: DetectorTime) {
        let candidates = self.candidates.iter_mut().filter(|candidate| candidate.source == source);
        candidates.for_each(|candidate| candidate.hold_off_end = end);
    }

    /// Returns the first source that is usable and not held off, if it ranks above `current`.
    pub fn find_preferred_source(&self, current: Endpoint, demand: Demand) -> Option<Endpoint> {
        let first = self.iter_available(demand).next();
        first.filter(|&first| self.get_rank(first) < self.get_rank(current))
    }

    /// Returns the first available member that ranks below `current`.
    pub fn find_next_member(&self, current: Endpoint, demand: Demand) -> Option<Endpoint> {
        let rank = self.get_rank(current);
        let mut sources = self.iter_available(demand);
        sources.find(|&source| !is_forwarder(source) && self.get_rank(source) > rank)
    }

    /// Returns the source to ask in place of `failed`: the usable one whose hold-off ends first.
    /// A hold-off still counts for `extension` after its end.
    pub fn find_replacement(
        &self,
        failed: Endpoint,
        demand: Demand,
        extension: Duration,
    ) -> Option<Endpoint> {
        (self.candidates.iter())
            .filter(|candidate| candidate.source != failed && candidate.is_usable(demand))
            .min_by_key(|candidate| (candidate.hold_off_end + extension).max(demand.time))
            .map(|candidate| candidate.source)
    }

    /// Returns the source to ask beside `late`. Lateness never takes a consumer with two
    /// forwarders to a member: its cause may be this consumer, or above both forwarders.
    pub fn find_second_source(&self, late: Endpoint, demand: Demand) -> Option<Endpoint> {
        let source = self.iter_available(demand).find(|&source| source != late)?;
        (is_forwarder(source) || !self.has_two_forwarders(demand)).then_some(source)
    }

    fn has_two_forwarders(&self, demand: Demand) -> bool {
        let forwarders = self.candidates.iter().filter(|candidate| is_forwarder(candidate.source));
        forwarders.filter(|candidate| candidate.is_usable(demand)).count() >= 2
    }

    /// Returns the source for the next range of a backlog: among forwarders, the one for which the
    /// lanes wait least. A slow one thereby gets less work.
    pub fn select_backlog_source(&self, demand: Demand) -> Option<Endpoint> {
        let first = self.iter_available(demand).next()?;
        if !is_forwarder(first) || self.is_own_forwarder(first) {
            return Some(first);
        }
        let forwarders = self.iter_available(demand).filter(|&source| is_forwarder(source));
        forwarders.min_by_key(|&source| {
            let state = demand.sources.by_endpoint.get(&source);
            let wait = state.map_or(Duration::ZERO, |state| state.backlog_wait);
            if source == first { wait } else { 2 * wait + BALANCE_MARGIN }
        })
    }

    fn iter_available(&self, demand: Demand) -> impl Iterator<Item = Endpoint> {
        let candidates =
            self.candidates.iter().filter(move |candidate| candidate.is_available(demand));
        candidates.map(|candidate| candidate.source)
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{ClusterConfig, NodeConfig, Role};

    use super::*;

    /// Returns the node that is selected from the relays 2, 1 and 3 and the member 4, in that order.
    fn select_node(waits_ms: [u64; 4]) -> u16 {
        let endpoints = [(2, Role::Relay), (1, Role::Relay), (3, Role::Relay), (4, Role::Lane)]
            .map(|(id, role)| Endpoint { node: NodeId(id), role });
        let nodes = endpoints.map(|source| NodeConfig { id: source.node, ..Default::default() });
        let mut sources = Sources::new(Duration::from_millis(30), Duration::from_millis(8));
        sources.update_config(&ClusterConfig { nodes: nodes.into(), ..Default::default() }, "");
        for (endpoint, wait_ms) in endpoints.into_iter().zip(waits_ms) {
            sources.get_source(endpoint).backlog_wait = Duration::from_millis(wait_ms);
        }
        let demand = Demand { time: Timestamp(0), next_index: LogIndex(1), sources: &sources };
        let route = Route::new(&endpoints, NodeId(9));
        route.select_backlog_source(demand).unwrap().node.0
    }

    #[test]
    fn backlog_leaves_a_slow_parent_only_for_a_much_faster_forwarder() {
        assert_eq!(select_node([100, 0, 0, 0]), 2);
        assert_eq!(select_node([200, 50, 30, 0]), 3);
        assert_eq!(select_node([200, 30, 50, 0]), 1);
        assert_eq!(select_node([200, 50, 50, 0]), 2);
    }
}
