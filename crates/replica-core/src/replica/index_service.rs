//! Serves the state machine's [`HistoryIndex`]: it confirms positions, passes messages between the
//! indexes of two replicas, and reads history for a gap.
//!
//! An index gives a gap up once all replicas of its cluster file have sent an empty reply. A request therefore
//! lists those replicas, and gets no empty reply from a peer whose later file has a further one.

use std::collections::BTreeSet;
use std::io;
use std::sync::mpsc::{Sender, SyncSender, TryRecvError, TrySendError};

use bytes::Bytes;
use lanecast_protocol::{
    BackfillRequest, ClusterConfig, DeferredAnswer, HistoryBatch, HistoryIndex, NodeId, Outbox,
    Position, Role, SnapshotMessage, StateMachine, Timestamp,
};

use super::Replica;
use super::checkpoint_feed::CheckpointFeed;
use crate::result_log::BatchResults;
use crate::snapshot::send_to_peer;
use crate::tails::RepairScan;

/// The `request` of a [`SnapshotMessage::IndexRequest`], in the postcard format: the revision and the replicas
/// of the sender's cluster file, and the request of its index.
type RequestEnvelope = (u64, BTreeSet<NodeId>, Vec<u8>);

fn list_replicas(config: &ClusterConfig) -> BTreeSet<NodeId> {
    let replicas = config.nodes.iter().filter(|node| node.roles.contains(&Role::Replica));
    replicas.map(|node| node.id).collect()
}

struct PeerRequest {
    peer: NodeId,
    request_id: u64,
    /// Whether the peer's cluster file is older than this replica's, and lacks a replica.
    lacks_replica: bool,
}

impl PeerRequest {
    fn send_reply(&self, bytes: Bytes, outbox: &mut Outbox) {
        let PeerRequest { peer, request_id, lacks_replica } = *self;
        if lacks_replica && bytes.is_empty() {
            tracing::warn!(%peer, "a peer needs the current cluster file to rebuild its statements");
        } else {
            send_to_peer(peer, SnapshotMessage::IndexReply { request_id, bytes }, outbox);
        }
    }
}

/// The receiver of `TailSet::index_scan`.
struct HistoryFeed {
    end: Position,
    groups: SyncSender<Vec<HistoryBatch>>,
    unsent_group: Vec<HistoryBatch>,
    is_at_end: bool,
}

#[derive(Default)]
pub(super) struct IndexService {
    /// Whether this process has opened the index.
    pub is_open: bool,
    confirmed_end: Position,
    /// The ID of the last request to a peer.
    request_id: u64,
    awaited_reply: Option<(NodeId, Sender<Bytes>)>,
    /// The index bounds their number.
    pending_answers: Vec<(PeerRequest, DeferredAnswer)>,
    feed: Option<HistoryFeed>,
    pub checkpoint_feed: Option<CheckpointFeed>,
    /// The index's answer at the last poll, for the status.
    pub is_backfill_pending: bool,
}

impl IndexService {
    /// The IDs of its requests follow `last_request_id`.
    pub fn new(last_request_id: u64) -> IndexService {
        IndexService { request_id: last_request_id, ..IndexService::default() }
    }

    pub fn handle_request(
        &mut self,
        (peer, request_id, request): (NodeId, u64, Vec<u8>),
        index: Option<&mut dyn HistoryIndex>,
        config: &ClusterConfig,
        outbox: &mut Outbox,
    ) {
        let Ok((revision, replicas, bytes)) = postcard::from_bytes::<RequestEnvelope>(&request)
        else {
            return;
        };
        let lacks_replica =
            revision < config.revision && !list_replicas(config).is_subset(&replicas);
        let request = PeerRequest { peer, request_id, lacks_replica };
        match index {
            Some(index) => self
                .pending_answers
                .extend(index.answer_peer(bytes).map(|answer| (request, answer))),
            None => request.send_reply(Bytes::new(), outbox),
        }
    }

    pub fn handle_reply(&mut self, source: NodeId, request_id: u64, bytes: Bytes) {
        if let Some((_, reply)) =
            self.awaited_reply.take_if(|(peer, _)| (*peer, self.request_id) == (source, request_id))
        {
            reply.send(bytes).ok();
        }
    }
}

