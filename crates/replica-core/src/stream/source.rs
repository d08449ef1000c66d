//! A stream's view of the members and forwarders that it reads from.
//!
//! A source sends entries or a heartbeat in every round or two, so silence shows a failure. A silent
//! source is sent a request at each renewal, and is usable again as soon as it answers.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{
    ClusterConfig, Endpoint, FeedCounters, NodeId, Role, SUBSCRIPTION_LEASE, SUBSCRIPTION_RENEWAL,
    Timestamp,
};
use lanecast_timing::AdaptiveTimeout;

use super::duplicate_budget::DuplicateBudget;

/// The time from the end of a long pause of this process to the next renewal.
const PAUSE_RENEWAL_DELAY: Duration = Duration::from_millis(5);

/// The limit to which recurring gaps between messages raise the silence timeout.
const SILENCE_TIMEOUT_MAX: Duration = Duration::from_millis(500);
/// Added to the silence timeout during a backlog, whose large messages may share a slow link.
const BACKLOG_SILENCE_TIMEOUT: Duration = Duration::from_millis(500);
/// A forwarder's delay adds to that of its own source. Its timeout is this many times a member's.
const FORWARDER_TIMEOUT_FACTOR: u32 = 2;
/// The limit on that product. With `BACKLOG_SILENCE_TIMEOUT`, a failover must still end within 2 s.
const FORWARDER_TIMEOUT_MAX: Duration = Duration::from_secs(1);
/// The first answer of a source may wait for two handshakes, and gets this many timeouts.
pub(super) const FIRST_ANSWER_TIMEOUT_FACTOR: u32 = 2;

/// A time on the stream's failure detection clock, which omits this process's own stalls.
pub(super) type DetectorTime = Timestamp;

pub(super) fn is_forwarder(source: Endpoint) -> bool {
    source.role != Role::Lane
}

/// The state that the lanes of a stream share.
pub(super) struct Sources {
    /// The sources that the stream has used.
    pub by_endpoint: BTreeMap<Endpoint, Source>,
    /// The round trip to each node of the cluster file.
    round_trips: BTreeMap<NodeId, Duration>,
    failure_timeout: Duration,
    pub round_duration: Duration,
    last_range_id: u32,
    pub duplicate_budget: DuplicateBudget,
    pub counters: FeedCounters,
}

impl Sources {
    /// Requires a call of `update_config` before any other.
    pub fn new(failure_timeout: Duration, round_duration: Duration) -> Sources {
        Sources {
            by_endpoint: BTreeMap::new(),
            round_trips: BTreeMap::new(),
            failure_timeout,
            round_duration,
            last_range_id: 0,
            duplicate_budget: DuplicateBudget::default(),
            counters: FeedCounters::default(),
        }
    }

    /// Takes the distances from `region`, and forgets the sources that `config` lacks.
    pub fn update_config(&mut self, config: &ClusterConfig, region: &str) {
        let nodes = config.nodes.iter();
        self.round_trips =
            nodes.map(|node| (node.id, config.get_round_trip(region, &node.region))).collect();
        self.by_endpoint.retain(|endpoint, _| self.round_trips.contains_key(&endpoint.node));
    }

    /// Requires an `endpoint` of the cluster file.
    pub fn get_source(&mut self, endpoint: Endpoint) -> &mut Source {
        self.by_endpoint.entry(endpoint).or_insert_with(|| {
            let factor = if is_forwarder(endpoint) { FORWARDER_TIMEOUT_FACTOR } else { 1 };
            let timeout = (self.failure_timeout * factor).min(FORWARDER_TIMEOUT_MAX);
            Source::new(self.round_trips[&endpoint.node], timeout)
        })
    }

    pub fn is_silent(&self, endpoint: Endpoint) -> bool {
        self.by_endpoint.get(&endpoint).is_some_and(|source| source.is_silent)
    }

    /// Returns how long `endpoint` has not answered at `time`, or zero if it does not count as silent.
    pub fn get_silence(&self, endpoint: Endpoint, time: DetectorTime) -> Duration {
        let source = self.by_endpoint.get(&endpoint).filter(|source| source.is_silent);
        source.map_or(Duration::ZERO, |source| time.duration_since(source.waiting_since))
    }

    /// Returns a range ID above all earlier ones of the stream.
    pub fn allocate_range_id(&mut self) -> u32 {
        self.last_range_id += 1;
        self.last_range_id
    }

    pub fn record_entries(&mut self, useful_bytes: usize, duplicate_bytes: usize) {
        self.counters.received_bytes += (useful_bytes + duplicate_bytes) as u64;
        self.counters.duplicate_bytes += duplicate_bytes as u64;
        self.duplicate_budget.record_entries(useful_bytes, duplicate_bytes);
    }
}

