//! Ranks the nodes of one role, and dials them in that order.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use lanecast_client_core::compute_dial_stagger;
use lanecast_protocol::{ClusterConfig, Endpoint, Epoch, NodeId, Role};
use lanecast_transport::{ConnectError, Connector};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use crate::ClientError;
use crate::connection::Connection;
use crate::error::{describe_error, describe_failure};
use crate::rejections::RejectionTracker;

/// The delay after all dials have failed, and after a node has failed a request.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(50);
/// Two failures of a region's nodes within this time rank the whole region last.
const REGION_FAILURE_WINDOW: Duration = Duration::from_secs(15);
/// The most dials and unused connections while every node is being asked.
pub(crate) const PARALLEL_DIAL_COUNT_MAX: usize = 16;

/// One attempt to dial each node. It outlives a cancelled call, so short waits also complete it.
#[derive(Default)]
struct DialRound {
    dials: JoinSet<(Endpoint, Result<Connection, ConnectError>)>,
    dialed_nodes: BTreeSet<NodeId>,
    /// The latest dial, and the time at which the next node is dialed too.
    stagger: Option<(Endpoint, Instant)>,
    /// The least time for a dial before the next one starts.
    stagger_min: Duration,
    rejection: Option<String>,
}

pub(crate) struct NodeDialer {
    pub config: Arc<ClusterConfig>,
    pub connector: Connector,
    /// The highest epoch that a node has stated to any link of one reader. After a restore, a cluster file
    /// that lacks it leads to restored gateways and to earlier replicas alike.
    pub known_epoch: Arc<AtomicU64>,
    /// The nodes and their round trips, in order of preference.
    nodes: Vec<(Endpoint, Duration)>,
    /// The nodes that `select_nodes` has left out.
    unselected_nodes: Vec<(Endpoint, Duration)>,
    /// If `nodes` have replicas of a shard: all but the nearest of those, each with whether it is a full replica.
    /// An unselected node counts as a full one. They rank last whenever a tail advances.
    fallback_nodes: BTreeMap<NodeId, bool>,
    round: DialRound,
    rejections: RejectionTracker,
    latest_demotion: Option<(NodeId, Instant)>,
    /// The replica that has last ended a tail which it advanced.
    latest_eviction: Option<(NodeId, Instant)>,
    pub latest_failure: String,
}

impl NodeDialer {
    pub fn new(
        config: Arc<ClusterConfig>,
        connector: Connector,
        nodes: Vec<(Endpoint, Duration)>,
    ) -> NodeDialer {
        NodeDialer {
            config,
            connector,
            known_epoch: Arc::default(),
            rejections: RejectionTracker::new(nodes.len()),
            nodes,
            unselected_nodes: Vec::new(),
            fallback_nodes: BTreeMap::new(),
            round: DialRound::default(),
            latest_demotion: None,
            latest_eviction: None,
            latest_failure: "no attempt has completed".to_owned(),
        }
    }

    /// Returns a dialer of the nodes for which `is_selected` holds, in the same order.
    pub fn select_nodes(&self, is_selected: impl Fn(NodeId) -> bool) -> NodeDialer {
        let (nodes, unselected_nodes) =
            self.nodes.iter().partition(|(endpoint, _)| is_selected(endpoint.node));
        NodeDialer {
            unselected_nodes,
            known_epoch: self.known_epoch.clone(),
            ..NodeDialer::new(self.config.clone(), self.connector.clone(), nodes)
        }
    }

    /// Returns whether a node has stated a later epoch than a session's. One without any has the cluster file's.
    pub fn has_ended_epoch(&self, epoch: Option<Epoch>) -> bool {
        let epoch = epoch.map_or(self.config.get_epoch(), |epoch| epoch.0);
        epoch < self.known_epoch.load(Ordering::Relaxed)
    }

    pub fn record_epoch(&self, epoch: Epoch) {
        self.known_epoch.fetch_max(epoch.0, Ordering::Relaxed);
    }

