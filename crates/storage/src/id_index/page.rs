//! Run files as sequences of checksummed 4 KiB pages.
//!
//! A page is a zero-padded payload and the 32-byte trailer `"LCIR", version: u16, cluster_id:
//! [u8; 16], payload_bytes: u16, checksum: u64`, little-endian. The checksum is XXH3 of the rest of
//! the page, seeded with the run's digest plus the page's index in the file, so an intact page at
//! another offset or from another run fails it too. No payload is returned unverified.

use std::io::ErrorKind;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use lanecast_protocol::ClusterId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::error::{IdIndexError, Result, WithPath};
use crate::disk::DiskFile;

pub(super) const PAGE_BYTES: usize = 4096;
pub(super) const PAYLOAD_BYTES_MAX: usize = PAGE_BYTES - 32;
const LENGTH_OFFSET: usize = PAGE_BYTES - 10;
const CHECKSUM_OFFSET: usize = PAGE_BYTES - 8;
const FORMAT_VERSION: u16 = 1;
const MAGIC: &[u8; 4] = b"LCIR";
/// Small enough that a write delays the write-ahead log by a fraction of a millisecond.
const WRITE_PAGE_COUNT: usize = 64;
/// The reads of a scan double in size between these limits, so that a short scan reads little.
const READ_PAGE_COUNT_MIN: u64 = 4;
const READ_PAGE_COUNT_MAX: u64 = 32;

pub(super) type Page = [u8; PAGE_BYTES];

pub(super) struct PageFile {
    pub number: u64,
    pub path: PathBuf,
    pub file: Box<dyn DiskFile>,
    pub cluster_id: ClusterId,
}

impl PageFile {
    /// Fills `pages` from `first_index` on, and verifies them.
    pub fn read_pages(&self, first_index: u64, digest: u64, pages: &mut [Page]) -> Result<()> {
        match self.file.read_at(pages.as_flattened_mut(), compute_offset(first_index)) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                let end_index = first_index + pages.len() as u64;
                let reason = format!("file has fewer than {end_index} pages");
                return Err(IdIndexError::from_corruption(&self.path, reason));
            }
            result => result.with_read_path(&self.path)?,
        }
        for (index, page) in (first_index..).zip(&*pages) {
            let (content, checksum) = page.split_at(CHECKSUM_OFFSET);
            if checksum != compute_checksum(content, digest, index) {
                let reason = format!("checksum mismatch in page {index}");
                return Err(IdIndexError::from_corruption(&self.path, reason));
            }
            let payload_bytes = decode_payload_bytes(page);
            if payload_bytes > PAYLOAD_BYTES_MAX {
                let reason = format!("page {index} has payload_bytes={payload_bytes}");
                return Err(IdIndexError::from_corruption(&self.path, reason));
            }
        }
        Ok(())
    }

    pub fn read_page_count(&self) -> Result<u64> {
        Ok(self.file.get_length().with_path(&self.path)? / PAGE_BYTES as u64)
    }

    pub fn prefetch_pages(&self, first_index: u64, page_count: u64) {
        self.file.prefetch_range(compute_offset(first_index), compute_offset(page_count));
    }

    /// Makes the next read of these pages reach the device.
    pub fn evict_pages(&self, indexes: &Range<u64>) -> Result<()> {
        let (offset, end) = (compute_offset(indexes.start), compute_offset(indexes.end));
        self.file.evict_range(offset, end - offset).with_path(&self.path)
    }

    /// Durably removes the pages from `page_count` on.
    pub fn truncate_pages(&self, page_count: u64) -> Result<()> {
        self.file.set_length(compute_offset(page_count)).with_path(&self.path)?;
        self.sync_contents()
    }

    pub fn sync_contents(&self) -> Result<()> {
        self.file.sync().with_path(&self.path)
    }
}

/// Returns the payload of a verified page.
pub(super) fn get_payload(page: &Page) -> &[u8] {
    &page[..decode_payload_bytes(page)]
}

fn decode_payload_bytes(page: &Page) -> usize {
    usize::from(u16::from_le_bytes([page[LENGTH_OFFSET], page[LENGTH_OFFSET + 1]]))
}

fn compute_offset(page_index: u64) -> u64 {
    page_index * PAGE_BYTES as u64
}

fn compute_checksum(content: &[u8], digest: u64, page_index: u64) -> [u8; 8] {
    xxh3_64_with_seed(content, digest.wrapping_add(page_index)).to_le_bytes()
}

