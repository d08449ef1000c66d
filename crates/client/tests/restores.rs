//! Calls that span a restore of the cluster.

mod mock_cluster;

use std::time::Duration;

use lanecast_client::*;
use lanecast_protocol::*;
use lanecast_transport::ClientCredentials;
use mock_cluster::{MockCluster, MockNode};

const DISCARDED: SubmitStatus = SubmitStatus::Ordered(Position(12));
const REORDERED: SubmitStatus = SubmitStatus::Ordered(Position(2));
const POSTED: Option<ResultCode> = Some(ResultCode::SUCCESS);

fn load_operator(cluster: &MockCluster) -> ClientCredentials {
    ClientCredentials::load(cluster.directory.get_client_path("operator")).unwrap()
}

/// Starts a gateway that answers every call with `status` and `result`.
fn start_gateway(
    cluster: &MockCluster,
    status: SubmitStatus,
    result: Option<ResultCode>,
) -> MockNode {
    cluster.start_node(Role::Gateway, 0, move |_, request| {
        let Request::Submit { tags, .. } = request else {
            return vec![Response::Status(RoleStatus::Gateway(GatewayStatus::default()))];
        };
        let statuses = tags.iter().map(|&tag| (tag, status)).collect();
        let results = tags.iter().filter_map(|&tag| Some((tag, result?))).collect();
        vec![Response::Answers { statuses, results }]
    })
}

#[tokio::test]
async fn outcome_has_the_position_of_the_order_that_gave_its_result() {
    let duplicate = SubmitStatus::Duplicate(Position(12));
    for (is_restored, status, expected) in
        [(true, REORDERED, REORDERED), (false, duplicate, DISCARDED)]
    {
        let mut cluster = MockCluster::new(0);
        let gateway = start_gateway(&cluster, DISCARDED, None);
        let (credentials, options) = (load_operator(&cluster), ClientOptions::default());
        let client = Client::connect(cluster.config.clone(), &credentials, options).await.unwrap();
        let mut submission = client.submit(b"id", b"payload").await.unwrap();
        assert_eq!(submission.wait_for_status().await, DISCARDED);
        drop(gateway);
        if is_restored {
            cluster.add_restore();
        }
        let _gateway = start_gateway(&cluster, status, POSTED);
        assert_eq!(
            submission.wait_for_outcome().await,
            Outcome { status: expected, result: POSTED }
        );
    }
}

#[tokio::test]
async fn pipeline_gives_a_discarded_position_no_result_and_continues() {
    let mut cluster = MockCluster::new(0);
    let gateway = start_gateway(&cluster, DISCARDED, None);
    let (credentials, options) = (load_operator(&cluster), ClientOptions::default());
    let (submitter, mut receiver) =
        open_pipeline(cluster.config.clone(), &credentials, options).unwrap();
    let mut events = Vec::new();
    submitter.submit(0, b"first", b"payload").await.unwrap();
    receiver.receive(&mut events).await.unwrap();
    drop(gateway);
    cluster.add_restore();
    let _gateway = start_gateway(&cluster, REORDERED, POSTED);
    submitter.submit(1, b"second", b"payload").await.unwrap();
    drop(submitter);
    while receiver.receive(&mut events).await.unwrap() > 0 {}
    let expected = [
        Event::Status { tag: 0, status: DISCARDED },
        Event::Result { tag: 0, result: None },
        Event::Status { tag: 1, status: REORDERED },
        Event::Result { tag: 1, result: POSTED },
    ];
    assert_eq!(events, expected);
}

#[tokio::test]
async fn lookup_keeps_no_position_of_an_id_that_is_no_longer_seen() {
    let cluster = MockCluster::new(0);
    let not_seen = IdStatus::NotSeen { as_of: Position(2) };
    let mut status = IdStatus::Final { position: Position(12), result: None, time: None };
    let _gateway = cluster.start_node(Role::Gateway, 0, move |_, _| {
        vec![Response::LookUp(vec![std::mem::replace(&mut status, not_seen)])]
    });
    let (credentials, options) = (load_operator(&cluster), ClientOptions::default());
    let mut reader = Reader::new(cluster.config.clone(), &credentials, options).unwrap();
    assert_eq!(reader.look_up_ids(None, &[b"id"]).await.unwrap(), [not_seen]);
}

