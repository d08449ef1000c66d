//! Metrics, health endpoints, `lanecast status`, and the files in `deploy/`.

use std::collections::BTreeSet;
use std::process::Stdio;

use lanecast_protocol::ClusterConfig;
use lanecast_protocol::HistoryPolicy;
use lanecast_testbed::workload::Topology;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::process::Command;

use crate::archive::build_retention;
use crate::support::*;

const DEPLOY_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");
const ALERT_RULES: &str = include_str!("../../../../deploy/alerts.yml");
const UNIT: &str = include_str!("../../../../deploy/lanecast@.service");
const MANUAL: &str = include_str!("../../../../docs/monitoring.md");
pub const BASE_LAG_METRIC: &str = "lanecast_base_snapshot_lag_seconds";
const INSTALLED_BINARY: &str = "/usr/local/bin/lanecast";

/// Returns the status code and the body, or `None` if the node `name` does not listen.
pub async fn fetch_page(cluster: &TestCluster, name: &str, path: &str) -> Option<(u16, String)> {
    let address = cluster.get_config().find_node_by_name(name).unwrap().metrics_address.clone();
    let mut stream = TcpStream::connect(address.unwrap()).await.ok()?;
    stream.write_all(format!("GET {path} HTTP/1.1\r\nHost: node\r\n\r\n").as_bytes()).await.ok()?;
    let mut response = String::new();
    stream.read_to_string(&mut response).await.ok()?;
    let (head, body) = response.split_once("\r\n\r\n")?;
    Some((head.split(' ').nth(1).unwrap().parse().unwrap(), body.to_owned()))
}

pub async fn wait_for_readiness(cluster: &TestCluster, name: &str, code: u16, text: &str) {
    wait_until(&format!("the readiness of {name} is {code} with {text:?}"), async || {
        let page = fetch_page(cluster, name, "/health/ready").await;
        page.is_some_and(|page| page.0 == code && page.1.contains(text))
    })
    .await;
}

pub async fn wait_until_all_ready(cluster: &TestCluster) {
    for node in &cluster.get_config().nodes {
        wait_for_readiness(cluster, &node.name, 200, "ok").await;
    }
}

/// The metrics of all nodes.
struct Scrape(String);

impl Scrape {
    async fn fetch_all(cluster: &TestCluster) -> Scrape {
        let mut text = String::new();
        for node in &cluster.get_config().nodes {
            text += &fetch_page(cluster, &node.name, "/metrics").await.unwrap().1;
        }
        Scrape(text)
    }

    /// Adds up the series of `lanecast_{name}` whose labels contain `label`.
    fn sum_series(&self, name: &str, label: &str) -> f64 {
        let prefix = format!("lanecast_{name}{{");
        let lines = self.0.lines().filter_map(|line| line.strip_prefix(&prefix)?.rsplit_once(' '));
        lines.filter(|line| line.0.contains(label)).map(|line| line.1.parse::<f64>().unwrap()).sum()
    }
}

/// Returns the metrics that `lines` name, with a histogram's series under the histogram's name.
fn list_metric_names<'a>(lines: impl Iterator<Item = &'a str>) -> BTreeSet<&'a str> {
    let words = lines.flat_map(|line| {
        line.split(|character: char| !character.is_alphanumeric() && character != '_')
    });
    let remove_suffix = |name: &'a str| {
        ["_bucket", "_sum", "_count"]
            .iter()
            .find_map(|suffix| name.strip_suffix(suffix))
            .unwrap_or(name)
    };
    words.filter(|word| word.starts_with("lanecast_")).map(remove_suffix).collect()
}

