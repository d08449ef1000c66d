//! Which banks may read each transaction of a chunk.
//!
//! With it, a tail touches only its own transactions, so the cost of all tails together grows with
//! the stream and not with their number. It is a hash table whose chains ascend by row, and is built
//! without sorting.

use lanecast_protocol::{Batch, ClientId, RecordChecksum, ResultCode, StateMachine, Transaction};

const BUCKET_COUNT_MAX: usize = 4096;
const END_OF_CHAIN: u32 = u32::MAX;

/// Where a transaction's record is in its chunk, and what it held when the index was built.
#[derive(Clone, Copy)]
pub(super) struct RowLocation {
    pub batch_index: u32,
    pub byte_offset: u32,
    checksum: RecordChecksum,
    result: ResultCode,
}

impl RowLocation {
    pub fn matches_row(&self, transaction: Transaction<'_>, result: ResultCode) -> bool {
        (self.checksum, self.result) == (RecordChecksum::from_transaction(transaction), result)
    }
}

/// A row that `client_id` may be allowed to read.
struct Candidate {
    client_id: ClientId,
    row_index: u32,
    next_index: u32,
}

pub(super) struct ReaderIndex {
    locations: Vec<RowLocation>,
    candidates: Vec<Candidate>,
    /// The first candidate of each bucket. The length is a power of two.
    chain_heads: Vec<u32>,
    /// The rows whose readers the state machine does not list.
    unlisted_rows: Vec<u32>,
}

impl ReaderIndex {
    /// Requires one element of `results` per transaction of `batches`.
    pub fn new(
        batches: &[Batch],
        results: &[ResultCode],
        state_machine: &impl StateMachine,
    ) -> ReaderIndex {
        let mut locations = Vec::with_capacity(results.len());
        let mut candidates = Vec::with_capacity(2 * results.len());
        let (mut unlisted_rows, mut readers) = (Vec::new(), Vec::new());
        for (batch, batch_index) in batches.iter().zip(0..) {
            let mut byte_offset = 0;
            for transaction in batch.iter() {
                let (row_index, result) = (locations.len() as u32, results[locations.len()]);
                readers.clear();
                // No bank reads a control record.
                if transaction.is_control_record()
                    || state_machine.list_readers(transaction, result, &mut readers)
                {
                    let build_candidate =
                        |&client_id| Candidate { client_id, row_index, next_index: END_OF_CHAIN };
                    candidates.extend(readers.iter().map(build_candidate));
                } else {
                    unlisted_rows.push(row_index);
                }
                let checksum = RecordChecksum::from_transaction(transaction);
                locations.push(RowLocation { batch_index, byte_offset, checksum, result });
                byte_offset += transaction.get_record_bytes() as u32;
            }
        }
        let bucket_count = candidates.len().next_power_of_two().min(BUCKET_COUNT_MAX);
        let mut chain_heads = vec![END_OF_CHAIN; bucket_count];
        for (index, candidate) in candidates.iter_mut().enumerate().rev() {
            let head = &mut chain_heads[candidate.client_id.0 as usize & (bucket_count - 1)];
            candidate.next_index = std::mem::replace(head, index as u32);
        }
        ReaderIndex { locations, candidates, chain_heads, unlisted_rows }
    }

    /// Iterates over the rows from `first_row_index` that `client_id` may be allowed to read, in
    /// order and once each.
    pub fn iter_rows(
        &self,
        client_id: ClientId,
        first_row_index: u32,
    ) -> impl Iterator<Item = (u32, RowLocation)> {
        let get_candidate = |index: u32| self.candidates.get(index as usize);
        let head = self.chain_heads[client_id.0 as usize & (self.chain_heads.len() - 1)];
        let mut chain = get_candidate(head);
        let skipped_count = self.unlisted_rows.partition_point(|&row| row < first_row_index);
        let mut unlisted_rows = self.unlisted_rows[skipped_count..].iter().copied().peekable();
        let mut next_row_index = first_row_index;
        std::iter::from_fn(move || {
            while let Some(skipped) =
                chain.filter(|next| next.client_id != client_id || next.row_index < next_row_index)
            {
                chain = get_candidate(skipped.next_index);
            }
            let listed_row = chain.map(|candidate| candidate.row_index);
            let is_first = |&row: &u32| listed_row.is_none_or(|listed_row| row < listed_row);
            let row_index = unlisted_rows.next_if(is_first).or(listed_row)?;
            next_row_index = row_index + 1;
            Some((row_index, self.locations[row_index as usize]))
        })
    }
}
