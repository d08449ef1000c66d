//! A role's time: the machine's monotonic clock, scaled to the rate at which its peers' clocks run.
//!
//! The role probes the *raw* clocks of two lane nodes on other machines, and takes the median of
//! their rates and its own. One wrong clock therefore changes only the scale of its own machine,
//! and no scale depends on another. A stopped clock cannot be scaled. This affects latency only.
//!
//! No delay of a probe or a reply changes the scale of a correct clock, and neither does a silent peer.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::time::Duration;

use lanecast_protocol::{
    ClusterConfig, Endpoint, LaneMessage, NodeConfig, Outbox, Role, Timestamp,
};

/// On the raw or the calibrated clock, whichever is faster.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// The most probe intervals in one span. A longer span proves a smaller difference between two rates.
const SPAN_LENGTH_MAX: usize = 32;
/// A scale within this fraction of 1 is 1, so jitter never changes a healthy clock.
const SCALE_TOLERANCE: f64 = 0.02;
const SCALE_MAX: f64 = 1000.0;
/// A peer is silent once the other has given this many samples since its last reply.
const MISSED_SAMPLE_COUNT_MAX: usize = 3;

/// The raw times of one probe: two on this machine's clock, and one on the peer's.
struct Sample {
    sent_at: Timestamp,
    received_at: Timestamp,
    peer_time: Timestamp,
}

/// Returns whether the peer's clock was certainly faster or slower than this machine's between two
/// samples. The peer read its clock between `sent_at` and `received_at`, whatever delayed the messages.
/// Of that time, `propagation_time` is the same in every sample.
fn compare_rates(first: &Sample, second: &Sample, propagation_time: Duration) -> Ordering {
    let peer_duration = second.peer_time.duration_since(first.peer_time);
    let duration_min = (second.sent_at + propagation_time).duration_since(first.received_at);
    let duration_max = second.received_at.duration_since(first.sent_at + propagation_time);
    if peer_duration > duration_max.mul_f64(1.0 + SCALE_TOLERANCE / 2.0) {
        Ordering::Greater
    } else if peer_duration < duration_min.mul_f64(1.0 - SCALE_TOLERANCE / 2.0) {
        Ordering::Less
    } else {
        Ordering::Equal
    }
}

/// Returns the value nearest to `scale` from 1 through `limit`.
fn clamp_scale(scale: f64, limit: f64) -> f64 {
    scale.clamp(limit.min(1.0), limit.max(1.0))
}

struct Peer {
    endpoint: Endpoint,
    /// The round trip to the peer's region, according to the cluster file.
    round_trip: Duration,
    /// No two overlap in time, so the probes that waited for one pause give one sample.
    samples: VecDeque<Sample>,
    /// The rate of the peer's raw clock, relative to this machine's.
    scale: f64,
    /// The number of the other peer's samples since this one's last reply.
    missed_sample_count: usize,
}

impl Peer {
    fn new(endpoint: Endpoint, scale: f64) -> Peer {
        Peer {
            endpoint,
            round_trip: Duration::ZERO,
            samples: VecDeque::new(),
            scale,
            missed_sample_count: 0,
        }
    }

    /// Updates `scale`, which moves away from 1 only if the samples prove that the rates differ.
    /// Returns whether `sample` was used.
    fn record_sample(&mut self, sample: Sample) -> bool {
        self.missed_sample_count = 0;
        if let Some(last) = self.samples.back() {
            if sample.sent_at < last.received_at || sample.sent_at == last.sent_at {
                return false;
            }
            // The peer's machine has rebooted.
            if sample.peer_time < last.peer_time {
                self.samples.clear();
            }
        }
        if self.samples.len() > 2 * SPAN_LENGTH_MAX {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);
        if let Some(scale) = self.estimate_scale() {
            let is_proven = self.is_difference_proven(scale.total_cmp(&1.0));
            let scale = if is_proven { scale } else { clamp_scale(scale, self.scale) };
            self.scale = if (scale - 1.0).abs() < SCALE_TOLERANCE { 1.0 } else { scale };
        }
        true
    }

    /// Returns the last two spans of `length` intervals each. A rate must show in both, so that a
    /// clock step or a suspended machine in one is not mistaken for it.
    fn find_spans(&self, length: usize) -> Option<[(&Sample, &Sample); 2]> {
        let first_index = self.samples.len().checked_sub(2 * length + 1)?;
        let [first, middle, last] =
            [0, 1, 2].map(|step| &self.samples[first_index + step * length]);
        Some([(first, middle), (middle, last)])
    }

