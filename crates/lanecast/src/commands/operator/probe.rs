//! Asks the running nodes for their files and lanes, as the operator.

use std::cmp::Ordering;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use lanecast_client::{
    ClientError, confirm_disk, fetch_frontiers, fetch_lane_batches, fetch_status,
    request_result_scrub, request_snapshot,
};
use lanecast_protocol::{
    ClusterConfig, Endpoint, EntryId, LaneId, MemberStatus, NodeConfig, NodeId, Role, RoleStatus,
    Round, SnapshotManifest,
};
use lanecast_testbed::cluster::OPERATOR_NAME;
use lanecast_transport::{
    ClientCredentials, ClusterFileState, ConnectError, Connector, NodeReport, load_cluster_config,
};
use tokio::runtime::Runtime;

use super::OperatorFlags;
use crate::commands::client_flags::build_runtime;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct Prober {
    pub config: Arc<ClusterConfig>,
    connector: Connector,
    runtime: Runtime,
}

impl Prober {
    pub fn open(flags: &OperatorFlags) -> Result<Prober> {
        let config = load_cluster_config(&flags.cluster)?;
        let path = flags.get_directory().get_client_path(OPERATOR_NAME);
        let connector = Connector::new(config.clone(), &ClientCredentials::load(path)?)?;
        Ok(Prober { config, connector, runtime: build_runtime()? })
    }

    pub fn probe_nodes(&self, nodes: &[NodeConfig]) -> Vec<Result<NodeReport, ConnectError>> {
        self.runtime.block_on(join_all(nodes.iter().map(|node| self.connector.probe_node(node))))
    }

    /// Returns one line for each of `nodes` that does not answer or has a blocker.
    pub fn list_blockers(
        &self,
        nodes: &[NodeConfig],
        find_blocker: impl Fn(&NodeReport) -> Option<String>,
    ) -> Vec<String> {
        let describe_blocker = |(node, report): (&NodeConfig, Result<_, ConnectError>)| {
            let blocker = match report {
                Ok(report) => find_blocker(&report)?,
                Err(error) => error.to_string(),
            };
            Some(format!("{}: {blocker}", node.name))
        };
        nodes.iter().zip(self.probe_nodes(nodes)).filter_map(describe_blocker).collect()
    }

    /// Lists the members of `lanes` whose file lacks a move, so that they may still act on an earlier one.
    pub fn list_members_without_moves(&self, lanes: &[LaneId]) -> Vec<String> {
        let lanes = lanes.iter().map(|&lane| (lane, &self.config.lanes[lane.to_index()]));
        let lanes = Vec::from_iter(lanes.filter(|(_, config)| !config.moves.is_empty()));
        let mut nodes = self.config.nodes.clone();
        nodes.retain(|node| lanes.iter().any(|(_, config)| config.members.contains(&node.id)));
        self.list_blockers(&nodes, |report| {
            let ClusterFileState { revision, changes, .. } = &report.cluster_file;
            let (lane, _) =
                (lanes.iter()).find(|(lane, config)| changes.get_moves(*lane) != config.moves)?;
            Some(format!("runs with revision {revision}, which has other moves of lane {lane}"))
        })
    }

    /// Returns the status of each role of each of `nodes`, or a line that says why it is unknown.
    pub fn fetch_statuses(
        &self,
        nodes: &[NodeConfig],
        roles: &[Role],
    ) -> Vec<Result<(NodeId, RoleStatus), String>> {
        self.ask_roles(nodes, roles, fetch_status)
    }

    /// Does what [`Prober::fetch_statuses`] does, for the entries that the roles' summaries have named.
    pub fn fetch_frontiers(
        &self,
        nodes: &[NodeConfig],
        roles: &[Role],
    ) -> Vec<Result<(NodeId, Vec<EntryId>), String>> {
        self.ask_roles(nodes, roles, fetch_frontiers)
    }

    /// Does what [`Prober::fetch_statuses`] does, for the recent batches of the lane nodes' logs.
    pub fn fetch_lane_batches(
        &self,
        nodes: &[NodeConfig],
    ) -> Vec<Result<(NodeId, Vec<lanecast_protocol::LaneBatches>), String>> {
        self.ask_roles(nodes, &[Role::Lane], fetch_lane_batches)
    }

    /// Does what [`Prober::fetch_statuses`] does, for a durable snapshot at or after `round`. A replica
    /// that has none takes one.
    pub fn request_snapshots(
        &self,
        nodes: &[NodeConfig],
        round: Round,
        timeout: Duration,
    ) -> Vec<Result<(NodeId, SnapshotManifest), String>> {
        self.ask_roles(nodes, &[Role::Replica], async |connector, endpoint| {
            request_snapshot(connector, endpoint, round, timeout).await
        })
    }

