//! Upgrades from this build to the one that `tests/next-release/build` makes, which has cluster
//! version 5 and a fourth rule version of the ledger.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use lanecast_client::request_result_scrub;
use lanecast_ledger::Operation;
use lanecast_protocol::{
    Batch, ControlRecord, Endpoint, HistoryPolicy, Position, ResultCode, Role, SubmitStatus,
};
use lanecast_transport::Connector;

use crate::archive::{REPLICA_NAMES, build_retention};
use crate::archive_restore::{archive_whole_order, start_stopped_nodes, wipe_all_nodes};
use crate::statements::base_snapshot::{
    check_rebuild_from_base, damage_results_and_statements, read_statements,
    start_discarding_cluster,
};
use crate::statements::{check_bank, run_business_day};
use crate::support::*;

/// Rule version 4 of the next release rejects a transfer of a larger amount.
const TRANSFER_AMOUNT_MAX: u64 = 800;
/// The next release logs this when it first receives a message in the format of version 5.
const NEW_FORMAT_LOG: &str = "received a message of wire_version=5";
/// The preferred leader of lane 0.
const CONTROL_LEADER: &str = "lane-east-1";

static NEXT_BINARY: LazyLock<PathBuf> = LazyLock::new(|| {
    std::env::var_os("LANECAST_NEXT_BINARY").map(PathBuf::from).unwrap_or_else(|| {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/next-release/build");
        let binary = Path::new(env!("CARGO_TARGET_TMPDIR")).join("next-release/lanecast");
        assert!(std::process::Command::new(script).arg(&binary).status().unwrap().success());
        binary
    })
});

fn list_node_names(cluster: &TestCluster) -> Vec<String> {
    cluster.get_config().nodes.iter().map(|node| node.name.clone()).collect()
}

async fn restart_with_binary(cluster: &mut TestCluster, name: &str, binary: &Path) {
    cluster.terminate_node(name).unwrap();
    wait_until(&format!("{name} exits"), async || cluster.poll_termination(name).unwrap()).await;
    cluster.set_node_binary(name, binary).unwrap();
    cluster.restart_node(name).unwrap();
}

/// Waits as a rolling restart does before its next node.
async fn wait_for_node(cluster: &mut TestCluster, name: &str) {
    let node = cluster.get_config().find_node(cluster.get_node_id(name)).unwrap().clone();
    wait_until(&format!("{name} is ready"), async || {
        cluster.assert_no_unexpected_exit();
        cluster.get_status_reader().check_node_readiness(&node).await.is_ok()
    })
    .await;
    if node.roles.contains(&Role::Lane) {
        cluster.wait_until_rejoined(name).await;
    }
}

async fn roll_nodes(cluster: &mut TestCluster, names: &[impl AsRef<str>], binary: &Path) {
    for name in names {
        restart_with_binary(cluster, name.as_ref(), binary).await;
        wait_for_node(cluster, name.as_ref()).await;
    }
}

async fn wait_for_log(cluster: &TestCluster, name: &str, text: &str) {
    wait_until(&format!("{name} logs {text:?}"), async || cluster.read_log(name).contains(text))
        .await;
}

/// Checks every call and result under the rules of its position. Returns the activation's position.
async fn verify_both_versions(cluster: &mut TestCluster, calls: &[Call]) -> usize {
    let (mut is_active, mut large_counts) = (false, [0, 0]);
    let find_rejection = |posting: &Posting| {
        let record = ControlRecord::from_batch(&Batch::from_iter([posting.as_transaction()]));
        is_active |=
            record.unwrap().is_some_and(|record| record.change.get_rule_version().is_some());
        let is_large = matches!(
            Operation::decode(&posting.payload),
            Ok((Operation::Transfer { amount, .. }, _)) if amount > TRANSFER_AMOUNT_MAX
        );
        large_counts[usize::from(is_active)] += usize::from(is_large);
        (is_active && is_large).then_some("invalid_amount")
    };
    let order = cluster.verify_order_with_rules(calls, find_rejection).await;
    assert!(large_counts.iter().all(|&count| count > 0), "large_counts={large_counts:?}");
    let results = order.transactions.iter().map(|&(_, result)| result).enumerate();
    let records = Vec::from_iter(results.filter(|&(_, code)| code == ResultCode::CONTROL_RECORD));
    assert_eq!(records.len(), 2, "{records:?}");
    records[1].0
}

