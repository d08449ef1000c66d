//! Bits flip in each kind of file, on the node that is the preferred leader of a third of the lanes.
//! It repairs itself and votes again, and nothing is lost when another member then crashes.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use lanecast_protocol::HistoryPolicy;

use crate::archive::{build_retention, trim_first_positions};
use crate::support::*;

const DAMAGED_NODE: &str = "lane-east-1";
const DAMAGED_REPLICA: &str = "replica-east-1";
const INDEX_PAGE_BYTES: usize = 4096;

fn flip_bit(path: &Path, offset: usize) {
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset as u64).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset as u64).unwrap();
    file.sync_all().unwrap();
}

/// Flips one bit at each multiple of `stride_bytes` from `first_offset`, in each of `paths`.
fn flip_bits(paths: &[PathBuf], first_offset: usize, stride_bytes: usize) {
    let get_length = |path: &PathBuf| path.metadata().unwrap().len() as usize;
    assert!(paths.iter().any(|path| get_length(path) > first_offset), "{paths:?} have no data");
    for path in paths {
        (first_offset..get_length(path))
            .step_by(stride_bytes)
            .for_each(|offset| flip_bit(path, offset));
    }
}

/// A cluster with acknowledged postings of every bank.
struct Scenario {
    cluster: TestCluster,
    old_calls: Vec<Call>,
}

impl Scenario {
    async fn start() -> Scenario {
        let cluster = TestCluster::start().await;
        let postings = BANKS.flat_map(|bank| build_transfers(bank, "old", 3000));
        let old_calls =
            cluster.submit_postings(postings.map(|posting| posting.append_random_memo(200))).await;
        Scenario { cluster, old_calls }
    }

    fn list_files(&self, subdirectory: &str, suffix: &str) -> Vec<PathBuf> {
        self.cluster.list_data_files(DAMAGED_NODE, subdirectory, suffix)
    }

    fn flip_bit_in_transaction(&self, id: &[u8]) {
        let paths = [".wal", ".pack"].map(|suffix| self.list_files("wal", suffix)).concat();
        let copies =
            paths.iter().filter_map(|path| Some((path, find_pattern_offsets(path, id).pop()?)));
        assert!(copies.map(|(path, offset)| flip_bit(path, offset)).count() > 0, "{paths:?}");
    }

    /// Returns the last segment that has more than its header.
    fn find_open_segment(&self) -> PathBuf {
        let mut paths = self.list_files("wal", ".wal").into_iter();
        paths.rfind(|path| path.metadata().unwrap().len() > 512).unwrap()
    }

    /// Waits until the ID index has a run, and its manifest names it.
    async fn wait_until_ids_are_flushed(&self) {
        let get_modification_time = |suffix| {
            Some(self.list_files("id-index", suffix).last()?.metadata().ok()?.modified().unwrap())
        };
        wait_until("the ID index has a run", async || {
            let run_time = get_modification_time(".runs");
            run_time.is_some() && get_modification_time("manifest") >= run_time
        })
        .await;
    }

    /// Kills the node under load, applies `damage`, and restarts it.
    async fn damage_stopped_node(mut self, damage: impl FnOnce(&Scenario), expected_log: &str) {
        let load = Load::start(&self.cluster, "load", LoadOptions::default());
        load.wait_for_acknowledgements(300).await;
        self.cluster.kill_node(DAMAGED_NODE).unwrap();
        damage(&self);
        self.cluster.restart_node(DAMAGED_NODE).unwrap();
        self.verify_repair(load, expected_log).await;
    }

    async fn verify_repair(self, load: Load, expected_log: &str) {
        let Scenario { mut cluster, old_calls } = self;
        wait_until(&format!("{DAMAGED_NODE} logs {expected_log:?}"), async || {
            cluster.assert_no_unexpected_exit();
            cluster.read_log(DAMAGED_NODE).contains(expected_log)
        })
        .await;
        cluster.wait_until_rejoined(DAMAGED_NODE).await;
        cluster.kill_node("lane-central-1").unwrap();
        // The replica replays the whole order from the repaired node, which is its nearest member.
        cluster.wipe_node(DAMAGED_REPLICA).unwrap();
        cluster.restart_node(DAMAGED_REPLICA).unwrap();
        load.wait_for_acknowledgements(1500).await;
        let calls = [old_calls, load.finish_calls().await].concat();
        cluster.assert_deduplication(&calls, &build_client_options()).await;
        cluster.verify_order(&calls).await;
    }
}

const REJOIN_LOG: &str = "rejoining as a new incarnation";
const REBUILD_LOG: &str = "rebuilding the ID index";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn damaged_log_record_is_repaired_from_the_peers() {
    let damage = |scenario: &Scenario| scenario.flip_bit_in_transaction(b"old-1500");
    Scenario::start().await.damage_stopped_node(damage, REJOIN_LOG).await;
}

/// Damage in the last synced group is not mistaken for a torn write.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn damaged_end_of_the_log_is_not_truncated() {
    let damage = |scenario: &Scenario| {
        let segment = &scenario.find_open_segment();
        let bytes = std::fs::read(segment).unwrap();
        flip_bit(segment, bytes.iter().rposition(|&byte| byte > 1).unwrap());
    };
    Scenario::start().await.damage_stopped_node(damage, REJOIN_LOG).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn damaged_segment_header_is_repaired_from_the_peers() {
    // The offset is in the header's `cluster_id`.
    let damage = |scenario: &Scenario| flip_bit(&scenario.find_open_segment(), 16);
    Scenario::start().await.damage_stopped_node(damage, REJOIN_LOG).await;
}

