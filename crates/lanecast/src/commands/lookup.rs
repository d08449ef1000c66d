//! `lanecast lookup`: reports the status of transaction IDs, without submitting anything. `lanecast cancel`
//! first submits a cancellation under each.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use indicatif::ProgressBar;
use lanecast_client::{Client, ClientError, Reader};
use lanecast_ledger::get_result_name;
use lanecast_postings::{QuotedId, Record, Row, parse_id};
use lanecast_protocol::{BusinessDate, ClientId, Epoch, ErrorKind, IdStatus};

use super::client_flags::{ClientFlags, build_runtime};
use super::posting_input::{Input, InputFlags, RowReceiver};
use super::row_output::{AnswerPrinter, RowFormat, print_message};

/// The most rows per call of the client, which splits them into requests.
const CALL_ROW_COUNT_MAX: usize = 1 << 16;
const COLUMNS: &[&str] = &[
    "line",
    "transaction_id",
    "status",
    "position",
    "result",
    "as_of",
    "error",
    "transaction_id_encoding",
    "time",
    "transaction_id_date",
];

#[derive(clap::Args)]
#[command(
    after_help = "Exits with 1 unless every ID is final, and with 2 if a restore voids printed answers."
)]
pub struct Arguments {
    /// The transaction IDs. Without them and --file, standard input is read.
    #[arg(value_name = "ID", conflicts_with = "file")]
    ids: Vec<String>,
    /// A file with one ID per line, or CSV or JSON Lines with the field transaction_id.
    #[arg(long, short, value_name = "FILE")]
    file: Option<PathBuf>,
    /// The business date of the IDs that have no transaction_id_date, such as 2026-03-31.
    #[arg(long, value_name = "DATE")]
    id_date: Option<BusinessDate>,
    /// Look up this client's IDs, as the operator or an auditor [default: the caller's].
    #[arg(long, value_name = "CLIENT_ID")]
    owner: Option<u32>,
    #[arg(long, value_enum, default_value_t = RowFormat::Text)]
    format: RowFormat,
    #[command(flatten)]
    input: InputFlags,
    #[command(flatten)]
    client: ClientFlags,
}

pub fn run_command(arguments: Arguments, cancels_ids: bool) -> anyhow::Result<ExitCode> {
    build_runtime()?.block_on(print_statuses(arguments, cancels_ids))
}

async fn print_statuses(arguments: Arguments, cancels_ids: bool) -> anyhow::Result<ExitCode> {
    let (config, credentials) = arguments.client.identity.load_files()?;
    ensure!(
        !cancels_ids || arguments.owner.is_none(),
        "a client cancels only its own IDs; omit --owner"
    );
    let client = match cancels_ids {
        true => Some(
            Client::connect(config.clone(), &credentials, arguments.client.build_options()).await?,
        ),
        false => None,
    };
    let mut lookup = Lookup {
        client,
        reader: Reader::new(config, &credentials, arguments.client.build_options())?,
        owner: arguments.owner.map_or(credentials.get_identity().client_id, ClientId),
        printer: AnswerPrinter::new(arguments.format, COLUMNS)?,
        progress: ProgressBar::hidden(),
        is_all_final: true,
        printed_epoch: None,
    };
    if arguments.ids.is_empty() {
        let input = Input::open(arguments.file.as_deref())?;
        lookup.progress = input.progress.clone();
        let mut options = arguments.input.build_options(lookup.owner);
        options.default_id_date = arguments.id_date;
        lookup.answer_input(input.spawn_id_parser(options, CALL_ROW_COUNT_MAX)).await?;
    } else {
        let parse_argument = |(line_number, id): (_, &String)| Row {
            line_number,
            content: parse_id(id, None, arguments.id_date),
        };
        lookup.answer_rows((1..).zip(&arguments.ids).map(parse_argument).collect()).await?;
    }
    lookup.progress.finish_and_clear();
    lookup.printer.writer.flush()?;
    print_message(&lookup.progress, &lookup.printer.format_summary("IDs"));
    Ok(if lookup.is_all_final { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

struct Lookup {
    /// Present if the IDs are to be cancelled.
    client: Option<Client>,
    reader: Reader,
    owner: ClientId,
    printer: AnswerPrinter,
    progress: ProgressBar,
    is_all_final: bool,
    /// The epoch of the printed statuses, unless all are `Unavailable`.
    printed_epoch: Option<Epoch>,
}

impl Lookup {
    async fn answer_input(&mut self, mut receiver: RowReceiver<Vec<u8>>) -> anyhow::Result<()> {
        let mut items = Vec::new();
        while receiver.recv_many(&mut items, CALL_ROW_COUNT_MAX).await > 0 {
            let error = items.pop_if(|item| item.is_err());
            let read_bytes = items.iter().flatten().next_back().map_or(0, |item| item.read_bytes);
            self.answer_rows(items.drain(..).flatten().map(|item| item.row).collect()).await?;
            self.progress.set_position(read_bytes);
            error.transpose().context("the rest of the input was not looked up")?;
        }
        Ok(())
    }

    async fn answer_rows(&mut self, rows: Vec<Row<Vec<u8>>>) -> anyhow::Result<()> {
        let ids: Vec<_> = rows.iter().flat_map(|row| &row.content).collect();
        let statuses = loop {
            let outcome = match &self.client {
                Some(client) => client.cancel_ids(&mut self.reader, &ids).await,
                None => self.reader.look_up_ids(Some(self.owner), &ids).await,
            };
            match outcome {
                Err(ClientError::Request {
                    kind: ErrorKind::RateLimited { retry_after_ms },
                    ..
                }) => {
                    tokio::time::sleep(Duration::from_millis(retry_after_ms.into())).await;
                }
                result => break result?,
            }
        };
        let epoch = self.reader.get_lookup_epoch();
        ensure!(
            self.printed_epoch.is_none() || self.printed_epoch == epoch,
            "the cluster was restored, so the answers above may be void; look up all IDs again"
        );
        if statuses.iter().any(|&status| status != IdStatus::Unavailable) {
            self.printed_epoch = epoch;
        }
        let mut statuses = statuses.into_iter();
        self.is_all_final &= ids.len() == rows.len();
        self.progress.suspend(|| {
            for Row { line_number, content } in rows {
                match content {
                    Ok(id) => {
                        let status = statuses.next().expect("each ID has a status");
                        self.is_all_final &= matches!(status, IdStatus::Final { .. });
                        let record = Record::from_lookup(&id, status);
                        let write_text = |output: &mut _| write_text_line(output, &id, status);
                        self.printer.print_answer(
                            line_number,
                            status.get_name(),
                            record,
                            write_text,
                        )?;
                    }
                    Err(error) => self.printer.print_invalid_row(line_number, &error)?,
                }
            }
            Ok(self.printer.writer.flush()?)
        })
    }
}

fn write_text_line(output: &mut impl Write, id: &[u8], status: IdStatus) -> io::Result<()> {
    write!(output, "{} {}", QuotedId(id), status.get_name())?;
    match status {
        IdStatus::Final { position, result, time } => {
            let result = result.map_or("no result before the timeout", get_result_name);
            let time = time.map(|time| format!(" at {time}")).unwrap_or_default();
            writeln!(output, " at position {position}: {result}{time}")
        }
        IdStatus::NotSeen { as_of } => writeln!(output, " as of position {as_of}"),
        IdStatus::Pending => writeln!(output, ": admitted, without a position yet"),
        IdStatus::Expired => writeln!(output, ": older than the expiry horizon; possibly ordered"),
        IdStatus::Unavailable => writeln!(output, ": its lane did not answer; possibly ordered"),
    }
}
