//! Valid requests to each endpoint.

use serde_json::{Value, json};

use super::api::*;
use crate::support::*;

pub async fn check_submission_and_reads(cluster: &TestCluster) {
    let bank = Api::open(cluster, "bank-1");
    assert_eq!(
        bank.get_json("identity", 200).await,
        json!({"client_id": 1, "home_region": "east"})
    );
    assert_eq!(bank.get_json("openapi.json", 200).await, DOCUMENT.parse::<Value>().unwrap());

    let transfer = build_transfer("a/ü", 10, 20, 600);
    let outcome = bank.post_json("transactions", &transfer, 200).await;
    assert_eq!([&outcome["position"], &outcome["result"]], ["7", "posted"]);
    assert_eq!(
        bank.post_json("transactions", &transfer, 200).await,
        json!({"transaction_id": "a/ü", "status": "duplicate", "position": "7", "result": "posted"})
    );
    let changed = build_transfer("a/ü", 10, 20, 1);
    let outcome = bank.post_json("transactions", &changed, 409).await;
    assert_eq!([&outcome["status"], &outcome["position"]], ["conflict", "7"]);

    let mut binary = build_transfer("ff00", 11, 12, 5);
    binary["transaction_id_encoding"] = json!("hex");
    for (transactions, code, positions, results) in [
        (json!([]), 200, json!([]), json!([])),
        (json!([binary, transfer]), 200, json!(["8", "7"]), json!(["posted", "posted"])),
        (
            json!([changed, build_transfer("b", 10, 20, 600)]),
            207,
            json!(["7", "9"]),
            json!([null, "overdraft_limit_exceeded"]),
        ),
    ] {
        let answer = bank.post_json("batches", &json!({"transactions": transactions}), code).await;
        assert_eq!(select_field(answer["outcomes"].clone(), "position"), positions);
        assert_eq!(select_field(answer["outcomes"].clone(), "result"), results);
    }

    for (path, position) in [("a%2F%C3%BC", "7"), ("ff00?transaction_id_encoding=hex", "8")] {
        let answer = bank.get_json(&format!("transactions/{path}"), 200).await;
        assert_eq!(
            [&answer["status"], &answer["position"], &answer["result"]],
            ["final", position, "posted"]
        );
    }
    let answers = bank.post_json("lookups", &json!({"transaction_ids": ["new", "b"]}), 200).await;
    assert_eq!(select_field(answers["answers"].clone(), "status"), json!(["not_seen", "final"]));
    assert_eq!(answers["answers"][0]["as_of"], "10");

    let expected = json!({"position": "10", "balances": [
        {"account": "12", "owner": 1, "balance": "5", "overdraft_limit": "1000", "currency": null,
            "reserved": "0", "available": "5", "frozen": "none", "status": "open"},
        {"account": "10", "owner": 1, "balance": "-600", "overdraft_limit": "1000", "currency": null,
            "reserved": "0", "available": "-600", "frozen": "none", "status": "open"},
    ]});
    assert_eq!(bank.get_json("balances?accounts=12,10", 200).await, expected);
    for (query, ids) in [
        ("from=7&follow=false", json!(["a/ü", "ff00", "b"])),
        ("from=8&to=8", json!(["ff00"])),
        ("from=99&follow=false", json!([])),
    ] {
        assert_eq!(select_field(bank.read_stream(query).await, "transaction_id"), ids);
    }
}

/// Every operation keeps integers that a double cannot hold, from the request to the stream.
pub async fn check_64_bit_integers(cluster: &TestCluster) {
    let operator = Api::open(cluster, "operator");
    let [debit, credit, amount] =
        [u64::MAX - 1, u64::MAX, (1 << 53) + 1].map(|account| account.to_string());
    let leg = json!({"debit": debit, "credit": credit, "amount": amount});
    let postings = [
        json!({"operation": "open_accounts", "first": debit, "count": 2, "owner": 0, "overdraft_limit": amount}),
        json!({"operation": "set_limit", "account": debit, "overdraft_limit": i64::MAX.to_string()}),
        json!({"operation": "multi_transfer", "legs": [leg, leg], "memo": "two\nlines"}),
        build_transfer("", u64::MAX - 1, u64::MAX, (1 << 53) + 1),
        json!({"operation": "interest_run", "rate_ppb": 0, "business_date": "2026-03-31", "funding_account": debit}),
    ];
    for mut posting in postings {
        posting["transaction_id"] = posting["operation"].clone();
        let outcome = operator.post_json("transactions", &posting, 200).await;
        assert_eq!(outcome["result"], "posted", "{posting}");
        let position = parse_integer(&outcome["position"]);
        let lines = operator.read_stream(&format!("from={position}&to={position}")).await;
        for (name, value) in posting.as_object().unwrap() {
            assert_eq!(lines[0][name], *value, "{name} of {posting}");
        }
    }
    let mut answer = operator.get_json(&format!("balances?accounts={debit},{credit}"), 200).await;
    let expected = json!(["-27021597764222979", "27021597764222979"]);
    assert_eq!(select_field(answer["balances"].take(), "balance"), expected);
}

pub async fn check_waiting_and_resuming(cluster: &TestCluster) {
    let (payer, payee) = (Api::open(cluster, "bank-3"), Api::open(cluster, "bank-4"));
    let mut from = parse_integer(&payee.get_json("balances?accounts=40", 200).await["position"]);
    let path = format!("balances?accounts=40&min_position={}", from + 3);
    assert_eq!(
        payee.get_json(&format!("{path}&timeout_ms=50"), 503).await["status"],
        "unavailable"
    );

    let pay_and_resume = async {
        for id in ["first", "second", "third"] {
            let mut subscription = payee.open_stream(&format!("from={from}")).await;
            let mut line = subscription.read_line().await.unwrap();
            assert_eq!(
                line,
                json!({"type": "progress", "next_position": from.to_string(), "epoch": "0"})
            );
            payer.post_json("transactions", &build_transfer(id, 30, 40, 1), 200).await;
            while line["type"] == "progress" {
                validate_line(&line);
                line = subscription.read_line().await.unwrap();
            }
            assert_eq!(line["transaction_id"], id);
            from = parse_integer(&line["next_position"]);
        }
    };
    let (answer, ()) = tokio::join!(payee.get_json(&path, 200), pay_and_resume);
    assert_eq!(answer["balances"][0]["balance"], "3");
}