#[tokio::test]
async fn only_outcomes_from_before_a_recovery_become_unknown() {
    let mut cluster = MockCluster::new(0);
    let gateway = start_gateway(&cluster, DISCARDED, POSTED);
    let (credentials, options) = (load_operator(&cluster), ClientOptions::default());
    let client = Client::connect(cluster.config.clone(), &credentials, options).await.unwrap();
    let first = client.submit(b"first", b"").await.unwrap().wait_for_versioned_outcome().await;
    assert_eq!(client.revalidate_outcome(first), Outcome { status: DISCARDED, result: POSTED });
    drop(gateway);
    cluster.add_recovery();
    let _gateway = start_gateway(&cluster, REORDERED, POSTED);
    let second = client.submit(b"second", b"").await.unwrap().wait_for_versioned_outcome().await;
    let unknown = Outcome { status: SubmitStatus::Unknown, result: None };
    assert_eq!(client.revalidate_outcome(first), unknown);
    assert_eq!(client.revalidate_outcome(second), Outcome { status: REORDERED, result: POSTED });
}

#[tokio::test]
async fn recovery_stops_only_a_pipeline_that_has_a_position() {
    for has_position in [false, true] {
        let mut cluster = MockCluster::new(0);
        let status = if has_position { DISCARDED } else { SubmitStatus::Refused(Refusal::TooOld) };
        let gateway = start_gateway(&cluster, status, POSTED.filter(|_| has_position));
        let (credentials, options) = (load_operator(&cluster), ClientOptions::default());
        let (submitter, mut receiver) =
            open_pipeline(cluster.config.clone(), &credentials, options).unwrap();
        submitter.stop_at_restore(ClientError::Unreachable("restored".to_owned()));
        submitter.submit(0, b"first", b"payload").await.unwrap();
        let mut events = Vec::new();
        receiver.receive(&mut events).await.unwrap();
        drop(gateway);
        cluster.add_recovery();
        let _gateway = start_gateway(&cluster, REORDERED, POSTED);
        submitter.submit(1, b"second", b"payload").await.unwrap();
        drop(submitter);
        while let Ok(1..) = receiver.receive(&mut events).await {}
        assert_eq!(events.contains(&Event::Status { tag: 1, status: REORDERED }), !has_position);
    }
}

const DISCARDED_STATUS: IdStatus =
    IdStatus::Final { position: Position(12), result: POSTED, time: None };
const NOT_SEEN: IdStatus = IdStatus::NotSeen { as_of: Position(2) };

/// Starts a gateway that answers every ID with `status`, or not at all.
fn start_lookup_gateway(cluster: &MockCluster, rank: usize, status: Option<IdStatus>) -> MockNode {
    cluster.start_node(Role::Gateway, rank, move |_, request| {
        let Request::LookUp { batch } = request else { return Vec::new() };
        Vec::from_iter(
            status.map(|status| Response::LookUp(batch.iter().map(|_| status).collect())),
        )
    })
}

