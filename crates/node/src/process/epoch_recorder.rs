//! Records in a lane node's data directory which epochs its order has passed through.
//!
//! A forced recovery changes the order within a generation. A later restore of the directory needs to
//! know on which side of that change it is. Without the record, it assumes the earlier side.

use std::time::Duration;

use lanecast_protocol::{Role, RoleStatus};
use lanecast_storage::GenerationFile;
use lanecast_transport::{NodeWatch, RoleProbe};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// Stores the restores of each cluster file with which the node votes in a lane that has a leader. A
/// copy that is started without a restore therefore stays unchanged.
pub async fn record_epochs(
    mut view: NodeWatch,
    probes: Vec<(Role, RoleProbe)>,
    file: GenerationFile,
) {
    let Some((_, probe)) = probes.iter().find(|(role, _)| *role == Role::Lane) else { return };
    let mut stored = file.load_epochs().unwrap_or_default();
    loop {
        let config = match view.wait_for(|view| view.config.restores != stored).await {
            Ok(view) => view.config.clone(),
            Err(_) => return,
        };
        let Some((RoleStatus::Lane(members), _)) = probe.fetch_status().await else { return };
        if !members.iter().any(|member| member.is_voter && member.leader.is_some()) {
            tokio::time::sleep(POLL_INTERVAL).await;
        } else if let Err(error) = file.store_epochs(&config.restores) {
            tracing::warn!(%error, "cannot record the epoch");
            tokio::time::sleep(RETRY_INTERVAL).await;
        } else {
            stored.clone_from(&config.restores);
        }
    }
}
