//! Asks the lanes' members for single entries, to compare the archive or a snapshot with their logs.
//!
//! An entry's chain hash covers its lane's log before it. A segment is therefore part of this cluster's
//! order if each lane has committed the entry at which it ends, and no further batch through its round.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lanecast_protocol::{
    ColumnSelection, Endpoint, EntryId, FeedCursor, FeedEntries, FeedPriority, LaneId, LogIndex,
    NodeId, Outbox, Round, Timestamp,
};
use lanecast_topology::FeedRoutes;

use crate::stream::StreamCursor;

/// The wait for a member before the next one is asked. It grows with each pass over the members.
const REQUEST_INTERVAL: Duration = Duration::from_millis(250);
const REQUEST_INTERVAL_MAX: Duration = Duration::from_secs(2);
/// How long a [`TrimProbe`] waits for the other members after the first answer.
const TRIM_ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

/// Sends the feed requests of one stream ID.
pub(crate) struct EntryRequester {
    pub stream_id: u64,
    /// Each lane's members, in order of preference.
    pub routes: FeedRoutes,
    range_id: u32,
}

impl EntryRequester {
    pub fn new(stream_id: u64, routes: FeedRoutes) -> EntryRequester {
        EntryRequester { stream_id, routes, range_id: 0 }
    }

    /// Asks `member` for the entry after each of `entries`.
    fn request_successors(
        &mut self,
        member: Endpoint,
        entries: Vec<(LaneId, EntryId)>,
        outbox: &mut Outbox,
    ) {
        self.range_id += 1;
        let build_cursor = |(lane, entry): (LaneId, EntryId)| FeedCursor {
            lane,
            priority: FeedPriority::History,
            columns: ColumnSelection::All,
            range_id: self.range_id,
            received_bytes: 0,
            credit_end_bytes: 1,
            committed: entry,
            last_index: entry.index.next(),
            frontier: EntryId::default(),
        };
        let cursors = entries.into_iter().map(build_cursor).collect();
        outbox.send_feed_request(member, self.stream_id, cursors);
    }
}

/// Finds out whether the order through a cursor, the *head*, is a prefix of the lanes' order.
pub(crate) struct HeadProbe {
    round: Round,
    pub started_at: Timestamp,
    /// Why a member could not answer, which may also be its own lag or that of `head`.
    pub doubt: Option<(LaneId, String)>,
    /// The undecided lanes in which a member has trimmed the needed entry.
    trimmed_lanes: BTreeSet<LaneId>,
    /// The lanes that are undecided, each with the entry whose successor is needed.
    entries: BTreeMap<LaneId, EntryId>,
    attempt_count: usize,
    next_request: Timestamp,
}

impl HeadProbe {
    pub fn new(now: Timestamp, head: &StreamCursor) -> HeadProbe {
        let entries = (0..).map(LaneId).zip(head.entries.iter().copied()).collect();
        HeadProbe {
            round: head.order_point.round,
            trimmed_lanes: BTreeSet::new(),
            started_at: now,
            doubt: None,
            entries,
            attempt_count: 0,
            next_request: now,
        }
    }

    pub fn is_confirmed(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn is_trimmed(&self) -> bool {
        !self.trimmed_lanes.is_empty()
    }

    pub fn poll_requests(
        &mut self,
        now: Timestamp,
        requester: &mut EntryRequester,
        outbox: &mut Outbox,
    ) {
        if now < self.next_request {
            return;
        }
        let mut requests = BTreeMap::<_, Vec<_>>::new();
        for (&lane, &entry) in &self.entries {
            let members = &requester.routes[lane.to_index()];
            let member = members[self.attempt_count % members.len()];
            requests.entry(member).or_default().push((lane, entry));
        }
        for (member, entries) in requests {
            requester.request_successors(member, entries, outbox);
        }
        let pass_count = (self.attempt_count / requester.routes[0].len()).min(u8::MAX.into());
        self.next_request =
            now + REQUEST_INTERVAL_MAX.min(REQUEST_INTERVAL * (1 + pass_count as u32));
        self.attempt_count += 1;
    }

    /// Takes the answer to any request, also an earlier probe's. Fails if it contradicts `head`.
    pub fn handle_feed(&mut self, feed: &FeedEntries) -> Result<(), String> {
        let (lane, round) = (feed.lane, self.round);
        let Some(&expected) = self.entries.get(&lane) else { return Ok(()) };
        let index = expected.index;
        let successor = (feed.entries.iter())
            .find(|entry| entry.index == index.next() && entry.compute_id() == feed.commit);
        let actual = successor.map_or(feed.commit, |entry| entry.get_previous_id());
        if actual.index == index && actual != expected {
            return Err(format!("lane={lane} has committed another entry at index={index}"));
        }
        match successor {
            Some(entry) if entry.round > round => {
                self.entries.remove(&lane);
                self.trimmed_lanes.remove(&lane);
                self.doubt.take_if(|doubt| doubt.0 == lane);
            }
            Some(entry) if entry.batch.get_count() > 0 => {
                let index = entry.index;
                return Err(format!("it lacks the batch of lane={lane} at index={index}"));
            }
            Some(_) => _ = self.entries.insert(lane, feed.commit),
            None if feed.is_exhausted && feed.entries.is_empty() && actual.index < index => {
                let cause =
                    format!("the log of lane={lane} ends before index={index}, the archive's end");
                self.doubt = Some((lane, cause));
            }
            None => {}
        }
        Ok(())
    }

    pub fn handle_trim(&mut self, lane: LaneId, first_index: LogIndex) {
        if self.entries.get(&lane).is_some_and(|entry| first_index > entry.index.next()) {
            self.trimmed_lanes.insert(lane);
            self.doubt = Some((lane, describe_trimmed_log(lane, first_index)));
        }
    }
}

pub(super) fn describe_trimmed_log(lane: LaneId, first_index: LogIndex) -> String {
    format!("the log of lane={lane} starts at index={first_index}, after the archive's end")
}

/// Finds the last index that all answering members of the first lane have trimmed.
#[derive(Default)]
pub(super) struct TrimProbe {
    first_indexes: BTreeMap<NodeId, LogIndex>,
    deadline: Option<Timestamp>,
    next_request: Timestamp,
}

impl TrimProbe {
    pub fn handle_answer(&mut self, now: Timestamp, member: NodeId, first_index: LogIndex) {
        self.first_indexes.insert(member, first_index);
        self.deadline.get_or_insert(now + TRIM_ANSWER_TIMEOUT);
    }

    pub fn poll_trimmed_index(
        &mut self,
        now: Timestamp,
        requester: &mut EntryRequester,
        outbox: &mut Outbox,
    ) -> Option<LogIndex> {
        let mut members = requester.routes[0].clone();
        members.retain(|member| !self.first_indexes.contains_key(&member.node));
        if members.is_empty() || self.deadline.is_some_and(|deadline| now >= deadline) {
            return self
                .first_indexes
                .values()
                .map(|index| LogIndex(index.0.saturating_sub(1)))
                .min();
        }
        if now >= self.next_request {
            self.next_request = now + REQUEST_INTERVAL_MAX;
            for member in members {
                requester.request_successors(member, vec![(LaneId(0), EntryId::default())], outbox);
            }
        }
        None
    }
}
