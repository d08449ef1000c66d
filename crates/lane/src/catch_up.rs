//! Paces the reads of followers that are far behind, so that they never delay live traffic.
//!
//! All lanes of a node share one budget of bytes per round, which followers get in turn, a message
//! at a time. The budget grows by the live rate of each waiting follower, so each of them catches
//! up.

use std::collections::VecDeque;
use std::time::Duration;

use lanecast_protocol::{Entry, LaneId};

use crate::consensus::Log;
use crate::effects::{Consumer, DiskRead};

/// For followers that no commit waits for. A returning node gets this from each leader at once, and
/// must write it beside its live traffic.
const BACKGROUND_BYTES_PER_SECOND: f64 = (32 << 20) as f64;
/// For followers that a lane's majority needs.
const FOREGROUND_BYTES_PER_SECOND: f64 = (256 << 20) as f64;

/// The reads that share one rate. It holds at most one per lane and consumer.
struct ReadQueue {
    reads: VecDeque<DiskRead>,
    round_bytes: isize,
    /// Negative after a read that was larger than what was left.
    balance_bytes: isize,
}

pub struct CatchUpScheduler {
    /// Indexed by [`DiskRead::queue_index`].
    queues: [ReadQueue; 2],
}

fn count_bytes(entries: &[Entry]) -> isize {
    entries.iter().map(Entry::estimate_bytes).sum::<usize>() as isize
}

impl CatchUpScheduler {
    pub fn new(round_duration: Duration) -> CatchUpScheduler {
        let queues = [FOREGROUND_BYTES_PER_SECOND, BACKGROUND_BYTES_PER_SECOND].map(|rate| {
            let round_bytes = (rate * round_duration.as_secs_f64()) as isize;
            ReadQueue { reads: VecDeque::new(), round_bytes, balance_bytes: round_bytes }
        });
        CatchUpScheduler { queues }
    }

    /// Queues `read` of `log`, instead of any earlier one of its consumer. Returns `read` if it
    /// is live traffic, which a small cache has evicted, or if the order waits for that voter.
    pub fn queue_read(&mut self, mut read: DiskRead, log: &Log) -> Option<DiskRead> {
        let is_for_voter =
            log.get_voters().iter().any(|voter| read.consumer == Consumer::Follower(voter.node));
        if !log.is_historical(read.first_index) || (is_for_voter && log.is_commit_stalled()) {
            return Some(read);
        }
        let is_background = !log.is_commit_stalled();
        read.queue_index = Some(usize::from(is_background));
        let reads = &mut self.queues[usize::from(is_background)].reads;
        reads.retain(|other| (other.lane, other.consumer) != (read.lane, read.consumer));
        reads.push_back(read);
        None
    }

    /// Starts a tick. `get_live_bytes` returns what a lane appends per tick. Unused budget expires.
    pub fn refill_budget(&mut self, round_count: u64, get_live_bytes: impl Fn(LaneId) -> usize) {
        for queue in &mut self.queues {
            let live_bytes: usize = queue.reads.iter().map(|read| get_live_bytes(read.lane)).sum();
            queue.balance_bytes = queue.balance_bytes.min(0)
                + queue.round_bytes * round_count as isize
                + live_bytes as isize;
        }
    }

    /// Returns the next read that the budget allows, and charges it at its largest size.
    pub fn take_read(&mut self) -> Option<DiskRead> {
        let mut ready_queues = self.queues.iter_mut().filter(|queue| queue.balance_bytes > 0);
        ready_queues.find_map(|queue| {
            let read = queue.reads.pop_front()?;
            queue.balance_bytes -= read.bytes_max as isize;
            Some(read)
        })
    }

    /// Corrects the charge for `read` to the size of its `entries`.
    pub fn finish_read(&mut self, read: &DiskRead, entries: &[Entry]) {
        if let Some(queue) = read.queue_index.map(|index| &mut self.queues[index]) {
            queue.balance_bytes += read.bytes_max as isize - count_bytes(entries);
        }
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{LogIndex, NodeId};

    use super::*;

    const MIB: usize = 1 << 20;

    /// Keeps one background read per lane queued for 100 rounds of 1/128 s, each worth 256 KiB.
    /// Returns the lanes that were served, by round.
    fn serve_lanes(lane_count: u16, live_bytes: usize) -> Vec<Vec<u16>> {
        let mut scheduler = CatchUpScheduler::new(Duration::from_secs(1) / 128);
        scheduler.queues[1].reads.extend((0..lane_count).map(|lane| DiskRead {
            lane: LaneId(lane),
            first_index: LogIndex(1),
            last_index: LogIndex(1),
            bytes_max: MIB,
            consumer: Consumer::Follower(NodeId(1)),
            queue_index: Some(1),
        }));
        let serve_round = |_| {
            scheduler.refill_budget(1, |_| live_bytes);
            let reads: Vec<_> = std::iter::from_fn(|| scheduler.take_read()).collect();
            scheduler.queues[1].reads.extend(&reads);
            reads.iter().map(|read| read.lane.0).collect()
        };
        (0..100).map(serve_round).collect()
    }

    #[test]
    fn lanes_share_one_rate_in_turn() {
        let rounds = serve_lanes(7, 0);
        assert!(rounds.iter().all(|lanes| lanes.len() <= 1));
        assert_eq!(rounds.concat(), (0..7).cycle().take(25).collect::<Vec<_>>());
    }

    #[test]
    fn consumers_gain_the_same_rate_on_any_live_traffic() {
        assert_eq!(serve_lanes(8, MIB / 4).concat().len(), 100 * 8 / 4 + 25);
    }
}
