//! `lanecast bench --cluster` and `--merge`, with one process per part.

use std::fs;
use std::path::Path;
use std::process::{Output, Stdio};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use lanecast_ledger::{AccountId, Operation};
use lanecast_testbed::workload::Topology;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::process::{Child, Command};

use crate::support::*;

const WORKLOAD: &str = r#"
seed = 1
phases = [{ duration_s = 3, rate = 600, arrival = "uniform" }]

[traffic]
bank_count = 6
account_count = 100
overdraft_ratio = 0.1
retry_ratio = 0.1
retry_delay_ms = [0, 300]
retry_from_other_region = true
conflict_ratio = 0.05
"#;
const PART_FILES: [&str; 3] = ["part-1.json", "part-2.json", "part-3.json"];

async fn start_cluster() -> TestCluster {
    let topology = Some(Topology::build_small());
    let mut cluster =
        TestCluster::start_without_accounts(|options| options.topology = topology).await;
    cluster.wait_until_ready().await.unwrap();
    fs::write(cluster.get_directory().get_path().join("workload.toml"), WORKLOAD).unwrap();
    cluster
}

fn compute_start_time() -> String {
    (SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 3).to_string()
}

fn spawn_bench(directory: &Path, arguments: &[&str]) -> Child {
    let mut command = Command::new(BINARY);
    command.current_dir(directory).arg("bench").args(arguments);
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap()
}

fn spawn_part(directory: &Path, part: &str, start_at: &str, timeout_s: &str) -> Child {
    let arguments = format!(
        "workload.toml --cluster cluster.toml --part {part} --start-at {start_at} \
         --timeout {timeout_s} --report part-{}.json",
        &part[..1]
    );
    spawn_bench(directory, &Vec::from_iter(arguments.split(' ')))
}

async fn assert_outcome(bench: Child, expected_code: i32, expected_texts: &[&str]) {
    let Output { status, stdout, stderr } = bench.wait_with_output().await.unwrap();
    let text = String::from_utf8([stdout, stderr].concat()).unwrap();
    assert_eq!(status.code(), Some(expected_code), "{text}");
    assert!(expected_texts.iter().all(|expected| text.contains(expected)), "{text}");
}

fn spawn_merge(directory: &Path, files: &[&str]) -> Child {
    spawn_bench(directory, &[&["--report", "report.json", "--merge"], files].concat())
}

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

async fn wait_until_load_runs(cluster: &TestCluster) {
    let reader = cluster.open_reader(OPERATOR);
    let is_running = async || reader.fetch_head_position().await.unwrap().0 > 100;
    wait_until("the load runs", is_running).await;
}

