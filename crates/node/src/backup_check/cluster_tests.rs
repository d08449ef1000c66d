//! Restores of whole clusters, with nodes that are lost, late or from after the backup.

use rand::RngExt;
use rand::seq::SliceRandom;

use super::test_cluster::{Directory, TestCluster};

const ONE_LANE: &[&[u16]] = &[&[0, 1, 2]];
const TOPOLOGIES: [&[&[u16]]; 5] = [
    ONE_LANE,
    &[&[0, 1, 2], &[1, 2, 0]],
    &[&[0, 1, 2], &[3, 4, 5]],
    &[&[0, 1, 2], &[1, 2, 3], &[3, 4, 0]],
    &[&[0, 1, 2, 3, 4]],
];

fn run_seeds(run_seed: fn(u64)) {
    let is_failing = |&seed: &u64| std::panic::catch_unwind(|| run_seed(seed)).is_err();
    assert_eq!(Vec::from_iter((0..300).filter(is_failing)), [0; 0], "these seeds fail");
}

/// Returns one lane that node 0 leads.
fn start_lane() -> TestCluster {
    let mut cluster = TestCluster::new(0, ONE_LANE);
    cluster.candidate = Some(0);
    cluster.assert_lanes_commit();
    cluster
}

fn run_until_passed(cluster: &mut TestCluster, nodes: &[usize]) {
    cluster
        .run_until("the nodes pass", |cluster| nodes.iter().all(|&node| !cluster.is_pending(node)));
}

fn elect_leader(cluster: &mut TestCluster, node: usize) {
    cluster.candidate = Some(node);
    cluster.run_until("the node leads", |cluster| cluster.get_members(node)[0].is_leader());
}

/// Returns a restored lane whose node 1 has missed the last commits. Nodes 0 and 2 have them, and only node
/// 2 knows that.
fn restore_with_lagging_member() -> TestCluster {
    let mut cluster = TestCluster::new(0, ONE_LANE);
    elect_leader(&mut cluster, 2);
    cluster.assert_lanes_commit();
    for node in [1, 0] {
        cluster.kill_nodes(&[node]);
        cluster.run_ticks(10);
    }
    let backup = cluster.take_backup();
    cluster.restore_backup(backup, 0);
    cluster
}

#[test]
fn backup_from_an_election_survives_the_loss_of_the_elected_member() {
    let mut cluster = TestCluster::new(0, TOPOLOGIES[1]);
    elect_leader(&mut cluster, 1);
    cluster.assert_lanes_commit();
    // Only the first lane has the election, so node 1 does not look like a later directory.
    cluster.kill_nodes(&[0]);
    cluster.resign_first_lane(1);
    elect_leader(&mut cluster, 1);
    let backup = cluster.take_backup();
    cluster.restore_backup(backup, 1);
    cluster.candidate = Some(usize::MAX);
    cluster.start_nodes(&[0, 1, 2]);
    run_until_passed(&mut cluster, &[0, 1, 2]);
    cluster.run_ticks(20);
    cluster.kill_nodes(&[1]);
    cluster.candidate = None;
    cluster.assert_lanes_commit();
    cluster.start_nodes(&[1]);
    cluster.assert_lanes_commit();
}

#[test]
fn late_member_passes_after_the_first_leader_is_lost_before_its_first_commit() {
    for leader_tick_count in 0..30 {
        let mut cluster = restore_with_lagging_member();
        cluster.start_nodes(&[0, 1]);
        elect_leader(&mut cluster, 0);
        cluster.run_ticks(leader_tick_count);
        cluster.kill_nodes(&[0, 1]);
        cluster.candidate = None;
        cluster.start_nodes(&[1, 2]);
        cluster.assert_lanes_commit();
    }
}

