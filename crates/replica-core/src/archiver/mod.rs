//! A replica's part in the archive: it follows the head, and writes when no other replica does.
//!
//! Timeouts only choose who writes. The store accepts one segment per sequence number, and a writer
//! that finds another's segment at the head stops, so two writers waste uploads but nothing else.
//! A writer starts only from a verified head, and repeats the requests that the store fails.
//!
//! No replica needs to carry the whole stream: the writer has the cluster's workers upload its blocks, and each
//! region's reporter has that region's workers read them back. See `journal/divided-archive.md`.

mod block_checker;
mod checkpoint_reader;
mod failover;
mod jobs;
mod link;
mod peer_heads;
mod probe;
mod replay;
mod segment_reader;
mod uploader;
mod uploads;
mod verifier;
mod worker_pool;
mod writer;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use lanecast_archive::{ArchiveError, ArchiveRequest, BlockReference, ObjectHash, Segment};
use lanecast_protocol::{
    ArchiveMessage, ArchiveStatus, ClusterConfig, Endpoint, FeedEntries, IdExpiry, LaneId,
    LogIndex, NodeConfig, NodeId, OrderPoint, Outbox, ReplicaMessage, Role, Round, StateMachine,
    Timestamp,
};
use lanecast_topology::FanOutPlan;

use crate::applied_state::AppliedState;
use crate::comparator::Comparator;
use crate::confirmer::Confirmer;
use crate::cursor_table::CursorTable;
use crate::history::{HistoryReader, HistorySource};
use crate::stream::OrderedStream;
use block_checker::BlockChecker;
pub(crate) use checkpoint_reader::{CheckpointOutcome, CheckpointReader};
use failover::{Failover, compute_rank, list_successors};
pub(crate) use link::ArchiveLink;
use peer_heads::PeerHeads;
use probe::describe_trimmed_log;
pub(crate) use probe::{EntryRequester, HeadProbe};
pub(crate) use replay::ArchiveReplay;
use segment_reader::SegmentReader;
use uploader::Uploader;
use verifier::HeadVerifier;
use writer::Writer;

/// The interval between segments, and between reads of the head, unless snapshots are more frequent.
const SEGMENT_INTERVAL: Duration = Duration::from_secs(1);
/// The shortest time between two segments, with workers. Only a heavy load fills spans that fast.
const DIVIDED_SEGMENT_GAP_MIN: Duration = Duration::from_millis(150);
/// After an append that lacked a block, a writer uploads alone for this long: a worker may use another archive.
const SOLE_UPLOAD_DURATION: Duration = Duration::from_secs(10);
const MISSING_RESULTS: &str = "the replica has not backfilled its results yet";
/// A writer that has applied this much less than another replica is replaced, and yields to it.
const WRITER_LAG_MAX: Duration = Duration::from_secs(1);
const HISTORY_CREDIT_BYTES: usize = 64 << 20;
/// Separates the stream IDs of the writer and the probes from the replica's others.
const STREAM_ID_OFFSET: u64 = 1 << 62;
/// The shortest interval between two log lines about failures.
const FAILURE_LOG_INTERVAL: Duration = Duration::from_secs(10);

/// The parts of a replica that its writer reads.
pub(crate) struct ArchiverContext<'a, S> {
    pub state: &'a mut AppliedState<S>,
    /// The stream that `state` has applied.
    pub stream: &'a OrderedStream,
    pub comparator: &'a Comparator,
    pub confirmer: &'a Confirmer,
    pub cursors: &'a CursorTable,
    pub is_full_replica: bool,
}

struct Schedule {
    segment_interval: Duration,
    /// The longest time that a span covers. With workers it is shorter, which leaves time to fetch or repeat it.
    span_interval: Duration,
    segment_gap_min: Duration,
    /// An idle order gets a segment after this many rounds, so that lanes can trim their skips.
    idle_round_count: u64,
}

