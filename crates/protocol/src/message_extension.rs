//! What wire version 4 adds to the messages of version 3, whose bytes never change.
//!
//! A field that a later version adds to an existing variant has `#[serde(skip)]`, and travels in a
//! [`MessageExtension`] before the message. Its default is what a node of the earlier version means.

use serde::{Deserialize, Serialize};

use crate::{
    ClusterVersion, ConsensusMessage, ForwardRoute, GatewayMessage, LaneMessage, NodeMessage,
    ReplicaMessage, Response, Stage,
};

/// The first version with extensions and relayed requests.
const EXTENSION_VERSION: ClusterVersion = ClusterVersion(4);

/// The added fields of one message. Variants are encoded by index, so never reorder them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MessageExtension {
    Health { is_catching_up: bool },
    Forward { route: ForwardRoute },
    AdmissionResults { round_trip_us: u32, append_queue_us: u32 },
    HashesRequest { is_poll: bool },
}

impl crate::Message for MessageExtension {}

impl NodeMessage {
    /// Resets the added fields to their defaults, and returns them unless they had those.
    pub(crate) fn remove_added_fields(&mut self) -> Option<MessageExtension> {
        use std::mem::take;
        match self {
            NodeMessage::Lane(LaneMessage::Health(report)) if report.is_catching_up => {
                Some(MessageExtension::Health { is_catching_up: take(&mut report.is_catching_up) })
            }
            NodeMessage::Lane(LaneMessage::Forward { route, .. })
                if *route != ForwardRoute::Direct =>
            {
                Some(MessageExtension::Forward { route: take(route) })
            }
            NodeMessage::Gateway(GatewayMessage::AdmissionResults {
                round_trip_us,
                append_queue_us,
                ..
            }) if *round_trip_us > 0 || *append_queue_us > 0 => {
                Some(MessageExtension::AdmissionResults {
                    round_trip_us: take(round_trip_us),
                    append_queue_us: take(append_queue_us),
                })
            }
            NodeMessage::Replica(ReplicaMessage::HashesRequest { is_poll, .. }) if *is_poll => {
                Some(MessageExtension::HashesRequest { is_poll: take(is_poll) })
            }
            _ => None,
        }
    }

    /// Sets the added fields. Returns `false` if `extension` belongs to another variant.
    pub(crate) fn set_added_fields(&mut self, extension: MessageExtension) -> bool {
        match (self, extension) {
            (
                NodeMessage::Lane(LaneMessage::Health(report)),
                MessageExtension::Health { is_catching_up },
            ) => report.is_catching_up = is_catching_up,
            (
                NodeMessage::Lane(LaneMessage::Forward { route: field, .. }),
                MessageExtension::Forward { route },
            ) => *field = route,
            (
                NodeMessage::Gateway(GatewayMessage::AdmissionResults {
                    round_trip_us: round_trip_field,
                    append_queue_us: append_queue_field,
                    ..
                }),
                MessageExtension::AdmissionResults { round_trip_us, append_queue_us },
            ) => (*round_trip_field, *append_queue_field) = (round_trip_us, append_queue_us),
            (
                NodeMessage::Replica(ReplicaMessage::HashesRequest { is_poll: field, .. }),
                MessageExtension::HashesRequest { is_poll },
            ) => *field = is_poll,
            _ => return false,
        }
        true
    }

    /// Returns the form that a node of `version` reads, or `None` if it has none, so that the message is lost.
    pub fn convert_to_version(mut self, version: ClusterVersion) -> Option<NodeMessage> {
        if version >= EXTENSION_VERSION {
            return Some(self);
        }
        let is_new = matches!(self.remove_added_fields(), Some(MessageExtension::Forward { .. }))
            || matches!(
                self,
                NodeMessage::Replica(ReplicaMessage::ArchiveJob(_))
                    | NodeMessage::WitnessProbe(_)
                    | NodeMessage::Gateway(
                        GatewayMessage::RelayOffer { .. } | GatewayMessage::Credit { .. }
                    )
                    | NodeMessage::Lane(
                        LaneMessage::RelayRequest
                            | LaneMessage::RelayedResults { .. }
                            | LaneMessage::RelayedQuery { .. }
                            | LaneMessage::RelayedQueryReply { .. }
                            | LaneMessage::Consensus {
                                message: ConsensusMessage::FragmentOffer { .. }
                                    | ConsensusMessage::FragmentSynced { .. }
                                    | ConsensusMessage::Backlog { .. }
                                    | ConsensusMessage::HoleNotice { .. },
                                ..
                            }
                            | LaneMessage::AppendDemands(_)
                            | LaneMessage::AppendLimits(_)
                            | LaneMessage::ForwardQueue { .. }
                    )
            );
        (!is_new).then_some(self)
    }
}

impl Response {
    /// Returns the form that a session of `wire_version` reads, if any. Client and node versions have equal numbers.
    pub fn convert_to_version(mut self, wire_version: u16) -> Option<Response> {
        match &mut self {
            _ if wire_version >= EXTENSION_VERSION.0 => {}
            Response::StageTimes(times) => times.0.retain(|&stage, _| stage <= Stage::Step),
            Response::LaneLimits(_) => return None,
            _ => {}
        }
        Some(self)
    }
}
