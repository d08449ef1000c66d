//! Authentication, the hello and the proxy.

use std::fs;

use lanecast_protocol::*;
use lanecast_transport::ConnectError;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::cluster::*;
use crate::raw_client::{CLIENT_HELLO_SUFFIX, RawClient, WIRE_VERSION_BYTES};

async fn get_connect_error(cluster: &TestCluster, endpoint: Endpoint) -> ConnectError {
    let result = cluster.create_connector("bank-1").connect(endpoint).await;
    result.err().expect("the dial must fail")
}

#[tokio::test]
async fn a_refused_connection_is_transient() {
    let cluster = TestCluster::create();
    let error = get_connect_error(&cluster, EAST_GATEWAY).await;
    assert!(!error.is_permanent() && error.to_string().contains(&cluster.config.nodes[0].address));
}

#[tokio::test]
async fn both_sides_reject_a_foreign_authority() {
    let (cluster, mut foreign) = (TestCluster::create(), TestCluster::create());
    let _gateway = cluster.start_role(EAST_GATEWAY);
    foreign.edit_config().nodes = cluster.config.nodes.clone();
    let error = get_connect_error(&foreign, EAST_GATEWAY).await;
    assert!(matches!(error, ConnectError::InvalidPeerCertificate(_)), "{error}");

    let get_root_path =
        |cluster: &TestCluster| cluster.directory.get_client_path("bank-1").join("ca.pem");
    fs::copy(get_root_path(&cluster), get_root_path(&foreign)).unwrap();
    let credentials = foreign.directory.get_client_path("bank-1");
    let mut client = RawClient::connect(&cluster, &credentials);
    let error = std::io::Read::read(&mut client.0, &mut [0]).unwrap_err();
    assert!(error.to_string().contains("UnknownCA"), "{error}");
}

#[tokio::test]
async fn a_rejected_certificate_is_permanent() {
    let (cluster, foreign) = (TestCluster::create(), TestCluster::create());
    // The node trusts another authority than the one that signed it and the client.
    let get_root_path = |cluster: &TestCluster| {
        cluster.directory.get_node_credentials_path("lane-east-1").join("ca.pem")
    };
    fs::copy(get_root_path(&foreign), get_root_path(&cluster)).unwrap();
    let _gateway = cluster.start_role(EAST_GATEWAY);
    let error = get_connect_error(&cluster, EAST_GATEWAY).await;
    assert!(error.is_permanent() && error.to_string().contains("UnknownCA"), "{error}");
}

#[tokio::test]
async fn the_dialer_rejects_another_node_at_the_address() {
    let mut cluster = TestCluster::create();
    let _gateway = cluster.start_role(EAST_GATEWAY);
    cluster.edit_config().nodes[1].address = cluster.config.nodes[0].address.clone();
    let error = get_connect_error(&cluster, WEST_GATEWAY).await;
    assert!(error.is_permanent() && error.to_string().contains("node-2"), "{error}");
}

#[tokio::test]
async fn rejects_a_different_layout() {
    let mut cluster = TestCluster::create();
    let _gateway = cluster.start_role(EAST_GATEWAY);
    cluster.edit_config().lanes.pop();
    let error = get_connect_error(&cluster, EAST_GATEWAY).await;
    assert!(error.is_permanent() && error.to_string().contains("layout_hash"), "{error}");
}

#[tokio::test]
async fn rejects_a_hello_that_the_certificate_does_not_support() {
    let mut cluster = TestCluster::create();
    cluster.edit_config().nodes[2].name = "renamed".to_owned();
    let _gateway = cluster.start_role(EAST_GATEWAY);
    let client = cluster.directory.get_client_path("bank-1");
    let node = cluster.directory.get_node_credentials_path("lane-west-1");
    let renamed_node = cluster.directory.get_node_credentials_path("replica-east-1");
    let build_node_suffix = |role: Role, key_check: Option<u64>| {
        let layout_hash = Some(cluster.config.compute_layout_hash());
        let source = Some((role, Channel::Control, key_check, None::<u64>));
        postcard::to_vec(&(layout_hash, Role::Gateway, source, Some(7_u64))).unwrap()
    };
    let (lane_suffix, replica_suffix) =
        (build_node_suffix(Role::Lane, None), build_node_suffix(Role::Replica, None));
    let other_key_suffix = build_node_suffix(Role::Lane, Some(9));
    let cases: [(_, &[u8], &[u8], _); 11] = [
        (&client, &[1], &[], "wire_version=1 is not supported"),
        (&client, WIRE_VERSION_BYTES, &[], "malformed message fields"),
        (&client, WIRE_VERSION_BYTES, &[0, 3, 0, 0], "does not have target_role=replica"),
        (&client, WIRE_VERSION_BYTES, &lane_suffix, "cannot have source_role=lane"),
        (&node, WIRE_VERSION_BYTES, CLIENT_HELLO_SUFFIX, "cannot open a client session"),
        (&node, WIRE_VERSION_BYTES, &[0, 1, 1, 0, 0, 0, 0, 0], "has no layout_hash"),
        (&node, WIRE_VERSION_BYTES, &lane_suffix, "belongs to another generation"),
        (&node, WIRE_VERSION_BYTES, &other_key_suffix, "have different id-hash-key files"),
        (&client, WIRE_VERSION_BYTES, &[0, 1, 0, 1, 7], "before the restore with generation_id=7"),
        (&node, WIRE_VERSION_BYTES, &replica_suffix, "does not have source_role=replica"),
        (&renamed_node, WIRE_VERSION_BYTES, &replica_suffix, "is not in the cluster file"),
    ];
    for (credentials, version, suffix, expected_cause) in cases {
        let reply =
            RawClient::connect(&cluster, credentials).exchange_hello(&cluster, version, suffix);
        let (variant, cause): (u8, &str) = postcard::from_bytes(&reply).unwrap();
        assert!(variant == 1 && cause.contains(expected_cause), "{cause}");
    }
}

