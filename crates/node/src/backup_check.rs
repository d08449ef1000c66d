//! Keeps a lane node from a cold backup out of the cluster until the restored lanes are certain to continue
//! all that its directory knows: its committed entries, its terms, and the rounds of its positions.
//!
//! `lanecast restore` often sees only one directory, and cannot tell whether it has run after the backup.
//!
//! Each restored member has a durable *election bound*, and helps to elect no log below it. A node passes
//! once, in every lane of the cluster, each possible majority has a member whose bound covers what the node
//! knows. Until then it raises its own bounds to those of its peers, so that a majority of one backup passes
//! without the other members.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use lanecast_lane::LaneHost;
use lanecast_node_storage::{LogBound, RestoredLogs, StorageError};
use lanecast_protocol::{
    ClusterConfig, Endpoint, Input, LaneId, LaneMessage, NodeId, NodeMessage, Outbox, Role,
    Timestamp, VoterStatus,
};

use self::report::{LogState, MemberReport, NodeReport, decode_report, encode_report};

mod report;
#[cfg(test)]
mod tests;

const REQUEST_INTERVAL: Duration = Duration::from_millis(50);
/// The lanes of a peer that has stopped answering may have continued since its last report.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// In ascending order of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    Covered,
    /// It depends on members that have not answered.
    Undecided,
    Uncovered,
}

/// Runs the check of this node, and answers those of the others for as long as the generation lasts.
pub struct BackupCheck {
    config: Arc<ClusterConfig>,
    node: NodeId,
    data_directory: PathBuf,
    logs: RestoredLogs,
    /// Each with the time of its arrival.
    reports: BTreeMap<NodeId, (Timestamp, NodeReport)>,
    next_request: Timestamp,
    /// The last verdict, and when it is to be logged.
    next_warning: Option<(Verdict, Timestamp)>,
}

impl BackupCheck {
    /// Returns `None` unless a restore has started the present generation.
    pub fn open(
        config: &Arc<ClusterConfig>,
        node: NodeId,
        data_directory: &Path,
    ) -> Result<Option<BackupCheck>, StorageError> {
        let Some(generation_id) = config.get_restored_generation_id() else { return Ok(None) };
        let logs = RestoredLogs::load(data_directory, generation_id)?;
        Ok(Some(BackupCheck {
            config: config.clone(),
            node,
            data_directory: data_directory.to_owned(),
            logs: logs.unwrap_or(RestoredLogs { generation_id, ..RestoredLogs::default() }),
            reports: BTreeMap::new(),
            next_request: Timestamp::default(),
            next_warning: None,
        }))
    }

    /// Returns whether `host` must exchange no message with another role.
    pub fn is_pending(&self) -> bool {
        self.logs.is_unchecked
    }

    /// Advances the check, and removes the `inputs` that `host` must not get.
    pub fn filter_inputs(
        &mut self,
        now: Timestamp,
        host: &LaneHost,
        inputs: &mut Vec<Input>,
        outbox: &mut Outbox,
    ) -> Result<(), StorageError> {
        inputs.retain_mut(|input| match input {
            Input::Message { source, message: NodeMessage::Lane(message) } => {
                self.filter_message(now, host, *source, message, outbox)
            }
            Input::ConfigChanged(config) => {
                self.config = config.clone();
                true
            }
            _ => true,
        });
        if !self.is_pending() || now < self.next_request {
            return Ok(());
        }
        self.next_request = now + REQUEST_INTERVAL;
        let nodes = BTreeSet::from_iter(self.config.lanes.iter().flat_map(|lane| &lane.members));
        for &node in nodes.into_iter().filter(|&&node| node != self.node) {
            let peer = Endpoint { node, role: Role::Lane };
            outbox.send_recovery_probe(peer, self.logs.generation_id, Default::default());
        }
        self.evaluate_reports(now, host)
    }

    /// Returns whether `host` is to get `message`.
    fn filter_message(
        &mut self,
        now: Timestamp,
        host: &LaneHost,
        source: Endpoint,
        message: &mut LaneMessage,
        outbox: &mut Outbox,
    ) -> bool {
        let (request_nonce, reply_nonce) = (self.logs.generation_id, !self.logs.generation_id);
        match message {
            LaneMessage::RecoveryProbe { nonce, .. } if *nonce == request_nonce => {
                let probe_reply = encode_report(&self.build_report(host));
                let reply = LaneMessage::RecoveryProbeReply { nonce: reply_nonce, probe_reply };
                outbox.send_message(source, reply);
                return false;
            }
            LaneMessage::RecoveryProbeReply { nonce, probe_reply } if *nonce == reply_nonce => {
                self.reports.insert(source.node, (now, decode_report(probe_reply)));
                return false;
            }
            // The disk check needs a lane peer's reply, and bars the logs below its frontiers from elections.
            LaneMessage::RecoveryProbeReply { probe_reply, .. } if source.role == Role::Lane => {
                let ends =
                    self.logs.lanes.iter().map(|(&lane, log)| (lane, log.election_bound.end));
                probe_reply.frontiers.extend(ends);
            }
            _ => {}
        }
        !self.is_pending()
    }

