//! The cache of recent results.
//!
//! It holds a result only while the replica that sent it still vouches for it. A replica that has
//! diverged halts, and one of a discarded order is stopped, so the cache is emptied when a replica
//! that has contributed to it falls silent or moves backwards, or when two replicas' copies differ.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use lanecast_protocol::{Checked, Endpoint, Position, ResultCode, Timestamp};

/// The most rejections in the window.
const REJECTION_COUNT_MAX: usize = 1 << 18;
/// A replica answers each renewal of the subscription, so this is several missed answers.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(400);

struct Contributor {
    end: Position,
    expiry: Timestamp,
}

/// A rejection in the window, which may be read long after the checksum of its message.
struct Rejection {
    position: Position,
    result: ResultCode,
    checksum: u32,
}

impl Rejection {
    fn new((position, result): (Position, ResultCode)) -> Rejection {
        let checksum = position.0 as u32 ^ (position.0 >> 32) as u32 ^ u32::from(result.0);
        Rejection { position, result, checksum }
    }

    /// # Panics
    /// If this process's memory has changed a field.
    fn read_fields(&self) -> (Position, ResultCode) {
        let fields = (self.position, self.result);
        let is_intact = Rejection::new(fields).checksum == self.checksum;
        assert!(is_intact, "the rejection {fields:?} is corrupt in this process's memory");
        fields
    }
}

#[derive(Default)]
pub(super) struct ResultWindow {
    /// The results from the first position and below the second are known: success, except for `rejections`.
    bounds: Checked<(Position, Position)>,
    rejections: VecDeque<Rejection>,
    contributors: BTreeMap<Endpoint, Contributor>,
}

impl ResultWindow {
    #[inline]
    pub fn get_positions(&self) -> Range<Position> {
        let (start, end) = self.bounds.read_value();
        start..end
    }

    #[inline]
    pub fn find_result(&self, position: Position) -> Option<ResultCode> {
        self.get_positions().contains(&position).then(|| {
            let index = self.rejections.partition_point(|known| known.position < position);
            // If a damaged position misleads the search, it is next to `index`.
            let neighbors = self.rejections.range(index.saturating_sub(1)..).take(2);
            let rejection = neighbors.map(Rejection::read_fields).find(|known| known.0 == position);
            rejection.map_or(ResultCode::SUCCESS, |(_, result)| result)
        })
    }

    /// Empties the window if a contributor is silent. Call it before the window is read at `now`.
    pub fn expire_results(&mut self, now: Timestamp) {
        if self.contributors.values().any(|contributor| now >= contributor.expiry) {
            *self = ResultWindow::default();
        }
    }

    /// Adds the results of `range`, and returns its first position that was not in the window, if
    /// the window now ends with them.
    pub fn add_results(
        &mut self,
        now: Timestamp,
        source: Endpoint,
        range: Range<Position>,
        rejections: &[(Position, ResultCode)],
    ) -> Option<Position> {
        self.expire_results(now);
        if !self.is_matching(&range, rejections) {
            tracing::warn!(replica = %source.node, ?range, "two replicas have different results");
            *self = ResultWindow::default();
            return None;
        }
        let has_moved_backwards =
            self.contributors.get(&source).is_some_and(|known| range.end < known.end);
        if has_moved_backwards || range.start > self.get_positions().end {
            *self = ResultWindow {
                bounds: Checked::new((range.start, range.start)),
                ..Default::default()
            };
        }
        let Range { mut start, end: new_start } = self.get_positions();
        let is_new = range.end > new_start || self.contributors.is_empty();
        if is_new || self.contributors.contains_key(&source) {
            let contributor = Contributor { end: range.end, expiry: now + SILENCE_TIMEOUT };
            self.contributors.insert(source, contributor);
        }
        if !is_new {
            return None;
        }
        let new_rejections = rejections.iter().filter(|rejection| rejection.0 >= new_start);
        self.rejections.extend(new_rejections.copied().map(Rejection::new));
        if let Some(excess_count) = self.rejections.len().checked_sub(REJECTION_COUNT_MAX) {
            self.rejections.drain(..excess_count);
            start = self.rejections[0].read_fields().0;
        }
        self.bounds = Checked::new((start, range.end));
        Some(new_start)
    }

    /// Returns whether the window has the same results for the positions that it shares with `range`.
    fn is_matching(&self, range: &Range<Position>, rejections: &[(Position, ResultCode)]) -> bool {
        let positions = self.get_positions();
        let shared = range.start.max(positions.start)..range.end.min(positions.end);
        let is_shared = |rejection: &(Position, ResultCode)| shared.contains(&rejection.0);
        let first_index = self.rejections.partition_point(|known| known.position < shared.start);
        let known =
            self.rejections.range(first_index..).map(Rejection::read_fields).take_while(is_shared);
        known.eq(rejections.iter().copied().filter(is_shared))
    }
}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;

    use lanecast_protocol::{NodeId, Role};

    use super::*;

    #[test]
    fn rejection_with_a_flipped_bit_changes_no_result() {
        let source = Endpoint { node: NodeId(1), role: Role::Replica };
        let rejections = [1, 3, 4, 9, 12].map(|position| (Position(position), ResultCode(7)));
        for (index, bit_index) in
            (0..rejections.len()).flat_map(|index| (0..5).map(move |bit_index| (index, bit_index)))
        {
            let mut window = ResultWindow::default();
            window.add_results(Timestamp(0), source, Position(0)..Position(16), &rejections);
            let expected =
                Vec::from_iter((0..16).map(|position| window.find_result(Position(position))));
            match bit_index {
                4 => window.rejections[index].result.0 ^= 1,
                _ => window.rejections[index].position.0 ^= 1 << bit_index,
            }
            for (position, expected) in (0..).map(Position).zip(expected) {
                let actual = catch_unwind(|| window.find_result(position)).unwrap_or(expected);
                assert_eq!(
                    actual, expected,
                    "position={position} index={index} bit_index={bit_index}"
                );
            }
        }
    }
}
