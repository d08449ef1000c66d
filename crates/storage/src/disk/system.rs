//! The operating system's file system.

use std::fs::{self, File};
use std::io;
use std::num::NonZeroU64;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Instant, SystemTime};

use crc_fast::{CrcAlgorithm, checksum};
use rustix::fs::{Advice, AtFlags, OFlags, StatxFlags, fadvise, fcntl_setfl, statvfs, statx};

use super::{
    BUFFER_ALIGNMENT_BYTES, DirectoryLock, Disk, DiskFile, OpenMode, SECTOR_BYTES, VolatileWords,
};

const REMOVAL_STEP_BYTES: u64 = 2 << 20;
/// The largest folio of the page cache. Linux evicts none that extends beyond the given range.
const FOLIO_BYTES_MAX: u64 = 2 << 20;

/// The real [`Disk`].
#[derive(Clone, Copy, Debug, Default)]
pub struct SystemDisk;

impl SystemDisk {
    /// Returns the directories that get an entry if `path` and its missing ancestors are created.
    pub fn list_changed_parents(path: &Path) -> io::Result<Vec<PathBuf>> {
        let path = std::path::absolute(path)?;
        let missing_paths = path.ancestors().take_while(|ancestor| !ancestor.exists());
        Ok(missing_paths.filter_map(Path::parent).map(PathBuf::from).collect())
    }
}

/// The `flock` of a directory. Closing the descriptor would not release it while a child process
/// holds a duplicate, as every child does between `fork` and `exec`.
#[derive(Debug)]
struct SystemLock {
    directory: File,
}

impl Drop for SystemLock {
    fn drop(&mut self) {
        // After an error, the lock ends with its last descriptor.
        let _ = self.directory.unlock();
    }
}

impl Disk for SystemDisk {
    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let parents = SystemDisk::list_changed_parents(path)?;
        fs::create_dir_all(path)?;
        parents.iter().try_for_each(|parent| self.sync_directory(parent))
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(path)?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        File::open(path)?.sync_all()
    }

    fn lock_directory(&self, path: &Path) -> io::Result<DirectoryLock> {
        let directory = File::open(path)?;
        directory.try_lock()?;
        Ok(Box::new(SystemLock { directory }))
    }

    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn DiskFile>> {
        let file = match mode {
            OpenMode::Create => {
                File::options().read(true).write(true).create(true).truncate(true).open(path)?
            }
            OpenMode::Update => File::options().read(true).write(true).open(path)?,
            OpenMode::Append => File::options().write(true).open(path)?,
            OpenMode::Recover | OpenMode::Read => File::open(path)?,
        };
        match mode {
            OpenMode::Create | OpenMode::Update => {}
            OpenMode::Append => enable_direct_io(&file, path),
            OpenMode::Recover => {
                // After a failed sync, Linux keeps pages that never reached the device and marks
                // them clean. Evicting them makes even buffered reads return what is durable.
                file.sync_data()?;
                fadvise(&file, 0, None, Advice::DontNeed)?;
                enable_direct_io(&file, path);
            }
            OpenMode::Read => fadvise(&file, 0, None, Advice::Random)?,
        }
        Ok(Box::new(file))
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        fs::rename(source, destination)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    /// With the mount option `discard`, freeing 256 MiB at once blocks the device for about 25 ms.
    fn remove_file_gradually(&self, path: &Path) -> io::Result<()> {
        let file = File::options().write(true).open(path)?;
        fs::remove_file(path)?;
        let metadata = file.metadata()?;
        // Another link, such as a backup's, must keep the contents.
        let mut length = if metadata.nlink() == 0 { metadata.len() } else { 0 };
        while length > REMOVAL_STEP_BYTES {
            let start_time = Instant::now();
            length -= REMOVAL_STEP_BYTES;
            file.set_len(length)?;
            std::thread::sleep(start_time.elapsed());
        }
        Ok(())
    }

    /// A copy may reuse the inode number, but not the birth time. On a file system without birth
    /// times, a file's change time takes that role, so `chown` makes the file count as a copy there.
    fn get_fingerprint(&self, path: &Path) -> io::Result<u64> {
        let metadata = fs::metadata(path)?;
        let modification_time = metadata.modified().ok().filter(|_| metadata.is_file());
        let creation_time_ns = match metadata.created() {
            Err(_) if metadata.is_file() => get_change_time_ns(&metadata),
            birth_time => convert_to_ns(birth_time.ok()),
        };
        let fields = [metadata.ino(), creation_time_ns, convert_to_ns(modification_time)]
            .map(u64::to_le_bytes);
        Ok(checksum(CrcAlgorithm::Crc64Nvme, fields.as_flattened()))
    }

    fn has_legacy_fingerprint(&self, path: &Path, fingerprint: u64) -> io::Result<bool> {
        let metadata = fs::metadata(path)?;
        let change_time_ns = get_change_time_ns(&metadata);
        let first_time_ns = match metadata.created() {
            Ok(birth_time) => convert_to_ns(Some(birth_time.max(metadata.modified()?))),
            Err(_) => change_time_ns,
        };
        let recorded_time_ns = fingerprint ^ metadata.ino().rotate_left(32);
        Ok((first_time_ns.min(change_time_ns)..=change_time_ns).contains(&recorded_time_ns))
    }

    fn renew_overwrite_marker(&self, path: &Path) -> io::Result<u64> {
        super::overwrite_marker::renew_marker(path)
    }

    fn map_volatile_words(
        &self,
        key: u64,
        directory: &Path,
    ) -> io::Result<Option<Arc<dyn VolatileWords>>> {
        super::volatile_file::map_words(&super::volatile_file::get_parent_path(), key, directory)
    }

    fn get_free_bytes(&self, path: &Path) -> io::Result<u64> {
        let status = statvfs(path)?;
        Ok(status.f_bavail * status.f_frsize)
    }
}

