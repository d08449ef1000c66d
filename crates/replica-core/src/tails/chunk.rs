//! The applied batches of a range of positions, with their results: the unit that tails share, live and
//! in history. On a replica with a shard, it lacks the batches of the other lanes.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::time::Duration;

use lanecast_protocol::{
    Batch, ClientId, CommitTime, LaneId, Position, ResultCode, StateMachine, TailShard, Timestamp,
    Transaction, find_time, push_time,
};

use super::reader_index::ReaderIndex;
use crate::result_log::BatchResults;
use crate::stream::StreamCursor;

/// A chunk ends with the batch or round that brings it to this size.
pub(super) const CHUNK_BYTES: usize = 1 << 20;
/// What a search of the index counts as scanned, besides the records that it finds.
const INDEX_SEARCH_BYTES: usize = 256;
/// The least size that a chunk counts as, which covers its cursor.
const CHUNK_BYTES_MIN: usize = 4096;
/// Tails that read a whole chunk within this time share one verification of it.
const VERIFICATION_INTERVAL: Duration = Duration::from_millis(50);

/// Where a batch of a chunk is from.
struct BatchOrigin {
    first_position: Position,
    /// The indexes of its transactions among those of the chunk.
    rows: Range<u32>,
    lane: Option<LaneId>,
}

impl BatchOrigin {
    fn get_position(&self, row_index: u32) -> Position {
        Position(self.first_position.0 + u64::from(row_index - self.rows.start))
    }

    fn is_in_shard(&self, shard: Option<TailShard>) -> bool {
        shard.zip(self.lane).is_none_or(|(shard, lane)| shard.contains_lane(lane))
    }
}

#[derive(Default)]
pub(super) struct Chunk {
    /// A point in the lanes' logs at or before the first position, if one is known.
    pub cursor: Option<Arc<StreamCursor>>,
    positions: Range<Position>,
    batches: Vec<Batch>,
    /// One element per batch.
    origins: Vec<BatchOrigin>,
    /// One element per transaction.
    results: Vec<ResultCode>,
    /// The positions at which the commit time changes.
    times: Vec<(Position, CommitTime)>,
    byte_count: usize,
    index: Option<ReaderIndex>,
    /// The wrapping sum of `results`.
    result_sum: u32,
    next_verification: Timestamp,
}

fn sum_results(results: &[ResultCode]) -> u32 {
    results.iter().fold(0, |sum, result| sum.wrapping_add(result.0.into()))
}

impl Chunk {
    /// Creates a chunk without positions, which continues at `start`.
    pub fn new(start: Position, cursor: Option<Arc<StreamCursor>>) -> Chunk {
        Chunk { cursor, positions: start..start, ..Chunk::default() }
    }

    pub fn get_positions(&self) -> Range<Position> {
        self.positions.clone()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count.max(CHUNK_BYTES_MIN)
    }

    pub fn is_empty(&self) -> bool {
        self.positions.is_empty()
    }

    /// Adds the positions below `end`, which are of lanes outside the replica's shard.
    pub fn skip_positions(&mut self, end: Position) {
        self.positions.end = self.positions.end.max(end);
    }

    /// Requires that `batch` follows the last position or holds `start`, and one element of `results`
    /// per transaction.
    pub fn push_batch(
        &mut self,
        (first_position, lane): (Position, Option<LaneId>),
        mut batch: Batch,
        results: &BatchResults,
    ) {
        let BatchResults { codes: results, time } = results;
        if self.is_empty() && first_position < self.positions.start {
            self.positions = first_position..first_position;
        }
        assert_eq!(first_position, self.positions.end, "gap between the batches of a chunk");
        assert_eq!(results.len(), batch.get_count() as usize, "expected one result per position");
        let first_row_index = self.results.len() as u32;
        let rows = first_row_index..first_row_index + batch.get_count();
        self.origins.push(BatchOrigin { first_position, rows, lane });
        self.positions.end.0 += u64::from(batch.get_count());
        self.byte_count += batch.as_bytes().len();
        self.results.extend_from_slice(results);
        self.result_sum = self.result_sum.wrapping_add(sum_results(results));
        // A batch from the archive has none yet.
        batch.add_checksum();
        self.batches.push(batch);
        push_time(&mut self.times, first_position, *time);
    }

    /// Call it before a tail reads the chunk: a peer's confirmation does not cover this copy of the transactions.
    /// A reader of the index verifies only its own rows, in `visit_candidates`.
    ///
    /// # Panics
    /// If this process's memory has changed a batch or a result.
    pub fn verify_for_reader(&mut self, now: Timestamp, client_id: ClientId) {
        if self.find_index(client_id).is_none() && now >= self.next_verification {
            self.next_verification = now + VERIFICATION_INTERVAL;
            self.assert_intact();
        }
    }

