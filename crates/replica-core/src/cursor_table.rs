//! A bounded table of the points from which history can be read.
//!
//! Cursors are dense near the head and sparse in the past: what a reader must skip before its
//! first position is a small fraction of what it reads afterwards.

use std::collections::BTreeMap;

use lanecast_protocol::{LaneId, LogIndex, Position, Round};

use crate::stream::StreamCursor;

/// A new cursor follows this size of entries or this number of rounds, whichever is first.
const CURSOR_INTERVAL_BYTES: u64 = 4 << 20;
const CURSOR_INTERVAL_ROUND_COUNT: u64 = 64;
pub const CURSOR_COUNT_MAX: usize = 256;

/// Each cursor with the size of the entries before it, ascending.
pub type CursorList = Vec<(u64, StreamCursor)>;

pub struct CursorTable {
    cursors: CursorList,
    stream_bytes: u64,
    /// The lanes that are known to have trimmed their logs, with their first retained index.
    first_indexes: BTreeMap<LaneId, LogIndex>,
    /// The last cursor that is known to be trimmed. It is still listed, so that a restart learns that again.
    last_trimmed: Option<(u64, StreamCursor)>,
    /// Whether a change should be stored before the next periodic write.
    is_write_due: bool,
    /// The last cursor at or before this position is never removed for a newer one.
    pub(crate) pinned_position: Option<Position>,
}

impl CursorTable {
    pub fn new(start: StreamCursor) -> CursorTable {
        CursorTable {
            cursors: vec![(0, start)],
            stream_bytes: 0,
            first_indexes: BTreeMap::new(),
            last_trimmed: None,
            is_write_due: false,
            pinned_position: None,
        }
    }

    /// Records that `byte_count` more bytes were applied, through `round`, and stores a cursor if
    /// one is due.
    pub fn record_progress(
        &mut self,
        byte_count: usize,
        round: Round,
        build_cursor: impl FnOnce() -> StreamCursor,
    ) {
        self.stream_bytes += byte_count as u64;
        let is_due = self.cursors.last().is_none_or(|(offset, last)| {
            self.stream_bytes >= offset + CURSOR_INTERVAL_BYTES
                || round.0 >= last.order_point.round.0 + CURSOR_INTERVAL_ROUND_COUNT
        });
        if is_due {
            self.push_cursor(build_cursor());
        }
    }

    /// Stores `cursor`, which must follow all others.
    pub fn push_cursor(&mut self, cursor: StreamCursor) {
        // Offsets must differ, since distances from the head are divisors.
        self.stream_bytes += 1;
        self.cursors.push((self.stream_bytes, cursor));
        if self.is_over_capacity() {
            self.remove_least_useful_cursor();
        }
    }

    pub fn remove_cursors_from(&mut self, round: Round) {
        self.cursors.retain(|(_, cursor)| cursor.order_point.round < round);
        self.last_trimmed.take_if(|(_, cursor)| cursor.order_point.round >= round);
        self.is_write_due = true;
    }

    /// Returns whether cursors were discarded or copied since the last call.
    pub fn take_write_request(&mut self) -> bool {
        std::mem::take(&mut self.is_write_due)
    }

    /// Takes a peer's cursors within the parts of the order that this replica has skipped. Those lie before
    /// the first cursor, and between two cursors whose offsets differ by 1.
    pub fn merge_cursors(&mut self, peer_cursors: &CursorList) {
        let own = std::mem::take(&mut self.cursors);
        let mut added_bytes = 0;
        for (index, (offset, cursor)) in own.iter().enumerate() {
            let first_round = match own[..index].last() {
                None => (self.last_trimmed.as_ref())
                    .map_or(Round(0), |(_, trimmed)| Round(trimmed.order_point.round.0 + 1)),
                Some((earlier_offset, earlier)) if earlier_offset + 1 == *offset => {
                    Round(earlier.order_point.round.0 + 1)
                }
                Some(_) => cursor.order_point.round,
            };
            let mut previous_offset = None;
            for &(peer_offset, ref copy) in peer_cursors {
                if (first_round..cursor.order_point.round).contains(&copy.order_point.round)
                    && !self.is_trimmed(copy)
                {
                    let previous = previous_offset.replace(peer_offset).unwrap_or(peer_offset);
                    added_bytes += peer_offset.saturating_sub(previous).max(1);
                    self.cursors.push((offset + added_bytes - 1, copy.clone()));
                }
            }
            self.cursors.push((offset + added_bytes, cursor.clone()));
        }
        self.stream_bytes += added_bytes;
        self.is_write_due |= added_bytes > 0;
        while self.is_over_capacity() {
            self.remove_least_useful_cursor();
        }
    }

