//! The sending side of all feeds of a member or a forwarder; see `docs/fan-out.md`.
//!
//! A *root* here is a consumer with [`FeedPriority::Root`], not a root aggregator.
//!
//! Invariants:
//! - The state of a consumer is one cursor with credit per lane. No entry is queued for it.
//! - Every entry takes tokens from one [`SendBudget`]. Live entries and backlogs cannot starve each other.
//! - A consumer that follows the head gets a message at least once per heartbeat interval.

mod budget;
mod cursor;
mod release;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lanecast_protocol::{
    ClusterConfig, Endpoint, Entry, EntryId, FeedCursor, FeedHolding, FeedPriority, LaneId,
    LogIndex, Outbox, RelayMessage, Role, Round, SUBSCRIPTION_LEASE, SUBSCRIPTION_RENEWAL,
    Timestamp,
};
use lanecast_topology::DIRECT_REPLICA_COUNT_MAX;

use budget::{Bucket, SendBudget};
use cursor::Cursor;
use release::{ReleaseSchedule, ReleasedLane};

/// The copies of each new entry that a member's budget has for all consumers that are not roots. Two
/// forwarders replace a root that has failed.
const FALLBACK_COPY_COUNT_MAX: usize = 2;
/// While both wait, other consumers get one of this many backlog messages, and roots the rest.
const BACKLOG_TURN_COUNT: usize = 4;
/// Entries are added to one message until they reach this size: from the cache, and from disk.
const CACHED_MESSAGE_BYTES_MAX: usize = 64 << 10;
const READ_BYTES_MAX: usize = 256 << 10;
/// No backlog is served while this many disk reads are outstanding.
const READ_COUNT_MAX: usize = 16;

/// A consumer and one of its stream IDs.
pub type StreamKey = (Endpoint, u64);

/// The entries of one lane that a source can send.
pub trait FeedLog {
    fn get_first_index(&self) -> LogIndex;

    fn get_last_index(&self) -> LogIndex;

    fn get_last_round(&self) -> Round;

    /// Returns whether a consumer that needs `index` next is catching up.
    fn is_backlog(&self, index: LogIndex) -> bool;

    /// Returns the size of the entries after `index` that are in memory.
    fn count_bytes_after(&self, index: LogIndex) -> usize;

    /// Returns the last committed entry at or below `index`, unless it is not in memory.
    fn find_committed_id(&self, index: LogIndex) -> Option<EntryId>;

    /// Iterates over the entries from `first_index` on, unless that one is not in memory.
    fn iter_cached_entries(&self, first_index: LogIndex) -> Option<impl Iterator<Item = &Entry>>;
}

/// Entries that the caller reads from disk, and passes to [`FeedServer::handle_read`].
#[derive(Clone, Copy, Debug)]
pub struct FeedRead {
    pub stream: StreamKey,
    pub lane: LaneId,
    pub first_index: LogIndex,
    pub last_index: LogIndex,
    pub bytes_max: usize,
}

/// Removes the probes from the `cursors` of a request, and sends what their logs hold.
pub fn answer_probes<'a, L: FeedLog + 'a>(
    (consumer, stream_id): StreamKey,
    cursors: &mut Vec<FeedCursor>,
    get_log: impl Fn(LaneId) -> &'a L,
    outbox: &mut Outbox,
) {
    let probes = cursors.extract_if(.., |cursor| cursor.is_probe());
    let holdings = Vec::from_iter(probes.map(|FeedCursor { lane, frontier, .. }| {
        let log = get_log(lane);
        FeedHolding {
            lane,
            first_index: log.get_first_index(),
            last_index: find_useful_end(log, frontier),
        }
    }));
    if !holdings.is_empty() {
        outbox.send_relay_message(consumer, RelayMessage::FeedHoldings { stream_id, holdings });
    }
}

/// Returns the last index of `log`, or its commit index if the entries after that do not chain through
/// the committed ID `frontier`. They may then be those of a deposed leader.
fn find_useful_end(log: &impl FeedLog, frontier: EntryId) -> LogIndex {
    let last_index = log.get_last_index();
    let commit_index = log.find_committed_id(last_index).map_or(last_index, |id| id.index);
    let is_on_chain = frontier.index <= commit_index
        || (frontier.index <= last_index
            && (log.iter_cached_entries(frontier.index).and_then(|mut entries| entries.next()))
                .is_some_and(|entry| entry.compute_id() == frontier));
    if is_on_chain { last_index } else { commit_index }
}

