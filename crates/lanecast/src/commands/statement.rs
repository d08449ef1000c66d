//! `lanecast statement`: writes the entries of accounts between their opening and closing balances.

use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use lanecast_client::Reader;
use lanecast_iso20022::StatementPeriod;
use lanecast_ledger::{AccountId, AccountListQuery, StatementQuery};
use lanecast_postings::{Record, Value};
use lanecast_protocol::{CommitTime, Epoch, Position};

use super::client_flags::{ClientFlags, build_runtime};
use super::output::ignore_closed_pipe;
use super::statement_output::{StatementFormat, StatementOutput};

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
];

#[derive(clap::Args)]
#[command(after_help = "A statement is complete only if it ends with its closing_balance row.")]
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
    #[command(flatten)]
    client: ClientFlags,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    ignore_closed_pipe(build_runtime()?.block_on(print_statements(arguments)))
}

async fn print_statements(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { accounts, from, to, since, until, format, account_map, client } = arguments;
    let mut reader = client.open_reader()?;
    let period = StatementPeriod { since, until };
    let mut writer = StatementOutput::open(format, COLUMNS, account_map.as_deref(), period)?;
    let head = reader.fetch_head_position().await.context("cannot read the end of the order")?;
    let [from, to] = [from, to].map(|position| position.map(Position));
    let build_query =
        |account| StatementQuery { from, to, since, until, ..StatementQuery::new(account) };
    let mut next_list = accounts.is_empty().then(AccountListQuery::default);
    let mut accounts: Vec<_> = accounts.into_iter().map(AccountId).collect();
    // All accounts have one range, however long the command runs.
    let mut range = None;
    loop {
        for account in accounts {
            let outcome = async {
                let range = match &mut range {
                    Some(range) => range,
                    None => {
                        let query = build_query(account);
                        let range = range.insert(fetch_range(&mut reader, head, query).await?);
                        if format == StatementFormat::Camt053 {
                            writer.set_final(is_final(&mut reader, head, query, range.1).await?);
                        }
                        range
                    }
                };
                write_statement(&mut reader, head, account, range, &mut writer).await
            };
            let outcome = outcome.await;
            writer.flush()?;
            outcome.with_context(|| format!("the statement of account {account} is incomplete"))?;
        }
        let Some(query) = next_list else { break };
        let page = reader.fetch_account_page_after_head(head, &query).await?;
        (accounts, next_list) =
            (page.accounts.iter().map(|row| row.account).collect(), page.next_query);
    }
    writer.finish()?;
    Ok(ExitCode::SUCCESS)
}

/// Returns the positions that the bounds of `query` select. Without `to`, they end at `head`. They
/// are of the returned epoch.
async fn fetch_range(
    reader: &mut Reader,
    head: Position,
    query: StatementQuery,
) -> anyhow::Result<(Range<Position>, Epoch)> {
    let page = reader.fetch_statement_page(head, &StatementQuery { limit: 1, ..query }).await?;
    let end = match query.to {
        Some(_) => page.statement_end,
        None => page.statement_end.min(head.max(query.from.unwrap_or_default())),
    };
    Ok((page.start.min(end)..end, page.epoch))
}

/// Returns whether no further transaction can be before the `until` of `query`: the order of `epoch`
/// has a later one, and all earlier ones are below `head`.
async fn is_final(
    reader: &mut Reader,
    head: Position,
    query: StatementQuery,
    epoch: Epoch,
) -> anyhow::Result<bool> {
    let last_time = CommitTime::from_unix_ms((1 << CommitTime::BIT_COUNT) - 1);
    if query.until.is_none() || query.until == last_time {
        return Ok(query.until.is_none());
    }
    let remainder = StatementQuery { since: query.until, until: last_time, limit: 1, ..query };
    let page = reader.fetch_statement_page(head, &remainder).await?;
    Ok(page.epoch == epoch && page.start < page.statement_end && page.start <= head)
}

async fn write_statement(
    reader: &mut Reader,
    head: Position,
    account: AccountId,
    (range, epoch): &(Range<Position>, Epoch),
    writer: &mut StatementOutput,
) -> anyhow::Result<()> {
    let mut write_row = |mut record: Record<'_>| {
        record.0.insert(0, ("account", account.0.into()));
        writer.write_row(record)
    };
    let mut query = StatementQuery {
        from: Some(range.start),
        epoch: Some(*epoch),
        ..StatementQuery::new(account)
    };
    // The inclusive `to` cannot express an empty range, which needs only the opening balance.
    match range.is_empty() {
        true => query.limit = 1,
        false => query.to = Some(Position(range.end.0 - 1)),
    }
    let mut page = reader.fetch_statement_page(head, &query).await?;
    if range.is_empty() {
        (page.end, page.statement_end, page.entries) = (range.end, range.end, Vec::new());
    }
    write_row(build_balance_record("opening_balance", page.start, page.opening_balance))?;
    loop {
        page.entries.iter().map(Record::from_statement_entry).try_for_each(&mut write_row)?;
        let balance = page.get_closing_balance();
        let Some(next_query) = query.build_next_query(&page) else {
            return Ok(write_row(build_balance_record("closing_balance", page.end, balance))?);
        };
        page = reader.fetch_statement_page(head, &next_query).await?;
        ensure!(
            page.opening_balance == balance,
            "the balance before position {} has changed from {balance} to {}",
            page.start,
            page.opening_balance
        );
    }
}

/// The balance covers the positions below `position`.
fn build_balance_record(kind: &'static str, position: Position, balance: i64) -> Record<'static> {
    let balance = Value::Integer64(balance.into());
    Record(vec![("position", position.into()), ("kind", Value::Name(kind)), ("balance", balance)])
}
