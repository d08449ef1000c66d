//! A `Reader` among replicas that lack history, are paused, are slow or do not match the cluster file.

mod mock_cluster;

use std::time::Duration;

use lanecast_client::*;
use lanecast_ledger::{AccountId, Change, StatementEntry, StatementPage, StatementQuery};
use lanecast_protocol::*;
use lanecast_transport::ClientCredentials;
use mock_cluster::{MockCluster, MockNode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

const POLL_DURATION: Duration = Duration::from_millis(100);

/// Returns a cluster, and a copy of its configuration for a client to modify.
fn create_cluster() -> (MockCluster, ClusterConfig) {
    let cluster = MockCluster::new(0);
    let config = (*cluster.config).clone();
    (cluster, config)
}

fn load_operator(cluster: &MockCluster) -> ClientCredentials {
    ClientCredentials::load(cluster.directory.get_client_path("operator")).unwrap()
}

fn open_reader(cluster: &MockCluster, config: ClusterConfig, deadline_s: u64) -> Reader {
    let options = ClientOptions { deadline: Duration::from_secs(deadline_s), ..Default::default() };
    Reader::new(config.into(), &load_operator(cluster), options).unwrap()
}

fn open_statement_reader(cluster: &MockCluster, deadline_s: u64) -> Reader {
    let mut config = (*cluster.config).clone();
    config.nodes.iter_mut().for_each(|node| node.statements = true);
    open_reader(cluster, config, deadline_s)
}

fn find_node_mut(config: &mut ClusterConfig, role: Role, rank: usize) -> &mut NodeConfig {
    let id = config.rank_endpoints(role, "east", 0)[rank].node;
    config.nodes.iter_mut().find(|node| node.id == id).unwrap()
}

fn start_replica_with_history(cluster: &MockCluster, rank: usize, start: u64) -> MockNode {
    cluster.start_node(Role::Replica, rank, move |_, request| {
        let (start, end) = (Position(start), Position(100));
        vec![match request {
            _ if start > Position(0) => Response::Error {
                kind: ErrorKind::HistoryUnavailable { earliest_position: start },
                message: "discarded".into(),
            },
            Request::Tail { .. } => {
                let (outcomes, times, batch) = Default::default();
                Response::Transactions { outcomes, times, end, batch }
            }
            _ => {
                let (statement_end, entries) = (end, Vec::new());
                let page = StatementPage {
                    start,
                    end,
                    statement_end,
                    opening_balance: 0,
                    entries,
                    epoch: Epoch(0),
                    is_interim: false,
                };
                Response::Query { position: end, response: page.encode() }
            }
        }]
    })
}

/// Reads a tail and a statement from position 0.
async fn read_history(mut reader: Reader) -> [Result<(), ClientError>; 2] {
    let (mut tail, query) = (reader.tail(Position(0)), StatementQuery::new(AccountId(1)));
    let (batch, page) =
        tokio::join!(tail.receive(), reader.fetch_statement_page(Position(0), &query));
    [batch.map(drop), page.map(drop)]
}

#[tokio::test]
async fn history_is_unavailable_only_once_every_replica_has_said_so() {
    let cluster = MockCluster::new(0);
    let _incomplete = start_replica_with_history(&cluster, 0, 50);
    for result in read_history(open_statement_reader(&cluster, 1)).await {
        assert!(matches!(result, Err(ClientError::DeadlineExceeded { .. })), "{result:?}");
    }

    let reads = tokio::spawn(read_history(open_statement_reader(&cluster, 30)));
    sleep(Duration::from_millis(300)).await;
    let complete = start_replica_with_history(&cluster, 1, 0);
    assert_eq!(reads.await.unwrap(), [Ok(()), Ok(())]);

    drop(complete);
    let _incomplete = start_replica_with_history(&cluster, 1, 40);
    let (position, earliest_position, cause) = (Position(0), Position(40), "discarded".into());
    let expected = Err(ClientError::HistoryUnavailable { position, earliest_position, cause });
    assert_eq!(
        read_history(open_statement_reader(&cluster, 30)).await,
        [expected.clone(), expected]
    );
}

#[tokio::test]
async fn a_tail_with_short_waits_leaves_a_silent_replica_and_keeps_its_deadline() {
    let cluster = MockCluster::new(0);
    let _silent = cluster.start_node(Role::Replica, 0, |_, _| Vec::new());
    let poll_tail = async |deadline_s| {
        let mut tail =
            open_reader(&cluster, (*cluster.config).clone(), deadline_s).tail(Position(0));
        for _ in 0..100 {
            if let Ok(result) = timeout(POLL_DURATION, tail.receive()).await {
                return result;
            }
        }
        panic!("the tail gave neither a batch nor an error");
    };
    assert!(matches!(poll_tail(1).await, Err(ClientError::DeadlineExceeded { .. })));
    let _replica = start_replica_with_history(&cluster, 1, 0);
    poll_tail(30).await.unwrap();
}

#[tokio::test]
async fn queries_with_short_waits_leave_a_paused_replica() {
    let (cluster, mut config) = create_cluster();
    let _paused =
        TcpListener::bind(&find_node_mut(&mut config, Role::Replica, 0).address).await.unwrap();
    let _replica = start_replica_with_history(&cluster, 1, 0);
    let mut reader = open_reader(&cluster, config, 30);
    for _ in 0..100 {
        if let Ok(answer) = timeout(POLL_DURATION, reader.query(Position(0), b"")).await {
            return assert_eq!(answer.unwrap().position, Position(100));
        }
    }
    panic!("no query was answered");
}

#[tokio::test]
async fn a_query_with_a_short_deadline_leaves_a_replica_that_holds_it() {
    let (cluster, config) = create_cluster();
    let _lagging = cluster.start_node(Role::Replica, 0, |_, _| Vec::new());
    let _replica = start_replica_with_history(&cluster, 1, 0);
    let answer = open_reader(&cluster, config, 2).query(Position(100), b"").await;
    assert_eq!(answer.unwrap().position, Position(100));
}

#[tokio::test]
async fn a_query_leaves_a_replica_that_has_fallen_silent_within_2_s() {
    let (cluster, config) = create_cluster();
    let _silent = cluster.start_node(Role::Replica, 0, |_, _| Vec::new());
    let _replica = start_replica_with_history(&cluster, 1, 0);
    let mut reader = open_reader(&cluster, config, 30);
    let query = async { reader.query(Position(0), b"").await.unwrap() };
    let duration = measure_running_time(Box::pin(query)).await;
    assert!(duration < Duration::from_secs(2), "duration={duration:?}");
}

/// Returns the duration of `future`, rounded up, without the time for which this thread was stalled.
async fn measure_running_time(mut future: impl Future + Unpin) -> Duration {
    let (mut ticks, mut duration) = (interval(Duration::from_millis(20)), Duration::ZERO);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        tokio::select! {
            _ = &mut future => return duration,
            _ = ticks.tick() => duration += ticks.period(),
        }
    }
}

