//! The snapshot format. Integers are little-endian.
//!
//! ```text
//! snapshot = magic: "LCLEDGER", version: u32, first_open_day: u32, run_count: u32, run..., digest
//! run      = first: u64, count: u32, owner: u32, (balance: i64, overdraft_limit: u64) * count
//! ```
//!
//! A run is a maximal range of consecutive IDs with one owner, and runs ascend, so equal states
//! have equal bytes however their accounts were opened. The reader checks the ledger's invariants
//! and the digest, and consumes no byte after the digest.

use std::io::{self, BufWriter, Read, Write};

use lanecast_protocol::ClientId;

use crate::account_index::AccountRange;
use crate::account_table::Account;
use crate::ledger::LedgerState;
use crate::{ACCOUNT_COUNT_MAX, AMOUNT_MAX, AccountId, BusinessDate, OPEN_COUNT_MAX};

const MAGIC: [u8; 8] = *b"LCLEDGER";
const FORMAT_VERSION: u32 = 1;
const WRITE_BUFFER_BYTES: usize = 64 << 10;

pub(crate) fn write_snapshot(state: &LedgerState, output: &mut dyn Write) -> io::Result<()> {
    let mut ranges: Vec<_> = state.accounts.iter_ranges().collect();
    ranges.sort_unstable_by_key(|(range, _)| range.first);
    let runs = ranges.chunk_by(|(previous, _), (next, _)| {
        previous.owner == next.owner && previous.get_last().0 + 1 == next.first.0
    });

    let mut output = BufWriter::with_capacity(WRITE_BUFFER_BYTES, output);
    output.write_all(&MAGIC)?;
    let header = [FORMAT_VERSION, state.get_first_open_day(), runs.clone().count() as u32];
    output.write_all(header.map(u32::to_le_bytes).as_flattened())?;
    for run in runs {
        let AccountRange { first, owner, .. } = run[0].0;
        let count = run.iter().map(|(range, _)| range.count).sum();
        output.write_all(&first.0.to_le_bytes())?;
        output.write_all([count, owner.0].map(u32::to_le_bytes).as_flattened())?;
        for account in run.iter().flat_map(|(_, accounts)| *accounts) {
            let fields = [account.balance.to_le_bytes(), account.overdraft_limit.to_le_bytes()];
            output.write_all(fields.as_flattened())?;
        }
    }
    output.write_all(&state.compute_digest())?;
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
    for _ in 0..read_u32(input)? {
        let first = AccountId(u64::from_le_bytes(read_bytes(input)?));
        let (count, owner) = (read_u32(input)?, ClientId(read_u32(input)?));
        let count_max = ACCOUNT_COUNT_MAX - state.accounts.get_account_count();
        let run = AccountRange::new(first, count, owner)
            .filter(|_| Some(first) > previous_last && count as usize <= count_max)
            .ok_or_else(|| build_error(format!("invalid run of {count} accounts from {first}")))?;
        previous_last = Some(run.get_last());
        balance_sum += read_run(input, run, &mut state)?;
    }
    if balance_sum != 0 {
        return Err(build_error(format!("balances sum to {balance_sum}; expected 0")));
    }
    if read_bytes(input)? != state.compute_digest() {
        return Err(build_error("the stored digest differs from that of the contents".to_owned()));
    }
    Ok(state)
}

/// Adds the accounts of `run` to `state` and returns the sum of their balances. It reads in chunks,
/// so that a damaged `count` cannot cause a large allocation.
fn read_run(input: &mut dyn Read, run: AccountRange, state: &mut LedgerState) -> io::Result<i128> {
    let mut balance_sum = 0;
    let mut records = Vec::new();
    for offset in (0..run.count).step_by(OPEN_COUNT_MAX as usize) {
        let first = AccountId(run.first.0 + u64::from(offset));
        let count = (run.count - offset).min(OPEN_COUNT_MAX);
        records.resize(count as usize, [[0; 8]; 2]);
        input.read_exact(records.as_flattened_mut().as_flattened_mut())?;
        let accounts = records.iter().map(|&[balance, overdraft_limit]| Account {
            balance: i64::from_le_bytes(balance),
            overdraft_limit: u64::from_le_bytes(overdraft_limit),
        });
        for account in accounts.clone() {
            if account.balance.unsigned_abs().max(account.overdraft_limit) > AMOUNT_MAX {
                return Err(build_error(format!("{account:?} exceeds {AMOUNT_MAX}")));
            }
            balance_sum += i128::from(account.balance);
        }
        state.accounts.insert_range(AccountRange { first, count, ..run }, accounts);
    }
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
