//! A disk in memory that fails on request and loses unsynced changes, for tests and simulation.
//!
//! It uses no clock and no randomness of its own, so a seed replays exactly.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard};

use rand::{Rng, RngExt};

use super::{
    BUFFER_ALIGNMENT_BYTES, DirectoryLock, Disk, DiskFile, OpenMode, SECTOR_BYTES,
    VOLATILE_WORD_COUNT, VolatileWords,
};

/// A simulated [`Disk`]. Clones share their contents.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk {
    state: Arc<Mutex<DiskState>>,
}

#[derive(Clone, Debug, Default)]
struct DiskState {
    directories: BTreeSet<PathBuf>,
    locked_directories: BTreeSet<PathBuf>,
    inodes: Vec<Inode>,
    /// Part of every fingerprint.
    copy_id: u64,
    names: BTreeMap<PathBuf, usize>,
    durable_names: BTreeMap<PathBuf, usize>,
    unsynced_links: Vec<Link>,
    /// The inodes that have durably lost a name, and whose contents are freed once they are closed.
    unlinked_inodes: Vec<usize>,
    /// The number of modifications that still succeed, and the error of all later ones.
    failure: Option<(usize, ErrorKind)>,
    volatile_words: BTreeMap<u64, Arc<[AtomicU64; VOLATILE_WORD_COUNT]>>,
}

impl VolatileWords for [AtomicU64; VOLATILE_WORD_COUNT] {
    fn get_words(&self) -> &[AtomicU64; VOLATILE_WORD_COUNT] {
        self
    }
}

/// A create, or with `source` a rename, or without `inode` a removal.
#[derive(Clone, Debug)]
struct Link {
    source: Option<PathBuf>,
    path: PathBuf,
    inode: Option<usize>,
}

impl Link {
    /// Returns the inode that had the name `path`.
    fn apply_to(&self, names: &mut BTreeMap<PathBuf, usize>) -> Option<usize> {
        if let Some(source) = &self.source {
            names.remove(source);
        }
        match self.inode {
            Some(inode) => names.insert(self.path.clone(), inode),
            None => names.remove(&self.path),
        }
    }
}

#[derive(Clone, Debug, Default)]
struct Inode {
    bytes: Vec<u8>,
    durable_bytes: Vec<u8>,
    /// `bytes` and `durable_bytes` are equal below this offset.
    synced_length: usize,
    /// Whether reads fail with `EIO`, until the file is truncated.
    is_unreadable: bool,
    /// The bytes that the device has damaged, and that reads still get intact from the page cache.
    hidden_damage_offsets: BTreeSet<usize>,
    /// Each open file holds a clone.
    handle: Arc<()>,
}

impl Inode {
    fn set_length(&mut self, length: usize) {
        self.synced_length = self.synced_length.min(length);
        self.is_unreadable &= length > 0;
        self.hidden_damage_offsets.retain(|&offset| offset < length);
        self.bytes.resize(length, 0);
    }

    fn write_at(&mut self, bytes: &[u8], offset: usize) {
        self.synced_length = self.synced_length.min(offset);
        self.bytes.resize(self.bytes.len().max(offset + bytes.len()), 0);
        self.bytes[offset..][..bytes.len()].copy_from_slice(bytes);
    }

    fn sync(&mut self) {
        self.durable_bytes.truncate(self.synced_length);
        self.durable_bytes.extend_from_slice(&self.bytes[self.synced_length..]);
        self.synced_length = self.bytes.len();
    }

