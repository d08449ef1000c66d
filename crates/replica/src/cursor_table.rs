//! A bounded table of the points from which history can be read.
//!
//! Cursors are dense near the head and sparse in the past: what a reader must skip before its
//! first position is a small fraction of what it reads afterwards.

use lanecast_protocol::Position;

use crate::stream::StreamCursor;

/// The size of the entries between two new cursors.
const CURSOR_INTERVAL_BYTES: u64 = 4 << 20;
const CURSOR_COUNT_MAX: usize = 256;

pub(crate) struct CursorTable {
    /// Each cursor with the size of the entries before it, ascending. The first is never removed.
    cursors: Vec<(u64, StreamCursor)>,
    stream_bytes: u64,
}

impl CursorTable {
    pub fn new(start: StreamCursor) -> CursorTable {
        CursorTable { cursors: vec![(0, start)], stream_bytes: 0 }
    }

    /// Records that `byte_count` more bytes were applied, and stores a cursor if one is due.
    pub fn record_progress(&mut self, byte_count: usize, build: impl FnOnce() -> StreamCursor) {
        self.stream_bytes += byte_count as u64;
        let (last_offset, _) = self.cursors[self.cursors.len() - 1];
        if self.stream_bytes >= last_offset + CURSOR_INTERVAL_BYTES {
            self.cursors.push((self.stream_bytes, build()));
            if self.cursors.len() > CURSOR_COUNT_MAX {
                self.remove_least_useful_cursor();
            }
        }
    }

    /// Returns the last cursor at or before `position`.
    pub fn find_cursor(&self, position: Position) -> &StreamCursor {
        let count = self.cursors.partition_point(|entry| entry.1.checkpoint.position <= position);
        &self.cursors[count - 1].1
    }

    /// Removes the cursor that leaves the smallest gap relative to its distance from the head.
    fn remove_least_useful_cursor(&mut self) {
        let compute_relative_gap = |&index: &usize| {
            let (start, end) = (self.cursors[index - 1].0, self.cursors[index + 1].0);
            (u128::from(end - start) << 32) / u128::from(self.stream_bytes - start)
        };
        let index = (1..self.cursors.len() - 1).min_by_key(compute_relative_gap);
        self.cursors.remove(index.expect("a full table has inner cursors"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skipped_history_is_a_small_fraction_of_the_distance_to_the_head() {
        let mut table = CursorTable::new(StreamCursor::new(1));
        let head = 20_000;
        for position in 1..=head {
            table.record_progress(CURSOR_INTERVAL_BYTES as usize, || {
                let mut cursor = StreamCursor::new(1);
                cursor.checkpoint.position = Position(position);
                cursor
            });
        }
        assert_eq!(table.cursors.len(), CURSOR_COUNT_MAX);
        for position in 0..=head {
            let start = table.find_cursor(Position(position)).checkpoint.position.0;
            assert!(
                position - start <= (head - position) / 10,
                "position={position} start={start}"
            );
        }
    }
}
