//! Paces what a node sends to members that are far behind, so that it never delays live traffic: the entries
//! of their backlogs, and the chunks of their ID copies.
//!
//! Both are paid from the node's spare rate, before the backlogs of feeds; see `docs/failover.md`. All lanes
//! share the budget in turn, a message at a time. It grows by the live rate of each waiting follower, so each
//! of them catches up.

use std::collections::VecDeque;
use std::time::Duration;

use lanecast_protocol::{Entry, IdChunk, IdGap, IdKey, LaneId, NodeId};

use crate::effects::DiskRead;

/// The least rate for followers, and their first one. A returning node gets this from each leader at once, and
/// must write it beside its live traffic.
const FOLLOWER_BYTES_PER_S_MIN: u64 = 32 << 20;
/// While followers are on time, each byte that they get raises their rate by this many bytes per second. The
/// rate thus doubles in 90 ms.
const FOLLOWER_RATE_GAIN: u64 = 8;

/// A peer's request for one chunk of IDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChunkRequest {
    pub peer: NodeId,
    pub gap: IdGap,
    pub first_key: IdKey,
}

/// Requests that share one rate. Each is charged at its largest size, until its actual one is known.
struct PacedQueue<T> {
    requests: VecDeque<T>,
    /// Negative after a request that was larger than what was left.
    balance_bytes: isize,
}

impl<T> PacedQueue<T> {
    fn new() -> PacedQueue<T> {
        PacedQueue { requests: VecDeque::new(), balance_bytes: 0 }
    }

    /// Unused budget expires.
    fn refill_balance(&mut self, byte_count: usize) {
        self.balance_bytes = self.balance_bytes.min(0) + byte_count as isize;
    }

    fn take_request(&mut self, get_bytes_max: impl Fn(&T) -> usize) -> Option<T> {
        let request = self.requests.pop_front_if(|_| self.balance_bytes > 0)?;
        self.balance_bytes -= get_bytes_max(&request) as isize;
        Some(request)
    }

    fn correct_charge(&mut self, bytes_max: usize, byte_count: usize) {
        self.balance_bytes += bytes_max as isize - byte_count as isize;
    }
}

pub struct CatchUpScheduler {
    /// At most one per lane and consumer.
    reads: PacedQueue<DiskRead>,
    /// At most one window per lane and peer.
    chunks: PacedQueue<ChunkRequest>,
    follower_bytes_per_s: u64,
    /// The size of the paced reads that have finished since the last tick.
    read_bytes: u64,
}

pub fn count_entry_bytes(entries: &[Entry]) -> usize {
    entries.iter().map(Entry::estimate_bytes).sum()
}

impl CatchUpScheduler {
    pub fn new() -> CatchUpScheduler {
        CatchUpScheduler {
            reads: PacedQueue::new(),
            chunks: PacedQueue::new(),
            follower_bytes_per_s: FOLLOWER_BYTES_PER_S_MIN,
            read_bytes: 0,
        }
    }

    /// Queues `read`, instead of any earlier one of its consumer.
    pub fn queue_read(&mut self, read: DiskRead) {
        let reads = &mut self.reads.requests;
        reads.retain(|other| (other.lane, other.consumer) != (read.lane, read.consumer));
        reads.push_back(read);
    }

    /// Returns whether `request` waits already. Its sender repeats it after a timeout.
    pub fn contains_chunk_request(&self, request: &ChunkRequest) -> bool {
        self.chunks.requests.contains(request)
    }

    pub fn queue_chunk_request(&mut self, request: ChunkRequest) {
        self.chunks.requests.push_back(request);
    }

    /// Starts a tick of `round_count` rounds. ID chunks get up to half of `spare_bytes_per_s`, and followers up to the rest.
    /// `get_live_bytes` returns what a lane appends per tick.
    pub fn refill_budget(
        &mut self,
        (round_duration, round_count): (Duration, u64),
        spare_bytes_per_s: u64,
        is_follower_late: bool,
        get_live_bytes: impl Fn(LaneId) -> usize,
    ) {
        let read_bytes = std::mem::take(&mut self.read_bytes);
        let is_idle = read_bytes == 0 && self.reads.requests.is_empty();
        let rate = match is_follower_late || is_idle {
            true => self.follower_bytes_per_s * 7 / 8,
            false => self.follower_bytes_per_s + FOLLOWER_RATE_GAIN * read_bytes,
        };
        let chunk_bytes_per_s = spare_bytes_per_s / 2;
        let rate_max = match self.chunks.requests.is_empty() {
            true => spare_bytes_per_s,
            false => spare_bytes_per_s - chunk_bytes_per_s,
        };
        self.follower_bytes_per_s = rate.min(rate_max).max(FOLLOWER_BYTES_PER_S_MIN);

        let count_bytes =
            |bytes_per_s: u64| (bytes_per_s as f64 * round_duration.as_secs_f64()) as usize;
        let live_bytes: usize =
            self.reads.requests.iter().map(|read| get_live_bytes(read.lane)).sum();
        // A tick's budget is sent in one burst, so a long tick gets no more than a round of a high rate.
        let follower_rate = self.follower_bytes_per_s.max(round_count * FOLLOWER_BYTES_PER_S_MIN);
        self.reads.refill_balance(count_bytes(follower_rate) + live_bytes);
        self.chunks.refill_balance(count_bytes(round_count * chunk_bytes_per_s));
    }

