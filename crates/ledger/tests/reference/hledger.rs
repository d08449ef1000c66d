//! Compares balances with those that `hledger` computes from the reference ledger's journal.

use std::collections::BTreeMap;
use std::io::{self, BufWriter, Write};
use std::process::{Command, Stdio};

use super::ReferenceLedger;

/// Writes one hledger transaction per posted transfer or interest run. Dates have no meaning.
pub fn write_journal(reference: &ReferenceLedger, output: impl Write) -> io::Result<()> {
    let mut output = BufWriter::new(output);
    for (index, movements) in reference.journal.iter().enumerate() {
        writeln!(output, "2026-01-01 operation {index}")?;
        for movement in movements {
            writeln!(output, "  account:{}  {}", movement.debit, -movement.amount)?;
            writeln!(output, "  account:{}  {}", movement.credit, movement.amount)?;
        }
        writeln!(output)?;
    }
    output.flush()
}

/// Returns the nonzero balances that `hledger balance` reports for the journal of `reference`.
fn compute_hledger_balances(reference: &ReferenceLedger) -> BTreeMap<u64, i64> {
    let mut child = Command::new("hledger")
        .args(["--file=-", "balance", "--flat", "--no-total", "--output-format=csv"])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .expect("cannot start hledger");
    // hledger reads all input before it writes a report, so the pipes cannot deadlock.
    write_journal(reference, child.stdin.take().unwrap()).expect("cannot write to hledger");
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success(), "hledger failed: {}", output.status);
    let report = String::from_utf8(output.stdout).unwrap().replace('"', "");
    let parse_row = |row: &str| {
        let (id, balance) = row.strip_prefix("account:")?.split_once(',')?;
        Some((id.parse().ok()?, balance.parse().ok()?))
    };
    let rows = report.lines().skip(1);
    rows.map(|row| parse_row(row).unwrap_or_else(|| panic!("unexpected row {row:?}"))).collect()
}

/// Panics unless `balances`, pairs of account ID and balance, equal those that `hledger` computes
/// from the journal of `reference`. Zero balances may be omitted.
pub fn assert_hledger_balances(
    reference: &ReferenceLedger,
    balances: impl IntoIterator<Item = (u64, i64)>,
) {
    let mut expected_balances = compute_hledger_balances(reference);
    assert!(!expected_balances.is_empty(), "hledger reports no nonzero balance");
    for (id, balance) in balances {
        assert_eq!(balance, expected_balances.remove(&id).unwrap_or(0), "balance of account {id}");
    }
    assert!(expected_balances.is_empty(), "missing balances: {expected_balances:?}");
}
