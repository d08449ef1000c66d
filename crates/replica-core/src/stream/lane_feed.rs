//! Fetches one lane: its ranges, their credit, and the entries that arrive in them.
//!
//! Invariants:
//! - A lane has one range, or two that overlap. Entries are chained, so the first copy counts.
//! - A new range has credit for the uncommitted entries again, so replaced entries cannot exhaust it.
//! - The lane that blocks the merge has no committed entry beyond the complete rounds. Once those
//!   are consumed it has its whole credit again, so credit cannot deadlock the merge.

mod assignment;

use std::time::Duration;

use lanecast_protocol::{
    Endpoint, Entry, EntryId, FeedCursor, FeedEntries, FeedPriority, LaneId, LogIndex, NodeId,
    Round,
};

use super::credit::{Credit, RangeEnd};
use super::lane_buffer::{EntrySink, FeedError, LaneBuffer};
use super::range::{FAR_ENTRY_COUNT, Range};
use super::route::Route;
use super::source::{DetectorTime, Sources, is_forwarder};

pub(super) struct LaneFeed {
    lane: LaneId,
    pub buffer: LaneBuffer,
    credit: Credit,
    route: Route,
    /// In order of preference.
    ranges: Vec<Range>,
    /// What was committed at the last feed error.
    committed_at_error: Option<EntryId>,
    /// The last committed index, and since when the lane has waited for the next one.
    progress: (LogIndex, DetectorTime),
    has_backlog: bool,
    /// The source that has replaced one under which the backlog grew or stalled.
    substitute: Option<Endpoint>,
    /// Until then, lateness makes the lane try no source of a lower rank.
    retry_at: DetectorTime,
    /// How long a source that fails now is held off. It doubles while failures recur.
    hold_off: Duration,
    failed_at: Option<DetectorTime>,
}

impl LaneFeed {
    pub fn new(
        time: DetectorTime,
        lane: LaneId,
        buffer: LaneBuffer,
        route: Route,
        credit: Credit,
        sources: &mut Sources,
    ) -> LaneFeed {
        LaneFeed {
            lane,
            ranges: vec![Range::new(route.get_first_source(), &buffer, sources)],
            progress: (buffer.get_committed().index, time),
            buffer,
            credit,
            route,
            committed_at_error: None,
            has_backlog: false,
            substitute: None,
            retry_at: time,
            hold_off: Duration::ZERO,
            failed_at: None,
        }
    }

    pub fn iter_members(&self) -> impl Iterator<Item = Endpoint> {
        self.route.iter_sources().filter(|&source| !is_forwarder(source))
    }

    pub fn iter_sources(&self) -> impl Iterator<Item = Endpoint> {
        self.ranges.iter().map(|range| range.source)
    }

    /// Takes the route of a new revision. Unless a source in use has left the cluster, it stays until
    /// a preferred one is on time.
    pub fn update_route(&mut self, route: &[Endpoint], node: NodeId, sources: &mut Sources) {
        if !self.route.iter_sources().eq(route.iter().copied()) {
            (self.route, self.substitute) = (Route::new(route, node), None);
        }
        let is_known = |source| sources.by_endpoint.contains_key(&source);
        self.ranges.retain(|range| is_known(range.source) && range.successor.is_none_or(is_known));
        self.ranges.sort_by_key(|range| self.route.get_rank(range.source));
        if self.ranges.is_empty() {
            self.ranges.push(Range::new(route[0], &self.buffer, sources));
        }
    }

    /// Returns this lane's cursor for a request to `source`, if it has a range there.
    pub fn build_cursor(&mut self, source: Endpoint, is_history: bool) -> Option<FeedCursor> {
        let range = self.ranges.iter_mut().find(|range| range.source == source)?;
        range.granted = self.credit.compute_end(range, &self.buffer);
        Some(FeedCursor {
            lane: self.lane,
            priority: match is_forwarder(self.route.get_first_source()) {
                _ if is_history => FeedPriority::History,
                true => FeedPriority::Fallback,
                false => FeedPriority::Root,
            },
            columns: self.buffer.get_columns(),
            range_id: range.range_id,
            received_bytes: range.received_bytes,
            credit_end_bytes: range.granted.byte_count,
            last_index: range.granted.last_index,
            committed: self.buffer.get_committed(),
            frontier: self.buffer.get_frontier(),
        })
    }

