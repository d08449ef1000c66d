//! Sessions between a client and a role.

use std::io::{Read, Write};

use lanecast_protocol::*;
use lanecast_transport::ConnectError;

use crate::cluster::*;
use crate::raw_client::RawClient;

fn build_response(position: u64, byte_count: usize) -> Response {
    let batch = build_batch(position, byte_count);
    Response::Transactions {
        outcomes: Vec::new(),
        times: Vec::new(),
        end: Position(position),
        batch,
    }
}

fn is_closed_event(inputs: &[Input], expected: SessionId) -> bool {
    matches!(inputs, [Input::SessionClosed { session }] if *session == expected)
}

#[tokio::test]
async fn carries_requests_and_responses_between_open_and_close() {
    let cluster = TestCluster::create();
    let mut gateway = cluster.start_role(EAST_GATEWAY);
    let connector = cluster.create_connector("bank-2");
    let (mut reader, mut writer) = connector.connect(EAST_GATEWAY).await.unwrap();
    let (session, identity) = gateway.accept_session().await;
    assert_eq!(identity, ClientIdentity { client_id: ClientId(2), home_region: "west".into() });

    let requests: Vec<_> = (0..20)
        .map(|tag| Request::Submit { tags: vec![tag], batch: build_batch(tag, 900_000) })
        .collect();
    requests.iter().for_each(|request| writer.queue_message(request.clone()));
    assert!(writer.get_queued_bytes() > 20 * 900_000);
    let (result, inputs) = tokio::join!(writer.flush(), gateway.receive_inputs(requests.len()));
    result.unwrap();
    assert_eq!(writer.get_queued_bytes(), 0);
    for (input, expected) in inputs.iter().zip(&requests) {
        assert!(matches!(input, Input::Request { request, .. } if request == expected));
    }

    gateway.send_response(session, build_response(7, 100));
    assert_eq!(reader.read_message().await.unwrap(), Some(build_response(7, 100)));
    drop((reader, writer));
    assert!(is_closed_event(&gateway.receive_inputs(1).await, session));
}

#[tokio::test]
async fn receipt_of_a_role_reaches_only_a_client_that_has_enabled_receipts() {
    let cluster = TestCluster::create();
    let mut gateway = cluster.start_role(EAST_GATEWAY);
    let connector = cluster.create_connector("bank-1");
    let (mut reader, mut writer) = connector.connect(EAST_GATEWAY).await.unwrap();
    let (session, _) = gateway.accept_session().await;
    let build_outbox = || Outbox { receipt_sessions: vec![session], ..Outbox::default() };
    gateway.bus.send(&mut build_outbox());
    writer.queue_message(Request::EnableReceipts);
    writer.queue_message(Request::Head);
    writer.flush().await.unwrap();
    gateway.receive_inputs(1).await;
    gateway.bus.send(&mut build_outbox());
    gateway.bus.close_session(session);
    assert_eq!(reader.read_message().await.unwrap(), Some(Response::Receipt(1)));
    assert_eq!(reader.read_message().await.unwrap(), None);
}

#[tokio::test]
async fn close_session_delivers_the_queued_responses_first() {
    let cluster = TestCluster::create();
    let mut gateway = cluster.start_role(EAST_GATEWAY);
    let connector = cluster.create_connector("bank-1");
    let (mut reader, _writer) = connector.connect(EAST_GATEWAY).await.unwrap();
    let (session, _) = gateway.accept_session().await;
    let response = build_response(1, 3 << 20);
    gateway.send_response(session, response.clone());
    assert!(gateway.bus.get_queued_bytes(session) > 0);
    gateway.bus.close_session(session);
    assert_eq!(reader.read_message().await.unwrap(), Some(response));
    assert_eq!(reader.read_message().await.unwrap(), None);
    assert!(is_closed_event(&gateway.receive_inputs(1).await, session));
}