impl Schedule {
    fn new(config: &ClusterConfig) -> Schedule {
        let segment_interval = SEGMENT_INTERVAL.min(config.retention.get_snapshot_interval());
        let (span_interval, segment_gap_min) = match config.list_archive_workers().is_empty() {
            true => (segment_interval, segment_interval.mul_f64(0.8)),
            false => (segment_interval / 2, DIVIDED_SEGMENT_GAP_MIN.min(segment_interval / 4)),
        };
        Schedule {
            segment_interval,
            span_interval,
            segment_gap_min,
            idle_round_count: config.get_snapshot_round_count(),
        }
    }

    /// Returns whether the order from `start` to `end` justifies a segment.
    fn is_segment_needed(&self, start: OrderPoint, end: OrderPoint) -> bool {
        end.position > start.position
            || end.round.0.saturating_sub(start.round.0) >= self.idle_round_count
    }
}

pub(crate) struct Archiver {
    pub link: ArchiveLink,
    pub replay: Option<ArchiveReplay>,
    pub checker: BlockChecker,
    verifier: HeadVerifier,
    failover: Failover,
    node: NodeId,
    config: Arc<ClusterConfig>,
    schedule: Schedule,
    /// This replica's rank in a failover; `None` if it never writes.
    rank: Option<u32>,
    /// Whether its results are the cluster's.
    is_primary: bool,
    successors: Vec<NodeId>,
    /// The time of the succession for which the head was last requested.
    handled_succession: Option<Timestamp>,
    uploader: Uploader,
    segment_reader: SegmentReader,
    /// Until then, this replica takes no spans of another writer.
    refusal_end: Timestamp,
    /// Until then, this replica as a writer uses no worker.
    sole_upload_end: Timestamp,
    writer: Option<Writer>,
    peer_heads: PeerHeads,
    /// The highest horizon that a lane node has stated.
    id_expiry: IdExpiry,
    /// The head that shows no other writer: the one at the last failover, or this replica's last
    /// segment. `Some(None)` is the empty archive.
    own_head: Option<Option<ObjectHash>>,
    is_head_request_pending: bool,
    next_head_request: Timestamp,
    /// Whether the head was read since the last pass.
    is_head_fresh: bool,
    /// Whether this replica starts to write once the head is verified.
    is_takeover_due: bool,
    next_failure_log: Timestamp,
}

fn send_to_replica(node: NodeId, message: ArchiveMessage, outbox: &mut Outbox) {
    outbox.send_message(Endpoint { node, role: Role::Replica }, ReplicaMessage::Archive(message));
}

fn list_end_indexes(segment: Option<&Segment>) -> Vec<LogIndex> {
    let entries = segment.iter().flat_map(|segment| &segment.contents.end.entries);
    entries.map(|entry| entry.index).collect()
}

impl Archiver {
    pub fn new(
        now: Timestamp,
        config: Arc<ClusterConfig>,
        node: &NodeConfig,
        first_stream_id: u64,
        is_primary: bool,
    ) -> Archiver {
        let rank = compute_rank(&config, node).filter(|_| is_primary);
        let stream_id = first_stream_id.wrapping_add(STREAM_ID_OFFSET);
        let routes = FanOutPlan::new(&config, &node.region).build_member_routes();
        let [head_requester, trim_requester] = [0, 1]
            .map(|offset| EntryRequester::new(stream_id.wrapping_sub(offset), routes.clone()));
        Archiver {
            checker: BlockChecker::new(&config, node, trim_requester),
            verifier: HeadVerifier::new(head_requester),
            failover: Failover::default(),
            node: node.id,
            link: ArchiveLink::default(),
            replay: None,
            schedule: Schedule::new(&config),
            rank,
            is_primary,
            successors: list_successors(&config).into_iter().map(|(_, id)| id).collect(),
            handled_succession: None,
            uploader: Uploader::new(
                HistorySource::new(config.clone(), node.clone(), stream_id, HISTORY_CREDIT_BYTES),
                node.apply_only,
            ),
            segment_reader: SegmentReader::default(),
            refusal_end: now,
            sole_upload_end: now,
            config,
            writer: None,
            peer_heads: PeerHeads::default(),
            id_expiry: IdExpiry::default(),
            own_head: (rank == Some(0)).then_some(None),
            is_head_request_pending: false,
            next_head_request: now,
            is_head_fresh: false,
            is_takeover_due: false,
            next_failure_log: now,
        }
    }

