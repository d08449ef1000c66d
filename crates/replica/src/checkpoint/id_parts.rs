//! Groups the ID records of a checkpoint into parts: by lane, and by whether they will expire.

use std::collections::BTreeMap;

use lanecast_archive::{ArchivedBatch, PART_BYTES_MAX, PartKind};
use lanecast_protocol::{
    CommitTime, ID_RECORD_BYTES, IdExpiry, IdHasher, IdHour, IdTime, LaneId, Position,
    encode_id_record,
};

/// A record whose hour is further after its commit time joins those that never expire, so that it keeps no
/// part of other records alive.
const FUTURE_HOUR_COUNT_MAX: u64 = 7 * 24;

#[derive(Default)]
struct OpenPart {
    bytes: Vec<u8>,
    last_hour: Option<IdHour>,
}

impl OpenPart {
    fn take_part(&mut self, lane: LaneId) -> (PartKind, Vec<u8>) {
        let OpenPart { bytes, last_hour } = std::mem::take(self);
        (PartKind::Ids { lane, last_hour }, bytes)
    }
}

pub(super) struct IdParts<'a> {
    hasher: IdHasher,
    expiry: &'a IdExpiry,
    /// Each lane's part of permanent records, and that of expiring ones.
    open_parts: BTreeMap<LaneId, [OpenPart; 2]>,
}

impl<'a> IdParts<'a> {
    /// `expiry` is that of the checkpoint's last segment.
    pub fn new(hasher: IdHasher, expiry: &'a IdExpiry) -> IdParts<'a> {
        IdParts { hasher, expiry, open_parts: BTreeMap::new() }
    }

    /// Adds the unexpired IDs of `archived` to `lane`, and returns the parts that they fill.
    pub fn add_batch(
        &mut self,
        lane: LaneId,
        archived: &ArchivedBatch,
    ) -> Vec<(PartKind, Vec<u8>)> {
        let commit_hour = IdTime(archived.time.map_or(0, CommitTime::to_unix_ms)).to_hour();
        let (open_parts, mut full_parts) = (self.open_parts.entry(lane).or_default(), Vec::new());
        for (transaction, position) in archived.batch.iter().zip(archived.first_position.0..) {
            if self.expiry.is_expired(transaction) {
                continue;
            }
            let record =
                self.hasher.build_record(transaction, Position(position), &self.expiry.policies);
            let hour = record.1.get_expiry_hour();
            let hour = hour.filter(|hour| hour.0 <= commit_hour.0 + FUTURE_HOUR_COUNT_MAX);
            let part = &mut open_parts[usize::from(hour.is_some())];
            part.bytes.extend_from_slice(&encode_id_record(record));
            part.last_hour = part.last_hour.max(hour);
            if part.bytes.len() + ID_RECORD_BYTES > PART_BYTES_MAX {
                full_parts.push(part.take_part(lane));
            }
        }
        full_parts
    }

    /// Returns the remaining parts, some of which may be empty.
    pub fn finish_parts(self) -> impl Iterator<Item = (PartKind, Vec<u8>)> {
        (self.open_parts.into_iter())
            .flat_map(|(lane, parts)| parts.map(|mut part| part.take_part(lane)))
    }
}
