//! The identity file and the write-ahead log, on a disk in memory. The checksums are computed here
//! as `docs/storage.md` specifies them.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crc_fast::{crc32_iscsi, crc64_nvme};
use lanecast_protocol::*;
use lanecast_storage::disk::{Disk, MemoryDisk, OpenMode, SECTOR_BYTES};
use lanecast_storage::{DataDirectory, NodeIdentity, Wal, WalError, WalOptions, WalReader};

use crate::input::{build_batch, build_tagged_chunk, join_chunks, split_tagged_chunks};
use crate::protocol::compress_batch;

const IDENTITY: NodeIdentity =
    NodeIdentity { cluster_id: ClusterId([1; 16]), node_id: NodeId(2), layout_hash: 3 };
const DIRECTORY_ID: u64 = 4;
const DATA_PATH: &str = "/data";
const IDENTITY_PATH: &str = "/data/identity.toml";
const GROUP_HEADER_BYTES: usize = 24;
const SEGMENT_SEQUENCE_OFFSET: usize = 38;
const OPTIONS: WalOptions = WalOptions {
    segment_bytes: 2048,
    segment_entry_count: 100,
    sparse_segment_bytes: 2048,
    use_background_thread: false,
};

/// A file that is accepted states the expected identity.
pub fn check_identity_file(input: &[u8]) -> bool {
    let disk = create_disk();
    write_file(&disk, Path::new(IDENTITY_PATH), input);
    let open_directory = |identity| {
        DataDirectory::open_on_disk(Arc::new(disk.clone()), Path::new(DATA_PATH), identity).is_ok()
    };
    let is_accepted = open_directory(IDENTITY);
    assert!(!is_accepted || !open_directory(NodeIdentity { node_id: NodeId(3), ..IDENTITY }));
    is_accepted
}

pub fn build_identity_file_seeds() -> Vec<Vec<u8>> {
    vec![create_disk().read_file(Path::new(IDENTITY_PATH)).unwrap()]
}

/// Builds a log with correct checksums around arbitrary contents. If it opens, its reader returns
/// what was replayed, and so does a second open.
pub fn check_records(input: &[u8]) -> bool {
    let disk = create_disk();
    let first_header = disk.read_file(&get_segment_path(0)).unwrap();
    let (mut sequence, mut segment, mut records) = (0, first_header.clone(), Vec::new());
    for (tag, body) in split_tagged_chunks(input) {
        match tag % 5 {
            0 => {
                records
                    .extend([body.len() as u32, crc32_iscsi(body)].map(u32::to_le_bytes).concat());
                records.extend(body);
            }
            1 => records.extend(body),
            2 => append_group(&mut segment, sequence, &std::mem::take(&mut records), body),
            3 => modify_segment_header(&mut segment, |fields| apply_mask(fields, body)),
            _ => {
                write_file(&disk, &get_segment_path(sequence), &segment);
                (sequence, segment) = (sequence + 1, first_header.clone());
                modify_segment_header(&mut segment, |fields| {
                    apply_mask(&mut fields[SEGMENT_SEQUENCE_OFFSET..], &sequence.to_le_bytes());
                });
            }
        }
    }
    write_file(&disk, &get_segment_path(sequence), &segment);
    let Ok((wal, reader, replayed)) = open_log(&disk) else { return false };
    drop(wal);
    assert!(check_reads(&reader, &replayed), "a replayed entry cannot be read");
    assert_eq!(open_log(&disk).unwrap().2, replayed);
    !replayed.is_empty()
}

pub fn build_record_seeds() -> Vec<Vec<u8>> {
    let records = build_records().into_iter().take(5);
    let mut chunks: Vec<_> =
        records.map(|item| build_tagged_chunk(0, &encode_to_vec(item))).collect();
    let (implied_skip, end_group, next_segment) = (vec![1, 0, 0, 0, 0x80], vec![2], vec![4]);
    let seal_segment = build_tagged_chunk(2, &(1_u128 << 112).to_le_bytes());
    let replacement = chunks[2].clone();
    chunks.extend([implied_skip, seal_segment, next_segment, replacement, end_group, vec![3]]);
    vec![join_chunks(&chunks)]
}

/// Damages the files of an open log. Each chunk is a file index, an offset, and a mask, or no mask
/// to truncate. Reads and recovery fail or return only what was written.
pub fn check_damage(input: &[u8]) -> bool {
    let (disk, records) = (create_disk(), build_records());
    let (mut wal, reader, _) = open_log(&disk).unwrap();
    write_records(&mut wal, &records, 3);
    drop(wal);
    damage_files(&disk, input, |_, _| {});
    check_reads(&reader, &records);
    let Ok((wal, reader, replayed)) = open_log(&disk) else { return false };
    drop(wal);
    assert!(records.starts_with(&replayed));
    assert!(check_reads(&reader, &replayed), "a replayed entry cannot be read");
    true
}