/// Starts a replica with a large answer, behind a proxy that forwards `forwarded_bytes_max` toward the client.
/// The task returns the time from the last of those until the client closes the connection.
async fn start_slow_replica(
    cluster: &MockCluster,
    config: &mut ClusterConfig,
    forwarded_bytes_max: u64,
) -> (MockNode, tokio::task::JoinHandle<std::io::Result<Duration>>) {
    let replica = cluster.start_node(Role::Replica, 0, |_, request| match request {
        Request::Tail { .. } => {
            let transaction =
                Transaction { client_id: ClientId(1), id: b"a", payload: &[7; 30_000] };
            let outcomes = (0..5).map(|index| (Position(index), ResultCode::SUCCESS)).collect();
            let (times, batch) = (Vec::new(), Batch::from_iter([transaction; 5]));
            vec![Response::Transactions { outcomes, times, end: Position(5), batch }]
        }
        Request::EpochQuery { request, .. } if !request.is_empty() => {
            let (start, end, epoch) = (Position(0), Position(1), Epoch(0));
            let entry = StatementEntry {
                position: start,
                time: None,
                client_id: ClientId(1),
                transaction_id: vec![7; 54],
                change: Change::Closed,
                balance: 0,
            };
            let page = StatementPage {
                start,
                end,
                statement_end: end,
                opening_balance: 0,
                entries: vec![entry; 2500],
                is_interim: false,
                epoch,
            };
            vec![Response::Query { position: end, response: page.encode() }]
        }
        _ => vec![Response::Query { position: Position(0), response: vec![7; 150_000] }],
    });
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node = find_node_mut(config, Role::Replica, 0);
    let address = std::mem::replace(&mut node.address, proxy.local_addr().unwrap().to_string());
    // It forwards one connection, at 50 kB/s or less toward the client.
    let task = tokio::spawn(async move {
        let (mut client_input, mut client_output) = proxy.accept().await?.0.into_split();
        let (node_input, mut node_output) = TcpStream::connect(address).await?.into_split();
        let mut node_input = node_input.take(forwarded_bytes_max);
        let upload =
            tokio::spawn(async move { tokio::io::copy(&mut client_input, &mut node_output).await });
        let mut buffer = [0; 1000];
        while let length @ 1.. = node_input.read(&mut buffer).await? {
            client_output.write_all(&buffer[..length]).await?;
            sleep(Duration::from_millis(20)).await;
        }
        Ok(measure_running_time(upload).await)
    });
    (replica, task)
}

