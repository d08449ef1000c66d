//! Blocks: consecutive batches of the global order, with their results.
//!
//! ```text
//! block = "LCARCBLK", version: u32, cluster_id: [16], first_position: u64, batch...
//! batch = round: u64, entry_hash: u64, time: u64, lane: u16, record_bytes: u32, record...,
//!         result: u16 per record
//! ```
//!
//! `time` is the commit time in milliseconds, or 0. Version 1 lacks it and `lane`.

use bytes::{Buf, BufMut, Bytes};
use lanecast_protocol::{
    Batch, ChainHash, ClusterId, CommitTime, LaneId, Position, ResultCode, Round,
};

use crate::codec::{
    BASE_FORMAT_VERSION, check_cluster, check_field, read_header, read_slice, write_header,
};
use crate::{FormatError, ObjectHash};

const MAGIC: &str = "LCARCBLK";
const HEADER_BYTES: usize = 36;
const BATCH_HEADER_BYTES: usize = 30;
const UNKNOWN_LANE: LaneId = LaneId(u16::MAX);
pub(crate) const BLOCK_BYTES_MAX: u64 = 32 << 20;

/// One committed batch of one lane, which is not empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchivedBatch {
    pub round: Round,
    pub first_position: Position,
    /// The chain hash of the batch's entry in its lane's log.
    pub entry_hash: ChainHash,
    /// The commit time of its positions.
    pub time: Option<CommitTime>,
    /// `None` in a block of version 1.
    pub lane: Option<LaneId>,
    pub batch: Batch,
    /// One element per transaction of `batch`.
    pub results: Vec<ResultCode>,
}

impl ArchivedBatch {
    pub fn get_end_position(&self) -> Position {
        Position(self.first_position.0 + u64::from(self.batch.get_count()))
    }

    /// Compares the results with those that a replay gives for the first transactions.
    pub fn check_results(&self, replayed: &[ResultCode]) -> Result<(), String> {
        let mut pairs = (self.first_position.0..).zip(self.results.iter().zip(replayed));
        match pairs.find(|(_, (stored, replayed))| stored != replayed) {
            Some((position, (stored, replayed))) => Err(format!(
                "position={position} has result={stored}, but the replay gives {replayed}"
            )),
            None => Ok(()),
        }
    }

    /// Returns the size that this batch takes in a block.
    pub fn get_encoded_bytes(&self) -> usize {
        BATCH_HEADER_BYTES + self.batch.as_bytes().len() + 2 * self.results.len()
    }
}

/// Identifies the block that holds the positions from `first_position` and below `end_position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockReference {
    pub first_position: Position,
    pub end_position: Position,
    pub hash: ObjectHash,
}

/// Encodes `batches`, which must be consecutive, and at least one.
pub fn encode_block(cluster_id: ClusterId, batches: &[ArchivedBatch]) -> (BlockReference, Bytes) {
    let byte_count =
        HEADER_BYTES + batches.iter().map(ArchivedBatch::get_encoded_bytes).sum::<usize>();
    assert!(byte_count as u64 <= BLOCK_BYTES_MAX, "a block cannot have byte_count={byte_count}");
    let first_position = batches[0].first_position;
    let mut output = Vec::with_capacity(byte_count);
    write_header(MAGIC, BASE_FORMAT_VERSION, cluster_id, &mut output);
    output.put_u64_le(first_position.0);
    let mut end_position = first_position;
    for archived in batches {
        assert_eq!(archived.first_position, end_position, "gap between the batches of a block");
        assert_eq!(archived.results.len(), archived.batch.get_count() as usize);
        end_position = archived.get_end_position();
        output.put_u64_le(archived.round.0);
        output.put_u64_le(archived.entry_hash.0);
        output.put_u64_le(archived.time.map_or(0, CommitTime::to_unix_ms));
        output.put_u16_le(archived.lane.unwrap_or(UNKNOWN_LANE).0);
        output.put_u32_le(archived.batch.as_bytes().len() as u32);
        output.put_slice(archived.batch.as_bytes());
        archived.batch.assert_intact();
        output.extend(archived.results.iter().flat_map(|result| result.0.to_le_bytes()));
    }
    let hash = blake3::hash(&output).into();
    (BlockReference { first_position, end_position, hash }, output.into())
}

/// Checks that `input` is the block `reference`, and returns its batches, which share `input`.
pub fn decode_block(
    cluster_id: ClusterId,
    reference: &BlockReference,
    mut input: Bytes,
) -> Result<Vec<ArchivedBatch>, FormatError> {
    if blake3::hash(&input) != reference.hash {
        return Err(FormatError::HashMismatch);
    }
    let (version, actual_cluster_id) = read_header(MAGIC, &mut input)?;
    if version > BASE_FORMAT_VERSION {
        return Err(FormatError::UnknownVersion(version));
    }
    check_cluster(actual_cluster_id, cluster_id)?;
    let mut position = reference.first_position;
    check_field("first_position", input.try_get_u64_le()?, position.0)?;
    let mut batches = Vec::new();
    while !input.is_empty() {
        let archived = read_batch(version, position, &mut input)?;
        let count = u64::from(archived.batch.get_count());
        if count == 0 || count > reference.end_position.0.saturating_sub(position.0) {
            return Err(FormatError::InvalidField(format!(
                "the batch at position={position} has transaction_count={count}, in a block with \
                 end_position={}",
                reference.end_position
            )));
        }
        position = archived.get_end_position();
        batches.push(archived);
    }
    check_field("end_position", position.0, reference.end_position.0)?;
    Ok(batches)
}

fn read_batch(
    version: u32,
    first_position: Position,
    input: &mut Bytes,
) -> Result<ArchivedBatch, FormatError> {
    let (round, entry_hash) = (Round(input.try_get_u64_le()?), ChainHash(input.try_get_u64_le()?));
    let unix_ms = if version >= 2 { input.try_get_u64_le()? } else { 0 };
    let time = CommitTime::from_unix_ms(unix_ms);
    check_field("time", unix_ms, time.map_or(0, CommitTime::to_unix_ms))?;
    let lane = if version >= 2 { LaneId(input.try_get_u16_le()?) } else { UNKNOWN_LANE };
    let lane = Some(lane).filter(|&lane| lane != UNKNOWN_LANE);
    let record_bytes = input.try_get_u32_le()? as usize;
    let batch = Batch::from_bytes(read_slice(input, record_bytes)?).map_err(|error| {
        FormatError::InvalidField(format!("in the batch at position={first_position}, {error}"))
    })?;
    let codes = read_slice(input, 2 * batch.get_count() as usize)?;
    let results = codes.as_chunks().0.iter().map(|&code| ResultCode(u16::from_le_bytes(code)));
    Ok(ArchivedBatch {
        round,
        first_position,
        entry_hash,
        time,
        lane,
        batch,
        results: results.collect(),
    })
}
