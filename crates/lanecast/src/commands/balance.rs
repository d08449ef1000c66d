//! `lanecast balance`: reads accounts from one replica state.

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Context;
use lanecast_client::ClientError;
use lanecast_ledger::{AccountId, decode_balance_response, encode_balance_query};
use lanecast_postings::{IntegerStyle, Record};
use lanecast_protocol::Position;

use super::client_flags::{ClientFlags, build_runtime};
use super::output::{Format, escape_message, ignore_closed_pipe, write_json_line, write_table};
use super::output_stream::OutputStream;

#[derive(clap::Args)]
pub struct Arguments {
    /// The account numbers.
    #[arg(value_name = "ACCOUNT", required = true)]
    accounts: Vec<u64>,
    /// Read a state that has applied all positions below this one [default: the current end of the
    /// order]. To include the posting at position P, give P + 1. With 0, a replica answers at once,
    /// possibly from an old state.
    #[arg(long, value_name = "POSITION")]
    min_position: Option<u64>,
    #[arg(long, value_enum, default_value_t = Format::Text)]
    format: Format,
    #[command(flatten)]
    client: ClientFlags,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    ignore_closed_pipe(build_runtime()?.block_on(print_balances(arguments)))
}

async fn print_balances(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let accounts: Vec<AccountId> = arguments.accounts.into_iter().map(AccountId).collect();
    anyhow::ensure!(
        accounts.len() <= lanecast_ledger::QUERY_ACCOUNT_COUNT_MAX,
        "account_count={} exceeds the limit of {}",
        accounts.len(),
        lanecast_ledger::QUERY_ACCOUNT_COUNT_MAX
    );
    let mut reader = arguments.client.open_reader()?;
    let min_position = match arguments.min_position {
        Some(position) => Position(position),
        None => reader.fetch_head_position().await?,
    };
    let answer = match reader.query(min_position, &encode_balance_query(&accounts)).await {
        Err(ClientError::Request { message, .. }) => {
            eprintln!("error: {}", escape_message(&message));
            return Ok(ExitCode::FAILURE);
        }
        answer => answer.with_context(|| format!("cannot read at min_position={min_position}"))?,
    };
    let balances = decode_balance_response(&answer.response)
        .context("the replica's answer is not a list of balances")?;

    let (position, mut output) =
        (answer.position, io::BufWriter::new(OutputStream::open_standard_output()?));
    match arguments.format {
        Format::Jsonl => {
            for balance in balances {
                let mut record = Record::from_balance(balance);
                record.0.insert(4, ("position", position.into()));
                write_json_line(&mut output, &record.into_json(IntegerStyle::Number))?;
            }
        }
        Format::Text => {
            let header = [
                "ACCOUNT",
                "OWNER",
                "BALANCE",
                "OVERDRAFT_LIMIT",
                "CURRENCY",
                "RESERVED",
                "AVAILABLE",
                "FROZEN",
                "STATUS",
            ];
            let mut rows = vec![header.map(String::from)];
            rows.extend(balances.iter().map(|row| {
                [
                    row.account.to_string(),
                    row.owner.to_string(),
                    row.balance.to_string(),
                    row.overdraft_limit.to_string(),
                    format!("{:-<1}", row.currency),
                    row.reserved.to_string(),
                    row.compute_available().to_string(),
                    row.frozen.to_string(),
                    if row.is_closed { "closed" } else { "open" }.to_owned(),
                ]
            }));
            write_table(&mut output, &rows)?;
            writeln!(output, "At position {position}: all lower positions are applied.")?;
        }
    }
    output.flush()?;
    Ok(ExitCode::SUCCESS)
}
