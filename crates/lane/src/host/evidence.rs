//! Runs this node's disk check, and answers those of its peers.

use lanecast_protocol::{Evidence, Incarnation, MemberId, Standing, Timestamp, WalRecord};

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
        disk_check.poll(now, &mut effects.outbox);
        let origin = disk_check.get_conclusion(now)?;
        if origin == DiskOrigin::Lost {
            self.shared.stamp.incarnation = Incarnation(self.shared.draw_nonce());
        }
        let incarnation = self.shared.stamp.incarnation;
        tracing::info!(?origin, %incarnation, "disk check finished");
        for lane in &mut self.lanes {
            let evidence = disk_check.get_lane_evidence(lane.get_member().get_lane());
            lane.start_voting(&self.shared.config, now, incarnation, evidence);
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
            if check.is_disk_lost() { Standing::NonVoter } else { Standing::UncheckedVoter }
        })
    }

    pub(super) fn build_evidence(&self, subject: MemberId) -> Evidence {
        let standing = self.get_disk_standing();
        let member_terms = self.iter_members().map(|member| member.build_evidence(standing));
        Evidence {
            record_count: self.witness.get_record_count(subject.node, subject.incarnation),
            frontiers: Vec::new(),
            member_terms: member_terms.collect(),
        }
    }
}
