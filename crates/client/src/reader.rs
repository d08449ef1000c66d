//! Queries and the stream of applied transactions, from any replica.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use lanecast_protocol::{
    ClientId, ClusterConfig, Epoch, ErrorKind, IdStatus, Position, Request, Response, Role,
    TailShard,
};
use lanecast_transport::ClientCredentials;

use crate::connection::build_connector;
use crate::lookup::look_up_ids;
use crate::node_link::NodeLink;
use crate::{ClientError, ClientOptions, Tail};

/// A state machine's answer to a query.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QueryAnswer {
    /// The number of transactions that the answering state had applied.
    pub position: Position,
    pub response: Vec<u8>,
}

/// The highest position of any answer so far, as far as the order of `epoch` has kept it.
pub(crate) struct ObservedState {
    position: Position,
    pub epoch: Epoch,
}

/// Reads from the nearest replica or gateway that answers. Each call fails over until the options'
/// deadline.
pub struct Reader {
    client_id: ClientId,
    /// The client's `look_ups_per_s` in its cluster file.
    pub(crate) lookup_rate: u32,
    replica_link: NodeLink,
    pub(crate) statement_link: NodeLink,
    gateway_link: NodeLink,
    pub(crate) observed: ObservedState,
    /// The last head that a gateway has given.
    observed_head: AtomicU64,
}

impl Reader {
    /// Creates a reader, which connects on first use.
    pub fn new(
        config: Arc<ClusterConfig>,
        credentials: &ClientCredentials,
        options: ClientOptions,
    ) -> Result<Reader, ClientError> {
        options.validate(&config).map_err(ClientError::Setup)?;
        let (identity, connector) =
            (credentials.get_identity(), build_connector(&config, credentials)?);
        let [mut replica_link, gateway_link] = [Role::Replica, Role::Gateway]
            .map(|role| NodeLink::new(config.clone(), connector.clone(), role, identity, &options));
        replica_link.share_epoch(&gateway_link);
        if replica_link.count_nodes() == 0 {
            return Err(ClientError::Setup("no node has the role replica".to_owned()));
        }
        let client_id = identity.client_id;
        Ok(Reader {
            client_id,
            lookup_rate: config.limits.get_client_limits(client_id).look_ups_per_s,
            statement_link: replica_link.select_statement_nodes(),
            replica_link,
            gateway_link,
            observed: ObservedState { position: Position(0), epoch: Epoch(config.get_epoch()) },
            observed_head: 0.into(),
        })
    }

    /// Closes this reader's sessions, which count against the client's limit on each node. The next call
    /// reconnects, with the same ranking of nodes and the same observed position.
    pub fn release_connections(&mut self) {
        for link in [&mut self.replica_link, &mut self.statement_link, &mut self.gateway_link] {
            link.release_connections();
        }
    }

    /// Returns the status of each of `ids`, in order. They are this client's, or those of `owner`,
    /// which only the operator and an auditor may name. Cancel-safe.
    ///
    /// Each request of up to 8,192 IDs has the options' deadline. The IDs that are then
    /// [`IdStatus::Unavailable`], or lack their result, are retried for one more deadline. All
    /// statuses are of one epoch: after a restore or a forced recovery, the lookup starts again.
    pub async fn look_up_ids(
        &mut self,
        owner: Option<ClientId>,
        ids: &[impl AsRef<[u8]>],
    ) -> Result<Vec<IdStatus>, ClientError> {
        self.look_up_ids_with_retries(owner, ids, Duration::MAX, Duration::MAX).await
    }

    /// Does what [`Reader::look_up_ids`] does, and retries for at most `retry_duration`. If no
    /// gateway answers within `first_answer_timeout`, all IDs are [`IdStatus::Unavailable`].
    pub async fn look_up_ids_with_retries(
        &mut self,
        owner: Option<ClientId>,
        ids: &[impl AsRef<[u8]>],
        first_answer_timeout: Duration,
        retry_duration: Duration,
    ) -> Result<Vec<IdStatus>, ClientError> {
        let retry_duration = retry_duration.min(self.gateway_link.get_deadline());
        look_up_ids(
            &mut self.gateway_link,
            owner.unwrap_or(self.client_id),
            ids,
            first_answer_timeout,
            retry_duration,
        )
        .await
    }

    pub(crate) fn get_deadline(&self) -> Duration {
        self.gateway_link.get_deadline()
    }

    /// Returns the epoch of the statuses that the latest lookup has returned, or `None` if no gateway has
    /// been reached. It never decreases. Once it increases, the statuses of earlier lookups may be void.
    pub fn get_lookup_epoch(&self) -> Option<Epoch> {
        self.gateway_link.get_epoch()
    }

    /// Answers `request` from a state that has applied all positions below `min_position`, and that
    /// is no older than that of this reader's earlier answers, unless a restore has discarded those.
    /// Cancel-safe.
    pub async fn query(
        &mut self,
        min_position: Position,
        request: &[u8],
    ) -> Result<QueryAnswer, ClientError> {
        query_link(&mut self.replica_link, &mut self.observed, min_position, request, None).await
    }

