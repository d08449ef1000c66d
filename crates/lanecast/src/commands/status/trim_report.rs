//! Why the lanes cannot trim with `history = "discard"`, as far as the replicas' statuses show it.

use std::collections::BTreeSet;

use lanecast_protocol::{ClusterConfig, Endpoint, HistoryPolicy, NodeConfig, Role, RoleStatus};

use super::collection::Answers;

/// The cause names at most this many replicas.
const LISTED_NODE_COUNT_MAX: usize = 4;

/// Returns why `node` verifies no new results, or with `needs_statements` no new statements.
fn find_defect(
    config: &ClusterConfig,
    answers: &Answers,
    node: &NodeConfig,
    needs_statements: bool,
) -> Option<&'static str> {
    let endpoint = Endpoint { node: node.id, role: Role::Replica };
    let Ok((RoleStatus::Replica(status), _)) = &answers[&endpoint] else {
        return Some("does not answer");
    };
    let is_primary = status.state_machine == config.settings.state_machine;
    let defects = [
        (status.halt_reason.is_some(), "has halted"),
        (status.snapshots.transfer.is_some(), "is catching up"),
        (status.snapshots.missing_result_block_count > 0, "lacks results"),
        (!needs_statements && !is_primary, "runs another state machine"),
        (needs_statements && status.snapshots.is_rebuilding_statements, "is rebuilding statements"),
    ];
    defects.into_iter().find_map(|(is_present, defect)| is_present.then_some(defect))
}

/// Returns what trimming waits for, if fewer than two copies of the results or of the statements are complete.
pub fn describe_trim_wait(config: &ClusterConfig, answers: &Answers) -> Option<String> {
    if config.retention.history != HistoryPolicy::Discard {
        return None;
    }
    let replicas = config.nodes.iter().filter(|node| node.roles.contains(&Role::Replica));
    let has_regions = BTreeSet::from_iter(replicas.clone().map(|node| &node.region)).len() > 1;
    let has_statements = replicas.clone().any(|node| node.statements);
    [false, true].into_iter().take(1 + usize::from(has_statements)).find_map(|needs_statements| {
        let (mut copies, mut defects) = (BTreeSet::new(), Vec::new());
        let is_counted = |node: &&NodeConfig| match needs_statements {
            true => node.statements,
            // With several regions, the lanes themselves need a report from two.
            false => config.is_retention_reporter(node) || (node.statements && !has_regions),
        };
        for node in replicas.clone().filter(is_counted) {
            match find_defect(config, answers, node, needs_statements) {
                Some(defect) => defects.push(format!("{} {defect}", node.name)),
                None if has_regions && !needs_statements => _ = copies.insert(&node.region),
                None => _ = copies.insert(&node.name),
            }
        }
        let subject = match (needs_statements, has_regions) {
            (true, _) => "two replicas with statements",
            (false, true) => "replicas in two regions",
            (false, false) => "two replicas",
        };
        defects.truncate(LISTED_NODE_COUNT_MAX);
        let cause = match defects.is_empty() {
            true => "the cluster file lists fewer".to_owned(),
            false => defects.join(", "),
        };
        (copies.len() < 2).then(|| format!("{subject}: {cause}"))
    })
}