/// Merges the parts of a correct run after each of several falsifications.
async fn assert_falsified_parts_are_rejected(directory: &Path) {
    let [first, second, third] = PART_FILES;
    assert_outcome(spawn_merge(directory, &[first, third]), 1, &["parts [2] did not report"]).await;
    assert_outcome(spawn_merge(directory, &[first, second, second]), 2, &["given twice"]).await;
    assert_outcome(spawn_merge(directory, &["workload.toml"]), 2, &["not the report"]).await;
    let original = read_json(&directory.join(second));
    let first_part = read_json(&directory.join(first));
    for (pointer, value, expected_code, expected_text) in [
        ("/run/workload_hash", json!(1), 2, "different runs"),
        ("/run/start_at", json!(1), 2, "different runs"),
        ("/violations", json!(["P1: example"]), 1, "P1: example (part 2)"),
        ("/order_record/order/order_digest", json!(1), 1, "P2: two parts read different orders"),
        ("/order_record/order/chain_hash", json!("00"), 1, "P2: two parts read different orders"),
        ("/order_record/order/length", json!(1), 1, "different lengths"),
        ("/applied_counts/2", json!(1), 1, "but the order has"),
        ("/applied_counts", first_part["applied_counts"].clone(), 1, "2 parts checked bank-1"),
        ("/real_time/highest_acknowledged/0", json!(1500), 1, "P6: "),
    ] {
        let mut part = original.clone();
        *part.pointer_mut(pointer).unwrap() = value;
        fs::write(directory.join(second), part.to_string()).unwrap();
        assert_outcome(spawn_merge(directory, &PART_FILES), expected_code, &[expected_text]).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_parts_survive_killed_nodes_and_merge() {
    let mut cluster = start_cluster().await;
    let (directory, start_at) =
        (&cluster.get_directory().get_path().to_owned(), compute_start_time());
    let parts = ["1/3", "2/3", "3/3"].map(|part| spawn_part(directory, part, &start_at, "60"));
    wait_until_load_runs(&cluster).await;
    cluster.kill_nodes(&["lane-east-1", "replica-west-1"]).unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.restart_node("lane-east-1").unwrap();
    // The replica is still down when the phases end.
    tokio::time::sleep(Duration::from_secs(3)).await;
    cluster.restart_node("replica-west-1").unwrap();
    for part in parts {
        assert_outcome(part, 0, &["0 unanswered"]).await;
    }

    assert_outcome(spawn_merge(directory, &PART_FILES), 0, &["no violation"]).await;
    let report = read_json(&directory.join("report.json"));
    let submitted_count = report["submitted_count"].as_u64().unwrap();
    assert!(submitted_count.abs_diff(1800) <= 6, "{report:#}");
    assert_eq!(report["acknowledged_count"], submitted_count);
    // The order also has 7 openings and 3 end markers.
    assert_eq!(report["applied_count"], submitted_count + 10);
    assert!(report["leader_change_count"].as_u64().unwrap() > 0, "{report:#}");
    let mut stages = report["stages"].as_array().unwrap().iter();
    let ordering = stages.find(|stage| stage["stage"] == "ordering" && stage["region"] == "west");
    assert!(ordering.is_some_and(|stage| stage["sample_count"].as_u64() > Some(0)), "{report:#}");
    assert!(report["delivery_gap_ms"].is_null() && report["cpu_cores"].is_null(), "{report:#}");
    let latencies =
        if report["schedule_kept"] == true { &report } else { &report["diagnostic_latencies"] };
    for region in ["east", "central", "west"] {
        assert!(latencies["ack_latency_ms"][region]["p50"].is_number(), "{report:#}");
        assert!(report["result_gap"][region]["duration_ms"].as_f64() > Some(0.0), "{report:#}");
    }

    assert_falsified_parts_are_rejected(directory).await;
    let rerun = spawn_part(directory, "1/3", &compute_start_time(), "60");
    assert_outcome(rerun, 2, &["a run needs a new cluster"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sums_of_parts_without_results_match_every_trace() {
    let (topology, traces) = (Some(Topology::build_small()), tempfile::tempdir().unwrap());
    let mut cluster = TestCluster::start_without_accounts(|options| {
        (options.topology, options.trace_directory) = (topology, Some(traces.path().to_owned()));
    })
    .await;
    cluster.wait_until_ready().await.unwrap();
    let directory = cluster.get_directory().get_path();
    let workload = format!("{WORKLOAD}wait_for_results = false");
    fs::write(directory.join("workload.toml"), workload).unwrap();
    let common = format!("workload.toml --start-at {}", compute_start_time());
    let spawn = |arguments: &str| spawn_bench(directory, &Vec::from_iter(arguments.split(' ')));
    let parts = [1, 2].map(|part| {
        spawn(&format!(
            "{common} --cluster cluster.toml --sums --part {part}/2 --report {part}.json"
        ))
    });
    for part in parts {
        assert_outcome(part, 0, &["0 unanswered", "have no ledger result"]).await;
    }
    let summarize = format!("{common} --traces {} --report r.json", traces.path().display());
    assert_outcome(spawn(&summarize), 0, &[]).await;

    let merge = "--merge 1.json 2.json --replicas r.json";
    assert_outcome(spawn(merge), 0, &["no violation", "slowest replica"]).await;
    assert_outcome(spawn("--merge 1.json 2.json"), 1, &["replica-west-1 is missing"]).await;
    let mut replicas = read_json(&directory.join("r.json"));
    replicas[1]["sums"]["blocks"][0]["sum"] = json!(1);
    fs::write(directory.join("r.json"), replicas.to_string()).unwrap();
    assert_outcome(spawn(merge), 1, &["differ from the applied ones (count=1)"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn merge_checks_both_kinds_of_replica_and_gives_their_lags() {
    let topology =
        Topology { replica_count: 6, full_replica_count: Some(1), ..Topology::build_small() };
    let traces = tempfile::tempdir().unwrap();
    let mut cluster = TestCluster::start_without_accounts(|options| {
        options.topology = Some(topology);
        options.trace_directory = Some(traces.path().to_owned());
    })
    .await;
    cluster.wait_until_ready().await.unwrap();
    let directory = cluster.get_directory().get_path();
    fs::write(directory.join("workload.toml"), WORKLOAD).unwrap();
    let common = format!("workload.toml --start-at {}", compute_start_time());
    let spawn = |arguments: &str| spawn_bench(directory, &Vec::from_iter(arguments.split(' ')));
    let part = spawn(&format!("{common} --cluster cluster.toml --sums --report 1.json"));
    assert_outcome(part, 0, &["0 unanswered"]).await;
    let summarize = format!("{common} --traces {} --report r.json", traces.path().display());
    assert_outcome(spawn(&summarize), 0, &[]).await;

    let merge = "--merge 1.json --replicas r.json --report report.json";
    assert_outcome(spawn(merge), 0, &["no violation", "of 3 apply-only", "of 3 full"]).await;
    for replica in read_json(&directory.join("report.json"))["replicas"].as_array().unwrap() {
        assert_eq!(replica["is_apply_only"], replica["name"].as_str().unwrap().ends_with("-2"));
        let seconds = replica["lag_ms_by_second"].as_array().unwrap();
        assert_eq!(seconds.len(), 3, "{replica}");
        // A commit takes a round trip between regions, of at least 30 ms.
        let is_plausible = |lag: &Value| (30.0..1e6).contains(&lag["p50"].as_f64().unwrap());
        assert!(seconds.iter().all(is_plausible), "{replica}");
    }
    let mut replicas = read_json(&directory.join("r.json"));
    assert_eq!(replicas[1]["summary"]["is_apply_only"], true);
    assert_ne!(replicas[1]["sums"]["blocks"][0]["rejection_sum"], 0);
    replicas[1]["sums"]["blocks"][0]["rejection_sum"] = json!(0);
    fs::write(directory.join("r.json"), replicas.to_string()).unwrap();
    assert_outcome(spawn(merge), 1, &["differ from the applied ones (count=1)"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn merge_checks_the_rows_that_subscribers_receive_from_all_parts() {
    let cluster = start_cluster().await;
    let (directory, start_at) = (cluster.get_directory().get_path(), compute_start_time());
    fs::write(directory.join("workload.toml"), format!("{WORKLOAD}subscriber_count = 5")).unwrap();
    for part in ["1/3", "2/3", "3/3"].map(|part| spawn_part(directory, part, &start_at, "60")) {
        assert_outcome(part, 0, &["0 unanswered"]).await;
    }
    let expected_texts = ["no violation", "Subscribers lag p50"];
    assert_outcome(spawn_merge(directory, &PART_FILES), 0, &expected_texts).await;

    // Part 1 has the banks 1 and 4, which credit bank 2.
    let mut part = read_json(&directory.join(PART_FILES[0]));
    let difference = &mut part["subscribers"]["differences"][1];
    assert!(difference["row_count"].as_i64().unwrap() < 0, "{difference}");
    difference["row_hash_sum"] = json!(1);
    fs::write(directory.join(PART_FILES[0]), part.to_string()).unwrap();
    let expected_texts = ["exactly its rows (count=1): client_id=2"];
    assert_outcome(spawn_merge(directory, &PART_FILES), 1, &expected_texts).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn part_reports_a_foreign_posting_a_dead_replica_and_a_missing_part() {
    let mut cluster = start_cluster().await;
    let part = spawn_part(cluster.get_directory().get_path(), "1/2", &compute_start_time(), "2");
    wait_until_load_runs(&cluster).await;
    let transfer = Operation::Transfer { debit: AccountId(1), credit: AccountId(2), amount: 1 };
    assert_all_acknowledged(
        &cluster.submit_postings([Posting::new(1, "foreign", &transfer)]).await,
    );
    cluster.kill_node("replica-west-1").unwrap();
    let expected_texts = [
        "no client submitted an applied transaction (count=1)",
        "replica-west-1 did not report",
        "1 end markers of parts missing",
    ];
    assert_outcome(part, 1, &expected_texts).await;
}

/// Starts a cluster that writes its traces to `traces`. It has one full replica, and two shards on two replicas each.
async fn start_sharded_cluster(traces: &Path) -> TestCluster {
    let mut cluster = TestCluster::start_without_accounts(|options| {
        options.topology = Some(Topology {
            regions: vec!["east".to_owned()],
            lane_count: 4,
            replica_count: 5,
            full_replica_count: Some(1),
            tail_shard_count: Some(2),
            ..Topology::build_small()
        });
        options.trace_directory = Some(traces.to_owned());
    })
    .await;
    cluster.wait_until_ready().await.unwrap();
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn traces_of_the_shards_cover_the_order_and_subscribers_do_not() {
    let traces = tempfile::tempdir().unwrap();
    let cluster = start_sharded_cluster(traces.path()).await;
    let directory = cluster.get_directory().get_path();
    // The larger batches are stored as columns.
    let workload = "seed = 1\nphases = [{ duration_s = 3, rate = 600 }]\ntopology.regions = ['east']\n\
        [traffic]\nbank_count = 6\naccount_count = 100\npayload_bytes = [100, 3000]\n\
        subscriber_count = 6\nsubscriber_outage_s = [0, 2.5]";
    fs::write(directory.join("workload.toml"), workload).unwrap();
    let common = format!("workload.toml --start-at {}", compute_start_time());
    let spawn = |arguments: &str| spawn_bench(directory, &Vec::from_iter(arguments.split(' ')));
    let part = spawn(&format!("{common} --cluster cluster.toml --sums --report 1.json"));
    assert_outcome(part, 0, &["0 unanswered"]).await;
    let summarize = format!("{common} --traces {} --report r.json", traces.path().display());
    assert_outcome(spawn(&summarize), 0, &[]).await;

    // The replicas 1 and 3 have the first shard, and 2 and 4 the second.
    let original = read_json(&directory.join("r.json"));
    let merge = "--merge 1.json --replicas r.json --report report.json";
    for (restored_indexes, falsified_index, expected_code, expected_text) in [
        (&[0, 1, 4][..], None, 0, "no violation"),
        (&[1, 3], None, 0, "no violation"),
        (&[0, 1, 3], None, 1, "nor a replica of each shard has a trace of the whole order"),
        (&[0], Some(1), 1, "replica-east-2 + replica-east-3 has"),
        (&[0, 1], Some(4), 1, "replica-east-4 + replica-east-5 has"),
    ] {
        let mut replicas = original.clone();
        for &index in restored_indexes {
            let sums = &mut replicas[index]["sums"];
            sums["first_position"] = json!(1);
            sums["blocks"][0]["count"] = json!(sums["blocks"][0]["count"].as_u64().unwrap() - 1);
        }
        if let Some::<usize>(index) = falsified_index {
            replicas[index]["shard_sums"]["blocks"][0]["sum"] = json!(1);
        }
        fs::write(directory.join("r.json"), replicas.to_string()).unwrap();
        assert_outcome(spawn(merge), expected_code, &[expected_text]).await;
    }
    let delay = &read_json(&directory.join("report.json"))["subscriber_delay_ms"];
    assert!(delay["max"].as_f64() > Some(500.0), "the outage has delayed no row: {delay}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn terminated_part_writes_a_report_that_fails_the_merge() {
    let cluster = start_cluster().await;
    let directory = &cluster.get_directory().get_path().to_owned();
    let workload = WORKLOAD.replace("duration_s = 3", "duration_s = 300");
    fs::write(directory.join("workload.toml"), format!("{workload}subscriber_count = 6")).unwrap();
    let start_at = compute_start_time();
    let parts = ["1/2", "2/2"].map(|part| spawn_part(directory, part, &start_at, "600"));
    wait_until_load_runs(&cluster).await;
    cluster.pause_node("replica-west-1").unwrap();
    for part in parts {
        let pid = Pid::from_raw(part.id().unwrap() as i32).unwrap();
        kill_process(pid, Signal::TERM).unwrap();
        let expected_texts = ["a signal ended the part early", "replica-west-1 did not report"];
        assert_outcome(part, 1, &expected_texts).await;
    }
    let expected_texts = ["a signal ended the part early (part 2)", "after the ack: p50"];
    assert_outcome(spawn_merge(directory, &PART_FILES[..2]), 1, &expected_texts).await;
    assert!(read_json(&directory.join("report.json"))["acknowledged_count"].as_u64() > Some(0));
}
