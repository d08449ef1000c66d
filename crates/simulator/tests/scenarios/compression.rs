//! A batch that its leader has compressed keeps that form in every log and message.

use std::time::Duration;

use lanecast_protocol::{BatchFormat, Message, Role, StoredBatch};
use lanecast_simulator::{Cluster, Load};

use crate::support::*;

const LOAD: Load =
    Load { rate: 500.0, retry_ratio: 0.1, conflict_ratio: 0.02, memo_bytes_max: 4000 };

/// Orders a load while a replica is down, and then restarts all nodes, so that the replica reads
/// from their disks. Returns the stored share of the bytes in appends, and that in feeds.
fn measure_stored_shares(compression: bool, has_text_memos: bool) -> [f64; 2] {
    let mut topology = build_single_lane_topology();
    (topology.settings.compression, topology.settings.log_cache_mib) = (compression, 0);
    let mut cluster = Cluster::start(topology, 1);
    let sizes = record_messages(&mut cluster, move |envelope| {
        let (mut stored_bytes, mut record_bytes) = (0, 0);
        envelope.message.clone().visit_stored_batches(&mut |batch: &mut StoredBatch| {
            assert!(compression || !batch.is_compressed());
            stored_bytes += batch.as_bytes().len();
            if batch.get_format() == BatchFormat::Columns && !batch.is_compressed() {
                // The header, and the lengths of IDs and memos.
                stored_bytes -= 64 + 3 * batch.get_count() as usize;
            }
            record_bytes += batch.get_record_bytes();
        });
        Some((envelope.message.as_feed().is_some(), stored_bytes, record_bytes))
    });
    if has_text_memos {
        cluster.enable_text_memos();
    }
    cluster.crash_node(cluster.list_nodes_with_role(Role::Replica)[0]);
    cluster.start_load(LOAD);
    cluster.run_for(Duration::from_secs(1));
    cluster.list_nodes().into_iter().for_each(|node| cluster.restart_node(node));
    cluster.run_for(Duration::from_secs(1));
    cluster.stop_load();
    cluster.wait_until_converged(TIMEOUT);
    [false, true].map(|is_feed| {
        let sizes = sizes.borrow();
        let (stored_bytes, record_bytes) = (sizes.iter().filter(|size| size.0 == is_feed))
            .fold((0, 0), |sums, &(_, stored, records)| (sums.0 + stored, sums.1 + records));
        assert!(record_bytes > 1 << 20, "is_feed={is_feed} record_bytes={record_bytes}");
        stored_bytes as f64 / record_bytes as f64
    })
}

#[test]
fn text_is_compressed_in_appends_and_in_feeds_from_disk() {
    let shares = measure_stored_shares(true, true);
    assert!(shares.iter().all(|&share| share < 0.1), "shares={shares:?}");
}

#[test]
fn nothing_is_compressed_with_the_setting_off() {
    assert_eq!(measure_stored_shares(false, true), [1.0; 2]);
}
