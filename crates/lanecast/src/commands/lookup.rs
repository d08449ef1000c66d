//! `lanecast lookup`: reports the status of transaction IDs, without submitting anything. `lanecast cancel`
//! first submits a cancellation under each that is not ordered.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use indicatif::ProgressBar;
use lanecast_client::{CheckedIds, Client, Reader, SimilarIdSearch, list_local_banks};
use lanecast_ledger::get_result_name;
use lanecast_postings::{IdRow, InvalidPosting, QuotedId, Record, Row, parse_id};
use lanecast_protocol::{BusinessDate, ClientId, Epoch, IdStatus};

use super::account_cache::AccountCache;
use super::client_flags::{ClientFlags, build_runtime};
use super::id_checks::{IdChecks, RowRefusals, describe_similar_ids};
use super::iso_files::{load_account_map, read_message};
use super::posting_input::{Input, InputFlags, RowReceiver};
use super::row_output::{AnswerPrinter, RowFormat, print_message};
use super::submit::resolve_payment_ids;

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
    after_help = "Exits with 1 unless every ID has its result, and with 2 if a restore voids printed answers."
)]
pub struct Arguments {
    /// The transaction IDs. Without them and --file, standard input is read.
    #[arg(value_name = "ID", conflicts_with = "file")]
    ids: Vec<String>,
    /// A file with one ID per line, CSV or JSON Lines with the field transaction_id, or a pacs.008.
    #[arg(long, short, value_name = "FILE")]
    file: Option<PathBuf>,
    /// The input is a pacs.008. This is its account map, as for submit.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["ids", "id_date", "owner"])]
    account_map: Option<PathBuf>,
    /// Each ID of the pacs.008 has its IntrBkSttlmDt, as for submit.
    #[arg(long, requires = "account_map")]
    dated_ids: bool,
    /// The business date of the IDs that have no transaction_id_date, such as 2026-03-31.
    #[arg(long, value_name = "DATE")]
    id_date: Option<BusinessDate>,
    /// Look up this client's IDs, as the operator or an auditor [default: the caller's].
    #[arg(long, value_name = "CLIENT_ID")]
    owner: Option<u32>,
    /// Accept an unused ID although it is posted with another date, spelling or client, or its row debits
    /// another client's account.
    #[arg(long)]
    exact_ids: bool,
    #[arg(long, value_enum, default_value_t = RowFormat::Text)]
    format: RowFormat,
    #[command(flatten)]
    input: InputFlags,
    #[command(flatten)]
    client: ClientFlags,
}

impl Arguments {
    fn build_checks(&self, client_id: ClientId, cancels_ids: bool) -> Option<IdChecks> {
        if self.exact_ids || self.owner.is_some() {
            return None;
        }
        if self.account_map.is_some() {
            // The claims have resolved all but a `TxId` under another date.
            let search =
                SimilarIdSearch { includes_dates: cancels_ids, ..SimilarIdSearch::default() };
            return Some(IdChecks { client_id, search, other_clients: Vec::new(), accounts: None });
        }
        let (identity, is_typed) = (&self.client.identity, !self.ids.is_empty());
        let search = match cancels_ids {
            true => SimilarIdSearch::BEFORE_CANCELLATION,
            false => SimilarIdSearch {
                includes_spellings: is_typed,
                includes_claims: is_typed,
                ..SimilarIdSearch::default()
            },
        };
        let other_clients =
            match client_id.may_read_all() && (cancels_ids || identity.is_default_client()) {
                true => list_local_banks(&identity.get_cluster_directory()),
                false => Vec::new(),
            };
        let accounts = cancels_ids.then(AccountCache::default);
        Some(IdChecks { client_id, search, other_clients, accounts })
    }

    /// Returns the IDs on the command line as rows.
    fn list_rows(&self) -> Vec<Row<IdRow>> {
        let parse_argument = |(line_number, id): (_, &String)| Row {
            line_number,
            content: parse_id(id, None, self.id_date).map(IdRow::from),
        };
        (1..).zip(&self.ids).map(parse_argument).collect()
    }
}

pub fn run_command(arguments: Arguments, cancels_ids: bool) -> anyhow::Result<ExitCode> {
    build_runtime()?.block_on(print_statuses(arguments, cancels_ids))
}

