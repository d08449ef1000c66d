//! The text form: tables of nodes and lanes, then the summary, which thereby stays on the screen.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};

use indicatif::DecimalBytes;
use lanecast_protocol::{LaneId, Role};

use super::merge_report::{BlockingNode, Cause, MergeReport};
use super::report::{ClusterReport, NodeReport};
use super::role_report::describe_role;
use crate::commands::output::{escape_message, write_table};

/// Without a flag, a table lists at most this many nodes or lanes.
const ITEM_COUNT_MAX: usize = 20;
const LISTED_LANE_COUNT_MAX: usize = 8;
/// A node with a smaller share of its disk free is listed.
const FREE_PERCENT_MIN: u64 = 15;

#[derive(Clone, Copy, Default, clap::Args)]
pub struct TableFlags {
    /// List every node. A cluster of more than 20 otherwise lists only those that need attention.
    #[arg(long)]
    pub nodes: bool,
    /// List every lane, not only those without a leader.
    #[arg(long)]
    pub lanes: bool,
}

pub fn write_text(
    output: &mut impl Write,
    report: &ClusterReport,
    flags: TableFlags,
) -> io::Result<()> {
    write_nodes(output, report, flags.nodes)?;
    if flags.lanes
        || (!report.is_file_outdated && report.nodes.iter().any(|node| node.is_reachable))
    {
        write_lanes(output, report, flags.lanes)?;
    }
    write_summary(output, report)?;
    match &report.merge {
        Some(merge) => write_merge(output, merge),
        None => writeln!(output, "No root aggregator answers, so the head is unknown."),
    }
}

fn compute_free_percent(node: &NodeReport) -> Option<u64> {
    node.disk.and_then(|disk| disk.free_bytes.checked_div(disk.capacity_bytes / 100))
}

/// Returns a lower rank for a worse problem, and `None` for a node that needs no attention.
fn rank_problem(node: &NodeReport, revision: u64) -> Option<usize> {
    let problems = [
        node.roles.values().any(|role| role.report.has_diverged()),
        !node.is_reachable,
        compute_free_percent(node).is_some_and(|percent| percent < FREE_PERCENT_MIN),
        !node.is_ready,
        node.roles.values().any(|role| role.report.is_degraded()),
        node.roles.values().any(|role| role.report.has_archive_failure()),
        node.is_draining || node.revision.is_some_and(|node_revision| node_revision != revision),
    ];
    problems.iter().position(|&is_present| is_present)
}

fn write_nodes(output: &mut impl Write, report: &ClusterReport, has_all: bool) -> io::Result<()> {
    let mut nodes = Vec::from_iter(&report.nodes);
    let mut omitted_count = 0;
    if !has_all && nodes.len() > ITEM_COUNT_MAX {
        nodes.retain(|node| rank_problem(node, report.revision).is_some());
        nodes.sort_by_key(|node| rank_problem(node, report.revision));
        omitted_count = truncate_items(&mut nodes);
    }
    let header = ["NODE", "REGION", "ADDRESS", "REVISION", "DISK FREE", "ROLE", "STATUS"];
    let mut rows = vec![header.map(String::from)];
    for node in nodes {
        let revision = format_optional(node.revision);
        let revision = if node.is_draining { revision + " DRAINING" } else { revision };
        let disk = (node.disk.zip(compute_free_percent(node)))
            .map(|(disk, percent)| format!("{} ({percent}%)", DecimalBytes(disk.free_bytes)));
        let mut labels = [node.name, node.region, node.address, &revision, &format_optional(disk)]
            .map(escape_message);
        for (role, entry) in &node.roles {
            let [name, region, address, revision, disk] = std::mem::take(&mut labels);
            let mut status = describe_role(&entry.report);
            status.extend(
                entry.not_ready_reason.iter().map(|reason| format!("; NOT READY: {reason}")),
            );
            let kind = match (role, &node.tail_shard) {
                (Role::Replica, Some(shard)) => format!(" (shard {shard})"),
                (Role::Replica, None) if node.is_apply_only => " (apply-only)".to_owned(),
                _ => String::new(),
            };
            rows.push([name, region, address, revision, disk, format!("{role}{kind}"), status]);
        }
    }
    write_section(output, &rows, omitted_count, "nodes")
}

fn write_lanes(output: &mut impl Write, report: &ClusterReport, has_all: bool) -> io::Result<()> {
    let mut lanes: Vec<_> =
        report.lanes.iter().filter(|lane| has_all || lane.leader.is_none()).collect();
    let omitted_count = if has_all { 0 } else { truncate_items(&mut lanes) };
    let mut rows =
        vec![["LANE", "HOME", "LEADER", "REACHABLE", "RETAINED", "TRANSACTIONS"].map(String::from)];
    for lane in lanes {
        let indexes = lane.first_index.zip(lane.commit_index);
        rows.push([
            lane.lane.to_string(),
            lane.home_region.to_owned(),
            lane.leader.unwrap_or("none").to_owned(),
            format!("{}/{}", lane.reachable_member_count, lane.member_count),
            format_optional(indexes.map(|(first, last)| format!("{first}..{last}"))),
            format_optional(lane.transaction_count),
        ]);
    }
    write_section(output, &rows, omitted_count, "lanes")
}

/// Returns the number of items that it has removed.
fn truncate_items<T>(items: &mut Vec<T>) -> usize {
    items.drain(ITEM_COUNT_MAX.min(items.len())..).count()
}

