//! `lanecast lane`: moves lane members to other nodes.

use std::collections::BTreeSet;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use lanecast_protocol::{
    ClusterConfig, LaneConfig, LaneId, MemberStatus, NodeConfig, NodeId, Role,
};

use super::probe::{Prober, ensure_no_blockers, find_outdated_revision, wait_until_unblocked};
use super::{OperatorFlags, commit_and_report, find_node, lost_majority};
use crate::commands::client_flags::parse_timeout;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Move a node's lane members to another node, without downtime, and wait until they vote there.
    Move(MoveArguments),
    /// Wait until the voters of every lane are the members in the cluster file.
    Wait(WaitArguments),
    /// On a stopped node: continue the lanes that have lost their majority permanently. Can lose
    /// data.
    Recover(lost_majority::Arguments),
}

#[derive(clap::Args)]
pub struct MoveArguments {
    /// The node that leaves the lanes. It may be dead.
    #[arg(long, value_name = "NAME")]
    from: String,
    /// The running lane node that joins them.
    #[arg(long, value_name = "NAME")]
    to: String,
    /// The lanes to move [default: all lanes of --from].
    #[arg(long, value_name = "LANE,...", value_delimiter = ',')]
    lanes: Vec<u16>,
    /// Do not check the regions, or that the nodes and lanes are ready.
    #[arg(long)]
    force: bool,
    /// Only edit the cluster file.
    #[arg(long, conflicts_with = "timeout")]
    no_wait: bool,
    #[command(flatten)]
    wait: WaitArguments,
}

#[derive(clap::Args)]
pub struct WaitArguments {
    /// Exit with 1 after this many seconds. The moves go on; `lanecast lane wait` waits again.
    #[arg(long, value_name = "SECONDS", default_value = "3600", value_parser = parse_timeout)]
    timeout: Duration,
    #[command(flatten)]
    flags: OperatorFlags,
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Move(arguments) => {
            let lanes = record_moves(&arguments)?;
            if arguments.no_wait {
                return Ok(ExitCode::SUCCESS);
            }
            wait_for_moves(&arguments.wait, |lane| lanes.contains(&lane))
        }
        Command::Wait(arguments) => wait_for_moves(&arguments, |_| true),
        Command::Recover(arguments) => lost_majority::recover_lanes(arguments),
    }
}

/// Writes the moves to the cluster file, and returns their lanes.
fn record_moves(arguments: &MoveArguments) -> Result<Vec<LaneId>> {
    let MoveArguments { from, to, wait: WaitArguments { flags, .. }, .. } = arguments;
    let mut editor = flags.open_current_editor()?;
    let config = &mut editor.config;
    let (from_id, new_node) = (find_node(config, from)?.id, find_node(config, to)?.clone());
    ensure!(new_node.roles.contains(&Role::Lane), "{to} does not have the role lane");
    let mut lanes: Vec<_> = arguments.lanes.iter().copied().map(LaneId).collect();
    if lanes.is_empty() {
        lanes.extend(
            config
                .iter_lanes()
                .filter(|(_, lane)| lane.members.contains(&from_id))
                .map(|(lane, _)| lane),
        );
        ensure!(!lanes.is_empty(), "{from} is not a member of any lane");
    }
    lanes.sort();
    lanes.dedup();
    let lane_count = config.lanes.len();
    for lane in &lanes {
        let lane_config = (config.lanes.get_mut(lane.to_index()))
            .with_context(|| format!("lane {lane} is outside 0..{lane_count}"))?;
        ensure!(lane_config.members.contains(&from_id), "{from} is not a member of lane {lane}");
        ensure!(
            lane_config.move_member(from_id, new_node.id),
            "{to} is already a member of lane {lane}; select others with --lanes"
        );
    }
    editor.validate_change()?;
    if !arguments.force {
        ensure_no_blockers(&list_blockers(
            &Prober::open(flags)?,
            &editor.config,
            from_id,
            &new_node,
            &lanes,
        ))?;
    }
    commit_and_report(&mut editor)?;
    Ok(lanes)
}

