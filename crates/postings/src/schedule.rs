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
//! | Any but `open_accounts` | `open_accounts` |
//! | Barrier: `interest_run`, or `open_accounts` that overlaps an earlier one | Posting |
//! | Any | Barrier |
//!
//! In a sequential schedule, every posting is a barrier.
//!
//! A repetition of a failed posting waits like any other, with one exception. A posting after its first
//! copy does not withhold it if the submission that made that posting fail had already failed when the
//! previous copy was answered. Failed postings can thus be repeated in their original order: once submissions
//! succeed, later postings withhold each of them at most once. A later failure is exempt too
//! if no posting was added between the two failures, and both postings are being repeated in their order.
//!
//! Invariant: if no posting exceeds an overdraft limit in input order, none does in any order that
//! these rules allow. Among the debits of an account that have been applied, take the last in input
//! order: all credits before it have been applied, and no debit after it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hashbrown::HashMap;
use hashbrown::hash_map::Entry as MapEntry;
use lanecast_ledger::Operation;

use crate::Posting;
use crate::recent_keys::RecentKeys;

/// The most claims that are retained for failed postings, and the most accounts of
/// `Schedule::discarded_claims`.
const FAILED_CLAIM_COUNT_MAX: usize = 1 << 19;
/// The most failed postings after a repetition that are skipped in the search for one before it, per claim.
/// The next one withholds it, whatever its tag.
const SKIPPED_FAILURE_COUNT_MAX: usize = 256;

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
    Open,
    Barrier,
}

/// The claim that a posting depends on, or `None` for all claims.
type Conflict = Option<(Access, u64)>;

/// The tag of the latest posting, and the number of statuses of indexed postings.
type LogicalTime = (u64, u64);

/// A posting that has not been acknowledged.
struct Entry {
    /// The tag of the failed posting that this one repeats, otherwise its own.
    original_tag: u64,
    /// In a failed entry, the tag of its latest repetition, if it has one.
    repetition_tag: Option<u64>,
    label: u64,
    operation: Operation,
    is_barrier: bool,
    /// `Schedule::time` when the latest copy failed or was withheld. In a pending entry, only the
    /// copies that had a status at its addition count.
    status_time: Option<LogicalTime>,
    /// If this posting has failed or is withheld: `Schedule::time` when the submission that caused it failed.
    failure_time: Option<LogicalTime>,
    /// The tags of the entries to evaluate again when this one has a status.
    waiting_tags: Vec<u64>,
}

impl Entry {
    /// Calls `visit` with each access and its account, which is 0 for `Open` and `Barrier`.
    fn visit_claims(&self, mut visit: impl FnMut(Access, u64)) {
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
            Operation::OpenAccounts { .. } => visit(Access::Open, 0),
            Operation::InterestRun { .. } => unreachable!("an interest run is a barrier"),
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
                Access::Credit => &[],
                Access::Open | Access::Barrier => return,
            };
            visit(Access::Open, 0);
            conflicts.iter().for_each(|&conflict| visit(conflict, account));
        });
    }

    /// Calls `visit` with the keys of this failed entry in `Schedule::failure_times`.
    fn visit_failure_keys(&self, tag: u64, mut visit: impl FnMut((Conflict, LogicalTime, u64))) {
        let time = self.failure_time.expect("the entry has failed");
        visit((None, time, tag));
        self.visit_claims(|access, account| visit((Some((access, account)), time, tag)));
    }

    fn count_claims(&self) -> usize {
        let mut claim_count = 0;
        self.visit_claims(|_, _| claim_count += 1);
        claim_count
    }
}

/// Returns a key that is equal for a posting and its repetitions.
fn build_repetition_key(id: &[u8], operation: &Operation) -> Vec<u8> {
    // The capacity suffices for a transfer.
    let mut key = Vec::with_capacity(id.len() + 48);
    key.extend_from_slice(&id.len().to_le_bytes());
    key.extend_from_slice(id);
    operation.encode(b"", &mut key);
    key
}

