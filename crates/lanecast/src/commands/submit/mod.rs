//! `lanecast submit`: submits the rows of a file together, and prints their outcomes in input order.

mod cluster_check;
mod cluster_order;
mod currency_check;
mod file_check;
mod hold_pacing;
mod pacs008;
mod pacs008_answers;
mod pacs008_ids;
mod posted_transfers;
mod submission;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use lanecast_client::{Reader, open_pipeline, read_wall_clock};
use lanecast_postings::{MajorUnits, ReadOptions, RowReader};
use lanecast_protocol::ClientId;

use self::cluster_check::{check_id_policy, report_rows};
use self::currency_check::CurrencyCheck;
use self::file_check::{FileCheck, is_valid_in_parts};
pub use self::pacs008_ids::resolve_payment_ids;
use self::submission::Submission;
use super::client_flags::{ClientFlags, build_runtime};
use super::posting_input::{Input, InputFlags};
use super::row_output::{RowFormat, print_message};

/// A cluster that is down is reported after this time, before any line is read.
const CONNECT_TIMEOUT_MAX: Duration = Duration::from_secs(5);
/// The most rows that are parsed ahead. A row has at most 32 KiB.
const QUEUED_ROW_COUNT_MAX: usize = 2048;
const COLUMNS: &[&str] = &[
    "line",
    "transaction_id",
    "status",
    "position",
    "result",
    "error",
    "transaction_id_encoding",
    "transaction_id_date",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum AnswerFormat {
    /// One line of text per row.
    Text,
    /// One JSON object per line.
    Jsonl,
    /// Comma-separated values with a header.
    Csv,
    /// An ISO 20022 status report on a pacs.008.
    #[value(name = "pacs.002", alias = "pacs002")]
    Pacs002,
}

#[derive(clap::Args)]
#[command(after_help = r#"Each row is one posting, with its amount in minor units. As CSV:
  transaction_id,debit,credit,amount,memo
  pay-1,1,2,250,rent
As JSON Lines:
  {"transaction_id":"pay-1","operation":"transfer","debit":1,"credit":2,"amount":250,"memo":"rent"}

Submitting a row again is safe: its ID is ordered at most once.
Nothing of a file is submitted if a row is invalid, or an ID has two payloads.
A stall ends a file after --timeout. A pipe waits without a limit, or exits with 2 after --timeout.
Exits with 1 unless every row is acknowledged and has its result from the ledger."#)]
pub struct Arguments {
    /// A CSV, JSON Lines or pacs.008 file. Without it, or with -, standard input is read.
    file: Option<PathBuf>,
    /// The format of the answers [default: text, or pacs.002 with --account-map].
    #[arg(long, value_enum)]
    format: Option<AnswerFormat>,
    /// The input is an ISO 20022 pacs.008. This CSV file maps its IBANs and BICs to accounts, in the
    /// columns identifier, account and currency.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["no_precheck", "decimal_places"])]
    account_map: Option<PathBuf>,
    /// Send each ID of a pacs.008 with its IntrBkSttlmDt, for a bank with the ID policy business-date.
    #[arg(long, requires = "account_map")]
    dated_ids: bool,
    /// Submit each row after the previous one has its outcome. By default a row waits only for
    /// the earlier rows that open, fund or change the limit of its accounts.
    #[arg(long)]
    sequential: bool,
    /// Let no row wait for another. A payment may then be ordered before its funding.
    #[arg(long, conflicts_with = "sequential")]
    unordered: bool,
    /// Report the invalid rows, and submit nothing.
    #[arg(long)]
    check: bool,
    /// Submit each valid row as it is read, even if other rows are invalid or repeat its ID.
    #[arg(long, conflicts_with = "check")]
    no_precheck: bool,
    #[command(flatten)]
    input: InputFlags,
    /// Amounts and limits are in major units with this many decimal places. With 2, 12.5 is 1250
    /// minor units and 100 is 10000.
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(..=18))]
    decimal_places: Option<u8>,
    /// Required for an amount such as 1.250, whose separator could mark thousands.
    #[arg(long, value_name = "CHARACTER", requires = "decimal_places",
        value_parser = PossibleValuesParser::new([".", ","]).try_map(|text| text.parse::<char>()))]
    decimal_separator: Option<char>,
    /// Apply --decimal-places also to a currency to which ISO 4217 gives another number.
    #[arg(long, requires = "decimal_places")]
    trust_decimal_places: bool,
    /// Ignore all CSV columns and JSON fields that are not part of a posting.
    #[arg(long)]
    ignore_unknown_fields: bool,
    #[command(flatten)]
    client: ClientFlags,
}