/// The seed has a neutral mask for a segment.
pub fn build_damage_seeds() -> Vec<Vec<u8>> {
    vec![join_chunks(&[vec![1, 0, 2, 0, 0, 0, 0]])]
}

/// Damages a log with a manifest, index files and packed segments, as [`check_damage`] does: a read
/// fails or returns what was written. With the checksums then corrected, nothing may panic.
pub fn check_cold_files(input: &[u8]) -> bool {
    [false, true].into_iter().all(|are_checksums_corrected| {
        let (disk, records) = (create_disk(), build_records());
        let (mut wal, ..) = open_log(&disk).unwrap();
        write_records(&mut wal, &records[..10], 1);
        // The segment of this entry gets an index file.
        let payload = &[0; 3000];
        let batch: Batch =
            [Transaction { client_id: ClientId(1), id: b"id", payload }].into_iter().collect();
        let large = Entry::new(LaneId(1), Term(1), EntryId::default(), Round(1), None, batch);
        let records = [&records[..10], &[WalRecord::Entry(large)], &records[10..]].concat();
        write_records(&mut wal, &records[10..], 1);
        let checkpoint = NodeCheckpoint { record_count: records.len() as u64, records: Vec::new() };
        wal.take_maintainer().store_checkpoint(checkpoint).unwrap();
        drop(wal);
        damage_files(&disk, input, |name, bytes| {
            if are_checksums_corrected && !name.ends_with(".wal") {
                correct_checksums(bytes, name.ends_with(".pack"));
            }
        });
        let Ok((mut wal, reader, replayed)) = open_log(&disk) else { return false };
        // Without its manifest, the log may end early.
        let records = if replayed.is_empty() { records } else { replayed };
        if !are_checksums_corrected {
            check_reads(&reader, &records[..wal.get_record_count() as usize]);
            return true;
        }
        let _ = reader.read_entries(LaneId(0), LogIndex(1), LogIndex(u64::MAX), 1 << 16);
        let last_indexes = vec![LogIndex(u64::MAX); 2];
        let limits = TrimLimits {
            last_indexes,
            last_round: Round(99),
            retained_round_count: 0,
            retained_unix_ms: 0..0,
        };
        let mut maintainer = wal.take_maintainer();
        maintainer.scrub_segments(1 << 20).is_ok() && maintainer.trim_segments(&limits).is_ok()
    })
}

/// The seeds have neutral masks for the head and the body of each file.
pub fn build_cold_file_seeds() -> Vec<Vec<u8>> {
    let build_seed = |tag| join_chunks(&[vec![tag, 8, 2, 0, 0, 0], vec![tag, 40, 2, 0, 0, 0]]);
    (0..8).map(build_seed).collect()
}

fn write_records(wal: &mut Wal, records: &[WalRecord], group_record_count: usize) {
    for group in records.chunks(group_record_count) {
        group.iter().for_each(|record| wal.append(record.clone()));
        wal.sync().unwrap();
    }
}

/// Applies each chunk of `input` to a file of the log, and then calls `finish` with that file.
fn damage_files(disk: &MemoryDisk, input: &[u8], finish: impl Fn(&str, &mut [u8])) {
    let directory = Path::new(DATA_PATH).join("wal");
    let mut names = disk.list_directory(&directory).unwrap();
    names.sort();
    for (tag, body) in split_tagged_chunks(input) {
        let Some((offset, mask)) = body.split_first_chunk() else { continue };
        let name = &names[usize::from(tag) % names.len()];
        let modify = |bytes: &mut Vec<u8>| {
            let offset = usize::from(u16::from_le_bytes(*offset)) % (bytes.len() + 1);
            match mask {
                [] => bytes.truncate(offset),
                _ => apply_mask(&mut bytes[offset..], mask),
            }
            finish(name, bytes);
        };
        disk.modify_file(&directory.join(name), modify).unwrap();
    }
}

