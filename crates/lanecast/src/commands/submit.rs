//! `lanecast submit`: one thread reads and submits lines, and another prints their outcomes in
//! input order. The channel between them limits the number of lines in flight.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{self, BufReader, IsTerminal, Read, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use lanecast_client::{Event, EventReceiver, Outcome, Submitter, open_pipeline};
use lanecast_ledger::get_result_name;
use lanecast_protocol::{Position, ResultCode, SubmitStatus};
use serde::Serialize;
use tokio::runtime::Handle;

use super::client_flags::{ClientFlags, build_runtime};
use super::output::{Encoding, Format, QuotedBytes, encode_bytes, escape_message, write_json_line};
use super::posting_input::{InputLine, PostingReader};

const IN_FLIGHT_LINE_COUNT_MAX: usize = 1 << 15;
/// A cluster that is down is reported after this time, before any line is read.
const CONNECT_TIMEOUT_MAX: Duration = Duration::from_secs(5);
const OUTPUT_BUFFER_BYTES: usize = 64 << 10;

#[derive(clap::Args)]
#[command(after_help = r#"Each line is one posting:
  {"transaction_id":"pay-1","operation":"transfer","debit":1,"credit":2,"amount":250,"memo":"rent"}

Submitting a line again is safe: its ID is ordered at most once.
Exits with 1 if any line was not acknowledged."#)]
pub struct Arguments {
    /// A JSON Lines file. Without it, or with -, standard input is read.
    file: Option<PathBuf>,
    #[arg(long, value_enum, default_value_t = Format::Text)]
    format: Format,
    /// Submit each line after the previous one has its outcome. By default lines are in flight
    /// together, and may be ordered either way.
    #[arg(long)]
    sequential: bool,
    #[command(flatten)]
    client: ClientFlags,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (input, progress) = open_input(arguments.file)?;
    let (config, credentials) = arguments.client.identity.load_files()?;
    let options = arguments.client.build_options();
    let connect_timeout = options.deadline.min(CONNECT_TIMEOUT_MAX);
    let runtime = build_runtime()?;
    let _context = runtime.enter();
    let (submitter, events) = open_pipeline(config, &credentials, options)?;
    runtime.block_on(submitter.connect_within(connect_timeout))?;

    // With capacity 0, a line is handed over only once the previous one has been printed.
    let capacity = if arguments.sequential { 0 } else { IN_FLIGHT_LINE_COUNT_MAX };
    let (line_sender, lines) = sync_channel(capacity);
    let handle = runtime.handle().clone();
    let input_thread =
        std::thread::spawn(move || submit_lines(input, &handle, &submitter, &line_sender));

