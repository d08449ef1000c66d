//! The names of the segment files that hold unconfirmed positions. Such a file is never read. It may be the only
//! copy of correct statements, so it is kept until other segments cover its positions.

use lanecast_protocol::Position;

use crate::coverage::SegmentName;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct QuarantinedSegment {
    pub name: SegmentName,
    pub end_position: Position,
}

impl QuarantinedSegment {
    pub fn parse_name(text: &str) -> Option<QuarantinedSegment> {
        let (name, end) = text.strip_suffix(".unconfirmed")?.rsplit_once('.')?;
        let (name, end_position) = (SegmentName::parse(name)?, Position(end.parse().ok()?));
        Some(QuarantinedSegment { name, end_position })
            .filter(|segment| segment.format_name() == text)
    }

    pub fn format_name(self) -> String {
        format!("{}.{}.unconfirmed", self.name.format_name(), self.end_position.0)
    }
}
