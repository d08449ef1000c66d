//! Fingerprints, timelines, and files that are partial or malformed.

use std::collections::HashSet;
use std::fs;

use lanecast_checker::{TimelinePoint, check_history, check_traces, compute_id_fingerprint};
use tempfile::TempDir;

use crate::history::*;

const KILLED_TRACE: &str = "trace-replica-east-2-9.bin";
const KILLED_CSV: &str = "applied-replica-east-2-9.csv";
const BLOCK_BYTES: usize = 20 + 4 * 16;

fn edit_file(directory: &TempDir, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
    let path = directory.path().join(name);
    let mut bytes = fs::read(&path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
}

#[test]
fn distinguishes_short_sequential_ids_of_different_clients() {
    let fingerprints: HashSet<u64> = (0..100)
        .flat_map(|client_id| (0..2000).map(move |number| (client_id, number.to_string())))
        .map(|(client_id, id)| compute_id_fingerprint(client_id, id.as_bytes()))
        .collect();
    assert_eq!(fingerprints.len(), 100 * 2000);
}

#[test]
fn reports_the_timeline_of_each_incarnation() {
    let history = History::build_clean();
    let [findings, csv_findings] = history.check_files(&history.write_files());
    assert_eq!(findings.timelines, csv_findings.timelines);
    assert_eq!(findings.applied_count, TRANSACTION_COUNT);
    let timeline = &findings.timelines[KILLED_LOG];
    assert_eq!((timeline.replica.as_str(), timeline.incarnation), (REPLICAS[1], 9));
    assert_eq!(timeline.points.len(), 10);
    assert_eq!(timeline.points[1], TimelinePoint { end_position: 8, applied_us: 1140 });
}

#[test]
fn tolerates_logs_that_end_at_any_byte() {
    let history = History::build_clean();
    let directory = history.write_files();
    for length in (0..=3 * BLOCK_BYTES).rev() {
        for name in [KILLED_TRACE, KILLED_CSV] {
            let file = fs::File::options().write(true).open(directory.path().join(name)).unwrap();
            file.set_len(length as u64).unwrap();
        }
        let [findings, csv_findings] = history.check_files(&directory);
        assert_eq!(findings.violations, [], "length={length}");
        assert_eq!(csv_findings.violations, [], "length={length}");
        assert_eq!(findings.timelines[KILLED_LOG].points.len(), length / BLOCK_BYTES);
    }
}

#[test]
fn accepts_byte_order_mark_carriage_returns_and_empty_lines() {
    let directory = History::build_clean().write_files();
    for name in ["attempts.csv", KILLED_CSV] {
        edit_file(&directory, name, |bytes| {
            let text = str::from_utf8(bytes).unwrap().replace('\n', "\r\n\r\n");
            *bytes = format!("\u{feff}{text}").into_bytes();
        });
    }
    assert_eq!(check_history(directory.path()).unwrap().violations, []);
}

#[test]
fn rejects_malformed_block() {
    let history = History::build_clean();
    for field_range in [0..8, 16..20] {
        let directory = history.write_files();
        edit_file(&directory, KILLED_TRACE, |bytes| bytes[BLOCK_BYTES..][field_range].fill(0xff));
        let error = check_traces(&history.build_attempts(), directory.path(), &REPLICAS);
        let message = error.unwrap_err().to_string();
        assert!(message.contains(&format!("{KILLED_TRACE}, block at byte offset 84")), "{message}");
    }
}

#[test]
fn rejects_malformed_line() {
    for (name, old, new, line, reason) in [
        (KILLED_CSV, "position", "index", 1, "no column position"),
        (KILLED_CSV, "\n1,1,", "\n-1,1,", 3, "position=\"-1\""),
        (KILLED_CSV, "\n1,1,", "\n18446744073709551615,1,", 3, "expected a position below"),
        (KILLED_CSV, "\n1,1,", "\n1,1,0", 3, "transaction_id="),
        (KILLED_CSV, "\n1,1,", "\n1,", 3, "5 fields"),
        (KILLED_CSV, "1,posted", "x,posted", 3, "payload_hash="),
        (KILLED_CSV, "posted", "", 3, "result=\"\""),
        ("attempts.csv", "ordered,2,", "accepted,2,", 4, "status=\"accepted\""),
        ("attempts.csv", "ordered,2,", "ordered,,", 4, "position=\"\""),
    ] {
        let directory = History::build_clean().write_files();
        edit_file(&directory, name, |bytes| {
            *bytes = str::from_utf8(bytes).unwrap().replacen(old, new, 1).into_bytes();
        });
        let message = check_history(directory.path()).unwrap_err().to_string();
        assert!(message.contains(&format!("{name}, line {line}: ")), "{message}");
        assert!(message.contains(reason), "{message}");
    }
}

#[test]
fn rejects_missing_file_and_malformed_file_name() {
    let directory = History::build_clean().write_files();
    fs::write(directory.path().join("applied-replica.csv"), "").unwrap();
    let message = check_history(directory.path()).unwrap_err().to_string();
    assert!(message.contains("applied-replica.csv: expected a file name"), "{message}");

    fs::remove_file(directory.path().join("attempts.csv")).unwrap();
    let message = check_history(directory.path()).unwrap_err().to_string();
    assert!(message.starts_with("cannot read") && message.contains("attempts.csv"), "{message}");
}
