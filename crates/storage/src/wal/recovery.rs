//! Replay at start-up. A segment is synced before it is read, so every replayed record is durable.

use lanecast_protocol::WalRecord;

use super::error::{IoContext, WalError};
use super::group::{GROUP_BYTES_MAX, GROUP_HEADER_BYTES, GroupHeader};
use super::locations::{LocationIndex, check_continuity};
use super::record::{EntryLocation, RecordCodec};
use super::scanner::GroupScanner;
use super::segment::{SEGMENT_HEADER_BYTES, Segment, SegmentDirectory};
use crate::disk::OpenMode;

/// The segment in which the log continues.
pub(super) struct OpenSegment {
    pub segment: Segment,
    /// The offset of the next group.
    pub end_offset: u64,
    /// The number of stored entries, each of which has a run in memory.
    pub run_count: usize,
    pub codec: RecordCodec,
}

impl OpenSegment {
    /// Positions the writer before the first group of `segment`.
    pub fn new(segment: Segment) -> OpenSegment {
        let codec = RecordCodec::default();
        OpenSegment { segment, end_offset: SEGMENT_HEADER_BYTES, run_count: 0, codec }
    }
}

/// Passes every record to `on_record`, fills `locations`, and durably removes a torn last group.
pub(super) fn recover_log(
    directory: &SegmentDirectory,
    locations: &LocationIndex,
    on_record: &mut dyn FnMut(WalRecord),
) -> Result<OpenSegment, WalError> {
    let mut buffer = directory.allocate_buffer(GROUP_BYTES_MAX)?;
    let mut sequence = 0;
    loop {
        let mut scanner = GroupScanner::open(directory, sequence, &mut buffer)?;
        let mut log = OpenSegment::new(directory.open_segment(sequence, OpenMode::Append)?);
        let mut is_sealed = false;
        while !is_sealed && let Some((header, group)) = scanner.read_group()? {
            replay_group(&mut log, header, group, locations, on_record)?;
            is_sealed = header.seals_segment;
        }
        if !is_sealed {
            check_no_later_segment(directory, &log)?;
            truncate_torn_group(&log)?;
            return Ok(log);
        }
        locations.evict_runs(directory, sequence)?;
        sequence += 1;
    }
}

fn replay_group(
    log: &mut OpenSegment,
    header: GroupHeader,
    group: &[u8],
    locations: &LocationIndex,
    on_record: &mut dyn FnMut(WalRecord),
) -> Result<(), WalError> {
    let mut rest = &group[GROUP_HEADER_BYTES..][..header.record_bytes as usize];
    let mut offset = log.end_offset + GROUP_HEADER_BYTES as u64;
    while !rest.is_empty() {
        let (record, record_bytes) = (log.codec.decode_record(rest))
            .map_err(|error| log.segment.build_damage_error(offset, error))?;
        if let Some(location) = EntryLocation::new(&record, offset, record_bytes) {
            check_continuity(
                location.lane,
                location.index,
                locations.get_last_index(location.lane),
            )
            .map_err(|error| log.segment.build_damage_error(offset, error))?;
            locations.insert_entries(log.segment.sequence, &[location]);
            log.run_count += usize::from(location.stored_bytes.is_some());
        }
        on_record(record);
        rest = &rest[record_bytes..];
        offset += record_bytes as u64;
    }
    log.end_offset += u64::from(header.group_bytes);
    Ok(())
}

/// After an unsealed segment there is at most one more, created in advance and without groups.
fn check_no_later_segment(directory: &SegmentDirectory, log: &OpenSegment) -> Result<(), WalError> {
    let sequence = log.segment.sequence;
    let Some(last) = directory.find_last_sequence()?.filter(|&last| last > sequence) else {
        return Ok(());
    };
    let last_segment = directory.open_segment(last, OpenMode::Read)?;
    if last == sequence + 1 && last_segment.get_length()? <= SEGMENT_HEADER_BYTES {
        return Ok(());
    }
    let path = last_segment.path.display();
    let reason = format!("the group is incomplete, but the log continues in {path}");
    Err(log.segment.build_damage_error(log.end_offset, reason))
}

/// The sync precedes any new write, so no sector of the torn group can join a later group.
fn truncate_torn_group(log: &OpenSegment) -> Result<(), WalError> {
    let OpenSegment { segment, end_offset, .. } = log;
    let torn_bytes = segment.get_length()? - end_offset;
    if torn_bytes > 0 {
        let path = &segment.path;
        tracing::info!(path = %path.display(), end_offset, torn_bytes, "discarding a torn group");
        segment.file.set_length(*end_offset).add_context("truncate", path)?;
        segment.file.sync().add_context("sync", path)?;
    }
    Ok(())
}
