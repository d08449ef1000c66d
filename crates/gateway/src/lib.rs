//! The gateway role, without I/O: routes submissions to lane leaders and answers clients.
//!
//! A leader's admission result names the entry that will hold a transaction. The gateway
//! acknowledges only when a summary names that same entry, by term and index, in a complete round.
//! It keeps no forwarded payloads and never retries: if the outcome is uncertain, it answers
//! `unknown`, and the client submits again. It returns a refusal only for an attempt that no leader
//! has admitted.
//!
//! An attempt passes through `submissions`, `lane_backlog` if its lane lacks credit, `dispatcher`, `admission_results` and `results`, in that order.
//! Wherever it waits, it is `Checked` together with what is known of it, so damaged memory stops the process instead of changing an answer.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod admission_results;
mod answer_queue;
mod congestion;
mod credit;
mod dispatcher;
mod forward_queue;
mod lane_backlog;
mod lane_balance;
mod lane_queue;
mod leader_window;
mod lookups;
mod quotas;
mod reachability;
mod results;
mod role_core;
mod sessions;
mod slowness;
mod stage_timer;
mod status_hold;
mod submissions;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lanecast_merge::OrderView;
use lanecast_protocol::{
    AnswerCounters, ClusterConfig, Endpoint, GatewayMessage, GatewayStatus, Input, LaneMessage,
    LogIndex, NodeConfig, NodeId, Outbox, Position, Request, RoleStatus, SUBSCRIPTION_RENEWAL,
    SessionId, Term, Timestamp,
};
use lanecast_timing::{CalibratedClock, RoundCutoff};

use admission_results::{EntryWaiters, LeaderTiming};
use congestion::{CongestionControl, Windows};
use dispatcher::Dispatcher;
use lane_queue::LaneQueue;
use lookups::Lookups;
use reachability::Reachability;
use results::ResultTracker;
use sessions::Sessions;
use slowness::SlownessDetector;
use stage_timer::StageTimer;
use status_hold::StatusHold;

/// Answers are flushed with each summary. Without one they are flushed a quarter of a round late,
/// and after this long at most.
const FLUSH_TIMEOUT_MAX: Duration = Duration::from_millis(10);

/// The target number of requests that join their round, per request that misses it. It is high so
/// that a transaction that has missed the gateway's cutoff rarely loses a second round.
const ON_TIME_REQUEST_COUNT: u64 = 32;
/// An ID becomes old between one and two of these intervals after it got its position.
const OLD_ID_INTERVAL: Duration = Duration::from_secs(4);

pub struct Gateway {
    /// Converts the raw times of the public methods. All other times are calibrated.
    clock: CalibratedClock,
    config: Arc<ClusterConfig>,
    sessions: Sessions,
    congestion: CongestionControl,
    slowness: SlownessDetector,
    /// As of the last flush.
    windows: Windows,
    /// The size of the queues of all clients and lanes.
    queued_bytes: usize,
    lane_queues: Vec<LaneQueue>,
    /// The attempts in `lane_queues`, and the queue to serve first.
    lane_queued_count: usize,
    next_lane_index: usize,
    /// Whether a leader has granted credit since the last poll.
    has_new_credit: bool,
    /// The next value of `sessions.old_end`, and when it takes effect.
    next_old_end: (Position, Timestamp),
    dispatcher: Dispatcher,
    reachability: Reachability,
    /// When transactions must be forwarded to join the current round of a leader in this region.
    cutoff: RoundCutoff,
    node: NodeId,
    region: String,
    order: OrderView,
    results: ResultTracker,
    status_hold: StatusHold,
    lookups: Lookups,
    /// Per lane, the entries that admission results have named, and that are in no summary yet.
    entries: Vec<BTreeMap<(LogIndex, Term), EntryWaiters>>,
    waiter_count: usize,
    flush_timeout: Duration,
    next_flush: Timestamp,
    next_expiry: Timestamp,
    /// When a summary last arrived, and when one last completed a round.
    summarized_at: Timestamp,
    advanced_at: Timestamp,
    answers: AnswerCounters,
    stage_timer: StageTimer,
    /// In raw time.
    next_session_read: Timestamp,
}

