//! Tells the lane nodes how far they may trim their logs: reports of snapshots and the archive, and
//! holds while this replica catches up.

use std::time::Duration;

use lanecast_protocol::{
    ClusterConfig, Endpoint, EntryId, HistoryPolicy, LaneMessage, LogIndex, NodeConfig, Outbox,
    Role, StateMachine, Timestamp,
};

use super::Replica;
use crate::archiver::Archiver;

pub(super) const REPORT_INTERVAL: Duration = Duration::from_secs(1);
pub(super) const HOLD_INTERVAL: Duration = Duration::from_millis(100);
/// A replica that is this far behind holds the lanes' logs, so that a short `log_retention_s` does not
/// turn a change of source into a snapshot transfer.
const BRIEF_LAG: std::ops::Range<Duration> = Duration::from_millis(150)..Duration::from_secs(2);

pub(super) struct ReportSchedule {
    is_reporter: bool,
    pub next_report: Timestamp,
    /// The time of the next renewal, while the lanes hold their logs for this replica.
    next_hold: Option<Timestamp>,
}

impl ReportSchedule {
    pub fn new(config: &ClusterConfig, node: &NodeConfig) -> ReportSchedule {
        ReportSchedule {
            is_reporter: config.is_retention_reporter(node),
            next_report: Timestamp(0),
            next_hold: None,
        }
    }
}

impl<S: StateMachine> Replica<S> {
    /// Follows a change of `config`.
    pub(super) fn update_reporter(&mut self, outbox: &mut Outbox) {
        let is_reporter = self.config.is_retention_reporter(&self.node);
        if !is_reporter {
            self.withdraw_report(outbox);
        }
        self.snapshots.reports.is_reporter = is_reporter;
    }

    pub(super) fn withdraw_report(&self, outbox: &mut Outbox) {
        if self.snapshots.reports.is_reporter
            && self.config.retention.history != HistoryPolicy::Keep
        {
            let (snapshot_indexes, archived_indexes) = Default::default();
            self.send_to_lanes(
                &LaneMessage::RetentionReport { snapshot_indexes, archived_indexes },
                outbox,
            );
        }
    }

    pub(super) fn report_retention(&mut self, now: Timestamp, outbox: &mut Outbox) {
        let list_indexes = |entries: &[EntryId]| {
            Vec::<LogIndex>::from_iter(entries.iter().map(|entry| entry.index))
        };
        // The archive's writer needs the replies, so it sends empty reports if it is no reporter.
        let is_reporter = self.snapshots.reports.is_reporter;
        let is_writer = self.archiver.as_ref().is_some_and(Archiver::is_writing);
        if (is_reporter || is_writer) && now >= self.snapshots.reports.next_report {
            let interval = REPORT_INTERVAL.min(self.config.retention.get_snapshot_interval());
            self.snapshots.reports.next_report = now + interval;
            let entries = match self.config.retention.history {
                HistoryPolicy::Discard => (self.base_snapshot.base)
                    .and_then(|base| self.find_trim_cursor(base))
                    .map(|cursor| &cursor.entries),
                _ => (self.snapshots.producer.catalog.find_latest_complete())
                    .map(|manifest| &manifest.entries),
            };
            // The snapshots of another state machine cannot restore the cluster's results.
            let entries = entries
                .filter(|_| is_reporter && self.is_primary && !self.comparator.is_suspended());
            let snapshot_indexes = entries.map(|entries| list_indexes(entries)).unwrap_or_default();
            let report = LaneMessage::RetentionReport {
                snapshot_indexes,
                archived_indexes: self
                    .archiver
                    .iter()
                    .filter(|archiver| is_reporter && !archiver.has_differing_peers())
                    .flat_map(Archiver::list_trimmable_indexes)
                    .collect(),
            };
            self.send_to_lanes(&report, outbox);
        }
        let lag = self.measure_lag().get_duration();
        let is_briefly_behind = BRIEF_LAG.contains(&lag)
            && self.config.retention.get_log_retention() < 2 * BRIEF_LAG.end;
        let replaying_archiver =
            self.archiver.as_ref().filter(|archiver| archiver.replay.is_some());
        let is_holding = self.snapshots.fetcher.is_holding_logs(now)
            || replaying_archiver
                .map_or(is_briefly_behind, |archiver| archiver.get_failure().is_none());
        if self.snapshots.reports.next_hold.map_or(is_holding, |time| now >= time) {
            self.snapshots.reports.next_hold = is_holding.then_some(now + HOLD_INTERVAL);
            let last_indexes = match self.snapshots.fetcher.get_selected() {
                _ if !is_holding => Vec::new(),
                Some(manifest) => list_indexes(&manifest.entries),
                None if replaying_archiver.is_some() => self.list_archived_indexes(),
                None => list_indexes(&self.stream.build_cursor().entries),
            };
            self.send_to_lanes(&LaneMessage::RetentionHold { last_indexes }, outbox);
        }
    }

    fn send_to_lanes(&self, message: &LaneMessage, outbox: &mut Outbox) {
        for node in self.config.nodes.iter().filter(|node| node.roles.contains(&Role::Lane)) {
            outbox.send_message(Endpoint { node: node.id, role: Role::Lane }, message.clone());
        }
    }
}