/// Looks up `id_count` IDs. Before `end_epoch`, only the first request is answered, and its last ID is
/// inconclusive. Afterwards the gateway answers with `later_status`.
async fn look_up_across_epochs(
    end_epoch: fn(&mut MockCluster),
    id_count: usize,
    later_status: Option<IdStatus>,
) -> Vec<IdStatus> {
    let mut cluster = MockCluster::new(0);
    let (retry_sender, mut retries) = tokio::sync::mpsc::channel(1);
    let mut first_statuses = vec![DISCARDED_STATUS; id_count.min(LOOKUP_ID_COUNT_MAX) - 1];
    first_statuses.push(IdStatus::Unavailable);
    let mut first_response = Some(Response::LookUp(first_statuses));
    let gateway = cluster.start_node(Role::Gateway, 0, move |_, _| {
        if first_response.is_none() {
            retry_sender.try_send(()).ok();
        }
        Vec::from_iter(first_response.take())
    });
    let credentials = load_operator(&cluster);
    let mut options = ClientOptions::default();
    if later_status.is_none() {
        options.deadline = Duration::from_secs(5);
    }
    let mut reader = Reader::new(cluster.config.clone(), &credentials, options).unwrap();
    let restore = async {
        retries.recv().await;
        drop(gateway);
        end_epoch(&mut cluster);
        start_lookup_gateway(&cluster, 0, later_status)
    };
    let ids = Vec::from_iter((0..id_count).map(|index| index.to_string()));
    let (statuses, _gateway) = tokio::join!(reader.look_up_ids(None, &ids), restore);
    statuses.unwrap()
}

#[tokio::test]
async fn lookup_keeps_no_conclusive_status_from_before_a_restore() {
    for end_epoch in [MockCluster::add_restore, MockCluster::add_recovery] {
        for id_count in [2, LOOKUP_ID_COUNT_MAX + 1] {
            let statuses = look_up_across_epochs(end_epoch, id_count, Some(NOT_SEEN));
            assert!(statuses.await == vec![NOT_SEEN; id_count], "id_count={id_count}");
        }
    }
}

#[tokio::test]
async fn lookup_keeps_no_status_if_the_next_epoch_does_not_answer() {
    let statuses = look_up_across_epochs(MockCluster::add_recovery, 2, None).await;
    assert_eq!(statuses, [IdStatus::Unavailable; 2]);
}

#[tokio::test]
async fn lookup_asks_no_gateway_of_an_earlier_epoch() {
    let mut cluster = MockCluster::new(0);
    let earlier_config = cluster.config.clone();
    cluster.add_recovery();
    let gateway = start_lookup_gateway(&cluster, 0, Some(NOT_SEEN));
    let (credentials, options) = (load_operator(&cluster), ClientOptions::default());
    let mut reader = Reader::new(cluster.config.clone(), &credentials, options).unwrap();
    assert_eq!(reader.look_up_ids(None, &[b"a"]).await.unwrap(), [NOT_SEEN]);
    drop(gateway);
    let _current_gateway = start_lookup_gateway(&cluster, 2, Some(NOT_SEEN));
    cluster.config = earlier_config;
    let _outdated_gateways =
        [0, 1].map(|rank| start_lookup_gateway(&cluster, rank, Some(DISCARDED_STATUS)));
    assert_eq!(reader.look_up_ids(None, &[b"a"]).await.unwrap(), [NOT_SEEN]);
}

#[tokio::test]
async fn reader_with_an_old_file_leaves_an_earlier_replica_once_a_restored_gateway_has_answered() {
    let mut cluster = MockCluster::new(0);
    let (credentials, options) = (load_operator(&cluster), ClientOptions::default());
    let mut reader = Reader::new(cluster.config.clone(), &credentials, options).unwrap();
    let start_replica = |cluster: &MockCluster, rank, response: &'static [u8]| {
        cluster.start_node(Role::Replica, rank, move |_, request| match request {
            Request::EpochQuery { .. } => {
                vec![Response::Query { position: Position(12), response: response.to_vec() }]
            }
            _ => Vec::new(),
        })
    };
    let _earlier_replica = start_replica(&cluster, 0, b"discarded");
    assert_eq!(reader.query(Position(0), b"").await.unwrap().response, b"discarded");
    cluster.add_restore();
    let _replica = start_replica(&cluster, 1, b"restored");
    let _gateway = cluster.start_node(Role::Gateway, 0, |_, _| vec![Response::Head(Position(2))]);
    let head = reader.fetch_head_position().await.unwrap();
    assert_eq!(reader.query(head, b"").await.unwrap().response, b"restored");
}
