//! What a link learns from its peer, and the changes that end or replace it.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use lanecast_protocol::*;
use lanecast_setup::Holder;
use lanecast_transport::*;
use tokio::net::TcpListener;

use crate::bus::build_control;
use crate::cluster::*;
use crate::handshake::serve_tunnel;
use crate::reload::{create_cluster_with_movable_members, is_link_working};

const DEAD_ADDRESS: &str = "127.0.0.1:1";

/// Starts the eastern gateway with `config`, and waits until it has a link to `peer`.
async fn join_peer(
    cluster: &mut TestCluster,
    config: ClusterConfig,
    is_emptied: bool,
    peer: &mut TestRole,
) -> (TestRole, Reloader) {
    fs::write(cluster.directory.get_config_path(), config.to_toml()).unwrap();
    cluster.config = Arc::new(config);
    let (mut gateway, mut reloader) = cluster.start_reloading_role(EAST_GATEWAY);
    if is_emptied {
        reloader.record_empty_directory();
    }
    wait_for_link(&mut gateway, &mut reloader, peer).await;
    (gateway, reloader)
}

async fn wait_for_link(gateway: &mut TestRole, reloader: &mut Reloader, peer: &mut TestRole) {
    let connect = async {
        while !is_link_working(gateway, peer, Duration::from_millis(20)).await {
            assert!(reloader.poll_files());
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, connect).await.unwrap();
}

#[tokio::test]
async fn link_carries_nothing_before_its_node_has_the_peers_revocations_and_suspensions() {
    for (revision, is_emptied) in [(0, false), (0, true), (9, true)] {
        let mut cluster = TestCluster::create();
        let outdated = ClusterConfig { revision, ..ClusterConfig::clone(&cluster.config) };
        cluster.revoke_first_certificate("bank-1");
        cluster.commit_change(|config| config.access.suspended_clients.insert(ClientId(2)));
        let mut peer = cluster.start_role(WEST_LANE);
        let _gateway = join_peer(&mut cluster, outdated, is_emptied, &mut peer).await;
        assert!(matches!(cluster.get_dial_error("bank-1").await, ConnectError::Revoked(_)));
        assert!(matches!(cluster.get_dial_error("bank-2").await, ConnectError::Suspended(_)));
    }
}

#[tokio::test]
async fn starting_node_takes_moves_and_their_new_members_from_a_peer() {
    for is_emptied in [true, false] {
        let mut cluster = create_cluster_with_movable_members();
        let mut outdated = ClusterConfig::clone(&cluster.config);
        outdated.nodes.retain(|node| node.id != NodeId(9));
        cluster.commit_change(|config| config.lanes[0].move_member(NodeId(8), NodeId(9)));
        let (current, mut peer) = (cluster.config.clone(), cluster.start_role(WEST_LANE));
        let (gateway, mut reloader) =
            join_peer(&mut cluster, outdated, is_emptied, &mut peer).await;
        let watch = gateway.network.watch_view();
        let moved = ClusterConfig { revision: 0, ..ClusterConfig::clone(&current) };
        assert_eq!(*watch.borrow().config, moved, "is_emptied={is_emptied}");

        fs::write(cluster.directory.get_config_path(), current.to_toml()).unwrap();
        assert!(reloader.poll_files());
        assert_eq!(watch.borrow().config, current);
    }
}

#[tokio::test]
async fn starting_node_takes_addresses_only_from_a_peer_with_a_higher_revision() {
    for (revision, is_adopted) in [(0, true), (1, false), (9, false)] {
        let timeout = if is_adopted { TEST_TIMEOUT } else { Duration::from_millis(500) };
        let is_reached = reaches_west_after_a_hint(timeout, |own, _| {
            own.revision = revision;
            own.nodes[1].address = DEAD_ADDRESS.to_owned();
        });
        assert_eq!(is_reached.await, is_adopted, "revision={revision}");
    }
}

#[tokio::test]
async fn dead_address_from_a_peer_with_a_higher_revision_cuts_no_link() {
    let edit_files = |_: &mut ClusterConfig, peer: &mut ClusterConfig| {
        peer.nodes[1].address = DEAD_ADDRESS.to_owned();
    };
    assert!(reaches_west_after_a_hint(TEST_TIMEOUT, edit_files).await);
}

#[tokio::test]
async fn starting_node_reaches_a_node_at_the_address_of_a_removed_one() {
    let edit_files = |own: &mut ClusterConfig, _: &mut ClusterConfig| {
        let address = std::mem::replace(&mut own.nodes[1].address, DEAD_ADDRESS.to_owned());
        let (id, name) = (NodeId(9), "removed".to_owned());
        let replica = own.nodes[2].clone();
        own.nodes.push(NodeConfig { id, name, address, metrics_address: None, ..replica });
    };
    assert!(reaches_west_after_a_hint(TEST_TIMEOUT, edit_files).await);
}

/// A handshake times out after 5 s, and the first one begins before the hint arrives.
#[tokio::test]
async fn hint_is_dialed_before_a_silent_address_times_out() {
    let silent_listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let edit_files = |own: &mut ClusterConfig, _: &mut ClusterConfig| {
        own.nodes[1].address = silent_listener.local_addr().unwrap().to_string();
    };
    assert!(reaches_west_after_a_hint(Duration::from_secs(4), edit_files).await);
}

/// Returns whether the eastern gateway reaches the western node within `timeout` of meeting a third
/// node with revision 1. `edit_files` gets the cluster files of the gateway and of that third node.
async fn reaches_west_after_a_hint(
    timeout: Duration,
    edit_files: impl FnOnce(&mut ClusterConfig, &mut ClusterConfig),
) -> bool {
    let mut cluster = TestCluster::create();
    let original = cluster.config.clone();
    let [mut own, mut peer_config] =
        [0, 1].map(|revision| ClusterConfig { revision, ..ClusterConfig::clone(&original) });
    edit_files(&mut own, &mut peer_config);
    let third = Endpoint { node: peer_config.nodes[2].id, role: peer_config.nodes[2].roles[0] };
    cluster.config = Arc::new(peer_config);
    let mut peer = cluster.start_role(third);
    fs::write(cluster.directory.get_config_path(), own.to_toml()).unwrap();
    cluster.config = Arc::new(own);
    let (mut gateway, mut reloader) = cluster.start_reloading_role(EAST_GATEWAY);
    gateway.send_messages(WEST_LANE, [build_control(0)]);
    let meet_peer = async {
        loop {
            gateway.send_messages(third, [build_control(0)]);
            if tokio::time::timeout(Duration::from_millis(20), peer.receive_messages(1))
                .await
                .is_ok()
            {
                return;
            }
            assert!(reloader.poll_files());
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, meet_peer).await.unwrap();
    cluster.config = original;
    is_link_working(&mut gateway, &mut cluster.start_role(WEST_LANE), timeout).await
}

#[tokio::test]
async fn node_takes_no_move_from_an_older_peer_or_after_a_reload() {
    for cause in ["revision", "epoch", "reload"] {
        let mut cluster = create_cluster_with_movable_members();
        let mut expected = ClusterConfig::clone(&cluster.config);
        cluster.commit_change(|config| config.lanes[0].move_member(NodeId(8), NodeId(9)));
        let mut peer = cluster.start_role(WEST_LANE);
        match cause {
            "revision" => expected.revision = 9,
            "epoch" => expected.restores.push(Restore {
                epoch: 5,
                first_position: Position(0),
                generation_id: None,
                archive_segment: None,
            }),
            _ => {}
        }
        cluster.config = Arc::new(expected.clone());
        let (mut gateway, mut reloader) = cluster.start_reloading_role(EAST_GATEWAY);
        expected.revision += u64::from(cause == "reload");
        fs::write(cluster.directory.get_config_path(), expected.to_toml()).unwrap();
        assert!(reloader.poll_files());
        wait_for_link(&mut gateway, &mut reloader, &mut peer).await;
        assert_eq!(*gateway.network.watch_view().borrow().config, expected, "cause={cause}");
    }
}

#[tokio::test]
async fn outdated_peer_repeats_no_suspension_that_has_ended() {
    for is_recorded in [true, false] {
        let mut cluster = TestCluster::create();
        cluster.commit_change(|config| config.access.suspended_clients.insert(ClientId(2)));
        let mut peer = cluster.start_role(WEST_LANE);
        let mut resumed = ClusterConfig { revision: 2, ..ClusterConfig::clone(&cluster.config) };
        match is_recorded {
            true => resumed.access.resume_client(ClientId(2)),
            // As version 0.2.0 did.
            false => resumed.access.suspended_clients.clear(),
        }
        let _gateway = join_peer(&mut cluster, resumed, is_recorded, &mut peer).await;
        cluster.create_connector("bank-2").connect(EAST_GATEWAY).await.unwrap();
    }
}

#[tokio::test]
async fn running_node_takes_no_revocation_from_a_peer_that_it_has_compared() {
    let mut cluster = TestCluster::create();
    let (config, mut peer) = (ClusterConfig::clone(&cluster.config), cluster.start_role(WEST_LANE));
    let (mut gateway, _reloader) = join_peer(&mut cluster, config, false, &mut peer).await;
    drop(peer);
    cluster.revoke_first_certificate("bank-1");
    assert!(is_link_working(&mut gateway, &mut cluster.start_role(WEST_LANE), TEST_TIMEOUT).await);
    cluster.create_connector("bank-1").connect(EAST_GATEWAY).await.unwrap();
}

#[tokio::test]
async fn either_end_closes_a_link_once_the_certificate_of_the_other_has_expired() {
    let check_expiry = async |expired_index: usize| {
        let mut cluster = TestCluster::create();
        let build_holder = || Holder::Node(cluster.config.nodes[expired_index].clone());
        let connect = async || {
            let (mut east, east_reloader) = cluster.start_reloading_role(EAST_LANE);
            let (mut west, west_reloader) = cluster.start_reloading_role(WEST_LANE);
            east.send_messages(WEST_LANE, [build_control(0)]);
            west.receive_messages(1).await;
            Some((east, east_reloader, west, west_reloader))
        };
        let (mut east, east_reloader, mut west, west_reloader) =
            cluster.connect_and_await_expiry(build_holder, connect).await;

        cluster.commit_change(|config| config.limits.in_flight_kib += 1);
        assert!([west_reloader, east_reloader][expired_index].poll_files());
        tokio::task::yield_now().await;
        assert!(!is_link_working(&mut east, &mut west, Duration::from_millis(300)).await);
    };
    tokio::join!(check_expiry(0), check_expiry(1));
}

#[tokio::test]
async fn open_link_moves_to_a_new_proxy() {
    let mut cluster = TestCluster::create();
    let (mut east, mut reloader) = cluster.start_reloading_role(EAST_LANE);
    let mut west = cluster.start_role(WEST_LANE);
    east.send_messages(WEST_LANE, [build_control(0)]);
    west.receive_messages(1).await;

    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = proxy.local_addr().unwrap().to_string();
    let scope = ProxyScope::CrossRegion;
    cluster.commit_change(|config| config.proxy = Some(ProxyConfig { address, scope }));
    assert!(reloader.poll_files());
    // The receiver must run, because a link without receipts is replaced too.
    tokio::select! {
        _ = serve_tunnel(&proxy, "HTTP/1.1 200 OK\r\n\r\n", &cluster.config.nodes[1].address) => {}
        inputs = west.receive_inputs(1) => panic!("{inputs:?}"),
    }
}
