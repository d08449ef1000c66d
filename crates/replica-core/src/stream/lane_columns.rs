//! The columns that a consumer takes of each lane.

use lanecast_protocol::{ColumnSelection, LaneId, TailShard};

#[derive(Clone, Copy, Debug)]
pub(crate) struct LaneColumns {
    /// The lanes that it takes whole.
    pub shard: Option<TailShard>,
    pub other_lanes: ColumnSelection,
}

impl LaneColumns {
    pub const ALL: LaneColumns = LaneColumns { shard: None, other_lanes: ColumnSelection::All };

    pub fn get_selection(self, lane: LaneId) -> ColumnSelection {
        let is_whole = self.shard.is_some_and(|shard| shard.contains_lane(lane));
        if is_whole { ColumnSelection::All } else { self.other_lanes }
    }

    pub fn has_whole_lanes(self) -> bool {
        self.shard.is_some() || self.other_lanes == ColumnSelection::All
    }

    /// Returns whether it takes the whole batches of `lane`. A batch without a lane is from the archive,
    /// which has all bytes, and counts as a part of every shard.
    pub fn is_whole(self, lane: Option<LaneId>) -> bool {
        lane.map_or(self.has_whole_lanes(), |lane| self.get_selection(lane) == ColumnSelection::All)
    }
}

impl From<ColumnSelection> for LaneColumns {
    fn from(selection: ColumnSelection) -> LaneColumns {
        LaneColumns { shard: None, other_lanes: selection }
    }
}
