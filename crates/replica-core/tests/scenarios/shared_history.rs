//! Many tails at once: what they cost the lanes, and that none of them delays another.

use lanecast_protocol::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::cluster::{Cluster, NEAR, ROUND_MS};
use crate::sessions::{HISTORY_ROUND_COUNT, assert_complete_tail, start_tail};

const LANE_COUNT: usize = 3;

/// Returns a cluster whose history has 4.5 payloads per round.
fn build_history(payload_kb: usize, round_count: u64) -> Cluster {
    let mut cluster = Cluster::new(LANE_COUNT, 0);
    cluster.payload_bytes = payload_kb * 1000;
    cluster.run_rounds(round_count);
    cluster
}

fn count_stream_bytes(cluster: &Cluster) -> usize {
    cluster.logs.iter().flatten().map(Entry::estimate_bytes).sum()
}

/// Returns what the sources have sent besides the applied stream.
pub fn count_history_bytes(cluster: &Cluster) -> usize {
    let sent_bytes: usize = cluster.sources.iter().map(|source| source.sent_bytes).sum();
    sent_bytes.saturating_sub(count_stream_bytes(cluster))
}

pub fn find_end(cluster: &Cluster, session: SessionId) -> Position {
    let mut frames = cluster.responses.get(&session).into_iter().flatten().rev();
    let end = frames.find_map(|frame| match frame {
        Response::Transactions { end, .. } => Some(*end),
        _ => None,
    });
    end.unwrap_or_default()
}

/// Runs idle rounds until all `sessions` are at the head, and returns the duration in ms.
#[track_caller]
pub fn wait_until_current(cluster: &mut Cluster, sessions: &[SessionId]) -> u64 {
    let start_ms = cluster.now_ms;
    cluster.is_idle = true;
    while sessions.iter().any(|&session| find_end(cluster, session) < cluster.get_head()) {
        assert!(cluster.now_ms < start_ms + 9000, "a tail has not reached the head");
        cluster.run_rounds(1);
    }
    cluster.now_ms - start_ms
}

/// Runs one round, and blocks each of `sessions` once it has received a row.
fn run_round_without_reading(cluster: &mut Cluster, sessions: &[SessionId]) {
    cluster.complete_round();
    for _ in 0..ROUND_MS {
        cluster.advance_time(1);
        for session in sessions {
            let frames = cluster.responses.get(session).into_iter().flatten();
            let sizes = frames.map(|frame| match frame {
                Response::Transactions { batch, .. } => batch.as_bytes().len(),
                _ => 0,
            });
            cluster.host.queued_bytes.insert(*session, sizes.sum());
        }
    }
}

#[test]
fn banks_that_read_from_any_positions_share_a_few_reads_of_history() {
    for position_step in [0, 7] {
        let mut cluster = build_history(10, HISTORY_ROUND_COUNT);
        let mut sessions = Vec::new();
        for id in 1..=900 {
            // The positions are in no order, and the tails start over 150 ms.
            let from = id * 389 % 900 * position_step;
            sessions.push((start_tail(&mut cluster, id, ClientId(id as u32), from), from));
            cluster.run_rounds(u64::from(id % 30 == 0));
        }
        wait_until_current(&mut cluster, &Vec::from_iter(sessions.iter().map(|tail| tail.0)));
        let (history_bytes, stream_bytes) =
            (count_history_bytes(&cluster), count_stream_bytes(&cluster));
        assert!(history_bytes < 8 * stream_bytes, "{history_bytes} of {stream_bytes} bytes");
        for (session, from) in sessions {
            assert_complete_tail(&mut cluster, session, ClientId(session.0 as u32), from);
        }
    }
}

/// Runs 3 s at 72 MB/s with one live tail.
fn run_subscribed_load(is_tail_read: bool) -> Cluster {
    let mut cluster = Cluster::new(12, 0);
    cluster.payload_bytes = 20_000;
    cluster.unread_sessions.extend((!is_tail_read).then_some(SessionId(0)));
    start_tail(&mut cluster, 0, ClientId(9), 0);
    cluster.run_rounds(3000 / ROUND_MS);
    cluster
}

#[test]
fn unread_live_tail_keeps_no_batches_in_memory_and_is_closed() {
    let mut cluster = run_subscribed_load(false);
    let from = cluster.get_head().0;
    cluster.run_rounds(120);
    let session = start_tail(&mut cluster, 1, ClientId(1), from);
    wait_until_current(&mut cluster, &[session]);
    assert!(count_history_bytes(&cluster) > 4 << 20);
    cluster.run_rounds(7000 / ROUND_MS);
    assert_eq!(cluster.closed_sessions, [SessionId(0)]);
}