struct Stream {
    priority: FeedPriority,
    cursors: Vec<Cursor>,
    lease_end: Timestamp,
    sent_at: Timestamp,
    /// Whether a request or a disk read has arrived since the last poll.
    has_changed: bool,
    is_in_backlog_queue: bool,
}

/// Sends entries, and takes their size from `budget`.
struct EntrySender {
    budget: SendBudget,
    new_reads: Vec<FeedRead>,
    outstanding_read_count: usize,
}

impl EntrySender {
    /// Sends the next message of `cursor`, or starts its disk read. Requires `cursor.is_ready(log)`.
    fn send_entries(
        &mut self,
        now: Timestamp,
        stream: StreamKey,
        cursor: &mut Cursor,
        log: &impl FeedLog,
        outbox: &mut Outbox,
    ) {
        let Cursor { lane, next_index: first_index, last_index, columns, .. } = *cursor;
        let bytes_max = cursor.get_credit_bytes().min(READ_BYTES_MAX);
        if let Some(entries) = log.iter_cached_entries(first_index) {
            let mut remaining_bytes = bytes_max.min(CACHED_MESSAGE_BYTES_MAX);
            let entries = entries.map(|entry| entry.select_columns(columns)).take_while(|entry| {
                let is_included = remaining_bytes > 0 && entry.index <= last_index;
                remaining_bytes = remaining_bytes.saturating_sub(entry.estimate_bytes());
                is_included
            });
            let entries = entries.collect();
            let bucket = if log.is_backlog(first_index) { Bucket::Backlog } else { Bucket::Live };
            let (message, byte_count) = cursor.build_message(now, stream.1, entries, log);
            self.budget.take_tokens(bucket, byte_count);
            outbox.send_relay_message(stream.0, message);
        } else {
            cursor.is_waiting_for_disk = true;
            self.budget.take_tokens(Bucket::Backlog, bytes_max);
            self.outstanding_read_count += 1;
            self.new_reads.push(FeedRead { stream, lane, first_index, last_index, bytes_max });
        }
    }
}

pub struct FeedServer {
    streams: BTreeMap<StreamKey, Stream>,
    /// Whether a cursor was added or removed since the last poll.
    is_recount_due: bool,
    release: ReleaseSchedule,
    sender: EntrySender,
    /// The most copies of each new entry that the budget has for roots, and for all other consumers.
    copy_limits: [usize; 2],
    /// The streams that may have a backlog to send: those of roots, and all others.
    backlog_queues: [VecDeque<StreamKey>; 2],
    backlog_turn: usize,
    backlog_sent_at: Option<Timestamp>,
    connection_count: usize,
    timer_interval: Duration,
    next_timer_poll: Timestamp,
}

impl FeedServer {
    /// Creates the server of `role`. A forwarder's budget has a copy of each new entry for every
    /// consumer, since no acknowledgement waits for its link.
    pub fn new(now: Timestamp, config: &ClusterConfig, role: Role) -> FeedServer {
        let root_count_max = DIRECT_REPLICA_COUNT_MAX * config.regions.len();
        FeedServer {
            streams: BTreeMap::new(),
            is_recount_due: false,
            release: ReleaseSchedule::new(config, role),
            sender: EntrySender {
                budget: SendBudget::new(now),
                new_reads: Vec::new(),
                outstanding_read_count: 0,
            },
            copy_limits: match role {
                Role::Lane => [root_count_max, FALLBACK_COPY_COUNT_MAX],
                _ => [usize::MAX; 2],
            },
            backlog_queues: Default::default(),
            backlog_turn: 0,
            backlog_sent_at: None,
            connection_count: 1,
            timer_interval: config.get_round_duration() / 2,
            next_timer_poll: now,
        }
    }

    pub fn iter_consumers(&self) -> impl Iterator<Item = Endpoint> {
        self.streams.keys().map(|&(consumer, _)| consumer)
    }

    /// Sets the number of connections over which later cursors of a stream are spread.
    pub fn set_connection_count(&mut self, connection_count: usize) {
        self.connection_count = connection_count;
    }

