//! Answers the operator's requests to read the control state, and to change it by compare-and-swap.

use lanecast_protocol::{
    ClusterVersion, ControlRecord, ErrorKind, LaneId, Outbox, Response, Timestamp,
};

use super::LaneHost;
use super::forwards::HOLD_TIMEOUT;

impl LaneHost {
    /// Returns the committed version, if this node hosts lane 0.
    pub(super) fn get_cluster_version(&self) -> Option<ClusterVersion> {
        let member = self.lanes[self.find_lane_index(LaneId::CONTROL)?].get_member();
        Some(member.get_log().get_totals().control.get_cluster_version())
    }

    /// Returns the committed state. A leader also holds `proposal` for admission, if it has the next revision.
    pub(super) fn handle_control_request(
        &mut self,
        now: Timestamp,
        proposal: Option<ControlRecord>,
        outbox: &mut Outbox,
    ) -> Response {
        let Some(lane_index) = self.find_lane_index(LaneId::CONTROL) else {
            let message = format!("this node is no member of lane={}", LaneId::CONTROL);
            return Response::Error { kind: ErrorKind::Unavailable, message };
        };
        let lane = &self.lanes[lane_index];
        let state = lane.get_member().get_log().get_totals().control.clone();
        if let Some(record) = proposal.filter(|record| record.revision == state.get_revision() + 1)
        {
            if let Err(message) = state.check_change(&record.change) {
                return Response::Error { kind: ErrorKind::Invalid, message };
            }
            if self.held_proposal.is_none() && lane.get_member().is_leader() {
                self.context.wall_clock.send_confirmation_probes(now, outbox);
                self.held_proposal = Some((now, record));
            }
        }
        Response::Control(state)
    }

    /// Admits the held proposal once a peer has confirmed the time, unless another record has taken its revision.
    pub(super) fn release_proposal(&mut self, now: Timestamp) {
        let Some(&(arrived_at, _)) = self.held_proposal.as_ref() else { return };
        self.context.update_commit_time(now);
        let is_confirmed = self.context.confirm_commit_time(now, arrived_at);
        let has_ended = is_confirmed || now >= arrived_at + HOLD_TIMEOUT;
        let Some((_, record)) = self.held_proposal.take_if(|_| has_ended) else { return };
        let lane_index = self.find_lane_index(LaneId::CONTROL).expect("no lane is removed");
        let lane = &mut self.lanes[lane_index];
        let (member, log) = (lane.get_member(), lane.get_member().get_log());
        let is_admissible = is_confirmed
            && member.has_enough_voters()
            && record.revision == log.get_totals().control.get_revision() + 1
            && (log.iter_after(log.get_commit_index()))
                .all(|entry| entry.decode_control_record().is_none());
        if is_admissible && let Some(admission) = lane.get_admission() {
            admission.admit_control_record(&record, &self.context.hasher);
        }
    }
}
