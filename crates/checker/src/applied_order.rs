//! One copy of the global order, with which all logs and all attempts are compared.
//!
//! The choice of source logs affects only the wording of violations: every log is compared with
//! this copy afterwards, so two logs that differ cannot both pass.

use std::cmp::Reverse;

use crate::CheckError;
use crate::log_file::{HistoryFormat, LogFile, Record};
use crate::replica_logs::ScannedLog;

pub(crate) struct AppliedOrder<'a> {
    /// Indexed by position.
    records: Vec<Record>,
    /// The first position taken from each source log, ascending.
    sources: Vec<(usize, &'a LogFile)>,
}

impl<'a> AppliedOrder<'a> {
    /// Loads the longest prefix of the order that the consecutive ranges of `logs` cover.
    pub fn load(
        format: &dyn HistoryFormat,
        logs: &[ScannedLog<'a>],
    ) -> Result<AppliedOrder<'a>, CheckError> {
        let (mut records, mut sources) = (Vec::new(), Vec::new());
        let mut end_position = 0;
        while let Some(log) = (logs.iter())
            .filter(|log| log.consecutive_range.contains(&end_position))
            .min_by_key(|log| Reverse(log.consecutive_range.end))
        {
            end_position = log.consecutive_range.end;
            sources.push((records.len(), log.file));
            records.reserve_exact(end_position as usize - records.len());
            format.read_blocks(&log.file.path, &mut |block| {
                let positions = block.first_position..end_position;
                for (position, &record) in positions.zip(block.records) {
                    if position == records.len() as u64 {
                        records.push(record);
                    }
                }
            })?;
        }
        Ok(AppliedOrder { records, sources })
    }

    pub fn get_records(&self) -> &[Record] {
        &self.records
    }

    /// Returns the log from which the record at `position` was taken.
    pub fn get_source(&self, position: usize) -> &LogFile {
        self.sources[self.sources.partition_point(|&(first, _)| first <= position) - 1].1
    }
}
