//! libfaketime steps the wall clocks of running nodes, and in one test their monotonic clocks too.

use std::env::consts::ARCH;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use lanecast_protocol::DegradationCause::{self, UnconfirmedClock, WrongClock};
use lanecast_protocol::Role;

use crate::scenario::*;
use crate::support::*;

const HOUR_S: i64 = 3600;
const DAY_S: i64 = 24 * HOUR_S;
/// From each offset to the next is a step of a second, an hour or a day, each in both directions.
const OFFSETS_S: [i64; 7] = [1, 0, HOUR_S, 0, -DAY_S, 0, DAY_S];
const STEP_INTERVAL: Duration = Duration::from_millis(1500);
/// A sample of another clock is early by its delay, and the machine may be busy.
const ERROR_MAX_MS: u64 = 250;

fn get_offset_path(scenario: &Scenario, name: &str) -> PathBuf {
    scenario.get_directory().get_path().join(format!("{name}.offset"))
}

fn set_clock_offset(scenario: &Scenario, name: &str, offset_s: i64) {
    let path = get_offset_path(scenario, name);
    let temporary_path = path.with_extension("tmp");
    fs::write(&temporary_path, format!("{offset_s:+}\n")).unwrap();
    fs::rename(temporary_path, path).unwrap();
}

/// Gives every other node the opposite offset, so that the clocks also differ from each other.
fn set_clock_offsets(scenario: &Scenario, offset_s: i64) {
    for (node, sign) in scenario.get_config().nodes.iter().zip([1, -1].into_iter().cycle()) {
        set_clock_offset(scenario, &node.name, sign * offset_s);
    }
}

async fn restart_nodes_with_libfaketime(scenario: &mut Scenario) {
    restart_nodes_with_fake_clocks(scenario, false).await;
}

async fn restart_nodes_with_fake_clocks(scenario: &mut Scenario, fakes_monotonic_clock: bool) {
    let library = format!("/usr/lib/{ARCH}-linux-gnu/faketime/libfaketimeMT.so.1");
    assert!(Path::new(&library).exists(), "{library} is missing; install libfaketime");
    set_clock_offsets(scenario, 0);
    for node in &scenario.get_config().clone().nodes {
        let offset_path = get_offset_path(scenario, &node.name);
        for (key, value) in [
            ("LD_PRELOAD", library.as_str()),
            ("FAKETIME_TIMESTAMP_FILE", offset_path.to_str().unwrap()),
            ("FAKETIME_CACHE_DURATION", "0"),
            ("FAKETIME_DONT_FAKE_MONOTONIC", if fakes_monotonic_clock { "0" } else { "1" }),
            ("NO_FAKE_STAT", "1"),
        ] {
            scenario.set_node_variable(&node.name, key, value).unwrap();
        }
        scenario.restart_node(&node.name).unwrap();
    }
    scenario.wait_until_ready().await.unwrap();
}

/// Returns the date of the last line in a node's log.
fn read_last_log_date(scenario: &Scenario, name: &str) -> String {
    let log = scenario.read_log(name);
    log.lines().last().and_then(|line| line.split('T').next()).unwrap().to_owned()
}

async fn wait_for_cause(scenario: &Scenario, name: &str, cause: DegradationCause) {
    wait_until(&format!("{name} reports cause={cause}"), async || {
        let members = scenario.fetch_members(name).await;
        let degradation =
            members.first().and_then(|first| first.measurements.node_health.degradation);
        degradation.is_some_and(|degradation| degradation.cause == cause)
    })
    .await;
}

