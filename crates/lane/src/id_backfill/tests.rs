//! Which donors are asked, and which of their chunks reach the store together.

use lanecast_protocol::NodeMessage;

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
            self.backfill.poll(now, &mut Timestamp(0), &mut effects);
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
