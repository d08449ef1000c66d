//! A connection to whichever replica answers, for one request at a time.

use std::sync::Arc;
use std::time::Duration;

use lanecast_protocol::{ClusterConfig, Endpoint, ErrorKind, Request, Response, Role};
use lanecast_transport::Connector;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::ClientError;
use crate::connection::Connection;
use crate::error::{describe_error, describe_failure};
use crate::ranking::compute_dial_stagger;

/// A replica that sends nothing for this long is replaced. It exceeds the 2 s for which a replica
/// holds a query that waits for a position.
const SILENCE_TIMEOUT_MAX: Duration = Duration::from_millis(2500);
/// The initial silence timeout of a tail, which gets a frame every 200 ms. It doubles with each
/// consecutive expiry, so that a large frame on a slow link still arrives.
const TAIL_SILENCE_TIMEOUT: Duration = Duration::from_millis(800);
/// The delay after all dials have failed, and after a replica has failed a request.
const RETRY_DELAY: Duration = Duration::from_millis(50);

pub(crate) struct ReplicaLink {
    config: Arc<ClusterConfig>,
    connector: Connector,
    /// The replicas and their round trips, in order of preference. One that fails moves to the end.
    replicas: Vec<(Endpoint, Duration)>,
    deadline: Duration,
    /// The state machine that each connection selects, if not the default one.
    state_machine: Option<String>,
    connection: Option<(Endpoint, Connection)>,
    latest_failure: String,
}

impl ReplicaLink {
    pub fn new(
        config: Arc<ClusterConfig>,
        connector: Connector,
        replicas: Vec<(Endpoint, Duration)>,
        deadline: Duration,
        state_machine: Option<String>,
    ) -> ReplicaLink {
        let latest_failure = "no attempt has completed".to_owned();
        ReplicaLink {
            config,
            connector,
            replicas,
            deadline,
            state_machine,
            connection: None,
            latest_failure,
        }
    }

    /// Returns a link with the same preferences and no connection.
    pub fn clone_disconnected(&self) -> ReplicaLink {
        let ReplicaLink { config, connector, replicas, deadline, state_machine, .. } = self;
        ReplicaLink::new(
            config.clone(),
            connector.clone(),
            replicas.clone(),
            *deadline,
            state_machine.clone(),
        )
    }

    pub fn count_replicas(&self) -> usize {
        self.replicas.len()
    }

    pub fn close_connection(&mut self) {
        self.connection = None;
    }

    /// Queues `request` on the current connection, if there is one.
    pub fn queue_request(&mut self, request: Request) {
        if let Some((_, connection)) = &mut self.connection {
            connection.writer.queue_message(request);
        }
    }

    /// Returns the next frame that `parse_response` accepts. Each new connection is first sent
    /// `request`. Fails over until the deadline. Cancel-safe.
    pub async fn receive_answer<T>(
        &mut self,
        request: &Request,
        parse_response: impl Fn(Response) -> Result<T, String>,
    ) -> Result<T, ClientError> {
        let deadline = self.deadline;
        let mut silence_timeout = match request {
            Request::Tail { .. } => TAIL_SILENCE_TIMEOUT,
            _ => SILENCE_TIMEOUT_MAX,
        };
        let attempts = async {
            loop {
                let (endpoint, connection) = match &mut self.connection {
                    Some(connection) => connection,
                    None => {
                        let (endpoint, mut connection) = self.connect_replica().await?;
                        if let Some(name) = self.state_machine.clone() {
                            connection.writer.queue_message(Request::SelectStateMachine { name });
                        }
                        connection.writer.queue_message(request.clone());
                        self.connection.insert((endpoint, connection))
                    }
                };
                let endpoint = *endpoint;
                let cause = match timeout(silence_timeout, connection.flush_and_read()).await {
                    Ok(Ok(Response::Error { kind: ErrorKind::Unavailable, message })) => message,
                    Ok(Ok(Response::Error { kind, message })) => {
                        self.connection = None;
                        if matches!(kind, ErrorKind::HistoryUnavailable { .. }) {
                            self.replicas.sort_by_key(|&(replica, _)| replica == endpoint);
                        }
                        return Err(ClientError::Request { kind, message });
                    }
                    Ok(response) => match response.and_then(&parse_response) {
                        Ok(answer) => return Ok(answer),
                        Err(cause) => cause,
                    },
                    Err(_) => {
                        let cause = format!("no answer within {silence_timeout:?}");
                        silence_timeout = SILENCE_TIMEOUT_MAX.min(2 * silence_timeout);
                        cause
                    }
                };
                self.connection = None;
                self.latest_failure = describe_failure(&self.config, endpoint, &cause);
                self.replicas.sort_by_key(|&(replica, _)| replica == endpoint);
                sleep(RETRY_DELAY).await;
            }
        };
        timeout(deadline, attempts).await.unwrap_or_else(|_| {
            self.connection = None;
            let cause = self.latest_failure.clone();
            Err(ClientError::DeadlineExceeded { role: Role::Replica, timeout: deadline, cause })
        })
    }

    /// Dials the replicas in order, staggered, and returns the first connection.
    async fn connect_replica(&mut self) -> Result<(Endpoint, Connection), ClientError> {
        loop {
            let mut candidates = self.replicas.iter();
            let mut dials = JoinSet::new();
            let mut rejection = None;
            loop {
                let stagger = candidates.next().map_or(Duration::MAX, |&(endpoint, round_trip)| {
                    let dial = Connection::open(self.connector.clone(), endpoint);
                    dials.spawn(async move { (endpoint, dial.await) });
                    compute_dial_stagger(round_trip)
                });
                let Ok(completed_dial) = timeout(stagger, dials.join_next()).await else {
                    continue;
                };
                let Some(completed_dial) = completed_dial else { break };
                match completed_dial.map_err(|_| ClientError::Closed)? {
                    (endpoint, Ok(connection)) => return Ok((endpoint, connection)),
                    (endpoint, Err(error)) => {
                        let cause = describe_error(&error);
                        self.latest_failure = describe_failure(&self.config, endpoint, &cause);
                        if error.is_permanent() {
                            rejection = Some(self.latest_failure.clone());
                        }
                    }
                }
            }
            if let Some(rejection) = rejection {
                return Err(ClientError::Rejected(rejection));
            }
            sleep(RETRY_DELAY).await;
        }
    }
}
