//! Validates a message from a node before a role's logic handles it.
//!
//! The rules need no state. A well-formed message that contradicts a committed entry or position is
//! left to its receiver.

use std::collections::BTreeSet;

use crate::{
    AdmissionChecksum, AggregatorMessage, ConsensusMessage, Endpoint, Entry, GatewayMessage, Input,
    LaneId, LaneMessage, MarkReport, NodeMessage, RelayMessage, ReplicaMessage, ResultChecksum,
    Role,
};

/// Removes the messages that fail [`NodeMessage::check_structure`], which the role then treats as
/// lost. Logs the first one of each source.
pub fn discard_malformed_messages(
    inputs: &mut Vec<Input>,
    lane_count: usize,
    logged_sources: &mut BTreeSet<Endpoint>,
) {
    inputs.retain(|input| {
        let Input::Message { source, message } = input else { return true };
        let Err(rule) = message.check_structure(source.role, lane_count) else { return true };
        if logged_sources.insert(*source) {
            tracing::error!(?source, rule, "discarding malformed messages");
        }
        false
    });
}

impl GatewayMessage {
    /// Returns whether this message matches its checksum, if it has results. A summary has [its own check](crate::Summary::is_intact).
    pub fn is_intact(&self) -> bool {
        match self {
            GatewayMessage::AdmissionResults {
                request_id, admission_results, checksum, ..
            } => *checksum == AdmissionChecksum::from_results(*request_id, admission_results),
            GatewayMessage::Results { start, end, rejections, checksum } => {
                start <= end
                    && rejections.is_sorted_by(|first, second| first.0 < second.0)
                    && rejections.iter().all(|(position, _)| (start..end).contains(&position))
                    && *checksum == ResultChecksum::from_rejections(*start..*end, rejections)
            }
            GatewayMessage::ResultLookupReply { results, checksum } => {
                let results = results.iter().copied();
                *checksum == results.fold(Default::default(), ResultChecksum::add_lookup_result)
            }
            _ => true,
        }
    }
}

impl NodeMessage {
    /// Returns the rule that this message violates, if `source` sent it in a cluster of `lane_count`.
    pub fn check_structure(&self, source: Role, lane_count: usize) -> Result<(), &'static str> {
        if !self.list_senders().contains(&source) {
            return Err("the sender's role never sends this message");
        }
        let is_lane = |lane: LaneId| lane.to_index() < lane_count;
        let (is_valid, rule) = if let NodeMessage::Lane(LaneMessage::Consensus {
            lane,
            message,
            ..
        }) = self
        {
            (
                is_within_lane(message, *lane),
                "entries and checkpoints must be of the message's lane",
            )
        } else if let Some(feed) = self.as_feed() {
            (are_of_lane(&feed.entries, feed.lane), "entries must be of the message's lane")
        } else if let NodeMessage::Aggregator(AggregatorMessage::Marks { reports, .. }) = self {
            (
                reports.iter().all(|report| {
                    is_lane(report.lane)
                        && has_ordered_headers(report)
                        && report.checksums == report.compute_checksums()
                        && report.commit.round <= report.mark.round
                }),
                "a report needs a known lane, a commit and ascending headers within its rounds, and must match its checksums",
            )
        } else if let Some(summary) = self.as_summary() {
            (
                summary.frontiers.len() == lane_count && summary.is_intact(),
                "a summary needs one frontier per lane and slots in merge order, and must match its checksums",
            )
        } else if let NodeMessage::Gateway(
            GatewayMessage::Leaderships { leaderships, .. }
            | GatewayMessage::RelayOffer { leaderships },
        ) = self
        {
            (leaderships.iter().all(|&(lane, _)| is_lane(lane)), "each lane must be known")
        } else if let NodeMessage::Gateway(GatewayMessage::Credit { lanes }) = self {
            (lanes.iter().all(|credit| is_lane(credit.lane)), "each lane must be known")
        } else if let NodeMessage::Gateway(message) = self {
            (
                message.is_intact(),
                "results must match their checksum, and rejections must ascend within their range",
            )
        } else if let NodeMessage::Lane(LaneMessage::Forward { lanes, batch, .. }) = self {
            (lanes.len() == batch.get_count() as usize, "each transaction needs one lane")
        } else {
            // The handlers of the other messages validate each lane and index that they use.
            return Ok(());
        };
        if is_valid { Ok(()) } else { Err(rule) }
    }

    fn list_senders(&self) -> &'static [Role] {
        match self {
            NodeMessage::Lane(message) => message.list_senders(),
            NodeMessage::Gateway(message) => message.list_senders(),
            NodeMessage::Aggregator(message) => message.list_senders(),
            NodeMessage::Replica(message) => message.list_senders(),
            NodeMessage::Relay(message) => message.list_senders(),
            NodeMessage::WitnessProbe(_) => &[Role::Lane],
        }
    }
}

