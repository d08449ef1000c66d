//! One connection to one role, and the status request that any role answers.

use std::sync::Arc;
use std::time::Duration;

use lanecast_protocol::{
    ClusterConfig, ControlRecord, ControlState, Endpoint, EntryId, Epoch, ErrorKind, IdExpiry,
    IdPolicies, IdTime, LaneId, ProcessStatus, Request, Response, RoleStatus, Round, RuleStatus,
    SnapshotManifest, StageTimes,
};
use lanecast_transport::{
    ClientCredentials, ConnectError, Connector, MessageReader, MessageWriter,
};
use tokio::time::{Instant, timeout, timeout_at};

use crate::ClientError;
use crate::error::describe_error;

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// The client itself may have been stalled, so it polls its socket for this long before it reports
/// silence.
const SILENCE_CONFIRMATION_DELAY: Duration = Duration::from_millis(20);

pub(crate) fn build_connector(
    config: &Arc<ClusterConfig>,
    credentials: &ClientCredentials,
) -> Result<Connector, ClientError> {
    Connector::new(config.clone(), credentials)
        .map_err(|error| ClientError::Setup(describe_error(&error)))
}

/// Returns whether only the operator, or other credentials, can make the dial succeed.
fn is_rejection(error: &ConnectError) -> bool {
    error.is_permanent() || matches!(error, ConnectError::Suspended { .. })
}

pub(crate) struct Connection {
    reader: MessageReader<Response>,
    pub writer: MessageWriter<Request>,
    /// The epoch of all answers, if the session was opened with `open_for_pipeline`.
    pub epoch: Option<Epoch>,
    /// The time of the latest request or known input, and the bytes received until then.
    activity: (Instant, u64),
    confirmation_time: Option<Instant>,
    /// The segment counter at some time after the latest input, if it has been read since.
    segment_count: Option<u32>,
    /// The bytes that had been received when `read_unless_silent` last completed a frame.
    frame_end_bytes: u64,
}

impl Connection {
    pub async fn open(
        connector: Connector,
        endpoint: Endpoint,
    ) -> Result<Connection, ConnectError> {
        connector.connect(endpoint).await.map(Connection::new)
    }

    fn new((reader, writer): (MessageReader<Response>, MessageWriter<Request>)) -> Connection {
        let (activity, frame_end_bytes) = ((Instant::now(), 0), reader.get_received_bytes());
        Connection {
            reader,
            writer,
            epoch: None,
            activity,
            confirmation_time: None,
            segment_count: None,
            frame_end_bytes,
        }
    }

    /// Opens a connection on which a frame that takes long to upload is not met with silence.
    pub async fn open_with_receipts(
        connector: Connector,
        endpoint: Endpoint,
    ) -> Result<Connection, ConnectError> {
        Connection::open(connector, endpoint).await.map(Connection::enable_receipts)
    }

    /// Does what `open_with_receipts` does, with [`Connector::connect_pipeline`].
    pub async fn open_for_pipeline(
        connector: Connector,
        endpoint: Endpoint,
    ) -> Result<(Connection, Epoch), ConnectError> {
        let (halves, epoch) = connector.connect_pipeline(endpoint).await?;
        Ok((Connection { epoch: Some(epoch), ..Connection::new(halves) }.enable_receipts(), epoch))
    }

    fn enable_receipts(mut self) -> Connection {
        self.writer.queue_message(Request::EnableReceipts);
        self
    }

    /// Queues `request`, from which `read_unless_silent` measures the silence.
    pub fn queue_request(&mut self, request: Request) {
        self.writer.queue_message(request);
        self.record_activity();
    }

    fn record_activity(&mut self) {
        self.activity = (Instant::now(), self.reader.get_received_bytes());
        (self.confirmation_time, self.segment_count) = (None, None);
    }

    /// Does what `flush_and_read` does, but returns `None` once no byte has arrived for
    /// `silence_timeout`. The silence continues across cancelled calls.
    ///
    /// The retransmission of a lost segment may wait in a router's queue for seconds. Later segments that
    /// arrive in the second half of the timeout therefore end the silence too.
    pub async fn read_unless_silent(
        &mut self,
        silence_timeout: Duration,
    ) -> Option<Result<Response, String>> {
        self.read_with_timeouts(silence_timeout, silence_timeout).await
    }