impl Arguments {
    /// Returns `None` for pacs.002.
    fn get_row_format(&self) -> Option<RowFormat> {
        match self.format {
            None => self.account_map.is_none().then_some(RowFormat::Text),
            Some(AnswerFormat::Text) => Some(RowFormat::Text),
            Some(AnswerFormat::Jsonl) => Some(RowFormat::Jsonl),
            Some(AnswerFormat::Csv) => Some(RowFormat::Csv),
            Some(AnswerFormat::Pacs002) => None,
        }
    }
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    build_runtime()?.block_on(submit_input(arguments))
}

async fn submit_input(arguments: Arguments) -> anyhow::Result<ExitCode> {
    if let Some(map_path) = &arguments.account_map {
        return pacs008::submit_message(&arguments, map_path).await;
    }
    let format = arguments.get_row_format().context("--format pacs.002 needs --account-map")?;
    let input = Input::open(arguments.file.as_deref())?;
    let (config, credentials) = arguments.client.identity.load_files()?;
    let decimal_separator = arguments.decimal_separator;
    let read_options = ReadOptions {
        ignores_unknown_fields: arguments.ignore_unknown_fields,
        now: read_wall_clock(),
        major_units: (arguments.decimal_places)
            .map(|decimal_places| MajorUnits { decimal_places, decimal_separator }),
        ..arguments.input.build_options(credentials.get_identity().client_id)
    };
    let progress = input.progress.clone();
    if arguments.check {
        let check = FileCheck::scan_input(input, read_options)?;
        check.print_report(format)?;
        return Ok(if check.is_valid() { ExitCode::SUCCESS } else { ExitCode::FAILURE });
    }
    let mut has_mixed_ids = false;
    if let Some(file) = input.regular_file.clone().filter(|_| !arguments.no_precheck)
        && !is_valid_in_parts(&file, &read_options, &progress)
    {
        let check = FileCheck::scan_file(file, read_options.clone(), progress.clone());
        let check = check.context("nothing was submitted")?;
        if !check.is_valid() {
            check.print_report(format)?;
            return Ok(ExitCode::FAILURE);
        }
        has_mixed_ids = check.id_forms.is_mixed();
    }
    let options = arguments.client.build_options();
    let deadline = options.deadline;
    let (submitter, mut events) = open_pipeline(config.clone(), &credentials, options.clone())?;
    submitter.connect_within(deadline.min(CONNECT_TIMEOUT_MAX)).await?;

    let is_regular_file = input.regular_file.is_some();
    let spawn_parser = |input: Input| {
        input.spawn_parser(RowReader::open_postings, read_options.clone(), QUEUED_ROW_COUNT_MAX)
    };
    if let Some(first_pass) = input.open_first_pass().filter(|_| has_mixed_ids) {
        let mut reader = Reader::new(config.clone(), &credentials, options.clone())?;
        let check_rows = async |rows: &mut _| check_id_policy(&mut reader, rows).await;
        let report = report_rows(spawn_parser(first_pass), check_rows, format, &progress).await;
        if let Some(exit_code) = report.context("nothing was submitted")? {
            return Ok(exit_code);
        }
    }
    let rows = match arguments.decimal_places.filter(|_| !arguments.trust_decimal_places) {
        None => spawn_parser(input),
        Some(decimal_places) => {
            let reader = Reader::new(config, &credentials, options)?;
            let retries_timeouts = !is_regular_file && arguments.client.timeout.is_none();
            let mut check = CurrencyCheck::new(reader, decimal_places, retries_timeouts);
            if let Some(first_pass) = input.open_first_pass().filter(|_| !arguments.no_precheck) {
                let check_rows = async |rows: &mut _| check.check_rows(rows).await;
                let report =
                    report_rows(spawn_parser(first_pass), check_rows, format, &progress).await;
                if let Some(exit_code) = report.context("nothing was submitted")? {
                    return Ok(exit_code);
                }
            }
            check.spawn_filter(spawn_parser(input))
        }
    };
    let mut submission = Submission::new(submitter, deadline, is_regular_file, &arguments)?;
    if credentials.get_identity().client_id == ClientId::OPERATOR {
        submission.expect_barriers();
    }
    let outcome = submission.submit_rows(rows, &mut events, &progress).await;
    progress.finish_and_clear();
    print_message(&progress, &submission.format_summary());
    outcome?;
    Ok(if submission.has_all_results { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
