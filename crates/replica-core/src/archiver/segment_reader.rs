//! Reads segments and their blocks back for the reporters of this replica's region, one segment at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lanecast_archive::{ArchiveRequest, ObjectHash};
use lanecast_protocol::{NodeId, Timestamp};

use super::ArchiveLink;

/// The jobs of a reporter that has sent no request for this long are dropped.
const JOB_LEASE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct SegmentReader {
    /// For each reporter: the end of its lease, and its segments.
    jobs: BTreeMap<NodeId, (Timestamp, Vec<u64>)>,
    /// The hash of each requested segment that was read, or `None` if that has failed.
    outcomes: BTreeMap<u64, Option<ObjectHash>>,
    is_request_pending: bool,
    /// The reporters for which a job has finished since the last reply.
    pub due_replies: BTreeSet<NodeId>,
}

impl SegmentReader {
    pub fn replace_jobs(&mut self, now: Timestamp, reporter: NodeId, sequences: Vec<u64>) {
        self.jobs.insert(reporter, (now + JOB_LEASE, sequences));
    }

    pub fn list_outcomes(&self, reporter: NodeId) -> Vec<(u64, Option<ObjectHash>)> {
        let sequences = self.jobs.get(&reporter).into_iter().flat_map(|(_, sequences)| sequences);
        sequences.filter_map(|&sequence| Some((sequence, *self.outcomes.get(&sequence)?))).collect()
    }

    pub fn handle_outcome(&mut self, sequence: u64, hash: Option<ObjectHash>) {
        self.is_request_pending = false;
        self.outcomes.insert(sequence, hash);
        let waiting = self.jobs.iter().filter(|(_, (_, sequences))| sequences.contains(&sequence));
        self.due_replies.extend(waiting.map(|(&reporter, _)| reporter));
    }

    pub fn poll_jobs(&mut self, now: Timestamp, link: &mut ArchiveLink) {
        self.jobs.retain(|_, (lease_end, _)| now < *lease_end);
        let sequences = self.jobs.values().flat_map(|(_, sequences)| sequences).copied();
        self.outcomes.retain(|&known, _| sequences.clone().any(|sequence| sequence == known));
        let next = sequences.filter(|sequence| !self.outcomes.contains_key(sequence)).min();
        if let Some(sequence) = next.filter(|_| !self.is_request_pending) {
            self.is_request_pending = true;
            link.requests.push(ArchiveRequest::ReadBackSegment { sequence });
        }
    }
}
