//! Finds the rows that repeat an ID with a different payload, by an external sort of their hashes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};

use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::Posting;

/// The records that are sorted in memory: 64 MiB.
const RUN_RECORD_COUNT_MAX: usize = 1 << 21;
const CONFLICT_COUNT_MAX: usize = 1 << 16;

/// The two halves of the ID's hash, the line number and the payload's hash.
type HashRecord = [u64; 4];
pub type SortedRun = Box<dyn Iterator<Item = io::Result<HashRecord>> + Send>;

pub struct IdConflictFinder {
    run_record_count_max: usize,
    records: Vec<HashRecord>,
    /// Unnamed temporary files, each with `run_record_count_max` sorted records.
    run_files: Vec<File>,
}

impl IdConflictFinder {
    /// Creates one of `finder_count` finders that share the memory limit.
    pub fn new(finder_count: usize) -> IdConflictFinder {
        let run_record_count_max = RUN_RECORD_COUNT_MAX / finder_count;
        // The allocator would keep each smaller buffer of a vector that grows. Unused pages cost nothing.
        let records = Vec::with_capacity(run_record_count_max);
        IdConflictFinder { run_record_count_max, records, run_files: Vec::new() }
    }

    pub fn add_posting(&mut self, line_number: u64, posting: &Posting) -> io::Result<()> {
        if self.records.len() == self.run_record_count_max {
            self.records.sort_unstable();
            let mut writer = BufWriter::new(tempfile::tempfile()?);
            for record in self.records.drain(..) {
                writer.write_all(record.map(u64::to_le_bytes).as_flattened())?;
            }
            let mut file = writer.into_inner()?;
            file.rewind()?;
            self.run_files.push(file);
        }
        let (id_hash, payload_hash) = (xxh3_128(&posting.id), xxh3_64(&posting.payload));
        self.records.push([(id_hash >> 64) as u64, id_hash as u64, line_number, payload_hash]);
        Ok(())
    }

    /// Sorts the remaining records.
    pub fn into_runs(mut self) -> Vec<SortedRun> {
        self.records.sort_unstable();
        let mut runs: Vec<SortedRun> = vec![Box::new(self.records.into_iter().map(Ok))];
        for mut reader in self.run_files.into_iter().map(BufReader::new) {
            let read_record = move |_| {
                let mut words = [[0; 8]; 4];
                reader.read_exact(words.as_flattened_mut()).map(|()| words.map(u64::from_le_bytes))
            };
            runs.push(Box::new((0..self.run_record_count_max).map(read_record)));
        }
        runs
    }

    /// Maps each line whose payload differs from that of its ID's first line to that first line.
    /// Returns only the first `CONFLICT_COUNT_MAX` such lines.
    pub fn find_conflicts(mut runs: Vec<SortedRun>) -> io::Result<BTreeMap<u64, u64>> {
        let mut heads = BinaryHeap::new();
        for (run_index, run) in runs.iter_mut().enumerate() {
            heads.extend(run.next().transpose()?.map(|record| Reverse((record, run_index))));
        }
        let (mut conflicts, mut first_record) = (BTreeMap::new(), None::<HashRecord>);
        while let Some(Reverse((record, run_index))) = heads.pop() {
            let next_record = runs[run_index].next().transpose()?;
            heads.extend(next_record.map(|record| Reverse((record, run_index))));
            let first = first_record.filter(|first| first[..2] == record[..2]).unwrap_or(record);
            first_record = Some(first);
            let ([.., first_line, first_payload_hash], [.., line, payload_hash]) = (first, record);
            if payload_hash != first_payload_hash {
                conflicts.insert(line, first_line);
                if conflicts.len() > CONFLICT_COUNT_MAX {
                    conflicts.pop_last();
                }
            }
        }
        Ok(conflicts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conflicts_are_found_within_and_across_runs() {
        for run_record_count_max in [1, 7, 1000] {
            let mut finder = IdConflictFinder { run_record_count_max, ..IdConflictFinder::new(1) };
            let rows = (0..100).map(|id| (id, 0)).chain([(3, 0), (3, 1), (99, 1), (3, 0)]);
            for (line_number, (id, payload)) in (1..).zip(rows) {
                let posting = Posting { id: vec![id], payload: vec![payload] };
                finder.add_posting(line_number, &posting).unwrap();
            }
            let conflicts = IdConflictFinder::find_conflicts(finder.into_runs()).unwrap();
            assert_eq!(conflicts, [(102, 4), (103, 100)].into());
        }
    }
}
