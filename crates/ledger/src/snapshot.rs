//! The snapshot format. Integers are little-endian.
//!
//! ```text
//! snapshot = magic: "LCLEDGER", version: u32, first_open_day: u32, account_count: u32, run...,
//!            [table of holds, table of controls,] [table of ended holds, table of watermarks, shard...,] digest
//! run      = first: u64, count: u32, owner: u32, [currency: [u8; 3],]
//!            (balance: i64, overdraft_limit: u64) * count
//! table    = record_count: u32, the `u64` words of each record in the order of `RecordMap`
//! shard    = count: u32, (fingerprint: u32) * count; only if there is a watermark
//! ```
//!
//! Version 2 adds the parts in brackets but the last, and version 3 that. A state has the lowest version that holds it.
//! Runs ascend, and each is the longest range of at most 65,536 consecutive IDs with one owner and currency, so
//! equal states have equal bytes however their accounts were opened. The reader checks the ledger's
//! invariants and the digest, and consumes no byte after the digest.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::ops::Range;

use lanecast_protocol::{ClientId, StateDigest};

use crate::account_index::AccountRange;
use crate::account_table::{Account, AccountTable, StoredRange};
use crate::control_table::{CONTROL_WORD_COUNT, Control};
use crate::ended_holds::{ENDED_HOLD_WORD_COUNT, get_watermark_key};
use crate::hold_fingerprints::HoldFingerprints;
use crate::hold_table::{HOLD_WORD_COUNT, Hold};
use crate::record_map::{RecordMap, SHARD_COUNT, compute_shard_index, get_key};
use crate::state::LedgerState;
use crate::{ACCOUNT_COUNT_MAX, AMOUNT_MAX, AccountId, BusinessDate, Currency, HoldId};

const MAGIC: [u8; 8] = *b"LCLEDGER";
const FORMAT_VERSION: u32 = 3;
const RUN_LENGTH_MAX: u32 = 1 << 16;
/// A part ends with the run that brings it to this many accounts.
const PART_ACCOUNT_COUNT: usize = 1 << 14;
/// A part ends with the shard that brings it to this many records, which it sorts.
const PART_RECORD_COUNT: usize = 1 << 12;

/// A run, and the rows of its accounts in order of ID.
struct Run {
    range: AccountRange,
    rows: Vec<Range<usize>>,
}

