//! `--decimal-places` with accounts whose currency has another number of them.

use super::*;

const HEADER: &str =
    "transaction_id,operation,debit,credit,amount,first,count,owner,overdraft_limit,currency\n";

#[test]
fn an_amount_is_not_scaled_by_the_decimal_places_of_another_currency() {
    let fixture = Fixture::start_with_second_rules();
    let openings =
        "eur,open_accounts,,,,10,2,1,1000000,EUR\njpy,open_accounts,,,,20,2,1,1000000,JPY\n";
    read_stdout(&fixture.run_command("submit", &format!("{HEADER}{openings}")), 0);
    // The account 15 does not exist.
    let rows = "a,transfer,10,11,12.50,,,,,\nb,transfer,15,11,1,,,,,\nc,transfer,20,21,5000,,,,,\n";
    let payments = format!("{HEADER}{rows}");
    std::fs::write(fixture.get_path("payments.csv"), &payments).unwrap();
    let errors = fixture.submit_rows("payments.csv --decimal-places 2", "", 1, "error");
    assert!(
        errors.len() == 1 && errors[0].as_str().unwrap().contains("20 is in JPY"),
        "{errors:?}"
    );
    assert_eq!(fixture.get_balance(11), 0);
    let statuses = fixture.submit_rows("--decimal-places 2", &payments, 1, "status");
    assert_eq!(statuses, ["ordered", "ordered", "invalid"]);
    assert_eq!([fixture.get_balance(11), fixture.get_balance(21)], [1250, 0]);
    fixture.submit_rows("--decimal-places 2 --trust-decimal-places", &payments, 0, "status");
    assert_eq!(fixture.get_balance(21), 500_000);
}

#[test]
fn the_currency_of_an_opening_applies_to_its_limit_and_to_later_rows() {
    let fixture = Fixture::start_with_second_rules();
    let rows = "a,open_accounts,,,,20,2,0,50,JPY\nb,open_accounts,,,,30,2,0,0,KWD\nc,transfer,31,30,5,,,,,\n";
    std::fs::write(fixture.get_path("rows.csv"), format!("{HEADER}{rows}")).unwrap();
    let output = fixture.run_command("submit rows.csv --decimal-places 2 --format jsonl", "");
    let answers = read_objects(&output, 1);
    assert_eq!(Vec::from_iter(answers.iter().map(|answer| &answer["transaction_id"])), ["a", "c"]);
    assert_eq!(fixture.order.lock().unwrap().log.len(), 1);
}
