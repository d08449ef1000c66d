//! Adds the results and commit times to the positions that lookups have found.
//!
//! A replica reads old results between two passes of its apply loop. The gateway therefore keeps one
//! small request outstanding, so lookups take at most one such read from each pass.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lanecast_protocol::{
    CommitTime, IdStatus, Outbox, Position, ReplicaMessage, ResultCode, Timestamp,
};

use super::{Answer, Lookups, ResultTracker};

const REQUEST_POSITION_COUNT_MAX: usize = 512;
/// The most queued positions that one poll examines.
const POLL_POSITION_COUNT_MAX: usize = 4096;
/// A request without a reply after this timeout is sent to the next replica.
const REPLY_TIMEOUT: Duration = Duration::from_millis(150);

/// The key of a lookup, and the index of one of its IDs.
type StatusKey = (u64, usize);

#[derive(Default)]
pub(super) struct ResultSearch {
    queue: VecDeque<(Position, StatusKey)>,
    requested: BTreeMap<Position, Vec<StatusKey>>,
    reply_deadline: Timestamp,
    /// Selects the replica.
    timeout_count: usize,
}

impl ResultSearch {
    pub fn queue_position(&mut self, position: Position, key: StatusKey) {
        self.queue.push_back((position, key));
    }
}

impl Lookups {
    pub fn handle_results(&mut self, results: &[(Position, ResultCode, Option<CommitTime>)]) {
        for (position, result, time) in results {
            for key in self.results.requested.remove(position).into_iter().flatten() {
                self.set_result(key, (*position, *result, *time));
            }
        }
    }

    pub(super) fn request_results(
        &mut self,
        now: Timestamp,
        tracker: &ResultTracker,
        outbox: &mut Outbox,
    ) {
        let ResultSearch { queue, requested, reply_deadline, timeout_count } = &mut self.results;
        if !requested.is_empty() {
            if now < *reply_deadline {
                return;
            }
            *timeout_count += 1;
            for (position, keys) in std::mem::take(requested) {
                queue.extend(keys.into_iter().map(|key| (position, key)));
            }
            queue.retain(|(_, (key, _))| self.unfinished.contains_key(key));
        }
        for _ in 0..queue.len().min(POLL_POSITION_COUNT_MAX) {
            let has_capacity = self.results.requested.len() < REQUEST_POSITION_COUNT_MAX;
            let Some((position, key)) = self.results.queue.pop_front_if(|_| has_capacity) else {
                break;
            };
            if !self.unfinished.contains_key(&key.0) {
                continue;
            }
            if position < tracker.get_applied_end() {
                self.results.requested.entry(position).or_default().push(key);
            } else {
                self.results.queue_position(position, key);
            }
        }
        if !self.results.requested.is_empty() {
            self.results.reply_deadline = now + REPLY_TIMEOUT;
            if let Some(replica) = tracker.select_replica(now, self.results.timeout_count) {
                let positions = self.results.requested.keys().copied().collect();
                outbox.send_message(replica, ReplicaMessage::ResultLookup(positions));
            }
        }
    }

    fn set_result(
        &mut self,
        (key, index): StatusKey,
        (result_position, code, commit_time): (Position, ResultCode, Option<CommitTime>),
    ) {
        if let Some(lookup) = self.unfinished.get_mut(&key)
            && let Answer::Statuses(statuses) = &mut lookup.answer
            && let IdStatus::Final { position, result, time } = &mut statuses[index]
        {
            assert_eq!(
                *position, result_position,
                "a position is corrupt in this process's memory"
            );
            (*result, *time) = (Some(code), commit_time);
            lookup.missing_result_count -= 1;
        }
    }
}
