//! The fences of restores, and the first lost position of a restore from the archive.

use lanecast_archive::*;
use lanecast_protocol::*;

use crate::support::*;

/// `restores` has the epoch and the first position of each forced recovery.
fn build_config(restores: &[(u64, u64)]) -> ClusterConfig {
    let restores = restores.iter().map(|&(epoch, position)| Restore {
        epoch,
        first_position: Position(position),
        generation_id: None,
        archive_segment: None,
    });
    ClusterConfig { cluster_id: CLUSTER_ID, restores: restores.collect(), ..Default::default() }
}

async fn append_epoch_segment(test: &mut TestArchive, config: &ClusterConfig) {
    test.append_segment(|_| {}, |contents| contents.generation_id = config.get_fence_id()).await;
}

#[tokio::test]
async fn fence_follows_a_concurrent_segment_and_excludes_earlier_epochs() {
    for segment_count in [0, 2] {
        let mut test = TestArchive::create(CLUSTER_ID, segment_count).await;
        let (config, outdated_head) = (build_config(&[(1, 5)]), test.head.clone());
        if segment_count > 0 {
            test.append_segment(|_| {}, |_| {}).await;
        }
        let last = test.head.clone();
        test.head = test.archive.append_fence(&config, outdated_head).await.unwrap();
        let fence = test.head.clone().unwrap();
        fence.check_link(last.as_deref()).unwrap();
        fence.check_generation(&config).unwrap();
        let result = fence.check_generation(&build_config(&[]));
        assert_invalid_segment(result, fence.sequence, "the cluster file does not list");
        assert_eq!(test.archive.append_fence(&config, test.head.clone()).await.unwrap(), test.head);
        append_epoch_segment(&mut test, &config).await;
        let verification = test.replay(VerifyOptions::default()).await.unwrap();
        assert_eq!(verification.segment_count, fence.sequence + 2);
    }
}

#[tokio::test]
async fn first_lost_position_depends_on_the_epochs_that_wrote_the_archive() {
    let find_position = async |test: &TestArchive, restores: &[(u64, u64)]| {
        let (config, head) = (build_config(restores), test.head.as_deref().unwrap());
        test.archive.find_first_lost_position(&config, head).await.unwrap().0
    };
    let mut test = TestArchive::create(CLUSTER_ID, 3).await;
    assert_eq!(find_position(&test, &[]).await, 36);
    assert_eq!(find_position(&test, &[(1, 30)]).await, 30);

    // A fence does not show that the order before it is that of its epoch.
    let config = build_config(&[(1, 30)]);
    test.head = test.archive.append_fence(&config, test.head.clone()).await.unwrap();
    assert_eq!(find_position(&test, &[(1, 30)]).await, 30);
    for _ in 0..3 {
        append_epoch_segment(&mut test, &config).await;
    }
    assert_eq!(find_position(&test, &[(1, 30)]).await, 72);
    assert_eq!(find_position(&test, &[(1, 30), (2, 50)]).await, 50);

    // This cluster file lacks epoch 1.
    assert_eq!(find_position(&test, &[]).await, 36);
}
