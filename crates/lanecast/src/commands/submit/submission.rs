//! Keeps a window of rows in flight, and prints their outcomes in input order.
//!
//! A row whose call times out is submitted again, and no further row enters the window meanwhile. No
//! row is answered with a transient status unless the command is ending, so the writer of a pipe never
//! has to repeat one, and `Schedule` sees each row once, in input order.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Context, bail};
use indicatif::ProgressBar;
use lanecast_client::{ClientError, Event, EventReceiver, Outcome, Submitter, TrySubmitError};
use lanecast_ledger::get_result_name;
use lanecast_postings::{Decision, Posting, QuotedId, Record, Schedule, Value, escape_message};
use lanecast_protocol::{Refusal, ResultCode, SubmitStatus};
use tokio::time::{Instant, sleep_until};

use super::hold_pacing::HoldPacing;
use super::{Arguments, COLUMNS, QUEUED_ROW_COUNT_MAX};
use crate::commands::posting_input::{InputRow, RowReceiver};
use crate::commands::row_output::{AnswerPrinter, RowFormat, print_message};

/// The most rows that wait to be printed.
const WINDOW_ROW_COUNT_MAX: usize = 1 << 17;
/// The limit on the payloads of the rows that wait for another row or for the pipeline.
const WAITING_BYTES_MAX: usize = 32 << 20;
/// The writer of a pipe is told why it waits once no call has had an answer for this long.
const WAIT_NOTE_DELAY: Duration = Duration::from_secs(5);
/// A refusal concerns one call, and the same row may have been submitted before.
const REFUSAL_SCOPE: &str = "this attempt had no effect, but an earlier one may be posted";

/// The reason why a valid row was not submitted.
#[derive(Clone, Copy)]
enum SkipReason {
    Dependency { line_number: u64 },
    InvalidRow { line_number: u64 },
    Timeout { line_number: u64 },
}

impl SkipReason {
    fn format_message(self) -> String {
        match self {
            SkipReason::Dependency { line_number } => {
                format!("it depends on line {line_number}, which was not acknowledged")
            }
            SkipReason::InvalidRow { line_number } => {
                format!("line {line_number} is invalid; to submit later rows, pass --no-precheck")
            }
            SkipReason::Timeout { line_number } => {
                format!("line {line_number} was not acknowledged within --timeout")
            }
        }
    }
}

/// A row that has not been printed. Its payload is dropped once it cannot be submitted again.
struct WindowRow {
    input: InputRow<Posting>,
    outcome: Outcome,
    withholding: Option<SkipReason>,
    is_finished: bool,
    /// Present for a scheduled reservation.
    hold_timeout_ms: Option<u32>,
}

impl WindowRow {
    fn get_posting(&mut self) -> &mut Posting {
        self.input.row.content.as_mut().expect("a scheduled row is valid")
    }
}

/// A row's outcome, and the reason why it was not submitted.
pub type CollectedOutcome = (Outcome, Option<String>);

pub struct Submission {
    submitter: Submitter,
    schedule: Schedule,
    pacing: HoldPacing,
    is_sequential: bool,
    is_regular_file: bool,
    /// Whether a stall ends the command after `deadline`. A pipe otherwise waits without a limit.
    has_timeout: bool,
    /// The line whose timeout is ending the command. Nothing more is submitted.
    timed_out_line_number: Option<u64>,
    /// The rows of a CSV stream share their units and layout, so an invalid one makes all of them
    /// suspect. With `is_sequential`, every later row depends on an invalid one.
    stops_at_invalid_row: bool,
    /// Applies to all later rows.
    withholding: Option<SkipReason>,
    queued_rows: VecDeque<InputRow<Posting>>,
    /// They have consecutive tags from `first_tag`.
    window_rows: VecDeque<WindowRow>,
    first_tag: u64,
    /// The unfinished rows of which a call has timed out.
    retried_tags: BTreeSet<u64>,
    /// Those of `retried_tags` that wait for their next call.
    due_tags: BTreeSet<u64>,
    latest_position_time: Option<Instant>,
    deadline: Duration,
    /// The size of the payloads in `window_rows` that have never been submitted.
    waiting_bytes: usize,
    /// The submitted rows that are not finished.
    call_count: usize,
    /// When the note on a silent cluster is due, unless it has been printed or a call is answered.
    wait_note_time: Option<Instant>,
    printer: AnswerPrinter,
    /// The outcomes of the finished rows, if they are collected instead of being printed.
    outcomes: Option<Vec<CollectedOutcome>>,
    /// The acknowledged postings that the ledger refused.
    rejected_count: u64,
    /// The acknowledged postings whose result did not arrive.
    missing_result_count: u64,
    pub has_all_results: bool,
}

