//! Output that several client commands share.

use std::io::{self, Write};
use std::process::ExitCode;

pub use lanecast_postings::{escape_message, write_json_line};

use super::output_stream::OutputStream;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    /// One line of text per item.
    Text,
    /// One JSON object per line.
    Jsonl,
}

/// Writes `rows` in columns, each as wide as its widest cell.
pub fn write_table<const N: usize>(
    output: &mut impl Write,
    rows: &[[String; N]],
) -> io::Result<()> {
    let widths: [usize; N] =
        std::array::from_fn(|index| rows.iter().map(|row| row[index].len()).max().unwrap_or(0));
    for row in rows {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}"));
        writeln!(output, "{}", cells.collect::<Vec<_>>().join("  ").trim_end())?;
    }
    Ok(())
}

/// Ends the rows of a command that has failed, so that their reader does not take them for all. The line is invalid as
/// CSV and as JSON. Call it after the rows' writer is dropped.
pub fn mark_incomplete_rows(
    outcome: anyhow::Result<ExitCode>,
    has_rows: bool,
) -> anyhow::Result<ExitCode> {
    if outcome.is_err() && has_rows {
        // The error of `outcome` is reported instead.
        let _ = OutputStream::open_standard_output()
            .and_then(|mut output| output.write_all(b"\"INCOMPLETE: the command failed\n"));
    }
    outcome
}

/// Treats a closed standard output, as in `lanecast tail | head`, as success.
pub fn ignore_closed_pipe(outcome: anyhow::Result<ExitCode>) -> anyhow::Result<ExitCode> {
    outcome.or_else(|error| match error.downcast_ref::<io::Error>().map(io::Error::kind) {
        Some(io::ErrorKind::BrokenPipe) => Ok(ExitCode::SUCCESS),
        _ => Err(error),
    })
}
