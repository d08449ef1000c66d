//! The replacement of members after their lanes have trimmed.

use lanecast_protocol::{HistoryPolicy, RetentionConfig};

use crate::support::*;

const LANE_NODES: [&str; 3] = ["lane-east-1", "lane-central-1", "lane-west-1"];

/// Waits until every member has trimmed all that the first node has now.
async fn wait_until_trimmed(cluster: &TestCluster) {
    let old_members = cluster.fetch_members(LANE_NODES[0]).await;
    for name in LANE_NODES {
        wait_until(&format!("{name} trims its lanes"), async || {
            let members = cluster.fetch_members(name).await;
            members.len() == old_members.len()
                && members
                    .iter()
                    .zip(&old_members)
                    .all(|(new, old)| new.first_index > old.last_index)
        })
        .await;
    }
}

/// The same IDs come from new clients in another region, after their entries were trimmed, every lane
/// member was wiped and replaced in turn under load, and the cluster restarted.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn ids_outlive_trimming_the_replacement_of_every_member_and_a_full_restart() {
    let retention = RetentionConfig {
        history: HistoryPolicy::Discard,
        log_retention_s: 0.0,
        snapshot_interval_s: 0.5,
        checkpoint_interval_s: 0.5,
        ..RetentionConfig::default()
    };
    let mut cluster =
        TestCluster::start_with_options(|options| options.retention = retention).await;
    // A large cache would serve the trimmed entries.
    cluster.change_settings(|settings| settings.log_cache_mib = 1).await;
    let calls =
        cluster.submit_postings(BANKS.flat_map(|bank| build_transfers(bank, "old", 300))).await;
    // Under a light load, segments are mostly padding and are sealed at 1 MiB.
    let load = Load::start(&cluster, "load", LoadOptions { rate: 20, ..LoadOptions::default() });
    load.wait_for_acknowledgements(400).await;
    wait_until_trimmed(&cluster).await;
    for name in LANE_NODES {
        cluster.wipe_node(name).unwrap();
        cluster.restart_node(name).unwrap();
        cluster.wait_until_rejoined(name).await;
        assert!(cluster.read_log(name).contains("IDs copied"), "{name} copied no IDs");
    }
    let calls = [calls, load.finish_calls().await].concat();
    cluster.restart_all_processes().await;
    let mut options = build_client_options();
    options.gateway_region = Some("west".into());
    cluster.assert_deduplication(&calls, &options).await;
}