    pub fn update_config(&mut self, config: &Arc<ClusterConfig>, node: &NodeConfig) {
        self.rank = compute_rank(config, node).filter(|_| self.is_primary);
        self.successors = list_successors(config).into_iter().map(|(_, id)| id).collect();
        self.schedule = Schedule::new(config);
        self.uploader.update_config(config, node);
        self.verifier.requester.routes =
            FanOutPlan::new(config, &node.region).build_member_routes();
        self.checker.requester.routes = self.verifier.requester.routes.clone();
        self.checker.update_config(config, node);
        self.config = config.clone();
        self.update_workers();
    }

    fn update_workers(&mut self) {
        let Some(writer) = &mut self.writer else { return };
        let workers = self.config.list_archive_workers().into_iter();
        let workers = workers.map(|(_, worker)| (worker.id, self.successors.contains(&worker.id)));
        writer.pool.update_workers(workers.collect());
    }

    /// Returns whether `first` is more than `duration` before `second`.
    fn is_behind(&self, first: Round, second: Round, duration: Duration) -> bool {
        let round_count = duration.div_duration_f64(self.config.get_round_duration()) as u64;
        second.0.saturating_sub(first.0) > round_count
    }

    pub fn build_status(&self) -> ArchiveStatus {
        ArchiveStatus {
            end: self.link.head.as_ref().map(|head| head.contents.end.order_point),
            is_writing: self.is_writing(),
            failure: self.get_failure().or(self.checker.get_failure()).cloned(),
            differing_peers: (self.peer_heads.iter_differing_peers())
                .map(|peer| self.get_node_name(peer))
                .collect(),
        }
    }

    fn get_node_name(&self, node: NodeId) -> String {
        self.config.find_node(node).map_or_else(|| node.to_string(), |node| node.name.clone())
    }

    pub fn has_differing_peers(&self) -> bool {
        self.peer_heads.iter_differing_peers().next().is_some()
    }

    pub fn handle_message(
        &mut self,
        now: Timestamp,
        peer: NodeId,
        message: ArchiveMessage,
        own_round: Round,
    ) {
        match message {
            ArchiveMessage::Head { sequence, hash } => {
                self.peer_heads.record_peer_head(peer, sequence, hash);
            }
            ArchiveMessage::Checked { sequence, hash } => {
                self.peer_heads.record_peer_check(peer, sequence, hash);
                self.checker.handle_peer_progress(now, peer);
            }
            ArchiveMessage::Damaged { sequence } => self.checker.handle_peer_damage(sequence),
            ArchiveMessage::Writing { applied_round } => {
                let is_peer_lagging = self.is_behind(applied_round, own_round, WRITER_LAG_MAX);
                let is_lagging = self.is_behind(own_round, applied_round, WRITER_LAG_MAX);
                let is_new = self.failover.handle_heartbeat(now, peer, is_peer_lagging);
                self.is_takeover_due &= !is_new;
                // Of writers that start together, one continues.
                let is_inferior = |writer: &Writer| {
                    let is_tied = now < writer.started_at + SEGMENT_INTERVAL && !is_peer_lagging;
                    writer.is_failing || is_lagging || (is_tied && peer < self.node)
                };
                if is_new && self.writer.as_ref().is_some_and(is_inferior) {
                    tracing::info!("another replica writes the archive");
                    self.own_head = None;
                    self.drop_writer(now);
                }
            }
        }
    }

    /// Takes a feed message that is for no ordered stream, and so may answer a probe.
    pub fn handle_feed(&mut self, now: Timestamp, member: NodeId, feed: &FeedEntries) {
        if feed.stream_id == self.checker.requester.stream_id {
            self.checker.handle_trim_answer(now, member, LogIndex(1));
        } else if feed.stream_id == self.verifier.requester.stream_id
            && let Err(error) = self.verifier.handle_feed(feed, &mut self.link)
        {
            self.handle_failure(now, &error);
        }
    }

