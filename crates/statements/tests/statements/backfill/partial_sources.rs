//! Gaps whose sources have only a part of the positions, or have them only in memory.

use lanecast_storage::disk::OpenMode;

use super::*;

/// Returns a replica whose last segment `damage_file` has damaged, with a gap after it, and the gap's start.
/// Its base snapshot is at that position.
fn start_with_damage_before_gap(
    order: &Order,
    damage_file: fn(&mut [u8]),
) -> (TestReplica, Position) {
    let ((holder, base), snapshot) =
        (build_peer(order, 100, 1 << 20), build_peer(order, 250, 60).1);
    let (disk, path) = (holder.disk.clone(), holder.list_files().pop().unwrap());
    drop(holder);
    disk.modify_file(&path, |bytes| damage_file(bytes)).unwrap();
    let mut replica = TestReplica::open(&disk, OPTIONS);
    replica.kept_snapshots = vec![base];
    restore_snapshot(&mut replica, &snapshot);
    let (gaps, start) =
        (verify_segments(&replica, ClientId::OPERATOR, 1).unwrap(), Order::get_position(100));
    assert!(gaps.len() == 1 && gaps[0].start < start, "{gaps:?}");
    (replica, start)
}

/// Serves the backfill from logs that start at `start`, while it is pending.
pub(super) fn serve_trimmed_logs(replica: &mut TestReplica, order: &Order, start: Position) {
    let deadline = Instant::now() + TIMEOUT;
    while replica.ledger.is_backfill_pending() {
        assert!(Instant::now() < deadline, "the backfill is still pending");
        match replica.take_request() {
            Some(BackfillRequest::ReadHistory { positions, .. }) if positions.start < start => {}
            Some(request) => Sources { order, has_log: true, peer: None }.serve_request(request),
            None => std::thread::sleep(Duration::from_millis(1)),
        }
    }
}

#[test]
fn gap_after_a_damaged_and_trimmed_segment_is_rebuilt() {
    let order = Order::generate(47, BATCH_COUNT);
    let (mut replica, start) = start_with_damage_before_gap(&order, damage_last_block);
    serve_trimmed_logs(&mut replica, &order, start);
    for account in (0..ACCOUNT_COUNT).map(AccountId) {
        let query = StatementQuery { from: Some(start), ..StatementQuery::new(account) };
        replica.check_statement(&order, query).unwrap();
    }
}

#[test]
fn gap_after_a_damaged_account_block_is_rebuilt() {
    let order = Order::generate(47, BATCH_COUNT);
    let (mut replica, start) = start_with_damage_before_gap(&order, |bytes| bytes[0] ^= 1);
    serve_trimmed_logs(&mut replica, &order, start);
    let gaps = verify_segments(&replica, ClientId::OPERATOR, 2).unwrap();
    assert_eq!(gaps[0].end, start, "the logs are released before the gap is rebuilt");
}

#[test]
fn gap_is_pending_while_only_a_silent_peer_may_have_its_results() {
    let order = Order::generate(48, BATCH_COUNT);
    let mut replica = build_peer(&order, 100, 60).0;
    restore_snapshot(&mut replica, &build_peer(&order, BATCH_COUNT, 60).1);
    let mut sources = Sources { order: &order, has_log: true, peer: None };
    let (deadline, mut attempt_count) = (Instant::now() + TIMEOUT, 0);
    while attempt_count < 2 {
        assert!(Instant::now() < deadline, "the backfill has not retried");
        assert!(
            replica.ledger.is_backfill_pending()
                && !replica.ledger.verify_positions(Position(0)..Order::get_position(BATCH_COUNT)),
            "the gap releases the logs"
        );
        match replica.take_request() {
            Some(BackfillRequest::ReadHistory { groups, .. }) => {
                groups.send(Vec::new()).unwrap();
                attempt_count += 1;
            }
            Some(request) => sources.serve_request(request),
            None => std::thread::sleep(Duration::from_millis(1)),
        }
    }
    sources.wait_until_complete(&mut replica);
}

#[test]
fn verification_does_not_count_statements_whose_write_has_failed() {
    let order = Order::generate(42, BATCH_COUNT);
    let mut replica = build_peer(&order, 100, 1 << 20).0;
    assert_eq!(verify_segments(&replica, ClientId::OPERATOR, 1).unwrap(), []);
    replica.disk.inject_failure(0, ErrorKind::StorageFull);
    replica.apply_until(&order, 101);
    replica.take_snapshot();
    let gaps = verify_segments(&replica, ClientId::OPERATOR, 1).unwrap();
    assert_eq!(gaps.first(), Some(&(Order::get_position(100)..Position(u64::MAX))));
}

#[test]
fn gap_is_rebuilt_from_an_earlier_snapshot_if_the_nearest_is_damaged() {
    let order = Order::generate(47, BATCH_COUNT);
    let mut replica = build_peer(&order, 100, 60).0;
    replica.kept_snapshots = [70, 90].map(|count| build_peer(&order, count, 60).1).into();
    replica.kept_snapshots[1].1.truncate(20);
    restore_snapshot(&mut replica, &build_peer(&order, 250, 60).1);
    serve_trimmed_logs(&mut replica, &order, Order::get_position(70));
    replica.check_all_statements(&order);
}

