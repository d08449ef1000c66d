//! The rows that the client commands write, in each format.

use std::collections::BTreeMap;
use std::io::{self, BufWriter, Write};

use indicatif::{ProgressBar, ProgressStyle};
use lanecast_ledger::Leg;
use lanecast_postings::{
    CsvWriter, IntegerStyle, InvalidPosting, QuotedBytes, Record, Value, escape_message,
    write_json_line,
};

use super::output_stream::{OutputStream, write_stderr_line};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum RowFormat {
    /// One line of text per row.
    Text,
    /// One JSON object per line.
    Jsonl,
    /// Comma-separated values with a header.
    Csv,
}

pub enum RowWriter<W: Write> {
    Text(BufWriter<W>),
    Jsonl(BufWriter<W>),
    Csv(Box<CsvWriter<W>>),
}

impl<W: Write> RowWriter<W> {
    pub fn new(output: W, format: RowFormat, columns: &'static [&str]) -> io::Result<Self> {
        let add_buffer = |output| BufWriter::with_capacity(64 << 10, output);
        Ok(match format {
            RowFormat::Text => RowWriter::Text(add_buffer(output)),
            RowFormat::Jsonl => RowWriter::Jsonl(add_buffer(output)),
            RowFormat::Csv => RowWriter::Csv(Box::new(CsvWriter::new(output, columns)?)),
        })
    }

    /// Writes `record`, or calls `write_text` if the format is text.
    pub fn write_row(
        &mut self,
        record: Record<'_>,
        write_text: impl FnOnce(&mut BufWriter<W>, Record<'_>) -> io::Result<()>,
    ) -> io::Result<()> {
        match self {
            RowWriter::Text(output) => write_text(output, record),
            RowWriter::Jsonl(output) => {
                write_json_line(output, &record.into_json(IntegerStyle::Number))
            }
            RowWriter::Csv(writer) => writer.write_record(&record),
        }
    }

    pub fn flush(&mut self) -> io::Result<()> {
        match self {
            RowWriter::Text(output) | RowWriter::Jsonl(output) => output.flush(),
            RowWriter::Csv(writer) => writer.flush(),
        }
    }
}

/// Writes `name=value` for each value of `record` that is not null, as one line.
pub fn write_text_fields(output: &mut impl Write, record: Record<'_>) -> io::Result<()> {
    let fields = record.0.into_iter().filter(|(_, value)| *value != Value::Null);
    for (index, (name, value)) in fields.enumerate() {
        write!(output, "{}{name}=", if index == 0 { "" } else { " " })?;
        write_text_value(output, value)?;
    }
    writeln!(output)
}

pub fn write_text_value(output: &mut impl Write, value: Value<'_>) -> io::Result<()> {
    match value {
        Value::Null => Ok(()),
        Value::Name(text) => write!(output, "{text}"),
        Value::Text(text) => write!(output, "{text:?}"),
        Value::Bytes(bytes) => write!(output, "{}", QuotedBytes(bytes)),
        Value::Integer32(integer) => write!(output, "{integer}"),
        Value::Integer64(integer) => write!(output, "{integer}"),
        Value::Date(date) => write!(output, "{date}"),
        Value::Time(time) => write!(output, "{time}"),
        Value::Legs(legs) => legs.into_iter().try_for_each(|Leg { debit, credit, amount }| {
            write!(output, " (debit={debit} credit={credit} amount={amount})")
        }),
    }
}

/// Prints one answer per input row, and counts the statuses. Call its `print_*` methods while the
/// progress bar is suspended or finished.
pub struct AnswerPrinter {
    pub writer: RowWriter<OutputStream>,
    status_counts: BTreeMap<&'static str, u64>,
}

impl AnswerPrinter {
    pub fn new(format: RowFormat, columns: &'static [&str]) -> io::Result<AnswerPrinter> {
        let writer = RowWriter::new(OutputStream::open_standard_output()?, format, columns)?;
        Ok(AnswerPrinter { writer, status_counts: BTreeMap::new() })
    }

    pub fn count_status(&mut self, status: &'static str) {
        *self.status_counts.entry(status).or_default() += 1;
    }

    pub fn print_answer(
        &mut self,
        line_number: u64,
        status: &'static str,
        mut record: Record<'_>,
        write_text: impl FnOnce(&mut BufWriter<OutputStream>) -> io::Result<()>,
    ) -> io::Result<()> {
        self.count_status(status);
        record.0.insert(0, ("line", line_number.into()));
        self.writer.write_row(record, |output, _| write_text(output))
    }

    pub fn print_invalid_row(
        &mut self,
        line_number: u64,
        error: &InvalidPosting,
    ) -> io::Result<()> {
        self.writer.flush()?;
        write_stderr_line(&format!("line {line_number}: {}", escape_message(&error.message)));
        self.print_answer(line_number, "invalid", Record::from_invalid_posting(error), |_| Ok(()))
    }

    /// Returns, for example, `postings: 3, invalid: 1, ordered: 2`.
    pub fn format_summary(&self, total_name: &str) -> String {
        let mut summary = format!("{total_name}: {}", self.status_counts.values().sum::<u64>());
        for (name, count) in &self.status_counts {
            summary += &format!(", {name}: {count}");
        }
        summary
    }
}

/// Returns a bar that is drawn only if standard error is a terminal, and cleared when it is dropped.
pub fn start_progress_bar(length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{wide_bar} {percent}%, {eta} left");
    ProgressBar::new(length).with_style(style.expect("the template is valid"))
}

pub fn print_message(progress: &ProgressBar, message: &str) {
    progress.suspend(|| write_stderr_line(message));
}
