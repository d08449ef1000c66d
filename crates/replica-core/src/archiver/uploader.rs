//! Turns the spans that writers have assigned to this replica into durable blocks.
//!
//! It reads one span at a time, from the replica's recent batches or else from the lanes' logs, and stops reading
//! while `uploads` has no room. Its results need no confirmation, since the writer compares them with its own.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use lanecast_archive::ArchivedBatch;
use lanecast_protocol::{
    ClientId, ClusterConfig, NodeConfig, NodeId, Outbox, Position, Span, SpanBoundary,
    StateMachine, Timestamp, UploadedSpan,
};

use super::uploads::{BLOCK_BYTES, Uploads};
use super::{ArchiveLink, ArchiverContext};
use crate::history::{HistoryReader, HistorySource};
use crate::result_log::{BatchResults, RangeChecksum};
use crate::stream::OrderedBatch;

/// A span that is read from the logs ends early with the round that brings it to this size.
const JOB_BYTES_MAX: usize = 32 << 20;
/// What one pass reads, plus at most one batch. It exceeds what a pass applies.
const READ_BYTES_MAX: usize = 4 << 20;
/// The jobs of a writer that has sent no request for this long are dropped.
const JOB_LEASE: Duration = Duration::from_secs(2);
/// A worker asks another member after this time. Each span needs every lane, so one slow member delays all of them.
const WORKER_FAILURE_TIMEOUT: Duration = Duration::from_millis(120);
/// A history stream is replaced after this many spans, long before its range IDs are exhausted.
const STREAM_SPAN_COUNT_MAX: u32 = 4096;

enum JobState {
    Queued,
    Reading,
    /// All blocks through this boundary are in `uploads`.
    Uploading(SpanBoundary),
    Finished(UploadedSpan),
}

struct Job {
    writer: NodeId,
    span: Span,
    lease_end: Timestamp,
    state: JobState,
    /// The end of what was read.
    position: Position,
    byte_count: usize,
    open_batches: Vec<ArchivedBatch>,
    open_bytes: usize,
    checksum: RangeChecksum,
    dated_clients: BTreeSet<ClientId>,
}

pub(super) struct Uploader {
    jobs: BTreeMap<u64, Job>,
    last_job_id: u64,
    pub uploads: Uploads,
    source: HistorySource,
    /// It outlasts a span, so that it remembers which members are silent or slow.
    pub history: Option<HistoryReader>,
    /// The job whose span `history` reads.
    history_job_id: Option<u64>,
    history_span_count: u32,
    /// The writers for which a job has finished since the last reply.
    pub due_replies: BTreeSet<NodeId>,
    /// Why a job was dropped, with its writer.
    pub failure: Option<(NodeId, String)>,
}

impl Uploader {
    pub fn new(mut source: HistorySource, is_apply_only: bool) -> Uploader {
        if is_apply_only {
            source.failure_timeout = WORKER_FAILURE_TIMEOUT;
        }
        Uploader {
            jobs: BTreeMap::new(),
            last_job_id: 0,
            uploads: Uploads::new(),
            source,
            history: None,
            history_job_id: None,
            history_span_count: 0,
            due_replies: BTreeSet::new(),
            failure: None,
        }
    }

    pub fn update_config(&mut self, config: &Arc<ClusterConfig>, node: &NodeConfig) {
        self.source.update_config(config.clone());
        self.history
            .iter_mut()
            .for_each(|history| history.stream.feeds.update_config(config, node));
    }

    /// Replaces the jobs of `writer`. Those that it has requested before keep their progress.
    pub fn replace_jobs(&mut self, now: Timestamp, writer: NodeId, spans: Vec<Span>) {
        self.retain_jobs(|job| job.writer != writer || spans.contains(&job.span));
        let lease_end = now + JOB_LEASE;
        for span in spans {
            let mut jobs = self.jobs.values_mut();
            if let Some(job) = jobs.find(|job| job.writer == writer && job.span == span) {
                job.lease_end = lease_end;
                continue;
            }
            self.last_job_id += 1;
            let job = Job {
                writer,
                position: span.start.order_point.position,
                span,
                lease_end,
                state: JobState::Queued,
                byte_count: 0,
                open_batches: Vec::new(),
                open_bytes: 0,
                checksum: RangeChecksum::default(),
                dated_clients: BTreeSet::new(),
            };
            self.jobs.insert(self.last_job_id, job);
        }
    }

