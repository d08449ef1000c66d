//! Reads the union of several runs in key order.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use lanecast_protocol::{IdKey, IdRecord};

use super::error::Result;
use super::page::PageReader;
use super::record::{KeyedRecord, decode_record};
use super::run::Run;

/// An iterator over records in key order, which ends after its first error. It keeps its files
/// open, so later flushes and merges do not affect it.
pub struct IdScan {
    cursors: Vec<Cursor>,
    /// The next key and the index of each cursor that has records left.
    next_keys: BinaryHeap<Reverse<(IdKey, usize)>>,
}

struct Cursor {
    pages: PageReader,
    /// The unread records of the current page, in reverse order.
    records: Vec<KeyedRecord>,
}

impl Cursor {
    #[inline]
    fn peek_key(&mut self) -> Result<Option<IdKey>> {
        while self.records.is_empty()
            && let Some(payload) = self.pages.read_payload()?
        {
            self.records.extend(payload.as_chunks().0.iter().rev().map(decode_record));
        }
        Ok(self.records.last().map(|&(key, _)| key))
    }
}

impl IdScan {
    pub(super) fn new(runs: &[Run]) -> Result<IdScan> {
        let mut scan = IdScan { cursors: Vec::new(), next_keys: BinaryHeap::new() };
        for (index, run) in runs.iter().enumerate() {
            let mut cursor = Cursor { pages: run.scan_record_pages(), records: Vec::new() };
            scan.next_keys.extend(cursor.peek_key()?.map(|key| Reverse((key, index))));
            scan.cursors.push(cursor);
        }
        Ok(scan)
    }

    #[inline]
    fn read_record(&mut self) -> Result<Option<KeyedRecord>> {
        let Some(mut smallest) = self.next_keys.peek_mut() else { return Ok(None) };
        let Reverse((_, index)) = *smallest;
        let cursor = &mut self.cursors[index];
        let record = cursor.records.pop();
        match cursor.peek_key()? {
            Some(key) => *smallest = Reverse((key, index)),
            None => _ = PeekMut::pop(smallest),
        }
        Ok(record)
    }
}

impl Iterator for IdScan {
    type Item = Result<(IdKey, IdRecord)>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        self.read_record().inspect_err(|_| self.next_keys.clear()).transpose()
    }
}
