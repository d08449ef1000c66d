//! Asks other nodes for the generation of a process that has none yet. Until it has one, the process
//! neither dials nor accepts a link.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use lanecast_protocol::{ClusterConfig, Endpoint, Generation, GenerationState, NodeId, Role};
use tokio::task::JoinSet;

use crate::hello::{HelloReply, Source};
use crate::peer_changes::PeerChanges;
use crate::{ConnectError, NodeView, NodeWatch, ReadError};

const RETRY_DELAY_MIN: Duration = Duration::from_millis(10);
const RETRY_DELAY_MAX: Duration = Duration::from_millis(320);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// Which node a series of requests asks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum DiscoveryTarget {
    InitialMember(Endpoint),
    /// The nodes with this role in the region with this index, in turn.
    Group(Role, usize),
    /// Asked just before the process would start a generation.
    AnyNode(Endpoint),
}

type Answer = (Endpoint, Result<GenerationState, ConnectError>);

/// Finds the generation of the node that `watch` follows, and passes it to `store_generation` before
/// any link uses it. It does nothing if the generation is known.
pub async fn discover_generation<E>(
    watch: NodeWatch,
    store_generation: impl FnOnce(&Generation) -> Result<(), E>,
) -> Result<(), E> {
    let view = watch.borrow().clone();
    let own_state = view.generation.borrow().clone();
    if let GenerationState::Known(_) = own_state {
        return Ok(());
    }
    // A process without a directory of its own to offer only adopts a generation.
    let may_start_generation = own_state != GenerationState::Unknown;
    // The unfinished requests to `DiscoveryTarget::AnyNode`, once those are sent.
    let mut pending_count = None;
    let mut requests = JoinSet::new();
    for target in list_targets(&view, &own_state) {
        requests.spawn(ask_target(watch.clone(), target, 0));
    }
    let (mut states, mut failures) = (BTreeMap::from([(view.node.id, own_state)]), BTreeMap::new());
    let mut next_warning = Instant::now() + WARNING_INTERVAL;
    let generation = loop {
        let config = watch.borrow().config.clone();
        if let Some(generation) = config.select_generation(&states, pending_count == Some(0)) {
            break generation;
        }
        pending_count = pending_count.filter(|&count| count > 0);
        if may_start_generation
            && pending_count.is_none()
            && config.select_generation(&states, true).is_some()
        {
            let targets = list_remaining_nodes(&config, &states);
            pending_count = Some(targets.len());
            for target in targets {
                requests.spawn(ask_target(watch.clone(), target, 0));
            }
            continue;
        }
        let Some(result) = requests.join_next().await else { return Ok(()) };
        let (target, attempt_count, answer) = result.expect("a request task panicked");
        if matches!(target, DiscoveryTarget::AnyNode(_)) && !is_blocking(&answer) {
            pending_count = pending_count.map(|count| count - 1);
        } else {
            requests.spawn(ask_target(watch.clone(), target, attempt_count + 1));
        }
        match answer {
            Some((endpoint, Ok(state))) => {
                failures.remove(&endpoint.node);
                states.insert(endpoint.node, state);
            }
            Some((endpoint, Err(error))) => {
                states.remove(&endpoint.node);
                failures.insert(endpoint.node, error.to_string());
            }
            None => {}
        }
        if Instant::now() >= next_warning {
            next_warning = Instant::now() + WARNING_INTERVAL;
            let is_restored =
                |state| matches!(state, &GenerationState::Known(Generation::Restored { .. }));
            if states.values().any(is_restored) {
                tracing::error!(
                    "the cluster was restored; restart with the cluster file that lists the restore"
                );
            } else {
                tracing::warn!(
                    ?failures,
                    "waiting for a node that has run, or for all lane nodes of a new cluster"
                );
            }
        }
    };
    store_generation(&generation)?;
    view.generation.send_replace(GenerationState::Known(generation));
    // The other nodes would log an aborted handshake as a failure.
    requests.join_all().await;
    Ok(())
}

fn list_targets(view: &NodeView, own_state: &GenerationState) -> BTreeSet<DiscoveryTarget> {
    let groups = [Role::Lane, Role::Aggregator, Role::Replica].into_iter().flat_map(|role| {
        (0..view.config.regions.len())
            .map(move |region_index| DiscoveryTarget::Group(role, region_index))
    });
    let mut initial_members = view.config.list_initial_member_nodes();
    initial_members.retain(|&node| node != view.node.id && *own_state != GenerationState::Unknown);
    let initial_members =
        initial_members.into_iter().map(|node| Endpoint { node, role: Role::Lane });
    groups.chain(initial_members.map(DiscoveryTarget::InitialMember)).collect()
}

