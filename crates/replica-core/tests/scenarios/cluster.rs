//! A replica in the region `east`, one scripted source per region, and a network between them.
//! Every applied transaction is compared with an order computed here, as it is applied.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use lanecast_protocol::*;
use lanecast_protocol::{LaneMessage, NodeMessage, ReplicaMessage};
use lanecast_replica_core::{
    AppliedBatch, DiskCompletion, Replica, ReplicaHost, SnapshotOptions, SnapshotStore,
};
use lanecast_storage::disk::MemoryDisk;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::source::ScriptedSource;

pub const NEAR: usize = 0;
pub const MIDDLE: usize = 1;
pub const FAR: usize = 2;
pub const ROUND_MS: u64 = 5;
pub const FIRST_REPLICA_ID: u16 = 3;
pub const GATEWAY: Endpoint = Endpoint { node: NodeId(0), role: Role::Gateway };
const DIRECTORY: &str = "/replica";
/// A write that fails with this error is a power loss.
pub const CRASH: io::ErrorKind = io::ErrorKind::Interrupted;
const AGGREGATOR: Endpoint = Endpoint { node: NodeId(0), role: Role::Aggregator };
pub const LARGE_QUERY: &[u8] = b"large";
pub const LARGE_ANSWER_BYTES: usize = 256 << 10;
/// Advances `CPU_TIME` by 10 ms.
pub const SLOW_QUERY: &[u8] = b"slow";
const REPLACEMENT_STREAM_ID_OFFSET: u64 = 1 << 59;
/// Is never answered, and adds its reporter to `DEFERRED_REPORTERS`.
pub const DEFERRED_QUERY: &[u8] = b"deferred";
const ONE_WAY_DELAYS_MS: [u64; 3] = [0, 15, 40];

thread_local! {
    pub static DEFERRED_REPORTERS: std::cell::RefCell<Vec<QueryReporter>> = Default::default();
    pub static CPU_TIME: Cell<Duration> = Cell::default();
}

#[derive(Default)]
pub struct Faults {
    pub digest_offset: u8,
    pub is_next_result_wrong: bool,
    pub is_damaged: bool,
    pub has_slow_digest: bool,
    pub lacks_initial_state: bool,
    /// The confirmed end of the history index at its last discard.
    pub kept_index_end: Option<Position>,
    confirmed_index_end: Position,
    pub index_epoch: u64,
    /// The confirmed end of the history index when it was last opened.
    pub opened_index_end: Position,
    pub backfill_request: Option<BackfillRequest>,
    pub lacks_index: bool,
    /// The end of the positions that the index lacks, and may yet get.
    pub pending_end: Option<Position>,
    /// The argument of each call of `open_index`.
    pub opened_positions: Vec<Position>,
}

/// Rejects every third position, and echoes queries. Clones share their faults.
#[derive(Clone)]
pub struct Counter {
    name: &'static str,
    count: u64,
    pub faults: Arc<Mutex<Faults>>,
}

impl Counter {
    pub fn new(name: &'static str) -> Counter {
        Counter { name, count: 0, faults: Arc::default() }
    }
}

pub fn compute_expected_result(position: Position) -> ResultCode {
    ResultCode(if position.0.is_multiple_of(3) { 1 + (position.0 % 7) as u16 } else { 0 })
}

impl HistoryIndex for Counter {
    fn open_index(&mut self, position: Position, config: Arc<ClusterConfig>) {
        let mut faults = self.faults.lock().unwrap();
        faults.opened_positions.push(position);
        (faults.index_epoch, faults.opened_index_end) =
            (config.get_epoch(), faults.confirmed_index_end);
    }

    fn confirm_positions(&mut self, end: Position) {
        let mut faults = self.faults.lock().unwrap();
        faults.confirmed_index_end = faults.confirmed_index_end.max(end);
    }

    fn discard_unconfirmed_positions(&mut self) {
        let mut faults = self.faults.lock().unwrap();
        faults.kept_index_end = Some(faults.confirmed_index_end);
    }