    pub fn list_cursors(&self) -> CursorList {
        self.last_trimmed.iter().chain(&self.cursors).cloned().collect()
    }

    /// Takes what `list_cursors` returned before a restart. The last cursor of this table, at which
    /// the replica starts, stays its last.
    pub fn restore_cursors(&mut self, mut stored: CursorList) {
        let get_round = |(_, cursor): &(u64, StreamCursor)| cursor.order_point.round;
        stored.retain(|cursor| Some(get_round(cursor)) < self.cursors.last().map(get_round));
        let Some(last) = stored.last() else { return };
        let last_round = get_round(last);
        self.stream_bytes = last.0;
        let own = std::mem::replace(&mut self.cursors, stored);
        (own.into_iter().filter(|cursor| get_round(cursor) > last_round))
            .for_each(|(_, cursor)| self.push_cursor(cursor));
    }

    /// Returns the last cursor at or before `position`.
    pub fn find_cursor(&self, position: Position) -> Option<&StreamCursor> {
        let count = self.cursors.partition_point(|entry| entry.1.order_point.position <= position);
        self.cursors[..count].last().map(|(_, cursor)| cursor)
    }

    /// Returns the first cursor after `position`.
    pub fn find_cursor_after(&self, position: Position) -> Option<&StreamCursor> {
        let count = self.cursors.partition_point(|entry| entry.1.order_point.position <= position);
        self.cursors.get(count).map(|(_, cursor)| cursor)
    }

    /// Returns the last cursor at or before `round`.
    pub fn find_cursor_by_round(&self, round: Round) -> Option<&StreamCursor> {
        let count = self.cursors.partition_point(|entry| entry.1.order_point.round <= round);
        self.cursors[..count].last().map(|(_, cursor)| cursor)
    }

    pub fn get_oldest_cursor(&self) -> Option<&StreamCursor> {
        self.cursors.first().map(|(_, cursor)| cursor)
    }

    /// Returns whether a stream from `cursor` is known to need a trimmed entry.
    pub fn is_trimmed(&self, cursor: &StreamCursor) -> bool {
        (self.first_indexes.iter())
            .any(|(lane, &first_index)| cursor.entries[lane.to_index()].index.next() < first_index)
    }

    /// Records that the log of `lane` starts at `first_index`.
    pub fn remove_trimmed_cursors(&mut self, lane: LaneId, first_index: LogIndex) {
        self.first_indexes.insert(lane, first_index);
        let count = self.cursors.partition_point(|(_, cursor)| self.is_trimmed(cursor));
        self.last_trimmed = self.cursors.drain(..count).next_back().or(self.last_trimmed.take());
    }

    fn is_over_capacity(&self) -> bool {
        self.cursors.len() + usize::from(self.last_trimmed.is_some()) > CURSOR_COUNT_MAX
    }