/// Entries by tag and by claim.
#[derive(Default)]
struct EntryIndex {
    entries: BTreeMap<u64, Entry>,
    /// For each `Access`, the `(account, tag)` of all entries.
    claims: [BTreeSet<(u64, u64)>; 5],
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
    time: LogicalTime,
    /// The latest postings, by tag from `first_unindexed_tag`, while none of them has had to wait.
    /// Independent transfers thus never enter the trees, which would double the cost of a row.
    unindexed_entries: VecDeque<Option<Entry>>,
    first_unindexed_tag: u64,
    /// The number of `Access::Credit` claims on each account, indexed or not.
    credit_counts: HashMap<u64, u32>,
    /// The indexed postings without a status.
    pending: EntryIndex,
    /// The earliest copy of each failed posting, until a copy is acknowledged.
    failed: EntryIndex,
    /// The `(claim, failure_time, tag)` of the entries in `failed`.
    failure_times: BTreeSet<(Conflict, LogicalTime, u64)>,
    /// The `build_repetition_key` of the latest acknowledged postings.
    acknowledged_keys: RecentKeys,
    /// By first account, the last account and the number of the entries with `Access::Open`, which are
    /// copies of one posting. The ranges are disjoint.
    open_ranges: BTreeMap<u64, (u64, usize)>,
    /// The tags to evaluate.
    candidate_tags: VecDeque<u64>,
    next_decision: Option<(u64, Decision)>,
    /// The tags of the failed entries, by `build_repetition_key`.
    failed_tags: HashMap<Vec<u8>, u64>,
    failed_claim_count: usize,
    /// The lowest `(tag, label)` of each claim among the failed postings beyond
    /// `FAILED_CLAIM_COUNT_MAX`. A repetition of those is not recognized, so these claims remain.
    discarded_claims: HashMap<(Access, u64), (u64, u64)>,
    /// The lowest `(tag, label)` in `discarded_claims`.
    first_discarded: Option<(u64, u64)>,
    permanent_blocker_label: Option<u64>,
}

impl Schedule {
    pub fn new(ignores_dependencies: bool) -> Schedule {
        Schedule { ignores_dependencies, ..Schedule::default() }
    }

    /// Returns a schedule in which each posting depends on all earlier ones.
    pub fn new_sequential() -> Schedule {
        Schedule { is_sequential: true, ..Schedule::default() }
    }

    /// Returns the label of a failed posting for which another was withheld, and whose repetition
    /// cannot release it, because too many postings have failed.
    pub fn get_permanent_blocker_label(&self) -> Option<u64> {
        self.permanent_blocker_label
    }

    /// Appends `posting`. Tags must ascend. `label` names it in the decisions of other postings.
    pub fn add_posting(&mut self, tag: u64, label: u64, posting: &Posting) {
        if self.ignores_dependencies {
            return self.candidate_tags.push_back(tag);
        }
        self.time.0 = tag;
        let (operation, _) = Operation::decode(&posting.payload).expect("a posting is valid");
        let failed_tag = self.find_failed_tag(&posting.id, &operation);
        let is_barrier = match operation {
            _ if self.is_sequential => true,
            Operation::OpenAccounts { first, count, .. } => match failed_tag {
                None => !self.insert_open_range(first.0, count),
                Some(failed_tag) if self.failed.entries[&failed_tag].is_barrier => true,
                Some(_) => {
                    self.open_ranges.get_mut(&first.0).expect("the failed copy has a range").1 += 1;
                    false
                }
            },
            _ => matches!(operation, Operation::InterestRun { .. }),
        };
        if let Some(copy) = failed_tag.and_then(|tag| self.failed.entries.get_mut(&tag)) {
            copy.repetition_tag = Some(tag);
        }
        let entry = Entry {
            original_tag: failed_tag.unwrap_or(tag),
            repetition_tag: None,
            label,
            operation,
            is_barrier,
            status_time: failed_tag.and_then(|tag| self.failed.entries[&tag].status_time),
            failure_time: None,
            waiting_tags: Vec::new(),
        };
        let is_independent = self.first_discarded.is_none() && self.is_independent(&entry);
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
        self.candidate_tags.push_back(tag);
    }

    /// Returns the tag of the failed entry with `id` and `operation`.
    fn find_failed_tag(&self, id: &[u8], operation: &Operation) -> Option<u64> {
        if self.failed_tags.is_empty() {
            return None;
        }
        self.failed_tags.get(&build_repetition_key(id, operation)).copied()
    }

