//! The messages with which replicas catch up from snapshots. See `docs/recovery-internals.md`.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    CommitTime, EntryId, NodeId, OrderPoint, Position, Round, RuleVersion, StateDigest, StateSample,
};

/// The metadata of a snapshot: everything but the state machine's bytes. Correct replicas of one
/// state machine build equal manifests for one round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotManifest {
    pub state_machine: String,
    pub order_point: OrderPoint,
    /// For each lane, the entry after which a replica continues.
    pub entries: Vec<EntryId>,
    pub chain_hash: [u8; 32],
    pub state_digest: StateDigest,
    /// The full blocks of the result log.
    pub result_block_count: u64,
    /// The records of the result log after those blocks.
    pub last_result_records: Vec<(u64, u16)>,
    /// The size of what the state machine wrote.
    pub state_bytes: u64,
    /// The part of `state_bytes` that each chunk but the last one holds.
    pub chunk_bytes: u32,
    /// The wrapping sum of the chunks' checksums.
    pub content_checksum: u64,
    /// The version under which the next position is applied. The manifests of clients and of earlier
    /// releases lack it, so an offer and a manifest file encode it separately.
    #[serde(skip)]
    pub rule_version: RuleVersion,
}

impl SnapshotManifest {
    pub fn get_round(&self) -> Round {
        self.order_point.round
    }

    pub fn to_sample(&self) -> StateSample {
        let SnapshotManifest { order_point, chain_hash, state_digest, .. } = *self;
        StateSample { position: order_point.position, chain_hash, state_digest }
    }
}

/// A message between two replicas. A replica ignores requests for another state machine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotMessage {
    /// Asks for an `Offer`. The receiver keeps the snapshot at `selected` for a while, and takes one
    /// at or after `requested_round` if it has none. `applied_position` is the sender's.
    OfferRequest {
        state_machine: String,
        selected: Option<OrderPoint>,
        requested_round: Option<Round>,
        applied_position: Position,
    },
    Offer(SnapshotOffer),
    /// Asks for chunks of an offered snapshot.
    ChunkRequest {
        round: Round,
        indexes: Vec<u64>,
    },
    /// A chunk as it is stored, with its checksum.
    Chunk {
        round: Round,
        index: u64,
        bytes: Bytes,
    },
    /// Asks for the blocks of the result log from `first_block`.
    ResultBlockRequest {
        state_machine: String,
        first_block: u64,
    },
    /// Consecutive blocks as they are stored, from the first one at or after the requested one that the
    /// sender has; none if it has no such block or runs another state machine. Unless `is_final`, the sender may yet
    /// regain or release a block that it has omitted.
    ResultBlocks {
        first_block: u64,
        bytes: Bytes,
        is_final: bool,
    },
    /// A request to the receiver's [`crate::HistoryIndex`].
    IndexRequest {
        state_machine: String,
        request_id: u64,
        request: Vec<u8>,
    },
    /// Empty if the sender has no index.
    IndexReply {
        request_id: u64,
        bytes: Bytes,
    },
    /// Asks for the commit time of `position` in the order of `epoch`. A replica of any state machine answers if
    /// it serves that position.
    CommitTimeRequest {
        epoch: u64,
        position: Position,
    },
    CommitTimeReply {
        epoch: u64,
        position: Position,
        time: Option<CommitTime>,
    },
    Verification(VerificationReport),
}

/// What a replica that keeps a base snapshot has read back. See `docs/retention.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerificationReport {
    pub epoch: u64,
    /// That of the sender's cluster file. It may be 0 if no replica in that file keeps statements.
    pub revision: u64,
    /// Whether the sender runs the cluster's state machine.
    pub is_primary: bool,
    /// Whether the sender has a [`crate::HistoryIndex`].
    pub has_index: bool,
    /// Two replicas have read back everything below this position.
    pub verified_position: Position,
    /// The sender has read back its snapshot at this point, and all from `verified_position` up to it.
    pub end: Option<OrderPoint>,
}

/// What a replica can contribute to another one's catch-up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotOffer {
    /// The sender's durable snapshots.
    #[serde(with = "versioned_manifests")]
    pub manifests: Vec<SnapshotManifest>,
    /// Whether the sender is at the head of the order, so that it can take a fresh snapshot.
    pub is_current: bool,
    /// Whether the sender is at most a few seconds behind, so that it can take one with that delay.
    pub is_near_head: bool,
    /// The sender's own hashes at the position of `selected`, if it has them.
    pub sample: Option<StateSample>,
    /// An independent replica has confirmed the sender's states through this position.
    pub confirmed_position: Position,
    /// Whether one other than the receiver runs, and so would confirm a later snapshot.
    pub has_confirming_peer: bool,
    /// Present if the sender's state is an unconfirmed copy.
    pub origin: Option<StateOrigin>,
    /// The last samples at or before `applied_position` of the states that the sender's descends from.
    pub ancestor_samples: Vec<StateSample>,
}

