//! Starts the attempts of queued calls, oldest first, and builds their frames.

use std::mem;

use lanecast_protocol::{BatchBuilder, Refusal, Request, SubmitChecksum, Timestamp, Transaction};

use super::{CallTable, GatewayIndex, Phase, SEQUENCE_BITS, Segment, is_frame_full};
use crate::pipeline::credit::CreditBalance;

type Sender<'a> = &'a mut dyn FnMut(GatewayIndex, Request);

impl CallTable {
    /// Returns the size of the segments that have a call that was never sent, and of the open
    /// calls. It is `u64::MAX` while a resend is queued.
    pub fn get_backlog_bytes(&self) -> u64 {
        // The queue can still name calls that have finished.
        if self.resend_queue.len() + self.stalled_queue.len() > 0 && !self.segments.is_empty() {
            return u64::MAX;
        }
        let first_unsent = self.segments.get(self.count_sent_segments());
        let first_byte = first_unsent.map_or(self.sealed_bytes, |segment| segment.first_byte);
        self.sealed_bytes - first_byte + self.open_records.get_byte_count() as u64
    }

    /// Resends queued calls until the credit is exhausted. A call whose `avoided_gateway` is
    /// `active` goes to `standby`.
    pub fn resend_calls(
        &mut self,
        (active, standby): (GatewayIndex, Option<GatewayIndex>),
        credits: &mut [CreditBalance],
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
            if let Some((segment_index, call_index)) = self.find_call(sequence) {
                let call = &self.segments[segment_index].calls[call_index];
                let mut try_spend = |gateway: GatewayIndex| {
                    credits[gateway.to_index()].try_spend(call.get_record_bytes())
                };
                if is_stalled && call.latest_refusal.is_some() {
                    self.stalled_queue.push_back(sequence);
                } else if call.avoided_gateway == Some(active)
                    && standby.is_some_and(&mut try_spend)
                {
                    diverted.push(sequence);
                } else if try_spend(active) {
                    sequences.push(sequence);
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
        while credit.get_available_bytes() > 0
            && let Some(segment_index) = self.find_unsent_segment()
        {
            let segment = &mut self.segments[segment_index];
            let start = self.unsent_sequence.max(segment.first_sequence);
            let calls = segment.calls[(start - segment.first_sequence) as usize..].iter();
            let length = calls
                .take_while(|call| {
                    call.phase == Phase::Finished || credit.try_spend(call.get_record_bytes())
                })
                .count();
            self.unsent_sequence = start + length as u64;
            let sequences = start..self.unsent_sequence;
            // The segment's batch also holds its cancelled calls.
            if length.min(segment.unfinished_count) < segment.calls.len() {
                self.send_copies(sequences, gateway, send);
                continue;
            }
            let mut checksum = SubmitChecksum::default();
            for (tag, call) in sequences.clone().zip(&mut segment.calls) {
                call.start_attempt(gateway, &mut self.in_flight_counts);
                checksum.add_attempt(tag, call.checksum);
            }
            let (tags, batch) = (sequences.collect(), segment.batch.clone());
            send(gateway, Request::CheckedSubmit { tags, checksum, unix_ms: None, batch });
        }
        credit.get_sent_bytes() - initial_bytes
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
            let (id, rest) =
                batch.as_bytes()[call.id_offset as usize..].split_at(usize::from(call.id_bytes));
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