    /// Returns true only if `entry` transfers money and depends on no posting.
    fn is_independent(&self, entry: &Entry) -> bool {
        let mut is_independent =
            [Access::SetLimit, Access::Open, Access::Barrier].iter().all(|&access| {
                [&self.pending, &self.failed]
                    .iter()
                    .all(|index| index.claims[access as usize].is_empty())
            });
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
        previous_range.is_none_or(|(_, &(previous_last, _))| previous_last < first)
            && self.open_ranges.insert(first, (last, 1)).is_none()
    }

    /// Returns the next tag whose posting no longer waits. Each posting has one decision, which is
    /// returned until `consume_decision` is called.
    pub fn peek_decision(&mut self) -> Option<(u64, Decision)> {
        while self.next_decision.is_none() {
            let tag = self.candidate_tags.pop_front()?;
            self.next_decision = self.evaluate_entry(tag);
        }
        self.next_decision
    }

    /// The caller must later call `record_status` for the tag, also if it is withheld.
    pub fn consume_decision(&mut self) {
        self.next_decision = None;
    }

    fn evaluate_entry(&mut self, tag: u64) -> Option<(u64, Decision)> {
        if self.ignores_dependencies || self.is_unindexed(tag) {
            return Some((tag, Decision::Submit));
        }
        let entry = &self.pending.entries[&tag];
        if let Some(blocker_label) = self.find_discarded_blocker(entry.original_tag, entry) {
            self.permanent_blocker_label.get_or_insert(blocker_label);
            return Some((tag, Decision::Withhold { blocker_label }));
        }
        let pending_tag = self.pending.find_latest_blocker(tag, entry);
        let failed_tag = self.failed.find_latest_blocker(entry.original_tag, entry);
        // A later pending blocker may be the repetition of the failed one.
        if let Some(pending_tag) = pending_tag.filter(|_| pending_tag > failed_tag) {
            let blocker =
                self.pending.entries.get_mut(&pending_tag).expect("each claim has an entry");
            blocker.waiting_tags.push(tag);
            return None;
        }
        let Some(failed_tag) = failed_tag.or_else(|| self.find_new_failure(tag, entry)) else {
            return Some((tag, Decision::Submit));
        };
        let blocker = &self.failed.entries[&failed_tag];
        let entry = self.pending.entries.get_mut(&tag).expect("a candidate is pending");
        entry.failure_time = blocker.failure_time;
        Some((tag, Decision::Withhold { blocker_label: blocker.label }))
    }

    /// If `entry` is a repetition, returns the tag of a failed entry below `end_tag` that it depends on, and
    /// whose `failure_time` is after the status of the previous copy.
    fn find_new_failure(&self, end_tag: u64, entry: &Entry) -> Option<u64> {
        let start_time = entry.status_time?;
        let is_blocker = |time: LogicalTime, tag: u64| {
            let is_repeated_later = self.failed.entries[&tag].repetition_tag > Some(end_tag);
            tag < end_tag && !(time.0 == start_time.0 && is_repeated_later)
        };
        let find_failure = |conflict: Conflict| {
            let range = (conflict, (start_time.0, start_time.1 + 1), 0)
                ..=(conflict, (u64::MAX, u64::MAX), u64::MAX);
            (self.failure_times.range(range).rev().enumerate())
                .find(|&(index, &(_, time, tag))| {
                    is_blocker(time, tag) || index == SKIPPED_FAILURE_COUNT_MAX
                })
                .map(|(_, &(_, time, tag))| (time, tag))
        };
        let mut failure = entry.is_barrier.then(|| find_failure(None)).flatten();
        entry.visit_conflicts(|access, account| {
            failure = failure.max(find_failure(Some((access, account))));
        });
        failure.map(|(_, tag)| tag)
    }

    /// Returns the label of a discarded posting below `tag` that `entry` depends on.
    fn find_discarded_blocker(&self, tag: u64, entry: &Entry) -> Option<u64> {
        let is_earlier = |&(blocker_tag, _): &(u64, u64)| blocker_tag < tag;
        let first_discarded = self.first_discarded.filter(is_earlier)?;
        let mut blocker = entry.is_barrier.then_some(first_discarded);
        entry.visit_conflicts(|access, account| {
            let claim = self.discarded_claims.get(&(access, account));
            blocker = blocker.or(claim.copied().filter(is_earlier));
        });
        blocker.map(|(_, label)| label)
    }

