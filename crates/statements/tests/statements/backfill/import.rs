//! The archive's checkpoints fill gaps, with their segments or as the start of a replay.

use std::ops::Range;

use super::*;

/// Returns the segments of a checkpoint that adds `batch_indexes`.
fn build_checkpoint(
    order: &Order,
    batch_indexes: Range<usize>,
) -> Vec<(Range<Position>, String, Vec<u8>)> {
    let mut source = TestReplica::open(&MemoryDisk::default(), OPTIONS);
    source.restore_snapshot(&build_peer(order, batch_indexes.start, 60).1);
    source.apply_until(order, batch_indexes.end);
    source.take_snapshot();
    let (mut files, mut end) = (Vec::new(), Order::get_position(batch_indexes.end));
    for path in source.list_files().into_iter().rev() {
        let name = path.file_name().unwrap().to_str().unwrap().to_owned();
        let start = Position(name[..20].parse().unwrap());
        files.insert(0, (start..end, name, read_file(&source.disk, &path, usize::MAX).unwrap()));
        end = start;
    }
    files
}

#[test]
fn import_repairs_damage_and_keeps_the_positions_before_and_after_it() {
    let order = Order::generate(40, BATCH_COUNT);
    let (replica, end_snapshot) = build_peer(&order, BATCH_COUNT, 100);
    let damaged_start = format!("{DIRECTORY}/{:020}", Order::get_position(150).0);
    let damaged_path =
        replica.list_files().into_iter().find(|path| path.to_str() > Some(&damaged_start));
    replica.disk.modify_file(&damaged_path.unwrap(), |bytes| bytes[0] ^= 1).unwrap();
    let disk = replica.disk.clone();
    drop(replica);
    // The start after the load of a checkpoint that precedes the last segments.
    let mut replica = TestReplica::open(&disk, OPTIONS);
    replica.checkpoints.files = build_checkpoint(&order, 100..300);
    replica.restore_snapshot(&build_peer(&order, 300, 60).1);
    replica.ledger.open_index(Position(0), build_config(Vec::new()));
    replica.ledger.open_index(Order::get_position(300), build_config(Vec::new()));
    restore_snapshot(&mut replica, &end_snapshot);
    Sources { order: &order, has_log: false, peer: None }.wait_until_complete(&mut replica);
}

#[test]
fn import_confirms_no_unconfirmed_or_reassigned_position() {
    let (order, mut discarded_order) =
        (Order::generate(41, BATCH_COUNT), Order::generate(41, BATCH_COUNT));
    discarded_order.batches[153..]
        .iter_mut()
        .for_each(|(_, batch)| *batch = order.batches[152].1.clone());
    let (end, (_, snapshot)) = (Order::get_position(153), build_peer(&order, 350, 60));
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
        // The start after a checkpoint's load.
        let (mut replica, config) = (TestReplica::open(&disk, OPTIONS), build_config(restores));
        replica.checkpoints.files = build_checkpoint(&order, 250..350);
        replica.restore_snapshot(&snapshot);
        replica.ledger.open_index(Position(0), config.clone());
        replica.ledger.open_index(Order::get_position(350), config);
        Sources { order: &order, has_log: false, peer: None }.wait_until_ready(&mut replica);
        assert_eq!(replica.read_page(0, &build_query(Position(0))).unwrap().end, end);
        replica.check_statement(&order, build_query(Order::get_position(250))).unwrap();
        // The gap has failed without a log, so only its retry fills it.
        let (mut sources, deadline) =
            (Sources { order: &order, has_log: true, peer: None }, Instant::now() + TIMEOUT);
        while replica.check_statement(&order, build_query(end)).is_err() {
            assert!(Instant::now() < deadline, "the gap is not retried");
            match replica.take_request() {
                Some(request) => sources.serve_request(request),
                None => std::thread::sleep(Duration::from_millis(1)),
            }
        }
        sources.wait_until_complete(&mut replica);
    }
}

#[test]
fn gap_stays_pending_while_the_store_fails() {
    let order = Order::generate(42, BATCH_COUNT);
    let mut replica = start_replica(&MemoryDisk::default(), OPTIONS);
    replica.checkpoints.files =
        [0..120, 120..300].into_iter().flat_map(|range| build_checkpoint(&order, range)).collect();
    replica.checkpoints.is_store_failing = true;
    restore_snapshot(&mut replica, &build_peer(&order, 300, 60).1);
    let mut peer = build_peer(&order, 0, 60).0;
    restore_snapshot(&mut peer, &build_peer(&order, 300, 60).1);
    let mut sources = Sources { order: &order, has_log: false, peer: Some(&mut peer) };
    assert!(sources.serve_until_retry(&mut replica, true, false));
    replica.checkpoints.is_store_failing = false;
    replica.apply_until(&order, BATCH_COUNT);
    sources.wait_until_complete(&mut replica);
}

#[test]
fn size_limit_ends_the_import_after_the_newest_segments() {
    let order = Order::generate(43, BATCH_COUNT);
    let files = Vec::from_iter(
        (0..6).flat_map(|index| build_checkpoint(&order, 50 * index..50 * index + 50)),
    );
    let bytes_max = files.iter().map(|file| file.2.len() as u64).sum::<u64>() / 3;
    let mut replica =
        start_replica(&MemoryDisk::default(), StatementOptions { bytes_max, ..OPTIONS });
    replica.checkpoints.files = files;
    restore_snapshot(&mut replica, &build_peer(&order, 300, 60).1);
    Sources { order: &order, has_log: false, peer: None }.wait_until_ready(&mut replica);
    replica.check_statement(&order, build_query(Order::get_position(250))).unwrap();
    assert!(replica.checkpoints.read_count < replica.checkpoints.files.len() * 2 / 3);
}

#[test]
fn gap_after_a_pruned_start_is_replayed_from_a_checkpoint() {
    let order = Order::generate(44, BATCH_COUNT);
    let mut replica = build_peer(&order, 150, 60).0;
    replica.checkpoints.state = Some(build_peer(&order, 100, 60).1);
    restore_snapshot(&mut replica, &build_peer(&order, BATCH_COUNT, 60).1);
    super::partial_sources::serve_trimmed_logs(&mut replica, &order, Order::get_position(100));
    replica.check_all_statements(&order);
}
