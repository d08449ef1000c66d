//! The snapshot format. Integers are little-endian.
//!
//! ```text
//! snapshot = magic: "LCLEDGER", version: u32, first_open_day: u32, account_count: u32, run...,
//!            digest
//! run      = first: u64, count: u32, owner: u32, (balance: i64, overdraft_limit: u64) * count
//! ```
//!
//! Runs ascend, and each is the longest range of at most 65,536 consecutive IDs with one owner, so
//! equal states have equal bytes however their accounts were opened. The reader checks the ledger's
//! invariants and the digest, and consumes no byte after the digest.

use std::io::{self, Read, Write};
use std::ops::Range;

use lanecast_protocol::{ClientId, StateDigest};

use crate::account_index::AccountRange;
use crate::account_table::{Account, AccountTable, StoredRange};
use crate::ledger::LedgerState;
use crate::{ACCOUNT_COUNT_MAX, AMOUNT_MAX, AccountId, BusinessDate};

const MAGIC: [u8; 8] = *b"LCLEDGER";
const FORMAT_VERSION: u32 = 1;
const RUN_LENGTH_MAX: u32 = 1 << 16;
/// A part ends with the run that brings it to this many accounts.
const PART_ACCOUNT_COUNT: usize = 1 << 14;

/// A run, and the rows of its accounts in order of ID.
struct Run {
    range: AccountRange,
    rows: Vec<Range<usize>>,
}

impl Run {
    /// Adds as many accounts of `stored` as the run can hold, if they continue it.
    fn extend_with(&mut self, stored: StoredRange) -> bool {
        let AccountRange { first, count, owner } = self.range;
        let is_continued = stored.range.owner == owner
            && stored.range.first.0 - first.0 == u64::from(count)
            && count < RUN_LENGTH_MAX;
        if is_continued {
            let added_count = stored.range.count.min(RUN_LENGTH_MAX - count);
            let start = stored.first_row_index as usize;
            self.rows.push(start..start + added_count as usize);
            self.range.count += added_count;
        }
        is_continued
    }
}

/// Writes the accounts that were open at its creation, one part at a time.
#[derive(Clone)]
pub(crate) struct SnapshotEncoder {
    /// Empty once it is written.
    header: Vec<u8>,
    row_count: usize,
    written_count: usize,
    next_id: AccountId,
    digest: StateDigest,
}

impl SnapshotEncoder {
    pub fn new(state: &LedgerState) -> SnapshotEncoder {
        let row_count = state.accounts.get_account_count();
        let fields = [FORMAT_VERSION, state.get_first_open_day(), row_count as u32];
        let header = [&MAGIC, fields.map(u32::to_le_bytes).as_flattened()].concat();
        let digest = state.compute_digest();
        SnapshotEncoder { header, row_count, written_count: 0, next_id: AccountId(0), digest }
    }

    /// Appends the next part, from rows that were frozen at `new`. Returns whether more remains.
    pub fn write_frozen_part(&mut self, accounts: &mut AccountTable, output: &mut Vec<u8>) -> bool {
        let runs = self.list_next_runs(accounts);
        self.write_runs(runs, output, |rows, output| {
            accounts.read_frozen_rows(rows, |rows| append_accounts(rows, output));
        })
    }

    fn list_next_runs(&self, accounts: &AccountTable) -> Vec<Run> {
        let (mut runs, mut account_count) = (Vec::<Run>::new(), 0);
        let ranges = accounts.iter_ranges_from(self.next_id);
        for stored in ranges.filter(|stored| (stored.first_row_index as usize) < self.row_count) {
            if !runs.last_mut().is_some_and(|run| run.extend_with(stored)) {
                if account_count >= PART_ACCOUNT_COUNT {
                    break;
                }
                let range = AccountRange { count: 0, ..stored.range };
                runs.push_mut(Run { range, rows: Vec::new() }).extend_with(stored);
            }
            account_count += stored.range.count as usize;
        }
        runs
    }

    fn write_runs(
        &mut self,
        runs: Vec<Run>,
        output: &mut Vec<u8>,
        mut append_rows: impl FnMut(Range<usize>, &mut Vec<u8>),
    ) -> bool {
        output.append(&mut self.header);
        for Run { range, rows } in runs {
            output.extend(range.first.0.to_le_bytes());
            output.extend([range.count, range.owner.0].map(u32::to_le_bytes).as_flattened());
            rows.into_iter().for_each(|rows| append_rows(rows, output));
            self.written_count += range.count as usize;
            self.next_id = AccountId(range.get_last().0.saturating_add(1));
        }
        if self.written_count == self.row_count {
            output.extend(self.digest);
        }
        self.written_count < self.row_count
    }
}

