//! Presents a part's records to the checker, with times relative to the start of the phases.

use std::cell::RefCell;

use lanecast_checker::{Attempt, ClientCalls};
use lanecast_protocol::ClientId;

use super::Part;
use crate::bench::verification::convert_record;
use crate::load::clock::RunTime;
use crate::load::{
    AttemptLog, AttemptRecord, BankLog, OperatorLog, TransactionBuffer, build_marker,
};

fn build_attempt(log: &dyn AttemptLog, record: &AttemptRecord, load_start: RunTime) -> Attempt {
    thread_local!(static BUFFER: RefCell<TransactionBuffer> = RefCell::default());
    let convert_time = |time: RunTime| time.saturating_sub(load_start).into();
    let mut attempt =
        BUFFER.with_borrow_mut(|buffer| convert_record(log, record, buffer, convert_time));
    // A call that received no result is checked with the predicted one.
    if record.status.is_acknowledged() {
        attempt.result.get_or_insert_with(|| log.predict_result(record).0);
    }
    attempt
}

/// The calls of a bank. A key is the index of a posting's first record.
pub struct BankCalls<'a> {
    pub log: &'a BankLog,
    pub load_start: RunTime,
}

impl BankCalls<'_> {
    fn iter_sent_records(&self, key: u32) -> impl Iterator<Item = &AttemptRecord> {
        let records = &self.log.records[key as usize..];
        let posting = records.iter().take_while(|record| record.sequence == records[0].sequence);
        posting.filter(|record| record.is_sent())
    }
}

impl ClientCalls for BankCalls<'_> {
    fn get_client_id(&self) -> u32 {
        self.log.get_client_id().0
    }

    fn list_keys(&self) -> Vec<u32> {
        let (mut keys, mut index) = (Vec::with_capacity(self.log.records.len()), 0);
        for records in self.log.iter_postings() {
            if records.iter().any(AttemptRecord::is_sent) {
                keys.push(index);
            }
            index += records.len() as u32;
        }
        keys
    }

    fn find_stated_position(&self, key: u32) -> Option<u64> {
        Some(self.iter_sent_records(key).find_map(|record| record.status.get_position())?.0)
    }

    fn read_attempts(&self, key: u32, attempts: &mut Vec<Attempt>) {
        let records = self.iter_sent_records(key);
        attempts.clear();
        attempts.extend(records.map(|record| build_attempt(self.log, record, self.load_start)));
    }
}

/// The operator's transactions of a whole run, with the answers that one part received.
pub struct OperatorCalls {
    /// One per transaction ID.
    attempts: Vec<Attempt>,
    /// The ID fingerprints of the end markers of all parts.
    pub marker_fingerprints: Vec<u64>,
}

impl OperatorCalls {
    pub fn new(
        openings: &OperatorLog,
        own_marker: &OperatorLog,
        own_part: Part,
        load_start: RunTime,
    ) -> OperatorCalls {
        // Another part may have been first to submit these, at any time.
        let build_shared = |log: &OperatorLog, record| Attempt {
            start_us: 0,
            ..build_attempt(log, &log.get_records()[record], load_start)
        };
        let markers = own_part.iter_all_parts().map(|part| {
            if part == own_part {
                build_attempt(own_marker, &own_marker.get_records()[0], load_start)
            } else {
                build_shared(&OperatorLog::new(part.get_marker_prefix(), vec![build_marker()]), 0)
            }
        });
        let mut attempts: Vec<Attempt> = markers.collect();
        let marker_fingerprints = attempts.iter().map(|marker| marker.id_fingerprint).collect();
        attempts
            .extend((0..openings.get_records().len()).map(|index| build_shared(openings, index)));
        OperatorCalls { attempts, marker_fingerprints }
    }

    /// Keeps the share of `part`: its own marker and, for the first part, the openings.
    pub fn select_share(mut self, part: Part) -> OperatorCalls {
        let marker = self.attempts[part.get_index()];
        let end = if part.get_index() == 0 { part.count.into() } else { self.attempts.len() };
        self.attempts.splice(..end, [marker]);
        self
    }
}

impl ClientCalls for OperatorCalls {
    fn get_client_id(&self) -> u32 {
        ClientId::OPERATOR.0
    }

    fn list_keys(&self) -> Vec<u32> {
        (0..self.attempts.len() as u32).collect()
    }

    fn find_stated_position(&self, key: u32) -> Option<u64> {
        self.attempts[key as usize].position
    }

    fn read_attempts(&self, key: u32, attempts: &mut Vec<Attempt>) {
        attempts.clear();
        attempts.push(self.attempts[key as usize]);
    }
}