impl<S: StateMachine> Replica<S> {
    /// Tells the index the position of the next batch, and the epoch.
    pub(super) fn open_history_index(&mut self) {
        let position = self.state.get_position();
        let start = if self.index_service.is_open { position } else { self.get_index_start() };
        (self.index_service.is_open, self.index_service.confirmed_end) = (true, Position(0));
        if let Some(index) = self.state.state_machine.get_history_index() {
            if start < position {
                // The index drops its unconfirmed positions from `start` on, as after a restart there.
                index.open_index(start, self.config.clone());
            }
            index.open_index(position, self.config.clone());
            self.index_service.is_backfill_pending = index.is_backfill_pending();
        }
    }

    /// Returns the position below which the files of an unopened index are of the present state.
    pub(super) fn get_index_start(&self) -> Position {
        let position = self.state.get_position();
        self.comparator.standing.index_detach_position.map_or(position, |start| start.min(position))
    }

    /// Records that the state from `position` on is computed again or replaced, until an index has followed that.
    pub(super) fn record_detached_index(&mut self, position: Position) {
        self.comparator.standing.index_detach_position = Some(position.min(self.get_index_start()));
    }

    /// Requires that the index, if there is one, has completed `open_index`.
    pub(super) fn record_attached_index(&mut self) {
        if self.state.state_machine.get_history_index().is_some() {
            self.comparator.standing.index_detach_position = None;
        }
    }

    pub(super) fn confirm_indexed_positions(&mut self, end: Position) {
        if end > self.index_service.confirmed_end
            && let Some(index) = self.state.state_machine.get_history_index()
        {
            self.index_service.confirmed_end = end;
            index.confirm_positions(end);
        }
    }

    /// Rebuilds results and serves the index. Returns whether work remains.
    pub(super) fn poll_repairs(&mut self, now: Timestamp, outbox: &mut Outbox) -> io::Result<bool> {
        self.poll_index_requests(outbox);
        if !self.index_service.is_backfill_pending {
            self.record_attached_index();
        }
        // Apply has priority. A suspended replica closes its scans in each pass, so they must not open again.
        if !self.measure_lag().is_current() || self.is_suspended() {
            return Ok(false);
        }
        let applied_round = self.get_applied_order_point().round;
        let archive = self.archiver.as_mut().map(|archiver| &mut archiver.link);
        let has_advanced =
            self.tails.poll_repair_scans(now, (&self.state, applied_round), archive, outbox);
        self.poll_result_repair(now, outbox)?;
        if !self.poll_history_feed(now)? {
            self.close_history_feed(outbox);
        }
        Ok(has_advanced)
    }