    /// Returns the last entry of `lane` that does not wait for other lanes, if `lane` has cursors.
    pub fn find_released_index(&self, lane: LaneId) -> Option<LogIndex> {
        self.release.lanes.get(&lane).map(|lane| lane.last_index)
    }

    /// Adapts the rate for backlogs. A member calls this once per tick.
    pub fn adapt_rate(&mut self, are_commits_late: bool) {
        self.sender.budget.adapt_rate(are_commits_late);
    }

    /// Adapts the share of that rate that feeds may take. Late appends lower it only if a backlog may have
    /// delayed them. A member calls this once per tick.
    pub fn adapt_link_rate(&mut self, now: Timestamp, are_appends_late: bool) {
        self.sender.budget.adapt_link_rate(are_appends_late && self.is_sending_backlog(now));
    }

    pub fn is_sending_backlog(&self, now: Timestamp) -> bool {
        self.backlog_sent_at.is_some_and(|time| now < time + SUBSCRIPTION_RENEWAL)
    }

    /// Returns the bytes per second that the node may send to all that are behind.
    pub fn get_spare_rate(&self) -> u64 {
        self.sender.budget.get_spare_rate()
    }

    /// Charges the spare rate for `byte_count` bytes that the node has sent to another member.
    pub fn take_spare_bytes(&mut self, byte_count: usize) {
        self.sender.budget.take_spare_bytes(byte_count);
    }

    /// Replaces the cursors of `key`. Requires that `poll` finds a log for each of `requests`.
    pub fn handle_request(
        &mut self,
        now: Timestamp,
        key: StreamKey,
        requests: &[FeedCursor],
        outbox: &mut Outbox,
    ) {
        let Some(&FeedCursor { priority, .. }) = requests.first() else {
            self.is_recount_due |= self.streams.remove(&key).is_some();
            return outbox
                .send_relay_message(key.0, RelayMessage::FeedHeartbeat { stream_id: key.1 });
        };
        let stream = self.streams.entry(key).or_insert_with(|| Stream {
            priority,
            cursors: Vec::new(),
            lease_end: now,
            sent_at: now,
            has_changed: true,
            is_in_backlog_queue: false,
        });
        (stream.lease_end, stream.has_changed) = (now + SUBSCRIPTION_LEASE, true);
        let cursor_count = stream.cursors.len();
        stream.cursors.retain(|cursor| requests.iter().any(|request| request.lane == cursor.lane));
        self.is_recount_due |= stream.cursors.len() != cursor_count
            || std::mem::replace(&mut stream.priority, priority) != priority;
        for (rank, request) in requests.iter().enumerate() {
            let create_cursor = || Cursor::new(now, request, (rank % self.connection_count) as u8);
            match stream.cursors.iter_mut().find(|cursor| cursor.lane == request.lane) {
                Some(cursor) if cursor.range_id > request.range_id => {}
                Some(cursor)
                    if cursor.range_id == request.range_id && request.credit_end_bytes == 0 =>
                {
                    (cursor.credit_end_bytes, cursor.is_reply_due) = (0, true);
                }
                Some(cursor) if cursor.range_id == request.range_id => {
                    cursor.credit_end_bytes = cursor.credit_end_bytes.max(request.credit_end_bytes);
                    cursor.last_index = cursor.last_index.max(request.last_index);
                    cursor.rewind_index_min = request.committed.index.next();
                    // The reply reveals a lost message, which otherwise the next entry does.
                    cursor.is_reply_due |= now >= cursor.sent_at + SUBSCRIPTION_RENEWAL / 2;
                }
                Some(cursor) => *cursor = create_cursor(),
                None => {
                    stream.cursors.push(create_cursor());
                    self.is_recount_due = true;
                }
            }
        }
    }

    /// Rewinds the cursors of `lane` that are past `index`, whose entry was replaced.
    pub fn handle_truncation(&mut self, lane: LaneId, index: LogIndex) {
        let cursors = self.streams.values_mut().flat_map(|stream| &mut stream.cursors);
        for cursor in cursors.filter(|cursor| cursor.lane == lane) {
            cursor.next_index = cursor.next_index.min(index.max(cursor.rewind_index_min));
        }
        if let Some(lane) = self.release.lanes.get_mut(&lane) {
            lane.last_index = lane.last_index.min(LogIndex(index.0 - 1));
        }
    }

