//! The chunks of the batches that the replica still has in memory. The first tail that needs one
//! builds it, so a replica without tails pays nothing.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use lanecast_protocol::{Position, StateMachine};

use super::chunk::{CHUNK_BYTES, Chunk};
use crate::applied_state::AppliedState;
use crate::result_log::BatchResults;

#[derive(Default)]
pub(super) struct LiveChunks {
    /// Ascending and disjoint, with gaps where no tail has read.
    chunks: VecDeque<Chunk>,
    /// A buffer that is reused for each batch.
    results: BatchResults,
}

impl LiveChunks {
    pub fn evict_chunks(&mut self, recent_start: Position) {
        while self.chunks.pop_front_if(|chunk| chunk.get_positions().end <= recent_start).is_some()
        {
        }
    }

    /// Returns the chunk that holds the recent `position`, unless the result log lacks its results. A new
    /// chunk has no batch that starts at or after `end`.
    pub fn get_or_build_chunk(
        &mut self,
        Range { start: position, end }: Range<Position>,
        state: &mut AppliedState<impl StateMachine>,
    ) -> io::Result<Option<&mut Chunk>> {
        let recent = state.get_recent_start()..=state.get_position();
        assert!(
            recent.contains(&position) && recent.contains(&end),
            "positions {position}..{end} are outside the recent batches {recent:?}"
        );
        let is_in_last =
            self.chunks.back().is_some_and(|last| last.get_positions().contains(&position));
        let index = match is_in_last {
            true => self.chunks.len() - 1,
            false => self.chunks.partition_point(|chunk| chunk.get_positions().end <= position),
        };
        let gap_end =
            self.chunks.get(index).map_or(end, |next| next.get_positions().start.min(end));
        if position < gap_end {
            let mut chunk = Chunk::new(position, None);
            while chunk.get_positions().end < gap_end && chunk.get_byte_count() < CHUNK_BYTES {
                let Some(ordered) =
                    state.recent.read_first_batch(chunk.get_positions().end..gap_end)
                else {
                    chunk.skip_positions(gap_end);
                    break;
                };
                let (first_position, count) = (ordered.first_position, ordered.batch.get_count());
                chunk.skip_positions(first_position);
                if !state.result_log.read_results(
                    first_position,
                    count as usize,
                    &mut self.results,
                )? {
                    break;
                }
                chunk.push_batch((first_position, ordered.lane), ordered.batch, &self.results);
            }
            if chunk.is_empty() {
                return Ok(None);
            }
            self.chunks.insert(index, chunk);
        }
        Ok(self.chunks.get_mut(index))
    }
}
