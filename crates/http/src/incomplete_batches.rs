//! The final outcomes within recent batches that one request could not complete.
//!
//! Duplicates count against a client's rate. A repetition that sent them again would reach its
//! deadline at the same transaction as the first request.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use lanecast_client::Outcome;
use lanecast_postings::Posting;
use lanecast_protocol::{Refusal, SubmitStatus};

/// It runs from the end of the latest request for a batch.
const ENTRY_LIFETIME: Duration = Duration::from_secs(60);
const ENTRY_COUNT_MAX: usize = 256;
/// The limit for all entries of one certificate: about 1 MB.
const TRANSACTION_COUNT_MAX: usize = 40_000;

/// Identifies a batch by its IDs and payloads.
pub(crate) fn compute_digest(postings: &[Posting]) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new();
    for bytes in postings.iter().flat_map(|posting| [&posting.id, &posting.payload]) {
        hasher.update(&bytes.len().to_le_bytes()).update(bytes);
    }
    hasher.finalize()
}

/// Returns the outcome of repeating a transaction that has had `outcome`, if that determines it.
fn derive_repeated_outcome(outcome: Outcome) -> Option<Outcome> {
    match outcome.status {
        SubmitStatus::Ordered(position) | SubmitStatus::Duplicate(position) => {
            outcome.result.map(|_| Outcome { status: SubmitStatus::Duplicate(position), ..outcome })
        }
        SubmitStatus::Conflict(_) | SubmitStatus::Refused(Refusal::TooOld) => Some(outcome),
        SubmitStatus::Refused(_) | SubmitStatus::Unknown => None,
    }
}

/// The outcomes of a batch that need no call, by index.
#[derive(Clone, Default)]
pub(crate) struct KnownOutcomes(Vec<Option<Outcome>>);

impl KnownOutcomes {
    pub fn has_outcome(&self, index: usize) -> bool {
        self.0.get(index).is_some_and(Option::is_some)
    }
}

#[derive(Default)]
pub(crate) struct IncompleteBatches {
    /// Each with its expiry time.
    entries: HashMap<blake3::Hash, (KnownOutcomes, Instant)>,
}

impl IncompleteBatches {
    pub fn find_outcomes(&mut self, now: Instant, digest: &blake3::Hash) -> KnownOutcomes {
        self.entries.retain(|_, (_, expiry)| now < *expiry);
        self.entries.get(digest).map(|(known, _)| known.clone()).unwrap_or_default()
    }

    /// Copies `known` into the `outcomes` of a finished request, and keeps them if the batch is
    /// still incomplete.
    ///
    /// Nothing is copied unless a call of this request has a final outcome: a node that the cluster
    /// does not answer may have missed a restore.
    pub fn merge_outcomes(
        &mut self,
        now: Instant,
        digest: blake3::Hash,
        mut known: KnownOutcomes,
        outcomes: &mut [Outcome],
    ) {
        if outcomes.iter().any(|&outcome| derive_repeated_outcome(outcome).is_some()) {
            for (outcome, known_outcome) in outcomes.iter_mut().zip(&known.0) {
                *outcome = known_outcome.unwrap_or(*outcome);
            }
            known.0 = outcomes.iter().copied().map(derive_repeated_outcome).collect();
        }
        self.entries.remove(&digest);
        // An eviction could make concurrent batches displace each other without end.
        if known.0.contains(&None)
            && self.entries.len() < ENTRY_COUNT_MAX
            && self.count_transactions() + known.0.len() <= TRANSACTION_COUNT_MAX
        {
            self.entries.insert(digest, (known, now + ENTRY_LIFETIME));
        }
    }

    fn count_transactions(&self) -> usize {
        self.entries.values().map(|(known, _)| known.0.len()).sum()
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{Position, ResultCode};

    use super::*;

    const BUSY: Outcome = Outcome { status: SubmitStatus::Refused(Refusal::Busy), result: None };
    const ORDERED: Outcome =
        Outcome { status: SubmitStatus::Ordered(Position(7)), result: Some(ResultCode::SUCCESS) };
    const DUPLICATE: Outcome = Outcome { status: SubmitStatus::Duplicate(Position(7)), ..ORDERED };

    #[test]
    fn known_outcomes_are_reported_only_beside_an_answer_of_the_cluster() {
        let (mut batches, now, digest) =
            (IncompleteBatches::default(), Instant::now(), blake3::hash(b"a"));
        let without_result = Outcome { result: None, ..ORDERED };
        for (mut outcomes, expected) in [
            ([ORDERED, without_result], [ORDERED, without_result]),
            ([BUSY, BUSY], [BUSY, BUSY]),
            ([BUSY, DUPLICATE], [DUPLICATE, DUPLICATE]),
        ] {
            let known = batches.find_outcomes(now, &digest);
            assert!(!known.has_outcome(1));
            batches.merge_outcomes(now, digest, known, &mut outcomes);
            assert_eq!(outcomes, expected);
        }
        assert_eq!(batches.count_transactions(), 0);
    }

    #[test]
    fn entries_are_limited_and_expire() {
        let (mut batches, now) = (IncompleteBatches::default(), Instant::now());
        for index in 0..5 {
            let outcomes = &mut [ORDERED, BUSY].repeat(5000);
            batches.merge_outcomes(now, blake3::hash(&[index]), KnownOutcomes::default(), outcomes);
        }
        assert_eq!(batches.count_transactions(), TRANSACTION_COUNT_MAX);
        assert!(batches.find_outcomes(now, &blake3::hash(&[0])).has_outcome(0));
        assert!(!batches.find_outcomes(now + ENTRY_LIFETIME, &blake3::hash(&[0])).has_outcome(0));
    }

    #[test]
    fn digest_depends_on_payloads_and_on_the_end_of_each_id() {
        let digests = [("a", "bc"), ("a", "bd"), ("ab", "c")].map(|(id, payload)| {
            compute_digest(&[Posting { id: id.into(), payload: payload.into() }])
        });
        assert!(!digests[1..].contains(&digests[0]));
    }
}