    /// Returns a stream of the transactions that this client may read, from position `from` of
    /// epoch 0. So it fails with [`ClientError::Restored`] if any restore can have changed the order
    /// below `from`.
    pub fn tail(&self, from: Position) -> Tail {
        self.tail_in_epoch(from, Epoch(0))
    }

    /// Does what [`Reader::tail`] does, for a position `from` that was obtained in `epoch`.
    pub fn tail_in_epoch(&self, from: Position, epoch: Epoch) -> Tail {
        self.open_tail(&self.replica_link.list_tail_shards(), from, epoch)
    }

    /// Does what [`Reader::tail_in_epoch`] does, for the lanes of `shard` alone. The shards of one count
    /// divide the order, so that several processes can read it. It fails with
    /// [`ErrorKind::Invalid`] at a transaction that release 0.1.0 has ordered, whose lane may be unknown.
    pub fn tail_shard(&self, shard: TailShard, from: Position, epoch: Epoch) -> Tail {
        self.open_tail(&[Some(shard)], from, epoch)
    }

    /// Returns the number of sessions that [`Reader::tail`] holds.
    pub fn count_tail_sessions(&self) -> usize {
        self.replica_link.list_tail_shards().len()
    }

    fn open_tail(&self, shards: &[Option<TailShard>], from: Position, epoch: Epoch) -> Tail {
        let known_head = Position(self.observed_head.load(Ordering::Relaxed));
        Tail::new(&self.replica_link, shards, (from, epoch), known_head)
    }

    /// Returns the current epoch. Call it before obtaining the position that it is to describe.
    pub async fn fetch_epoch(&self) -> Result<Epoch, ClientError> {
        // Every restore invalidates `Position(u64::MAX)`, so the error names the epoch, and the
        // tail reads no history.
        let first_shard = &self.replica_link.list_tail_shards()[..1];
        match self.open_tail(first_shard, Position(u64::MAX), Epoch(0)).receive().await {
            Ok(_) => Ok(Epoch(0)),
            Err(ClientError::Restored { resume_epoch, .. }) => Ok(resume_epoch),
            Err(error) => Err(error),
        }
    }

    /// Returns an end of the order that is above the position of every transaction acknowledged
    /// before this call. Waits, and at the deadline fails, while the order does not advance.
    pub async fn fetch_head_position(&self) -> Result<Position, ClientError> {
        request_head(&mut self.gateway_link.clone_disconnected(), &self.observed_head).await
    }

    /// Does what [`Reader::fetch_head_position`] does, on a connection that stays open. Cancel-safe.
    pub async fn query_head_position(&mut self) -> Result<Position, ClientError> {
        request_head(&mut self.gateway_link, &self.observed_head).await
    }
}

/// Sends a query in the current epoch. With `earlier_read`, which is an epoch and the end of what the
/// caller has read or selected in it, fails if a restore has changed a position below that end.
pub(crate) async fn query_link(
    link: &mut NodeLink,
    observed: &mut ObservedState,
    min_position: Position,
    request: &[u8],
    earlier_read: Option<(Epoch, Position)>,
) -> Result<QueryAnswer, ClientError> {
    let (mut epoch, earlier_end) = earlier_read.unwrap_or((observed.epoch, Position(0)));
    loop {
        let observed_position =
            if observed.epoch == epoch { observed.position } else { Position(0) };
        let min_position = min_position.max(observed_position);
        let request = Request::EpochQuery { min_position, request: request.to_vec(), epoch };
        let parse_response = |response| match response {
            Response::Query { position, response } if position >= min_position => {
                Ok(QueryAnswer { position, response })
            }
            _ => Err(format!("the frame is not a query answer at min_position={min_position}")),
        };
        match link.exchange_frames(&request, parse_response).await {
            Err(ClientError::Request {
                kind: ErrorKind::Restored { resume_position, epoch: resume_epoch },
                ..
            }) if resume_epoch > epoch => {
                if earlier_end > resume_position {
                    return Err(ClientError::Restored { resume_position, resume_epoch });
                }
                if resume_epoch > observed.epoch {
                    let position = observed.position.min(resume_position);
                    *observed = ObservedState { position, epoch: resume_epoch };
                }
                epoch = resume_epoch;
            }
            result => {
                let answer = result?;
                *observed = ObservedState { position: answer.position, epoch };
                return Ok(answer);
            }
        }
    }
}

async fn request_head(
    link: &mut NodeLink,
    observed_head: &AtomicU64,
) -> Result<Position, ClientError> {
    let parse_response = |response| match response {
        Response::Head(position) => Ok(position),
        _ => Err("the frame is not a head position".to_owned()),
    };
    let head = link.exchange_frames(&Request::Head, parse_response).await?;
    observed_head.store(head.0, Ordering::Relaxed);
    Ok(head)
}