    /// Returns whether `assign_ranges` is due at once.
    pub fn handle_feed(
        &mut self,
        time: DetectorTime,
        feed: FeedEntries,
        sink: &mut impl EntrySink,
        sources: &mut Sources,
    ) -> bool {
        let range = self.ranges.iter_mut().find(|range| range.range_id == feed.range_id);
        let byte_count: usize = feed.entries.iter().map(Entry::estimate_bytes).sum();
        let end_bytes = feed.sent_bytes + byte_count as u64;
        let Some(range) = range.filter(|range| end_bytes >= range.received_bytes) else {
            sources.record_entries(0, byte_count);
            return false;
        };
        let FeedEntries { commit, is_final, .. } = feed;
        let result = insert_entries(range, feed, &mut self.buffer, sink, sources);
        self.buffer.commit_through(commit, sink);
        self.buffer.commit_pending_frontiers(sink);
        if let Err(error) = &result {
            let (lane, source) = (self.lane, range.source);
            if let FeedError::InvalidContent(index) = *error {
                tracing::warn!(%lane, source = %source.node, %error, "a source sent a damaged entry");
                self.route.record_miss(time, source, index.next());
            } else {
                tracing::debug!(%lane, source = %source.node, %error, "feed restarted");
            }
            // After a repeated error the retry waits for the next request, so it cannot spin.
            let committed = self.buffer.get_committed();
            range.restart(&self.buffer, sources);
            if self.committed_at_error.replace(committed) != Some(committed) {
                sources.get_source(source).schedule_request();
            }
            return true;
        }
        // A forwarder that replays for other consumers would keep this one waiting.
        if is_forwarder(range.source)
            && commit.index.0 + FAR_ENTRY_COUNT
                < range.last_index.min(self.buffer.get_committed().index).0
        {
            self.route.record_miss(time, range.source, LogIndex(u64::MAX));
            return true;
        }
        if is_final && let Some(successor) = range.successor {
            // A substitute is evaluated separately, but moves between forwarders must not hide a
            // growing backlog.
            if self.substitute.is_some() {
                range.reset_timeliness();
            }
            range.continue_at(successor, &self.buffer, sources);
        }
        self.announce_credit(sources);
        false
    }

    /// Records that `source` has no entry below `first_index`.
    pub fn handle_trim(&mut self, time: DetectorTime, source: Endpoint, first_index: LogIndex) {
        self.route.record_miss(time, source, first_index);
    }

    /// Frees the credit of the entries through `round` and returns its size.
    pub fn consume_through(&mut self, round: Round, sources: &mut Sources) -> usize {
        let unconsumed_count = self.buffer.get_unconsumed_count();
        let freed_bytes = self.buffer.consume_through(round);
        if freed_bytes > 0 {
            self.credit.record_consumption(unconsumed_count - self.buffer.get_unconsumed_count());
            self.announce_credit(sources);
        }
        freed_bytes
    }

    /// Sends new credit before the next renewal, if there is enough of it; at once if none is left.
    fn announce_credit(&self, sources: &mut Sources) {
        for range in self.ranges.iter().filter(|range| range.has_reply) {
            if self.credit.is_worth_request(range, &self.buffer) {
                let source = sources.get_source(range.source);
                let RangeEnd { byte_count, last_index } = range.granted;
                match range.received_bytes >= byte_count || range.last_index >= last_index {
                    true => source.schedule_request(),
                    false => source.schedule_credit(),
                }
            }
        }
    }
}

fn insert_entries(
    range: &mut Range,
    feed: FeedEntries,
    buffer: &mut LaneBuffer,
    sink: &mut impl EntrySink,
    sources: &mut Sources,
) -> Result<(), FeedError> {
    let (sent_bytes, received_bytes) = (feed.sent_bytes, range.received_bytes);
    if sent_bytes > received_bytes {
        return Err(FeedError::LostMessage { sent_bytes, received_bytes });
    }
    // A source whose lease has expired repeats some entries.
    (range.received_bytes, range.has_reply) = (sent_bytes, true);
    range.is_source_exhausted = feed.is_exhausted;
    for entry in feed.entries {
        let (index, byte_count) = (entry.index, entry.estimate_bytes());
        let useful_bytes = if buffer.insert_entry(entry, sink)? { byte_count } else { 0 };
        sources.record_entries(useful_bytes, byte_count - useful_bytes);
        range.last_index = index;
        range.received_bytes += byte_count as u64;
    }
    Ok(())
}
