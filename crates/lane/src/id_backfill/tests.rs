//! Which donors are asked, and which of their chunks reach the store together.

use lanecast_protocol::{IdRecord, NodeMessage, PayloadHash};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::*;

const PEERS: [NodeId; 2] = [NodeId(1), NodeId(2)];

/// A backfill whose store closes a gap once it gets `chunk_count_min` chunks together.
struct Receiver {
    backfill: IdBackfill,
    now: Timestamp,
    chunk_count_min: usize,
    donor_horizon: IdTime,
    /// The closed gaps, with the number of their chunks.
    imports: Vec<(IdGap, usize)>,
}

impl Receiver {
    fn new(gaps: &[IdGap], chunk_count_min: usize) -> Receiver {
        let mut backfill = IdBackfill::new(LaneId(0));
        backfill.set_donors(PEERS.to_vec(), &[NodeId(0), PEERS[0], PEERS[1]]);
        backfill.gaps = Some(gaps.to_vec());
        Receiver {
            backfill,
            now: Timestamp(0),
            chunk_count_min,
            donor_horizon: IdTime(0),
            imports: Vec::new(),
        }
    }

    fn run_for_seconds(&mut self, second_count: usize, running_peers: &[NodeId]) {
        for _ in 0..100 * second_count {
            self.now = self.now + Duration::from_millis(10);
            let (now, mut effects) = (self.now, Effects::default());
            self.backfill.poll(now, 1, &mut effects);
            for (endpoint, message) in std::mem::take(&mut effects.outbox.messages) {
                if let NodeMessage::Lane(LaneMessage::IdChunkRequest { gap, first_key }) = message
                    && running_peers.contains(&endpoint.node)
                {
                    let chunk = Box::new(IdChunk::new(gap, first_key, None, &[]));
                    self.backfill.handle_reply(
                        now,
                        endpoint.node,
                        Some(chunk),
                        self.donor_horizon,
                        &mut effects,
                    );
                }
            }
            for command in effects.transfer_commands {
                let TransferCommand::Import { gap, chunks } = command else {
                    panic!("{command:?}")
                };
                let mut state = ImportState::Receiving { next_key: IdKey(0) };
                if chunks.len() >= self.chunk_count_min {
                    self.imports.push((gap, chunks.len()));
                    state = ImportState::Complete;
                }
                self.backfill.handle_imported(now, gap, state);
            }
        }
    }
}

fn build_gap() -> IdGap {
    let (after_index, last_index) = (LogIndex(0), LogIndex(5));
    IdGap { lane: LaneId(0), after_index, last_index, start: Position(0), end: Position(9) }
}

#[test]
fn incomplete_chunk_is_joined_with_that_of_the_next_donor() {
    let mut receiver = Receiver::new(&[build_gap()], 2);
    receiver.run_for_seconds(5, &PEERS[..1]);
    assert!(!receiver.backfill.is_complete());
    receiver.run_for_seconds(5, &PEERS[1..]);
    assert_eq!(receiver.imports, [(build_gap(), 2)]);
}

#[test]
fn comparison_covers_every_member_before_admission() {
    let comparison = build_gap().to_comparison();
    let mut receiver = Receiver::new(&[comparison], 1);
    receiver.run_for_seconds(1, &PEERS);
    assert!(receiver.backfill.is_complete());
    assert_eq!(receiver.imports, [(comparison, 2)]);
}

#[test]
fn comparison_finds_an_id_that_only_an_absent_member_has() {
    // 0.3.0 stored the second form for a comparison that delayed no admission.
    let comparison = build_gap().to_comparison();
    for comparison in [comparison, IdGap { after_index: LogIndex(u64::MAX), ..comparison }] {
        let mut receiver = Receiver::new(&[comparison], 1);
        receiver.run_for_seconds(600, &PEERS[..1]);
        assert!(
            !receiver.backfill.is_complete(),
            "the lane admits IDs without the chunk of a member"
        );
        assert_eq!(receiver.imports, []);
        receiver.run_for_seconds(5, &PEERS);
        assert!(receiver.backfill.is_complete());
        assert_eq!(receiver.imports, [(comparison, 2)]);
    }
}

#[test]
fn gap_is_copied_while_a_comparison_waits() {
    let comparison = build_gap().to_comparison();
    let mut receiver = Receiver::new(&[comparison], 1);
    receiver.run_for_seconds(10, &PEERS[1..]);
    receiver.backfill.gaps = Some(vec![comparison, build_gap()]);
    receiver.run_for_seconds(5, &PEERS[1..]);
    assert_eq!(receiver.imports, [(build_gap(), 1)]);
    receiver.run_for_seconds(5, &PEERS);
    assert_eq!(receiver.imports[1..], [(comparison, 2)]);
}

