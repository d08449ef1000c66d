//! The ledger of a real cluster, against the serial reference and `hledger`.

use std::time::Instant;

use lanecast_client::{Client, ClientError};
use lanecast_ledger::{AccountId, Leg, Operation, encode_balance_query, get_result_name};
use lanecast_protocol::{ClientId, ErrorKind, Position};
use lanecast_testbed::link_emulator::Command;
use tokio::task::JoinSet;

use crate::reference::hledger::assert_hledger_balances;
use crate::support::*;

fn list_result_names(calls: &[Call]) -> Vec<&'static str> {
    calls.iter().map(|call| get_result_name(call.result.unwrap())).collect()
}

/// Runs concurrent transfers with an interest run among them.
async fn run_transfers_and_interest(cluster: &TestCluster) -> Vec<Call> {
    let load = Load::start(cluster, "load", LoadOptions::default());
    load.wait_for_acknowledgements(1500).await;
    let operation = Operation::InterestRun {
        rate_ppb: 37_500_000,
        business_date: "2026-01-30".parse().unwrap(),
        funding_account: AccountId(0),
    };
    let interest = cluster.submit_postings([Posting::new(OPERATOR, "interest", &operation)]).await;
    assert_eq!(list_result_names(&interest), ["posted"]);
    load.wait_for_acknowledgements(1500).await;
    let calls = [load.finish_calls().await, interest].concat();
    assert_all_acknowledged(&calls);
    calls
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_run_with_interest_equals_the_serial_reference() {
    let mut cluster = TestCluster::start().await;
    let calls = run_transfers_and_interest(&cluster).await;
    let order = cluster.verify_order(&calls).await;

    let interest_position = calls.last().unwrap().status.get_position().unwrap();
    let (before, after) = order.transactions.split_at(interest_position.0 as usize);
    for transactions in [before, after] {
        let names: Vec<_> = transactions.iter().map(|(_, code)| get_result_name(*code)).collect();
        assert!(names.contains(&"posted") && names.contains(&"overdraft_limit_exceeded"));
    }
    let is_interest = |movements: &&Vec<_>| movements.len() > 1;
    assert_eq!(order.reference.journal.iter().filter(is_interest).count(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs hledger"]
async fn hledger_agrees_with_the_balances_of_the_cluster() {
    let mut cluster = TestCluster::start().await;
    let calls = run_transfers_and_interest(&cluster).await;
    let order = cluster.verify_order(&calls).await;
    assert_hledger_balances(&order.reference, order.balances);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bank_cannot_debit_or_read_the_accounts_of_another_bank() {
    let mut cluster = TestCluster::start().await;
    let (own, foreign) = (AccountId(ACCOUNTS_PER_CLIENT), AccountId(2 * ACCOUNTS_PER_CLIENT));
    let legs =
        [(own, foreign), (foreign, own)].map(|(debit, credit)| Leg { debit, credit, amount: 1 });
    let foreign_transfer =
        Operation::Transfer { debit: foreign, credit: AccountId(foreign.0 + 1), amount: 5 };
    let postings = [
        Posting::new(1, "debit", &Operation::Transfer { debit: foreign, credit: own, amount: 1 }),
        Posting::new(1, "legs", &Operation::MultiTransfer { legs: legs.into() }),
        Posting::new(1, "limit", &Operation::SetLimit { account: own, overdraft_limit: 1 << 40 }),
        Posting::new(2, "private", &foreign_transfer),
    ];
    let calls = cluster.submit_postings(postings).await;
    let expected = ["account_not_owned", "account_not_owned", "operator_required", "posted"];
    assert_eq!(list_result_names(&calls), expected);
    let end = Position(cluster.verify_order(&calls).await.transactions.len() as u64);

    let mut reader = cluster.open_reader(1);
    reader.query(end, &encode_balance_query(&[own])).await.unwrap();
    let error = reader.query(end, &encode_balance_query(&[own, foreign])).await.unwrap_err();
    let message = format!("client 1 does not own account {foreign}");
    assert_eq!(error, ClientError::Request { kind: ErrorKind::Unauthorized, message });

    let (mut tail, mut visible_clients) = (reader.tail(Position(0)), Vec::new());
    while tail.get_next_position() < end {
        let batch = tail.receive().await.unwrap();
        visible_clients.extend(batch.iter().map(|(_, transaction, _)| transaction.client_id.0));
    }
    visible_clients.retain(|&client| client != OPERATOR);
    assert_eq!(visible_clients, [1, 1, 1]);
}

/// Passes the whole balance along `route`, a list of banks and their accounts. Each transfer is
/// submitted as soon as the previous one is acknowledged, without waiting for its result.
async fn pass_balance(clients: Vec<Client>, route: Vec<(u32, AccountId)>) -> Vec<Call> {
    let mut submissions = Vec::new();
    for (step, &[(bank, debit), (_, credit)]) in route.array_windows().enumerate() {
        let operation = Operation::Transfer { debit, credit, amount: 100 };
        let mut call = Call::start(Posting::new(bank, &format!("{debit}-{step}"), &operation));
        let submission = clients[bank as usize - 1].submit(&call.posting.id, &call.posting.payload);
        let mut submission = submission.await.unwrap();
        call.status = submission.wait_for_status().await;
        call.answered_at = Instant::now();
        submissions.push((call, submission));
    }
    let mut calls = Vec::new();
    for (call, submission) in submissions {
        calls.push(Call { result: submission.wait_for_outcome().await.result, ..call });
    }
    calls
}

/// After each acknowledged deposit, the matching withdrawal goes through a lane of another region,
/// from the slowest lanes to the fastest and back. It never exceeds the overdraft limit of 0.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn withdrawal_after_an_acknowledged_deposit_is_always_posted() {
    const ROUTE_COUNT: u64 = 32;
    let mut cluster = TestCluster::start().await;
    cluster.control_links(&Command::Slow { node: "lane-west-1".into(), delay_ms: 25 }).unwrap();
    let get_account = |bank: u32, route: u64| AccountId(u64::from(bank) * 1000 + route);
    let openings = (1..=3).map(|bank| {
        let (first, count, owner) = (get_account(bank, 0), ROUTE_COUNT as u32, ClientId(bank));
        let operation = Operation::OpenAccounts { first, count, owner, overdraft_limit: 0 };
        Posting::new(OPERATOR, &format!("routes-{bank}"), &operation)
    });
    let (first, count) = (get_account(4, 0), ROUTE_COUNT as u32);
    let sources =
        Operation::OpenAccounts { first, count, owner: ClientId(1), overdraft_limit: 100 };
    cluster.submit_postings(openings.chain([Posting::new(OPERATOR, "sources", &sources)])).await;

    let mut clients = Vec::new();
    for bank in 1..=3 {
        let (config, credentials) = (cluster.get_config().clone(), cluster.load_credentials(bank));
        clients.push(Client::connect(config, &credentials, build_client_options()).await.unwrap());
    }
    let mut routes = JoinSet::new();
    for index in 0..ROUTE_COUNT {
        let banks = [3, 2, 3, 1, 2, 1].into_iter().cycle().skip(index as usize).take(12);
        let mut route = vec![(1, get_account(4, index))];
        route.extend(banks.map(|bank| (bank, get_account(bank, index))));
        routes.spawn(pass_balance(clients.clone(), route));
    }
    let calls = routes.join_all().await.concat();
    assert_all_acknowledged(&calls);
    assert_eq!(list_result_names(&calls), ["posted"; 12 * ROUTE_COUNT as usize]);
    cluster.verify_order(&calls).await;
}
