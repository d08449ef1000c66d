//! `lanecast accounts`: lists accounts with their balances.

use std::process::ExitCode;

use lanecast_ledger::AccountListQuery;
use lanecast_postings::Record;
use lanecast_protocol::ClientId;

use super::client_flags::{ClientFlags, build_runtime};
use super::output::{ignore_closed_pipe, mark_incomplete_rows};
use super::output_stream::OutputStream;
use super::row_output::{RowFormat, RowWriter, write_text_fields};

const COLUMNS: &[&str] = &[
    "account",
    "owner",
    "balance",
    "overdraft_limit",
    "position",
    "currency",
    "reserved",
    "available",
    "frozen",
    "status",
];

#[derive(clap::Args)]
pub struct Arguments {
    /// List this client's accounts, as the operator or an auditor [default: all that the caller may
    /// read].
    #[arg(long, value_name = "CLIENT_ID")]
    owner: Option<u32>,
    #[arg(long, value_enum, default_value_t = RowFormat::Text)]
    format: RowFormat,
    #[command(flatten)]
    client: ClientFlags,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut has_rows = false;
    let outcome = build_runtime()?.block_on(print_accounts(arguments, &mut has_rows));
    mark_incomplete_rows(ignore_closed_pipe(outcome), has_rows)
}

async fn print_accounts(arguments: Arguments, has_rows: &mut bool) -> anyhow::Result<ExitCode> {
    let mut reader = arguments.client.open_reader()?;
    let head = reader.fetch_head_position().await?;
    let mut writer =
        RowWriter::new(OutputStream::open_standard_output()?, arguments.format, COLUMNS)?;
    let mut next_query =
        Some(AccountListQuery { owner: arguments.owner.map(ClientId), ..Default::default() });
    while let Some(query) = next_query {
        let page = reader.fetch_account_page_after_head(head, &query).await?;
        for account in page.accounts {
            let mut record = Record::from_balance(account);
            record.0.insert(4, ("position", page.position.into()));
            *has_rows = true;
            writer.write_row(record, write_text_fields)?;
        }
        next_query = page.next_query;
    }
    writer.flush()?;
    Ok(ExitCode::SUCCESS)
}