#[tokio::test]
async fn selects_the_highest_common_version_or_names_the_mismatch() {
    let cluster = TestCluster::create();
    let _gateway = cluster.start_role(EAST_GATEWAY);
    let client = cluster.directory.get_client_path("bank-1");
    let node = cluster.directory.get_node_credentials_path("lane-west-1");
    let send_hello = |credentials, versions: &[u8], suffix: &[u8]| {
        RawClient::connect(&cluster, credentials).send_hello(&cluster, versions, suffix)
    };
    assert_eq!(send_hello(&client, &[2], CLIENT_HELLO_SUFFIX), [0]);
    assert_eq!(send_hello(&client, &[3, 1, 2], CLIENT_HELLO_SUFFIX), [10, 2]);
    assert_eq!(send_hello(&client, &[3, 3, 3], CLIENT_HELLO_SUFFIX), [10, 3]);
    assert_eq!(send_hello(&client, &[3, 2, 99], CLIENT_HELLO_SUFFIX), [10, 4]);
    assert_eq!(send_hello(&node, &[3, 2, 99], CLIENT_HELLO_SUFFIX), [10, 4]);

    // The fields of a link's hello in 0.2.0, which are malformed in later releases.
    let old_suffix = [1, 5, 1, 1, 0, 0, 1, 7];
    let cases: [(_, &[u8], _); 5] = [
        (&node, &[2], "node wire_version=2 is not supported; expected 3 to 4 "),
        (&node, &[1], "node wire_version=1 is not supported; expected 3 to 4 "),
        (&node, &[3, 98, 99], "node wire_version=98 to 99 is not supported"),
        (&client, &[1], "client wire_version=1 is not supported; expected 2 to 4 "),
        (&client, &[3, 98, 99], "client wire_version=98 to 99 is not supported"),
    ];
    for (credentials, versions, expected_cause) in cases {
        let reply = send_hello(credentials, versions, &old_suffix);
        let (variant, cause): (u8, &str) = postcard::from_bytes(&reply).unwrap();
        assert!(variant == 1 && cause.starts_with(expected_cause), "{cause}");
    }
}

#[tokio::test]
async fn closes_a_connection_that_does_not_complete_the_handshake() {
    let cluster = TestCluster::create();
    let _gateway = cluster.start_role(EAST_GATEWAY);
    for bytes in [&b"GET / HTTP/1.1\r\n\r\n"[..], b""] {
        let mut stream = TcpStream::connect(&cluster.config.nodes[0].address).await.unwrap();
        stream.write_all(bytes).await.unwrap();
        assert!(cluster.create_connector("bank-1").connect(EAST_GATEWAY).await.is_ok());
        let mut reply = Vec::new();
        assert!(tokio::time::timeout(TEST_TIMEOUT, stream.read_to_end(&mut reply)).await.is_ok());
    }
}

/// Accepts one connection, answers its request with `reply`, and forwards it to `address`.
pub async fn serve_tunnel(proxy: &TcpListener, reply: &str, address: &str) -> String {
    let (mut stream, _) = proxy.accept().await.unwrap();
    let mut request = Vec::new();
    while !request.ends_with(b"\r\n\r\n") {
        request.push(stream.read_u8().await.unwrap());
    }
    stream.write_all(reply.as_bytes()).await.unwrap();
    let mut upstream = TcpStream::connect(address).await.unwrap();
    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut stream, &mut upstream).await });
    String::from_utf8(request).unwrap()
}

#[tokio::test]
async fn dials_through_the_proxy_within_its_scope() {
    const SUCCESS_REPLY: &str = "HTTP/1.1 200 OK\r\n\r\n";
    let mut cluster = TestCluster::create();
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = proxy.local_addr().unwrap().to_string();
    cluster.edit_config().proxy = Some(ProxyConfig { address, scope: ProxyScope::CrossRegion });
    let _gateways = [EAST_GATEWAY, WEST_GATEWAY].map(|endpoint| cluster.start_role(endpoint));
    let [east, west] = [0, 1].map(|index| cluster.config.nodes[index].address.clone());

    let connector = cluster.create_connector("bank-1");
    assert!(connector.connect(EAST_GATEWAY).await.is_ok());
    let (result, request) =
        tokio::join!(connector.connect(WEST_GATEWAY), serve_tunnel(&proxy, SUCCESS_REPLY, &west));
    assert!(result.is_ok());
    let expected = format!(
        "CONNECT {west} HTTP/1.1\r\nHost: {west}\r\nLanecast-Source: client-1\r\n\
         Lanecast-Source-Region: east\r\n\r\n"
    );
    assert_eq!(request, expected);

    cluster.edit_config().proxy.as_mut().unwrap().scope = ProxyScope::All;
    let (error, _) = tokio::join!(
        get_connect_error(&cluster, EAST_GATEWAY),
        serve_tunnel(&proxy, "HTTP/1.1 502 Bad Gateway\r\n\r\n", &east)
    );
    assert!(!error.is_permanent() && error.to_string().contains("502 Bad Gateway"), "{error}");
}
