//! Starts the attempts of queued calls, oldest first, and builds their frames.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::mem;

use lanecast_protocol::{BatchBuilder, Refusal, Request, SubmitChecksum, Timestamp, Transaction};

use super::{CallTable, GatewayIndex, Phase, SEQUENCE_BITS, Segment, is_frame_full};
use crate::pipeline::credit::CreditBalance;

type Sender<'a> = &'a mut dyn FnMut(GatewayIndex, Request);

impl CallTable {
    /// Returns the size of the segments that have a call that was never sent, of the calls that wait for their lanes, and
    /// of the open calls. It is `u64::MAX` while a resend is queued.
    pub fn get_backlog_bytes(&self) -> u64 {
        // The queue can still name calls that have finished.
        if self.resend_queue.len() + self.stalled_queue.len() > 0 && !self.segments.is_empty() {
            return u64::MAX;
        }
        let first_unsent = self.segments.get(self.count_sent_segments());
        let first_byte = first_unsent.map_or(self.sealed_bytes, |segment| segment.first_byte);
        let lane_bytes = if self.segments.is_empty() { 0 } else { self.lane_queued_bytes };
        lane_bytes + self.sealed_bytes - first_byte + self.open_records.get_byte_count() as u64
    }

    /// Resends queued calls until the credit is exhausted. A call whose `avoided_gateway` is
    /// `active` goes to `standby`. One whose attempts were all refused is left to its deadline if that is up to
    /// `late_deadline`, since an attempt in flight would turn the refusal into `unknown`.
    pub fn resend_calls(
        &mut self,
        (active, standby): (GatewayIndex, Option<GatewayIndex>),
        credits: &mut [CreditBalance],
        late_deadline: Timestamp,
        send: Sender<'_>,
    ) {
        // Such a gateway forwards nothing, and may hold an attempt for 500 ms before it refuses it.
        // One that reports `Unavailable` refuses at once, or lacks only a leader or the replicas.
        let is_stalled = credits[active.to_index()].get_refusal() == Some(Refusal::Stalled);
        if !is_stalled {
            self.resend_queue.append(&mut self.stalled_queue);
        }
        while self.stalled_queue.front().is_some_and(|&sequence| self.find_call(sequence).is_none())
        {
            self.stalled_queue.pop_front();
        }
        let (mut sequences, mut diverted) = (Vec::new(), Vec::new());
        while let Some(&sequence) = self.resend_queue.front() {
            let is_in_time = |&(segment_index, call_index): &(usize, usize)| {
                let Segment { deadline, calls, .. } = &self.segments[segment_index];
                calls[call_index].unrefused_attempts != 0 || *deadline > Some(late_deadline)
            };
            if let Some((segment_index, call_index)) = self.find_call(sequence).filter(is_in_time) {
                let call = &self.segments[segment_index].calls[call_index];
                let mut try_spend = |gateway: GatewayIndex| {
                    credits[gateway.to_index()].try_spend(call.lane_index, call.get_record_bytes())
                };
                if is_stalled && call.latest_refusal.is_some() {
                    self.stalled_queue.push_back(sequence);
                } else if call.avoided_gateway == Some(active)
                    && standby.is_some_and(&mut try_spend)
                {
                    diverted.push(sequence);
                } else if try_spend(active) {
                    sequences.push(sequence);
                } else if credits[active.to_index()].get_available_bytes() > 0 {
                    self.queue_for_lane(sequence, segment_index, call_index, true);
                } else {
                    break;
                }
            }
            self.resend_queue.pop_front();
        }
        self.send_copies(diverted, standby.unwrap_or(active), send);
        self.send_copies(sequences, active, send);
    }