    fn is_backfill_pending(&self) -> bool {
        self.faults.lock().unwrap().pending_end.is_some()
    }

    fn verify_positions(&mut self, positions: Range<Position>) -> bool {
        positions.is_empty() || self.faults.lock().unwrap().pending_end <= Some(positions.start)
    }

    fn take_backfill_request(&mut self) -> Option<BackfillRequest> {
        self.faults.lock().unwrap().backfill_request.take()
    }

    /// Echoes `request`.
    fn answer_peer(&mut self, request: Vec<u8>) -> Option<DeferredAnswer> {
        let (sender, receiver) = std::sync::mpsc::channel();
        sender.send(Ok(request)).unwrap();
        Some(receiver)
    }
}

impl StateMachine for Counter {
    fn get_history_index(&mut self) -> Option<&mut dyn HistoryIndex> {
        let lacks_index = self.faults.lock().unwrap().lacks_index;
        if lacks_index { None } else { Some(self) }
    }

    fn get_name(&self) -> &str {
        self.name
    }

    fn apply_batch(&mut self, _: Position, batch: &Batch, results: &mut Vec<ResultCode>) {
        for _ in batch.iter() {
            let is_wrong = std::mem::take(&mut self.faults.lock().unwrap().is_next_result_wrong);
            let expected = compute_expected_result(Position(self.count));
            results.push(ResultCode(expected.0 + u16::from(is_wrong)));
            self.count += 1;
        }
    }

    fn list_timer_payloads(&mut self, _: CommitTime, _: u64) -> Vec<Vec<u8>> {
        vec![vec![0xfe]]
    }

    fn compute_digest(&self) -> StateDigest {
        let mut digest: StateDigest = blake3::hash(&self.count.to_le_bytes()).into();
        digest[0] ^= self.faults.lock().unwrap().digest_offset;
        digest
    }

    fn has_incremental_digest(&self) -> bool {
        !self.faults.lock().unwrap().has_slow_digest
    }

    fn verify_next_part(&mut self) -> Result<(), String> {
        if self.faults.lock().unwrap().is_damaged { Err("injected fault".into()) } else { Ok(()) }
    }

    fn write_snapshot(&self, output: &mut dyn io::Write) -> io::Result<()> {
        output.write_all(&self.count.to_le_bytes())
    }

    fn restore_snapshot(&mut self, input: &mut dyn io::Read) -> io::Result<()> {
        let mut bytes = [0; 8];
        input.read_exact(&mut bytes).map(|()| self.count = u64::from_le_bytes(bytes))
    }

    /// Lists the readers of two in three transactions, one of them twice and one needlessly.
    fn list_readers(
        &self,
        row: Transaction<'_>,
        result: ResultCode,
        readers: &mut Vec<ClientId>,
    ) -> bool {
        readers.extend([row.client_id, ClientId(2), row.client_id]);
        result == ResultCode::SUCCESS
    }

    fn create_initial_state(&self) -> Option<Box<dyn StateMachine>> {
        let is_supported = !self.faults.lock().unwrap().lacks_initial_state;
        is_supported.then(|| Box::new(Counter::new(self.name)) as _)
    }

    fn defer_monitored_query(
        &self,
        _: ClientId,
        _: Position,
        request: &[u8],
        reporter: QueryReporter,
    ) -> Option<DeferredAnswer> {
        (request == DEFERRED_QUERY).then(|| {
            DEFERRED_REPORTERS.with_borrow_mut(|reporters| reporters.push(reporter));
            std::sync::mpsc::channel().1
        })
    }

    fn answer_query(&self, _: ClientId, request: &[u8]) -> Result<Vec<u8>, QueryError> {
        if request == SLOW_QUERY {
            CPU_TIME.set(CPU_TIME.get() + Duration::from_millis(10));
        }
        Ok(if request == LARGE_QUERY { vec![0; LARGE_ANSWER_BYTES] } else { request.to_vec() })
    }
}