    /// Does what `read_unless_silent` does, with `start_timeout` before a frame and `frame_timeout` within one.
    pub async fn read_with_timeouts(
        &mut self,
        start_timeout: Duration,
        frame_timeout: Duration,
    ) -> Option<Result<Response, String>> {
        loop {
            let silence_timeout =
                if self.has_partial_frame() { frame_timeout } else { start_timeout };
            let is_first_half = self.segment_count.is_none();
            let delay = if is_first_half { silence_timeout / 2 } else { silence_timeout };
            let expiry = self.confirmation_time.unwrap_or(self.activity.0 + delay);
            if let Ok(response) = timeout_at(expiry, self.flush_and_read()).await {
                self.record_activity();
                self.frame_end_bytes = self.reader.get_received_bytes();
                if matches!(response, Ok(Response::Receipt(_))) {
                    continue;
                }
                return Some(response);
            }
            let segment_count = self.reader.count_out_of_order_segments().unwrap_or(0);
            let previous_count = self.segment_count.replace(segment_count);
            if previous_count.is_some_and(|count| count != segment_count) {
                self.record_activity();
            } else if self.reader.get_received_bytes() > self.activity.1 {
                self.record_activity();
                self.activity.0 = self.reader.get_receive_time();
            } else if is_first_half {
                continue;
            } else if self.confirmation_time.is_some() {
                return None;
            } else {
                self.confirmation_time = Some(Instant::now() + SILENCE_CONFIRMATION_DELAY);
            }
        }
    }

    /// Returns whether `read_unless_silent` has received bytes since its last frame.
    pub fn has_partial_frame(&self) -> bool {
        self.reader.get_received_bytes() > self.frame_end_bytes
    }

    /// Returns the next frame, or the cause of the connection's end. Cancel-safe.
    pub async fn read_response(&mut self) -> Result<Response, String> {
        read_response(&mut self.reader).await
    }

    /// Writes the queued requests until the next frame arrives, and returns it. Cancel-safe.
    pub async fn flush_and_read(&mut self) -> Result<Response, String> {
        tokio::select! {
            biased;
            Err(error) = self.writer.flush() => Err(describe_error(&error)),
            response = read_response(&mut self.reader) => response,
        }
    }
}

async fn read_response(reader: &mut MessageReader<Response>) -> Result<Response, String> {
    let response = reader.read_message().await.map_err(|error| describe_error(&error))?;
    response.ok_or_else(|| "the node closed the connection".to_owned())
}

/// Asks one role for its status over a new connection, with a timeout of 2 s.
pub async fn fetch_status(
    connector: &Connector,
    endpoint: Endpoint,
) -> Result<RoleStatus, ClientError> {
    fetch_status_after(connector, endpoint, None).await
}

pub struct FullStatus {
    pub role: RoleStatus,
    /// Only the operator gets this.
    pub process: Option<ProcessStatus>,
    /// Any other client gets this instead: the revision of the node's cluster file.
    pub revision: Option<u64>,
}

/// Asks one role for its status and that of its process. The caller sets the timeout.
pub async fn fetch_full_status(
    connector: &Connector,
    endpoint: Endpoint,
) -> Result<FullStatus, ClientError> {
    let requests = [Request::ProcessStatus, Request::Status];
    let mut connection = open_with_requests(connector, endpoint, requests).await?;
    let (mut process, mut revision) = (None, None);
    for _ in 0..2 {
        match connection.flush_and_read().await.map_err(ClientError::Unreachable)? {
            Response::Status(role) => return Ok(FullStatus { role, process, revision }),
            Response::Revision(node_revision) => revision = Some(node_revision),
            Response::ProcessStatus(status) => process = Some(*status),
            _ => {}
        }
    }
    Err(ClientError::Unreachable("the answer is not a status frame".to_owned()))
}

/// Asks one role for the times of its stages, which requires the operator's credentials. The caller sets the timeout.
pub async fn fetch_stage_times(
    connector: &Connector,
    endpoint: Endpoint,
) -> Result<StageTimes, ClientError> {
    match exchange_frames(connector, endpoint, [Request::StageTimes]).await? {
        Response::StageTimes(times) => Ok(times),
        _ => Err(ClientError::Unreachable("the answer is not a StageTimes frame".to_owned())),
    }
}

