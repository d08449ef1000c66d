//! States that no independent replica has confirmed: their history, and their copies.

use lanecast_protocol::{ClientId, Position, Request, Response, Restore};
use lanecast_storage::disk::Disk;

use crate::cluster::{Cluster, FIRST_REPLICA_ID};
use crate::divergence::{Replicas, SECOND, is_serving};
use crate::result_repair::check_results;

const EPOCH_CHECK_STREAM_ID_OFFSET: u64 = 1 << 60;
const BASE_TIME_MS: u64 = 1_800_000_000_000;

pub fn start_replicas(replica_count: usize) -> Replicas {
    let mut replicas = Replicas::new(replica_count);
    replicas.clusters.iter_mut().for_each(|cluster| cluster.set_snapshot_interval(SECOND));
    replicas
}

pub fn pause_all_except(replicas: &mut Replicas, running: &[usize]) {
    for (index, cluster) in replicas.clusters.iter_mut().enumerate() {
        cluster.is_replica_paused = !running.contains(&index);
    }
}

pub fn inject_wrong_result(cluster: &Cluster) {
    cluster.counter.faults.lock().unwrap().is_next_result_wrong = true;
}

/// Restarts the replica at `index`, and reports its log as trimmed until it has restored a peer's snapshot.
pub fn restart_after_trim(replicas: &mut Replicas, index: usize) {
    let cluster = &mut replicas.clusters[index];
    cluster.sources.iter_mut().for_each(|source| source.is_paused = true);
    cluster.restart_replica();
    cluster.report_trimmed_log();
    for _ in 0..5 * SECOND {
        replicas.run_rounds(1);
        let cluster = &mut replicas.clusters[index];
        if cluster.replica.build_status().snapshots.transfer_count == 1 {
            return cluster.sources.iter_mut().for_each(|source| source.is_paused = false);
        }
    }
    panic!("the replica at index={index} has restored no snapshot");
}

#[test]
fn peers_snapshot_drops_the_history_that_no_peer_has_confirmed_and_only_that() {
    let mut replicas = start_replicas(3);
    replicas.run_rounds(5 * SECOND + 10);
    pause_all_except(&mut replicas, &[0]);
    let diverged_position = replicas.clusters[0].get_applied();
    inject_wrong_result(&replicas.clusters[0]);
    replicas.run_rounds(5 * SECOND);
    pause_all_except(&mut replicas, &[1, 2]);
    replicas.run_rounds(5 * SECOND);
    pause_all_except(&mut replicas, &[0, 1, 2]);
    restart_after_trim(&mut replicas, 0);

    let status = replicas.clusters[0].replica.build_status().snapshots;
    let block_count = replicas.clusters[1].count_result_blocks();
    assert!((1..block_count - 1).contains(&status.missing_result_block_count), "{status:?}");
    let kept_end = replicas.clusters[0].counter.faults.lock().unwrap().kept_index_end.unwrap();
    assert!((diverged_position.0 / 2..=diverged_position.0).contains(&kept_end.0), "{kept_end}");
    replicas.run_rounds(3 * SECOND);
    assert_eq!(check_results(&mut replicas.clusters[0]), 0);
}

/// The peer has had no time to confirm the history, or to copy it.
#[test]
fn snapshot_that_continues_a_replicas_own_state_drops_none_of_its_earlier_history() {
    for has_samples in [false, true] {
        let mut replicas = start_replicas(3);
        pause_all_except(&mut replicas, &[0]);
        replicas.run_rounds(5 * SECOND + 10);
        pause_all_except(&mut replicas, &[0, 1]);
        restart_after_trim(&mut replicas, 1);
        let copied_position = replicas.clusters[1].get_applied();
        pause_all_except(&mut replicas, &[1]);
        replicas.run_rounds(5 * SECOND);
        let snapshot = replicas.clusters[0].replica.build_status().snapshots.latest.unwrap();
        assert!(snapshot.position > copied_position);
        if !has_samples {
            replicas.clusters[1].disk.remove_file("/replica/samples".as_ref()).unwrap();
            replicas.clusters[1].restart_replica();
        }
        pause_all_except(&mut replicas, &[0, 1]);
        restart_after_trim(&mut replicas, 0);
        let kept_end = replicas.clusters[0].counter.faults.lock().unwrap().kept_index_end;
        assert_eq!(kept_end, Some(if has_samples { snapshot.position } else { copied_position }));
    }
}

