//! The client commands, each in its own process, against a real cluster.

use std::fs;

use serde_json::{Value, json};

use crate::support::*;

async fn read_json_lines(cluster: &TestCluster, arguments: &str, exit_code: i32) -> Vec<Value> {
    let mut command = cluster.build_command(&format!("{arguments} --format jsonl"));
    command.current_dir(cluster.get_directory().get_path());
    let (output, _) = run_command(&mut command, exit_code).await;
    output.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn select_columns(rows: &[Value], keys: &[&str]) -> Value {
    rows.iter().map(|row| keys.iter().map(|&key| row[key].clone()).collect::<Value>()).collect()
}

/// A new `submit` process in another region gets the original positions and results after a full
/// restart, and `tail`, `balance` and `status` agree with it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commands_agree_before_and_after_a_restart() {
    let mut cluster = TestCluster::start().await;
    for (file_name, amount) in [("original.jsonl", 600), ("changed.jsonl", 1)] {
        let lines = ["first", "second"].map(|id| {
            json!({"transaction_id": id, "operation": "transfer", "debit": 10, "credit": 20, "amount": amount})
                .to_string()
        });
        fs::write(cluster.get_directory().get_path().join(file_name), lines.join("\n")).unwrap();
    }
    let keys = ["transaction_id", "position", "result"];
    let expected = json!([["first", 7, "posted"], ["second", 8, "overdraft_limit_exceeded"]]);
    let rows =
        read_json_lines(&cluster, "submit --client bank-1 --sequential original.jsonl", 0).await;
    assert_eq!(select_columns(&rows, &keys), expected);

    cluster.restart_all_processes().await;
    let rows =
        read_json_lines(&cluster, "submit --client bank-1 --region west original.jsonl", 0).await;
    assert_eq!(select_columns(&rows, &keys), expected);
    assert_eq!(select_columns(&rows, &["status"]), json!([["duplicate"], ["duplicate"]]));
    let rows = read_json_lines(&cluster, "submit --client bank-1 changed.jsonl", 1).await;
    assert_eq!(
        select_columns(&rows, &["status", "position"]),
        json!([["conflict", 7], ["conflict", 8]])
    );
    let rows = read_json_lines(&cluster, "tail --client bank-1 --from 7 --no-follow", 0).await;
    assert_eq!(select_columns(&rows, &keys), expected);
    let rows = read_json_lines(&cluster, "balance 10 20", 0).await;
    assert_eq!(select_columns(&rows, &["account", "balance"]), json!([[10, -600], [20, 600]]));
    let (_, message) =
        run_command(&mut cluster.build_command("balance --client bank-1 20"), 1).await;
    assert!(message.contains("client 1 does not own account 20"), "{message}");

    let (report, _) = run_command(&mut cluster.build_command("status"), 0).await;
    assert!(cluster.get_config().nodes.iter().all(|node| report.contains(&node.name)), "{report}");
    cluster.kill_node("replica-west-1").unwrap();
    run_command(&mut cluster.build_command("status"), 1).await;
    assert_eq!(cluster.verify_order(&[]).await.transactions.len(), 9);
}
