//! The final outcomes within recent batches that one request could not complete.
//!
//! Duplicates count against a client's rate. A repetition that sent them again would reach its
//! deadline at the same transaction as the first request.
//!
//! A repetition still sends one of them, its **witness**. The others are reported only if the cluster answers a
//! call and does not contradict the witness: a node that the cluster does not answer may have missed a restore.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use lanecast_client::Outcome;
use lanecast_postings::Posting;
use lanecast_protocol::{Refusal, SubmitStatus};

/// It runs from the end of the latest request that has confirmed or added an outcome.
const ENTRY_LIFETIME: Duration = Duration::from_secs(60);
const ENTRY_COUNT_MAX: usize = 256;
/// The limit for all entries of one certificate: about 1 MB.
const TRANSACTION_COUNT_MAX: usize = 40_000;
pub(crate) const UNKNOWN: Outcome = Outcome { status: SubmitStatus::Unknown, result: None };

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

/// Returns whether the client is told to repeat the transaction.
fn is_transient(outcome: Outcome) -> bool {
    match outcome.status {
        SubmitStatus::Refused(refusal) => refusal.is_transient(),
        _ => derive_repeated_outcome(outcome).is_none(),
    }
}

/// The final outcomes of a batch, by index.
#[derive(Clone, Default)]
pub(crate) struct KnownOutcomes {
    outcomes: Vec<Option<Outcome>>,
    /// The index of the first of `outcomes` with a position.
    witness_index: Option<usize>,
}

impl KnownOutcomes {
    fn new(outcomes: &[Outcome]) -> KnownOutcomes {
        let outcomes = Vec::from_iter(outcomes.iter().copied().map(derive_repeated_outcome));
        let has_position = |known: &Option<Outcome>| {
            known.is_some_and(|known| known.status.get_position().is_some())
        };
        let witness_index = outcomes.iter().position(has_position);
        let witness_index = witness_index.or_else(|| outcomes.iter().position(Option::is_some));
        KnownOutcomes { outcomes, witness_index }
    }

