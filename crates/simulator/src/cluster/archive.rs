//! The archive: the production store logic on objects in memory, behind a link with faults.
//!
//! A request takes effect at a random time, even if its process has ended by then. It may fail
//! before or after it takes effect.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use lanecast_archive::object_store::{ObjectStoreExt, memory::InMemory, path::Path};
use lanecast_archive::{
    Archive, ArchiveError, ArchiveReply, ArchiveRequest, ArchivedBatch, Checkpoint, Segment,
};
use lanecast_protocol::{Endpoint, NodeId, Position, Role};
use rand::RngExt;

use super::{Cluster, to_index};
use crate::RareState;
use crate::network::draw_us;
use crate::scheduler::Event;

/// The link between one replica and the archive.
#[derive(Clone, Copy, Debug)]
pub struct ArchiveLink {
    /// A request and its reply each take up to this long.
    pub delay_max: Duration,
    /// The probability that a request is lost, and also that its reply is.
    pub failure_ratio: f64,
}

impl Default for ArchiveLink {
    fn default() -> ArchiveLink {
        ArchiveLink { delay_max: Duration::from_millis(10), failure_ratio: 0.0 }
    }
}

/// What happens to each of a replica's uploads of blocks, while its other requests succeed.
#[derive(Clone, Copy, Debug)]
pub enum UploadFault {
    Refused,
    Unanswered,
}

pub(super) struct SimulatedArchive {
    objects: Arc<InMemory>,
    store: Archive,
    /// Whether a test has changed objects, so that requests may find them invalid.
    is_damaged: bool,
    /// Whether appends report the old head, and store nothing.
    is_ignoring_appends: bool,
    written_block_count: u64,
    /// The last segment, which the oracle has checked.
    head: Option<Arc<Segment>>,
    pub links: BTreeMap<NodeId, ArchiveLink>,
    upload_faults: BTreeMap<NodeId, UploadFault>,
    /// Changes each batch that a replica reads for a replay.
    modify_batch: fn(&mut ArchivedBatch),
}

impl Default for SimulatedArchive {
    fn default() -> SimulatedArchive {
        let objects = Arc::new(InMemory::new());
        SimulatedArchive {
            store: Archive::from_store(objects.clone()),
            objects,
            is_damaged: false,
            is_ignoring_appends: false,
            written_block_count: 0,
            head: None,
            links: BTreeMap::new(),
            upload_faults: BTreeMap::new(),
            modify_batch: |_| {},
        }
    }
}

fn complete_operation<T>(operation: impl Future<Output = T>) -> T {
    operation.now_or_never().expect("an archive in memory never waits")
}

impl Cluster {
    pub fn set_archive_link(&mut self, node: NodeId, link: ArchiveLink) {
        tracing::info!(%node, ?link, "archive link");
        self.archive.links.insert(node, link);
    }

    pub fn set_upload_fault(&mut self, node: NodeId, fault: UploadFault) {
        self.archive.upload_faults.insert(node, fault);
    }

    /// Makes replays read what a writer with a bug would have stored.
    pub fn modify_replayed_batches(&mut self, modify_batch: fn(&mut ArchivedBatch)) {
        self.archive.modify_batch = modify_batch;
    }

    /// Replaces the block that holds `position`, or removes it. Returns its name and former bytes.
    pub fn damage_archived_block(
        &mut self,
        position: Position,
        bytes: Option<Vec<u8>>,
    ) -> (String, Vec<u8>) {
        let SimulatedArchive { store, objects, head, .. } = &self.archive;
        let head = head.as_ref().expect("the archive has a segment");
        let segment = complete_operation(store.find_segment(position, head, head.clone()));
        let name = segment.unwrap().find_block(position).unwrap().format_name();
        let object = complete_operation(objects.get(&Path::from(&*name))).unwrap();
        let former_bytes = complete_operation(object.bytes()).unwrap();
        self.replace_archive_object(&name, bytes);
        (name, former_bytes.into())
    }

