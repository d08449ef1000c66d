//! `submit`, `lookup` and `export` on files, against a real cluster.

use std::collections::HashMap;
use std::fs;
use std::process::Stdio;
use std::time::{Duration, UNIX_EPOCH};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::Command;

use crate::support::*;

const ROW_COUNT: usize = 30_000;
const HEADER: &str = "transaction_id,debit,credit,amount\n";

type Row = HashMap<String, String>;

struct Fixture {
    cluster: TestCluster,
    directory: TempDir,
}

impl Fixture {
    fn write_file(&self, name: &str, text: &str) {
        fs::write(self.directory.path().join(name), text).unwrap();
    }

    fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.directory.path().join(name)).unwrap()
    }

    fn has_partial_file(&self) -> bool {
        let mut entries = fs::read_dir(&self.directory).unwrap();
        entries.any(|entry| entry.unwrap().path().extension().unwrap() == "partial")
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = self.cluster.build_command(arguments);
        command.current_dir(&self.directory).env("LANECAST_CLIENT", "bank-1");
        command
    }

    async fn read_rows(&self, arguments: &str, exit_code: i32) -> Vec<Row> {
        let mut command = self.build_command(&format!("{arguments} --format csv"));
        parse_csv(&run_command(&mut command, exit_code).await.0)
    }
}

fn parse_csv(text: &str) -> Vec<Row> {
    csv::Reader::from_reader(text.as_bytes()).deserialize().map(Result::unwrap).collect()
}

