//! Fetches one lane: its ranges, their credit, and the entries that arrive in them.
//!
//! Invariants:
//! - A lane has one range, and a second during a trial. Entries are chained, so the first copy counts.
//! - A new range has credit for the uncommitted entries again, so replaced entries cannot exhaust it.
//! - The lane that blocks the merge has no committed entry beyond the complete rounds. Once those
//!   are consumed it has its whole credit again, so credit cannot deadlock the merge.

mod assignment;

use lanecast_protocol::{
    Endpoint, Entry, EntryId, FeedCursor, FeedEntries, FeedHolding, FeedPriority, LaneId, LogIndex,
    NodeId, PROBE_RANGE_ID, Round,
};

use super::credit::{Credit, RangeEnd};
use super::lane_buffer::{EntrySink, FeedError, LaneBuffer};
use super::range::{FAR_ENTRY_COUNT, Range};
use super::route::Route;
use super::source::{DetectorTime, Sources, is_forwarder};
use assignment::Trial;

pub(super) struct LaneFeed {
    lane: LaneId,
    pub buffer: LaneBuffer,
    pub credit: Credit,
    pub route: Route,
    range: Range,
    trial: Option<Trial>,
    /// The sources whose next request asks what they hold of this lane.
    probed_sources: Vec<Endpoint>,
    /// Since when those have been asked for overdue entries.
    search_start: Option<DetectorTime>,
    /// What was committed at the last feed error.
    committed_at_error: Option<EntryId>,
    /// The last committed index, and since when the lane has waited for the next one.
    progress: (LogIndex, DetectorTime),
    pub has_backlog: bool,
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
            range: Range::new(route.select_initial_source(time), &buffer, sources),
            trial: None,
            probed_sources: Vec::new(),
            progress: (buffer.get_committed().index, time),
            buffer,
            credit,
            route,
            search_start: None,
            committed_at_error: None,
            has_backlog: false,
        }
    }

    pub fn iter_members(&self) -> impl Iterator<Item = Endpoint> {
        self.route.iter_sources().filter(|&source| !is_forwarder(source))
    }

    pub fn iter_sources(&self) -> impl Iterator<Item = Endpoint> {
        self.iter_ranges().map(|range| range.source)
    }

    fn iter_ranges(&self) -> impl Iterator<Item = &Range> {
        [&self.range].into_iter().chain(self.trial.as_ref().map(|trial| &trial.range))
    }

    /// Takes the route of a new revision. Unless a source in use has left the cluster, it stays until
    /// a preferred one is on time.
    pub fn update_route(&mut self, route: &[Endpoint], node: NodeId, sources: &mut Sources) {
        if !self.route.iter_sources().eq(route.iter().copied()) {
            self.route = Route::new(route, node);
        }
        let is_known = |source| sources.by_endpoint.contains_key(&source);
        self.probed_sources.clear();
        self.trial.take_if(|trial| !is_known(trial.range.source));
        if !is_known(self.range.source) || !self.range.successor.is_none_or(is_known) {
            (self.range, self.trial) = (Range::new(route[0], &self.buffer, sources), None);
        }
    }

    /// Returns this lane's cursors for a request to `source`: that of its range there, and its probe.
    pub fn build_cursors(&mut self, source: Endpoint, is_history: bool) -> [Option<FeedCursor>; 2] {
        let probe = FeedCursor {
            lane: self.lane,
            priority: match is_forwarder(self.route.get_first_source()) {
                _ if is_history => FeedPriority::History,
                true => FeedPriority::Fallback,
                false => FeedPriority::Root,
            },
            columns: self.buffer.get_columns(),
            range_id: PROBE_RANGE_ID,
            received_bytes: 0,
            credit_end_bytes: 0,
            last_index: LogIndex(0),
            committed: self.buffer.get_committed(),
            frontier: self.buffer.get_frontier(),
        };
        let range = find_range(&mut self.range, &mut self.trial, |range| range.source == source);
        let cursor = range.map(|range| {
            range.granted = self.credit.compute_end(range, &self.buffer);
            FeedCursor {
                range_id: range.range_id,
                received_bytes: range.received_bytes,
                credit_end_bytes: range.granted.byte_count,
                last_index: range.granted.last_index,
                ..probe
            }
        });
        [cursor, self.probed_sources.contains(&source).then_some(probe)]
    }

    /// Takes the answer of `source` to a probe. Returns whether `assign_ranges` is due at once.
    pub fn handle_holding(
        &mut self,
        time: DetectorTime,
        source: Endpoint,
        holding: FeedHolding,
    ) -> bool {
        self.route.record_holding(time, source, holding);
        source != self.range.source
    }

    /// Returns whether `assign_ranges` is due at once.
    pub fn handle_feed(
        &mut self,
        time: DetectorTime,
        feed: FeedEntries,
        sink: &mut impl EntrySink,
        sources: &mut Sources,
    ) -> bool {
        let range =
            find_range(&mut self.range, &mut self.trial, |range| range.range_id == feed.range_id);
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
            self.move_range(time, successor, sources);
        }
        self.announce_credit(sources);
        false
    }

    /// Records that `source` has no entry below `first_index`.
    pub fn handle_trim(
        &mut self,
        time: DetectorTime,
        source: Endpoint,
        first_index: LogIndex,
        sources: &mut Sources,
    ) {
        self.route.record_miss(time, source, first_index);
        // The source has the next entry, so its cursor is behind the lane, as after a delayed request. Only a
        // new range moves it.
        if first_index <= self.buffer.get_committed().index.next()
            && let Some(range) =
                find_range(&mut self.range, &mut self.trial, |range| range.source == source)
        {
            range.restart(&self.buffer, sources);
            sources.get_source(source).schedule_request();
        }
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
        for range in self.iter_ranges().filter(|range| range.has_reply) {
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

fn find_range<'a>(
    range: &'a mut Range,
    trial: &'a mut Option<Trial>,
    is_match: impl Fn(&Range) -> bool,
) -> Option<&'a mut Range> {
    let mut ranges = [range].into_iter().chain(trial.as_mut().map(|trial| &mut trial.range));
    ranges.find(|range| is_match(range))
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
    for entry in feed.entries {
        let (index, byte_count) = (entry.index, entry.estimate_bytes());
        let useful_bytes = if buffer.insert_entry(entry, sink)? { byte_count } else { 0 };
        sources.record_entries(useful_bytes, byte_count - useful_bytes);
        range.last_index = index;
        range.received_bytes += byte_count as u64;
    }
    Ok(())
}