/// Returns replicas of which the second has just copied the first's state, while the third is paused.
pub fn copy_state(is_donor_diverged: bool) -> Replicas {
    let mut replicas = start_replicas(3);
    pause_all_except(&mut replicas, &[0]);
    if is_donor_diverged {
        inject_wrong_result(&replicas.clusters[0]);
    }
    replicas.run_rounds(2 * SECOND);
    pause_all_except(&mut replicas, &[0, 1]);
    restart_after_trim(&mut replicas, 1);
    replicas
}

#[test]
fn unconfirmed_copy_is_ready_only_once_an_independent_replica_agrees_even_after_a_restart() {
    let mut replicas = copy_state(false);
    pause_all_except(&mut replicas, &[1]);
    replicas.run_rounds(SECOND);
    replicas.clusters[1].restart_replica();
    for (running, is_confirmed) in [(&[1][..], false), (&[0, 1], false), (&[1, 2], true)] {
        pause_all_except(&mut replicas, running);
        replicas.run_rounds(3 * SECOND);
        assert_eq!(replicas.is_serving(1), is_confirmed);
        let status = replicas.clusters[1].replica.build_status();
        assert_eq!(status.snapshots.transfer.is_none(), is_confirmed);
    }
}

#[test]
fn copy_serves_although_the_next_six_replicas_run_another_state_machine() {
    let mut replicas = Replicas::from_names(&[&["other"; 6][..], &["counter"; 2]].concat());
    replicas.clusters.iter_mut().for_each(|cluster| cluster.set_snapshot_interval(SECOND));
    pause_all_except(&mut replicas, &[0, 1, 2, 3, 4, 5, 6]);
    replicas.run_rounds(2 * SECOND + 10);
    // A running relay would serve the entries that the sources have trimmed.
    pause_all_except(&mut replicas, &[6, 7]);
    replicas.clusters[7].sources.iter_mut().for_each(|source| source.is_paused = true);
    replicas.clusters[7].restart_replica();
    // Each search asks only some of the peers.
    for _ in 0..40 {
        replicas.clusters[7].report_trimmed_log();
        replicas.run_rounds(SECOND / 4);
    }
    assert!(replicas.clusters[7].replica.build_status().snapshots.transfer_count > 0);
    replicas.clusters[7].sources.iter_mut().for_each(|source| source.is_paused = false);
    pause_all_except(&mut replicas, &[0, 1, 2, 3, 4, 5, 6, 7]);
    replicas.run_rounds(3 * SECOND);
    assert!(replicas.is_serving(7));
}

#[test]
fn diverged_replica_and_its_copy_do_not_outvote_a_correct_one() {
    let mut replicas = copy_state(true);
    replicas.run_rounds(2 * SECOND);
    replicas.clusters[1].restart_replica();
    pause_all_except(&mut replicas, &[0, 1, 2]);
    replicas.run_rounds(5 * SECOND);
    assert_eq!(replicas.list_halted(), [0; 0]);
    assert_eq!([0, 1, 2].map(|index| replicas.is_serving(index)), [false; 3]);
}

#[test]
fn copy_replays_the_log_once_a_source_has_it_and_confirms_only_a_correct_donor() {
    for is_donor_diverged in [false, true] {
        let mut replicas = copy_state(is_donor_diverged);
        replicas.run_rounds(4 * SECOND);
        assert!(replicas.clusters[1].replica.is_unconfirmed_copy());
        replicas.clusters[1].is_history_trimmed = false;
        replicas.run_rounds(6 * SECOND);
        for _ in 0..2 {
            assert!(!replicas.clusters[1].replica.is_unconfirmed_copy());
            assert_eq!([0, 1].map(|index| replicas.is_serving(index)), [!is_donor_diverged; 2]);
            replicas.clusters[1].restart_replica();
            replicas.run_rounds(2 * SECOND);
        }
        pause_all_except(&mut replicas, &[0, 1, 2]);
        replicas.run_rounds(5 * SECOND);
        assert_eq!(replicas.list_halted(), [0][..usize::from(is_donor_diverged)]);
        assert_eq!(check_results(&mut replicas.clusters[1]), 0);
    }
}

