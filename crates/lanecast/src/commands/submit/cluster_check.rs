//! The checks of a regular file that need the cluster. They precede its submission.

use std::process::ExitCode;

use indicatif::ProgressBar;
use lanecast_client::Reader;
use lanecast_postings::{InvalidPosting, Posting};

use super::{COLUMNS, QUEUED_ROW_COUNT_MAX};
use crate::commands::output_stream::write_stderr_line;
use crate::commands::posting_input::{InputRow, RowReceiver};
use crate::commands::row_output::{AnswerPrinter, RowFormat};

/// Prints the rows that `check_rows` invalidates. If there is one, returns the command's exit code.
pub async fn report_rows(
    mut rows: RowReceiver<Posting>,
    mut check_rows: impl AsyncFnMut(&mut [InputRow<Posting>]) -> anyhow::Result<()>,
    format: RowFormat,
    progress: &ProgressBar,
) -> anyhow::Result<Option<ExitCode>> {
    let (mut items, mut printer) = (Vec::new(), None);
    while rows.recv_many(&mut items, QUEUED_ROW_COUNT_MAX).await > 0 {
        let mut inputs: Vec<_> = items.drain(..).collect::<Result<_, _>>()?;
        check_rows(&mut inputs).await?;
        for InputRow { row, .. } in inputs {
            let Err(error) = row.content else { continue };
            let printer = match &mut printer {
                Some(printer) => printer,
                None => printer.insert(AnswerPrinter::new(format, COLUMNS)?),
            };
            progress.suspend(|| printer.print_invalid_row(row.line_number, &error))?;
        }
    }
    progress.reset();
    let Some(mut printer) = printer else { return Ok(None) };
    progress.finish_and_clear();
    printer.writer.flush()?;
    write_stderr_line(&format!("{}; nothing was submitted", printer.format_summary("errors")));
    Ok(Some(ExitCode::FAILURE))
}

pub fn invalidate_row(input: &mut InputRow<Posting>, message: String) {
    let id = input.row.content.as_ref().ok().map(|posting| posting.id.clone());
    input.row.content = Err(InvalidPosting { id, field: None, message });
}

/// Invalidates each row whose new ID has or lacks a date against the client's ID policy.
pub async fn check_id_policy(
    reader: &mut Reader,
    inputs: &mut [InputRow<Posting>],
) -> anyhow::Result<()> {
    let mut inputs = Vec::from_iter(inputs.iter_mut().filter(|input| input.row.content.is_ok()));
    let postings = inputs.iter().flat_map(|input| &input.row.content);
    let ids = Vec::from_iter(postings.map(|posting| &posting.id));
    for (index, refusal) in reader.find_policy_refusals(&ids).await? {
        invalidate_row(inputs[index], refusal.to_string());
    }
    Ok(())
}
