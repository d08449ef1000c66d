//! Both sides of a soft-state subscription to a stream that several producers emit identically.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{
    Endpoint, Outbox, SUBSCRIPTION_LEASE, SUBSCRIPTION_RENEWAL, Summary, Timestamp,
};

/// The number of current producers that stream at once, so that the failure of one causes no delay.
const CURRENT_PRODUCER_COUNT: usize = 2;
/// The producers of the highest ranks that are subscribed to although they are not current.
const SUBSCRIBED_PRODUCER_COUNT_MAX: usize = 12;
/// The further producers that each renewal tries, in rotation, while the subscribed ones do not suffice.
const PROBED_PRODUCER_COUNT: usize = 4;
/// A producer stops being current this long after its last up-to-date message.
const CURRENT_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Clone, Debug)]
struct Producer {
    endpoint: Endpoint,
    current_until: Timestamp,
    /// The stream offset of its last message, and until when the others are compared with that.
    stream_end: u64,
    stream_end_expiry: Timestamp,
}

/// A consumer's choice of producers: in order of rank, as many as include two current ones.
///
/// Producers that stall together are current relative to each other. While all of them are behind
/// [`Subscription::set_expected_end`], the consumer therefore tries every other one.
#[derive(Clone, Debug)]
pub struct Subscription {
    producers: Vec<Producer>,
    /// The highest stream offset received, now and at each of the last two renewals.
    stream_ends: [u64; 3],
    /// The offset that the stream should have reached, at the same times.
    expected_ends: [u64; 3],
    next_probe_index: usize,
    next_renewal: Timestamp,
}

impl Subscription {
    /// Creates a subscription to `ranked_producers`, the most preferred first.
    pub fn new(ranked_producers: Vec<Endpoint>, now: Timestamp) -> Subscription {
        let producers = ranked_producers.into_iter().map(|endpoint| Producer {
            endpoint,
            current_until: now + CURRENT_TIMEOUT,
            stream_end: 0,
            stream_end_expiry: now,
        });
        Subscription {
            producers: producers.collect(),
            stream_ends: [0; 3],
            expected_ends: [0; 3],
            next_probe_index: 0,
            next_renewal: now,
        }
    }

    /// Records a message in which `source` has reached `stream_end`, in the stream's own unit. It
    /// is up to date unless another producer had passed that offset two renewals ago.
    pub fn record_message(&mut self, now: Timestamp, source: Endpoint, stream_end: u64) {
        self.stream_ends[0] = self.stream_ends[0].max(stream_end);
        if let Some(producer) = self.producers.iter_mut().find(|known| known.endpoint == source) {
            (producer.stream_end, producer.stream_end_expiry) =
                (stream_end, now + SUBSCRIPTION_LEASE);
            if stream_end >= self.stream_ends[2] {
                producer.current_until = now + CURRENT_TIMEOUT;
            }
        }
    }

    /// Returns the highest offset that a producer has reported within the last lease.
    pub fn get_stream_end(&self) -> u64 {
        self.stream_ends[0]
    }

    /// Sets the offset that some producer should reach within two renewals.
    pub fn set_expected_end(&mut self, expected_end: u64) {
        self.expected_ends[0] = expected_end;
    }

    /// Returns the producers to which a request is due now; usually none.
    pub fn poll_renewals(&mut self, now: Timestamp) -> Vec<Endpoint> {
        if now < self.next_renewal {
            return Vec::new();
        }
        self.next_renewal = now + SUBSCRIPTION_RENEWAL;
        let is_behind = self.stream_ends[0] < self.expected_ends[2];
        self.expected_ends.copy_within(..2, 1);
        self.stream_ends.copy_within(..2, 1);
        let reporting = self.producers.iter().filter(|producer| now < producer.stream_end_expiry);
        self.stream_ends[0] = reporting.map(|producer| producer.stream_end).max().unwrap_or(0);

        let mut current_count = 0;
        let mut due_producers = Vec::new();
        for (rank, producer) in self.producers.iter().enumerate() {
            let is_current = now < producer.current_until;
            if current_count < CURRENT_PRODUCER_COUNT
                && (is_current || rank < SUBSCRIBED_PRODUCER_COUNT_MAX)
            {
                current_count += usize::from(is_current);
                due_producers.push(producer.endpoint);
            }
        }
        if is_behind || current_count < CURRENT_PRODUCER_COUNT {
            self.add_probes(&mut due_producers);
        }
        due_producers
    }

    fn add_probes(&mut self, due_producers: &mut Vec<Endpoint>) {
        let due_count = self.producers.len().min(due_producers.len() + PROBED_PRODUCER_COUNT);
        for _ in 0..self.producers.len() {
            if due_producers.len() == due_count {
                return;
            }
            let endpoint = self.producers[self.next_probe_index].endpoint;
            self.next_probe_index = (self.next_probe_index + 1) % self.producers.len();
            if !due_producers.contains(&endpoint) {
                due_producers.push(endpoint);
            }
        }
    }

    /// Returns the producers that are current, in order of rank.
    pub fn iter_current(&self, now: Timestamp) -> impl Iterator<Item = Endpoint> {
        let current = self.producers.iter().filter(move |producer| now < producer.current_until);
        current.map(|producer| producer.endpoint)
    }
}

/// A producer's set of consumers with unexpired leases.
#[derive(Clone, Debug, Default)]
pub struct Subscribers {
    lease_ends: BTreeMap<Endpoint, Timestamp>,
}

impl Subscribers {
    pub fn renew_lease(&mut self, now: Timestamp, subscriber: Endpoint) {
        self.lease_ends.insert(subscriber, now + SUBSCRIPTION_LEASE);
    }

    pub fn publish_summary(&mut self, now: Timestamp, summary: &Summary, outbox: &mut Outbox) {
        self.iter_live(now).for_each(|subscriber| outbox.send_summary(subscriber, summary.clone()));
    }

    /// Drops the expired leases and returns the other subscribers.
    pub fn iter_live(&mut self, now: Timestamp) -> impl Iterator<Item = Endpoint> {
        self.lease_ends.retain(|_, lease_end| now < *lease_end);
        self.lease_ends.keys().copied()
    }
}
