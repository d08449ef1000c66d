//! Each node has a small tmpfs, which another file fills to its last byte.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::time::Instant;

use lanecast_client::ClientOptions;
use lanecast_protocol::{Refusal, SubmitStatus};
use lanecast_testbed::cluster::VolumeKind;

use crate::scenario::*;
use crate::support::*;

const TMPFS: VolumeKind = VolumeKind::Tmpfs { capacity_bytes: 256 << 20 };

/// Fills the disk of the node `name`, and returns the file that takes the space.
async fn fill_disk(scenario: &Scenario, name: &str) -> PathBuf {
    let path = scenario.get_directory().get_node_data_path(name).join("filler");
    let error = io::copy(&mut io::repeat(0), &mut File::create(&path).unwrap()).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::StorageFull);
    scenario.wait_until_logged(name, "the disk is full").await;
    path
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs root"]
async fn full_disks_are_tolerated_then_refused_then_recover_unaided() {
    let mut scenario = Scenario::start_on_volumes(TMPFS).await;
    let load = scenario.start_load().await;
    let start = Instant::now();
    let first_filler = fill_disk(&scenario, EAST).await;
    load.wait_for_acknowledgements(10 * PROGRESS_COUNT).await;
    let end = Instant::now();

    let second_filler = fill_disk(&scenario, CENTRAL).await;
    let is_leaderless = async |name| {
        let members = scenario.fetch_members(name).await;
        !members.is_empty() && members.iter().all(|member| !member.is_admitting)
    };
    for name in LANE_NODES {
        wait_until(&format!("{name} leads no lane"), async || is_leaderless(name).await).await;
    }
    // A gateway learns of a resignation one message later.
    tokio::time::sleep(RESUME_BOUND).await;
    let options = ClientOptions { retry_refusals: false, ..build_client_options() };
    let postings = BANKS.flat_map(|bank| build_transfers(bank, "refused", 50));
    let refused_calls = scenario.submit_with_options(postings, &options).await;
    for call in &refused_calls {
        assert_eq!(call.status, SubmitStatus::Refused(Refusal::DiskFull), "{call:?}");
    }
    assert_prompt_answers(&refused_calls);
    scenario.record_calls(&refused_calls);

    fs::remove_file(first_filler).unwrap();
    fs::remove_file(second_filler).unwrap();
    scenario.finish_load(load).await;
    let findings = scenario.verify_history().await;
    scenario.assert_continuous_delivery(&findings, start..end);
}