#[derive(Default)]
pub struct Host {
    /// The client and ID of each transaction of the complete rounds, in global order.
    pub expected_order: Vec<(ClientId, Vec<u8>)>,
    pub queued_bytes: BTreeMap<SessionId, usize>,
    applied_count: usize,
}

impl ReplicaHost for Host {
    fn get_queued_bytes(&self, session: SessionId) -> usize {
        self.queued_bytes.get(&session).copied().unwrap_or(0)
    }

    fn record_batch(&mut self, applied: AppliedBatch<'_>) {
        assert_eq!(applied.first_position.0, self.applied_count as u64);
        for transaction in applied.batch.iter() {
            let actual = (transaction.client_id, transaction.id.to_vec());
            assert_eq!(Some(&actual), self.expected_order.get(self.applied_count));
            self.applied_count += 1;
        }
    }

    fn record_restore(&mut self, position: Position) {
        self.applied_count = position.0 as usize;
    }
}

enum Delivery {
    ToSource(usize, NodeMessage),
    ToReplica(Endpoint, ReplicaMessage),
}

pub struct Cluster {
    pub config: Arc<ClusterConfig>,
    replica_index: usize,
    /// The replica's initial state.
    pub counter: Counter,
    pub replica: Replica<Counter>,
    pub disk: MemoryDisk,
    store: SnapshotStore,
    /// The crashes that a failure of `disk` has caused.
    pub crash_count: usize,
    pub host: Host,
    pub sources: Vec<ScriptedSource>,
    /// The committed log of each lane.
    pub logs: Vec<Vec<Entry>>,
    round: Round,
    pub now_ms: u64,
    /// The time of the replica's last start.
    start_ms: u64,
    /// Keyed by delivery time and send order.
    in_flight: BTreeMap<(u64, u64), Delivery>,
    message_count: u64,
    random: StdRng,
    /// The probability that a message is lost, and also that it is duplicated.
    pub loss_ratio: f64,
    pub jitter_ms: u64,
    pub payload_bytes: usize,
    /// Whether all new entries are skips.
    pub is_idle: bool,
    /// If set, new entries have this time plus that of their round.
    pub base_time_ms: Option<u64>,
    pub is_replica_paused: bool,
    /// Whether the sources deny a copy the log from which it would compute its own state.
    pub is_history_trimmed: bool,
    pub responses: BTreeMap<SessionId, Vec<Response>>,
    /// The sessions that answer no ping.
    pub unread_sessions: Vec<SessionId>,
    pub closed_sessions: Vec<SessionId>,
    /// The end of each session's last read pause.
    pub read_pause_ends_ms: BTreeMap<SessionId, u64>,
    pub receipt_sessions: Vec<SessionId>,
    pub gateway_messages: Vec<NodeMessage>,
    /// The `snapshot_indexes` of the last retention report.
    pub reported_indexes: Vec<LogIndex>,
    /// The number of feed requests that have ended a stream.
    pub closed_stream_count: usize,
    pub probe_replies: Vec<NodeMessage>,
    pub peer_messages: Vec<(NodeId, ReplicaMessage)>,
}

fn build_config(lane_count: usize, replica_count: usize) -> Arc<ClusterConfig> {
    let lane = "{ home_region = 'east', members = [2, 1, 0] },".repeat(lane_count);
    let format_replica = |index| {
        let id = usize::from(FIRST_REPLICA_ID) + index;
        format!(
            "{{ id = {id}, name = 'r{index}', region = 'east', address = '127.0.0.1:1{id}', roles = ['replica'] }},"
        )
    };
    let replicas: String = (0..replica_count).map(format_replica).collect();
    let text = format!(
        "format_version = 1
        cluster_id = '00000000000000000000000000000000'
        regions = ['east', 'central', 'west']
        rtt_ms = {{ east-central = 30, east-west = 80 }}
        settings.state_machine = 'counter'
        lanes = [{lane}]
        nodes = [
          {{ id = 0, name = 'a', region = 'east', address = '127.0.0.1:1', roles = ['lane', 'gateway', 'aggregator'] }},
          {{ id = 1, name = 'b', region = 'central', address = '127.0.0.1:2', roles = ['lane'] }},
          {{ id = 2, name = 'c', region = 'west', address = '127.0.0.1:3', roles = ['lane'] }},
          {replicas}
        ]"
    );
    Arc::new(ClusterConfig::from_toml(&text).unwrap())
}

