//! Binds a data directory to the primary state machine, so that an edited cluster file changes no result.
//!
//! Releases before 0.4.0 did not record which state machine was primary: every replica stored results and
//! snapshots under its own name. Their data is bound only to a name that the operator or the archive states.

use std::sync::Arc;

use lanecast_archive::{Archive, list_variables};
use lanecast_lane::LaneRecovery;
use lanecast_protocol::{ClusterConfig, Position, Term};
use lanecast_storage::GenerationFile;
use lanecast_storage::disk::SystemDisk;

use super::{NodeOptions, run_future};
use crate::NodeError;

/// The operator's statement of the `settings.state_machine` with which an earlier release ran.
const PREVIOUS_STATE_MACHINE_VARIABLE: &str = "LANECAST_PREVIOUS_STATE_MACHINE";

impl NodeOptions {
    /// Binds the data directory, which the caller has locked, to the primary state machine of `config`. Fails
    /// if its data belongs to another one, or to an unknown one.
    pub(super) fn bind_state_machine(
        &self,
        config: &ClusterConfig,
        lane_recovery: Option<&LaneRecovery>,
    ) -> Result<(), NodeError> {
        let file = GenerationFile::new(Arc::new(SystemDisk), &self.data_directory);
        let configured = &config.settings.state_machine;
        let check_name = |stored: String| match stored == *configured {
            true => Ok(()),
            false => Err(NodeError::OtherStateMachine { configured: configured.clone(), stored }),
        };
        if let Some(stored) = file.load_state_machine()? {
            return check_name(stored);
        }
        // An equal name proves nothing: a running node of 0.3.0 adopted an edited one.
        if let Some(adopted) = self.load_adopted_file() {
            check_name(adopted.settings.state_machine)?;
        }
        // A damaged file shows that an earlier start has passed this check.
        if !file.has_state_machine_file() && self.has_ordered_data(lane_recovery) {
            check_name(match std::env::var(PREVIOUS_STATE_MACHINE_VARIABLE) {
                Ok(name) => name,
                Err(_) => run_future(read_archived_name(config))?
                    .map_err(|cause| NodeError::UnknownStateMachine { cause })?,
            })?;
        }
        Ok(file.store_state_machine(configured)?)
    }

    /// Returns whether the directory has a lane's log or a replica's files, which need not include a snapshot.
    fn has_ordered_data(&self, lane_recovery: Option<&LaneRecovery>) -> bool {
        let mut members = lane_recovery.into_iter().flat_map(LaneRecovery::iter_members);
        members.any(|member| member.get_term() > Term::default())
            || self.data_directory.join("replica").exists()
    }
}

/// Returns the state machine of the archive's last results, which only a primary replica writes, or the
/// reason why the archive does not state it.
async fn read_archived_name(config: &ClusterConfig) -> Result<String, String> {
    let url = config.retention.get_archive_url().ok_or("the cluster has no archive")?;
    let read_head =
        async { Archive::open(url, list_variables())?.read_head(config.cluster_id, None).await };
    let head = read_head.await.map_err(|error| format!("the archive cannot be read: {error}"))?;
    // The fence of an empty archive has the name of the cluster file.
    let head = head.filter(|head| head.contents.end.order_point.position > Position(0));
    Ok(head.ok_or("the archive is empty")?.contents.state_machine.clone())
}
