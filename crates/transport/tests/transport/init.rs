//! Generating and loading a cluster's files.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;

use lanecast_protocol::*;
use lanecast_setup::{Authority, Holder, InitOptions, initialize_cluster};
use lanecast_transport::*;
use tempfile::TempDir;

use crate::cluster::TestCluster;

#[test]
fn dedicated_aggregators_replace_those_on_lane_nodes() {
    let root = TempDir::new().unwrap();
    let options = InitOptions { aggregator_count: 4, ..InitOptions::default() };
    let config = initialize_cluster(&ClusterDirectory::new(root.path()), &options).unwrap();
    let aggregators = config.nodes.iter().filter(|node| node.roles.contains(&Role::Aggregator));
    let names: Vec<_> =
        aggregators.map(|node| node.name.trim_start_matches("aggregator-")).collect();
    assert_eq!(names, ["east-1", "central-1", "west-1", "east-2"]);
}

#[test]
fn dedicated_gateways_and_relays_have_one_role() {
    let root = TempDir::new().unwrap();
    let options = InitOptions { gateway_count: 2, relay_count: 4, ..InitOptions::default() };
    let config = initialize_cluster(&ClusterDirectory::new(root.path()), &options).unwrap();
    let get_roles = |name| config.find_node_by_name(name).unwrap().roles.clone();
    assert_eq!(get_roles("lane-west-3"), [Role::Lane]);
    assert_eq!(get_roles("gateway-central-1"), [Role::Gateway]);
    assert_eq!(get_roles("relay-east-2"), [Role::Relay]);
}

