//! Holds, currencies and controls on real processes.

use std::time::{Duration, Instant};

use lanecast_client::request_result_scrub;
use lanecast_ledger::*;
use lanecast_protocol::{Endpoint, HistoryPolicy, Position, ResultCode, Role};
use lanecast_transport::Connector;

use crate::archive::{REPLICA_NAMES, build_retention};
use crate::archive_restore::{archive_whole_order, start_stopped_nodes, wipe_all_nodes};
use crate::doc_examples::{parse_examples, run_examples_on_cluster};
use crate::statements::base_snapshot::damage_results_and_statements;
use crate::support::*;

const BANK_GUIDE: &str = include_str!("../../../../docs/bank-guide.md");

/// Returns a hold of 1 from bank 1 to bank 2, on the accounts of [`TestCluster::open_accounts`].
pub fn build_reservation(hold: u64, timeout_ms: u32) -> Posting {
    let (debit, credit) = (AccountId(10), AccountId(20));
    let operation = Operation::Reserve { debit, credit, amount: 1, hold: HoldId(hold), timeout_ms };
    Posting::new(1, &format!("reserve-{hold}"), &operation)
}

pub async fn submit_and_name_results(
    cluster: &TestCluster,
    postings: impl IntoIterator<Item = Posting>,
) -> Vec<&'static str> {
    let calls = cluster.submit_postings(postings).await;
    calls.iter().map(|call| get_result_name(call.result.unwrap())).collect()
}

async fn read_account(cluster: &TestCluster, account: u64) -> AccountBalance {
    let mut reader = cluster.open_reader(OPERATOR);
    let head = reader.fetch_head_position().await.unwrap();
    let answer = reader.query(head, &encode_balance_query(&[AccountId(account)])).await.unwrap();
    decode_balance_response(&answer.response).unwrap()[0]
}

async fn wait_for_reserved_amount(cluster: &TestCluster, expected: u64) {
    let is_reached = async || read_account(cluster, 10).await.reserved == expected;
    wait_until(&format!("reserved={expected}"), is_reached).await;
}

/// Returns the posted operations in the tail of `client`.
async fn read_operations(cluster: &TestCluster, client: u32) -> Vec<(Position, Operation)> {
    let reader = cluster.open_reader(client);
    let end = reader.fetch_head_position().await.unwrap();
    let (mut tail, mut operations) = (reader.tail(Position(0)), Vec::new());
    while tail.get_next_position() < end {
        let batch = tail.receive().await.unwrap();
        let posted = batch.iter().filter(|&(.., result)| result == ResultCode::SUCCESS);
        operations
            .extend(posted.map(|(at, item, _)| (at, Operation::decode(item.payload).unwrap().0)));
    }
    operations
}

