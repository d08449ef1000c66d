//! Requests that take longer to reach their node than any silence timeout.

mod mock_cluster;

use std::time::Duration;

use lanecast_client::*;
use lanecast_protocol::*;
use lanecast_transport::ClientCredentials;
use mock_cluster::MockCluster;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

/// Returns a reader whose first node of `role` accepts one connection, at 50 kB/s or less.
async fn open_slow_reader(cluster: &MockCluster, role: Role) -> Reader {
    let mut config = (*cluster.config).clone();
    let id = config.rank_endpoints(role, "east", 0)[0].node;
    let node = config.nodes.iter_mut().find(|node| node.id == id).unwrap();
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = std::mem::replace(&mut node.address, proxy.local_addr().unwrap().to_string());
    tokio::spawn(async move {
        let (mut client_input, mut client_output) = proxy.accept().await?.0.into_split();
        let (mut node_input, mut node_output) = TcpStream::connect(address).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut node_input, &mut client_output).await });
        let mut buffer = [0; 1000];
        while let length @ 1.. = client_input.read(&mut buffer).await? {
            node_output.write_all(&buffer[..length]).await?;
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        std::io::Result::Ok(())
    });
    let credentials = ClientCredentials::load(cluster.directory.get_client_path("operator"));
    Reader::new(config.into(), &credentials.unwrap(), ClientOptions::default()).unwrap()
}

#[tokio::test]
async fn a_large_lookup_is_answered_on_a_slow_link() {
    let (cluster, expected) = (MockCluster::new(0), vec![IdStatus::Pending; 2000]);
    let response = Response::LookUp(expected.clone());
    let _gateway = cluster.start_node(Role::Gateway, 0, move |_, _| vec![response.clone()]);
    let mut reader = open_slow_reader(&cluster, Role::Gateway).await;
    assert_eq!(reader.look_up_ids(None, &vec![[7; 64]; 2000]).await, Ok(expected));
}

#[tokio::test]
async fn a_large_query_is_answered_on_a_slow_link() {
    let cluster = MockCluster::new(0);
    let response = Response::Query { position: Position(3), response: Vec::new() };
    let _replica = cluster.start_node(Role::Replica, 0, move |_, _| vec![response.clone()]);
    let mut reader = open_slow_reader(&cluster, Role::Replica).await;
    assert_eq!(reader.query(Position(0), &[7; 150_000]).await.unwrap().position, Position(3));
}