/// Prints, for each phase, the longest time for which one bank got no acknowledgement, and the longest
/// latency of one call. `phases` has each phase's start.
fn print_gaps(calls: &[Call], phases: &[(&str, Instant)]) {
    let find_phase = |time| phases.partition_point(|&(_, start)| start <= time).saturating_sub(1);
    let mut maxima = vec![(Duration::ZERO, Duration::ZERO); phases.len()];
    for bank in BANKS {
        let mut calls = Vec::from_iter(calls.iter().filter(|call| call.posting.client == bank));
        calls.sort_by_key(|call| call.answered_at);
        for [previous, call] in calls.array_windows() {
            let (gap, latency) = &mut maxima[find_phase(call.answered_at)];
            *gap = (call.answered_at - previous.answered_at).max(*gap);
            *latency = (call.answered_at - call.submitted_at).max(*latency);
        }
    }
    for ((phase, _), (gap, latency)) in phases.iter().zip(maxima) {
        let (gap_ms, latency_ms) = (gap.as_millis(), latency.as_millis());
        println!("{phase}: largest_gap_ms={gap_ms} largest_latency_ms={latency_ms}");
    }
}

/// `LANECAST_UPGRADE_RATE` sets the transactions per second.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "builds a second binary"]
async fn releases_are_rolled_forward_and_back_and_finalized_under_load() {
    let (old, next) = (Path::new(BINARY), NEXT_BINARY.as_path());
    let mut cluster = TestCluster::start_with_options(|options| {
        options.retention = build_retention(HistoryPolicy::Archive, "archive");
        options.http_node_count = 1;
    })
    .await;
    let names = list_node_names(&cluster);
    let rate = std::env::var("LANECAST_UPGRADE_RATE").map_or(3000, |rate| rate.parse().unwrap());
    let options = LoadOptions { rate, memo_bytes: 0, ..LoadOptions::default() };
    let load = Load::start(&cluster, "load", options);
    load.wait_for_acknowledgements(rate).await;
    let mut phases = vec![("forward", Instant::now())];
    roll_nodes(&mut cluster, &names, next).await;
    let status = cluster.run_operation("upgrade status").await;
    assert!(
        status.contains("version 4 is active; `lanecast upgrade finalize` activates 5"),
        "{status}"
    );

    phases.push(("partly back", Instant::now()));
    let returned_names = [CONTROL_LEADER, "lane-west-1", "replica-east-1"];
    roll_nodes(&mut cluster, &returned_names, old).await;
    let (_, error) =
        run_command(&mut cluster.build_command("upgrade finalize --timeout 0.5"), 1).await;
    assert!(error.contains("lane-west-1 does not support cluster_version=5"), "{error}");

    phases.push(("kill between mixed binaries", Instant::now()));
    cluster.kill_node("lane-central-1").unwrap();
    load.wait_for_acknowledgements(rate).await;
    cluster.restart_node("lane-central-1").unwrap();
    wait_for_node(&mut cluster, "lane-central-1").await;

    phases.push(("forward again", Instant::now()));
    roll_nodes(&mut cluster, &returned_names, next).await;
    for name in &names {
        assert!(!cluster.read_log(name).contains(NEW_FORMAT_LOG), "{name}");
    }

    phases.push(("finalize, and kill the leader of lane 0", Instant::now()));
    let mut command = cluster.build_command("upgrade finalize --timeout 50");
    let ((output, _), ()) = tokio::join!(run_command(&mut command, 0), async {
        wait_for_log(&cluster, CONTROL_LEADER, "admitted a control record").await;
        cluster.kill_node(CONTROL_LEADER).unwrap();
        load.wait_for_acknowledgements(rate).await;
        cluster.restart_node(CONTROL_LEADER).unwrap();
    });
    assert_eq!(output.matches("applies 4, supports up to 4\n").count(), 3, "{output}");
    assert!(output.contains("cluster version 5 is active\n"), "{output}");
    wait_for_node(&mut cluster, CONTROL_LEADER).await;
    for name in &names {
        wait_for_log(&cluster, name, NEW_FORMAT_LOG).await;
    }

    phases.push(("refused rollbacks", Instant::now()));
    check_refused_rollbacks(&mut cluster).await;
    let mut calls = load.finish_calls().await;
    print_gaps(&calls, &phases);
    println!("{:?}", count_statuses(&calls));
    assert_all_acknowledged(&calls);
    assert_prompt_answers(&calls);
    assert!(!calls.iter().any(|call| matches!(call.status, SubmitStatus::Conflict(_))));
    calls.extend(run_business_day(&cluster, 1).await);
    let activation = verify_both_versions(&mut cluster, &calls).await;
    check_replays(&mut cluster, &calls, activation).await;
}

