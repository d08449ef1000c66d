//! Compares clients' answers with a replica's trace without moving either to another machine.
//!
//! Each side adds a hash of every (position, ID, payload, result) to the sum of its block of
//! positions. Sums of disjoint sets of clients add up. Equal counts and sums show that the replica
//! applied exactly the answered transactions, each once, at the stated position. A second sum has only
//! the positions and results of rejections, which is all that the trace of an apply-only replica states.
//! The sums of one replica of each shard add up to those of the whole order.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::findings::ViolationSet;
use crate::log_file::{HistoryFormat, Record, find_log_files};
use crate::trace_format::TraceFormat;
use crate::{CheckError, Timeline, TimelinePoint, Violation, ViolationKind};

const BLOCK_POSITION_COUNT: u64 = 1 << 16;
/// Higher positions share the last block, so that a wrong answer cannot exhaust the memory.
const BLOCK_COUNT_MAX: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct BlockSum {
    count: u64,
    sum: u64,
    rejection_sum: u64,
}

/// The count and the sum of hashes of a set of transactions, per 65,536 positions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OrderSums {
    blocks: Vec<BlockSum>,
    /// The position of the snapshot that a replica's trace continues, or 0.
    first_position: u64,
    /// Whether the trace is that of an apply-only replica.
    has_only_results: bool,
}

impl OrderSums {
    pub(crate) fn add_record(&mut self, position: u64, record: Record) {
        let index = (position / BLOCK_POSITION_COUNT).min(BLOCK_COUNT_MAX - 1) as usize;
        let sum = if self.has_only_results { 0 } else { record.compute_hash(position, 0) };
        let rejection_sum = match record.get_result() {
            0 => 0,
            _ => record.remove_fingerprints().compute_hash(position, 0),
        };
        self.add_block(index, BlockSum { count: 1, sum, rejection_sum });
    }

    fn add_block(&mut self, index: usize, BlockSum { count, sum, rejection_sum }: BlockSum) {
        if self.blocks.len() <= index {
            self.blocks.resize(index + 1, BlockSum::default());
        }
        let block = &mut self.blocks[index];
        *block = BlockSum {
            count: block.count + count,
            sum: block.sum.wrapping_add(sum),
            rejection_sum: block.rejection_sum.wrapping_add(rejection_sum),
        };
    }

    /// Adds the transactions of other clients.
    pub fn merge(&mut self, other: &OrderSums) {
        other.blocks.iter().enumerate().for_each(|(index, &block)| self.add_block(index, block));
    }

    pub fn count_transactions(&self) -> u64 {
        self.blocks.iter().map(|block| block.count).sum()
    }

    /// Returns whether the sums lack the transactions before a snapshot.
    pub fn is_after_snapshot(&self) -> bool {
        self.first_position > 0
    }

    /// Returns whether the sums lack IDs and payloads.
    pub fn has_only_results(&self) -> bool {
        self.has_only_results
    }

    /// Compares these sums, of the answers of all clients, with those that `replica` has `applied`.
    /// Of a block that starts before the replica's snapshot, only the count is compared.
    pub fn compare_with_replica(&self, replica: &str, applied: &OrderSums) -> Option<Violation> {
        let mut violations = ViolationSet::default();
        let has_only_results = applied.has_only_results;
        let restored_block_count =
            applied.first_position.div_ceil(BLOCK_POSITION_COUNT).min(BLOCK_COUNT_MAX);
        for index in
            0..self.blocks.len().max(applied.blocks.len()).max(restored_block_count as usize)
        {
            let start = index as u64 * BLOCK_POSITION_COUNT;
            let end = start + BLOCK_POSITION_COUNT;
            let restored_count = applied.first_position.clamp(start, end) - start;
            let [answered, mut applied] =
                [self, applied].map(|sums| sums.blocks.get(index).copied().unwrap_or_default());
            if restored_count > 0 {
                applied = BlockSum { count: restored_count + applied.count, ..answered };
            } else if has_only_results {
                applied.sum = answered.sum;
            }
            if answered != applied {
                violations.record(ViolationKind::DifferentSums, || {
                    format!(
                        "in positions {start}..{end}, the answers have {answered:?}, but \
                         {replica} has {applied:?}"
                    )
                });
            }
        }
        violations.into_violations().pop()
    }
}

/// What the last incarnation of one replica applied, and when each incarnation applied its positions.
#[derive(Clone, Debug)]
pub struct TraceSums {
    /// In order of their incarnations; at least one.
    pub timelines: Vec<Timeline>,
    pub sums: OrderSums,
    /// The transactions of the replica's shard, if it has one and its trace starts at position 0.
    pub shard_sums: Option<OrderSums>,
    pub violations: Vec<Violation>,
}

/// Reads all `trace-NAME-N.bin` in `trace_directory`, and sums the last one of each replica.
pub fn sum_traces(trace_directory: &Path) -> Result<Vec<TraceSums>, CheckError> {
    let files = find_log_files(trace_directory, "trace-", ".bin")?;
    let traces = files.chunk_by(|first, second| first.replica == second.replica).map(|files| {
        let (mut timelines, mut violations) = (Vec::new(), ViolationSet::default());
        let mut sums = OrderSums::default();
        for file in files {
            let first_position = file.read_start().map_or(0, |start| start.end_position);
            sums = OrderSums { blocks: Vec::new(), first_position, has_only_results: false };
            let (mut points, mut end_position) = (Vec::new(), first_position);
            TraceFormat.read_blocks(&file.path, &mut |block| {
                let position = block.first_position;
                sums.has_only_results |= block.has_only_results;
                if position != end_position {
                    violations.record(ViolationKind::Gap, || {
                        format!(
                            "{file} applied position={position}; expected position={end_position}"
                        )
                    });
                }
                (position..)
                    .zip(block.records)
                    .for_each(|(at, &record)| sums.add_record(at, record));
                end_position = position + block.records.len() as u64;
                points.push(TimelinePoint { applied_us: block.applied_us, end_position });
            })?;
            let (replica, incarnation) = (file.replica.clone(), file.incarnation);
            timelines.push(Timeline { replica, incarnation, first_position, points });
        }
        let shard_path = files.last().map(|file| file.path.with_extension("shard"));
        let shard_path = shard_path.filter(|path| !sums.is_after_snapshot() && path.exists());
        let shard_sums = shard_path.as_deref().map(sum_shard_trace).transpose()?;
        Ok(TraceSums { timelines, sums, shard_sums, violations: violations.into_violations() })
    });
    traces.collect()
}

fn sum_shard_trace(path: &Path) -> Result<OrderSums, CheckError> {
    let mut sums = OrderSums::default();
    TraceFormat.read_blocks(path, &mut |block| {
        for (position, &record) in (block.first_position..).zip(block.records) {
            sums.add_record(position, record);
        }
    })?;
    Ok(sums)
}
