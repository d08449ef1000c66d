//! One query of the archive's checkpoints. It waits until the lanes have confirmed the archive's head, since an
//! earlier head may hide the checkpoint that has the answer.

use lanecast_archive::{ArchiveError, CheckpointAnswer, CheckpointData, CheckpointQuery};
use lanecast_protocol::ClusterConfig;

use super::ArchiveLink;

/// `Ok(None)` if the checkpoints have nothing for the query. An error is why they cannot be read now.
pub(crate) type CheckpointOutcome = Result<Option<CheckpointData>, String>;

pub(crate) struct CheckpointReader {
    query: CheckpointQuery,
    /// That of the first head that was known since the query's start.
    head_sequence: Option<u64>,
    request_id: Option<u64>,
    outcome: Option<CheckpointOutcome>,
}

impl CheckpointReader {
    pub fn new(query: CheckpointQuery) -> CheckpointReader {
        CheckpointReader { query, head_sequence: None, request_id: None, outcome: None }
    }

    pub fn has_request(&self, request_id: u64) -> bool {
        self.request_id == Some(request_id)
    }

    pub fn handle_reply(&mut self, result: Result<CheckpointAnswer, ArchiveError>) {
        if let Some(error) = result.iter().flat_map(|answer| &answer.damage).next() {
            tracing::error!(%error, "skipped a damaged object of a checkpoint");
        }
        self.outcome = Some(result.map(|answer| answer.data).map_err(|error| error.to_string()));
    }

    /// Returns the outcome once, after which the reader must be dropped. `link` is absent without an archive.
    pub fn poll_outcome(
        &mut self,
        link: Option<&mut ArchiveLink>,
        config: &ClusterConfig,
        state_machine: &str,
    ) -> Option<CheckpointOutcome> {
        let Some(link) = link else { return Some(Ok(None)) };
        if self.request_id.is_some() {
            return self.outcome.take();
        }
        let head = match &link.head {
            None if link.is_head_readable => return Some(Ok(None)),
            None => None,
            // Only a restore can have discarded an order.
            Some(head) if link.is_head_unverifiable && config.restores.is_empty() => Some(head),
            Some(_) if link.is_head_unverifiable => match &link.verified_head {
                None => return Some(Ok(None)),
                verified => verified.as_ref(),
            },
            Some(head) => {
                let sequence = head.sequence.min(*self.head_sequence.get_or_insert(head.sequence));
                link.verified_head.as_ref().filter(|verified| verified.sequence >= sequence)
            }
        };
        let Some(head) = head.cloned() else {
            link.is_verification_needed = true;
            return link.failure.clone().or(link.verification_failure.clone()).map(Err);
        };
        self.request_id = Some(link.request_checkpoints(head, state_machine, self.query.clone()));
        None
    }
}
