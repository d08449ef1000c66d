//! The unfinished calls of a pipeline, their attempts and their events.
//!
//! Invariants:
//! - A call yields exactly one [`Event::Status`], and one [`Event::Result`] if it was acknowledged.
//!   Only [`CallTable::discard_acknowledgements`] causes a further status.
//! - An unfinished call is queued, in backoff, or has its latest attempt in flight on one gateway.
//! - A call ends with a refusal only if no attempt of it can have been recorded.
//! - Calls are stored in segments, in order of sequence number and therefore of deadline. A
//!   segment's batch is both the body of its first frame and the source of every resend.

mod sending;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::mem;
use std::time::Duration;

use lanecast_protocol::limits::RECORD_HEADER_BYTES;
use lanecast_protocol::{
    AttemptTag, Batch, BatchBuilder, RecordChecksum, Refusal, ResultCode, SubmitStatus, Timestamp,
    Transaction,
};

use super::{Event, GatewayIndex};

/// The batch of a frame has at most this size, or one record. No call of a frame gets a position before
/// all of it has arrived, which takes 0.5 s at 0.5 Mbit/s: well within `PROGRESS_TIMEOUT_INITIAL`.
const FRAME_BATCH_BYTES: usize = 32 << 10;
const _: () = assert!(FRAME_BATCH_BYTES <= u16::MAX as usize, "id_offset has 16 bits");
/// Open calls are flushed at once when their records reach this size.
pub(super) const LARGE_FRAME_BYTES: usize = 16 << 10;
/// An attempt's tag is its call's sequence number in the low bits and its attempt number above.
const SEQUENCE_BITS: u32 = 48;
/// The memory of a call apart from its record: its state, its queue entries and its two events.
const CALL_OVERHEAD_BYTES: usize = size_of::<Call>() + 24 + 2 * size_of::<Event>();
/// The upper bound of the first backoff, which doubles with each refusal.
const BACKOFF_INITIAL: Duration = Duration::from_millis(10);
const BACKOFF_MAX: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// Queued for a flush or for its lane, or in backoff.
    Waiting,
    InFlight(GatewayIndex),
    Finished,
}

#[derive(Debug)]
struct Call {
    tag: u64,
    /// The offset of the call's ID in its segment's batch. The payload follows the ID.
    id_offset: u16,
    id_bytes: u8,
    payload_bytes: u16,
    /// Among the client's lanes.
    lane_index: u16,
    /// Computed from the caller's bytes, so that it also covers the segment's batch.
    checksum: RecordChecksum,
    phase: Phase,
    /// Distinguishes the latest attempt from earlier ones.
    attempt_number: u16,
    refusal_count: u8,
    latest_refusal: Option<Refusal>,
    /// The gateway that failed the latest attempt of a call older than `OVERDUE_AGE`. Only the next
    /// attempt prefers another, which may be degraded and then hand the call back without an answer.
    avoided_gateway: Option<GatewayIndex>,
    /// Bit `n` is set unless the `n`th attempt before the latest was refused or does not exist. The highest
    /// bit stands for all earlier ones, and is never cleared.
    unrefused_attempts: u32,
    is_acknowledged: bool,
}

impl Call {
    fn get_record_bytes(&self) -> u64 {
        (RECORD_HEADER_BYTES + usize::from(self.id_bytes) + usize::from(self.payload_bytes)) as u64
    }

    fn start_attempt(&mut self, gateway: GatewayIndex, in_flight_counts: &mut [usize]) {
        let attempts = self.unrefused_attempts;
        self.unrefused_attempts = (attempts & 1 << (u32::BITS - 1)) | attempts << 1 | 1;
        self.avoided_gateway = None;
        self.set_phase(Phase::InFlight(gateway), in_flight_counts);
    }

    /// An attempt that was given up is also refused, if its gateway was only late.
    fn record_refusal(&mut self, attempt_number: u16) {
        let age = u32::from(self.attempt_number.wrapping_sub(attempt_number));
        if age < u32::BITS - 1 {
            self.unrefused_attempts &= !(1 << age);
        }
    }

    fn set_phase(&mut self, phase: Phase, in_flight_counts: &mut [usize]) {
        if let Phase::InFlight(gateway) = mem::replace(&mut self.phase, phase) {
            in_flight_counts[gateway.to_index()] -= 1;
        }
        if let Phase::InFlight(gateway) = phase {
            in_flight_counts[gateway.to_index()] += 1;
        }
    }

