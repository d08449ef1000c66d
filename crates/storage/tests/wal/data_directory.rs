//! A data directory serves only its own node, and only one process.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use lanecast_protocol::{ClusterId, NodeId};
use lanecast_storage::disk::MemoryDisk;
use lanecast_storage::{DataDirectory, DataDirectoryError as Error, NodeIdentity, WalError};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::support::*;

#[test]
fn uninitialized_directory_is_refused() {
    let root = tempfile::tempdir().unwrap();
    for path in [root.path(), &root.path().join("absent")] {
        assert!(matches!(DataDirectory::open(path, IDENTITY), Err(Error::Uninitialized { .. })));
    }
}

#[test]
fn initialization_never_overwrites() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("nested/data");
    DataDirectory::initialize(&path, IDENTITY).unwrap();
    assert!(matches!(DataDirectory::initialize(&path, IDENTITY), Err(Error::NotEmpty { .. })));
    fs::remove_file(path.join("identity.toml")).unwrap();
    assert!(matches!(DataDirectory::initialize(&path, IDENTITY), Err(Error::NotEmpty { .. })));
}

#[test]
fn other_identity_is_refused() {
    let root = tempfile::tempdir().unwrap();
    DataDirectory::initialize(&root, IDENTITY).unwrap();
    let get_error = |identity| DataDirectory::open(&root, identity).unwrap_err();
    let other_cluster = NodeIdentity { cluster_id: ClusterId([2; 16]), ..IDENTITY };
    assert!(matches!(get_error(other_cluster), Error::OtherCluster { .. }));
    let other_node = NodeIdentity { node_id: NodeId(4), ..IDENTITY };
    assert!(matches!(get_error(other_node), Error::OtherNode { actual: NodeId(3), .. }));
    let other_layout = NodeIdentity { layout_hash: 5, ..IDENTITY };
    assert!(matches!(get_error(other_layout), Error::OtherLayout { .. }));
}

#[test]
fn unreadable_identity_is_refused() {
    let root = tempfile::tempdir().unwrap();
    let get_error = |text| {
        fs::write(root.path().join("identity.toml"), text).unwrap();
        DataDirectory::open(&root, IDENTITY).unwrap_err()
    };
    assert!(matches!(get_error("format_version = 3"), Error::UnsupportedVersion { actual: 3, .. }));
    assert!(matches!(get_error("format_version = 1"), Error::MalformedIdentity { .. }));
    assert!(matches!(get_error(""), Error::MalformedIdentity { .. }));
}

#[test]
fn damaged_identity_is_not_taken_for_that_of_another_node() {
    let root = tempfile::tempdir().unwrap();
    DataDirectory::initialize(&root, IDENTITY).unwrap();
    let path = root.path().join("identity.toml");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(path, text.replace("node_id = 3", "node_id = 2")).unwrap();
    assert!(matches!(DataDirectory::open(&root, IDENTITY), Err(Error::MalformedIdentity { .. })));
}

/// Replicas and lane nodes replace a directory whose identity is lost, again after each crash.
#[test]
fn crash_at_any_operation_of_a_replacement_needs_no_operator() {
    let path = Path::new(DATA_PATH);
    let replace_directory = |disk: &MemoryDisk, directory_id| {
        DataDirectory::replace_on_disk(Arc::new(disk.clone()), path, IDENTITY, directory_id)
    };
    let is_replacement_completed = |operation_count, seed| {
        let (disk, _) = create_memory_directory();
        disk.modify_file(&path.join("identity.toml"), Vec::clear).unwrap();
        disk.inject_failure(operation_count, ErrorKind::Other);
        let is_completed = replace_directory(&disk, 1).is_ok();
        disk.clear_failure();
        disk.lose_power(&mut StdRng::seed_from_u64(seed));
        let open_directory = || DataDirectory::open_on_disk(Arc::new(disk.clone()), path, IDENTITY);
        if let Err(error) = open_directory() {
            assert!(error.is_data_loss() && !is_completed, "{error}");
            replace_directory(&disk, 2).unwrap();
        }
        assert_eq!(OpenLog::open(&open_directory().unwrap(), SMALL_SEGMENTS).unwrap().replayed, []);
        is_completed
    };
    let count_completions =
        |count| (0..8).filter(|&seed| is_replacement_completed(count, seed)).count();
    let operation_count = (0..100).find(|&count| count_completions(count) == 8);
    assert!(operation_count > Some(10), "operation_count={operation_count:?}");
}

#[test]
fn locks_are_exclusive_until_dropped() {
    let root = tempfile::tempdir().unwrap();
    let directory = create_real_directory(root.path());
    let log = OpenLog::open(&directory, SMALL_SEGMENTS).unwrap();
    assert!(matches!(DataDirectory::open(&root, IDENTITY), Err(Error::Locked { .. })));
    drop(directory);

    let directory = DataDirectory::open(&root, IDENTITY).unwrap();
    assert!(matches!(OpenLog::open(&directory, SMALL_SEGMENTS), Err(WalError::Locked { .. })));
    drop(log);
    OpenLog::open(&directory, SMALL_SEGMENTS).unwrap();
}