    /// Ranks apply-only replicas before full ones, each by distance, and rotates those of equal rank by
    /// `rotation`. A rotation of all replicas would make nearly every client prefer the same one of a few.
    pub fn rank_tail_replicas(&mut self, rotation: usize) {
        let is_full = |id| self.config.find_node(id).is_some_and(|node| node.is_full_replica());
        let get_rank =
            |&(endpoint, round_trip): &(Endpoint, Duration)| (is_full(endpoint.node), round_trip);
        self.nodes.sort_by_cached_key(|node| (get_rank(node), node.0));
        for group in self.nodes.chunk_by_mut(|first, second| get_rank(first) == get_rank(second)) {
            group.rotate_left(rotation % group.len());
        }
        if let Some(best_rank @ (false, _)) = self.nodes.first().map(get_rank) {
            let others = self.nodes.iter().filter(|node| get_rank(node) != best_rank);
            let unselected =
                self.unselected_nodes.iter().map(|(endpoint, _)| (endpoint.node, true));
            let others = others.map(|(endpoint, _)| (endpoint.node, is_full(endpoint.node)));
            self.fallback_nodes = others.chain(unselected).collect();
        }
    }

    /// Ranks the full replicas first if `failed_node` is one of a shard, and otherwise last. The replicas of a shard
    /// feed each other, so they may all stall together.
    pub fn alternate_kinds(&mut self, failed_node: NodeId) {
        let is_full = |id| self.fallback_nodes.get(&id) == Some(&true);
        self.nodes.sort_by_key(|(endpoint, _)| is_full(endpoint.node) == is_full(failed_node));
    }

    /// Ranks `fallback_nodes` last, the full ones after the others, and returns whether `node` is one.
    pub fn demote_fallbacks(&mut self, node: NodeId) -> bool {
        self.nodes.sort_by_key(|(endpoint, _)| self.fallback_nodes.get(&endpoint.node).copied());
        self.fallback_nodes.contains_key(&node)
    }

    /// Also dials those of `ids` that `select_nodes` has left out.
    pub fn add_nodes(&mut self, ids: &[NodeId]) {
        let node_count = self.nodes.len();
        self.nodes.extend(
            self.unselected_nodes.extract_if(.., |(endpoint, _)| ids.contains(&endpoint.node)),
        );
        if self.nodes.len() > node_count {
            self.rejections = RejectionTracker::new(self.nodes.len());
        }
    }

    /// Stops dialing the nodes for which `is_removed` holds, until `add_nodes` names them.
    pub fn remove_nodes(&mut self, is_removed: impl Fn(NodeId) -> bool) {
        let removed = self.nodes.extract_if(.., |(endpoint, _)| is_removed(endpoint.node));
        self.unselected_nodes.extend(removed);
        self.rejections = RejectionTracker::new(self.nodes.len());
    }

    pub fn list_unselected_endpoints(&self) -> Vec<Endpoint> {
        self.unselected_nodes.iter().map(|&(endpoint, _)| endpoint).collect()
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().map(|(endpoint, _)| endpoint.node)
    }

    pub fn count_nodes(&self) -> usize {
        self.nodes.len()
    }

    pub fn record_failure(&mut self, endpoint: Endpoint, cause: &str) {
        self.latest_failure = describe_failure(&self.config, endpoint, cause);
    }

    /// Ranks `node` last, and its region too if the previous failure was recent and also there. A
    /// lost region thus costs two attempts, however many nodes it has.
    pub fn demote_node(&mut self, node: NodeId) {
        let previous = self.latest_demotion.replace((node, Instant::now()));
        let is_region_failed = self.is_repeated_failure(previous, node);
        let find_region = |id| self.config.find_node(id).map(|node| &node.region);
        self.nodes.sort_by_cached_key(|(other, _)| {
            (is_region_failed && find_region(other.node) == find_region(node), other.node == node)
        });
    }

    /// Records that `node` has ended a tail which it advanced, as a lagging replica does. If its region has done so
    /// before, each dial of this round gets `stagger_min`: the slow link that delays that region may delay
    /// the dials to the others too, so that it would win every round.
    pub fn record_eviction(&mut self, node: NodeId, stagger_min: Duration) {
        let previous = self.latest_eviction.replace((node, Instant::now()));
        if self.is_repeated_failure(previous, node) {
            self.round.stagger_min = stagger_min;
        }
    }

