//! Checks the calls of some clients against the order in one pass, without storing the order.
//!
//! Each client's transactions are sorted by the position that their answers state, and merged with
//! the stream. In a correct history each applied transaction is the next one of its client, or one
//! that got no answer. Only the others are kept, so the check needs 4 bytes per transaction.

use std::collections::BTreeMap;

use rayon::prelude::*;

use crate::findings::ViolationSet;
use crate::log_file::{HistoryFormat, Record};
use crate::submissions::{classify_answer, describe_answer};
use crate::trace_format::TraceFormat;
use crate::{
    Attempt, OrderSums, RealTimeSummary, Status, Violation, ViolationKind, compute_id_fingerprint,
    compute_payload_fingerprint,
};

/// The limit on the applied transactions of one client that wait to be attributed to a call.
const UNEXPECTED_COUNT_MAX: usize = 1 << 12;

/// The calls of one client, grouped by transaction ID. A key identifies one group.
pub trait ClientCalls: Sync {
    fn get_client_id(&self) -> u32;

    /// Returns one key per transaction ID that was sent.
    fn list_keys(&self) -> Vec<u32>;

    /// Returns a position that an answer for `key` stated.
    fn find_stated_position(&self, key: u32) -> Option<u64>;

    /// Replaces `attempts` with all attempts of `key`, of which there is at least one.
    fn read_attempts(&self, key: u32, attempts: &mut Vec<Attempt>);
}

/// The outcome of a [`StreamChecker`].
#[derive(Clone, Debug)]
pub struct StreamFindings {
    pub violations: Vec<Violation>,
    /// The position after the last transaction.
    pub end_position: u64,
    /// A hash of every transaction of the stream with its position and result.
    pub order_digest: u64,
    /// The number of transactions in the stream, for each checked client.
    pub applied_counts: BTreeMap<u32, u64>,
    pub real_time: RealTimeSummary,
}

/// Checks P1, P3, P6 and validity for the given clients, and that the stream has no gap.
pub struct StreamChecker<'a> {
    /// Indexed by client ID.
    clients: Vec<Option<ClientMatcher<'a>>>,
    checker: TransactionChecker,
    end_position: u64,
    order_digest: u64,
}

