//! Reads the archive's blocks before the lanes may trim their entries, and again later.
//!
//! Invariants:
//! - `checked` is a verified segment. A replica of this region has read it and its blocks, and every
//!   earlier one that was neither pruned nor trimmed from the lanes yet.
//! - Nothing is reported while a segment whose entries are not trimmed is known to be damaged.
//!
//! A region needs one reader. Its other reporters read only what that one has not announced in time.
//! Each has the region's workers read the blocks, and checks only the chain of segments itself. It reads the blocks
//! of any segment that no worker has reported as intact with the same hash.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use lanecast_archive::{ArchiveError, ArchiveRequest, ObjectHash, Segment, SegmentCheck};
use lanecast_protocol::{
    ArchiveJobMessage, ArchiveMessage, ClusterConfig, LogIndex, NodeConfig, NodeId, Outbox, Role,
    Timestamp,
};

use super::jobs::send_job_message;
use super::probe::{EntryRequester, TrimProbe};
use super::worker_pool::{PoolLimits, WorkerPool};
use super::{ArchiveLink, send_to_replica};

/// Each further reporter of a region waits this much longer before it reads a new segment.
const CHECK_STAGGER: Duration = Duration::from_secs(3);
const CHECK_SEGMENT_COUNT_MAX: u64 = 64;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The limits of one repeated check, and of their rate.
const RECHECK_SEGMENT_COUNT_MAX: u64 = 4;
const RECHECK_BYTES_MAX: usize = 4 << 20;
const RECHECK_INTERVAL: Duration = Duration::from_millis(300);
const RECHECK_BYTES_PER_SECOND: f64 = (1 << 20) as f64;
const TRIM_PROBE_INTERVAL: Duration = Duration::from_secs(10);
const SUSPECT_COUNT_MAX: usize = 16;
const POOL_LIMITS: PoolLimits = PoolLimits {
    local_job_count_max: CHECK_SEGMENT_COUNT_MAX as usize,
    silence_timeout: Duration::from_secs(2),
    job_timeout_min: Duration::from_secs(3),
};

/// A kind of request, of which at most one is unanswered.
#[derive(Default)]
struct RequestSlot {
    pending: Option<Range<u64>>,
    next_request: Timestamp,
}

impl RequestSlot {
    fn is_due(&self, now: Timestamp) -> bool {
        self.pending.is_none() && now >= self.next_request
    }
}

pub(crate) struct BlockChecker {
    pub(super) requester: EntryRequester,
    /// This replica's index among the reporters of its region; `None` if it is no reporter.
    reporter_index: Option<u32>,
    /// The other reporters, each with whether it is in this region.
    peers: Vec<(NodeId, bool)>,
    node: NodeId,
    pool: WorkerPool,
    /// The segments from `next_sequence` on that workers have read: the hash of each, or `None` after a failure.
    worker_checks: BTreeMap<u64, Option<ObjectHash>>,
    trim_probe: Option<TrimProbe>,
    /// `None` while the search for `retained_sequence` is unanswered.
    next_trim_probe: Option<Timestamp>,
    /// The first segment whose entries the lanes may still have.
    retained_sequence: Option<u64>,
    /// The first segment whose blocks are not known to be pruned.
    unpruned_sequence: u64,
    checked: Option<Arc<Segment>>,
    /// The first segment that this region has not read.
    next_sequence: u64,
    /// The end of the segments that this replica reads from the given time on.
    target: Option<(u64, Timestamp)>,
    check: RequestSlot,
    recheck: RequestSlot,
    /// What remains of the passes over the retained segments, over all, and over `suspects`.
    recheck_passes: [Range<u64>; 3],
    /// The index into `recheck_passes` of the last repeated check.
    recheck_kind: usize,
    /// The segments that are damaged, with the cause, or that a peer has found damaged.
    suspects: BTreeMap<u64, Option<String>>,
    store_failure: Option<String>,
}

impl BlockChecker {
    pub(super) fn new(
        config: &ClusterConfig,
        node: &NodeConfig,
        requester: EntryRequester,
    ) -> BlockChecker {
        let mut checker = BlockChecker {
            requester,
            reporter_index: None,
            peers: Vec::new(),
            node: node.id,
            pool: WorkerPool::new(node.id, POOL_LIMITS),
            worker_checks: BTreeMap::new(),
            trim_probe: None,
            next_trim_probe: Some(Timestamp(0)),
            retained_sequence: None,
            unpruned_sequence: 0,
            checked: None,
            next_sequence: 0,
            target: None,
            check: RequestSlot::default(),
            recheck: RequestSlot::default(),
            recheck_kind: 0,
            recheck_passes: Default::default(),
            suspects: BTreeMap::new(),
            store_failure: None,
        };
        checker.update_config(config, node);
        checker
    }

