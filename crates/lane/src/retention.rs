//! Decides from the replicas' reports how far this node may trim.
//!
//! An entry may be trimmed once snapshots in two regions cover it. If there is an archive, replicas
//! in two regions must also find the entry there, so an archive that only its writer sees does not
//! count. Each region counts with its most advanced replica, so one that has stopped does not block
//! trimming. A replica that catches up from a snapshot or is briefly behind blocks trimming while
//! it renews its hold, unless the disk is nearly full.
//!
//! With `history = "discard"`, a replica reports a cursor that is already `log_retention_s` before its base
//! snapshot, so that a reader can enter the log for all of that time.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{
    ClusterConfig, HistoryPolicy, LogIndex, NodeId, Role, Round, Timestamp, TrimLimits,
};

const REGION_COUNT_MIN: usize = 2;
/// A hold ends this long after its last renewal, plus the time for a restore, in which a replica renews none.
const HOLD_DURATION: Duration = Duration::from_secs(15);
/// A restore gets this many times the duration of its download, and at most `RESTORE_DURATION_MAX`.
const RESTORE_DURATION_FACTOR: u32 = 8;
const RESTORE_DURATION_MAX: Duration = Duration::from_secs(180);

struct Hold {
    /// The last index of each lane that may be trimmed.
    last_indexes: Vec<LogIndex>,
    /// The first request with these indexes. They stay the same during a download.
    start_time: Timestamp,
    end_time: Timestamp,
}

/// Each list is empty, or has one index per lane.
#[derive(Default)]
struct Report {
    snapshot_indexes: Vec<LogIndex>,
    archived_indexes: Vec<LogIndex>,
}

pub struct Retention {
    history: HistoryPolicy,
    retained_round_count: u64,
    retention_ms: u64,
    lane_count: usize,
    /// For each region with replicas, the latest report of each.
    reports: Vec<BTreeMap<NodeId, Report>>,
    holds: BTreeMap<NodeId, Hold>,
    /// Whether the log must be trimmed soon, so that no hold counts.
    is_space_low: bool,
}

impl Retention {
    pub fn new(config: &ClusterConfig) -> Retention {
        let mut regions = BTreeMap::<_, BTreeMap<_, _>>::new();
        for node in config.nodes.iter().filter(|node| node.roles.contains(&Role::Replica)) {
            regions.entry(&node.region).or_default().insert(node.id, Report::default());
        }
        let retention_us = config.retention.get_log_retention().as_micros();
        let retained_round_count = match config.retention.history {
            HistoryPolicy::Discard => 0,
            _ => config.retention.count_retained_rounds(config.get_round_duration()),
        };
        Retention {
            history: config.retention.history,
            retained_round_count,
            retention_ms: retention_us.div_ceil(1000) as u64,
            lane_count: config.lanes.len(),
            reports: regions.into_values().collect(),
            holds: BTreeMap::new(),
            is_space_low: false,
        }
    }

    /// Counts the replicas of `config` from now on, with the reports and holds that they have made.
    pub fn update_config(&mut self, config: &ClusterConfig) {
        let reports = std::mem::replace(&mut self.reports, Retention::new(config).reports);
        for (replica, report) in reports.into_iter().flatten() {
            self.handle_report(replica, report.snapshot_indexes, report.archived_indexes);
        }
        self.holds.retain(|&replica, _| config.find_node(replica).is_some());
    }

    /// A report replaces the last one of `replica`, which may have lost its snapshots since.
    pub fn handle_report(
        &mut self,
        replica: NodeId,
        mut snapshot_indexes: Vec<LogIndex>,
        mut archived_indexes: Vec<LogIndex>,
    ) {
        let mut regions = self.reports.iter_mut();
        let Some(latest) = regions.find_map(|region| region.get_mut(&replica)) else { return };
        snapshot_indexes.truncate(self.lane_count);
        archived_indexes.truncate(self.lane_count);
        *latest = Report { snapshot_indexes, archived_indexes };
    }

    /// Replaces the hold of `replica`. Empty `last_indexes` release it.
    pub fn handle_hold(
        &mut self,
        now: Timestamp,
        replica: NodeId,
        mut last_indexes: Vec<LogIndex>,
    ) {
        last_indexes.truncate(self.lane_count);
        let previous = self.holds.get(&replica).filter(|hold| hold.last_indexes == last_indexes);
        let start_time = previous.map_or(now, |hold| hold.start_time);
        let restore_duration = RESTORE_DURATION_FACTOR * now.duration_since(start_time);
        let end_time = now + HOLD_DURATION + restore_duration.min(RESTORE_DURATION_MAX);
        self.holds.insert(replica, Hold { last_indexes, start_time, end_time });
    }

    pub fn remove_expired_holds(&mut self, now: Timestamp) {
        self.holds.retain(|_, hold| now < hold.end_time && !hold.last_indexes.is_empty());
    }

    pub fn handle_disk_space(&mut self, is_space_low: bool) {
        if !std::mem::replace(&mut self.is_space_low, is_space_low) && is_space_low {
            for replica in self.holds.keys() {
                tracing::warn!(%replica, "the disk is nearly full; trimming the log that a replica holds");
            }
        }
    }