async fn check_metrics(cluster: &TestCluster) -> Vec<Call> {
    let calls = cluster.submit_postings(build_transfers(1, "counted", 100)).await;
    cluster.assert_deduplication(&calls, &build_client_options()).await;
    run_command(&mut cluster.build_command("set-id-policy uuid-v7 1"), 0).await;
    run_command(&mut cluster.build_command("expire-ids --before 2020-01-01T00:00:00Z"), 0).await;
    let expired_id = "00000000-0001-7000-8000-000000000000";
    cluster.submit_postings([Posting::build_transfer(1, expired_id)]).await;
    let mut scrape = Scrape(String::new());
    wait_until("the refusal is counted", async || {
        scrape = Scrape::fetch_all(cluster).await;
        scrape.sum_series("refusals_total", "reason=\"too_old\"") >= 1.0
            && scrape.sum_series("answers_total", "conflict") >= 100.0
    })
    .await;

    let mut exported = list_metric_names(scrape.0.lines().filter(|line| !line.starts_with('#')));
    // This cluster has an archive, and so no base. `statements::base_snapshot` checks that metric.
    assert!(exported.insert(BASE_LAG_METRIC), "a replica without a base hides the alert");
    assert_eq!(exported, list_metric_names(MANUAL.lines().filter(|line| line.starts_with('|'))));
    assert_eq!(&list_metric_names(ALERT_RULES.lines()) - &exported, BTreeSet::new());
    assert!(!scrape.0.contains("bank-") && !scrape.0.contains("counted"), "{}", scrape.0);
    // A client that resends an attempt raises some counts.
    for (name, label, minimum) in [
        ("answers_total", "duplicate", 100.0),
        ("ordering_latency_seconds_bucket", "+Inf", 100.0),
        // No commit is faster than the shortest emulated round trip.
        ("ordering_latency_seconds_sum", "", 100.0 * 0.03),
        ("wal_sync_seconds_count", "", 3.0),
        ("stage_seconds_sum", "stage=\"ordering\"", 100.0 * 0.03),
        ("stage_seconds_count", "stage=\"step\"", 100.0),
        ("id_filter_limit_bytes", "", 3.0 * 64e6),
        ("lane_leader_changes_total", "", 12.0),
        ("lane_skips_total", "", 12.0),
        ("lane_batches_total", "", 4.0),
        ("replica_position", "", 107.0),
        ("received_bytes_total", "role=\"replica\"", 100.0 * 20.0),
        ("sent_bytes_total", "role=\"gateway\"", 300.0 * 20.0),
        ("received_messages_total", "role=\"aggregator\"", 3.0),
        ("sent_messages_total", "role=\"lane\"", 12.0),
        ("open_sockets", "role=\"lane\"", 3.0 * 8.0),
    ] {
        let sum = scrape.sum_series(name, label);
        assert!(sum >= minimum, "{name} with {label} has sum={sum}; expected minimum={minimum}");
    }
    assert_eq!(scrape.sum_series("lane_voter", ""), 36.0);
    calls
}

async fn fetch_report(cluster: &TestCluster, flags: &str) -> Value {
    let output = cluster.build_command(&format!("status --json {flags}")).output().await.unwrap();
    serde_json::from_slice(&output.stdout).unwrap()
}

/// `--watch` must follow a revision of the cluster file.
async fn check_watch(cluster: &TestCluster) {
    let mut command = cluster.build_command("status --json --watch 0.1");
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    for (revision, action) in [(1, "drain"), (2, "undrain")] {
        run_command(&mut cluster.build_command(&format!("node {action} lane-east-1")), 0).await;
        wait_until(&format!("the watch shows revision={revision}"), async || {
            let line = lines.next_line().await.unwrap().unwrap();
            let node = &serde_json::from_str::<Value>(&line).unwrap()["nodes"][0];
            node["revision"] == revision
                && node["is_draining"] == (action == "drain")
                && node["disk"]["free_bytes"].as_u64() > Some(0)
        })
        .await;
    }
    drop(lines);
    assert!(child.wait().await.unwrap().success());
    let node = &fetch_report(cluster, "--client bank-1 --timeout 30").await["nodes"][0];
    assert_eq!([&node["is_reachable"], &node["disk"]], [&json!(true), &Value::Null]);
}

