//! Random holds, exchanges and controls on real processes while nodes are killed, compared with the
//! independent model of the ledger's manual.

#[path = "../../../ledger/tests/model/generator.rs"]
mod generator;
#[path = "../../../ledger/tests/model/specification.rs"]
mod specification;

use std::collections::{BTreeMap, BTreeSet};

use generator::{CLIENT_COUNT, Generator};
use lanecast_client::Tail;
use lanecast_ledger::{
    AccountId, HoldId, Leg, Operation, PAYLOAD_SPLIT, StatementQuery, get_result_name,
};
use lanecast_postings::{Record, Value};
use lanecast_protocol::limits::{PAYLOAD_BYTES_MAX, TRANSACTION_ID_BYTES_MAX};
use lanecast_protocol::{HistoryPolicy, Position};
use lanecast_testbed::workload::Topology;
use specification::Model;

use crate::apply_only::{FULL_REPLICAS, build_mixed_topology};
use crate::archive::build_retention;
use crate::archive_restore::{archive_whole_order, start_stopped_nodes, wipe_all_nodes};
use crate::support::*;

const ROUND_COUNT: usize = 24;
const OPERATIONS_PER_ROUND: usize = 400;
/// Holds expire within a few rounds, so that posts, voids and the cluster's expiries race.
const TIMEOUT_MS_MAX: u32 = 600;
/// The first replica submits the expiries.
const FAULTY_NODES: [&str; 2] = ["replica-east-1", "lane-east-1"];

fn build_model() -> Model {
    Model { has_version_2: true, has_version_3: true, time_ms: 1 << 40, ..Model::default() }
}