#[test]
fn copy_has_its_own_vote_once_an_independent_replica_has_agreed() {
    let mut replicas = copy_state(false);
    pause_all_except(&mut replicas, &[0, 1, 2]);
    replicas.run_rounds(3 * SECOND);
    inject_wrong_result(&replicas.clusters[2]);
    replicas.run_rounds(2 * SECOND);
    assert_eq!(replicas.list_halted(), [2]);
}

#[test]
fn tie_ends_when_the_disagreeing_peer_halts_or_has_no_state() {
    for is_emptied in [false, true] {
        let mut replicas = start_replicas(2);
        inject_wrong_result(&replicas.clusters[1]);
        replicas.run_rounds(3 * SECOND);
        assert!(!replicas.is_serving(0));
        if is_emptied {
            replicas.clusters[1].disk = Default::default();
            restart_after_trim(&mut replicas, 1);
        } else {
            replicas.clusters[1].counter.faults.lock().unwrap().is_damaged = true;
        }
        replicas.run_rounds(2 * SECOND);
        assert!(!replicas.clusters[0].replica.is_suspended());
        assert_eq!([0, 1].map(|index| replicas.is_serving(index)), [is_emptied; 2]);
        replicas.clusters[0]
            .update_config(|config| config.nodes.retain(|node| node.id.0 != FIRST_REPLICA_ID + 1));
        assert!(replicas.is_serving(0));
    }
}

#[test]
fn forced_recovery_reaches_the_index_and_suspends_a_snapshot_until_the_lanes_confirm_it() {
    for is_restarted in [false, true] {
        let mut cluster = start_replicas(1).clusters.remove(0);
        cluster.run_rounds(SECOND);
        cluster.advance_time(100);
        cluster.sources.iter_mut().for_each(|source| source.is_paused = true);
        if is_restarted {
            cluster.restart_replica();
            cluster.advance_time(100);
        }
        assert!(is_serving(&mut cluster));
        let first_position = Position(10);
        cluster.announce_restores(vec![Restore {
            epoch: 5,
            first_position,
            generation_id: None,
            archive_segment: None,
        }]);
        cluster.advance_time(100);
        assert_eq!(is_serving(&mut cluster), !is_restarted);
        cluster.sources.iter_mut().for_each(|source| source.is_paused = false);
        cluster.run_rounds(SECOND);
        assert!(is_serving(&mut cluster));
        assert_eq!(cluster.counter.faults.lock().unwrap().index_epoch, 5);
    }
}

/// Its version may be from the discarded order, and `upgrade finalize` would return before the activation.
#[test]
fn snapshot_from_before_a_restore_reports_no_rule_version_until_the_lanes_confirm_it() {
    let mut cluster = start_replicas(1).clusters.remove(0);
    cluster.run_rounds(SECOND);
    cluster.advance_time(100);
    let (epoch, first_position) = (5, Position(10));
    let restore = Restore { epoch, first_position, generation_id: None, archive_segment: None };
    cluster.sources.iter_mut().for_each(|source| source.is_paused = true);
    cluster.restart_replica();
    cluster.announce_restores(vec![restore]);
    let session = cluster.open_session(1, ClientId::OPERATOR);
    for is_confirmed in [false, true] {
        cluster.send_request(session, Request::RuleStatus);
        let responses = cluster.take_responses(session);
        assert_eq!(
            matches!(responses[..], [Response::RuleStatus(_)]),
            is_confirmed,
            "{responses:?}"
        );
        cluster.sources.iter_mut().for_each(|source| source.is_paused = false);
        cluster.run_rounds(SECOND);
    }
}