async fn read_expiries(cluster: &TestCluster, client: u32) -> Vec<(Position, Operation)> {
    let mut operations = read_operations(cluster, client).await;
    operations.retain(|(_, operation)| matches!(operation, Operation::Expire { .. }));
    operations
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clearing_day_of_the_bank_guide_survives_a_killed_leader() {
    let (_, section) = BANK_GUIDE.split_once("## 6. A clearing day").unwrap();
    let examples = parse_examples(section.split("\n## ").next().unwrap());
    assert!(examples.len() >= 10, "example_count={}", examples.len());
    let mut cluster = TestCluster::start_with_options(|options| {
        options.retention = build_retention(HistoryPolicy::Archive, "archive");
    })
    .await;
    let load = Load::start(&cluster, "load", LoadOptions { rate: 600, ..LoadOptions::default() });
    let day = tokio::spawn(run_examples_on_cluster(&cluster, examples));
    let mut tail = cluster.open_reader(OPERATOR).tail(Position(0));
    wait_until("the first hold is open", async || {
        let is_hold =
            |payload| matches!(Operation::decode(payload), Ok((Operation::Reserve { .. }, _)));
        let batch = tail.receive().await.unwrap();
        day.is_finished() || batch.iter().any(|(_, transaction, _)| is_hold(transaction.payload))
    })
    .await;
    // It leads lanes of the region of bank 2, which submits next.
    cluster.kill_node("lane-central-1").unwrap();
    let has_ended_early = day.is_finished();
    day.await.unwrap().unwrap_or_else(|cause| panic!("{cause}"));
    assert!(!has_ended_early);
    let calls = load.finish_calls().await;
    assert_all_acknowledged(&calls);
    assert_prompt_answers(&calls);

    cluster.restart_node("lane-central-1").unwrap();
    let head = cluster.open_reader(OPERATOR).fetch_head_position().await.unwrap();
    cluster.wait_until_replicas_agree(head).await;
    archive_whole_order(&cluster).await;
    cluster.run_operation("verify").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn holds_expire_once_on_an_idle_cluster_across_faults() {
    let mut cluster = TestCluster::start_with_options(|options| {
        options.retention = build_retention(HistoryPolicy::Archive, "archive");
    })
    .await;
    let reserve_holds = async |cluster: &TestCluster, holds: std::ops::Range<u64>, timeout_ms| {
        let postings = holds.map(|hold| build_reservation(hold, timeout_ms));
        let results = submit_and_name_results(cluster, postings).await;
        assert!(results.iter().all(|&name| name == "posted"), "{results:?}");
    };
    reserve_holds(&cluster, 0..1, u32::MAX).await;
    let start = Instant::now();
    reserve_holds(&cluster, 1..101, 300).await;
    wait_for_reserved_amount(&cluster, 1).await;
    assert!(start.elapsed() >= Duration::from_millis(300));
    println!("holds of 300 ms were released after {:?}", start.elapsed());

    // The replica that normally submits the expiries.
    cluster.kill_node("replica-east-1").unwrap();
    reserve_holds(&cluster, 101..201, 300).await;
    wait_for_reserved_amount(&cluster, 1).await;
    cluster.wipe_node("replica-east-1").unwrap();
    cluster.restart_node("replica-east-1").unwrap();
    cluster.wait_until_ready().await.unwrap();

    reserve_holds(&cluster, 201..301, 2000).await;
    cluster.run_operation("snapshot").await;
    cluster.restart_all_processes().await;
    wait_for_reserved_amount(&cluster, 1).await;

    let expiries = read_expiries(&cluster, 1).await;
    assert_eq!(expiries.len(), 300);
    assert_eq!(read_expiries(&cluster, 2).await, expiries);
    assert_eq!(read_expiries(&cluster, 3).await, []);
    let query = StatementQuery::new(AccountId(20));
    let end = Position(expiries[299].0.0 + 1);
    let page = cluster.open_reader(2).fetch_statement_page(end, &query).await.unwrap();
    let entries = page.entries.iter().filter(|entry| entry.change.get_name() == "expired");
    assert!(entries.map(|entry| entry.position).eq(expiries.iter().map(|&(position, _)| position)));

    archive_whole_order(&cluster).await;
    wipe_all_nodes(&mut cluster);
    cluster.run_operation("restore --from-archive --new-epoch").await;
    start_stopped_nodes(&mut cluster).await;
    reserve_holds(&cluster, 301..302, 1).await;
    wait_for_reserved_amount(&cluster, 1).await;
    let posts = [0, 1].map(|hold| {
        let (debit, credit) = (AccountId(10), AccountId(20));
        let operation = Operation::Post { debit, credit, amount: 1, hold: HoldId(hold) };
        Posting::new(2, &format!("post-{hold}"), &operation)
    });
    assert_eq!(submit_and_name_results(&cluster, posts).await, ["posted", "hold_not_found"]);
    assert_eq!(read_account(&cluster, 20).await.balance, 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn results_of_holds_are_recomputed_under_the_initial_rule_version() {
    let mut cluster = TestCluster::start().await;
    // Their rejections fill a block of results.
    let calls =
        cluster.submit_postings((0..2500).map(|hold| build_reservation(hold, u32::MAX))).await;
    let posted_count = calls.iter().filter(|call| call.result == Some(ResultCode::SUCCESS)).count();
    assert_eq!(posted_count, 1000);
    cluster.run_operation("snapshot").await;
    let path = cluster.get_directory().get_node_data_path(REPLICA_NAMES[0]).join("replica/results");
    let expected = std::fs::read(&path).unwrap();
    damage_results_and_statements(&mut cluster, |_| 0..1);
    let credentials = cluster.load_credentials(OPERATOR);
    let connector = Connector::new(cluster.get_config().clone(), &credentials).unwrap();
    wait_until("the results are repaired", async || {
        let mut is_repaired = true;
        for name in REPLICA_NAMES {
            let endpoint = Endpoint { node: cluster.get_node_id(name), role: Role::Replica };
            is_repaired &= request_result_scrub(&connector, endpoint, 1).await == Ok(0);
        }
        is_repaired
    })
    .await;
    assert!(std::fs::read(&path).unwrap() == expected, "the results have changed");
    assert!(
        REPLICA_NAMES.iter().any(|name| cluster.read_log(name).contains("recomputing results"))
    );
}
