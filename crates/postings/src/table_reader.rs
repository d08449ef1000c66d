//! Reads named ASCII columns of a CSV file that has no postings, with the postings' rules for lines, cells and values.

use std::io::Read;

use encoding_rs::UTF_8;

use crate::csv_cells::Cells;
use crate::csv_input::{SEPARATORS, check_unaltered_value, describe_truncated_cell, is_same_name};
use crate::line_reader::{LineError, LineReader};
use crate::row_reader::{PREAMBLE_LINE_COUNT_MAX, build_error};
use crate::{InputError, ReadOptions, TextDecoder};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CellKind {
    /// Its spaces are removed.
    Identifier,
    Number,
    /// No valid value is the prefix of another.
    Code,
}

struct TableHeader<const N: usize> {
    separator: char,
    cell_count: usize,
    indexes: [usize; N],
    /// For each column, whether a value had more precision than a spreadsheet's numbers.
    is_exact: [bool; N],
}

impl<const N: usize> TableHeader<N> {
    /// Returns `None` unless `cells` name each of `columns` once.
    fn parse(cells: &Cells, separator: char, columns: &[(&str, CellKind); N]) -> Option<Self> {
        let mut indexes = [0; N];
        for (index, (name, _)) in indexes.iter_mut().zip(columns) {
            let mut matches = cells.iter().enumerate().filter(|cell| is_same_name(cell.1, name));
            *index = matches.next().filter(|_| matches.next().is_none())?.0;
        }
        Some(TableHeader {
            separator,
            cell_count: cells.get_count(),
            indexes,
            is_exact: [false; N],
        })
    }

    fn read_values(
        &mut self,
        cells: &Cells,
        may_be_truncated: bool,
        columns: &[(&str, CellKind); N],
        options: &ReadOptions,
    ) -> Result<[String; N], String> {
        if cells.get_count() != self.cell_count {
            let (actual, expected) = (cells.get_count(), self.cell_count);
            return Err(format!("the row has {actual} cells, and the header {expected}"));
        }
        let mut values = self.indexes.map(|index| cells.get_cell(index).trim().to_owned());
        for (column_index, (value, &(name, kind))) in values.iter_mut().zip(columns).enumerate() {
            let (cell_index, is_id) = (self.indexes[column_index], kind == CellKind::Identifier);
            if value.contains('\n') {
                return Err(format!("{name} has a line break"));
            }
            let is_complete = kind == CellKind::Code || cells.is_cell_quoted(cell_index);
            if may_be_truncated && cell_index + 1 == self.cell_count && !is_complete {
                return Err(describe_truncated_cell(name, value));
            }
            value.retain(|character| !(is_id && character.is_whitespace()));
            if !options.trusts_ids {
                check_unaltered_value(name, value, is_id, &mut self.is_exact[column_index])?;
            }
        }
        Ok(values)
    }
}

/// Calls `add_row` with the values of `columns` in each row. Other columns are ignored, and may be undecodable.
pub fn read_table<const N: usize>(
    input: impl Read,
    columns: &[(&str, CellKind); N],
    options: &ReadOptions,
    mut add_row: impl FnMut([String; N]) -> Result<(), String>,
) -> Result<(), InputError> {
    let decoder = options.encoding.unwrap_or(UTF_8).new_decoder();
    let mut lines = LineReader::new(TextDecoder::open_buffered(input, decoder));
    let (mut cells, mut titles) = (Cells::default(), Vec::new());
    let mut header = loop {
        let line = lines.read_line()?.filter(|line| {
            titles.len() < PREAMBLE_LINE_COUNT_MAX && line.error != Some(LineError::TooLong)
        });
        let Some(line) = line else {
            let message =
                format!("expected the header {}", columns.map(|column| column.0).join(","));
            return Err(InputError::Format { line_number: 1, message });
        };
        let headers = SEPARATORS.into_iter().filter_map(|separator| {
            cells.start_row(&line.text, separator).ok().filter(|()| !cells.is_quote_open())?;
            TableHeader::parse(&cells, separator, columns)
        });
        match headers.max_by_key(|header| header.cell_count) {
            Some(header) => break header,
            None if line.text.trim().is_empty() => {}
            None => titles.push(line),
        }
    };
    for title in titles {
        let is_split = cells.start_row(&title.text, header.separator).is_ok();
        if is_split && cells.iter().filter(|cell| !cell.trim().is_empty()).count() >= N {
            return Err(build_error(&title, "a row is above the header"));
        }
    }
    while let Some(line) = lines.read_line()? {
        let end = cells.read_row(&line, header.separator, || lines.read_line())?;
        let end = end.map_err(|error| build_error(&line, error))?;
        // The next of several concatenated files may order its columns differently.
        if let Some(next_header) = TableHeader::parse(&cells, header.separator, columns) {
            header = next_header;
        } else if !cells.get_text().trim().is_empty() {
            let may_be_truncated = !(end.has_line_break || options.trusts_last_row);
            let values = header.read_values(&cells, may_be_truncated, columns, options);
            values.and_then(&mut add_row).map_err(|message| build_error(&line, message))?;
        }
    }
    Ok(())
}