    fn assert_intact(&self) {
        self.batches.iter().for_each(Batch::assert_intact);
        assert!(
            sum_results(&self.results) == self.result_sum,
            "the results at positions={:?} are corrupt in this process's memory",
            self.get_positions()
        );
    }

    fn find_index(&self, client_id: ClientId) -> Option<&ReaderIndex> {
        self.index.as_ref().filter(|_| !client_id.may_read_all())
    }

    pub fn find_time(&self, position: Position) -> Option<CommitTime> {
        find_time(&self.times, position)
    }

    /// Builds the index, unless it exists. Returns the size scanned.
    pub fn build_index(&mut self, state_machine: &impl StateMachine) -> usize {
        if self.index.is_some() {
            return 0;
        }
        self.index = Some(ReaderIndex::new(&self.batches, &self.results, state_machine));
        // This confirms the rows from which the index has computed its checksums.
        self.assert_intact();
        self.byte_count
    }

    /// Passes `visit` a superset of the transactions of `shard` from position `from` that `client_id` may
    /// read, until it breaks. Returns the position at which to continue, and the size scanned.
    pub fn visit_candidates(
        &self,
        (client_id, shard): (ClientId, Option<TailShard>),
        from: Position,
        mut visit: impl FnMut(Position, Transaction<'_>, ResultCode) -> ControlFlow<()>,
    ) -> (Position, usize) {
        let positions = self.get_positions();
        assert!(positions.contains(&from), "position={from} is outside the chunk {positions:?}");
        let first_row_index = self.count_rows_below(from);
        let mut scanned_bytes = INDEX_SEARCH_BYTES;
        let mut visit_row = |origin: &BatchOrigin, row_index: u32, transaction: Transaction<'_>| {
            scanned_bytes += transaction.get_record_bytes();
            let position = origin.get_position(row_index);
            visit(position, transaction, self.results[row_index as usize])
                .map_break(|()| Position(position.0 + 1))
        };
        let flow = match self.find_index(client_id) {
            Some(index) => {
                index.iter_rows(client_id, first_row_index).try_for_each(|(row_index, location)| {
                    let origin = &self.origins[location.batch_index as usize];
                    if !origin.is_in_shard(shard) {
                        return ControlFlow::Continue(());
                    }
                    let batch = &self.batches[location.batch_index as usize];
                    let transaction = batch.get_transaction_at(location.byte_offset as usize);
                    assert!(
                        location.matches_row(transaction, self.results[row_index as usize]),
                        "the row at position={} is corrupt in this process's memory",
                        origin.get_position(row_index)
                    );
                    visit_row(origin, row_index, transaction)
                })
            }
            None => (self.origins.iter().zip(&self.batches))
                .filter(|(origin, _)| {
                    origin.rows.end > first_row_index && origin.is_in_shard(shard)
                })
                .try_for_each(|(origin, batch)| {
                    (origin.rows.clone().zip(batch.iter()))
                        .filter(|&(row_index, _)| row_index >= first_row_index)
                        .try_for_each(|(row_index, row)| visit_row(origin, row_index, row))
                }),
        };
        (flow.break_value().unwrap_or(positions.end), scanned_bytes)
    }

    fn count_rows_below(&self, position: Position) -> u32 {
        let batch_count = self.origins.partition_point(|origin| origin.first_position < position);
        self.origins[..batch_count].last().map_or(
            0,
            |BatchOrigin { first_position, rows, .. }| {
                rows.start + (position.0 - first_position.0).min(rows.len() as u64) as u32
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use lanecast_ledger::Ledger;

    use super::*;

    fn build_batch(payload: &[u8]) -> Batch {
        Batch::from_iter([Transaction { client_id: ClientId(1), id: b"id", payload }])
    }

    /// Indexes a chunk of one row, changes it, and reads it as the row's bank.
    fn read_changed_row(change: fn(&mut Chunk)) {
        let mut chunk = Chunk::new(Position(7), None);
        let results = BatchResults { codes: vec![ResultCode::SUCCESS], time: None };
        chunk.push_batch((Position(7), None), build_batch(b"a"), &results);
        chunk.build_index(&Ledger::default());
        change(&mut chunk);
        chunk.verify_for_reader(Timestamp(0), ClientId(1));
        chunk.visit_candidates((ClientId(1), None), Position(7), |_, _, _| ControlFlow::Break(()));
    }

    #[test]
    #[should_panic(expected = "position=7 is corrupt in this process's memory")]
    fn payload_that_changes_after_the_index_stops_the_process() {
        read_changed_row(|chunk| chunk.batches[0] = build_batch(b"b"));
    }

    #[test]
    #[should_panic(expected = "position=7 is corrupt in this process's memory")]
    fn result_that_changes_after_the_index_stops_the_process() {
        read_changed_row(|chunk| chunk.results[0] = ResultCode(1));
    }
}
