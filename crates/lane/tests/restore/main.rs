//! Restores of whole clusters, with directories that are lost, lagging or of other backups.
//!
//! The cluster checks that no restore reassigns a position below its first lost one, or one that a log states.

mod cluster;

use cluster::{Directory, TestCluster};
use lanecast_lane::{Conflict, RestoreRefusal};
use lanecast_protocol::Position;
use rand::RngExt;
use rand::seq::SliceRandom;

const ONE_LANE: &[&[u16]] = &[&[0, 1, 2]];
const DISJOINT_LANES: &[&[u16]] = &[&[0, 1, 2], &[3, 4, 5]];
const TOPOLOGIES: [&[&[u16]]; 5] = [
    ONE_LANE,
    &[&[0, 1, 2], &[1, 2, 0]],
    DISJOINT_LANES,
    &[&[0, 1, 2], &[1, 2, 3], &[3, 4, 0]],
    &[&[0, 1, 2, 3, 4]],
];

/// Returns the number of seeds for which `run_seed` returns `true`.
fn run_seeds(seed_count: u64, run_seed: impl Fn(u64) -> bool + std::panic::RefUnwindSafe) -> usize {
    let run_seed = |seed| std::panic::catch_unwind(|| run_seed(seed)).map_err(|_| seed);
    let results = Vec::from_iter((0..seed_count).map(run_seed));
    let failing_seeds = Vec::from_iter(results.iter().filter_map(|result| result.err()));
    assert_eq!(failing_seeds, [0; 0], "these seeds fail");
    results.iter().filter(|&&result| result == Ok(true)).count()
}

fn elect_leader(cluster: &mut TestCluster, node: usize) {
    cluster.candidate = Some(node);
    cluster.run_until("the node leads", |cluster| cluster.get_members(node)[0].is_leader());
    cluster.candidate = None;
}

/// Returns two lanes that nodes 0 and 3 lead.
fn start_disjoint_lanes(seed: u64) -> TestCluster {
    let mut cluster = TestCluster::new(seed, DISJOINT_LANES);
    [0, 3].into_iter().for_each(|node| elect_leader(&mut cluster, node));
    cluster.assert_lanes_commit();
    cluster
}

/// Applies `action` to all nodes in a random order, with random delays.
fn apply_in_turn(cluster: &mut TestCluster, action: impl Fn(&mut TestCluster, &[usize])) {
    let mut nodes = cluster.list_nodes();
    nodes.shuffle(&mut cluster.rng);
    for node in nodes {
        action(cluster, &[node]);
        let tick_count = cluster.rng.random_range(0..80u32).saturating_sub(20);
        cluster.run_ticks(tick_count);
    }
}

/// Returns whether the restore is accepted. Its cluster must then run.
fn restore_and_run(
    cluster: &mut TestCluster,
    backup: Vec<Directory>,
    lost_nodes: &[usize],
) -> bool {
    let is_accepted = cluster.restore_backup(backup, lost_nodes).is_ok();
    if is_accepted {
        apply_in_turn(cluster, TestCluster::start_nodes);
        cluster.assert_lanes_commit();
    }
    is_accepted
}

/// Restores a valid backup without `lost_node`, which stays down. It must keep the whole committed order.
fn restore_without_node(cluster: &mut TestCluster, lost_node: usize) {
    let (backup, end) = (cluster.take_backup(), cluster.get_end_position());
    let plan = cluster.restore_backup(backup, &[lost_node]).unwrap();
    assert_eq!(plan.minority_lanes, []);
    assert!(run_without_node(cluster, lost_node) >= end);
}

/// Returns the end of the order that the other nodes commit, before `lost_node` starts too.
fn run_without_node(cluster: &mut TestCluster, lost_node: usize) -> Position {
    apply_in_turn(cluster, |cluster, nodes| {
        if nodes != [lost_node] {
            cluster.start_nodes(nodes);
        }
    });
    cluster.assert_lanes_commit();
    let end = cluster.get_end_position();
    cluster.start_nodes(&[lost_node]);
    cluster.assert_lanes_commit();
    end
}

