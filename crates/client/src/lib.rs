//! The Lanecast client.
#![allow(unused)]

mod options;

use std::sync::Arc;

use lanecast_protocol::*;
use lanecast_transport::{ClientCredentials, Connector};
pub use options::ClientOptions;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// Exactly one per call.
    Status { tag: u64, status: SubmitStatus },
    /// Exactly one after an acknowledged status. `None`: the deadline passed.
    Result { tag: u64, result: Option<ResultCode> },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    #[error("the pipeline is closed")]
    Closed,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TrySubmitError {
    #[error("unfinished calls and unread events have reached memory_bytes_max")]
    Full,
    #[error(transparent)]
    Failed(#[from] ClientError),
}

/// Spawns one driver task on the current tokio runtime. It stops when the receiver is dropped, or
/// when all submitters are dropped and all calls have finished.
pub fn open_pipeline(
    config: Arc<ClusterConfig>,
    credentials: &ClientCredentials,
    options: ClientOptions,
) -> Result<(Submitter, EventReceiver), ClientError> {
    todo!()
}

#[derive(Clone)]
pub struct Submitter {}

impl Submitter {
    pub async fn submit(&self, tag: u64, id: &[u8], payload: &[u8]) -> Result<(), ClientError> {
        todo!()
    }
    pub fn try_submit(&self, tag: u64, id: &[u8], payload: &[u8]) -> Result<(), TrySubmitError> {
        todo!()
    }
    /// Waits, up to the deadline, until the preferred gateway (or a replacement) is connected.
    pub async fn wait_until_connected(&self) -> Result<(), ClientError> {
        todo!()
    }
}

pub struct EventReceiver {}

impl EventReceiver {
    /// Waits for events, appends all that are ready and returns their number. Returns 0 once all
    /// submitters are dropped and all calls have finished. Cancel-safe.
    pub async fn receive(&mut self, events: &mut Vec<Event>) -> Result<usize, ClientError> {
        todo!()
    }
    /// Appends the events that are ready, without waiting, and returns their number.
    pub fn try_receive(&mut self, events: &mut Vec<Event>) -> usize {
        todo!()
    }
}

/// Asks one role for its status, with a timeout of 2 s.
pub async fn fetch_status(
    connector: &Connector,
    endpoint: Endpoint,
) -> Result<RoleStatus, ClientError> {
    todo!()
}

pub struct QueryAnswer {
    pub position: Position,
    pub response: Vec<u8>,
}

pub struct Reader {}

impl Reader {
    pub fn new(
        config: Arc<ClusterConfig>,
        credentials: &ClientCredentials,
        options: ClientOptions,
    ) -> Result<Reader, ClientError> {
        todo!()
    }
    pub async fn query(
        &mut self,
        min_position: Position,
        request: &[u8],
    ) -> Result<QueryAnswer, ClientError> {
        todo!()
    }
}