#[test]
fn subscribers_resume_from_memory_after_a_failover_at_a_high_rate() {
    let mut cluster = run_subscribed_load(true);
    let from = cluster.get_head().0;
    // 1.9 s of the cluster's 8 ms rounds, and 85 MB.
    cluster.run_rounds(237);
    let sessions =
        Vec::from_iter((1..=8).map(|id| start_tail(&mut cluster, id, ClientId(id as u32), from)));
    wait_until_current(&mut cluster, &sessions);
    assert_eq!(count_history_bytes(&cluster), 0);
    for session in sessions {
        assert_complete_tail(&mut cluster, session, ClientId(session.0 as u32), from);
    }

    // The window shrinks although no further batch is applied.
    cluster.run_rounds(250);
    let session = start_tail(&mut cluster, 9, ClientId(1), from);
    wait_until_current(&mut cluster, &[session]);
    assert!(count_history_bytes(&cluster) > 32 << 20);
}

#[test]
fn subscriber_that_stops_reading_continues_from_memory() {
    let mut cluster = run_subscribed_load(true);
    cluster.host.queued_bytes.insert(SessionId(0), 1);
    // 4 s of the cluster's 8 ms rounds, which is twice the window.
    cluster.run_rounds(500);
    cluster.host.queued_bytes.clear();
    wait_until_current(&mut cluster, &[SessionId(0)]);
    assert_eq!(cluster.replica.build_status().tails.started_scan_count, 0);
    assert_complete_tail(&mut cluster, SessionId(0), ClientId(9), 0);
}

#[test]
fn batches_for_a_stopped_subscriber_stay_within_the_limit() {
    let (mut cluster, bytes_max) = (run_subscribed_load(true), 100 << 20);
    cluster.replica.set_recent_bytes_max(bytes_max);
    cluster.host.queued_bytes.insert(SessionId(0), 1);
    cluster.run_rounds(500);
    let recent_bytes = cluster.replica.build_status().tails.recent_bytes as usize;
    assert!(recent_bytes.abs_diff(bytes_max) < 1 << 20, "recent_bytes={recent_bytes}");
    cluster.host.queued_bytes.clear();
    wait_until_current(&mut cluster, &[SessionId(0)]);
    assert_complete_tail(&mut cluster, SessionId(0), ClientId(9), 0);
}

/// History gets 0.7 times the live rate, so a scan reaches the recent batches only if their start stands still.
#[test]
fn tail_reaches_the_head_although_history_is_slower_than_the_order() {
    let mut cluster = build_history(30, 0);
    cluster.remove_remote_members();
    cluster.run_rounds(500);
    cluster.sources[NEAR].history_turn = Some((0, LaneId(0)));
    let session = start_tail(&mut cluster, 1, ClientId(9), 0);
    let deadline_ms = cluster.now_ms + 5000;
    while find_end(&cluster, session).0 + 500 < cluster.get_head().0 {
        assert!(cluster.now_ms < deadline_ms, "{:?}", cluster.replica.build_status().tails);
        cluster.complete_round();
        cluster.advance_time(2);
    }
    assert_eq!(cluster.replica.build_status().tails.started_scan_count, 1);
}

#[test]
fn unread_tails_do_not_delay_an_export_and_are_then_released() {
    let mut cluster = build_history(30, HISTORY_ROUND_COUNT);
    cluster.is_idle = true;
    cluster.run_rounds(300);
    let export = start_tail(&mut cluster, 100, ClientId(3), 0);
    let usual_ms = wait_until_current(&mut cluster, &[export]);

    let step = cluster.get_head().0 / 80;
    let start_unread_tail =
        |index| start_tail(&mut cluster, index, ClientId(index as u32 % 3), index * step);
    let unread = Vec::from_iter((0..24).map(start_unread_tail));
    let (export, start_ms) = (start_tail(&mut cluster, 101, ClientId(3), 0), cluster.now_ms);
    while find_end(&cluster, export) < cluster.get_head() {
        assert!(cluster.now_ms - start_ms <= 2 * usual_ms, "usual_ms={usual_ms}");
        run_round_without_reading(&mut cluster, &unread);
    }
    assert_complete_tail(&mut cluster, export, ClientId(3), 0);

    (0..2000 / ROUND_MS).for_each(|_| run_round_without_reading(&mut cluster, &unread));
    assert_eq!(cluster.count_streams(), 1, "only the applied stream may be open");
    let TailStatus { live_count, blocked_count, .. } = *cluster.replica.build_status().tails;
    assert_eq!((live_count, blocked_count), (2, 24));
    let queued_bytes_max = unread.iter().map(|session| cluster.host.queued_bytes[session]).max();
    assert!(queued_bytes_max < Some(600 << 10), "{queued_bytes_max:?}");
    assert_eq!(cluster.closed_sessions, []);
    cluster.run_rounds(10_000 / ROUND_MS);
    cluster.closed_sessions.sort();
    assert_eq!(cluster.closed_sessions, unread);
}

