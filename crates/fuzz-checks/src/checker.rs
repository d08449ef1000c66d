//! Traces and CSV histories, through the whole checker. An input is accepted if it has no violation.

use std::fs;

use lanecast_checker::{Attempt, Status, check_history, check_traces};

use crate::input::{create_temporary_directory, join_chunks, split_chunks};

const TRACE_RECORD_BYTES: usize = 16;

/// Each chunk is one trace.
pub fn check_trace(input: &[u8]) -> bool {
    let directory = create_temporary_directory();
    for (name, bytes) in ["a-0", "b-0", "a-1"].into_iter().zip(split_chunks(input)) {
        fs::write(directory.path().join(format!("trace-{name}.bin")), bytes).unwrap();
    }
    let attempts = [0, 1].map(|position| Attempt {
        id_fingerprint: position,
        payload_fingerprint: 0,
        start_us: 1,
        end_us: 2,
        status: Status::Ordered,
        position: Some(position),
        result: Some(0),
    });
    let Ok(findings) = check_traces(&attempts, directory.path(), &["a"]) else { return false };
    assert!(findings.applied_count as usize <= input.len() / TRACE_RECORD_BYTES);
    findings.violations.is_empty()
}

pub fn build_trace_seeds() -> Vec<Vec<u8>> {
    let build_block = |position: u64| {
        let [position, applied_us] = [position, 3].map(u64::to_le_bytes);
        [&position[..], &applied_us, &1_u32.to_le_bytes(), &position, &[0; 8]].concat()
    };
    vec![join_chunks(&[[build_block(0), build_block(1)].concat(), build_block(0)])]
}

/// The chunks are `attempts.csv` and the applied logs.
pub fn check_history_csv(input: &[u8]) -> bool {
    let directory = create_temporary_directory();
    let names = ["attempts", "applied-a-0", "applied-b-0", "applied-a-1"];
    for (name, bytes) in names.into_iter().zip(split_chunks(input)) {
        fs::write(directory.path().join(format!("{name}.csv")), bytes).unwrap();
    }
    check_history(directory.path()).is_ok_and(|findings| findings.violations.is_empty())
}

pub fn build_history_csv_seeds() -> Vec<Vec<u8>> {
    let hash = "ab".repeat(16);
    let attempts = format!(
        "client_id,transaction_id,payload_hash,start_us,end_us,status,position,result\n\
         1,0a,{hash},1,2,ordered,0,posted\n1,0b,{hash},3,,unknown,,\n1,0b,{hash},4,5,duplicate,1,\n"
    );
    let applied = format!(
        "position,client_id,transaction_id,payload_hash,result,applied_us\n\
         0,1,0a,{hash},posted,6\n1,1,0b,{hash},posted,7\n"
    );
    vec![join_chunks(&[attempts.into(), applied.clone().into(), applied.into()])]
}
