//! All lanes of one node: routes inputs to them and gathers their work into one group commit.

mod completions;
mod control;
mod credit;
mod egress;
mod feeds;
mod forward_relay;
mod forwards;
mod ingress;
mod inputs;
mod poll;
mod reconfiguration;
mod recovery_probe;
mod timeliness;
mod unconfirmed_refusals;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use lanecast_merge::{FeedServer, OrderView, RecordCountTable};
use lanecast_protocol::{
    ClusterConfig, Endpoint, IdHasher, LaneId, MemberStatus, NodeConfig, NodeId, PayloadSplit,
    Role, Timestamp,
};
use lanecast_timing::CalibratedClock;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

pub(crate) use self::forward_relay::ReplyPath;
use self::timeliness::WorkerTimers;
use crate::Effects;
use crate::catch_up::CatchUpScheduler;
use crate::clock_sync::ClockSync;
use crate::consensus::Member;
use crate::disk_check::DiskCheck;
use crate::effects::WalWrite;
use crate::expiry::{CommittedExpiries, OperatorSessions};
use crate::forward_filter::ForwardFilter;
use crate::gateway_schedule::GatewaySchedule;
use crate::group_commit::GroupCommit;
use crate::health::Health;
use crate::host_context::HostContext;
use crate::id_backfill::IdBackfill;
use crate::id_query::IdQueries;
use crate::id_tracker::IdTracker;
use crate::input_controller::InputController;
use crate::lane::Lane;
use crate::maintenance::MaintenanceScheduler;
use crate::order_lag::OrderLagMonitor;
use crate::peer_monitor::PeerMonitor;
use crate::recovery::LaneRecovery;
use crate::tick_schedule::TickSchedule;

pub struct LaneHost {
    node: NodeId,
    /// Converts the raw times of the public methods. All other times are calibrated.
    clock: CalibratedClock,
    /// Present until the node may vote.
    disk_check: Option<DiskCheck>,
    /// Whether the synced records alone make the votes safe, so that the next process needs no peer.
    has_disk_proof: bool,
    /// Reached by the write that holds the identities that the disk check has renewed.
    proven_record_count_min: u64,
    directory_fingerprint: u64,
    is_disk_full: bool,
    record_counts: RecordCountTable,
    maintenance: MaintenanceScheduler,
    committed_expiries: CommittedExpiries,
    forward_filter: ForwardFilter,
    id_queries: IdQueries,
    operator_sessions: OperatorSessions,
    /// The lanes that this node hosts. None is removed: a former member stays, as a retired one.
    lanes: Vec<Lane>,
    feeds: FeedServer,
    order_lag: OrderLagMonitor,
    unhosted_lanes: Vec<(Member, IdTracker)>,
    /// The index in `lanes` of each lane of the cluster.
    lane_indexes: Vec<Option<usize>>,
    context: HostContext,
    catch_up: CatchUpScheduler,
    input: InputController,
    next_limit_broadcast: Timestamp,
    is_delaying_feeds: bool,
    /// As of the last tick or change of leadership.
    led_lane_count: usize,
    gateways: GatewaySchedule,
    /// The other lane nodes of this region.
    local_peers: Vec<Endpoint>,
    worker_timers: WorkerTimers,
    /// The requests that wait for a peer to confirm the time, each with its arrival.
    held_forwards: VecDeque<(Timestamp, forwards::ForwardRequest)>,
    /// The operator's proposal that waits for the same, with its arrival.
    held_proposal: Option<(Timestamp, lanecast_protocol::ControlRecord)>,
    unconfirmed_replies: VecDeque<unconfirmed_refusals::UnconfirmedReply>,
    /// The size of the batches in `held_forwards`, and in ID commands that have not completed.
    id_queue_bytes: usize,
}

