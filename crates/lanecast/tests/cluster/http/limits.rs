//! One client's load has bounds, and ends with its connections.

use futures_util::future::join_all;
use lanecast_protocol::{Endpoint, HttpStatus, Role, RoleStatus};
use lanecast_transport::Connector;
use serde_json::json;
use tokio::task::JoinSet;

use super::HTTP_NODE;
use super::api::*;
use crate::support::*;

async fn wait_for_status(
    cluster: &TestCluster,
    description: &str,
    condition: fn(&HttpStatus) -> bool,
) {
    wait_until(description, async || {
        let status = cluster.get_status_reader().fetch_cluster_status(&[Role::Http], &[]).await;
        status
            .answers
            .values()
            .any(|status| matches!(status, RoleStatus::Http(http) if condition(http)))
    })
    .await;
}

pub async fn check_connection_limit(cluster: &TestCluster) {
    let mut clients = Vec::new();
    let refusal = loop {
        assert!(clients.len() <= 512, "connection_count={}", clients.len());
        let client = Api::open(cluster, "bank-2");
        let response = client.build_get("identity").send().await.unwrap();
        match (response.status().as_u16(), response.text().await.unwrap()) {
            (200, _) => clients.push(client),
            (_, refusal) => break refusal,
        }
    };
    // The node's own limit comes first if the open-file limit is low.
    assert!(refusal.contains("at its limit of") && refusal.contains("connections"), "{refusal}");
}

/// A subscription writes no line for 1 s, so only the end of its input can release its permit in time.
pub async fn check_closed_subscriptions(cluster: &TestCluster) {
    let bank = Api::open(cluster, "bank-6");
    for _ in 0..20 {
        drop(bank.open_stream("from=0").await);
    }
}

/// The HTTP node's sessions count against the 64 that a client may have on each gateway and replica.
pub async fn check_idle_readers(cluster: &TestCluster) {
    let bank = Api::open(cluster, "bank-1");
    let paths = ["balances?accounts=10", "transactions/none"];
    let read_concurrently = async |path, expected_code| {
        for response in join_all((0..16).map(|_| bank.build_get(path).send())).await {
            assert_eq!(response.unwrap().status().as_u16(), expected_code, "path={path}");
        }
    };
    for path in paths {
        read_concurrently(path, 200).await;
    }
    read_concurrently("balances?accounts=10&min_position=1000&timeout_ms=300", 503).await;

    let connector =
        Connector::new(cluster.get_config().clone(), &cluster.load_credentials(1)).unwrap();
    // One element for each session that the client has yet to open.
    let mut endpoints = Vec::from_iter(
        cluster
            .get_config()
            .nodes
            .iter()
            .flat_map(|node| [Endpoint { node: node.id, role: node.roles[0] }; 64]),
    );
    let mut sessions = Vec::new();
    wait_until("the HTTP node holds at most one session for each of its 3 pools", async || {
        // The client stays in use, so only the timeout of each reader can close a session.
        bank.get_json("transactions/none", 200).await;
        let dials =
            endpoints.drain(..).map(async |endpoint| (endpoint, connector.connect(endpoint).await));
        for (endpoint, result) in join_all(dials).await {
            match result {
                Ok(session) => sessions.push(session),
                Err(_) => endpoints.push(endpoint),
            }
        }
        endpoints.len() <= 3
    })
    .await;
}

pub async fn check_concurrency_limits(cluster: &TestCluster) {
    wait_for_status(cluster, "no connection is open", |status| status.connection_count == 0).await;
    let (bank, other_bank) = (Api::open(cluster, "bank-6"), Api::open(cluster, "bank-2"));
    let mut subscriptions = Vec::new();
    for _ in 0..8 {
        subscriptions.push(bank.open_stream("from=0").await);
    }
    assert_eq!(bank.get_json("stream?from=0", 429).await["status"], "busy");

    // Requests whose bodies never end.
    let mut requests = JoinSet::new();
    let mut start_request = |body_bytes| {
        let chunks = futures_util::stream::iter([std::io::Result::Ok(" ".repeat(body_bytes))]);
        let chunks = futures_util::StreamExt::chain(chunks, futures_util::stream::pending());
        let body = reqwest::Body::wrap_stream(chunks);
        requests.spawn(bank.build_post("batches", "application/json", body).send());
    };
    (0..5).for_each(|_| start_request(8 << 20));
    wait_for_status(cluster, "the bodies have arrived", |status| status.memory_bytes >= 120 << 20)
        .await;
    let error =
        fetch_json(bank.build_post("batches", "application/json", " ".repeat(3 << 20)), 429).await;
    assert!(error["error"].as_str().unwrap().contains("memory"), "{error}");
    (5..256).for_each(|_| start_request(1));
    wait_for_status(cluster, "all requests have started", |status| status.request_count == 256)
        .await;
    bank.get_json("identity", 429).await;

    other_bank.post_json("transactions", &build_transfer("other", 21, 22, 1), 200).await;
    other_bank.read_stream("from=0&follow=false").await;
    drop((requests, subscriptions, bank, other_bank));
    wait_for_status(cluster, "all permits are released", |status| {
        [
            status.connection_count,
            status.request_count,
            status.subscription_count,
            status.memory_bytes,
        ] == [0; 4]
    })
    .await;
}

/// Each subscription has 64 MB to send, because JSON takes 6 bytes for each byte of these memos.
pub async fn check_slow_subscribers(cluster: &TestCluster) {
    let bank = Api::open(cluster, "bank-1");
    for batch_index in 0..11 {
        let transactions = (0..30).map(|index| {
            let mut transfer = build_transfer(&format!("{batch_index}-{index}"), 10, 11, 1);
            transfer["memo"] = json!("\u{1}".repeat(32_500));
            transfer
        });
        bank.post_json("batches", &json!({"transactions": Vec::from_iter(transactions)}), 200)
            .await;
    }
    let read_all = async |mut subscription: Subscription| {
        let mut positions = Vec::new();
        while let Some(line) = subscription.read_line().await {
            positions.extend(line.get("position").map(parse_integer));
        }
        assert_eq!(positions, Vec::from_iter(7..337));
    };
    let node_index = cluster.get_config().nodes.iter().position(|node| node.name == HTTP_NODE);
    let read_peak_kib = || cluster.read_node_usage()[node_index.unwrap()].peak_rss_kib;
    let (initial_kib, mut subscriptions) = (read_peak_kib(), Vec::new());
    for _ in 0..8 {
        subscriptions.push(bank.open_stream("from=7&follow=false").await);
    }
    for subscription in subscriptions {
        read_all(subscription).await;
    }
    let growth_kib = read_peak_kib() - initial_kib;
    assert!(growth_kib < 128 << 10, "growth_kib={growth_kib}");
}
