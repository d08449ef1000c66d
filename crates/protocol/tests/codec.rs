//! The encoding round-trips, is pinned to fixed bytes, and rejects damaged input without a panic.

use bytes::Bytes;
use lanecast_protocol::*;
use lanecast_protocol::{NodeMessage, RelayMessage};
use proptest::collection::vec;
use proptest::prelude::*;

fn generate_batch() -> impl Strategy<Value = Batch> {
    let record = (any::<u32>(), vec(any::<u8>(), 0..70), vec(any::<u8>(), 0..300));
    vec(record, 0..6).prop_map(|records| {
        (records.iter())
            .map(|(client_id, id, payload)| Transaction {
                client_id: ClientId(*client_id),
                id,
                payload,
            })
            .collect()
    })
}

fn create_feed(batches: Vec<Batch>) -> NodeMessage {
    let mut previous = EntryId::default();
    let entries = batches.into_iter().zip(1..).map(|(batch, round)| {
        let entry = Entry::new(LaneId(3), Term(1), previous, Round(round), None, batch);
        previous = entry.compute_id();
        entry
    });
    let (entries, commit) = (entries.collect(), previous);
    NodeMessage::Relay(RelayMessage::Feed(FeedEntries {
        stream_id: 1,
        lane: LaneId(3),
        range_id: 0,
        sent_bytes: 0,
        commit,
        connection_index: 0,
        is_final: false,
        is_exhausted: false,
        entries,
    }))
}

proptest! {
    #[test]
    fn message_with_batches_round_trips(batches in vec(generate_batch(), 0..4)) {
        let message = create_feed(batches);
        let frame = Bytes::from(encode_to_vec(message.clone()));
        prop_assert_eq!(decode_message(&frame), Ok(message));
    }

    #[test]
    fn truncated_or_extended_frame_is_rejected(batches in vec(generate_batch(), 0..4), cut: prop::sample::Index) {
        let mut frame = encode_to_vec(create_feed(batches));
        let truncated = Bytes::copy_from_slice(&frame[..cut.index(frame.len())]);
        prop_assert!(decode_message::<NodeMessage>(&truncated).is_err());
        frame.push(0);
        prop_assert!(decode_message::<NodeMessage>(&frame.into()).is_err());
    }

    #[test]
    fn damaged_request_is_rejected_or_holds_whole_records(batch in generate_batch(), offset: prop::sample::Index, byte: u8) {
        let mut frame = encode_to_vec(Request::Submit { tags: vec![7; batch.get_count() as usize], batch });
        let offset = offset.index(frame.len());
        frame[offset] = byte;
        if let Ok(Request::Submit { batch, .. }) = decode_message(&frame.into()) {
            let record_bytes: usize = batch.iter().map(|record| record.get_record_bytes()).sum();
            prop_assert_eq!(record_bytes, batch.as_bytes().len());
            prop_assert_eq!(batch.iter().count(), batch.get_count() as usize);
        }
    }
}

#[test]
fn client_frames_have_fixed_bytes() {
    let batch =
        Batch::from_iter([Transaction { client_id: ClientId(7), id: b"id", payload: b"pay" }]);
    let request = encode_to_vec(Request::Submit { tags: vec![300], batch });
    assert_eq!(hex::encode(request), "0001ac020c000000070000000203006964706179");
    let statuses = vec![
        (300, SubmitStatus::Duplicate(Position(5))),
        (1, SubmitStatus::Refused(Refusal::Busy)),
    ];
    let response =
        encode_to_vec(Response::Answers { statuses, results: vec![(300, ResultCode(2))] });
    assert_eq!(hex::encode(response), "0002ac02010501030401ac0202");
}

#[test]
fn chain_hash_covers_the_batch() {
    let create_entry = |payload| {
        let batch = Batch::from_iter([Transaction { client_id: ClientId(1), id: b"id", payload }]);
        Entry::new(LaneId(0), Term(1), EntryId::default(), Round(1), None, batch)
    };
    let (mut first, second) = (create_entry(b"a"), create_entry(b"b"));
    assert_ne!(first.compute_id(), second.compute_id());
    assert!(first.has_valid_content());
    first.batch = second.batch;
    assert!(!first.has_valid_content());
}

#[test]
fn only_a_log_entry_may_hold_a_compressed_batch() {
    let transaction = Transaction { client_id: ClientId(1), id: b"id", payload: &[7; 1000] };
    let batch = StoredBatch::compress(&Batch::from_iter([transaction]), usize::MAX).unwrap();
    let entry = Entry::new(LaneId(0), Term(1), EntryId::default(), Round(1), None, batch.clone());
    let record = encode_to_vec(WalRecord::Entry(entry.clone()));
    let length_and_batch = &record[record.len() - batch.as_bytes().len() - 4..];
    assert_eq!(length_and_batch[..4], [batch.as_bytes().len() as u8, 0, 0, 0x80]);
    assert_eq!(decode_message(&record.clone().into()), Ok(WalRecord::Entry(entry)));

    let mut request = encode_to_vec(Request::Submit { tags: vec![1], batch: Batch::default() });
    request.splice(request.len() - 4.., length_and_batch.iter().copied());
    let outcome = decode_message::<Request>(&request.into());
    assert!(matches!(outcome, Err(DecodeError::BatchLengthMismatch { .. })), "{outcome:?}");
}

#[test]
fn snapshot_status_has_the_layout_of_wire_version_2() {
    for (is_rebuilding_statements, last_field) in [(false, 3), (true, 3 | 1u64 << 63)] {
        let status = SnapshotStatus {
            transfer_count: 2,
            missing_result_block_count: 3,
            is_rebuilding_statements,
            ..SnapshotStatus::default()
        };
        let expected = postcard::to_vec(&[0, 0, 2, last_field]).unwrap();
        assert_eq!(postcard::to_vec(&status).unwrap(), expected);
        assert_eq!(postcard::from_bytes::<SnapshotStatus>(&expected).unwrap(), status);
    }
}
