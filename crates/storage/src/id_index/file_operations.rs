//! The system calls that change the index directory. Tests intercept them to simulate crashes.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::disk::{Disk, SystemDisk};

/// Every operation that changes what survives a crash.
pub(super) trait FileOperations: Send + Sync {
    /// Writes `bytes` and starts their writeback, so that a later sync causes no burst.
    fn write_at(&self, file: &File, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn sync_file(&self, file: &File) -> io::Result<()>;
    fn sync_directory(&self, path: &Path) -> io::Result<()>;
    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()>;
    fn remove_file(&self, path: &Path) -> io::Result<()>;
}

pub(super) struct SystemFileOperations;

impl FileOperations for SystemFileOperations {
    fn write_at(&self, file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
        file.write_all_at(bytes, offset)?;
        #[cfg(target_os = "linux")]
        start_writeback(file, offset, bytes.len())?;
        Ok(())
    }

    fn sync_file(&self, file: &File) -> io::Result<()> {
        file.sync_data()
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        SystemDisk.sync_directory(path)
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        SystemDisk.rename_file(source, destination)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }
}

/// Unlike direct I/O, this leaves the pages cached for look-ups and merges.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "rustix has no wrapper for sync_file_range")]
fn start_writeback(file: &File, offset: u64, byte_count: usize) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    let (offset, byte_count) = (offset as i64, byte_count as i64);
    // SAFETY: the call takes no pointers, and `file` keeps the descriptor open.
    let status = unsafe {
        libc::sync_file_range(file.as_raw_fd(), offset, byte_count, libc::SYNC_FILE_RANGE_WRITE)
    };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