fn get_change_time_ns(metadata: &fs::Metadata) -> u64 {
    metadata.ctime() as u64 * 1_000_000_000 + metadata.ctime_nsec() as u64
}

fn convert_to_ns(time: Option<SystemTime>) -> u64 {
    let duration = time.and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
    duration.map_or(0, |duration| duration.as_nanos() as u64)
}

/// Sets `O_DIRECT` if the file system reports that it accepts sector-aligned direct I/O.
fn enable_direct_io(file: &File, path: &Path) {
    let is_supported =
        statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).is_ok_and(|status| {
            (1..=SECTOR_BYTES).contains(&(status.stx_dio_offset_align as usize))
                && status.stx_dio_mem_align as usize <= BUFFER_ALIGNMENT_BYTES
        });
    if !is_supported || fcntl_setfl(file, OFlags::DIRECT).is_err() {
        tracing::debug!(path = %path.display(), "direct I/O is not available; using buffered I/O");
    }
}

#[expect(unsafe_code, reason = "rustix has no wrapper for sync_file_range")]
fn sync_range(file: &File, offset: u64, length: u64, flags: u32) -> io::Result<()> {
    // SAFETY: the call takes no pointers, and `file` keeps the descriptor open.
    let status =
        unsafe { libc::sync_file_range(file.as_raw_fd(), offset as i64, length as i64, flags) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

impl DiskFile for File {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn start_writeback(&self, offset: u64, length: u64) -> io::Result<()> {
        sync_range(self, offset, length, libc::SYNC_FILE_RANGE_WRITE)
    }

    fn evict_range(&self, offset: u64, length: u64) -> io::Result<()> {
        if length == 0 {
            return Ok(());
        }
        let start = offset - offset % FOLIO_BYTES_MAX;
        let length = (offset + length).next_multiple_of(FOLIO_BYTES_MAX) - start;
        // Dirty pages are not evicted.
        let wait_flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        sync_range(self, start, length, libc::SYNC_FILE_RANGE_WRITE | wait_flags)?;
        Ok(fadvise(self, start, NonZeroU64::new(length), Advice::DontNeed)?)
    }

    fn prefetch_range(&self, offset: u64, length: u64) {
        // The read that follows reports any error.
        let _ = fadvise(self, offset, NonZeroU64::new(length), Advice::WillNeed);
    }
}