#[tokio::test]
async fn silence_within_a_frame_is_measured_from_its_last_byte() {
    let (cluster, mut config) = create_cluster();
    let (_replica, proxy) = start_slow_replica(&cluster, &mut config, 5000).await;
    let mut reader = open_reader(&cluster, config, 15);
    tokio::spawn(async move { reader.query(Position(0), b"").await });
    // The timeout is 2.5 s, and the first check of the connection follows the request by 1.25 s.
    let silence = proxy.await.unwrap().unwrap();
    assert!(silence < Duration::from_millis(3300), "silence={silence:?}");
}

#[tokio::test]
async fn a_tail_frame_that_takes_longer_than_the_deadline_arrives_unless_it_stops() {
    let count_transactions = async |(cluster, mut config), forwarded_bytes_max| {
        let _replica = start_slow_replica(&cluster, &mut config, forwarded_bytes_max).await;
        let batch = open_reader(&cluster, config, 2).tail(Position(0)).receive().await;
        batch.map(|batch| batch.iter().count())
    };
    // `create_cluster` blocks the thread, so it must not run within the other tail's deadline.
    let (complete, truncated) = tokio::join!(
        count_transactions(create_cluster(), u64::MAX),
        count_transactions(create_cluster(), 110_000)
    );
    assert_eq!(complete, Ok(5));
    assert!(matches!(truncated, Err(ClientError::DeadlineExceeded { .. })), "{truncated:?}");
    assert!(format!("{truncated:?}").contains("silent within a frame"), "{truncated:?}");
}

#[tokio::test]
async fn a_statement_page_that_takes_longer_than_the_deadline_arrives() {
    let (cluster, mut config) = create_cluster();
    find_node_mut(&mut config, Role::Replica, 0).statements = true;
    let _replica = start_slow_replica(&cluster, &mut config, u64::MAX).await;
    let (mut reader, query) = (open_reader(&cluster, config, 2), StatementQuery::new(AccountId(1)));
    assert_eq!(reader.fetch_statement_page(Position(0), &query).await.unwrap().entries.len(), 2500);
}

#[tokio::test]
async fn a_frame_that_takes_longer_than_the_silence_timeout_arrives() {
    let (cluster, mut config) = create_cluster();
    let _replica = start_slow_replica(&cluster, &mut config, u64::MAX).await;
    let answer = open_reader(&cluster, config, 15).query(Position(0), b"").await.unwrap();
    assert_eq!(answer.response.len(), 150_000);
}

