//! Words in a shared memory file, which outlive their process but neither a reboot nor a container's
//! own `/dev/shm`. No backup or rollback of a disk changes them.
//!
//! A file holds the words, and then the path of the directory that they describe. Its users hold a
//! shared lock. Once there are many files, opening one removes the old, unlocked ones whose directory no
//! longer exists.

use std::cmp::Reverse;
use std::ffi::OsString;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use memmap2::{MmapOptions, MmapRaw};
use rustix::fs::statfs;
use rustix::process::geteuid;

use super::{VOLATILE_WORD_COUNT, VolatileWords};

/// Names the tmpfs under which the files are kept, in place of `/dev/shm`.
pub const VOLATILE_DIRECTORY_VARIABLE: &str = "LANECAST_VOLATILE_DIRECTORY";
const WORDS_BYTES: usize = VOLATILE_WORD_COUNT * size_of::<u64>();
/// The most recently opened files, of one page each, are never removed. A directory that seems to be
/// missing may be unmounted, renamed, or in another mount namespace.
const KEPT_FILE_COUNT: usize = 1024;

#[derive(Debug)]
struct VolatileFile {
    mapping: MmapRaw,
    _locked_file: File,
}

impl VolatileWords for VolatileFile {
    #[expect(unsafe_code, reason = "a mapping has no safe view as atomics")]
    fn get_words(&self) -> &[AtomicU64; VOLATILE_WORD_COUNT] {
        // SAFETY: the mapping is page-aligned, has `WORDS_BYTES` bytes and lives as long as `self`. Its
        // file is in a directory that only this user can write to, and is never truncated.
        unsafe { &*self.mapping.as_mut_ptr().cast() }
    }
}

/// See [`super::Disk::map_volatile_words`].
pub(super) fn map_words(key: u64, directory: &Path) -> io::Result<Arc<dyn VolatileWords>> {
    let parent = open_parent_directory()?;
    if fs::read_dir(&parent)?.count() > 2 * KEPT_FILE_COUNT {
        remove_stale_files(&parent, KEPT_FILE_COUNT)?;
    }
    map_file(&parent, key, directory)
}

fn remove_stale_files(parent: &Path, kept_count: usize) -> io::Result<()> {
    let mut paths = list_paths(parent)?;
    paths.sort_by_cached_key(|path| Reverse(path.metadata().and_then(|file| file.modified()).ok()));
    remove_files(paths.iter().skip(kept_count), |file, directory| {
        matches!(directory.try_exists(), Ok(false)) && file.try_lock().is_ok()
    });
    Ok(())
}

fn list_paths(parent: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(parent)?.map(|entry| Ok(entry?.path())).collect()
}

fn map_file(parent: &Path, key: u64, directory: &Path) -> io::Result<Arc<dyn VolatileWords>> {
    let path = parent.join(format!("{key:016x}"));
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    file.lock_shared()?;
    // The write allocates the page, so a full tmpfs fails here and not with SIGBUS at a store.
    let mut name = fs::canonicalize(directory)?.into_os_string().into_vec();
    name.push(0);
    file.write_all_at(&name, WORDS_BYTES as u64)?;
    let mapping = MmapOptions::new().len(WORDS_BYTES).map_raw(&file)?;
    Ok(Arc::new(VolatileFile { mapping, _locked_file: file }))
}

/// Removes the words that describe `directory`, as a reboot does. Its node must be stopped.
pub fn remove_volatile_words(directory: &Path) -> io::Result<()> {
    let expected = fs::canonicalize(directory)?;
    remove_files(list_paths(&open_parent_directory()?)?.iter(), |_, directory| {
        directory == expected
    });
    Ok(())
}

/// Returns this user's directory, which must be in memory and closed to other users.
fn open_parent_directory() -> io::Result<PathBuf> {
    let root = std::env::var_os(VOLATILE_DIRECTORY_VARIABLE).unwrap_or(OsString::from("/dev/shm"));
    let user_id = geteuid().as_raw();
    let path = Path::new(&root).join(format!("lanecast-{user_id}"));
    let refuse = |cause: String| io::Error::other(format!("{}: {cause}", path.display()));
    if statfs(&root).map_err(|error| refuse(error.to_string()))?.f_type != libc::TMPFS_MAGIC {
        return Err(refuse("the file system is not a tmpfs".to_owned()));
    }
    match DirBuilder::new().mode(0o700).create(&path) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(refuse(error.to_string()))?,
        _ => {}
    }
    let metadata = fs::symlink_metadata(&path)?;
    if !metadata.is_dir() || metadata.uid() != user_id || metadata.mode() & 0o077 != 0 {
        return Err(refuse(format!("expected a directory of user {user_id} with mode 0700")));
    }
    Ok(path)
}

/// Removes each of `paths` for which `is_selected(file, described_directory)` holds.
fn remove_files<'a>(
    paths: impl Iterator<Item = &'a PathBuf>,
    is_selected: impl Fn(&File, &Path) -> bool,
) {
    for path in paths {
        // Another process may be creating or removing the file.
        let (Ok(file), Ok(bytes)) = (File::open(path), fs::read(path)) else { continue };
        let name = bytes.get(WORDS_BYTES..).and_then(|name| name.split(|&byte| byte == 0).next());
        if name.is_some_and(|name| is_selected(&file, std::ffi::OsStr::from_bytes(name).as_ref())) {
            let _ = fs::remove_file(path);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::SeqCst;

    use super::*;

    fn read_first_word(key: u64, directory: &Path) -> u64 {
        map_words(key, directory).unwrap().get_words()[0].load(SeqCst)
    }

    #[test]
    fn words_outlive_their_mapping_until_they_are_removed() {
        let (key, directory) = (rand::random(), tempfile::tempdir().unwrap());
        map_words(key, directory.path()).unwrap().get_words()[0].store(7, SeqCst);
        assert_eq!(read_first_word(key, directory.path()), 7);
        remove_volatile_words(directory.path()).unwrap();
        assert_eq!(read_first_word(key, directory.path()), 0);
    }

    #[test]
    fn file_of_a_removed_directory_is_removed_once_it_is_unused() {
        let [parent, removed, kept] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let count_remaining_files = |kept_count| {
            remove_stale_files(parent.path(), kept_count).unwrap();
            fs::read_dir(parent.path()).unwrap().count()
        };
        map_file(parent.path(), 1, kept.path()).unwrap();
        let words = map_file(parent.path(), 2, removed.path()).unwrap();
        drop(removed);
        assert_eq!(count_remaining_files(0), 2);
        drop(words);
        assert_eq!(count_remaining_files(2), 2);
        assert_eq!(count_remaining_files(0), 1);
    }
}
