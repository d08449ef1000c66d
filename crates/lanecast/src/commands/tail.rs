//! `lanecast tail`: streams the transactions that this client may read, in the global order.

use std::io::{self, Write};
use std::process::ExitCode;

use indicatif::ProgressBar;
use lanecast_client::{Reader, Tail};
use lanecast_postings::{QuotedBytes, Record, TRANSACTION_COLUMNS, Value};
use lanecast_protocol::{Epoch, Position, TailShard};

use super::client_flags::{ClientFlags, build_runtime};
use super::output::ignore_closed_pipe;
use super::output_stream::OutputStream;
use super::row_output::{RowFormat, RowWriter, write_text_value};

#[derive(clap::Args)]
pub struct StartFlags {
    /// The first position. Positions start at 0.
    #[arg(long, value_name = "POSITION", default_value_t = 0)]
    pub from: u64,
    /// The epoch in which the first position was obtained. The command fails if a later restore
    /// has changed the order below that position.
    #[arg(long, default_value_t = 0)]
    epoch: u64,
    /// Read only this part of the lanes, such as 1/4, so that several processes can divide the order.
    #[arg(long, value_name = "NUMBER/COUNT")]
    pub shard: Option<TailShard>,
}

impl StartFlags {
    pub fn open_tail(&self, reader: &Reader) -> Tail {
        let (from, epoch) = (Position(self.from), Epoch(self.epoch));
        match self.shard {
            Some(shard) => reader.tail_shard(shard, from, epoch),
            None => reader.tail_in_epoch(from, epoch),
        }
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    start: StartFlags,
    /// Stop after this position.
    #[arg(long, value_name = "POSITION")]
    to: Option<u64>,
    /// Stop after this many transactions.
    #[arg(long)]
    count: Option<u64>,
    /// Stop at the current end of the order instead of waiting for more.
    #[arg(long)]
    no_follow: bool,
    #[arg(long, value_enum, default_value_t = RowFormat::Text)]
    format: RowFormat,
    #[command(flatten)]
    client: ClientFlags,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    ignore_closed_pipe(build_runtime()?.block_on(print_transactions(arguments)))
}

async fn print_transactions(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { start, to, count, no_follow, format, client } = arguments;
    let (from, to) = (start.from, to.unwrap_or(u64::MAX));
    anyhow::ensure!(from <= to, "--to {to} is below --from {from}");
    let reader = client.open_reader()?;
    let mut end = Position(to.saturating_add(1));
    if no_follow {
        end = end.min(reader.fetch_head_position().await?);
    }
    let (output, progress) = (OutputStream::open_standard_output()?, ProgressBar::hidden());
    let mut writer = RowWriter::new(&output, format, TRANSACTION_COLUMNS)?;
    let (mut tail, count) = (start.open_tail(&reader), count.unwrap_or(u64::MAX));
    tokio::select! {
        outcome = write_transactions(&mut tail, end, count, &mut writer, &progress, || Ok(())) => outcome?,
        error = output.wait_until_closed() => return Err(error.into()),
    }
    Ok(ExitCode::SUCCESS)
}

/// Writes and flushes at most `remaining_count` transactions below `end`. The unit of `progress` is
/// positions. An empty range is read too, because that detects a restore.
pub async fn write_transactions(
    tail: &mut Tail,
    end: Position,
    mut remaining_count: u64,
    writer: &mut RowWriter<impl Write>,
    progress: &ProgressBar,
    check_interruption: impl Fn() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let start = tail.get_next_position();
    writer.flush()?;
    loop {
        let batch = tail.receive().await?;
        for (position, transaction, result) in batch.iter() {
            if remaining_count == 0 || position >= end {
                break;
            }
            remaining_count -= 1;
            let record =
                Record::from_transaction(position, transaction, result, batch.find_time(position));
            let payload = transaction.payload;
            writer.write_row(record, |output, record| write_text_line(output, record, payload))?;
            // A slow reader can take many seconds for one batch, and the caller must notice signals meanwhile.
            check_interruption()?;
            tokio::task::coop::consume_budget().await;
        }
        writer.flush()?;
        progress.set_position(tail.get_next_position().min(end).0.saturating_sub(start.0));
        if remaining_count == 0 || tail.get_next_position() >= end {
            return Ok(());
        }
    }
}

fn write_text_line(output: &mut impl Write, record: Record<'_>, payload: &[u8]) -> io::Result<()> {
    for (name, value) in record.0 {
        match (name, &value) {
            ("payload_hex", _) | ("time", Value::Null) => continue,
            // The payload is not a ledger operation.
            ("operation", Value::Null) => write!(output, " payload={}", QuotedBytes(payload))?,
            ("position" | "legs", _) => {}
            ("client_id", _) => write!(output, " client=")?,
            ("transaction_id", _) => write!(output, " id=")?,
            ("transaction_id_date", _) => write!(output, " id_date=")?,
            ("result" | "operation", _) => write!(output, " ")?,
            _ => write!(output, " {name}=")?,
        }
        write_text_value(output, value)?;
    }
    writeln!(output)
}
