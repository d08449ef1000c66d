//! The replay accepts what a writer stored, and names the segment of every defect.

use std::fs;

use lanecast_archive::*;
use lanecast_protocol::*;

use crate::support::*;

const SEGMENT_COUNT: u64 = 4;

async fn assert_defect(test: &TestArchive, sequence: u64, pattern: &str) {
    assert_invalid_segment(test.replay(VerifyOptions::default()).await, sequence, pattern);
}

#[tokio::test]
async fn replay_reproduces_the_hashes_at_the_end_and_at_an_earlier_position() {
    let test = TestArchive::create(CLUSTER_ID, SEGMENT_COUNT).await;
    let expected = Verification {
        cluster_id: CLUSTER_ID,
        segment_count: SEGMENT_COUNT,
        segment_hash: test.head.as_ref().unwrap().hash,
        start_position: Position(0),
        position: Position(SEGMENT_COUNT * SEGMENT_POSITION_COUNT),
        // The amounts 1 to 13 stay within the overdraft limit.
        refusal_count: SEGMENT_COUNT * SEGMENT_POSITION_COUNT - 14,
        sample_count: SEGMENT_COUNT,
        chain_hash: Some(test.chain.hash),
        state_digest: test.ledger.compute_digest(),
    };
    assert_eq!(test.replay(VerifyOptions::default()).await.unwrap(), expected);

    let replay_prefix = |end| {
        test.replay(VerifyOptions { end_position: Some(Position(end)), ..Default::default() })
    };
    let first_segment = TestArchive::create(CLUSTER_ID, 1).await;
    assert_eq!(
        replay_prefix(SEGMENT_POSITION_COUNT).await.unwrap(),
        first_segment.replay(VerifyOptions::default()).await.unwrap()
    );
    let prefix = replay_prefix(14).await.unwrap();
    assert_eq!((prefix.position, prefix.refusal_count, prefix.chain_hash), (Position(14), 0, None));
    assert_eq!(prefix.state_digest, expected.state_digest);
    let error = replay_prefix(expected.position.0 + 1).await.unwrap_err();
    assert!(matches!(error, ArchiveError::PositionNotArchived { .. }), "{error}");
}

#[tokio::test]
async fn any_flipped_byte_truncation_or_missing_object_names_its_segment() {
    let test = TestArchive::create(CLUSTER_ID, SEGMENT_COUNT).await;
    let segment = test.archive.read_segment(None, 2).await.unwrap();
    let block_path = test.get_path(&segment.contents.blocks[1].format_name());
    for (sequence, path) in
        [(0, test.get_segment_path(0)), (2, test.get_segment_path(2)), (2, block_path)]
    {
        let original = fs::read(&path).unwrap();
        for offset in 0..original.len() {
            let mut bytes = original.clone();
            bytes[offset] ^= 1;
            for bytes in [&bytes, &original[..offset]] {
                fs::write(&path, bytes).unwrap();
                assert_defect(&test, sequence, "the object").await;
            }
        }
        fs::remove_file(&path).unwrap();
        assert_defect(&test, sequence, "missing").await;
        fs::write(&path, original).unwrap();
    }
}

#[tokio::test]
async fn reordered_forked_or_foreign_segment_is_named() {
    let test = TestArchive::create(CLUSTER_ID, SEGMENT_COUNT).await;
    let foreign = TestArchive::create(ClusterId([8; 16]), SEGMENT_COUNT).await;
    let options = VerifyOptions { cluster_id: Some(CLUSTER_ID), ..Default::default() };
    assert_invalid_segment(foreign.replay(options).await, 0, "cluster_id=0808");

    let mut fork = TestArchive::create(CLUSTER_ID, 1).await;
    fork.append_segment(|_| {}, |contents| contents.sample = None).await;
    for (source, sequence, pattern) in [
        (test.get_segment_path(2), 1, "sequence=2; expected 1"),
        (foreign.get_segment_path(1), 1, "cluster_id=0808"),
        (fork.get_segment_path(1), 2, "previous_hash"),
    ] {
        fs::copy(source, test.get_segment_path(1)).unwrap();
        assert_defect(&test, sequence, pattern).await;
    }
}

#[tokio::test]
async fn wrong_content_under_valid_hashes_is_named() {
    type Case = (fn(&mut ArchivedBatch), fn(&mut SegmentContents), &'static str);
    let cases: [Case; 6] = [
        (|batch| batch.time = None, |_| {}, "the commit time decreases at position=12"),
        (|batch| batch.results[1] = ResultCode(99), |_| {}, "position=13 has result=99"),
        (|batch| batch.entry_hash.0 += 1, |_| {}, "chain_hash"),
        (|batch| batch.round = Round(4), |_| {}, "round=4"),
        (|_| {}, |contents| contents.sample.as_mut().unwrap().state_digest[0] ^= 1, "state_digest"),
        (|_| {}, |contents| contents.end.order_point.round = Round(4), "end_round=4"),
    ];
    for (modify_batch, modify_contents, pattern) in cases {
        let mut test = TestArchive::create(CLUSTER_ID, 1).await;
        test.append_segment(modify_batch, modify_contents).await;
        test.append_segment(|_| {}, |_| {}).await;
        assert_defect(&test, 1, pattern).await;
    }
}

#[tokio::test]
async fn only_the_results_of_the_replayed_state_machine_are_compared() {
    let mut test = TestArchive::create(CLUSTER_ID, 0).await;
    let clear_results = |batch: &mut ArchivedBatch| batch.results.fill(ResultCode::SUCCESS);
    let set_other_writer = |contents: &mut SegmentContents| {
        contents.state_machine = "key-value".to_owned();
        contents.sample.as_mut().unwrap().state_digest = Default::default();
    };
    for _ in 0..2 {
        test.append_segment(clear_results, set_other_writer).await;
    }
    let error = test.replay(VerifyOptions::default()).await.unwrap_err();
    assert!(error.to_string().contains("state_machine=\"key-value\""), "{error}");
    test.append_segment(|_| (), |_| ()).await;
    let verification = test.replay(VerifyOptions::default()).await.unwrap();
    assert_eq!((verification.sample_count, verification.chain_hash), (1, Some(test.chain.hash)));
    test.append_segment(clear_results, |_| ()).await;
    assert_defect(&test, 3, "result").await;
}
