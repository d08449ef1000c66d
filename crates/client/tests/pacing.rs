//! Batches and lookups under a rate limit.

mod mock_cluster;

use std::time::Duration;

use lanecast_client::*;
use lanecast_protocol::*;
use lanecast_transport::ClientCredentials;
use mock_cluster::MockCluster;

fn load_operator(cluster: &MockCluster) -> ClientCredentials {
    ClientCredentials::load(cluster.directory.get_client_path("operator")).unwrap()
}

#[tokio::test]
async fn a_lookup_waits_out_the_rate_limit_that_its_own_first_request_has_reached() {
    let cluster = MockCluster::new(0);
    let mut request_count = 0;
    let _gateway = cluster.start_node(Role::Gateway, 0, move |_, request| {
        let Request::LookUp { batch } = request else { panic!("request={request:?}") };
        request_count += 1;
        let kind = ErrorKind::RateLimited { retry_after_ms: 3100 };
        vec![match request_count {
            2 => Response::Error { kind, message: "limit".into() },
            _ => Response::LookUp(vec![IdStatus::Pending; batch.get_count() as usize]),
        }]
    });
    let options = ClientOptions { deadline: Duration::from_secs(3), ..Default::default() };
    let mut reader =
        Reader::new(cluster.config.clone(), &load_operator(&cluster), options).unwrap();
    let statuses = reader.look_up_ids(None, &vec!["id"; 10_000]).await;
    assert_eq!(statuses, Ok(vec![IdStatus::Pending; 10_000]));
}

#[tokio::test]
async fn unlimited_credit_starts_few_calls_before_the_first_answer() {
    let cluster = MockCluster::new(0);
    let _gateway = cluster.start_node(Role::Gateway, 0, |_, _| Vec::new());
    let (submitter, _receiver) =
        open_pipeline(cluster.config.clone(), &load_operator(&cluster), Default::default())
            .unwrap();
    submitter.wait_until_connected().await.unwrap();
    let tags = (0..100_000u64).take_while(|_| submitter.has_credit());
    let calls = tags.map(|tag| submitter.try_submit(tag, &tag.to_le_bytes(), b"").unwrap());
    assert_eq!(calls.count(), 1024);
}