fn create_replica(
    config: &Arc<ClusterConfig>,
    index: usize,
    counter: &Counter,
    disk: &MemoryDisk,
    now_ms: u64,
) -> (Replica<Counter>, SnapshotStore) {
    let options = SnapshotOptions { chunk_bytes: 3, ..SnapshotOptions::default() };
    let store =
        SnapshotStore::open(Arc::new(disk.clone()), Path::new(DIRECTORY), config, options).unwrap();
    let now = Timestamp(now_ms * 1000);
    let node = &config.nodes[usize::from(FIRST_REPLICA_ID) + index];
    (
        Replica::open(now, config.clone(), node, now_ms << 16, counter.clone(), &store).unwrap(),
        store,
    )
}

impl Cluster {
    pub fn new(lane_count: usize, seed: u64) -> Cluster {
        let random = StdRng::seed_from_u64(seed);
        Cluster { random, ..Cluster::with_peers(lane_count, 0, 1, Counter::new("counter")) }
    }

    /// Runs one of `replica_count` replicas. The caller delivers its `peer_messages`.
    pub fn with_peers(
        lane_count: usize,
        replica_index: usize,
        replica_count: usize,
        counter: Counter,
    ) -> Cluster {
        let config = build_config(lane_count, replica_count);
        let disk = MemoryDisk::default();
        let (replica, store) = create_replica(&config, replica_index, &counter, &disk, 0);
        Cluster {
            replica,
            store,
            disk,
            crash_count: 0,
            replica_index,
            counter,
            config,
            host: Host::default(),
            sources: (0..3).map(|_| ScriptedSource::new(lane_count)).collect(),
            logs: vec![Vec::new(); lane_count],
            round: Round(0),
            now_ms: 0,
            start_ms: 0,
            in_flight: BTreeMap::new(),
            message_count: 0,
            random: StdRng::seed_from_u64(replica_index as u64),
            loss_ratio: 0.0,
            jitter_ms: 0,
            payload_bytes: 8,
            is_idle: false,
            base_time_ms: None,
            is_replica_paused: false,
            is_history_trimmed: false,
            responses: BTreeMap::new(),
            unread_sessions: Vec::new(),
            closed_sessions: Vec::new(),
            read_pause_ends_ms: BTreeMap::new(),
            receipt_sessions: Vec::new(),
            gateway_messages: Vec::new(),
            reported_indexes: Vec::new(),
            closed_stream_count: 0,
            probe_replies: Vec::new(),
            peer_messages: Vec::new(),
        }
    }

    /// Removes near members, so that each source is the nearest member of some lanes.
    pub fn spread_lanes_over_sources(&mut self) {
        let config = Arc::make_mut(&mut self.config);
        for (index, lane) in config.lanes.iter_mut().enumerate() {
            lane.members.truncate(3 - index % 3);
        }
        self.restart_replica();
    }

    pub fn announce_restores(&mut self, restores: Vec<Restore>) {
        self.update_config(|config| config.restores = restores);
    }

    pub fn update_config(&mut self, change: impl FnOnce(&mut ClusterConfig)) {
        change(Arc::make_mut(&mut self.config));
        self.deliver_input(Input::ConfigChanged(self.config.clone()));
    }

    pub fn remove_remote_members(&mut self) {
        for lane in &mut Arc::make_mut(&mut self.config).lanes {
            lane.members = vec![NodeId(NEAR as u16)];
        }
        self.restart_replica();
    }

    pub fn set_snapshot_interval(&mut self, round_count: u64) {
        let config = Arc::make_mut(&mut self.config);
        config.retention.snapshot_interval_s =
            (round_count * config.settings.round_ms) as f64 / 1e3;
        self.restart_replica();
    }

