//! The tails of a shard's replica: its window, its rate of frames, and when it gives them up.

use lanecast_protocol::*;

use crate::cluster::{Cluster, Counter, FIRST_REPLICA_ID, ROUND_MS};
use crate::sessions::assert_complete_tail;
use crate::shared_history::{find_end, wait_until_current};
use crate::stalled_tails::report_position;

const ALL_LANES: TailShard = TailShard { index: 0, count: 1 };

fn start_shard_replica(shard: TailShard) -> Cluster {
    assign_shard(Cluster::new(4, 0), shard)
}

fn assign_shard(mut cluster: Cluster, shard: TailShard) -> Cluster {
    cluster.update_config(|config| {
        let node = &mut config.nodes[usize::from(FIRST_REPLICA_ID)];
        (node.apply_only, node.tail_shard) = (true, Some(shard));
    });
    cluster.restart_replica();
    cluster
}

fn start_shard_tail(cluster: &mut Cluster, id: u32, shard: TailShard, from: Position) -> SessionId {
    let session = cluster.open_session(id.into(), ClientId(id));
    cluster.send_request(session, Request::build_tail(from, Epoch(0), Some(shard)));
    session
}

fn has_ended(cluster: &Cluster, session: SessionId) -> bool {
    let Some(Response::Error { message, .. }) = cluster.responses[&session].last() else {
        return false;
    };
    assert!(message.contains("the replica lags"), "{message}");
    true
}

fn pause_sources(cluster: &mut Cluster, is_paused: bool) {
    cluster.sources.iter_mut().for_each(|source| source.is_paused = is_paused);
}

#[test]
fn subscribers_that_are_30_s_behind_resume_from_memory() {
    let mut cluster = start_shard_replica(ALL_LANES);
    cluster.payload_bytes = 8000;
    start_shard_tail(&mut cluster, 9, ALL_LANES, Position(0));
    // 30 s of the cluster's 8 ms rounds, and 180 MB.
    cluster.run_rounds(3750);
    let sessions = [1, 2, 3].map(|id| start_shard_tail(&mut cluster, id, ALL_LANES, Position(0)));
    wait_until_current(&mut cluster, &sessions);
    assert_eq!(cluster.replica.build_status().tails.started_scan_count, 0);
    for session in sessions {
        assert_complete_tail(&mut cluster, session, ClientId(session.0 as u32), 0);
    }
}

#[test]
fn small_frames_count_once_per_shard() {
    let shard = TailShard { index: 1, count: 4 };
    let mut cluster = start_shard_replica(shard);
    for id in 1..=150 {
        start_shard_tail(&mut cluster, id, shard, Position(0));
    }
    cluster.run_rounds(10);
    cluster.responses.clear();
    cluster.run_rounds(1000 / ROUND_MS);
    let frame_count: usize = cluster.responses.values().map(Vec::len).sum();
    assert!((1800..=2100).contains(&frame_count), "frame_count={frame_count}");
}

#[test]
fn lagging_replica_ends_its_tails_and_first_those_that_are_ahead() {
    let mut cluster = start_shard_replica(ALL_LANES);
    let old_tail = start_shard_tail(&mut cluster, 1, ALL_LANES, Position(0));
    cluster.run_rounds(4000 / ROUND_MS);
    pause_sources(&mut cluster, true);
    cluster.run_rounds(900 / ROUND_MS);
    assert!(!has_ended(&cluster, old_tail));
    cluster.run_rounds(200 / ROUND_MS);
    assert!(has_ended(&cluster, old_tail));

    let (applied, head) = (cluster.get_applied(), cluster.get_head());
    let level_tail = start_shard_tail(&mut cluster, 2, ALL_LANES, applied);
    let advanced_tail = start_shard_tail(&mut cluster, 3, ALL_LANES, head);
    cluster.run_rounds(300 / ROUND_MS);
    assert!(has_ended(&cluster, advanced_tail) && !has_ended(&cluster, level_tail));
}

#[test]
fn rounds_that_complete_together_after_a_stall_end_no_tail() {
    let mut cluster = start_shard_replica(ALL_LANES);
    let session = start_shard_tail(&mut cluster, 1, ALL_LANES, Position(0));
    cluster.run_rounds(5000 / ROUND_MS);
    cluster.advance_time(1500);
    (0..190).for_each(|_| cluster.complete_round());
    cluster.run_rounds(1000 / ROUND_MS);
    assert!(!has_ended(&cluster, session));
    wait_until_current(&mut cluster, &[session]);
    assert_eq!(find_end(&cluster, session), cluster.get_head());
}

/// The replica makes a pass every 100 ms, and each tail has more to read than fits in one.
#[test]
fn tails_that_wait_for_their_turn_do_not_end() {
    let mut cluster = start_shard_replica(ALL_LANES);
    cluster.payload_bytes = 8000;
    cluster.run_rounds(500);
    cluster.is_idle = true;
    let sessions = Vec::from_iter((0..400).map(|index| {
        start_shard_tail(&mut cluster, ClientId::FIRST_AUDITOR.0 + index, ALL_LANES, Position(0))
    }));
    for _ in 0..25 {
        cluster.is_replica_paused = true;
        cluster.advance_time(99);
        cluster.is_replica_paused = false;
        cluster.advance_time(1);
    }
    assert!(sessions.iter().all(|&session| !has_ended(&cluster, session)));
}

/// Its peers confirm its results, and are then silent.
#[test]
fn stalled_replica_does_not_present_the_order_as_idle() {
    let mut cluster =
        assign_shard(Cluster::with_peers(4, 0, 3, Counter::new("counter")), ALL_LANES);
    cluster.run_rounds(10);
    cluster.wait_until_applied(1000);
    report_position(&mut cluster, NodeId(FIRST_REPLICA_ID + 1), 0);
    for (id, stall_ms, is_stalled) in [(1, 0, false), (2, 2000, true)] {
        cluster.advance_time(stall_ms);
        let head = cluster.get_head();
        let session = start_shard_tail(&mut cluster, id, ALL_LANES, head);
        cluster.advance_time(500);
        let frame = cluster.take_responses(session).pop().unwrap();
        let is_waiting = matches!(frame, Response::TailWaiting { has_progress: false });
        assert_eq!(is_waiting, is_stalled, "{frame:?}");
    }
}

#[test]
fn full_replica_limits_the_tails_of_each_shard_that_it_stands_in_for() {
    let mut cluster = Cluster::with_peers(4, 0, 3, Counter::new("counter"));
    let shards = Vec::from_iter(TailShard::iter_all(2));
    cluster.update_config(|config| {
        for (node, &shard) in
            config.nodes[usize::from(FIRST_REPLICA_ID) + 1..].iter_mut().zip(&shards)
        {
            (node.apply_only, node.tail_shard) = (true, Some(shard));
        }
    });
    cluster.restart_replica();
    for index in 0..18 {
        let session = cluster.open_session(index, ClientId(1));
        let shard = shards[index as usize % 2];
        cluster.send_request(session, Request::build_tail(Position(0), Epoch(0), Some(shard)));
        assert_eq!(
            cluster.take_responses(session).len(),
            usize::from(index >= 16),
            "index={index}"
        );
    }
}
