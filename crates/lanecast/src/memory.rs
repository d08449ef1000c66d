//! Keeps page faults away from the threads that serve requests.
//!
//! The first write to a huge page takes up to several milliseconds, most of all in a virtual machine
//! whose host has to back it. See `journal/peak-load.md`.

use std::hint::black_box;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PREFAULT_BLOCK_BYTES: usize = 4 << 20;

/// Makes the allocator keep freed memory. The limits of the queues bound how much that is.
pub fn retain_freed_memory() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
}

/// Returns the memory that `run` frees to the system.
pub fn run_without_retention<T>(run: impl FnOnce() -> T) -> T {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 0);
    let output = run();
    mimalloc::collect(true);
    retain_freed_memory();
    output
}

/// Writes to `byte_count` bytes on another thread and frees them, for the allocator to reuse.
pub fn prefault_memory(byte_count: usize) {
    std::thread::spawn(move || {
        let blocks =
            (0..byte_count / PREFAULT_BLOCK_BYTES).map(|_| vec![1_u8; PREFAULT_BLOCK_BYTES]);
        black_box(blocks.collect::<Vec<_>>());
        mimalloc::collect(true);
    });
}
