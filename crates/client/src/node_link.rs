//! A connection to whichever node of a role answers, for one request at a time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lanecast_protocol::{
    ClientIdentity, ClusterConfig, Endpoint, Epoch, ErrorKind, NodeId, Position, Request, Response,
    Role, RoleStatus, TailShard,
};
use lanecast_transport::Connector;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::connection::{Connection, fetch_replica_list, fetch_status};
use crate::node_dialer::{NodeDialer, RETRY_DELAY};
use crate::replica_discovery::{ReplicaDiscovery, Service};
use crate::{ClientError, ClientOptions};
use lanecast_client_core::{compute_rotation, rank_by_distance};

/// A replica that sends no byte for this long is replaced. It exceeds the 2 s for which a replica
/// holds a query that waits for a position.
const SILENCE_TIMEOUT_MAX: Duration = Duration::from_millis(2500);
/// The initial silence timeout before a query's answer starts. A replica that works on it sends receipts, so
/// one that is silent is paused, cut off or behind, and another can answer within 2 s.
const QUERY_START_TIMEOUT: Duration = Duration::from_millis(1500);
/// The least initial silence timeout of a query. Above it, half of a short deadline is left for another
/// replica.
const QUERY_SILENCE_TIMEOUT_MIN: Duration = Duration::from_millis(300);
/// The initial silence timeout of a tail, which gets a frame every 200 ms. It doubles with each
/// consecutive expiry.
const TAIL_SILENCE_TIMEOUT: Duration = Duration::from_millis(800);
/// How long a tail stays on a full or a distant replica before it tries the nearest ones of its shard again.
const FALLBACK_DURATION: Duration = Duration::from_secs(10);
/// After this time without progress, or a third of a shorter deadline, a shard's tail tries full replicas and those
/// of its shard in turn.
const ALTERNATION_DELAY: Duration = Duration::from_secs(3);
/// The time for each dial of a tail that one region's replicas keep ending, or a third of a shorter deadline.
const EVICTED_TAIL_STAGGER: Duration = Duration::from_secs(3);
/// The initial silence timeout of a gateway, which holds a lookup for 1 s at most.
const GATEWAY_SILENCE_TIMEOUT: Duration = Duration::from_millis(1300);

/// What the replicas have said about the history that the current request needs.
#[derive(Default)]
struct HistoryMisses {
    /// The replicas that lack it, run another state machine or were removed.
    nodes: BTreeSet<NodeId>,
    /// The replicas that are known to run the selected state machine.
    eligible_nodes: BTreeSet<NodeId>,
    /// The lowest position that a replica has offered instead, with its message.
    earliest: Option<(Position, String)>,
    /// Whether a replica has listed the present ones.
    has_replica_list: bool,
    /// Whether that list has a replica that the client's cluster file lacks.
    has_unknown_replica: bool,
    /// The search among the replicas that are not dialed.
    discovery: Option<ReplicaDiscovery>,
}

pub(crate) struct NodeLink {
    dialer: NodeDialer,
    role: Role,
    deadline: Duration,
    /// Selects this client's first choice among nodes at equal distance.
    rotation: usize,
    /// What a replica must serve, unless every node can answer.
    service: Option<Service>,
    /// The state machine that each connection selects, if not the default one.
    state_machine: Option<String>,
    connection: Option<(Endpoint, Connection)>,
    /// The epoch of the latest connection that has stated one. A node with a lower one is not asked.
    epoch: Option<Epoch>,
    /// Whether an exchange was cancelled, so that its answer may still arrive on `connection`.
    has_unanswered_request: bool,
    /// The expiries of the silence timeout since the last answer.
    silence_count: u32,
    misses: HistoryMisses,
    /// Since when a tail advances on a full or a distant replica, although its shard has nearer ones.
    fallback_start: Option<Instant>,
    /// Whether a tail has advanced on `connection`.
    has_tail_progress: bool,
}

