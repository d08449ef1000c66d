//! `lanecast node confirm-disk`: lets a running node vote although it cannot prove that its disk is current.

use anyhow::{Context, Result, anyhow, ensure};
use lanecast_protocol::{MemberStatus, NodeId, Role, RoleStatus};

use super::OperatorFlags;
use super::probe::Prober;

#[derive(clap::Args)]
#[command(after_help = "If the disk was rolled back, as to a block-level snapshot, acknowledged \
    transactions can be lost and their positions assigned again. If in doubt, start the absent members, \
    or use `lanecast lane recover`. The statement is not stored, so it holds until the next reboot only.")]
pub struct Arguments {
    /// The node's name. It must be running, and wait for a proof of its disk.
    name: String,
    #[command(flatten)]
    flags: OperatorFlags,
}

pub fn confirm_disk(Arguments { name, flags }: Arguments) -> Result<()> {
    let prober = Prober::open(&flags)?;
    let node = (prober.config.find_node_by_name(&name))
        .with_context(|| format!("the cluster file has no node named {name:?}"))?;
    ensure!(node.roles.contains(&Role::Lane), "{name} is not a lane node");
    let is_waiting = |answer: Result<(NodeId, RoleStatus), String>| match answer {
        Ok((_, RoleStatus::Lane(members))) => {
            Ok(members.iter().any(MemberStatus::is_disk_unproven))
        }
        Ok(_) => Err(anyhow!("{name}: the status is not that of a lane node")),
        Err(error) => Err(anyhow!(error)),
    };
    let status = prober.fetch_statuses(std::slice::from_ref(node), &[Role::Lane]).remove(0);
    ensure!(
        is_waiting(status).context("nothing was changed")?,
        "nothing was changed: {name} waits for no proof of its disk. It has one, or its directory is \
         known to be old or a copy"
    );
    ensure!(!is_waiting(prober.confirm_disk(node))?, "{name} still waits; run this command again");
    println!(
        "Confirmed the disk of {name} for this start. Run `lanecast status` to see other waits."
    );
    Ok(())
}
