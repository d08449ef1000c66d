//! The JSON Lines of `lanecast submit`. Its reader is in a binary crate, so its source is included.

#[path = "../../lanecast/src/commands/posting_input.rs"]
mod posting_input;

/// The one item that `posting_input` imports from its own crate.
mod output {
    #[derive(serde::Deserialize)]
    #[serde(rename_all = "snake_case")]
    pub enum Encoding {
        Hex,
    }
}

use lanecast_ledger::Operation;
use lanecast_protocol::Refusal;
use posting_input::PostingReader;

/// Each line is reported with its own number and offset, and a valid one is within the size limits.
pub fn check_lines(input: &[u8]) -> bool {
    let mut reader = PostingReader::new(input);
    let mut is_accepted = true;
    while let Some(line) = reader.read_line().unwrap() {
        let prefix = &input[..line.end_offset as usize];
        assert_eq!(prefix.split_inclusive(|&byte| byte == b'\n').count() as u64, line.number);
        is_accepted &= line.payload.is_ok();
        if let Ok(payload) = line.payload {
            assert_eq!(Refusal::check_sizes(&line.id.unwrap(), &payload), Ok(()));
            Operation::decode(&payload).unwrap();
        }
    }
    is_accepted
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let format_line = |(_, operation)| {
        let fields = &serde_json::to_string::<Operation>(&operation).unwrap()[1..];
        format!("{{\"transaction_id\":\"a\",\"memo\":\"ff\",\"memo_encoding\":\"hex\",{fields}\r\n")
    };
    vec![crate::ledger::build_operations().into_iter().map(format_line).collect::<String>().into()]
}
