//! Cold backups of the whole cluster, their restore, and messages from earlier generations.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_node_storage::{BackupDirectory, recover_lanes};
use lanecast_protocol::{LaneConfig, LogEnd, NodeId, Position, Restore, Role};
use rand::RngExt;

use super::{Cluster, to_index};
use crate::oracle::Oracle;
use crate::{DiskSnapshot, Envelope, RareState, RestoreMode};

/// No message or request to the archive is in flight for longer in a healthy network.
const DRAIN_DURATION: Duration = Duration::from_secs(1);

/// It lacks the archive, so nothing must be archived between a backup and its restore.
pub struct ClusterBackup {
    /// Each with the stored frontiers of a replica.
    disks: BTreeMap<NodeId, (DiskSnapshot, Option<Vec<LogEnd>>)>,
    lanes: Vec<LaneConfig>,
    oracle: Oracle,
}

impl ClusterBackup {
    pub fn get_disk(&self, node: NodeId) -> &DiskSnapshot {
        &self.disks[&node].0
    }
}

impl Cluster {
    /// Kills all processes at once, and runs until their messages have arrived.
    pub fn stop_all_nodes(&mut self) {
        self.list_nodes().into_iter().for_each(|node| self.crash_node(node));
        self.run_for(DRAIN_DURATION);
    }

    /// Stops all nodes and copies their disks. The nodes stay down.
    pub fn back_up_cluster(&mut self) -> ClusterBackup {
        self.stop_all_nodes();
        let disks = self.list_nodes().into_iter().map(|node| {
            let frontiers = self.nodes[to_index(node)].disk.frontiers.clone();
            (node, (self.take_disk_snapshot(node), frontiers))
        });
        let (lanes, oracle) = (self.config.lanes.clone(), self.oracle.clone());
        ClusterBackup { disks: disks.collect(), lanes, oracle }
    }

    /// Does what `lanecast restore --new-epoch` does with copies of `backup`, and returns the first
    /// position that it states as lost. The nodes stay down. Requires that all calls have finished.
    pub fn restore_cluster(&mut self, backup: ClusterBackup) -> Position {
        assert_eq!(self.unfinished_call_count, 0, "the oracle forgets the calls after the backup");
        self.stop_all_nodes();
        self.oracle.roll_back(backup.oracle);
        self.revise_config(|config| config.lanes = backup.lanes);
        let (mut directories, mut nodes, config) = (Vec::new(), Vec::new(), self.config.clone());
        for node in self.list_nodes() {
            let Some((disk, frontiers)) = backup.disks.get(&node) else {
                self.wipe_disk(node);
                continue;
            };
            self.restore_disk(node, disk, RestoreMode::Copy);
            self.nodes[to_index(node)].disk.frontiers.clone_from(frontiers);
            let options = self.build_storage_options(node);
            let machine = &self.nodes[to_index(node)];
            let lanes = machine.roles.contains(&Role::Lane).then(|| {
                recover_lanes(&config, node, &options, || {}).expect("the backup is intact")
            });
            if lanes.is_some() || machine.roles.contains(&Role::Replica) {
                let directory = BackupDirectory::new(machine.open_generation_file(), lanes);
                directories.push(directory.expect("the backup is intact"));
                nodes.push(node);
            }
        }
        let has_majority = |lane: lanecast_protocol::LaneId, term| {
            let members = &config.lanes[lane.to_index()].members;
            let holders = nodes.iter().zip(&directories).filter(|(node, directory)| {
                members.contains(node) && directory.has_reached_term(lane, term)
            });
            holders.count() > members.len() / 2
        };
        // The operator may run the command on any lane node first, with or without the other directories.
        let positions: Vec<_> = (directories.iter())
            .flat_map(|directory| [(directory, false), (directory, true)])
            .filter_map(|(directory, has_all_directories)| {
                let (point, _) = directory.find_replicated_order_point(|lane, term| {
                    has_all_directories && has_majority(lane, term)
                })?;
                Some(directory.find_first_lost_position(&config, point.position))
            })
            .collect();
        let first_position = positions[self.random.random_range(0..positions.len())];
        let (epoch, generation_id) = (config.get_epoch() + 1, self.random.random());
        let restore = Restore {
            epoch,
            first_position,
            generation_id: Some(generation_id),
            archive_segment: None,
        };
        self.revise_config(|config| config.restores.push(restore));
        self.distribute_config();
        for directory in directories {
            directory.join_generation(generation_id).expect("the disk is healthy");
        }
        self.oracle.coverage.record_if(RareState::ClusterRestored, true);
        first_position
    }

    /// Sends `envelope` from a process of an earlier generation, which still runs on another machine.
    pub fn send_stale_message(&mut self, envelope: Envelope) {
        let is_listed = |node| self.config.find_node(node).is_some();
        if is_listed(envelope.source.node) && is_listed(envelope.destination.node) {
            self.transmit_message((envelope, Duration::ZERO));
        }
    }
}