#[tokio::test]
async fn one_reused_address_beside_stopped_nodes_is_not_a_rejection() {
    let (cluster, mut config) = create_cluster();
    let (other_cluster, mut other_config) = create_cluster();
    let _foreign_nodes = [Role::Gateway, Role::Replica].map(|role| {
        let address = &find_node_mut(&mut other_config, role, 0).address;
        find_node_mut(&mut config, role, 0).address.clone_from(address);
        other_cluster.start_node(role, 0, |_, _| Vec::new())
    });
    let result = open_reader(&cluster, config.clone(), 1).query(Position(0), b"").await;
    assert!(matches!(result, Err(ClientError::DeadlineExceeded { .. })), "{result:?}");

    let options = ClientOptions { deadline: Duration::from_secs(1), ..Default::default() };
    let (submitter, mut receiver) =
        open_pipeline(config.into(), &load_operator(&cluster), options).unwrap();
    submitter.try_submit(1, b"id", b"").unwrap();
    let mut events = Vec::new();
    receiver.receive(&mut events).await.unwrap();
    assert_eq!(
        events,
        [Event::Status { tag: 1, status: SubmitStatus::Refused(Refusal::Unavailable) }]
    );
}

#[tokio::test]
async fn history_is_not_reported_as_gone_while_an_unlisted_replica_may_have_it() {
    let (mut cluster, mut config) = create_cluster();
    let reader = open_statement_reader(&cluster, 1);
    find_node_mut(&mut config, Role::Replica, 1).id = NodeId(99);
    config.revision += 1;
    cluster.config = config.into();
    let _replica = start_replica_with_history(&cluster, 0, 50);
    for result in read_history(reader).await {
        let message = result.unwrap_err().to_string();
        assert!(message.contains("a replica that this cluster file does not list"), "{message}");
    }
}

#[tokio::test]
async fn history_is_unavailable_for_a_client_whose_file_lists_a_removed_replica() {
    let (mut cluster, mut config) = create_cluster();
    let reader = open_statement_reader(&cluster, 2);
    let removed_node = find_node_mut(&mut config, Role::Replica, 1).id;
    config.nodes.retain(|node| node.id != removed_node);
    config.revision += 1;
    cluster.config = config.into();
    let _replica = start_replica_with_history(&cluster, 0, 50);
    for result in read_history(reader).await {
        assert!(matches!(result, Err(ClientError::HistoryUnavailable { .. })), "{result:?}");
    }
}

#[tokio::test]
async fn statement_is_read_from_a_replica_that_keeps_statements_only_in_the_newer_cluster_file() {
    let (mut cluster, mut config) = create_cluster();
    for (rank, has_statements) in [(0, true), (1, false)] {
        find_node_mut(&mut config, Role::Replica, rank).statements = has_statements;
    }
    let reader = open_reader(&cluster, config.clone(), 10);
    config.revision += 1;
    cluster.config = config.into();
    let _replicas =
        [(0, 50), (1, 0)].map(|(rank, start)| start_replica_with_history(&cluster, rank, start));
    for result in read_history(reader).await {
        result.unwrap();
    }
}

#[tokio::test]
async fn statement_is_read_when_no_statement_replica_of_the_older_cluster_file_remains() {
    for (had_statements, is_running) in [(true, true), (true, false), (false, false)] {
        let (mut cluster, mut config) = create_cluster();
        for (rank, has_statements) in [(0, had_statements), (1, false)] {
            find_node_mut(&mut config, Role::Replica, rank).statements = has_statements;
        }
        let mut reader = open_reader(&cluster, config.clone(), 10);
        config.revision += 1;
        cluster.config = config.into();
        let _former = is_running.then(|| {
            cluster.start_node(Role::Replica, 0, |_, _| {
                vec![Response::Error { kind: ErrorKind::Unavailable, message: "disabled".into() }]
            })
        });
        let _current = start_replica_with_history(&cluster, 1, 0);
        let query = StatementQuery::new(AccountId(1));
        let page = reader.fetch_statement_page(Position(0), &query).await;
        assert_eq!(page.map(|page| page.end), Ok(Position(100)));
    }
}

