//! Calls that span a restore of the cluster.

mod mock_cluster;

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

#[tokio::test]
#[should_panic(expected = "the lookup kept a discarded position")]
async fn lookup_keeps_no_conclusive_status_from_before_a_restore() {
    let mut cluster = MockCluster::new(0);
    let discarded = IdStatus::Final { position: Position(12), result: POSTED, time: None };
    let (retry_sender, mut retries) = tokio::sync::mpsc::channel(1);
    let mut first_statuses = Some(vec![discarded, IdStatus::Unavailable]);
    let gateway = cluster.start_node(Role::Gateway, 0, move |_, _| {
        vec![Response::LookUp(first_statuses.take().unwrap_or_else(|| {
            retry_sender.try_send(()).ok();
            vec![IdStatus::Unavailable]
        }))]
    });
    let (credentials, options) = (load_operator(&cluster), ClientOptions::default());
    let mut reader = Reader::new(cluster.config.clone(), &credentials, options).unwrap();
    let restore = async {
        retries.recv().await;
        drop(gateway);
        cluster.add_restore();
        cluster.start_node(Role::Gateway, 0, |_, request| {
            let Request::LookUp { batch } = request else { return Vec::new() };
            let statuses = batch.iter().map(|_| IdStatus::NotSeen { as_of: Position(2) });
            vec![Response::LookUp(statuses.collect())]
        })
    };
    let (statuses, _gateway) = tokio::join!(reader.look_up_ids(None, &[b"a", b"b"]), restore);
    assert_ne!(statuses.unwrap()[0], discarded, "the lookup kept a discarded position");
}
