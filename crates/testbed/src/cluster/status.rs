//! Reads the status of a cluster's roles, and decides whether the cluster is ready.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use lanecast_client::fetch_status;
use lanecast_protocol::{
    ClusterConfig, Endpoint, LaneId, MemberStatus, NodeId, ReplicaStatus, Role, RoleStatus,
};
use lanecast_transport::{ClientCredentials, Connector};
use tokio::task::JoinSet;

use crate::report::PathSample;

/// Asks roles for their status. It bypasses the link emulator, so its answers are current.
#[derive(Clone)]
pub struct StatusReader {
    pub(super) config: Arc<ClusterConfig>,
    pub(super) connector: Connector,
}

impl StatusReader {
    pub fn new(config: &ClusterConfig, credentials: &ClientCredentials) -> Result<StatusReader> {
        let config = Arc::new(ClusterConfig { proxy: None, ..config.clone() });
        Ok(StatusReader { connector: Connector::new(config.clone(), credentials)?, config })
    }

    pub async fn fetch_path_sample(&self) -> PathSample {
        PathSample::fetch(&self.config, &self.connector).await
    }

    /// Asks the `roles` of all nodes concurrently, except those of `skipped_nodes`.
    pub async fn fetch_cluster_status(
        &self,
        roles: &[Role],
        skipped_nodes: &[NodeId],
    ) -> ClusterStatus {
        let mut requests = JoinSet::new();
        for node in self.config.nodes.iter().filter(|node| !skipped_nodes.contains(&node.id)) {
            for &role in node.roles.iter().filter(|role| roles.contains(role)) {
                let (connector, endpoint) =
                    (self.connector.clone(), Endpoint { node: node.id, role });
                requests.spawn(async move { (endpoint, fetch_status(&connector, endpoint).await) });
            }
        }
        let mut status = ClusterStatus::default();
        for (endpoint, answer) in requests.join_all().await {
            match answer {
                Ok(answer) => drop(status.answers.insert(endpoint, answer)),
                Err(error) => drop(status.errors.insert(endpoint, error.to_string())),
            }
        }
        status
    }
}

/// The outcome of one status request to each of several roles.
#[derive(Clone, Debug, Default)]
pub struct ClusterStatus {
    pub answers: BTreeMap<Endpoint, RoleStatus>,
    pub errors: BTreeMap<Endpoint, String>,
}

impl ClusterStatus {
    pub fn iter_members(&self) -> impl Iterator<Item = (NodeId, &MemberStatus)> {
        self.answers.iter().flat_map(|(endpoint, status)| {
            let members = if let RoleStatus::Lane(members) = status { &members[..] } else { &[] };
            members.iter().map(|member| (endpoint.node, member))
        })
    }

    pub fn iter_replicas(&self) -> impl Iterator<Item = (NodeId, &ReplicaStatus)> {
        self.answers.iter().filter_map(|(endpoint, status)| match status {
            RoleStatus::Replica(replica) => Some((endpoint.node, replica)),
            _ => None,
        })
    }

    /// Returns the admitting leader of each lane that has one. A deposed leader that has not yet
    /// noticed loses to the one with the higher term.
    pub fn find_leaders(&self) -> BTreeMap<LaneId, (NodeId, &MemberStatus)> {
        let mut leaders: Vec<_> =
            self.iter_members().filter(|(_, member)| member.is_admitting).collect();
        leaders.sort_by_key(|(_, member)| member.term);
        leaders.into_iter().map(|(node, member)| (member.lane, (node, member))).collect()
    }

    /// Returns the number of successful elections, summed over the lanes.
    pub fn count_elections(&self) -> u64 {
        let mut term_counts = BTreeMap::<LaneId, u64>::new();
        for (_, member) in self.iter_members() {
            let term_count = term_counts.entry(member.lane).or_default();
            *term_count = member.term_count.max(*term_count);
        }
        term_counts.values().sum()
    }

    /// Returns the false suspicions of the running processes, summed over lanes and members.
    pub fn count_false_suspicions(&self) -> u64 {
        self.iter_members().map(|(_, member)| member.false_suspicion_count).sum()
    }

    /// Describes one reason why the cluster is not ready, or returns `None` if it is.
    pub(super) fn find_blocker(
        &self,
        config: &ClusterConfig,
        require_preferred_leaders: bool,
    ) -> Option<String> {
        let get_name = |node| config.find_node(node).map_or("", |node| node.name.as_str());
        if let Some((Endpoint { node, role }, error)) = self.errors.first_key_value() {
            return Some(format!("role {role} of {} does not answer: {error}", get_name(*node)));
        }
        let leaders = self.find_leaders();
        for (lane, lane_config) in config.iter_lanes() {
            let Some(&(leader, _)) = leaders.get(&lane) else {
                return Some(format!("lane {lane} has no admitting leader"));
            };
            if require_preferred_leaders && leader != lane_config.members[0] {
                return Some(format!("lane {lane} is not led by its preferred leader"));
            }
        }
        self.answers.iter().find_map(|(endpoint, status)| match status {
            RoleStatus::Gateway(gateway) if gateway.leaderless_lane_count > 0 => Some(format!(
                "the gateway of {} has leaderless_lane_count={}",
                get_name(endpoint.node),
                gateway.leaderless_lane_count
            )),
            _ => None,
        })
    }
}
