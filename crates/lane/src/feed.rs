//! Streams a member's log to replicas. Each consumer is only a cursor with credit over the cache
//! and the log on disk, so a slow or stopped one holds no memory here.

use std::collections::BTreeMap;

use lanecast_protocol::{
    Endpoint, Entry, EntryId, FeedCursor, FeedEntries, LaneId, LogIndex, NodeMessage, Outbox, Role,
    SUBSCRIPTION_LEASE, Timestamp,
};

use crate::consensus::{Log, LogRead};
use crate::effects::{Consumer, DiskRead, Effects, StreamKey};
use crate::limits::MESSAGE_ENTRY_BYTES;

struct Cursor {
    epoch: u32,
    next_index: LogIndex,
    sent_bytes: u64,
    credit_end_bytes: u64,
    /// The last entry sent that was committed at the time.
    sent_commit: EntryId,
    is_reply_due: bool,
    is_waiting_for_disk: bool,
    lease_end: Timestamp,
}

/// The cursors over one lane's log.
pub struct Feed {
    lane: LaneId,
    cursors: BTreeMap<StreamKey, Cursor>,
}

impl Feed {
    pub fn new(lane: LaneId) -> Feed {
        Feed { lane, cursors: BTreeMap::new() }
    }

    /// Starts, renews or, if `request` is `None`, ends the subscription of `stream`.
    pub fn handle_request(
        &mut self,
        now: Timestamp,
        stream: StreamKey,
        request: Option<&FeedCursor>,
    ) {
        let Some(request) = request else {
            // An earlier request still gets its reply, which shows that this node was only slow.
            if let Some(cursor) = self.cursors.get_mut(&stream) {
                (cursor.credit_end_bytes, cursor.lease_end) = (0, now);
            }
            return;
        };
        let create_cursor = || Cursor {
            epoch: request.epoch,
            next_index: request.next_index.max(LogIndex(1)),
            sent_bytes: request.received_bytes,
            credit_end_bytes: 0,
            sent_commit: EntryId::default(),
            is_reply_due: false,
            is_waiting_for_disk: false,
            lease_end: now,
        };
        let cursor = self.cursors.entry(stream).or_insert_with(create_cursor);
        if request.epoch > cursor.epoch {
            *cursor = create_cursor();
        }
        if request.epoch == cursor.epoch {
            cursor.credit_end_bytes = cursor.credit_end_bytes.max(request.credit_end_bytes);
            cursor.lease_end = now + SUBSCRIPTION_LEASE;
            cursor.is_reply_due = true;
        }
    }

    /// Rewinds the cursors past `index`, whose entry was replaced.
    pub fn handle_truncation(&mut self, index: LogIndex) {
        self.cursors
            .values_mut()
            .for_each(|cursor| cursor.next_index = cursor.next_index.min(index));
    }

    pub fn handle_disk_read(
        &mut self,
        stream: StreamKey,
        entries: Vec<Entry>,
        log: &Log,
        outbox: &mut Outbox,
    ) {
        if let Some(cursor) = self.cursors.get_mut(&stream) {
            cursor.is_waiting_for_disk = false;
            if entries.first().is_some_and(|first| first.index == cursor.next_index) {
                cursor.send_entries(self.lane, stream, entries, log, outbox);
            }
        }
    }

    /// Sends each cursor the entries that its credit allows. Unless `is_due`, a cursor that lacks only
    /// uncommitted entries waits, so that those of all lanes share a system call.
    pub fn poll(&mut self, now: Timestamp, is_due: bool, log: &Log, effects: &mut Effects) {
        let lane = self.lane;
        self.cursors.retain(|_, cursor| now < cursor.lease_end || cursor.is_reply_due);
        for (&stream, cursor) in &mut self.cursors {
            if !is_due && !cursor.is_reply_due && cursor.next_index > log.get_commit_index() {
                continue;
            }
            if cursor.next_index < log.get_first_index() {
                cursor.report_trimmed(lane, stream, log, &mut effects.outbox);
                continue;
            }
            while cursor.next_index <= log.get_last().id.index
                && cursor.sent_bytes < cursor.credit_end_bytes
                && !cursor.is_waiting_for_disk
            {
                let credit_bytes = (cursor.credit_end_bytes - cursor.sent_bytes) as usize;
                let bytes_max = credit_bytes.min(MESSAGE_ENTRY_BYTES);
                match log.read_entries(cursor.next_index, bytes_max) {
                    LogRead::Cached(entries) => {
                        cursor.send_entries(lane, stream, entries, log, &mut effects.outbox);
                    }
                    LogRead::Deferred { last_index } => {
                        cursor.is_waiting_for_disk = true;
                        let (first_index, consumer) = (cursor.next_index, Consumer::Feed(stream));
                        effects.disk_reads.push(DiskRead {
                            lane,
                            first_index,
                            last_index,
                            bytes_max,
                            consumer,
                            queue_index: None,
                        });
                    }
                }
            }
            if cursor.is_reply_due {
                cursor.send_entries(lane, stream, Vec::new(), log, &mut effects.outbox);
            }
        }
    }
}

impl Cursor {
    /// Answers each request of a cursor below the log once.
    fn report_trimmed(
        &mut self,
        lane: LaneId,
        (node, stream_id): StreamKey,
        log: &Log,
        outbox: &mut Outbox,
    ) {
        if std::mem::take(&mut self.is_reply_due) {
            let first_index = log.get_first_index();
            let message = NodeMessage::FeedTrimmed { stream_id, lane, first_index };
            outbox.send_message(Endpoint { node, role: Role::Replica }, message);
        }
    }

    fn send_entries(
        &mut self,
        lane: LaneId,
        (node, stream_id): StreamKey,
        entries: Vec<Entry>,
        log: &Log,
        outbox: &mut Outbox,
    ) {
        let sent_bytes = self.sent_bytes;
        self.sent_bytes += entries.iter().map(Entry::estimate_bytes).sum::<usize>() as u64;
        self.next_index.0 += entries.len() as u64;
        self.is_reply_due = false;

        let commit_index = log.get_commit_index().min(LogIndex(self.next_index.0 - 1));
        if let Some(point) = log.get_point(commit_index) {
            self.sent_commit = point.id;
        } else if let Some(evicted) = entries.last() {
            self.sent_commit = evicted.compute_id();
        }
        let (epoch, commit) = (self.epoch, self.sent_commit);
        let message = FeedEntries { stream_id, lane, epoch, sent_bytes, commit, entries };
        outbox.send_message(Endpoint { node, role: Role::Replica }, NodeMessage::Feed(message));
    }
}
