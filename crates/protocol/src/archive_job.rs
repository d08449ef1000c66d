//! The replicas that divide the archive's uploads and read-backs, and their messages.
//!
//! A request has all jobs that its sender wants from the receiver, and a reply all of them that are finished. Both
//! are repeated, so any message may be lost. A worker that cannot work does not reply.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ClientId, ClusterConfig, EntryId, NodeConfig, OrderPoint, Position, Role, Round};

const REGION_WORKER_COUNT_MAX: usize = 16;

/// A round boundary, with the entry of each lane after which its log continues the order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpanBoundary {
    pub order_point: OrderPoint,
    pub entries: Vec<EntryId>,
}

/// The rounds after `start` and through `end`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub start: SpanBoundary,
    pub end: SpanBoundary,
}

/// The durable blocks of a [`Span`], or of its first rounds if it is large.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadedSpan {
    pub start: OrderPoint,
    pub end: SpanBoundary,
    /// The end position and the hash of each block.
    pub blocks: Vec<(Position, [u8; 32])>,
    pub byte_count: u64,
    /// Covers the results and the commit times in the blocks.
    pub result_checksum: u64,
    /// The clients that have dated IDs in the blocks.
    pub dated_clients: Vec<ClientId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveJobMessage {
    /// From the writer, which has applied `applied_round` with `state_machine`.
    UploadRequest {
        state_machine: String,
        applied_round: Round,
        spans: Vec<Span>,
    },
    UploadReply {
        spans: Vec<UploadedSpan>,
    },
    /// From a retention reporter of the receiver's region: read these segments and their blocks.
    CheckRequest {
        sequences: Vec<u64>,
    },
    /// Each segment with its hash, or with `None` if it or one of its blocks could not be read.
    CheckReply {
        segments: Vec<(u64, Option<[u8; 32]>)>,
    },
}

impl ClusterConfig {
    /// Returns the *workers* of the archive, each with its index in its region: the first 16 apply-only replicas
    /// of each region that have no shard and no statements and are not draining. One alone divides nothing, so
    /// there are none or at least two.
    pub fn list_archive_workers(&self) -> Vec<(usize, &NodeConfig)> {
        let mut region_counts = BTreeMap::new();
        let eligible = self.nodes.iter().filter(|node| {
            node.roles.contains(&Role::Replica)
                && node.apply_only
                && node.tail_shard.is_none()
                && !node.statements
                && !node.draining
        });
        let indexed = eligible.map(|node| {
            (*region_counts.entry(&node.region).and_modify(|index| *index += 1).or_insert(0), node)
        });
        let workers = Vec::from_iter(indexed.filter(|&(index, _)| index < REGION_WORKER_COUNT_MAX));
        let has_archive = self.retention.get_archive_url().is_some();
        if has_archive && workers.len() >= 2 { workers } else { Vec::new() }
    }
}