pub(super) struct Source {
    /// How much later than a summary this source may deliver the entries that it names.
    pub tolerance: Duration,
    silence_timeout: AdaptiveTimeout,
    has_new_message: bool,
    pub has_ever_answered: bool,
    /// The last message since the stream subscribed.
    last_message_at: Option<DetectorTime>,
    /// When the source counts as silent; present while the stream is subscribed.
    silence_deadline: Option<DetectorTime>,
    /// The time of the last message, or of the subscription if that is later.
    waiting_since: DetectorTime,
    is_silent: bool,
    /// Whether a cursor has changed enough to be sent before the next renewal.
    is_request_due: bool,
    /// Whether there is new credit, which is sent at most once per round.
    is_credit_due: bool,
    requested_at: Timestamp,
    next_renewal: Timestamp,
    /// Whether a lane has a backlog here.
    pub has_backlog: bool,
    /// The sum of the times that the lanes in backlog have waited for this source.
    pub backlog_wait: Duration,
}

impl Source {
    fn new(round_trip: Duration, failure_timeout: Duration) -> Source {
        Source {
            tolerance: round_trip + failure_timeout,
            silence_timeout: AdaptiveTimeout::new(failure_timeout, SILENCE_TIMEOUT_MAX),
            has_new_message: false,
            has_ever_answered: false,
            last_message_at: None,
            silence_deadline: None,
            waiting_since: Timestamp(0),
            is_silent: false,
            is_credit_due: false,
            requested_at: Timestamp(0),
            next_renewal: Timestamp(0),
            is_request_due: false,
            has_backlog: false,
            backlog_wait: Duration::ZERO,
        }
    }

    pub fn is_subscribed(&self) -> bool {
        self.silence_deadline.is_some()
    }

    /// Makes the next poll send a request.
    pub fn schedule_request(&mut self) {
        self.is_request_due = true;
    }

    pub fn schedule_credit(&mut self) {
        self.is_credit_due = true;
    }

    pub fn record_message(&mut self) {
        self.has_new_message = true;
    }

    /// Returns whether the source has just become silent.
    pub fn poll_silence(&mut self, time: DetectorTime) -> bool {
        if std::mem::take(&mut self.has_new_message) {
            (self.has_ever_answered, self.is_silent, self.waiting_since) = (true, false, time);
            if self.is_subscribed() {
                if let Some(previous_time) = self.last_message_at.replace(time) {
                    self.silence_timeout.record_delay(time, time.duration_since(previous_time));
                }
                self.silence_deadline = Some(time + self.silence_timeout.get_duration());
            }
        }
        let extension =
            BACKLOG_SILENCE_TIMEOUT * u32::from(self.has_backlog && self.has_ever_answered);
        self.silence_deadline.is_some_and(|deadline| time >= deadline + extension)
            && !std::mem::replace(&mut self.is_silent, true)
    }

    pub fn needs_request(&mut self, now: Timestamp, round_duration: Duration) -> bool {
        // After a pause of this process the source has dropped the cursors, and restarts at the next
        // request. The entries that wait in the socket are read first, or they would be sent twice.
        if self.is_subscribed() && now > self.next_renewal + SUBSCRIPTION_LEASE {
            self.next_renewal = now + PAUSE_RENEWAL_DELAY;
        }
        let is_credit_due = self.is_credit_due && now >= self.requested_at + round_duration;
        self.is_request_due
            || is_credit_due
            || (now >= self.next_renewal && (self.is_subscribed() || self.is_silent))
    }

    pub fn record_request(&mut self, now: Timestamp, time: DetectorTime, has_cursors: bool) {
        (self.is_request_due, self.is_credit_due, self.requested_at) = (false, false, now);
        self.next_renewal = now + SUBSCRIPTION_RENEWAL;
        if !has_cursors {
            (self.silence_deadline, self.last_message_at) = (None, None);
        } else if !self.is_subscribed() {
            let factor = if self.has_ever_answered { 1 } else { FIRST_ANSWER_TIMEOUT_FACTOR };
            let timeout = self.tolerance.max(self.silence_timeout.get_duration());
            (self.silence_deadline, self.waiting_since) = (Some(time + timeout * factor), time);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forwarder_is_silent_within_the_recovery_time_at_the_longest_failure_timeout() {
        let mut sources = Sources::new(Duration::from_secs(1), Duration::from_millis(8));
        sources.round_trips.insert(NodeId(1), Duration::ZERO);
        let source = sources.get_source(Endpoint { node: NodeId(1), role: Role::Relay });
        source.record_request(Timestamp(0), Timestamp(0), true);
        source.record_message();
        source.has_backlog = true;
        assert!(!source.poll_silence(Timestamp(0)));
        assert!(source.poll_silence(Timestamp(1_500_000)));
    }
}
