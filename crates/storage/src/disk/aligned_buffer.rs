//! Memory for direct I/O.

use std::io;
use std::ops::{Deref, DerefMut, Range};

use memmap2::{Advice, MmapMut};

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Zeroed, aligned bytes that take physical memory only where they are touched.
///
/// It asks for huge pages: a transfer from physically contiguous memory needs far fewer DMA
/// segments than one per 4 KiB. `journal/write-ahead-log.md` has the measurements.
pub(crate) struct AlignedBuffer {
    memory: MmapMut,
    range: Range<usize>,
}

impl AlignedBuffer {
    pub fn allocate(byte_count: usize) -> io::Result<AlignedBuffer> {
        let memory = MmapMut::map_anon(byte_count + HUGE_PAGE_BYTES)?;
        // Ordinary pages are only slower, so a kernel without huge pages is not an error.
        let _ = memory.advise(Advice::HugePage);
        let start = memory.as_ptr().align_offset(HUGE_PAGE_BYTES);
        Ok(AlignedBuffer { memory, range: start..start + byte_count })
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[self.range.clone()]
    }
}

impl DerefMut for AlignedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.range.clone()]
    }
}
