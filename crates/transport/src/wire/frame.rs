//! Framing: a little-endian `u32` length, followed by that many bytes of one encoded message.

use std::collections::VecDeque;
use std::{io, mem};

use bytes::{Buf, BufMut, Bytes};
use crc_fast::{CrcAlgorithm, Digest, crc32_iscsi};
use lanecast_protocol::{Message, encode_message};

use crate::ReadError;

const LENGTH_BYTES: usize = 4;
const CRC_ALGORITHM: CrcAlgorithm = CrcAlgorithm::Crc32Iscsi;
/// A smaller batch is copied next to its neighbors, which costs less than a TLS record of its own.
const SHARED_BATCH_BYTES_MIN: usize = 8 << 10;
/// The queue's contiguous tail becomes a chunk at this size, so that it is never reallocated much.
const TAIL_BYTES_MAX: usize = 64 << 10;
/// The capacities that an idle connection keeps.
const IDLE_TAIL_BYTES_MAX: usize = 8 << 10;
const IDLE_FRAME_COUNT_MAX: usize = 32;
/// An allocation takes many times the size of a tiny frame, so further frames of one read wait encoded.
const DECODED_FRAME_COUNT_MAX: usize = 1024;

/// Splits a byte stream into frames. Each frame has its own allocation of exactly its length, so a
/// retained batch holds no memory beyond its own message.
pub(crate) struct FrameDecoder {
    pub frame_bytes_max: usize,
    state: DecoderState,
    frames: VecDeque<Bytes>,
    /// The sum of their lengths.
    decoded_bytes: usize,
    /// The complete frames that follow `frames`, each after its length.
    encoded_frames: io::Cursor<Vec<u8>>,
    has_checksums: bool,
    /// Has read the bytes of the incomplete frame, if that has any and checksums are enabled.
    digest: Option<Box<Digest>>,
    /// One element per complete frame.
    checksums: VecDeque<Option<u32>>,
}

enum DecoderState {
    Length { bytes: [u8; LENGTH_BYTES], filled_bytes: usize },
    Body { bytes: Vec<u8>, frame_bytes: usize },
}

impl DecoderState {
    const FRAME_START: DecoderState =
        DecoderState::Length { bytes: [0; LENGTH_BYTES], filled_bytes: 0 };
}

impl FrameDecoder {
    pub fn new(frame_bytes_max: usize) -> FrameDecoder {
        let (frames, encoded_frames, digest, checksums) = Default::default();
        let state = DecoderState::FRAME_START;
        FrameDecoder {
            frame_bytes_max,
            state,
            frames,
            decoded_bytes: 0,
            encoded_frames,
            has_checksums: false,
            digest,
            checksums,
        }
    }

    /// Makes `pop_frame` verify that a frame has not changed in memory since `push_bytes`.
    pub fn enable_checksums(&mut self) {
        self.has_checksums = true;
        if let DecoderState::Body { bytes, .. } = &self.state {
            self.digest.insert(Box::new(Digest::new(CRC_ALGORITHM))).update(bytes);
        }
    }

    /// Consumes `input`. After an error, the frames that preceded it can still be popped.
    pub fn push_bytes(&mut self, mut input: &[u8]) -> Result<(), ReadError> {
        loop {
            match &mut self.state {
                DecoderState::Length { bytes, filled_bytes } => {
                    let count = input.len().min(LENGTH_BYTES - *filled_bytes);
                    input.copy_to_slice(&mut bytes[*filled_bytes..][..count]);
                    *filled_bytes += count;
                    if *filled_bytes < LENGTH_BYTES {
                        return Ok(());
                    }
                    let frame_bytes = u32::from_le_bytes(*bytes) as usize;
                    let frame_bytes_max = self.frame_bytes_max;
                    if frame_bytes > frame_bytes_max {
                        return Err(ReadError::FrameTooLarge { frame_bytes, frame_bytes_max });
                    }
                    let bytes = Vec::with_capacity(frame_bytes);
                    self.state = DecoderState::Body { bytes, frame_bytes };
                }
                DecoderState::Body { bytes, frame_bytes } => {
                    let body;
                    (body, input) = input.split_at(input.len().min(*frame_bytes - bytes.len()));
                    // A `Digest` has several hundred bytes, which a frame that arrives whole need not load.
                    let mut checksum = None;
                    if self.has_checksums && body.len() == *frame_bytes {
                        (self.digest, checksum) = (None, Some(crc32_iscsi(body)));
                    } else if self.has_checksums {
                        let digest = || Box::new(Digest::new(CRC_ALGORITHM));
                        self.digest.get_or_insert_with(digest).update(body);
                    }
                    bytes.extend_from_slice(body);
                    if bytes.len() < *frame_bytes {
                        return Ok(());
                    }
                    let partial_checksum =
                        self.digest.take().map(|digest| digest.finalize() as u32);
                    self.checksums.push_back(checksum.or(partial_checksum));
                    if self.frames.len() < DECODED_FRAME_COUNT_MAX
                        && !self.encoded_frames.has_remaining()
                    {
                        self.decoded_bytes += bytes.len();
                        self.frames.push_back(mem::take(bytes).into());
                    } else {
                        self.encoded_frames.get_mut().put_u32_le(bytes.len() as u32);
                        self.encoded_frames.get_mut().put_slice(bytes);
                    }
                    self.state = DecoderState::FRAME_START;
                }
            }
        }
    }

