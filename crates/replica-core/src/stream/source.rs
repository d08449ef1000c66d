//! A stream's view of the members and forwarders that it reads from.
//!
//! A source sends entries or a heartbeat in every round or two, so silence shows a failure. A silent
//! source is sent a request at each renewal, and is usable again as soon as it answers.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{
    ClusterConfig, Endpoint, FeedCounters, FeedCursor, NodeId, Role, SUBSCRIPTION_LEASE,
    SUBSCRIPTION_RENEWAL, Timestamp,
};
use lanecast_timing::AdaptiveTimeout;

use super::backoff::Backoff;

/// The time from the end of a long pause of this process to the next renewal.
const PAUSE_RENEWAL_DELAY: Duration = Duration::from_millis(5);

/// The limit to which recurring gaps between messages raise the silence timeout.
const SILENCE_TIMEOUT_MAX: Duration = Duration::from_millis(500);
/// A forwarder's delay adds to that of its own source. Its timeout is this many times a member's.
const FORWARDER_TIMEOUT_FACTOR: u32 = 2;
/// The limit on that product. A failover must still end within 2 s.
const FORWARDER_TIMEOUT_MAX: Duration = Duration::from_secs(1);
/// The first answer of a source may wait for two handshakes, and gets this many timeouts.
const FIRST_ANSWER_TIMEOUT_FACTOR: u32 = 2;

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
    pub backoff: Backoff,
    pub counters: FeedCounters,
    /// Whether another stream of this process shows that its link is not the cause of a lag.
    pub has_spare_bandwidth: bool,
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
            backoff: Backoff::new(failure_timeout),
            counters: FeedCounters::default(),
            has_spare_bandwidth: false,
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

    /// Returns how much later than a summary `endpoint` may deliver an entry that it names.
    pub fn get_delivery_timeout(&self, endpoint: Endpoint) -> Duration {
        self.round_trips[&endpoint.node] + self.backoff.timeout
    }

    /// Returns the time between two urgent probes, which is also how long an answer counts.
    pub fn get_probe_interval(&self) -> Duration {
        self.failure_timeout / 2
    }

    /// Returns the time in which an urgent probe is sent to `endpoint` and answered.
    pub fn get_probe_timeout(&self, endpoint: Endpoint) -> Duration {
        self.round_trips[&endpoint.node] + self.failure_timeout
    }

    /// Returns whether `endpoint` has sent nothing for its shortest silence timeout at `time`.
    pub fn has_gap(&self, endpoint: Endpoint, time: DetectorTime) -> bool {
        let source = self.by_endpoint.get(&endpoint);
        source.is_some_and(|source| time >= source.waiting_since + source.gap_min)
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
    }
}

pub(super) struct Source {
    /// The time in which the source must answer a request.
    answer_timeout: Duration,
    gap_min: Duration,
    silence_timeout: AdaptiveTimeout,
    has_new_message: bool,
    pub has_ever_answered: bool,
    /// The last message since the stream subscribed.
    last_message_at: Option<DetectorTime>,
    /// When the source counts as silent; present while the stream is subscribed or a probe is unanswered.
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
    /// Present if a lane probes this source: whether it does so more often than at each renewal.
    probe_urgency: Option<bool>,
    /// Whether the last request had a range, and any cursor.
    is_subscribed: bool,
    has_cursors: bool,
}

impl Source {
    fn new(round_trip: Duration, failure_timeout: Duration) -> Source {
        Source {
            answer_timeout: round_trip + failure_timeout,
            gap_min: failure_timeout,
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
            probe_urgency: None,
            is_subscribed: false,
            has_cursors: false,
        }
    }

    pub fn is_subscribed(&self) -> bool {
        self.is_subscribed
    }

    pub fn schedule_probe(&mut self, is_urgent: bool) {
        self.probe_urgency = self.probe_urgency.max(Some(is_urgent));
    }

    pub fn cancel_probe(&mut self) {
        self.probe_urgency = None;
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

    /// Returns whether the source has just become silent. `backoff` is the stream's [`Backoff::timeout`].
    pub fn poll_silence(&mut self, time: DetectorTime, backoff: Duration) -> bool {
        if std::mem::take(&mut self.has_new_message) {
            (self.has_ever_answered, self.is_silent, self.waiting_since) = (true, false, time);
            // The answer to an earlier probe does not shorten the time for a range's first reply.
            let first_deadline = self.silence_deadline.take();
            if self.is_subscribed() {
                if let Some(previous_time) = self.last_message_at.replace(time) {
                    self.silence_timeout.record_delay(time, time.duration_since(previous_time));
                }
                let deadline = time + self.silence_timeout.get_duration();
                self.silence_deadline = first_deadline.max(Some(deadline));
            }
        }
        self.silence_deadline.is_some_and(|deadline| time >= deadline)
            && time >= self.waiting_since + backoff.min(SILENCE_TIMEOUT_MAX)
            && !std::mem::replace(&mut self.is_silent, true)
    }

    pub fn needs_request(
        &mut self,
        now: Timestamp,
        round_duration: Duration,
        probe_interval: Duration,
    ) -> bool {
        // After a pause of this process the source has dropped the cursors, and restarts at the next
        // request. The entries that wait in the socket are read first, or they would be sent twice.
        if self.is_subscribed() && now > self.next_renewal + SUBSCRIPTION_LEASE {
            self.next_renewal = now + PAUSE_RENEWAL_DELAY;
        }
        let is_credit_due = self.is_credit_due && now >= self.requested_at + round_duration;
        let is_probe_due = self.probe_urgency == Some(true)
            && !self.is_silent
            && now >= self.requested_at + probe_interval;
        let needs_renewal = self.has_cursors || self.is_silent || self.probe_urgency.is_some();
        self.is_request_due
            || is_credit_due
            || is_probe_due
            || (needs_renewal && now >= self.next_renewal)
    }

    pub fn record_request(&mut self, now: Timestamp, time: DetectorTime, cursors: &[FeedCursor]) {
        (self.is_request_due, self.is_credit_due, self.requested_at) = (false, false, now);
        (self.next_renewal, self.has_cursors) = (now + SUBSCRIPTION_RENEWAL, !cursors.is_empty());
        let has_range = cursors.iter().any(|cursor| !cursor.is_probe());
        if std::mem::replace(&mut self.is_subscribed, has_range) != has_range || !self.has_cursors {
            (self.silence_deadline, self.last_message_at) = (None, None);
        }
        if self.has_cursors && self.silence_deadline.is_none() {
            let factor = if self.has_ever_answered { 1 } else { FIRST_ANSWER_TIMEOUT_FACTOR };
            let timeout = self.answer_timeout.max(self.silence_timeout.get_duration());
            self.silence_deadline = Some(time + timeout * factor);
            if !self.is_silent {
                self.waiting_since = time;
            }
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
        source.is_subscribed = true;
        source.record_message();
        assert!(!source.poll_silence(Timestamp(0), Duration::MAX));
        assert!(source.poll_silence(Timestamp(1_500_000), Duration::MAX));
    }
}