/// The cluster file of the second restore is from before the first, so its `first_position` ignores that.
#[test]
fn snapshot_of_an_unlisted_epoch_is_suspended_until_the_lanes_confirm_it() {
    let mut cluster = start_replicas(1).clusters.remove(0);
    for (epoch, first_position) in [(5, Position(0)), (9, Position(u64::MAX))] {
        cluster.sources.iter_mut().for_each(|source| source.is_paused = true);
        let generation_id = Some(epoch);
        let restore = Restore { epoch, first_position, generation_id, archive_segment: None };
        cluster.announce_restores(vec![restore]);
        cluster.restart_replica();
        cluster.advance_time(100);
        assert_eq!(cluster.replica.is_suspended(), epoch == 9);
        cluster.sources.iter_mut().for_each(|source| source.is_paused = false);
        cluster.run_rounds(2 * SECOND);
        assert!(is_serving(&mut cluster));
    }
}

#[test]
fn trimmed_snapshot_is_rejected_only_if_it_is_recorded_to_precede_a_restore() {
    for has_standing in [false, true] {
        let mut cluster = start_replicas(1).clusters.remove(0);
        cluster.run_rounds(SECOND + 50);
        cluster.sources.iter_mut().for_each(|source| source.is_paused = true);
        cluster.announce_restores(vec![Restore {
            epoch: 5,
            first_position: Position(10),
            generation_id: None,
            archive_segment: None,
        }]);
        if !has_standing {
            cluster.disk.remove_file("/replica/standing".as_ref()).unwrap();
        }
        cluster.restart_replica();
        let position = cluster.get_applied();
        assert!(position > Position(10));
        for _ in 0..7 {
            cluster.report_trim_to_stream(EPOCH_CHECK_STREAM_ID_OFFSET);
            cluster.run_rounds(SECOND);
        }
        assert_eq!(cluster.get_applied(), if has_standing { Position(0) } else { position });
    }
}

/// The first replica has no `standing`, as in version 0.2.0, and starts after a restore and a trim.
/// `change_order` makes its peer's order differ from the restore's first position on.
fn check_snapshot_of_unknown_epoch(change_order: Option<fn(&mut Cluster)>) {
    check_snapshot_with_times([Some(BASE_TIME_MS); 3], None, change_order);
}

/// `base_times_ms` hold before the restore's first position, for 200 ms after it, and from then on. The restore
/// has `generation_id`, and the wall-clock time 5 s.
fn check_snapshot_with_times(
    base_times_ms: [Option<u64>; 3],
    generation_id: Option<u64>,
    change_order: Option<fn(&mut Cluster)>,
) {
    let is_discarded = change_order.is_some();
    let mut replicas = start_replicas(2);
    let set_base_time = |replicas: &mut Replicas, time_ms| {
        replicas.clusters.iter_mut().for_each(|cluster| cluster.base_time_ms = time_ms)
    };
    set_base_time(&mut replicas, base_times_ms[0]);
    pause_all_except(&mut replicas, &[0]);
    replicas.run_rounds(SECOND / 2);
    let first_position = replicas.clusters[0].get_head();
    set_base_time(&mut replicas, base_times_ms[1]);
    if let Some(change_order) = change_order {
        change_order(&mut replicas.clusters[1]);
    }
    replicas.run_rounds(SECOND / 5);
    if base_times_ms[2] != base_times_ms[1] {
        set_base_time(&mut replicas, base_times_ms[2]);
    }
    replicas.run_rounds(2 * SECOND - SECOND / 5);
    let restore = Restore { epoch: 5, first_position, generation_id, archive_segment: None };
    for cluster in &mut replicas.clusters {
        cluster.announce_restores(vec![restore]);
        cluster.restart_replica();
    }
    let late = &mut replicas.clusters[0];
    late.sources.iter_mut().for_each(|source| source.is_paused = true);
    late.disk.remove_file("/replica/standing".as_ref()).unwrap();
    *late.counter.faults.lock().unwrap() = Default::default();
    late.restart_replica();
    let position = late.get_applied();
    let run_after_trim = |replicas: &mut Replicas, duration_s| {
        for _ in 0..4 * duration_s {
            // Each rejection of a snapshot lowers the stream IDs by 1.
            for offset in EPOCH_CHECK_STREAM_ID_OFFSET - 1..=EPOCH_CHECK_STREAM_ID_OFFSET {
                replicas.clusters[0].report_trim_to_stream(offset);
            }
            replicas.run_rounds(SECOND / 4);
        }
    };
    run_after_trim(&mut replicas, 7);
    assert!(replicas.clusters[0].replica.is_suspended(), "an unverified snapshot is served");
    assert_eq!(replicas.clusters[0].get_applied(), position);

    pause_all_except(&mut replicas, &[0, 1]);
    run_after_trim(&mut replicas, 3);
    assert!(!replicas.clusters[0].replica.is_suspended());
    assert_eq!(
        replicas.clusters[0].get_applied(),
        if is_discarded { Position(0) } else { position },
        "wrong verdict on a snapshot with is_discarded={is_discarded}"
    );
    restart_after_trim(&mut replicas, 0);
    let kept_end = replicas.clusters[0].counter.faults.lock().unwrap().kept_index_end;
    assert_eq!(kept_end, Some(if is_discarded { first_position } else { position }));
}