    /// Records the final status of the posting with `tag` and `id`. Unless it or a recent copy is
    /// acknowledged, its dependents are withheld until a later posting repeats its ID and operation.
    pub fn record_status(&mut self, tag: u64, id: &[u8], mut is_acknowledged: bool) {
        let entry = match self.is_unindexed(tag) {
            true => self.unindexed_entries[(tag - self.first_unindexed_tag) as usize].as_ref(),
            false => self.pending.entries.get(&tag),
        };
        let Some(entry) = entry else { return };
        let key = build_repetition_key(id, &entry.operation);
        match is_acknowledged {
            true => self.acknowledged_keys.insert_key(&key),
            false => is_acknowledged = self.acknowledged_keys.contains_key(&key),
        }
        if !is_acknowledged || !self.failed_tags.is_empty() {
            self.index_entries();
        }
        if self.is_unindexed(tag) {
            let entry = self.unindexed_entries[(tag - self.first_unindexed_tag) as usize].take();
            while self.unindexed_entries.pop_front_if(|entry| entry.is_none()).is_some() {
                self.first_unindexed_tag += 1;
            }
            return self.release_credits(&entry.expect("a posting has one status"));
        }
        let mut entry = self.pending.remove_entry(tag).expect("a posting has one status");
        self.time.1 += 1;
        entry.failure_time.get_or_insert(self.time);
        self.candidate_tags.extend(std::mem::take(&mut entry.waiting_tags));
        // The earliest copy represents all.
        let mut first_tag = tag;
        if let Some(copy_tag) = self.failed_tags.remove(&key) {
            let mut copy = self.failed.remove_entry(copy_tag).expect("a failed tag has an entry");
            self.failed_claim_count -= copy.count_claims();
            copy.visit_failure_keys(copy_tag, |key| _ = self.failure_times.remove(&key));
            let failure_time = copy.failure_time.max(entry.failure_time);
            (copy.failure_time, entry.failure_time) = (failure_time, failure_time);
            if copy_tag < tag {
                if entry.original_tag == copy_tag {
                    copy.label = entry.label;
                }
                (first_tag, entry, copy) = (copy_tag, copy, entry);
            }
            self.release_claims(&copy);
        }
        if is_acknowledged {
            return self.release_claims(&entry);
        }
        let failed_claim_count = self.failed_claim_count + entry.count_claims();
        if failed_claim_count > FAILED_CLAIM_COUNT_MAX {
            return self.discard_entry(first_tag, entry);
        }
        self.failed_claim_count = failed_claim_count;
        entry.status_time = Some(self.time);
        entry.visit_failure_keys(first_tag, |key| _ = self.failure_times.insert(key));
        self.failed_tags.insert(key, first_tag);
        self.failed.insert_entry(first_tag, entry);
    }

    /// Replaces a failed entry by its claims, or by a barrier if there are too many of those.
    fn discard_entry(&mut self, tag: u64, mut entry: Entry) {
        self.release_claims(&entry);
        entry.is_barrier |= self.discarded_claims.len() >= FAILED_CLAIM_COUNT_MAX;
        let blocker = (tag, entry.label);
        entry.visit_claims(|access, account| {
            let first_blocker = self.discarded_claims.entry((access, account)).or_insert(blocker);
            *first_blocker = blocker.min(*first_blocker);
        });
        self.first_discarded = self.first_discarded.into_iter().chain([blocker]).min();
    }

    /// Removes `entry` from `open_ranges` and `credit_counts`.
    fn release_claims(&mut self, entry: &Entry) {
        if let Operation::OpenAccounts { first, .. } = entry.operation
            && !entry.is_barrier
        {
            let (_, copy_count) =
                self.open_ranges.get_mut(&first.0).expect("the entry has a range");
            *copy_count -= 1;
            if *copy_count == 0 {
                self.open_ranges.remove(&first.0);
            }
        }
        self.release_credits(entry);
    }

    fn release_credits(&mut self, entry: &Entry) {
        entry.visit_claims(|access, account| {
            if access == Access::Credit
                && let MapEntry::Occupied(count) = self.credit_counts.entry(account)
            {
                count.replace_entry_with(|_, count| (count > 1).then(|| count - 1));
            }
        });
    }
}