    pub fn replace_archive_object(&mut self, name: &str, bytes: Option<Vec<u8>>) {
        let (objects, path) = (&self.archive.objects, Path::from(name));
        match bytes {
            Some(bytes) => _ = complete_operation(objects.put(&path, bytes.into())).unwrap(),
            None => complete_operation(objects.delete(&path)).unwrap(),
        }
        self.archive.is_damaged = true;
    }

    /// Accepts failed requests from now on, such as those of a replay from a pruned position.
    pub fn allow_archive_failures(&mut self) {
        self.archive.is_damaged = true;
    }

    /// Stores a checkpoint without parts at the end of the archive, and prunes all before it. Returns its position.
    pub fn prune_archive(&mut self) -> Position {
        let (store, cluster_id) = (&self.archive.store, self.config.cluster_id);
        if let Some(plan) = complete_operation(store.plan_checkpoint(cluster_id)).unwrap() {
            let segment = complete_operation(store.read_segment(None, plan.sequence)).unwrap();
            let checkpoint = Checkpoint {
                number: plan.number,
                sequence: plan.sequence,
                segment_hash: segment.hash,
                position: segment.get_end_position(),
                ..Checkpoint::default()
            };
            assert!(complete_operation(store.commit_checkpoint(cluster_id, &checkpoint)).unwrap());
        }
        let outcome = complete_operation(store.prune_history(cluster_id, false, |_| true)).unwrap();
        let start = outcome.start.expect("the archive has a transaction");
        self.oracle.observe_prune(start.sequence);
        start.position
    }

    /// Gives the replicas the archive of `other`. The oracle accepts no report of its segments.
    pub fn take_over_archive(&mut self, other: Cluster) {
        self.archive = other.archive;
    }

    pub fn set_ignoring_appends(&mut self, is_ignoring: bool) {
        self.archive.is_ignoring_appends = is_ignoring;
    }

    /// Returns the number of uploads that have reached the store.
    pub fn get_written_block_count(&self) -> u64 {
        self.archive.written_block_count
    }

    pub fn find_archive_head(&self) -> Option<&Segment> {
        self.archive.head.as_deref()
    }

    /// Returns the end of the archive.
    pub fn get_archived_position(&self) -> Position {
        self.archive.head.as_ref().map_or(Position(0), |head| head.get_end_position())
    }

    /// Sends the requests of the replica `node`.
    pub(super) fn send_archive_requests(&mut self, node: NodeId) {
        let machine = &mut self.nodes[to_index(node)];
        let replica = machine.process.as_mut().and_then(|process| process.replica.as_mut());
        let requests: Vec<_> =
            replica.into_iter().flat_map(|role| role.replica.take_archive_requests()).collect();
        let start_count = machine.start_count;
        for request in requests {
            self.schedule_archive_event(node, Event::ArchiveRequest { node, start_count, request });
        }
    }

    pub(super) fn execute_archive_request(
        &mut self,
        node: NodeId,
        start_count: u32,
        request: ArchiveRequest,
    ) {
        let is_upload = matches!(request, ArchiveRequest::WriteBlock { .. });
        let failure_ratio = match self.archive.upload_faults.get(&node).filter(|_| is_upload) {
            Some(UploadFault::Unanswered) => return,
            Some(UploadFault::Refused) => 1.0,
            None => self.get_archive_link(node).failure_ratio,
        };
        let mut reply = request.build_failure(ArchiveError::Setup("injected failure".to_owned()));
        if !self.random.random_bool(failure_ratio) {
            let actual_reply = self.apply_archive_request(node, request);
            if !self.random.random_bool(failure_ratio) {
                reply = actual_reply;
            }
        }
        self.schedule_archive_event(node, Event::ArchiveReply { node, start_count, reply });
    }

    pub(super) fn deliver_archive_reply(
        &mut self,
        node: NodeId,
        start_count: u32,
        reply: ArchiveReply,
    ) {
        let machine = &mut self.nodes[to_index(node)];
        if let Some(process) =
            machine.process.as_mut().filter(|_| machine.start_count == start_count)
        {
            let status =
                process.replica.as_ref().and_then(|role| role.replica.build_status().archive);
            let peers = status.map(|status| status.differing_peers).unwrap_or_default();
            assert!(peers.is_empty(), "node={node} takes the archive of {peers:?} for another one");
            process.archive_replies.push(reply);
            self.wake_role(Endpoint { node, role: Role::Replica });
        }
    }

