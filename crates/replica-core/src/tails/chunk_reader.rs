//! One tail's turn at the chunks, which fills its next frame.

use std::io;

use lanecast_protocol::{Position, StateMachine, Timestamp};

use super::TailCounts;
use super::live_chunks::LiveChunks;
use super::scan_scheduler::ScanScheduler;
use super::tail::{Tail, TailFailure};
use crate::applied_state::AppliedState;

/// A turn ends with the chunk that brings it to this size, so that tails that catch up delay the others little.
pub(super) const TURN_BYTES: usize = 32 << 10;
/// With fewer banks reading, each one scans a chunk itself.
const INDEXED_READER_COUNT_MIN: usize = 3;

/// What the turns of one pass share.
pub(super) struct ChunkReader<'a, S> {
    pub now: Timestamp,
    pub state: &'a mut AppliedState<S>,
    pub live_chunks: &'a mut LiveChunks,
    pub scans: &'a mut ScanScheduler,
    pub released: Position,
    pub counts: TailCounts,
    pub frame_bytes_max: usize,
}

impl<S: StateMachine> ChunkReader<'_, S> {
    /// Returns the size scanned.
    pub fn run_turn(&mut self, tail: &mut Tail) -> io::Result<usize> {
        let ChunkReader { now, released, counts, frame_bytes_max, .. } = *self;
        let mut scanned_bytes = 0;
        while !tail.is_blocked()
            && tail.get_position() < released
            && tail.get_frame_bytes() < frame_bytes_max
            && scanned_bytes < TURN_BYTES
        {
            let position = tail.get_position();
            let (chunk, bank_count) = if position < self.state.get_recent_start() {
                let Some(chunk) = self.scans.find_chunk(position) else { break };
                (chunk, counts.history_banks)
            } else if let Some(chunk) =
                self.live_chunks.get_or_build_chunk(position..released, self.state)?
            {
                (chunk, counts.live_banks)
            } else {
                let failure = TailFailure::from_missing_results(position..released);
                tail.failure = Some((failure.kind, failure.message));
                break;
            };
            if chunk.get_positions().end > released {
                break;
            }
            let state_machine = &self.state.state_machine;
            if bank_count >= INDEXED_READER_COUNT_MIN {
                scanned_bytes += chunk.build_index(state_machine);
            }
            chunk.verify_for_reader(now, tail.client_id);
            scanned_bytes += tail.read_chunk(now, chunk, frame_bytes_max, state_machine);
        }
        Ok(scanned_bytes)
    }
}
