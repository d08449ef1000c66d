//! The numbers of ended holds, which no new hold of the same account may take.
//!
//! A post names its hold only by accounts and number, so a late one would apply to such a new hold. Memory is
//! bounded: each shard forgets its oldest records. Holds that ended without their payee have a table of their own,
//! so that a high rate of posts does not displace them. Results depend on every constant here.

use crate::record_map::{RecordMap, compute_shard_index};
use crate::{AccountId, HoldId};

/// A record is the debit account, the number, and the commit time of the end.
pub(crate) const ENDED_HOLD_WORD_COUNT: usize = 3;

/// How a hold has ended. It is the index of its table.
#[derive(Clone, Copy)]
pub(crate) enum HoldEnd {
    /// By a post, or by its payee's void.
    Settled,
    /// By an expiry, or by the void of its payer or the operator.
    Lapsed,
}

impl HoldEnd {
    pub const ALL: [HoldEnd; 2] = [HoldEnd::Settled, HoldEnd::Lapsed];

    /// Returns how many of its newest records a shard always keeps.
    fn get_retained_count(self) -> usize {
        match self {
            HoldEnd::Settled => 256,
            HoldEnd::Lapsed => 2048,
        }
    }

    /// Returns the number of records at which a shard forgets the others.
    fn get_record_count_max(self) -> usize {
        self.get_retained_count() / 4 * 7
    }
}

#[derive(Clone, Default)]
pub(crate) struct EndedHolds {
    pub tables: [RecordMap<ENDED_HOLD_WORD_COUNT>; 2],
}

impl EndedHolds {
    pub fn is_empty(&self) -> bool {
        self.tables.iter().all(|table| table.get_record_count() == 0)
    }

    #[inline]
    pub fn has_number(&self, debit: AccountId, id: HoldId) -> bool {
        self.tables.iter().any(|table| table.find_record([debit.0, id.0]).is_some())
    }

    /// Requires that `has_number` is false. Returns whether the shard has forgotten records.
    pub fn insert_number(
        &mut self,
        end: HoldEnd,
        debit: AccountId,
        id: HoldId,
        time_ms: u64,
    ) -> bool {
        let (table, index) = (&mut self.tables[end as usize], compute_shard_index([debit.0, id.0]));
        table.insert_record([debit.0, id.0, time_ms]);
        let is_full = table.count_shard_records(index) >= end.get_record_count_max();
        if is_full {
            let get_rank = |&[debit, id, time_ms]: &[u64; 3]| (time_ms, id, debit);
            table.retain_highest(index, end.get_retained_count(), get_rank);
        }
        is_full
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{
        Batch, ClientId, CommitTime, Position, RuleVersion, StateMachine, Transaction,
    };

    use super::*;
    use crate::{Ledger, Operation, get_result_name};

    #[test]
    #[should_panic(expected = "a late post applies to a later hold")]
    fn late_post_finds_no_later_hold_after_many_others_have_ended() {
        let mut ledger = Ledger::default();
        ledger.set_rule_version(RuleVersion(3));
        ledger.set_commit_time(CommitTime::from_unix_ms(1_800_000_000_000).unwrap());
        let mut is_posted = |client_id, operation: Operation| {
            let (mut payload, mut results) = (Vec::new(), Vec::new());
            operation.encode(&[], &mut payload);
            let batch = Batch::from_iter([Transaction { client_id, id: b"id", payload: &payload }]);
            ledger.apply_batch(Position(0), &batch, &mut results);
            get_result_name(results[0]) == "posted"
        };
        let (owner, debit, credit) = (ClientId(1), AccountId(1), AccountId(2));
        let opening =
            Operation::OpenAccounts { first: debit, count: 2, owner, overdraft_limit: 999 };
        assert!(is_posted(ClientId::OPERATOR, opening));
        let build_reserve =
            |hold| Operation::Reserve { debit, credit, amount: 1, hold, timeout_ms: 99 };
        let build_post = |hold| Operation::Post { debit, credit, amount: 1, hold };
        let ids = (1..).filter(|&id| compute_shard_index([debit.0, id]) == 0).map(HoldId);
        let ids = Vec::from_iter(ids.take(HoldEnd::Settled.get_record_count_max()));
        for &id in &ids {
            assert!(is_posted(owner, build_reserve(id)) && is_posted(owner, build_post(id)));
        }
        is_posted(owner, build_reserve(ids[0]));
        assert!(!is_posted(owner, build_post(ids[0])), "a late post applies to a later hold");
    }

    #[test]
    fn shard_keeps_its_newest_numbers_and_posts_displace_no_lapsed_hold() {
        let (mut holds, debit) = (EndedHolds::default(), AccountId(7));
        let mut ids = (0..).filter(|&id| compute_shard_index([debit.0, id]) == 0).map(HoldId);
        let lapsed_id = ids.next().unwrap();
        holds.insert_number(HoldEnd::Lapsed, debit, lapsed_id, 0);
        let ids = Vec::from_iter(ids.take(1000));
        // The later holds have the lower numbers.
        for (time_ms, index) in (0..ids.len()).rev().enumerate() {
            holds.insert_number(HoldEnd::Settled, debit, ids[index], time_ms as u64);
            assert!(ids[index..].iter().take(256).all(|&id| holds.has_number(debit, id)));
            assert!(holds.tables[0].get_record_count() < 448);
            assert_eq!(holds.tables[0].verify_shard(0), Ok(()));
        }
        assert!(!holds.has_number(debit, ids[448]) && holds.has_number(debit, lapsed_id));
    }
}
