//! A damaged or foreign file gives an error, never a wrong answer.

use super::super::page::PAGE_BYTES;
use super::*;
use crate::disk::{Disk, MemoryDisk, write_file_atomically};

const RUN_FILE_NAME: &str = "000000000000.runs";

/// Returns an index of one file with two runs, each with a filter page and three record pages.
fn build_image(first_record_number: u64) -> (Model, DirectoryImage) {
    let directory = tempdir().unwrap();
    let mut index = open_index(directory.path(), IdIndexOptions::default()).unwrap();
    let mut model = Model::default();
    for lane in [0, 1] {
        let numbers = (first_record_number + 300 * u64::from(lane)..).take(300);
        model.append_records(LaneId(lane), numbers.map(generate_record).collect());
    }
    model.replay_into(&mut index).unwrap();
    index.flush_batches().unwrap();
    (model, read_image(directory.path()))
}

fn assert_detected(
    model: &Model,
    image: &DirectoryImage,
    damage: impl FnOnce(&mut DirectoryImage),
) {
    let mut image = image.clone();
    damage(&mut image);
    let directory = write_image(&image);
    let result = open_index(directory.path(), build_options())
        .and_then(|mut index| model.check_prefix(&mut index));
    assert!(matches!(result, Err(IdIndexError::Corrupt { .. })), "{result:?}");
    let result = open_index(directory.path(), build_options()).map(drop);
    assert!(matches!(result, Err(IdIndexError::Corrupt { .. })), "second open: {result:?}");
}

fn get_run_file(image: &mut DirectoryImage) -> &mut Vec<u8> {
    image.get_mut(RUN_FILE_NAME).unwrap()
}

#[test]
fn flipped_bit_or_truncation_is_detected() {
    let (model, image) = build_image(0);
    for (name, bytes) in &image {
        let page_offsets = [0, 17, 2000, 4063, 4064, 4068, 4070, 4086, 4095];
        let is_tested =
            |offset: &usize| name == "manifest" || page_offsets.contains(&(offset % PAGE_BYTES));
        for offset in (0..bytes.len()).filter(is_tested) {
            assert_detected(&model, &image, |image| image.get_mut(name).unwrap()[offset] ^= 4);
            assert_detected(&model, &image, |image| image.get_mut(name).unwrap().truncate(offset));
        }
        assert_detected(&model, &image, |image| _ = image.remove(name));
    }
}

#[test]
fn zeroed_misdirected_or_stale_page_is_detected() {
    let ((model, image), (_, other_image)) = (build_image(0), build_image(1000));
    let file_bytes = image[RUN_FILE_NAME].len();
    for offset in (0..file_bytes).step_by(PAGE_BYTES) {
        let replacements = [
            &[0; PAGE_BYTES],
            &image[RUN_FILE_NAME][(offset + PAGE_BYTES) % file_bytes..][..PAGE_BYTES],
            &other_image[RUN_FILE_NAME][offset..][..PAGE_BYTES],
        ];
        for page in replacements {
            assert_detected(&model, &image, |image| {
                get_run_file(image)[offset..][..PAGE_BYTES].copy_from_slice(page);
            });
        }
    }
}

#[test]
fn corruption_found_by_a_merge_fails_the_index_until_it_is_discarded() {
    let (mut model, mut image) = build_image(1000);
    get_run_file(&mut image)[2 * PAGE_BYTES] ^= 1;
    let directory = write_image(&image);
    let mut index = open_index(directory.path(), build_options()).unwrap();
    assert!(matches!(index.scan_lane(LaneId(0)), Err(IdIndexError::Corrupt { .. })));
    (0..20).for_each(|_| model.append_batch(LaneId(0), 40));
    let result = model.replay_into(&mut index).and_then(|()| index.flush_batches());
    assert!(matches!(result, Err(IdIndexError::Corrupt { .. })), "{result:?}");
    drop(index);
    let result = open_index(directory.path(), build_options()).map(drop);
    assert!(matches!(result, Err(IdIndexError::Corrupt { .. })), "{result:?}");

    IdIndex::set_aside(directory.path(), CLUSTER_ID, Arc::new(crate::disk::SystemDisk)).unwrap();
    IdIndex::set_aside(directory.path(), CLUSTER_ID, Arc::new(crate::disk::SystemDisk)).unwrap();
    let mut index = open_index(directory.path(), build_options()).unwrap();
    assert_eq!(model.check_prefix(&mut index).unwrap(), 0);
    model.replay_into(&mut index).unwrap();
    model.assert_complete(&mut index);
}

#[test]
fn index_of_another_cluster_is_refused() {
    let directory = write_image(&build_image(0).1);
    let result = IdIndex::open(directory.path(), ClusterId([9; 16]), build_options()).map(drop);
    assert!(
        matches!(result, Err(IdIndexError::ClusterMismatch { actual: CLUSTER_ID, .. })),
        "{result:?}"
    );
}

#[test]
fn unreadable_file_counts_as_corrupt() {
    let (model, image) = build_image(0);
    for unreadable_name in image.keys() {
        let (disk, path) = (MemoryDisk::default(), Path::new("/index"));
        disk.create_directory(path).unwrap();
        for (name, bytes) in &image {
            write_file_atomically(&disk, &path.join(name), bytes).unwrap();
        }
        disk.make_file_unreadable(&path.join(unreadable_name)).unwrap();
        let result = IdIndex::open_on_disk(path, CLUSTER_ID, build_options(), Arc::new(disk))
            .and_then(|mut index| model.check_prefix(&mut index));
        assert!(matches!(result, Err(IdIndexError::Corrupt { .. })), "{result:?}");
    }
}
