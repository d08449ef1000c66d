//! Which positions a list of segments covers.
//!
//! A *full* segment has a record for every account, and a *delta* only for those with entries.
//! Segments may overlap, and then agree. A reader uses each until the next one starts. If it ends
//! before that, the positions between are a *gap*.

use std::ops::Range;

use lanecast_protocol::Position;
use serde::{Deserialize, Serialize};

/// Separates the files of one first position and kind, if each may have blocks that the others lack.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum NameVariant {
    /// Was intact when the primary file was damaged, and ended before it.
    Shorter,
    #[default]
    Primary,
    /// A peer's damaged file, which had positions beyond the primary one.
    Longer,
}

impl NameVariant {
    pub const ALL: [NameVariant; 3] =
        [NameVariant::Primary, NameVariant::Shorter, NameVariant::Longer];
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SegmentName {
    pub first_position: Position,
    pub is_full: bool,
    /// Each directory selects its own.
    #[serde(skip)]
    pub variant: NameVariant,
}

impl SegmentName {
    pub fn new(first_position: Position, is_full: bool) -> SegmentName {
        SegmentName { first_position, is_full, variant: NameVariant::Primary }
    }

    pub fn parse(text: &str) -> Option<SegmentName> {
        let first_position = Position(text.split_once('.')?.0.parse().ok()?);
        let is_full = text.ends_with(".full");
        NameVariant::ALL
            .into_iter()
            .map(|variant| SegmentName { first_position, is_full, variant })
            .find(|name| name.format_name() == text)
    }

    pub fn format_name(self) -> String {
        let infix = match self.variant {
            NameVariant::Shorter => ".shorter",
            NameVariant::Primary => "",
            NameVariant::Longer => ".longer",
        };
        let extension = if self.is_full { "full" } else { "delta" };
        format!("{:020}{infix}.{extension}", self.first_position.0)
    }

    /// A full segment precedes a delta with the same first position.
    pub fn get_sort_key(self) -> (Position, bool, NameVariant) {
        (self.first_position, !self.is_full, self.variant)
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

impl StoredSegment {
    pub fn overlaps_positions(&self, positions: &Range<Position>) -> bool {
        self.name.first_position < positions.end && positions.start < self.end_position
    }
}

/// Returns the `file_id` of each of the sorted `segments` that ends before an earlier one does, and so hides
/// the rest of that one from a reader.
pub(crate) fn list_nested_file_ids(segments: &[StoredSegment]) -> Vec<u64> {
    let mut end = Position(0);
    let nested = segments.iter().filter(|segment| {
        end = end.max(segment.end_position);
        segment.end_position < end
    });
    nested.map(|segment| segment.file_id).collect()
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
