//! The in-memory part of one member's log.
//!
//! Invariants: `base.index <= applied_index <= commit_index <= last index`, and
//! `base.index <= synced_index`, so an entry that is not in memory is committed, and on disk or
//! trimmed. Only an installed checkpoint that is not yet synced puts `base` past `synced_index`.

use std::collections::{BTreeSet, VecDeque};

use lanecast_protocol::limits::MARK_HEADER_COUNT_MAX;
use lanecast_protocol::{
    BatchHeader, CommittedTotals, Entry, EntryId, HeaderQueue, LaneCheckpoint, LaneId, LogIndex,
    LogPoint, MarkHeaders, MemberId, NodeId, OrderChecksum, OrderPoint, Round,
};

/// The most entries that stay cached, however small they are.
const CACHED_ENTRY_COUNT_MAX: usize = 4096;

/// How many entries, at one per round, a consumer may lack and still count as live traffic. It covers
/// a replica's switch of source.
const LIVE_ENTRY_COUNT: u64 = 40;

/// The result of reading a log from some index.
#[derive(Debug)]
pub enum LogRead {
    /// Consecutive entries; none if the index is past the end.
    Cached(Vec<Entry>),
    /// The first entry is evicted or historical. The write-ahead log has committed entries through
    /// `last_index`.
    Deferred { last_index: LogIndex },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log {
    /// The last entry that is no longer on disk, or 0.
    trimmed_index: LogIndex,
    /// The entry that precedes `entries`.
    base: LogPoint,
    entries: VecDeque<Entry>,
    cached_bytes: usize,
    last: LogPoint,
    commit_index: LogIndex,
    /// The last entry that `take_next_committed` returned.
    applied_index: LogIndex,
    synced_index: LogIndex,
    /// The headers of all batches after `totals.low_watermark.round`, whether cached or not.
    headers: HeaderQueue,
    totals: CommittedTotals,
    /// The weighted voters in force at `base`, then each later change with its index.
    memberships: VecDeque<(LogIndex, Box<[MemberId]>)>,
}

impl Log {
    pub(super) fn new(initial_members: Box<[MemberId]>) -> Log {
        Log { memberships: [(LogIndex(0), initial_members)].into(), ..Log::default() }
    }

    /// Creates a log that is committed, taken and synced through `checkpoint`, and ends there.
    pub(super) fn from_checkpoint(checkpoint: LaneCheckpoint) -> Log {
        let LaneCheckpoint { lane, point, voters, voters_index, totals, .. } = checkpoint;
        let mut headers = HeaderQueue::default();
        checkpoint.headers.into_iter().for_each(|header| headers.push_header(lane, header, ()));
        headers.set_end_round(point.round);
        Log {
            trimmed_index: point.id.index,
            base: point,
            last: point,
            commit_index: point.id.index,
            applied_index: point.id.index,
            synced_index: point.id.index,
            headers,
            totals,
            memberships: [(voters_index, voters)].into(),
            ..Log::default()
        }
    }

    /// Returns the checkpoint at the last committed entry.
    pub fn build_checkpoint(&self, lane: LaneId) -> LaneCheckpoint {
        let point = self.get_commit_point();
        let (voters_index, voters) = self.get_membership_at(self.commit_index);
        let after_round = self.totals.low_watermark.round;
        let headers = Vec::from_iter(self.iter_headers(after_round, point.round));
        // A restart replays the entries after the previous checkpoint, which restores a damaged header.
        assert_eq!(
            OrderChecksum::from_rounds(after_round, point.round, 1)
                + headers.iter().map(|&header| OrderChecksum::from_batch((lane, header))).sum(),
            self.headers.compute_checksum(after_round, point.round),
            "the headers of lane={lane} after round={after_round} do not match its entries"
        );
        let (voters, totals) = (voters.into(), self.totals.clone());
        LaneCheckpoint { lane, point, voters, voters_index, totals, headers }
    }

