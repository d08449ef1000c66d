//! Cuts the applied order into spans, has them uploaded, and turns them into segments that continue the head.
//!
//! Invariants:
//! - `unconfirmed` and then `spans` hold every round after the head's end and through `end`.
//! - Blocks are uploaded at once. A segment lists them only if they have this replica's results and commit times,
//!   and after an independent replica has confirmed those results, and the digest of the segment's sample.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use lanecast_archive::{
    BlockReference, SEGMENT_BLOCK_COUNT_MAX, Segment, SegmentContents, SegmentEnd,
};
use lanecast_protocol::{
    ClientId, IdExpiry, IdPolicy, NodeId, OrderPoint, Position, Round, Span, SpanBoundary,
    StateMachine, Timestamp, UploadedSpan,
};

use super::worker_pool::{PoolLimits, WorkerPool};
use super::{ArchiverContext, MISSING_RESULTS, Schedule};

/// A span ends at about this size, or after its interval. It is 32 ms at the peak rate.
const SPAN_BYTES: u64 = 12 << 20;
/// The size of a transaction that is assumed until a span is uploaded.
const TYPICAL_TRANSACTION_BYTES: u64 = 256;
/// The most spans that wait for their blocks, their confirmation or an earlier segment.
const SPAN_COUNT_MAX: usize = 1024;
/// A segment takes no further span once it has this many blocks.
const SEGMENT_BLOCK_COUNT: usize = 256;
const EXCLUSION_DURATION: Duration = Duration::from_secs(60);
const POOL_LIMITS: PoolLimits = PoolLimits {
    local_job_count_max: 16,
    silence_timeout: Duration::from_millis(300),
    job_timeout_min: Duration::from_millis(400),
};

struct PendingSpan {
    span: Span,
    /// Present once the blocks are durable, with the worker that has uploaded them.
    upload: Option<(NodeId, UploadedSpan)>,
    /// Whether `upload` was compared with this replica's results.
    is_compared: bool,
}

pub(super) struct Writer {
    /// By the round of their start, which is also the ID of their job.
    spans: BTreeMap<u64, PendingSpan>,
    end: SpanBoundary,
    pub pool: WorkerPool,
    transaction_bytes: u64,
    /// The clients of the dated IDs that were read. A lane's report of their policy may come after the segment,
    /// and a cluster that is restored without it would order those IDs again without their dates.
    dated_clients: BTreeSet<ClientId>,
    /// The segment that was last taken, until it is the head. Its append is repeated.
    pub unconfirmed: Option<Arc<Segment>>,
    pub started_at: Timestamp,
    pub next_heartbeat: Timestamp,
    /// Whether the store has failed the last request.
    pub is_failing: bool,
    next_span_at: Timestamp,
    next_segment_at: Timestamp,
    /// Why the next span cannot be archived, so that the writer must be discarded.
    pub failure: Option<String>,
    /// The workers whose results have differed from this replica's, each with the end of its exclusion.
    differing_workers: BTreeMap<NodeId, Timestamp>,
}

impl Writer {
    pub fn new(now: Timestamp, node: NodeId, start: SpanBoundary) -> Writer {
        Writer {
            spans: BTreeMap::new(),
            end: start,
            pool: WorkerPool::new(node, POOL_LIMITS),
            transaction_bytes: TYPICAL_TRANSACTION_BYTES,
            dated_clients: BTreeSet::new(),
            unconfirmed: None,
            started_at: now,
            next_heartbeat: now,
            is_failing: false,
            next_span_at: now,
            next_segment_at: now,
            failure: None,
            differing_workers: BTreeMap::new(),
        }
    }

