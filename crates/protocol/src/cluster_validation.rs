//! The rules that a cluster file must satisfy by itself.

use std::collections::BTreeSet;

use crate::limits::LANE_COUNT_MAX;
use crate::{
    CLUSTER_FORMAT_VERSION, ClusterConfig, ConfigError, LaneConfig, NodeConfig, ProxyConfig, Role,
    Settings,
};

macro_rules! require {
    ($condition:expr, $($message:tt)*) => {
        if !$condition {
            return Err(ConfigError::Invalid(format!($($message)*)));
        }
    };
}

impl ClusterConfig {
    pub fn validate(&self) -> Result<(), ConfigError> {
        let version = self.format_version;
        require!(
            version == CLUSTER_FORMAT_VERSION,
            "format_version={version} is not supported; expected {CLUSTER_FORMAT_VERSION}"
        );
        for (name, value, max) in [
            ("round_ms", self.settings.round_ms, 100),
            ("idle_tick_ms", self.settings.idle_tick_ms, 100),
            ("failure_timeout_ms", self.settings.failure_timeout_ms, 1000),
            ("log_cache_mib", self.settings.log_cache_mib, 1 << 20),
        ] {
            require!((1..=max).contains(&value), "settings.{name}={value} is outside 1..={max}");
        }
        let Settings { round_ms, failure_timeout_ms, .. } = self.settings;
        require!(
            failure_timeout_ms >= 3 * round_ms,
            "settings.failure_timeout_ms={failure_timeout_ms} is below 3 times round_ms={round_ms}"
        );
        if let Some(ProxyConfig { address, .. }) = &self.proxy {
            require!(has_port(address), "proxy has address={address:?}; expected HOST:PORT");
        }
        self.retention.validate()?;
        self.limits.validate()?;
        self.validate_restores()?;
        self.validate_regions()?;
        self.validate_nodes()?;
        self.validate_replica_kinds()?;
        self.validate_lanes()
    }

    fn validate_regions(&self) -> Result<(), ConfigError> {
        require!(!self.regions.is_empty(), "regions is empty");
        let mut names = BTreeSet::new();
        for region in &self.regions {
            validate_name("region", region)?;
            require!(names.insert(region), "region {region:?} is listed twice");
        }
        for (key, rtt_ms) in &self.rtt_ms {
            let is_region_pair = self.regions.iter().any(|first| {
                let second = key.strip_prefix(first).and_then(|rest| rest.strip_prefix('-'));
                self.regions.iter().any(|region| region != first && Some(&**region) == second)
            });
            require!(is_region_pair, "rtt_ms key {key:?} is not a pair of different regions");
            require!(
                (0.0..=10_000.0).contains(rtt_ms),
                "rtt_ms.{key}={rtt_ms} is outside 0..=10000"
            );
        }
        Ok(())
    }

    fn validate_nodes(&self) -> Result<(), ConfigError> {
        let (mut ids, mut names, mut addresses) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for NodeConfig { id, name, region, address, roles, .. } in &self.nodes {
            validate_name("node name", name)?;
            require!(ids.insert(id), "two nodes have id={id}");
            require!(names.insert(name), "two nodes have name={name:?}");
            require!(addresses.insert(address), "two nodes have address={address:?}");
            require!(
                has_port(address),
                "node {name:?} has address={address:?}; expected HOST:PORT"
            );
            require!(self.regions.contains(region), "node {name:?} has unknown region={region:?}");
            require!(!roles.is_empty(), "node {name:?} has no roles");
            let role_count = roles.iter().collect::<BTreeSet<_>>().len();
            require!(role_count == roles.len(), "node {name:?} lists a role twice");
        }
        for NodeConfig { name, roles, http_address, metrics_address, statements, .. } in &self.nodes
        {
            require!(
                !statements || roles.contains(&Role::Replica),
                "node {name:?} has statements = true, but not the role replica"
            );
            require!(
                roles.contains(&Role::Http) == http_address.is_some(),
                "node {name:?} must have both the role http and an http_address, or neither"
            );
            for address in http_address.iter().chain(metrics_address) {
                require!(has_port(address), "node {name:?} has {address:?}; expected HOST:PORT");
            }
        }
        for role in [Role::Gateway, Role::Aggregator] {
            let has_role = self.nodes.iter().any(|node| node.roles.contains(&role));
            require!(has_role, "no node has the role {role}");
        }
        Ok(())
    }

    fn validate_replica_kinds(&self) -> Result<(), ConfigError> {
        let full_replicas = self.nodes.iter().filter(|node| node.is_full_replica());
        let full_regions = BTreeSet::from_iter(full_replicas.map(|node| &node.region));
        for NodeConfig { name, apply_only, tail_shard, .. } in &self.nodes {
            require!(
                *apply_only || tail_shard.is_none(),
                "node {name:?} has a tail_shard, which requires apply_only = true"
            );
        }
        for NodeConfig { name, region, roles, .. } in
            self.nodes.iter().filter(|node| node.apply_only)
        {
            require!(
                roles.contains(&Role::Replica) && !roles.contains(&Role::Relay),
                "node {name:?} has apply_only = true, which requires the role replica and excludes relay"
            );
            require!(
                !full_regions.is_empty(),
                "every replica has apply_only = true; tails and exports need a full replica"
            );
            require!(
                self.retention.get_archive_url().is_none() || full_regions.contains(region),
                "every replica of region {region:?} has apply_only = true; with an archive, each \
                 region needs a full replica that verifies it"
            );
        }
        Ok(())
    }

    fn validate_lanes(&self) -> Result<(), ConfigError> {
        let lane_count = self.lanes.len();
        require!(
            (1..=LANE_COUNT_MAX).contains(&lane_count),
            "lane_count={lane_count} is outside 1..={LANE_COUNT_MAX}"
        );
        for (lane, config @ LaneConfig { home_region, members, moves }) in self.iter_lanes() {
            let has_region = self.regions.contains(home_region);
            require!(has_region, "lane {lane} has unknown home_region={home_region:?}");
            let count = members.len();
            require!(
                matches!(count, 1 | 3 | 5),
                "lane {lane} has {count} members; expected 1, 3 or 5"
            );
            let distinct_count = members.iter().collect::<BTreeSet<_>>().len();
            require!(distinct_count == count, "lane {lane} lists a member twice");
            require!(
                count > 1 || moves.is_empty(),
                "lane {lane} has one member, which cannot move"
            );
            require!(
                config.undo_moves().is_some(),
                "the moves of lane {lane} do not lead to its members"
            );
            for &id in members {
                let is_lane_node =
                    self.find_node(id).is_some_and(|node| node.roles.contains(&Role::Lane));
                require!(
                    is_lane_node,
                    "member {id} of lane {lane} is not a node with the role lane"
                );
            }
        }
        Ok(())
    }
}

fn has_port(address: &str) -> bool {
    address
        .rsplit_once(':')
        .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
}

/// Checks a region, node or client name. Names appear in certificates and paths.
pub fn validate_name(kind: &str, name: &str) -> Result<(), ConfigError> {
    let is_allowed = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'-';
    let has_valid_ends = !name.starts_with('-') && !name.ends_with('-');
    require!(
        (1..=63).contains(&name.len()) && name.bytes().all(is_allowed) && has_valid_ends,
        "{kind} {name:?} must have 1 to 63 lowercase letters, digits and inner hyphens"
    );
    Ok(())
}