    /// Returns the next read that the budget allows.
    pub fn take_read(&mut self) -> Option<DiskRead> {
        let read = self.reads.take_request(|read| read.bytes_max)?;
        Some(DiskRead { is_paced: true, ..read })
    }

    /// Moves the reads for which `is_urgent` holds to `reads`, whatever the budget.
    pub fn take_urgent_reads(
        &mut self,
        is_urgent: impl Fn(&DiskRead) -> bool,
        reads: &mut Vec<DiskRead>,
    ) {
        self.reads.requests.retain(|read| {
            let is_urgent = is_urgent(read);
            reads.extend(is_urgent.then_some(*read));
            !is_urgent
        });
    }

    pub fn finish_read(&mut self, read: &DiskRead, byte_count: usize) {
        if read.is_paced {
            self.reads.correct_charge(read.bytes_max, byte_count);
            self.read_bytes += byte_count as u64;
        }
    }

    /// Returns the next request for a chunk that the budget allows.
    pub fn take_chunk_request(&mut self) -> Option<ChunkRequest> {
        self.chunks.take_request(|_| IdChunk::RECORD_BYTES_MAX)
    }

    pub fn finish_chunk_request(&mut self, byte_count: usize) {
        self.chunks.correct_charge(IdChunk::RECORD_BYTES_MAX, byte_count);
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{LogIndex, Position};

    use super::*;
    use crate::effects::Consumer;

    const MIB: usize = 1 << 20;
    const TICK: (Duration, u64) = (Duration::from_nanos(1_000_000_000 / 128), 1);
    const SPARE_BYTES_PER_S: u64 = 256 << 20;

    /// Keeps one read per lane queued for 100 ticks, each worth 256 KiB at the least rate. Returns the lanes
    /// that were served, by tick.
    fn serve_lanes(
        lane_count: u16,
        live_bytes: usize,
        is_follower_late: impl Fn(usize) -> bool,
    ) -> Vec<Vec<u16>> {
        let mut scheduler = CatchUpScheduler::new();
        scheduler.reads.requests.extend((0..lane_count).map(|lane| DiskRead {
            lane: LaneId(lane),
            first_index: LogIndex(1),
            last_index: LogIndex(1),
            bytes_max: MIB,
            consumer: Consumer::Follower(NodeId(1)),
            is_paced: false,
        }));
        let serve_tick = |tick| {
            scheduler
                .refill_budget(TICK, SPARE_BYTES_PER_S, is_follower_late(tick), |_| live_bytes);
            let reads: Vec<_> = std::iter::from_fn(|| scheduler.take_read()).collect();
            for read in &reads {
                scheduler.finish_read(read, MIB);
                scheduler.queue_read(*read);
            }
            reads.iter().map(|read| read.lane.0).collect()
        };
        (0..100).map(serve_tick).collect()
    }

    #[test]
    fn lanes_share_one_rate_in_turn() {
        let rounds = serve_lanes(7, 0, |_| true);
        assert!(rounds.iter().all(|lanes| lanes.len() <= 1));
        assert_eq!(rounds.concat(), (0..7).cycle().take(25).collect::<Vec<_>>());
    }

    #[test]
    fn consumers_gain_the_same_rate_on_any_live_traffic() {
        assert_eq!(serve_lanes(8, MIB / 4, |_| true).concat().len(), 100 * 8 / 4 + 25);
    }

    #[test]
    fn rate_rises_to_the_spare_rate_until_a_follower_is_late() {
        let ticks = serve_lanes(8, 0, |tick| tick >= 60);
        let read_counts = Vec::from_iter(ticks.chunks(20).map(|ticks| ticks.concat().len()));
        assert!(read_counts[0] < 12, "read_counts={read_counts:?}");
        assert_eq!([read_counts[2], read_counts[4]], [40, 5], "read_counts={read_counts:?}");
    }

    #[test]
    fn id_chunks_get_half_of_the_spare_rate() {
        for spare_mib_per_s in [16, 256] {
            let mut scheduler = CatchUpScheduler::new();
            let (peer, gap) = (
                NodeId(1),
                IdGap {
                    lane: LaneId(0),
                    after_index: LogIndex(0),
                    last_index: LogIndex(1),
                    start: Position(0),
                    end: Position(1),
                },
            );
            (0..1000).for_each(|key| {
                scheduler.queue_chunk_request(ChunkRequest { peer, gap, first_key: IdKey(key) })
            });
            let mut byte_count = 0;
            for _ in 0..128 {
                scheduler.refill_budget(TICK, (spare_mib_per_s * MIB) as u64, false, |_| 0);
                while scheduler.take_chunk_request().is_some() {
                    scheduler.finish_chunk_request(IdChunk::RECORD_BYTES_MAX);
                    byte_count += IdChunk::RECORD_BYTES_MAX;
                }
            }
            assert_eq!(byte_count, spare_mib_per_s * MIB / 2);
        }
    }
}
