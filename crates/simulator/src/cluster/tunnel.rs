//! The user-space network tunnel of a virtual machine: one thread per direction, which the host deschedules.
//!
//! All connections of a direction share one FIFO queue, so a heartbeat waits for the packets before it.

use std::time::Duration;

use lanecast_protocol::{Role, Timestamp};
use rand::RngExt;

use super::capacity::Source;
use crate::Random;

/// The messages of one connection within this time share a packet.
const COALESCING_TIME: Duration = Duration::from_millis(1);

/// The cost of one direction of a tunnel.
#[derive(Clone, Copy, Debug)]
pub struct Tunnel {
    pub packet_time: Duration,
    /// The time per byte of a batch.
    pub byte_time: Duration,
    /// The share of the time for which the thread is descheduled, below 1.
    pub steal_ratio: f64,
    /// The mean of the exponentially distributed stops.
    pub mean_stop_time: Duration,
}

#[derive(Default)]
pub(super) struct TunnelQueue {
    /// When the last queued packet leaves.
    busy_until: Timestamp,
    /// The start and the end of the first stop that ends after `busy_until`.
    stop: (Timestamp, Timestamp),
    /// The packets that later messages can still join.
    open_packets: Vec<(Timestamp, (Source, Role))>,
}

fn draw_exponential(random: &mut Random, mean: Duration) -> Duration {
    mean.mul_f64(-(1.0 - random.random::<f64>()).ln())
}

impl TunnelQueue {
    /// Stops the thread for `duration`, once the queued packets have left.
    pub fn stall_thread(&mut self, now: Timestamp, duration: Duration) {
        self.busy_until = self.busy_until.max(now) + duration;
    }

    /// Queues a message of `connection` with `byte_count` bytes of batches. Returns its delay.
    pub fn push_message(
        &mut self,
        now: Timestamp,
        tunnel: Tunnel,
        (connection, byte_count): ((Source, Role), usize),
        random: &mut Random,
    ) -> Duration {
        let mut work = tunnel.byte_time * byte_count as u32;
        self.open_packets.retain(|packet| now < packet.0 + COALESCING_TIME);
        if self.open_packets.iter().all(|packet| packet.1 != connection) {
            self.open_packets.push((now, connection));
            work += tunnel.packet_time;
        }
        let mean_run_time = tunnel.mean_stop_time.mul_f64(1.0 / tunnel.steal_ratio.max(1e-3) - 1.0);
        let mut time = self.busy_until.max(now);
        while time + work >= self.stop.0 {
            work -= self.stop.0.duration_since(time).min(work);
            time = time.max(self.stop.1);
            let start = self.stop.1 + draw_exponential(random, mean_run_time);
            self.stop = (start, start + draw_exponential(random, tunnel.mean_stop_time));
        }
        self.busy_until = time + work;
        self.busy_until.duration_since(now)
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::SessionId;
    use rand::SeedableRng;

    use super::*;

    /// Returns the delay of the last of the packets that take 40% of the time for 10 s.
    fn measure_last_delay(steal_ratio: f64) -> Duration {
        let tunnel = Tunnel {
            packet_time: Duration::from_micros(300),
            byte_time: Duration::from_micros(1),
            steal_ratio,
            mean_stop_time: Duration::from_millis(4),
        };
        let (mut queue, mut random) = (TunnelQueue::default(), Random::seed_from_u64(1));
        (0..10_000).fold(Duration::ZERO, |_, index| {
            let message = ((Source::Session(SessionId(index)), Role::Gateway), 100);
            queue.push_message(Timestamp(index * 1000), tunnel, message, &mut random)
        })
    }

    #[test]
    fn queue_grows_only_if_the_host_leaves_less_time_than_the_packets_take() {
        assert!(measure_last_delay(0.3) < Duration::from_millis(50));
        assert!((9..=11).contains(&(measure_last_delay(0.8).as_secs_f64().round() as u64)));
    }
}
