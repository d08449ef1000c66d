//! Batches that are stored as columns, and entries that have only some of them.

use std::io;

use bytes::Bytes;
use lanecast_protocol::limits::BATCH_BYTES_MAX;
use lanecast_protocol::*;
use proptest::collection::vec;
use proptest::prelude::*;

const SPLIT: PayloadSplit = PayloadSplit(&[
    OperationLayout { tag: 1, fixed_bytes: 3, item_bytes: 0 },
    OperationLayout { tag: 2, fixed_bytes: 3, item_bytes: 2 },
]);
const OTHER_SPLIT: PayloadSplit =
    PayloadSplit(&[OperationLayout { tag: 1, fixed_bytes: 2, item_bytes: 0 }]);
/// As `saving_bytes_min`: compresses every column that shrinks, and none.
const SAVINGS: [usize; 2] = [1, usize::MAX];

fn build_batch(payloads: &[&[u8]]) -> Batch {
    let transactions = payloads.iter().zip(1..);
    Batch::from_iter(transactions.map(|(payload, client_id)| Transaction {
        client_id: ClientId(client_id),
        id: b"id",
        payload,
    }))
}

fn build_entry(batch: StoredBatch) -> Entry {
    let time = CommitTime::from_unix_ms(15);
    Entry::with_time(LaneId(1), Term(2), EntryId::default(), Round(3), None, batch, time)
}

fn build_repetitive_entry(saving_bytes_min: usize) -> Entry {
    let batch = build_batch(&[&b"\x01ab memo"[..]; 20]);
    build_entry(StoredBatch::split(&batch, SPLIT, saving_bytes_min))
}

fn build_feed(entry: Entry) -> NodeMessage {
    NodeMessage::Relay(RelayMessage::Feed(FeedEntries {
        stream_id: 1,
        lane: entry.lane,
        range_id: 1,
        connection_index: 0,
        sent_bytes: 0,
        commit: EntryId::default(),
        is_final: false,
        is_exhausted: false,
        entries: vec![entry],
    }))
}

fn decode_feed_entry(frame: &Bytes) -> Option<Entry> {
    decode_message::<NodeMessage>(frame).ok()?.as_feed()?.entries.first().cloned()
}

fn iterate_bit_flips(bytes: &[u8]) -> impl Iterator<Item = (usize, Bytes)> {
    (0..8 * bytes.len()).map(|bit_index| {
        let mut altered = bytes.to_vec();
        altered[bit_index / 8] ^= 1 << (bit_index % 8);
        (bit_index, altered.into())
    })
}

/// Keeps the last batch that it has applied.
struct Recorder(Option<PayloadSplit>, Batch);

impl StateMachine for Recorder {
    fn get_name(&self) -> &str {
        "recorder"
    }

    fn get_payload_split(&self) -> Option<PayloadSplit> {
        self.0
    }

    fn apply_batch(&mut self, _: Position, batch: &Batch, _: &mut Vec<ResultCode>) {
        self.1 = batch.clone();
    }

    fn compute_digest(&self) -> StateDigest {
        StateDigest::default()
    }

    fn write_snapshot(&self, _: &mut dyn io::Write) -> io::Result<()> {
        Ok(())
    }

