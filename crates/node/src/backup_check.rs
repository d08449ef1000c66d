//! Keeps a lane node from a cold backup out of the cluster until the restored lanes are certain to continue
//! all that its directory knows: its committed entries, its terms, and the rounds of its positions.
//!
//! `lanecast restore` often sees only one directory, and cannot tell whether it has run after the backup.
//!
//! Each restored member has a durable *election bound*, and helps to elect no log below it. A node passes
//! once, in every lane of the cluster, each possible majority has a member whose bound covers what the node
//! knows, or a member has seen the lane commit that. A member raises its bound to what its peers need, as far
//! as its past votes satisfy that, so that a majority of one backup passes without the other members.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use lanecast_lane::LaneHost;
use lanecast_lane::consensus::Member;
use lanecast_node_storage::{LogBound, LowestVote, RestoredLog, RestoredLogs, StorageError};
use lanecast_protocol::{
    BackupTerm, ClusterConfig, Endpoint, Input, LaneId, LaneMessage, LogEnd, LogPoint, NodeId,
    NodeMessage, OrderPoint, Outbox, Role, Round, Term, Timestamp, VoterStatus,
};

use self::report::{LogState, MemberReport, NodeReport, decode_report, encode_report};
use self::rules::{
    DirectoryAge, Verdict, check_lane, find_closing_term, find_prefix, is_commit_ahead,
    is_minority_sufficient, is_possibly_restarted, is_round_after_backup,
    is_round_possibly_replicated, is_round_replicated, is_term_ahead, raise_bound,
};
use self::votes::VoteFilter;

#[cfg(test)]
mod cluster_tests;
mod report;
mod rules;
#[cfg(test)]
mod test_cluster;
#[cfg(test)]
mod tests;
mod votes;

const REQUEST_INTERVAL: Duration = Duration::from_millis(50);
/// The lanes of a peer that has stopped answering may have continued since its last report.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// The state of a [`LaneHost`] that the check reads.
pub trait HostedMembers {
    fn iter_members(&self) -> impl Iterator<Item = &Member>;
    fn get_disk_voter_status(&self) -> VoterStatus;
}

impl HostedMembers for LaneHost {
    fn iter_members(&self) -> impl Iterator<Item = &Member> {
        LaneHost::iter_members(self)
    }

    fn get_disk_voter_status(&self) -> VoterStatus {
        LaneHost::get_disk_voter_status(self)
    }
}