    fn apply_archive_request(&mut self, node: NodeId, request: ArchiveRequest) -> ArchiveReply {
        let appended = match &request {
            ArchiveRequest::AppendSegment(segment) => Some(segment.clone()),
            _ => None,
        };
        let checked = match &request {
            ArchiveRequest::CheckSegments { sequences, read_hashes, .. } => {
                Some((sequences.start, read_hashes.clone()))
            }
            _ => None,
        };
        let SimulatedArchive { store, head, is_ignoring_appends, .. } = &mut self.archive;
        if appended.is_some() && *is_ignoring_appends {
            return ArchiveReply::Head(Ok(head.clone()));
        }
        let mut reply = complete_operation(store.execute_request(self.config.cluster_id, request));
        if let ArchiveReply::SegmentsChecked { check, .. } = &reply
            && let Some(((start, read_hashes), last)) = checked.zip(check.last_intact.as_ref())
        {
            self.oracle.observe_read_back(node, start..=last.sequence, &read_hashes);
        }
        match &mut reply {
            ArchiveReply::Head(Ok(new_head)) if new_head != head => {
                let segment = new_head.as_deref().expect("the archive never shrinks");
                let read_block = |block| complete_operation(store.read_block(segment, block));
                let blocks: Result<Vec<_>, _> =
                    segment.contents.blocks.iter().map(read_block).collect();
                let batches = blocks.expect("a segment's blocks are stored first").concat();
                self.oracle.check_segment(head.as_deref(), segment, &batches);
                head.clone_from(new_head);
            }
            ArchiveReply::Head(Ok(_)) => {
                self.oracle.coverage.record_if(RareState::ArchiveRaceLost, appended.is_some());
            }
            ArchiveReply::BlockWritten { result: Ok(_), .. } => {
                self.archive.written_block_count += 1;
                let replica = self.find_replica(node).map(|replica| replica.build_status().archive);
                let is_delegated = replica.flatten().is_some_and(|status| !status.is_writing);
                let is_apply_only = self.config.find_node(node).is_some_and(|node| node.apply_only);
                self.oracle
                    .coverage
                    .record_if(RareState::ArchiveWorkerUploaded, is_delegated && is_apply_only);
            }
            ArchiveReply::SegmentsChecked { check, .. } if check.error.is_none() => {}
            &mut ArchiveReply::SegmentReadBack { sequence, hash: Some(_) } => {
                self.oracle.observe_read_back(node, sequence..=sequence, &[]);
                self.oracle.coverage.record_if(RareState::ArchiveWorkerReadBack, true);
            }
            // The segment may be pruned. Its reporter reads it again.
            ArchiveReply::SegmentReadBack { hash: None, .. }
            | ArchiveReply::SequenceFound(Ok(_))
            | ArchiveReply::CheckpointsQueried { result: Ok(_), .. } => {}
            ArchiveReply::BlockRead { result: Err(error), .. } if error.is_pruned() => {}
            ArchiveReply::BlockRead { result: Ok(_), .. } => {
                self.oracle.coverage.record_if(RareState::ArchiveRead, true);
            }
            ArchiveReply::BlocksRead { result: Ok(blocks), .. } => {
                let batches = blocks.iter_mut().flat_map(|block| &mut block.batches);
                batches.for_each(self.archive.modify_batch);
                self.oracle.coverage.record_if(RareState::ArchiveReplayed, true);
            }
            _ => {
                assert!(self.archive.is_damaged, "a request to an intact archive fails: {reply:?}")
            }
        }
        reply
    }

    fn get_archive_link(&self, node: NodeId) -> ArchiveLink {
        self.archive.links.get(&node).copied().unwrap_or_default()
    }

    fn schedule_archive_event(&mut self, node: NodeId, event: Event) {
        let (mut time, link) = (self.scheduler.get_time(), self.get_archive_link(node));
        time.0 += draw_us(&mut self.random, link.delay_max);
        self.scheduler.schedule_event(time, event);
    }
}