    fn lose_power(&mut self, rng: &mut impl Rng) {
        let (old_length, new_length) = (self.durable_bytes.len(), self.bytes.len());
        let length = match rng.random_range(0..4) {
            0 => old_length,
            1 if old_length < new_length => {
                let length = rng.random_range(old_length..new_length);
                old_length.max(length - length % SECTOR_BYTES)
            }
            _ => new_length,
        };
        let mut retained_bytes = self.durable_bytes.clone();
        retained_bytes.resize(length, 0);
        let survival_probability = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
        let sectors = retained_bytes.chunks_mut(SECTOR_BYTES).zip(self.bytes.chunks(SECTOR_BYTES));
        for (old, new) in sectors.skip(self.synced_length / SECTOR_BYTES) {
            if rng.random_bool(survival_probability) {
                old.iter_mut().zip(new).for_each(|(old, new)| *old = *new);
            }
        }
        (self.bytes, self.durable_bytes, self.synced_length) =
            (retained_bytes.clone(), retained_bytes, length);
    }
}

impl DiskState {
    /// Counts one modification, and fails if an injected failure has begun.
    fn begin_modification(&mut self) -> io::Result<()> {
        match &mut self.failure {
            Some((0, kind)) => return Err((*kind).into()),
            Some((success_count, _)) => *success_count -= 1,
            None => {}
        }
        Ok(())
    }

    fn check_directory(&self, path: &Path) -> io::Result<()> {
        self.directories.contains(path).then_some(()).ok_or(ErrorKind::NotFound.into())
    }

    fn find_inode(&self, path: &Path) -> io::Result<usize> {
        self.names.get(path).copied().ok_or(ErrorKind::NotFound.into())
    }

    fn add_link(&mut self, link: Link) {
        link.apply_to(&mut self.names);
        self.unsynced_links.push(link);
    }

    fn free_closed_inodes(&mut self) {
        self.unlinked_inodes.retain(|&inode| {
            let is_open = Arc::strong_count(&self.inodes[inode].handle) > 1;
            let mut named_inodes = self.names.values().chain(self.durable_names.values());
            if !is_open && named_inodes.all(|&named_inode| named_inode != inode) {
                self.inodes[inode] = Inode::default();
            }
            is_open
        });
    }

    /// Moves a directory without subdirectories. Like its creation, this is durable at once.
    fn rename_directory(&mut self, source: &Path, destination: &Path) -> io::Result<()> {
        self.begin_modification()?;
        let rename_path = |path: &Path| {
            path.strip_prefix(source).map_or(path.to_owned(), |name| destination.join(name))
        };
        self.directories.remove(source);
        self.directories.insert(destination.into());
        for names in [&mut self.names, &mut self.durable_names] {
            *names = names.iter().map(|(path, &inode)| (rename_path(path), inode)).collect();
        }
        for link in &mut self.unsynced_links {
            (link.source, link.path) =
                (link.source.as_deref().map(rename_path), rename_path(&link.path));
        }
        Ok(())
    }

    fn create_file(&mut self, path: &Path) -> io::Result<usize> {
        self.check_directory(path.parent().ok_or(ErrorKind::NotFound)?)?;
        self.begin_modification()?;
        if let Ok(inode) = self.find_inode(path) {
            self.inodes[inode].set_length(0);
            return Ok(inode);
        }
        let inode = self.inodes.len();
        self.inodes.push(Inode::default());
        self.add_link(Link { source: None, path: path.into(), inode: Some(inode) });
        Ok(inode)
    }
}

impl MemoryDisk {
    /// Lets `success_count` more modifications and syncs succeed, then fails all with `kind`. A
    /// failing write still stores the first half of its sectors.
    pub fn inject_failure(&self, success_count: usize, kind: ErrorKind) {
        self.lock_state().failure = Some((success_count, kind));
    }

    /// Inverts the byte at `offset` of the file `path` for the reads after its [`DiskFile::evict_range`].
    pub fn damage_byte_behind_cache(&self, path: &Path, offset: usize) -> io::Result<()> {
        let mut state = self.lock_state();
        let inode = state.find_inode(path)?;
        state.inodes[inode].hidden_damage_offsets.insert(offset);
        Ok(())
    }

    /// Ends an injected failure. Unsynced changes stay, as after the crash of a process.
    pub fn clear_failure(&self) {
        self.lock_state().failure = None;
    }