    /// Returns the number of blocks that the replica has yet to read or repair for `request_id`.
    pub fn request_result_scrub(&self, node: &NodeConfig, request_id: u64) -> Result<u64, String> {
        let request = async |connector: &Connector, endpoint| {
            request_result_scrub(connector, endpoint, request_id).await
        };
        Ok(self.ask_roles(std::slice::from_ref(node), &[Role::Replica], request).remove(0)?.1)
    }

    /// Does what [`Prober::fetch_statuses`] does for a lane node, after confirming its disk.
    pub fn confirm_disk(&self, node: &NodeConfig) -> Result<(NodeId, RoleStatus), String> {
        self.ask_roles(std::slice::from_ref(node), &[Role::Lane], confirm_disk).remove(0)
    }

    fn ask_roles<T>(
        &self,
        nodes: &[NodeConfig],
        roles: &[Role],
        fetch_answer: impl AsyncFn(&Connector, Endpoint) -> Result<T, ClientError>,
    ) -> Vec<Result<(NodeId, T), String>> {
        let fetch = async |(node, &role): (&NodeConfig, &Role)| {
            let answer = fetch_answer(&self.connector, Endpoint { node: node.id, role }).await;
            answer
                .map(|answer| (node.id, answer))
                .map_err(|error| format!("{}: {error}", node.name))
        };
        let endpoints =
            nodes.iter().flat_map(|node| node.roles.iter().map(move |role| (node, role)));
        self.runtime
            .block_on(join_all(endpoints.filter(|(_, role)| roles.contains(role)).map(fetch)))
    }

    /// Returns the lane members on each of `nodes`, or a line that says why they are unknown.
    pub fn fetch_members(&self, nodes: &[NodeConfig]) -> Vec<Result<Vec<MemberStatus>, String>> {
        let fetch_members = async |node: &NodeConfig| {
            if !node.roles.contains(&Role::Lane) {
                return Ok(Vec::new());
            }
            match fetch_status(&self.connector, Endpoint { node: node.id, role: Role::Lane }).await
            {
                Ok(RoleStatus::Lane(members)) => Ok(members),
                Ok(_) => Err(format!("{}: the status is not that of a lane node", node.name)),
                Err(error) => Err(format!("{}: {error}", node.name)),
            }
        };
        self.runtime.block_on(join_all(nodes.iter().map(fetch_members)))
    }
}

/// Fails if there are `blockers`, which `--force` would ignore.
pub fn ensure_no_blockers(blockers: &[String]) -> Result<()> {
    ensure!(
        blockers.is_empty(),
        "nothing was changed (--force overrides this check):\n  {}",
        blockers.join("\n  ")
    );
    Ok(())
}

/// Polls until `list_blockers` returns none. After `timeout`, prints them and reports a failure.
pub fn wait_until_unblocked(
    timeout: Duration,
    list_blockers: impl Fn() -> Vec<String>,
) -> ExitCode {
    let blockers = poll_blockers(timeout, list_blockers);
    if blockers.is_empty() {
        return ExitCode::SUCCESS;
    }
    eprintln!("error: not complete within {timeout:?}:\n  {}", blockers.join("\n  "));
    ExitCode::FAILURE
}

/// Returns the first result of `list_blockers` that is empty, or that ends after `timeout`.
pub fn poll_blockers(
    timeout: Duration,
    mut list_blockers: impl FnMut() -> Vec<String>,
) -> Vec<String> {
    let start_time = Instant::now();
    loop {
        let blockers = list_blockers();
        if blockers.is_empty() || start_time.elapsed() >= timeout {
            return blockers;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Returns a blocker unless the node has adopted `config` or a later revision.
pub fn find_outdated_revision(report: &NodeReport, config: &ClusterConfig) -> Option<String> {
    let ClusterFileState { revision, content_hash, rejection_cause, .. } = &report.cluster_file;
    let blocker = match revision.cmp(&config.revision) {
        Ordering::Less => format!("runs with revision {revision}, not {}", config.revision),
        Ordering::Equal if *content_hash != config.compute_content_hash() => format!(
            "runs with other content under revision {revision}; raise `revision` and copy the file again"
        ),
        Ordering::Equal | Ordering::Greater => return None,
    };
    Some(match rejection_cause {
        Some(cause) => format!("{blocker} (it ignores its file: {cause})"),
        None => blocker,
    })
}
