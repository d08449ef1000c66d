//! The active cluster version of a process, and the links that it permits.
//!
//! A member of lane 0 raises it at the commit. The accepting end of each link reports it to the dialer,
//! so it spreads to every node that dials. It is not stored: a restarted node learns it from its first link.

use lanecast_protocol::{ClusterVersion, ClusterVersionStatus};
use tokio::sync::watch;

/// All views of a process share it. Its version never decreases.
#[derive(Clone)]
pub(crate) struct VersionGate(watch::Sender<ClusterVersion>);

impl VersionGate {
    pub fn new(initial_version: ClusterVersion) -> VersionGate {
        VersionGate(watch::Sender::new(initial_version))
    }

    pub fn get_status(&self) -> ClusterVersionStatus {
        ClusterVersionStatus { active: *self.0.borrow(), highest: ClusterVersion::HIGHEST }
    }

    /// Requires that lane 0 has committed `version`.
    pub fn raise_version(&self, version: ClusterVersion) {
        let is_raised = self
            .0
            .send_if_modified(|active| std::mem::replace(active, version.max(*active)) < version);
        if is_raised {
            match version.check_support("this node", ClusterVersion::HIGHEST) {
                Ok(()) => tracing::info!(cluster_version = %version, "activated a cluster version"),
                Err(cause) => tracing::error!(cause, "this node is outdated, and closes its links"),
            }
        }
    }

    /// Checks that both ends of a connection with `wire_version` read the active version's formats.
    pub fn check_wire_version(&self, wire_version: u16) -> Result<(), String> {
        let ClusterVersionStatus { active, highest } = self.get_status();
        // The wire version is the highest of one of the ends.
        let subject = if active > highest { "the refusing node" } else { "the refused node" };
        active.check_support(subject, ClusterVersion(wire_version))
    }

    /// Waits until the active version exceeds `known`, and returns it.
    pub async fn wait_for_version_above(&self, known: ClusterVersion) -> ClusterVersion {
        let mut receiver = self.0.subscribe();
        *receiver.wait_for(|&active| active > known).await.expect("the gate holds a sender")
    }
}