/// The bank has no rows, so its socket never fills.
#[test]
fn history_is_not_read_for_a_tail_that_answers_no_ping() {
    let mut cluster = build_history(10, HISTORY_ROUND_COUNT);
    cluster.is_idle = true;
    cluster.sources.iter_mut().for_each(|source| source.entry_rate = 1);
    cluster.unread_sessions.push(SessionId(1));
    let session = start_tail(&mut cluster, 1, ClientId(9), 0);
    cluster.run_rounds(2000 / ROUND_MS);
    assert!(find_end(&cluster, session).0 < cluster.get_head().0 / 4);
    assert_eq!(cluster.count_streams(), 1, "only the applied stream may be open");

    cluster.unread_sessions.clear();
    cluster.send_request(session, Request::TailPong);
    wait_until_current(&mut cluster, &[session]);
    assert_complete_tail(&mut cluster, session, ClientId(9), 0);
}

#[test]
fn blocked_tail_leaves_its_scan_and_later_continues_where_it_was() {
    let mut cluster = build_history(30, HISTORY_ROUND_COUNT);
    cluster.is_idle = true;
    let slow = start_tail(&mut cluster, 1, ClientId(1), 0);
    let fast = start_tail(&mut cluster, 2, ClientId(3), 0);
    while find_end(&cluster, fast) < cluster.get_head() {
        assert!(cluster.now_ms < 20_000, "the blocked tail holds up the other");
        run_round_without_reading(&mut cluster, &[slow]);
    }
    assert!(find_end(&cluster, slow).0 < cluster.get_head().0 / 10);
    cluster.host.queued_bytes.clear();
    wait_until_current(&mut cluster, &[slow]);
    assert_complete_tail(&mut cluster, slow, ClientId(1), 0);
    assert_complete_tail(&mut cluster, fast, ClientId(3), 0);
}

/// History gets 2.7 times the live rate, so three scans with equal shares would all fall behind.
#[test]
fn distant_scans_merge_and_reach_the_head_on_limited_bandwidth() {
    let mut cluster = build_history(30, 0);
    cluster.remove_remote_members();
    cluster.run_rounds(1900);
    cluster.sources[NEAR].history_turn = Some((0, LaneId(0)));
    let step = cluster.get_head().0 * 3 / 10;
    let sessions =
        [0, 1, 2].map(|index| start_tail(&mut cluster, index, ClientId(9), index * step));
    let deadline_ms = cluster.now_ms + 30_000;
    while sessions.iter().any(|&session| find_end(&cluster, session).0 + 100 < cluster.get_head().0)
    {
        assert!(cluster.now_ms < deadline_ms, "{:?}", cluster.replica.build_status().tails);
        cluster.complete_round();
        cluster.advance_time(8);
    }
    assert_eq!(cluster.replica.build_status().tails.started_scan_count, 3);
}

#[test]
fn tails_that_block_at_random_are_complete() {
    for seed in 0..4 {
        let (mut cluster, mut random) = (build_history(20, 1200), StdRng::seed_from_u64(seed));
        let mut tails = Vec::new();
        for round in 0..400 {
            if round % 10 == 0 {
                let client_id = ClientId(round / 10 % 6);
                let from = random.random_range(0..cluster.get_head().0 + 20);
                tails.push((
                    start_tail(&mut cluster, round.into(), client_id, from),
                    client_id,
                    from,
                ));
            }
            let session = tails[random.random_range(0..tails.len())].0;
            cluster.host.queued_bytes.insert(session, random.random_range(0..2));
            cluster.run_rounds(1);
        }
        cluster.host.queued_bytes.clear();
        wait_until_current(&mut cluster, &Vec::from_iter(tails.iter().map(|tail| tail.0)));
        for (session, client_id, from) in tails {
            assert_complete_tail(&mut cluster, session, client_id, from);
        }
    }
}

#[test]
fn small_frames_of_all_tails_share_one_rate() {
    for (tail_count, frame_counts) in [(3, 600..=600), (900, 7000..=8200)] {
        let mut cluster = Cluster::new(LANE_COUNT, 0);
        // Auditors read every transaction, so each tail has rows in each round.
        for id in 0..tail_count {
            start_tail(&mut cluster, id.into(), ClientId(ClientId::FIRST_AUDITOR.0 + id), 0);
        }
        cluster.run_rounds(10);
        cluster.responses.clear();
        cluster.run_rounds(1000 / ROUND_MS);
        let frame_count: usize = cluster.responses.values().map(Vec::len).sum();
        assert!(frame_counts.contains(&frame_count), "{tail_count} tails: {frame_count} frames");
    }
}
