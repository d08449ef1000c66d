//! The chunks of a gap that are requested before their predecessors have arrived.
//!
//! Only a chunk states where the next one starts. But keys are uniform, so all chunks span about equally
//! many, and requests at a slightly shorter stride return chunks that overlap.

use std::collections::BTreeMap;

use lanecast_protocol::{IdChunk, IdGap, IdKey, IdTime, NodeId};

/// Chunks overlap by one part in this many. The spans of two full chunks differ by 1.1% (standard deviation).
const OVERLAP_DIVISOR: u128 = 32;

/// A chunk with its donor and that donor's horizon.
pub(super) type ReceivedChunk = (NodeId, IdChunk, IdTime);

#[derive(Default)]
pub(super) struct ReadAhead {
    gap: Option<IdGap>,
    /// The distance between the first keys of two requests, or 0 while it is unknown.
    stride: u128,
    last_requested_key: u128,
    /// By first key. All are complete.
    chunks: BTreeMap<IdKey, ReceivedChunk>,
}

impl ReadAhead {
    /// Forgets everything about any other gap.
    pub fn select_gap(&mut self, gap: IdGap) {
        if self.gap != Some(gap) {
            *self = ReadAhead { gap: Some(gap), ..ReadAhead::default() };
        }
    }

    pub fn get_chunk_count(&self) -> usize {
        self.chunks.len()
    }

    /// Keeps `received`, unless it is incomplete or of another gap.
    pub fn insert_chunk(&mut self, received: ReceivedChunk) {
        if self.measure_stride(&received.1) {
            self.chunks.insert(received.1.first_key, received);
        }
    }

    /// Returns whether `chunk` is complete and of the selected gap.
    pub fn measure_stride(&mut self, chunk: &IdChunk) -> bool {
        let is_usable = self.gap == Some(chunk.gap) && chunk.missing_positions.is_empty();
        if is_usable && let Some(next_key) = chunk.next_key {
            let span = next_key.0.saturating_sub(chunk.first_key.0);
            self.stride = span - span / OVERLAP_DIVISOR;
        }
        is_usable
    }

    /// Returns a chunk that starts at `first_key`, and drops those that start before it.
    pub fn take_chunk(&mut self, first_key: IdKey) -> Option<ReceivedChunk> {
        let earlier_chunks = Vec::from_iter(self.chunks.extract_if(..=first_key, |_, _| true));
        earlier_chunks.into_iter().rev().find_map(|(_, (donor, chunk, horizon))| {
            Some((donor, chunk.skip_to_key(first_key)?, horizon))
        })
    }

    /// Returns the first keys of the next requests, which are all above `first_key`.
    pub fn generate_keys(&mut self, first_key: IdKey) -> impl Iterator<Item = IdKey> {
        std::iter::from_fn(move || {
            let stride = Some(self.stride).filter(|&stride| stride > 0)?;
            self.last_requested_key =
                self.last_requested_key.max(first_key.0).checked_add(stride)?;
            Some(IdKey(self.last_requested_key))
        })
    }
}