/// Encodes each manifest with its `rule_version`.
mod versioned_manifests {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::{RuleVersion, SnapshotManifest};

    pub fn serialize<S: Serializer>(
        manifests: &[SnapshotManifest],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(manifests.iter().map(|manifest| (manifest, manifest.rule_version)))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Vec<SnapshotManifest>, D::Error> {
        let pairs = Vec::<(SnapshotManifest, RuleVersion)>::deserialize(deserializer)?;
        let join_pair = |(manifest, rule_version)| SnapshotManifest { rule_version, ..manifest };
        Ok(pairs.into_iter().map(join_pair).collect())
    }
}

/// The replica from whose snapshot at `position` a state descends. The two count as one opinion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateOrigin {
    pub node: NodeId,
    pub position: Position,
}

/// A replica's hashes at the end of a round. `state_digest` is missing if it was not computed there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppliedHashes {
    pub position: Position,
    pub chain_hash: [u8; 32],
    pub state_digest: Option<StateDigest>,
}

impl From<StateSample> for AppliedHashes {
    fn from(StateSample { position, chain_hash, state_digest }: StateSample) -> AppliedHashes {
        AppliedHashes { position, chain_hash, state_digest: Some(state_digest) }
    }
}

/// What a replica reports about its snapshots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "WireSnapshotStatus", into = "WireSnapshotStatus")]
pub struct SnapshotStatus {
    /// The newest durable snapshot.
    pub latest: Option<OrderPoint>,
    pub transfer: Option<TransferStatus>,
    /// The snapshots of other replicas that this process has restored.
    pub transfer_count: u64,
    /// The blocks of the result log that are still to be copied from a peer or recomputed.
    pub missing_result_block_count: u64,
    /// The result of [`crate::HistoryIndex::is_backfill_pending`].
    pub is_rebuilding_statements: bool,
    /// Whether no peer has confirmed the state that the replica had 2 s ago.
    pub is_withholding_results: bool,
    /// The base snapshot of a replica that keeps one, or the start of the order until it has one. This field and the
    /// next are not sent, so only the replica's own metrics have them.
    pub base: Option<OrderPoint>,
    /// The blocks of the result log that no replica has or can recompute.
    pub lost_result_block_count: u64,
}

/// The layout of wire version 2. The last field is `missing_result_block_count` and two flags.
type WireSnapshotStatus = (Option<OrderPoint>, Option<TransferStatus>, u64, u64);

/// Encodes `is_rebuilding_statements`. Version 0.2.0 decodes it as missing results, so also as not ready.
const REBUILD_FLAG: u64 = 1 << 63;
/// Encodes `is_withholding_results`, which versions up to 0.3.0 decode in the same way.
const WITHHOLDING_FLAG: u64 = 1 << 62;

impl From<SnapshotStatus> for WireSnapshotStatus {
    fn from(status: SnapshotStatus) -> WireSnapshotStatus {
        let count_and_flag = status.missing_result_block_count
            | if status.is_rebuilding_statements { REBUILD_FLAG } else { 0 }
            | if status.is_withholding_results { WITHHOLDING_FLAG } else { 0 };
        (status.latest, status.transfer, status.transfer_count, count_and_flag)
    }
}

impl From<WireSnapshotStatus> for SnapshotStatus {
    fn from((latest, transfer, transfer_count, count_and_flag): WireSnapshotStatus) -> Self {
        SnapshotStatus {
            latest,
            transfer,
            transfer_count,
            missing_result_block_count: count_and_flag & !(REBUILD_FLAG | WITHHOLDING_FLAG),
            is_rebuilding_statements: count_and_flag & REBUILD_FLAG != 0,
            is_withholding_results: count_and_flag & WITHHOLDING_FLAG != 0,
            ..SnapshotStatus::default()
        }
    }
}

/// How far a replica has come in fetching a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferStatus {
    /// The replica needs a snapshot, and no peer has offered a suitable one yet. Or it has restored one
    /// that only its donor had, and waits for a peer to agree with it.
    WaitingForOffer,
    /// It applies the archive, unless a peer offers a snapshot.
    ReplayingArchive,
    Downloading {
        donor: NodeId,
        position: Position,
        received_bytes: u64,
        state_bytes: u64,
    },
}
