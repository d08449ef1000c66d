//! What the members of each lane have answered to a cursor below their retained logs.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{Endpoint, LaneId, LogIndex, NodeId, Role, Timestamp};

use super::OrderedStream;

/// The time that each member gets to answer, from the first report of a trimmed log or from the start
/// of its silence if that is earlier.
const TRIM_TIMEOUT: Duration = Duration::from_millis(1200);
/// The least time from the first report, since a silence may have been this node's own partition.
const TRIM_TIMEOUT_MIN: Duration = Duration::from_millis(500);

pub(super) struct TrimReports {
    first_indexes: BTreeMap<NodeId, LogIndex>,
    /// The time of the first answer, and what the lane had committed at that time.
    reported_at: Timestamp,
    committed_index: LogIndex,
}

impl OrderedStream {
    /// Takes a `FeedTrimmed` message, and tries the lane's next source.
    pub fn handle_trim(
        &mut self,
        now: Timestamp,
        source: Endpoint,
        lane: LaneId,
        first_index: LogIndex,
    ) {
        // A former member may have no entry at all from its `first_index` on.
        if !self.feeds.handle_trim(source, lane, first_index)
            || source.role != Role::Lane
            || self.feeds.iter_member_silences(lane).all(|(member, _)| member != source.node)
        {
            return;
        }
        let committed_index = self.feeds.get_committed(lane).index;
        let create_reports =
            || TrimReports { first_indexes: BTreeMap::new(), reported_at: now, committed_index };
        let reports = self.trims.entry(lane).or_insert_with(create_reports);
        if reports.committed_index != committed_index {
            *reports = create_reports();
        }
        reports.first_indexes.insert(source.node, first_index);
    }

    /// Returns each lane in which no reachable member has the entries that this stream needs next,
    /// with the first index that one of them has.
    pub fn list_trimmed_lanes(&self, now: Timestamp) -> Vec<(LaneId, LogIndex)> {
        let is_confirmed = |&(&lane, reports): &(&LaneId, &TrimReports)| {
            let wait = now.duration_since(reports.reported_at);
            reports.committed_index == self.feeds.get_committed(lane).index
                && self.feeds.iter_member_silences(lane).all(|(member, silence)| {
                    reports.first_indexes.contains_key(&member)
                        || (wait >= TRIM_TIMEOUT_MIN && wait.max(silence) >= TRIM_TIMEOUT)
                })
        };
        (self.trims.iter().filter(is_confirmed))
            .filter_map(|(&lane, reports)| Some((lane, *reports.first_indexes.values().min()?)))
            .collect()
    }
}
