//! Decides when each posting of a sequence may be submitted.
//!
//! Transactions in flight together may be ordered either way, and a refusal by the ledger is final.
//! A posting is therefore submitted only after the earlier postings that it depends on have been
//! acknowledged:
//!
//! | Posting | Depends on each earlier |
//! |---|---|
//! | Debit of an account | Credit and `set_limit` of that account |
//! | `set_limit` | Debit and `set_limit` of that account |
//! | Operation on a hold | Operation on that hold |
//! | Any but `open_accounts` | `open_accounts` |
//! | Barrier: `interest_run`, a freeze, `move_balance`, `close_account`, or `open_accounts` that overlaps an earlier one | Posting |
//! | Any | Barrier |
//!
//! A reservation counts as a debit, and the end of a hold as a credit of both of its accounts.
//! Of the postings that wait for no other, the earliest is submitted first, so that the end of a hold does not
//! queue behind later reservations. A reservation whose end can depend on further postings is submitted only
//! after all earlier ones, the ends of holds aside: its timeout then runs no longer than in input order.
//! In a sequential schedule, every posting is a barrier.
//!
//! A posting that fails, or is withheld, withholds all later postings that depend on it. Failures are
//! permanent: the caller retries a posting before it records one.
//!
//! Invariant: if no posting exceeds an overdraft limit in input order, none does in any order that
//! these rules allow. Among the debits of an account that have been applied, take the last in input
//! order: all credits before it have been applied, and no debit after it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};

use hashbrown::HashMap;
use hashbrown::hash_map::Entry as MapEntry;
use lanecast_ledger::{AccountId, HoldId, Operation};

use crate::Posting;