#[tokio::test]
async fn moved_statements_are_found_after_their_replica_was_down() {
    let (mut cluster, mut config) = create_cluster();
    for (rank, has_statements) in [(0, true), (1, false)] {
        find_node_mut(&mut config, Role::Replica, rank).statements = has_statements;
    }
    let mut reader = open_reader(&cluster, config.clone(), 10);
    config.revision += 1;
    cluster.config = config.into();
    let read = tokio::spawn(async move {
        reader.fetch_statement_page(Position(0), &StatementQuery::new(AccountId(1))).await
    });
    sleep(Duration::from_secs(1)).await;
    let _current = start_replica_with_history(&cluster, 1, 0);
    assert_eq!(read.await.unwrap().map(|page| page.end), Ok(Position(100)));
}

#[tokio::test]
async fn statement_is_not_reported_as_gone_by_a_replica_with_the_older_cluster_file() {
    let (mut cluster, mut config) = create_cluster();
    for (rank, has_statements) in [(0, true), (1, false)] {
        find_node_mut(&mut config, Role::Replica, rank).statements = has_statements;
    }
    let reader = open_reader(&cluster, config.clone(), 10);
    let _outdated = start_replica_with_history(&cluster, 0, 50);
    config.revision += 1;
    cluster.config = config.into();
    let _current = start_replica_with_history(&cluster, 1, 0);
    assert_eq!(read_history(reader).await, [Ok(()), Ok(())]);
}

#[tokio::test]
async fn history_is_not_reported_as_gone_after_the_cluster_has_added_a_replica() {
    let (mut cluster, mut config) = create_cluster();
    let mut older_config = config.clone();
    let added_node = find_node_mut(&mut config, Role::Replica, 1).id;
    older_config.nodes.retain(|node| node.id != added_node);
    older_config.nodes.iter_mut().for_each(|node| node.statements = true);
    let reader = open_reader(&cluster, older_config, 1);
    config.revision += 1;
    cluster.config = config.into();
    let _replica = start_replica_with_history(&cluster, 0, 50);
    for result in read_history(reader).await {
        assert!(matches!(result, Err(ClientError::DeadlineExceeded { .. })), "{result:?}");
    }
}

/// Starts a replica that refuses its first `refusal_count` tails, and advances any other by `step` per pong.
fn start_shard_replica(
    cluster: &MockCluster,
    rank: usize,
    mut refusal_count: u32,
    step: u64,
) -> MockNode {
    let mut end = Position(0);
    cluster.start_node(Role::Replica, rank, move |_, request| {
        match request {
            Request::ShardTail { .. } if refusal_count > 0 => {
                refusal_count -= 1;
                return vec![Response::Error {
                    kind: ErrorKind::Unavailable,
                    message: "lag".into(),
                }];
            }
            Request::ShardTail { from, .. } => end = from,
            Request::TailPong => {}
            _ => return Vec::new(),
        }
        end.0 += step;
        let (outcomes, times, batch) = Default::default();
        vec![Response::Transactions { outcomes, times, end, batch }, Response::TailPing]
    })
}

#[tokio::test]
#[ignore = "slow"]
async fn a_tail_returns_from_a_distant_replica_of_its_shard() {
    const NEAR_STEP: u64 = 1_000_000;
    let (cluster, mut config) = create_cluster();
    for rank in [0, 1] {
        let node = find_node_mut(&mut config, Role::Replica, rank);
        (node.apply_only, node.tail_shard) = (true, "1/1".parse().ok());
    }
    find_node_mut(&mut config, Role::Replica, 1).region = "west".to_owned();
    config.regions.push("west".to_owned());
    // As in every cluster with shards, some replica does not serve this one.
    let other = find_node_mut(&mut config, Role::Replica, 0).clone();
    config.nodes.push(NodeConfig { id: NodeId(99), tail_shard: None, ..other });
    let _near = start_shard_replica(&cluster, 0, 1, NEAR_STEP);
    let _distant = start_shard_replica(&cluster, 1, 0, 1);
    let mut tail = open_reader(&cluster, config, 30).tail(Position(0));
    tail.receive().await.unwrap();
    assert_eq!(tail.get_next_position(), Position(1));
    while tail.get_next_position().0 < NEAR_STEP {
        assert!(tail.get_next_position().0 < 200, "the tail stays on the distant replica");
        sleep(POLL_DURATION).await;
        tail.receive().await.unwrap();
    }
}
