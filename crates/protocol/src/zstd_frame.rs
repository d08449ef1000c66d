//! The compression of a batch's rows, or of one of its columns.

use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};

use crate::DecodeError;

/// Higher levels save no more bytes; see `journal/compression.md`.
const ZSTD_LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).expect("ZSTD_LEVEL is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub(crate) fn compress_frame(plain: &[u8]) -> Option<Vec<u8>> {
    COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(plain)).ok()
}

/// Allocates `plain_bytes`, whatever `frame` holds, and returns exactly that many.
pub(crate) fn decompress_frame(frame: &[u8], plain_bytes: usize) -> Result<Vec<u8>, DecodeError> {
    let mut plain = Vec::with_capacity(plain_bytes);
    let outcome = DECOMPRESSOR
        .with_borrow_mut(|decompressor| decompressor.decompress_to_buffer(frame, &mut plain));
    let cause = match outcome {
        Ok(length) if length == plain_bytes => return Ok(plain),
        Ok(length) => format!("a frame holds length={length} instead of {plain_bytes}"),
        Err(error) => error.to_string(),
    };
    Err(DecodeError::MalformedCompression(cause))
}