    /// Assigns the spans that are not uploaded, and cuts new ones while workers have room. Returns the requests
    /// that are due.
    pub fn assign_spans(
        &mut self,
        now: Timestamp,
        schedule: &Schedule,
        context: &ArchiverContext<'_, impl StateMachine>,
    ) -> Vec<(NodeId, Vec<Span>)> {
        let mut waiting = self.spans.iter().filter(|(_, pending)| pending.upload.is_none());
        let mut has_room = waiting.all(|(&job_id, _)| self.pool.assign_job(now, job_id));
        while has_room
            && self.spans.len() < SPAN_COUNT_MAX
            && let Some(end) = self.select_end(now, schedule, context)
        {
            self.next_span_at = now + schedule.span_interval;
            let start = std::mem::replace(&mut self.end, end.clone());
            let job_id = self.insert_span(Span { start, end });
            has_room = self.pool.assign_job(now, job_id);
        }
        let list_spans = |(node, job_ids): (NodeId, Vec<u64>)| {
            (node, job_ids.iter().map(|job_id| self.spans[job_id].span.clone()).collect())
        };
        self.pool.take_requests(now, true).into_iter().map(list_spans).collect()
    }

    fn insert_span(&mut self, span: Span) -> u64 {
        let job_id = span.start.order_point.round.0;
        self.spans.insert(job_id, PendingSpan { span, upload: None, is_compared: false });
        job_id
    }

    /// Returns the end of the next span, if one is due.
    fn select_end(
        &self,
        now: Timestamp,
        schedule: &Schedule,
        context: &ArchiverContext<'_, impl StateMachine>,
    ) -> Option<SpanBoundary> {
        let (start, applied): (OrderPoint, _) =
            (self.end.order_point, context.stream.get_order_point());
        let transaction_count = applied.position.0.checked_sub(start.position.0)?;
        let full_count = SPAN_BYTES.div_ceil(self.transaction_bytes);
        let is_due = transaction_count >= full_count
            || (now >= self.next_span_at && schedule.is_segment_needed(start, applied));
        if !is_due || applied.round <= start.round {
            return None;
        }
        let earlier = (context.cursors)
            .find_cursor_after(Position(start.position.0 + full_count / 2))
            .filter(|cursor| {
                let rounds = Round(start.round.0 + 1)..applied.round;
                transaction_count >= 2 * full_count && rounds.contains(&cursor.order_point.round)
            });
        Some(earlier.cloned().unwrap_or_else(|| context.stream.build_cursor()).into())
    }

    /// Takes the spans that `worker` has finished. It ignores those that it no longer needs.
    pub fn handle_uploads(&mut self, now: Timestamp, worker: NodeId, spans: Vec<UploadedSpan>) {
        self.differing_workers.retain(|_, end_time| now < *end_time);
        if self.differing_workers.contains_key(&worker) || !self.pool.record_answer(worker) {
            return;
        }
        for uploaded in spans {
            let job_id = uploaded.start.round.0;
            let Some(pending) = (self.spans.get_mut(&job_id))
                .filter(|pending| pending.upload.is_none() && is_prefix(&uploaded, &pending.span))
            else {
                continue;
            };
            let transaction_count = uploaded.end.order_point.position.0 - uploaded.start.position.0;
            if let Some(mean_bytes) = uploaded.byte_count.checked_div(transaction_count) {
                self.transaction_bytes = mean_bytes.max(1);
            }
            let is_partial = uploaded.end.order_point != pending.span.end.order_point;
            let remainder = is_partial.then(|| Span {
                start: uploaded.end.clone(),
                end: std::mem::replace(&mut pending.span.end, uploaded.end.clone()),
            });
            pending.upload = Some((worker, uploaded));
            self.pool.finish_job(now, job_id, worker);
            remainder.into_iter().for_each(|span| _ = self.insert_span(span));
        }
    }

