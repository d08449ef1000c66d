//! An empty file that shows whether a backup was copied over its directory.
//!
//! `cp -a` keeps the inodes and restores the modification times, so it leaves the same metadata as
//! `chown`. But it truncates each file, which frees the space that is reserved beyond the marker's end.
//! `rsync -a` skips the unchanged marker. But it replaces each changed file of the log with a new one,
//! which was then modified before its birth.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;

use super::{Disk, SystemDisk};
use crate::wal;

/// More than a file system accounts for the extended attributes of an empty file.
const RESERVED_BYTES: u64 = 128 << 10;
const STAT_BLOCK_BYTES: u64 = 512;
/// The modification time of a directory's first marker. Each later one has the time of its creation.
const FIRST_MARKER_TIME: Duration = Duration::from_secs(1_000_000_000);

/// See [`Disk::renew_overwrite_marker`].
pub(super) fn renew_marker(path: &Path) -> io::Result<u64> {
    let first_time = SystemTime::UNIX_EPOCH + FIRST_MARKER_TIME;
    let time = match fs::metadata(path) {
        Ok(metadata) if has_reservation(&metadata) && !has_replaced_log_file(path, &metadata)? => {
            metadata.modified()?
        }
        Ok(_) => create_marker(path, SystemTime::now())?.unwrap_or(first_time),
        Err(error) if error.kind() == ErrorKind::NotFound => {
            // A backup of an earlier release has no marker. If that release has run on the copy, it has
            // written the newest file.
            let newest_file =
                list_log_files(path)?.into_iter().max_by_key(|file| file.modified().ok());
            let is_copy =
                newest_file.is_some_and(|file| is_copied_after(&file, SystemTime::UNIX_EPOCH));
            let time = if is_copy { SystemTime::now() } else { first_time };
            create_marker(path, time)?.unwrap_or(first_time)
        }
        Err(error) => return Err(error),
    };
    let difference = time.duration_since(first_time).unwrap_or_else(|error| error.duration());
    Ok(difference.as_nanos() as u64)
}

/// Returns whether a file of the log was copied there after the creation of the `marker` at `path`.
fn has_replaced_log_file(path: &Path, marker: &Metadata) -> io::Result<bool> {
    let Ok(marker_time) = marker.created() else { return Ok(false) };
    Ok(list_log_files(path)?.iter().any(|file| is_copied_after(file, marker_time)))
}

fn list_log_files(marker_path: &Path) -> io::Result<Vec<Metadata>> {
    match fs::read_dir(marker_path.with_file_name(wal::DIRECTORY_NAME)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        result => Ok(result?.filter_map(|entry| entry.ok()?.metadata().ok()).collect()),
    }
}

/// Returns whether `file` was created after `time_min`, and then given an earlier modification time.
fn is_copied_after(file: &Metadata, time_min: SystemTime) -> bool {
    let (Ok(birth_time), Ok(time)) = (file.created(), file.modified()) else { return false };
    // A write after a backward step of the clock leaves an equal change time.
    let is_time_restored = (file.mtime(), file.mtime_nsec()) < (file.ctime(), file.ctime_nsec());
    is_time_restored && time.max(time_min) < birth_time && birth_time <= SystemTime::now()
}

fn has_reservation(metadata: &Metadata) -> bool {
    metadata.blocks() * STAT_BLOCK_BYTES >= RESERVED_BYTES
}

/// Returns `time` as the file system stores it, or `None` if that cannot reserve space.
fn create_marker(path: &Path, time: SystemTime) -> io::Result<Option<SystemTime>> {
    let temporary_path = path.with_extension("tmp");
    let file = File::create(&temporary_path)?;
    match fallocate(&file, FallocateFlags::KEEP_SIZE, 0, RESERVED_BYTES) {
        Ok(()) | Err(Errno::OPNOTSUPP | Errno::NOSYS) => {}
        Err(error) => return Err(error.into()),
    }
    file.set_modified(time)?;
    file.sync_all()?;
    let metadata = file.metadata()?;
    if !has_reservation(&metadata) {
        return fs::remove_file(temporary_path).map(|()| None);
    }
    fs::rename(temporary_path, path)?;
    SystemDisk.sync_directory(path.parent().expect("a file path has a parent"))?;
    metadata.modified().map(Some)
}