impl LaneHost {
    /// `seed` must differ between all starts of all nodes: new incarnations are drawn from it. `payload_split`
    /// selects only the format of this node's batches, and may differ between nodes.
    pub fn new(
        config: Arc<ClusterConfig>,
        node: &NodeConfig,
        recovery: LaneRecovery,
        hasher: IdHasher,
        payload_split: Option<PayloadSplit>,
        seed: u64,
        now: Timestamp,
    ) -> LaneHost {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let synced_records = recovery.synced_records;
        let disk_check = DiskCheck::new(&recovery, random.random(), now);
        // After a restart of the whole cluster, only the logs know how far the clock had run.
        let rounds = recovery.iter_members().map(|member| member.get_log().get_last().round);
        let clock_sync = ClockSync::new(&config, node, rounds.max().unwrap_or_default(), now);
        let mut host = LaneHost {
            clock: CalibratedClock::new(&config, node, now),
            disk_check: Some(disk_check),
            has_disk_proof: false,
            proven_record_count_min: 0,
            directory_fingerprint: recovery.directory.fingerprint,
            is_disk_full: false,
            record_counts: RecordCountTable::default(),
            maintenance: MaintenanceScheduler::new(&config, node.id, recovery.durable_indexes, now),
            committed_expiries: CommittedExpiries::default(),
            forward_filter: ForwardFilter::default(),
            id_queries: IdQueries::default(),
            operator_sessions: OperatorSessions::default(),
            lanes: Vec::new(),
            feeds: FeedServer::new(now, &config, Role::Lane),
            order_lag: OrderLagMonitor::default(),
            lane_indexes: vec![None; config.lanes.len()],
            unhosted_lanes: recovery.lanes,
            catch_up: CatchUpScheduler::new(),
            input: InputController::default(),
            next_limit_broadcast: now,
            is_delaying_feeds: false,
            led_lane_count: 0,
            context: HostContext {
                config: config.clone(),
                clock_sync,
                wall_clock: Default::default(),
                ticks: TickSchedule::new(&config, now),
                peers: PeerMonitor::new(&config, now),
                health: Health::new(now),
                links: Default::default(),
                limits: recovery.limits,
                hasher,
                order: OrderView::new(&config, node, now),
                random,
                synced_records,
                record_count: synced_records.record_count,
                last_sync_wait: Duration::ZERO,
                wal_write: WalWrite::default(),
                is_write_urgent: false,
                group_commit: GroupCommit::new(&config),
                deferred_messages: Vec::new(),
                payload_split,
                compression_budget: Default::default(),
                lookup_count: 0,
                copying_lane_count: 0,
            },
            node: node.id,
            local_peers: Vec::new(),
            gateways: GatewaySchedule::default(),
            worker_timers: WorkerTimers::default(),
            held_forwards: VecDeque::new(),
            held_proposal: None,
            unconfirmed_replies: VecDeque::new(),
            id_queue_bytes: 0,
        };
        host.start_lanes(now, |member| recovery.hosted_lanes.contains(&member.get_lane()));
        host.update_peers(node);
        host
    }

    /// Sets the reading of this machine's wall clock, from which only commit times are derived. Call
    /// it before each step.
    pub fn set_wall_clock(&mut self, time_since_epoch: Duration) {
        self.context.wall_clock.local_unix_ms = time_since_epoch.as_millis() as u64;
    }

    /// Returns whether the part of the log that recovery skipped has been verified since.
    pub fn is_scrubbed(&self) -> bool {
        self.maintenance.is_scrubbed
    }

    pub fn iter_members(&self) -> impl Iterator<Item = &Member> {
        self.lanes.iter().map(|lane| lane.get_member())
    }

    /// Leaves out the retired members.
    pub fn iter_statuses(&self) -> impl Iterator<Item = MemberStatus> {
        let lanes = self.lanes.iter().filter(|lane| !lane.get_member().is_retired());
        let HostContext { order, health, peers, wall_clock, .. } = &self.context;
        let (head_round, mut health) = (order.get_end().round, health.build_status(peers));
        health.degradation = wall_clock.get_fault().or(health.degradation);
        lanes.map(move |lane| lane.get_status(head_round, health, self.get_disk_voter_status()))
    }

    /// Continues the copy of IDs of `lane` without waiting for a tick.
    fn resume_backfill(&mut self, now: Timestamp, lane: LaneId, effects: &mut Effects) {
        if let Some(index) = self.find_lane_index(lane).filter(|_| self.disk_check.is_none()) {
            self.lanes[index].poll_backfill(now, &self.context, effects);
        }
    }

    /// Calls `update` if this node hosts `lane`.
    fn update_backfill(&mut self, lane: LaneId, update: impl FnOnce(&mut IdBackfill)) {
        if let Some(index) = self.find_lane_index(lane) {
            update(&mut self.lanes[index].backfill);
            self.lanes[index].update_admission(&self.context);
        }
    }

    fn find_lane_index(&self, lane: LaneId) -> Option<usize> {
        *self.lane_indexes.get(lane.to_index())?
    }

    fn find_lane(&mut self, lane: LaneId) -> Option<&mut Lane> {
        self.find_lane_index(lane).map(|index| &mut self.lanes[index])
    }
}
