//! A disk that fails or blocks on request, and records what a crash would leave behind.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use crate::disk::{DirectoryLock, Disk, DiskFile, OpenMode, SystemDisk};

/// The contents of each file of a directory, by name.
pub(super) type DirectoryImage = BTreeMap<String, Vec<u8>>;

fn list_names(directory: &Path) -> impl Iterator<Item = String> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap())
}

pub(super) fn read_image(directory: &Path) -> DirectoryImage {
    list_names(directory)
        .map(|name| (name.clone(), fs::read(directory.join(name)).unwrap()))
        .collect()
}

pub(super) fn write_image(image: &DirectoryImage) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    for (name, bytes) in image {
        fs::write(directory.path().join(name), bytes).unwrap();
    }
    directory
}

/// Changes real files, but only simulates syncs. Holding `state` blocks every modification.
#[derive(Clone, Debug, Default)]
pub(super) struct RecordingDisk {
    pub state: Arc<Mutex<SimulationState>>,
}

#[derive(Debug, Default)]
pub(super) struct SimulationState {
    /// The number of operations that succeed before one fails.
    pub success_count: Option<usize>,
    pub recorder: Option<CrashRecorder>,
}

#[derive(Debug, Default)]
pub(super) struct CrashRecorder {
    directory: PathBuf,
    /// Every file seen, by inode number. Keeping it open prevents reuse of the number.
    files: HashMap<u64, File>,
    names: BTreeMap<String, u64>,
    durable_names: BTreeMap<String, u64>,
    durable_contents: HashMap<u64, Vec<u8>>,
    /// The number of batches that the test knows to be durable.
    pub durable_batch_count: usize,
    /// What a crash may leave, with the highest `durable_batch_count` at such a crash.
    pub images: BTreeMap<DirectoryImage, usize>,
}

impl CrashRecorder {
    pub fn new(directory: &Path) -> CrashRecorder {
        CrashRecorder { directory: directory.to_owned(), ..CrashRecorder::default() }
    }

    /// Records a process crash, and power losses that keep no unsynced contents and either all,
    /// none or one of the unsynced directory changes.
    pub fn record_crashes(&mut self) {
        self.names.clear();
        for name in list_names(&self.directory) {
            let file = File::open(self.directory.join(&name)).unwrap();
            let inode = file.metadata().unwrap().ino();
            self.names.insert(name, inode);
            self.files.insert(inode, file);
        }
        let mut listings = BTreeSet::from([self.names.clone(), self.durable_names.clone()]);
        for name in self.names.keys().chain(self.durable_names.keys()) {
            let mut listing = self.durable_names.clone();
            listing.remove(name);
            listing.extend(self.names.get(name).map(|&inode| (name.clone(), inode)));
            listings.insert(listing);
        }
        let get_contents = |inode| self.durable_contents.get(&inode).cloned().unwrap_or_default();
        for listing in listings {
            let image = listing.into_iter().map(|(name, inode)| (name, get_contents(inode)));
            self.images.insert(image.collect(), self.durable_batch_count);
        }
        self.images.insert(read_image(&self.directory), self.durable_batch_count);
    }

    fn sync_file(&mut self, inode: u64) {
        let file = &self.files[&inode];
        let mut contents = vec![0; file.metadata().unwrap().len() as usize];
        file.read_exact_at(&mut contents, 0).unwrap();
        self.durable_contents.insert(inode, contents);
    }
}

impl RecordingDisk {
    /// The caller holds the result during its modification, so that no other thread records half of it.
    fn begin_operation(
        &self,
        record_effect: impl FnOnce(&mut CrashRecorder),
    ) -> io::Result<MutexGuard<'_, SimulationState>> {
        let mut state = self.state.lock().unwrap();
        if let Some(success_count) = state.success_count {
            state.success_count = success_count.checked_sub(1);
            state.success_count.ok_or(ErrorKind::StorageFull)?;
        }
        if let Some(recorder) = &mut state.recorder {
            recorder.record_crashes();
            record_effect(recorder);
        }
        Ok(state)
    }
}

impl Disk for RecordingDisk {
    fn create_directory(&self, path: &Path) -> io::Result<()> {
        fs::create_dir_all(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        SystemDisk.list_directory(path)
    }

    fn sync_directory(&self, _: &Path) -> io::Result<()> {
        self.begin_operation(|recorder| recorder.durable_names = recorder.names.clone()).map(drop)
    }

    fn lock_directory(&self, path: &Path) -> io::Result<DirectoryLock> {
        SystemDisk.lock_directory(path)
    }

    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn DiskFile>> {
        let file = SystemDisk.open_file(path, mode)?;
        Ok(Box::new(RecordingFile { disk: self.clone(), file, inode: fs::metadata(path)?.ino() }))
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let _state = self.begin_operation(|_| ())?;
        SystemDisk.rename_file(source, destination)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let _state = self.begin_operation(|_| ())?;
        SystemDisk.remove_file(path)
    }

    fn get_fingerprint(&self, path: &Path) -> io::Result<u64> {
        SystemDisk.get_fingerprint(path)
    }

    fn get_free_bytes(&self, path: &Path) -> io::Result<u64> {
        SystemDisk.get_free_bytes(path)
    }
}

struct RecordingFile {
    disk: RecordingDisk,
    file: Box<dyn DiskFile>,
    inode: u64,
}

impl DiskFile for RecordingFile {
    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let _state = self.disk.begin_operation(|_| ())?;
        self.file.set_length(length)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let _state = self.disk.begin_operation(|_| ())?;
        self.file.write_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.begin_operation(|recorder| recorder.sync_file(self.inode)).map(drop)
    }
}