    /// Returns the reads that the last polls have started.
    pub fn take_reads(&mut self) -> impl Iterator<Item = FeedRead> {
        self.sender.new_reads.drain(..)
    }

    /// Finishes `read`. `entries` is empty if the first one is trimmed.
    pub fn handle_read(
        &mut self,
        now: Timestamp,
        read: FeedRead,
        entries: Vec<Entry>,
        log: &impl FeedLog,
        outbox: &mut Outbox,
    ) {
        self.sender.outstanding_read_count -= 1;
        self.sender.budget.add_tokens(Bucket::Backlog, read.bytes_max);
        let Some(stream) = self.streams.get_mut(&read.stream) else { return };
        let Some(cursor) = stream.cursors.iter_mut().find(|cursor| cursor.lane == read.lane) else {
            return;
        };
        (cursor.is_waiting_for_disk, stream.has_changed) = (false, true);
        if entries.first().is_some_and(|first| first.index == cursor.next_index)
            && cursor.is_ready(log)
        {
            // The budget also limits the disk, which has read every column.
            let read_bytes = entries.iter().map(Entry::estimate_bytes).sum();
            self.sender.budget.take_tokens(Bucket::Backlog, read_bytes);
            let entries = entries.iter().map(|entry| entry.select_columns(cursor.columns));
            let (message, _) = cursor.build_message(now, read.stream.1, entries.collect(), log);
            outbox.send_relay_message(read.stream.0, message);
        }
    }

    /// Sends what is due. Call it after each group of inputs, and at least once per tick.
    pub fn poll<'a, L: FeedLog + 'a>(
        &mut self,
        now: Timestamp,
        get_log: impl Fn(LaneId) -> &'a L,
        outbox: &mut Outbox,
    ) {
        self.sender.budget.refill(now);
        let is_timer_due = now >= self.next_timer_poll;
        if is_timer_due {
            self.next_timer_poll = now + self.timer_interval;
            self.streams.retain(|_, stream| now < stream.lease_end);
        }
        if std::mem::take(&mut self.is_recount_due) || is_timer_due {
            self.count_cursors(&get_log);
        }
        let is_all_due = self.release_entries(now, &get_log) || is_timer_due;
        let heartbeat_interval = self.release.get_interval_max();
        for is_root in [true, false] {
            for (&key, stream) in &mut self.streams {
                if (stream.priority == FeedPriority::Root) != is_root
                    || !(std::mem::take(&mut stream.has_changed) || is_all_due)
                {
                    continue;
                }
                let (sender, lanes) = (&mut self.sender, &self.release.lanes);
                let has_backlog =
                    stream.send_live_entries(now, key, sender, lanes, &get_log, outbox);
                if has_backlog && !std::mem::replace(&mut stream.is_in_backlog_queue, true) {
                    self.backlog_queues[usize::from(!is_root)].push_back(key);
                }
                if stream.priority != FeedPriority::History
                    && now >= stream.sent_at + heartbeat_interval
                {
                    stream.sent_at = now;
                    outbox.send_relay_message(
                        key.0,
                        RelayMessage::FeedHeartbeat { stream_id: key.1 },
                    );
                }
            }
        }
        self.send_backlogs(now, &get_log, outbox);
    }

    fn count_cursors<'a, L: FeedLog + 'a>(&mut self, get_log: impl Fn(LaneId) -> &'a L) {
        let lanes = &mut self.release.lanes;
        lanes.values_mut().for_each(|lane| lane.cursor_counts = Default::default());
        for stream in self.streams.values() {
            for cursor in &stream.cursors {
                let log = get_log(cursor.lane);
                let lane = lanes.entry(cursor.lane).or_insert_with(|| ReleasedLane {
                    last_index: log.get_last_index(),
                    cursor_counts: Default::default(),
                });
                let is_live =
                    !log.is_backlog(cursor.next_index) && stream.priority != FeedPriority::History;
                let bucket = if is_live { Bucket::Live } else { Bucket::Backlog };
                let is_root = stream.priority == FeedPriority::Root;
                lane.cursor_counts[usize::from(!is_root)][bucket as usize] += 1;
            }
        }
        lanes.retain(|_, lane| lane.cursor_counts != [[0; 2]; 2]);
    }

