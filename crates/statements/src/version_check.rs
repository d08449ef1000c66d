//! Refuses a directory that a later release has written.

use std::io;
use std::path::Path;

use lanecast_protocol::ClusterId;
use lanecast_storage::disk::{Disk, OpenMode, refuse_later_format};

use crate::confirmation::Confirmation;
use crate::coverage::SegmentName;
use crate::format::SegmentFile;
use crate::metadata_file::MetadataFile;
use crate::missing_ranges::MissingRanges;

/// Fails if a metadata file or the last segment in `directory` has a later format. It changes nothing. An earlier
/// segment of such a format fails only the reads of its positions, and is kept.
pub fn check_statement_versions(
    disk: &dyn Disk,
    directory: &Path,
    cluster_id: ClusterId,
) -> io::Result<()> {
    let confirmation = Confirmation::read_file(disk, directory, cluster_id);
    refuse_later_format(&directory.join(Confirmation::FILE_NAME), confirmation)?;
    let ranges = MissingRanges::read_file(disk, directory, cluster_id);
    refuse_later_format(&directory.join(MissingRanges::FILE_NAME), ranges)?;
    let file_names = disk.list_directory(directory).unwrap_or_default();
    let names = file_names.iter().filter_map(|text| SegmentName::parse(text));
    let Some(name) = names.max_by_key(|name| name.get_sort_key()) else { return Ok(()) };
    let path = directory.join(name.format_name());
    let file = disk.open_file(&path, OpenMode::Read);
    refuse_later_format(
        &path,
        file.and_then(|file| SegmentFile::open(file, cluster_id, name.first_position)),
    )
}
