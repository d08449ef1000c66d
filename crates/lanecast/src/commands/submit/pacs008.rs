//! Submits a pacs.008 that is valid as a whole, and answers in pacs.002 or in rows.

use std::io::BufWriter;
use std::path::Path;
use std::process::ExitCode;

use anyhow::Context;
use indicatif::ProgressBar;
use lanecast_client::{Reader, open_pipeline};
use lanecast_iso20022::{Message, ReadOptions, write_rejection_report, write_status_report};
use lanecast_postings::{InvalidPosting, Posting, Row, escape_message};
use tokio::sync::mpsc;

use super::submission::Submission;
use super::{Arguments, COLUMNS, CONNECT_TIMEOUT_MAX, QUEUED_ROW_COUNT_MAX};
use crate::commands::iso_files::{build_message_header, check_currencies, load_account_map};
use crate::commands::output_stream::{OutputStream, write_stderr_line};
use crate::commands::posting_input::{Input, InputRow, RowReceiver};
use crate::commands::row_output::{AnswerPrinter, RowFormat};

pub async fn submit_message(arguments: &Arguments, map_path: &Path) -> anyhow::Result<ExitCode> {
    let Input { stream, progress, .. } = Input::open(arguments.file.as_deref())?;
    let (config, credentials) = arguments.client.identity.load_files()?;
    let encoding = arguments.input.build_options(credentials.get_identity().client_id).encoding;
    let map = load_account_map(map_path, encoding)?;
    let (output, row_format) = (OutputStream::open_standard_output()?, arguments.get_row_format());
    let now = build_message_header()?.creation_time;
    let options = ReadOptions { map: &map, encoding, now, has_dated_ids: arguments.dated_ids };
    let mut message = Message::read_xml(progress.wrap_read(stream), options);
    progress.reset();

    let error_count = message.list_errors().count();
    if error_count > 0 || arguments.check {
        progress.finish_and_clear();
        print_errors(&message, row_format)?;
        if error_count > 0 && row_format.is_none() {
            write_rejection_report(BufWriter::new(output), build_message_header()?, &message)?;
        }
        let count = message.transfers.len();
        write_stderr_line(&format!(
            "postings: {count}, errors: {error_count}; nothing was submitted"
        ));
        return Ok(if error_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE });
    }

    let options = arguments.client.build_options();
    let deadline = options.deadline;
    let (submitter, events) = open_pipeline(config.clone(), &credentials, options.clone())?;
    submitter.connect_within(deadline.min(CONNECT_TIMEOUT_MAX)).await?;
    // The ledger requires that the credit account has the currency of the debit account.
    let check_debit_accounts = async {
        let mut reader = Reader::new(config, &credentials, options)?;
        let head = reader.fetch_head_position().await?;
        check_currencies(&mut reader, head, &map, &message.list_debit_accounts()).await
    };
    check_debit_accounts.await.context("nothing was submitted")?;
    let mut submission = Submission::new(submitter, deadline, true, arguments)?;
    let rows = spawn_rows(&mut message, &progress);
    let outcome = submission.submit_rows(rows, events, &progress).await;
    progress.finish_and_clear();
    if let Some(outcomes) = submission.take_outcomes() {
        write_status_report(BufWriter::new(output), build_message_header()?, &message, &outcomes)?;
    }
    write_stderr_line(&submission.format_summary());
    outcome?;
    Ok(if submission.has_all_results { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn print_errors(message: &Message, row_format: Option<RowFormat>) -> anyhow::Result<()> {
    let Some(format) = row_format else {
        let errors = message.list_errors();
        errors.for_each(|error| write_stderr_line(&escape_message(&error.to_string())));
        return Ok(());
    };
    let mut printer = AnswerPrinter::new(format, COLUMNS)?;
    for error in message.list_errors() {
        printer.print_invalid_row(error.line_number, &InvalidPosting::from(error.message))?;
    }
    Ok(printer.writer.flush()?)
}

/// Moves the postings out of `message`. The unit of `progress` becomes transfers.
fn spawn_rows(message: &mut Message, progress: &ProgressBar) -> RowReceiver<Posting> {
    progress.set_length(message.transfers.len() as u64);
    let rows =
        Vec::from_iter(message.transfers.iter_mut().zip(1..).map(|(transfer, read_bytes)| {
            let posting = std::mem::replace(&mut transfer.posting, Err(String::new()));
            let row =
                Row { line_number: transfer.line_number, content: posting.map_err(Into::into) };
            InputRow { row, read_bytes, is_csv: false }
        }));
    let (sender, receiver) = mpsc::channel(QUEUED_ROW_COUNT_MAX);
    // The receiver is gone only if the command has already failed.
    std::thread::spawn(move || rows.into_iter().all(|row| sender.blocking_send(Ok(row)).is_ok()));
    receiver
}