    /// Keeps a random subset of the unsynced sectors, length changes and directory changes. Call it
    /// after dropping every user of the disk.
    pub fn lose_power(&self, rng: &mut impl Rng) {
        let state = &mut *self.lock_state();
        for link in state.unsynced_links.drain(..).filter(|_| rng.random()) {
            link.apply_to(&mut state.durable_names);
        }
        state.names = state.durable_names.clone();
        state.volatile_words.clear();
        for &inode in state.names.values() {
            state.inodes[inode].lose_power(rng);
        }
    }

    /// Returns an independent, unlocked disk with the same contents. Its files have other
    /// fingerprints if `copy_id` is given, as after a file copy, and the same ones if it is not, as
    /// after a block-level snapshot.
    pub fn copy_disk(&self, copy_id: Option<u64>) -> MemoryDisk {
        let mut state = self.lock_state().clone();
        state.locked_directories.clear();
        state.inodes.iter_mut().for_each(|inode| inode.handle = Arc::default());
        state.failure = None;
        state.volatile_words.clear();
        state.copy_id = copy_id.unwrap_or(state.copy_id);
        MemoryDisk { state: Arc::new(Mutex::new(state)) }
    }

    /// Takes over the volatile words of `old_disk`, which this disk replaces without a reboot.
    pub fn inherit_volatile_words(&self, old_disk: &MemoryDisk) {
        let words = old_disk.lock_state().volatile_words.clone();
        self.lock_state().volatile_words = words;
    }

    /// Returns the contents of a file, including unsynced writes.
    pub fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        let state = self.lock_state();
        Ok(state.inodes[state.find_inode(path)?].bytes.clone())
    }

    /// Durably changes the contents of a file, as damage to the medium does.
    pub fn modify_file(&self, path: &Path, modify: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let mut state = self.lock_state();
        let inode = state.find_inode(path)?;
        let inode = &mut state.inodes[inode];
        modify(&mut inode.bytes);
        inode.synced_length = 0;
        inode.sync();
        Ok(())
    }

    /// Makes each read of a file fail with `EIO`, as a bad sector does.
    pub fn make_file_unreadable(&self, path: &Path) -> io::Result<()> {
        let mut state = self.lock_state();
        let inode = state.find_inode(path)?;
        state.inodes[inode].is_unreadable = true;
        Ok(())
    }

    fn lock_state(&self) -> MutexGuard<'_, DiskState> {
        self.state.lock().expect("no thread panics while it holds the disk")
    }
}