impl Submission {
    pub fn new(
        submitter: Submitter,
        deadline: Duration,
        is_regular_file: bool,
        arguments: &Arguments,
    ) -> io::Result<Submission> {
        let format = arguments.get_row_format().unwrap_or(RowFormat::Text);
        Ok(Submission {
            is_regular_file,
            has_timeout: is_regular_file || arguments.client.timeout.is_some(),
            stops_at_invalid_row: !arguments.no_precheck,
            printer: AnswerPrinter::new(format, COLUMNS)?,
            outcomes: None,
            ..Submission::new_collector(
                submitter,
                deadline,
                arguments.sequential,
                arguments.unordered,
            )?
        })
    }

    /// Returns a submission of valid rows that prints nothing. A final refusal withholds no row.
    pub fn new_collector(
        submitter: Submitter,
        deadline: Duration,
        is_sequential: bool,
        is_unordered: bool,
    ) -> io::Result<Submission> {
        submitter.stop_at_restore(build_restore_error());
        Ok(Submission {
            submitter,
            schedule: match is_sequential {
                true => Schedule::new_sequential(),
                false => Schedule::new(is_unordered),
            },
            pacing: HoldPacing::default(),
            is_sequential,
            is_regular_file: true,
            has_timeout: true,
            timed_out_line_number: None,
            stops_at_invalid_row: true,
            withholding: None,
            queued_rows: VecDeque::new(),
            window_rows: VecDeque::new(),
            first_tag: 0,
            retried_tags: BTreeSet::new(),
            due_tags: BTreeSet::new(),
            latest_position_time: None,
            deadline,
            waiting_bytes: 0,
            call_count: 0,
            wait_note_time: None,
            printer: AnswerPrinter::new(RowFormat::Text, COLUMNS)?,
            outcomes: Some(Vec::new()),
            rejected_count: 0,
            missing_result_count: 0,
            has_all_results: true,
        })
    }

    /// See [`Schedule::expect_barriers`].
    pub fn expect_barriers(&mut self) {
        self.schedule.expect_barriers();
    }

    /// Returns an error of the input only after all rows before it have their answers.
    pub async fn submit_rows(
        &mut self,
        mut rows: RowReceiver<Posting>,
        receiver: &mut EventReceiver,
        progress: &ProgressBar,
    ) -> anyhow::Result<()> {
        let (mut new_rows, mut events) = (Vec::new(), Vec::new());
        let (mut is_input_open, mut input_outcome) = (true, Ok(()));
        loop {
            let mut start_outcome = self.start_calls();
            if self.call_count == 0 && self.is_cluster_restored() {
                start_outcome = Err(build_restore_error().into());
            }
            if self.window_rows.front().is_some_and(|row| row.is_finished) {
                let read_bytes = (progress.suspend(|| self.print_finished_rows()))
                    .context("cannot write outcomes; later rows may not have been submitted")?;
                progress.set_position(read_bytes);
                continue;
            }
            if start_outcome.is_err() {
                // The submitted rows behind a row that was not submitted still get their answers.
                self.window_rows.iter_mut().for_each(|row| row.is_finished = true);
                progress.suspend(|| self.print_finished_rows())?;
                return Ok(start_outcome?);
            }
            // The rest of a file is still answered. A stream may never end.
            is_input_open &= self.is_regular_file || self.timed_out_line_number.is_none();
            let needs_rows = is_input_open && self.queued_rows.is_empty();
            let needs_note = !self.is_regular_file && self.call_count > 0;
            let note_time = self.wait_note_time.filter(|_| needs_note);
            tokio::select! {
                row_count = rows.recv_many(&mut new_rows, QUEUED_ROW_COUNT_MAX), if needs_rows => {
                    is_input_open = row_count > 0;
                    for row in new_rows.drain(..) {
                        input_outcome = row.map(|row| self.queued_rows.push_back(row));
                    }
                }
                event_count = receiver.receive(&mut events), if self.call_count > 0 => {
                    event_count?;
                    self.handle_events(&mut events, progress);
                }
                () = sleep_until(note_time.unwrap_or_else(Instant::now)), if note_time.is_some() => {
                    self.print_wait_note(progress);
                }
                else => break,
            }
        }
        // Each row of a file has its answer, which decides the exit code.
        if let Some(line_number) = self.timed_out_line_number.filter(|_| !self.is_regular_file) {
            let cause = SkipReason::Timeout { line_number }.format_message();
            bail!("{cause}; submit again from the first row without a result");
        }
        input_outcome.context("the rest of the input was not submitted")
    }

