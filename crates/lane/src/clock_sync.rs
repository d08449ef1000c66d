//! Keeps a lane node's round clock in step with the others', through the aggregators.

use std::time::Duration;

use lanecast_merge::RoundClock;
use lanecast_protocol::{Endpoint, NodeMessage, Outbox, Timestamp};

/// One aggregator is asked per interval, in turn.
const REQUEST_INTERVAL: Duration = Duration::from_millis(20);

pub struct ClockSync {
    clock: RoundClock,
    /// Each aggregator, and the shortest round trip to it in microseconds.
    aggregators: Vec<(Endpoint, Option<u64>)>,
    request_count: usize,
    next_request: Timestamp,
}

impl ClockSync {
    pub fn new(clock: RoundClock, aggregators: &[Endpoint], now: Timestamp) -> ClockSync {
        let aggregators = aggregators.iter().map(|&endpoint| (endpoint, None)).collect();
        ClockSync { clock, aggregators, request_count: 0, next_request: now }
    }

    pub fn get_clock(&self) -> &RoundClock {
        &self.clock
    }

    pub fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) {
        if now < self.next_request {
            return;
        }
        let (aggregator, round_trip_us) =
            self.aggregators[self.request_count % self.aggregators.len()];
        self.request_count += 1;
        self.next_request = now + REQUEST_INTERVAL;
        let (clock_us, round_trip_us) = (self.clock.read_us(now), round_trip_us.unwrap_or(0));
        let request = NodeMessage::ClockRequest { clock_us, sent_at: now, round_trip_us };
        outbox.send_message(aggregator, request);
    }

    pub fn handle_reply(
        &mut self,
        now: Timestamp,
        source: Endpoint,
        clock_us: u64,
        sent_at: Timestamp,
    ) {
        if let Some((_, shortest_us)) = self.aggregators.iter_mut().find(|item| item.0 == source) {
            // The first sample includes the connection's set-up, so it corrects nothing by itself.
            let sample_us = now.duration_since(sent_at).as_micros() as u64;
            self.clock.follow_peer(now, clock_us, shortest_us.unwrap_or(0).min(sample_us));
            *shortest_us = Some(shortest_us.unwrap_or(sample_us).min(sample_us));
        }
    }
}