    /// Runs a pass and its disk tasks. An error means that a write has failed.
    fn run_pass(&mut self, outbox: &mut Outbox) -> io::Result<()> {
        let now = Timestamp(self.now_ms * 1000);
        self.replica.run_pass(now, &mut self.host, outbox)?;
        for task in Vec::from_iter(self.replica.take_disk_tasks()) {
            match self.store.execute_task(task) {
                Some(DiskCompletion::WriteFailed(_, error)) if error.kind() == CRASH => {
                    return Err(error);
                }
                Some(completion) => self.replica.handle_completion(now, completion, outbox)?,
                None => {}
            }
        }
        Ok(())
    }

    pub fn restart_replica(&mut self) {
        let Cluster { config, replica_index, counter, disk, now_ms, .. } = self;
        (self.replica, self.store) = create_replica(config, *replica_index, counter, disk, *now_ms);
        self.start_ms = self.now_ms;
        self.host.applied_count = self.replica.build_status().applied.position.0 as usize;
        // The scripted sources have no leases, which would end the earlier stream's cursors.
        self.in_flight.retain(|_, delivery| matches!(delivery, Delivery::ToReplica(..)));
        self.sources.iter_mut().for_each(ScriptedSource::clear_cursors);
    }

    /// Tells a replica that has restored no peer's snapshot that every source has trimmed lane 0.
    pub fn report_trimmed_log(&mut self) {
        self.is_history_trimmed = true;
        self.report_trim_to_stream(0);
    }

    pub fn report_trim_to_stream(&mut self, stream_id_offset: u64) {
        let (stream_id, first_index) =
            ((self.start_ms << 16) + stream_id_offset, LogIndex(self.logs[0].len() as u64));
        for node in (0..3).map(NodeId) {
            let message = ReplicaMessage::Relay(RelayMessage::FeedTrimmed {
                stream_id,
                lane: LaneId(0),
                first_index,
            });
            self.deliver_input(Input::Message {
                source: Endpoint { node, role: Role::Lane },
                message,
            });
        }
    }

    pub fn count_result_blocks(&self) -> u64 {
        let mut length = 0;
        let path = Path::new(DIRECTORY).join("results");
        self.disk.modify_file(&path, |bytes| length = bytes.len()).unwrap();
        (length / crate::result_repair::BLOCK_BYTES) as u64
    }

    pub fn get_head(&self) -> Position {
        Position(self.host.expected_order.len() as u64)
    }

    pub fn get_applied(&self) -> Position {
        Position(self.host.applied_count as u64)
    }

    /// Returns the number of lanes that each source streams.
    pub fn count_feeds(&self) -> Vec<usize> {
        self.sources.iter().map(ScriptedSource::count_feeds).collect()
    }

    /// Returns the number of streams that the sources serve.
    pub fn count_streams(&self) -> usize {
        self.count_feeds().into_iter().sum::<usize>() / self.logs.len()
    }

    /// Returns an entry of `count` transactions that follows `previous`.
    pub fn build_entry(
        &self,
        lane: LaneId,
        term: u64,
        previous: Option<&Entry>,
        count: u64,
    ) -> Entry {
        let round = Round(previous.map_or(1, |entry| entry.round.0 + 1));
        let payload = vec![0; self.payload_bytes];
        let mut builder = BatchBuilder::default();
        for offset in 0..count {
            let id = format!("{lane}-{term}-{round}-{offset}");
            let client_id = ClientId(1 + offset as u32);
            builder.push(Transaction { client_id, id: id.as_bytes(), payload: &payload });
        }
        let previous = previous.map_or(EntryId::default(), Entry::compute_id);
        let time =
            self.base_time_ms.and_then(|base| CommitTime::from_unix_ms(base + round.0 * ROUND_MS));
        Entry::with_time(lane, Term(term), previous, round, None, builder.take_batch().into(), time)
    }

