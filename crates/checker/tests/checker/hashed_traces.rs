//! Traces whose blocks hold a hash instead of their records, or only results.

use std::fs;

use lanecast_checker::ViolationKind::{self, *};
use lanecast_checker::{Attempt, Status, check_traces, sum_traces};
use xxhash_rust::xxh3::xxh3_64;

const START_US: u64 = 10;

fn build_block(first_position: u64, applied_us: u64, ids: &[u64]) -> Vec<u8> {
    let mut block = [first_position, applied_us].map(u64::to_le_bytes).concat();
    block.extend((ids.len() as u32).to_le_bytes());
    block.extend(ids.iter().flat_map(|&id| u128::from(id).to_le_bytes()));
    block
}

fn build_hashed_block(first_position: u64, applied_us: u64, ids: &[u64]) -> Vec<u8> {
    let block = build_block(first_position, applied_us, ids);
    [&block[..19], &[0x80], &xxh3_64(&block[20..]).to_le_bytes()].concat()
}

/// Checks the hashed trace that has the IDs 0 and 1 and then `last_block`, beside a full one with
/// `full_ids`. The IDs 0 to 3 were acknowledged at those positions.
fn list_violations(full_ids: &[u64], last_block: &[u8]) -> Vec<ViolationKind> {
    let directory = tempfile::tempdir().unwrap();
    let hashed_trace = [&build_hashed_block(0, START_US, &[0, 1]), last_block].concat();
    fs::write(directory.path().join("trace-a-0.bin"), hashed_trace).unwrap();
    fs::write(directory.path().join("trace-b-0.bin"), build_block(0, START_US, full_ids)).unwrap();
    let attempts = [0, 1, 2, 3].map(|id| Attempt {
        id_fingerprint: id,
        payload_fingerprint: 0,
        start_us: START_US,
        end_us: START_US + 1,
        status: Status::Ordered,
        position: Some(id),
        result: Some(0),
    });
    let findings = check_traces(&attempts, directory.path(), &["a"]).unwrap();
    findings.violations.iter().map(|violation| violation.kind).collect()
}

#[test]
fn hashed_trace_is_compared_with_a_full_one() {
    let correct_block = build_hashed_block(2, START_US, &[2, 3]);
    for (last_block, expected) in [
        (correct_block.clone(), None),
        (build_hashed_block(2, START_US, &[3, 2]), Some(Divergence)),
        (build_hashed_block(3, START_US, &[3]), Some(Gap)),
        (build_hashed_block(2, START_US - 1, &[2, 3]), Some(AppliedBeforeSubmission)),
        (correct_block[..25].to_vec(), Some(IncompleteReplica)),
    ] {
        assert_eq!(list_violations(&[0, 1, 2, 3], &last_block), expected.as_slice());
    }
    assert!(list_violations(&[0, 1, 2], &correct_block).contains(&Gap));
}

fn build_result_block(first_position: u64, count: usize, rejections: &[(u32, u16)]) -> Vec<u8> {
    let mut block = build_block(first_position, START_US, &vec![0; count])[..19].to_vec();
    block.push(0x40);
    block.extend((rejections.len() as u32).to_le_bytes());
    for (offset, result) in rejections {
        block.extend([&offset.to_le_bytes()[..], &result.to_le_bytes()].concat());
    }
    block
}

#[test]
fn results_are_compared_with_a_full_trace() {
    let wrong_block = build_result_block(2, 2, &[(1, 7)]);
    for (last_block, expected) in [
        (build_result_block(2, 2, &[]), None),
        (wrong_block.clone(), Some(Divergence)),
        (build_result_block(3, 1, &[]), Some(Gap)),
        (wrong_block[..27].to_vec(), Some(IncompleteReplica)),
    ] {
        assert_eq!(list_violations(&[0, 1, 2, 3], &last_block), expected.as_slice());
    }
    assert!(list_violations(&[0, 1, 2], &build_result_block(2, 2, &[])).contains(&Gap));
}

#[test]
fn sums_of_results_cover_the_position_and_code_of_each_rejection() {
    let mut full_trace = build_block(0, START_US, &[5, 6, 7]);
    // The result of position 1.
    full_trace[20 + 16 + 14] = 9;
    for (count, rejections, is_equal) in [
        (3, &[(1, 9)][..], true),
        (3, &[], false),
        (3, &[(2, 9)], false),
        (3, &[(1, 8)], false),
        (2, &[(1, 9)], false),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let result_trace = build_result_block(0, count, rejections);
        fs::write(directory.path().join("trace-a-0.bin"), &full_trace).unwrap();
        fs::write(directory.path().join("trace-b-0.bin"), result_trace).unwrap();
        let [full, results] = sum_traces(directory.path()).unwrap().try_into().unwrap();
        assert!(results.sums.has_only_results() && !full.sums.has_only_results());
        let violation = full.sums.compare_with_replica("b", &results.sums);
        assert_eq!(violation.is_none(), is_equal, "count={count} rejections={rejections:?}");
    }
}
