//! IDs that are scoped by a business date, against a real cluster.

use std::collections::BTreeSet;

use lanecast_protocol::{BusinessDate, Refusal, SubmitStatus};
use serde_json::{Value, json};

use crate::expiry::{COMMAND, assert_too_old};
use crate::http::api::{Api, build_transfer, select_field};
use crate::support::*;

pub const POLICY_COMMAND: &str = "set-id-policy business-date 1 2";
/// [`COMMAND`] expires the first and keeps the second.
pub const DATES: [&str; 2] = ["2023-12-31", "2024-01-01"];

pub fn add_date(posting: &Posting, date: &str) -> Posting {
    let id = date.parse::<BusinessDate>().unwrap().scope_id(&posting.id);
    Posting { id: id.into(), ..posting.clone() }
}

/// Repeats each call that ends as `unknown`, as one does that met a restarted node or a change of leader, and then a refusal.
pub async fn fetch_statuses(cluster: &TestCluster, postings: &[Posting]) -> Vec<SubmitStatus> {
    let mut statuses = vec![SubmitStatus::Unknown; postings.len()];
    wait_until("each posting has a definite status", async || {
        let indexes =
            Vec::from_iter((0..postings.len()).filter(|&index| !statuses[index].is_final()));
        let calls =
            cluster.submit_postings(indexes.iter().map(|&index| postings[index].clone())).await;
        indexes.iter().zip(calls).for_each(|(&index, call)| statuses[index] = call.status);
        indexes.is_empty()
    })
    .await;
    statuses
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bank_that_starts_to_use_dates_under_load_and_kills_pays_nothing_twice() {
    let mut cluster = TestCluster::start().await;
    let options = LoadOptions { banks: vec![1, 2, 3], rate: 1500, ..LoadOptions::default() };
    let load = Load::start(&cluster, "pay", options);
    load.wait_for_acknowledgements(300).await;
    cluster.kill_node("lane-east-1").unwrap();
    run_command(&mut cluster.build_command(POLICY_COMMAND), 0).await;
    load.wait_for_acknowledgements(100).await;
    cluster.restart_node("lane-east-1").unwrap();
    cluster.wait_until_rejoined("lane-east-1").await;
    cluster.kill_node("lane-central-1").unwrap();
    let (kept_calls, calls): (Vec<_>, Vec<_>) =
        load.finish_calls().await.into_iter().partition(|call| call.posting.client == 3);
    assert_all_acknowledged(&kept_calls);

    // The banks repeat everything with a date.
    let undated = Vec::from_iter(calls.iter().map(|call| call.posting.clone()));
    let dated = Vec::from_iter(undated.iter().map(|posting| add_date(posting, DATES[0])));
    let statuses = fetch_statuses(&cluster, &dated).await;
    for (call, status) in calls.iter().zip(&statuses) {
        assert!(status.is_acknowledged(), "{call:?} gets {status:?}");
        let position = call.status.get_position();
        assert!(position.is_none_or(|position| *status == SubmitStatus::Duplicate(position)));
    }
    cluster.wipe_node("lane-central-1").unwrap();
    cluster.restart_node("lane-central-1").unwrap();
    cluster.wait_until_rejoined("lane-central-1").await;
    run_command(&mut cluster.build_command(COMMAND), 0).await;
    cluster.restart_all_processes().await;

    let too_old = SubmitStatus::Refused(Refusal::TooOld);
    assert!(fetch_statuses(&cluster, &dated).await.iter().all(|&status| status == too_old));
    let retry_statuses = fetch_statuses(&cluster, &undated).await;
    let order = cluster.verify_order(&kept_calls).await.transactions;
    let mut dated_count = 0;
    for (status, retry_status) in statuses.iter().zip(retry_statuses) {
        let position = status.get_position().unwrap();
        let has_date = order[position.0 as usize].0.as_transaction().get_id_date().is_some();
        let refused = SubmitStatus::Refused(Refusal::DateRequired);
        assert_eq!(
            retry_status,
            if has_date { refused } else { SubmitStatus::Duplicate(position) }
        );
        dated_count += usize::from(has_date);
    }
    assert!(0 < dated_count && dated_count < calls.len(), "dated_count={dated_count}");
    let payments =
        order.iter().map(|(posting, _)| (posting.client, BusinessDate::split_id(&posting.id).1));
    assert_eq!(BTreeSet::from_iter(payments).len(), order.len(), "a payment is ordered twice");
}

async fn run_as_bank(cluster: &TestCluster, arguments: &str, exit_code: i32) -> String {
    let mut command = cluster.build_command(&format!("{arguments} --client bank-1"));
    let (output, message) = run_command(&mut command, exit_code).await;
    if output.is_empty() { message } else { output }
}

fn parse_json_lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| line.parse().unwrap()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commands_and_http_carry_the_date() {
    let cluster = TestCluster::start_with_options(|options| options.http_node_count = 1).await;
    let directory = tempfile::tempdir().unwrap();
    let [input, export] =
        ["input.csv", "export.csv"].map(|name| directory.path().join(name).display().to_string());
    let long_id = "x".repeat(64);
    let rows = DATES.map(|date| format!("{long_id};{date};10;20;1\n")).concat();
    std::fs::write(
        &input,
        format!("Transaction ID;Transaction ID Date;Debit;Credit;Amount\n{rows}"),
    )
    .unwrap();
    let submit = format!("submit {input} --sequential");
    let output = run_as_bank(&cluster, &submit, 1).await;
    assert!(
        output.contains(
            "of 2023-12-31 invalid: this attempt had no effect, but an earlier one may be posted; \
             the transaction ID has a date"
        ),
        "{output}"
    );

    cluster.assert_refused_operation("set-id-policy business-date 0 1", "operator's own IDs").await;
    let (output, _) = run_command(&mut cluster.build_command(POLICY_COMMAND), 0).await;
    assert!(output.contains("The dated IDs of these clients can expire: 1, 2."), "{output}");
    let answers =
        parse_json_lines(&run_as_bank(&cluster, &format!("{submit} --format jsonl"), 0).await);
    assert_eq!(select_field(answers.clone(), "status"), json!(["ordered", "ordered"]));
    assert_eq!(select_field(answers, "transaction_id_date"), json!(DATES));
    for command in [
        "tail --from 7 --no-follow".to_owned(),
        format!("lookup --file {input}"),
        "statement 10".to_owned(),
    ] {
        let output = run_as_bank(&cluster, &format!("{command} --format jsonl"), 0).await;
        let mut rows = parse_json_lines(&output);
        rows.retain(|row| row["transaction_id"] == long_id);
        assert_eq!(select_field(rows, "transaction_id_date"), json!(DATES), "{command}");
        for format in ["text", "csv"] {
            let output = run_as_bank(&cluster, &format!("{command} --format {format}"), 0).await;
            assert!(
                DATES.iter().all(|date| output.contains(date)) && !output.contains("0x"),
                "{output}"
            );
        }
    }
    run_as_bank(&cluster, &format!("lookup {long_id} --id-date {}", DATES[1]), 0).await;
    let message = run_as_bank(&cluster, &format!("lookup {long_id}"), 2).await;
    assert!(message.contains("look it up with its date"), "{message}");

    run_as_bank(&cluster, &format!("export --from 7 --output {export}"), 0).await;
    run_command(&mut cluster.build_command(COMMAND), 0).await;
    let output = run_as_bank(&cluster, &format!("submit {export} --format jsonl"), 1).await;
    assert_eq!(select_field(parse_json_lines(&output), "status"), json!(["too_old", "duplicate"]));

    let bank = Api::open(&cluster, "bank-1");
    for (date, code, expected) in [
        (json!(DATES[1]), 200, "duplicate"),
        (json!(DATES[0]), 410, "too_old"),
        (json!(null), 400, "a new transaction ID needs a date"),
        (json!("2024-02-30"), 400, "is not YYYY-MM-DD"),
        (json!("2149-01-01"), 400, "more than 31 days in the future"),
    ] {
        let mut transfer = build_transfer(&long_id, 10, 20, 1);
        transfer["transaction_id_date"] = date;
        let answer = bank.post_json("transactions", &transfer, code).await;
        assert!(answer.to_string().contains(expected), "{answer}");
    }
    for invalid_date in [json!(null), json!("2149-01-01")] {
        let rows = [json!(DATES[1]), invalid_date].map(|date| {
            let mut transfer = build_transfer("unsent", 10, 20, 1);
            transfer["transaction_id_date"] = date;
            transfer
        });
        let answer = bank.post_json("batches", &json!({"transactions": rows}), 400).await;
        assert_eq!(answer["index"], 1);
        std::fs::write(&input, format!("{}\n{}\n", rows[0], rows[1])).unwrap();
        let message = run_as_bank(&cluster, &format!("submit {input}"), 1).await;
        assert!(message.starts_with("line 2: ") && message.contains("nothing was"), "{message}");
    }
    run_as_bank(&cluster, &format!("lookup unsent --id-date {}", DATES[1]), 1).await;
    let path = format!("transactions/{long_id}?transaction_id_date={}", DATES[1]);
    let query = json!({"transaction_ids": [long_id], "transaction_id_date": DATES[1]});
    for row in [
        bank.get_json(&path, 200).await,
        bank.post_json("lookups", &query, 200).await["answers"][0].take(),
        bank.read_stream("from=8&to=8").await.remove(0),
        bank.get_json("statement?account=10&from=8", 200).await["entries"][0].take(),
    ] {
        let values = ["transaction_id", "transaction_id_date", "position"].map(|name| &row[name]);
        assert_eq!(values, [&long_id, DATES[1], "8"], "{row}");
    }
    bank.get_json(&format!("transactions/{long_id}"), 400).await;

    // A client of 0.3.0 could not decode `DateRequired`.
    let mut session = GatewaySession::open(&cluster, 1, "lane-east-1").await;
    session.send_batch(&[Posting::build_transfer(1, "undated")]).await;
    assert_eq!(session.finish_calls().await[0].status, SubmitStatus::Refused(Refusal::InvalidId));
    assert_too_old(&cluster, &[add_date(&Posting::build_transfer(2, "a"), DATES[0])]).await;
}