#[test]
fn comparison_ends_when_the_lane_has_moved_away_from_a_lost_member() {
    let (comparison, successor) = (build_gap().to_comparison(), NodeId(3));
    let mut receiver = Receiver::new(&[comparison], 1);
    receiver.run_for_seconds(10, &PEERS[..1]);
    let members = [NodeId(0), PEERS[0], successor];
    receiver.backfill.set_donors(vec![PEERS[0], PEERS[1], successor], &members);
    receiver.run_for_seconds(10, &PEERS[..1]);
    assert!(!receiver.backfill.is_complete());
    receiver.run_for_seconds(5, &members);
    assert_eq!(receiver.imports, [(comparison, 2)]);
}

#[test]
fn chunk_waits_until_the_horizon_of_its_donor_is_synced_or_overwritten() {
    const DAY: IdTime = IdTime(86_400_000);
    for gap in [build_gap(), build_gap().to_comparison()] {
        for is_committed in [true, false] {
            let mut receiver = Receiver { donor_horizon: DAY, ..Receiver::new(&[gap], 1) };
            receiver.run_for_seconds(60, &PEERS);
            assert_eq!(receiver.imports, []);
            if is_committed {
                receiver.backfill.raise_synced_horizon(DAY);
            } else {
                receiver.donor_horizon = IdTime(0);
            }
            receiver.run_for_seconds(2, &PEERS);
            assert!(receiver.backfill.is_complete());
        }
    }
}

/// Copies 200 chunks of `chunk_record_count` random keys. All requests of one round trip are answered together, in
/// reverse order, except every `loss_interval`-th. Returns the number of round trips and of requests.
fn copy_random_keys(chunk_record_count: usize, loss_interval: usize) -> (usize, usize) {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let record = IdRecord::new(Position(0), PayloadHash(0), false);
    let mut records =
        Vec::from_iter((0..200 * chunk_record_count).map(|_| (IdKey(random.random()), record)));
    records.sort_unstable_by_key(|record| record.0);
    let build_chunk = |gap, first_key| {
        let rest = &records[records.partition_point(|record| record.0 < first_key)..];
        let next_key = rest.get(chunk_record_count).map(|record| record.0);
        IdChunk::new(gap, first_key, next_key, &rest[..rest.len().min(chunk_record_count)])
    };

    let (mut backfill, mut effects) =
        (Receiver::new(&[build_gap()], 1).backfill, Effects::default());
    let (mut imported_records, mut next_key, mut request_count) = (Vec::new(), Some(IdKey(0)), 0);
    for round_trip_count in 0..10_000 {
        let now = Timestamp(0) + Duration::from_millis(30) * round_trip_count as u32;
        backfill.poll(now, 1, &mut effects);
        for (endpoint, message) in std::mem::take(&mut effects.outbox.messages).into_iter().rev() {
            let NodeMessage::Lane(LaneMessage::IdChunkRequest { gap, first_key }) = message else {
                panic!("{message:?}")
            };
            request_count += 1;
            if request_count % loss_interval != 0 {
                let chunk = Some(Box::new(build_chunk(gap, first_key)));
                backfill.handle_reply(now, endpoint.node, chunk, IdTime(0), &mut effects);
                backfill.poll(now, 1, &mut effects);
            }
        }
        assert!(backfill.read_ahead.get_chunk_count() <= WINDOW_CHUNK_COUNT + 1);
        while let Some(TransferCommand::Import { gap, chunks }) = effects.transfer_commands.pop() {
            for chunk in chunks {
                assert_eq!(Some(chunk.first_key), next_key);
                imported_records.extend(chunk.decode_records().unwrap());
                next_key = chunk.next_key;
            }
            let Some(next_key) = next_key else {
                assert!(imported_records == records, "the copy differs");
                return (round_trip_count, request_count);
            };
            backfill.handle_imported(now, gap, ImportState::Receiving { next_key });
            backfill.poll(now, 1, &mut effects);
        }
    }
    panic!("the copy has stopped at {next_key:?}")
}

#[test]
fn copy_takes_one_round_trip_per_window_and_few_extra_requests() {
    let (round_trip_count, request_count) = copy_random_keys(IdChunk::RECORD_COUNT_MAX, usize::MAX);
    assert!(round_trip_count <= 20, "round_trip_count={round_trip_count}");
    assert!(request_count <= 215, "request_count={request_count}");
}

#[test]
fn copy_is_exact_although_replies_are_lost_and_small_chunks_leave_holes() {
    for loss_interval in [3, 17, usize::MAX] {
        copy_random_keys(8, loss_interval);
    }
}

#[test]
fn skipping_keys_does_not_hide_a_wrong_checksum() {
    let record = IdRecord::new(Position(0), PayloadHash(0), false);
    let records = [1, 3, 5].map(|key| (IdKey(key), record));
    let mut chunk = IdChunk::new(build_gap(), IdKey(1), Some(IdKey(7)), &records);
    assert_eq!(chunk.skip_to_key(IdKey(3)).unwrap().decode_records().unwrap(), records[1..]);
    assert_eq!([0, 7].map(|key| chunk.skip_to_key(IdKey(key))), [None, None]);
    chunk.next_key = Some(IdKey(9));
    assert_eq!(chunk.skip_to_key(IdKey(3)), None);
}
