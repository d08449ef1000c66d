//! A lane node that serves feeds from logs that the scenario sets.

use std::collections::{BTreeMap, BTreeSet};

use lanecast_protocol::{
    Entry, EntryId, FeedCursor, FeedEntries, FeedHolding, FeedPriority, LaneId, LogIndex,
    RelayMessage, ReplicaMessage,
};

const HEARTBEAT_INTERVAL_MS: u64 = 16;

struct Cursor {
    /// The last request, with `received_bytes` advanced by what was sent.
    state: FeedCursor,
    next_index: LogIndex,
    is_reply_due: bool,
}

pub struct ScriptedSource {
    logs: Vec<Vec<Entry>>,
    commit_counts: Vec<usize>,
    cursors: BTreeMap<(u64, LaneId), Cursor>,
    /// When each stream that has cursors or an unanswered request gets a heartbeat.
    heartbeat_times_ms: BTreeMap<u64, u64>,
    probe_answers: Vec<ReplicaMessage>,
    /// A paused source neither receives nor sends.
    pub is_paused: bool,
    /// The number of each lane's latest entries that this source does not have yet.
    pub lag_entry_count: usize,
    /// The most entries sent per cursor and millisecond.
    pub entry_rate: usize,
    /// If set, one history cursor sends per millisecond, in turn. It holds the last one.
    pub history_turn: Option<(u64, LaneId)>,
    /// The number of cursors that were started or restarted.
    pub range_count: usize,
    pub sent_bytes: usize,
    /// The streams that were sent an entry beyond this source's committed log.
    pub uncommitted_stream_ids: BTreeSet<u64>,
}

impl ScriptedSource {
    pub fn new(lane_count: usize) -> ScriptedSource {
        ScriptedSource {
            logs: vec![Vec::new(); lane_count],
            commit_counts: vec![0; lane_count],
            cursors: BTreeMap::new(),
            heartbeat_times_ms: BTreeMap::new(),
            probe_answers: Vec::new(),
            is_paused: false,
            lag_entry_count: 0,
            entry_rate: 16,
            history_turn: None,
            range_count: 0,
            sent_bytes: 0,
            uncommitted_stream_ids: BTreeSet::new(),
        }
    }

    pub fn count_feeds(&self) -> usize {
        self.cursors.len()
    }

    /// Replaces the entries from `entry.index` on, and rewinds the cursors.
    pub fn write_entry(&mut self, entry: Entry) {
        for cursor in self.cursors.values_mut().filter(|cursor| cursor.state.lane == entry.lane) {
            if entry.index.0 <= self.logs[entry.lane.to_index()].len() as u64 {
                cursor.next_index = cursor.next_index.min(entry.index);
            }
        }
        let log = &mut self.logs[entry.lane.to_index()];
        log.truncate(entry.index.0 as usize - 1);
        log.push(entry);
    }

    /// Copies what this source lacks of a lane's committed log.
    pub fn replicate_log(&mut self, lane: LaneId, committed: &[Entry]) {
        let count = committed.len().saturating_sub(self.lag_entry_count);
        for entry in committed.iter().take(count).skip(self.commit_counts[lane.to_index()]) {
            self.write_entry(entry.clone());
            self.commit_counts[lane.to_index()] += 1;
        }
    }

    /// Forgets all cursors, as a restart does.
    pub fn clear_cursors(&mut self) {
        self.cursors.clear();
    }

