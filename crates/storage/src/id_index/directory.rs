//! The files of the index directory, and the order in which they become durable.
//!
//! `manifest` exists before any run file does, is replaced atomically, and names only run files
//! that are durable. A run file that it does not name is garbage, as is the staging file of a gap that
//! it does not name.
//!
//! `N.damaged` is the manifest of a damaged predecessor. Its run files have numbers below `N`, and
//! belong to [`super::salvage`].

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lanecast_protocol::{ClusterId, IdGap};

use super::error::{IdIndexError, Result, WithPath};
use super::manifest::Manifest;
use super::page::PageFile;
use crate::disk::{Disk, OpenMode, read_file, write_file_atomically};

const MANIFEST_NAME: &str = "manifest";
/// A run takes about 50 bytes there.
const MANIFEST_BYTES_MAX: usize = 256 << 20;
const CORRUPTION_MARKER_NAME: &str = "corrupt";
const COMPARISON_MARKER_NAME: &str = "compared";
const DAMAGED_MANIFEST_SUFFIX: &str = ".damaged";
const RUN_FILE_SUFFIX: &str = ".runs";
const STAGING_FILE_SUFFIX: &str = ".import";

#[derive(Clone)]
pub(super) struct Directory {
    path: PathBuf,
    cluster_id: ClusterId,
    disk: Arc<dyn Disk>,
    /// The run files with lower numbers are of damaged indexes.
    pub first_file_number: u64,
}

impl Directory {
    fn new(path: &Path, cluster_id: ClusterId, disk: Arc<dyn Disk>) -> Result<Directory> {
        let directory = Directory { path: path.to_owned(), cluster_id, disk, first_file_number: 0 };
        let first_file_number = directory.list_damaged_manifests()?.pop_last().unwrap_or(0);
        Ok(Directory { first_file_number, ..directory })
    }

    /// Opens or creates the directory, reads its manifest and deletes the garbage of a crash.
    pub fn open(
        path: &Path,
        cluster_id: ClusterId,
        disk: Arc<dyn Disk>,
    ) -> Result<(Directory, Manifest)> {
        disk.create_directory(path).with_path(path)?;
        let directory = Directory::new(path, cluster_id, disk)?;
        if let Some(report) = directory.read_optional_file(&path.join(CORRUPTION_MARKER_NAME))? {
            let reason = format!("detected earlier: {}", String::from_utf8_lossy(&report));
            return Err(IdIndexError::from_corruption(path, reason));
        }

        let manifest_path = path.join(MANIFEST_NAME);
        let file_numbers = directory.list_run_files()?.split_off(&directory.first_file_number);
        let manifest = match directory.read_optional_file(&manifest_path)? {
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
        directory.remove_staging_files(&manifest)?;
        Ok((directory, manifest))
    }

    /// Renames the manifest to that of a damaged index. After a crash the index is corrupt or empty.
    pub fn set_aside_manifest(
        path: &Path,
        cluster_id: ClusterId,
        disk: Arc<dyn Disk>,
    ) -> Result<()> {
        let directory = Directory::new(path, cluster_id, disk)?;
        let last_number = directory.list_run_files()?.pop_last().unwrap_or(0);
        let name = format_damaged_name(last_number.max(directory.first_file_number) + 1);
        match directory.disk.rename_file(&path.join(MANIFEST_NAME), &path.join(&name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                directory.write_file(&name, &[])?
            }
            result => result.with_path(path)?,
        }
        directory.sync_entries()?;
        match directory.disk.remove_file(&path.join(CORRUPTION_MARKER_NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.with_path(path).and_then(|()| directory.sync_entries()),
        }
    }

    pub fn list_damaged_manifests(&self) -> Result<BTreeSet<u64>> {
        self.list_numbered_files(DAMAGED_MANIFEST_SUFFIX)
    }

    /// Returns the manifest of the damaged index `number`, unless that file is damaged itself.
    pub fn read_damaged_manifest(&self, number: u64) -> Result<Option<Manifest>> {
        let path = self.path.join(format_damaged_name(number));
        let bytes = self.read_optional_file(&path).map(Option::unwrap_or_default);
        match bytes.and_then(|bytes| Manifest::decode(&bytes, self.cluster_id, &path)) {
            Err(error @ IdIndexError::Io { .. }) => Err(error),
            result => Ok(result.ok()),
        }
    }

    pub fn remove_damaged_manifest(&self, number: u64) -> Result<()> {
        let path = self.path.join(format_damaged_name(number));
        self.disk.remove_file(&path).with_path(&path)
    }

    /// Durably replaces the manifest. Requires that the contents of its run files are synced.
    pub fn write_manifest(&self, manifest: &Manifest) -> Result<()> {
        // The entries of new run files must be durable before the manifest can be.
        self.sync_entries()?;
        self.write_file(MANIFEST_NAME, &manifest.encode(self.cluster_id))
    }

    /// Makes the next open fail, because opening does not read the pages that hold records.
    pub fn mark_corrupt(&self, report: &str) -> Result<()> {
        self.write_file(CORRUPTION_MARKER_NAME, report.as_bytes())
    }

    pub fn has_comparison_marker(&self) -> Result<bool> {
        Ok(self.read_optional_file(&self.path.join(COMPARISON_MARKER_NAME))?.is_some())
    }

    pub fn write_comparison_marker(&self) -> Result<()> {
        self.write_file(COMPARISON_MARKER_NAME, &[])
    }

    pub fn create_run_file(&self, number: u64) -> Result<Arc<PageFile>> {
        self.open_page_file(number, OpenMode::Create)
    }

    pub fn open_run_file(&self, number: u64) -> Result<Arc<PageFile>> {
        self.open_page_file(number, OpenMode::Read)
    }

    pub fn remove_run_file(&self, number: u64) -> Result<()> {
        let path = self.get_run_file_path(number);
        self.disk.remove_file(&path).with_path(&path)
    }

    /// Opens the staging file of `gap`, or creates an empty one.
    pub fn open_staging_file(&self, gap: &IdGap) -> Result<Arc<PageFile>> {
        let path = self.path.join(format_staging_name(gap));
        let file = match self.disk.open_file(&path, OpenMode::Update) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.disk.open_file(&path, OpenMode::Create)
            }
            result => result,
        };
        let file = file.with_path(&path)?;
        Ok(Arc::new(PageFile { number: 0, path, file, cluster_id: self.cluster_id }))
    }