fn append_accounts(accounts: &[Account], output: &mut Vec<u8>) {
    let start = output.len();
    output.resize(start + size_of_val(accounts), 0);
    for (record, account) in output[start..].as_chunks_mut::<16>().0.iter_mut().zip(accounts) {
        record[..8].copy_from_slice(&account.balance.to_le_bytes());
        record[8..].copy_from_slice(&account.overdraft_limit.to_le_bytes());
    }
}

pub(crate) fn write_snapshot(state: &LedgerState, output: &mut dyn Write) -> io::Result<()> {
    let (mut encoder, mut part, mut has_more) = (SnapshotEncoder::new(state), Vec::new(), true);
    while has_more {
        part.clear();
        let runs = encoder.list_next_runs(&state.accounts);
        has_more = encoder.write_runs(runs, &mut part, |rows, part| {
            append_accounts(&state.accounts.get_rows()[rows], part);
        });
        output.write_all(&part)?;
    }
    output.flush()
}

pub(crate) fn read_snapshot(input: &mut dyn Read) -> io::Result<LedgerState> {
    let (magic, version) = (read_bytes(input)?, read_u32(input)?);
    if (magic, version) != (MAGIC, FORMAT_VERSION) {
        return Err(build_error(format!(
            "magic \"{}\" and version {version}; expected \"{}\" and {FORMAT_VERSION}",
            magic.escape_ascii(),
            MAGIC.escape_ascii()
        )));
    }
    let first_open_day = read_u32(input)?;
    let last_day = first_open_day.checked_sub(1).map(u16::try_from).transpose();
    let last_day = last_day
        .map_err(|_| build_error(format!("first_open_day {first_open_day} is out of range")))?;
    let mut state =
        LedgerState { last_business_date: last_day.map(BusinessDate), ..LedgerState::default() };

    let mut previous_last = None;
    let mut balance_sum = 0;
    let account_count = read_u32(input)? as usize;
    if account_count > ACCOUNT_COUNT_MAX {
        return Err(build_error(format!("{account_count} accounts exceed {ACCOUNT_COUNT_MAX}")));
    }
    let mut records = Vec::new();
    while state.accounts.get_account_count() < account_count {
        let first = AccountId(u64::from_le_bytes(read_bytes(input)?));
        let (count, owner) = (read_u32(input)?, ClientId(read_u32(input)?));
        let count_max =
            (account_count - state.accounts.get_account_count()).min(RUN_LENGTH_MAX as usize);
        let run = AccountRange::new(first, count, owner)
            .filter(|_| Some(first) > previous_last && count as usize <= count_max)
            .ok_or_else(|| build_error(format!("invalid run of {count} accounts from {first}")))?;
        previous_last = Some(run.get_last());
        records.resize(count as usize, [[0; 8]; 2]);
        input.read_exact(records.as_flattened_mut().as_flattened_mut())?;
        balance_sum += insert_run(run, &records, &mut state.accounts)?;
    }
    if balance_sum != 0 {
        return Err(build_error(format!("balances sum to {balance_sum}; expected 0")));
    }
    if read_bytes(input)? != state.compute_digest() {
        return Err(build_error("the stored digest differs from that of the contents".to_owned()));
    }
    Ok(state)
}

/// Adds the accounts of `run` to `table`, and returns the sum of their balances.
fn insert_run(
    run: AccountRange,
    records: &[[[u8; 8]; 2]],
    table: &mut AccountTable,
) -> io::Result<i128> {
    let accounts = records.iter().map(|&[balance, overdraft_limit]| Account {
        balance: i64::from_le_bytes(balance),
        overdraft_limit: u64::from_le_bytes(overdraft_limit),
    });
    let mut balance_sum = 0;
    for account in accounts.clone() {
        if account.balance.unsigned_abs().max(account.overdraft_limit) > AMOUNT_MAX {
            return Err(build_error(format!("{account:?} exceeds {AMOUNT_MAX}")));
        }
        balance_sum += i128::from(account.balance);
    }
    table.insert_range(run, accounts);
    Ok(balance_sum)
}

fn read_bytes<const N: usize>(input: &mut dyn Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    input.read_exact(&mut bytes)?;
    Ok(bytes)
}

fn read_u32(input: &mut dyn Read) -> io::Result<u32> {
    read_bytes(input).map(u32::from_le_bytes)
}

fn build_error(cause: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("invalid ledger snapshot: {cause}"))
}
