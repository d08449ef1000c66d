//! `lanecast statement`: writes the entries of accounts between their opening and closing balances.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use lanecast_client::{Reader, StatementCursor};
use lanecast_ledger::{AccountId, AccountListQuery, StatementPage, StatementQuery};
use lanecast_postings::{ReadOptions, Record, Value};
use lanecast_protocol::{CommitTime, Position};

use super::client_flags::{ClientFlags, build_runtime};
use super::output::{ignore_closed_pipe, mark_incomplete_rows};
use super::output_stream::write_stderr_line;
use super::statement_output::{StatementFormat, StatementOutput};
use super::statement_period::{StatementRange, fetch_range, fetch_timed_range};

const COLUMNS: &[&str] = &[
    "account",
    "position",
    "time",
    "kind",
    "amount",
    "balance",
    "counterparty",
    "overdraft_limit",
    "client_id",
    "transaction_id",
    "transaction_id_encoding",
    "hold",
    "hold_amount",
    "frozen",
    "transaction_id_date",
];

#[derive(clap::Args)]
#[command(
    after_help = "A statement is complete only if it ends with its closing_balance row. It ends with interim_balance \
    while later transactions may yet be before --until."
)]
pub struct Arguments {
    /// The account numbers [default: all accounts that the caller may read].
    #[arg(value_name = "ACCOUNT")]
    accounts: Vec<u64>,
    /// The first position [default: 0].
    #[arg(long, value_name = "POSITION")]
    from: Option<u64>,
    /// The last position [default: the last one of the current order].
    #[arg(long, value_name = "POSITION")]
    to: Option<u64>,
    /// The earliest commit time: a date, for its 00:00 UTC, or a time such as 2026-03-31T17:00:00+01:00.
    #[arg(long, value_name = "TIME")]
    since: Option<CommitTime>,
    /// The first commit time that is left out.
    #[arg(long, value_name = "TIME")]
    until: Option<CommitTime>,
    #[arg(long, value_enum, default_value_t = StatementFormat::Text)]
    format: StatementFormat,
    /// For camt.053: a CSV file with the columns identifier, account and currency.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["from", "to"])]
    account_map: Option<PathBuf>,
    /// Accept values of the account map that look altered by a spreadsheet.
    #[arg(long, requires = "account_map")]
    trust_ids: bool,
    /// Accept a last row of the account map without a line break, although it may be truncated.
    #[arg(long, requires = "account_map")]
    trust_last_row: bool,
    #[command(flatten)]
    client: ClientFlags,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut has_rows = false;
    let outcome = build_runtime()?.block_on(print_statements(arguments, &mut has_rows));
    mark_incomplete_rows(ignore_closed_pipe(outcome), has_rows)
}

async fn print_statements(arguments: Arguments, has_rows: &mut bool) -> anyhow::Result<ExitCode> {
    let map_options = ReadOptions {
        trusts_ids: arguments.trust_ids,
        trusts_last_row: arguments.trust_last_row,
        ..ReadOptions::default()
    };
    let Arguments { accounts, from, to, since, until, format, account_map, client, .. } = arguments;
    let mut reader = client.open_reader()?;
    let mut writer = StatementOutput::open(format, COLUMNS, account_map.as_deref(), &map_options)?;
    let head = reader.fetch_head_position().await.context("cannot read the end of the order")?;
    let [from, to] = [from, to].map(|position| position.map(Position));
    let build_query =
        |account| StatementQuery { from, to, since, until, ..StatementQuery::new(account) };
    let mut next_list = accounts.is_empty().then(AccountListQuery::default);
    let mut accounts: Vec<_> = accounts.into_iter().map(AccountId).collect();
    // All accounts have one range, however long the command runs.
    let mut range = None;
    loop {
        writer.check_accounts(&mut reader, head, &accounts).await?;
        if let Some(&account) = accounts.first() {
            let selected = match range.take() {
                Some(range) => range,
                None => select_range(&mut reader, head, build_query(account), &mut writer)
                    .await
                    .with_context(|| describe_incomplete_statement(account))?,
            };
            let StatementRange { positions, epoch, is_interim } = range.insert(selected).clone();
            let cursor = StatementCursor::new(accounts, positions, epoch);
            // An unfinished camt.053 is not well-formed.
            *has_rows = format != StatementFormat::Camt053;
            reader = write_statements(reader, cursor, is_interim, &mut writer).await?;
        }
        let Some(query) = next_list else { break };
        let page = reader.fetch_account_page_after_head(head, &query).await?;
        (accounts, next_list) =
            (page.accounts.iter().map(|row| row.account).collect(), page.next_query);
    }
    writer.finish()?;
    Ok(ExitCode::SUCCESS)
}