async fn print_statuses(arguments: Arguments, cancels_ids: bool) -> anyhow::Result<ExitCode> {
    let (config, credentials) = arguments.client.identity.load_files()?;
    let (client_id, options) =
        (credentials.get_identity().client_id, arguments.client.build_options());
    let mut client = None;
    if cancels_ids {
        ensure!(arguments.owner.is_none(), "a client cancels only its own IDs; omit --owner");
        ensure!(
            !arguments.client.identity.is_default_client(),
            "each client has its own IDs, so name the one that has submitted them with --client"
        );
        client = Some(Client::connect(config.clone(), &credentials, options.clone()).await?);
    }
    let mut lookup = Lookup {
        client,
        reader: Reader::new(config, &credentials, options)?,
        owner: arguments.owner.map_or(client_id, ClientId),
        checks: arguments.build_checks(client_id, cancels_ids),
        printer: AnswerPrinter::new(arguments.format, COLUMNS)?,
        progress: ProgressBar::hidden(),
        has_all_results: true,
        has_unchecked_id: false,
        printed_epoch: None,
    };
    let is_answered = match (&arguments.account_map, arguments.ids.is_empty()) {
        (Some(map_path), _) => lookup.answer_message(&arguments, map_path).await?,
        (None, true) => lookup.answer_input(&arguments).await?,
        (None, false) => lookup.answer_list(|| arguments.list_rows()).await?,
    };
    lookup.progress.finish_and_clear();
    lookup.printer.writer.flush()?;
    let summary = lookup.printer.format_summary("IDs");
    let suffix = if is_answered { "" } else { "; nothing was cancelled" };
    print_message(&lookup.progress, &format!("{summary}; client_id={}{suffix}", lookup.owner));
    Ok(if lookup.has_all_results { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The IDs of a file or of the command line are checked whole before one is cancelled.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    /// Prints only the invalid rows.
    Check,
    /// Cancels the IDs that `Check` has accepted.
    CancelChecked,
    /// Checks and answers each batch of rows.
    Answer,
}

struct Lookup {
    /// Present if the IDs are to be cancelled.
    client: Option<Client>,
    reader: Reader,
    owner: ClientId,
    checks: Option<IdChecks>,
    printer: AnswerPrinter,
    progress: ProgressBar,
    has_all_results: bool,
    /// Whether [`Pass::Check`] had no conclusive answer for an ID.
    has_unchecked_id: bool,
    /// The epoch of the printed statuses, unless all are `Unavailable`.
    printed_epoch: Option<Epoch>,
}

impl Lookup {
    /// Returns the pass that follows [`Pass::Check`], unless that has found an invalid row.
    fn select_second_pass(&self) -> Option<Pass> {
        let pass = if self.has_unchecked_id { Pass::Answer } else { Pass::CancelChecked };
        self.has_all_results.then_some(pass)
    }

    /// Returns false if an invalid row has prevented all cancellations.
    async fn answer_list(
        &mut self,
        list_rows: impl Fn() -> Vec<Row<IdRow>>,
    ) -> anyhow::Result<bool> {
        let mut pass = Some(Pass::Answer);
        if self.client.is_some() {
            let check = self.answer_rows(list_rows(), Pass::Check);
            check.await.context("nothing was cancelled")?;
            pass = self.select_second_pass();
        }
        let Some(pass) = pass else { return Ok(false) };
        self.answer_rows(list_rows(), pass).await.map(|()| true)
    }

    /// Returns false if an invalid row has prevented all cancellations.
    async fn answer_input(&mut self, arguments: &Arguments) -> anyhow::Result<bool> {
        let input = Input::open(arguments.file.as_deref())?;
        self.progress = input.progress.clone();
        let mut options = arguments.input.build_options(self.owner);
        options.default_id_date = arguments.id_date;
        options.is_for_cancellation = self.client.is_some();
        let spawn_parser =
            |input: Input| input.spawn_id_parser(options.clone(), CALL_ROW_COUNT_MAX);
        let mut pass = Some(Pass::Answer);
        if let Some(first_pass) = input.open_first_pass().filter(|_| self.client.is_some()) {
            let check = self.answer_batches(spawn_parser(first_pass), Pass::Check);
            check.await.context("nothing was cancelled")?;
            self.progress.reset();
            pass = self.select_second_pass();
        }
        let Some(pass) = pass else { return Ok(false) };
        self.answer_batches(spawn_parser(input), pass).await.map(|()| true)
    }

    /// Returns false if an invalid row has prevented all cancellations.
    async fn answer_message(
        &mut self,
        arguments: &Arguments,
        map_path: &Path,
    ) -> anyhow::Result<bool> {
        let (input, options) =
            (Input::open(arguments.file.as_deref())?, arguments.input.build_options(self.owner));
        let map = load_account_map(map_path, &options)?;
        self.progress = input.progress.clone();
        let message = read_message(input, &map, options.encoding, arguments.dated_ids)?;
        let (rows, epoch) =
            resolve_payment_ids(&arguments.client, &map, &message, self.client.is_some()).await?;
        // Without a valid row, `reader` looks nothing up, and has no epoch.
        self.printed_epoch = epoch.filter(|_| rows.iter().any(|row| row.content.is_ok()));
        self.answer_list(|| rows.clone()).await
    }

    async fn answer_batches(
        &mut self,
        mut receiver: RowReceiver<IdRow>,
        pass: Pass,
    ) -> anyhow::Result<()> {
        let mut items = Vec::new();
        while receiver.recv_many(&mut items, CALL_ROW_COUNT_MAX).await > 0 {
            let error = items.pop_if(|item| item.is_err());
            let read_bytes = items.iter().flatten().next_back().map_or(0, |item| item.read_bytes);
            self.answer_rows(items.drain(..).flatten().map(|item| item.row).collect(), pass)
                .await?;
            self.progress.set_position(read_bytes);
            error.transpose().context("the rest of the input was not looked up")?;
        }
        Ok(())
    }

    async fn fetch_statuses(
        &mut self,
        rows: &[&IdRow],
        pass: Pass,
    ) -> anyhow::Result<(Vec<IdStatus>, RowRefusals)> {
        let (reader, ids) = (&mut self.reader, Vec::from_iter(rows.iter().map(|row| &row.id)));
        let search = self.checks.as_ref().map(|checks| checks.search).unwrap_or_default();
        let (checked, mut refusals) = match (&mut self.checks, pass) {
            (Some(checks), Pass::Check | Pass::Answer) => checks.check_rows(reader, rows).await?,
            _ => {
                let statuses = reader.look_up_ids_within_rate_limit(Some(self.owner), &ids).await?;
                (CheckedIds::from(statuses), RowRefusals::new())
            }
        };
        let Some(client) = self.client.as_ref().filter(|_| pass != Pass::Check) else {
            return Ok((checked.statuses, refusals));
        };
        let (checked, submit_refusals) =
            client.cancel_checked_ids(reader, &ids, checked, &search).await?;
        refusals.extend(describe_similar_ids(&checked));
        refusals.extend(submit_refusals.iter().map(|(&index, cause)| (index, cause.to_string())));
        Ok((checked.statuses, refusals))
    }

    /// Fails if `statuses` are of a later epoch than those that have been printed.
    fn check_epoch(&mut self, statuses: &[IdStatus]) -> anyhow::Result<()> {
        let epoch = self.reader.get_lookup_epoch();
        ensure!(
            self.printed_epoch.is_none() || self.printed_epoch == epoch,
            "the cluster was restored, so the answers above may be void; look up all IDs again"
        );
        if statuses.iter().any(|&status| status != IdStatus::Unavailable) {
            self.printed_epoch = epoch;
        }
        Ok(())
    }

    async fn answer_rows(&mut self, rows: Vec<Row<IdRow>>, pass: Pass) -> anyhow::Result<()> {
        let valid_rows = Vec::from_iter(rows.iter().flat_map(|row| &row.content));
        let (statuses, mut refusals) = self.fetch_statuses(&valid_rows, pass).await?;
        match pass {
            Pass::Check => self.has_unchecked_id |= statuses.contains(&IdStatus::Unavailable),
            Pass::CancelChecked | Pass::Answer => self.check_epoch(&statuses)?,
        }
        let mut statuses = statuses.into_iter().enumerate();
        self.progress.clone().suspend(|| {
            for Row { line_number, content } in rows {
                let answer = content.and_then(|IdRow { id, .. }| {
                    let (index, status) = statuses.next().expect("each ID has a status");
                    let Some(cause) = refusals.remove(&index) else { return Ok((id, status)) };
                    let message = format!("{}: {cause}", QuotedId(&id));
                    Err(InvalidPosting { id: Some(id), field: None, message })
                });
                match answer {
                    Ok(_) if pass == Pass::Check => {}
                    Ok((id, status)) => self.print_status(line_number, &id, status)?,
                    Err(error) => {
                        self.has_all_results = false;
                        self.printer.print_invalid_row(line_number, &error)?;
                    }
                }
            }
            Ok(self.printer.writer.flush()?)
        })
    }

    fn print_status(&mut self, line_number: u64, id: &[u8], status: IdStatus) -> io::Result<()> {
        self.has_all_results &= matches!(status, IdStatus::Final { result: Some(_), .. });
        let (record, name) = (Record::from_lookup(id, status), status.get_name());
        self.printer
            .print_answer(line_number, name, record, |output| write_text_line(output, id, status))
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
