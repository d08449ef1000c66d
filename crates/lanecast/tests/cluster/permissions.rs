//! What a bank, the operator and an auditor may submit, read, look up and subscribe to, and the
//! limits on a bank that sends too much.

use std::process::Command;
use std::time::{Duration, Instant};

use lanecast_client::{Client, ClientError, Reader};
use lanecast_ledger::{
    AccountId, Leg, Operation, Rejection, decode_balance_response, encode_balance_query,
};
use lanecast_protocol::CommitTime;
use lanecast_protocol::*;
use lanecast_setup::ClusterEditor;
use lanecast_transport::{ClientCredentials, Connector, MessageReader, MessageWriter};
use tokio::time::timeout;

use crate::support::*;

fn build_legs(legs: &[(u64, u64)]) -> Operation {
    let build_leg = |&(debit, credit)| Leg {
        debit: AccountId(debit),
        credit: AccountId(credit),
        amount: credit,
    };
    Operation::MultiTransfer { legs: legs.iter().map(build_leg).collect() }
}

fn build_submit(posting: &Posting) -> Request {
    let batch = Batch::from_iter([posting.as_transaction()]);
    Request::Submit { tags: vec![0], batch }
}

async fn open_session(
    cluster: &TestCluster,
    credentials: &ClientCredentials,
    role: Role,
) -> (MessageReader<Response>, MessageWriter<Request>) {
    let config = cluster.get_config();
    let endpoint = config.rank_endpoints(role, "east", 0)[0];
    Connector::new(config.clone(), credentials).unwrap().connect(endpoint).await.unwrap()
}

/// Returns the next response that is not a credit.
async fn read_answer(reader: &mut MessageReader<Response>) -> Response {
    loop {
        match reader.read_message().await.unwrap().expect("the session is open") {
            Response::Credit(_) | Response::LaneLimits(_) => {}
            response => return response,
        }
    }
}

/// Sends one frame without the client library, and requires it to be refused as unauthorized.
async fn assert_unauthorized(
    cluster: &TestCluster,
    credentials: &ClientCredentials,
    role: Role,
    request: Request,
) {
    let (mut reader, mut writer) = open_session(cluster, credentials, role).await;
    writer.queue_message(request.clone());
    writer.flush().await.unwrap();
    match timeout(WAIT_TIMEOUT, read_answer(&mut reader)).await.unwrap() {
        Response::Error { kind: ErrorKind::Unauthorized, .. } => {}
        Response::Answers { statuses, .. }
            if statuses == [(0, SubmitStatus::Refused(Refusal::Unauthorized))] => {}
        response => panic!("request={request:?} gets response={response:?}"),
    }
}

fn enrol_auditor(cluster: &TestCluster) -> ClientCredentials {
    let output = Command::new(BINARY)
        .args(["client", "enrol", "auditor", "--auditor", "--region", "east", "--cluster"])
        .arg(cluster.get_directory().get_config_path())
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    cluster.load_client_credentials("auditor").unwrap()
}

/// Opens a tail for each of `readers` in turn, and leaves them open, so that later ones share an index.
async fn check_tails(readers: &[Reader], calls: &[Call]) {
    let get_position = |index: usize| calls[index].status.get_position().unwrap();
    let build_row =
        |index: usize| (get_position(index), calls[index].posting.clone(), calls[index].result);
    let build_rows = |indexes: &[usize]| Vec::from_iter(indexes.iter().copied().map(build_row));
    let build_credit = |legs| {
        vec![(
            get_position(0),
            Posting::new(1, "split", &build_legs(legs)),
            Some(ResultCode::SUCCESS),
        )]
    };
    let all_rows = build_rows(&[0, 1, 2, 3, 4]);
    let expected = [
        all_rows.clone(),
        build_rows(&[0, 1, 2]),
        [build_credit(&[(10, 20), (11, 21)]), build_rows(&[3, 4])].concat(),
        [build_credit(&[(10, 30)]), build_rows(&[1])].concat(),
        Vec::new(),
        all_rows,
    ];
    let mut open_tails = Vec::new();
    for (reader, expected) in readers.iter().zip(&expected).cycle().take(4 * readers.len()) {
        let (mut tail, mut rows) = (reader.tail(get_position(0)), Vec::new());
        while tail.get_next_position() <= get_position(4) {
            for (position, transaction, result) in tail.receive().await.unwrap().iter() {
                rows.push((
                    position,
                    Posting::from_bytes(
                        transaction.client_id.0,
                        transaction.id,
                        transaction.payload,
                    ),
                    Some(result),
                ));
            }
        }
        assert_eq!(rows, *expected);
        open_tails.push(tail);
    }
}

