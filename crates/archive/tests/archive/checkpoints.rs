//! Checkpoints, pruning and rollbacks, also when they are interrupted after each request.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use futures_util::TryStreamExt;
use lanecast_archive::object_store::local::LocalFileSystem;
use lanecast_archive::object_store::memory::InMemory;
use lanecast_archive::object_store::throttle::{ThrottleConfig, ThrottledStore};
use lanecast_archive::object_store::{ObjectStore, ObjectStoreExt};
use lanecast_archive::*;
use lanecast_ledger::Ledger;
use lanecast_protocol::*;

use crate::support::*;

const REQUEST_DURATION: Duration = Duration::from_millis(1);

/// Uploads the parts of a checkpoint at the head: the state, permanent IDs, and IDs of the hour `number`.
async fn upload_checkpoint(archive: &Archive) -> Checkpoint {
    let plan = archive.plan_checkpoint(CLUSTER_ID).await.unwrap().unwrap();
    let (mut ledger, number) = (Ledger::default(), plan.number);
    let mut replay = Replay::new(&mut ledger, None);
    let (previous, segment) = archive.find_checkpoint(CLUSTER_ID, |_| true).await.unwrap().unzip();
    if let Some((previous, segment)) = previous.as_ref().zip(segment.clone()) {
        replay.load_checkpoint(archive, previous, segment).await.unwrap();
    }
    let items = archive.scan_segments(CLUSTER_ID, segment, plan.sequence + 1);
    for item in items.try_collect::<Vec<_>>().await.unwrap() {
        match item {
            ScanItem::Segment(segment) => replay.start_segment(segment).unwrap(),
            ScanItem::Block(block) => {
                block.batches.iter().for_each(|batch| _ = replay.apply_batch(batch).unwrap())
            }
        }
    }
    let previous = previous.map(|previous| (previous.number, previous.compute_hash(CLUSTER_ID)));
    let mut checkpoint = Checkpoint { number, previous, ..replay.describe_state() };
    let mut state = Vec::new();
    ledger.write_snapshot(&mut state).unwrap();
    let build_kind = |last_hour| PartKind::Ids { lane: LaneId(0), last_hour };
    for (kind, bytes) in [
        (PartKind::State, state),
        (build_kind(None), vec![1]),
        (build_kind(Some(IdHour(number))), vec![2]),
    ] {
        checkpoint.parts.push(Part::new(number, kind, &bytes));
        archive.write_part(checkpoint.parts.last().unwrap(), bytes.into()).await.unwrap();
    }
    checkpoint
}

/// Returns an archive of 9 segments with checkpoints after the second, fourth and sixth. Hour 0 expires in the third.
async fn create_archive() -> (TestArchive, Vec<Checkpoint>) {
    let (mut test, mut checkpoints) = (TestArchive::create(CLUSTER_ID, 0).await, Vec::new());
    for sequence in 0..9 {
        let horizon = IdTime(if sequence < 2 { 0 } else { 3_600_000 });
        test.append_segment(|_| {}, |contents| contents.id_expiry.horizon = horizon).await;
        if [1, 3, 5].contains(&sequence) {
            let checkpoint = upload_checkpoint(&test.archive).await;
            assert!(test.archive.commit_checkpoint(CLUSTER_ID, &checkpoint).await.unwrap());
            checkpoints.push(checkpoint);
        }
    }
    (test, checkpoints)
}

/// Returns a copy of `test` in memory, each of whose writes and deletions takes `REQUEST_DURATION`.
async fn copy_to_slow_store(test: &TestArchive) -> (Archive, Arc<InMemory>) {
    let (source, copy) =
        (LocalFileSystem::new_with_prefix(test.get_path("")).unwrap(), Arc::new(InMemory::new()));
    for object in source.list(None).try_collect::<Vec<_>>().await.unwrap() {
        let bytes = source.get(&object.location).await.unwrap().bytes().await.unwrap();
        copy.put(&object.location, bytes.into()).await.unwrap();
    }
    let config = ThrottleConfig {
        wait_put_per_call: REQUEST_DURATION,
        wait_delete_per_call: REQUEST_DURATION,
        wait_list_per_call: REQUEST_DURATION,
        ..Default::default()
    };
    (Archive::from_store(Arc::new(ThrottledStore::new(copy.clone(), config))), copy)
}

