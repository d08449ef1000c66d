//! Compares a stream's own order with what its peers state.
//!
//! One peer may be wrong, so a contradiction stops nothing by itself. The stream is the wrong one if
//! a contradiction lasts for [`CONTRADICTION_TIMEOUT`] and nothing refutes it.

use std::collections::BTreeSet;
use std::time::Duration;

use lanecast_protocol::{OrderPoint, Timestamp};

use super::lane_buffer::EntryConflict;

const CONTRADICTION_TIMEOUT: Duration = Duration::from_secs(3);
/// The most summaries that wait for the merge to reach their round.
const SUMMARY_END_COUNT_MAX: usize = 16;

#[derive(Default)]
pub(super) struct AgreementCheck {
    summary_ends: BTreeSet<OrderPoint>,
    /// Whether the summaries that were compared since the last poll agreed, if there were any.
    is_agreed: Option<bool>,
    /// When the first summary that disagreed was compared, unless a later one agreed.
    disagreed_at: Option<Timestamp>,
    /// The lane and the index that a peer has another committed entry for, and since when.
    conflict: Option<(EntryConflict, Timestamp)>,
}

impl AgreementCheck {
    pub fn record_summary(&mut self, summary_end: OrderPoint) {
        self.summary_ends.insert(summary_end);
        if self.summary_ends.len() > SUMMARY_END_COUNT_MAX {
            self.summary_ends.pop_first();
        }
    }

    /// Compares the end of the merge with the summaries of its round, which count headers instead of batches.
    pub fn compare_merge(&mut self, merge_end: OrderPoint) {
        for end in self.summary_ends.extract_if(.., |end| end.round <= merge_end.round) {
            if end.round == merge_end.round {
                self.is_agreed = self.is_agreed.max(Some(end == merge_end));
            }
        }
    }

    /// Returns the reason why the stream must not be used. `conflict` is one that the lane has not
    /// refuted by committing a further entry.
    pub fn poll_agreement(
        &mut self,
        now: Timestamp,
        conflict: Option<EntryConflict>,
    ) -> Result<(), String> {
        match self.is_agreed.take() {
            Some(true) => self.disagreed_at = None,
            Some(false) if now >= *self.disagreed_at.get_or_insert(now) + CONTRADICTION_TIMEOUT => {
                return Err("its merge disagrees with the summaries".to_owned());
            }
            Some(false) | None => {}
        }
        let known = self.conflict.filter(|known| Some(known.0) == conflict);
        self.conflict = known.or(conflict.map(|conflict| (conflict, now)));
        match self.conflict {
            Some(((lane, index), since)) if now >= since + CONTRADICTION_TIMEOUT => {
                Err(format!("a peer has committed another entry at index={index} of lane={lane}"))
            }
            _ => Ok(()),
        }
    }
}
