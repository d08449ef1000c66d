//! Runs this node's disk check, and answers those of its peers.

use lanecast_protocol::{
    Incarnation, MemberId, MemberProbeReply, RecoveryProbeReply, Timestamp, VoterStatus, WalRecord,
};

use super::LaneHost;
use crate::disk_check::DiskOrigin;
use crate::effects::Effects;

impl LaneHost {
    /// Starts voting once the disk check has a conclusion. Returns the node's identity if it changed.
    pub(super) fn poll_disk_check(
        &mut self,
        now: Timestamp,
        effects: &mut Effects,
    ) -> Option<WalRecord> {
        let Some(disk_check) = &mut self.disk_check else {
            self.lanes.iter_mut().for_each(|lane| lane.expire_longest_log(now));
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
        }
        self.disk_check = None;
        self.join_lanes(now);
        let directory_fingerprint = self.directory_fingerprint;
        (origin != DiskOrigin::Same)
            .then_some(WalRecord::Identity { incarnation, directory_fingerprint })
    }

    /// Returns the voter status of each member that is a voter according to its log.
    pub fn get_disk_voter_status(&self) -> VoterStatus {
        self.disk_check.as_ref().map_or(VoterStatus::CheckedVoter, |check| {
            if check.is_disk_unreliable() {
                VoterStatus::NonVoter
            } else {
                VoterStatus::UncheckedVoter
            }
        })
    }

    pub(super) fn build_probe_reply(&self, subject: MemberId) -> RecoveryProbeReply {
        let record_count = self.record_counts.get_record_count(subject.node, subject.incarnation);
        let mut probe_reply = RecoveryProbeReply { record_count, ..RecoveryProbeReply::default() };
        for member in self.iter_members() {
            let (lane, term) = (member.get_lane(), member.get_term());
            let status = member.build_membership_status(self.get_disk_voter_status());
            let (voter_status, voter_nodes) = (status.voter_status, status.voter_nodes);
            probe_reply.frontiers.push((lane, status.commit));
            probe_reply.member_terms.push(MemberProbeReply {
                lane,
                term,
                last: member.get_log().get_last().to_log_end(),
                voter_status,
                voter_nodes,
            });
        }
        probe_reply
    }
}
