//! Finds a position above every transaction that was acknowledged before the call.
//!
//! A gateway's own end of the order is not enough: it may be behind the gateway that acknowledged.
//! But an acknowledgement requires every lane to have committed an entry that closes its round,
//! and any majority of a lane's voters includes one that holds that entry. The highest closed round
//! in such a majority is therefore an upper bound, and so is any end of the order at or after it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lanecast_protocol::{
    ClusterConfig, Endpoint, LaneId, NodeId, Position, Role, RoleStatus, Round,
};
use lanecast_transport::Connector;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use crate::error::describe_failure;
use crate::{ClientError, fetch_status};

/// Any one lane gives a bound, so only the members of this many lanes are asked.
const LANE_COUNT_MAX: usize = 3;
const RETRY_DELAY: Duration = Duration::from_millis(50);

pub(crate) struct HeadSearch<'a> {
    config: &'a ClusterConfig,
    connector: &'a Connector,
    timeout: Duration,
    deadline: Instant,
}

impl<'a> HeadSearch<'a> {
    pub fn new(config: &'a ClusterConfig, connector: &'a Connector, timeout: Duration) -> Self {
        HeadSearch { config, connector, timeout, deadline: Instant::now() + timeout }
    }

    pub async fn fetch_head_position(&self) -> Result<Position, ClientError> {
        let round = self.fetch_round_bound().await?;
        let gateways = self.config.nodes.iter().filter(|node| node.roles.contains(&Role::Gateway));
        let parse_status = |_, status| match status {
            RoleStatus::Gateway(status) if status.head.round >= round => Ok(status.head.position),
            _ => Err(format!("its end of the order is below round={round}")),
        };
        self.poll_statuses(Role::Gateway, gateways.map(|node| node.id).collect(), parse_status)
            .await
    }

    /// Returns a round at or after that of every acknowledged transaction.
    async fn fetch_round_bound(&self) -> Result<Round, ClientError> {
        let mut closed_rounds = BTreeMap::<LaneId, BTreeMap<NodeId, Round>>::new();
        let parse_status = |node, status| {
            let RoleStatus::Lane(members) = status else {
                return Err("the answer is not a lane status".to_owned());
            };
            let bounds = members.iter().filter(|member| member.is_voter).filter_map(|member| {
                let member_count = self.config.lanes.get(member.lane.to_index())?.members.len();
                let rounds = closed_rounds.entry(member.lane).or_default();
                rounds.insert(node, member.closed_round);
                rounds.values().copied().max().filter(|_| 2 * rounds.len() > member_count)
            });
            bounds.min().ok_or_else(|| "no majority of a lane's voters has answered".to_owned())
        };
        let lanes = self.config.lanes.iter().take(LANE_COUNT_MAX);
        let nodes = lanes.flat_map(|lane| lane.members.iter().copied()).collect();
        self.poll_statuses(Role::Lane, nodes, parse_status).await
    }

    /// Asks `role` on each of `nodes` repeatedly, until `parse_status` accepts an answer.
    async fn poll_statuses<T>(
        &self,
        role: Role,
        nodes: BTreeSet<NodeId>,
        mut parse_status: impl FnMut(NodeId, RoleStatus) -> Result<T, String>,
    ) -> Result<T, ClientError> {
        let build_request = |node, delay| {
            let connector = self.connector.clone();
            async move {
                sleep(delay).await;
                (node, fetch_status(&connector, Endpoint { node, role }).await)
            }
        };
        let mut requests: JoinSet<_> =
            nodes.iter().map(|&node| build_request(node, Duration::ZERO)).collect();
        let (mut pending_nodes, mut has_answer, mut rejection) = (nodes, false, None);
        let mut cause = "no attempt has completed".to_owned();
        while let Ok(Some(Ok((node, status)))) =
            timeout_at(self.deadline, requests.join_next()).await
        {
            let describe =
                |cause: &str| describe_failure(self.config, Endpoint { node, role }, cause);
            match status.map(|status| parse_status(node, status)) {
                Ok(Ok(value)) => return Ok(value),
                Ok(Err(reason)) => (cause, has_answer) = (describe(&reason), true),
                Err(ClientError::Rejected(reason)) => rejection = Some(describe(&reason)),
                Err(error) if !has_answer => cause = describe(&error.to_string()),
                Err(_) => {}
            }
            pending_nodes.remove(&node);
            if pending_nodes.is_empty()
                && !has_answer
                && let Some(rejection) = rejection
            {
                return Err(ClientError::Rejected(rejection));
            }
            requests.spawn(build_request(node, RETRY_DELAY));
        }
        Err(ClientError::DeadlineExceeded { role, timeout: self.timeout, cause })
    }
}
