//! Keeps a lane node's round clock in step with the others', through the aggregators, and learns
//! the delays between regions from the same exchange.

use std::cmp::Reverse;
use std::time::Duration;

use lanecast_merge::{RoundClock, rank_root_aggregators};
use lanecast_protocol::{
    AggregatorMessage, ClockReply, ClusterConfig, Endpoint, NodeConfig, Outbox, Round, Timestamp,
};

use crate::estimators::WindowedMax;
use crate::region_delays::RegionDelays;

/// No leader closes a round further ahead of its clock than this, unless regions are very far apart.
const LOOKAHEAD_MAX: Duration = Duration::from_millis(500);
/// One aggregator is asked per interval, in turn.
const REQUEST_INTERVAL: Duration = Duration::from_millis(20);
/// A longer round trip has included a pause or a queue.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(1);

/// The shortest round trip to one aggregator. Half of it is added to the clocks that are exchanged, so
/// an overestimate would advance them.
#[derive(Default)]
struct RoundTrip {
    /// When the first sample ended, and the shortest sample.
    samples: Option<(Timestamp, Duration)>,
    /// Whether a sample has started after the first one ended. The samples before it may all include
    /// the connection's set-up, or the same pause.
    is_confirmed: bool,
    recent_shortest: WindowedMax<Reverse<Duration>>,
}

impl RoundTrip {
    fn record_sample(&mut self, sent_at: Timestamp, now: Timestamp) {
        let sample = now.duration_since(sent_at);
        if sample <= ROUND_TRIP_MAX {
            self.is_confirmed |= self.samples.is_some_and(|(first_end, _)| sent_at >= first_end);
            let (_, shortest) = self.samples.get_or_insert((now, sample));
            *shortest = sample.min(*shortest);
            self.recent_shortest.record_sample(now, Reverse(sample));
        }
    }

    fn get_shortest_us(&self) -> Option<u64> {
        let (_, shortest) = self.samples.filter(|_| self.is_confirmed)?;
        Some(shortest.as_micros() as u64)
    }
}

struct Peer {
    aggregator: Endpoint,
    region: usize,
    round_trip: RoundTrip,
}

pub struct ClockSync {
    clock: RoundClock,
    delays: RegionDelays,
    is_offset_enabled: bool,
    peers: Vec<Peer>,
    request_count: usize,
    next_request: Timestamp,
    started_at: Timestamp,
}

impl ClockSync {
    /// Starts the clock at the end of `round`.
    pub fn new(config: &ClusterConfig, node: &NodeConfig, round: Round, now: Timestamp) -> Self {
        let aggregators = rank_root_aggregators(config, node).into_iter();
        let peers = aggregators.map(|aggregator| Peer {
            aggregator,
            region: config.get_region_index(aggregator.node),
            round_trip: RoundTrip::default(),
        });
        ClockSync {
            clock: RoundClock::new(config.get_round_duration(), round, now),
            delays: RegionDelays::new(config, node),
            is_offset_enabled: false,
            peers: peers.collect(),
            request_count: 0,
            next_request: now,
            started_at: now,
        }
    }

    /// Follows a new revision of the cluster file. The round trips are measured again.
    pub fn update_config(&mut self, config: &ClusterConfig, node: &NodeConfig, now: Timestamp) {
        let ClockSync { delays, peers, .. } = ClockSync::new(config, node, Round(0), now);
        (self.delays, self.peers) = (delays, peers);
    }

    pub fn get_clock(&self) -> &RoundClock {
        &self.clock
    }

    pub fn get_delays(&self) -> &RegionDelays {
        &self.delays
    }

    /// Returns the time on the round clock, without this region's offset.
    pub fn read_clock_us(&self, now: Timestamp) -> u64 {
        self.clock.read_us(now)
    }

    /// Returns the last round that has ended in this region.
    pub fn get_ended_round(&self, now: Timestamp) -> Round {
        self.clock.get_ended_round(now + self.get_offset())
    }

    /// Returns when `round` ends in this region, or `now` if it has.
    pub fn get_round_end(&self, now: Timestamp, round: Round) -> Timestamp {
        now + self.clock.get_time_to_round_end(now + self.get_offset(), round)
    }

    pub fn set_offset_enabled(&mut self, is_enabled: bool) {
        self.is_offset_enabled = is_enabled;
    }

    fn get_offset(&self) -> Duration {
        if self.is_offset_enabled { self.delays.get_round_offset() } else { Duration::ZERO }
    }

    /// Advances the clock to the end of `round`, if `round` is further ahead than the maximum
    /// lookahead. A new leader calls this with the last round of its log: the node whose clock
    /// closed that round may have failed, and the lane appends nothing until a clock reaches it.
    pub fn advance_to_round(&mut self, now: Timestamp, round: Round) {
        if self.get_round_end(now, round) > now + LOOKAHEAD_MAX {
            self.clock.advance_to_round(now, round);
        }
    }

    /// Returns by how much the shortest round trip of the last second exceeds the shortest one ever, to the
    /// aggregators of `region`.
    pub fn get_round_trip_rise(&self, region: usize) -> Duration {
        let rises = self.peers.iter().filter(|peer| peer.region == region).filter_map(|peer| {
            let RoundTrip { samples, recent_shortest, .. } = &peer.round_trip;
            Some(recent_shortest.get_max().0.saturating_sub((*samples)?.1))
        });
        rises.min().unwrap_or_default()
    }

    /// Restarts the measurement of round trips, after the clock's rate has changed.
    pub fn discard_round_trips(&mut self, now: Timestamp) {
        self.peers.iter_mut().for_each(|peer| peer.round_trip = RoundTrip::default());
        self.started_at = now;
    }

    pub fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) {
        if now < self.next_request {
            return;
        }
        let peer = &self.peers[self.request_count % self.peers.len()];
        self.request_count += 1;
        self.next_request = now + REQUEST_INTERVAL;
        let (clock_us, round_trip_us) =
            (self.clock.read_us(now), peer.round_trip.get_shortest_us());
        let request = AggregatorMessage::ClockRequest { clock_us, sent_at: now, round_trip_us };
        outbox.send_message(peer.aggregator, request);
    }

    pub fn handle_reply(&mut self, now: Timestamp, source: Endpoint, reply: &ClockReply) {
        let Some(peer) = self.peers.iter_mut().find(|peer| peer.aggregator == source) else {
            return;
        };
        // A reply to an earlier process measures no round trip, and may be from before a reboot.
        if !(self.started_at..=now).contains(&reply.sent_at) {
            return;
        }
        peer.round_trip.record_sample(reply.sent_at, now);
        self.clock.follow_peer(now, reply.clock_us, peer.round_trip.get_shortest_us().unwrap_or(0));
        self.delays.record_round_trips(source.node, peer.region, &reply.round_trips_us);
    }
}
