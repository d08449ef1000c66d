//! A history in memory, and writers for both file formats.

use std::fmt::Write;
use std::fs;

use lanecast_checker::{
    Attempt, Findings, Status, check_history, check_traces, compute_id_fingerprint,
    compute_payload_fingerprint,
};
use tempfile::TempDir;

pub const TRANSACTION_COUNT: u64 = 100;
pub const REPLICAS: [&str; 3] = ["replica-east-1", "replica-east-2", "replica-west-1"];

/// Indexes into `History::logs`.
pub const FIRST_LOG: usize = 0;
pub const KILLED_LOG: usize = 1;
pub const RESTARTED_LOG: usize = 2;
pub const LAST_LOG: usize = 3;

#[derive(Clone, Copy)]
pub struct Transaction {
    pub client_id: u32,
    pub id: u64,
    pub payload: u128,
}

#[derive(Clone, Copy)]
pub struct Call {
    pub transaction: Transaction,
    pub start_us: u64,
    pub end_us: u64,
    pub status: &'static str,
    pub position: Option<u64>,
    pub result: Option<u16>,
}

#[derive(Clone, Copy)]
pub struct Row {
    pub position: u64,
    pub transaction: Transaction,
    pub result: u16,
    pub applied_us: u64,
}

pub struct Log {
    pub replica: &'static str,
    pub incarnation: u32,
    pub rows: Vec<Row>,
}

pub struct History {
    pub calls: Vec<Call>,
    pub logs: Vec<Log>,
}

/// Returns the row at `position` of a clean log. Clients share IDs, and a block has four rows.
pub fn build_row(position: u64) -> Row {
    let (client_id, id) = ((position % 5) as u32, position / 5);
    Row {
        position,
        transaction: Transaction { client_id, id, payload: position.into() },
        result: position.is_multiple_of(7).into(),
        applied_us: 1100 + position / 4 * 40,
    }
}

impl History {
    /// Builds a history in which `calls[p]` is ordered at position `p`. A call starts at
    /// `1000 + 10 p` and takes 50 us, so it overlaps the five calls on either side.
    pub fn build_clean() -> History {
        let rows: Vec<Row> = (0..TRANSACTION_COUNT).map(build_row).collect();
        let build_call = |row: &Row| Call {
            transaction: row.transaction,
            start_us: 1000 + 10 * row.position,
            end_us: 1050 + 10 * row.position,
            status: "ordered",
            position: Some(row.position),
            result: Some(row.result),
        };
        let build_log = |replica_index: usize, incarnation, rows: &[Row]| Log {
            replica: REPLICAS[replica_index],
            incarnation,
            rows: rows.to_vec(),
        };
        History {
            calls: rows.iter().map(build_call).collect(),
            logs: vec![
                build_log(0, 0, &rows),
                build_log(1, 9, &rows[..40]),
                build_log(1, 10, &rows),
                build_log(2, 0, &rows),
            ],
        }
    }

    /// Adds a late second call for the transaction at `position`.
    pub fn add_retry(&mut self, position: usize, status: &'static str) -> &mut Call {
        let retry = Call { start_us: 5000, end_us: 5050, ..self.calls[position] };
        self.calls.push(retry);
        self.set_status(self.calls.len() - 1, status)
    }

    /// Sets the status of a call, and clears the fields that `status` does not carry.
    pub fn set_status(&mut self, call_index: usize, status: &'static str) -> &mut Call {
        let call = &mut self.calls[call_index];
        call.status = status;
        let is_acknowledged = matches!(status, "ordered" | "duplicate");
        call.result = call.result.filter(|_| is_acknowledged);
        call.position = call.position.filter(|_| is_acknowledged || status == "conflict");
        call
    }

    /// Edits the row at `position` in every log that has it.
    pub fn edit_rows(&mut self, position: u64, edit: impl Fn(&mut Row)) {
        let rows = self.logs.iter_mut().flat_map(|log| &mut log.rows);
        rows.filter(|row| row.position == position).for_each(edit);
    }