    /// Starts the first attempts of the flushed calls that `credit` covers. Returns their size.
    pub fn send_new_calls(
        &mut self,
        gateway: GatewayIndex,
        credit: &mut CreditBalance,
        send: Sender<'_>,
    ) -> u64 {
        let initial_bytes = credit.get_sent_bytes();
        let mut copied_sequences = Vec::new();
        while credit.get_available_bytes() > 0
            && let Some(segment_index) = self.find_unsent_segment()
        {
            let segment = &self.segments[segment_index];
            let (first_sequence, call_count) = (segment.first_sequence, segment.calls.len());
            let start = self.unsent_sequence.max(first_sequence);
            let calls = segment.calls[(start - first_sequence) as usize..].iter();
            let length = calls
                .take_while(|call| {
                    call.phase == Phase::Finished
                        || !self.lane_queues.contains_key(&call.lane_index)
                            && credit.try_spend(call.lane_index, call.get_record_bytes())
                })
                .count();
            self.unsent_sequence = start + length as u64;
            let sequences = start..self.unsent_sequence;
            // The segment's batch also holds its cancelled calls.
            if length.min(segment.unfinished_count) < call_count {
                copied_sequences.extend(sequences);
                let call_index = (self.unsent_sequence - first_sequence) as usize;
                if call_index < call_count && credit.get_available_bytes() > 0 {
                    self.queue_for_lane(self.unsent_sequence, segment_index, call_index, false);
                    self.unsent_sequence += 1;
                }
                continue;
            }
            self.send_copies(copied_sequences.drain(..), gateway, send);
            let segment = &mut self.segments[segment_index];
            let mut checksum = SubmitChecksum::default();
            for (tag, call) in sequences.clone().zip(&mut segment.calls) {
                call.start_attempt(gateway, &mut self.in_flight_counts);
                checksum.add_attempt(tag, call.checksum);
            }
            let (tags, batch) = (sequences.collect(), segment.batch.clone());
            send(gateway, Request::CheckedSubmit { tags, checksum, unix_ms: None, batch });
        }
        self.send_copies(copied_sequences, gateway, send);
        credit.get_sent_bytes() - initial_bytes
    }

    /// Lets a call wait for the limit of its lane, so that later calls of other lanes pass it.
    fn queue_for_lane(
        &mut self,
        sequence: u64,
        segment_index: usize,
        call_index: usize,
        is_resend: bool,
    ) {
        let call = &self.segments[segment_index].calls[call_index];
        let queue = self.lane_queues.entry(call.lane_index).or_default();
        let index = match is_resend {
            true => queue.partition_point(|&(other, _)| other < sequence),
            false => queue.len(),
        };
        queue.insert(index, (sequence, call.get_record_bytes() as u32));
        self.lane_queued_bytes += call.get_record_bytes();
    }

    /// Starts the attempts of the calls that have waited for their lanes, as far as `credit` covers them. The oldest goes
    /// first, so that no lane takes the whole credit of the session.
    pub fn send_lane_calls(
        &mut self,
        gateway: GatewayIndex,
        credit: &mut CreditBalance,
        send: Sender<'_>,
    ) {
        let heads = self.lane_queues.iter().map(|(&index, queue)| Reverse((queue[0], index)));
        let (mut heads, mut sequences) = (BinaryHeap::from_iter(heads), Vec::new());
        while let Some(Reverse(((sequence, record_bytes), lane_index))) = heads.pop() {
            if self.find_call(sequence).is_none()
                || credit.try_spend(lane_index, record_bytes.into())
            {
                sequences.push(sequence);
                heads
                    .extend(self.pop_lane_call(lane_index).map(|next| Reverse((next, lane_index))));
            }
        }
        self.send_copies(sequences, gateway, send);
    }

    /// Removes the first call from the queue of a lane, and returns the next.
    fn pop_lane_call(&mut self, lane_index: u16) -> Option<(u64, u32)> {
        let queue = self.lane_queues.get_mut(&lane_index)?;
        self.lane_queued_bytes -= u64::from(queue.pop_front()?.1);
        let next = queue.front().copied();
        if next.is_none() {
            self.lane_queues.remove(&lane_index);
        }
        next
    }

