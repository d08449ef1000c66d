//! `lanecast bench` and `lanecast local start`, run as a user runs them.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

const BINARY: &str = env!("CARGO_BIN_EXE_lanecast");
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

const SMALL_WORKLOAD: &str = r#"
seed = 1
topology = { lane_count = 3, lane_node_count = 3, replica_count = 2 }

[traffic]
bank_count = 6
account_count = 100
overdraft_ratio = 0.1
retry_ratio = 0.1
retry_delay_ms = [0, 300]
retry_from_other_region = true
conflict_ratio = 0.05
"#;

/// A `lanecast` process that is killed if its test fails.
struct RunningCommand(Child);

impl RunningCommand {
    fn spawn(command: &mut Command) -> RunningCommand {
        RunningCommand(command.spawn().unwrap())
    }

    fn stop_with_signal(mut self, signal: Signal) -> Option<i32> {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        self.0.wait().unwrap().code()
    }
}

impl Drop for RunningCommand {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

/// Returns a directory with `workload.toml`, and a `bench` command that runs in it.
fn prepare_bench(phases_and_events: &str) -> (TempDir, Command) {
    let directory = tempfile::tempdir().unwrap();
    let text = format!("{phases_and_events}\n{SMALL_WORKLOAD}");
    fs::write(directory.path().join("workload.toml"), text).unwrap();
    // Under `nohup`, the command would inherit an ignored SIGHUP.
    let mut command = Command::new("env");
    command.args(["--default-signal=HUP", BINARY]).current_dir(&directory);
    command.args(["bench", "workload.toml", "--report", "report.json", "--dir", "data"]);
    (directory, command)
}

#[track_caller]
fn assert_exit_code(output: &Output, expected: i32) {
    let (stdout, stderr) = (output.stdout.escape_ascii(), output.stderr.escape_ascii());
    assert_eq!(output.status.code(), Some(expected), "stdout={stdout}\nstderr={stderr}");
}

fn read_json(path: &Path) -> Value {
    serde_json::from_str(&fs::read_to_string(path).unwrap()).unwrap()
}

fn read_csv_column(path: &Path, name: &str) -> Vec<String> {
    let mut reader = csv::Reader::from_path(path).unwrap();
    let index = reader.headers().unwrap().iter().position(|header| header == name).unwrap();
    reader.records().map(|record| record.unwrap()[index].to_owned()).collect()
}

/// Returns the lines of `stream` before the first one that starts with `prefix`.
fn read_lines_until(stream: impl Read, prefix: &str) -> Vec<String> {
    let mut lines = Vec::new();
    for line in BufReader::new(stream).lines().map(Result::unwrap) {
        if line.starts_with(prefix) {
            return lines;
        }
        lines.push(line);
    }
    panic!("no line starts with {prefix:?}: {lines:#?}");
}

fn get_node_pid(directory: &Path, node_index: usize) -> Pid {
    let pid = read_json(&directory.join("processes.json"))[node_index]["pid"].as_i64().unwrap();
    Pid::from_raw(pid as i32).unwrap()
}

/// Counts the live processes whose arguments name a file in `directory`.
fn count_processes(directory: &Path) -> usize {
    let directory = directory.canonicalize().unwrap();
    let entries = fs::read_dir("/proc").unwrap().flatten();
    let command_lines = entries.flat_map(|entry| fs::read_to_string(entry.path().join("cmdline")));
    command_lines.filter(|line| line.contains(directory.to_str().unwrap())).count()
}

#[track_caller]
fn wait_until_process_count(directory: &Path, expected: usize) {
    let start = Instant::now();
    while count_processes(directory) != expected {
        assert!(start.elapsed() < WAIT_TIMEOUT, "expected process_count={expected}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Checks the output of `bench --plot`, and that `lanecast plot` accepts the report.
fn assert_plots(directory: &Path) {
    let read_plot = |name| fs::read_to_string(directory.join("plots").join(name)).unwrap();
    let svg = read_plot("run.svg");
    assert!(svg.contains("workload.toml") && svg.contains("isolate region:west"), "{svg}");
    let run_plot = |report| {
        let arguments = ["plot", "event", report, "--output", "plots/event.svg"];
        Command::new(BINARY).current_dir(directory).args(arguments).output().unwrap()
    };
    assert_exit_code(&run_plot("A & B=report.json"), 0);
    assert!(read_plot("event.svg").contains("A &amp; B"));
    let output = run_plot("workload.toml");
    assert_exit_code(&output, 2);
    assert!(output.stderr.starts_with(b"error: workload.toml is not a report"));
}

#[test]
fn workload_with_every_action_writes_a_complete_history() {
    let (directory, mut command) = prepare_bench(
        r#"phases = [{ duration_s = 8, rate = 500, arrival = "uniform" }]
        events = [
            { at_s = 0.5, action = "pause", target = "lane_leader", duration_ms = 300 },
            { at_s = 1, action = "wipe", target = "replica", duration_ms = 200 },
            { at_s = 2, action = "kill", target = "lane_follower", duration_ms = 300 },
            { at_s = 3, action = "slow", target = "gateway", duration_ms = 300, delay_ms = 50 },
            { at_s = 4, action = "interest_run" },
            { at_s = 5, action = "isolate", target = "region:west", duration_ms = 300 },
            { at_s = 6, action = "restart_clients", duration_ms = 100 },
            { at_s = 7, action = "kill", target = "all", duration_ms = 100 },
        ]"#,
    );
    command.args(["--history", "history", "--plot", "plots/run.svg"]);
    assert_exit_code(&command.output().unwrap(), 0);
    assert_plots(directory.path());
    assert_eq!(count_processes(directory.path()), 0);
    assert!(!directory.path().join("data").exists());

    let report = read_json(&directory.path().join("report.json"));
    assert_eq!(report["violations"], Value::Array(Vec::new()));
    let submitted_count = report["submitted_count"].as_u64().unwrap();
    assert!(submitted_count.abs_diff(4000) <= 6, "{report:#}");
    assert_eq!(report["acknowledged_count"], submitted_count);
    assert!(report["events"][1]["catch_up_s"].is_number(), "{report:#}");
    assert!(report["leader_change_count"].as_u64().unwrap() >= 3, "{report:#}");

    let history = directory.path().join("history");
    assert_eq!(read_csv_column(&history.join("events.csv"), "action").len(), 8);
    let statuses = BTreeSet::from_iter(read_csv_column(&history.join("attempts.csv"), "status"));
    assert!(["ordered", "duplicate", "conflict"].iter().all(|&status| statuses.contains(status)));
    // The replica's third incarnation has replayed the postings, 7 openings and the interest run.
    let results = read_csv_column(&history.join("applied-replica-east-1-2.csv"), "result");
    assert_eq!(results.len() as u64, submitted_count + 8);
    assert_eq!(
        Vec::from_iter(BTreeSet::from_iter(results)),
        ["overdraft_limit_exceeded", "posted"]
    );

    let rerun = command.output().unwrap();
    assert_exit_code(&rerun, 2);
    assert!(String::from_utf8_lossy(&rerun.stderr).contains("already contains the history file"));
}

#[test]
fn bench_reports_a_dead_replica_as_a_violation() {
    let (directory, mut command) = prepare_bench("phases = [{ duration_s = 4, rate = 100 }]");
    let mut bench = RunningCommand::spawn(command.stdout(Stdio::null()).stderr(Stdio::piped()));
    read_lines_until(bench.0.stderr.as_mut().unwrap(), "Running the load");
    let run_directory = fs::read_dir(directory.path().join("data")).unwrap().next().unwrap();
    kill_process(get_node_pid(&run_directory.unwrap().path(), 4), Signal::KILL).unwrap();
    assert_eq!(bench.0.wait().unwrap().code(), Some(1));
    let violations = read_json(&directory.path().join("report.json"))["violations"].to_string();
    assert!(violations.contains("replica-central-1 exited unexpectedly"), "{violations}");
    assert!(violations.contains("a replica lacks acknowledged positions"), "{violations}");
}

#[test]
fn bench_refuses_a_workload_that_exceeds_the_free_disk() {
    let (directory, mut command) = prepare_bench("phases = [{ duration_s = 1000, rate = 1e6 }]");
    let path = directory.path().join("workload.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap() + "payload_bytes = [32768, 32768]")
        .unwrap();
    let output = command.output().unwrap();
    assert_exit_code(&output, 2);
    assert!(String::from_utf8_lossy(&output.stderr).contains("TB of disk space"));
    assert!(!directory.path().join("data").exists());
}

#[test]
fn interrupted_bench_leaves_no_process_even_a_paused_one() {
    for signal in [Signal::INT, Signal::TERM, Signal::HUP, Signal::KILL] {
        let (directory, mut command) = prepare_bench("phases = [{ duration_s = 600, rate = 100 }]");
        let data_directory = directory.path().join("data");
        let mut bench = RunningCommand::spawn(command.stderr(Stdio::piped()));
        read_lines_until(bench.0.stderr.as_mut().unwrap(), "Running the load");
        assert_eq!(count_processes(directory.path()), 6);
        let run_directory = fs::read_dir(&data_directory).unwrap().next().unwrap().unwrap().path();
        kill_process(get_node_pid(&run_directory, 0), Signal::STOP).unwrap();

        let exit_code = bench.stop_with_signal(signal);
        if signal == Signal::KILL {
            wait_until_process_count(directory.path(), 0);
        } else {
            assert_eq!(exit_code, Some(128 + signal.as_raw()));
            assert_eq!(count_processes(directory.path()), 0);
            assert!(!data_directory.exists());
        }
    }
}

#[test]
fn local_start_prints_working_commands_and_keeps_its_data() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("local cluster");
    let mut command = Command::new(BINARY);
    command
        .args(["local", "start", "--dir"])
        .arg(&directory)
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    // A call that is resent after the kill may get `duplicate` in the new cluster too.
    for expected_statuses in [&["ordered", "duplicate"][..], &["duplicate"]] {
        let mut cluster = RunningCommand::spawn(&mut command);
        let lines = read_lines_until(cluster.0.stdout.as_mut().unwrap(), "Press Ctrl-C");
        assert_exit_code(&command.output().unwrap(), 2);
        kill_process(get_node_pid(&directory, 0), Signal::KILL).unwrap();
        wait_until_process_count(&directory, 7);

        let script: Vec<&str> = lines.iter().filter_map(|line| line.strip_prefix("  ")).collect();
        let output = Command::new("sh").args(["-ec", &script.join("\n")]).output().unwrap();
        assert_exit_code(&output, 0);
        let stdout = String::from_utf8(output.stdout).unwrap();
        for (position, id) in ["open-1", "pay-1"].into_iter().enumerate() {
            let has_answer = |status| {
                stdout.contains(&format!("{id:?} {status} at position {position}: posted"))
            };
            assert!(expected_statuses.iter().any(has_answer), "{stdout}");
        }
        assert!(stdout.contains("-250") && stdout.contains("rent"), "{stdout}");
        // The foreground command, the link emulator and 5 of the 6 nodes.
        assert_eq!(count_processes(&directory), 7);

        assert_eq!(cluster.stop_with_signal(Signal::INT), Some(0));
        assert_eq!(count_processes(&directory), 0);
    }
}

#[test]
fn local_start_applies_the_retention_of_its_workload() {
    let root = tempfile::tempdir().unwrap();
    let (directory, workload_path) =
        (root.path().join("cluster"), root.path().join("workload.toml"));
    let write_workload = |retention: &str| {
        let phases = "phases = [{ duration_s = 1, rate = 1 }]";
        fs::write(&workload_path, format!("{phases}{SMALL_WORKLOAD}[retention]\n{retention}"))
            .unwrap();
    };
    write_workload("history = 'discard'\nsnapshot_interval_s = 7");
    let mut command = Command::new(BINARY);
    command.args(["local", "start", "--dir"]).arg(&directory).arg("--workload").arg(&workload_path);
    let mut cluster = RunningCommand::spawn(command.stdout(Stdio::piped()));
    read_lines_until(cluster.0.stdout.as_mut().unwrap(), "Press Ctrl-C");
    assert_eq!(cluster.stop_with_signal(Signal::INT), Some(0));
    let text = fs::read_to_string(directory.join("cluster.toml")).unwrap();
    assert!(text.contains("history = \"discard\"") && text.contains("interval_s = 7"), "{text}");

    write_workload("history = 'discard'");
    let output = command.output().unwrap();
    assert_exit_code(&output, 2);
    assert!(String::from_utf8_lossy(&output.stderr).contains("another retention"), "{output:?}");
}

#[test]
#[ignore = "needs curl"]
fn local_start_prints_a_working_curl_command() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(BINARY);
    command.args(["local", "start", "--dir"]).arg(directory.path().join("local cluster"));
    let mut cluster = RunningCommand::spawn(command.stdout(Stdio::piped()));
    let mut lines = read_lines_until(cluster.0.stdout.as_mut().unwrap(), "Press Ctrl-C");
    lines.retain(|line| line.starts_with("  ") || line.starts_with("curl "));
    let output = Command::new("sh").args(["-ec", &lines.join("\n")]).output().unwrap();
    assert_exit_code(&output, 0);
    let stdout = String::from_utf8(output.stdout).unwrap();
    assert!(stdout.contains(r#""balance":"-250""#), "{stdout}");
}

#[test]
#[ignore = "slow"]
fn rolling_restart_stops_every_node_in_turn() {
    let (directory, mut command) = prepare_bench(
        r#"phases = [{ duration_s = 15, rate = 500 }]
        events = [{ at_s = 0.5, action = "rolling_restart", target = "all" }]"#,
    );
    assert_exit_code(&command.output().unwrap(), 0);
    let report = read_json(&directory.path().join("report.json"));
    let names = report["events"].as_array().unwrap().iter().map(|event| &event["node"]);
    let expected =
        ["lane-east-1", "lane-central-1", "lane-west-1", "replica-east-1", "replica-central-1"];
    assert_eq!(Vec::from_iter(names), expected);
    assert_eq!(report["acknowledged_count"], report["submitted_count"]);
    // Each replica receives every posting of 250 bytes.
    let load = &report["role_load"]["replica"];
    assert!(load["received_bytes_per_s"]["mean"].as_f64() > Some(400.0 * 250.0), "{load}");
    assert_eq!(load["node_count"], 2);
}

#[test]
fn rolling_restart_that_outlasts_the_load_is_a_violation() {
    let (directory, mut command) = prepare_bench(
        r#"phases = [{ duration_s = 1, rate = 500 }]
        events = [{ at_s = 0.1, action = "rolling_restart", target = "all" }]"#,
    );
    assert_exit_code(&command.output().unwrap(), 1);
    let violations = read_json(&directory.path().join("report.json"))["violations"].to_string();
    assert!(violations.contains("the phases ended during the restart of lane-"), "{violations}");
}
