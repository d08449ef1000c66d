//! Validates a whole input without submitting it.

use std::collections::BTreeMap;
use std::io::{self, Read, Seek};
use std::thread;

use anyhow::Context;
use indicatif::ProgressBar;
use lanecast_postings::{
    IdConflictFinder, InvalidPosting, Posting, QuotedId, ReadOptions, Row, RowReader, SortedRun,
};
use lanecast_protocol::BusinessDate;

use super::COLUMNS;
use crate::commands::posting_input::{Input, StableFile, print_notices};
use crate::commands::row_output::{AnswerPrinter, RowFormat, print_message};

const PART_COUNT_MAX: usize = 8;
const PART_BYTES_MIN: u64 = 1 << 20;
const SORT_ERROR: &str = "cannot sort the IDs in a temporary file; set TMPDIR to another directory";
const UNIT_NOTE: &str =
    "note: if the amounts are in major units, pass --decimal-places, for example with 2 for cents";

/// Which forms the IDs of the valid rows have.
#[derive(Clone, Copy, Default)]
pub struct IdForms {
    has_dated: bool,
    has_undated: bool,
}

impl IdForms {
    pub fn is_mixed(self) -> bool {
        self.has_dated && self.has_undated
    }
}

pub struct FileCheck {
    file: StableFile,
    options: ReadOptions,
    progress: ProgressBar,
    has_invalid_row: bool,
    pub id_forms: IdForms,
    /// See [`IdConflictFinder::find_conflicts`].
    conflicts: BTreeMap<u64, u64>,
}

impl FileCheck {
    /// Reads all of `file`, and prints nothing.
    pub fn scan_file(
        file: StableFile,
        options: ReadOptions,
        progress: ProgressBar,
    ) -> anyhow::Result<FileCheck> {
        let mut reader =
            RowReader::open_postings(progress.wrap_read(file.clone()), options.clone())?;
        let (has_invalid_row, id_forms, runs) = scan_rows(&mut reader, 1)?;
        progress.reset();
        let conflicts = IdConflictFinder::find_conflicts(runs).context(SORT_ERROR)?;
        Ok(FileCheck { file, options, progress, has_invalid_row, id_forms, conflicts })
    }

    /// Like `scan_file`. A stream is first copied to an unnamed temporary file.
    pub fn scan_input(mut input: Input, options: ReadOptions) -> anyhow::Result<FileCheck> {
        let mut copy_stream = || {
            let mut file = tempfile::tempfile()?;
            io::copy(&mut input.stream, &mut file)?;
            file.rewind()?;
            StableFile::new(file)
        };
        let file = input.regular_file.map_or_else(&mut copy_stream, Ok);
        let file = file.context("cannot copy the input to a temporary file")?;
        FileCheck::scan_file(file, options, input.progress)
    }

    pub fn is_valid(&self) -> bool {
        !self.has_invalid_row && self.conflicts.is_empty()
    }

    /// Reads the file again, and prints its invalid rows and a summary.
    pub fn print_report(&self, format: RowFormat) -> anyhow::Result<()> {
        let (progress, mut printer) = (&self.progress, AnswerPrinter::new(format, COLUMNS)?);
        let file = progress.wrap_read(self.file.clone());
        let mut reader = RowReader::open_postings(file, self.options.clone())?;
        print_notices(&mut reader, progress);
        let (mut row_count, mut invalid_count, mut has_invalid_amount) = (0u64, 0u64, false);
        while let Some(Row { line_number, content }) = reader.read_row()? {
            row_count += 1;
            if let Err(error) = content.and_then(|posting| self.check_id(line_number, posting)) {
                invalid_count += 1;
                has_invalid_amount |= error.message.contains("minor units");
                progress.suspend(|| printer.print_invalid_row(line_number, &error))?;
            }
        }
        progress.finish_and_clear();
        printer.writer.flush()?;
        if has_invalid_amount && self.options.major_units.is_none() {
            print_message(progress, UNIT_NOTE);
        }
        let summary =
            format!("postings: {row_count}, invalid: {invalid_count}; nothing was submitted");
        print_message(progress, &summary);
        Ok(())
    }

    fn check_id(
        &self,
        line_number: u64,
        Posting { id, .. }: Posting,
    ) -> Result<(), InvalidPosting> {
        let Some(first_line_number) = self.conflicts.get(&line_number) else { return Ok(()) };
        let message = format!(
            "transaction_id {} has a different payload on line {first_line_number}",
            QuotedId(&id)
        );
        Err(InvalidPosting { id: Some(id), field: Some("transaction_id"), message })
    }
}

/// Returns whether a row of `reader` is invalid, and the ID forms and hashes of the valid ones.
fn scan_rows(
    reader: &mut RowReader<impl Read, Posting>,
    reader_count: usize,
) -> anyhow::Result<(bool, IdForms, Vec<SortedRun>)> {
    let (mut has_invalid_row, mut finder) = (false, IdConflictFinder::new(reader_count));
    let mut id_forms = IdForms::default();
    while let Some(row) = reader.read_row()? {
        match row.content {
            Ok(posting) => {
                let is_dated = BusinessDate::split_id(&posting.id).0.is_some();
                id_forms.has_dated |= is_dated;
                id_forms.has_undated |= !is_dated;
                finder.add_posting(row.line_number, &posting).context(SORT_ERROR)?;
            }
            Err(_) => has_invalid_row = true,
        }
    }
    Ok((has_invalid_row, id_forms, finder.into_runs()))
}

/// Reads parts of `file` in parallel. Returns true only if [`FileCheck`] would find it valid, with IDs of one form.
///
/// It also returns false if the parts cannot be read separately. A part that ends inside a quoted
/// cell fails, so if none fails, each has started with a row. A later part of UTF-16 is not valid.
pub fn is_valid_in_parts(file: &StableFile, options: &ReadOptions, progress: &ProgressBar) -> bool {
    let check_parts = || {
        let part_count_max = thread::available_parallelism()?.get().min(PART_COUNT_MAX);
        let parts = file.split_lines(part_count_max as u64, PART_BYTES_MIN)?;
        let (part_count, mut parts) = (parts.len(), parts.into_iter());
        let first_part = parts.next().filter(|_| options.encoding.is_none()).context("no part")?;
        let first = RowReader::open_postings(progress.wrap_read(first_part), options.clone())?;
        let mut readers =
            Vec::from_iter(parts.map(|part| first.open_part(progress.wrap_read(part))));
        readers.push(first);
        let scan_part = |mut reader| {
            let (has_invalid_row, id_forms, runs) = scan_rows(&mut reader, part_count).ok()?;
            (!has_invalid_row && !reader.has_second_header()).then_some((id_forms, runs))
        };
        let runs: Option<Vec<_>> = thread::scope(|scope| {
            let spawn_scan = |reader| scope.spawn(move || scan_part(reader));
            let scans = Vec::from_iter(readers.into_iter().map(spawn_scan));
            scans.into_iter().map(|scan| scan.join().expect("a scan does not panic")).collect()
        });
        let (forms, runs): (Vec<_>, Vec<_>) =
            runs.context("a part is invalid")?.into_iter().unzip();
        let has_dated = forms.iter().any(|forms| forms.has_dated);
        let is_mixed = has_dated && forms.iter().any(|forms| forms.has_undated);
        let runs = runs.into_iter().flatten().collect();
        anyhow::Ok(!is_mixed && IdConflictFinder::find_conflicts(runs)?.is_empty())
    };
    let is_valid = crate::memory::run_without_retention(check_parts).unwrap_or(false);
    progress.reset();
    is_valid
}
