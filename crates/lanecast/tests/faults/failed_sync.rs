//! `strace` makes one `fdatasync` of a node's write-ahead log fail.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;
use std::time::Instant;

use lanecast_protocol::LogIndex;
use lanecast_testbed::cluster::UnexpectedExit;
use rustix::process::Signal;
use tokio::process::Command;

use crate::scenario::*;
use crate::support::*;

/// Replaces the next sync of the node `name` by `injection`, and waits for the node's exit.
async fn inject_sync_fault(scenario: &mut Scenario, name: &str, injection: &str) -> UnexpectedExit {
    let pid = scenario.get_node_pid(name).unwrap();
    let mut threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().map(Result::unwrap);
    let is_writer = |thread: &fs::DirEntry| {
        fs::read_to_string(thread.path().join("comm")).is_ok_and(|comm| comm == "wal-writer\n")
    };
    let thread_id = threads.find(is_writer).expect("the node has a thread wal-writer").file_name();
    let _strace = Command::new("strace")
        .args(["-qq", "--trace=fdatasync", &format!("--inject=fdatasync:{injection}:when=1"), "-p"])
        .arg(thread_id)
        .stdin(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .expect("strace is installed");
    let mut exit = None;
    wait_until(&format!("{name} exits"), async || {
        exit = scenario.poll_unexpected_exit();
        exit.is_some()
    })
    .await;
    exit.filter(|exit| exit.name == name).expect("no other process exits")
}

/// Starts the node `name`, and returns the end of its log in each lane.
async fn restart_and_fetch_log_ends(scenario: &mut Scenario, name: &str) -> Vec<LogIndex> {
    scenario.restart_node(name).unwrap();
    let mut members = Vec::new();
    wait_until(&format!("{name} answers"), async || {
        members = scenario.fetch_members(name).await;
        !members.is_empty()
    })
    .await;
    members.iter().map(|member| member.last_index).collect()
}

/// A second sync would succeed, although the kernel may have dropped the data.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs root and strace"]
async fn one_failed_sync_stops_the_node() {
    let mut scenario = Scenario::start_on_volumes(DISK_IMAGE).await;
    let load = scenario.start_load().await;
    let start = Instant::now();
    let exit = inject_sync_fault(&mut scenario, EAST, "error=EIO").await;
    assert!(exit.status.code().is_some_and(|code| code != 0), "{exit}");
    assert!(exit.log_tail.contains("cannot sync"), "{exit}");
    assert!(exit.log_tail.contains("Input/output error"), "{exit}");
    load.wait_for_acknowledgements(3 * PROGRESS_COUNT).await;

    scenario.cut_power(&[EAST]).unwrap();
    scenario.restart_node(EAST).unwrap();
    scenario.wait_until_rejoined(EAST).await;
    let end = Instant::now();
    scenario.finish_load(load).await;
    let findings = scenario.verify_history().await;
    scenario.assert_continuous_delivery(&findings, start..end);
}

/// The third member is down, so every commit depends on the disk of `faulty_node`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs root and strace"]
async fn write_that_was_replayed_after_a_crash_survives_a_power_loss() {
    let (holder, faulty_node, stopped_node) = (EAST, CENTRAL, WEST);
    let mut scenario = Scenario::start_on_volumes(DISK_IMAGE).await;
    let load = scenario.start_load().await;
    scenario.kill_node(stopped_node).unwrap();
    load.wait_for_acknowledgements(PROGRESS_COUNT).await;
    // With `error`, strace skips the call, so the process crashes between the write and its sync.
    let exit = inject_sync_fault(&mut scenario, faulty_node, "error=EIO:signal=KILL").await;
    assert_eq!(exit.status.signal(), Some(Signal::KILL.as_raw()), "{exit}");

    // Without a peer `faulty_node` writes nothing, so only its recovery can have synced that write.
    scenario.pause_node(holder).unwrap();
    let replayed_ends = restart_and_fetch_log_ends(&mut scenario, faulty_node).await;
    scenario.cut_power(&[faulty_node]).unwrap();
    assert_eq!(restart_and_fetch_log_ends(&mut scenario, faulty_node).await, replayed_ends);

    // `faulty_node` confirms that write and later ones, loses power, and is then their only holder.
    scenario.resume_node(holder).unwrap();
    scenario.confirm_waiting_disk(faulty_node).await;
    load.wait_for_acknowledgements(3 * PROGRESS_COUNT).await;
    scenario.cut_power(&[faulty_node, holder]).unwrap();
    scenario.restart_node(faulty_node).unwrap();
    scenario.restart_node(stopped_node).unwrap();
    scenario.confirm_waiting_disk(faulty_node).await;
    scenario.finish_load(load).await;
    scenario.restart_node(holder).unwrap();
    scenario.verify_history().await;
}