    /// A damaged frame is an I/O error, so that its sender takes the connection for lost and sends it again.
    pub fn pop_frame(&mut self) -> io::Result<Option<Bytes>> {
        let frame = self.frames.pop_front().inspect(|frame| self.decoded_bytes -= frame.len());
        let frame = frame.or_else(|| self.pop_encoded_frame());
        let expected = self.checksums.pop_front().flatten();
        if self.checksums.is_empty() {
            self.checksums.shrink_to(IDLE_FRAME_COUNT_MAX);
        }
        if self.frames.is_empty() {
            self.frames.shrink_to(IDLE_FRAME_COUNT_MAX);
        }
        if let Some((frame, expected)) = frame.as_ref().zip(expected)
            && crc32_iscsi(frame) != expected
        {
            let message =
                "a received frame does not match its checksum; check this machine's memory";
            tracing::error!(frame_bytes = frame.len(), "{message}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(frame)
    }

    fn pop_encoded_frame(&mut self) -> Option<Bytes> {
        let frame_bytes = self.encoded_frames.try_get_u32_le().ok()? as usize;
        let frame = self.encoded_frames.copy_to_bytes(frame_bytes);
        if !self.encoded_frames.has_remaining() {
            self.encoded_frames = Default::default();
        }
        Some(frame)
    }

    /// Returns the length that the incomplete frame states, or 0.
    pub fn get_incomplete_frame_bytes(&self) -> usize {
        match self.state {
            DecoderState::Length { .. } => 0,
            DecoderState::Body { frame_bytes, .. } => frame_bytes,
        }
    }

    /// Returns the memory of all frames that have not been popped, the incomplete one included.
    pub fn count_allocated_bytes(&self) -> usize {
        self.get_incomplete_frame_bytes()
            + self.decoded_bytes
            + self.frames.capacity() * size_of::<Bytes>()
            + self.encoded_frames.get_ref().capacity()
            + self.checksums.capacity() * size_of::<Option<u32>>()
    }

    pub fn has_frames(&self) -> bool {
        !self.frames.is_empty() || self.encoded_frames.has_remaining()
    }

    pub fn is_at_frame_boundary(&self) -> bool {
        matches!(self.state, DecoderState::Length { filled_bytes: 0, .. })
    }
}

/// Encoded frames that wait for encryption: `chunks`, then `tail`. Large batches are not copied.
#[derive(Default)]
pub(crate) struct FrameQueue {
    chunks: VecDeque<Bytes>,
    chunk_bytes: usize,
    tail: Vec<u8>,
    /// Empty between calls; kept for its capacity.
    batches: Vec<Bytes>,
}

impl FrameQueue {
    pub fn push_message(&mut self, message: impl Message) {
        let start = self.tail.len();
        self.tail.extend_from_slice(&[0; LENGTH_BYTES]);
        let mut batches = mem::take(&mut self.batches);
        encode_message(message, &mut self.tail, &mut batches);
        let batch_bytes: usize = batches.iter().map(Bytes::len).sum();
        let frame_bytes = self.tail.len() - start - LENGTH_BYTES + batch_bytes;
        // The receiver enforces the frame limit, and reports the violation to both sides.
        let length = u32::try_from(frame_bytes).unwrap_or(u32::MAX).to_le_bytes();
        self.tail[start..][..LENGTH_BYTES].copy_from_slice(&length);

        for batch in batches.drain(..) {
            if batch.len() < SHARED_BATCH_BYTES_MIN {
                self.tail.extend_from_slice(&batch);
            } else {
                self.freeze_tail();
                self.push_chunk(batch);
            }
        }
        self.batches = batches;
        if self.tail.len() >= TAIL_BYTES_MAX {
            self.freeze_tail();
        }
    }

    pub fn get_byte_count(&self) -> usize {
        self.chunk_bytes + self.tail.len()
    }

    pub fn is_empty(&self) -> bool {
        self.get_byte_count() == 0
    }

    /// Returns the first contiguous bytes.
    pub(super) fn get_front(&self) -> &[u8] {
        self.chunks.front().map_or(&self.tail, |chunk| chunk)
    }

    /// Removes `byte_count` bytes. Requires `byte_count <= get_front().len()`.
    pub(super) fn advance_front(&mut self, byte_count: usize) {
        if let Some(chunk) = self.chunks.front_mut() {
            chunk.advance(byte_count);
            self.chunk_bytes -= byte_count;
            self.chunks.pop_front_if(|chunk| chunk.is_empty());
        } else {
            self.tail.drain(..byte_count);
        }
        if self.is_empty() && self.tail.capacity() > IDLE_TAIL_BYTES_MAX {
            self.tail = Vec::new();
        }
    }

    fn freeze_tail(&mut self) {
        if !self.tail.is_empty() {
            self.push_chunk(Bytes::copy_from_slice(&self.tail));
            self.tail.clear();
        }
    }

    fn push_chunk(&mut self, chunk: Bytes) {
        self.chunk_bytes += chunk.len();
        self.chunks.push_back(chunk);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frame_that_changes_while_it_is_incomplete_is_an_error() {
        let mut decoder = FrameDecoder::new(3);
        decoder.push_bytes(&[3, 0, 0, 0, 1]).unwrap();
        decoder.enable_checksums();
        decoder.push_bytes(&[2, 3, 3, 0, 0, 0, 1, 2]).unwrap();
        let DecoderState::Body { bytes, .. } = &mut decoder.state else { unreachable!() };
        bytes[0] ^= 1;
        decoder.push_bytes(&[3]).unwrap();
        assert_eq!(decoder.pop_frame().unwrap().unwrap()[..], [1, 2, 3]);
        assert_eq!(decoder.pop_frame().unwrap_err().kind(), io::ErrorKind::InvalidData);
    }

    #[test]
    fn frame_that_changes_while_it_is_queued_is_an_error() {
        let mut decoder = FrameDecoder::new(1);
        decoder.enable_checksums();
        decoder.push_bytes(&[1, 0, 0, 0, 7].repeat(DECODED_FRAME_COUNT_MAX + 2)).unwrap();
        decoder.frames[1] = Bytes::from_static(&[6]);
        *decoder.encoded_frames.get_mut().last_mut().unwrap() ^= 1;
        let indexes = (0..DECODED_FRAME_COUNT_MAX + 2).filter(|_| decoder.pop_frame().is_err());
        assert_eq!(Vec::from_iter(indexes), [1, DECODED_FRAME_COUNT_MAX + 1]);
    }

    #[test]
    fn allocates_few_of_many_tiny_frames_and_keeps_their_order() {
        let mut decoder = FrameDecoder::new(2);
        let push_frame = |decoder: &mut FrameDecoder, index: u16| {
            decoder.push_bytes(&[&[2, 0, 0, 0], &index.to_le_bytes()[..]].concat()).unwrap();
        };
        (0..5000).for_each(|index| push_frame(&mut decoder, index));
        assert_eq!(decoder.frames.len(), DECODED_FRAME_COUNT_MAX);
        for index in 0..7000 {
            assert!(decoder.has_frames());
            assert_eq!(decoder.pop_frame().unwrap().unwrap().get_u16_le(), index);
            if index < 2000 {
                push_frame(&mut decoder, 5000 + index);
            }
        }
        assert!(!decoder.has_frames() && decoder.encoded_frames.get_ref().capacity() == 0);
    }
}