    pub fn update_config(&mut self, config: &ClusterConfig, node: &NodeConfig) {
        let reporters = (config.nodes.iter()).filter(|peer| {
            peer.roles.contains(&Role::Replica) && config.is_retention_reporter(peer)
        });
        let mut local_reporters =
            Vec::from_iter(reporters.clone().filter(|peer| peer.region == node.region));
        // The workers come first, since a full replica may be saturated.
        local_reporters.sort_by_key(|peer| !peer.apply_only);
        self.reporter_index =
            local_reporters.iter().position(|peer| peer.id == node.id).map(|index| index as u32);
        let workers = config.list_archive_workers().into_iter();
        let local_workers = workers.filter(|(_, worker)| worker.region == node.region);
        self.pool.update_workers(local_workers.map(|(_, worker)| (worker.id, false)).collect());
        let peers = reporters.filter(|peer| peer.id != node.id);
        self.peers = peers.map(|peer| (peer.id, peer.region == node.region)).collect();
        if !self.is_reporter() {
            (self.suspects, self.store_failure, self.checked) = Default::default();
            self.pool.cancel_jobs_below(u64::MAX);
        }
    }

    pub fn is_reporter(&self) -> bool {
        self.reporter_index.is_some()
    }

    /// Returns the segment through which the lanes may trim.
    pub fn get_trimmable_segment(&self) -> Option<&Segment> {
        let mut retained = self.suspects.range(self.retained_sequence?..);
        self.checked.as_deref().filter(|_| retained.all(|(_, cause)| cause.is_none()))
    }

    pub fn get_failure(&self) -> Option<&String> {
        self.suspects.values().flatten().next().or(self.store_failure.as_ref())
    }

    pub fn handle_trim_answer(&mut self, now: Timestamp, member: NodeId, first_index: LogIndex) {
        self.trim_probe.iter_mut().for_each(|probe| probe.handle_answer(now, member, first_index));
    }

    pub fn handle_peer_check(&mut self, peer: NodeId, sequence: u64) {
        if self.peers.contains(&(peer, true)) {
            self.next_sequence = self.next_sequence.max(sequence.saturating_add(1));
        }
    }

    /// Postpones this reporter's own checks while another one of the region advances with the same workers.
    pub fn handle_peer_progress(&mut self, now: Timestamp, peer: NodeId) {
        if let (Some((_, start_time)), Some(index)) = (&mut self.target, self.reporter_index)
            && self.peers.contains(&(peer, true))
            && self.pool.iter_remote_nodes().next().is_some()
        {
            *start_time = now + CHECK_STAGGER * index;
        }
    }

    pub fn handle_worker_checks(
        &mut self,
        now: Timestamp,
        worker: NodeId,
        segments: Vec<(u64, Option<ObjectHash>)>,
    ) {
        if !self.pool.record_answer(worker) {
            return;
        }
        let sequences = self.next_sequence..self.next_sequence + CHECK_SEGMENT_COUNT_MAX;
        for (sequence, hash) in
            segments.into_iter().filter(|(sequence, _)| sequences.contains(sequence))
        {
            self.worker_checks.entry(sequence).or_insert(hash);
            self.pool.finish_job(now, sequence, worker);
        }
    }

    pub fn handle_peer_damage(&mut self, sequence: u64) {
        if self.is_reporter()
            && sequence < self.next_sequence
            && !self.suspects.contains_key(&sequence)
        {
            self.insert_suspect(sequence, None);
        }
    }

    pub fn handle_retained_sequence(&mut self, now: Timestamp, result: Result<u64, ArchiveError>) {
        self.store_failure = result.as_ref().err().map(ToString::to_string);
        self.next_trim_probe =
            Some(now + if result.is_ok() { TRIM_PROBE_INTERVAL } else { RETRY_INTERVAL });
        if let Ok(sequence) = result {
            (self.retained_sequence, self.next_sequence) =
                (Some(sequence), self.next_sequence.max(sequence));
        }
    }

    pub fn handle_check(
        &mut self,
        now: Timestamp,
        is_recheck: bool,
        check: SegmentCheck,
        outbox: &mut Outbox,
    ) {
        let slot = if is_recheck { &mut self.recheck } else { &mut self.check };
        let Some(sequences) = slot.pending.take() else { return };
        slot.next_request = now
            + match is_recheck {
                true => Duration::from_secs_f64(check.byte_count as f64 / RECHECK_BYTES_PER_SECOND)
                    .max(RECHECK_INTERVAL),
                false => RETRY_INTERVAL * u32::from(check.error.is_some()),
            };
        if let Some(segment) = check.last_intact {
            let Segment { sequence, hash, .. } = *segment;
            self.suspects.retain(|suspect, _| !(sequences.start..=sequence).contains(suspect));
            if is_recheck {
                self.recheck_passes[self.recheck_kind].start = sequence + 1;
            } else {
                for job_id in sequences.start..=sequence {
                    if self.pool.is_held_locally(job_id) {
                        self.pool.finish_job(now, job_id, self.node);
                    }
                }
                (self.next_sequence, self.checked) =
                    (self.next_sequence.max(sequence + 1), Some(segment));
                for &(peer, _) in self.peers.iter().filter(|(_, is_local)| *is_local) {
                    send_to_replica(peer, ArchiveMessage::Checked { sequence, hash }, outbox);
                }
            }
        }
        if let Some(sequence) = check.unpruned_sequence {
            self.unpruned_sequence = self.unpruned_sequence.max(sequence);
            self.next_sequence = self.next_sequence.max(sequence);
            self.suspects.retain(|&suspect, _| suspect >= sequence);
        }
        match check.error {
            Some(error @ ArchiveError::InvalidSegment { sequence, .. }) => {
                let cause = error.to_string();
                if self.get_failure().is_none() {
                    tracing::error!(
                        cause,
                        "the archive is damaged; lanes keep the entries that they still have"
                    );
                }
                self.insert_suspect(sequence, Some(cause));
                for &(peer, _) in &self.peers {
                    send_to_replica(peer, ArchiveMessage::Damaged { sequence }, outbox);
                }
            }
            error if !is_recheck => self.store_failure = error.map(|error| error.to_string()),
            _ => {}
        }
    }

