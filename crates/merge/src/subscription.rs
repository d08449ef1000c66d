//! Both sides of a soft-state subscription to a stream that several producers emit identically.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{
    ClusterConfig, Endpoint, NodeConfig, OrderChecksums, Outbox, Role, SUBSCRIPTION_LEASE,
    SUBSCRIPTION_RENEWAL, Summary, Timestamp,
};

/// The number of current producers that stream at once, so that the failure of one causes no delay.
const CURRENT_PRODUCER_COUNT: usize = 2;
/// The producers of the highest ranks that are subscribed to although they are not current.
const SUBSCRIBED_PRODUCER_COUNT_MAX: usize = 12;
/// The further producers that each renewal tries, in rotation, while the subscribed ones do not suffice.
const PROBED_PRODUCER_COUNT: usize = 4;
/// A producer stops being current this long after its last up-to-date message.
const CURRENT_TIMEOUT: Duration = Duration::from_millis(300);
/// The most replicas that replace each other when one is late. Each costs the consumer two connections.
const EQUIVALENT_REPLICA_COUNT_MAX: usize = 8;

/// An offset that one selected producer reported at `start_time`, and `producer` has not reached.
#[derive(Clone, Copy, Debug)]
struct Lead {
    producer: Endpoint,
    stream_end: u64,
    start_time: Timestamp,
}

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
    /// One of this many first producers ranks last among them once it trails another by `delay_max`.
    equivalent_count: usize,
    delay_max: Duration,
    lead: Option<Lead>,
    /// No delay is measured before this time.
    next_comparison: Timestamp,
    /// Streams besides the selected ones. The replicas of a region wait for the same members and roots, and
    /// those of another region do not; see `journal/result-sources.md`.
    remote_producer: Option<Endpoint>,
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
            equivalent_count: 0,
            delay_max: Duration::ZERO,
            lead: None,
            next_comparison: now + SUBSCRIPTION_LEASE,
            remote_producer: None,
        }
    }

    /// Creates the subscription of `role` of `node` to the results or the hashes of the other replicas.
    pub fn for_replicas(
        config: &ClusterConfig,
        node: &NodeConfig,
        role: Role,
        now: Timestamp,
    ) -> Subscription {
        let mut replicas = config.rank_result_sources(node);
        replicas.retain(|&replica| replica != Endpoint { node: node.id, role });
        let classify = |&replica: &Endpoint| config.classify_result_source(node, replica);
        let candidates = replicas.iter().take(EQUIVALENT_REPLICA_COUNT_MAX);
        let equivalent_count =
            candidates.take_while(|replica| classify(replica) == classify(&replicas[0])).count();
        let is_remote = |replica: &Endpoint| {
            config.find_node(replica.node).is_some_and(|peer| peer.region != node.region)
        };
        let has_remote = role == Role::Gateway && equivalent_count > CURRENT_PRODUCER_COUNT;
        Subscription {
            equivalent_count,
            delay_max: 2 * config.get_round_duration(),
            remote_producer: replicas.iter().copied().find(is_remote).filter(|_| has_remote),
            ..Subscription::new(replicas, now)
        }
    }

    /// Returns all producers, in order of rank.
    pub fn iter_producers(&self) -> impl Iterator<Item = Endpoint> {
        self.producers.iter().map(|producer| producer.endpoint)
    }

    /// Measures no delay during the next lease, in which a selected producer may not stream yet.
    pub fn suspend_comparison(&mut self, now: Timestamp) {
        (self.lead, self.next_comparison) = (None, now + SUBSCRIPTION_LEASE);
    }

    /// Measures how far one selected producer trails the other, one offset at a time. The lease of a replaced
    /// producer ends before the next replacement, so replacements add at most one stream.
    fn compare_producers(&mut self, now: Timestamp, source: Endpoint, stream_end: u64) {
        if let Some(lead) = self.lead.filter(|lead| now > lead.start_time + self.delay_max) {
            let equivalents = &mut self.producers[..self.equivalent_count];
            if let Some(rank) = equivalents.iter().position(|known| known.endpoint == lead.producer)
            {
                equivalents[rank..].rotate_left(1);
            }
            return self.suspend_comparison(now);
        }
        self.lead.take_if(|lead| lead.producer == source && stream_end >= lead.stream_end);
        if self.lead.is_none()
            && self.equivalent_count > CURRENT_PRODUCER_COUNT
            && now >= self.next_comparison
            && stream_end > self.stream_ends[0]
        {
            let producer = self.iter_selected(now).find(|&selected| selected != source);
            self.lead = producer.map(|producer| Lead { producer, stream_end, start_time: now });
        }
    }

    /// Records a message in which `source` has reached `stream_end`, in the stream's own unit. It
    /// is up to date unless another producer had passed that offset two renewals ago.
    pub fn record_message(&mut self, now: Timestamp, source: Endpoint, stream_end: u64) {
        self.compare_producers(now, source, stream_end);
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
        due_producers.extend(self.remote_producer.filter(|remote| !due_producers.contains(remote)));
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

    /// Returns the current producers whose streams the consumer needs.
    pub fn iter_selected(&self, now: Timestamp) -> impl Iterator<Item = Endpoint> {
        self.iter_current(now).take(CURRENT_PRODUCER_COUNT)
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

    /// A replica merges the lanes itself, and gets only the end and the frontiers.
    pub fn publish_summary(&mut self, now: Timestamp, summary: &Summary, outbox: &mut Outbox) {
        let end_only = Summary {
            after_round: summary.end.round,
            slots: Vec::new(),
            frontiers: summary.frontiers.clone(),
            checksums: OrderChecksums { rounds: Default::default(), ..summary.checksums },
            ..*summary
        };
        for subscriber in self.iter_live(now) {
            let summary = if subscriber.role == Role::Replica { &end_only } else { summary };
            outbox.send_summary(subscriber, summary.clone());
        }
    }

    /// Drops the expired leases and returns the other subscribers.
    pub fn iter_live(&mut self, now: Timestamp) -> impl Iterator<Item = Endpoint> {
        self.lease_ends.retain(|_, lease_end| now < *lease_end);
        self.lease_ends.keys().copied()
    }
}
