//! Replicas whose archive is pruned while they write, check and read it.

use super::faults::list_first_indexes;
use super::*;

#[test]
fn archiving_and_trimming_continue_after_the_heads_that_replicas_know_are_pruned() {
    let (mut cluster, replicas) = start_loaded_cluster(HistoryPolicy::Archive);
    let slow_link = ArchiveLink { delay_max: Duration::from_millis(700), failure_ratio: 0.1 };
    let mut start = Position(0);
    for &isolated in &replicas {
        replicas.iter().for_each(|&replica| cluster.set_archive_link(replica, slow_link));
        cluster.set_archive_link(isolated, UNREACHABLE);
        for _ in 0..3 {
            cluster.run_for(Duration::from_secs(2));
            wait_until_archived(&mut cluster, 60);
            start = cluster.prune_archive();
        }
    }
    replicas.iter().for_each(|&replica| cluster.set_archive_link(replica, ArchiveLink::default()));
    let first_index = list_first_indexes(&cluster).into_iter().max();
    cluster.run_for(2 * HISTORY_DURATION);
    wait_until_archived(&mut cluster, 2);
    assert!(list_first_indexes(&cluster).into_iter().min() > first_index);
    for replica in replicas {
        let status = get_archive_status(&cluster, replica);
        assert!(status.failure.is_none() && status.end.unwrap().position > start, "{status:?}");
        let error = run_tail(&mut cluster, replica, 0, Position(0)).error;
        assert_eq!(error, Some(ErrorKind::HistoryUnavailable { earliest_position: start }));
        assert_eq!(run_tail(&mut cluster, replica, 0, start).error, None);
    }
}