    /// Ends as `busy` the calls that wait for their lanes, were certainly not recorded, and have a deadline up to
    /// `deadline_max`.
    pub fn refuse_lane_calls(&mut self, deadline_max: Timestamp) {
        let is_late = |segment: &Segment| segment.deadline.is_some_and(|time| time <= deadline_max);
        let late_count =
            if self.lane_queues.is_empty() { 0 } else { self.segments.partition_point(is_late) };
        let Some(last_index) = late_count.checked_sub(1) else { return };
        let end_sequence = self.segments[last_index].get_end_sequence();
        for (lane_index, mut queue) in mem::take(&mut self.lane_queues) {
            let mut kept = Vec::new();
            while let Some(queued) = queue.pop_front_if(|queued| queued.0 < end_sequence) {
                if let Some((segment_index, call_index)) = self.find_call(queued.0) {
                    let call = &self.segments[segment_index].calls[call_index];
                    if call.is_acknowledged || call.unrefused_attempts != 0 {
                        kept.push(queued);
                        continue;
                    }
                    self.finish_call(
                        segment_index,
                        call_index,
                        call.build_final_event(Refusal::Busy),
                    );
                }
                self.lane_queued_bytes -= u64::from(queued.1);
            }
            kept.into_iter().rev().for_each(|queued| queue.push_front(queued));
            self.lane_queues.extend((!queue.is_empty()).then_some((lane_index, queue)));
        }
    }

    /// Ends with `refusal` the calls that were never sent and have a deadline up to `deadline_max`.
    pub fn refuse_unsent_calls(&mut self, deadline_max: Timestamp, refusal: Refusal) {
        while let Some(segment_index) = self.find_unsent_segment()
            && self.segments[segment_index].deadline <= Some(deadline_max)
        {
            let segment = &self.segments[segment_index];
            let sequences =
                self.unsent_sequence.max(segment.first_sequence)..segment.get_end_sequence();
            self.unsent_sequence = sequences.end;
            for sequence in sequences {
                let Some((segment_index, call_index)) = self.find_call(sequence) else { continue };
                let call = &self.segments[segment_index].calls[call_index];
                self.finish_call(segment_index, call_index, call.build_final_event(refusal));
            }
        }
    }

    /// Returns the index of the first flushed segment with a call that was never sent.
    fn find_unsent_segment(&self) -> Option<usize> {
        let index = self.count_sent_segments();
        self.segments.get(index)?.deadline.map(|_| index)
    }

    fn count_sent_segments(&self) -> usize {
        let is_sent = |segment: &Segment| segment.get_end_sequence() <= self.unsent_sequence;
        if self.segments.back().is_none_or(is_sent) {
            return self.segments.len();
        }
        self.segments.partition_point(is_sent)
    }

    /// Starts an attempt of each unfinished call of `sequences`, in frames that copy their records.
    fn send_copies(
        &mut self,
        sequences: impl IntoIterator<Item = u64>,
        gateway: GatewayIndex,
        send: Sender<'_>,
    ) {
        let (mut tags, mut records) = (Vec::new(), BatchBuilder::default());
        let mut checksum = SubmitChecksum::default();
        for sequence in sequences {
            let Some((segment_index, call_index)) = self.find_call(sequence) else { continue };
            let Segment { batch, calls, .. } = &mut self.segments[segment_index];
            let call = &mut calls[call_index];
            call.attempt_number = call.attempt_number.wrapping_add(1);
            call.start_attempt(gateway, &mut self.in_flight_counts);

            let client_id = batch.iter().next().expect("a segment has a call").client_id;
            let (id, rest) = batch.as_bytes()[usize::from(call.id_offset)..]
                .split_at(usize::from(call.id_bytes));
            let payload = &rest[..usize::from(call.payload_bytes)];
            let transaction = Transaction { client_id, id, payload };
            if is_frame_full(&records, transaction) {
                let (tags, checksum) = (mem::take(&mut tags), mem::take(&mut checksum));
                send(
                    gateway,
                    Request::CheckedSubmit {
                        tags,
                        checksum,
                        unix_ms: None,
                        batch: records.take_batch(),
                    },
                );
            }
            records.push(transaction);
            let tag = u64::from(call.attempt_number) << SEQUENCE_BITS | sequence;
            tags.push(tag);
            checksum.add_attempt(tag, call.checksum);
        }
        if !tags.is_empty() {
            send(
                gateway,
                Request::CheckedSubmit {
                    tags,
                    checksum,
                    unix_ms: None,
                    batch: records.take_batch(),
                },
            );
        }
    }
}