    /// Returns the last event of a call that ends without a definite answer.
    fn build_final_event(&self, refusal: Refusal) -> Event {
        let tag = self.tag;
        if self.is_acknowledged {
            Event::Result { tag, result: None }
        } else if self.unrefused_attempts != 0 {
            Event::Status { tag, status: SubmitStatus::Unknown }
        } else {
            Event::Status { tag, status: SubmitStatus::Refused(refusal) }
        }
    }
}

#[derive(Debug)]
struct Segment {
    first_sequence: u64,
    /// The size of the records of all earlier segments.
    first_byte: u64,
    /// `None` until the first flush after the segment was sealed.
    deadline: Option<Timestamp>,
    batch: Batch,
    calls: Vec<Call>,
    unfinished_count: usize,
}

impl Segment {
    fn get_end_sequence(&self) -> u64 {
        self.first_sequence + self.calls.len() as u64
    }

    fn get_memory_bytes(&self) -> usize {
        self.batch.as_bytes().len() + self.calls.len() * CALL_OVERHEAD_BYTES
    }
}

/// How the statuses of one frame are followed up.
#[derive(Clone, Copy, Debug)]
pub(super) struct RetryPolicy {
    pub now: Timestamp,
    pub retry_refusals: bool,
    pub wait_for_results: bool,
    /// A factor from 0.5 to 1. It is drawn per frame, so that calls that were refused together are
    /// resent in one frame.
    pub jitter_factor: f32,
    /// A call is overdue if its deadline is at or before this time.
    pub overdue_deadline: Timestamp,
    /// A call whose attempts were all refused is not resent within this time of its deadline.
    pub resend_margin: Duration,
}

#[derive(Debug, Default)]
pub(super) struct CallTable {
    open_records: BatchBuilder,
    open_calls: Vec<Call>,
    /// The sequence number of the first open call.
    open_sequence: u64,
    /// The size of the records of all segments so far.
    sealed_bytes: u64,
    /// The sealed segments that have an unfinished call.
    segments: VecDeque<Segment>,
    /// The calls from this sequence number on have never been sent, refused or queued for their lane.
    unsent_sequence: u64,
    resend_queue: VecDeque<u64>,
    /// The calls that have had a refusal, while the credit reports a stall.
    stalled_queue: VecDeque<u64>,
    /// By index of the lane: the calls that wait for its limit, with their record bytes. No queue is empty.
    lane_queues: BTreeMap<u16, VecDeque<(u64, u32)>>,
    lane_queued_bytes: u64,
    backoff_queue: BinaryHeap<Reverse<(Timestamp, u64)>>,
    in_flight_counts: Vec<usize>,
    /// The unfinished calls that wait for their results.
    acknowledged_count: usize,
    call_bytes: usize,
    events: Vec<Event>,
}