/// Lists the reasons not to go from the file of `prober` to `next`, in which `new_node` replaces `old_node`
/// in `lanes`.
fn list_blockers(
    prober: &Prober,
    next: &ClusterConfig,
    old_node: NodeId,
    new_node: &NodeConfig,
    lanes: &[LaneId],
) -> Vec<String> {
    let (config, mut blockers) = (&*prober.config, Vec::new());
    // A node whose file lacks `new_node` could not reach the lanes that it leads.
    for (node, report) in config.nodes.iter().zip(prober.probe_nodes(&config.nodes)) {
        let blocker = match report {
            Ok(report) => find_outdated_revision(&report, config),
            Err(error) => (node.id == new_node.id).then(|| error.to_string()),
        };
        blockers.extend(blocker.map(|blocker| format!("{}: {blocker}", node.name)));
    }
    let is_in_region = |id| config.find_node(id).is_some_and(|node| node.region == new_node.region);
    let statuses = MemberStatuses::fetch_statuses(prober, lanes);
    for &lane in lanes {
        let leader = statuses.find_leader(lane);
        if leader.is_none() {
            blockers.push(format!("lane {lane}: has no leader"));
        }
        for node in statuses.iter_voters_without_ids(lane).filter(|&node| node != old_node) {
            let name = config.find_node(node).map_or("", |node| &node.name);
            blockers.push(format!(
                "lane {lane}: {name} still copies or compares IDs, and the move would discard any \
                 that only --from has"
            ));
        }
        let voters = leader.iter().flat_map(|leader| &leader.membership.voter_nodes).copied();
        if can_form_majority(&next.lanes[lane.to_index()], voters, is_in_region)
            && !can_form_majority(&config.lanes[lane.to_index()], [], is_in_region)
        {
            let region = &new_node.region;
            blockers.push(format!("lane {lane}: would not survive the loss of region {region}"));
        }
    }
    blockers
}

/// Returns whether the nodes that `is_selected` accepts can be a majority of `lane` on the way from
/// `voters` to its members. Moves end in any order.
fn can_form_majority(
    lane: &LaneConfig,
    voters: impl IntoIterator<Item = NodeId>,
    is_selected: impl Fn(NodeId) -> bool,
) -> bool {
    let ranks = lane.compute_member_ranks();
    let nodes = lane.members.iter().copied().chain(voters).filter(|&node| is_selected(node));
    BTreeSet::from_iter(nodes.filter_map(|node| ranks.get(&node))).len() > lane.members.len() / 2
}

fn wait_for_moves(
    arguments: &WaitArguments,
    is_selected: impl Fn(LaneId) -> bool,
) -> Result<ExitCode> {
    let prober = Prober::open(&arguments.flags)?;
    let lanes: Vec<_> = prober
        .config
        .iter_lanes()
        .map(|(lane, _)| lane)
        .filter(|&lane| is_selected(lane))
        .collect();
    let style = ProgressStyle::with_template("{bar:20} {pos}/{len} lanes; {wide_msg}")?;
    let progress = ProgressBar::new(lanes.len() as u64).with_style(style);
    let exit_code = wait_until_unblocked(arguments.timeout, || {
        let statuses = MemberStatuses::fetch_statuses(&prober, &lanes);
        let steps: Vec<_> = (lanes.iter())
            .filter_map(|&lane| {
                Some(format!("lane {lane}: {}", statuses.describe_step(&prober.config, lane)?))
            })
            .collect();
        progress.set_position((lanes.len() - steps.len()) as u64);
        progress.set_message(steps.first().cloned().unwrap_or_default());
        if steps.is_empty() { prober.list_members_without_moves(&lanes) } else { steps }
    });
    progress.finish_and_clear();
    if exit_code == ExitCode::SUCCESS {
        println!("In {0} of {0} lanes, the members vote and no other node does.", lanes.len());
    }
    Ok(exit_code)
}

