//! Copies and empties directories that may be mount points.

use std::fs::{self, DirEntry, File};
use std::io;
use std::path::Path;

/// Copies all in `source` but `skipped_names` into the directory `destination`, and syncs the copy.
pub fn copy_entries(source: &Path, destination: &Path, skipped_names: &[&str]) -> io::Result<()> {
    for entry in list_entries(source, skipped_names)? {
        let path = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            fs::create_dir(&path)?;
            copy_entries(&entry.path(), &path, &[])?;
        } else {
            fs::copy(entry.path(), &path)?;
            File::open(path)?.sync_all()?;
        }
    }
    File::open(destination)?.sync_all()
}

/// Removes all in `directory` but `skipped_names`.
pub fn remove_entries(directory: &Path, skipped_names: &[&str]) -> io::Result<()> {
    for entry in list_entries(directory, skipped_names)? {
        if entry.file_type()?.is_dir() {
            fs::remove_dir_all(entry.path())?;
        } else {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

fn list_entries(directory: &Path, skipped_names: &[&str]) -> io::Result<Vec<DirEntry>> {
    let mut entries: Vec<_> = fs::read_dir(directory)?.collect::<io::Result<_>>()?;
    entries.retain(|entry| !skipped_names.iter().any(|name| entry.file_name() == *name));
    Ok(entries)
}