fn stop_random_cluster(seed: u64) -> TestCluster {
    let mut cluster = TestCluster::new(seed, TOPOLOGIES[seed as usize % TOPOLOGIES.len()]);
    cluster.assert_lanes_commit();
    apply_in_turn(&mut cluster, TestCluster::kill_nodes);
    cluster
}

#[test]
fn valid_backup_starts_without_any_one_node() {
    run_seeds(300, |seed| {
        let mut cluster = stop_random_cluster(seed);
        let node_count = cluster.list_nodes().len();
        let lost_node = cluster.rng.random_range(0..node_count);
        restore_without_node(&mut cluster, lost_node);
        true
    });
}

#[test]
fn complete_backup_keeps_the_whole_order() {
    run_seeds(300, |seed| {
        let mut cluster = TestCluster::new(seed, TOPOLOGIES[seed as usize % TOPOLOGIES.len()]);
        cluster.assert_lanes_commit();
        let (backup, end) = (cluster.take_backup(), cluster.get_end_position());
        let confirmed_end = cluster.restore_backup(backup, &[]).unwrap().confirmed_end;
        assert!(confirmed_end >= end, "confirmed_end={confirmed_end} is below end={end}");
        true
    });
}

/// Restores `backup`, and starts some of the nodes. Returns a random node.
fn start_some_restored_nodes(cluster: &mut TestCluster, backup: Vec<Directory>) -> usize {
    cluster.restore_backup(backup, &[]).unwrap();
    let mut nodes = cluster.list_nodes();
    nodes.shuffle(&mut cluster.rng);
    let started_count = cluster.rng.random_range(0..=nodes.len());
    for node in &nodes[..started_count] {
        cluster.start_nodes(&[*node]);
        let tick_count = cluster.rng.random_range(0..60);
        cluster.run_ticks(tick_count);
    }
    cluster.rng.random_range(0..nodes.len())
}

#[test]
fn restored_lanes_survive_an_outage_of_any_node_at_any_time() {
    run_seeds(300, |seed| {
        let mut cluster = stop_random_cluster(seed);
        let backup = cluster.take_backup();
        let failed_node = start_some_restored_nodes(&mut cluster, backup);
        cluster.kill_nodes(&[failed_node]);
        let mut nodes = cluster.list_nodes();
        nodes.retain(|&node| node != failed_node && cluster.get_members(node).is_empty());
        cluster.start_nodes(&nodes);
        cluster.run_ticks(100);
        cluster.start_nodes(&[failed_node]);
        cluster.assert_lanes_commit();
        true
    });
}

/// If the lost node was the only voter of a lane, or one of two, the lane needs another restore. That is of the
/// present directories, or else of the backup.
#[test]
fn valid_backup_survives_the_loss_of_any_node_at_any_time() {
    run_seeds(300, |seed| {
        let mut cluster = stop_random_cluster(seed);
        let backup = cluster.take_backup();
        let lost_node = start_some_restored_nodes(&mut cluster, backup.clone());
        let present_directories = cluster.take_backup();
        if cluster.restore_backup(present_directories, &[lost_node]).is_err() {
            cluster.restore_backup(backup, &[lost_node]).unwrap();
        }
        run_without_node(&mut cluster, lost_node);
        true
    });
}

#[test]
fn member_that_missed_the_last_election_starts_without_either_other_member() {
    for lost_node in [1, 2] {
        let mut cluster = TestCluster::new(0, ONE_LANE);
        elect_leader(&mut cluster, 0);
        cluster.assert_lanes_commit();
        cluster.kill_nodes(&[0]);
        elect_leader(&mut cluster, 1);
        cluster.assert_lanes_commit();
        restore_without_node(&mut cluster, lost_node);
    }
}