#[track_caller]
fn assert_unauthorized_error<T: std::fmt::Debug>(outcome: Result<T, ClientError>) {
    assert!(
        matches!(outcome, Err(ClientError::Request { kind: ErrorKind::Unauthorized, .. })),
        "{outcome:?}"
    );
}

fn build_final_status(call: &Call, times: &[Option<CommitTime>]) -> IdStatus {
    let position = call.status.get_position().unwrap();
    IdStatus::Final { position, result: call.result, time: times[position.0 as usize] }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bank_reaches_only_its_own_data_and_an_auditor_only_reads() {
    let mut cluster = TestCluster::start().await;
    let auditor = enrol_auditor(&cluster);
    let set_limit = Operation::SetLimit { account: AccountId(20), overdraft_limit: 1 << 40 };
    let mut calls = Vec::new();
    for (bank, id, operation, expected) in [
        (1, "split", build_legs(&[(10, 20), (10, 30), (11, 21)]), ResultCode::SUCCESS),
        (1, "single", build_legs(&[(10, 31)]), ResultCode::SUCCESS),
        (1, "refused", build_legs(&[(10, 20), (10, 999)]), Rejection::AccountNotFound.into()),
        (2, "foreign-debit", build_legs(&[(10, 20)]), Rejection::AccountNotOwned.into()),
        (2, "own-limit", set_limit, Rejection::OperatorRequired.into()),
    ] {
        calls.extend(
            cluster
                .submit_postings([Posting::new(bank, id, &operation).append_memo(b"memo")])
                .await,
        );
        assert_eq!(calls.last().unwrap().result, Some(expected), "id={id}");
    }
    let config = cluster.get_config().clone();
    let mut readers = Vec::from_iter((0..=4).map(|client| cluster.open_reader(client)));
    readers.push(Reader::new(config.clone(), &auditor, build_client_options()).unwrap());
    check_tails(&readers, &calls).await;

    let query = encode_balance_query(&[AccountId(10)]);
    for (reader, may_read) in readers.iter_mut().zip([true, true, false, false, false, true]) {
        let head = reader.query_head_position().await.unwrap();
        let answer = reader.query(head, &query).await;
        let statuses = reader.look_up_ids(Some(ClientId(1)), &["split"]).await;
        if may_read {
            let answer = answer.unwrap();
            let balance = decode_balance_response(&answer.response).unwrap()[0].balance;
            assert_eq!((answer.position, balance), (head, -81));
            let times = cluster.read_commit_times().await;
            assert_eq!(statuses, Ok(vec![build_final_status(&calls[0], &times)]));
        } else {
            assert_unauthorized_error(answer);
            assert_unauthorized_error(statuses);
            assert_eq!(
                reader.look_up_ids(None, &["split"]).await,
                Ok(vec![IdStatus::NotSeen { as_of: head }])
            );
        }
    }

    for credentials in [&cluster.load_credentials(2), &auditor] {
        let client_ids = [credentials.get_identity().client_id, ClientId(1)];
        let mixed_ids =
            client_ids.map(|client_id| Transaction { client_id, id: b"split", payload: b"" });
        for (role, request) in [
            (Role::Gateway, build_submit(&Posting::build_transfer(1, "as-bank"))),
            (Role::Gateway, build_submit(&Posting::build_transfer(OPERATOR, "as-operator"))),
            (Role::Gateway, Request::LookUp { batch: Batch::from_iter(mixed_ids) }),
            (
                Role::Replica,
                Request::Query {
                    min_position: Position(0),
                    request: encode_balance_query(&[AccountId(10)]),
                },
            ),
            (Role::Replica, Request::Snapshot { round: Round(0) }),
            (Role::Replica, Request::ScrubResults { request_id: 1 }),
            (Role::Lane, Request::ExpireIds { horizon: IdTime(1) }),
        ] {
            let is_read = matches!(request, Request::LookUp { .. } | Request::Query { .. });
            if !(is_read && client_ids[0].is_auditor()) {
                assert_unauthorized(&cluster, credentials, role, request).await;
            }
        }
    }
    let client = Client::connect(config, &auditor, build_client_options()).await.unwrap();
    let status = client.submit(b"id", b"payload").await.unwrap().wait_for_status().await;
    assert_eq!(status, SubmitStatus::Refused(Refusal::Unauthorized));
    let order = cluster.verify_order(&calls).await;
    assert_eq!(order.transactions.last().unwrap().0, calls[4].posting);
}

/// Sends 38 MiB that are all refused. The gateway reads 4 MiB of them per second.
async fn measure_refused_input(cluster: &TestCluster) -> Duration {
    const FRAME_COUNT: usize = 38 * 32;
    let (mut reader, mut writer) =
        open_session(cluster, &cluster.load_credentials(4), Role::Gateway).await;
    let (request, start) =
        (build_submit(&Posting::from_bytes(4, b"", &[0; 32 << 10])), Instant::now());
    (0..FRAME_COUNT).for_each(|_| writer.queue_message(request.clone()));
    writer.flush().await.unwrap();
    let mut status_count = 0;
    while status_count < FRAME_COUNT {
        let Response::Answers { statuses, .. } = read_answer(&mut reader).await else {
            panic!("an error follows status_count={status_count}");
        };
        status_count += statuses.len();
    }
    start.elapsed()
}

/// Sets the rate limit of bank 1, and waits until every node has loaded it.
pub async fn limit_transaction_rate(cluster: &TestCluster, transactions_per_s: u32) {
    let mut editor = ClusterEditor::open(cluster.get_directory().get_config_path()).unwrap();
    let limit = LimitOverride {
        client_id: ClientId(1),
        transactions_per_s: Some(transactions_per_s),
        ..LimitOverride::default()
    };
    editor.config.limits.clients.push(limit);
    editor.commit_change().unwrap();
    drop(editor);
    let connector =
        Connector::new(cluster.get_config().clone(), &cluster.load_credentials(OPERATOR)).unwrap();
    for node in &cluster.get_config().nodes {
        let has_reloaded = async || {
            connector.probe_node(node).await.unwrap().cluster_file.revision
                > cluster.get_config().revision
        };
        wait_until("the node has the new limits", has_reloaded).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reloaded_limits_pace_a_bank_and_a_bulk_lookup_finds_its_postings_after_a_restart() {
    let mut cluster = TestCluster::start().await;
    limit_transaction_rate(&cluster, 2000).await;

    let start = Instant::now();
    let calls = cluster.submit_postings(build_transfers(1, "paced", 5000)).await;
    assert_all_acknowledged(&calls);
    assert!(start.elapsed() >= Duration::from_secs(1), "elapsed={:?}", start.elapsed());
    let duration = timeout(WAIT_TIMEOUT, measure_refused_input(&cluster)).await.unwrap();
    assert!(duration >= Duration::from_secs(2), "duration={duration:?}");

    cluster.restart_all_processes().await;
    let unused_ids =
        build_transfers(1, "unused", calls.len()).into_iter().map(|posting| posting.id);
    let ids: Vec<_> = calls.iter().map(|call| call.posting.id.clone()).chain(unused_ids).collect();
    let statuses = cluster.open_reader(1).look_up_ids(None, &ids).await.unwrap();
    let (used, unused) = statuses.split_at(calls.len());
    let times = cluster.read_commit_times().await;
    assert!(used.iter().copied().eq(calls.iter().map(|call| build_final_status(call, &times))));
    assert!(unused.iter().all(|status| matches!(status, IdStatus::NotSeen { .. })));
    cluster.verify_order(&calls).await;
}
