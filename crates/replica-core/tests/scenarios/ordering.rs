//! What is applied: commit rule, unreliable networks, credit and the hash chain.

use lanecast_protocol::*;

use crate::cluster::{Cluster, MIDDLE, NEAR};

#[test]
fn uncommitted_entries_are_not_applied_and_are_replaced_in_the_same_range() {
    let mut cluster = Cluster::new(1, 0);
    cluster.run_rounds(10);
    cluster.write_stale_tail(5);
    cluster.advance_time(3000);
    assert_eq!(cluster.get_applied(), cluster.get_head());

    cluster.run_rounds(10);
    cluster.wait_until_applied(5);
    assert_eq!(cluster.sources[NEAR].range_count, 1);
}

#[test]
fn diverged_tail_that_holds_all_credit_is_discarded() {
    let mut cluster = Cluster::new(128, 0);
    cluster.run_rounds(4);
    cluster.payload_bytes = 32_000;
    cluster.write_stale_tail(40);
    cluster.payload_bytes = 8;
    cluster.advance_time(50);

    cluster.run_rounds(10);
    cluster.wait_until_applied(100);
}

#[test]
fn frontier_that_precedes_its_entry_commits_it() {
    let mut cluster = Cluster::new(1, 0);
    cluster.run_rounds(4);
    cluster.sources[NEAR].lag_entry_count = usize::MAX;
    cluster.run_rounds(2);
    assert!(cluster.get_applied() < cluster.get_head());

    // The source gets the entries but does not learn that they are committed.
    for entry in &cluster.logs[0][4..] {
        cluster.sources[NEAR].write_entry(entry.clone());
    }
    cluster.wait_until_applied(3);
}

#[test]
fn entry_with_altered_content_is_not_applied() {
    let mut cluster = Cluster::new(1, 0);
    cluster.run_rounds(5);
    cluster.sources[NEAR].lag_entry_count = usize::MAX;
    cluster.complete_round();
    let mut altered = cluster.logs[0][5].clone();
    altered.batch = cluster.build_entry(LaneId(0), 9, None, 3).batch;
    cluster.sources[NEAR].write_entry(altered);

    cluster.wait_until_applied(100);
    // The damaged copy is not requested again, and the lane returns once it is past that entry.
    assert_eq!((cluster.sources[NEAR].range_count, cluster.sources[MIDDLE].range_count), (2, 1));
}

#[test]
fn lane_without_a_committed_entry_blocks_its_round_for_ever() {
    let mut cluster = Cluster::new(2, 0);
    cluster.run_rounds(3);
    (0..20).for_each(|_| cluster.commit_entry(LaneId(1)));
    cluster.advance_time(60_000);
    assert_eq!(cluster.replica.build_status().applied.round, Round(3));
}

#[test]
fn unreliable_networks_and_a_replay_give_the_same_chain() {
    let run_cluster = |seed: u64| {
        let mut cluster = Cluster::new(5, seed);
        cluster.loss_ratio = (seed % 4) as f64 * 0.05;
        cluster.jitter_ms = seed % 5 * 4;
        for index in 0..6 {
            cluster.run_rounds(50);
            cluster.sources[index % 3].clear_cursors();
        }
        cluster.wait_until_applied(30_000);
        cluster
    };
    let build_status = |cluster: &Cluster| ReplicaStatus {
        feeds: Box::default(),
        tails: Box::default(),
        ..cluster.replica.build_status()
    };
    let mut reference = run_cluster(0);
    let expected = build_status(&reference);
    for seed in 1..60 {
        assert_eq!(build_status(&run_cluster(seed)), expected, "seed={seed}");
    }
    reference.restart_replica();
    reference.wait_until_applied(100);
    assert_eq!(build_status(&reference), expected);
}

#[test]
fn chain_hash_depends_on_payloads() {
    let compute_chain_hash = |payload_bytes| {
        let mut cluster = Cluster::new(2, 0);
        cluster.payload_bytes = payload_bytes;
        cluster.run_rounds(5);
        cluster.replica.build_status().chain_hash
    };
    assert_ne!(compute_chain_hash(8), compute_chain_hash(9));
}

#[test]
fn credit_bounds_a_lane_that_is_ahead_and_is_returned_when_the_merge_resumes() {
    let mut cluster = Cluster::new(128, 0);
    cluster.payload_bytes = 32_000;
    (0..200).for_each(|_| cluster.commit_entry(LaneId(7)));
    cluster.payload_bytes = 8;
    cluster.advance_time(1000);
    let credit_bytes = 2 << 20;
    assert!((credit_bytes..credit_bytes + 100_000).contains(&cluster.sources[NEAR].sent_bytes));

    // Less than one renewal interval, so freed credit must have been announced early.
    (0..200).for_each(|_| cluster.complete_round());
    cluster.wait_until_applied(60);
    assert_eq!(cluster.sources[NEAR].range_count, 128);
}

#[test]
fn requested_bytes_fit_the_send_queue_of_one_source() {
    let mut cluster = Cluster::new(64, 0);
    cluster.payload_bytes = 32_000;
    (0..100).for_each(|_| cluster.commit_entry(LaneId(0)));
    cluster.advance_time(1);
    cluster.is_replica_paused = true;
    cluster.advance_time(50);
    let lane_share_bytes = (64 << 20) / 64;
    let sent_bytes = cluster.sources[NEAR].sent_bytes;
    assert!((lane_share_bytes..lane_share_bytes + 100_000).contains(&sent_bytes));
}

#[test]
fn summaries_that_keep_another_position_halt_the_replica() {
    let mut cluster = Cluster::new(2, 0);
    cluster.run_rounds(3);
    cluster.host.expected_order.push((ClientId(1), Vec::new()));
    cluster.advance_time(3300);
    let reason = cluster.replica.build_status().halt_reason;
    assert_eq!(reason.as_deref(), Some("its merge disagrees with the summaries"));
}

/// Delivers a summary that has another position, and another entry, at the end of an idle order.
fn deliver_false_summary(cluster: &mut Cluster) {
    cluster.run_rounds(3);
    cluster.advance_time(200);
    let last = cluster.logs[0].last().unwrap();
    let summary = Summary {
        is_delayed: false,
        checksums: Default::default(),
        after_round: last.round,
        end: OrderPoint { round: last.round, position: Position(cluster.get_head().0 - 1) },
        low_watermark: OrderPoint::default(),
        slots: Vec::new(),
        frontiers: vec![EntryId { index: last.index, ..last.get_previous_id() }],
    };
    let source = Endpoint { node: NodeId(2), role: Role::Aggregator };
    cluster.deliver_input(Input::Message { source, message: ReplicaMessage::Summary(summary) });
}

#[test]
fn one_false_summary_does_not_stop_the_replica() {
    let mut cluster = Cluster::new(1, 0);
    deliver_false_summary(&mut cluster);
    cluster.run_rounds(10);
    cluster.advance_time(4000);
    assert_eq!(cluster.replica.build_status().halt_reason, None);
    assert_eq!(cluster.get_applied(), cluster.get_head());
}

#[test]
fn conflicting_entry_halts_a_replica_that_cannot_continue_its_lane() {
    let mut cluster = Cluster::new(1, 0);
    deliver_false_summary(&mut cluster);
    cluster.advance_time(3300);
    let reason = cluster.replica.build_status().halt_reason.unwrap();
    assert!(reason.starts_with("a peer has committed another entry"), "{reason}");
}
