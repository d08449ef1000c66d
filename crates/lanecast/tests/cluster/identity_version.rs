//! The data directory of a replica excludes the releases that would take its snapshots for damaged ones.

use crate::archive::REPLICA_NAMES;
use crate::support::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replica_raises_its_identity_version_with_the_cluster_version_and_restarts() {
    let mut cluster = TestCluster::start_with_options(|_| {}).await;
    let name = REPLICA_NAMES[0];
    let path = cluster.get_directory().get_node_data_path(name).join("identity.toml");
    let read_identity = || std::fs::read_to_string(&path).unwrap();
    wait_until("the identity has version 2", async || {
        read_identity().contains("format_version = 2")
    })
    .await;
    let expected = read_identity();
    cluster.kill_node(name).unwrap();
    crate::archive_restore::start_stopped_nodes(&mut cluster).await;
    assert_eq!(read_identity(), expected);
}