/// Asks a lane node to raise the expiry horizon of the lanes that it leads, which requires the
/// operator's credentials. Returns its status, which shows the horizons committed so far.
pub async fn request_id_expiry(
    connector: &Connector,
    endpoint: Endpoint,
    horizon: IdTime,
) -> Result<RoleStatus, ClientError> {
    fetch_status_after(connector, endpoint, Some(Request::ExpireIds { horizon })).await
}

/// States to a lane node that its disk was not rolled back before its start, which requires the
/// operator's credentials. Returns its status afterwards.
pub async fn confirm_disk(
    connector: &Connector,
    endpoint: Endpoint,
) -> Result<RoleStatus, ClientError> {
    fetch_status_after(connector, endpoint, Some(Request::ConfirmDisk)).await
}

/// Asks a lane node to add `horizon` and `policies` to the lanes that it leads, which requires the
/// operator's credentials. Returns what each of its lanes has committed so far.
pub async fn update_id_expiry(
    connector: &Connector,
    endpoint: Endpoint,
    horizon: IdTime,
    policies: IdPolicies,
) -> Result<Vec<(LaneId, IdExpiry)>, ClientError> {
    let exchange =
        exchange_frames(connector, endpoint, [Request::UpdateIdExpiry { horizon, policies }]);
    match timeout(STATUS_TIMEOUT, exchange).await {
        Ok(Ok(Response::IdExpiries(expiries))) => Ok(expiries),
        Ok(Err(error)) => Err(error),
        _ => Err(ClientError::Unreachable(format!("no answer within {STATUS_TIMEOUT:?}"))),
    }
}

/// Asks a member of lane 0 for its committed control state, which requires the operator's credentials.
/// A leader also admits `proposal` if that has the next revision; a later state shows the outcome.
pub async fn exchange_control_state(
    connector: &Connector,
    endpoint: Endpoint,
    proposal: Option<ControlRecord>,
) -> Result<ControlState, ClientError> {
    let exchange = exchange_frames(connector, endpoint, [Request::Control { proposal }]);
    match timeout(STATUS_TIMEOUT, exchange).await {
        Ok(Ok(Response::Control(state))) => Ok(state),
        Ok(Err(error)) => Err(error),
        _ => Err(ClientError::Unreachable(format!("no answer within {STATUS_TIMEOUT:?}"))),
    }
}

/// Asks a replica for the rule versions of its state machine.
pub async fn fetch_rule_status(
    connector: &Connector,
    endpoint: Endpoint,
) -> Result<RuleStatus, ClientError> {
    match timeout(STATUS_TIMEOUT, exchange_frames(connector, endpoint, [Request::RuleStatus])).await
    {
        Ok(Ok(Response::RuleStatus(status))) => Ok(status),
        Ok(Err(error)) => Err(error),
        _ => Err(ClientError::Unreachable(format!("no answer within {STATUS_TIMEOUT:?}"))),
    }
}

/// Asks a gateway or a lane node for the last committed entry of each lane that its summaries have named.
pub async fn fetch_frontiers(
    connector: &Connector,
    endpoint: Endpoint,
) -> Result<Vec<EntryId>, ClientError> {
    match timeout(STATUS_TIMEOUT, exchange_frames(connector, endpoint, [Request::Frontiers])).await
    {
        Ok(Ok(Response::Frontiers(entries))) => Ok(entries),
        Ok(Err(error)) => Err(error),
        _ => Err(ClientError::Unreachable(format!("no frontiers within {STATUS_TIMEOUT:?}"))),
    }
}

/// Asks a lane node for the recent batches of its logs. Only the operator may.
pub async fn fetch_lane_batches(
    connector: &Connector,
    endpoint: Endpoint,
) -> Result<Vec<lanecast_protocol::LaneBatches>, ClientError> {
    let exchange = exchange_frames(connector, endpoint, [Request::LaneBatches]);
    match timeout(STATUS_TIMEOUT, exchange).await {
        Ok(Ok(Response::LaneBatches(logs))) => Ok(logs),
        Ok(Err(error)) => Err(error),
        _ => Err(ClientError::Unreachable(format!("no batches within {STATUS_TIMEOUT:?}"))),
    }
}

/// Asks a replica for the revision of its cluster file, and the replicas in that. With
/// `requires_statements`, those are only the ones that keep statements.
pub(crate) async fn fetch_replica_list(
    connector: &Connector,
    endpoint: Endpoint,
    requires_statements: bool,
) -> Option<(u64, Vec<lanecast_protocol::NodeId>)> {
    match timeout(STATUS_TIMEOUT, exchange_frames(connector, endpoint, [Request::ReplicaList]))
        .await
    {
        Ok(Ok(Response::ReplicaList { revision, nodes, statement_nodes })) => {
            Some((revision, if requires_statements { statement_nodes } else { nodes }))
        }
        _ => None,
    }
}

