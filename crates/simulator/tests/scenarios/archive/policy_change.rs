//! A cluster that has discarded the start of its order, and then runs with another `history`.

use super::*;

fn start_with_changed_policy(history: HistoryPolicy) -> (Cluster, Vec<NodeId>) {
    let (mut cluster, replicas) = start_loaded_cluster(HistoryPolicy::Discard);
    cluster.run_for(HISTORY_DURATION);
    // The oracle keeps the policy under which the lanes have trimmed.
    let mut config = cluster.get_config().clone();
    config.retention.history = history;
    config.nodes.iter().for_each(|node| cluster.restart_with_config(node.id, &config));
    cluster.run_for(Duration::from_secs(4));
    (cluster, replicas)
}

#[test]
fn history_since_the_change_is_readable_after_each_replica_was_emptied_in_turn() {
    for history in [HistoryPolicy::Keep, HistoryPolicy::Archive] {
        let (mut cluster, replicas) = start_with_changed_policy(history);
        let position = get_end(&cluster);
        cluster.run_for(Duration::from_secs(1));
        for &replica in &replicas {
            cluster.wipe_disk(replica);
            cluster.start_node(replica);
            cluster.run_for(Duration::from_secs(3));
        }
        for &replica in &replicas {
            assert_eq!(run_tail(&mut cluster, replica, 0, position).error, None, "{history:?}");
        }
    }
}

#[test]
fn emptied_replicas_get_the_state_from_a_peer_that_has_lost_a_result_block() {
    for history in [HistoryPolicy::Keep, HistoryPolicy::Archive] {
        let (mut cluster, replicas) = start_with_changed_policy(history);
        let snapshot_path = cluster.list_snapshot_files(replicas[0]).remove(0);
        let results_path = snapshot_path.parent().unwrap().with_file_name("results");
        replicas.iter().for_each(|&replica| cluster.crash_node(replica));
        cluster.damage_file(replicas[0], &results_path, |bytes| bytes[2000] ^= 1);
        cluster.start_node(replicas[0]);
        cluster.run_for(Duration::from_secs(2));
        // The donor finds the damage during the first copy.
        for _ in 0..2 {
            let position = get_end(&cluster);
            replicas[1..].iter().for_each(|&replica| cluster.wipe_disk(replica));
            replicas[1..].iter().for_each(|&replica| cluster.start_node(replica));
            cluster.run_for(Duration::from_secs(6));
            for &replica in &replicas {
                let status = cluster.find_replica(replica).unwrap().build_status();
                assert!(status.applied.position > position, "{history:?}: {status:?}");
                assert_eq!(status.snapshots.missing_result_block_count, 1);
            }
        }
    }
}