impl CallTable {
    pub fn new(gateway_count: usize) -> CallTable {
        CallTable { in_flight_counts: vec![0; gateway_count], ..CallTable::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.segments.is_empty() && self.open_calls.is_empty()
    }

    /// Returns whether a call for `transaction` fits into `memory_bytes_max`.
    pub fn has_memory_for(&self, transaction: Transaction<'_>, memory_bytes_max: usize) -> bool {
        let used_bytes = self.call_bytes + size_of_val(self.events.as_slice());
        let is_stored = Refusal::check_sizes(transaction.id, transaction.payload).is_ok();
        let record_bytes = if is_stored { transaction.get_record_bytes() } else { 0 };
        let needed_bytes = record_bytes + CALL_OVERHEAD_BYTES;
        used_bytes == 0 || used_bytes + needed_bytes <= memory_bytes_max
    }

    /// Returns the number of attempts in flight on each gateway.
    pub fn get_in_flight_counts(&self) -> &[usize] {
        &self.in_flight_counts
    }

    pub fn has_acknowledged_calls(&self) -> bool {
        self.acknowledged_count > 0
    }

    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    pub fn take_events(&mut self, events: &mut Vec<Event>) {
        events.append(&mut self.events);
    }

    /// Starts a call, or refuses it at once if `transaction` exceeds a size limit.
    pub fn start_call(&mut self, tag: u64, transaction: Transaction<'_>, lane_index: u16) {
        let Transaction { id, payload, .. } = transaction;
        if let Err(refusal) = Refusal::check_sizes(id, payload) {
            self.events.push(Event::Status { tag, status: SubmitStatus::Refused(refusal) });
            return;
        }
        if is_frame_full(&self.open_records, transaction) {
            self.seal_segment();
        }
        self.open_records.push(transaction);
        self.open_calls.push(Call {
            tag,
            id_offset: (self.open_records.get_byte_count() - id.len() - payload.len()) as u16,
            id_bytes: id.len() as u8,
            payload_bytes: payload.len() as u16,
            lane_index,
            checksum: RecordChecksum::from_transaction(transaction),
            phase: Phase::Waiting,
            attempt_number: 0,
            refusal_count: 0,
            latest_refusal: None,
            avoided_gateway: None,
            unrefused_attempts: 0,
            is_acknowledged: false,
        });
        self.call_bytes += transaction.get_record_bytes() + CALL_OVERHEAD_BYTES;
    }

    /// Returns whether a call has started since the last `seal_calls`.
    pub fn has_open_calls(&self) -> bool {
        !self.open_calls.is_empty()
    }

    /// Returns whether the calls since the last `seal_calls` are large enough to be sent without
    /// lingering.
    pub fn has_large_frame(&self) -> bool {
        self.open_records.get_byte_count() >= LARGE_FRAME_BYTES
            || self.segments.back().is_some_and(|segment| segment.deadline.is_none())
    }

    /// Returns whether a call of an earlier flush is unfinished.
    pub fn has_flushed_calls(&self) -> bool {
        self.segments.front().is_some_and(|segment| segment.deadline.is_some())
    }

    /// Makes the open calls ready to send, and gives them `deadline`.
    pub fn seal_calls(&mut self, deadline: Timestamp) {
        self.seal_segment();
        for segment in
            self.segments.iter_mut().rev().take_while(|segment| segment.deadline.is_none())
        {
            segment.deadline = Some(deadline);
        }
    }

    fn seal_segment(&mut self) {
        if self.segments.is_empty() {
            // The remaining queue entries belong to finished calls; no timer has removed them.
            self.backoff_queue.clear();
            self.stalled_queue.clear();
            (self.lane_queues, self.lane_queued_bytes) = Default::default();
        }
        // The copy has the exact size, and `open_calls` keeps its capacity for the next segment.
        let mut calls = Vec::with_capacity(self.open_calls.len());
        calls.append(&mut self.open_calls);
        let first_sequence = self.open_sequence;
        self.open_sequence += calls.len() as u64;
        assert!(self.open_sequence < 1 << SEQUENCE_BITS, "sequence numbers are exhausted");
        let first_byte = self.sealed_bytes;
        self.sealed_bytes += self.open_records.get_byte_count() as u64;
        let segment = Segment {
            first_sequence,
            first_byte,
            deadline: None,
            batch: self.open_records.take_batch(),
            unfinished_count: calls.iter().filter(|call| call.phase != Phase::Finished).count(),
            calls,
        };
        match segment.unfinished_count {
            0 => self.call_bytes -= segment.get_memory_bytes(),
            _ => self.segments.push_back(segment),
        }
    }

    /// Returns the sequence number of the next call that is not refused at once.
    pub fn get_next_sequence(&self) -> u64 {
        self.open_sequence + self.open_calls.len() as u64
    }

    /// Ends the call with `sequence`, unless it has finished, as its deadline would.
    pub fn cancel_call(&mut self, sequence: u64) {
        let build_event = |call: &Call| {
            call.build_final_event(call.latest_refusal.unwrap_or(Refusal::Unavailable))
        };
        if let Some((segment_index, call_index)) = self.find_sealed_call(sequence) {
            let event = build_event(&self.segments[segment_index].calls[call_index]);
            self.finish_call(segment_index, call_index, event);
        } else if let Some(call_index) = sequence.checked_sub(self.open_sequence)
            && let Some(call) = self.open_calls.get_mut(call_index as usize)
            && call.phase != Phase::Finished
        {
            self.events.push(build_event(call));
            call.phase = Phase::Finished;
        }
    }

    pub fn cancel_acknowledged_calls(&mut self) {
        let sequences = self.iter_acknowledged_calls().map(|(sequence, _)| sequence);
        for sequence in Vec::from_iter(sequences) {
            self.cancel_call(sequence);
        }
    }

    pub fn discard_acknowledgements(&mut self) -> usize {
        self.iter_acknowledged_calls().for_each(|(_, call)| call.is_acknowledged = false);
        mem::take(&mut self.acknowledged_count)
    }

    /// Yields the calls that wait for their results, with their sequence numbers.
    fn iter_acknowledged_calls(&mut self) -> impl Iterator<Item = (u64, &mut Call)> {
        (self.segments.iter_mut())
            .flat_map(|segment| (segment.first_sequence..).zip(&mut segment.calls))
            .filter(|(_, call)| call.is_acknowledged && call.phase != Phase::Finished)
    }

    /// Abandons the attempts in flight on `gateway`, and queues their calls again.
    pub fn requeue_attempts(&mut self, gateway: GatewayIndex) {
        if self.in_flight_counts[gateway.to_index()] == 0 {
            return;
        }
        for segment in &mut self.segments {
            for (sequence, call) in (segment.first_sequence..).zip(&mut segment.calls) {
                if call.phase == Phase::InFlight(gateway) {
                    call.set_phase(Phase::Waiting, &mut self.in_flight_counts);
                    self.resend_queue.push_back(sequence);
                }
            }
        }
    }

    /// Applies a gateway's `status`. A position counts from any attempt; a refusal or `Unknown`
    /// causes a resend or ends the call only from the attempt in flight, because earlier ones have been replaced.
    pub fn handle_status(&mut self, attempt: AttemptTag, status: SubmitStatus, retry: RetryPolicy) {
        let (sequence, attempt_number) = split_attempt_tag(attempt);
        let Some((segment_index, call_index)) = self.find_call(sequence) else { return };
        let Segment { deadline, calls, .. } = &mut self.segments[segment_index];
        let call = &mut calls[call_index];
        let is_in_flight =
            matches!(call.phase, Phase::InFlight(_)) && call.attempt_number == attempt_number;
        if is_in_flight && let Phase::InFlight(gateway) = call.phase {
            let may_be_cut_off = matches!(
                status,
                SubmitStatus::Unknown | SubmitStatus::Refused(Refusal::Unavailable)
            );
            let is_overdue = deadline.is_some_and(|deadline| deadline <= retry.overdue_deadline);
            call.avoided_gateway = (may_be_cut_off && is_overdue).then_some(gateway);
        }
        if let SubmitStatus::Refused(refusal) = status {
            call.record_refusal(attempt_number);
            call.latest_refusal.get_or_insert(refusal);
        }
        let event = Event::Status { tag: call.tag, status };
        match status {
            SubmitStatus::Ordered(_) | SubmitStatus::Duplicate(_) if !call.is_acknowledged => {
                call.is_acknowledged = true;
                self.acknowledged_count += 1;
                self.events.push(event);
                if !retry.wait_for_results {
                    let event = Event::Result { tag: call.tag, result: None };
                    self.finish_call(segment_index, call_index, event);
                }
            }
            SubmitStatus::Conflict(_) if !call.is_acknowledged => {
                self.finish_call(segment_index, call_index, event);
            }
            SubmitStatus::Unknown if is_in_flight => {
                call.set_phase(Phase::Waiting, &mut self.in_flight_counts);
                self.resend_queue.push_back(sequence);
            }
            SubmitStatus::Refused(refusal) if is_in_flight => {
                call.latest_refusal = Some(refusal);
                call.set_phase(Phase::Waiting, &mut self.in_flight_counts);
                // An acknowledged call is resent only to obtain its result, until its ID expires.
                let needs_result = call.is_acknowledged && refusal != Refusal::TooOld;
                if needs_result || (retry.retry_refusals && refusal.is_transient()) {
                    let delay = (BACKOFF_INITIAL * (1 << call.refusal_count.min(8)))
                        .min(BACKOFF_MAX)
                        .mul_f32(retry.jitter_factor);
                    call.refusal_count = call.refusal_count.saturating_add(1);
                    // An attempt in flight at the deadline would turn the refusal into `unknown`.
                    let resend_time = retry.now + delay;
                    let late_deadline = deadline.filter(|&deadline| {
                        call.unrefused_attempts == 0 && deadline < resend_time + retry.resend_margin
                    });
                    self.backoff_queue
                        .push(Reverse((late_deadline.unwrap_or(resend_time), sequence)));
                } else {
                    let event = call.build_final_event(refusal);
                    self.finish_call(segment_index, call_index, event);
                }
            }
            SubmitStatus::Ordered(_)
            | SubmitStatus::Duplicate(_)
            | SubmitStatus::Conflict(_)
            | SubmitStatus::Unknown
            | SubmitStatus::Refused(_) => {}
        }
    }

    /// Finishes an acknowledged call with the `result` of any of its attempts.
    pub fn handle_result(&mut self, attempt: AttemptTag, result: ResultCode) {
        let (sequence, _) = split_attempt_tag(attempt);
        let Some((segment_index, call_index)) = self.find_call(sequence) else { return };
        let call = &self.segments[segment_index].calls[call_index];
        if call.is_acknowledged {
            let event = Event::Result { tag: call.tag, result: Some(result) };
            self.finish_call(segment_index, call_index, event);
        }
    }

    /// Returns the earliest deadline or end of a backoff.
    pub fn get_next_timeout(&self) -> Option<Timestamp> {
        let backoff_end = self.backoff_queue.peek().map(|Reverse((end, _))| *end);
        self.segments.front()?.deadline.into_iter().chain(backoff_end).min()
    }

    /// Ends the calls whose deadline has passed, and queues those whose backoff has.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        let is_expired =
            |segment: &mut Segment| segment.deadline.is_some_and(|deadline| deadline <= now);
        while let Some(segment) = self.segments.pop_front_if(is_expired) {
            self.abandon_segment(segment, Refusal::Unavailable);
        }
        while let Some(&Reverse((end, sequence))) = self.backoff_queue.peek()
            && end <= now
        {
            self.backoff_queue.pop();
            self.resend_queue.push_back(sequence);
        }
    }

