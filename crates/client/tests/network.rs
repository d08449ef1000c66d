//! The pipeline, `Client` and `Reader` over TLS connections to mock nodes.

mod mock_cluster;

use std::net::TcpListener;
use std::time::Duration;

use lanecast_client::*;
use lanecast_protocol::*;
use lanecast_setup::{Authority, Holder};
use lanecast_transport::ClientCredentials;
use mock_cluster::MockCluster;
use tokio::sync::mpsc;

const POSTED: ResultCode = ResultCode::SUCCESS;

fn load_operator(cluster: &MockCluster) -> ClientCredentials {
    ClientCredentials::load(cluster.directory.get_client_path("operator")).unwrap()
}

fn open_operator(cluster: &MockCluster, options: ClientOptions) -> (Submitter, EventReceiver) {
    open_pipeline(cluster.config.clone(), &load_operator(cluster), options).unwrap()
}

fn open_reader(cluster: &MockCluster) -> Reader {
    Reader::new(cluster.config.clone(), &load_operator(cluster), ClientOptions::default()).unwrap()
}

/// Listens on a node's address and never accepts, as a paused process does.
fn start_paused_node(cluster: &MockCluster, role: Role, rank: usize) -> TcpListener {
    let node = cluster.config.rank_endpoints(role, "east", 0)[rank].node;
    TcpListener::bind(&cluster.config.find_node(node).unwrap().address).unwrap()
}

fn build_gateway_status(round: u64, position: u64) -> Vec<Response> {
    let head = OrderPoint { round: Round(round), position: Position(position) };
    let status = GatewayStatus { head, session_count: 1, ..GatewayStatus::default() };
    vec![Response::Status(RoleStatus::Gateway(status))]
}

/// Orders each transaction at the position that its 8-byte ID states.
fn order_transactions(_: ClientId, request: Request) -> Vec<Response> {
    let Request::Submit { tags, batch } = request else { return build_gateway_status(1, 0) };
    let positions = batch
        .iter()
        .map(|transaction| Position(u64::from_le_bytes(transaction.id.try_into().unwrap())));
    let statuses = tags.iter().copied().zip(positions.map(SubmitStatus::Ordered)).collect();
    vec![Response::Answers { statuses, results: tags.iter().map(|&tag| (tag, POSTED)).collect() }]
}

async fn collect_events(mut receiver: EventReceiver) -> Vec<Event> {
    let mut events = Vec::new();
    while receiver.receive(&mut events).await.unwrap() > 0 {}
    events.sort_by_key(|&(Event::Status { tag, .. } | Event::Result { tag, .. })| tag);
    events
}

/// Submits `call_count` calls, and checks that each is ordered and posted exactly once.
async fn check_calls(pipeline: (Submitter, EventReceiver), call_count: u64, payload_bytes: usize) {
    let (submitter, receiver) = pipeline;
    let collection = tokio::spawn(collect_events(receiver));
    for tag in 0..call_count {
        submitter.submit(tag, &tag.to_le_bytes(), &vec![0; payload_bytes]).await.unwrap();
    }
    drop(submitter);
    let expected = (0..call_count).flat_map(|tag| {
        let status = SubmitStatus::Ordered(Position(tag));
        [Event::Status { tag, status }, Event::Result { tag, result: Some(POSTED) }]
    });
    assert_eq!(collection.await.unwrap(), expected.collect::<Vec<_>>());
}

#[tokio::test]
async fn calls_beyond_the_memory_limit_wait_and_all_finish() {
    let cluster = MockCluster::new(0);
    let _gateway = cluster.start_node(Role::Gateway, 0, order_transactions);
    let options = ClientOptions { memory_bytes_max: 64 << 10, ..ClientOptions::default() };
    check_calls(open_operator(&cluster, options), 20_000, 250).await;
}

#[tokio::test]
async fn a_flush_larger_than_the_socket_buffer_completes() {
    let cluster = MockCluster::new(0);
    let _gateway = cluster.start_node(Role::Gateway, 0, order_transactions);
    check_calls(open_operator(&cluster, ClientOptions::default()), 2000, 32 << 10).await;
}

