//! One consumer's position and credit in one lane.

use lanecast_protocol::{
    ColumnSelection, Entry, EntryId, FeedCursor, FeedEntries, LaneId, LogIndex, RelayMessage,
    Round, Timestamp,
};

use super::FeedLog;

pub(super) struct Cursor {
    pub lane: LaneId,
    pub range_id: u32,
    connection_index: u8,
    pub columns: ColumnSelection,
    pub next_index: LogIndex,
    pub last_index: LogIndex,
    /// The consumer has committed the entries below this one, so no rewind goes further.
    pub rewind_index_min: LogIndex,
    /// The round of the last entry sent.
    pub round: Round,
    sent_bytes: u64,
    pub credit_end_bytes: u64,
    /// The last entry sent that was committed at the time.
    sent_commit: EntryId,
    pub sent_at: Timestamp,
    pub is_reply_due: bool,
    pub is_waiting_for_disk: bool,
}

impl Cursor {
    pub fn new(now: Timestamp, request: &FeedCursor, connection_index: u8) -> Cursor {
        Cursor {
            lane: request.lane,
            range_id: request.range_id,
            connection_index,
            columns: request.columns,
            next_index: request.committed.index.next(),
            last_index: request.last_index,
            rewind_index_min: request.committed.index.next(),
            round: Round(0),
            sent_bytes: request.received_bytes,
            credit_end_bytes: request.credit_end_bytes,
            sent_commit: EntryId::default(),
            sent_at: now,
            is_reply_due: true,
            is_waiting_for_disk: false,
        }
    }

    /// Returns whether `log` has the next entry and the consumer has credit for it.
    pub fn is_ready(&self, log: &impl FeedLog) -> bool {
        (log.get_first_index()..=log.get_last_index().min(self.last_index))
            .contains(&self.next_index)
            && self.sent_bytes < self.credit_end_bytes
            && !self.is_waiting_for_disk
    }

    /// Requires `is_ready`.
    pub fn get_credit_bytes(&self) -> usize {
        (self.credit_end_bytes - self.sent_bytes) as usize
    }

    /// Advances past `entries`, which start at `next_index`. Returns their message and their size.
    pub fn build_message(
        &mut self,
        now: Timestamp,
        stream_id: u64,
        entries: Vec<Entry>,
        log: &impl FeedLog,
    ) -> (RelayMessage, usize) {
        let (sent_bytes, byte_count) =
            (self.sent_bytes, entries.iter().map(Entry::estimate_bytes).sum());
        self.sent_bytes += byte_count as u64;
        self.next_index.0 += entries.len() as u64;
        self.round = entries.last().map_or(self.round, |last| last.round);
        (self.sent_at, self.is_reply_due) = (now, false);
        // An entry that has left the memory is committed.
        let commit = log.find_committed_id(LogIndex(self.next_index.0 - 1));
        self.sent_commit =
            commit.or_else(|| entries.last().map(Entry::compute_id)).unwrap_or(self.sent_commit);
        let Cursor { lane, range_id, connection_index, sent_commit: commit, .. } = *self;
        let is_final = self.credit_end_bytes == 0;
        let feed = FeedEntries {
            stream_id,
            lane,
            range_id,
            connection_index,
            sent_bytes,
            commit,
            is_final,
            is_exhausted: self.next_index > log.get_last_index(),
            entries,
        };
        (RelayMessage::Feed(feed), byte_count)
    }
}
