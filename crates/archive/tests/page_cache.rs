//! The checks that license a deletion read from the device. It is the only test of its process, whose reads it counts.

use std::fs;

use lanecast_archive::{Archive, Part, PartKind};
use lanecast_storage::disk::{Disk, OpenMode, SystemDisk};

const PART_BYTES: usize = 3 << 20;

fn count_device_read_bytes() -> usize {
    let text = fs::read_to_string("/proc/self/io").unwrap_or_default();
    let count = text.lines().find_map(|line| line.strip_prefix("read_bytes: "));
    count.map_or(0, |count| count.parse().unwrap())
}

#[tokio::test]
async fn check_of_a_cached_part_reads_it_from_the_device() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let archive = Archive::open_for_writing(directory.path().to_str().unwrap(), []).await.unwrap();
    let bytes = Vec::from_iter((0..PART_BYTES).map(|_| rand::random::<u8>()));
    let part = Part::new(0, PartKind::State, &bytes);
    archive.write_part(&part, bytes.into()).await.unwrap();

    let (path, start_count) =
        (directory.path().join(part.format_name()), count_device_read_bytes());
    // This mode empties the cache by other means.
    SystemDisk.open_file(&path, OpenMode::Recover).unwrap();
    fs::read(&path).unwrap();
    let cached_count = count_device_read_bytes();
    if cached_count - start_count < PART_BYTES {
        return eprintln!("skipped: the file system of {path:?} has no device that counts reads");
    }
    // The kernel may skip a page that another CPU still references.
    archive.check_parts([&part]).await.unwrap();
    assert!(count_device_read_bytes() - cached_count >= PART_BYTES / 4);
}
