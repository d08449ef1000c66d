//! What may differ between the cluster file that a node runs with and a later one.
//!
//! A node may miss any number of revisions, so no rule may depend on the ones in between.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    AccessConfig, ClusterConfig, ConfigError, LaneConfig, LaneId, LimitsConfig, MemberMove,
    NodeConfig, NodeId, Restore, Settings,
};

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

    /// Describes a revocation, restore or move of `self` that `other` lacks, or a suspension that it
    /// lacks without a resumption. No revision removes one.
    pub fn find_missing_permanent_change(&self, other: &ChangeSummary) -> Option<String> {
        let serials = &self.access.revoked_certificates;
        let mut moves = self.moves.iter().zip(&other.moves);
        if let Some(serial) = serials.difference(&other.access.revoked_certificates).next() {
            Some(format!("access.revoked_certificates lacks serial={serial}"))
        } else if let Some(client_id) = self.access.iter_missing_suspensions(&other.access).next() {
            Some(format!(
                "access.suspended_clients lacks {client_id}, which only `lanecast client resume` removes"
            ))
        } else if !other.restores.starts_with(&self.restores) {
            let epoch = self.restores.last()?.epoch;
            Some(format!("restores lacks or changes an entry up to epoch={epoch}"))
        } else {
            let lane = moves.position(|(own, other)| !other.starts_with(own))?;
            Some(format!("moves of lane {lane} lacks or changes an entry"))
        }
    }

    /// Also describes a missing node, which only a higher revision may remove.
    pub fn find_missing_change(&self, other: &ChangeSummary) -> Option<String> {
        let mut nodes = self.node_ids.difference(&other.node_ids);
        (self.find_missing_permanent_change(other))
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

    /// Hashes what two nodes must agree on to connect: the layout and the primary state machine. With the
    /// default state machine, it is the layout hash.
    pub fn compute_link_hash(&self) -> u64 {
        let (name, layout_hash) = (&self.settings.state_machine, self.compute_layout_hash());
        match *name == Settings::default().state_machine {
            true => layout_hash,
            false => xxh3_64_with_seed(name.as_bytes(), layout_hash),
        }
    }

    /// Returns the file with which a node starts that is given `self`, and has last run with `adopted`.
    pub fn select_startup_file(mut self, adopted: ClusterConfig) -> ClusterConfig {
        if adopted.compute_layout_hash() != self.compute_layout_hash() {
            return self;
        }
        if self.get_epoch() > adopted.get_epoch() {
            // A restore may return to the nodes, lanes and revision of its backup.
            self.access = self.access.merge_with(&adopted.access);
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
        } else if next.settings.state_machine != self.settings.state_machine {
            "settings.state_machine cannot change, because final results would change with it"
                .to_owned()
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
    ///
    /// The patterns have no `..`, so a new key does not compile until it is classified here. A binding
    /// that is not restored is an unused variable.
    pub fn restore_startup_keys(
        &mut self,
        running: &ClusterConfig,
        node: NodeId,
    ) -> Vec<&'static str> {
        let mut keys = Vec::new();
        macro_rules! restore_keys {
            ($running:expr, $($key:ident),*) => {$(
                if *$key != $running.$key {
                    $key.clone_from(&$running.$key);
                    keys.push(stringify!($key));
                }
            )*};
        }
        let ClusterConfig {
            rtt_ms,
            retention,
            settings,
            limits,
            nodes,
            lanes,
            // `validate` or `validate_transition` refuses a change.
            format_version: _,
            cluster_id: _,
            regions: _,
            // Applied by the transport, and `restores` by every role.
            revision: _,
            access: _,
            proxy: _,
            restores: _,
            // Not a key.
            relative_archive_url: _,
        } = self;
        restore_keys!(running, retention, rtt_ms);

        // `round_ms` and `state_machine` are fixed, and a lane node reads `compression` in each round.
        let Settings {
            idle_tick_ms,
            failure_timeout_ms,
            log_cache_mib,
            state_machine: _,
            round_ms: _,
            compression: _,
        } = settings;
        restore_keys!(running.settings, idle_tick_ms, failure_timeout_ms);
        restore_keys!(running.settings, log_cache_mib);

        // Gateways and lane nodes apply all of these.
        let LimitsConfig {
            transactions_per_s: _,
            in_flight_kib: _,
            look_ups_per_s: _,
            node_look_ups_per_s: _,
            clients: _,
        } = limits;
        // `home_region` is fixed, and lane nodes apply the others.
        for LaneConfig { home_region: _, members: _, moves: _ } in lanes {}

        // Of another node, every key that this one uses is applied.
        if let Some(next) = nodes.iter_mut().find(|next| next.id == node)
            && let Some(running) = running.find_node(node)
        {
            let NodeConfig {
                roles,
                address,
                http_address,
                metrics_address,
                statements,
                statement_limit_mib,
                apply_only,
                tail_shard,
                // `validate_transition` refuses a change.
                id: _,
                name: _,
                region: _,
                // Applied by every role.
                draining: _,
            } = next;
            restore_keys!(running, roles, address, http_address, metrics_address);
            restore_keys!(running, statements, statement_limit_mib, apply_only, tail_shard);
        }
        keys
    }
}
