//! The inputs and outputs of a role's sans-I/O logic.

use std::sync::Arc;
use std::time::Duration;

use crate::{
    Channel, ClientIdentity, ClusterConfig, Endpoint, ErrorKind, NodeMessage, Request, Response,
    RoleStatus,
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

/// Something that arrived for a role.
#[derive(Debug)]
pub enum Input {
    /// Node messages may be lost, duplicated or reordered.
    Message {
        source: Endpoint,
        message: NodeMessage,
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
    /// The sessions whose connections are not to be read, and for how long. Responses still leave.
    pub read_pauses: Vec<(SessionId, Duration)>,
    /// The sessions to close after their responses.
    pub closed_sessions: Vec<SessionId>,
}

impl Outbox {
    pub fn send_message(&mut self, destination: Endpoint, message: NodeMessage) {
        self.messages.push((destination, message));
    }

    pub fn send_response(&mut self, session: SessionId, response: Response) {
        self.responses.push((session, response));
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
            Request::Submit { .. } => refuse("only a gateway accepts a Submit request"),
            Request::CutoffProbe { .. } => refuse("only a gateway accepts a CutoffProbe request"),
            Request::ExpireIds { .. } => refuse("only a lane node accepts an ExpireIds request"),
            Request::LookUp { .. } => refuse("only a gateway accepts a LookUp request"),
            Request::Head => refuse("only a gateway accepts a Head request"),
            Request::Query { .. } => refuse("only a replica accepts a Query request"),
            Request::Tail { .. } => refuse("only a replica accepts a Tail request"),
            Request::TailPong => refuse("only a replica accepts a TailPong request"),
            Request::ProcessStatus => refuse("only the transport answers a ProcessStatus request"),
            Request::Snapshot { .. } => refuse("only a replica accepts a Snapshot request"),
            Request::SelectStateMachine { .. } => {
                refuse("only a replica accepts a SelectStateMachine request")
            }
        };
        self.send_response(session, response);
    }
}
