//! Compares the ledger with an independent model of its manual on two million random operations, across
//! snapshots and the activation of rule versions 2 and 3.

mod generator;
mod specification;

use std::collections::BTreeMap;

use generator::{CLIENT_COUNT, Generator, Submission};
use lanecast_ledger::{Ledger, get_result_name};
use lanecast_protocol::{
    Batch, ClientId, CommitTime, Position, ResultCode, RuleVersion, StateMachine, Transaction,
};
use rand::RngExt;
use specification::{Model, OPERATOR};

const THREAD_COUNT: u64 = 8;
const SEED_COUNT: u64 = 800;
const OPERATIONS_PER_SEED: u64 = 2500;
const START_TIME_MS: u64 = 1_800_000_000_000;

/// The number of operations by tag and result.
type ResultCounts = BTreeMap<(u8, &'static str), u64>;

struct Comparison<'a> {
    seed: u64,
    generator: Generator,
    model: Model,
    ledger: Ledger,
    position: u64,
    /// The parts of a snapshot in progress, and the whole snapshot from its start.
    snapshot: Option<(Vec<u8>, Vec<u8>)>,
    counts: &'a mut ResultCounts,
}

fn build_transaction((client, payload): &Submission) -> Transaction<'_> {
    Transaction { client_id: ClientId(*client), id: b"id", payload }
}

fn write_snapshot(ledger: &Ledger) -> Vec<u8> {
    let mut snapshot = Vec::new();
    ledger.write_snapshot(&mut snapshot).unwrap();
    snapshot
}

