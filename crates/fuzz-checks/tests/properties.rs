//! Runs every check on its seeds, on mutations of them, and on arbitrary bytes.

use std::fs;
use std::path::Path;

use lanecast_fuzz_checks::{TARGETS, find_target};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::TestRunner;

/// Replaces `removed_count` bytes at `offset` with `bytes`.
#[derive(Clone, Debug)]
struct Mutation {
    offset: Index,
    removed_count: usize,
    bytes: Vec<u8>,
}

fn generate_mutation() -> impl Strategy<Value = Mutation> {
    let byte = prop_oneof![any::<u8>(), 0..4_u8, b'0'..=b'9', Just(0xff)];
    let removed_count = prop::option::weighted(0.3, 0..12_usize);
    (any::<Index>(), removed_count, vec(byte, 0..4)).prop_map(|(offset, removed_count, bytes)| {
        Mutation { offset, removed_count: removed_count.unwrap_or(bytes.len()), bytes }
    })
}

fn apply_mutation(mut input: Vec<u8>, mutation: Mutation) -> Vec<u8> {
    let start = mutation.offset.index(input.len() + 1);
    input.splice(start..input.len().min(start + mutation.removed_count), mutation.bytes);
    input
}

#[test]
fn seeds_are_accepted() {
    for target in TARGETS {
        for (index, seed) in (target.build_seeds)().iter().enumerate() {
            assert!(target.run_check(seed), "target={} rejects seed {index}", target.name);
        }
    }
}

#[test]
fn properties_hold_for_mutated_and_arbitrary_inputs() {
    for target in TARGETS {
        let mutated = (select((target.build_seeds)()), vec(generate_mutation(), 1..4))
            .prop_map(|(seed, mutations)| mutations.into_iter().fold(seed, apply_mutation));
        let inputs = prop_oneof![7 => mutated, 1 => vec(any::<u8>(), 0..200)];
        let config = ProptestConfig { failure_persistence: None, ..ProptestConfig::default() };
        let result = TestRunner::new(config).run(&inputs, |input| {
            target.run_check(&input);
            Ok(())
        });
        result.unwrap_or_else(|error| panic!("target={}: {error:?}", target.name));
    }
}

/// Runs the inputs that once failed, `regressions/TARGET/NAME`.
#[test]
fn regression_inputs_pass() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("regressions");
    for directory in fs::read_dir(root).unwrap().map(Result::unwrap) {
        let target = find_target(directory.file_name().to_str().unwrap());
        for file in fs::read_dir(directory.path()).unwrap().map(Result::unwrap) {
            println!("checking {}", file.path().display());
            target.run_check(&fs::read(file.path()).unwrap());
        }
    }
}

#[test]
fn every_check_has_a_fuzz_target() {
    let manifest = include_str!("../../../fuzz/Cargo.toml");
    for target in TARGETS {
        assert!(manifest.contains(&format!("fuzz_targets/{}.rs", target.name)), "{}", target.name);
    }
}
