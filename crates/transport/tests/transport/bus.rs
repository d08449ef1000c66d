//! Messages between nodes.

use std::time::Duration;

use lanecast_protocol::*;
use lanecast_protocol::{AggregatorMessage, LaneMessage, NodeMessage};
use tokio::net::TcpListener;
use tokio::time::timeout;

use crate::cluster::*;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub fn build_control(number: u64) -> NodeMessage {
    NodeMessage::Aggregator(AggregatorMessage::SummaryRequest { after_round: Round(number) })
}

pub fn build_bulk(request_id: u64, batch: Batch) -> NodeMessage {
    NodeMessage::Lane(LaneMessage::Forward {
        route: Default::default(),
        request_id,
        client_unix_ms: None,
        lanes: Vec::new(),
        checksum: Default::default(),
        batch,
    })
}

/// Sends `message` repeatedly until it arrives, and returns the other messages that arrived.
pub async fn resend_until_received(
    sender: &mut TestRole,
    receiver: &mut TestRole,
    message: NodeMessage,
) -> Vec<NodeMessage> {
    let mut messages = Vec::new();
    let resend = async {
        while !messages.contains(&message) {
            sender.send_messages(WEST_LANE, [message.clone()]);
            let received = timeout(POLL_INTERVAL, receiver.receive_messages(1)).await;
            messages.extend(received.into_iter().flatten().map(|(_, message)| message));
        }
    };
    timeout(TEST_TIMEOUT, resend).await.unwrap();
    messages.retain(|other| *other != message);
    messages
}

#[tokio::test]
async fn delivers_messages_of_all_sizes_in_order_with_their_source() {
    let cluster = TestCluster::create();
    let (mut east, mut west) = (cluster.start_role(EAST_GATEWAY), cluster.start_role(WEST_LANE));
    let sizes = [0, 1, 8_000, 8_200, 16_384, 70_000, 15 << 20, 3, 1 << 20].into_iter();
    let messages: Vec<_> = (sizes.chain((0..3000).map(|index| index * 7 % 9000)).zip(0..))
        .map(|(byte_count, seed)| build_bulk(seed, build_batch(seed, byte_count)))
        .collect();
    east.send_messages(WEST_LANE, messages.clone());
    let expected: Vec<_> = messages.into_iter().map(|message| (EAST_GATEWAY, message)).collect();
    assert_eq!(west.receive_messages(expected.len()).await, expected);

    west.send_messages(EAST_GATEWAY, (0..5000).map(build_control));
    let expected: Vec<_> = (0..5000).map(|number| (WEST_LANE, build_control(number))).collect();
    assert_eq!(east.receive_messages(expected.len()).await, expected);
}

#[tokio::test]
async fn delivers_a_message_to_the_sending_role() {
    let cluster = TestCluster::create();
    let mut east = cluster.start_role(EAST_LANE);
    east.send_messages(EAST_LANE, [build_control(1)]);
    assert_eq!(east.receive_messages(1).await, [(EAST_LANE, build_control(1))]);
}

#[tokio::test]
async fn redials_a_restarted_peer() {
    let cluster = TestCluster::create();
    let mut east = cluster.start_role(EAST_LANE);
    for number in 0..3 {
        let mut west = cluster.start_role(WEST_LANE);
        assert_eq!(resend_until_received(&mut east, &mut west, build_control(number)).await, []);
    }
}

#[tokio::test]
async fn drops_the_messages_of_a_failed_dial() {
    let cluster = TestCluster::create();
    let mut east = cluster.start_role(EAST_LANE);
    let listener = TcpListener::bind(&cluster.config.nodes[1].address).await.unwrap();
    east.send_messages(WEST_LANE, [build_control(1)]);
    drop(timeout(TEST_TIMEOUT, listener.accept()).await.unwrap());
    drop(listener);
    let mut west = cluster.start_role(WEST_LANE);
    assert_eq!(resend_until_received(&mut east, &mut west, build_control(2)).await, []);
}

#[tokio::test]
async fn redials_an_eager_link_that_carries_no_messages() {
    let cluster = TestCluster::create();
    let (mut east, mut west) = (cluster.start_role(EAST_LANE), cluster.start_role(WEST_LANE));
    east.bus.connect_eagerly(WEST_LANE, Channel::Control);
    east.send_messages(WEST_LANE, [build_control(1)]);
    west.receive_messages(1).await;
    drop(west);
    let listener = TcpListener::bind(&cluster.config.nodes[1].address).await.unwrap();
    for _ in 0..2 {
        assert!(timeout(TEST_TIMEOUT, listener.accept()).await.unwrap().is_ok());
    }
}

#[tokio::test]
async fn drops_messages_beyond_the_queue_limit() {
    let cluster = TestCluster::create();
    let (mut east, mut west) = (cluster.start_role(EAST_LANE), cluster.start_role(WEST_LANE));
    let batch = build_batch(0, 1 << 20);
    east.send_messages(WEST_LANE, (0..200).map(|number| build_bulk(number, batch.clone())));
    let last_message = build_bulk(1000, Batch::default());
    let received = resend_until_received(&mut east, &mut west, last_message).await;
    assert_eq!(received, Vec::from_iter((0..128).map(|number| build_bulk(number, batch.clone()))));
}

#[tokio::test]
async fn control_input_overtakes_a_bulk_backlog() {
    let cluster = TestCluster::create();
    let (mut east, mut west) = (cluster.start_role(EAST_LANE), cluster.start_role(WEST_LANE));
    east.send_messages(WEST_LANE, [build_control(0), build_bulk(0, Batch::default())]);
    west.receive_messages(2).await;

    let batch = build_batch(0, 100_000);
    east.send_messages(WEST_LANE, (0..1000).map(|number| build_bulk(number, batch.clone())));
    west.receive_messages(10).await;
    east.send_messages(WEST_LANE, [build_control(1)]);
    let received = west.receive_messages(500).await;
    assert!(received.contains(&(EAST_LANE, build_control(1))));
}

#[tokio::test]
async fn an_oversized_message_is_not_delivered() {
    let cluster = TestCluster::create();
    let (mut east, mut west) = (cluster.start_role(EAST_LANE), cluster.start_role(WEST_LANE));
    east.send_messages(WEST_LANE, [build_bulk(0, build_batch(0, limits::FRAME_BYTES_MAX))]);
    let last_message = build_bulk(1, Batch::default());
    assert_eq!(resend_until_received(&mut east, &mut west, last_message).await, []);
}

#[tokio::test]
async fn replica_closes_an_unused_link_to_a_replica_and_dials_it_again() {
    let replica = Endpoint { node: NodeId(3), role: Role::Replica };
    let cluster = TestCluster::create();
    let (mut sender, mut lane) = (cluster.start_role(replica), cluster.start_role(WEST_LANE));
    sender.send_messages(WEST_LANE, [build_control(0)]);
    lane.receive_messages(1).await;
    for number in 1..3 {
        sender.send_messages(replica, [build_control(number)]);
        assert_eq!(sender.receive_messages(1).await, [(replica, build_control(number))]);
        for expected_count in [2, 1] {
            sender.bus.close_unused_links();
            assert_eq!(sender.bus.count_connected_links(), expected_count);
        }
    }
}