#[test]
fn trimmed_snapshot_of_an_unknown_epoch_is_used_only_if_a_peer_has_its_commit_time() {
    check_snapshot_of_unknown_epoch(None);
    check_snapshot_of_unknown_epoch(Some(|peer| peer.base_time_ms = Some(BASE_TIME_MS + 60_000)));
}

#[test]
fn discarded_snapshot_is_rejected_if_the_commit_time_stood_still_across_the_restore() {
    let (time, early_time) = (Some(BASE_TIME_MS + 60_000), Some(BASE_TIME_MS));
    let change_order: Option<fn(&mut Cluster)> = Some(|peer| peer.payload_bytes += 1);
    check_snapshot_with_times([time, early_time, early_time], None, change_order);
    // The backup extends beyond the restore's first position.
    check_snapshot_with_times([time, time, early_time], Some(7), change_order);
}

/// The entries of version 0.1.0 have no time, and those after a restore have one.
#[test]
fn snapshot_without_commit_times_is_used_only_if_a_peer_has_none_at_its_position() {
    check_snapshot_with_times([None; 3], Some(7), None);
    check_snapshot_with_times(
        [None; 3],
        Some(7),
        Some(|peer| peer.base_time_ms = Some(BASE_TIME_MS)),
    );
}

#[test]
fn discarded_snapshot_with_the_peers_commit_time_is_rejected() {
    check_snapshot_of_unknown_epoch(Some(|peer| peer.payload_bytes += 1));
}

/// A correct replica stores a snapshot while its peers are paused, and returns after a trim.
fn assert_correct_history_is_kept(is_order_idle: bool, are_peers_restarted: bool) {
    let mut replicas = start_replicas(3);
    pause_all_except(&mut replicas, &[0]);
    replicas.run_rounds(SECOND / 2);
    replicas.clusters.iter_mut().for_each(|cluster| cluster.is_idle = true);
    replicas.run_rounds(SECOND);
    let expected = replicas.clusters[0].get_applied();
    replicas.clusters.iter_mut().for_each(|cluster| cluster.is_idle = is_order_idle);
    pause_all_except(&mut replicas, &[1, 2]);
    replicas.run_rounds(5 * SECOND);
    if are_peers_restarted {
        replicas.clusters[1..].iter_mut().for_each(Cluster::restart_replica);
        replicas.run_rounds(SECOND);
    }
    pause_all_except(&mut replicas, &[0, 1, 2]);
    restart_after_trim(&mut replicas, 0);
    let kept_end = replicas.clusters[0].counter.faults.lock().unwrap().kept_index_end;
    assert_eq!(kept_end, Some(expected), "correct history was dropped");
}

#[test]
fn snapshot_with_a_replicas_own_hashes_drops_none_of_its_history() {
    assert_correct_history_is_kept(true, false);
}

#[test]
fn later_snapshot_drops_no_correct_history() {
    assert_correct_history_is_kept(false, false);
}

#[test]
fn peers_confirm_correct_history_after_their_own_restart() {
    assert_correct_history_is_kept(false, true);
}

