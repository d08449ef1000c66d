//! The inputs and outputs of a role's sans-I/O logic.

use std::sync::Arc;
use std::time::Duration;

use crate::{
    AggregatorMessage, Channel, ClientIdentity, ClusterConfig, Endpoint, ErrorKind, FeedCursor,
    GatewayMessage, Incarnation, LaneMessage, NodeMessage, RelayMessage, ReplicaMessage, Request,
    Response, Role, RoleStatus, Stage, StageSample, Summary, Timestamp,
};

/// One client connection to one role. Never reused within a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(pub u64);

/// The kind of connection on which an input arrives. Each has its own share of a step, so none
/// can starve another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrafficClass {
    Control,
    Bulk,
    Session,
}

impl TrafficClass {
    /// The order in which the classes are read and written.
    pub const ALL: [TrafficClass; 3] =
        [TrafficClass::Control, TrafficClass::Bulk, TrafficClass::Session];
}

impl From<Channel> for TrafficClass {
    fn from(channel: Channel) -> TrafficClass {
        match channel {
            Channel::Control => TrafficClass::Control,
            Channel::Bulk | Channel::Feed(_) => TrafficClass::Bulk,
        }
    }
}

/// An input of a role. A role's logic has its own message enum as `M`.
#[derive(Debug)]
pub enum Input<M = NodeMessage> {
    /// Node messages may be lost, duplicated or reordered.
    Message {
        source: Endpoint,
        message: M,
    },
    SessionOpened {
        session: SessionId,
        identity: ClientIdentity,
    },
    /// The requests of a session arrive in order, between its open and close events.
    Request {
        session: SessionId,
        request: Request,
    },
    SessionClosed {
        session: SessionId,
    },
    /// A later revision of the cluster file. It precedes all messages from the nodes that it adds.
    ConfigChanged(Arc<ClusterConfig>),
}

impl Input {
    /// Returns the input for the role whose message enum is `M`, or `None` for another role's message.
    pub fn into_role_input<M: TryFrom<NodeMessage>>(self) -> Option<Input<M>> {
        Some(match self {
            Input::Message { source, message } => {
                Input::Message { source, message: message.try_into().ok()? }
            }
            Input::SessionOpened { session, identity } => {
                Input::SessionOpened { session, identity }
            }
            Input::Request { session, request } => Input::Request { session, request },
            Input::SessionClosed { session } => Input::SessionClosed { session },
            Input::ConfigChanged(config) => Input::ConfigChanged(config),
        })
    }

    /// Returns `None` for an input that does not arrive on a connection.
    pub fn get_traffic_class(&self) -> Option<TrafficClass> {
        match self {
            Input::Message { message, .. } => Some(message.get_channel().into()),
            Input::SessionOpened { .. } | Input::Request { .. } | Input::SessionClosed { .. } => {
                Some(TrafficClass::Session)
            }
            Input::ConfigChanged(_) => None,
        }
    }
}

/// What a role wants to send.
#[derive(Debug, Default)]
pub struct Outbox {
    pub messages: Vec<(Endpoint, NodeMessage)>,
    pub responses: Vec<(SessionId, Response)>,
    /// The sessions whose connections are not to be read, and for how long. Responses are still
    /// sent.
    pub read_pauses: Vec<(SessionId, Duration)>,
    /// The sessions whose request is in progress. Those that have enabled receipts get one.
    pub receipt_sessions: Vec<SessionId>,
    /// The sessions to close after their responses.
    pub closed_sessions: Vec<SessionId>,
    /// A cluster version that lane 0 has committed, which the transport passes to all nodes.
    pub cluster_version: Option<crate::ClusterVersion>,
    /// For the metrics only.
    pub stage_samples: Vec<StageSample>,
}

impl Outbox {
    pub fn send_message(&mut self, destination: Endpoint, message: impl Into<NodeMessage>) {
        let message = message.into();
        debug_assert_eq!(message.get_receiver(), destination.role, "{message:?}");
        self.messages.push((destination, message));
    }

    pub fn send_response(&mut self, session: SessionId, response: Response) {
        self.responses.push((session, response));
    }

    /// Records that `weight` transactions or events took `duration` in `stage`.
    pub fn record_stage(&mut self, stage: Stage, duration: Duration, weight: usize) {
        self.stage_samples.push(StageSample { stage, duration, weight: weight as u64 });
    }