    let mut printer = Printer {
        format: arguments.format,
        progress,
        buffer: Vec::new(),
        status_counts: BTreeMap::new(),
        rejected_count: 0,
        is_all_acknowledged: true,
    };
    let printing = print_outcomes(runtime.handle(), &lines, events, &mut printer);
    printer.print_summary();
    printing?;
    input_thread.join().expect("the input thread does not panic")?;
    Ok(if printer.is_all_acknowledged { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn open_input(path: Option<PathBuf>) -> anyhow::Result<(Box<dyn Read + Send>, ProgressBar)> {
    let Some(path) = path.filter(|path| path != "-") else {
        return Ok((Box::new(io::stdin()), ProgressBar::hidden()));
    };
    let file = File::open(&path).with_context(|| format!("cannot open {path:?}"))?;
    let metadata = file.metadata()?;
    anyhow::ensure!(!metadata.is_dir(), "{path:?} is a directory");
    if !metadata.is_file() || !io::stderr().is_terminal() {
        return Ok((Box::new(file), ProgressBar::hidden()));
    }
    let style = ProgressStyle::with_template("{wide_bar} {percent}% of {total_bytes}, {eta} left")?;
    Ok((Box::new(file), ProgressBar::new(metadata.len()).with_style(style)))
}

/// Hands each line to the printing thread, without its payload, and then submits it.
fn submit_lines(
    input: impl Read,
    runtime: &Handle,
    submitter: &Submitter,
    lines: &SyncSender<InputLine>,
) -> anyhow::Result<()> {
    let mut reader = PostingReader::new(BufReader::with_capacity(64 << 10, input));
    while let Some(mut line) = reader.read_line().context("cannot read the input")? {
        let payload = line.payload.as_mut().ok().map(std::mem::take);
        let (tag, id) = (line.number, line.id.clone());
        lines.send(line)?;
        if let Some((id, payload)) = id.zip(payload) {
            runtime.block_on(submitter.submit(tag, &id, &payload))?;
        }
    }
    Ok(())
}

fn print_outcomes(
    runtime: &Handle,
    lines: &Receiver<InputLine>,
    mut receiver: EventReceiver,
    printer: &mut Printer,
) -> anyhow::Result<()> {
    let (mut statuses, mut outcomes, mut events) = (HashMap::new(), HashMap::new(), Vec::new());
    loop {
        let line = match lines.try_recv() {
            Ok(line) => line,
            Err(_) => {
                printer.flush_output()?;
                let Ok(line) = lines.recv() else { return Ok(()) };
                line
            }
        };
        while line.payload.is_ok() && !outcomes.contains_key(&line.number) {
            printer.flush_output()?;
            let event_count = runtime.block_on(receiver.receive(&mut events))?;
            anyhow::ensure!(event_count > 0, "the pipeline closed before line {}", line.number);
            for event in events.drain(..) {
                match event {
                    Event::Status { tag, status } if status.is_acknowledged() => {
                        statuses.insert(tag, status);
                    }
                    Event::Status { tag, status } => {
                        outcomes.insert(tag, Outcome { status, result: None });
                    }
                    Event::Result { tag, result } => {
                        let status = statuses.remove(&tag).expect("a status precedes its result");
                        outcomes.insert(tag, Outcome { status, result });
                    }
                }
            }
        }
        printer.print_line(&line, outcomes.remove(&line.number))?;
    }
}

#[derive(Serialize)]
struct OutcomeObject<'a> {
    line: u64,
    transaction_id: Option<Cow<'a, str>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    transaction_id_encoding: Option<Encoding>,
    status: &'static str,
    position: Option<Position>,
    result: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<&'a str>,
}

struct Printer {
    format: Format,
    progress: ProgressBar,
    buffer: Vec<u8>,
    status_counts: BTreeMap<&'static str, u64>,
    /// The acknowledged postings that the ledger refused.
    rejected_count: u64,
    is_all_acknowledged: bool,
}

impl Printer {
    /// `outcome` is `None` for an invalid line.
    fn print_line(&mut self, line: &InputLine, outcome: Option<Outcome>) -> anyhow::Result<()> {
        let status = outcome.map(|outcome| outcome.status);
        let result = outcome.and_then(|outcome| outcome.result);
        let status_name = status.map_or("invalid", SubmitStatus::get_name);
        *self.status_counts.entry(status_name).or_default() += 1;
        self.rejected_count += u64::from(result.is_some_and(|it| it != ResultCode::SUCCESS));
        self.is_all_acknowledged &= status.is_some_and(SubmitStatus::is_acknowledged);
        self.progress.set_position(line.end_offset);

        let error = line.payload.as_ref().err().map(String::as_str);
        if let Some(error) = error {
            self.flush_output()?;
            self.print_message(&format!("line {}: {}", line.number, escape_message(error)));
        }
        match (self.format, line.id.as_deref().zip(outcome)) {
            (Format::Text, Some((id, outcome))) => write_text_line(&mut self.buffer, id, outcome)?,
            (Format::Text, None) => {}
            (Format::Jsonl, _) => {
                let (transaction_id, encoding) = line.id.as_deref().map(encode_bytes).unzip();
                let object = OutcomeObject {
                    line: line.number,
                    transaction_id,
                    transaction_id_encoding: encoding.flatten(),
                    status: status_name,
                    position: status.and_then(SubmitStatus::get_position),
                    result: result.map(get_result_name),
                    error,
                };
                write_json_line(&mut self.buffer, &object)?;
            }
        }
        if self.buffer.len() >= OUTPUT_BUFFER_BYTES {
            self.flush_output()?;
        }
        Ok(())
    }

    fn flush_output(&mut self) -> anyhow::Result<()> {
        if !self.buffer.is_empty() {
            (self.progress.suspend(|| io::stdout().write_all(&self.buffer)))
                .context("cannot write outcomes; later lines may not have been submitted")?;
            self.buffer.clear();
        }
        Ok(())
    }

    fn print_message(&self, message: &str) {
        // The exit code still reports a failure if standard error is closed.
        let _ = self.progress.suspend(|| writeln!(io::stderr(), "{message}"));
    }

    fn print_summary(&self) {
        self.progress.finish_and_clear();
        let mut summary = format!("postings: {}", self.status_counts.values().sum::<u64>());
        for (name, count) in &self.status_counts {
            summary += &format!(", {name}: {count}");
        }
        if self.rejected_count > 0 {
            summary += &format!("; refused by the ledger: {}", self.rejected_count);
        }
        self.print_message(&summary);
    }
}

fn write_text_line(output: &mut impl Write, id: &[u8], outcome: Outcome) -> io::Result<()> {
    write!(output, "{} {}", QuotedBytes(id), outcome.status.get_name())?;
    match outcome.status {
        SubmitStatus::Ordered(position) | SubmitStatus::Duplicate(position) => {
            let result = outcome.result.map_or("no result before the timeout", get_result_name);
            writeln!(output, " at position {position}: {result}")
        }
        SubmitStatus::Conflict(position) => {
            writeln!(output, ": this ID is at position {position} with a different payload")
        }
        SubmitStatus::Refused(refusal) => writeln!(output, ": not recorded; {refusal}"),
        SubmitStatus::Unknown => {
            writeln!(output, ": possibly recorded; submit the same line again")
        }
    }
}
