//! The bytes of a block, a segment, a checkpoint and a setting, as `docs/storage.md` describes them.

use lanecast_archive::object_store::ObjectStoreExt;
use lanecast_archive::*;
use lanecast_protocol::*;

use crate::support::CLUSTER_ID;

const BLOCK_HASH: &str = "b504c6e22e0e1b374ff135ecf21969dba5a0cc2f95d188ffbcf48940cf52a6e2";
const SEGMENT_HASH: &str = "d21d01c12769e02a88bb307d864e7d4dafd71aa0b3c39cdcb1cc4f389877c9d6";

#[test]
fn objects_have_the_documented_bytes() {
    let batches = [ArchivedBatch {
        round: Round(3),
        first_position: Position(0),
        entry_hash: ChainHash(0xabcd),
        time: CommitTime::from_unix_ms(0x0708),
        lane: Some(LaneId(0x0a)),
        batch: Batch::from_iter([Transaction { client_id: ClientId(9), id: b"k", payload: b"pq" }]),
        results: vec![ResultCode(0x0102)],
    }];
    let (reference, block) = encode_block(CLUSTER_ID, &batches);
    let header = "03000000 07070707070707070707070707070707";
    let expected = format!(
        "4c43415243424c4b {header} 0000000000000000 \
         0300000000000000 cdab000000000000 0807000000000000 0a00 \
         0a000000 09000000 01 0200 6b 7071 0201"
    );
    assert_eq!(hex::encode(&block), expected.replace(' ', ""));
    assert_eq!(blake3::hash(&block).to_hex().as_str(), BLOCK_HASH);
    assert_eq!(reference.format_name(), format!("blocks/{:020}-{}", 0, &BLOCK_HASH[..32]));
    assert_eq!(decode_block(CLUSTER_ID, &reference, block).unwrap(), batches);

    let position = Position(1);
    let contents = SegmentContents {
        state_machine: "kv".to_owned(),
        blocks: vec![reference],
        end: SegmentEnd {
            order_point: OrderPoint { round: Round(4), position },
            entries: vec![EntryId { index: LogIndex(5), hash: ChainHash(6) }],
        },
        sample: Some(StateSample { position, chain_hash: [0x11; 32], state_digest: [0x22; 32] }),
        generation_id: Some(0x33),
        id_expiry: IdExpiry { universal_horizon: IdTime(0x44), ..IdExpiry::default() },
    };
    let segment = Segment::new(CLUSTER_ID, None, contents);
    let [zeros, chain_hash, state_digest] = ["00", "11", "22"].map(|byte| byte.repeat(32));
    let expected = format!(
        "4c43415243534547 {header} 0000000000000000 {zeros} 0000000000000000 0400000000000000 \
         0200 6b76 0100 0500000000000000 0600000000000000 0100 0100000000000000 {BLOCK_HASH} \
         01 0100000000000000 {chain_hash} {state_digest} 3300000000000000 4400000000000000 \
         {SEGMENT_HASH}"
    );
    assert_eq!(hex::encode(segment.encode()), expected.replace(' ', ""));
    assert_eq!(Segment::decode(segment.encode()).unwrap(), segment);
}

#[test]
fn segment_with_an_id_policy_has_version_4() {
    let policies = [(ClientId(7), IdPolicy::UuidV7)].into_iter().collect();
    let id_expiry = IdExpiry { universal_horizon: IdTime(0x44), horizon: IdTime(0x55), policies };
    let segment =
        Segment::new(CLUSTER_ID, None, SegmentContents { id_expiry, ..Default::default() });
    let text = hex::encode(segment.encode());
    assert!(text.starts_with("4c4341524353454704000000"), "{text}");
    let expected = "4400000000000000 5500000000000000 01000000 07000000 00".replace(' ', "");
    assert!(text.ends_with(&(expected + &hex::encode(segment.hash))), "{text}");
    assert_eq!(Segment::decode(segment.encode()).unwrap(), segment);
}

#[test]
fn checkpoint_keeps_its_bytes() {
    let kinds = [
        PartKind::State,
        PartKind::Results,
        PartKind::Ids { lane: LaneId(9), last_hour: Some(IdHour(10)) },
        PartKind::Statements { file_name: "f".to_owned() },
    ];
    let checkpoint = Checkpoint {
        number: 2,
        previous: Some((1, [0xaa; 32])),
        sequence: 3,
        segment_hash: [0xbb; 32],
        position: Position(4),
        time: CommitTime::from_unix_ms(5),
        state_machine: "s".to_owned(),
        rule_version: RuleVersion(2),
        chain_hash: [0xcc; 32],
        state_digest: [0xdd; 32],
        refusal_count: 6,
        control: ControlState::default(),
        key_check: 7,
        result_block_count: 8,
        last_result_records: vec![(3, 1)],
        parts: kinds.map(|kind| Part { number: 2, kind, byte_count: 11, hash: [0xee; 32] }).into(),
    };
    let [aa, bb, cc, dd, ee] = ["aa", "bb", "cc", "dd", "ee"].map(|byte| byte.repeat(32));
    let expected = format!(
        "02 0101{aa} 03 {bb} 04 0105 0173 02 {cc} {dd} 06 00 07 08 010301 \
         04 02000b{ee} 02010b{ee} 020209010a0b{ee} 020301660b{ee}"
    );
    let (cluster_id, header) =
        (ClusterId([7; 16]), [&b"LCARCCKP\x01\0\0\0"[..], &[7; 16]].concat());
    let object = checkpoint.encode(cluster_id);
    let fields = object[..object.len() - 32].strip_prefix(&header[..]).unwrap();
    assert_eq!(hex::encode(fields), expected.replace(' ', ""));
    assert_eq!(Checkpoint::decode(cluster_id, object), Ok(checkpoint));
}

#[tokio::test]
async fn settings_have_the_documented_names_and_bytes() {
    let store = std::sync::Arc::new(object_store::memory::InMemory::new());
    let archive = Archive::from_store(store.clone());
    for (setting, name, value, value_hex) in [
        (FixedSetting::HomeRegions, "home-regions", "east,west", "656173742c77657374"),
        (
            FixedSetting::KeyCheck,
            "key-check",
            "00000000000000ff",
            "30303030303030303030303030306666",
        ),
    ] {
        let fields =
            format!("4c43415243534554 01000000 07070707070707070707070707070707 {value_hex}");
        let mut expected = hex::decode(fields.replace(' ', "")).unwrap();
        expected.extend(*blake3::hash(&expected).as_bytes());
        let path = format!("checkpoints/settings/{name}").into();
        for written in [value, "later"] {
            archive.record_setting(CLUSTER_ID, setting, written).await.unwrap();
            assert_eq!(store.get(&path).await.unwrap().bytes().await.unwrap(), expected);
        }
        assert_eq!(archive.read_setting(CLUSTER_ID, setting).await.unwrap().unwrap(), value);
        archive.read_setting(ClusterId([8; 16]), setting).await.unwrap_err();
        expected[28] ^= 1;
        store.put(&path, expected.into()).await.unwrap();
        archive.read_setting(CLUSTER_ID, setting).await.unwrap_err();
    }
}
