//! What a replica does with the messages of other nodes.

use std::io;

use lanecast_protocol::{
    Endpoint, EntryId, LaneId, LaneMessage, Outbox, RecoveryProbeReply, RelayMessage,
    ReplicaMessage, StateMachine, Summary, Timestamp,
};

use super::Replica;

impl<S: StateMachine> Replica<S> {
    #[deny(clippy::wildcard_enum_match_arm)]
    pub(super) fn handle_message(
        &mut self,
        now: Timestamp,
        source: Endpoint,
        message: ReplicaMessage,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        let is_serving = self.halt_reason.is_none();
        let has_results = self.has_results();
        match message {
            ReplicaMessage::Relay(message) => {
                self.handle_relay_message(now, source, message, outbox)
            }
            ReplicaMessage::RecoveryProbe { nonce } => {
                let frontiers = (0..).map(LaneId).zip(self.build_frontiers()).collect();
                let probe_reply = RecoveryProbeReply { frontiers, ..RecoveryProbeReply::default() };
                outbox.send_message(source, LaneMessage::RecoveryProbeReply { nonce, probe_reply });
            }
            ReplicaMessage::Summary(summary) => {
                self.handle_summary(now, source, &summary);
            }
            ReplicaMessage::ResultsRequest if has_results => {
                self.publisher.handle_request(now, source, self.get_released_position(), outbox);
            }
            ReplicaMessage::ResultLookup(positions) if has_results => {
                self.handle_result_lookup(source, positions, outbox)?;
            }
            ReplicaMessage::SampleRequest { state_machine, position } => {
                outbox.send_message(source, self.build_sample_reply(now, &state_machine, position));
            }
            ReplicaMessage::SampleReply { sample, latest_position, origin, has_withdrawn }
                if is_serving =>
            {
                let peer = (source.node, origin.unwrap_or(source.node));
                self.comparator.handle_reply(peer, sample, latest_position, has_withdrawn);
                self.confirmer.push_peer_hashes(
                    source.node,
                    origin,
                    sample.map(Into::into).as_slice(),
                );
            }
            ReplicaMessage::HashesRequest { state_machine, is_poll } if is_serving => {
                let standing = &mut self.comparator.standing;
                let is_peer =
                    self.confirmer.record_state_machine(source.node, &state_machine, standing);
                let request = (source, is_peer && !is_poll);
                self.confirmer.handle_request(now, request, standing, outbox);
            }
            ReplicaMessage::Hashes { state_machine, origin, hashes } if is_serving => {
                self.handle_peer_hashes(now, (source, origin), (&state_machine, &hashes), outbox);
            }
            ReplicaMessage::Snapshot(message) if is_serving => {
                self.handle_snapshot_message(now, source.node, message, outbox)?;
            }
            ReplicaMessage::IdExpiry(expiry) => {
                self.archiver.iter_mut().for_each(|archiver| archiver.merge_id_expiry(&expiry));
            }
            ReplicaMessage::Archive(message) => {
                let applied_round = self.stream.get_order_point().round;
                if let Some(archiver) = &mut self.archiver {
                    archiver.handle_message(now, source.node, message, applied_round);
                }
            }
            ReplicaMessage::ArchiveJob(message) if is_serving => {
                let own =
                    (self.stream.get_order_point().round, self.state.state_machine.get_name());
                if let Some(archiver) = &mut self.archiver {
                    archiver.handle_job_message(now, source.node, message, own, outbox);
                }
            }
            ReplicaMessage::ResultsRequest
            | ReplicaMessage::ArchiveJob(_)
            | ReplicaMessage::ResultLookup(_)
            | ReplicaMessage::SampleReply { .. }
            | ReplicaMessage::HashesRequest { .. }
            | ReplicaMessage::Hashes { .. }
            | ReplicaMessage::Snapshot(_) => {
                tracing::debug!(?source, "ignored a message that this replica does not serve")
            }
        }
        Ok(())
    }

    fn handle_relay_message(
        &mut self,
        now: Timestamp,
        source: Endpoint,
        message: RelayMessage,
        outbox: &mut Outbox,
    ) {
        match self.forwarder.handle_message(now, source, message, outbox) {
            Some(RelayMessage::Feed(feed)) => {
                if let Some(stream) = self.find_stream(feed.stream_id) {
                    stream.handle_feed(source, feed);
                } else if let Some(check) = &mut self.epoch_check
                    && check.requester.stream_id == feed.stream_id
                {
                    check.handle_feed(&feed);
                } else if feed.stream_id == self.copy_replacement.stream_id {
                    self.copy_replacement.handle_feed(&feed);
                } else if let Some(archiver) = &mut self.archiver {
                    archiver.handle_feed(now, source.node, &feed);
                }
            }
            Some(RelayMessage::FeedHeartbeat { stream_id }) => {
                if let Some(stream) = self.find_stream(stream_id) {
                    stream.feeds.handle_heartbeat(source);
                }
            }
            Some(RelayMessage::FeedHoldings { stream_id, holdings }) => {
                if let Some(stream) = self.find_stream(stream_id) {
                    stream.feeds.handle_holdings(source, holdings);
                }
            }
            Some(RelayMessage::FeedTrimmed { stream_id, lane, first_index }) => {
                if let Some(stream) = self.find_stream(stream_id) {
                    stream.handle_trim(now, source, lane, first_index);
                } else if let Some(check) = &mut self.epoch_check
                    && check.requester.stream_id == stream_id
                {
                    check.handle_trim(lane, first_index);
                } else if let Some(archiver) = &mut self.archiver {
                    archiver.handle_trim(now, source.node, stream_id, lane, first_index);
                }
            }
            Some(RelayMessage::FeedRequest { .. }) | None => {}
        }
    }

    fn handle_summary(&mut self, now: Timestamp, source: Endpoint, summary: &Summary) {
        self.aggregators.record_summary(now, source, summary);
        if self.head.is_none_or(|head| head.round < summary.end.round) {
            self.head_time = now;
        }
        self.head = self.head.max(Some(summary.end));
        // An aggregator that has not heard from every lane since its start reports an old end.
        if !summary.frontiers.contains(&EntryId::default()) {
            self.catch_up_position.get_or_insert(summary.end.position);
        }
        self.epoch_check.iter_mut().for_each(|check| check.handle_summary(summary));
        self.stream.handle_summary(summary);
        self.forwarder.handle_summary(summary);
        self.iter_history_readers().for_each(|reader| reader.stream.handle_summary(summary));
    }
}