    fn build_report(&self, host: &LaneHost) -> NodeReport {
        let members = host.iter_statuses().map(|status| {
            let log = self.logs.lanes.get(&status.lane).copied().unwrap_or_default();
            let state = match status.membership.voter_status {
                _ if status.membership.last != log.end => LogState::Continued,
                VoterStatus::NonVoter => LogState::NonVoter,
                VoterStatus::UncheckedVoter | VoterStatus::CheckedVoter => LogState::Voter,
            };
            (status.lane, MemberReport { state, election_bound: log.election_bound })
        });
        members.collect()
    }

    /// Makes raised bounds durable before any report states them, and a pass before the first vote.
    fn evaluate_reports(&mut self, now: Timestamp, host: &LaneHost) -> Result<(), StorageError> {
        let stored_logs = self.logs.clone();
        self.reports.retain(|_, (time, _)| now < *time + REPORT_TIMEOUT);
        self.reports.values().for_each(|(_, report)| raise_bounds(&mut self.logs, report));
        self.reports.insert(self.node, (now, self.build_report(host)));
        let statuses: BTreeMap<_, _> =
            host.iter_statuses().map(|status| (status.lane, status.membership)).collect();
        let verdicts = self.config.iter_lanes().map(|(lane, lane_config)| {
            let own = statuses.get(&lane).map(|status| (status.last.term, status.commit));
            let (term, end) = own.unwrap_or_default();
            let members = Vec::from_iter(lane_config.members.iter().map(|node| {
                Some(self.reports.get(node)?.1.get(&lane).copied().unwrap_or_default())
            }));
            // Before the check, only a forced recovery changes this node's log. It has made its own check.
            let verdict = match self.reports[&self.node].1.get(&lane) {
                Some(own) if own.state == LogState::Continued => Verdict::Covered,
                _ => check_lane(LogBound { term, end, round: self.logs.complete_round }, &members),
            };
            (verdict, lane)
        });
        let (verdict, lane) = verdicts.max().expect("lane_count is positive");
        self.logs.is_unchecked = verdict != Verdict::Covered;
        if self.logs != stored_logs {
            self.logs.write_file(&self.data_directory)?;
        }
        self.log_verdict(now, verdict, lane);
        Ok(())
    }

    fn log_verdict(&mut self, now: Timestamp, verdict: Verdict, lane: LaneId) {
        let previous = self.next_warning.filter(|&(previous, _)| previous == verdict);
        if previous.is_some_and(|(_, time)| now < time) {
            return;
        }
        self.next_warning = Some((verdict, now + WARNING_INTERVAL));
        match verdict {
            Verdict::Covered => tracing::info!("backup check finished"),
            Verdict::Undecided if previous.is_none() => {}
            Verdict::Undecided => tracing::warn!(
                %lane,
                "waiting to compare the restored logs with more members of this lane; start them, \
                 empty if their backup is lost"
            ),
            Verdict::Uncovered => tracing::error!(
                %lane,
                "the restored members of this lane lack entries that this data directory or the epoch \
                 depends on, so they are not of one backup. If the cluster orders without this node, \
                 start it empty; otherwise extract the same backup on every node, and begin again with \
                 `lanecast restore --new-epoch`"
            ),
        }
    }
}

/// Raises the bounds in `logs` to those of the voters in `report`.
///
/// A restart of the cluster starts a new term in every lane. A peer that is a term ahead in all of them is
/// therefore ignored: other lanes may refuse it, and these would then wait for its logs.
fn raise_bounds(logs: &mut RestoredLogs, report: &NodeReport) {
    let pairs = (logs.lanes.iter_mut()).filter_map(|(lane, log)| {
        let peer = report.get(lane).filter(|peer| peer.state == LogState::Voter)?;
        Some((&mut log.election_bound, peer.election_bound))
    });
    let pairs = Vec::from_iter(pairs);
    if pairs.iter().any(|(own, peer)| peer.end.term <= own.end.term) {
        for (own, peer) in pairs.into_iter().filter(|(own, peer)| peer.end > own.end) {
            *own = LogBound { term: own.term.max(peer.end.term), ..peer };
        }
    }
}

/// Decides whether every majority of a lane's `members` continues `required`. A silent member is `None`.
fn check_lane(required: LogBound, members: &[Option<MemberReport>]) -> Verdict {
    // A member that has no vote now may have helped to continue the lane, and lost its data since.
    let may_have_continued = members
        .iter()
        .any(|member| member.is_none_or(|member| member.state == LogState::Continued));
    let reports = members.iter().flatten();
    let voters = reports.filter(|member| may_have_continued || member.state == LogState::Voter);
    let bounds = voters.map(|member| member.election_bound);
    let lower_count = bounds
        .filter(|bound| {
            bound.term < required.term || bound.end < required.end || bound.round < required.round
        })
        .count();
    let silent_count = members.iter().filter(|member| member.is_none()).count();
    if lower_count > members.len() / 2 {
        Verdict::Uncovered
    } else if lower_count + silent_count > members.len() / 2 {
        Verdict::Undecided
    } else {
        Verdict::Covered
    }
}
