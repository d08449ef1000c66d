//! The names of the segment files that may hold unconfirmed positions. No statement is read from such a file. It may
//! be the only copy of correct statements, so it is kept until other segments cover its positions.

use lanecast_protocol::Position;

use crate::coverage::SegmentName;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct QuarantinedSegment {
    pub name: SegmentName,
    pub end_position: Position,
    /// Whether a read error has prevented the file's truncation at `end_position`. Its earlier positions are valid.
    pub is_rejected: bool,
}

impl QuarantinedSegment {
    pub fn parse_name(text: &str) -> Option<QuarantinedSegment> {
        let (stem, extension) = text.rsplit_once('.')?;
        let (name, end) = stem.rsplit_once('.')?;
        let (name, end_position) = (SegmentName::parse(name)?, Position(end.parse().ok()?));
        Some(QuarantinedSegment { name, end_position, is_rejected: extension == "rejected" })
            .filter(|segment| segment.format_name() == text)
    }

    pub fn format_name(self) -> String {
        let extension = if self.is_rejected { "rejected" } else { "unconfirmed" };
        format!("{}.{}.{extension}", self.name.format_name(), self.end_position.0)
    }
}
