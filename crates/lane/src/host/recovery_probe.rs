//! Runs this node's disk check, and answers those of its peers.

use lanecast_protocol::{
    Incarnation, MemberId, RecoveryProbeReply, Timestamp, VoterStatus, WalRecord,
};

use super::LaneHost;
use crate::disk_check::{DiskOrigin, DiskProof};
use crate::effects::Effects;

impl LaneHost {
    /// Starts voting once the disk check has a conclusion. Returns the node's identity if it changed.
    pub(super) fn poll_disk_check(
        &mut self,
        now: Timestamp,
        effects: &mut Effects,
    ) -> Option<WalRecord> {
        let Some(disk_check) = &mut self.disk_check else {
            self.update_disk_proof();
            return None;
        };
        let members = self.lanes.iter().map(|lane| lane.get_member());
        let members: Vec<_> = members.filter(|member| !member.is_retired()).collect();
        let origin = disk_check.poll(now, &members, &mut effects.outbox)?;
        if disk_check.is_disk_unreliable() {
            self.context.synced_records.incarnation = Incarnation(self.context.draw_nonce());
        }
        let incarnation = self.context.synced_records.incarnation;
        tracing::info!(?origin, %incarnation, "disk check finished");
        for lane in &mut self.lanes {
            lane.start_voting(now, incarnation, disk_check);
            // No peer was asked about this lane, which may have added the member again since.
            if lane.get_member().is_retired()
                && disk_check.get_voter_status() == VoterStatus::Unproven
            {
                lane.renew_identity(&mut self.context);
                self.proven_record_count_min = self.context.record_count + 1;
            }
        }
        self.disk_check = None;
        self.join_lanes(now);
        self.update_disk_proof();
        let directory_fingerprint = self.directory_fingerprint;
        (origin != DiskOrigin::Same)
            .then_some(WalRecord::Identity { incarnation, directory_fingerprint })
    }

    fn update_disk_proof(&mut self) {
        self.has_disk_proof = self.has_disk_proof
            || (self.context.synced_records.record_count >= self.proven_record_count_min
                && self.lanes.iter().all(|lane| lane.has_reached_peer_bound()));
    }

    /// Returns the proof to store before the effects of the last step are executed.
    pub fn build_disk_proof(&self) -> Option<DiskProof> {
        if let Some(disk_check) = &self.disk_check {
            return disk_check.get_proof();
        }
        self.has_disk_proof.then_some(DiskProof {
            incarnation: self.context.synced_records.incarnation,
            record_count_min: self.context.synced_records.record_count,
            record_count_max: self.context.record_count,
        })
    }

    /// Takes the operator's statement that the disk was not rolled back before this start.
    pub(super) fn confirm_disk(&mut self) {
        tracing::warn!("the operator has confirmed that the disk was not rolled back");
        self.disk_check.iter_mut().for_each(|check| check.confirm_disk());
        self.lanes.iter_mut().for_each(|lane| lane.confirm_disk());
    }

    /// Returns the voter status of each member that is a voter according to its log.
    pub fn get_disk_voter_status(&self) -> VoterStatus {
        self.disk_check.as_ref().map_or(VoterStatus::CheckedVoter, |check| check.get_voter_status())
    }

    pub(super) fn build_probe_reply(&self, subject: MemberId) -> RecoveryProbeReply {
        let record_count = self.record_counts.get_record_count(subject.node, subject.incarnation);
        let mut probe_reply = RecoveryProbeReply { record_count, ..RecoveryProbeReply::default() };
        for member in self.iter_members() {
            let disk_status = self.get_disk_voter_status();
            let commit = member.build_membership_status(disk_status).commit;
            probe_reply.frontiers.push((member.get_lane(), commit));
            probe_reply.member_terms.push(member.build_probe_reply(disk_status));
        }
        // This node joins a lane only after its own check, which may wait for the node that asks.
        let joining_members = self.unhosted_lanes.iter().map(|(member, _)| member);
        for member in joining_members.filter(|member| member.is_listed()) {
            probe_reply.member_terms.push(member.build_probe_reply(VoterStatus::NonVoter));
        }
        probe_reply
    }
}
