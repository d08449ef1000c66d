//! With `history = "discard"`, the lanes keep the log after the base snapshot.

use std::ops::Range;
use std::path::PathBuf;

use lanecast_ledger::{AccountId, StatementQuery};
use lanecast_protocol::{HistoryPolicy, Position};

use super::{REPLICAS, Row, open_reader_at, read_with_rust, run_business_day};
use crate::archive::{build_retention, trim_first_positions};
use crate::monitoring::{BASE_LAG_METRIC, fetch_page};
use crate::support::*;

const RESULT_BLOCK_BYTES: usize = 4008;

fn build_path(cluster: &TestCluster, name: &str, path: &str) -> PathBuf {
    cluster.get_directory().get_node_data_path(name).join("replica").join(path)
}

pub async fn read_statements(
    cluster: &TestCluster,
    name: &str,
    from: Position,
) -> Option<Vec<(i64, Vec<Row>)>> {
    let (mut reader, mut statements) = (open_reader_at(cluster, name), Vec::new());
    for account in (0..20).map(AccountId) {
        let query = StatementQuery { from: Some(from), ..StatementQuery::new(account) };
        statements.push(read_with_rust(&mut reader, query).await.ok()?);
    }
    Some(statements)
}

async fn read_status(cluster: &TestCluster) -> String {
    String::from_utf8(cluster.build_command("status").output().await.unwrap().stdout).unwrap()
}

/// Restarts all replicas without their statements, and with damage in the blocks of results that
/// `select_blocks` returns for the count of a replica's blocks.
pub fn damage_results_and_statements(
    cluster: &mut TestCluster,
    select_blocks: impl Fn(usize) -> Range<usize>,
) {
    REPLICAS.iter().for_each(|name| cluster.kill_node(name).unwrap());
    for name in REPLICAS {
        std::fs::remove_dir_all(build_path(cluster, name, "statements")).unwrap();
        let path = build_path(cluster, name, "results");
        let mut bytes = std::fs::read(&path).unwrap();
        for block_index in select_blocks(bytes.len() / RESULT_BLOCK_BYTES) {
            bytes[block_index * RESULT_BLOCK_BYTES + 9] ^= 1;
        }
        std::fs::write(path, bytes).unwrap();
    }
    REPLICAS.iter().for_each(|name| cluster.restart_node(name).unwrap());
}

pub async fn start_discarding_cluster() -> TestCluster {
    TestCluster::start_with_options(|options| {
        options.retention = build_retention(HistoryPolicy::Discard, "");
        options.retention.archive_url = None;
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn results_and_statements_that_all_replicas_lose_after_the_base_are_rebuilt_from_it() {
    check_rebuild_from_base(&mut start_discarding_cluster().await).await;
}

pub async fn check_rebuild_from_base(cluster: &mut TestCluster) {
    trim_first_positions(cluster).await;
    assert!(!read_status(cluster).await.contains("Trimming waits"));
    let (_, metrics) = fetch_page(cluster, REPLICAS[0], "/metrics").await.unwrap();
    assert!(metrics.lines().any(|line| line.starts_with(BASE_LAG_METRIC)), "{metrics}");

    // Two of the three replicas cannot store a segment from here on.
    for name in &REPLICAS[1..] {
        for path in ["statements/segment.tmp", "statements/backfill.tmp"] {
            let path = build_path(cluster, name, path);
            wait_until("no segment is being written", async || std::fs::create_dir(&path).is_ok())
                .await;
        }
    }
    let from = cluster.open_reader(OPERATOR).fetch_head_position().await.unwrap();
    let count_blocks = || {
        std::fs::read(build_path(cluster, REPLICAS[0], "results")).unwrap().len()
            / RESULT_BLOCK_BYTES
    };
    let block_index = count_blocks() + 2;
    let options = LoadOptions { rate: 600, memo_bytes: 0, ..LoadOptions::default() };
    let load = Load::start(cluster, "held", options);
    wait_until("the results fill further blocks", async || count_blocks() > block_index + 1).await;
    load.finish_calls().await;
    run_business_day(cluster, 1).await;
    cluster.run_operation("snapshot").await;
    let expected = read_statements(cluster, REPLICAS[0], from).await.unwrap();
    assert!(expected.iter().any(|(_, rows)| !rows.is_empty()));
    let cause =
        format!("Trimming waits for two replicas with statements: {} is rebuilding", REPLICAS[2]);
    let other_cause = cause.replace(REPLICAS[2], REPLICAS[1]);
    let status = read_status(cluster).await;
    assert!(status.contains(&cause) || status.contains(&other_cause), "{status}");

    damage_results_and_statements(cluster, |_| block_index..block_index + 1);
    for name in REPLICAS {
        wait_until("the statements are rebuilt", async || {
            read_statements(cluster, name, from).await.is_some()
        })
        .await;
        assert_eq!(read_statements(cluster, name, from).await.unwrap(), expected, "{name}");
    }
    let is_recomputed = |name: &&str| cluster.read_log(name).contains("recomputing results");
    assert!(REPLICAS.iter().any(is_recomputed));
    cluster.wait_until_ready().await.unwrap();
    assert!(!read_status(cluster).await.contains("Trimming waits"));
    crate::archive::trim_positions(cluster, "resumed").await;
}
