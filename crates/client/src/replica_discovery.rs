//! Finds replicas that can answer a request although the client's cluster file says that they cannot.
//!
//! No file is authoritative: a replica keeps its earlier kind until it restarts, and a client may have any revision.

use std::time::Duration;

use lanecast_protocol::{Endpoint, Epoch, NodeId, Position, Request, TailShard};
use lanecast_transport::Connector;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::connection::{fetch_replica_list, probe_tail};
use crate::node_dialer::{NodeDialer, PARALLEL_DIAL_COUNT_MAX};

const POLL_INTERVAL: Duration = Duration::from_millis(300);

/// What only some replicas serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Service {
    Statements,
    /// The tail of a shard, or of all lanes.
    Tail(Option<TailShard>),
}

/// What one replica has answered.
#[derive(Default)]
struct Report {
    /// The replicas that may have the service.
    nodes: Vec<NodeId>,
    has_newer_revision: bool,
}

/// One search among the replicas that a link does not dial. It outlives cancelled calls.
pub(crate) struct ReplicaDiscovery {
    connector: Connector,
    own_revision: u64,
    service: Service,
    /// The epoch of a tail.
    epoch: Epoch,
    probes: JoinSet<Report>,
    /// The replicas that the sweep has yet to ask, once it has started. It asks each replica once.
    sweep: Option<Vec<Endpoint>>,
    poll_count: usize,
    poll_time: Instant,
}

impl ReplicaDiscovery {
    pub fn new(dialer: &NodeDialer, service: Service, epoch: Epoch) -> ReplicaDiscovery {
        ReplicaDiscovery {
            connector: dialer.connector.clone(),
            own_revision: dialer.config.revision,
            service,
            epoch,
            probes: JoinSet::new(),
            sweep: None,
            poll_count: 0,
            poll_time: Instant::now() + POLL_INTERVAL,
        }
    }

    /// Returns the first of `candidates` that the sweep finds, or none once it has ended. Cancel-safe.
    pub async fn sweep_replicas(&mut self, candidates: &[Endpoint]) -> Vec<NodeId> {
        self.sweep.get_or_insert_with(|| candidates.to_vec());
        self.collect_reports(candidates).await
    }

    /// Asks one of `candidates` after each `POLL_INTERVAL`, until it finds some. Cancel-safe.
    pub async fn poll_replicas(&mut self, candidates: &[Endpoint]) -> Vec<NodeId> {
        if candidates.is_empty() {
            return std::future::pending().await;
        }
        loop {
            if self.poll_time <= Instant::now() {
                self.poll_time = Instant::now() + POLL_INTERVAL;
                self.start_probe(candidates[self.poll_count % candidates.len()]);
                self.poll_count += 1;
            }
            let poll_time = self.poll_time;
            match tokio::time::timeout_at(poll_time, self.collect_reports(candidates)).await {
                Ok(nodes) if !nodes.is_empty() => return nodes,
                _ => sleep_until(poll_time).await,
            }
        }
    }

    /// Returns the `candidates` in the first report that has any, or none once all probes have ended. A newer
    /// revision starts the sweep, because a replica's list does not state shards.
    async fn collect_reports(&mut self, candidates: &[Endpoint]) -> Vec<NodeId> {
        loop {
            while self.probes.len() < PARALLEL_DIAL_COUNT_MAX
                && let Some(endpoint) = self.sweep.as_mut().and_then(Vec::pop)
            {
                self.start_probe(endpoint);
            }
            let Some(report) = self.probes.join_next().await else { return Vec::new() };
            let Report { mut nodes, has_newer_revision } = report.unwrap_or_default();
            nodes.retain(|&id| candidates.iter().any(|endpoint| endpoint.node == id));
            if !nodes.is_empty() {
                return nodes;
            }
            if has_newer_revision && matches!(self.service, Service::Tail(Some(_))) {
                self.sweep.get_or_insert_with(|| candidates.to_vec());
            }
        }
    }

    fn start_probe(&mut self, endpoint: Endpoint) {
        let ReplicaDiscovery { own_revision, service, epoch, .. } = *self;
        let connector = self.connector.clone();
        self.probes.spawn(async move {
            if let Service::Tail(shard) = service {
                // A tail from this position reads no history.
                let request = Request::build_tail(Position(u64::MAX), epoch, shard);
                match probe_tail(&connector, endpoint, request).await {
                    Some(true) => {
                        return Report { nodes: vec![endpoint.node], ..Report::default() };
                    }
                    Some(false) => {}
                    None => return Report::default(),
                }
            }
            match fetch_replica_list(&connector, endpoint, service == Service::Statements).await {
                Some((revision, nodes)) if revision > own_revision => {
                    Report { nodes, has_newer_revision: true }
                }
                _ => Report::default(),
            }
        });
    }
}
