//! SIGTERM: the node drains itself before it exits, so that a planned restart needs no failover.
//!
//! This only saves time. Nothing is flushed, and a node may still be killed at any point.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use lanecast_protocol::{NodeId, Role, RoleStatus};
use lanecast_transport::RoleProbe;
use tokio::signal::unix::{SignalKind, signal};

/// A lane without a healthy successor is left to a failover after this time.
const LEADERSHIP_TRANSFER_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The node votes and answers for this long after its last leadership transfer, while the successors make
/// their first commits and clients move to other gateways.
const EXIT_DELAY: Duration = Duration::from_millis(400);

static IS_TERMINATING: AtomicBool = AtomicBool::new(false);

/// Returns whether this process has received SIGTERM since it began to run a node.
pub fn is_terminating() -> bool {
    IS_TERMINATING.load(Ordering::SeqCst)
}

/// A node's ID and the probes of its roles. It is set before any role starts.
pub type StartedRoles = Arc<OnceLock<(NodeId, Vec<(Role, RoleProbe)>)>>;

/// Installs the handler, and returns the body of a thread, which returns once the process has
/// received SIGTERM and may exit.
pub fn handle_termination(roles: StartedRoles) -> io::Result<impl FnOnce()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut signals = runtime.block_on(async { signal(SignalKind::terminate()) })?;
    Ok(move || {
        runtime.block_on(signals.recv());
        IS_TERMINATING.store(true, Ordering::SeqCst);
        tracing::info!("stopping after SIGTERM");
        match roles.get() {
            Some((node, probes)) => runtime.block_on(drain_roles(*node, probes)),
            // The main thread is still in the recovery, which may take long.
            None => std::process::exit(0),
        }
    })
}

async fn drain_roles(node: NodeId, probes: &[(Role, RoleProbe)]) {
    let leadership_transfer = async {
        for (_, probe) in probes {
            probe.begin_stop().await;
        }
        for (_, probe) in probes {
            while let Some((RoleStatus::Lane(members), _)) = probe.fetch_status().await
                && members.iter().any(|member| member.leader == Some(node))
            {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    };
    match tokio::time::timeout(LEADERSHIP_TRANSFER_TIMEOUT, leadership_transfer).await {
        Ok(()) => tokio::time::sleep(EXIT_DELAY).await,
        Err(_) => tracing::warn!(
            ?LEADERSHIP_TRANSFER_TIMEOUT,
            "stopping before all lanes are handed over"
        ),
    }
}
