//! Which replicas a tail asks if the cluster file is wrong about their kinds, or if they stall.

mod mock_cluster;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use lanecast_client::*;
use lanecast_protocol::*;
use lanecast_transport::ClientCredentials;
use mock_cluster::{MockCluster, MockNode};
use tokio::net::{TcpListener, TcpStream};

const SHARD: TailShard = TailShard { index: 0, count: 2 };
const END: Position = Position(100);

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Full,
    ApplyOnly,
    Shard,
    OtherShard,
}

fn set_kinds(config: &mut ClusterConfig, kinds: &[Kind]) {
    for (endpoint, &kind) in config.rank_endpoints(Role::Replica, "east", 0).iter().zip(kinds) {
        let node = config.nodes.iter_mut().find(|node| node.id == endpoint.node).unwrap();
        node.apply_only = kind != Kind::Full;
        node.tail_shard = match kind {
            Kind::Full | Kind::ApplyOnly => None,
            Kind::Shard => Some(SHARD),
            Kind::OtherShard => Some(TailShard { index: 1, ..SHARD }),
        };
    }
}

/// Returns a cluster with `running_kinds`, and a reader whose file has `listed_kinds` and is `revision_lag` behind.
fn create_cluster(
    running_kinds: &[Kind],
    listed_kinds: &[Kind],
    revision_lag: u64,
    deadline_s: u64,
) -> (MockCluster, Reader) {
    let mut cluster = MockCluster::with_node_counts(0, 3, running_kinds.len());
    let mut listed_config = (*cluster.config).clone();
    set_kinds(&mut listed_config, listed_kinds);
    let config = Arc::make_mut(&mut cluster.config);
    set_kinds(config, running_kinds);
    config.revision += revision_lag;
    let credentials =
        ClientCredentials::load(cluster.directory.get_client_path("operator")).unwrap();
    let options = ClientOptions { deadline: Duration::from_secs(deadline_s), ..Default::default() };
    let reader = Reader::new(listed_config.into(), &credentials, options).unwrap();
    (cluster, reader)
}

/// Starts a replica that answers each tail with `response`, if any.
fn start_replica(cluster: &MockCluster, rank: usize, response: Option<Response>) -> MockNode {
    cluster.start_node(Role::Replica, rank, move |_, request| {
        Vec::from_iter(request.get_tail_start().and(response.clone()))
    })
}

fn build_error(kind: ErrorKind) -> Option<Response> {
    Some(Response::Error { kind, message: "refused".into() })
}

/// Returns a frame whose only row has no commit time, unless it `is_empty`.
fn build_frame(is_empty: bool) -> Option<Response> {
    let transaction = Transaction { client_id: ClientId(1), id: b"a", payload: b"" };
    let row = (!is_empty).then_some(((Position(7), ResultCode::SUCCESS), transaction));
    let (outcomes, batch) =
        (Vec::from_iter(row.map(|row| row.0)), Batch::from_iter(row.map(|row| row.1)));
    Some(Response::Transactions { outcomes, times: Vec::new(), end: END, batch })
}

async fn assert_advances(mut tail: Tail) {
    tail.receive().await.unwrap();
    assert_eq!(tail.get_next_position(), END);
}

#[tokio::test]
async fn replica_that_is_full_until_its_restart_serves_the_tail() {
    let kinds = [Kind::Full, Kind::ApplyOnly];
    let (cluster, reader) = create_cluster(&kinds, &kinds, 0, 30);
    let _not_yet_full = start_replica(&cluster, 0, build_error(ErrorKind::TAIL_NOT_SERVED));
    let _still_full = start_replica(&cluster, 1, build_frame(true));
    assert_advances(reader.tail(Position(0))).await;
}

#[tokio::test]
async fn refusals_of_a_kind_do_not_report_the_history_as_gone() {
    let kinds = [Kind::Full, Kind::ApplyOnly];
    let (cluster, reader) = create_cluster(&kinds, &kinds, 0, 1);
    let _replicas =
        [0, 1].map(|rank| start_replica(&cluster, rank, build_error(ErrorKind::TAIL_NOT_SERVED)));
    let result = reader.tail(Position(0)).receive().await;
    assert!(matches!(result, Err(ClientError::DeadlineExceeded { .. })), "{result:?}");
}

#[tokio::test]
async fn replica_that_has_changed_its_kind_is_found_while_the_listed_ones_are_down() {
    for (kind, shard) in [(Kind::Full, None), (Kind::Shard, Some(SHARD))] {
        let (cluster, reader) =
            create_cluster(&[Kind::Full, kind], &[Kind::Full, Kind::ApplyOnly], 1, 30);
        let _replica = start_replica(&cluster, 1, build_frame(true));
        let mut tail = shard.map_or(reader.tail(Position(0)), |shard| {
            reader.tail_shard(shard, Position(0), Epoch(0))
        });
        // The search continues across short waits.
        while tail.get_next_position() < END {
            if let Ok(result) =
                tokio::time::timeout(Duration::from_millis(100), tail.receive()).await
            {
                result.unwrap();
            }
        }
    }
}

#[tokio::test]
async fn newer_list_of_full_replicas_excludes_no_replica_of_the_shard() {
    let discarded = ErrorKind::HistoryUnavailable { earliest_position: Position(50) };
    for refusal in [ErrorKind::TAIL_NOT_SERVED, discarded] {
        let kinds = [Kind::Shard, Kind::Shard, Kind::Full];
        let (cluster, reader) = create_cluster(&kinds, &kinds, 1, 30);
        let _first = start_replica(&cluster, 0, build_error(refusal));
        let _second = start_replica(&cluster, 1, build_frame(true));
        let _full = start_replica(&cluster, 2, build_error(discarded));
        assert_advances(reader.tail_shard(SHARD, Position(0), Epoch(0))).await;
    }
}

