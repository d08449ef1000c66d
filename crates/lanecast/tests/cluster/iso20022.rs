//! pacs.008, pacs.002 and camt.053 through `submit` and `statement`, against a real cluster.

mod faults;
mod identity;

use std::fs;

use lanecast_ledger::{AccountId, Operation};

use crate::http::api::Api;
use crate::support::*;

const PAYMENTS: &str = include_str!("../../../../examples/iso20022/payments.xml");
const ACCOUNTS: &str = include_str!("../../../../examples/iso20022/accounts.csv");

/// Returns the text of each element `name` of a well-formed document.
fn find_texts(document: &str, name: &str) -> Vec<String> {
    let document = roxmltree::Document::parse(document).unwrap();
    let elements = document.descendants().filter(|node| node.tag_name().name() == name);
    elements.map(|node| node.text().unwrap().to_owned()).collect()
}

/// The serial reference has no `cancel`.
fn find_claim_result(posting: &Posting) -> Option<&'static str> {
    matches!(Operation::decode(&posting.payload), Ok((Operation::Cancel {}, _)))
        .then_some("cancelled")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn message_is_checked_settled_once_and_stated() {
    let mut cluster = TestCluster::start_with_options(|options| options.http_node_count = 1).await;
    let directory = tempfile::tempdir().unwrap();
    let write_file = |name, text: &str| fs::write(directory.path().join(name), text).unwrap();
    write_file("accounts.csv", ACCOUNTS);
    write_file("payments.xml", PAYMENTS);
    write_file("wrong-sum.xml", &PAYMENTS.replace("902.5<", "902.6<"));
    write_file("other-invoice.xml", &PAYMENTS.replace("invoice-1", "invoice-3"));
    let run_client = async |arguments: &str, exit_code| {
        let mut command = cluster.build_command(&format!("{arguments} --account-map accounts.csv"));
        command.current_dir(&directory).env("LANECAST_CLIENT", "bank-1");
        run_command(&mut command, exit_code).await
    };

    let (report, errors) = run_client("submit wrong-sum.xml", 1).await;
    assert!(errors.contains("line 4: CtrlSum"), "{errors}");
    assert_eq!(find_texts(&report, "Cd"), ["AM10"]);
    assert_eq!(run_client("submit payments.xml --check", 0).await.0, "");
    let (statement, _) = run_client("statement 10 --format camt.053", 0).await;
    assert_eq!(find_texts(&statement, "Amt"), ["0.00", "0.00"]);

    for _ in 0..2 {
        let (report, _) = run_client("submit payments.xml", 0).await;
        assert_eq!(find_texts(&report, "GrpSts"), ["PART"]);
        assert_eq!(find_texts(&report, "TxSts"), ["ACSC", "RJCT"]);
        assert_eq!(find_texts(&report, "Cd"), ["AM04"]);
    }
    let (report, _) = run_client("submit other-invoice.xml", 1).await;
    assert_eq!(find_texts(&report, "Cd"), ["AM05", "AM04"]);
    let (rows, _) = run_client("submit payments.xml --format jsonl", 0).await;
    assert!(rows.starts_with(r#"{"line":13,"transaction_id":"pay-1","status":"duplicate""#));

    let (statement, _) = run_client("statement 20 21 --client bank-2 --format camt.053", 0).await;
    assert_eq!(find_texts(&statement, "Amt"), ["0.00", "0.00", "0.00", "2.50", "2.50"]);
    assert_eq!(find_texts(&statement, "TxId"), ["pay-1"]);
    let booking_time = find_texts(&statement, "DtTm").pop().unwrap();
    // The order ends with a rejected transaction, which is in no statement.
    let uncovered =
        Operation::Transfer { debit: AccountId(10), credit: AccountId(20), amount: 9999 };
    cluster.submit_postings([Posting::new(1, "uncovered", &uncovered)]).await;
    for (until, expected) in [(booking_time.as_str(), "CLBD"), ("2200-01-01", "ITBD")] {
        let arguments = format!("statement 10 --format camt.053 --until {until}");
        assert_eq!(find_texts(&run_client(&arguments, 0).await.0, "Cd")[1], expected);
        let is_interim = expected == "ITBD";
        let mut command =
            cluster.build_command(&format!("statement 10 --format csv --until {until}"));
        let (rows, note) = run_command(&mut command, 0).await;
        assert_eq!(
            [rows.contains("interim_balance"), !rows.contains("closing_balance"), !note.is_empty()],
            [is_interim; 3]
        );
        let mut query = Some(format!("account=10&limit=1&until={until}"));
        while let Some(text) = query {
            let page =
                Api::open(&cluster, "bank-1").get_json(&format!("statement?{text}"), 200).await;
            assert_eq!(page["is_interim"], is_interim, "{text}");
            query = page["next"].as_str().map(String::from);
        }
    }
    // Without `--until`, the period ends with the last posted transaction, whatever the command's clock shows.
    assert_eq!(find_texts(&statement, "ToDtTm"), [booking_time.as_str(); 2]);
    let (statement, errors) = run_client("statement 10 11 --format camt.053", 2).await;
    assert!(errors.contains("no row for account 11"), "{errors}");
    assert!(roxmltree::Document::parse(&statement).is_err());

    let mut command = cluster.build_command("statement 10 20 --client bank-1 --format csv");
    let (rows, _) = run_command(&mut command, 2).await;
    assert!(
        rows.contains("closing_balance") && rows.ends_with("\n\"INCOMPLETE: the command failed\n"),
        "{rows}"
    );

    let order = cluster.verify_order_with_rules(&[], find_claim_result).await;
    assert!(order.balances.contains(&(21, 250)), "{:?}", order.balances);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn dated_ids_are_scoped_by_the_settlement_date() {
    let (cluster, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    fs::write(directory.path().join("accounts.csv"), ACCOUNTS).unwrap();
    run_command(&mut cluster.build_command("set-id-policy business-date 1"), 0).await;
    let submit_file = async |message_id: &str, date: &str, flag: &str, exit_code| {
        let message = PAYMENTS.replace("2026-03-31", date).replace("file-1", message_id);
        fs::write(directory.path().join("a.xml"), message).unwrap();
        let arguments = format!("submit a.xml --client bank-1 --account-map accounts.csv {flag}");
        run_command(cluster.build_command(&arguments).current_dir(&directory), exit_code).await.0
    };
    for (message_id, date, expected, exit_code) in [
        ("file-1", "2026-03-30", "ACSC", 0),
        ("file-2", "2026-03-31", "ACSC", 0),
        ("file-2", "2026-03-31", "ACSC", 0),
        ("file-2", "2026-04-01", "PDNG", 1),
    ] {
        let report = submit_file(message_id, date, "--dated-ids", exit_code).await;
        assert_eq!(find_texts(&report, "TxSts")[0], expected, "{report}");
    }
    let report = submit_file("file-2", "2026-03-31", "", 1).await;
    assert_eq!(find_texts(&report, "TxSts"), ["PDNG", "PDNG"]);
    assert!(find_texts(&report, "AddtlInf")[0].contains("date"), "{report}");
    let mut command =
        cluster.build_command("statement 21 --format camt.053 --account-map accounts.csv");
    let (statement, _) = run_command(command.current_dir(&directory), 0).await;
    assert_eq!(find_texts(&statement, "TxId"), ["pay-1", "pay-1"]);
    assert_eq!(find_texts(&statement, "IntrBkSttlmDt"), ["2026-03-30", "2026-03-31"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn map_must_agree_with_the_currencies_of_the_ledger() {
    let (cluster, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let write_file = |name, text: &str| fs::write(directory.path().join(name), text).unwrap();
    write_file("payments.xml", PAYMENTS);
    write_file("accounts.csv", "identifier,account,currency\nAAAADEFF,100,EUR\nBBBBFRPP,101,EUR\n");
    write_file(
        "open.csv",
        "transaction_id,operation,first,count,owner,overdraft_limit,currency\n\
         yen,open_accounts,100,2,1,1000000,JPY\n",
    );
    run_command(cluster.build_command("submit open.csv").current_dir(&directory), 0).await;
    for arguments in ["submit payments.xml", "statement 100 --format camt.053"] {
        let arguments = format!("{arguments} --client bank-1 --account-map accounts.csv");
        let (output, errors) =
            run_command(cluster.build_command(&arguments).current_dir(&directory), 2).await;
        assert_eq!(output, "");
        assert!(errors.contains("has EUR in the account map, but JPY in the ledger"), "{errors}");
    }
    let (answer, _) =
        run_command(&mut cluster.build_command("lookup pay-1 --client bank-1"), 1).await;
    assert!(answer.contains("not_seen"), "{answer}");
}
