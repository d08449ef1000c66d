//! Which positions a list of segments covers.
//!
//! A *full* segment has a record for every account, and a *delta* only for those with entries.
//! Segments may overlap, and then agree. A reader uses each until the next one starts. If it ends
//! before that, the positions between are a *gap*.

use std::ops::Range;

use lanecast_protocol::Position;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SegmentName {
    pub first_position: Position,
    pub is_full: bool,
}

impl SegmentName {
    pub fn parse(text: &str) -> Option<SegmentName> {
        let (number, extension) = text.split_once('.')?;
        let first_position = Position(number.parse().ok()?);
        let name = SegmentName { first_position, is_full: extension == "full" };
        (name.format_name() == text).then_some(name)
    }

    pub fn format_name(self) -> String {
        format!("{:020}.{}", self.first_position.0, if self.is_full { "full" } else { "delta" })
    }

    /// A full segment precedes a delta with the same first position.
    pub fn get_sort_key(self) -> (Position, bool) {
        (self.first_position, !self.is_full)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FileState {
    /// The footer has not been read since the start.
    Unchecked,
    Intact,
    /// A read has failed. Its intact blocks are still used, until other segments replace it.
    Damaged,
}

#[derive(Clone, Copy)]
pub(crate) struct StoredSegment {
    pub name: SegmentName,
    /// From the footer, or without one the first position of the next segment.
    pub end_position: Position,
    pub file_bytes: u64,
    /// Differs for a later file of the same name.
    pub file_id: u64,
    pub state: FileState,
}

/// Positions that segments cover without a gap.
struct CoveredRange {
    positions: Range<Position>,
    /// From this position on, every opening balance can be found.
    balances_start: Option<Position>,
}

#[derive(Default)]
pub(crate) struct Coverage(Vec<CoveredRange>);

impl Coverage {
    /// Returns what the sorted `segments` cover, and removes and returns those that add nothing to it.
    pub fn extract_redundant_segments(
        segments: &mut Vec<StoredSegment>,
    ) -> (Coverage, Vec<StoredSegment>) {
        let mut coverage = Coverage::default();
        let mut redundant =
            Vec::from_iter(segments.extract_if(.., |segment| !coverage.push_segment(segment)));
        redundant.extend(segments.extract_if(.., |segment| {
            segment.state == FileState::Damaged
                && coverage.covers_segment(segment.name, segment.end_position)
        }));
        (coverage, redundant)
    }

    /// Returns whether a segment of `name` that ends at `end_position` would add nothing.
    pub fn covers_segment(&self, name: SegmentName, end_position: Position) -> bool {
        let count = self.0.partition_point(|range| range.positions.start <= name.first_position);
        self.0[..count].last().is_some_and(|range| {
            end_position <= range.positions.end
                && (!name.is_full
                    || range.balances_start.is_some_and(|start| start <= name.first_position))
        })
    }

    /// Returns the gaps within `positions`, in ascending order.
    pub fn list_gaps(&self, positions: Range<Position>) -> Vec<Range<Position>> {
        let starts =
            [positions.start].into_iter().chain(self.0.iter().map(|range| range.positions.end));
        let ends = self.0.iter().map(|range| range.positions.start).chain([positions.end]);
        let gaps =
            starts.zip(ends).map(|(start, end)| start.max(positions.start)..end.min(positions.end));
        gaps.filter(|gap| !gap.is_empty()).collect()
    }

    /// Returns false if `segment` is intact, and the earlier ones cover it.
    fn push_segment(&mut self, segment: &StoredSegment) -> bool {
        let StoredSegment { name, end_position, state, .. } = *segment;
        match state {
            FileState::Damaged => return true,
            FileState::Intact if self.covers_segment(name, end_position) => return false,
            FileState::Intact | FileState::Unchecked => {}
        }
        let previous = self.0.pop_if(|range| range.positions.end >= name.first_position);
        let (start, balances_start) = previous.map_or((name.first_position, None), |range| {
            (range.positions.start, range.balances_start)
        });
        // A gap may follow an unchecked segment.
        let balances_start = (balances_start.or(name.is_full.then_some(name.first_position)))
            .filter(|_| state == FileState::Intact);
        self.0.push(CoveredRange { positions: start..end_position, balances_start });
        true
    }
}