    pub fn poll_checks(&mut self, now: Timestamp, link: &mut ArchiveLink, outbox: &mut Outbox) {
        let (Some(index), Some(head)) = (self.reporter_index, link.verified_head.clone()) else {
            return;
        };
        if self.next_trim_probe.is_some_and(|time| now >= time)
            && let probe = self.trim_probe.get_or_insert_default()
            && let Some(index) = probe.poll_trimmed_index(now, &mut self.requester, outbox)
        {
            (self.trim_probe, self.next_trim_probe) = (None, None);
            link.requests.push(ArchiveRequest::FindSequence { index, head: head.clone() });
        }
        let Some(retained_sequence) = self.retained_sequence else { return };
        let (start, end) = (self.next_sequence, head.sequence + 1);
        if self.target.take_if(|(target, _)| start >= *target).is_some() {
            self.store_failure = None;
        }
        self.worker_checks.retain(|&sequence, _| sequence >= start);
        let is_reading =
            start < end && now >= self.target.get_or_insert((end, now + CHECK_STAGGER * index)).1;
        self.pool.cancel_jobs_below(if is_reading { start } else { u64::MAX });
        let sequences = match is_reading {
            true => self.assign_segments(now, start..end.min(start + CHECK_SEGMENT_COUNT_MAX)),
            false => start..start,
        };
        for (worker, sequences) in self.pool.take_requests(now, is_reading) {
            if worker != self.node {
                send_job_message(worker, ArchiveJobMessage::CheckRequest { sequences }, outbox);
            }
        }
        if !sequences.is_empty() && self.check.is_due(now) {
            let previous = self.checked.clone().filter(|checked| checked.sequence + 1 == start);
            let read_hashes =
                self.worker_checks.range(sequences.clone()).filter_map(|(_, &hash)| hash).collect();
            self.check.pending = Some(sequences.clone());
            link.requests.push(ArchiveRequest::CheckSegments {
                is_recheck: false,
                previous,
                sequences,
                bytes_max: usize::MAX,
                read_hashes,
            });
        }
        if self.recheck.is_due(now)
            && let Some(sequences) = self.select_recheck(retained_sequence..start.min(end))
        {
            self.recheck.pending = Some(sequences.clone());
            link.requests.push(ArchiveRequest::CheckSegments {
                is_recheck: true,
                previous: None,
                sequences,
                bytes_max: RECHECK_BYTES_MAX,
                read_hashes: Vec::new(),
            });
        }
    }

    /// Assigns `sequences` to the workers. Returns the first of them that this replica's own check can cover now.
    fn assign_segments(&mut self, now: Timestamp, sequences: Range<u64>) -> Range<u64> {
        let mut unread =
            sequences.clone().filter(|sequence| !self.worker_checks.contains_key(sequence));
        _ = unread.all(|sequence| self.pool.assign_job(now, sequence));
        let is_remote = |&sequence: &u64| {
            !self.worker_checks.contains_key(&sequence) && !self.pool.is_held_locally(sequence)
        };
        sequences.start..sequences.clone().find(is_remote).unwrap_or(sequences.end)
    }

    /// Takes turns between the suspects and, on a region's first reporter, the `retained` segments and all.
    fn select_recheck(&mut self, retained: Range<u64>) -> Option<Range<u64>> {
        self.recheck_kind = (self.recheck_kind + 1) % self.recheck_passes.len();
        let kind = self.recheck_kind;
        let skip_segments = |Range { start, end }| {
            let start = self.unpruned_sequence.max(start);
            let start = match kind {
                0 | 1 if self.reporter_index != Some(0) => return None,
                0 => retained.start.max(start),
                1 => start,
                _ => *self.suspects.range(start..).next()?.0,
            };
            (start < end).then_some(start..end)
        };
        let Range { start, end } = skip_segments(self.recheck_passes[kind].clone())
            .or_else(|| skip_segments(0..retained.end))?;
        self.recheck_passes[kind] = start + 1..end;
        Some(start..end.min(start + RECHECK_SEGMENT_COUNT_MAX))
    }

    /// Keeps the latest ones, since the lanes are most likely to have their entries.
    fn insert_suspect(&mut self, sequence: u64, cause: Option<String>) {
        self.suspects.insert(sequence, cause);
        if self.suspects.len() > SUSPECT_COUNT_MAX {
            self.suspects.pop_first();
        }
    }
}