    pub fn handle_trim(
        &mut self,
        now: Timestamp,
        member: NodeId,
        stream_id: u64,
        lane: LaneId,
        first_index: LogIndex,
    ) {
        if stream_id == self.checker.requester.stream_id {
            self.checker.handle_trim_answer(now, member, first_index);
        } else if stream_id == self.verifier.requester.stream_id {
            self.verifier.handle_trim(lane, first_index);
        }
    }

    pub fn merge_id_expiry(&mut self, expiry: &IdExpiry) {
        self.id_expiry.merge_changes(expiry);
    }

    pub fn is_writing(&self) -> bool {
        self.writer.is_some()
    }

    pub fn get_failure(&self) -> Option<&String> {
        self.replay
            .as_ref()
            .and_then(|replay| replay.failure.as_ref())
            .or(self.link.failure.as_ref())
            .or(self.link.verification_failure.as_ref())
    }

    /// Returns the last index of each lane that the archive durably holds, or nothing if unknown.
    pub fn list_archived_indexes(&self) -> Vec<LogIndex> {
        list_end_indexes(self.link.verified_head.as_deref())
    }

    /// Returns the last index of each lane that was read back from the archive, or nothing.
    pub fn list_trimmable_indexes(&self) -> Vec<LogIndex> {
        list_end_indexes(self.checker.get_trimmable_segment())
    }

    pub fn get_history_reader(&mut self) -> Option<&mut HistoryReader> {
        self.uploader.history.as_mut()
    }

    pub fn handle_head(
        &mut self,
        now: Timestamp,
        result: Result<Option<Arc<Segment>>, ArchiveError>,
    ) {
        self.is_head_request_pending = false;
        self.link.head_reply_count += 1;
        self.next_head_request = now + self.schedule.segment_interval;
        self.link.is_store_failing = result.as_ref().is_err_and(ArchiveError::is_store_failure);
        let result = result.and_then(|head| self.check_head(head.as_deref()).map(|()| head));
        self.link.is_head_readable = result.is_ok();
        let head = match result {
            Ok(head) => head,
            Err(error) => return self.handle_failure(now, &error),
        };
        for peer in self.peer_heads.compare_heads(now, head.as_deref()) {
            tracing::error!(
                peer = self.get_node_name(peer),
                archive_url = self.config.retention.get_archive_url(),
                "a peer uses another archive than this replica; all replicas must see the same \
                 one, and lanes do not trim for this one"
            );
        }
        let hash = head.as_ref().map(|head| head.hash);
        if head != self.link.head {
            let end = head.as_ref().map(|head| &head.contents.end);
            self.link.failure = None;
            self.failover
                .handle_new_head(now, end.map(|end| end.order_point.position).unwrap_or_default());
            let is_own = self.own_head == Some(hash);
            if is_own || end == self.link.verified_head.as_ref().map(|head| &head.contents.end) {
                self.link.verified_head.clone_from(&head);
            }
            match &mut self.writer {
                Some(writer) if is_own => (writer.unconfirmed, writer.is_failing) = (None, false),
                Some(_) => {
                    tracing::info!("another replica writes the archive");
                    self.failover.handle_lost_race(now);
                    self.drop_writer(now);
                }
                None => {}
            }
        } else if !self.failover.is_stalled() {
            self.link.failure = None;
        }
        (self.link.head, self.link.is_head_known, self.is_head_fresh) = (head, true, true);
    }

    pub fn handle_written_block(
        &mut self,
        now: Timestamp,
        request_id: u64,
        result: Result<BlockReference, ArchiveError>,
    ) {
        self.link.pending_write_count -= 1;
        self.writer.iter_mut().for_each(|writer| writer.is_failing = result.is_err());
        self.uploader.uploads.handle_reply(now, request_id, result.as_ref().ok().copied());
        if let Err(error) = result {
            self.refusal_end = now + jobs::REFUSAL_DURATION;
            self.handle_failure(now, &error);
        }
    }