    /// Returns the weighted voters in force at the cached `index`, and the index at which they took effect.
    pub fn get_membership_at(&self, index: LogIndex) -> (LogIndex, &[MemberId]) {
        let membership = self.memberships.iter().rfind(|membership| membership.0 <= index);
        let (start_index, voters) = membership.expect("index is cached");
        (*start_index, voters)
    }

    /// Returns the voters of the last membership change, whether or not it is committed.
    pub fn get_voters(&self) -> &[MemberId] {
        get_distinct_voters(self.get_weighted_voters())
    }

    /// Returns [`Log::get_voters`] followed by the common voters of a joint configuration, which so count
    /// twice. A quorum is a majority of this list.
    pub fn get_weighted_voters(&self) -> &[MemberId] {
        self.get_membership_at(self.last.id.index).1
    }

    /// Returns whether the configuration is joint, and `node` is among both its old and its new voters.
    pub fn is_common_voter(&self, node: NodeId) -> bool {
        self.get_weighted_voters().iter().filter(|voter| voter.node == node).count() > 1
    }

    /// Returns the index of the last membership change, or 0.
    pub fn get_change_index(&self) -> LogIndex {
        self.get_membership_at(self.last.id.index).0
    }

    /// Iterates over the voters, and over any that the last change removes if that is uncommitted.
    pub fn iter_possible_voters(&self) -> impl Iterator<Item = MemberId> + Clone {
        let voters = self.get_voters();
        let previous = self.memberships.iter().nth_back(1);
        let previous = previous.filter(|_| self.get_change_index() > self.commit_index);
        let removed = previous
            .into_iter()
            .flat_map(|(_, old_voters)| get_distinct_voters(old_voters))
            .filter(|voter| !voters.contains(voter));
        voters.iter().chain(removed).copied()
    }

    /// Returns the nodes of [`Log::iter_possible_voters`].
    pub fn list_voter_nodes(&self) -> BTreeSet<NodeId> {
        self.iter_possible_voters().map(|voter| voter.node).collect()
    }

    /// Returns the lowest index that is not trimmed from the disk.
    pub fn get_first_index(&self) -> LogIndex {
        self.trimmed_index.next()
    }

    pub(super) fn set_first_index(&mut self, index: LogIndex) {
        self.trimmed_index = LogIndex(index.0 - 1);
    }

    pub fn get_last(&self) -> LogPoint {
        self.last
    }

    pub fn get_commit_index(&self) -> LogIndex {
        self.commit_index
    }

    pub fn get_commit_point(&self) -> LogPoint {
        self.get_point(self.commit_index).expect("commit_index is cached")
    }

    /// Returns the entry before the first cached one.
    pub fn get_base(&self) -> LogPoint {
        self.base
    }

    pub(super) fn get_cached_bytes(&self) -> usize {
        self.cached_bytes
    }

    /// Returns the last entry that `take_next_committed` has returned, or that a checkpoint covers.
    pub fn get_applied_index(&self) -> LogIndex {
        self.applied_index
    }

    pub fn get_synced_index(&self) -> LogIndex {
        self.synced_index
    }

    pub fn get_totals(&self) -> &CommittedTotals {
        &self.totals
    }

    /// Returns the entry at `index` without its content, unless it has been evicted.
    pub fn get_point(&self, index: LogIndex) -> Option<LogPoint> {
        match index.0.checked_sub(self.base.id.index.0)? {
            0 => Some(self.base),
            offset => self.entries.get(offset as usize - 1).map(LogPoint::from),
        }
    }

    /// Returns whether the log is known to hold `id`, and with it the same entries before `id`.
    pub fn contains(&self, id: EntryId) -> bool {
        self.get_point(id.index).is_some_and(|point| point.id == id)
    }

    /// Iterates over the cached entries after `index`.
    pub fn iter_after(&self, index: LogIndex) -> impl DoubleEndedIterator<Item = &Entry> + Clone {
        let offset = index.0.saturating_sub(self.base.id.index.0) as usize;
        self.entries.range(offset.min(self.entries.len())..)
    }