/// The order is never idle, so only the samples at the round of the snapshot have its position.
#[test]
fn history_is_kept_through_the_last_snapshot_before_a_divergence() {
    let mut replicas = start_replicas(3);
    pause_all_except(&mut replicas, &[0]);
    replicas.run_rounds(2 * SECOND + 50);
    let expected = replicas.clusters[0].replica.build_status().snapshots.latest.unwrap().position;
    inject_wrong_result(&replicas.clusters[0]);
    replicas.run_rounds(2 * SECOND);
    pause_all_except(&mut replicas, &[1, 2]);
    replicas.run_rounds(5 * SECOND);
    replicas.clusters[1..].iter_mut().for_each(Cluster::restart_replica);
    replicas.run_rounds(SECOND);
    pause_all_except(&mut replicas, &[0, 1, 2]);
    restart_after_trim(&mut replicas, 0);
    assert_eq!(replicas.clusters[0].counter.faults.lock().unwrap().kept_index_end, Some(expected));
    replicas.run_rounds(3 * SECOND);
    assert_eq!(check_results(&mut replicas.clusters[0]), 0);
}

/// The second replica has copied the diverged state, and has its samples.
#[test]
fn samples_of_a_peer_that_differs_from_the_snapshot_confirm_no_history() {
    let mut replicas = start_replicas(5);
    pause_all_except(&mut replicas, &[0]);
    inject_wrong_result(&replicas.clusters[0]);
    replicas.run_rounds(2 * SECOND);
    pause_all_except(&mut replicas, &[0, 1]);
    restart_after_trim(&mut replicas, 1);
    pause_all_except(&mut replicas, &[0]);
    replicas.run_rounds(2 * SECOND);
    pause_all_except(&mut replicas, &[2, 3, 4]);
    replicas.run_rounds(5 * SECOND);
    // It answers with its samples, and applies nothing.
    replicas.clusters[1].sources.iter_mut().for_each(|source| source.is_paused = true);
    replicas.clusters[1].restart_replica();
    pause_all_except(&mut replicas, &[0, 1, 2, 3, 4]);
    restart_after_trim(&mut replicas, 0);
    let kept_end = replicas.clusters[0].counter.faults.lock().unwrap().kept_index_end;
    assert_eq!(kept_end, Some(Position(0)));
}

#[test]
fn outvoted_replica_of_a_restored_cluster_keeps_the_terms_of_its_frontiers() {
    let mut replicas = start_replicas(3);
    let restore = Restore {
        epoch: 5,
        first_position: Position(0),
        generation_id: Some(7),
        archive_segment: None,
    };
    replicas.clusters.iter_mut().for_each(|cluster| cluster.announce_restores(vec![restore]));
    replicas.run_rounds(SECOND);
    inject_wrong_result(&replicas.clusters[0]);
    replicas.run_rounds(3 * SECOND);
    assert_eq!(replicas.list_halted(), [0]);
    let cluster = &mut replicas.clusters[0];
    let expected = cluster.replica.build_status().frontiers;
    assert!(expected.iter().all(|frontier| frontier.term.0 > 0));
    cluster.restart_replica();
    cluster.replica.restore_frontiers(expected.clone());
    assert_eq!(cluster.replica.build_status().frontiers, expected);
}

#[test]
fn index_learns_whether_the_snapshot_is_from_before_the_last_restore() {
    let mut cluster = start_replicas(1).clusters.remove(0);
    cluster.run_rounds(SECOND + 50);
    cluster.is_replica_paused = true;
    let first_position = Position(10);
    cluster.announce_restores(vec![Restore {
        epoch: 5,
        first_position,
        generation_id: None,
        archive_segment: None,
    }]);
    cluster.is_replica_paused = false;
    for is_first_start in [true, false] {
        *cluster.counter.faults.lock().unwrap() = Default::default();
        cluster.restart_replica();
        let expected = if is_first_start { cluster.get_applied() } else { Position(0) };
        cluster.run_rounds(2 * SECOND);
        assert_eq!(cluster.counter.faults.lock().unwrap().opened_index_end, expected);
    }
}

