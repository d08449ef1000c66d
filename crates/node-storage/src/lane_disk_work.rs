//! Executes a lane host's reads and maintenance. The process and the simulator share it.

use lanecast_lane::{Completion, DiskRead, Maintenance};
use lanecast_storage::{WalError, WalMaintainer, WalReader};

/// With less space, replicas cannot hold the log. It covers the next segment, and the writes until a trim.
const FREE_SEGMENT_COUNT_MIN: u64 = 2;

pub fn execute_read(reader: &WalReader, read: DiskRead) -> Result<Completion, WalError> {
    let DiskRead { lane, first_index, last_index, bytes_max, .. } = read;
    match reader.read_entries(lane, first_index, last_index, bytes_max) {
        Err(WalError::Trimmed { base, .. }) => Ok(Completion::ReadTrimmed { read, base }),
        result => result.map(|entries| Completion::Read { read, entries }),
    }
}

/// `free_segment_count` is the number of segments that the log can write before it waits for space.
pub fn execute_maintenance(
    maintainer: &mut WalMaintainer,
    Maintenance { checkpoint, trim_limits, scrub_bytes }: Maintenance,
    free_segment_count: u64,
) -> Result<Vec<Completion>, WalError> {
    if let Some(checkpoint) = checkpoint {
        maintainer.store_checkpoint(checkpoint)?;
    }
    if let Some(limits) = trim_limits {
        maintainer.trim_segments(&limits)?;
    }
    let is_scrubbed = maintainer.scrub_segments(scrub_bytes)?;
    let lanes = maintainer.iter_first_indexes();
    let trims = lanes.map(|(lane, first_index)| Completion::Trimmed { lane, first_index });
    let is_space_low = free_segment_count < FREE_SEGMENT_COUNT_MIN;
    Ok(trims.chain([Completion::Maintained { is_scrubbed, is_space_low }]).collect())
}