    /// Compares the new uploads with this replica's results. A span that differs is uploaded again.
    pub fn compare_uploads(
        &mut self,
        now: Timestamp,
        local_node: NodeId,
        context: &mut ArchiverContext<'_, impl StateMachine>,
    ) -> io::Result<()> {
        for pending in self.spans.values_mut().filter(|pending| !pending.is_compared) {
            let Some((worker, uploaded)) = &pending.upload else { continue };
            let positions = uploaded.start.position..uploaded.end.order_point.position;
            let Some(checksum) =
                context.state.result_log.compute_range_checksum(positions.clone())?
            else {
                self.failure = Some(MISSING_RESULTS.to_owned());
                break;
            };
            pending.is_compared = checksum.get_value() == uploaded.result_checksum;
            if !pending.is_compared {
                let cause = format!("node={worker} has uploaded other results for {positions:?}");
                tracing::error!(cause, "a worker of the archive differs from its writer");
                self.differing_workers.insert(*worker, now + EXCLUSION_DURATION);
                self.failure = (*worker == local_node).then_some(cause).or(self.failure.take());
                pending.upload = None;
            }
        }
        Ok(())
    }

    /// Removes and returns the longest segment whose blocks are durable and confirmed, without the
    /// fields that it takes over from the head.
    pub fn take_segment(
        &mut self,
        now: Timestamp,
        schedule: &Schedule,
        context: &ArchiverContext<'_, impl StateMachine>,
    ) -> Option<SegmentContents> {
        let is_ready = |pending: &PendingSpan| {
            let position = pending.span.end.order_point.position;
            let sample = context.comparator.samples.find_last_sample(position);
            pending.is_compared
                && position <= context.confirmer.get_released_position()
                && sample.is_none_or(|sample| context.confirmer.is_state_confirmed(sample.position))
                && !context.comparator.is_suspended()
        };
        let (mut blocks, mut end) = (Vec::new(), None);
        while now >= self.next_segment_at
            && blocks.len() < SEGMENT_BLOCK_COUNT
            && let Some(first) = self.spans.first_entry().filter(|first| is_ready(first.get()))
        {
            let PendingSpan { span, upload, .. } = first.remove();
            let (_, uploaded) = upload.expect("a compared span is uploaded");
            let mut position = uploaded.start.position;
            blocks.extend(uploaded.blocks.into_iter().map(|(end_position, hash)| BlockReference {
                first_position: std::mem::replace(&mut position, end_position),
                end_position,
                hash,
            }));
            self.dated_clients.extend(uploaded.dated_clients);
            end = Some(span.end);
        }
        let SpanBoundary { order_point, entries } = end?;
        if blocks.len() < SEGMENT_BLOCK_COUNT {
            self.next_segment_at = now + schedule.segment_gap_min;
        }
        let sample =
            (context.comparator.samples.find_last_sample(order_point.position)).filter(|sample| {
                blocks.first().is_some_and(|block| sample.position > block.first_position)
            });
        let state_machine = context.state.state_machine.get_name().to_owned();
        let end = SegmentEnd { order_point, entries };
        let policies = self.dated_clients.iter().map(|&client| (client, IdPolicy::BusinessDate));
        let id_expiry = IdExpiry { policies: policies.collect(), ..IdExpiry::default() };
        Some(SegmentContents {
            state_machine,
            blocks,
            end,
            sample,
            id_expiry,
            ..Default::default()
        })
    }
}

/// Returns whether `uploaded` has consecutive blocks for all of `span`, or for its first rounds.
fn is_prefix(uploaded: &UploadedSpan, span: &Span) -> bool {
    let (start, end, span_end) = (uploaded.start, uploaded.end.order_point, span.end.order_point);
    let ends = uploaded.blocks.iter().map(|&(end_position, _)| end_position);
    let is_inside = start.round < end.round
        && end.round < span_end.round
        && end.position <= span_end.position
        && uploaded.end.entries.len() == span.end.entries.len();
    start == span.start.order_point
        && (end == span_end || is_inside)
        && uploaded.blocks.len() <= SEGMENT_BLOCK_COUNT_MAX - SEGMENT_BLOCK_COUNT
        && [start.position].into_iter().chain(ends.clone()).is_sorted_by(|left, right| left < right)
        && ends.into_iter().next_back().unwrap_or(start.position) == end.position
}