/// An old binary gets no link after the finalization, with its own data or without any.
async fn check_refused_rollbacks(cluster: &mut TestCluster) {
    let (old, next) = (Path::new(BINARY), NEXT_BINARY.as_path());
    let cause = "does not support cluster_version=5";
    restart_with_binary(cluster, "lane-west-1", old).await;
    wait_for_log(cluster, "lane-west-1", cause).await;
    let (_, error) = run_command(&mut cluster.build_command("upgrade status"), 1).await;
    assert!(error.contains(&format!("lane-west-1 {cause}")), "{error}");
    cluster.set_node_binary("lane-west-1", next).unwrap();
    cluster.restart_node("lane-west-1").unwrap();
    wait_for_node(cluster, "lane-west-1").await;

    let name = "replica-west-1";
    cluster.run_operation("snapshot").await;
    restart_with_binary(cluster, name, old).await;
    wait_until(&format!("{name} exits"), async || cluster.poll_unexpected_exit().is_some()).await;
    assert!(cluster.read_log(name).contains("does not support rule_version=4"));
    cluster.wipe_node(name).unwrap();
    cluster.restart_node(name).unwrap();
    wait_for_log(cluster, name, cause).await;
    cluster.set_node_binary(name, next).unwrap();
    cluster.restart_node(name).unwrap();
    wait_for_node(cluster, name).await;
}

/// Results and statements that every replica loses are rebuilt from position 0, across `activation`.
async fn check_replays(cluster: &mut TestCluster, calls: &[Call], activation: usize) {
    archive_whole_order(cluster).await;
    let (_, error) = run_command(&mut cluster.build_command("verify"), 2).await;
    assert!(error.contains(&format!("cannot apply position={activation}")), "{error}");
    let mut command = tokio::process::Command::new(&*NEXT_BINARY);
    command.arg("verify").env("LANECAST_CLUSTER", cluster.get_directory().get_config_path());
    run_command(&mut command, 0).await;

    let mut expected = None;
    wait_until("the statements are complete", async || {
        expected = read_statements(cluster, REPLICA_NAMES[0], Position(0)).await;
        expected.is_some()
    })
    .await;
    cluster.run_operation("snapshot").await;
    let path = cluster.get_directory().get_node_data_path(REPLICA_NAMES[0]).join("replica/results");
    let expected_results = std::fs::read(&path).unwrap();
    damage_results_and_statements(cluster, |block_count| 0..block_count);
    // Readers get old results from the archive, so only a scrub finds the damage.
    let connector =
        Connector::new(cluster.get_config().clone(), &cluster.load_credentials(OPERATOR)).unwrap();
    wait_until("the results are repaired", async || {
        let mut is_repaired = true;
        for name in REPLICA_NAMES {
            let endpoint = Endpoint { node: cluster.get_node_id(name), role: Role::Replica };
            is_repaired &= request_result_scrub(&connector, endpoint, 1).await == Ok(0);
        }
        is_repaired
    })
    .await;
    assert!(std::fs::read(&path).unwrap() == expected_results, "the results have changed");
    for name in REPLICA_NAMES {
        let mut actual = None;
        wait_until("the statements are rebuilt", async || {
            actual = read_statements(cluster, name, Position(0)).await;
            actual.is_some()
        })
        .await;
        assert!(actual == expected, "the statements of {name} have changed");
    }
    assert!(
        REPLICA_NAMES.iter().any(|name| cluster.read_log(name).contains("recomputing results"))
    );
    assert_eq!(verify_both_versions(cluster, calls).await, activation);
    check_bank(cluster, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "builds a second binary"]
async fn results_and_statements_are_rebuilt_under_the_rule_version_of_the_base_snapshot() {
    let next = NEXT_BINARY.as_path();
    let mut cluster = start_discarding_cluster().await;
    let names = list_node_names(&cluster);
    roll_nodes(&mut cluster, &names, next).await;
    let output = cluster.run_operation("upgrade finalize").await;
    assert!(output.starts_with("ledger: rule version 4 is active\n"), "{output}");
    check_rebuild_from_base(&mut cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "builds a second binary"]
async fn restore_from_the_archive_keeps_both_versions() {
    let next = NEXT_BINARY.as_path();
    let mut cluster = TestCluster::start_with_options(|options| {
        options.binary = next.to_owned();
        options.retention = build_retention(HistoryPolicy::Archive, "archive");
    })
    .await;
    let mut calls = cluster.submit_postings(build_transfers(1, "first", 100)).await;
    let expected = cluster.run_operation("upgrade finalize").await;
    calls.extend(cluster.submit_postings(build_transfers(1, "second", 100)).await);
    archive_whole_order(&cluster).await;
    wipe_all_nodes(&mut cluster);
    cluster.run_operation("restore --from-archive --new-epoch").await;
    start_stopped_nodes(&mut cluster).await;
    assert_eq!(cluster.run_operation("upgrade finalize").await, expected);
    calls.extend(cluster.submit_postings(build_transfers(1, "restored", 100)).await);
    verify_both_versions(&mut cluster, &calls).await;
}