    /// Iterates over the entries that `take_next_committed` has not returned.
    pub fn iter_unapplied(&self) -> impl Iterator<Item = &Entry> {
        self.iter_after(self.applied_index)
    }

    /// Returns whether a consumer that needs `index` next is catching up.
    pub fn is_historical(&self, index: LogIndex) -> bool {
        index.0 + LIVE_ENTRY_COUNT < self.commit_index.min(self.synced_index).0
    }

    /// Returns the number of entries through `commit_index` that this log lacks, or zero if they are only live
    /// traffic.
    pub fn count_backlog_entries(&self, commit_index: LogIndex) -> u64 {
        let missing_count = commit_index.0.saturating_sub(self.last.id.index.0);
        if missing_count > LIVE_ENTRY_COUNT { missing_count } else { 0 }
    }

    /// Returns about the size of the entries through `commit_index` that this log lacks, from that of its last
    /// ones. Returns zero if they are only live traffic.
    pub fn estimate_backlog_bytes(&self, commit_index: LogIndex) -> usize {
        let missing_count = self.count_backlog_entries(commit_index);
        if missing_count == 0 {
            return 0;
        }
        let entries = self.iter_after(LogIndex(0)).rev().take(LIVE_ENTRY_COUNT as usize);
        let byte_count: usize = entries.clone().map(Entry::estimate_bytes).sum();
        (byte_count / entries.count().max(1)).saturating_mul(missing_count as usize)
    }

    /// Returns whether entries have remained uncommitted for longer than any round trip can take.
    pub fn is_commit_stalled(&self) -> bool {
        self.commit_index.0 + LIVE_ENTRY_COUNT < self.last.id.index.0
    }

    /// Reads live entries from `first_index` until they reach `bytes_max`.
    pub fn read_entries(&self, first_index: LogIndex, bytes_max: usize) -> LogRead {
        // If the read ended at `base`, eviction would have advanced `base` by its completion, and
        // the consumer would never stop reading from disk.
        let deferred = LogRead::Deferred { last_index: self.commit_index.min(self.synced_index) };
        if self.is_historical(first_index) {
            return deferred;
        }
        self.read_cache(first_index, bytes_max).map_or(deferred, LogRead::Cached)
    }

    /// Reads from `first_index` until the entries reach `bytes_max`, unless that entry is evicted.
    pub fn read_cache(&self, first_index: LogIndex, bytes_max: usize) -> Option<Vec<Entry>> {
        if first_index <= self.base.id.index {
            return None;
        }
        let mut byte_count = 0;
        let entries = self.iter_after(LogIndex(first_index.0 - 1)).take_while(|entry| {
            byte_count += entry.estimate_bytes();
            byte_count - entry.estimate_bytes() < bytes_max
        });
        Some(entries.cloned().collect())
    }

    /// Returns the first [`MARK_HEADER_COUNT_MAX`] headers of the batches after `after_round` and through
    /// `last_round`, and the checksum that the rounds which they cover had when they were appended.
    /// Requires `after_round >= get_totals().low_watermark.round`.
    pub fn collect_headers(
        &self,
        after_round: Round,
        last_round: Round,
    ) -> (MarkHeaders, OrderChecksum) {
        let headers: MarkHeaders =
            self.iter_headers(after_round, last_round).take(MARK_HEADER_COUNT_MAX).collect();
        let last_header = headers.get(MARK_HEADER_COUNT_MAX - 1);
        let covered_round = last_header.map_or(last_round, |header| header.round);
        (headers, self.headers.compute_checksum(after_round, covered_round))
    }

    pub fn iter_headers(
        &self,
        after_round: Round,
        last_round: Round,
    ) -> impl Iterator<Item = BatchHeader> {
        self.headers.iter_batches(after_round, last_round).map(|(_, header, _)| header)
    }