#[test]
fn late_elected_member_passes_after_the_loss_of_its_voter() {
    let mut cluster = start_lane();
    cluster.kill_nodes(&[0]);
    elect_leader(&mut cluster, 2);
    let backup = cluster.take_backup();
    cluster.restore_backup(backup, 0);
    cluster.candidate = None;
    cluster.start_nodes(&[0, 1]);
    cluster.assert_lanes_commit();
    cluster.run_ticks(300);
    cluster.kill_nodes(&[1]);
    cluster.start_nodes(&[2]);
    cluster.assert_lanes_commit();
}

#[test]
fn late_elected_member_passes_with_a_follower_that_has_not_voted() {
    let mut cluster = TestCluster::new(0, TOPOLOGIES[4]);
    elect_leader(&mut cluster, 0);
    cluster.assert_lanes_commit();
    cluster.kill_nodes(&[0, 1]);
    let mut nodes = [2, 3, 4];
    nodes.sort_by_key(|&node| cluster.get_members(node)[0].get_log().get_last().to_log_end());
    let [first_voter, second_voter, elected_node] = nodes;
    elect_leader(&mut cluster, elected_node);
    let backup = cluster.take_backup();
    cluster.restore_backup(backup, elected_node);
    cluster.candidate = None;
    for nodes in [&[0, first_voter, second_voter][..], &[1]] {
        cluster.start_nodes(nodes);
        cluster.assert_lanes_commit();
        cluster.run_ticks(100);
    }
    cluster.kill_nodes(&[first_voter, second_voter]);
    cluster.run_ticks(200);
    cluster.start_nodes(&[elected_node]);
    cluster.assert_lanes_commit();
}

#[test]
fn member_that_missed_the_last_election_passes_without_the_third() {
    restore_without_third_member(1);
}

/// Node 0 misses the last election before the backup, and node 2 stays absent.
fn restore_without_third_member(first_node: usize) {
    let mut cluster = start_lane();
    cluster.kill_nodes(&[0]);
    elect_leader(&mut cluster, 1);
    cluster.assert_lanes_commit();
    let backup = cluster.take_backup();
    cluster.restore_backup(backup, first_node);
    cluster.start_nodes(&[0, 1]);
    cluster.assert_lanes_commit();
}

/// Returns a backup in which node 0 has closed more rounds than node 2, whose directory is later.
fn take_backup_with_later_directory(cluster: &mut TestCluster) -> Vec<Directory> {
    cluster.kill_nodes(&[1, 2]);
    cluster.run_ticks(100);
    let mut backup = cluster.take_backup();
    cluster.start_nodes(&[1, 2]);
    elect_leader(cluster, 2);
    cluster.assert_lanes_commit();
    cluster.candidate = None;
    backup[2] = cluster.take_backup().remove(2);
    backup
}

#[test]
fn backup_that_has_closed_the_round_of_a_later_epoch_does_not_continue_it() {
    let mut cluster = start_lane();
    let backup = take_backup_with_later_directory(&mut cluster);
    cluster.restore_backup(backup, 2);
    cluster.start_nodes(&[0, 1]);
    cluster.run_ticks(300);
    assert!(cluster.is_pending(0) && cluster.is_pending(1));
    cluster.start_nodes(&[2]);
    cluster.assert_lanes_commit();
}

#[test]
fn later_directory_is_refused_whenever_it_starts() {
    for first_nodes in [[0, 1], [0, 2], [1, 2]] {
        let mut cluster = start_lane();
        let backup = take_backup_with_later_directory(&mut cluster);
        cluster.restore_backup(backup, 0);
        cluster.start_nodes(&first_nodes);
        cluster.run_ticks(200);
        cluster.start_nodes(&[3 - first_nodes.iter().sum::<usize>()]);
        cluster.run_ticks(300);
        assert!(cluster.is_pending(2), "first_nodes={first_nodes:?}");
        cluster.kill_nodes(&[2]);
        cluster.assert_lanes_commit();
    }
}