#[tokio::test]
async fn a_paused_and_a_stopped_gateway_are_skipped() {
    let cluster = MockCluster::new(0);
    let _paused = start_paused_node(&cluster, Role::Gateway, 0);
    let _gateway = cluster.start_node(Role::Gateway, 2, order_transactions);
    check_calls(open_operator(&cluster, ClientOptions::default()), 10, 250).await;
}

#[tokio::test]
async fn calls_on_a_silent_gateway_are_resent_to_another() {
    let cluster = MockCluster::new(0);
    let _silent = cluster.start_node(Role::Gateway, 0, |_, _| Vec::new());
    let pipeline = open_operator(&cluster, ClientOptions::default());
    pipeline.0.wait_until_connected().await.unwrap();
    let _gateway = cluster.start_node(Role::Gateway, 1, order_transactions);
    check_calls(pipeline, 10, 250).await;
}

#[tokio::test]
async fn a_client_gets_its_result_from_a_restarted_gateway() {
    let cluster = MockCluster::new(0);
    let gateway = cluster.start_node(Role::Gateway, 0, |client_id, request| {
        let mut responses = order_transactions(client_id, request);
        if let Response::Answers { results, .. } = &mut responses[0] {
            results.clear();
        }
        responses
    });
    let (config, credentials) = (cluster.config.clone(), load_operator(&cluster));
    let client = Client::connect(config, &credentials, ClientOptions::default()).await.unwrap();
    let mut submission = client.submit(&7u64.to_le_bytes(), b"").await.unwrap();
    let status = SubmitStatus::Ordered(Position(7));
    assert_eq!(submission.wait_for_status().await, status);

    drop((gateway, client));
    let _gateway = cluster.start_node(Role::Gateway, 0, order_transactions);
    assert_eq!(submission.wait_for_outcome().await, Outcome { status, result: Some(POSTED) });
}

#[tokio::test]
async fn without_gateways_calls_are_unavailable_and_the_cause_is_named() {
    let cluster = MockCluster::new(0);
    let options =
        ClientOptions { deadline: Duration::from_millis(500), ..ClientOptions::default() };
    let (submitter, receiver) = open_operator(&cluster, options);
    submitter.try_submit(1, b"id", b"").unwrap();
    let error = submitter.wait_until_connected().await.unwrap_err();
    assert!(error.to_string().contains("refused"), "{error}");
    drop(submitter);
    let status = SubmitStatus::Refused(Refusal::Unavailable);
    assert_eq!(collect_events(receiver).await, [Event::Status { tag: 1, status }]);
}

#[tokio::test]
async fn expired_certificates_of_all_gateways_make_a_call_unavailable() {
    let cluster = MockCluster::new(0);
    let authority = Authority::load(&cluster.directory, cluster.config.cluster_id).unwrap();
    let holders = Vec::from_iter(cluster.config.nodes.iter().cloned().map(Holder::Node));
    let expiry = std::time::SystemTime::now() - Duration::from_hours(48);
    authority.issue_credentials(&holders, expiry).unwrap();
    let _gateways =
        [0, 1, 2].map(|rank| cluster.start_node(Role::Gateway, rank, order_transactions));

    let options = ClientOptions { deadline: Duration::from_secs(2), ..ClientOptions::default() };
    let (submitter, receiver) = open_operator(&cluster, options);
    submitter.try_submit(1, b"id", b"").unwrap();
    let error = submitter.wait_until_connected().await.unwrap_err();
    assert!(error.to_string().contains("validity period"), "{error}");
    drop(submitter);
    let status = SubmitStatus::Refused(Refusal::Unavailable);
    assert_eq!(collect_events(receiver).await, [Event::Status { tag: 1, status }]);
}

