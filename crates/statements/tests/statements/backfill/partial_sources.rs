//! Gaps whose sources have only a part of the positions, or have them only in memory.

use super::*;

/// Returns a replica whose last segment `damage_file` has damaged, with a gap after it, and the gap's start.
fn start_with_damage_before_gap(
    order: &Order,
    damage_file: fn(&mut [u8]),
) -> (TestReplica, Position) {
    let (holder, snapshot) = (build_peer(order, 100, 1 << 20).0, build_peer(order, 250, 60).1);
    let (disk, path) = (holder.disk.clone(), holder.list_files().pop().unwrap());
    drop(holder);
    disk.modify_file(&path, |bytes| damage_file(bytes)).unwrap();
    let mut replica = TestReplica::open(&disk, OPTIONS);
    restore_snapshot(&mut replica, &snapshot);
    let (gaps, start) =
        (verify_segments(&replica, ClientId::OPERATOR, 1).unwrap(), Order::get_position(100));
    assert!(gaps.len() == 1 && gaps[0].start < start, "{gaps:?}");
    (replica, start)
}

/// Serves the backfill from logs that start at `start`, while it is pending.
fn serve_trimmed_logs(replica: &mut TestReplica, order: &Order, start: Position) {
    let deadline = Instant::now() + TIMEOUT;
    while replica.ledger.is_backfill_pending() {
        assert!(Instant::now() < deadline, "the backfill is still pending");
        match replica.ledger.take_backfill_request() {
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

/// An open bug: see journal/bug-damaged-balances-prevent-rebuild.md.
#[test]
#[should_panic(expected = "the logs are released before the gap is rebuilt")]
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
            replica.ledger.get_pending_end(false) > Position(0) || attempt_count == 0,
            "the gap releases the logs"
        );
        match replica.ledger.take_backfill_request() {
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