fn select_column<'a>(rows: &'a [Row], name: &str) -> Vec<&'a str> {
    rows.iter().map(|row| row[name].as_str()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn files_are_submitted_once_looked_up_and_exported() {
    let mut fixture =
        Fixture { cluster: TestCluster::start().await, directory: tempfile::tempdir().unwrap() };
    check_spreadsheet_file(&fixture).await;
    check_export(&fixture).await;
    check_truncated_file(&fixture).await;
    check_killed_submission(&fixture).await;

    let order = fixture.cluster.verify_order(&[]).await;
    let expected = [(20, 12), (21, 125), (22, ROW_COUNT as i64)];
    assert!(
        expected.iter().all(|balance| order.balances.contains(balance)),
        "{:?}",
        order.balances
    );
    check_failed_export(&mut fixture).await;
}

/// Runs a command of bank 1. The returned function writes a line to it and reads the answer.
fn start_piped_command(cluster: &TestCluster, arguments: &str) -> impl AsyncFnMut(&str) -> String {
    let mut command = cluster.build_command(&format!("{arguments} --client bank-1"));
    let mut child =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    async move |line: &str| {
        let child = &mut child;
        child.stdin.as_mut().unwrap().write_all(format!("{line}\n").as_bytes()).await.unwrap();
        let answer = tokio::time::timeout(WAIT_TIMEOUT, lines.next_line()).await;
        answer.expect("the line has no answer").unwrap().unwrap()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lookup_answers_each_id_while_its_pipe_is_open() {
    let cluster = TestCluster::start().await;
    let mut exchange_lines = start_piped_command(&cluster, "lookup");
    for id in ["a", "pay-2", "pay 3"] {
        let answer = exchange_lines(id).await;
        assert!(answer.starts_with(&format!("{id:?} not_seen")), "{answer}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn row_of_a_rejected_client_names_its_certificate() {
    let cluster = TestCluster::start().await;
    let mut exchange_lines = start_piped_command(&cluster, "submit");
    exchange_lines(&format!("{HEADER}a,10,11,1")).await;
    cluster.run_operation("certificate revoke --client bank-1").await;
    cluster.run_operation("node wait").await;
    let answer = exchange_lines("b,10,11,1").await;
    assert!(
        answer.contains("an earlier one may be posted") && answer.contains("is revoked"),
        "{answer}"
    );
}

async fn check_spreadsheet_file(fixture: &Fixture) {
    fixture.write_file(
        "march.csv",
        "\u{feff}Payments;;;;\r\n;;;;\r\nTransaction ID;Debit;Credit;Amount;Memo\r\n\
         007;10;20;5;=1+1\r\n1,23457E+17;10;20;5;\r\nb;10;20;12,50;\r\nc;10;20;7;\"x\r\ny\"\r\n",
    );
    let rows = fixture.read_rows("submit --check march.csv", 1).await;
    assert_eq!(select_column(&rows, "line"), ["5", "6"]);
    let rows = fixture.read_rows("lookup 007 c", 1).await;
    assert_eq!(select_column(&rows, "status"), ["not_seen"; 2]);

    let rows = fixture.read_rows("submit --sequential --no-precheck march.csv", 1).await;
    assert_eq!(select_column(&rows, "line"), ["4", "5", "6", "7"]);
    assert_eq!(select_column(&rows, "position"), ["7", "", "", "8"]);
    assert!(rows[1]["error"].contains("spreadsheet") && rows[2]["error"].contains("minor units"));

    let (text, _) = run_command(&mut fixture.build_command("lookup 007"), 0).await;
    let time = fixture.cluster.read_commit_times().await[7].unwrap();
    assert_eq!(text, format!("\"007\" final at position 7: posted at {time}\n"));
    let age = UNIX_EPOCH.elapsed().unwrap().abs_diff(Duration::from_millis(time.to_unix_ms()));
    assert!(age < WAIT_TIMEOUT, "time={time}");
    assert_eq!(fixture.read_rows("export --from 7 --to 7", 0).await[0]["time"], time.to_string());
    assert_eq!(
        fixture.read_rows("lookup c --client operator --owner 1", 0).await[0]["position"],
        "8"
    );
    assert_eq!(fixture.read_rows("lookup c --client bank-3", 1).await[0]["status"], "not_seen");
    assert_eq!(fixture.read_rows("lookup c --client bank-3 --owner 1", 2).await, []);
}

async fn check_export(fixture: &Fixture) {
    run_command(&mut fixture.build_command("export --from 7 --bom -o export.csv"), 0).await;
    let rows = parse_csv(fixture.read_file("export.csv").strip_prefix('\u{feff}').unwrap());
    assert_eq!(select_column(&rows, "transaction_id"), ["'007", "c"]);
    assert_eq!(select_column(&rows, "memo"), ["'=1+1", "x\ny"]);
    let rows = fixture.read_rows("submit export.csv", 0).await;
    assert_eq!(select_column(&rows, "status"), ["duplicate"; 2]);
    let rows = fixture.read_rows("submit export.csv --client bank-2", 1).await;
    assert_eq!(select_column(&rows, "status"), ["invalid"; 2]);
    let rows = fixture.read_rows("export --client bank-3", 0).await;
    assert_eq!(select_column(&rows, "transaction_id"), ["open-3"]);

    run_command(&mut fixture.build_command("export --from 7 --to 7 -o export.jsonl"), 0).await;
    let object: serde_json::Value =
        serde_json::from_str(&fixture.read_file("export.jsonl")).unwrap();
    assert_eq!([&object["transaction_id"], &object["memo"]], ["007", "=1+1"]);
}

async fn check_truncated_file(fixture: &Fixture) {
    fixture.write_file("copy.csv", &format!("{HEADER}d,11,21,12"));
    assert!(fixture.read_rows("submit copy.csv", 1).await[0]["error"].contains("truncated"));
    fixture.write_file("copy.csv", &format!("{HEADER}d,11,21,125\n"));
    assert_eq!(fixture.read_rows("submit copy.csv", 0).await[0]["result"], "posted");
}

async fn check_killed_submission(fixture: &Fixture) {
    let limit_row =
        "transaction_id,operation,account,overdraft_limit\nlimit,set_limit,12,1000000\n";
    fixture.write_file("limit.csv", limit_row);
    fixture.read_rows("submit limit.csv --client operator", 0).await;
    let lines: String = (0..ROW_COUNT).map(|index| format!("row-{index},12,22,1\n")).collect();
    fixture.write_file("large.csv", &format!("{HEADER}{lines}"));

    // The killed process never gets the last row, whatever its credit.
    let mut command = fixture.build_command("submit");
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut answers = BufReader::new(child.stdout.take().unwrap()).lines();
    let input = format!("{HEADER}{}", &lines[..lines.rfind("row-").unwrap()]);
    let write_input = async {
        child.stdin.as_mut().unwrap().write_all(input.as_bytes()).await.unwrap();
        std::future::pending().await
    };
    tokio::select! {
        answer = answers.next_line() => assert!(answer.unwrap().unwrap().ends_with("posted")),
        () = write_input => {}
    }
    child.kill().await.unwrap();

    let before = fixture.read_rows("lookup --file large.csv", 1).await;
    assert_eq!([&before[0]["status"], &before[ROW_COUNT - 1]["status"]], ["final", "not_seen"]);
    let after = fixture.read_rows("submit large.csv", 0).await;
    assert_eq!(select_column(&after, "result"), vec!["posted"; ROW_COUNT]);
    for (before, after) in before.iter().zip(&after).filter(|(row, _)| row["status"] == "final") {
        assert_eq!([&after["status"], &after["position"]], ["duplicate", &before["position"]]);
    }
}

/// Without replicas, an export writes its header and then waits.
async fn check_failed_export(fixture: &mut Fixture) {
    let expected = fixture.read_file("export.csv");
    run_command(&mut fixture.build_command("export --to 99999999 -o export.csv"), 2).await;
    for region in ["east", "central", "west"] {
        fixture.cluster.kill_node(&format!("replica-{region}-1")).unwrap();
    }
    let (text, _) = run_command(&mut fixture.build_command("export --timeout 1"), 2).await;
    assert!(text.ends_with("\"INCOMPLETE: the export failed\n"), "{text}");

    let mut child = fixture.build_command("export -o export.csv").spawn().unwrap();
    wait_until("the export has written its header", async || {
        let mut entries = fs::read_dir(&fixture.directory).unwrap().map(Result::unwrap);
        entries.any(|entry| {
            entry.path().extension().unwrap() == "partial" && entry.metadata().unwrap().len() > 0
        })
    })
    .await;
    kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), Signal::INT).unwrap();
    assert_eq!(child.wait().await.unwrap().code(), Some(2));
    assert_eq!((fixture.read_file("export.csv"), fixture.has_partial_file()), (expected, false));
}