#[tokio::test]
async fn a_malformed_error_from_the_role_closes_the_session() {
    let cluster = TestCluster::create();
    let mut gateway = cluster.start_role(EAST_GATEWAY);
    let connector = cluster.create_connector("bank-1");
    let (mut reader, _writer) = connector.connect(EAST_GATEWAY).await.unwrap();
    let (session, _) = gateway.accept_session().await;
    let response = Response::Error { kind: ErrorKind::Malformed, message: "cause".to_owned() };
    gateway.send_response(session, response.clone());
    assert!(is_closed_event(&gateway.receive_inputs(1).await, session));
    assert_eq!(reader.read_message().await.unwrap(), Some(response));
    assert_eq!(reader.read_message().await.unwrap(), None);
}

#[tokio::test]
async fn closes_a_session_that_does_not_read() {
    let cluster = TestCluster::create();
    let mut gateway = cluster.start_role(EAST_GATEWAY);
    let _halves = cluster.create_connector("bank-1").connect(EAST_GATEWAY).await.unwrap();
    let (session, _) = gateway.accept_session().await;
    let response = build_response(1, 1 << 20);
    for _ in 0..100 {
        gateway.send_response(session, response.clone());
        assert!(gateway.bus.get_queued_bytes(session) < 34 << 20);
    }
    assert!(is_closed_event(&gateway.receive_inputs(1).await, session));
}

#[tokio::test]
async fn limits_the_unread_responses_of_one_client_and_serves_another() {
    let cluster = TestCluster::create();
    let mut gateway = cluster.start_role(EAST_GATEWAY);
    let (mut sessions, mut connections) = (Vec::new(), Vec::new());
    for _ in 0..16 {
        connections.push(cluster.create_connector("bank-1").connect(EAST_GATEWAY).await.unwrap());
        sessions.push(gateway.accept_session().await.0);
    }
    let connector = cluster.create_connector("operator");
    let (mut reader, _writer) = connector.connect(EAST_GATEWAY).await.unwrap();
    let (other_session, _) = gateway.accept_session().await;
    let (mut outbox, response) = (Outbox::default(), build_response(1, 1 << 20));
    for &session in &sessions {
        (0..24).for_each(|_| outbox.send_response(session, response.clone()));
    }
    (0..4).for_each(|_| outbox.send_response(other_session, response.clone()));
    gateway.bus.send(&mut outbox);
    let queued_bytes: usize =
        sessions.iter().map(|&session| gateway.bus.get_queued_bytes(session)).sum();
    for _ in 0..4 {
        assert_eq!(reader.read_message().await.unwrap().as_ref(), Some(&response));
    }
    assert!((160 << 20..192 << 20).contains(&queued_bytes), "queued_bytes={queued_bytes}");
}

#[tokio::test]
async fn reads_no_request_of_a_client_with_many_unread_responses_until_it_reads() {
    let cluster = TestCluster::create();
    let mut gateway = cluster.start_role(EAST_GATEWAY);
    let (mut connections, response) = (Vec::new(), build_response(1, 1 << 20));
    for name in ["bank-1", "bank-1", "bank-1", "bank-2"] {
        let halves = cluster.create_connector(name).connect(EAST_GATEWAY).await.unwrap();
        let (session, _) = gateway.accept_session().await;
        (0..24).for_each(|_| gateway.send_response(session, response.clone()));
        connections.push((session, halves));
    }
    for (_, (_, writer)) in &mut connections {
        writer.queue_message(Request::Status);
        writer.flush().await.unwrap();
    }
    let is_request_of = |inputs: Vec<Input>, expected| matches!(inputs[..], [Input::Request { session, .. }] if session == expected);
    assert!(is_request_of(gateway.receive_inputs(1).await, connections[3].0));
    let (session, (reader, _)) = &mut connections[0];
    for _ in 0..24 {
        assert_eq!(reader.read_message().await.unwrap().as_ref(), Some(&response));
    }
    assert!(is_request_of(gateway.receive_inputs(1).await, *session));
}

