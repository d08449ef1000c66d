//! The action `rolling_restart`: the procedure of `docs/deployment.md`, for one node at a time.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Result, ensure};
use lanecast_protocol::NodeConfig;

use crate::cluster::LocalCluster;
use crate::load::clock::{RunClock, RunTime};
use crate::report::{AffectedBanks, EventRecord};
use crate::workload::Action;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Stops `node`, starts it after `downtime`, and waits until it is ready. Sets `record` if the
/// node was stopped. Fails if it is not ready before `load_end`, because the rest would be untested.
pub async fn restart_node(
    cluster: &RefCell<LocalCluster>,
    node: &NodeConfig,
    clock: RunClock,
    downtime: RunTime,
    load_end: RunTime,
    record: &mut Option<EventRecord>,
) -> Result<()> {
    let (name, start) = (&node.name, clock.read_time());
    cluster.borrow_mut().terminate_node(name)?;
    while !cluster.borrow_mut().poll_termination(name)? && clock.read_time() < load_end {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    clock.sleep_until(clock.read_time() + downtime).await;
    cluster.borrow_mut().restart_node(name)?;
    *record = Some(EventRecord {
        action: Action::RollingRestart,
        subject: name.clone(),
        nodes: vec![name.clone()],
        banks: AffectedBanks::None,
        period: start..clock.read_time(),
    });
    let reader = cluster.borrow().get_status_reader().clone();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let readiness = reader.check_node_readiness(node).await;
        ensure!(
            clock.read_time() < load_end,
            "the phases ended during the restart of {name}, with readiness={readiness:?}"
        );
        if readiness.is_ok() {
            return Ok(());
        }
    }
}
