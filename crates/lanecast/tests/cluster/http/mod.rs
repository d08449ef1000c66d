//! The HTTP API against a real cluster. The checks of a test share its cluster.

mod access;
pub mod api;
mod bad_input;
mod clearing;
mod endpoints;
#[path = "../../../../http/examples/http_benchmark/https_client.rs"]
mod https_client;
mod limits;
mod own_node;

use std::time::{Duration, Instant};

use lanecast_protocol::Role;
use lanecast_testbed::workload::Topology;
use serde_json::json;

use crate::support::*;
use api::*;

const HTTP_NODE: &str = "replica-east-1";

async fn start_cluster() -> TestCluster {
    TestCluster::start_with_options(|options| options.http_node_count = 1).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn endpoints_answer_as_documented() {
    let mut cluster = start_cluster().await;
    endpoints::check_submission_and_reads(&cluster).await;
    endpoints::check_64_bit_integers(&cluster).await;
    endpoints::check_waiting_and_resuming(&cluster).await;
    bad_input::check_invalid_postings(&cluster).await;
    bad_input::check_invalid_requests(&cluster).await;
    limits::check_connection_limit(&cluster).await;
    limits::check_concurrency_limits(&cluster).await;
    limits::check_closed_subscriptions(&cluster).await;
    cluster.verify_order(&[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn holds_currencies_and_controls_match_the_schemas() {
    let cluster = start_cluster().await;
    clearing::check_documented_operations(&cluster).await;
    clearing::check_hold_in_balances_and_statements(&cluster).await;
    clearing::check_cancellation(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_has_only_its_own_permissions() {
    let mut cluster = start_cluster().await;
    access::check_isolation_of_banks(&cluster).await;
    access::check_auditor(&cluster).await;
    access::check_foreign_certificates(&cluster).await;
    access::check_suspension_and_revocation(&cluster).await;
    cluster.verify_order(&[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_readers_release_their_sessions() {
    limits::check_idle_readers(&start_cluster().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeated_batch_completes_under_a_rate_limit() {
    let cluster = start_cluster().await;
    crate::permissions::limit_transaction_rate(&cluster, 500).await;
    let bank = Api::open(&cluster, "bank-1");
    // One request has time for about 5,000.
    let transfers = (0..6000).map(|index| build_transfer(&format!("pay-{index}"), 10, 11, 1));
    let body = json!({"transactions": Vec::from_iter(transfers)}).to_string();
    let mut codes = Vec::new();
    while codes.last() != Some(&200) {
        assert!(codes.len() < 6, "the batch is incomplete after codes={codes:?}");
        let request = bank.build_post("batches", "application/json", body.clone());
        codes.push(request.send().await.unwrap().status().as_u16());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "streams 500 MB"]
async fn slow_subscribers_hold_bounded_memory_and_miss_nothing() {
    limits::check_slow_subscribers(&start_cluster().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "waits for the server's deadline"]
async fn unknown_differs_from_not_recorded() {
    let mut cluster = start_cluster().await;
    let (bank, other_bank) = (Api::open(&cluster, "bank-1"), Api::open(&cluster, "bank-2"));
    bank.post_json("transactions", &build_transfer("connect", 10, 11, 1), 200).await;
    let nodes = cluster.get_config().nodes.iter().filter(|node| node.roles.contains(&Role::Lane));
    let names: Vec<_> = nodes.map(|node| node.name.clone()).collect();

    let single = build_transfer("single", 10, 11, 10);
    let batch = json!({"transactions": [build_transfer("batch", 10, 11, 100)]});
    let unsent = build_transfer("unsent", 20, 21, 1);
    // Each request needs its own outage. An unanswered attempt makes the client suspect its gateways, so a
    // later request may never be sent, and is then `unavailable`.
    for (path, body, status_pointer) in
        [("transactions", &single, "/status"), ("batches", &batch, "/outcomes/0/status")]
    {
        names.iter().for_each(|name| cluster.pause_node(name).unwrap());
        for name in &names {
            cluster.wait_until_paused(name).await;
        }
        // Only `bank` has a session with a gateway, so only its attempts leave the HTTP node.
        let (sent_outcome, unsent_outcome) = tokio::join!(
            bank.post_json(path, body, 504),
            other_bank.post_json("transactions", &unsent, 503),
        );
        assert_eq!(sent_outcome.pointer(status_pointer).unwrap(), "unknown");
        assert_eq!(unsent_outcome["status"], "unavailable");

        names.iter().for_each(|name| cluster.resume_node(name).unwrap());
        cluster.restart_node(HTTP_NODE).unwrap();
        cluster.wait_until_ready().await.unwrap();
        bank.post_json(path, body, 200).await;
    }
    assert_eq!(bank.get_json("balances?accounts=11", 200).await["balances"][0]["balance"], "111");
    assert_eq!(other_bank.get_json("transactions/unsent", 200).await["status"], "not_seen");
    cluster.verify_order(&[]).await;
}

/// The node may share a suspended machine with a leader, so its clock must confirm no commit time.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_native_client_saves_the_confirmation_of_the_commit_time() {
    const ROUND_TRIP: Duration = Duration::from_millis(300);
    let links = ["east-central", "east-west", "central-west"];
    let rtt_ms = links.map(|link| (link.to_owned(), ROUND_TRIP.as_millis() as f64));
    let cluster = TestCluster::start_with_options(|options| {
        options.topology =
            Some(Topology { rtt_ms: Some(rtt_ms.into()), ..Topology::build_small() });
        options.http_node_count = 1;
    })
    .await;
    let bank = Api::open(&cluster, "bank-1");
    let (mut native_latency, mut http_latency) = (Duration::MAX, Duration::MAX);
    for index in 0..4 {
        let start = Instant::now();
        let calls =
            cluster.submit_postings(build_transfers(1, &format!("native-{index}"), 1)).await;
        assert_all_acknowledged(&calls);
        native_latency = native_latency.min(start.elapsed());
        let (transfer, start) =
            (build_transfer(&format!("http-{index}"), 10, 11, 1), Instant::now());
        bank.post_json("transactions", &transfer, 200).await;
        http_latency = http_latency.min(start.elapsed());
    }
    println!("native_latency={native_latency:?} http_latency={http_latency:?}");
    assert!(http_latency > native_latency + ROUND_TRIP / 2);
}
