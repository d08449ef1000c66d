//! Archives in a directory and on a real S3 server: trimming, `tail` and `verify`.

use std::fs::{self, File};
use std::process::Stdio;

use lanecast_client::{ClientError, TailBatch};
use lanecast_protocol::{
    ClusterConfig, HistoryPolicy, LogIndex, Position, ResultCode, RetentionConfig, Role,
};
use lanecast_testbed::cluster::PortReservation;
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::archive_restore::{start_stopped_nodes, wipe_all_nodes};
use crate::monitoring::fetch_page;
use crate::support::*;

type Variables = Vec<(&'static str, String)>;

pub const REPLICA_NAMES: [&str; 3] = ["replica-east-1", "replica-central-1", "replica-west-1"];

pub fn build_retention(history: HistoryPolicy, archive_url: &str) -> RetentionConfig {
    RetentionConfig {
        history,
        archive_url: Some(archive_url.to_owned()),
        log_retention_s: 0.0,
        snapshot_interval_s: 0.5,
        checkpoint_interval_s: 0.2,
    }
}

/// Waits until a running replica knows that the archive holds the positions below `end`.
pub async fn wait_until_archived(cluster: &TestCluster, end: Position) {
    wait_until(&format!("the archive reaches position={end}"), async || {
        let (reader, down_nodes) = (cluster.get_status_reader(), cluster.list_down_nodes());
        let status = reader.fetch_cluster_status(&[Role::Replica], &down_nodes).await;
        let mut ends =
            status.iter_replicas().filter_map(|(_, replica)| replica.archive.as_ref()?.end);
        ends.any(|archived| archived.position >= end)
    })
    .await;
}

/// Runs a light load, whose sparse log files are sealed early, until every member has trimmed the
/// opening of the accounts.
pub async fn trim_first_positions(cluster: &TestCluster) -> Vec<Call> {
    trim_positions(cluster, "trimmed").await
}

/// Runs that load with IDs from `prefix`, until every member has trimmed all present positions.
pub async fn trim_positions(cluster: &TestCluster, prefix: &'static str) -> Vec<Call> {
    let fetch_status =
        async || cluster.get_status_reader().fetch_cluster_status(&[Role::Lane], &[]).await;
    let last_index = fetch_status().await.iter_members().map(|(_, member)| member.last_index).max();
    // Just above the idle rate, so that each round adds a padded group to the log.
    let options = LoadOptions { rate: 600, memo_bytes: 0, ..LoadOptions::default() };
    let load = Load::start(cluster, prefix, options);
    wait_until("all members have trimmed their logs", async || {
        let status = fetch_status().await;
        status.errors.is_empty()
            && status.iter_members().all(|(_, member)| Some(member.first_index) > last_index)
    })
    .await;
    load.finish_calls().await
}

fn restart_replicas(cluster: &mut TestCluster) {
    REPLICA_NAMES.iter().for_each(|name| cluster.restart_node(name).unwrap());
}

/// Kills the writer under load and restarts the replicas from their snapshots. `tail` must then
/// give the whole order, and `verify` the replicas' hashes and balances.
async fn check_archive(cluster: &mut TestCluster, variables: &Variables) -> Vec<Call> {
    let mut calls = trim_first_positions(cluster).await;
    let load = Load::start(cluster, "archived", LoadOptions::default());
    wait_until_archived(cluster, Position(calls.len() as u64 + 3000)).await;
    cluster.kill_node("replica-east-1").unwrap();
    load.wait_for_acknowledgements(3000).await;
    calls.extend(load.finish_calls().await);
    let end = cluster.open_reader(OPERATOR).fetch_head_position().await.unwrap();
    wait_until_archived(cluster, end).await;
    restart_replicas(cluster);
    let order = cluster.verify_order(&calls).await;

    let balances_path = cluster.get_directory().get_path().join("balances.csv");
    let mut command = cluster.build_command("verify --format jsonl --balances");
    let (output, _) = run_command(command.arg(&balances_path).envs(variables.clone()), 0).await;
    let report: Value = serde_json::from_str(&output).unwrap();
    let status = cluster.get_status_reader().fetch_cluster_status(&[Role::Replica], &[]).await;
    let (_, replica) = status.iter_replicas().next().unwrap();
    assert_eq!(report["position"], order.transactions.len());
    assert_eq!(report["chain_hash"], hex::encode(replica.chain_hash));
    assert_eq!(report["state_digest"], hex::encode(replica.state_digest));
    assert!(report["sample_count"].as_u64() > Some(0), "{report}");
    let rows = csv::Reader::from_path(balances_path).unwrap().into_deserialize();
    let parse_row = |(account, _, balance, _): (u64, u32, i64, u64)| (account, balance);
    assert_eq!(rows.map(|row| parse_row(row.unwrap())).collect::<Vec<_>>(), order.balances);
    calls
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn directory_outlives_its_writer_and_damage_is_named() {
    let retention = build_retention(HistoryPolicy::Archive, "archive");
    let mut cluster =
        TestCluster::start_with_options(|options| options.retention = retention).await;
    check_archive(&mut cluster, &Vec::new()).await;

    let blocks = fs::read_dir(cluster.get_directory().get_path().join("archive/blocks")).unwrap();
    let first_block = blocks.map(|entry| entry.unwrap().path()).min().unwrap();
    File::options().write(true).open(&first_block).unwrap().set_len(40).unwrap();
    let name = first_block.file_name().unwrap().to_str().unwrap();
    for (arguments, exit_code) in [("verify", 1), ("tail --no-follow", 2)] {
        let (output, message) = run_command(&mut cluster.build_command(arguments), exit_code).await;
        assert!(message.contains("segments/000") && message.contains(name), "{message}");
        assert_eq!(output, "");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn emptied_replicas_start_from_the_archive_under_load() {
    let retention = build_retention(HistoryPolicy::Archive, "archive");
    let mut cluster =
        TestCluster::start_with_options(|options| options.retention = retention).await;
    let mut calls = trim_first_positions(&cluster).await;
    assert!(calls.iter().any(|call| call.result != Some(ResultCode::SUCCESS)));
    let load = Load::start(&cluster, "replayed", LoadOptions::default());
    load.wait_for_acknowledgements(1000).await;
    REPLICA_NAMES.iter().for_each(|name| cluster.wipe_node(name).unwrap());
    restart_replicas(&mut cluster);
    load.wait_for_acknowledgements(3000).await;
    calls.extend(load.finish_calls().await);
    let end = cluster.verify_order(&calls).await.transactions.len();
    cluster.assert_deduplication(&calls, &build_client_options()).await;
    assert!(
        REPLICA_NAMES.iter().any(|name| cluster.read_log(name).contains("replayed the archive"))
    );
    wait_until_archived(&cluster, Position(end as u64)).await;
    run_command(&mut cluster.build_command(&format!("verify --to {}", end - 1)), 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn tail_of_discarded_history_fails_with_the_earliest_position() {
    let retention = build_retention(HistoryPolicy::Discard, "");
    let mut cluster =
        TestCluster::start_with_options(|options| options.retention = retention).await;
    let mut calls = trim_first_positions(&cluster).await;
    restart_replicas(&mut cluster);
    // Restarted replicas also agree at their last snapshot.
    let last_position = calls.iter().filter_map(|call| call.status.get_position()).max().unwrap();
    let end = cluster.wait_until_replicas_agree(Position(last_position.0 + 1)).await;
    let (output, message) = run_command(&mut cluster.build_command("tail --no-follow"), 2).await;
    assert!(
        output.is_empty() && message.contains("the earliest position available is"),
        "{message}"
    );

    // The lanes keep trimming, so the position may have moved on when it is tried.
    let mut tail = cluster.open_reader(OPERATOR).tail(Position(0));
    while tail.get_next_position() < end {
        match tail.receive().await {
            Ok(batch) => assert_batch_matches_calls(&batch, &calls),
            Err(ClientError::HistoryUnavailable { position, earliest_position, .. }) => {
                assert!(position < earliest_position && earliest_position <= end);
                tail = cluster.open_reader(OPERATOR).tail(earliest_position);
            }
            Err(error) => panic!("{error}"),
        }
    }

    // The earliest position may be `end`, so only a new transaction is certain to be readable.
    assert_eq!(tail.receive().await.unwrap().iter().count(), 0);
    calls.extend(cluster.submit_postings(build_transfers(1, "retained", 1)).await);
    assert_eq!(calls.last().unwrap().status.get_position(), Some(end));
    let mut positions = Vec::new();
    while tail.get_next_position() == end {
        let batch = tail.receive().await.unwrap();
        assert_batch_matches_calls(&batch, &calls);
        positions.extend(batch.iter().map(|(position, ..)| position));
    }
    assert_eq!(positions, [end]);
}

/// Restarts the replica `name` with the directory `archive_name`, which it reads only at its start.
async fn switch_archive(cluster: &mut TestCluster, name: &str, archive_name: &str) {
    let mut config = ClusterConfig::clone(cluster.get_config());
    config.retention = build_retention(HistoryPolicy::Archive, archive_name);
    cluster.kill_node(name).unwrap();
    fs::write(cluster.get_directory().get_config_path(), config.to_toml()).unwrap();
    cluster.restart_node(name).unwrap();
    wait_until("the replica listens", async || {
        fetch_page(cluster, name, "/metrics").await.is_some()
    })
    .await;
}

async fn wait_for_status_text(cluster: &TestCluster, text: &str, is_expected: bool) {
    wait_until(&format!("whether the status has {text:?} is {is_expected}"), async || {
        let output = cluster.build_command("status").output().await.unwrap();
        String::from_utf8_lossy(&output.stdout).contains(text) == is_expected
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn separate_archives_are_reported_and_nothing_is_trimmed_until_they_are_one() {
    let retention = build_retention(HistoryPolicy::Archive, "archive");
    let mut cluster =
        TestCluster::start_with_options(|options| options.retention = retention).await;
    let [east, central, west] = REPLICA_NAMES;
    wait_until_archived(&cluster, Position(1)).await;
    cluster.kill_nodes(&REPLICA_NAMES).unwrap();

    // Without the first replica, the others write an archive of their own. The third then moves to one that stays empty.
    for name in [central, west] {
        switch_archive(&mut cluster, name, "central-archive").await;
    }
    wait_until_archived(&cluster, Position(1)).await;
    switch_archive(&mut cluster, east, "archive").await;
    switch_archive(&mut cluster, west, "west-archive").await;
    wait_for_status_text(
        &cluster,
        &format!("ARCHIVE DIFFERS from that of {east}, {central}"),
        true,
    )
    .await;
    let (_, metrics) = fetch_page(&cluster, west, "/metrics").await.unwrap();
    let line = metrics.lines().find(|line| line.starts_with("lanecast_archive_differing_peers{"));
    assert!(line.unwrap().ends_with(" 2.0"), "{line:?}");
    assert!(cluster.read_log(west).contains("a peer uses another archive"));

    // The load continues until every lane node has a checkpoint to which it could trim.
    let options = LoadOptions { rate: 600, memo_bytes: 0, ..LoadOptions::default() };
    let load = Load::start(&cluster, "retained", options);
    wait_until("each lane node has two trim points", async || {
        let count_files = |name| cluster.list_data_files(name, "wal", ".checkpoint").len();
        ["lane-east-1", "lane-central-1", "lane-west-1"]
            .into_iter()
            .all(|name| count_files(name) >= 2)
    })
    .await;
    let calls = load.finish_calls().await;
    let reader = cluster.get_status_reader().clone();
    let count_trimmed_members = async || {
        let status = reader.fetch_cluster_status(&[Role::Lane], &[]).await;
        assert!(status.errors.is_empty());
        status.iter_members().filter(|(_, member)| member.first_index > LogIndex(1)).count()
    };
    assert_eq!(count_trimmed_members().await, 0);
    let segments = fs::read_dir(cluster.get_directory().get_path().join("west-archive/segments"));
    assert_eq!(segments.unwrap().count(), 0);

    for name in [central, west] {
        switch_archive(&mut cluster, name, "archive").await;
    }
    wait_for_status_text(&cluster, "ARCHIVE DIFFERS", false).await;
    wait_until("the lanes trim", async || count_trimmed_members().await > 0).await;
    cluster.verify_order(&calls).await;
}

/// Panics unless each transaction in `batch` has the posting and result of the call at its position.
fn assert_batch_matches_calls(batch: &TailBatch, calls: &[Call]) {
    for (position, transaction, result) in batch.iter() {
        let call = calls.iter().find(|call| call.status.get_position() == Some(position));
        let expected = call.map(|call| (call.posting.as_transaction(), call.result));
        assert_eq!(Some((transaction, Some(result))), expected, "position={position}");
    }
}

/// SeaweedFS on loopback, with static credentials.
struct S3Server {
    variables: Variables,
    _process: Child,
    _directory: TempDir,
    _ports: PortReservation,
}

impl S3Server {
    fn start() -> S3Server {
        let (directory, (ports, addresses)) =
            (TempDir::new().unwrap(), PortReservation::allocate(8).unwrap());
        let variables = vec![
            ("AWS_ACCESS_KEY_ID", "test-key".to_owned()),
            ("AWS_SECRET_ACCESS_KEY", "test-secret".to_owned()),
            ("AWS_ENDPOINT_URL_S3", format!("http://{}", addresses[0])),
            ("AWS_ALLOW_HTTP", "true".to_owned()),
        ];
        let port_flags = (["s3", "master", "volume", "filer"].iter())
            .flat_map(|service| [format!("-{service}.port"), format!("-{service}.port.grpc")])
            .zip(&addresses)
            .map(|(flag, address)| format!("{flag}={}", address.rsplit(':').next().unwrap()));
        let process = Command::new("weed")
            .args(["server", "-s3", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"])
            .args(["-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=16"])
            .args([
                "-s3.port.iceberg=0",
                "-s3.localSocket=s3.sock",
                "-filer.localSocket=filer.sock",
            ])
            .args(port_flags)
            .envs(variables.clone())
            .current_dir(&directory)
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .kill_on_drop(true)
            .spawn()
            .expect("cannot run weed, the SeaweedFS server");
        S3Server { variables, _process: process, _directory: directory, _ports: ports }
    }
}

/// The cluster gets its archive only after its processes have their endpoint. The server is still
/// starting then, so the archive begins with a failure and with history from the lanes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs weed"]
async fn bucket_outlives_its_writer_and_restores_the_cluster() {
    let mut cluster = TestCluster::start().await;
    let server = S3Server::start();
    let mut config = ClusterConfig::clone(cluster.get_config());
    config.retention = build_retention(HistoryPolicy::Archive, "s3://bucket/prefix");
    let names: Vec<_> = config.nodes.iter().map(|node| &node.name).collect();
    cluster.kill_nodes(&names).unwrap();
    fs::write(cluster.get_directory().get_config_path(), config.to_toml()).unwrap();
    for name in names {
        for (key, value) in &server.variables {
            cluster.set_node_variable(name, key, value).unwrap();
        }
        cluster.restart_node(name).unwrap();
    }
    cluster.wait_until_ready().await.unwrap();
    let calls = check_archive(&mut cluster, &server.variables).await;

    wipe_all_nodes(&mut cluster);
    let mut command = cluster.build_command("restore --from-archive --new-epoch");
    run_command(command.envs(server.variables.clone()), 0).await;
    start_stopped_nodes(&mut cluster).await;
    cluster.assert_deduplication(&calls, &build_client_options()).await;
    let new_calls = cluster.submit_postings(build_transfers(1, "restored", 10)).await;
    let order = cluster.verify_order(&[calls, new_calls].concat()).await;
    wait_until_archived(&cluster, Position(order.transactions.len() as u64)).await;
}