/// Writes nothing if `rows` has only a header. `kind` is both a plural and the name of a flag.
fn write_section<const N: usize>(
    output: &mut impl Write,
    rows: &[[String; N]],
    omitted_count: usize,
    kind: &str,
) -> io::Result<()> {
    if rows.len() == 1 {
        return Ok(());
    }
    write_table(output, rows)?;
    if omitted_count > 0 {
        writeln!(output, "{omitted_count} more {kind} need attention; --{kind} lists all.")?;
    }
    writeln!(output)
}

fn write_summary(output: &mut impl Write, report: &ClusterReport) -> io::Result<()> {
    let ClusterReport { nodes, lanes, revision, .. } = report;
    let mut role_counts = BTreeMap::<Role, (usize, usize)>::new();
    let mut version_counts = BTreeMap::<(&str, u64), usize>::new();
    for node in nodes {
        for (&role, entry) in &node.roles {
            let (ready_count, count) = role_counts.entry(role).or_default();
            *ready_count +=
                usize::from(entry.report.is_reachable() && entry.not_ready_reason.is_none());
            *count += 1;
        }
        if let Some(key) = node.version.zip(node.revision) {
            *version_counts.entry(key).or_default() += 1;
        }
    }
    writeln!(
        output,
        "{} of {} nodes are reachable. {} of {} lanes have a leader.",
        nodes.iter().filter(|node| node.is_reachable).count(),
        nodes.len(),
        lanes.iter().filter(|lane| lane.leader.is_some()).count(),
        lanes.len()
    )?;
    if report.is_file_outdated {
        writeln!(
            output,
            "This cluster file is outdated: its nodes may have been replaced, and others may lead its \
             lanes. Get the current one from the operator."
        )?;
    }
    let roles = role_counts.iter().map(|(role, (ready, count))| format!("{role} {ready}/{count}"));
    writeln!(output, "Ready: {}.", Vec::from_iter(roles).join(", "))?;
    for ((version, node_revision), count) in version_counts.iter().take(ITEM_COUNT_MAX) {
        let version = escape_message(version);
        write!(output, "Nodes with version {version} and revision {node_revision}: {count}.")?;
        if node_revision != revision {
            write!(output, " This cluster file has revision {revision}.")?;
        }
        writeln!(output)?;
    }
    let disks = nodes.iter().filter_map(|node| Some((node.disk?.free_bytes, node.name)));
    if let Some((free_bytes, name)) = disks.min() {
        writeln!(output, "The least free disk is {}, on {name}.", DecimalBytes(free_bytes))?;
    }
    if let Some(wait) = &report.trim_wait {
        writeln!(output, "Trimming waits for {}.", escape_message(wait))?;
    }
    if !report.has_serving_replica {
        writeln!(
            output,
            "No replica of the default state machine is ready, so no result is served."
        )?;
    }
    if report.has_disconnected_role && report.merge.as_ref().is_some_and(|merge| !merge.is_stalled)
    {
        writeln!(
            output,
            "A role is cut off from the aggregators, or a gateway from the replicas."
        )?;
    }
    if report.has_divergence {
        writeln!(output, "A replica has diverged.")?;
    }
    write_id_waits(output, report)
}

fn write_id_waits(output: &mut impl Write, report: &ClusterReport) -> io::Result<()> {
    let lanes = report.lanes.iter().filter(|lane| lane.is_waiting_for_ids);
    let lane_ids = Vec::from_iter(lanes.clone().map(|lane| lane.lane));
    if !lane_ids.is_empty() {
        writeln!(
            output,
            "Nothing is admitted in {} until the IDs of trimmed entries are copied or compared.",
            format_lanes(&lane_ids)
        )?;
    }
    let names = BTreeSet::from_iter(lanes.flat_map(|lane| &lane.absent_members));
    for name in names.into_iter().take(ITEM_COUNT_MAX) {
        writeln!(
            output,
            "  A comparison, as after an upgrade, waits for {name}. Start it, or if its disk is \
             lost, run `lanecast node replace {name}`, which states what that risks."
        )?;
    }
    Ok(())
}

fn write_merge(output: &mut impl Write, merge: &MergeReport) -> io::Result<()> {
    let MergeReport { head_position, lag_ms, .. } = merge;
    let lanes = format_lanes(&merge.blocking_lanes);
    let state = if merge.is_stalled { "STALLED at" } else { "at" };
    writeln!(
        output,
        "The order is {state} position={head_position}, {lag_ms} ms behind the round clock. \
         It waits for {lanes}:"
    )?;
    let mut nodes = Vec::from_iter(&merge.blocking_nodes);
    let omitted_count = truncate_items(&mut nodes);
    for BlockingNode { name, address, cause, lanes } in nodes {
        let cause = match cause {
            Cause::Unreachable => "does not answer, and is a member of",
            Cause::NotVoting => "does not vote in",
            Cause::DiskStalled => "has a full or stalled disk, and is a member of",
            Cause::BehindLeader => "is far behind the leader of",
            Cause::Leader => "leads",
            Cause::NoLeader => "answers here, but cannot elect a leader with its peers in",
        };
        let (address, lanes) = (escape_message(address), format_lanes(lanes));
        writeln!(output, "  {name} ({address}) {cause} {lanes}")?;
    }
    if omitted_count > 0 {
        writeln!(output, "  and {omitted_count} more nodes; --json lists all.")?;
    }
    Ok(())
}

fn format_lanes(lanes: &[LaneId]) -> String {
    let numbers = lanes.iter().take(LISTED_LANE_COUNT_MAX).map(LaneId::to_string);
    let numbers = Vec::from_iter(numbers).join(", ");
    match lanes.len() {
        1 => format!("lane {numbers}"),
        count if count <= LISTED_LANE_COUNT_MAX => format!("lanes {numbers}"),
        count => format!("lanes {numbers} and {} more", count - LISTED_LANE_COUNT_MAX),
    }
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}
