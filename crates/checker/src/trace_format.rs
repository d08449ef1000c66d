//! Reads binary traces. `docs/verification.md` specifies the format.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::Path;

use crate::CheckError;
use crate::log_file::{
    Block, HashedRecords, HistoryFormat, POSITION_LIMIT, READ_BUFFER_BYTES, Record,
};

const HEADER_BYTES: usize = 20;
const RECORD_BYTES: usize = 16;
const BLOCK_RECORD_COUNT_MAX: u64 = 1 << 24;
/// Set in the `count` of a block that has the hash of its records instead of them.
const HASHED_BLOCK_FLAG: u64 = 1 << 31;
/// Set in the `count` of a block that has the number of its rejections, and the offset and result of each.
const RESULT_BLOCK_FLAG: u64 = 1 << 30;
const REJECTION_BYTES: usize = 6;
/// A block of results is visited in chunks, because its size in the file does not bound its `count`.
const RESULT_CHUNK_RECORD_COUNT: u64 = 4096;

pub(crate) struct TraceFormat;

impl HistoryFormat for TraceFormat {
    fn read_blocks(&self, path: &Path, visit: &mut dyn FnMut(Block<'_>)) -> Result<(), CheckError> {
        let file = File::open(path).map_err(|cause| CheckError::from_io(path, cause))?;
        let file_bytes = file.metadata().map_err(|cause| CheckError::from_io(path, cause))?.len();
        let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, file);
        let mut try_fill = |buffer: &mut [u8]| match reader.read_exact(buffer) {
            Ok(()) => Ok(true),
            Err(cause) if cause.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
            Err(cause) => Err(CheckError::from_io(path, cause)),
        };
        let (mut header, mut body, mut records) = ([0; HEADER_BYTES], Vec::new(), Vec::new());
        let mut offset = 0;
        while try_fill(&mut header)? {
            let first_position = decode_integer(&header[..8]);
            let applied_us = decode_integer(&header[8..16]);
            let flagged_count = decode_integer(&header[16..]);
            let has_only_results =
                flagged_count & (HASHED_BLOCK_FLAG | RESULT_BLOCK_FLAG) == RESULT_BLOCK_FLAG;
            let count = flagged_count
                & !if has_only_results { RESULT_BLOCK_FLAG } else { HASHED_BLOCK_FLAG };
            let build_error =
                move |reason| CheckError::MalformedBlock { path: path.to_owned(), offset, reason };
            if first_position >= POSITION_LIMIT || count > BLOCK_RECORD_COUNT_MAX {
                let reason = format!(
                    "first_position={first_position} must be below {POSITION_LIMIT}, and \
                     count={count} at most {BLOCK_RECORD_COUNT_MAX}"
                );
                return Err(build_error(reason));
            }
            let empty_block = Block {
                first_position,
                applied_us,
                records: &[],
                hashed_records: None,
                has_only_results,
            };
            if has_only_results {
                let (mut count_bytes, mut rejection) = ([0; 4], [0; REJECTION_BYTES]);
                if !try_fill(&mut count_bytes)? {
                    break;
                }
                let mut rejections = Vec::new();
                let rejection_count = decode_integer(&count_bytes);
                for _ in 0..rejection_count {
                    if !try_fill(&mut rejection)? {
                        return Ok(());
                    }
                    let index = decode_integer(&rejection[..4]);
                    if index >= count {
                        let reason =
                            format!("a rejection's offset={index} must be below count={count}");
                        return Err(build_error(reason));
                    }
                    rejections.push((index, decode_integer(&rejection[4..]) as u16));
                }
                rejections.sort_by_key(|&(index, _)| index);
                let mut rejections = rejections.into_iter().peekable();
                for start in (0..count).step_by(RESULT_CHUNK_RECORD_COUNT as usize) {
                    let end = count.min(start + RESULT_CHUNK_RECORD_COUNT);
                    records.clear();
                    records.resize((end - start) as usize, Record::new(0, 0, 0));
                    while let Some((index, result)) = rejections.next_if(|&(index, _)| index < end)
                    {
                        records[(index - start) as usize] = Record::new(0, 0, result);
                    }
                    let first_position = first_position + start;
                    visit(Block { first_position, records: &records, ..empty_block });
                }
                offset += (HEADER_BYTES + count_bytes.len()) as u64
                    + rejection_count * REJECTION_BYTES as u64;
                continue;
            }
            if flagged_count & HASHED_BLOCK_FLAG != 0 {
                let mut hash = [0; 8];
                if try_fill(&mut hash)? && count > 0 {
                    let hashed_records = Some(HashedRecords { count, hash: decode_integer(&hash) });
                    visit(Block { hashed_records, ..empty_block });
                }
                offset += (HEADER_BYTES + hash.len()) as u64;
                continue;
            }
            // A truncated last block is ignored before its `count` causes an allocation.
            let end_offset = offset + HEADER_BYTES as u64 + count * RECORD_BYTES as u64;
            if end_offset > file_bytes {
                break;
            }
            body.resize(count as usize, [0; RECORD_BYTES]);
            if !try_fill(body.as_flattened_mut())? {
                break;
            }
            records.clear();
            records.extend(body.iter().map(|bytes| Record {
                id_fingerprint: decode_integer(&bytes[..8]),
                payload_and_result: decode_integer(&bytes[8..]),
            }));
            if count > 0 {
                visit(Block { records: &records, ..empty_block });
            }
            offset = end_offset;
        }
        Ok(())
    }

    fn describe_attempt(&self, attempt_index: usize) -> String {
        format!("attempt {attempt_index}")
    }

    fn describe_result(&self, result: u16) -> String {
        result.to_string()
    }
}

/// Decodes a little-endian integer of at most 8 bytes.
#[inline]
fn decode_integer(bytes: &[u8]) -> u64 {
    let mut padded = [0; 8];
    padded[..bytes.len()].copy_from_slice(bytes);
    u64::from_le_bytes(padded)
}
