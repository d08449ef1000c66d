//! Writes the clients' part of the history files. Replicas write their own.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use lanecast_ledger::get_result_name;

use crate::load::clock::RunClock;
use crate::load::{AttemptLog, TransactionBuffer};
use crate::report::EventRecord;

const ATTEMPTS_FILE: &str = "attempts.csv";
const EVENTS_FILE: &str = "events.csv";
const PAYLOAD_HASH_BYTES: usize = 16;

/// Creates `directory`. Fails if it has files of another history, which the check would read.
pub fn prepare_history_directory(directory: &Path) -> Result<()> {
    let entries = fs::create_dir_all(directory).and_then(|()| fs::read_dir(directory));
    for entry in entries.with_context(|| format!("cannot create {}", directory.display()))? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        ensure!(
            name != ATTEMPTS_FILE && name != EVENTS_FILE && !name.starts_with("applied-"),
            "{} already contains the history file {name}; remove it or use another directory",
            directory.display()
        );
    }
    Ok(())
}

/// Writes `attempts.csv` and `events.csv`. No field needs quoting: all are numbers or fixed names.
pub fn write_history(
    directory: &Path,
    logs: &[&dyn AttemptLog],
    events: &[EventRecord],
    clock: RunClock,
) -> Result<()> {
    write_file(&directory.join(ATTEMPTS_FILE), |output| {
        let header =
            "client_id,transaction_id,payload_hash,due_us,start_us,end_us,status,position,result";
        writeln!(output, "{header}")?;
        logs.iter().try_for_each(|&log| write_attempts(output, log, clock))
    })?;
    write_file(&directory.join(EVENTS_FILE), |output| {
        writeln!(output, "action,node,start_us,end_us")?;
        for EventRecord { action, subject, period, .. } in events {
            let [start_us, end_us] =
                [period.start, period.end].map(|time| clock.to_monotonic_us(time));
            writeln!(output, "{action},{subject},{start_us},{end_us}")?;
        }
        Ok(())
    })
}

fn write_file(
    path: &Path,
    write: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> Result<()> {
    let result = File::create_new(path).and_then(|file| {
        let mut output = BufWriter::with_capacity(1 << 20, file);
        write(&mut output)?;
        output.flush()
    });
    result.with_context(|| format!("cannot write {}", path.display()))
}

fn write_attempts(
    output: &mut impl Write,
    log: &dyn AttemptLog,
    clock: RunClock,
) -> io::Result<()> {
    let (client_id, mut transaction) = (log.get_client_id(), TransactionBuffer::default());
    for record in log.get_records().iter().filter(|record| record.is_sent()) {
        log.write_transaction(record, &mut transaction);
        let id = hex::encode(&transaction.id);
        let hash =
            hex::encode(&blake3::hash(&transaction.payload).as_bytes()[..PAYLOAD_HASH_BYTES]);
        let times = [record.due_at, record.sent_at, record.answered_at];
        let [due_us, start_us, end_us] = times.map(|time| clock.to_monotonic_us(time));
        let status = record.status.get_name();
        let position =
            record.status.get_position().map_or(String::new(), |position| position.to_string());
        let result = record.get_result().map_or("", get_result_name);
        writeln!(
            output,
            "{client_id},{id},{hash},{due_us},{start_us},{end_us},{status},{position},{result}"
        )?;
    }
    Ok(())
}
