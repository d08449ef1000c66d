//! One payment has one identity, whichever release, map and references submit it.

use lanecast_protocol::HistoryPolicy;

use super::*;
use crate::archive::{build_retention, trim_first_positions};

const UETR: &str = "<UETR>7a1c9d52-0b3e-4f68-8a14-2d5e6f708192</UETR>";
/// The transactions that release 0.4.0 submits for the example.
const RELEASED_ROWS: &str = r#"{"transaction_id":"pay-1","operation":"transfer","debit":10,"credit":21,"amount":250,"memo":"{\"end_to_end_id\":\"invoice-1\",\"settlement_date\":\"2026-03-31\",\"debtor\":\"Café & Bar\",\"debtor_account\":\"DE89370400440532013000\",\"creditor\":\"Bakery\",\"creditor_account\":\"FR1420041010050500013M02606\",\"remittance\":\"Bread\"}"}
{"transaction_id":"3f2b8c1e-5a47-4d09-9b6e-7c1d2e8f4a30","operation":"transfer","debit":10,"credit":20,"amount":90000,"memo":"{\"end_to_end_id\":\"invoice-2\",\"settlement_date\":\"2026-03-31\",\"debtor\":\"Tenant\",\"creditor\":\"Landlord\",\"creditor_account\":\"4711\"}"}
"#;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn settled_transfer_stays_settled_and_is_not_paid_again() {
    let (mut cluster, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let write_file = |name, text: &str| fs::write(directory.path().join(name), text).unwrap();
    let run_client = async |arguments: &str, exit_code| {
        let mut command = cluster.build_command(arguments);
        run_command(command.current_dir(&directory).env("LANECAST_CLIENT", "bank-1"), exit_code)
            .await
    };
    let submit_message = async |message: &str, accounts: &str, flags: &str, exit_code| {
        write_file("a.xml", message);
        write_file("a.csv", accounts);
        run_client(&format!("submit a.xml --account-map a.csv {flags}"), exit_code).await
    };
    write_file("released.jsonl", RELEASED_ROWS);
    run_client("submit released.jsonl", 0).await;

    let with_uetr = PAYMENTS.replace("</TxId>", &format!("</TxId>{UETR}"));
    let (without_iban, without_bank) =
        (ACCOUNTS.replace("FR14", "X"), ACCOUNTS.replace("BBBBFRPP", "X"));
    let mut positions = Vec::new();
    for (message, accounts) in [
        (PAYMENTS, without_bank.as_str()),
        (&with_uetr, ACCOUNTS),
        (PAYMENTS, ACCOUNTS),
        (PAYMENTS, &without_iban),
        (&PAYMENTS.replace("CLRG", "INDA").replace("<TxId>pay-1</TxId>", UETR), ACCOUNTS),
    ] {
        let (report, _) = submit_message(message, accounts, "", 0).await;
        assert_eq!(find_texts(&report, "TxSts"), ["ACSC", "RJCT"], "{report}");
        assert_eq!(find_texts(&report, "Cd").last().unwrap(), "AM04");
        positions.push(find_texts(&report, "ClrSysRef"));
    }
    positions.dedup();
    assert_eq!(positions.len(), 1, "{positions:?}");

    let (report, errors) = submit_message(PAYMENTS, ACCOUNTS, "--client operator", 2).await;
    assert!(report.is_empty() && errors.contains("account 10 belongs to client 1"), "{errors}");

    // The first transfer's claim is new, and its ID is taken. The second waits for it.
    write_file("other.csv", "transaction_id,debit,credit,amount\npay-2,10,20,1\n");
    run_client("submit other.csv", 0).await;
    let message = PAYMENTS.replace("pay-1", "pay-2").replace("3f2b", "4f2b");
    let (report, _) = submit_message(&message, ACCOUNTS, "--sequential", 1).await;
    assert_eq!(find_texts(&report, "Cd"), ["AM05", "AM04"]);

    // A cancellation follows the claims, and holds for every later version.
    let uetr = UETR.replace("7a1c", "8a1c");
    write_file(
        "b.xml",
        &with_uetr.replace("3f2b", "5f2b").replace("<UETR>5f2b", "<TxId>pay-3</TxId><UETR>5f2b"),
    );
    write_file("c.xml", &PAYMENTS.replace("3f2b", "5f2b").replace("invoice-1", "invoice-9"));
    let (_, errors) = run_client("cancel --file c.xml --account-map a.csv", 1).await;
    assert!(errors.contains("nothing was cancelled"), "{errors}");
    for command in ["cancel", "cancel", "lookup"] {
        let (rows, _) = run_client(&format!("{command} --file b.xml --account-map a.csv"), 0).await;
        let rows = Vec::from_iter(rows.lines());
        assert!(rows[0].starts_with("\"pay-1\" final") && rows[0].contains("posted"), "{rows:?}");
        assert!(rows[1].starts_with("\"5f2b") && rows[1].contains("cancelled"), "{rows:?}");
    }
    let (_, errors) = run_client("cancel PAY-3", 1).await;
    assert!(errors.contains("a reference of a pacs.008 transfer"), "{errors}");
    let message = PAYMENTS.replace(
        "<UETR>3f2b8c1e-5a47-4d09-9b6e-7c1d2e8f4a30</UETR>",
        &format!("<TxId>pay-3</TxId>{uetr}"),
    );
    let (report, _) = submit_message(&message, ACCOUNTS, "", 1).await;
    assert!(find_texts(&report, "AddtlInf")[0].contains("was cancelled"), "{report}");

    // Its other references are not IDs.
    for reference in ["invoice-1", "file-1"] {
        let (_, errors) = run_client(&format!("cancel {reference}"), 1).await;
        assert!(errors.contains("a reference of a pacs.008 transfer"), "{errors}");
    }
    // A message that arrives after a cancellation leaves that answer unchanged.
    let (cancelled_row, _) = run_client("cancel pay-4", 0).await;
    let message = PAYMENTS.replace("pay-1", "pay-4");
    let (report, _) = submit_message(&message, ACCOUNTS, "", 1).await;
    assert!(find_texts(&report, "AddtlInf")[0].contains("was cancelled"), "{report}");
    for command in ["cancel pay-4", "lookup pay-4"] {
        assert_eq!(run_client(command, 0).await.0, cancelled_row);
    }
    let (row, _) = run_client("lookup 5f2b8c1e-5a47-4d09-9b6e-7c1d2e8f4a30", 0).await;
    assert!(row.contains("cancelled"), "{row}");
    // A file's cancellation covers the other references of a transfer whose ID is already cancelled.
    run_client("cancel 6f2b8c1e-5a47-4d09-9b6e-7c1d2e8f4a30", 0).await;
    let message = PAYMENTS.replace("<UETR>3f2b", "<TxId>pay-5</TxId><UETR>6f2b");
    write_file("d.xml", &message);
    run_client("cancel --file d.xml --account-map a.csv", 0).await;
    let (report, _) = submit_message(&message.replace("6f2b", "9f2b"), ACCOUNTS, "", 1).await;
    assert!(find_texts(&report, "AddtlInf")[0].contains("was cancelled"), "{report}");

    let order = cluster.verify_order_with_rules(&[], find_claim_result).await;
    assert!(
        order.balances.contains(&(21, 250)) && order.balances.contains(&(20, 1)),
        "{:?}",
        order.balances
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn resend_is_neither_paid_nor_rejected_after_its_history_is_discarded() {
    let mut cluster = TestCluster::start_with_options(|options| {
        options.retention = build_retention(HistoryPolicy::Discard, "");
        options.retention.archive_url = None;
    })
    .await;
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("a.csv"), ACCOUNTS).unwrap();
    let submit_message = async |cluster: &TestCluster, message: &str, exit_code| {
        fs::write(directory.path().join("a.xml"), message).unwrap();
        let mut command = cluster.build_command("submit a.xml --client bank-1 --account-map a.csv");
        run_command(command.current_dir(&directory), exit_code).await.0
    };
    let with_uetr = PAYMENTS.replace("</TxId>", &format!("</TxId>{UETR}"));
    submit_message(&cluster, &with_uetr, 0).await;
    let run_client = async |cluster: &TestCluster, arguments: &str, exit_code| {
        let mut command = cluster.build_command(&format!("{arguments} --client bank-1"));
        run_command(command.current_dir(&directory), exit_code).await
    };
    let row = "transaction_id,debit,credit,amount\npay-2,10,20,1\n";
    fs::write(directory.path().join("other.csv"), row).unwrap();
    run_client(&cluster, "submit other.csv", 0).await;
    trim_first_positions(&cluster).await;
    // A replica serves recent positions from its memory.
    cluster.restart_all_processes().await;

    assert_eq!(
        find_texts(&submit_message(&cluster, &with_uetr, 0).await, "TxSts"),
        ["ACSC", "RJCT"]
    );
    let report = submit_message(&cluster, PAYMENTS, 1).await;
    assert_eq!(find_texts(&report, "TxSts"), ["PDNG", "RJCT"]);
    assert!(
        find_texts(&report, "AddtlInf").concat().contains("no longer in the history"),
        "{report}"
    );

    let cancel_message = async |message: &str, exit_code| {
        fs::write(directory.path().join("a.xml"), message).unwrap();
        run_client(&cluster, "cancel --file a.xml --account-map a.csv", exit_code).await
    };
    let (rows, _) = cancel_message(&with_uetr, 0).await;
    assert!(rows.contains("posted"), "{rows}");
    let (rows, errors) = cancel_message(&PAYMENTS.replace("pay-1", "pay-2"), 1).await;
    assert!(!rows.contains("posted") && errors.contains("no longer in the history"), "{errors}");
}
