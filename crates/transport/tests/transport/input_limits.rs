//! The memory that clients can make a node hold with frames that they never complete.

use std::io::Write;

use lanecast_protocol::limits::REQUEST_FRAME_BYTES_MAX;
use lanecast_protocol::{Input, Request};

use crate::cluster::*;
use crate::raw_client::{CLIENT_HELLO_SUFFIX, RawClient, WIRE_VERSION_BYTES};

const FRAME_START: [u8; 4] = (REQUEST_FRAME_BYTES_MAX as u32).to_le_bytes();

/// Five banks start 320 frames of 1 MiB, and the limit is 256 MiB.
#[tokio::test]
async fn closes_sessions_beyond_the_limit_on_incomplete_frames_and_serves_another() {
    let cluster = TestCluster::create_with_banks(5);
    let mut gateway = cluster.start_role(EAST_GATEWAY);
    let connector = cluster.create_connector("operator");
    let (_reader, mut writer) = connector.connect(EAST_GATEWAY).await.unwrap();
    let (other_session, _) = gateway.accept_session().await;
    let mut clients = Vec::new();
    for index in 0..320 {
        let path = cluster.directory.get_client_path(&format!("bank-{}", 1 + index / 64));
        let client = clients.push_mut(RawClient::connect(&cluster, &path));
        client.0.sock.set_nodelay(true).unwrap();
        assert_eq!(client.exchange_hello(&cluster, WIRE_VERSION_BYTES, CLIENT_HELLO_SUFFIX), [0]);
        gateway.accept_session().await;
    }
    clients.iter_mut().for_each(|client| client.0.write_all(&FRAME_START).unwrap());
    let inputs = gateway.receive_inputs(320 - 256).await;
    let is_closing = |input: &Input| matches!(input, Input::SessionClosed { session } if *session != other_session);
    assert!(inputs.iter().all(is_closing) && inputs.len() <= 320 - 220, "{inputs:?}");

    writer.queue_message(Request::Status);
    writer.flush().await.unwrap();
    let is_request = |input: &Input| matches!(input, Input::Request { session, .. } if *session == other_session);
    while !gateway.receive_inputs(1).await.iter().any(is_request) {}
}

#[tokio::test]
async fn refuses_a_large_hello_at_its_length() {
    let cluster = TestCluster::create();
    let _gateway = cluster.start_role(EAST_GATEWAY);
    let mut client = RawClient::connect(&cluster, &cluster.directory.get_client_path("bank-1"));
    client.0.write_all(&FRAME_START).unwrap();
    let refusal = String::from_utf8_lossy(&client.read_frame()).into_owned();
    assert!(refusal.contains("4096"), "{refusal}");
}
