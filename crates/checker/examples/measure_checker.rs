//! Times `check_traces` on a synthetic clean history.
//!
//! Usage: `measure_checker TRANSACTION_COUNT REPLICA_COUNT`. The traces are hard links to one
//! temporary file of about 16 bytes per transaction.

use std::error::Error;
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::time::Instant;

use lanecast_checker::{
    Attempt, Status, check_traces, compute_id_fingerprint, compute_payload_fingerprint,
};

const BLOCK_RECORD_COUNT: usize = 80;
const CLIENT_COUNT: u64 = 900;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Result<Vec<u64>, _> =
        std::env::args().skip(1).map(|text| text.parse()).collect();
    let [transaction_count, replica_count] = arguments?[..] else {
        return Err("usage: measure_checker TRANSACTION_COUNT REPLICA_COUNT".into());
    };
    let mut attempts: Vec<Attempt> = (0..transaction_count).map(build_attempt).collect();

    let directory = tempfile::tempdir()?;
    let path = directory.path().join("original");
    write_trace(&attempts, BufWriter::new(File::create(&path)?))?;
    let replicas: Vec<String> = (0..replica_count).map(|index| format!("r{index}")).collect();
    for replica in &replicas {
        fs::hard_link(&path, directory.path().join(format!("trace-{replica}-0.bin")))?;
    }
    // A load generator collects its attempts client by client.
    attempts
        .sort_unstable_by_key(|attempt| (attempt.id_fingerprint % CLIENT_COUNT, attempt.start_us));

    let start = Instant::now();
    let findings = check_traces(&attempts, directory.path(), &replicas)?;
    println!(
        "applied_count={} violation_count={} duration={:.2?}",
        findings.applied_count,
        findings.violations.len(),
        start.elapsed()
    );
    Ok(())
}

fn build_attempt(position: u64) -> Attempt {
    Attempt {
        id_fingerprint: compute_id_fingerprint(1, &position.to_le_bytes()),
        payload_fingerprint: compute_payload_fingerprint(&position.to_be_bytes()),
        start_us: position,
        end_us: position + 50_000,
        status: Status::Ordered,
        position: Some(position),
        result: Some(0),
    }
}

fn write_trace(attempts: &[Attempt], mut output: impl Write) -> std::io::Result<()> {
    for (block_index, block) in attempts.chunks(BLOCK_RECORD_COUNT).enumerate() {
        output.write_all(&((block_index * BLOCK_RECORD_COUNT) as u64).to_le_bytes())?;
        output.write_all(&block[0].end_us.to_le_bytes())?;
        output.write_all(&(block.len() as u32).to_le_bytes())?;
        for attempt in block {
            output.write_all(&attempt.id_fingerprint.to_le_bytes())?;
            output.write_all(&attempt.payload_fingerprint.to_le_bytes())?;
        }
    }
    output.flush()
}