impl Gateway {
    /// `first_request_id` must be random and below 2^63, so that a restarted gateway does not match
    /// the admission results of an earlier process to its own requests.
    pub fn new(
        config: Arc<ClusterConfig>,
        node: &NodeConfig,
        first_request_id: u64,
        now: Timestamp,
    ) -> Gateway {
        let congestion = CongestionControl::new(&config, &node.region);
        Gateway {
            windows: congestion.get_windows(),
            congestion,
            slowness: SlownessDetector::default(),
            queued_bytes: 0,
            lane_queues: config.lanes.iter().map(|_| LaneQueue::default()).collect(),
            lane_queued_count: 0,
            next_lane_index: 0,
            has_new_credit: false,
            next_old_end: (Position(0), now),
            clock: CalibratedClock::new(&config, node, now),
            sessions: Sessions::new(node.draining, config.get_failure_timeout()),
            dispatcher: Dispatcher::new(config.lanes.len(), first_request_id),
            reachability: Reachability::default(),
            cutoff: RoundCutoff::new(config.get_round_duration(), ON_TIME_REQUEST_COUNT),
            node: node.id,
            region: node.region.clone(),
            lookups: Lookups::new(first_request_id),
            order: OrderView::new(&config, node, now),
            results: ResultTracker::new(&config, node, now),
            status_hold: StatusHold::new(config.get_round_duration()),
            entries: config.lanes.iter().map(|_| BTreeMap::new()).collect(),
            waiter_count: 0,
            flush_timeout: (config.get_round_duration() * 5 / 4).min(FLUSH_TIMEOUT_MAX),
            next_flush: now,
            next_expiry: now,
            summarized_at: now,
            advanced_at: now,
            answers: AnswerCounters::default(),
            stage_timer: StageTimer::default(),
            next_session_read: now,
            config,
        }
    }

    /// Sets the reading of this machine's wall clock, with which the clients' clocks are compared.
    /// Call it before each step.
    pub fn set_wall_clock(&mut self, time_since_epoch: Duration) {
        self.dispatcher.unix_ms = time_since_epoch.as_millis() as u64;
    }

    /// Returns when [`Gateway::poll`] must next be called, if nothing arrives before.
    pub fn get_next_poll(&self) -> Timestamp {
        let times = [self.dispatcher.get_flush_time(), self.status_hold.get_deadline()];
        self.clock.convert_deadline(times.into_iter().flatten().fold(self.next_flush, Ord::min))
    }

    pub fn handle_input(
        &mut self,
        raw_now: Timestamp,
        input: Input<GatewayMessage>,
        outbox: &mut Outbox,
    ) {
        let now = self.clock.read_time(raw_now);
        match input {
            Input::Message { source, message } => {
                self.handle_message(raw_now, source, &message, outbox);
                // It was verified on arrival, and has since waited in a queue. No answer has left yet.
                assert!(message.is_intact(), "{message:?} is corrupt in this process's memory");
            }
            Input::SessionOpened { session, identity } => {
                self.sessions.open_session(session, &identity, &self.config);
            }
            Input::Request { session, request } => {
                self.handle_request(now, session, request, outbox)
            }
            Input::SessionClosed { session } => self.close_session(session),
            Input::ConfigChanged(config) => self.adopt_config(now, config),
        }
    }