    /// Moves rows from `queued_rows` to `window_rows` while the window has capacity, and submits
    /// those that wait for no other row.
    fn start_calls(&mut self) -> Result<(), TrySubmitError> {
        let row_count_max = if self.is_sequential { 1 } else { WINDOW_ROW_COUNT_MAX };
        while self.apply_decisions()?
            && self.retried_tags.is_empty()
            && self.window_rows.len() < row_count_max
            && self.waiting_bytes < WAITING_BYTES_MAX
            && let Some(input) = self.queued_rows.pop_front()
        {
            self.add_row(input);
        }
        Ok(())
    }

    fn add_row(&mut self, mut input: InputRow<Posting>) {
        let (line_number, mut is_finished) = (input.row.line_number, true);
        let mut hold_timeout_ms = None;
        match &mut input.row.content {
            Ok(posting) if self.withholding.is_some() => posting.payload = Vec::new(),
            Ok(posting) => {
                let tag = self.first_tag + self.window_rows.len() as u64;
                hold_timeout_ms = self.schedule.add_posting(tag, line_number, posting);
                hold_timeout_ms.inspect(|&timeout_ms| self.pacing.add_reservation(timeout_ms));
                self.waiting_bytes += posting.payload.len();
                is_finished = false;
            }
            Err(_) if self.stops_at_invalid_row && (input.is_csv || self.is_sequential) => {
                self.withholding.get_or_insert(SkipReason::InvalidRow { line_number });
            }
            Err(_) => {}
        }
        let outcome = Outcome { status: SubmitStatus::Refused(Refusal::Unavailable), result: None };
        let withholding = self.withholding;
        self.window_rows.push_back(WindowRow {
            input,
            outcome,
            withholding,
            is_finished,
            hold_timeout_ms,
        });
    }

    fn is_cluster_restored(&self) -> bool {
        self.submitter.get_stop_reason().is_some_and(|reason| reason == build_restore_error())
    }

    /// Submits the rows that have timed out, in input order, and then submits or withholds each row
    /// that `schedule` releases. Returns false if the pipeline is full or has no credit.
    fn apply_decisions(&mut self) -> Result<bool, TrySubmitError> {
        while let Some(&tag) = self.due_tags.first() {
            if self.timed_out_line_number.is_some() {
                self.finish_row(tag);
            } else if !self.submit_row(tag)? {
                return Ok(false);
            }
            self.due_tags.pop_first();
        }
        while let Some((tag, decision)) = self.schedule.peek_decision() {
            let payload_bytes = self.get_row(tag).get_posting().payload.len();
            let withholding = match (decision, self.timed_out_line_number) {
                (Decision::Withhold { blocker_label: line_number }, _) => {
                    Some(SkipReason::Dependency { line_number })
                }
                (Decision::Submit, Some(line_number)) => Some(SkipReason::Timeout { line_number }),
                (Decision::Submit, None) => None,
            };
            if withholding.is_some() {
                self.get_row(tag).withholding = withholding;
                self.finish_row(tag);
            } else if !self.submit_row(tag)? {
                return Ok(false);
            }
            self.waiting_bytes -= payload_bytes;
            self.schedule.consume_decision();
        }
        Ok(true)
    }

    fn get_row(&mut self, tag: u64) -> &mut WindowRow {
        &mut self.window_rows[(tag - self.first_tag) as usize]
    }

    /// Returns false if the pipeline is full, has no credit, or must stay short for a hold.
    fn submit_row(&mut self, tag: u64) -> Result<bool, TrySubmitError> {
        if self.call_count > 0
            && !(self.submitter.has_credit() && self.pacing.allows_call(Instant::now))
        {
            return Ok(false);
        }
        let posting = self.window_rows[(tag - self.first_tag) as usize].get_posting();
        if let Err(error) = self.submitter.try_submit(tag, &posting.id, &posting.payload) {
            // An empty pipeline is never full. A failed one still ends its calls.
            return if self.call_count == 0 { Err(error) } else { Ok(false) };
        }
        if self.call_count == 0 {
            self.schedule_wait_note(Instant::now());
        }
        self.call_count += 1;
        self.pacing.record_call();
        Ok(true)
    }

