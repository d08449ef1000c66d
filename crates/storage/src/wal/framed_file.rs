//! The layout that index files, packed segments and the manifest share: a segment header, a
//! checksummed head in the postcard format, and a body that the head describes.

use std::path::Path;

use bytes::{Buf, BufMut};
use crc_fast::crc32_iscsi;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::error::{IoContext, WalError};
use super::segment::{SEGMENT_HEADER_BYTES, Segment, SegmentDirectory};
use crate::disk::{OpenMode, write_file_atomically};

/// The segment header, and the length and checksum of the head.
const PREFIX_BYTES: u32 = SEGMENT_HEADER_BYTES as u32 + 8;

/// An open file whose header and head are verified.
pub(super) struct FramedFile<H> {
    pub file: Segment,
    pub head: H,
    pub body_offset: u64,
}

impl<H: Serialize + DeserializeOwned> FramedFile<H> {
    /// Creates or replaces `path`, atomically and durably.
    pub fn write(
        directory: &SegmentDirectory,
        path: &Path,
        sequence: u64,
        head: &H,
        body: &[u8],
    ) -> Result<(), WalError> {
        let head = postcard::to_vec(head).expect("the head is serializable");
        let mut bytes = directory.encode_header(sequence);
        bytes.put_u32_le(head.len() as u32);
        bytes.put_u32_le(crc32_iscsi(&head));
        bytes.put_slice(&head);
        bytes.put_slice(body);
        write_file_atomically(&*directory.disk, path, &bytes).add_context("write", path)
    }

    pub fn open(
        directory: &SegmentDirectory,
        path: &Path,
        sequence: u64,
    ) -> Result<FramedFile<H>, WalError> {
        let file = directory.disk.open_file(path, OpenMode::Read).add_context("open", path)?;
        let file = Segment { sequence, path: path.to_owned(), file };
        let prefix = file.read_range(0, PREFIX_BYTES)?;
        let (header, mut fields) = prefix.split_at(SEGMENT_HEADER_BYTES as usize);
        directory.check_header(&file, header)?;
        let (head_bytes, checksum) = (fields.get_u32_le(), fields.get_u32_le());
        let offset = u64::from(PREFIX_BYTES);
        let head = postcard::from_bytes(&file.read_checked_range(offset, head_bytes, checksum)?)
            .map_err(|error| file.build_damage_error(offset, error))?;
        Ok(FramedFile { file, head, body_offset: offset + u64::from(head_bytes) })
    }
}