#[test]
fn backup_from_an_election_starts_without_the_elected_member() {
    let mut cluster = TestCluster::new(0, ONE_LANE);
    elect_leader(&mut cluster, 0);
    cluster.assert_lanes_commit();
    cluster.kill_nodes(&[0]);
    let get_end = |&node: &usize| cluster.get_members(node)[0].get_log().get_last().to_log_end();
    let elected_node = [1, 2].into_iter().max_by_key(get_end).unwrap();
    elect_leader(&mut cluster, elected_node);
    restore_without_node(&mut cluster, elected_node);
}

/// Returns two lanes, of which the first has lost node 2 and then node 1. Node 0 alone may have recorded its
/// last commit with node 1.
fn stop_first_lane_in_turn(seed: u64) -> TestCluster {
    let mut cluster = start_disjoint_lanes(seed);
    for node in [2, 1] {
        cluster.kill_nodes(&[node]);
        cluster.run_ticks(100);
    }
    cluster
}

#[test]
fn backup_starts_without_the_only_record_of_a_commit() {
    (0..10).for_each(|seed| restore_without_node(&mut stop_first_lane_in_turn(seed), 0));
}

#[test]
fn backup_from_just_after_a_start_passes_beside_a_lagging_and_an_empty_member() {
    for seed in 0..10 {
        let mut cluster = stop_first_lane_in_turn(seed);
        cluster.kill_nodes(&[3, 4, 5]);
        cluster.start_nodes(&[3, 4, 5]);
        cluster.run_ticks(100);
        restore_without_node(&mut cluster, 0);
    }
}

/// Returns two lanes and their directories, of which `later_nodes` are from after the backup. In the backup,
/// node 0 has closed their rounds with entries that its lane then replaced.
fn take_backup_with_later_nodes(seed: u64, later_nodes: &[usize]) -> (TestCluster, Vec<Directory>) {
    let mut cluster = start_disjoint_lanes(seed);
    cluster.kill_nodes(&[1, 2, 3, 4, 5]);
    cluster.run_ticks(300);
    let mut backup = cluster.take_backup();
    cluster.start_nodes(&[1, 2, 3, 4, 5]);
    cluster.assert_lanes_commit();
    cluster.run_ticks(40);
    let later_backup = cluster.take_backup();
    later_nodes.iter().for_each(|&node| backup[node] = later_backup[node].clone());
    (cluster, backup)
}

fn assert_conflict(cluster: &mut TestCluster, backup: Vec<Directory>, lost_nodes: &[usize]) {
    let result = cluster.restore_backup(backup, lost_nodes);
    assert!(matches!(result, Err(RestoreRefusal::Conflict { .. })), "{result:?}");
}

#[test]
fn later_directories_of_one_lane_are_refused_also_beside_an_empty_member() {
    for seed in 0..20 {
        for later_nodes in [&[2][..], &[3], &[3, 4], &[3, 4, 5]] {
            for lost_nodes in [&[][..], &[1], &[1, 5]] {
                let (mut cluster, backup) = take_backup_with_later_nodes(seed, later_nodes);
                assert_conflict(&mut cluster, backup, lost_nodes);
            }
        }
    }
}

#[test]
fn later_directory_in_each_lane_causes_no_wrong_position() {
    for later_nodes in [&[2, 3][..], &[2, 3, 4]] {
        run_seeds(20, |seed| {
            let (mut cluster, backup) = take_backup_with_later_nodes(seed, later_nodes);
            restore_and_run(&mut cluster, backup, &[])
        });
    }
}

#[test]
fn directories_from_three_backups_are_refused() {
    let (mut cluster, mut backup) = take_backup_with_later_nodes(0, &[3, 4]);
    cluster.start_nodes(&[1, 2, 3, 4, 5]);
    cluster.assert_lanes_commit();
    // The complete round of node 2 must exceed the last round that node 0 has closed.
    cluster.run_ticks(400);
    backup[2] = cluster.take_backup().remove(2);
    assert_conflict(&mut cluster, backup, &[]);
}

