//! Connects the [`Confirmer`](crate::confirmer::Confirmer) with the state, and sends the gateways the
//! results that it has released.

use std::collections::VecDeque;

use lanecast_merge::Subscribers;
use lanecast_protocol::{
    AppliedHashes, Endpoint, GatewayMessage, NodeId, Outbox, Position, ResultChecksum, ResultCode,
    StateMachine, Timestamp,
};

use super::Replica;
use crate::query_queue::QueryQueue;

/// The limits of the results that wait for their release. A gateway looks up the older ones.
const HELD_MESSAGE_COUNT_MAX: usize = 1024;
const HELD_REJECTION_COUNT_MAX: usize = 1 << 18;

/// The fields of a [`GatewayMessage::Results`].
pub(super) struct HeldResults {
    pub start: Position,
    pub end: Position,
    pub rejections: Vec<(Position, ResultCode)>,
    pub checksum: ResultChecksum,
}

#[derive(Default)]
pub(super) struct ResultPublisher {
    pub gateways: Subscribers,
    /// Ascending and contiguous.
    held: VecDeque<HeldResults>,
    held_rejection_count: usize,
}

impl ResultPublisher {
    pub fn hold_results(&mut self, results: HeldResults) {
        while self.held.len() >= HELD_MESSAGE_COUNT_MAX
            || self.held_rejection_count > HELD_REJECTION_COUNT_MAX
        {
            self.pop_results(Position(u64::MAX));
        }
        self.held_rejection_count += results.rejections.len();
        self.held.push_back(results);
    }

    fn pop_results(&mut self, end: Position) -> Option<GatewayMessage> {
        let HeldResults { start, end, rejections, checksum } =
            self.held.pop_front_if(|results| results.end <= end)?;
        self.held_rejection_count -= rejections.len();
        Some(GatewayMessage::Results { start, end, rejections, checksum })
    }

    /// Subscribes `gateway`, and tells it where the results that it will get begin.
    pub fn handle_request(
        &mut self,
        now: Timestamp,
        gateway: Endpoint,
        released: Position,
        outbox: &mut Outbox,
    ) {
        self.gateways.renew_lease(now, gateway);
        let end = self.held.front().map_or(released, |results| results.start.min(released));
        let (rejections, checksum) = (Vec::new(), ResultChecksum::from_rejections(end..end, &[]));
        outbox.send_message(
            gateway,
            GatewayMessage::Results { start: end, end, rejections, checksum },
        );
    }

    fn publish_results(&mut self, now: Timestamp, released: Position, outbox: &mut Outbox) {
        while let Some(results) = self.pop_results(released) {
            for gateway in self.gateways.iter_live(now) {
                outbox.send_message(gateway, results.clone());
            }
        }
    }
}

impl<S: StateMachine> Replica<S> {
    /// Returns the position below which results may leave this replica.
    pub fn get_released_position(&self) -> Position {
        self.confirmer.get_released_position()
    }

    /// Records the hashes of the present state, which is at the end of a round.
    pub(super) fn record_hashes(&mut self, now: Timestamp) {
        let (state, position) = (&self.state, self.state.get_position());
        let state_digest = if state.state_machine.has_incremental_digest()
            || self.confirmer.is_digest_overdue(now, position)
        {
            Some(state.state_machine.compute_digest())
        } else {
            let sample = self.comparator.samples.get_latest_sample();
            sample.filter(|sample| sample.position == position).map(|sample| sample.state_digest)
        };
        self.confirmer.record_hashes(now, (position, state.get_chain_hash()), state_digest);
    }

    pub(super) fn poll_confirmation(&mut self, now: Timestamp, outbox: &mut Outbox) {
        self.record_hashes(now);
        // A tail or the archive's writer may move to any replica with whole lanes, and continues at once.
        let has_readers = self.state.columns.has_whole_lanes()
            || self.archiver.as_ref().is_some_and(|archiver| archiver.is_writing())
            || self.publisher.gateways.iter_live(now).next().is_some()
            || !self.sessions.is_empty();
        self.confirmer.poll(now, has_readers, &self.comparator.standing, outbox);
        self.release_results(now, outbox);
    }

    pub(super) fn handle_peer_hashes(
        &mut self,
        now: Timestamp,
        (source, origin): (Endpoint, Option<NodeId>),
        (state_machine, hashes): (&str, &[AppliedHashes]),
        outbox: &mut Outbox,
    ) {
        if let Some(last) = hashes.last() {
            self.tails.record_peer_position(now, source.node, last.position);
        }
        let standing = &mut self.comparator.standing;
        if self.confirmer.record_state_machine(source.node, state_machine, standing)
            && let Some(last) = hashes.last()
        {
            self.confirmer.push_peer_hashes(source.node, origin, hashes);
            self.confirmer.record_peer_position(now, (source, last.position), standing);
        }
        self.release_results(now, outbox);
    }

    fn release_results(&mut self, now: Timestamp, outbox: &mut Outbox) {
        let (samples, standing) = (&self.comparator.samples, &mut self.comparator.standing);
        if let Some(position) = self.confirmer.compare_hashes(samples, standing) {
            standing.epoch = self.config.get_epoch();
            // Each confirmation is a task for the index, so it gets one per sample.
            if let Some(sample) = samples.find_last_sample(position) {
                self.confirm_indexed_positions(sample.position);
            }
        }
        self.confirmer.measure_wait(now);
        self.publisher.publish_results(now, self.confirmer.get_released_position(), outbox);
    }

    /// Drops all that was computed from a state that has been replaced and is not released yet. The
    /// confirmations of the new state do not cover it.
    pub(super) fn discard_unreleased_output(&mut self, outbox: &mut Outbox) {
        self.confirmer.replace_state(self.comparator.standing.confirmed_position);
        let gateways = std::mem::take(&mut self.publisher.gateways);
        self.publisher = ResultPublisher { gateways, ..ResultPublisher::default() };
        self.query_queues.values_mut().for_each(QueryQueue::discard_answers);
        self.tails.discard_chunks(outbox);
        self.archiver.iter_mut().for_each(|archiver| archiver.stop_writer(outbox));
    }
}