/// The last two replicas run another state machine, so they never agree.
#[test]
fn copies_serve_once_their_dead_donor_is_emptied_or_removed() {
    for (copy_count, is_removed) in [(2, false), (2, true), (1, false), (1, true)] {
        let names = [vec!["counter"; 1 + copy_count], vec!["other"; 2]].concat();
        let (mut replicas, indexes) =
            (Replicas::from_names(&names), Vec::from_iter(0..names.len()));
        replicas.clusters.iter_mut().for_each(|cluster| cluster.set_snapshot_interval(SECOND));
        pause_all_except(&mut replicas, &[0]);
        replicas.run_rounds(2 * SECOND);
        // The donor stops before the copies have compared their states with it.
        replicas.are_hashes_lost = true;
        for index in 1..=copy_count {
            pause_all_except(&mut replicas, &[0, index]);
            restart_after_trim(&mut replicas, index);
        }
        replicas.are_hashes_lost = false;
        pause_all_except(&mut replicas, &indexes[1..]);
        replicas.run_rounds(3 * SECOND);
        assert!(!(1..=copy_count).any(|index| replicas.is_serving(index)));
        if is_removed {
            for cluster in &mut replicas.clusters[1..] {
                cluster.update_config(|config| {
                    config.nodes.retain(|node| node.id.0 != FIRST_REPLICA_ID)
                });
            }
        } else {
            replicas.clusters[0].disk = Default::default();
            pause_all_except(&mut replicas, &indexes[..=copy_count]);
            restart_after_trim(&mut replicas, 0);
            pause_all_except(&mut replicas, &indexes);
        }
        replicas.run_rounds(3 * SECOND);
        let are_serving =
            (usize::from(is_removed)..=copy_count).all(|index| replicas.is_serving(index));
        assert!(are_serving, "copy_count={copy_count} is_removed={is_removed}");
    }
}

/// Restarts the replica with an index, and returns the positions at which it opens that.
fn restart_with_index(cluster: &mut Cluster) -> Vec<Position> {
    *cluster.counter.faults.lock().unwrap() = Default::default();
    cluster.restart_replica();
    cluster.counter.faults.lock().unwrap().opened_positions.clone()
}

#[test]
fn index_learns_from_which_position_the_state_was_replaced_without_it() {
    let mut replicas = start_replicas(3);
    replicas.run_rounds(3 * SECOND + 10);
    pause_all_except(&mut replicas, &[0]);
    let diverged_position = replicas.clusters[0].get_applied();
    inject_wrong_result(&replicas.clusters[0]);
    replicas.run_rounds(3 * SECOND);
    pause_all_except(&mut replicas, &[1, 2]);
    replicas.run_rounds(3 * SECOND);
    pause_all_except(&mut replicas, &[0, 1, 2]);
    replicas.clusters[0].counter.faults.lock().unwrap().lacks_index = true;
    restart_after_trim(&mut replicas, 0);
    replicas.clusters[0].restart_replica();
    replicas.run_rounds(3 * SECOND);

    let positions = restart_with_index(&mut replicas.clusters[0]);
    assert!(
        (diverged_position.0 / 2..=diverged_position.0).contains(&positions[0].0),
        "{positions:?}"
    );
    assert_eq!(positions[1..], [replicas.clusters[0].get_applied()]);
    replicas.run_rounds(10);
    assert_eq!(restart_with_index(&mut replicas.clusters[0]).len(), 1);
}

#[test]
fn index_learns_from_which_position_the_state_was_computed_again_without_it() {
    let mut cluster = start_replicas(1).clusters.remove(0);
    cluster.run_rounds(SECOND + 50);
    cluster.counter.faults.lock().unwrap().lacks_index = true;
    cluster.restart_replica();
    let start = cluster.get_applied();
    cluster.run_rounds(2 * SECOND);
    assert_eq!(restart_with_index(&mut cluster), [start, cluster.get_applied()]);
}

#[test]
fn index_that_has_not_followed_a_peers_snapshot_does_so_after_a_restart() {
    let mut replicas = start_replicas(3);
    replicas.run_rounds(3 * SECOND + 10);
    pause_all_except(&mut replicas, &[1, 2]);
    let replaced_position = replicas.clusters[0].get_applied();
    replicas.run_rounds(3 * SECOND);
    pause_all_except(&mut replicas, &[0, 1, 2]);
    replicas.clusters[0].counter.faults.lock().unwrap().pending_end = Some(Position(u64::MAX));
    restart_after_trim(&mut replicas, 0);
    let positions = restart_with_index(&mut replicas.clusters[0]);
    assert!(positions[0] <= replaced_position && replaced_position < positions[1], "{positions:?}");
}
