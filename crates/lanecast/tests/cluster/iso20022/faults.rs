//! The report and the statement of a large message agree with the order, whatever fails meanwhile.

use std::collections::BTreeMap;
use std::process::Stdio;

use lanecast_ledger::{Frozen, HoldId};
use lanecast_protocol::ResultCode;

use super::*;
use crate::clearing::submit_and_name_results;

const TRANSFER_COUNT: u64 = 20_000;

/// Transfer `n` pays `n % 7 + 1` cents to bank 2, or to the frozen account of bank 3 if `n` ends in 0.
fn build_message() -> String {
    let build_transfer = |index: u64| {
        let (cents, creditor) =
            (index % 7 + 1, if index.is_multiple_of(10) { "CCCCITMM" } else { "BBBBFRPP" });
        format!(
            "<CdtTrfTxInf><PmtId><TxId>t{index}</TxId></PmtId>\
             <IntrBkSttlmAmt Ccy=\"EUR\">0.0{cents}</IntrBkSttlmAmt>\
             <DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></DbtrAgt>\
             <CdtrAgt><FinInstnId><BICFI>{creditor}</BICFI></FinInstnId></CdtrAgt></CdtTrfTxInf>\n"
        )
    };
    format!(
        "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08\"><FIToFICstmrCdtTrf>\
         <GrpHdr><MsgId>large</MsgId><NbOfTxs>{TRANSFER_COUNT}</NbOfTxs></GrpHdr>\n{}\
         </FIToFICstmrCdtTrf></Document>",
        String::from_iter((0..TRANSFER_COUNT).map(build_transfer))
    )
}

/// Returns the signed cents of each element `name` of a camt.053.
fn list_signed_amounts(statement: &str, name: &str) -> Vec<i64> {
    let document = roxmltree::Document::parse(statement).unwrap();
    let elements = document.descendants().filter(|node| node.tag_name().name() == name);
    Vec::from_iter(elements.map(|element| {
        let [amount, side] = ["Amt", "CdtDbtInd"].map(|name| {
            element.children().find(|node| node.tag_name().name() == name).unwrap().text().unwrap()
        });
        amount.replace('.', "").parse::<i64>().unwrap() * if side == "DBIT" { -1 } else { 1 }
    }))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn message_is_settled_once_across_a_killed_command_and_a_killed_leader() {
    settle_message_across_faults(TRANSFER_COUNT).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn message_is_settled_once_across_faults_during_its_claims() {
    settle_message_across_faults(0).await;
}

/// The faults follow the first `skipped_count` positions. Each transfer has one claim, and all precede the payments.
async fn settle_message_across_faults(skipped_count: u64) {
    let (mut cluster, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    fs::write(directory.path().join("accounts.csv"), format!("{ACCOUNTS}CCCCITMM,30,EUR\n"))
        .unwrap();
    fs::write(directory.path().join("large.xml"), build_message()).unwrap();
    let (debit, credit, hold) = (AccountId(10), AccountId(20), HoldId(1));
    // The limit covers about nine tenths of the transfers, so that results depend on the order.
    for (client, id, operation, expected) in [
        (
            OPERATOR,
            "limit",
            Operation::SetLimit { account: debit, overdraft_limit: 66_000 },
            "posted",
        ),
        (
            OPERATOR,
            "freeze",
            Operation::FreezeAccount { account: AccountId(30), frozen: Frozen::Credits },
            "posted",
        ),
        (
            1,
            "reserve",
            Operation::Reserve { debit, credit, amount: 900, hold, timeout_ms: u32::MAX },
            "posted",
        ),
        (2, "post", Operation::Post { debit, credit, amount: 800, hold }, "posted"),
        (1, "t1", Operation::Cancel {}, "cancelled"),
    ] {
        let results =
            submit_and_name_results(&cluster, [Posting::new(client, id, &operation)]).await;
        assert_eq!(results, [expected]);
    }
    let build_command = |cluster: &TestCluster, arguments: &str| {
        let mut command = cluster.build_command(&format!("{arguments} --account-map accounts.csv"));
        command.current_dir(&directory).env("LANECAST_CLIENT", "bank-1");
        command
    };
    crate::permissions::limit_transaction_rate(&cluster, 6000).await;
    let reader = cluster.open_reader(OPERATOR);
    let fetch_end = async || reader.fetch_head_position().await.unwrap();
    let fetch_head = async || fetch_end().await.0.saturating_sub(skipped_count);

    let mut first =
        build_command(&cluster, "submit large.xml").stdout(Stdio::null()).spawn().unwrap();
    wait_until("the first command has submitted", async || fetch_head().await > 1000).await;
    first.kill().await.unwrap();
    let start = fetch_head().await;
    assert!(start < TRANSFER_COUNT - 1000, "the first command has reached position={start}");
    let mut command = build_command(&cluster, "submit large.xml");
    let ((report, _), ()) = tokio::join!(run_command(&mut command, 1), async {
        wait_until("the second command has submitted", async || fetch_head().await > start + 1000)
            .await;
        cluster.kill_node("lane-east-1").unwrap();
    });

    let order = cluster.read_transactions(fetch_end().await).await;
    let rows = order.iter().enumerate().filter(|(_, (posting, _))| posting.id.starts_with(b"t"));
    let rows = Vec::from_iter(
        rows.map(|(position, (posting, result))| (posting.id.clone(), (position, *result))),
    );
    let outcomes = BTreeMap::from_iter(rows.clone());
    assert_eq!([rows.len(), outcomes.len()], [TRANSFER_COUNT as usize; 2]);
    let (mut statuses, mut positions, mut paid_cents) = (Vec::new(), Vec::new(), 800);
    for index in 0..TRANSFER_COUNT {
        let (position, result) = outcomes[format!("t{index}").as_bytes()];
        let is_posted = result == ResultCode::SUCCESS;
        statuses.push(if is_posted { "ACSC" } else { "RJCT" });
        positions.extend((index != 1).then(|| position.to_string()));
        paid_cents += if is_posted { index as i64 % 7 + 1 } else { 0 };
    }
    assert!(
        find_texts(&report, "TxSts") == statuses && find_texts(&report, "ClrSysRef") == positions
    );
    let codes = find_texts(&report, "Cd");
    let count_codes = |expected| codes.iter().filter(|&code| code == expected).count();
    assert_eq!([count_codes("AC06"), count_codes("AM05")], [TRANSFER_COUNT as usize / 10, 1]);
    assert!(count_codes("AM04") > 0);

    for (arguments, sign) in [("10", -1), ("20 --client bank-2", 1)] {
        let mut command =
            build_command(&cluster, &format!("statement {arguments} --format camt.053"));
        let (statement, _) = run_command(&mut command, 0).await;
        assert_eq!(list_signed_amounts(&statement, "Bal"), [0, sign * paid_cents]);
        assert_eq!(list_signed_amounts(&statement, "Ntry").iter().sum::<i64>(), sign * paid_cents);
    }
}