    /// Removes the cursor that leaves the smallest gap relative to its distance from the head. A gap
    /// counts in bytes, which a reader skips, or if that is more, in rounds, by which the lanes trim.
    fn remove_least_useful_cursor(&mut self) {
        let get_offset = |index: usize| self.cursors[index].0;
        let get_round = |index: usize| self.cursors[index].1.order_point.round.0;
        let compute_ratio = |[start, end, head]: [u64; 3]| {
            (u128::from(end.saturating_sub(start)) << 32)
                / u128::from(head.saturating_sub(start).max(1))
        };
        let compute_relative_gap = |&index: &usize| {
            let indexes = [index - 1, index + 1, self.cursors.len() - 1];
            compute_ratio(indexes.map(get_offset)).max(compute_ratio(indexes.map(get_round)))
        };
        let is_pinned = |index: usize| {
            let [start, end] =
                [index, index + 1].map(|index| self.cursors[index].1.order_point.position);
            self.pinned_position.is_some_and(|position| (start..end).contains(&position))
        };
        // The first cursor may be the trimmed start of the order, and the second the oldest usable one.
        let index = (2..self.cursors.len() - 1)
            .filter(|&index| !is_pinned(index))
            .min_by_key(compute_relative_gap);
        self.cursors.remove(index.expect("a full table has inner cursors"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_table(rounds: &[u64]) -> CursorTable {
        let mut table = CursorTable::new(StreamCursor::new(1));
        for &round in rounds {
            let mut cursor = StreamCursor::new(1);
            cursor.order_point.round = Round(round);
            table.push_cursor(cursor);
        }
        table
    }

    #[test]
    fn restored_cursors_precede_the_start() {
        for (own, expected) in
            [(&[][..], &[][..]), (&[5, 20], &[10, 20]), (&[25, 40], &[10, 20, 30, 40])]
        {
            let mut table = build_table(own);
            table.restore_cursors(build_table(&[10, 20, 30]).list_cursors());
            assert_eq!(table.cursors, build_table(expected).cursors);
        }
    }

    #[test]
    fn peers_cursors_fill_only_the_skipped_parts() {
        let mut table = build_table(&[20, 40]);
        table.cursors.remove(0);
        let last = build_table(&[200]).cursors.remove(1).1;
        table.record_progress(9, Round(200), || last);
        for is_first_merge in [true, false] {
            table.merge_cursors(&build_table(&[10, 20, 30, 50, 300]).list_cursors());
            let rounds = table.cursors.iter().map(|(_, cursor)| cursor.order_point.round.0);
            assert_eq!(Vec::from_iter(rounds), [0, 10, 20, 30, 40, 200]);
            assert!(table.cursors.is_sorted_by(|first, second| first.0 < second.0));
            assert_eq!(table.take_write_request(), is_first_merge);
        }
    }

    #[test]
    fn skipped_history_is_a_small_fraction_of_the_distance_to_the_head() {
        let mut table = CursorTable::new(StreamCursor::new(1));
        let head = 20_000;
        for position in 1..=head {
            table.record_progress(CURSOR_INTERVAL_BYTES as usize, Round(0), || {
                let mut cursor = StreamCursor::new(1);
                cursor.order_point.position = Position(position);
                cursor
            });
        }
        assert_eq!(table.cursors.len(), CURSOR_COUNT_MAX);
        for position in 0..=head {
            let start = table.find_cursor(Position(position)).unwrap().order_point.position.0;
            assert!(
                position - start <= (head - position) / 10,
                "position={position} start={start}"
            );
        }
    }

    #[test]
    fn idle_period_keeps_cursors_after_a_burst() {
        let mut table = CursorTable::new(StreamCursor::new(1));
        let (idle_round_count, head) = (100_000, 120_000);
        for round in 1..=head {
            let byte_count = if round <= idle_round_count { 1 } else { 1 << 20 };
            table.record_progress(byte_count, Round(round), || {
                let mut cursor = StreamCursor::new(1);
                cursor.order_point.round = Round(round);
                cursor.order_point.position = Position(round);
                cursor
            });
        }
        for round in 0..idle_round_count {
            let start = table.find_cursor(Position(round)).unwrap().order_point.round.0;
            assert!(round - start <= (head - round) / 5, "no cursor is near round={round}");
        }
    }
}