impl LaneMessage {
    fn list_senders(&self) -> &'static [Role] {
        use LaneMessage::*;
        match self {
            Consensus { .. }
            | Health(_)
            | WallClockProbe(_)
            | TickRequest { .. }
            | VotersRequest { .. }
            | Voters { .. }
            | IdChunkRequest { .. }
            | IdChunkReply { .. }
            | IdIndexReport(_)
            | RecoveryProbe { .. }
            | Forward { route: crate::ForwardRoute::FromRelay { .. }, .. }
            | RelayedQuery { route: crate::ForwardRoute::FromRelay { .. }, .. }
            | RelayedResults { .. }
            | RelayedQueryReply { .. }
            | AppendDemands(_)
            | AppendLimits(_)
            | RateReply { .. } => &[Role::Lane],
            WallClockReply { .. } => &[Role::Lane, Role::Gateway, Role::Aggregator, Role::Replica],
            RecoveryProbeReply { .. } => &[Role::Lane, Role::Aggregator, Role::Replica],
            Forward { .. }
            | IdQuery(_)
            | RelayedQuery { .. }
            | ForwardQueue { .. }
            | LinkReply
            | RelayRequest => &[Role::Gateway],
            ClockReply(_) | MarkRequest { .. } | Summary(_) => &[Role::Aggregator],
            FeedRequest { .. } => &[Role::Replica, Role::Relay],
            RetentionReport { .. } | RetentionHold { .. } => &[Role::Replica],
            RateProbe { .. } => &[Role::Lane, Role::Gateway, Role::Aggregator],
        }
    }
}

impl GatewayMessage {
    fn list_senders(&self) -> &'static [Role] {
        use GatewayMessage::*;
        match self {
            Leaderships { .. }
            | AdmissionResults { .. }
            | IdQueryReply(_)
            | RateReply { .. }
            | RelayOffer { .. }
            | Credit { .. }
            | LinkProbe { .. } => &[Role::Lane],
            Summary(_) => &[Role::Aggregator],
            Results { .. } | ResultLookupReply { .. } => &[Role::Replica],
        }
    }
}

impl AggregatorMessage {
    fn list_senders(&self) -> &'static [Role] {
        use AggregatorMessage::*;
        match self {
            Marks { .. } => &[Role::Lane, Role::Aggregator],
            ClockRequest { .. } | RecoveryProbe { .. } | RateReply { .. } => &[Role::Lane],
            SummaryRequest { .. } => &[Role::Lane, Role::Gateway, Role::Aggregator, Role::Replica],
            Summary(_) => &[Role::Aggregator],
        }
    }
}

impl ReplicaMessage {
    fn list_senders(&self) -> &'static [Role] {
        use ReplicaMessage::*;
        match self {
            Relay(message) => message.list_senders(),
            Summary(_) => &[Role::Aggregator],
            ResultsRequest | ResultLookup(_) => &[Role::Gateway],
            SampleRequest { .. }
            | SampleReply { .. }
            | HashesRequest { .. }
            | Hashes { .. }
            | Snapshot(_)
            | Archive(_)
            | ArchiveJob(_) => &[Role::Replica],
            RecoveryProbe { .. } | IdExpiry(_) => &[Role::Lane],
        }
    }
}

impl RelayMessage {
    fn list_senders(&self) -> &'static [Role] {
        use RelayMessage::*;
        match self {
            FeedRequest { .. } => &[Role::Replica, Role::Relay],
            Feed(_) | FeedHeartbeat { .. } | FeedTrimmed { .. } | FeedHoldings { .. } => {
                &[Role::Lane, Role::Replica, Role::Relay]
            }
        }
    }
}

fn are_of_lane(entries: &[Entry], lane: LaneId) -> bool {
    entries.iter().all(|entry| entry.lane == lane)
}

fn is_within_lane(message: &ConsensusMessage, lane: LaneId) -> bool {
    match message {
        ConsensusMessage::Append { entries, .. }
        | ConsensusMessage::Backlog { entries, .. }
        | ConsensusMessage::Vote { suffix: entries, .. } => are_of_lane(entries, lane),
        ConsensusMessage::Install { checkpoint, .. }
        | ConsensusMessage::FragmentOffer { checkpoint, .. } => checkpoint.lane == lane,
        _ => true,
    }
}

fn has_ordered_headers(MarkReport { after_round, headers, mark, .. }: &MarkReport) -> bool {
    headers.is_sorted_by(|first, second| first.round < second.round && first.index < second.index)
        && headers.iter().all(|header| *after_round < header.round && header.round <= mark.round)
}