    /// Makes the row's outcome final. `schedule` already knows of an acknowledgement.
    fn finish_row(&mut self, tag: u64) {
        let row = &mut self.window_rows[(tag - self.first_tag) as usize];
        let status = row.outcome.status;
        (row.is_finished, row.get_posting().payload) = (true, Vec::new());
        self.retried_tags.remove(&tag);
        if let Some(timeout_ms) = row.hold_timeout_ms {
            self.pacing.finish_reservation(Instant::now(), timeout_ms);
        }
        if !status.is_acknowledged() {
            // A program that streams JSON Lines cannot undo a final refusal by repeating the row.
            let is_json_stream = !self.is_regular_file && !row.input.is_csv;
            let releases_dependents = status.is_final()
                && (self.outcomes.is_some() || is_json_stream && !self.is_sequential);
            self.schedule.record_status(tag, releases_dependents);
        }
    }

    /// A retry has its own note.
    fn schedule_wait_note(&mut self, now: Instant) {
        let is_timed_out = !self.retried_tags.is_empty() || self.timed_out_line_number.is_some();
        self.wait_note_time = (!is_timed_out).then(|| now + WAIT_NOTE_DELAY);
    }

    fn print_wait_note(&mut self, progress: &ProgressBar) {
        self.wait_note_time = None;
        let line_number = self.get_row(self.first_tag).input.row.line_number;
        let limit = if self.has_timeout { "until --timeout" } else { "without a time limit" };
        let note = format!(
            "note: line {line_number} waits for the cluster, which has answered no row for \
             {WAIT_NOTE_DELAY:?}; retrying {limit}. `lanecast status` shows the cause"
        );
        print_message(progress, &note);
    }

    fn handle_events(&mut self, events: &mut Vec<Event>, progress: &ProgressBar) {
        let (now, was_retrying) = (Instant::now(), !self.retried_tags.is_empty());
        events.drain(..).for_each(|event| self.handle_event(now, event));
        self.schedule_wait_note(now);
        if !was_retrying
            && self.timed_out_line_number.is_none()
            && let Some(&tag) = self.retried_tags.first()
            && self.submitter.get_stop_reason().is_none()
        {
            let WindowRow { input, outcome, .. } = self.get_row(tag);
            let (line_number, status) = (input.row.line_number, outcome.status.get_name());
            let note = format!("note: line {line_number} timed out with status {status}; retrying");
            print_message(progress, &note);
        }
    }

    fn handle_event(&mut self, now: Instant, event: Event) {
        let (Event::Status { tag, .. } | Event::Result { tag, .. }) = event;
        let row = &mut self.window_rows[(tag - self.first_tag) as usize];
        let is_timed_out = match event {
            Event::Status { status, .. } => {
                self.pacing.record_status(now, status.is_acknowledged());
                let previous = row.outcome.status;
                // A refusal does not undo the `unknown` of an earlier call.
                let remains_unknown =
                    previous == SubmitStatus::Unknown && matches!(status, SubmitStatus::Refused(_));
                if !previous.is_acknowledged() && !remains_unknown {
                    row.outcome.status = status;
                    if status.get_position().is_some() {
                        self.latest_position_time = Some(now);
                    }
                    if status.is_acknowledged() {
                        self.schedule.record_status(tag, true);
                    }
                }
                if status.is_acknowledged() {
                    return;
                }
                !status.is_final()
            }
            Event::Result { result, .. } => {
                row.outcome.result = result;
                result.is_none()
            }
        };
        self.call_count -= 1;
        // A call that times out while others get positions is only late, as on a link that has slowed down.
        let has_progress =
            self.latest_position_time.is_some_and(|time| now - time < self.deadline / 2);
        // No row waits for a result, so a missing one does not stop the command.
        let needs_status = !row.outcome.status.is_acknowledged();
        if is_timed_out && (has_progress || (needs_status && !self.has_timeout)) {
            self.retried_tags.insert(tag);
            self.due_tags.insert(tag);
            return;
        }
        // A pipeline that has stopped ends its calls before their deadline.
        if is_timed_out && needs_status && self.submitter.get_stop_reason().is_none() {
            let line_number = *self.timed_out_line_number.get_or_insert(row.input.row.line_number);
            self.withholding.get_or_insert(SkipReason::Timeout { line_number });
        }
        self.finish_row(tag);
    }