/// Returns two restored lanes, whose epoch node 2 has started. After the backup, both lanes have replaced
/// the uncommitted entries of their first members.
fn restore_with_replaced_entries() -> TestCluster {
    let mut cluster = TestCluster::new(0, &[&[0, 1, 2], &[3, 4, 5]]);
    [0, 3].into_iter().for_each(|node| elect_leader(&mut cluster, node));
    cluster.assert_lanes_commit();
    cluster.kill_nodes(&[1, 2, 4, 5]);
    cluster.run_ticks(200);
    let mut backup = cluster.take_backup();
    cluster.candidate = None;
    cluster.start_nodes(&[1, 2, 4, 5]);
    cluster.assert_lanes_commit();
    backup[2] = cluster.take_backup().remove(2);
    cluster.restore_backup(backup, 2);
    cluster
}

#[test]
fn later_epoch_is_refused_if_another_lane_has_replaced_entries() {
    for empty_node in [None, Some(1), Some(5)] {
        let mut cluster = restore_with_replaced_entries();
        empty_node.into_iter().for_each(|node| cluster.wipe_node(node));
        for node in cluster.list_nodes().into_iter().rev() {
            cluster.start_nodes(&[node]);
            cluster.run_ticks(100);
        }
        assert!([0, 2, 3, 4].iter().all(|&node| cluster.is_pending(node)), "{empty_node:?}");
    }
}

/// Returns two lanes and their directories, of which `later_nodes` are from after the backup. In the backup,
/// node 0 has closed their rounds with entries that its lane then replaced.
fn take_backup_with_later_nodes(seed: u64, later_nodes: &[usize]) -> (TestCluster, Vec<Directory>) {
    let mut cluster = TestCluster::new(seed, TOPOLOGIES[2]);
    [0, 3].into_iter().for_each(|node| elect_leader(&mut cluster, node));
    cluster.assert_lanes_commit();
    cluster.kill_nodes(&[1, 2, 3, 4, 5]);
    cluster.run_ticks(300);
    let mut backup = cluster.take_backup();
    cluster.candidate = None;
    cluster.start_nodes(&[1, 2, 3, 4, 5]);
    cluster.assert_lanes_commit();
    cluster.run_ticks(40);
    let later_backup = cluster.take_backup();
    later_nodes.iter().for_each(|&node| backup[node] = later_backup[node].clone());
    (cluster, backup)
}

fn restore_with_later_nodes(seed: u64, later_nodes: &[usize], first_node: usize) -> TestCluster {
    let (mut cluster, backup) = take_backup_with_later_nodes(seed, later_nodes);
    cluster.restore_backup(backup, first_node);
    cluster
}

fn assert_no_position_is_reassigned(later_nodes: &[usize]) {
    for seed in 0..20 {
        let mut cluster = restore_with_later_nodes(seed, later_nodes, [0, 3][seed as usize % 2]);
        apply_in_turn(&mut cluster, TestCluster::start_nodes);
        cluster.run_ticks(200);
    }
}

#[test]
fn later_majority_of_a_lane_causes_no_wrong_position() {
    assert_no_position_is_reassigned(&[3, 4]);
    assert_no_position_is_reassigned(&[3, 4, 5]);
}

#[test]
fn later_directory_in_each_lane_causes_no_wrong_position() {
    assert_no_position_is_reassigned(&[2, 3]);
    assert_no_position_is_reassigned(&[2, 3, 4]);
}

#[test]
fn later_epoch_is_refused_beside_an_empty_member_of_each_lane() {
    let mut cluster = restore_with_replaced_entries();
    [1, 5].into_iter().for_each(|node| cluster.wipe_node(node));
    cluster.start_nodes(&cluster.list_nodes());
    cluster.run_ticks(300);
}

#[test]
fn epoch_of_a_member_that_missed_the_last_election_starts_without_the_third() {
    restore_without_third_member(0);
}

#[test]
fn later_majority_is_refused_beside_an_empty_member_of_another_lane() {
    let mut cluster = restore_with_later_nodes(0, &[3, 4], 3);
    cluster.wipe_node(1);
    cluster.start_nodes(&cluster.list_nodes());
    cluster.run_ticks(300);
}

