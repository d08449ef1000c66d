//! Checkpoints: what a replay of the archive through one segment gives, in *parts* under one manifest.
//!
//! ```text
//! manifest = "LCARCCKP", version: u32 = 1, cluster_id: [16], Checkpoint in the postcard format, hash: [32]
//! ```
//!
//! A manifest lists the whole state, but only the IDs, results and statements since its predecessor.

use std::ops::Range;

use bytes::{BufMut, Bytes};
use lanecast_protocol::{
    ClusterId, CommitTime, ControlState, IdExpiry, IdHour, LaneId, Position, RuleVersion,
    StateDigest,
};
use serde::{Deserialize, Serialize};

use crate::codec::{check_cluster, check_field, read_header, strip_hash, write_header};
use crate::{FormatError, ObjectHash};

const MAGIC: &str = "LCARCCKP";
const FORMAT_VERSION: u32 = 1;
pub(crate) const MANIFEST_BYTES_MAX: u64 = 256 << 20;
pub const PART_BYTES_MAX: usize = 4 << 20;

/// What a part holds. Variants are stored by index, so never reorder them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartKind {
    /// The next bytes of the state machine's snapshot.
    State,
    /// The next bytes of the result log's full blocks.
    Results,
    /// ID records of one lane.
    Ids {
        lane: LaneId,
        /// The highest expiry hour of the records; `None` if the part is kept for ever.
        last_hour: Option<IdHour>,
    },
    /// The next bytes of a statement segment.
    Statements { file_name: String },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The number of the checkpoint that lists it.
    pub number: u64,
    pub kind: PartKind,
    pub byte_count: u32,
    pub hash: ObjectHash,
}

impl Part {
    /// Requires at most [`PART_BYTES_MAX`] of `bytes`.
    pub fn new(number: u64, kind: PartKind, bytes: &[u8]) -> Part {
        assert!(bytes.len() <= PART_BYTES_MAX, "a part cannot have byte_count={}", bytes.len());
        Part { number, kind, byte_count: bytes.len() as u32, hash: blake3::hash(bytes).into() }
    }

    /// Returns whether the part has only IDs that lanes with `expiry` refuse as too old.
    pub fn is_expired(&self, expiry: &IdExpiry) -> bool {
        matches!(self.kind, PartKind::Ids { last_hour: Some(hour), .. } if hour < expiry.horizon.to_hour())
    }
}

/// A manifest. It depends only on the archive, its predecessor, the ID hash key and the program.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Counts from 0.
    pub number: u64,
    /// The number and the hash of the checkpoint that this one extends.
    pub previous: Option<(u64, ObjectHash)>,
    /// The last segment that it covers.
    pub sequence: u64,
    pub segment_hash: ObjectHash,
    /// The number of transactions that it covers.
    pub position: Position,
    /// The commit time of the last one.
    pub time: Option<CommitTime>,
    pub state_machine: String,
    pub rule_version: RuleVersion,
    pub chain_hash: [u8; 32],
    pub state_digest: StateDigest,
    pub refusal_count: u64,
    pub control: ControlState,
    /// Identifies the key under which the IDs are hashed.
    pub key_check: u64,
    /// The full blocks of the result log, and its records after them.
    pub result_block_count: u64,
    pub last_result_records: Vec<(u64, u16)>,
    pub parts: Vec<Part>,
}

impl Checkpoint {
    pub fn encode(&self, cluster_id: ClusterId) -> Bytes {
        let mut output = Vec::new();
        write_header(MAGIC, FORMAT_VERSION, cluster_id, &mut output);
        postcard::to_extend(self, &mut output).expect("a checkpoint is serializable");
        output.put_slice(blake3::hash(&output).as_bytes());
        output.into()
    }

    pub fn iter_state_parts(&self) -> impl Iterator<Item = &Part> {
        self.parts.iter().filter(|part| part.kind == PartKind::State)
    }

    /// It has none if no replica was known to keep statements when it was written.
    pub fn iter_statement_parts(&self) -> impl Iterator<Item = &Part> {
        self.parts.iter().filter(|part| matches!(part.kind, PartKind::Statements { .. }))
    }

    pub fn compute_hash(&self, cluster_id: ClusterId) -> ObjectHash {
        *self.encode(cluster_id).last_chunk().expect("a manifest ends with its hash")
    }

    pub fn decode(cluster_id: ClusterId, object: Bytes) -> Result<Checkpoint, FormatError> {
        let input = &mut strip_hash(&object)?;
        let (version, actual_cluster_id) = read_header(MAGIC, input)?;
        if version != FORMAT_VERSION {
            return Err(FormatError::UnknownVersion(version));
        }
        check_cluster(actual_cluster_id, cluster_id)?;
        let checkpoint: Checkpoint = postcard::from_bytes(input)
            .map_err(|error| FormatError::InvalidField(error.to_string()))?;
        if checkpoint.previous.is_some_and(|(number, _)| number >= checkpoint.number) {
            return Err(FormatError::InvalidField("previous is not below number".to_owned()));
        }
        for part in &checkpoint.parts {
            check_field("part.number", part.number, checkpoint.number)?;
            if let PartKind::Statements { file_name } = &part.kind
                && (file_name.contains('/') || file_name.starts_with('.') || file_name.is_empty())
            {
                return Err(FormatError::InvalidField(format!(
                    "a part has file_name={file_name:?}"
                )));
            }
        }
        Ok(checkpoint)
    }
}

/// A checkpoint with its predecessors, oldest first. It is not empty.
#[derive(Clone, Debug)]
pub struct CheckpointChain(pub(crate) Vec<Checkpoint>);

impl CheckpointChain {
    pub fn get_last(&self) -> &Checkpoint {
        self.0.last().expect("a chain is not empty")
    }

    pub fn as_slice(&self) -> &[Checkpoint] {
        &self.0
    }

    /// Returns the positions that the checkpoint at `index` adds to its predecessor.
    pub fn get_added_positions(&self, index: usize) -> Range<Position> {
        let previous = self.0[..index].last();
        previous.map_or(Position(0), |previous| previous.position)..self.0[index].position
    }

    /// Iterates, oldest first, over the parts that a restore of the last checkpoint with `expiry` reads.
    pub fn iter_parts<'a>(&'a self, expiry: &'a IdExpiry) -> impl Iterator<Item = &'a Part> {
        let last_number = self.get_last().number;
        self.0.iter().flat_map(|checkpoint| &checkpoint.parts).filter(move |part| {
            !part.is_expired(expiry) && (part.kind != PartKind::State || part.number == last_number)
        })
    }
}
