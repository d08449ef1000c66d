//! The aggregator role: serves summaries of complete rounds, as a [root or a leaf](crate::levels).
//!
//! An aggregator stores nothing and decides nothing; all aggregators state the same order. It sends no
//! summary that fails the receivers' checks: it discards its state instead, and rebuilds it as after a restart.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use lanecast_protocol::{
    AggregatorMessage, AggregatorStatus, ClockReply, ClusterConfig, Deferral, Endpoint, Input,
    LaneMessage, MemberId, NodeConfig, NodeId, OrderPoint, Outbox, RecoveryProbeReply, Role,
    RoleCore, RoleStatus, Round, Schedule, Stage, Summary, Timestamp, TrafficClass,
};
use lanecast_timing::CalibratedClock;

use crate::completion_estimator::CompletionEstimator;
use crate::lane_spread::LaneSpread;
use crate::levels::rank_root_aggregators;
use crate::root::{DamagedState, Root};
use crate::round_trip_table::RoundTripTable;
use crate::summary_check::{SummaryCheck, SummaryEffect};
use crate::summary_log::SummaryLog;
use crate::{RecordCountTable, RoundClock, Subscribers, SummarySubscription};

enum Level {
    Root(Root),
    Leaf { roots: Vec<Endpoint>, subscription: SummarySubscription, check: SummaryCheck },
}

impl Level {
    fn new(config: &ClusterConfig, node: &NodeConfig, now: Timestamp) -> Level {
        let roots = rank_root_aggregators(config, node);
        if roots.iter().any(|root| root.node == node.id) {
            return Level::Root(Root::new(config.lanes.len()));
        }
        let subscription = SummarySubscription::new(config, roots.clone(), now);
        Level::Leaf { roots, subscription, check: SummaryCheck::default() }
    }
}

pub struct Aggregator {
    node: NodeId,
    lane_count: usize,
    /// Converts the raw times of the public methods. All other times are calibrated.
    clock: CalibratedClock,
    level: Level,
    log: SummaryLog,
    subscribers: Subscribers,
    /// Relays logical time between the lane nodes.
    round_clock: RoundClock,
    round_trips: RoundTripTable,
    record_counts: RecordCountTable,
    completion_estimator: CompletionEstimator,
    lane_spread: LaneSpread,
}

impl Aggregator {
    pub fn new(config: &ClusterConfig, node: &NodeConfig, now: Timestamp) -> Aggregator {
        Aggregator {
            node: node.id,
            lane_count: config.lanes.len(),
            clock: CalibratedClock::new(config, node, now),
            level: Level::new(config, node, now),
            log: SummaryLog::new(config.lanes.len()),
            subscribers: Subscribers::default(),
            round_clock: RoundClock::new(config.get_round_duration(), Default::default(), now),
            round_trips: RoundTripTable::new(config),
            record_counts: RecordCountTable::default(),
            completion_estimator: CompletionEstimator::new(config.get_round_duration()),
            lane_spread: LaneSpread::default(),
        }
    }

    pub fn handle_input(
        &mut self,
        raw_now: Timestamp,
        input: Input<AggregatorMessage>,
        outbox: &mut Outbox,
    ) {
        let now = self.clock.read_time(raw_now);
        match input {
            Input::Message { source, message } => {
                self.handle_message(raw_now, source, message, outbox)
            }
            Input::Request { session, request } => {
                outbox.answer_status_request(session, &request, || self.get_status(now));
            }
            Input::ConfigChanged(config) => self.update_config(now, &config),
            Input::SessionOpened { .. } | Input::SessionClosed { .. } => {}
        }
    }

