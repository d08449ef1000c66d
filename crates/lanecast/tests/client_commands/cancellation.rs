//! `cancel` and `lookup` with IDs that are not those of their payments.

use lanecast_ledger::{Marker, build_claim_id};

use super::*;

const PAYMENTS: &str = r#"{"transaction_id":"pay-1","operation":"transfer","debit":1,"credit":2,"amount":1}
{"transaction_id":"padded  ","operation":"transfer","debit":1,"credit":2,"amount":1}
{"transaction_id":"dated","transaction_id_date":"2026-03-31","operation":"transfer","debit":1,"credit":2,"amount":1}
"#;

fn start_with_payments() -> Fixture {
    let fixture = Fixture::start_with_second_rules();
    assert_eq!(fixture.submit_rows("-", PAYMENTS, 0, "result"), ["posted"; 3]);
    fixture
}

/// Asserts that the command orders nothing and gives no status but `invalid`.
#[track_caller]
fn assert_refused(fixture: &Fixture, arguments: &str, exit_code: i32, expected: &str) {
    let position_count = fixture.order.lock().unwrap().log.len();
    let output = fixture.run_command(arguments, "");
    assert_eq!(read_stdout(&output, exit_code), "", "{arguments}");
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(message.contains(expected), "{arguments}: {message:?} lacks {expected:?}");
    assert_eq!(fixture.order.lock().unwrap().log.len(), position_count, "{arguments}");
}

fn cancel_ids(fixture: &Fixture, arguments: &str, input: &str) -> Vec<Value> {
    let arguments = format!("cancel --client bank-1 --format jsonl {arguments}");
    let answers = read_objects(&fixture.run_command(&arguments, input), 0);
    answers.iter().map(|answer| answer["result"].clone()).collect()
}

#[test]
fn an_id_that_is_posted_with_another_date_spelling_or_client_cancels_nothing() {
    let fixture = start_with_payments();
    for (arguments, exit_code, expected) in [
        ("cancel --client bank-1 lost PAY-1", 1, "\"pay-1\" is posted at position 1"),
        ("cancel --client bank-1 --id-date 2026-04-01 dated", 1, "of 2026-03-31 is posted"),
        ("cancel --client operator pay-1", 1, "of client_id=1 is posted"),
        ("cancel lost", 2, "with --client"),
        ("lookup pay-1", 1, "of client_id=1 is posted"),
        ("lookup --client bank-1 PAY-1", 1, "\"pay-1\" is posted"),
    ] {
        assert_refused(&fixture, arguments, exit_code, expected);
    }
    assert_eq!(cancel_ids(&fixture, "pay-1 lost", ""), ["posted", "cancelled"]);
    assert_eq!(cancel_ids(&fixture, "--exact-ids --id-date 2026-04-01 dated", ""), ["cancelled"]);
}

#[test]
fn a_file_with_a_doubtful_row_cancels_nothing() {
    let fixture = start_with_payments();
    let header = "debit,credit,amount,transaction_id";
    for (client, content, expected) in [
        ("bank-1", format!("{header}\n1,2,1,lost\n1,2,1,pay-"), "may be truncated"),
        ("bank-1", format!("{header}\n1,2,1,lost\n1,2,1,padded  \n"), "is posted at position 2"),
        ("bank-1", "lost\npadded  \n".to_owned(), "surrounding spaces"),
        ("bank-2", format!("{header}\n1,2,1,pay-1\n"), "does not own account 1"),
    ] {
        std::fs::write(fixture.get_path("ids.csv"), content).unwrap();
        assert_refused(&fixture, &format!("cancel --client {client} --file ids.csv"), 1, expected);
    }
    std::fs::write(fixture.get_path("ids.csv"), format!("{header}\n1,2,1, pay-1\n1,2,1, lost\n"))
        .unwrap();
    assert_eq!(cancel_ids(&fixture, "--file ids.csv", ""), ["posted", "cancelled"]);
}

#[test]
fn a_claimed_reference_is_never_reported_as_cancelled() {
    let fixture = Fixture::start_with_second_rules();
    let submit_claim = |id: Vec<u8>| {
        let claim =
            json!({"transaction_id": String::from_utf8(id).unwrap(), "operation": "cancel"});
        fixture.submit_rows("-", &claim.to_string(), 0, "result");
    };
    assert_eq!(cancel_ids(&fixture, "early", ""), ["cancelled"]);
    submit_claim(Marker::Claims.build_id(b""));
    for (reference, id) in [
        ("early", build_claim_id(b"early")),
        ("unused", build_claim_id(b"unused")),
        ("instruction", Marker::Instruction.build_id(b"instruction")),
        ("invoice", Marker::Description.build_id(b"invoice")),
    ] {
        submit_claim(id);
        let arguments = format!("cancel --client bank-1 {reference}");
        assert_refused(&fixture, &arguments, 1, "reference of a pacs.008");
    }
    submit_claim(Marker::Release.build_id(b"early"));
    assert_eq!(cancel_ids(&fixture, "early lost", ""), ["cancelled"; 2]);
}

#[test]
fn a_title_before_a_pause_is_not_cancelled() {
    let fixture = Fixture::start_with_second_rules();
    let mut child = fixture.spawn_command("cancel --client bank-1 --format jsonl");
    let mut input = child.stdin.take().unwrap();
    input.write_all(b"Payments\n").unwrap();
    let mut messages = BufReader::new(child.stderr.take().unwrap());
    let mut note = String::new();
    messages.read_line(&mut note).unwrap();
    assert!(note.contains("may be titles"), "{note}");
    input.write_all(b"transaction_id,note\nlost,x\n").unwrap();
    drop(input);
    let answers = read_objects(&child.wait_with_output().unwrap(), 0);
    assert_eq!(Vec::from_iter(answers.iter().map(|answer| &answer["transaction_id"])), ["lost"]);
}

#[test]
fn a_repeated_cancellation_submits_only_the_open_ids() {
    let fixture = start_with_payments();
    cancel_ids(&fixture, "first", "");
    fixture.order.lock().unwrap().submitted_ids.clear();
    assert_eq!(cancel_ids(&fixture, "-f -", "pay-1\nfirst\nsecond\n").len(), 3);
    let order = fixture.order.lock().unwrap();
    assert!(order.submitted_ids.iter().all(|id| id == b"second"), "{:?}", order.submitted_ids);
}

#[test]
fn a_final_id_without_a_result_fails_the_command() {
    let fixture = start_with_payments();
    fixture.order.lock().unwrap().omits_results = true;
    let output = fixture.run_command("lookup --client bank-1 --timeout 5 pay-1", "");
    assert!(read_stdout(&output, 1).contains("final at position 1: no result"));
}
