//! The numbers of ended holds, which no new hold of the same account may take.
//!
//! A post names its hold only by accounts and number, so a late one would apply to such a new hold. Memory is bounded,
//! so each shard evicts its oldest records. An evicted number raises its account's watermark and leaves a fingerprint,
//! and a number that both match is refused. So no number is accepted twice, and one above its watermark is never
//! refused in error. Results depend on every constant here.

use crate::hold_fingerprints::HoldFingerprints;
use crate::record_map::{RecordKey, RecordMap, compute_shard_index, get_key};
use crate::rejection::require_condition;
use crate::{AccountId, HoldId, Rejection};

pub(crate) const ENDED_HOLD_WORD_COUNT: usize = 3;
/// A shard always keeps this many of its newest records.
const RETAINED_COUNT: usize = 256;
/// It evicts the others at this many, where its hash table would double.
const RECORD_COUNT_MAX: usize = RETAINED_COUNT / 4 * 7;

#[derive(Clone, Default)]
pub(crate) struct EndedHolds {
    /// A record is the debit account, the number, and the commit time of the end.
    pub recent: RecordMap<ENDED_HOLD_WORD_COUNT>,
    /// A record is the result of `get_watermark_key`, and the highest evicted number that has it.
    pub watermarks: RecordMap<ENDED_HOLD_WORD_COUNT>,
    pub fingerprints: HoldFingerprints,
}

/// Numbers below 2^32 have their own watermark, so that an account can change from random numbers to a counter.
#[inline]
pub(crate) fn get_watermark_key([debit, number]: RecordKey) -> RecordKey {
    [debit, (number > u32::MAX.into()).into()]
}

impl EndedHolds {
    pub fn is_empty(&self) -> bool {
        self.recent.get_record_count() == 0
    }

    #[inline]
    pub fn check_number(&self, debit: AccountId, id: HoldId) -> Result<(), Rejection> {
        let key = [debit.0, id.0];
        require_condition(self.recent.find_record(key).is_none(), Rejection::HoldNumberUsed)?;
        let watermark = self.watermarks.find_record(get_watermark_key(key));
        let may_be_evicted = watermark.is_some_and(|&[.., highest]| id.0 <= highest)
            && self.fingerprints.may_contain(key);
        require_condition(!may_be_evicted, Rejection::HoldNumberTooLow)
    }

    /// Requires that `recent` lacks the number. Returns whether the shard has evicted records.
    pub fn insert_number(&mut self, debit: AccountId, id: HoldId, time_ms: u64) -> bool {
        let index = compute_shard_index([debit.0, id.0]);
        self.recent.insert_record([debit.0, id.0, time_ms]);
        let is_full = self.recent.count_shard_records(index) >= RECORD_COUNT_MAX;
        if is_full {
            self.evict_records(index);
        }
        is_full
    }

    #[cold]
    fn evict_records(&mut self, index: usize) {
        let get_rank = |&[debit, id, time_ms]: &[u64; 3]| (time_ms, id, debit);
        let evicted = self.recent.retain_highest(index, RETAINED_COUNT, get_rank);
        let keys = evicted.iter().map(get_key);
        keys.clone().for_each(|key| self.watermarks.prefetch_shard(get_watermark_key(key)));
        keys.clone().for_each(|key| self.watermarks.prefetch_record(get_watermark_key(key)));
        for key @ [_, number] in keys.clone() {
            let watermark_key @ [debit, range] = get_watermark_key(key);
            let watermark = self.watermarks.find_record(watermark_key);
            if watermark.is_none_or(|&[.., highest]| highest < number) {
                self.watermarks.replace_record([debit, range, number]);
            }
        }
        self.fingerprints.insert_keys(index, keys);
    }

