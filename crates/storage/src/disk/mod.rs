//! File access for the data directory, the write-ahead log and the ID index.
//!
//! After a power loss, any subset of the unsynced sector writes, length changes, creates, renames
//! and removals may remain. A sector is written atomically, writing it leaves other sectors intact,
//! and a sector that was never written reads as zeros.

mod aligned_buffer;
mod memory;
mod overwrite_marker;
mod system;
mod tree_sync;
mod volatile_file;

use std::fmt::Debug;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use rustix::io::Errno;

pub(crate) use aligned_buffer::AlignedBuffer;
pub use memory::MemoryDisk;
pub use system::SystemDisk;
pub use tree_sync::sync_tree;
pub use volatile_file::{VOLATILE_DIRECTORY_VARIABLE, remove_volatile_words};

/// The unit of atomic writes, and the alignment of offsets and lengths in aligned I/O.
pub const SECTOR_BYTES: usize = 512;

/// The alignment of memory in aligned I/O.
pub const BUFFER_ALIGNMENT_BYTES: usize = 4096;

/// How a file is going to be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// Creates the file or empties an existing one, for reads and writes of any size.
    Create,
    /// Reads and writes of any size in an existing file.
    Update,
    /// Aligned writes to an existing file, which bypass the page cache where possible.
    Append,
    /// Aligned reads of what is durable: opening syncs the file, and reads bypass the page cache.
    Recover,
    /// Reads at arbitrary offsets, without read-ahead.
    Read,
}

/// An exclusive lock, which is released when it is dropped or its process ends.
pub type DirectoryLock = Box<dyn Debug + Send + Sync>;

pub const VOLATILE_WORD_COUNT: usize = 4;

/// Memory that outlives a process, but not a power loss. A new one holds zeros.
pub trait VolatileWords: Debug + Send + Sync {
    fn get_words(&self) -> &[AtomicU64; VOLATILE_WORD_COUNT];
}

/// A file system.
pub trait Disk: Debug + Send + Sync {
    /// Creates `path` and its missing ancestors, durably.
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    /// Returns the names in the directory, in any order.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;
    /// Makes the creates, renames and removals in the directory durable.
    fn sync_directory(&self, path: &Path) -> io::Result<()>;
    /// Fails with [`io::ErrorKind::WouldBlock`] if the directory is already locked.
    fn lock_directory(&self, path: &Path) -> io::Result<DirectoryLock>;
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn DiskFile>>;
    /// Atomically replaces `destination`, which is in the same directory as `source`. `source` may
    /// be a directory if `destination` does not exist.
    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()>;
    /// Removes the name `path`. The file stays readable where it is open.
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Removes `path`, and frees its space slowly enough not to delay the syncs of other files. The
    /// file must not be open.
    fn remove_file_gradually(&self, path: &Path) -> io::Result<()> {
        self.remove_file(path)
    }
    /// Returns a value that differs for any copy of the directory or the unmodified file at `path`.
    /// A change of its owner, mode or link count leaves it the same.
    fn get_fingerprint(&self, path: &Path) -> io::Result<u64>;
    /// Returns whether `fingerprint` is the inode and a change time that the file at `path` has had.
    fn has_legacy_fingerprint(&self, _path: &Path, _fingerprint: u64) -> io::Result<bool> {
        Ok(false)
    }
    /// Creates the marker at `path` if it is missing or was overwritten. Returns 0 for a directory's
    /// first marker, and another value after each overwrite.
    fn renew_overwrite_marker(&self, _path: &Path) -> io::Result<u64> {
        Ok(0)
    }
    /// Returns the machine's words for `key`, which describe `directory`. They are no part of the disk.
    /// Returns `None` if it can keep none, and fails if earlier words then remain.
    fn map_volatile_words(
        &self,
        _key: u64,
        _directory: &Path,
    ) -> io::Result<Option<Arc<dyn VolatileWords>>> {
        Ok(None)
    }
    /// Returns the bytes that can still be written to the file system of `path`.
    fn get_free_bytes(&self, path: &Path) -> io::Result<u64>;
}

/// An open file of a [`Disk`].
pub trait DiskFile: Send + Sync {
    fn get_length(&self) -> io::Result<u64>;
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Fills `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    /// Makes the contents and the length durable.
    fn sync(&self) -> io::Result<()>;
    /// Starts writing a range to the device, so that a later sync causes no burst. Unlike direct
    /// I/O, this leaves the range cached.
    fn start_writeback(&self, _offset: u64, _length: u64) -> io::Result<()> {
        Ok(())
    }
    /// Starts loading a range that is about to be read. It is only a hint.
    fn prefetch_range(&self, _offset: u64, _length: u64) {}
    /// Writes a range back and drops it from the page cache, so that the next read of it reaches the
    /// device. It must precede each read that vouches for a stored copy.
    fn evict_range(&self, _offset: u64, _length: u64) -> io::Result<()> {
        Ok(())
    }
}

/// Returns whether a read has failed because the device or the file system has lost the data. That
/// is damage, like a wrong checksum: a restart would fail in the same way.
pub fn is_media_error(read_error: &io::Error) -> bool {
    // File systems report their own checksum failures with the last two.
    matches!(Errno::from_io_error(read_error), Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN))
}

/// Fails with [`io::ErrorKind::Unsupported`] if a later release has written a file. Such a file is not damaged, so its
/// reader must neither replace nor ignore it.
pub fn check_format_version(version: u32, version_max: u32) -> io::Result<()> {
    if version <= version_max {
        return Ok(());
    }
    let message = format!(
        "it has format_version={version} of a later release; this one reads up to {version_max}"
    );
    Err(io::Error::new(io::ErrorKind::Unsupported, message))
}

/// Fails, and names `path`, only if the `outcome` of its read is an error of [`check_format_version`].
pub fn refuse_later_format<T>(path: &Path, outcome: io::Result<T>) -> io::Result<()> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => {
            Err(io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display())))
        }
        _ => Ok(()),
    }
}

/// Creates or replaces `path`. After a crash it has either its old state or all of `bytes`.
pub fn write_file_atomically(disk: &dyn Disk, path: &Path, bytes: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_extension("tmp");
    let file = disk.open_file(&temporary_path, OpenMode::Create)?;
    file.write_at(bytes, 0)?;
    file.sync()?;
    disk.rename_file(&temporary_path, path)?;
    disk.sync_directory(path.parent().expect("a file path has a parent"))
}

/// Reads a whole file of at most `bytes_max` bytes.
pub fn read_file(disk: &dyn Disk, path: &Path, bytes_max: usize) -> io::Result<Vec<u8>> {
    let file = disk.open_file(path, OpenMode::Read)?;
    let length = file.get_length()?;
    if length > bytes_max as u64 {
        let message = format!("the file has {length} bytes; expected at most {bytes_max}");
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, message));
    }
    let mut bytes = vec![0; length as usize];
    file.read_at(&mut bytes, 0)?;
    Ok(bytes)
}