    /// Returns the limits, unless nothing may ever be trimmed. Every lane must have committed an
    /// order point at or after `low_watermark_round`. `unix_ms` is the wall-clock time.
    pub fn compute_limits(&self, low_watermark_round: Round, unix_ms: u64) -> Option<TrimLimits> {
        if self.history == HistoryPolicy::Keep || self.reports.is_empty() {
            return None;
        }
        let last_indexes = (0..self.lane_count).map(|lane| {
            let holds = self.holds.values().filter(|_| !self.is_space_low);
            let held = holds.filter_map(|hold| hold.last_indexes.get(lane).copied());
            let archived = (self.history == HistoryPolicy::Archive)
                .then(|| self.find_covered_index(|report| report.archived_indexes.get(lane)));
            let covered = self.find_covered_index(|report| report.snapshot_indexes.get(lane));
            held.chain(archived).fold(covered, LogIndex::min)
        });
        // A commit time further ahead is from wrong clocks, and must not keep the log until then.
        let retained_unix_ms =
            unix_ms.saturating_sub(self.retention_ms)..unix_ms.saturating_add(self.retention_ms);
        Some(TrimLimits {
            last_indexes: last_indexes.collect(),
            last_round: low_watermark_round,
            retained_round_count: self.retained_round_count,
            retained_unix_ms,
        })
    }

    /// Returns the highest index that `get_index` finds, or exceeds, in the reports of enough regions.
    fn find_covered_index(&self, get_index: impl Fn(&Report) -> Option<&LogIndex>) -> LogIndex {
        let regions = (self.reports.iter()).map(|region| {
            region.values().filter_map(&get_index).copied().max().unwrap_or_default()
        });
        let mut indexes: Vec<LogIndex> = regions.collect();
        indexes.sort_unstable();
        indexes[indexes.len().saturating_sub(REGION_COUNT_MIN)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Creates the state for one lane, with replicas 0 and 1 in the first region, 2 and 3 in the
    /// second, and so on.
    fn create_retention(history: HistoryPolicy, region_count: u16) -> Retention {
        let build_region =
            |index| [0, 1].map(|offset| (NodeId(2 * index + offset), Report::default())).into();
        Retention {
            history,
            retained_round_count: 0,
            retention_ms: 0,
            lane_count: 1,
            reports: (0..region_count).map(build_region).collect(),
            holds: BTreeMap::new(),
            is_space_low: false,
        }
    }

    fn report_indexes(
        retention: &mut Retention,
        replica: u16,
        snapshot: Option<u64>,
        archived: Option<u64>,
    ) -> Option<u64> {
        let snapshot_indexes = Vec::from_iter(snapshot.map(LogIndex));
        retention.handle_report(
            NodeId(replica),
            snapshot_indexes,
            Vec::from_iter(archived.map(LogIndex)),
        );
        retention.compute_limits(Round(0), 0).map(|limits| limits.last_indexes[0].0)
    }

    #[test]
    fn limit_follows_the_second_region_and_falls_when_a_snapshot_is_lost() {
        let retention = &mut create_retention(HistoryPolicy::Discard, 3);
        assert_eq!(report_indexes(retention, 0, Some(50), None), Some(0));
        assert_eq!(report_indexes(retention, 1, Some(60), None), Some(0));
        assert_eq!(report_indexes(retention, 2, Some(10), None), Some(10));
        assert_eq!(report_indexes(retention, 4, Some(70), None), Some(60));
        assert_eq!(report_indexes(retention, 4, None, None), Some(10));
        assert_eq!(report_indexes(retention, 9, Some(99), None), Some(10));
    }

    #[test]
    fn hold_limits_trimming_until_it_is_released_or_expires() {
        let retention = &mut create_retention(HistoryPolicy::Discard, 1);
        retention.handle_hold(Timestamp(0), NodeId(1), vec![LogIndex(20)]);
        retention.handle_hold(Timestamp(1), NodeId(2), vec![LogIndex(30)]);
        assert_eq!(report_indexes(retention, 0, Some(50), None), Some(20));
        retention.remove_expired_holds(Timestamp(0) + HOLD_DURATION);
        assert_eq!(report_indexes(retention, 0, Some(50), None), Some(30));
        retention.handle_hold(Timestamp(2), NodeId(2), Vec::new());
        assert_eq!(report_indexes(retention, 0, Some(50), None), Some(50));
    }

    #[test]
    fn archive_limits_trimming_to_what_two_regions_find_in_it() {
        let retention = &mut create_retention(HistoryPolicy::Archive, 2);
        assert_eq!(report_indexes(retention, 0, Some(50), Some(80)), Some(0));
        assert_eq!(report_indexes(retention, 2, Some(50), None), Some(0));
        assert_eq!(report_indexes(retention, 3, None, Some(30)), Some(30));
        assert_eq!(report_indexes(retention, 3, None, None), Some(0));
        assert_eq!(report_indexes(retention, 3, None, Some(80)), Some(50));
    }

    #[test]
    fn nothing_is_trimmed_by_default_or_without_replicas() {
        for (history, region_count) in [(HistoryPolicy::Keep, 1), (HistoryPolicy::Discard, 0)] {
            let retention = &mut create_retention(history, region_count);
            assert_eq!(report_indexes(retention, 0, Some(50), Some(50)), None);
        }
    }
}
