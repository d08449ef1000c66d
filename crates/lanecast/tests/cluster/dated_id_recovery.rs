//! Dated IDs across restores, and the round trip through an export.

use lanecast_protocol::{HistoryPolicy, Refusal, SubmitStatus};

use crate::archive::build_retention;
use crate::archive_restore::{archive_whole_order, start_stopped_nodes, wipe_all_nodes};
use crate::dated_ids::{DATES, POLICY_COMMAND, add_date, fetch_statuses};
use crate::expiry::COMMAND;
use crate::support::*;

/// The calls of a bank that has opted in. The same IDs occur under both of [`DATES`].
struct History {
    undated_calls: Vec<Call>,
    first_day_calls: Vec<Call>,
    second_day_calls: Vec<Call>,
}

fn add_dates(postings: &[Posting], date: &str) -> Vec<Posting> {
    postings.iter().map(|posting| add_date(posting, date)).collect()
}

fn list_postings(calls: &[Call]) -> Vec<Posting> {
    calls.iter().map(|call| call.posting.clone()).collect()
}

async fn assert_refusals(cluster: &TestCluster, postings: &[Posting], refusal: Refusal) {
    let expected = vec![SubmitStatus::Refused(refusal); postings.len()];
    assert_eq!(fetch_statuses(cluster, postings).await, expected);
}

impl History {
    async fn submit_postings(cluster: &TestCluster) -> History {
        let undated_calls = cluster.submit_postings(build_transfers(1, "undated", 100)).await;
        cluster.run_operation(POLICY_COMMAND).await;
        let postings = build_transfers(1, "daily", 300);
        let first_day_calls = cluster.submit_postings(add_dates(&postings, DATES[0])).await;
        let second_day_calls = cluster.submit_postings(add_dates(&postings, DATES[1])).await;
        for calls in [&undated_calls, &first_day_calls, &second_day_calls] {
            assert_all_acknowledged(calls);
        }
        History { undated_calls, first_day_calls, second_day_calls }
    }

    /// Checks the IDs that were ordered without a date, and that the policy is still there.
    async fn assert_undated_retries(&self, cluster: &TestCluster) {
        cluster.assert_deduplication(&self.undated_calls, &build_client_options()).await;
        let add_second_date =
            |call: &Call| Call { posting: add_date(&call.posting, DATES[1]), ..call.clone() };
        let calls = Vec::from_iter(self.undated_calls.iter().map(add_second_date));
        cluster.assert_deduplication(&calls, &build_client_options()).await;
        assert_refusals(cluster, &build_transfers(1, "daily", 300), Refusal::DateRequired).await;
    }

    async fn assert_retries_after_expiry(&self, cluster: &TestCluster) {
        assert_refusals(cluster, &list_postings(&self.first_day_calls), Refusal::TooOld).await;
        cluster.assert_deduplication(&self.second_day_calls, &build_client_options()).await;
        self.assert_undated_retries(cluster).await;
    }
}

async fn start_archiving_cluster() -> TestCluster {
    let retention = build_retention(HistoryPolicy::Archive, "archive");
    TestCluster::start_with_options(|options| options.retention = retention).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_from_a_pruned_archive_keeps_the_policy_the_horizon_and_the_unexpired_ids() {
    let mut cluster = start_archiving_cluster().await;
    let history = History::submit_postings(&cluster).await;
    cluster.run_operation(COMMAND).await;
    assert_all_acknowledged(&cluster.submit_postings(build_transfers(3, "later", 50)).await);
    archive_whole_order(&cluster).await;
    cluster.run_operation("archive checkpoint").await;
    cluster.run_operation("archive prune --before 999999").await;
    wipe_all_nodes(&mut cluster);
    cluster.run_operation("restore --from-archive --new-epoch").await;
    start_stopped_nodes(&mut cluster).await;
    history.assert_retries_after_expiry(&cluster).await;
}

/// The newest checkpoint lacks the expired IDs. The restore must keep either them or the horizon.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_to_a_position_before_the_expiry_pays_no_dated_id_again() {
    let mut cluster = start_archiving_cluster().await;
    let history = History::submit_postings(&cluster).await;
    let end = archive_whole_order(&cluster).await;
    cluster.run_operation(COMMAND).await;
    assert_all_acknowledged(&cluster.submit_postings(build_transfers(3, "later", 50)).await);
    archive_whole_order(&cluster).await;
    cluster.run_operation("archive checkpoint").await;
    wipe_all_nodes(&mut cluster);
    let last_position = end.0 - 1;
    let command = format!("restore --from-archive --new-epoch --to-position {last_position}");
    cluster.run_operation(&command).await;
    start_stopped_nodes(&mut cluster).await;
    let statuses = fetch_statuses(&cluster, &list_postings(&history.first_day_calls)).await;
    for (call, status) in history.first_day_calls.iter().zip(statuses) {
        let duplicate = SubmitStatus::Duplicate(call.status.get_position().unwrap());
        assert!(
            [duplicate, SubmitStatus::Refused(Refusal::TooOld)].contains(&status),
            "{status:?}"
        );
    }
    cluster.assert_deduplication(&history.second_day_calls, &build_client_options()).await;
    history.assert_undated_retries(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn export_of_unusual_dated_ids_is_submitted_again_as_duplicates() {
    let cluster = TestCluster::start().await;
    cluster.run_operation(POLICY_COMMAND).await;
    let start = cluster.open_reader(OPERATOR).fetch_head_position().await.unwrap();
    let payload = Posting::build_transfer(1, "any").payload;
    let ids: [&[u8]; 8] =
        [b"=1+1", b"007", b" a ", b"0x41", b"A", b"\xff\x00\n", &[0xff; 64], b"2024-01-01"];
    let postings = ids.map(|id| Posting::from_bytes(1, id, &payload));
    let postings = DATES.map(|date| add_dates(&postings, date)).concat();
    assert_all_acknowledged(&cluster.submit_postings(postings.clone()).await);
    let directory = tempfile::tempdir().unwrap();
    for (format, flags) in [("csv", ""), ("jsonl", "--ignore-unknown-fields")] {
        let path = directory.path().join(format!("export.{format}")).display().to_string();
        let export =
            format!("export --client bank-1 --from {start} --format {format} --output {path}");
        run_command(&mut cluster.build_command(&export), 0).await;
        let submit = format!("submit {path} --client bank-1 {flags}");
        let (_, summary) = run_command(&mut cluster.build_command(&submit), 0).await;
        assert!(summary.contains("postings: 16, duplicate: 16"), "format={format}: {summary}");
        run_command(
            &mut cluster.build_command(&format!("lookup --client bank-1 --file {path}")),
            0,
        )
        .await;
    }

    let invalid_ids: [&[u8]; 3] = [b"", &[b'x'; 65], &postings[0].id];
    let mut session = GatewaySession::open(&cluster, 1, "lane-east-1").await;
    let postings = invalid_ids.map(|id| add_date(&Posting::from_bytes(1, id, &payload), DATES[1]));
    session.send_batch(&postings).await;
    for call in session.finish_calls().await {
        assert_eq!(call.status, SubmitStatus::Refused(Refusal::InvalidId), "{call:?}");
    }
}
