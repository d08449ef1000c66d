//! The segments of checkpoints join a directory that has its own.

use std::ops::Range;

use lanecast_statements::SegmentImport;
use lanecast_storage::disk::OpenMode;

use super::*;

/// Returns the name and the content of each segment of a checkpoint that adds `batch_indexes`.
fn build_checkpoint(order: &Order, batch_indexes: Range<usize>) -> Vec<(String, Vec<u8>)> {
    let mut source = TestReplica::open(&MemoryDisk::default(), OPTIONS);
    source.restore_snapshot(&build_peer(order, batch_indexes.start, 60).1);
    source.apply_until(order, batch_indexes.end);
    source.take_snapshot();
    let read_segment = |path: PathBuf| {
        let bytes = read_file(&source.disk, &path, usize::MAX).unwrap();
        (path.file_name().unwrap().to_str().unwrap().to_owned(), bytes)
    };
    source.list_files().into_iter().map(read_segment).collect()
}

/// Imports `segments`, and starts a replica at `snapshot`.
fn load_checkpoint(
    disk: &MemoryDisk,
    config: Arc<ClusterConfig>,
    segments: &[(String, Vec<u8>)],
    snapshot: &Snapshot,
) -> TestReplica {
    let config = Arc::new(ClusterConfig { cluster_id: ClusterId([1; 16]), ..(*config).clone() });
    let import = SegmentImport::open(Arc::new(disk.clone()), DIRECTORY.into(), &config).unwrap();
    segments.iter().for_each(|(name, bytes)| import.add_segment(name, bytes).unwrap());
    import.commit_segments(Position(0)).unwrap();
    let mut replica = TestReplica::open(disk, OPTIONS);
    replica.restore_snapshot(snapshot);
    replica.ledger.open_index(Order::get_position(snapshot.0), config);
    replica
}

#[test]
fn import_repairs_damage_and_keeps_the_positions_before_and_after_it() {
    let order = Order::generate(40, BATCH_COUNT);
    let (replica, end_snapshot) = build_peer(&order, BATCH_COUNT, 100);
    let (disk, paths) = (replica.disk.clone(), replica.list_files());
    drop(replica);
    let damaged_start = format!("{DIRECTORY}/{:020}", Order::get_position(150).0);
    let damaged_path = paths.iter().find(|path| path.to_str() > Some(&damaged_start)).unwrap();
    disk.open_file(damaged_path, OpenMode::Update).unwrap().write_at(b"damage", 0).unwrap();

    let (segments, (_, snapshot)) =
        (build_checkpoint(&order, 100..300), build_peer(&order, 300, 60));
    let mut replica = load_checkpoint(&disk, build_config(Vec::new()), &segments, &snapshot);
    restore_snapshot(&mut replica, &end_snapshot);
    replica.check_all_statements(&order);
}

#[test]
fn import_confirms_no_unconfirmed_or_reassigned_position() {
    let (order, mut discarded_order) =
        (Order::generate(41, BATCH_COUNT), Order::generate(41, BATCH_COUNT));
    discarded_order.batches[153..]
        .iter_mut()
        .for_each(|(_, batch)| *batch = order.batches[152].1.clone());
    let (end, (_, snapshot)) = (Order::get_position(153), build_peer(&order, 350, 60));
    let segments = build_checkpoint(&order, 250..350);
    let restore =
        Restore { epoch: 5, first_position: end, generation_id: None, archive_segment: None };
    for (confirmed_end, restores) in [(end, Vec::new()), (Order::get_position(300), vec![restore])]
    {
        let disk = MemoryDisk::default();
        let mut replica = start_replica(&disk, OPTIONS);
        replica.apply_until(&discarded_order, 300);
        replica.ledger.confirm_positions(confirmed_end);
        replica.take_snapshot();
        drop(replica);
        let mut replica = load_checkpoint(&disk, build_config(restores), &segments, &snapshot);
        assert_eq!(replica.read_page(0, &build_query(Position(0))).unwrap().end, end);
        replica.check_statement(&order, build_query(Order::get_position(250))).unwrap();
        Sources { order: &order, has_log: true, peer: None }.wait_until_complete(&mut replica);
    }
}