/// Returns whether a running node of this cluster may belong to a generation that cannot be adopted, as
/// does one of another version. It is asked until it stops.
fn is_blocking(answer: &Option<Answer>) -> bool {
    matches!(
        answer.as_ref().map(|answer| &answer.1),
        Some(
            Ok(GenerationState::Known(_))
                | Err(ConnectError::Rejected(_) | ConnectError::Handshake(ReadError::Malformed(_)))
        )
    )
}

/// Returns the nodes of all roles that may belong to a generation, according to `states`.
fn list_remaining_nodes(
    config: &ClusterConfig,
    states: &BTreeMap<NodeId, GenerationState>,
) -> Vec<DiscoveryTarget> {
    let nodes = (config.nodes.iter())
        .filter(|node| matches!(states.get(&node.id), None | Some(GenerationState::Unknown)));
    nodes
        .map(|node| DiscoveryTarget::AnyNode(Endpoint { node: node.id, role: node.roles[0] }))
        .collect()
}

/// Returns `target`, `attempt_count`, and the answer unless there is no such node.
async fn ask_target(
    watch: NodeWatch,
    target: DiscoveryTarget,
    attempt_count: u32,
) -> (DiscoveryTarget, u32, Option<Answer>) {
    if attempt_count > 0 {
        let factor = 2_u32.saturating_pow(attempt_count - 1);
        tokio::time::sleep(RETRY_DELAY_MIN.saturating_mul(factor).min(RETRY_DELAY_MAX)).await;
    }
    let view: Arc<NodeView> = watch.borrow().clone();
    let endpoint = match target {
        DiscoveryTarget::InitialMember(endpoint) | DiscoveryTarget::AnyNode(endpoint) => {
            Some(endpoint)
        }
        DiscoveryTarget::Group(role, region_index) => {
            let mut endpoints = view.config.rank_endpoints_for_node(role, &view.node);
            endpoints.retain(|endpoint| {
                endpoint.node != view.node.id
                    && view.config.get_region_index(endpoint.node) == region_index
            });
            endpoints.get(attempt_count as usize % endpoints.len().max(1)).copied()
        }
    };
    let is_known = matches!(*view.generation.borrow(), GenerationState::Known(_));
    let Some(endpoint) = endpoint.filter(|_| !is_known) else {
        return (target, attempt_count, None);
    };
    let answer = match fetch_state(&view, endpoint).await {
        Ok((state, _, changes)) => {
            view.adopt_peer_changes(changes).await;
            view.change_exchange.lock_state().has_peer_answer |= state != GenerationState::Unknown;
            Ok(state)
        }
        Err(error) => Err(error),
    };
    (target, attempt_count, Some((endpoint, answer)))
}

/// Returns the generation of `endpoint`, the check value of its `id-hash-key`, and its changes.
pub(crate) async fn fetch_state(
    view: &NodeView,
    endpoint: Endpoint,
) -> Result<(GenerationState, Option<u64>, PeerChanges), ConnectError> {
    let source = Source::Discovery(view.node.roles[0]);
    let result = view.build_dialer().dial_endpoint(endpoint, source).await;
    if let Err(ConnectError::Revoked(_)) = result {
        view.credentials.record_refusal();
    }
    match result?.reply {
        HelloReply::Generation(state, key_check, changes) => Ok((state, key_check, changes)),
        reply => Err(ConnectError::Rejected(format!("expected a generation, found {reply:?}"))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_of_another_version_blocks_a_new_generation() {
        let endpoint = Endpoint { node: NodeId(0), role: Role::Replica };
        let decode_error = lanecast_protocol::decode_message::<HelloReply>(&Default::default());
        for (error, expected) in [
            (ConnectError::Rejected(String::new()), true),
            (ConnectError::Handshake(ReadError::Malformed(decode_error.unwrap_err())), true),
            (ConnectError::Io(std::io::ErrorKind::ConnectionRefused.into()), false),
        ] {
            let answer = Some((endpoint, Err(error)));
            assert_eq!(is_blocking(&answer), expected, "{answer:?}");
        }
    }
}