    /// Ends every call. One that was never sent gets `refusal`.
    pub fn abandon_calls(&mut self, refusal: Refusal) {
        self.seal_segment();
        while let Some(segment) = self.segments.pop_front() {
            self.abandon_segment(segment, refusal);
        }
    }

    fn abandon_segment(&mut self, mut segment: Segment, default_refusal: Refusal) {
        for call in segment.calls.iter_mut().filter(|call| call.phase != Phase::Finished) {
            let refusal = call.latest_refusal.unwrap_or(default_refusal);
            self.events.push(call.build_final_event(refusal));
            self.acknowledged_count -= usize::from(call.is_acknowledged);
            call.set_phase(Phase::Finished, &mut self.in_flight_counts);
        }
        self.call_bytes -= segment.get_memory_bytes();
    }

    fn finish_call(&mut self, segment_index: usize, call_index: usize, event: Event) {
        self.events.push(event);
        let segment = &mut self.segments[segment_index];
        segment.calls[call_index].set_phase(Phase::Finished, &mut self.in_flight_counts);
        self.acknowledged_count -= usize::from(segment.calls[call_index].is_acknowledged);
        segment.unfinished_count -= 1;
        if segment.unfinished_count == 0 {
            self.call_bytes -= segment.get_memory_bytes();
            self.segments.remove(segment_index);
        }
    }

    /// Returns the segment index and call index of a call that was sent and is unfinished.
    fn find_call(&self, sequence: u64) -> Option<(usize, usize)> {
        self.find_sealed_call(sequence).filter(|_| sequence < self.unsent_sequence)
    }

    /// Returns the segment index and call index of an unfinished call.
    fn find_sealed_call(&self, sequence: u64) -> Option<(usize, usize)> {
        let following_index =
            self.segments.partition_point(|segment| segment.first_sequence <= sequence);
        let segment_index = following_index.checked_sub(1)?;
        let segment = &self.segments[segment_index];
        let call_index = usize::try_from(sequence - segment.first_sequence).ok()?;
        let is_unfinished = segment.calls.get(call_index)?.phase != Phase::Finished;
        is_unfinished.then_some((segment_index, call_index))
    }
}

fn is_frame_full(records: &BatchBuilder, next: Transaction<'_>) -> bool {
    !records.is_empty() && records.get_byte_count() + next.get_record_bytes() > FRAME_BATCH_BYTES
}

fn split_attempt_tag(attempt: AttemptTag) -> (u64, u16) {
    (attempt & ((1 << SEQUENCE_BITS) - 1), (attempt >> SEQUENCE_BITS) as u16)
}