/// Corrects the checksum of the head, and that of the only block if the file `is_packed`.
fn correct_checksums(file: &mut [u8], is_packed: bool) -> Option<()> {
    let (length, rest) = file.get_mut(SECTOR_BYTES..)?.split_first_chunk_mut()?;
    let (checksum, rest) = rest.split_first_chunk_mut()?;
    let (head, body) = rest.split_at_mut_checked(u32::from_le_bytes(*length) as usize)?;
    *checksum = crc32_iscsi(head).to_le_bytes();
    let (block, _run) = body.split_last_chunk_mut::<16>().filter(|_| is_packed)?;
    let (checksum, block) = block.split_first_chunk_mut()?;
    *checksum = crc32_iscsi(block).to_le_bytes();
    Some(())
}

/// Returns whether every lane was readable. Panics if a read differs from `records`.
fn check_reads(reader: &WalReader, records: &[WalRecord]) -> bool {
    // The index after which each lane continues, and its entries from there.
    let mut logs = BTreeMap::<LaneId, (LogIndex, Vec<Entry>)>::new();
    for record in records {
        if let WalRecord::Entry(entry) = record {
            let (_, log) = logs.entry(entry.lane).or_default();
            log.retain(|earlier| earlier.index < entry.index);
            log.push(entry.clone());
        } else if let WalRecord::Checkpoint(checkpoint) = record {
            let (base_index, log) = logs.entry(checkpoint.lane).or_default();
            *base_index = checkpoint.point.id.index.max(*base_index);
            log.clear();
        }
    }
    logs.into_iter().all(|(lane, (base_index, mut expected))| {
        expected.retain(|entry| entry.index > base_index);
        let Some(first) = expected.first() else { return true };
        let result = reader.read_entries(lane, first.index, LogIndex(u64::MAX), usize::MAX);
        result.inspect(|actual| assert_eq!(*actual, expected)).is_ok()
    })
}

fn build_records() -> Vec<WalRecord> {
    let (lane, term, mut previous) = (LaneId(0), Term(1), EntryId::default());
    let entries = (1..=20).map(|round| {
        let batch = if round % 4 == 1 { build_batch(ClientId(1)) } else { Batch::default() };
        let batch = if round % 8 == 5 { compress_batch(&batch) } else { batch.into() };
        let entry = Entry::new(lane, term, previous, Round(round), None, batch);
        previous = entry.compute_id();
        WalRecord::Entry(entry)
    });
    std::iter::once(WalRecord::Term { lane, term }).chain(entries).collect()
}

fn append_group(segment: &mut Vec<u8>, sequence: u64, records: &[u8], header_mask: &[u8]) {
    let group_bytes = (GROUP_HEADER_BYTES + records.len()).next_multiple_of(SECTOR_BYTES);
    let mut body = records.to_vec();
    body.resize(group_bytes - GROUP_HEADER_BYTES, 0);
    let fields = [group_bytes as u32, records.len() as u32, crc32_iscsi(&body), 0];
    let mut fields = fields.map(u32::to_le_bytes).concat();
    apply_mask(&mut fields, header_mask);
    let address = [DIRECTORY_ID, sequence, segment.len() as u64].map(u64::to_le_bytes);
    let checksum = crc64_nvme(&[address.as_flattened(), &fields].concat());
    segment.extend([&checksum.to_le_bytes()[..], &fields, &body].concat());
}

fn modify_segment_header(segment: &mut [u8], modify: impl FnOnce(&mut [u8])) {
    let (fields, checksum) = segment[..SECTOR_BYTES].split_last_chunk_mut().unwrap();
    modify(fields);
    *checksum = crc32_iscsi(fields).to_le_bytes();
}

fn apply_mask(bytes: &mut [u8], mask: &[u8]) {
    bytes.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
}

fn create_disk() -> MemoryDisk {
    let (disk, path) = (MemoryDisk::default(), Path::new(DATA_PATH));
    DataDirectory::initialize_on_disk(Arc::new(disk.clone()), path, IDENTITY, DIRECTORY_ID)
        .unwrap();
    disk
}

fn write_file(disk: &MemoryDisk, path: &Path, bytes: &[u8]) {
    disk.open_file(path, OpenMode::Create).unwrap().write_at(bytes, 0).unwrap();
}

fn get_segment_path(sequence: u64) -> PathBuf {
    format!("{DATA_PATH}/wal/{sequence:012}.wal").into()
}

fn open_log(disk: &MemoryDisk) -> Result<(Wal, WalReader, Vec<WalRecord>), WalError> {
    let path = Path::new(DATA_PATH);
    let directory = DataDirectory::open_on_disk(Arc::new(disk.clone()), path, IDENTITY).unwrap();
    let mut replayed = Vec::new();
    let (wal, reader) =
        Wal::open_with_options(&directory, OPTIONS, &mut |item| replayed.push(item))?;
    Ok((wal, reader, replayed))
}