    /// Commits the next entry of `lane`, a skip or up to 3 transactions, and replicates it.
    pub fn commit_entry(&mut self, lane: LaneId) {
        let log = &self.logs[lane.to_index()];
        let count = if self.is_idle { 0 } else { (log.len() as u64 * 3 + u64::from(lane.0)) % 4 };
        let entry = self.build_entry(lane, 2, log.last(), count);
        self.logs[lane.to_index()].push(entry);
        for source in &mut self.sources {
            source.replicate_log(lane, &self.logs[lane.to_index()]);
        }
    }

    /// Writes `entry_count` entries of a deposed leader after lane 0's committed log on the near source.
    pub fn write_stale_tail(&mut self, entry_count: usize) {
        let mut previous = self.logs[0].last().cloned();
        for _ in 0..entry_count {
            let entry = self.build_entry(LaneId(0), 1, previous.as_ref(), 3);
            self.sources[NEAR].write_entry(entry.clone());
            previous = Some(entry);
        }
    }

    /// Completes the next round and sends its summary.
    pub fn complete_round(&mut self) {
        let (lane_count, index) = (self.logs.len(), self.round.0 as usize);
        self.round.0 += 1;
        for lane in (0..lane_count).map(|rank| (index + 1 + rank) % lane_count) {
            if self.logs[lane].len() == index {
                self.commit_entry(LaneId(lane as u16));
            }
            let batch = self.logs[lane][index].batch.to_batch();
            (self.host.expected_order)
                .extend(batch.iter().map(|item| (item.client_id, item.id.to_vec())));
        }
        self.send_summary();
    }

    /// Runs with one new round every `ROUND_MS`.
    pub fn run_rounds(&mut self, round_count: u64) {
        for _ in 0..round_count {
            self.complete_round();
            self.advance_time(ROUND_MS);
        }
    }