    fn is_difference_proven(&self, expected: Ordering) -> bool {
        let round_trips =
            self.samples.iter().map(|sample| sample.received_at.duration_since(sample.sent_at));
        let propagation_time = round_trips.fold(self.round_trip, Duration::min);
        (1..=SPAN_LENGTH_MAX).map_while(|length| self.find_spans(length)).any(|spans| {
            spans
                .iter()
                .all(|(first, second)| compare_rates(first, second, propagation_time) == expected)
        })
    }

    /// Clamps `scale` to the range that the last two intervals allow. Each is timed both between the
    /// probes and between the replies, since growing queues bias these in opposite directions.
    fn estimate_scale(&self) -> Option<f64> {
        let (mut scale_min, mut scale_max) = (f64::MAX, 0.0_f64);
        for (first, second) in self.find_spans(1)? {
            let peer_duration = second.peer_time.duration_since(first.peer_time);
            for duration in [
                second.sent_at.duration_since(first.sent_at),
                second.received_at.duration_since(first.received_at),
            ] {
                let scale = peer_duration.div_duration_f64(duration.max(Duration::from_micros(1)));
                (scale_min, scale_max) = (scale_min.min(scale), scale_max.max(scale));
            }
        }
        Some(self.scale.clamp(scale_min, scale_max).clamp(1.0 / SCALE_MAX, SCALE_MAX))
    }
}

pub struct CalibratedClock {
    /// The nearest and the farthest other lane node, unless there are fewer than two.
    peers: Option<[Peer; 2]>,
    /// The calibrated time was `origin` at the raw time `raw_origin`.
    raw_origin: Timestamp,
    origin: Timestamp,
    scale: f64,
    next_raw_probe: Timestamp,
}

impl CalibratedClock {
    pub fn new(config: &ClusterConfig, node: &NodeConfig, raw_now: Timestamp) -> CalibratedClock {
        let mut clock = CalibratedClock {
            peers: None,
            raw_origin: raw_now,
            origin: raw_now,
            scale: 1.0,
            next_raw_probe: raw_now + PROBE_INTERVAL,
        };
        clock.update_config(config, node);
        clock
    }

    /// Selects the peers from `config`. A new one supports the current scale until it has samples.
    pub fn update_config(&mut self, config: &ClusterConfig, node: &NodeConfig) {
        let mut endpoints = config.rank_endpoints_for_node(Role::Lane, node);
        endpoints.retain(|endpoint| endpoint.node != node.id);
        let [nearest, .., farthest] = endpoints[..] else { return };
        let mut old_peers = Vec::from_iter(self.peers.take().into_iter().flatten());
        self.peers = Some([nearest, farthest].map(|endpoint| {
            let old_peer = old_peers.extract_if(.., |peer| peer.endpoint == endpoint).next();
            let region = &config.regions[config.get_region_index(endpoint.node)];
            let round_trip = config.get_round_trip(&node.region, region);
            Peer { round_trip, ..old_peer.unwrap_or_else(|| Peer::new(endpoint, self.scale)) }
        }));
    }

    /// Returns the calibrated time, which never decreases.
    pub fn read_time(&self, raw_now: Timestamp) -> Timestamp {
        let elapsed_us = raw_now.0.saturating_sub(self.raw_origin.0) as f64 * self.scale;
        Timestamp(self.origin.0 + elapsed_us as u64)
    }

    /// Returns the raw time at which the calibrated time reaches `deadline`.
    pub fn convert_deadline(&self, deadline: Timestamp) -> Timestamp {
        let raw_us = deadline.0.saturating_sub(self.origin.0) as f64 / self.scale;
        Timestamp(self.raw_origin.0 + raw_us.ceil() as u64)
    }

    /// Sends the probes that are due, and returns the calibrated time.
    pub fn poll(&mut self, raw_now: Timestamp, outbox: &mut Outbox) -> Timestamp {
        if raw_now >= self.next_raw_probe {
            self.next_raw_probe = self.compute_next_probe(raw_now);
            for peer in self.peers.iter().flatten() {
                outbox.send_message(peer.endpoint, LaneMessage::RateProbe { sent_at: raw_now });
            }
        }
        self.read_time(raw_now)
    }

    /// Handles a `RateReply`. Returns whether the scale changed by so much that the durations measured
    /// so far are wrong.
    pub fn handle_reply(
        &mut self,
        raw_now: Timestamp,
        source: Endpoint,
        sent_at: Timestamp,
        peer_time: Timestamp,
    ) -> bool {
        // A probe with `sent_at` after `raw_now` was sent before a reboot.
        sent_at <= raw_now
            && self.record_sample(source, Sample { sent_at, received_at: raw_now, peer_time })
    }