    /// Returns the number of batches after the low watermark.
    pub fn get_header_count(&self) -> usize {
        self.headers.get_header_count()
    }

    /// Returns the last order point in the log, committed or not.
    pub fn find_last_order_point(&self) -> OrderPoint {
        let mut uncommitted = self.iter_after(self.commit_index).rev();
        let progress = uncommitted.find_map(|entry| entry.progress.as_ref());
        progress.map_or(self.totals.order_point, |progress| progress.order_point)
    }

    /// Replaces the entries from `entry.index` on, which must be uncommitted, with `entry`.
    pub(super) fn put_entry(&mut self, entry: Entry) {
        let (lane, index, previous_id) = (entry.lane, entry.index, entry.get_previous_id());
        assert!(index > self.commit_index, "lane={lane} overwrites committed index={index}");
        assert!(self.contains(previous_id), "lane={lane} index={index} does not chain to the log");
        while let Some(removed) = self.entries.pop_back_if(|last| last.index >= index) {
            self.cached_bytes -= removed.estimate_bytes();
            self.memberships.pop_back_if(|membership| membership.0 == removed.index);
        }
        self.synced_index = self.synced_index.min(previous_id.index);

        let previous_round = self.entries.back().map_or(self.base.round, |last| last.round);
        let Entry { term, round, .. } = entry;
        let count = entry.batch.get_count();
        assert!(
            round > previous_round || (round == previous_round && count == 0),
            "lane={lane} index={index} has round={round} after closed round={previous_round}"
        );
        self.headers.set_end_round(previous_round);
        if count > 0 {
            self.headers.push_header(lane, BatchHeader { term, index, round, count }, ());
        }
        self.headers.set_end_round(round);
        self.memberships.extend(entry.voters.clone().map(|voters| (index, voters)));
        let commit_index = entry.progress.as_ref().map(|progress| progress.commit_index);
        self.last = LogPoint::from(&entry);
        self.cached_bytes += entry.estimate_bytes();
        self.entries.push_back(entry);
        self.advance_commit(commit_index.unwrap_or_default());
    }

    /// Requires that the log through `index` is committed.
    pub(super) fn advance_commit(&mut self, index: LogIndex) {
        if index <= self.commit_index {
            return;
        }
        let mut totals = self.totals.clone();
        let mut term = self.get_point(self.commit_index).expect("commit_index is cached").term;
        for entry in self.iter_after(self.commit_index).take_while(|entry| entry.index <= index) {
            totals.transaction_count += u64::from(entry.batch.get_count());
            totals.term_count += u64::from(std::mem::replace(&mut term, entry.term) != entry.term);
            if !entry.batch.is_empty() {
                totals.last_batch_index = entry.index;
            }
            if let Some(record) = entry.decode_control_record() {
                totals.control.apply_record(record);
            }
            if let Some(progress) = &entry.progress {
                totals.order_point = progress.order_point;
                totals.low_watermark = totals.low_watermark.max(progress.low_watermark);
                totals.id_expiry.merge_changes(&progress.id_expiry);
            }
        }
        assert!(index <= self.last.id.index, "commit index={index} is past the end of the log");
        (self.commit_index, self.totals) = (index, totals);
        self.headers.discard_through(self.totals.low_watermark.round);
    }

    pub(super) fn set_synced_index(&mut self, index: LogIndex) {
        self.synced_index = index;
    }

    /// Returns each committed entry once, in order.
    pub(super) fn take_next_committed(&mut self) -> Option<&Entry> {
        let previous_index = self.applied_index;
        if previous_index == self.commit_index {
            return None;
        }
        self.applied_index = previous_index.next();
        self.iter_after(previous_index).next()
    }

    /// Evicts the committed and synced entries through `index` from a fragment, of which none is ever taken.
    pub(super) fn evict_through(&mut self, index: LogIndex) {
        self.applied_index = self.applied_index.max(index.min(self.commit_index));
        self.evict_entries(0);
    }