#[tokio::test]
async fn a_certificate_of_another_cluster_is_a_permanent_error() {
    let (cluster, mut other_cluster) = (MockCluster::new(0), MockCluster::new(0));
    let _gateways = [0, 1].map(|rank| cluster.start_node(Role::Gateway, rank, order_transactions));
    let _replicas = [0, 1].map(|rank| cluster.start_node(Role::Replica, rank, |_, _| Vec::new()));
    let nodes = cluster.config.nodes.clone();
    other_cluster.config = ClusterConfig { nodes, ..(*other_cluster.config).clone() }.into();

    let (submitter, mut receiver) = open_operator(&other_cluster, ClientOptions::default());
    submitter.try_submit(1, b"id", b"").unwrap();
    let mut events = Vec::new();
    receiver.receive(&mut events).await.unwrap();
    let status = SubmitStatus::Refused(Refusal::Unauthorized);
    assert_eq!(events, [Event::Status { tag: 1, status }]);
    for error in [
        receiver.receive(&mut events).await.unwrap_err(),
        submitter.submit(2, b"id", b"").await.unwrap_err(),
        open_reader(&other_cluster).query(Position(0), b"").await.unwrap_err(),
        open_reader(&other_cluster).fetch_head_position().await.unwrap_err(),
    ] {
        assert!(
            matches!(&error, ClientError::Rejected(cause) if cause.contains("certificate")),
            "{error}"
        );
    }
}

#[tokio::test]
async fn dropping_the_receiver_releases_a_waiting_submitter() {
    let cluster = MockCluster::new(0);
    let options = ClientOptions { memory_bytes_max: 1, ..ClientOptions::default() };
    let (submitter, receiver) = open_operator(&cluster, options);
    submitter.try_submit(1, b"id", b"").unwrap();
    assert_eq!(submitter.try_submit(2, b"id", b""), Err(TrySubmitError::Full));
    let (outcome, ()) =
        tokio::join!(biased; submitter.submit(2, b"id", b""), async { drop(receiver) });
    assert_eq!(outcome, Err(ClientError::Closed));
}

#[tokio::test]
async fn a_query_fails_over_only_if_another_replica_may_answer() {
    let cluster = MockCluster::new(0);
    let build_error = |kind| vec![Response::Error { kind, message: "cause".into() }];
    let _unavailable =
        cluster.start_node(Role::Replica, 0, move |_, _| build_error(ErrorKind::Unavailable));
    let _replica = cluster.start_node(Role::Replica, 1, move |_, request| match request {
        Request::EpochQuery { min_position, request, .. } if !request.is_empty() => {
            vec![Response::Query { position: Position(min_position.0 + 1), response: request }]
        }
        _ => build_error(ErrorKind::Unauthorized),
    });
    let mut reader = open_reader(&cluster);
    let answer = reader.query(Position(8), b"a").await.unwrap();
    assert_eq!(answer, QueryAnswer { position: Position(9), response: b"a".into() });
    let expected = ClientError::Request { kind: ErrorKind::Unauthorized, message: "cause".into() };
    assert_eq!(reader.query(Position(0), b"").await, Err(expected));
    let answer = reader.query(Position(0), b"b").await.unwrap();
    assert_eq!(answer.position, Position(10), "a reader never returns to an older state");
}

#[tokio::test]
async fn the_answer_to_a_cancelled_query_is_not_given_to_the_next_one() {
    let cluster = MockCluster::new(0);
    let _paused = start_paused_node(&cluster, Role::Replica, 0);
    let (arrival_sender, mut arrivals) = mpsc::unbounded_channel();
    let (release_sender, release) = std::sync::mpsc::channel::<()>();
    let _replica = cluster.start_node(Role::Replica, 1, move |_, request| {
        let Request::EpochQuery { request, .. } = request else { panic!("{request:?}") };
        arrival_sender.send(()).unwrap();
        release.recv().unwrap_err();
        vec![Response::Query { position: Position(0), response: request }]
    });
    let mut reader = open_reader(&cluster);
    tokio::select! {
        answer = reader.query(Position(0), b"first") => panic!("{answer:?}"),
        _ = arrivals.recv() => drop(release_sender),
    }
    assert_eq!(reader.query(Position(0), b"second").await.unwrap().response, b"second");
}

#[tokio::test]
async fn a_query_may_wait_longer_than_the_silence_timeout_of_a_tail() {
    let cluster = MockCluster::new(0);
    let mut request_count = 0;
    let _replica = cluster.start_node(Role::Replica, 0, move |_, _| {
        request_count += 1;
        std::thread::sleep(Duration::from_millis(1200));
        vec![Response::Query { position: Position(1), response: vec![request_count] }]
    });
    assert_eq!(open_reader(&cluster).query(Position(1), b"").await.unwrap().response, [1]);
}