    fn poll_index_requests(&mut self, outbox: &mut Outbox) {
        self.index_service.pending_answers.retain(|(request, answer)| {
            let answer = answer.try_recv();
            let is_pending = answer == Err(TryRecvError::Empty);
            if let Ok(answer) = answer {
                request.send_reply(answer.unwrap_or_default().into(), outbox);
            }
            is_pending
        });
        let index = self.state.state_machine.get_history_index();
        self.index_service.is_backfill_pending =
            index.as_deref().is_some_and(HistoryIndex::is_backfill_pending);
        match index.and_then(HistoryIndex::take_backfill_request) {
            Some(BackfillRequest::ListPeers { has_statements, reply }) => {
                let peers = self.snapshots.backfill.peers.iter().copied();
                let is_selected = |&peer: &NodeId| {
                    self.config
                        .find_node(peer)
                        .is_some_and(|node| node.statements == has_statements)
                };
                reply.send(peers.filter(is_selected).collect()).ok();
                // The index no longer reads an earlier feed.
                self.close_history_feed(outbox);
            }
            Some(BackfillRequest::AskPeer { peer, request, reply }) => {
                let envelope: RequestEnvelope =
                    (self.config.revision, list_replicas(&self.config), request);
                let request = postcard::to_vec(&envelope).expect("a request is serializable");
                let service = &mut self.index_service;
                (service.request_id, service.awaited_reply) =
                    (service.request_id.wrapping_add(1), Some((peer, reply)));
                let (state_machine, request_id) =
                    (self.state.state_machine.get_name().to_owned(), service.request_id);
                send_to_peer(
                    peer,
                    SnapshotMessage::IndexRequest { state_machine, request_id, request },
                    outbox,
                );
            }
            Some(BackfillRequest::OpenSnapshots { reply }) => {
                let snapshots = self.list_replay_starts().filter_map(|manifest| {
                    let reader = self.snapshots.state_files.open_reader(manifest).inspect_err(
                        |error| tracing::error!(round = %manifest.get_round(), %error, "cannot open a snapshot"),
                    );
                    Some((manifest.order_point.position, manifest.rule_version, reader.ok()?))
                });
                reply.send(snapshots.collect()).ok();
            }
            Some(BackfillRequest::ReadCheckpointFiles { positions, reply }) => {
                self.index_service.checkpoint_feed =
                    Some(CheckpointFeed::request_files(positions, reply));
            }
            Some(BackfillRequest::OpenCheckpoint { positions, reply }) => {
                self.index_service.checkpoint_feed =
                    Some(CheckpointFeed::request_state(positions, reply));
            }
            Some(BackfillRequest::ReadHistory { positions, groups }) => {
                self.close_history_feed(outbox);
                let start = (self.list_replay_starts())
                    .filter(|manifest| manifest.order_point.position == positions.start)
                    .last();
                self.tails.index_scan = Some(match start {
                    Some(manifest) => RepairScan::from_cursor(manifest.into()),
                    None => RepairScan::new(positions.start),
                });
                self.index_service.feed = Some(HistoryFeed {
                    end: positions.end,
                    groups,
                    unsent_group: Vec::new(),
                    is_at_end: false,
                });
            }
            None => {}
        }
        if let Some(mut feed) = self.index_service.checkpoint_feed.take() {
            let link = self.archiver.as_mut().map(|archiver| &mut archiver.link);
            match feed.reader.poll_outcome(link, &self.config, self.state.state_machine.get_name())
            {
                Some(outcome) => feed.send_reply(outcome),
                None => self.index_service.checkpoint_feed = Some(feed),
            }
        }
    }

    /// Passes on the batches that the scan has read. Returns whether the feed continues.
    fn poll_history_feed(&mut self, now: Timestamp) -> io::Result<bool> {
        let has_unrepaired_results = self.has_unrepaired_results(now);
        let (Some(feed), Some(scan)) = (&mut self.index_service.feed, &mut self.tails.index_scan)
        else {
            return Ok(false);
        };
        let has_space = feed.unsent_group.is_empty();
        while has_space
            && !feed.is_at_end
            && let Some(mut next) = scan.batches.pop_front()
        {
            let (first_position, count) = (next.first_position, next.batch.get_count());
            let mut results = BatchResults::default();
            if let Some(archived_results) = next.results.take() {
                results = archived_results;
            } else if !self.state.result_log.read_results(
                first_position,
                count as usize,
                &mut results,
            )? {
                // An empty last group tells the index that a silent peer may have the results.
                feed.is_at_end = has_unrepaired_results
                    && (self.snapshots.backfill.is_refusal_final(&self.state.result_log)
                        || (feed.unsent_group.is_empty()
                            && !matches!(
                                feed.groups.try_send(Vec::new()),
                                Err(TrySendError::Full(_))
                            )));
                scan.batches.push_front(next);
                break;
            }
            let BatchResults { codes: results, time } = results;
            feed.unsent_group.push(HistoryBatch {
                first_position,
                time,
                batch: next.batch,
                results,
            });
            feed.is_at_end = first_position.0 + u64::from(count) >= feed.end.0;
        }
        if !feed.unsent_group.is_empty() {
            match feed.groups.try_send(std::mem::take(&mut feed.unsent_group)) {
                Ok(()) => {}
                Err(TrySendError::Full(group)) => feed.unsent_group = group,
                Err(TrySendError::Disconnected(_)) => return Ok(false),
            }
        }
        feed.is_at_end |= scan.batches.is_empty() && scan.failure.is_some();
        Ok(!feed.is_at_end || !feed.unsent_group.is_empty())
    }

    fn close_history_feed(&mut self, outbox: &mut Outbox) {
        self.index_service.feed = None;
        self.tails.index_scan.take().into_iter().for_each(|scan| scan.close(outbox));
    }
}