/// The model's state after the order that `tail` has read, and what each client should see of it.
struct Replay {
    tail: Tail,
    model: Model,
    /// By position.
    results: Vec<(Posting, &'static str)>,
    /// The position, kind and amount of each account's entries.
    statements: BTreeMap<u64, Vec<(Position, &'static str, i128)>>,
    visible_positions: BTreeMap<u32, Vec<Position>>,
}

impl Replay {
    fn start(cluster: &TestCluster) -> Replay {
        Replay {
            tail: cluster.open_reader(OPERATOR).tail(Position(0)),
            model: build_model(),
            results: Vec::new(),
            statements: BTreeMap::new(),
            visible_positions: BTreeMap::new(),
        }
    }

    async fn compare_calls(&mut self, cluster: &TestCluster, calls: &[Call]) {
        self.read_to_head(cluster).await;
        assert_all_acknowledged(calls);
        for call in calls {
            let (posting, name) = &self.results[call.status.get_position().unwrap().0 as usize];
            assert_eq!(
                (&posting.id, Some(*name)),
                (&call.posting.id, call.result.map(get_result_name))
            );
        }
    }

    async fn read_to_head(&mut self, cluster: &TestCluster) {
        let head = cluster.open_reader(OPERATOR).fetch_head_position().await.unwrap();
        while self.tail.get_next_position() < head {
            let batch = self.tail.receive().await.unwrap();
            for (position, transaction, result) in batch.iter() {
                let client = transaction.client_id.0;
                let posting = Posting::from_bytes(client, transaction.id, transaction.payload);
                self.model.time_ms = batch.find_time(position).unwrap().to_unix_ms();
                let outcome = self.model.apply_payload(client, transaction.payload);
                let name = outcome.as_ref().map_or_else(|name| *name, |_| "posted");
                assert_eq!(get_result_name(result), name, "{posting:?} at position={position}");
                self.results.push((posting, name));
                let effects = outcome.unwrap_or_default();
                for (account, kind, amount) in effects.entries {
                    self.statements.entry(account).or_default().push((position, kind, amount));
                }
                for bank in 1..CLIENT_COUNT {
                    if bank == client || effects.is_public || effects.readers.contains(&bank) {
                        self.visible_positions.entry(bank).or_default().push(position);
                    }
                }
            }
        }
    }

    /// Later positions hold only expiries that are rejected.
    async fn compare_reads(&self, cluster: &TestCluster) {
        let (end, mut reader) = (self.tail.get_next_position(), cluster.open_reader(OPERATOR));
        let (request, expected) = self.model.build_balance_query();
        assert_eq!(reader.query(end, &request).await.unwrap().response, expected);
        for (&account, expected) in &self.statements {
            let query = StatementQuery::new(AccountId(account));
            let page = reader.fetch_statement_page(end, &query).await.unwrap();
            let entries = page.entries.iter().map(|entry| {
                let mut fields = Record::from_statement_entry(entry).0.into_iter();
                let Some((_, Value::Name(kind))) = fields.find(|field| field.0 == "kind") else {
                    panic!("{entry:?} has no kind");
                };
                (entry.position, kind, i128::from(entry.change.get_amount()))
            });
            assert_eq!(&Vec::from_iter(entries), expected, "account={account}");
            assert_eq!(page.get_closing_balance() as i128, self.model.accounts[&account].balance);
        }
        for (&bank, expected) in &self.visible_positions {
            let (mut tail, mut positions) =
                (cluster.open_reader(bank).tail(Position(0)), Vec::new());
            while tail.get_next_position() < end {
                positions.extend(tail.receive().await.unwrap().iter().map(|row| row.0));
            }
            assert_eq!(&positions, expected, "bank={bank}");
        }
    }
}

/// Returns once no hold is open. `command` runs while some are.
async fn run_operations(cluster: &mut TestCluster, command: &str) -> Replay {
    cluster.wait_until_ready().await.unwrap();
    let mut replay = Replay::start(cluster);
    let mut generator = Generator::new(0, TIMEOUT_MS_MAX);
    for round in 0..ROUND_COUNT {
        // The calls of a round are concurrent, so their order differs from this forecast.
        let mut forecast = replay.model.clone();
        let postings = Vec::from_iter((0..OPERATIONS_PER_ROUND).map(|index| {
            let (client, payload) = generator.generate_submission(&forecast);
            _ = forecast.apply_payload(client, &payload);
            Posting::from_bytes(client, format!("{round}-{index}").as_bytes(), &payload)
        }));
        match round % 12 {
            4 => cluster.kill_node(FAULTY_NODES[round / 12]).unwrap(),
            8 => cluster.restart_node(FAULTY_NODES[round / 12]).unwrap(),
            _ => {}
        }
        let calls = cluster.submit_postings(postings).await;
        if round % 12 == 10 {
            run_command(&mut cluster.build_command(command), 0).await;
        }
        replay.compare_calls(cluster, &calls).await;
    }
    // The operator voids the holds with a changed or maximal timeout. The idle cluster expires the rest.
    let horizon_ms = replay.model.time_ms + u64::from(TIMEOUT_MS_MAX);
    let holds = replay.model.holds.iter().filter(|(_, hold)| hold.expiry_ms > horizon_ms);
    let voids = Vec::from_iter(holds.map(|(&(debit, number), hold)| {
        let (debit, credit) = (AccountId(debit), AccountId(hold.leg.credit));
        let operation = Operation::Void { debit, credit, hold: HoldId(number) };
        Posting::new(OPERATOR, &format!("void-{debit}-{number}"), &operation)
    }));
    cluster.submit_postings(voids).await;
    wait_until("the cluster has expired its holds", async || {
        replay.read_to_head(cluster).await;
        replay.model.holds.is_empty()
    })
    .await;
    replay.compare_reads(cluster).await;
    cluster.wait_until_replicas_agree(replay.tail.get_next_position()).await;

    let kinds = BTreeSet::from_iter(replay.statements.values().flatten().map(|entry| entry.1));
    assert!(kinds.is_superset(&["hold_posted", "voided", "expired"].into()), "{kinds:?}");
    replay
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn results_tails_and_statements_agree_with_the_model_across_kills() {
    run_operations(&mut TestCluster::start_without_accounts(|_| {}).await, "snapshot").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn apply_only_replicas_and_a_restored_checkpoint_agree_with_the_model() {
    let mut cluster = TestCluster::start_without_accounts(|options| {
        options.retention = build_retention(HistoryPolicy::Archive, "archive");
        options.topology = Some(Topology {
            regions: vec!["east".to_owned()],
            lane_count: 4,
            replica_count: 8,
            full_replica_count: Some(2),
            tail_shard_count: Some(2),
            ..Topology::build_small()
        });
    })
    .await;
    let replay = run_operations(&mut cluster, "archive checkpoint").await;
    archive_whole_order(&cluster).await;
    for command in ["verify", "verify --from-checkpoint"] {
        cluster.run_operation(command).await;
    }
    wipe_all_nodes(&mut cluster);
    cluster.run_operation("restore --from-archive --new-epoch").await;
    start_stopped_nodes(&mut cluster).await;
    replay.compare_reads(&cluster).await;
}

/// Returns one operation of each tag at every length around its start and end and at the largest length, the largest
/// `multi_transfer`, and payloads with unknown tags and wrong counts.
fn build_edge_payloads() -> Vec<(u32, Vec<u8>)> {
    let mut forecast = build_model();
    let (mut generator, mut operations) = (Generator::new(0, TIMEOUT_MS_MAX), BTreeMap::new());
    for _ in 0..ROUND_COUNT * OPERATIONS_PER_ROUND {
        let (client, payload) = generator.generate_submission(&forecast);
        if forecast.apply_payload(client, &payload).err() != Some("malformed_operation") {
            let operation = PAYLOAD_SPLIT.split_payload(&payload).0;
            operations.insert(payload[0], (client, operation.to_vec()));
        }
    }
    assert_eq!(operations.len(), PAYLOAD_SPLIT.0.len(), "tags={:?}", operations.keys());
    let leg = Leg { debit: AccountId(1), credit: AccountId(2), amount: 1 };
    let mut largest = Vec::new();
    Operation::MultiTransfer { legs: vec![leg; (PAYLOAD_BYTES_MAX - 3) / 24] }
        .encode(b"", &mut largest);
    let mut payloads = Vec::new();
    for (client, mut payload) in operations.into_values().chain([(1, largest)]) {
        let end = payload.len();
        payload.resize(PAYLOAD_BYTES_MAX, 2);
        let lengths = (0..4).chain(end.saturating_sub(2)..end + 3).chain([PAYLOAD_BYTES_MAX]);
        payloads.extend(lengths.map(|length| (client, payload[..length].to_vec())));
    }
    for tag in [0, 3, 15, 18, 0xff] {
        for (length, byte) in [(30, 0), (30, 1), (PAYLOAD_BYTES_MAX - 1, 0xff)] {
            payloads.push((OPERATOR, [vec![tag], vec![byte; length]].concat()));
        }
    }
    payloads
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn both_kinds_of_replica_give_edge_payloads_the_results_of_the_model() {
    let mut cluster = TestCluster::start_without_accounts(|options| {
        options.topology = Some(build_mixed_topology());
    })
    .await;
    cluster.wait_until_ready().await.unwrap();
    let mut postings = Vec::new();
    for id_bytes in [1, TRANSACTION_ID_BYTES_MAX] {
        for (index, (client, payload)) in build_edge_payloads().into_iter().enumerate() {
            let id = vec![u8::try_from(index).unwrap(); id_bytes];
            postings.push(Posting::from_bytes(client, &id, &payload));
        }
    }
    // Only apply-only replicas answer. The large payloads put the small ones into batches with columns.
    cluster.kill_nodes(&FULL_REPLICAS).unwrap();
    let calls = cluster.submit_postings(postings).await;
    FULL_REPLICAS.iter().for_each(|name| cluster.restart_node(name).unwrap());
    let mut replay = Replay::start(&cluster);
    replay.compare_calls(&cluster, &calls).await;
    cluster.wait_until_replicas_agree(replay.tail.get_next_position()).await;
}
