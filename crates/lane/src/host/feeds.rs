//! Connects the node's feed server to its logs and its disk.

use lanecast_merge::{FeedLog, FeedRead, StreamKey, answer_probes};
use lanecast_protocol::{Entry, EntryId, FeedCursor, LaneId, LogIndex, Round, Timestamp};

use super::LaneHost;
use crate::effects::{Consumer, DiskRead, Effects};
use crate::lane::Lane;

impl LaneHost {
    pub(super) fn handle_feed_request(
        &mut self,
        now: Timestamp,
        stream: StreamKey,
        mut cursors: Vec<FeedCursor>,
        effects: &mut Effects,
    ) {
        cursors.retain(|cursor| self.find_lane_index(cursor.lane).is_some());
        let get_log = |lane| {
            let index = self.find_lane_index(lane).expect("a cursor is of a hosted lane");
            &self.lanes[index]
        };
        answer_probes(stream, &mut cursors, get_log, &mut effects.outbox);
        self.feeds.handle_request(now, stream, &cursors, &mut effects.outbox);
    }

    /// Call it last in a poll, so that appends and marks are written before any feed.
    pub(super) fn poll_feeds(&mut self, now: Timestamp, effects: &mut Effects) {
        let get_log = |lane: LaneId| {
            let index = self.lane_indexes[lane.to_index()].expect("a cursor is of a hosted lane");
            &self.lanes[index]
        };
        self.feeds.poll(now, get_log, &mut effects.outbox);
        for FeedRead { stream, lane, first_index, last_index, bytes_max } in self.feeds.take_reads()
        {
            let log = get_log(lane).get_member().get_contiguous_log();
            let last_index = last_index.min(log.get_commit_index()).min(log.get_synced_index());
            let (consumer, is_paced) = (Consumer::Feed(stream), false);
            let read = DiskRead { lane, first_index, last_index, bytes_max, consumer, is_paced };
            effects.disk_reads.push(read);
        }
    }

    pub(super) fn finish_feed_read(
        &mut self,
        now: Timestamp,
        stream: StreamKey,
        DiskRead { lane, first_index, last_index, bytes_max, .. }: DiskRead,
        entries: Vec<Entry>,
        effects: &mut Effects,
    ) {
        let index = self.find_lane_index(lane).expect("the read is of a hosted lane");
        let log = &self.lanes[index];
        let read = FeedRead { stream, lane, first_index, last_index, bytes_max };
        self.feeds.handle_read(now, read, entries, log, &mut effects.outbox);
    }
}

impl FeedLog for Lane {
    fn get_first_index(&self) -> LogIndex {
        self.get_member().get_contiguous_log().get_first_index()
    }

    fn get_last_index(&self) -> LogIndex {
        self.get_feed_end_index()
    }

    fn get_last_round(&self) -> Round {
        self.get_member().get_contiguous_log().get_last().round
    }

    fn is_backlog(&self, index: LogIndex) -> bool {
        self.get_member().get_contiguous_log().is_historical(index)
    }

    fn count_bytes_after(&self, index: LogIndex) -> usize {
        iter_feed_entries(self, index).map(Entry::estimate_bytes).sum()
    }

    fn find_committed_id(&self, index: LogIndex) -> Option<EntryId> {
        let log = self.get_member().get_contiguous_log();
        log.get_point(index.min(log.get_commit_index())).map(|point| point.id)
    }

    fn iter_cached_entries(&self, first_index: LogIndex) -> Option<impl Iterator<Item = &Entry>> {
        let mut entries = iter_feed_entries(self, LogIndex(first_index.0 - 1)).peekable();
        (entries.peek()?.index == first_index).then_some(entries)
    }
}

/// Iterates over the cached entries after `index` that feeds may send.
fn iter_feed_entries(lane: &Lane, index: LogIndex) -> impl Iterator<Item = &Entry> {
    let end_index = lane.get_feed_end_index();
    lane.get_member()
        .get_contiguous_log()
        .iter_after(index)
        .take_while(move |entry| entry.index <= end_index)
}
