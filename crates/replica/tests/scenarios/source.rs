//! A lane node that serves feeds from logs that the scenario sets.

use std::collections::{BTreeMap, BTreeSet};

use lanecast_protocol::{Entry, EntryId, FeedCursor, FeedEntries, LaneId, LogIndex};

struct Cursor {
    /// The last request, with `next_index` and `received_bytes` advanced by what was sent.
    state: FeedCursor,
    is_reply_due: bool,
}

pub struct ScriptedSource {
    logs: Vec<Vec<Entry>>,
    commit_counts: Vec<usize>,
    cursors: BTreeMap<(u64, LaneId), Cursor>,
    /// A paused source neither receives nor sends.
    pub is_paused: bool,
    /// The number of each lane's latest entries that this source does not have yet.
    pub lag_entry_count: usize,
    /// The most entries sent per cursor and millisecond.
    pub entry_rate: usize,
    /// The number of cursors that were started or restarted.
    pub epoch_count: usize,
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
            is_paused: false,
            lag_entry_count: 0,
            entry_rate: 16,
            epoch_count: 0,
            sent_bytes: 0,
            uncommitted_stream_ids: BTreeSet::new(),
        }
    }

    /// Returns the number of cursors that stream a lane, which excludes probes.
    pub fn count_feeds(&self) -> usize {
        self.cursors.values().filter(|cursor| cursor.state.credit_end_bytes != 1).count()
    }

    /// Replaces the entries from `entry.index` on, and rewinds the cursors.
    pub fn write_entry(&mut self, entry: Entry) {
        for cursor in self.cursors.values_mut().filter(|cursor| cursor.state.lane == entry.lane) {
            if entry.index.0 <= self.logs[entry.lane.to_index()].len() as u64 {
                cursor.state.next_index = cursor.state.next_index.min(entry.index);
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
        self.cursors.retain(|&(cursor_stream_id, lane), _| {
            cursor_stream_id != stream_id || requests.iter().any(|request| request.lane == lane)
        });
        for &state in requests {
            match self.cursors.get_mut(&(stream_id, state.lane)) {
                Some(cursor) if cursor.state.epoch > state.epoch => {}
                Some(cursor) if cursor.state.epoch == state.epoch => {
                    cursor.state.credit_end_bytes = state.credit_end_bytes;
                    cursor.is_reply_due = true;
                }
                _ => {
                    self.epoch_count += 1;
                    let cursor = Cursor { state, is_reply_due: true };
                    self.cursors.insert((stream_id, state.lane), cursor);
                }
            }
        }
    }

    pub fn poll_feeds(&mut self) -> Vec<FeedEntries> {
        let mut feeds = Vec::new();
        for (&(stream_id, lane), Cursor { state, is_reply_due }) in &mut self.cursors {
            let log = &self.logs[lane.to_index()];
            let (sent_bytes, mut entries) = (state.received_bytes, Vec::new());
            while entries.len() < self.entry_rate
                && state.received_bytes < state.credit_end_bytes
                && let Some(entry) = log.get(state.next_index.0 as usize - 1)
            {
                state.received_bytes += entry.estimate_bytes() as u64;
                state.next_index = LogIndex::next(entry.index);
                self.sent_bytes += entry.estimate_bytes();
                if entry.index.0 as usize > self.commit_counts[lane.to_index()] {
                    self.uncommitted_stream_ids.insert(stream_id);
                }
                entries.push(entry.clone());
            }
            if std::mem::take(is_reply_due) || !entries.is_empty() {
                let count =
                    self.commit_counts[lane.to_index()].min(state.next_index.0 as usize - 1);
                let commit = log[..count].last().map_or(EntryId::default(), Entry::compute_id);
                let epoch = state.epoch;
                feeds.push(FeedEntries { stream_id, lane, epoch, sent_bytes, commit, entries });
            }
        }
        feeds
    }
}