/// Returns a replica that streams the even positions below `end`, and then is silent.
fn stream_even_positions(end: u64) -> impl FnMut(ClientId, Request) -> Vec<Response> {
    move |client_id, request| {
        let Request::Tail { from, .. } = request else { panic!("{request:?}") };
        let positions = (from.0..end).filter(|position| position % 2 == 0);
        let outcomes: Vec<_> = positions.map(|position| (Position(position), POSTED)).collect();
        let transaction = Transaction { client_id, id: b"id", payload: b"" };
        let batch = outcomes.iter().map(|_| transaction).collect();
        vec![Response::Transactions { outcomes, times: Vec::new(), end: Position(end), batch }]
    }
}

#[tokio::test]
async fn a_tail_has_no_gap_or_repeat_across_stopped_silent_and_lagging_replicas() {
    let cluster = MockCluster::new(0);
    let mut tail = open_reader(&cluster).tail(Position(1));
    let mut positions = Vec::new();
    let mut receive_until = async |end| {
        while tail.get_next_position() < Position(end) {
            positions.extend(tail.receive().await.unwrap().iter().map(|(position, ..)| position.0));
        }
    };
    let first = cluster.start_node(Role::Replica, 0, stream_even_positions(5));
    receive_until(5).await;
    drop(first);
    let _lagging = cluster.start_node(Role::Replica, 1, stream_even_positions(2));
    let _restarted = cluster.start_node(Role::Replica, 0, stream_even_positions(11));
    receive_until(11).await;
    assert_eq!(positions, [2, 4, 6, 8, 10]);
}

#[tokio::test]
async fn a_tail_that_replicas_answer_but_do_not_serve_fails_at_its_deadline() {
    let empty_frame = Response::Transactions {
        times: Vec::new(),
        outcomes: Vec::new(),
        end: Position(3),
        batch: Default::default(),
    };
    for (frame, head, is_served) in [
        (Response::TailWaiting { has_progress: false }, 0, false),
        (empty_frame.clone(), 4, false),
        (Response::TailWaiting { has_progress: true }, 4, true),
        (empty_frame, 3, true),
    ] {
        let cluster = MockCluster::new(0);
        let _gateway =
            cluster.start_node(Role::Gateway, 0, move |_, _| vec![Response::Head(Position(head))]);
        // Each connection yields one empty batch, and the next one follows after 50 ms.
        let error = Response::Error { kind: ErrorKind::Unavailable, message: "stalled".into() };
        let _replica =
            cluster.start_node(Role::Replica, 0, move |_, _| vec![frame.clone(), error.clone()]);
        let options = ClientOptions { deadline: Duration::from_secs(2), ..Default::default() };
        let reader =
            Reader::new(cluster.config.clone(), &load_operator(&cluster), options).unwrap();
        reader.fetch_head_position().await.unwrap();
        let mut tail = reader.tail(Position(3));
        let receive_batches = async {
            for _ in 0..42 {
                tail.receive().await?;
            }
            Ok(())
        };
        match receive_batches.await {
            Ok(()) => assert!(is_served, "head={head}"),
            Err(ClientError::DeadlineExceeded { .. }) => assert!(!is_served, "head={head}"),
            Err(error) => panic!("{error}"),
        }
    }
}

#[tokio::test]
async fn the_head_comes_only_from_a_gateway_that_has_confirmed_it() {
    let cluster = MockCluster::new(0);
    let _lagging_gateway = cluster.start_node(Role::Gateway, 0, |_, _| {
        vec![Response::Error { kind: ErrorKind::Unavailable, message: "lagging".into() }]
    });
    let options = ClientOptions { deadline: Duration::from_millis(500), ..Default::default() };
    let reader = Reader::new(cluster.config.clone(), &load_operator(&cluster), options).unwrap();
    let error = reader.fetch_head_position().await.unwrap_err();
    assert!(matches!(error, ClientError::DeadlineExceeded { role: Role::Gateway, .. }), "{error}");

    let _gateway = cluster.start_node(Role::Gateway, 2, |_, _| vec![Response::Head(Position(40))]);
    assert_eq!(open_reader(&cluster).fetch_head_position().await, Ok(Position(40)));
}

