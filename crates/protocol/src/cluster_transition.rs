//! What may differ between the cluster file that a node runs with and a later one.
//!
//! A node may miss any number of revisions, so no rule may depend on the ones in between.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{AccessConfig, ClusterConfig, ConfigError, LaneId, MemberMove, NodeId, Restore};

/// What the operator's commands have written to a cluster file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeSummary {
    pub access: AccessConfig,
    pub restores: Vec<Restore>,
    /// By lane.
    moves: Vec<Vec<MemberMove>>,
    node_ids: BTreeSet<NodeId>,
}

impl ChangeSummary {
    pub fn get_moves(&self, lane: LaneId) -> &[MemberMove] {
        self.moves.get(lane.to_index()).map_or(&[], Vec::as_slice)
    }

    /// Describes a revocation, restore or move of `self` that `other` lacks. No revision removes one.
    pub fn find_missing_permanent_change(&self, other: &ChangeSummary) -> Option<String> {
        let serials = &self.access.revoked_certificates;
        let mut moves = self.moves.iter().zip(&other.moves);
        if let Some(serial) = serials.difference(&other.access.revoked_certificates).next() {
            Some(format!("access.revoked_certificates lacks serial={serial}"))
        } else if !other.restores.starts_with(&self.restores) {
            let epoch = self.restores.last()?.epoch;
            Some(format!("restores lacks or changes an entry up to epoch={epoch}"))
        } else {
            let lane = moves.position(|(own, other)| !other.starts_with(own))?;
            Some(format!("moves of lane {lane} lacks or changes an entry"))
        }
    }

    /// Also describes a missing suspension or node, which only a higher revision may remove.
    pub fn find_missing_change(&self, other: &ChangeSummary) -> Option<String> {
        let mut clients = self.access.suspended_clients.difference(&other.access.suspended_clients);
        let mut nodes = self.node_ids.difference(&other.node_ids);
        (self.find_missing_permanent_change(other))
            .or_else(|| Some(format!("access.suspended_clients lacks {}", clients.next()?)))
            .or_else(|| Some(format!("nodes lacks node_id={}", nodes.next()?)))
    }

    /// Describes why `config` is older than the file that has these changes and `revision`, if it is.
    pub fn find_outdated_part(&self, revision: u64, config: &ClusterConfig) -> Option<String> {
        let other = config.summarize_changes();
        if config.revision > revision {
            return self.find_missing_permanent_change(&other);
        }
        self.find_missing_change(&other).or_else(|| {
            (config.revision < revision)
                .then(|| format!("revision={} is below {revision}", config.revision))
        })
    }
}

impl ClusterConfig {
    pub fn summarize_changes(&self) -> ChangeSummary {
        ChangeSummary {
            access: self.access.clone(),
            restores: self.restores.clone(),
            moves: self.lanes.iter().map(|lane| lane.moves.clone()).collect(),
            node_ids: self.nodes.iter().map(|node| node.id).collect(),
        }
    }

    /// Returns the file with which a node starts that is given `self`, and has last run with `adopted`.
    pub fn select_startup_file(mut self, adopted: ClusterConfig) -> ClusterConfig {
        if adopted.compute_layout_hash() != self.compute_layout_hash() {
            return self;
        }
        if self.get_epoch() > adopted.get_epoch() {
            // A restore may return to the nodes, lanes and revision of its backup.
            self.access.revoked_certificates.extend(adopted.access.revoked_certificates);
            if self.revision <= adopted.revision {
                self.access.suspended_clients.extend(adopted.access.suspended_clients);
            }
            return self;
        }
        match adopted.summarize_changes().find_outdated_part(adopted.revision, &self) {
            Some(_) => adopted,
            None => self,
        }
    }

    /// Checks that a running node may adopt `next`. Requires that `next` is valid by itself.
    pub fn validate_transition(&self, next: &ClusterConfig) -> Result<(), ConfigError> {
        let changed_node = self.nodes.iter().find(|node| {
            next.find_node(node.id)
                .is_some_and(|next| next.name != node.name || next.region != node.region)
        });
        let missing_change =
            self.summarize_changes().find_missing_permanent_change(&next.summarize_changes());
        let cause = if next.cluster_id != self.cluster_id {
            format!("cluster_id={} differs from {}", next.cluster_id, self.cluster_id)
        } else if next.revision <= self.revision && !self.is_partial_copy_of(next) {
            format!("revision={} is not above the current {}", next.revision, self.revision)
        } else if next.compute_layout_hash() != self.compute_layout_hash() {
            "round_ms and the fixed keys of lanes cannot change".to_owned()
        } else if next.get_epoch() > self.get_epoch()
            && next.get_restored_generation_id() != self.get_restored_generation_id()
        {
            "the restore of a backup needs a restart of every node".to_owned()
        } else if let Some(cause) = missing_change {
            cause
        } else if next.regions != self.regions {
            format!("regions={:?} differs from {:?}", next.regions, self.regions)
        } else if let Some(node) = changed_node {
            format!("the name and region of node_id={} cannot change", node.id)
        } else {
            return Ok(());
        };
        Err(ConfigError::Invalid(cause))
    }

    /// The layout hash does not detect a copy that ends before moves that cancel each other.
    fn is_partial_copy_of(&self, complete: &ClusterConfig) -> bool {
        let mut prefix = complete.clone();
        if let Some((lane, own_lane)) = prefix.lanes.last_mut().zip(self.lanes.last()) {
            lane.moves.truncate(own_lane.moves.len());
        }
        prefix == *self && complete != self
    }

    /// Sets the keys that `node` reads only at its start to their values in `running`. Returns
    /// those that differed.
    pub fn restore_startup_keys(
        &mut self,
        running: &ClusterConfig,
        node: NodeId,
    ) -> Vec<&'static str> {
        let mut keys = Vec::new();
        macro_rules! restore_keys {
            ($next:expr, $running:expr, $($key:ident),*) => {$(
                if $next.$key != $running.$key {
                    $next.$key.clone_from(&$running.$key);
                    keys.push(stringify!($key));
                }
            )*};
        }
        restore_keys!(self, running, retention, rtt_ms);
        restore_keys!(self.settings, running.settings, idle_tick_ms, failure_timeout_ms);
        restore_keys!(self.settings, running.settings, log_cache_mib, state_machine);
        if let Some(next) = self.nodes.iter_mut().find(|next| next.id == node)
            && let Some(running) = running.find_node(node)
        {
            restore_keys!(
                next,
                running,
                roles,
                address,
                http_address,
                metrics_address,
                statements,
                statement_limit_mib
            );
        }
        keys
    }
}