async fn list_objects(store: &InMemory) -> Vec<String> {
    store.list(None).map_ok(|object| object.location.to_string()).try_collect().await.unwrap()
}

async fn verify(archive: &Archive, from_checkpoint: bool) -> Result<Verification, ArchiveError> {
    let options = VerifyOptions { from_checkpoint, ..Default::default() };
    verify_archive(archive, options, &mut Ledger::default(), |_, _| {}).await
}

fn build_config() -> ClusterConfig {
    ClusterConfig { cluster_id: CLUSTER_ID, ..Default::default() }
}

#[tokio::test]
async fn replay_from_a_checkpoint_ends_in_the_state_of_a_full_one() {
    let (test, checkpoints) = create_archive().await;
    let full = verify(&test.archive, false).await.unwrap();
    let start_position = checkpoints[2].position;
    let expected = Verification { start_position, sample_count: 3, ..full };
    assert_eq!(verify(&test.archive, true).await.unwrap(), expected);

    for end in [checkpoints[1].position, Position(checkpoints[1].position.0 + 4)] {
        let options = VerifyOptions { end_position: Some(end), ..Default::default() };
        let full = test.replay(options).await.unwrap();
        let partial =
            test.replay(VerifyOptions { from_checkpoint: true, ..options }).await.unwrap();
        assert_eq!(partial.start_position, checkpoints[1].position);
        assert_eq!((partial.position, partial.state_digest), (end, full.state_digest));
    }
}

#[tokio::test]
async fn checkpoint_needs_intact_parts_the_replayed_state_and_an_unused_number() {
    let (test, _) = create_archive().await;
    let (archive, checkpoint) = (&test.archive, upload_checkpoint(&test.archive).await);
    let path = test.get_path(&checkpoint.parts[1].format_name());
    fs::write(&path, [7]).unwrap();
    let error = archive.commit_checkpoint(CLUSTER_ID, &checkpoint).await.unwrap_err();
    assert!(error.to_string().contains("do not match its hash"), "{error}");
    fs::write(&path, [1]).unwrap();

    let wrong = Checkpoint { chain_hash: [9; 32], ..checkpoint.clone() };
    assert!(archive.commit_checkpoint(CLUSTER_ID, &wrong).await.unwrap());
    assert!(!archive.commit_checkpoint(CLUSTER_ID, &checkpoint).await.unwrap());
    assert_eq!(archive.plan_checkpoint(CLUSTER_ID).await.unwrap(), None);
    let result = verify(archive, false).await;
    assert!(matches!(result, Err(ArchiveError::InvalidCheckpoint { number: 3, .. })), "{result:?}");
}