    pub fn needs_call(&self, index: usize) -> bool {
        self.witness_index == Some(index) || self.outcomes.get(index).is_none_or(Option::is_none)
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

    /// Sets those `outcomes` of a finished request that have needed no call. Keeps the final ones if a repetition
    /// can change any other.
    pub fn merge_outcomes(
        &mut self,
        now: Instant,
        digest: blake3::Hash,
        known: KnownOutcomes,
        outcomes: &mut [Outcome],
    ) {
        if let Some(witness_index) = known.witness_index {
            let witness = outcomes[witness_index];
            let repeated = derive_repeated_outcome(witness);
            let is_confirmed = match repeated {
                Some(_) => repeated == known.outcomes[witness_index],
                None => outcomes.iter().any(|&other| derive_repeated_outcome(other).is_some()),
            };
            let is_refused =
                matches!(witness.status, SubmitStatus::Refused(_)) && repeated.is_none();
            for (index, outcome) in outcomes.iter_mut().enumerate() {
                if is_confirmed {
                    *outcome = known.outcomes[index].unwrap_or(*outcome);
                } else if !known.needs_call(index) {
                    *outcome = if is_refused { witness } else { UNKNOWN };
                }
            }
            if !is_confirmed && is_transient(witness) {
                return;
            }
        }
        self.entries.remove(&digest);
        // An eviction could make concurrent batches displace each other without end.
        if outcomes.iter().copied().any(is_transient)
            && self.entries.len() < ENTRY_COUNT_MAX
            && self.count_transactions() + outcomes.len() <= TRANSACTION_COUNT_MAX
        {
            self.entries.insert(digest, (KnownOutcomes::new(outcomes), now + ENTRY_LIFETIME));
        }
    }

    fn count_transactions(&self) -> usize {
        self.entries.values().map(|(known, _)| known.outcomes.len()).sum()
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

    const INVALID: Outcome = Outcome { status: SubmitStatus::Refused(Refusal::DateTooFar), ..BUSY };

    /// Runs one request. `answers` has the cluster's answer to each transaction, whether it is sent or not.
    fn run_request<const COUNT: usize>(
        batches: &mut IncompleteBatches,
        now: Instant,
        answers: [Outcome; COUNT],
    ) -> [Outcome; COUNT] {
        let digest = blake3::hash(b"a");
        let known = batches.find_outcomes(now, &digest);
        let mut outcomes =
            std::array::from_fn(
                |index| if known.needs_call(index) { answers[index] } else { UNKNOWN },
            );
        batches.merge_outcomes(now, digest, known, &mut outcomes);
        outcomes
    }

    #[test]
    fn known_outcomes_are_reported_only_beside_an_answer_of_the_cluster() {
        let (mut batches, now) = (IncompleteBatches::default(), Instant::now());
        let without_result = Outcome { result: None, ..ORDERED };
        for (answers, expected) in [
            ([ORDERED, ORDERED, without_result], [ORDERED, ORDERED, without_result]),
            ([BUSY, BUSY, BUSY], [BUSY, BUSY, BUSY]),
            ([UNKNOWN, BUSY, BUSY], [UNKNOWN, UNKNOWN, BUSY]),
            ([BUSY, BUSY, DUPLICATE], [DUPLICATE, DUPLICATE, DUPLICATE]),
        ] {
            assert_eq!(run_request(&mut batches, now, answers), expected);
        }
        assert_eq!(batches.count_transactions(), 0);
    }

    #[test]
    fn posted_transactions_are_duplicates_while_another_stays_refused() {
        for refused in [INVALID, BUSY] {
            let (mut batches, now) = (IncompleteBatches::default(), Instant::now());
            run_request(&mut batches, now, [ORDERED, ORDERED, refused]);
            let answers = [DUPLICATE, DUPLICATE, refused];
            assert_eq!(run_request(&mut batches, now, answers), answers);
            assert_eq!(batches.count_transactions(), if refused == BUSY { 3 } else { 0 });
        }
    }

    #[test]
    fn known_outcomes_are_dropped_if_the_witness_has_another_position() {
        let (mut batches, now) = (IncompleteBatches::default(), Instant::now());
        let reordered = Outcome { status: SubmitStatus::Ordered(Position(2)), ..ORDERED };
        run_request(&mut batches, now, [ORDERED, ORDERED, BUSY]);
        assert_eq!(run_request(&mut batches, now, [reordered; 3]), [reordered, UNKNOWN, reordered]);
        assert_eq!(run_request(&mut batches, now, [reordered; 3])[1], reordered);
    }

    #[test]
    fn unconfirmed_entry_is_not_renewed() {
        let (mut batches, now) = (IncompleteBatches::default(), Instant::now());
        run_request(&mut batches, now, [ORDERED, ORDERED, BUSY]);
        run_request(&mut batches, now + ENTRY_LIFETIME / 2, [BUSY; 3]);
        assert!(batches.find_outcomes(now + ENTRY_LIFETIME, &blake3::hash(b"a")).needs_call(1));
    }

    #[test]
    fn entries_are_limited_and_expire() {
        let (mut batches, now) = (IncompleteBatches::default(), Instant::now());
        for index in 0..5 {
            let outcomes = &mut [ORDERED, BUSY].repeat(5000);
            batches.merge_outcomes(now, blake3::hash(&[index]), KnownOutcomes::default(), outcomes);
        }
        assert_eq!(batches.count_transactions(), TRANSACTION_COUNT_MAX);
        assert!(!batches.find_outcomes(now, &blake3::hash(&[0])).needs_call(2));
        assert!(batches.find_outcomes(now + ENTRY_LIFETIME, &blake3::hash(&[0])).needs_call(2));
    }

    #[test]
    fn digest_depends_on_payloads_and_on_the_end_of_each_id() {
        let digests = [("a", "bc"), ("a", "bd"), ("ab", "c")].map(|(id, payload)| {
            compute_digest(&[Posting { id: id.into(), payload: payload.into() }])
        });
        assert!(!digests[1..].contains(&digests[0]));
    }
}