/// Directories of 0.2.0 and earlier record no forced recovery, so only the hashes show this.
#[test]
fn member_whose_commits_an_earlier_recovery_has_discarded_is_refused() {
    let mut cluster = TestCluster::new(0, ONE_LANE);
    cluster.assert_lanes_commit();
    let earlier_backup = cluster.take_backup();
    cluster.start_nodes(&cluster.list_nodes());
    cluster.assert_lanes_commit();
    let lost_directory = cluster.take_backup().remove(2);
    assert!(restore_and_run(&mut cluster, earlier_backup, &[1, 2]));
    let mut backup = cluster.take_backup();
    backup[2] = lost_directory;
    let result = cluster.restore_backup(backup, &[]);
    assert!(
        matches!(
            result,
            Err(RestoreRefusal::Conflict { conflict: Conflict::CommittedEntry { .. }, .. })
        ),
        "{result:?}"
    );
}

/// With a short `tick_count`, the other lane may have recorded no position of the new leader, or equal counts.
#[test]
fn deposed_leader_is_not_continued_beside_an_earlier_and_an_empty_member() {
    let restore_deposed_leader = |seed, tick_count| {
        let mut cluster = start_disjoint_lanes(seed);
        let mut earlier_backup = cluster.take_backup();
        cluster.start_nodes(&cluster.list_nodes());
        cluster.assert_lanes_commit();
        let leader = (0..3).find(|&node| cluster.get_members(node)[0].is_leader()).unwrap();
        let [earlier_node, empty_node] = [1, 2].map(|offset| (leader + offset) % 3);
        cluster.kill_nodes(&[earlier_node, empty_node]);
        cluster.run_ticks(300);
        cluster.kill_nodes(&[leader]);
        cluster.start_nodes(&[earlier_node, empty_node]);
        cluster.run_ticks(tick_count);
        let mut backup = cluster.take_backup();
        backup[earlier_node] = earlier_backup.remove(earlier_node);
        restore_and_run(&mut cluster, backup, &[empty_node])
    };
    assert_eq!(run_seeds(20, |seed| restore_deposed_leader(seed, 150)), 0);
    let accepted_count = run_seeds(300, |seed| restore_deposed_leader(seed, 20 + seed as u32 % 30));
    assert!((1..300).contains(&accepted_count), "accepted_count={accepted_count}");
}

/// Restores each node from a random one of `backup_count` backups, or starts it empty.
fn restore_mixed_backups(seed: u64, backup_count: usize, empty_probability: f64) -> bool {
    let mut cluster = stop_random_cluster(seed);
    let mut backup = cluster.take_backup();
    for _ in 1..backup_count {
        apply_in_turn(&mut cluster, |cluster, nodes| {
            if cluster.rng.random_bool(0.8) {
                cluster.start_nodes(nodes);
            }
        });
        apply_in_turn(&mut cluster, TestCluster::kill_nodes);
        for (node, directory) in cluster.take_backup().into_iter().enumerate() {
            if cluster.rng.random_bool(0.4) {
                backup[node] = directory;
            }
        }
    }
    let mut lost_nodes = cluster.list_nodes();
    lost_nodes.retain(|_| cluster.rng.random_bool(empty_probability));
    restore_and_run(&mut cluster, backup, &lost_nodes)
}

#[test]
fn mixed_backups_and_empty_nodes_cause_no_wrong_position() {
    for (backup_count, empty_probability) in [(1, 0.4), (2, 0.0), (2, 0.2), (3, 0.0), (3, 0.2)] {
        let accepted_count =
            run_seeds(300, |seed| restore_mixed_backups(seed, backup_count, empty_probability));
        println!("{backup_count} backups, {empty_probability} empty: {accepted_count} accepted");
        assert!((1..300).contains(&accepted_count), "accepted_count={accepted_count}");
    }
}