#[test]
fn directories_from_three_backups_cause_no_wrong_position() {
    let (mut cluster, mut backup) = take_backup_with_later_nodes(0, &[3, 4]);
    cluster.start_nodes(&[1, 2, 3, 4, 5]);
    cluster.assert_lanes_commit();
    // The complete round of node 2 must exceed the last round that node 0 has closed.
    cluster.run_ticks(400);
    backup[2] = cluster.take_backup().remove(2);
    cluster.restore_backup(backup, 3);
    cluster.start_nodes(&cluster.list_nodes());
    cluster.run_ticks(300);
}

/// Returns two lanes, of which the first has lost node 2 and then node 1.
fn stop_first_lane_in_turn(seed: u64) -> TestCluster {
    let mut cluster = TestCluster::new(seed, TOPOLOGIES[2]);
    [0, 3].into_iter().for_each(|node| elect_leader(&mut cluster, node));
    cluster.assert_lanes_commit();
    for node in [2, 1] {
        cluster.kill_nodes(&[node]);
        cluster.run_ticks(100);
    }
    cluster
}

/// Starts two restored lanes without node 0, which alone may have recorded the last commit with node 1.
fn restore_without_commit_record(seed: u64) -> TestCluster {
    let mut cluster = stop_first_lane_in_turn(seed);
    let backup = cluster.take_backup();
    cluster.restore_backup(backup, 3);
    cluster.candidate = None;
    cluster.start_nodes(&[1, 2, 3, 4, 5]);
    cluster
}

#[test]
fn valid_backup_starts_without_the_only_record_of_a_commit() {
    (0..10).for_each(|seed| restore_without_commit_record(seed).assert_lanes_commit());
}

#[test]
fn valid_backup_starts_once_the_only_record_of_a_commit_is_known_to_be_lost() {
    for seed in 0..10 {
        let mut cluster = restore_without_commit_record(seed);
        cluster.run_ticks(300);
        cluster.wipe_node(0);
        cluster.start_nodes(&[0]);
        cluster.assert_lanes_commit();
    }
}

/// An open bug: see `journal/bug-restore-waits-for-absent-region.md`.
#[test]
#[should_panic(expected = "timeout until all running members commit")]
fn backup_without_start_rounds_starts_without_the_only_record_of_a_commit() {
    for seed in 0..10 {
        let mut cluster = restore_without_commit_record(seed);
        cluster.remove_start_rounds();
        cluster.assert_lanes_commit();
    }
}

#[test]
fn backup_without_start_rounds_starts_beside_an_empty_member() {
    for seed in 0..10 {
        let mut cluster = restore_without_commit_record(seed);
        cluster.remove_start_rounds();
        cluster.run_ticks(300);
        cluster.wipe_node(0);
        cluster.start_nodes(&[0]);
        cluster.assert_lanes_commit();
    }
}

/// An open bug: see `journal/bug-restore-waits-for-absent-region.md`.
#[test]
#[should_panic(expected = "states was reassigned")]
fn later_majority_without_start_rounds_is_refused_beside_an_empty_member() {
    let mut cluster = restore_with_later_nodes(0, &[3, 4], 3);
    cluster.wipe_node(1);
    cluster.start_nodes(&cluster.list_nodes());
    cluster.remove_start_rounds();
    cluster.run_ticks(300);
}

/// An open bug: see `journal/bug-restore-waits-for-absent-region.md`.
#[test]
#[should_panic(expected = "timeout until all running members commit")]
fn backup_from_just_after_a_start_passes_beside_a_lagging_and_an_empty_member() {
    for seed in 0..10 {
        let mut cluster = stop_first_lane_in_turn(seed);
        cluster.kill_nodes(&[3, 4, 5]);
        cluster.start_nodes(&[3, 4, 5]);
        cluster.run_ticks(100);
        let backup = cluster.take_backup();
        cluster.restore_backup(backup, 3);
        cluster.candidate = None;
        cluster.wipe_node(0);
        cluster.start_nodes(&cluster.list_nodes());
        cluster.assert_lanes_commit();
    }
}