    pub fn verify_next_shard(&mut self) -> Result<(), String> {
        self.recent.verify_next_shard()?;
        self.watermarks.verify_next_shard()?;
        self.fingerprints.verify_next_shard()
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{
        Batch, ClientId, CommitTime, Position, RuleVersion, StateMachine, Transaction,
    };

    use super::*;
    use crate::hold_fingerprints::FINGERPRINT_COUNT_MAX;
    use crate::{Ledger, Operation, get_result_name};

    const DEBIT: AccountId = AccountId(1);

    /// Returns ascending numbers from `first` on, all of one shard.
    fn iter_numbers(first: u64) -> impl Iterator<Item = HoldId> {
        (first..).filter(|&id| compute_shard_index([DEBIT.0, id]) == 0).map(HoldId)
    }

    fn apply_operation(ledger: &mut Ledger, client_id: ClientId, operation: Operation) -> &str {
        let (mut payload, mut results) = (Vec::new(), Vec::new());
        operation.encode(&[], &mut payload);
        let batch = Batch::from_iter([Transaction { client_id, id: b"id", payload: &payload }]);
        ledger.apply_batch(Position(0), &batch, &mut results);
        get_result_name(results[0])
    }

    fn write_snapshot(ledger: &Ledger) -> Vec<u8> {
        let mut snapshot = Vec::new();
        ledger.write_snapshot(&mut snapshot).unwrap();
        snapshot
    }

    #[test]
    fn late_post_finds_no_later_hold_after_many_others_have_ended() {
        let build_ledger = || {
            let mut ledger = Ledger::default();
            ledger.set_rule_version(RuleVersion(3));
            ledger.set_commit_time(CommitTime::from_unix_ms(1_800_000_000_000).unwrap());
            ledger
        };
        let (mut ledger, owner, debit, credit) = (build_ledger(), ClientId(1), DEBIT, AccountId(2));
        let opening =
            Operation::OpenAccounts { first: debit, count: 2, owner, overdraft_limit: 1 << 20 };
        assert_eq!(apply_operation(&mut ledger, ClientId::OPERATOR, opening), "posted");
        let build_reserve =
            |hold| Operation::Reserve { debit, credit, amount: 1, hold, timeout_ms: 99 };
        let build_post = |hold| Operation::Post { debit, credit, amount: 1, hold };
        let mut ids = iter_numbers(1);
        let (skipped_id, first_id) = (ids.next().unwrap(), ids.next().unwrap());
        let mut end_holds = |ledger: &mut Ledger, count| {
            for id in ids.by_ref().take(count) {
                assert_eq!(apply_operation(ledger, owner, build_reserve(id)), "posted");
                assert_eq!(apply_operation(ledger, owner, build_post(id)), "posted");
            }
        };
        for operation in [build_reserve(first_id), build_post(first_id)] {
            assert_eq!(apply_operation(&mut ledger, owner, operation), "posted");
        }
        // The shard first has fingerprints, and is then full.
        for (count, expected) in
            [(RECORD_COUNT_MAX, "posted"), (FINGERPRINT_COUNT_MAX, "hold_number_too_low")]
        {
            end_holds(&mut ledger, count);
            let (snapshot, mut copy) = (write_snapshot(&ledger), build_ledger());
            copy.restore_snapshot(&mut &snapshot[..]).unwrap();
            assert!(write_snapshot(&copy) == snapshot);
            assert_eq!((0..4096).try_for_each(|_| ledger.verify_next_part()), Ok(()));
            for (operation, expected) in [
                (build_reserve(first_id), "hold_number_too_low"),
                (build_post(first_id), "hold_not_found"),
                (build_reserve(skipped_id), expected),
            ] {
                assert_eq!(apply_operation(&mut copy, owner, operation), expected);
            }
            for index in (snapshot.len() - 17_300..snapshot.len()).step_by(101) {
                let mut damaged = snapshot.clone();
                damaged[index] ^= 1;
                assert!(copy.restore_snapshot(&mut &damaged[..]).is_err(), "index={index}");
            }
        }
    }

    #[test]
    fn unordered_numbers_are_refused_only_if_they_have_ended_until_the_shard_is_full() {
        let (mut holds, mut ids) = (EndedHolds::default(), Vec::new());
        ids.extend(iter_numbers(1 << 40).take(FINGERPRINT_COUNT_MAX + RECORD_COUNT_MAX));
        let (low_ids, high_ids) = ids.split_at(RECORD_COUNT_MAX);
        for (time_ms, &id) in (0..).zip(high_ids.iter().rev()) {
            assert_eq!(holds.check_number(DEBIT, id), Ok(()));
            holds.insert_number(DEBIT, id, time_ms);
            assert!(holds.recent.get_record_count() < 448);
            let newest_ids = high_ids[high_ids.len() - 1 - time_ms as usize..].iter().take(256);
            for &id in newest_ids {
                assert_eq!(holds.check_number(DEBIT, id), Err(Rejection::HoldNumberUsed));
            }
        }
        let (recent_ids, evicted_ids) = high_ids.split_at(holds.recent.get_record_count());
        let is_refused = |&id, cause| holds.check_number(DEBIT, id) == Err(cause);
        assert!(recent_ids.iter().all(|id| is_refused(id, Rejection::HoldNumberUsed)));
        assert!(evicted_ids.iter().all(|id| is_refused(id, Rejection::HoldNumberTooLow)));

        low_ids.iter().for_each(|&id| _ = holds.insert_number(DEBIT, id, u64::MAX));
        assert!(ids.iter().all(|&id| holds.check_number(DEBIT, id).is_err()));
        let check_from = |first| holds.check_number(DEBIT, iter_numbers(first).next().unwrap());
        let expected = [Ok(()), Err(Rejection::HoldNumberTooLow), Ok(())];
        assert_eq!([1, 1 << 39, 1 << 41].map(check_from), expected);
    }
}