    /// Runs without new rounds.
    pub fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now_ms += 1;
            self.run_step();
        }
    }

    /// Runs without new rounds until all complete ones are applied.
    #[track_caller]
    pub fn wait_until_applied(&mut self, timeout_ms: u64) {
        let deadline_ms = self.now_ms + timeout_ms;
        while self.replica.build_status().applied.round < self.round {
            assert!(self.now_ms < deadline_ms, "applied={}", self.get_applied());
            self.advance_time(1);
        }
        assert_eq!(self.get_applied(), self.get_head());
    }

    pub fn open_session(&mut self, session: u64, client_id: ClientId) -> SessionId {
        let identity = ClientIdentity { client_id, home_region: "east".to_owned() };
        self.deliver_input(Input::SessionOpened { session: SessionId(session), identity });
        SessionId(session)
    }

    pub fn send_request(&mut self, session: SessionId, request: Request) {
        self.deliver_input(Input::Request { session, request });
    }

    pub fn take_responses(&mut self, session: SessionId) -> Vec<Response> {
        self.responses.remove(&session).unwrap_or_default()
    }

    pub fn deliver_input(&mut self, input: Input<ReplicaMessage>) {
        let mut outbox = Outbox::default();
        self.replica.handle_input(Timestamp(self.now_ms * 1000), input, &mut outbox).unwrap();
        self.route_outbox(outbox);
    }

    fn run_step(&mut self) {
        // The pass comes first, so that a resumed replica sees its timers before its sockets.
        if !self.is_replica_paused {
            let mut outbox = Outbox::default();
            match self.run_pass(&mut outbox) {
                Ok(()) => self.route_outbox(outbox),
                Err(error) if error.kind() == CRASH => {
                    self.crash_count += 1;
                    self.disk.clear_failure();
                    self.disk.lose_power(&mut self.random);
                    self.restart_replica();
                }
                Err(error) => panic!("{error}"),
            }
        }
        for index in 0..self.sources.len() {
            if !self.sources[index].is_paused {
                let source = Endpoint { node: NodeId(index as u16), role: Role::Lane };
                for message in self.sources[index].poll_messages(self.now_ms) {
                    self.transmit_message(index, || Delivery::ToReplica(source, message.clone()));
                }
            }
        }
        let due: Vec<_> = (self.in_flight)
            .extract_if(..(self.now_ms + 1, 0), |_, delivery| match delivery {
                Delivery::ToSource(index, _) => !self.sources[*index].is_paused,
                Delivery::ToReplica(..) => !self.is_replica_paused,
            })
            .collect();
        for (_, delivery) in due {
            match delivery {
                Delivery::ToSource(
                    _,
                    NodeMessage::Lane(LaneMessage::FeedRequest { stream_id, .. }),
                ) if self.is_history_trimmed
                    && stream_id == (self.start_ms << 16) + REPLACEMENT_STREAM_ID_OFFSET =>
                {
                    self.report_trim_to_stream(REPLACEMENT_STREAM_ID_OFFSET);
                }
                Delivery::ToSource(
                    index,
                    NodeMessage::Lane(LaneMessage::FeedRequest { stream_id, cursors }),
                ) => {
                    self.closed_stream_count += usize::from(cursors.is_empty());
                    self.sources[index].handle_request(stream_id, &cursors);
                }
                Delivery::ToSource(
                    _,
                    NodeMessage::Lane(LaneMessage::RetentionReport { snapshot_indexes, .. }),
                ) => self.reported_indexes = snapshot_indexes,
                Delivery::ToSource(_, NodeMessage::Lane(LaneMessage::RetentionHold { .. })) => {}
                Delivery::ToSource(_, message) => panic!("unexpected message {message:?}"),
                Delivery::ToReplica(source, message) => {
                    self.deliver_input(Input::Message { source, message });
                }
            }
        }
    }

    fn route_outbox(&mut self, outbox: Outbox) {
        for (destination, message) in outbox.messages {
            let index = usize::from(destination.node.0);
            match destination.role {
                Role::Relay | Role::Http => {
                    unreachable!("no node has the role {}", destination.role)
                }
                Role::Lane
                    if matches!(
                        message,
                        NodeMessage::Lane(LaneMessage::RecoveryProbeReply { .. })
                    ) =>
                {
                    self.probe_replies.push(message);
                }
                Role::Lane => {
                    self.transmit_message(index, || Delivery::ToSource(index, message.clone()))
                }
                Role::Aggregator => self.send_summary(),
                Role::Gateway => self.gateway_messages.push(message),
                Role::Replica => {
                    self.peer_messages.push((destination.node, message.try_into().unwrap()))
                }
            }
        }
        for (session, duration) in outbox.read_pauses {
            self.read_pause_ends_ms.insert(session, self.now_ms + duration.as_millis() as u64);
        }
        self.receipt_sessions.extend(outbox.receipt_sessions);
        self.closed_sessions.extend(outbox.closed_sessions);
        for (session, response) in outbox.responses {
            match response {
                Response::TailPing if self.unread_sessions.contains(&session) => {}
                Response::TailPing => self.send_request(session, Request::TailPong),
                _ => self.responses.entry(session).or_default().push(response),
            }
        }
    }

    fn send_summary(&mut self) {
        let get_frontier = |log: &Vec<Entry>| log.last().map(Entry::compute_id).unwrap_or_default();
        let message = ReplicaMessage::Summary(Summary {
            is_delayed: false,
            checksums: Default::default(),
            after_round: self.round,
            end: OrderPoint { round: self.round, position: self.get_head() },
            low_watermark: OrderPoint::default(),
            slots: Vec::new(),
            frontiers: self.logs.iter().map(get_frontier).collect(),
        });
        self.transmit_message(NEAR, || Delivery::ToReplica(AGGREGATOR, message.clone()));
    }

    fn transmit_message(&mut self, region: usize, build_delivery: impl Fn() -> Delivery) {
        let is_lost = self.random.random_bool(self.loss_ratio);
        let is_duplicated = self.random.random_bool(self.loss_ratio);
        for _ in 0..usize::from(!is_lost) + usize::from(is_duplicated) {
            let delay_ms = ONE_WAY_DELAYS_MS[region] + self.random.random_range(0..=self.jitter_ms);
            self.message_count += 1;
            self.in_flight.insert((self.now_ms + delay_ms, self.message_count), build_delivery());
        }
    }
}