impl NodeLink {
    pub fn new(
        config: Arc<ClusterConfig>,
        connector: Connector,
        role: Role,
        identity: &ClientIdentity,
        options: &ClientOptions,
    ) -> NodeLink {
        let nodes =
            rank_by_distance(&config, role, options.get_region(identity), identity.client_id);
        NodeLink {
            rotation: compute_rotation(&config, identity.client_id),
            fallback_start: None,
            has_tail_progress: false,
            dialer: NodeDialer::new(config, connector, nodes),
            role,
            deadline: options.get_deadline(),
            service: None,
            state_machine: options.state_machine.clone().filter(|_| role == Role::Replica),
            connection: None,
            epoch: None,
            has_unanswered_request: false,
            silence_count: 0,
            misses: HistoryMisses::default(),
        }
    }

    /// Makes this link leave the nodes of an epoch that `other` has seen end, and the reverse.
    pub fn share_epoch(&mut self, other: &NodeLink) {
        self.dialer.known_epoch = other.dialer.known_epoch.clone();
    }

    /// Returns a link with the same preferences and no connection.
    pub fn clone_disconnected(&self) -> NodeLink {
        self.select_nodes(|_| true)
    }

    /// Returns the shards that a tail of all lanes merges: those of the nearest count for which each has a
    /// replica. Without such a count it is the one element `None`.
    pub fn list_tail_shards(&self) -> Vec<Option<TailShard>> {
        let nodes = self.dialer.iter_nodes().filter_map(|id| self.dialer.config.find_node(id));
        let served = Vec::from_iter(nodes.filter_map(|node| node.tail_shard));
        let mut divisions = served.iter().map(|shard| TailShard::iter_all(shard.count));
        let complete = divisions.find(|shards| shards.clone().all(|shard| served.contains(&shard)));
        complete.map_or(vec![None], |shards| shards.map(Some).collect())
    }

    /// Returns a link to those of this link's nodes that serve a tail of `shard`. The replicas of that shard
    /// precede all full ones, which are the first to lag under load.
    pub fn select_tail_replicas(&self, shard: Option<TailShard>) -> NodeLink {
        let find_node = |id| self.dialer.config.find_node(id);
        let mut link =
            self.select_nodes(|id| find_node(id).is_some_and(|node| node.serves_tail(shard)));
        if link.count_nodes() < self.count_nodes() {
            link.dialer.rank_tail_replicas(self.rotation);
        }
        NodeLink { service: Some(Service::Tail(shard)), ..link }
    }

    /// Returns a link to those of this link's nodes that keep statements.
    pub fn select_statement_nodes(&self) -> NodeLink {
        let has_statements =
            |id| self.dialer.config.find_node(id).is_some_and(|node| node.statements);
        NodeLink { service: Some(Service::Statements), ..self.select_nodes(has_statements) }
    }

    fn select_nodes(&self, is_selected: impl Fn(NodeId) -> bool) -> NodeLink {
        NodeLink {
            dialer: self.dialer.select_nodes(is_selected),
            state_machine: self.state_machine.clone(),
            connection: None,
            silence_count: 0,
            misses: HistoryMisses::default(),
            ..*self
        }
    }

    pub fn is_connected(&self) -> bool {
        self.connection.is_some()
    }

    pub fn count_nodes(&self) -> usize {
        self.dialer.count_nodes()
    }

    /// Returns the epoch of a gateway's latest answer, or a later one.
    pub fn get_epoch(&self) -> Option<Epoch> {
        self.epoch
    }

    pub fn get_deadline(&self) -> Duration {
        self.deadline
    }

    /// Records `cause` as the failure of the connected node, for the error that is returned at the
    /// deadline.
    pub fn record_failure(&mut self, cause: &str) {
        if let Some((endpoint, _)) = self.connection {
            self.dialer.record_failure(endpoint, cause);
        }
    }

    /// Closes the connection, and ranks its node last.
    pub fn prefer_other_node(&mut self) {
        if let Some((endpoint, _)) = self.connection.take() {
            self.dialer.demote_node(endpoint.node);
        }
    }

    /// Closes the connection and the dials. A node that owes an answer is ranked last.
    pub fn release_connections(&mut self) {
        if self.has_unanswered_request {
            self.prefer_other_node();
        }
        self.connection = None;
        self.dialer.end_round();
    }

