//! The inputs and outputs of a role's sans-I/O logic.

use crate::{ClientIdentity, Endpoint, NodeMessage, Request, Response};

/// One client connection to one role. Never reused within a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(pub u64);

/// Something that arrived from the network.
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
}

/// What a role wants to send.
#[derive(Debug, Default)]
pub struct Outbox {
    pub messages: Vec<(Endpoint, NodeMessage)>,
    pub responses: Vec<(SessionId, Response)>,
}

impl Outbox {
    pub fn send_message(&mut self, destination: Endpoint, message: NodeMessage) {
        self.messages.push((destination, message));
    }

    pub fn send_response(&mut self, session: SessionId, response: Response) {
        self.responses.push((session, response));
    }
}
