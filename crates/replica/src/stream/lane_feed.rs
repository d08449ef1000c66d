//! One lane's subscription: its source, its epoch and its credit.
//!
//! Invariants:
//! - Epochs rise across all sources and probes, so a message of an earlier one is never accepted.
//! - A new epoch discards the uncommitted tail, so a diverged tail cannot keep the credit.
//! - The lane that blocks the merge has no committed entry beyond the complete rounds. Once those
//!   are consumed it has its whole credit again, so credit cannot deadlock the merge.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{Entry, EntryId, FeedCursor, FeedEntries, LaneId, NodeId, Round};

use super::BatchMerger;
use super::lag_detector::{LagDetector, LaneProgress};
use super::lane_buffer::{FeedError, LaneBuffer};
use super::source::{DetectorTime, Source};

/// The interval between probes of a nearer member.
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// The consecutive successful probes after which a lane returns to a nearer member.
const PROBE_SUCCESS_COUNT_MIN: u32 = 2;
/// A source that answers this soon after it timed out was only slow, and is used again at once.
const QUICK_RETURN_WINDOW: Duration = Duration::from_millis(100);

/// The limits on one lane's entries.
#[derive(Clone, Copy)]
pub(super) struct Credit {
    /// Entries that are requested or held.
    pub total_bytes: usize,
    /// Entries that are requested and have not arrived, which may wait in the source's send queue.
    pub in_flight_bytes: usize,
}

/// The lane nodes of a stream.
pub(super) struct Sources(pub BTreeMap<NodeId, Source>);

impl Sources {
    fn get_source(&mut self, node: NodeId) -> &mut Source {
        self.0.get_mut(&node).expect("every lane member is a source")
    }
}

/// A request for the lane's frontier entry alone. Only a current member can answer it in time.
struct Probe {
    epoch: u32,
    frontier: EntryId,
    deadline: DetectorTime,
}

/// The search for a nearer member that is current again.
#[derive(Default)]
struct ReturnSearch {
    candidate_rank: usize,
    probe: Option<Probe>,
    success_count: u32,
    next_probe_at: DetectorTime,
}

pub(super) struct LaneFeed {
    lane: LaneId,
    pub buffer: LaneBuffer,
    credit: Credit,
    /// The lane's members, nearest first, and the index of the one in use.
    members: Vec<NodeId>,
    source_rank: usize,
    epoch: u32,
    highest_epoch: u32,
    received_bytes: u64,
    /// The credit limit in the last request.
    granted_end_bytes: u64,
    /// What was committed at the last feed error.
    committed_at_error: Option<EntryId>,
    lag_detector: LagDetector,
    return_search: ReturnSearch,
    /// The rank of the previous source if that timed out, and the end of its `QUICK_RETURN_WINDOW`.
    silent_source: Option<(usize, DetectorTime)>,
}

impl LaneFeed {
    pub fn new(
        lane: LaneId,
        buffer: LaneBuffer,
        members: Vec<NodeId>,
        credit: Credit,
        round_duration: Duration,
        sources: &mut Sources,
    ) -> LaneFeed {
        sources.get_source(members[0]).schedule_request();
        LaneFeed {
            lane,
            buffer,
            credit,
            members,
            source_rank: 0,
            epoch: 1,
            highest_epoch: 1,
            received_bytes: 0,
            granted_end_bytes: 0,
            committed_at_error: None,
            lag_detector: LagDetector::new(round_duration),
            return_search: ReturnSearch::default(),
            silent_source: None,
        }
    }

    pub fn get_member_count(&self) -> usize {
        self.members.len()
    }

    pub fn get_source_node(&self) -> NodeId {
        self.members[self.source_rank]
    }

    /// Returns this lane's cursor for a request to `node`, if it has one there.
    pub fn build_cursor(&mut self, node: NodeId) -> Option<FeedCursor> {
        if node == self.get_source_node() {
            self.granted_end_bytes = self.compute_credit_end();
            return Some(FeedCursor {
                lane: self.lane,
                epoch: self.epoch,
                next_index: self.buffer.get_committed().index.next(),
                received_bytes: self.received_bytes,
                credit_end_bytes: self.granted_end_bytes,
            });
        }
        let probe = self.return_search.probe.as_ref()?;
        (node == self.members[self.return_search.candidate_rank]).then_some(FeedCursor {
            lane: self.lane,
            epoch: probe.epoch,
            next_index: probe.frontier.index,
            received_bytes: 0,
            credit_end_bytes: 1,
        })
    }

    pub fn handle_feed(
        &mut self,
        time: DetectorTime,
        feed: FeedEntries,
        merger: &mut BatchMerger,
        sources: &mut Sources,
    ) {
        if feed.epoch != self.epoch {
            return self.handle_probe_reply(time, &feed, sources);
        }
        let commit = feed.commit;
        let result = self.insert_entries(feed);
        self.buffer.commit_through(commit, merger);
        self.buffer.commit_pending_frontiers(merger);
        if let Err(error) = result {
            let source = self.get_source_node();
            tracing::debug!(lane = %self.lane, %source, %error, "feed restarted");
            self.start_epoch();
            // After a repeated error the retry waits for the next request, so it cannot spin.
            let committed = self.buffer.get_committed();
            if self.committed_at_error.replace(committed) != Some(committed) {
                sources.get_source(source).schedule_request();
            }
        }
        self.announce_credit(sources);
    }

    /// Frees the credit of the entries through `round` and returns its size.
    pub fn consume_through(&mut self, round: Round, sources: &mut Sources) -> usize {
        let freed_bytes = self.buffer.consume_through(round);
        self.announce_credit(sources);
        freed_bytes
    }