/// The listed end of a segment with an unreadable footer is the next one's start, which is after the gap.
#[test]
fn rebuild_takes_no_balances_from_a_segment_whose_footer_was_briefly_unreadable() {
    let order = Order::generate(47, BATCH_COUNT);
    let mut replica = build_peer(&order, 100, 1 << 20).0;
    let (disk, path) = (replica.disk.clone(), replica.list_files().pop().unwrap());
    restore_snapshot(&mut replica, &build_peer(&order, 150, 60).1);
    replica.apply_until(&order, 200);
    replica.ledger.confirm_positions(Order::get_position(200));
    replica.take_snapshot();
    drop(replica);
    disk.modify_file(&path, |bytes| bytes.reverse()).unwrap();
    let mut replica = TestReplica::open(&disk, OPTIONS);
    replica.kept_snapshots = vec![build_peer(&order, 120, 60).1];
    restore_snapshot(&mut replica, &build_peer(&order, 250, 60).1);
    // The first request follows the failed read of the footer.
    let request = std::iter::repeat_with(|| replica.take_request()).flatten().next().unwrap();
    disk.modify_file(&path, |bytes| bytes.reverse()).unwrap();
    Sources { order: &order, has_log: false, peer: None }.serve_request(request);
    serve_trimmed_logs(&mut replica, &order, Order::get_position(120));
    for account in (0..ACCOUNT_COUNT).map(AccountId) {
        let from = Some(Order::get_position(120));
        replica
            .check_statement(&order, StatementQuery { from, ..StatementQuery::new(account) })
            .unwrap();
    }
}

#[test]
fn last_segment_that_is_unreadable_at_a_start_returns_without_its_unconfirmed_positions() {
    let order = Order::generate(45, BATCH_COUNT);
    let disk = MemoryDisk::default();
    let mut discarded_order = Order::generate(45, BATCH_COUNT);
    discarded_order.batches[153..]
        .iter_mut()
        .for_each(|(_, batch)| *batch = order.batches[152].1.clone());
    let mut replica =
        start_replica(&disk, StatementOptions { segment_entry_count: 1 << 20, ..OPTIONS });
    replica.apply_until(&discarded_order, 153);
    replica.ledger.confirm_positions(Order::get_position(153));
    let snapshot = replica.take_snapshot();
    replica.apply_until(&discarded_order, 160);
    replica.take_snapshot();
    let path = replica.list_files().pop().unwrap();
    let content = disk.read_file(&path).unwrap();
    drop(replica);
    disk.make_file_unreadable(&path).unwrap();
    let mut replica = TestReplica::open(&disk, OPTIONS);
    restore_snapshot(&mut replica, &snapshot);
    replica.apply_until(&order, 200);
    replica.ledger.confirm_positions(Order::get_position(200));
    let snapshot = replica.take_snapshot();
    let paths = replica.list_files();
    drop(replica);
    let path = paths.iter().find(|path| path.extension().unwrap() == "rejected").unwrap();
    disk.open_file(path, OpenMode::Create).unwrap().write_at(&content, 0).unwrap();
    let mut replica = TestReplica::open(&disk, OPTIONS);
    restore_snapshot(&mut replica, &snapshot);
    Sources { order: &order, has_log: false, peer: None }.wait_until_ready(&mut replica);
    replica.check_all_statements(&order);
}

#[test]
fn gap_is_not_final_while_a_peer_may_rebuild_it_from_its_base() {
    let order = Order::generate(49, BATCH_COUNT);
    let ((mut peer, base), snapshot) = (build_peer(&order, 100, 60), build_peer(&order, 250, 60).1);
    peer.kept_snapshots = vec![base];
    restore_snapshot(&mut peer, &snapshot);
    peer.ledger.confirm_positions(Order::get_position(250));
    peer.take_snapshot();
    assert!(!peer.ledger.verify_positions(Order::get_position(100)..Order::get_position(250)));
    let mut replica = start_replica(&MemoryDisk::default(), OPTIONS);
    restore_snapshot(&mut replica, &snapshot);
    let mut sources = Sources { order: &order, has_log: false, peer: Some(&mut peer) };
    assert!(sources.serve_until_retry(&mut replica, true, false), "the gap is final");
    serve_trimmed_logs(sources.peer.as_mut().unwrap(), &order, Order::get_position(100));
    sources.wait_until_complete(&mut replica);
}

#[test]
fn segment_is_copied_over_a_link_on_which_a_chunk_takes_longer_than_a_peers_timeout() {
    let order = Order::generate(48, BATCH_COUNT);
    let (mut peer, snapshot) = build_peer(&order, 100, 1 << 20);
    let mut replica = start_replica(&MemoryDisk::default(), OPTIONS);
    restore_snapshot(&mut replica, &snapshot);
    let deadline = Instant::now() + TIMEOUT;
    while replica.ledger.is_backfill_pending() {
        assert!(Instant::now() < deadline, "the copy never ends");
        match replica.take_request() {
            Some(BackfillRequest::AskPeer { request, reply, .. }) => {
                let bytes = peer.ledger.answer_peer(request).unwrap().recv().unwrap().unwrap();
                std::thread::sleep(Duration::from_secs(if bytes.len() > 100 { 4 } else { 0 }));
                reply.send(bytes.into()).ok();
            }
            Some(request) => Sources { order: &order, has_log: false, peer: Some(&mut peer) }
                .serve_request(request),
            None => std::thread::sleep(Duration::from_millis(1)),
        }
    }
    replica.check_all_statements(&order);
}