#[tokio::test]
async fn an_invalid_frame_gets_its_cause_and_closes_only_its_session() {
    let cluster = TestCluster::create();
    let mut gateway = cluster.start_role(EAST_GATEWAY);
    let connector = cluster.create_connector("bank-2");
    let (mut reader, _writer) = connector.connect(EAST_GATEWAY).await.unwrap();
    let (other_session, _) = gateway.accept_session().await;
    let cases: [(&[u8], &str); 5] = [
        (&[1, 0, 16, 0], "frame_bytes=1048577 exceeds the limit of 1048576"),
        (&[0, 0, 0, 0], "fields: the frame ends before the last field (frame_bytes=0)"),
        (&[1, 0, 0, 0, 99], "fields: an enum tag is unknown"),
        (&[2, 0, 0, 0, 1, 1], "batch lengths require 0 bytes"),
        (&[7, 0, 0, 0, 0, 0, 1, 0, 0, 0, 5], "transaction record 0 extends past"),
    ];
    for (bytes, expected_cause) in cases {
        let mut client = RawClient::open_session(&cluster);
        let (session, _) = gateway.accept_session().await;
        let status_frame = [1, 0, 0, 0, 1];
        client.0.write_all(&[&status_frame, bytes, &status_frame].concat()).unwrap();
        let inputs = gateway.receive_inputs(2).await;
        assert!(matches!(inputs[0], Input::Request { request: Request::Status, .. }));
        assert!(is_closed_event(&inputs[1..], session));
        let response = tokio::task::spawn_blocking(move || client.read_response()).await.unwrap();
        let Response::Error { kind: ErrorKind::Malformed, message } = response else {
            panic!("expected a malformed error, found {response:?}");
        };
        assert!(message.contains(expected_cause), "{message}");
    }
    gateway.send_response(other_session, build_response(1, 10));
    assert_eq!(reader.read_message().await.unwrap(), Some(build_response(1, 10)));
}

#[tokio::test]
async fn accepts_the_documented_submit_frame_split_by_key_updates() {
    let cluster = TestCluster::create();
    let mut gateway = cluster.start_role(EAST_GATEWAY);
    let mut client = RawClient::open_session(&cluster);
    let (session, _) = gateway.accept_session().await;
    let frame =
        hex::decode("12000000 00 01 07 0b000000 01000000 02 0200 7431 cafe".replace(' ', ""));
    for byte in frame.unwrap() {
        client.0.conn.refresh_traffic_keys().unwrap();
        client.0.write_all(&[byte]).unwrap();
    }
    let transaction = Transaction { client_id: ClientId(1), id: b"t1", payload: &[0xca, 0xfe] };
    let expected = Request::Submit { tags: vec![7], batch: Batch::from_iter([transaction]) };
    let inputs = gateway.receive_inputs(1).await;
    assert!(matches!(&inputs[..], [Input::Request { request, .. }] if *request == expected));

    let statuses = vec![(7, SubmitStatus::Ordered(Position(300)))];
    gateway
        .send_response(session, Response::Answers { statuses, results: vec![(7, ResultCode(0))] });
    assert_eq!(hex::encode(client.read_frame()), "00010700ac02010700");
}

#[tokio::test]
async fn a_client_at_its_session_limit_does_not_exclude_another() {
    let cluster = TestCluster::create();
    let _gateway = cluster.start_role(EAST_GATEWAY);
    let connector = cluster.create_connector("bank-1");
    let mut sessions = Vec::new();
    for _ in 0..64 {
        sessions.push(connector.connect(EAST_GATEWAY).await.unwrap());
    }
    let error = connector.connect(EAST_GATEWAY).await.err().unwrap();
    assert!(
        matches!(&error, ConnectError::Busy(cause) if cause.contains("client_id=1")),
        "{error}"
    );
    assert!(!error.is_permanent());
    assert!(cluster.create_connector("bank-2").connect(EAST_GATEWAY).await.is_ok());
}

#[tokio::test]
async fn sends_a_response_while_a_tls_handshake_message_is_incomplete() {
    let cluster = TestCluster::create();
    let mut gateway = cluster.start_role(EAST_GATEWAY);
    let client = RawClient::open_session(&cluster);
    let (session, _) = gateway.accept_session().await;
    let mut stream = client.write_frame_and_handshake_fragment(&[1, 0, 0, 0, 1]);
    gateway.receive_inputs(1).await;
    gateway.send_response(session, build_response(1, 10));
    let read = tokio::task::spawn_blocking(move || stream.read(&mut [0; 1]).unwrap());
    assert_eq!(read.await.unwrap(), 1);
}
