//! Prints the answer to a pacs.008, as a pacs.002 or in rows, and its summary.

use std::io::{self, BufWriter, Write};

use lanecast_client::Outcome;
use lanecast_iso20022::{Message, TransferOutcome, write_rejection_report, write_status_report};
use lanecast_postings::{InvalidPosting, QuotedId, Record, Value, escape_message};
use lanecast_protocol::ResultCode;

use super::COLUMNS;
use super::submission::{describe_results, write_text_line};
use crate::commands::iso_files::build_message_header;
use crate::commands::output_stream::{OutputStream, write_stderr_line};
use crate::commands::row_output::{AnswerPrinter, RowFormat};

/// Answers a valid `message`, and returns whether each transfer has its result. Without `format`, it writes a pacs.002.
pub fn print_outcomes(
    message: &Message,
    outcomes: &[TransferOutcome],
    format: Option<RowFormat>,
) -> anyhow::Result<bool> {
    let mut printer = AnswerPrinter::new(format.unwrap_or(RowFormat::Text), COLUMNS)?;
    for (transfer, outcome) in message.transfers.iter().zip(outcomes) {
        match format {
            Some(_) => print_row(&mut printer, transfer.line_number, outcome)?,
            None => printer.count_status(outcome.status.get_name()),
        }
    }
    printer.writer.flush()?;
    if format.is_none() {
        let output = BufWriter::new(OutputStream::open_standard_output()?);
        write_status_report(output, build_message_header()?, message, outcomes)?;
    }
    let acknowledged = outcomes.iter().filter(|outcome| outcome.status.is_acknowledged());
    let results = acknowledged.map(|outcome| outcome.result);
    let rejected_count =
        results.clone().flatten().filter(|&result| result != ResultCode::SUCCESS).count();
    let results =
        describe_results(rejected_count as u64, results.filter(Option::is_none).count() as u64);
    write_stderr_line(&(printer.format_summary("postings") + &results));
    Ok(outcomes.iter().all(|outcome| outcome.result.is_some()))
}

/// Answers a `message` of which nothing is submitted. `earlier_outcomes` is `None` in a dry run. Returns whether the
/// message has no errors, or only those of transfers that an earlier submission has already given their results.
pub fn print_rejection(
    message: &Message,
    earlier_outcomes: Option<&[Option<TransferOutcome>]>,
    format: Option<RowFormat>,
) -> anyhow::Result<bool> {
    let (error_count, outcomes) =
        (message.list_errors().count(), earlier_outcomes.unwrap_or_default());
    if let Some(format) = format {
        let mut printer = AnswerPrinter::new(format, COLUMNS)?;
        for (index, transfer) in message.transfers.iter().enumerate() {
            match (outcomes.get(index).and_then(Option::as_ref), transfer.error.clone()) {
                (Some(outcome), error) => {
                    if let Some(error) = error {
                        write_stderr_line(&format!(
                            "line {}: {}",
                            transfer.line_number,
                            escape_message(&error)
                        ));
                    }
                    print_row(&mut printer, transfer.line_number, outcome)?;
                }
                (None, Some(error)) => {
                    printer.print_invalid_row(transfer.line_number, &error.into())?
                }
                (None, None) => {}
            }
        }
        if let Some(error) = message.get_error() {
            printer.print_invalid_row(
                error.line_number,
                &InvalidPosting::from(error.message.clone()),
            )?;
        }
        printer.writer.flush()?;
    } else if error_count > 0 {
        message
            .list_errors()
            .for_each(|error| write_stderr_line(&escape_message(&error.to_string())));
        let output = BufWriter::new(OutputStream::open_standard_output()?);
        write_rejection_report(output, build_message_header()?, message, earlier_outcomes)?;
    }
    let count = message.transfers.len();
    let result_count = outcomes.iter().flatten().filter(|outcome| outcome.result.is_some()).count();
    let note = (result_count > 0)
        .then(|| format!("; with the result of an earlier submission: {result_count}"));
    write_stderr_line(&format!(
        "postings: {count}, errors: {error_count}; nothing was submitted{}",
        note.unwrap_or_default()
    ));
    Ok(error_count == 0 || (result_count == count && message.get_error().is_none()))
}

fn print_row(
    printer: &mut AnswerPrinter,
    line_number: u64,
    outcome: &TransferOutcome,
) -> io::Result<()> {
    let &TransferOutcome { ref id, status, result, ref cause } = outcome;
    let (mut record, cause) =
        (Record::from_outcome(id, status, result), cause.as_deref().map(escape_message));
    record.0.extend(cause.as_deref().map(|cause| ("error", Value::Text(cause.into()))));
    printer.print_answer(line_number, status.get_name(), record, |output| match &cause {
        Some(cause) => writeln!(output, "{} {}: {cause}", QuotedId(id), status.get_name()),
        None => write_text_line(output, id, Outcome { status, result }),
    })
}
