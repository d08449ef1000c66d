//! The files of the index directory, and the order in which they become durable.
//!
//! `manifest` exists before any run file does, is replaced atomically, and names only run files
//! that are durable. A run file that it does not name is garbage.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lanecast_protocol::ClusterId;

use super::error::{IdIndexError, Result, WithPath};
use super::file_operations::FileOperations;
use super::manifest::Manifest;
use super::page::PageFile;

const MANIFEST_NAME: &str = "manifest";
const TEMPORARY_MANIFEST_NAME: &str = "manifest.tmp";
const CORRUPTION_MARKER_NAME: &str = "corrupt";
const RUN_FILE_SUFFIX: &str = ".runs";

#[derive(Clone)]
pub(super) struct Directory {
    path: PathBuf,
    cluster_id: ClusterId,
    operations: Arc<dyn FileOperations>,
}

impl Directory {
    /// Opens or creates the directory, reads its manifest and deletes the garbage of a crash.
    pub fn open(
        path: &Path,
        cluster_id: ClusterId,
        operations: Arc<dyn FileOperations>,
    ) -> Result<(Directory, Manifest)> {
        fs::create_dir_all(path).with_path(path)?;
        let directory = Directory { path: path.to_owned(), cluster_id, operations };
        if let Some(report) = read_optional_file(&path.join(CORRUPTION_MARKER_NAME))? {
            let reason = format!("detected earlier: {}", String::from_utf8_lossy(&report));
            return Err(IdIndexError::from_corruption(path, reason));
        }

        let manifest_path = path.join(MANIFEST_NAME);
        let file_numbers = directory.list_run_files()?;
        let manifest = match read_optional_file(&manifest_path)? {
            Some(bytes) => Manifest::decode(&bytes, cluster_id, &manifest_path)?,
            None if file_numbers.is_empty() => {
                directory.write_manifest(&Manifest::default())?;
                Manifest::default()
            }
            None => return Err(IdIndexError::from_corruption(&manifest_path, "file is missing")),
        };
        let live_file_numbers = manifest.list_file_numbers();
        if let Some(&number) = live_file_numbers.difference(&file_numbers).next() {
            let path = directory.get_run_file_path(number);
            return Err(IdIndexError::from_corruption(&path, "file is missing"));
        }
        // The previous process may have stopped between the manifest's rename and its sync.
        directory.sync_entries()?;
        for &number in file_numbers.difference(&live_file_numbers) {
            directory.remove_run_file(number)?;
        }
        Ok((directory, manifest))
    }

    /// Durably replaces the manifest. Requires that the contents of its run files are synced.
    pub fn write_manifest(&self, manifest: &Manifest) -> Result<()> {
        let path = self.path.join(TEMPORARY_MANIFEST_NAME);
        let file = File::create(&path).with_path(&path)?;
        self.operations.write_at(&file, &manifest.encode(self.cluster_id), 0).with_path(&path)?;
        self.operations.sync_file(&file).with_path(&path)?;
        // The entries of new run files must be durable before the rename can be.
        self.sync_entries()?;
        self.operations.rename_file(&path, &self.path.join(MANIFEST_NAME)).with_path(&path)?;
        self.sync_entries()
    }

    /// Makes the next open fail, because opening does not read the pages that hold records.
    pub fn mark_corrupt(&self, report: &str) -> Result<()> {
        let path = self.path.join(CORRUPTION_MARKER_NAME);
        fs::write(&path, report).with_path(&path)
    }

    pub fn create_run_file(&self, number: u64) -> Result<Arc<PageFile>> {
        self.open_page_file(number, File::options().read(true).write(true).create_new(true))
    }

    pub fn open_run_file(&self, number: u64) -> Result<Arc<PageFile>> {
        self.open_page_file(number, File::options().read(true))
    }

    pub fn remove_run_file(&self, number: u64) -> Result<()> {
        let path = self.get_run_file_path(number);
        self.operations.remove_file(&path).with_path(&path)
    }

    fn open_page_file(&self, number: u64, options: &fs::OpenOptions) -> Result<Arc<PageFile>> {
        let path = self.get_run_file_path(number);
        let file = options.open(&path).with_path(&path)?;
        let (cluster_id, operations) = (self.cluster_id, self.operations.clone());
        Ok(Arc::new(PageFile { number, path, file, cluster_id, operations }))
    }

    fn get_run_file_path(&self, number: u64) -> PathBuf {
        self.path.join(format!("{number:012}{RUN_FILE_SUFFIX}"))
    }

    fn list_run_files(&self) -> Result<BTreeSet<u64>> {
        let mut numbers = BTreeSet::new();
        for entry in fs::read_dir(&self.path).with_path(&self.path)? {
            let name = entry.with_path(&self.path)?.file_name();
            let stem = name.to_str().and_then(|name| name.strip_suffix(RUN_FILE_SUFFIX));
            numbers.extend(stem.and_then(|stem| stem.parse::<u64>().ok()));
        }
        Ok(numbers)
    }

    fn sync_entries(&self) -> Result<()> {
        self.operations.sync_directory(&self.path).with_path(&self.path)
    }
}

fn read_optional_file(path: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_path(path),
    }
}
