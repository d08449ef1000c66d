//! Batches, messages and the cluster file.

use std::fmt::Debug;

use bytes::Bytes;
use lanecast_ledger::PAYLOAD_SPLIT;
use lanecast_protocol::*;
use lanecast_protocol::{LaneMessage, NodeMessage};

use crate::input::{CLUSTER_FILE, build_batch};

pub fn check_batch(input: &[u8]) -> bool {
    let check_form = |format| {
        let stored = StoredBatch::from_bytes(Bytes::copy_from_slice(input), format).ok()?;
        let batch = stored.decompress().ok()?;
        assert_eq!(batch.iter().collect::<Batch>(), batch);
        assert_eq!(
            (batch.get_count(), batch.as_bytes().len()),
            (stored.get_count(), stored.get_record_bytes())
        );
        assert!(batch.is_empty() || compress_batch(&batch).to_batch() == batch);
        check_columns(&batch);
        Some(())
    };
    let partial = StoredBatch::from_bytes(Bytes::copy_from_slice(input), BatchFormat::Partial)
        .inspect(|partial| assert!(partial.decompress().is_err()));
    let formats = [BatchFormat::Rows, BatchFormat::CompressedRows, BatchFormat::Columns];
    formats.map(check_form).iter().any(Option::is_some) | partial.is_ok()
}

fn check_columns(batch: &Batch) {
    if !batch.is_empty() {
        let (joined, operations) = split_batch(batch).to_batch_and_operations();
        assert_eq!(joined, *batch);
        let expected = PAYLOAD_SPLIT.extract_operations(batch);
        assert_eq!(operations.unwrap().get_records(PAYLOAD_SPLIT), Some(&expected));
    }
}

pub fn split_batch(batch: &Batch) -> StoredBatch {
    StoredBatch::split(batch, PAYLOAD_SPLIT, 1)
}

pub fn build_batch_seeds() -> Vec<Vec<u8>> {
    let batch = build_batch(ClientId(1));
    let repetitive: Batch = batch.iter().cycle().take(40).collect();
    let stored = [compress_batch(&repetitive), split_batch(&repetitive), split_batch(&batch)];
    let partial = split_batch(&batch).select_columns(PAYLOAD_SPLIT.select_operations());
    let seeds = stored.iter().map(StoredBatch::as_bytes);
    seeds.chain([batch.as_bytes(), partial.as_bytes()]).map(|bytes| bytes.to_vec()).collect()
}

pub fn compress_batch(batch: &Batch) -> StoredBatch {
    StoredBatch::compress(batch, usize::MAX).unwrap()
}

pub fn check_messages(input: &[u8]) -> bool {
    let frame = Bytes::copy_from_slice(input);
    check_message::<Request>(&frame)
        | check_message::<Response>(&frame)
        | check_message::<NodeMessage>(&frame)
        | check_message::<WalRecord>(&frame)
}

/// The bytes may differ after a round trip, because a varint has several encodings.
fn check_message<M: Message + Clone + Debug + PartialEq>(frame: &Bytes) -> bool {
    let Ok(message) = decode_message::<M>(frame) else { return false };
    let encoded = encode_to_vec(message.clone());
    assert!(encoded.len() <= frame.len());
    assert_eq!(decode_message(&encoded.into()), Ok(message));
    true
}

pub fn check_id_chunk(input: &[u8]) -> bool {
    let Ok(NodeMessage::Lane(LaneMessage::IdChunkReply { chunk: Some(chunk), .. })) =
        decode_message(&Bytes::copy_from_slice(input))
    else {
        return false;
    };
    let Some(records) = chunk.decode_records() else { return false };
    let copy = IdChunk::new(chunk.gap, chunk.first_key, chunk.next_key, &records);
    assert_eq!(copy.with_defects(chunk.missing_positions.clone(), chunk.needs_comparison), *chunk);
    true
}

pub fn build_id_chunk_seeds() -> Vec<Vec<u8>> {
    let (lane, start, end) = (LaneId(0), Position(0), Position(9));
    let gap = IdGap { lane, after_index: LogIndex(0), last_index: LogIndex(3), start, end };
    let record = IdRecord::new(Position(4), PayloadHash(5), false);
    let chunk =
        IdChunk::new(gap, IdKey(1), Some(IdKey(8)), &[(IdKey(2), record), (IdKey(7), record)]);
    vec![encode_to_vec(NodeMessage::Lane(LaneMessage::IdChunkReply {
        lane,
        chunk: Some(Box::new(chunk)),
        horizon: lanecast_protocol::IdTime(0),
    }))]
}

pub fn build_message_seeds() -> Vec<Vec<u8>> {
    let batch = build_batch(ClientId(1));
    let entry = Entry::new(LaneId(0), Term(1), EntryId::default(), Round(1), None, batch.clone())
        .with_voters(vec![MemberId::new_initial_member(NodeId(0))]);
    let next_entry =
        Entry::new(LaneId(0), Term(1), entry.compute_id(), Round(2), None, compress_batch(&batch));
    let entries = vec![entry.clone(), next_entry];
    let message = ConsensusMessage::Append { term: Term(1), rewind_count: 0, entries };
    vec![
        encode_to_vec(Request::Submit { tags: vec![1, 300], batch }),
        encode_to_vec(Response::Answers {
            statuses: vec![(1, SubmitStatus::Ordered(Position(7)))],
            results: vec![(1, ResultCode(2))],
        }),
        encode_to_vec(NodeMessage::Lane(LaneMessage::Consensus {
            lane: LaneId(0),
            synced_records: SyncedRecords::default(),
            incarnation: Default::default(),
            readiness: lanecast_protocol::Readiness::Ready,
            message,
        })),
        encode_to_vec(WalRecord::Entry(entry)),
    ]
}

/// An ID has a time exactly if its other form has the same one.
pub fn check_uuid(input: &[u8]) -> bool {
    let time = IdTime::from_id(input);
    if let Ok(uuid) = <[u8; 16]>::try_from(input) {
        let digits = format!("{:032x}", u128::from_be_bytes(uuid));
        let text = [0..8, 8..12, 12..16, 16..20, 20..32].map(|range| &digits[range]).join("-");
        assert_eq!(IdTime::from_id(text.as_bytes()), time);
    } else if let Some(time) = time {
        let digits = String::from_utf8_lossy(input).replace('-', "");
        let uuid = u128::from_str_radix(&digits, 16).unwrap();
        assert_eq!(IdTime::from_id(&uuid.to_be_bytes()), Some(time));
    }
    time.is_some()
}

pub fn build_uuid_seeds() -> Vec<Vec<u8>> {
    vec![IdTime(1 << 40).build_uuid(7).into(), b"017F22E2-79B0-7CC3-98C4-DC0C0C07398F".into()]
}

/// A valid file round-trips, and routing and ranking work on it.
pub fn check_cluster_file(input: &[u8]) -> bool {
    let Ok(config) = ClusterConfig::from_toml(&String::from_utf8_lossy(input)) else {
        return false;
    };
    assert_eq!(ClusterConfig::from_toml(&config.to_toml()).unwrap(), config);
    for node in &config.nodes {
        assert!(!config.rank_endpoints_for_node(Role::Gateway, node).is_empty());
        let client = ClientIdentity { client_id: ClientId(1), home_region: node.region.clone() };
        let lane = config.build_lane_router(&client).select_lane(input);
        assert!(lane.to_index() < config.lanes.len());
    }
    true
}

pub fn build_cluster_file_seeds() -> Vec<Vec<u8>> {
    vec![CLUSTER_FILE.into()]
}
