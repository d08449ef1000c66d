//! A follower passes on the requests of a gateway that cannot reach their leader, and the replies.
//!
//! It keeps no state and checks nothing: checksums are verified at the ends, and a lost message is a timeout at
//! the gateway.

use lanecast_protocol::{
    Endpoint, ForwardRoute, GatewayMessage, LaneMessage, NodeId, NodeMessage, Outbox, Role,
    Timestamp,
};

use super::LaneHost;

/// The way back to the gateway that has sent a request.
#[derive(Clone, Copy, Debug)]
pub struct ReplyPath {
    pub gateway: NodeId,
    /// The follower that has passed the request on.
    pub relay: Option<NodeId>,
}

impl ReplyPath {
    /// Returns the path of a request that `source` has sent to its leader, on the last hop `route`.
    pub(super) fn from_route(source: NodeId, route: ForwardRoute) -> ReplyPath {
        match route {
            ForwardRoute::FromRelay { gateway } => ReplyPath { gateway, relay: Some(source) },
            _ => ReplyPath { gateway: source, relay: None },
        }
    }

    /// Returns the first destination of `reply`, and the form that it has on that hop.
    pub(crate) fn route_reply(self, reply: GatewayMessage) -> (Endpoint, NodeMessage) {
        let gateway = self.gateway;
        let (node, message) = match (self.relay, reply) {
            (
                Some(relay),
                GatewayMessage::AdmissionResults {
                    request_id, admission_results, checksum, ..
                },
            ) => (
                relay,
                LaneMessage::RelayedResults { gateway, request_id, admission_results, checksum },
            ),
            (Some(relay), GatewayMessage::IdQueryReply(reply)) => {
                (relay, LaneMessage::RelayedQueryReply { gateway, reply })
            }
            (_, reply) => return (Endpoint { node: gateway, role: Role::Gateway }, reply.into()),
        };
        (Endpoint { node, role: Role::Lane }, message.into())
    }
}

/// Passes `message` on if it is a request that `gateway` has sent to this node as its relay, and otherwise
/// returns it.
pub(super) fn relay_request(
    gateway: NodeId,
    mut message: LaneMessage,
    outbox: &mut Outbox,
) -> Option<LaneMessage> {
    if let LaneMessage::Forward { route, .. } | LaneMessage::RelayedQuery { route, .. } =
        &mut message
        && let ForwardRoute::ToRelay { leader } = *route
    {
        *route = ForwardRoute::FromRelay { gateway };
        outbox.send_message(Endpoint { node: leader, role: Role::Lane }, message);
        return None;
    }
    Some(message)
}

impl LaneHost {
    /// Answers [`LaneMessage::RelayRequest`] with the lanes whose leaders answer this node. Hearing one does not
    /// show that a request would reach it.
    pub(super) fn offer_relay(&self, now: Timestamp, gateway: Endpoint, outbox: &mut Outbox) {
        let followers = self.iter_members().filter(|member| {
            let is_answered = |leader| self.context.wall_clock.has_recent_sample(now, leader);
            !member.is_leader()
                && !member.is_leaderless()
                && member.get_leader().is_some_and(is_answered)
        });
        let leaderships = followers.map(|member| (member.get_lane(), member.get_term())).collect();
        outbox.send_message(gateway, GatewayMessage::RelayOffer { leaderships });
    }
}
