//! What a message from a node must satisfy before a role's logic sees it.
//!
//! The rules need no state. A well-formed message that contradicts a committed entry or position is
//! not covered: the receiver cannot tell which of the two is wrong, and stops.

use crate::{ConsensusMessage, Entry, LaneId, MarkReport, NodeMessage, Role, Summary};

impl NodeMessage {
    /// Returns the rule that this message violates, if `source` sent it in a cluster of `lane_count`.
    pub fn check_structure(&self, source: Role, lane_count: usize) -> Result<(), &'static str> {
        if !self.is_sent_by(source) {
            return Err("the sender's role never sends this message");
        }
        let is_lane = |lane: LaneId| lane.to_index() < lane_count;
        let (is_valid, rule) = match self {
            NodeMessage::Consensus { lane, message, .. } => (
                is_within_lane(message, *lane),
                "entries and checkpoints must be of the message's lane",
            ),
            NodeMessage::Feed(feed) => {
                (are_of_lane(&feed.entries, feed.lane), "entries must be of the message's lane")
            }
            NodeMessage::Marks { reports, .. } => (
                reports.iter().all(|report| is_lane(report.lane) && has_ordered_headers(report)),
                "a report needs a known lane, and headers that ascend within its rounds",
            ),
            NodeMessage::Summary(summary) => (
                summary.frontiers.len() == lane_count
                    && summary.slots.iter().all(|slot| is_lane(slot.lane))
                    && has_contiguous_slots(summary),
                "a summary needs one frontier per lane, and contiguous slots of known lanes",
            ),
            NodeMessage::Leaderships { leaderships, .. } => {
                (leaderships.iter().all(|&(lane, _)| is_lane(lane)), "each lane must be known")
            }
            NodeMessage::Forward { lanes, batch, .. } => {
                (lanes.len() == batch.get_count() as usize, "each transaction needs one lane")
            }
            // The handlers of the others look up each lane and index that they use.
            _ => return Ok(()),
        };
        if is_valid { Ok(()) } else { Err(rule) }
    }

    fn is_sent_by(&self, role: Role) -> bool {
        use NodeMessage::*;
        match self {
            Consensus { .. }
            | ClockRequest { .. }
            | Leaderships { .. }
            | Verdicts { .. }
            | EvidenceRequest { .. }
            | TickRequest { .. }
            | IdChunkRequest { .. }
            | IdChunkReply { .. }
            | Health(_)
            | IdIndexReport(_)
            | IdQueryReply(_)
            | VotersRequest { .. }
            | Voters { .. } => role == Role::Lane,
            Forward { .. } | ResultsRequest | ResultLookup(_) | IdQuery(_) => role == Role::Gateway,
            ClockReply(_) | MarkRequest { .. } | Summary(_) => role == Role::Aggregator,
            Results { .. }
            | ResultLookupReply(_)
            | SampleRequest { .. }
            | SampleReply { .. }
            | RetentionReport { .. }
            | RetentionHold { .. }
            | Snapshot(_) => role == Role::Replica,
            Marks { .. } => matches!(role, Role::Lane | Role::Aggregator),
            FeedRequest { .. } => matches!(role, Role::Replica | Role::Relay),
            Feed(_) | FeedHeartbeat { .. } | FeedTrimmed { .. } => {
                matches!(role, Role::Lane | Role::Replica | Role::Relay)
            }
            Evidence { .. } => matches!(role, Role::Lane | Role::Aggregator | Role::Replica),
            SummaryRequest { .. } | RateProbe { .. } | RateReply { .. } => true,
        }
    }
}

fn are_of_lane(entries: &[Entry], lane: LaneId) -> bool {
    entries.iter().all(|entry| entry.lane == lane)
}

fn is_within_lane(message: &ConsensusMessage, lane: LaneId) -> bool {
    match message {
        ConsensusMessage::Append { entries, .. } | ConsensusMessage::Vote { tail: entries, .. } => {
            are_of_lane(entries, lane)
        }
        ConsensusMessage::Install { checkpoint, .. } => checkpoint.lane == lane,
        _ => true,
    }
}

fn has_ordered_headers(MarkReport { after_round, headers, mark, .. }: &MarkReport) -> bool {
    headers.is_sorted_by(|first, second| first.round < second.round && first.index < second.index)
        && headers.iter().all(|header| *after_round < header.round && header.round <= mark.round)
}

fn has_contiguous_slots(Summary { slots, end, .. }: &Summary) -> bool {
    let next_positions = slots.iter().skip(1).map(|slot| slot.position).chain([end.position]);
    slots.iter().zip(next_positions).all(|(slot, next_position)| {
        slot.position.0.checked_add(slot.header.count.into()) == Some(next_position.0)
    })
}