    /// Evicts applied and synced entries until at most `bytes_max` are cached.
    pub(super) fn evict_entries(&mut self, bytes_max: usize) {
        let evictable_index = self.applied_index.min(self.synced_index);
        while (self.cached_bytes > bytes_max || self.entries.len() > CACHED_ENTRY_COUNT_MAX)
            && let Some(entry) = self.entries.pop_front_if(|entry| entry.index <= evictable_index)
        {
            self.cached_bytes -= entry.estimate_bytes();
            self.base = LogPoint::from(&entry);
            if entry.voters.is_some() {
                self.memberships.pop_front();
            }
        }
    }
}

/// Returns the prefix of `weighted_voters` that ends before the first repeated voter.
fn get_distinct_voters(weighted_voters: &[MemberId]) -> &[MemberId] {
    let is_repeated = |&index: &usize| weighted_voters[..index].contains(&weighted_voters[index]);
    let end_index = (1..weighted_voters.len()).find(is_repeated);
    &weighted_voters[..end_index.unwrap_or(weighted_voters.len())]
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{Batch, ClientId, LaneId, Term, Transaction};

    use super::*;

    /// Returns a committed log with one transaction in each of the rounds 1 to 3, without the header at `offset`.
    fn build_log_without_header(offset: usize) -> Log {
        let mut log = Log::new(Box::default());
        let batch =
            Batch::from_iter([Transaction { client_id: ClientId(1), id: b"a", payload: b"b" }]);
        for round in (1..=3).map(Round) {
            let previous = log.get_last().id;
            log.put_entry(Entry::new(LaneId(0), Term(1), previous, round, None, batch.clone()));
        }
        log.advance_commit(LogIndex(3));
        let checksum = log.headers.compute_checksum(Round(0), Round(3));
        let mut headers = Vec::from_iter(log.iter_headers(Round(0), Round(3)));
        headers.remove(offset);
        log.headers = HeaderQueue::default();
        let batches = headers.into_iter().map(|header| (LaneId(0), header, ()));
        log.headers.append_rounds(batches, Round(3), checksum);
        log
    }

    #[test]
    fn checksum_includes_a_batch_whose_header_is_lost() {
        let build_header = |index| BatchHeader {
            term: Term(1),
            index: LogIndex(index),
            round: Round(index),
            count: 1,
        };
        let expected = OrderChecksum::from_rounds(Round(0), Round(3), 1)
            + (1..=3)
                .map(|index| OrderChecksum::from_batch((LaneId(0), build_header(index))))
                .sum();
        for offset in 0..3 {
            let (headers, checksum) =
                build_log_without_header(offset).collect_headers(Round(0), Round(3));
            assert_eq!((headers.len(), checksum), (2, expected));
        }
    }

    #[test]
    fn log_that_has_lost_a_header_builds_no_checkpoint() {
        let log = build_log_without_header(1);
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            log.build_checkpoint(LaneId(0))
        }));
        assert!(result.is_err(), "{result:?}");
    }

    #[test]
    fn disk_read_extends_into_the_cache_but_not_past_committed_and_synced_entries() {
        let mut log = Log::new(Box::default());
        for round in (1..=10).map(Round) {
            let previous = log.get_last().id;
            log.put_entry(Entry::new(LaneId(0), Term(1), previous, round, None, Batch::default()));
        }
        log.set_synced_index(LogIndex(8));
        log.advance_commit(LogIndex(2));
        while log.take_next_committed().is_some() {}
        log.evict_entries(0);
        for (commit_index, expected) in [(6, 6), (10, 8)] {
            log.advance_commit(LogIndex(commit_index));
            let read = log.read_entries(LogIndex(1), usize::MAX);
            assert!(
                matches!(read, LogRead::Deferred { last_index } if last_index.0 == expected),
                "{read:?}"
            );
        }
    }
}
