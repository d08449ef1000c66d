//! Segments: the links of the archive's hash chain. Each covers whole rounds.
//!
//! ```text
//! segment = "LCARCSEG", version: u32, cluster_id: [16], sequence: u64, previous_hash: [32],
//!           first_position: u64, end_round: u64, name_bytes: u16, state_machine,
//!           lane_count: u16, (index: u64, chain_hash: u64) * lane_count,
//!           block_count: u16, (end_position: u64, hash: [32]) * block_count,
//!           has_sample: u8, (position: u64, chain_hash: [32], state_digest: [32]) * has_sample,
//!           generation_id: u64, universal_horizon: u64,
//!           horizon: u64, policy_count: u32, (client_id: u32, policy: u8) * policy_count, hash: [32]
//! ```
//!
//! Versions 2 and 3 lack `horizon` and the policies, and version 1 also the two fields before them.
//! Each is 0 if there is none.

use bytes::{Buf, BufMut, Bytes};
use lanecast_protocol::{
    ChainHash, ClientId, ClusterId, EntryId, IdExpiry, IdPolicy, IdTime, LogIndex, OrderPoint,
    Position, Round, StateSample,
};

use crate::codec::{
    BASE_FORMAT_VERSION, FORMAT_VERSION, check_field, read_array, read_header, read_slice,
    write_header,
};
use crate::{BlockReference, FormatError, ObjectHash};

const MAGIC: &str = "LCARCSEG";
pub(crate) const SEGMENT_BYTES_MAX: u64 = 1 << 20;
/// The most blocks that a writer lists in one segment.
pub const SEGMENT_BLOCK_COUNT_MAX: usize = 1024;

/// The round boundary at which a segment ends.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SegmentEnd {
    pub order_point: OrderPoint,
    /// For each lane, the entry after which its log continues the archive.
    pub entries: Vec<EntryId>,
}

/// What a writer adds to the archive.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SegmentContents {
    /// The name of the state machine that produced the results.
    pub state_machine: String,
    /// Consecutive, from the end of the previous segment to `end`. An idle order has none.
    pub blocks: Vec<BlockReference>,
    pub end: SegmentEnd,
    /// The writer's hashes at the end of one of this segment's batches.
    pub sample: Option<StateSample>,
    /// The generation that the last restore from this archive has started. It is not 0.
    pub generation_id: Option<u64>,
    /// The union of what the lanes are known to have committed.
    pub id_expiry: IdExpiry,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Segment {
    pub cluster_id: ClusterId,
    /// Counts from 0.
    pub sequence: u64,
    /// All zeros in the first segment.
    pub previous_hash: ObjectHash,
    pub first_position: Position,
    pub contents: SegmentContents,
    /// The hash of the encoding of the other fields.
    pub hash: ObjectHash,
}

/// Returns the `sequence`, `previous_hash` and `first_position` of the segment after `previous`.
fn compute_link(previous: Option<&Segment>) -> (u64, ObjectHash, Position) {
    previous.map_or_else(Default::default, |previous| {
        (previous.sequence + 1, previous.hash, previous.get_end_position())
    })
}

impl Segment {
    /// Creates the segment that follows `previous`.
    pub fn new(
        cluster_id: ClusterId,
        previous: Option<&Segment>,
        contents: SegmentContents,
    ) -> Segment {
        let (sequence, previous_hash, first_position) = compute_link(previous);
        let end_position = contents.blocks.iter().fold(first_position, |position, block| {
            assert_eq!(block.first_position, position, "gap in segment={sequence}");
            block.end_position
        });
        assert_eq!(end_position, contents.end.order_point.position, "gap in segment={sequence}");
        assert!(contents.blocks.len() <= SEGMENT_BLOCK_COUNT_MAX);
        let mut segment = Segment {
            cluster_id,
            sequence,
            previous_hash,
            first_position,
            contents,
            hash: [0; 32],
        };
        segment.hash = blake3::hash(&segment.encode_fields()).into();
        segment
    }

    pub fn get_end_position(&self) -> Position {
        self.contents.end.order_point.position
    }

    /// Returns the block that holds `position`.
    pub fn find_block(&self, position: Position) -> Option<&BlockReference> {
        let blocks = &self.contents.blocks;
        let index = blocks.partition_point(|block| block.end_position <= position);
        blocks.get(index).filter(|block| block.first_position <= position)
    }

    /// Checks that this segment directly follows `previous` in the chain.
    pub fn check_link(&self, previous: Option<&Segment>) -> Result<(), FormatError> {
        let (sequence, previous_hash, first_position) = compute_link(previous);
        check_field("sequence", self.sequence, sequence)?;
        if self.previous_hash != previous_hash {
            return Err(FormatError::InvalidField(format!(
                "the object has previous_hash={}; expected {}",
                hex::encode(self.previous_hash),
                hex::encode(previous_hash)
            )));
        }
        check_field("first_position", self.first_position.0, first_position.0)
    }

    pub fn encode(&self) -> Bytes {
        let mut output = self.encode_fields();
        output.put_slice(&self.hash);
        output.into()
    }