impl Run {
    /// Adds as many accounts of `stored` as the run can hold, if they continue it.
    fn extend_with(&mut self, stored: StoredRange) -> bool {
        let AccountRange { first, count, owner, currency } = self.range;
        let is_continued = (stored.range.owner, stored.range.currency) == (owner, currency)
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

/// Writes the records that a map had when it was cloned.
#[derive(Clone)]
struct TableEncoder<const N: usize> {
    records: RecordMap<N>,
    next_shard_index: usize,
}

impl<const N: usize> TableEncoder<N> {
    fn new(records: &RecordMap<N>) -> TableEncoder<N> {
        TableEncoder { records: records.clone(), next_shard_index: 0 }
    }

    /// Appends the next part, if there is one. Returns whether more remains.
    fn write_part(&mut self, output: &mut Vec<u8>) -> bool {
        if self.next_shard_index == 0 {
            output.extend((self.records.get_record_count() as u32).to_le_bytes());
        }
        let mut record_count = 0;
        while self.next_shard_index < SHARD_COUNT && record_count < PART_RECORD_COUNT {
            let records = self.records.take_sorted_shard(self.next_shard_index);
            output.extend(records.as_flattened().iter().flat_map(|word| word.to_le_bytes()));
            record_count += records.len();
            self.next_shard_index += 1;
        }
        self.next_shard_index < SHARD_COUNT
    }
}

/// Writes the state as it was at its creation, one part at a time.
#[derive(Clone)]
pub(crate) struct SnapshotEncoder {
    /// Empty once it is written.
    header: Vec<u8>,
    row_count: usize,
    written_count: usize,
    next_id: AccountId,
    /// Absent in version 1.
    tables: Option<(TableEncoder<HOLD_WORD_COUNT>, TableEncoder<CONTROL_WORD_COUNT>)>,
    /// Empty before version 3.
    ended_tables: Vec<TableEncoder<ENDED_HOLD_WORD_COUNT>>,
    fingerprints: HoldFingerprints,
    digest: StateDigest,
}

impl SnapshotEncoder {
    pub fn new(state: &LedgerState) -> SnapshotEncoder {
        let row_count = state.accounts.get_account_count();
        let version = state.get_data_version();
        let tables = (version > 1).then(|| {
            (TableEncoder::new(&state.holds.records), TableEncoder::new(&state.controls.records))
        });
        let ended = &state.ended_holds;
        let ended_tables = [&ended.recent, &ended.watermarks].into_iter().filter(|_| version > 2);
        let fields = [version, state.get_first_open_day(Currency::NONE), row_count as u32];
        let header = [&MAGIC, fields.map(u32::to_le_bytes).as_flattened()].concat();
        let digest = state.compute_digest();
        SnapshotEncoder {
            header,
            row_count,
            written_count: 0,
            next_id: AccountId(0),
            tables,
            ended_tables: ended_tables.map(TableEncoder::new).collect(),
            fingerprints: ended.fingerprints.clone(),
            digest,
        }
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
        if self.written_count == self.row_count {
            return runs;
        }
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
            self.tables.iter().for_each(|_| output.extend(range.currency.to_bytes()));
            rows.into_iter().for_each(|rows| append_rows(rows, output));
            self.written_count += range.count as usize;
            self.next_id = AccountId(range.get_last().0.saturating_add(1));
        }
        let has_more = self.written_count < self.row_count
            || (self.tables.as_mut()).is_some_and(|(holds, controls)| {
                holds.write_part(output) || controls.write_part(output)
            })
            || self.ended_tables.iter_mut().any(|table| table.write_part(output))
            || self.fingerprints.write_last_shard(output);
        if !has_more {
            output.extend(self.digest);
        }
        has_more
    }
}

fn append_accounts(accounts: &[Account], output: &mut Vec<u8>) {
    let start = output.len();
    output.resize(start + size_of_val(accounts), 0);
    for (record, account) in output[start..].as_chunks_mut::<16>().0.iter_mut().zip(accounts) {
        record[..8].copy_from_slice(&account.balance.to_le_bytes());
        record[8..].copy_from_slice(&account.get_overdraft_limit().to_le_bytes());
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
    if magic != MAGIC || !(1..=FORMAT_VERSION).contains(&version) {
        // A replica keeps a snapshot of a later release, and discards an invalid one.
        let is_later = magic == MAGIC && version > FORMAT_VERSION;
        let kind = if is_later { io::ErrorKind::Unsupported } else { io::ErrorKind::InvalidData };
        return Err(io::Error::new(
            kind,
            format!(
                "magic \"{}\" and version {version}; expected \"{}\" and 1 to {FORMAT_VERSION}",
                magic.escape_ascii(),
                MAGIC.escape_ascii()
            ),
        ));
    }
    let first_open_day = read_u32(input)?;
    let last_day = first_open_day.checked_sub(1).map(u16::try_from).transpose();
    let last_day = last_day
        .map_err(|_| build_error(format!("first_open_day {first_open_day} is out of range")))?;
    let mut state =
        LedgerState { last_business_date: last_day.map(BusinessDate), ..LedgerState::default() };

    let mut previous_last = None;
    let mut balance_sums = BTreeMap::<Currency, i128>::new();
    let account_count = read_u32(input)? as usize;
    if account_count > ACCOUNT_COUNT_MAX {
        return Err(build_error(format!("{account_count} accounts exceed {ACCOUNT_COUNT_MAX}")));
    }
    let mut records = Vec::new();
    while state.accounts.get_account_count() < account_count {
        let first = AccountId(u64::from_le_bytes(read_bytes(input)?));
        let (count, owner) = (read_u32(input)?, ClientId(read_u32(input)?));
        let currency = Currency::from_bytes(if version > 1 { read_bytes(input)? } else { [0; 3] });
        let count_max =
            (account_count - state.accounts.get_account_count()).min(RUN_LENGTH_MAX as usize);
        let run = (currency.and_then(|currency| AccountRange::new(first, count, owner, currency)))
            .filter(|_| Some(first) > previous_last && count as usize <= count_max)
            .ok_or_else(|| build_error(format!("invalid run of {count} accounts from {first}")))?;
        previous_last = Some(run.get_last());
        records.resize(count as usize, [[0; 8]; 2]);
        input.read_exact(records.as_flattened_mut().as_flattened_mut())?;
        *balance_sums.entry(run.currency).or_default() +=
            insert_run(run, &records, &mut state.accounts)?;
    }
    if let Some((currency, sum)) = balance_sums.iter().find(|&(_, &sum)| sum != 0) {
        return Err(build_error(format!(
            "balances sum to {sum} in currency=\"{currency}\"; expected 0"
        )));
    }
    if version > 1 {
        read_table(input, |words| insert_hold(words, &mut state))?;
        read_table(input, |words| insert_control(words, &mut state))?;
    }
    if version > 2 {
        read_table(input, |words| insert_ended_hold(words, &mut state))?;
        read_table(input, |words| insert_watermark(words, &mut state))?;
    }
    if state.ended_holds.watermarks.get_record_count() > 0 {
        state.ended_holds.fingerprints = HoldFingerprints::read_shards(input)?
            .ok_or_else(|| build_error("too many or misordered fingerprints".to_owned()))?;
    }
    if read_bytes(input)? != state.compute_digest() {
        return Err(build_error("the stored digest differs from that of the contents".to_owned()));
    }
    Ok(state)
}

/// Passes each record to `insert_record`, which returns `None` for an invalid one.
fn read_table<const N: usize>(
    input: &mut dyn Read,
    mut insert_record: impl FnMut([u64; N]) -> Option<()>,
) -> io::Result<()> {
    let (mut previous, mut bytes) = (None, [[0; 8]; N]);
    for _ in 0..read_u32(input)? {
        input.read_exact(bytes.as_flattened_mut())?;
        let words = bytes.map(u64::from_le_bytes);
        let order = Some((compute_shard_index(get_key(&words)), get_key(&words)));
        if std::mem::replace(&mut previous, order) >= order || insert_record(words).is_none() {
            return Err(build_error(format!("invalid or misordered record {words:?}")));
        }
    }
    Ok(())
}

fn insert_hold(words: [u64; HOLD_WORD_COUNT], state: &mut LedgerState) -> Option<()> {
    let hold = Hold::from_words(&words);
    let handles = state.find_leg_accounts(hold.leg);
    let [debit, credit] = LedgerState::check_leg(handles[0]?.owner, hold.leg, handles).ok()?;
    let is_valid = hold.to_words() == words
        && debit.currency == credit.currency
        && state.holds.has_capacity(debit.owner);
    is_valid.then(|| state.open_hold(debit, hold).ok())?
}

fn insert_ended_hold(
    [debit, id, time_ms]: [u64; ENDED_HOLD_WORD_COUNT],
    state: &mut LedgerState,
) -> Option<()> {
    let (debit, id) = (state.accounts.find_account(AccountId(debit))?.id, HoldId(id));
    let is_valid = state.holds.find_hold(debit, id).is_none();
    (is_valid && !state.ended_holds.insert_number(debit, id, time_ms)).then_some(())
}

fn insert_watermark(words: [u64; ENDED_HOLD_WORD_COUNT], state: &mut LedgerState) -> Option<()> {
    let [debit, _, highest] = words;
    state.accounts.find_account(AccountId(debit))?;
    let is_valid = get_watermark_key([debit, highest]) == get_key(&words);
    (is_valid && !state.ended_holds.is_empty())
        .then(|| state.ended_holds.watermarks.insert_record(words))
}

fn insert_control(words: [u64; CONTROL_WORD_COUNT], state: &mut LedgerState) -> Option<()> {
    match Control::from_words(words)? {
        Control::FreezeAccount(account, frozen) => state.freeze_account(account, frozen).ok()?,
        Control::CloseAccount(account) => state.close_account(account).ok()?,
        control => state.controls.set_control(control),
    }
    Some(())
}

/// Adds the accounts of `run` to `table`, and returns the sum of their balances.
fn insert_run(
    run: AccountRange,
    records: &[[[u8; 8]; 2]],
    table: &mut AccountTable,
) -> io::Result<i128> {
    let accounts = records.iter().map(|&[balance, overdraft_limit]| Account {
        balance: i64::from_le_bytes(balance),
        flagged_limit: u64::from_le_bytes(overdraft_limit),
    });
    let mut balance_sum = 0;
    for account in accounts.clone() {
        if account.balance.unsigned_abs().max(account.flagged_limit) > AMOUNT_MAX {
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
