//! `lanecast expire-ids` against a real cluster.

use lanecast_protocol::{IdTime, Refusal, SubmitStatus};

use crate::dated_ids::fetch_statuses;
use crate::support::*;

pub const HORIZON: IdTime = IdTime(1_704_067_200_000);
pub const COMMAND: &str = "expire-ids --before 2024-01-01T00:00:00Z";
pub const POLICY_COMMAND: &str = "set-id-policy uuid-v7 1 2 3";
const DAY_MS: u64 = 86_400_000;

/// Returns transfers whose IDs carry `time`, in turn in the binary and the text form.
pub fn build_uuid_transfers(time: IdTime, count: u64) -> Vec<Posting> {
    let build_transfer = |number: u64| {
        let (uuid, bank) = (time.build_uuid(number), 1 + number as u32 % 3);
        let groups = [0..4, 4..6, 6..8, 8..10, 10..16].map(|range| hex::encode(&uuid[range]));
        let posting = Posting::build_transfer(bank, &groups.join("-"));
        match number % 2 {
            0 => Posting::from_bytes(bank, &uuid, &posting.payload),
            _ => posting,
        }
    };
    (0..count).map(build_transfer).collect()
}

pub async fn assert_too_old(cluster: &TestCluster, postings: &[Posting]) {
    let reader = cluster.open_reader(OPERATOR);
    let head = reader.fetch_head_position().await.unwrap();
    for (posting, status) in postings.iter().zip(fetch_statuses(cluster, postings).await) {
        assert_eq!(status, SubmitStatus::Refused(Refusal::TooOld), "{posting:?}");
    }
    assert_eq!(reader.fetch_head_position().await.unwrap(), head, "an expired ID was ordered");
}

fn measure_index_bytes(cluster: &TestCluster, name: &str) -> u64 {
    let paths = cluster.list_data_files(name, "id-index", ".runs");
    paths.iter().filter_map(|path| path.metadata().ok()).map(|metadata| metadata.len()).sum()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_operator_expires_ids_and_they_stay_expired() {
    let mut cluster = TestCluster::start().await;
    run_command(&mut cluster.build_command(POLICY_COMMAND), 0).await;
    let old_postings = build_uuid_transfers(IdTime(HORIZON.0 - 1), 100);
    let old_calls = cluster.submit_postings(old_postings.clone()).await;
    let kept_postings = [build_uuid_transfers(HORIZON, 100), build_transfers(1, "kept", 100)];
    let kept_calls = cluster.submit_postings(kept_postings.concat()).await;
    for (command, expected) in [
        (&*format!("{COMMAND} --client bank-1"), "only the operator may expire IDs"),
        ("set-id-policy uuid-v7 1 --client bank-1", "only the operator may expire IDs"),
        ("expire-ids --before 2999-01-01T00:00:00Z", "is not at least one hour before"),
    ] {
        let (_, message) = run_command(&mut cluster.build_command(command), 2).await;
        assert!(message.contains(expected), "{message}");
    }
    cluster.assert_deduplication(&old_calls, &build_client_options()).await;

    cluster.kill_node("lane-west-1").unwrap();
    run_command(&mut cluster.build_command(COMMAND), 0).await;
    assert_too_old(&cluster, &old_postings).await;
    cluster.wipe_node("lane-west-1").unwrap();
    cluster.restart_node("lane-west-1").unwrap();
    cluster.wait_until_rejoined("lane-west-1").await;
    cluster.restart_all_processes().await;
    run_command(&mut cluster.build_command(&COMMAND.replace("2024", "2020")), 0).await;
    assert_too_old(&cluster, &old_postings).await;
    assert_too_old(&cluster, &build_uuid_transfers(IdTime(0), 10)).await;
    cluster.assert_deduplication(&kept_calls, &build_client_options()).await;
    let (report, _) = run_command(&mut cluster.build_command("status --json"), 0).await;
    assert!(report.contains(&format!("\"expiry_horizon_ms\":{}", HORIZON.0)), "{report}");
    cluster.verify_order(&[old_calls, kept_calls].concat()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ids_expire_only_once_their_client_has_a_policy() {
    let mut cluster = TestCluster::start().await;
    let calls = cluster.submit_postings(build_uuid_transfers(IdTime(HORIZON.0 - DAY_MS), 90)).await;
    let (output, _) = run_command(&mut cluster.build_command(COMMAND), 0).await;
    assert!(output.contains("No client has an ID policy"), "{output}");
    cluster.assert_deduplication(&calls, &build_client_options()).await;

    let (output, _) = run_command(&mut cluster.build_command("set-id-policy uuid-v7 2"), 0).await;
    assert!(output.contains("expired before 2024-01-01T00:00:00.000Z: 2."), "{output}");
    let other_ids = Vec::from_iter((100..4196).map(|id| id.to_string())).join(" ");
    let mut command = cluster.build_command(&format!("set-id-policy uuid-v7 {other_ids}"));
    let (_, message) = run_command(&mut command, 2).await;
    assert!(message.contains("at most 4096 clients"), "{message}");
    cluster.restart_all_processes().await;

    let (expired, kept): (Vec<_>, Vec<_>) =
        calls.iter().cloned().partition(|call| call.posting.client == 2);
    assert_too_old(&cluster, &Vec::from_iter(expired.into_iter().map(|call| call.posting))).await;
    cluster.assert_deduplication(&kept, &build_client_options()).await;
    let postings = build_uuid_transfers(IdTime(1), 30).into_iter();
    let new_calls = cluster.submit_postings(postings.filter(|posting| posting.client != 2)).await;
    assert_all_acknowledged(&new_calls);
    cluster.verify_order(&[calls, new_calls].concat()).await;
}

/// Waits for a flush of the memtable, which takes 10 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn expired_ids_leave_the_disk() {
    const COUNT: u64 = 30_000;
    let mut cluster = TestCluster::start().await;
    run_command(&mut cluster.build_command(POLICY_COMMAND), 0).await;
    let postings = build_uuid_transfers(IdTime(HORIZON.0 - DAY_MS), COUNT);
    let calls = cluster.submit_postings(postings.clone()).await;
    let get_index_bytes = || measure_index_bytes(&cluster, "lane-east-1");
    wait_until("the IDs are flushed", async || get_index_bytes() > 32 * COUNT).await;
    run_command(&mut cluster.build_command(COMMAND), 0).await;
    wait_until("the IDs are purged", async || get_index_bytes() < 4 * COUNT).await;
    assert_too_old(&cluster, &postings).await;
    cluster.verify_order(&calls).await;
}