    fn record_sample(&mut self, source: Endpoint, sample: Sample) -> bool {
        let (peer, other) = match &mut self.peers {
            Some([peer, other]) | Some([other, peer]) if peer.endpoint == source => (peer, other),
            _ => return false,
        };
        let raw_now = sample.received_at;
        other.missed_sample_count += usize::from(peer.record_sample(sample));
        // A silent peer supports the current scale: the other one can then only move it toward 1.
        if other.missed_sample_count >= MISSED_SAMPLE_COUNT_MAX {
            other.scale = self.scale;
        }
        let median_scale = clamp_scale(peer.scale, other.scale);
        (self.origin, self.raw_origin) = (self.read_time(raw_now), raw_now);
        let old_scale = std::mem::replace(&mut self.scale, median_scale);
        self.next_raw_probe = self.next_raw_probe.min(self.compute_next_probe(raw_now));
        (median_scale / old_scale - 1.0).abs() >= SCALE_TOLERANCE
    }

    fn compute_next_probe(&self, raw_now: Timestamp) -> Timestamp {
        raw_now + PROBE_INTERVAL.div_f64(self.scale.max(1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanecast_protocol::NodeId;

    /// Returns a peer's scale after each probe, given as `[sent_at, peer_time, received_at]`.
    fn measure_scales(probes: &[[u64; 3]]) -> Vec<f64> {
        let endpoint = Endpoint { node: NodeId(1), role: Role::Lane };
        let mut peer = Peer::new(endpoint, 1.0);
        let record_probe = |probe: &[u64; 3]| {
            let [sent_at, peer_time, received_at] = probe.map(|ms| Timestamp(ms * 1000));
            peer.record_sample(Sample { sent_at, received_at, peer_time });
            peer.scale
        };
        probes.iter().map(record_probe).collect()
    }

    #[test]
    fn scale_follows_two_intervals_and_returns_to_one() {
        let probes = [[0, 0, 9], [250, 500, 259], [500, 1000, 509], [750, 1251, 759]];
        let scales = measure_scales(&[&probes[..], &[[1000, 1502, 1009]]].concat());
        assert_eq!(scales, [1.0, 1.0, 2.0, 2.0, 1.0]);
    }

    #[test]
    fn queues_steps_and_reboots_leave_the_scale_at_one() {
        for probes in [
            [[0, 10, 20], [250, 460, 470], [500, 910, 920], [750, 1360, 1370]],
            [[0, 10, 20], [250, 260, 470], [500, 510, 920], [750, 760, 1370]],
            [[0, 10, 20], [250, 460, 670], [500, 910, 1320], [750, 1360, 1970]],
            [[0, 10, 20], [250, 260, 9270], [9500, 510, 9520], [9750, 760, 9770]],
            [[0, 9010, 20], [250, 9260, 270], [500, 10, 520], [750, 260, 770]],
        ] {
            assert_eq!(measure_scales(&probes), [1.0; 4], "probes={probes:?}");
        }
    }

    #[test]
    fn paused_peer_and_draining_queue_leave_the_scale_at_one() {
        for probes in [
            [[0, 10, 20], [250, 1500, 1510], [500, 1500, 1510], [750, 1500, 1510]],
            [[0, 900, 901], [250, 901, 903], [500, 902, 905], [750, 903, 907]],
            [[0, 100, 100], [250, 300, 350], [500, 500, 600], [750, 750, 850]],
        ] {
            assert_eq!(measure_scales(&probes), [1.0; 4], "probes={probes:?}");
        }
    }

    /// Every combination of four delays, in each direction of three probes.
    #[test]
    fn no_delays_change_the_scale_of_a_correct_clock() {
        for combination in 0..1 << 12 {
            let get_delay_ms = |index: u64| [0, 40, 120, 1500][combination >> (2 * index) & 3];
            let probes = [0, 1, 2].map(|index| {
                let peer_time = 250 * index + get_delay_ms(2 * index);
                [250 * index, peer_time, peer_time + get_delay_ms(2 * index + 1)]
            });
            assert_eq!(measure_scales(&probes), [1.0; 3], "probes={probes:?}");
        }
    }

    #[test]
    fn small_drift_is_corrected_despite_a_long_round_trip() {
        let probes =
            (0..40).map(|index| [250 * index, (250 * index + 40) * 105 / 100, 250 * index + 80]);
        let scale = *measure_scales(&Vec::from_iter(probes)).last().unwrap();
        assert!((scale - 1.05).abs() < 0.005, "scale={scale}");
    }
}