/// The file remains valid TOML, and seems to belong to another node.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn damaged_identity_file_is_repaired_from_the_peers() {
    let damage = |scenario: &Scenario| {
        let (path, key) = (&scenario.list_files("", "identity.toml")[0], b"node_id = ");
        flip_bit(path, find_pattern_offsets(path, key)[0] + key.len());
    };
    Scenario::start().await.damage_stopped_node(damage, REJOIN_LOG).await;
}

/// The index file of a cold segment is rebuilt from that segment.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn damaged_location_file_is_rewritten() {
    let mut scenario = Scenario::start().await;
    let postings = BANKS.flat_map(|bank| build_transfers(bank, "large", 1500));
    let postings = postings.map(|posting| posting.append_random_memo(32_000));
    assert_all_acknowledged(&scenario.cluster.submit_postings(postings).await);
    scenario.cluster.change_settings(|settings| settings.log_cache_mib = 16).await;
    wait_until("a segment is cold", async || !scenario.list_files("wal", ".index").is_empty())
        .await;
    let damage = |scenario: &Scenario| flip_bits(&scenario.list_files("wal", ".index"), 0, 101);
    scenario.damage_stopped_node(damage, "rebuilding an index file").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn damaged_id_manifest_is_rebuilt_from_the_log() {
    let scenario = Scenario::start().await;
    scenario.wait_until_ids_are_flushed().await;
    let damage =
        |scenario: &Scenario| flip_bit(&scenario.list_files("id-index", "manifest")[0], 30);
    scenario.damage_stopped_node(damage, REBUILD_LOG).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn damaged_id_filter_is_rebuilt_from_the_log() {
    let scenario = Scenario::start().await;
    scenario.wait_until_ids_are_flushed().await;
    let damage = |scenario: &Scenario| flip_bit(&scenario.list_files("id-index", ".runs")[0], 30);
    scenario.damage_stopped_node(damage, REBUILD_LOG).await;
}

/// A retry makes the running leader read a damaged page of its ID index.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn id_page_damaged_while_running_never_admits_an_id_again() {
    let mut scenario = Scenario::start().await;
    scenario.wait_until_ids_are_flushed().await;
    // After a restart, no memtable has the flushed IDs.
    scenario.cluster.restart_all_processes().await;
    let load = Load::start(&scenario.cluster, "load", LoadOptions::default());
    flip_bits(&scenario.list_files("id-index", ".runs"), 0, INDEX_PAGE_BYTES);
    scenario.cluster.assert_deduplication(&scenario.old_calls, &build_client_options()).await;
    scenario.verify_repair(load, REBUILD_LOG).await;
}

/// The scrub finds each page. The logs no longer have its IDs, and no member has an intact index.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn members_with_different_damaged_id_pages_repair_each_other() {
    let retention = build_retention(HistoryPolicy::Archive, "archive");
    let mut cluster =
        TestCluster::start_with_options(|options| options.retention = retention).await;
    let postings = BANKS.flat_map(|bank| build_transfers(bank, "old", 10_000));
    let calls = [cluster.submit_postings(postings).await, trim_first_positions(&cluster).await];
    let names = ["lane-east-1", "lane-central-1", "lane-west-1"];
    names.iter().for_each(|name| cluster.kill_node(name).unwrap());
    for (name, page_index) in names.into_iter().zip([3, 7, 11]) {
        let paths = cluster.list_data_files(name, "id-index", ".runs");
        let path = paths.iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
        flip_bit(path, page_index * INDEX_PAGE_BYTES);
    }
    names.iter().for_each(|name| cluster.restart_node(name).unwrap());
    for name in names {
        wait_until(&format!("{name} has replaced its ID index"), async || {
            cluster.assert_no_unexpected_exit();
            cluster.read_log(name).contains(REBUILD_LOG)
                && cluster.list_data_files(name, "id-index", ".damaged").is_empty()
        })
        .await;
    }
    for name in names {
        cluster.wait_until_rejoined(name).await;
    }
    let calls = calls.concat();
    cluster.assert_deduplication(&calls, &build_client_options()).await;
    cluster.verify_order(&calls).await;
}

/// A replica's replay makes the running node read a damaged record.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn log_record_damaged_while_running_never_reaches_a_replica() {
    let mut scenario = Scenario::start().await;
    scenario.cluster.change_settings(|settings| settings.log_cache_mib = 1).await;
    let load = Load::start(&scenario.cluster, "load", LoadOptions::default());
    load.wait_for_acknowledgements(6000).await;
    scenario.flip_bit_in_transaction(b"old-1500");
    scenario.cluster.restart_node(DAMAGED_REPLICA).unwrap();
    scenario.verify_repair(load, REJOIN_LOG).await;
}

/// Each file of a replica is damaged while it is stopped, and its result log while it runs. Retries
/// still get their original results.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn damaged_replica_files_never_change_a_result() {
    let Scenario { mut cluster, old_calls } = Scenario::start().await;
    cluster.kill_node(DAMAGED_REPLICA).unwrap();
    flip_bits(&cluster.list_data_files(DAMAGED_REPLICA, "replica", ""), 8, 1000);
    flip_bits(&cluster.list_data_files(DAMAGED_REPLICA, "", "identity.toml"), 8, 1000);
    cluster.restart_node(DAMAGED_REPLICA).unwrap();
    cluster.verify_order(&old_calls).await;

    // A restarted gateway remembers no result, so it asks its nearest replica.
    cluster.restart_all_processes().await;
    cluster.verify_order(&old_calls).await;
    flip_bits(&cluster.list_data_files(DAMAGED_REPLICA, "replica", "results"), 8, 1000);
    cluster.assert_deduplication(&old_calls, &build_client_options()).await;
    cluster.verify_order(&old_calls).await;
}