    /// Sends the summary of the rounds that the marks since the last call have completed.
    pub fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) {
        let now = self.clock.poll(now, outbox);
        match &mut self.level {
            Level::Root(root) => {
                let (rounds, clock) = (root.get_closed_rounds(), &self.round_clock);
                if let Some((lane, wait)) =
                    self.lane_spread.record_rounds(now, rounds, clock, outbox)
                {
                    let (lane, wait_us) = (lane.0, wait.as_micros() as u64);
                    tracing::debug!(target: "last_lane", lane, wait_us);
                }
                let after_round = self.log.get_end().round;
                match root.merge_rounds(&mut self.log) {
                    Ok(Some(low_watermark)) => {
                        let round_count = self.log.get_end().round.0.saturating_sub(after_round.0);
                        self.completion_estimator.record_completion(now, round_count);
                        let rounds = after_round..self.log.get_end().round;
                        self.round_clock.record_ages(now, Stage::RoundAge, rounds, outbox);
                        self.publish_rounds(now, after_round, low_watermark, outbox);
                    }
                    Ok(None) => {}
                    Err(DamagedState) => self.discard_damaged_state(),
                }
            }
            // A leaf has no timer: it renews its subscription in the polls that its subscribers'
            // requests cause.
            Level::Leaf { subscription, .. } => {
                subscription.poll(now, self.log.get_end().round, outbox)
            }
        }
    }

    /// Sends the rounds after `after_round` to the subscribers, and then discards those through `low_watermark`.
    fn publish_rounds(
        &mut self,
        now: Timestamp,
        after_round: Round,
        low_watermark: OrderPoint,
        outbox: &mut Outbox,
    ) {
        if let Some(summary) = self.build_intact_summary(after_round) {
            self.subscribers.publish_summary(now, &summary, outbox);
            self.log.raise_low_watermark(low_watermark);
        }
    }

    fn build_intact_summary(&mut self, after_round: Round) -> Option<Summary> {
        let summary = Some(self.log.build_summary(after_round)).filter(Summary::is_intact);
        if summary.is_none() {
            self.discard_damaged_state();
        }
        summary
    }

    fn discard_damaged_state(&mut self) {
        tracing::error!(
            end = ?self.log.get_end(),
            "rebuilding the aggregator's order, which does not match its checksums; check this machine's memory"
        );
        self.log = SummaryLog::new(self.lane_count);
        if let Level::Root(root) = &mut self.level {
            *root = Root::new(self.lane_count);
        }
    }

    fn update_config(&mut self, now: Timestamp, config: &ClusterConfig) {
        let Some(node) = config.find_node(self.node) else { return };
        self.clock.update_config(config, node);
        self.round_trips = RoundTripTable::new(config);
        let level = Level::new(config, node, now);
        match (&self.level, &level) {
            (Level::Root(_), Level::Root(_)) => return,
            (Level::Leaf { .. }, Level::Root(_)) => self.log = SummaryLog::new(config.lanes.len()),
            (_, Level::Leaf { .. }) => {}
        }
        self.level = level;
    }

    /// Matches every variant at both levels, without a wildcard for `message`.
    fn handle_message(
        &mut self,
        raw_now: Timestamp,
        source: Endpoint,
        message: AggregatorMessage,
        outbox: &mut Outbox,
    ) {
        let now = self.clock.read_time(raw_now);
        match (&message, &mut self.level) {
            (
                &AggregatorMessage::Marks { node, clock_us, synced_records, ref reports },
                Level::Root(root),
            ) => {
                self.record_counts.record_sync(node, synced_records);
                if let Some(round_trip_us) = self.round_trips.find_median(node) {
                    let due_us = clock_us.saturating_add(round_trip_us / 2);
                    let excess_us = self.round_clock.read_us(now).saturating_sub(due_us);
                    outbox.record_stage(Stage::MarkTransit, Duration::from_micros(excess_us), 1);
                }
                let result = reports.iter().try_for_each(|report| {
                    let member = MemberId { node, incarnation: report.incarnation };
                    let get_round = |root: &Root| {
                        root.get_closed_rounds()
                            .get(report.lane.to_index())
                            .copied()
                            .unwrap_or_default()
                    };
                    let first_round = get_round(root);
                    root.handle_report(now, member, report, &mut self.log, outbox)?;
                    let rounds = first_round..get_round(root);
                    self.round_clock.record_ages(now, Stage::LaneCommitAge, rounds, outbox);
                    Ok(())
                });
                result.unwrap_or_else(|DamagedState| self.discard_damaged_state());
            }
            // Only marks from lane nodes are forwarded: with different revisions of the cluster
            // file, two leaves may each consider the other a root.
            (&AggregatorMessage::Marks { node, synced_records, .. }, Level::Leaf { roots, .. })
                if source.role == Role::Lane =>
            {
                self.record_counts.record_sync(node, synced_records);
                roots.iter().for_each(|&root| outbox.send_message(root, message.clone()));
            }
            (AggregatorMessage::Summary(summary), Level::Leaf { roots, subscription, check }) => {
                let effect = check.check_summary(now, source, summary, self.log.get_end(), roots);
                if !check.is_contradicting(source) {
                    subscription.record_summary(now, source, summary);
                }
                match effect {
                    SummaryEffect::Extend(new_slots) => {
                        let after_round = self.log.get_end().round;
                        self.log.append_summary(summary, new_slots);
                        self.publish_rounds(now, after_round, summary.low_watermark, outbox);
                    }
                    SummaryEffect::Ignore => {}
                    SummaryEffect::Reset => self.log = SummaryLog::new(self.lane_count),
                }
            }
            (&AggregatorMessage::RecoveryProbe { nonce, incarnation }, _) => {
                let probe_reply = RecoveryProbeReply {
                    record_count: self.record_counts.get_record_count(source.node, incarnation),
                    frontiers: self.get_root().map(Root::list_frontiers).unwrap_or_default(),
                    member_terms: Vec::new(),
                };
                outbox.send_message(source, LaneMessage::RecoveryProbeReply { nonce, probe_reply });
            }
            // A leaf without a current root does not reply, so that its subscribers switch to
            // another aggregator.
            (AggregatorMessage::SummaryRequest { .. }, Level::Leaf { subscription, .. })
                if subscription.iter_current(now).next().is_none() => {}
            (&AggregatorMessage::SummaryRequest { after_round }, _) => {
                self.subscribers.renew_lease(now, source);
                if let Some(summary) = self.build_intact_summary(after_round) {
                    outbox.send_summary(source, summary);
                }
            }
            (&AggregatorMessage::ClockRequest { clock_us, sent_at, round_trip_us }, _) => {
                self.round_clock.follow_peer(now, clock_us, round_trip_us.unwrap_or(0));
                self.round_trips.record_round_trip(source.node, round_trip_us);
                let (clock_us, round_trips_us) =
                    (self.round_clock.read_us(now), self.round_trips.list_medians());
                let reply = ClockReply { clock_us, sent_at, round_trips_us };
                outbox.send_message(source, LaneMessage::ClockReply(reply));
            }
            (&AggregatorMessage::RateReply { sent_at, time }, _) => {
                self.clock.handle_reply(raw_now, source, sent_at, time);
            }
            (AggregatorMessage::Marks { .. }, Level::Leaf { .. })
            | (AggregatorMessage::Summary(_), Level::Root(_)) => {}
        }
    }

    fn get_root(&self) -> Option<&Root> {
        match &self.level {
            Level::Root(root) => Some(root),
            Level::Leaf { .. } => None,
        }
    }

    fn get_status(&self, now: Timestamp) -> RoleStatus {
        let closed_rounds = self.get_root().map_or(&[][..], Root::get_closed_rounds).to_vec();
        let clock_round = self.round_clock.get_ended_round(now);
        let frontiers = self.get_root().into_iter().flat_map(Root::list_frontiers);
        let frontiers = frontiers.map(|(_, frontier)| frontier).collect();
        RoleStatus::Aggregator(AggregatorStatus {
            head: self.log.get_end(),
            closed_rounds,
            frontiers,
            clock_round,
        })
    }
}

impl RoleCore for Aggregator {
    type Message = AggregatorMessage;
    type Completion = Infallible;

    fn handle_input(
        &mut self,
        now: Timestamp,
        input: Input<AggregatorMessage>,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        Aggregator::handle_input(self, now, input, outbox);
        Ok(())
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> io::Result<Schedule> {
        Aggregator::poll(self, now, outbox);
        let read_time = self.completion_estimator.get_read_time();
        let deferral = (self.clock.read_time(now) < read_time).then(|| Deferral {
            class: TrafficClass::Bulk,
            end_time: self.clock.convert_deadline(read_time),
        });
        Ok(Schedule { deadline: None, deferral })
    }
}