/// After a region's loss, the shards would otherwise fail over one after another.
#[tokio::test]
async fn shard_that_is_ahead_leaves_a_silent_replica_while_the_tail_waits_for_another_shard() {
    let kinds = [Kind::Shard, Kind::OtherShard, Kind::OtherShard, Kind::Full];
    let (cluster, reader) = create_cluster(&kinds, &kinds, 0, 30);
    let (sender, mut resumptions) = tokio::sync::mpsc::unbounded_channel();
    let build_progress = |end| {
        let (outcomes, times, batch) = Default::default();
        Response::Transactions { outcomes, times, end, batch }
    };
    let has_resumed = Arc::new(AtomicBool::new(false));
    let is_served = has_resumed.clone();
    let _late =
        cluster.start_node(Role::Replica, 0, move |_, request| match request.get_tail_start() {
            Some(_) if is_served.load(Ordering::Relaxed) => {
                vec![build_progress(Position(2 * END.0))]
            }
            Some(Position(0)) => vec![build_progress(Position(1))],
            _ => Vec::new(),
        });
    // Each sends one frame per connection, and then falls silent.
    let _others = [1, 2].map(|rank| {
        let sender = sender.clone();
        cluster.start_node(Role::Replica, rank, move |_, request| {
            let from = request.get_tail_start().filter(|from| from.0 < 2 * END.0);
            from.filter(|&from| from == END).into_iter().for_each(|from| _ = sender.send(from));
            Vec::from_iter(from.map(|from| build_progress(Position(from.0 + END.0))))
        })
    });
    let mut tail = reader.tail(Position(0));
    tail.receive().await.unwrap();
    assert_eq!(tail.get_next_position(), Position(1));
    tokio::select! {
        _ = resumptions.recv() => has_resumed.store(true, Ordering::Relaxed),
        result = tail.receive() => panic!("the other shard has not moved: {result:?}"),
    }
    for expected in [END, Position(2 * END.0)] {
        tail.receive().await.unwrap();
        assert_eq!(tail.get_next_position(), expected);
    }
}

/// The six silent replicas would take 12 s.
#[tokio::test]
async fn shard_reaches_a_full_replica_before_it_has_tried_all_stalled_ones() {
    let kinds = [[Kind::Shard; 6].as_slice(), &[Kind::ApplyOnly, Kind::Full]].concat();
    let (cluster, reader) = create_cluster(&kinds, &kinds, 0, 10);
    let _stalled = Vec::from_iter((0..6).map(|rank| start_replica(&cluster, rank, None)));
    let _full = start_replica(&cluster, 7, build_frame(true));
    assert_advances(reader.tail_shard(SHARD, Position(0), Epoch(0))).await;
}

#[tokio::test]
async fn single_shard_refuses_a_row_that_may_be_in_every_shard() {
    let kinds = [Kind::Full; 2];
    let (cluster, reader) = create_cluster(&kinds, &kinds, 0, 30);
    let _replica = start_replica(&cluster, 0, build_frame(false));
    let mut tail = reader.tail_shard(SHARD, Position(0), Epoch(0));
    for _ in 0..2 {
        let error = tail.receive().await.unwrap_err();
        assert!(error.to_string().contains("cannot be read at position=7"), "{error}");
    }
    assert_advances(reader.tail_shard(TailShard { index: 0, count: 1 }, Position(0), Epoch(0)))
        .await;
}

#[tokio::test]
async fn idle_shard_is_not_stalled() {
    let kinds = [Kind::Full];
    let (cluster, reader) = create_cluster(&kinds, &kinds, 0, 30);
    let _replica = start_replica(&cluster, 0, build_frame(true));
    let mut tail = reader.tail_shard(SHARD, END, Epoch(0));
    tail.receive().await.unwrap();
    assert!(!tail.is_stalled());
}

/// Forwards each connection to `address` after 1 s, which is longer than a dial's stagger. Returns its own address.
async fn start_slow_proxy(address: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        loop {
            let (mut incoming, _) = listener.accept().await.unwrap();
            let address = address.clone();
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_secs(1)).await;
                let mut outgoing = TcpStream::connect(address).await?;
                tokio::io::copy_bidirectional(&mut incoming, &mut outgoing).await
            });
        }
    });
    proxy_address
}

#[tokio::test]
async fn tail_leaves_a_lagging_replica_for_one_behind_a_slow_link() {
    let cluster = MockCluster::new(0);
    let _lagging = cluster.start_node(Role::Replica, 0, |_, request| {
        let Request::Tail { from, .. } = request else { return Vec::new() };
        let (outcomes, times, batch) = Default::default();
        let frame = Response::Transactions { outcomes, times, end: Position(from.0 + 1), batch };
        vec![frame, build_error(ErrorKind::Unavailable).unwrap()]
    });
    let _current = start_replica(&cluster, 1, build_frame(true));
    let mut config = (*cluster.config).clone();
    let id = config.rank_endpoints(Role::Replica, "east", 0)[1].node;
    let node = config.nodes.iter_mut().find(|node| node.id == id).unwrap();
    node.address = start_slow_proxy(node.address.clone()).await;
    let credentials = ClientCredentials::load(cluster.directory.get_client_path("operator"));
    let reader = Reader::new(config.into(), &credentials.unwrap(), ClientOptions::default());
    let mut tail = reader.unwrap().tail(Position(0));
    for _ in 0..20 {
        tail.receive().await.unwrap();
        if tail.get_next_position() == END {
            return;
        }
    }
    panic!("the tail is at position={}", tail.get_next_position());
}
