//! The statuses of a node's roles at one time, and the health that follows from them.

use std::time::Duration;

use lanecast_protocol::{
    DurationHistogram, ProcessStatus, Role, RoleStatus, StageTimes, check_readiness,
};
use lanecast_storage::IdIndexStatistics;

#[derive(Default)]
pub struct NodeSample {
    /// Empty while the node recovers its data. `None` stands for a role that did not answer.
    pub roles: Vec<(Role, Option<(RoleStatus, ProcessStatus)>)>,
    pub round_duration: Duration,
    pub sync_durations: DurationHistogram,
    pub stage_times: Vec<(Role, StageTimes)>,
    pub id_index: IdIndexStatistics,
}

impl NodeSample {
    pub fn list_liveness_failures(&self) -> Vec<String> {
        let silent_roles = self.roles.iter().filter(|(_, answer)| answer.is_none());
        silent_roles.map(|(role, _)| format!("{role}: the event loop does not answer")).collect()
    }

    pub fn list_readiness_failures(&self) -> Vec<String> {
        if self.roles.is_empty() {
            return vec!["the node is recovering its data".to_owned()];
        }
        let failures = self.roles.iter().filter_map(|(role, answer)| {
            let (status, process) = answer.as_ref()?;
            let reason = check_readiness(status, process, self.round_duration).err()?;
            Some(format!("{role}: {reason}"))
        });
        failures.chain(self.list_liveness_failures()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_failures(roles: Vec<(Role, Option<(RoleStatus, ProcessStatus)>)>) -> (usize, usize) {
        let sample = NodeSample { roles, ..NodeSample::default() };
        (sample.list_liveness_failures().len(), sample.list_readiness_failures().len())
    }

    #[test]
    fn recovering_node_is_live_but_not_ready() {
        assert_eq!(count_failures(Vec::new()), (0, 1));
    }

    #[test]
    fn node_with_a_blocked_event_loop_is_neither_live_nor_ready() {
        assert_eq!(count_failures(vec![(Role::Replica, None)]), (1, 1));
    }
}