impl Disk for MemoryDisk {
    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let mut state = self.lock_state();
        state.begin_modification()?;
        state.directories.extend(path.ancestors().map(Path::to_owned));
        Ok(())
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let state = self.lock_state();
        state.check_directory(path)?;
        let paths = state.directories.iter().chain(state.names.keys());
        let names = paths.filter(|child| child.parent() == Some(path)).flat_map(|c| c.file_name());
        Ok(names.map(|name| name.to_string_lossy().into_owned()).collect())
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let state = &mut *self.lock_state();
        state.check_directory(path)?;
        state.begin_modification()?;
        for link in state.unsynced_links.extract_if(.., |link| link.path.parent() == Some(path)) {
            state.unlinked_inodes.extend(link.apply_to(&mut state.durable_names));
        }
        state.free_closed_inodes();
        Ok(())
    }

    fn lock_directory(&self, path: &Path) -> io::Result<DirectoryLock> {
        let mut state = self.lock_state();
        state.check_directory(path)?;
        if !state.locked_directories.insert(path.into()) {
            return Err(ErrorKind::WouldBlock.into());
        }
        Ok(Box::new(MemoryLock { disk: self.clone(), path: path.into() }))
    }

    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn DiskFile>> {
        let inode = match mode {
            OpenMode::Create => self.lock_state().create_file(path)?,
            _ => self.lock_state().find_inode(path)?,
        };
        let _handle = self.lock_state().inodes[inode].handle.clone();
        let file = MemoryFile { disk: self.clone(), inode, mode, _handle };
        if mode == OpenMode::Recover {
            file.sync()?;
        }
        Ok(Box::new(file))
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let mut state = self.lock_state();
        if state.directories.contains(source) {
            return state.rename_directory(source, destination);
        }
        let inode = state.find_inode(source)?;
        state.begin_modification()?;
        state.add_link(Link {
            source: Some(source.into()),
            path: destination.into(),
            inode: Some(inode),
        });
        Ok(())
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let mut state = self.lock_state();
        state.find_inode(path)?;
        state.begin_modification()?;
        state.add_link(Link { source: None, path: path.into(), inode: None });
        Ok(())
    }

    fn get_fingerprint(&self, path: &Path) -> io::Result<u64> {
        let state = self.lock_state();
        // A directory has no inode.
        Ok(state.find_inode(path).map_or(0, |inode| state.copy_id ^ inode as u64))
    }

    fn map_volatile_words(
        &self,
        key: u64,
        _directory: &Path,
    ) -> io::Result<Option<Arc<dyn VolatileWords>>> {
        Ok(Some(self.lock_state().volatile_words.entry(key).or_default().clone()))
    }

    fn get_free_bytes(&self, _path: &Path) -> io::Result<u64> {
        let is_full = matches!(self.lock_state().failure, Some((0, ErrorKind::StorageFull)));
        Ok(if is_full { 0 } else { u64::MAX })
    }
}

#[derive(Debug)]
struct MemoryLock {
    disk: MemoryDisk,
    path: PathBuf,
}

impl Drop for MemoryLock {
    fn drop(&mut self) {
        self.disk.lock_state().locked_directories.remove(&self.path);
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    inode: usize,
    mode: OpenMode,
    _handle: Arc<()>,
}

impl MemoryFile {
    fn check_alignment(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let is_aligned = (offset as usize | bytes.len()).is_multiple_of(SECTOR_BYTES)
            && bytes.as_ptr().addr().is_multiple_of(BUFFER_ALIGNMENT_BYTES);
        match self.mode {
            OpenMode::Append | OpenMode::Recover if !is_aligned => {
                Err(ErrorKind::InvalidInput.into())
            }
            _ => Ok(()),
        }
    }
}

impl DiskFile for MemoryFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.disk.lock_state().inodes[self.inode].bytes.len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let mut state = self.disk.lock_state();
        state.begin_modification()?;
        state.inodes[self.inode].set_length(length as usize);
        Ok(())
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.check_alignment(buffer, offset)?;
        let state = self.disk.lock_state();
        if state.inodes[self.inode].is_unreadable {
            return Err(rustix::io::Errno::IO.into());
        }
        let range = offset as usize..offset as usize + buffer.len();
        let bytes = state.inodes[self.inode].bytes.get(range).ok_or(ErrorKind::UnexpectedEof)?;
        buffer.copy_from_slice(bytes);
        Ok(())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.check_alignment(bytes, offset)?;
        let mut state = self.disk.lock_state();
        let result = state.begin_modification();
        let half_length = bytes.len() / SECTOR_BYTES / 2 * SECTOR_BYTES;
        let length = if result.is_ok() { bytes.len() } else { half_length };
        state.inodes[self.inode].write_at(&bytes[..length], offset as usize);
        result
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.disk.lock_state();
        state.begin_modification()?;
        state.inodes[self.inode].sync();
        Ok(())
    }

    fn evict_range(&self, offset: u64, length: u64) -> io::Result<()> {
        let inode = &mut self.disk.lock_state().inodes[self.inode];
        let range = offset as usize..(offset + length) as usize;
        for offset in Vec::from_iter(inode.hidden_damage_offsets.extract_if(range, |_| true)) {
            inode.write_at(&[!inode.bytes[offset]], offset);
        }
        Ok(())
    }
}