/// Returns whether the replica's kind lets it serve the tail `request`, or `None` if it does not answer.
pub(crate) async fn probe_tail(
    connector: &Connector,
    endpoint: Endpoint,
    request: Request,
) -> Option<bool> {
    match timeout(STATUS_TIMEOUT, exchange_frames(connector, endpoint, [request])).await.ok()? {
        Ok(_) => Some(true),
        Err(ClientError::Request { kind, .. }) => Some(kind != ErrorKind::TAIL_NOT_SERVED),
        Err(_) => None,
    }
}

/// Requires a `request` that has no response unless it fails.
async fn fetch_status_after(
    connector: &Connector,
    endpoint: Endpoint,
    request: Option<Request>,
) -> Result<RoleStatus, ClientError> {
    match timeout(
        STATUS_TIMEOUT,
        exchange_frames(connector, endpoint, request.into_iter().chain([Request::Status])),
    )
    .await
    {
        Ok(Ok(Response::Status(status))) => Ok(status),
        Ok(Ok(_)) => Err(ClientError::Unreachable("the answer is not a status frame".to_owned())),
        Ok(Err(error)) => Err(error),
        Err(_) => Err(ClientError::Unreachable(format!("no status within {STATUS_TIMEOUT:?}"))),
    }
}

/// Makes one replica take a snapshot at `round`, or as soon as it can after that, and waits until it
/// is durable. Requires the operator's credentials, and a `round` less than 2 s ahead.
pub async fn request_snapshot(
    connector: &Connector,
    endpoint: Endpoint,
    round: Round,
    time_limit: Duration,
) -> Result<SnapshotManifest, ClientError> {
    // A replica that is down or paused fails here, long before `time_limit`.
    fetch_status(connector, endpoint).await?;
    match timeout(time_limit, exchange_frames(connector, endpoint, [Request::Snapshot { round }]))
        .await
    {
        Ok(Ok(Response::Snapshot(manifest))) => Ok(*manifest),
        Ok(Ok(_)) => Err(ClientError::Unreachable("the answer is not a snapshot frame".to_owned())),
        Ok(Err(error)) => Err(error),
        Err(_) => Err(ClientError::Unreachable(format!("no snapshot within {time_limit:?}"))),
    }
}

/// Makes one replica read all its results, unless `request_id` is that of the last call. Returns the number of
/// blocks that it has yet to read or repair. Requires the operator's credentials.
pub async fn request_result_scrub(
    connector: &Connector,
    endpoint: Endpoint,
    request_id: u64,
) -> Result<u64, ClientError> {
    let exchange = exchange_frames(connector, endpoint, [Request::ScrubResults { request_id }]);
    match timeout(STATUS_TIMEOUT, exchange).await {
        Ok(Ok(Response::ResultScrub { pending_block_count })) => Ok(pending_block_count),
        Ok(Err(error)) => Err(error),
        _ => Err(ClientError::Unreachable(format!("no scrub status within {STATUS_TIMEOUT:?}"))),
    }
}

/// Sends `requests` over a new connection, and returns the first frame unless it is an error.
async fn exchange_frames(
    connector: &Connector,
    endpoint: Endpoint,
    requests: impl IntoIterator<Item = Request>,
) -> Result<Response, ClientError> {
    let mut connection = open_with_requests(connector, endpoint, requests).await?;
    match connection.flush_and_read().await.map_err(ClientError::Unreachable)? {
        Response::Error { kind, message } => Err(ClientError::Request { kind, message }),
        response => Ok(response),
    }
}

/// Opens a connection and queues `requests` on it.
async fn open_with_requests(
    connector: &Connector,
    endpoint: Endpoint,
    requests: impl IntoIterator<Item = Request>,
) -> Result<Connection, ClientError> {
    let mut connection = Connection::open(connector.clone(), endpoint).await.map_err(|error| {
        let cause = describe_error(&error);
        if is_rejection(&error) {
            ClientError::Rejected(cause)
        } else {
            ClientError::Unreachable(cause)
        }
    })?;
    requests.into_iter().for_each(|request| connection.writer.queue_message(request));
    Ok(connection)
}