    /// Records that a tail has advanced. After `FALLBACK_DURATION` on a full or a distant replica, it tries
    /// the nearest ones of its shard again.
    pub fn record_tail_progress(&mut self) {
        self.clear_misses();
        self.has_tail_progress = true;
        let Some((endpoint, _)) = self.connection else { return };
        if !self.dialer.demote_fallbacks(endpoint.node) {
            self.fallback_start = None;
        } else if self.fallback_start.get_or_insert_with(Instant::now).elapsed()
            >= FALLBACK_DURATION
        {
            (self.connection, self.fallback_start) = (None, None);
        }
    }

    /// Forgets which replicas lack history. Call it when the request changes.
    fn clear_misses(&mut self) {
        if std::mem::take(&mut self.misses).earliest.is_some() {
            self.dialer.end_round();
        }
    }

    /// Sends `request`, which has one response, and then does what `receive_answer` does.
    pub async fn exchange_frames<T>(
        &mut self,
        request: &Request,
        parse_response: impl Fn(Response) -> Result<T, String>,
    ) -> Result<T, ClientError> {
        if std::mem::replace(&mut self.has_unanswered_request, true) {
            self.prefer_other_node();
        }
        self.clear_misses();
        if let Some((_, connection)) = &mut self.connection {
            connection.queue_request(request.clone());
        }
        let answer = self.receive_answer(request, Duration::ZERO, parse_response).await?;
        self.has_unanswered_request = false;
        self.clear_misses();
        Ok(answer)
    }

    /// Returns the next frame that `parse_response` accepts. Each new connection is first sent
    /// `request`. Fails over, and waits for rate limits to end, until the deadline, of which
    /// `spent_duration` has already passed. A frame of a tail or a statement that is arriving then may finish. Cancel-safe.
    ///
    /// Fails with [`ErrorKind::HistoryUnavailable`] only if every node that runs the selected state
    /// machine has answered so since `clear_misses`.
    pub async fn receive_answer<T>(
        &mut self,
        request: &Request,
        spent_duration: Duration,
        parse_response: impl Fn(Response) -> Result<T, String>,
    ) -> Result<T, ClientError> {
        let deadline = Instant::now() + self.deadline.saturating_sub(spent_duration);
        let attempts = self.repeat_attempts(request, &parse_response, deadline);
        let mut result = timeout_at(deadline, attempts).await.ok();
        if result.is_none() && self.service.is_some() {
            result = self
                .finish_partial_frame()
                .await
                .and_then(|frame| parse_response(frame).ok())
                .map(Ok);
        }
        let result = result.unwrap_or_else(|| {
            self.prefer_other_node();
            let mut cause = self.dialer.latest_failure.clone();
            if let Some((earliest_position, _)) = self.misses.earliest {
                cause += &format!(
                    "; the replicas that answered have only the history from position {earliest_position}"
                );
            }
            if self.misses.has_unknown_replica {
                cause += "; the cluster has a replica that this cluster file does not list";
            }
            Err(ClientError::DeadlineExceeded { role: self.role, timeout: self.deadline, cause })
        });
        if result.is_err() {
            self.clear_misses();
        }
        result
    }

    /// Returns the frame that has started to arrive, if any, unless the connection fails or falls silent.
    async fn finish_partial_frame(&mut self) -> Option<Response> {
        let (endpoint, connection) =
            self.connection.as_mut().filter(|(_, connection)| connection.has_partial_frame())?;
        let result = connection.read_unless_silent(SILENCE_TIMEOUT_MAX.min(self.deadline)).await;
        let result = result.unwrap_or_else(|| Err("it fell silent within a frame".to_owned()));
        result.inspect_err(|cause| self.dialer.record_failure(*endpoint, cause)).ok()
    }