    /// Advances the writer and reads the head. Returns whether work remains.
    pub fn poll_archive(
        &mut self,
        now: Timestamp,
        mut context: ArchiverContext<'_, impl StateMachine>,
        outbox: &mut Outbox,
    ) -> io::Result<bool> {
        self.poll_fence(context.comparator, outbox);
        self.poll_failover(now, context.stream.get_order_point());
        let is_needed = std::mem::take(&mut self.link.is_verification_needed)
            || self.is_takeover_due
            || self.link.verified_head.is_none()
            || self.replay.is_some()
            || self.checker.is_reporter();
        self.verifier.compare_stream(context.stream, &mut self.link);
        self.verifier.poll_probe(now, is_needed, &mut self.link, outbox);
        for (peer, sequence) in self.peer_heads.take_matching_checks() {
            self.checker.handle_peer_check(peer, sequence);
        }
        self.checker.poll_checks(now, &mut self.link, outbox);
        if let Some(cause) = self.writer.as_mut().and_then(|writer| writer.failure.take()) {
            self.drop_writer(now);
            self.record_failure(now, cause);
        }
        let has_work = self.poll_jobs(now, &mut context, outbox)?;
        self.poll_writer(now, &mut context, outbox)?;
        if !self.is_head_request_pending && now >= self.next_head_request {
            let request = match self.writer.as_ref().and_then(|writer| writer.unconfirmed.clone()) {
                Some(segment) => ArchiveRequest::AppendSegment(segment),
                None => ArchiveRequest::ReadHead { known: self.link.head.clone() },
            };
            self.request_head(request, context.comparator, outbox);
            self.check_history(now);
        }
        Ok(has_work)
    }

    fn poll_writer(
        &mut self,
        now: Timestamp,
        context: &mut ArchiverContext<'_, impl StateMachine>,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        let Some(writer) = &mut self.writer else { return Ok(()) };
        if now >= writer.next_heartbeat && !writer.is_failing {
            writer.next_heartbeat = now + SEGMENT_INTERVAL;
            let applied_round = context.stream.get_order_point().round;
            let replicas =
                self.config.nodes.iter().filter(|node| node.roles.contains(&Role::Replica));
            for peer in replicas.filter(|peer| peer.id != self.node) {
                send_to_replica(peer.id, ArchiveMessage::Writing { applied_round }, outbox);
            }
            // A worker with another archive must notice that, whichever archive its own peers have.
            if let Some(&Segment { sequence, hash, .. }) = self.link.head.as_deref() {
                for worker in writer.pool.iter_remote_nodes() {
                    send_to_replica(worker, ArchiveMessage::Head { sequence, hash }, outbox);
                }
            }
        }
        writer.compare_uploads(now, self.node, context)?;
        if !self.is_head_request_pending
            && writer.unconfirmed.is_none()
            && let Some(mut contents) = writer.take_segment(now, &self.schedule, context)
        {
            let previous = self.link.head.as_ref().map(|head| &head.contents);
            contents.generation_id = self.config.get_fence_id();
            for expiry in
                previous.map(|previous| &previous.id_expiry).into_iter().chain([&self.id_expiry])
            {
                contents.id_expiry.merge_changes(expiry);
            }
            let segment =
                Arc::new(Segment::new(self.config.cluster_id, self.link.head.as_deref(), contents));
            (self.own_head, writer.unconfirmed) = (Some(Some(segment.hash)), Some(segment.clone()));
            self.request_head(ArchiveRequest::AppendSegment(segment), context.comparator, outbox);
        }
        Ok(())
    }

    /// Also drops the spans of other writers, which may depend on a state that is being replaced.
    pub fn stop_writer(&mut self, outbox: &mut Outbox) {
        self.writer = None;
        self.uploader.clear_jobs(outbox);
    }

    fn drop_writer(&mut self, now: Timestamp) {
        self.writer = None;
        self.uploader.replace_jobs(now, self.node, Vec::new());
    }

    /// Sends `request`, whose reply is the head, and tells the peers the known one.
    fn request_head(
        &mut self,
        request: ArchiveRequest,
        comparator: &Comparator,
        outbox: &mut Outbox,
    ) {
        self.is_head_request_pending = true;
        self.link.requests.push(request);
        self.peer_heads.begin_read();
        let Some(&Segment { sequence, hash, .. }) = self.link.head.as_deref() else { return };
        for node in comparator.iter_peers() {
            send_to_replica(node, ArchiveMessage::Head { sequence, hash }, outbox);
        }
    }

