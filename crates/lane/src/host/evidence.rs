//! Runs this node's disk check, and answers those of its peers.

use lanecast_protocol::{
    Evidence, Incarnation, MemberEvidence, MemberId, Standing, Timestamp, WalRecord,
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
        let disk_check = self.disk_check.as_mut()?;
        let members = self.lanes.iter().map(|lane| lane.get_member());
        let members: Vec<_> = members.filter(|member| !member.is_retired()).collect();
        let origin = disk_check.poll(now, &members, &mut effects.outbox)?;
        if disk_check.is_disk_unreliable() {
            self.shared.stamp.incarnation = Incarnation(self.shared.draw_nonce());
        }
        let incarnation = self.shared.stamp.incarnation;
        tracing::info!(?origin, %incarnation, "disk check finished");
        for lane in &mut self.lanes {
            let frontier = disk_check.get_frontier(lane.get_member().get_lane());
            lane.start_voting(now, incarnation, frontier);
        }
        self.disk_check = None;
        self.join_lanes(now);
        let directory_fingerprint = self.directory_fingerprint;
        (origin != DiskOrigin::Same)
            .then_some(WalRecord::Identity { incarnation, directory_fingerprint })
    }

    /// Returns the standing of each member that is a voter according to its log.
    pub fn get_disk_standing(&self) -> Standing {
        self.disk_check.as_ref().map_or(Standing::CheckedVoter, |check| {
            if check.is_disk_unreliable() { Standing::NonVoter } else { Standing::UncheckedVoter }
        })
    }

    pub(super) fn build_evidence(&self, subject: MemberId) -> Evidence {
        let record_count = self.witness.get_record_count(subject.node, subject.incarnation);
        let mut evidence = Evidence { record_count, ..Evidence::default() };
        for member in self.iter_members() {
            let (lane, term) = (member.get_lane(), member.get_term());
            let status = member.build_membership_status(self.get_disk_standing());
            let (standing, voter_nodes) = (status.standing, status.voter_nodes);
            evidence.frontiers.push((lane, status.commit));
            evidence.member_terms.push(MemberEvidence { lane, term, standing, voter_nodes });
        }
        evidence
    }
}
