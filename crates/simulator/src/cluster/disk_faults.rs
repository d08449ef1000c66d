//! The faults of disks.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use lanecast_protocol::{MemberStatus, NodeId, Request};
use lanecast_storage::ID_INDEX_DIRECTORY_NAME;
use lanecast_storage::disk::MemoryDisk;
use rand::RngExt;

use super::{Cluster, to_index};
use crate::disk::NodeDisk;
use crate::scheduler::Event;
use crate::{DATA_PATH, DiskSnapshot, RestoreMode};

impl Cluster {
    /// Sets the time of a sync or a read, which the topology gives as `disk_latency`.
    pub fn set_disk_latency(&mut self, node: NodeId, latency: Duration) {
        tracing::info!(%node, ?latency, "disk latency");
        self.change_disk(node).latency = latency;
    }

    /// Sets the time of a group of ID lookups and inserts.
    pub fn set_id_latency(&mut self, node: NodeId, latency: Duration) {
        tracing::info!(%node, ?latency, "ID index latency");
        self.change_disk(node).id_latency = latency;
    }

    /// Makes each ID that the index finds cost `read_time`, as if no page were cached.
    pub fn set_id_read_time(&mut self, node: NodeId, read_time: Duration) {
        self.change_disk(node).id_read_time = read_time;
    }

    /// Lets no sync or read complete until [`Cluster::heal_disk`].
    pub fn stall_disk(&mut self, node: NodeId) {
        tracing::info!(%node, "disk stall");
        self.change_disk(node).is_stalled = true;
    }

    /// Leaves less than the reserve free, so that the write-ahead log waits for space.
    pub fn fill_disk(&mut self, node: NodeId) {
        tracing::info!(%node, "disk nearly full");
        self.change_disk(node).is_nearly_full = true;
    }

    /// Makes the write-ahead log wait for space while its files take `bytes_max` or more.
    pub fn limit_wal_bytes(&mut self, node: NodeId, bytes_max: u64) {
        self.change_disk(node).wal_limit = Some((bytes_max, self.topology.wal_segment_bytes));
    }

    /// Leaves no space at all: a sync in progress fails, and so does recovery.
    pub fn exhaust_disk(&mut self, node: NodeId) {
        tracing::info!(%node, "disk exhausted");
        let disk = self.change_disk(node);
        disk.is_exhausted = true;
        disk.reset_failure();
    }

    /// Lets the next write succeed and its sync fail. The fault ends with the process.
    pub fn fail_next_sync(&mut self, node: NodeId) {
        tracing::info!(%node, "sync failure");
        self.change_disk(node).files.inject_failure(1, ErrorKind::Other);
    }

    /// Kills the process of `node` and damages the manifest of its ID index, which recovery then discards.
    pub fn discard_id_index(&mut self, node: NodeId) {
        tracing::info!(%node, "ID index discarded");
        self.crash_node(node);
        let path = Path::new(DATA_PATH).join(ID_INDEX_DIRECTORY_NAME).join("manifest");
        // A wiped disk has no manifest.
        let _ = self.change_disk(node).files.modify_file(&path, Vec::clear);
    }

    /// Ends a stall, a lack of space, a pending sync failure and any changed latency.
    pub fn heal_disk(&mut self, node: NodeId) {
        tracing::info!(%node, "disk healed");
        let latency = self.topology.disk_latency;
        let disk = self.change_disk(node);
        (disk.latency, disk.id_latency) = (latency, latency);
        (disk.is_stalled, disk.is_nearly_full, disk.is_exhausted) = (false, false, false);
        disk.reset_failure();
    }

    /// Kills the process of `node` and empties its disk. The node stays down.
    pub fn wipe_disk(&mut self, node: NodeId) {
        self.crash_node(node);
        tracing::info!(%node, "disk wiped");
        let disk = self.change_disk(node);
        (disk.files, disk.frontiers, disk.is_damaged) = (MemoryDisk::default(), None, true);
        disk.reset_failure();
        self.oracle.replace_disk(node, None);
    }