    /// Sends what is due. Call it after each group of inputs, and at [`Gateway::get_next_poll`].
    pub fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) {
        let now = self.clock.poll(now, outbox);
        self.lookups.poll(now, &self.order, &self.results, outbox);
        // Each request then has one round of a paced client's attempts, whenever the answers arrive.
        if self.queued_bytes > 0 && self.dispatcher.get_flush_time().is_some_and(|time| time <= now)
        {
            self.drain_queues(now, outbox);
        }
        if std::mem::take(&mut self.has_new_credit) {
            self.drain_lane_queues(now, outbox);
        }
        let response_count = outbox.responses.len();
        if now >= self.next_flush {
            self.flush_answers(now, outbox);
        } else if self.status_hold.get_deadline().is_none_or(|deadline| now >= deadline) {
            self.status_hold.is_holding = false;
            self.sessions.flush_results(now, outbox);
        }
        self.answers.count_responses(
            outbox.responses[response_count..].iter().map(|(_, response)| response),
        );
        self.dispatcher.flush_at_cutoff(now, &self.cutoff, outbox);
        self.stage_timer.finish_step(now, self.dispatcher.get_flush_time().is_none(), outbox);
    }

    fn flush_answers(&mut self, now: Timestamp, outbox: &mut Outbox) {
        if now >= self.next_expiry {
            self.next_expiry = now + SUBSCRIPTION_RENEWAL;
            self.abandon_expired(now);
            self.update_outages(now);
        }
        if now >= self.next_old_end.1 {
            self.sessions.old_end = self.next_old_end.0;
            self.next_old_end = (self.order.get_end().position, now + OLD_ID_INTERVAL);
        }
        self.drain_queues(now, outbox);
        self.order.poll(now, outbox);
        self.results.poll(now, &mut self.sessions, outbox);
        self.dispatcher.report_forward_queues(now, outbox);
        self.update_lane_shares(now);
        let terms = self.get_credit_terms(now);
        let is_any_waiting =
            self.sessions.flush_answers(now, &terms, &mut self.status_hold, outbox)
                || !self.lookups.is_empty();
        self.next_flush =
            now + if is_any_waiting { self.flush_timeout } else { SUBSCRIPTION_RENEWAL };
    }

    fn handle_request(
        &mut self,
        now: Timestamp,
        session: SessionId,
        request: Request,
        outbox: &mut Outbox,
    ) {
        let Some(client) = self.sessions.find_session(session) else { return };
        match request {
            Request::Submit { tags, batch } => {
                client.unix_ms = None;
                self.handle_submit(now, session, &tags, None, batch, outbox)
            }
            Request::CheckedSubmit { tags, checksum, unix_ms, batch } => {
                client.unix_ms = unix_ms.filter(|&unix_ms| self.dispatcher.is_clock_near(unix_ms));
                self.handle_submit(now, session, &tags, Some(checksum), batch, outbox)
            }
            Request::CutoffProbe { sent_at } => {
                let slack_us = self.cutoff.get_slack(now).map(|slack| slack.as_micros() as u64);
                client.cutoff = slack_us.map(|us| Timestamp(sent_at.0.wrapping_add(us)));
            }
            Request::LookUp { batch } => self.handle_lookup(now, session, &batch, outbox),
            Request::Frontiers => {
                let frontiers = self.order.get_frontiers().to_vec();
                outbox.send_response(session, lanecast_protocol::Response::Frontiers(frontiers));
            }
            Request::Head => self.handle_head_request(now, session, outbox),
            _ => outbox.answer_status_request(session, &request, || self.get_status(now)),
        }
    }

    /// Leaders announce themselves, so lane nodes that are added or removed need nothing here.
    fn adopt_config(&mut self, now: Timestamp, config: Arc<ClusterConfig>) {
        let node = config.find_node(self.node);
        if let Some(node) = node {
            self.clock.update_config(&config, node);
            self.order.update_config(&config, node, now);
            self.results.update_replicas(&config, node, now);
        }
        self.sessions.is_draining = node.is_none_or(|node| node.draining);
        self.sessions.update_limits(&config.limits);
        self.config = config;
    }

    #[deny(clippy::wildcard_enum_match_arm)]
    fn handle_message(
        &mut self,
        raw_now: Timestamp,
        source: Endpoint,
        message: &GatewayMessage,
        outbox: &mut Outbox,
    ) {
        let now = self.clock.read_time(raw_now);
        match *message {
            GatewayMessage::AdmissionResults {
                request_id,
                ref admission_results,
                slack_us,
                held_us,
                round_trip_us,
                append_queue_us,
                ..
            } => {
                let convert_us = |duration_us: u32| Duration::from_micros(duration_us.into());
                let timing = slack_us.map(|slack_us| LeaderTiming {
                    wait: convert_us(held_us) + convert_us(slack_us),
                    round_trip: convert_us(round_trip_us),
                    append_queue: convert_us(append_queue_us),
                });
                self.handle_admission_results(
                    now,
                    source.node,
                    request_id,
                    admission_results,
                    timing,
                );
            }
            GatewayMessage::Summary(ref summary) => self.handle_summary(now, source, summary),
            GatewayMessage::Leaderships { ref leaderships, is_disk_full, is_degraded } => {
                if source.node == self.node {
                    self.slowness.record_node_state(now, is_degraded);
                    let node = self.config.find_node(self.node);
                    self.sessions.is_draining =
                        is_degraded || node.is_none_or(|node| node.draining);
                }
                if is_disk_full {
                    let lanes = self
                        .config
                        .iter_lanes()
                        .filter(|lane| lane.1.members.contains(&source.node));
                    lanes.for_each(|(lane, _)| self.dispatcher.record_full_disk(now, lane));
                }
                if !self.reachability.is_unreachable(source.node) {
                    self.dispatcher.end_relay(source.node);
                }
                let changed_lanes =
                    self.dispatcher.handle_leaderships(now, source.node, leaderships);
                if !changed_lanes.is_empty() {
                    self.handle_new_leaders(now, &changed_lanes);
                }
                self.drop_unreachable_leader(now, source.node);
            }
            GatewayMessage::Results { start, end, ref rejections, .. } => {
                self.stage_timer.record_results(now, end);
                self.results.handle_results(
                    now,
                    source,
                    start..end,
                    rejections,
                    &mut self.sessions,
                );
                self.status_hold.record_results(now, self.results.get_applied_end());
            }
            GatewayMessage::ResultLookupReply { ref results, .. } => {
                self.results.handle_lookup_reply(now, source, results, &mut self.sessions);
                self.lookups.handle_results(results);
            }
            GatewayMessage::IdQueryReply(ref reply) => {
                self.lookups.handle_reply(reply, &self.order)
            }
            GatewayMessage::LinkProbe { is_answered } => {
                self.handle_link_probe(now, source.node, is_answered);
                outbox.send_message(source, LaneMessage::LinkReply);
                let is_member = |lane: lanecast_protocol::LaneId| {
                    self.config.lanes[lane.to_index()].members.contains(&source.node)
                };
                if self.iter_unreachable_lanes().any(is_member) {
                    outbox.send_message(source, LaneMessage::RelayRequest);
                }
            }
            GatewayMessage::RelayOffer { ref leaderships } => {
                self.handle_relay_offer(now, source.node, leaderships);
            }
            GatewayMessage::Credit { ref lanes } => {
                let round_duration = self.config.get_round_duration();
                self.dispatcher.handle_credit(now, source.node, lanes, round_duration);
                self.has_new_credit = true;
            }
            GatewayMessage::RateReply { sent_at, time } => {
                self.clock.handle_reply(raw_now, source, sent_at, time);
            }
        }
    }

    fn get_status(&self, now: Timestamp) -> RoleStatus {
        RoleStatus::Gateway(GatewayStatus {
            head: self.order.get_end(),
            session_count: self.sessions.get_session_count() as u32,
            leaderless_lane_count: self.dispatcher.count_leaderless_lanes(now) as u32,
            answers: Box::new(self.answers.clone()),
        })
    }
}