#[tokio::test]
async fn a_lookup_waits_out_a_rate_limit_and_repeats_only_inconclusive_ids() {
    let cluster = MockCluster::new(0);
    let build_final = |result| IdStatus::Final { position: Position(7), result, time: None };
    let not_seen = IdStatus::NotSeen { as_of: Position(9) };
    let kind = ErrorKind::RateLimited { retry_after_ms: 500 };
    let mut script = [
        ("abc", Response::Error { kind, message: "limit".into() }),
        (
            "abc",
            Response::LookUp(vec![IdStatus::Unavailable, IdStatus::Pending, build_final(None)]),
        ),
        ("ac", Response::LookUp(vec![not_seen, build_final(Some(POSTED))])),
    ]
    .into_iter();
    let _gateway = cluster.start_node(Role::Gateway, 0, move |_, request| {
        let Request::LookUp { batch } = request else { panic!("request={request:?}") };
        let (expected_ids, response) = script.next().unwrap();
        assert!(batch.iter().map(|transaction| transaction.id[0]).eq(expected_ids.bytes()));
        vec![response]
    });
    let (mut reader, start) = (open_reader(&cluster), std::time::Instant::now());
    let lookup = tokio::spawn(async move { reader.look_up_ids(None, &["a", "b", "c"]).await });
    assert_eq!(
        lookup.await.unwrap(),
        Ok(vec![not_seen, IdStatus::Pending, build_final(Some(POSTED))])
    );
    assert!(start.elapsed() >= Duration::from_millis(500));
}

#[tokio::test]
async fn a_reader_selects_its_state_machine_before_its_first_request() {
    let cluster = MockCluster::new(0);
    let mut selected_name = String::new();
    let _replica = cluster.start_node(Role::Replica, 0, move |_, request| match request {
        Request::SelectStateMachine { name } => {
            selected_name = name;
            Vec::new()
        }
        _ => {
            vec![Response::Query { position: Position(0), response: selected_name.clone().into() }]
        }
    });
    let options = ClientOptions { state_machine: Some("key-value".into()), ..Default::default() };
    let mut reader =
        Reader::new(cluster.config.clone(), &load_operator(&cluster), options).unwrap();
    assert_eq!(reader.query(Position(0), b"").await.unwrap().response, b"key-value");
}

#[tokio::test]
async fn a_dropped_submission_never_gives_its_outcome_to_another() {
    let cluster = MockCluster::new(0);
    let _gateway = cluster.start_node(Role::Gateway, 0, order_transactions);
    let (config, options) = (cluster.config.clone(), ClientOptions::default());
    let client = Client::connect(config, &load_operator(&cluster), options).await.unwrap();
    for position in 0..20u64 {
        drop(client.submit(&(1000 + position).to_le_bytes(), b"").await.unwrap());
        let submission = client.submit(&position.to_le_bytes(), b"").await.unwrap();
        let status = SubmitStatus::Ordered(Position(position));
        assert_eq!(submission.wait_for_outcome().await, Outcome { status, result: Some(POSTED) });
    }
}

#[tokio::test]
async fn a_call_is_not_sent_after_its_wait_was_cancelled() {
    let cluster = MockCluster::new(0);
    let gateway = cluster.start_node(Role::Gateway, 0, order_transactions);
    let (config, options) = (cluster.config.clone(), ClientOptions::default());
    let client = Client::connect(config, &load_operator(&cluster), options).await.unwrap();
    drop(gateway);
    let cancelled = client.submit(&1u64.to_le_bytes(), b"").await.unwrap().wait_for_outcome();
    drop(client.submit(&2u64.to_le_bytes(), b"").await.unwrap());
    tokio::time::timeout(Duration::from_millis(100), cancelled).await.unwrap_err();

    let (id_sender, ids) = std::sync::mpsc::channel();
    let _gateway = cluster.start_node(Role::Gateway, 0, move |client_id, request| {
        if let Request::Submit { batch, .. } = &request {
            batch.iter().for_each(|transaction| id_sender.send(transaction.id[0]).unwrap());
        }
        order_transactions(client_id, request)
    });
    client.submit(&3u64.to_le_bytes(), b"").await.unwrap().wait_for_outcome().await;
    assert_eq!(ids.try_iter().collect::<Vec<_>>(), [2, 3]);
}