/// Returns a lane of `node` in which other members answer, and none of them holds all IDs.
pub(super) fn find_lane_without_ids(prober: &Prober, node: NodeId) -> Option<LaneId> {
    let lanes = prober.config.iter_lanes().filter(|(_, lane)| lane.members.contains(&node));
    let lanes = Vec::from_iter(lanes.map(|(lane, _)| lane));
    let statuses = MemberStatuses::fetch_statuses(prober, &lanes);
    lanes.into_iter().find(|&lane| {
        let is_member = |node| prober.config.lanes[lane.to_index()].members.contains(node);
        let members =
            statuses.0.iter().filter(|(node, member)| member.lane == lane && is_member(node));
        members.map(|(_, member)| member.id_copy_percent.is_some()).min() == Some(true)
    })
}

struct MemberStatuses(Vec<(NodeId, MemberStatus)>);

impl MemberStatuses {
    /// Asks the present and former members of `lanes`, and leaves out those that do not answer.
    fn fetch_statuses(prober: &Prober, lanes: &[LaneId]) -> MemberStatuses {
        let holders =
            lanes.iter().flat_map(|lane| prober.config.lanes[lane.to_index()].iter_holders());
        let (holders, mut nodes) = (Vec::from_iter(holders), prober.config.nodes.clone());
        nodes.retain(|node| holders.contains(&node.id));
        let answers = nodes.iter().zip(prober.fetch_members(&nodes));
        let statuses = answers.flat_map(|(node, members)| {
            members.into_iter().flatten().map(|member| (node.id, member))
        });
        MemberStatuses(statuses.collect())
    }

    fn find_leader(&self, lane: LaneId) -> Option<&MemberStatus> {
        let leaders = self
            .0
            .iter()
            .filter(|(node, member)| member.lane == lane && member.leader == Some(*node));
        leaders.map(|(_, leader)| leader).max_by_key(|leader| leader.term)
    }

    /// Iterates over the voters of `lane` that have yet to copy IDs, or to compare them after an upgrade.
    fn iter_voters_without_ids(&self, lane: LaneId) -> impl Iterator<Item = NodeId> {
        let voters = self.find_leader(lane).map(|leader| &leader.membership.voter_nodes);
        let members = self.0.iter().filter(move |(node, member)| {
            member.lane == lane
                && member.id_copy_percent.is_some()
                && voters.is_some_and(|voters| voters.contains(node))
        });
        members.map(|(node, _)| *node)
    }

    /// Describes what `lane` waits for, unless exactly its members vote and they hold all IDs.
    fn describe_step(&self, config: &ClusterConfig, lane: LaneId) -> Option<String> {
        let Some(leader) = self.find_leader(lane) else { return Some("has no leader".to_owned()) };
        let (members, voters) =
            (&config.lanes[lane.to_index()].members, &leader.membership.voter_nodes);
        let describe_member = |NodeConfig { id, name, .. }: &NodeConfig| {
            let Some((_, member)) =
                self.0.iter().find(|(node_id, status)| node_id == id && status.lane == lane)
            else {
                return Some(format!("{name} does not answer, or lacks this revision"));
            };
            let log_percent = (100 * member.last_index.0 / leader.last_index.0.max(1)).min(100);
            match member.id_copy_percent {
                Some(percent) => Some(format!("{name} has copied {percent}% of the IDs")),
                None if member.is_voter && voters.contains(id) => None,
                None => Some(format!("{name} is a learner at {log_percent}% of the log")),
            }
        };
        let step =
            members.iter().filter_map(|&member| config.find_node(member)).find_map(describe_member);
        step.or_else(|| {
            (voters.len() > members.len()).then(|| "a former member still votes".to_owned())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes 2 and 4 are of one region. Node 4 may vote before node 3 has replaced node 2.
    #[test]
    fn voter_of_an_unfinished_move_counts_for_its_region() {
        let members = Vec::from([0, 1, 2].map(NodeId));
        let mut lane = LaneConfig { home_region: String::new(), members, moves: Vec::new() };
        assert!(lane.move_member(NodeId(2), NodeId(3)) && lane.move_member(NodeId(0), NodeId(4)));
        let is_in_region = |node: NodeId| [2, 4].contains(&node.0);
        assert!(can_form_majority(&lane, [0, 1, 2].map(NodeId), is_in_region));
        assert!(!can_form_majority(&lane, [0, 1, 3].map(NodeId), is_in_region));
    }
}