    fn get_progress(&self) -> LaneProgress {
        LaneProgress {
            committed: self.buffer.get_committed().index,
            frontier: self.buffer.get_frontier().index,
        }
    }

    /// Returns how far the lane is behind its committed frontier.
    pub fn estimate_lag(&self) -> Duration {
        self.lag_detector.estimate_gap(self.get_progress())
    }

    /// Leaves a source that lags, and probes nearer members.
    pub fn poll_timers(
        &mut self,
        time: DetectorTime,
        is_consumer_behind: bool,
        shared_lag: Duration,
        sources: &mut Sources,
    ) {
        if let Some((rank, window_end)) = self.silent_source
            && time < window_end
            && !sources.get_source(self.members[rank]).is_suspected(time)
        {
            self.switch_source(time, rank, "source_answered", sources);
        }
        let progress = self.get_progress();
        let tolerance = sources.get_source(self.get_source_node()).get_lag_tolerance();
        if is_consumer_behind || self.buffer.get_unconsumed_bytes() >= self.credit.total_bytes / 2 {
            // The consumer or another lane limits the rate, not the source.
            self.lag_detector.reset_window();
        } else if self.lag_detector.poll_lag(time, progress, tolerance, shared_lag) {
            self.fail_over(time, "source_lagging", sources);
        }
        if self.source_rank > 0 {
            self.poll_probe(time, sources);
        }
    }

    /// Leaves the source, which has timed out.
    pub fn handle_timeout(&mut self, time: DetectorTime, sources: &mut Sources) {
        let rank = self.source_rank;
        self.fail_over(time, "source_silent", sources);
        self.silent_source =
            (rank < self.source_rank).then_some((rank, time + QUICK_RETURN_WINDOW));
    }

    /// Switches to the next member by distance that is not suspected, or else to the next one.
    pub fn fail_over(&mut self, time: DetectorTime, reason: &str, sources: &mut Sources) {
        let member_count = self.members.len();
        let rank = (1..member_count)
            .map(|offset| (self.source_rank + offset) % member_count)
            .find(|&rank| !sources.get_source(self.members[rank]).is_suspected(time))
            .unwrap_or((self.source_rank + 1) % member_count);
        self.switch_source(time, rank, reason, sources);
    }

    fn switch_source(
        &mut self,
        time: DetectorTime,
        rank: usize,
        reason: &str,
        sources: &mut Sources,
    ) {
        let (previous_source, source) = (self.get_source_node(), self.members[rank]);
        tracing::debug!(lane = %self.lane, %previous_source, %source, reason, "source switched");
        sources.get_source(previous_source).schedule_request();
        sources.get_source(source).schedule_request();
        (self.source_rank, self.silent_source) = (rank, None);
        self.start_epoch();
        self.lag_detector.reset_window();
        self.return_search =
            ReturnSearch { next_probe_at: time + PROBE_INTERVAL, ..Default::default() };
    }

    fn start_epoch(&mut self) {
        self.highest_epoch += 1;
        self.epoch = self.highest_epoch;
        self.received_bytes = 0;
        self.buffer.truncate_tail(self.buffer.get_committed().index);
        self.granted_end_bytes = self.compute_credit_end();
    }

    fn compute_credit_end(&self) -> u64 {
        let free_bytes = self.credit.total_bytes.saturating_sub(self.buffer.get_held_bytes());
        self.received_bytes + free_bytes.min(self.credit.in_flight_bytes) as u64
    }

    /// Sends new credit before the next renewal once it is half of what may be in flight.
    fn announce_credit(&self, sources: &mut Sources) {
        let new_credit_bytes = self.compute_credit_end().saturating_sub(self.granted_end_bytes);
        if new_credit_bytes >= self.credit.in_flight_bytes as u64 / 2 {
            sources.get_source(self.get_source_node()).schedule_request();
        }
    }

    fn insert_entries(&mut self, feed: FeedEntries) -> Result<(), FeedError> {
        let (sent_bytes, received_bytes) = (feed.sent_bytes, self.received_bytes);
        if sent_bytes != received_bytes {
            return Err(FeedError::LostMessage { sent_bytes, received_bytes });
        }
        for entry in feed.entries {
            self.received_bytes += entry.estimate_bytes() as u64;
            self.buffer.insert_entry(entry)?;
        }
        Ok(())
    }

    fn poll_probe(&mut self, time: DetectorTime, sources: &mut Sources) {
        let search = &mut self.return_search;
        if search.probe.take_if(|probe| time >= probe.deadline).is_some() {
            search.success_count = 0;
            search.candidate_rank = (search.candidate_rank + 1) % self.source_rank;
        }
        let frontier = self.buffer.get_frontier();
        if search.probe.is_none() && time >= search.next_probe_at && frontier.index.0 > 0 {
            let candidate = sources.get_source(self.members[search.candidate_rank]);
            candidate.schedule_request();
            self.highest_epoch += 1;
            let deadline = time + candidate.get_lag_tolerance();
            search.probe = Some(Probe { epoch: self.highest_epoch, frontier, deadline });
            search.next_probe_at = time + PROBE_INTERVAL;
        }
    }

    fn handle_probe_reply(
        &mut self,
        time: DetectorTime,
        feed: &FeedEntries,
        sources: &mut Sources,
    ) {
        let search = &mut self.return_search;
        let is_answered = |probe: &mut Probe| {
            probe.epoch == feed.epoch
                && feed.entries.first().map(Entry::compute_id) == Some(probe.frontier)
        };
        if search.probe.take_if(is_answered).is_some() {
            search.success_count += 1;
            if search.success_count >= PROBE_SUCCESS_COUNT_MIN {
                let rank = search.candidate_rank;
                self.switch_source(time, rank, "nearer_source_current", sources);
            }
        }
    }
}