/// Reads a range of pages sequentially.
pub(super) struct PageReader {
    file: Arc<PageFile>,
    digest: u64,
    unread_indexes: Range<u64>,
    buffer: Vec<Page>,
    consumed_count: usize,
}

impl PageReader {
    pub fn new(file: Arc<PageFile>, digest: u64, indexes: Range<u64>) -> PageReader {
        PageReader { file, digest, unread_indexes: indexes, buffer: Vec::new(), consumed_count: 0 }
    }

    pub fn build_corruption_error(&self, reason: String) -> IdIndexError {
        IdIndexError::from_corruption(&self.file.path, reason)
    }

    /// Returns the next page's payload, or `None` after the last page.
    pub fn read_payload(&mut self) -> Result<Option<&[u8]>> {
        if self.consumed_count == self.buffer.len() {
            let Range { start, end } = self.unread_indexes;
            if start == end {
                return Ok(None);
            }
            let page_count = (2 * self.buffer.len() as u64)
                .clamp(READ_PAGE_COUNT_MIN, READ_PAGE_COUNT_MAX)
                .min(end - start);
            let mut buffer = std::mem::take(&mut self.buffer);
            self.consumed_count = 0;
            buffer.resize(page_count as usize, [0; PAGE_BYTES]);
            self.file.read_pages(start, self.digest, &mut buffer)?;
            self.buffer = buffer;
            self.unread_indexes.start += page_count;
            if start + page_count < end {
                self.file
                    .prefetch_pages(start + page_count, READ_PAGE_COUNT_MAX.min(2 * page_count));
            }
        }
        self.consumed_count += 1;
        Ok(Some(get_payload(&self.buffer[self.consumed_count - 1])))
    }
}

/// Writes consecutive pages of fixed-size items.
pub(super) struct PageWriter {
    file: Arc<PageFile>,
    digest: u64,
    /// The index of the open page.
    page_index: u64,
    /// Closed pages that are not yet written, then the payload of the open page.
    buffer: Vec<u8>,
}

impl PageWriter {
    pub fn new(file: Arc<PageFile>, digest: u64, first_index: u64) -> PageWriter {
        PageWriter { file, digest, page_index: first_index, buffer: Vec::new() }
    }

    /// Appends `item` to the first page that has space for it and an index of at least `index_min`.
    #[inline]
    pub fn append_item<const N: usize>(&mut self, index_min: u64, item: &[u8; N]) -> Result<()> {
        while self.page_index < index_min || self.buffer.len() % PAGE_BYTES + N > PAYLOAD_BYTES_MAX
        {
            self.close_page()?;
        }
        self.buffer.extend_from_slice(item);
        Ok(())
    }

    /// Closes the open page, adds empty pages below `end_index_min`, and writes what is buffered.
    /// Returns the index after the last page.
    pub fn finish_pages(mut self, end_index_min: u64) -> Result<u64> {
        self.close_page()?;
        while self.page_index < end_index_min {
            self.close_page()?;
        }
        if !self.buffer.is_empty() {
            self.write_buffer()?;
        }
        Ok(self.page_index)
    }

    fn close_page(&mut self) -> Result<()> {
        let payload_bytes = self.buffer.len() % PAGE_BYTES;
        let page_start = self.buffer.len() - payload_bytes;
        self.buffer.resize(page_start + PAYLOAD_BYTES_MAX, 0);
        self.buffer.extend_from_slice(MAGIC);
        self.buffer.extend_from_slice(&FORMAT_VERSION.to_le_bytes());
        self.buffer.extend_from_slice(&self.file.cluster_id.0);
        self.buffer.extend_from_slice(&(payload_bytes as u16).to_le_bytes());
        let checksum = compute_checksum(&self.buffer[page_start..], self.digest, self.page_index);
        self.buffer.extend_from_slice(&checksum);
        self.page_index += 1;
        if self.buffer.len() == WRITE_PAGE_COUNT * PAGE_BYTES {
            self.write_buffer()?;
        }
        Ok(())
    }

    fn write_buffer(&mut self) -> Result<()> {
        let offset = compute_offset(self.page_index) - self.buffer.len() as u64;
        let PageFile { file, path, .. } = &*self.file;
        file.write_at(&self.buffer, offset).with_path(path)?;
        file.start_writeback(offset, self.buffer.len() as u64).with_path(path)?;
        self.buffer.clear();
        Ok(())
    }
}