    async fn repeat_attempts<T>(
        &mut self,
        request: &Request,
        parse_response: impl Fn(Response) -> Result<T, String>,
        deadline: Instant,
    ) -> Result<T, ClientError> {
        let initial_timeout = match request {
            Request::Tail { .. } | Request::ShardTail { .. } => TAIL_SILENCE_TIMEOUT,
            Request::LookUp { .. } | Request::Head => GATEWAY_SILENCE_TIMEOUT,
            _ => (self.deadline / 2).clamp(QUERY_SILENCE_TIMEOUT_MIN, SILENCE_TIMEOUT_MAX),
        };
        let start_timeout = match self.role {
            Role::Replica => initial_timeout.min(QUERY_START_TIMEOUT),
            _ => initial_timeout,
        };
        loop {
            self.connection
                .take_if(|(_, connection)| self.dialer.has_ended_epoch(connection.epoch));
            let (endpoint, connection) = match &mut self.connection {
                Some(connection) => connection,
                None => {
                    let (endpoint, mut connection) = Box::pin(self.connect_node(request)).await?;
                    if self.dialer.has_ended_epoch(connection.epoch) {
                        let epoch =
                            connection.epoch.unwrap_or(Epoch(self.dialer.config.get_epoch()));
                        self.dialer
                            .record_failure(endpoint, &format!("its epoch={epoch} has ended"));
                        self.dialer.demote_node(endpoint.node);
                        sleep(RETRY_DELAY).await;
                        continue;
                    }
                    (self.epoch, self.has_tail_progress) = (connection.epoch, false);
                    self.epoch.into_iter().for_each(|epoch| self.dialer.record_epoch(epoch));
                    if let Some(name) = self.state_machine.clone() {
                        connection.queue_request(Request::SelectStateMachine { name });
                    }
                    connection.queue_request(request.clone());
                    self.connection.insert((endpoint, connection))
                }
            };
            let endpoint = *endpoint;
            let [silence_timeout, frame_timeout] = [start_timeout, initial_timeout]
                .map(|timeout| SILENCE_TIMEOUT_MAX.min(timeout * (1 << self.silence_count.min(2))));
            let response = connection.read_with_timeouts(silence_timeout, frame_timeout).await;
            let is_refused = matches!(response, Some(Ok(Response::Error { .. })));
            let cause = match response {
                Some(Ok(Response::TailPing)) => {
                    connection.queue_request(Request::TailPong);
                    continue;
                }
                Some(Ok(Response::Error { kind: ErrorKind::Unavailable, message })) => {
                    if self.has_tail_progress {
                        let stagger = EVICTED_TAIL_STAGGER.min(self.deadline / 3);
                        self.dialer.record_eviction(endpoint.node, stagger);
                    }
                    message
                }
                Some(Ok(Response::Error { kind: ErrorKind::TAIL_NOT_SERVED, message }))
                    if request.get_tail_start().is_some() =>
                {
                    self.record_failure(&message);
                    self.connection = None;
                    self.dialer.remove_nodes(|id| id == endpoint.node);
                    self.apply_replica_list(endpoint, true).await;
                    continue;
                }
                Some(Ok(Response::Error {
                    kind: ErrorKind::HistoryUnavailable { earliest_position },
                    message,
                })) => {
                    let earliest = self.misses.earliest.take().into_iter();
                    self.misses.earliest = earliest.chain([(earliest_position, message)]).min();
                    self.prefer_other_node();
                    self.apply_replica_list(endpoint, false).await;
                    self.misses.nodes.insert(endpoint.node);
                    continue;
                }
                Some(Ok(Response::Error { kind, message })) => {
                    if let ErrorKind::RateLimited { retry_after_ms } = kind
                        && let delay = Duration::from_millis(retry_after_ms.into())
                        && Instant::now() + delay < deadline
                    {
                        self.dialer.record_failure(endpoint, &message);
                        sleep(delay).await;
                        connection.queue_request(request.clone());
                        continue;
                    }
                    self.connection = None;
                    return Err(ClientError::Request { kind, message });
                }
                Some(response) => match response.and_then(&parse_response) {
                    Ok(answer) => {
                        self.silence_count = 0;
                        return Ok(answer);
                    }
                    Err(cause) => cause,
                },
                None => {
                    self.silence_count = self.silence_count.saturating_add(1);
                    format!("no answer within {silence_timeout:?}")
                }
            };
            self.record_failure(&cause);
            self.prefer_other_node();
            let waited_duration = self.deadline.saturating_sub(deadline - Instant::now());
            if waited_duration >= ALTERNATION_DELAY.min(self.deadline / 3) {
                self.dialer.alternate_kinds(endpoint.node);
            }
            if is_refused && self.misses.earliest.is_some() && self.is_ineligible(endpoint).await {
                self.misses.nodes.insert(endpoint.node);
            } else {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Connects to the best node that may answer `request`, and meanwhile searches the other replicas for one.
    /// Fails with [`ErrorKind::HistoryUnavailable`] once none of either kind is left. Cancel-safe.
    async fn connect_node(
        &mut self,
        request: &Request,
    ) -> Result<(Endpoint, Connection), ClientError> {
        let epoch = match *request {
            Request::Tail { epoch, .. } | Request::ShardTail { epoch, .. } => epoch,
            _ => Epoch(0),
        };
        loop {
            let NodeLink { dialer, misses, service, .. } = self;
            let candidates = dialer.list_unselected_endpoints();
            let mut discovery = service.map(|service| {
                misses
                    .discovery
                    .get_or_insert_with(|| ReplicaDiscovery::new(dialer, service, epoch))
            });
            if dialer.iter_nodes().all(|id| misses.nodes.contains(&id)) {
                if let Some(discovery) = &mut discovery
                    && let nodes = discovery.sweep_replicas(&candidates).await
                    && !nodes.is_empty()
                {
                    dialer.add_nodes(&nodes);
                    continue;
                }
                if let Some((earliest_position, message)) = misses.earliest.clone()
                    && !misses.has_unknown_replica
                {
                    let kind = ErrorKind::HistoryUnavailable { earliest_position };
                    return Err(ClientError::Request { kind, message });
                }
            }
            let Some(discovery) = discovery else {
                return dialer.connect_node(&misses.nodes).await;
            };
            tokio::select! {
                biased;
                nodes = discovery.poll_replicas(&candidates) => dialer.add_nodes(&nodes),
                result = dialer.connect_node(&misses.nodes) => return result,
            }
        }
    }

    /// Dials the replicas that can answer according to the cluster file of the replica at `endpoint`, if that file is
    /// newer or if `has_wrong_kinds` says that the client's is wrong.
    async fn apply_replica_list(&mut self, endpoint: Endpoint, has_wrong_kinds: bool) {
        if self.misses.has_replica_list {
            return;
        }
        let requires_statements = self.service == Some(Service::Statements);
        let list = fetch_replica_list(&self.dialer.connector, endpoint, requires_statements);
        let Some((revision, nodes)) = list.await else { return };
        self.misses.has_replica_list = true;
        let config = self.dialer.config.clone();
        if revision <= config.revision && !has_wrong_kinds {
            return;
        }
        self.dialer.add_nodes(&nodes);
        if revision < config.revision {
            return;
        }
        self.misses.has_unknown_replica = nodes.iter().any(|&id| config.find_node(id).is_none());
        if let Some(Service::Tail(shard)) = self.service {
            // The list has only full replicas. The sweep still asks those that are removed here.
            let has_shard = |id| {
                shard.is_some() && config.find_node(id).is_some_and(|node| node.tail_shard == shard)
            };
            self.dialer.remove_nodes(|id| !nodes.contains(&id) && !has_shard(id));
        } else {
            self.misses.nodes.extend(self.dialer.iter_nodes().filter(|id| !nodes.contains(id)));
        }
    }

    /// Also dials the replicas that keep statements only according to a newer cluster file.
    pub async fn discover_statement_nodes(&mut self) {
        let mut discovery = ReplicaDiscovery::new(&self.dialer, Service::Statements, Epoch(0));
        let candidates = self.dialer.list_unselected_endpoints();
        let nodes = timeout(self.deadline, discovery.sweep_replicas(&candidates)).await;
        self.dialer.add_nodes(&nodes.unwrap_or_default());
    }

    /// Returns whether the replica is known to run another state machine than the selected one.
    async fn is_ineligible(&mut self, endpoint: Endpoint) -> bool {
        if self.misses.eligible_nodes.contains(&endpoint.node) {
            return false;
        }
        let NodeDialer { config, connector, .. } = &self.dialer;
        let Ok(RoleStatus::Replica(status)) = fetch_status(connector, endpoint).await else {
            return false;
        };
        let selected = self.state_machine.as_ref().unwrap_or(&config.settings.state_machine);
        let is_eligible = status.state_machine == *selected;
        self.misses.eligible_nodes.extend(is_eligible.then_some(endpoint.node));
        !is_eligible
    }
}
