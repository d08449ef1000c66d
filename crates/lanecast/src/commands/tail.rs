//! `lanecast tail`: streams the transactions that this client may read, in the global order.

use std::borrow::Cow;
use std::io::{self, BufWriter, Write};
use std::process::ExitCode;

use lanecast_ledger::{Leg, Operation, get_result_name};
use lanecast_protocol::{ClientId, Position, ResultCode, Transaction};
use serde::Serialize;

use super::client_flags::{ClientFlags, build_runtime};
use super::output::{
    Encoding, Format, QuotedBytes, encode_bytes, ignore_closed_pipe, write_json_line,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The first position. Positions start at 0.
    #[arg(long, value_name = "POSITION", default_value_t = 0)]
    from: u64,
    /// Stop after this position.
    #[arg(long, value_name = "POSITION")]
    to: Option<u64>,
    /// Stop after this many transactions.
    #[arg(long)]
    count: Option<u64>,
    /// Stop at the current end of the order instead of waiting for more.
    #[arg(long)]
    no_follow: bool,
    #[arg(long, value_enum, default_value_t = Format::Text)]
    format: Format,
    #[command(flatten)]
    client: ClientFlags,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    ignore_closed_pipe(build_runtime()?.block_on(print_transactions(arguments)))
}

async fn print_transactions(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { from, to, count, no_follow, format, client } = arguments;
    let to = to.unwrap_or(u64::MAX);
    anyhow::ensure!(from <= to, "--to {to} is below --from {from}");
    let reader = client.open_reader()?;
    let mut end = Position(to.saturating_add(1));
    if no_follow {
        end = end.min(reader.fetch_head_position().await?);
    }
    let mut remaining_count = count.unwrap_or(u64::MAX);
    let mut tail = reader.tail(Position(from));
    let mut output = BufWriter::with_capacity(64 << 10, io::stdout().lock());
    while remaining_count > 0 && tail.get_next_position() < end {
        for (position, transaction, result) in tail.receive().await?.iter() {
            if remaining_count == 0 || position >= end {
                break;
            }
            remaining_count -= 1;
            match format {
                Format::Text => write_text_line(&mut output, position, transaction, result)?,
                Format::Jsonl => {
                    write_json_line(&mut output, &build_object(position, transaction, result))?;
                }
            }
        }
        output.flush()?;
    }
    Ok(ExitCode::SUCCESS)
}

#[derive(Serialize)]
struct TransactionObject<'a> {
    position: Position,
    client_id: ClientId,
    transaction_id: Cow<'a, str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    transaction_id_encoding: Option<Encoding>,
    result: &'static str,
    #[serde(flatten)]
    payload: PayloadObject<'a>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum PayloadObject<'a> {
    Decoded {
        #[serde(flatten)]
        operation: Operation,
        #[serde(skip_serializing_if = "str::is_empty")]
        memo: Cow<'a, str>,
        #[serde(skip_serializing_if = "Option::is_none")]
        memo_encoding: Option<Encoding>,
    },
    /// The payload is not a ledger operation. `operation` is null.
    Undecoded { operation: (), payload_hex: String },
}

fn build_object(
    position: Position,
    transaction: Transaction<'_>,
    result: ResultCode,
) -> TransactionObject<'_> {
    let (transaction_id, transaction_id_encoding) = encode_bytes(transaction.id);
    let payload = match Operation::decode(transaction.payload) {
        Ok((operation, memo)) => {
            let (memo, memo_encoding) = encode_bytes(memo);
            PayloadObject::Decoded { operation, memo, memo_encoding }
        }
        Err(_) => PayloadObject::Undecoded {
            operation: (),
            payload_hex: hex::encode(transaction.payload),
        },
    };
    let (client_id, result) = (transaction.client_id, get_result_name(result));
    TransactionObject {
        position,
        client_id,
        transaction_id,
        transaction_id_encoding,
        result,
        payload,
    }
}

fn write_text_line(
    output: &mut impl Write,
    position: Position,
    Transaction { client_id, id, payload }: Transaction<'_>,
    result: ResultCode,
) -> io::Result<()> {
    let (id, result) = (QuotedBytes(id), get_result_name(result));
    write!(output, "{position} client={client_id} id={id} {result} ")?;
    let Ok((operation, memo)) = Operation::decode(payload) else {
        return writeln!(output, "payload={}", QuotedBytes(payload));
    };
    match operation {
        Operation::OpenAccounts { first, count, owner, overdraft_limit } => write!(
            output,
            "open_accounts first={first} count={count} owner={owner} overdraft_limit={overdraft_limit}"
        )?,
        Operation::Transfer { debit, credit, amount } => {
            write!(output, "transfer debit={debit} credit={credit} amount={amount}")?;
        }
        Operation::MultiTransfer { legs } => {
            write!(output, "multi_transfer")?;
            for Leg { debit, credit, amount } in legs {
                write!(output, " (debit={debit} credit={credit} amount={amount})")?;
            }
        }
        Operation::SetLimit { account, overdraft_limit } => {
            write!(output, "set_limit account={account} overdraft_limit={overdraft_limit}")?;
        }
        Operation::InterestRun { rate_ppb, business_date, funding_account } => write!(
            output,
            "interest_run rate_ppb={rate_ppb} business_date={business_date} funding_account={funding_account}"
        )?,
    }
    if !memo.is_empty() {
        write!(output, " memo={}", QuotedBytes(memo))?;
    }
    writeln!(output)
}