impl Comparison<'_> {
    fn get_time(&self) -> CommitTime {
        CommitTime::from_unix_ms(self.model.time_ms).unwrap()
    }

    fn apply_batch(&mut self) {
        let (mut submissions, mut expected) = (Vec::new(), Vec::new());
        for _ in 0..self.generator.random.random_range(1..=12) {
            let (client, payload) = self.generator.generate_submission(&self.model);
            expected.push(self.model.apply_payload(client, &payload));
            submissions.push((client, payload));
        }
        let (previous_digest, mut results) = (self.ledger.compute_digest(), Vec::new());
        let batch: Batch = submissions.iter().map(build_transaction).collect();
        self.ledger.set_commit_time(self.get_time());
        self.ledger.apply_batch(Position(self.position), &batch, &mut results);
        assert_eq!(results.len(), submissions.len());
        for ((submission, expected), &result) in submissions.iter().zip(&expected).zip(&results) {
            let context = (self.seed, self.position, submission);
            let name = expected.as_ref().map_or_else(|name| *name, |_| "posted");
            assert_eq!(get_result_name(result), name, "{context:?}");
            *self.counts.entry((submission.1[0], name)).or_default() += 1;
            self.position += 1;

            let (transaction, mut readers) = (build_transaction(submission), Vec::new());
            let has_list = self.ledger.list_readers(transaction, result, &mut readers);
            for bank in 1..=CLIENT_COUNT {
                let is_reader = bank == submission.0
                    || expected.as_ref().is_ok_and(|it| it.is_public || it.readers.contains(&bank));
                let is_visible = self.ledger.is_visible_to(ClientId(bank), transaction, result);
                assert_eq!(is_visible, is_reader, "bank={bank}, {context:?}");
                let is_listed =
                    !has_list || bank == submission.0 || readers.contains(&ClientId(bank));
                assert!(is_listed || !is_reader, "bank={bank} is not listed, {context:?}");
            }
        }
        if !results.contains(&ResultCode::SUCCESS) {
            assert_eq!(self.ledger.compute_digest(), previous_digest, "seed={}", self.seed);
        }
    }

    fn compare_accounts(&mut self) {
        let (request, expected) = self.model.build_balance_query();
        if !expected.is_empty() {
            let response = self.ledger.answer_query(ClientId::OPERATOR, &request).unwrap();
            assert_eq!(response, expected, "seed={}, position={}", self.seed, self.position);
        }
        let mut sums = BTreeMap::<_, i128>::new();
        for account in self.model.accounts.values() {
            *sums.entry(account.currency).or_default() += account.balance;
        }
        assert!(sums.values().all(|&sum| sum == 0), "{sums:?}");
        self.ledger.verify_next_part().unwrap();
    }

    /// The ledger proposes the expiry of exactly the holds that are due.
    fn compare_timers(&mut self) {
        let mut model = self.model.clone();
        for payload in self.ledger.list_timer_payloads(self.get_time(), self.position) {
            assert_eq!(model.apply_payload(OPERATOR, &payload).err(), None, "seed={}", self.seed);
        }
        let overdue = model.holds.values().find(|hold| hold.expiry_ms <= model.time_ms);
        assert!(overdue.is_none(), "seed={}, {overdue:?}", self.seed);
    }

    fn restore_ledger(&mut self) {
        let (snapshot, mut ledger) = (write_snapshot(&self.ledger), Ledger::default());
        ledger.restore_snapshot(&mut &snapshot[..]).unwrap();
        let versions = [true, self.model.has_version_2, self.model.has_version_3];
        ledger.set_rule_version(RuleVersion(versions.map(u32::from).iter().sum()));
        assert_eq!(ledger.compute_digest(), self.ledger.compute_digest(), "seed={}", self.seed);
        (self.ledger, self.snapshot) = (ledger, None);
    }

    /// A snapshot that is written while operations continue has the state of its start.
    fn advance_snapshot(&mut self) {
        let Some((parts, expected)) = &mut self.snapshot else {
            let expected = write_snapshot(&self.ledger);
            self.snapshot = self.ledger.begin_snapshot().then(|| (Vec::new(), expected));
            return;
        };
        if !self.ledger.write_snapshot_part(parts) {
            assert!(parts == expected, "seed={}, position={}", self.seed, self.position);
            *self.counts.entry((0, "incremental snapshot")).or_default() += 1;
            self.snapshot = None;
        }
    }

    /// Makes the model's accounts span two blocks. No operation names these, so the model omits them.
    fn open_unused_accounts(&mut self) {
        let count: u32 = 4096 - self.generator.random.random_range(1..20);
        let fields =
            [&[1][..], &0x5555_5555_5555_0000u64.to_le_bytes(), &count.to_le_bytes(), &[0; 12]];
        let (submission, mut results) = ((OPERATOR, fields.concat()), Vec::new());
        let batch: Batch = [build_transaction(&submission)].into_iter().collect();
        self.ledger.apply_batch(Position(self.position), &batch, &mut results);
        assert_eq!(results, [ResultCode::SUCCESS]);
        self.position += 1;
    }

    fn run_operations(&mut self) {
        let activation_position = self.seed % 2 * self.generator.random.random_range(0..400);
        if self.seed.is_multiple_of(5) {
            self.open_unused_accounts();
        }
        while self.position < OPERATIONS_PER_SEED {
            if self.position >= activation_position && !self.model.has_version_2 {
                self.model.has_version_2 = true;
                self.ledger.set_rule_version(RuleVersion(2));
            }
            let is_due = self.seed >= SEED_COUNT / 2 && self.position >= 2 * activation_position;
            if is_due && !self.model.has_version_3 {
                self.model.has_version_3 = true;
                self.ledger.set_rule_version(RuleVersion(3));
            }
            self.model.time_ms += self.generator.random.random_range(0..3);
            self.apply_batch();
            self.compare_accounts();
            match self.generator.random.random_range(0..100) {
                0 => self.restore_ledger(),
                1..10 => self.compare_timers(),
                10..30 => self.advance_snapshot(),
                _ => {}
            }
        }
    }
}

fn compare_seeds(seeds: impl Iterator<Item = u64>) -> ResultCounts {
    let mut counts = ResultCounts::new();
    for seed in seeds {
        Comparison {
            seed,
            generator: Generator::new(seed, 12),
            model: Model { time_ms: START_TIME_MS, ..Model::default() },
            ledger: Ledger::default(),
            position: 0,
            snapshot: None,
            counts: &mut counts,
        }
        .run_operations();
    }
    counts
}

#[test]
fn ledger_agrees_with_the_model_of_its_manual() {
    let threads = Vec::from_iter((0..THREAD_COUNT).map(|index| {
        std::thread::spawn(move || {
            compare_seeds((index..SEED_COUNT).step_by(THREAD_COUNT as usize))
        })
    }));
    let mut counts = ResultCounts::new();
    for (key, count) in threads.into_iter().flat_map(|thread| thread.join().unwrap()) {
        *counts.entry(key).or_default() += count;
    }
    println!("{counts:?}");
    for tag in (1..=16).chain([254]) {
        assert!(counts.get(&(tag, "posted")) >= Some(&100), "tag={tag} is rarely posted");
    }
    // The limits on accounts and holds are beyond the model's size.
    for name in
        (1..=32).filter(|code| ![10, 22].contains(code)).map(ResultCode).map(get_result_name)
    {
        assert!(counts.keys().any(|key| key.1 == name), "no operation has result={name}");
    }
    assert!(counts.contains_key(&(0, "incremental snapshot")));
}
