//! The cache of recent results.
//!
//! It holds a result only while the replica that sent it still vouches for it. A replica that has
//! diverged halts, and one of a discarded order is stopped, so the cache is emptied when a replica
//! that has contributed to it falls silent or moves backwards, or when two replicas' copies differ.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use lanecast_protocol::{Endpoint, Position, ResultCode, Timestamp};

/// The most rejections in the window.
const REJECTION_COUNT_MAX: usize = 1 << 18;
/// A replica answers each renewal of the subscription, so this is several missed answers.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(400);

struct Contributor {
    end: Position,
    expiry: Timestamp,
}

#[derive(Default)]
pub(super) struct ResultWindow {
    /// The results of these positions are known: success, except for `rejections`.
    positions: Range<Position>,
    rejections: VecDeque<(Position, ResultCode)>,
    contributors: BTreeMap<Endpoint, Contributor>,
}

impl ResultWindow {
    pub fn get_positions(&self) -> Range<Position> {
        self.positions.clone()
    }

    #[inline]
    pub fn find_result(&self, position: Position) -> Option<ResultCode> {
        self.positions.contains(&position).then(|| {
            let rejection =
                self.rejections.binary_search_by_key(&position, |rejection| rejection.0);
            rejection.map_or(ResultCode::SUCCESS, |index| self.rejections[index].1)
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
        if has_moved_backwards || range.start > self.positions.end {
            *self = ResultWindow { positions: range.start..range.start, ..Default::default() };
        }
        let is_new = range.end > self.positions.end || self.contributors.is_empty();
        if is_new || self.contributors.contains_key(&source) {
            let contributor = Contributor { end: range.end, expiry: now + SILENCE_TIMEOUT };
            self.contributors.insert(source, contributor);
        }
        if !is_new {
            return None;
        }
        let new_start = std::mem::replace(&mut self.positions.end, range.end);
        self.rejections.extend(rejections.iter().filter(|rejection| rejection.0 >= new_start));
        if let Some(excess_count) = self.rejections.len().checked_sub(REJECTION_COUNT_MAX) {
            self.rejections.drain(..excess_count);
            self.positions.start = self.rejections[0].0;
        }
        Some(new_start)
    }

    /// Returns whether the window has the same results for the positions that it shares with `range`.
    fn is_matching(&self, range: &Range<Position>, rejections: &[(Position, ResultCode)]) -> bool {
        let shared = range.start.max(self.positions.start)..range.end.min(self.positions.end);
        let is_shared = |rejection: &&(Position, ResultCode)| shared.contains(&rejection.0);
        let first_index = self.rejections.partition_point(|rejection| rejection.0 < shared.start);
        let known = self.rejections.range(first_index..).take_while(is_shared);
        known.eq(rejections.iter().filter(is_shared))
    }
}