/// Requires that the commit time of each of `calls` is between its submission and its answer.
async fn assert_correct_times(scenario: &Scenario, calls: &[Call]) {
    let times = scenario.read_commit_times().await;
    let (now, unix_now) = (Instant::now(), UNIX_EPOCH.elapsed().unwrap());
    let convert_to_ms = |instant| (unix_now - now.duration_since(instant)).as_millis() as u64;
    for call in calls {
        let time_ms = times[call.status.get_position().unwrap().0 as usize].unwrap().to_unix_ms();
        let expected = convert_to_ms(call.submitted_at) - ERROR_MAX_MS
            ..convert_to_ms(call.answered_at) + ERROR_MAX_MS;
        assert!(expected.contains(&time_ms), "time_ms={time_ms} expected={expected:?} {call:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs libfaketime"]
async fn one_wrong_wall_clock_is_reported_and_changes_no_commit_time() {
    let mut scenario = Scenario::start(|_| {}).await;
    restart_nodes_with_libfaketime(&mut scenario).await;
    let load = scenario.start_load().await;
    for offset_s in [HOUR_S, -DAY_S] {
        set_clock_offset(&scenario, EAST, offset_s);
        wait_for_cause(&scenario, EAST, WrongClock).await;
        load.wait_for_acknowledgements(PROGRESS_COUNT).await;
    }
    let (text, _) = run_command(&mut scenario.build_command("status --nodes"), 0).await;
    let is_named = |line: &str| line.contains(EAST) && line.contains("cause=wrong_clock");
    assert!(text.lines().any(is_named), "{text}");

    let calls = scenario.finish_load(load).await;
    assert_prompt_answers(&calls);
    assert_correct_times(&scenario, &calls).await;
    scenario.verify_history().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs libfaketime"]
async fn one_wrong_wall_clock_and_one_crash_stop_no_write() {
    let mut scenario = Scenario::start(|_| {}).await;
    restart_nodes_with_libfaketime(&mut scenario).await;
    let load = scenario.start_load().await;
    set_clock_offset(&scenario, EAST, HOUR_S);
    wait_for_cause(&scenario, EAST, WrongClock).await;
    scenario.kill_node(WEST).unwrap();
    // The crashed node's last samples expire.
    tokio::time::sleep(2 * STEP_INTERVAL).await;
    load.wait_for_acknowledgements(PROGRESS_COUNT).await;

    let calls = scenario.finish_load(load).await;
    assert_prompt_answers(&calls);
    assert_correct_times(&scenario, &calls).await;
    scenario.restart_node(WEST).unwrap();
    scenario.verify_history().await;
}

/// Stops the replicas, which are the only witnesses, and returns their names.
fn pause_witnesses(scenario: &mut Scenario) -> Vec<String> {
    let nodes = scenario.get_config().nodes.iter().filter(|node| !node.roles.contains(&Role::Lane));
    let names = Vec::from_iter(nodes.map(|node| node.name.clone()));
    names.iter().for_each(|name| scenario.pause_node(name).unwrap());
    names
}

/// One of the two clocks steps back by the length of a pause, so it appears to have continued.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs libfaketime"]
async fn two_wall_clocks_that_differ_order_nothing_until_a_third_decides() {
    let mut scenario = Scenario::start(|_| {}).await;
    restart_nodes_with_libfaketime(&mut scenario).await;
    let load = scenario.start_load().await;
    scenario.kill_node(WEST).unwrap();
    load.wait_for_acknowledgements(PROGRESS_COUNT).await;
    let witnesses = pause_witnesses(&mut scenario);
    scenario.pause_node(EAST).unwrap();
    tokio::time::sleep(Duration::from_secs(4)).await;
    set_clock_offset(&scenario, EAST, -4);
    scenario.resume_node(EAST).unwrap();
    for name in [EAST, CENTRAL] {
        wait_for_cause(&scenario, name, UnconfirmedClock).await;
    }
    let waiting_load = Load::start(&scenario, "waiting", LoadOptions::default());
    tokio::time::sleep(STEP_INTERVAL).await;
    assert_eq!(waiting_load.get_acknowledged_count(), 0);

    scenario.restart_node(WEST).unwrap();
    wait_for_cause(&scenario, EAST, WrongClock).await;
    witnesses.iter().for_each(|name| scenario.resume_node(name).unwrap());
    for load in [load, waiting_load] {
        let calls = scenario.finish_load(load).await;
        assert_correct_times(&scenario, &calls).await;
    }
    scenario.verify_history().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs libfaketime"]
async fn wall_clock_steps_harm_neither_order_nor_latency() {
    let mut scenario = Scenario::start(|_| {}).await;
    restart_nodes_with_libfaketime(&mut scenario).await;
    let load = scenario.start_load().await;
    for offset_s in OFFSETS_S {
        set_clock_offsets(&scenario, offset_s);
        tokio::time::sleep(STEP_INTERVAL).await;
    }
    // A failover works from a node whose clock is two days from the others, as their log lines show.
    wait_for_cause(&scenario, CENTRAL, WrongClock).await;
    scenario.kill_node(CENTRAL).unwrap();
    load.wait_for_acknowledgements(3 * PROGRESS_COUNT).await;
    assert_ne!(read_last_log_date(&scenario, EAST), read_last_log_date(&scenario, CENTRAL));
    scenario.restart_node(CENTRAL).unwrap();

    assert_prompt_answers(&scenario.finish_load(load).await);
    scenario.verify_history().await;
}

/// Both clocks of a leader and its gateway step back by the length of their pause, as in a suspended virtual
/// machine. No election deposes it, and no peer's report waits for it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs libfaketime"]
async fn suspended_machine_of_a_leader_gives_no_early_commit_time() {
    let mut scenario = Scenario::start(|_| {}).await;
    restart_nodes_with_fake_clocks(&mut scenario, true).await;
    let load = scenario.start_load().await;
    scenario.kill_node(WEST).unwrap();
    load.wait_for_acknowledgements(3 * PROGRESS_COUNT).await;
    let witnesses = pause_witnesses(&mut scenario);
    for name in [EAST, CENTRAL] {
        scenario.pause_node(name).unwrap();
    }
    tokio::time::sleep(Duration::from_secs(4)).await;
    set_clock_offset(&scenario, EAST, -4);
    let later_load = Load::start(&scenario, "later", LoadOptions::default());
    scenario.resume_node(EAST).unwrap();
    tokio::time::sleep(Duration::from_millis(50)).await;
    scenario.resume_node(CENTRAL).unwrap();
    wait_for_cause(&scenario, EAST, UnconfirmedClock).await;

    witnesses.iter().for_each(|name| scenario.resume_node(name).unwrap());
    scenario.restart_node(WEST).unwrap();
    for load in [load, later_load] {
        let calls = scenario.finish_load(load).await;
        assert_correct_times(&scenario, &calls).await;
    }
    scenario.verify_history().await;
}
