//! Validation of the cluster file, lane placement and routing.

use std::collections::BTreeSet;

use lanecast_protocol::*;
use lanecast_topology::place_lanes;

fn create_config(member_count: usize) -> ClusterConfig {
    let regions = ["east", "central", "west"];
    let nodes = (0..9).map(|index| NodeConfig {
        id: NodeId(index),
        name: format!("node-{index}"),
        region: regions[usize::from(index) % 3].to_owned(),
        address: format!("127.0.0.1:{}", 7000 + index),
        roles: vec![Role::Lane, Role::Gateway, Role::Aggregator],
        ..Default::default()
    });
    let rtt_ms = [("east-central", 30.0), ("central-west", 50.0), ("east-west", 80.0)];
    let mut config = ClusterConfig {
        format_version: CLUSTER_FORMAT_VERSION,
        cluster_id: ClusterId([1; 16]),
        regions: regions.map(str::to_owned).to_vec(),
        rtt_ms: rtt_ms.map(|(key, value)| (key.to_owned(), value)).into(),
        settings: Settings::default(),
        retention: Default::default(),
        proxy: None,
        nodes: nodes.collect(),
        lanes: Vec::new(),
        ..Default::default()
    };
    config.lanes = place_lanes(&config, 64, member_count).unwrap();
    config
}

#[test]
fn cluster_file_round_trips() {
    let config = create_config(3);
    assert_eq!(ClusterConfig::from_toml(&config.to_toml()).unwrap(), config);
}

#[test]
fn invalid_cluster_file_names_the_cause() {
    let text = create_config(3).to_toml();
    for (original, replacement, expected) in [
        ("format_version = 1", "format_version = 9", "format_version=9"),
        ("round_ms = 8", "round_ms = 0", "round_ms=0"),
        ("round_ms", "round_millis", "round_millis"),
        ("east-central", "east-north", "east-north"),
        ("\"node-1\"", "\"node-0\"", "two nodes have name"),
        ("\"node-1\"", "\"../x\"", "lowercase letters"),
        ("127.0.0.1:7001", "127.0.0.1", "HOST:PORT"),
        ("members = [0, 2, 1]", "members = [0, 2]", "2 members"),
        ("members = [0, 2, 1]", "members = [0, 2, 2]", "member twice"),
        ("members = [0, 2, 1]", "members = [0, 2, 77]", "member 77"),
    ] {
        let error = ClusterConfig::from_toml(&text.replacen(original, replacement, 1)).unwrap_err();
        assert!(error.to_string().contains(expected), "{expected:?} is not in {error}");
    }
}

#[test]
fn placement_survives_the_loss_of_any_region_and_spreads_leaders() {
    for member_count in [3, 5] {
        let config = create_config(member_count);
        for (lane, region) in config
            .lanes
            .iter()
            .flat_map(|lane| config.regions.iter().map(move |region| (lane, region)))
        {
            let remaining_members =
                lane.members.iter().filter(|&&id| config.find_node(id).unwrap().region != *region);
            assert!(remaining_members.count() > member_count / 2, "{lane:?} depends on {region}");
        }
        for node in &config.nodes {
            let lane_count = config.lanes.iter().filter(|lane| lane.members[0] == node.id).count();
            assert!((7..=8).contains(&lane_count), "{} leads {lane_count} lanes", node.name);
        }
    }
}

#[test]
fn client_uses_exactly_its_home_lanes() {
    let config = create_config(3);
    let identity = ClientIdentity { client_id: ClientId(5), home_region: "west".to_owned() };
    let router = config.build_lane_router(&identity);
    let lanes: BTreeSet<_> =
        (0..5000_u64).map(|id| router.select_lane(&id.to_le_bytes())).collect();
    assert_eq!(lanes, (2..64).step_by(3).map(LaneId).collect());
}

/// Appends one copy of `root` for each value below `path`, in which only that value differs.
fn edit_each_value(root: &toml::Value, path: &[String], edits: &mut Vec<(String, toml::Value)>) {
    let mut edited = root.clone();
    let value = path.iter().fold(&mut edited, |value, key| match value {
        toml::Value::Array(array) => &mut array[0],
        table => &mut table[key.as_str()],
    });
    match value {
        toml::Value::Table(table) => {
            for key in table.keys() {
                edit_each_value(root, &[path, std::slice::from_ref(key)].concat(), edits);
            }
            return;
        }
        toml::Value::Array(array) if array[0].is_table() => {
            return edit_each_value(root, &[path, &["0".to_owned()]].concat(), edits);
        }
        toml::Value::Array(array) => array.rotate_left(1),
        toml::Value::Integer(number) => *number += 1,
        toml::Value::Float(number) => *number += 1.0,
        toml::Value::Boolean(flag) => *flag = !*flag,
        toml::Value::String(text) if text == "keep" => *text = "discard".to_owned(),
        toml::Value::String(text) if text == "all" => *text = "cross_region".to_owned(),
        toml::Value::String(text) => text.replace_range(..1, "9"),
        toml::Value::Datetime(_) => panic!("{path:?} is a time"),
    }
    edits.push((path.join("."), edited));
}