    /// Answers `request` if it is [`Request::Status`], and refuses it as meant for another role if
    /// it is not.
    pub fn answer_status_request(
        &mut self,
        session: SessionId,
        request: &Request,
        get_status: impl FnOnce() -> RoleStatus,
    ) {
        let refuse = |message: &str| Response::Error {
            kind: ErrorKind::Invalid,
            message: message.to_owned(),
        };
        let response = match request {
            Request::Status => Response::Status(get_status()),
            Request::Submit { .. } | Request::CheckedSubmit { .. } => {
                refuse("only a gateway accepts a Submit request")
            }
            Request::CutoffProbe { .. } => refuse("only a gateway accepts a CutoffProbe request"),
            Request::ExpireIds { .. } | Request::UpdateIdExpiry { .. } => {
                refuse("only a lane node accepts an ExpireIds or UpdateIdExpiry request")
            }
            Request::LookUp { .. } => refuse("only a gateway accepts a LookUp request"),
            Request::Frontiers => {
                refuse("only a gateway or a lane node accepts a Frontiers request")
            }
            Request::LaneBatches => {
                refuse("only a lane node accepts a LaneBatches request, and only from the operator")
            }
            Request::ConfirmDisk => {
                refuse("only a lane node accepts a ConfirmDisk request, and only from the operator")
            }
            Request::Control { .. } => {
                refuse("only a lane node accepts a Control request, and only from the operator")
            }
            Request::RuleStatus => refuse("only a replica accepts a RuleStatus request"),
            Request::Head => refuse("only a gateway accepts a Head request"),
            Request::Query { .. } | Request::EpochQuery { .. } => {
                refuse("only a replica accepts a Query request")
            }
            Request::Tail { .. } | Request::ShardTail { .. } => {
                refuse("only a replica accepts a Tail request")
            }
            Request::ReplicaList => refuse("only a replica accepts a ReplicaList request"),
            Request::TailPong => refuse("only a replica accepts a TailPong request"),
            Request::ProcessStatus => refuse("only the transport answers a ProcessStatus request"),
            Request::StageTimes => refuse("only the transport answers a StageTimes request"),
            Request::EnableReceipts => {
                refuse("only the transport accepts an EnableReceipts request")
            }
            Request::ScrubResults { .. } => refuse("only a replica accepts a ScrubResults request"),
            Request::Snapshot { .. } => refuse("only a replica accepts a Snapshot request"),
            Request::SelectStateMachine { .. } => {
                refuse("only a replica accepts a SelectStateMachine request")
            }
        };
        self.send_response(session, response);
    }
}

/// The messages that several roles receive. Each method sends nothing to any other role.
impl Outbox {
    pub fn send_summary(&mut self, destination: Endpoint, summary: Summary) {
        match destination.role {
            Role::Lane => self.send_message(destination, LaneMessage::Summary(summary)),
            Role::Gateway => self.send_message(destination, GatewayMessage::Summary(summary)),
            Role::Aggregator => self.send_message(destination, AggregatorMessage::Summary(summary)),
            Role::Replica => self.send_message(destination, ReplicaMessage::Summary(summary)),
            Role::Relay | Role::Http => {}
        }
    }

    pub fn send_recovery_probe(
        &mut self,
        destination: Endpoint,
        nonce: u64,
        incarnation: Incarnation,
    ) {
        let message: NodeMessage = match destination.role {
            Role::Lane => LaneMessage::RecoveryProbe { nonce, incarnation }.into(),
            Role::Aggregator => AggregatorMessage::RecoveryProbe { nonce, incarnation }.into(),
            Role::Replica => ReplicaMessage::RecoveryProbe { nonce }.into(),
            Role::Gateway | Role::Relay | Role::Http => return,
        };
        self.send_message(destination, message);
    }

    pub fn send_rate_reply(&mut self, destination: Endpoint, sent_at: Timestamp, time: Timestamp) {
        let message: NodeMessage = match destination.role {
            Role::Lane => LaneMessage::RateReply { sent_at, time }.into(),
            Role::Gateway => GatewayMessage::RateReply { sent_at, time }.into(),
            Role::Aggregator => AggregatorMessage::RateReply { sent_at, time }.into(),
            Role::Replica | Role::Relay | Role::Http => return,
        };
        self.send_message(destination, message);
    }

    pub fn send_feed_request(
        &mut self,
        destination: Endpoint,
        stream_id: u64,
        cursors: Vec<FeedCursor>,
    ) {
        if destination.role == Role::Lane {
            self.send_message(destination, LaneMessage::FeedRequest { stream_id, cursors });
        } else {
            self.send_relay_message(destination, RelayMessage::FeedRequest { stream_id, cursors });
        }
    }

    pub fn send_relay_message(&mut self, destination: Endpoint, message: RelayMessage) {
        match destination.role {
            Role::Replica => self.send_message(destination, ReplicaMessage::Relay(message)),
            Role::Relay => self.send_message(destination, message),
            Role::Lane | Role::Gateway | Role::Aggregator | Role::Http => {}
        }
    }
}