    pub fn handle_request(&mut self, stream_id: u64, requests: &[FeedCursor]) {
        let (probes, requests): (Vec<_>, Vec<_>) =
            requests.iter().copied().partition(FeedCursor::is_probe);
        let holdings = Vec::from_iter(probes.iter().map(|&FeedCursor { lane, .. }| {
            let last_index = LogIndex(self.logs[lane.to_index()].len() as u64);
            FeedHolding { lane, first_index: LogIndex(1), last_index }
        }));
        if !holdings.is_empty() {
            let message = RelayMessage::FeedHoldings { stream_id, holdings };
            self.probe_answers.push(ReplicaMessage::Relay(message));
        }
        self.cursors.retain(|&(cursor_stream_id, lane), _| {
            cursor_stream_id != stream_id || requests.iter().any(|request| request.lane == lane)
        });
        self.heartbeat_times_ms.insert(stream_id, 0);
        for state in requests {
            match self.cursors.get_mut(&(stream_id, state.lane)) {
                Some(cursor) if cursor.state.range_id > state.range_id => {}
                Some(cursor) if cursor.state.range_id == state.range_id => {
                    cursor.state.credit_end_bytes = state.credit_end_bytes;
                    cursor.state.last_index = state.last_index;
                    cursor.is_reply_due = true;
                }
                _ => {
                    self.range_count += 1;
                    let next_index = state.committed.index.next();
                    let cursor = Cursor { state, next_index, is_reply_due: true };
                    self.cursors.insert((stream_id, state.lane), cursor);
                }
            }
        }
    }

    pub fn poll_messages(&mut self, now_ms: u64) -> Vec<ReplicaMessage> {
        let mut messages = std::mem::take(&mut self.probe_answers);
        if let Some(turn) = &mut self.history_turn {
            let ready = self.cursors.iter().filter(|(_, Cursor { state, .. })| {
                state.priority == FeedPriority::History
                    && state.received_bytes < state.credit_end_bytes
            });
            *turn =
                ready.map(|(&key, _)| key).min_by_key(|key| (key <= turn, *key)).unwrap_or(*turn);
        }
        for (&(stream_id, lane), Cursor { state, next_index, is_reply_due }) in &mut self.cursors {
            let log = &self.logs[lane.to_index()];
            let (sent_bytes, mut entries) = (state.received_bytes, Vec::new());
            let entry_count_max = match self.history_turn {
                Some(turn) if state.priority == FeedPriority::History => {
                    usize::from(turn == (stream_id, lane))
                }
                _ => self.entry_rate,
            };
            while entries.len() < entry_count_max
                && state.received_bytes < state.credit_end_bytes
                && *next_index <= state.last_index
                && let Some(entry) = log.get(next_index.0 as usize - 1)
            {
                state.received_bytes += entry.estimate_bytes() as u64;
                *next_index = entry.index.next();
                self.sent_bytes += entry.estimate_bytes();
                if entry.index.0 as usize > self.commit_counts[lane.to_index()] {
                    self.uncommitted_stream_ids.insert(stream_id);
                }
                entries.push(entry.clone());
            }
            if std::mem::take(is_reply_due) || !entries.is_empty() {
                let count = self.commit_counts[lane.to_index()].min(next_index.0 as usize - 1);
                let commit = log[..count].last().map_or(EntryId::default(), Entry::compute_id);
                let (range_id, is_final) = (state.range_id, state.credit_end_bytes == 0);
                let feed = FeedEntries {
                    stream_id,
                    lane,
                    range_id,
                    connection_index: 0,
                    sent_bytes,
                    commit,
                    is_final,
                    is_exhausted: next_index.0 as usize > log.len(),
                    entries,
                };
                messages.push(ReplicaMessage::Relay(RelayMessage::Feed(feed)));
                self.heartbeat_times_ms.insert(stream_id, now_ms + HEARTBEAT_INTERVAL_MS);
            }
        }
        self.heartbeat_times_ms.retain(|&stream_id, time_ms| {
            if now_ms >= *time_ms {
                *time_ms = now_ms + HEARTBEAT_INTERVAL_MS;
                messages.push(ReplicaMessage::Relay(RelayMessage::FeedHeartbeat { stream_id }));
            }
            self.cursors.keys().any(|&(cursor_stream_id, _)| cursor_stream_id == stream_id)
        });
        messages
    }
}