#[test]
fn each_changed_key_is_refused_applied_or_named_for_a_restart() {
    let mut running = create_config(3);
    running.proxy = Some(ProxyConfig { address: "proxy:1".into(), scope: ProxyScope::All });
    running.retention.archive_url = Some("archive".into());
    let (client_id, limit) = (ClientId(1), Some(1));
    running.limits.clients.push(LimitOverride {
        client_id,
        transactions_per_s: limit,
        in_flight_kib: limit,
        look_ups_per_s: limit,
    });
    let node = &mut running.nodes[0];
    node.roles.extend([Role::Replica, Role::Http]);
    (node.http_address, node.metrics_address) = (Some("host:1".into()), Some("host:2".into()));
    (node.draining, node.statements, node.statement_limit_mib) = (true, true, Some(1));
    // The tests of `lanecast-transport` cover `access`, `restores` and `lanes[].moves`.
    let (mut root, mut edits) = (toml::Value::try_from(&running).unwrap(), Vec::new());
    root.as_table_mut().unwrap().retain(|key, _| key != "access");
    root["revision"] = 1.into();
    edit_each_value(&root, &[], &mut edits);

    let (mut refused_keys, mut applied_keys) = (Vec::new(), Vec::new());
    for (key, edited) in edits {
        let Ok(mut next) = ClusterConfig::from_toml(&toml::to_string(&edited).unwrap()) else {
            refused_keys.push(key);
            continue;
        };
        let restart_keys = next.restore_startup_keys(&running, NodeId(0));
        if running.validate_transition(&next).is_err() {
            refused_keys.push(key);
        } else if let [restart_key] = restart_keys[..] {
            assert!(key.split('.').any(|part| part == restart_key), "{key}");
            assert_eq!(next, ClusterConfig { revision: 1, ..running.clone() }, "{key}");
        } else {
            applied_keys.push(key);
        }
    }
    refused_keys.sort();
    applied_keys.sort();
    assert_eq!(
        refused_keys.join(" "),
        "cluster_id format_version lanes.0.home_region nodes.0.id nodes.0.name nodes.0.region \
         regions settings.round_ms settings.state_machine"
    );
    assert_eq!(
        applied_keys.join(" "),
        "lanes.0.members limits.clients.0.client_id limits.clients.0.in_flight_kib \
         limits.clients.0.look_ups_per_s limits.clients.0.transactions_per_s limits.in_flight_kib \
         limits.look_ups_per_s limits.node_look_ups_per_s limits.transactions_per_s \
         nodes.0.draining proxy.address proxy.scope revision settings.compression"
    );
}

/// Gives east the replicas 0 (full), 3 and 6, and central the full replica 1.
fn create_mixed_config() -> ClusterConfig {
    let mut config = create_config(3);
    for (index, apply_only) in [(0, false), (3, true), (6, true), (1, false)] {
        config.nodes[index].roles.push(Role::Replica);
        config.nodes[index].apply_only = apply_only;
    }
    config
}

fn enable_archive(config: &mut ClusterConfig) {
    config.retention.history = HistoryPolicy::Archive;
    config.retention.archive_url = Some("archive".to_owned());
}

#[test]
fn readers_of_all_bytes_require_full_replicas() {
    create_mixed_config().validate().unwrap();
    let assert_refused = |change: fn(&mut ClusterConfig), expected: &str| {
        let mut config = create_mixed_config();
        change(&mut config);
        let error = config.validate().unwrap_err();
        assert!(error.to_string().contains(expected), "{expected:?} is not in {error}");
    };
    assert_refused(|config| config.nodes[2].apply_only = true, "requires the role replica");
    assert_refused(|config| config.nodes[3].roles.push(Role::Relay), "excludes relay");
    assert_refused(|config| config.nodes[0].tail_shard = "1/2".parse().ok(), "requires apply_only");
    assert_refused(
        |config| (config.nodes[0].apply_only, config.nodes[1].apply_only) = (true, true),
        "tails and exports need a full replica",
    );
    assert_refused(
        |config| {
            config.nodes[1].apply_only = true;
            enable_archive(config);
        },
        "every replica of region \"central\"",
    );
}

#[test]
fn apply_only_replicas_give_results_first_and_read_no_archive_back() {
    let mut config = create_mixed_config();
    config.nodes[6].roles.pop();
    config.nodes[6].apply_only = false;
    let sources = config.rank_result_sources(&config.nodes[6]);
    assert_eq!(Vec::from_iter(sources.iter().map(|source| source.node.0)), [3, 0, 1]);
    let list_reporters =
        |config: &ClusterConfig| [0, 3].map(|id| config.is_retention_reporter(&config.nodes[id]));
    assert_eq!(list_reporters(&config), [true, true]);
    enable_archive(&mut config);
    assert_eq!(list_reporters(&config), [true, false]);
}

#[test]
fn kind_of_a_replica_changes_at_its_next_start() {
    let running = create_mixed_config();
    let mut next = ClusterConfig { revision: 1, ..running.clone() };
    next.nodes[3].apply_only = false;
    running.validate_transition(&next).unwrap();
    assert_eq!(next.restore_startup_keys(&running, NodeId(3)), ["apply_only"]);
    assert!(next.nodes[3].apply_only);
    next.nodes[3].tail_shard = "1/2".parse().ok();
    assert_eq!(next.restore_startup_keys(&running, NodeId(3)), ["tail_shard"]);
}

#[test]
fn apply_only_replica_may_have_statements_and_a_shard_on_one_line() {
    let mut config = create_mixed_config();
    (config.nodes[3].statements, config.nodes[3].tail_shard) = (true, "2/4".parse().ok());
    let text = config.to_toml();
    assert!(text.contains("\ntail_shard = \"2/4\"\n"), "{text}");
    assert_eq!(ClusterConfig::from_toml(&text).unwrap(), config);
    let error = ClusterConfig::from_toml(&text.replace("2/4", "5/4")).unwrap_err();
    assert!(format!("{error:?}").contains("is not NUMBER/COUNT"), "{error:?}");
}
