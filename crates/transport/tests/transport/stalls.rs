//! Connections that stay open, but carry nothing.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use lanecast_protocol::*;
use tokio::io::{copy, sink};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;

use crate::bus::{build_bulk, build_control, resend_until_received};
use crate::cluster::*;

/// A TCP proxy in front of one node.
#[derive(Default)]
struct Proxy {
    connection_count: AtomicUsize,
    /// Makes the open connections accept all bytes for the node and forward none.
    stall: Notify,
}

impl Proxy {
    /// Roles that start afterwards reach the western lane node through the proxy.
    async fn start(cluster: &mut TestCluster) -> Arc<Proxy> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let node_address = std::mem::replace(&mut cluster.edit_config().nodes[1].address, address);
        let proxy = Arc::<Proxy>::default();
        tokio::spawn(proxy.clone().accept_connections(listener, node_address));
        proxy
    }

    async fn accept_connections(self: Arc<Self>, listener: TcpListener, node_address: String) {
        loop {
            let (mut dialer, _) = listener.accept().await.unwrap();
            let mut node = TcpStream::connect(&node_address).await.unwrap();
            self.connection_count.fetch_add(1, Ordering::Relaxed);
            let proxy = self.clone();
            tokio::spawn(async move {
                let ((mut from_dialer, mut to_dialer), (mut from_node, mut to_node)) =
                    (dialer.split(), node.split());
                let forward_until_stalled = async {
                    tokio::select! {
                        result = copy(&mut from_dialer, &mut to_node) => result,
                        () = proxy.stall.notified() => copy(&mut from_dialer, &mut sink()).await,
                    }
                };
                tokio::select! {
                    _ = forward_until_stalled => {}
                    _ = copy(&mut from_node, &mut to_dialer) => {}
                }
            });
        }
    }
}

#[tokio::test]
async fn a_link_that_stalls_behind_a_proxy_is_replaced() {
    let mut cluster = TestCluster::create();
    let mut west = cluster.start_role(WEST_LANE);
    let proxy = Proxy::start(&mut cluster).await;
    let mut east = cluster.start_role(EAST_LANE);
    resend_until_received(&mut east, &mut west, build_bulk(1, Batch::default())).await;
    proxy.stall.notify_waiters();
    resend_until_received(&mut east, &mut west, build_control(2)).await;
    resend_until_received(&mut east, &mut west, build_bulk(3, Batch::default())).await;
}

#[tokio::test]
async fn a_late_receipt_for_earlier_messages_does_not_hide_a_stall() {
    let mut cluster = TestCluster::create();
    let mut west = cluster.start_role(WEST_LANE);
    let proxy = Proxy::start(&mut cluster).await;
    let mut east = cluster.start_role(EAST_LANE);
    // The receipt for the second message waits for the interval after that for the first.
    for number in 0..2 {
        east.send_messages(WEST_LANE, [build_control(number)]);
        west.receive_messages(1).await;
    }
    proxy.stall.notify_waiters();
    tokio::task::yield_now().await;
    east.send_messages(WEST_LANE, [build_control(2)]);
    let wait_for_redial = async {
        while proxy.connection_count.load(Ordering::Relaxed) < 2 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT / 3, wait_for_redial).await.unwrap();
}

#[tokio::test]
async fn a_link_that_is_idle_after_a_burst_is_kept() {
    let mut cluster = TestCluster::create();
    let mut west = cluster.start_role(WEST_LANE);
    let proxy = Proxy::start(&mut cluster).await;
    let mut east = cluster.start_role(EAST_LANE);
    for number in 0..3 {
        east.send_messages(WEST_LANE, [build_control(number)]);
        west.receive_messages(1).await;
    }
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert_eq!(proxy.connection_count.load(Ordering::Relaxed), 1);
}

#[tokio::test]
#[ignore = "waits for the send timeout of 25 s"]
async fn a_session_whose_peer_accepts_no_data_is_closed() {
    let cluster = TestCluster::create();
    let mut gateway = cluster.start_role(EAST_GATEWAY);
    let _connection = cluster.create_connector("bank-1").connect(EAST_GATEWAY).await.unwrap();
    let (session, _) = gateway.accept_session().await;
    let response = Response::Query { position: Position(0), response: vec![0; 15 << 20] };
    gateway.send_response(session, response);
    assert!(matches!(gateway.receive_inputs(1).await[..], [Input::SessionClosed { .. }]));
}