impl<'a> StreamChecker<'a> {
    /// Requires distinct client IDs. The attempts' times start near 0; see [`RealTimeSummary`].
    pub fn new(clients: &[&'a dyn ClientCalls]) -> StreamChecker<'a> {
        let matchers: Vec<_> = clients.par_iter().map(|&calls| ClientMatcher::new(calls)).collect();
        let mut clients = Vec::new();
        for matcher in matchers {
            let index = matcher.calls.get_client_id() as usize;
            clients.resize_with(clients.len().max(index + 1), || None);
            assert!(clients[index].replace(matcher).is_none(), "client_id={index} is repeated");
        }
        let checker = TransactionChecker::default();
        StreamChecker { clients, checker, end_position: 0, order_digest: 0 }
    }

    /// Takes the next transaction of the order, of any client. The first is at position 0.
    pub fn check_transaction(
        &mut self,
        position: u64,
        client_id: u32,
        id: &[u8],
        payload: &[u8],
        result: u16,
    ) {
        let expected = std::mem::replace(&mut self.end_position, position + 1);
        if position != expected {
            let describe = || format!("read position={position}; expected position={expected}");
            self.checker.violations.record(ViolationKind::Gap, describe);
        }
        let id_fingerprint = compute_id_fingerprint(client_id, id);
        let record = Record::new(id_fingerprint, compute_payload_fingerprint(payload), result);
        self.order_digest = record.compute_hash(position, self.order_digest);
        if let Some(Some(client)) = self.clients.get_mut(client_id as usize) {
            client.match_record(position, record, &mut self.checker);
        }
    }

    /// Ends the stream. An acknowledged transaction that it did not contain is lost.
    pub fn finish_check(mut self) -> StreamFindings {
        if self.end_position == 0 {
            let describe = || "the order has no transaction".to_owned();
            self.checker.violations.record(ViolationKind::EmptyHistory, describe);
        }
        let mut applied_counts = BTreeMap::new();
        for client in self.clients.into_iter().flatten() {
            applied_counts.insert(client.calls.get_client_id(), client.applied_count);
            client.report_unmatched(self.end_position, &mut self.checker);
        }
        StreamFindings {
            violations: self.checker.violations.into_violations(),
            end_position: self.end_position,
            order_digest: self.order_digest,
            applied_counts,
            real_time: self.checker.real_time,
        }
    }
}

/// The outcome of [`sum_answers`].
#[derive(Clone, Debug, Default)]
pub struct AnswerFindings {
    pub violations: Vec<Violation>,
    pub sums: OrderSums,
    /// The number of transactions in `sums`, for each client.
    pub answered_counts: BTreeMap<u32, u64>,
    pub real_time: RealTimeSummary,
}

/// Sums the transactions that have a position and a result. Checks that all answers to one ID agree,
/// and P6 within each client. Requires distinct client IDs, and times that start near 0.
pub fn sum_answers(clients: &[&dyn ClientCalls]) -> AnswerFindings {
    let sum_client = |&calls: &&dyn ClientCalls| {
        let (mut checker, mut sums) = (TransactionChecker::default(), OrderSums::default());
        for key in ClientMatcher::new(calls).remaining_keys.into_iter().rev() {
            let id = checker.load_attempts(calls, key);
            let answer = checker.attempts.iter().find_map(|attempt| {
                let record = Record::new(id, attempt.payload_fingerprint, attempt.result?);
                Some((attempt.position?, record))
            });
            match answer {
                Some((position, record)) => {
                    checker.check_applied(position, record);
                    sums.add_record(position, record);
                }
                None => checker.violations.record(ViolationKind::IncompleteAnswer, || {
                    describe_call(checker.client_id, &checker.attempts[0])
                }),
            }
        }
        (checker, sums)
    };
    let outcomes: Vec<_> = clients.par_iter().map(sum_client).collect();
    let (mut findings, mut violations) = (AnswerFindings::default(), ViolationSet::default());
    for (calls, (checker, sums)) in clients.iter().zip(outcomes) {
        findings.answered_counts.insert(calls.get_client_id(), sums.count_transactions());
        findings.sums.merge(&sums);
        findings.real_time.merge(&checker.real_time);
        violations = violations.merge(checker.violations);
    }
    AnswerFindings { violations: violations.into_violations(), ..findings }
}

/// Attributes the applied transactions of one client to its calls.
struct ClientMatcher<'a> {
    calls: &'a dyn ClientCalls,
    /// The keys that the stream has not reached, by descending stated position. Those without a
    /// position are last, so the first record moves them to `unmatched`.
    remaining_keys: Vec<u32>,
    /// By ID fingerprint, the keys that were not found at a stated position.
    unmatched: BTreeMap<u64, u32>,
    /// By ID fingerprint, the applied transactions for which no call was waiting.
    unexpected: BTreeMap<u64, (u64, Record)>,
    applied_count: u64,
}

impl<'a> ClientMatcher<'a> {
    fn new(calls: &'a dyn ClientCalls) -> ClientMatcher<'a> {
        let mut remaining_keys = calls.list_keys();
        remaining_keys.par_sort_unstable_by_key(|&key| calls.find_stated_position(key));
        remaining_keys.reverse();
        let (unmatched, unexpected) = Default::default();
        ClientMatcher { calls, remaining_keys, unmatched, unexpected, applied_count: 0 }
    }

    fn match_record(&mut self, position: u64, record: Record, checker: &mut TransactionChecker) {
        self.applied_count += 1;
        let (calls, id) = (self.calls, record.id_fingerprint);
        let is_reached = |key: &mut u32| calls.find_stated_position(*key) <= Some(position);
        while let Some(key) = self.remaining_keys.pop_if(is_reached) {
            let own_id = checker.load_attempts(calls, key);
            if own_id == id {
                return checker.check_applied(position, record);
            }
            self.unmatched.insert(own_id, key);
        }
        if let Some(key) = self.unmatched.remove(&id) {
            checker.load_attempts(calls, key);
            checker.check_applied(position, record);
        } else if let Some(&(first_position, _)) = self.unexpected.get(&id) {
            checker.violations.record(ViolationKind::RepeatedId, || {
                format!("{}, and position={first_position} too", describe_record(position, record))
            });
        } else if self.unexpected.len() < UNEXPECTED_COUNT_MAX {
            self.unexpected.insert(id, (position, record));
        } else {
            let describe = || describe_record(position, record);
            checker.violations.record(ViolationKind::UnexpectedTransaction, describe);
        }
    }

    fn report_unmatched(mut self, end_position: u64, checker: &mut TransactionChecker) {
        for &key in self.unmatched.values().chain(&self.remaining_keys) {
            let id = checker.load_attempts(self.calls, key);
            match self.unexpected.remove(&id) {
                Some((position, record)) => _ = checker.check_answers(position, record),
                None => checker.check_absent(end_position),
            }
        }
        if self.unexpected.is_empty() {
            return;
        }
        // An ID that is still unexpected and was sent has been matched at another position.
        for key in self.calls.list_keys() {
            let id = checker.load_attempts(self.calls, key);
            if let Some((position, record)) = self.unexpected.remove(&id) {
                checker.violations.record(ViolationKind::RepeatedId, || {
                    format!("{}, and another position too", describe_record(position, record))
                });
            }
        }
        for (position, record) in self.unexpected.into_values() {
            let describe = || describe_record(position, record);
            checker.violations.record(ViolationKind::NeverSubmitted, describe);
        }
    }
}

/// Checks the attempts of one transaction ID at a time.
#[derive(Default)]
struct TransactionChecker {
    client_id: u32,
    attempts: Vec<Attempt>,
    /// The latest first submission among the positions so far, and its position.
    latest_start: (u64, u64),
    real_time: RealTimeSummary,
    violations: ViolationSet,
}

impl TransactionChecker {
    /// Selects the attempts that the other methods check, and returns their ID fingerprint.
    fn load_attempts(&mut self, calls: &dyn ClientCalls, key: u32) -> u64 {
        self.client_id = calls.get_client_id();
        calls.read_attempts(key, &mut self.attempts);
        self.attempts[0].id_fingerprint
    }