async fn check_stall(cluster: &TestCluster) {
    let paused_names = ["lane-east-1", "lane-central-1"];
    paused_names.iter().for_each(|name| cluster.pause_node(name).unwrap());
    wait_for_readiness(cluster, "lane-west-1", 503, "no leader is known for 12 lanes").await;
    assert_eq!(fetch_page(cluster, "lane-west-1", "/health/live").await.unwrap().0, 200);
    let merge = &fetch_report(cluster, "").await["merge"];
    assert_eq!(merge["blocking_lanes"], json!(Vec::from_iter(0..12)), "{merge}");
    let nodes = merge["blocking_nodes"].as_array().unwrap().iter();
    let causes = Vec::from_iter(nodes.map(|node| json!([node["name"], node["cause"]])));
    assert_eq!(causes, paused_names.map(|name| json!([name, "unreachable"])));
    let (text, _) = run_command(&mut cluster.build_command("status"), 1).await;
    eprintln!("{text}");
    assert!(text.contains("The order is STALLED at position=107"), "{text}");
    paused_names.iter().for_each(|name| cluster.resume_node(name).unwrap());
    wait_until_all_ready(cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateway_that_reaches_no_replica_is_not_ready() {
    let cluster = TestCluster::start().await;
    wait_until_all_ready(&cluster).await;
    let replica_names = ["replica-east-1", "replica-central-1", "replica-west-1"];
    replica_names.iter().for_each(|name| cluster.pause_node(name).unwrap());
    wait_for_readiness(&cluster, "lane-west-1", 503, "no replica's results").await;
    let report = fetch_report(&cluster, "").await;
    assert_eq!(report["has_disconnected_role"], true, "{report}");
    cluster.resume_node(replica_names[0]).unwrap();
    wait_for_readiness(&cluster, "lane-west-1", 200, "ok").await;
}

/// Runs a lane node with the unit's command line, and stops it as systemd does.
async fn check_unit_command(cluster: &mut TestCluster) {
    let (name, directory) = ("lane-west-1", cluster.get_directory().clone());
    let line = UNIT.lines().find_map(|line| line.strip_prefix("ExecStart=")).unwrap();
    let arguments = line.split(' ').skip(1).map(|argument| match argument {
        "/etc/lanecast/cluster.toml" => directory.get_config_path(),
        "/var/lib/lanecast/%i" => directory.get_node_data_path(name),
        argument => argument.replace("%i", name).into(),
    });
    let mut command = Command::new(BINARY);
    command.args(arguments).env_remove("LANECAST_LOG").stderr(Stdio::piped()).kill_on_drop(true);
    let (_, log) = run_command(&mut command, 2).await;
    let failure =
        parse_log(&log).into_iter().find(|line| line["message"] == "the command has failed");
    assert!(failure.unwrap()["error"].as_str().unwrap().contains("locked"), "{log}");

    cluster.kill_node(name).unwrap();
    let child = command.spawn().unwrap();
    let pid = Pid::from_raw(child.id().unwrap() as i32).unwrap();
    let output = tokio::spawn(child.wait_with_output());
    cluster.wait_until_rejoined(name).await;
    kill_process(pid, Signal::TERM).unwrap();
    let output = output.await.unwrap().unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{log}");
    let events = parse_log(&log).into_iter();
    let mut events = events.skip_while(|event| event["message"] != "stopping after SIGTERM");
    assert!(events.any(|event| event["message"] == "leadership transferred"), "{log}");
    assert!(!log.contains("before all lanes are handed over"), "{log}");
}

fn parse_log(log: &str) -> Vec<Value> {
    log.lines().map(|line| serde_json::from_str(line).expect(line)).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn operator_sees_traffic_a_drain_a_stall_and_a_stop() {
    let mut cluster = TestCluster::start_with_options(|options| {
        options.topology = Some(Topology { relay_count: 1, ..Topology::build_small() });
        options.retention = build_retention(HistoryPolicy::Archive, "archive");
        options.http_node_count = 1;
    })
    .await;
    wait_until_all_ready(&cluster).await;
    let calls = check_metrics(&cluster).await;
    check_watch(&cluster).await;
    check_stall(&cluster).await;
    check_unit_command(&mut cluster).await;
    cluster.verify_order(&calls).await;
}

#[tokio::test]
#[ignore = "needs promtool"]
async fn each_alert_fires_on_its_fault_only() {
    let tests = std::fs::read_to_string(format!("{DEPLOY_DIRECTORY}/alerts_test.yml")).unwrap();
    for name in ALERT_RULES.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(tests.contains(&format!("alertname: {name}\n")), "{name} has no test");
    }
    for arguments in [["check", "rules", "alerts.yml"], ["test", "rules", "alerts_test.yml"]] {
        run_command(Command::new("promtool").args(arguments).current_dir(DEPLOY_DIRECTORY), 0)
            .await;
    }
}

/// A node fails at each start for as long as its own name does not resolve.
#[test]
fn unit_never_stops_restarting_a_failed_node() {
    let limits = Vec::from_iter(UNIT.lines().filter(|line| line.starts_with("StartLimit")));
    assert_eq!(limits, ["StartLimitIntervalSec=0"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bank_with_an_old_cluster_file_sees_only_real_outages() {
    let mut cluster = TestCluster::start().await;
    let directory = cluster.get_directory().clone();
    cluster.run_operation("client suspend bank-2").await;
    cluster.run_operation("node wait").await;
    // In the bank's revision, a lane node has an address at which another node now answers.
    let mut config = ClusterConfig::clone(cluster.get_config());
    let (moved_node, replica) = (cluster.get_node_id("lane-east-1"), config.nodes.pop().unwrap());
    config.nodes.iter_mut().find(|node| node.id == moved_node).unwrap().address = replica.address;
    let old_path = directory.get_path().join("old.toml");
    std::fs::write(&old_path, config.to_toml()).unwrap();
    let mut command = cluster.build_command("status --client bank-1 --timeout 5");
    command.env("LANECAST_CLUSTER", old_path);
    let mut output = String::new();
    wait_until("status succeeds", async || {
        let result = command.output().await.unwrap();
        output = String::from_utf8(result.stdout).unwrap();
        result.status.success()
    })
    .await;
    assert!(output.contains("This cluster file is outdated"), "{output}");

    cluster.kill_nodes(&["lane-east-1", "lane-west-1"]).unwrap();
    wait_until("status fails", async || command.output().await.unwrap().status.code() == Some(1))
        .await;
}

#[tokio::test]
#[ignore = "needs systemd-analyze"]
async fn systemd_accepts_the_unit() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("lanecast@lane-east-1.service");
    std::fs::write(&path, UNIT.replace(INSTALLED_BINARY, BINARY)).unwrap();
    let (_, warnings) =
        run_command(Command::new("systemd-analyze").arg("verify").arg(path), 0).await;
    // An unknown key is only a warning.
    assert!(!warnings.contains("lanecast@"), "{warnings}");
}
