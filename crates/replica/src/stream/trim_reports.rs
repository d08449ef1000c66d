//! What the members of each lane have answered to a cursor below their retained logs.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{LaneId, LogIndex, NodeId, Timestamp};

use super::OrderedStream;

/// After one member has reported a trimmed log, the time that the silent ones get to answer.
const TRIM_TIMEOUT: Duration = Duration::from_millis(1200);

pub(super) struct TrimReports {
    first_indexes: BTreeMap<NodeId, LogIndex>,
    /// The time of the first answer, and what the lane had committed at that time.
    reported_at: Timestamp,
    committed_index: LogIndex,
}

impl OrderedStream {
    /// Takes a `FeedTrimmed` message from the member `node`, and tries the lane's next member.
    pub fn handle_trim(
        &mut self,
        now: Timestamp,
        node: NodeId,
        lane: LaneId,
        first_index: LogIndex,
    ) {
        let Some(feed) = self.lanes.get_mut(lane.to_index()) else { return };
        let Some(source) = self.sources.0.get_mut(&node) else { return };
        let (time, committed_index) =
            (self.detector_clock.get_time(), feed.buffer.get_committed().index);
        source.record_message(time);
        if first_index <= committed_index.next() {
            return;
        }
        let create_reports =
            || TrimReports { first_indexes: BTreeMap::new(), reported_at: now, committed_index };
        let reports = self.trims.entry(lane).or_insert_with(create_reports);
        if reports.committed_index != committed_index {
            *reports = create_reports();
        }
        if reports.first_indexes.insert(node, first_index).is_none()
            && feed.get_source_node() == node
        {
            feed.fail_over(time, "source_trimmed", &mut self.sources);
        }
    }

    /// Returns each lane in which no reachable member has the entries that this stream needs next,
    /// with the first index that one of them has.
    pub fn list_trimmed_lanes(&self, now: Timestamp) -> Vec<(LaneId, LogIndex)> {
        let is_confirmed = |&(lane, reports): &(&LaneId, &TrimReports)| {
            let feed = &self.lanes[lane.to_index()];
            reports.committed_index == feed.buffer.get_committed().index
                && (reports.first_indexes.len() >= feed.get_member_count()
                    || now >= reports.reported_at + TRIM_TIMEOUT)
        };
        (self.trims.iter().filter(is_confirmed))
            .filter_map(|(&lane, reports)| Some((lane, *reports.first_indexes.values().min()?)))
            .collect()
    }
}
