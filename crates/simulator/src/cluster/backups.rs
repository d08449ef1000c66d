//! Cold backups of the whole cluster, their restore, and messages from earlier generations.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_node_storage::{
    BackupDirectory, Inventory, RestoreManifest, RestoreNonce, join_generation, plan_backup_restore,
};
use lanecast_protocol::{
    ClusterConfig, Incarnation, LaneConfig, LogEnd, NodeId, Position, Restore, Role,
};
use rand::RngExt;

use super::{Cluster, to_index};
use crate::oracle::{Oracle, get_log_ends};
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
        let (mut inventories, config) = (Vec::new(), self.config.clone());
        // A lane of three members survives the loss of one member's backup.
        let lost_node = (config.lanes.iter().all(|lane| lane.members.len() >= 3)
            && self.random.random_bool(0.5))
        .then(|| config.lanes[0].members[self.random.random_range(0..3)]);
        for node in self.list_nodes() {
            let Some((disk, frontiers)) =
                backup.disks.get(&node).filter(|_| Some(node) != lost_node)
            else {
                self.wipe_disk(node);
                continue;
            };
            self.restore_disk(node, disk, RestoreMode::Copy);
            self.nodes[to_index(node)].disk.frontiers.clone_from(frontiers);
            if self.nodes[to_index(node)].roles.contains(&Role::Lane) {
                inventories.push(self.inspect_directory(&config, node));
            }
        }
        let (plan, first_position) =
            plan_backup_restore(&config, &inventories, &[]).expect("the backup is valid");
        let (epoch, generation_id) = (config.get_epoch() + 1, Some(self.random.random()));
        let restore = Restore { epoch, first_position, generation_id, archive_segment: None };
        let manifest = RestoreManifest::new(restore, &inventories, plan.sources);
        self.revise_config(|config| config.restores.push(restore));
        self.distribute_config();
        for &node in backup.disks.keys().filter(|&&node| Some(node) != lost_node) {
            self.apply_manifest(&config, node, &manifest);
        }
        self.oracle.coverage.record_if(RareState::ClusterRestored, true);
        first_position
    }

    fn inspect_directory(&mut self, config: &ClusterConfig, node: NodeId) -> Inventory {
        let options = self.build_storage_options(node);
        let (backup, log_ends) = BackupDirectory::open(config, node, &options)
            .and_then(|directory| {
                let log_ends = Vec::from_iter(directory.iter_members().map(get_log_ends));
                Ok((directory.build_inventory()?, log_ends))
            })
            .expect("the backup is intact");
        self.oracle.check_recovery(node, &log_ends);
        let nonce = RestoreNonce::new(options.disk.clone(), options.path);
        let token = nonce.store_nonce(self.random.random()).expect("the disk is healthy");
        let (cluster_id, epoch) = (config.cluster_id, config.get_epoch());
        Inventory { cluster_id, epoch, node, token, fenced_address: None, backup: Some(backup) }
    }

    fn apply_manifest(&mut self, config: &ClusterConfig, node: NodeId, manifest: &RestoreManifest) {
        let options = self.build_storage_options(node);
        let machine = &self.nodes[to_index(node)];
        if machine.roles.contains(&Role::Lane) {
            let incarnation = Incarnation(self.random.random_range(1..u64::MAX));
            let records = BackupDirectory::open(config, node, &options)
                .and_then(|directory| directory.apply_manifest(manifest, incarnation))
                .expect("the disk is healthy");
            self.oracle.observe_restore(node, &records);
        } else if machine.roles.contains(&Role::Replica) {
            join_generation(&machine.open_generation_file(), manifest)
                .expect("the disk is healthy");
        }
    }

    /// Sends `envelope` from a process of an earlier generation, which still runs on another machine.
    pub fn send_stale_message(&mut self, envelope: Envelope) {
        let is_listed = |node| self.config.find_node(node).is_some();
        if is_listed(envelope.source.node) && is_listed(envelope.destination.node) {
            self.transmit_message((envelope, Duration::ZERO));
        }
    }
}