    /// Returns what the disk of `node` holds now. The node keeps running.
    pub fn take_disk_snapshot(&self, node: NodeId) -> DiskSnapshot {
        let disk = &self.nodes[to_index(node)].disk;
        DiskSnapshot {
            files: disk.files.copy_disk(None),
            logs: self.oracle.get_disk_logs(node).clone(),
            is_damaged: disk.is_damaged,
        }
    }

    /// Kills the process of `node` and gives it the disk of `snapshot`, which may be of another node
    /// or cluster. The node stays down.
    pub fn restore_disk(&mut self, node: NodeId, snapshot: &DiskSnapshot, mode: RestoreMode) {
        self.crash_node(node);
        tracing::info!(%node, ?mode, "disk restored");
        let copy_id = (mode == RestoreMode::Copy).then(|| self.random.random());
        let disk = self.change_disk(node);
        let old_files = std::mem::replace(&mut disk.files, snapshot.files.copy_disk(copy_id));
        disk.files.inherit_volatile_words(&old_files);
        disk.is_damaged = snapshot.is_damaged;
        disk.reset_failure();
        self.oracle.replace_disk(node, Some(snapshot.logs.clone()));
    }

    /// Returns whether `node` runs, and waits for a proof that its disk was not rolled back.
    pub fn is_disk_unproven(&self, node: NodeId) -> bool {
        let is_unproven = |status: MemberStatus| status.is_disk_unproven();
        self.find_lane_role(node).is_some_and(|lane| lane.host.iter_statuses().any(is_unproven))
    }

    /// Does what `lanecast node confirm-disk` does.
    pub fn confirm_disk(&mut self, node: NodeId) {
        tracing::info!(%node, "disk confirmed");
        self.send_operator_request(node, Request::ConfirmDisk);
    }

    /// Returns the path and length of each file in the `wal` directory of `node`, in order of name.
    pub fn list_wal_files(&self, node: NodeId) -> Vec<(PathBuf, u64)> {
        self.nodes[to_index(node)].disk.list_wal_files()
    }

    /// Durably changes a file under [`crate::DATA_PATH`], whether or not the node is running.
    pub fn damage_file(&mut self, node: NodeId, path: &Path, modify: impl FnOnce(&mut Vec<u8>)) {
        tracing::info!(%node, ?path, "file damaged");
        let disk = self.change_disk(node);
        disk.is_damaged = true;
        disk.files.modify_file(path, modify).expect("the file exists");
    }

    /// Makes each read of a file under [`crate::DATA_PATH`] fail with `EIO`.
    pub fn make_file_unreadable(&mut self, node: NodeId, path: &Path) {
        tracing::info!(%node, ?path, "file unreadable");
        let disk = self.change_disk(node);
        disk.is_damaged = true;
        disk.files.make_file_unreadable(path).expect("the file exists");
    }

    /// Returns whether files of `node` were damaged, and its process has yet to verify all of them.
    pub fn has_unverified_damage(&self, node: NodeId) -> bool {
        let machine = &self.nodes[to_index(node)];
        let lane = machine.process.as_ref().and_then(|process| process.lane.as_ref());
        machine.disk.is_damaged && !lane.is_some_and(|lane| lane.host.is_scrubbed())
    }

    /// Flips one random bit in the write-ahead log of `node`, if it has one.
    pub fn flip_random_bit(&mut self, node: NodeId) {
        let mut files = self.list_wal_files(node);
        files.retain(|file| file.1 > 0);
        if !files.is_empty() {
            let (path, length) = &files[self.random.random_range(0..files.len())];
            let bit_index = self.random.random_range(0..8 * *length as usize);
            self.damage_file(node, path, |bytes| bytes[bit_index / 8] ^= 1 << (bit_index % 8));
        }
    }

    /// Returns the disk of `node`, whose workers see the change at the next event.
    fn change_disk(&mut self, node: NodeId) -> &mut NodeDisk {
        self.scheduler.schedule_event(self.scheduler.get_time(), Event::DiskWork(node));
        &mut self.nodes[to_index(node)].disk
    }
}
