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

/// See [`super::Disk::map_volatile_words`]. The files are in `parent`.
pub(super) fn map_words(
    parent: &Path,
    key: u64,
    directory: &Path,
) -> io::Result<Option<Arc<dyn VolatileWords>>> {
    let error =
        match prepare_parent_directory(parent).and_then(|()| map_file(parent, key, directory)) {
            Ok(words) => return Ok(Some(words)),
            Err(error) => error,
        };
    // Words that this process cannot update would match a later rollback to the present state.
    let path = build_file_path(parent, key);
    if fs::symlink_metadata(&path).is_ok_and(|file| file.uid() == geteuid().as_raw()) {
        let add_path = |error| io::Error::other(format!("{}: {error}", path.display()));
        fs::remove_file(&path).map_err(add_path)?;
    }
    let path = parent.display();
    tracing::warn!(%path, %error, "cannot keep a disk proof, so each restart counts as a reboot");
    Ok(None)
}

fn build_file_path(parent: &Path, key: u64) -> PathBuf {
    parent.join(format!("{key:016x}"))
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
    let path = build_file_path(parent, key);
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
    let (expected, parent) = (fs::canonicalize(directory)?, get_parent_path());
    prepare_parent_directory(&parent)?;
    remove_files(list_paths(&parent)?.iter(), |_, directory| directory == expected);
    Ok(())
}

/// Returns the directory of this user's files.
pub(super) fn get_parent_path() -> PathBuf {
    let root = std::env::var_os(VOLATILE_DIRECTORY_VARIABLE).unwrap_or(OsString::from("/dev/shm"));
    Path::new(&root).join(format!("lanecast-{}", geteuid().as_raw()))
}

/// Creates `parent`, which must be in memory and closed to other users, and removes its stale files.
fn prepare_parent_directory(parent: &Path) -> io::Result<()> {
    if statfs(parent.parent().unwrap_or(parent))?.f_type != libc::TMPFS_MAGIC {
        return Err(io::Error::other("the file system is not a tmpfs"));
    }
    match DirBuilder::new().mode(0o700).create(parent) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
        _ => {}
    }
    let (metadata, user_id) = (fs::symlink_metadata(parent)?, geteuid().as_raw());
    if !metadata.is_dir() || metadata.uid() != user_id || metadata.mode() & 0o077 != 0 {
        let message = format!("expected a directory of user {user_id} with mode 0700");
        return Err(io::Error::other(message));
    }
    if fs::read_dir(parent)?.count() > 2 * KEPT_FILE_COUNT {
        remove_stale_files(parent, KEPT_FILE_COUNT)?;
    }
    Ok(())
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
    use std::os::unix::fs::PermissionsExt;
    use std::sync::atomic::Ordering::SeqCst;

    use super::*;

    fn read_first_word(key: u64, directory: &Path) -> u64 {
        map_words(&get_parent_path(), key, directory).unwrap().unwrap().get_words()[0].load(SeqCst)
    }

    #[test]
    fn words_outlive_their_mapping_until_they_are_removed() {
        let (key, directory) = (rand::random(), tempfile::tempdir().unwrap());
        let words = map_words(&get_parent_path(), key, directory.path()).unwrap();
        words.unwrap().get_words()[0].store(7, SeqCst);
        assert_eq!(read_first_word(key, directory.path()), 7);
        remove_volatile_words(directory.path()).unwrap();
        assert_eq!(read_first_word(key, directory.path()), 0);
    }

    #[test]
    fn words_that_a_process_cannot_update_are_removed_or_stop_it() {
        let root = get_parent_path().with_file_name("");
        let [parent, directory] = [(); 2].map(|()| tempfile::tempdir_in(&root).unwrap());
        let map_with_mode = |mode| {
            fs::set_permissions(parent.path(), fs::Permissions::from_mode(mode)).unwrap();
            map_words(parent.path(), 1, directory.path())
        };
        map_with_mode(0o700).unwrap().unwrap().get_words()[0].store(7, SeqCst);
        assert!(map_with_mode(0o755).unwrap().is_none());
        assert_eq!(map_with_mode(0o700).unwrap().unwrap().get_words()[0].load(SeqCst), 0);

        // No user can write or unlink a directory, as none can a file on a read-only mount.
        fs::create_dir(build_file_path(parent.path(), 2)).unwrap();
        assert!(map_words(parent.path(), 2, directory.path()).is_err());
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
