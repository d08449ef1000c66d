//! `lanecast node drain` and `undrain`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, bail};
use lanecast_protocol::NodeConfig;

use super::probe::{Prober, find_outdated_revision, wait_until_unblocked};
use super::{OperatorFlags, commit_and_report, find_node};
use crate::commands::client_flags::parse_timeout;

#[derive(clap::Args)]
#[command(after_help = "Exits with 1 if the node still leads a lane at the timeout; running the \
    command again is safe.")]
pub struct Arguments {
    /// The node's name.
    name: String,
    /// Wait for this many seconds.
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_timeout)]
    timeout: Duration,
    /// Only edit the cluster file.
    #[arg(long, conflicts_with = "timeout")]
    no_wait: bool,
    #[command(flatten)]
    flags: OperatorFlags,
}

pub fn set_draining(flags: &OperatorFlags, name: &str, is_draining: bool) -> Result<NodeConfig> {
    let mut editor = flags.open_current_editor()?;
    let node = find_node(&mut editor.config, name)?;
    node.draining = is_draining;
    let node = node.clone();
    if is_draining
        && let Some((lane, _)) =
            editor.config.iter_lanes().find(|(_, lane)| lane.members == [node.id])
    {
        bail!("{name} is the only member of lane {lane}, so no other node can lead it");
    }
    commit_and_report(&mut editor)?;
    Ok(node)
}

pub fn drain_node(Arguments { name, timeout, no_wait, flags }: Arguments) -> Result<ExitCode> {
    let nodes = [set_draining(&flags, &name, true)?];
    if no_wait {
        return Ok(ExitCode::SUCCESS);
    }
    let prober = Prober::open(&flags)?;
    let exit_code = wait_until_unblocked(timeout, || {
        let mut blockers =
            prober.list_blockers(&nodes, |report| find_outdated_revision(report, &prober.config));
        match prober.fetch_members(&nodes).remove(0) {
            // Until the successor leads, the leadership transfer may still need this node's vote.
            Ok(members) => blockers.extend(
                (members
                    .iter()
                    .filter(|member| member.leader.is_none_or(|leader| leader == nodes[0].id)))
                .map(|member| format!("{name}: no other node leads lane {}", member.lane)),
            ),
            Err(cause) => blockers.push(cause),
        }
        blockers.dedup();
        blockers
    });
    if exit_code == ExitCode::SUCCESS {
        println!("{name} is drained: it leads no lane.");
    }
    Ok(exit_code)
}