    /// Removes the staging files of the gaps that the durable `manifest` does not name.
    pub fn remove_staging_files(&self, manifest: &Manifest) -> Result<()> {
        let gaps = manifest.lanes.iter().flat_map(|lane| &lane.gaps);
        let live_names: BTreeSet<_> = gaps.map(format_staging_name).collect();
        for name in self.disk.list_directory(&self.path).with_path(&self.path)? {
            if name.ends_with(STAGING_FILE_SUFFIX) && !live_names.contains(&name) {
                let path = self.path.join(name);
                self.disk.remove_file(&path).with_path(&path)?;
            }
        }
        Ok(())
    }

    fn open_page_file(&self, number: u64, mode: OpenMode) -> Result<Arc<PageFile>> {
        let path = self.get_run_file_path(number);
        let file = self.disk.open_file(&path, mode).with_path(&path)?;
        Ok(Arc::new(PageFile { number, path, file, cluster_id: self.cluster_id }))
    }

    fn get_run_file_path(&self, number: u64) -> PathBuf {
        self.path.join(format!("{number:012}{RUN_FILE_SUFFIX}"))
    }

    pub fn list_run_files(&self) -> Result<BTreeSet<u64>> {
        self.list_numbered_files(RUN_FILE_SUFFIX)
    }

    fn list_numbered_files(&self, suffix: &str) -> Result<BTreeSet<u64>> {
        let names = self.disk.list_directory(&self.path).with_path(&self.path)?;
        Ok(names.iter().filter_map(|name| name.strip_suffix(suffix)?.parse().ok()).collect())
    }

    fn sync_entries(&self) -> Result<()> {
        self.disk.sync_directory(&self.path).with_path(&self.path)
    }

    fn write_file(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let path = self.path.join(name);
        write_file_atomically(&*self.disk, &path, bytes).with_path(&path)
    }

    fn read_optional_file(&self, path: &Path) -> Result<Option<Vec<u8>>> {
        match read_file(&*self.disk, path, MANIFEST_BYTES_MAX) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => result.map(Some).with_read_path(path),
        }
    }
}

fn format_staging_name(gap: &IdGap) -> String {
    format!("{}-{}{STAGING_FILE_SUFFIX}", gap.lane, gap.last_index)
}

fn format_damaged_name(number: u64) -> String {
    format!("{number:012}{DAMAGED_MANIFEST_SUFFIX}")
}