    /// Returns whether the `previous` failure was recent, and in the region of `node`.
    fn is_repeated_failure(&self, previous: Option<(NodeId, Instant)>, node: NodeId) -> bool {
        let find_region = |id| self.config.find_node(id).map(|node| &node.region);
        previous.is_some_and(|(previous_node, time)| {
            time.elapsed() < REGION_FAILURE_WINDOW
                && find_region(previous_node) == find_region(node)
        })
    }

    /// Drops the pending dials and the unused connections.
    pub fn end_round(&mut self) {
        self.round = DialRound::default();
    }

    /// Dials the nodes in order, staggered, and returns the first connection. Cancel-safe.
    ///
    /// If `excluded_nodes` is not empty, the caller may need every other node, so those are dialed in
    /// parallel and their connections are kept until `end_round`.
    pub async fn connect_node(
        &mut self,
        excluded_nodes: &BTreeSet<NodeId>,
    ) -> Result<(Endpoint, Connection), ClientError> {
        let dial_count = if excluded_nodes.is_empty() { 0 } else { PARALLEL_DIAL_COUNT_MAX };
        loop {
            while (self.round.stagger.is_none() || self.round.dials.len() < dial_count)
                && self.start_dial(excluded_nodes)
            {}
            let completion = self.round.dials.join_next();
            let completion = match self.round.stagger {
                None => completion.await,
                Some((endpoint, end)) => match timeout_at(end, completion).await {
                    Ok(completion) => completion,
                    Err(_) => {
                        self.round.stagger = None;
                        self.demote_node(endpoint.node);
                        continue;
                    }
                },
            };
            let Some(completion) = completion else {
                if let Some(rejection) = std::mem::take(&mut self.round).rejection {
                    return Err(ClientError::Rejected(rejection));
                }
                sleep(RETRY_DELAY).await;
                continue;
            };
            let (endpoint, result) = completion.map_err(|_| ClientError::Closed)?;
            self.round.stagger.take_if(|(dialed, _)| *dialed == endpoint);
            match result {
                Ok(connection) => {
                    self.rejections.record_connection(endpoint.node);
                    self.round.rejection = None;
                    if excluded_nodes.is_empty() {
                        self.end_round();
                    }
                    return Ok((endpoint, connection));
                }
                Err(error) => {
                    self.record_failure(endpoint, &describe_error(&error));
                    if self.rejections.record_failure(endpoint.node, &error)
                        || matches!(error, ConnectError::Suspended(_))
                    {
                        self.round.rejection = Some(self.latest_failure.clone());
                    }
                }
            }
        }
    }

    /// Dials the best node that this round has not dialed. Returns whether there was one.
    fn start_dial(&mut self, excluded_nodes: &BTreeSet<NodeId>) -> bool {
        let is_file_outdated = self.has_ended_epoch(None);
        let DialRound { dials, dialed_nodes, stagger, stagger_min, .. } = &mut self.round;
        let is_due = |node| !excluded_nodes.contains(&node) && !dialed_nodes.contains(&node);
        let candidate = self.nodes.iter().find(|(endpoint, _)| is_due(endpoint.node));
        let Some(&(endpoint, round_trip)) = candidate else { return false };
        let connector = self.connector.clone();
        // A lookup's answer does not name its epoch, so its session must.
        let needs_epoch = endpoint.role == Role::Gateway || is_file_outdated;
        let dial = async move {
            match needs_epoch {
                true => Ok(Connection::open_for_pipeline(connector, endpoint).await?.0),
                false => Connection::open_with_receipts(connector, endpoint).await,
            }
        };
        dials.spawn(async move { (endpoint, dial.await) });
        dialed_nodes.insert(endpoint.node);
        let duration = compute_dial_stagger(round_trip).max(*stagger_min);
        *stagger = Some((endpoint, Instant::now() + duration));
        true
    }
}