/// Returns the range of all statements, and announces it.
async fn select_range(
    reader: &mut Reader,
    head: Position,
    query: StatementQuery,
    writer: &mut StatementOutput,
) -> anyhow::Result<StatementRange> {
    let range = match writer {
        StatementOutput::Rows(_) => fetch_range(reader, head, query).await?,
        StatementOutput::Camt053 { .. } => {
            let (range, period) = fetch_timed_range(reader, head, query).await?;
            writer.set_period(period);
            range
        }
    };
    if range.is_interim {
        write_stderr_line(
            "note: nothing is posted after the period yet, so its last balances are interim",
        );
    }
    Ok(range)
}

fn describe_incomplete_statement(account: AccountId) -> String {
    format!("the statement of account {account} is incomplete")
}

/// Writes pages while a task fetches the next ones, and returns `reader`.
async fn write_statements(
    mut reader: Reader,
    mut cursor: StatementCursor,
    is_interim: bool,
    writer: &mut StatementOutput,
) -> anyhow::Result<Reader> {
    let (sender, mut receiver) = tokio::sync::mpsc::channel(1);
    let fetch_task = tokio::spawn(async move {
        while let Some(account) = cursor.get_next_account() {
            let pages = reader.fetch_statement_pages(&mut cursor).await;
            sender.send(pages.with_context(|| describe_incomplete_statement(account))?).await?;
        }
        Ok(reader)
    });
    // The closing balance of the previous page, unless that was the last of its account.
    let mut previous_balance = None;
    while let Some(pages) = receiver.recv().await {
        for (account, page) in pages {
            let page = StatementPage { is_interim, ..page };
            let outcome = write_page(account, &page, previous_balance, writer);
            if outcome.is_err() {
                writer.flush()?;
            }
            outcome.with_context(|| describe_incomplete_statement(account))?;
            previous_balance = (page.end < page.statement_end).then(|| page.get_closing_balance());
        }
        writer.flush()?;
    }
    fetch_task.await?
}

fn write_page(
    account: AccountId,
    page: &StatementPage,
    previous_balance: Option<i64>,
    writer: &mut StatementOutput,
) -> anyhow::Result<()> {
    let mut write_row = |mut record: Record<'_>| {
        record.0.insert(0, ("account", account.0.into()));
        writer.write_row(record)
    };
    match previous_balance {
        None => {
            write_row(build_balance_record("opening_balance", page.start, page.opening_balance))?
        }
        Some(balance) => ensure!(
            page.opening_balance == balance,
            "the balance before position {} has changed from {balance} to {}",
            page.start,
            page.opening_balance
        ),
    }
    page.entries.iter().map(Record::from_statement_entry).try_for_each(&mut write_row)?;
    if page.end == page.statement_end {
        let kind = if page.is_interim { "interim_balance" } else { "closing_balance" };
        write_row(build_balance_record(kind, page.end, page.get_closing_balance()))?;
    }
    Ok(())
}

/// The balance covers the positions below `position`.
fn build_balance_record(kind: &'static str, position: Position, balance: i64) -> Record<'static> {
    let balance = Value::Integer64(balance.into());
    Record(vec![("position", position.into()), ("kind", Value::Name(kind)), ("balance", balance)])
}
