//! What messages between nodes claim, and the rare states that they reveal.

use hashbrown::{HashMap, HashSet};
use lanecast_protocol::{
    AdmissionResult, BatchFormat, ConsensusMessage, FeedPriority, GatewayMessage, LaneId,
    LaneMessage, NodeId, NodeMessage, RelayMessage, ReplicaMessage, Role, Summary, Term, Timestamp,
};

use super::Oracle;
use crate::{Envelope, RareState};

#[derive(Clone, Default)]
pub(super) struct Elections {
    requested_terms: HashSet<(LaneId, Term)>,
    /// The last term in which each node sent a heartbeat.
    led_terms: HashMap<(LaneId, NodeId), Term>,
}

impl Oracle {
    /// Observes a message as it is sent.
    pub fn observe_message(&mut self, now: Timestamp, envelope: &Envelope) {
        let (source, destination) = (envelope.source.node, envelope.destination.node);
        self.update_digest(now.0 << 16 ^ u64::from(source.0) << 8 ^ u64::from(destination.0));
        self.check_expiry_admission_results(
            envelope.source,
            envelope.destination,
            &envelope.message,
        );
        self.observe_id_transfer(envelope);
        let is_from_member = envelope.source.role == Role::Lane;
        if let Some(summary) = envelope.message.as_summary() {
            self.check_summary(summary);
        }
        if let Some(feed) = envelope.message.as_feed() {
            self.observe_commit(feed.lane, feed.commit);
            let is_forwarded = !is_from_member && !feed.entries.is_empty();
            self.coverage.record_if(RareState::EntriesForwarded, is_forwarded);
            let mut formats = feed.entries.iter().map(|entry| entry.batch.get_format());
            let is_partial = formats.any(|format| format == BatchFormat::Partial);
            self.coverage.record_if(RareState::ForwardedOperations, is_forwarded && is_partial);
        }
        if let Some((_, cursors)) = envelope.message.as_feed_request() {
            for cursor in cursors {
                // A probe of the archive's head has no frontier: it asks whether its entry is committed.
                if cursor.priority != FeedPriority::History || cursor.frontier != Default::default()
                {
                    self.observe_commit(cursor.lane, cursor.committed);
                }
                self.observe_commit(cursor.lane, cursor.frontier);
                let is_bypass = cursor.priority == FeedPriority::Fallback
                    && envelope.destination.role == Role::Lane;
                self.coverage.record_if(RareState::ForwarderBypassed, is_bypass);
            }
        }
        if let Some(RelayMessage::FeedTrimmed { .. }) = envelope.message.as_relay_message() {
            self.coverage.record_if(RareState::FeedTrimmed, is_from_member);
            self.coverage.record_if(RareState::ForwarderCacheMiss, !is_from_member);
        }
        match &envelope.message {
            NodeMessage::Lane(LaneMessage::Consensus { lane, message, .. }) => {
                self.observe_election(*lane, source, message);
            }
            NodeMessage::Gateway(GatewayMessage::AdmissionResults {
                admission_results, ..
            }) => {
                let is_inherited = admission_results.iter().any(
                    |result| matches!(result, AdmissionResult::Pending { term, .. } if term.get_owner() != source),
                );
                self.coverage.record_if(RareState::InheritedPendingDuplicate, is_inherited);
            }
            NodeMessage::Lane(LaneMessage::RetentionReport { snapshot_indexes, .. }) => {
                self.snapshot_reports.observe_report(source, snapshot_indexes);
            }
            NodeMessage::Lane(LaneMessage::MarkRequest { .. }) => {
                self.coverage.record_if(RareState::HeaderGap, true)
            }
            NodeMessage::Replica(ReplicaMessage::ResultLookup(_)) => {
                self.coverage.record_if(RareState::ResultLookup, true)
            }
            _ => {}
        }
    }

    fn check_summary(&mut self, summary: &Summary) {
        for (lane, &frontier) in (0..).map(LaneId).zip(&summary.frontiers) {
            self.observe_commit(lane, frontier);
        }
        let (end, complete_round, order) =
            (summary.end, self.get_complete_round(), self.get_order());
        let position = order.partition_point(|transaction| transaction.round <= end.round) as u64;
        require!(
            end.round <= complete_round && end.position.0 == position,
            "P1",
            "a summary ends at {end:?}; expected position={position} and round<={complete_round}"
        );
        for slot in &summary.slots {
            let first = order.get(slot.position.0 as usize);
            require!(
                first.is_some_and(|transaction| (transaction.lane, transaction.entry.index)
                    == (slot.lane, slot.header.index)),
                "P1",
                "a summary has {slot:?} at the position of {first:?}"
            );
        }
    }

    fn observe_election(&mut self, lane: LaneId, source: NodeId, message: &ConsensusMessage) {
        let Elections { requested_terms, led_terms } = &mut self.elections;
        match *message {
            ConsensusMessage::Heartbeat { term, .. } => {
                led_terms.insert((lane, source), term);
            }
            ConsensusMessage::VoteRequest { term, .. } => {
                requested_terms.insert((lane, term));
            }
            ConsensusMessage::Vote { term, .. } if !requested_terms.contains(&(lane, term)) => {
                let led_term = led_terms.get(&(lane, source));
                let is_transfer = led_term
                    .is_some_and(|led_term| led_term.advance_to_owner(term.get_owner()) == term);
                self.coverage.record_if(RareState::LeadershipTransfer, is_transfer);
                self.coverage.record_if(RareState::PushedVote, !is_transfer);
            }
            _ => {}
        }
    }
}
