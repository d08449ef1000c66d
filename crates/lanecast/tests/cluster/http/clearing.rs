//! Holds, currencies and controls.

use serde_json::{Value, json};

use super::api::*;
use crate::support::*;

/// Each example of `docs/ledger.md` is a valid request, and returns unchanged in a valid line of the stream.
pub async fn check_documented_operations(cluster: &TestCluster) {
    let operator = Api::open(cluster, "operator");
    let documentation = include_str!("../../../../../docs/ledger.md");
    let lines = documentation.lines().filter(|line| line.starts_with("{\"operation\""));
    for (index, line) in lines.enumerate() {
        let mut posting: Value = serde_json::from_str(line).unwrap();
        posting["transaction_id"] = format!("example-{index}").into();
        let outcome = operator.post_json("transactions", &posting, 200).await;
        assert_ne!(outcome["result"], "malformed_operation");
        let position = parse_integer(&outcome["position"]);
        let rows = operator.read_stream(&format!("from={position}&to={position}")).await;
        for (key, expected) in posting.as_object().unwrap() {
            let [actual, expected] =
                [&rows[0][key], expected].map(|value| value.to_string().replace('"', ""));
            assert_eq!(actual, expected, "{line}");
        }
    }
}

pub async fn check_hold_in_balances_and_statements(cluster: &TestCluster) {
    let [payer, payee] = ["bank-3", "bank-4"].map(|name| Api::open(cluster, name));
    let reserve = json!({"transaction_id": "reserve", "operation": "reserve", "debit": 30,
        "credit": 40, "amount": 70, "hold": u64::MAX.to_string(), "timeout_ms": 600_000});
    assert_eq!(payer.post_json("transactions", &reserve, 200).await["result"], "posted");
    let expected = json!([{"account": "30", "owner": 3, "balance": "0", "overdraft_limit": "1000",
        "currency": null, "reserved": "70", "available": "-70", "frozen": "none", "status": "open"}]);
    assert_eq!(payer.get_json("balances?accounts=30", 200).await["balances"], expected);
    let post = json!({"transaction_id": "post", "operation": "post", "debit": 30, "credit": 40,
        "amount": 60, "hold": u64::MAX.to_string()});
    assert_eq!(payee.post_json("transactions", &post, 200).await["result"], "posted");
    let entries = payer.get_json("statement?account=30", 200).await["entries"].take();
    let columns = ["kind", "amount", "hold_amount"].map(|name| select_field(entries.clone(), name));
    let expected =
        json!([["opened", "reserved", "hold_posted"], ["0", "0", "-60"], [null, "-70", null]]);
    assert_eq!(json!(columns), expected);
    assert_eq!(entries[2]["hold"], u64::MAX.to_string());
}

pub async fn check_cancellation(cluster: &TestCluster) {
    let bank = Api::open(cluster, "bank-5");
    let paid = bank.post_json("transactions", &build_transfer("paid", 50, 60, 1), 200).await;
    let request = json!({"transaction_ids": ["lost", "PAID"]});
    assert_eq!(bank.post_json("cancellations", &request, 400).await["index"], 1);
    let request = json!({"transaction_ids": ["paid", "lost"]});
    let answers = bank.post_json("cancellations", &request, 200).await["answers"].take();
    assert_eq!(select_field(answers.clone(), "result"), json!(["posted", "cancelled"]));
    assert_eq!(answers[0]["position"], paid["position"]);
    let late = bank.post_json("transactions", &build_transfer("lost", 50, 60, 1), 409).await;
    assert_eq!(late["position"], answers[1]["position"]);
    assert_eq!(bank.post_json("cancellations", &request, 200).await["answers"], answers);
    let request = json!({"transaction_ids": ["lost"], "client_id": 5});
    Api::open(cluster, "operator").post_json("cancellations", &request, 400).await;
    bank.post_json("cancellations", &json!({"transaction_ids": [""]}), 400).await;
}
