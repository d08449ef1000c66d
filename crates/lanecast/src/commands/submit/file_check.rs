//! Validates a whole input without submitting it.

use std::collections::BTreeMap;
use std::io::{self, Seek};

use anyhow::Context;
use indicatif::ProgressBar;
use lanecast_postings::{
    IdConflictFinder, InvalidPosting, Posting, QuotedBytes, ReadOptions, Row, RowReader,
};

use super::COLUMNS;
use crate::commands::posting_input::{Input, StableFile, print_notices};
use crate::commands::row_output::{AnswerPrinter, RowFormat, print_message};

const SORT_ERROR: &str = "cannot sort the IDs in a temporary file; set TMPDIR to another directory";
const UNIT_NOTE: &str =
    "note: if the amounts are in major units, pass --decimal-places, for example with 2 for cents";

pub struct FileCheck {
    file: StableFile,
    options: ReadOptions,
    progress: ProgressBar,
    has_invalid_row: bool,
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
        let (mut has_invalid_row, mut finder) = (false, IdConflictFinder::default());
        while let Some(row) = reader.read_row()? {
            match row.content {
                Ok(posting) => finder.add_posting(row.line_number, &posting).context(SORT_ERROR)?,
                Err(_) => has_invalid_row = true,
            }
        }
        progress.reset();
        let conflicts = finder.find_conflicts().context(SORT_ERROR)?;
        Ok(FileCheck { file, options, progress, has_invalid_row, conflicts })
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
        print_notices(&reader, progress);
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
            QuotedBytes(&id)
        );
        Err(InvalidPosting { id: Some(id), field: Some("transaction_id"), message })
    }
}