#[test]
fn large_region_has_few_full_replicas_and_a_larger_one_has_shards() {
    // The expected numbers of full replicas, of those with a shard, and of apply-only ones with statements.
    for (replica_count, full_replica_count, tail_shard_count, expected) in [
        (24, None, None, [24, 0, 0]),
        (25, None, None, [18, 0, 1]),
        (57, None, None, [6, 0, 3]),
        (60, None, None, [3, 24, 3]),
        (120, None, None, [3, 24, 3]),
        (120, None, Some(0), [6, 0, 3]),
        (120, Some(2), Some(8), [6, 48, 3]),
        (120, Some(40), None, [120, 0, 0]),
        (6, Some(1), None, [3, 0, 3]),
        (12, Some(1), Some(2), [3, 9, 3]),
    ] {
        let root = TempDir::new().unwrap();
        let options = InitOptions {
            replica_count,
            full_replica_count,
            tail_shard_count,
            bank_count: 0,
            ..InitOptions::default()
        };
        let config = initialize_cluster(&ClusterDirectory::new(root.path()), &options).unwrap();
        let count_nodes = |is_counted: fn(&lanecast_protocol::NodeConfig) -> bool| {
            config.nodes.iter().filter(|node| is_counted(node)).count()
        };
        let counts = [
            count_nodes(|node| node.is_full_replica()),
            count_nodes(|node| node.tail_shard.is_some()),
            count_nodes(|node| node.apply_only && node.statements),
        ];
        assert_eq!(counts, expected, "replica_count={replica_count}");
        assert_eq!(count_nodes(|node| node.statements), 3);
    }
    for (tail_shard_count, expected) in [(4, "needs a region with"), (17, "is outside 0..=16")] {
        let root = TempDir::new().unwrap();
        let options =
            InitOptions { tail_shard_count: Some(tail_shard_count), ..Default::default() };
        let error = initialize_cluster(&ClusterDirectory::new(root.path()), &options).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn single_dedicated_aggregator_or_gateway_is_the_only_one_only_if_forced() {
    for (force, expected_counts) in [(false, [7, 10]), (true, [1, 1])] {
        let root = TempDir::new().unwrap();
        let options =
            InitOptions { aggregator_count: 1, gateway_count: 1, force, ..InitOptions::default() };
        initialize_cluster(&ClusterDirectory::new(root.path()), &options).unwrap();
        let config = load_cluster_config(root.path().join("cluster.toml")).unwrap();
        let counts = [Role::Aggregator, Role::Gateway]
            .map(|role| config.nodes.iter().filter(|node| node.roles.contains(&role)).count());
        assert_eq!(counts, expected_counts);
    }
}

#[test]
fn fleet_that_one_fault_stops_needlessly_is_refused() {
    // Each word is a node: the index of its region, and the initials of its roles.
    for (layout, member_count, expected) in [
        ("0lga 1lg 2lg", 3, Some("lane-east-1: is the only node with the role aggregator")),
        ("0la 0la 0la 0g", 3, Some("gateway-east-1: is the only node with the role gateway")),
        ("0lg 1lg 2lg 1a 1a", 3, Some("region central: has all nodes with the role aggregator")),
        ("0lga 0l 0l 0l 1lga 2l", 5, Some("region east: has a majority of the members of 64")),
        ("0lga 0l 0l 0l 1lga 2l", 3, None),
        ("0lga 0l 0l 1lga 1l 2l", 5, None),
        ("0lga 0lga 0l", 3, None),
        ("0lga", 1, None),
        ("0lga 1lga 2lga 0r", 3, Some("stop with any one of fewer than 3 replicas")),
        ("0lga 1lga 2lga 0r 1r", 3, Some("stop with any one of fewer than 3 replicas")),
        ("0lga 1lga 2lga 0r 0r 1r", 3, Some("region east: results stop with it")),
        ("0lga 1lga 2lga 0r 0r 1r 1r", 3, None),
        ("0lgar 1lgar 2lgar", 3, None),
        ("0lgar 0lgar 0lgar", 3, None),
        ("0lga 0r", 1, None),
    ] {
        let fleet = layout.split(' ').zip(1..).map(|(word, port)| NodeConfig {
            address: format!("localhost:{port}"),
            region: InitOptions::default().regions[word[..1].parse::<usize>().unwrap()].clone(),
            roles: ([Role::Lane, Role::Gateway, Role::Aggregator, Role::Replica].into_iter())
                .filter(|role| word.contains(&role.to_string()[..1]))
                .collect(),
            ..NodeConfig::default()
        });
        let options =
            InitOptions { fleet: Some(fleet.collect()), member_count, ..Default::default() };
        let root = TempDir::new().unwrap();
        let directory = ClusterDirectory::new(root.path());
        match (initialize_cluster(&directory, &options), expected) {
            (Ok(_), None) => continue,
            (Err(error), Some(expected)) => {
                assert!(error.to_string().contains(expected), "{error}")
            }
            (result, _) => panic!("layout={layout:?} has error={:?}", result.err()),
        }
        initialize_cluster(&directory, &InitOptions { force: true, ..options }).unwrap();
        load_cluster_config(directory.get_config_path()).unwrap();
    }
}

#[test]
fn fleet_placement_separates_members_and_spreads_leaders_over_machines() {
    // Each region has three machines with four nodes each.
    let fleet = Vec::from_iter((0..36).map(|index| NodeConfig {
        address: format!("machine-{}:{}", index / 4, 7400 + index % 4),
        region: InitOptions::default().regions[index / 12].clone(),
        roles: vec![Role::Lane, Role::Gateway, Role::Aggregator],
        ..NodeConfig::default()
    }));
    for spread_followers in [false, true] {
        let (root, fleet) = (TempDir::new().unwrap(), Some(fleet.clone()));
        let options = InitOptions { lane_count: 45, member_count: 5, ..InitOptions::default() };
        let options = InitOptions { fleet, spread_followers, ..options };
        let config = initialize_cluster(&ClusterDirectory::new(root.path()), &options).unwrap();
        let get_host = |&id: &NodeId| config.find_node(id).unwrap().get_host();
        for lane in &config.lanes {
            assert_eq!(BTreeSet::from_iter(lane.members.iter().map(get_host)).len(), 5, "{lane:?}");
        }
        for host in config.nodes.iter().map(NodeConfig::get_host) {
            let led_lanes = config.lanes.iter().filter(|lane| get_host(&lane.members[0]) == host);
            assert_eq!(led_lanes.count(), 5, "host={host}");
        }
    }
}

#[test]
fn spread_followers_put_one_lane_on_each_connection() {
    let root = TempDir::new().unwrap();
    let options =
        InitOptions { lane_node_count: 33, spread_followers: true, ..InitOptions::default() };
    let config = initialize_cluster(&ClusterDirectory::new(root.path()), &options).unwrap();
    let connections: BTreeSet<_> = (config.lanes.iter())
        .flat_map(|lane| lane.members[1..].iter().map(|&follower| (lane.members[0], follower)))
        .collect();
    assert_eq!(connections.len(), 2 * config.lanes.len());
    for node in &config.nodes {
        assert!(config.lanes.iter().filter(|lane| lane.members.contains(&node.id)).count() <= 6);
    }
}

#[test]
fn writes_a_loadable_cluster_with_private_keys() {
    let root = TempDir::new().unwrap();
    let directory = ClusterDirectory::new(root.path().join("new/cluster"));
    let options = InitOptions { lane_node_count: 12, ..InitOptions::default() };
    let config = initialize_cluster(&directory, &options).unwrap();
    assert_eq!(load_cluster_config(directory.get_config_path()).unwrap(), config);
    let get_roles = |name| config.find_node_by_name(name).unwrap().roles.clone();
    assert_eq!(get_roles("lane-west-2"), [Role::Lane, Role::Gateway, Role::Aggregator]);
    assert_eq!(get_roles("lane-west-3"), [Role::Lane, Role::Gateway]);
    assert_eq!(get_roles("replica-central-2"), [Role::Replica]);

    let load_key = |name| {
        NodeCredentials::load(directory.get_node_credentials_path(name)).unwrap().get_id_hash_key()
    };
    assert_eq!(load_key("lane-east-1").unwrap(), load_key("lane-west-4").unwrap());
    assert_eq!(load_key("replica-east-1"), None);
    for (name, id, region) in
        [("operator", 0, "east"), ("bank-1", 1, "east"), ("bank-9", 9, "west")]
    {
        let credentials = ClientCredentials::load(directory.get_client_path(name)).unwrap();
        let expected = ClientIdentity { client_id: ClientId(id), home_region: region.to_owned() };
        assert_eq!(*credentials.get_identity(), expected);
    }
    for path in [
        "authority/private-key.pem",
        "clients/bank-1/private-key.pem",
        "nodes/lane-east-1/credentials/private-key.pem",
        "nodes/lane-east-1/credentials/id-hash-key",
    ] {
        let mode = fs::metadata(directory.get_path().join(path)).unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o600, "{path}");
    }
}

#[test]
fn refuses_to_overwrite_a_cluster() {
    let cluster = TestCluster::create();
    for _ in 0..2 {
        let error = initialize_cluster(&cluster.directory, &InitOptions::default()).unwrap_err();
        assert!(matches!(error, SetupError::ClusterExists(_)), "{error}");
        // The credentials alone also count as a cluster.
        fs::remove_file(cluster.directory.get_config_path()).ok();
    }
}

#[test]
fn invalid_options_name_the_cause_and_write_nothing() {
    let default = InitOptions::default;
    let proxy = Some(ProxyConfig { address: "host".into(), scope: ProxyScope::All });
    let cases = [
        (InitOptions { proxy, ..default() }, "is not HOST:PORT"),
        (InitOptions { regions: vec![], ..default() }, "region_count=0"),
        (InitOptions { regions: vec!["../east".into()], ..default() }, "\"../east\""),
        (InitOptions { lane_count: usize::MAX, ..default() }, "lane_count="),
        (InitOptions { member_count: 2, ..default() }, "member_count=2"),
        (InitOptions { lane_node_count: 2, ..default() }, "lane_node_count=2"),
        (InitOptions { bank_count: u32::MAX, ..default() }, "bank_count="),
        (InitOptions { base_port: 65_530, ..default() }, "base_port=65530"),
        (InitOptions { addresses: vec!["a:1".into()], ..default() }, "expected 15"),
        (InitOptions { rtt_ms: [("east-north".into(), 1.0)].into(), ..default() }, "east-north"),
    ];
    let root = TempDir::new().unwrap();
    for (options, expected_cause) in cases {
        let error = initialize_cluster(&ClusterDirectory::new(&root), &options).unwrap_err();
        assert!(error.to_string().contains(expected_cause), "{error}");
        assert_eq!(fs::read_dir(&root).unwrap().count(), 0);
    }
}

#[test]
fn wrong_credentials_name_the_cause() {
    let (cluster, foreign) = (TestCluster::create(), TestCluster::create());
    let client_path = cluster.directory.get_client_path("bank-1");
    let node_path = cluster.directory.get_node_credentials_path("lane-east-1");
    let client = ClientCredentials::load(&client_path).unwrap();
    let node = NodeCredentials::load(&node_path).unwrap();
    fs::copy(node_path.join("private-key.pem"), client_path.join("private-key.pem")).unwrap();
    let cases = [
        (NodeCredentials::load(&client_path).err(), "expected a node certificate"),
        (ClientCredentials::load(&node_path).err(), "expected a client certificate"),
        (ClientCredentials::load(&client_path).err(), "KeyMismatch"),
        (ClientCredentials::load(cluster.directory.get_client_path("bank-3")).err(), "bank-3"),
        (Connector::new(foreign.config.clone(), &client).err(), "cluster_id="),
        (
            NodeNetwork::bind(
                cluster.config.clone(),
                NodeId(2),
                &node,
                None,
                GenerationState::Known(Generation::UNRECORDED),
            )
            .err(),
            "lane-west-1",
        ),
    ];
    for (error, expected_cause) in cases {
        let message = error.unwrap().to_string();
        assert!(message.contains(expected_cause), "{message}");
    }
}

#[test]
fn an_oversized_or_endless_file_is_refused_unparsed() {
    let file = tempfile::NamedTempFile::new().unwrap();
    file.as_file().set_len(400_000_000).unwrap();
    for path in [file.path(), "/dev/zero".as_ref()] {
        let error = load_cluster_config(path).unwrap_err().to_string();
        assert!(error.ends_with("the file is larger than the limit of 8 MiB"), "{error:.200}");
    }
}

#[test]
fn expired_authority_issues_nothing_and_can_be_replaced() {
    let cluster = TestCluster::create();
    let path = cluster.directory.get_authority_path();
    let key = fs::read_to_string(path.join("private-key.pem")).unwrap();
    let mut params = rcgen::CertificateParams::default();
    params.not_after = rcgen::date_time_ymd(2020, 1, 1);
    let root = params.self_signed(&rcgen::KeyPair::from_pem(&key).unwrap()).unwrap();
    fs::write(path.join("ca.pem"), root.pem()).unwrap();
    let load_authority = || Authority::load(&cluster.directory, cluster.config.cluster_id).unwrap();
    let (holders, expiry) = ([Holder::Node(cluster.config.nodes[0].clone())], compute_expiry(100));
    let registry = fs::read(cluster.directory.get_registry_path()).unwrap();
    let error = load_authority().issue_credentials(&holders, expiry).unwrap_err();
    assert!(error.to_string().contains("the authority has expired"), "{error}");
    assert_eq!(fs::read(cluster.directory.get_registry_path()).unwrap(), registry);

    load_authority().prepare_successor().unwrap();
    load_authority().activate_successor().unwrap();
    let certificates = load_authority().issue_credentials(&holders, expiry).unwrap();
    assert!(certificates[0].expiry > compute_expiry(99));
}