    /// Prints the finished rows before the first unfinished one, and returns their `read_bytes`.
    fn print_finished_rows(&mut self) -> io::Result<u64> {
        let mut read_bytes = 0;
        let is_cluster_restored = self.is_cluster_restored();
        while let Some(mut row) = self.window_rows.pop_front_if(|row| row.is_finished) {
            if is_cluster_restored && row.outcome.status.get_position().is_some() {
                row.outcome = Outcome { status: SubmitStatus::Unknown, result: None };
            }
            self.first_tag += 1;
            read_bytes = row.input.read_bytes;
            self.print_row(&row)?;
        }
        self.printer.writer.flush().map(|()| read_bytes)
    }

    fn print_row(&mut self, row: &WindowRow) -> io::Result<()> {
        let (Outcome { status, result }, line_number) = (row.outcome, row.input.row.line_number);
        self.rejected_count += u64::from(result.is_some_and(|code| code != ResultCode::SUCCESS));
        self.missing_result_count += u64::from(status.is_acknowledged() && result.is_none());
        self.has_all_results &= result.is_some();
        if let Some(outcomes) = &mut self.outcomes {
            outcomes.push((row.outcome, row.withholding.map(SkipReason::format_message)));
            return Ok(());
        }
        let id = match &row.input.row.content {
            Ok(posting) => &posting.id,
            Err(error) => return self.printer.print_invalid_row(line_number, error),
        };
        let mut record = Record::from_outcome(id, status, result);
        let message = row.withholding.map(SkipReason::format_message).or_else(|| match status {
            // A pipeline that stops gives these refusals itself, so their own causes do not apply.
            SubmitStatus::Refused(Refusal::Unauthorized | Refusal::Unavailable) => {
                self.submitter.get_stop_reason().map(|reason| escape_message(&reason.to_string()))
            }
            _ => None,
        });
        record.0.extend(message.as_deref().map(|message| ("error", Value::Text(message.into()))));
        self.printer.print_answer(line_number, status.get_name(), record, |output| match &message {
            Some(message) => {
                writeln!(
                    output,
                    "{} {}: {REFUSAL_SCOPE}; {message}",
                    QuotedId(id),
                    status.get_name()
                )
            }
            None => write_text_line(output, id, row.outcome),
        })
    }

    /// Returns the outcomes of a collector's first rows.
    pub fn into_outcomes(self) -> Vec<CollectedOutcome> {
        self.outcomes.unwrap_or_default()
    }

    pub fn format_summary(&self) -> String {
        self.printer.format_summary("postings")
            + &describe_results(self.rejected_count, self.missing_result_count)
    }
}

/// Returns the end of the summary.
pub fn describe_results(rejected_count: u64, missing_result_count: u64) -> String {
    let mut text = String::new();
    if rejected_count > 0 {
        text += &format!("; refused by the ledger: {rejected_count}");
    }
    if missing_result_count > 0 {
        text += &format!("; without a result, submit again: {missing_result_count}");
    }
    text
}

pub fn build_restore_error() -> ClientError {
    let message = "the cluster was restored and may have lost earlier rows; submit all rows again";
    ClientError::Unreachable(message.to_owned())
}

pub fn write_text_line(output: &mut impl Write, id: &[u8], outcome: Outcome) -> io::Result<()> {
    write!(output, "{} {}", QuotedId(id), outcome.status.get_name())?;
    match outcome.status {
        SubmitStatus::Ordered(position) | SubmitStatus::Duplicate(position) => {
            let result = outcome.result.map_or("no result before the timeout", get_result_name);
            writeln!(output, " at position {position}: {result}")
        }
        SubmitStatus::Conflict(position) => {
            writeln!(
                output,
                ": this ID is at position {position} with a different payload, which may be the \
                 same payment; compare with `lanecast export --from {position} --to {position}`"
            )
        }
        SubmitStatus::Refused(refusal) => writeln!(output, ": {REFUSAL_SCOPE}; {refusal}"),
        SubmitStatus::Unknown => {
            writeln!(output, ": possibly recorded; submit the same line again")
        }
    }
}