#[tokio::test]
async fn prune_removes_nothing_while_a_needed_part_is_damaged_or_missing() {
    let (test, checkpoints) = create_archive().await;
    for (part, bytes) in [(&checkpoints[0].parts[1], Some([7])), (&checkpoints[2].parts[0], None)] {
        let path = test.get_path(&part.format_name());
        let original = fs::read(&path).unwrap();
        bytes.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
        for result in [
            test.archive.prune_history(CLUSTER_ID, false, |_| true).await.map(drop),
            verify(&test.archive, false).await.map(drop),
        ] {
            assert!(result.unwrap_err().to_string().contains(&part.format_name()));
        }
        fs::write(path, original).unwrap();
        assert_eq!(verify(&test.archive, false).await.unwrap().start_position, Position(0));
    }
    let test = TestArchive::create(CLUSTER_ID, 2).await;
    let error = test.archive.prune_history(CLUSTER_ID, false, |_| true).await.unwrap_err();
    assert!(error.to_string().contains("no checkpoint"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn prune_can_be_interrupted_at_any_request() {
    let (test, checkpoints) = create_archive().await;
    let expected = verify(&test.archive, true).await.unwrap();
    let prune = async |archive: &Archive| {
        archive.prune_history(CLUSTER_ID, false, |found| found.number <= 1).await.unwrap()
    };
    let (archive, store) = copy_to_slow_store(&test).await;
    let outcome = prune(&archive).await;
    assert_eq!(outcome.start.unwrap().position, checkpoints[1].position);
    // Three segments, the blocks of four, and the first checkpoint's state and expired IDs.
    assert_eq!(outcome.removed_object_count, 3 + 8 + 2);
    let expected_objects = list_objects(&store).await;

    for request_count in 0.. {
        let (archive, store) = copy_to_slow_store(&test).await;
        let result = tokio::time::timeout(REQUEST_DURATION * request_count, prune(&archive)).await;
        assert_eq!(verify(&archive, true).await.unwrap(), expected);
        assert_eq!(verify(&archive, false).await.unwrap().state_digest, expected.state_digest);
        prune(&archive).await;
        assert_eq!(list_objects(&store).await, expected_objects, "request_count={request_count}");
        if result.is_ok() {
            return assert!(request_count > 5);
        }
    }
}

#[tokio::test]
async fn readers_and_writers_with_a_pruned_head_continue() {
    let (test, checkpoints) = create_archive().await;
    let (archive, head) = (&test.archive, test.head.clone().unwrap());
    let [first, second] = [0, 1].map(|sequence| archive.read_segment(None, sequence));
    let (first, second) = (Arc::new(first.await.unwrap()), Arc::new(second.await.unwrap()));
    let start = archive.prune_history(CLUSTER_ID, false, |_| true).await.unwrap().start.unwrap();
    assert_eq!(start.position, checkpoints[2].position);
    // An earlier bound does not move the start back.
    assert_eq!(
        archive.prune_history(CLUSTER_ID, false, |_| false).await.unwrap().start,
        Some(start)
    );

    assert_eq!(archive.read_head(CLUSTER_ID, Some(&first)).await.unwrap().as_ref(), Some(&head));
    assert_eq!(archive.append_segment(second.clone()).await.unwrap().as_ref(), Some(&head));
    // A segment that is created in the pruned range starts no second chain.
    fs::write(test.get_segment_path(0), first.encode()).unwrap();
    let idle = SegmentContents { blocks: Vec::new(), ..first.contents.clone() };
    let idle = Arc::new(Segment::new(CLUSTER_ID, Some(&first), idle));
    assert_eq!(archive.append_segment(idle).await.unwrap().as_ref(), Some(&head));

    for hint in [&head, &second] {
        for position in (0..head.get_end_position().0).map(Position) {
            match archive.read_blocks(position, &head, hint.clone()).await {
                Ok(blocks) => assert!(
                    position >= start.position && blocks[0].batches[0].first_position <= position
                ),
                Err(error) => {
                    assert!(
                        position < start.position && error.is_pruned(),
                        "position={position}: {error}"
                    );
                    assert!(
                        matches!(error, ArchiveError::InvalidRange { end, .. } if end == start.position)
                    );
                }
            }
        }
    }
    let check = archive.check_segments(CLUSTER_ID, None, 2..9, usize::MAX).await;
    assert!(check.error.is_none() && check.unpruned_sequence == Some(6), "{check:?}");
    fs::remove_file(test.get_path(&head.contents.blocks[0].format_name())).unwrap();
    let check = archive.check_segments(CLUSTER_ID, None, 6..9, usize::MAX).await;
    assert_invalid_segment(check.error.map_or(Ok(()), Err), 8, "missing");
}

/// Does what `lanecast restore --to-position` does.
async fn roll_back(archive: &Archive, end: Position) -> Result<(), ArchiveError> {
    let head = archive.read_head(CLUSTER_ID, None).await?.unwrap();
    if end < head.get_end_position() {
        let (_, segment) = archive.plan_rollback(&build_config(), &head, end, 5).await?;
        assert_eq!(archive.commit_rollback(&head, &segment).await?.as_deref(), Some(&segment));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn rollback_keeps_exactly_the_earlier_positions_and_can_be_interrupted_at_any_request() {
    let (test, checkpoints) = create_archive().await;
    // In the first batch, at and around the end of a checkpoint, at the end of a batch and of a block.
    for end in [1, 47, 48, 49, 51, 54].map(Position) {
        let options = VerifyOptions { end_position: Some(end), ..Default::default() };
        let expected = test.replay(options).await.unwrap();
        let usable = checkpoints.iter().rfind(|checkpoint| checkpoint.position <= end);
        for request_count in 0.. {
            let (archive, store) = copy_to_slow_store(&test).await;
            let result =
                tokio::time::timeout(REQUEST_DURATION * request_count, roll_back(&archive, end))
                    .await;
            assert!(verify(&archive, false).await.unwrap().position >= end);
            roll_back(&archive, end).await.unwrap();
            let actual = verify(&archive, true).await.unwrap();
            assert_eq!((actual.position, actual.state_digest), (end, expected.state_digest));
            assert_eq!(actual.start_position, usable.map_or(Position(0), |usable| usable.position));
            let objects = list_objects(&store).await;
            let discarded_count =
                objects.iter().filter(|name| name.starts_with("discarded/")).count();
            assert_eq!(discarded_count as u64, 9 - end.0 / SEGMENT_POSITION_COUNT);
            if result.is_ok() {
                break;
            }
        }
    }
}

#[tokio::test]
async fn rollback_stops_at_the_pruned_start_and_later_checkpoints_skip_the_discarded_ones() {
    let (test, checkpoints) = create_archive().await;
    let (archive, start) = (&test.archive, checkpoints[1].position);
    archive.prune_history(CLUSTER_ID, false, |found| found.position <= start).await.unwrap();
    assert!(roll_back(archive, Position(start.0 - 1)).await.unwrap_err().is_pruned());
    roll_back(archive, Position(start.0 + 20)).await.unwrap();
    let checkpoint = upload_checkpoint(archive).await;
    assert_eq!((checkpoint.number, checkpoint.previous.unwrap().0), (3, 1));
    assert!(archive.commit_checkpoint(CLUSTER_ID, &checkpoint).await.unwrap());
    assert_eq!(verify(archive, true).await.unwrap().start_position, Position(start.0 + 20));
    roll_back(archive, start).await.unwrap();
    assert_eq!(verify(archive, false).await.unwrap().position, start);
}

#[tokio::test]
async fn repeated_prune_reads_back_the_parts_that_replace_the_remaining_blocks() {
    let (test, checkpoints) = create_archive().await;
    let Checkpoint { number, sequence, position, ref parts, .. } = checkpoints[2];
    // An earlier call has stored its marker, and has failed to delete.
    fs::create_dir(test.get_path("checkpoints/start")).unwrap();
    let marker_name = format!("checkpoints/start/{number:020}-{sequence:020}-{:020}", position.0);
    fs::write(test.get_path(&marker_name), []).unwrap();
    fs::write(test.get_path(&parts[1].format_name()), [7]).unwrap();
    let error = test.archive.prune_history(CLUSTER_ID, false, |_| true).await.unwrap_err();
    assert!(error.to_string().contains(&parts[1].format_name()), "{error}");
    assert_eq!(fs::read_dir(test.get_path("blocks")).unwrap().count(), 18);
}

#[tokio::test]
async fn object_of_a_later_release_is_not_reported_as_damaged() {
    let (test, _) = create_archive().await;
    for name in [format!("segments/{:020}", 4), format!("checkpoints/manifests/{:020}", 2)] {
        let (path, original) = (test.get_path(&name), fs::read(test.get_path(&name)).unwrap());
        let mut bytes = original[..original.len() - 32].to_vec();
        bytes[8] = 99;
        bytes.extend(blake3::hash(&bytes).as_bytes());
        fs::write(&path, bytes).unwrap();
        let error = verify(&test.archive, false).await.unwrap_err();
        assert!(matches!(error, ArchiveError::LaterFormat { version: 99, .. }), "{name}: {error}");
        fs::write(path, original).unwrap();
    }
}

async fn query_checkpoints(test: &TestArchive, query: CheckpointQuery) -> CheckpointAnswer {
    test.archive.query_checkpoints(test.head.as_ref().unwrap(), "ledger", query).await.unwrap()
}

#[tokio::test]
async fn state_for_a_replay_is_the_nearest_one_that_is_intact_and_unpruned() {
    let (test, checkpoints) = create_archive().await;
    let find_position = async |start, end| {
        let query = CheckpointQuery::StateForPositions(Position(start)..Position(end));
        match query_checkpoints(&test, query).await.data {
            Some(CheckpointData::State { checkpoint, .. }) => Some(checkpoint.position.0),
            _ => None,
        }
    };
    assert_eq!([find_position(80, 90).await, find_position(47, 90).await], [Some(72), Some(24)]);
    test.archive.prune_history(CLUSTER_ID, false, |found| found.number <= 1).await.unwrap();
    assert_eq!([find_position(30, 90).await, find_position(30, 48).await], [Some(48), None]);
    fs::write(test.get_path(&checkpoints[2].parts[0].format_name()), "damaged").unwrap();
    assert_eq!(find_position(80, 90).await, Some(48));
}

#[tokio::test]
async fn query_gives_the_intact_statements_and_results_of_its_range() {
    let (test, _) = create_archive().await;
    let mut checkpoint =
        Checkpoint { result_block_count: 3, ..upload_checkpoint(&test.archive).await };
    let build_kind =
        |position: u64| PartKind::Statements { file_name: format!("{position:020}.full") };
    let kinds = [PartKind::Results, PartKind::Results, PartKind::Results].into_iter();
    for (index, kind) in kinds.chain([72, 80, 80, 90, 100].map(build_kind)).enumerate() {
        let bytes = vec![index as u8 + 10; 4];
        checkpoint.parts.push(Part::new(checkpoint.number, kind, &bytes));
        test.archive.write_part(checkpoint.parts.last().unwrap(), bytes.into()).await.unwrap();
    }
    test.archive.commit_checkpoint(CLUSTER_ID, &checkpoint).await.unwrap();
    for index in [4, 9] {
        fs::write(test.get_path(&checkpoint.parts[index].format_name()), "damaged").unwrap();
    }

    let answer =
        query_checkpoints(&test, CheckpointQuery::Statements(Position(85)..Position(100))).await;
    let Some(CheckpointData::Statements { files, start }) = answer.data else {
        panic!("{answer:?}")
    };
    let parts = vec![vec![14; 4].into(), vec![15; 4].into()];
    assert_eq!((files, start), (vec![(format!("{:020}.full", 80), parts)], Position(80)));
    assert_eq!(answer.damage.len(), 1);
    let answer =
        query_checkpoints(&test, CheckpointQuery::Statements(Position(0)..Position(72))).await;
    assert!(answer.data.is_none());

    let answer =
        query_checkpoints(&test, CheckpointQuery::Results { blocks: 1..3, block_bytes: 4 }).await;
    let Some(CheckpointData::Results { offset, bytes }) = answer.data else { panic!("{answer:?}") };
    assert_eq!((offset, bytes), (4, vec![0, 0, 0, 0, 12, 12, 12, 12]));
}

#[tokio::test]
async fn earlier_cluster_file_without_statements_still_requires_them() {
    let test = TestArchive::create(CLUSTER_ID, 1).await;
    test.archive.record_statement_revision(3).await.unwrap();
    for (revision, expected) in [(2, true), (4, false)] {
        let config = ClusterConfig { revision, ..build_config() };
        assert_eq!(test.archive.requires_statements(&config).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn writer_from_before_a_rollback_cannot_create_its_next_segment() {
    for is_write_early in [false, true] {
        let (test, _) = create_archive().await;
        let (archive, stale) = (&test.archive, test.build_idle_segment(1000));
        roll_back(archive, Position(30)).await.unwrap();
        let restore_segment = archive.read_head(CLUSTER_ID, None).await.unwrap().unwrap();
        if is_write_early {
            fs::write(test.get_segment_path(stale.sequence), stale.encode()).unwrap();
        }
        let head = archive.fence_discarded_writers(&restore_segment).await.unwrap();
        // The conditional write of the next segment finds its number in use.
        assert!(head.sequence >= stale.sequence + u64::from(is_write_early));
        assert_eq!(
            head.contents,
            SegmentContents { blocks: Vec::new(), ..restore_segment.contents.clone() }
        );
        let verification = verify(archive, false).await.unwrap();
        assert_eq!((verification.position, verification.segment_hash), (Position(30), head.hash));
    }
}

#[tokio::test]
async fn missing_manifest_of_a_pruned_archive_is_named() {
    let (test, _) = create_archive().await;
    let prune = || test.archive.prune_history(CLUSTER_ID, false, |_| true);
    prune().await.unwrap();
    fs::remove_file(test.get_path(&format!("checkpoints/manifests/{:020}", 2))).unwrap();
    for result in [prune().await.map(drop), verify(&test.archive, false).await.map(drop)] {
        assert!(
            matches!(result, Err(ArchiveError::InvalidCheckpoint { number: 2, .. })),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn prune_removes_the_staged_files_before_the_start() {
    let (test, checkpoints) = create_archive().await;
    let names = [
        checkpoints[0].parts[1].format_name(),
        format!("blocks/{:020}-00", 6),
        format!("segments/{:020}", 1),
        format!("segments/{:020}", 9),
    ];
    let paths = names.map(|name| test.get_path(&format!("{name}#1")));
    paths.iter().for_each(|path| fs::write(path, "partial").unwrap());
    test.archive.prune_history(CLUSTER_ID, false, |_| true).await.unwrap();
    assert_eq!(paths.map(|path| path.exists()), [false, false, false, true]);
    verify(&test.archive, false).await.unwrap();
}

#[tokio::test]
async fn verification_continues_at_the_start_that_a_concurrent_prune_sets() {
    let (mut test, _) = create_archive().await;
    // More than a scan reads ahead.
    for _ in 0..60 {
        test.append_segment(|_| {}, |_| {}).await;
    }
    let checkpoint = upload_checkpoint(&test.archive).await;
    test.archive.commit_checkpoint(CLUSTER_ID, &checkpoint).await.unwrap();
    let mut pruner = Some(test.archive.clone());
    let prune_once = |_, _| {
        let Some(archive) = pruner.take() else { return };
        let prune = move || {
            let runtime = tokio::runtime::Runtime::new().unwrap();
            runtime.block_on(archive.prune_history(CLUSTER_ID, false, |_| true)).unwrap();
        };
        std::thread::spawn(prune).join().unwrap();
    };
    let (options, mut ledger) = (VerifyOptions::default(), Ledger::default());
    let verification = verify_archive(&test.archive, options, &mut ledger, prune_once).await;
    assert_eq!(verification.unwrap().start_position, checkpoint.position);
}

#[tokio::test]
async fn long_run_of_missing_segments_hides_only_its_own_positions() {
    let test = TestArchive::create(CLUSTER_ID, 100).await;
    (3..90).for_each(|sequence| fs::remove_file(test.get_segment_path(sequence)).unwrap());
    let head = test.head.clone().unwrap();
    for sequence in 0..100 {
        let position = Position(sequence * SEGMENT_POSITION_COUNT);
        match test.archive.find_segment(position, &head, head.clone()).await {
            Ok(segment) => assert_eq!(segment.sequence, sequence),
            Err(ArchiveError::InvalidRange { end, .. }) if (3..90).contains(&sequence) => {
                assert_eq!(end.0, 90 * SEGMENT_POSITION_COUNT)
            }
            Err(error) => panic!("sequence={sequence}: {error}"),
        }
    }
}