    pub fn clear_jobs(&mut self, outbox: &mut Outbox) {
        self.retain_jobs(|_| false);
        self.close_history(outbox);
    }

    fn retain_jobs(&mut self, is_kept: impl Fn(&Job) -> bool) {
        for (job_id, _) in self.jobs.extract_if(.., |_, job| !is_kept(job)) {
            self.uploads.cancel_blocks(job_id);
        }
    }

    fn close_history(&mut self, outbox: &mut Outbox) {
        (self.history_job_id, self.history_span_count) = (None, 0);
        self.history.take().into_iter().for_each(|history| history.close(outbox));
    }

    pub fn list_finished_spans(&self, writer: NodeId) -> Vec<UploadedSpan> {
        let finished = self.jobs.values().filter_map(|job| match &job.state {
            JobState::Finished(uploaded) if job.writer == writer => Some(uploaded.clone()),
            _ => None,
        });
        finished.collect()
    }

    /// Reads and uploads. Returns whether it ended at its limit of work.
    pub fn poll_jobs(
        &mut self,
        now: Timestamp,
        local_node: NodeId,
        context: &mut ArchiverContext<'_, impl StateMachine>,
        link: &mut ArchiveLink,
        outbox: &mut Outbox,
    ) -> io::Result<bool> {
        self.retain_jobs(|job| job.writer == local_node || now < job.lease_end);
        let mut read_bytes = 0;
        while let Some(job_id) = self.select_job() {
            let is_recent = self.jobs[&job_id].is_recent(context);
            if !is_recent {
                self.open_span(now, job_id, outbox);
            } else if self.jobs[&job_id].position < self.jobs[&job_id].span.end.order_point.position
            {
                self.close_history(outbox);
            }
            if !self.read_span(job_id, is_recent, &mut read_bytes, context)? {
                break;
            }
        }
        if let Some(history) = &mut self.history {
            let is_read = |job: &Job| matches!(job.state, JobState::Reading);
            if self.history_job_id.take_if(|id| !self.jobs.get(id).is_some_and(is_read)).is_some() {
                history.stream.close_span();
            }
            history.stream.poll_sources(now, outbox);
        }
        self.uploads.poll_uploads(now, link);
        self.finish_jobs();
        Ok(read_bytes >= READ_BYTES_MAX)
    }

    /// Returns the job that is being read, or else starts the earliest queued one.
    fn select_job(&mut self) -> Option<u64> {
        let unread = self.jobs.iter_mut().filter_map(|(&job_id, job)| match job.state {
            JobState::Reading => Some((None, job_id, job)),
            JobState::Queued => Some((Some(job.position), job_id, job)),
            JobState::Uploading(_) | JobState::Finished(_) => None,
        });
        let (_, job_id, job) = unread.min_by_key(|&(position, ..)| position)?;
        job.state = JobState::Reading;
        Some(job_id)
    }

    fn open_span(&mut self, now: Timestamp, job_id: u64, outbox: &mut Outbox) {
        if self.history_job_id == Some(job_id) {
            return;
        }
        if self.history_span_count == STREAM_SPAN_COUNT_MAX {
            self.close_history(outbox);
        }
        let Span { start, end } = self.jobs[&job_id].span.clone();
        let (start, end) = (start.into(), end.into());
        let history = self.history.get_or_insert_with(|| self.source.open_reader(now, &start));
        history.open_span(&start, end);
        self.history_job_id = Some(job_id);
        self.history_span_count += 1;
    }