/// Runs the check of this node, and answers those of the others for as long as the generation lasts.
pub struct BackupCheck {
    config: Arc<ClusterConfig>,
    node: NodeId,
    data_directory: PathBuf,
    logs: RestoredLogs,
    /// Whether `logs` differs from its file.
    is_dirty: bool,
    vote_filter: VoteFilter,
    /// Each with the time of its arrival.
    reports: BTreeMap<NodeId, (Timestamp, NodeReport)>,
    next_request: Timestamp,
    /// The last verdict, and when it is to be logged.
    next_warning: Option<(Verdict, Timestamp)>,
    /// When to log that a member still lacks the end of its election bound.
    next_bound_warning: Option<Timestamp>,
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
            is_dirty: false,
            vote_filter: VoteFilter::default(),
            reports: BTreeMap::new(),
            next_request: Timestamp::default(),
            next_warning: None,
            next_bound_warning: None,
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
        host: &impl HostedMembers,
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
        if now >= self.next_request && (!self.logs.lanes.is_empty() || self.is_pending()) {
            self.next_request = now + REQUEST_INTERVAL;
            self.reports.retain(|_, (time, _)| now < *time + REPORT_TIMEOUT);
            self.reports.insert(self.node, (now, self.build_report(host)));
            if self.is_pending() || self.has_uncommitted_bound() {
                let members = self.config.lanes.iter().flat_map(|lane| &lane.members);
                for &node in BTreeSet::from_iter(members.filter(|&&node| node != self.node)) {
                    self.request_report(node, outbox);
                }
            }
            // Even the last report may state a longer committed log.
            self.evaluate_reports(now, host);
        }
        if !self.is_pending() {
            self.record_sole_votes(host);
        }
        self.store_logs()
    }

    /// Freezes the bound of a lane's only voter, which elects itself without a message.
    fn record_sole_votes(&mut self, host: &impl HostedMembers) {
        for member in host.iter_members().filter(|member| is_sole_voter(member)) {
            if let Some(log) = self.logs.lanes.get_mut(&member.get_lane()) {
                let vote = LowestVote::default();
                self.is_dirty |= log.lowest_vote.replace(vote) != Some(vote);
            }
        }
    }

    /// Removes the `messages` from `first_index` on, which are the host's, or applies the bounds to them.
    pub fn filter_outputs(
        &mut self,
        messages: &mut Vec<(Endpoint, NodeMessage)>,
        first_index: usize,
    ) -> Result<(), StorageError> {
        if self.is_pending() {
            messages.truncate(first_index);
        }
        for (_, message) in &mut messages[first_index..] {
            if let NodeMessage::Lane(LaneMessage::Consensus { lane, message, .. }) = message
                && let Some(log) = self.logs.lanes.get_mut(lane)
            {
                self.is_dirty |= self.vote_filter.restrict_output(*lane, log, message);
            }
        }
        self.store_logs()
    }

    /// Makes changed bounds durable before any report states them, and a pass or a vote before it is sent.
    fn store_logs(&mut self) -> Result<(), StorageError> {
        if std::mem::take(&mut self.is_dirty) {
            self.logs.write_file(&self.data_directory)?;
        }
        Ok(())
    }

    fn request_report(&self, node: NodeId, outbox: &mut Outbox) {
        let peer = Endpoint { node, role: Role::Lane };
        outbox.send_recovery_probe(peer, self.logs.generation_id, Default::default());
    }

    /// Returns whether `host` is to get `message`.
    fn filter_message(
        &mut self,
        now: Timestamp,
        host: &impl HostedMembers,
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
                // A late node may need higher bounds of one that has stopped asking.
                if !self.reports.contains_key(&source.node) {
                    self.request_report(source.node, outbox);
                }
                return false;
            }
            LaneMessage::RecoveryProbeReply { nonce, probe_reply } if *nonce == reply_nonce => {
                self.reports.insert(source.node, (now, decode_report(probe_reply)));
                return false;
            }
            LaneMessage::Consensus { lane, message, .. } if !self.is_pending() => {
                let Some(log) = self.logs.lanes.get_mut(lane) else { return true };
                let find_own_end = || {
                    let member = host.iter_members().find(|member| member.get_lane() == *lane);
                    member
                        .map(|member| member.get_log().get_last().to_log_end())
                        .unwrap_or_default()
                };
                if votes::is_pre_vote_below_bound(log, message, find_own_end) {
                    return false;
                }
                self.is_dirty |= self.vote_filter.restrict_input(*lane, log, message, find_own_end);
            }
            _ => {}
        }
        !self.is_pending()
    }

    fn iter_restored_members<'a>(
        &self,
        host: &'a impl HostedMembers,
    ) -> impl Iterator<Item = (&'a Member, RestoredLog)> {
        let members = host.iter_members().filter(|member| !member.is_retired());
        members.filter_map(|member| Some((member, *self.logs.lanes.get(&member.get_lane())?)))
    }

    fn iter_lanes_below_bound(&self, host: &impl HostedMembers) -> impl Iterator<Item = LaneId> {
        self.iter_restored_members(host).filter_map(|(member, log)| {
            let end = member.get_log().get_last().to_log_end();
            (log.committed_bound.is_none() && end < log.election_bound.end)
                .then_some(member.get_lane())
        })
    }

    /// Returns whether a forced recovery has started another epoch, which keeps only the order of the
    /// remaining logs.
    fn is_epoch_superseded(&self) -> bool {
        self.config.restores.last().is_none_or(|restore| restore.generation_id.is_none())
    }

    fn find_complete_round(&self, host: &impl HostedMembers) -> Round {
        match self.is_epoch_superseded() {
            true => find_order_point(host).round.min(self.logs.complete_round),
            false => self.logs.complete_round,
        }
    }

    fn get_backup_term(&self) -> Option<BackupTerm> {
        self.logs.backup_term.filter(|_| !self.is_epoch_superseded())
    }

    /// Returns the lowest term in which the epoch lets the log of `lane` end. `reference` is a term near it.
    fn find_term_min(&self, lane: LaneId, reference: Term) -> Term {
        let backup_term = self.get_backup_term().filter(|term| term.lane == lane);
        backup_term.map(|term| term.resolve_term(reference)).unwrap_or_default()
    }

    fn build_report(&self, host: &impl HostedMembers) -> NodeReport {
        let complete_round = self.find_complete_round(host);
        let rounds = self.reports.values().map(|(_, report)| report.complete_round);
        let rounds = Vec::from_iter(rounds.chain([complete_round]));
        let members = self.iter_restored_members(host).map(|(member, restored)| {
            let status = member.build_membership_status(host.get_disk_voter_status());
            let state = match status.voter_status {
                _ if restored.committed_bound.is_some() => LogState::Committed,
                _ if status.last != restored.end => LogState::Continued,
                VoterStatus::NonVoter => LogState::NonVoter,
                VoterStatus::UncheckedVoter | VoterStatus::CheckedVoter | VoterStatus::Unproven => {
                    LogState::Voter
                }
            };
            let (log, mut points) = (member.get_log(), Vec::new());
            if matches!(state, LogState::Voter | LogState::Continued) {
                points.extend(log.get_point(status.commit.index));
                points.extend(log.iter_after(status.commit.index).map(LogPoint::from));
                // Later entries may be of this generation, and close the backup's rounds anew.
                points.retain(|point| point.to_log_end() <= restored.end);
            }
            let (lane, term) = (member.get_lane(), restored.end.term);
            let prefix = find_prefix(&points, &rounds, self.find_term_min(lane, term))
                .map(|point| LogBound { term, end: point.to_log_end(), round: point.round });
            let committed_prefix = restored.committed_bound.or(prefix).unwrap_or_default();
            (
                lane,
                MemberReport {
                    state,
                    rounds: restored.rounds,
                    last_term: term,
                    election_bound: restored.election_bound,
                    committed_prefix,
                },
            )
        });
        let is_after_epoch = self.logs.is_after_epoch;
        NodeReport {
            complete_round,
            is_after_epoch,
            members: members.collect(),
            run: self.logs.run,
        }
    }

    /// A silent member is `None`.
    fn list_member_reports(&self, lane: LaneId) -> Vec<Option<MemberReport>> {
        Vec::from_iter(self.config.lanes[lane.to_index()].members.iter().map(|node| {
            Some(self.reports.get(node)?.1.members.get(&lane).copied().unwrap_or_default())
        }))
    }

    /// Returns whether every lane has a member that has closed `round`.
    fn is_round_closed(&self, round: Round) -> bool {
        self.config.iter_lanes().all(|(lane, _)| {
            let mut members = self.list_member_reports(lane).into_iter().flatten();
            members.any(|member| member.election_bound.round >= round)
        })
    }

    /// Returns whether every lane can continue the order on which the positions of `peer` depend.
    fn is_order_available(&self, peer: &NodeReport) -> bool {
        let (round, own_report) = (peer.complete_round, &self.reports[&self.node].1);
        self.is_round_closed(round)
            && (!is_possibly_restarted(peer, own_report, self.get_backup_term())
                || [is_round_replicated, is_round_possibly_replicated].iter().any(|rule| {
                    let mut lanes = self.config.iter_lanes();
                    lanes.all(|(lane, _)| {
                        rule(round, peer.members.get(&lane), &self.list_member_reports(lane))
                    })
                }))
    }

    /// Raises the bound of `log` for the members of `lane` that are `eligible_nodes`. One that may have ordered
    /// transactions after the backup counts only if the lane has no majority without such members, or if this
    /// member has voted for logs that hold its entries.
    fn find_raised_bound(
        &self,
        lane: LaneId,
        log: RestoredLog,
        eligible_nodes: &BTreeSet<NodeId>,
    ) -> LogBound {
        let own_report = &self.reports[&self.node].1;
        let is_later = |node: &NodeId| {
            log.lowest_vote.is_none()
                && self.reports.get(node).is_some_and(|(_, report)| {
                    report.is_after_epoch
                        && own_report.is_after_start(report) != Some(true)
                        && is_term_ahead(report, own_report)
                        && is_commit_ahead(report, own_report)
                })
        };
        let nodes = &self.config.lanes[lane.to_index()].members;
        let members = nodes.iter().zip(self.list_member_reports(lane));
        let other_voters = members.clone().filter(|(node, member)| {
            !is_later(node) && !member.is_some_and(|member| member.is_backup_lost())
        });
        let has_other_majority = other_voters.count() > nodes.len() / 2;
        (members.filter(|(node, _)| eligible_nodes.contains(node)))
            .filter_map(|(node, member)| member.filter(|_| !(has_other_majority && is_later(node))))
            .fold(log.election_bound, |bound, peer| raise_bound(bound, log.lowest_vote, &peer))
    }

    /// Returns the longest restored log that the lane of `member` is known to have committed in this
    /// generation, once the election bound of `restored` is obsolete.
    fn find_committed_bound(&self, member: &Member, restored: RestoredLog) -> Option<LogBound> {
        let (log, bound) = (member.get_log(), restored.election_bound);
        // The only voter, as after a forced recovery, commits its whole log.
        let commit = match is_sole_voter(member) {
            true => log.get_last(),
            false => log.get_point(log.get_commit_index())?,
        };
        if commit.to_log_end() <= bound.end {
            return restored.committed_bound;
        }
        // This member's own check does not exclude that the generation has used a peer's later term again.
        let own_ends =
            [bound.end, restored.end].into_iter().filter(|end| end.term <= restored.end.term);
        let own_ends = own_ends.filter_map(|end| {
            let point = log.get_point(end.index).filter(|point| point.term == end.term)?;
            Some((end, point.round))
        });
        let peer_ends = (self.list_member_reports(member.get_lane()).into_iter().flatten())
            .filter(|peer| peer.state == LogState::Committed)
            .map(|peer| peer.committed_prefix);
        let known_ends =
            peer_ends.chain(restored.committed_bound).map(|known| (known.end, known.round));
        own_ends.chain(known_ends).max().map(|(end, round)| LogBound { term: end.term, end, round })
    }

    /// Returns whether a report about one of this node's restored lanes can still change.
    fn has_uncommitted_bound(&self) -> bool {
        let lanes = self.reports[&self.node].1.members.keys();
        let mut members = lanes.flat_map(|&lane| self.list_member_reports(lane)).flatten();
        members.any(|member| !matches!(member.state, LogState::Unrestored | LogState::Committed))
    }

    fn update_bounds(&mut self, host: &impl HostedMembers) {
        // The other nodes cannot pass, so a lane must not wait for their logs.
        let reports = self.reports.iter();
        let eligible_nodes =
            BTreeSet::from_iter(reports.filter_map(|(&node, (_, report))| {
                self.is_order_available(report).then_some(node)
            }));
        for (member, mut log) in Vec::from_iter(self.iter_restored_members(host)) {
            let lane = member.get_lane();
            // A member that follows without a vote promises no more than a voter of its leader could.
            let end = member.get_log().get_last().to_log_end();
            let implied_vote = LowestVote { term: member.get_term(), candidate_end: end };
            let lowest_vote = log.lowest_vote.or((end != log.end).then_some(implied_vote));
            log.committed_bound = self.find_committed_bound(member, log);
            log.election_bound =
                self.find_raised_bound(lane, RestoredLog { lowest_vote, ..log }, &eligible_nodes);
            self.logs.lanes.insert(lane, log);
        }
    }

    fn evaluate_reports(&mut self, now: Timestamp, host: &impl HostedMembers) {
        let stored_logs = self.logs.clone();
        self.update_bounds(host);
        if self.is_pending() {
            self.reports.insert(self.node, (now, self.build_report(host)));
            let (verdict, lane) = self.check_lanes(host);
            self.logs.is_unchecked = verdict != Verdict::Covered;
            self.log_verdict(now, verdict, lane);
        } else {
            self.log_missing_entries(now, host);
        }
        self.is_dirty |= self.logs != stored_logs;
    }

    fn find_epoch_term(&self, lane: LaneId) -> Term {
        let members = self.list_member_reports(lane).into_iter().flatten();
        let terms = members.map(|member| member.election_bound.end.term);
        self.find_term_min(lane, terms.max().unwrap_or_default())
    }

    /// Iterates over the terms in which this node's logs and the epoch state their positions.
    fn iter_stated_terms(&self) -> impl Iterator<Item = (LaneId, Term)> {
        let own_terms = self.logs.lanes.iter().map(|(&lane, log)| (lane, log.end.term));
        let own_terms =
            own_terms.filter(|(lane, _)| self.reports[&self.node].1.members.contains_key(lane));
        own_terms
            .chain(self.get_backup_term().map(|term| (term.lane, self.find_epoch_term(term.lane))))
    }

    /// Returns whether `round` of `lane` is closed on this node, or on one that has reached all stated terms,
    /// and so is of no earlier backup, or on a sufficient minority.
    fn is_round_in_backup(&self, lane: LaneId, round: Round) -> bool {
        let nodes = &self.config.lanes[lane.to_index()].members;
        let members = (nodes.iter().zip(self.list_backup_reports(lane)))
            .filter_map(|(node, member)| Some((member?, self.find_directory_age(*node, round))));
        is_minority_sufficient(round, &Vec::from_iter(members), nodes.len())
            || self.reports.iter().any(|(&node, (_, report))| {
                let has_term = |(lane, term)| report.has_reached_term(lane, term);
                report.members.get(&lane).is_some_and(|member| member.rounds.last >= round)
                    && (node == self.node || self.iter_stated_terms().all(has_term))
            })
    }

    /// Compares the directory of `node` with the earliest one that was written when `round` was complete.
    fn find_directory_age(&self, node: NodeId, round: Round) -> DirectoryAge {
        let is_epoch_round = round > self.logs.run.complete;
        let epoch_term = (self.get_backup_term().filter(|_| is_epoch_round))
            .map(|term| (term.lane, self.find_epoch_term(term.lane)));
        let references = self.reports.iter().filter(|(_, (_, report))| {
            report.run.complete >= round
                || epoch_term.is_some_and(|(lane, term)| report.has_reached_term(lane, term))
        });
        let ages = references.filter_map(|(&reference_node, (_, reference))| {
            match reference_node == node {
                true => Some(DirectoryAge::NotEarlier),
                false => {
                    Some(DirectoryAge::compare_reports(&self.reports.get(&node)?.1, reference))
                }
            }
        });
        ages.min().unwrap_or(DirectoryAge::PossiblyEarlier)
    }

    /// Returns the reports of `lane`, with an empty one for each member that has no log of this node's backup:
    /// its directory is certainly later, or it is silent after a forced recovery.
    fn list_backup_reports(&self, lane: LaneId) -> Vec<Option<MemberReport>> {
        let is_later = |peer: &NodeReport| {
            self.iter_stated_terms().all(|(lane, term)| {
                is_round_after_backup(peer.complete_round, term, &self.list_member_reports(lane))
            })
        };
        let nodes = self.config.lanes[lane.to_index()].members.iter();
        Vec::from_iter(nodes.zip(self.list_member_reports(lane)).map(|(node, member)| {
            let report = self.reports.get(node);
            let is_lost = report.map_or(self.is_epoch_superseded(), |(_, peer)| is_later(peer));
            if is_lost { Some(MemberReport::default()) } else { member }
        }))
    }

    /// Returns the most severe verdict, and its lane.
    fn check_lanes(&self, host: &impl HostedMembers) -> (Verdict, LaneId) {
        let round = self.find_complete_round(host);
        let own_logs =
            BTreeMap::from_iter(self.iter_restored_members(host).map(|(member, log)| {
                let commit = member.build_membership_status(VoterStatus::NonVoter).commit;
                (member.get_lane(), (log.end.term, commit))
            }));
        let has_silent_member = self
            .config
            .iter_lanes()
            .any(|(lane, _)| self.list_member_reports(lane).contains(&None));
        let verdicts = self.config.iter_lanes().map(|(lane, _)| {
            let (term, end) = own_logs.get(&lane).copied().unwrap_or_default();
            let members = self.list_member_reports(lane);
            let is_in_backup = self.is_round_in_backup(lane, round);
            let closing_term =
                find_closing_term(round, is_in_backup, &self.list_backup_reports(lane));
            let term_min = self.find_epoch_term(lane).max(closing_term.unwrap_or_default());
            let end = end.max(LogEnd { term: term_min, ..LogEnd::default() });
            let verdict = check_lane(LogBound { term, end, round }, &members);
            match closing_term {
                Some(_) => (verdict, lane),
                None if has_silent_member => (verdict.max(Verdict::Undecided), lane),
                None => (Verdict::Uncovered, lane),
            }
        });
        verdicts.max().expect("lane_count is positive")
    }

    fn log_missing_entries(&mut self, now: Timestamp, host: &impl HostedMembers) {
        let Some(lane) = self.iter_lanes_below_bound(host).next() else {
            self.next_bound_warning = None;
            return;
        };
        if self.next_bound_warning.take_if(|time| now >= *time).is_some() {
            tracing::warn!(
                %lane,
                election_bound = ?self.logs.lanes[&lane].election_bound.end,
                "waiting for a member whose restored log reaches election_bound; start it. If it is \
                 lost or refused, extract the same backup on every node, and begin again with \
                 `lanecast restore --new-epoch`. If it runs and most members are empty or copies, run \
                 `lanecast lane recover` on it"
            );
        }
        self.next_bound_warning.get_or_insert(now + WARNING_INTERVAL);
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
                 empty if their backup is lost. If all run and the cluster orders, start this node \
                 empty. If it does not order, use `lanecast lane recover` for a lane that has lost \
                 most backups, or begin again with `lanecast restore --new-epoch`"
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

fn is_sole_voter(member: &Member) -> bool {
    member.get_log().get_voters() == [member.get_id()]
}

fn find_order_point(host: &impl HostedMembers) -> OrderPoint {
    let points = host.iter_members().map(|member| member.get_log().find_last_order_point());
    points.max().unwrap_or_default()
}
