//! Concurrent writers, the search for segments, and the settings that are refused.

use std::fs;

use futures_util::future::join_all;
use lanecast_archive::*;
use lanecast_protocol::*;

use crate::support::*;

#[tokio::test]
async fn concurrent_writers_agree_on_one_segment() {
    let mut test = TestArchive::create(CLUSTER_ID, 1).await;
    for first_round in (100..2000).step_by(100) {
        let segments = (first_round..first_round + 8).map(|round| test.build_idle_segment(round));
        let heads = join_all(segments.map(|segment| test.archive.append_segment(segment))).await;
        let head = test.archive.read_head(CLUSTER_ID, None).await.unwrap();
        assert!(heads.into_iter().all(|result| result.unwrap() == head));
        test.head = head;
    }
    assert_eq!(test.replay(VerifyOptions::default()).await.unwrap().segment_count, 20);
}

#[tokio::test]
async fn writer_does_not_continue_a_lost_replaced_or_foreign_head() {
    let (test, other) =
        (TestArchive::create(CLUSTER_ID, 3).await, TestArchive::create(CLUSTER_ID, 2).await);
    let other_cluster = ClusterId([8; 16]);
    assert_invalid_segment(test.archive.read_head(other_cluster, None).await, 2, "cluster_id");

    fs::remove_file(test.get_segment_path(2)).unwrap();
    for (head_cause, (sequence, append_cause)) in
        [("missing", (2, "missing")), ("changed", (3, "previous_hash"))]
    {
        let head = test.archive.read_head(CLUSTER_ID, test.head.as_deref()).await;
        assert_invalid_segment(head, 2, head_cause);
        let head = test.archive.append_segment(test.build_idle_segment(100)).await;
        assert_invalid_segment(head, sequence, append_cause);
        fs::write(test.get_segment_path(2), other.build_idle_segment(50).encode()).unwrap();
    }
}

#[tokio::test]
async fn head_is_found_behind_a_gap_and_among_other_files() {
    let test = TestArchive::create(CLUSTER_ID, 9).await;
    for name in ["segments/00000000000000000020#1", "segments/99", "segments/notes.txt"] {
        fs::write(test.get_path(name), "").unwrap();
    }
    for sequence in 0..8 {
        assert_eq!(test.archive.read_head(CLUSTER_ID, None).await.unwrap(), test.head);
        fs::remove_file(test.get_segment_path(sequence * 3 % 8)).unwrap();
    }
}

#[tokio::test]
async fn every_position_is_found_from_every_hint() {
    let mut test = TestArchive::create(CLUSTER_ID, 0).await;
    let mut segments = Vec::new();
    for index in 0..12 {
        if index % 4 == 0 || index % 5 == 0 {
            test.head = test.archive.append_segment(test.build_idle_segment(0)).await.unwrap();
        } else {
            test.append_segment(|_| {}, |_| {}).await;
        }
        segments.extend(test.head.clone());
    }
    let head = test.head.as_deref().unwrap();
    for hint in &segments {
        for position in (0..=head.get_end_position().0).map(Position) {
            let expected = segments.iter().find(|segment| segment.get_end_position() > position);
            let actual = test.archive.find_segment(position, head, hint.clone()).await;
            assert_eq!(actual.ok().as_ref(), expected, "position={position}");
        }
    }
}

#[tokio::test]
async fn invalid_segment_hides_only_its_own_positions() {
    for sequences in [0..1, 2..3, 3..6, 7..8] {
        let test = TestArchive::create(CLUSTER_ID, 9).await;
        sequences
            .clone()
            .for_each(|sequence| fs::remove_file(test.get_segment_path(sequence)).unwrap());
        let head = test.head.clone().unwrap();
        let segment_length = head.get_end_position().0 / 9;
        for position in 0..head.get_end_position().0 {
            let sequence = position / segment_length;
            let actual =
                match test.archive.find_segment(Position(position), &head, head.clone()).await {
                    Err(ArchiveError::InvalidRange { end, .. }) => Err(end.0),
                    segment => Ok(segment.unwrap().sequence),
                };
            let expected = if sequences.contains(&sequence) {
                Err(sequences.end * segment_length)
            } else {
                Ok(sequence)
            };
            assert_eq!(actual, expected, "position={position}");
        }
    }
}

/// Opening makes no request, and the only endpoint is on loopback.
#[test]
fn url_or_environment_without_proper_credentials_is_refused() {
    let variables = [
        ("AWS_ENDPOINT", "http://127.0.0.1:1"),
        ("AWS_ACCESS_KEY_ID", "key"),
        ("AWS_SECRET_ACCESS_KEY", "secret"),
    ]
    .map(|(name, value)| (name.to_owned(), value.to_owned()));
    Archive::open("s3://bucket/prefix", variables.clone()).unwrap();
    for (url, variable_count, expected) in [
        ("s3://bucket/prefix", 1, "no credentials"),
        ("s3://bucket/prefix", 2, "no credentials"),
        ("s3://key:secret@bucket/prefix", 3, "without credentials"),
        ("s3://bucket/prefix?key=secret", 3, "without credentials"),
        ("s3://", 3, "s3://BUCKET/PREFIX"),
        ("gs://bucket", 3, "scheme=\"gs\""),
        ("no-such-directory", 3, "not a directory"),
    ] {
        let message =
            Archive::open(url, variables[..variable_count].to_vec()).unwrap_err().to_string();
        assert!(message.contains(expected) && !message.contains("secret"), "{url}: {message}");
    }
}