/// Only the report of node 2 tells node 0 which restored log the lane has committed.
#[test]
fn member_stores_the_committed_log_of_the_last_report() {
    for delay_tick_count in 0..10 {
        let mut cluster = TestCluster::new(0, ONE_LANE);
        elect_leader(&mut cluster, 1);
        cluster.assert_lanes_commit();
        cluster.kill_nodes(&[0]);
        cluster.resign_first_lane(1);
        elect_leader(&mut cluster, 2);
        cluster.assert_lanes_commit();
        let end = cluster.get_members(2)[0].get_log().get_last().to_log_end();
        let backup = cluster.take_backup();
        cluster.restore_backup(backup, 2);
        cluster.start_nodes(&[0]);
        cluster.run_ticks(delay_tick_count);
        cluster.start_nodes(&[2]);
        cluster.assert_lanes_commit();
        cluster.run_ticks(30);
        assert_eq!(cluster.find_committed_end(0), Some(end), "delay_tick_count={delay_tick_count}");
    }
}

/// Applies `action` to all nodes in a random order, with random delays.
fn apply_in_turn(cluster: &mut TestCluster, action: impl Fn(&mut TestCluster, &[usize])) {
    let mut nodes = cluster.list_nodes();
    nodes.shuffle(&mut cluster.rng);
    for node in nodes {
        action(cluster, &[node]);
        run_random_ticks(cluster);
    }
}

fn start_random_nodes(cluster: &mut TestCluster) {
    apply_in_turn(cluster, |cluster, nodes| {
        if cluster.rng.random_bool(0.8) {
            cluster.start_nodes(nodes);
        }
    });
}

fn run_random_ticks(cluster: &mut TestCluster) {
    let tick_count = cluster.rng.random_range(0..80u32).saturating_sub(20);
    cluster.run_ticks(tick_count);
}

fn select_topology(seed: u64) -> &'static [&'static [u16]] {
    TOPOLOGIES[seed as usize % TOPOLOGIES.len()]
}

fn take_random_backup(seed: u64) -> (TestCluster, Vec<Directory>) {
    let mut cluster = TestCluster::new(seed, select_topology(seed));
    cluster.assert_lanes_commit();
    apply_in_turn(&mut cluster, TestCluster::kill_nodes);
    let backup = cluster.take_backup();
    (cluster, backup)
}

#[test]
fn valid_backup_survives_the_loss_of_any_node_at_any_time() {
    run_seeds(|seed| {
        let (mut cluster, backup) = take_random_backup(seed);
        let mut nodes = cluster.list_nodes();
        let first_node = nodes.iter().max_by_key(|&&node| cluster.plan_epoch(&backup, node));
        cluster.restore_backup(backup, *first_node.unwrap());
        nodes.shuffle(&mut cluster.rng);
        let lost_index = cluster.rng.random_range(0..nodes.len());
        let loss_step = cluster.rng.random_range(lost_index..nodes.len());
        for step in 0..nodes.len() {
            cluster.start_nodes(&[nodes[step]]);
            run_random_ticks(&mut cluster);
            if step == loss_step {
                cluster.kill_nodes(&[nodes[lost_index]]);
            }
        }
        // A node that hosts only some lanes may wait for an answer of the lost one.
        if select_topology(seed)[0].len() == nodes.len() {
            cluster.assert_lanes_commit();
        }
        if cluster.rng.random() {
            cluster.wipe_node(nodes[lost_index]);
        }
        cluster.start_nodes(&[nodes[lost_index]]);
        cluster.assert_lanes_commit();
    });
}

#[test]
fn valid_backup_starts_without_any_one_node() {
    run_seeds(|seed| {
        let (mut cluster, backup) = take_random_backup(seed);
        let [first_node, absent_node] = [(); 2].map(|()| cluster.rng.random_range(0..backup.len()));
        cluster.restore_backup(backup, first_node);
        apply_in_turn(&mut cluster, |cluster, nodes| {
            if nodes != [absent_node] {
                cluster.start_nodes(nodes);
            }
        });
        cluster.assert_lanes_commit();
    });
}

