//! A replica refuses the files of a later release, and changes none.

use std::path::Path;
use std::sync::Arc;

use lanecast_replica_core::SnapshotStore;
use lanecast_storage::disk::Disk;
use xxhash_rust::xxh3::xxh3_64;

use crate::divergence::{Replicas, SECOND};

#[test]
fn store_refuses_each_file_of_a_later_release() {
    let mut replicas = Replicas::new(2);
    replicas.clusters.iter_mut().for_each(|cluster| cluster.set_snapshot_interval(SECOND));
    replicas.run_rounds(5 * SECOND);
    let (cluster, directory) = (&replicas.clusters[0], Path::new("/replica"));
    let open_store = || {
        let disk = Arc::new(cluster.disk.clone());
        SnapshotStore::open(disk, directory, &cluster.config, Default::default()).map(drop)
    };
    let mut names = cluster.disk.list_directory(&directory.join("snapshots")).unwrap();
    names.retain(|name| name.ends_with(".manifest"));
    for name in [&format!("snapshots/{}", names[0]), "standing", "samples"] {
        let path = directory.join(name);
        let original = cluster.disk.read_file(&path).unwrap();
        cluster.disk.modify_file(&path, |bytes| bytes[8] = 99).unwrap();
        open_store().expect("a file with a wrong checksum is damaged");
        let update_checksum = |bytes: &mut Vec<u8>| {
            let (content, checksum) = bytes.split_last_chunk_mut().unwrap();
            *checksum = xxh3_64(content).to_le_bytes();
        };
        cluster.disk.modify_file(&path, update_checksum).unwrap();
        let message = open_store().unwrap_err().to_string();
        assert!(message.contains(name) && message.contains("format_version=99"), "{message}");
        cluster.disk.modify_file(&path, |bytes| *bytes = original).unwrap();
    }
}