    /// Excludes the writers of earlier epochs, if the command that began this one has not.
    fn poll_fence(&mut self, comparator: &Comparator, outbox: &mut Outbox) {
        if let Some(head) = self.link.head.as_deref().filter(|_| self.is_head_fresh)
            && self.rank.is_some()
            && self.writer.as_ref().is_none_or(|writer| writer.unconfirmed.is_none())
            && let Some(fence) = Segment::build_fence(&self.config, Some(head))
        {
            if self.own_head == Some(Some(head.hash)) {
                self.own_head = Some(Some(fence.hash));
            }
            (self.is_head_fresh, self.is_takeover_due) = (false, false);
            self.request_head(ArchiveRequest::AppendSegment(Arc::new(fence)), comparator, outbox);
        }
    }

    fn poll_failover(&mut self, now: Timestamp, applied: OrderPoint) {
        let is_head_fresh = std::mem::take(&mut self.is_head_fresh);
        let head = self.link.head.as_deref();
        let end = head.map_or_else(OrderPoint::default, |head| head.contents.end.order_point);
        if !self.link.is_head_known || !self.schedule.is_segment_needed(end, applied) {
            self.is_takeover_due = false;
            return self.failover.clear_work();
        }
        self.failover.record_work(now, applied.position);
        let own_head = Some(head.map(|head| head.hash));
        let succession = (self.failover.find_succession_time(&self.successors, self.node))
            .filter(|&time| now >= time && self.writer.is_none() && self.rank.is_some());
        if succession.is_some()
            && succession != self.handled_succession
            && !self.is_head_request_pending
        {
            (self.handled_succession, self.next_head_request) = (succession, now);
        }
        if let Some(rank) = self.rank.filter(|_| is_head_fresh) {
            // A second archive would have to be discarded, and would stop trimming until then.
            self.is_takeover_due = self.writer.is_none()
                && !self.peer_heads.has_longer_archive()
                && (self.own_head == own_head
                    || succession.is_some()
                    || self.failover.is_takeover_due(now, rank));
        }
        if self.is_takeover_due && self.link.is_head_verified() {
            self.is_takeover_due = false;
            if self.link.failure.is_none() {
                tracing::info!(position = %end.position, "this replica writes the archive");
            }
            self.own_head = own_head;
            self.failover.clear_upload_request();
            let start = self.link.build_end_cursor(self.config.lanes.len()).into();
            self.writer = Some(Writer::new(now, self.node, start));
            self.update_workers();
        }
    }

    fn check_head(&mut self, head: Option<&Segment>) -> Result<(), ArchiveError> {
        if let Some(head) = head {
            head.check_lane_count(&self.config)?;
            head.check_generation(&self.config)?;
        }
        self.verifier.check_head(head)
    }

    /// Reports a writer that cannot continue. The writer keeps requesting entries, because a member
    /// with a longer log may restart.
    fn check_history(&mut self, now: Timestamp) {
        let trimmed_lanes =
            self.get_history_reader().map(|reader| reader.stream.list_trimmed_lanes(now));
        if let Some(&(lane, first_index)) = trimmed_lanes.unwrap_or_default().first() {
            self.record_failure(now, describe_trimmed_log(lane, first_index));
        }
    }

    fn handle_failure(&mut self, now: Timestamp, error: &ArchiveError) {
        match (error, &mut self.writer) {
            (ArchiveError::InvalidSegment { .. }, Some(_)) => {
                self.own_head = Some(self.link.verified_head.as_ref().map(|head| head.hash));
                self.sole_upload_end = now + SOLE_UPLOAD_DURATION;
                self.drop_writer(now);
            }
            (_, Some(writer)) => writer.is_failing = true,
            (_, None) => {}
        }
        (self.is_head_fresh, self.is_takeover_due) = (false, false);
        self.record_failure(now, error.to_string());
    }

    fn record_failure(&mut self, now: Timestamp, cause: String) {
        if now >= self.next_failure_log {
            self.next_failure_log = now + FAILURE_LOG_INTERVAL;
            tracing::error!(cause, "archiving failed; lanes keep what the archive lacks");
        }
        self.link.failure = Some(cause);
    }
}
