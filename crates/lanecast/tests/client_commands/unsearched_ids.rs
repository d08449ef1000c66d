//! Cancellations of a payment that is posted under a distant or mistyped ID. No process runs.

use lanecast_client::{Client, ClientOptions, Reader};
use lanecast_ledger::{AccountId, Operation, Rejection};
use lanecast_transport::ClientCredentials;

use super::*;

async fn assert_not_cancelled(posted_id: &[u8], given_id: &[u8]) {
    let (cluster, mut order, mut payload) =
        (MockCluster::new(1), SerialOrder::default(), Vec::new());
    order.ledger.set_rule_version(RuleVersion(2));
    Operation::OpenAccounts {
        first: AccountId(1),
        count: 1,
        owner: ClientId(1),
        overdraft_limit: 0,
    }
    .encode(&[], &mut payload);
    let client_id = ClientId::OPERATOR;
    order.order_transaction(Transaction { client_id, id: posted_id, payload: &payload });
    assert_eq!(order.results, [ResultCode::SUCCESS]);
    let _nodes = start_nodes(&cluster, &Arc::new(Mutex::new(order)));
    let path = cluster.directory.get_client_path("operator");
    let (config, credentials) = (cluster.config.clone(), ClientCredentials::load(path).unwrap());
    let mut reader = Reader::new(config.clone(), &credentials, ClientOptions::default()).unwrap();
    let client = Client::connect(config, &credentials, ClientOptions::default()).await.unwrap();
    let answer = client.cancel_ids(&mut reader, &[given_id]).await;
    let is_cancelled = matches!(answer.as_deref(), Ok([IdStatus::Final { result, .. }])
        if *result == Some(Rejection::Cancelled.into()));
    assert!(!is_cancelled, "the given ID is cancelled beside the posted one");
}

#[tokio::test]
#[should_panic(expected = "is cancelled beside the posted one")]
async fn mistyped_id_of_a_posted_transaction_is_not_cancelled() {
    assert_not_cancelled(b"pay-121", b"pay-112").await;
}

#[tokio::test]
async fn id_that_is_posted_with_a_distant_date_is_not_cancelled() {
    let today = (std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() / 86_400) as u16;
    let [posted_id, given_id] = [828, 728].map(|age| BusinessDate(today - age).scope_id(b"pay-1"));
    assert_not_cancelled(&posted_id, &given_id).await;
}
