//! Records a lane node's start round, with which a later backup check compares the other directories.

use lanecast_protocol::{Role, RoleStatus};
use lanecast_storage::{GenerationFile, StartRecord};
use lanecast_transport::RoleProbe;

use super::epoch_recorder::{POLL_INTERVAL, RETRY_INTERVAL};

/// Stores the last round of the first log that has an entry of a running leader's term. That leader was elected
/// after the last stop of the whole cluster, so its log has closed each round that was complete then.
pub async fn record_start_round(probes: Vec<(Role, RoleProbe)>, file: GenerationFile) {
    let Some((_, probe)) = probes.iter().find(|(role, _)| *role == Role::Lane) else { return };
    while let Some((RoleStatus::Lane(mut members), _)) = probe.fetch_status().await {
        members
            .retain(|member| member.leader.is_some() && member.membership.last.term == member.term);
        let Some(round) = members.iter().map(|member| member.closed_round).min() else {
            tokio::time::sleep(POLL_INTERVAL).await;
            continue;
        };
        match file.store_start_record(&StartRecord { round, log_ends: None }) {
            Ok(()) => return,
            Err(error) => tracing::warn!(%error, "cannot record the start round"),
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