    /// Releases the held entries if that is due, and adds the tokens for their copies.
    fn release_entries<'a, L: FeedLog + 'a>(
        &mut self,
        now: Timestamp,
        get_log: impl Fn(LaneId) -> &'a L,
    ) -> bool {
        let (budget, copy_limits) = (&mut self.sender.budget, self.copy_limits);
        self.release.poll_release(now, get_log, |lane, byte_count| {
            let [root_counts, mut other_counts] = lane.cursor_counts;
            if budget.is_throttled() {
                other_counts[Bucket::Backlog as usize] = 0;
            }
            for ([live_count, backlog_count], count_max) in
                [root_counts, other_counts].into_iter().zip(copy_limits)
            {
                let live_count = live_count.min(count_max);
                budget.add_tokens(Bucket::Live, live_count * byte_count);
                let backlog_count = backlog_count.min(count_max - live_count);
                budget.add_tokens(Bucket::Backlog, backlog_count * byte_count);
            }
        })
    }

    /// Gives the streams one message each in turn, from the lane that their merge needs first.
    fn send_backlogs<'a, L: FeedLog + 'a>(
        &mut self,
        now: Timestamp,
        get_log: impl Fn(LaneId) -> &'a L,
        outbox: &mut Outbox,
    ) {
        while self.sender.budget.allows_backlog()
            && self.sender.outstanding_read_count < READ_COUNT_MAX
        {
            let [roots, others] = &mut self.backlog_queues;
            let is_turn_of_others = self.backlog_turn == 0 && !others.is_empty();
            let queue = if roots.is_empty() || is_turn_of_others { others } else { roots };
            let Some(key) = queue.pop_front() else { return };
            let Some(stream) = self.streams.get_mut(&key) else { continue };
            let cursors = stream.cursors.iter_mut().filter(|cursor| {
                let log = get_log(cursor.lane);
                cursor.is_ready(log) && log.is_backlog(cursor.next_index)
            });
            let Some(cursor) = cursors.min_by_key(|cursor| cursor.round) else {
                // A cursor may have reached the live entries.
                (stream.is_in_backlog_queue, stream.has_changed) = (false, true);
                continue;
            };
            self.sender.send_entries(now, key, cursor, get_log(cursor.lane), outbox);
            stream.sent_at = stream.sent_at.max(cursor.sent_at);
            queue.push_back(key);
            self.backlog_sent_at = Some(now);
            self.backlog_turn = (self.backlog_turn + 1) % BACKLOG_TURN_COUNT;
        }
    }
}

impl Stream {
    /// Sends the released live entries and the replies that are due. Returns whether a cursor is ready
    /// for a backlog.
    fn send_live_entries<'a, L: FeedLog + 'a>(
        &mut self,
        now: Timestamp,
        key @ (consumer, stream_id): StreamKey,
        sender: &mut EntrySender,
        lanes: &BTreeMap<LaneId, ReleasedLane>,
        get_log: impl Fn(LaneId) -> &'a L,
        outbox: &mut Outbox,
    ) -> bool {
        let mut has_backlog = false;
        for cursor in &mut self.cursors {
            let (lane, log) = (cursor.lane, get_log(cursor.lane));
            let is_backlog = log.is_backlog(cursor.next_index);
            has_backlog |= is_backlog && cursor.is_ready(log);
            while !is_backlog
                && cursor.is_ready(log)
                && cursor.next_index <= lanes[&lane].last_index
                && sender.budget.allows_live_entries(self.priority)
            {
                sender.send_entries(now, key, cursor, log, outbox);
            }
            if cursor.is_reply_due {
                let first_index = log.get_first_index();
                let (reply, _) = cursor.build_message(now, stream_id, Vec::new(), log);
                let reply = match cursor.next_index < first_index {
                    true => RelayMessage::FeedTrimmed { stream_id, lane, first_index },
                    false => reply,
                };
                outbox.send_relay_message(consumer, reply);
            }
            self.sent_at = self.sent_at.max(cursor.sent_at);
        }
        has_backlog
    }
}
