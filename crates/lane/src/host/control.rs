//! Answers the operator's requests to read the control state, and to change it by compare-and-swap.

use lanecast_protocol::{ClusterVersion, ControlRecord, ErrorKind, LaneId, Response, Timestamp};

use super::LaneHost;

impl LaneHost {
    /// Returns the committed version, if this node hosts lane 0.
    pub(super) fn get_cluster_version(&self) -> Option<ClusterVersion> {
        let member = self.lanes[self.find_lane_index(LaneId::CONTROL)?].get_member();
        Some(member.get_log().get_totals().control.get_cluster_version())
    }

    /// Returns the committed state. A leader also admits `proposal`, if it has the next revision.
    pub(super) fn handle_control_request(
        &mut self,
        now: Timestamp,
        proposal: Option<ControlRecord>,
    ) -> Response {
        let Some(lane_index) = self.find_lane_index(LaneId::CONTROL) else {
            let message = format!("this node is no member of lane={}", LaneId::CONTROL);
            return Response::Error { kind: ErrorKind::Unavailable, message };
        };
        let lane = &mut self.lanes[lane_index];
        let state = lane.get_member().get_log().get_totals().control.clone();
        if let Some(record) = proposal.filter(|record| record.revision == state.get_revision() + 1)
        {
            if let Err(message) = state.check_change(&record.change) {
                return Response::Error { kind: ErrorKind::Invalid, message };
            }
            self.context.update_commit_time(now);
            let member = lane.get_member();
            let log = member.get_log();
            let mut uncommitted = log.iter_after(log.get_commit_index());
            let is_admissible = self.context.wall_clock.has_time()
                && member.has_enough_voters()
                && uncommitted.all(|entry| entry.decode_control_record().is_none());
            drop(uncommitted);
            if is_admissible && let Some(admission) = lane.get_admission() {
                admission.admit_control_record(&record, &self.context.hasher);
            }
        }
        Response::Control(state)
    }
}
