//! The open holds, with their number per bank and what finds the expired ones.

use hashbrown::HashMap;
use lanecast_protocol::ClientId;

use crate::record_map::{RecordMap, SHARD_COUNT, compute_shard_index};
use crate::{AccountId, BANK_HOLD_COUNT_MAX, HOLD_COUNT_MAX, HoldId, Leg};

pub(crate) const HOLD_WORD_COUNT: usize = 7;
/// A search returns at most this many expired holds.
const EXPIRED_COUNT_MAX: usize = 1 << 13;
/// It ends with the shard that brings it to this many read holds.
const SCANNED_COUNT_MAX: usize = 1 << 17;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Hold {
    pub id: HoldId,
    pub leg: Leg,
    /// The first commit time at which it cannot be posted.
    pub expiry_ms: u64,
    /// The account and the nonzero amount that the payer of an exchange must receive.
    pub counter: Option<(AccountId, u64)>,
}

/// The number of a hold of an exchange, and the account and amount that its payer gives and receives.
type ExchangeTerms = (HoldId, [(AccountId, u64); 2]);

impl Hold {
    pub fn to_words(self) -> [u64; HOLD_WORD_COUNT] {
        let Hold { id, leg: Leg { debit, credit, amount }, expiry_ms, counter } = self;
        let (counter_account, counter_amount) = counter.unwrap_or_default();
        [debit.0, id.0, credit.0, amount, expiry_ms, counter_account.0, counter_amount]
    }

    /// Returns `None` unless it is of an exchange.
    fn get_terms(self) -> Option<ExchangeTerms> {
        Some((self.id, [(self.leg.credit, self.leg.amount), self.counter?]))
    }

    pub fn from_words(words: &[u64; HOLD_WORD_COUNT]) -> Hold {
        let [debit, id, credit, amount, expiry_ms, counter_account, counter_amount] = *words;
        let leg = Leg { debit: AccountId(debit), credit: AccountId(credit), amount };
        let counter = (counter_amount > 0).then_some((AccountId(counter_account), counter_amount));
        Hold { id: HoldId(id), leg, expiry_ms, counter }
    }
}

#[derive(Clone, Default)]
pub(crate) struct HoldTable {
    pub records: RecordMap<HOLD_WORD_COUNT>,
    /// The number of holds by the owner of their debit account.
    payer_counts: HashMap<ClientId, usize>,
    /// The number of holds with each of these terms.
    exchange_counts: HashMap<ExchangeTerms, usize>,
    /// For each shard, a lower bound of its holds' `expiry_ms`. Most holds are posted in time, so a
    /// bound that only a search raises costs less than an ordered index.
    expiry_bounds: Vec<u64>,
}

impl HoldTable {
    #[inline]
    pub fn find_hold(&self, debit: AccountId, id: HoldId) -> Option<Hold> {
        self.records.find_record([debit.0, id.0]).map(Hold::from_words)
    }

    /// Returns whether an open hold is the other half of the exchange of `hold`.
    pub fn has_counterpart(&self, hold: Hold) -> bool {
        hold.get_terms().is_some_and(|(id, [given, received])| {
            self.exchange_counts.contains_key(&(id, [received, given]))
        })
    }

    /// Returns whether the limits allow another hold of `payer`.
    pub fn has_capacity(&self, payer: ClientId) -> bool {
        self.records.get_record_count() < HOLD_COUNT_MAX
            && self.payer_counts.get(&payer).is_none_or(|&count| count < BANK_HOLD_COUNT_MAX)
    }

    /// Requires that no hold has the debit account and the ID of `hold`.
    pub fn insert_hold(&mut self, payer: ClientId, hold: Hold) {
        self.records.insert_record(hold.to_words());
        *self.payer_counts.entry(payer).or_default() += 1;
        if let Some(terms) = hold.get_terms() {
            *self.exchange_counts.entry(terms).or_default() += 1;
        }
        self.expiry_bounds.resize(SHARD_COUNT, u64::MAX);
        let bound = &mut self.expiry_bounds[compute_shard_index([hold.leg.debit.0, hold.id.0])];
        *bound = hold.expiry_ms.min(*bound);
    }

    pub fn remove_hold(&mut self, payer: ClientId, hold: Hold) {
        self.records.remove_record([hold.leg.debit.0, hold.id.0]).expect("the hold is open");
        *self.payer_counts.get_mut(&payer).expect("the payer has a hold") -= 1;
        if let Some(terms) = hold.get_terms() {
            let entry = self.exchange_counts.entry(terms);
            entry.and_replace_entry_with(|_, count| (count > 1).then(|| count - 1));
        }
    }

    /// Returns a limited number of the holds that have expired at `time_ms`, for which the payers take turns. `seed`
    /// selects the first shard.
    pub fn list_expired_holds(
        &mut self,
        time_ms: u64,
        seed: u64,
        find_payer: impl Fn(AccountId) -> ClientId,
    ) -> Vec<Hold> {
        // Each hold with the number of earlier ones of its payer.
        let (mut expired, mut scanned_count) = (Vec::new(), 0);
        let mut expired_counts = HashMap::<ClientId, usize>::new();
        for offset in 0..self.expiry_bounds.len() {
            let index = (seed as usize % SHARD_COUNT + offset) % SHARD_COUNT;
            if self.expiry_bounds[index] > time_ms {
                continue;
            }
            if scanned_count >= SCANNED_COUNT_MAX {
                break;
            }
            let mut bound = u64::MAX;
            for hold in self.records.iter_shard(index).map(Hold::from_words) {
                (bound, scanned_count) = (bound.min(hold.expiry_ms), scanned_count + 1);
                if hold.expiry_ms <= time_ms {
                    let count = expired_counts.entry(find_payer(hold.leg.debit)).or_default();
                    expired.extend((*count < EXPIRED_COUNT_MAX).then_some((*count, hold)));
                    *count += 1;
                }
            }
            self.expiry_bounds[index] = bound;
        }
        if expired.len() > EXPIRED_COUNT_MAX {
            expired.select_nth_unstable_by_key(EXPIRED_COUNT_MAX, |&(turn, _)| turn);
        }
        expired.into_iter().take(EXPIRED_COUNT_MAX).map(|(_, hold)| hold).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expired_holds_of_a_small_payer_do_not_wait_for_those_of_a_large_one() {
        let mut table = HoldTable::default();
        for (payer, hold_count) in [(1, 10 * EXPIRED_COUNT_MAX as u64), (2, 100)] {
            let leg = Leg { debit: AccountId(payer.into()), credit: AccountId(9), amount: 1 };
            for id in (0..hold_count).map(HoldId) {
                table.insert_hold(ClientId(payer), Hold { id, leg, expiry_ms: 5, counter: None });
            }
        }
        let holds = table.list_expired_holds(5, 0, |account| ClientId(account.0 as u32));
        let small_count = holds.iter().filter(|hold| hold.leg.debit == AccountId(2)).count();
        assert_eq!((holds.len(), small_count), (EXPIRED_COUNT_MAX, 100));
    }
}