/// [`TestCluster::run_ticks`] compares the order with what the epoch and each admitted directory state.
#[test]
fn later_directory_causes_no_wrong_position() {
    run_seeds(|seed| {
        let (mut cluster, mut backup) = take_random_backup(seed);
        start_random_nodes(&mut cluster);
        let [later_node, other_node] = [(); 2].map(|()| cluster.rng.random_range(0..backup.len()));
        backup[later_node] = cluster.take_backup().remove(later_node);
        let first_node = if cluster.rng.random() { later_node } else { other_node };
        cluster.restore_backup(backup, first_node);
        apply_in_turn(&mut cluster, TestCluster::start_nodes);
        cluster.run_ticks(200);
    });
}

#[test]
fn several_later_directories_cause_no_wrong_position() {
    run_seeds(|seed| {
        let (mut cluster, mut backup) = take_random_backup(seed);
        start_random_nodes(&mut cluster);
        for (node, directory) in cluster.take_backup().into_iter().enumerate() {
            if cluster.rng.random() {
                backup[node] = directory;
            }
        }
        let first_node = cluster.rng.random_range(0..backup.len());
        cluster.restore_backup(backup, first_node);
        apply_in_turn(&mut cluster, TestCluster::start_nodes);
        cluster.run_ticks(200);
    });
}

/// Restores each node from a random one of `backup_count` backups, or starts it empty.
fn restore_mixed_backups(seed: u64, backup_count: usize, empty_probability: f64) {
    let (mut cluster, mut backup) = take_random_backup(seed);
    for _ in 1..backup_count {
        start_random_nodes(&mut cluster);
        apply_in_turn(&mut cluster, TestCluster::kill_nodes);
        for (node, directory) in cluster.take_backup().into_iter().enumerate() {
            if cluster.rng.random_bool(0.4) {
                backup[node] = directory;
            }
        }
    }
    let first_node = cluster.rng.random_range(0..backup.len());
    cluster.restore_backup(backup, first_node);
    for node in cluster.list_nodes() {
        if cluster.rng.random_bool(empty_probability) {
            cluster.wipe_node(node);
        }
    }
    apply_in_turn(&mut cluster, TestCluster::start_nodes);
    cluster.run_ticks(200);
}

#[test]
fn mixed_backups_and_empty_nodes_cause_no_wrong_position() {
    run_seeds(|seed| restore_mixed_backups(seed, 2, 0.2));
    run_seeds(|seed| restore_mixed_backups(seed, 3, 0.0));
}

/// An open bug: see `journal/bug-restore-waits-for-absent-region.md`.
#[test]
#[should_panic(expected = "states was reassigned")]
fn deposed_leader_is_not_continued_beside_an_earlier_and_an_empty_member() {
    let mut cluster = TestCluster::new(0, TOPOLOGIES[2]);
    cluster.assert_lanes_commit();
    let mut earlier_backup = cluster.take_backup();
    cluster.start_nodes(&cluster.list_nodes());
    cluster.assert_lanes_commit();
    let leader = (0..3).find(|&node| cluster.get_members(node)[0].is_leader()).unwrap();
    let [earlier_node, empty_node] = [1, 2].map(|offset| (leader + offset) % 3);
    cluster.kill_nodes(&[earlier_node, empty_node]);
    cluster.run_ticks(300);
    cluster.kill_nodes(&[leader]);
    cluster.start_nodes(&[earlier_node, empty_node]);
    cluster.run_ticks(150);
    let mut backup = cluster.take_backup();
    backup[earlier_node] = earlier_backup.remove(earlier_node);
    cluster.restore_backup(backup, 3);
    cluster.wipe_node(empty_node);
    cluster.start_nodes(&cluster.list_nodes());
    cluster.run_ticks(300);
}
