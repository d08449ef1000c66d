//! The archive's segments, blocks and checkpoints. Their hashes are recomputed, so that the parsers are reached.

use bytes::Bytes;
use lanecast_archive::*;
use lanecast_protocol::*;

const CLUSTER_ID: ClusterId = ClusterId([1; 16]);

/// An object of that version is read, but never written.
fn is_version_1(object: &[u8]) -> bool {
    object[8..12] == 1u32.to_le_bytes()
}

/// Version 2 has the encoding of version 3, which is written. If the object at `offset` has version
/// 2, returns `input` with version 3.
fn upgrade_version_2(input: &[u8], offset: usize) -> Option<Vec<u8>> {
    let mut upgraded = input.to_vec();
    let version = &mut upgraded[offset + 8..offset + 12];
    let is_version_2 = *version == 2u32.to_le_bytes();
    version.copy_from_slice(&3u32.to_le_bytes());
    is_version_2.then_some(upgraded)
}

/// The input is a segment without its hash.
pub fn check_segment(input: &[u8]) -> bool {
    let object = Bytes::from([input, blake3::hash(input).as_bytes()].concat());
    let Ok(segment) = Segment::decode(object.clone()) else { return false };
    match upgrade_version_2(input, 0) {
        Some(upgraded) => assert!(check_segment(&upgraded)),
        None => assert!(is_version_1(&object) || segment.encode() == object),
    }
    for block in &segment.contents.blocks {
        assert_eq!(segment.find_block(block.first_position), Some(block));
    }
    true
}

/// The input is a block's first and end position, and then the block.
pub fn check_block(input: &[u8]) -> bool {
    let Some((positions, block)) = input.split_first_chunk::<16>() else { return false };
    let parse_position =
        |index: usize| Position(u64::from_le_bytes(positions.as_chunks().0[index]));
    let (first_position, end_position) = (parse_position(0), parse_position(1));
    let reference =
        BlockReference { first_position, end_position, hash: blake3::hash(block).into() };
    let block = Bytes::copy_from_slice(block);
    let Ok(batches) = decode_block(CLUSTER_ID, &reference, block.clone()) else { return false };
    match upgrade_version_2(input, positions.len()) {
        Some(upgraded) => assert!(check_block(&upgraded)),
        None => assert!(
            batches.is_empty()
                || is_version_1(&block)
                || encode_block(CLUSTER_ID, &batches) == (reference, block)
        ),
    }
    true
}

fn build_block() -> (BlockReference, Bytes) {
    let transaction = Transaction { client_id: ClientId(1), id: b"id", payload: b"payload" };
    let batches = [0, 2].map(|position| ArchivedBatch {
        time: lanecast_protocol::CommitTime::from_unix_ms(position),
        lane: Some(LaneId(0)),
        round: Round(1),
        first_position: Position(position),
        entry_hash: ChainHash(position),
        batch: Batch::from_iter([transaction; 2]),
        results: vec![ResultCode(0), ResultCode(3)],
    });
    encode_block(CLUSTER_ID, &batches)
}

pub fn build_block_seeds() -> Vec<Vec<u8>> {
    let (reference, block) = build_block();
    let positions = [reference.first_position.0, reference.end_position.0].map(u64::to_le_bytes);
    vec![[positions.as_flattened(), &block].concat()]
}

pub fn build_segment_seeds() -> Vec<Vec<u8>> {
    let (reference, _) = build_block();
    let position = reference.end_position;
    let order_point = OrderPoint { round: Round(1), position };
    let contents = SegmentContents {
        state_machine: "ledger".to_owned(),
        blocks: vec![reference],
        end: SegmentEnd { order_point, entries: vec![EntryId::default(); 2] },
        sample: Some(StateSample { position, chain_hash: [2; 32], state_digest: [3; 32] }),
        ..Default::default()
    };
    let object = Segment::new(CLUSTER_ID, None, contents).encode();
    vec![object[..object.len() - size_of::<ObjectHash>()].to_vec()]
}

/// The input is a checkpoint's manifest without its hash.
pub fn check_checkpoint(input: &[u8]) -> bool {
    let object = Bytes::from([input, blake3::hash(input).as_bytes()].concat());
    let Ok(checkpoint) = Checkpoint::decode(CLUSTER_ID, object) else { return false };
    assert_eq!(
        Checkpoint::decode(CLUSTER_ID, checkpoint.encode(CLUSTER_ID)).as_ref(),
        Ok(&checkpoint)
    );
    for part in &checkpoint.parts {
        if let PartKind::Statements { file_name } = &part.kind {
            assert_eq!(std::path::Path::new(file_name).file_name(), Some(file_name.as_ref()));
        }
    }
    true
}

pub fn build_checkpoint_seeds() -> Vec<Vec<u8>> {
    let kinds = [
        PartKind::State,
        PartKind::Ids { lane: LaneId(1), last_hour: Some(IdHour(9)) },
        PartKind::Statements { file_name: "0.full".to_owned() },
    ];
    let checkpoint = Checkpoint {
        number: 1,
        previous: Some((0, [2; 32])),
        last_result_records: vec![(3, 1)],
        parts: kinds.map(|kind| Part::new(1, kind, b"part")).into(),
        ..Default::default()
    };
    let object = checkpoint.encode(CLUSTER_ID);
    vec![object[..object.len() - size_of::<ObjectHash>()].to_vec()]
}