/// The most entries of `Schedule::failed_claims`. Each further failed posting counts as a barrier.
const FAILED_CLAIM_COUNT_MAX: usize = 1 << 19;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    Submit,
    /// The posting depends on the one with `blocker_label`, which was not acknowledged.
    Withhold {
        blocker_label: u64,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Access {
    Credit,
    Debit,
    SetLimit,
    Hold,
    Open,
    Barrier,
}

/// A posting without a status.
struct Entry {
    label: u64,
    operation: Operation,
    is_barrier: bool,
    /// The tags of the entries to evaluate again when this one has a status.
    waiting_tags: Vec<u64>,
}

impl Entry {
    fn is_end_of_hold(&self) -> bool {
        use Operation::{Expire, Post, PostExchange, Void};
        matches!(self.operation, Post { .. } | PostExchange { .. } | Void { .. } | Expire { .. })
    }

    /// Calls `visit` with each access and its account, which is 0 for `Open` and `Barrier`, and for `Hold`
    /// a hash of the hold. A collision only adds a dependency.
    fn visit_claims(&self, mut visit: impl FnMut(Access, u64)) {
        let mut visit_hold = |debit: &AccountId, hold: &HoldId, credit: Option<&AccountId>| {
            visit(Access::Hold, debit.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ hold.0);
            visit(if credit.is_some() { Access::Credit } else { Access::Debit }, debit.0);
            credit.into_iter().for_each(|credit| visit(Access::Credit, credit.0));
        };
        match &self.operation {
            _ if self.is_barrier => visit(Access::Barrier, 0),
            Operation::Transfer { debit, credit, .. } => {
                visit(Access::Debit, debit.0);
                visit(Access::Credit, credit.0);
            }
            Operation::MultiTransfer { legs } => legs.iter().for_each(|leg| {
                visit(Access::Debit, leg.debit.0);
                visit(Access::Credit, leg.credit.0);
            }),
            Operation::SetLimit { account, .. } => visit(Access::SetLimit, account.0),
            Operation::OpenAccounts { .. } | Operation::OpenCurrencyAccounts { .. } => {
                visit(Access::Open, 0);
            }
            Operation::Reserve { debit, hold, .. }
            | Operation::ReserveExchange { debit, hold, .. } => visit_hold(debit, hold, None),
            Operation::Post { debit, credit, hold, .. }
            | Operation::Void { debit, credit, hold }
            | Operation::Expire { debit, credit, hold } => visit_hold(debit, hold, Some(credit)),
            Operation::PostExchange { hold, legs } => {
                legs.iter().for_each(|leg| visit_hold(&leg.debit, hold, Some(&leg.credit)));
            }
            Operation::Cancel {} => {}
            operation => unreachable!("{operation:?} is a barrier"),
        }
    }

    /// Calls `visit` with each claim of an earlier posting that this one, unless it is a barrier,
    /// depends on.
    fn visit_conflicts(&self, mut visit: impl FnMut(Access, u64)) {
        visit(Access::Barrier, 0);
        self.visit_claims(|access, account| {
            let conflicts: &[_] = match access {
                Access::Debit => &[Access::Credit, Access::SetLimit],
                Access::SetLimit => &[Access::Debit, Access::SetLimit],
                Access::Hold => &[Access::Hold],
                Access::Credit => &[],
                Access::Open | Access::Barrier => return,
            };
            visit(Access::Open, 0);
            conflicts.iter().for_each(|&conflict| visit(conflict, account));
        });
    }
}

/// Entries by tag and by claim.
#[derive(Default)]
struct EntryIndex {
    entries: BTreeMap<u64, Entry>,
    /// For each `Access`, the `(account, tag)` of all entries.
    claims: [BTreeSet<(u64, u64)>; 6],
}

impl EntryIndex {
    fn insert_entry(&mut self, tag: u64, entry: Entry) {
        entry.visit_claims(|access, account| {
            self.claims[access as usize].insert((account, tag));
        });
        self.entries.insert(tag, entry);
    }

    fn remove_entry(&mut self, tag: u64) -> Option<Entry> {
        let entry = self.entries.remove(&tag)?;
        entry.visit_claims(|access, account| {
            self.claims[access as usize].remove(&(account, tag));
        });
        Some(entry)
    }

    /// Returns the highest tag below `end_tag` that `entry` depends on.
    fn find_latest_blocker(&self, end_tag: u64, entry: &Entry) -> Option<u64> {
        if entry.is_barrier {
            return self.entries.range(..end_tag).next_back().map(|(&blocker_tag, _)| blocker_tag);
        }
        let find_claim = |access: Access, account: u64| {
            let claim = self.claims[access as usize].range(..(account, end_tag)).next_back();
            claim.filter(|&&(claimed, _)| claimed == account).map(|&(_, claim_tag)| claim_tag)
        };
        let mut blocker_tag = None;
        entry.visit_conflicts(|access, account| {
            blocker_tag = blocker_tag.max(find_claim(access, account));
        });
        blocker_tag
    }
}

#[derive(Default)]
pub struct Schedule {
    ignores_dependencies: bool,
    is_sequential: bool,
    /// The latest postings, by tag from `first_unindexed_tag`, while none of them has had to wait.
    /// Independent transfers thus never enter the trees, which would double the cost of a row.
    unindexed_entries: VecDeque<Option<Entry>>,
    first_unindexed_tag: u64,
    /// The number of `Access::Credit` claims on each account, indexed or not.
    credit_counts: HashMap<u64, u32>,
    /// The indexed postings without a status.
    pending: EntryIndex,
    /// The last account, by first account, of the entries with `Access::Open`. The ranges are disjoint.
    open_ranges: BTreeMap<u64, u64>,
    /// The tags to evaluate.
    candidate_tags: BinaryHeap<Reverse<u64>>,
    /// Whether a barrier that the ledger accepts may follow a reservation.
    expects_barriers: bool,
    /// The postings that have had to wait for a dependency and have no decision, the ends of holds aside.
    blocked_tags: BTreeSet<u64>,
    /// The reservations that wait only for earlier `blocked_tags`.
    deferred_tags: BTreeSet<u64>,
    next_decision: Option<(u64, Decision)>,
    /// The lowest `(tag, label)` of each claim among the failed postings.
    failed_claims: HashMap<(Access, u64), (u64, u64)>,
    /// The lowest `(tag, label)` in `failed_claims`.
    first_failure: Option<(u64, u64)>,
}

impl Schedule {
    pub fn new(ignores_dependencies: bool) -> Schedule {
        Schedule { ignores_dependencies, ..Schedule::default() }
    }

    /// Returns a schedule in which each posting depends on all earlier ones.
    pub fn new_sequential() -> Schedule {
        Schedule { is_sequential: true, ..Schedule::default() }
    }

    /// States that the submitter is the operator, whose barriers can delay the end of any hold.
    pub fn expect_barriers(&mut self) {
        self.expects_barriers = true;
    }

    /// Appends `posting`. Tags must ascend. `label` names it in the decisions of other postings.
    /// Returns the `timeout_ms` of a reservation, unless dependencies are ignored.
    pub fn add_posting(&mut self, tag: u64, label: u64, posting: &Posting) -> Option<u32> {
        if self.ignores_dependencies {
            self.candidate_tags.push(Reverse(tag));
            return None;
        }
        // A malformed payload changes nothing, as a cancellation does.
        let operation = Operation::decode(&posting.payload)
            .map_or(Operation::Cancel {}, |(operation, _)| operation);
        let is_barrier = match operation {
            _ if self.is_sequential => true,
            Operation::OpenAccounts { first, count, .. }
            | Operation::OpenCurrencyAccounts { first, count, .. } => {
                !self.insert_open_range(first.0, count)
            }
            Operation::InterestRun { .. }
            | Operation::CurrencyInterestRun { .. }
            | Operation::FreezeAccount { .. }
            | Operation::FreezeBank { .. }
            | Operation::MoveBalance { .. }
            | Operation::CloseAccount { .. } => true,
            _ => false,
        };
        let hold_timeout_ms = match operation {
            Operation::Reserve { timeout_ms, .. }
            | Operation::ReserveExchange { timeout_ms, .. } => Some(timeout_ms),
            _ => None,
        };
        let entry = Entry { label, operation, is_barrier, waiting_tags: Vec::new() };
        let is_independent = self.first_failure.is_none() && self.is_independent(&entry);
        entry.visit_claims(|access, account| {
            if access == Access::Credit {
                *self.credit_counts.entry(account).or_default() += 1;
            }
        });
        if self.unindexed_entries.is_empty() {
            self.first_unindexed_tag = tag;
        }
        self.unindexed_entries.resize_with((tag - self.first_unindexed_tag) as usize, || None);
        self.unindexed_entries.push_back(Some(entry));
        if !is_independent {
            self.index_entries();
        }
        self.candidate_tags.push(Reverse(tag));
        hold_timeout_ms
    }

    /// Returns true only if `entry` transfers money and depends on no posting.
    fn is_independent(&self, entry: &Entry) -> bool {
        let mut is_independent = [Access::SetLimit, Access::Open, Access::Barrier]
            .iter()
            .all(|&access| self.pending.claims[access as usize].is_empty());
        entry.visit_claims(|access, account| {
            is_independent &= access == Access::Credit
                || (access == Access::Debit && !self.credit_counts.contains_key(&account));
        });
        is_independent
    }

    /// Moves `unindexed_entries` to `pending`.
    fn index_entries(&mut self) {
        for (tag, entry) in (self.first_unindexed_tag..).zip(self.unindexed_entries.drain(..)) {
            if let Some(entry) = entry {
                self.pending.insert_entry(tag, entry);
            }
        }
    }

    fn is_unindexed(&self, tag: u64) -> bool {
        !self.unindexed_entries.is_empty() && tag >= self.first_unindexed_tag
    }

    /// Returns false, and inserts nothing, if the range overlaps one of `open_ranges`.
    fn insert_open_range(&mut self, first: u64, count: u32) -> bool {
        let last = first.saturating_add(count.saturating_sub(1).into());
        let previous_range = self.open_ranges.range(..=last).next_back();
        previous_range.is_none_or(|(_, &previous_last)| previous_last < first)
            && self.open_ranges.insert(first, last).is_none()
    }

    /// Returns the next tag whose posting no longer waits. Each posting has one decision, which is
    /// returned until `consume_decision` is called.
    pub fn peek_decision(&mut self) -> Option<(u64, Decision)> {
        while self.next_decision.is_none() {
            if let Some(&tag) = self.deferred_tags.first()
                && !self.has_earlier_blocked_tag(tag)
            {
                self.candidate_tags.extend(self.deferred_tags.pop_first().map(Reverse));
            }
            let Reverse(tag) = self.candidate_tags.pop()?;
            self.next_decision = self.evaluate_entry(tag);
        }
        self.next_decision
    }

    /// The caller must later call `record_status` for the tag, also if it is withheld.
    pub fn consume_decision(&mut self) {
        self.next_decision = None;
    }

    fn has_earlier_blocked_tag(&self, tag: u64) -> bool {
        self.blocked_tags.first().is_some_and(|&blocked_tag| blocked_tag < tag)
    }

    fn evaluate_entry(&mut self, tag: u64) -> Option<(u64, Decision)> {
        if self.ignores_dependencies || self.is_unindexed(tag) {
            return Some((tag, Decision::Submit));
        }
        let entry = &self.pending.entries[&tag];
        self.blocked_tags.remove(&tag);
        if let Some(blocker_label) = self.find_failed_blocker(tag, entry) {
            return Some((tag, Decision::Withhold { blocker_label }));
        }
        let Some(blocker_tag) = self.pending.find_latest_blocker(tag, entry) else {
            let is_deferred = self.has_earlier_blocked_tag(tag)
                && match entry.operation {
                    Operation::Reserve { .. } => self.expects_barriers,
                    Operation::ReserveExchange { .. } => true,
                    _ => false,
                };
            self.deferred_tags.extend(is_deferred.then_some(tag));
            return (!is_deferred).then_some((tag, Decision::Submit));
        };
        self.blocked_tags.extend((!entry.is_end_of_hold()).then_some(tag));
        let blocker = self.pending.entries.get_mut(&blocker_tag).expect("each claim has an entry");
        blocker.waiting_tags.push(tag);
        None
    }

    /// Returns the label of a failed posting below `tag` that `entry` depends on.
    fn find_failed_blocker(&self, tag: u64, entry: &Entry) -> Option<u64> {
        let is_earlier = |&(blocker_tag, _): &(u64, u64)| blocker_tag < tag;
        let first_failure = self.first_failure.filter(is_earlier)?;
        let mut blocker = entry.is_barrier.then_some(first_failure);
        entry.visit_conflicts(|access, account| {
            let claim = self.failed_claims.get(&(access, account));
            blocker = blocker.or(claim.copied().filter(is_earlier));
        });
        blocker.map(|(_, label)| label)
    }

    /// Records the final status of the posting with `tag`. Unless it is acknowledged, its dependents
    /// are withheld.
    pub fn record_status(&mut self, tag: u64, is_acknowledged: bool) {
        if self.ignores_dependencies {
            return;
        }
        let entry = if self.is_unindexed(tag) {
            let entry = self.unindexed_entries[(tag - self.first_unindexed_tag) as usize].take();
            while self.unindexed_entries.pop_front_if(|entry| entry.is_none()).is_some() {
                self.first_unindexed_tag += 1;
            }
            entry
        } else {
            self.pending.remove_entry(tag)
        };
        let mut entry = entry.expect("a posting has one status");
        self.candidate_tags.extend(entry.waiting_tags.drain(..).map(Reverse));
        self.release_claims(&entry);
        if !is_acknowledged {
            self.record_failure(tag, entry);
        }
    }

    fn record_failure(&mut self, tag: u64, mut entry: Entry) {
        entry.is_barrier |= self.failed_claims.len() >= FAILED_CLAIM_COUNT_MAX;
        let blocker = (tag, entry.label);
        entry.visit_claims(|access, account| {
            let first_blocker = self.failed_claims.entry((access, account)).or_insert(blocker);
            *first_blocker = blocker.min(*first_blocker);
        });
        self.first_failure = self.first_failure.into_iter().chain([blocker]).min();
    }

    /// Removes `entry` from `open_ranges` and `credit_counts`.
    fn release_claims(&mut self, entry: &Entry) {
        if let Operation::OpenAccounts { first, .. } | Operation::OpenCurrencyAccounts { first, .. } =
            entry.operation
            && !entry.is_barrier
        {
            self.open_ranges.remove(&first.0);
        }
        entry.visit_claims(|access, account| {
            if access == Access::Credit
                && let MapEntry::Occupied(count) = self.credit_counts.entry(account)
            {
                count.replace_entry_with(|_, count| (count > 1).then(|| count - 1));
            }
        });
    }
}
