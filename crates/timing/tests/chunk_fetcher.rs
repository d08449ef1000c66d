use std::collections::VecDeque;
use std::time::Duration;

use lanecast_protocol::{NodeId, Timestamp};
use lanecast_timing::ChunkFetcher;

const DONORS: [NodeId; 2] = [NodeId(7), NodeId(8)];
const CHUNK_COUNT: u64 = 320;
const ROUND_TRIP_MS: u64 = 30;

fn convert_ms(time_ms: u64) -> Timestamp {
    Timestamp(1000 * time_ms)
}

#[test]
fn one_request_moves_to_the_next_donor_after_a_timeout_that_doubles() {
    let (mut fetcher, mut keys) =
        (ChunkFetcher::new(convert_ms(0), None, Duration::from_secs(4)), 0..9);
    assert_eq!(
        fetcher.poll_requests(convert_ms(0), &DONORS, &mut keys, 2),
        Some((DONORS[0], &[0, 1][..]))
    );
    assert!(fetcher.accept_chunk(convert_ms(100), 1) && !fetcher.accept_chunk(convert_ms(100), 1));
    let expected_requests = [
        (100, Some((0, &[2][..]))),
        (599, None),
        (600, Some((1, &[2]))),
        (1599, None),
        (1600, Some((0, &[2]))),
    ];
    for (time_ms, expected) in expected_requests {
        let requests = fetcher.poll_requests(convert_ms(time_ms), &DONORS, &mut keys, 2);
        assert_eq!(
            requests,
            expected.map(|(index, keys)| (DONORS[index], keys)),
            "time_ms={time_ms}"
        );
    }
    assert!(fetcher.accept_chunk(convert_ms(1700), 2));
    assert_eq!(
        fetcher.poll_requests(convert_ms(1700), &DONORS, &mut keys, 2),
        Some((DONORS[0], &[0][..]))
    );
}

/// Fetches `CHUNK_COUNT` chunks over one link that both donors share, and that carries a chunk in `chunk_ms`.
/// Returns the time in milliseconds, the number of requests, and the longest queue.
fn fetch_chunks(chunk_ms: u64, timeout_max: Duration) -> (u64, u64, usize) {
    let (mut fetcher, mut keys) =
        (ChunkFetcher::new(convert_ms(0), None, timeout_max), 0..CHUNK_COUNT);
    let (mut queue, mut request_count, mut queue_length_max) = (VecDeque::new(), 0, 0);
    let mut received_count = 0;
    for time_ms in 0..3 * CHUNK_COUNT * (chunk_ms + ROUND_TRIP_MS) {
        let now = convert_ms(time_ms);
        while let Some((_, key)) = queue.pop_front_if(|&mut (arrival_ms, _)| arrival_ms <= time_ms)
        {
            received_count += u64::from(fetcher.accept_chunk(now, key));
        }
        if received_count == CHUNK_COUNT {
            return (time_ms, request_count, queue_length_max);
        }
        let requests = fetcher.poll_requests(now, &DONORS, &mut keys, 32);
        for &key in requests.map_or(&[][..], |(_, keys)| keys) {
            let free_ms = queue.back().map_or(0, |&(arrival_ms, _)| arrival_ms);
            queue.push_back((free_ms.max(time_ms + ROUND_TRIP_MS) + chunk_ms, key));
            request_count += 1;
        }
        queue_length_max = queue_length_max.max(queue.len());
    }
    panic!(
        "chunk_ms={chunk_ms}: {received_count} chunks have arrived for {request_count} requests"
    );
}

#[test]
fn slow_link_carries_few_duplicates_and_has_a_bounded_queue() {
    for timeout_max in [1, 4].map(Duration::from_secs) {
        for chunk_ms in [100, 520, 1100, 3000, 9000] {
            let outcome @ (time_ms, request_count, queue_length_max) =
                fetch_chunks(chunk_ms, timeout_max);
            assert!(
                time_ms <= CHUNK_COUNT * chunk_ms * 11 / 10
                    && request_count <= CHUNK_COUNT * 11 / 10
                    && queue_length_max <= 48,
                "chunk_ms={chunk_ms} timeout_max={timeout_max:?} outcome={outcome:?}"
            );
        }
    }
}

#[test]
fn fast_link_gets_the_whole_window() {
    let (time_ms, request_count, queue_length_max) = fetch_chunks(0, Duration::from_secs(4));
    assert_eq!((request_count, queue_length_max), (CHUNK_COUNT, 32));
    assert!(time_ms <= (CHUNK_COUNT / 32 + 3) * ROUND_TRIP_MS, "time_ms={time_ms}");
}

#[test]
fn donor_that_refuses_or_is_removed_is_left_without_a_timeout() {
    let mut fetcher = ChunkFetcher::new(convert_ms(0), None, Duration::from_secs(1));
    assert_eq!(fetcher.poll_request(convert_ms(0), &[], 0), None);
    assert_eq!(fetcher.poll_request(convert_ms(0), &DONORS, 0), Some(DONORS[0]));
    fetcher.handle_refusal(convert_ms(0), DONORS[1]);
    assert_eq!(fetcher.poll_request(convert_ms(50), &DONORS, 0), None);
    fetcher.handle_refusal(convert_ms(50), DONORS[0]);
    assert_eq!(fetcher.poll_request(convert_ms(100), &DONORS, 0), Some(DONORS[1]));
    assert_eq!(fetcher.poll_request(convert_ms(100), &DONORS[..1], 0), Some(DONORS[0]));
}
