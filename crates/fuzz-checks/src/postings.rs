//! The CSV and JSON Lines of `lanecast submit`.

use lanecast_ledger::Operation;
use lanecast_postings::{CsvWriter, Posting, ReadOptions, Record, RowReader, TRANSACTION_COLUMNS};
use lanecast_protocol::{ClientId, Position, Refusal, ResultCode, Transaction};

/// Line numbers ascend within the input. A valid row is within the size limits, and is read back
/// unchanged from its export.
pub fn check_lines(input: &[u8]) -> bool {
    let Ok(mut reader) = RowReader::open_postings(input, ReadOptions::default()) else {
        return false;
    };
    let line_count_max = input.split(|byte| b"\r\n".contains(byte)).count() as u64;
    let (mut is_accepted, mut line_number, mut postings) = (true, 0, Vec::new());
    while let Ok(Some(row)) = reader.read_row().inspect_err(|_| is_accepted = false) {
        assert!((line_number + 1..=line_count_max).contains(&row.line_number), "{row:?}");
        line_number = row.line_number;
        is_accepted &= row.content.is_ok();
        postings.extend(row.content);
    }
    let export = write_csv(&postings);
    // An account number may look rounded.
    let options = ReadOptions { trusts_ids: true, ..ReadOptions::default() };
    let mut reader = RowReader::open_postings(&export[..], options).unwrap();
    for posting in postings {
        assert_eq!(Refusal::check_sizes(&posting.id, &posting.payload), Ok(()));
        Operation::decode(&posting.payload).unwrap();
        assert_eq!(reader.read_row().unwrap().unwrap().content, Ok(posting));
    }
    is_accepted
}

fn write_csv(postings: &[Posting]) -> Vec<u8> {
    let mut output = Vec::new();
    let mut writer = CsvWriter::new(&mut output, TRANSACTION_COLUMNS).unwrap();
    for Posting { id, payload } in postings {
        let transaction = Transaction { client_id: ClientId(1), id, payload };
        let record = Record::from_transaction(Position(0), transaction, ResultCode::SUCCESS, None);
        writer.write_record(&record).unwrap();
    }
    drop(writer);
    output
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let (mut lines, mut postings) = (String::new(), Vec::new());
    for (_, operation) in crate::ledger::build_operations() {
        let fields = &serde_json::to_string::<Operation>(&operation).unwrap()[1..];
        lines += &format!(
            "{{\"transaction_id\":\"a\",\"memo\":\"ff\",\"memo_encoding\":\"hex\",{fields}\r\n"
        );
        postings.push(Posting::new(b"007".into(), &operation, b"=\"a\",\nb").unwrap());
    }
    let spreadsheet =
        "\u{feff}Title\r\nTransaction ID;Debit;Credit;Amount;Memo\r\na;1;2;3; \"b\"\r\n";
    let dated = "transaction_id,transaction_id_date,debit,credit,amount\na,2026-03-31,1,2,3\n";
    vec![lines.into(), dated.into(), write_csv(&postings), spreadsheet.into()]
}