    /// Writes the traces and the CSV files to one new directory.
    pub fn write_files(&self) -> TempDir {
        let directory = TempDir::new().unwrap();
        let write_file = |name: &str, bytes| fs::write(directory.path().join(name), bytes).unwrap();
        write_file("attempts.csv", encode_attempts_csv(&self.calls));
        for Log { replica, incarnation, rows } in &self.logs {
            write_file(&format!("trace-{replica}-{incarnation}.bin"), encode_trace(rows));
            write_file(&format!("applied-{replica}-{incarnation}.csv"), encode_applied_csv(rows));
        }
        directory
    }

    pub fn build_attempts(&self) -> Vec<Attempt> {
        let build_attempt =
            |&Call { transaction, start_us, end_us, status, position, result }: &_| {
                let (id_fingerprint, payload_fingerprint) = compute_fingerprints(transaction);
                let status = Status::from_name(status).unwrap();
                Attempt {
                    id_fingerprint,
                    payload_fingerprint,
                    start_us,
                    end_us,
                    status,
                    position,
                    result,
                }
            };
        self.calls.iter().map(build_attempt).collect()
    }

    /// Returns the findings from the traces and those from the CSV files in `directory`.
    pub fn check_files(&self, directory: &TempDir) -> [Findings; 2] {
        [
            check_traces(&self.build_attempts(), directory.path(), &REPLICAS).unwrap(),
            check_history(directory.path()).unwrap(),
        ]
    }
}

fn compute_fingerprints(Transaction { client_id, id, payload }: Transaction) -> (u64, u64) {
    let id_fingerprint = compute_id_fingerprint(client_id, &id.to_be_bytes());
    (id_fingerprint, compute_payload_fingerprint(&payload.to_be_bytes()))
}

fn encode_trace(rows: &[Row]) -> Vec<u8> {
    let mut bytes = Vec::new();
    let is_same_block = |row: &Row, next: &Row| {
        next.position == row.position + 1 && next.applied_us == row.applied_us
    };
    for block in rows.chunk_by(is_same_block) {
        bytes.extend(block[0].position.to_le_bytes());
        bytes.extend(block[0].applied_us.to_le_bytes());
        bytes.extend((block.len() as u32).to_le_bytes());
        for row in block {
            let (id_fingerprint, payload_fingerprint) = compute_fingerprints(row.transaction);
            bytes.extend(id_fingerprint.to_le_bytes());
            bytes.extend(&payload_fingerprint.to_le_bytes()[..6]);
            bytes.extend(row.result.to_le_bytes());
        }
    }
    bytes
}

fn format_transaction(Transaction { client_id, id, payload }: Transaction) -> String {
    format!("{client_id},{id:016x},{payload:032x}")
}

fn get_result_name(result: u16) -> &'static str {
    ["posted", "overdraft"][usize::from(result)]
}

fn encode_applied_csv(rows: &[Row]) -> Vec<u8> {
    let mut text = "position,client_id,transaction_id,payload_hash,result,applied_us\n".to_owned();
    for &Row { position, transaction, result, applied_us } in rows {
        let (transaction, result) = (format_transaction(transaction), get_result_name(result));
        writeln!(text, "{position},{transaction},{result},{applied_us}").unwrap();
    }
    text.into_bytes()
}

fn encode_attempts_csv(calls: &[Call]) -> Vec<u8> {
    let mut text =
        "client_id,transaction_id,payload_hash,due_us,start_us,end_us,status,position,result\n"
            .to_owned();
    for &Call { transaction, start_us, end_us, status, position, result } in calls {
        let transaction = format_transaction(transaction);
        let position = position.map_or(String::new(), |position| position.to_string());
        let result = result.map_or("", get_result_name);
        writeln!(text, "{transaction},0,{start_us},{end_us},{status},{position},{result}").unwrap();
    }
    text.into_bytes()
}
