//! The temporary files of a directory's writers, which `object_store` neither lists nor deletes.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use crate::store::run_blocking;
use crate::{Archive, ArchiveError};

/// Another process may remove a file or a directory at any time.
fn ignore_missing_path<T: Default>(result: io::Result<T>) -> io::Result<T> {
    result.or_else(
        |error| if error.kind() == ErrorKind::NotFound { Ok(T::default()) } else { Err(error) },
    )
}

fn find_staged_names(root: &Path, tree: &str) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(root.join(tree))? {
        let entry = entry?;
        let name = format!("{tree}/{}", entry.file_name().display());
        if ignore_missing_path(entry.file_type().map(|kind| kind.is_dir()))? {
            names.extend(ignore_missing_path(find_staged_names(root, &name))?);
        } else if name.rsplit_once('#').is_some_and(|(_, suffix)| suffix.parse::<u64>().is_ok()) {
            names.push(name);
        }
    }
    Ok(names)
}

impl Archive {
    /// Removes each temporary file below `tree` that `is_unneeded`, given its name and that of its object. Returns their
    /// names.
    pub(crate) async fn remove_staged_files(
        &self,
        tree: &'static str,
        is_unneeded: impl Fn(&str, &str) -> bool,
    ) -> Result<Vec<String>, ArchiveError> {
        let Some(root) = &self.directory else { return Ok(Vec::new()) };
        let owned_root = root.clone();
        let mut names =
            run_blocking(move || ignore_missing_path(find_staged_names(&owned_root, tree))).await?;
        names.retain(|name| {
            name.rsplit_once('#').is_some_and(|(object_name, _)| is_unneeded(name, object_name))
        });
        for name in &names {
            ignore_missing_path(fs::remove_file(root.join(name)))
                .map_err(ArchiveError::new_store_failure)?;
        }
        Ok(names)
    }
}