    fn restore_snapshot(&mut self, _: &mut dyn io::Read) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_payload_has_a_memo_only_after_a_whole_known_operation() {
    let cases: [(&[u8], &[u8]); 8] = [
        (b"", b""),
        (b"\x01a", b""),
        (b"\x01ab", b"memo"),
        (b"\x02\x01", b""),
        (b"\x02\x00\x00", b"memo"),
        (b"\x02\x02\x00aabb", b"memo"),
        (b"\x02\xff\xffaabb", b""),
        (b"\x03abcdefg", b""),
    ];
    for (operation, memo) in cases {
        assert_eq!(SPLIT.split_payload(&[operation, memo].concat()), (operation, memo));
    }
}

#[test]
fn columns_have_the_documented_bytes() {
    let stored = StoredBatch::split(&build_batch(&[b"\x01abmemo", b"?"]), SPLIT, usize::MAX);
    let expected = [
        "84a0bcf1 02000000 e79a1e2ae18774cd",
        "12000000 12000000 144149c6d4f012cf",
        "06000000 06000000 c65bc4270191e1f6",
        "08000000 08000000 f231f118a15107af",
        "01000000 00 0300 016162 02000000 00 0100 3f",
        "02 6964 02 6964",
        "0400 6d656d6f 0000",
    ];
    assert_eq!(hex::encode(stored.as_bytes()), expected.concat().replace(' ', ""));
    assert_eq!(build_entry(stored).compute_id().hash, ChainHash(7_559_367_409_795_007_007));
}

#[test]
fn only_a_column_that_saves_enough_is_compressed() {
    let batch = build_batch(&[&[1; 200][..]; 100]);
    let [plain, memos, all] =
        [20_000, 5000, 1].map(|saving_bytes| StoredBatch::split(&batch, SPLIT, saving_bytes));
    assert_eq!(plain.as_bytes().len(), 64 + batch.as_bytes().len() + 3 * 100);
    assert_eq!([&plain, &memos, &all].map(StoredBatch::is_compressed), [false, true, true]);
    let [plain_bytes, memos_bytes, all_bytes] = [plain, memos, all]
        .map(|stored| stored.select_columns(SPLIT.select_operations()).as_bytes().len());
    assert!(plain_bytes == memos_bytes && all_bytes < plain_bytes);
}

#[test]
fn visiting_yields_the_transactions_of_every_format() {
    let batch = build_batch(&[b"\x01abmemo", b"", &[1; 2000], b"?", b"\x01ab"]);
    let [plain, compressed] =
        [usize::MAX, 1].map(|saving_bytes| StoredBatch::split(&batch, SPLIT, saving_bytes));
    assert!(!plain.has_compressed_memos() && compressed.has_compressed_memos());
    let rows = [batch.clone().into(), StoredBatch::compress(&batch, usize::MAX).unwrap()];
    for stored in [plain, compressed].into_iter().chain(rows) {
        let mut visited = lanecast_protocol::BatchBuilder::default();
        stored.visit_transactions(|transaction| visited.push(transaction));
        assert_eq!(visited.take_batch(), batch, "{stored:?}");
    }
}

#[test]
fn every_flipped_bit_invalidates_a_whole_entry() {
    for entry in SAVINGS.map(build_repetitive_entry) {
        for (bit_index, bytes) in iterate_bit_flips(entry.batch.as_bytes()) {
            if let Ok(batch) = StoredBatch::from_bytes(bytes, BatchFormat::Columns) {
                // Also if the bit flips before the entry computes its own checksum.
                assert!(!build_entry(batch).has_valid_content(), "bit_index={bit_index}");
            }
        }
    }
}

#[test]
fn no_flipped_bit_yields_another_valid_partial_entry_with_the_same_id() {
    let selection = SPLIT.select_operations();
    for entry in SAVINGS.map(build_repetitive_entry) {
        let sent = entry.select_columns(selection);
        for (bit_index, bytes) in iterate_bit_flips(&encode_to_vec(build_feed(sent.clone()))) {
            let accepted = decode_feed_entry(&bytes).filter(|partial| {
                partial.has_valid_columns(selection) && partial.compute_id() == entry.compute_id()
            });
            assert!(accepted.is_none_or(|partial| partial == sent), "bit_index={bit_index}");
        }
    }
}

#[test]
fn a_partial_entry_covers_the_memos_that_it_lacks() {
    let selection = SPLIT.select_operations();
    let [mut first, second] = [b"\x01ab memo", b"\x01ab memn"].map(|payload| {
        build_entry(StoredBatch::split(&build_batch(&[payload]), SPLIT, 1))
            .select_columns(selection)
    });
    assert_eq!(first.batch.decode_columns(selection), second.batch.decode_columns(selection));
    assert_ne!(first.compute_id(), second.compute_id());
    first.batch = second.batch;
    assert!(!first.has_valid_columns(selection));
}

#[test]
fn a_partial_entry_is_valid_only_in_a_feed_of_its_split() {
    for entry in SAVINGS.map(build_repetitive_entry) {
        let bytes = entry.batch.as_bytes();
        let count_prefixes = |format| {
            let prefixes = (0..=bytes.len()).map(|length| bytes.slice(..length));
            prefixes.flat_map(|prefix| StoredBatch::from_bytes(prefix, format)).count()
        };
        assert_eq!([BatchFormat::Columns, BatchFormat::Partial].map(count_prefixes), [1, 2]);
        let partial = entry.select_columns(SPLIT.select_operations());
        let selections =
            [SPLIT.select_operations(), OTHER_SPLIT.select_operations(), ColumnSelection::All];
        assert_eq!(
            selections.map(|columns| partial.has_valid_columns(columns)),
            [true, false, false]
        );
        assert_eq!(selections.map(|columns| entry.has_valid_columns(columns)), [true; 3]);
        assert!(!partial.has_valid_content() && partial.batch.decompress().is_err());
        let record = encode_to_vec(WalRecord::Entry(partial));
        assert!(decode_message::<WalRecord>(&record.into()).is_err());
    }
}

#[test]
fn rows_and_the_columns_of_another_split_stay_whole() {
    let batch = build_batch(&[b"\x01ab memo"]);
    for stored in [StoredBatch::split(&batch, OTHER_SPLIT, 1), batch.into()] {
        assert_eq!(stored.select_columns(SPLIT.select_operations()), stored);
        assert_eq!(stored.decode_columns(SPLIT.select_operations()), None);
    }
}

#[test]
fn a_header_above_the_batch_limit_is_refused_before_decompression() {
    let payload = &[0; 1015][..];
    for (extra_count, is_valid) in [(0, true), (1, false)] {
        let batch = build_batch(&vec![payload; BATCH_BYTES_MAX / 1024 + extra_count]);
        let bytes = StoredBatch::split(&batch, SPLIT, 1).as_bytes().clone();
        assert_eq!(StoredBatch::from_bytes(bytes, BatchFormat::Columns).is_ok(), is_valid);
    }
}

fn generate_batch() -> impl Strategy<Value = Batch> {
    let fields = (any::<u32>(), vec(any::<u8>(), 0..65), vec(0..4_u8, 0..40));
    vec(fields, 1..40).prop_map(|rows| {
        Batch::from_iter(rows.iter().map(|(client_id, id, payload)| Transaction {
            client_id: ClientId(*client_id),
            id,
            payload,
        }))
    })
}

proptest! {
    #[test]
    fn a_state_machine_gets_the_same_input_from_every_format(batch in generate_batch()) {
        let mut forms = vec![batch.clone().into(), StoredBatch::compress(&batch, usize::MAX).unwrap()];
        for split in [SPLIT, OTHER_SPLIT] {
            forms.extend(SAVINGS.map(|saving_bytes| StoredBatch::split(&batch, split, saving_bytes)));
        }
        let operations = Batch::from_iter(batch.iter().map(|transaction| {
            Transaction { id: b"", payload: SPLIT.split_payload(transaction.payload).0, ..transaction }
        }));
        for stored in forms {
            let record = WalRecord::Entry(build_entry(stored));
            let decoded = decode_message(&encode_to_vec(record.clone()).into());
            prop_assert_eq!(&decoded, &Ok(record));
            let Ok(WalRecord::Entry(entry)) = decoded else { unreachable!() };
            prop_assert!(entry.has_valid_content());
            let (joined, column) = entry.batch.to_batch_and_operations();
            for (split, expected) in [(None, &batch), (Some(SPLIT), &operations)] {
                let mut recorder = Recorder(split, Batch::default());
                apply_declared_columns(&mut recorder, Position(0), &joined, column.as_ref(), &mut Vec::new());
                prop_assert_eq!(&recorder.1, expected);
            }
        }
    }

    #[test]
    fn a_partial_entry_is_a_verifiable_slice_of_the_stored_bytes(
        batch in generate_batch(),
        saving_index in 0..SAVINGS.len(),
    ) {
        let entry = build_entry(StoredBatch::split(&batch, SPLIT, SAVINGS[saving_index]));
        let selection = SPLIT.select_operations();
        let sent = entry.select_columns(selection);
        prop_assert_eq!(sent.batch.get_format(), BatchFormat::Partial);
        prop_assert_eq!(sent.batch.as_bytes().as_ptr(), entry.batch.as_bytes().as_ptr());
        prop_assert_eq!(&sent.select_columns(selection), &sent);
        let partial = decode_feed_entry(&encode_to_vec(build_feed(sent)).into()).unwrap();
        prop_assert!(partial.has_valid_columns(selection));
        prop_assert_eq!(partial.compute_id(), entry.compute_id());
        let (records, column) = partial.batch.decode_columns(selection).unwrap();
        prop_assert_eq!(column.get_records(SPLIT), Some(&SPLIT.extract_operations(&batch)));
        prop_assert_eq!(column.as_records(), &records);
    }

    #[test]
    fn an_entry_with_ids_has_the_transactions_without_their_memos(
        batch in generate_batch(),
        saving_index in 0..SAVINGS.len(),
    ) {
        let entry = build_entry(StoredBatch::split(&batch, SPLIT, SAVINGS[saving_index]));
        let (operations, selection) = (SPLIT.select_operations(), SPLIT.select_operations().add_ids());
        let sent = encode_to_vec(build_feed(entry.select_columns(selection)));
        let partial = decode_feed_entry(&sent.into()).unwrap();
        let selections =
            [operations, selection, OTHER_SPLIT.select_operations().add_ids(), ColumnSelection::All];
        let validity = selections.map(|columns| partial.has_valid_columns(columns));
        prop_assert_eq!(validity, [true, true, false, false]);
        prop_assert_eq!(selections.map(|columns| selection.includes_selection(columns)), validity);
        prop_assert!(!operations.includes_selection(selection));
        prop_assert!(!partial.select_columns(operations).has_valid_columns(selection));
        prop_assert_eq!(partial.compute_id(), entry.compute_id());
        let expected = Batch::from_iter(batch.iter().map(|transaction| {
            Transaction { payload: SPLIT.split_payload(transaction.payload).0, ..transaction }
        }));
        prop_assert_eq!(partial.batch.decode_columns(selection).unwrap().0, expected);

        let mut bytes = partial.batch.as_bytes().to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        let mut damaged = partial;
        damaged.batch = StoredBatch::from_bytes(bytes.into(), BatchFormat::Partial).unwrap();
        prop_assert!(!damaged.has_valid_columns(selection));
    }
}