/// Runs the shell `script` in the parent of a new directory `data`. Returns whether `data` then has
/// its fingerprint, and whether it has the one that commit bdfa868 took.
fn check_fingerprints(script: &str) -> (bool, bool) {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("data");
    let fingerprint = create_real_directory(&path).get_fingerprint().unwrap();
    let metadata = fs::metadata(path.join("identity.toml")).unwrap();
    let change_time_ns = metadata.ctime() as u64 * 1_000_000_000 + metadata.ctime_nsec() as u64;
    let legacy_fingerprint = change_time_ns ^ metadata.ino().rotate_left(32);
    // File times advance with the kernel's tick.
    std::thread::sleep(Duration::from_millis(20));
    let status = Command::new("sh").args(["-ec", script]).current_dir(&root).status();
    assert!(status.unwrap().success(), "script={script:?}");
    let directory = DataDirectory::open(&path, IDENTITY).unwrap();
    let has_legacy_fingerprint = directory.has_legacy_fingerprint(legacy_fingerprint).unwrap();
    (directory.get_fingerprint().unwrap() == fingerprint, has_legacy_fingerprint)
}

#[test]
fn fingerprint_outlives_changes_of_metadata_and_differs_for_copies() {
    let has_birth_time = tempfile::tempfile().unwrap().metadata().unwrap().created().is_ok();
    for script in [
        "chown -R $(id -u):$(id -g) data",
        "chmod -R go-rwx data",
        "cp -al data backup",
        "mv data moved; mv moved data",
    ] {
        let (is_same, is_legacy_same) = check_fingerprints(script);
        assert!(is_same && (is_legacy_same || !has_birth_time), "script={script:?}");
    }
    for script in [
        "cp -a data backup; rm -r data; mv backup data",
        "tar -cf backup.tar data; rm -r data; tar -xf backup.tar",
        "cp -r data backup; cp -r backup/. data",
        "cp -a data backup; cp -a backup/. data",
        "cp -a data backup; cp -a backup/. data; chown -R $(id -u):$(id -g) data",
    ] {
        assert_eq!(check_fingerprints(script), (false, false), "script={script:?}");
    }
    assert!(!check_fingerprints("cp -al data backup; rm -r data; mv backup data").0);
}

#[test]
fn each_copy_over_a_directory_changes_its_fingerprint_for_good() {
    let root = tempfile::tempdir().unwrap();
    let directory = create_real_directory(&root.path().join("data"));
    let mut fingerprints = vec![directory.get_fingerprint().unwrap()];
    for script in ["cp -a data backup; cp -a backup/. data", "cp -a backup/. data"] {
        let status = Command::new("sh").args(["-ec", script]).current_dir(&root).status();
        assert!(status.unwrap().success(), "script={script:?}");
        let fingerprint = directory.get_fingerprint().unwrap();
        assert!(!fingerprints.contains(&fingerprint), "script={script:?}");
        assert_eq!(directory.get_fingerprint().unwrap(), fingerprint);
        fingerprints.push(fingerprint);
    }
}

/// The second script does what `rsync -a` does with a file that has changed since the backup.
#[test]
fn replaced_log_file_changes_the_fingerprint_for_good() {
    let root = tempfile::tempdir().unwrap();
    let directory = create_real_directory(&root.path().join("data"));
    let fingerprint = directory.get_fingerprint().unwrap();
    let run_script = |script: &str| {
        let status = Command::new("sh").args(["-ec", script]).current_dir(&root).status();
        assert!(status.unwrap().success(), "script={script:?}");
        directory.get_fingerprint().unwrap()
    };
    let script = "echo 1 >data/wal/log; cp -a data backup; sleep 0.05; echo 2 >>data/wal/log; \
                  sleep 0.05; chmod -R g+r data";
    assert_eq!(run_script(script), fingerprint);
    let next_fingerprint =
        run_script("cp -a backup/wal/log data/wal/.log; mv data/wal/.log data/wal/log");
    assert_ne!(next_fingerprint, fingerprint);
    assert_eq!(run_script("sleep 0.05; chmod -R g-r data"), next_fingerprint);
}

/// The scripts do what `rsync -a --delete` does with a backup of a release that had no marker.
#[test]
fn replaced_log_file_without_a_marker_changes_the_fingerprint_unless_it_was_continued() {
    for (continuation, is_changed) in [("", true), ("sleep 0.05; echo 2 >data/wal/next", false)] {
        let root = tempfile::tempdir().unwrap();
        let directory = create_real_directory(&root.path().join("data"));
        let fingerprint = directory.get_fingerprint().unwrap();
        let script = format!(
            "echo 1 >log; sleep 0.05; cp -a log data/wal/log; rm data/overwrite-marker; {continuation}"
        );
        let status = Command::new("sh").args(["-ec", &script]).current_dir(&root).status();
        assert!(status.unwrap().success(), "script={script:?}");
        assert_eq!(directory.get_fingerprint().unwrap() != fingerprint, is_changed);
    }
}
