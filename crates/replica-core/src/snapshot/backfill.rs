//! Fills the missing blocks of the result log, from its own file where they are valid there, and
//! otherwise from peers.
//!
//! A *cycle* takes from each peer, nearest first, all missing blocks that it has.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use lanecast_protocol::{NodeId, Outbox, SnapshotMessage, Timestamp};
use lanecast_timing::ReplyTimeout;

use super::{DiskTask, send_to_peer};
use crate::result_log::{BLOCK_BYTES, ResultLog};

/// The wait for a peer, unless replies have been late. Also the time between two cycles, and between two checks
/// of the own file that find nothing.
const REPLY_TIMEOUT: Duration = Duration::from_millis(500);
/// With one reply in flight, this limits the rate to 32 MB/s.
const REQUEST_INTERVAL: Duration = Duration::from_millis(8);
/// After this time without a block, silent peers count as lacking the missing ones.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);
/// The most blocks that one task checks.
const CHECKED_BLOCK_COUNT_MAX: u64 = 1024;
const PENDING_TASK_COUNT_MAX: usize = 2;

#[derive(Default)]
pub(crate) struct Backfill {
    /// The other replicas, nearest first.
    pub peers: Vec<NodeId>,
    pending_task_count: usize,
    /// Absent while no block is missing.
    search: Option<BlockSearch>,
}

#[derive(Default)]
struct BlockSearch {
    progress_time: Timestamp,
    /// The own file is checked from this block at this time.
    next_check: (u64, Timestamp),
    is_checking: bool,
    peer_index: usize,
    /// The peer has been asked for the missing blocks below this one.
    next_block: u64,
    next_request: Timestamp,
    reply_deadline: Option<Timestamp>,
    /// The first block of the last request.
    requested_block: u64,
    /// Absent before the first request.
    reply_timeout: Option<ReplyTimeout>,
    /// Whether a block has arrived in this cycle, or a peer has been silent.
    is_cycle_inconclusive: bool,
    /// Whether all peers have answered in a whole cycle, and no block has arrived since its start.
    is_refused: bool,
    /// The missing blocks at the start of this cycle. Cleared by a reply that is not final.
    cycle_blocks: Vec<Range<u64>>,
    /// The missing blocks of the last whole cycle in which all peers have finally lacked them.
    refused_blocks: Vec<Range<u64>>,
}

impl BlockSearch {
    fn select_next_peer(&mut self) {
        (self.peer_index, self.next_block, self.reply_deadline) = (self.peer_index + 1, 0, None);
    }
}

impl Backfill {
    pub fn new(peers: Vec<NodeId>) -> Backfill {
        Backfill { peers, ..Backfill::default() }
    }

    /// Returns whether blocks are missing that no peer gives.
    pub fn is_exhausted(&self, now: Timestamp) -> bool {
        (self.search.as_ref()).is_some_and(|search| {
            search.is_refused || now >= search.progress_time + PROGRESS_TIMEOUT
        })
    }

    /// Returns whether every peer has answered that it lacks the missing blocks of `log`, and cannot regain them.
    pub fn is_refusal_final(&self, log: &ResultLog) -> bool {
        self.search
            .as_ref()
            .is_some_and(|search| search.refused_blocks == log.list_missing_blocks())
    }

    pub fn poll_blocks(
        &mut self,
        now: Timestamp,
        log: &ResultLog,
        state_machine: &str,
        tasks: &mut Vec<DiskTask>,
        outbox: &mut Outbox,
    ) {
        let Some(first_missing) = log.find_missing_blocks(0) else {
            self.search = None;
            return;
        };
        let search = self
            .search
            .get_or_insert_with(|| BlockSearch { progress_time: now, ..BlockSearch::default() });
        if self.pending_task_count > 0 {
            return;
        }
        if search.reply_deadline.is_some_and(|deadline| now >= deadline) {
            search.is_cycle_inconclusive = true;
            search.select_next_peer();
        }
        search.is_checking = now >= search.next_check.1;
        if search.is_checking {
            let Range { start, end } =
                log.find_missing_blocks(search.next_check.0).unwrap_or(first_missing);
            let blocks = start..end.min(start + CHECKED_BLOCK_COUNT_MAX);
            search.next_check = (blocks.end, now + REPLY_TIMEOUT);
            self.pending_task_count += 1;
            tasks.push(DiskTask::FillResults { blocks, bytes: Bytes::new() });
        } else if search.reply_deadline.is_none() && now >= search.next_request {
            match (self.peers.get(search.peer_index), log.find_missing_blocks(search.next_block)) {
                (Some(&peer), Some(Range { start: first_block, .. })) => {
                    let timeout =
                        search.reply_timeout.get_or_insert(ReplyTimeout::new(now, REPLY_TIMEOUT));
                    search.reply_deadline = Some(now + timeout.get_duration());
                    search.requested_block = first_block;
                    let state_machine = state_machine.to_owned();
                    send_to_peer(
                        peer,
                        SnapshotMessage::ResultBlockRequest { state_machine, first_block },
                        outbox,
                    );
                }
                (Some(_), None) => search.select_next_peer(),
                (None, _) => {
                    let missing = log.list_missing_blocks().to_vec();
                    let cycle_blocks = std::mem::replace(&mut search.cycle_blocks, missing);
                    if !std::mem::take(&mut search.is_cycle_inconclusive) {
                        search.is_refused = true;
                        // A peer's read error may pass.
                        if cycle_blocks == search.cycle_blocks
                            && now >= search.progress_time + PROGRESS_TIMEOUT
                        {
                            search.refused_blocks = cycle_blocks;
                        }
                    }
                    (search.peer_index, search.next_request) = (0, now + REPLY_TIMEOUT);
                }
            }
        }
    }

