//! Invalid requests get an error that names the cause, and submit nothing.

use serde_json::json;

use super::api::*;
use crate::support::*;

const JSON: &str = "application/json";

pub async fn check_invalid_postings(cluster: &TestCluster) {
    let bank = Api::open(cluster, "bank-5");
    let valid = build_transfer("valid", 50, 51, 1);
    let amounts = [
        "9007199254740992",
        "12.5",
        "1250.0",
        "1e3",
        "-1",
        r#""12.50""#,
        r#""18446744073709551616""#,
        "null",
    ];
    for amount in amounts {
        let posting = valid.to_string().replace(r#""1""#, amount);
        let batch = format!(r#"{{"transactions":[{valid},{posting}]}}"#);
        for (path, body, index) in [("transactions", posting, None), ("batches", batch, Some(1))] {
            let error = fetch_json(bank.build_post(path, JSON, body), 400).await;
            let actual = json!([error["status"], error["field"], error["index"]]);
            assert_eq!(actual, json!(["invalid", "amount", index]), "amount={amount}: {error}");
        }
    }
    let batch = json!({"transactions": [valid, {}, valid, 7, {"transaction_id": ""}]});
    let error = bank.post_json("batches", &batch, 400).await;
    let [second, third] = &error["further_errors"].as_array().unwrap()[..] else {
        panic!("{error}")
    };
    assert_eq!([&error["index"], &second["index"], &third["index"]], [1, 3, 4]);
    let error =
        bank.post_json("batches", &json!({"transactions": vec![&valid; 10_001]}), 400).await;
    assert!(error["error"].as_str().unwrap().contains("limit of 10000"), "{error}");
    fetch_json(bank.build_post("transactions", "text/plain", valid.to_string()), 415).await;
    let padded = valid.to_string() + &" ".repeat(8 << 20);
    let chunks = futures_util::stream::iter([std::io::Result::Ok(padded.clone())]);
    for body in [padded.into(), reqwest::Body::wrap_stream(chunks)] {
        fetch_json(Api::open(cluster, "bank-5").build_post("transactions", JSON, body), 413).await;
    }
    for body in
        ["".into(), format!("{valid}{valid}").into_bytes(), b"\"\xff\"".into(), vec![b'['; 100_000]]
    {
        fetch_json(bank.build_post("transactions", JSON, body), 400).await;
    }
    assert_eq!(bank.get_json("transactions/valid", 200).await["status"], "not_seen");

    let body = format!("\u{feff}{}\r\n", valid.to_string().replace(r#""1""#, "9007199254740991"));
    let request = bank.build_post("transactions", "Application/JSON; charset=utf-8", body);
    assert_eq!(fetch_json(request, 200).await["result"], "overdraft_limit_exceeded");
}

pub async fn check_invalid_requests(cluster: &TestCluster) {
    let bank = Api::open(cluster, "bank-5");
    for (path, field) in [
        ("balances?accounts=50,5.1", "accounts"),
        (&format!("balances?accounts={}50", "50,".repeat(1000)), "accounts"),
        ("balances?accounts=50&min_position=-1", "min_position"),
        ("balances?accounts=50&timeout_ms=10001", "timeout_ms"),
        ("balances?accounts=50&position=1", "position"),
        ("stream?from=x", "from"),
        ("stream?from=2&to=1", "to"),
        (&format!("transactions/{}", "x".repeat(65)), "transaction_id"),
        ("transactions/%FF", "transaction_id"),
    ] {
        assert_eq!(bank.get_json(path, 400).await["field"], field, "{path}");
    }
    for id in [json!(""), json!(1)] {
        let error = bank.post_json("lookups", &json!({"transaction_ids": ["a", id]}), 400).await;
        assert_eq!(json!([error["field"], error["index"]]), json!(["transaction_ids", 1]));
    }
    bank.get_json("payments", 404).await;
    bank.get_json("batches", 405).await;
}