    /// Checks the answers and P6. Requires that `position` ascends from call to call.
    fn check_applied(&mut self, position: u64, record: Record) {
        let answer_us = self.check_answers(position, record);
        let (latest_start_us, earlier_position) = self.latest_start;
        if let Some(answer_us) = answer_us.filter(|&answer_us| answer_us < latest_start_us) {
            self.violations.record(ViolationKind::RealTimeOrder, || {
                format!(
                    "position={earlier_position} was first submitted at start_us=\
                     {latest_start_us}, but position={position} was acknowledged at \
                     end_us={answer_us}"
                )
            });
        }
        let start_us =
            self.attempts.iter().map(|attempt| attempt.start_us).fold(u64::MAX, u64::min);
        self.latest_start = self.latest_start.max((start_us, position));
        self.real_time.add_transaction(position, start_us, answer_us);
    }

    /// Compares the attempts with `record`, and returns when `position` was first stated.
    fn check_answers(&mut self, position: u64, record: Record) -> Option<u64> {
        let (attempts, describe) = (&self.attempts, || describe_record(position, record));
        for attempt in attempts {
            if let Some(kind) = classify_answer(attempt, position as usize, record) {
                self.violations.record(kind, || {
                    format!("{}, but {}", describe_call(self.client_id, attempt), describe())
                });
            }
        }
        if attempts.iter().filter(|attempt| attempt.status == Status::Ordered).count() > 1 {
            self.violations.record(ViolationKind::OrderedTwice, describe);
        }
        let mut submissions = (attempts.iter())
            .filter(|attempt| attempt.payload_fingerprint == record.get_payload_fingerprint())
            .peekable();
        if submissions.peek().is_none() {
            self.violations.record(ViolationKind::NeverSubmitted, describe);
        } else if submissions.all(|attempt| attempt.status == Status::Refused) {
            self.violations.record(ViolationKind::RefusedButApplied, describe);
        }
        let answers = attempts.iter().filter(|attempt| attempt.position == Some(position));
        answers.map(|attempt| attempt.end_us).min()
    }

    /// Checks attempts whose ID is not in the order.
    fn check_absent(&mut self, end_position: u64) {
        for attempt in self.attempts.iter().filter(|attempt| attempt.status.has_position()) {
            self.violations.record(ViolationKind::LostTransaction, || {
                let call = describe_call(self.client_id, attempt);
                format!("{call}, but none of {end_position} positions has its ID")
            });
        }
    }
}

fn describe_call(client_id: u32, attempt: &Attempt) -> String {
    format!("a call of client_id={client_id} {}", describe_answer(&TraceFormat, attempt))
}

fn describe_record(position: u64, record: Record) -> String {
    format!("position={position} has {}", TraceFormat.describe_record(record))
}