    /// A late reply counts too, so a slow link still makes progress.
    pub fn handle_blocks(
        &mut self,
        now: Timestamp,
        (peer, first_block, bytes, is_final): (NodeId, u64, Bytes, bool),
        log: &ResultLog,
        tasks: &mut Vec<DiskTask>,
    ) {
        let Some(search) =
            self.search.as_mut().filter(|_| self.pending_task_count < PENDING_TASK_COUNT_MAX)
        else {
            return;
        };
        let reply_end = first_block.saturating_add((bytes.len() / BLOCK_BYTES) as u64);
        let blocks = (log.find_missing_blocks(first_block))
            .map(|missing| missing.start..missing.end.min(reply_end))
            .filter(|blocks| !blocks.is_empty());
        let is_awaited = self.peers.get(search.peer_index) == Some(&peer)
            && search.reply_deadline.is_some()
            && (bytes.is_empty() || first_block >= search.requested_block);
        if let Some(timeout) = search.reply_timeout.as_mut().filter(|_| !bytes.is_empty()) {
            timeout.record_reply(now, !is_awaited);
            // The awaited reply may be queued behind this one.
            search.reply_deadline = search.reply_deadline.map(|_| now + timeout.get_duration());
        }
        if is_awaited {
            search.reply_deadline = None;
            search.next_block = blocks.as_ref().map_or(reply_end, |blocks| blocks.end);
            search.next_request = now + REQUEST_INTERVAL;
            if !is_final {
                search.cycle_blocks.clear();
            }
            if bytes.is_empty() {
                search.select_next_peer();
            }
        }
        if let Some(blocks) = blocks {
            self.pending_task_count += 1;
            let bytes = bytes.slice((blocks.start - first_block) as usize * BLOCK_BYTES..);
            tasks.push(DiskTask::FillResults { blocks, bytes });
        }
    }

    pub fn handle_filled_blocks(
        &mut self,
        now: Timestamp,
        filled: Vec<Range<u64>>,
        log: &mut ResultLog,
    ) {
        self.pending_task_count -= 1;
        if let Some(search) = self.search.as_mut().filter(|_| !filled.is_empty()) {
            (search.progress_time, search.is_cycle_inconclusive, search.is_refused) =
                (now, true, false);
            if search.is_checking {
                search.next_check.1 = now;
            }
        }
        filled.into_iter().for_each(|blocks| log.record_filled_blocks(blocks));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::sync::Arc;

    use lanecast_protocol::{NodeMessage, Position, ReplicaMessage};

    use super::*;

    #[test]
    fn link_that_is_slower_than_the_timeout_carries_few_duplicates() {
        let (reply_count, reply_block_count, reply_time) = (100, 2, 3 * REPLY_TIMEOUT);
        let mut log = ResultLog::new(Arc::new(tempfile::tempfile().unwrap()));
        log.restore_end(Position(1), 0..reply_count * reply_block_count, &[]);
        let mut backfill = Backfill::new(vec![NodeId(1), NodeId(2)]);
        let (mut now, mut replies) = (Timestamp(0), VecDeque::<(Timestamp, NodeId, u64)>::new());
        while log.find_missing_blocks(0).is_some() {
            now = now + Duration::from_millis(10);
            let is_in_time = now < Timestamp(0) + reply_time * (reply_count as u32 + 10);
            assert!(is_in_time && replies.len() < 5, "now={now:?} replies={replies:?}");
            let (mut tasks, mut outbox) = (Vec::new(), Outbox::default());
            if let Some((_, peer, first_block)) = replies.pop_front_if(|(time, ..)| *time <= now) {
                let bytes = vec![0; reply_block_count as usize * BLOCK_BYTES].into();
                backfill.handle_blocks(now, (peer, first_block, bytes, false), &log, &mut tasks);
            }
            backfill.poll_blocks(now, &log, "ledger", &mut tasks, &mut outbox);
            for task in tasks {
                let DiskTask::FillResults { blocks, bytes } = task else { panic!("{task:?}") };
                let filled = Vec::from_iter((!bytes.is_empty()).then_some(blocks));
                backfill.handle_filled_blocks(now, filled, &mut log);
            }
            for (peer, message) in outbox.messages {
                if let NodeMessage::Replica(ReplicaMessage::Snapshot(
                    SnapshotMessage::ResultBlockRequest { first_block, .. },
                )) = message
                {
                    let free_time = replies.back().map_or(now, |&(time, ..)| time);
                    replies.push_back((free_time + reply_time, peer.node, first_block));
                }
            }
        }
    }
}
