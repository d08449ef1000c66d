//! What the index has read back, before the lanes may discard the entries.

use std::ops::Range;

use super::*;

fn wait_until_verified(replica: &mut TestReplica, positions: Range<Position>) {
    let deadline = Instant::now() + TIMEOUT;
    while !replica.ledger.verify_positions(positions.clone()) {
        assert!(Instant::now() < deadline, "{positions:?} are not verified");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// The read-back thread makes about five attempts meanwhile.
#[track_caller]
fn assert_unverified(replica: &mut TestReplica, positions: Range<Position>) {
    for _ in 0..50 {
        assert!(!replica.ledger.verify_positions(positions.clone()));
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn positions_are_verified_only_once_they_are_durable_and_confirmed() {
    let order = Order::generate(50, BATCH_COUNT);
    let positions = Position(0)..Order::get_position(101);
    for is_stored_first in [false, true] {
        let mut replica = build_peer(&order, 100, 1 << 20).0;
        replica.apply_until(&order, 101);
        for (is_store, is_last) in [(is_stored_first, false), (!is_stored_first, true)] {
            match is_store {
                true => drop(replica.take_snapshot()),
                false => replica.ledger.confirm_positions(positions.end),
            }
            match is_last {
                true => wait_until_verified(&mut replica, positions.clone()),
                false => assert_unverified(&mut replica, positions.clone()),
            }
        }
    }
}

#[test]
fn damage_that_no_query_has_read_is_rebuilt_before_its_positions_are_verified() {
    let order = Order::generate(51, BATCH_COUNT);
    let (mut replica, end) = (build_peer(&order, 100, 200).0, Order::get_position(100));
    replica.disk.modify_file(&replica.list_files()[0], |bytes| damage_last_block(bytes)).unwrap();
    assert_unverified(&mut replica, Position(0)..end);
    let mut sources = Sources { order: &order, has_log: true, peer: None };
    let deadline = Instant::now() + TIMEOUT;
    while !replica.ledger.verify_positions(Position(0)..end) {
        assert!(Instant::now() < deadline, "the damage is not repaired");
        replica.take_request().into_iter().for_each(|request| sources.serve_request(request));
        std::thread::sleep(Duration::from_millis(1));
    }
    replica.check_all_statements(&order);
}

#[test]
fn gap_that_waits_for_a_silent_peer_prevents_only_the_verification_of_its_own_positions() {
    let order = Order::generate(34, BATCH_COUNT);
    let [start, end] = [100, 150].map(Order::get_position);
    for is_listed in [false, true] {
        let mut replica = start_replica(&MemoryDisk::default(), OPTIONS);
        restore_snapshot(&mut replica, &build_peer(&order, 100, 60).1);
        replica.apply_until(&order, 150);
        replica.ledger.confirm_positions(end);
        replica.take_snapshot();
        let mut sources = Sources { order: &order, has_log: false, peer: None };
        assert!(sources.serve_until_retry(&mut replica, is_listed, true));
        wait_until_verified(&mut replica, start..end);
        assert_unverified(&mut replica, Position(start.0 - 1)..end);
    }
}

/// An earlier release has trimmed without a base, so the verified position is 0.
#[test]
fn gap_that_no_source_has_does_not_prevent_the_verification() {
    let (order, end) = (Order::generate(35, BATCH_COUNT), Order::get_position(150));
    let mut replica = store_missing_range(&order, &MemoryDisk::default()).0;
    replica.apply_until(&order, 150);
    replica.ledger.confirm_positions(end);
    replica.take_snapshot();
    wait_until_verified(&mut replica, Position(0)..end);
}

#[test]
fn damage_that_the_page_cache_hides_prevents_the_verification() {
    let order = Order::generate(52, BATCH_COUNT);
    let mut replica = build_peer(&order, 100, 200).0;
    replica.disk.damage_byte_behind_cache(&replica.list_files()[0], 0).unwrap();
    assert_unverified(&mut replica, Position(0)..Order::get_position(100));
}
