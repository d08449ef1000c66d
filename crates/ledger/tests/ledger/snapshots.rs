//! The digest and the snapshot depend on the whole state, and on nothing else.

use std::collections::BTreeSet;

use lanecast_ledger::Ledger;
use lanecast_protocol::StateMachine;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::*;

fn build_sample_ledger() -> Ledger {
    build_ledger([
        (OPERATOR, build_opening(8, 1, 1, 100)),
        (OPERATOR, build_opening(1, 1, OPERATOR, 0)),
        (OPERATOR, build_opening(7, 1, 1, 0)),
        (1, build_transfer(8, 7, 5)),
        (OPERATOR, build_interest_run(0, 0x0102, 1)),
    ])
}

#[test]
fn snapshot_matches_fixture() {
    let expected = concat!(
        "4c434c4544474552 01000000 03010000 03000000",
        "0100000000000000 01000000 00000000",
        "0000000000000000 0000000000000000",
        "0700000000000000 02000000 01000000",
        "0500000000000000 0000000000000000",
        "fbffffffffffffff 6400000000000000",
        "9ebedfe4c39d2f090cb0d233428dedc5e57ed1aa2ef15938a8346b3e60797e6d",
    );
    assert_eq!(hex::encode(take_snapshot(&build_sample_ledger())), expected.replace(' ', ""));
}

#[test]
fn equal_states_with_different_histories_have_equal_bytes() {
    let first = build_ledger([
        (OPERATOR, build_opening(0, 60_000, 1, 50)),
        (OPERATOR, build_opening(60_000, 40_000, 1, 50)),
        (1, build_transfer(3, 99_999, 20)),
    ]);
    let second = build_ledger([
        (OPERATOR, build_opening(34_464, 65_536, 1, 50)),
        (OPERATOR, build_opening(3, 1, 1, 900)),
        (1, build_transfer(3, 99_999, 700)),
        (OPERATOR, build_opening(4, 34_460, 1, 50)),
        (OPERATOR, build_opening(0, 3, 1, 50)),
        (1, build_transfer(99_999, 3, 680)),
        (OPERATOR, build_limit_change(3, 50)),
    ]);
    let snapshot = take_snapshot(&first);
    for ledger in [second, restore_ledger(&snapshot).unwrap()] {
        assert_eq!(ledger.compute_digest(), first.compute_digest());
        assert!(take_snapshot(&ledger) == snapshot, "the snapshots differ");
    }
}

#[test]
fn digest_covers_every_field() {
    let opening = build_opening(0, 4, OPERATOR, 10);
    let histories = [
        vec![],
        vec![opening.clone()],
        vec![build_opening(1, 4, OPERATOR, 10)],
        vec![build_opening(0, 4, OPERATOR, 0)],
        vec![build_opening(1, 4, OPERATOR, 0)],
        vec![build_opening(0, 4, 1, 10)],
        vec![opening.clone(), build_limit_change(0, 11)],
        vec![opening.clone(), build_limit_change(1, 11)],
        vec![opening.clone(), build_transfer(0, 1, 1)],
        vec![opening.clone(), build_transfer(1, 0, 1)],
        vec![opening.clone(), build_transfer(2, 3, 1)],
        vec![opening.clone(), build_interest_run(0, 0, 0)],
        vec![opening.clone(), build_interest_run(0, 1, 0)],
    ];
    let mut digests = BTreeSet::new();
    for history in histories {
        let ledger = build_ledger(history.iter().map(|operation| (OPERATOR, operation.clone())));
        assert!(digests.insert(ledger.compute_digest()), "repeated digest for {history:?}");
    }
}

#[test]
fn damaged_snapshot_is_refused_and_changes_nothing() {
    let snapshot = take_snapshot(&build_sample_ledger());
    let mut ledger = build_ledger([(OPERATOR, build_opening(5, 5, 2, 5))]);
    let expected_snapshot = take_snapshot(&ledger);
    for length in 0..snapshot.len() {
        assert!(ledger.restore_snapshot(&mut &snapshot[..length]).is_err(), "length={length}");
    }
    for bit_index in 0..8 * snapshot.len() {
        let mut damaged = snapshot.clone();
        damaged[bit_index / 8] ^= 1 << (bit_index % 8);
        assert!(ledger.restore_snapshot(&mut &damaged[..]).is_err(), "bit_index={bit_index}");
    }
    assert_eq!(take_snapshot(&ledger), expected_snapshot);
}

#[test]
fn restore_replaces_state_and_leaves_following_bytes() {
    let snapshot = take_snapshot(&build_sample_ledger());
    let bytes = [&snapshot[..], b"trailer"].concat();
    let mut input = &bytes[..];
    let mut ledger = build_ledger([(OPERATOR, build_opening(500, 5, 2, 5))]);
    ledger.restore_snapshot(&mut input).unwrap();
    assert_eq!(input, b"trailer");
    assert_eq!(take_snapshot(&ledger), snapshot);
}

/// The ranges are opened out of order, and those opened meanwhile fill the gaps between them.
#[test]
fn snapshot_in_parts_holds_the_state_at_its_start_whatever_is_applied_meanwhile() {
    const RANGE_COUNT: u64 = 40;
    for seed in 0..8 {
        let mut random = StdRng::seed_from_u64(seed);
        let build_range = |index| build_opening(index * 7 % RANGE_COUNT * 5001, 5000, 0, 1 << 40);
        let mut ledger = build_ledger((0..RANGE_COUNT).map(|index| (OPERATOR, build_range(index))));
        for _ in 0..2 {
            let (expected, mut actual) = (take_snapshot(&ledger), Vec::new());
            assert!(ledger.begin_snapshot());
            for part_index in 0.. {
                let mut draw_id = || random.random_range(0..RANGE_COUNT * 5001) >> (seed % 4 * 3);
                for _ in 0..3000 {
                    apply_operation(
                        &mut ledger,
                        OPERATOR,
                        build_transfer(draw_id(), draw_id(), 99),
                    );
                }
                apply_operation(&mut ledger, OPERATOR, build_limit_change(draw_id(), 5));
                let gap = draw_id() % RANGE_COUNT * 5001 + 5000;
                apply_operation(&mut ledger, OPERATOR, build_opening(gap, 1, 0, 9));
                if part_index == seed as u16 / 2 * 3 {
                    apply_operation(&mut ledger, OPERATOR, build_interest_run(1 << 28, 1, 0));
                }
                if !ledger.write_snapshot_part(&mut actual) {
                    assert!(part_index >= 3, "seed={seed} part_index={part_index}");
                    break;
                }
            }
            assert!(actual == expected, "seed={seed}: the snapshots differ");
            assert!(take_snapshot(&ledger) != expected, "seed={seed}: nothing has changed");
        }
    }
}