    pub fn decode(object: Bytes) -> Result<Segment, FormatError> {
        let (fields, &hash) = object.split_last_chunk().ok_or(FormatError::Truncated)?;
        if blake3::hash(fields) != hash {
            return Err(FormatError::HashMismatch);
        }
        let input = &mut object.slice(..fields.len());
        let (version, cluster_id) = read_header(MAGIC, input)?;
        let (sequence, previous_hash) = (input.try_get_u64_le()?, read_array(input)?);
        let first_position = Position(input.try_get_u64_le()?);
        let contents = read_contents(version, first_position, input)?;
        check_field("trailing_bytes", input.len() as u64, 0)?;
        Ok(Segment { cluster_id, sequence, previous_hash, first_position, contents, hash })
    }

    fn encode_fields(&self) -> Vec<u8> {
        let SegmentContents { state_machine, blocks, end, sample, generation_id, id_expiry } =
            &self.contents;
        let convert_length = |length| u16::try_from(length).expect("a length exceeds 65535");
        let mut output = Vec::new();
        let version =
            if has_policy_fields(id_expiry) { FORMAT_VERSION } else { BASE_FORMAT_VERSION };
        write_header(MAGIC, version, self.cluster_id, &mut output);
        output.put_u64_le(self.sequence);
        output.put_slice(&self.previous_hash);
        output.put_u64_le(self.first_position.0);
        output.put_u64_le(end.order_point.round.0);
        output.put_u16_le(convert_length(state_machine.len()));
        output.put_slice(state_machine.as_bytes());
        output.put_u16_le(convert_length(end.entries.len()));
        for entry in &end.entries {
            output.put_u64_le(entry.index.0);
            output.put_u64_le(entry.hash.0);
        }
        output.put_u16_le(convert_length(blocks.len()));
        for block in blocks {
            output.put_u64_le(block.end_position.0);
            output.put_slice(&block.hash);
        }
        output.put_u8(sample.is_some().into());
        if let Some(sample) = sample {
            output.put_u64_le(sample.position.0);
            output.put_slice(&sample.chain_hash);
            output.put_slice(&sample.state_digest);
        }
        output.put_u64_le(generation_id.unwrap_or(0));
        output.put_u64_le(id_expiry.universal_horizon.0);
        if has_policy_fields(id_expiry) {
            output.put_u64_le(id_expiry.horizon.0);
            output.put_u32_le(id_expiry.policies.as_slice().len() as u32);
            for &(client_id, policy) in id_expiry.policies.as_slice() {
                output.put_u32_le(client_id.0);
                output.put_u8(policy as u8);
            }
        }
        output
    }
}

/// Returns whether a segment with `id_expiry` has version 4.
fn has_policy_fields(id_expiry: &IdExpiry) -> bool {
    id_expiry.horizon > IdTime(0) || !id_expiry.policies.as_slice().is_empty()
}

fn read_policy(input: &mut Bytes) -> Result<(ClientId, IdPolicy), FormatError> {
    let client_id = ClientId(input.try_get_u32_le()?);
    let index = input.try_get_u8()?;
    let policy = IdPolicy::ALL.get(usize::from(index));
    Ok((
        client_id,
        *policy.ok_or_else(|| FormatError::InvalidField(format!("unknown policy={index}")))?,
    ))
}

fn read_contents(
    version: u32,
    mut position: Position,
    input: &mut Bytes,
) -> Result<SegmentContents, FormatError> {
    let round = Round(input.try_get_u64_le()?);
    let name_bytes = input.try_get_u16_le()?;
    let state_machine = String::from_utf8(read_slice(input, name_bytes.into())?.into())
        .map_err(|_| FormatError::InvalidField("state_machine is not UTF-8".to_owned()))?;
    let mut entries = Vec::new();
    for _ in 0..input.try_get_u16_le()? {
        let (index, hash) = (LogIndex(input.try_get_u64_le()?), ChainHash(input.try_get_u64_le()?));
        entries.push(EntryId { index, hash });
    }
    let mut blocks = Vec::new();
    for _ in 0..input.try_get_u16_le()? {
        let (end_position, hash) = (Position(input.try_get_u64_le()?), read_array(input)?);
        if end_position <= position {
            let cause = format!("a block has the empty range {position}..{end_position}");
            return Err(FormatError::InvalidField(cause));
        }
        blocks.push(BlockReference { first_position: position, end_position, hash });
        position = end_position;
    }
    let sample = match input.try_get_u8()? {
        0 => None,
        1 => Some(StateSample {
            position: Position(input.try_get_u64_le()?),
            chain_hash: read_array(input)?,
            state_digest: read_array(input)?,
        }),
        flag => return Err(FormatError::InvalidField(format!("has_sample={flag} is not 0 or 1"))),
    };
    let end = SegmentEnd { order_point: OrderPoint { round, position }, entries };
    let mut read_field = || if version >= 2 { input.try_get_u64_le() } else { Ok(0) };
    let generation_id = Some(read_field()?).filter(|&id| id != 0);
    let mut id_expiry =
        IdExpiry { universal_horizon: IdTime(read_field()?), ..IdExpiry::default() };
    if version >= 4 {
        id_expiry.horizon = IdTime(input.try_get_u64_le()?);
        let policies: Vec<_> =
            (0..input.try_get_u32_le()?).map(|_| read_policy(input)).collect::<Result<_, _>>()?;
        id_expiry.policies = policies.iter().copied().collect();
        if id_expiry.policies.as_slice() != policies || !has_policy_fields(&id_expiry) {
            return Err(FormatError::InvalidField(format!(
                "a segment of version={version} needs a horizon or policies, in ascending order of client_id"
            )));
        }
    }
    Ok(SegmentContents { state_machine, blocks, end, sample, generation_id, id_expiry })
}