    /// Returns whether the job is read or dropped, so that the next one can start.
    fn read_span(
        &mut self,
        job_id: u64,
        is_recent: bool,
        read_bytes: &mut usize,
        context: &mut ArchiverContext<'_, impl StateMachine>,
    ) -> io::Result<bool> {
        let job = self.jobs.get_mut(&job_id).expect("the job was selected");
        let end_position = job.span.end.order_point.position;
        let mut history = self.history.as_mut().filter(|_| !is_recent);
        if context.state.get_position() < end_position {
            return Ok(false);
        }
        let outcome = loop {
            if job.position == end_position {
                break Ok(job.span.end.clone());
            }
            if let Some(history) = history.as_ref().filter(|history| history.is_at_boundary()) {
                let point = history.stream.get_order_point();
                if point.round >= job.span.end.order_point.round {
                    let position = point.position;
                    break Err(format!("the lanes have position={position} at the end of a span"));
                }
                if job.byte_count >= JOB_BYTES_MAX && point.position == job.position {
                    break Ok(history.stream.build_cursor().into());
                }
            }
            if !self.uploads.has_room() || *read_bytes >= READ_BYTES_MAX {
                return Ok(false);
            }
            let next = match &mut history {
                Some(history) => history.take_batch(READ_BYTES_MAX),
                None => context.state.recent.read_batch(job.position),
            };
            let Some(ordered) = next else { return Ok(false) };
            *read_bytes += ordered.batch.as_bytes().len();
            if ordered.get_end_position() > job.position
                && let Err(cause) = job.push_batch(ordered, context)?
            {
                break Err(cause);
            }
            if job.open_bytes >= BLOCK_BYTES {
                job.write_block(job_id, &mut self.uploads);
            }
        };
        match outcome {
            Ok(end) => {
                job.write_block(job_id, &mut self.uploads);
                job.state = JobState::Uploading(end);
            }
            Err(cause) => {
                let writer = job.writer;
                self.failure = Some((writer, cause));
                self.retain_jobs(|job| job.writer != writer);
            }
        }
        Ok(true)
    }

    fn finish_jobs(&mut self) {
        for (&job_id, job) in &mut self.jobs {
            if let JobState::Uploading(end) = &job.state
                && let Some(blocks) = self.uploads.take_durable_blocks(job_id)
            {
                job.state = JobState::Finished(UploadedSpan {
                    start: job.span.start.order_point,
                    end: end.clone(),
                    blocks: blocks.iter().map(|block| (block.end_position, block.hash)).collect(),
                    byte_count: job.byte_count as u64,
                    result_checksum: job.checksum.get_value(),
                    dated_clients: job.dated_clients.iter().copied().collect(),
                });
                self.due_replies.insert(job.writer);
            }
        }
    }
}

impl Job {
    /// Returns whether all that remains of the span is in the replica's memory.
    fn is_recent(&self, context: &ArchiverContext<'_, impl StateMachine>) -> bool {
        self.position == self.span.end.order_point.position
            || (context.is_full_replica && self.position >= context.state.get_recent_start())
    }

    /// The inner error is why `ordered` cannot be archived.
    fn push_batch(
        &mut self,
        ordered: OrderedBatch,
        context: &mut ArchiverContext<'_, impl StateMachine>,
    ) -> io::Result<Result<(), String>> {
        let (position, end_position) = (self.position, self.span.end.order_point.position);
        if ordered.first_position != position {
            return Ok(Err(format!("the archive ends at position={position}, inside a batch")));
        }
        if ordered.get_end_position() > end_position {
            return Ok(Err(format!("a span ends at position={end_position}, inside a batch")));
        }
        let OrderedBatch { round, first_position, entry_hash, lane, batch, .. } = ordered;
        let (count, mut results) = (batch.get_count() as usize, BatchResults::default());
        if !context.state.result_log.read_results(first_position, count, &mut results)? {
            return Ok(Err(super::MISSING_RESULTS.to_owned()));
        }
        self.checksum.add_batch(first_position, &results);
        let dated = batch.iter().filter(|transaction| transaction.get_id_date().is_some());
        self.dated_clients.extend(dated.map(|transaction| transaction.client_id));
        let BatchResults { codes: results, time } = results;
        let archived =
            ArchivedBatch { round, first_position, entry_hash, time, lane, batch, results };
        self.position = archived.get_end_position();
        self.open_bytes += archived.get_encoded_bytes();
        self.byte_count += archived.get_encoded_bytes();
        self.open_batches.push(archived);
        Ok(Ok(()))
    }

    fn write_block(&mut self, job_id: u64, uploads: &mut Uploads) {
        if std::mem::take(&mut self.open_bytes) > 0 {
            uploads.push_block(job_id, std::mem::take(&mut self.open_batches));
        }
    }
}
